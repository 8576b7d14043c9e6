//! Gives each request an outcome: it passes events on to the routes and the sessions, and their requests to the links.

mod late;
mod links;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Blob, CellId, Knowledge, Now, Position, Span, Tier, Vector, probe};
use cellmesh_map::{DiskId, Stretch};
use cellmesh_mesh::View;
use cellmesh_replica::Lsn;

use super::fences::DoubtId;
use super::ledger::{Loss, LostPart, Writes};
use super::link::Sent;
use super::peers::{Destinations, HERE, PeerIndex};
use super::place::Place;
use super::route::Own;
use super::routes::{Routes, around};
use super::session::{Course, Request};
use super::sessions::{Delivery, Sessions};
use super::silence::Stage;
use super::tally::Report;
use super::targets::Targets;
use super::{Census, News};
use crate::wire::Item;
use crate::{Answer, Failure, Job, Letter, Outcome, STREAMS, Setup, Table, Transmits, WireError, Work, Written};

/// A debt of more stretches is paid by surveys alone, since each report would have to walk it.
const STRETCHES_MAX: usize = 64;
/// The time of answers is a mean of about this many, none of which counts for more than that.
const TIMED_ANSWERS: u32 = 256;
const ANSWER_TIME_MAX: Duration = Duration::from_millis(128);
/// How often to look whether the log has the target of a waiting write.
const LOG_PAUSE: Duration = Duration::from_micros(500);

pub(super) struct Router<W> {
    peers: Destinations<W>,
    routes: Routes,
    writes: Writes,
    sessions: Sessions<W>,
    /// For each cell whose last write from before the start is not known: what it first said of each range.
    bounds: BTreeMap<CellId, BTreeMap<Stretch, Vector>>,
    /// Whether routes and waiting requests are to be looked at, and the uptime at which they are in any case.
    has_news: bool,
    next_look: Duration,
    /// The routes that are to be looked at by themselves, since a replica has said what it has.
    stirred: BTreeSet<usize>,
    /// Whether a cell's lag, or the set of links, has changed.
    has_new_lags: bool,
    /// The cells that stop, and have yet to be left.
    stopping: BTreeSet<PeerIndex>,
    /// Those that the driver has yet to be told of.
    newly_stopping: Vec<CellId>,
    /// The links whose answers have broken the protocol, until the driver is told. Nothing more of theirs is believed.
    broken: Vec<(u64, WireError)>,
    /// The linked cells that have fallen silent.
    silent: BTreeSet<PeerIndex>,
    answer_time: Duration,
    driver: Option<Waker>,
    needs_driver: bool,
}

impl<W: Work> Router<W> {
    pub fn new(setup: Setup, targets: Targets, census: Arc<Census>) -> Self {
        let mut peers = Destinations::new(setup.cell.clone(), setup.tier, setup.config, targets, census);
        let unknown = setup.earlier_writes.iter().filter(|(.., last)| last.sequence == u64::MAX);
        let bounds = unknown.map(|(writer, ..)| (writer.clone(), BTreeMap::new())).collect();
        peers.census.suspects.store(Arc::new(peers.targets.suspects.clone()));
        let routes = Routes::new(setup, &mut peers);
        let (writes, has_news, next_look, driver, needs_driver) = Default::default();
        let (sessions, has_new_lags, stopping) = (Sessions::new(), false, BTreeSet::new());
        Self {
            peers,
            routes,
            writes,
            sessions,
            bounds,
            has_news,
            next_look,
            has_new_lags,
            stopping,
            newly_stopping: Vec::new(),
            stirred: BTreeSet::new(),
            broken: Vec::new(),
            silent: BTreeSet::new(),
            answer_time: Duration::ZERO,
            driver,
            needs_driver,
        }
    }

    pub fn handle_view(&mut self, view: &View, now: Now) {
        if let Some(map) = &view.map {
            self.routes.follow(view, map, &mut self.peers, &mut self.writes, now.uptime);
            self.peers.follow_disks(view, now.uptime);
            self.sessions.recall_strays(&self.routes, &mut self.peers);
            (self.has_news, self.peers.fences.has_changed) = (true, true);
        } else {
            // A cell that the core has refused gets no map, so no request should wait for one.
            let own = if view.is_retired { Own::Nothing } else { Own::Loading };
            self.routes.list.iter_mut().for_each(|route| route.own = own);
        }
    }

