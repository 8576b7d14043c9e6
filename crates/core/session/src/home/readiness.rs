//! Whether this replica can run another cell's request now: it must have what the session needs, and what a read does.

use std::task::{Poll, Waker};

use cellmesh_crdt::{Blob, CellId, Dot, Knowledge, Now, Position, Vector};
use cellmesh_forward::{Asked, Inbox, Run, Work as _, is_one_key};

use crate::work::{Executor, Stop, Work};

/// What a request has found of its keys.
pub(super) enum Readiness {
    /// It may show these keys from ahead of a backlog.
    Ready(Vec<Blob>),
    /// It waits for a fetch or for another request, and will be woken.
    Waits,
    /// It waits for sync to bring what its session has seen.
    Lacks,
    Never(Stop),
}

/// Where the request's keys lie, for holding back those behind it.
pub(super) fn positions(work: &Work) -> Vec<Position> {
    match work {
        Work::Scan(scan) => vec![scan.stretch.start],
        _ => work.keys().iter().map(|key| Position::of(key)).collect(),
    }
}

#[inline]
pub(super) fn check(
    (asked, run): (&Asked<Work>, &Run<Work>),
    (peer, reader): (&CellId, u64),
    inbox: &Inbox<Work>,
    executor: &Executor,
    waker: &Waker,
    now: Now,
) -> Readiness {
    let need = inbox.need(asked.stream).filter(|_| !run.is_free);
    let need = need.filter(|_| !run.is_spared || run.work.is_walk() || !run.work.reads().keys.is_empty());
    if need.is_none() && !inbox.holds_any() && !executor.ahead.is_active() && !run.work.is_strict() {
        return Readiness::Ready(Vec::new());
    }
    let keys = run.work.keys();
    let positions = Vec::from_iter(keys.iter().map(|key| Position::of(key)));
    let scanned = if let Work::Scan(scan) = &run.work { Some(executor.table.load().clip(scan.stretch)) } else { None };
    // A cell that has given up a range hears no more of it, and the request would wait in vain.
    let view = executor.view.load();
    if !positions.iter().copied().chain(scanned.map(|stretch| stretch.start)).all(|position| view.serves(position)) {
        return Readiness::Never(Stop::NotServed);
    }
    let freshness = run.work.reads().poll(executor, (reader, asked.arrived_at), waker, now);
    let lacks = |need: &Knowledge| match scanned {
        // A listing does not wait for a backlog, so not for keys that were read ahead of one, nor for the asking cell's own.
        Some(stretch) => {
            let (known, need) = (executor.replica.latest(&stretch.span()).0, need.within(&stretch.span()));
            let is_backlog = |dot: Dot| {
                run.is_spared && !matches!(&run.work, Work::Scan(scan) if scan.is_strict) && dot.actor.is_of(peer)
            };
            let matters =
                |(span, has, needs): (_, &Vector, &Vector)| !is_one_key(&span) && !needs.beyond(has).all(is_backlog);
            known.gains(&need).any(matters)
        }
        None => keys.iter().filter(|key| !executor.poll_cover(key, need, reader, waker, now)).count() > 0,
    };
    match freshness {
        _ if need.is_some_and(lacks) => Readiness::Lacks,
        Poll::Ready(freshness) if !inbox.is_behind_held(run, &positions) => match Work::admit(freshness) {
            Ok(()) => Readiness::Ready(keys),
            Err(reason) => Readiness::Never(reason.into()),
        },
        _ => Readiness::Waits,
    }
}
