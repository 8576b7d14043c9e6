//! A value that is too large for a disk which is not full.

use std::time::Duration;

use cellmesh_crdt::Blob;
use cellmesh_replica::Space;

use crate::costs::{LONG_HISTORY, NO_HISTORY, fill};
use crate::net::Net;

const VALUE_BYTES: usize = 1 << 20;

fn held_up(history_bytes: usize) -> Net {
    let mut net = Net::new(2, history_bytes);
    net.cells[1].disk.set_space(Space {
        free_bytes: 2 * VALUE_BYTES as u64,
        reserve_bytes: 1000,
        total_bytes: 1 << 30,
    });
    net.connect(0, 1);
    net.catch_up();
    fill(&mut net, 0, "film", 1, VALUE_BYTES);
    net.run(Duration::from_secs(5));
    assert!(!net.is_caught_up());
    net
}

#[test]
fn its_link_goes_on_once_it_is_replaced() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = held_up(history_bytes);
        net.set(0, "film:0", b"withdrawn");
        assert!(net.catch_up() < Duration::from_secs(60));
    }
}

#[test]
fn it_crosses_ever_more_rarely_and_is_merged_once_there_is_room() {
    let mut net = held_up(LONG_HISTORY);
    net.run(Duration::from_secs(200));
    assert!(net.take_bytes() < 6 * VALUE_BYTES);
    net.cells[1].disk.set_space(Space { free_bytes: 1 << 30, reserve_bytes: 1000, total_bytes: 1 << 30 });
    assert!(net.catch_up() < Duration::from_secs(10));
}

#[test]
fn other_writes_pass_it() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = held_up(history_bytes);
        for number in 0..20 {
            net.set(0, "note", &[number]);
            net.run(Duration::from_secs(3));
            assert_eq!(net.payloads(1, "note"), [Blob::new(&[number])]);
        }
    }
}
