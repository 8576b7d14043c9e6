//! Damage to a stretch of the log, and to both copies of a block.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc;

use cellmesh_crdt::{Actor, Border, Frame, KeyDelta, Position, RING, Removals, Span, Spans, Unit, Vector};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Note, Store};
use itertools::Itertools;
use proptest::prelude::*;

use crate::support::{Cell, NOW, tiny};

const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

fn span_of(key: &str) -> Span {
    Border::around(Position::of(key.as_bytes())..=Position::of(key.as_bytes()))
}

/// Makes both copies of the block with this index read as zeros.
fn lose_block(disk: &MemoryDisk, index: usize) {
    disk.log_writes().into_iter().skip(2 * index).take(2).for_each(|(segment, part)| disk.wipe_log(segment, part));
}

fn commit(cell: &Cell, writes: &[&str]) {
    writes.iter().for_each(|key| _ = cell.put(key, "", "v"));
    cell.write_log().expect("the log syncs");
}

#[test]
fn a_bad_stretch_of_64_kib_costs_nothing_wherever_it_lies_and_however_the_segment_has_grown() {
    const STRETCH_BYTES: usize = 64 << 10;
    for has_spares in [true, false] {
        let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
        let sizes = [10, 3000, 100_000, 10, 10, 40_000, 400_000, 10, 70_000, 10];
        for (index, bytes) in sizes.into_iter().enumerate() {
            cell.put(&index.to_string(), "", &"v".repeat(bytes));
            cell.write_log().unwrap();
            has_spares.then(|| cell.prepare_log().unwrap());
        }
        let ends = cell.disk.log_writes().into_iter().into_grouping_map().fold(0, |end, _, part| part.end.max(end));
        for (segment, start) in ends.into_iter().flat_map(|(at, end)| (0..end).step_by(8191).map(move |it| (at, it))) {
            let disk = cell.disk.copy();
            disk.wipe_log(segment, start..start + STRETCH_BYTES);
            let cell = Cell::open(disk, Config::default(), 2);
            let is_whole = (0..sizes.len()).all(|index| cell.show(&index.to_string()).len() == 1);
            assert!(is_whole && cell.damaged().is_empty(), "from {start} in segment {segment}");
        }
    }
}

#[test]
fn a_lost_block_that_has_no_keys_costs_nothing() {
    let cell = Cell::unrepeated(1);
    commit(&cell, &["a"]);
    cell.put_notes(vec![Note { name: "note".into(), value: Some("kept".into()) }]).unwrap();
    commit(&cell, &[]);
    commit(&cell, &["b"]);
    lose_block(&cell.disk, 1);
    let cell = Cell::open(cell.disk.clone(), tiny(), 2);
    assert_eq!((cell.show("a").len(), cell.show("b").len(), cell.note(b"note")), (1, 1, Ok(Some("kept".into()))));
    assert_eq!((cell.damaged().len(), cell.loss()), (0, Ok(None)));
}

#[test]
fn a_drop_in_a_lost_block_holds_and_one_after_it_ends_the_damage() {
    for lost in [1, 2] {
        let cell = Cell::unrepeated(1);
        [&["a"][..], &["a", "b"]].into_iter().for_each(|writes| commit(&cell, writes));
        cell.set_served(Vec::new());
        cell.drop_range(Position(0)..=Position(u64::MAX), Vec::new()).unwrap();
        commit(&cell, &[]);
        cell.set_served(Vec::new());
        commit(&cell, &[]);
        lose_block(&cell.disk, lost);
        let cell = Cell::open(cell.disk.clone(), tiny(), 2);
        assert!(cell.show("a").is_empty() && cell.latest(&RING).0.is_empty() && cell.damaged().is_empty(), "{lost}");
    }
}

#[test]
fn the_first_block_of_a_run_names_the_keys_of_the_last_run() {
    let mut cell = Cell::unrepeated(1);
    [["a"], ["b"]].iter().for_each(|writes| commit(&cell, writes));
    cell = Cell::open(cell.disk.clone(), crate::support::unrepeated(), 2);
    commit(&cell, &["c"]);
    lose_block(&cell.disk, 1);
    cell = Cell::open(cell.disk.clone(), tiny(), 3);
    assert_eq!(["a", "b", "c"].map(|key| cell.show(key).len()), [1, 0, 1]);
    assert_eq!(cell.damaged(), Spans::from_iter([span_of("b")]));
}

