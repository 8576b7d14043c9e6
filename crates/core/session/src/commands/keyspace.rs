//! Commands over all keys of the cluster. They walk the ring range by range, and a cursor names a position on it.

mod backlog;
mod walk;

pub(super) use backlog::{Demand, wait_for_backlog};
use cellmesh_crdt::{Blob, Now, Position, hash_tag};
use cellmesh_map::Stretch;
use cellmesh_resp::Reply;
use cellmesh_types::check_pattern;
pub(super) use walk::Walk;

use super::{SYNTAX, error, integer, keyword};
use crate::connection::{Next, Session};
use crate::leaders::scans;
use crate::work::{CURSOR_STEP, Filter, Purpose};

const DEFAULT_COUNT: usize = 10;

impl Walk {
    /// Reads `cursor [MATCH pattern] [COUNT count] [TYPE type]`.
    pub fn parse(cursor: &[u8], options: &[&[u8]], default_count: usize) -> Result<Self, Reply> {
        let from = str::from_utf8(cursor).ok().and_then(|text| text.parse().ok()).ok_or(error("ERR invalid cursor"))?;
        let mut walk =
            Self { from: Position(from), count: default_count, ..Self::everything(Filter::default(), Purpose::List) };
        for option in options.chunks(2) {
            match (&*keyword(option[0]), option.get(1).copied()) {
                ("match", Some(pattern)) => walk.filter.pattern = Some(pattern_of(pattern)?),
                ("type", Some(kind)) => walk.filter.kind = Some(kind.into()),
                ("count", Some(count)) => {
                    walk.count = usize::try_from(integer(count)?).ok().filter(|count| *count > 0).ok_or(SYNTAX)?;
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(walk)
    }
}

pub(super) fn pattern_of(argument: &[u8]) -> Result<Blob, Reply> {
    check_pattern(argument).map(Blob::from).map_err(Reply::error)
}

/// Where the keys that match can lie. A pattern that spells out a hash tag needs only that tag's range, so a dark cell
/// can list what it holds.
pub fn stretch_of_pattern(pattern: &[u8]) -> Stretch {
    let literal_length = pattern.iter().take_while(|byte| !b"*?[\\".contains(byte)).count();
    hash_tag(&pattern[..literal_length]).map_or(Stretch::RING, |tag| Position::of_tag(tag).into())
}

fn list(keys: Vec<Blob>) -> Reply {
    Reply::Array(keys.into_iter().map(Reply::Bulk).collect())
}

pub(super) fn scan(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    scan_page(session, args[0], &args[1..], false)
}

pub(super) fn scan_page(
    session: &Session,
    cursor: &[u8],
    options: &[&[u8]],
    is_held_only: bool,
) -> Result<Next, Reply> {
    let walk = Walk::parse(cursor, options, DEFAULT_COUNT)?;
    // A cursor that no page gave starts the scan again, which misses no key.
    let walk = Walk { from: Position(walk.from.0.checked_mul(CURSOR_STEP).unwrap_or(0)), is_held_only, ..walk };
    let is_shared = !is_held_only && session.is_on_cluster_port();
    // As in Redis, the right to `SCAN` is the right to all keys' names.
    let (mode, reader) = (session.mode_of_walks(), session.user.clone().filter(|_| is_held_only));
    Ok(session.task(async move |port| {
        let is_first = walk.from == Position(0);
        let share = if is_shared { scans::share_out(&port, is_first).await } else { None };
        let mut page =
            Walk { is_led: share.is_some(), within: share.unwrap_or(walk.within), ..walk }.run(&port, mode).await?;
        is_shared.then(|| port.service.executor.scans.note_page(is_first, page.next.is_none()));
        page.keys.retain(|key| reader.as_ref().is_none_or(|user| user.may_read(key)));
        Ok(Reply::Array(vec![
            Reply::bulk((page.next.unwrap_or_default().0 / CURSOR_STEP).to_string()),
            list(page.keys),
        ])
        .into())
    }))
}

pub(super) fn keys(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let walk = Walk::everything(Filter { pattern: Some(pattern_of(args[0])?), ..Filter::default() }, Purpose::List)
        .of(session);
    let mode = session.mode_of_walks();
    Ok(session.task(async move |port| Ok(list(walk.run(&port, mode).await?.keys).into())))
}

pub(super) fn size(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let walk = Walk::everything(Filter::default(), Purpose::Count).of(session);
    let mode = session.mode_of_walks();
    Ok(session.task(async move |port| Ok(Reply::count(walk.run(&port, mode).await?.wanted_count).into())))
}

pub(super) fn random_key(session: &mut Session, _: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let random = Position::of(&(now.uptime.as_nanos() ^ u128::from(session.id)).to_le_bytes());
    let walk_from = |from| Walk { from, count: 0, ..Walk::everything(Filter::default(), Purpose::List) }.of(session);
    let (walks, mode) = ([random, Position(0)].map(walk_from), session.mode_of_walks());
    Ok(session.task(async move |port| {
        for mut walk in walks {
            loop {
                let mut page = walk.run(&port, mode).await?;
                match (page.keys.pop(), page.next) {
                    (Some(key), _) => return Ok(Reply::Bulk(key).into()),
                    (None, Some(next)) => walk.from = next,
                    (None, None) => break,
                }
            }
        }
        Ok(Reply::Null.into())
    }))
}
