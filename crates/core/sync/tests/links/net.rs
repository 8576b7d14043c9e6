//! A few cells and the wires between them. A half is polled only when its last step asked for it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_ahead::{Config as AheadConfig, Freshness, Lane as AheadLane, Mode, Neighbor, Read, ReadAhead};
use cellmesh_crdt::{Actor, Border, CellId, Now, Position, RING, Span, Spans};
use cellmesh_replica::Replica;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sync::{Budget, Config, Counters, Half, Lane, Link, Path, Step};

use crate::oracle::{Change, Oracle};

pub const TICK: Duration = Duration::from_millis(5);

pub struct Cell {
    pub disk: MemoryDisk,
    pub replica: Arc<Replica>,
    pub ahead: Arc<ReadAhead>,
    fetch_messages: Vec<(u64, AheadLane, Bytes)>,
    /// Until then it is too short of CPU to read ahead, though its links still answer.
    pub starved_until: Duration,
    pub budget: Arc<Budget>,
}

/// One end of a link, and what it has sent that has not arrived.
pub struct End {
    pub id: u64,
    pub link: Link,
    /// What the sending and the receiving half wait for.
    waits: [Step; 2],
    history_seen: u64,
    /// Each lane's messages, with their times of arrival.
    lanes: [VecDeque<(Duration, Bytes)>; 2],
    ahead_lanes: [VecDeque<(Duration, Bytes)>; 2],
    /// Until then other traffic fills the wire, so that bytes arrive but no message does.
    pub congested_until: Duration,
    /// When the wire will have carried all the batches so far.
    pub free_at: Duration,
    /// The same for fetches, which overtake those.
    fetches_free_at: Duration,
    heard_at: Duration,
}

impl End {
    /// Delays all that is under way.
    pub fn hold_back(&mut self, time: Duration) {
        self.lanes.iter_mut().chain(&mut self.ahead_lanes).flatten().for_each(|(at, _)| *at += time);
    }

    /// The same for fetches and their answers alone.
    pub fn hold_back_fetches(&mut self, time: Duration) {
        self.ahead_lanes[AheadLane::Fetch as usize].iter_mut().for_each(|(at, _)| *at += time);
    }

    pub fn wake(&mut self) {
        self.waits.iter_mut().for_each(|wait| wait.again = Some(Duration::ZERO));
    }
}

pub struct Net {
    pub cells: Vec<Cell>,
    pub ends: BTreeMap<(usize, usize), End>,
    pub oracle: Oracle,
    pub now: Duration,
    pub config: Config,
    pub ahead_config: AheadConfig,
    /// The cells whose new links lead from the field to the core.
    pub ships: Vec<usize>,
    /// The cells that new links may spare receipts.
    pub holders: Vec<usize>,
    /// The cells whose receiving halves get a turn only this often.
    pub merges_every: BTreeMap<usize, Duration>,
    pub delay: Duration,
    pub bytes_per_second: u64,
    /// The bytes that have arrived, by sender and receiver.
    pub carried: BTreeMap<(usize, usize), usize>,
    pub fetch_bytes: usize,
    replica_config: cellmesh_replica::Config,
    /// Counts actors and links, to name them.
    names: u64,
}

pub fn everything() -> Spans {
    Spans::from_iter([RING.clone()])
}

pub fn tag(tag: &str) -> Span {
    Border::around(Position::of_tag(tag.as_bytes()))
}

impl Net {
    pub fn new(cells: usize, history_bytes: usize) -> Self {
        Self::with(cells, cellmesh_replica::Config { history_bytes, shards: 4, ..Default::default() })
    }

    pub fn with(cells: usize, replica_config: cellmesh_replica::Config) -> Self {
        let mut net = Self {
            cells: Vec::new(),
            ends: BTreeMap::new(),
            oracle: Oracle::default(),
            now: Duration::ZERO,
            config: Config::default(),
            ahead_config: AheadConfig::default(),
            ships: Vec::new(),
            holders: Vec::new(),
            merges_every: BTreeMap::new(),
            delay: 2 * TICK,
            bytes_per_second: 1_000_000,
            carried: BTreeMap::new(),
            fetch_bytes: 0,
            replica_config,
            names: 0,
        };
        net.cells = (0..cells).map(|_| net.open(MemoryDisk::default())).collect();
        net
    }

    fn open(&mut self, disk: MemoryDisk) -> Cell {
        self.names += 1;
        let replica = disk.open(self.replica_config.clone(), Actor(self.names)).expect("the disk opens");
        replica.set_served(vec![Position(0)..=Position(u64::MAX / 2), Position(u64::MAX / 2 + 1)..=Position(u64::MAX)]);
        replica.set_accepted(everything());
        let replica = Arc::new(replica);
        let ahead = ReadAhead::new(self.ahead_config, replica.clone());
        Cell {
            disk,
            replica,
            ahead,
            fetch_messages: Vec::new(),
            starved_until: Duration::ZERO,
            budget: Budget::new(64 << 20),
        }
    }

