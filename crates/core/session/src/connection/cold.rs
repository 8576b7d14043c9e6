//! Has the keys of waiting commands read from the disk first, so that the connection's thread goes on with others.

use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Now, Position};
use cellmesh_replica::Loading;
use cellmesh_resp::{Reply, RequestParser};
use cellmesh_types::Command;

use super::Session;
use super::unsaved::SLOW_DISK;
use crate::work::wanted;

/// How many commands of a pipeline have their keys read at once.
const COMMANDS_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Cold {
    /// Where the commands end whose keys have been seen to, counted from the start of the turn's input.
    seen_bytes: usize,
    loading: Option<Arc<Loading>>,
}

impl Cold {
    /// Whether the command that starts `used` bytes into the input must wait for the disk.
    pub fn must_wait(&mut self, session: &Session, input: &[u8], used: usize, waker: &Waker) -> bool {
        if self.seen_bytes <= used {
            self.seen_bytes = used;
            self.loading = self.load(session, input, waker);
        }
        self.loading.take_if(|loading| loading.is_done());
        self.loading.is_some()
    }

    fn load(&mut self, session: &Session, input: &[u8], waker: &Waker) -> Option<Arc<Loading>> {
        let (mut parser, mut keys) = (RequestParser::new(session.request_limits()), Vec::new());
        for _ in 0..COMMANDS_MAX {
            let Ok(Some(mut request)) = parser.parse(&input[self.seen_bytes..]) else { break };
            crate::commands::fuse_words(&mut request.args);
            self.seen_bytes += request.length;
            let command = request.args.first().and_then(|name| Command::find(name));
            let is_local = |key: &[u8]| session.table.is_local(Position::of(key));
            let is_for_here = |command: &&Command| {
                command.check_arity(request.args.len()).is_ok()
                    && command.key_positions(&request.args).any(|at| is_local(request.args[at]))
                    && session.admit(command, &request.args).is_ok()
            };
            let named = command.filter(is_for_here).into_iter().flat_map(|command| wanted(command, &request.args));
            keys.extend(named.filter(|wanted| is_local(&wanted.key)));
        }
        session.service.executor.replica.load(keys, waker)
    }

    pub fn is_waiting(&self) -> bool {
        self.loading.is_some()
    }

    /// The turn has used this much of its input.
    pub fn end_turn(&mut self, used: usize) {
        self.seen_bytes = self.seen_bytes.saturating_sub(used);
    }
}

impl Session {
    /// Takes a command that waits for the disk, if the deadline has run out. One that needs its keys is refused.
    pub(super) fn run_without_disk(&mut self, args: &[&[u8]], waker: &Waker, now: Now) -> bool {
        if self.has_time_for_disk(now) {
            self.note_cold_keys();
            self.deadline.has_given_up(now.uptime).then(|| self.try_again_soon(now));
            return false;
        }
        let needs_keys = match (&self.transaction, args.first(), args.last()) {
            _ if !self.once_batch.is_empty() => false,
            (None, Some(name), _) => Command::find(name).is_some(),
            (Some(_), Some(name), Some(last)) => Command::find(name).is_none() && last.eq_ignore_ascii_case(b"exec"),
            _ => false,
        };
        if !needs_keys {
            return self.run(args, waker, now);
        }
        self.transaction = None;
        self.replies.push(&Reply::error(SLOW_DISK), self.protocol);
        true
    }
}
