//! Has every position of a query judged once, in rounds. A round asks each cell for all that it answers for, side by side.
//!
//! What a replica has not indexed is asked of the range's other homes, and at last of that replica again, which then reads
//! every key there.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Position, probe};
use cellmesh_map::Stretch;
use cellmesh_query::{Positions, Table};
use itertools::Itertools;

use crate::commands::keyspace::wait_for_backlog;
use crate::connection::Port;
use crate::forward::{Failure, Goal, Job, Outcome};
use crate::work::{Found, Scope, Search, Work, positions_of, stretches_of};

pub(super) const NOT_INDEXED: &str =
    "NOTREADY no replica in reach has indexed all that the query covers yet; see FT.INFO";

/// How often another home is asked while it lacks some of what the usual one has.
const STAND_IN_TRIES_MAX: usize = 10;
/// How often a round is planned again because its routes had changed.
const REROUTINGS_MAX: usize = 4;

/// Positions that their usual replica has handed back.
struct HandedBack {
    stretches: Vec<Stretch>,
    bytes: u64,
    known: Knowledge,
    /// The homes that have yet to be asked, the next one last.
    homes: Vec<CellId>,
    tries: usize,
}

/// What one job asks for.
enum Part {
    Usual(CellId, Vec<Stretch>, Scope),
    StandIn(HandedBack),
}

pub(super) struct Gathering<'a> {
    port: &'a Port,
    search: Search,
    /// What is to be asked with the search's own scope, and what with [`Scope::All`].
    unasked: Positions,
    to_read: Positions,
    handed_back: Vec<HandedBack>,
    reroutings: usize,
    /// Where the usual replicas have no index.
    pub unindexed: Positions,
    pub behind_seconds: u64,
    /// How long the slowest step of the last round took at its cell.
    pub step_time: Duration,
}

impl<'a> Gathering<'a> {
    /// The search's limits are shared out among the jobs of a round.
    pub fn new(port: &'a Port, search: Search, unasked: Positions) -> Self {
        let (to_read, handed_back, reroutings, unindexed, behind_seconds, step_time) = Default::default();
        Self { port, search, unasked, to_read, handed_back, reroutings, unindexed, behind_seconds, step_time }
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

    /// Takes one round, and gives what it has found.
    pub async fn round(&mut self) -> Result<Vec<Table>, Failure> {
        let mut parts = Vec::from_iter(std::mem::take(&mut self.handed_back).into_iter().map(Part::StandIn));
        for (positions, scope) in [(&mut self.unasked, &self.search.scope), (&mut self.to_read, &Scope::All)] {
            let by_cell = by_cell(self.port, &std::mem::take(positions)).await?;
            parts.extend(by_cell.into_iter().map(|(cell, stretches)| Part::Usual(cell, stretches, scope.clone())));
        }
        // This cell's own part goes last, and so runs beside the others.
        parts.sort_by_key(|part| matches!(part, Part::Usual(cell, ..) if *cell == self.port.service.executor.cell));
        let outcomes = self.port.run_all(parts.iter().map(|part| self.job(part, parts.len())).collect()).await;
        let (mut tables, mut must_wait, mut lost_route) = (Vec::new(), false, None);
        self.step_time = Duration::ZERO;
        for (part, outcome) in parts.into_iter().zip(outcomes) {
            let mut found = match (outcome.into_value::<Found>(), &part) {
                (Ok(found), _) => found,
                (Err(_), Part::StandIn(_)) => Found::default(),
                (
                    Err(failure @ (Failure::CrossSlot | Failure::NoReplica | Failure::Interrupted | Failure::Loading)),
                    _,
                ) => {
                    lost_route = Some(if failure == Failure::CrossSlot { Failure::Loading } else { failure });
                    Found::default()
                }
                (Err(failure), _) => return Err(failure),
            };
            must_wait |= found.is_put_off;
            tables.extend((!found.judged.is_empty()).then(|| std::mem::take(&mut found.table)));
            self.behind_seconds = self.behind_seconds.max(found.behind_seconds);
            self.step_time = self.step_time.max(found.time);
            self.note(part, found)?;
        }
        if let Some(failure) = lost_route {
            probe!("session: a query's routes change while it runs");
            self.reroutings += 1;
            if self.reroutings > REROUTINGS_MAX {
                return Err(failure);
            }
        }
        if !tables.is_empty() {
            self.port.renew_deadline();
        } else if must_wait {
            wait_for_backlog(self.port).await?;
        }
        Ok(tables)
    }

    fn job(&self, part: &Part, part_count: usize) -> Job {
        let (goal, stretches, scope) = match part {
            Part::Usual(_, stretches, Scope::Keys(keys)) => {
                let here = positions_of(stretches);
                let keys = keys.iter().filter(|key| here.contains(&Position::of(key).0));
                (Goal::Run, stretches, Scope::Keys(keys.cloned().collect()))
            }
            Part::Usual(_, stretches, scope) => (Goal::Run, stretches, scope.clone()),
            Part::StandIn(HandedBack { stretches, known, homes, .. }) => {
                (Goal::Ask(homes[homes.len() - 1].clone()), stretches, Scope::InPlaceOf(known.clone()))
            }
        };
        let search = Search {
            stretches: stretches.clone(),
            scope,
            shown_max: self.search.shown_max.div_ceil(part_count),
            pause_bytes: self.search.pause_bytes / part_count,
            ..self.search.clone()
        };
        let positions = stretches.iter().map(|stretch| stretch.start).collect();
        Job { positions, goal, ..Job::read(Work::Search(search.into()), Position(0)) }
    }

    /// Plans what a job has left.
    fn note(&mut self, part: Part, found: Found) -> Result<(), Failure> {
        let left_of = |stretches: &[Stretch]| {
            let mut left = positions_of(stretches);
            positions_of(&found.judged).into_iter().for_each(|judged| left.remove(judged));
            left
        };
        match part {
            Part::Usual(cell, stretches, scope) => {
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
                part.stretches = by_range(self.port, &left_of(&part.stretches));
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
            homes.filter(|home| ![usual, &executor.cell].contains(home)).cloned().collect_vec()
        };
        let mut by_homes = BTreeMap::<_, Vec<_>>::new();
        by_range(self.port, positions)
            .into_iter()
            .for_each(|it| by_homes.entry(other_homes(&it)).or_default().push(it));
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

/// The positions, cut at the borders of their ranges.
fn by_range(port: &Port, positions: &Positions) -> Vec<Stretch> {
    let table = port.service.executor.table.load();
    let cut = |stretch: Stretch| {
        let table = &table;
        std::iter::successors(Some(table.clip(stretch)), move |last| Some(table.clip(stretch.split(last.next()?)?.1)))
    };
    stretches_of(positions).flat_map(cut).collect()
}

/// The same, by the cells that answer for them.
async fn by_cell(port: &Port, positions: &Positions) -> Result<BTreeMap<CellId, Vec<Stretch>>, Failure> {
    let (stretches, mut by_cell) = (by_range(port, positions), BTreeMap::<_, Vec<_>>::new());
    let choices = stretches.iter().map(|stretch| Job::read(Work::Fleet, stretch.start).choice());
    for (outcome, stretch) in port.run_all(choices.collect()).await.into_iter().zip(stretches) {
        match outcome {
            Outcome::Chosen(cell) => by_cell.entry(cell).or_default().push(stretch),
            other => return Err(other.into_reply().err().unwrap_or(Failure::Behind)),
        }
    }
    Ok(by_cell)
}
