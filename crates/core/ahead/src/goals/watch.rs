//! What reads go by. It is worked out apart from them, so none waits for a lock while that takes long.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector};

use super::arrears::{Arrears, Lead};
use super::losses::Outlook;
use super::words::Expiries;
use crate::{Mode, Wait};

#[derive(Default)]
pub(crate) struct Watch {
    /// Where a read must look further. Elsewhere the replica has all that is in reach.
    pub behind: Spans,
    /// The spans that peers have spoken for, and others that a link has begun to sync since this was worked out.
    pub heard: Spans,
    pub unexamined: Spans,
    /// The links that have come up since then.
    pub new_links: Vec<u64>,
    /// When an announcement or a ping is late. From then on this may be out of date for a `STRICT` read.
    pub strict_until: Option<Duration>,
    /// Where the cell has yet to hear any word that counts.
    pub(super) unheard: Spans,
    /// Where any word is late.
    pub(super) late: Spans,
    pub(super) outlook: Outlook,
    /// The lost words whose cells may be back behind a late one.
    pub(super) hidden: Expiries,
    /// What has gone out of reach. It counts while this is out of date.
    pub(super) lost: Outlook,
    /// Where a backlog lies that will not arrive within seconds.
    pub slow: Spans,
    pub arrears: Arrears,
}

impl Watch {
    /// What the replica lacked of the writes that are in reach, or may be.
    pub fn in_reach(&self) -> &Knowledge {
        &self.outlook.writes
    }

    /// Whether reads wait until it is worked out again.
    pub fn holds_up_reads(&self, now: Duration) -> bool {
        !self.unexamined.is_empty() || self.is_outdated(now)
    }

    /// The same for one read.
    pub fn holds_up(&self, mode: Mode, span: &Span, now: Duration) -> bool {
        self.unexamined.overlaps(span) || (mode == Mode::Strict && self.is_outdated(now))
    }

    fn is_outdated(&self, now: Duration) -> bool {
        !self.new_links.is_empty() || self.strict_until.is_some_and(|at| now >= at)
    }

    pub fn is_late(&self, span: &Span) -> bool {
        self.late.overlaps(span)
    }

    /// Says whose word a read of this mode must wait for, if any.
    pub fn check_words(&self, mode: Mode, span: &Span, is_outdated: bool, now: Duration) -> Result<(), Wait> {
        let has_expired = |words: &Expiries| words.earliest(span).is_some_and(|expiry| now >= expiry);
        match mode {
            Mode::Strict if self.is_late(span) => Err(Wait::Doubt),
            Mode::Merged if self.unheard.overlaps(span) => Err(Wait::FirstWord),
            Mode::Merged if has_expired(&self.outlook.words) => Err(Wait::LateWord),
            Mode::Merged if has_expired(&self.hidden) || (is_outdated && has_expired(&self.lost.words)) => {
                Err(Wait::LostWord)
            }
            _ => Ok(()),
        }
    }

    /// The writes that it must show now, if none.
    pub fn demand(&self, mode: Mode, span: &Span, is_outdated: bool, now: Duration) -> Vector {
        let writes = self.outlook.writes.most(span);
        if mode == Mode::Strict {
            return writes;
        }
        let writes = if is_outdated { writes.join(&self.lost.writes.most(span)) } else { writes };
        if writes.is_empty() { writes } else { self.arrears.due(span, now).meet(&writes) }
    }

    /// That of a key which is being read.
    pub fn lead(&self, span: &Span) -> Lead {
        if self.slow.overlaps(span) { Lead::Backlog } else { Lead::Trailing }
    }
}
