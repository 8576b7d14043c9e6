//! Has large requests take turns, so that those which do not fit the buffers together wait in their sockets.

use std::time::Duration;

use super::Connection;

const LARGE_REQUEST_BYTES: usize = 1 << 20;
/// A request is then read anyway, since its client would give up, and those ahead of it may never be sent.
const WAIT_MAX: Duration = Duration::from_secs(3);
/// A request that takes longer to arrive keeps only the room of what has come, so that others need not wait for its client.
const TURN_MAX: Duration = Duration::from_millis(750);
const LOOK_GAP: Duration = Duration::from_millis(10);

/// Where a connection's unfinished request stands.
#[derive(Clone, Copy, Default)]
pub(super) enum Intake {
    #[default]
    Small,
    WaitingUntil(Duration),
    /// With the bytes that it has borrowed ahead, and until when.
    InTurn(usize, Duration),
    Admitted,
}

impl Intake {
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::WaitingUntil(_))
    }

    pub fn borrowed_bytes(self) -> usize {
        if let Self::InTurn(bytes, _) = self { bytes } else { 0 }
    }
}

impl Connection {
    /// Call it after each turn, with whether a request has run. Returns when to look again.
    #[inline]
    pub(super) fn follow_intake(&mut self, has_run: bool, now: Duration) -> Option<Duration> {
        let announced = self.needs_input.then(|| self.parser.announced_bytes(&self.input[self.input_start..]));
        let Some(bytes) = announced.flatten().filter(|bytes| *bytes > LARGE_REQUEST_BYTES) else {
            self.intake = Intake::Small;
            return None;
        };
        let service = &self.session.service;
        let spare_bytes = service.config.spare_buffer_bytes();
        let others = service.executor.replica.lasting_bytes().saturating_sub(self.loan.bytes());
        self.intake = match if has_run { Intake::Small } else { self.intake } {
            Intake::InTurn(_, end) if now >= end => Intake::Admitted,
            admitted @ (Intake::InTurn(..) | Intake::Admitted) => admitted,
            _ if others + bytes <= spare_bytes => Intake::InTurn(bytes, now + TURN_MAX),
            Intake::Small => Intake::WaitingUntil(now + WAIT_MAX),
            Intake::WaitingUntil(end) if now >= end => Intake::Admitted,
            waiting @ Intake::WaitingUntil(_) => waiting,
        };
        match self.intake {
            Intake::InTurn(_, end) => Some(end),
            other => other.is_waiting().then_some(now + LOOK_GAP),
        }
    }
}
