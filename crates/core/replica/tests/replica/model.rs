//! Random writes, merges, steps and crashes on three replicas, checked against plain sets of dots.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Dot, Frame, KeyDelta, Knowledge, Part, Position, RING, Unit, Version};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Config, LargeKeys};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::support::{Cell, frame_of, tiny};

const KEYS: [&str; 12] = ["a", "a\0", "{t}1", "{t}2", "b", "c", "d", "e", "f", "g", "h", ""];
const UNITS: [&str; 8] = ["", "\0", "m", "m1", "n", "o", "p", "q"];
const PARTS: [&str; 2] = ["", "r"];

type Item = (Position, Blob, Blob, Blob);

/// A replica as the textbook has it: live versions, and every dot that was seen.
#[derive(Clone, Default)]
struct Model {
    live: BTreeMap<(Item, Dot), Blob>,
    seen: BTreeSet<Dot>,
}

impl Model {
    fn join(&mut self, other: &Self) {
        self.live.retain(|version, _| other.live.contains_key(version) || !other.seen.contains(&version.1));
        let unseen = other.live.iter().filter(|((_, dot), _)| !self.seen.contains(dot));
        self.live.extend(unseen.map(|(version, payload)| (version.clone(), payload.clone())));
        self.seen.extend(&other.seen);
    }

    fn delta(&self, item: &Item) -> KeyDelta {
        let live = self.live.iter().filter(|((other, _), _)| other == item);
        let versions = live.map(|((_, dot), payload)| Version { dot: *dot, time_ms: 0, payload: payload.clone() });
        let part = Part { name: item.3.clone(), versions: versions.collect() };
        let unit = Unit { name: item.2.clone(), parts: [part].into() };
        KeyDelta { position: item.0, key: item.1.clone(), whole: false, units: [unit].into() }
    }
}

fn versions_of(key: &[u8], unit: Unit) -> impl Iterator<Item = ((Item, Dot), Blob)> {
    let (position, key) = (Position::of(key), Blob::from(key));
    unit.parts.into_iter().flat_map(move |part| {
        let item = (position, key.clone(), unit.name.clone(), part.name);
        part.versions.into_iter().map(move |version| ((item.clone(), version.dot), version.payload))
    })
}

#[derive(Clone, Debug)]
enum Step {
    Put { key: usize, units: Vec<usize>, part: usize, large: bool },
    Remove { key: usize, unit: usize, part: usize },
    Clear { key: usize },
    Check { key: usize },
    Tail { from: usize },
    Sweep { from: usize, cut_key: usize, cut_unit: usize },
    Remember,
    WriteBack,
    Trim,
    Shrink,
    Raise,
    Crash(u64),
}

fn step() -> impl Strategy<Value = (usize, Step)> {
    let (key, unit, part) = (|| prop_oneof![0..3usize, 0..KEYS.len()], || 0..UNITS.len(), || 0..PARTS.len());
    let units = prop::collection::vec(unit(), 1..5);
    let step = prop_oneof![
        12 => (key(), units, part(), any::<bool>()).prop_map(|(key, units, part, large)| Step::Put { key, units, part, large }),
        6 => (key(), unit(), part()).prop_map(|(key, unit, part)| Step::Remove { key, unit, part }),
        2 => key().prop_map(|key| Step::Clear { key }),
        3 => key().prop_map(|key| Step::Check { key }),
        3 => (0..3usize).prop_map(|from| Step::Tail { from }),
        2 => (0..3usize, key(), unit()).prop_map(|(from, cut_key, cut_unit)| Step::Sweep { from, cut_key, cut_unit }),
        1 => Just(Step::Remember),
        5 => Just(Step::WriteBack),
        1 => Just(Step::Trim),
        1 => Just(Step::Shrink),
        1 => Just(Step::Raise),
        1 => any::<u64>().prop_map(Step::Crash),
    ];
    (0..3usize, step)
}

struct Checked {
    cell: Cell,
    model: Model,
    /// An earlier state, which a sweep may have been prepared for.
    remembered: (Model, Knowledge),
    /// The knowledge that history starts from.
    opened_with: Knowledge,
}

impl Checked {
    fn knowledge(&self) -> Knowledge {
        self.cell.latest(&RING).0
    }

    fn wrote(&mut self, dot: Option<Dot>, gone: impl Fn(&Item) -> bool) {
        self.model.live.retain(|(item, _), _| !gone(item));
        self.model.seen.extend(dot);
    }

