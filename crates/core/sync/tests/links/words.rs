//! A read needs a recent word from the replicas in reach, whatever has restarted, queued or fallen silent.

use std::task::Poll;
use std::time::Duration;

use cellmesh_ahead::{Config, Freshness, Mode};
use cellmesh_crdt::{Blob, Spans, without};
use cellmesh_replica::Note;
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_sim::{SimLane, TaskKind};

use crate::ahead::{FAR, HOME, SHIP, SHORT_HISTORY, add_camp, late, late_keys, read_in, ship_just_linked};
use crate::bounds::overdue;
use crate::costs::fill;
use crate::net::{LANES, Net, TICK, everything, tag};

pub fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Restarts these cells together. Their links are back after the gap.
fn restart(net: &mut Net, cells: &[usize], gap: Duration) {
    let links = Vec::from_iter(net.all().flat_map(|from| (0..from).map(move |to| (to, from))));
    let links = Vec::from_iter(links.into_iter().filter(|(from, to)| net.is_linked(*from, *to)));
    cells.iter().for_each(|cell| net.restart(*cell, net.cells[*cell].disk.clone()));
    net.run(gap);
    for (from, to) in links.into_iter().filter(|(from, to)| cells.contains(from) || cells.contains(to)) {
        net.connect(from, to);
    }
    net.tick();
}

pub fn sync(net: &mut Net, (left, right): (usize, usize), spans: Spans) {
    net.link(left, right).set_spans(spans.clone());
    net.link(right, left).set_spans(spans);
}

pub fn answers_at_once(net: &Net, cell: usize, key: &str, mode: Mode) -> bool {
    net.poll_read(cell, key, mode, (0, net.now)) == Poll::Ready(Freshness::Current)
}

/// For this long, a read either waits or gives the new value.
pub fn assert_never_old(net: &mut Net, mode: Mode, cells: &[usize], key: &str, time: Duration) {
    let start = net.now;
    while net.now < start + time {
        for &cell in cells.iter().filter(|cell| answers_at_once(net, **cell, key, mode)) {
            assert_eq!(net.payloads(cell, key), [Blob::from("new")], "{mode:?} at {cell} after {:?}", net.now - start);
        }
        net.run(4 * TICK);
    }
}

/// Runs while a cell's pings reach a peer on time, and none of its words does.
pub fn withhold(net: &mut Net, (from, to): (usize, usize), time: Duration) {
    let end = net.now + time;
    net.hold_back(from, to, &[SimLane::Goals], end + seconds(1000));
    while net.now < end {
        net.note_late_bytes(to, from, true);
        net.run(20 * TICK);
    }
}

/// A ship, its home and a far home that have long agreed on the key.
pub fn calm(key: &str) -> Net {
    let mut net = Net::new(3, SHORT_HISTORY);
    (net.ships, net.config.is_in_core) = (vec![SHIP], true);
    net.set(SHIP, key, b"old");
    net.connect(SHIP, HOME);
    net.connect(HOME, FAR);
    net.catch_up();
    net.run(seconds(70));
    net
}

#[test]
fn no_sequence_of_restarts_starts_the_minute_again() {
    let sequences: [&[&[usize]]; 5] =
        [&[&[SHIP, HOME]], &[&[HOME], &[SHIP]], &[&[SHIP], &[HOME]], &[&[HOME], &[FAR]], &[&[SHIP, HOME, FAR]]];
    for sequence in sequences {
        let (mut net, [key]) = overdue();
        for cells in sequence {
            net.run(seconds(10));
            restart(&mut net, cells, seconds(1));
        }
        assert_never_old(&mut net, Mode::Merged, &[HOME], &key, seconds(1));
        for cell in [HOME, FAR] {
            assert_eq!(read_in(Mode::Merged, &mut net, cell, &key).0, [Blob::from("new")], "after {sequence:?}");
        }
    }
}

#[test]
fn a_restart_just_after_an_overdue_backlog_has_merged_holds_up_no_read() {
    let (mut net, [key]) = overdue();
    net.bytes_per_second = 10_000_000;
    net.cut(SHIP, HOME);
    net.connect(SHIP, HOME);
    let backlog = net.cells[SHIP].replica.published().knowledge;
    while !net.cells[HOME].replica.published().knowledge.covers_all(&backlog) {
        net.tick();
    }
    restart(&mut net, &[HOME], TICK);
    net.run(seconds(1));
    assert!(answers_at_once(&net, HOME, &key, Mode::Merged));
}

#[test]
fn a_bystander_that_restarts_and_comes_back_to_another_home_gets_no_new_minute() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    let camp = add_camp(&mut net);
    net.run(seconds(60));
    net.restart(camp, net.cells[camp].disk.clone());
    net.run(seconds(3));
    net.connect(camp, HOME);
    net.tick();
    assert_eq!(read_in(Mode::Merged, &mut net, camp, &key).0, [Blob::from("new")]);
}

