//! A rough copy of the timeline that is noted on disk, so that a restart does not make young writes pass for due.
//!
//! It has one vector for the whole ring in each step of time, so it may date a write too early, but never too late. Without
//! a note, all that the cell has at its start is undated.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Now, Vector};
use cellmesh_replica::{Note, Replica};
use serde::{Deserialize, Serialize};

use crate::Config;

const NOTE: &[u8] = b"dates";
const NOTE_BYTES_MAX: usize = 256 << 10;

/// Some times until writes are due.
#[derive(Serialize, Deserialize)]
pub(super) struct Dates {
    /// The wall clock when they were noted.
    unix_ms: u64,
    /// In order of time.
    pub steps: Vec<(Duration, Vector)>,
    /// That of all other writes, also of those that came after the note.
    pub rest: Duration,
}

impl Dates {
    /// Those that were noted before the start, as they are now.
    ///
    /// A restart counts as the longest gap that does not start the minute again. The wall clock can only add to that. It shows
    /// a snapshot, and a note that a failed disk had long ceased to renew.
    pub fn recall(replica: &Replica, config: &Config, unix_ms: u64) -> Option<Self> {
        // A failed read is in the replica's health.
        let noted: Self = postcard::from_bytes(&replica.note(NOTE).ok()??).ok()?;
        let passed = Duration::from_millis(unix_ms.abs_diff(noted.unix_ms)).max(config.lag() + config.patience());
        let steps = noted.steps.into_iter().map(|(left, writes)| (left.saturating_sub(passed), writes)).collect();
        Some(Self { unix_ms, steps, rest: noted.rest.checked_sub(passed)? })
    }
}

#[derive(Default)]
pub(crate) struct Calendar {
    /// By the start of the step in which they are due. The step at zero has all whose time has come.
    steps: BTreeMap<Duration, Vector>,
    /// The note says that no write which it does not name is due before this.
    noted_until: Duration,
    /// Whether it dates some write too late.
    is_outdated: bool,
    renew_at: Duration,
    /// Whether the disk is known to have none.
    is_withdrawn: bool,
}

fn step_of(time: Duration, config: &Config) -> Duration {
    config.lag() * time.div_duration_f64(config.lag()) as u32
}

impl Calendar {
    /// Of two times for one write, the earlier counts.
    pub(super) fn add(&mut self, due_at: Duration, writes: &Vector, config: &Config) {
        let step = step_of(due_at, config);
        let news = self.steps.range(..=step).fold(writes.clone(), |news, (_, earlier)| news.beyond(earlier).collect());
        if !news.is_empty() {
            let all = self.steps.entry(step).or_default();
            *all = all.join(&news);
            self.is_outdated |= step < self.noted_until;
        }
    }

    /// Forgets all other writes.
    pub(super) fn keep(&mut self, writes: &Vector) {
        self.steps.values_mut().for_each(|step| *step = step.meet(writes));
    }

    /// Keeps the note true, and returns when to call again.
    pub fn follow(&mut self, replica: &Replica, config: &Config, now: Now) -> Option<Duration> {
        let is_ageing = |steps: &BTreeMap<Duration, Vector>| steps.keys().any(|step| !step.is_zero());
        if self.is_outdated || (is_ageing(&self.steps) && now.uptime >= self.renew_at) {
            self.renew(replica, config, now);
        }
        is_ageing(&self.steps).then_some(self.renew_at)
    }

    fn renew(&mut self, replica: &Replica, config: &Config, Now { uptime: now, unix_ms }: Now) {
        let upcoming = self.steps.split_off(&now);
        let due = self.steps.values().fold(Vector::default(), |all, writes| all.join(writes));
        self.steps = upcoming;
        self.steps.entry(Duration::ZERO).or_insert(due);
        // Writes are a few seconds old when they are announced, and those need no new note.
        self.noted_until = step_of(now + config.due().saturating_sub(config.round()), config);
        let steps = self.steps.range(..self.noted_until).map(|(step, it)| (step.saturating_sub(now), it.clone()));
        let dates = Dates { unix_ms, steps: steps.collect(), rest: self.noted_until.saturating_sub(now) };
        let bytes = postcard::to_stdvec(&dates).expect("dates always encode");
        let note = |value| vec![Note { name: NOTE.into(), value }];
        if bytes.len() <= NOTE_BYTES_MAX && replica.put_notes(note(Some(bytes.into()))).is_ok() {
            self.is_withdrawn = false;
        } else if !self.is_withdrawn {
            // A full disk takes only this, and so takes it once.
            self.is_withdrawn = replica.put_notes_in_reserve(note(None)).is_ok();
        }
        (self.is_outdated, self.renew_at) = (false, now + config.lag());
    }
}
