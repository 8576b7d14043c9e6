//! Decides when a replica may serve a range: after joining it, and after each start.
//!
//! Both ask other replicas what they know, and wait until the disk covers that. A joiner waits as long as it takes. So
//! does an old disk or a copy while a replica is in reach: in the dark it serves, and it stops again when one answers.
//! Any other disk waits a short time at most.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Knowledge, Position, Span, Spans, Tier, probe};
use cellmesh_map::{Cell, Claim, Map, Member, Range, Status, Stretch};
use itertools::Itertools;

use crate::Mesh;
use crate::handover::are_apart;
use crate::message::{Bundle, Message, Question};
use crate::peers::Peer;

#[derive(Default)]
pub(crate) struct CatchUp {
    /// What has been vouched for or checked in this run.
    checked: Spans,
    /// The part of that which an old disk or a copy serves only because no replica is in reach.
    unverified: Spans,
    /// Whether any cell has sent a byte in this run, if only of a handshake.
    has_heard_bytes: bool,
    /// By the first position of their range.
    inquiries: BTreeMap<Position, Inquiry>,
    /// What the replica was last told to serve, in order, and to accept.
    served: Vec<Stretch>,
    accepted: Spans,
}

/// The questions about one range.
struct Inquiry {
    question: Question,
    advisers: BTreeMap<CellId, Advice>,
}

struct Advice {
    asked_at: Duration,
    goal: Option<Knowledge>,
}

impl CatchUp {
    pub fn forget(&mut self, cell: &CellId) {
        for inquiry in self.inquiries.values_mut() {
            inquiry.advisers.remove(cell);
        }
    }

    /// Stops serving, until every range has passed the check again.
    pub fn check_again(&mut self) {
        self.checked.clear();
        self.unverified.clear();
    }

    /// A dropped span is served again only by way of the check, which is where the cell takes a new actor.
    pub fn check_again_before_serving(&mut self, dropped: Span) {
        self.checked.remove(dropped);
    }

    pub fn is_waiting(&self) -> bool {
        !self.inquiries.is_empty()
    }

    pub fn serves(&self, stretch: Stretch) -> bool {
        self.served.binary_search(&stretch).is_ok()
    }

    pub fn served_spans(&self) -> Spans {
        self.served.iter().map(|stretch| stretch.span()).collect()
    }

    pub fn loading_spans(&self) -> Spans {
        let checks = self.inquiries.values().map(|inquiry| inquiry.question).filter(|question| !question.needs_vouch);
        checks.map(|question| question.claim.stretch.span()).collect()
    }
}

fn encloses(spans: &Spans, range: &Range) -> bool {
    spans.gaps(&range.span()).next().is_none()
}

impl Mesh {
    /// Some cell has sent bytes, so a link may be on its way even if that takes longer than it used to.
    pub fn handle_bytes_heard(&mut self) {
        self.catch_up.has_heard_bytes = true;
    }

