//! Keeps redis-py waiting for as long as its command says.
//!
//! It gives up after 5 s without a byte, even on `WAIT 1 30000`, and sends the command again until it raises an error. But
//! it passes over a RESP3 push. Other clients get none, since some would take it for the reply.

use std::time::Duration;

use cellmesh_resp::Reply;

use crate::directory::Line;

/// The first release that is known to pass over pushes with either of its parsers.
const REDIS_PY_VERSION_MIN: u32 = 8;

/// The pushes of one command that waits without a deadline, or goes on in steps that each have their own.
#[derive(Default)]
pub(super) struct Keepalive {
    due_at: Option<Duration>,
}

impl Keepalive {
    /// Whether this much time has passed since the command began to wait, or since it last had, and a push may go now.
    pub fn is_due(&mut self, may_push: bool, period: Duration, now: Duration) -> bool {
        let is_due = self.due_at.take_if(|due_at| may_push && *due_at <= now).is_some();
        self.due_at.get_or_insert(now + period);
        is_due
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.due_at
    }
}

/// The push for this client, if it needs one.
pub(super) fn push_for(client: &Line) -> Option<Reply> {
    let major: u32 = client.library_version.split('.').next()?.parse().ok()?;
    let is_needed = client.is_resp3 && client.library.starts_with("redis-py") && major >= REDIS_PY_VERSION_MIN;
    is_needed.then(|| Reply::Push(vec![Reply::bulk("waiting")]))
}
