//! One link's fetches, both ways, and the order in which they leave.
//!
//! What reads wait for goes first, shared fairly among their connections. The rest has a small part of the link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Now, Position, Span, Vector, probe};
use cellmesh_replica::Replica;
use cellmesh_sync::fetch::{self, Carried};
use cellmesh_sync::{Error, Malformed};

use super::evidence::is_from_the_past;
use super::fair::FairQueue;
use super::gifts::Gifts;
use super::responder::{KEY_WIRE_BYTES, Request, Responder, Said};
use super::{Claim, Note};
use crate::overlay::{Fetched, Room, bare, versions};
use crate::share::Share;
use crate::{Neighbor, ReadAhead, name_of};

/// The most fetches under way on one link, and of those that nobody waits for. Hot keys get as many again.
const FETCHES_MAX: usize = 1 << 14;
const BACKGROUND_MAX: usize = 256;

/// All of a backlog falls due at once, so fetches that nobody waits for may spend ahead what they will earn in the rest of it, within this.
const ADVANCE: RangeInclusive<Duration> = Duration::from_secs(50)..=Duration::from_secs(200);
/// They leave this much of the link's queue to others.
const ROOM_KEPT_BYTES: usize = 8 << 10;

/// The most that is kept of what a neighbour says of homes.
const HOMED_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Ask {
    pub need: Vector,
    pub claim: Claim,
    /// Whether the key must come as frames, since an answer will not do.
    pub as_frames: bool,
}

/// The order of answers that nobody waits for: by rank, then by bytes for each read.
type Turn = (Reverse<u8>, usize, Blob);

enum Item {
    Ask(Blob),
    Answer(Request),
}

#[derive(Default)]
pub(crate) struct Fetcher {
    asked: BTreeMap<Blob, Ask>,
    background_count: usize,
    /// What was asked for in the fetches that ended since the last tick. It would be in vain to ask for it again so soon.
    answered: BTreeMap<Blob, Vector>,
    /// The keys that the peer has asked for, and whether it has withdrawn that.
    owed: BTreeMap<Blob, bool>,
    withdrawals: BTreeSet<Blob>,
    waited_for: FairQueue<Item>,
    background_asks: VecDeque<Blob>,
    /// With the bytes once they are known.
    background_answers: BTreeMap<Turn, (Request, Option<usize>)>,
    background_share: Share<25>,
    /// What the last answers were reckoned to take, and what they took.
    answer_bytes: [usize; 2],
    responder: Responder,
    /// What the peer has said that homes have. It counts as far as its keys then bring those writes.
    homed: Knowledge,
    pub gifts: Gifts,
}

/// Whether the peer may be a depot of release 0.8.0 that is being filled there. Its answer may then lack all that the fill
/// brings, and claim to know it. Its frames are right, and it wants frames itself only once its fill is over.
fn may_show_emptied(key: &Span, peer: &Neighbor, ahead: &ReadAhead) -> bool {
    let is_depot = peer.link.is_in_core() || peer.link.is_uplink();
    is_depot && !ahead.overlay.replica.allows(V9) && !peer.link.is_wanted(key)
}

impl Fetcher {
    /// Whether it has something to send later that nothing will wake it for.
    pub fn is_busy(&self) -> bool {
        let has_asks =
            !self.background_asks.is_empty() || !self.withdrawals.is_empty() || !self.gifts.answers.is_empty();
        has_asks || !self.waited_for.is_empty() || !self.background_answers.is_empty() || !self.responder.is_idle()
    }

    pub fn has_asked(&self, key: &Blob) -> bool {
        self.asked.contains_key(key)
    }

    pub fn is_awaited(&self) -> bool {
        !self.waited_for.is_empty()
    }

    /// Keys differ tenfold in how well they compress, and in the vectors that go with them.
    pub fn note_packed(&mut self, reckoned_bytes: usize, packed_bytes: usize) {
        let [reckoned, packed] = self.answer_bytes.map(|bytes| bytes - bytes / 8);
        self.answer_bytes = [reckoned + reckoned_bytes, packed + packed_bytes];
    }

