//! The second home's side: it saves carbons as notes until it has their writes, and merges them if their writer does not send those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Frame, Knowledge, Now, Span, overlap, probe};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Carbon, Page, only};
use crate::log::entry::{Entry, Head, WrittenRange};
use crate::publish::Publisher;
use crate::store::{malformed, take};
use crate::{Event, Note, Positions, Receipt, Refusal, Replica, Source, StorageError, Verdict};

/// Then a number, which is used again so that the store sees few names. The value is a [`Saved`].
const PREFIX: &[u8] = b"carbon1/";
/// Carbons take at most this much memory, and no more than an eighth of the room.
const BYTES_MAX: usize = 16 << 20;
const SOURCE: Source = Source(0);

/// The least and the most time between two tries at merging a series.
const RETRY_MIN: Duration = Duration::from_millis(20);
const RETRY_MAX: Duration = Duration::from_secs(1);
/// No more is expected of a series after this long.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// A series is merged at this age though its writer is heard.
const PATIENCE: Duration = Duration::from_secs(2);
/// A series that cannot be merged is given up this long after its writer's disk has gone.
const LAST_TRIES_TIME: Duration = Duration::from_secs(10);
const _: () =
    assert!(RETRY_MAX.as_millis() < LAST_TRIES_TIME.as_millis() && IDLE_TIME.as_millis() <= PATIENCE.as_millis());

/// What is known of the cell that a carbon came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    /// Sync should bring its writes.
    Heard,
    /// It may come back with them.
    Silent,
    /// It is retired, or has another disk.
    Gone,
}

/// A cell, and the number of the disk that it had.
type Sender = (CellId, Option<u64>);

#[derive(Serialize, Deserialize)]
struct Saved(Sender, Blob);

#[derive(Default)]
pub(crate) struct KeptCarbons {
    has_any: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By their actor and number, and so in the order in which they can be merged.
    series: BTreeMap<(Actor, u64), Series>,
    bytes: usize,
    /// The numbers below `note_count` that no note has.
    free_notes: BTreeSet<u32>,
    note_count: u32,
}

struct Series {
    sender: Sender,
    /// Each with the number of its note.
    carbons: Vec<(u32, Blob)>,
    /// The last write to each of its ranges that the replica may lack.
    lasts: BTreeMap<WrittenRange, u64>,
    added_at: Duration,
    merging: Merging,
    gone_at: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Merging {
    /// It is not to be tried before this uptime.
    Resting(Duration),
    Due,
    /// The replica has taken all that it had by then: so many carbons.
    Done(usize),
}

/// One page, as a link would have brought it.
struct Delivery {
    counts: bool,
    receipts: Vec<Receipt>,
    frames: Vec<Frame>,
}

fn name_of(number: u32) -> Blob {
    [PREFIX, &number.to_be_bytes()].concat().into()
}

fn decode(mut bytes: &[u8]) -> Result<Carbon, StorageError> {
    take(&mut bytes)
}

impl State {
    fn continues_series(&self, carbon: &Carbon) -> bool {
        self.series.get(&(carbon.actor, carbon.series)).map_or(0, |it| it.carbons.len() as u64) == carbon.number
    }

    fn add(&mut self, Saved(sender, bytes): Saved, carbon: &Carbon, note: u32, now: Duration) {
        let (carbons, lasts, merging) = (Vec::new(), BTreeMap::new(), Merging::Resting(now));
        let new = Series { sender, carbons, lasts, added_at: now, merging, gone_at: None };
        let series = self.series.entry((carbon.actor, carbon.series)).or_insert(new);
        series.lasts.extend(carbon.pages.iter().map(|page| (page.range, page.last)));
        self.bytes += bytes.len();
        series.carbons.push((note, bytes));
        series.added_at = now;
    }
}

impl Series {
    fn lacks_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (Span, u64)> + 'a {
        let lasts = self.lasts.iter().filter(|_| self.merging != Merging::Done(self.carbons.len()));
        lasts.filter_map(|(range, last)| Some((overlap(&range.span(), span)?, *last)))
    }

    fn bytes(&self) -> Vec<Blob> {
        self.carbons.iter().map(|(_, bytes)| bytes.clone()).collect()
    }
}

