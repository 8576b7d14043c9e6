//! The open window: history records coalesced, so that an item touched many times is sent once.
//!
//! Records wait in [runs](super::run) while they can. The rest are listed item by item.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{
    Actor, Blob, Border, Dot, Frame, KeyDelta, Position, Removal, Removals, Span, Unit, Vector, overlap, probe,
};
use cellmesh_replica::Record;
use itertools::Itertools;
use rangemap::RangeMap;

use super::run::Run;
use crate::spans::{entries_within, is_inside_key, push_unit};
use crate::weight;

/// The sender's knowledge at a window's two ends.
#[derive(Clone, PartialEq, Eq)]
struct Ends {
    base: Vector,
    upto: Vector,
}

#[derive(Default)]
pub(super) struct Window {
    /// By their start. None overlaps another, or `ends`.
    runs: BTreeMap<Border, Run>,
    /// The sums of their two weights.
    run_weight: usize,
    kept_weight: usize,
    ends: RangeMap<Border, Ends>,
    /// The last state of each item to send.
    units: BTreeMap<Border, Unit>,
    /// The keys that were touched whole, each over as much of it as its record covered.
    wholes: RangeMap<Border, (Position, Blob)>,
    /// The last removal of each actor from each item, by where that starts.
    removals: BTreeMap<Border, Vec<Removal>>,
    weight: usize,
}

