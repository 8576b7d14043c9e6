//! Answers one peer's fetches, once this cell shows all that they need.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Now, Position, Spans, Vector, probe};
use cellmesh_sync::fetch;

use super::{Claim, Note};
use crate::overlay::{Fetched, bare, versions};
use crate::share::bytes_per_second;
use crate::{Neighbor, ReadAhead, name_of};

/// About what a key and a version take on the wire besides their content.
pub(super) const KEY_WIRE_BYTES: usize = 32;
const VERSION_WIRE_BYTES: usize = 8;

/// Other fetches wait behind an answer, so a key goes as frames if it has more news than the link carries in a quarter of a
/// second, or than this.
const ANSWER_BYTES: std::ops::RangeInclusive<usize> = 32 << 10..=1 << 20;

/// The most keys that a link sends as frames at once.
const DELIVERIES_MAX: usize = 256;

/// A peer's fetch.
#[derive(Clone)]
pub(crate) struct Request {
    pub key: Blob,
    pub(super) base: Vector,
    /// None if the peer's overlay cannot take the key.
    pub(super) digest: Option<u64>,
    pub(super) claim: Claim,
}

/// An answer, or a fetch.
pub(crate) struct Said {
    pub note: Note,
    pub frame: Frame,
}

impl Said {
    /// `base` has all the versions that the answer reckons with.
    fn same(key: &Blob, base: &Vector, shown: &Vector) -> Self {
        Self { note: Note::Same, frame: Frame { upto: base.join(shown), ..bare(key.clone(), base.clone()) } }
    }

    /// A neighbour also hears which writes have changed the key, so that it can tell when that is sent.
    pub fn for_wire(self, to: &Neighbor, ahead: &ReadAhead) -> (Note, Frame) {
        let (Self { note, frame }, replica) = (self, &ahead.overlay.replica);
        match note {
            Note::State(more, receipts) if to.link.is_in_field() && replica.follows_unsent() => {
                let (delta, fetched) = (&frame.keys[0], ahead.overlay.upto(&frame.keys[0].key));
                let live = versions(&delta.units).map(|version| version.dot).collect();
                let changes = replica.bound_changes(&delta.key, (&live, &fetched)).meet(&frame.upto);
                (Note::Bounded(more, receipts, changes), frame)
            }
            note => (note, frame),
        }
    }

    /// About what it takes on the link. Most content compresses to half.
    pub fn wire_bytes(&self) -> usize {
        let delta = &self.frame.keys[0];
        let receipts =
            if let Note::State(_, receipts) | Note::Gift(receipts) = &self.note { receipts.len() } else { 0 };
        KEY_WIRE_BYTES * (1 + receipts)
            + delta.content_bytes() / 2
            + VERSION_WIRE_BYTES * versions(&delta.units).count()
    }
}

/// The keys that the link sends before the rest of its backlog, each with what the peer must confirm and the answer to follow.
///
/// That cuts the knowledge around them, which is affordable because such keys are large and so few.
#[derive(Default)]
pub(super) struct Responder {
    deliveries: BTreeMap<Blob, (Knowledge, Said)>,
    /// Whether the link has yet to hear of a change.
    has_news: bool,
    /// Where writes have merged many fetched keys at the peer. That costs every replica until the backlog has passed there.
    cut_up: Spans,
}

impl Responder {
    pub fn set_cut_up(&mut self, spans: Spans) {
        self.has_news |= spans != self.cut_up;
        self.cut_up = spans;
    }

    pub fn is_idle(&self) -> bool {
        self.deliveries.is_empty() && !self.has_news
    }

    /// The answer, unless the key goes as frames first. One that cannot be given says nothing new, and the peer asks again.
    pub fn answer(&mut self, request: &Request, to: &Neighbor, ahead: &ReadAhead, now: Now) -> Option<Said> {
        let (Request { key, base, digest, .. }, replica) = (request, &*ahead.overlay.replica);
        let span = Border::around_key(Position::of(key), key);
        let refusal = || Some(Said::same(key, base, base));
        if !to.link.sends(&span) {
            return refusal();
        }
        // A key only gains, so this is read before it.
        let shown = ahead.shown(&name_of(key)).beyond();
        // Only frames take back a forged claim.
        let agrees = |mine: &Fetched| !mine.frame.upto.retracts_from(base) && !base.retracts_from(&mine.frame.upto);
        if let Some(mine) = digest.and_then(|_| ahead.overlay.look(key, now)).filter(agrees) {
            let shown = shown.join(&mine.frame.upto);
            if *digest == Some(mine.digest()) {
                return Some(Said::same(key, base, &shown));
            } else if base.covers(&mine.frame.upto) {
                return Some(Said::same(key, &mine.frame.upto, &shown));
            }
            let (frame, more) = (mine.for_peer(base.clone()), |upto: &Vector| shown.beyond(upto).collect());
            let bytes_max = (bytes_per_second(to.path) / 4).clamp(*ANSWER_BYTES.start(), *ANSWER_BYTES.end());
            let receipts = fetch::receipts(&frame, to.link, bytes_max, replica);
            let answer = receipts.map(|receipts| Said { note: Note::State(more(&frame.upto), receipts), frame });
            if let Some(answer) = answer.filter(|answer| answer.wire_bytes() <= bytes_max) {
                return Some(answer);
            }
        }
        if self.deliveries.contains_key(key) {
            return None;
        }
        // Frames carry only what the replica itself has.
        if self.deliveries.len() >= DELIVERIES_MAX || ahead.overlay.merge(key, now).is_err() {
            return refusal();
        }
        probe!("ahead: a key was sent before the rest of its backlog");
        let goal = replica.latest(&span).0;
        let answer = Said::same(key, &goal.least(&span), &shown);
        self.deliveries.insert(key.clone(), (goal, answer));
        self.has_news = true;
        None
    }

    /// The answers for the keys that have arrived or left the link, and whether its sending half must be polled.
    pub fn follow_deliveries(&mut self, to: &Neighbor) -> (Vec<Said>, bool) {
        let mut answers = Vec::new();
        let has_arrived = |goal: &Knowledge| goal.iter().all(|(span, known)| to.link.confirms(span, known));
        let has_ended = |_: &Blob, (goal, answer): &mut (Knowledge, Said)| {
            let is_synced = to.link.sends(&answer.frame.span);
            if !is_synced {
                answer.frame.upto = answer.frame.base.clone();
            }
            !is_synced || has_arrived(goal)
        };
        answers.extend(self.deliveries.extract_if(.., has_ended).map(|(_, (_, answer))| answer));
        let has_news = std::mem::take(&mut self.has_news);
        if has_news || !answers.is_empty() {
            let positions = self.deliveries.keys().map(|key| Position::of(key));
            to.link.set_urgent(
                &Spans::from_iter(positions.map(|position| Border::around(position..=position))) | &self.cut_up,
            );
        }
        has_news.then(|| to.link.hurry());
        (answers, has_news)
    }
}
