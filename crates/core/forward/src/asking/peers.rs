//! The cells that requests can go to, and which of them are in reach.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Span, Tier};
use cellmesh_map::{DiskId, Stretch};
use cellmesh_mesh::View;
use cellmesh_replica::Refusal;

use super::Census;
use super::fences::{DoubtId, Fences};
use super::lease;
use super::ledger::{Reports, Stamp};
use super::link::{LinkForwarder, OWN_LINK, Sent};
use super::pace::SecondTries;
use super::place::Place;
use super::session::Request;
use super::silence::{FalseAlarms, Silence, Stage};
use super::tally::Report;
use super::targets::Targets;
use crate::wire::Condition;
use crate::{Config, LinkFacts, SessionId, Transmits, Work};

/// TCP, TLS and the cells' greeting, with one to spare.
const ROUND_TRIPS_PER_DIAL: u32 = 5;

/// A cell's place in the list. None is ever removed.
pub(super) type PeerIndex = usize;

/// This cell's own replica, whose link is always up.
pub(super) const HERE: PeerIndex = 0;

pub(super) struct Remote<W> {
    pub name: CellId,
    /// The link, while it is in use.
    pub link: Option<LinkForwarder<W>>,
    /// The link, while it is up but given up for its silence.
    pub silent_link: Option<LinkForwarder<W>>,
    pub silence: Option<Silence>,
    pub want: Option<Want>,
    pub reports: Reports,
    /// Whether a write that was sent to it has been given up since the last poll.
    pub has_unanswered_writes: bool,
    /// Its disk by this cell's view, and the uptime since which that has said so.
    pub disk: Option<DiskId>,
    disk_since: Duration,
    is_touched: bool,
}

/// The wish for a link.
#[derive(Clone, Copy, Debug)]
pub(super) struct Want {
    /// Until then a missing link counts as about to come up, not as out of reach.
    pub dialing_until: Duration,
    /// Until then a request that has no other replica waits for the link too. Nothing else does, since the cell may be dead.
    pub hoped_until: Duration,
    /// The same after a new dial, for which a last home that stops also goes on serving.
    pub redialed_until: Duration,
    last_used: Duration,
    /// Whether no other cell will do in its place.
    is_sought: bool,
}

pub(super) struct Destinations<W> {
    pub config: Config,
    pub is_field: bool,
    /// What this cell says of itself.
    pub condition: Condition,
    /// The stamp of the last report.
    pub stamp: Stamp,
    pub fences: Fences,
    pub false_alarms: FalseAlarms,
    pub second_tries: SecondTries,
    /// When a request that is under way may next be late.
    pub looks_for_late_at: Option<Duration>,
    pub targets: Targets,
    list: Vec<Remote<W>>,
    indexes: BTreeMap<CellId, PeerIndex>,
    pub census: Arc<Census>,
    /// Those that may have something to send. A poll looks at the others only from `sweeps_at` on.
    touched: Vec<PeerIndex>,
    sweeps_at: Option<Duration>,
    wants_changed: bool,
    sought: BTreeSet<CellId>,
    counter: u64,
}

impl<W> Index<PeerIndex> for Destinations<W> {
    type Output = Remote<W>;

    fn index(&self, peer: PeerIndex) -> &Remote<W> {
        &self.list[peer]
    }
}

impl<W> IndexMut<PeerIndex> for Destinations<W> {
    fn index_mut(&mut self, peer: PeerIndex) -> &mut Remote<W> {
        let remote = &mut self.list[peer];
        if !std::mem::replace(&mut remote.is_touched, true) {
            self.touched.push(peer);
        }
        remote
    }
}

