//! Commands over all keys of the cluster. They walk the ring range by range, and a cursor is a position on it.

use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Position, hash_tag};
use cellmesh_map::Stretch;
use cellmesh_mesh::View;
use cellmesh_resp::Reply;

use super::{SYNTAX, error, integer, keyword};
use crate::connection::{BEHIND_A_BACKLOG, Next, Port, ReadMode, Session};
use crate::forward::{Failure, Job};
use crate::work::{Filter, Page, Purpose, Scan, Work};

const DEFAULT_COUNT: usize = 10;

/// How often a step is tried while it waits for a backlog.
const RETRY: Duration = Duration::from_millis(20);

/// A walk from `from` on, until about `count` keys have been seen.
pub(super) struct Walk {
    pub from: Position,
    pub count: usize,
    pub filter: Filter,
    pub purpose: Purpose,
    /// Whether it passes over the ranges that this cell does not serve.
    pub is_held_only: bool,
}

impl Walk {
    fn everything(filter: Filter, purpose: Purpose) -> Self {
        Self { from: Position(0), count: usize::MAX, filter, purpose, is_held_only: false }
    }

    /// Reads `cursor [MATCH pattern] [COUNT count] [TYPE type]`.
    pub fn parse(cursor: &[u8], options: &[&[u8]], default_count: usize) -> Result<Self, Reply> {
        let from = str::from_utf8(cursor).ok().and_then(|text| text.parse().ok()).ok_or(error("ERR invalid cursor"))?;
        let mut walk =
            Self { from: Position(from), count: default_count, ..Self::everything(Filter::default(), Purpose::List) };
        for option in options.chunks(2) {
            match (&*keyword(option[0]), option.get(1).copied()) {
                ("match", Some(pattern)) => walk.filter.pattern = Some(pattern.into()),
                ("type", Some(kind)) => walk.filter.kind = Some(kind.into()),
                ("count", Some(count)) => {
                    walk.count = usize::try_from(integer(count)?).ok().filter(|count| *count > 0).ok_or(SYNTAX)?;
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(walk)
    }

    /// The pages joined into one, whose `next` is the cursor.
    pub async fn run(self, port: &Port, mode: ReadMode) -> Result<Page, Failure> {
        let bounds = self.filter.pattern.as_deref().map_or(Stretch::RING, stretch_of_pattern);
        let (mut all, mut bytes) = (Page { next: Some(self.from.max(bounds.start)), ..Page::default() }, 0);
        loop {
            if self.is_held_only {
                all.next = all.next.and_then(|next| first_served(&port.service.executor.view.load(), next));
            }
            all.next = all.next.filter(|next| bounds.contains(*next));
            let Some(start) = all.next.filter(|_| all.seen_count <= self.count) else { return Ok(all) };
            // One more than asked for, so that a page that holds all the rest also ends the scan.
            let count = (self.count - all.seen_count).saturating_add(1);
            let scan = Scan {
                stretch: Stretch { start, ..bounds },
                count,
                filter: self.filter.clone(),
                purpose: self.purpose,
                is_strict: mode == ReadMode::Strict,
            };
            let is_write = self.purpose == Purpose::Delete;
            let page: Page = match port.fetch(Job { is_write, ..Job::read(Work::Scan(Box::new(scan)), start) }).await {
                Err(_) if is_write && all.wanted_count > 0 => return Err(Failure::Uncertain),
                page => page?,
            };
            if page.is_put_off {
                if port.now().uptime + port.service.config.wait_max / 8 >= port.deadline() {
                    let is_part_done = is_write && all.wanted_count > 0;
                    return Err(if is_part_done { Failure::Uncertain } else { BEHIND_A_BACKLOG.to_owned().into() });
                }
                port.sleep(RETRY).await;
                continue;
            }
            port.renew_deadline();
            bytes += page.keys.iter().map(|key| key.len() + size_of::<Reply>()).sum::<usize>();
            if bytes > port.service.config.request.request_bytes_max {
                return Err("ERR too many keys for one reply; use SCAN".to_owned().into());
            }
            all.keys.extend(page.keys);
            (all.next, all.wanted_count) = (page.next, all.wanted_count + page.wanted_count);
            all.seen_count += page.seen_count;
        }
    }
}

/// Where the keys that match can lie. A pattern that spells out a hash tag needs only that tag's range, so a dark cell
/// can list what it holds.
pub(crate) fn stretch_of_pattern(pattern: &[u8]) -> Stretch {
    let literal_length = pattern.iter().take_while(|byte| !b"*?[\\".contains(byte)).count();
    hash_tag(&pattern[..literal_length]).map_or(Stretch::RING, |tag| Position::of_tag(tag).into())
}

fn first_served(view: &View, from: Position) -> Option<Position> {
    let served = view.served.overlapping(Stretch { start: from, ..Stretch::RING }.span()).next()?;
    Some(served.start.position()?.max(from))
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
    let walk = Walk { is_held_only, ..Walk::parse(cursor, options, DEFAULT_COUNT)? };
    let mode = session.ahead.mode;
    Ok(session.task(async move |port| {
        let page = walk.run(&port, mode).await?;
        Ok(Reply::Array(vec![Reply::bulk(page.next.unwrap_or_default().0.to_string()), list(page.keys)]).into())
    }))
}

pub(super) fn keys(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let walk = Walk::everything(Filter { pattern: Some(args[0].into()), ..Filter::default() }, Purpose::List);
    let mode = session.ahead.mode;
    Ok(session.task(async move |port| Ok(list(walk.run(&port, mode).await?.keys).into())))
}

pub(super) fn size(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let walk = Walk::everything(Filter::default(), Purpose::Count);
    let mode = session.ahead.mode;
    Ok(session.task(async move |port| Ok(Reply::count(walk.run(&port, mode).await?.wanted_count).into())))
}

pub(super) fn random_key(session: &mut Session, _: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let random = Position::of(&(now.uptime.as_nanos() ^ u128::from(session.id)).to_le_bytes());
    let mode = session.ahead.mode;
    Ok(session.task(async move |port| {
        for from in [random, Position(0)] {
            let walk = Walk { from, count: 0, ..Walk::everything(Filter::default(), Purpose::List) };
            if let Some(key) = walk.run(&port, mode).await?.keys.pop() {
                return Ok(Reply::Bulk(key).into());
            }
        }
        Ok(Reply::Null.into())
    }))
}

pub(super) fn flush(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if args.len() > 1 || args.iter().any(|mode| !["sync", "async"].contains(&&*keyword(mode))) {
        return Err(SYNTAX);
    }
    if !session.user.as_ref().is_some_and(|user| user.may_use_all_keys(true)) {
        return Err(error("NOPERM No permissions to access all keys"));
    }
    let walk = Walk::everything(Filter::default(), Purpose::Delete);
    Ok(session.task(async |port| walk.run(&port, ReadMode::Local).await.map(|_| Reply::OK.into())))
}
