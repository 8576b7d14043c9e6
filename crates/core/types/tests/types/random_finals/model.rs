//! A model that keeps every operation with its past, and shares no code with the data types. It has no deadlines.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::Actor;
use cellmesh_types::collect::CONFLICT_KEPT_MS;
use cellmesh_types::testing::{Cell, merge_all};
use cellmesh_types::{Kind, conflicts};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::finals::collect;
use crate::script::play;

/// A type, and a member if it has any.
type Place = (Kind, &'static str);
/// A place, or the whole key.
type Scope = Option<Place>;
/// The operations that a cell has.
type Known = BTreeSet<usize>;

const MEMBERS: [&str; 3] = ["m", "n", "o"];
/// In the order in which they show.
const KINDS: [Kind; 5] = [Kind::String, Kind::Hash, Kind::Ranked, Kind::Set, Kind::Graph];

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Assign(Place, i64),
    Add(Place, i64),
    /// Takes the values there that its cell had seen.
    Remove(Scope),
    Final(Scope),
    /// Ends the final removals of just that scope which its cell had seen.
    End(Scope),
}

/// Later operations have later clocks.
#[derive(Default)]
struct Model(Vec<(Effect, Known)>);

#[derive(Default)]
struct Held {
    assigned: Vec<i64>,
    added: Option<i64>,
}

impl Model {
    fn record(&mut self, known: &mut Known, effect: Effect) {
        self.0.push((effect, known.clone()));
        known.insert(self.0.len() - 1);
    }

    fn is_undone(&self, known: &Known, index: usize, by: impl Fn(Effect) -> bool) -> bool {
        known.iter().any(|later| by(self.0[*later].0) && self.0[*later].1.contains(&index))
    }

    fn holds(&self, known: &Known, scope: Scope) -> bool {
        let is_ended = |index: usize| self.is_undone(known, index, |effect| effect == Effect::End(scope));
        known.iter().any(|index| self.0[*index].0 == Effect::Final(scope) && !is_ended(*index))
    }

    /// What there would be if every removal were plain.
    fn held(&self, known: &Known) -> BTreeMap<Place, Held> {
        let mut held = BTreeMap::<_, Held>::new();
        for &index in known {
            let (Effect::Assign(place, number) | Effect::Add(place, number)) = self.0[index].0 else { continue };
            if !self.is_undone(known, index, |it| [Effect::Remove(None), Effect::Remove(Some(place))].contains(&it)) {
                let held = held.entry(place).or_default();
                match self.0[index].0 {
                    Effect::Assign(..) => held.assigned.push(number),
                    _ => *held.added.get_or_insert(0) += number,
                }
            }
        }
        held
    }

    fn shown(&self, known: &Known) -> BTreeMap<Place, i64> {
        let mut held = self.held(known);
        held.retain(|place, _| !self.holds(known, None) && !self.holds(known, Some(*place)));
        let kind = held.keys().next().map(|(kind, _)| *kind);
        let of_kind = held.into_iter().filter(|(place, _)| Some(place.0) == kind);
        of_kind.map(|(place, it)| (place, it.assigned.last().unwrap_or(&0) + it.added.unwrap_or(0))).collect()
    }

    /// For each place, the sum of what is listed. Each number is another power of two, and a set's member counts as 0.
    fn listed(&self, known: &Known) -> BTreeMap<Place, i64> {
        let shown = self.shown(known);
        let lost = |(place, Held { assigned, added }): (Place, Held)| match shown.contains_key(&place) {
            true if place.0 == Kind::Set || assigned.len() < 2 => None,
            true => Some((place, assigned[..assigned.len() - 1].iter().sum())),
            false => Some((place, assigned.iter().sum::<i64>() + added.unwrap_or(0))),
        };
        self.held(known).into_iter().filter_map(lost).collect()
    }

    fn fits(&self, known: &Known, kind: Kind) -> bool {
        self.shown(known).keys().all(|place| place.0 == kind)
    }

    fn write(&mut self, known: &mut Known, effect: Effect) {
        let (Effect::Assign(place, _) | Effect::Add(place, _)) = effect else { unreachable!() };
        let is_set = matches!(effect, Effect::Assign((Kind::String, _), _));
        if is_set || self.fits(known, place.0) {
            for scope in [None, Some(place)] {
                if self.holds(known, scope) {
                    self.record(known, Effect::End(scope));
                    self.record(known, Effect::Remove(scope));
                }
            }
            if matches!(effect, Effect::Assign(..)) {
                self.record(known, Effect::Remove(Some(place).filter(|_| !is_set)));
            }
            self.record(known, effect);
        }
    }

