//! One link's fetch lane: it sends fetches and answers them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Frame, Key, Knowledge, Now, Spans, Vector, probe};
use cellmesh_replica::{Access, Receipt};

use super::announce::{Announcement, HOPS_MAX, Herald, Pending, add};
use super::kept::Kept;
use super::mark::{Mark, PackedMarks};
use super::overlay::{self, Fetched, MergedKey};
use super::survey::{Inquirer, Signal, Surveyor};
use super::table::{Ask, Demand};
use super::wire::{Codec, News, Note, Touched};
use super::{Lag, Neighbor, ReadAhead};
use crate::receipts::{self, RECEIPT_BYTES};
use crate::wire::Malformed;
use crate::{Error, Path};

/// A link that is not full shows less than its rate, so this much may always be queued.
const QUEUED_BYTES_FREE: usize = 128 << 10;

/// About what a version takes on the wire besides its payload.
const VERSION_WIRE_BYTES: usize = 8;

/// Larger answers are compressed on trial before they are judged too slow or fast enough.
const GUESSED_BYTES_MAX: usize = 32 << 10;

/// Each tick may mark this many written keys, or one for every so many bytes a second that the link carries.
const TOUCHED_MARKS_FREE: usize = 1024;
const LINK_BYTES_PER_TOUCHED_MARK: u64 = 128;

/// The marks of keys that were just written, or none if they are not known.
pub(super) type Marks = Option<BTreeSet<Mark>>;

/// [`Touched`], unpacked.
pub(super) struct Touch {
    pub hops: u8,
    pub is_old: bool,
    pub marks: Marks,
}

/// A peer's fetch that waits for this cell's own.
struct Request {
    key: Blob,
    base: Vector,
    digest: u64,
    hops: u8,
    since: Duration,
}

#[derive(Default)]
pub(super) struct Channel {
    codec: Codec,
    pub herald: Herald,
    inquirer: Inquirer,
    surveyor: Surveyor,
    /// Whether the peer has had answers, so that it must hear of later writes.
    pub is_followed: bool,
    requests: Vec<Request>,
    /// Fetches outside the link's spans. They are refused behind the next announcement, which will explain it.
    strays: Vec<Blob>,
    /// The keys of this cell's fetches under way.
    asked: BTreeSet<Blob>,
    news: News,
    keys: Vec<(Note, Frame)>,
}

/// One poll's view of the cell, and what it has heard that other peers must be told.
pub(super) struct Turn<'a> {
    pub ahead: &'a ReadAhead,
    pub now: Now,
    /// Whether a key was read. The knowledge that came with it may be ahead of the key's own last change.
    pub has_read: bool,
    /// For each link that has made an announcement.
    pub renewed: BTreeMap<u64, Pending>,
    /// Each with the link that it came from.
    pub touched: Vec<(u64, Touch)>,
}

impl Channel {
    pub fn is_idle(&self) -> bool {
        self.herald.is_idle() && self.surveyor.is_idle() && self.requests.is_empty() && self.strays.is_empty()
    }

    pub fn receive(&mut self, neighbor: &Neighbor, bytes: &[u8], turn: &mut Turn) -> Result<(), Error> {
        let ((news, keys), shared) = (self.codec.decode(bytes)?, neighbor.link.spans());
        let (ahead, link, now) = (turn.ahead, neighbor.id, turn.now.uptime);
        let anew = news.announcement.and_then(|announcement| {
            let waits = announcement.waits.iter().map(|wait| &wait.span);
            let spans = announcement.pending.iter().map(|(span, _)| span).chain(waits);
            ahead.watch_also(spans.filter(|span| !span.is_empty()).cloned());
            ahead.table.lock().announce(neighbor, announcement, now)
        });
        // An answer for a span that the link has just given up must not pass for a refusal.
        if let Some(anew) = anew.or_else(|| ahead.table.lock().follow_link(neighbor, &Pending::new(), now)) {
            let renewed = turn.renewed.entry(link).or_default();
            anew.into_iter().for_each(|(span, origin)| add(renewed, span, origin));
        }
        keys.into_iter().try_for_each(|(note, fetched)| self.receive_key(link, &shared, note, fetched, turn))?;
        for (slot, signal) in news.signals {
            let answer = match signal {
                Signal::Ask(span, base) => self.surveyor.handle_ask(slot, &span, base, now).map(|()| None)?,
                Signal::Need(need) => Some(self.surveyor.handle_need(slot, &need, neighbor.path, now)),
                answer => self.inquirer.handle(link, (slot, answer), ahead, now)?,
            };
            self.news.signals.extend(answer.map(|answer| (slot, answer)));
        }
        for Touched { hops, is_old, marks } in news.touched {
            let (marks, mut table) = (marks.as_ref().map(PackedMarks::unpack), ahead.table.lock());
            match &marks {
                Some(marks) => table.touch(link, marks, (!is_old).then_some(now)),
                None => table.sources.get_mut(&link).into_iter().for_each(|source| source.touch_all(now)),
            }
            turn.touched.extend((hops < HOPS_MAX).then(|| (link, Touch { hops: hops + 1, is_old, marks })));
        }
        Ok(())
    }

