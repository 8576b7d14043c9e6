//! Answers the [calls](super::calls) of a core cell that checks an [order](super::orders).
//!
//! A cell that is about to be retired *stands down*: it neither serves nor takes frames, so what it knows stands still.
//! That is on its disk before it gives its proof, so a restart does not end it.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, RING, Spans, without};
use cellmesh_map::{Map, Range};
use cellmesh_replica::{Lsn, Note, Replica};
use itertools::Itertools;

use super::calls::{Call, Calls, Purpose};
use super::orders::SURVEY_TIME;
use crate::catch_up::CatchUp;
use crate::handover::merge_fetched;
use crate::local::Local;
use crate::lost_values::LostValues;
use crate::notebook::{self, NotebookError};

const NOTE: &str = "mesh/stood-down";

/// A stolen neighbour could make up any number.
const REQUESTS_MAX: usize = 64;

pub(crate) struct Answering {
    /// The requests to stand down, by the number of their calls.
    requests: BTreeMap<u64, Request>,
    /// Those that the log has, and the record that says so.
    logged: (BTreeMap<u64, Spans>, Lsn),
    /// The calls whose answers wait for that record to be synced.
    waiting: Vec<Call>,
}

struct Request {
    /// By then its caller has had the voters' answer, or has told the operator that it cannot know.
    /// The time starts anew after a restart.
    ends_at: Option<Duration>,
    /// There are none once it is withdrawn, whichever way a late call comes.
    spans: Option<Spans>,
}

impl Answering {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let logged: BTreeMap<u64, Spans> = notebook::read(replica, NOTE)?.unwrap_or_default();
        let requests = logged.iter().map(|(number, it)| (*number, Request { ends_at: None, spans: Some(it.clone()) }));
        Ok(Self { requests: requests.collect(), logged: (logged, Lsn::default()), waiting: Vec::new() })
    }

    /// Decides where the cell stands down. One that has heard of its retirement has nothing left to prove.
    pub fn stand_down(&mut self, calls: &Calls, is_retired: bool, local: &mut Local) {
        match local.own_map().filter(|_| !is_retired) {
            Some(map) => self.take_requests(calls, &map),
            None => self.requests.clear(),
        }
        let ends_at = local.now.uptime + SURVEY_TIME + local.config.proposal_timeout;
        self.requests.retain(|_, request| !local.has_passed(*request.ends_at.get_or_insert(ends_at)));
        let standing = self.requests.iter().filter_map(|(number, request)| Some((*number, request.spans.clone()?)));
        let standing = BTreeMap::from_iter(standing);
        local.stood_down = standing.values().flat_map(Spans::iter).cloned().collect();
        // A cell with a full disk can be retired too. No two of these records wait for the disk at once.
        if standing != self.logged.0
            && self.is_synced(local)
            && let Ok(lsn) = local.replica.put_notes_in_reserve(vec![note_of(&standing)])
        {
            self.logged = (standing, lsn);
        }
    }

    fn take_requests(&mut self, calls: &Calls, map: &Map) {
        for call in calls.heard.iter().filter(|call| matches!(call.purpose, Purpose::StandDown | Purpose::Resume)) {
            if self.requests.len() < REQUESTS_MAX || self.requests.contains_key(&call.number) {
                let request =
                    self.requests.entry(call.number).or_insert(Request { ends_at: None, spans: Some(Spans::new()) });
                let spans = request.spans.take().filter(|_| call.purpose == Purpose::StandDown);
                request.spans = spans.map(|spans| &spans | &authority_of(call, map));
            }
        }
    }

    /// If the note is not, this has the mesh look again soon.
    fn is_synced(&self, local: &mut Local) -> bool {
        let is_synced = local.replica.synced() >= self.logged.1;
        if !is_synced {
            local.wake_by(local.now.uptime + local.config.retry_pause / 4);
        }
        is_synced
    }

    /// The replica must have stopped serving and accepting by now, where the cell stands down. Callers ask again.
    pub fn answer(&mut self, calls: &mut Calls, catch_up: &CatchUp, lost_values: &LostValues, local: &mut Local) {
        let heard = [&mut self.waiting, &mut calls.heard].map(std::mem::take).concat();
        let Some(map) = local.own_map() else { return };
        for call in heard {
            let known = match &call.purpose {
                Purpose::Tell => Some(all_known(local)),
                Purpose::StandDown if !self.is_synced(local) => {
                    self.waiting.extend((self.waiting.len() < REQUESTS_MAX).then_some(call));
                    continue;
                }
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
        let is_shut = self.logged.0.get(&number) == Some(shut) && without(&kept, shut).is_empty();
        if !is_shut || !map.ranges_over(&kept).all(|range| merge_fetched(range, local)) {
            return None;
        }
        Some(all_known(local))
    }
}

fn note_of(requests: &BTreeMap<u64, Spans>) -> Note {
    Note { name: NOTE.into(), value: (!requests.is_empty()).then(|| notebook::encode(requests).into()) }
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