#[test]
fn a_cell_that_was_dark_has_its_minute_though_it_restarts_as_it_returns() {
    let ([key], mut net) = (late(), ship_just_linked(Config::default(), |_| ()));
    net.cut(SHIP, HOME);
    net.set(SHIP, &key, b"new");
    net.run(seconds(30));
    restart(&mut net, &[SHIP], TICK);
    net.connect(SHIP, HOME);
    for _ in 0..40 {
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)));
    }
}

/// The ship loses its link, and writes the key behind much else. Three seconds later every cell restarts.
fn restart_all_in_a_short_blackout(net: &mut Net, key: &str) {
    net.cut(SHIP, HOME);
    fill(net, SHIP, "dark", 2000, 5000);
    net.set(SHIP, key, b"new");
    net.run(seconds(3));
    restart(net, &[SHIP, HOME, FAR], seconds(1));
    net.bytes_per_second = 50_000;
    net.connect(SHIP, HOME);
}

#[test]
fn a_ship_that_had_no_backlog_has_grace_though_every_cell_restarts_in_a_short_blackout() {
    let [key] = late();
    let mut net = calm(&key);
    net.set(SHIP, "last heard", b"1");
    net.congest(HOME, SHIP, 2 * TICK);
    net.run(seconds(1));
    restart_all_in_a_short_blackout(&mut net, &key);
    // Reads would fetch the key.
    for (second, unread) in (0..38).zip(late_keys().skip(1)) {
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &unread, Mode::Merged)), "after {second} s");
    }
    net.run(seconds(6));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(1));
}

#[test]
fn a_ship_that_had_an_old_backlog_has_none() {
    let (mut net, [key, other]) = overdue();
    restart_all_in_a_short_blackout(&mut net, &other);
    net.run(seconds(1));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(5));
}

#[test]
fn homes_that_restart_together_wait_for_a_ships_first_word_though_they_have_heard_each_other() {
    for links_to_both in [true, false] {
        let [key] = late();
        let mut net = calm(&key);
        let until = net.now + seconds(200);
        net.hold_back(SHIP, HOME, &[SimLane::SyncBulk], until);
        net.set(SHIP, &key, b"new");
        net.run(seconds(66));
        net.cut(SHIP, HOME);
        restart(&mut net, &[HOME, FAR], seconds(1));
        net.run(seconds(1));
        net.connect(SHIP, HOME);
        net.congest(SHIP, HOME, Duration::from_millis(1500));
        if links_to_both {
            net.connect(SHIP, FAR);
            sync(&mut net, (SHIP, FAR), Spans::new());
        } else {
            // The far home hears of the link from the other.
            net.run(Duration::from_millis(200));
        }
        net.tick();
        assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(4));
        assert_eq!(read_in(Mode::Merged, &mut net, FAR, &key).0, [Blob::from("new")]);
    }
}

#[test]
fn the_field_cells_of_a_lone_home_that_restarts_wait_with_it_for_a_ships_first_word() {
    for camp_restarts in [false, true] {
        let [key] = late();
        let mut net = calm(&key);
        net.cut(HOME, FAR);
        let camp = net.add_cell();
        net.ships.push(camp);
        net.connect(camp, HOME);
        net.run(seconds(5));
        let until = net.now + seconds(200);
        net.hold_back(SHIP, HOME, &[SimLane::SyncBulk], until);
        net.set(SHIP, &key, b"new");
        net.run(seconds(66));
        net.cut(SHIP, HOME);
        restart(&mut net, &[HOME, camp][..1 + usize::from(camp_restarts)], seconds(1));
        net.run(seconds(4));
        net.connect(SHIP, HOME);
        net.congest(SHIP, HOME, seconds(2));
        net.run(Duration::from_millis(200));
        assert_never_old(&mut net, Mode::Merged, &[HOME, camp], &key, seconds(4));
        assert_eq!(read_in(Mode::Merged, &mut net, camp, &key).0, [Blob::from("new")]);
    }
}

/// The neighbour's link is up after the gap, and reads begin after the pause.
fn restart_homes_with_a_relay(gap: Duration, pause: Duration) {
    let [key] = late();
    let mut net = calm(&key);
    let truck = net.add_cell();
    let link_to_ship = |net: &mut Net| {
        let ships = std::mem::take(&mut net.ships);
        net.config.is_in_core = false;
        net.connect(truck, SHIP);
        (net.ships, net.config.is_in_core) = (ships, true);
    };
    link_to_ship(&mut net);
    net.run(seconds(5));
    let until = net.now + seconds(200);
    net.hold_back(truck, SHIP, &[SimLane::SyncBulk], until);
    net.set(truck, &key, b"new");
    net.run(seconds(66));
    net.cut(truck, SHIP);
    restart(&mut net, &[SHIP, HOME, FAR], seconds(1));
    net.run(gap - seconds(1));
    link_to_ship(&mut net);
    let until = net.now + seconds(2);
    net.hold_back(SHIP, truck, &[SimLane::SyncControl], until);
    net.run(pause);
    assert_never_old(&mut net, Mode::Merged, &[SHIP, HOME, FAR], &key, seconds(4));
    assert_eq!(read_in(Mode::Merged, &mut net, FAR, &key).0, [Blob::from("new")]);
}