    /// The ranges that list this cell as joining or active, each with its entry.
    pub(crate) fn staying<'a>(&self, map: &'a Map) -> Vec<(&'a Range, &'a Member)> {
        let ranges = self.listed.iter().map(|stretch| map.range_at(stretch.start));
        let entries = ranges.filter_map(|range| Some((range, range.member(self.name())?)));
        entries.filter(|(_, member)| member.status != Status::Leaving).collect()
    }

    /// A range that damage took data from must be vouched for again, like one that is joined.
    fn is_filled(&self, range: &Range) -> bool {
        self.notebook.state.filled.contains_key(&range.span().start) && !self.replica.damaged().overlaps(&range.span())
    }

    /// Nobody refills what this cell does not keep, and a later join must be vouched for anyway.
    fn forget_damage_elsewhere(&self, map: &Map) {
        let mut elsewhere = self.replica.damaged();
        if !elsewhere.is_empty() {
            self.staying(map).iter().for_each(|(range, _)| elsewhere.remove(range.span()));
            // What cannot be logged now is tried again at the next poll.
            let _ = elsewhere.iter().try_for_each(|span| self.replica.mark_refilled(span).map(drop));
        }
    }

    /// A copy may be older than any mark can tell, or meet only a home that has no mark of it.
    fn is_copy(&self) -> bool {
        self.notebook.state.place != self.identity.place
    }

    /// Whether the disk must catch up with a replica that is in reach, however long that takes.
    pub(crate) fn is_suspect(&self) -> bool {
        self.is_copy() || self.notebook.state.is_behind
    }

    fn has_other_home(&self, range: &Range) -> bool {
        range.active_homes().any(|home| home != self.name())
    }

    fn reaches_core(&self) -> bool {
        self.peers.values().any(|peer| peer.tier == Tier::Core)
    }

    /// Whether a core cell has linked, and what it knows of this disk, or its later map, is still on its way.
    fn is_meeting_core(&self) -> bool {
        let is_new = |peer: &Peer| peer.disk.is_none() || peer.first_version > self.notebook.version();
        self.peers.values().any(|peer| peer.tier == Tier::Core && is_new(peer))
    }

    /// Whether no core cell has linked yet, though one may still answer its first dial. Its map may name other homes.
    fn may_yet_meet_core(&mut self) -> bool {
        let is_core = |cell: &&CellId| self.map().and_then(|map| map.cell(cell)).is_some_and(Cell::is_core);
        let dialed = self.dials.cells().filter(is_core).cloned().collect_vec();
        !self.reaches_core() && dialed.iter().any(|cell| self.may_yet_answer(cell))
    }

    fn may_serve(&self, range: &Range) -> bool {
        self.is_filled(range) && encloses(&self.catch_up.checked, range)
    }

    pub(crate) fn catch_up(&mut self) {
        let mut earlier = std::mem::take(&mut self.catch_up.inquiries);
        let Some(map) = self.own_map() else { return };
        self.forget_damage_elsewhere(&map);
        let known = self.replica.published().knowledge;
        let mut asks: BTreeMap<CellId, Vec<Question>> = BTreeMap::new();
        let unverified = std::mem::take(&mut self.catch_up.unverified);
        for (range, own) in self.staying(&map) {
            if unverified.overlaps(&range.span()) {
                self.catch_up.checked.remove(range.span());
            }
            if self.may_serve(range) {
                continue;
            }
            let claim = Claim { stretch: range.stretch, version: own.since };
            let question = Question { claim, needs_vouch: !self.is_filled(range) };
            let inquiry = earlier.remove(&range.stretch.start).filter(|inquiry| inquiry.question == question);
            let mut inquiry = inquiry.unwrap_or(Inquiry { question, advisers: BTreeMap::new() });
            let advisers = self.advisers(&map, range, own, question);
            inquiry.advisers.retain(|cell, _| advisers.contains(cell));
            for cell in advisers {
                inquiry.advisers.entry(cell.clone()).or_insert_with(|| {
                    self.peer_mut(&cell).asked.insert(range.span());
                    asks.entry(cell).or_default().push(question);
                    Advice { asked_at: self.now.uptime, goal: None }
                });
            }
            let is_alone = inquiry.advisers.is_empty() && !self.is_meeting_core();
            if encloses(&unverified, range) && is_alone && !question.needs_vouch {
                self.catch_up.checked.insert(range.span());
                self.catch_up.unverified.insert(range.span());
            } else if self.has_caught_up(range, own, &inquiry, &known) {
                if self.is_suspect() && inquiry.advisers.is_empty() && self.has_other_home(range) {
                    probe!("mesh: an old disk or a copy served in the dark");
                    self.catch_up.unverified.insert(range.span());
                }
                self.start_serving(range, own);
            } else {
                self.catch_up.inquiries.insert(range.stretch.start, inquiry);
            }
        }
        if self.catch_up.loading_spans().is_empty() && self.catch_up.unverified.is_empty() {
            (self.notebook.state.is_behind, self.notebook.state.place) = (false, self.identity.place);
        }
        for (cell, questions) in asks {
            self.send_after_map(&cell, &Message::Ask(questions));
        }
    }

    /// A home asks every active home in reach, and a holder the one that fills it. With none, a cell that is filled
    /// already asks whoever else syncs the range with it.
    fn advisers(&self, map: &Map, range: &Range, own: &Member, question: Question) -> Vec<CellId> {
        let parent = self.tree.parents.get(&range.stretch.start);
        let homes = range.active_homes().filter(|home| own.home || parent == Some(home));
        let homes = homes.filter(|home| self.is_trusted(map, home)).cloned().collect_vec();
        if !homes.is_empty() {
            return homes;
        }
        if question.needs_vouch {
            return self.last_replicas(map, range, own).unwrap_or_default();
        }
        let start = range.span().start;
        let syncs = |cell: &&CellId| {
            self.peers
                .get(*cell)
                .is_some_and(|peer| peer.attached_in.0.contains(&start) || peer.attached_out.0.contains(&start))
        };
        let others = range.members().iter().filter(|member| member.status != Status::Joining);
        let others = others.map(|member| &member.cell).filter(syncs).filter(|cell| self.is_trusted(map, cell));
        others.cloned().collect()
    }

    /// When every home has lost its disk, the holders vouch in their place: all of them together, since each may have
    /// what the others lack. While any replica that may have data is out of reach, only an operator can decide.
    fn last_replicas(&self, map: &Map, range: &Range, own: &Member) -> Option<Vec<CellId>> {
        let is_accounted_for = |member: &Member| {
            let is_on_new_disk = map.cell(&member.cell).is_some_and(|cell| cell.announced == member.since);
            let is_present = member == own || self.is_trusted(map, &member.cell);
            match member.status {
                Status::Active => !member.home && is_present,
                Status::Joining => !member.home || (is_on_new_disk && is_present),
                Status::Leaving => false,
            }
        };
        let holders = range.members().iter().filter(|member| member.status == Status::Active);
        (own.home && range.members().iter().all(is_accounted_for))
            .then(|| holders.map(|member| member.cell.clone()).collect())
    }

    fn has_caught_up(&mut self, range: &Range, own: &Member, inquiry: &Inquiry, known: &Knowledge) -> bool {
        let patience = if self.is_core() { self.config.core_catch_up } else { self.config.field_catch_up };
        let (covered, open): (Vec<_>, Vec<_>) = inquiry
            .advisers
            .values()
            .partition(|advice| advice.goal.as_ref().is_some_and(|goal| known.covers_all(goal)));
        // A home that is not dark answers for the whole cluster, so one that knows itself old waits for the others.
        let is_old_home =
            own.home && self.notebook.state.is_behind && self.has_other_home(range) && self.reaches_core();
        let must_cover =
            inquiry.question.needs_vouch || is_old_home || (self.is_suspect() && !inquiry.advisers.is_empty());
        let must_cover_all = inquiry.question.needs_vouch && range.active_homes().next().is_none();
        // Only its answer shows whether the disk lacks what a home knows that it had.
        let is_core = |cell: &CellId| self.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core);
        let awaits_answer =
            inquiry.advisers.keys().any(is_core) && inquiry.advisers.values().all(|advice| advice.goal.is_none());
        (!must_cover || !covered.is_empty())
            && !awaits_answer
            && (!must_cover_all || open.is_empty())
            && open.iter().all(|advice| self.has_passed(advice.asked_at + patience))
            && !self.may_yet_reach_adviser(range, own, inquiry)
    }

    /// How long a dial may take, and how long all may go unanswered over a link that works as it last did.
    fn dial_times(&self) -> (Duration, Duration) {
        // A copy is likely to be old, so it leaves room for a satellite link to lose a packet.
        let dials = if self.is_copy() { 2 } else { 1 };
        let patience = self.config.reach_patience * dials;
        (patience, self.round_trips.dial_time(dials).map_or(patience, |time| time.min(patience)))
    }

    /// Whether this cell, which is not linked, may still answer its first dial.
    fn may_yet_answer(&mut self, cell: &CellId) -> bool {
        let (patience, silence) = self.dial_times();
        // Once a core cell has answered, the link works, and the homes may take a new map and more dials to find.
        let is_answered = self.reaches_core() || (self.catch_up.has_heard_bytes && self.peers.is_empty());
        let gives_up_at = self.started_at + if is_answered { patience * 2 } else { silence };
        self.is_worth_waiting_for(cell, patience) && !self.has_passed(gives_up_at)
    }

    /// Whether a replica that should be asked may still be reached.
    fn may_yet_reach_adviser(&mut self, range: &Range, own: &Member, inquiry: &Inquiry) -> bool {
        let (patience, silence) = self.dial_times();
        let has_home = range.active_homes().any(|home| inquiry.advisers.contains_key(home));
        if has_home && !own.home {
            return false;
        }
        if !has_home && (self.is_meeting_core() || self.may_yet_meet_core()) {
            return true;
        }
        let neighbors = if has_home { Vec::new() } else { self.identity.spec.neighbors.clone() };
        let neighbors = neighbors.iter().filter(|cell| range.member(cell).is_some());
        let unasked = range.active_homes().chain(neighbors);
        for cell in unasked.filter(|cell| **cell != own.cell && !inquiry.advisers.contains_key(*cell)) {
            let is_awaited = match self.peers.get(cell) {
                Some(peer) => !self.has_passed(peer.linked_at + patience),
                None => self.may_yet_answer(cell),
            };
            if is_awaited {
                return true;
            }
        }
        // Field cells cannot be dialed, so a home that reaches no other gives them time to dial in.
        let has_holders = range.members().iter().any(|member| !member.home && member.status == Status::Active);
        let wait = if self.is_copy() && !self.has_other_home(range) { patience } else { silence };
        own.home && has_holders && inquiry.advisers.is_empty() && !self.has_passed(self.started_at + wait)
    }

    fn start_serving(&mut self, range: &Range, own: &Member) {
        // The present actor wrote here before the drop, and must not go on to cover writes that it no longer has.
        if self.handovers.dropped.overlaps(&range.span()) {
            probe!("mesh: took a new actor after a drop");
            let actor = Actor::of_cell(&own.cell, self.random());
            self.replica.renew_actor(actor);
            self.notebook.state.actors.push(actor);
            self.handovers.dropped.clear();
        }
        self.notebook.state.filled.insert(range.span(), own.since);
        // If this cannot be logged the range stays damaged, and is asked about again.
        let _ = self.replica.mark_refilled(&range.span());
        self.catch_up.checked.insert(range.span());
    }

    /// Tells the replica what to serve and accept. While the notes cannot be logged it opens no new range, since a
    /// restart would not know to hand that over.
    pub(crate) fn open_replica(&mut self, is_logged: bool) {
        let map = self.own_map();
        let mut staying = map.as_ref().map_or(Vec::new(), |map| self.staying(map));
        staying.retain(|(range, _)| is_logged || (self.is_filled(range) && self.notebook.has_logged_filling(range)));
        let served = staying.iter().filter(|(range, _)| self.may_serve(range));
        let served = served.map(|(range, _)| range.stretch).collect_vec();
        if served != self.catch_up.served {
            self.replica.set_served_and_settle(served.iter().map(|stretch| stretch.positions()).collect(), self.now);
            self.catch_up.served = served;
        }
        let accepted: Spans = staying.iter().map(|(range, _)| range.span()).collect();
        if accepted != self.catch_up.accepted {
            self.replica.set_accepted(accepted.clone());
            self.catch_up.accepted = accepted;
        }
    }

    /// The listings that the map still has as joining, though this cell serves them.
    pub(crate) fn joined(&self, map: &Map) -> Vec<Claim> {
        let joined = self.staying(map).into_iter().filter(|(_, own)| own.status == Status::Joining);
        let joined = joined.filter(|(range, _)| self.catch_up.serves(range.stretch));
        joined.map(|(range, own)| Claim { stretch: range.stretch, version: own.since }).collect()
    }

    /// The listings that the map has as active, though this disk was never filled for them.
    pub(crate) fn unfilled(&self, map: &Map) -> Vec<Claim> {
        let active = self.staying(map).into_iter().filter(|(_, own)| own.status == Status::Active);
        let unfilled = active.filter(|(range, _)| !self.notebook.state.filled.contains_key(&range.span().start));
        unfilled.map(|(range, own)| Claim { stretch: range.stretch, version: own.since }).collect()
    }

    pub(crate) fn on_ask(&mut self, from: &CellId, questions: Vec<Question>) {
        self.peer_mut(from)
            .questions
            .extend(questions.into_iter().map(|question| (question.claim.stretch.start, question)));
    }

    pub(crate) fn on_tell(&mut self, from: &CellId, goals: Bundle<Question>, confirmed: &Knowledge) {
        if !are_apart(goals.items.iter().map(|question| question.claim.stretch)) {
            return self.close(from, "it told of ranges that overlap".into());
        }
        for question in goals.items {
            if self.peers[from].asked.gaps(&question.claim.stretch.span()).next().is_some() {
                continue;
            }
            let goal = goals.known.within(&question.claim.stretch.span());
            if !question.needs_vouch {
                self.check_own_dots(&goal);
                self.check_confirmed(&confirmed.within(&question.claim.stretch.span()));
            }
            let inquiry = self.catch_up.inquiries.get_mut(&question.claim.stretch.start);
            let inquiry = inquiry.filter(|inquiry| inquiry.question == question);
            if let Some(advice) = inquiry.and_then(|inquiry| inquiry.advisers.get_mut(from)) {
                advice.goal = Some(goal);
            }
        }
    }

    /// A home vouches only once the joining is on its disk, so that it never forgets that.
    pub(crate) fn answer_questions(&mut self) {
        let saved_version = self.notebook.saved_version(&self.replica);
        let Some(map) = self.own_map() else { return };
        let known = self.replica.published().knowledge;
        let askers = self.peers.iter().filter(|(_, peer)| !peer.questions.is_empty());
        for cell in askers.map(|(cell, _)| cell.clone()).collect_vec() {
            let can_answer = |question: &Question| {
                let may_tell = |range: &Range| {
                    let is_source = |own: &Member| {
                        own.status == Status::Active && (own.home || range.active_homes().next().is_none())
                    };
                    let can_vouch = range.member(self.name()).is_some_and(is_source)
                        && saved_version >= question.claim.version
                        && self.catch_up.serves(range.stretch);
                    range.member(&cell).is_some() && (can_vouch || !question.needs_vouch)
                };
                map.version() >= question.claim.version && map.ranges_in(question.claim.stretch).all(may_tell)
            };
            let ready = self.peers[&cell].questions.iter().filter(|(_, question)| can_answer(question));
            let (starts, questions): (Vec<_>, Vec<Question>) =
                ready.map(|(start, question)| (*start, *question)).unzip();
            if !questions.is_empty() {
                self.peer_mut(&cell).questions.retain(|start, _| starts.binary_search(start).is_err());
                let (mut goals, mut confirmed) = (Bundle::default(), Knowledge::default());
                for question in questions {
                    let span = question.claim.stretch.span();
                    goals.add(question, &known.within(&span));
                    confirmed.join(&self.confirmed_by(&cell, &span));
                }
                self.send(&cell, &Message::Tell(goals, confirmed));
            }
        }
    }
}
