//! Reading ahead of a backlog that takes minutes, from a ship through its home to a third cell.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Position, Spans};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, TokenId};
use cellmesh_sync::{AheadConfig, Freshness, Pace};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::costs::{NO_HISTORY, fill};
use crate::net::{End, Net, TICK, everything, tag};
use crate::oracle::Change;

const SHIP: usize = 0;
const HOME: usize = 1;
const FAR: usize = 2;

/// It holds a few seconds of a merge, and far less than the backlog.
const SHORT_HISTORY: usize = 500_000;

/// Keys near the end of the ring, which a sweep reaches last.
fn late_keys() -> impl Iterator<Item = String> {
    (0..).map(|index| format!("late:{index}")).filter(|key| Position::of(key.as_bytes()).0 > u64::MAX / 8 * 7)
}

fn late<const COUNT: usize>() -> [String; COUNT] {
    Vec::from_iter(late_keys().take(COUNT)).try_into().expect("there are enough")
}

fn returning_ship(changes: impl FnOnce(&mut Net)) -> Net {
    let mut net = ship_just_linked(AheadConfig::default(), changes);
    net.run(Duration::from_secs(3));
    net
}

/// Three cells that share 40 late keys. The ship makes `changes` in the dark, behind 100 s of other data.
fn ship_just_linked(config: AheadConfig, changes: impl FnOnce(&mut Net)) -> Net {
    let mut net = Net::new(3, SHORT_HISTORY);
    (net.ahead_config, net.ships) = (config, vec![SHIP]);
    (0..3).for_each(|cell| net.restart(cell, MemoryDisk::default()));
    late_keys().take(40).for_each(|key| net.set(SHIP, &key, b"old"));
    net.connect(SHIP, HOME);
    net.connect(HOME, FAR);
    net.catch_up();
    net.cut(SHIP, HOME);
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    changes(&mut net);
    (net.delay, net.bytes_per_second, net.config.pace) = (Duration::from_millis(100), 50_000, Pace::FIELD);
    net.connect(SHIP, HOME);
    net
}

/// Another field cell, whose home is the far cell.
fn add_camp(net: &mut Net) -> usize {
    let camp = net.add_cell();
    net.ships.push(camp);
    net.connect(camp, FAR);
    net.run(Duration::from_secs(5));
    camp
}

fn pieces(net: &Net, cell: usize) -> usize {
    net.cells[cell].replica.published().knowledge.iter().count()
}

fn wait_for_fetch(net: &mut Net, cell: usize, key: &str) -> Freshness {
    loop {
        match net.cells[cell].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock()) {
            Poll::Ready(freshness) => return freshness,
            Poll::Pending => net.tick(),
        }
    }
}

/// Reads as a client does. Returns how fresh the answer is, its payloads, and how long it took.
fn read(net: &mut Net, cell: usize, key: &str) -> (Freshness, Vec<Blob>, Duration) {
    let (started, freshness) = (net.now, wait_for_fetch(net, cell, key));
    (freshness, net.oracle.read(&net.cells[cell], net.clock(), key), net.now - started)
}