impl<W: Work> Destinations<W> {
    pub fn new(cell: CellId, tier: Tier, config: Config, targets: Targets, census: Arc<Census>) -> Self {
        let (list, indexes, is_field) = (Vec::new(), BTreeMap::new(), tier == Tier::Field);
        let (condition, stamp, fences, touched, sweeps_at, wants_changed, counter) = Default::default();
        let mut peers = Self {
            config,
            is_field,
            condition,
            stamp,
            fences,
            false_alarms: FalseAlarms::default(),
            second_tries: SecondTries::default(),
            looks_for_late_at: None,
            targets,
            list,
            indexes,
            census,
            touched,
            sweeps_at,
            wants_changed,
            sought: BTreeSet::new(),
            counter,
        };
        peers.index_of(&cell);
        peers[HERE].link =
            Some(LinkForwarder::new(LinkFacts { id: OWN_LINK, peer: cell, tier, round_trip: Duration::ZERO }));
        peers
    }

    pub fn index_of(&mut self, name: &CellId) -> PeerIndex {
        *self.indexes.entry(name.clone()).or_insert_with(|| {
            let (link, silent_link, silence, want, reports, has_unanswered_writes, is_touched) = Default::default();
            let name = name.clone();
            self.list.push(Remote {
                name,
                link,
                silent_link,
                silence,
                want,
                reports,
                has_unanswered_writes,
                disk: None,
                disk_since: Duration::ZERO,
                is_touched,
            });
            self.list.len() - 1
        })
    }

    /// The other cells where a write has been given up since the last call. Call it before [`Self::transmit`].
    pub fn take_suspects(&mut self) -> Vec<CellId> {
        let mut suspects = Vec::new();
        for &peer in &self.touched {
            let remote = &mut self.list[peer];
            suspects.extend(
                (std::mem::take(&mut remote.has_unanswered_writes) && peer != HERE).then(|| remote.name.clone()),
            );
        }
        suspects
    }

    /// Changes what this cell says of itself.
    pub fn announce(&mut self, change: impl FnOnce(&mut Condition)) {
        change(&mut self.condition);
        self.sweeps_at = Some(Duration::ZERO);
    }

    /// The newest session.
    pub fn last_session(&self) -> SessionId {
        self.census.last.load(Ordering::SeqCst)
    }

    /// A number that has not been used, above all that have.
    #[inline]
    pub fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    #[inline]
    pub fn is_linked(&self, peer: PeerIndex) -> bool {
        self[peer].link.is_some()
    }

    /// Whether its link is silent, but not yet for so long that what it has is out of reach.
    pub fn is_briefly_silent(&self, peer: PeerIndex, now: Duration) -> bool {
        let stalled_at = self[peer].silence.filter(|it| it.stage > Stage::Quiet).and_then(|it| it.stalled_at);
        stalled_at.is_some_and(|at| now < at + self.config.wait_max)
    }

    /// Whether it is linked, or has been silent for less than a request's wait. By then a write that it had has been told its fate.
    pub fn holds_up_held_writes(&self, peer: PeerIndex, now: Duration) -> bool {
        self.is_linked(peer) || self[peer].silence.is_some_and(|it| now < it.since + self.config.wait_max)
    }

    pub fn is_dialing(&self, peer: PeerIndex, now: Duration) -> bool {
        !self.is_linked(peer) && self[peer].want.is_some_and(|want| now < want.dialing_until)
    }

    /// Whether a request that would otherwise be refused is to wait for its link.
    pub fn may_link_soon(&self, peer: PeerIndex, now: Duration) -> bool {
        (!self.is_linked(peer) && self[peer].want.is_some_and(|want| now < want.hoped_until))
            || self.is_dialing_again(peer, now)
    }

    /// Whether a dial may be under way, be it the first or not.
    pub fn is_dialing_again(&self, peer: PeerIndex, now: Duration) -> bool {
        !self.is_linked(peer) && self[peer].want.is_some_and(|want| now < want.dialing_until.max(want.redialed_until))
    }

    /// Every missing link is dialed again at once, so the dials that have failed say nothing any more.
    pub fn note_redial(&mut self, now: Duration) {
        let until = now + self.dial_time();
        let missing = self.list.iter_mut().filter(|it| it.link.is_none() && it.silent_link.is_none());
        missing.flat_map(|it| &mut it.want).for_each(|want| want.redialed_until = until);
    }

