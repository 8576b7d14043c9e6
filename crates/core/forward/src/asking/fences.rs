//! The writes that were given up. Later writes to their keys wait, so that none is overtaken.
//!
//! A fence is the whole cell's, since a pool may send the next write on any connection. It ends when the replica answers
//! after all, or when the write's [lease](super::lease) has run out. The write may have run by then, and a removal takes only
//! what it has seen. So a *doubt* stays until that replica has said what it has.
//!
//! If its disk has been replaced or has gone back since, nobody can say that, and a backup may yet bring the write. Its session is then
//! *stranded*, and ends.
//!
//! While its client is *untold*, the write is merely under way, and other connections' writes are concurrent with it. So where
//! the cell holds the keys, it is the `UNCERTAIN` that waits for all this, in place of the plain writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_map::{DiskId, Stretch};

use super::peers::PeerIndex;
use super::place::Place;
use super::session::Request;
use crate::{Job, SessionId, Ticket, Work};

/// A link, and the number of an ask on it.
pub(super) type AskId = (u64, u64);
pub(super) type DoubtId = (Place, AskId);

/// A doubt that no write waits for is settled after this long. By then no read has to wait for what is found.
const DOUBT_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Fence {
    pub ends_at: Duration,
    /// What the replica's wall clock shows then.
    pub end_ms: u64,
    pub peer: PeerIndex,
    /// The disk that the write went to, unless that changed meanwhile.
    pub disk: Option<DiskId>,
    pub session: SessionId,
    /// The write's place among all requests.
    pub order: u64,
    pub is_sum: bool,
    pub assignment: Option<&'static str>,
}

#[derive(Debug)]
struct Doubt {
    fence: Fence,
    /// When to ask its replica, unless that has been asked.
    due_at: Option<Duration>,
    concern: Concern,
}

/// Whose writes wait for a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Concern {
    All,
    /// Its replica has said what it has, but has yet to be sure of its disk.
    OwnSession,
    /// Its session is stranded.
    Others,
}

/// By session and place among all requests, each with the uptime after which more from its client shows a shared connection.
type Untold = BTreeMap<(SessionId, u64), (Ticket, Duration)>;

impl Fence {
    fn binds(&self, session: SessionId, untold: &Untold) -> bool {
        self.session == session || !untold.contains_key(&(self.session, self.order))
    }
}

#[derive(Debug, Default)]
pub(super) struct Fences {
    /// A walk has no position, and fences all.
    standing: BTreeMap<(Option<Place>, AskId), Fence>,
    doubts: BTreeMap<DoubtId, Doubt>,
    untold: Untold,
    /// No write whose lease has run out has a later time. Its replica's clock may be ahead of the next one's.
    pub passed_ms: u64,
    /// Whether one may have come or gone since the routes last followed them.
    pub has_changed: bool,
}

/// Where a write's fences stand.
pub(super) fn places<W: Work>(job: &Job<W>) -> Vec<Option<Place>> {
    if job.work.is_walk() { vec![None] } else { job.places().into_iter().map(Some).collect() }
}

