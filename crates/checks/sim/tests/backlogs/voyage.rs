//! Four depots, a bystander in the field, and a ship whose backlog takes minutes or never arrives. Each key that it has changed is 2 there, and 1 elsewhere.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode, Read};
use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change, Range, Status};
use cellmesh_replica::Access;
use cellmesh_sim::{Cell, Limits, SimLane, Timing, World};
use cellmesh_types::{Command, testing};
use itertools::Itertools;

pub const DEPOTS: usize = 4;
pub const BYSTANDER: usize = DEPOTS;
pub const SHIP: usize = DEPOTS + 1;
pub const TICK: Duration = Duration::from_millis(10);
const KEYS: usize = 300;
const BYTES_PER_SECOND: u64 = 30;
const FOR_EVER: Duration = Duration::from_hours(1);
const READ_TIME_MAX: Duration = Duration::from_millis(2700);
const LANES: &[SimLane] = &[SimLane::Control, SimLane::SyncControl, SimLane::Goals, SimLane::Fetch, SimLane::SyncBulk];

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn key(number: usize) -> String {
    format!("{{a}}{}", number % KEYS)
}

/// A connection that reads one key after another.
struct Reader {
    cell: usize,
    mode: Mode,
    key: String,
    since: Duration,
}

pub struct Voyage {
    pub sim: World,
    /// The reads that have given the ship's value.
    pub answered: usize,
    readers: Vec<Reader>,
    keys_read: usize,
    /// The ship's links so far.
    last_link: u64,
    held_lanes: &'static [SimLane],
    /// For how long an idle link is silent between two pings.
    pub ping_gap: Duration,
    /// A cell that neither sends nor reads, though its links have not ended.
    pub frozen: Option<usize>,
}

impl Voyage {
    /// The ship has been back for this long. Nothing of its ever arrives on the held lanes.
    pub fn new(copies: usize, held_lanes: &'static [SimLane], time: Duration) -> Self {
        let depots = (0..DEPOTS).map(|number| CellSpec::new(&format!("depot-{number}"), Tier::Core));
        let field = |name| CellSpec { holds: vec!["{a}".parse().unwrap()], ..CellSpec::new(name, Tier::Field) };
        let mut specs = depots.chain(["bystander", "ship"].map(field)).collect_vec();
        specs.iter_mut().for_each(|spec| spec.peer = Some(spec.name.to_string()));
        let limits =
            Limits { mesh: Some(Default::default()), delay_max: TICK, round_trip: 2 * TICK, ..Limits::default() };
        let mut sim = World::new(&specs, copies, limits, Timing::Ticks(TICK));
        sim.all().for_each(|cell| sim.start(cell));
        // Only reads fetch keys, so each read finds one that has yet to come.
        sim.cells.iter().for_each(|cell| cell.ahead.rest_until(FOR_EVER));
        sim.command(Change::Balance(false));
        let (answered, readers, keys_read, last_link, ping_gap, frozen) = Default::default();
        let mut new = Self { sim, answered, readers, keys_read, last_link, held_lanes, ping_gap, frozen };
        new.pass(seconds(15));
        new.write_all(BYSTANDER);
        new.pass(seconds(15));
        new.sim.block_only((0..SHIP).flat_map(|cell| [(cell, SHIP), (SHIP, cell)]).collect());
        new.pass(seconds(20));
        new.write_all(SHIP);
        // The links between depots are up already, and stay fast.
        (new.sim.limits.sync.batch_bytes_min, new.sim.limits.sync.batch_bytes_max) = (100, 200);
        new.sim.block_only(Default::default());
        new.pass(time);
        new
    }

    fn write_all(&mut self, cell: usize) {
        (0..KEYS).for_each(|number| _ = self.sim.read(cell, &format!("INCR {}", key(number))).unwrap());
    }

    /// From now on each cell but the ship reads in this mode, wherever it serves the key.
    pub fn read(&mut self, mode: Mode) {
        for cell in 0..SHIP {
            self.keys_read += 1;
            self.readers.push(Reader { cell, mode, key: key(self.keys_read), since: self.sim.now });
        }
    }

    /// The homes that this key's slot is to have, and the other depots.
    pub fn depots(&self, key: &str) -> (Vec<usize>, Vec<usize>) {
        let slot = self.sim.map.slot_at(Position::of(key.as_bytes()));
        (0..DEPOTS).partition(|depot| slot.homes.contains(&self.sim.cells[*depot].spec.name))
    }