#[test]
fn changes_and_removals_show_two_hops_away_long_before_they_merge() {
    let [changed, removed, same] = late();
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
    assert!(pieces(&net, FAR) <= 3);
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

fn token(number: usize) -> TokenId {
    TokenId::new(&"ship".into(), None, &number.to_be_bytes())
}

/// Writes a key at the ship with each of these tokens, behind the backlog and its receipts.
fn write_with_tokens(net: &mut Net, key: &str, numbers: std::ops::Range<usize>) {
    for number in numbers {
        let written = net.cells[SHIP].replica.execute(&[key.as_bytes()], Access::Write, net.clock(), |keys, notes| {
            keys[0].put(b"", b"", 1, number.to_string().as_bytes().into());
            notes.put_receipt(token(number));
        });
        written.expect("the ship takes writes");
    }
}

#[test]
fn a_fetched_key_brings_its_own_receipts_or_is_stale() {
    let [fetched, unread, hot] = late();
    // The link needs 20 s for the hot key's receipts, and sends them first.
    let mut net = returning_ship(|net| {
        write_with_tokens(net, &hot, 10..50_000);
        write_with_tokens(net, &unread, 0..1);
        write_with_tokens(net, &fetched, 1..4);
    });
    let has_receipt = |net: &Net, cell: usize, key: &str, number| {
        net.cells[cell].replica.has_receipt(token(number), &[Position::of(key.as_bytes())]) == Ok(true)
    };
    assert!(!has_receipt(&net, HOME, &fetched, 1));
    assert_eq!(wait_for_fetch(&mut net, FAR, &fetched), Freshness::Current);
    for cell in [HOME, FAR] {
        assert!((1..4).all(|number| has_receipt(&net, cell, &fetched, number)));
        assert!(!has_receipt(&net, cell, &unread, 0));
    }
    assert_eq!(wait_for_fetch(&mut net, HOME, &hot), Freshness::Stale);
}

#[test]
fn a_key_that_the_link_cannot_bring_in_time_is_stale() {
    let key = late_keys().next().expect("there is one");
    let noise = Vec::from_iter(StdRng::seed_from_u64(1).random_iter::<u8>().take(600_000));
    let mut net = returning_ship(|net| net.set(SHIP, &key, &noise));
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
    net.run(Duration::from_secs(2));
    assert!(net.fetch_bytes < 40 * 40 + 1000 * 5 + 1000, "{} bytes, with a filter of 1,000 keys", net.fetch_bytes);
}

#[test]
fn a_filter_spares_just_the_keys_that_are_not_pending() {
    let keys: [String; 40] = late();
    let mut net = returning_ship(|net| {
        keys[1..5].iter().for_each(|key| net.set(SHIP, key, b"new"));
        keys[5..10].iter().for_each(|key| net.write(SHIP, key, Change::Clear));
        keys[10..15].iter().for_each(|key| net.set(HOME, key, b"the home's"));
    });
    read(&mut net, FAR, &keys[0]);
    net.run(Duration::from_secs(3));
    net.set(SHIP, &keys[15], b"later");
    net.write(SHIP, &keys[16], Change::Clear);
    net.run(Duration::from_secs(6));
    for (index, key) in keys.iter().enumerate() {
        let (is_pending, expected): (_, &[&str]) = match index {
            1..5 => (true, &["new"]),
            5..10 | 16 => (true, &[]),
            10..15 => (false, &["the home's"]),
            15 => (true, &["later"]),
            _ => (false, &["old"]),
        };
        let (freshness, payloads, took) = read(&mut net, FAR, key);
        assert_eq!((freshness, payloads), (Freshness::Current, expected.iter().map(|&it| it.into()).collect()));
        assert_eq!(!took.is_zero(), is_pending, "key {index} took {took:?}");
    }
    assert_eq!(read(&mut net, FAR, &late::<41>()[40]).2, Duration::ZERO);
}

#[test]
fn an_answer_holds_until_its_key_is_written_again() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    read(&mut net, FAR, &key);
    net.run(Duration::from_secs(30));
    assert_eq!(read(&mut net, FAR, &key), (Freshness::Current, vec!["new".into()], Duration::ZERO));
    net.set(SHIP, &key, b"newer");
    net.run(Duration::from_secs(6));
    assert_eq!(read(&mut net, FAR, &key).1, [Blob::from("newer")]);
}

#[test]
fn a_later_write_shows_though_history_was_too_short_to_mark_it() {
    let ([key], mut net) = (late(), Net::new(2, NO_HISTORY));
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    net.bytes_per_second = 50_000;
    net.connect(SHIP, HOME);
    net.run(Duration::from_secs(1));
    assert!(read(&mut net, HOME, &key).1.is_empty());
    net.run(Duration::from_secs(3));
    net.set(SHIP, &key, b"later");
    net.run(Duration::from_secs(6));
    assert_eq!(read(&mut net, HOME, &key).1, [Blob::from("later")]);
}

