//! What becomes of a write that ran twice under one `MESH ONCE` token.
//!
//! That takes the loss of a disk which knew of the first time. So each such write leaves a summary in its receipt. Where
//! two receipts meet, all increments but one write's are made void, and any other command leaves a *rerun*, which
//! `MESH CONFLICTS` lists. A rerun is stored like a part of a number in the key's string unit, whatever the key's type,
//! so it shows nothing and goes when the key is set or deleted.

mod recorder;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::{Age, Blob, Dot, Key, Unit, Vector, probe};
use itertools::Itertools;
pub use recorder::Recorder;
use serde::{Deserialize, Serialize};

use crate::inspect::Conflict;
use crate::kind::Kind;
use crate::number::{Amount, Increment, Item, Number, Point, Role, Terms, Void, WHOLE_UNIT, add_voids};
use crate::stream::layout::Annex;
use crate::{payload, stock};

/// A token is free again after 7 days, while other cells may still have its receipt. Writes that are further apart than
/// any receipt lives only show that a clock is wrong.
const REUSE_MINUTES: Range<u64> = 7 * 24 * 60 - 1..365 * 24 * 60;

/// An age is known only to some minutes, so it corrects a clock only if that was further off than this.
const MISDATED_MINUTES: u64 = 60;

/// Each slows the reads of a string, and more would tell an operator nothing new.
const RERUNS_MAX: usize = 1000;

/// What one write did to one key.
#[derive(Default, Serialize, Deserialize)]
struct Summary {
    /// Of the commands, which a repeat shares.
    digest: [u8; 2],
    /// By the writer's clock.
    minute: u64,
    /// In order of unit.
    additions: Vec<Addition>,
    /// The first command that did something else.
    other: Option<Rerun>,
    stages: Annex<Vec<Stage>>,
    /// By the clock of the cell that settles, if the write's age shows that the writer's was wrong.
    #[serde(skip)]
    true_minute: Option<u64>,
    /// By that cell's running time.
    #[serde(skip)]
    age: Option<Age>,
}

/// What a write added under one of its earlier dots, as it does before a deadline in the past. A longer life may keep that.
#[derive(PartialEq, Serialize, Deserialize)]
struct Stage {
    sequence: u64,
    additions: Vec<Addition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Addition {
    unit: Blob,
    place: Blob,
    /// Unless it began its run: the sequence number of the run's first write, and the run's state before this one.
    before: Option<(u64, Point)>,
    amount: Amount,
}

/// Why a write is listed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum Finding {
    #[default]
    RanTwice,
    /// It counts, since its date is over 7 days after its twin's. One of those dates may be wrong.
    TakenForNewUse,
    /// It counts only once with its twin, whose date was wrong.
    TakenForRepeat,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Rerun {
    command: String,
    /// The first that it changed.
    unit: Blob,
}

/// One of a token's writes. Release 0.2.0 kept no summary.
type Write = (Dot, Option<Summary>);

/// The same, as its receipt has it, with its age.
type Encoded<'a> = (Dot, Option<&'a [u8]>, Age);

impl Summary {
    fn repeats(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| it.true_minute.unwrap_or(it.minute));
        let gaps = [self.minute.abs_diff(other.minute), own.abs_diff(others)];
        self.digest == other.digest && gaps.iter().any(|gap| !REUSE_MINUTES.contains(gap))
    }

    fn dated(self, age: Age, now_ms: u64) -> Self {
        let minute = match age {
            Age::Exactly(age) => minute_before(now_ms, age),
            Age::AtLeast(age) => minute_before(now_ms, age).min(self.minute),
            Age::Held(_) => self.minute,
        };
        let true_minute = Some(minute).filter(|minute| minute.abs_diff(self.minute) > MISDATED_MINUTES);
        Self { true_minute, age: Some(age), ..self }
    }

    /// Whether only a clock that may have been wrong decides if this write repeats one that is dated no later.
    fn doubt_beside(&self, first: &Self, now_ms: u64) -> Option<Finding> {
        let is_a_new_use = |gap: Duration| REUSE_MINUTES.contains(&(gap.as_secs() / 60));
        match (first.age?, self.age?) {
            _ if self.digest != first.digest => None,
            (Age::Held(held), _) => {
                let arrived_minute = minute_before(now_ms, held);
                let is_misdated = first.minute > arrived_minute + MISDATED_MINUTES;
                let gap = Duration::from_mins(self.minute.saturating_sub(arrived_minute));
                (is_misdated && is_a_new_use(gap) && self.repeats(first)).then_some(Finding::TakenForRepeat)
            }
            (Age::Exactly(older) | Age::AtLeast(older), Age::AtLeast(age)) => {
                (!is_a_new_use(older.saturating_sub(age)) && !self.repeats(first)).then_some(Finding::TakenForNewUse)
            }
            _ => None,
        }
    }

    /// What to list for it, whatever it did.
    fn rerun(&self) -> Option<Rerun> {
        let increment =
            || self.additions.first().map(|it| Rerun { command: "an increment".into(), unit: it.unit.clone() });
        self.other.clone().or_else(increment)
    }
}