impl Fences {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.standing.is_empty()
    }

    pub fn raise(&mut self, places: &[Option<Place>], ask: AskId, fence: Fence) {
        if planted::on(Bug::UnfencedWrite) {
            return;
        }
        self.has_changed = true;
        self.standing.extend(places.iter().map(|place| ((*place, ask), fence)));
    }

    /// The write has been answered.
    pub fn lift(&mut self, places: &[Option<Place>], ask: AskId) {
        self.has_changed |= !places.is_empty();
        places.iter().for_each(|place| _ = self.standing.remove(&(*place, ask)));
        places.iter().flatten().for_each(|place| self.settle((*place, ask)));
    }

    /// Keeps the failure of a write that was just given up.
    pub fn withhold<W>(&mut self, request: &Request<W>, asked_at: Duration) {
        self.untold.insert((request.session, request.order), (request.ticket, asked_at));
    }

    pub fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Takes a session's untold writes. From now on their fences bind all.
    pub fn tell(&mut self, session: SessionId) -> impl Iterator<Item = Ticket> {
        self.untold.extract_if((session, 0)..=(session, u64::MAX), |_, _| true).map(|(_, (ticket, _))| ticket)
    }

    /// The same for those that no write would wait for any more, or whose clients have gone on since that uptime.
    pub fn tell_due(
        &mut self,
        is_in_reach: impl Fn(PeerIndex) -> bool,
        has_gone_on: impl Fn(SessionId, Duration) -> bool,
    ) -> Vec<(SessionId, Ticket)> {
        let is_untold = |fence: &Fence| self.untold.contains_key(&(fence.session, fence.order));
        let mut unsettled = BTreeSet::from_iter(self.standing.values().map(|fence| fence.order));
        let holds_up = |it: &&mut Doubt| it.concern != Concern::OwnSession && is_in_reach(it.fence.peer);
        for Doubt { fence, due_at, .. } in self.doubts.values_mut().filter(|it| is_untold(&it.fence)).filter(holds_up) {
            *due_at = due_at.and(Some(Duration::ZERO));
            unsettled.insert(fence.order);
        }
        let due = self.untold.extract_if(.., |(session, order), (_, asked_at)| {
            !unsettled.contains(order) || has_gone_on(*session, *asked_at)
        });
        due.map(|((session, _), (ticket, _))| (session, ticket)).collect()
    }

    pub fn expire(&mut self, now: Duration) {
        for ((place, ask), fence) in self.standing.extract_if(.., |_, fence| fence.ends_at <= now) {
            self.has_changed = true;
            self.passed_ms = self.passed_ms.max(if fence.is_sum { 0 } else { fence.end_ms });
            let doubt = Doubt { fence, due_at: Some(now + DOUBT_TIME), concern: Concern::All };
            self.doubts.extend(place.map(|place| ((place, ask), doubt)));
        }
    }

    /// Whether this write must wait. The order of two sums makes no difference.
    #[inline]
    pub fn hold_up<W: Work>(&self, request @ Request { job, session, .. }: &Request<W>) -> bool {
        if self.is_empty() {
            return false;
        }
        let (is_sum, places) = (request.nature().is_sum, job.places());
        let mut fences = places.iter().flat_map(|place| self.standing_in(place.stretch));
        job.work.is_walk() || fences.any(|fence| fence.binds(*session, &self.untold) && !(is_sum && fence.is_sum))
    }

    /// The given-up writes that this one has to see if it runs at that replica. Their own are then to be asked at once.
    ///
    /// Only a sum after a sum, and an assignment after one that it overrides, end the same unseen.
    #[inline]
    pub fn doubts_for<W: Work>(
        &mut self,
        request: &Request<W>,
        (server, link): (PeerIndex, Option<u64>),
    ) -> Vec<Fence> {
        let (job, session, mut found) = (&request.job, request.session, Vec::new());
        if self.doubts.is_empty() {
            return found;
        }
        let stretches = job.places().into_iter().map(|Place { stretch, .. }| match job.work.is_walk() {
            true => Stretch { end: Stretch::RING.end, ..stretch },
            false => stretch,
        });
        for (stretch, near) in stretches.flat_map(|stretch| Place::near(stretch).map(move |near| (stretch, near))) {
            for ((_, ask), doubt) in self.doubts.range_mut(of_any_ask(near)).filter(|((at, _), _)| at.meets(stretch)) {
                let (fence, is_heard) = (doubt.fence, doubt.concern == Concern::OwnSession);
                let may_pass = (fence.is_sum && request.nature().is_sum)
                    || fence.assignment.is_some_and(|earlier| request.nature().overrides(earlier))
                    || (is_heard && fence.session != session)
                    || !fence.binds(session, &self.untold);
                // The write's own replica runs the two in order, unless it has started again.
                let is_in_order = fence.peer == server && (fence.session != session || Some(ask.0) == link);
                if !is_in_order && !may_pass {
                    doubt.due_at = doubt.due_at.map(|at| if is_heard { at } else { Duration::ZERO });
                    found.push(fence);
                }
            }
        }
        found
    }

    /// Forgets the doubts that `stays` turns down, and takes those whose replicas are to be asked now.
    pub fn take_due(
        &mut self,
        stays: impl Fn(PeerIndex, Place) -> bool,
        is_linked: impl Fn(PeerIndex) -> bool,
        now: Duration,
    ) -> Vec<(PeerIndex, DoubtId)> {
        self.has_changed |= self.doubts.extract_if(.., |(at, _), it| !stays(it.fence.peer, *at)).count() > 0;
        let due = self.doubts.iter_mut().filter_map(|(id, Doubt { fence, due_at, .. })| {
            due_at.take_if(|at| *at <= now && is_linked(fence.peer)).map(|_| (fence.peer, *id))
        });
        due.collect()
    }

    /// No answer will come from this replica.
    pub fn ask_again(&mut self, peer: PeerIndex) {
        let its = self.doubts.values_mut().filter(|it| it.fence.peer == peer);
        its.for_each(|it| _ = it.due_at.get_or_insert_default());
    }

    /// Notes that a doubt's replica has said what it has on this disk, and returns the session if that strands it.
    /// One that is not sure of its disk is asked again.
    pub fn hear(&mut self, id: DoubtId, disk: Option<DiskId>, again_at: Duration) -> Option<SessionId> {
        let doubt = self.doubts.get_mut(&id)?;
        let session = (doubt.concern != Concern::Others).then_some(doubt.fence.session);
        if disk.is_none() && session.is_some() {
            (doubt.concern, doubt.due_at) = (Concern::OwnSession, Some(again_at));
            return None;
        }
        let is_stranded = doubt.fence.disk != disk;
        self.settle(id);
        session.filter(|_| is_stranded)
    }

    /// Takes the sessions that are stranded if their replicas have these disks, each with its write's place.
    pub fn take_stranded(&mut self, disk_of: impl Fn(PeerIndex) -> Option<DiskId>) -> Vec<(SessionId, Place)> {
        let open = self.doubts.iter_mut().filter(|(_, it)| it.concern != Concern::Others);
        let stranded = open.filter(|(_, it)| it.fence.disk != disk_of(it.fence.peer)).map(|((place, _), doubt)| {
            doubt.concern = Concern::Others;
            (doubt.fence.session, *place)
        });
        stranded.collect()
    }

    fn settle(&mut self, doubt: DoubtId) {
        self.has_changed |= self.doubts.remove(&doubt).is_some();
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// Whether there is a fence or a doubt in the stretch.
    pub fn concern(&self, stretch: Stretch) -> bool {
        let mut doubts = Place::near(stretch).flat_map(|near| self.doubts.range(of_any_ask(near)));
        self.standing_in(stretch).next().is_some() || doubts.any(|((place, _), _)| place.meets(stretch))
    }

    fn standing_in(&self, stretch: Stretch) -> impl Iterator<Item = &Fence> {
        let near = Place::near(stretch).map(|near| Some(*near.start())..=Some(*near.end())).chain([None..=None]);
        let fences = near.flat_map(|near| self.standing.range(of_any_ask(near)));
        fences.filter(move |((place, _), _)| place.is_none_or(|it| it.meets(stretch))).map(|(_, fence)| fence)
    }
}

fn of_any_ask<T: Copy>(places: RangeInclusive<T>) -> RangeInclusive<(T, AskId)> {
    (*places.start(), (0, 0))..=(*places.end(), (u64::MAX, u64::MAX))
}
