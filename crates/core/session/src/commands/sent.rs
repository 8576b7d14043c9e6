//! `MESH SENT` and `MESH UNSENT`: which keys have changes that no home is known to have. They ask no other cell.

use std::sync::Arc;

use cellmesh_crdt::{Dot, Knowledge, Position, Vector, overlap};
use cellmesh_map::{Map, Range, Status, Stretch};
use cellmesh_resp::Reply;
use serde_json::{Value, json};

use super::SYNTAX;
use super::changes::names_as_json;
use super::keyspace::{Walk, stretch_of_pattern};
use super::mesh::{check_readable, current_map};
use crate::Service;
use crate::connection::Session;
use crate::forward::Failure;

const DEFAULT_COUNT: usize = 1000;

pub(super) fn sent(session: &mut Session, keys: &[&[u8]]) -> Result<Reply, Reply> {
    keys.iter().try_for_each(|key| check_readable(session, key))?;
    let executor = &session.service.executor;
    if !executor.is_field() {
        return Ok(Reply::Array(vec![Reply::count(1); keys.len()]));
    }
    let judge = Judge::new(session)?;
    let answers: Vec<_> = keys.iter().map(|key| judge.is_sent(key)).collect::<Result<_, _>>()?;
    if answers.contains(&Some(true)) {
        session.replies.depend_on(executor.replica.save_homed());
    }
    Ok(Reply::Array(answers.into_iter().map(|it| it.map_or(Reply::Null, |it| Reply::count(it.into()))).collect()))
}

/// What a field cell goes by.
struct Judge<'a> {
    service: &'a Service,
    map: Arc<Map>,
    /// The writes that neighbours ran for its clients, in the ranges that still list them. This cell may lack those.
    at_neighbors: Knowledge,
}

impl<'a> Judge<'a> {
    fn new(session: &'a Session) -> Result<Self, Reply> {
        let (service, map, mut at_neighbors) = (&*session.service, current_map(session)?, Knowledge::default());
        let own = &service.executor.cell;
        let forwarded = service.executor.answered.forwarded(own).into_iter();
        for (writer, stretch, last) in forwarded.filter(|(it, ..)| map.cell(it).is_some_and(|it| !it.is_core())) {
            for range in map.ranges_in(stretch).filter(|it| it.member(&writer).and(it.member(own)).is_some()) {
                let part = overlap(&range.span(), &stretch.span());
                part.inspect(|part| at_neighbors.raise(part, &Vector::from_iter([last])));
            }
        }
        Ok(Self { at_neighbors: service.executor.replica.unhomed_beyond_own(&at_neighbors), service, map })
    }

    /// There is no answer for a key outside the cell's ranges.
    fn is_sent(&self, key: &[u8]) -> Result<Option<bool>, Failure> {
        let (executor, position) = (&self.service.executor, Position::of(key));
        let Some(member) = self.map.range_at(position).member(&executor.cell) else { return Ok(None) };
        // A change passes from a neighbour to this cell's replica, so that is asked last.
        let is_sent = !self.is_only_at_neighbor(position) && executor.ahead.is_sent(key)?;
        // A cell that is joining or leaving the key's range may not have the key at all.
        let is_held = member.status == Status::Active || executor.view.load().serves(position);
        Ok((!is_sent || is_held).then_some(is_sent))
    }

    /// Whether a neighbour may have run or shown a change of the key that neither this cell nor a home has.
    fn is_only_at_neighbor(&self, position: Position) -> bool {
        let (key, lost) = (Stretch::from(position..=position), &self.service.executor.view.load().lost_disks);
        let (mut changes, lacked) =
            (self.service.forwarder.shown_by_field_cells(key), self.at_neighbors.most(&key.span()));
        if !lacked.is_empty() {
            let [placed, anywhere] = self.service.forwarder.writes_at(position, &lacked);
            // Writes that were given up with their disk would keep the whole range at 0 for good.
            let is_given_up =
                |dot: &Dot| !lost.may_have_taken(dot.actor) && lost.iter().any(|(disk, _)| dot.actor.is_of(&disk.cell));
            changes.raise(&key.span(), &placed.join(&anywhere.dots().filter(|dot| !is_given_up(dot)).collect()));
        }
        !self.service.executor.replica.unhomed_beyond_own(&changes).is_empty()
    }

    /// Whether no key of a stretch is so. A walk cannot name those.
    fn has_all_of_neighbors(&self, stretch: Stretch) -> bool {
        let (executor, span) = (&self.service.executor, stretch.span());
        let held = self.map.ranges_in(stretch).filter(|it| it.member(&executor.cell).is_some()).map(Range::span);
        let shown = self.service.forwarder.shown_by_field_cells(stretch).over(&Vec::from_iter(held));
        self.at_neighbors.within(&span).is_empty() && executor.replica.unhomed_beyond_own(&shown).is_empty()
    }
}

pub(super) fn unsent(session: &mut Session, cursor: &[u8], options: &[&[u8]]) -> Result<Reply, Reply> {
    let Walk { from, count, filter, .. } = Walk::parse(cursor, options, DEFAULT_COUNT)?;
    filter.kind.is_none().then_some(()).ok_or(SYNTAX)?;
    let (executor, within) =
        (&session.service.executor, filter.pattern.as_deref().map_or(Stretch::RING, stretch_of_pattern));
    let (mut keys, mut next, mut is_complete) = (Vec::new(), None, true);
    if executor.is_field() && from <= within.end {
        let (judge, count) = (Judge::new(session)?, count.min(session.service.config.scan_page_keys_max));
        is_complete = judge.has_all_of_neighbors(within);
        let page =
            executor.ahead.unsent_candidates(from.max(within.start)..=within.end, count).map_err(Failure::from)?;
        let matches = |key: &[u8]| filter.pattern.as_ref().is_none_or(|it| cellmesh_types::glob_matches(it, key));
        for (_, key) in page.keys {
            if matches(&key) && check_readable(session, &key).is_ok() && judge.is_sent(&key)? == Some(false) {
                keys.push(key);
            }
        }
        next = page.next;
        is_complete &= !executor.replica.has_forgotten_unsent(&within.span());
        session.replies.depend_on(executor.replica.save_homed());
    }
    let (keys, binary_keys) = names_as_json(&keys);
    let cursor = next.unwrap_or_default().0.to_string();
    let page: Value = json!({"cursor": cursor, "keys": keys, "binary_keys": binary_keys, "complete": is_complete});
    Ok(Reply::bulk(page.to_string()))
}
