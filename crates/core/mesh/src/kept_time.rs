//! The time that a cell goes by while no core cells confirm one, as in the dark and after a restart.
//!
//! Until the machine restarts, the time that was last agreed on runs on exactly. After that it is only a floor.

use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::Replica;
use serde::{Deserialize, Serialize};

use crate::NotebookError;
use crate::clock::{Clocks, Origin, is_near, origin};
use crate::local::Local;
use crate::notebook;

const NOTE: &str = "mesh/time";

/// How often the time is saved, if the mesh is polled at least as often.
pub const TIME_SAVE_PERIOD: Duration = Duration::from_secs(60);

/// The floor is too coarse to show a lag of up to this, so such a lag is taken to last. A clock that was slower, and is
/// no longer before the floor, is believed: a time that is too late would let writes replace live keys.
const LASTING_LAG_MS: i64 = TIME_SAVE_PERIOD.as_millis() as i64;

/// One run of the machine.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    /// Differs after each restart of the machine.
    pub id: u128,
    /// How long it had run when this cell's uptime was zero.
    pub age: Duration,
}

/// All that releases up to 0.3 kept, and only of a clock that was far off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Correction {
    shift_ms: i64,
    /// The corrected time when it was made.
    made_at_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    boot: u128,
    /// How long the machine had run, and what the floor showed then.
    age_ms: i64,
    floor_ms: u64,
    is_exact: bool,
    shift_ms: i64,
}

#[derive(Clone, Copy)]
pub(crate) struct KeptTime {
    /// A clock that is not ahead of the true time.
    pub floor: Origin,
    /// Whether it is not behind either.
    pub is_exact: bool,
    /// What had to be added to the cell's own clock when that was last known.
    shift_ms: i64,
    /// When it was last saved, and what it was then.
    saved: Option<(Duration, Origin, i64)>,
}

/// The time that the cell of this replica would go by, if it started while its machine's clock showed this.
pub fn corrected_time_ms(replica: &Replica, unix_ms: u64) -> Result<u64, NotebookError> {
    let now = Now { unix_ms, ..Now::default() };
    let kept = KeptTime::read(replica, None, Boot { id: 0, age: Duration::ZERO }, now)?;
    Ok(now.corrected(Clocks::start(kept, now).corrected).unix_ms)
}

impl KeptTime {
    pub fn read(
        replica: &Replica,
        old: Option<Correction>,
        boot: Boot,
        now: Now,
    ) -> Result<Option<Self>, NotebookError> {
        let after_reboot = |floor_ms, shift_ms| (origin(floor_ms, now.uptime), false, shift_ms);
        let kept = notebook::read::<Saved>(replica, NOTE)?.map(|saved| {
            let since_ms = boot.age.as_millis() as i64 - saved.age_ms;
            match saved.boot == boot.id && since_ms >= 0 {
                true => {
                    (origin(saved.floor_ms, Duration::ZERO).saturating_add(since_ms), saved.is_exact, saved.shift_ms)
                }
                false => after_reboot(saved.floor_ms, saved.shift_ms),
            }
        });
        let kept = kept.or(old.map(|old| after_reboot(old.made_at_ms, old.shift_ms)));
        Ok(kept.map(|(floor, is_exact, shift_ms)| Self { floor, is_exact, shift_ms, saved: None }))
    }

    pub fn agreed(earlier: Option<Self>, agreed: Origin, own: Origin) -> Self {
        let saved = earlier.and_then(|earlier| earlier.saved);
        Self { floor: agreed, is_exact: true, shift_ms: agreed.saturating_sub(own), saved }
    }

    /// Whether a clock can be right.
    pub fn allows(&self, clock: Origin) -> bool {
        is_near(clock, self.floor) || (!self.is_exact && clock > self.floor)
    }

    /// The clock to go by. The cell's own may be as wrong as before, or may have been set right since.
    pub fn guess(&mut self, own: Origin) -> Origin {
        let shifted = own.saturating_add(self.shift_ms);
        let guesses = if self.is_exact || self.shift_ms > LASTING_LAG_MS { [own, shifted] } else { [shifted, own] };
        let guess = guesses.into_iter().find(|clock| self.allows(*clock)).unwrap_or(self.floor);
        if self.is_exact {
            *self = Self::agreed(Some(*self), if guess == own { own } else { self.floor }, own);
            return self.floor;
        }
        guess
    }

    /// Saves it now and then, and at once if it has changed. What the log refuses is tried again.
    pub fn save(&mut self, local: &mut Local) {
        let is_same =
            |(_, floor, shift_ms): &(_, _, _)| is_near(*floor, self.floor) && is_near(*shift_ms, self.shift_ms);
        if self.saved.filter(is_same).is_none_or(|(at, ..)| local.now.uptime >= at + TIME_SAVE_PERIOD) {
            let Boot { id, age } = local.identity.boot;
            let saved = Saved {
                boot: id,
                age_ms: (age + local.now.uptime).as_millis() as i64,
                floor_ms: local.now.corrected(Some(self.floor)).unix_ms,
                is_exact: self.is_exact,
                shift_ms: self.shift_ms,
            };
            if notebook::write(&local.replica, NOTE, &saved).is_ok() {
                self.saved = Some((local.now.uptime, self.floor, self.shift_ms));
            }
        }
        // A linked cell that is idle sets no timer for this, and leaves that to its driver.
        if local.peers.is_empty() {
            let due = self.saved.map(|(at, ..)| at + TIME_SAVE_PERIOD).filter(|due| *due > local.now.uptime);
            local.wake_by(due.unwrap_or(local.now.uptime + TIME_SAVE_PERIOD));
        }
    }
}
