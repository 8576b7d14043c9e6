//! Writes straight to a replica, where each one's true past is known, and checks replicas against the oracle.

use cellmesh_crdt::{Border, Dot, Frame, Knowledge, RING};
use cellmesh_replica::{Access, Executed, Refusal, Source};
use cellmesh_resp::Reply;
use cellmesh_types::{Command, fuse_final, testing};
use itertools::Itertools;
use rand::RngExt;

use crate::Action;
use crate::keys::{Key, Kind};
use crate::oracle::{Effect, Finality, Operation};
use crate::world::World;

const BURST_ACTIONS: [Action; 6] =
    [Action::Add, Action::Add, Action::Add, Action::Assign, Action::Assign, Action::Remove];

impl World {
    /// Runs a command, unless the cell refuses it. The time is what an assignment would carry.
    pub(crate) fn execute(&self, cell: usize, line: &str) -> Option<Executed<(Reply, u64)>> {
        let mut arguments = line.split(' ').map(str::as_bytes).collect();
        fuse_final(&mut arguments, 0);
        let command = Command::find(arguments[0]).unwrap_or_else(|| panic!("there is no command for `{line}`"));
        let access = if command.is_write { Access::Write } else { Access::Browse };
        let replica = &self.awake(cell).filter(|_| !self.is_held_up(cell))?.replica;
        let executed = replica.execute(&command.keys(&arguments), access, self.cells[cell].now(self.now), |keys, _| {
            (command.run(&arguments, keys), keys[0].hybrid_time_ms())
        });
        // A reply waits for its place in the log, which a failed disk never reaches.
        let has_failed = matches!(replica.health(), Err(Refusal::Stopped(_)));
        executed.ok().filter(|executed| !has_failed || executed.lsn <= replica.published().lsn)
    }

    /// The reply to a command, unless the cell refuses it.
    pub fn read(&self, cell: usize, line: &str) -> Option<String> {
        self.execute(cell, line).map(|executed| testing::show(&executed.value.0))
    }

    pub(crate) fn knowledge_of(&self, cell: usize, key: &Key) -> Option<Knowledge> {
        Some(self.awake(cell)?.replica.latest(&Border::around_key(key.position, key.name.as_bytes())).0)
    }

    pub(crate) fn burst(&mut self, cell: usize, count: usize) {
        for _ in 0..count {
            let [action, key, member] = [BURST_ACTIONS.len(), 840, 840].map(|most| self.random.random_range(0..most));
            self.write(cell, BURST_ACTIONS[action], key, member);
        }
    }

    pub(crate) fn write(&mut self, cell: usize, action: Action, key_index: usize, member: usize) {
        let amount = self.random.random_range(1..1_000_000);
        let key = self.keys.get(key_index);
        let member = if key.members.is_empty() { member } else { member % key.members.len() };
        let line = key.write(action, member, amount);
        let may_be_final = ["DEL", "HDEL", "SREM", "ZREM", "EDGE.DEL"].iter().any(|name| line.starts_with(name));
        let is_final = self.has_finals && may_be_final && amount % 2 == 0;
        let line = if is_final { format!("MESH FINAL {line}") } else { line };
        let (Some(known), Some(executed)) = (self.knowledge_of(cell, key), self.execute(cell, &line)) else { return };
        let Executed { value: (reply, time_ms), lsn, dot } = executed;
        self.trace(format_args!("{} {line} -> {} as {dot:?}", self.cells[cell].spec.name, testing::show(&reply)));
        let effect = match (action, key.kind) {
            (Action::Remove | Action::Delete, _) => Effect::Remove,
            (_, Kind::Set) => Effect::Assign { value: 1, time_ms: None },
            (Action::Add, _) => Effect::Increment(amount),
            _ => {
                // What lost to a final removal is taken away first, so the assignment need not outdo it.
                let is_open =
                    |at: &&Border| [true, false].into_iter().all(|it| !self.oracle.holds(at, it, &known.at(at)));
                let replaced = key.members.get(member).filter(is_open).zip(dot);
                let earliest_ms = replaced.map_or(0, |(at, dot)| self.oracle.time_after(at, &known.at(at), dot.actor));
                Effect::Assign { value: amount, time_ms: Some(time_ms.max(earliest_ms)) }
            }
        };
        if key.kind != Kind::Mixed {
            assert!(!reply.is_error(), "`{line}` failed with {reply:?}");
            assert!(dot.is_some() || matches!(effect, Effect::Remove), "`{line}` wrote nothing");
        }
        let is_of_key = action == Action::Delete || key.kind == Kind::Counter;
        for (dot, (index, at)) in dot.into_iter().cartesian_product(key.members.iter().enumerate()) {
            let (is_touched, past) = (action == Action::Delete || index == member, known.at(at));
            let mut effects = Vec::from_iter(is_touched.then(|| effect.clone()));
            if is_final && is_touched {
                self.oracle.record_finality(at, Finality { dot, is_of_key, ends: None });
            }
            let ended = [true, false].into_iter().filter(|is_of_key| *is_of_key || is_touched);
            for is_of_key in ended.filter(|_| !matches!(effect, Effect::Remove)) {
                if self.oracle.holds(at, is_of_key, &past) {
                    self.oracle.record_finality(at, Finality { dot, is_of_key, ends: Some(past.clone()) });
                    effects.push(Effect::Remove);
                }
            }
            for effect in effects {
                let operation = Self::operation(key, at, dot, &known, effect);
                let process = self.cells[cell].process.as_mut().expect("the cell has just written");
                process.unsaved.push((lsn, self.oracle.record(operation)));
            }
        }
        let life = key.change_of_life(amount).and_then(|life| Some((self.execute(cell, &life)?.dot, life)));
        if let Some((_, life)) = &life {
            self.trace(format_args!("{} {life}", self.cells[cell].spec.name));
        }
        self.ticks.writes.entry(key.position).or_default().extend(dot.into_iter().chain(life.and_then(|(dot, _)| dot)));
        self.follow_replica(cell);
        if self.random.random_ratio(1, 3) {
            self.check_key(cell, key_index);
            self.check_sent(cell, key_index);
        }
    }