#[test]
fn homes_that_restart_with_a_relay_wait_for_the_first_word_of_the_neighbour_behind_it() {
    [2, 5].into_iter().for_each(|gap| restart_homes_with_a_relay(seconds(gap), Duration::from_millis(200)));
}

#[test]
fn homes_that_restart_with_a_relay_wait_for_its_neighbour_from_the_moment_that_its_link_is_up() {
    restart_homes_with_a_relay(seconds(2), TICK);
}

/// A link that was down counts again only once word of it can have come: here over two links of 10 ms, and a turn at each cell.
#[test]
fn a_link_that_was_down_for_five_seconds_counts_again_as_soon_as_word_of_it_has_crossed() {
    restart_homes_with_a_relay(seconds(5), Duration::from_millis(100));
}

/// The ship links to both homes over a slow line, and syncs with one of them after a round trip.
fn link_to_both_homes(net: &mut Net) {
    net.delay = 60 * TICK;
    for home in [HOME, FAR] {
        net.connect(SHIP, home);
        sync(net, (SHIP, home), Spans::new());
    }
    net.run(Duration::from_millis(600));
    sync(net, (SHIP, HOME), everything());
}

#[test]
fn homes_that_restart_together_do_not_wait_for_a_ship_that_has_nothing_old_for_them() {
    let [key] = late();
    let mut net = calm(&key);
    // After a long silence the ship would have a new minute.
    net.set(HOME, "last heard", b"1");
    net.run(seconds(1));
    net.cut(SHIP, HOME);
    net.set(SHIP, "recent", b"1");
    restart(&mut net, &[HOME, FAR], seconds(1));
    net.run(seconds(1));
    link_to_both_homes(&mut net);
    net.run(Duration::from_millis(200));
    for step in 0..100 {
        if step == 50 {
            // It goes back to its preferred home.
            sync(&mut net, (SHIP, HOME), Spans::new());
            sync(&mut net, (SHIP, FAR), everything());
        }
        assert!([HOME, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)), "at step {step}");
        net.run(20 * TICK);
    }
}

#[test]
fn a_returning_ships_other_home_waits_no_longer_than_its_word_takes() {
    // The other home may have only a part of what the ship holds.
    for (has_backlog, far_spans) in [(false, everything()), (true, everything()), (true, [tag("part")].into())] {
        let key = "{part}key";
        let mut net = calm(key);
        sync(&mut net, (HOME, FAR), far_spans);
        net.cut(SHIP, HOME);
        has_backlog.then(|| net.set(SHIP, key, b"new"));
        net.run(seconds(2));
        let linked_at = net.now;
        link_to_both_homes(&mut net);
        read_in(Mode::Strict, &mut net, FAR, key);
        assert!(net.now < linked_at + seconds(3), "it took {:?}", net.now - linked_at);
    }
}

#[test]
fn a_ship_that_keeps_changing_homes_for_one_range_holds_up_no_strict_read_in_another() {
    let (key, [calm_range, busy_range]) = ("{calm}key", [tag("calm"), tag("busy")].map(|it| Spans::from_iter([it])));
    let mut net = calm(key);
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.run(seconds(5));
    for step in 0..12 {
        sync(&mut net, (SHIP, HOME), without(&everything(), if step == 0 { &calm_range } else { &busy_range }));
        net.run(30 * TICK);
        sync(&mut net, (SHIP, HOME), everything());
        net.run(30 * TICK);
        assert!(step < 4 || answers_at_once(&net, FAR, key, Mode::Strict), "at step {step}");
    }
}

#[test]
fn a_ship_that_keeps_changing_homes_for_a_range_has_no_strict_read_of_it_refused() {
    let [key] = late();
    let mut net = calm(&key);
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.run(seconds(5));
    let is_served = (0..9).any(|_| {
        [Spans::new(), everything()].into_iter().any(|spans| {
            sync(&mut net, (SHIP, HOME), spans);
            net.run(30 * TICK);
            answers_at_once(&net, FAR, &key, Mode::Strict)
        })
    });
    assert!(is_served, "it waits until it is refused");
}

