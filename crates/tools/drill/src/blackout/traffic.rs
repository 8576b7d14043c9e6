//! The load of each phase of the drill, on all its cells at once.

use std::sync::Arc;

use anyhow::Result;
use itertools::Itertools;
use parking_lot::Mutex;

use super::Drill;
use super::options::{Options, Reads};
use crate::check::Checker;
use crate::load::{Load, Routing, Tally};
use crate::mix::{Mix, Tag};
use crate::traffic::{Clients, Running};

/// More connections for foreground reads. Those at a field cell may each wait for a slow link.
const READ_POOL_FIELD: usize = 32;
const READ_POOL_CORE: usize = 4;

pub(super) fn clients(options: &Options, Checker { cells, oracle, .. }: &Checker, cell: u16) -> Clients {
    let (field, is_dark) = (cells.field_index(cell), options.dark_cells().contains(&cell));
    let has_slow_link = field.is_some() && (!options.direct || is_dark);
    let load = Load {
        routing: Routing::Pool(if has_slow_link { READ_POOL_FIELD } else { READ_POOL_CORE }),
        watched_tags: if is_dark { Default::default() } else { options.dark_tags() },
        must_be_fresh: matches!(options.reads, Reads::Merged),
        may_be_overloaded: false,
        ..Load::new(Arc::clone(oracle), cell, cells.name(cell), field.is_some())
    };
    Clients { cells: Arc::clone(cells), mix: Arc::new(Mutex::new(Mix::new(options.recipe(), cell, field))), load }
}

impl Drill {
    /// Writes the data that every tag starts with, through the first core cell.
    pub(super) fn start_seeding(&self) -> Running {
        let tags = (0..self.options.field).flat_map(Tag::held_by).chain([Tag::Core]).unique().collect_vec();
        let mut running = Running::default();
        running.seed(&self.clients[0], tags);
        running
    }

    /// Sends the mix to `cells` at their foreground rates until it is stopped.
    pub(super) fn start_foreground(&self, cells: impl Iterator<Item = u16>) -> Running {
        let mut running = Running::default();
        for cell in cells {
            running.foreground(&self.clients[usize::from(cell)], Some(self.options.rate_at(cell)));
        }
        running
    }

    /// Sends the mix to each dark cell as fast as it answers, until it has written its share of the data.
    pub(super) fn start_backlog(&self) -> Running {
        let (mut running, cells) = (Running::default(), self.options.dark_cells());
        let share_bytes = self.options.dark_data().as_u64().div_ceil(cells.len() as u64);
        for cell in cells {
            running.backlog(&self.clients[usize::from(cell)], share_bytes, Arc::clone(&self.dark_bytes));
        }
        running
    }

    /// Ends the load, and returns the tallies of the core and of the field.
    pub(super) async fn finish(&self, mut running: Running) -> Result<[Tally; 2]> {
        running.finish().await?;
        Ok(running.take(|cell| self.cells.fields.contains(&cell).into()))
    }
}
