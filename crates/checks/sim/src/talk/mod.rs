//! A script's second play, which checks the session guarantees. Its faults and changes of the map stay, and clients talk
//! through them in pipelines, mostly at cells that must forward. In place of its writes, [`turns`] take homes away.

mod held;
mod reach;
mod record;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_replica::memory::Fault;
use cellmesh_resp::Reply;
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use reach::{Answered, Reach};
use record::{Member, Owed, Record, RequestId, Verb};
use turns::Turn;

use crate::generate::Random;
use crate::socket::SocketId;
use crate::{Action, Script, Step, World};

/// The first two share a hash tag.
const SETS: usize = 3;
const SESSIONS_PER_CELL: usize = 3;
/// Only this many of a script's steps are played, waits included.
const STEPS_MAX: usize = 40;
const READ_SCRIPT: &str = "return redis.call('SMEMBERS', KEYS[1])";
const ADD_SCRIPT: &str = "return redis.call('SADD', KEYS[1], ARGV[1])";
/// Once the faults have ended, every request has had its reply by then.
const ANSWER_TIME: Duration = Duration::from_secs(60);

struct Session {
    id: usize,
    socket: SocketId,
    /// For each reply to come: when it was asked for, and its requests, of which a transaction has several.
    awaited: VecDeque<(Duration, Vec<RequestId>)>,
}

struct Talk {
    world: World,
    random: Random,
    record: Record,
    reach: Reach,
    /// By cell, and place in its pool.
    sessions: BTreeMap<(usize, usize), Session>,
    session_count: usize,
    /// The cells that each member has been found at.
    had_by: BTreeMap<Member, BTreeSet<usize>>,
    /// The cells that most clients use.
    askers: [usize; 2],
    /// One whose clients write nothing in the present step.
    only_reads_at: Option<usize>,
    turns: Vec<Turn>,
    has_long_turns: bool,
    /// The steps that end turns, each with its time.
    later: Vec<(Duration, Step)>,
}

/// Returns a hash of every event and message. Panics if a guarantee breaks.
pub fn play(script: &Script, traces: bool) -> u64 {
    // There is another home to turn to, and a depot that is no home.
    let copies = script.copies.max(2);
    let shape = Script { copies, cores: script.cores.max(copies + 1), keys: script.keys.max(SETS), ..script.clone() };
    let mut world = shape.world(traces);
    world.trace(format_args!("TALK"));
    world.limits.parts_streams = true;
    if script.seed % 2 == 1 {
        world.limits.session.forward.requests_per_stream = 3;
    }
    world.all().for_each(|cell| world.start(cell));
    world.run_for(Duration::from_secs(4));
    let mut talk = Talk::new(world, script.seed);
    for step in script.steps.iter().take(STEPS_MAX) {
        talk.take(*step, script.seed);
    }
    talk.end();
    if cellmesh_crdt::planted::ENABLED {
        held::play(&mut talk.world, script);
    }
    talk.world.fingerprint.digest()
}

impl Talk {
    fn new(world: World, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let harsh_odds = [0.0, 0.3, 0.7][random.random_range(0..3)];
        let harsh = Turn::HARSH.into_iter().filter(|_| random.random_bool(harsh_odds));
        let turns =
            Turn::MILD.into_iter().chain(harsh).chain(Turn::ODD.into_iter().filter(|_| seed % 2 == 1)).collect();
        let (askers, has_long_turns) = ([(); 2].map(|()| random.random_range(world.all())), random.random());
        let (record, sessions, session_count, had_by, only_reads_at, later) = Default::default();
        let reach = Reach::new(&world);
        let mut talk = Self {
            world,
            random,
            record,
            reach,
            sessions,
            session_count,
            had_by,
            askers,
            only_reads_at,
            turns,
            has_long_turns,
            later,
        };
        let homes = talk.homes_of(0);
        let others = talk.world.all().filter(|cell| !homes.contains(cell)).collect_vec();
        talk.askers[0] = others.choose(&mut talk.random).copied().unwrap_or(talk.askers[0]);
        talk
    }

    fn name_of(&self, set: usize) -> String {
        format!("{}:set", self.world.keys.get(set).name)
    }

    fn homes_of(&self, set: usize) -> Vec<usize> {
        let slot = self.world.map.slot_at(Position::of(self.name_of(set).as_bytes()));
        slot.homes.iter().map(|name| self.world.index_of(name)).collect()
    }

