//! The cells of a drill, numbered with the core first, and what the field cells among them hold.

use std::ops::Range;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, Command, Tier};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;

use crate::mix::Tag;

/// The `index`th field cell, which holds the tags that the mix sends it.
pub fn field_cell(index: u16) -> CellPlan {
    // Two of the first 542 names of one kind hash alike, which `provision` refuses.
    let kind = if index < 500 { "field" } else { "camp" };
    CellPlan::field(format!("{kind}-{}", index + 1), Tag::held_by(index).map(|tag| tag.to_string()))
}

pub struct Cells {
    pub cluster: Cluster,
    pub names: Vec<String>,
    pub fields: Range<u16>,
    /// Core cells that keep each slot.
    pub copies: usize,
    pub progress: ProgressBar,
}

impl Cells {
    pub fn new(cluster: Cluster, copies: usize, progress: ProgressBar) -> Self {
        let (names, fields) = (cluster.names(), cluster.names_in(Tier::Field));
        let first = names.iter().take_while(|name| !fields.contains(name)).count() as u16;
        Self { fields: first..first + fields.len() as u16, cluster, names, copies, progress }
    }

    /// The core cells that the cluster began with.
    pub fn cores(&self) -> Range<u16> {
        0..self.fields.start
    }

    pub fn name(&self, cell: u16) -> &str {
        &self.names[usize::from(cell)]
    }

    /// The index of a cell among the field cells, if it is one.
    pub fn field_index(&self, cell: u16) -> Option<u16> {
        self.fields.contains(&cell).then(|| cell - self.fields.start)
    }

    /// What a field cell holds.
    pub fn tags(&self, cell: u16) -> [Tag; 3] {
        Tag::held_by(cell - self.fields.start)
    }

    pub async fn connect(&self, cell: u16) -> Result<Client> {
        self.cluster.connect(self.name(cell)).await
    }

    pub async fn connect_local(&self, cell: u16) -> Result<Client> {
        self.cluster.connect_local(self.name(cell)).await
    }

    /// Stops these cells and starts them again, since after days no memory has the changes.
    pub async fn restart(&self, cells: &[u16]) -> Result<()> {
        try_join_all(cells.iter().map(|cell| self.cluster.stop(self.name(*cell)))).await?;
        cells.iter().try_for_each(|cell| self.cluster.spawn(self.name(*cell)))
    }

    /// Fails unless a dark cell serves its tags, or a linked one has caught up.
    pub async fn check_ready(&self, cell: u16, is_dark: bool) -> Result<()> {
        let mut client = self.connect_local(cell).await?;
        if is_dark {
            let keys = self.tags(cell).map(|tag| tag.to_string());
            return client.run(keys.iter().fold(Command::from("EXISTS"), Command::with)).await.map(drop);
        }
        let status = client.status().await?;
        ensure!(status.caught_up, "{status:?}");
        Ok(())
    }
}
