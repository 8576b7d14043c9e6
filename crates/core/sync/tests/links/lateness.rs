//! A late word holds up a default read when the promise needs that, and not before. Nobody is shut out for another's.

use cellmesh_ahead::Mode;
use cellmesh_crdt::{Blob, Spans};
use cellmesh_sim::SimLane;
use cellmesh_sync::Pace;

use crate::ahead::{FAR, HOME, SHIP, SHORT_HISTORY, add_camp, late, read_in};
use crate::bounds::overdue;
use crate::costs::fill;
use crate::net::{Net, TICK, everything, tag};
use crate::words::{answers_at_once, assert_never_old, calm, seconds, sync};

fn hold_backlog(net: &mut Net, from: usize, to: usize, time: u64) {
    let until = net.now + seconds(time);
    net.hold_back(from, to, &[SimLane::SyncBulk], until);
}

#[test]
fn lateness_adds_up_along_a_way() {
    let [key] = late();
    let mut net = calm(&key);
    net.congest(SHIP, HOME, seconds(70));
    net.set(SHIP, &key, b"new");
    net.run(seconds(35));
    net.congest(HOME, FAR, seconds(40));
    net.run(seconds(25));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(20));
    assert_eq!(read_in(Mode::Merged, &mut net, FAR, &key).0, [Blob::from("new")]);
}

#[test]
fn a_backlog_that_is_back_from_a_short_gap_counts_beyond_a_link_that_is_late_with_that_news() {
    let (mut net, [key]) = overdue();
    net.cut(SHIP, HOME);
    net.run(seconds(6));
    assert!(answers_at_once(&net, FAR, &key, Mode::Merged), "the ship does not count as dark");
    net.congest(HOME, FAR, seconds(30));
    net.connect(SHIP, HOME);
    net.run(seconds(3));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(30));
    assert_eq!(net.payloads(FAR, &key), [Blob::from("new")]);
}

#[test]
fn a_backlog_that_is_back_from_a_short_gap_counts_at_a_cell_that_joined_in_the_gap() {
    let (mut net, [key]) = overdue();
    net.cut(SHIP, HOME);
    net.run(seconds(5));
    let new_home = net.add_cell();
    net.connect(new_home, FAR);
    net.run(seconds(2));
    net.connect(SHIP, new_home);
    net.congest(SHIP, new_home, seconds(30));
    net.run(seconds(1));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR, new_home], &key, seconds(35));
}

#[test]
fn links_that_end_before_they_have_spoken_never_start_the_minute_again() {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(HOME, FAR);
    net.connect(HOME, FAR);
    net.set(SHIP, &key, b"new");
    for round in 0..16 {
        let home = [HOME, FAR][round % 2];
        [HOME, FAR].into_iter().for_each(|home| net.cut(SHIP, home));
        net.connect(SHIP, home);
        net.congest(SHIP, home, seconds(6));
        net.run(seconds(3));
        if round < 12 {
            net.run(seconds(2));
        } else {
            assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(2));
        }
    }
}

#[test]
fn a_calm_cell_that_gets_no_turn_to_read_its_words_gives_no_old_value() {
    let [key] = late();
    let mut net = calm(&key);
    net.starve(FAR, seconds(70));
    hold_backlog(&mut net, HOME, FAR, 200);
    net.set(HOME, &key, b"new");
    net.run(seconds(30));
    assert!(answers_at_once(&net, FAR, &key, Mode::Merged), "it waits though nothing can be due");
    net.run(seconds(30));
    assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(20));
    assert_eq!(net.payloads(FAR, &key), [Blob::from("new")]);
}

#[test]
fn a_write_is_as_old_as_the_late_word_that_did_not_name_it() {
    // Its home either hears of it late, or gets it late and never hears of it.
    for (backlog_seconds, starved_seconds) in [(200, 30), (25, 30)] {
        let [key] = late();
        let mut net = calm(&key);
        net.starve(SHIP, seconds(starved_seconds));
        hold_backlog(&mut net, SHIP, HOME, backlog_seconds);
        hold_backlog(&mut net, HOME, FAR, 200);
        net.tick();
        net.set(SHIP, &key, b"new");
        net.run(seconds(10));
        assert_never_old(&mut net, Mode::Strict, &[HOME], &key, seconds(25));
        net.run(seconds(25));
        assert_never_old(&mut net, Mode::Merged, &[FAR], &key, seconds(5));
    }
}