#[test]
fn a_gap_that_no_recap_covers_is_reported_and_leaves_an_earlier_loss_withheld() {
    let mut cell = Cell::unrepeated(1);
    [["a"], ["b"], ["c"], ["d"], ["e"], ["f"]].iter().for_each(|writes| commit(&cell, writes));
    [1, 3, 4].into_iter().for_each(|index| lose_block(&cell.disk, index));
    cell = Cell::open(cell.disk.clone(), tiny(), 2);
    assert_eq!(KEYS.map(|key| cell.show(key).len())[..5], [1, 0, 1, 0, 0]);
    let knows_last = cell.latest(&RING).0.most(&span_of("f")).get(Actor(1)) >= 6;
    assert_eq!(cell.show("f").len(), usize::from(knows_last), "a write must be there exactly if it is known");
    assert_eq!(cell.damaged(), Spans::from_iter([RING.clone()]));
    assert!(cell.latest(&RING).0.most(&span_of("b")).get(Actor(1)) < 2);
}

/// Adds so many members to one key in each of so many commits, and starts again without some of those blocks.
fn after_losing(lost: Range<usize>, commit_count: usize, members_each: usize) -> Cell {
    let cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
    for block in 0..commit_count {
        (0..members_each).for_each(|member| _ = cell.put("a", &format!("{block}.{member}"), "v"));
        commit(&cell, &[&block.to_string()]);
    }
    lost.for_each(|index| lose_block(&cell.disk, index));
    Cell::open(cell.disk.clone(), Config::default(), 2)
}

#[test]
fn two_lost_blocks_of_a_hundred_writes_or_ten_of_a_few_cost_nothing() {
    for (lost, members_each) in [(1..3, 100), (1..11, 1)] {
        let cell = after_losing(lost, 12, members_each);
        assert_eq!((cell.show("a").len(), cell.damaged().len(), cell.loss()), (12 * members_each, 0, Ok(None)));
    }
}

#[test]
fn two_lost_blocks_of_a_thousand_writes_cost_no_write_to_another_key() {
    let cell = after_losing(1..3, 4, 1000);
    assert_eq!((cell.show("3").len(), cell.damaged()), (1, ["a", "1", "2"].map(span_of).into_iter().collect()));
}

/// A known bug: see `journal/bugs/storage-6-a-bad-log-block.md`.
#[test]
#[should_panic(expected = "a sound write is lost")]
fn a_lost_block_of_a_thousand_writes_costs_no_later_write_to_its_keys() {
    assert!(after_losing(1..2, 3, 1000).show("a").contains(&"2.0=v".into()), "a sound write is lost");
}

/// The same.
#[test]
#[should_panic(expected = "a sound write is lost")]
fn a_hundred_lost_blocks_in_a_row_cost_no_later_write() {
    assert!(!after_losing(1..101, 102, 1).show("101").is_empty(), "a sound write is lost");
}

#[test]
fn a_large_payload_in_a_lost_block_costs_its_own_bytes_and_nothing_if_it_was_replaced() {
    for is_replaced in [false, true] {
        let mut cell = Cell::open(MemoryDisk::default(), Config::default(), 1);
        let noise = String::from_iter((1..5000_u64).map(|it| it.wrapping_pow(41).to_string()));
        cell.put("a", "photo", &noise);
        commit(&cell, &["b"]);
        cell.put("a", if is_replaced { "photo" } else { "title" }, "later");
        commit(&cell, &[]);
        lose_block(&cell.disk, 0);
        for actor in [2, 3] {
            cell.crash(0, actor);
            assert!(cell.show("b") == ["=v"] && cell.damaged().is_empty());
            assert!(cell.show("a").last().is_some_and(|last| last.ends_with("=later")));
            let lost = cell.lost_values(&Default::default(), 9).unwrap();
            let finders = lost.iter().map(|value| cell.finder_of(value).unwrap()).collect_vec();
            assert_eq!(finders, if is_replaced { vec![] } else { vec![Some(Actor(2))] });
            assert_eq!(cell.may_lack_saved_writes(), Ok(!is_replaced));
        }
    }
}