    fn operation(key: &Key, member: &Border, dot: Dot, known: &Knowledge, effect: Effect) -> Operation {
        Operation {
            position: key.position,
            member: member.clone(),
            dot,
            past: known.at(member),
            effect,
            is_required: false,
        }
    }

    /// Shows how each cell came by what it has of a member.
    fn trace_histories(&self, member: &Border) {
        for (cell, process) in self.cells.iter().filter_map(|cell| Some((cell, cell.process.as_ref()?))) {
            let first = process.replica.published().history.start;
            let records = (first..).zip(process.replica.history(first, usize::MAX).unwrap_or_default());
            for (position, record) in records.filter(|(_, record)| record.span.contains(member)) {
                self.trace(format_args!("{} {position} {record:?}", cell.spec.name));
            }
        }
    }

    /// Panics if a merge has left a part of a key where commands can see it.
    pub(crate) fn check_keys_are_whole(&self, cell: usize) {
        let replica = &self.cells[cell].replica;
        // One that has stopped tells only what it had published.
        if self.has_uneven_keys || matches!(replica.health(), Err(Refusal::Stopped(_))) {
            return;
        }
        for key in replica.latest(&RING).0.cut_keys() {
            assert!(replica.is_shut(&key), "{} shows a part of {:?}", self.cells[cell].spec.name, key.start);
        }
    }

    /// Merges a frame that has only the start of a key, as a release before 0.6 did.
    pub fn merge_in_part(&mut self, cell: usize, frame: &Frame) {
        self.has_uneven_keys = true;
        let (replica, now, source) = (&self.cells[cell].replica, self.clock(cell), Source(0));
        let part = Knowledge::from(vec![(frame.span.clone(), frame.upto.clone())]);
        replica.accept(frame, source, now).expect("the frame is taken");
        replica.accept_uneven(&part, source, now).and_then(|()| replica.finish_shut_keys(now)).expect("it is merged");
        assert!(replica.latest(&frame.span).0.covers_all(&part), "it has only been staged");
        self.follow_replica(cell);
    }

    /// Panics unless the cell, if it serves the key, shows exactly the merge of the operations that it has seen.
    pub(crate) fn check_key(&self, cell: usize, key: usize) {
        let key = self.keys.get(key);
        self.check_versions(cell, &key.name.as_bytes().into());
        let Some(known) = self.knowledge_of(cell, key).filter(|_| key.kind != Kind::Mixed) else { return };
        let name = &self.cells[cell].spec.name;
        let absent = if key.kind == Kind::Set { "0" } else { "nil" };
        let mut present = 0;
        for (index, member) in key.members.iter().enumerate() {
            let line = key.read(index);
            let Some(shown) = self.read(cell, &line) else { return };
            let values = self.oracle.values(member, &known.at(member)).into_iter();
            let right = values.map(|value| value.map_or(absent.to_owned(), |value| value.to_string())).collect_vec();
            if !right.contains(&shown) {
                self.trace_histories(member);
            }
            assert!(right.contains(&shown), "wrong answer: `{line}` at {name} gives {shown}, not one of {right:?}");
            present += usize::from(shown != absent);
        }
        let line = key.count();
        assert_eq!(self.read(cell, &line), Some(present.to_string()), "wrong answer: `{line}` at {name}");
    }
}
