//! A stream and a list beside a script's writes.

use std::ops::Range;

use cellmesh_replica::{Access, Refusal};
use cellmesh_types::Command;
use cellmesh_types::testing::queues::{Answer, Queues};
use itertools::Itertools;

use crate::world::World;

/// The watched seeds that have them.
pub const QUEUE_SEEDS: Range<u64> = 1_500_000_000..1_600_000_000;

impl World {
    /// They lie beside the run's first key, so that its moves and holds take them along.
    pub(crate) fn new_queues(&self) -> Queues {
        let [stream, list] = ["stream", "list"].map(|kind| format!("{}:{kind}", self.keys.get(0).name));
        Queues::new(stream, list)
    }

    /// With no cell, it runs at a home of its key.
    pub(crate) fn run_on_queue(&mut self, cell: Option<usize>, line: &str) -> Option<Answer> {
        let args = line.split(' ').map(str::as_bytes).collect_vec();
        let command = Command::find(args[0])?;
        let keys = command.keys(&args);
        let cell = cell.unwrap_or_else(|| self.home_of(&String::from_utf8_lossy(keys[0])));
        let access = if command.is_write { Access::Write } else { Access::Read };
        let executed = self
            .awake(cell)?
            .ahead
            .execute(&keys, access, self.clock(cell), |locked, _| (locked[0].seen(), command.run(&args, locked)));
        let executed = executed.ok()?;
        // A reply that waits for a log which has failed is never sent.
        let replica = &self.awake(cell)?.replica;
        if matches!(replica.health(), Err(Refusal::Stopped(_))) && executed.lsn > replica.published().lsn {
            return None;
        }
        let (seen, reply) = executed.value;
        self.trace(format_args!("{} {line} gives {reply:?}", self.cells[cell].spec.name));
        self.follow_replica(cell);
        Some(Answer { reply, seen, dot: executed.dot })
    }
}