    fn receive_key(
        &mut self,
        link: u64,
        shared: &Spans,
        note: Note,
        fetched: Fetched,
        turn: &mut Turn,
    ) -> Result<(), Malformed> {
        let (key, is_shared) = (fetched.delta().key.clone(), shared.gaps(&fetched.frame.span).next().is_none());
        if let Note::Ask { digest, hops } = note {
            if self.requests.len() + self.strays.len() > turn.ahead.config.fetches_max {
                return Err(Malformed("the peer has too many fetches under way"));
            } else if is_shared && hops <= HOPS_MAX {
                let digest = u64::from_le_bytes(digest);
                self.requests.push(Request { key, base: fetched.frame.base, digest, hops, since: turn.now.uptime });
            } else {
                self.strays.push(key);
            }
            return Ok(());
        }
        self.asked.take(&key).ok_or(Malformed("a fetch was answered but never asked"))?;
        let lag = match note {
            Note::Same(lag) => lag,
            Note::State(_, receipts) if receipts.iter().any(|it| it.position != fetched.delta().position) => {
                return Err(Malformed("a receipt lies outside its key"));
            }
            Note::State(lag, receipts) if is_shared && turn.absorb(&fetched, &receipts) => lag,
            _ => Lag::Unknown,
        };
        let Frame { base, upto, .. } = &fetched.frame;
        turn.ahead.table.lock().answer(link, &key, lag, overlay::beyond(upto, base), turn.now.uptime);
        Ok(())
    }

    pub fn announce(&mut self, announcement: Option<Announcement>) {
        self.keys.extend(self.strays.drain(..).map(|key| (Note::Refused, bare(key, Vector::default()))));
        let Some(announcement) = announcement else { return };
        if announcement.pending.is_empty() {
            self.is_followed = false;
            self.surveyor.forget_pages();
        }
        self.news.announcement = Some(announcement);
    }

    /// Tells a peer that has had answers which of its pending keys were just written.
    pub fn touch(&mut self, &Touch { hops, is_old, ref marks }: &Touch, path: Path) {
        if !self.is_followed || self.herald.announced().is_empty() {
            return;
        }
        let is_pending = |mark: &Mark| self.herald.announced().overlaps(&mark.span());
        let marks: Marks = marks.as_ref().map(|marks| marks.iter().copied().filter(is_pending).collect());
        let marks_max = TOUCHED_MARKS_FREE.max((path.bytes_per_second / LINK_BYTES_PER_TOUCHED_MARK) as usize);
        if marks.as_ref().is_none_or(|marks| !marks.is_empty()) {
            let marks = marks.filter(|marks| marks.len() <= marks_max).as_ref().map(PackedMarks::of);
            self.news.touched.push(Touched { hops, is_old, marks });
        }
    }

    pub fn ask(&mut self, Ask { link, key, hops }: &Ask, turn: &mut Turn) {
        let Some(mine) = turn.look(key) else {
            return turn.ahead.table.lock().answer(*link, key, Lag::Unknown, Vector::default(), turn.now.uptime);
        };
        let note = Note::Ask { digest: mine.digest().to_le_bytes(), hops: *hops };
        self.asked.insert(key.clone());
        self.keys.push((note, bare(key.clone(), mine.frame.upto)));
    }

    /// Answers the requests whose keys this cell has from its other peers.
    pub fn serve(&mut self, neighbor @ &Neighbor { link, path, .. }: &Neighbor, turn: &mut Turn) {
        let config = &turn.ahead.config;
        let room_bytes = (path.bytes_per_second as f64 * config.queue_time_max.as_secs_f64()) as usize;
        let mut room_bytes = room_bytes.max(QUEUED_BYTES_FREE).saturating_sub(path.queued_bytes);
        self.requests.retain(|Request { key, base, digest, hops, since }| {
            let (lag_max, renewed_after) = (config.relayed_for, config.relayed_for / 2);
            let demand =
                Demand { from: Some(neighbor), hops: hops + 1, since: *since, lag_max, renewed_after, waker: None };
            let Poll::Ready(lag) = turn.ahead.table.lock().require(key, &demand, turn.now.uptime) else {
                probe!("sync: a fetch was passed on");
                return true;
            };
            let answer = turn.look(key).and_then(|mine| {
                if *digest == mine.digest() || base.covers(&mine.frame.upto) {
                    return Some((Note::Same(lag), Frame { upto: mine.frame.upto, ..bare(key.clone(), base.clone()) }));
                }
                let frame = mine.for_peer(base.clone());
                let left_bytes = room_bytes.checked_sub(wire_bytes(&frame))?;
                let receipts = receipts::of_fetch(&frame, link.is_to_holder(), left_bytes, &turn.ahead.replica)?;
                room_bytes = left_bytes.saturating_sub(receipts.len() * RECEIPT_BYTES);
                Some((Note::State(lag, receipts), frame))
            });
            self.keys.push(answer.unwrap_or_else(|| (Note::Refused, bare(key.clone(), base.clone()))));
            self.is_followed = true;
            false
        });
    }

