//! The options of the drill.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use cellmesh_harness::{ClusterPlan, Remote, Shape};
use clap::value_parser;
use humantime::parse_duration;

use crate::cells::field_cell;
use crate::mix::{FIELD_SHARE, REGION_CELLS, Recipe, Tag};

/// The floor of a long return.
const LONG_FLOOR: Duration = Duration::from_secs(620);

const REMOTE: &str = "On other hosts";

/// What to run the drill on.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Core cells. With twice as many as copies, a slot can move to wholly other homes
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(1..=1000))]
    pub core: u16,
    /// Field cells
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..=1000))]
    pub field: u16,
    /// How many of the field cells go dark [default: all]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub dark: Option<u16>,
    /// Core cells that keep each slot [default: 3, or all if fewer]
    #[arg(long)]
    pub copies: Option<usize>,
    /// The shape of the return, which sets the defaults of --data and --held
    #[arg(long, default_value = "heavy")]
    pub shape: Return,
    /// How much the dark cells write, all together
    #[arg(long)]
    pub data: Option<ByteSize>,
    /// Small keys that each dark cell holds, and that nobody changes
    #[arg(long)]
    pub held: Option<u64>,
    /// Counters under each tag; there are a tenth as many keys of each other model
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u64).range(1..))]
    pub keys: u64,
    // It gains the case where metadata weighs most, at about twice the floor's bytes. It is off because a real
    // backlog is mostly documents; turn it on to judge the wire format. See journal/small-items-on-the-wire.md.
    /// Write no new documents, only counters, members, edges and edits
    #[arg(long)]
    pub small_items: bool,
    /// Foreground requests a second, over all cells
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// The cap on each field cell's link, each way, in Mbit/s; 0 for none
    #[arg(long, default_value_t = 14.0)]
    pub link_mbit: f64,
    /// The round trip of each field cell's link
    #[arg(long, default_value = "50ms", value_parser = parse_duration)]
    pub round_trip: Duration,
    /// Drop the returning cells' links this often during the merge
    #[arg(long, value_parser = parse_duration)]
    pub flap: Option<Duration>,
    /// How long to measure latency before the blackout
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    pub calm: Duration,
    /// How long replicas may stay wrong with no progress before the drill fails
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub patience: Duration,
    /// The MESH READS mode of the load
    #[arg(long, default_value = "merged")]
    pub reads: Reads,
    // It gains drills of more than some 300 cells; the sockets that it saves were not measured. It is off because the
    // other links then have no cap or delay; turn it on for such fleets. See journal/promises.md.
    /// Cap and delay only the dark cells' links. Above some 300 cells, a relay for every link takes too many sockets
    #[arg(long)]
    pub direct: bool,
    // It gains a merge with the balancer at work. It is off because the balancer's moves make runs differ; turn it on
    // to judge the balancer. The gain was not measured on its own. See journal/balancing-merges.md.
    /// Leave the balancer on
    #[arg(long)]
    pub balance: bool,
    /// The program that runs the cells, such as another release [default: this one]
    #[arg(long)]
    pub program: Option<PathBuf>,
    /// Also upgrade the cells to this program, which has the next protocol
    #[arg(long, value_name = "PROGRAM", conflicts_with = "hosts")]
    pub upgrade_to: Option<PathBuf>,
    /// Threads for each cell
    #[arg(long, default_value_t = 2)]
    pub threads: usize,
    /// Memory for each cell
    #[arg(long, default_value = "256MiB")]
    pub memory: String,
    /// The seed of the requests
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the cells' data and logs in this new folder
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Use cells that run on these hosts, one named for each cell. They must be new, from the file of --print-cluster
    #[arg(long, value_delimiter = ',', requires = "password", conflicts_with_all = ["flap", "dir"], help_heading = REMOTE)]
    #[arg(requires = "remote_step")]
    pub hosts: Vec<String>,
    // It gains the cluster file for remote hosts. It is off because no drill runs then; turn it on once, to provision
    // them. The gain was not measured. It has no journal entry.
    /// Print the cluster file for those hosts, and stop
    #[arg(long, requires = "hosts", group = "remote_step", help_heading = REMOTE)]
    pub print_cluster: bool,
    /// Their password
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true, help_heading = REMOTE)]
    pub password: Option<String>,
    /// A shell command that cuts the dark cells off from the others. Cap the links yourself, to --link-mbit
    #[arg(long, requires_all = ["hosts", "restore"], group = "remote_step", help_heading = REMOTE)]
    pub cut: Option<String>,
    /// A shell command that caps the links once the first data is loaded, if they should not be capped before
    #[arg(long, requires = "cut", help_heading = REMOTE)]
    pub cap: Option<String>,
    /// A shell command that restarts every cell before the return, so that no memory has the changes
    #[arg(long, requires = "cut", help_heading = REMOTE)]
    pub restart: Option<String>,
    /// A shell command that ends as the links come back
    #[arg(long, requires = "cut", help_heading = REMOTE)]
    pub restore: Option<String>,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

