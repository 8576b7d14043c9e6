//! The steps that harm the network, a process, a disk or a clock.

use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_map::{Map, Status};
use cellmesh_replica::memory::Fault;
use cellmesh_replica::{Claim, Origin, Source, Verdict};

use crate::Action;
use crate::cell::{Backup, Cell};
use crate::driver::Task;
use crate::signing::vouch_for;
use crate::world::World;

const YEAR_MS: i64 = 365 * 86_400_000;
const CLOCK_ERRORS_MS: [i64; 6] = [0, 30_000, -30_000, 3_600_000, 10 * YEAR_MS, -60 * YEAR_MS];

impl World {
    /// Freezes a cell that is awake.
    pub fn pause(&mut self, cell: usize, time: Duration) {
        if self.awake(cell).is_some() {
            self.process(cell).paused_until = self.now + time;
            self.doubt_connections();
        }
    }

    pub(crate) fn inflict(&mut self, action: Action, cell: usize, second: usize, third: usize) {
        let other = second % self.cells.len();
        let others = (0..self.cells.len()).filter(move |&other| other != cell);
        self.clients.had_faults |= !matches!(action, Action::Stray | Action::Tidy | Action::Clock | Action::Backup);
        match action {
            Action::Cut => self.block([(cell, other), (other, cell)]),
            Action::CutOneWay => self.block([(cell, other)]),
            Action::Isolate => self.block(others.flat_map(|other| [(cell, other), (other, cell)])),
            Action::Connect => self.network.blocked.retain(|&pair| pair != (cell, other) && pair != (other, cell)),
            Action::Heal => self.network.blocked.retain(|&(from, to)| from != cell && to != cell),
            Action::Reset => others.for_each(|other| self.close_end(cell, other)),
            Action::Stray => self.stray(cell, other, third),
            Action::Crash => self.crash(cell),
            Action::Start => self.start(cell),
            Action::Restart => {
                self.crash(cell);
                self.start(cell);
            }
            Action::Pause => self.pause(cell, Duration::from_millis(second as u64)),
            Action::Starve => {
                self.starve_tasks(cell, Duration::from_millis(second as u64), Duration::from_millis(third as u64));
            }
            Action::Backup => self.back_up(cell),
            Action::Restore => {
                if let Some(Backup { disk, place, on_disk }) = &self.cells[cell].backup {
                    let place = place + second as u64 % 2;
                    self.clients.had_snapshot |= place == self.cells[cell].place;
                    self.swap_disk(cell, Backup { disk: disk.copy(), place, on_disk: on_disk.clone() });
                }
            }
            Action::Wipe => self.swap_disk(cell, Backup::default()),
            Action::Fill if self.cells[cell].fault == Fault::None => self.cells[cell].set_fault(Fault::Full),
            Action::FailSync if self.awake(cell).is_some() => self.cells[cell].set_fault(Fault::FailingSync),
            Action::Repair if self.cells[cell].fault == Fault::Full => self.cells[cell].set_fault(Fault::None),
            Action::Clock => self.cells[cell].clock_error_ms = CLOCK_ERRORS_MS[second % CLOCK_ERRORS_MS.len()],
            Action::Tidy if self.awake(cell).is_some() => {
                self.process(cell).replica.raise_own_entry().ok();
                self.run_soon(cell, Task::TrimLog);
            }
            _ => {}
        }
    }

    fn block(&mut self, pairs: impl IntoIterator<Item = (usize, usize)>) {
        self.network.blocked.extend(pairs.into_iter().filter(|(from, to)| from != to));
        self.doubt_connections();
    }

    /// A record of history is a frame, and must be harmless at any cell and at any time.
    fn stray(&mut self, from: usize, to: usize, which: usize) {
        let (Some(sender), Some(receiver)) = (self.awake(from), self.awake(to)) else { return };
        let kept = sender.replica.published().history;
        let position = kept.end.saturating_sub(1 + which as u64 % 12).max(kept.start);
        let Some(record) = sender.replica.history(position, 1).and_then(|mut records| records.pop()) else { return };
        // These have no keys, and so no link makes a frame of them.
        if matches!(record.origin, Origin::Drop | Origin::Ingested) {
            return;
        }
        let (base, upto) = (record.before.clone(), record.after.clone());
        let claim = Claim { span: &record.span, base: &base, upto: &upto };
        if !vouch_for(&[claim], &self.cells[from], &self.cells[to]) {
            return;
        }
        let closings = sender.replica.closings_between(&record.span, &base, &upto);
        let known = vec![(record.span.clone(), upto.clone())].into();
        let receipts = sender.replica.receipts_in(&known).try_for_each(|page| receiver.replica.add_receipts(&page?));
        let floor = receiver.replica.raise_floor(&sender.replica.floor_between(&Default::default(), &known));
        if receipts.and(floor).is_err() || receiver.replica.add_closings(&closings).is_err() {
            return;
        }
        let frame = record.frame(record.span.clone());
        if let Ok(Verdict::Accepted(_)) = receiver.replica.accept(&frame, Source(0), self.cells[to].now(self.now)) {
            probe!("sim: a stray frame was accepted");
        }
        self.follow_replica(to);
    }

    fn back_up(&mut self, index: usize) {
        let cell = &mut self.cells[index];
        let mut backup = Backup { disk: cell.disk.copy(), place: cell.place, on_disk: cell.on_disk.clone() };
        backup.disk.set_fault(Fault::None);
        if let Some(process) = &cell.process {
            backup.on_disk.reach.join(&process.replica.latest(&cellmesh_crdt::RING).0);
        }
        cell.backup = Some(backup);
    }

    /// A write may go with a disk only if no replica that is to stay has it. Those on the new disk must arrive.
    fn swap_disk(&mut self, index: usize, Backup { disk, place, on_disk }: Backup) {
        self.crash(index);
        self.forget_ticks(index, None);
        (self.clients.had_disk_loss, self.clients.disk_lost_at) = (true, Some(self.now));
        let lost = std::mem::replace(&mut self.cells[index].on_disk, on_disk);
        (self.cells[index].disk, self.cells[index].place) = (disk, place);
        self.cells[index].set_fault(Fault::None);
        let (cells, map) = (&self.cells, &self.map);
        self.oracle.review(|operation| {
            let has = |cell: &Cell| operation.is_in(&cell.on_disk.durable) && stays(cell, map, operation.position);
            if operation.is_in(&lost.reach) { Some(cells.iter().any(has)) } else { None }
        });
        let restored = &cells[index];
        self.oracle.review(|operation| {
            let was_staying =
                restored.on_disk.map.as_ref().is_some_and(|then| stays(restored, then, operation.position));
            (was_staying && operation.is_in(&restored.on_disk.durable)).then_some(true)
        });
        self.start(index);
        self.forget_lost_voters();
    }
}

/// Whether the map has the cell stay at this position, under the same listing that the cell knows of.
fn stays(cell: &Cell, map: &Map, position: Position) -> bool {
    let listing = |map: &Map| {
        let member = map.range_at(position).member(&cell.spec.name)?;
        (member.status != Status::Leaving).then_some(member.since)
    };
    listing(map).is_some() && listing(map) == cell.on_disk.map.as_deref().and_then(listing)
}
