//! A seed's fourth play, which checks that no job is lost. Clients push numbered jobs and pop them through connections, under the
//! script's faults and with small limits. They also read slowly, hang up and break off.
//!
//! In the end each saved job has been given once or is still queued, but for the cases that no cell can know.

mod client;
mod ledger;

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Position, probe};
use cellmesh_replica::memory::Fault;
use client::Client;
use ledger::Ledger;
use rand::{RngExt, SeedableRng};

use crate::generate::Random;
use crate::{Action, Costs, Processors, Script, Step, World};

const FORMING: Duration = Duration::from_secs(8);
const LOOK_GAP: Duration = Duration::from_millis(10);
const STEPS_MAX: usize = 80;
/// The bounds of the time after each step.
const PAUSES: [Duration; 2] = [Duration::from_millis(300), Duration::from_secs(3)];
/// Once the replicas agree, pledges have this long to be settled.
const SETTLING: Duration = Duration::from_secs(30);
/// They have the tags of the script's first keys, so that its moves and holds take them along.
const QUEUES: [&str; 4] = ["{a}list", "{a}ranked", "{b}list", "{c}ranked"];
const CLIENTS_PER_QUEUE: usize = 3;

struct Jobs {
    world: World,
    random: Random,
    clients: Vec<Client>,
    ledgers: Vec<Ledger>,
    /// The core cells that have been down, paused or without a working disk.
    troubled: BTreeSet<usize>,
}

/// Returns a hash of every event and message. Panics if a promise breaks.
pub fn play(script: &Script, traces: bool) -> u64 {
    let mut jobs = Jobs::new(script, traces);
    for step in script.steps.iter().take(STEPS_MAX).filter(|step| !step.action.is_of_clients()) {
        match step.action {
            Action::Wait => jobs.pass(Duration::from_millis(step.arguments[0] as u64).clamp(PAUSES[0], PAUSES[1])),
            _ => jobs.take(*step, script),
        }
    }
    jobs.end()
}

impl Jobs {
    fn new(script: &Script, traces: bool) -> Self {
        let (mut world, mut random) = (script.world(traces), Random::seed_from_u64(script.seed));
        world.has_uneven_keys = true;
        // Links that carry one small frame in a round trip could not catch up with so many writes in the promised minute.
        if world.limits.sync.share_bytes_max < client::LARGE_JOB_BYTES {
            world.limits.sync = cellmesh_sync::Config::default();
        }
        let session = &mut world.limits.session;
        if random.random() {
            session.reply_bytes_max = 2 * client::LARGE_JOB_BYTES;
        }
        if random.random() {
            (session.buffered_bytes_max, session.buffered_bytes_free) = (client::LARGE_JOB_BYTES, 1000);
        }
        world.all().for_each(|cell| world.start(cell));
        if script.seed % 4 == 1 {
            let [task, message] = [200, 100].map(Duration::from_micros);
            let costs = Costs { task, message, kilobyte: message, look: task, command: task };
            world.all().for_each(|cell| world.give_processors(cell, Processors { count: 0.5, costs }));
        }
        world.run_for(FORMING);
        // Few cells pop from each queue, so that one crash excuses little.
        let cell_count = world.cells.len();
        let mut clients = Vec::new();
        for queue in 0..QUEUES.len() {
            let cells = [(); 2].map(|()| random.random_range(0..cell_count));
            clients.extend((0..CLIENTS_PER_QUEUE).map(|index| Client::new(cells[index % 2], queue, index == 0)));
        }
        Self { world, random, clients, ledgers: QUEUES.map(Ledger::new).into(), troubled: BTreeSet::new() }
    }

    /// Takes a step. In half of the seeds the core's faults all befall one cell, and no disk is lost, so that no job may come twice.
    fn take(&mut self, mut step: Step, script: &Script) {
        let [cell, other] = [0, 1].map(|index| step.arguments[index] % self.world.cells.len());
        let (is_core, is_mild) = (cell < script.cores, script.seed.is_multiple_of(2));
        match step.action {
            Action::Wipe | Action::Restore | Action::Retire | Action::Refound if is_mild => return,
            Action::Wipe | Action::Restore | Action::Retire | Action::Refound => {
                self.ledgers.iter_mut().for_each(Ledger::excuse_all);
            }
            Action::Isolate if is_core && is_mild => step.action = Action::Reset,
            Action::Cut | Action::CutOneWay if is_core && other < script.cores && is_mild => {
                step.action = Action::Reset
            }
            Action::Crash | Action::Restart | Action::Pause | Action::Starve | Action::Fill | Action::FailSync
                if is_core =>
            {
                step.arguments[0] = self.troubled.first().copied().filter(|_| is_mild).unwrap_or(cell);
                self.troubled.insert(step.arguments[0]);
            }
            Action::Start | Action::Repair if is_core && is_mild => {
                step.arguments[0] = self.troubled.first().copied().unwrap_or(cell);
            }
            _ => {}
        }
        self.world.trace(format_args!("STEP {step}"));
        self.world.take(step);
        self.look();
    }

    fn pass(&mut self, time: Duration) {
        let end = self.world.now + time;
        while self.world.now < end {
            self.world.run_for(LOOK_GAP);
            self.look();
        }
    }

    fn look(&mut self) {
        let world = &mut self.world;
        let is_core = |cell: &usize| world.cells[*cell].is_core();
        let is_core_cut = world.network.blocked.iter().any(|(from, to)| is_core(from) && is_core(to));
        let has_retired = world.map.cells().any(|cell| cell.is_retired());
        for ledger in &mut self.ledgers {
            ledger.may_have_two_winners |= is_core_cut || self.troubled.len() > 1;
            has_retired.then(|| ledger.excuse_all());
        }
        for client in &mut self.clients {
            client.look(world, &mut self.ledgers[client.queue], &mut self.random);
        }
    }

    fn end(mut self) -> u64 {
        let failed =
            Vec::from_iter(self.world.all().filter(|cell| self.world.cells[*cell].fault == Fault::FailingSync));
        failed.into_iter().for_each(|cell| self.world.crash(cell));
        self.look();
        for client in &mut self.clients {
            client.leave(&self.world, &mut self.ledgers[client.queue]);
        }
        self.world.heal();
        self.world.run_for(SETTLING);
        for ledger in &self.ledgers {
            let homes = self.world.map.range_at(Position::of(ledger.name.as_bytes())).active_homes();
            let mut shown = homes.filter_map(|home| self.world.read(self.world.index_of(home), &ledger.listing()));
            ledger.check(&shown.next().expect("a home serves the queue"));
            (!ledger.may_have_two_winners).then(|| probe!("sim: no job of a queue may come twice"));
        }
        self.world.fingerprint.digest()
    }
}
