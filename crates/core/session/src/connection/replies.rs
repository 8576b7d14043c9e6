//! A connection's output: replies in the order of their requests, each held until the log that it shows is synced.

use std::collections::VecDeque;

use cellmesh_crdt::Blob;
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply};
use smallvec::{SmallVec, smallvec};

use super::IDLE_BUFFER_BYTES_MAX;
use super::split::Join;
use crate::forward::Failure;

const FIRST_READ_WINDOW: usize = 4;

pub(super) type Part = Result<Blob, Failure>;

pub(crate) struct Replies {
    bytes_max: usize,
    bytes: Vec<u8>,
    /// How much `bytes` held when it was last freed. The next batch is likely as large.
    freed_bytes: usize,
    /// `bytes[..sent]` has gone, and `bytes[..released]` may go.
    sent: usize,
    released: usize,
    /// Offsets in `bytes`, each with the place in the log that all before it waits for.
    gates: VecDeque<(usize, Lsn)>,
    /// The furthest place in the log that any reply so far depends on.
    lsn: Lsn,
    /// Replies that other cells still owe, from number `first_awaited` on.
    awaited: VecDeque<Awaited>,
    first_awaited: u64,
    /// How many replies have been put in order, ready to go.
    count: u64,
    /// The bytes inside `awaited`.
    held_bytes: usize,
    /// How many replies may be awaited when a read is forwarded. A reply cannot be refused once it is asked for, so this
    /// starts small, grows with each one that comes, and shrinks to suit a large one.
    read_window: usize,
}

struct Awaited {
    parts: SmallVec<[Option<Part>; 1]>,
    missing_count: usize,
    join: Join,
    protocol: Protocol,
    /// The later replies that are ready, up to the next one that is not.
    following: Vec<u8>,
    held_bytes: usize,
}

impl Replies {
    pub fn new(bytes_max: usize) -> Self {
        let (bytes, gates, lsn, awaited) = Default::default();
        Self {
            bytes_max,
            bytes,
            freed_bytes: 0,
            sent: 0,
            released: 0,
            gates,
            lsn,
            awaited,
            first_awaited: 0,
            count: 0,
            held_bytes: 0,
            read_window: FIRST_READ_WINDOW,
        }
    }

    /// Holds back all replies from the next one on, until the log is synced up to here.
    pub fn depend_on(&mut self, lsn: Lsn) {
        self.lsn = self.lsn.max(lsn);
    }

    #[inline]
    pub fn push(&mut self, reply: &Reply, protocol: Protocol) {
        self.append(|out| reply.write(protocol, out));
    }

    #[inline]
    pub fn append(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(last) = self.awaited.back_mut() else {
            self.count += 1;
            return write(self.buffer());
        };
        let before = last.following.len();
        write(&mut last.following);
        last.held_bytes += last.following.len() - before;
        self.held_bytes += last.following.len() - before;
    }

    #[inline]
    fn buffer(&mut self) -> &mut Vec<u8> {
        if self.bytes.capacity() == 0 {
            self.bytes.reserve(self.freed_bytes.min(self.bytes_max));
        }
        &mut self.bytes
    }

    /// Keeps a place for a reply that is made of `part_count` parts, whose requests take `request_bytes`.
    pub fn reserve(&mut self, part_count: usize, request_bytes: usize, join: Join, protocol: Protocol) -> u64 {
        let (parts, following) = (smallvec![None; part_count], Vec::new());
        self.awaited.push_back(Awaited {
            parts,
            missing_count: part_count,
            join,
            protocol,
            following,
            held_bytes: request_bytes,
        });
        self.held_bytes += request_bytes;
        self.first_awaited + self.awaited.len() as u64 - 1
    }

    pub fn fill(&mut self, number: u64, index: usize, part: Part) {
        // A reply that has to wait must not keep the whole message that it came in.
        let part = if number == self.first_awaited { part } else { part.map(|reply| reply.to_detached()) };
        let awaited = &mut self.awaited[(number - self.first_awaited) as usize];
        let part_bytes = part.as_ref().map_or(0, |reply| reply.len());
        self.read_window = (self.read_window + FIRST_READ_WINDOW - 1).min(self.bytes_max * 4 / (part_bytes + 1)).max(1);
        awaited.parts[index] = Some(part);
        awaited.missing_count -= 1;
        awaited.held_bytes += part_bytes;
        self.held_bytes += part_bytes;
        while let Some(ready) = self.awaited.pop_front_if(|first| first.missing_count == 0) {
            self.first_awaited += 1;
            self.count += 1;
            self.held_bytes -= ready.held_bytes;
            ready.join.write(ready.parts.into_iter().flatten(), ready.protocol, self.buffer());
            self.bytes.extend_from_slice(&ready.following);
        }
    }

    /// Makes the replies since the last call wait for one sync together.
    pub fn end_batch(&mut self) {
        match self.gates.back_mut() {
            Some((end, lsn)) if *lsn == self.lsn => *end = self.bytes.len(),
            Some((end, _)) if *end == self.bytes.len() => {}
            None if self.released == self.bytes.len() => {}
            _ => self.gates.push_back((self.bytes.len(), self.lsn)),
        }
    }

    pub fn sendable(&mut self, synced: Lsn) -> &[u8] {
        while let Some((end, _)) = self.gates.pop_front_if(|(_, lsn)| *lsn <= synced) {
            self.released = end;
        }
        &self.bytes[self.sent..self.released]
    }

    pub fn consume(&mut self, count: usize) {
        self.sent += count;
        assert!(self.sent <= self.released, "more was sent than could be");
        if self.sent < self.bytes.len() / 2 {
            return;
        }
        self.freed_bytes = self.bytes.len();
        self.bytes.drain(..self.sent);
        self.gates.iter_mut().for_each(|(end, _)| *end -= self.sent);
        (self.released, self.sent) = (self.released - self.sent, 0);
        if self.bytes.is_empty() && self.bytes.capacity() > IDLE_BUFFER_BYTES_MAX {
            self.bytes = Vec::new();
        }
    }

    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.gates.front().map(|(_, lsn)| *lsn)
    }

    pub fn has_room_for_read(&self) -> bool {
        self.awaited.len() < self.read_window
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// The number of the next reply, if other cells owe it.
    pub fn first_awaited(&self) -> Option<u64> {
        (!self.awaited.is_empty()).then_some(self.first_awaited)
    }

    pub fn awaited_count(&self) -> usize {
        self.awaited.len()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.bytes.len() - self.sent + self.held_bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() - self.sent >= self.bytes_max || self.held_bytes >= self.bytes_max * 4
    }

    /// Whether it is the client that holds things up.
    pub fn is_backed_up(&self) -> bool {
        self.is_full() && self.sent < self.released
    }

    pub fn is_empty(&self) -> bool {
        self.sent == self.bytes.len() && self.awaited.is_empty()
    }
}
