//! Shipping: each commit's entries go to the other homes of their ranges as they are, straight after its sync.
//!
//! An entry means something only beside the knowledge at its place in the log. So a reader first gets the knowledge, and then the
//! rise of every entry that is not shipped itself. A [`Follower`](crate::Follower) makes frames of that. See
//! `journal/shipping-the-log.md`.

use std::ops::Range;
use std::sync::{Arc, Weak};

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Packed, RING, Span, Spans, Vector, probe};
use itertools::Itertools;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Lsn;
use super::entry::{self, Entry, Head};
use super::tail::Commit;
use crate::{Replica, StorageError};

/// A shipment leaves at this size, even if it has only rises or its commit has more.
const SHIPMENT_BYTES: usize = 64 << 10;

/// How the other homes come by a frame that this cell merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// In frames.
    Framed,
    /// This cell ships its entries.
    ShippedOn,
    /// It was made of a shipment, which they were sent too.
    Shipped,
}

/// The next part of one reader's stream.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shipment {
    /// The stream is of these spans from here on.
    Opening {
        /// All of them.
        spans: Vec<Span>,
        /// What the log's end knows of those that are new.
        #[serde(with = "Packed")]
        known: Knowledge,
        /// Whether the stream begins here, so that all are.
        is_first: bool,
    },
    /// Entries in the log's own format.
    Entries(Blob),
    /// Entries have been left out, so the stream is over.
    End,
}

/// Whoever takes a stream to its reader. It is called under the log's locks.
pub trait Carrier: Send + Sync {
    /// Whether the reader keeps up. If not, its stream ends.
    fn has_room(&self) -> bool;

    /// Sends one on.
    fn carry(&self, shipment: Shipment);
}

/// Positions, of which the last can be past the ring.
type Places = Range<u128>;

/// The positions that a span has any part of.
fn places(span: &Span) -> Places {
    let place = |border: &Border| border.position().map_or(1 << u64::BITS, |position| u128::from(position.0));
    let cuts_position = span.end.position().is_some_and(|position| span.end != Border::before(position));
    place(&span.start)..place(&span.end) + u128::from(cuts_position)
}

struct Reader {
    carrier: Weak<dyn Carrier>,
    /// For each of its places, how far the log had come when it was told the knowledge there.
    opened_at: RangeMap<u128, Lsn>,
    unsent: Vec<u8>,
    /// Whether that has more than rises.
    has_keys: bool,
    has_ended: bool,
}

impl Reader {
    fn send(&mut self) {
        match self.carrier.upgrade().filter(|carrier| carrier.has_room()) {
            _ if self.has_ended || self.unsent.is_empty() => {}
            Some(carrier) => carrier.carry(Shipment::Entries(Blob::new(&self.unsent))),
            None => self.end(),
        }
        self.unsent.clear();
        self.unsent.shrink_to(SHIPMENT_BYTES / 4);
        self.has_keys = false;
    }

    fn end(&mut self) {
        if !std::mem::replace(&mut self.has_ended, true) {
            self.carrier.upgrade().inspect(|carrier| carrier.carry(Shipment::End));
        }
    }
}

/// Readers by their index, each with the place in the log after which it may be sent keys.
type Audience = SmallVec<[(usize, Lsn); 4]>;

#[derive(Default)]
pub(crate) struct Shipping {
    readers: Vec<Reader>,
    /// The audience from each of these places up to the next.
    audiences: Vec<(u128, Audience)>,
}

impl Shipping {
    /// Ships a commit that is synced. Returns whether it has a client's write that went to nobody.
    pub fn ship(&mut self, commit: &Commit) -> Result<bool, StorageError> {
        if self.readers.is_empty() {
            return Ok(true);
        }
        let (mut content, mut merged, mut lsn) = (commit.block.content(), commit.merged.iter(), commit.block.after);
        let mut has_sole_write = false;
        while !content.is_empty() {
            let start = content;
            let entry = Entry::take(&mut content)?;
            lsn.0 += 1;
            let is_shipped = match entry.head {
                Head::Merge { .. } => merged.next().is_some_and(|merged| merged.course == Course::ShippedOn),
                _ => entry.is_plain_write(),
            };
            let bytes = is_shipped.then(|| &start[..start.len() - content.len()]);
            let has_left = self.add(&entry, bytes, lsn);
            has_sole_write |= !has_left && entry.has_keys() && matches!(entry.head, Head::Write { .. });
        }
        self.readers.iter_mut().filter(|reader| reader.has_keys).for_each(Reader::send);
        if self.readers.iter().any(|reader| reader.has_ended) {
            self.index();
        }
        Ok(has_sole_write)
    }