fn minute_before(now_ms: u64, age: Duration) -> u64 {
    (now_ms / 60_000).saturating_sub(age.as_secs() / 60)
}

impl Addition {
    fn by(&self, dot: Dot) -> Increment {
        let run = Dot { sequence: self.before.as_ref().map_or(dot.sequence, |(first, _)| *first), ..dot };
        Increment { run, sequence: dot.sequence }
    }

    fn void(&self, dot: Dot, terms: Terms) -> Void {
        probe!("types: a repeated increment is void");
        let from = self.before.as_ref().map(|(_, point)| point.clone()).unwrap_or_default();
        let to = Point { sequence: dot.sequence, total: &from.total + &self.amount };
        Void::new(self.by(dot).run, from, to, terms)
    }

    /// What another write of the token added to the same number or, for stock, to any purse.
    fn twin_in<'a>(&self, (dot, summary): &'a Write) -> Option<(Increment, &'a [u8])> {
        let all = &summary.as_ref()?.additions;
        let mut in_unit =
            all[all.partition_point(|it| it.unit < self.unit)..].iter().take_while(|it| it.unit == self.unit);
        let in_any_purse = in_unit.clone().next().filter(|_| *self.unit == [Kind::Stock.tag()]);
        in_unit.find(|twin| twin.place == self.place).or(in_any_purse).map(|twin| (twin.by(*dot), &*twin.place))
    }
}

/// One addition that other writes of its token made too.
struct Repeat<'a> {
    addition: &'a Addition,
    dot: Dot,
    /// The writes before it in the fixed order, and those after it.
    earlier: Vec<&'a Write>,
    later: Vec<&'a Write>,
}

impl Repeat<'_> {
    /// `number` is the addition's own, in this unit.
    fn voids<'u>(&self, unit: &'u Unit, number: &Number<'u>, seen: &Vector) -> Vec<Void> {
        let (addition, own) = (self.addition, self.addition.by(self.dot));
        let (has_come, is_in_run) = (seen.has(self.dot), own.run_among(&number.runs).is_some());
        if has_come && !is_in_run {
            return Vec::new();
        }
        let [earlier, later] = [&self.earlier, &self.later]
            .map(|writes| writes.iter().filter_map(|it| addition.twin_in(it)).collect_vec());
        let ends_this = |&(twin, place): &(Increment, &[u8]), is_first: bool| {
            let other_purse = (*place != *addition.place).then(|| Number::read(unit, place, &[]));
            let number = other_purse.as_ref().unwrap_or(number);
            // Whoever removed it had seen this increment, if only in its other copy. A fold that had not seen this one
            // has counted the first that it had, for good.
            let is_folded = twin.run_among(&number.runs).is_none();
            number.has_removed(twin) || (is_first && is_folded && !is_in_run)
        };
        let arrived = later.iter().filter(|(twin, _)| seen.has(twin.dot()));
        let is_sure = self.earlier.iter().any(|(dot, _)| seen.has(*dot))
            || arrived.enumerate().any(|(index, twin)| ends_this(twin, index == 0));
        if is_sure {
            let is_gone = has_come && number.has_removed(own);
            return Vec::from_iter((!is_gone).then(|| addition.void(self.dot, Terms::Sure)));
        }
        let arrival = (!earlier.is_empty()).then(|| Terms::WithArrivalOf(earlier.iter().map(|it| it.0).collect()));
        let removals =
            later.iter().filter(|(_, place)| **place == *addition.place).map(|it| Terms::WithRemovalOf(it.0));
        removals.chain(arrival).map(|terms| addition.void(self.dot, terms)).collect()
    }
}

