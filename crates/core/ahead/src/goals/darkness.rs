//! The one thing about the age of writes that outlasts a restart: whether the cell was dark, and had no old backlog.
//!
//! Timelines are in memory, and a restart may take no time. So a cell that starts takes itself to have been joined all
//! along, unless it had noted that it was dark, or now finds so.

use std::time::Duration;

use cellmesh_replica::{Note, Replica};

use super::Tenures;
use crate::{Config, Neighbor};

const NOTE: &[u8] = b"dark";

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Linked,
    /// It has just gone dark, and had no backlog either way. So no write is much older than the gap.
    Parted,
    /// For long enough to start the minute again.
    Dark,
}

impl State {
    fn note(self) -> &'static [u8] {
        match self {
            Self::Linked => b"no",
            Self::Parted => b"just",
            Self::Dark => b"",
        }
    }
}

#[derive(Default)]
pub(crate) struct Darkness {
    /// What the disk says.
    noted: State,
    /// Since when it has had no link.
    since: Option<Duration>,
    /// When a link last brought bytes, and when it was last known to have no backlog.
    heard_at: Duration,
    level_at: Option<Duration>,
}

impl Darkness {
    /// A new disk has had no link, and so has forgotten nothing.
    pub fn recall(replica: &Replica) -> Self {
        let noted = match replica.note(NOTE) {
            Ok(Some(note)) => [State::Parted, State::Dark].into_iter().find(|state| *state.note() == *note),
            Ok(None) => replica.published().knowledge.is_empty().then_some(State::Dark),
            // A failed read is in the replica's health.
            Err(_) => None,
        };
        Self { noted: noted.unwrap_or_default(), ..Self::default() }
    }

    /// What a cell that has just started can tell of its past. A full disk may have kept an outdated note.
    pub fn tenures(&self, replica: &Replica, config: &Config) -> Tenures {
        match if replica.health().is_ok() { self.noted } else { State::Linked } {
            State::Linked => Tenures::after_start(config.patience()),
            // A longer gap starts the minute again, and an older write would have been announced.
            State::Parted => Tenures::resumed(config.patience() + config.lag()),
            State::Dark => Tenures::default(),
        }
    }

    /// Keeps the note true, and returns when to call again. What the disk refuses is tried again at the next call.
    /// `is_level` says that the cell knows of no backlog either way.
    pub fn follow(
        &mut self,
        neighbors: &[Neighbor],
        is_level: bool,
        replica: &Replica,
        config: &Config,
        now: Duration,
    ) -> Option<Duration> {
        self.heard_at = neighbors.iter().map(|it| now.saturating_sub(it.silence)).fold(self.heard_at, Duration::max);
        self.level_at = is_level.then_some(now).or(self.level_at);
        self.since = neighbors.is_empty().then(|| self.since.unwrap_or(now));
        let dark_at = self.since.map(|since| since + config.patience());
        let was_level = self.level_at.is_some_and(|at| at + config.tick() >= self.heard_at);
        let state = match dark_at {
            Some(at) if now >= at => State::Dark,
            Some(_) if self.noted != State::Linked => self.noted,
            // A link that has missed a ping ends only some seconds later.
            _ if was_level && !is_level && neighbors.iter().all(|it| it.silence >= it.pause_max) => State::Parted,
            _ => State::Linked,
        };
        let note = || vec![Note { name: NOTE.into(), value: Some(state.note().into()) }];
        if state != self.noted && replica.put_notes(note()).is_ok() {
            self.noted = state;
        }
        dark_at.filter(|_| state != State::Dark)
    }
}
