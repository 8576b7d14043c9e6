//! Consumers of `MESH CHANGES`, subscribers, takers of stock and workers of queues, which run beside a script.

mod consumer;
mod line;
mod queues;
mod stock;
mod subscriber;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_types::testing::queues::Queues;
use consumer::Consumer;
pub use queues::QUEUE_SEEDS;
use rand::SeedableRng;
use subscriber::Subscriber;

use crate::generate::Random;
use crate::world::World;

/// The seeds from this one on have watchers. They are apart, since those change a run's timing and take time.
pub const FIRST_WATCHED_SEED: u64 = 1_000_000_000;

const TICK: Duration = Duration::from_millis(20);
/// How long watchers may take once the replicas agree.
const PATIENCE_SECONDS: u32 = 60;

pub struct Watchers {
    random: Random,
    consumers: Vec<Consumer>,
    /// By cell.
    subscribers: BTreeMap<usize, Subscriber>,
    pub queues: Option<Queues>,
}

impl Watchers {
    /// One consumer keeps to the first cell, one to the last, and one goes from cell to cell. With
    /// even seeds they read all their keys for a rescan.
    pub fn new(seed: u64, world: &World) -> Self {
        let consumers =
            [Some(0), Some(world.cells.len() - 1), None].map(|cell| Consumer::new(cell, seed.is_multiple_of(2))).into();
        let queues = QUEUE_SEEDS.contains(&seed).then(|| world.new_queues());
        Self { random: Random::seed_from_u64(seed), consumers, subscribers: BTreeMap::new(), queues }
    }

    /// Lets time pass, with the watchers at work.
    pub fn watch_for(&mut self, world: &mut World, time: Duration) {
        let end = world.now + time;
        while world.now < end {
            world.run_for(TICK.min(end - world.now));
            self.consumers.iter_mut().for_each(|consumer| consumer.step(world, &mut self.random));
            for cell in world.all() {
                let subscriber = self.subscribers.remove(&cell).or_else(|| Subscriber::new(world, cell));
                self.subscribers.extend(subscriber.and_then(|it| it.step(world)).map(|it| (cell, it)));
            }
        }
    }

    /// Call it when the replicas agree.
    pub fn check(mut self, world: &mut World) {
        let mut verdict = Ok(());
        for _ in 0..PATIENCE_SECONDS {
            self.watch_for(world, Duration::from_secs(1));
            let consumers = self.consumers.iter().try_for_each(|consumer| consumer.check(world));
            verdict = consumers.and_then(|()| self.subscribers.values().try_for_each(|it| it.check(world)));
            if verdict.is_ok() {
                break;
            }
        }
        verdict.unwrap_or_else(|fault| panic!("{fault}"));
        world.check_stock();
        if let Some(queues) = &mut self.queues {
            let is_checked = (0..PATIENCE_SECONDS).any(|_| {
                world.run_for(Duration::from_secs(1));
                queues.check(&mut |line| world.run_on_queue(None, line)).is_some()
            });
            assert!(is_checked, "no home serves the queues");
        }
    }
}

impl World {
    fn home_of(&self, name: &str) -> usize {
        self.index_of(self.map.range_at(Position::of(name.as_bytes())).active_homes().next().expect("all is healed"))
    }

    /// What the reads of a key give at one of its homes, if it exists. The balancer may be moving it.
    fn stored(&self, key: usize) -> Result<Option<Vec<String>>, String> {
        let key = self.keys.get(key);
        let read =
            |line: &String| self.read(self.home_of(&key.name), line).ok_or(format!("no home serves {}", key.name));
        (read(&format!("EXISTS {}", key.name))? != "0").then(|| key.reads().iter().map(read).collect()).transpose()
    }
}
