//! Merging a frame from another cell, in pieces small enough that commands never wait long for their keys.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Actor, Blob, Border, Frame, KeyDelta, Knowledge, Now, Position, Reach, Span, Unit, Vector, probe};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::cache::Epoch;
use crate::cache::entry::Entry;
use crate::health::StopOnPanic;
use crate::log::entry::Head;
use crate::log::tail::Merged;
use crate::snapshot::scan_rows;
use crate::store::{Table, row_key};
use crate::{Lsn, Origin, Refusal, Replica, Source, StorageError};

/// Hybrid time never adopts a time that is further ahead of the cell's own clock than this.
const CLOCK_LEAD_MS_MAX: u64 = 60_000;
/// A piece with fewer keys looks each one up, instead of walking the store beside them.
const WALK_KEYS_MIN: usize = 8;
/// A walk gives up once it has passed this many rows for each key, since lookups are then cheaper.
const WALK_ROWS_PER_KEY: usize = 4;

/// What became of a frame. Either answer may leave the cell once its place in the log is synced.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The knowledge now covers the frame's `upto`.
    Accepted(Lsn),
    /// The knowledge does not cover the frame's `base`, and nothing was changed.
    Rejected {
        /// What is known over the frame's span.
        known: Knowledge,
        /// The place in the log as of which it is known.
        lsn: Lsn,
    },
}

/// The merge of one frame into a stretch of uniform knowledge.
struct Merge<'a> {
    replica: &'a Replica,
    frame: &'a Frame,
    source: Source,
    known: Vector,
    reach: Reach,
}

impl Replica {
    /// Merges a frame. It may read the store, and waits for merges that overlap it.
    pub fn accept(&self, frame: &Frame, source: Source, now: Now) -> Result<Verdict, Refusal> {
        let _span = self.span_lock.lock(&frame.span);
        if frame.span.is_empty() || self.accepted.read().gaps(&frame.span).next().is_some() {
            return Err(Refusal::NotAccepted);
        }
        self.check_writable()?;
        let (known, mut lsn) = self.latest(&frame.span);
        if !known.covers(&frame.span, &frame.base) {
            probe!("a frame is rejected");
            return Ok(Verdict::Rejected { known, lsn });
        }
        self.adopt_time(frame, now);
        let round = frame.upto.get(Actor::ROUND);
        self.hear_of_round(&frame.span, round);
        for (span, known) in known.pieces(&frame.span).into_iter().filter(|(_, known)| !known.covers(&frame.upto)) {
            let reach = if frame.must_scan(&known) { Reach::Swept } else { Reach::Listed };
            lsn = Merge { replica: self, frame, source, known, reach }.run(span)?;
        }
        // A range that began to be served meanwhile took its round from the knowledge before.
        self.hear_of_round(&frame.span, round);
        Ok(Verdict::Accepted(lsn))
    }

    fn adopt_time(&self, frame: &Frame, now: Now) {
        let parts = frame.keys.iter().flat_map(|delta| &delta.units).flat_map(|unit| &unit.parts);
        let times = parts.flat_map(|part| &part.versions).map(|version| version.time_ms);
        let latest = times.filter(|time_ms| *time_ms <= now.unix_ms.saturating_add(CLOCK_LEAD_MS_MAX)).max();
        self.adopted_time_ms.fetch_max(latest.unwrap_or(0), Ordering::Relaxed);
    }
}

