//! Answers one peer's fetches.

use std::task::Poll;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Position, Span, Spans, Vector, probe};

use super::announce::HOPS_MAX;
use super::channel::Marks;
use super::delivery::{Deliveries, has_arrived, lacks_at_most};
use super::mark::Mark;
use super::overlay::{self, bare};
use super::table::Demand;
use super::turn::Turn;
use super::wire::Note;
use super::{AheadConfig, Lag, Neighbor, ReadAhead};
use crate::receipts::{self, RECEIPT_BYTES};
use crate::{Link, Path, weight};

/// A link that is not full shows less than its rate, so this much may always be queued.
const QUEUED_BYTES_FREE: usize = 128 << 10;

/// About what a version takes on the wire besides its payload.
const VERSION_WIRE_BYTES: usize = 8;

/// Larger answers are compressed on trial before they are judged too slow or fast enough.
const GUESSED_BYTES_MAX: usize = 32 << 10;

/// A peer's fetch.
pub(super) struct Request {
    pub key: Blob,
    pub base: Vector,
    /// None if the peer's overlay cannot take the key.
    pub digest: Option<u64>,
    pub hops: u8,
    pub since: Duration,
}

/// A fetch whose key the link sends first.
struct Delivered {
    request: Request,
    /// What the peer must confirm, how far that was behind other cells, and when.
    goal: Knowledge,
    lag: Lag,
    started_at: Duration,
}

enum Outcome {
    Answer(Note, Box<Frame>),
    Delivery,
    Refusal,
}

#[derive(Default)]
pub(super) struct Responder {
    /// Those that wait for this cell's own fetches.
    pub requests: Vec<Request>,
    delivered: Vec<Delivered>,
    pub deliveries: Deliveries,
    /// Whether requests were left for when the lane has less queued.
    is_held_back: bool,
}

impl Responder {
    pub fn count(&self) -> usize {
        self.requests.len() + self.delivered.len()
    }

    pub fn is_idle(&self) -> bool {
        self.count() == 0 && self.deliveries.is_idle()
    }

    /// Whether it waits for something that wakes nobody.
    pub fn awaits_link(&self) -> bool {
        !self.delivered.is_empty() || self.is_held_back
    }

    /// Marks that overtake an answer would not end it, so the answer must say that it is behind.
    pub fn note_written(&mut self, marks: &Marks) {
        for Delivered { request: Request { key, .. }, lag, .. } in &mut self.delivered {
            let position = Position::of(key);
            let own = [Mark::of(position, key), Mark::any_at(position)];
            if marks.as_ref().is_none_or(|marks| own.iter().any(|mark| marks.contains(mark))) {
                *lag = Lag::Behind(Duration::ZERO).max(*lag);
            }
        }
    }

    /// Refuses the fetches outside the spans of the last announcement, which has told the peer why.
    pub fn refuse_outside(&mut self, shared: &Spans) -> Vec<(Note, Frame)> {
        let is_outside = |it: &Request| it.hops > HOPS_MAX || !shared.contains(&Border::before(Position::of(&it.key)));
        let delivered = self.delivered.extract_if(.., |it| is_outside(&it.request)).map(|it| it.request);
        let outside = self.requests.extract_if(.., |it| is_outside(it)).chain(delivered);
        outside.map(|request| (Note::Refused, bare(request.key, Vector::default()))).collect()
    }

