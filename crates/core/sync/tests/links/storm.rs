//! A fleet in the shape of the storm: a tag that every ship holds, moves in the dark, a restart of all, a mass return and a
//! frozen depot, on a machine where every cell is slow and some are very late.

mod region;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::{Blob, Spans};
use cellmesh_sim::{SimLane, TaskKind};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::ahead::SHORT_HISTORY;
use crate::net::{LANES, Net, tag};
use crate::words::{answers_at_once, seconds, sync};

const DEPOTS: usize = 12;
const SHIPS: usize = 96;
const SHIPS_PER_REGION: usize = 6;
const DARK_SHIPS: usize = SHIPS / 4;
/// The first depots are the homes of the tag that all ships hold.
const STOCK_HOMES: usize = 7;
const STEP: Duration = Duration::from_millis(250);

struct Fleet {
    net: Net,
    random: StdRng,
    /// What each link syncs, by its cells in order.
    links: BTreeMap<(usize, usize), Spans>,
    /// How often each ship has changed homes, and the stock's homes their tree.
    moves: Vec<usize>,
    turns: usize,
    /// Whether the stock's homes all sync with each other, as they do when they trail.
    is_meshed: bool,
    /// The cells that have no links.
    away: Vec<usize>,
    frozen: Option<usize>,
    /// Until when each cell's bytes come without its words.
    late_until: Vec<Duration>,
    reads: usize,
    /// Each read that waited, with its time, its cell and the causes there so far.
    waits: Vec<String>,
}

fn ships() -> std::ops::Range<usize> {
    DEPOTS..DEPOTS + SHIPS
}

fn region_of(ship: usize) -> usize {
    (ship - DEPOTS) / SHIPS_PER_REGION
}

fn homes_of(region: usize) -> [usize; 3] {
    [0, 1, 2].map(|copy| (region + 4 * copy) % DEPOTS)
}

fn region_tag(region: usize) -> cellmesh_crdt::Span {
    tag(&format!("region-{region}"))
}

impl Fleet {
    fn new() -> Self {
        let mut net = Net::new(DEPOTS + SHIPS, SHORT_HISTORY);
        (net.ships, net.config.is_in_core) = (ships().collect(), true);
        net.config.pace = cellmesh_sync::Pace::FIELD;
        let (count, random) = (net.cells.len(), StdRng::seed_from_u64(1));
        let (links, turns, is_meshed, away, frozen, reads, waits) = Default::default();
        let (moves, late_until) = (vec![0; count], vec![Duration::ZERO; count]);
        let mut fleet = Self { net, random, links, moves, turns, is_meshed, away, frozen, late_until, reads, waits };
        fleet.net.all().for_each(|cell| fleet.take_ranges(cell));
        fleet.net.tick();
        fleet
    }

    fn take_ranges(&self, cell: usize) {
        let holds =
            |region: &usize| if cell < DEPOTS { homes_of(*region).contains(&cell) } else { *region == region_of(cell) };
        let regions = (0..SHIPS / SHIPS_PER_REGION).filter(holds).map(region_tag);
        let stock = (!(STOCK_HOMES..DEPOTS).contains(&cell)).then(|| tag("stock"));
        self.net.cells[cell].replica.set_accepted(regions.chain(stock).collect());
    }

    /// The links that a mesh would choose. A ship links to several homes of each range, and syncs it with one.
    fn plan(&self) -> BTreeMap<(usize, usize), Spans> {
        let is_here = |cell: &usize| !self.away.contains(cell);
        let mut links: BTreeMap<_, _> =
            (0..DEPOTS).filter(is_here).tuple_combinations().map(|pair| (pair, Spans::new())).collect();
        let mut join =
            |one: usize, other: usize, span| links.entry((one.min(other), one.max(other))).or_default().extend(span);
        let tree = (0..STOCK_HOMES).map(|home| (home + self.turns) % STOCK_HOMES).filter(is_here).collect_vec();
        for (parent, child) in (0..tree.len()).tuple_combinations() {
            join(tree[parent], tree[child], (self.is_meshed || parent == (child - 1) / 3).then(|| tag("stock")));
        }
        for ship in ships() {
            let (region, stock_homes) = (region_of(ship), [0, 1, 2].map(|next| (ship + next) % STOCK_HOMES));
            let first = homes_of(region).into_iter().find(is_here).expect("one depot at most is away");
            for home in homes_of(region).into_iter().filter(|home| is_here(home) && *home != first) {
                join(first, home, Some(region_tag(region)));
            }
            for (homes, span) in [(stock_homes, tag("stock")), (homes_of(region), region_tag(region))] {
                let homes = (0..3).map(|rank| homes[(rank + self.moves[ship]) % 3]).filter(is_here);
                for (rank, home) in homes.enumerate().filter(|_| is_here(&ship)) {
                    join(home, ship, (rank == 0).then(|| span.clone()));
                }
            }
        }
        links
    }

    fn relink(&mut self) {
        let plan = self.plan();
        self.links.keys().filter(|pair| !plan.contains_key(pair)).for_each(|(one, other)| self.net.cut(*one, *other));
        for (&(one, other), spans) in plan.iter().filter(|(pair, spans)| self.links.get(pair) != Some(spans)) {
            if !self.net.is_linked(one, other) {
                self.net.connect(one, other);
                self.net.hold_back(other, one, &LANES, self.late_until[other]);
            }
            sync(&mut self.net, (one, other), spans.clone());
        }
        self.links = plan;
    }

