//! A home's reads that wait for a fetch, and the requests that must stay behind them.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::Freshness;
use cellmesh_crdt::{Blob, Border, Now, Position};

use super::wire::Ask;
use crate::work::{Executor, Work};

/// Requests that one link may have waiting. Beyond that, it runs none until some have ended.
const DEFERRED_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Deferral {
    /// In order.
    asks: Vec<Ask<'static>>,
    keys: BTreeSet<Blob>,
    /// When each of them began to wait, by its number.
    since: BTreeMap<u64, Duration>,
}

/// What a request has found of its keys.
pub(super) enum Lookahead {
    /// The cell reads nothing ahead.
    Idle,
    /// A cell that has given up a range hears no more of its backlog, so a read there would wait for its whole limit.
    /// The peer would hold back all its other requests for the range meanwhile.
    NotServed,
    Ready(Vec<Blob>, Freshness),
}

impl Deferral {
    pub fn is_full(&self) -> bool {
        self.asks.len() >= DEFERRED_MAX
    }

    /// Hands the requests back, to be looked at again.
    pub fn take(&mut self) -> Vec<Ask<'static>> {
        self.keys.clear();
        if self.asks.is_empty() {
            self.since.clear();
        }
        std::mem::take(&mut self.asks)
    }

    pub fn asks_mut(&mut self) -> impl Iterator<Item = &mut Ask<'static>> {
        self.asks.iter_mut()
    }

    /// Keeps a request for which [`Self::poll`] was pending.
    pub fn push(&mut self, ask: Ask<'static>) {
        self.asks.push(ask);
    }

    /// A read that waits for a fetch lets requests for other keys pass it. A question about a token passes nothing,
    /// or it could be told that a write which is only waiting never came.
    #[inline]
    pub fn poll(&mut self, ask: &Ask, executor: &Executor, waker: &Waker, now: Now) -> Poll<Lookahead> {
        let is_idle = !executor.ahead.is_active() && self.asks.is_empty();
        let (Ask::Run { number, waited_ms, work, .. }, false) = (ask, is_idle) else {
            return Poll::Ready(Lookahead::Idle);
        };
        let waited = Duration::from_millis((*waited_ms).into());
        let since = self.since.remove(number).unwrap_or(now.uptime.saturating_sub(waited));
        let (keys, view) = (work.keys(), executor.view.load());
        let serves = keys.iter().all(|key| view.served.contains(&Border::before(Position::of(key))));
        let freshness = serves.then(|| work.reads().poll(executor, since, waker, now));
        let is_behind = keys.iter().any(|key| self.keys.contains(key))
            || (matches!(**work, Work::Scan(_) | Work::Recall { .. }) && !self.asks.is_empty());
        match freshness {
            None if !is_behind => Poll::Ready(Lookahead::NotServed),
            Some(Poll::Ready(freshness)) if !is_behind => Poll::Ready(Lookahead::Ready(keys, freshness)),
            _ => {
                self.since.insert(*number, since);
                self.keys.extend(keys);
                Poll::Pending
            }
        }
    }
}
