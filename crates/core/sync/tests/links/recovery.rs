//! Links that are cut, and peers that forget.

use std::time::Duration;

use cellmesh_crdt::{Actor, Position, Spans};
use cellmesh_replica::memory::Fault;
use cellmesh_sim::TaskKind;

use crate::costs::{LONG_HISTORY, NO_HISTORY, fill, forgetful_pair};
use crate::net::{Net, everything, tag};
use crate::versions::Change;

#[test]
fn a_catch_up_that_is_cut_again_and_again_never_starts_over() {
    let mut net = Net::new(2, NO_HISTORY);
    (net.delay, net.bytes_per_second) = (Duration::from_millis(300), 250_000);
    let mut floor_bytes = fill(&mut net, 0, "key", 3000, 4000);
    let goal = net.cells[0].replica.published().knowledge;
    for cut in 0.. {
        assert!(cut < 8, "a floor of 48 s outlasted 80 s of link");
        net.connect(0, 1);
        for second in 0..10 {
            floor_bytes += fill(&mut net, 0, &format!("more-{cut}-{second}"), 10, 4000);
            net.run(Duration::from_secs(1));
        }
        if net.cells[1].replica.published().knowledge.covers_all(&goal) {
            break;
        }
    }
    net.catch_up();
    assert!(net.take_bytes() < floor_bytes * 105 / 100);
}

#[test]
fn chunks_do_not_wait_behind_one_whose_removals_are_still_sought() {
    let mut net = forgetful_pair();
    fill(&mut net, 0, "{east}", 500, 10);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    (0..20).for_each(|index| net.write(0, &format!("{{east}}:{index}"), Change::Clear));
    net.cells[0].replica.write_back().expect("the store is written");
    let floor_bytes = fill(&mut net, 0, "{west}", 100, 4000);
    net.delay = Duration::from_secs(1);
    net.take_bytes();
    net.connect(0, 1);
    net.link(0, 1).set_priorities(&[(tag("east"), 1)]);
    // The chunks have arrived, and the evidence for the first is a round trip away.
    net.run(Duration::from_secs(3));
    net.cut(0, 1);
    assert!(net.take_bytes() > floor_bytes);
    net.connect(0, 1);
    net.catch_up();
    assert!(net.take_bytes() < floor_bytes / 2);
}

#[test]
fn a_slow_link_notices_that_its_backlog_came_another_way() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = Net::new(3, history_bytes);
        net.set(0, "first", b"value");
        net.connect(0, 1);
        net.catch_up();
        [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| net.link(from, to).set_rate_limit(Some(20_000)));
        fill(&mut net, 0, "key", 1000, 4000);
        net.set(1, "meanwhile", b"value");
        net.run(Duration::from_secs(3));
        net.connect(0, 2);
        net.connect(1, 2);
        net.run(Duration::from_secs(6));
        net.cut(0, 2);
        net.set(0, "last", b"value");
        let took = net.catch_up();
        assert!(took < Duration::from_secs(15), "a backlog of 200 s still took {took:?}");
    }
}

#[test]
fn a_value_larger_than_a_batch_and_the_credit_syncs() {
    let mut net = Net::new(2, LONG_HISTORY);
    (net.config.share_bytes_min, net.config.share_bytes_max, net.bytes_per_second) = (100_000, 100_000, 50_000);
    net.connect(0, 1);
    net.catch_up();
    fill(&mut net, 0, "huge", 2, 6_000_000);
    assert!(net.catch_up() > Duration::from_secs(240));
}

#[test]
fn a_restored_peer_gets_its_own_writes_back() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.set(1, "before", b"1");
    net.connect(0, 1);
    net.catch_up();
    let backup = net.cells[1].disk.copy();
    net.set(1, "after", b"2");
    net.write(1, "before", Change::Clear);
    net.catch_up();
    net.restart(1, backup);
    net.connect(0, 1);
    net.catch_up();
    assert_eq!(net.counters(0, 1).frames_rejected, 0);
}

/// Empties a cell's copy while its links stay up.
fn drop_all(net: &Net, cell: usize) {
    let (replica, ring) = (&net.cells[cell].replica, Position(0)..=Position(u64::MAX));
    replica.set_served(Vec::new());
    replica.drop_range(ring, Vec::new()).expect("the range is dropped");
    replica.renew_actor(Actor(99));
}