    /// Answers the requests whose keys this cell has from its other peers.
    pub fn serve(&mut self, neighbor @ &Neighbor { link, path, .. }: &Neighbor, turn: &mut Turn) -> Vec<(Note, Frame)> {
        let (config, now, mut answers) = (&turn.ahead.config, turn.now.uptime, Vec::new());
        let mut room_bytes = room_bytes(path, config);
        // On a fast link that room is more than either end's memory.
        let mut weight = path.queued_bytes;
        self.is_held_back = false;
        for request in std::mem::take(&mut self.requests) {
            self.is_held_back |= weight > turn.key_bytes_max().max(QUEUED_BYTES_FREE);
            if self.is_held_back {
                self.requests.push(request);
                continue;
            }
            let (lag_max, renewed_after) = (config.relayed_for, config.relayed_for / 2);
            let (hops, since) = (request.hops + 1, request.since);
            let demand = Demand { from: Some(neighbor), hops, since, lag_max, renewed_after, waker: None };
            let Poll::Ready(lag) = turn.ahead.table.lock().require(&request.key, &demand, now) else {
                probe!("sync: a fetch was passed on");
                self.requests.push(request);
                continue;
            };
            match self.judge(&request, lag, link, &mut room_bytes, turn) {
                Outcome::Answer(note, frame) => {
                    weight += weight::of_key(&frame.keys[0]);
                    answers.push((note, *frame));
                }
                // Frames carry only what the replica itself has.
                Outcome::Delivery
                    if self.deliveries.start(Position::of(&request.key), link, now)
                        && turn.ahead.merge(&request.key, turn.now).is_ok() =>
                {
                    probe!("sync: a key was sent before the rest of its backlog");
                    answers.push((Note::Coming, bare(request.key.clone(), request.base.clone())));
                    self.delivered.push(Delivered {
                        goal: turn.knowledge(&request.key),
                        request,
                        lag,
                        started_at: now,
                    });
                }
                _ => answers.push((Note::Refused, bare(request.key, request.base))),
            }
        }
        let has_ended = |it: &mut Delivered| now >= it.request.since + config.wait_max || has_arrived(&it.goal, link);
        for Delivered { request: Request { key, base, .. }, goal, lag, started_at } in
            self.delivered.extract_if(.., has_ended)
        {
            let position = Position::of(&key);
            if has_arrived(&goal, link) {
                let lag = if let Lag::Behind(lag) = lag { Lag::Behind(lag + (now - started_at)) } else { lag };
                let upto = goal.least(&Border::around_key(position, &key));
                answers.push((Note::Same(lag), Frame { upto, ..bare(key, base) }));
            } else {
                self.deliveries.note_overdue(position, goal);
                answers.push((Note::Refused, bare(key, base)));
            }
        }
        answers
    }

    /// Has a span sent first, by this cell and by those behind it. Returns whether it may come in time.
    pub fn hasten(&mut self, span: &Span, neighbor: &Neighbor, hops: u8, turn: &Turn) -> bool {
        let (ReadAhead { config, table, replica, .. }, now) = (turn.ahead, turn.now.uptime);
        // Most data compresses to half or less.
        let fits = || lacks_at_most(2 * room_bytes(neighbor.path, config), span, neighbor.link, replica);
        let is_coming = (self.deliveries.contains_span(span) || fits())
            && table.lock().require_span(span, Some(neighbor), hops, now) != Poll::Ready(Lag::Unknown);
        is_coming && self.deliveries.start_span(span, now)
    }

    fn judge(&self, request: &Request, lag: Lag, link: &Link, room_bytes: &mut usize, turn: &mut Turn) -> Outcome {
        let Request { key, base, digest, .. } = request;
        if self.deliveries.contains(Position::of(key)) {
            return Outcome::Delivery;
        }
        if let Some(mine) = digest.and_then(|_| turn.look(key)) {
            if *digest == Some(mine.digest()) || base.covers(&mine.frame.upto) {
                let frame = Frame { upto: mine.frame.upto, ..bare(key.clone(), base.clone()) };
                return Outcome::Answer(Note::Same(lag), frame.into());
            }
            let frame = mine.for_peer(base.clone());
            let bytes = wire_bytes(&frame);
            if let Some(left_bytes) = room_bytes.checked_sub(bytes) {
                let receipts = receipts::of_fetch(&frame, link.is_to_holder(), left_bytes, &turn.ahead.replica);
                let Some(receipts) = receipts else { return Outcome::Refusal };
                *room_bytes = left_bytes.saturating_sub(receipts.len() * RECEIPT_BYTES);
                return Outcome::Answer(Note::State(lag, receipts), frame.into());
            } else if bytes <= QUEUED_BYTES_FREE {
                return Outcome::Refusal;
            }
        }
        // Unlike an answer, frames do not name the members that the peer has.
        let fits = turn.look_at_news(key, base).is_some_and(|news| wire_bytes(&news) <= *room_bytes);
        if fits { Outcome::Delivery } else { Outcome::Refusal }
    }
}

/// What the link can still carry before reads give up.
fn room_bytes(path: Path, config: &AheadConfig) -> usize {
    let bytes = (path.bytes_per_second as f64 * config.queue_time_max.as_secs_f64()) as usize;
    bytes.max(QUEUED_BYTES_FREE).saturating_sub(path.queued_bytes)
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