    pub fn move_slot(&mut self, key: &str, from: usize, to: usize) {
        let [from, to] = [from, to].map(|depot| self.sim.cells[depot].spec.name.clone());
        self.sim.command(Change::Move { slot: self.sim.map.slot_at(Position::of(key.as_bytes())).id, from, to });
    }

    /// Delays one lane of a link, if the cells have one.
    pub fn delay(&mut self, (from, to): (usize, usize), lane: SimLane, time: Duration) {
        if self.sim.cells[to].ends.contains_key(&from) {
            self.sim.hold_back(from, to, &[lane], self.sim.now + time);
        }
    }

    /// Panics if a read gives an old value meanwhile.
    pub fn pass(&mut self, time: Duration) {
        let end = self.sim.now + time;
        while self.sim.now < end {
            self.follow_links();
            self.sim.tick(&[]);
            (0..self.readers.len()).for_each(|reader| self.poll_reader(reader));
        }
    }

    /// Lets the backlog cross at full speed. Within a minute all moves must have ended, and all links have caught up.
    pub fn end(&mut self) {
        self.last_link = u64::MAX;
        for cell in self.sim.cells[SHIP].ends.keys().copied().collect_vec() {
            self.sim.cells[SHIP].ends[&cell].link.set_rate_limit(None);
            self.sim.wake_link(SHIP, cell);
            self.held_lanes.iter().for_each(|lane| self.delay((SHIP, cell), *lane, Duration::ZERO));
        }
        let has_ended = |sim: &World| {
            let is_level = |cell: &Cell| cell.ends.values().all(|end| end.link.status(&cell.replica).caught_up);
            let is_settled = |range: &Range| range.members().iter().all(|member| member.status == Status::Active);
            sim.cells.iter().all(is_level) && sim.map.ranges().all(is_settled)
        };
        let end = self.sim.now + seconds(60);
        while !has_ended(&self.sim) {
            assert!(self.sim.now < end, "a move or a merge has not ended");
            self.pass(seconds(1));
        }
    }

    /// Stands in for pings, and slows the backlog on each new link of the ship's.
    fn follow_links(&mut self) {
        let (now, last_link) = (self.sim.now, self.last_link);
        for (cell, peer) in self.sim.links().filter(|(cell, peer)| self.sim.has_way(*peer, *cell)).collect_vec() {
            if self.frozen.is_some_and(|frozen| [cell, peer].contains(&frozen)) {
                self.sim.hold_back(peer, cell, LANES, now + FOR_EVER);
                continue;
            }
            // Whatever arrives is acknowledged.
            let acknowledged_at = self.sim.cells[peer].ends.get(&cell).map_or(Duration::ZERO, |end| end.heard_at);
            let end = self.sim.cells[cell].ends.get_mut(&peer).unwrap();
            end.heard_at = if now >= end.heard_at + self.ping_gap { now } else { end.heard_at.max(acknowledged_at) };
            if peer == SHIP && end.connection > last_link {
                self.last_link = self.last_link.max(end.connection);
                self.sim.cells[SHIP].ends.get(&cell).inspect(|end| end.link.set_rate_limit(Some(BYTES_PER_SECOND)));
                self.sim.hold_back(SHIP, cell, self.held_lanes, now + FOR_EVER);
            }
        }
    }

    fn poll_reader(&mut self, number: usize) {
        let Reader { cell, mode, ref key, since } = self.readers[number];
        let Some(waited) = self.sim.now.checked_sub(since).filter(|_| self.frozen != Some(cell)) else { return };
        let (process, now, keys) = (&self.sim.cells[cell], self.sim.clock(cell), [key.as_bytes()]);
        let read = Read { mode, since: now.uptime.saturating_sub(waited), reader: number as u64, waker: Waker::noop() };
        let is_current = process.view().serves(Position::of(keys[0]))
            && process.ahead.poll_current(&keys, read, now) == Poll::Ready(Freshness::Current);
        if is_current {
            let get = Command::find(b"GET").unwrap();
            let reply = process.ahead.execute(&keys, Access::Read, now, |it, _| get.run(&[b"GET", keys[0]], it));
            let (value, name) = (testing::show(&reply.unwrap().value), &process.spec.name);
            assert!(
                value == "2",
                "old value: {mode:?} read of {key} at {name} at {:?}, after {waited:?}",
                self.sim.now
            );
            self.answered += 1;
        }
        if is_current || waited >= READ_TIME_MAX {
            self.keys_read += 1;
            let pause = if is_current { 30 * TICK } else { Duration::ZERO };
            self.readers[number] = Reader { cell, mode, key: self::key(self.keys_read), since: self.sim.now + pause };
        }
    }
}
