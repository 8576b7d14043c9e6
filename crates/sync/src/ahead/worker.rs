//! Sends fetches and answers them. This is the part of reading ahead that reads the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Frame, Key, Knowledge, Now, Spans, Vector, probe};
use cellmesh_replica::{Access, Lsn, Refusal};

use super::announce::{HOPS_MAX, Pending, announcement};
use super::overlay::{Fetched, MergedKey};
use super::table::{Ask, Demand};
use super::wire::{Codec, Contents, Note};
use super::{AheadStep, Freshness, Neighbor, ReadAhead};
use crate::spans::entries_within;
use crate::wire::Malformed;
use crate::{Error, Path, weight};

/// An answer's weight for each of its bytes on the wire, as a guess made before it is packed.
const WEIGHT_PER_WIRE_BYTE: usize = 3;

/// A link that is not full shows less than its rate, so this much may always be queued.
const QUEUED_BYTES_FREE: usize = 128 << 10;

/// How often the overlay is tidied while no message comes.
const TIDY_EVERY: Duration = Duration::from_millis(250);

/// A peer's fetch that waits for this cell's own.
struct Request {
    key: Blob,
    base: Vector,
    digests: [Option<u64>; 2],
    hops: u8,
    arrived_at: Duration,
}

/// One link's fetch lane.
#[derive(Default)]
struct Channel {
    codec: Codec,
    announced: Pending,
    requests: Vec<Request>,
    /// The digests that were sent with each fetch under way.
    offered: BTreeMap<Blob, [Option<u64>; 2]>,
    outgoing: Contents,
}

#[derive(Default)]
pub(super) struct Worker {
    channels: BTreeMap<u64, Channel>,
    /// Messages in order, each with the place in the log that must be synced before it leaves.
    unsynced: VecDeque<(Lsn, u64, Bytes)>,
    tick_at: Duration,
}

/// One poll's view of the cell.
struct Turn<'a> {
    ahead: &'a ReadAhead,
    now: Now,
    /// The place in the log of all that was read.
    lsn: Lsn,
}

impl Worker {
    pub fn poll(&mut self, ahead: &ReadAhead, messages: Vec<(u64, Bytes)>, links: &[Neighbor], now: Now) -> AheadStep {
        let (mut step, mut turn) = (AheadStep::default(), Turn { ahead, now, lsn: Lsn::default() });
        let links: BTreeMap<u64, &Neighbor> = links.iter().map(|neighbor| (neighbor.id, neighbor)).collect();
        self.channels.retain(|id, _| links.contains_key(id));
        links.keys().for_each(|id| _ = self.channels.entry(*id).or_default());
        for (id, bytes) in messages {
            if let Some(channel) = self.channels.get_mut(&id) {
                step.failures.extend(channel.receive(links[&id], &bytes, &mut turn).err().map(|error| (id, error)));
            }
        }
        for (id, channel) in &mut self.channels {
            channel.serve(*id, links[id].path, &mut turn);
        }
        let asks = ahead.table.lock().take_asks();
        for ask in asks {
            self.channels.get_mut(&ask.link).into_iter().for_each(|channel| channel.ask(&ask, &mut turn));
        }
        let ticks = now.uptime >= self.tick_at;
        if ticks {
            self.tick_at = now.uptime + ahead.config.tick;
            self.tick(ahead, &links, now);
        }
        // A change that came between two ticks is announced at the next. With none, there is only tidying to do.
        step.again = if ticks {
            ahead.is_active().then(|| self.tick_at.max(now.uptime + TIDY_EVERY))
        } else {
            Some(self.tick_at)
        };
        for (id, channel) in &mut self.channels {
            if channel.outgoing.pending.is_some() || !channel.outgoing.keys.is_empty() {
                self.unsynced.push_back((
                    turn.lsn,
                    *id,
                    channel.codec.encode(std::mem::take(&mut channel.outgoing), &ahead.replica),
                ));
            }
        }
        let synced = ahead.replica.synced();
        while let Some((_, id, message)) = self.unsynced.pop_front_if(|(lsn, ..)| *lsn <= synced) {
            step.messages.push((id, message));
        }
        step.on_synced = self.unsynced.front().map(|(lsn, ..)| *lsn);
        step
    }

