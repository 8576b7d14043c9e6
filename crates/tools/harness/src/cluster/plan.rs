//! What a local cluster is made of.

use std::path::PathBuf;

use serde::Serialize;

/// Whether a cell is in a depot or in the field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    /// Keeps slots.
    Core,
    /// Keeps what it is told to hold, and dials out.
    Field,
}

/// One cell, as in the cluster file.
#[derive(Clone, Debug, Serialize)]
pub struct CellPlan {
    /// Its name.
    pub name: String,
    /// Its tier.
    pub tier: Tier,
    /// Its zone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// What a field cell holds.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<String>,
    /// The field cells that a field cell syncs with directly.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub neighbors: Vec<String>,
    /// Whether the links that it dials go through the relay, which takes a socket for each cell that it may dial.
    #[serde(skip)]
    pub is_relayed: bool,
    /// Whether it has an HTTP port.
    #[serde(skip)]
    pub has_page: bool,
}

impl CellPlan {
    /// A core cell.
    pub fn core(name: impl Into<String>) -> Self {
        let (zone, holds, neighbors) = Default::default();
        Self { name: name.into(), tier: Tier::Core, zone, holds, neighbors, is_relayed: true, has_page: false }
    }

    /// A field cell.
    pub fn field(name: impl Into<String>, holds: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self { tier: Tier::Field, holds: holds.into_iter().map(Into::into).collect(), ..Self::core(name) }
    }
}

/// A cluster to start on this machine.
#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// The `cellmesh` binary.
    pub program: PathBuf,
    /// The cells.
    pub cells: Vec<CellPlan>,
    /// The setting `copies`, if not the default.
    pub copies: Option<usize>,
    /// The setting `horizon`, if not the default.
    pub horizon: Option<String>,
    /// The setting `password`, which sessions then sign in with.
    pub password: Option<String>,
    /// More arguments for `cellmesh serve`.
    pub serve_arguments: Vec<String>,
    /// More environment variables for each cell.
    pub environment: Vec<(String, String)>,
    /// Where to keep the cells' folders and logs. Without it they go in a temporary folder, removed at the end.
    pub directory: Option<PathBuf>,
    /// Makes it a test's cluster. That waits for [room](crate::room_for), and when it is dropped it prints the end of each
    /// cell's log and keeps all of it in this folder.
    pub test_logs: Option<PathBuf>,
}

impl ClusterPlan {
    /// `core-1`… and `field-1`…, with field cells that hold everything. Each cell gets two threads.
    pub fn new(program: impl Into<PathBuf>, core_count: usize, field_count: usize) -> Self {
        let core = (1..=core_count).map(|number| CellPlan::core(format!("core-{number}")));
        let field = (1..=field_count).map(|number| CellPlan::field(format!("field-{number}"), ["*"]));
        Self {
            program: program.into(),
            cells: core.chain(field).collect(),
            copies: None,
            horizon: None,
            password: None,
            serve_arguments: vec!["--threads".to_owned(), "2".to_owned()],
            environment: Vec::new(),
            directory: None,
            test_logs: None,
        }
    }

    /// Adds a cell.
    #[must_use]
    pub fn with(mut self, cell: CellPlan) -> Self {
        self.cells.push(cell);
        self
    }
}
