//! A ship with an overdue backlog changes homes, over congested links and among cells that are short of CPU.

use std::task::Poll;
use std::time::Duration;

use cellmesh_ahead::{Config, Freshness, Mode};
use cellmesh_crdt::{Blob, Position, Spans};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::ahead::{FAR, HOME, SHIP, late, read, read_in, ship_just_linked};
use crate::costs::fill;
use crate::faults::run_seeds;
use crate::net::{Net, TICK, everything};
use crate::versions::Change;

/// The home that the ship goes to. Like its first, it is attached to the far cell.
const NEW: usize = 3;

/// Far longer than any goal is kept for time's sake.
const LONG: Duration = Duration::from_secs(70);

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// The ship has been back for a minute, with a new value in each of these keys. It has an idle link to its next home.
fn overdue(keys: &[String]) -> Net {
    let mut net = ship_just_linked(Config::default(), |net| keys.iter().for_each(|key| net.set(SHIP, key, b"new")));
    net.link(SHIP, HOME).set_rate_limit(Some(1000));
    assert_eq!(net.add_cell(), NEW);
    net.connect(NEW, FAR);
    for peer in [SHIP, HOME] {
        net.connect(NEW, peer);
        sync(&mut net, &[(NEW, peer), (peer, NEW)], false);
    }
    net.link(SHIP, NEW).set_rate_limit(Some(1000));
    net.run(seconds(60));
    net
}

fn sync(net: &mut Net, ends: &[(usize, usize)], is_synced: bool) {
    for (from, to) in ends {
        net.link(*from, *to).set_spans(if is_synced { everything() } else { Spans::new() });
    }
}

/// The core has written this key over a minute ago, and the ship still lacks it.
fn overdue_at_the_ship(key: &str) -> Net {
    let mut net = overdue(&[]);
    [HOME, NEW].into_iter().for_each(|home| net.link(home, SHIP).set_rate_limit(Some(1)));
    fill(&mut net, FAR, "down", 100, 5000);
    net.run(seconds(5));
    net.set(FAR, key, b"new");
    net.run(seconds(60));
    net
}

fn leave_home(net: &mut Net) {
    sync(net, &[(SHIP, HOME), (HOME, SHIP)], false);
}

fn attach(net: &mut Net) {
    sync(net, &[(SHIP, NEW), (NEW, SHIP)], true);
}

fn assert_waits(net: &mut Net, mode: Mode, cells: &[usize], key: &str, time: Duration) {
    let start = net.now;
    while net.now < start + time {
        for cell in cells {
            let poll = net.poll_read(*cell, key, mode, (0, net.now));
            assert_eq!(poll, Poll::Pending, "at cell {cell} after {:?}", net.now - start);
        }
        net.run(TICK * 20);
    }
}

fn assert_new(net: &mut Net, cells: &[usize], key: &str) {
    for cell in cells {
        assert_eq!(read_in(Mode::Merged, net, *cell, key).0, [Blob::from("new")], "at cell {cell}");
    }
}

#[test]
fn reads_wait_for_as_long_as_congestion_keeps_the_ship_from_speaking_at_its_new_home() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    net.congest(SHIP, NEW, LONG);
    leave_home(&mut net);
    attach(&mut net);
    assert_waits(&mut net, Mode::Merged, &[HOME, FAR, NEW], &key, LONG);
    assert_new(&mut net, &[HOME, FAR, NEW], &key);
}

#[test]
fn reads_wait_while_the_new_home_has_not_heard_of_the_ship_and_the_old_one_has_left() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    leave_home(&mut net);
    sync(&mut net, &[(HOME, FAR), (FAR, HOME)], false);
    sync(&mut net, &[(SHIP, NEW)], true);
    assert_waits(&mut net, Mode::Merged, &[FAR, NEW], &key, LONG);
    attach(&mut net);
    assert_new(&mut net, &[FAR, NEW], &key);
}

#[test]
fn reads_wait_while_the_new_home_has_no_cpu() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    net.starve(NEW, LONG);
    leave_home(&mut net);
    attach(&mut net);
    assert_waits(&mut net, Mode::Merged, &[HOME, FAR, NEW], &key, LONG);
    assert_new(&mut net, &[HOME, FAR, NEW], &key);
}

#[test]
fn reads_wait_at_the_ship_while_its_new_home_cannot_be_heard() {
    let [key] = late();
    let mut net = overdue_at_the_ship(&key);
    net.congest(NEW, SHIP, LONG);
    leave_home(&mut net);
    attach(&mut net);
    assert_waits(&mut net, Mode::Merged, &[SHIP], &key, LONG);
    assert_new(&mut net, &[SHIP], &key);
}

