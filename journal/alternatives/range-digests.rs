//! Three ways to find the difference between two sets of fingerprints: bytes and round trips for one chunk.
//! Copy it to `crates/sync/examples/` to run it.

#[allow(dead_code)]
#[path = "../src/sketch.rs"]
mod sketch;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use sketch::{Evidence, Summary};

const FANOUT: u32 = 16;
const ITEMS: usize = 65_536;
const TRIALS: usize = 20;

fn digest(set: &[u64]) -> u64 {
    set.iter().fold(0, |digest, fingerprint| digest ^ fingerprint)
}

/// Both sets are sorted and agree in their first `4 * depth` bits. Returns bytes and round trips.
fn range_digests(theirs: &[u64], mine: &[u64], depth: u32) -> (usize, u32) {
    if digest(theirs) == digest(mine) {
        return (0, 0);
    }
    if theirs.len() <= FANOUT as usize {
        return (2 + 8 * theirs.len(), 1);
    }
    let child = |set: &[u64], index: u64| {
        let before = |index| set.partition_point(|it| it << (4 * depth) >> 60 < index);
        set[before(index)..before(index + 1)].to_vec()
    };
    let children = (0..FANOUT.into()).map(|index| range_digests(&child(theirs, index), &child(mine, index), depth + 1));
    children.fold((2 + 8 * FANOUT as usize, 1), |(bytes, trips), child| (bytes + child.0, trips.max(child.1 + 1)))
}

fn rateless(theirs: &[u64], mine: &[u64]) -> (usize, u32) {
    let Summary { tallies, evidence: Evidence::Symbols(mut symbols) } = Summary::of(theirs, 1) else { unreachable!() };
    for trips in 0.. {
        match sketch::difference(mine, &symbols, &tallies).map_err(|need| Evidence::of(theirs, &need)) {
            Ok(_) => return (64 + 12 * symbols.len(), trips),
            Err(Evidence::Symbols(more)) => symbols.extend(more),
            Err(Evidence::List(list)) => return (64 + 12 * symbols.len() + 8 * list.len(), trips + 1),
        }
    }
    unreachable!()
}

fn main() {
    let mut random = StdRng::seed_from_u64(1);
    for differences in [0, 1, 10, 65, 650, 6500, 30_000] {
        let mut totals = [(0, 0); 2];
        for _ in 0..TRIALS {
            let mut mine: Vec<u64> = (0..ITEMS).map(|_| random.random()).collect();
            let mut theirs = mine[differences..].to_vec();
            mine.sort_unstable();
            theirs.sort_unstable();
            let (bytes, trips) = range_digests(&theirs, &mine, 0);
            for (total, cost) in totals.iter_mut().zip([(bytes + 8, trips), rateless(&theirs, &mine)]) {
                *total = (total.0 + cost.0, total.1 + cost.1);
            }
        }
        let [ranges, sketch] = totals.map(|(bytes, trips)| (bytes / TRIALS, f64::from(trips) / TRIALS as f64));
        println!("{differences}: list {}, range digests {ranges:?}, rateless {sketch:?}", 8 * (ITEMS - differences));
    }
}
