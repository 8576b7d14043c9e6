//! Lengthens the lives that a cell has counted from a guessed time, once that proves to have been behind.
//!
//! The cell keeps to its guess meanwhile and starts no sync. So it takes no such key for expired, and a new life covers no
//! write that the old one had not seen.

use std::time::Duration;

use cellmesh_crdt::{Now, Position, probe};
use cellmesh_map::Status;
use cellmesh_replica::{Access, Counted, Lsn, Refusal};
use cellmesh_types::postpone_deadline;

use crate::clock::{Origin, is_near, origin};
use crate::local::Local;

const KEYS_PER_STEP: usize = 256;

/// A slow disk or busy clients hold the time and sync back for no longer. The rest of the lives then come back late.
const HOLD_MAX: Duration = Duration::from_secs(10);

/// A command that has read the guessed time may run for this long after the agreed one is published.
const STRAGGLING: Duration = Duration::from_secs(5);

const DISK_PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Default)]
pub(crate) enum GuessedLives {
    /// No time is agreed on.
    #[default]
    Noting,
    /// The cell keeps to its guess, at most until this uptime. Links would not yet see the log from this entry on.
    Holding {
        until: Duration,
        last_write: Lsn,
    },
    /// It goes by the agreed time, and notes the commands that do not until this uptime.
    Finishing {
        until: Duration,
    },
    Done,
}

impl GuessedLives {
    /// Goes on with the time that is agreed on, if any is. Returns whether the cell must still keep to its guess.
    pub fn advance(&mut self, agreed: Option<Origin>, local: &mut Local) -> bool {
        let uptime = local.now.uptime;
        let Some(agreed) = agreed else {
            // The link that told the time has ended too soon.
            if let Self::Holding { .. } = self {
                *self = Self::Noting;
            }
            return false;
        };
        if let Self::Noting = self {
            local.replica.durations.set_noting(is_behind(local.now, agreed));
            *self = Self::Holding { until: uptime + HOLD_MAX, last_write: Lsn::default() };
        }
        match self {
            Self::Holding { until, last_write } => {
                let is_all = lengthen_some(agreed, last_write, local);
                if (is_all && local.replica.published().lsn >= *last_write) || uptime >= *until {
                    *self = Self::Finishing { until: uptime + STRAGGLING };
                } else if is_all {
                    local.wake_by(uptime + DISK_PAUSE);
                }
            }
            Self::Finishing { until } => {
                let is_over = uptime >= *until;
                is_over.then(|| local.replica.durations.set_noting(false));
                if lengthen_some(agreed, &mut Lsn::default(), local) && is_over {
                    *self = Self::Done;
                }
            }
            Self::Noting | Self::Done => {}
        }
        matches!(self, Self::Holding { .. })
    }
}

fn is_behind(now: Now, agreed: Origin) -> bool {
    let guess = origin(now.unix_ms, now.uptime);
    guess < agreed && !is_near(guess, agreed)
}

/// Whether the cell has yet to serve a key that it holds, as after a restart.
fn is_loading(key: &[u8], local: &Local) -> bool {
    let own = local.map().and_then(|map| map.range_at(Position::of(key)).member(local.name()));
    own.is_some_and(|own| own.status == Status::Active)
}

/// Returns whether no note is left.
fn lengthen_some(agreed: Origin, last_write: &mut Lsn, local: &mut Local) -> bool {
    let (replica, uptime) = (local.replica.clone(), local.now.uptime);
    for _ in 0..KEYS_PER_STEP {
        let Some((key, counted)) = replica.durations.first() else { return true };
        let (Counted { from, deadline_ms }, guessed_now) = (counted, counted.clock_at(uptime));
        if is_behind(from, agreed) && deadline_ms >= guessed_now.unix_ms {
            let true_ms = deadline_ms.saturating_add(agreed.abs_diff(origin(from.unix_ms, from.uptime)));
            match replica.execute(&[&key], Access::Upkeep, guessed_now, |keys, _| {
                postpone_deadline(keys[0], deadline_ms, true_ms);
            }) {
                Ok(written) => {
                    probe!("mesh: lengthened a life that was counted from a guessed time");
                    *last_write = written.lsn.max(*last_write);
                }
                Err(Refusal::Busy) => {
                    local.wake_by(uptime + DISK_PAUSE);
                    return false;
                }
                Err(Refusal::NotServed) if is_loading(&key, local) => {
                    local.wake_by(uptime + local.config.retry_pause / 4);
                    return false;
                }
                // A key that was released or damaged has no life to lengthen, and a failed disk takes no write.
                Err(_) => {}
            }
        }
        replica.forget_duration(&key, counted);
    }
    local.wake_by(uptime);
    false
}
