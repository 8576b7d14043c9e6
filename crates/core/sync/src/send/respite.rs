//! Keeps holds from stopping a cell's writers for good. A link can stay behind on what no hold reaches, such as field
//! cells' writes, and a write that waits past its deadline is refused.

use std::time::Duration;

/// Well within a write's deadline, so that it gets two chances.
const HOLD_MAX: Duration = Duration::from_secs(1);
const RESPITE: Duration = Duration::from_millis(50);

/// One for all the links of a cell, since their holds overlap.
#[derive(Clone, Copy, Default)]
pub(crate) enum Respite {
    #[default]
    Free,
    HeldSince(Duration),
    /// The links are dropping their holds.
    Due,
    Until(Duration),
}

impl Respite {
    /// Takes whether any link holds writers, and whether the caller wants to. Returns whether it may, and until when
    /// that is so.
    pub fn advance(&mut self, is_held: bool, wants_hold: bool, now: Duration) -> (bool, Duration) {
        *self = match *self {
            Self::HeldSince(since) if is_held && now >= since + HOLD_MAX => Self::Due,
            Self::HeldSince(_) | Self::Due if is_held => *self,
            Self::Due => Self::Until(now + RESPITE),
            Self::Until(until) if now < until => *self,
            _ if wants_hold => Self::HeldSince(now),
            _ => Self::Free,
        };
        match *self {
            Self::HeldSince(since) => (true, since + HOLD_MAX),
            Self::Until(until) => (false, until),
            Self::Free | Self::Due => (false, now + RESPITE),
        }
    }
}
