//! Where a session's requests are under way, so that none overtakes an earlier one on its keys.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use cellmesh_crdt::Position;
use cellmesh_crdt::planted::{self, Bug};
use cellmesh_map::Stretch;

use super::peers::PeerIndex;
use super::session::{Course, Request};
use crate::{Job, Work};

/// Whether the job uses the keys at its positions, and no others.
pub(super) fn names_its_keys<W: Work>(job: &Job<W>) -> bool {
    !job.work.is_walk() && job.work.further_reach().is_none()
}

/// All of a session's requests on one key are under way at one replica, its *side*. While one of them is [led](Course::Led), that holds
/// for its whole hash tag, since a lock or an element speaks for the tag's other keys.
#[derive(Default)]
pub(super) struct Sides {
    /// Each with how many requests name it.
    keys: HashMap<Position, (PeerIndex, usize), foldhash::fast::FixedState>,
    /// The same for the tags of its writes, by their first positions. One has no side while they are at several.
    tags: HashMap<Position, (Option<PeerIndex>, usize), foldhash::fast::FixedState>,
    /// By the start of their tag, where its led requests are and how many.
    led: HashMap<Position, (PeerIndex, usize), foldhash::fast::FixedState>,
    /// How many of its other requests are under way.
    unled_count: usize,
    /// Where the other requests may reach, each with its place among all requests.
    wide: Vec<(u64, Stretch, PeerIndex)>,
}

#[inline]
fn tag_start(position: Position) -> Position {
    *position.tag_range().start()
}

impl Sides {
    /// Where the writes are under way that must come before a request: if it enqueues an element, all those to its tags.
    #[inline]
    pub fn of_causes<W: Work>(&self, request: &Request<W>) -> impl Iterator<Item = Option<PeerIndex>> {
        let job = &request.job;
        let tags = job.positions.iter().filter(|_| job.is_write).filter_map(|at| self.tags.get(&tag_start(*at)));
        tags.filter(|_| request.enqueues()).map(|(side, _)| *side)
    }

    #[inline]
    pub fn of(&self, position: Position) -> Option<PeerIndex> {
        let wide = || self.wide.iter().find(|(_, stretch, _)| stretch.contains(position)).map(|(.., peer)| *peer);
        let led = || self.led.get(&tag_start(position)).map(|(peer, _)| *peer);
        self.keys.get(&position).map(|(peer, _)| *peer).or_else(led).or_else(wide)
    }

    /// Whether any request on this position's hash tag is under way at another replica.
    #[inline]
    pub fn has_tag_elsewhere(&self, position: Position, peer: PeerIndex) -> bool {
        match self.led.get(&tag_start(position)) {
            Some((side, _)) => *side != peer,
            None => self.unled_count > 0 && self.meets_elsewhere(&[position.tag_range().into()], peer),
        }
    }

    /// Whether a job could overtake one of them at this replica. If it does not name its keys, it may reach these stretches.
    #[inline]
    pub fn could_overtake<W: Work>(&self, job: &Job<W>, reach: &[Stretch], peer: PeerIndex) -> bool {
        if names_its_keys(job) {
            return job.positions.iter().any(|position| self.of(*position).is_some_and(|side| side != peer));
        }
        self.meets_elsewhere(reach, peer)
    }

    fn meets_elsewhere(&self, reach: &[Stretch], peer: PeerIndex) -> bool {
        let keys = self.keys.iter().map(|(at, (side, _))| (Stretch { start: *at, end: *at }, *side));
        let tags = self.led.iter().map(|(start, (side, _))| (start.tag_range().into(), *side));
        let mut all = keys.chain(tags).chain(self.wide.iter().map(|(_, stretch, side)| (*stretch, *side)));
        all.any(|(its, side)| side != peer && reach.iter().any(|it| it.start <= its.end && its.start <= it.end))
    }

    #[inline]
    pub fn add<W: Work>(&mut self, request: &Request<W>, reach: &[Stretch], peer: PeerIndex) {
        if request.course == Course::Led {
            let (side, count) = self.led.entry(tag_start(request.job.positions[0])).or_insert((peer, 0));
            assert!(*side == peer || planted::on(Bug::OvertakenRequest), "a led tag is under way at one replica");
            *count += 1;
            return;
        }
        self.unled_count += 1;
        if !names_its_keys(&request.job) {
            return self.wide.extend(reach.iter().map(|stretch| (request.order, *stretch, peer)));
        }
        for position in &request.job.positions {
            self.keys.entry(*position).or_insert((peer, 0)).1 += 1;
            if request.job.is_write {
                let (side, count) = self.tags.entry(tag_start(*position)).or_insert((Some(peer), 0));
                (*side, *count) = (side.filter(|side| *side == peer), *count + 1);
            }
        }
    }

    #[inline]
    pub fn remove<W: Work>(&mut self, request: &Request<W>) {
        if request.course == Course::Led {
            return count_out(self.led.entry(tag_start(request.job.positions[0])));
        }
        self.unled_count -= 1;
        if !names_its_keys(&request.job) {
            return self.wide.retain(|(order, ..)| *order != request.order);
        }
        for position in &request.job.positions {
            count_out(self.keys.entry(*position));
            if request.job.is_write {
                count_out(self.tags.entry(tag_start(*position)));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.tags.is_empty() && self.led.is_empty() && self.wide.is_empty()
    }
}

#[inline]
fn count_out<T>(entry: Entry<Position, (T, usize)>) {
    match entry {
        Entry::Occupied(mut entry) if entry.get().1 > 1 => entry.get_mut().1 -= 1,
        Entry::Occupied(entry) => _ = entry.remove(),
        Entry::Vacant(_) => unreachable!("a request under way has a side"),
    }
}
