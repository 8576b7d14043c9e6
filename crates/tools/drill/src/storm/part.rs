//! A part of the load whose writes one oracle hears of: that of a core cell, or of a region's six cells.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Findings, Traffic};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::layout::Layout;
use super::options::Homecoming;
use super::report::CellMerge;
use crate::blackout::Return;
use crate::cells::Cells;
use crate::check::{Checker, Targets, floor, take_sample};
use crate::load::{Load, Routing};
use crate::mix::{Key, Mix, REGION_CELLS, Tag};
use crate::oracle::Oracle;
use crate::traffic::Clients;

/// One task makes all the requests of a writer, so a core cell gets several.
const WRITERS_PER_CORE_CELL: u32 = 4;
/// Connections for the reads that may each wait for a slow link.
const READ_POOL: usize = 32;
/// How far apart the hosts' clocks may be.
const CLOCK_SPREAD: Duration = Duration::from_millis(200);
/// Each cell's merge is watched by itself. Any more often, and the balancer would take those reads for a hot spot.
const POLL_PAUSE: Duration = Duration::from_millis(400);
const LIGHT_BYTES: u64 = 200_000;

pub struct Part {
    pub checker: Checker,
    pub clients: Vec<Clients>,
    pub region: Option<u16>,
    /// How its cells return, if they go dark.
    pub homecoming: Option<Homecoming>,
}

pub fn dark_tags(cells: &Cells, layout: &Layout) -> BTreeSet<Tag> {
    layout.dark_cells().flat_map(|cell| cells.tags(cell)).collect()
}

impl Part {
    pub fn core(cells: &Arc<Cells>, layout: &Layout, run: u32, cell: u16) -> Self {
        let mut part = Self::new(cells, layout, vec![Tag::Core], None);
        for writer in 0..WRITERS_PER_CORE_CELL {
            let recipe = layout.recipe(run, u32::from(cell) * WRITERS_PER_CORE_CELL + writer);
            part.clients.push(part.clients_at(layout, cell, Mix::new(recipe, cell, None)));
        }
        part
    }

    pub fn region(cells: &Arc<Cells>, layout: &Layout, run: u32, region: u16) -> Self {
        let tags = layout.cells_of(region).map(|cell| cells.tags(cell)[0]).chain([Tag::Region(region)]);
        let mut part = Self::new(cells, layout, tags.collect(), Some(region));
        for cell in layout.cells_of(region) {
            let mix = Mix::new(layout.recipe(run, 0), cell, cells.field_index(cell));
            part.clients.push(part.clients_at(layout, cell, mix));
        }
        part
    }

    fn new(cells: &Arc<Cells>, layout: &Layout, tags: Vec<Tag>, region: Option<u16>) -> Self {
        let oracle = Arc::new(Oracle::of_tags(tags));
        // The cells that write a key share a clock, or a session. But a cell keeps up with the clocks that it hears of.
        oracle.note_clocks(&[vec![0; cells.names.len()], vec![CLOCK_SPREAD.as_nanos() as i64]].concat());
        let checker =
            Checker { cells: Arc::clone(cells), oracle, patience: layout.options.patience, poll_pause: POLL_PAUSE };
        Self { checker, clients: Vec::new(), region, homecoming: region.and_then(|region| layout.homecoming(region)) }
    }

    /// Clients that send `mix` to any cell, and whose answers this part's oracle checks.
    pub fn clients_at(&self, layout: &Layout, cell: u16, mix: Mix) -> Clients {
        let Checker { cells, oracle, .. } = &self.checker;
        let load = Load {
            routing: Routing::FieldPool(READ_POOL),
            watched_tags: dark_tags(cells, layout),
            must_be_fresh: true,
            may_be_closed: !cells.fields.contains(&cell) && !layout.options.no_outage,
            ..Load::new(Arc::clone(oracle), cell, cells.name(cell), cells.fields.contains(&cell))
        };
        Clients { cells: Arc::clone(cells), mix: Arc::new(Mutex::new(mix)), load }
    }

    /// Its cells, if they go dark.
    pub fn dark_cells(&self, layout: &Layout) -> Range<u16> {
        self.homecoming.and(self.region).map_or(0..0, |region| layout.cells_of(region))
    }

    /// The keys that each of its cells holds besides the mix's.
    pub fn held_keys(&self, layout: &Layout) -> u64 {
        let is_light = self.homecoming.is_some_and(|homecoming| homecoming.backlog == Return::Light);
        if is_light { layout.options.held } else { 0 }
    }

