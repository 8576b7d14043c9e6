//! How long a connection may keep its client waiting for other cells.
//!
//! Stock clients give up on a silent connection and send their whole pipeline again, writes included. So a connection
//! has one clock, which runs while it owes a reply and starts again with each reply that it gives.

use std::time::Duration;

/// A client that closes its side right after its request, as `nc` does, never waited for the reply. One that hangs up
/// on a reply this late has given up on it.
const GIVEN_UP_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Deadline {
    wait_max: Duration,
    /// Since when the connection has owed a reply and given none.
    since: Option<Duration>,
    /// How many replies it had given by then.
    reply_count: u64,
    /// How many bytes of input have run, and how many had come when a wait last ran out.
    used_bytes: u64,
    impatient_bytes: u64,
    has_hung_up: bool,
}

impl Deadline {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max, since: None, reply_count: 0, used_bytes: 0, impatient_bytes: 0, has_hung_up: false }
    }

    /// The uptime by which the next reply is due, given how many there have been.
    pub fn due_at(&self, reply_count: u64, now: Duration) -> Duration {
        self.since.filter(|_| reply_count == self.reply_count).unwrap_or(now) + self.wait_max
    }

    /// Whether the command that starts this far into the turn's input may wait for a replica to catch up. The rest of
    /// a pipeline may not once a wait has run out, since go-redis gives a whole pipeline the time of one command.
    pub fn may_wait(&self, offset: usize) -> bool {
        self.used_bytes + offset as u64 >= self.impatient_bytes
    }

    /// A wait has run out, while this much of the turn's input had come.
    pub fn note_run_out(&mut self, input_bytes: usize) {
        self.impatient_bytes = self.used_bytes + input_bytes as u64;
    }

    /// Starts the clock again without a reply.
    pub fn renew(&mut self, now: Duration) {
        self.since = Some(now);
    }

    pub fn note_hang_up(&mut self) {
        self.has_hung_up = true;
    }

    pub fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    /// When the client counts as having given up on the reply that it is owed, if it has hung up.
    pub fn given_up_at(&self) -> Option<Duration> {
        self.since.filter(|_| self.has_hung_up).map(|since| since + GIVEN_UP_AFTER)
    }

    /// Ends a turn that ran `used` bytes of input.
    #[inline]
    pub fn end_turn(&mut self, used: usize, reply_count: u64, owes_reply: bool, now: Duration) {
        self.used_bytes += used as u64;
        self.since = owes_reply.then(|| self.due_at(reply_count, now) - self.wait_max);
        self.reply_count = reply_count;
    }
}