    fn take(&mut self, step: Step, seed: u64) {
        let [first, second, third] = step.arguments;
        if step.action == Action::Wait {
            return self.pass(Duration::from_millis(first as u64));
        }
        // What a step does depends on no other, so that a script can be shrunk.
        self.random =
            Random::seed_from_u64(seed ^ (first << 32 ^ second << 16 ^ third ^ (step.action as usize) << 48) as u64);
        let any = self.random.random_range(self.world.all());
        let (cell, set) = ([self.askers[0], self.askers[0], self.askers[1], any][first % 4], [0, 0, 1, 2][second % 4]);
        if self.random.random() {
            self.turn(Turn::Lag, cell, set);
        }
        // A cell's own writes would hide that it forgets what it has only read.
        self.only_reads_at = Some(cell).filter(|_| self.random.random_ratio(1, 3));
        if self.only_reads_at.is_some() {
            self.homes_of(set).into_iter().for_each(|home| self.ask(home, 0, set));
        }
        self.chat(cell, set);
        if !step.action.is_of_clients() {
            self.strike(step);
        } else if let Some(&turn) = self.turns.choose(&mut self.random) {
            self.turn(turn, cell, set);
        }
        self.chat(cell, set);
    }

    /// Takes a step that is a fault or changes the map.
    fn strike(&mut self, step: Step) {
        self.listen();
        self.world.trace(format_args!("STEP {step}"));
        let (cell, now) = (step.arguments[0] % self.world.cells.len(), self.world.now);
        match step.action {
            Action::Restart => self.reach.note_down(cell, now),
            Action::Reset => self.reach.note_apart(cell, now),
            Action::Refound => self.world.all().for_each(|cell| self.reach.note_apart(cell, now)),
            Action::Wipe => self.reach.note_lost_disk(cell, now),
            Action::Restore if self.world.cells[cell].backup.is_some() => self.reach.note_lost_disk(cell, now),
            _ => {}
        }
        if matches!(step.action, Action::Wipe | Action::Restore) {
            self.had_by.values_mut().for_each(|cells| _ = cells.remove(&cell));
        }
        self.world.take(step);
        self.listen();
    }

    /// Lets time pass, in short stretches while a reply is awaited.
    fn pass(&mut self, time: Duration) {
        let (end, mut stretch) = (self.world.now + time, self.world.limits.delay_max / 2);
        while self.world.now < end {
            let next = self.later.iter().map(|(at, _)| *at).fold(end, Duration::min);
            let left = next.saturating_sub(self.world.now);
            self.world.run_for(if self.awaits_replies() { left.min(stretch) } else { left });
            stretch += stretch / 4;
            self.listen();
            let now = self.world.now;
            for (_, step) in self.later.extract_if(.., |(at, _)| *at <= now).collect_vec() {
                self.strike(step);
            }
        }
    }

    fn awaits_replies(&self) -> bool {
        self.sessions.values().any(|session| !session.awaited.is_empty())
    }

    /// A few pipelines, about a round trip apart, mostly at this cell and on this set.
    fn chat(&mut self, cell: usize, set: usize) {
        for _ in 0..self.random.random_range(1..=3) {
            let cell = if self.random.random_ratio(1, 5) { self.random.random_range(self.world.all()) } else { cell };
            let place = self.random.random_range(0..SESSIONS_PER_CELL);
            for _ in 0..[1, 1, 2, 5][self.random.random_range(0..4)] {
                let set = if self.random.random_ratio(1, 4) { self.random.random_range(0..SETS) } else { set };
                self.ask(cell, place, set);
            }
            let pause = (self.world.limits.delay_max + self.world.limits.disk_time_max) * 2;
            let pause = pause.mul_f64(self.random.random());
            self.pass(pause);
        }
    }

    /// Sends a request of any kind.
    fn ask(&mut self, cell: usize, place: usize, set: usize) {
        let recent = self.record.members(set).into_iter().rev().take(4).collect_vec();
        let verb = match (self.random.random_range(0..40), recent.choose(&mut self.random)) {
            _ if self.only_reads_at == Some(cell) => Verb::Read,
            (20.., _) if self.only_reads_at.is_some() => Verb::Add,
            (0, _) => Verb::Delete,
            (1..=2, _) => Verb::Pop,
            (3..=8, Some(member)) => Verb::Remove(*member),
            (3..=18, _) => Verb::Add,
            _ => Verb::Read,
        };
        self.request(cell, place, set, verb);
    }