#[test]
fn a_home_that_waits_for_a_word_holds_up_default_reads_only_at_cells_that_have_heard_none() {
    let [key] = late();
    let mut net = calm(&key);
    let third_home = net.add_cell();
    net.connect(third_home, HOME);
    net.run(seconds(70));
    let camp = add_camp(&mut net);
    net.run(seconds(70));
    [third_home, camp].into_iter().for_each(|cell| net.restart(cell, net.cells[cell].disk.clone()));
    [HOME, FAR, camp].into_iter().for_each(|cell| net.connect(third_home, cell));
    net.congest(HOME, third_home, seconds(20));
    for second in 0..8 {
        net.set(FAR, "steady", b"1");
        net.run(seconds(1));
        assert!([SHIP, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)), "after {second} s");
        assert!([third_home, camp].iter().all(|cell| !answers_at_once(&net, *cell, &key, Mode::Merged)));
    }
}

#[test]
fn a_young_backlog_keeps_its_minute_though_every_cell_restarts() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    net.run(seconds(5));
    restart(&mut net, &[SHIP, HOME, FAR], seconds(1));
    net.run(seconds(5));
    assert!(answers_at_once(&net, FAR, &key, Mode::Merged), "the minute ended early");
}

#[test]
fn a_young_backlog_keeps_its_minute_if_cells_restart_before_the_ship_has_missed_a_ping() {
    let [key] = late();
    let mut net = calm(&key);
    let until = net.now + seconds(100);
    // A ping, and then silence.
    net.congest(HOME, SHIP, 2 * TICK);
    net.run(2 * TICK);
    [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.hold_back(from, to, &LANES, until));
    fill(&mut net, SHIP, "dark", 2000, 5000);
    net.set(SHIP, &key, b"new");
    net.run(seconds(2));
    net.bytes_per_second = 50_000;
    restart(&mut net, &[SHIP, HOME, FAR], seconds(1));
    for (second, unread) in (0..30).zip(late_keys().skip(1)) {
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &unread, Mode::Merged)), "after {second} s");
    }
    net.run(seconds(10));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(1));
}

#[test]
fn a_ships_own_reads_have_grace_only_if_it_had_ceased_to_receive() {
    for is_cut_off in [false, true] {
        let [key] = late();
        let mut net = calm(&key);
        net.set(HOME, "last heard", b"1");
        net.run(seconds(1));
        let until = net.now + seconds(100);
        [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.hold_back(from, to, &LANES, until));
        is_cut_off.then(|| net.set(SHIP, "unanswered", b"1"));
        fill(&mut net, HOME, "bulk", 2000, 5000);
        net.set(HOME, &key, b"new");
        net.run(seconds(2));
        net.bytes_per_second = 50_000;
        restart(&mut net, &[SHIP, HOME, FAR], seconds(1));
        net.run(seconds(5));
        assert_eq!(answers_at_once(&net, SHIP, &key, Mode::Merged), is_cut_off);
    }
}

#[test]
fn restarts_in_a_row_do_not_keep_a_backlog_young() {
    for (pause, clock_step_ms) in [(1, 0), (7, 0), (7, -8000), (17, 0)] {
        let [key] = late();
        let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
        let due_at = net.now + seconds(60);
        while net.now < due_at {
            net.run(seconds(pause));
            net.all().for_each(|cell| net.cells[cell].clock_error_ms += clock_step_ms);
            restart(&mut net, &[SHIP, HOME, FAR], seconds(1));
        }
        net.run(seconds(1));
        assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(2));
    }
}

#[test]
fn a_note_that_a_failed_disk_could_not_renew_keeps_no_backlog_young() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    net.run(seconds(2));
    net.cells[SHIP].set_fault(Fault::FailingSync);
    net.run(seconds(60));
    net.cut(SHIP, HOME);
    net.crash(SHIP);
    net.cells[SHIP].set_fault(Fault::None);
    net.restart(SHIP, net.cells[SHIP].disk.clone());
    restart(&mut net, &[HOME, FAR], seconds(1));
    net.connect(SHIP, HOME);
    net.run(seconds(1));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(2));
}

#[test]
fn a_note_of_darkness_on_a_disk_that_was_full_when_the_link_came_back_keeps_no_backlog_young() {
    // With no reserve the note stays, and the disk is still full after the restart.
    for has_reserve in [true, false] {
        let [key] = late();
        let mut net = calm(&key);
        net.cut(SHIP, HOME);
        net.set(HOME, &key, b"new");
        net.run(seconds(30));
        net.cells[SHIP].set_fault(Fault::Full);
        assert!(net.cells[SHIP].replica.prepare_log().is_err());
        net.hold(SHIP, TaskKind::WriteLog, !has_reserve);
        net.connect(SHIP, HOME);
        net.run(seconds(65));
        net.cut(SHIP, HOME);
        net.crash(SHIP);
        has_reserve.then(|| net.cells[SHIP].set_fault(Fault::None));
        net.restart(SHIP, net.cells[SHIP].disk.clone());
        assert_eq!(net.cells[SHIP].replica.prepare_log().is_ok(), has_reserve);
        net.hold(SHIP, TaskKind::WriteLog, false);
        net.connect(SHIP, HOME);
        let until = net.now + seconds(100);
        net.hold_back(HOME, SHIP, &[SimLane::SyncBulk], until);
        net.tick();
        assert_never_old(&mut net, Mode::Merged, &[SHIP], &key, seconds(3));
    }
}