#[test]
fn reads_wait_when_its_old_home_drops_the_span_before_that_leaves_the_link() {
    let [key] = late();
    let mut net = overdue_at_the_ship(&key);
    let old_home = &net.cells[HOME].replica;
    old_home.set_served(Vec::new());
    old_home.set_accepted(Spans::new());
    old_home.drop_range(Position(0)..=Position(u64::MAX), Vec::new()).expect("the disk works");
    net.run(seconds(2));
    assert_waits(&mut net, Mode::Merged, &[SHIP], &key, seconds(3));
    net.congest(NEW, SHIP, LONG);
    leave_home(&mut net);
    attach(&mut net);
    assert_waits(&mut net, Mode::Merged, &[SHIP], &key, LONG);
}

/// Each home in turn cannot be heard for a while, and then the span moves on.
fn pass_between_unheard_homes(net: &mut Net, key: &str, stay: Duration) {
    for (old, new) in [(HOME, NEW), (NEW, HOME)].repeat(3) {
        net.congest(new, SHIP, 10 * LONG);
        sync(net, &[(SHIP, old), (old, SHIP)], false);
        sync(net, &[(SHIP, new), (new, SHIP)], true);
        net.tick();
        assert_waits(net, Mode::Merged, &[SHIP], key, stay);
    }
}

#[test]
fn reads_wait_when_the_span_moves_on_before_its_new_home_was_heard() {
    for stay in [seconds(7), seconds(25)] {
        let [key] = late();
        pass_between_unheard_homes(&mut overdue_at_the_ship(&key), &key, stay);
    }
}

#[test]
fn reads_wait_when_no_home_has_been_heard_since_the_return() {
    let ([key], mut net) = (late(), overdue(&[]));
    [HOME, NEW].into_iter().for_each(|home| net.cut(SHIP, home));
    net.set(FAR, &key, b"new");
    net.run(seconds(30));
    for home in [HOME, NEW] {
        net.connect(SHIP, home);
        net.congest(home, SHIP, 10 * LONG);
    }
    sync(&mut net, &[(SHIP, NEW), (NEW, SHIP)], false);
    net.run(seconds(60));
    pass_between_unheard_homes(&mut net, &key, seconds(7));
}

#[test]
fn reads_wait_when_the_ship_is_back_from_a_short_gap_and_slow_to_speak() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    net.cut(SHIP, HOME);
    net.run(seconds(6));
    net.congest(SHIP, NEW, LONG);
    attach(&mut net);
    net.run(seconds(1));
    assert_waits(&mut net, Mode::Merged, &[HOME, FAR, NEW], &key, LONG - seconds(1));
}

#[test]
fn a_cell_that_joins_a_new_home_waits_until_that_has_heard() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    let [joiner, child] = [(); 2].map(|()| net.add_cell());
    for cell in [joiner, child] {
        net.connect(cell, HOME);
        sync(&mut net, &[(cell, HOME), (HOME, cell)], false);
        net.congest(HOME, cell, 2 * LONG);
    }
    net.run(seconds(60));
    net.connect(joiner, FAR);
    net.congest(FAR, joiner, LONG);
    net.connect(child, joiner);
    net.run(seconds(1));
    assert_waits(&mut net, Mode::Merged, &[child], &key, seconds(30));
}

#[test]
fn strict_reads_wait_at_every_home_while_the_ships_word_is_late() {
    let ([key], mut net) = (late(), overdue(&[]));
    assert_eq!(read(&mut net, NEW, &key), [Blob::from("old")]);
    net.congest(SHIP, HOME, seconds(30));
    net.set(SHIP, &key, b"new");
    net.run(seconds(5));
    assert_waits(&mut net, Mode::Strict, &[HOME, FAR, NEW], &key, seconds(25));
    assert_eq!(read(&mut net, NEW, &key), [Blob::from("new")]);
}

#[test]
fn a_word_that_was_long_on_its_way_is_late() {
    let ([key], mut net) = (late(), overdue(&[]));
    assert_eq!(read(&mut net, HOME, &key), [Blob::from("old")]);
    for _ in 0..100 {
        net.delay += TICK * 12;
        net.run(TICK * 20);
    }
    net.set(SHIP, &key, b"new");
    net.run(seconds(5));
    assert_waits(&mut net, Mode::Strict, &[HOME], &key, seconds(3));
}

#[test]
fn a_key_that_two_ships_wrote_comes_at_once_after_one_has_moved() {
    let [key] = late();
    let mut net = overdue(std::slice::from_ref(&key));
    let second = net.add_cell();
    net.ships.push(second);
    fill(&mut net, second, "more", 100, 5000);
    net.write(second, &key, Change::Put(1, 0, "second".into()));
    net.connect(second, HOME);
    net.link(second, HOME).set_rate_limit(Some(1));
    net.run(seconds(60));
    leave_home(&mut net);
    attach(&mut net);
    net.run(seconds(2));
    let (payloads, took) = read_in(Mode::Merged, &mut net, NEW, &key);
    assert!(
        payloads.len() == 2 && payloads[0] == Blob::from("new") && took < seconds(2),
        "{payloads:?} after {took:?}"
    );
}

