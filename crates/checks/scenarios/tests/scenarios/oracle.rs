//! The right value of one number, from what each write had seen. It knows nothing of runs, cuts or folds.

use cellmesh_crdt::{Dot, Vector};

/// An assigned value lies above all sums of increments.
const ASSIGNED_SHIFT: u32 = 52;

/// A set of writes, by their indexes.
type Writes = u32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Increment,
    Assign,
    Delete,
}

struct Write {
    action: Action,
    dot: Dot,
    past: Writes,
}

#[derive(Default)]
pub struct Oracle {
    writes: Vec<Write>,
    /// The writes that were on no disk at some time.
    lost: Writes,
}

/// Each increment has its own pair of bits, so a sum shows which ones it holds, and whether any twice.
fn amount(index: usize) -> i64 {
    1 << (2 * index)
}

fn assigned(index: usize) -> i64 {
    (index as i64 + 1) << ASSIGNED_SHIFT
}

impl Oracle {
    /// The command for the next write, unless a sum has no room for more.
    pub fn command(&self, action: Action, key: &str) -> Option<String> {
        let index = Some(self.writes.len()).filter(|index| 2 * index < ASSIGNED_SHIFT as usize - 2)?;
        Some(match action {
            Action::Increment => format!("INCRBY {key} {}", amount(index)),
            Action::Assign => format!("SET {key} {}", assigned(index)),
            Action::Delete => format!("DEL {key}"),
        })
    }

    pub fn record(&mut self, action: Action, dot: Dot, known: &Vector) {
        self.writes.push(Write { action, dot, past: self.covered(known) });
    }

    fn covered(&self, known: &Vector) -> Writes {
        self.among(Writes::MAX).filter(|(_, write)| known.has(write.dot)).map(|(index, _)| 1 << index).sum()
    }

    fn among(&self, writes: Writes) -> impl Iterator<Item = (usize, &Write)> {
        self.writes.iter().enumerate().filter(move |(index, _)| writes >> index & 1 == 1)
    }

    fn sum(&self, writes: Writes) -> i64 {
        self.among(writes).filter(|(_, write)| write.action == Action::Increment).map(|(index, _)| amount(index)).sum()
    }

    /// A disk is gone, and this is all that the others know together.
    pub fn note_losses(&mut self, known: &Vector) {
        self.lost |= self.covered(known) ^ ((1 << self.writes.len()) - 1);
    }

    pub fn has_all_saved(&self, known: &Vector) -> bool {
        (self.covered(known) | self.lost).count_ones() as usize == self.writes.len()
    }

    /// Checks a value against the writes that its cell covers. A sum may be off only by the amounts in doubt, and the
    /// assignment only if `may_forget_losers`.
    pub fn check(
        &self,
        known: &Vector,
        shown: Option<i64>,
        doubted: &[i64],
        may_forget_losers: bool,
    ) -> Result<(), String> {
        let seen = self.covered(known);
        let replaced = self.among(seen).filter(|(_, write)| write.action != Action::Increment);
        let live = seen & !replaced.fold(0, |past, (_, write)| past | write.past);
        let winner = self.among(live).filter(|(_, write)| write.action == Action::Assign).last();
        let (right_base, right_sum) = (winner.map_or(0, |(index, _)| assigned(index)), self.sum(live));

        let sum = shown.unwrap_or(0) & (assigned(0) - 1);
        let base = shown.unwrap_or(0) - sum;
        let failure = if sum & !self.sum(seen) != 0 {
            "an increment counts twice"
        } else if (sum ^ right_sum) & !doubted.iter().fold(0, |all, amount| all | amount) != 0 {
            "the sum is wrong by more than its conflicts"
        } else if base != right_base && !(may_forget_losers && base < right_base) {
            "the wrong assignment shows"
        } else if shown == Some(0) {
            "a deleted key exists"
        } else {
            return Ok(());
        };
        Err(format!("{failure}: {:x} for {:x}, with {doubted:x?} in doubt", base + sum, right_base + right_sum))
    }
}