/// What a replica with this knowledge lacks of a series in a span, in order.
fn deliveries(carbons: &[Blob], span: &Span, known: &Knowledge) -> Result<Vec<Delivery>, StorageError> {
    let (mut bases, mut deliveries) = (BTreeMap::new(), Vec::new());
    for bytes in carbons {
        let Carbon { actor, pages, .. } = decode(bytes)?;
        for Page { range, basis, before, last, counts, entries } in pages {
            bases.extend(basis.map(|basis| (range, basis)));
            let lacked = overlap(&range.span(), span).filter(|part| !known.covers(part, &only(actor, last)));
            let Some(part) = lacked else { continue };
            let mut basis = bases.get(&range).ok_or_else(|| malformed("a carbon has no basis"))?.clone();
            basis.raise(&range.span(), &only(actor, before));
            let (mut publisher, mut receipts, mut rest) = (Publisher::for_carbon(basis), Vec::new(), &entries[..]);
            while !rest.is_empty() {
                let entry = Entry::take(&mut rest)?;
                let Head::Write { notes, .. } = &entry.head else { return Err(malformed("a carbon has only writes")) };
                receipts.extend(Receipt::all_among(notes, Dot { actor, sequence: entry.sequence })?);
                publisher.read_entry(entry, || None)?;
            }
            let records = publisher.into_records();
            let frames = records.iter().filter_map(|record| Some(record.frame(overlap(&record.span, &part)?)));
            receipts.retain(|it| overlap(&Border::around(it.position..=it.position), &part).is_some());
            deliveries.push(Delivery { counts, receipts, frames: frames.collect() });
        }
    }
    Ok(deliveries)
}

impl Replica {
    pub(crate) fn load_carbons(&self) -> Result<(), Refusal> {
        let (state, mut found) = (&mut *self.carbons.state.lock(), Vec::new());
        for (name, value) in self.notes(PREFIX, b"", usize::MAX)? {
            let (note, saved) =
                (name.last_chunk().map_or(0, |it| u32::from_be_bytes(*it)), take::<Saved>(&mut &*value)?);
            state.free_notes.extend(state.note_count..note);
            state.note_count = note + 1;
            found.push((decode(&saved.1)?, saved, note));
        }
        for (carbon, saved, note) in found.into_iter().sorted_by_key(|(carbon, ..)| carbon.number) {
            // Damage may have taken one before it.
            if state.continues_series(&carbon) {
                state.add(saved, &carbon, note, Duration::ZERO);
            } else {
                state.free_notes.insert(note);
                self.log_notes(vec![Note { name: name_of(note), value: None }]);
            }
        }
        self.carbons.has_any.store(!state.series.is_empty(), Ordering::Release);
        Ok(())
    }

    /// Whether it has any.
    #[inline]
    pub fn has_carbons(&self) -> bool {
        self.carbons.has_any.load(Ordering::Acquire)
    }

    /// Saves a [carbon](Carbon::encode) of another cell, and returns its place in the log.
    ///
    /// It does not if it lacks the earlier ones of the series, takes no frames for one of its ranges, or has no room.
    pub fn keep_carbon(&self, sender: (CellId, Option<u64>), bytes: &Blob, now: Now) -> Option<crate::Lsn> {
        let (carbon, saved) = (decode(bytes).ok()?, Saved(sender, bytes.clone()));
        let state = &mut *self.carbons.state.lock();
        let is_accepted = |page: &Page| self.accepted.read().gaps(&page.range.span()).next().is_none();
        let has_room = state.bytes + bytes.len() <= BYTES_MAX.min(self.config.room_bytes / 8) && self.health().is_ok();
        (has_room && state.continues_series(&carbon) && carbon.pages.iter().all(is_accepted)).then_some(())?;
        let note = state.free_notes.first().copied().unwrap_or(state.note_count);
        let lsn = self.put_notes(vec![Note::encoding(&name_of(note), &saved)]).ok()?;
        state.note_count += u32::from(!state.free_notes.remove(&note));
        state.add(saved, &carbon, note, now.uptime);
        self.carbons.has_any.store(true, Ordering::Release);
        Some(lsn)
    }

    /// Throws away the carbons that are needed no longer, and has [`Self::merge_staged`] merge those that sync does not replace.
    ///
    /// Call it every few tens of milliseconds while there are any. `is_held` says whether the map lists this cell in a range.
    pub fn review_carbons(
        &self,
        writer_of: impl Fn(&CellId, Option<u64>) -> Writer,
        is_held: impl Fn(Positions) -> bool,
        now: Duration,
    ) {
        let (known, mut state) = (self.published().knowledge, self.carbons.state.lock());
        let (mut ended, mut is_due, mut later_actor) = (Vec::new(), false, None);
        for (&(actor, number), series) in state.series.iter_mut().rev() {
            let age = now.saturating_sub(series.added_at);
            let is_closed = later_actor.replace(actor) == Some(actor) || age >= IDLE_TIME;
            series.lasts.retain(|range, last| {
                !known.covers(&range.span(), &only(actor, *last)) && (age < PATIENCE || is_held(range.positions()))
            });
            if series.lasts.is_empty() || series.merging == Merging::Done(series.carbons.len()) {
                ended.extend(is_closed.then_some((actor, number)));
                continue;
            }
            let writer = writer_of(&series.sender.0, series.sender.1);
            series.gone_at = (writer == Writer::Gone).then(|| series.gone_at.unwrap_or(now));
            let is_wanted = writer != Writer::Heard || age >= PATIENCE;
            match series.merging {
                Merging::Resting(until) if series.gone_at.is_some_and(|at| at + LAST_TRIES_TIME < until) => {
                    probe!("a carbon is given up");
                    ended.push((actor, number));
                }
                Merging::Resting(until) if now < until => {}
                _ if is_wanted => (series.merging, is_due) = (Merging::Due, true),
                _ => {}
            }
        }
        let ended = ended.iter().filter_map(|key| state.series.remove(key)).flat_map(|it| it.carbons).collect_vec();
        if !ended.is_empty() && self.health.check_not_stopped().is_ok() {
            // They follow the merges that have replaced them.
            self.log_riding_notes(ended.iter().map(|(note, _)| Note { name: name_of(*note), value: None }).collect());
        }
        state.bytes -= ended.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        state.free_notes.extend(ended.iter().map(|(note, _)| *note));
        self.carbons.has_any.store(!state.series.is_empty(), Ordering::Release);
        drop(state);
        if is_due {
            self.health.announce(Event::MergeDue);
        }
    }