#[test]
fn a_link_that_takes_half_a_minute_to_speak_holds_up_no_default_read() {
    let [key] = late();
    let mut net = calm(&key);
    let camp = add_camp(&mut net);
    net.run(seconds(70));
    net.cut(SHIP, HOME);
    net.connect(SHIP, FAR);
    net.congest(SHIP, FAR, seconds(30));
    for second in 0..35 {
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)), "after {second} s");
        assert!(!(3..29).contains(&second) || !answers_at_once(&net, camp, &key, Mode::Strict));
    }
}

#[test]
fn ships_of_which_one_is_always_late_hold_up_no_default_read() {
    let [key] = late();
    let mut net = calm(&key);
    let ships = [(SHIP, HOME), (add_camp(&mut net), FAR)];
    net.run(seconds(70));
    for (ship, home) in ships.repeat(6) {
        net.cut(ship, home);
        net.connect(ship, home);
        net.congest(ship, home, seconds(20));
        for _ in 0..12 {
            net.run(seconds(1));
            assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)), "at {:?}", net.now);
        }
    }
}

#[test]
fn a_doubt_among_core_cells_ends_with_its_cause_whatever_cycles_their_links_form() {
    let rings: [&[(usize, usize)]; 2] =
        [&[(0, 1), (1, 2), (2, 3), (3, 0)], &[(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)]];
    for links in rings {
        let ([key], mut net, ship) = (late(), Net::new(5, SHORT_HISTORY), 4);
        (net.ships, net.config.is_in_core) = (vec![ship], true);
        net.set(0, &key, b"old");
        links.iter().chain(&[(ship, 0)]).for_each(|(one, other)| net.connect(*one, *other));
        net.catch_up();
        net.delay = 100 * TICK;
        net.run(seconds(70));
        net.congest(ship, 0, seconds(60));
        net.run(seconds(59));
        assert!((0..4).all(|cell| !answers_at_once(&net, cell, &key, Mode::Merged)), "no doubt is raised");
        let (_, took) = read_in(Mode::Merged, &mut net, 0, &key);
        assert!(took < seconds(3), "the ship's home waits for {took:?}");
        // The news crosses at most three links.
        net.run(7 * net.delay / 2);
        assert!((0..4).all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)), "the doubt still goes round");
    }
}

#[test]
fn a_field_cell_is_not_shut_out_for_lateness_that_it_only_passes_on() {
    let [key] = late();
    let mut net = calm(&key);
    let truck = net.add_cell();
    (net.ships, net.config.is_in_core, net.may_withhold) = (Vec::new(), false, true);
    net.connect(truck, SHIP);
    net.run(seconds(70));
    net.congest(FAR, HOME, seconds(200));
    net.run(seconds(190));
    assert!(net.is_linked(truck, SHIP) && net.is_linked(SHIP, HOME));
    assert!(!answers_at_once(&net, truck, &key, Mode::Merged));
}

#[test]
fn a_field_cell_is_not_shut_out_for_a_word_that_goes_on_coming_however_late() {
    let [key] = late();
    let mut net = calm(&key);
    net.may_withhold = true;
    for second in 0..150 {
        net.delay = seconds(second.min(40)) / 4;
        [SHIP, HOME, FAR].into_iter().for_each(|cell| net.set(cell, "steady", b"1"));
        net.run(seconds(1));
        assert!(net.is_linked(SHIP, HOME), "it is shut out after {second} s");
    }
    assert!(!answers_at_once(&net, HOME, &key, Mode::Strict), "its word is not late");
}

