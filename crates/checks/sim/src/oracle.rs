//! The right value of a member, from the operations alone. It shares no code with merging or the data types.
//!
//! One rule: a reset (an assignment or a removal) cancels exactly the operations that its cell had seen. And one
//! exception: a member is absent while it has a final removal that no write has ended.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Blob, Border, Dot, Knowledge, Position, Span, Vector};

/// What an operation does to its member.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Adds to a number.
    Increment(i64),
    /// Sets a number.
    Assign {
        /// The new number.
        value: i64,
        /// It is none where the write took no time, as an add to a set does.
        time_ms: Option<u64>,
    },
    /// Removes all of the member.
    Remove,
    /// Below the data types: gives the part with this number a new version, or with none removes it.
    Put(u8, Option<Blob>),
}

/// One write to one member.
#[derive(Debug)]
pub struct Operation {
    /// That of its key.
    pub position: Position,
    /// Where the member lies.
    pub member: Border,
    /// What names the write.
    pub dot: Dot,
    /// What its cell had seen of the member.
    pub past: Vector,
    /// What it does.
    pub effect: Effect,
    /// Whether it was saved, and has not been lost with a disk in a way that the promises allow.
    pub is_required: bool,
}

impl Operation {
    /// Whether a replica with this knowledge has seen it.
    pub fn is_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.at(&self.member).has(self.dot)
    }

    /// The one part that it writes, unless it is for the whole member.
    pub fn part(&self) -> Option<u8> {
        if let Effect::Put(part, _) = self.effect { Some(part) } else { None }
    }
}

/// What a write does to the final removals of one member, or to those of its key.
pub(crate) struct Finality {
    pub dot: Dot,
    pub is_of_key: bool,
    /// If it ends those that its cell had seen, what that was. Otherwise it is one.
    pub ends: Option<Vector>,
}

/// Every operation of a run.
#[derive(Default)]
pub struct Oracle {
    operations: Vec<Operation>,
    by_member: BTreeMap<Border, Vec<usize>>,
    finalities: BTreeMap<Border, Vec<Finality>>,
}

impl Oracle {
    /// Returns the operation's index.
    pub fn record(&mut self, operation: Operation) -> usize {
        self.by_member.entry(operation.member.clone()).or_default().push(self.operations.len());
        self.operations.push(operation);
        self.operations.len() - 1
    }

    pub(crate) fn record_finality(&mut self, member: &Border, finality: Finality) {
        self.finalities.entry(member.clone()).or_default().push(finality);
    }

    /// Whether a final removal of the member, or else of its key, holds at a replica with this knowledge.
    pub(crate) fn holds(&self, member: &Border, is_of_key: bool, known: &Vector) -> bool {
        let seen = self.finalities.get(member).into_iter().flatten();
        let seen = seen.filter(|it| it.is_of_key == is_of_key && known.has(it.dot));
        let is_ended = |dot| seen.clone().any(|it| it.ends.as_ref().is_some_and(|past| past.has(dot)));
        seen.clone().any(|it| it.ends.is_none() && !is_ended(it.dot))
    }

    pub(crate) fn require(&mut self, operation: usize) {
        self.operations[operation].is_required = true;
    }

    /// Decides anew, for each operation that the judge has a word on, whether it is required.
    pub fn review(&mut self, judge: impl Fn(&Operation) -> Option<bool>) {
        for operation in &mut self.operations {
            operation.is_required = judge(operation).unwrap_or(operation.is_required);
        }
    }

    /// All operations, oldest first.
    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    /// The members in a span that have been written.
    pub fn members(&self, span: &Span) -> impl Iterator<Item = &Border> + use<'_> {
        self.by_member.range(span.clone()).map(|(member, _)| member)
    }

    /// The operations on a member, oldest first.
    pub fn of(&self, member: &Border) -> impl Iterator<Item = &Operation> + Clone + use<'_> {
        self.by_member.get(member).into_iter().flatten().map(|&index| &self.operations[index])
    }

    /// The operations that a replica with this knowledge has seen, and that no reset which it has seen cancels.
    pub fn standing(&self, member: &Border, known: &Vector) -> Vec<&Operation> {
        let seen = self.of(member).filter(|operation| known.has(operation.dot));
        let mut cancelled = BTreeMap::<Option<u8>, Vector>::new();
        for reset in seen.clone().filter(|operation| !matches!(operation.effect, Effect::Increment(_))) {
            let past = cancelled.entry(reset.part()).or_default();
            *past = past.join(&reset.past);
        }
        let is_cancelled = |part, dot| cancelled.get(&part).is_some_and(|past| past.has(dot));
        seen.filter(|it| !is_cancelled(None, it.dot) && !is_cancelled(it.part(), it.dot)).collect()
    }

    /// The earliest time at which an actor's assignment beats those that it replaces.
    pub(crate) fn time_after(&self, member: &Border, known: &Vector, actor: Actor) -> u64 {
        let after = |old: &Operation| match old.effect {
            Effect::Assign { time_ms: Some(time_ms), .. } => time_ms + u64::from(old.dot.actor != actor),
            _ => 0,
        };
        self.standing(member, known).into_iter().map(after).max().unwrap_or(0)
    }

    /// The numbers that a replica with this knowledge may show. There are several only if assignments tie in time.
    pub fn values(&self, member: &Border, known: &Vector) -> Vec<Option<i64>> {
        for operation in self.of(member).filter(|operation| known.has(operation.dot)) {
            let unseen = self.of(member).find(|cause| operation.past.has(cause.dot) && !known.has(cause.dot));
            assert!(unseen.is_none(), "a replica has {operation:?} without its cause {unseen:?}");
        }
        if [true, false].into_iter().any(|is_of_key| self.holds(member, is_of_key, known)) {
            return vec![None];
        }
        let (mut sum, mut assignments) = (None, Vec::new());
        for operation in self.standing(member, known) {
            match operation.effect {
                Effect::Increment(amount) => *sum.get_or_insert(0) += amount,
                Effect::Assign { value, time_ms } => assignments.push((time_ms, value)),
                Effect::Remove | Effect::Put(..) => {}
            }
        }
        let Some(&(latest, _)) = assignments.iter().max() else { return vec![sum] };
        let winners = assignments.iter().filter(|(time_ms, _)| *time_ms == latest);
        winners.map(|(_, value)| Some(value + sum.unwrap_or(0))).collect()
    }
}