    /// Merges the series that are due.
    pub(crate) fn merge_due_carbons(&self, now: Now) -> Result<(), Refusal> {
        let mut state = self.carbons.state.lock();
        let due = state.series.iter().filter(|(_, series)| series.merging == Merging::Due);
        let due = due.map(|(key, series)| (*key, series.bytes())).collect_vec();
        for (key, carbons) in due {
            drop(state);
            let is_whole = match self.merge_series(&carbons, &cellmesh_crdt::RING, now) {
                Err(Refusal::Busy) => return Err(Refusal::Busy),
                merged => merged == Ok(true),
            };
            state = self.carbons.state.lock();
            state.series.entry(key).and_modify(|series| {
                let rest = (now.uptime.saturating_sub(series.added_at) / 8).clamp(RETRY_MIN, RETRY_MAX);
                series.merging =
                    if is_whole { Merging::Done(carbons.len()) } else { Merging::Resting(now.uptime + rest) };
            });
        }
        Ok(())
    }

    /// Merges what it can of those in a span that the cell is leaving, and accepts the span meanwhile.
    pub(crate) fn merge_carbons_for_handover(&self, span: &Span, now: Now) {
        let lacking = self.series_lacking_in(span);
        if !lacking.is_empty() {
            probe!("carbons are merged for a handover");
            let kept = self.kept();
            self.set_accepted(kept.iter().chain([span]).cloned().collect());
            lacking.iter().for_each(|(_, carbons)| _ = self.merge_series(carbons, span, now));
            self.set_accepted(kept);
        }
    }

    /// Returns whether the replica has taken all of it. A frame whose base has yet to come from another home is rejected.
    fn merge_series(&self, carbons: &[Blob], span: &Span, now: Now) -> Result<bool, Refusal> {
        let (mut is_whole, accepted) = (true, self.accepted());
        for Delivery { receipts, frames, .. } in deliveries(carbons, span, &self.latest(span).0)? {
            // A split may have parted the range since.
            let parts = frames.iter().flat_map(|it| accepted.overlapping(&it.span).filter_map(|span| it.within(span)));
            let parts = parts.collect_vec();
            is_whole &= frames.iter().all(|frame| accepted.gaps(&frame.span).next().is_none());
            if !parts.is_empty() {
                self.add_receipts(&receipts)?;
            }
            for frame in parts {
                probe!("a carbon is merged");
                is_whole &= matches!(self.accept(&frame, SOURCE, now)?, Verdict::Accepted(_));
            }
        }
        Ok(is_whole)
    }

    fn series_lacking_in(&self, span: &Span) -> Vec<(Sender, Vec<Blob>)> {
        let state = self.carbons.state.lock();
        let lacking = state.series.values().filter(|series| series.lacks_in(span).next().is_some());
        lacking.map(|series| (series.sender.clone(), series.bytes())).collect()
    }

    /// The last writes to each range in a span that it has only in carbons.
    pub fn only_in_carbons(&self, span: &Span) -> Knowledge {
        let mut writes = Knowledge::default();
        for ((actor, _), series) in &self.carbons.state.lock().series {
            series.lacks_in(span).for_each(|(part, last)| writes.raise(&part, &only(*actor, last)));
        }
        if writes.is_empty() { writes } else { writes.lacked_by(&self.latest(span).0) }
    }

    /// Those that their writer may have shown, at the position of each key, for each cell and disk that they came from.
    pub fn keys_only_in_carbons(&self, span: &Span) -> BTreeMap<(CellId, Option<u64>), Knowledge> {
        let mut all = BTreeMap::<_, Knowledge>::new();
        for (sender, carbons) in self.series_lacking_in(span) {
            let Ok(Carbon { actor, .. }) = decode(&carbons[0]) else { continue };
            let deliveries = deliveries(&carbons, span, &self.latest(span).0).unwrap_or_default();
            for frame in deliveries.iter().filter(|it| it.counts).flat_map(|it| &it.frames) {
                for at in frame.keys.iter().map(|delta| delta.position) {
                    let writes = all.entry(sender.clone()).or_default();
                    writes.raise(&Border::around(at..=at), &only(actor, frame.upto.get(actor)));
                }
            }
        }
        all
    }
}