    pub fn handle_late_answers(&mut self, old: &Table, now: Now) {
        self.routes.note_left(old, &mut self.peers, now.uptime);
    }

    pub fn shown(&self, span: &Span) -> Knowledge {
        let shown = Vec::from_iter(self.routes.over(span).map(|index| self.routes.list[index].shown()));
        Knowledge::joined(&shown).within(span)
    }

    pub fn shown_by_field_cells(&self, stretch: Stretch) -> Knowledge {
        let is_in_field = |peer| peer != HERE && self.peers[peer].link.iter().any(|it| it.facts.tier == Tier::Field);
        let routes = self.routes.over(&stretch.span()).map(|index| &self.routes.list[index]);
        let shown = routes.filter(|it| it.server.is_some_and(is_in_field)).map(|it| it.floors.shown(stretch));
        Knowledge::joined(&Vec::from_iter(shown))
    }

    pub fn writes_at(&self, position: Position, writes: &Vector) -> [Vector; 2] {
        self.writes.at(position, writes)
    }

    pub fn owe_where_forwarded(&mut self, source: &CellId, shown: &Knowledge, now: Now) {
        let source = self.peers.index_of(source);
        let indexes = BTreeSet::from_iter(shown.spans().iter().flat_map(|span| self.routes.over(span)));
        indexes.into_iter().for_each(|index| self.routes.inherit(index, source, shown, &mut self.peers, now.uptime));
        self.has_news = true;
    }

    pub fn note_announced(&mut self, source: &CellId, announced: &Knowledge, now: Now) {
        let source = self.peers.index_of(source);
        self.peers.record(source, announced.clone());
        for index in BTreeSet::from_iter(announced.iter().flat_map(|(span, _)| self.routes.over(span))) {
            if self.routes.list[index].server != Some(source) {
                self.routes.inherit(index, source, announced, &mut self.peers, now.uptime);
                self.has_news = true;
            }
            let route = &mut self.routes.list[index];
            if route.server == Some(source) {
                route.floors.raise_base(&announced.within(&route.stretch.span()), self.peers.next_number());
            }
        }
    }

    pub fn take_bounds(&mut self) -> Vec<(CellId, Stretch, Vector)> {
        let all = self.bounds.iter_mut().flat_map(|(writer, bounds)| {
            std::mem::take(bounds).into_iter().map(|(stretch, known)| (writer.clone(), stretch, known))
        });
        all.collect()
    }

    pub fn note_broken(&mut self, cell: &CellId, error: WireError) {
        let peer = self.peers.index_of(cell);
        if let Some(link) = self.peers.any_link(peer) {
            (link.is_broken, self.needs_driver) = (true, true);
            self.broken.push((link.facts.id, error));
        }
    }

    pub fn handle_news(
        &mut self,
        cell: &CellId,
        news: News,
        answered: &mut Vec<Box<Request<W>>>,
        now: Now,
    ) -> Result<(), WireError> {
        match news {
            News::Answers(items) => return self.handle_answers(cell, items, answered, now),
            News::Lull(lull) => self.handle_link_lull(cell, lull, now),
        }
        Ok(())
    }

