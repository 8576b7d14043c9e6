//! The right value of a member, from the operations alone. It shares no code with merging or the data types.
//!
//! One rule: a reset (an assignment or a removal) cancels exactly the operations that its cell had seen.

use std::collections::BTreeMap;

use cellmesh_crdt::{Border, Dot, Knowledge, Position, Vector};

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Increment(i64),
    /// The time is none where the write took none, as an add to a set does.
    Assign {
        value: i64,
        time_ms: Option<u64>,
    },
    Remove,
}

#[derive(Debug)]
pub struct Operation {
    pub position: Position,
    pub member: Border,
    pub dot: Dot,
    /// What its cell had seen of the member.
    pub past: Vector,
    pub effect: Effect,
    /// Whether it was saved, and has not been lost with a disk in a way that the promises allow.
    pub is_required: bool,
}

impl Operation {
    pub fn is_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.at(&self.member).has(self.dot)
    }
}

#[derive(Default)]
pub struct Oracle {
    operations: Vec<Operation>,
    by_member: BTreeMap<Border, Vec<usize>>,
}

impl Oracle {
    pub fn record(&mut self, operation: Operation) -> usize {
        self.by_member.entry(operation.member.clone()).or_default().push(self.operations.len());
        self.operations.push(operation);
        self.operations.len() - 1
    }

    pub fn require(&mut self, operation: usize) {
        self.operations[operation].is_required = true;
    }

    /// Decides anew, for each operation that the judge has a word on, whether it is required.
    pub fn review(&mut self, judge: impl Fn(&Operation) -> Option<bool>) {
        for operation in &mut self.operations {
            operation.is_required = judge(operation).unwrap_or(operation.is_required);
        }
    }

    pub fn of(&self, member: &Border) -> impl Iterator<Item = &Operation> + Clone {
        self.by_member.get(member).into_iter().flatten().map(|&index| &self.operations[index])
    }

    /// The values that a replica with this knowledge may show. There are several only if assignments tie in time.
    pub fn values(&self, member: &Border, known: &Vector) -> Vec<Option<i64>> {
        let seen = self.of(member).filter(|operation| known.has(operation.dot));
        let mut cancelled = Vector::default();
        for operation in seen.clone() {
            let unseen = self.of(member).find(|cause| operation.past.has(cause.dot) && !known.has(cause.dot));
            assert!(unseen.is_none(), "a replica has {operation:?} without its cause {unseen:?}");
            if !matches!(operation.effect, Effect::Increment(_)) {
                cancelled = cancelled.join(&operation.past);
            }
        }
        let (mut sum, mut assignments) = (None, Vec::new());
        for operation in seen.filter(|operation| !cancelled.has(operation.dot)) {
            match operation.effect {
                Effect::Increment(amount) => *sum.get_or_insert(0) += amount,
                Effect::Assign { value, time_ms } => assignments.push((time_ms, value)),
                Effect::Remove => {}
            }
        }
        let Some(&(latest, _)) = assignments.iter().max() else { return vec![sum] };
        let winners = assignments.iter().filter(|(time_ms, _)| *time_ms == latest);
        winners.map(|(_, value)| Some(value + sum.unwrap_or(0))).collect()
    }
}
