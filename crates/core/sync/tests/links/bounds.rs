//! When reads wait for a backlog, and when they do not.

use std::task::Poll;
use std::time::Duration;

use cellmesh_ahead::{Config, Freshness, Mode};
use cellmesh_crdt::{Blob, Spans};
use cellmesh_replica::Note;
use cellmesh_replica::memory::Fault;
use cellmesh_sim::TaskKind;

use crate::ahead::{FAR, HOME, SHIP, SHORT_HISTORY, add_camp, late, read, read_in, returning_ship, ship_just_linked};
use crate::costs::fill;
use crate::net::{LANES, Net, TICK, everything, tag};
use crate::versions::Change;

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn at_once(payload: &str) -> (Vec<Blob>, Duration) {
    (vec![payload.into()], Duration::ZERO)
}

fn merged(net: &mut Net, cell: usize, key: &str) -> (Vec<Blob>, Duration) {
    read_in(Mode::Merged, net, cell, key)
}

/// The ship has been back for a minute, with a new value in each of these keys.
pub fn overdue<const COUNT: usize>() -> (Net, [String; COUNT]) {
    let keys = late();
    let mut net = ship_just_linked(Config::default(), |net| keys.iter().for_each(|key| net.set(SHIP, key, b"new")));
    net.run(seconds(60));
    (net, keys)
}

#[test]
fn no_default_read_waits_in_the_first_minute_and_none_is_stale_after_it() {
    let keys: [String; 40] = late();
    let mut net = ship_just_linked(Config::default(), |net| keys.iter().for_each(|key| net.set(SHIP, key, b"new")));
    net.run(seconds(1));
    for pair in keys[..26].chunks(2) {
        assert_eq!(
            [merged(&mut net, HOME, &pair[0]), merged(&mut net, FAR, &pair[1])],
            [at_once("old"), at_once("old")]
        );
        net.run(seconds(2));
        assert_eq!(
            [merged(&mut net, HOME, &pair[0]), merged(&mut net, FAR, &pair[1])],
            [at_once("new"), at_once("new")]
        );
        net.run(seconds(2));
    }
    assert_eq!(net.cells[FAR].ahead.totals().stale_reads, 13);
    net.run(seconds(3));
    for (key, cell) in keys[26..].iter().zip([HOME, FAR].into_iter().cycle()) {
        assert_eq!(merged(&mut net, cell, key).0, [Blob::from("new")]);
    }
}

#[test]
fn the_list_spares_just_the_keys_that_did_not_change() {
    let keys: [String; 41] = late();
    let mut net = returning_ship(|net| {
        keys[..5].iter().for_each(|key| net.set(SHIP, key, b"new"));
        keys[5..10].iter().for_each(|key| net.write(SHIP, key, Change::Clear));
        keys[10..15].iter().for_each(|key| net.set(HOME, key, b"the home's"));
    });
    let camp = add_camp(&mut net);
    net.run(seconds(30));
    net.set(SHIP, &keys[15], b"later");
    net.write(SHIP, &keys[16], Change::Clear);
    net.run(seconds(60));
    net.set(SHIP, &keys[17], b"not due yet");
    net.run(seconds(30));
    for (index, key) in keys.iter().enumerate() {
        let (must_wait, expected): (_, &[&str]) = match index {
            ..5 => (true, &["new"]),
            5..10 | 16 => (true, &[]),
            10..15 => (false, &["the home's"]),
            15 => (true, &["later"]),
            40 => (false, &[]),
            _ => (false, &["old"]),
        };
        let (payloads, took) = merged(&mut net, camp, key);
        assert_eq!(payloads, Vec::from_iter(expected.iter().map(|&payload| Blob::from(payload))), "key {index}");
        assert_eq!(!took.is_zero(), must_wait, "key {index} took {took:?}");
    }
}

