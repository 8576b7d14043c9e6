//! A connection's output: replies in the order of their requests, each held until the log that it shows is synced.
//!
//! A reply that has come, and only stands behind one that has not, takes nothing but memory. While the cell can spare that, such
//! replies count against no limit. So a connection does not run at the pace of its slowest home.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::Blob;
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply};
use smallvec::{SmallVec, smallvec};

use super::spare;
use super::split::Join;
use super::unsaved::{Basis, StandIns, Unsaved, moved, replace_with_errors};
use super::unsent_claims::UnsentClaims;
use crate::Service;
use crate::forward::{Failure, Outcome};
use crate::refusals::ErrorCounts;
use crate::work::{Claim, Taken};

const FIRST_READ_WINDOW: usize = 4;
/// What a reply's first line may take beyond the estimate of its size.
const HEADER_BYTES: usize = 16;

pub(super) type Part = Result<Blob, Failure>;

pub(crate) struct Replies {
    errors: Arc<ErrorCounts>,
    bytes_max: usize,
    bytes: Vec<u8>,
    /// `bytes[..sent]` has gone, and `bytes[..released]` may go.
    sent: usize,
    released: usize,
    gates: VecDeque<Gate>,
    /// The replies in `bytes` that show a write, and have not begun to leave.
    unsaved: Unsaved,
    /// What the next reply shows.
    next_basis: Basis,
    /// The furthest place in the log that any reply so far depends on.
    lsn: Lsn,
    /// Replies that other cells still owe, from number `first_awaited` on.
    awaited: VecDeque<Awaited>,
    first_awaited: u64,
    /// The claims of the pops among those, by their numbers.
    open_claims: VecDeque<(u64, Claim)>,
    /// Those whose elements are in `bytes`, and have yet to leave.
    unsent_claims: UnsentClaims,
    gives_elements: bool,
    /// How many bytes have been removed from the start of `bytes`.
    removed_bytes: u64,
    /// The bytes inside `awaited`.
    held_bytes: usize,
    /// How many of those lack a part, and the bytes of their requests.
    unanswered_count: usize,
    unanswered_bytes: usize,
    /// What the others may take before they count too.
    pub spare_bytes: usize,
    /// How many replies may be awaited when a read is forwarded. A reply cannot be refused once it is asked for, so this
    /// starts small, grows with each one that comes, and shrinks to suit large ones.
    read_window: usize,
    /// The mean size of the last few replies.
    reply_bytes: Option<usize>,
}

/// Holds back the bytes before `end` until the log is synced up to `lsn`.
struct Gate {
    end: usize,
    lsn: Lsn,
    /// Since when the client has waited for the first of them.
    since: Duration,
}

struct Awaited {
    basis: Basis,
    parts: SmallVec<[Option<Part>; 1]>,
    missing_count: usize,
    join: Join,
    protocol: Protocol,
    /// The later replies that are ready, up to the next one that is not.
    following: Vec<u8>,
    unsaved: Unsaved,
    held_bytes: usize,
    request_bytes: usize,
}

impl Replies {
    pub fn new(service: &Service) -> Self {
        let (bytes, gates, unsaved, next_basis, lsn, awaited) = Default::default();
        Self {
            errors: service.errors.clone(),
            bytes_max: service.config.output_bytes_max,
            bytes,
            sent: 0,
            released: 0,
            gates,
            unsaved,
            next_basis,
            lsn,
            awaited,
            first_awaited: 0,
            open_claims: VecDeque::new(),
            unsent_claims: UnsentClaims::default(),
            gives_elements: true,
            removed_bytes: 0,
            held_bytes: 0,
            unanswered_count: 0,
            unanswered_bytes: 0,
            spare_bytes: 0,
            read_window: FIRST_READ_WINDOW,
            reply_bytes: None,
        }
    }

    /// Throws all replies away. Their pops' elements go back.
    pub fn discard(&mut self, service: &Service) {
        *self = Self { removed_bytes: self.made_bytes(), ..Self::new(service) };
    }

    /// Holds back all replies from the next one on, until the log is synced up to here.
    pub fn depend_on(&mut self, lsn: Lsn) {
        self.base_on(Basis { lsn, is_write: false });
    }

