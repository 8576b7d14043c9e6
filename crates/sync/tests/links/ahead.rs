//! Reading ahead of a backlog that takes minutes, from a ship through its home to a third cell.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Position};
use cellmesh_sync::{Freshness, Pace};

use crate::costs::{NO_HISTORY, fill};
use crate::net::Net;
use crate::oracle::Change;

const SHIP: usize = 0;
const HOME: usize = 1;
const FAR: usize = 2;

/// Keys near the end of the ring, which a sweep reaches last.
fn late_keys() -> impl Iterator<Item = String> {
    (0..).map(|index| format!("late:{index}")).filter(|key| Position::of(key.as_bytes()).0 > u64::MAX / 8 * 7)
}

/// Three cells that share 40 late keys. The ship makes `changes` in the dark, behind 100 s of other data.
fn returning_ship(changes: impl FnOnce(&mut Net)) -> Net {
    let mut net = Net::new(3, NO_HISTORY);
    late_keys().take(40).for_each(|key| net.set(SHIP, &key, b"old"));
    net.connect(SHIP, HOME);
    net.connect(HOME, FAR);
    net.catch_up();
    net.cut(SHIP, HOME);
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    changes(&mut net);
    (net.delay, net.bytes_per_second, net.config.pace) = (Duration::from_millis(100), 50_000, Pace::FIELD);
    net.connect(SHIP, HOME);
    net.run(Duration::from_secs(3));
    net
}

/// Reads as a client does. Returns how fresh the answer is, its payloads, and how long it took.
fn read(net: &mut Net, cell: usize, key: &str) -> (Freshness, Vec<Blob>, Duration) {
    let started = net.now;
    loop {
        if let Poll::Ready(freshness) =
            net.cells[cell].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock())
        {
            return (freshness, net.oracle.read(&net.cells[cell], net.clock(), key), net.now - started);
        }
        net.tick();
    }
}

#[test]
fn changes_and_removals_show_two_hops_away_long_before_they_merge() {
    let [changed, removed, same] = late_keys().take(3).collect::<Vec<_>>().try_into().expect("there are three");
    let mut net = returning_ship(|net| {
        net.set(SHIP, &changed, b"new");
        net.write(SHIP, &removed, Change::Clear);
    });
    for (key, expected) in [(&changed, vec![Blob::from("new")]), (&removed, vec![]), (&same, vec!["old".into()])] {
        let (freshness, payloads, took) = read(&mut net, FAR, key);
        assert_eq!((freshness, payloads), (Freshness::Current, expected));
        assert!(took < Duration::from_millis(450), "two round trips of 200 ms took {took:?}");
        assert_eq!(read(&mut net, HOME, key).2, Duration::ZERO);
    }
    assert!(net.cells[FAR].replica.published().knowledge.iter().count() <= 3);
    assert!(net.catch_up() > Duration::from_secs(90));
    net.run(Duration::from_secs(10));
    assert!(net.cells.iter().all(|cell| !cell.ahead.is_active()));
}

#[test]
fn a_later_write_at_the_ship_shows_within_seconds() {
    let (key, mut net) = (late_keys().next().expect("there is one"), returning_ship(|_| ()));
    assert_eq!(read(&mut net, FAR, &key).1, [Blob::from("old")]);
    net.set(SHIP, &key, b"later");
    net.run(Duration::from_secs(6));
    assert_eq!(read(&mut net, FAR, &key).1, [Blob::from("later")]);
}

#[test]
fn a_write_replaces_what_its_cell_has_read_ahead() {
    let key = late_keys().next().expect("there is one");
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"from the ship"));
    assert_eq!(read(&mut net, HOME, &key).1, [Blob::from("from the ship")]);
    net.set(HOME, &key, b"from the home");
    net.catch_up();
    assert_eq!(read(&mut net, SHIP, &key).1, [Blob::from("from the home")]);
}

#[test]
fn a_key_that_the_link_cannot_bring_in_time_is_stale() {
    let key = late_keys().next().expect("there is one");
    let mut net = returning_ship(|net| net.set(SHIP, &key, &[7; 1_500_000]));
    for (cell, most) in [(FAR, Duration::from_millis(450)), (FAR, Duration::ZERO), (HOME, Duration::ZERO)] {
        let (freshness, payloads, took) = read(&mut net, cell, &key);
        assert_eq!((freshness, payloads), (Freshness::Stale, vec!["old".into()]));
        assert!(took <= most);
    }
}

#[test]
fn what_was_read_ahead_stays_when_the_ship_goes_dark_again() {
    let key = late_keys().next().expect("there is one");
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    read(&mut net, HOME, &key);
    net.cut(SHIP, HOME);
    net.run(Duration::from_secs(60));
    assert_eq!(read(&mut net, HOME, &key), (Freshness::Current, vec!["new".into()], Duration::ZERO));
}

#[test]
fn a_key_that_did_not_change_costs_few_bytes() {
    let mut net = returning_ship(|_| ());
    net.fetch_bytes = 0;
    for key in late_keys().take(40) {
        let _ = net.cells[HOME].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock());
    }
    net.run(Duration::from_millis(300));
    assert!(net.fetch_bytes < 40 * 40, "{} bytes", net.fetch_bytes);
}