    /// Sends it by itself, as a script or in a transaction, unless the cell is down.
    fn request(&mut self, cell: usize, place: usize, set: usize, verb: Verb) -> Option<RequestId> {
        self.world.cells[cell].process.as_ref()?;
        if !self.sessions.contains_key(&(cell, place)) {
            let (id, socket) = (self.session_count, self.world.open_socket(cell));
            self.session_count += 1;
            self.sessions.insert((cell, place), Session { id, socket, awaited: VecDeque::new() });
            let mode = ["MERGED", "MERGED", "LOCAL", "STRICT"][self.random.random_range(0..4)];
            // Those beyond the pool are there to ask leaders.
            let mode = if place < SESSIONS_PER_CELL { mode } else { "MERGED" };
            self.send((cell, place), &["MESH", "READS", mode], Vec::new());
        }
        if !matches!(verb, Verb::Add | Verb::Read) {
            // A cell has a removal only if it once had the member.
            self.copies(set);
        }
        let (session, name) = (self.sessions[&(cell, place)].id, self.name_of(set));
        let id = self.record.send(session, set, verb);
        let member = if let Verb::Remove(member) = verb { member } else { id }.to_string();
        let words = match verb {
            Verb::Read if self.random.random_ratio(1, 8) => vec!["EVAL_RO", READ_SCRIPT, "1", &name],
            Verb::Read => vec!["SMEMBERS", &name],
            // It goes to the leader, while the requests around it may go to another home.
            Verb::Add if id.is_multiple_of(8) => vec!["EVAL", ADD_SCRIPT, "1", &name, &member],
            Verb::Add => vec!["SADD", &name, &member],
            Verb::Remove(_) => vec!["SREM", &name, &member],
            Verb::Pop => vec!["SPOP", &name],
            Verb::Delete => vec!["DEL", &name],
        };
        if set < 2 && self.random.random_ratio(1, 10) {
            let read = self.record.send(session, 1 - set, Verb::Read);
            for queued in [&["MULTI"][..], &words, &["SMEMBERS", &self.name_of(1 - set)]] {
                self.send((cell, place), queued, Vec::new());
            }
            self.send((cell, place), &["EXEC"], vec![id, read]);
        } else {
            self.send((cell, place), &words, vec![id]);
        }
        Some(id)
    }

    fn send(&mut self, at: (usize, usize), words: &[&str], requests: Vec<RequestId>) {
        let session = self.sessions.get_mut(&at).expect("the session is open");
        let name = &self.world.cells[at.0].spec.name;
        self.world.trace(format_args!("{name} session {} sends {requests:?}: {}", session.id, words.join(" ")));
        session.awaited.push_back((self.world.now, requests));
        self.world.write_to(session.socket, words);
    }

    /// What each cell that serves a set has of it.
    fn copies(&mut self, set: usize) -> Vec<Option<BTreeSet<Member>>> {
        let line = format!("SMEMBERS {}", self.name_of(set));
        let copy = |cell| self.world.execute(cell, &line).map(|executed| members_in(&executed.value.0));
        let copies = self.world.all().map(copy).collect_vec();
        for (cell, copy) in copies.iter().enumerate() {
            copy.iter().flatten().for_each(|member| _ = self.had_by.entry(*member).or_default().insert(cell));
        }
        copies
    }

    /// Judges the replies that have come. The requests of a session that has ended stay uncertain.
    fn listen(&mut self) {
        self.reach.look(&self.world);
        for (at, mut session) in std::mem::take(&mut self.sessions) {
            while let Some((_, reply)) = self.world.read_from(session.socket) {
                let (sent_at, requests) = session.awaited.pop_front().expect("a reply has its request");
                let name = &self.world.cells[at.0].spec.name;
                self.world.trace(format_args!("{name} session {} gets {requests:?}: {}", session.id, show(&reply)));
                self.world.note(show(&reply));
                for (index, request) in requests.iter().enumerate() {
                    let part = reply.as_list().filter(|_| requests.len() > 1).map_or(&reply, |parts| &parts[index]);
                    self.judge(at.0, (*request, sent_at), part);
                }
            }
            if self.world.is_open(session.socket) {
                self.sessions.insert(at, session);
            } else {
                assert!(
                    !self.reach.is_whole_since(Duration::ZERO),
                    "a session was ended though every cell was in reach"
                );
            }
        }
    }