#[test]
fn a_second_ship_ends_earlier_answers_and_filters() {
    let [fetched, filtered] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &fetched, b"first"));
    read(&mut net, FAR, &fetched);
    net.run(Duration::from_secs(3));
    let second = net.add_cell();
    fill(&mut net, second, "more", 1000, 5000);
    [&fetched, &filtered].into_iter().for_each(|key| net.write(second, key, Change::Put(1, 0, "second".into())));
    net.connect(second, HOME);
    net.run(Duration::from_millis(600));
    assert_eq!(read(&mut net, FAR, &fetched).1, [Blob::from("first"), "second".into()]);
    assert_eq!(read(&mut net, FAR, &filtered).1, [Blob::from("old"), "second".into()]);
}

/// It may have waited behind others in its pipeline, which would otherwise each fetch anew, one after the other.
#[test]
fn a_read_does_not_wait_for_a_ship_that_returned_after_it_came() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"first"));
    let (camp, second) = (add_camp(&mut net), net.add_cell());
    fill(&mut net, second, "more", 1000, 5000);
    let came_at = net.now;
    read(&mut net, camp, &key);
    net.connect(second, HOME);
    net.run(Duration::from_millis(600));
    let poll = |since| net.cells[camp].ahead.poll_current_as_of(&[key.as_bytes()], since, Waker::noop(), net.clock());
    assert_eq!([poll(came_at), poll(net.now)], [Poll::Ready(Freshness::Current), Poll::Pending]);
}

#[test]
fn a_read_that_came_while_a_ship_had_no_link_waits_for_its_next() {
    for is_cut in [true, false] {
        let [key] = late();
        let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
        let camp = add_camp(&mut net);
        if is_cut {
            net.cut(SHIP, HOME)
        } else {
            net.link(SHIP, HOME).set_spans(Spans::new())
        }
        net.run(Duration::from_secs(1));
        let came_at = net.now;
        net.connect(SHIP, FAR);
        net.run(Duration::from_secs(2));
        for cell in [HOME, FAR, camp] {
            let poll = net.cells[cell].ahead.poll_current_as_of(&[key.as_bytes()], came_at, Waker::noop(), net.clock());
            assert!(poll.is_pending(), "{poll:?} at {cell}");
        }
    }
}

/// The home has the backlog long before the far cell does.
#[test]
fn reads_are_right_from_the_first_announcement_to_the_last_frame() {
    let mut net = ship_just_linked(AheadConfig::default(), |_| ());
    net.link(HOME, FAR).set_rate_limit(Some(30_000));
    net.run(Duration::from_millis(600));
    for key in (0..1000).map(|index| format!("bulk:{index}")) {
        let (freshness, payloads, _) = read(&mut net, FAR, &key);
        assert_eq!((freshness, payloads.len()), (Freshness::Current, 1), "{key} at {:?}", net.now);
    }
}

#[test]
fn a_pending_key_is_stale_while_its_link_flaps() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    net.cut(SHIP, HOME);
    net.run(Duration::from_secs(2));
    assert_eq!([HOME, FAR].map(|cell| read(&mut net, cell, &key).0), [Freshness::Stale; 2]);
    net.connect(SHIP, HOME);
    net.run(Duration::from_secs(3));
    assert_eq!(read(&mut net, FAR, &key).1, [Blob::from("new")]);
}

#[test]
fn reads_wait_while_a_ship_changes_homes() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    net.connect(SHIP, FAR);
    net.link(SHIP, FAR).set_spans(Spans::new());
    net.link(SHIP, HOME).set_spans(Spans::new());
    // Other links begin meanwhile, and say nothing of the ship.
    let other = net.add_cell();
    net.connect(other, HOME);
    net.run(Duration::from_secs(1));
    net.link(SHIP, FAR).set_spans(everything());
    let (freshness, payloads, took) = read(&mut net, HOME, &key);
    assert_eq!((freshness, payloads), (Freshness::Current, vec!["new".into()]));
    assert!(took < Duration::from_millis(1500), "it waited {took:?}");
}

#[test]
fn reads_are_stale_while_a_backlog_finds_no_home() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    net.link(SHIP, HOME).set_spans(Spans::new());
    for _ in 0..3 {
        net.run(Duration::from_secs(5));
        assert_eq!([HOME, FAR].map(|cell| read(&mut net, cell, &key).0), [Freshness::Stale; 2]);
    }
}