    pub fn add_cell(&mut self) -> usize {
        let cell = self.open(MemoryDisk::default());
        self.cells.push(cell);
        self.cells.len() - 1
    }

    /// Starts a cell again on this disk. Its links end.
    pub fn restart(&mut self, cell: usize, disk: MemoryDisk) {
        self.ends.retain(|(from, to), _| *from != cell && *to != cell);
        self.cells[cell] = self.open(disk);
    }

    pub fn connect(&mut self, left: usize, right: usize) {
        self.names += 1;
        for (from, to) in [(left, right), (right, left)] {
            let peer = CellId::from(format!("cell-{to}").as_str());
            let shares_line = self.config.shares_line || self.ships.contains(&from);
            let is_to_holder = self.holders.contains(&to) || self.ships.contains(&to);
            let is_in_core = self.config.is_in_core && !shares_line && !is_to_holder;
            let config = Config { shares_line, is_to_holder, is_in_core, ..self.config.clone() };
            let link = Link::new(&peer, config, &self.cells[from].budget);
            let (waits, lanes, ahead_lanes, congested_until) = Default::default();
            self.ends.insert(
                (from, to),
                End {
                    id: self.names,
                    link,
                    waits,
                    history_seen: 0,
                    lanes,
                    ahead_lanes,
                    congested_until,
                    free_at: self.now,
                    fetches_free_at: self.now,
                    heard_at: self.now,
                },
            );
            self.link(from, to).set_spans(everything());
        }
    }

    pub fn cut(&mut self, left: usize, right: usize) {
        self.ends.retain(|pair, _| *pair != (left, right) && *pair != (right, left));
    }

    /// One end of a link, to change it.
    pub fn link(&mut self, from: usize, to: usize) -> &Link {
        let end = self.ends.get_mut(&(from, to)).expect("the cells are linked");
        end.wake();
        &end.link
    }

    pub fn counters(&self, from: usize, to: usize) -> Counters {
        self.ends[&(from, to)].link.status(&self.cells[from].replica).counters
    }

    pub fn clock(&self) -> Now {
        Now { uptime: self.now, unix_ms: 1_800_000_000_000 + self.now.as_millis() as u64 }
    }

    /// Whether a read that came then may run now, for the connection with this number.
    pub fn poll_read(&self, cell: usize, key: &str, mode: Mode, (reader, since): (u64, Duration)) -> Poll<Freshness> {
        let read = Read { mode, since, reader, waker: Waker::noop() };
        self.cells[cell].ahead.poll_current(&[key.as_bytes()], read, self.clock())
    }

    /// Makes a saved write.
    pub fn write(&mut self, cell: usize, key: &str, change: Change) {
        self.oracle.write(&self.cells[cell], self.clock(), key, change);
    }

    pub fn set(&mut self, cell: usize, key: &str, value: &[u8]) {
        self.write(cell, key, Change::Put(0, 0, value.into()));
    }

    pub fn tick(&mut self) {
        self.now += TICK;
        self.cells.iter().for_each(|cell| drop(cell.replica.settle()));
        for (from, to) in Vec::from_iter(self.ends.keys().copied()) {
            self.deliver(from, to);
            [Half::Send, Half::Receive].into_iter().for_each(|half| self.poll(from, to, half));
        }
        for cell in 0..self.cells.len() {
            (self.now >= self.cells[cell].starved_until).then(|| self.poll_ahead(cell));
            self.deliver_ahead(cell);
        }
    }

    /// Fetches overtake batches, and take the time of their own bytes.
    fn poll_ahead(&mut self, cell: usize) {
        let (messages, clock) = (std::mem::take(&mut self.cells[cell].fetch_messages), self.clock());
        let own = (cell, 0)..(cell + 1, 0);
        let neighbors = self.ends.range(own.clone()).map(|(_, end)| {
            let queued_bytes =
                (end.fetches_free_at.saturating_sub(self.now).as_secs_f64() * self.bytes_per_second as f64) as usize;
            let path = Path { round_trip: 2 * self.delay, bytes_per_second: self.bytes_per_second, queued_bytes };
            Neighbor { id: end.id, link: &end.link, path, silence: self.now - end.heard_at }
        });
        let step = self.cells[cell].ahead.poll(messages, &Vec::from_iter(neighbors), Waker::noop(), clock);
        assert!(step.failures.is_empty(), "{:?}", step.failures);
        for (_, end) in self.ends.range_mut(own) {
            step.hurried.contains(&end.id).then(|| end.wake());
            for (_, lane, message) in step.messages.iter().filter(|(id, ..)| *id == end.id) {
                let sending = Duration::from_secs_f64(message.len() as f64 / self.bytes_per_second as f64);
                end.fetches_free_at = end.fetches_free_at.max(self.now) + sending;
                let leaves_at = if *lane == AheadLane::Goals { self.now + sending } else { end.fetches_free_at };
                end.ahead_lanes[*lane as usize].push_back((leaves_at + self.delay, message.clone()));
            }
        }
    }