#[test]
fn a_ship_that_goes_dark_between_homes_or_after_is_forgotten() {
    for is_attached in [false, true] {
        let [key] = late();
        let mut net = overdue(std::slice::from_ref(&key));
        leave_home(&mut net);
        is_attached.then(|| attach(&mut net));
        net.run(seconds(40));
        [HOME, NEW].into_iter().for_each(|home| net.cut(SHIP, home));
        net.run(seconds(if is_attached { 6 } else { 25 }));
        for cell in [HOME, FAR, NEW] {
            assert_eq!(read_in(Mode::Merged, &mut net, cell, &key), (vec!["old".into()], Duration::ZERO));
        }
    }
}

#[test]
fn a_list_stays_right_when_its_span_leaves_the_link_and_comes_back() {
    let [key] = late();
    let mut net = ship_just_linked(Config::default(), |net| net.set(SHIP, &key, b"new"));
    net.run(seconds(3));
    // The ship sends the first pages before it hears that the span has left.
    net.congest(HOME, SHIP, seconds(25));
    sync(&mut net, &[(HOME, SHIP)], false);
    net.run(seconds(24));
    sync(&mut net, &[(HOME, SHIP)], true);
    net.run(seconds(15));
    assert_eq!(read(&mut net, HOME, &key), [Blob::from("new")]);
}

#[test]
fn an_answer_ends_when_another_home_brings_what_the_ship_had_removed() {
    // While the old home's goal is parked, its state comes before the ship's answer.
    [6, 30].into_iter().for_each(|time| read_past_a_removal(seconds(time)));
}

fn read_past_a_removal(first_read_after: Duration) {
    let ([key], mut net) = (late(), overdue(&[]));
    let put = |net: &mut Net, cell, unit| net.write(cell, &key, Change::Put(unit, 0, "for a while".into()));
    // The old home fetches a member, which the ship then removes.
    put(&mut net, SHIP, 1);
    net.run(seconds(6));
    assert_eq!(read(&mut net, HOME, &key).len(), 2);
    leave_home(&mut net);
    attach(&mut net);
    net.write(SHIP, &key, Change::Remove(1, 0));
    net.run(first_read_after);
    assert_eq!(read(&mut net, FAR, &key), [Blob::from("old")]);
    net.link(HOME, FAR).set_rate_limit(Some(1));
    fill(&mut net, HOME, "more", 100, 5000);
    net.run(seconds(1));
    put(&mut net, HOME, 2);
    net.run(seconds(6));
    assert_eq!(read(&mut net, FAR, &key), [Blob::from("old"), "for a while".into()]);
}

/// Each end of each link takes up the ship's moves in its own time.
#[test]
fn no_default_read_is_stale_however_the_ship_moves() {
    run_seeds(6, |seed| {
        let (random, keys): (_, [String; 200]) = (&mut StdRng::seed_from_u64(seed), late());
        let (mut net, homes) = (overdue(&keys), [HOME, FAR, NEW]);
        net.connect(SHIP, FAR);
        net.link(SHIP, FAR).set_rate_limit(Some(1000));
        sync(&mut net, &[(SHIP, FAR), (FAR, SHIP)], false);
        let (mut parent, mut heard_at) = (HOME, [Duration::ZERO; 3]);
        for key in &keys {
            let (home, time) = (*homes.choose(random).expect("there are some"), seconds(random.random_range(0..40)));
            match random.random_range(0..25) {
                0..3 => (parent, heard_at) = (home, homes.map(|_| net.now + seconds(random.random_range(0..30)))),
                3 => net.congest(SHIP, home, time),
                4 => net.congest(home, SHIP, time),
                5 => net.starve(home, time),
                _ => (),
            }
            for (home, heard_at) in homes.into_iter().zip(heard_at) {
                let ends = [(SHIP, home), (home, SHIP)];
                let is_heard = net.now >= heard_at;
                sync(&mut net, &ends[..if is_heard { 2 } else { 1 }], home == parent);
                // Pings keep an idle link from falling silent.
                for (from, to) in ends {
                    (!net.is_congested(from, to)).then(|| net.congest(from, to, 2 * TICK));
                }
            }
            net.run(seconds(1));
            for home in homes {
                if net.poll_read(home, key, Mode::Merged, (0, net.now)) == Poll::Ready(Freshness::Current) {
                    let shown = net.payloads(home, key);
                    assert_eq!(shown, [Blob::from("new")], "at cell {home} at {:?}", net.now);
                }
            }
        }
    });
}
