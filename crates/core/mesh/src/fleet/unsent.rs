//! Writes that a cell is known to have saved, and that no home is known to have.
//!
//! A home that has waited for a cell's writes tells the other core cells their dots. Any home that gets them, by
//! whatever way, says that they have arrived. What is still missing when their disk is gone is lost.
//!
//! A transaction may have parts for homes that never hear of it. So a cell that may get any part is first told of the
//! writes in all ranges, and notes those too. A neighbour passes that on towards the core.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Span, Spans, Vector};
use cellmesh_map::{Map, Range, Version};
use cellmesh_types::collect::CONFLICT_KEPT_MS;

use super::Surroundings;
use super::table::{Fact, Table};
pub(crate) use crate::wire::fleet::{Awaited, Hearsay, Run};

/// Far longer than news takes to spread. A cell that tells of these writes later still has a home settle them again.
const ARRIVED_KEPT: Duration = Duration::from_secs(600);

/// The most runs of one cell that are followed, since a stolen cell could make up any number.
const RUNS_MAX: usize = 256;
/// For the same reason, the most parts of one range that a word of some writes counts for, and that a run may have in all.
const PARTS_MAX: usize = 64;
const PARTS_OF_RUN_MAX: usize = 1024;

impl Fact for Awaited {
    fn join(&mut self, other: &Self) {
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
}

/// A peer's own writes among what it knows, in the ranges that list it and that this home does not have them in.
pub(super) fn own_writes_beyond(peer: &CellId, theirs: &Knowledge, around: &Surroundings) -> Knowledge {
    own_writes_lacked(peer, theirs, around, |range| around.is_home_of(range))
}

/// The chosen writes that are known in each range.
///
/// A write raises its author's knowledge of the whole range, so the least that is known there says nearly all. But one that
/// was made before two ranges were joined has raised only its part. Such parts are added, unless `had` covers them.
fn writes_in<'a>(
    ranges: impl Iterator<Item = &'a Range>,
    (known, had): (&Knowledge, &Knowledge),
    is_chosen: impl Fn(&Dot) -> bool,
) -> Knowledge {
    let chosen = |knowledge: &Knowledge, span: &Span| {
        let of = |(span, vector): (&Span, &Vector)| (span.clone(), vector.dots().filter(&is_chosen).collect());
        Knowledge::from(Vec::from_iter(knowledge.within(span).iter().map(of)))
    };
    let mut writes = Knowledge::default();
    for span in ranges.map(Range::span) {
        let (known, had) = (chosen(known, &span), chosen(had, &span));
        let least = known.least(&span);
        writes.raise(&span, &Vector::from_iter(least.beyond(&had.least(&span)).take(RUNS_MAX)));
        let parts = known.iter().map(|(part, all)| {
            let had = had.least(part);
            (part, Vector::from_iter(all.beyond(&least).filter(|dot| !had.has(*dot)).take(RUNS_MAX)))
        });
        parts.filter(|(_, dots)| !dots.is_empty()).take(PARTS_MAX).for_each(|(part, dots)| writes.raise(part, &dots));
    }
    writes
}

/// A peer's own writes that this cell lacks, in the chosen ranges.
pub(super) fn own_writes_lacked(
    peer: &CellId,
    theirs: &Knowledge,
    around: &Surroundings,
    is_chosen: impl Fn(&Range) -> bool,
) -> Knowledge {
    let known = &around.known;
    let gains = known.gains(theirs).filter(|(_, known, theirs)| theirs.dots_of(peer).any(|dot| !known.has(dot)));
    let gains: Spans = gains.map(|(span, ..)| span).collect();
    let is_shared = |range: &&Range| range.member(peer).is_some() && is_chosen(range);
    writes_in(around.map.ranges_over(&gains).filter(is_shared), (theirs, known), |dot| dot.actor.is_of(peer))
}

/// How far this cell's own runs have come in the ranges that list it.
pub(super) fn own_writes(around: &Surroundings) -> Knowledge {
    let name = around.own.name();
    let ranges = around.map.ranges_of(name).map(|(range, _)| range);
    writes_in(ranges, (&around.known, &Knowledge::default()), |dot| dot.actor.is_of(name))
}

/// Those that the cell must bring to the core, in the ranges that list it: its own and its neighbours'.
pub(super) fn writes_near(cell: &CellId, known: &Knowledge, map: &Map) -> Knowledge {
    let near = map.neighborhood(cell);
    let is_near = |dot: &Dot| near.iter().any(|cell| dot.actor.is_of(cell));
    writes_in(map.ranges_of(cell).map(|(range, _)| range), (known, &Knowledge::default()), is_near)
}

