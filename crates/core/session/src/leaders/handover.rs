//! What a cell makes sure of before it answers for hash slots whose leader has changed.
//!
//! The new leader waits until the other homes and the former leaders name it and have stopped. It then asks what they
//! know, and waits until it would show as much. Any other cell waits until the new leader names itself, so that no client
//! is sent back and forth. A cell that is out of reach is left out.

use std::collections::BTreeSet;
use std::sync::Arc;

use cellmesh_crdt::{CellId, Knowledge};
use cellmesh_map::Stretch;
use itertools::Itertools;
use serde::de::DeserializeOwned;

use super::{Layout, Lead};
use crate::connection::Port;
use crate::forward::{Failure, Job};
use crate::work::Work;

/// Confirms one of the layout's leads, unless that has to be tried again. The first client that needs it does this.
pub(crate) async fn attempt(layout: Arc<Layout>, index: usize, port: Port) {
    let lead = &layout.leads[index];
    let is_over = match lead.leader.cell == port.service.executor.cell {
        true => take_over(lead, &port).await,
        false => all_agree(lead, &BTreeSet::from([lead.leader.cell.clone()]), &port).await,
    };
    if is_over == Ok(true) { lead.confirm() } else { port.sleep(port.service.config.tick).await }
}

async fn take_over(lead: &Lead, port: &Port) -> Result<bool, Failure> {
    let executor = &port.service.executor;
    let (map, stretch) = (executor.view.load().map.clone().ok_or(Failure::Loading)?, lead.stretch());
    if lead.goal.get().is_none() {
        let homes = map.ranges_in(stretch).flat_map(|range| range.members()).filter(|member| member.home);
        let others = homes.map(|home| &home.cell).chain(&lead.former).unique();
        let others = others.filter(|cell| **cell != executor.cell && executor.leaders.is_up(cell)).cloned().collect();
        if !all_agree(lead, &others, port).await? {
            return Ok(false);
        }
        // This cell may not serve all of it, and the cell that it forwards to must then have this one's writes too.
        let mut goal = executor.replica.latest(&stretch.span()).0;
        let answers = ask::<Knowledge>(&others, &Work::Known { stretch, must_serve: false }, port).await?;
        answers.iter().for_each(|known| goal.join(known));
        // A goal that rose with each try might never be reached.
        lead.goal.get_or_init(|| goal);
    }
    let parts = map.ranges_in(stretch).map(|range| Stretch {
        start: range.stretch.start.max(stretch.start),
        end: range.stretch.end.min(stretch.end),
    });
    let jobs = parts.map(|part| Job::read(Work::Known { stretch: part, must_serve: true }, part.start));
    let mut shown = Knowledge::default();
    for outcome in port.run_all(jobs.collect()).await {
        shown.join(&outcome.into_value()?);
    }
    Ok(lead.goal.get().is_some_and(|goal| shown.covers_all(goal)))
}

async fn all_agree(lead: &Lead, cells: &BTreeSet<CellId>, port: &Port) -> Result<bool, Failure> {
    let question = Work::Agrees(lead.hash_slots.clone(), lead.leader.cell.clone());
    Ok(!ask::<bool>(cells, &question, port).await?.contains(&false))
}

/// The answers of those in reach.
async fn ask<T: DeserializeOwned>(cells: &BTreeSet<CellId>, question: &Work, port: &Port) -> Result<Vec<T>, Failure> {
    let outcomes = port.run_all(cells.iter().map(|cell| Job::ask(question.clone(), cell.clone())).collect()).await;
    let answers = outcomes.into_iter().map(|outcome| outcome.into_value());
    answers.filter(|answer| !matches!(answer, Err(Failure::NoReplica))).collect()
}
