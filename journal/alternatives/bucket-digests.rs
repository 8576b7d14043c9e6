//! The design that lost in `../journals-of-changes.md`: a digest for each bucket of ring positions, kept up at
//! write-back, and reconciled with the rateless sketch.
//!
//! It runs on RocksDB, with rows like those of small keys under one hash tag, or like the members of one set. To run it,
//! make a crate with this as `main.rs`, with `rocksdb`, `serde`, `postcard` and `xxhash-rust`, and point the path below
//! at `crates/core/sync/src/sketch.rs`: `bucket-digests DIR HELD keys|members`.

#[allow(dead_code)]
#[path = "../../crates/core/sync/src/sketch.rs"]
mod sketch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rocksdb::{DB, Options, ReadOptions, WriteBatch, WriteOptions};
use sketch::{Evidence, Summary};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const BATCH_ROWS: usize = 40_000;
const ROWS_PER_BUCKET: usize = 256;
/// Digests are stored in pages, since a row for each would double the rows of a write-back.
const DIGESTS_PER_PAGE: usize = 512;

struct Cell {
    database: DB,
    is_set: bool,
    /// How many of a position's 24 bits a bucket leaves out.
    shift: u32,
    digests: Vec<u64>,
    /// The time and the stored bytes that the digests took.
    upkeep: (Duration, usize),
}

fn fingerprint(row: &[u8], dot: u64) -> u64 {
    xxh3_64_with_seed(row, dot)
}

impl Cell {
    fn open(path: &str, held: usize, is_set: bool) -> Self {
        let mut options = Options::default();
        options.create_if_missing(true);
        let buckets = (held / ROWS_PER_BUCKET).next_power_of_two();
        let database = DB::open(&options, path).unwrap();
        Self { database, is_set, shift: 24 - buckets.ilog2(), digests: vec![0; buckets], upkeep: Default::default() }
    }

    fn row(&self, index: usize) -> Vec<u8> {
        let name = format!("{{east}}:pallet:{index}");
        let position = if self.is_set { 7 } else { xxh3_64(name.as_bytes()) as u32 >> 8 };
        [&[1][..], &position.to_be_bytes(), name.as_bytes()].concat()
    }

    /// A set's members share a position and are stored by name, so their bucket can only be a hash of the name.
    fn bucket(&self, row: &[u8]) -> usize {
        let bits = if self.is_set { xxh3_64(row) as u32 >> 8 } else { u32::from_be_bytes(row[1..5].try_into().unwrap()) };
        (bits >> self.shift) as usize
    }

    /// Each change is a key's number with its old and new dot, or 0. The cache would know the old one for nothing.
    fn write_back(&mut self, changes: &[(usize, u64, u64)]) {
        let mut rows = Vec::from_iter(changes.iter().map(|&(index, old, new)| (self.row(index), old, new)));
        rows.sort();
        let mut batch = WriteBatch::default();
        for (row, _, new) in &rows {
            if *new == 0 { batch.delete(row) } else { batch.put(row, [new.to_le_bytes(); 3].concat()) }
        }
        let (started, mut pages) = (Instant::now(), BTreeSet::new());
        for (row, old, new) in &rows {
            let bucket = self.bucket(row);
            [old, new].into_iter().filter(|dot| **dot > 0).for_each(|dot| self.digests[bucket] ^= fingerprint(row, *dot));
            pages.insert(bucket / DIGESTS_PER_PAGE);
        }
        for page in pages {
            let digests = self.digests.chunks(DIGESTS_PER_PAGE).nth(page).unwrap();
            batch.put([&[5][..], &page.to_be_bytes()].concat(), Vec::from_iter(digests.iter().flat_map(|it| it.to_le_bytes())));
            self.upkeep.1 += 8 * digests.len();
        }
        self.upkeep.0 += started.elapsed();
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.database.write_opt(batch, &options).unwrap();
    }

