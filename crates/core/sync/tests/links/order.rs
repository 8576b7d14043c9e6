//! The order in which one cell's writes to one key show at another.

use std::time::Duration;

use crate::net::Net;
use crate::oversize::noise;
use crate::versions::Change;

/// Writes the members of a key with the last name first, and looks at the other cell all through their backlog.
fn follow_a_backlog(members: u32) {
    let mut net = Net::new(2, 1);
    net.bytes_per_second = 50_000;
    for member in (0..members).rev() {
        net.write(0, "manifest", Change::Put(member, 0, noise(member.into(), 40)[..].into()));
    }
    net.connect(0, 1);
    let has = |net: &Net, member: u32| {
        net.cells[1].replica.unit(b"manifest", &member.to_be_bytes()).expect("it is read").is_some()
    };
    while !has(&net, 0) {
        assert!(net.now < Duration::from_secs(600), "the last write never came");
        net.tick();
    }
    assert!((0..members).all(|member| has(&net, member)), "the last write shows without earlier ones");
}

#[test]
fn a_small_key_shows_no_write_without_the_earlier_ones() {
    follow_a_backlog(32);
}

/// See `journal/bugs/vcore-6-a-large-key-shows-writes-out-of-order.md`.
#[test]
#[should_panic(expected = "the last write shows without earlier ones")]
fn known_bug_a_large_key_shows_no_write_without_the_earlier_ones() {
    follow_a_backlog(2_000);
}
