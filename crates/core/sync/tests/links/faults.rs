//! Seeded runs of writes and faults, with every limit shrunk so that short runs reach every path.

use std::panic::RefUnwindSafe;
use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::{Border, Position, Spans};
use cellmesh_replica::JournalLimits;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sync::{Config, Pace};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::costs::SMALL_JOURNALS;
use crate::net::{Net, TICK, everything};
use crate::versions::{Change, FIRST_COUNT};

const CELLS: usize = 4;

fn pick<T: Copy>(random: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(random).expect("there are choices")
}

fn shrunken_net(random: &mut StdRng, journal: JournalLimits) -> Net {
    let replica_config = cellmesh_replica::Config {
        shards: 2,
        history_bytes: pick(random, &[1, 3_000, 30_000, 1 << 20]),
        units_per_row_max: pick(random, &[1, 4, 32]),
        payload_apart_bytes_min: pick(random, &[1, 20, 1000]),
        piece_units_max: pick(random, &[1, 3, 256]),
        bundled_keys_min: 1,
        segment_bytes_min: 4096,
        journal,
        ..Default::default()
    };
    let mut net = Net::with(CELLS, replica_config);
    let (batch_bytes, share_bytes) = (pick(random, &[1, 600, 5_000, 1 << 20]), pick(random, &[1, 4_000, 1 << 20]));
    net.config = Config {
        pace: pick(random, &[Pace::CORE, Pace::FIELD]),
        batch_bytes_min: batch_bytes,
        batch_bytes_max: batch_bytes,
        compared_items_max: pick(random, &[1, 8, 50, 1000]),
        share_bytes_min: share_bytes,
        share_bytes_max: share_bytes,
        waste_bytes_free: pick(random, &[0, 1 << 20]),
        records_per_read: pick(random, &[1, 7, 256]),
        batches_per_turn: pick(random, &[1, 64]),
        lot_bytes_min: 1,
        retell_every: TICK,
        compressor_idle: TICK * pick(random, &[1, 1000]),
        ..Config::default()
    };
    net.delay = TICK * pick(random, &[0, 1, 8]);
    net.bytes_per_second = pick(random, &[20_000, 1_000_000]);
    net
}

fn some_spans(random: &mut StdRng) -> Spans {
    let eighth = |index: u64| Border::around(Position(index << 61)..=Position(index << 61 | u64::MAX >> 3));
    (0..8).filter(|_| random.random_bool(0.7)).map(eighth).collect()
}

fn write(net: &mut Net, random: &mut StdRng, cell: usize) {
    let large = random.random_bool(0.4);
    let key = format!("key-{}", random.random_range(if large { 0..2 } else { 2..60 }));
    let (unit, part) = (random.random_range(0..if large { 60 } else { 2 }), random.random_range(0..2));
    let change = match random.random_range(0..100) {
        0..2 => Change::Clear,
        2..25 => Change::Remove(unit, part),
        _ => {
            let (byte, count) = (random.random(), random.random_range(0..70));
            // The longest are squeezed.
            Change::Put(unit, part, vec![byte; if count < 67 { count } else { 16 * count }].into())
        }
    };
    net.write(cell, &key, change);
}

/// A few units gain many counts, and are often reset.
fn count_or_reset(net: &mut Net, random: &mut StdRng, cell: usize) {
    let (key, unit) = (format!("key-{}", random.random_range(0..3)), random.random_range(0..2));
    let share = pick(random, &[0.05, 0.5]);
    let counts = (FIRST_COUNT..FIRST_COUNT + 24).filter(|_| random.random_bool(share)).collect();
    let payload = vec![random.random(); random.random_range(0..30)].into();
    match random.random_range(0..10) {
        0..5 => net.write(cell, &key, Change::Count(unit, counts, payload)),
        5..8 => net.write(cell, &key, Change::Reset(unit, counts, payload)),
        _ => write(net, random, cell),
    }
}

/// Starts to fetch a few keys, and checks them as they are now.
fn read(net: &Net, random: &mut StdRng, cell: usize) {
    for key in [0..2, 2..60, 2..60].map(|keys| format!("key-{}", random.random_range(keys))) {
        let _ = net.poll_read(cell, &key, Mode::Strict, (0, net.now));
        net.payloads(cell, &key);
    }
}

