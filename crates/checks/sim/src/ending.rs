//! The end of every run: all faults stop, and the cluster has a minute to be right. Then it must go quiet.

use std::time::Duration;

use cellmesh_crdt::{RING, Spans};
use cellmesh_map::{Change, Range, Standing, Status, Version};
use cellmesh_replica::memory::Fault;
use itertools::Itertools;

use crate::world::World;

const PROMISED_SECONDS: u32 = 60;
/// A proposal from before the healing may still be on its way for this long.
const STRAGGLER_SECONDS: u32 = 20;
const SETTLING: Duration = Duration::from_secs(30);
const IDLING: Duration = Duration::from_mins(2);
const SPELLS_MAX: usize = 4;
/// For the whole cluster, a quarter of the 10 MB a day that one idle link may cost.
const IDLE_BYTES_MAX: usize = 3300;

impl World {
    /// Ends all faults, and waits for the replicas to agree.
    pub(crate) fn heal(&mut self) {
        self.trace(format_args!("HEAL"));
        self.is_healed = true;
        self.network.blocked.clear();
        for cell in 0..self.cells.len() {
            if self.cells[cell].fault == Fault::FailingSync {
                self.crash(cell);
            }
            self.cells[cell].set_fault(Fault::None);
            self.start(cell);
        }
        for second in 1..=PROMISED_SECONDS {
            self.repair_the_map();
            self.run_for(Duration::from_secs(1));
            if second > STRAGGLER_SECONDS && self.check_convergence().is_ok() {
                break;
            }
        }
        self.demand(self.check_convergence());
    }

    pub(crate) fn end(&mut self) {
        self.heal();
        let work = self.work_done();
        self.repeat_every_token();
        self.run_for(SETTLING);
        self.ask_everywhere();
        self.run_for(SETTLING);
        self.check_last_answers();
        self.demand_all_sent();
        self.demand_quiet(work);
        self.demand(self.check_convergence());
    }

    /// Collection may owe a range a round or two after the last write, and the balancer a move after the last reads. A
    /// spell with either in it is not idle, nor is one that begins with their writes still on the way.
    fn demand_quiet(&mut self, mut earlier_work: (u64, Version)) {
        for _ in 0..SPELLS_MAX {
            let (bytes_before, work, level) = (self.network.bytes_sent, self.work_done(), self.check_convergence());
            if work == std::mem::replace(&mut earlier_work, work) {
                self.demand(level.clone());
            }
            self.run_for(IDLING);
            if level.is_ok() && self.work_done() == work {
                let idle_bytes = self.network.bytes_sent - bytes_before;
                return assert!(idle_bytes <= IDLE_BYTES_MAX, "the idle cluster sent {idle_bytes} bytes in {IDLING:?}");
            }
        }
        panic!("rounds or moves never end in an idle cluster");
    }

    /// It changes with each step of a round, and each other change of the map.
    fn work_done(&self) -> (u64, Version) {
        (self.round_steps, self.map.version())
    }

    /// What only an operator may decide: to let a retired cell in again, and to serve a slot that no disk has whole.
    fn repair_the_map(&mut self) {
        let retired = self.map.cells().filter(|cell| cell.standing == Standing::Retired);
        let mut changes = retired.map(|cell| Change::Admit(cell.name().clone())).collect_vec();
        let meshes = || (0..self.cells.len()).filter_map(|cell| self.awake(cell)?.mesh.as_ref());
        let is_lost = |range: &&Range| range.active_homes().next().is_none() && !meshes().any(|it| it.is_whole(range));
        let lost = self.map.ranges().filter(is_lost);
        changes.extend(lost.map(|range| self.map.slot_at(range.stretch.start).id).dedup().map(Change::Recover));
        changes.into_iter().for_each(|change| self.command(change));
    }

    fn demand(&self, verdict: Result<(), String>) {
        if let Err(fault) = verdict {
            self.trace(format_args!("{:#?}", self.map));
            panic!("no convergence: {fault}");
        }
    }

    fn check_convergence(&self) -> Result<(), String> {
        self.map.ranges().try_for_each(|range| self.check_range(range))?;
        (0..self.cells.len()).try_for_each(|cell| self.check_cell(cell))?;
        (0..self.keys.all.len()).try_for_each(|key| self.check_replicas(key))?;
        self.all().try_for_each(|cell| self.check_links(cell))
    }

    fn check_range(&self, range: &Range) -> Result<(), String> {
        if let Some(member) = range.members().iter().find(|member| member.status != Status::Active) {
            return Err(format!("{} is still {:?} in {:?}", member.cell, member.status, range.span()));
        }
        let knowledge = |name| Some(self.awake(self.index_of(name))?.replica.latest(&range.span()).0);
        let known = range.members().iter().map(|member| (&member.cell, knowledge(&member.cell))).collect_vec();
        let is_level = known.iter().map(|(_, known)| known).all_equal();
        is_level.then_some(()).ok_or_else(|| format!("the replicas know different things: {known:#?}"))
    }

    fn check_cell(&self, cell: usize) -> Result<(), String> {
        let name = &self.cells[cell].spec.name;
        let process = self.awake(cell).ok_or("a cell is frozen")?;
        let (view, held) = (process.view(), self.map.held_by(name));
        let known: Spans = process.replica.latest(&RING).0.iter().map(|(span, _)| span.clone()).collect();
        let fault = if view.map.as_deref() != Some(&self.map) {
            "has an old map".to_owned()
        } else if view.served != held || !view.attached {
            format!("serves {:?} of {held:?}; attached: {}", view.served, view.attached)
        } else if &known & &held != known {
            format!("keeps {known:?}, but holds only {held:?}")
        } else if process.replica.journal_faults() > 0 {
            "has a write that its journal lacks".to_owned()
        } else {
            return Ok(());
        };
        Err(format!("{name} {fault}"))
    }

    fn check_links(&self, cell: usize) -> Result<(), String> {
        let (name, process) = (&self.cells[cell].spec.name, self.awake(cell).ok_or("a cell is frozen")?);
        let lagging = process.ends.iter().find(|(_, end)| !end.link.status(&process.replica).caught_up);
        lagging.map_or(Ok(()), |(peer, _)| Err(format!("{name} does not report its link to cell {peer} as caught up")))
    }

    fn check_replicas(&self, index: usize) -> Result<(), String> {
        let key = self.keys.get(index);
        let mut answers = Vec::new();
        for replica in self.map.range_at(key.position).members() {
            let cell = self.index_of(&replica.cell);
            let known = self.knowledge_of(cell, key).unwrap_or_default();
            let mut operations = key.members.iter().flat_map(|member| self.oracle.of(member));
            if let Some(lost) = operations.find(|operation| operation.is_required && !operation.is_in(&known)) {
                return Err(format!("{} lacks the saved write {lost:?}", replica.cell));
            }
            self.check_key(cell, index);
            answers.push(key.reads().iter().map(|line| self.read(cell, line)).collect_vec());
        }
        answers
            .iter()
            .all_equal()
            .then_some(())
            .ok_or_else(|| format!("the replicas of {} differ: {answers:?}", key.name))
    }
}