    pub fn tick(&mut self, to: &Neighbor, is_behind: bool) {
        let cut_up = is_behind.then(|| crate::knowledge::cut_up_spans(&to.link.confirmed()));
        self.responder.set_cut_up(cut_up.unwrap_or_default());
        self.answered.clear();
    }

    /// Returns whether the key is asked for now, or was already.
    pub fn ask(&mut self, key: &Blob, Ask { need, claim, as_frames }: Ask) -> bool {
        let is_background = matches!(claim, Claim::Background(_));
        let is_full = self.asked.len() >= FETCHES_MAX
            || (is_background && self.background_count >= BACKGROUND_MAX << claim.rank());
        match self.asked.get(key) {
            Some(asked) if claim.rank() <= asked.claim.rank() => return true,
            None if self.answered.get(key).is_some_and(|asked| asked.covers(&need)) => return true,
            None if is_full => return false,
            _ => (),
        }
        let earlier = self.end(key);
        let as_frames = as_frames || earlier.as_ref().is_some_and(|earlier| earlier.as_frames);
        let need = earlier.map_or(need.clone(), |earlier| earlier.need.join(&need));
        self.background_count += usize::from(is_background);
        self.withdrawals.remove(key);
        self.asked.insert(key.clone(), Ask { need, claim, as_frames });
        self.queue_ask(key, claim);
        true
    }

    fn queue_ask(&mut self, key: &Blob, claim: Claim) {
        match claim {
            Claim::Background(_) => self.background_asks.push_back(key.clone()),
            Claim::Pipelined(connection) | Claim::Alone(connection) => {
                self.waited_for.push(connection, Item::Ask(key.clone()))
            }
        }
    }

    /// Leaves the key's fetch to the background, so that those who still wait go first.
    pub fn withdraw(&mut self, key: &Blob) {
        if let Some(asked) = self.asked.get_mut(key).filter(|asked| !matches!(asked.claim, Claim::Background(_))) {
            asked.claim = Claim::GIVEN_UP;
            self.background_count += 1;
            self.withdrawals.insert(key.clone());
        }
    }

    fn ask_for_frames(&mut self, key: &Blob) {
        if let Some(asked) = self.asked.get_mut(key) {
            asked.as_frames = true;
            let claim = asked.claim;
            self.queue_ask(key, claim);
        }
    }

    fn end(&mut self, key: &Blob) -> Option<Ask> {
        let asked = self.asked.remove(key)?;
        self.background_count -= usize::from(matches!(asked.claim, Claim::Background(_)));
        Some(asked)
    }

    /// Queues the answer to a fetch for which this cell now shows enough.
    pub fn answer(&mut self, request: Request) {
        match request.claim {
            Claim::Background(_) => self.queue_background(request, None),
            Claim::Pipelined(connection) | Claim::Alone(connection) => {
                self.waited_for.push(connection, Item::Answer(request))
            }
        }
    }

    fn queue_background(&mut self, request: Request, bytes: Option<usize>) {
        let reads = if let Claim::Background(reads) = request.claim { usize::from(reads.max(1)) } else { 1 };
        let bytes_per_read = 256 * bytes.unwrap_or(KEY_WIRE_BYTES) / reads;
        self.background_answers
            .insert((Reverse(request.claim.rank()), bytes_per_read, request.key.clone()), (request, bytes));
    }

    pub fn hear_of_homes(&mut self, homed: &Knowledge, from: &Neighbor) -> Result<(), Malformed> {
        self.homed.join(homed);
        let is_fit = from.link.is_uplink() || (from.link.is_in_field() && self.homed.memory_bytes() <= HOMED_BYTES_MAX);
        is_fit.then_some(()).ok_or(Malformed::new("only a field cell is told what homes have, and of few writes"))
    }

    /// Saves that word before a key that knows these writes. A neighbour may be stolen, but it has vouchers for those.
    fn note_homed(&self, key: &Span, upto: &Vector, from: &Neighbor, replica: &Replica) {
        let Some(span) = self.homed.stretches_over(key.clone()).next() else { return };
        let homed = Knowledge::from(vec![(span.clone(), self.homed.least(span).meet(upto))]);
        if replica.note_homed(&homed.over(from.link.spans().iter())) {
            replica.save_homed();
        }
    }