fn assert_current_for(net: &mut Net, cells: &[usize], key: &str, time: Duration) {
    let end = net.now + time;
    while net.now < end {
        for &cell in cells {
            let (freshness, payloads, _) = read(net, cell, key);
            assert_eq!((freshness, payloads), (Freshness::Current, vec!["new".into()]), "at {cell}, {:?}", net.now);
        }
        net.run(Duration::from_millis(50));
    }
}

#[test]
fn reads_wait_for_a_new_home_that_takes_seconds_to_dial() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    let camp = add_camp(&mut net);
    net.link(SHIP, HOME).set_spans(Spans::new());
    net.run(Duration::from_secs(1));
    for _ in 0..10 {
        for cell in [HOME, FAR, camp] {
            assert!(net.cells[cell].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock()).is_pending());
        }
        net.run(Duration::from_millis(500));
    }
    net.connect(SHIP, FAR);
    assert_current_for(&mut net, &[camp, HOME, FAR], &key, Duration::from_secs(25));
}

#[test]
fn no_read_is_stale_when_homes_change_just_as_a_ship_catches_up() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    net.link(HOME, FAR).set_spans(Spans::new());
    net.bytes_per_second = 100_000_000;
    net.run(Duration::from_secs(5));
    assert!(!net.cells[HOME].ahead.is_active(), "the ship has caught up");
    net.link(HOME, FAR).set_spans(everything());
    assert_current_for(&mut net, &[FAR, HOME], &key, Duration::from_secs(25));
}

/// It neither serves nor takes frames, so it never hears where the ship has gone.
#[test]
fn no_read_is_stale_beside_a_home_that_is_leaving() {
    let [key] = late();
    let mut net = ship_just_linked(AheadConfig::default(), |net| net.set(SHIP, &key, b"new"));
    net.link(HOME, FAR).set_rate_limit(Some(10_000));
    net.run(Duration::from_secs(10));
    net.cells[HOME].replica.set_served(Vec::new());
    net.cells[HOME].replica.set_accepted(Spans::new());
    net.ends.values_mut().for_each(End::wake);
    net.connect(SHIP, FAR);
    assert_current_for(&mut net, &[FAR], &key, Duration::from_secs(25));
}

#[test]
fn a_fetch_that_crosses_the_end_of_its_link_waits_for_the_next() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"new"));
    assert!(net.cells[HOME].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock()).is_pending());
    net.run(net.delay - TICK);
    net.link(SHIP, HOME).set_spans(Spans::new());
    net.connect(SHIP, FAR);
    assert_current_for(&mut net, &[HOME], &key, Duration::from_secs(1));
}

#[test]
fn a_relay_tells_of_a_ship_between_homes_before_it_answers() {
    // Whether it has only just made an announcement or not.
    for ticks in (0..50).step_by(2) {
        let [key] = late();
        let mut net = ship_just_linked(AheadConfig::default(), |net| net.set(SHIP, &key, b"new"));
        let asker = net.add_cell();
        net.connect(FAR, asker);
        net.run(Duration::from_secs(3) + TICK * ticks);
        assert!(net.cells[asker].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock()).is_pending());
        net.run(net.delay * 3 / 2);
        net.link(SHIP, HOME).set_spans(Spans::new());
        net.connect(SHIP, FAR);
        net.link(SHIP, FAR).set_spans(Spans::new());
        for _ in 0..200 {
            net.tick();
            let poll = net.cells[asker].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock());
            assert!(poll.is_pending(), "{poll:?} after {ticks} ticks");
        }
        net.link(SHIP, FAR).set_spans(everything());
        let (freshness, payloads, _) = read(&mut net, asker, &key);
        assert_eq!((freshness, payloads), (Freshness::Current, vec!["new".into()]));
    }
}

#[test]
fn no_read_waits_for_a_ship_that_the_map_no_longer_lists() {
    let ([key], mut net) = (late(), returning_ship(|_| ()));
    for cell in [HOME, FAR] {
        net.cells[cell].ahead.set_listings(|span| vec![("cell-0".into(), span.clone())]);
    }
    net.link(SHIP, HOME).set_spans(Spans::new());
    net.run(Duration::from_secs(10));
    assert_eq!(read(&mut net, FAR, &key).0, Freshness::Stale);
    [HOME, FAR].into_iter().for_each(|cell| net.cells[cell].ahead.set_listings(|_| Vec::new()));
    net.run(Duration::from_millis(500));
    assert_eq!(read(&mut net, FAR, &key), (Freshness::Current, vec!["old".into()], Duration::ZERO));
}

