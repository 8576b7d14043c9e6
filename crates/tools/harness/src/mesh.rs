//! The `MESH` commands that describe a cluster, with their replies as types.

use anyhow::Result;
use serde::Deserialize;

use crate::{Client, Command, ReplyExt};

/// The reply to `MESH STATUS`.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The cell that answered.
    pub name: String,
    /// The newest map that it has heard.
    pub map_version: u64,
    /// It is linked for all that it holds, and knows of no backlog.
    pub caught_up: bool,
    /// It has caught up, and no write is on its way. Older cells do not say.
    pub level: Option<bool>,
    /// Default reads that may have lacked a write of the last minute.
    pub stale_reads: u64,
    /// Reads that waited for their key.
    #[serde(default)]
    pub fetched_reads: u64,
    /// What it sent for fetches and for lists of changed keys.
    #[serde(default)]
    pub fetch_bytes_sent: u64,
    /// What it received for them.
    #[serde(default)]
    pub fetch_bytes_received: u64,
    /// What it has taken as stored rows since it started.
    #[serde(default)]
    pub filled_bytes: u64,
    /// What it has sent on all its links.
    pub link_bytes_sent: u64,
    /// What it has received on them.
    pub link_bytes_received: u64,
}

/// One entry of the reply to `MESH SLOTS`.
#[derive(Clone, Debug, Deserialize)]
pub struct Slot {
    /// Its name in `MESH SPLIT` and `MESH MOVE`.
    pub id: u64,
    /// Its first position. Positions have a fixed width, so they compare as text.
    pub start: String,
    /// Its last position.
    pub end: String,
    /// The core cells that keep it.
    pub homes: Vec<String>,
    /// Those of them that are not current yet.
    #[serde(default)]
    pub joining: Vec<String>,
    /// A new home is still filling.
    pub moving: bool,
}

/// The reply to `MESH LOCATE`.
#[derive(Clone, Debug, Deserialize)]
pub struct Location {
    /// The key's place on the ring.
    pub position: String,
    /// The slot that has this place.
    pub slot: u64,
    /// Every cell that keeps the key, field cells included.
    pub replicas: Vec<String>,
    /// For each of those, whether it is `joining`, `active` or `leaving`.
    pub states: Vec<String>,
}

impl Client {
    /// Asks `MESH STATUS`.
    pub async fn status(&mut self) -> Result<Status> {
        self.run("MESH STATUS").await?.json()
    }

    /// Asks `MESH SLOTS`.
    pub async fn slots(&mut self) -> Result<Vec<Slot>> {
        self.run("MESH SLOTS").await?.json()
    }

    /// Asks `MESH LOCATE`.
    pub async fn locate(&mut self, key: &str) -> Result<Location> {
        self.run(locate(key)).await?.json()
    }

    /// Asks `MESH LOCATE` for each key, in one pipeline.
    pub async fn locate_all(&mut self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<Vec<Location>> {
        let commands: Vec<_> = keys.into_iter().map(locate).collect();
        self.pipeline(&commands).await?.iter().map(ReplyExt::json).collect()
    }
}

fn locate(key: impl AsRef<[u8]>) -> Command {
    Command::from("MESH LOCATE").with(key)
}