    pub fn receive(
        &mut self,
        (note, mut carried): (Note, Carried),
        from: &Neighbor,
        ahead: &ReadAhead,
        now: Now,
    ) -> Result<(), Error> {
        carried.take_vouchers(from.link, &ahead.overlay.replica);
        if matches!(note, Note::State(..) | Note::Bounded(..) | Note::Gift(_)) {
            carried.check_rounds(from.link, &ahead.overlay.replica)?;
        }
        match note {
            Note::Gift(receipts) => self.gifts.take((carried, receipts), from, ahead, now)?,
            Note::Taken => self.gifts.handle_answer(carried, ahead),
            Note::Bounded(more, receipts, changes) => {
                self.receive_fetch((Note::State(more, receipts), carried), Some(changes), from, ahead, now)?
            }
            note => self.receive_fetch((note, carried), None, from, ahead, now)?,
        }
        Ok(())
    }

    fn receive_fetch(
        &mut self,
        (note, carried): (Note, Carried),
        changes: Option<Vector>,
        from: &Neighbor,
        ahead: &ReadAhead,
        now: Now,
    ) -> Result<(), Error> {
        let is_vouched = matches!(note, Note::State(..)) && carried.is_vouched(from.link, &ahead.overlay.replica);
        let Carried { key, base, upto, units, closings, .. } = carried;
        let (name, replica) = (name_of(&key), &ahead.overlay.replica);
        let (span, news): (_, Vector) = (Border::around_key(name.0, &key), upto.beyond(&base).collect());
        let (is_same, live) = (matches!(note, Note::Same), BTreeSet::from_iter(versions(&units).map(|it| it.dot)));
        let shown = match note {
            Note::Ask { digest, claim } => {
                self.owed.insert(key.clone(), false);
                // Frames cannot carry what only an answer has shown.
                digest.is_none().then(|| ahead.evidence.lock().forget(&name));
                let request = Request { key, base, digest: digest.map(u64::from_le_bytes), claim };
                ahead.wants.lock().add_peer(&name, from.id, request, news, now.uptime);
                let fault = || Malformed::new("the peer has too many fetches under way").into();
                return (self.owed.len() <= 2 * FETCHES_MAX).then_some(()).ok_or_else(fault);
            }
            Note::Withdraw => {
                self.owed.get_mut(&key).into_iter().for_each(|is_withdrawn| *is_withdrawn = true);
                ahead.wants.lock().withdraw_peer(&name, from.id);
                return Ok(());
            }
            Note::Gift(_) | Note::Taken | Note::Bounded(..) => return Ok(()),
            // A peer speaks only for the spans that the link syncs.
            _ if !from.link.syncs(&span) => Vector::default(),
            Note::State(..) if !is_vouched => {
                probe!("ahead: a fetched key lacked a voucher");
                Vector::default()
            }
            // There was room for each of the fetches under way, but not for all.
            Note::State(..) if !ahead.overlay.can_all_bear(&key, Room::All) => Vector::default(),
            Note::Same => news,
            Note::State(_, receipts) if receipts.iter().any(|receipt| receipt.position != name.0) => {
                return Err(Malformed::new("a receipt lies outside its key").into());
            }
            Note::State(more, receipts) => {
                (!receipts.is_empty()).then(|| probe!("ahead: a fetch brought receipts"));
                ahead.evidence.lock().before_gain(&name, &units, |dot| base.has(dot));
                if replica.add_closings(&closings).is_err() || !fetch::save_receipts(receipts, from.link, replica, now)
                {
                    Vector::default()
                } else {
                    self.note_homed(&span, &upto, from, replica);
                    let fetched = Fetched::new(key.clone(), base.clone(), upto, units);
                    match ahead.overlay.absorb(&fetched, now) {
                        Ok(true) => {
                            let changes = changes.filter(|_| from.link.is_in_field());
                            changes.inspect(|changes| replica.note_bound(&key, &fetched.frame.upto, changes));
                            news.join(&more)
                        }
                        Ok(false) => {
                            self.ask_for_frames(&key);
                            return Ok(());
                        }
                        Err(_) => Vector::default(),
                    }
                }
            }
        };
        // With the key locked, no frame can slip between this look and the evidence that later ones are held against.
        let is_believed = ahead.overlay.look_then(&key, now, |mine| {
            let is_reckoned = |dot| if is_same { base.has(dot) } else { live.contains(&dot) };
            let is_believed = !mine.is_some_and(|mine| is_from_the_past(&mine.delta().units, &shown, is_reckoned));
            is_believed.then(|| ahead.evidence.lock().add(&name, &shown, None, now.uptime))
        });
        if is_believed == Some(None) && self.asked.get(&key).is_some_and(|asked| !asked.as_frames) {
            probe!("ahead: a backlog overtook an answer");
            self.ask_for_frames(&key);
            return Ok(());
        }
        if let Some(asked) = self.end(&key) {
            self.answered.insert(key, asked.need);
        }
        ahead.wants.lock().note_answer(&name, from.id);
        Ok(())
    }