    /// The same for a reply that may be that of a write.
    #[inline]
    pub fn base_on(&mut self, basis: Basis) {
        self.lsn = self.lsn.max(basis.lsn);
        self.next_basis = basis;
    }

    #[inline]
    pub fn push(&mut self, reply: &Reply, protocol: Protocol) {
        self.append(reply.wire_bytes() + HEADER_BYTES, |out| reply.write(protocol, out));
    }

    /// Adds replies that are RESP already.
    pub fn push_encoded(&mut self, replies: &[u8]) {
        // The first is counted as any other is.
        self.errors.note_later(replies);
        self.append(replies.len(), |out| out.extend_from_slice(replies));
    }

    #[inline]
    pub fn append(&mut self, likely_bytes: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let basis = std::mem::take(&mut self.next_basis);
        let Some(last) = self.awaited.back_mut() else {
            let before = self.bytes.len();
            spare::reserve(&mut self.bytes, likely_bytes);
            write(&mut self.bytes);
            self.errors.note(&self.bytes[before..]);
            return self.unsaved.note(before..self.bytes.len(), basis);
        };
        let before = last.following.len();
        last.following.reserve(likely_bytes);
        write(&mut last.following);
        self.errors.note(&last.following[before..]);
        last.unsaved.note(before..last.following.len(), basis);
        last.held_bytes += last.following.len() - before;
        self.held_bytes += last.following.len() - before;
    }

    /// Keeps a place for a reply that is made of `part_count` parts, whose requests take `request_bytes`.
    pub fn reserve(
        &mut self,
        (part_count, request_bytes): (usize, usize),
        is_write: bool,
        join: Join,
        protocol: Protocol,
    ) -> u64 {
        self.awaited.push_back(Awaited {
            basis: Basis { lsn: Lsn::default(), is_write },
            parts: smallvec![None; part_count],
            missing_count: part_count,
            join,
            protocol,
            following: Vec::new(),
            unsaved: Unsaved::default(),
            held_bytes: request_bytes,
            request_bytes,
        });
        if part_count > 0 {
            self.unanswered_count += 1;
            self.unanswered_bytes += request_bytes;
        }
        self.held_bytes += request_bytes;
        self.first_awaited + self.awaited.len() as u64 - 1
    }

    /// The reply that next gets a place is that of a pop with this claim.
    pub fn claim_next(&mut self, claim: Option<Claim>) {
        let number = self.awaited_numbers().end;
        self.open_claims.extend(claim.map(|claim| (number, claim)));
    }

    /// Adds the reply of a pop that has the elements of this claim, and may leave once the log is synced up to `lsn`.
    pub fn push_popped(&mut self, (reply, claim): (Blob, Claim), lsn: Lsn, protocol: Protocol) {
        self.claim_next(Some(claim));
        let number = self.reserve((1, 0), true, Join::Single, protocol);
        self.fill(number, 0, Ok(reply), lsn);
    }

    /// Shows an outcome to the claim of this awaited reply, if it has one.
    #[inline]
    pub fn judge_claim(&mut self, number: u64, outcome: &Outcome) {
        if let Ok(index) = self.open_claims.binary_search_by_key(&number, |(number, _)| *number) {
            self.open_claims[index].1.judge(outcome);
        }
    }

    /// Has no reply give an element unless it has begun to leave, since its client has gone.
    pub fn disown_pops(&mut self) {
        self.gives_elements = false;
        let error = unanswered(true).to_string();
        self.replace(self.unsent_claims.replies_from(self.sent).map(|reply| (reply, &*error)).collect());
    }

    /// Puts errors in the place of some runs of replies that have not begun to leave. Their pops' elements go back.
    fn replace(&mut self, runs: Vec<(Range<usize>, &str)>) {
        if runs.is_empty() {
            return;
        }
        let replaced = replace_with_errors(&mut self.bytes, runs, &self.errors);
        self.unsent_claims.follow(&replaced);
        self.unsaved.follow(&replaced);
        self.released = moved(self.released, &replaced);
        self.gates.iter_mut().for_each(|gate| gate.end = moved(gate.end, &replaced));
        // No reply may come to lie before the place from which it is held back.
        let shrinkage = replaced.iter().map(|it| it.old.end.saturating_sub(it.new_end)).max();
        self.removed_bytes += shrinkage.unwrap_or(0) as u64;
    }

