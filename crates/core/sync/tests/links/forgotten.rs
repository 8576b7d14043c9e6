//! Returns whose removals the journals cannot name: across an upgrade from 0.2.0, and past the budget.

use std::time::Duration;

use cellmesh_crdt::RING;
use cellmesh_replica::{Config, JournalLimits};
use cellmesh_sync::backlog_bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::costs::{NO_HISTORY, fill};
use crate::faults::run_seeds;
use crate::net::{Net, TICK};
use crate::versions::Change;

pub fn upgrade(net: &mut Net, cell: usize) {
    net.cells[cell].replica.trim_log().expect("the store is flushed");
    let disk = net.cells[cell].disk.copy();
    disk.remove_journals();
    net.restart(cell, disk);
}

pub fn backfill(net: &Net, cell: usize) -> bool {
    net.cells[cell].replica.backfill().expect("the store is read")
}

/// Two cells that are apart, and that have each removed and overwritten every so many of the keys that they hold.
fn part(net: &mut Net, keys: usize, gap: usize) {
    fill(net, 0, "key", keys, 1);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    for (cell, index) in (0..keys).step_by(gap).flat_map(|index| [(0, index), (1, index + 2)]) {
        net.write(cell, &format!("key:{index}"), Change::Clear);
        net.set(cell, &format!("key:{}", index + 1), b"new");
    }
}

#[test]
fn a_return_across_an_upgrade_reads_little_once_the_stores_are_backfilled() {
    let mut net = Net::new(2, NO_HISTORY);
    part(&mut net, 60_000, 15_000);
    for cell in [0, 1] {
        upgrade(&mut net, cell);
        while backfill(&net, cell) {}
        net.write(cell, &format!("key:{}", 100 + cell), Change::Clear);
        net.cells[cell].replica.trim_log().expect("the store is flushed");
        net.restart(cell, net.cells[cell].disk.copy());
        assert!(!backfill(&net, cell), "it starts again");
    }
    net.take_bytes();
    net.connect(0, 1);
    net.catch_up();
    let (units, bytes) = (net.cells[0].replica.swept_units(), net.take_bytes());
    assert!(units < 60_000 / 5 && bytes < 10_000, "{units} units were read, and {bytes} bytes sent");
}

#[test]
fn a_version_that_came_after_a_cells_blocks_were_made_is_still_compared() {
    let (mut net, [home, ship, neighbor]) = (Net::new(3, 1), [0, 1, 2]);
    let meet = |net: &mut Net, one, other| {
        net.connect(one, other);
        net.catch_up();
        net.cut(one, other);
    };
    fill(&mut net, home, "key", 1000, 1);
    meet(&mut net, home, ship);
    net.set(home, "brief", b"value");
    meet(&mut net, home, neighbor);
    net.write(home, "brief", Change::Clear);
    for cell in [home, ship] {
        upgrade(&mut net, cell);
        while backfill(&net, cell) {}
    }
    meet(&mut net, ship, neighbor);
    assert_eq!(net.payloads(ship, "brief").len(), 1);
    meet(&mut net, ship, home);
    assert_eq!(net.payloads(ship, "brief").len(), 0);
}

/// Each cell is upgraded at its own time, and makes its blocks between writes and merges.
#[test]
fn blocks_never_hide_a_removal() {
    const KEYS: usize = 1500;
    run_seeds(40, |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let config = cellmesh_replica::Config { history_bytes: 1, shards: 2, ..Default::default() };
        let mut net = Net::with(3, config);
        net.config.compared_items_max = [300, 65_536][seed as usize % 2];
        fill(&mut net, 0, "key", KEYS, 1);
        (0..KEYS as u32).for_each(|member| net.write(0, "set", Change::Put(member, 0, Default::default())));
        [1, 2].into_iter().for_each(|cell| net.connect(0, cell));
        net.catch_up();
        [1, 2].into_iter().for_each(|cell| net.cut(0, cell));
        let mut recent = 0;
        for _ in 0..60 {
            let (cell, number) = (random.random_range(0..3), random.random_range(0..KEYS));
            match random.random_range(0..10) {
                0 => net.write(cell, &format!("key:{number}"), Change::Clear),
                1 => net.write(cell, "set", Change::Remove(number as u32, 0)),
                2 => {
                    recent = number;
                    net.set(cell, &format!("new:{recent}"), b"value");
                }
                3 => net.write(cell, &format!("new:{recent}"), Change::Clear),
                4 => upgrade(&mut net, cell),
                5..8 => (0..number % 4).for_each(|_| _ = backfill(&net, cell)),
                _ => {
                    net.connect(cell, (cell + 1) % 3);
                    net.run(TICK * random.random_range(1..60));
                    net.cut(cell, (cell + 1) % 3);
                    net.check();
                }
            }
        }
        [1, 2].into_iter().for_each(|cell| net.connect(0, cell));
        net.catch_up();
    });
}

#[test]
fn many_forgotten_removals_cost_about_a_byte_for_each_item_that_is_held() {
    const KEYS: usize = 60_000;
    let mut net = Net::new(2, NO_HISTORY);
    part(&mut net, KEYS, 20);
    [0, 1].into_iter().for_each(|cell| upgrade(&mut net, cell));
    net.delay = Duration::from_millis(300);
    net.take_bytes();
    net.connect(0, 1);
    net.catch_up();
    assert!(net.cells[0].replica.swept_units() > KEYS as u64 * 9 / 10, "the keys were not compared");
    // A sketch alone takes 21 bytes for each of 9,000 differences, each way.
    let bytes = net.take_bytes();
    assert!(bytes < 2 * (KEYS + 3000 * 10), "it took {bytes} bytes");
}

#[test]
fn the_size_of_a_backlog_counts_the_removals_that_are_forgotten() {
    const KEYS: usize = 30_000;
    for gap in [2, 10] {
        let journal = JournalLimits { bytes_min: 0, ..Config::default().journal };
        let mut net = Net::with(2, Config { history_bytes: NO_HISTORY, shards: 4, journal, ..Config::default() });
        fill(&mut net, 0, "key", KEYS, 1);
        net.connect(0, 1);
        net.catch_up();
        net.cut(0, 1);
        (0..KEYS).step_by(gap).for_each(|index| net.write(0, &format!("key:{index}"), Change::Clear));
        let (replica, theirs) = (&net.cells[0].replica, net.cells[1].replica.published().knowledge);
        replica.trim_log().expect("the store is flushed");
        let snapshot = replica.snapshot(&RING).expect("the store is read");
        let estimate = backlog_bytes(replica, &snapshot, &RING, &theirs).expect("the store is read") as usize;
        net.take_bytes();
        net.connect(0, 1);
        net.catch_up();
        let bytes = net.take_bytes();
        assert!((bytes / 2..bytes * 2).contains(&estimate), "{estimate} B were expected, and {bytes} B crossed");
    }
}
