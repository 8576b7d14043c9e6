//! Whether this replica can run another cell's request now: it must have what the session needs, and what a read does.

use std::mem::take;
use std::task::{Poll, Waker};

use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Span, Vector};
use cellmesh_forward::{Asked, Inbox, Run, Work as _, is_one_key};
use cellmesh_map::Stretch;
use smallvec::SmallVec;

use crate::connection::{ReadMode, Reads};
use crate::leaders::WITH_A_LOST_LEADER;
use crate::work::{Executor, Stop, Work};

/// What a request has found of its keys.
pub(super) enum Readiness {
    /// It may show these keys from ahead of a backlog.
    Ready(Vec<Blob>),
    /// It waits for a fetch or for another request, and will be woken.
    Waits,
    /// It waits for sync to bring what its session has seen, or a cause.
    Lacks,
    Never(Stop),
}

/// Where the request's keys lie, for holding back those behind it.
pub(super) fn positions(work: &Work) -> Vec<Position> {
    work.keys().iter().map(|key| Position::of(key)).chain(work.scanned().iter().map(|stretch| stretch.start)).collect()
}

/// What becomes of a cluster client's request whose keys have writes that this home has only had notice of.
fn check_missing(work: &Work, found: &[Blob], executor: &Executor) -> Option<Readiness> {
    let (view, is_of_tag) = (executor.view.load(), work.has_program());
    let positions = work.keys().into_iter().chain(found.iter().cloned()).map(|key| Position::of(&key));
    let served = positions.filter(|at| view.serves(*at) && work.reads().mode != ReadMode::Local);
    let spans = served.map(|at| Border::around(if is_of_tag { at.tag_range() } else { at..=at }));
    let is_in_reach = spans.filter_map(|span| executor.missing_in(&span)).map(|(_, is_in_reach)| is_in_reach).min()?;
    Some(if is_in_reach { Readiness::Lacks } else { Readiness::Never(WITH_A_LOST_LEADER.to_owned().into()) })
}

/// The keys that its programs have `found` count as if it had named them.
#[inline]
pub(super) fn check(
    (asked, run, found): (&Asked<Work>, &Run<Work>, &[Blob]),
    (peer, reader): (&CellId, u64),
    inbox: &Inbox<Work>,
    executor: &Executor,
    waker: &Waker,
    now: Now,
) -> Readiness {
    if run.is_led
        && *peer != executor.cell
        && executor.missing.has_any()
        && let Some(readiness) = check_missing(&run.work, found, executor)
    {
        return readiness;
    }
    let need = inbox.need(asked.stream).filter(|_| !run.is_free);
    let reads = || {
        let mut reads = run.work.reads();
        reads.keys.extend_from_slice(found);
        reads
    };
    let need = need.filter(|_| !run.is_spared || run.work.is_walk() || !reads().keys.is_empty());
    if need.is_none()
        && asked.causes.is_empty()
        && found.is_empty()
        && !inbox.holds_any()
        && !executor.ahead.is_active()
        && !run.work.is_strict()
    {
        return Readiness::Ready(Vec::new());
    }
    let mut keys = run.work.keys();
    keys.extend_from_slice(found);
    let positions = SmallVec::<[_; 2]>::from_iter(keys.iter().map(|key| Position::of(key)));
    let scanned = Vec::from_iter(run.work.scanned().iter().map(|stretch| executor.table.load().clip(*stretch)));
    // A cell that has given up a range hears no more of it, and the request would wait in vain.
    let view = executor.view.load();
    if !positions
        .iter()
        .copied()
        .chain(scanned.iter().map(|stretch| stretch.start))
        .all(|position| view.serves(position))
    {
        return Readiness::Never(Stop::NotServed);
    }
    // Its keys need not be parsed a second time.
    let reads =
        if let Work::Read(_, mode) = &run.work { Reads { keys: take(&mut keys), mode: *mode } } else { reads() };
    let freshness = reads.poll(executor, (reader, asked.arrived_at), waker, now);
    let keys = if matches!(run.work, Work::Read(..)) { reads.keys } else { keys };
    let is_strict =
        matches!(&run.work, Work::Scan(it) if it.is_strict) || matches!(&run.work, Work::Search(it) if it.is_strict);
    let is_backlog = |dot: Dot| run.is_spared && !is_strict && dot.actor.is_of(peer);
    let lacks_key = |key: &[u8], need: &Knowledge| !executor.poll_cover(key, need, reader, waker, now);
    // A listing does not wait for a backlog, so not for keys that were read ahead of one, nor for the asking cell's own.
    let lacks_in = |stretch: &Stretch, need: &Knowledge| {
        let (known, need) = (executor.replica.latest(&stretch.span()).0, need.within(&stretch.span()));
        let matters = |(span, has, needs): &(Span, &Vector, &Vector)| match &span.start {
            // A query shows values, though, and none may be older than its session has read.
            Border::At { key, .. } if is_one_key(span) => matches!(run.work, Work::Search(_)) && lacks_key(key, &need),
            _ => !needs.beyond(has).all(is_backlog),
        };
        known.gains(&need).filter(matters).count() > 0
    };
    let lacks = |need: &Knowledge| {
        scanned.iter().any(|stretch| lacks_in(stretch, need))
            || keys.iter().filter(|key| lacks_key(key, need)).count() > 0
    };
    let causes = executor.awaited_of(&asked.causes, now.uptime.saturating_sub(asked.arrived_at));
    let named = &positions[..keys.len() - found.len()];
    let lacks_found =
        !found.is_empty() && run.work.follows_causes() && !executor.poll_found((named, found), reader, waker, now);
    match freshness {
        _ if need.is_some_and(lacks) || lacks_found || (!causes.is_empty() && lacks(&causes)) => Readiness::Lacks,
        Poll::Ready(freshness) if !inbox.is_behind_held(run, &positions) => match Work::admit(freshness) {
            Ok(()) => Readiness::Ready(keys),
            Err(reason) => Readiness::Never(reason.into()),
        },
        _ => Readiness::Waits,
    }
}
