//! What reads go by. It is worked out apart from them, so none waits for a lock while that takes long.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector};

use super::losses::Outlook;
use super::timeline::Schedule;
use crate::Mode;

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
    /// What has gone out of reach. It counts while this is out of date.
    pub(super) lost: Outlook,
    pub(super) schedules: [Schedule; 2],
}

impl Watch {
    /// What the replica lacked of the writes that are in reach, or may be.
    pub fn in_reach(&self) -> &Knowledge {
        &self.outlook.writes
    }

    pub fn is_late(&self, span: &Span) -> bool {
        self.late.overlaps(span)
    }

    /// The writes that a read of this mode must show now, unless a peer has still to say which those are.
    pub fn goal(&self, mode: Mode, span: &Span, is_outdated: bool, now: Duration) -> Option<Vector> {
        if mode == Mode::Strict {
            return (!self.is_late(span)).then(|| self.outlook.writes.most(span));
        }
        let mut writes = Vector::default();
        for outlook in [&self.outlook].into_iter().chain(is_outdated.then_some(&self.lost)) {
            if self.unheard.overlaps(span) || outlook.words.earliest(span).is_some_and(|expiry| now >= expiry) {
                return None;
            }
            writes = writes.join(&outlook.writes.most(span));
        }
        let due = self.schedules.iter().map(|schedule| writes.meet(&schedule.due_at(span, now)));
        Some(due.fold(Vector::default(), |all, due| all.join(&due)))
    }
}