/// Homes that pair anew form a triangle for a moment, in which each hears of the ship from the other too.
#[test]
fn outdated_word_of_a_ship_does_not_end_the_wait_for_it() {
    let [key] = late();
    let mut net = ship_just_linked(AheadConfig::default(), |net| net.set(SHIP, &key, b"new"));
    let third = net.add_cell();
    [HOME, FAR].into_iter().for_each(|home| net.connect(home, third));
    net.run(Duration::from_secs(3));
    net.link(SHIP, HOME).set_spans(Spans::new());
    net.run(Duration::from_secs(4));
    for cell in [HOME, FAR, third] {
        let poll = net.cells[cell].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock());
        assert!(poll.is_pending(), "{poll:?} at {cell}");
    }
    net.cut(FAR, third);
    net.connect(SHIP, FAR);
    net.run(Duration::from_secs(6));
    assert_current_for(&mut net, &[HOME, FAR, third], &key, Duration::from_secs(1));
}

#[test]
fn no_read_waits_for_a_ship_that_has_gone_dark() {
    let ([key], mut net) = (late(), returning_ship(|_| ()));
    net.cut(SHIP, HOME);
    net.run(Duration::from_secs(7));
    assert_eq!(read(&mut net, FAR, &key), (Freshness::Current, vec!["old".into()], Duration::ZERO));
}

#[test]
fn no_read_waits_for_a_home_that_has_left() {
    let ([key], mut net) = (late(), Net::new(2, SHORT_HISTORY));
    fill(&mut net, 1, "bulk", 200, 5000);
    net.bytes_per_second = 50_000;
    net.connect(0, 1);
    net.run(Duration::from_secs(5));
    assert!(net.cells[0].ahead.is_active());
    net.link(1, 0).set_spans(Spans::new());
    net.run(Duration::from_secs(1));
    assert_eq!(read(&mut net, 0, &key), (Freshness::Current, vec![], Duration::ZERO));
}

#[test]
fn a_ship_that_has_reached_the_core_waits_for_word_of_its_spans() {
    let ([key], mut net) = (late(), Net::new(2, SHORT_HISTORY));
    net.set(HOME, &key, b"new");
    net.ships.push(SHIP);
    net.connect(SHIP, HOME);
    net.tick();
    assert_eq!(read(&mut net, SHIP, &key).1, [Blob::from("new")]);
}

#[test]
fn a_write_beside_what_was_fetched_merges_nothing() {
    let [key] = late();
    let mut net = returning_ship(|net| net.set(SHIP, &key, b"from the ship"));
    read(&mut net, HOME, &key);
    net.write(HOME, &key, Change::Put(1, 0, "beside".into()));
    assert!(pieces(&net, HOME) <= 3);
    assert_eq!(read(&mut net, HOME, &key).1, [Blob::from("from the ship"), "beside".into()]);
    net.catch_up();
}

#[test]
fn a_large_collection_with_a_small_change_is_fetched() {
    let ([key], mut net) = (late(), Net::new(2, NO_HISTORY));
    (0..25_000).for_each(|member| net.write(SHIP, &key, Change::Put(member, 0, Blob::default())));
    net.connect(SHIP, HOME);
    net.catch_up();
    net.cut(SHIP, HOME);
    fill(&mut net, SHIP, "bulk", 1000, 5000);
    net.write(SHIP, &key, Change::Remove(7, 0));
    net.bytes_per_second = 100_000;
    net.connect(SHIP, HOME);
    net.run(Duration::from_secs(1));
    let (freshness, payloads, _) = read(&mut net, HOME, &key);
    assert_eq!((freshness, payloads.len()), (Freshness::Current, 24_999));
}

