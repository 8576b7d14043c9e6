//! Reads behind a long backlog are right, refused or counted.

use super::{Checker, Past, Promise, Ranking, Verdict};
use crate::history::Event;
use crate::keys::Shown;

impl Checker<'_> {
    /// Whether a read that was made behind a backlog shows the writes from before the links came back.
    pub(super) fn check_behind_backlog(
        &self,
        read: &Event,
        shown: Shown,
        effects: &[Past],
        ranking: &Ranking,
    ) -> Verdict {
        let Some(backlog) = self.conditions.backlogs.iter().find(|backlog| backlog.watches(read)) else {
            return Ok(());
        };
        self.check_read(read, shown, self.duties(read, effects, Some(backlog.linked)), ranking)
            .map_err(|(_, detail, elements)| (Promise::ReadsAreRightOrCounted, detail, elements))
    }
}
