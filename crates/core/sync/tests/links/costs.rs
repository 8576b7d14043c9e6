//! What crosses a link, in bytes and in simulated time.

use std::time::Duration;

use cellmesh_replica::{Config, JournalLimits};
use cellmesh_sync::Pace;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::net::{Net, tag};
use crate::versions::Change;

pub const NO_HISTORY: usize = 20_000;
pub const LONG_HISTORY: usize = 64 << 20;

/// Journals that keep only their share of the data, so that few removals make a sweep compare.
pub const SMALL_JOURNALS: JournalLimits = JournalLimits { bytes_min: 0, leaf_bytes_max: 256, pages_max: 3 };

/// Two cells with no history, and with journals that soon forget.
pub fn forgetful_pair() -> Net {
    Net::with(2, Config { history_bytes: NO_HISTORY, shards: 4, journal: SMALL_JOURNALS, ..Config::default() })
}

/// Writes values that do not compress, and returns their bytes.
pub fn fill(net: &mut Net, cell: usize, prefix: &str, keys: usize, value_bytes: usize) -> usize {
    let mut random = StdRng::seed_from_u64(net.cells[cell].replica.appended().0 << 8 | cell as u64);
    for index in 0..keys {
        net.set(cell, &format!("{prefix}:{index}"), &Vec::from_iter((0..value_bytes).map(|_| random.random::<u8>())));
    }
    keys * value_bytes
}

#[test]
fn a_backlog_keeps_a_long_slow_link_full() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = Net::new(2, history_bytes);
        fill(&mut net, 0, "old", 2000, 10);
        net.connect(0, 1);
        net.catch_up();
        net.cut(0, 1);
        let floor_bytes = fill(&mut net, 0, "new", 1500, 5000);
        (0..2000).step_by(7).for_each(|index| net.write(0, &format!("old:{index}"), Change::Clear));
        (net.delay, net.bytes_per_second, net.config.pace) = (Duration::from_millis(300), 250_000, Pace::FIELD);
        net.take_bytes();
        net.connect(0, 1);
        let took = net.catch_up();
        assert!(took < Duration::from_secs(33), "a floor of 30 s took {took:?}");
        assert!(net.take_bytes() < floor_bytes * 102 / 100);
    }
}

#[test]
fn a_sweep_costs_what_changed_and_not_what_is_held() {
    let mut net = Net::new(2, NO_HISTORY);
    fill(&mut net, 0, "key", 30_000, 8);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    let floor_bytes = fill(&mut net, 0, "key", 200, 100);
    (1000..1030).for_each(|index| net.write(0, &format!("key:{index}"), Change::Clear));
    net.take_bytes();
    net.connect(0, 1);
    net.catch_up();
    assert!(net.counters(0, 1).chunks_sent > 0);
    assert!(net.take_bytes() < floor_bytes + 30_000 / 4);
    assert!(net.cells[0].replica.swept_units() < 30_000 + 300, "more was read than the filling and the changes");
}

#[test]
fn a_comparison_is_not_bound_by_round_trips() {
    let mut net = forgetful_pair();
    (net.config.compared_items_max, net.config.share_bytes_min) = (1000, 16 << 10);
    fill(&mut net, 0, "key", 60_000, 1);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    (0..60_000).step_by(12).for_each(|index| net.write(0, &format!("key:{index}"), Change::Clear));
    net.delay = Duration::from_millis(300);
    net.connect(0, 1);
    let took = net.catch_up();
    assert!(net.cells[0].replica.swept_units() > 60_000 + 50_000);
    assert!(took < Duration::from_secs(15), "55 chunks, of which the first credit holds two, took {took:?}");
}

#[test]
fn a_hot_key_costs_bytes_for_each_window() {
    let bytes_with = |writes_per_tick: u64| {
        let mut net = Net::new(2, LONG_HISTORY);
        net.config.pace = Pace::FIELD;
        net.connect(0, 1);
        for tick in 0..400 {
            (0..writes_per_tick).for_each(|write| net.set(0, "hot", &(tick * 100 + write).to_le_bytes()));
            net.tick();
        }
        net.catch_up();
        net.take_bytes()
    };
    let (slow, fast) = (bytes_with(1), bytes_with(50));
    assert!(slow < 2000 && fast < slow * 11 / 10, "{slow} and {fast} bytes");
}

#[test]
fn a_link_that_is_up_takes_a_new_pace() {
    let mut net = Net::new(2, LONG_HISTORY);
    net.connect(0, 1);
    let [few, many] = [3, 40].map(|core_cells| {
        net.link(0, 1).set_pace(Pace::among_core_cells(core_cells));
        let before = net.counters(0, 1).tail_frames_sent;
        for tick in 0..400_u32 {
            net.set(0, "hot", &tick.to_le_bytes());
            net.tick();
        }
        net.counters(0, 1).tail_frames_sent - before
    });
    assert!(many * 2 < few, "{few} and {many} windows");
}

#[test]
fn nothing_is_echoed_and_chunks_stream_on() {
    let mut net = Net::new(3, LONG_HISTORY);
    let floor_bytes = fill(&mut net, 0, "key", 2000, 2000);
    net.connect(1, 2);
    net.connect(0, 1);
    let took = net.catch_up();
    assert!(took < Duration::from_millis(4600), "two hops of 4 s each took {took:?}");
    assert!(net.network.carried[&(1, 2)] < floor_bytes * 102 / 100);
    assert!(net.network.carried[&(1, 0)] + net.network.carried[&(2, 1)] < 2000);
}

