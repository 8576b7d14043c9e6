//! A session's part in its cell's [causes](cellmesh_forward::Causes): its reads follow them, and its pops and messages make them.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Actor, Dot, Now, Position};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_map::Stretch;
use foldhash::HashMap;
use itertools::Itertools;

use super::{ReadMode, Session};
use crate::forward::Table;

/// A message names this many keys. Its publisher's earlier writes count for their whole ranges.
const KEYS_MAX: usize = 8;

/// The writes that a connection's next message comes after, each with the uptime of its reply.
#[derive(Default)]
pub(crate) struct Trail {
    keys: VecDeque<(Position, Dot, Duration)>,
    ranges: HashMap<(Stretch, Actor), (u64, Duration)>,
    /// Whether the keys have gone with a message. They go with the next ones too, until there is a new write.
    is_told: bool,
}

impl Trail {
    #[inline]
    pub fn note(&mut self, dot: Dot, positions: &[Position], table: &Table, now: Duration) {
        if std::mem::take(&mut self.is_told) {
            self.keys.clear();
        }
        for position in positions {
            let is_full = self.keys.len() == KEYS_MAX;
            if let Some((position, dot, at)) = self.keys.pop_front_if(|_| is_full) {
                let last = self.ranges.entry((table.stretch(table.index_of(position)), dot.actor)).or_default();
                *last = (dot.sequence.max(last.0), at);
            }
            self.keys.push_back((*position, dot, now));
        }
    }

    /// The causes of a message. Unless it `is_last` of those under way, they are kept for the rest.
    pub fn tell(&mut self, is_last: bool, now: Duration) -> Vec<(Stretch, Dot)> {
        self.is_told |= is_last;
        let keys = self.keys.iter().map(|&(position, dot, at)| (Stretch::from(position..=position), dot, at));
        let ranges = self.ranges.drain().map(|((range, actor), (sequence, at))| (range, Dot { actor, sequence }, at));
        let recent = keys.chain(ranges).filter(|(.., at)| now < *at + CAUSE_LIFE);
        recent.map(|(stretch, dot, _)| (stretch, dot)).sorted_unstable().collect()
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
                && !causes.lacked_by(&replica.published().knowledge, &[key.span()], now.uptime).is_empty()
        })
    }

    /// Call it when this cell's replica has handed out an element of these keys.
    pub(super) fn note_handed_out(&self, positions: &[Position], now: Now) {
        let writes = self.service.executor.ahead_of_tags(positions);
        self.service.forwarder.causes().add_guess(&writes, &self.table, now.uptime);
    }
}
