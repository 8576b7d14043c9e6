//! Links that come up, bring no write and die, as they do on a line that drops large packets.

use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::Spans;
use cellmesh_sim::SimLane;

use crate::ahead::{FAR, HOME, SHIP, late};
use crate::bounds::overdue;
use crate::net::{LANES, Net};
use crate::words::{answers_at_once, assert_never_old, calm, seconds, sync};

const KEYS: &[SimLane] = &[SimLane::SyncBulk, SimLane::Fetch];

/// How far one link gets.
#[derive(Clone, Copy)]
enum Reach {
    Handshake,
    Spans,
    Word,
}

/// The ship returns over such links, each of which is silent for 5 s and followed by a gap of 3 s.
fn return_over(links: impl Iterator<Item = Reach>, writer: usize, readers: &[usize]) -> (Net, String) {
    return_after(|_| (), links, writer, readers)
}

fn return_after(
    event: impl FnOnce(&mut Net),
    links: impl Iterator<Item = Reach>,
    writer: usize,
    readers: &[usize],
) -> (Net, String) {
    let [key] = late();
    let mut net = calm(&key);
    net.cut(SHIP, HOME);
    event(&mut net);
    net.run(seconds(30));
    net.set(writer, &key, b"new");
    net.run(seconds(1));
    let due_at = net.now + seconds(60);
    let pass = |net: &mut Net, time: Duration| {
        let end = net.now + time;
        net.run(due_at.saturating_sub(net.now).min(time));
        assert_never_old(net, Mode::Merged, readers, &key, end.saturating_sub(net.now));
    };
    let hold = |net: &mut Net, lanes| {
        let until = net.now + seconds(1000);
        [(SHIP, HOME), (HOME, SHIP)].into_iter().for_each(|(from, to)| net.hold_back(from, to, lanes, until));
    };
    for reach in links.take(14) {
        net.connect(SHIP, HOME);
        hold(&mut net, KEYS);
        match reach {
            Reach::Handshake => sync(&mut net, (SHIP, HOME), Spans::new()),
            Reach::Spans => (),
            Reach::Word => pass(&mut net, seconds(1)),
        }
        hold(&mut net, &LANES);
        pass(&mut net, seconds(5));
        net.cut(SHIP, HOME);
        pass(&mut net, seconds(3));
    }
    (net, key)
}

fn check_both_ways(links: &[Reach]) {
    for (writer, readers) in [(SHIP, &[HOME, FAR][..]), (HOME, &[SHIP])] {
        let (mut net, key) = return_over(links.iter().copied().cycle(), writer, readers);
        net.run(seconds(10));
        assert!(readers.iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)), "the ship is dark now");
    }
}

#[test]
fn links_that_bring_only_a_handshake_give_no_old_value() {
    check_both_ways(&[Reach::Handshake]);
}

#[test]
fn nor_do_they_at_a_home_that_has_heard_nothing_else_from_the_ship_since_its_start() {
    let restart = |net: &mut Net| {
        net.restart(HOME, net.cells[HOME].disk.clone());
        net.connect(HOME, FAR);
    };
    return_after(restart, std::iter::repeat(Reach::Handshake), SHIP, &[HOME, FAR]);
}

#[test]
fn links_that_never_speak_give_no_old_value() {
    check_both_ways(&[Reach::Spans]);
}

#[test]
fn links_that_speak_and_bring_no_key_give_no_old_value() {
    check_both_ways(&[Reach::Word]);
}

#[test]
fn an_overdue_backlog_keeps_its_age_while_most_links_do_not_speak() {
    check_both_ways(&[Reach::Word, Reach::Spans, Reach::Spans, Reach::Spans]);
}

#[test]
fn reads_answer_at_once_between_links_that_bring_writes() {
    let (mut net, [key]) = overdue();
    for _ in 0..4 {
        net.cut(SHIP, HOME);
        net.run(seconds(5));
        assert!([HOME, FAR].iter().all(|cell| answers_at_once(&net, *cell, &key, Mode::Merged)));
        net.connect(SHIP, HOME);
        net.run(seconds(5));
    }
}