    /// The fingerprints in these buckets, and how many rows were read for them.
    fn scan(&self, buckets: &BTreeSet<usize>) -> (Vec<u64>, usize) {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound([2]);
        let (mut rows, mut found, mut read) = (self.database.raw_iterator_opt(options), Vec::new(), 0);
        for &start in if self.is_set { &[0][..] } else { &Vec::from_iter(buckets.iter().copied()).leak()[..] } {
            rows.seek([&[1][..], &((start as u32) << self.shift).to_be_bytes()].concat());
            while let Some((row, value)) = rows.item().filter(|(row, _)| self.is_set || self.bucket(row) == start) {
                read += 1;
                if buckets.contains(&self.bucket(row)) {
                    found.push(fingerprint(row, u64::from_le_bytes(value[..8].try_into().unwrap())));
                }
                rows.next();
            }
        }
        (found, read)
    }

    fn named_digests(&self) -> BTreeMap<u64, usize> {
        self.digests.iter().zip(0..).map(|(digest, bucket)| (xxh3_64_with_seed(&digest.to_le_bytes(), bucket as u64), bucket)).collect()
    }
}

/// What only one side has. Adds the bytes and the round trips that it took.
fn reconcile(theirs: &[u64], mine: &[u64], cost: &mut (usize, usize)) -> Vec<u64> {
    let Summary { tallies, mut evidence } = Summary::of(theirs, 1);
    let mut symbols = Vec::new();
    loop {
        cost.0 += postcard::to_stdvec(&evidence).unwrap().len();
        match evidence {
            Evidence::Symbols(more) => symbols.extend(more),
            Evidence::List(list) => {
                let theirs = BTreeSet::from_iter(list.into_iter().map(u64::from_le_bytes));
                return theirs.symmetric_difference(&mine.iter().copied().collect()).copied().collect();
            }
        }
        match sketch::difference(mine, &symbols, &tallies) {
            Ok(difference) => return difference,
            Err(need) => (evidence, cost.1) = (Evidence::of(theirs, &need), cost.1 + 1),
        }
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let (held, is_set): (usize, bool) = (arguments[2].parse().unwrap(), arguments[3] == "members");
    let mut cells = ["ship", "home"].map(|name| Cell::open(&format!("{}/{name}", arguments[1]), held, is_set));
    let fill = Vec::from_iter((0..held).map(|index| (index, 0, index as u64 + 1)));
    for cell in &mut cells {
        fill.chunks(BATCH_ROWS).for_each(|changes| cell.write_back(changes));
        cell.database.compact_range::<&[u8], &[u8]>(None, None);
    }
    let (time, bytes) = cells[0].upkeep;
    println!("upkeep: {} ns and {:.1} bytes a write; {} bytes kept", time.as_nanos() / held as u128, bytes as f64 / held as f64, 8 * cells[0].digests.len());
    for (round, changed) in [if is_set { 100 } else { 1000 }, held / 200].into_iter().enumerate() {
        // Each end overwrites or removes keys of its own.
        let changes = |end: usize| {
            let indexes = (0..changed).map(|number| number * (held / changed) + end + 2 * round);
            Vec::from_iter(indexes.enumerate().map(|(number, index)| (index, index as u64 + 1, (number % 2 * (held + index)) as u64)))
        };
        (0..2).for_each(|end| cells[end].write_back(&changes(end)));
        let (started, mut cost) = (Instant::now(), (0, 0));
        let [theirs, mine] = cells.each_ref().map(Cell::named_digests);
        let differing = reconcile(&Vec::from_iter(theirs.keys().copied()), &Vec::from_iter(mine.keys().copied()), &mut cost);
        let buckets = BTreeSet::from_iter(differing.iter().filter_map(|digest| mine.get(digest).copied()));
        // The sender must hear which buckets differ before it can send anything of them.
        cost = (cost.0 + 2 * buckets.len(), cost.1 + 1);
        let [(theirs, read), (mine, _)] = cells.each_ref().map(|cell| cell.scan(&buckets));
        let versions = reconcile(&theirs, &mine, &mut cost).len();
        assert_eq!(versions, 3 * changed);
        println!(
            "{changed} at each end: {} of {} buckets differ, {read} rows read at each end, {} bytes beside the data, {} more round trips, {:.2} s of CPU",
            buckets.len(), cells[0].digests.len(), cost.0, cost.1, started.elapsed().as_secs_f64()
        );
        (0..2).for_each(|end| cells[1 - end].write_back(&changes(end)));
    }
}