/// Makes up for the repeats in a key, as far as they have arrived. Each list has one token's writes with their summaries.
///
/// The first write in a fixed order is the one that counts, so cells that know of different writes never void them all.
/// The others are void for good only once it has arrived, since it may have been lost after its receipt had left.
pub fn settle_repeats(key: &mut dyn Key, tokens: &[Vec<Encoded>]) {
    let now_ms = key.clock_ms();
    let read = |&(dot, summary, age): &Encoded| {
        (dot, summary.and_then(|it| postcard::from_bytes(it).ok()).map(|it: Summary| it.dated(age, now_ms)))
    };
    let in_order =
        |writes: &Vec<Encoded>| writes.iter().map(read).sorted_by_key(|(dot, it): &Write| (it.is_some(), *dot));
    let tokens = tokens.iter().map(|writes| in_order(writes).collect_vec()).collect_vec();
    let (seen, mut numbers) = (key.seen(), BTreeMap::<_, Vec<Repeat>>::new());
    let stages = tokens.iter().flat_map(|writes| stages_of(writes)).collect_vec();
    for writes in tokens.iter().chain(&stages) {
        for (index, (dot, summary)) in writes.iter().enumerate() {
            let Some(summary) = summary else { continue };
            let is_same = |(_, other): &&Write| other.as_ref().is_none_or(|other| other.repeats(summary));
            let [earlier, later] =
                [&writes[..index], &writes[index + 1..]].map(|it| it.iter().filter(is_same).collect_vec());
            for addition in summary.additions.iter().filter(|_| earlier.len() + later.len() > 0) {
                let repeat = Repeat { addition, dot: *dot, earlier: earlier.clone(), later: later.clone() };
                numbers.entry((&addition.unit, &addition.place)).or_default().push(repeat);
            }
            let have_both_come = seen.has(*dot) && earlier.iter().any(|(dot, _)| seen.has(*dot));
            summary.other.iter().filter(|_| have_both_come).for_each(|rerun| rerun.note(*dot, Finding::RanTwice, key));
            let others = writes.iter().filter(|(other, _)| other != dot).filter_map(|(_, other)| other.as_ref());
            let mut doubts =
                others.filter(|it| it.minute <= summary.minute).filter_map(|it| summary.doubt_beside(it, now_ms));
            if let Some((finding, rerun)) = doubts.next().filter(|_| seen.has(*dot)).zip(summary.rerun()) {
                rerun.note(*dot, finding, key);
            }
        }
    }
    let no_unit = Unit::default();
    for ((unit, place), repeats) in numbers {
        crate::erasure::sweep_unit(key, unit);
        let voids = {
            let unit = key.unit(unit).unwrap_or(&no_unit);
            let number = Number::read(unit, place, &[]);
            repeats.iter().flat_map(|repeat| repeat.voids(unit, &number, &seen)).collect()
        };
        add_voids(key, unit, place, voids);
        let twins = repeats.iter().flat_map(|it| it.earlier.iter().filter_map(|write| it.addition.twin_in(write)));
        for other_purse in twins.map(|(_, at)| at).filter(|at| **at != **place).unique() {
            stock::add_surety(key, place, other_purse);
        }
    }
}

/// The first stages of a token's writes as if they were those of a token of their own, then the second, and so on.
fn stages_of(writes: &[Write]) -> impl Iterator<Item = Vec<Write>> {
    let count = writes.iter().flat_map(|(_, summary)| summary).map(|it| it.stages.len()).max().unwrap_or_default();
    let stage_of = |(dot, summary): &Write, index: usize| {
        let stage = summary.as_ref().and_then(|it| it.stages.get(index));
        let (sequence, additions) = stage.map_or((dot.sequence, Vec::new()), |it| (it.sequence, it.additions.clone()));
        let with = |it: &Summary| Summary { additions, other: None, stages: Annex::default(), age: None, ..*it };
        (Dot { sequence, ..*dot }, summary.as_ref().map(with))
    };
    (0..count).map(move |index| writes.iter().map(|write| stage_of(write, index)).collect())
}

impl Rerun {
    fn note(&self, dot: Dot, finding: Finding, key: &mut dyn Key) {
        let id = [dot.actor.0, dot.sequence].map(u64::to_be_bytes);
        let (unit_name, name) = ([Kind::String.tag()], Role::Rerun.part_name(WHOLE_UNIT, id.as_flattened()));
        let has_room = |unit: &Unit| {
            unit.parts.len() < RERUNS_MAX || Item::at(unit, WHOLE_UNIT, b"").all(|item| item.role != Role::Rerun)
        };
        if key.unit(&unit_name).is_none_or(|unit| unit.versions(&name).is_empty() && has_room(unit)) {
            let time_ms = key.clock_ms();
            key.put(&unit_name, &name, time_ms, payload::encode(&(dot.actor, self, finding)));
        }
    }
}

/// The reruns in a unit. `path_of` describes the unit that one changed.
pub(crate) fn reruns(unit: &Unit, path_of: impl Fn(Kind, &Unit) -> String) -> impl Iterator<Item = Conflict> {
    let items = Item::at(unit, WHOLE_UNIT, b"").filter(|item| item.role == Role::Rerun);
    items.dedup_by(|one, next| one.part == next.part).filter_map(move |item| {
        let ((actor, Rerun { command, unit }), rest) = postcard::take_from_bytes(&item.version.payload).ok()?;
        let changed = Unit::named(unit);
        let (kind, path) = Kind::of(&changed).map_or((Kind::String, String::new()), |it| (it, path_of(it, &changed)));
        let value = match postcard::from_bytes(rest).unwrap_or_default() {
            Finding::RanTwice => format!("{} ran twice under one MESH ONCE token", command.to_uppercase()),
            Finding::TakenForNewUse => {
                format!("{command} was taken for a new use of its MESH ONCE token, by a clock that may have been wrong")
            }
            Finding::TakenForRepeat => {
                format!("{command} was taken for a repeat of its MESH ONCE token, by a clock that was wrong")
            }
        };
        Some(Conflict { kind, path, value, actor, time_ms: item.version.time_ms })
    })
}
