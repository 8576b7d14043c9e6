//! Reads of keys that a backlog may hold something newer for: `MESH READS`.

use std::sync::atomic::Ordering;
use std::task::{Poll, Waker};

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_resp::{Reply, RequestParser};
use cellmesh_sync::Freshness;
use cellmesh_types::Command;
use itertools::Itertools;

use super::{Next, Session};
use crate::work::Work;

/// What a session's reads do when a backlog may hold a newer value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ReadMode {
    #[default]
    Merged,
    Local,
    Strict,
}

impl ReadMode {
    /// The work for a command's request, for a replica that may have to fetch first.
    pub(super) fn work(self, command: &Command, request: Blob) -> Work {
        if command.is_write || self == Self::Local {
            Work::Command(request)
        } else {
            Work::Read(request, self == Self::Strict)
        }
    }
}

/// The reply to a `STRICT` read that would be stale.
pub(crate) const TOO_FAR_BEHIND: &str =
    "TRYAGAIN a backlog may hold a newer value, and its link cannot bring it in time";

#[derive(Debug, Default)]
pub(crate) struct Ahead {
    pub mode: ReadMode,
    /// Whether the session may have been shown a fetched key, so that its `LOCAL` reads must show those too.
    pub is_seen: bool,
    /// The connection's waker, kept only while the cell reads ahead.
    pub waker: Option<Waker>,
    /// Whether the last command waits for a fetch.
    pub is_waiting: bool,
    /// How many bytes of input, from the next command on, have had their fetches started.
    pub fetched_bytes: usize,
}

impl Session {
    /// Says what becomes of a read of these keys, unless it can run now.
    #[inline]
    pub fn read_ahead(&mut self, keys: &[&[u8]], now: Now) -> Option<Next> {
        self.ahead.is_seen |= self.ahead.mode != ReadMode::Local;
        self.ahead.waker.as_ref()?;
        match self.fetch(keys, now) {
            Poll::Ready(Freshness::Current) => None,
            Poll::Ready(Freshness::Stale) if self.ahead.mode == ReadMode::Strict => {
                Some(Reply::error(TOO_FAR_BEHIND).into())
            }
            Poll::Ready(Freshness::Stale) => {
                self.service.counts.stale_reads.fetch_add(1, Ordering::Relaxed);
                None
            }
            Poll::Pending => {
                self.ahead.is_waiting = true;
                Some(Next::Later)
            }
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