    /// The links in use, each with its peer.
    pub fn links(&mut self) -> impl Iterator<Item = (PeerIndex, &mut LinkForwarder<W>)> {
        self.sweeps_at = Some(Duration::ZERO);
        self.list.iter_mut().enumerate().filter_map(|(index, peer)| Some((index, peer.link.as_mut()?)))
    }

    pub fn indexes(&self) -> std::ops::Range<PeerIndex> {
        0..self.list.len()
    }

    /// The other cells whose links are in use.
    pub fn linked(&self) -> Vec<PeerIndex> {
        (HERE + 1..self.list.len()).filter(|peer| self.is_linked(*peer)).collect()
    }

    #[inline]
    pub fn look_for_late_by(&mut self, time: Duration) {
        self.looks_for_late_at = Some(self.looks_for_late_at.map_or(time, |at| at.min(time)));
    }

    /// The link while it is up, in use or not.
    #[inline]
    pub fn any_link(&mut self, peer: PeerIndex) -> Option<&mut LinkForwarder<W>> {
        let Remote { link, silent_link, .. } = &mut self[peer];
        link.as_mut().or(silent_link.as_mut())
    }

    /// Expects no answer to these asks, and returns their requests in order.
    pub fn abandon(
        &mut self,
        peer: PeerIndex,
        is_chosen: impl Fn(&Sent<W>) -> bool,
        now: Duration,
    ) -> Vec<Box<Request<W>>> {
        let Remote { link, silent_link, disk, disk_since, .. } = &mut self.list[peer];
        let link = link.as_mut().or(silent_link.as_mut());
        let disk_at = |sent_at| disk.filter(|_| sent_at >= *disk_since);
        let requests = link.map(|link| link.abandon(is_chosen, (peer, disk_at), (&mut self.fences, &self.config), now));
        let requests = requests.unwrap_or_default();
        self[peer].has_unanswered_writes |= requests.iter().any(|request| request.job.is_write);
        requests
    }

    pub fn follow_disks(&mut self, view: &View, now: Duration) {
        for remote in &mut self.list {
            let disk = view.disk_of(&remote.name);
            if std::mem::replace(&mut remote.disk, disk) != disk {
                remote.disk_since = now;
            }
        }
    }

    /// The sessions, with their writes' places, whose doubts concern a disk that is known to be gone.
    pub fn take_stranded(&mut self) -> Vec<(SessionId, Place)> {
        self.fences.take_stranded(|peer| self.list[peer].disk)
    }

    /// Takes the doubts that are to be settled now, and forgets those that `stays` turns down.
    pub fn take_due_doubts(
        &mut self,
        stays: impl Fn(PeerIndex, Place) -> bool,
        now: Duration,
    ) -> Vec<(PeerIndex, DoubtId)> {
        self.fences.take_due(stays, |peer| self.list[peer].link.is_some(), now)
    }

    /// Notes that a write with this grace is to go to a peer, and returns whether a restart would know that.
    #[inline]
    pub fn admit_write(&mut self, peer: PeerIndex, stretch: Stretch, grace: Duration) -> Result<bool, Refusal> {
        let Remote { name, link, .. } = &self.list[peer];
        let Some(link) = link.as_ref().filter(|_| peer != HERE) else { return Ok(true) };
        self.targets.admit(name, stretch, lease::longest(link.facts.round_trip, &self.config) + grace)
    }

    /// Forgets those of the chosen targets that have no write whose outcome is unknown.
    pub fn forget_targets(
        &mut self,
        is_chosen: impl Fn(Stretch, &mut bool) -> bool,
        is_unheard: impl Fn(PeerIndex, Stretch) -> bool,
    ) {
        self.targets.forget(|cell, stretch, is_busy| {
            let Some(&peer) = self.indexes.get(cell).filter(|_| is_chosen(stretch, is_busy)) else { return false };
            let Remote { link, silent_link, .. } = &mut self.list[peer];
            let requests = link.iter_mut().chain(silent_link).flat_map(LinkForwarder::requests);
            let is_under_way =
                requests.filter(|it| it.job.is_write).any(|it| it.job.positions.iter().any(|at| stretch.contains(*at)));
            !is_under_way && !is_unheard(peer, stretch) && !self.fences.concern(stretch)
        });
    }

