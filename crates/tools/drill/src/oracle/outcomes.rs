//! The values that one item may show, given its writes.
//!
//! The rule is that of the merge table. A write replaces only what its cell had seen. Of the assignments left, the latest
//! wins, and every increment that no assignment or removal had seen is added to it. Where it is not known who had seen
//! what, each possibility is allowed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use foldhash::HashSet;
use itertools::Itertools;

use super::Write;
use super::order::{Seen, Timeline};
use crate::mix::Effect;

/// Hybrid time may run ahead of the clock by this much, and by a millisecond for each replacement of the item.
const CLOCK_SLACK_MS: u64 = 50;
/// With more increments in doubt than this, their sums leave hardly a gap, and only the two bounds are checked.
const LISTED_INCREMENTS_MAX: usize = 200;

/// The legal outcomes for one item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcomes {
    may_be_absent: bool,
    /// The assignments that may have won, with 0 for increments that stand on none.
    bases: BTreeSet<i64>,
    /// What the surviving increments may add up to, as the ends of each unbroken stretch of sums, in order.
    totals: Vec<(i64, i64)>,
}

impl Outcomes {
    /// `writes` are in the order that each cell sent them, each with whether the reader has seen it.
    pub fn of(writes: &[(Write, Seen)], timeline: &Timeline) -> Self {
        let resets = last_resets(writes);
        let replaced = |write: &Write| {
            let saw = |(reset, seen): &(Write, Seen)| timeline.saw(reset.moment, write.moment).min(*seen);
            let mut witnesses = resets.iter().filter(|(reset, _)| timeline.may_be_sure(reset.moment, write.moment));
            let sure = witnesses.find(|reset| saw(reset) == Seen::Yes);
            sure.or_else(|| resets.iter().find(|reset| saw(reset) == Seen::Maybe)).map_or(Seen::No, saw)
        };
        let may_be_taken = |write: &Write, by: fn(&Write) -> bool| {
            resets.iter().any(|(reset, _)| by(reset) && timeline.saw(reset.moment, write.moment) != Seen::No)
        };
        let known = || {
            writes
                .iter()
                .rev()
                .filter(|(write, seen)| matches!(write.effect, Effect::Assign(_)) && *seen == Seen::Yes)
                .map(|(write, _)| write)
        };
        let removes = |write: &Write| write.effect == Effect::Remove;
        // Such an assignment can only have given way to another, so the item is there.
        let is_lasting = known().any(|write| !may_be_taken(write, removes));
        // And these only to a later one of their kind, so no clearly earlier one of that kind can be the winner.
        let on_top = known().find(|write| {
            !write.saves_whole() && !may_be_taken(write, |reset| reset.effect == Effect::Remove || reset.saves_whole())
        });
        let beneath = known().find(|write| write.saves_whole() && !may_be_taken(write, removes));
        let assignment_count = writes.iter().filter(|(write, _)| matches!(write.effect, Effect::Assign(_))).count();
        let slack_ns = (CLOCK_SLACK_MS + assignment_count as u64) * 1_000_000;
        let is_clearly_before = |write: &Write, later: Option<&Write>| {
            later.map(|later| timeline.earliest_ns(later.moment))
                > Some(timeline.latest_ns(write.moment).saturating_add(slack_ns))
        };
        let has_lost = |write: &Write| match write.saves_whole() {
            true => on_top.is_some() || is_clearly_before(write, beneath),
            false => is_clearly_before(write, on_top),
        };

        let mut bases = BTreeSet::new();
        let mut increments = Increments::default();
        for (write, seen) in
            writes.iter().filter(|(write, _)| !matches!(write.effect, Effect::Assign(_)) || !has_lost(write))
        {
            match (write.effect, replaced(write)) {
                (Effect::Remove, _) | (_, Seen::Yes) => {}
                (Effect::Assign(value), _) => _ = bases.insert(value),
                (Effect::Add(amount), Seen::No) if *seen == Seen::Yes => increments.certain.push(amount),
                (Effect::Add(amount), _) if *seen == Seen::Yes => {
                    increments.maybe_replaced.entry(write.moment.cell).or_default().push(amount);
                }
                (Effect::Add(amount), _) => increments.maybe_unseen.push(amount),
            }
        }
        if !is_lasting && increments.certain.len() + increments.doubtful().count() > 0 {
            bases.insert(0);
        }
        Self { may_be_absent: !is_lasting && increments.certain.is_empty(), bases, totals: increments.totals() }
    }

