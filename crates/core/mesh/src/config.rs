//! The mesh's waits and limits.

use std::time::Duration;

use cellmesh_map::BalanceConfig;

use crate::{Release, RoundsConfig};

/// The mesh's waits and limits. A cell that is told nothing uses the defaults.
#[derive(Clone, Debug)]
pub struct Config {
    /// What the cell runs.
    pub release: Release,
    /// Its budget of memory. With none it neither tells nor heeds any.
    pub memory_bytes: Option<u64>,
    // It gains a return with 1,000 tags, which takes a tenth of the bytes. It is off because the simulator's links pack
    // nothing; the server turns it on. See journal/shared-windows.md.
    /// Whether a link between the tiers packs long messages by itself, once the upgrade to protocol 8 is finished.
    pub links_pack: bool,
    /// How long a cell dials only the peer that it prefers, before it dials the others too.
    pub dial_stagger: Duration,
    /// How long an unanswered dial may take before a starting cell counts that peer as out of reach. A first
    /// exchange takes up to four round trips, so this is enough for a satellite link.
    pub reach_patience: Duration,
    /// How often a cell that reaches no voter hears a retired core cell out, and for how long at most.
    pub hearing_period: Duration,
    /// How long a field cell's preferred home must be linked, and how far it may be behind, when the cell goes back to it.
    pub return_delay: Duration,
    /// How long a starting core cell catches up with each home, if its disk is not known to be old.
    pub core_catch_up: Duration,
    /// The same for a field cell, whose backlog may take hours and whose clients have no other cell.
    pub field_catch_up: Duration,
    /// The least time between two marks of a disk's progress.
    pub mark_period: Duration,
    /// While only data flows, how often the mesh looks at all its duties.
    pub review_period: Duration,
    /// The least time between two map diffs to the field cells, for each cell of the cluster.
    pub push_gap_per_cell: Duration,
    /// The most that `push_gap_per_cell` adds up to.
    pub push_gap_max: Duration,
    /// The longest that a field cell waits to hear what only other field cells hold, while that keeps changing.
    pub idle_push_gap_max: Duration,
    /// How long a proposal is tried.
    pub proposal_timeout: Duration,
    /// How long one cell has to answer a proposal, a request for its map or a dial, before the next is tried.
    pub attempt_timeout: Duration,
    /// The first pause before a failed step is tried again.
    pub retry_pause: Duration,
    /// The longest such pause.
    pub retry_pause_max: Duration,
    /// The most proposals that may wait at one cell.
    pub proposals_max: usize,
    /// How long a peer may have a map that a voter has not committed, before the voters check their history.
    pub lineage_patience: Duration,
    /// How often a core cell measures its load, and the balancer looks at the reports.
    pub balance_period: Duration,
    /// For how many looks in a row a cell must be too busy, so that a short burst moves nothing.
    pub hot_looks_min: u32,
    /// How long a core cell must be out of reach before the balancer makes its copies anew.
    pub lost_after: Duration,
    /// The balancer leaves a slot that an operator moved alone for one to two times this long.
    pub rest_after_move: Duration,
    /// How long a border between ranges stays once it has no purpose.
    pub join_delay: Duration,
    /// The balancer's thresholds.
    pub balance: BalanceConfig,
    /// Those of collection.
    pub rounds: RoundsConfig,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            release: Release::default(),
            links_pack: false,
            memory_bytes: None,
            dial_stagger: Duration::from_millis(300),
            reach_patience: Duration::from_secs(4),
            hearing_period: Duration::from_secs(20),
            return_delay: Duration::from_secs(5),
            core_catch_up: Duration::from_secs(10),
            field_catch_up: Duration::from_secs(2),
            mark_period: Duration::from_secs(1),
            review_period: Duration::from_secs(1),
            push_gap_per_cell: Duration::from_millis(2),
            push_gap_max: Duration::from_secs(2),
            idle_push_gap_max: Duration::from_secs(8),
            proposal_timeout: Duration::from_secs(15),
            attempt_timeout: Duration::from_secs(4),
            retry_pause: Duration::from_millis(100),
            retry_pause_max: Duration::from_secs(10),
            proposals_max: 4096,
            lineage_patience: Duration::from_secs(1),
            balance_period: Duration::from_secs(3),
            hot_looks_min: 3,
            lost_after: Duration::from_secs(600),
            rest_after_move: Duration::from_secs(600),
            join_delay: Duration::from_secs(3),
            balance: BalanceConfig::default(),
            rounds: RoundsConfig::default(),
        }
    }
}