/// How a backlog compares with what its cell holds, and with its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Return {
    /// The backlog is most of what a cell holds: 32 MB in all
    Heavy,
    /// Each cell holds 2 million keys, some 100 MB, and writes 200 kB
    Light,
    /// Each backlog needs its link for over ten minutes
    Long,
}

/// How reads treat a backlog.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Reads {
    /// The default, which must be right from 60 s after the return
    Merged,
    /// Never wait on a link
    Local,
}

impl Options {
    pub(super) fn remote(&self) -> Option<Remote> {
        let password = self.password.clone().filter(|_| !self.hosts.is_empty())?;
        Some(Remote { hosts: self.hosts.clone(), password })
    }

    /// The cluster file, if that is all that is asked for.
    pub fn cluster_file(&self) -> Option<anyhow::Result<String>> {
        Some(self.remote().filter(|_| self.print_cluster)?.cluster_file(&self.plan(PathBuf::new())))
    }

    pub(super) fn plan(&self, program: PathBuf) -> ClusterPlan {
        let mut plan = ClusterPlan::new(self.program.clone().unwrap_or(program), self.core.into(), 0);
        plan.cells.extend((0..self.field).map(field_cell));
        for (number, cell) in (0..).zip(&mut plan.cells) {
            cell.is_relayed = !self.direct || self.dark_cells().contains(&number);
        }
        plan.copies = self.copies;
        plan.directory = self.dir.clone();
        plan.serve_arguments = vec![format!("--threads={}", self.threads), format!("--memory={}", self.memory)];
        plan
    }

    pub(super) fn recipe(&self) -> Recipe {
        let regions = self.field.div_ceil(REGION_CELLS);
        Recipe { small_items_only: self.small_items, regions, ..Recipe::new(self.keys, 0, self.seed) }
    }

    /// What the dark cells write, all together.
    pub(super) fn dark_data(&self) -> ByteSize {
        let cells = self.dark_cells().len() as u64;
        self.data.unwrap_or(match self.shape {
            Return::Heavy => ByteSize::mb(32),
            Return::Light => ByteSize::kb(200 * cells),
            Return::Long => ByteSize(self.recipe().bytes_for_floor(self.link(), LONG_FLOOR, cells as u16) * cells),
        })
    }

    pub(super) fn copy_count(&self) -> usize {
        self.copies.unwrap_or(3).min(self.core.into())
    }

    pub(super) fn held_keys(&self) -> u64 {
        self.held.unwrap_or(if self.shape == Return::Light { 2_000_000 } else { 0 })
    }

    /// The tags that returning cells hold.
    pub(super) fn dark_tags(&self) -> BTreeSet<Tag> {
        self.dark_cells().flat_map(|cell| Tag::held_by(cell - self.core)).collect()
    }

    pub(super) fn link(&self) -> Shape {
        let bytes_per_second = (self.link_mbit > 0.0).then_some(self.link_mbit * 1e6 / 8.0);
        Shape { bytes_per_second, round_trip: self.round_trip }
    }

    /// Cells are numbered with the core first. The first field cells go dark.
    pub(super) fn dark_cells(&self) -> std::ops::Range<u16> {
        self.core..self.core + self.dark.unwrap_or(self.field).min(self.field)
    }

    /// The index of a cell among the field cells, if it is one.
    pub(super) fn field_index(&self, cell: u16) -> Option<u16> {
        cell.checked_sub(self.core)
    }

    /// The foreground requests a second at one cell.
    pub(super) fn rate_at(&self, cell: u16) -> f64 {
        if self.field_index(cell).is_none() {
            return f64::from(self.rate) * (1.0 - FIELD_SHARE) / f64::from(self.core);
        }
        let rate = f64::from(self.rate) * FIELD_SHARE / f64::from(self.field);
        rate.min(self.recipe().rate_allowed(self.link(), self.field))
    }
}
