//! A subscriber to all keys. Unless it is closed, it must hear of every key that has changed since it subscribed.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_types::testing::show;

use super::line::Line;
use crate::Task;
use crate::world::World;

const CHANNELS: &str = "__keyspace@0__:";

pub struct Subscriber {
    line: Line,
    /// When its subscription was confirmed.
    since: Option<Duration>,
    /// When it last heard of each key.
    heard: BTreeMap<String, Duration>,
}

impl Subscriber {
    pub fn new(world: &World, cell: usize) -> Option<Self> {
        let mut line = Line::open(world, cell)?;
        line.send(&format!("PSUBSCRIBE {CHANNELS}*"));
        Some(Self { line, since: None, heard: BTreeMap::new() })
    }

    /// Returns nothing once it is closed.
    pub fn step(mut self, world: &mut World) -> Option<Self> {
        self.line.poll(world).then_some(())?;
        world.run_soon(self.line.cell, Task::Notify);
        for reply in self.line.replies.drain(..) {
            world.trace(format_args!("the subscriber at {} hears {}", self.line.cell, show(&reply)));
            match reply.as_list()? {
                [_, _, channel, _] => _ = self.heard.insert(show(channel).replace(CHANNELS, ""), world.now),
                _ => self.since = Some(world.now),
            }
        }
        Some(self)
    }

    /// A write may go with its disk, and one that is removed again may arrive with its removal.
    pub fn check(&self, world: &World) -> Result<(), String> {
        let Some(since) = self.since.filter(|_| !world.clients.had_disk_loss) else { return Ok(()) };
        for (index, written) in world.last_saved_writes.iter().filter(|(_, written)| **written > since) {
            let name = &world.keys.get(*index).name;
            if self.heard.get(name).is_none_or(|heard| heard < written) {
                return Err(format!("the subscriber at {} missed the write to {name} at {written:?}", self.line.cell));
            }
        }
        Ok(())
    }
}