    pub fn allows(&self, value: Option<i64>) -> bool {
        let Some(value) = value else { return self.may_be_absent };
        let is_total = |total| self.totals.iter().any(|(least, most)| (*least..=*most).contains(&total));
        self.bases.iter().any(|base| is_total(value.wrapping_sub(*base)))
    }

    /// Whether only one outcome is legal.
    pub fn is_exact(&self) -> bool {
        let total_count: i64 = self.totals.iter().map(|(least, most)| most - least + 1).sum();
        self.bases.len() * total_count as usize + usize::from(self.may_be_absent) == 1
    }

    /// One legal value, unless the item must be absent.
    pub fn example(&self) -> Option<i64> {
        Some(self.bases.last()? + self.totals.last()?.1)
    }
}

impl fmt::Display for Outcomes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_MAX: usize = 8;
        let mut choices: Vec<_> = (self.bases.iter().cartesian_product(&self.totals))
            .map(|(base, (least, most))| [base + least, base + most].iter().dedup().join(" to "))
            .collect();
        if choices.len() > SHOWN_MAX {
            choices.splice(SHOWN_MAX - 1..choices.len() - 1, ["…".to_owned()]);
        }
        choices.extend(self.may_be_absent.then(|| "nothing".to_owned()));
        write!(formatter, "{}", choices.join(" or "))
    }
}

/// The assignments and removals that matter for what was replaced: a cell's later one has seen all that its earlier had.
fn last_resets(writes: &[(Write, Seen)]) -> Vec<(Write, Seen)> {
    let mut taken = HashSet::default();
    let resets = writes.iter().rev().filter(|(write, _)| !matches!(write.effect, Effect::Add(_)));
    resets
        .filter(|(write, seen)| {
            !write.moment.is_saved()
                || taken.insert((write.moment.cell, write.effect == Effect::Remove, write.saves_whole(), *seen as u8))
        })
        .copied()
        .collect()
}

#[derive(Default)]
struct Increments {
    certain: Vec<i64>,
    /// For each cell, in order, those that a reset may have seen. It saw some first few of them.
    maybe_replaced: BTreeMap<u16, Vec<i64>>,
    /// Those that may not have run, or not have reached the reader.
    maybe_unseen: Vec<i64>,
}

impl Increments {
    fn doubtful(&self) -> impl Iterator<Item = i64> {
        self.maybe_replaced.values().flatten().chain(&self.maybe_unseen).copied()
    }