#[test]
fn a_slow_link_between_restarted_homes_holds_up_no_read_in_a_ships_first_minute() {
    let ([key], mut net) = (late(), Net::new(3, SHORT_HISTORY));
    (net.ships, net.config.is_in_core) = (vec![SHIP], true);
    net.set(SHIP, &key, b"old");
    net.connect(SHIP, HOME);
    net.connect(HOME, FAR);
    net.catch_up();
    restart(&mut net, &[HOME, FAR], seconds(1));
    net.congest(FAR, HOME, seconds(20));
    net.run(seconds(12));
    assert!(answers_at_once(&net, SHIP, &key, Mode::Merged), "a bystander waits though nothing can be due");
}

#[test]
fn a_young_write_that_only_one_of_two_restarted_homes_has_holds_up_no_read() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(HOME, FAR);
    fill(&mut net, FAR, "bulk", 1000, 5000);
    net.set(FAR, &key, b"new");
    net.bytes_per_second = 20_000;
    net.connect(HOME, FAR);
    net.run(seconds(4));
    assert!(answers_at_once(&net, SHIP, &late_keys().nth(1).unwrap(), Mode::Merged), "it waits before the restart");
    restart(&mut net, &[HOME, FAR], seconds(1));
    net.run(seconds(5));
    assert!(answers_at_once(&net, SHIP, &key, Mode::Merged), "the ship waits for a write that is 10 s old");
}

#[test]
fn a_restart_does_not_end_the_minute_at_cells_that_remember_when_it_began() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    net.run(seconds(15));
    restart(&mut net, &[SHIP], seconds(1));
    net.run(seconds(5));
    assert!([HOME, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)));
}

#[test]
fn a_ship_that_restarts_before_its_late_word_has_come_gets_no_new_minute() {
    let [key] = late();
    let mut net = calm(&key);
    net.congest(SHIP, HOME, seconds(40));
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    net.set(SHIP, &key, b"new");
    net.run(seconds(39));
    net.bytes_per_second = 20_000;
    restart(&mut net, &[SHIP], seconds(2));
    net.run(seconds(19));
    assert_eq!(read_in(Mode::Merged, &mut net, FAR, &key).0, [Blob::from("new")]);
}

/// The ship's home dies, and is last heard a second later at the ship than at the far home, to which the ship has an idle link.
#[test]
fn a_backlog_stays_in_reach_while_its_ship_has_yet_to_find_that_its_home_is_gone() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    let (camp, third_home) = (add_camp(&mut net), net.add_cell());
    [third_home, SHIP].into_iter().for_each(|cell| net.connect(cell, FAR));
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.delay = TICK;
    net.run(seconds(15));
    net.cut(HOME, FAR);
    net.run(seconds(1));
    let until = net.now + seconds(100);
    net.hold_back(HOME, SHIP, &LANES, until);
    let (start, mut stale) = (net.now, Duration::ZERO);
    while net.now < start + seconds(7) {
        // Pings keep the idle links from falling silent.
        [(SHIP, FAR), (third_home, FAR)].into_iter().for_each(|(from, to)| net.congest(from, to, 2 * TICK));
        net.run(4 * TICK);
        let is_stale =
            answers_at_once(&net, camp, &key, Mode::Strict) && net.payloads(camp, &key) != [Blob::from("new")];
        stale += 4 * TICK * u32::from(is_stale);
    }
    assert!(stale < seconds(2), "reads were stale until the ship's link ended");
    assert!(stale.is_zero(), "reads were stale until the ship missed its home, for {stale:?}");
}

#[test]
fn a_ships_last_home_tells_of_its_backlog_if_the_next_restarts_as_it_takes_over() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    net.run(seconds(15));
    net.connect(SHIP, FAR);
    net.run(seconds(1));
    sync(&mut net, (SHIP, HOME), Spans::new());
    net.run(seconds(1));
    net.restart(FAR, net.cells[FAR].disk.clone());
    net.connect(HOME, FAR);
    sync(&mut net, (HOME, FAR), Spans::new());
    net.tick();
    assert_never_old(&mut net, Mode::Strict, &[FAR], &key, seconds(10));
}