    /// Returns the reply, unless it is an error.
    fn remove(&mut self, known: &mut Known, scope: Scope, is_final: bool) -> Option<bool> {
        scope.is_none_or(|place| self.fits(known, place.0)).then_some(())?;
        let shown = self.shown(known);
        let was_there = scope.map_or(!shown.is_empty(), |place| shown.contains_key(&place));
        self.record(known, Effect::Remove(scope));
        if was_there && shown.len() == 1 {
            // The types that the key hid go with its last member.
            let hidden = self.held(known).into_keys().filter(|place| !self.holds(known, Some(*place))).collect_vec();
            hidden.into_iter().for_each(|place| self.record(known, Effect::Remove(Some(place))));
        }
        if is_final {
            self.record(known, Effect::Final(scope));
        }
        Some(was_there)
    }
}

/// A type's commands to assign, add, remove, read and count.
fn commands(kind: Kind) -> [&'static str; 5] {
    match kind {
        Kind::String => ["SET k #", "INCRBY k #", "DEL k", "GET k", "EXISTS k"],
        Kind::Hash => ["HSET k @ #", "HINCRBY k @ #", "HDEL k @", "HGET k @", "HLEN k"],
        Kind::Ranked => ["ZADD k # @", "ZINCRBY k # @", "ZREM k @", "ZSCORE k @", "ZCOUNT k -inf inf"],
        Kind::Set => ["SADD k @", "", "SREM k @", "SMEMBERS k", "SCARD k"],
        _ => ["EDGE.ADD k @ z #", "", "EDGE.DEL k @ z", "EDGE.IN k z", "EDGE.COUNT k"],
    }
}

fn check(cell: &mut Cell, model: &Model, known: &Known, story: &[String]) {
    let shown = model.shown(known);
    assert_eq!(cell.run("TYPE k"), shown.keys().next().map_or("none", |place| place.0.name()), "{story:?}");
    for kind in KINDS.into_iter().filter(|kind| model.fits(known, *kind)) {
        let [.., read, count] = commands(kind);
        assert_eq!(cell.run(count), shown.len().to_string(), "{count} in {story:?}");
        for member in if kind == Kind::String { &[""][..] } else { &MEMBERS } {
            let due = match kind {
                Kind::Set => format!("[{}]", shown.keys().map(|place| place.1).join(", ")),
                Kind::Graph => format!("[{}]", shown.iter().map(|(at, it)| format!("[{}, {it}]", at.1)).join(", ")),
                _ => shown.get(&(kind, member)).map_or("nil".into(), i64::to_string),
            };
            assert_eq!(cell.run(&read.replace('@', member)), due, "{read} of {member} in {story:?}");
        }
    }
    if story.len().is_multiple_of(8) {
        check_other_reads(cell, &shown, story);
    }
    let mut listed = BTreeMap::new();
    for lost in cell.with_key("k", conflicts) {
        let member = MEMBERS.into_iter().find(|member| lost.path.starts_with(member)).unwrap_or_default();
        *listed.entry((lost.kind, member)).or_default() += lost.value.parse::<i64>().unwrap_or(0);
    }
    assert_eq!(listed, model.listed(known), "{story:?}");
}

/// Every other way to read a collection gives what it does at a cell that was simply given those members.
fn check_other_reads(cell: &mut Cell, shown: &BTreeMap<Place, i64>, story: &[String]) {
    const READS: &str = "KEY.READ k 0; HGETALL k; HKEYS k; HVALS k; HMGET k m n; HEXISTS k m; HSTRLEN k m; HRANDFIELD k 9; \
        SISMEMBER k m; SMISMEMBER k m n; SUNION k; SINTER all k; SDIFF all k; SINTERCARD 2 k all; SRANDMEMBER k 9; \
        ZRANGE k 0 -1 WITHSCORES; ZRANGE k - + BYLEX; ZLEXCOUNT k - +; ZRANK k m; ZREVRANK k n; ZMSCORE k m n; ZRANDMEMBER k 9; \
        ZUNION 1 k WITHSCORES; ZINTER 2 all k; ZDIFF 2 all k; ZDIFF 1 k; ZINTERCARD 2 all k; GEOPOS k m; \
        EDGE.OUT k m; EDGE.GET k m z; EDGE.PATH 1 k m z; EDGE.PATH 1 k m m; MGET k; STRLEN k; TTL k";
    let mut plain = Cell::new(Actor(7));
    for ((kind, member), number) in shown {
        plain.run(&commands(*kind)[0].replace('@', member).replace('#', &number.to_string()));
    }
    for read in READS.split("; ") {
        let [got, due] = [&mut *cell, &mut plain].map(|cell| {
            cell.run("SADD all m n o");
            let reply = cell.run(read);
            if read.contains("RAND") { reply.chars().sorted().collect() } else { reply }
        });
        assert_eq!(got, due, "{read} in {story:?}");
    }
}