#[test]
fn a_key_that_is_read_often_never_waits_though_the_ship_keeps_writing_it() {
    let ([key], mut net) = (late(), returning_ship(|_| ()));
    for second in 0..130_u8 {
        net.set(SHIP, &key, &[second]);
        let (payloads, took) = merged(&mut net, FAR, &key);
        assert!(
            took.is_zero() && (second < 3 || second - payloads[0][0] < 30),
            "{payloads:?} after {took:?} at {second}"
        );
        net.run(seconds(1));
    }
    assert!(!net.is_caught_up());
}

/// The ship has changed 500 small keys, and clients of the far home have read the first 40.
fn widely_read_backlog() -> (Net, [String; 500]) {
    let keys = late();
    let mut net = returning_ship(|net| {
        fill(net, SHIP, "more", 2000, 5000);
        keys.iter().for_each(|key| net.set(SHIP, key, b"new"));
    });
    keys[..40].iter().for_each(|key| _ = merged(&mut net, FAR, key));
    net.run(seconds(51));
    (net, keys)
}

#[test]
fn where_many_keys_are_read_no_first_read_of_a_small_one_waits() {
    let (mut net, keys) = widely_read_backlog();
    keys[40..250].iter().for_each(|key| assert_eq!(merged(&mut net, FAR, key), at_once("new"), "{key}"));
    keys[250..].iter().for_each(|key| net.set(SHIP, key, b"newer"));
    net.run(seconds(60));
    keys[250..].iter().for_each(|key| assert_eq!(merged(&mut net, FAR, key), at_once("newer"), "{key}"));
    assert!(!net.is_caught_up());
}

#[test]
fn a_key_that_changes_again_long_after_its_fetch_waits_for_no_write_that_is_not_due() {
    let (mut net, [key, other]) = overdue();
    merged(&mut net, FAR, &key);
    for _ in 0..50 {
        net.set(SHIP, &other, b"again");
        net.run(seconds(1));
    }
    net.set(SHIP, &key, b"newer");
    net.run(seconds(25));
    assert_eq!(merged(&mut net, FAR, &key), at_once("new"));
}

#[test]
fn fetched_keys_that_nobody_has_seen_cut_no_knowledge_when_their_ship_goes_dark() {
    let (mut net, keys) = widely_read_backlog();
    let stretches = |net: &Net| net.cells[HOME].replica.published().knowledge.stretch_count();
    let before = stretches(&net);
    assert_eq!(merged(&mut net, FAR, &keys[40]), at_once("new"));
    net.cut(SHIP, HOME);
    net.run(seconds(60));
    assert!(stretches(&net) <= before + 2 * 41, "there are {} stretches", stretches(&net));
    for cell in [HOME, FAR] {
        assert_eq!(net.payloads(cell, &keys[40]), [Blob::from("new")]);
        assert!(net.payloads(cell, &keys[41]).is_empty() && !net.cells[cell].ahead.is_active());
    }
    net.connect(SHIP, HOME);
    net.run(seconds(2));
    assert_eq!(read(&mut net, FAR, &keys[41]), [Blob::from("new")]);
}

#[test]
fn an_answer_holds_until_its_key_is_written_again() {
    let (mut net, [key, other]) = overdue();
    merged(&mut net, FAR, &key);
    for _ in 0..70 {
        net.set(SHIP, &other, b"again");
        net.run(seconds(1));
    }
    assert_eq!(merged(&mut net, FAR, &key), at_once("new"));
    net.set(SHIP, &key, b"newer");
    net.run(seconds(6));
    assert_eq!(read(&mut net, FAR, &key), [Blob::from("newer")]);
}

#[test]
fn a_second_ship_has_a_minute_of_its_own_both_ways() {
    let (mut net, [fetched, unread]) = overdue();
    merged(&mut net, FAR, &fetched);
    let second = net.add_cell();
    net.ships.push(second);
    fill(&mut net, second, "more", 2000, 5000);
    net.write(second, &fetched, Change::Put(1, 0, "second".into()));
    net.connect(second, HOME);
    net.run(seconds(5));
    assert_eq!(merged(&mut net, FAR, &fetched), at_once("new"));
    assert_eq!(merged(&mut net, second, &unread), (vec![], Duration::ZERO));
    assert_eq!(read(&mut net, FAR, &fetched), [Blob::from("new"), "second".into()]);
}