#[test]
fn a_short_gap_gives_no_new_minute_to_a_cell_that_could_not_ask_what_is_in_reach() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.cut(HOME, FAR);
    net.cells[FAR].set_fault(Fault::FailingSync);
    let replica = net.cells[FAR].replica.clone();
    assert!(replica.put_notes(vec![Note { name: "any".into(), value: None }]).and_then(|_| replica.settle()).is_err());
    net.set(HOME, &key, b"new");
    for gap in [0, 6] {
        net.cut(HOME, FAR);
        net.run(seconds(gap));
        net.connect(HOME, FAR);
        // As if its request for the range waited for its log.
        net.link(HOME, FAR).set_spans(Spans::new());
        for _ in 0..if gap == 0 { 70 } else { 5 } {
            [(HOME, FAR), (FAR, HOME)].into_iter().for_each(|(from, to)| net.congest(from, to, 2 * TICK));
            net.run(seconds(1));
            assert!(gap == 0 || !answers_at_once(&net, FAR, &key, Mode::Merged), "the minute began again");
        }
    }
}

#[test]
fn a_home_whose_store_is_behind_on_a_full_disk_passes_on_no_list() {
    let [key] = late();
    let mut net = calm(&key);
    net.cells[HOME].replica.write_back().unwrap();
    let until = net.now + seconds(200);
    net.hold_back(HOME, FAR, &[SimLane::SyncBulk], until);
    net.set(SHIP, &key, b"new");
    net.run(seconds(1));
    net.cells[HOME].set_fault(Fault::Full);
    net.hold_back(SHIP, HOME, &[SimLane::SyncBulk], until);
    fill(&mut net, SHIP, "bulk", 200, 5000);
    net.run(seconds(70));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(2));
}

#[test]
fn a_returning_ships_other_home_waits_for_its_word_to_come_by_way_of_the_first() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.set(SHIP, &key, b"new");
    net.run(seconds(20));
    [HOME, FAR].into_iter().for_each(|home| net.connect(SHIP, home));
    sync(&mut net, (SHIP, FAR), Spans::new());
    let until = net.now + Duration::from_millis(1500);
    net.hold_back(SHIP, HOME, &[SimLane::Goals, SimLane::SyncBulk], until);
    net.tick();
    assert_never_old(&mut net, Mode::Strict, &[FAR], &key, seconds(4));
}

#[test]
fn a_home_that_a_ship_links_to_only_after_the_first_has_spoken_waits_for_its_word() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.set(SHIP, &key, b"new");
    net.run(seconds(20));
    net.connect(SHIP, HOME);
    let until = net.now + seconds(2);
    net.hold_back(SHIP, HOME, &[SimLane::Goals, SimLane::SyncBulk], until);
    net.run(Duration::from_millis(500));
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.tick();
    assert_never_old(&mut net, Mode::Strict, &[FAR], &key, seconds(4));
}

#[test]
fn homes_hear_of_each_others_backlog_through_a_ship_that_syncs_with_both() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(HOME, FAR);
    net.connect(SHIP, FAR);
    net.bytes_per_second = 50_000;
    net.run(seconds(5));
    fill(&mut net, HOME, "bulk", 2000, 5000);
    net.set(HOME, &key, b"new");
    net.run(seconds(10));
    assert_eq!(read_in(Mode::Strict, &mut net, FAR, &key).0, [Blob::from("new")]);
    assert!(!net.is_caught_up());
}

#[test]
fn a_new_field_cell_waits_for_nothing_when_its_neighbour_restarts() {
    let ([key], mut net) = (late(), Net::new(2, SHORT_HISTORY));
    net.connect(0, 1);
    net.run(seconds(3));
    net.bytes_per_second = 20_000;
    fill(&mut net, 0, "bulk", 1000, 5000);
    net.set(0, &key, b"new");
    net.run(seconds(3));
    restart(&mut net, &[0], seconds(1));
    net.run(seconds(1));
    assert!(answers_at_once(&net, 1, &key, Mode::Merged), "it waits though it has run for only 8 s");
}

#[test]
fn homes_that_restart_together_wait_for_no_ship_whose_first_word_is_on_its_way() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.run(seconds(20));
    restart(&mut net, &[HOME, FAR], seconds(1));
    net.run(seconds(1));
    net.delay = 60 * TICK;
    net.connect(SHIP, HOME);
    for _ in 0..400 {
        net.tick();
        assert!([HOME, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)), "at {:?}", net.now);
    }
}

fn restart_neighbours_in_a_cycle(gap: Duration) {
    let ([key], mut net) = (late(), Net::new(4, SHORT_HISTORY));
    net.set(0, &key, b"old");
    net.all().for_each(|from| (0..from).for_each(|to| net.connect(from, to)));
    net.catch_up();
    net.delay = 60 * TICK;
    net.all().for_each(|cell| net.cells[cell].clock_error_ms = gap.as_millis() as i64);
    restart(&mut net, &[0, 1, 2, 3], TICK);
    net.run(seconds(4));
    let do_all_answer = net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged));
    assert!(do_all_answer, "dark neighbours still wait for each other");
}