    fn handle_answers(
        &mut self,
        cell: &CellId,
        items: Vec<(Item, Blob)>,
        answered: &mut Vec<Box<Request<W>>>,
        now: Now,
    ) -> Result<(), WireError> {
        let (peer, mut result) = (self.peers.index_of(cell), Ok(()));
        for (item, reply) in items {
            let Some(link) = self.peers.any_link(peer).filter(|link| result.is_ok() && !link.is_broken) else { break };
            result = match item {
                Item::RequestBytesMax(bytes) => {
                    link.request_bytes_max = Some(bytes);
                    Ok(())
                }
                Item::Clock(reading) => {
                    if !link.takes_writes() {
                        (self.has_news, link.greeting_time) = (true, now.uptime.saturating_sub(link.up_at));
                    }
                    link.leases.hear(reading, now.uptime);
                    Ok(())
                }
                Item::Condition(condition) => {
                    self.handle_condition(peer, condition, now.uptime);
                    Ok(())
                }
                Item::Parted => {
                    link.health.has_parted = true;
                    Ok(())
                }
                Item::Handout(handout) => {
                    self.peers.census.causes.add_handout(&handout, &self.routes.table, now.uptime);
                    Ok(())
                }
                Item::Origins(origins) => {
                    link.tells_origins = true;
                    origins
                        .iter()
                        .for_each(|it| self.peers.census.causes.add_origin(it, &self.routes.table, now.uptime));
                    Ok(())
                }
                Item::Report(report) => {
                    self.handle_report(peer, Report::Pieces(report));
                    Ok(())
                }
                Item::Rise(stretch, dots, lsn) => {
                    self.handle_report(peer, Report::Rise(stretch, dots, lsn));
                    Ok(())
                }
                Item::Answer(number, answer) => match (link.take(number, now.uptime), answer) {
                    (Some(Sent::Request(mut request)), answer) => {
                        self.routes.cover(&mut request.job);
                        match answer {
                            Answer::Done { dot: None, .. } if planted::on(Bug::ForgottenRead) => {}
                            Answer::Done { as_of, .. } => self.note_shown(peer, &request, as_of, now.uptime),
                            Answer::Failed(_) => self.note_shown(peer, &request, None, now.uptime),
                            // One that was sent back has shown nothing.
                            _ => {}
                        }
                        self.handle_reply(peer, request, (answer, reply), now.uptime).map(|ran| answered.extend(ran))
                    }
                    (Some(Sent::Probe(start, round)), Answer::Probed(sight) | Answer::ProbedOn(sight, _)) => {
                        link.health.is_unwritable = sight.is_unwritable;
                        let index = self.routes.at(start);
                        let route = &self.routes.list[index];
                        if let Some(bounds) = self.bounds.get_mut(cell)
                            && sight.serves
                            && route.check.round.as_ref().is_some_and(|present| present.id == round)
                        {
                            bounds.entry(route.stretch).or_insert_with(|| sight.known.most(&route.stretch.span()));
                        }
                        self.routes.list[index].handle_sight(peer, round, sight, &mut self.peers);
                        self.routes.is_table_stale |= self.routes.list[index].is_local();
                        self.stirred.insert(index);
                        Ok(())
                    }
                    // Reads need not wait for it, so it stays a doubt until some write has to.
                    (Some(Sent::Abandoned(_, true)), Answer::Done { dot: Some(_), .. }) => Ok(()),
                    (Some(Sent::Abandoned(places, _)), answer) => {
                        let ask = (link.facts.id, number);
                        if places.contains(&None) {
                            self.note_all_shown(peer, now.uptime);
                        }
                        self.peers.fences.lift(&places, ask);
                        self.has_news |= !places.is_empty();
                        if matches!(answer, Answer::Done { dot: Some(_), .. }) {
                            self.owe_late_writes(peer, &Vec::from_iter(places.into_iter().flatten()), now.uptime);
                        }
                        Ok(())
                    }
                    (Some(Sent::Doubts(doubts)), Answer::Probed(sight)) => {
                        self.settle_doubts(peer, doubts, (sight.known, self.peers[peer].disk), now.uptime);
                        Ok(())
                    }
                    (Some(Sent::Doubts(doubts)), Answer::ProbedOn(sight, disk)) => {
                        self.settle_doubts(peer, doubts, (sight.known, disk), now.uptime);
                        Ok(())
                    }
                    (Some(Sent::Unheard(stretch)), Answer::Probed(sight) | Answer::ProbedOn(sight, _)) => {
                        self.owe_unheard_writes(peer, stretch, &sight.known, now.uptime);
                        Ok(())
                    }
                    (Some(Sent::Sounding(stretch, number)), Answer::Probed(sight) | Answer::ProbedOn(sight, _)) => {
                        link.soundings.entry(stretch).and_modify(|it| it.hear(number, sight.known));
                        self.has_news = true;
                        Ok(())
                    }
                    _ => Err(WireError::Unasked),
                },
            };
        }
        self.peers[peer].link.iter_mut().for_each(|link| link.note_answers(now.uptime));
        result
    }