    /// Answers a survey, if one is ready. Returns whether one was.
    pub fn serve_survey(&mut self, neighbor: &Neighbor, turn: &Turn) -> bool {
        if self.surveyor.is_idle() {
            return false;
        }
        let pending = self.herald.announced().iter().map(|(span, _)| span.clone()).collect();
        let Some(answer) = self.surveyor.answer(neighbor, &pending, turn.ahead, turn.now.uptime) else { return false };
        self.news.signals.push(answer);
        self.is_followed = true;
        true
    }

    pub fn ask_for_surveys(&mut self, link: u64, turn: &Turn) {
        self.news.signals.extend(self.inquirer.ask(link, turn.ahead, turn.now.uptime));
    }

    /// The messages for all that there is to say. Keys go by themselves, so that they never wait for a page.
    pub fn take_messages(&mut self, ahead: &ReadAhead) -> Vec<Bytes> {
        let (mut news, keys) = (std::mem::take(&mut self.news), std::mem::take(&mut self.keys));
        let first = News { announcement: news.announcement.take(), ..News::default() };
        let parts = [(first, keys), (news, Vec::new())].into_iter();
        let parts = parts.filter(|(news, keys)| !news.is_empty() || !keys.is_empty());
        parts.map(|(news, keys)| self.codec.encode(news, keys, &ahead.replica)).collect()
    }
}

impl Turn<'_> {
    /// Runs `look` on a key as reads see it, and on whether the overlay is a part of that.
    fn with_key<T>(&mut self, name: &Blob, look: impl FnOnce(&mut dyn Key, bool) -> Option<T>) -> Option<T> {
        let has_state = self.ahead.table.lock().kept(name).is_some();
        self.has_read = true;
        self.ahead.execute(&[name], Access::Relay, self.now, |keys, _| look(keys[0], has_state)).ok()?.value
    }

    fn key_bytes_max(&self) -> usize {
        self.ahead.config.overlay_bytes_max / 4
    }

    fn look(&mut self, name: &Blob) -> Option<Fetched> {
        let (replica, bytes_max) = (&self.ahead.replica, self.key_bytes_max());
        self.with_key(name, |key, _| Fetched::of(name, key, replica, bytes_max))
    }

    /// Joins a peer's answer into the overlay. Returns whether reads now show it.
    fn absorb(&mut self, theirs: &Fetched, receipts: &[Receipt]) -> bool {
        let (ReadAhead { replica, table, .. }, name, bytes_max) =
            (self.ahead, &theirs.delta().key, self.key_bytes_max());
        if !table.lock().is_pending(&theirs.frame.span) || replica.add_closings(&theirs.closings).is_err() {
            return false;
        }
        // They are logged before the key can be merged or passed on.
        if !receipts.is_empty() {
            probe!("sync: a fetch brought receipts");
            if replica.add_receipts(receipts).is_err() {
                return false;
            }
        }
        let joined = self.with_key(name, |key, has_state| {
            let mine = Fetched::of(name, key, replica, bytes_max)?;
            let known = Knowledge::from(vec![mine.knowledge()]);
            let joined = Fetched::of(name, &mut MergedKey::over(key, known, theirs), replica, bytes_max)?;
            let is_news = has_state || joined.digest() != mine.digest();
            mine.frame.upto.covers(&theirs.frame.base).then_some(is_news.then_some(joined))
        });
        let keep = |joined| table.lock().keep(name, Some(Kept::InMemory(Arc::new(joined))));
        joined.is_some_and(|news| news.is_none_or(keep))
    }
}

/// About what an answer takes on the link.
fn wire_bytes(frame: &Frame) -> usize {
    let delta = &frame.keys[0];
    let payloads = || overlay::versions(&delta.units).map(|version| &*version.payload);
    let content_bytes = match delta.content_bytes() {
        bytes @ ..GUESSED_BYTES_MAX => bytes / 2,
        bytes => {
            let names = delta.units.iter().map(|unit| &*unit.name);
            zstd::bulk::compress(&Vec::from_iter(names.chain(payloads())).concat(), 1)
                .map_or(bytes, |packed| packed.len())
        }
    };
    content_bytes + VERSION_WIRE_BYTES * payloads().count()
}

/// A frame that only names a key and carries a vector.
fn bare(key: Blob, known: Vector) -> Frame {
    Fetched::new(key, known.clone(), known, Vec::new()).frame
}