#[test]
fn a_short_gap_does_not_start_the_minute_again_and_a_long_one_does() {
    for (gap, expected) in [(9, "new"), (30, "old")] {
        let (mut net, [dark, back]) = overdue();
        net.cut(SHIP, HOME);
        net.run(seconds(5));
        assert_eq!(merged(&mut net, FAR, &dark), at_once("old"));
        net.run(seconds(gap - 5));
        net.connect(SHIP, FAR);
        net.run(seconds(1));
        assert_eq!(merged(&mut net, HOME, &back).0, [Blob::from(expected)], "after {gap} s");
    }
}

#[test]
fn what_was_written_during_a_short_gap_has_its_whole_minute() {
    let ([key], mut net) = (late(), returning_ship(|_| ()));
    net.run(seconds(60));
    net.cut(SHIP, HOME);
    fill(&mut net, HOME, "more", 3000, 5000);
    net.set(HOME, &key, b"new");
    net.run(seconds(12));
    net.connect(SHIP, HOME);
    net.run(seconds(50));
    assert_eq!(merged(&mut net, SHIP, &key), at_once("old"));
}

#[test]
fn a_restart_does_not_start_the_minute_again() {
    let (mut net, [key]) = overdue();
    net.restart(HOME, net.cells[HOME].disk.clone());
    net.run(seconds(5));
    net.connect(SHIP, HOME);
    net.run(seconds(1));
    assert_eq!(merged(&mut net, HOME, &key).0, [Blob::from("new")]);
}

#[test]
fn a_cell_that_was_held_up_does_not_take_its_links_for_down() {
    let (mut net, [key]) = overdue();
    net.now += seconds(10);
    let until = net.now + seconds(1);
    net.hold_back(SHIP, HOME, &LANES, until);
    net.tick();
    assert_eq!(net.poll_read(HOME, &key, Mode::Merged, (0, net.now)), Poll::Pending);
}

#[test]
fn a_link_that_falls_silent_is_down_after_a_few_seconds() {
    let (mut net, [key, other]) = overdue();
    // The batches that are under way still arrive, for two seconds.
    net.delay = seconds(1000);
    let (payloads, took) = merged(&mut net, HOME, &key);
    assert!(payloads == [Blob::from("old")] && took > seconds(1) && took <= seconds(7), "{payloads:?} after {took:?}");
    assert_eq!(merged(&mut net, HOME, &other), at_once("old"));
}

#[test]
fn a_backlog_that_changes_homes_keeps_its_age_and_reads_wait_between_the_links() {
    let (mut net, [key]) = overdue();
    let new_home = net.add_cell();
    net.connect(new_home, FAR);
    net.run(seconds(1));
    net.connect(SHIP, new_home);
    for (from, to) in [(SHIP, HOME), (HOME, SHIP), (SHIP, new_home)] {
        net.link(from, to).set_spans(Spans::new());
    }
    for _ in 0..800 {
        net.tick();
        for cell in [HOME, FAR, new_home] {
            assert_eq!(net.poll_read(cell, &key, Mode::Merged, (0, net.now)), Poll::Pending, "at cell {cell}");
        }
    }
    net.link(SHIP, new_home).set_spans(everything());
    for cell in [HOME, FAR, new_home] {
        let (payloads, took) = merged(&mut net, cell, &key);
        assert!(payloads == [Blob::from("new")] && took < seconds(2), "{payloads:?} after {took:?} at cell {cell}");
    }
}

#[test]
fn a_dark_ship_is_forgotten_though_the_links_form_a_cycle() {
    let (mut net, [key]) = overdue();
    let third = net.add_cell();
    [HOME, FAR].into_iter().for_each(|cell| net.connect(cell, third));
    net.run(seconds(5));
    net.cut(SHIP, HOME);
    net.run(seconds(15));
    assert_eq!(merged(&mut net, FAR, &key), at_once("old"));
}

