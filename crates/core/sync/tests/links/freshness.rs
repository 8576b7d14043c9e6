//! Seeded runs of backlogs over a tree of slow links. A read that is called current must show all that is overdue.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::Knowledge;
use cellmesh_sync::{AheadConfig, Freshness};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::costs::fill;
use crate::faults::run_seeds;
use crate::net::{Net, TICK};
use crate::oracle::Change;

/// Two homes, with two ships each.
const TREE: [(usize, usize); 5] = [(0, 1), (0, 2), (0, 3), (1, 4), (1, 5)];
const CELLS: usize = 6;
const LAG: Duration = Duration::from_secs(1);
/// Each of three hops may lag, and so may the answer.
const OVERDUE: Duration = Duration::from_secs(6);
/// What a link's first announcement takes to reach every cell.
const ANNOUNCED: Duration = Duration::from_millis(600);

fn some_key(random: &mut StdRng) -> String {
    let keys = if random.random() { 10 } else { 300 };
    format!("{}:{}", ["{east}", "key"][random.random_range(0..2)], random.random_range(0..keys))
}

fn write(net: &mut Net, random: &mut StdRng) {
    let (unit, cell) = (random.random_range(0..2), random.random_range(0..CELLS));
    let change = match random.random_range(0..10) {
        0 => Change::Clear,
        1..3 => Change::Remove(unit, 0),
        _ => Change::Put(unit, 0, vec![random.random(); 20].into()),
    };
    net.write(cell, &some_key(random), change);
}

fn all_known(net: &Net) -> Knowledge {
    let mut known = Knowledge::default();
    net.cells.iter().for_each(|cell| known.join(&cell.replica.published().knowledge));
    known
}

/// Returns how many reads were made, and how many of them were checked while a backlog was pending.
fn run(seed: u64, is_in_core: bool) -> (usize, usize) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut net = Net::new(0, *[1, 20_000, 1 << 20].choose(random).expect("there are three"));
    (net.config.long_backlog, net.config.is_in_core) = (LAG, is_in_core);
    let overlay_bytes_max = *[100_000, 1 << 20].choose(random).expect("there are two");
    let (recheck_after, relayed_for) = (LAG / 2, LAG / 2);
    net.ahead_config =
        AheadConfig { trusted_for: LAG, recheck_after, relayed_for, overlay_bytes_max, ..Default::default() };
    (0..CELLS).for_each(|_| _ = net.add_cell());
    (0..400).for_each(|_| write(&mut net, random));
    TREE.into_iter().for_each(|(left, right)| net.connect(left, right));
    net.catch_up();
    TREE[1..].iter().for_each(|(left, right)| net.cut(*left, *right));
    (0..200).for_each(|_| write(&mut net, random));
    for cell in 0..CELLS {
        let prefix = if random.random() { "{east}" } else { "bulk" };
        fill(&mut net, cell, &format!("{prefix}:{cell}"), random.random_range(0..150), 5000);
    }
    net.run(OVERDUE);
    (net.bytes_per_second, net.delay) = (100_000, TICK * random.random_range(1..10));
    let (mut history, mut linked_at) = (VecDeque::from([(Duration::ZERO, all_known(&net))]), net.now);
    let (mut reads, mut counts) = (Vec::new(), (0, 0));
    for _ in 0..1000 {
        let (left, right) = *TREE.choose(random).expect("there are links");
        match (net.ends.contains_key(&(left, right)), random.random_range(0..300)) {
            (true, 0) => net.cut(left, right),
            (false, 0..100) => net.connect(left, right),
            _ => (0..random.random_range(0..2)).for_each(|_| write(&mut net, random)),
        }
        linked_at = if net.ends.len() < 2 * TREE.len() { net.now } else { linked_at };
        net.run(6 * TICK);
        history.push_back((net.now, all_known(&net)));
        while history.get(1).is_some_and(|(at, _)| *at + OVERDUE <= net.now) {
            history.pop_front();
        }
        reads.extend([(); 3].map(|()| (random.random_range(0..CELLS), some_key(random))));
        reads.retain(|(cell, key)| {
            let cell = &net.cells[*cell];
            let poll = cell.ahead.poll_current(&[key.as_bytes()], Waker::noop(), net.clock());
            if poll == Poll::Ready(Freshness::Current) && net.now >= linked_at + ANNOUNCED {
                net.oracle.check_shows(cell, net.clock(), key, &history[0].1);
                counts.1 += usize::from(cell.ahead.is_active());
            }
            counts.0 += usize::from(poll.is_ready());
            poll.is_pending()
        });
    }
    TREE.iter().for_each(|&(left, right)| net.connect(left, right));
    net.catch_up();
    counts
}

#[test]
fn a_current_read_shows_all_that_is_overdue() {
    check_seeds(false);
}

#[test]
fn so_it_does_between_core_cells() {
    check_seeds(true);
}

fn check_seeds(is_in_core: bool) {
    let totals = Mutex::new((0, 0));
    run_seeds(20, |seed| {
        let (reads, checked) = run(seed, is_in_core);
        let mut totals = totals.lock().expect("nothing panics under it");
        *totals = (totals.0 + reads, totals.1 + checked);
    });
    let (reads, checked) = totals.into_inner().expect("nothing panics under it");
    assert!(checked > reads / 4, "only {checked} of {reads} reads were current while a backlog was pending");
}
