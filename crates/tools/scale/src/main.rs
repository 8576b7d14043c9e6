//! Measures large clusters and the balancer. Every answer under load is checked.

mod balancing;
mod bystanders;
mod churn;
mod core_split;
mod counters;
mod forwarding;
mod gauges;
mod homecoming;
mod hot_counter;
mod long_merge;
mod size;
mod straggler;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cellmesh_drill::field_cell;
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Remote, Tier};
use clap::{Parser, Subcommand};

/// Measures large clusters and the balancer
#[derive(Parser)]
struct Options {
    /// The cellmesh program
    #[arg(long, default_value = "target/release/cellmesh")]
    program: PathBuf,
    /// Core cells
    #[arg(long, default_value_t = 40)]
    core: usize,
    /// Field cells. Each holds a tag of its own, one that six share, and one that all share
    #[arg(long, default_value_t = 0)]
    field: u16,
    /// Requests a second to each core cell, one in five of them a write
    #[arg(long, default_value_t = 500)]
    rate: u32,
    /// The setting `horizon`, if not the default. A short one lets collection rounds end
    #[arg(long)]
    horizon: Option<String>,
    /// Keep the cells' data and logs in this new folder
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Use cells that run on these hosts, as for the drill, and not new ones on this machine
    #[arg(long, value_delimiter = ',', requires = "password", conflicts_with = "dir")]
    hosts: Vec<String>,
    /// Their password
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    #[command(subcommand)]
    case: Case,
}

#[derive(Subcommand)]
enum Case {
    /// Time to form and to spread a map change, then each cell's links, memory and idle traffic
    Size,
    /// Half the load turns to one hash tag: how soon the cells are even again
    HotSpot,
    /// One more core cell joins under load: what moves, and latency meanwhile
    Join {
        /// Values of 1 KB to store first
        #[arg(long, default_value_t = 400_000)]
        values: usize,
    },
    /// Slots move and then split under load, two a second: latency meanwhile
    Moves {
        /// Values of 1 KB to store first
        #[arg(long, default_value_t = 400_000)]
        values: usize,
    },
    /// The CPU time that a request costs the cluster
    Cost,
    /// The same for the relief mix, among depots that are milliseconds apart. Try `--core 12 --rate 20000`
    Forwarding(forwarding::Forwarding),
    /// Every field cell increments one counter: latency, link bytes, and how soon all have the total
    HotCounter(hot_counter::HotCounter),
    /// A cell that holds much returns with few changes, after a move and restarts. It has a cluster of its own
    Homecoming(homecoming::Homecoming),
    /// Three cells merge their dark edits of one document: how long other keys wait. It has a cluster of its own
    Bystanders {
        /// The edits at each cell
        #[arg(long, default_value_t = 100_000)]
        edits: usize,
    },
    /// A ship returns with minutes of bulk: how long other cells' reads of its small keys wait. It has a cluster of its own
    LongMerge(long_merge::LongMerge),
    /// A third of the cells are cut off under load while the rest reshards, and all return at once. Try `--core 12 --field 24`
    CoreSplit(core_split::CoreSplit),
    /// A ship writes more than its short contacts carry: whether its urgent tag keeps up. It has a cluster of its own
    Straggler(straggler::Straggler),
    /// What restarts, splits and moves do to frames and idle links. The field cells hold everything
    Churn {
        /// How many restarts, and how many splits and moves together
        #[arg(long, default_value_t = 1000)]
        count: usize,
    },
}

/// Dials the other cells directly, since a relay for each pair would take more sockets than a process gets.
fn direct(plan: CellPlan) -> CellPlan {
    CellPlan { is_relayed: false, ..plan }
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let mut plan = ClusterPlan::new(&options.program, options.core, 0);
    plan.cells.extend((0..options.field).map(|index| match options.case {
        Case::Churn { .. } => CellPlan { holds: vec!["*".to_owned()], ..field_cell(index) },
        _ => field_cell(index),
    }));
    let shapes_links = matches!(&options.case, Case::HotCounter(case) if case.shapes_links());
    ensure!(!shapes_links || options.hosts.is_empty(), "shape the links between hosts yourself");
    let cuts_links = matches!(options.case, Case::CoreSplit(_) | Case::Forwarding(_));
    let route =
        |cell: CellPlan| if cuts_links || (shapes_links && cell.tier == Tier::Field) { cell } else { direct(cell) };
    plan.cells = plan.cells.into_iter().map(route).collect();
    plan.serve_arguments = ["--threads", "1", "--memory", "256MiB"].map(String::from).into();
    if let Case::Homecoming(case) = &options.case {
        plan = case.plan(&options.program);
    }
    if let Case::Bystanders { .. } = options.case {
        plan = ClusterPlan { serve_arguments: vec!["--threads=1".into()], ..ClusterPlan::new(&options.program, 1, 2) };
    }
    if let Case::LongMerge(_) = options.case {
        plan = long_merge::LongMerge::plan(&options.program);
    }
    if let Case::Straggler(_) = options.case {
        plan = straggler::Straggler::plan(&options.program);
    }
    (plan.directory, plan.horizon) = (options.dir, options.horizon);
    let cluster = match options.password.filter(|_| !options.hosts.is_empty()) {
        Some(password) => {
            ensure!(
                !matches!(
                    options.case,
                    Case::Join { .. }
                        | Case::Churn { .. }
                        | Case::Homecoming(_)
                        | Case::Bystanders { .. }
                        | Case::LongMerge(_)
                        | Case::CoreSplit(_)
                        | Case::Forwarding(_)
                        | Case::Straggler(_)
                ),
                "this case starts cells, so it cannot use --hosts"
            );
            Cluster::attach(plan, &Remote { hosts: options.hosts.clone(), password })?
        }
        None if let Case::Forwarding(case) = &options.case => case.start(plan).await?,
        None => Cluster::start(plan).await?,
    };
    cluster.wait_until_caught_up().await?;
    match options.case {
        Case::Size => size::measure(&cluster).await,
        Case::HotSpot => balancing::hot_spot(&cluster, options.rate).await,
        Case::Join { values } => balancing::join(&cluster, options.rate, values).await,
        Case::Moves { values } => balancing::moves(&cluster, options.rate, values).await,
        Case::HotCounter(case) => case.measure(&cluster, &options.hosts).await,
        Case::Churn { count } => churn::measure(&cluster, count).await,
        Case::Homecoming(case) => case.measure(&cluster).await,
        Case::Bystanders { edits } => bystanders::measure(&cluster, edits).await,
        Case::LongMerge(case) => case.measure(&cluster).await,
        Case::CoreSplit(case) => case.measure(&cluster, options.rate).await,
        Case::Straggler(case) => case.measure(&cluster).await,
        Case::Forwarding(case) => case.measure(&cluster, options.rate).await,
        Case::Cost => size::cost(&cluster, options.rate).await,
    }
}
