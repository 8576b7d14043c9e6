//! A small range that is written over and over, on a link to a home that merges more slowly than its windows close.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Spans, Tier};
use cellmesh_sync::{Config, Pace};

use crate::costs::{NO_HISTORY, fill};
use crate::net::{Net, TICK, everything, tag};
use crate::oversize::noise;

const KEYS: usize = 1000;
const WRITES_PER_TICK: usize = 20;

#[derive(Clone, Copy, Debug)]
enum Company {
    None,
    /// Somebody waits for a write at all times.
    Waiters,
    /// Another range moves over the link.
    Move,
}

fn sync(net: &mut Net, spans: Spans) {
    net.link(0, 1).set_spans(spans.clone());
    net.link(1, 0).set_spans(spans);
}

/// Writes for 30 s. Returns the longest that a write took to show at the other home, and the longest that none showed.
fn lag_and_standstill(merges_every: Duration, company: Company) -> (Duration, Duration) {
    let mut net = Net::new(3, 16 << 20);
    (net.config, net.bytes_per_second) =
        (Config::between(Tier::Core, Tier::Core, Pace::among_core_cells(40)), 100_000_000);
    // All is a quarter of its true size.
    (net.config.batch_bytes_max, net.config.share_bytes_max) = (256 << 10, 12 << 20);
    fill(&mut net, 0, "{moving}", if matches!(company, Company::Move) { 4000 } else { 0 }, 1000);
    net.connect(0, 1);
    // The first home only passes the writes on, so it has no writers to hold.
    net.connect(2, 0);
    sync(&mut net, [tag("stock")].into());
    net.run(Duration::from_secs(1));
    net.merges_every.insert(1, merges_every);
    let (mut unseen, mut shown_at, mut worst) = (VecDeque::new(), net.now, (Duration::ZERO, Duration::ZERO));
    for tick in 0..6000_usize {
        for index in tick * WRITES_PER_TICK..(tick + 1) * WRITES_PER_TICK {
            net.set(2, &format!("{{stock}}:{}", index % KEYS), &noise(index as u64, 8));
        }
        net.set(2, "{stock}:time", &tick.to_be_bytes());
        unseen.push_back((tick, net.now));
        match company {
            Company::Waiters => net.link(0, 1).hurry(),
            Company::Move if tick == 2000 => sync(&mut net, [tag("stock"), tag("moving")].into()),
            _ => (),
        }
        net.tick();
        let unit = net.cells[1].replica.unit(b"{stock}:time", &[0; 4]).expect("the disk reads");
        let shown = unit.map(|unit| unit.parts[0].versions[0].full_payload());
        while unseen
            .pop_front_if(|(tick, _)| shown.as_ref().is_some_and(|it| it[..] >= tick.to_be_bytes()[..]))
            .is_some()
        {
            shown_at = net.now;
        }
        let lag = unseen.front().map_or(TICK, |(_, at)| net.now - *at);
        worst = (worst.0.max(lag), worst.1.max(net.now - shown_at));
    }
    net.merges_every.clear();
    sync(&mut net, everything());
    net.catch_up();
    worst
}

#[test]
fn a_home_that_cannot_merge_every_window_of_a_small_range_stays_seconds_behind() {
    for company in [Company::None, Company::Waiters, Company::Move] {
        let (lag, standstill) = lag_and_standstill(Duration::from_millis(500), company);
        println!("{company:?}: {lag:?}, {standstill:?}");
        assert!(lag < Duration::from_secs(10), "{company:?}: {lag:?}");
    }
}

#[test]
fn a_small_range_waits_for_nothing_while_the_other_home_keeps_up() {
    let (lag, _) = lag_and_standstill(TICK, Company::None);
    assert!(lag < Duration::from_millis(200), "{lag:?}");
}

/// Two homes that share a small range, and begin to sweep another of so many kilobytes.
fn beside_move(keys: usize) -> Net {
    let mut net = Net::new(2, NO_HISTORY);
    (net.config.is_in_core, net.bytes_per_second) = (true, 100_000);
    fill(&mut net, 0, "{moving}", keys, 1000);
    fill(&mut net, 0, "{stock}", 20, 100);
    net.connect(0, 1);
    sync(&mut net, [tag("stock")].into());
    net.catch_up();
    sync(&mut net, everything());
    net
}

/// The time until a write to the small range shows, once that must be swept too.
fn wait_behind_move(fall_behind: fn(&mut Net)) -> Duration {
    let mut net = beside_move(3000);
    net.run(Duration::from_secs(2));
    fall_behind(&mut net);
    let began = net.now;
    while net.cells[1].replica.unit(b"{stock}:last", &[0; 4]).expect("the disk reads").is_none() {
        net.tick();
    }
    let waited = net.now - began;
    println!("{waited:?}");
    net.catch_up();
    waited
}

fn outrun_history(net: &mut Net) {
    net.set(0, "{stock}:last", b"1");
    (0..20).for_each(|_| _ = fill(net, 0, "{stock}", 20, 100));
}

#[test]
fn a_small_range_that_drops_out_of_history_catches_up_ahead_of_a_move() {
    let waited = wait_behind_move(outrun_history);
    assert!(waited < Duration::from_secs(2), "{waited:?}");
}

#[test]
fn a_small_range_that_takes_a_way_round_catches_up_ahead_of_a_move() {
    let waited = wait_behind_move(|net| {
        sync(net, [tag("moving")].into());
        net.run(Duration::from_millis(100));
        outrun_history(net);
        sync(net, [tag("moving"), tag("stock")].into());
    });
    assert!(waited < Duration::from_secs(2), "{waited:?}");
}

#[test]
fn a_move_ends_though_another_range_falls_behind_again_and_again() {
    let mut net = beside_move(100);
    for _ in 0..300 {
        fill(&mut net, 0, "{stock}", 100, 1000);
        net.run(Duration::from_millis(100));
    }
    let has = |index| {
        net.cells[1].replica.unit(format!("{{moving}}:{index}").as_bytes(), &[0; 4]).expect("the disk reads").is_some()
    };
    assert!((0..100).all(has));
}