    fn restart(&mut self, cell: usize) {
        let disk = self.net.cells[cell].disk.clone();
        self.net.restart(cell, disk);
        self.links.retain(|(one, other), _| ![*one, *other].contains(&cell));
        self.take_ranges(cell);
    }

    /// Lets none of a cell's messages arrive for this long.
    fn hold_up(&mut self, cell: usize, time: Duration) {
        if self.late_until[cell] + seconds(10) < self.net.now {
            self.late_until[cell] = self.net.now + time;
            for peer in self.net.cells[cell].ends.keys().copied().collect_vec() {
                self.net.hold_back(cell, peer, &LANES, self.late_until[cell]);
            }
        }
    }

    /// Every message takes this long, and every cell gets a turn for its words only as often.
    fn slow_down(&mut self, time: Duration) {
        self.net.delay = time;
        self.net.tick();
        self.net.all().for_each(|cell| self.net.slow(cell, TaskKind::Ahead, Some(time)));
    }

    /// Runs for a second, in which each holder of the stock reads it, and a quarter of them write.
    fn run_second(&mut self) {
        self.relink();
        for _ in 0..4 {
            for (cell, peer) in self.net.links().filter(|(_, peer)| self.frozen != Some(*peer)).collect_vec() {
                let now = self.net.now;
                self.net.note_late_bytes(cell, peer, now < self.late_until[peer]);
                self.net.cells[cell].ends.entry(peer).and_modify(|end| end.heard_at = now);
            }
            self.net.run_for(STEP);
        }
        for cell in (0..STOCK_HOMES).chain(ships()).filter(|cell| self.frozen != Some(*cell)) {
            if self.random.random_ratio(1, 4) {
                self.net.set(cell, &format!("{{stock}}:{cell}"), b"1");
            }
            // A cell that has just started serves only once it has heard its peers.
            if self.net.clock(cell).uptime >= seconds(10) {
                self.reads += 1;
                if !answers_at_once(&self.net, cell, "{stock}:0", Mode::Merged) {
                    let causes = self.net.cells[cell].ahead.totals().waits_by_cause();
                    self.waits.push(format!("{:?} at cell {cell}: {causes:?}", self.net.now));
                }
            }
            self.net.follow_replica(cell);
        }
    }

    /// The same, while some cell becomes late by 10 to 20 s, ships change homes, and homes change the way that they sync.
    fn run_troubled_second(&mut self) {
        let (late, time) = (self.random.random_range(ships()), seconds(self.random.random_range(10..=20)));
        self.hold_up(late, time);
        let moved = self.random.random_range(ships());
        self.moves[moved] += 1;
        self.is_meshed ^= self.random.random_ratio(1, 8);
        self.turns += usize::from(self.random.random_ratio(1, 20));
        self.run_second();
    }

    fn word_count(&self) -> usize {
        self.net.network.messages_sent(&[SimLane::Goals])
    }
}

#[test]
fn a_mass_return_among_late_cells_holds_up_no_default_read_and_makes_no_more_words() {
    let mut fleet = Fleet::new();
    (0..20).for_each(|_| fleet.run_second());
    fleet.away = ships().take(DARK_SHIPS).collect();
    for ship in ships().step_by(4) {
        fleet.moves[ship..ship + 4].iter_mut().for_each(|count| *count += 1);
        fleet.run_second();
    }
    let dark_key = |ship: usize| format!("{{stock}}:dark:{ship}");
    ships().take(DARK_SHIPS).for_each(|ship| fleet.net.set(ship, &dark_key(ship), b"new"));
    fleet.net.all().for_each(|cell| fleet.restart(cell));
    fleet.slow_down(Duration::from_millis(600));
    (0..15).for_each(|_| fleet.run_second());

    let (words_before, merge_seconds) = (fleet.word_count(), 80);
    fleet.away.clear();
    for second in 0..merge_seconds {
        match second {
            10 => {
                fleet.frozen = Some(1);
                fleet.hold_up(1, seconds(10));
            }
            20 => {
                (fleet.frozen, fleet.away) = (None, vec![1]);
                fleet.restart(1);
            }
            23 => fleet.away.clear(),
            _ => (),
        }
        fleet.run_troubled_second();
    }
    for (cell, ship) in (0..STOCK_HOMES).chain(ships()).cartesian_product(ships().take(DARK_SHIPS)) {
        assert_eq!(fleet.net.payloads(cell, &dark_key(ship)), [Blob::from("new")], "at cell {cell}");
    }
    assert_eq!(fleet.waits.len(), 0, "of {} default reads, such as {:?}", fleet.reads, fleet.waits.last());
    let syncing_ends = 2 * fleet.links.values().filter(|spans| !spans.is_empty()).count();
    let words_each = (fleet.word_count() - words_before) as f64 / (syncing_ends * merge_seconds) as f64;
    assert!(words_each < 1.2, "each link carried {words_each:.1} words a second each way");
}
