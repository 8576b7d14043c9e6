//! Checks those of an operator's changes that can give up writes, by [calls](super::calls) to the cells that have them.
//!
//! `RETIRE` needs proof. The cell says all that it has, and for each range another home says that its disk has that too.
//! That is done twice: while the cell serves, so that a refusal costs nothing, and then while it
//! [stands down](super::answering), so that no write slips in. The fleet's news only hastens a refusal, and chooses its words.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Spans};
use cellmesh_map::{Cell, Change, Map, Range, SlotId, Version};
use itertools::Itertools;

use super::calls::{Call, Purpose};
use super::{Fleet, Objection, Roster};
use crate::local::Local;
use crate::proposals::{Origin, Proposals};
use crate::{Effect, ProposalError, Ticket};

/// How long a cell and its homes have to answer, and to come level.
pub(super) const SURVEY_TIME: Duration = Duration::from_secs(8);
/// How long a cell is called that no link is known to lead to, or that is known to be behind.
const SEARCH_TIME: Duration = Duration::from_millis(3500);
/// The fleet shows by then that a cell was stopped just before the order.
const STOP_KNOWN_AFTER: Duration = Duration::from_millis(1500);
/// Calls are repeated, since links come and go and homes catch up. A field link is spared.
const CELL_CALL_GAP: Duration = Duration::from_millis(1500);
const HOME_CALL_GAP: Duration = Duration::from_millis(200);

type Outcome = Result<Version, ProposalError>;

#[derive(Default)]
pub(crate) struct Orders(BTreeMap<Ticket, Stage>);

enum Stage {
    /// The cell is asked while it serves.
    Sounding(Survey),
    /// The voters are asked for their map, since this cell's may be old.
    Refreshing(CellId, Ticket),
    /// The cell is asked while it stands down.
    Proving(Survey),
    /// The homes of a slot that is to be recovered are called.
    Searching(Search),
    /// The voters have the change. If they refuse it, this call is made.
    Proposed(Ticket, Option<Call>),
}

impl Orders {
    pub fn open(&mut self, change: Change, proposals: &mut Proposals, local: &mut Local) -> Ticket {
        let stage = match change {
            Change::Retire(cell) => Stage::Sounding(Survey::new(cell, Purpose::Tell, local)),
            Change::Recover(slot) => Stage::Searching(Search::new(slot, local)),
            change => Stage::Proposed(proposals.open_once(change, Origin::Check, local), None),
        };
        let ticket = proposals.issue();
        self.0.insert(ticket, stage);
        ticket
    }

    pub fn poll(&mut self, roster: &mut Roster, proposals: &mut Proposals, local: &mut Local) {
        for (ticket, stage) in std::mem::take(&mut self.0) {
            match stage.advance(roster, proposals, local) {
                Continue(stage) => drop(self.0.insert(ticket, stage)),
                Break(outcome) => local.effects.push(Effect::Outcome(ticket, outcome)),
            }
        }
        roster.calls.answers.clear();
    }
}

impl Stage {
    fn advance(self, roster: &mut Roster, proposals: &mut Proposals, local: &mut Local) -> ControlFlow<Outcome, Self> {
        Continue(match self {
            Self::Sounding(mut survey) => match survey.advance(roster, local) {
                None => Self::Sounding(survey),
                Some(Ok(_)) => Self::Refreshing(survey.call.cell, proposals.refresh_map(local)),
                Some(Err(error)) => return Break(Err(error)),
            },
            Self::Refreshing(cell, ticket) => match proposals.take_checked(ticket) {
                None => Self::Refreshing(cell, ticket),
                Some(Ok(version)) if version <= local.notebook.version() => {
                    let survey = Survey::new(cell, Purpose::StandDown, local);
                    return Self::Proving(survey).advance(roster, proposals, local);
                }
                Some(_) => return Break(Err(ProposalError::NoMajority)),
            },
            Self::Proving(mut survey) => {
                let resume = Call { purpose: Purpose::Resume, ..survey.call.clone() };
                match survey.advance(roster, local) {
                    None => Self::Proving(survey),
                    Some(Ok(change)) => Self::Proposed(proposals.open_once(change, Origin::Check, local), Some(resume)),
                    Some(Err(error)) => {
                        roster.calls.unsent.push(resume);
                        return Break(Err(error));
                    }
                }
            }
            Self::Searching(mut search) => match search.advance(roster, local) {
                None => Self::Searching(search),
                Some(change) => Self::Proposed(proposals.open_once(change, Origin::Check, local), None),
            },
            Self::Proposed(ticket, resume) => match proposals.take_checked(ticket) {
                None => Self::Proposed(ticket, resume),
                Some(outcome) => {
                    roster.calls.unsent.extend(resume.filter(|_| matches!(outcome, Err(ProposalError::Refused(_)))));
                    return Break(outcome);
                }
            },
        })
    }
}

/// Finds out whether other homes have all that one cell has.
struct Survey {
    call: Call,
    began_at: Duration,
    calls_at: Duration,
    was_linked: bool,
    /// What the cell has, and where no other home has that yet.
    answer: Option<(Knowledge, Spans)>,
    witnesses: BTreeSet<CellId>,
}

impl Survey {
    fn new(cell: CellId, purpose: Purpose, local: &mut Local) -> Self {
        let (call, now) = (Call { cell, number: local.random(), way: Vec::new(), purpose }, local.now.uptime);
        Self { call, began_at: now, calls_at: now, was_linked: false, answer: None, witnesses: BTreeSet::new() }
    }