#[test]
fn a_span_that_is_dropped_and_held_again_is_refilled() {
    let mut net = Net::new(2, LONG_HISTORY);
    fill(&mut net, 1, "key", 50, 10);
    net.connect(0, 1);
    net.catch_up();
    net.link(1, 0).set_spans(Spans::new());
    drop_all(&net, 1);
    net.link(1, 0).set_spans(everything());
    net.catch_up();
    assert!(!net.cells[1].replica.published().knowledge.least(&crate::net::tag("any")).is_empty());
}

#[test]
fn a_rejected_frame_is_made_good() {
    let mut net = Net::new(2, LONG_HISTORY);
    fill(&mut net, 0, "key", 50, 10);
    net.connect(0, 1);
    net.catch_up();
    drop_all(&net, 1);
    fill(&mut net, 0, "more", 50, 10);
    net.catch_up();
    assert!(net.counters(0, 1).frames_rejected > 0);
}

fn run_until(net: &mut Net, what: &str, is_done: impl Fn(&Net) -> bool) {
    let end = net.now + Duration::from_secs(10);
    while !is_done(net) {
        assert!(net.now < end, "waited in vain until {what}");
        net.tick();
    }
}

#[test]
fn a_rejection_that_comes_with_the_confirmation_of_the_last_retry_is_no_second_failure() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.delay = Duration::from_millis(500);
    net.set(0, "{east}:first", b"value");
    net.connect(0, 1);
    net.catch_up();
    drop_all(&net, 1);
    net.set(0, "{east}:rejected", b"value");
    let chunks_before = net.counters(0, 1).chunks_sent;
    run_until(&mut net, "the retry leaves", |net| net.counters(0, 1).chunks_sent > chunks_before);
    net.run(Duration::from_millis(100));
    net.set(0, "{east}:rejected later", b"value");
    net.run(Duration::from_millis(100));
    // A home does not poll a ship's link for a mere confirmation.
    net.hold(0, TaskKind::Send, true);
    run_until(&mut net, "it is merged", |net| !net.cells[1].replica.published().knowledge.is_empty());
    drop_all(&net, 1);
    net.run(Duration::from_secs(1));
    net.hold(0, TaskKind::Send, false);
    net.catch_up();
    assert_eq!((net.counters(0, 1).frames_rejected, net.cells[0].budget.repair_count()), (2, 0));
}

#[test]
fn nothing_is_confirmed_while_the_disk_is_full() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    net.catch_up();
    net.cells[1].disk.set_fault(Fault::Full);
    assert!(net.cells[1].replica.prepare_log().is_err());
    net.set(0, "key", b"value");
    net.run(Duration::from_secs(5));
    assert_eq!(net.link(0, 1).confirmed(), Default::default());
    net.cells[1].disk.set_fault(Fault::None);
    net.cells[1].replica.prepare_log().expect("there is room again");
    net.catch_up();
}

#[test]
fn nothing_is_sent_again_to_a_disk_that_is_too_full_for_removals() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    net.catch_up();
    net.cells[1].disk.set_fault(Fault::Full);
    assert!(net.cells[1].replica.prepare_log().is_err());
    net.set(0, "key", b"value");
    net.run(Duration::from_secs(200));
    assert_eq!((net.counters(0, 1).frames_rejected, net.cells[0].budget.repair_count()), (0, 0));
    net.cells[1].disk.set_fault(Fault::None);
    net.cells[1].replica.prepare_log().expect("there is room again");
    net.catch_up();
}

#[test]
fn a_failed_disk_sends_a_burst_that_outran_history() {
    for fault in [Fault::FailingSync, Fault::Full] {
        let mut net = Net::new(3, 10_000);
        fill(&mut net, 0, "stored", 100, 100);
        net.cells[0].replica.write_back().expect("the store is written");
        [TaskKind::WriteBack, TaskKind::TrimLog].into_iter().for_each(|kind| net.hold(0, kind, true));
        // What it has merged must go too, since its own writes build on that.
        fill(&mut net, 2, "burst", 50, 100);
        net.connect(0, 2);
        net.run(Duration::from_secs(1));
        net.cut(0, 2);
        fill(&mut net, 0, "burst", 500, 4000);
        net.write(0, "stored:0", Change::Clear);
        net.run(Duration::from_secs(1));
        let saved = net.cells[0].replica.published().knowledge;
        net.cells[0].disk.set_fault(fault);
        assert!(net.cells[0].replica.write_back().is_err());
        net.connect(0, 1);
        net.run(Duration::from_secs(30));
        assert!(net.cells[1].replica.published().knowledge.covers_all(&saved), "{fault:?}");
        for key in ["stored:0", "stored:1", "burst:0", "burst:499"] {
            assert_eq!(net.payloads(1, key).len(), usize::from(key != "stored:0"), "{key}");
        }
    }
}