    /// Notes that the peer has this, and that clients may come to see it there.
    pub fn record(&mut self, peer: PeerIndex, seen: Knowledge) {
        self.record_report(peer, Report::Pieces(seen));
    }

    /// All that the peer has reported of a span on its present link.
    pub fn reported(&self, peer: PeerIndex, span: &Span) -> Knowledge {
        let link = self[peer].link.as_ref().or(self[peer].silent_link.as_ref());
        link.map(|link| link.shown.within(span)).unwrap_or_default()
    }

    /// Notes that the peer's answers from now on may show this.
    pub fn record_report(&mut self, peer: PeerIndex, report: Report) {
        self.stamp += 1;
        let stamp = self.stamp;
        self.any_link(peer).into_iter().for_each(|link| link.add_report(&report, stamp));
        self.list[peer].reports.push(self.stamp, report);
    }

    /// Keeps the link to a peer dialed for a while longer.
    #[inline]
    pub fn want(&mut self, peer: PeerIndex, now: Duration) {
        if let Some(want) = &mut self[peer].want {
            want.last_used = now;
        } else if peer != HERE {
            // A cell that has run for a while and has no link at all is dark.
            let is_dark = self.list[HERE + 1..].iter().all(|it| it.link.is_none());
            let hoped_until = self.config.first_dial_wait + now * u32::from(!is_dark);
            let dialing_until = now + self.dial_time();
            self[peer].want =
                Some(Want { dialing_until, hoped_until, redialed_until: now, last_used: now, is_sought: false });
            self.wants_changed = true;
        }
    }

    /// The same, and has other core cells carry the link if it cannot be dialed.
    #[inline]
    pub fn seek(&mut self, peer: PeerIndex, now: Duration) {
        self.want(peer, now);
        self.wants_changed |=
            self[peer].want.as_mut().is_some_and(|want| !std::mem::replace(&mut want.is_sought, true));
    }

    /// How long a link that is being made may take.
    pub fn dial_time(&mut self) -> Duration {
        let slowest = self.links().map(|(_, link)| link.facts.round_trip).max().unwrap_or_default();
        self.config.dial_wait + slowest * ROUND_TRIPS_PER_DIAL
    }

    /// Hands over what is to be sent and dialed.
    pub fn transmit(&mut self, now: Duration) -> Transmits {
        let mut transmits = Transmits::default();
        if self.sweeps_at.take_if(|at| *at <= now).is_some() {
            self.touched.clear();
            self.touched.extend(0..self.list.len());
        }
        let mut wake_by = |due: Duration| self.sweeps_at = Some(self.sweeps_at.map_or(due, |at| at.min(due)));
        self.touched.sort_unstable();
        for index in self.touched.drain(..) {
            let peer = &mut self.list[index];
            peer.is_touched = false;
            if let Some(link) = &mut peer.link {
                let id = link.facts.id;
                if id != OWN_LINK {
                    link.health.tell(self.condition).inspect(|item| link.notify(item));
                }
                link.nudge(self.config.ask_interval, now).into_iter().for_each(&mut wake_by);
                transmits.messages.extend(link.take_messages(&self.config, now).map(|message| (id, message)));
            }
            self.wants_changed |= peer.want.take_if(|want| now >= want.last_used + self.config.link_idle_max).is_some();
            peer.want.inspect(|want| wake_by(want.last_used + self.config.link_idle_max));
        }
        transmits.wake_at = self.sweeps_at;
        if std::mem::take(&mut self.wants_changed) {
            let wanted = self.list.iter().filter(|peer| peer.want.is_some());
            transmits.wanted = Some(wanted.map(|peer| peer.name.clone()).collect());
            let sought = self.list.iter().filter(|peer| peer.want.is_some_and(|want| want.is_sought));
            let sought = sought.map(|peer| peer.name.clone()).collect();
            transmits.sought =
                (std::mem::replace(&mut self.sought, sought) != self.sought).then(|| self.sought.clone());
        }
        transmits
    }
}