#[test]
fn links_that_keep_up_with_steady_writes_carry_no_words() {
    let [key] = late();
    let mut net = calm(&key);
    let sent = |net: &Net| net.all().map(|cell| net.cells[cell].ahead.totals().bytes_sent).sum::<u64>();
    let before = sent(&net);
    for _ in 0..100 {
        net.all().for_each(|cell| net.set(cell, "steady", b"1"));
        net.run(40 * TICK);
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Strict)));
    }
    assert_eq!(sent(&net), before);
}

#[test]
fn a_cell_that_stalls_under_steady_writes_is_missed_though_its_link_carried_no_words() {
    let [key] = late();
    let mut net = calm(&key);
    for _ in 0..25 {
        net.set(SHIP, "steady", b"1");
        net.run(40 * TICK);
    }
    net.starve(SHIP, seconds(70));
    hold_backlog(&mut net, SHIP, HOME, 200);
    net.set(SHIP, &key, b"new");
    net.run(seconds(5));
    assert_never_old(&mut net, Mode::Strict, &[HOME, FAR], &key, seconds(55));
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(15));
}

#[test]
fn a_run_of_moves_in_which_spans_only_pass_through_links_holds_up_no_default_read() {
    let [key] = late();
    let mut net = calm(&key);
    let third = net.add_cell();
    [HOME, FAR].into_iter().for_each(|home| net.connect(third, home));
    sync(&mut net, (third, FAR), Spans::new());
    net.run(seconds(70));
    for step in 0..90 {
        // One end wants the span for a moment, and the other never does.
        net.link(FAR, third).set_spans(if step % 5 == 0 { everything() } else { Spans::new() });
        net.all().for_each(|cell| net.set(cell, "steady", b"1"));
        net.congest(third, FAR, 2 * TICK);
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)), "after {step} s");
    }
}

#[test]
fn reads_fetch_nothing_over_a_link_that_only_trails_by_seconds() {
    let [key] = late();
    let mut net = calm(&key);
    for _ in 0..5 {
        hold_backlog(&mut net, HOME, FAR, 4);
        for _ in 0..5 {
            net.set(HOME, &key, b"new");
            assert!(answers_at_once(&net, FAR, &key, Mode::Merged));
            net.run(seconds(1));
            assert!(net.cells[FAR].ahead.knowledge_of(key.as_bytes()).is_empty(), "the key was fetched");
        }
    }
    assert!(net.cells[FAR].ahead.totals().stale_reads > 0, "the link never trailed");
}

#[test]
fn a_home_that_is_slow_to_follow_a_ship_to_another_holds_up_no_default_read() {
    let [key] = late();
    let mut net = calm(&key);
    net.may_withhold = true;
    net.connect(SHIP, FAR);
    net.run(seconds(2));
    // The first home goes on wanting the range.
    net.link(SHIP, HOME).set_spans(Spans::new());
    for second in 0..100 {
        // A ping keeps the link from falling silent.
        net.congest(SHIP, HOME, 2 * TICK);
        net.all().for_each(|cell| net.set(cell, "steady", b"1"));
        net.run(seconds(1));
        assert!(net.all().all(|cell| answers_at_once(&net, cell, &key, Mode::Merged)), "after {second} s");
    }
    assert!(net.is_linked(SHIP, HOME));
}

#[test]
fn reads_fetch_nothing_in_a_range_that_only_trails_beside_anothers_backlog() {
    let key = "{stock}:count";
    let mut net = calm(key);
    net.cut(SHIP, HOME);
    fill(&mut net, SHIP, "{cargo}", 2000, 5000);
    (net.delay, net.bytes_per_second, net.config.pace) = (20 * TICK, 50_000, Pace::FIELD);
    net.connect(SHIP, HOME);
    net.link(SHIP, HOME).set_priorities(&[(tag("stock"), 1)]);
    net.run(seconds(15));
    for _ in 0..100 {
        net.set(SHIP, key, b"new");
        assert!(answers_at_once(&net, FAR, key, Mode::Merged));
        net.run(40 * TICK);
        assert!(net.cells[FAR].ahead.knowledge_of(key.as_bytes()).is_empty(), "the key was fetched");
    }
    assert!(!net.is_caught_up() && net.cells[FAR].ahead.totals().stale_reads > 0, "the link never trailed");
}

