//! What a peer has been told of this replica's knowledge, so that each message need only say what has risen.
//!
//! Most reads show a key that has not changed since its range was last told, and take no report at all.

use std::collections::HashMap;

use cellmesh_crdt::{Border, Knowledge, Position, RING, Span, Spans, Vector, overlap};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Replica};

use super::Batch;
use crate::Table;
use crate::wire::{self, Item, Rise};

/// A range with more stretches of knowledge is not reported whole. Each may name hundreds of actors.
const STRETCHES_MAX: usize = 8;
/// Nor is one that has been told in more, while more keys may be read ahead.
const TOLD_STRETCHES_MAX: usize = 64;
/// Far more than a cell has. Those of earlier maps are forgotten then, and the others told anew.
const RANGES_MAX: usize = 4096;

/// A range is in one of the two, by the form of its last report.
#[derive(Default)]
pub(super) struct Reported {
    /// The ranges in which the replica knew the same all over, each with the place in the log up to which that is all.
    ranges: HashMap<Stretch, (Vector, Lsn), foldhash::fast::FixedState>,
    pieces: Knowledge,
}

impl Reported {
    /// Adds to a message what the replica has learnt, where its answers lie, since it last told the peer. Returns the place
    /// in the log that this waits for.
    ///
    /// Reads of keys whose changes are synced need only knowledge that is, so they wait for no other client's write.
    pub fn report(
        &mut self,
        batch: &mut Batch,
        (replica, table, reads_ahead): (&Replica, &Table, bool),
        message: &mut Vec<u8>,
    ) -> Lsn {
        let since = if batch.shows_more { Lsn::MAX } else { batch.lsn };
        let (mut report, mut report_lsn) = (Knowledge::default(), Lsn::default());
        let mut told_in_pieces = Vec::new();
        batch.positions.sort_unstable();
        let mut rest = &batch.positions[..];
        while let Some((first, _)) = rest.first() {
            let (range, positions);
            range = table.stretch(table.index_of(*first));
            (positions, rest) = rest.split_at(rest.partition_point(|(at, _)| *at <= range.end));
            let changed_at =
                positions.iter().map(|(_, lsn)| *lsn).max().filter(|_| !batch.shows_more).unwrap_or(Lsn::MAX);
            if !batch.is_doubted && self.ranges.get(&range).is_some_and(|(_, date)| changed_at <= *date) {
                continue;
            }
            let (whole, since) = (range.span(), since.min(changed_at));
            if batch.fetched.is_empty()
                && let Some((known, lsn)) = replica.vector_since(&whole, since)
            {
                report_lsn =
                    report_lsn.max(if self.report_range(range, (&known, lsn), message) { lsn } else { Lsn::default() });
                continue;
            }
            let parts = self
                .parts_to_report(&whole, positions, &replica.published().knowledge, reads_ahead)
                .filter(|_| !batch.has_walked);
            for span in parts.as_deref().unwrap_or(std::slice::from_ref(&whole)) {
                let (mut known, lsn) = replica.known_since(span, since);
                if !batch.fetched.is_empty() {
                    known.join(&batch.fetched.within(span));
                }
                let has_risen = match known.iter().next() {
                    Some((span, vector)) if *span == whole => self.report_range(range, (vector, lsn), message),
                    _ => {
                        self.ranges.remove(&range).inspect(|(told, _)| self.pieces.raise(&whole, told));
                        let has_risen = self.report_pieces(&known, &mut report);
                        told_in_pieces.extend((has_risen && *span == whole).then_some((range, lsn)));
                        has_risen
                    }
                };
                report_lsn = report_lsn.max(if has_risen { lsn } else { Lsn::default() });
            }
        }
        if !report.is_empty() {
            wire::push(message, &Item::Report(report));
        }
        told_in_pieces.into_iter().for_each(|(range, lsn)| wire::push(message, &Item::Rise(range, Rise::new(), lsn)));
        report_lsn
    }