    fn check_key(&self, key: &str) {
        let stored = self.cell.units(key).into_iter().flat_map(|unit| versions_of(key.as_bytes(), unit));
        let expected = self.model.live.clone().into_iter().filter(|((item, _), _)| *item.1 == *key.as_bytes());
        assert_eq!(stored.collect::<Vec<_>>(), expected.collect::<Vec<_>>(), "key {key:?}");
    }

    fn check_all(&self) {
        let mut listed = BTreeSet::new();
        let mut next = Some(Position(0));
        while let Some(from) = next {
            let page = self.cell.scan_keys(from..=Position(u64::MAX), 2).expect("keys are listed");
            assert!(page.keys.into_iter().all(|(_, key)| listed.insert(key)), "a key is listed twice");
            next = page.next;
        }
        assert!(self.model.live.keys().all(|(item, _)| listed.contains(&item.1)), "a key is not listed");
        KEYS.into_iter().for_each(|key| self.check_key(key));

        self.cell.settle().expect("the log syncs");
        let snapshot = self.cell.snapshot(&RING).expect("a snapshot is made");
        let mut stored = Vec::new();
        let scanned = snapshot.scan(&RING, |unit| {
            stored.extend(versions_of(&unit.key, snapshot.load(&unit, |_| true).expect("payloads load")));
            ControlFlow::Continue(())
        });
        assert_eq!((scanned, stored), (Ok(()), self.model.live.clone().into_iter().collect()));
        self.cell.put_notes(Vec::new()).and_then(|_| self.cell.write_back()).expect("the store takes it");
        let apart_count =
            self.model.live.values().filter(|payload| payload.len() >= tiny().payload_apart_bytes_min).count();
        assert_eq!(self.cell.disk.payload_count(), apart_count, "payloads that no row names are left");
        assert_eq!(**snapshot.knowledge(), self.knowledge());
        assert_eq!(*self.cell.published().knowledge, self.knowledge());
    }

    /// The frames that take a peer from an earlier state of its own to all that this cell knows.
    fn sweep(&self, (theirs, base): &(Model, Knowledge)) -> Vec<Frame> {
        let news = self.model.live.keys().filter(|(_, dot)| !theirs.seen.contains(dot));
        let removed =
            theirs.live.keys().filter(|it| self.model.seen.contains(&it.1) && !self.model.live.contains_key(it));
        let mut keys: Vec<KeyDelta> = Vec::new();
        for item in news.chain(removed).map(|(item, _)| item).collect::<BTreeSet<_>>() {
            match (self.model.delta(item), keys.last_mut()) {
                (delta, Some(last)) if last.key == delta.key => last.absorb(delta),
                (delta, _) => keys.push(delta),
            }
        }
        let mut frames = Vec::new();
        for (span, upto) in self.knowledge().iter() {
            for (span, base) in base.pieces(span) {
                let keys = KeyDelta::all_within(&keys, &span).collect();
                frames.push(Frame {
                    span,
                    base,
                    upto: upto.clone(),
                    swept: true,
                    keys,
                    removals: cellmesh_crdt::Removals::unknown(upto),
                });
            }
        }
        frames
    }
}

/// The frame as a fast link leaves it, for most cells.
fn as_carried(mut frame: Frame, to: usize) -> Frame {
    frame.keys.iter_mut().filter(|_| to > 0).for_each(KeyDelta::squeeze);
    frame
}

