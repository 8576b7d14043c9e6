//! Has every position of a query judged once, in rounds. A round asks each cell for all that it answers for, side by side.
//!
//! What a replica has not indexed is asked of the range's other homes, and at last of that replica again, which then reads
//! every key there. A cluster client's query asks only leaders, since no other cell is sure to have that client's writes.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Knowledge, Position, probe};
use cellmesh_map::Stretch;
use cellmesh_query::{Positions, Table};
use itertools::Itertools;

use crate::commands::keyspace::Demand;
use crate::connection::{Port, ReadMode};
use crate::forward::{Failure, Goal, Job, Outcome, decode_value};
use crate::leaders::walks::{self, WalkStep};
use crate::work::{Found, Scope, Search, Work, positions_of, stretches_of};

pub(super) const NOT_INDEXED: &str =
    "NOTREADY no replica in reach has indexed all that the query covers yet; see FT.INFO";

/// How often another home is asked while it lacks some of what the usual one has.
const STAND_IN_TRIES_MAX: usize = 10;
/// The pause before a round is planned again because it has lost a route.
const REROUTING_PAUSE: Duration = Duration::from_millis(20);

/// Positions that their usual replica has handed back.
struct HandedBack {
    stretches: Vec<Stretch>,
    bytes: u64,
    known: Knowledge,
    /// The homes that have yet to be asked, the next one last.
    homes: Vec<CellId>,
    tries: usize,
}

/// The cell that is asked first for a stretch.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Answerer {
    /// The router has chosen it.
    Routed(CellId),
    /// It is another cell, and leads there for cluster clients.
    Leader(CellId),
}

/// What one job asks for.
enum Part {
    Usual(Answerer, Vec<Stretch>, Scope),
    StandIn(HandedBack),
}

pub(super) struct Gathering<'a> {
    port: &'a Port,
    search: Search,
    demand: Demand,
    is_led: bool,
    /// What is to be asked with the search's own scope, and what with [`Scope::All`].
    unasked: Positions,
    to_read: Positions,
    handed_back: Vec<HandedBack>,
    /// What has been answered.
    judged: Positions,
    /// Why the last round found no cell for some of its positions.
    pub lost_route: Option<Failure>,
    /// Where the usual replicas have no index.
    pub unindexed: Positions,
    pub behind_seconds: u64,
    /// How long the slowest step of the last round took at its cell.
    pub step_time: Duration,
}

/// A replica of 0.7 does not say whether its answer is overdue, nor gives the time of one that it has put off.
fn decode_found(reply: &[u8], demand: &mut Demand) -> Result<Found, Failure> {
    let (found, time, is_overdue) = decode_value(reply)
        .or_else(|_| decode_value(reply).map(|(found, time)| (found, time, false)))
        .or_else(|_| decode_value(reply).map(|found| (found, Duration::ZERO, false)))?;
    Ok(if demand.rejects(is_overdue) {
        Found { is_put_off: true, ..Found::default() }
    } else {
        Found { time, ..found }
    })
}

impl<'a> Gathering<'a> {
    /// The search's limits are shared out among the jobs of a round.
    pub fn new(port: &'a Port, search: Search, unasked: Positions, (mode, is_led): (ReadMode, bool)) -> Self {
        let (to_read, handed_back, judged, lost_route, unindexed, behind_seconds, step_time) = Default::default();
        Self {
            port,
            search,
            demand: Demand::new(mode),
            is_led,
            unasked,
            to_read,
            handed_back,
            judged,
            lost_route,
            unindexed,
            behind_seconds,
            step_time,
        }
    }

    pub fn is_done(&self) -> bool {
        self.unasked.is_empty() && !self.awaits_index()
    }

    /// Whether some of what is left has not been indexed.
    pub fn awaits_index(&self) -> bool {
        self.lacks_much_of_index() || self.unasked.intersection(&self.unindexed).next().is_some()
    }

    /// Whether that is more than a replica reads unasked.
    pub fn lacks_much_of_index(&self) -> bool {
        !self.to_read.is_empty() || !self.handed_back.is_empty()
    }

