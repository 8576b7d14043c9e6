//! One region of the storm in a long merge: six ships that have all changed the same keys, and go on reading and changing them.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode};
use cellmesh_crdt::Knowledge;
use cellmesh_replica::Access;
use cellmesh_sync::Pace;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::net::Net;
use crate::oversize::noise;
use crate::versions::Change;
use crate::words::seconds;

const HOME: usize = 0;
const SHIPS: std::ops::Range<usize> = 1..7;
const STEP: Duration = Duration::from_millis(60);
const LINE_BYTES_PER_SECOND: u64 = 250_000;
/// Frames get only this much, so that a small backlog lasts for minutes.
const FRAME_BYTES_PER_SECOND: u64 = 20_000;
const READ_DEADLINE: Duration = Duration::from_millis(2600);

/// The kinds of keys of the relief mix, each with its count and its share of a hundred requests.
const KINDS: [(&str, usize, usize); 3] = [("shipment", 100, 35), ("stock", 1000, 35), ("crew", 300, 30)];

#[derive(Clone, Copy, Debug, Default)]
struct Reads {
    count: usize,
    waited: usize,
    refused: usize,
}

struct Region {
    net: Net,
    random: StdRng,
    /// The reads that wait, by their connections: cell, key and when each came.
    waiting: BTreeMap<u64, (usize, String, Duration)>,
    connections: u64,
    /// At the home, and at the ships.
    reads: [Reads; 2],
    /// All that had been written by each second since the return.
    written: Vec<Knowledge>,
}

impl Region {
    fn returning(documents_each: usize) -> Self {
        let mut net = Net::new(SHIPS.end, 4 << 20);
        (net.ships, net.config.pace, net.bytes_per_second) = (SHIPS.collect(), Pace::FIELD, LINE_BYTES_PER_SECOND);
        let (waiting, connections, reads, written) = Default::default();
        let mut region = Self { net, random: StdRng::seed_from_u64(1), waiting, connections, reads, written };
        for (kind, count, _) in KINDS {
            (0..count).for_each(|index| region.change(HOME, &format!("{{region}}:{kind}:{index}"), true));
        }
        SHIPS.for_each(|ship| region.net.connect(ship, HOME));
        region.net.catch_up();
        for ship in SHIPS {
            region.net.cut(ship, HOME);
            (0..4000).for_each(|_| region.change_popular_key(ship));
            (0..documents_each).for_each(|_| region.add_document(ship));
        }
        region.net.run(seconds(20));
        region.net.delay = Duration::from_millis(300);
        for ship in SHIPS {
            region.net.connect(ship, HOME);
            for (from, to) in [(ship, HOME), (HOME, ship)] {
                region.net.link(from, to).set_rate_limit(Some(FRAME_BYTES_PER_SECOND));
            }
        }
        region
    }

    /// By zipf, as far as the keys of one kind go.
    fn popular_key(&mut self) -> String {
        let mut kinds = KINDS.iter().flat_map(|kind| std::iter::repeat_n(kind, kind.2));
        let (kind, count, _) = kinds.nth(self.random.random_range(0..100)).expect("the shares make a hundred");
        format!("{{region}}:{kind}:{}", (*count as f64 + 1.0).powf(self.random.random()) as usize - 1)
    }

    fn change(&mut self, cell: usize, key: &str, is_whole: bool) {
        let (unit, part, mut payload) = match key.split(':').nth(1) {
            Some("shipment") if is_whole => (0, 0, noise(self.random.random(), 770)),
            Some("shipment") => (0, self.random.random_range(1..10), noise(self.random.random(), 8)),
            Some("stock") => (0, cell as u8, noise(self.random.random(), 2)),
            _ => (self.random.random_range(0..64), 0, noise(self.random.random(), 2)),
        };
        (payload.len() > 100).then(|| payload.resize(5000, b' '));
        self.net.write(cell, key, Change::Put(unit, part, payload.into()));
    }

    fn change_popular_key(&mut self, cell: usize) {
        let (key, is_whole) = (self.popular_key(), self.random.random_ratio(1, 5));
        self.change(cell, &key, is_whole);
    }

    fn add_document(&mut self, cell: usize) {
        let key = format!("{{region}}:shipment:new-{}", self.random.random::<u32>());
        self.change(cell, &key, true);
    }