#[test]
fn a_replay_that_is_cut_short_goes_on_withholding() {
    let cell = Cell::unrepeated(1);
    [["a"], ["a"]].iter().for_each(|writes| commit(&cell, writes));
    for index in 0..30 {
        cell.put("a", &index.to_string(), "later");
        commit(&cell, &[&index.to_string()]);
        cell.prepare_log().unwrap();
    }
    lose_block(&cell.disk, 1);
    // This replay ends at the last segment, and has by then stored the others.
    let (segment, _) = cell.disk.log_writes().pop().unwrap();
    let disk = cell.disk.copy();
    disk.fail_log_reads_from(Some(segment));
    assert!(disk.open(Config { unwritten_bytes_max: 1, ..tiny() }, Actor(2)).is_err());
    disk.flush().unwrap();
    disk.fail_log_reads_from(None);
    let cell = Cell::open(disk, tiny(), 3);
    assert!((0..30).all(|index| cell.show(&index.to_string()).len() == 1));
    assert_eq!((cell.show("a"), cell.damaged()), (vec!["=v".into()], Spans::from_iter([span_of("a")])));
}

#[derive(Clone, Debug)]
enum Step {
    /// One write to these keys, which puts or removes a member.
    Write(BTreeSet<usize>, u8, bool),
    /// The same at the peer.
    PeerWrites(usize, u8, bool),
    Hear,
    Tell,
    WriteBack,
    Commit,
}

impl Step {
    fn take(&self, cell: &Cell, peer: &Cell) {
        match self {
            Self::Write(keys, unit, is_put) => write(cell, &keys.iter().copied().collect_vec(), *unit, *is_put),
            Self::PeerWrites(key, unit, is_put) => write(peer, &[*key], *unit, *is_put),
            Self::Hear => send(peer, cell),
            Self::Tell => cell.settle().map(|()| send(cell, peer)).expect("the log syncs"),
            Self::WriteBack => _ = cell.write_back().expect("the store takes it"),
            Self::Commit => commit(cell, &[]),
        }
    }
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let (keys, is_put) = (|most| prop::collection::btree_set(0..KEYS.len(), 1..=most), prop::bool::weighted(0.7));
    let step = prop_oneof![
        5 => (keys(1), 0..3_u8, is_put).prop_map(|(keys, unit, is_put)| Step::Write(keys, unit, is_put)),
        1 => (keys(3), 0..3_u8).prop_map(|(keys, unit)| Step::Write(keys, unit, true)),
        3 => (0..KEYS.len(), 0..3_u8, is_put).prop_map(|(key, unit, is_put)| Step::PeerWrites(key, unit, is_put)),
        2 => Just(Step::Hear),
        1 => Just(Step::Tell),
        1 => Just(Step::WriteBack),
        4 => Just(Step::Commit),
    ];
    prop::collection::vec(step, 4..30)
}

fn write(cell: &Cell, keys: &[usize], unit: u8, is_put: bool) {
    let keys = keys.iter().map(|key| KEYS[*key].as_bytes()).collect_vec();
    let written = cell.execute(&keys, Access::Write, NOW, |keys, _| {
        for key in keys {
            if is_put { key.put(&[unit], b"", 0, "v".into()) } else { key.remove(&[unit], b"") }
        }
    });
    written.expect("the write is taken");
}

/// Merges all that one cell has into another, as a sweep would.
fn send(from: &Cell, to: &Cell) {
    let delta = |key: &str| KeyDelta {
        position: Position::of(key.as_bytes()),
        key: key.into(),
        whole: true,
        units: from.units(key).into(),
    };
    let keys = KEYS.map(delta).into_iter().sorted_by_key(|delta| delta.position).collect_vec();
    let known = to.latest(&RING).0;
    for (span, upto) in from.latest(&RING).0.iter() {
        let has_news = |delta: &KeyDelta| {
            let key = str::from_utf8(&delta.key).expect("it is text");
            !known.covers(&span_of(key), upto) && from.units(key) != to.units(key)
        };
        to.merge_all(&[Frame {
            keys: KeyDelta::all_within(&keys, span).filter(has_news).collect(),
            removals: Removals::unknown(upto),
            ..Frame::rise(span.clone(), Vector::default(), upto.clone())
        }]);
    }
}

/// Each key's items and knowledge.
type State = [(Vec<Unit>, Vector); KEYS.len()];

fn state(cell: &Cell) -> State {
    KEYS.map(|key| (cell.units(key), cell.latest(&RING).0.least(&span_of(key))))
}

