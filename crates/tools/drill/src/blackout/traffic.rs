//! The load of each phase of the drill, on all its cells at once.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use cellmesh_harness::Command;
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::task::JoinSet;

use super::Drill;
use super::options::Reads;
use crate::load::{Load, Tally};
use crate::mix::{Operation, READS_PER_WRITE, Tag};

const SESSIONS_PER_CELL: usize = 4;
/// More connections for foreground reads. Those at a field cell may each wait for a slow link.
const READ_POOL_FIELD: usize = 32;
const READ_POOL_CORE: usize = 4;
/// Days of darkness are packed into seconds, and only the writes leave a backlog.
const BACKLOG_READS_PER_WRITE: u32 = 1;

/// Load that is under way.
#[derive(Default)]
pub struct Running {
    /// Each gives whether its cell is in the field, and its tally.
    cells: JoinSet<Result<(bool, Tally)>>,
    stop: Arc<AtomicBool>,
}

impl Running {
    /// Ends foreground load, waits for the rest, and returns the tallies of the core and of the field.
    pub async fn finish(mut self) -> Result<[Tally; 2]> {
        self.stop.store(true, Relaxed);
        let mut tiers = [Tally::default(), Tally::default()];
        while let Some(cell) = self.cells.join_next().await {
            let (is_field, tally) = cell??;
            tiers[usize::from(is_field)].absorb(tally);
        }
        Ok(tiers)
    }
}

impl Drill {
    /// Writes the data that every tag starts with, through the first core cell.
    pub(super) fn start_seeding(self: &Arc<Self>) -> Running {
        let recipe = self.options.recipe();
        let tags = (0..self.options.field).flat_map(Tag::held_by).chain([Tag::Core]).unique().collect_vec();
        let mut running = Running::default();
        let writes = tags.into_iter().flat_map(move |tag| recipe.seed_writes(tag));
        running.cells.spawn(Arc::clone(self).load(0, writes.map(Operation::with_command), None));
        running
    }

    /// Sends the mix to `cells` at their foreground rates until it is stopped.
    pub(super) fn start_foreground(self: &Arc<Self>, cells: impl Iterator<Item = u16>) -> Running {
        let mut running = Running::default();
        for cell in cells.filter(|cell| !self.has_outage(*cell)) {
            let stop = Arc::clone(&running.stop);
            let drill = Arc::clone(self);
            let requests = iter::from_fn(move || (!stop.load(Relaxed)).then(|| drill.next(cell, READS_PER_WRITE)));
            running.cells.spawn(Arc::clone(self).load(cell, requests, Some(self.options.rate_at(cell))));
        }
        running
    }

    /// Sends the mix to each dark cell as fast as it answers, until it has written its share of the data.
    pub(super) fn start_backlog(self: &Arc<Self>) -> Running {
        let mut running = Running::default();
        let cells = self.options.dark_cells();
        let share_bytes = self.options.dark_data().as_u64().div_ceil(cells.len() as u64);
        for cell in cells {
            let (drill, mut written_bytes) = (Arc::clone(self), 0);
            let requests = iter::from_fn(move || {
                let (operation, command) =
                    (written_bytes < share_bytes).then(|| drill.next(cell, BACKLOG_READS_PER_WRITE))?;
                if operation.effect.is_some() {
                    written_bytes += command.size_bytes() as u64;
                    drill.dark_bytes.fetch_add(command.size_bytes() as u64, Relaxed);
                }
                Some((operation, command))
            });
            running.cells.spawn(Arc::clone(self).load(cell, requests, None));
        }
        running
    }

    pub(super) fn has_outage(&self, cell: u16) -> bool {
        self.options.outage.as_ref() == Some(&self.names[usize::from(cell)])
    }

    fn next(&self, cell: u16, reads_per_write: u32) -> (Operation, Command) {
        self.mixes[usize::from(cell)].lock().next(reads_per_write).with_command()
    }

    async fn load(
        self: Arc<Self>,
        cell: u16,
        requests: impl Iterator<Item = (Operation, Command)>,
        per_second: Option<f64>,
    ) -> Result<(bool, Tally)> {
        let (name, is_field) = (&self.names[usize::from(cell)], self.options.field_index(cell).is_some());
        let has_slow_link = is_field && (!self.options.direct || self.options.dark_cells().contains(&cell));
        let pool_size = if has_slow_link { READ_POOL_FIELD } else { READ_POOL_CORE };
        let read_pool_size = if per_second.is_some() { pool_size } else { 0 };
        let connect = async |_| match self.options.reads {
            Reads::Merged => self.cluster.connect(name).await,
            Reads::Local => self.cluster.connect_local(name).await,
        };
        let clients = try_join_all((0..read_pool_size + SESSIONS_PER_CELL).map(connect)).await?;
        let oracle = Arc::clone(&self.oracle);
        let is_bystander = !self.options.dark_cells().contains(&cell);
        let watched_tags = if is_bystander { self.options.dark_tags() } else { Default::default() };
        let must_be_fresh = matches!(self.options.reads, Reads::Merged);
        let (name, holds_its_keys) = (name.clone(), is_field);
        let load = Load { oracle, cell, name, holds_its_keys, read_pool_size, watched_tags, must_be_fresh };
        Ok((is_field, load.run(clients, requests, per_second).await?))
    }
}
