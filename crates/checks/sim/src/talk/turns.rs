//! What makes requests turn from one home to another, and what keeps the next home behind meanwhile.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_forward::succession_at;
use itertools::Itertools;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::record::Verb;
use super::{SESSIONS_PER_CELL, Talk};
use crate::{Action, SimLane, Step, TaskKind};

/// It outlasts the waits of forwarding.
const LONG_LAG: Duration = Duration::from_secs(6);
/// A connection and its router have each had a turn by then.
const MOMENT: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub enum Turn {
    /// The homes hear nothing of each other's writes for a while.
    Lag,
    /// A home says that it is slow, or that it no longer is.
    Slow,
    /// Its requests or its answers are late.
    Late,
    Starve,
    Move,
    Hold,
    /// The asking cell's links break.
    Reset,
    /// A home is cut off from the asking cell, or from all, for a while.
    Cut,
    Isolate,
    Pause,
    Stop,
    Crash,
    /// The home's answers are lost with its link, while the other homes lag.
    LoseAnswers,
    RestartAsker,
    /// The same, after it has written at another home than its first.
    RestartAfterDetour,
    Restore,
    /// A home's connections mix plain writes with decisions, while its router's turns are long and its sync is late.
    Duel,
    /// A write outlasts its client's wait on a late link, and another connection then removes it.
    Outlast,
}

impl Turn {
    /// Those that leave every cell in reach.
    pub const MILD: [Self; 6] = [Self::Slow, Self::Slow, Self::Late, Self::Starve, Self::Move, Self::Hold];
    /// The same, in odd seeds.
    pub const ODD: [Self; 5] = [Self::Duel, Self::Duel, Self::Duel, Self::Duel, Self::Outlast];
    pub const HARSH: [Self; 10] = [
        Self::LoseAnswers,
        Self::RestartAfterDetour,
        Self::Reset,
        Self::Cut,
        Self::Isolate,
        Self::Pause,
        Self::Stop,
        Self::Crash,
        Self::RestartAsker,
        Self::Restore,
    ];
}

impl Talk {
    /// Strikes a home of a set that this cell's clients use.
    pub(super) fn turn(&mut self, turn: Turn, asker: usize, set: usize) {
        // Mostly it is the one that the cell would ask first.
        let (homes, position) = (self.homes_of(set), Position::of(self.name_of(set).as_bytes()));
        let first = self.world.awake(asker).and_then(|process| process.view().homes(position).into_iter().next());
        let first = first.map(|name| self.world.index_of(&name)).filter(|_| self.random.random());
        let Some(home) = first.or(homes.choose(&mut self.random).copied()) else { return };
        let time_ms = self.random.random_range(20..[300, 4000][usize::from(self.has_long_turns)]);
        let (time, any) = (Duration::from_millis(time_ms as u64), self.random.random_range(0..60));
        let step = |action, arguments| Step { action, arguments };
        self.world.trace(format_args!("TURN {turn:?} of cell {home} for cell {asker}, {time:?}"));
        match turn {
            Turn::Lag => self.hold_back_sync(&[SimLane::SyncBulk, SimLane::Fetch][..=any % 2], time * 2),
            Turn::Slow => self.announce_lag(home, Duration::from_millis([0, 96, 768][any % 3])),
            Turn::Late if any % 2 == 0 => self.hold_back_forwarding(home, asker, time),
            Turn::Late => self.hold_back_forwarding(asker, home, time),
            Turn::Starve => self.world.starve_tasks(home, time, Duration::from_millis(1 + any as u64 % 20)),
            Turn::Move => self.strike(step(Action::Move, [home, set, asker])),
            Turn::Hold => self.strike(step([Action::Hold, Action::Release][any % 2], [asker, set, 0])),
            Turn::Reset => self.strike(step(Action::Reset, [asker, 0, 0])),
            Turn::Cut => self.strike_for(time, step(Action::Cut, [home, asker, 0]), Action::Connect),
            Turn::Isolate => self.strike_for(time * 2, step(Action::Isolate, [home, 0, 0]), Action::Heal),
            Turn::Pause => self.strike(step(Action::Pause, [home, time_ms, 0])),
            Turn::Stop => {
                if let Some(process) = self.world.awake(home) {
                    process.service.begin_stop();
                    self.world.follow_replica(home);
                    self.later.push((self.world.now + time, step(Action::Restart, [home, 0, 0])));
                }
            }
            Turn::Crash => self.strike_for(time * 2, step(Action::Crash, [home, 0, 0]), Action::Start),
            Turn::RestartAsker => self.strike(step(Action::Restart, [asker, 0, 0])),
            Turn::LoseAnswers => {
                self.hold_back_sync(&[SimLane::SyncBulk], LONG_LAG);
                self.hold_back_forwarding(home, asker, LONG_LAG);
                let member = self.request(asker, 0, set, Verb::Add);
                self.pass(LONG_LAG / 12);
                self.strike_for(LONG_LAG / 2, step(Action::Isolate, [home, 0, 0]), Action::Heal);
                self.pass(time);
                if let Some(member) = member {
                    self.request(asker, 0, set, Verb::Remove(member));
                }
                self.pass(LONG_LAG);
                self.request(asker, 0, set, Verb::Read);
            }
            Turn::RestartAfterDetour => {
                self.announce_lag(home, Duration::from_millis(768));
                self.chat(asker, set);
                self.pass(LONG_LAG / 4);
                self.hold_back_sync(&[SimLane::SyncBulk], LONG_LAG);
                self.request(asker, 0, set, Verb::Add);
                self.announce_lag(home, Duration::ZERO);
                self.pass(time / 4);
                self.strike(step(Action::Restart, [asker, 0, 0]));
                self.request(asker, 0, set, Verb::Read);
            }
            Turn::Duel => {
                let followers = succession_at(&self.world.map, position).into_iter().skip(1);
                let followers = followers.map(|name| self.world.index_of(name)).chain([asker]).collect_vec();
                self.duel(followers[if any % 4 == 0 { any % followers.len() } else { 0 }], set);
            }
            Turn::Outlast => {
                self.hold_back_sync(&[SimLane::SyncBulk], LONG_LAG / 2 + time * 2);
                homes.iter().for_each(|home| self.hold_back_forwarding(*home, asker, LONG_LAG / 2 + time / 2));
                let Some(member) = self.request(asker, 0, set, Verb::Add) else { return };
                self.pass(LONG_LAG / 6);
                let copies = self.copies(set);
                for home in homes.iter().filter(|it| copies[**it].as_ref().is_none_or(|it| !it.contains(&member))) {
                    self.hold_back_forwarding(*home, asker, Duration::ZERO);
                }
                self.pass(LONG_LAG / 3);
                self.request(asker, 1, set, if any % 3 == 0 { Verb::Delete } else { Verb::Remove(member) });
                self.pass(LONG_LAG / 2);
                self.request(asker, 2, set, Verb::Read);
            }
            Turn::Restore => {
                self.strike(step(Action::Backup, [home, 0, 0]));
                self.later.push((self.world.now + time, step(Action::Restore, [home, any, 0])));
            }
        }
    }