impl Window {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty() && self.runs.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.weight + self.run_weight
    }

    /// Adds the part of a record that lies in the span. `echo` is what its frame reached, if that came from the peer itself.
    ///
    /// A run counts an item each time that it is touched, so runs keep no more than `kept_weight_max` in all.
    pub fn add(&mut self, record: &Arc<Record>, span: &Span, echo: Option<&Vector>, kept_weight_max: usize) {
        let has_run = self.runs.get(&span.start).is_some_and(|run| run.span == *span);
        if echo.is_some() && !has_run && self.runs_over(span).is_empty() {
            return self.list_record(record, span, echo);
        }
        let may_run = || {
            let cuts_a_key = is_inside_key(&span.start) || is_inside_key(&span.end);
            !cuts_a_key
                && !self.ends.overlaps(span)
                && self.runs_over(span).is_empty()
                && !planted::on(Bug::RevivedRemoval)
        };
        let weight = (record.span == *span && (has_run || may_run()))
            .then(|| record.keys.iter().map(weight::of_key).sum::<usize>() + record.removals.memory_bytes());
        let Some(weight) = weight.filter(|weight| self.kept_weight + weight + size_of::<Record>() <= kept_weight_max)
        else {
            self.runs_over(span).iter().for_each(|start| self.list_run(start));
            return self.list_record(record, span, echo);
        };
        let kept_weight = weight + size_of::<Record>();
        let new = || Run { span: span.clone(), records: Vec::new(), weight: 0, kept_weight: 0 };
        let (run, weight) = (self.runs.entry(span.start.clone()).or_insert_with(new), echo.map_or(weight, |_| 0));
        run.records.push((record.clone(), echo.cloned()));
        (run.weight, run.kept_weight) = (run.weight + weight, run.kept_weight + kept_weight);
        (self.run_weight, self.kept_weight) = (self.run_weight + weight, self.kept_weight + kept_weight);
    }

    /// The starts of the runs that overlap the span, from the last to the first.
    fn runs_over(&self, span: &Span) -> Vec<Border> {
        let reaching = self.runs.range(..&span.end).rev().take_while(|(_, run)| run.span.end > span.start);
        reaching.map(|(start, _)| start.clone()).collect()
    }

    fn take_run(&mut self, start: &Border) -> Run {
        let run = self.runs.remove(start).expect("it was just found");
        (self.run_weight, self.kept_weight) = (self.run_weight - run.weight, self.kept_weight - run.kept_weight);
        run
    }

    fn list_run(&mut self, start: &Border) {
        let Run { span, records, .. } = self.take_run(start);
        records.iter().for_each(|(record, echo)| self.list_record(record, &span, echo.as_ref()));
    }

    fn list_record(&mut self, record: &Record, span: &Span, echo: Option<&Vector>) {
        match echo {
            Some(their_upto) => self.list_echo(record, span, their_upto),
            None => self.list_news(record, span),
        }
    }

    fn list_news(&mut self, record: &Record, span: &Span) {
        let opened = self.ends.gaps(span).map(|gap| (gap, record.before.clone())).collect_vec();
        let extended = entries_within(&self.ends, span).into_iter().map(|(piece, ends)| (piece, ends.base));
        for (piece, base) in extended.chain(opened) {
            self.ends.insert(piece, Ends { base, upto: record.after.clone() });
        }
        for removal in record.removals.between(span, &record.before, &record.after).named {
            self.add_removal(removal);
        }
        for delta in KeyDelta::reaching(&record.keys, span) {
            let Some((is_whole, units)) = delta.units_within(span) else { continue };
            if is_whole && !planted::on(Bug::RevivedRemoval) {
                let whole = key_span(delta, span);
                self.take_units(&whole).for_each(drop);
                self.weight += whole_weight(self.wholes.overlaps(&whole));
                self.wholes.insert(whole, (delta.position, delta.key.clone()));
            }
            for unit in units {
                self.list(
                    Border::At { position: delta.position, key: delta.key.clone(), unit: unit.name.clone() },
                    unit,
                );
            }
        }
    }

    /// An echo's items are not sent back. But an item that is sent anyway must go in its last state, whoever caused that.
    fn list_echo(&mut self, record: &Record, span: &Span, their_upto: &Vector) {
        let open = entries_within(&self.ends, span);
        if open.is_empty() {
            return;
        }
        for (piece, ends) in open {
            self.ends.insert(piece, Ends { base: ends.base.join(their_upto), upto: record.after.clone() });
        }
        for delta in KeyDelta::all_within(&record.keys, span) {
            if delta.whole {
                for part in self.units.range_mut(key_span(&delta, span)).flat_map(|(_, unit)| &mut unit.parts) {
                    self.weight -= weight::of_part(part);
                    part.versions.clear();
                    self.weight += weight::of_part(part);
                }
            }
            for mut unit in delta.units {
                let border = Border::At { position: delta.position, key: delta.key.clone(), unit: unit.name.clone() };
                if !self.wholes.contains_key(&border) {
                    let Some(listed) = self.units.get(&border) else { continue };
                    if !listed.lists_all_counts() {
                        unit.parts.retain(|part| listed.find(&part.name).is_ok());
                    }
                }
                probe!("sync: the peer changed an item that a window sends");
                self.list(border, &unit);
            }
        }
    }

    fn add_removal(&mut self, removal: Removal) {
        let here = self.removals.entry(removal.start()).or_default();
        match here.binary_search_by(|it| (&it.item, it.dot.actor).cmp(&(&removal.item, removal.dot.actor))) {
            Ok(index) => here[index].dot = here[index].dot.max(removal.dot),
            Err(index) => {
                self.weight += removal.memory_bytes();
                here.insert(index, removal);
            }
        }
    }

    /// That of a whole key stays until all of the key has been taken.
    fn take_removals(&mut self, span: &Span, base: &Vector, upto: &Vector) -> Removals {
        let (mut named, mut reach) = (Vec::new(), span.clone());
        if let Border::At { unit, .. } = &mut reach.start {
            *unit = Blob::default();
        }
        for (_, here) in self.removals.extract_if(reach, |_, _| true).collect_vec() {
            for removal in here {
                self.weight -= removal.memory_bytes();
                named.extend(removal.meets(span).then(|| removal.clone().between(base, upto)).flatten());
                let key = Border::around_key(removal.position, &removal.key);
                let is_left = removal.item.is_none() && overlap(span, &key).is_none_or(|taken| taken != key);
                if (is_left || !removal.meets(span)) && self.ends.overlaps(&key) {
                    self.add_removal(removal);
                }
            }
        }
        Removals::new(named, Vector::default())
    }

    fn list(&mut self, border: Border, unit: &Unit) {
        let listed = self.units.entry(border).or_insert_with_key(|border| {
            let empty = Unit::named(unit.name.clone());
            self.weight += entry_weight(border, &empty);
            empty
        });
        let drops_removals = planted::on(Bug::RevivedRemoval);
        listed.list_copies(
            unit.parts.iter().filter(|part| !drops_removals || !part.versions.is_empty()),
            |part, old| {
                self.weight += weight::of_part(part);
                self.weight -= old.map_or(0, weight::of_part);
            },
        );
    }

    /// Closes the window over the span, and returns its frames.
    pub fn take(&mut self, span: &Span) -> Vec<Frame> {
        let mut frames = Vec::new();
        for start in self.runs_over(span) {
            if span.start <= start && self.runs[&start].span.end <= span.end {
                frames.push(self.take_run(&start).into_frame());
            } else {
                self.list_run(&start);
            }
        }
        for (piece, Ends { base, upto }) in entries_within(&self.ends, span) {
            // A frame says "whole" of all of a key that lies in it, so it must end where the mark does.
            let marks = self.wholes.overlapping(&piece).flat_map(|(whole, _)| [&whole.start, &whole.end]);
            let cuts = marks.filter(|border| is_inside_key(border) && piece.contains(border)).cloned().collect_vec();
            for (start, end) in [piece.start].into_iter().chain(cuts).chain([piece.end]).dedup().tuple_windows() {
                let keys = self.take_keys(&(start.clone()..end.clone()));
                self.ends.remove(start.clone()..end.clone());
                let removals = self.take_removals(&(start.clone()..end.clone()), &base, &upto);
                frames.push(Frame { keys, removals, ..Frame::rise(start..end, base.clone(), upto.clone()) });
            }
        }
        if self.ends.is_empty() {
            self.removals.clear();
            self.weight = 0;
        }
        frames.sort_by(|left, right| left.span.start.cmp(&right.span.start));
        join_rises(frames)
    }

    fn take_keys(&mut self, span: &Span) -> Vec<KeyDelta> {
        let mark = |(_, (position, key)): (&Span, &(Position, Blob))| KeyDelta {
            position: *position,
            key: key.clone(),
            whole: true,
            ..KeyDelta::default()
        };
        let wholes = self.wholes.overlapping(span).map(mark).collect_vec();
        self.wholes.remove(span.clone());
        let mut keys = Vec::new();
        for (border, unit) in self.take_units(span) {
            if let Border::At { position, key, .. } = border {
                push_unit(&mut keys, position, &key, unit);
            }
        }
        KeyDelta::merge(wholes, keys)
    }

    fn take_units(&mut self, span: &Span) -> impl Iterator<Item = (Border, Unit)> {
        let taken = self.units.extract_if(span.clone(), |_, _| true);
        taken.inspect(|(border, unit)| self.weight -= entry_weight(border, unit))
    }
}