    /// Reading ahead can cut a range into thousands of stretches. Then only those of the answers are told.
    fn parts_to_report(
        &self,
        range: &Span,
        positions: &[(Position, Lsn)],
        known: &Knowledge,
        reads_ahead: bool,
    ) -> Option<Vec<Span>> {
        let has_more = |knowledge: &Knowledge, count| knowledge.stretches_over(range.clone()).nth(count).is_some();
        // A report on the whole range is what joins the stretches again.
        (has_more(known, STRETCHES_MAX) || (reads_ahead && has_more(&self.pieces, TOLD_STRETCHES_MAX))).then(|| {
            // A part is as wide as it can be with no other border in it, so that it adds none of its own.
            let part = |(at, _): &(Position, Lsn)| {
                let at = Border::around(*at..=*at);
                [known, &self.pieces].into_iter().try_fold(range.clone(), |part, it| overlap(&part, &widened(&at, it)))
            };
            Spans::from_iter(positions.iter().filter_map(part)).iter().cloned().collect()
        })
    }

    /// Returns whether there was anything to tell.
    fn report_range(&mut self, range: Stretch, (known, lsn): (&Vector, Lsn), message: &mut Vec<u8>) -> bool {
        if self.ranges.len() > RANGES_MAX {
            self.ranges.clear();
        }
        let (told, date) = self.ranges.entry(range).or_insert_with(|| {
            let told = self.pieces.least(&range.span());
            self.pieces.set(range.span(), Vector::default());
            (told, lsn)
        });
        *date = lsn.max(*date);
        let rise = Rise::from_iter(known.beyond(told));
        if rise.is_empty() {
            return false;
        }
        *told = told.join(known);
        wire::push(message, &Item::Rise(range, rise, lsn));
        true
    }

    /// The same. A stretch takes one entry, in however many pieces it was told before.
    fn report_pieces(&mut self, known: &Knowledge, report: &mut Knowledge) -> bool {
        let mut has_risen = false;
        for (span, vector) in known.iter() {
            if !self.pieces.covers(span, vector) {
                report.set(span.clone(), vector.lacked_by(&self.pieces.least(span)));
                self.pieces.raise(span, vector);
                has_risen = true;
            }
        }
        has_risen
    }
}

/// A span with all the stretches that reach into it. If there are none, that is the ring.
fn widened(span: &Span, knowledge: &Knowledge) -> Span {
    let hull = |all: Span, its: Span| all.start.min(its.start)..all.end.max(its.end);
    knowledge.stretches_over(span.clone()).cloned().reduce(hull).map_or(RING.clone(), |all| hull(all, span.clone()))
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot};

    use super::*;

    fn up_to(sequence: u64) -> Vector {
        (1..=280).map(|actor| Dot { actor: Actor(actor), sequence }).collect()
    }

    fn positions(first: u64, last: u64) -> Span {
        Border::around(Position(first)..=Position(last))
    }

    /// Every hundredth of the first positions is ahead of the others.
    fn cut_up(count: u64) -> Knowledge {
        let mut known = Knowledge::from(vec![(RING.clone(), up_to(1))]);
        (1..=count).for_each(|index| known.set(positions(index * 100, index * 100), up_to(2)));
        known
    }

    #[test]
    fn of_a_range_that_is_cut_up_only_the_stretches_of_the_answers_are_told() {
        let answers = [150, 300].map(|at| (Position(at), Lsn::MAX));
        let told_evenly = Reported { pieces: cut_up(0), ..Reported::default() };
        for reported in [Reported::default(), told_evenly] {
            let parts = reported.parts_to_report(&RING, &answers, &cut_up(20), false);
            assert_eq!(parts, Some(vec![positions(101, 199), positions(300, 300)]));
            assert_eq!(reported.parts_to_report(&RING, &answers, &cut_up(2), false), None);
        }
    }

    #[test]
    fn a_stretch_takes_one_entry_in_however_many_pieces_it_was_told() {
        let (mut reported, mut report) = (Reported { pieces: cut_up(20), ..Reported::default() }, Knowledge::default());
        let known = Knowledge::from(vec![(RING.clone(), up_to(2))]);
        assert!(reported.report_pieces(&known, &mut report));
        assert_eq!([&report, &reported.pieces], [&known; 2]);
    }
}
