//! How `WAIT` counts the homes that its cell reaches only by way of neighbours.
//!
//! Each neighbour passes the question on, to its linked homes or else to its own neighbours, and the homes' names come back.
//! It travels as the arguments of a [`Work::Change`], so a cell that does not know it refuses it and keeps the link.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot};
use cellmesh_forward::decode_metered;
use cellmesh_map::Stretch;
use cellmesh_mesh::View;
use cellmesh_resp::{Reply, parse_reply};
use itertools::Itertools;

use crate::forward::{Failure, Job, Outcome};
use crate::leaders::relay::Errand;
use crate::wire::FarQuestion;
use crate::work::{Holding, Work};
use crate::{Pending, Service};

/// The first argument. The [`FarQuestion`] follows.
const WORD: &[u8] = b"homes1";

/// No longer chain of neighbours counts as a link to a home.
const HOPS_MAX: u8 = 4;

/// For each of a question's writes, the cells that have it on their disks.
pub(crate) type Holders = Vec<BTreeSet<CellId>>;

/// The linked members of these writes' ranges: the homes, or else the field cells.
fn linked_members<'a>(view: &'a View, writes: &[(Stretch, Dot)], are_homes: bool) -> BTreeSet<&'a CellId> {
    let ranges = view.map.iter().flat_map(|map| writes.iter().map(|(stretch, _)| map.range_at(stretch.start)));
    let members = ranges.flat_map(|range| range.members()).filter(|member| member.home == are_homes);
    members.map(|member| &member.cell).filter(|cell| view.linked.contains(*cell)).collect()
}

impl FarQuestion {
    fn for_neighbors(mut self, view: &View) -> Vec<Job> {
        let mut neighbors = linked_members(view, &self.writes, false);
        neighbors.retain(|cell| self.hops < HOPS_MAX && !self.asked.contains(cell));
        self.asked.extend(neighbors.iter().copied().cloned());
        self.hops = self.hops.saturating_add(1);
        let args = vec![WORD.into(), postcard::to_stdvec(&self).expect("a question is plain data").into()];
        neighbors.into_iter().map(|cell| Job::ask(Work::Change(args.clone()), cell.clone())).collect()
    }
}

/// The questions of a field cell, if it has no link to a home of some of these writes.
pub(super) fn questions(writes: Vec<(Stretch, Dot)>, view: &View) -> Vec<Job> {
    let is_far = |write: &(Stretch, Dot)| linked_members(view, &[*write], true).is_empty();
    match writes.iter().any(is_far) {
        true => FarQuestion { writes, asked: vec![view.cell.clone()], hops: 0 }.for_neighbors(view),
        false => Vec::new(),
    }
}

/// A neighbour's answer to one of those. One that has failed names nobody.
pub(super) fn holders_in(outcome: Outcome) -> Holders {
    let reply = outcome.into_reply().ok().and_then(|reply| parse_reply(&reply).ok()?);
    let Some((Reply::Bulk(holders), _)) = reply else { return Holders::new() };
    decode_metered(&holders).unwrap_or_default()
}

/// Whether a neighbour asks that with these arguments.
pub(crate) fn is_asked(args: &[Blob]) -> bool {
    args.first().is_some_and(|word| **word == *WORD)
}

/// Passes it on, and answers with what comes back. A cell at its daily quota spends nothing on it.
pub(crate) fn pass_on(args: &[Blob], service: &Arc<Service>, now: Duration) -> Result<Pending<Reply>, Failure> {
    let question = args.get(1).and_then(|bytes| decode_metered::<FarQuestion>(bytes));
    let question = question.ok_or("ERR the question about homes cannot be read".to_owned())?;
    let (view, mut all) = (service.executor.view.load(), vec![BTreeSet::new(); question.writes.len()]);
    let homes = linked_members(&view, &question.writes, true).into_iter().filter(|_| !view.is_at_quota);
    let mut jobs = homes.map(|home| Job::ask(Work::Holdings(question.writes.clone()), home.clone())).collect_vec();
    let home_count = jobs.len();
    if question.writes.iter().any(|write| linked_members(&view, &[*write], true).is_empty()) {
        jobs.extend(question.for_neighbors(&view));
    }
    let (mut open_count, errand) = (jobs.len(), Errand::start(service, jobs, now));
    Ok(Box::pin(poll_fn(move |context| {
        for (index, outcome) in errand.collect(context.waker()) {
            let holders = if index < home_count {
                let holdings: Vec<Holding> = outcome.into_value().unwrap_or_default();
                holdings.into_iter().map(|holding| holding.holders.into_iter().collect()).collect()
            } else {
                holders_in(outcome)
            };
            all.iter_mut().zip(holders).for_each(|(all, more)| all.extend(more));
            open_count -= 1;
        }
        match open_count {
            0 => Poll::Ready(Reply::bulk(postcard::to_stdvec(&all).expect("names are plain data"))),
            _ => Poll::Pending,
        }
    })))
}
