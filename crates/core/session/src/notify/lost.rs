//! Tells core cells how far each run's messages have gone. Each judges for itself what it has [missed](super::turns), and closes
//! the subscribers that were there by then.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Now, Tier, Vector};
use cellmesh_map::Cell;
use cellmesh_mesh::{LostDisk, View};
use itertools::Itertools;

use super::messages::FOR_PUBLISHING;
use super::recent::GAP_MAX;
use super::turns::Point;
use super::wire::{Ask, Loss};
use super::{Notifier, Publication};
use crate::access::User;

/// What the first core cell to link had. It stands for what this one had before its start.
pub(super) struct Baseline {
    had: Vector,
    /// For how long before this cell's start that is known.
    reach: Duration,
}

impl Notifier {
    /// Whether this cell may have had a message before its start, and have given it to a field cell.
    ///
    /// A younger one is sent again if it is kept, and may lie in that cell's gap.
    pub(super) fn may_have_had(&self, stamp: Dot, age: Duration) -> bool {
        let Some(before_start) = age.checked_sub(self.polled_at.uptime).filter(|_| age >= GAP_MAX) else {
            return false;
        };
        self.messages.baseline.as_ref().is_none_or(|it| it.had.has(stamp) || before_start > it.reach)
    }

    /// Closes this cell's subscribers if a depot's disk is gone. Only that could have told of the last messages that it took.
    pub(super) fn follow_lost_disks(&mut self, view: &View) {
        let Some(map) = self.view.map.as_ref().filter(|_| self.view.lost_disks != view.lost_disks) else { return };
        let is_new = |disk: &LostDisk| self.view.lost_disks.iter().all(|(known, _)| known != disk);
        let is_of_depot = |disk: &LostDisk| disk.cell != view.cell && map.cell(&disk.cell).is_some_and(Cell::is_core);
        if view.lost_disks.iter().any(|(disk, _)| is_new(disk) && is_of_depot(disk)) {
            let (loss, own) = (Point::default().loss(Actor(0), Duration::ZERO), view.cell.clone());
            self.close_hearers(&loss, |(cell, _)| *cell == own);
        }
    }

    /// Tells new links the last number of each run that they will not be sent again, of those that come here first.
    pub(super) fn tell_unrepeated(&mut self, hops: &[CellId], now: Now) {
        let old = BTreeMap::from_iter(self.messages.recent.older_than(GAP_MAX, now.uptime));
        let is_first_stop = self.is_first_stop();
        let ends = self.messages.turns.ends().into_iter().filter(|(actor, ..)| is_first_stop(*actor));
        let lasts = ends.map(|(actor, _, dropped)| (actor, old.get(&actor).map_or(dropped, |old| dropped.max(*old))));
        let losses = lasts.filter(|(_, last)| last.sequence > 0).map(|(actor, last)| last.loss(actor, now.uptime));
        let losses = losses.collect_vec();
        losses.iter().for_each(|loss| self.pass_loss(hops, loss, None));
    }

    /// Tells these cells the last number that has come of each run. It may still be on its way to them.
    pub(super) fn tell_had(&mut self, hops: &[CellId], now: Now) {
        let lasts = self.messages.turns.ends().into_iter().map(|(actor, last, _)| last.loss(actor, now.uptime));
        let lasts = lasts.map(|it| (it.stamp, it.age_ms)).collect_vec();
        let known = now.uptime + self.messages.baseline.as_ref().map_or(Duration::ZERO, |it| it.reach);
        for cell in hops {
            self.post.ask(cell, FOR_PUBLISHING, Ask::Had { lasts: lasts.clone(), known_ms: known.as_millis() as u64 });
        }
    }

    /// A core cell that has gone may have reached only some others. If it is back soon, it tells them itself.
    pub(super) fn tell_had_if_due(&mut self, now: Now) {
        if std::mem::take(&mut self.messages.has_lost_core) {
            self.messages.tells_had_at.push_back(now.uptime + GAP_MAX);
        }
        if self.messages.tells_had_at.pop_front_if(|at| *at <= now.uptime).is_some() {
            let hops = self.next_hops().into_iter().filter(|hop| !self.must_skip(hop)).collect_vec();
            self.tell_had(&hops, now);
        }
    }

    pub(super) fn take_had(&mut self, from: &CellId, lasts: Vec<(Dot, u32)>, known_ms: u64, now: Now) {
        if self.post.tier == Tier::Field || self.post.is_field(from) {
            return;
        }
        // A young one may have been on its way here at the stop. Its own cell sends it again, unless that has gone.
        let settled = |&(stamp, age_ms): &(Dot, u32)| {
            let is_young = Duration::from_millis(age_ms.into()) < GAP_MAX / 2;
            Dot { sequence: stamp.sequence.saturating_sub(is_young.into()), ..stamp }
        };
        self.messages.baseline.get_or_insert_with(|| Baseline {
            had: lasts.iter().map(settled).collect(),
            reach: Duration::from_millis(known_ms).saturating_sub(now.uptime),
        });
        let own = self.executor.replica.actor();
        for (stamp, age_ms) in lasts.into_iter().filter(|(stamp, _)| stamp.actor != own) {
            // No link will bring it, and no subscriber here was owed it.
            if Duration::from_millis(age_ms.into()) > now.uptime + GAP_MAX {
                self.take_in((Some(stamp), age_ms), &Publication::loss(None, ""), None, now);
            } else if self.messages.turns.expect(stamp, age_ms, now.uptime) {
                self.close_hearers(&Loss { stamp, channel: None, age_ms }, |_| true);
            }
        }
    }

    /// Tells these cells of a loss, or notes it for those whose links have no room. A field cell names its publisher.
    pub(super) fn pass_loss(&mut self, hops: &[CellId], loss: &Loss, user: Option<&User>) {
        for cell in hops {
            if self.must_skip(cell) {
                let point = Point::new(loss.stamp.sequence, loss.age_ms, self.polled_at.uptime);
                let last = self.messages.skipped.entry(cell.clone()).or_default().entry(loss.stamp.actor).or_default();
                *last = point.max(*last);
            } else {
                let login = user.and_then(|user| self.post.login(cell, user));
                self.post.ask(cell, FOR_PUBLISHING, Ask::Lost { loss: loss.clone(), login });
            }
        }
    }

    /// Tells the cells whose links have room again what was skipped. No later message may go before that.
    pub(super) fn tell_skipped(&mut self, now: Now) {
        for cell in self.messages.skipped.keys().filter(|cell| !self.must_skip(cell)).cloned().collect_vec() {
            for (actor, last) in self.messages.skipped.remove(&cell).unwrap_or_default() {
                self.post.ask(&cell, FOR_PUBLISHING, Ask::Lost { loss: last.loss(actor, now.uptime), login: None });
            }
        }
    }
}
