//! A bounded part of a query's work at one replica.
//!
//! A step judges every key at some positions and none at the others, which it hands back. So however keys change between
//! steps, and wherever those run, each key is judged once.

use std::ops::RangeInclusive;

use cellmesh_crdt::{Blob, Key, Position, probe};
use cellmesh_replica::{IndexEntry, IndexView, Refusal, Replica, Seek};
use cellmesh_types::{TooBroad, with_units};
use foldhash::HashSet;
use rangemap::RangeInclusiveSet;

use crate::filter::{Filter, Test};
use crate::plan::{Lookup, Planner, Spread};
use crate::query::{Query, Source, shown};
use crate::record::{Record, Standing};
use crate::table::Table;
use crate::term;
use crate::value::Value;

/// Some positions of the ring.
pub type Positions = RangeInclusiveSet<u64>;

/// What reading a record and a key take, where passing an entry takes one.
const RECORD_WORK: usize = 16;
const KEY_WORK: usize = 64;
/// A larger key is read through the cache, which needs only some of its units.
const STORED_KEY_BYTES_MAX: usize = 256 << 10;
/// What it takes to remember that a key has been met.
const MET_KEY_BYTES: usize = 64;

/// Whether a step may go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// It may.
    GoOn,
    /// It should end at the next position at which it can.
    Pause,
    /// It must fail.
    GiveUp,
}

/// Why a step has failed.
#[derive(Debug, PartialEq, Eq)]
pub enum Stop {
    /// The replica could not be read.
    Refused(Refusal),
    /// It was told to give up.
    TooSlow,
    /// It needs more memory than it was given.
    TooLarge,
    /// A path cannot be followed to its end in this key.
    Unreadable(Blob),
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// The cell at which a step runs.
pub trait Site {
    /// Whether the client may know of this key.
    fn may_read(&self, key: &[u8]) -> bool;

    /// Shows a key as a command would find it now.
    fn read(&mut self, key: &[u8], look: &mut dyn FnMut(&mut dyn Key)) -> Result<(), Refusal>;

    /// Is told of more work, which is counted in entries passed, and of the memory that the step takes.
    fn pace(&mut self, work: usize, bytes: usize) -> Pace;

    /// Lets the step take so much memory in all, unless it must wait for that.
    fn borrow(&mut self, bytes: usize) -> Result<(), Refusal>;
}

/// One step.
pub struct Step<'a, S> {
    query: &'a Query,
    site: &'a mut S,
    clock_ms: u64,
    bytes_max: usize,
    table: Table,
    /// The keys that may be under several of the terms at hand.
    met: HashSet<Blob>,
    /// Whether all entries come from one lookup.
    has_one_lookup: bool,
    /// Room for one row's values.
    values: Vec<Value>,
    /// What judging one key takes.
    filter_work: usize,
    should_pause: bool,
}

fn positions_of(range: &RangeInclusive<u64>) -> cellmesh_replica::Positions {
    Position(*range.start())..=Position(*range.end())
}

impl<'a, S: Site> Step<'a, S> {
    /// A step that judges deadlines by this clock, and may take about so much memory.
    pub fn new(query: &'a Query, site: &'a mut S, clock_ms: u64, bytes_max: usize) -> Self {
        let (table, met, values, should_pause) = Default::default();
        Self {
            query,
            site,
            clock_ms,
            bytes_max,
            table,
            met,
            has_one_lookup: false,
            values,
            filter_work: query.filter.size().div_ceil(8),
            should_pause,
        }
    }

