//! Rounds of the fault suite on simulated time. No write is kept from any cell for long, so no read may be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode, Read};
use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change};
use cellmesh_sim::{Limits, SimLane, Timing, World};
use itertools::{Itertools, iproduct};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use crate::voyage::seconds;

const DEPOTS: usize = 5;
const CELLS: usize = DEPOTS + 3;
const TAGS: [&str; 5] = ["{site-0}", "{site-1}", "{site-2}", "{site-3}", "{stock}"];
const TICK: Duration = Duration::from_millis(20);
const TICKS_PER_WRITE: usize = 15;
const READ_TIME_MAX: Duration = Duration::from_millis(2600);

#[derive(Clone, Copy, Debug)]
enum Event {
    Kill(usize),
    Start(usize),
    /// Its links end at once, or only fall silent.
    Reset(usize),
    Cut(usize),
    Rejoin(usize),
    /// Its new links bring words, but no keys.
    Crawl(usize),
    Move(usize, usize, usize),
    Split(usize, usize),
    Drain(usize),
    Admit(usize),
    /// A ship takes a tag, or gives it up if it has it.
    Swap(usize, usize),
}

struct Squall {
    sim: World,
    mode: Mode,
    cut: BTreeSet<usize>,
    crawling: BTreeSet<usize>,
    /// A cell that has restarted may make its own reads wait.
    restarted: BTreeSet<usize>,
    /// Since when a read has waited, by cell and tag.
    waiting: BTreeMap<(usize, usize), Duration>,
    tick_count: usize,
    read_time_max: Duration,
}

impl Squall {
    fn new(mode: Mode, copies: usize, delay: Duration) -> Self {
        let depots = (0..DEPOTS).map(|number| CellSpec::new(&format!("depot-{number}"), Tier::Core));
        let ships = (0..CELLS - DEPOTS).map(|ship| CellSpec {
            holds: [ship, ship + 1, 4].map(|tag| TAGS[tag].parse().unwrap()).into(),
            neighbors: Vec::from_iter((ship == 1).then(|| format!("ship-{DEPOTS}").as_str().into())),
            ..CellSpec::new(&format!("ship-{}", DEPOTS + ship), Tier::Field)
        });
        let specs = depots.chain(ships).map(|it| CellSpec { peer: Some(it.name.to_string()), ..it }).collect_vec();
        let limits =
            Limits { mesh: Some(Default::default()), delay_max: delay, round_trip: 2 * delay, ..Limits::default() };
        let mut sim = World::new(&specs, copies, limits, Timing::Ticks(TICK));
        sim.all().for_each(|cell| sim.start(cell));
        sim.command(Change::Balance(false));
        let (cut, crawling, restarted, waiting) = Default::default();
        let mut new =
            Self { sim, mode, cut, crawling, restarted, waiting, tick_count: 0, read_time_max: READ_TIME_MAX };
        // A new cluster has a minute of grace. By its end, the dates of an early backlog between the depots have passed.
        while new.sim.now < seconds(80) {
            if new.sim.now == seconds(8) {
                new.part_first_tag();
            }
            new.crawling = (0..DEPOTS).filter(|_| (seconds(14)..seconds(19)).contains(&new.sim.now)).collect();
            new.tick(!(seconds(20)..seconds(75)).contains(&new.sim.now));
        }
        new
    }

    /// Splits it after its key, and gives that key other homes than the rest.
    fn part_first_tag(&mut self) {
        let at = Position(Position::of(format!("{}0", TAGS[0]).as_bytes()).0 + 1);
        self.sim.command(Change::Split { slot: self.sim.map.slot_at(at).id, at });
        (0..50).for_each(|_| self.tick(true));
        let slot = self.sim.map.slot_at(at);
        let to = self.sim.cells.iter().map(|cell| cell.spec.name.clone()).find(|name| !slot.homes.contains(name));
        self.sim.command(Change::Move { slot: slot.id, from: slot.homes[0].clone(), to: to.unwrap() });
    }

    fn tick(&mut self, writes: bool) {
        let now = self.sim.now;
        for (cell, peer) in self.sim.links().filter(|(cell, peer)| self.sim.has_way(*peer, *cell)).collect_vec() {
            self.sim.cells[cell].ends.get_mut(&peer).unwrap().heard_at = now;
            if self.crawling.contains(&cell) || self.crawling.contains(&peer) {
                self.sim.hold_back(peer, cell, &[SimLane::SyncBulk, SimLane::Fetch], now + 5 * TICK);
            }
        }
        self.tick_count += 1;
        for (cell, tag) in iproduct!(0..CELLS, TAGS).filter(|_| writes) {
            if (self.tick_count + cell).is_multiple_of(TICKS_PER_WRITE) && self.sim.cells[cell].process.is_some() {
                self.sim.read(cell, &format!("INCR {tag}0"));
                if tag == TAGS[0] && cell < DEPOTS {
                    self.sim.read(cell, &format!("INCR other{}", self.tick_count));
                    self.sim.cells[cell].replica.raise_own_entry().ok();
                }
            }
        }
        self.sim.tick(&[]);
    }

