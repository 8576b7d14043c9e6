//! One link's fetch lane: it sends fetches and answers them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cellmesh_crdt::{Blob, Border, Frame, Position, Span, Spans};

use super::announce::{Announcement, HOPS_MAX, Herald, Pending, add};
use super::mark::{Mark, PackedMarks};
use super::overlay::{self, Fetched, bare};
use super::responder::{Request, Responder};
use super::survey::{Inquirer, Signal, Surveyor};
use super::turn::Turn;
use super::wire::{Codec, News, Note, Touched};
use super::{Lag, Neighbor, ReadAhead};
use crate::spans::within;
use crate::wire::Malformed;
use crate::{Error, Path};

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

#[derive(Default)]
pub(super) struct Channel {
    codec: Codec,
    pub herald: Herald,
    inquirer: Inquirer,
    surveyor: Surveyor,
    /// Whether the peer has had answers, so that it must hear of later writes.
    pub is_followed: bool,
    pub responder: Responder,
    /// The keys of this cell's fetches under way, with their hops.
    asked: BTreeMap<Blob, u8>,
    news: News,
    keys: Vec<(Note, Frame)>,
}

impl Channel {
    pub fn is_idle(&self) -> bool {
        self.herald.is_idle() && self.surveyor.is_idle() && self.responder.is_idle()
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
        for (span, hops) in news.wanted_spans.into_iter().filter(|(span, _)| !span.is_empty()) {
            let takes = |part: &Span| self.responder.hasten(part, neighbor, hops + 1, turn);
            let is_coming = hops < HOPS_MAX && within(&shared, &span).iter().all(takes);
            self.news.refused_spans.extend((!is_coming).then_some(span));
        }
        news.refused_spans.iter().for_each(|span| ahead.table.lock().note_span_refused(link, span));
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
            if self.responder.count() > turn.ahead.config.fetches_max {
                return Err(Malformed("the peer has too many fetches under way"));
            }
            let (base, digest) = (fetched.frame.base, digest.map(u64::from_le_bytes));
            self.responder.requests.push(Request { key, base, digest, hops, since: turn.now.uptime });
            return Ok(());
        }
        if note == Note::Coming {
            turn.ahead.table.lock().note_taken_up(link, &key);
            return Ok(());
        }
        let hops = self.asked.remove(&key).ok_or(Malformed("a fetch was answered but never asked"))?;
        let lag = match note {
            Note::Same(lag) => lag,
            Note::State(_, receipts) if receipts.iter().any(|it| it.position != fetched.delta().position) => {
                return Err(Malformed("a receipt lies outside its key"));
            }
            Note::State(lag, receipts) if is_shared && turn.prepare_for(&fetched, &receipts) => {
                if !turn.absorb(&fetched) {
                    self.ask_for_frames(key, hops, turn);
                    return Ok(());
                }
                lag
            }
            _ => Lag::Unknown,
        };
        let Frame { base, upto, .. } = &fetched.frame;
        turn.ahead.table.lock().answer(link, &key, lag, overlay::beyond(upto, base), turn.now.uptime);
        Ok(())
    }

    pub fn announce(&mut self, announcement: Announcement) {
        if announcement.pending.is_empty() {
            self.is_followed = false;
            self.surveyor.forget_pages();
        }
        self.news.announcement = Some(announcement);
    }

    /// Tells a peer that has had answers which of its pending keys were just written.
    pub fn touch(&mut self, &Touch { hops, is_old, ref marks }: &Touch, path: Path) {
        self.responder.note_written(marks);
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

    pub fn ask(&mut self, key: Blob, hops: u8, turn: &mut Turn) {
        let Some(mine) = turn.look(&key) else { return self.ask_for_frames(key, hops, turn) };
        self.asked.insert(key.clone(), hops);
        self.keys.push((Note::Ask { digest: Some(mine.digest().to_le_bytes()), hops }, bare(key, mine.frame.upto)));
    }

    fn ask_for_frames(&mut self, key: Blob, hops: u8, turn: &mut Turn) {
        let known = turn.knowledge(&key).least(&Border::around_key(Position::of(&key), &key));
        self.asked.insert(key.clone(), hops);
        self.keys.push((Note::Ask { digest: None, hops }, bare(key, known)));
    }

    pub fn ask_for_span(&mut self, span: Span, hops: u8) {
        self.news.wanted_spans.push((span, hops));
    }

    pub fn serve(&mut self, neighbor: &Neighbor, turn: &mut Turn) {
        self.keys.extend(self.responder.refuse_outside(self.herald.shared()));
        let answers = self.responder.serve(neighbor, turn);
        self.is_followed |= !answers.is_empty();
        self.keys.extend(answers);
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