    fn tick(&mut self, ahead: &ReadAhead, links: &BTreeMap<u64, &Neighbor>, now: Now) {
        let mut table = ahead.table.lock();
        ahead.watch(table.tidy(|id| links.contains_key(&id), &ahead.replica.published().knowledge, now.uptime));
        let (heard, orphans) = (table.pending(), table.orphans(now.uptime));
        drop(table);
        for key in orphans {
            // One in a span that the cell has let go is of no more use. After other refusals it is tried again.
            if ahead.merge(&key, now) == Err(Refusal::NotAccepted) {
                ahead.table.lock().keep(&key, None);
            }
        }
        for (id, channel) in &mut self.channels {
            let others = heard.iter().filter(|(other, _)| *other != id).map(|(_, pending)| pending);
            let pending = announcement(&links[id].link.pending(), others, &links[id].link.spans());
            if pending != channel.announced {
                channel.outgoing.pending = Some(pending.clone().into_iter().collect());
                channel.announced = pending;
            }
        }
    }
}

impl Channel {
    fn receive(&mut self, neighbor: &Neighbor, bytes: &[u8], turn: &mut Turn) -> Result<(), Error> {
        let (Contents { pending, keys }, shared) = (self.codec.decode(bytes)?, neighbor.link.spans());
        if let Some(pending) = pending {
            let pending: Pending = pending.into_iter().filter(|(span, _)| !span.is_empty()).collect();
            let pending: Pending = shared.iter().flat_map(|span| entries_within(&pending, span)).collect();
            let mut table = turn.ahead.table.lock();
            let watched = turn.ahead.watched.read().clone();
            turn.ahead.watch(watched.into_iter().chain(pending.iter().map(|(span, _)| span.clone())).collect());
            table.set_pending(neighbor.id, pending, turn.now.uptime);
        }
        for (note, fetched) in keys {
            let key = fetched.delta().key.clone();
            let is_shared = is_within(&shared, &fetched.frame);
            let (freshness, digest) = match note {
                Note::Ask { .. } if self.requests.len() > turn.ahead.config.fetches_max => {
                    return Err(Malformed("the peer has too many fetches under way").into());
                }
                Note::Ask { digests, hops } if is_shared && hops <= HOPS_MAX => {
                    let (digests, arrived_at) = (digests.map(|digest| digest.map(u64::from_le_bytes)), turn.now.uptime);
                    self.requests.push(Request { key, base: fetched.frame.base, digests, hops, arrived_at });
                    continue;
                }
                Note::Ask { .. } => {
                    self.outgoing.keys.push((Note::Refused, bare(key, Vector::default())));
                    continue;
                }
                _ if !turn.ahead.table.lock().is_asked(neighbor.id, &key) => {
                    return Err(Malformed("a fetch was answered but never asked").into());
                }
                Note::Same { digest, freshness } => {
                    (freshness, self.offered.get(&key).and_then(|digests| *digests.get(usize::from(digest))?))
                }
                Note::State(freshness) if is_shared && turn.absorb(&fetched) => (freshness, Some(fetched.digest())),
                Note::State(_) | Note::Refused => (Freshness::Stale, None),
            };
            self.offered.remove(&key);
            turn.ahead.table.lock().answer(neighbor.id, &key, freshness, digest, turn.now.uptime);
        }
        Ok(())
    }

    fn ask(&mut self, Ask { link, key, hops, their_digest }: &Ask, turn: &mut Turn) {
        let Some(mine) = turn.look(key) else {
            return turn.ahead.table.lock().answer(*link, key, Freshness::Stale, None, turn.now.uptime);
        };
        let digests = [Some(mine.digest()), their_digest.filter(|digest| *digest != mine.digest())];
        let note = Note::Ask { digests: digests.map(|digest| digest.map(u64::to_le_bytes)), hops: *hops };
        self.offered.insert(key.clone(), digests);
        self.outgoing.keys.push((note, bare(key.clone(), mine.frame.upto)));
    }

