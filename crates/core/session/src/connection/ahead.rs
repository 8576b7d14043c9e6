//! Reads of keys that a backlog may hold something newer for: `MESH READS`. Every command but a plain write is such a read.

use std::collections::VecDeque;
use std::task::{Poll, Waker};
use std::time::Duration;

pub(crate) use cellmesh_ahead::Mode as ReadMode;
use cellmesh_ahead::{Freshness, Read};
use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_forward::Work as _;
use cellmesh_resp::{Reply, RequestParser};
use cellmesh_types::{Command, KeyNames};

use super::{Next, Session};
pub(crate) use crate::wire::Reads;
use crate::work::{Executor, Script, Step, Work, encode_request};

/// The reply to a read that would break the promise of its mode.
pub(crate) const BEHIND_A_BACKLOG: &str =
    "BEHIND a backlog may hold a newer value, and its link has not brought it yet";

impl Work {
    /// The work for a command's request, for a replica that may have to fetch first.
    pub(super) fn of_command(command: &Command, args: &[&[u8]], mode: ReadMode) -> Self {
        let request = encode_request(args);
        if command.is_write && command.can_be_undone() {
            // Only a script can carry a claim.
            let (steps, reads) = (vec![Step::Command(request)], Reads::of_command(command, args, mode));
            return Self::Script(Script { steps, reads, ..Default::default() }.into());
        }
        if mode != ReadMode::Local && command.reads(args) { Self::Read(request, mode) } else { Self::Command(request) }
    }
}

impl Reads {
    pub fn of_command(command: &Command, args: &[&[u8]], mode: ReadMode) -> Self {
        let keys = if command.reads(args) { command.keys(args) } else { KeyNames::new() };
        Self { keys: keys.into_iter().map(Blob::from).collect(), mode }
    }

    pub fn names(&self) -> KeyNames<'_> {
        self.keys.iter().map(Blob::as_ref).collect()
    }

    /// Fetches the keys where a backlog may hold something newer.
    pub fn poll(
        &self,
        executor: &Executor,
        (reader, since): (u64, Duration),
        waker: &Waker,
        now: Now,
    ) -> Poll<Freshness> {
        executor.ahead.poll_current(&self.names(), Read { mode: self.mode, since, reader, waker }, now)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Ahead {
    pub mode: ReadMode,
    /// The connection's waker, kept only while the cell reads ahead.
    pub waker: Option<Waker>,
    /// Whether the last command waits for a fetch.
    pub(super) is_waiting: bool,
    /// Where the input of this turn starts among all the connection's bytes, and where its next command does.
    input_start: u64,
    command_start: u64,
    /// Where each command ends that has had its fetches started, and when that was.
    started: VecDeque<(u64, Duration)>,
}

impl Ahead {
    /// A `STRICT` read may have to wait even when no backlog is known.
    #[inline]
    pub(super) fn begin_turn(&mut self, is_active: bool, waker: &Waker) {
        self.waker = (is_active || self.mode == ReadMode::Strict).then(|| waker.clone());
    }

    /// The next command starts this far into the turn's input.
    #[inline]
    pub(super) fn move_to(&mut self, offset: usize) {
        self.command_start = self.input_start + offset as u64;
    }

    /// Since when the next command has waited, by itself or behind others.
    fn waits_since(&mut self) -> Option<Duration> {
        while self.started.pop_front_if(|(end, _)| *end <= self.command_start).is_some() {}
        self.started.front().map(|(_, since)| *since)
    }
}

impl Session {
    /// Says what becomes of a read of these keys, unless it can run now.
    #[inline]
    pub fn read_ahead(&mut self, keys: &[&[u8]], now: Now) -> Option<Next> {
        self.ahead.waker.as_ref()?;
        let since = self.ahead.waits_since().unwrap_or(now.uptime);
        match self.fetch(keys, since, now) {
            Poll::Ready(Freshness::Current) => None,
            Poll::Pending if !self.must_stop_waiting(now) => {
                self.ahead.is_waiting = true;
                Some(Next::Later)
            }
            _ => Some(Reply::error(BEHIND_A_BACKLOG).into()),
        }
    }

    /// Whether work that has not been through [`Self::read_ahead`] may run here now. If not, it is to wait in the router.
    #[inline]
    pub fn is_current_for(&self, work: &Work, now: Now) -> bool {
        let is_current = |reads: Reads| reads.poll(&self.service.executor, (self.id, now.uptime), Waker::noop(), now);
        !(self.service.executor.ahead.is_active() || work.is_strict())
            || is_current(work.reads()) == Poll::Ready(Freshness::Current)
    }

    fn fetch(&self, keys: &[&[u8]], since: Duration, now: Now) -> Poll<Freshness> {
        let Some(waker) = self.ahead.waker.as_ref().filter(|_| self.ahead.mode != ReadMode::Local) else {
            return Poll::Ready(Freshness::Current);
        };
        let held = KeyNames::from_iter(keys.iter().copied().filter(|key| self.table.is_local(Position::of(key))));
        self.service.executor.ahead.poll_current(
            &held,
            Read { mode: self.ahead.mode, since, reader: self.id, waker },
            now,
        )
    }

    /// Ends a turn that ran `used` bytes. If the next command waits, the reads behind it start to share its round trip.
    pub(super) fn fetch_for_pipeline(&mut self, used: usize, rest: &[u8], now: Now) {
        self.ahead.move_to(used);
        self.ahead.input_start = self.ahead.command_start;
        if self.ahead.waits_since().is_none() {
            self.ahead.started = VecDeque::new();
        }
        if !std::mem::take(&mut self.ahead.is_waiting) {
            return;
        }
        let (start, mut parser) = (self.ahead.input_start, RequestParser::new(self.request_limits()));
        let mut end = self.ahead.started.back().map_or(start, |(end, _)| *end);
        while let Some(Ok(Some(request))) = rest.get((end - start) as usize..).map(|rest| parser.parse(rest)) {
            end += request.length as u64;
            self.ahead.started.push_back((end, now.uptime));
            if let Some(command) = request.args.first().and_then(|name| Command::find(name))
                && let Ok(keys) = self.admit(command, &request.args)
                && command.reads(&request.args)
            {
                let _ = self.fetch(&keys, now.uptime, now);
            }
        }
    }
}