    /// What is to be said now, within about this many bytes, and whether the link's sending half must be polled. It looks at
    /// no more than `keys_left` keys, and counts those off.
    pub fn take(
        &mut self,
        (mut room_bytes, keys_left): (usize, &mut usize),
        to: &Neighbor,
        ahead: &ReadAhead,
        now: Now,
    ) -> (Vec<Said>, bool) {
        let withdrawal = |key| Said { note: Note::Withdraw, frame: bare(key, Vector::default()) };
        let mut keys = Vec::from_iter(std::mem::take(&mut self.withdrawals).into_iter().map(withdrawal));
        let mut waited_for = std::mem::take(&mut self.waited_for);
        // The background keeps a part of each turn, or its fetches would never end.
        let background_keys = *keys_left / 8;
        while room_bytes > 0
            && *keys_left > background_keys
            && let Some(bytes) = waited_for.serve(|item| {
                *keys_left -= 1;
                let said = match item {
                    Item::Ask(key) => self.make_ask(key, to, ahead, now),
                    Item::Answer(request) if self.owed.get(&request.key) == Some(&true) => {
                        self.queue_background(Request { claim: Claim::GIVEN_UP, ..request }, None);
                        return 0;
                    }
                    Item::Answer(request) => self.make_answer(&request, to, ahead, now),
                };
                let bytes = said.as_ref().map_or(KEY_WIRE_BYTES, Said::wire_bytes);
                keys.extend(said);
                bytes
            })
        {
            room_bytes = room_bytes.saturating_sub(bytes);
        }
        self.waited_for = waited_for;
        self.background_share.follow(to.path, now.uptime);
        let is_resting = ahead.is_resting(now.uptime);
        while *keys_left > 0
            && !is_resting
            && let Some(key) = self.background_asks.pop_front()
        {
            *keys_left -= 1;
            keys.extend(self.make_ask(key, to, ahead, now));
        }
        let earned_by = now.uptime + to.link.backlog_time().clamp(*ADVANCE.start(), *ADVANCE.end());
        while room_bytes > ROOM_KEPT_BYTES
            && *keys_left > 0
            && !is_resting
            && self.background_share.has_room(earned_by)
            && let Some((_, (request, known_bytes))) = self.background_answers.pop_first()
        {
            *keys_left -= 1;
            let Some(answer) = self.make_answer(&request, to, ahead, now) else { continue };
            let bytes = answer.wire_bytes();
            if known_bytes.is_none() && bytes > 8 * KEY_WIRE_BYTES && !self.background_answers.is_empty() {
                self.queue_background(request, Some(bytes));
                continue;
            }
            let [reckoned, packed] = self.answer_bytes.map(|bytes| bytes + KEY_WIRE_BYTES);
            self.background_share.pay(bytes * packed / reckoned, to.path, now.uptime);
            room_bytes = room_bytes.saturating_sub(bytes);
            keys.push(answer);
        }
        let (delivered, is_hurried) = self.responder.follow_deliveries(to);
        keys.extend(delivered);
        keys.append(&mut self.gifts.answers);
        for Said { frame, .. } in keys.iter().filter(|said| matches!(said.note, Note::Same | Note::State(..))) {
            self.owed.remove(&frame.keys[0].key);
        }
        (keys, is_hurried)
    }

