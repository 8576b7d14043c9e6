//! Answers the [calls](super::calls) of a core cell that checks an [order](super::orders).
//!
//! A cell that is about to be retired *stands down*: it neither serves nor takes frames, so what it knows stands still.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, RING, Spans, without};
use cellmesh_map::{Map, Range};
use itertools::Itertools;

use super::calls::{Call, Calls, Purpose};
use super::orders::SURVEY_TIME;
use crate::catch_up::CatchUp;
use crate::handover::merge_fetched;
use crate::local::Local;
use crate::lost_values::LostValues;

/// A stolen neighbour could make up any number.
const REQUESTS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Answering {
    /// The requests to stand down, by the number of their calls.
    requests: BTreeMap<u64, Request>,
}

struct Request {
    /// By then its caller has had the voters' answer, or has told the operator that it cannot know.
    ends_at: Duration,
    /// There are none once it is withdrawn, whichever way a late call comes.
    spans: Option<Spans>,
}

impl Answering {
    /// Decides where the cell stands down. One that has heard of its retirement has nothing left to prove.
    pub fn stand_down(&mut self, calls: &Calls, is_retired: bool, local: &mut Local) {
        let Some(map) = local.own_map().filter(|_| !is_retired) else {
            self.requests.clear();
            return local.stood_down.clear();
        };
        let ends_at = local.now.uptime + SURVEY_TIME + local.config.proposal_timeout;
        for call in calls.heard.iter().filter(|call| matches!(call.purpose, Purpose::StandDown | Purpose::Resume)) {
            if self.requests.len() < REQUESTS_MAX || self.requests.contains_key(&call.number) {
                let request =
                    self.requests.entry(call.number).or_insert(Request { ends_at, spans: Some(Spans::new()) });
                let spans = request.spans.take().filter(|_| call.purpose == Purpose::StandDown);
                request.spans = spans.map(|spans| &spans | &authority_of(call, &map));
            }
        }
        self.requests.retain(|_, request| !local.has_passed(request.ends_at));
        local.stood_down = self.requests.values().flat_map(|it| &it.spans).flat_map(Spans::iter).cloned().collect();
    }

    /// The replica must have stopped serving and accepting by now, where the cell stands down. Callers ask again.
    pub fn answer(&self, calls: &mut Calls, catch_up: &CatchUp, lost_values: &LostValues, local: &mut Local) {
        let heard = std::mem::take(&mut calls.heard);
        let Some(map) = local.own_map() else { return };
        for call in heard {
            let known = match &call.purpose {
                Purpose::Tell => Some(all_known(local)),
                Purpose::StandDown => self.last_knowledge(call.number, &map, local),
                Purpose::Resume => None,
                Purpose::Witness(cell, spans) => Some(witnessed(cell, spans, &map, catch_up, lost_values, local)),
            };
            calls.unsent_answers.extend(known.map(|known| (call, known)));
        }
    }

    /// All that the cell has, once this request keeps it from getting more.
    fn last_knowledge(&self, number: u64, map: &Map, local: &mut Local) -> Option<Knowledge> {
        let (shut, kept) = (self.requests.get(&number)?.spans.as_ref()?, local.notebook.state.kept.clone());
        if !without(&kept, shut).is_empty() || !map.ranges_over(&kept).all(|range| merge_fetched(range, local)) {
            return None;
        }
        Some(all_known(local))
    }
}

/// With the writes that are confirmed and not yet published.
fn all_known(local: &Local) -> Knowledge {
    let mut known = Knowledge::default();
    local.notebook.state.kept.iter().for_each(|span| known.join(&local.replica.latest(span).0));
    known
}

/// A neighbour may be stolen, so its word shuts only the ranges that it could overwrite anyway.
fn authority_of(call: &Call, map: &Map) -> Spans {
    match call.way.last().filter(|peer| map.cell(peer).is_none_or(|peer| !peer.is_core())) {
        Some(neighbor) => map.ranges_of(neighbor).map(|(range, _)| range.span()).collect(),
        None => Spans::from_iter([RING.clone()]),
    }
}

/// What this disk has in the ranges that it has caught up with as a home, and in which that cell has no payload that it lacks.
fn witnessed(
    cell: &CellId,
    spans: &Spans,
    map: &Map,
    catch_up: &CatchUp,
    lost_values: &LostValues,
    local: &Local,
) -> Knowledge {
    let is_sound = |range: &&Range| {
        range.active_homes().contains(local.name())
            && catch_up.may_serve(range, local)
            && lost_values.has_all_from(cell, range.stretch, map, local)
    };
    let sound = map.ranges_over(spans).filter(is_sound).map(Range::span).collect_vec();
    local.replica.published().knowledge.over(&sound)
}