    fn read(&mut self, cell: usize) {
        let (key, reads) = (self.popular_key(), usize::from(cell != HOME));
        self.connections += 1;
        self.reads[reads].count += 1;
        if !self.is_answered(self.connections, (cell, &key, self.net.now)) {
            self.reads[reads].waited += 1;
            self.waiting.insert(self.connections, (cell, key, self.net.now));
        }
    }

    /// One answer in a hundred is held against all the writes that are a minute old.
    fn is_answered(&self, connection: u64, (cell, key, since): (usize, &str, Duration)) -> bool {
        if self.net.poll_read(cell, key, Mode::Merged, (connection, since)) != Poll::Ready(Freshness::Current) {
            return false;
        }
        let ahead = &self.net.cells[cell].ahead;
        ahead.execute(&[key.as_bytes()], Access::Read, self.net.clock(cell), |_, _| ()).expect("the key is served");
        let due = self.written.iter().nth_back(60 + (self.net.now - since).as_secs() as usize + 1);
        due.filter(|_| connection.is_multiple_of(100)).inspect(|due| self.net.check_shows(cell, key, due));
        true
    }

    /// A ship takes 33 requests a second to its region's keys, a fifth of them writes. The home takes 200 reads.
    fn step(&mut self) {
        for (connection, (cell, key, since)) in std::mem::take(&mut self.waiting) {
            if self.net.now >= since + READ_DEADLINE {
                self.reads[usize::from(cell != HOME)].refused += 1;
            } else if !self.is_answered(connection, (cell, &key, since)) {
                self.waiting.insert(connection, (cell, key, since));
            }
        }
        (0..12).for_each(|_| self.read(HOME));
        for ship in SHIPS.chain(SHIPS) {
            match self.random.random_range(0..50) {
                0 => self.add_document(ship),
                1..10 => self.change_popular_key(ship),
                _ => self.read(ship),
            }
        }
        self.net.run(STEP);
    }

    fn run_second(&mut self) {
        let known = Vec::from_iter(self.net.cells.iter().map(|cell| cell.replica.published().knowledge));
        self.written.push(Knowledge::joined(known.iter().map(|known| &**known)));
        let end = self.net.now + seconds(1);
        while self.net.now < end {
            self.step();
        }
        self.net.cells.iter().for_each(|cell| drop(cell.replica.write_back()));
    }
}

#[test]
fn hardly_a_read_waits_when_the_minute_ends_and_fetches_leave_the_line_to_the_merge() {
    let mut region = Region::returning(400);
    let received = |region: &Region| region.net.cells[SHIPS.start].ahead.totals().bytes_received;
    (0..50).for_each(|_| region.run_second());
    let (first_bytes, later_seconds) = (received(&region), 40);
    region.reads = Default::default();
    (0..later_seconds).for_each(|_| region.run_second());
    assert!(!region.net.cells[SHIPS.start].ends[&HOME].link.backlog_time().is_zero(), "the merge has ended");
    for reads in region.reads {
        assert!(reads.waited < reads.count / 200 && reads.refused == 0, "{reads:?}");
    }
    let later_bytes = received(&region) - first_bytes;
    assert!(first_bytes < 4 * LINE_BYTES_PER_SECOND, "{first_bytes} bytes at first");
    assert!(later_bytes < later_seconds * LINE_BYTES_PER_SECOND / 50, "{later_bytes} bytes later");
}

/// The reads that the ships refuse as the minute ends, if their home has time for only six tasks a second.
fn refusals_beside_a_starved_home(is_merging: bool) -> usize {
    let mut region = Region::returning(400);
    if !is_merging {
        for (from, to) in SHIPS.flat_map(|ship| [(ship, HOME), (HOME, ship)]) {
            region.net.link(from, to).set_rate_limit(None);
        }
        region.net.catch_up();
    }
    region.net.starve_tasks(HOME, seconds(3600), Duration::from_millis(160));
    (0..75).for_each(|_| region.run_second());
    region.reads[1].refused
}

/// A known bug: see `journal/bugs/storm-2-words-are-late-in-a-large-merge.md`.
#[test]
#[should_panic(expected = "the merge has reads refused")]
fn a_home_that_is_short_of_processor_time_has_no_more_reads_refused_in_a_merge_than_in_the_calm() {
    let [calm, merging] = [false, true].map(refusals_beside_a_starved_home);
    assert!(merging <= calm, "the merge has reads refused: {merging}, and {calm} in the calm");
}
