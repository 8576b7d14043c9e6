//! A read shows every write that has been in reach for as long as its mode allows.

use std::time::Duration;

use super::{Checker, Past, Promise, Ranking, Verdict};
use crate::history::{Event, Reads, Time};
use crate::keys::Shown;

/// How long a default read may lack a write.
pub const MERGED_BOUND: Duration = Duration::from_secs(60);
/// How long a strict read may, for each link on the write's way.
const STRICT_BOUND: Duration = Duration::from_secs(5);
/// By then the links are in use, and strict reads at every cell show what was saved before.
pub const STRICT_AFTER_RETURN: Duration = Duration::from_secs(10);

impl Checker<'_> {
    /// Only reads while all cells are linked are judged, since only then is it plain what was in reach.
    pub(super) fn check_freshness(&self, read: &Event, shown: Shown, effects: &[Past], ranking: &Ranking) -> Verdict {
        let Some(linked) = self.conditions.linked_during(read) else { return Ok(()) };
        let is_owed = |write: &Event| self.is_owed(write, read, linked.start);
        self.check_read(read, shown, self.duties(read, effects, is_owed), ranking)
            .map_err(|(_, detail, elements)| (Promise::ReadsAreFresh, detail, elements))
    }

    fn is_owed(&self, write: &Event, read: &Event, linked: Time) -> bool {
        let in_reach = write.answered.max(linked);
        match read.reads() {
            Reads::Local => false,
            Reads::Merged => in_reach + MERGED_BOUND <= read.sent,
            Reads::Strict if write.answered < linked => linked + STRICT_AFTER_RETURN <= read.sent,
            Reads::Strict => {
                // Two links between homes, since a slot's first home passes writes on, one from there to the reader's cell,
                // and one from a writer in the field.
                let links = 3 + u32::from(write.cell().is_some_and(|cell| !self.cells[cell].holds.is_empty()));
                in_reach + links * STRICT_BOUND <= read.sent
            }
        }
    }
}
