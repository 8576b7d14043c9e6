//! A session's part in its cell's [causes](cellmesh_forward::Causes): its reads follow them, and its pops and messages make them.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Dot, Now, Position};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::{ReadMode, Session};

/// A message names at most this many keys. It names no ranges, which would hold up reads of keys that nobody wrote.
const KEYS_MAX: usize = 64;
/// This many of them go with later messages too.
const KEYS_KEPT: usize = 8;

/// The writes that a connection's next message comes after, each with the uptime of its reply.
#[derive(Default)]
pub(crate) struct Trail {
    keys: VecDeque<(Position, Dot, Duration)>,
}

impl Trail {
    #[inline]
    pub fn note(&mut self, dot: Dot, positions: &[Position], now: Duration) {
        for position in positions {
            if self.keys.len() == KEYS_MAX {
                self.keys.pop_front();
            }
            self.keys.push_back((*position, dot, now));
        }
    }

    /// The causes of a message. Unless it `is_last` of those under way, they are kept for the rest.
    pub fn tell(&mut self, is_last: bool, now: Duration) -> Vec<(Stretch, Dot)> {
        let recent = self.keys.iter().filter(|(.., at)| now < *at + CAUSE_LIFE);
        let last = recent.map(|&(position, dot, _)| ((position, dot.actor), dot)).into_grouping_map().max();
        if is_last {
            self.keys.drain(..self.keys.len().saturating_sub(KEYS_KEPT));
        }
        last.into_iter().map(|((at, _), dot)| (Stretch::from(at..=at), dot)).sorted_unstable().collect()
    }
}

impl Session {
    /// Sends the read at hand through the router, if this cell's replica lacks a cause at its keys.
    #[inline]
    pub fn follow_causes(&mut self, positions: &[Position], now: Now) {
        self.is_diverted |= self.lacks_causes(positions, now);
    }

    #[inline]
    pub(super) fn lacks_causes(&self, positions: &[Position], now: Now) -> bool {
        let (causes, replica) = (self.service.forwarder.causes(), &self.service.executor.replica);
        positions.iter().map(|at| Stretch::from(*at..=*at)).any(|key| {
            causes.may_concern(key, now.uptime)
                && self.ahead.mode != ReadMode::Local
                && self.table.is_local(key.start)
                && !causes.lacked_by(&replica.published().knowledge, &[key.span()], self.id, now.uptime).is_empty()
        })
    }

    /// Call it when this cell's replica has handed out an element of these keys.
    pub(super) fn note_handed_out(&self, positions: &[Position], now: Now) {
        let writes = self.service.executor.ahead_of_tags(positions);
        self.service.forwarder.causes().add_guess_of(self.id, &writes, &self.table, now.uptime);
    }
}