/// Makes one frame of each run of neighbours that touch nothing and raise the same entries alike.
///
/// Keys that were merged by themselves cut the knowledge into thousands of stretches, and each write raises them all.
/// That those writes touched nothing there holds whatever else is known, so the frame leaves the other entries out.
fn join_rises(frames: Vec<Frame>) -> Vec<Frame> {
    const RUN_FRAMES_MIN: usize = 4;
    fn rises(frame: &Frame) -> impl Iterator<Item = (Actor, u64, u64)> {
        frame.base.differences(&frame.upto)
    }
    let continues = |one: &Frame, next: &Frame| {
        [one, next].iter().all(|frame| frame.keys.is_empty() && frame.removals.is_empty())
            && one.span.end == next.span.start
            && rises(one).eq(rises(next))
    };
    let lengths = frames.chunk_by(continues).map(<[Frame]>::len).collect_vec();
    let (mut frames, mut joined) = (frames.into_iter(), Vec::new());
    for length in lengths {
        let mut run = frames.by_ref().take(length);
        if length < RUN_FRAMES_MIN {
            joined.extend(run);
        } else if let Some((first, last)) = run.next().zip(run.last()) {
            let dots = |(actor, from, to)| (Dot { actor, sequence: from }, Dot { actor, sequence: to });
            let (base, upto): (Vec<_>, Vec<_>) = rises(&first).map(dots).unzip();
            joined.push(Frame { span: first.span.start..last.span.end, base: base.into(), upto: upto.into(), ..first });
        }
    }
    joined
}

/// As much of a delta's key as lies in the span that the delta was cut to.
fn key_span(delta: &KeyDelta, span: &Span) -> Span {
    overlap(span, &Border::around_key(delta.position, &delta.key)).expect("the delta lies in the span")
}

/// Marks are weighed when they are first made, and given back only when the whole window closes.
fn whole_weight(marked_before: bool) -> usize {
    if marked_before { 0 } else { 2 * weight::OVERHEAD_BYTES }
}

fn entry_weight(border: &Border, unit: &Unit) -> usize {
    let key_bytes = if let Border::At { key, .. } = border { key.len() } else { 0 };
    weight::OVERHEAD_BYTES + key_bytes + weight::of_unit(unit)
}