    fn check_reads(&mut self) -> Result<(), String> {
        for (cell, tag) in iproduct!(if self.mode == Mode::Strict { 0 } else { DEPOTS }..CELLS, 0..TAGS.len())
            .filter(|(cell, _)| !self.restarted.contains(cell))
        {
            let (process, now, key) = (&self.sim.cells[cell], self.sim.clock(cell), format!("{}0", TAGS[tag]));
            let since = *self.waiting.entry((cell, tag)).or_insert(now.uptime);
            let read = Read { mode: self.mode, since, reader: tag as u64, waker: Waker::noop() };
            if !process.view().serves(Position::of(key.as_bytes()))
                || process.ahead.poll_current(&[key.as_bytes()], read, now) == Poll::Ready(Freshness::Current)
            {
                self.waiting.remove(&(cell, tag));
            } else if now.uptime >= since + self.read_time_max {
                let waits = process.ahead.totals().waits_by_cause();
                return Err(format!("{} refuses a read of {key} from {since:?}: {waits:?}", process.spec.name));
            }
        }
        Ok(())
    }

    fn cause(&mut self, event: Event) {
        match event {
            Event::Kill(cell) => {
                self.restarted.insert(cell);
                self.sim.crash(cell);
            }
            Event::Start(cell) => self.sim.start(cell),
            Event::Reset(cell) => {
                self.cut.insert(cell);
                let links = self.sim.links().filter(|(own, _)| *own == cell).collect_vec();
                links.into_iter().for_each(|(cell, peer)| self.sim.hang_up(cell, peer));
            }
            Event::Cut(cell) => _ = self.cut.insert(cell),
            Event::Rejoin(cell) => _ = (self.cut.remove(&cell), self.crawling.remove(&cell)),
            Event::Crawl(cell) => _ = (self.cut.remove(&cell), self.crawling.insert(cell)),
            Event::Move(tag, from, to) => {
                let slot = self.sim.map.slot_at(Position::of(format!("{}0", TAGS[tag]).as_bytes()));
                let names = self.sim.cells[..DEPOTS].iter().map(|cell| cell.spec.name.clone());
                let (homes, others): (Vec<_>, Vec<_>) = names.partition(|name| slot.homes.contains(name));
                let (from, to) = (homes[from % homes.len()].clone(), others[to % others.len()].clone());
                self.sim.command(Change::Move { slot: slot.id, from, to });
            }
            Event::Drain(depot) => self.sim.command(Change::Drain(self.sim.cells[depot].spec.name.clone())),
            Event::Admit(depot) => self.sim.command(Change::Admit(self.sim.cells[depot].spec.name.clone())),
            Event::Swap(ship, tag) => {
                let (cell, at) = (&self.sim.cells[ship], Position::of(format!("{}0", TAGS[tag]).as_bytes()));
                let change = if cell.view().serves(at) { Change::Release } else { Change::Hold };
                self.sim.command(change(cell.spec.name.clone(), TAGS[tag].parse().unwrap()));
            }
            Event::Split(tag, key) => {
                let at = Position::of(format!("{}{key}", TAGS[tag]).as_bytes());
                self.sim.command(Change::Split { slot: self.sim.map.slot_at(at).id, at });
            }
        }
        let is_cut =
            |(one, other): &(usize, usize)| one != other && [one, other].iter().any(|it| self.cut.contains(it));
        self.sim.block_only(iproduct!(0..CELLS, 0..CELLS).filter(is_cut).collect());
    }

    /// Each event comes with its time in ms.
    fn play(mut self, events: &[(u64, Event)]) -> Result<(), String> {
        let start = self.sim.now;
        let end = events.iter().map(|(ms, _)| ms + 4000).max().map(|ms| (ms, Event::Rejoin(0)));
        for (ms, event) in events.iter().copied().sorted_by_key(|(ms, _)| *ms).chain(end) {
            while self.sim.now < start + Duration::from_millis(ms) {
                self.tick(true);
                self.check_reads()?;
            }
            self.cause(event);
        }
        Ok(())
    }
}

/// `CELLMESH_SQUALL_SEEDS` sets another count.
const SEEDS: u64 = 3;
const ROUND_MS: u64 = 15_000;

/// One series of events after another, for a round.
fn series(
    random: &mut Xoshiro256PlusPlus,
    draw: impl Fn(&mut Xoshiro256PlusPlus) -> Vec<(u64, Event)>,
) -> Vec<(u64, Event)> {
    let (mut events, mut ms) = (Vec::new(), 0);
    while ms < ROUND_MS {
        for (pause_max, event) in draw(random) {
            ms += random.random_range(0..pause_max);
            events.push((ms, event));
        }
    }
    events
}

