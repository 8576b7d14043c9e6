//! Corrects a wall clock that is far off, so that expiry means the same at every cell.
//!
//! Core cells take the median of their own clocks, so one wrong clock drags nobody along. A field cell takes the time
//! that its core cells have agreed on. Two that disagree keep the time that they last agreed on. A clock that is nearly right
//! is left alone.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, Tier, probe};
use itertools::Itertools;
use serde::Serialize;

use crate::guessed_lives::GuessedLives;
use crate::kept_time::KeptTime;
use crate::local::Local;
use crate::message::Message;
use crate::peers::Peer;
pub(crate) use crate::wire::parts::Reading;

/// A clock that is off by less is trusted. An answer that took longer is asked for again, so it errs by half at most.
const TOLERANCE_MS: u64 = 4000;

/// The start of 2026. A clock that shows an earlier time has lost its battery.
const EARLIEST_UNIX_MS: Origin = 1_767_225_600_000;

/// A clock's reading less this cell's uptime. It stays the same while both run on.
pub(crate) type Origin = i64;

/// What a cell's time rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum TimeSource {
    /// Core cells have agreed on it since the machine last started.
    Agreed,
    /// They have not, so it is the machine's clock with its last known correction, and may be off.
    Guessed,
}

#[derive(Default)]
pub(crate) struct Clocks {
    /// The cell's own clock.
    own: Origin,
    /// The corrected clock, if the cell's own is far off.
    pub corrected: Option<Origin>,
    /// Each linked core cell's own clock, or for a field cell the one that it has agreed on.
    heard: BTreeMap<CellId, Origin>,
    /// For a core cell, the clock that each of those has agreed on.
    agreed_by: BTreeMap<CellId, Origin>,
    /// What the peers were last told: this cell's own clock and the agreed one.
    told: (Origin, Option<Origin>),
    kept: Option<KeptTime>,
    /// How far the last guess was behind the time that was then agreed on.
    pub guess_lag_ms: Option<i64>,
    lives: GuessedLives,
}

pub(crate) fn origin(unix_ms: u64, uptime: Duration) -> Origin {
    i64::try_from(unix_ms).unwrap_or(i64::MAX) - uptime.as_millis() as i64
}

pub(crate) fn is_near(left: Origin, right: Origin) -> bool {
    left.abs_diff(right) < TOLERANCE_MS
}

impl Clocks {
    pub fn start(mut kept: Option<KeptTime>, now: Now) -> Self {
        let own = origin(now.unix_ms, now.uptime).max(0);
        let corrected = kept.as_mut().map(|kept| kept.guess(own)).filter(|guess| !is_near(*guess, own));
        Self { own, corrected, told: (own, None), kept, ..Self::default() }
    }

    /// A time that has surely come, for deleting what expired before it. A wrong clock may hide a key, but never delete it.
    pub fn sure_ms(&self, local: &Local) -> u64 {
        let gone_by = self.corrected.unwrap_or(self.own);
        let sure = match self.kept {
            // Nobody else can check the clock of a lone core cell.
            _ if !local.is_core() && has_lone_core(local) && self.own >= EARLIEST_UNIX_MS => self.own,
            _ if !local.is_core() => gone_by,
            Some(kept) => kept.floor,
            None => self.heard.values().copied().min().unwrap_or(0),
        };
        local.now.corrected(Some(sure.min(gone_by))).unix_ms.min(local.now.unix_ms)
    }

    pub fn source(&self) -> TimeSource {
        if self.kept.is_some_and(|kept| kept.is_exact) { TimeSource::Agreed } else { TimeSource::Guessed }
    }

    /// Whether this link must not start to sync yet, since it may bring a time that lengthens this cell's lives.
    pub fn holds_back(&self, peer: &Peer, local: &Local) -> bool {
        peer.synced.is_empty()
            && match self.lives {
                GuessedLives::Noting => {
                    peer.tier == Tier::Core && !peer.has_told_time && !local.replica.durations.is_empty()
                }
                GuessedLives::Holding { .. } => true,
                GuessedLives::Finishing { .. } | GuessedLives::Done => false,
            }
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.heard.remove(cell);
        self.agreed_by.remove(cell);
    }

    /// Of two clocks that disagree, the one that still shows the time that was last agreed on, or else the only one that
    /// can be right.
    fn steady_one(&self, clocks: [Origin; 2]) -> Option<Origin> {
        let kept = self.kept.filter(|kept| kept.is_exact).map(|kept| kept.floor);
        let earlier = kept.iter().chain(self.agreed_by.values()).collect_vec();
        let is_steady = |clock: &Origin| earlier.iter().any(|earlier| is_near(**earlier, *clock));
        let is_possible = |clock: &Origin| *clock >= EARLIEST_UNIX_MS && self.kept.is_none_or(|it| it.allows(*clock));
        let possible = || clocks.into_iter().filter(is_possible).exactly_one().ok();
        clocks.into_iter().filter(is_steady).exactly_one().ok().or_else(possible)
    }

