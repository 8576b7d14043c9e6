//! Counters that many cells reset: how their removals are named, and that they cross as any other write.

use std::time::Duration;

use cellmesh_crdt::{Blob, COUNTS};
use cellmesh_replica::{Access, Replica};

use crate::net::Net;
use crate::oversize::noise;
use crate::versions::{Change, FIRST_COUNT};

fn counts(range: std::ops::Range<u8>) -> Vec<u8> {
    range.map(|count| FIRST_COUNT + count).collect()
}

fn meet(net: &mut Net, one: usize, other: usize) {
    net.connect(one, other);
    net.catch_up();
    net.cut(one, other);
}

/// The parts that the last write's removals name.
fn last_removed(replica: &Replica) -> Vec<Blob> {
    let record = replica.history(replica.published().history.end - 1, 1).expect("history has it").remove(0);
    record.removals.named.iter().map(|removal| removal.item.clone().expect("it names an item").1).collect()
}

#[test]
fn a_reset_names_one_removal() {
    let net = Net::new(1, 1 << 20);
    let replica = net.cells[0].replica.clone();
    for is_put in [true, false] {
        let write = replica.execute(&[b"k"], Access::Write, net.clock(0), |keys, _| {
            for part in (0..40).map(|count| [COUNTS[0], count]) {
                if is_put { keys[0].put(b"", &part, 0, "1".into()) } else { keys[0].remove(b"", &part) }
            }
        });
        write.and_then(|_| replica.settle()).expect("it is saved");
    }
    assert_eq!(last_removed(&replica).len(), 1);
}

#[test]
fn a_sweep_after_a_reset_sends_no_more_of_a_large_key_than_that_units_counts() {
    let mut net = Net::new(2, 1);
    (0..300).for_each(|field| net.write(0, "hash", Change::Put(field, 0, noise(field.into(), 100).into())));
    net.write(0, "hash", Change::Put(7, 0, noise(7, 20_000).into()));
    net.write(0, "hash", Change::Count(7, counts(0..40), "run".into()));
    meet(&mut net, 0, 1);
    net.write(0, "hash", Change::Reset(7, counts(40..42), "cut".into()));
    net.write(1, "hash", Change::Count(7, counts(0..1), "unseen".into()));
    net.take_bytes();
    meet(&mut net, 0, 1);
    assert_eq!(net.payloads(1, "hash").len(), 300 + 3);
    let bytes = net.take_bytes();
    assert!(bytes < 1000, "{bytes}");
}

/// The home never had the counts, so its own merge removes none that it could list.
#[test]
fn a_swept_reset_reaches_a_ship_whose_counts_its_home_never_had() {
    let (mut net, [home, ship, neighbor]) = (Net::new(3, 1 << 20), [0, 1, 2]);
    net.set(home, "other", b"value");
    [ship, neighbor].into_iter().for_each(|cell| meet(&mut net, home, cell));
    net.write(ship, "k", Change::Count(0, counts(0..40), "run".into()));
    meet(&mut net, ship, neighbor);
    net.write(neighbor, "k", Change::Reset(0, counts(40..41), "cut".into()));
    net.cells[neighbor].replica.trim_log().expect("the store is flushed");
    net.restart(neighbor, net.cells[neighbor].disk.copy());
    meet(&mut net, neighbor, home);
    meet(&mut net, home, ship);
    assert_eq!(net.payloads(ship, "k").len(), 1);
}

/// Release 0.7.0 leaves such stubs. A value of that size would wait for a round trip, and let the next key pass.
#[test]
fn a_number_with_many_long_stubs_crosses_with_the_writes_beside_it() {
    for history_bytes in [1, 64 << 20] {
        let mut net = Net::new(2, history_bytes);
        net.delay = Duration::from_millis(300);
        net.connect(0, 1);
        net.catch_up();
        net.write(0, "stock:7", Change::Count(0, counts(0..50), noise(7, 5000).into()));
        net.set(0, "stock:8", b"1");
        while !net.is_caught_up() || net.payloads(1, "stock:7").is_empty() {
            net.tick();
            let has = |key: &str| !net.payloads(1, key).is_empty();
            assert!(has("stock:7") || !has("stock:8"), "it was set aside");
        }
    }
}