/// This cell's runs of which its disk has lost some of these writes. The present run has lost none, and what a sound disk lacks
/// of a range that it has dropped, it has handed over.
pub(super) fn forgotten_runs(expected: &Knowledge, around: &Surroundings, is_sound: bool) -> Vec<Actor> {
    let has_dropped = is_sound && around.notes.dropped_at > 0;
    let expected = if has_dropped { expected.over(around.notes.whole.iter()) } else { expected.clone() };
    let lacking = around.known.gains(&expected).flat_map(|(_, known, expected)| expected.beyond(known));
    let runs: BTreeSet<_> = lacking.map(|dot| dot.actor).filter(|run| !around.notes.actors.contains(run)).collect();
    runs.into_iter().collect()
}

/// The peer's runs that it has still to send some of to this cell, where no reading of the link follows them.
pub(super) fn backlog_elsewhere(peer: &CellId, theirs: &Knowledge, around: &Surroundings) -> Knowledge {
    let here = own_writes_lacked(peer, theirs, around, |range| range.member(around.own.name()).is_some());
    let runs: BTreeSet<_> = here.iter().flat_map(|(_, vector)| vector.dots()).map(|dot| dot.actor).collect();
    let of_runs = |vector: &Vector| vector.dots().filter(|dot| runs.contains(&dot.actor)).collect();
    let elsewhere = own_writes_lacked(peer, theirs, around, |range| !around.is_home_of(range));
    Vec::from_iter(elsewhere.iter().map(|(span, vector)| (span.clone(), of_runs(vector)))).into()
}

impl Run {
    /// Whether the map has replaced or retired its disk.
    pub fn is_gone(&self, map: &Map) -> bool {
        map.cell(&self.cell).is_some_and(|cell| cell.is_retired() || cell.announced > self.announced)
    }

    pub fn is_of_core(&self, map: &Map) -> bool {
        map.cell(&self.cell).is_some_and(|cell| cell.is_core())
    }
}

pub(super) type Unsent = Table<Run, Awaited>;