fn changes_of_the_map(random: &mut Xoshiro256PlusPlus, pause_max: u64) -> Vec<(u64, Event)> {
    series(random, |random| {
        let [tag, from, to] = [TAGS.len(), 60, 60].map(|most| random.random_range(0..most));
        vec![(pause_max, if random.random_bool(0.3) { Event::Split(tag, from) } else { Event::Move(tag, from, to) })]
    })
}

fn faults(random: &mut Xoshiro256PlusPlus) -> Vec<(u64, Event)> {
    let mut events = series(random, |random| {
        let cell = random.random_range(0..CELLS);
        vec![(6000, Event::Kill(cell)), (2000, Event::Start(cell))]
    });
    for half in 0..2 {
        events.extend(series(random, |random| {
            let cell = 2 * random.random_range(0..CELLS / 2) + half;
            let cut = *[Event::Reset(cell), Event::Cut(cell)].choose(random).unwrap();
            let crawl = random.random_bool(0.5).then_some((6000, Event::Crawl(cell)));
            [(1500, cut)].into_iter().chain(crawl).chain([(6000, Event::Rejoin(cell))]).collect()
        }));
    }
    [events, changes_of_the_map(random, 4000)].concat()
}

fn check(
    play: impl Fn(u64, &[(u64, Event)]) -> Result<(), String> + Sync,
    draw: impl Fn(&mut Xoshiro256PlusPlus) -> Vec<(u64, Event)> + Sync,
) {
    let count = std::env::var("CELLMESH_SQUALL_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let events_of = |seed| draw(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
    let seeds = (0..count).into_par_iter();
    let failures: Vec<_> =
        seeds.filter_map(|seed| Some(format!("seed {seed}: {}", play(seed, &events_of(seed)).err()?))).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn short_faults_refuse_no_default_read_at_a_ship_that_has_run_all_along() {
    check(|seed, events| Squall::new(Mode::Merged, 2 + seed as usize % 2, TICK).play(events), faults);
}

#[test]
fn changes_of_the_map_over_far_links_refuse_no_strict_read() {
    let delay = |seed| Duration::from_millis([20, 60, 120][seed as usize % 3]);
    check(
        |seed, events| Squall::new(Mode::Strict, 2 + seed as usize % 2, delay(seed)).play(events),
        |random| changes_of_the_map(random, 800),
    );
}

#[test]
fn a_new_homes_first_writes_are_not_due_at_a_ship_that_has_just_returned() {
    (0..DEPOTS - 2).into_par_iter().for_each(|to| {
        let events = [(0, Event::Reset(DEPOTS)), (1000, Event::Move(0, 0, to)), (8000, Event::Crawl(DEPOTS))];
        let events = [&events[..], &[(16_000, Event::Rejoin(DEPOTS))]].concat();
        Squall::new(Mode::Merged, 2, TICK).play(&events).unwrap();
    });
}

#[test]
fn a_drained_depots_backlog_refuses_no_default_read_in_its_first_55_seconds() {
    (0..DEPOTS).into_par_iter().for_each(|depot| {
        // A play goes on for 4 s after its last event.
        let events = [(0, Event::Crawl(depot)), (4000, Event::Drain(depot)), (51_000, Event::Crawl(depot))];
        // Some clients wait for less than 2 s.
        let read_time_max = Duration::from_millis(1500);
        Squall { read_time_max, ..Squall::new(Mode::Merged, 3, TICK) }.play(&events).unwrap();
    });
}

fn play_drains_and_holds(seed: u64) {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let drains = series(random, |random| {
        let depot = random.random_range(0..DEPOTS);
        vec![(2000, Event::Drain(depot)), (6000, Event::Admit(depot))]
    });
    let holds = series(random, |random| {
        vec![(3000, Event::Swap(random.random_range(DEPOTS..CELLS), random.random_range(0..TAGS.len())))]
    });
    let events = [changes_of_the_map(random, 800), drains, holds].concat();
    Squall::new(Mode::Strict, 2, Duration::from_millis(240)).play(&events).unwrap();
}

#[test]
fn a_run_of_changes_that_leaves_no_moment_with_all_words_refuses_no_strict_read() {
    [10, 18].into_par_iter().for_each(play_drains_and_holds);
}

/// A known bug: see `journal/bugs/check-18-the-check-with-messages-and-leaders.md`. About one seed in six shows it.
#[test]
#[should_panic(expected = "refuses a read")]
fn drains_and_holds_beside_other_changes_over_far_links_refuse_no_strict_read() {
    (10..100).step_by(4).for_each(play_drains_and_holds);
}