    /// Takes a replica's word on the writes that were given up there. Only the disk that they went to can tell all.
    fn settle_doubts(
        &mut self,
        peer: PeerIndex,
        doubts: Vec<DoubtId>,
        (known, disk): (Knowledge, Option<DiskId>),
        now: Duration,
    ) {
        self.peers.record(peer, known);
        for &doubt @ (place, _) in &doubts {
            let stranded = self.peers.fences.hear(doubt, disk, now + self.peers.config.ask_interval);
            stranded.inspect(|session| self.sessions.end(*session, place.stretch, &mut self.peers));
        }
        self.owe_late_writes(peer, &Vec::from_iter(doubts.into_iter().map(|(place, _)| place)), now);
        self.has_news = true;
    }

    /// Asks the replicas in reach what became of the writes that were given up there.
    fn ask_about_doubts(&mut self, now: Duration) {
        for (session, place) in self.peers.take_stranded() {
            self.sessions.end(session, place.stretch, &mut self.peers);
        }
        // A cell leaves a replica list only when the homes have all that it wrote, or when it is lost.
        let routes = |at: Place| self.routes.over(&at.stretch.span()).map(|index| &self.routes.list[index]);
        let is_holder = |peer, at| routes(at).flat_map(|route| &route.holders).any(|it| it.peer == peer);
        let mut probes = BTreeMap::<_, Vec<_>>::new();
        for (peer, doubt) in self.peers.take_due_doubts(is_holder, now) {
            let stretch =
                routes(doubt.0).map(|route| route.stretch).reduce(|all, next| Stretch { end: next.end, ..all });
            probes.entry((peer, stretch.expect("the routes cover the ring"))).or_default().push(doubt);
        }
        for ((peer, stretch), doubts) in probes {
            let link = self.peers[peer].link.as_mut().expect("only a linked replica is asked");
            link.probe(stretch, Sent::Doubts(doubts));
        }
    }

    /// Asks the replicas in reach what became of the writes that an earlier run sent there.
    fn ask_unheard(&mut self) {
        if !std::mem::take(&mut self.routes.has_unheard) {
            return;
        }
        for route in &mut self.routes.list {
            self.routes.has_unheard |= !route.unheard.is_empty();
            for unheard in route.unheard.iter_mut().filter(|it| !it.is_asked) {
                if let Some(link) = &mut self.peers[unheard.peer].link {
                    link.probe(route.stretch, Sent::Unheard(route.stretch));
                    unheard.is_asked = true;
                }
            }
        }
    }

    /// Any of a replica's own writes in the stretch may be such a one, and later writes must replace it.
    fn owe_unheard_writes(&mut self, peer: PeerIndex, stretch: Stretch, known: &Knowledge, now: Duration) {
        let name = &self.peers[peer].name;
        let own =
            known.iter().map(|(span, all)| (span.clone(), all.dots().filter(|it| it.actor.is_of(name)).collect()));
        self.peers.record(peer, Vec::from_iter(own).into());
        for index in self.routes.over(&stretch.span()) {
            let route = &mut self.routes.list[index];
            let (is_answered, span) = (stretch.encloses(route.stretch), route.stretch.span());
            route.unheard.retain_mut(|it| {
                it.is_asked &= it.peer != peer;
                it.peer != peer || !is_answered
            });
            self.routes.raise_base(index, (peer, false), &span, &mut self.peers, now);
        }
        (self.has_news, self.routes.is_table_stale) = (true, true);
    }

    pub fn age_targets(&mut self) {
        self.follow_suspects();
        self.forget_targets(|_, is_busy| !std::mem::take(is_busy));
    }

    fn forget_targets(&mut self, is_chosen: impl Fn(Stretch, &mut bool) -> bool) {
        let routes = &self.routes;
        self.peers.forget_targets(is_chosen, |peer, stretch| {
            routes.over(&stretch.span()).flat_map(|index| &routes.list[index].unheard).any(|it| it.peer == peer)
        });
    }

    /// Notes where writes have been given up.
    fn follow_suspects(&mut self) {
        for cell in self.peers.take_suspects() {
            self.peers.targets.suspect(&cell);
            self.peers.census.suspects.store(Arc::new(self.peers.targets.suspects.clone()));
        }
    }

    fn follow_targets(&mut self, transmits: &mut Transmits) {
        transmits.stopping = std::mem::take(&mut self.newly_stopping);
        transmits.has_new_table = std::mem::take(&mut self.routes.has_new_table);
        if transmits.has_new_table {
            // After a restart, writes to held keys would wait for them.
            let table = self.routes.table.clone();
            self.peers.targets.cut(&table);
            self.forget_targets(|stretch, _| table.has_local(stretch));
        }
    }