    /// What each of its cells writes in the dark.
    pub fn backlog_bytes(&self, layout: &Layout) -> Option<u64> {
        let Homecoming { backlog, link } = self.homecoming?;
        let for_floor = |floor| layout.recipe(0, 0).bytes_for_floor(link.shape(), floor, REGION_CELLS);
        Some(match backlog {
            Return::Heavy => for_floor(layout.options.heavy),
            Return::Light => LIGHT_BYTES,
            Return::Long => for_floor(layout.options.long),
        })
    }

    /// The merge of each of its cells, which went dark at `dark_ns`. A cell has merged once it has its region's
    /// changes, and the homes have its own.
    pub async fn merges(&self, layout: &Layout, dark_ns: u64) -> Result<Vec<Merge>> {
        let Some(homecoming) = self.homecoming else { return Ok(Vec::new()) };
        let Checker { cells, oracle, .. } = &self.checker;
        let changed = oracle.keys_written(&(dark_ns..u64::MAX));
        let replicas = self.checker.locate_everywhere(&changed).await?;
        let merge = |cell: u16| {
            let is_own = |key: &Key| key.tag == cells.tags(cell)[0] || oracle.last_writer(*key) == Some(cell);
            let at_homes = replicas
                .range(cells.cores())
                .map(|(home, keys)| (*home, keys.iter().copied().filter(is_own).collect_vec()));
            let targets = at_homes.chain(replicas.get(&cell).map(|keys| (cell, keys.clone()))).collect();
            let (sample, rest) = take_sample(targets, cell.into());
            Merge { checker: self.checker.clone(), cell, homecoming, dark_ns, sample, rest }
        };
        Ok(self.dark_cells(layout).map(merge).collect())
    }
}

/// The merge of one cell, before it begins.
pub struct Merge {
    checker: Checker,
    cell: u16,
    homecoming: Homecoming,
    dark_ns: u64,
    sample: Targets,
    rest: Targets,
}

/// The merge of one cell, when it is over.
pub struct Merged {
    checker: Checker,
    cell: u16,
    homecoming: Homecoming,
    written_ns: Range<u64>,
    time: Option<Duration>,
    carried: Traffic,
}

impl Merge {
    /// Call it as the links come back.
    pub async fn watch(self) -> Result<Merged> {
        let Self { checker, cell, homecoming, dark_ns, sample, rest } = self;
        let traffic = || checker.cells.cluster.relay.traffic(checker.cells.name(cell));
        let (before, return_ns) = (traffic(), checker.oracle.return_ns().unwrap_or(0));
        let sampled = checker.watch(sample, return_ns).await?;
        let (sampled_ns, carried) = (checker.oracle.now_ns(), traffic().since(before));
        let mut time = None;
        if sampled.is_complete {
            let confirmed = checker.watch(rest, return_ns).await?;
            let ended_ns = sampled_ns.max(confirmed.last_arrival_ns);
            time = confirmed.is_complete.then(|| Duration::from_nanos(ended_ns - return_ns));
        }
        Ok(Merged { checker, cell, homecoming, written_ns: dark_ns..sampled_ns, time, carried })
    }
}

impl fmt::Display for Merged {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.checker.cells.name(self.cell);
        match self.time {
            Some(time) => write!(formatter, "{name} in {:.1} s", time.as_secs_f64()),
            None => write!(formatter, "{name} never"),
        }
    }
}

impl Merged {
    /// Works out the floor, which takes a processor for a while.
    pub async fn judge(self, wrong: &mut Findings) -> Result<CellMerge> {
        let Self { checker: Checker { cells, oracle, .. }, cell, homecoming, written_ns, time, carried } = self;
        let (name, tags) = (cells.name(cell).to_owned(), cells.tags(cell));
        if time.is_none() {
            wrong.add(format_args!("the merge of {name} never ended"));
        }
        let floor = spawn_blocking(move || floor(&oracle, &oracle.keys_written(&written_ns), &written_ns, cell, tags));
        let (floor, cap) = (floor.await??, homecoming.link.shape().bytes_per_second.unwrap_or(f64::INFINITY));
        Ok(CellMerge {
            cell: name,
            kind: format!("{:?} over {:?}", homecoming.backlog, homecoming.link).to_lowercase(),
            seconds: time.map(|time| time.as_secs_f64()),
            floor_seconds: floor.sent_bytes.max(floor.received_bytes) as f64 / cap,
            sending_seconds: carried.sent_bytes.max(carried.received_bytes) as f64 / cap,
            floor_bytes: floor.sent_bytes + floor.received_bytes,
            link_bytes: carried.sent_bytes + carried.received_bytes,
        })
    }
}
