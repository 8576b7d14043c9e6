//! The options of a storm. Every host is given the same.

use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use cellmesh_harness::Shape;
use clap::{ValueEnum, value_parser};
use humantime::parse_duration;
use serde::Serialize;

use crate::blackout::Return;

const SIZES: &str = "Sizes, if not those of the scale";

/// What to run, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A host for each core cell, then one for the cell that joins, then those that share the field cells
    #[arg(long, required = true, value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// This host's place in the list, from 1. One that is named twice runs twice [default: where this machine's address is]
    #[arg(long)]
    pub place: Option<NonZero<usize>>,
    /// The password of the cells, and of the hosts among each other
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    pub password: String,
    /// The folder for this host's cells and their logs. A later run goes on with the keys that it finds there
    #[arg(long)]
    pub dir: PathBuf,
    /// The share of the full size: 40 core and 240 field cells, 60 of them dark, 2 billion keys, 1.5 million requests a second
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// What to do, always in this order. The keys are stored first in any case
    #[arg(long, value_delimiter = ',', default_value = "calm,most,storm,audit,join")]
    pub steps: Vec<Step>,
    /// Each dark region's backlog and link, in turn. The backlogs are heavy, light and long
    #[arg(long, value_delimiter = ',', default_value = "heavy:lte,light:orbit,long:vsat")]
    pub returns: Vec<Homecoming>,
    /// The link of the field cells that stay linked
    #[arg(long, default_value = "orbit")]
    pub link: LinkKind,
    /// About the floor of a heavy backlog
    #[arg(long, default_value = "32s", value_parser = parse_duration)]
    pub heavy: Duration,
    /// About the floor of a long backlog
    #[arg(long, default_value = "600s", value_parser = parse_duration)]
    pub long: Duration,
    /// Small keys that each cell with a light backlog holds, and that nobody changes
    #[arg(long, default_value_t = 1_000_000)]
    pub held: u64,
    /// The time that one line of progress covers. Steps last a few of them, and the outage one
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub period: Duration,
    // It gains a merge that can be timed without a failover in it. It is off because the storm is to show that one is
    // survived; turn it on to compare merges. The gain was not measured on its own. See journal/balancing-merges.md.
    /// Let no core cell fail during the merge
    #[arg(long)]
    pub no_outage: bool,
    // It gains a run that shows what the balancer does alone. It is off because slots must move in the dark for the
    // storm to be a test of that; turn it on to judge the balancer. The gain was not measured on its own. See
    // journal/balancing-merges.md.
    /// Leave it to the balancer alone to move the dark cells' slots
    #[arg(long)]
    pub no_moves: bool,
    // It gains a test of queries and streams through the blackout. It is off because indexes cost CPU, and the storm's aims
    // are for a cluster without them; turn it on if yours has them. See journal/beyond-the-storm.md.
    /// Keep two indexes of all documents, and a stream with a group for each region
    #[arg(long)]
    pub features: bool,
    /// How long replicas may stay wrong with no progress
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub patience: Duration,
    /// Memory for each core cell
    #[arg(long, default_value = "4GiB")]
    pub memory: String,
    /// Memory for each field cell
    #[arg(long, default_value = "512MiB")]
    pub field_memory: String,
    /// Threads for each core cell. A field cell has one
    #[arg(long, default_value_t = 4)]
    pub threads: usize,
    /// The program that runs the cells [default: this one]
    #[arg(long)]
    pub program: Option<PathBuf>,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    /// Core cells
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000), help_heading = SIZES)]
    pub core: Option<u16>,
    /// Regions, of six field cells each
    #[arg(long, value_parser = value_parser!(u16).range(..=160), help_heading = SIZES)]
    pub regions: Option<u16>,
    /// How many of the regions go dark
    #[arg(long, help_heading = SIZES)]
    pub dark: Option<u16>,
    /// Keys that the core stores before the load begins
    #[arg(long, help_heading = SIZES)]
    pub keys: Option<u64>,
    /// Requests a second at the peak, over all cells
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = SIZES)]
    pub rate: Option<u32>,
    /// Increments a second of the hot counter
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = SIZES)]
    pub hot: Option<u32>,
}

/// One part of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Step {
    /// Only store the keys
    Fill,
    /// The peak load, with nothing else going on
    Calm,
    /// Twice the peak, and then all that the core takes; sent to any core cell, and straight to the homes
    Most,
    /// The blackout and the merge, at the peak, with a core cell that fails
    Storm,
    /// Read stored keys at all their homes, for six periods or until all are read
    Audit,
    /// One more core cell joins at the peak. The folders cannot be used again after this
    Join,
}

/// A kind of link to a field cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
pub enum LinkKind {
    /// 50 Mbit/s and 50 ms
    Orbit,
    /// 14 Mbit/s and 70 ms
    Lte,
    /// 2 Mbit/s and 600 ms
    Vsat,
}

impl LinkKind {
    pub(super) fn shape(self) -> Shape {
        let (megabits, round_trip_ms) = match self {
            Self::Orbit => (50.0, 50),
            Self::Lte => (14.0, 70),
            Self::Vsat => (2.0, 600),
        };
        Shape { bytes_per_second: Some(megabits * 1e6 / 8.0), round_trip: Duration::from_millis(round_trip_ms) }
    }
}

/// How one region returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Homecoming {
    pub(super) backlog: Return,
    pub(super) link: LinkKind,
}

impl FromStr for Homecoming {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (backlog, link) = text.split_once(':').context("give a backlog and a link, as in heavy:lte")?;
        Ok(Self {
            backlog: Return::from_str(backlog, false).map_err(|_| anyhow!("the backlogs are heavy, light and long"))?,
            link: LinkKind::from_str(link, false).map_err(|_| anyhow!("the links are orbit, lte and vsat"))?,
        })
    }
}