#[test]
fn neighbours_in_a_cycle_that_restart_together_soon_answer_again() {
    restart_neighbours_in_a_cycle(Duration::ZERO);
}

#[test]
fn neighbours_in_a_cycle_that_were_switched_off_for_long_soon_answer_again() {
    restart_neighbours_in_a_cycle(seconds(3600));
}

#[test]
fn a_doubt_reaches_every_neighbour_of_a_ring_for_as_long_as_it_lasts_and_then_soon_ends() {
    let ([key], mut net) = (late(), Net::new(6, SHORT_HISTORY));
    net.set(0, &key, b"old");
    let (ring, outsider) = ([0, 1, 2, 3, 4], 5);
    ring.into_iter().for_each(|cell| net.connect(cell, (cell + 1) % ring.len()));
    net.connect(0, outsider);
    net.catch_up();
    net.delay = 60 * TICK;
    net.run(seconds(70));
    net.congest(outsider, 0, seconds(15));
    net.set(outsider, &key, b"new");
    net.run(seconds(5));
    assert_never_old(&mut net, Mode::Strict, &ring, &key, seconds(10));
    net.run(Duration::from_millis(2500));
    assert!(ring.iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Strict)), "the doubt still goes round");
}

#[test]
fn a_cell_that_reaches_nobody_answers_at_once_also_just_after_a_restart() {
    let (mut net, [key]) = overdue();
    net.restart(HOME, net.cells[HOME].disk.clone());
    net.restart(SHIP, MemoryDisk::default());
    for _ in 0..300 {
        for mode in [Mode::Merged, Mode::Strict] {
            assert!([SHIP, HOME].iter().all(|cell| answers_at_once(&net, *cell, &key, mode)));
        }
        net.set(HOME, "written in the dark", b"1");
        net.run(20 * TICK);
    }
}

#[test]
fn the_first_write_on_an_idle_link_is_not_missed_behind_a_full_buffer() {
    let [key] = late();
    let mut net = calm(&key);
    net.congest(SHIP, HOME, seconds(70));
    net.set(SHIP, &key, b"new");
    net.run(seconds(5));
    assert_never_old(&mut net, Mode::Strict, &[HOME, FAR], &key, seconds(55));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(15));
    assert_eq!(read_in(Mode::Merged, &mut net, FAR, &key), (vec!["new".into()], Duration::ZERO));
}

#[test]
fn a_field_cell_that_goes_on_withholding_its_word_is_disconnected() {
    let [key] = late();
    let mut net = calm(&key);
    net.may_withhold = true;
    let until = net.now + seconds(1000);
    net.hold_back(SHIP, HOME, &[SimLane::SyncBulk], until);
    net.set(SHIP, "backlog", b"1");
    net.run(seconds(5));
    // It has said that another word is to follow.
    withhold(&mut net, (SHIP, HOME), seconds(60));
    assert!(net.is_linked(HOME, SHIP) && !answers_at_once(&net, FAR, &key, Mode::Merged));
    withhold(&mut net, (SHIP, HOME), seconds(30));
    assert!(!net.is_linked(HOME, SHIP));
    assert!([HOME, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)));
}

#[test]
fn reads_wait_for_a_field_cell_whose_bytes_are_minutes_late() {
    let [key] = late();
    let mut net = calm(&key);
    net.may_withhold = true;
    net.congest(SHIP, HOME, seconds(200));
    net.set(SHIP, &key, b"new");
    net.run(seconds(60));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(150));
    assert!(net.is_linked(HOME, SHIP) && [HOME, FAR].iter().all(|it| answers_at_once(&net, *it, &key, Mode::Merged)));
}

#[test]
fn a_linked_home_must_speak_first_when_the_link_that_synced_its_range_ends_or_falls_silent() {
    for is_closed in [false, true] {
        let [key] = late();
        let mut net = calm(&key);
        let reader = net.add_cell();
        [HOME, FAR].into_iter().for_each(|home| net.connect(reader, home));
        sync(&mut net, (reader, FAR), Spans::new());
        net.run(seconds(70));
        // Pings keep the idle link from falling silent.
        let run = |net: &mut Net, ticks| {
            for _ in 0..ticks {
                net.congest(FAR, reader, 2 * TICK);
                (!is_closed).then(|| net.set(HOME, "steady", b"1"));
                net.run(4 * TICK);
            }
        };
        run(&mut net, 50);
        let until = net.now + seconds(100);
        if is_closed {
            net.congest(HOME, reader, seconds(100))
        } else {
            net.hold_back(HOME, reader, &LANES, until)
        };
        net.set(FAR, &key, b"new");
        run(&mut net, 250);
        is_closed.then(|| net.cut(HOME, reader));
        assert_never_old(&mut net, Mode::Strict, &[reader], &key, seconds(1));
        sync(&mut net, (reader, FAR), everything());
        assert_eq!(read_in(Mode::Strict, &mut net, reader, &key).0, [Blob::from("new")]);
    }
}

