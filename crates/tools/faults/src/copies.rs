//! `WAIT` speaks for every write that its cell had answered, on any connection.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::history::{Outcome, Time};
use crate::keys::Key;
use crate::rounds::Suite;

/// A `WAIT` that found a second copy.
pub struct Confirmation {
    pub cell: usize,
    /// When its connection was opened. A cell cannot speak for what it answered on a disk that it has lost since.
    pub opened: Time,
    pub asked: Time,
}

impl Suite {
    /// Marks the writes to `keys` that this round's confirmations cover, so that no lost disk excuses them.
    pub fn mark_copied(&self, keys: &BTreeSet<Key>) {
        let by_cell = std::mem::take(&mut *self.confirmations.lock()).into_iter().into_group_map_by(|wait| wait.cell);
        let mut history = self.history.lock();
        for key in keys {
            for event in history.entry(*key).or_default() {
                let covers = |wait: &Confirmation| wait.opened <= event.sent && event.answered <= wait.asked;
                if event.is_saved()
                    && event.cell().and_then(|cell| by_cell.get(&cell)).is_some_and(|own| own.iter().any(covers))
                {
                    event.outcome = Outcome::Saved { is_copied: true };
                }
            }
        }
    }
}
