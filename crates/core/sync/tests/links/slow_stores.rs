//! A store that has too much to compact.

use std::time::Duration;

use cellmesh_crdt::Position;

use crate::costs::{LONG_HISTORY, NO_HISTORY, fill};
use crate::net::Net;

const KEYS: usize = 30_000;

fn key_count(net: &Net, cell: usize) -> usize {
    net.cells[cell].replica.scan_keys(Position(0)..=Position(u64::MAX), 2 * KEYS).expect("the disk reads").keys.len()
}

#[test]
fn a_backlog_of_small_keys_waits_for_the_store_but_never_stops() {
    for is_ship in [false, true] {
        let mut net = Net::new(2, NO_HISTORY);
        net.ships.extend(is_ship.then_some(0));
        (net.config.is_in_core, net.bytes_per_second) = (true, 30_000);
        fill(&mut net, 0, "small", KEYS, 8);
        net.connect(0, 1);
        net.run(Duration::from_secs(2));
        net.cells[1].disk.set_behind(true);
        let merged_at_ms = |_| {
            let before = net.cells[1].replica.appended();
            net.tick();
            (net.cells[1].replica.appended() > before).then(|| net.clock(1).uptime.subsec_millis())
        };
        let times_ms = Vec::from_iter((0..600).filter_map(merged_at_ms));
        assert!(times_ms.iter().max().is_some_and(|ms| *ms < 50), "it merged at {times_ms:?} ms of a second");
        assert!(key_count(&net, 1) < KEYS);
        net.catch_up();
        assert_eq!(key_count(&net, 1), KEYS);
    }
}

#[test]
fn new_writes_do_not_wait_for_the_store() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    net.catch_up();
    net.cells[1].disk.set_behind(true);
    for count in 1..20 {
        net.set(0, &format!("new:{count}"), b"value");
        net.run(Duration::from_millis(170));
        assert_eq!(key_count(&net, 1), count);
    }
}