#[test]
fn a_ship_whose_link_ends_while_it_is_held_up_is_not_taken_for_dark_at_once() {
    let (mut net, [key]) = overdue();
    net.starve(SHIP, seconds(8));
    net.run(seconds(7));
    net.cut(SHIP, HOME);
    assert_never_old(&mut net, Mode::Merged, &[HOME, FAR], &key, seconds(9));
    net.run(seconds(4));
    assert!(answers_at_once(&net, FAR, &key, Mode::Merged), "it is waited for without end");
}

#[test]
fn a_ship_that_still_reaches_a_depot_keeps_an_overdue_backlog_when_its_homes_link_ends() {
    let (mut net, [key]) = overdue();
    let (camp, carrier) = (add_camp(&mut net), net.add_cell());
    net.connect(camp, carrier);
    sync(&mut net, (camp, carrier), Spans::new());
    for second in 0..85 {
        // A ping keeps the link from falling silent.
        net.congest(carrier, camp, 2 * TICK);
        (second == 60).then(|| net.cut(camp, FAR));
        if (60..75).contains(&second) {
            assert_never_old(&mut net, Mode::Merged, &[camp], &key, seconds(1));
        } else {
            net.run(seconds(1));
        }
    }
    assert!(answers_at_once(&net, camp, &key, Mode::Merged), "it waits without end");
}

#[test]
fn a_write_that_came_ahead_of_its_late_word_keeps_its_age_beyond_links_that_keep_up() {
    let [key] = late();
    let mut net = calm(&key);
    let camp = add_camp(&mut net);
    net.run(seconds(70));
    net.starve(SHIP, seconds(30));
    hold_backlog(&mut net, SHIP, HOME, 25);
    hold_backlog(&mut net, FAR, camp, 200);
    net.tick();
    net.set(SHIP, &key, b"new");
    net.run(seconds(60));
    assert_never_old(&mut net, Mode::Merged, &[camp], &key, seconds(5));
}

#[test]
fn other_cells_writes_keep_their_minute_while_a_ships_word_is_late() {
    let [key] = late();
    let mut net = calm(&key);
    let camp = add_camp(&mut net);
    net.run(seconds(70));
    net.congest(SHIP, HOME, seconds(35));
    hold_backlog(&mut net, FAR, camp, 200);
    net.run(seconds(30));
    net.set(HOME, &key, b"new");
    net.run(seconds(45));
    assert!(answers_at_once(&net, camp, &key, Mode::Merged), "it is taken to be as old as that word");
}

#[test]
fn a_ship_that_has_left_a_late_home_for_another_does_not_wait_for_it_because_a_camp_is_late() {
    let [key] = late();
    let mut net = calm(&key);
    let camp = add_camp(&mut net);
    net.run(seconds(70));
    net.congest(HOME, SHIP, seconds(31));
    net.run(seconds(30));
    net.cut(SHIP, HOME);
    net.connect(SHIP, FAR);
    net.congest(camp, FAR, seconds(30));
    for second in 0..30 {
        net.run(seconds(1));
        assert!(answers_at_once(&net, SHIP, &key, Mode::Merged), "after {second} s");
    }
}

#[test]
fn a_home_that_is_short_of_processor_time_tells_other_homes_of_a_doubt_more_often_than_its_ships() {
    let [key] = late();
    let mut net = calm(&key);
    let camps = [(); 8].map(|()| add_camp(&mut net));
    net.run(seconds(70));
    net.congest(SHIP, HOME, seconds(70));
    net.set(SHIP, &key, b"new");
    net.run(seconds(5));
    let before = net.network.messages_sent(&[SimLane::Goals]);
    for _ in 0..15 {
        net.starve(FAR, 380 * TICK);
        net.run(seconds(2));
        assert!(camps.iter().all(|camp| answers_at_once(&net, *camp, &key, Mode::Merged)));
    }
    let words = net.network.messages_sent(&[SimLane::Goals]) - before;
    assert!(words < 15 * camps.len(), "{words} words were sent");
    net.run(seconds(25));
    assert_never_old(&mut net, Mode::Merged, &camps, &key, seconds(15));
}