/// The ship has 3,000 members in a key that all cells share, which is far more than an overlay takes.
fn ship_with_large_key(key: &str, changes: impl FnOnce(&mut Net)) -> Net {
    let mut net = ship_just_linked(AheadConfig { overlay_bytes_max: 200_000, ..AheadConfig::default() }, |net| {
        (0..3000).for_each(|member| net.write(HOME, key, Change::Put(member, 0, Blob::default())));
        changes(net);
    });
    net.run(Duration::from_secs(3));
    net
}

#[test]
fn a_key_that_is_too_large_for_the_overlay_goes_first() {
    let [key] = late();
    let mut net = ship_with_large_key(&key, |net| net.write(SHIP, &key, Change::Put(3000, 0, "new".into())));
    let (freshness, payloads, took) = read(&mut net, FAR, &key);
    assert_eq!((freshness, payloads.len()), (Freshness::Current, 3001));
    assert!(took < Duration::from_secs(5), "two queues of frames took {took:?}");
    net.run(Duration::from_secs(6));
    assert_eq!(read(&mut net, FAR, &key).2, Duration::ZERO);
    for member in 0..10 {
        net.write(SHIP, &key, Change::Remove(member, 0));
        net.run(Duration::from_secs(6));
        let (freshness, payloads, _) = read(&mut net, FAR, &key);
        assert_eq!((freshness, payloads.len()), (Freshness::Current, 3000 - member as usize));
    }
    assert!(!net.is_caught_up());
    net.catch_up();
}

#[test]
fn a_key_that_outgrows_the_overlay_only_once_it_is_merged_goes_first() {
    let [key] = late();
    let mut net = ship_just_linked(AheadConfig { overlay_bytes_max: 200_000, ..AheadConfig::default() }, |net| {
        for (member, cell) in (0..800).zip([SHIP, HOME].into_iter().cycle()) {
            net.write(cell, &key, Change::Put(member, 0, Blob::default()));
        }
        fill(net, HOME, "more", 1000, 5000);
    });
    net.run(Duration::from_secs(3));
    let (freshness, payloads, _) = read(&mut net, HOME, &key);
    assert_eq!((freshness, payloads.len()), (Freshness::Current, 800));
}

#[test]
fn a_large_key_that_takes_the_link_too_long_is_stale_at_once_after_one_wait() {
    let [key, other] = late();
    let mut noise = StdRng::seed_from_u64(1).random_iter::<u8>();
    let mut net = ship_with_large_key(&key, |net| {
        let mut put = |member| Change::Put(member, 0, Vec::from_iter(noise.by_ref().take(1000)).into());
        (3000..4500).for_each(|member| net.write(SHIP, &key, put(member)));
    });
    assert!(net.cells[HOME].ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock()).is_pending());
    net.run(Duration::from_secs(9));
    assert_eq!(read(&mut net, HOME, &late::<3>()[2]).0, Freshness::Current);
    assert_eq!(read(&mut net, HOME, &key).0, Freshness::Stale);
    loop {
        assert_eq!(read(&mut net, HOME, &other).0, Freshness::Current);
        let (freshness, payloads, took) = read(&mut net, HOME, &key);
        if freshness == Freshness::Current {
            assert_eq!(payloads.len(), 4500);
            break;
        }
        assert!(took < Duration::from_millis(450) && net.now < Duration::from_secs(60), "{took:?} at {:?}", net.now);
        net.run(Duration::from_secs(1));
    }
}

#[test]
fn a_span_goes_first_if_the_links_can_bring_it_in_time() {
    let mut net = returning_ship(|net| {
        net.set(SHIP, "{late}:0", b"new");
        fill(net, SHIP, "{large}", 300, 5000);
    });
    let walk = |net: &mut Net, name: &str| {
        let started = net.now;
        loop {
            match net.cells[FAR].ahead.poll_span(&tag(name), net.clock()) {
                Poll::Ready(freshness) => return (freshness, net.now - started),
                Poll::Pending => net.tick(),
            }
        }
    };
    assert!(net.oracle.read(&net.cells[FAR], net.clock(), "{late}:0").is_empty());
    assert_eq!(walk(&mut net, "late").0, Freshness::Current);
    assert_eq!(net.oracle.read(&net.cells[FAR], net.clock(), "{late}:0"), [Blob::from("new")]);
    let (freshness, took) = walk(&mut net, "large");
    assert!(freshness == Freshness::Stale && took < Duration::from_secs(1), "{freshness:?} after {took:?}");
    assert_eq!(walk(&mut net, "large"), (Freshness::Stale, Duration::ZERO));
}

