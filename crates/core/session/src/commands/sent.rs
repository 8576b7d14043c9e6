//! `MESH SENT` and `MESH UNSENT`: which keys have changes that no home is known to have. They ask no other cell.

use cellmesh_crdt::{Border, Position};
use cellmesh_map::{Map, Status, Stretch};
use cellmesh_resp::Reply;
use serde_json::{Value, json};

use super::SYNTAX;
use super::changes::names_as_json;
use super::keyspace::{Walk, stretch_of_pattern};
use super::mesh::{check_readable, current_map};
use crate::connection::Session;
use crate::forward::Failure;
use crate::work::Executor;

const DEFAULT_COUNT: usize = 1000;

pub(super) fn sent(session: &mut Session, keys: &[&[u8]]) -> Result<Reply, Reply> {
    keys.iter().try_for_each(|key| check_readable(session, key))?;
    let executor = &session.service.executor;
    if !executor.is_field() {
        return Ok(Reply::Array(vec![Reply::count(1); keys.len()]));
    }
    let map = current_map(session)?;
    let answers: Vec<_> = keys.iter().map(|key| judge(executor, &map, key)).collect::<Result<_, _>>()?;
    if answers.contains(&Some(true)) {
        session.replies.depend_on(executor.replica.save_homed());
    }
    Ok(Reply::Array(answers.into_iter().map(|it| it.map_or(Reply::Null, |it| Reply::count(it.into()))).collect()))
}

/// There is no answer for a key outside a field cell's ranges.
fn judge(executor: &Executor, map: &Map, key: &[u8]) -> Result<Option<bool>, Failure> {
    let Some(member) = map.range_at(Position::of(key)).member(&executor.cell) else { return Ok(None) };
    // The cell forwards the keys of a range that it is joining or leaving, so it can tell only of what it has itself.
    let is_served = member.status == Status::Active || executor.view.load().serves(Position::of(key));
    Ok(Some(executor.ahead.is_sent(key)?).filter(|is_sent| !is_sent || is_served))
}

pub(super) fn unsent(session: &mut Session, cursor: &[u8], options: &[&[u8]]) -> Result<Reply, Reply> {
    let Walk { from, count, filter, .. } = Walk::parse(cursor, options, DEFAULT_COUNT)?;
    filter.kind.is_none().then_some(()).ok_or(SYNTAX)?;
    let (executor, within) =
        (&session.service.executor, filter.pattern.as_deref().map_or(Stretch::RING, stretch_of_pattern));
    let (mut keys, mut next, mut is_complete) = (Vec::new(), None, true);
    if executor.is_field() && from <= within.end {
        let (map, count) = (current_map(session)?, count.min(session.service.config.scan_page_keys_max));
        let page =
            executor.ahead.unsent_candidates(from.max(within.start)..=within.end, count).map_err(Failure::from)?;
        let matches = |key: &[u8]| filter.pattern.as_ref().is_none_or(|it| cellmesh_types::glob_matches(it, key));
        for (_, key) in page.keys {
            if matches(&key) && check_readable(session, &key).is_ok() && judge(executor, &map, &key)? == Some(false) {
                keys.push(key);
            }
        }
        next = page.next;
        is_complete = !executor.replica.has_forgotten_unsent(&Border::around(within.start..=within.end));
        session.replies.depend_on(executor.replica.save_homed());
    }
    let (keys, binary_keys) = names_as_json(&keys);
    let cursor = next.unwrap_or_default().0.to_string();
    let page: Value = json!({"cursor": cursor, "keys": keys, "binary_keys": binary_keys, "complete": is_complete});
    Ok(Reply::bulk(page.to_string()))
}
