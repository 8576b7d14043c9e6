//! Spreads what only each cell can tell of itself: its disk, its stalled writes and its vote.
//!
//! Readings pass towards the core, where all cells keep one table. Any other peer hears only the cell's own. They go apart from
//! the board, since free space changes all the time and must not cost a look at that. A cell whose vitals stand still says nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::Map;
use cellmesh_replica::Replica;

use super::board::Board;
use super::line::Line;
use super::table::{Fact, Table};
use super::telling::{is_nearer_to_core, shares_news_with};
use super::{Message, Surroundings};
use crate::NotebookError;
use crate::notebook::{read, write};
use crate::wire::fleet::{Reading, Vitals};

const NOTE: &str = "mesh/vitals";

/// How often the driver should take a [`Checkup`].
pub const CHECKUP_PERIOD: Duration = Duration::from_secs(2);
/// News gathers for this long at each cell on its way.
const PASS_GAP: Duration = Duration::from_secs(1);
/// The least time between two readings that differ only in their figures.
const FIGURES_GAP: Duration = Duration::from_secs(15);
/// A piece may take this long on a line that works.
const STALL_MIN: Duration = Duration::from_secs(5);
/// A stall goes on through a shorter darkness, since a link that keeps breaking may be its cause.
const DARKNESS_MIN: Duration = Duration::from_secs(30);
/// Four links to the core, and three through its voters.
const PASSES_MAX: u64 = 7;
const _: () = assert!(CHECKUP_PERIOD.as_secs() + FIGURES_GAP.as_secs() + PASSES_MAX * PASS_GAP.as_secs() < 30);

/// The core hears of a change in free space of so many bytes, and any peer of one by this part of it.
const FREE_STEP_BYTES: u64 = 1 << 20;
const FREE_STEP_DIVISOR: u64 = 100;

/// What the driver finds when it looks at its cell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkup {
    /// Whether the disk takes clients' writes.
    pub is_writable: bool,
    /// What is free there, if that can be told.
    pub disk_free_bytes: Option<u64>,
    /// Whether the cell has unsent writes, of which no piece has arrived since the last checkup.
    pub is_stuck: bool,
    /// As in [`Vitals`].
    pub unserved: Vec<Position>,
    /// The same.
    pub electorate: Vec<Vec<CellId>>,
    /// The same.
    pub log_end: Option<[u64; 3]>,
}

impl Fact for Reading {
    fn join(&mut self, other: &Self) {
        if *other > *self {
            self.clone_from(other);
        }
    }
}

impl Vitals {
    /// Only the core's own table needs these, and a stolen cell could make up any number.
    fn forget_core_duties(&mut self) {
        (self.unserved, self.electorate, self.log_end) = Default::default();
    }

    /// Whether the two differ at most in their figures.
    fn is_like(&self, other: &Self) -> bool {
        let Self { disk_free_bytes, stalled_seconds, .. } = *self;
        (stalled_seconds > 0) == (other.stalled_seconds > 0)
            && *self == Self { disk_free_bytes, stalled_seconds, ..other.clone() }
    }

    /// Whether those are the same too, but for less free space than this step, and than a small part of it.
    fn is_near(&self, other: &Self, step_bytes: u64) -> bool {
        let [own, others] = [self, other].map(|it| it.disk_free_bytes.unwrap_or(0));
        self.is_like(other)
            && self.stalled_seconds == other.stalled_seconds
            && own.abs_diff(others) <= step_bytes.min(own / FREE_STEP_DIVISOR)
    }
}

/// What has been said on one link, but for the core's table.
#[derive(Default)]
struct Talk {
    has_table: bool,
    heard: BTreeMap<CellId, Reading>,
    told: BTreeMap<CellId, Reading>,
}

#[derive(Default)]
pub(super) struct Readings {
    table: Table<CellId, Reading>,
    talks: BTreeMap<CellId, Talk>,
    checkup: Option<Checkup>,
    /// This run's latest reading, and when it was taken.
    own: Option<(Reading, Duration)>,
    stuck_since: Option<Duration>,
    dark_since: Option<Duration>,
    has_news: bool,
    pass_at: Duration,
    /// When its own figures may next be worth a reading.
    figures_at: Option<Duration>,
    /// The vitals of the table, as of the last pass.
    pub shown: Arc<BTreeMap<CellId, Vitals>>,
}