#[test]
fn strict_reads_show_what_either_end_saved_from_the_moment_that_the_link_is_up() {
    let ([up, down], mut net) = (late(), Net::new(2, SHORT_HISTORY));
    net.set(SHIP, &up, b"the ship's");
    net.set(HOME, &down, b"the home's");
    net.ships.push(SHIP);
    net.connect(SHIP, HOME);
    [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans(Spans::new()));
    net.run(seconds(1));
    for (cell, key) in [(SHIP, &down), (HOME, &up)] {
        assert_eq!(net.poll_read(cell, key, Mode::Strict, (0, net.now)), Poll::Pending);
        assert_eq!(net.poll_read(cell, key, Mode::Merged, (0, net.now)), Poll::Ready(Freshness::Current));
    }
    [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans(everything()));
    assert_eq!(
        [read(&mut net, SHIP, &down), read(&mut net, HOME, &up)],
        [[Blob::from("the home's")], ["the ship's".into()]]
    );
}

#[test]
fn a_span_is_complete_once_its_backlog_has_arrived() {
    let mut net = ship_just_linked(Config::default(), |net| _ = fill(net, SHIP, "{first}", 50, 5000));
    net.link(SHIP, HOME).set_priorities(&[(tag("first"), 1)]);
    net.run(seconds(1));
    assert!(!net.cells[FAR].ahead.is_complete(&tag("first")));
    net.run(seconds(10));
    assert!(net.cells[FAR].ahead.is_complete(&tag("first")));
    assert!(!net.cells[FAR].ahead.is_complete(&cellmesh_crdt::RING));
}

/// Gives the home's log an entry that it cannot sync. It is larger than the room that a full disk has in reserve.
fn stop_the_homes_log(net: &mut Net, fault: Fault) {
    net.cells[HOME].set_fault(fault);
    net.hold(HOME, TaskKind::WriteLog, fault == Fault::None);
    let replica = net.cells[HOME].replica.clone();
    replica
        .put_notes(vec![Note { name: "any".into(), value: Some(vec![1; 20 << 20].into()) }])
        .expect("the log takes it");
    assert!(fault == Fault::None || replica.settle().is_err());
}

/// A disk that is full, has failed, or has only stalled.
const DISKS: [Fault; 3] = [Fault::Full, Fault::FailingSync, Fault::None];

#[test]
fn a_home_whose_log_stands_still_holds_up_no_other_replica_for_a_backlog_that_has_gone() {
    for fault in DISKS {
        let (mut net, [key]) = overdue();
        let camp = net.add_cell();
        net.ships.push(camp);
        stop_the_homes_log(&mut net, fault);
        net.connect(SHIP, FAR);
        net.run(seconds(2));
        [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans(Spans::new()));
        net.run(seconds(2));
        [HOME, FAR].into_iter().for_each(|home| net.cut(SHIP, home));
        net.connect(camp, HOME);
        for _ in 0..60 {
            net.congest(camp, HOME, 2 * TICK);
            net.run(seconds(1));
        }
        let poll = net.poll_read(FAR, &key, Mode::Merged, (0, net.now));
        assert!(poll.is_ready(), "the home still holds up other replicas, with {fault:?}");
    }
}

#[test]
fn a_home_whose_log_stands_still_passes_on_what_a_new_link_has_in_reach() {
    for fault in DISKS {
        let (mut net, [key]) = overdue();
        net.cut(SHIP, HOME);
        net.run(seconds(30));
        stop_the_homes_log(&mut net, fault);
        net.connect(SHIP, HOME);
        net.run(seconds(2));
        assert!(!net.cells[FAR].ahead.goal(&cellmesh_crdt::RING).is_empty(), "no word came, with {fault:?}");
        net.cells[HOME].set_fault(Fault::None);
        net.hold(HOME, TaskKind::WriteLog, false);
        if fault != Fault::FailingSync {
            net.catch_up();
            assert_eq!(merged(&mut net, FAR, &key), at_once("new"));
        }
    }
}
