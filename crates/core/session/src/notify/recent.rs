//! The last messages, which a field cell needs again when it changes its uplink.
//!
//! Each message has a *stamp*: the run of its publisher's cell, and a rising number. Every way keeps their order, so one number
//! for each run tells a repeat from a new message.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Actor, Dot, Vector};

use super::channels::Publication;

/// Longer than it takes to give up a silent link.
const KEPT_TIME: Duration = Duration::from_secs(10);
/// A run is remembered for far longer than any cell keeps its messages.
const REMEMBERED_TIME: Duration = Duration::from_secs(120);
const RUNS_MAX: usize = 4096;

/// The last number that has come from each run, and when.
#[derive(Default)]
pub(super) struct Heard(BTreeMap<Actor, (u64, Duration)>);

impl Heard {
    /// Returns whether the message is new.
    pub fn note(&mut self, stamp: Dot, now: Duration) -> bool {
        let last = self.0.get(&stamp.actor).map(|(last, _)| *last);
        if last.is_none() {
            self.0.retain(|_, (_, at)| now < *at + REMEMBERED_TIME);
        }
        let is_new = last < Some(stamp.sequence);
        if is_new && (last.is_some() || self.0.len() < RUNS_MAX) {
            self.0.insert(stamp.actor, (stamp.sequence, now));
        }
        is_new
    }

    pub fn stamps(&self) -> Vector {
        self.0.iter().map(|(&actor, &(sequence, _))| Dot { actor, sequence }).collect()
    }
}

#[derive(Default)]
pub(super) struct Recent {
    pub heard: Heard,
    kept: VecDeque<(Duration, Dot, Publication)>,
    bytes: usize,
}

impl Recent {
    /// Keeps a message if it is new, and returns whether it is.
    pub fn add(&mut self, stamp: Dot, publication: &Publication, bytes_max: usize, now: Duration) -> bool {
        if !self.heard.note(stamp, now) {
            return false;
        }
        self.bytes += publication.bytes();
        self.kept.push_back((now, stamp, publication.clone()));
        while let Some((.., old)) = self.kept.pop_front_if(|(at, ..)| self.bytes > bytes_max || *at + KEPT_TIME <= now)
        {
            self.bytes -= old.bytes();
        }
        true
    }

    /// Those whose stamps are wanted, in their order, each with its age in milliseconds.
    pub fn among(&self, is_wanted: impl Fn(Dot) -> bool, now: Duration) -> Vec<(Dot, Publication, u32)> {
        let wanted = self.kept.iter().filter(|(at, stamp, _)| now < *at + KEPT_TIME && is_wanted(*stamp));
        wanted.map(|(at, stamp, it)| (*stamp, it.clone(), now.saturating_sub(*at).as_millis() as u32)).collect()
    }
}