    fn judge(&mut self, cell: usize, (id, sent_at): (RequestId, Duration), reply: &Reply) {
        let (request, text) = (self.record.requests[id], show(reply));
        if reply.is_error() {
            let code = text.split(' ').next().unwrap_or_default();
            let is_known =
                ["BEHIND", "NOREPLICA", "NOTREADY", "OVERLOAD", "MISCONF", "CROSSSLOT", "EXECABORT"].contains(&code);
            assert!(is_known || code == "UNCERTAIN", "request {id} got {text}");
            if is_known {
                self.record.refuse(id);
            } else if request.verb == Verb::Add {
                let (set, request_count) = (request.set, self.record.requests.len());
                let write = Answered {
                    cell,
                    set,
                    member: id,
                    is_removal: false,
                    request_count,
                    at: sent_at,
                    keepers: Vec::new(),
                };
                self.reach.uncertain.push(write);
            }
            return;
        }
        let copies = self.copies(request.set);
        // A write to a held key waits for no link, so at a field cell it may be concurrent with another session's.
        let owed = match request.verb == Verb::Read || self.world.cells[cell].is_core() {
            true => self.reach.owed((cell, request.set), (id, sent_at), &copies, &self.world),
            false => Owed::default(),
        };
        if !owed.added.is_empty() && !self.reach.is_whole_since(sent_at) {
            probe!("sim: a pool is owed a write during a fault");
        }
        self.reach.note_removal((cell, request.set), (id, request.verb), self.record.requests.len());
        let mut changed = Vec::new();
        match (request.verb, &*text) {
            (Verb::Read, _) => self.record.read(id, &members_in(reply), &owed),
            (Verb::Add, "1") => {
                self.record.add(id);
                changed.push(id);
            }
            (Verb::Remove(member), "0" | "1") => {
                self.record.remove(id, member, text == "1", &owed);
                changed.extend((text == "1").then_some(member));
            }
            (Verb::Pop, "nil") | (Verb::Delete, "0") => self.record.find_nothing(id, &owed),
            (Verb::Pop, member) => {
                changed.push(member.parse().expect("a member is a number"));
                self.record.remove(id, changed[0], true, &owed);
            }
            (Verb::Delete, "1") => changed = self.record.delete(id),
            _ => panic!("request {id} got {text}"),
        }
        for member in changed {
            let is_removal = request.verb != Verb::Add;
            let has_it = |keeper: &usize| match &copies[*keeper] {
                Some(copy) if is_removal => {
                    !copy.contains(&member)
                        && self.had_by.get(&member).is_some_and(|cells| cells.contains(keeper))
                        && self.record.removals(member).count() == 1
                }
                copy => copy.as_ref().is_some_and(|copy| copy.contains(&member)),
            };
            let (keepers, request_count) = (self.world.all().filter(has_it).collect(), self.record.requests.len());
            let (set, at) = (request.set, sent_at);
            self.reach.answered.push(Answered { cell, set, member, is_removal, request_count, at, keepers });
        }
    }

    /// Ends the faults. Every request must get its reply, and the clients talk on while the cells find each other.
    fn end(&mut self) {
        self.later.clear();
        for cell in self.world.all() {
            let is_stopping = self.world.awake(cell).is_some_and(|process| process.service.is_stopping());
            let must_restart = is_stopping || self.world.cells[cell].fault == Fault::FailingSync;
            for action in [Action::Heal, Action::Repair, if must_restart { Action::Restart } else { Action::Start }] {
                self.strike(Step { action, arguments: [cell, 0, 0] });
            }
        }
        for round in 0..SETS {
            self.askers.into_iter().for_each(|cell| self.chat(cell, round % SETS));
            self.pass(Duration::from_secs(1));
        }
        let end = self.world.now + ANSWER_TIME;
        while self.awaits_replies() {
            assert!(self.world.now < end, "requests were never answered");
            self.pass(Duration::from_secs(1));
        }
    }
}

fn members_in(reply: &Reply) -> BTreeSet<Member> {
    let members = reply.as_list().unwrap_or_else(|| panic!("a set reads as {reply:?}"));
    members.iter().map(|member| show(member).parse().expect("a member is a number")).collect()
}