impl Readings {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let mut readings = Self::default();
        let rows: Vec<_> = read(replica, NOTE)?.unwrap_or_default();
        rows.into_iter().for_each(|(cell, reading)| readings.table.learn(cell, reading, None));
        readings.show_news();
        Ok(readings)
    }

    /// A full disk is tried again with the board.
    pub fn save(&self, replica: &Replica) {
        if !self.shown.is_empty() {
            write(replica, NOTE, &self.table.to_vec()).ok();
        }
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.talks.remove(cell);
    }

    pub fn note_checkup(&mut self, checkup: Checkup, uptime: Duration) {
        self.stuck_since = checkup.is_stuck.then(|| self.stuck_since.unwrap_or(uptime));
        (self.checkup, self.has_news) = (Some(checkup), true);
    }

    /// The links or the map may have changed.
    pub fn note_look(&mut self) {
        self.has_news |= self.checkup.is_some();
    }

    /// What is not from the core's table is weighed at the next pass.
    pub fn hear(&mut self, from: &CellId, rows: Vec<(CellId, Reading)>, is_in_core: bool, map: Option<&Map>) {
        self.has_news = true;
        if is_in_core {
            return rows.into_iter().for_each(|(cell, reading)| self.table.learn(cell, reading, Some(from)));
        }
        let heard = &mut self.talks.entry(from.clone()).or_default().heard;
        for (cell, mut reading) in rows {
            reading.vitals.forget_core_duties();
            if cell == *from || map.is_some_and(|map| map.cell(&cell).is_some()) {
                heard.insert(cell, reading);
            }
        }
    }

    /// When there is next something to do.
    pub fn due_at(&self) -> Option<Duration> {
        if self.has_news { Some(self.pass_at) } else { self.figures_at.map(|at| at.max(self.pass_at)) }
    }

    /// Brings the table up to date, and returns all that the peers have yet to be told.
    pub fn pass_on(
        &mut self,
        lines: &BTreeMap<CellId, Line>,
        board: &Board,
        around: &Surroundings,
    ) -> Vec<(CellId, Message)> {
        (self.has_news, self.pass_at) = (false, around.now.uptime + PASS_GAP);
        self.take_own_reading(around);
        let behind = self.weigh_words(lines, around);
        let peers = around.peers.keys();
        let rows = Vec::from_iter(peers.map(|peer| (peer.clone(), self.rows_for(peer, &behind, board, around))));
        self.show_news();
        rows.into_iter()
            .filter(|(_, rows)| !rows.is_empty())
            .map(|(peer, rows)| (peer, Message::Vitals(rows)))
            .collect()
    }

    fn take_own_reading(&mut self, around: &Surroundings) {
        let (now, stalled) = (around.now.uptime, self.stalled_time(around));
        let Some(Checkup { is_writable, disk_free_bytes, unserved, electorate, log_end, .. }) = self.checkup.clone()
        else {
            return;
        };
        let vitals = Vitals {
            is_writable,
            disk_free_bytes,
            stalled_seconds: stalled.filter(|time| *time >= STALL_MIN).map_or(0, |time| time.as_secs()),
            is_disk_replaced: around.has_replaced_disk(),
            has_link_to_core: !around.own.is_core() && around.peers.values().any(|peer| peer.tier == Tier::Core),
            unserved,
            electorate,
            log_end,
        };
        self.figures_at = stalled.map(|_| now + STALL_MIN);
        match &self.own {
            Some((last, _)) if last.vitals.is_near(&vitals, FREE_STEP_BYTES) => {}
            Some((last, at)) if last.vitals.is_like(&vitals) && now < *at + FIGURES_GAP => {
                self.figures_at = self.figures_at.into_iter().chain([*at + FIGURES_GAP]).min();
            }
            last => {
                let first = (around.replica.actor().0 as u32, 0);
                let (run, number) = last.as_ref().map_or(first, |(last, _)| (last.run, last.number + 1));
                self.own = Some((Reading { run_count: 0, run, number, vitals }, now));
            }
        }
        self.own.iter().for_each(|(reading, _)| self.table.set_reading(around.own.name(), reading));
    }

    /// For how long the cell has been stuck, if it is heard.
    fn stalled_time(&mut self, around: &Surroundings) -> Option<Duration> {
        let now = around.now.uptime;
        // A ship at its quota, or without a home, is no way to the core for writes. It still tells of its neighbours.
        let has_link_to_core = |peer: &CellId| {
            self.talks.get(peer).and_then(|talk| talk.heard.get(peer)).is_some_and(|it| it.vitals.has_link_to_core)
        };
        if !around.peers.keys().any(|peer| is_nearer_to_core(peer, around) || has_link_to_core(peer)) {
            self.dark_since.get_or_insert(now);
            return None;
        }
        if let Some((dark_since, stuck_since)) = self.dark_since.take().zip(self.stuck_since) {
            let was_stuck_before = stuck_since < dark_since && now < dark_since + DARKNESS_MIN;
            self.stuck_since = Some(if was_stuck_before { stuck_since } else { now });
        }
        self.stuck_since.map(|since| now.saturating_sub(since))
    }

    /// Takes each peer's word for itself, and for the neighbours that reach the core through it. Returns the field cells
    /// that reach it through this one.
    fn weigh_words(&mut self, lines: &BTreeMap<CellId, Line>, around: &Surroundings) -> Vec<CellId> {
        let mut behind = Vec::new();
        for (peer, talk) in self.talks.iter().filter(|(peer, _)| around.peers.contains_key(*peer)) {
            let is_further = !is_nearer_to_core(peer, around);
            // What a cell says on a link of its own is later than what a neighbour has kept.
            let is_relayed = |cell: &CellId| {
                lines.get(peer).is_some_and(|line| line.relayed.contains(cell)) && !around.peers.contains_key(cell)
            };
            for (cell, reading) in talk.heard.iter().filter(|(cell, _)| *cell == peer || is_relayed(cell)) {
                if cell != around.own.name() {
                    self.table.set_reading(cell, reading);
                    behind.extend(is_further.then(|| cell.clone()));
                }
            }
        }
        behind
    }

    fn rows_for(
        &mut self,
        peer: &CellId,
        behind: &[CellId],
        board: &Board,
        around: &Surroundings,
    ) -> Vec<(CellId, Reading)> {
        let talk = self.talks.entry(peer.clone()).or_default();
        if around.own.is_core() && around.peers[peer].tier == Tier::Core {
            let is_used = shares_news_with(peer, board, around);
            return match std::mem::replace(&mut talk.has_table, is_used) {
                _ if !is_used => Vec::new(),
                true => self.table.news_for(peer),
                false => self.table.to_vec(),
            };
        }
        // Any message keeps a link open, so one that the cells are done with is told no mere figures.
        let link = &around.peers[peer];
        let is_in_use = match (around.own.spec.tier, link.tier) {
            (Tier::Field, Tier::Core) => around.dials.wants(peer),
            (Tier::Core, _) => !link.synced.is_empty() || (link.follows && around.map.ranges_of(peer).next().is_none()),
            (Tier::Field, Tier::Field) => true,
        };
        let (others, step_bytes) = if is_nearer_to_core(peer, around) { (behind, 0) } else { (&[][..], u64::MAX) };
        let mut rows = Vec::new();
        for (cell, reading) in others.iter().chain([around.own.name()]).filter_map(|it| Some((it, self.table.get(it)?)))
        {
            let mut reading = reading.clone();
            reading.vitals.forget_core_duties();
            let is_told = |told: &Reading| match is_in_use {
                true => told.run == reading.run && told.vitals.is_near(&reading.vitals, step_bytes),
                false => told.vitals.is_like(&reading.vitals),
            };
            if !talk.told.get(cell).is_some_and(is_told) {
                talk.told.insert(cell.clone(), reading.clone());
                rows.push((cell.clone(), reading));
            }
        }
        rows
    }

    fn show_news(&mut self) {
        if self.table.has_news() {
            let news = self.table.news().filter_map(|cell| Some((cell.clone(), self.table.get(cell)?.vitals.clone())));
            Arc::make_mut(&mut self.shown).extend(news);
            self.table.clear_news();
        }
    }
}

impl Table<CellId, Reading> {
    /// Takes a reading that has come from its cell, and not from another's table.
    fn set_reading(&mut self, cell: &CellId, reading: &Reading) {
        let run_count = match self.get(cell) {
            Some(known) if known.run == reading.run && known.number >= reading.number => return,
            Some(known) => known.run_count + u64::from(known.run != reading.run),
            None => 0,
        };
        self.learn(cell.clone(), Reading { run_count, ..reading.clone() }, None);
    }
}