    /// A write that was given up may have run after all. The next one to its key must replace it, wherever that runs.
    fn owe_late_writes(&mut self, peer: PeerIndex, places: &[Place], now: Duration) {
        self.routes.raise_floors(places, (peer, None), Course::Detour, &mut self.peers, now);
    }

    fn handle_report(&mut self, peer: PeerIndex, report: Report) {
        let concerned = match &report {
            Report::Rise(stretch, ..) => self.routes.at(stretch.start)..=self.routes.at(stretch.end.max(stretch.start)),
            Report::Pieces(_) => 0..=usize::MAX,
        };
        self.peers.record_report(peer, report);
        for index in self.routes.checked.range(concerned) {
            let route = &mut self.routes.list[*index];
            if route.server == Some(peer) && (1..=STRETCHES_MAX).contains(&route.debt.owed.stretch_count()) {
                route.pay(&mut self.peers);
                self.routes.is_table_stale |= route.is_local();
            }
        }
    }

    /// Returns the request if it ran.
    #[inline]
    fn handle_reply(
        &mut self,
        peer: PeerIndex,
        mut request: Box<Request<W>>,
        (answer, reply): (Answer, Blob),
        now: Duration,
    ) -> Result<Option<Box<Request<W>>>, WireError> {
        let (stamp, mut written) = (self.peers.stamp, None);
        if request.is_steerable {
            let time = now.saturating_sub(request.sent_at).min(ANSWER_TIME_MAX);
            self.answer_time = (self.answer_time * (TIMED_ANSWERS - 1) + time) / TIMED_ANSWERS;
        }
        if let Answer::Done { dot: Some(dot), .. } = answer {
            match request.job.work.is_walk() {
                true => self.writes.push_unplaced(dot),
                false => request.job.places().iter().for_each(|place| self.writes.push(place.stretch, dot)),
            }
            written = request.job.written(&self.peers[peer].name, Some(dot));
            if (peer == HERE || request.job.work.decided_at().is_some()) && request.job.work.hands_out() {
                self.peers.note_handed_out(peer, (request.session, &request.job, dot), &self.routes.table, now);
            }
        } else if request.job.is_write && matches!(answer, Answer::Done { .. }) && !reply.starts_with(b"-") {
            written = self.last_writes_of(peer, &request.job);
        }
        if matches!(answer, Answer::NotServed) {
            probe!("session: a home refuses a forwarded request");
            for index in self.routes.of(&request.job.positions) {
                self.routes.list[index].words.insert(peer, false);
                self.routes.list[index].refused_at = now;
                self.routes.choose(index, &mut self.peers, now);
                self.routes.check(index, &self.peers, now);
            }
            self.has_news = true;
        }
        if matches!(answer, Answer::Unwritable) || matches!(&answer, Answer::Failed(it) if it.starts_with("MISCONF")) {
            self.leave_unwritable(peer, now);
        }
        let Some(session) = self.sessions.land(&request) else { return Ok(None) };
        match answer {
            Answer::Done { .. } if request.job.work.fits(&reply) => {
                session.note_answer(&request.job.positions, peer, stamp, now);
                session.outcomes.push((request.ticket, Outcome::Done { reply, lsn: Lsn::default(), written }));
                return Ok(Some(request));
            }
            // It would go to the client as it is, and put the session's later replies out of step.
            Answer::Done { .. } | Answer::Probed(_) | Answer::ProbedOn(..) => {
                session.fail(&request, Failure::Uncertain);
                return Err(WireError::BadReply);
            }
            Answer::Failed(reason) => session.fail(&request, Failure::Refused(reason)),
            Answer::Overloaded => session.handle_overload(request, &mut self.peers, now),
            _ if session.is_shed(&request) => session.fail(&request, Failure::Overload),
            _ if request.is_question() => session.fail(&request, Failure::Loading),
            _ if request.is_overdue => session.fail(&request, Failure::Behind),
            Answer::Beyond(found) => match request.job.work.widen(&found) {
                Ok(()) => session.put_back(request),
                Err(failure) => session.fail(&request, failure),
            },
            Answer::NotServed | Answer::SentBack | Answer::Unwritable => session.put_back(request),
        }
        Ok(None)
    }