proptest! {
    #[test]
    fn two_small_lost_blocks_cost_nothing(steps in steps(), lost in any::<prop::sample::Index>()) {
        let Config { repeated_bytes_max, payload_apart_bytes_min, .. } = Config::default();
        let config = Config { repeated_bytes_max, payload_apart_bytes_min, ..tiny() };
        let (cell, peer) = (Cell::open(MemoryDisk::default(), config.clone(), 1), Cell::new(2));
        commit(&cell, &["a"]);
        steps.iter().for_each(|step| step.take(&cell, &peer));
        commit(&cell, &["b"]);
        let lost = lost.index(cell.disk.log_writes().len() / 2 - 1);
        commit(&cell, &["c"]);
        let (sound, damaged) = (cell.disk.copy(), cell.disk.copy());
        [lost, lost + 1].into_iter().for_each(|index| lose_block(&damaged, index));
        let [sound, damaged] = [sound, damaged].map(|disk| Cell::open(disk, config.clone(), 3));
        prop_assert_eq!((state(&damaged), damaged.loss()), (state(&sound), Ok(None)));
    }

    #[test]
    fn a_lost_block_costs_only_what_may_build_on_it_and_a_peer_that_had_all_gives_that_back(
        steps in steps(),
        lost in any::<prop::sample::Index>(),
    ) {
        let (cell, peer) = (Cell::unrepeated(1), Cell::new(2));
        // For each block, each of its writes and merges: the keys that it changed, whether they go together, and the state before.
        let mut blocks = BTreeMap::<usize, Vec<(Vec<usize>, bool, State)>>::new();
        // A merge logs each key that a frame has whole, even if that changes nothing.
        let (listed, listed_keys) = mpsc::channel();
        cell.observe_frames(move |_, deltas| deltas.iter().for_each(|delta| _ = listed.send(delta.clone())));
        for step in steps {
            let (block, before) = (cell.disk.log_writes().len() / 2, state(&cell));
            step.take(&cell, &peer);
            let whole = listed_keys.try_iter().filter(|delta| delta.whole).map(|delta| delta.key).collect_vec();
            let is_logged = |key: &usize| whole.contains(&KEYS[*key].into()) || cell.units(KEYS[*key]) != before[*key].0;
            let changed = (0..KEYS.len()).filter(is_logged).collect_vec();
            blocks.entry(block).or_default().push((changed, matches!(step, Step::Write(..)), before));
        }
        cell.write_log().unwrap();
        let lost = lost.index(cell.disk.log_writes().len() / 2);
        commit(&cell, &["last"]);
        let whole = state(&cell);

        let mut withheld = BTreeMap::new();
        for (block, entries) in blocks.range(lost..) {
            for (keys, go_together, before) in entries {
                if *block == lost || (*go_together && keys.iter().any(|key| withheld.contains_key(key))) {
                    keys.iter().for_each(|key| _ = withheld.entry(*key).or_insert(before[*key].clone()));
                }
            }
        }
        let disk = cell.disk.copy();
        lose_block(&disk, lost);
        // The second start finds only what the first has stored.
        drop(Cell::open(disk.clone(), tiny(), 3));
        let restarted = Cell::open(disk, tiny(), 4);
        let damaged = restarted.damaged();
        for (key, (units, known)) in state(&restarted).into_iter().enumerate() {
            let (due_units, due_known) = withheld.get(&key).unwrap_or(&whole[key]);
            prop_assert_eq!((&units, known.get(Actor(2))), (due_units, due_known.get(Actor(2))), "{}", KEYS[key]);
            prop_assert_eq!(damaged.overlaps(&span_of(KEYS[key])), withheld.contains_key(&key), "{}", KEYS[key]);
        }
        prop_assert_eq!((restarted.show("last").len(), damaged.len()), (1, withheld.len()));
        prop_assert_eq!(restarted.may_lack_saved_writes(), Ok(!withheld.is_empty()));

        send(&cell, &peer);
        let due = KEYS.map(|key| peer.units(key));
        send(&restarted, &peer);
        send(&peer, &restarted);
        prop_assert_eq!([&restarted, &peer].map(|cell| KEYS.map(|key| cell.units(key))), [due.clone(), due]);
        restarted.settle().and_then(|()| restarted.mark_regained()).unwrap();
        prop_assert_eq!((restarted.damaged().len(), restarted.may_lack_saved_writes()), (0, Ok(false)));
    }
}
