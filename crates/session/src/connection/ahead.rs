//! Reads of keys that a backlog may hold something newer for: `MESH READS`.

use std::sync::atomic::Ordering;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_resp::{Reply, RequestParser};
use cellmesh_sync::Freshness;
use cellmesh_types::Command;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Next, Session};
use crate::Service;
use crate::work::Work;

/// What a session's reads do when a backlog may hold a newer value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadMode {
    #[default]
    Merged,
    Local,
    Strict,
}

impl ReadMode {
    /// The work for a command's request, for a replica that may have to fetch first.
    pub(super) fn work(self, command: &Command, request: Blob) -> Work {
        if command.is_write || self == Self::Local { Work::Command(request) } else { Work::Read(request, self) }
    }

    /// Counts a read that is about to be stale, or returns the error that stands in for it.
    pub fn answer_stale(self, service: &Service) -> Result<(), &'static str> {
        match self {
            Self::Merged => _ = service.counts.stale_reads.fetch_add(1, Ordering::Relaxed),
            Self::Local => (),
            Self::Strict => {
                return Err("TRYAGAIN a backlog may hold a newer value, and its link cannot bring it in time");
            }
        }
        Ok(())
    }
}

/// The keys that some work reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reads {
    pub keys: Vec<Blob>,
    pub mode: ReadMode,
    /// Whether they share a transaction with a write, which must never wait on a link.
    pub is_beside_write: bool,
}

impl Reads {
    pub fn names(&self) -> Vec<&[u8]> {
        self.keys.iter().map(Blob::as_ref).collect()
    }

    /// Fetches the keys where a backlog may hold something newer.
    pub fn poll(&self, service: &Service, waker: &Waker, now: Now) -> Poll<Freshness> {
        if self.mode == ReadMode::Local {
            return Poll::Ready(Freshness::Current);
        }
        match service.executor.ahead.poll_current(&self.names(), waker, now) {
            Poll::Pending if self.is_beside_write => Poll::Ready(Freshness::Stale),
            poll => poll,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Ahead {
    pub mode: ReadMode,
    /// Whether the session may have been shown a fetched key, so that its `LOCAL` reads must show those too.
    pub is_seen: bool,
    /// The connection's waker, kept only while the cell reads ahead.
    pub waker: Option<Waker>,
    /// Whether the last command waits for a fetch.
    pub is_waiting: bool,
    /// Since when it has waited. Each of its keys has a limit too, but they may go out of date in turn.
    waits_since: Option<Duration>,
    /// How many bytes of input, from the next command on, have had their fetches started.
    pub fetched_bytes: usize,
}

impl Session {
    /// Says what becomes of a read of these keys, unless it can run now.
    #[inline]
    pub fn read_ahead(&mut self, keys: &[&[u8]], is_beside_write: bool, now: Now) -> Option<Next> {
        self.ahead.is_seen |= self.ahead.mode != ReadMode::Local;
        let since = self.ahead.waits_since.take().unwrap_or(now.uptime);
        self.ahead.waker.as_ref()?;
        match self.fetch(keys, now) {
            Poll::Ready(Freshness::Current) => None,
            Poll::Pending if !is_beside_write && now.uptime < since + self.service.executor.ahead.wait_max() => {
                (self.ahead.is_waiting, self.ahead.waits_since) = (true, Some(since));
                Some(Next::Later)
            }
            _ => self.ahead.mode.answer_stale(&self.service).err().map(|error| Reply::error(error).into()),
        }
    }

    fn fetch(&self, keys: &[&[u8]], now: Now) -> Poll<Freshness> {
        let Some(waker) = self.ahead.waker.as_ref().filter(|_| self.ahead.mode != ReadMode::Local) else {
            return Poll::Ready(Freshness::Current);
        };
        let held = keys.iter().copied().filter(|key| self.table.is_local(Position::of(key))).collect_vec();
        self.service.executor.ahead.poll_current(&held, waker, now)
    }

    /// Starts the fetches of the reads in a pipeline whose first command waits, so that they share its round trip.
    pub(super) fn fetch_for_pipeline(&mut self, input: &[u8], now: Now) {
        let mut parser = RequestParser::new(self.request_limits());
        while let Some(Ok(Some(request))) = input.get(self.ahead.fetched_bytes..).map(|rest| parser.parse(rest)) {
            self.ahead.fetched_bytes += request.length;
            let read = request.args.first().and_then(|name| Command::find(name)).filter(|command| !command.is_write);
            if let Some(Ok(keys)) = read.map(|command| self.admit(command, &request.args)) {
                let _ = self.fetch(&keys, now);
            }
        }
    }
}
