//! Notes on disk where an overdue backlog is in reach.
//!
//! A link that has ended still counts until it has been silent for long enough, and a restart must not cut that short.

use std::time::Duration;

use cellmesh_crdt::{Span, Spans, without};
use cellmesh_replica::{Note, Replica};

use crate::Config;

const NOTE: &[u8] = b"overdue";

#[derive(Default)]
pub(crate) struct Overdue {
    noted: Spans,
    /// A backlog's spans shrink all the time, so the note follows that only now and then.
    renew_at: Duration,
}

impl Overdue {
    /// Also returns the spans that were noted before the start.
    pub fn recall(replica: &Replica, config: &Config) -> (Self, Spans) {
        // A failed read is in the replica's health.
        let spans = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes::<Vec<Span>>(&note).ok());
        let noted = Spans::from_iter(spans.into_iter().flatten().filter(|span| !span.is_empty()));
        (Self { noted: noted.clone(), renew_at: config.silence }, noted)
    }

    /// What the disk refuses is tried again at the next call.
    pub fn follow(&mut self, spans: Spans, replica: &Replica, config: &Config, now: Duration) {
        let has_grown = !without(&spans, &self.noted).is_empty();
        let has_ended = spans.is_empty() && now >= config.silence;
        if spans != self.noted && (has_grown || has_ended || now >= self.renew_at) {
            let encode = || postcard::to_stdvec(&Vec::from_iter(spans.iter())).expect("spans always encode").into();
            if replica.put_notes(vec![Note { name: NOTE.into(), value: (!spans.is_empty()).then(encode) }]).is_ok() {
                (self.noted, self.renew_at) = (spans, now + config.round());
            }
        }
    }
}
