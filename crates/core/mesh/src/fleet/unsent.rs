//! Writes that a cell is known to have saved, and that no home is known to have.
//!
//! A home that has waited for a cell's writes tells the other core cells their dots. Any home that gets them, by
//! whatever way, says that they have arrived. What is still missing when their disk is gone is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Packed, Spans, Vector};
use cellmesh_map::{Map, Member, Range, Version};
use serde::{Deserialize, Serialize};

use super::table::{Fact, Table};

/// A loss is listed for as long as a conflict is.
const LOSS_KEPT: Duration = Duration::from_secs(30 * 24 * 3600);

/// Far longer than news takes to spread. A cell that tells of these writes later still has a home settle them again.
const ARRIVED_KEPT: Duration = Duration::from_secs(600);

/// The most runs of one cell that are followed, since a stolen cell could make up any number.
const RUNS_MAX: usize = 256;

/// The awaited writes of one run of a cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    /// The version that announced the disk that has them.
    announced: Version,
    /// When some were last heard of, or arrived.
    changed_ms: u64,
    #[serde(with = "Packed")]
    saved: Knowledge,
    #[serde(with = "Packed")]
    arrived: Knowledge,
    /// When their disk was found to be gone, or to have gone back.
    pub lost_ms: Option<u64>,
}

impl Fact for Awaited {
    fn join(&mut self, other: &Self) {
        self.announced = self.announced.max(other.announced);
        self.changed_ms = self.changed_ms.max(other.changed_ms);
        self.saved.join(&other.saved);
        self.arrived.join(&other.arrived);
        self.lost_ms = self.lost_ms.into_iter().chain(other.lost_ms).min();
    }
}

impl Awaited {
    pub fn missing(&self) -> Spans {
        self.arrived.lacks(&self.saved)
    }

    pub fn has_arrived(&self) -> bool {
        self.arrived.covers_all(&self.saved)
    }

    /// The same, lost at this time.
    fn lost(&self, now_ms: u64) -> Self {
        Self { lost_ms: Some(now_ms), ..self.clone() }
    }
}

/// Whether the cell keeps the range as a home, and takes frames for it.
fn is_home(range: &Range, cell: &CellId) -> bool {
    range.member(cell).is_some_and(Member::is_staying_home)
}

/// A cell's own writes among what it knows, in the ranges that list it and that this home does not have them in.
///
/// A write raises its author's knowledge of the whole range, so the least that is known there says it all.
pub(super) fn own_writes_beyond(
    map: &Map,
    cell: &CellId,
    theirs: &Knowledge,
    home: (&CellId, &Knowledge),
) -> Knowledge {
    let (home, known) = home;
    let is_own = |dot: &Dot| dot.actor.is_of(cell);
    let gains = known.gains(theirs).filter(|(_, known, theirs)| theirs.beyond(known).any(|dot| is_own(&dot)));
    let gains: Spans = gains.map(|(span, ..)| span).collect();
    let shared = map.ranges_over(&gains).filter(|range| range.member(cell).is_some() && is_home(range, home));
    let beyond = |span| {
        let dots = Vector::from_iter(theirs.least(&span).beyond(&known.least(&span)).filter(is_own).take(RUNS_MAX));
        (span, dots)
    };
    Vec::from_iter(shared.map(Range::span).map(beyond)).into()
}

pub(super) type Unsent = Table<(CellId, Actor), Awaited>;

impl Unsent {
    pub fn of<'a>(&'a self, cell: &'a CellId) -> impl Iterator<Item = (Actor, &'a Awaited)> {
        let own = self.from((cell.clone(), Actor(0))).take_while(move |((author, _), _)| author == cell);
        own.map(|((_, actor), awaited)| (*actor, awaited))
    }

    pub fn is_waiting(&self) -> bool {
        self.iter().any(|(_, awaited)| !awaited.has_arrived())
    }

    /// Notes that the cell has these writes of its own, on the disk that this version announced.
    pub fn note_saved(&mut self, cell: &CellId, announced: Version, writes: &Knowledge, now_ms: u64) {
        let mut by_run: BTreeMap<Actor, Knowledge> = BTreeMap::new();
        for (span, vector) in writes.iter() {
            vector.dots().for_each(|dot| by_run.entry(dot.actor).or_default().raise(span, &Vector::from_iter([dot])));
        }
        for (actor, saved) in by_run {
            let key = (cell.clone(), actor);
            let is_news = match self.get(&key) {
                Some(known) => !known.saved.covers_all(&saved),
                None => self.of(cell).count() < RUNS_MAX,
            };
            if is_news {
                let arrived = Knowledge::default();
                self.learn(key, Awaited { announced, changed_ms: now_ms, saved, arrived, lost_ms: None }, None);
            }
        }
    }

    /// Notes what has arrived on this disk, and then what is missing from disks that the map has replaced or retired.
    pub fn review(&mut self, map: &Map, known: &Knowledge, now_ms: u64) {
        let mut changes = Vec::new();
        for (key, awaited) in self.iter().filter(|(_, awaited)| !awaited.has_arrived()) {
            let mut later = awaited.clone();
            for (span, _, saved) in awaited.arrived.gains(&awaited.saved) {
                let pieces = map.ranges_over(&Spans::from_iter([span.clone()])).map(Range::span).collect::<Vec<_>>();
                for piece in pieces.iter().filter_map(|piece| cellmesh_crdt::overlap(piece, &span)) {
                    if known.covers(&piece, saved) {
                        later.arrived.raise(&piece, saved);
                        later.changed_ms = now_ms;
                    }
                }
            }
            let is_gone = map.cell(&key.0).is_some_and(|cell| cell.is_retired() || cell.announced > later.announced);
            if is_gone && !later.has_arrived() {
                later.lost_ms.get_or_insert(now_ms);
            }
            changes.extend((later != *awaited).then(|| (key.clone(), later)));
        }
        changes.into_iter().for_each(|(key, later)| self.learn(key, later, None));
        self.retain(|_, awaited| {
            let is_younger = |since_ms: u64, age: Duration| u128::from(now_ms.abs_diff(since_ms)) < age.as_millis();
            match awaited.lost_ms {
                _ if awaited.has_arrived() => is_younger(awaited.changed_ms, ARRIVED_KEPT),
                Some(lost_ms) => is_younger(lost_ms, LOSS_KEPT),
                None => true,
            }
        });
    }

    /// What this home lacks of the writes that the cell should still have.
    pub fn expected_of(&self, map: &Map, cell: &CellId, home: (&CellId, &Knowledge)) -> Knowledge {
        let mut expected = Knowledge::default();
        for (_, awaited) in self.of(cell).filter(|(_, awaited)| awaited.lost_ms.is_none()) {
            expected.join(&awaited.saved.over(awaited.missing().iter()));
        }
        own_writes_beyond(map, cell, &expected, home)
    }

    /// The cell says that its disk lacks writes of these runs that it once had.
    pub fn note_forgotten(&mut self, cell: &CellId, runs: &[Actor], now_ms: u64) {
        for actor in runs.iter().take(RUNS_MAX) {
            let key = (cell.clone(), *actor);
            if let Some(lost) = self.get(&key).filter(|awaited| !awaited.has_arrived()).map(|known| known.lost(now_ms))
            {
                self.learn(key, lost, None);
            }
        }
    }
}