fn run(seed: u64) {
    let (mut random, mut cells, mut model) = (StdRng::seed_from_u64(seed), play("merge"), Model::default());
    let (mut known, mut story) = ([(); 3].map(|()| Known::new()), vec![format!("seed {seed}")]);
    let kinds = KINDS.sample(&mut random, 1 + usize::from(seed.is_multiple_of(3))).copied().collect_vec();
    let mut backup = None::<(Cell, Known)>;
    for step in 0..40 {
        let [at, other] = [(); 2].map(|()| random.random_range(0..3));
        let kind = *kinds.choose(&mut random).unwrap();
        let place = (kind, if kind == Kind::String { "" } else { MEMBERS.choose(&mut random).unwrap() });
        let ([assign, add, remove, ..], number) = (commands(kind), if kind == Kind::Set { 0 } else { 1 << step });
        let spell = |command: &str| command.replace('@', place.1).replace('#', &number.to_string());
        cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
        cells[at].deletions_max = if random.random_ratio(1, 4) { 0 } else { usize::MAX };
        match random.random_range(0..24) {
            dice @ 0..9 => {
                let adds = dice < 4 && !add.is_empty();
                story.push(format!("{at}: {}", spell(if adds { add } else { assign })));
                cells[at].run(&spell(if adds { add } else { assign }));
                model.write(
                    &mut known[at],
                    if adds { Effect::Add(place, number) } else { Effect::Assign(place, number) },
                );
            }
            dice @ 9..15 => {
                let (is_final, scope) = (dice % 2 == 0, Some(place).filter(|_| dice < 13 && kind != Kind::String));
                let command = if scope.is_some() { spell(remove) } else { "DEL k".into() };
                let command = if is_final { format!("MESH FINAL {command}") } else { command };
                story.push(format!("{at}: {command}, erasing: {}", cells[at].deletions_max == 0));
                let reply = cells[at].run(&command).parse::<u8>().ok().map(|count| count == 1);
                assert_eq!(reply, model.remove(&mut known[at], scope, is_final), "{story:?}");
            }
            15 => {
                story.push("a round".into());
                collect(&mut cells);
                (known, backup) = ([(); 3].map(|()| known.iter().flatten().copied().collect()), None);
            }
            16 => {
                story.push(format!("{at} is backed up"));
                let mut copy = Cell::new(Actor(100 + step));
                copy.hear(&cells[at]);
                backup = Some((copy, known[at].clone()));
            }
            17 if let Some((mut restored, its_known)) = backup.take() => {
                story.push(format!("{at} is restored from that"));
                restored.clock_ms = cells[at].clock_ms;
                (cells[at], known[at]) = (restored, its_known);
            }
            _ if let Ok([listener, speaker]) = cells.get_disjoint_mut([at, other]) => {
                story.push(format!("{at} hears {other}"));
                listener.hear(speaker);
                known[at] = &known[at] | &known[other];
            }
            _ => {}
        }
        check(&mut cells[at], &model, &known[at], &story);
    }
    collect(&mut cells);
    let known = known.into_iter().flatten().collect();
    cells.iter_mut().for_each(|cell| check(cell, &model, &known, &story));
    check_that_records_go(&mut cells, &story);
}

/// After the time for which conflicts are listed, no seal is left, and the key shows what it did.
pub fn check_that_records_go(cells: &mut [Cell; 3], story: &[String]) {
    merge_all(cells);
    cells.iter_mut().for_each(|cell| cell.clock_ms += CONFLICT_KEPT_MS);
    let shown = cells[1].run("KEY.READ k 0");
    collect(cells);
    cells.iter_mut().for_each(|cell| cell.clock_ms += CONFLICT_KEPT_MS);
    collect(cells);
    assert_eq!(cells[1].run("KEY.READ k 0"), shown, "{story:?}");
    let is_record = |unit: &cellmesh_crdt::Unit| {
        cellmesh_types::is_sealed(unit)
            || [cellmesh_types::KEY_SEAL_UNIT, cellmesh_types::SEALED_MEMBERS_UNIT].contains(&&*unit.name)
    };
    assert!(!cells[1].units("k").iter().any(is_record), "{:?} is left of {story:?}", cells[1].units("k"));
}

#[test]
fn every_cell_shows_and_lists_what_the_model_does() {
    super::seeds(1000).for_each(run);
}
