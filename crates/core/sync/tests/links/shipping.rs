//! Three homes that ship their logs to each other, while frames go by way of the first.

use std::time::Duration;

use cellmesh_crdt::Spans;
use cellmesh_sim::{SimLane, TaskKind};
use cellmesh_sync::{Budget, Counters};

use crate::costs::LONG_HISTORY;
use crate::net::{Net, TICK, everything};
use crate::versions::Change;

const PAIRS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];

fn homes(budget_bytes: usize) -> Net {
    let mut net = Net::new(3, LONG_HISTORY);
    (net.config.is_in_core, net.bytes_per_second) = (true, 100_000_000);
    net.all().for_each(|cell| net.cells[cell].budget = Budget::new(budget_bytes));
    for (one, other) in PAIRS {
        net.connect(one, other);
        for (from, to) in [(one, other), (other, one)] {
            net.link(from, to).set_shipped(everything());
            (one > 0).then(|| net.link(from, to).set_spans(Spans::new()));
        }
    }
    net.all().for_each(|cell| net.set(cell, "first", b"value"));
    net.run(Duration::from_secs(4));
    net
}

fn total(net: &Net, count: impl Fn(Counters) -> u64) -> u64 {
    [(0, 1), (1, 0), (0, 2), (2, 0)].into_iter().map(|(from, to)| count(net.counters(from, to))).sum()
}

/// All homes put, remove and clear in the same few keys at once.
fn contend(net: &mut Net, ticks: u32) {
    for tick in 0..ticks {
        for cell in net.all() {
            let turn = tick * 7 + cell as u32 * 3;
            let change = match turn % 11 {
                0 => Change::Clear,
                1..4 => Change::Remove(turn % 3, 0),
                _ => Change::Put(turn % 3, 0, turn.to_le_bytes()[..].into()),
            };
            net.write(cell, &format!("key-{}", turn % 5), change);
        }
        net.tick();
    }
}

#[test]
fn calm_homes_send_each_other_no_item_in_a_frame() {
    let mut net = homes(64 << 20);
    let with_items = |net: &Net| total(net, |it| it.tail_frames_sent - it.claims_sent + it.chunks_sent);
    let before = with_items(&net);
    contend(&mut net, 400);
    net.catch_up();
    assert_eq!((with_items(&net) - before, total(&net, |it| it.frames_rejected)), (0, 0));
}

#[test]
fn a_saved_write_reaches_both_other_homes_though_its_cell_makes_no_frame() {
    let mut net = homes(64 << 20);
    net.hold(1, TaskKind::Publish, true);
    net.set(1, "last", b"words");
    net.run(20 * TICK);
    assert_eq!([0, 2].map(|cell| net.payloads(cell, "last")), [(); 2].map(|()| net.payloads(1, "last")));
}

#[test]
fn writes_that_one_home_was_not_shipped_reach_it_in_frames() {
    let mut net = homes(64 << 20);
    net.cut(1, 2);
    contend(&mut net, 150);
    let rejected = total(&net, |it| it.frames_rejected);
    contend(&mut net, 250);
    assert!(net.catch_up() < Duration::from_secs(1));
    // Two links claim two ranges every 10 ms, for the 0.3 s that a claim waits and some round trips.
    assert!((1..160).contains(&rejected) && total(&net, |it| it.frames_rejected) == rejected);
}

#[test]
fn a_stream_that_overflowed_costs_no_rejection_and_begins_again() {
    let mut net = homes(1 << 20);
    (0..40).for_each(|key| net.set(1, &format!("large-{key}"), &[key; 30_000]));
    net.catch_up();
    let rejected = total(&net, |it| it.frames_rejected);
    assert_eq!(rejected, 0);
    net.run(Duration::from_secs(12));
    let claims = total(&net, |it| it.claims_sent);
    contend(&mut net, 100);
    net.catch_up();
    assert!(total(&net, |it| it.claims_sent) > claims);
    assert_eq!(total(&net, |it| it.frames_rejected), rejected);
}

#[test]
fn a_shipment_that_is_a_little_late_costs_no_rejection() {
    let mut net = homes(64 << 20);
    let until = net.now + Duration::from_millis(150);
    net.hold_back(1, 2, &[SimLane::SyncControl], until);
    contend(&mut net, 100);
    net.catch_up();
    assert_eq!(total(&net, |it| it.frames_rejected), 0);
}

#[test]
fn homes_do_not_sweep_each_other_because_windows_repeat_shipments() {
    let mut net = homes(64 << 20);
    let chunks = total(&net, |it| it.chunks_sent);
    for tick in 0..200_u8 {
        (tick % 20 == 0).then(|| net.cells[0].replica.raise_own_entry());
        (0..30).for_each(|key| net.set(key % 3, &format!("{tick}-{key}"), &[tick; 2_000]));
        (tick % 20 == 10).then(|| net.set(0, "too large to ship", &[tick; 132_000]));
        net.tick();
    }
    net.catch_up();
    assert_eq!(total(&net, |it| it.chunks_sent), chunks);
}
