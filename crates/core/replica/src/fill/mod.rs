//! Copying stored rows to a replica that knows nothing of their range, without decoding them.
//!
//! Such a range is *reserved*: it takes no frames and is not served, so nothing can come between its rows and their knowledge.

mod sink;
mod source;

use cellmesh_crdt::{Border, Knowledge, Now, Position, Span, Spans, probe, without};

pub use self::sink::{RowSink, SinkError};
pub use self::source::{RowChunk, RowSource};
use crate::ingest::Ingestion;
use crate::store::row::RowCodec;
use crate::store::row::raw::{RawVersion, RowReader};
use crate::{Excerpt, Lsn, Positions, Refusal, Replica};

/// The positions that lie wholly in a span.
pub fn whole_positions_in(span: &Span) -> Option<Positions> {
    let first = span.start.position()?;
    let first = if span.start == Border::before(first) { first.0 } else { first.0.checked_add(1)? };
    let last = span.end.position().map_or(Some(u64::MAX), |end| end.0.checked_sub(1))?;
    (first <= last).then_some(Position(first)..=Position(last))
}

/// Visits the versions in a row's value, each with the offset at which it starts. Returns none if the row is malformed.
#[inline]
fn for_each_version(is_head: bool, value: &[u8], mut visit: impl FnMut(usize, RawVersion) -> Option<()>) -> Option<()> {
    if is_head && RowCodec::is_split(value) {
        return Some(());
    }
    let mut row = RowReader::new(value.get(usize::from(is_head)..)?);
    while !row.rest.is_empty() {
        if is_head {
            row.name()?;
        }
        for _ in 0..row.count()? {
            let part = row.part()?;
            for _ in 0..part.version_count {
                visit(value.len() - row.rest.len(), row.version(part)?)?;
            }
        }
    }
    Some(())
}

impl Replica {
    /// Reserves what has taken no frames yet and is wholly unknown of these spans, and releases all outside them.
    ///
    /// Call it before any of them is [accepted](Self::set_accepted), and before any that is left out is served.
    pub fn reserve_for_fills(&self, spans: &Spans) {
        // A release in between moves spans from the first set to the second, so they must be read in this order.
        let (reserved, accepted) = (self.reserved(), self.accepted());
        self.release_reserved(&without(&reserved, spans));
        for span in without(spans, &(&reserved | &accepted)) {
            let begun = Spans::from_iter(self.latest(&span).0.spans().into_iter().chain(self.staged_keys(&span)));
            let blank = begun.gaps(&span).filter_map(|gap| whole_positions_in(&gap));
            self.reserved.lock().extend(blank.map(Border::around));
        }
    }

    /// The spans that wait for a fill.
    pub fn reserved(&self) -> Spans {
        self.reserved.lock().clone()
    }

    /// Accepts frames for what is reserved of these spans. It waits for a fill of them that is under way.
    pub fn release_reserved(&self, spans: &Spans) {
        for span in &self.reserved() & spans {
            let (_fills_paused, mut reserved) = (self.span_lock.lock(&span), self.reserved.lock());
            self.accepted.write().extend(&*reserved & &[span.clone()].into());
            reserved.remove(span);
        }
    }

    /// Whether the disk is sound and has room for so much more.
    pub fn has_room_for_fill(&self, bytes: u64) -> bool {
        self.health().is_ok() && self.has_room(bytes as usize) && self.may_ingest(bytes)
    }

    /// Cuts a range into pieces of about this size, and says that of each. A larger one is one position.
    pub fn cut_by_size(&self, range: Positions, piece_bytes: u64) -> Vec<(Positions, u64)> {
        let (mut pieces, mut uncut) = (Vec::<(Positions, u64)>::new(), vec![range]);
        while let Some(range) = uncut.pop() {
            let (bytes, (first, last)) = (self.bytes_in(range.clone()), range.into_inner());
            if bytes > piece_bytes / 2 && first < last {
                let middle = first.0.midpoint(last.0);
                uncut.extend([Position(middle + 1)..=last, first..=Position(middle)]);
            } else if let Some((piece, sum)) = pieces.last_mut().filter(|(_, sum)| sum + bytes <= piece_bytes) {
                (*piece, *sum) = (*piece.start()..=last, *sum + bytes);
            } else {
                pieces.push((first..=last, bytes));
            }
        }
        pieces
    }

    /// Ingests all the rows of a reserved range, with their knowledge and their [marks](RowSource::marks).
    pub fn fill(&self, sink: RowSink, gain: Knowledge, marks: &[u8], now: Now) -> Result<Lsn, SinkError> {
        let span = Border::around(sink.positions.clone());
        assert!(gain == gain.within(&span), "a fill brings knowledge beyond its rows");
        if gain.is_empty() {
            return Ok(Lsn::default());
        }
        let (positions, time_ms) = (sink.positions.clone(), sink.latest_time_ms);
        let marks =
            Excerpt::decode(marks, &span, sink.bytes).map_err(|error| SinkError::Malformed(error.to_string()))?;
        let files = sink.finish()?;
        let _span = self.span_lock.lock(&span);
        if self.reserved().gaps(&span).next().is_some() || !self.latest(&span).0.is_empty() {
            return Err(Refusal::NotAccepted.into());
        }
        probe!("a piece is filled");
        self.pass_time(time_ms, now);
        Ok(self.ingest(&positions, Ingestion { files, gain, marks })?)
    }
}
