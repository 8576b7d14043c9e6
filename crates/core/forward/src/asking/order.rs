//! Where a session's requests are under way, so that none overtakes an earlier one on its keys.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;

use super::peers::PeerIndex;
use super::session::{Course, Request};
use crate::{Job, Work};

/// Whether the job uses the keys at its positions, and no others.
pub(super) fn names_its_keys<W: Work>(job: &Job<W>) -> bool {
    !job.work.is_walk() && job.work.further_reach().is_none()
}

/// All of a session's requests on one key are under way at one replica, its *side*.
#[derive(Default)]
pub(super) struct Sides {
    keys: HashMap<Position, Side, foldhash::fast::FixedState>,
    /// How many of its writes are at another home than their server.
    steered_write_count: usize,
    /// Where the other requests may reach, each with its place among all requests.
    wide: Vec<(u64, Stretch, PeerIndex)>,
}

struct Side {
    peer: PeerIndex,
    /// How many requests name the key, and how many of those write.
    count: u32,
    write_count: u32,
}

impl Sides {
    #[inline]
    pub fn has_steered_writes(&self) -> bool {
        self.steered_write_count > 0
    }

    /// Where the writes are under way that must come before a job: if it enqueues an element, all those to its tags.
    pub fn of_causes<W: Work>(&self, job: &Job<W>) -> impl Iterator<Item = PeerIndex> {
        let is_of_tag = |at: &Position| job.positions.iter().any(|its| its.tag_range().contains(at));
        let keys = (job.is_write && job.work.enqueues()).then_some(&self.keys).into_iter().flatten();
        keys.filter(move |(at, side)| side.write_count > 0 && is_of_tag(at)).map(|(_, side)| side.peer)
    }

    #[inline]
    pub fn of(&self, position: Position) -> Option<PeerIndex> {
        let wide = || self.wide.iter().find(|(_, stretch, _)| stretch.contains(position)).map(|(.., peer)| *peer);
        self.keys.get(&position).map(|side| side.peer).or_else(wide)
    }

    /// Whether a job could overtake one of them at this replica. If it does not name its keys, it may reach these stretches.
    #[inline]
    pub fn could_overtake<W: Work>(&self, job: &Job<W>, reach: &[Stretch], peer: PeerIndex) -> bool {
        if names_its_keys(job) {
            return job.positions.iter().any(|position| self.of(*position).is_some_and(|side| side != peer));
        }
        let keys = self.keys.iter().map(|(at, side)| (Stretch { start: *at, end: *at }, side.peer));
        let mut all = keys.chain(self.wide.iter().map(|(_, stretch, side)| (*stretch, *side)));
        all.any(|(its, side)| side != peer && reach.iter().any(|it| it.start <= its.end && its.start <= it.end))
    }

    #[inline]
    pub fn add<W: Work>(&mut self, request: &Request<W>, reach: &[Stretch], peer: PeerIndex) {
        if !names_its_keys(&request.job) {
            return self.wide.extend(reach.iter().map(|stretch| (request.order, *stretch, peer)));
        }
        for position in &request.job.positions {
            let side = self.keys.entry(*position).or_insert(Side { peer, count: 0, write_count: 0 });
            side.count += 1;
            side.write_count += u32::from(request.job.is_write);
        }
        self.steered_write_count += usize::from(request.job.is_write && request.course == Course::Steered);
    }

    #[inline]
    pub fn remove<W: Work>(&mut self, request: &Request<W>) {
        if !names_its_keys(&request.job) {
            return self.wide.retain(|(order, ..)| *order != request.order);
        }
        for position in &request.job.positions {
            match self.keys.entry(*position) {
                Entry::Occupied(mut entry) if entry.get().count > 1 => {
                    entry.get_mut().count -= 1;
                    entry.get_mut().write_count -= u32::from(request.job.is_write);
                }
                Entry::Occupied(entry) => _ = entry.remove(),
                Entry::Vacant(_) => unreachable!("a request under way has a side"),
            }
        }
        self.steered_write_count -= usize::from(request.job.is_write && request.course == Course::Steered);
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.wide.is_empty()
    }
}