/// With `reads_ahead`, every backlog is announced at once, and clients read all along.
fn run(seed: u64, reads_ahead: bool, journal: JournalLimits) {
    run_writing(write, seed, reads_ahead, journal);
}

fn run_writing(write: fn(&mut Net, &mut StdRng, usize), seed: u64, reads_ahead: bool, journal: JournalLimits) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut net = shrunken_net(random, journal);
    if reads_ahead {
        (net.ahead_config.merged, net.ahead_config.strict) = (2000 * TICK, 10 * TICK);
        (0..CELLS).for_each(|cell| net.restart(cell, MemoryDisk::default()));
    }
    let mut backups = vec![MemoryDisk::default(); CELLS];
    for _ in 0..400 {
        let cell = random.random_range(0..CELLS);
        let other = (cell + random.random_range(1..CELLS)) % CELLS;
        let linked = net.is_linked(cell, other);
        (0..CELLS).filter(|_| reads_ahead).for_each(|cell| read(&net, random, cell));
        match random.random_range(0..100) {
            0..35 => (0..random.random_range(1..10)).for_each(|_| write(&mut net, random, cell)),
            35..41 => net.connect(cell, other),
            41..47 => net.cut(cell, other),
            47..50 if linked => net.link(cell, other).set_spans(some_spans(random)),
            50..52 if linked => {
                net.link(cell, other).set_priorities(&some_spans(random).into_iter().zip(-1..).collect_vec())
            }
            52..54 if linked => net.link(cell, other).hurry(),
            // A replica that accepts no frames serves no clients either.
            54 if !reads_ahead => net.cells[cell].replica.set_accepted(some_spans(random)),
            55..57 => net.cells[cell].replica.set_accepted(everything()),
            57 => {
                net.cells[cell].disk.crash(random.random());
                net.restart(cell, net.cells[cell].disk.clone());
            }
            58 => backups[cell] = net.cells[cell].disk.copy(),
            59 => net.restart(cell, backups[cell].copy()),
            60..62 => net.cells[cell].replica.raise_own_entry().expect("the log is written"),
            62..65 => net.check(),
            _ => net.run(TICK * random.random_range(1..12)),
        }
    }
    net.cells.iter().for_each(|cell| cell.replica.set_accepted(everything()));
    Vec::from_iter(net.links()).into_iter().for_each(|(from, to)| net.link(from, to).set_spans(everything()));
    for cell in 1..CELLS {
        if !net.is_linked(cell - 1, cell) {
            net.connect(cell - 1, cell);
        }
    }
    net.catch_up();
    assert!(net.cells.iter().map(|cell| cell.replica.published().knowledge).all_equal());
    net.run(Duration::from_secs(15));
    net.take_bytes();
    net.run(Duration::from_secs(15));
    assert_eq!(net.take_bytes(), 0, "idle links are silent");
    assert!(net.cells.iter().all(|cell| !cell.ahead.is_active()));
}

/// Runs this many seeds, or as many as `SYNC_SEEDS` says.
pub fn run_seeds(seeds: usize, run: impl Fn(u64) + Sync + RefUnwindSafe) {
    let seeds = std::env::var("SYNC_SEEDS").map_or(seeds, |seeds| seeds.parse().expect("a number"));
    // A few seeds take most of the time, so each is a job of its own.
    let seeds = (0..seeds).into_par_iter().with_max_len(1);
    seeds.for_each(|seed| assert!(std::panic::catch_unwind(|| run(seed as u64)).is_ok(), "seed {seed} failed"));
}

#[test]
fn replicas_hold_what_they_know_and_converge() {
    run_seeds(60, |seed| run(seed, false, cellmesh_replica::Config::default().journal));
}

#[test]
fn replicas_converge_when_their_journals_keep_next_to_nothing() {
    run_seeds(60, |seed| run(seed, false, SMALL_JOURNALS));
}

#[test]
fn reads_ahead_show_just_what_was_fetched() {
    run_seeds(60, |seed| run(seed, true, cellmesh_replica::Config::default().journal));
}

#[test]
fn replicas_converge_when_removals_name_all_of_a_units_counts() {
    let journals = [cellmesh_replica::Config::default().journal, SMALL_JOURNALS];
    run_seeds(40, |seed| run_writing(count_or_reset, seed, seed % 3 == 0, journals[usize::from(seed % 4 == 0)]));
}