impl Merge<'_> {
    /// Returns the place of the last piece's entry.
    fn run(&self, span: Span) -> Result<Lsn, Refusal> {
        let config = &self.replica.config;
        let mut deltas: Vec<KeyDelta> = KeyDelta::all_within(&self.frame.keys, &span).collect();
        if planted::on(Bug::LostDelta) {
            deltas.pop();
        }
        if self.reach == Reach::Swept {
            let suspects = self.suspects(&span).map_err(|error| self.replica.health.read_failed(error))?;
            deltas = with_suspects(deltas, suspects);
        }
        let (mut start, mut piece) = (span.start, Vec::new());
        let (mut units, mut bytes) = (0, 0);
        for (delta, continues_key) in deltas.into_iter().flat_map(|delta| cut_key(delta, config.piece_units_max)) {
            if continues_key || units >= config.piece_units_max || bytes >= config.piece_bytes_max {
                probe!("a frame is merged in pieces");
                let unit = if continues_key { delta.units[0].name.clone() } else { Blob::default() };
                let border = Border::At { position: delta.position, key: delta.key.clone(), unit };
                self.merge_piece(std::mem::replace(&mut start, border.clone())..border, &take(&mut piece))?;
                (units, bytes) = (0, 0);
            }
            units += delta.units.len().max(1);
            bytes += delta.content_bytes();
            piece.push(delta);
        }
        self.merge_piece(start..span.end, &piece)
    }

    /// The units here that may hold a version which the swept frame removes without naming it.
    ///
    /// No key is locked meanwhile. Other merges are shut out, and a command can only add versions beyond `upto`.
    fn suspects(&self, span: &Span) -> Result<BTreeSet<(Position, Blob, Blob)>, StorageError> {
        probe!("a swept frame scans");
        let Frame { base, upto, .. } = self.frame;
        let mut suspects = BTreeSet::new();
        let mut examine = |position: Position, key: &Blob, unit: &Unit| {
            let mut dots = unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot);
            let within =
                span.start.precedes(position, key, &unit.name) && !span.end.precedes(position, key, &unit.name);
            if within && dots.any(|dot| upto.has(dot) && !base.has(dot)) {
                suspects.insert((position, key.clone(), unit.name.clone()));
            }
        };
        let cache = &self.replica.cache;
        let [first, last] = [&span.start, &span.end].map(|border| border.position().unwrap_or(Position(u64::MAX)));
        cache.for_each_unstored(&(first..=last), |entry| {
            entry.for_each_recent_unit(|unit| examine(entry.position, &entry.key, unit));
        });
        scan_rows(&*cache.backing.store, &cache.backing.codec, span, &mut |stored| {
            examine(stored.position, &stored.key, &stored.unit);
            ControlFlow::Continue(())
        })?;
        Ok(suspects)
    }

    /// Merges and logs the deltas of one span with all their keys locked.
    fn merge_piece(&self, span: Span, deltas: &[KeyDelta]) -> Result<Lsn, Refusal> {
        let (replica, cache) = (self.replica, &self.replica.cache);
        let absent_in = self.read_ahead(deltas).map_err(|error| replica.health.read_failed(error))?;
        let mut locked = cache.lock_many(deltas.iter().map(|delta| delta.position));
        let stop_on_panic = StopOnPanic(&replica.health);
        replica.health.check_not_stopped()?;
        let mut entries = Vec::with_capacity(deltas.len());
        let mut keys = Vec::with_capacity(deltas.len());
        for (delta, absent_in) in deltas.iter().zip(absent_in) {
            let shard = locked.shard(delta.position);
            let (epoch, taken) = (shard.ledger.epoch, shard.take(cache, delta.position, &delta.key, absent_in));
            let mut entry = taken.map_err(|error| replica.health.read_failed(error))?;
            let touched =
                self.merge_key(&mut entry, epoch, &span, delta).map_err(|error| replica.health.read_failed(error))?;
            keys.extend((touched.whole || !touched.units.is_empty()).then_some(touched));
            entries.push(entry);
        }

        let Frame { upto, swept, .. } = self.frame;
        let gain = upto.dots().iter().copied().filter(|dot| !self.known.has(*dot)).collect();
        let mut body = Vec::with_capacity(keys.iter().map(|delta| delta.content_bytes() + 64).sum());
        Head::Merge { span: span.clone(), gain }.encode(&keys, &mut body);
        let dirtied_bytes = entries.iter_mut().map(|entry| take(&mut entry.dirtied_bytes)).sum();
        let origin = Origin::Frame { source: self.source, upto: upto.clone(), swept: *swept };

        let mut knowledge = replica.knowledge.lock();
        knowledge.raise(&span, upto);
        let mut tail = replica.lock_tail();
        tail.keep_merged(Merged { origin, keys });
        let appended = replica.append(tail, &body, dirtied_bytes);
        drop(knowledge);
        for mut entry in entries {
            entry.lsn = appended.lsn;
            locked.shard(entry.position).put_back(entry);
        }
        drop((stop_on_panic, locked));
        Ok(appended.lsn)
    }

    /// Brings a piece's keys into the cache one at a time, so that few reads remain for when all are locked.
    ///
    /// For each key that the store lacks, it returns instead the stored epoch as of which that is so.
    fn read_ahead(&self, deltas: &[KeyDelta]) -> Result<Vec<Option<Epoch>>, StorageError> {
        let cache = &self.replica.cache;
        let stored = cache.stored_epoch();
        let mut absent_in: Vec<_> = self.walk(deltas)?.into_iter().map(|absent| absent.then_some(stored)).collect();
        absent_in.resize(deltas.len(), None);
        for (delta, _) in deltas.iter().zip(&absent_in).filter(|(_, absent_in)| absent_in.is_none()) {
            let mut shard = cache.lock(delta.position);
            let (entry, ledger) = shard.open(cache, delta.position, &delta.key, None)?;
            ledger.account(entry);
        }
        Ok(absent_in)
    }

    /// Walks the store beside the sorted keys. Returns whether it lacks each, for as many as it was worth walking.
    fn walk(&self, deltas: &[KeyDelta]) -> Result<Vec<bool>, StorageError> {
        if deltas.len() < WALK_KEYS_MIN {
            return Ok(Vec::new());
        }
        let head = |index: usize| row_key::head(deltas[index].position, &deltas[index].key);
        let last = &deltas[deltas.len() - 1];
        let rows = head(0)..row_key::unit(last.position, &last.key, &[]);
        let mut absent = Vec::with_capacity(deltas.len());
        let (mut passed, mut gave_up) = (0, false);
        self.replica.cache.backing.store.scan(Table::Items, row_key::borrow(&rows), &mut |row, _| {
            let row = row_key::parse(row)?;
            let reached = deltas[absent.len()..].iter().take_while(|delta| delta.order() <= (row.position, &row.key));
            absent.extend(reached.map(|delta| delta.order() != (row.position, &row.key)));
            passed += 1;
            gave_up = passed > (absent.len() + 2) * WALK_ROWS_PER_KEY;
            Ok(if gave_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if !gave_up {
            absent.resize(deltas.len(), true);
        }
        Ok(absent)
    }

    /// Returns the delta to log.
    fn merge_key(
        &self,
        entry: &mut Entry,
        epoch: Epoch,
        span: &Span,
        delta: &KeyDelta,
    ) -> Result<KeyDelta, StorageError> {
        let backing = &self.replica.cache.backing;
        let mut touched = KeyDelta { units: SmallVec::new(), key: delta.key.clone(), ..*delta };
        if delta.whole {
            touched.units = self.survivors(entry, span, delta)?;
            entry.apply(backing, epoch, span, &touched)?;
            return Ok(touched);
        }
        for listed in &delta.units {
            let merge = |mine: &mut Unit| self.frame.merge_unit(&self.known, mine, listed, self.reach);
            let unit = entry.change(backing, epoch, &listed.name, merge)?;
            touched.units.extend((!unit.parts.is_empty()).then_some(unit));
        }
        Ok(touched)
    }

    /// All that is left in the span of a key that the frame touches as a whole.
    fn survivors(&self, entry: &mut Entry, span: &Span, delta: &KeyDelta) -> Result<SmallVec<[Unit; 1]>, StorageError> {
        let (backing, upto) = (&self.replica.cache.backing, &self.frame.upto);
        // The deletion of a large key that saw all there is here reads none of its rows.
        let saw_all = entry.is_split() && {
            let (known, _) = self.replica.latest(&Border::around_key(delta.position, &delta.key));
            known.iter().all(|(_, known)| upto.covers(known))
        };
        let mut unseen = Vec::new();
        if !saw_all {
            entry.scan_within(backing, span, |unit| {
                if unit.parts.iter().flat_map(|part| &part.versions).any(|version| !upto.has(version.dot)) {
                    unseen.push(Unit::named(unit.name.clone()));
                }
            })?;
        }
        let mut survivors = SmallVec::new();
        for pair in delta.units.iter().merge_join_by(&unseen, |listed, unseen| listed.name.cmp(&unseen.name)) {
            let listed = pair.into_left();
            let mut mine =
                entry.unit(backing, &listed.name)?.cloned().unwrap_or_else(|| Unit::named(listed.name.clone()));
            self.frame.merge_unit(&self.known, &mut mine, listed, Reach::Whole);
            survivors.extend((!mine.parts.is_empty()).then_some(mine));
        }
        Ok(survivors)
    }
}

/// Adds each suspect to the sorted deltas as a unit with no parts, unless it is listed already.
fn with_suspects(deltas: Vec<KeyDelta>, suspects: BTreeSet<(Position, Blob, Blob)>) -> Vec<KeyDelta> {
    let by_key = suspects.into_iter().chunk_by(|(position, key, _)| (*position, key.clone()));
    let suspects = by_key.into_iter().map(|((position, key), units)| KeyDelta {
        position,
        key,
        whole: false,
        units: units.map(|(_, _, name)| Unit::named(name)).collect(),
    });
    let pairs = deltas.into_iter().merge_join_by(suspects, |listed, suspect| listed.order().cmp(&suspect.order()));
    let join = |mut listed: KeyDelta, suspect: KeyDelta| {
        let units =
            take(&mut listed.units).into_iter().merge_join_by(suspect.units, |left, right| left.name.cmp(&right.name));
        KeyDelta { units: units.map(|pair| pair.into_left()).collect(), ..listed }
    };
    pairs.map(|pair| pair.reduce(join)).collect()
}

/// Cuts a delta with many units into several. Each comes with whether it continues the one before.
///
/// A key that is touched as a whole stays in one, so that its rows can be deleted as a range.
fn cut_key(delta: KeyDelta, units_max: usize) -> SmallVec<[(KeyDelta, bool); 1]> {
    if delta.whole || delta.units.len() <= units_max {
        return SmallVec::from_buf([(delta, false)]);
    }
    let chunks = delta.units.chunks(units_max).enumerate();
    chunks
        .map(|(index, units)| (KeyDelta { units: units.into(), key: delta.key.clone(), ..delta }, index > 0))
        .collect()
}