/// Reads 600 new keys of 2 kB at the home, with memory for a quarter of them.
fn read_many_keys() -> (Net, [String; 600]) {
    let keys = late();
    let config = AheadConfig { overlay_bytes_max: 500_000, ..AheadConfig::default() };
    let mut net = ship_just_linked(config, |net| keys.iter().for_each(|key| net.set(SHIP, key, &[1; 2000])));
    net.run(Duration::from_secs(1));
    for some in keys.chunks(20) {
        let names = Vec::from_iter(some.iter().map(String::as_bytes));
        let _ = net.cells[HOME].ahead.poll_current(&names, Waker::noop(), net.clock());
        some.iter().for_each(|key| assert_eq!(read(&mut net, HOME, key).0, Freshness::Current));
    }
    (net, keys)
}

#[test]
fn more_keys_are_read_ahead_than_memory_holds() {
    let (mut net, keys) = read_many_keys();
    let notes = |net: &Net| net.cells[HOME].replica.notes(b"ahead/", &[], 1000).expect("the disk reads").len();
    assert!(keys.iter().all(|key| read(&mut net, HOME, key).1 == [Blob::from(&[1; 2000][..])]));
    assert!(notes(&net) > 400);
    net.catch_up();
    net.run(Duration::from_secs(2));
    assert_eq!(notes(&net), 0);

    let (mut net, _) = read_many_keys();
    net.restart(HOME, net.cells[HOME].disk.clone());
    net.run(Duration::from_secs(5));
    assert_eq!(notes(&net), 0);
}

#[test]
fn keys_that_writes_have_merged_cost_the_link_nothing_later() {
    let (mut net, keys) = read_many_keys();
    keys.iter().for_each(|key| net.set(HOME, key, b"replaced"));
    net.run(Duration::from_secs(10));
    net.take_bytes();
    net.run(Duration::from_secs(20));
    assert!(pieces(&net, HOME) > 1000 && net.carried[&(HOME, SHIP)] < 30_000, "{:?}", net.carried);
}

#[test]
fn answers_come_in_messages_that_the_overlay_has_room_for() {
    let keys: [String; 600] = late();
    let config = AheadConfig { overlay_bytes_max: 1_000_000, ..AheadConfig::default() };
    let mut net = ship_just_linked(config, |net| keys.iter().for_each(|key| net.set(SHIP, key, &[1; 2000])));
    net.run(Duration::from_secs(1));
    net.bytes_per_second = 500_000;
    let names = Vec::from_iter(keys.iter().map(String::as_bytes));
    let _ = net.cells[HOME].ahead.poll_current(&names, Waker::noop(), net.clock());
    let fetched = |net: &Net| net.cells[HOME].ahead.keys(Position(0)..=Position(u64::MAX), 1000).len();
    while fetched(&net) == 0 {
        net.tick();
    }
    assert!(fetched(&net) < 130, "{} keys came at once", fetched(&net));
    assert!(keys.iter().all(|key| read(&mut net, HOME, key).0 == Freshness::Current));
}

#[test]
fn replicas_agree_after_the_source_of_many_fetched_keys_is_lost() {
    let (mut net, keys) = read_many_keys();
    net.cut(SHIP, HOME);
    net.run(Duration::from_secs(30));
    for key in &keys {
        assert_eq!(read(&mut net, FAR, key).1, [Blob::from(&[1; 2000][..])]);
    }
    assert!(!net.cells[HOME].ahead.is_active());

    // Each of those keys has knowledge of its own now, which must not make later writes dear.
    net.take_bytes();
    net.set(HOME, &late::<601>()[600], b"later");
    net.cells[HOME].replica.write_back().expect("the store is written");
    net.run(Duration::from_secs(5));
    let bytes = net.take_bytes();
    assert!(net.is_caught_up() && bytes < 1000, "{bytes} bytes");
}
