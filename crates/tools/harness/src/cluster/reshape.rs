//! Changes to the map, waited for until they are complete.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;

use super::{Cluster, Tier};
use crate::{Client, Command, Reply, ReplyExt, Slot, command};

impl Cluster {
    /// Sends a change of the map through `cell`, again while the answer is that it should be tried again.
    pub async fn change_map(&self, cell: &str, change: impl Into<Command>) -> Result<()> {
        let change = &change.into();
        let reply: Reply = self
            .wait_for(&format!("the map to take {change:?}"), || async {
                let reply = self.connect(cell).await?.call(change).await?;
                ensure!(!matches!(reply.error_code(), Some("BEHIND" | "NOTREADY" | "OVERLOAD")), "{reply:?}");
                Ok(reply)
            })
            .await?;
        reply.accepted().map(drop).with_context(|| format!("{change:?} failed at {cell}"))
    }

    /// The slot that has `key`, as `cell` knows it.
    pub async fn slot_of(&self, cell: &str, key: &str) -> Result<Slot> {
        let mut client = self.connect(cell).await?;
        let position = client.locate(key).await?.position;
        let slots = client.slots().await?;
        slots.into_iter().find(|slot| (&slot.start..=&slot.end).contains(&&position)).context("the slots have a gap")
    }

    /// Moves one copy of a slot by asking `cell`, and waits until `to` has it and `from` no longer does.
    pub async fn move_slot(&self, cell: &str, slot: u64, from: &str, to: &str) -> Result<()> {
        self.change_map(cell, command!["MESH", "MOVE", slot, from, to]).await?;
        self.wait_for(&format!("slot {slot} to move from {from} to {to}"), || async {
            let slot = find_slot(&mut self.connect(cell).await?, slot).await?;
            let is_home = |name| slot.homes.iter().any(|home| home == name);
            ensure!(!slot.moving && is_home(to) && !is_home(from), "it is {slot:?}");
            Ok(())
        })
        .await
    }

    /// Moves as many copies of a slot as there are core cells without one, and returns how many that was.
    pub async fn move_to_other_homes(&self, cell: &str, slot: u64) -> Result<usize> {
        let homes = find_slot(&mut self.connect(cell).await?, slot).await?.homes;
        let mut others = self.names_in(Tier::Core);
        others.retain(|core| !homes.contains(core));
        // Each slot starts at another cell, so that they do not all go to the same few.
        let first = usize::try_from(slot)?.checked_rem(others.len()).unwrap_or(0);
        others.rotate_left(first);
        // A third of its homes at a time, so that a slot with many takes no longer than one with three.
        for moves in homes.iter().zip(&others).collect::<Vec<_>>().chunks(homes.len().div_ceil(3)) {
            try_join_all(moves.iter().map(|(from, to)| self.move_slot(cell, slot, from, to))).await?;
        }
        Ok(homes.len().min(others.len()))
    }
}

async fn find_slot(client: &mut Client, id: u64) -> Result<Slot> {
    client.slots().await?.into_iter().find(|slot| slot.id == id).with_context(|| format!("there is no slot {id}"))
}