    /// Answers the requests whose keys this cell has from its other peers.
    fn serve(&mut self, id: u64, path: Path, turn: &mut Turn) {
        let config = &turn.ahead.config;
        let room_bytes = (path.bytes_per_second as f64 * config.queue_time_max.as_secs_f64()) as usize;
        let mut room_bytes = room_bytes.max(QUEUED_BYTES_FREE).saturating_sub(path.queued_bytes);
        self.requests.retain(|Request { key, base, digests, hops, arrived_at }| {
            let since = arrived_at.saturating_sub(config.relayed_for);
            let demand =
                Demand { from: Some(id), hops: hops + 1, answered_since: since, renewed_before: since, waker: None };
            let Poll::Ready(freshness) = turn.ahead.table.lock().require(key, &demand, turn.now.uptime) else {
                probe!("sync: a fetch was passed on");
                return true;
            };
            let answer = turn.look(key).and_then(|mine| {
                let same = digests.iter().position(|digest| *digest == Some(mine.digest()));
                if let Some(digest) = same.or(base.covers(&mine.frame.upto).then_some(digests.len())) {
                    return Some((Note::Same { digest: digest as u8, freshness }, bare(key.clone(), base.clone())));
                }
                let frame = mine.for_peer(base.clone());
                room_bytes = room_bytes.checked_sub(weight::of_frame(&frame) / WEIGHT_PER_WIRE_BYTE)?;
                Some((Note::State(freshness), frame))
            });
            self.outgoing.keys.push(answer.unwrap_or_else(|| (Note::Refused, bare(key.clone(), base.clone()))));
            false
        });
    }
}

impl Turn<'_> {
    /// Runs `look` on a key as reads see it, and on whether the overlay is a part of that.
    fn with_key<T>(&mut self, name: &Blob, look: impl FnOnce(&mut dyn Key, bool) -> Option<T>) -> Option<T> {
        let has_state = self.ahead.table.lock().fetched(name).is_some();
        let executed = self.ahead.execute(&[name], Access::Read, self.now, |keys, _| look(keys[0], has_state)).ok()?;
        // The knowledge that was read may be ahead of the key's own last change.
        self.lsn = self.ahead.replica.appended();
        executed.value
    }

    fn look(&mut self, name: &Blob) -> Option<Fetched> {
        let ReadAhead { replica, config, .. } = self.ahead;
        self.with_key(name, |key, _| Fetched::of(name, key, replica, config.key_bytes_max))
    }

    /// Joins a peer's answer into the overlay. Returns whether reads now show it.
    fn absorb(&mut self, theirs: &Fetched) -> bool {
        let (ReadAhead { replica, config, table, .. }, name) = (self.ahead, &theirs.delta().key);
        if replica.add_closings(&theirs.closings).is_err() {
            return false;
        }
        let joined = self.with_key(name, |key, has_state| {
            let mine = Fetched::of(name, key, replica, config.key_bytes_max)?;
            let known = Knowledge::from(vec![mine.knowledge()]);
            let joined = Fetched::of(name, &mut MergedKey::over(key, known, theirs), replica, config.key_bytes_max)?;
            let is_news = has_state || joined.digest() != mine.digest();
            mine.frame.upto.covers(&theirs.frame.base).then_some(is_news.then_some(joined))
        });
        joined.is_some_and(|news| news.is_none_or(|joined| table.lock().keep(name, Some(Arc::new(joined)))))
    }
}

fn is_within(spans: &Spans, frame: &Frame) -> bool {
    spans.gaps(&frame.span).next().is_none()
}

/// A frame that only names a key and carries a vector.
fn bare(key: Blob, known: Vector) -> Frame {
    Fetched::new(key, known.clone(), known, Vec::new()).frame
}