#[test]
fn a_new_home_sends_nothing_that_the_peer_has() {
    let mut net = Net::new(3, LONG_HISTORY);
    fill(&mut net, 0, "key", 500, 2000);
    net.connect(0, 1);
    net.catch_up();
    net.cut(0, 1);
    net.set(0, "one more", b"value");
    net.connect(0, 2);
    net.catch_up();
    net.take_bytes();
    net.connect(1, 2);
    net.catch_up();
    assert!(net.take_bytes() < 1500);
}

#[test]
fn a_new_cell_is_sent_only_live_data() {
    let mut net = Net::new(2, LONG_HISTORY);
    fill(&mut net, 0, "key", 1000, 500);
    (1..1000).for_each(|index| net.write(0, &format!("key:{index}"), Change::Clear));
    net.connect(0, 1);
    net.catch_up();
    assert!(net.take_bytes() < 1000);
}

#[test]
fn a_change_to_one_member_ships_only_that_member() {
    let mut net = Net::new(2, LONG_HISTORY);
    (0..5000).for_each(|member| net.write(0, "set", Change::Put(member, 0, Default::default())));
    net.connect(0, 1);
    net.catch_up();
    net.take_bytes();
    net.write(0, "set", Change::Remove(77, 0));
    net.catch_up();
    net.write(0, "set", Change::Clear);
    net.catch_up();
    assert!(net.take_bytes() < 200);
}

#[test]
fn a_backlog_crosses_in_order_of_priority() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = Net::new(2, history_bytes);
        ["{low}", "{mid}", "{high}"].into_iter().for_each(|key| net.set(0, key, b"start"));
        net.connect(0, 1);
        net.catch_up();
        net.cut(0, 1);
        ["{low}", "{mid}", "{high}"].into_iter().for_each(|prefix| _ = fill(&mut net, 0, prefix, 500, 2000));
        net.connect(0, 1);
        net.link(0, 1).set_priorities(&[(tag("low"), -1), (tag("high"), 5)]);
        let mut arrived = Vec::new();
        while arrived.len() < 3 {
            net.tick();
            let [sent, got] = [0, 1].map(|cell| net.cells[cell].replica.published().knowledge);
            let done = |name: &&str| !arrived.contains(name) && got.covers_all(&sent.within(&tag(name)));
            arrived.extend(Vec::from_iter(["low", "mid", "high"].into_iter().filter(done)));
        }
        assert_eq!(arrived, ["high", "mid", "low"]);
    }
}

#[test]
fn a_run_of_small_items_lets_no_flood_of_photos_get_ahead_of_an_urgent_write() {
    let mut net = Net::new(2, NO_HISTORY);
    net.bytes_per_second = 100_000;
    (0..30_000).for_each(|index| net.set(0, &format!("{{counts}}:{index}"), &[0; 900]));
    fill(&mut net, 0, "{photos}", 300, 20_000);
    net.connect(0, 1);
    net.link(0, 1).set_priorities(&[(tag("photos"), -1), (tag("urgent"), 5)]);
    let mut took = Duration::ZERO;
    while net.now < Duration::from_secs(60) {
        let (began, key) = (net.now, format!("{{urgent}}{:?}", net.now));
        net.set(0, &key, b"now");
        while net.cells[1].replica.unit(key.as_bytes(), &[0; 4]).unwrap().is_none() {
            assert!(net.now < began + Duration::from_secs(120));
            net.tick();
        }
        took = took.max(net.now - began);
        net.run(Duration::from_millis(500));
    }
    assert!(took < Duration::from_secs(4), "{took:?}");
}

#[test]
fn priorities_hold_across_links_that_share_a_line() {
    let mut net = Net::new(3, NO_HISTORY);
    net.config.shares_line = true;
    for (home, name) in [(1, "low"), (2, "high")] {
        fill(&mut net, 0, &format!("{{{name}}}"), 1500, 2000);
        net.connect(0, home);
        [(0, home), (home, 0)].into_iter().for_each(|(from, to)| net.link(from, to).set_spans([tag(name)].into()));
        net.link(0, home).set_priorities(&[(tag("high"), 1)]);
    }
    net.run(Duration::from_millis(2500));
    // The low link gets out its first batches before the other has heard what its peer wants.
    assert!(
        net.network.carried[&(0, 1)] < 300_000 && net.network.carried[&(0, 2)] > 2_000_000,
        "{:?}",
        net.network.carried
    );
    net.catch_up();
}

#[test]
fn a_rate_limit_holds_and_the_time_left_is_told() {
    let mut net = Net::new(2, NO_HISTORY);
    fill(&mut net, 0, "key", 1000, 2000);
    net.connect(0, 1);
    net.link(0, 1).set_rate_limit(Some(100_000));
    net.run(Duration::from_secs(10));
    assert!((950_000..1_050_000).contains(&net.network.carried[&(0, 1)]));
    let left = net.cells[1].ends[&0].link.status(&net.cells[1].replica).incoming;
    assert!((900_000..1_200_000).contains(&left.bytes) && (9_000..12_000).contains(&left.milliseconds), "{left:?}");
}

/// The simulator also draws shares of one item, which no cell can have. See `journal/bugs/seeds-6-moves-that-never-end.md`.
#[test]
fn with_the_least_share_of_a_real_cell_a_long_stream_crosses_two_far_links_in_seconds() {
    for history_bytes in [NO_HISTORY, LONG_HISTORY] {
        let mut net = Net::new(3, history_bytes);
        (net.delay, net.config.share_bytes_max) = (Duration::from_millis(150), net.config.share_bytes_min);
        net.config.batch_bytes_max = net.config.batch_bytes_min;
        (0..2000).for_each(|entry| net.write(0, "stream", Change::Put(entry, 0, "entry".into())));
        net.connect(0, 1);
        net.connect(1, 2);
        let took = net.catch_up();
        assert!(took < Duration::from_secs(6) && net.payloads(2, "stream").len() == 2000, "{took:?}");
    }
}