    /// Ends with the change that the answers justify.
    fn advance(&mut self, roster: &mut Roster, local: &mut Local) -> Option<Result<Change, ProposalError>> {
        let cell = self.call.cell.clone();
        let Some(map) = local.map().cloned().filter(|map| may_have_writes(&cell, map, &roster.fleet)) else {
            return Some(Ok(Change::Retire(cell)));
        };
        if let Err(refusal) = Map::clone(&map).apply(&Change::Retire(cell.clone())) {
            return Some(Err(refusal.into()));
        }
        self.was_linked |= local.has_passed(self.began_at + STOP_KNOWN_AFTER) && roster.fleet.is_linked(&cell);
        let known = roster.fleet.objection_to_retiring(&map, &cell);
        let is_hopeful = known.is_none() && (self.was_linked || self.answer.is_some());
        // Answers that come later do not count, since the cell stands down only for so long.
        if local.has_passed(self.began_at + if is_hopeful { SURVEY_TIME } else { SEARCH_TIME }) {
            let unproven = self.answer.iter().map(|(goal, spans)| (self.call.clone(), goal.over(spans.iter())));
            roster.calls.unproven.extend(unproven);
            return Some(Err(known.unwrap_or_else(|| self.objection()).into()));
        }
        let number = self.call.number;
        for (call, known) in roster.calls.answers.iter().filter(|(call, _)| call.number == number) {
            self.hear(call, known, &map);
        }
        if self.answer.as_ref().is_some_and(|(_, unproven)| unproven.is_empty()) {
            return Some(Ok(Change::RetireAmong(cell, self.witnesses.iter().cloned().collect())));
        }
        if local.has_passed(self.calls_at) {
            roster.calls.unsent.extend(self.calls(&map));
            self.calls_at = local.now.uptime + if self.answer.is_some() { HOME_CALL_GAP } else { CELL_CALL_GAP };
            local.wake_by(self.calls_at);
        }
        None
    }

    fn hear(&mut self, call: &Call, known: &Knowledge, map: &Map) {
        match &mut self.answer {
            None if call.cell == self.call.cell => {
                (self.answer, self.calls_at) = (Some((known.clone(), known.spans())), Duration::ZERO);
            }
            Some((goal, unproven)) if call.cell != self.call.cell => {
                for range in map.ranges_over(&unproven.clone()) {
                    if range.active_homes().contains(&call.cell) && known.covers_all(&goal.within(&range.span())) {
                        unproven.remove(range.span());
                        self.witnesses.insert(call.cell.clone());
                    }
                }
            }
            _ => {}
        }
    }

    fn calls(&self, map: &Map) -> Vec<Call> {
        let Some((_, unproven)) = &self.answer else { return vec![self.call.clone()] };
        let purpose = Purpose::Witness(self.call.cell.clone(), unproven.clone());
        let homes = map.ranges_over(unproven).flat_map(Range::active_homes).filter(|home| **home != self.call.cell);
        homes.unique().map(|home| Call { cell: home.clone(), purpose: purpose.clone(), ..self.call.clone() }).collect()
    }

    fn objection(&self) -> Objection {
        let cell = self.call.cell.clone();
        match self.answer {
            Some(_) => Objection::UnsentWrites(cell),
            None if self.was_linked => Objection::NoAnswer(cell),
            None => Objection::Dark(cell),
        }
    }
}

/// A cell leaves a range only by a handover or a retirement, and serves none before the map has its disk.
fn may_have_writes(cell: &CellId, map: &Map, fleet: &Fleet) -> bool {
    let has_run = fleet.is_linked(cell) || map.cell(cell).is_some_and(|cell| cell.announced > 0);
    has_run && (map.ranges_of(cell).next().is_some() || map.cell(cell).is_some_and(Cell::is_back))
}

/// Finds out which homes of a slot are in reach.
struct Search {
    slot: SlotId,
    number: u64,
    ends_at: Duration,
    calls_at: Duration,
    found: BTreeSet<CellId>,
}

impl Search {
    fn new(slot: SlotId, local: &mut Local) -> Self {
        let now = local.now.uptime;
        Self { slot, number: local.random(), ends_at: now + SEARCH_TIME, calls_at: now, found: BTreeSet::new() }
    }

    /// A home is given up only if it does not answer and no link is known to lead to it. No heir is chosen on hearsay.
    fn advance(&mut self, roster: &mut Roster, local: &mut Local) -> Option<Change> {
        let map = local.map().cloned();
        let Some((map, slot)) = map.as_ref().and_then(|map| Some((map, map.slot(self.slot)?))) else {
            return Some(Change::Recover(self.slot));
        };
        let answers = roster.calls.answers.iter().filter(|(call, _)| call.number == self.number);
        self.found.extend(answers.map(|(call, _)| call.cell.clone()));
        let current: BTreeSet<_> = map.ranges_in(slot.stretch).flat_map(Range::active_homes).collect();
        if local.has_passed(self.ends_at) {
            return Some(map.recovery(self.slot, |cell| {
                let is_near = cell == local.name() || local.peers.contains_key(cell);
                is_near || self.found.contains(cell) || (current.contains(cell) && roster.fleet.is_linked(cell))
            }));
        }
        if local.has_passed(self.calls_at) {
            for home in current.into_iter().chain(&slot.homes).unique().filter(|home| !self.found.contains(*home)) {
                let purpose = Purpose::Witness(home.clone(), Spans::new());
                roster.calls.unsent.push(Call { cell: home.clone(), number: self.number, way: Vec::new(), purpose });
            }
            self.calls_at = local.now.uptime + HOME_CALL_GAP;
            local.wake_by(self.calls_at);
        }
        None
    }
}