    /// Takes one round, and gives what it has found. It waits for no other cell beyond the uptime `ends_at`.
    pub async fn round(&mut self, ends_at: Option<Duration>) -> Result<Vec<Table>, Failure> {
        (self.lost_route, self.step_time) = (None, Duration::ZERO);
        let parts = match self.plan(ends_at).await {
            Ok(parts) => parts,
            Err(failure) => self.note_failure(failure).map(|()| Vec::new())?,
        };
        let (mut tables, mut must_wait) = (Vec::new(), false);
        self.search.is_strict = self.demand.begin_round();
        let answers = self.ask(&parts, ends_at).await;
        for (part, answer) in parts.into_iter().zip(answers) {
            let mut found = match (answer.and_then(|it| decode_found(&it, &mut self.demand)), &part) {
                (Ok(found), _) => found,
                (Err(_), Part::StandIn(_)) => Found::default(),
                (Err(failure), _) => self.note_failure(failure).map(|()| Found::default())?,
            };
            must_wait |= found.is_put_off;
            tables.extend((!found.judged.is_empty()).then(|| std::mem::take(&mut found.table)));
            self.behind_seconds = self.behind_seconds.max(found.behind_seconds);
            self.step_time = self.step_time.max(found.time);
            self.note(part, found)?;
        }
        if !tables.is_empty() {
            self.port.renew_deadline();
        } else if let Some(failure) = &self.lost_route {
            // A cell with no link has no other route to hope for.
            let is_dark = *failure == Failure::NoReplica && self.port.service.executor.view.load().linked.is_empty();
            if is_dark || self.port.now().uptime + REROUTING_PAUSE >= self.port.deadline() {
                return Err(failure.clone());
            }
            self.port.sleep(REROUTING_PAUSE).await;
        } else if must_wait {
            Demand::wait(self.port).await?;
        }
        Ok(tables)
    }

    /// Shares out all that is left. If it fails, all is still left.
    async fn plan(&mut self, ends_at: Option<Duration>) -> Result<Vec<Part>, Failure> {
        let mut parts = Vec::new();
        for (positions, scope) in [(&self.unasked, &self.search.scope), (&self.to_read, &Scope::All)] {
            let by_cell = self.by_cell(positions, ends_at).await?;
            parts.extend(by_cell.into_iter().map(|(cell, stretches)| Part::Usual(cell, stretches, scope.clone())));
        }
        (self.unasked, self.to_read) = Default::default();
        parts.splice(..0, self.handed_back.drain(..).map(Part::StandIn));
        // This cell's own part goes last, and so runs beside the others.
        parts.sort_by_key(|part| self.is_own(part));
        Ok(parts)
    }

    fn is_own(&self, part: &Part) -> bool {
        matches!(part, Part::Usual(Answerer::Routed(cell), ..) if *cell == self.port.service.executor.cell)
    }

    fn time_until(&self, ends_at: Option<Duration>) -> Option<Duration> {
        ends_at.map(|ends_at| ends_at.saturating_sub(self.port.now().uptime))
    }

