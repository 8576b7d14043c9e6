//! A busy tag leaves a ship's line to the backlogs that fill it.

use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode};
use cellmesh_crdt::{Span, Spans};
use cellmesh_sync::{Pace, UNRATIONED_PRIORITY};

use crate::net::{Net, tag};
use crate::oversize::noise;

const BUSY_HOME: usize = 0;
const FAR_HOME: usize = 1;
const SHIP: usize = 2;
const STEP: Duration = Duration::from_millis(500);

/// The ship gets a busy and a quiet tag from one home, and has 80 s of a third to come from `backlog_home`.
fn returning_ship(backlog_home: usize) -> Net {
    let mut net = Net::new(3, 64 << 20);
    (net.config.pace, net.ships, net.bytes_per_second) = (Pace::FIELD, vec![SHIP], 20_000);
    (0..4000_u64).for_each(|key| net.set(backlog_home, &format!("{{region}}:{key}"), &noise(key, 400)));
    for home in [BUSY_HOME, FAR_HOME] {
        net.connect(home, SHIP);
        let tags = [("stock", BUSY_HOME), ("orders", BUSY_HOME), ("region", backlog_home)];
        let held = Spans::from_iter(tags.into_iter().filter(|it| it.1 == home).map(|(name, _)| tag(name)));
        [(home, SHIP), (SHIP, home)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans(held.clone()));
    }
    work(&mut net, 10);
    net
}

/// Returns how often the ship got more of the busy and of the quiet tag, in so many seconds.
fn work(net: &mut Net, seconds: u64) -> [usize; 2] {
    let known = |net: &Net, span: &Span| net.cells[SHIP].replica.published().knowledge.least(span);
    let (spans, mut counts) = ([tag("stock"), tag("orders")], [0; 2]);
    for _ in 0..2 * seconds {
        let (before, turn) = (spans.each_ref().map(|span| known(net, span)), net.now.as_millis() as u64);
        (0..60).for_each(|key| net.set(BUSY_HOME, &format!("{{stock}}:{key}"), &noise(turn << 8 | key, 120)));
        net.set(BUSY_HOME, "{orders}:last", &turn.to_be_bytes());
        net.run(STEP);
        (0..2).for_each(|index| counts[index] += usize::from(known(net, &spans[index]) != before[index]));
    }
    counts
}

fn has_backlog(net: &Net) -> bool {
    net.cells[SHIP].ends.values().any(|end| end.link.backlog_time() > Duration::from_secs(1))
}

#[test]
fn a_busy_tag_rests_while_any_link_brings_a_backlog_and_a_quiet_one_does_not() {
    for (backlog_home, quiet_windows_min) in [(FAR_HOME, 28), (BUSY_HOME, 8)] {
        let mut net = returning_ship(backlog_home);
        let [busy, quiet] = work(&mut net, 30);
        assert!((2..=5).contains(&busy) && quiet >= quiet_windows_min, "{busy} and {quiet} windows");
        while has_backlog(&net) {
            work(&mut net, 1);
        }
        work(&mut net, 2);
        assert!(work(&mut net, 10)[0] >= 9);
        net.catch_up();
    }
}

#[test]
fn a_tag_with_a_priority_never_rests() {
    let mut net = returning_ship(FAR_HOME);
    net.link(BUSY_HOME, SHIP).set_priorities(&[(tag("stock"), UNRATIONED_PRIORITY)]);
    assert!(work(&mut net, 10)[0] >= 9 && has_backlog(&net));
}

#[test]
fn a_resting_tag_leaves_at_once_when_somebody_waits() {
    let mut net = returning_ship(FAR_HOME);
    for _ in 0..4 {
        work(&mut net, 4);
        let awaited = net.cells[BUSY_HOME].replica.published().knowledge.least(&tag("stock"));
        net.link(BUSY_HOME, SHIP).hurry();
        net.run(3 * STEP);
        assert!(net.link(BUSY_HOME, SHIP).confirms(&tag("stock"), &awaited));
    }
}

#[test]
fn a_resting_tag_holds_up_no_default_read_and_a_strict_one_fetches_its_key() {
    let mut net = returning_ship(FAR_HOME);
    for _ in 0..55 {
        work(&mut net, 1);
        assert_eq!(net.poll_read(SHIP, "{stock}:1", Mode::Merged, (1, net.now)), Freshness::Current.into());
    }
    work(&mut net, 5);
    let since = net.now;
    assert!(net.poll_read(SHIP, "{stock}:2", Mode::Strict, (1, since)).is_pending());
    net.run(STEP);
    assert_eq!(net.poll_read(SHIP, "{stock}:2", Mode::Strict, (1, since)), Freshness::Current.into());
}