    /// Takes a part that may leave once the log is synced up to `lsn`, unless its reply has been given up.
    pub fn fill(&mut self, number: u64, index: usize, part: Part, lsn: Lsn) {
        let Some(place) = number.checked_sub(self.first_awaited) else { return };
        let awaited = &mut self.awaited[place as usize];
        (self.lsn, awaited.basis.lsn) = (self.lsn.max(lsn), awaited.basis.lsn.max(lsn));
        let part_bytes = part.as_ref().map_or(0, |reply| reply.len());
        let mean_bytes =
            *self.reply_bytes.insert(self.reply_bytes.map_or(part_bytes, |mean| (mean * 7 + part_bytes) / 8));
        self.read_window = (self.read_window + FIRST_READ_WINDOW - 1).min(self.bytes_max * 4 / (mean_bytes + 1)).max(1);
        awaited.parts[index] = Some(part);
        awaited.missing_count -= 1;
        if awaited.missing_count == 0 {
            self.unanswered_count -= 1;
            self.unanswered_bytes -= awaited.request_bytes;
        }
        awaited.held_bytes += part_bytes;
        self.held_bytes += part_bytes;
        while let Some(ready) = self.awaited.pop_front_if(|first| first.missing_count == 0) {
            self.put_in_order(ready);
        }
    }

    /// Has a write's error stand in for this awaited reply, if the disk stalls.
    pub fn count_as_write(&mut self, number: u64) {
        let awaited = number.checked_sub(self.first_awaited).and_then(|place| self.awaited.get_mut(place as usize));
        awaited.into_iter().for_each(|it| it.basis.is_write = true);
    }

    /// Makes the first awaited reply, from what has come of it.
    #[inline]
    fn put_in_order(&mut self, awaited: Awaited) {
        let Awaited { basis, mut parts, join, protocol, following, unsaved, held_bytes, .. } = awaited;
        let claim = self.open_claims.pop_front_if(|(number, _)| *number == self.first_awaited);
        let mut claim = claim.map(|(_, claim)| claim).filter(|claim| claim.taken() == Taken::InReply);
        if claim.take_if(|claim| !self.gives_elements && claim.can_be_withheld()).is_some() {
            parts[0] = None;
        }
        self.first_awaited += 1;
        self.held_bytes -= held_bytes;
        let before = self.bytes.len();
        let part_bytes: usize = parts.iter().flatten().flatten().map(|part| part.len()).sum();
        spare::reserve(&mut self.bytes, part_bytes + following.len());
        let parts = parts.into_iter().map(|part| part.unwrap_or_else(|| Err(unanswered(basis.is_write))));
        join.write(parts, protocol, &mut self.bytes);
        self.errors.note(&self.bytes[before..]);
        claim.into_iter().for_each(|claim| self.unsent_claims.add(before..self.bytes.len(), claim));
        self.unsaved.note_routed(before..self.bytes.len(), basis);
        self.unsaved.append(unsaved, self.bytes.len());
        self.bytes.extend_from_slice(&following);
    }

    /// Puts every reply in order now. One that waits for a job becomes an error.
    pub fn give_up(&mut self) {
        while let Some(first) = self.awaited.pop_front() {
            self.put_in_order(first);
        }
        (self.unanswered_count, self.unanswered_bytes) = (0, 0);
    }

    /// Lets the replies go that are in order. One that waits for the log becomes an error.
    pub(super) fn refuse_unsaved(&mut self, synced: Lsn, errors: StandIns) {
        let runs = self.unsaved.take(errors, |_, basis| basis.lsn > synced);
        self.replace(runs);
        self.released = self.bytes.len();
        self.gates.clear();
        // Replies behind an awaited one may show unsaved writes too.
        if self.awaited.is_empty() {
            self.lsn = Lsn::default();
        }
    }

    /// Puts errors in the place of the replies that show a write, from this one of the bytes that were ever made on.
    pub(super) fn refuse_from(&mut self, first_byte: u64, errors: StandIns) {
        let first = first_byte.saturating_sub(self.removed_bytes) as usize;
        let runs = self.unsaved.take(errors, |replies, _| replies.start >= first);
        self.replace(runs);
    }

