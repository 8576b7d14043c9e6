//! Input that has waited through a standstill of the cell, so that its client may have given it up.
//!
//! A hang-up is stuck behind the bytes that a full socket has not taken, and those come only once the cell reads again.
//!
//! | the client | until its pipeline has ended |
//! | --- | --- |
//! | is about to send its writes again, or has | Each of them is refused. No reply makes the rest new, since none may be read. |
//! | any other | The cell reads on and runs nothing, so it meets a hang-up first. |

use std::time::Duration;

use cellmesh_crdt::{Now, probe};

use super::Connection;
use super::lull::Lull;

/// Less than this fills no socket, so all of it has come when the socket is empty.
const BULK_BYTES: usize = 16 << 10;

pub(super) struct LateInput {
    /// How much of it has been read.
    pub bytes: usize,
    lull: Lull,
}

impl LateInput {
    pub fn is_bulk(&self) -> bool {
        self.bytes >= BULK_BYTES
    }
}

impl Connection {
    /// Whether the client is waiting for a reply that has a deadline.
    pub fn is_awaited(&self, now: Now) -> bool {
        self.owed_since(now.uptime).is_some()
    }

    /// Says that the cell has stood still while the client waited, and whether the socket may have more by now.
    /// Call it before any more output is taken.
    #[cold]
    pub fn note_standstill(&mut self, has_unread: bool, now: Now) {
        if has_unread || self.waiting_bytes() > 0 {
            match self.owed_since(now.uptime).filter(|since| self.is_past_patience(*since, now.uptime)) {
                Some(since) => self.refuse_late_input(since, 0, now.uptime),
                None if self.late_input.is_none() => self.begin_late_input(0, now.uptime),
                None => {}
            }
        }
    }

    /// Whether nothing may run yet. A stranger is not read ahead of, so it signs in first.
    #[inline]
    pub(super) fn awaits_hang_up(&self) -> bool {
        self.late_input.is_some() && !self.refuses_late_input() && self.session.user.is_some()
    }

    /// Whether the client must not begin another pipeline yet, since that would be refused with this one.
    #[inline]
    pub(super) fn refuses_late_bulk(&self) -> bool {
        self.late_input.as_ref().is_some_and(LateInput::is_bulk) && self.refuses_late_input()
    }

    /// Call it before a turn runs anything, with the count of the bytes that it was handed.
    #[inline]
    pub(super) fn judge_late_input(&mut self, bytes: usize, now: Duration) {
        if self.is_past_patience(self.session.waited_since, now) {
            self.refuse_late_input(self.session.waited_since, bytes, now);
        } else if self.late_input.is_some()
            && !self.refuses_late_input()
            && (self.has_late_input_come(now) || !self.has_spare_buffers())
        {
            self.late_input = None;
        }
    }

    /// Call it after a turn. Returns when to look again.
    #[inline]
    pub(super) fn end_late_input(&mut self, now: Duration) -> Option<Duration> {
        self.late_input.as_ref()?;
        if self.refuses_late_input() && self.has_late_input_come(now) && self.waiting_bytes() == 0 {
            (self.late_input, self.session.deadline.late_since) = (None, None);
        }
        let resends_at = self.session.resends_at().filter(|at| *at > now);
        self.late_input.as_ref()?.lull.due_at(now).into_iter().chain(resends_at).min()
    }

    fn has_late_input_come(&mut self, now: Duration) -> bool {
        let (has_unread, pause) = (self.session.admission.has_unread(), Lull::pause(self.refuses_late_input(), false));
        let may_be_sending = has_unread || self.session.heard_at == Some(now);
        let Some(late) = &mut self.late_input else { return true };
        late.lull.take_turn(may_be_sending, pause, now) || self.has_ended || !(has_unread || late.is_bulk())
    }

    #[cold]
    fn refuse_late_input(&mut self, since: Duration, bytes: usize, now: Duration) {
        if !self.refuses_late_input() {
            probe!("session: a pipeline has outlasted its client's patience");
            self.session.deadline.late_since = Some(since);
            self.begin_late_input(bytes, now);
        }
    }

    fn begin_late_input(&mut self, bytes: usize, now: Duration) {
        let resends = self.refuses_late_input();
        let lull = Lull::new(resends, Lull::pause(resends, false), Some(now), now);
        self.late_input = Some(LateInput { bytes: self.waiting_bytes() + bytes, lull });
    }

    #[inline]
    fn refuses_late_input(&self) -> bool {
        self.session.deadline.late_since.is_some()
    }

    /// A cell that stops has its own limit for writes.
    #[inline]
    fn is_past_patience(&self, since: Duration, now: Duration) -> bool {
        self.session.deadline.patience.is_some_and(|patience| now >= since + patience) && !self.session.is_parting
    }

    fn owed_since(&self, now: Duration) -> Option<Duration> {
        self.session.deadline.owed_since(self.session.replies.unsaved_since(), now)
    }

    fn waiting_bytes(&self) -> usize {
        self.input.len() - self.input_start
    }
}
