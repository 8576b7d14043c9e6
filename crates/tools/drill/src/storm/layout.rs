//! What the options come to: the size of the cluster, each cell's host, link and load.

use std::net::TcpListener;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cellmesh_harness::{CellPlan, ClusterPlan, Remote};
use itertools::Itertools;

use super::options::{Homecoming, LinkKind, Options, Step};
use crate::cells::field_cell;
use crate::mix::{FIELD_SHARE, REGION_CELLS, Recipe, SHELF_KEYS};

/// Counters under each tag of the field.
const FIELD_KEYS: u64 = 1000;
/// Each writer at the core has a counter for so many stored keys, up to a limit.
const KEYS_PER_CORE_COUNTER: u64 = 100;
const CORE_KEYS_MAX: u64 = 100_000;
/// Five of a region's six cells increment the hot counter.
const HOT_CELLS_PER_REGION: u16 = 5;

pub struct Layout {
    pub options: Options,
    /// This host's place in the list.
    pub place: usize,
    pub core: u16,
    pub regions: u16,
    /// The first regions go dark.
    pub dark: u16,
    pub shelves: u32,
    pub peak: f64,
    hot: f64,
}

impl Layout {
    pub fn new(options: Options) -> Result<Self> {
        ensure!(options.scale > 0.0 && options.scale <= 4.0, "the scale must be above 0, and at most 4");
        ensure!(!options.period.is_zero(), "the period must be above 0");
        let scaled = |full: f64| (full * options.scale).ceil();
        let (core, regions) = [options.core, options.regions].map(|count| count.unwrap_or(scaled(40.0) as u16)).into();
        let (needed, given) = (usize::from(core) + if regions > 0 { 2 } else { 0 }, options.hosts.len());
        let needed = needed.max(usize::from(core) + usize::from(options.steps.contains(&Step::Join)));
        ensure!(given >= needed, "with {core} core cells this run needs {needed} hosts or more, and has {given}");
        let dark = options.dark.unwrap_or(scaled(10.0) as u16).min(regions);
        ensure!(dark > 0 || !options.steps.contains(&Step::Storm), "a storm needs a dark region");
        Ok(Self {
            place: find_place(&options)?,
            shelves: options.keys.unwrap_or(scaled(2e9) as u64).div_ceil(SHELF_KEYS).try_into()?,
            peak: options.rate.map_or(scaled(1.5e6), f64::from),
            hot: options.hot.map_or(scaled(20_000.0), f64::from),
            core,
            regions,
            dark,
            options,
        })
    }

    pub fn host(&self) -> &str {
        &self.options.hosts[self.place]
    }

    /// The core cell of this host.
    pub fn own_core(&self) -> Option<u16> {
        u16::try_from(self.place).ok().filter(|cell| *cell < self.core)
    }

    pub fn has_the_joiner(&self) -> bool {
        self.place == usize::from(self.core)
    }

    pub fn own_regions(&self) -> impl Iterator<Item = u16> {
        (0..self.regions).filter(|region| self.place_of(*region) == self.place)
    }

    /// The hosts take turns, so that the dark regions are spread over them.
    fn place_of(&self, region: u16) -> usize {
        let first = usize::from(self.core) + 1;
        first + usize::from(region) % (self.options.hosts.len() - first)
    }

    pub fn cells_of(&self, region: u16) -> Range<u16> {
        self.core + region * REGION_CELLS..self.core + (region + 1) * REGION_CELLS
    }

    pub fn dark_cells(&self) -> Range<u16> {
        self.core..self.cells_of(self.dark).start
    }

    pub fn homecoming(&self, region: u16) -> Option<Homecoming> {
        (region < self.dark).then(|| self.options.returns[usize::from(region) % self.options.returns.len()])
    }

    pub fn link(&self, region: u16) -> LinkKind {
        self.homecoming(region).map_or(self.options.link, |homecoming| homecoming.link)
    }

    /// The cluster as it is founded, or with the core cell that joins it last.
    pub fn plan(&self, program: &Path, has_joiner: bool) -> (ClusterPlan, Remote) {
        let options = &self.options;
        let mut plan = ClusterPlan::new(options.program.as_deref().unwrap_or(program), self.core.into(), 0);
        let mut hosts = options.hosts[..self.core.into()].to_vec();
        for field in 0..self.regions * REGION_CELLS {
            plan.cells.push(field_cell(field));
            hosts.push(options.hosts[self.place_of(field / REGION_CELLS)].clone());
        }
        if has_joiner {
            plan.cells.push(CellPlan::core(self.joiner()));
            hosts.push(options.hosts[usize::from(self.core)].clone());
        }
        let is_core = self.place <= usize::from(self.core);
        let (threads, memory) = if is_core { (options.threads, &options.memory) } else { (1, &options.field_memory) };
        plan.serve_arguments = vec![format!("--threads={threads}"), format!("--memory={memory}")];
        plan.directory = Some(options.dir.clone());
        (plan, Remote { hosts, password: options.password.clone() })
    }

    pub fn joiner(&self) -> String {
        format!("core-{}", self.core + 1)
    }

    /// Each writer has keys of its own at the core, and nobody but a region's cells writes under its tag. So the oracle
    /// of one host hears of every write to them.
    pub fn recipe(&self, run: u32, writer: u32) -> Recipe {
        Recipe {
            regions: self.regions,
            core_keys: (u64::from(self.shelves) * SHELF_KEYS).div_ceil(KEYS_PER_CORE_COUNTER).min(CORE_KEYS_MAX),
            core_run: run + writer,
            spares_regions: true,
            shelves: self.shelves,
            ..Recipe::new(FIELD_KEYS, run, (run + writer).into())
        }
    }

    /// The requests a second at each cell of a region, when the cluster takes `total`.
    pub fn field_rate(&self, region: u16, total: f64) -> f64 {
        let cells = self.regions * REGION_CELLS;
        (total * FIELD_SHARE / f64::from(cells)).min(self.recipe(0, 0).rate_allowed(self.link(region).shape(), cells))
    }

    /// The core takes the rest, also what thin links keep from the field.
    pub fn core_rate(&self, total: f64) -> f64 {
        let in_field = (0..self.regions).map(|region| self.field_rate(region, total) * f64::from(REGION_CELLS));
        total - in_field.sum::<f64>()
    }

    /// The increments of the hot counter a second at a field cell, if it sends any.
    pub fn hot_rate(&self, cell: u16) -> Option<f64> {
        let rate = self.hot / f64::from(self.regions * HOT_CELLS_PER_REGION);
        ((cell - self.core) % REGION_CELLS < HOT_CELLS_PER_REGION).then_some(rate)
    }
}

fn find_place(options: &Options) -> Result<usize> {
    if let Some(place) = options.place {
        ensure!(place.get() <= options.hosts.len(), "--place is beyond the end of --hosts");
        return Ok(place.get() - 1);
    }
    match options.hosts.iter().positions(|host| TcpListener::bind((&**host, 0)).is_ok()).collect_vec()[..] {
        [place] => Ok(place),
        [] => bail!("this machine has the address of none of --hosts"),
        _ => bail!("this machine has the addresses of several of --hosts; say with --place which this is"),
    }
}