    /// Makes the replies since the last call wait for one sync together. The client has waited for them since then.
    pub fn end_batch(&mut self, since: Duration) {
        match self.gates.back_mut() {
            Some(gate) if gate.lsn == self.lsn => gate.end = self.bytes.len(),
            Some(gate) if gate.end == self.bytes.len() => {}
            None if self.released == self.bytes.len() => {}
            _ => self.gates.push_back(Gate { end: self.bytes.len(), lsn: self.lsn, since }),
        }
    }

    #[inline]
    pub fn release(&mut self, synced: Lsn) {
        while let Some(gate) = self.gates.pop_front_if(|gate| gate.lsn <= synced) {
            self.released = gate.end;
        }
    }

    /// What may go now, of the first `free_bytes` that were ever made.
    pub fn sendable(&self, free_bytes: u64) -> &[u8] {
        let end = free_bytes.saturating_sub(self.removed_bytes).clamp(self.sent as u64, self.released as u64);
        &self.bytes[self.sent..end as usize]
    }

    pub fn consume(&mut self, count: usize) {
        self.sent += count;
        assert!(self.sent <= self.released, "more was sent than could be");
        self.unsent_claims.settle_before(self.sent);
        self.unsaved.forget_before(self.sent);
        if self.sent < self.bytes.len() / 2 {
            return;
        }
        self.bytes.drain(..self.sent);
        self.removed_bytes += self.sent as u64;
        self.gates.iter_mut().for_each(|gate| gate.end -= self.sent);
        self.unsaved.move_back(self.sent);
        self.unsent_claims.move_back(self.sent);
        (self.released, self.sent) = (self.released - self.sent, 0);
        if self.bytes.is_empty() {
            spare::give_back(&mut self.bytes);
        } else if self.bytes.capacity() > 8 * self.bytes_max {
            self.bytes.shrink_to_fit();
        }
    }

    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.gates.front().map(|gate| gate.lsn)
    }

    /// Since when the client has waited for a reply that waits for the log.
    pub fn unsaved_since(&self) -> Option<Duration> {
        self.gates.front().map(|gate| gate.since)
    }

    pub fn has_room_for_read(&self) -> bool {
        self.pending().0 < self.read_window
    }

    /// How many of the awaited replies count against the connection's limits, and their bytes.
    #[inline]
    pub fn pending(&self) -> (usize, usize) {
        let answered_count = self.awaited.len() - self.unanswered_count;
        match self.held_bytes - self.unanswered_bytes + answered_count * size_of::<Awaited>() < self.spare_bytes {
            true => (self.unanswered_count, self.unanswered_bytes),
            false => (self.awaited.len(), self.held_bytes),
        }
    }

    /// The bytes of all the replies that have been put in order.
    pub fn made_bytes(&self) -> u64 {
        self.removed_bytes + self.bytes.len() as u64
    }

    /// The numbers of the replies that are awaited.
    pub fn awaited_numbers(&self) -> Range<u64> {
        self.first_awaited..self.first_awaited + self.awaited.len() as u64
    }

    /// The furthest place in the log that any reply so far depends on.
    pub fn furthest_lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn awaited_count(&self) -> usize {
        self.awaited.len()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.ready_bytes() + self.held_bytes
    }

    /// The part of those that is in order. A large buffer keeps its memory while it is sent.
    pub fn ready_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() - self.sent >= self.bytes_max || self.pending().1 >= self.bytes_max * 4
    }

    /// Whether it is the client that holds things up.
    pub fn is_backed_up(&self) -> bool {
        self.is_full() && self.sent < self.released
    }

    /// Whether all other replies have left, and no later one has been made.
    pub fn awaits_only(&self, number: u64) -> bool {
        self.sent == self.bytes.len()
            && self.awaited_numbers() == (number..number + 1)
            && self.awaited[0].following.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.sent == self.bytes.len() && self.awaited.is_empty()
    }
}

/// What a job counts as when its outcome is no longer waited for.
pub(super) fn unanswered(is_write: bool) -> Failure {
    if is_write { Failure::Uncertain } else { Failure::Behind }
}