    /// Takes a reading of the cell's own clocks.
    pub fn set_time(&mut self, now: Now, local: &mut Local) {
        // A clock before 1970 reads as 0 all the time. Taken as it is, it would seem to jump back every few seconds.
        self.own = origin(now.unix_ms, now.uptime).max(0);
        local.now = now.corrected(self.corrected);
    }

    pub fn on_ask_time(&self, from: &CellId, asked_at: Duration, local: &mut Local) {
        let agreed_ms = self.told.1.map(|agreed| local.now.corrected(Some(agreed)).unix_ms);
        local.send(
            from,
            &Message::Time(asked_at, Reading { own_ms: local.now.corrected(Some(self.own)).unix_ms, agreed_ms }),
        );
    }

    pub fn on_time(&mut self, from: &CellId, asked_at: Duration, reading: Reading, local: &mut Local) {
        if local.peers[from].tier != Tier::Core {
            return;
        }
        local.peer_mut(from).has_told_time = true;
        let round_trip = local.now.uptime.saturating_sub(asked_at);
        if round_trip > Duration::from_millis(TOLERANCE_MS) {
            return ask_time(from, local);
        }
        let origin = |unix_ms| (from.clone(), origin(unix_ms, local.now.uptime - round_trip / 2));
        self.forget(from);
        if local.is_core() {
            self.heard.extend([origin(reading.own_ms)]);
            self.agreed_by.extend(reading.agreed_ms.map(origin));
        } else {
            self.heard.extend(reading.agreed_ms.map(origin));
        }
    }

    /// The median of what was heard, unless that is too little to go by.
    fn agreed_clock(&self, own: Origin, local: &Local) -> Option<Origin> {
        let heard = self.heard.values().copied();
        let clocks = heard.chain(local.is_core().then_some(own)).sorted().collect_vec();
        local.map()?;
        let middles = clocks.get(clocks.len().saturating_sub(1) / 2..=clocks.len() / 2)?;
        let is_enough = match clocks[..] {
            [clock] if local.is_core() => has_lone_core(local) && (clock >= EARLIEST_UNIX_MS || self.kept.is_none()),
            [first, second] if !is_near(first, second) => return self.steady_one([first, second]),
            _ => true,
        };
        middles.iter().copied().min_by_key(|middle| middle.abs_diff(own)).filter(|_| is_enough)
    }

    pub fn correct(&mut self, local: &mut Local) {
        let own = self.own;
        let agreed = self.agreed_clock(own, local).map(|agreed| if is_near(agreed, own) { own } else { agreed });
        let known = agreed.or(self.kept.filter(|kept| kept.is_exact).map(|kept| kept.floor));
        let is_held = self.lives.advance(known, local);
        let agreed = agreed.filter(|_| !is_held);
        if let Some(agreed) = agreed {
            if self.source() == TimeSource::Guessed {
                self.guess_lag_ms = Some(agreed.saturating_sub(self.corrected.unwrap_or(own)));
            }
            self.kept = Some(KeptTime::agreed(self.kept, agreed, own));
        }
        if let Some(kept) = &mut self.kept {
            let clock = agreed.unwrap_or_else(|| kept.guess(own));
            if is_near(clock, own) {
                self.corrected = None;
            } else if !self.corrected.is_some_and(|corrected| is_near(clock, corrected)) {
                probe!("mesh: corrected a wrong clock");
                self.corrected = Some(clock);
            }
            local.now = local.now.corrected(Some(self.corrected.unwrap_or(own)));
            kept.save(local);
        }
        let (told_own, told_agreed) = self.told;
        // A clock that goes from one wrong time to another changes nobody's median.
        let has_jumped =
            !is_near(own, told_own) && agreed.is_none_or(|agreed| agreed == own || is_near(agreed, told_own));
        let is_news = has_jumped || agreed.is_some_and(|new| !told_agreed.is_some_and(|old| is_near(old, new)));
        if is_news && local.is_core() {
            self.told = (own, agreed);
            for cell in local.peers.keys().cloned().collect_vec() {
                local.send(&cell, &Message::TimeChanged);
            }
        }
    }
}

fn has_lone_core(local: &Local) -> bool {
    local.map().is_some_and(|map| map.cells().filter(|cell| cell.is_core() && !cell.is_retired()).nth(1).is_none())
}

pub(crate) fn ask_time(cell: &CellId, local: &mut Local) {
    if local.peers[cell].tier == Tier::Core {
        local.send(cell, &Message::AskTime(local.now.uptime));
    }
}