    /// The positions, cut at the borders of their ranges, by the cells that answer for them.
    async fn by_cell(
        &self,
        positions: &Positions,
        ends_at: Option<Duration>,
    ) -> Result<BTreeMap<Answerer, Vec<Stretch>>, Failure> {
        let (port, mut routed, mut by_cell) = (self.port, Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for stretch in self.by_range(positions) {
            match self.is_led.then(|| port.service.executor.leader_to_ask(stretch.start)).flatten() {
                Some(leader) => by_cell.entry(Answerer::Leader(leader)).or_default().push(stretch),
                _ => routed.push(stretch),
            }
        }
        let is_served = routed.iter().all(|stretch| port.service.executor.view.load().serves(stretch.start));
        let choices = routed.iter().map(|stretch| Job::read(Work::Fleet, stretch.start).choice()).collect();
        let outcomes = port.run_within(choices, self.time_until(ends_at).filter(|_| !is_served)).await;
        for (outcome, stretch) in outcomes.into_iter().zip(routed) {
            match outcome.ok_or(Failure::Behind)? {
                Outcome::Chosen(cell) => by_cell.entry(Answerer::Routed(cell)).or_default().push(stretch),
                other => return Err(other.into_reply().err().unwrap_or(Failure::Behind)),
            }
        }
        Ok(by_cell)
    }

    /// The positions, cut at the borders of their ranges, and of their leaders if those count.
    fn by_range(&self, positions: &Positions) -> Vec<Stretch> {
        let executor = &self.port.service.executor;
        let (table, layout) = (executor.table.load(), executor.leaders.layout.load());
        let clip = |rest: Stretch| table.clip(if self.is_led { layout.clip(rest) } else { rest });
        let cut = |stretch: Stretch| {
            std::iter::successors(Some(clip(stretch)), move |last| Some(clip(stretch.split(last.next()?)?.1)))
        };
        stretches_of(positions).flat_map(cut).collect()
    }

    async fn ask(&self, parts: &[Part], ends_at: Option<Duration>) -> Vec<Result<Blob, Failure>> {
        let steps = parts.iter().map(|part| self.step(part, parts.len())).collect_vec();
        // This cell's own steps keep to the time by themselves.
        let time_max = self.time_until(ends_at).filter(|_| !parts.iter().all(|part| self.is_own(part)));
        if self.is_led {
            return walks::take_steps(self.port, steps, true, time_max).await;
        }
        let jobs = parts.iter().zip(steps).map(|(part, step)| match part {
            Part::Usual(..) => step.into_job(),
            Part::StandIn(HandedBack { homes, .. }) => {
                Job { goal: Goal::Ask(homes[homes.len() - 1].clone()), ..step.into_job() }
            }
        });
        self.port.replies_within(jobs.collect(), time_max).await
    }

    /// Fails unless another round may find a route.
    fn note_failure(&mut self, failure: Failure) -> Result<(), Failure> {
        self.lost_route = Some(match failure {
            Failure::CrossSlot => Failure::Loading,
            Failure::NoReplica | Failure::Interrupted | Failure::Loading => failure,
            _ => return Err(failure),
        });
        Ok(())
    }

    fn step(&self, part: &Part, part_count: usize) -> WalkStep {
        let (stretches, scope) = match part {
            Part::Usual(_, stretches, Scope::Keys(keys)) => {
                let here = positions_of(stretches);
                let keys = keys.iter().filter(|key| here.contains(&Position::of(key).0));
                (stretches, Scope::Keys(keys.cloned().collect()))
            }
            Part::Usual(_, stretches, scope) => (stretches, scope.clone()),
            Part::StandIn(HandedBack { stretches, known, .. }) => (stretches, Scope::InPlaceOf(known.clone())),
        };
        let search = Search {
            stretches: stretches.clone(),
            scope,
            shown_max: self.search.shown_max.div_ceil(part_count),
            pause_bytes: self.search.pause_bytes / part_count,
            ..self.search.clone()
        };
        WalkStep::Search(search.into())
    }

    /// Plans what a job has left.
    fn note(&mut self, part: Part, found: Found) -> Result<(), Failure> {
        for range in positions_of(&found.judged) {
            if self.judged.overlaps(&range) {
                return Err("ERR two cells have answered for the same keys".to_owned().into());
            }
            self.judged.insert(range);
        }
        let left_of = |stretches: &[Stretch]| {
            let mut left = positions_of(stretches);
            positions_of(&found.judged).into_iter().for_each(|judged| left.remove(judged));
            left
        };
        match part {
            Part::Usual(Answerer::Routed(cell) | Answerer::Leader(cell), stretches, scope) => {
                let (mut left, unindexed) = (left_of(&stretches), positions_of(&found.unindexed));
                self.unindexed.extend(unindexed.iter().cloned());
                if let Some((bytes, known)) = &found.handed_back {
                    let handed_back = &left & &unindexed;
                    handed_back.iter().for_each(|range| left.remove(range.clone()));
                    self.hand_on(&handed_back, &cell, *bytes, &known.0)?;
                }
                let is_own_scope = matches!(scope, Scope::Indexed | Scope::Keys(_));
                if is_own_scope { &mut self.unasked } else { &mut self.to_read }.extend(left);
            }
            Part::StandIn(mut part) => {
                part.tries += usize::from(found.is_put_off);
                let may_yet = found.is_put_off && part.tries < STAND_IN_TRIES_MAX;
                if found.judged.is_empty() && !may_yet {
                    part.tries = 0;
                    part.homes.pop();
                }
                part.stretches = self.by_range(&left_of(&part.stretches));
                self.keep(part)?;
            }
        }
        Ok(())
    }

    fn hand_on(&mut self, positions: &Positions, usual: &CellId, bytes: u64, known: &Knowledge) -> Result<(), Failure> {
        probe!("session: a query turns to a home that has the index");
        let executor = &self.port.service.executor;
        let view = executor.view.load();
        let other_homes = |stretch: &Stretch| {
            let homes = view.map.iter().flat_map(|map| map.range_at(stretch.start).active_homes());
            homes.filter(|home| !self.is_led && ![usual, &executor.cell].contains(home)).cloned().collect_vec()
        };
        let mut by_homes = BTreeMap::<_, Vec<_>>::new();
        self.by_range(positions).into_iter().for_each(|it| by_homes.entry(other_homes(&it)).or_default().push(it));
        by_homes.into_iter().try_for_each(|(homes, stretches)| {
            self.keep(HandedBack { stretches, bytes, known: known.clone(), homes, tries: 0 })
        })
    }

    fn keep(&mut self, mut part: HandedBack) -> Result<(), Failure> {
        part.known = part.known.over(part.stretches.iter().map(|stretch| stretch.span()).collect_vec().iter());
        match part.homes[..] {
            _ if part.stretches.is_empty() => {}
            [_, ..] => self.handed_back.push(part),
            [] if part.bytes > self.port.service.config.query.unindexed_bytes_max => {
                return Err(NOT_INDEXED.to_owned().into());
            }
            [] => self.to_read.extend(positions_of(&part.stretches)),
        }
        Ok(())
    }
}
