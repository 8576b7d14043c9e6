//! Numbers the members of a large collection, in under a byte each: it keeps every few dozenth name, and counts between.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Key, Unit};

use crate::kind::{Kind, member_of};
use crate::value;

/// The members from one milestone to the next when it is set, and when it is due to be set again.
const GAP: u32 = 64;
const GAP_MAX: u32 = 4 * GAP;
/// This many gaps are summed at once in search of a number.
const GAPS_PER_SUM: usize = 256;

pub(super) struct Milestones {
    pub(super) kind: Kind,
    /// Unit names in order. The first is not above any.
    names: Vec<Blob>,
    /// How many members show from each to the next.
    gaps: Vec<u32>,
    has_long_gap: bool,
    name_bytes: usize,
}

impl Milestones {
    pub(super) fn read(key: &mut dyn Key, kind: Kind) -> Box<Self> {
        let mut milestones = Box::new(Self::none(kind));
        milestones.add(key, Blob::new(&[kind.tag()]), u32::MAX);
        milestones
    }

    fn none(kind: Kind) -> Self {
        Self { kind, names: Vec::new(), gaps: Vec::new(), has_long_gap: false, name_bytes: 0 }
    }

    fn push(&mut self, name: Blob, gap: u32) {
        self.name_bytes += name.len();
        self.names.push(name);
        self.gaps.push(gap);
    }

    /// Adds milestones for up to this many members from a name on.
    fn add(&mut self, key: &mut dyn Key, from: Blob, mut count: u32) {
        self.push(from.clone(), 0);
        walk(key, self.kind, &from, |unit| {
            match self.gaps.last_mut().filter(|gap| **gap < GAP) {
                Some(gap) => *gap += 1,
                None => self.push(Blob::new(&unit.name), 1),
            }
            count -= 1;
            count > 0
        });
    }

    /// Divides the gaps that have grown long, and forgets the empty ones.
    fn tidy(&mut self, key: &mut dyn Key) {
        let old = std::mem::replace(self, Self::none(self.kind));
        for (name, gap) in old.names.into_iter().zip(old.gaps) {
            if gap > GAP_MAX {
                self.add(key, name, gap);
            } else if gap > 0 || self.names.is_empty() {
                self.push(name, gap);
            }
        }
    }

    /// Counts a unit in or out, if it is a member that shows.
    pub(super) fn count(&mut self, unit: &Unit, closings: &[Closing], change: i32) {
        if Kind::of(unit) == Some(self.kind) && value::is_visible(unit, closings) {
            let gap = &mut self.gaps[self.names[1..].partition_point(|name| **name <= *unit.name)];
            *gap = gap.saturating_add_signed(change);
            self.has_long_gap |= *gap > GAP_MAX;
        }
    }

    /// The members with these numbers, each of which must be below their count.
    pub(super) fn members(&mut self, key: &mut dyn Key, numbers: &[usize]) -> Vec<Blob> {
        if self.has_long_gap {
            self.tidy(key);
        }
        let mut wanted = Vec::from_iter(numbers.iter().copied().zip(0..));
        wanted.sort_unstable();
        let (mut wanted, mut members) = (wanted.into_iter().peekable(), vec![Blob::default(); numbers.len()]);
        let mut before = 0;
        for (names, gaps) in self.names.chunks(GAPS_PER_SUM).zip(self.gaps.chunks(GAPS_PER_SUM)) {
            let Some(&(next, _)) = wanted.peek() else { break };
            let sum = gaps.iter().sum::<u32>() as usize;
            if next >= before + sum {
                before += sum;
                continue;
            }
            for (name, &gap) in names.iter().zip(gaps) {
                let mut number = before;
                before += gap as usize;
                if wanted.peek().is_some_and(|(next, _)| *next < before) {
                    walk(key, self.kind, name, |unit| {
                        while let Some((_, place)) = wanted.next_if(|(next, _)| *next == number) {
                            members[place] = member_of(unit);
                        }
                        number += 1;
                        wanted.peek().is_some_and(|(next, _)| *next < before)
                    });
                }
            }
        }
        members
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.names.capacity() * (size_of::<Blob>() + size_of::<u32>()) + self.name_bytes
    }
}

/// Visits the members that show from a name on, for as long as the visitor says so.
fn walk(key: &mut dyn Key, kind: Kind, from: &[u8], mut visit: impl FnMut(&Unit) -> bool) {
    let closings = key.closings();
    key.scan(from, &mut |unit| {
        let goes_on = Kind::of(unit) == Some(kind) && (!value::is_visible(unit, &closings) || visit(unit));
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
}