    /// A view of the query's index. `fetched` has the keys that a command shows otherwise than the replica has them.
    pub fn view<'r>(
        &self,
        replica: &'r Replica,
        asked: &Positions,
        fetched: Vec<(Position, Blob)>,
    ) -> Result<IndexView<'r>, Stop> {
        let bounds = asked.first().zip(asked.last()).map_or(0..=0, |(first, last)| *first.start()..=*last.end());
        let is_wanted = |position: Position, key: &[u8]| self.query.schema.covers(key) && asked.contains(&position.0);
        let mut view = replica.index_view(self.query.schema.definition(), positions_of(&bounds), is_wanted)?;
        view.recent.extend(fetched.into_iter().filter(|(position, key)| is_wanted(*position, key)));
        view.recent.sort();
        view.recent.dedup();
        Ok(view)
    }

    /// Judges the keys at some of the positions that the view is for, and returns the other positions.
    pub fn judge(&mut self, view: &IndexView, asked: &Positions) -> Result<Positions, Stop> {
        let mut indexed = asked.clone();
        view.unindexed.iter().for_each(|range| indexed.remove(range.clone()));
        let mut rest = asked & &view.unindexed;
        if let Some(next) = self.judge_indexed(view, &indexed)? {
            rest = &rest | &(&indexed & &[next..=u64::MAX].into());
            indexed.remove(next..=u64::MAX);
        }
        self.walk(view, &Lookup::unknown(), 0, &Vec::from_iter(indexed), |step, entry, _| {
            step.judge_stored(view, entry.position, entry.key).map(|()| Seek::Next)
        })?;
        while let Some(range) = rest.first().cloned().filter(|_| !self.should_pause) {
            probe!("query: keys are read for want of an index");
            let page = view.keys(positions_of(&range), RECORD_WORK, |key| self.is_wanted(key))?;
            for (position, key) in page.keys.iter().filter(|(position, key)| !is_recent(view, *position, key)) {
                self.judge_stored(view, *position, key)?;
            }
            self.count(KEY_WORK)?;
            rest.remove(*range.start()..=page.next.map_or(*range.end(), |next| next.0 - 1));
        }
        let recent = view.recent.iter().filter(|(at, _)| asked.contains(&at.0) && !rest.contains(&at.0));
        self.judge_keys(recent.map(|(_, key)| key)).map(|()| rest)
    }

    /// Judges these keys as they are now.
    pub fn judge_keys<'k>(&mut self, keys: impl IntoIterator<Item = &'k Blob>) -> Result<(), Stop> {
        keys.into_iter().try_for_each(|key| if self.is_wanted(key) { self.judge_current(key) } else { Ok(()) })
    }

    /// What it has found. The rows have their content if they are so many at most, and then it needs the view that it judged by.
    pub fn finish(mut self, view: Option<&IndexView>, shown_max: usize) -> Result<Table, Stop> {
        let Query { schema, dialect, content, .. } = self.query;
        self.table.trim(self.query);
        let is_shown = self.table.rows.len() <= shown_max;
        let mut room_bytes = self.bytes_max;
        for row in &mut self.table.rows {
            row.content.take_if(|_| !is_shown);
            if let (true, None, Some(content), Some(view)) = (is_shown, &row.content, content, view) {
                let (units, closings) = match view.read(Position::of(&row.key), &row.key, room_bytes) {
                    Err(Refusal::NoRoom) => return Err(Stop::TooLarge),
                    read => read?,
                };
                let read =
                    with_units(units, closings, self.clock_ms, |it| content.read(schema, *dialect, &row.key, it));
                row.content = Some(read.map_err(unreadable(&row.key))?);
            }
            room_bytes = room_bytes.checked_sub(row.memory_bytes()).ok_or(Stop::TooLarge)?;
            self.site.borrow(self.bytes_max - room_bytes)?;
        }
        Ok(self.table)
    }

    fn is_wanted(&self, key: &[u8]) -> bool {
        self.query.schema.covers(key) && self.is_open(key)
    }

    /// The same for a key that the index is known to cover.
    #[inline]
    fn is_open(&self, key: &[u8]) -> bool {
        self.query.keys.as_ref().is_none_or(|keys| keys.contains(key)) && self.site.may_read(key)
    }

    #[inline]
    fn count(&mut self, work: usize) -> Result<(), Stop> {
        let bytes = self.table.memory_bytes() + self.met.len() * MET_KEY_BYTES;
        match self.site.pace(work, bytes) {
            _ if bytes > self.bytes_max => return Err(Stop::TooLarge),
            Pace::GoOn => {}
            Pace::Pause => self.should_pause = true,
            Pace::GiveUp => return Err(Stop::TooSlow),
        }
        Ok(self.site.borrow(bytes)?)
    }

    /// Judges the keys whose values the index knows. Returns the position from which on it has not, if it paused.
    fn judge_indexed(&mut self, view: &IndexView, indexed: &Positions) -> Result<Option<u64>, Stop> {
        let buckets = Vec::from_iter(term::buckets().filter(|(_, positions)| indexed.overlaps(positions)));
        if buckets.is_empty() {
            return Ok(None);
        }
        let planner = Planner { schema: &self.query.schema, view, buckets: buckets.iter().map(|it| it.0).collect() };
        let (lookups, all) = (planner.plan(&self.query.filter)?, Vec::from_iter(indexed.iter().cloned()));
        self.has_one_lookup = lookups.len() == 1;
        if let [lookup @ Lookup { spread: Spread::OneTerm, .. }] = &lookups[..] {
            return self.judge_in_order(view, lookup, &all);
        }
        // Going over many terms again for each bucket would take far longer than going over them once.
        let has_many_terms = lookups.iter().any(|lookup| lookup.spread == Spread::ManyTerms);
        let is_whole = |lookup: &&Lookup| has_many_terms && lookup.spread != Spread::Buckets;
        lookups.iter().filter(is_whole).try_for_each(|lookup| self.judge_once(view, lookup, 0, &all))?;
        for (bucket, positions) in buckets {
            if !has_many_terms && self.should_pause {
                return Ok(Some(*positions.start()));
            } else if !has_many_terms {
                self.met.clear();
            }
            let within = Vec::from_iter(indexed.intersection(&[positions].into()));
            lookups.iter().filter(|it| !is_whole(it)).try_for_each(|it| self.judge_once(view, it, bucket, &within))?;
        }
        Ok(None)
    }

    /// Judges the keys under one term, which lets it pause at any position.
    fn judge_in_order(
        &mut self,
        view: &IndexView,
        lookup: &Lookup,
        within: &[RangeInclusive<u64>],
    ) -> Result<Option<u64>, Stop> {
        let (mut last, mut next) = (None, None);
        self.walk(view, lookup, 0, within, |step, entry, passed| {
            if last.replace(entry.position).is_some_and(|last| last < entry.position) && step.should_pause {
                next = Some(entry.position.0);
                return Ok(Seek::Stop);
            }
            step.judge_entry(view, entry, passed, false).map(|()| Seek::Next)
        })?;
        Ok(next)
    }

    /// Judges the keys under some terms, but for those that it has met.
    fn judge_once(
        &mut self,
        view: &IndexView,
        lookup: &Lookup,
        bucket: u8,
        within: &[RangeInclusive<u64>],
    ) -> Result<(), Stop> {
        self.walk(view, lookup, bucket, within, |step, it, passed| {
            step.judge_entry(view, it, passed, true).map(|()| Seek::Next)
        })
    }

    /// Visits the entries that may be hits and that speak for their keys, each with the part of the filter that it passes.
    fn walk(
        &mut self,
        view: &IndexView,
        lookup: &Lookup,
        bucket: u8,
        within: &[RangeInclusive<u64>],
        mut visit: impl FnMut(&mut Self, IndexEntry, Option<&Filter>) -> Result<Seek, Stop>,
    ) -> Result<(), Stop> {
        let mut take = |entry: IndexEntry| {
            self.count(1)?;
            let range = within.get(within.partition_point(|range| *range.end() < entry.position.0));
            match (range, lookup.admits(entry.term)) {
                (Some(range), Some(passed)) if *range.start() <= entry.position.0 => {
                    let is_due = !is_recent(view, entry.position, entry.key) && self.is_open(entry.key);
                    if is_due { visit(self, entry, passed) } else { Ok(Seek::Next) }
                }
                _ if lookup.spread != Spread::OneTerm => Ok(Seek::Next),
                _ => Ok(range.map_or(Seek::Stop, |range| Seek::Position(Position(*range.start())))),
            }
        };
        let mut outcome = Ok(());
        lookup.walk(view, bucket, |entry| take(entry).map_err(|stop| outcome = Err(stop)).unwrap_or(Seek::Stop))?;
        outcome
    }

    #[inline]
    fn judge_entry(
        &mut self,
        view: &IndexView,
        entry: IndexEntry,
        passed: Option<&Filter>,
        may_recur: bool,
    ) -> Result<(), Stop> {
        let summary = Record::parse(entry.value);
        let has_one_number = |field| summary.and_then(|it| it.field(field)).is_some_and(|it| it.numbers().len() == 1);
        let is_only_entry = || matches!(passed, Some(Filter::Test(field, Test::Numbers(_))) if has_one_number(*field));
        let may_recur = may_recur && !(self.has_one_lookup && is_only_entry());
        let mut verdict = summary.and_then(|summary| self.verdict(entry.key, summary, passed));
        if verdict.is_none() && !(may_recur && self.met.contains(entry.key)) {
            self.count(RECORD_WORK)?;
            let record = view.record(entry.position, entry.key)?;
            verdict = Record::parse(&record)
                .and_then(|record| self.verdict(entry.key, record, passed))
                .or(Some(Verdict::Read));
        }
        match verdict {
            None | Some(Verdict::Miss) => {}
            Some(_) if may_recur && !self.met.insert(entry.key.into()) => {}
            Some(Verdict::Hit) => self.table.add(self.query, entry.key, &self.values, || None),
            Some(Verdict::Read) => self.judge_stored(view, entry.position, entry.key)?,
        }
        self.count(self.filter_work)
    }

    /// There is none if a field that is needed is left out.
    #[inline]
    fn verdict(&mut self, name: &[u8], record: Record, passed: Option<&Filter>) -> Option<Verdict> {
        let query = self.query;
        Some(match record.standing.holds_at(self.clock_ms) {
            // It is read for its own term.
            None if record.standing == Standing::Unknown => Verdict::Miss,
            None => Verdict::Read,
            Some(exists) if !(exists && query.filter.wants(&query.schema, record, passed)?) => Verdict::Miss,
            Some(_) if query.paths.is_some() => Verdict::Read,
            Some(_) => fill_values(query, name, record, &mut self.values).map(|()| Verdict::Hit)?,
        })
    }

    fn judge_stored(&mut self, view: &IndexView, position: Position, name: &[u8]) -> Result<(), Stop> {
        let (units, closings) = match view.read(position, name, STORED_KEY_BYTES_MAX) {
            Err(Refusal::NoRoom | Refusal::PayloadLost(_)) => return self.judge_current(name),
            read => read?,
        };
        with_units(units, closings, self.clock_ms, |key| judge_key(self.query, name, key, &mut self.table))
            .map_err(unreadable(name))?;
        self.count(KEY_WORK + self.filter_work)
    }

    fn judge_current(&mut self, name: &[u8]) -> Result<(), Stop> {
        let mut judged = Ok(());
        self.site.read(name, &mut |key| judged = judge_key(self.query, name, key, &mut self.table))?;
        judged.map_err(unreadable(name))?;
        self.count(KEY_WORK + self.filter_work)
    }
}

