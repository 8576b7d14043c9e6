//! The order in which one cell's writes to one key show at another.

use std::time::Duration;

use cellmesh_replica::{Config, JournalLimits};

use crate::forgotten::{backfill, upgrade};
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
    let mut shown = 0;
    while shown == 0 {
        assert!(net.now < Duration::from_secs(600), "the key never came");
        net.run(Duration::from_millis(50));
        shown = net.payloads(1, "manifest").len();
    }
    assert_eq!(shown, members as usize, "a write shows without earlier ones");
}

#[test]
fn a_small_key_shows_no_write_without_the_earlier_ones() {
    follow_a_backlog(32);
}

#[test]
fn a_large_key_shows_no_write_without_the_earlier_ones() {
    follow_a_backlog(2_000);
}

/// One cell removes members from many keys of five, and then starts again. The other merges that in many frames.
fn sweep_small_keys(removed_count: u32, leaf_bytes_max: usize, restart: fn(&mut Net)) {
    let journal = JournalLimits { leaf_bytes_max, ..Config::default().journal };
    let mut net = Net::with(2, Config { history_bytes: 64 << 20, shards: 2, journal, ..Config::default() });
    net.config.compared_items_max = 509;
    let members = |count| (0..2_000).flat_map(move |key| (0..count).map(move |member| (format!("k{key}"), member)));
    members(5).for_each(|(key, member)| net.write(0, &key, Change::Put(member, 0, Default::default())));
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    members(removed_count).for_each(|(key, member)| net.write(0, &key, Change::Remove(member, 0)));
    restart(&mut net);
    let first = net.cells[1].replica.published().history.end;
    net.bytes_per_second = 20_000;
    net.connect(0, 1);
    net.catch_up();
    let records = net.cells[1].replica.history(first, usize::MAX).expect("history reaches back");
    let cuts = Vec::from_iter(records.iter().map(|it| &it.span.end).filter(|end| end.start_of_cut_key().is_some()));
    assert!(records.len() > 5 && cuts.is_empty(), "of {} frames, these end inside a key: {cuts:?}", records.len());
}

#[test]
fn a_sweep_of_many_removals_cuts_no_small_key() {
    for leaf_bytes_max in [256 << 10, 2 << 10] {
        sweep_small_keys(3, leaf_bytes_max, |net| {
            net.cells[0].replica.trim_log().expect("the store is flushed");
            net.restart(0, net.cells[0].disk.copy());
        });
    }
}

#[test]
fn a_sweep_that_must_compare_items_cuts_no_small_key() {
    [2, 5].into_iter().for_each(|removed_count| sweep_small_keys(removed_count, 256 << 10, |net| upgrade(net, 0)));
}

#[test]
fn a_sweep_that_compares_blocks_cuts_no_small_key() {
    sweep_small_keys(2, 256 << 10, |net| {
        for cell in [0, 1] {
            upgrade(net, cell);
            while backfill(net, cell) {}
        }
    });
}