#[test]
fn a_linked_home_must_speak_first_when_the_idle_link_that_synced_its_range_misses_a_ping() {
    let [key] = late();
    let mut net = calm(&key);
    net.connect(SHIP, FAR);
    sync(&mut net, (SHIP, FAR), Spans::new());
    net.run(seconds(70));
    net.congest(HOME, SHIP, 2 * TICK);
    net.run(4 * TICK);
    let until = net.now + seconds(100);
    net.hold_back(HOME, SHIP, &LANES, until);
    net.set(FAR, &key, b"new");
    for second in 0..8 {
        net.congest(FAR, SHIP, 2 * TICK);
        net.set(SHIP, "steady", b"1");
        if second < 5 {
            net.run(seconds(1))
        } else {
            assert_never_old(&mut net, Mode::Strict, &[SHIP], &key, seconds(1))
        }
    }
}

#[test]
fn reads_wait_for_a_home_that_only_a_core_cell_which_is_no_replica_still_hears() {
    for is_dead in [false, true] {
        let [key] = late();
        let mut net = calm(&key);
        let carrier = net.add_cell();
        net.cells[carrier].replica.set_accepted(Spans::new());
        for home in [HOME, FAR] {
            net.connect(carrier, home);
            sync(&mut net, (carrier, home), Spans::new());
        }
        let until = net.now + seconds(200);
        net.hold_back(FAR, HOME, &[SimLane::SyncBulk, SimLane::Fetch], until);
        net.set(FAR, &key, b"new");
        net.run(seconds(65));
        net.cut(HOME, FAR);
        if is_dead {
            net.cut(carrier, FAR);
            net.run(seconds(5));
            assert!([HOME, SHIP].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Strict)));
            continue;
        }
        for mode in [Mode::Strict, Mode::Merged].repeat(4) {
            assert_never_old(&mut net, mode, &[HOME, SHIP], &key, seconds(1));
        }
        net.connect(HOME, FAR);
        let (payloads, took) = read_in(Mode::Strict, &mut net, SHIP, &key);
        assert!(payloads == [Blob::from("new")] && took < seconds(1), "{payloads:?} after {took:?}");
    }
}

#[test]
fn reads_go_on_waiting_for_a_home_while_a_third_is_linked_to_it_and_has_no_word_yet() {
    let [key] = late();
    let mut net = calm(&key);
    let third_home = net.add_cell();
    net.connect(third_home, HOME);
    let until = net.now + seconds(200);
    net.hold_back(FAR, HOME, &[SimLane::SyncBulk, SimLane::Fetch], until);
    net.set(FAR, &key, b"new");
    net.run(seconds(20));
    net.cut(HOME, FAR);
    // Its goal counts until it has been silent for 4 s.
    net.run(seconds(3));
    net.connect(third_home, FAR);
    net.congest(FAR, third_home, seconds(2));
    assert_never_old(&mut net, Mode::Strict, &[HOME], &key, seconds(4));
}

#[test]
fn strict_reads_wait_for_a_ship_from_the_moment_that_it_is_linked_again() {
    for (darkness, restarts) in [(2, false), (2, true), (12, true), (30, true)] {
        let [key] = late();
        let mut net = calm(&key);
        net.set(SHIP, "last heard", b"1");
        net.run(seconds(1));
        net.cut(SHIP, HOME);
        net.set(SHIP, &key, b"new");
        net.run(seconds(darkness));
        restarts.then(|| restart(&mut net, &[SHIP], TICK));
        net.delay = 60 * TICK;
        net.connect(SHIP, HOME);
        sync(&mut net, (SHIP, HOME), Spans::new());
        net.tick();
        assert_never_old(&mut net, Mode::Strict, &[HOME], &key, seconds(1));
        sync(&mut net, (SHIP, HOME), everything());
        assert_eq!(read_in(Mode::Strict, &mut net, HOME, &key).0, [Blob::from("new")]);
    }
}

#[test]
fn strict_reads_wait_for_a_linked_ship_while_reading_ahead_has_yet_to_get_a_turn() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    net.set(SHIP, &key, b"new");
    net.run(seconds(12));
    net.starve(HOME, seconds(1));
    net.tick();
    net.delay = 60 * TICK;
    net.connect(SHIP, HOME);
    assert_never_old(&mut net, Mode::Strict, &[HOME], &key, seconds(2));
    assert_eq!(read_in(Mode::Strict, &mut net, HOME, &key).0, [Blob::from("new")]);
}