    /// None if the fetch has ended while it was queued.
    fn make_ask(&mut self, key: Blob, to: &Neighbor, ahead: &ReadAhead, now: Now) -> Option<Said> {
        let Ask { need, claim, as_frames } = self.asked.get_mut(&key)?;
        let span = Border::around_key(Position::of(&key), &key);
        *as_frames |= may_show_emptied(&span, to, ahead);
        let (digest, base) = match (!*as_frames).then(|| ahead.overlay.look(&key, now)).flatten() {
            Some(mine) => (Some(mine.digest().to_le_bytes()), mine.frame.upto),
            None => (None, ahead.overlay.replica.latest(&span).0.least(&span)),
        };
        Some(Said {
            note: Note::Ask { digest, claim: *claim },
            frame: Frame { upto: base.join(need), ..bare(key, base) },
        })
    }

    /// None if the key goes as frames, or was answered while it was queued.
    fn make_answer(&mut self, request: &Request, to: &Neighbor, ahead: &ReadAhead, now: Now) -> Option<Said> {
        self.owed.contains_key(&request.key).then(|| self.responder.answer(request, to, ahead, now)).flatten()
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, RING, Spans, Tier};
    use cellmesh_replica::memory::MemoryDisk;
    use cellmesh_sync::{Budget, LinkSync, Path};

    use super::*;

    fn link_to(peer: &str) -> LinkSync {
        let config = cellmesh_sync::Config::between(Tier::Core, Tier::Core, cellmesh_sync::Pace::FIELD);
        let link = LinkSync::new(&peer.into(), config, &Budget::new(1 << 24));
        link.set_spans(Spans::from([RING.clone()]));
        link
    }

    fn open(actor: u64) -> Replica {
        let disk = MemoryDisk::default();
        disk.keep_to_last_release();
        disk.open(cellmesh_replica::Config::default(), Actor(actor)).unwrap()
    }

    fn asks_for_frames(link: &LinkSync, ahead: &ReadAhead) -> bool {
        let (key, mut fetcher, (silence, pause_max, delay)) =
            (Blob::new(b"key"), Fetcher::default(), Default::default());
        let to = Neighbor { id: 1, link, path: Path::default(), silence, pause_max, delay };
        fetcher.ask(&key, Ask { need: Vector::default(), claim: Claim::Alone(0), as_frames: false });
        matches!(fetcher.make_ask(key, &to, ahead, Now::default()).unwrap().note, Note::Ask { digest: None, .. })
    }

    #[test]
    fn until_the_upgrade_is_finished_a_home_that_is_being_filled_is_asked_only_for_frames() {
        let (ahead, joiner, all) =
            (ReadAhead::new(Default::default(), open(1).into()), open(2), Spans::from([RING.clone()]));
        let [to_joiner, from_joiner] = ["joiner", "asker"].map(link_to);
        let hear_the_joiner = || {
            joiner.settle().unwrap();
            let step = from_joiner.poll_receive(&joiner, Now::default()).unwrap();
            step.messages.iter().for_each(|(_, message)| _ = to_joiner.handle_message(message).unwrap());
        };
        joiner.reserve_for_fills(&all);
        joiner.set_accepted(all.clone());
        hear_the_joiner();
        assert!(asks_for_frames(&to_joiner, &ahead));
        joiner.release_reserved(&all);
        hear_the_joiner();
        assert!(!asks_for_frames(&to_joiner, &ahead));
        ahead.overlay.replica.allow_format(V9).unwrap();
        assert!(!asks_for_frames(&link_to("joiner"), &ahead));
    }
}
