//! Splits and moves every slot that the dark cells hold.

use std::collections::BTreeSet;

use anyhow::Result;
use cellmesh_harness::command;
use futures_util::future::try_join_all;
use itertools::Itertools;

use super::Drill;

/// Keys of a tag whose positions stand for all of it.
const SAMPLE_KEYS: usize = 65;

impl Drill {
    /// Returns the numbers of splits and of moves.
    pub(super) async fn reshape(&self) -> Result<(usize, usize)> {
        let tags = self.options.dark_tags();
        let sample = |tag| (0..SAMPLE_KEYS).map(move |number| format!("{tag}:{number}"));
        let operator = &self.names[0];
        let mut client = self.cluster.connect(operator).await?;
        // The border falls inside the tag, so that what a cell holds as one range comes to lie in two slots.
        for tag in &tags {
            let mut locations = client.locate_all(sample(tag)).await?;
            locations.sort_by(|one, other| one.position.cmp(&other.position));
            let middle = &locations[SAMPLE_KEYS / 2];
            self.cluster.change_map(operator, command!["MESH", "SPLIT", middle.slot, middle.position]).await?;
        }
        let locations = client.locate_all(tags.iter().flat_map(sample).collect_vec()).await?;
        let slots: BTreeSet<_> = locations.iter().map(|location| location.slot).collect();
        let moves =
            try_join_all(slots.into_iter().map(|slot| self.cluster.move_to_other_homes(operator, slot))).await?;
        Ok((tags.len(), moves.into_iter().sum()))
    }
}