    /// What a write that changed nothing rests on. It may be the second try of one whose answer was lost.
    fn last_writes_of(&mut self, peer: PeerIndex, Job { work, positions, .. }: &Job<W>) -> Option<Written> {
        let link = self.peers.any_link(peer)?;
        let known = positions.iter().map(|at| link.shown.most(&around(*at))).reduce(|all, one| all.join(&one))?;
        let suspects = Vec::from_iter(positions.iter().flat_map(|at| self.peers.census.suspects_at(*at)));
        let writers = || [&self.peers[peer].name].into_iter().chain(&suspects);
        let dots = known.dots().filter_map(|dot| Some((writers().find(|it| dot.actor.is_of(it))?.clone(), dot)));
        Some(Written {
            dots: dots.collect(),
            positions: positions.clone(),
            may_lie_anywhere: work.further_reach().is_some(),
        })
    }

    /// Notes what an answer may show. This comes before its client, or the next request on its keys, can learn of it.
    #[inline]
    fn note_shown(&mut self, peer: PeerIndex, request: &Request<W>, as_of: Option<Lsn>, now: Duration) {
        let (job, source) = (&request.job, (peer, request.is_question()));
        if job.work.is_walk() && !job.positions.is_empty() {
            let walked = job.work.walked().iter().flat_map(|stretch| self.routes.over(&stretch.span()));
            for index in BTreeSet::from_iter(walked.chain(self.routes.of(&job.positions))) {
                let route = &self.routes.list[index];
                // A step ends with its replica's range, however far it was asked to go.
                if request.course != Course::Usual
                    || route.server == Some(peer)
                    || route.stretch.contains(job.positions[0])
                {
                    self.routes.raise_base(index, source, &route.stretch.span(), &mut self.peers, now);
                }
            }
            return;
        }
        if !request.is_question() {
            return self.routes.raise_floors(&job.places(), (peer, as_of), request.course, &mut self.peers, now);
        }
        for place in job.places() {
            for index in self.routes.over(&place.stretch.span()) {
                let span = place.within(self.routes.list[index].stretch).span();
                self.routes.raise_base(index, source, &span, &mut self.peers, now);
            }
        }
    }

    /// A walk that was given up may have written anywhere.
    fn note_all_shown(&mut self, peer: PeerIndex, now: Duration) {
        for index in self.routes.served_by(peer) {
            let span = self.routes.list[index].stretch.span();
            self.routes.raise_base(index, (peer, false), &span, &mut self.peers, now);
        }
    }

    /// Ends the sessions that may have seen what a route has lost, and lets the requests of the others run.
    fn handle_loss(&mut self, index: usize, (loss, part): (Loss, LostPart), now: Duration) {
        let route = &self.routes.list[index];
        // Their withdrawals go before the lower need on their streams.
        if !planted::on(Bug::UnendedWitness) {
            self.sessions.end_witnesses(route, &loss, part, &mut self.peers);
        }
        let stretch = route.stretch;
        let told = self.peers.links().flat_map(|(peer, link)| {
            Vec::from_iter(
                (0..STREAMS).filter(|it| link.need_edition(*it, stretch) != Some(0)).map(|stream| (peer, stream)),
            )
        });
        for to in Vec::from_iter(told) {
            self.routes.tell_base(index, to, &mut self.peers, now);
        }
        self.sessions.recall_floors(stretch, &mut self.peers);
    }

    /// Takes the surveys and the waiting requests as far as they can go now.
    fn look(&mut self, now: Duration) {
        self.silent.clone().into_iter().for_each(|peer| self.advance_silence(peer, now));
        self.peers.fences.expire(now);
        if self.peers.fences.has_untold() {
            self.sessions.tell_due(&mut self.peers, now);
        }
        self.ask_about_doubts(now);
        self.ask_unheard();
        if std::mem::take(&mut self.peers.fences.has_changed) {
            self.routes.follow_fences(&self.peers.fences);
        }
        self.stirred.clone_from(&self.routes.checked);
        self.advance_stirred(now);
        self.sessions.recall_for_standbys(&self.routes, &mut self.peers, now);
        if self.silences().any(|silence| silence.stage > Stage::Quiet) {
            self.sessions.relieve_shared(&self.routes, &mut self.peers, now);
        }
        (self.has_news, self.next_look) = (false, now + self.peers.config.ask_interval / 4);
    }

