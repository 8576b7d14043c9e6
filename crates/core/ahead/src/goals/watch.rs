//! What reads go by. It is worked out apart from them, so none waits for a lock while that takes long.

use std::time::Duration;

use cellmesh_crdt::{Dot, Knowledge, Span, Spans, Vector};

use super::losses::Outlook;
use super::timeline::Schedule;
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
    pub(super) schedules: [Schedule; 2],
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

    pub fn is_late(&self, span: &Span) -> bool {
        self.late.overlaps(span)
    }

    /// The writes that a read of this mode must show now, unless a peer has still to say which those are.
    pub fn demand(&self, mode: Mode, span: &Span, is_outdated: bool, now: Duration) -> Result<Demand, Wait> {
        if mode == Mode::Strict {
            return (!self.is_late(span))
                .then(|| Demand { writes: self.outlook.writes.most(span), due: None })
                .ok_or(Wait::Doubt);
        }
        let has_expired = |words: &Expiries| words.earliest(span).is_some_and(|expiry| now >= expiry);
        if self.unheard.overlaps(span) {
            return Err(Wait::FirstWord);
        } else if has_expired(&self.outlook.words) {
            return Err(Wait::LateWord);
        } else if has_expired(&self.hidden) || (is_outdated && has_expired(&self.lost.words)) {
            return Err(Wait::LostWord);
        }
        let lost = if is_outdated { self.lost.writes.most(span) } else { Vector::default() };
        Ok(self.due_of(self.outlook.writes.most(span).join(&lost), span, now))
    }

    /// Those of the span's writes that are due at this time.
    pub fn due_of(&self, writes: Vector, span: &Span, time: Duration) -> Demand {
        let due = self.schedules.iter().filter(|_| !writes.is_empty()).flat_map(|it| it.due_at(span, time));
        Demand { due: Some(due.collect()), writes }
    }
}

/// Some writes, as far as they are due. Most reads only walk them, so no vector is built.
pub(crate) struct Demand {
    writes: Vector,
    /// None if all are.
    due: Option<Vec<Vector>>,
}

impl Demand {
    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.writes.dots().map(|dot| {
            let due = self.due.as_ref().map(|parts| parts.iter().map(|due| due.get(dot.actor)).max().unwrap_or(0));
            Dot { sequence: due.map_or(dot.sequence, |due| due.min(dot.sequence)), ..dot }
        })
    }
}
