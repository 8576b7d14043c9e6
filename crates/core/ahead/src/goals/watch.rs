//! What reads go by. It is worked out apart from them, so none waits for a lock while that takes long.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector};

use super::arrears::{Arrears, Lead};
use super::losses::Outlook;
use super::words::Expiries;
use crate::{Config, Mode, Wait};

/// Whether a [`Watch`] still does for reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Age {
    Current,
    /// Only for default ones.
    Outdated,
    /// For none.
    Expired,
}

#[derive(Default)]
pub(crate) struct Watch {
    /// Where a read must look further. Elsewhere the replica has all that is in reach.
    pub behind: Spans,
    /// The spans that peers have spoken for, and others that a link has begun to sync since this was worked out.
    pub heard: Spans,
    pub unexamined: Spans,
    /// What the replica did not accept yet, though a link synced it or it was being filled. No peer speaks for that, and the cell
    /// may serve it before this is worked out again.
    pub unopened: Spans,
    /// The links that have come up since then.
    pub new_links: Vec<u64>,
    /// When an announcement or a ping is late. From then on this may be out of date for a `STRICT` read.
    pub strict_until: Option<Duration>,
    /// Where the cell has yet to hear any word that counts.
    pub(super) unheard: Spans,
    /// Where any word is late.
    pub(super) late: Spans,
    /// Where that holds up no read that has come before some time.
    pub(super) respites: Expiries,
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
        !self.unexamined.is_empty() || !self.new_links.is_empty() || self.strict_until.is_some_and(|at| now >= at)
    }

    /// `turn_due_at` is when it was to be worked out again. If the speaker is held up, the words that it has not read are late.
    pub fn age(&self, turn_due_at: Option<Duration>, config: &Config, now: Duration) -> Age {
        match self.strict_until.into_iter().chain(turn_due_at.map(|at| at + config.lag())).min() {
            Some(at) if now >= at + config.word_life() => Age::Expired,
            Some(at) if now >= at => Age::Outdated,
            _ if self.new_links.is_empty() => Age::Current,
            _ => Age::Outdated,
        }
    }

    /// Whether it was worked out with no regard to some of the span, and so says nothing there.
    fn leaves_out(&self, span: &Span) -> bool {
        self.unexamined.overlaps(span) || self.unopened.overlaps(span)
    }

    /// Whether the replica has all that is in reach in the span, as long as this is current.
    pub fn is_clear(&self, span: &Span) -> bool {
        !self.leaves_out(span) && !self.behind.overlaps(span)
    }

    /// Whether more may be in reach in the span than it names.
    pub fn is_in_doubt(&self, span: &Span) -> bool {
        self.leaves_out(span) || self.late.overlaps(span)
    }

    /// Says whose word a read of this mode must wait for, if any. Only after that does [`Self::demand`] hold.
    pub fn check_words(&self, mode: Mode, span: &Span, age: Age, now: Duration) -> Result<(), Wait> {
        self.check_words_since(now, (mode, span), age, now)
    }

    /// The same for a read that came at that uptime.
    pub fn check_words_since(
        &self,
        since: Duration,
        (mode, span): (Mode, &Span),
        age: Age,
        now: Duration,
    ) -> Result<(), Wait> {
        let has_respite = || self.respites.gaps(span).is_empty() && self.respites.earliest(span) > Some(since);
        let has_expired = |words: &Expiries| words.earliest(span).is_some_and(|expiry| now >= expiry);
        let is_outdated = age != Age::Current;
        match mode {
            _ if age == Age::Expired || self.leaves_out(span) => Err(Wait::Turn),
            Mode::Strict if is_outdated => Err(Wait::Turn),
            _ if !is_outdated && !self.behind.overlaps(span) => Ok(()),
            Mode::Strict if self.late.overlaps(span) && !has_respite() => Err(Wait::Doubt),
            Mode::Merged if self.unheard.overlaps(span) => Err(Wait::FirstWord),
            Mode::Merged if has_expired(&self.outlook.words) => Err(Wait::LateWord),
            Mode::Merged if has_expired(&self.hidden) || (is_outdated && has_expired(&self.lost.words)) => {
                Err(Wait::LostWord)
            }
            _ => Ok(()),
        }
    }

    /// The writes that it must show now, if none.
    pub fn demand(&self, mode: Mode, span: &Span, age: Age, now: Duration) -> Vector {
        let writes = self.outlook.writes.most(span);
        if mode == Mode::Strict {
            return writes;
        }
        let writes = if age == Age::Current { writes } else { writes.join(&self.lost.writes.most(span)) };
        if writes.is_empty() { writes } else { self.arrears.due(span, now).meet(&writes) }
    }

    /// That of a key which is being read.
    pub fn lead(&self, span: &Span) -> Lead {
        if self.slow.overlaps(span) { Lead::Backlog } else { Lead::Trailing }
    }
}
