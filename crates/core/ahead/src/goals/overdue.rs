//! Notes on disk which writes in reach the replica lacks, and when they are due.
//!
//! After a restart no peer may be left that knows their age. And a link that has ended still counts until it has been silent
//! for long enough, which a restart must not cut short. The note only ever makes a write due sooner, and makes reads wait only
//! where the replica still lacks some of its writes.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector, without};
use cellmesh_replica::{Note, Replica};

use super::Reach;
use super::own::STRETCHES_MAX;
use super::timeline::Dated;
use crate::knowledge::Packed;

/// The spans that are overdue, the dates, and a mark that those name every overdue write. Releases up to 0.5.1 wrote only the
/// spans, and 0.6.0 wrote no mark.
const NOTE: &[u8] = b"overdue";

#[derive(Default)]
pub(crate) struct Overdue {
    noted: Spans,
    /// The writes that its dates name.
    dated: Knowledge,
    has_note: bool,
    /// A backlog shrinks all the time, so the note follows it only now and then.
    renew_at: Duration,
    /// A note of the last run stays until its links can be back. One of this run goes with its backlog.
    kept_until: Duration,
}

impl Overdue {
    pub fn recall(replica: &Replica, reach: &mut Reach) -> Self {
        // A failed read is in the replica's health.
        let note = replica.note(NOTE).ok().flatten();
        let parts = note.as_ref().and_then(|note| postcard::take_from_bytes::<Vec<Span>>(note).ok());
        let (spans, rest) = parts.unwrap_or_default();
        let noted = Spans::from_iter(spans.into_iter().filter(|span| !span.is_empty()));
        // The note may be a round old, and the cell may have been away for as long as a gap that keeps ages.
        let passed = reach.config.round() + reach.config.patience();
        let (dates, mark) = postcard::take_from_bytes::<Vec<Dated>>(rest).unwrap_or_default();
        let dated = writes_of(&dates);
        let lacking = dated.lacked_by(&replica.published().knowledge).spans();
        let overdue = if mark.is_empty() { noted.clone() } else { &noted & &lacking };
        reach.recall(
            overdue,
            dates.into_iter().map(|(time_left, Packed(writes))| (time_left.saturating_sub(passed), writes)),
        );
        let kept_until = if note.is_some() { reach.config.silence } else { Duration::ZERO };
        Self { noted, dated, has_note: note.is_some(), renew_at: reach.config.silence, kept_until }
    }

    /// What the disk refuses is tried again at the next call.
    pub fn follow(&mut self, reach: &Reach, known: &Knowledge, replica: &Replica, now: Duration) {
        // A range that has been dropped lacks all that a peer once named there.
        let kept = |spans: &Spans| {
            if spans.is_empty() { Spans::new() } else { spans & &(&replica.accepted() | &known.spans()) }
        };
        let (config, spans) = (&reach.config, kept(&reach.overdue(known, now)));
        let lacks_any = reach.lacks_any();
        let has_grown = !without(&spans, &self.noted).is_empty()
            || (!spans.is_empty()
                && !(&reach.overdue(&Knowledge::joined([known, &self.dated]), now) & &spans).is_empty());
        let has_dropped = now >= self.kept_until && kept(&self.noted) != self.noted;
        // A link that trails far has overdue writes at one look and none at the next, so the note does not follow that at once.
        let has_ended = spans.is_empty() && !self.noted.is_empty() && now >= self.renew_at;
        let is_time = now >= self.renew_at && (self.has_note || lacks_any);
        if has_grown || has_dropped || has_ended || is_time || (self.has_note && !lacks_any && now >= self.kept_until) {
            let lacked = reach.lacked().lacked_by(known);
            let dates = dates([&thinned(lacked), known], reach, now);
            let has_note = !spans.is_empty() || !dates.is_empty();
            let encode =
                || postcard::to_stdvec(&(Vec::from_iter(spans.iter()), &dates, true)).expect("dates always encode");
            let note = Note { name: NOTE.into(), value: has_note.then(|| encode().into()) };
            if (!has_note && !self.has_note) || replica.put_notes(vec![note]).is_ok() {
                (self.noted, self.has_note, self.renew_at) = (spans, has_note, now + config.round());
                self.dated = writes_of(&dates);
            }
        }
    }
}

fn writes_of(dates: &[Dated]) -> Knowledge {
    Knowledge::joined(dates.iter().map(|(_, Packed(writes))| writes))
}

/// Joins neighbouring stretches until a note can hold them. That can only make a write due sooner.
fn thinned(writes: Knowledge) -> Knowledge {
    let (mut thinned, width) = (Knowledge::default(), writes.stretch_count().div_ceil(STRETCHES_MAX));
    if width <= 1 {
        return writes;
    }
    for run in Vec::from_iter(writes.iter()).chunks(width) {
        let span = run[0].0.start.clone()..run[run.len() - 1].0.end.clone();
        thinned.set(span, run.iter().fold(Vector::default(), |all, (_, writes)| all.join(writes)));
    }
    thinned
}

/// Each stretch gets the date of its oldest write, taken at the start of a round. One that has come in reach within the last is left out.
fn dates([lacked, known]: [&Knowledge; 2], reach: &Reach, now: Duration) -> Vec<Dated> {
    let (config, mut steps) = (&reach.config, BTreeMap::<Duration, Packed>::new());
    for (span, writes) in lacked.iter() {
        let time_left = reach.timeline.time_left((span, writes), &known.least(span), now).unwrap_or(config.due());
        let step = config.round() * time_left.div_duration_f64(config.round()) as u32;
        (step + config.round() < config.due())
            .then(|| steps.entry(step).or_default().0.set(span.clone(), writes.clone()));
    }
    steps.into_iter().collect()
}