/// What a record says of its key.
#[derive(Clone, Copy)]
enum Verdict {
    Miss,
    /// The step has its values.
    Hit,
    /// Only the key itself can tell.
    Read,
}

#[inline]
fn is_recent(view: &IndexView, position: Position, key: &[u8]) -> bool {
    view.recent.binary_search_by(|(at, recent)| at.cmp(&position).then_with(|| (**recent).cmp(key))).is_ok()
}

/// Gives a row the values that come from its record, unless one is left out there.
#[inline]
fn fill_values(query: &Query, name: &[u8], record: Record, values: &mut Vec<Value>) -> Option<()> {
    values.clear();
    for source in &query.sources {
        values.push(match *source {
            Source::Key => Value::Text(name.into()),
            Source::Field(field) => record.field(field)?.first(query.schema.fields[field].of_type),
            Source::Path(_) => Value::Absent,
        });
    }
    Some(())
}

fn unreadable(name: &[u8]) -> impl FnOnce(TooBroad) -> Stop {
    move |TooBroad| Stop::Unreadable(name.into())
}

/// Adds a key to the table if the query wants it.
fn judge_key(query: &Query, name: &[u8], key: &mut dyn Key, table: &mut Table) -> Result<(), TooBroad> {
    let Query { schema, dialect, .. } = query;
    let Some(found) = schema.reader.read(key)? else { return Ok(()) };
    let (record, mut values) = (Record::encode(schema, Standing::Lasting, &[found]), Vec::new());
    let wanted = Record::parse(&record).filter(|record| query.filter.wants(schema, *record, None) == Some(true));
    let Some(()) = wanted.and_then(|record| fill_values(query, name, record, &mut values)) else { return Ok(()) };
    let loaded = query.paths.as_ref().map_or(Ok(None), |paths| paths.read(key))?.unwrap_or_default();
    for (value, source) in values.iter_mut().zip(&query.sources) {
        if let Source::Path(path) = source {
            *value = loaded.get(*path).and_then(|it| shown(schema, *dialect, it)).map_or(Value::Absent, Value::Text);
        }
    }
    let mut outcome = Ok(());
    let content = || query.content.as_ref()?.read(schema, *dialect, name, key).map_err(|it| outcome = Err(it)).ok();
    table.add(query, name, &values, content);
    outcome
}