    fn deliver_ahead(&mut self, from: usize) {
        let (is_starved, mut hearers) = (self.now < self.cells[from].starved_until, Vec::new());
        for ((_, to), end) in self.ends.range_mut((from, 0)..(from + 1, 0)) {
            let is_congested = self.now < end.congested_until;
            hearers.extend((is_starved || is_congested).then_some(*to));
            for lane in [AheadLane::Goals, AheadLane::Fetch].into_iter().filter(|_| !is_congested) {
                while let Some((_, message)) = end.ahead_lanes[lane as usize].pop_front_if(|(at, _)| *at <= self.now) {
                    self.fetch_bytes += message.len();
                    self.cells[*to].fetch_messages.push((end.id, lane, message));
                    hearers.push(*to);
                }
            }
        }
        hearers
            .into_iter()
            .for_each(|to| self.ends.get_mut(&(to, from)).expect("a link has two ends").heard_at = self.now);
    }

    fn deliver(&mut self, from: usize, to: usize) {
        let End { lanes, congested_until, .. } = self.ends.get_mut(&(from, to)).expect("it is listed");
        if self.now < *congested_until {
            return;
        }
        let arrived = |lane: &mut VecDeque<(Duration, Bytes)>| {
            Vec::from_iter(lane.drain(..lane.partition_point(|(at, _)| *at <= self.now)))
        };
        for (_, message) in Vec::from_iter(lanes.iter_mut().flat_map(arrived)) {
            *self.carried.entry((from, to)).or_default() += message.len();
            let end = self.ends.get_mut(&(to, from)).expect("a link has two ends");
            end.heard_at = self.now;
            let half = end.link.handle_message(&message).expect("the message is good");
            end.waits[half as usize].again = Some(Duration::ZERO);
        }
    }

    fn poll(&mut self, from: usize, to: usize, half: Half) {
        let (clock, replica, rate) = (self.clock(), &self.cells[from].replica, self.bytes_per_second as f64);
        let end = self.ends.get_mut(&(from, to)).expect("it is listed");
        let (wait, history) = (&end.waits[half as usize], replica.published().history.end);
        let due = wait.again.is_some_and(|again| again <= self.now)
            || (wait.on_history && history != end.history_seen)
            || wait.on_synced.is_some_and(|lsn| lsn <= replica.synced());
        let gap = self.merges_every.get(&from).filter(|_| half == Half::Receive);
        if !due || gap.is_some_and(|gap| !self.now.as_millis().is_multiple_of(gap.as_millis())) {
            return;
        }
        let queued_bytes = (end.free_at.saturating_sub(self.now).as_secs_f64() * rate) as usize;
        let path = Path { round_trip: 2 * self.delay, bytes_per_second: self.bytes_per_second, queued_bytes };
        let polled = end.link.poll_lightly(half, replica, path, clock).transpose().unwrap_or_else(|| match half {
            Half::Send => end.link.poll_send(replica, path, clock),
            Half::Receive => end.link.poll_receive(replica, clock),
        });
        if half == Half::Send {
            end.history_seen = history;
        }
        let mut step = polled.expect("the link goes on");
        for (lane, message) in step.messages.drain(..) {
            let mut leaves_at = self.now;
            if lane == Lane::Bulk {
                end.free_at = end.free_at.max(self.now) + Duration::from_secs_f64(message.len() as f64 / rate);
                leaves_at = end.free_at;
            }
            end.lanes[lane as usize].push_back((leaves_at + self.delay, message));
        }
        end.waits[half as usize] = step;
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.tick();
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.ends.iter().all(|((from, _), end)| end.link.status(&self.cells[*from].replica).caught_up)
    }

    /// Runs until every link has caught up, and checks every cell. Returns the time that it took.
    pub fn catch_up(&mut self) -> Duration {
        let started = self.now;
        while !self.is_caught_up() {
            assert!(self.now < started + Duration::from_secs(600), "the links never caught up");
            self.tick();
            // A cell's own entry rises over a range that is cut up only when the store is written.
            if (self.now - started).as_millis().is_multiple_of(5000) {
                self.cells.iter().for_each(|cell| drop(cell.replica.write_back()));
            }
        }
        self.check();
        self.now - started
    }

    pub fn check(&self) {
        self.cells.iter().for_each(|cell| self.oracle.check(&cell.replica));
    }

    /// The bytes carried since the last call, over all wires.
    pub fn take_bytes(&mut self) -> usize {
        std::mem::take(&mut self.carried).values().sum()
    }
}