    fn advance_stirred(&mut self, now: Duration) {
        let mut has_moved = false;
        for index in std::mem::take(&mut self.stirred) {
            let (server, was_local) = (self.routes.list[index].server, self.routes.list[index].is_local());
            if let Some(loss) = self.routes.list[index].advance(&mut self.peers, &self.writes, now) {
                self.handle_loss(index, loss, now);
            }
            if self.routes.list[index].server.is_some() {
                self.routes.choose(index, &mut self.peers, now);
            }
            let route = &self.routes.list[index];
            has_moved |= server.is_some() && route.server != server;
            self.routes.is_table_stale |= route.is_local() != was_local;
            if !route.check.is_due(now) {
                self.routes.list[index].check.stop();
                self.routes.checked.remove(&index);
            }
        }
        if self.part(now) || has_moved {
            self.recall(now);
        }
        self.sessions.look(&mut self.peers, now);
        self.needs_driver = true;
    }

    fn is_waiting(&self) -> bool {
        !self.routes.checked.is_empty()
            || self.sessions.has_waiting()
            || !self.peers.fences.is_empty()
            || self.peers.fences.has_untold()
            || !self.stopping.is_empty()
            || self.silences().any(|silence| silence.is_timed())
    }

    /// Takes the letters, runs the timers, and hands over what is to be sent. `waker` is woken when there is more.
    pub fn poll(&mut self, letters: Vec<Letter<W>>, waker: &Waker, now: Now) -> Transmits {
        let mut impatient = BTreeSet::new();
        for letter in letters {
            let ends_requests = matches!(letter, Letter::GiveUp(_) | Letter::Close(_));
            impatient.extend(if let Letter::StopWaiting(session) = letter { Some(session) } else { None });
            self.sessions.handle(letter, &mut self.routes, &mut self.peers, now.uptime);
            self.has_news |= ends_requests && !self.peers.fences.is_empty();
        }
        if !impatient.is_empty() {
            self.stop_waiting_for_slow_homes(&impatient, now.uptime);
        }
        self.has_news |= (self.is_waiting() || self.peers.fences.has_doubts()) && now.uptime >= self.next_look;
        self.has_news |= self.peers.targets.take_news();
        if self.peers.looks_for_late_at.take_if(|at| *at <= now.uptime).is_some() {
            self.look_for_late(now.uptime);
        }
        self.settle(now.uptime);
        self.follow_suspects();
        let mut transmits = self.peers.transmit(now.uptime);
        self.follow_targets(&mut transmits);
        (transmits.broken, transmits.answer_time) = (std::mem::take(&mut self.broken), self.answer_time);
        let log_at = (self.peers.targets.is_awaited() && self.sessions.has_waiting()).then_some(now.uptime + LOG_PAUSE);
        transmits.wake_at =
            [transmits.wake_at, log_at, self.peers.looks_for_late_at, self.is_waiting().then_some(self.next_look)]
                .into_iter()
                .flatten()
                .min();
        (self.driver, self.needs_driver) = (Some(waker.clone()), false);
        transmits
    }

    /// Acts on what has happened.
    fn settle(&mut self, now: Duration) {
        if std::mem::take(&mut self.has_new_lags) {
            self.follow_lags(now);
        }
        if self.has_news {
            self.look(now);
        } else if !self.stirred.is_empty() {
            self.advance_stirred(now);
        }
        // What connections ran themselves is owed before any request goes elsewhere.
        self.routes.publish(&mut self.peers, now);
        self.needs_driver |= self.sessions.send_queued(&mut self.routes, &mut self.peers, now);
        self.routes.publish(&mut self.peers, now);
        // A new server says at once what it has, since requests may be waiting for that.
        if std::mem::take(&mut self.routes.has_new_checks) {
            (self.next_look, self.needs_driver) = (now, true);
        }
        self.needs_driver |= self.routes.has_new_table;
    }

    /// Ends a call. Returns who is to be woken, and the mail.
    pub fn finish(&mut self, now: Now) -> (Option<Waker>, Vec<Delivery>) {
        self.settle(now.uptime);
        (self.driver.take_if(|_| self.needs_driver), self.sessions.take_mail())
    }
}