    /// This runs for most reads under load, whose latency would include it. Sums soon merge into a few stretches, so
    /// the work follows the number of increments and not the number of sums.
    fn totals(&self) -> Vec<(i64, i64)> {
        let certain: i64 = self.certain.iter().sum();
        if self.doubtful().count() > LISTED_INCREMENTS_MAX {
            let (down, up): (Vec<_>, Vec<_>) = self.doubtful().partition(|amount| *amount < 0);
            return vec![(certain + down.iter().sum::<i64>(), certain + up.iter().sum::<i64>())];
        }
        let runs = self.maybe_replaced.values().map(Vec::as_slice).chain(self.maybe_unseen.chunks(1));
        let (mut totals, mut shifted) = (vec![(certain, certain)], Vec::new());
        for run in runs {
            let mut last_few = 0;
            for amount in run.iter().rev() {
                last_few += amount;
                shifted.extend(totals.iter().map(|(least, most)| (least + last_few, most + last_few)));
            }
            totals.append(&mut shifted);
            totals.sort_unstable();
            totals.dedup_by(|later, earlier| {
                let touches = later.0 <= earlier.1 + 1;
                earlier.1 = if touches { earlier.1.max(later.1) } else { earlier.1 };
                touches
            });
        }
        totals
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::Effect::{Add, Assign, Remove};
    use crate::oracle::order::Moment;

    const SECOND_NS: u64 = 1_000_000_000;

    /// The outcomes after a settled `SET 10` and then these writes of (cell, effect), a second apart.
    fn outcomes(dark: bool, writes: &[(u16, Effect)]) -> String {
        outcomes_by_clocks(&[], dark, writes)
    }

    /// The same, with each cell's clock ahead by so many milliseconds.
    fn outcomes_by_clocks(leads_ms: &[u64], dark: bool, writes: &[(u16, Effect)]) -> String {
        let clock_leads_ns = leads_ms.iter().map(|lead| lead * 1_000_000).collect();
        let dark_cells = if dark { 0..3 } else { 0..0 };
        let timeline = Timeline { settled_ns: 2, dark_cells, darkness_ns: 3..Moment::NEVER, clock_leads_ns };
        let writes: Vec<_> = (0..)
            .zip([(9, Assign(10))].iter().chain(writes))
            .map(|(second, &(cell, effect))| {
                let moment = Moment { cell, sent_ns: second * SECOND_NS, answered_ns: second * SECOND_NS + 1 };
                (Write { moment, item: Some(0), effect }, Seen::Yes)
            })
            .collect();
        Outcomes::of(&writes, &timeline).to_string()
    }

    #[test]
    fn writes_in_the_dark_have_the_one_outcome_of_the_merge_table() {
        assert_eq!(outcomes(true, &[(0, Add(2)), (1, Add(3))]), "15");
        assert_eq!(outcomes(true, &[(1, Add(3)), (0, Remove), (2, Remove)]), "3");
        assert_eq!(outcomes(true, &[(1, Add(-3)), (0, Assign(100))]), "97");
        assert_eq!(outcomes(true, &[(0, Assign(100)), (0, Add(-1)), (1, Assign(90)), (1, Add(-2))]), "87");
        assert_eq!(outcomes(true, &[(0, Assign(1)), (1, Remove)]), "1");
        assert_eq!(outcomes(true, &[(0, Assign(1)), (1, Assign(2)), (1, Remove)]), "1");
        assert_eq!(outcomes(true, &[(0, Remove)]), "nothing");
    }

    #[test]
    fn an_edit_stays_on_top_of_a_document_that_was_saved_whole_without_it() {
        let timeline = Timeline { dark_cells: 0..2, darkness_ns: 0..Moment::NEVER, ..Timeline::default() };
        let outcomes = |writes: &[(u16, Option<u16>, i64)]| {
            let writes = (1..).zip(writes).map(|(second, &(cell, item, value))| {
                let moment = Moment { cell, sent_ns: second * SECOND_NS, answered_ns: second * SECOND_NS + 1 };
                (Write { moment, item, effect: Assign(value) }, Seen::Yes)
            });
            Outcomes::of(&writes.collect_vec(), &timeline).to_string()
        };
        assert_eq!(outcomes(&[(0, Some(1), 1), (1, None, 2)]), "1");
        assert_eq!(outcomes(&[(0, Some(1), 1), (0, None, 2)]), "2");
        assert_eq!(outcomes(&[(0, None, 1), (1, None, 2)]), "2");
        assert_eq!(outcomes(&[(0, Some(1), 1), (1, Some(1), 2), (1, None, 3)]), "1");
    }

    #[test]
    fn linked_writes_may_or_may_not_have_seen_each_other() {
        assert_eq!(outcomes(false, &[(0, Add(2)), (1, Add(3))]), "15");
        assert_eq!(outcomes(false, &[(0, Assign(1)), (1, Assign(2))]), "2");
        assert_eq!(outcomes(false, &[(0, Assign(1)), (1, Remove)]), "1 or nothing");
        assert_eq!(outcomes(false, &[(0, Add(1)), (0, Add(4)), (1, Assign(100))]), "100 or 104 to 105");
    }

    #[test]
    fn the_later_assignment_is_judged_by_its_cells_clock() {
        let writes = [(0, Assign(1)), (1, Assign(2))];
        assert_eq!(outcomes_by_clocks(&[900, 0], true, &writes), "2");
        assert_eq!(outcomes_by_clocks(&[960, 0], true, &writes), "1 or 2");
        assert_eq!(outcomes_by_clocks(&[1900, 1000], true, &writes), "2");
        // Only a linked cell can have taken its time from a third.
        assert_eq!(outcomes_by_clocks(&[0, 0, 1500], true, &writes), "2");
        assert_eq!(outcomes_by_clocks(&[0, 0, 1500], false, &writes), "1 or 2");
    }

    #[test]
    fn the_totals_are_exactly_the_sums_that_can_occur() {
        for amounts in [[2, 4, -6, 8, 2, 9], [1, 1, 9, 9, -3, 5], [7, -7, 7, 3, 3, 3]] {
            let (replaced, unseen) = amounts.split_at(3);
            let maybe_replaced = BTreeMap::from([(0, replaced.to_vec())]);
            let totals = Increments { certain: vec![10], maybe_replaced, maybe_unseen: unseen.to_vec() }.totals();
            let sums = (0..=3).cartesian_product(unseen.iter().powerset());
            let sums = sums.map(|(first, seen)| 10 + replaced[first..].iter().chain(seen).sum::<i64>());
            let listed = totals.iter().flat_map(|(least, most)| *least..=*most).collect_vec();
            assert_eq!(listed, sums.sorted().dedup().collect_vec());
        }
    }
}
