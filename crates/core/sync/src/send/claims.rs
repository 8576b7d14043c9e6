//! Which records a link takes the peer to have been shipped. A wrong guess costs a rejection and two round trips.

use std::time::Duration;

use cellmesh_crdt::{Span, Spans};
use cellmesh_replica::Record;

use crate::back_off::BackOff;

/// How long a span's windows are whole after its homes have begun to ship, or after a claim has failed there.
const DOUBT_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Claims {
    shipped: Spans,
    /// Those of them that are not in doubt.
    trusted: Spans,
    doubted_until: Option<Duration>,
    back_off: BackOff,
    /// The position in history of the last start. The peer has said by then that it lacks what came before.
    first: u64,
}

impl Claims {
    pub fn set_spans(&mut self, spans: Spans, now: Duration) {
        (self.trusted, self.doubted_until) = (&self.trusted & &spans, Some(now + DOUBT_TIME));
        self.shipped = spans;
    }

    /// Returns whether the frame may have been a claim.
    pub fn handle_rejection(&mut self, span: &Span, now: Duration) -> bool {
        self.trusted.remove(span.clone());
        self.doubted_until = Some(self.back_off.fail(DOUBT_TIME, now));
        self.shipped.overlaps(span)
    }

    pub fn advance(&mut self, now: Duration) {
        if self.doubted_until.take_if(|until| *until <= now).is_some() {
            self.trusted.clone_from(&self.shipped);
        }
    }

    pub fn begin_at(&mut self, position: u64) {
        self.first = position;
    }

    /// Whether the record at this position was shipped while the link ran.
    pub fn is_news(&self, record: &Record, position: u64) -> bool {
        record.is_shipped && position >= self.first
    }

    pub fn is_trusted(&self, span: &Span) -> bool {
        self.trusted.get(&span.start).is_some_and(|trusted| span.end <= trusted.end)
    }
}
