//! What the sweeps of an honest ship leave in its home's knowledge.

use std::time::Duration;

use crate::costs::{NO_HISTORY, fill};
use crate::net::Net;

const SHIP: usize = 0;
const HOME: usize = 1;

fn ship_with_quota(quota: u64) -> Net {
    let mut net = Net::new(2, NO_HISTORY);
    (net.ships, net.bytes_per_second, net.config.is_from_field) = (vec![SHIP], 50_000, true);
    net.cells[HOME].replica.set_knowledge_quotas(Box::new(move |_| Some(quota)));
    net
}

fn stretches(net: &Net) -> usize {
    net.cells[HOME].replica.published().knowledge.stretch_count()
}

/// The ship writes thrice what a contact carries. Returns the home's stretches after that.
fn make_short_contact(net: &mut Net, day: usize) -> usize {
    fill(net, SHIP, &format!("day{day}"), 90, 5000);
    net.connect(SHIP, HOME);
    net.run(Duration::from_secs(3));
    net.cut(SHIP, HOME);
    net.run(Duration::from_secs(1));
    stretches(net)
}

#[test]
fn a_sweep_of_more_frames_than_the_quota_is_not_put_off() {
    let mut net = ship_with_quota(50);
    fill(&mut net, SHIP, "bulk", 3000, 5000);
    let first = net.cells[HOME].replica.published().history.end;
    net.connect(SHIP, HOME);
    net.catch_up();
    let frames = net.cells[HOME].replica.published().history.end - first;
    assert!(frames > 100, "it took only {frames} frames");
    assert_eq!(net.counters(SHIP, HOME).frames_rejected, 0);
}

#[test]
fn a_ship_that_falls_ever_further_behind_leaves_few_stretches_for_each_contact_until_it_catches_up() {
    let mut net = ship_with_quota(100);
    for contact in 1..=40 {
        let count = make_short_contact(&mut net, contact);
        assert!(count <= 2 * contact, "{count} stretches after {contact} contacts");
    }
    let ships_own = net.cells[SHIP].replica.published().knowledge.stretch_count();
    assert!(stretches(&net) > 10 * ships_own);
    net.connect(SHIP, HOME);
    net.catch_up();
    assert_eq!(stretches(&net), ships_own);
}

/// A known bug: see `journal/bugs/U14-knowledge-grows-with-each-contact.md`.
#[test]
#[should_panic(expected = "the knowledge grows with each contact")]
fn a_ship_that_never_catches_up_leaves_a_bounded_count_of_stretches() {
    let mut net = ship_with_quota(1000);
    let counts = Vec::from_iter((1..=60).map(|day| make_short_contact(&mut net, day)));
    assert!(counts[59] < counts[29] * 5 / 4, "the knowledge grows with each contact: {counts:?}");
}