/// A large payload has its text so many times.
fn run(cells: &mut [Checked], at: usize, step: Step, (serial, repeats): (u64, usize)) {
    let this = &mut cells[at];
    match step {
        Step::Put { key, units, part, large } => {
            let (key, part) = (KEYS[key], PARTS[part].as_bytes());
            let text = " is stored apart from its dot".repeat(if large { repeats } else { 0 });
            let payload = Blob::from(format!("{serial}{text}"));
            let units: Vec<_> = units.into_iter().map(|unit| UNITS[unit].as_bytes()).collect();
            let dot =
                this.cell.write(key, |key| units.iter().for_each(|unit| key.put(unit, part, 0, payload.clone()))).dot;
            this.wrote(dot, |item| *item.1 == *key.as_bytes() && units.contains(&&*item.2) && *item.3 == *part);
            for unit in units {
                let item = (Position::of(key.as_bytes()), key.into(), unit.into(), part.into());
                this.model.live.insert((item, dot.expect("a write has a dot")), payload.clone());
            }
        }
        Step::Remove { key, unit, part } => {
            let (unit, part) = (UNITS[unit].as_bytes(), PARTS[part].as_bytes());
            let dot = this.cell.write(KEYS[key], |key| key.remove(unit, part)).dot;
            this.wrote(dot, |item| (&*item.1, &*item.2, &*item.3) == (KEYS[key].as_bytes(), unit, part));
        }
        Step::Clear { key } => {
            let dot = this.cell.write(KEYS[key], |key| key.clear()).dot;
            this.wrote(dot, |item| *item.1 == *KEYS[key].as_bytes());
        }
        Step::Check { key } => this.check_key(KEYS[key]),
        Step::Tail { from } => {
            if cells[at].knowledge().covers_all(&cells[from].opened_with) {
                cells[from].cell.settle().expect("the log syncs");
                let records = cells[from].cell.history(1, usize::MAX).expect("history is whole");
                cells[at]
                    .cell
                    .merge_all(&records.iter().map(|record| as_carried(frame_of(record), at)).collect::<Vec<_>>());
                let theirs = cells[from].model.clone();
                cells[at].model.join(&theirs);
            }
        }
        Step::Sweep { from, cut_key, cut_unit } => {
            cells[from].cell.settle().expect("the log syncs");
            let key = KEYS[cut_key].as_bytes();
            let border = Border::at(Position::of(key), key, UNITS[cut_unit].as_bytes());
            let halves = [border.clone()..RING.end.clone(), RING.start.clone()..border];
            for frame in cells[from].sweep(&cells[at].remembered) {
                let frame = as_carried(frame, at);
                let _lot = (serial % 3 > 0).then(|| cells[at].cell.stow([&frame]).expect("the disk works"));
                cells[at].cell.merge_all(&halves.iter().filter_map(|half| frame.within(half)).collect::<Vec<_>>());
            }
            let theirs = cells[from].model.clone();
            cells[at].model.join(&theirs);
        }
        Step::Remember => this.remembered = (this.model.clone(), this.knowledge()),
        Step::WriteBack => _ = this.cell.write_back().expect("the store takes it"),
        Step::Trim => this.cell.prepare_log().and_then(|()| this.cell.trim_log()).expect("the log is trimmed"),
        Step::Shrink => this.cell.shrink_log().expect("the log shrinks"),
        Step::Raise => this.cell.raise_own_entry().expect("the rise is logged"),
        Step::Crash(seed) => {
            this.cell.write_log().expect("the log syncs");
            this.opened_with = this.knowledge();
            let mut expected = this.knowledge();
            expected.raise(&RING, &[this.cell.last_dot()].into_iter().collect());
            this.cell.crash(seed, 10 + serial);
            assert_eq!(this.knowledge(), expected);
        }
    }
}

fn check_against_the_model(config: &Config, repeats: usize, steps: impl IntoIterator<Item = (usize, Step)>) {
    let mut cells = [1, 2, 3].map(|actor| Checked {
        cell: Cell::open(MemoryDisk::default(), config.clone(), actor),
        model: Model::default(),
        remembered: Default::default(),
        opened_with: Knowledge::default(),
    });
    for (serial, (at, step)) in (0..).zip(steps) {
        run(&mut cells, at, step, (serial, repeats));
    }
    cells.iter().for_each(Checked::check_all);
}

/// The step on one of two keys, with payloads that stay in their rows, so that those keys are mostly packed.
fn on_few_keys(step: Step) -> Step {
    match step {
        Step::Put { key, units, part, .. } => Step::Put { key: key % 2, units, part, large: key > 8 },
        Step::Remove { key, unit, part } => Step::Remove { key: key % 2, unit, part },
        Step::Check { key } => Step::Check { key: key % 2 },
        other => other,
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn replicas_equal_the_model(steps in prop::collection::vec(step(), 1..400)) {
        check_against_the_model(&tiny(), 1, steps);
    }

    #[test]
    fn squeezed_and_unread_payloads_equal_the_model(
        steps in prop::collection::vec(step(), 1..400),
        cache_bytes in prop_oneof![Just(1500), Just(1 << 20)],
        units_per_row_max in prop_oneof![Just(2), Just(5), Just(32)],
    ) {
        let config = Config { cache_bytes, units_per_row_max, segment_bytes_max: 1 << 16, ..tiny() };
        check_against_the_model(&config, 40, steps);
    }

    #[test]
    fn packed_keys_equal_the_model(
        steps in prop::collection::vec(step(), 1..800),
        cache_bytes in 1000..6000_usize,
        units_cached_by_scan_max in prop_oneof![Just(0), Just(8_u64)],
    ) {
        let large_keys = LargeKeys { units_min: 3, page_bytes_max: 24, derive: None };
        let config = Config { cache_bytes, units_cached_by_scan_max, large_keys, ..tiny() };
        check_against_the_model(&config, 1, steps.into_iter().map(|(at, step)| (at, on_few_keys(step))));
    }
}
