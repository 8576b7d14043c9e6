//! Seeded runs of backlogs over a tree of slow links. A read that is called current must show all that is overdue.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode};
use cellmesh_crdt::Knowledge;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::costs::fill;
use crate::faults::run_seeds;
use crate::net::{Net, TICK};
use crate::versions::Change;

/// Two homes, with two ships each.
const TREE: [(usize, usize); 5] = [(0, 1), (0, 2), (0, 3), (1, 4), (1, 5)];
const CELLS: usize = 6;
const STRICT: Duration = Duration::from_secs(1);
const MERGED: Duration = Duration::from_secs(8);
/// A write crosses three links at most.
const BOUNDS: [(Mode, Duration); 2] = [(Mode::Strict, Duration::from_secs(3)), (Mode::Merged, MERGED)];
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
    net.config.is_in_core = is_in_core;
    let memory_bytes = *[100_000, 1 << 20].choose(random).expect("there are two");
    net.ahead_config =
        cellmesh_ahead::Config { merged: MERGED, strict: STRICT, silence: STRICT, memory_bytes, links_pack: false };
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
    net.run(MERGED);
    (net.bytes_per_second, net.delay) = (50_000, TICK * random.random_range(1..10));
    let (mut history, mut linked_at) = (VecDeque::from([(Duration::ZERO, all_known(&net))]), net.now);
    // A link that is back within a second does not start the time again.
    let (mut joined_at, mut cut_at) = (net.now, Some(Duration::ZERO));
    let (mut reads, mut counts) = (Vec::new(), (0, 0));
    for _ in 0..1000 {
        let (left, right) = *TREE.choose(random).expect("there are links");
        match (net.is_linked(left, right), random.random_range(0..300)) {
            (true, 0) => net.cut(left, right),
            (false, 0..100) => net.connect(left, right),
            _ => (0..random.random_range(0..2)).for_each(|_| write(&mut net, random)),
        }
        cut_at = (net.links().count() < 2 * TREE.len()).then(|| cut_at.unwrap_or(net.now));
        linked_at = cut_at.map_or(linked_at, |_| net.now);
        joined_at = cut_at.filter(|at| net.now >= *at + STRICT).map_or(joined_at, |_| net.now);
        net.run(6 * TICK);
        history.push_back((net.now, all_known(&net)));
        while history.get(1).is_some_and(|(at, _)| *at + 2 * MERGED <= net.now) {
            history.pop_front();
        }
        reads.extend([0, 1, 1].map(|mode| (random.random_range(0..CELLS), some_key(random), BOUNDS[mode], net.now)));
        reads.retain(|(cell, key, (mode, bound), since)| {
            let poll = net.poll_read(*cell, key, *mode, (0, *since));
            let is_promised =
                *since >= linked_at + ANNOUNCED && (*mode == Mode::Strict || *since >= joined_at + MERGED);
            let due = history.iter().rfind(|(at, _)| *at + *bound <= *since);
            if let Some((_, due)) = due.filter(|_| is_promised && poll == Poll::Ready(Freshness::Current)) {
                net.check_shows(*cell, key, due);
                counts.1 += usize::from(net.cells[*cell].ahead.is_active());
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
fn a_current_read_shows_all_that_is_overdue_between_core_cells() {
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