    fn duel(&mut self, cell: usize, set: usize) {
        let gap = self.world.limits.delay_max + self.world.limits.disk_time_max;
        self.world.network.contended.insert(cell);
        for _ in 0..4 {
            let (first, second) = (SESSIONS_PER_CELL, self.random.random_range(0..SESSIONS_PER_CELL * 3));
            [Verb::Add, Verb::Add, Verb::Add].into_iter().for_each(|verb| _ = self.request(cell, first, set, verb));
            self.pass(gap * 8 + Duration::from_millis(150));
            self.request(cell, first, set, Verb::Pop);
            self.pass(MOMENT);
            self.world.hold(cell, TaskKind::Route, true);
            let pause = gap.mul_f64(self.random.random_range(1.0..6.0));
            self.pass(pause);
            // The leader's answers come, and the cell's own writes do not leave.
            for (other, _) in self.world.links().filter(|(_, peer)| *peer == cell).collect_vec() {
                self.world.hold_back(cell, other, &[SimLane::SyncBulk], self.world.now + gap * 6);
            }
            let last = self.record.members(set).pop().map_or(Verb::Delete, Verb::Remove);
            let plain = [Verb::Add, Verb::Delete, Verb::Delete, last][self.random.random_range(0..4)];
            for verb in [Verb::Read, plain, Verb::Pop, Verb::Add, Verb::Read].into_iter().take(3 + second % 3) {
                self.request(cell, second, set, verb);
            }
            self.pass(MOMENT);
            self.world.hold(cell, TaskKind::Route, false);
            self.pass(gap * 8);
        }
        self.world.network.contended.remove(&cell);
    }

    fn announce_lag(&mut self, cell: usize, lag: Duration) {
        if let Some(process) = self.world.awake(cell) {
            process.service.announce_lag(lag);
            self.world.follow_replica(cell);
        }
    }

    fn hold_back_sync(&mut self, lanes: &[SimLane], time: Duration) {
        for (cell, peer) in self.world.links().collect_vec() {
            self.world.hold_back(peer, cell, lanes, self.world.now + time);
        }
    }

    fn hold_back_forwarding(&mut self, from: usize, to: usize, time: Duration) {
        if self.world.links().contains(&(to, from)) {
            self.world.hold_back(from, to, &[SimLane::Forward, SimLane::FirstStream], self.world.now + time);
        }
    }

    fn strike_for(&mut self, time: Duration, step: Step, undoing: Action) {
        self.strike(step);
        self.later.push((self.world.now + time, Step { action: undoing, ..step }));
    }
}