impl Unsent {
    pub fn of<'a>(&'a self, cell: &'a CellId) -> impl Iterator<Item = (&'a Run, &'a Awaited)> {
        let first = Run { cell: cell.clone(), actor: Actor(0), announced: 0 };
        self.from(first).take_while(move |(run, _)| run.cell == *cell)
    }

    pub fn is_waiting(&self) -> bool {
        self.iter().any(|(_, awaited)| !awaited.has_arrived())
    }

    /// Notes that the cell has these writes of its own, on the disk that this version announced.
    pub fn note_saved(&mut self, cell: &CellId, announced: Version, writes: &Knowledge, around: &Surroundings) {
        let mut by_run: BTreeMap<Actor, Knowledge> = BTreeMap::new();
        for (span, vector) in writes.iter() {
            vector.dots().for_each(|dot| by_run.entry(dot.actor).or_default().raise(span, &Vector::from_iter([dot])));
        }
        for (actor, saved) in by_run {
            let key = Run { cell: cell.clone(), actor, announced };
            let is_news = match self.get(&key) {
                Some(known) => {
                    known.saved.stretch_count() < around.map.ranges().len() + PARTS_OF_RUN_MAX
                        && !known.saved.covers_all(&saved)
                }
                None => self.of(cell).count() < RUNS_MAX,
            };
            if is_news {
                let arrived = Knowledge::default();
                self.learn(key, Awaited { changed_ms: around.now.unix_ms, saved, arrived, lost_ms: None }, None);
            }
        }
    }

    /// Notes what has arrived on this disk, and then what is missing from disks that the map has replaced or retired.
    pub fn review(&mut self, around: &Surroundings) {
        let (map, now_ms, mut changes) = (around.map, around.now.unix_ms, Vec::new());
        for (run, awaited) in self.iter().filter(|(_, awaited)| !awaited.has_arrived()) {
            let mut later = awaited.clone();
            // A depot is a home of its own writes, but they have not arrived while only its disk has them.
            let is_author = run.cell == *around.own.name() && run.announced >= around.own.announced;
            let may_vouch = |range: &&Range| !is_author || range.active_homes().all(|home| *home == run.cell);
            for range in map.ranges_over(&awaited.missing()).filter(may_vouch) {
                let saved = awaited.saved.within(&range.span());
                if around.known.covers_all(&saved) {
                    later.arrived.join(&saved);
                    later.changed_ms = now_ms;
                }
            }
            // Only a current home can tell that they have not arrived.
            let is_own = |range: &Range| range.active_homes().any(|home| home == around.own.name());
            if run.is_gone(map) && map.ranges_over(&later.missing()).any(is_own) {
                later.lost_ms.get_or_insert(now_ms);
            }
            changes.extend((later != *awaited).then(|| (run.clone(), later)));
        }
        changes.into_iter().for_each(|(run, later)| self.learn(run, later, None));
        self.retain(|_, awaited| {
            let is_younger = |since_ms: u64, age: Duration| u128::from(now_ms.abs_diff(since_ms)) < age.as_millis();
            match awaited.lost_ms {
                _ if awaited.has_arrived() => is_younger(awaited.changed_ms, ARRIVED_KEPT),
                // A loss is listed for as long as a conflict is.
                Some(lost_ms) => is_younger(lost_ms, Duration::from_millis(CONFLICT_KEPT_MS)),
                None => true,
            }
        });
    }

    /// What this home lacks of the writes that the peer should still have.
    pub fn expected_of(&self, peer: &CellId, around: &Surroundings) -> Knowledge {
        let mut expected = Knowledge::default();
        for (_, awaited) in self.of(peer).filter(|(_, awaited)| awaited.lost_ms.is_none()) {
            expected.join(&awaited.saved.over(awaited.missing().iter()));
        }
        own_writes_beyond(peer, &expected, around)
    }

    /// What this field cell knows to be missing of cells other than the peer, or of any core cell. Such a one's is news
    /// again once its disk is gone.
    pub fn hearsay_for(&self, peer: &CellId, map: &Map) -> Hearsay {
        let awaited = self.iter().filter(|(run, it)| (run.cell != *peer || run.is_of_core(map)) && !it.has_arrived());
        let told = |(run, awaited): (&Run, &Awaited)| {
            let are_lost = awaited.lost_ms.is_some() || (run.is_of_core(map) && run.is_gone(map));
            (run.clone(), awaited.saved.over(awaited.missing().iter()), are_lost)
        };
        awaited.map(told).collect()
    }

    /// Notes what a field cell says of itself, of one of its neighbours, or of a core cell whose disk is gone.
    pub fn note_hearsay(&mut self, (run, writes, are_lost): &(Run, Knowledge, bool), around: &Surroundings) {
        if let Some(cell) =
            around.map.cell(&run.cell).filter(|cell| run.announced <= cell.announced && run.actor.is_of(&run.cell))
        {
            let spans = if cell.is_core() { writes.spans() } else { cell.granted.clone() };
            let ranges = around.map.ranges_over(&spans);
            let saved = writes_in(ranges, (writes, &Knowledge::default()), |dot| dot.actor == run.actor);
            self.note_saved(&run.cell, run.announced, &saved, around);
            if *are_lost && !cell.is_core() {
                self.note_forgotten(&run.cell, &[run.actor], around.now.unix_ms);
            }
        }
    }

    /// Notes this cell's own among the writes that damage has taken from its disk.
    pub fn note_dropped(&mut self, dropped: &Knowledge, around: &Surroundings) {
        let (name, spans) = (around.own.name(), dropped.iter().map(|(span, _)| span.clone()).collect());
        let own = |span| Vector::from_iter(dropped.most(&span).dots_of(name));
        let writes = Vec::from_iter(around.map.ranges_over(&spans).map(|range| (range.span(), own(range.span()))));
        let runs = Vec::from_iter(writes.iter().flat_map(|(_, own)| own.dots()).map(|dot| dot.actor));
        self.note_saved(name, around.own.announced, &writes.into(), around);
        self.note_forgotten(name, &runs, around.now.unix_ms);
    }

    /// A cell nearer to the core has noted these, so this field cell need not keep them.
    pub fn note_passed_on(&mut self, run: Run, writes: Knowledge) {
        if let Some(awaited) = self.get(&run) {
            self.learn(run, Awaited { arrived: writes, ..awaited.clone() }, None);
        }
    }

    /// The cell says that its disk lacks writes of these actors that it once had.
    pub fn note_forgotten(&mut self, cell: &CellId, actors: &[Actor], now_ms: u64) {
        let forgotten = self.of(cell).filter(|(run, awaited)| actors.contains(&run.actor) && !awaited.has_arrived());
        let lost = forgotten.map(|(run, awaited)| (run.clone(), Awaited { lost_ms: Some(now_ms), ..awaited.clone() }));
        Vec::from_iter(lost).into_iter().for_each(|(run, lost)| self.learn(run, lost, None));
    }
}
