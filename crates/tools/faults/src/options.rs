//! The options of the fault suite.

use std::path::PathBuf;
use std::time::Duration;

use cellmesh_harness::{CellPlan, ClusterPlan};
use clap::value_parser;
use humantime::{format_duration, parse_duration};

use crate::keys::Tag;
use crate::nemesis::Fault;

/// What to run the fault suite on.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How long to go on starting rounds
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    pub duration: Duration,
    /// How long load and faults last in each round
    #[arg(long, default_value = "15s", value_parser = parse_duration)]
    pub round: Duration,
    /// Core cells
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(2..=100))]
    pub core: u16,
    /// Field cells; the first two are neighbours
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=100))]
    pub field: u16,
    /// Core cells that keep each slot
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(2..))]
    pub copies: u16,
    /// The cluster's horizon, low so that counters are folded during the run
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub horizon: Duration,
    /// Each cell's memory, low so that cells evict keys and history as they would with real amounts of data
    #[arg(long, default_value = "64MiB", value_name = "SIZE")]
    pub memory: String,
    /// Requests a second, over all cells, while none is held up
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Cause only these faults [default: all]
    #[arg(long, value_delimiter = ',')]
    pub only: Vec<Fault>,
    /// How long replicas may take to agree after a round
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub patience: Duration,
    /// How long a session waits for a reply before it connects again. It must outlast a pause, which is up to 6 s
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    pub reply_patience: Duration,
    /// Add this to the time limits on replies and failovers, and to clients' timeouts, for a machine that is short of CPU
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub slack: Duration,
    /// The seed of the requests and faults. Timing still differs between runs
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the cells' data and logs in this new folder
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Load the running cluster that has these client addresses, all of them, and leave the faults to you
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', conflicts_with_all = ["core", "field", "copies", "horizon", "memory", "only", "dir"])]
    pub against: Vec<String>,
    /// The password of that cluster
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

impl Options {
    pub(crate) fn plan(&self, program: PathBuf) -> ClusterPlan {
        let mut plan = ClusterPlan::new(program, self.core.into(), 0);
        plan.cells.extend((0..self.field).map(|field| CellPlan {
            neighbors: if field == 1 { vec!["field-1".to_owned()] } else { Vec::new() },
            ..CellPlan::field(format!("field-{}", field + 1), Tag::held_by(field).map(|tag| tag.to_string()))
        }));
        plan.copies = Some(self.copies.min(self.core).into());
        plan.horizon = Some(format_duration(self.horizon).to_string());
        plan.directory = self.dir.clone();
        plan.serve_arguments.push(format!("--memory={}", self.memory));
        plan
    }
}