    /// Gives an entry's readers these bytes of it, or else only its rise. Returns whether any got the bytes.
    fn add(&mut self, entry: &Entry, bytes: Option<&[u8]>, lsn: Lsn) -> bool {
        let only = |dot| Vector::from_iter([dot]);
        match &entry.head {
            Head::Write { actor, ranges, .. } => ranges.iter().dedup().fold(false, |_, range| {
                let rise = || (range.span(), only(Dot { actor: *actor, sequence: entry.sequence }));
                self.add_at(range.first.into()..u128::from(range.last) + 1, bytes, lsn, rise)
            }),
            Head::Merge { span, gain, .. }
            | Head::MergeWithoutRemovals { span, gain }
            | Head::Ingested { span, gain } => self.add_at(places(span), bytes, lsn, || (span.clone(), gain.clone())),
            Head::Raise { span, dot } => self.add_at(places(span), None, lsn, || (span.clone(), only(*dot))),
            Head::Drop { positions, .. } => {
                let audience = self.audience(places(&Border::around(positions.clone())));
                audience.into_iter().filter(|(_, from)| lsn > *from).for_each(|(index, _)| self.readers[index].end());
                false
            }
            Head::Cut => false,
        }
    }

    fn add_at(&mut self, places: Places, bytes: Option<&[u8]>, lsn: Lsn, rise: impl Fn() -> (Span, Vector)) -> bool {
        let (mut body, mut has_left) = (Vec::new(), false);
        for (index, from) in self.audience(places) {
            let reader = &mut self.readers[index];
            if let Some(bytes) = bytes.filter(|_| lsn > from) {
                reader.unsent.extend_from_slice(bytes);
                (reader.has_keys, has_left) = (true, true);
            } else {
                if body.is_empty() {
                    let (span, gain) = rise();
                    Head::Ingested { span, gain }.encode([], &mut body);
                }
                entry::frame(0, &body, &mut reader.unsent);
            }
            if reader.unsent.len() >= SHIPMENT_BYTES {
                reader.send();
            }
        }
        has_left
    }

    fn audience(&self, places: Places) -> Audience {
        let first = self.audiences.partition_point(|(start, _)| *start <= places.start).saturating_sub(1);
        let mut all = Audience::new();
        for (_, audience) in self.audiences[first..].iter().take_while(|(start, _)| *start < places.end) {
            for &(index, from) in audience {
                match all.iter_mut().find(|(listed, _)| *listed == index) {
                    Some((_, latest)) => *latest = from.max(*latest),
                    None => all.push((index, from)),
                }
            }
        }
        all
    }

    fn index(&mut self) {
        self.readers.retain(|reader| !reader.has_ended && reader.carrier.strong_count() > 0);
        let opened = self.readers.iter().flat_map(|reader| reader.opened_at.iter());
        let borders = opened.flat_map(|(places, _)| [places.start, places.end]).sorted_unstable().dedup();
        let audience_at = |place| {
            let readers = self.readers.iter().enumerate();
            readers.filter_map(|(index, reader)| Some((index, *reader.opened_at.get(&place)?))).collect()
        };
        self.audiences = borders.map(|place| (place, audience_at(place))).collect();
    }
}

impl Replica {
    /// Ships what is logged in these spans from now on, until the carrier is dropped. They must be of whole positions.
    ///
    /// A stream that the carrier has already goes on without a gap where the spans stay.
    pub fn ship(&self, carrier: &Arc<dyn Carrier>, spans: &Spans) {
        let (mut shipping, own) = (self.log.shipping.lock(), Arc::downgrade(carrier));
        let mut earlier = shipping.readers.extract_if(.., |reader| reader.carrier.ptr_eq(&own)).next();
        earlier.iter_mut().for_each(Reader::send);
        let earlier = earlier.filter(|reader| !reader.has_ended).map(|reader| reader.opened_at).unwrap_or_default();
        if !spans.is_empty() {
            probe!("a stream of shipments opens");
            // Whatever is logged after this place is shipped under the lock that is held here, and so finds the reader.
            let (latest, lsn) = self.latest(&RING);
            let (mut known, mut opened_at) = (latest.over(spans.iter()), RangeMap::new());
            for all in spans.iter().map(places) {
                opened_at.insert(all.clone(), lsn);
                for (kept, from) in earlier.overlapping(&all) {
                    let kept = kept.start.max(all.start)..kept.end.min(all.end);
                    known.set(border(kept.start)..border(kept.end), Vector::default());
                    opened_at.insert(kept, *from);
                }
            }
            carrier.carry(Shipment::Opening {
                spans: spans.iter().cloned().collect(),
                known,
                is_first: earlier.is_empty(),
            });
            shipping.readers.push(Reader {
                carrier: own,
                opened_at,
                unsent: Vec::new(),
                has_keys: false,
                has_ended: false,
            });
        }
        shipping.index();
    }
}

fn border(place: u128) -> Border {
    u64::try_from(place).map_or(Border::End, |position| Border::before(cellmesh_crdt::Position(position)))
}
