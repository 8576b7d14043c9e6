//! The one thing about the age of writes that outlasts a restart: whether the cell was dark.
//!
//! Timelines are in memory, and a restart may take no time. So a cell that starts takes itself to have been joined all
//! along, unless it had noted that it was dark, or now finds so.

use std::time::Duration;

use cellmesh_replica::{Note, Replica};

use crate::Config;

/// Empty while the cell is dark, and `LINKED` at other times.
const NOTE: &[u8] = b"dark";
const LINKED: &[u8] = b"no";

#[derive(Default)]
pub(crate) struct Darkness {
    /// Whether the disk says so.
    is_noted: bool,
    /// Since when it has had no link.
    since: Option<Duration>,
}

impl Darkness {
    /// A new disk has had no link, and so has forgotten nothing.
    pub fn recall(replica: &Replica) -> Self {
        let is_new = replica.published().knowledge.is_empty();
        // A failed read is in the replica's health.
        Self { is_noted: replica.note(NOTE).is_ok_and(|note| note.map_or(is_new, |it| it.is_empty())), since: None }
    }

    /// Until when a cell that has just started may have forgotten a backlog. A full disk may have kept an outdated note.
    pub fn forgets_until(&self, replica: &Replica, config: &Config) -> Duration {
        if self.is_noted && replica.health().is_ok() { Duration::ZERO } else { config.patience() }
    }

    /// Keeps the note true, and returns when to call again. What the disk refuses is tried again at the next call.
    pub fn follow(&mut self, has_links: bool, replica: &Replica, config: &Config, now: Duration) -> Option<Duration> {
        self.since = (!has_links).then(|| self.since.unwrap_or(now));
        let dark_at = self.since.map(|since| since + config.patience());
        let is_dark = dark_at.is_some_and(|at| self.is_noted || now >= at);
        let note = || vec![Note { name: NOTE.into(), value: Some(if is_dark { &[][..] } else { LINKED }.into()) }];
        if is_dark != self.is_noted && replica.put_notes(note()).is_ok() {
            self.is_noted = is_dark;
        }
        dark_at.filter(|_| !is_dark)
    }
}
