//! Changes to the map, waited for until they are complete.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{Cluster, Tier};
use crate::{Command, Reply, ReplyExt, Slot, command};

const LISTING_GAP: Duration = Duration::from_millis(50);

/// Each cell's last list of the slots, and when that was asked for.
pub(super) type Listings = Mutex<BTreeMap<String, (Instant, Vec<Slot>)>>;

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
            let slot = self.find_slot(cell, slot).await?;
            let is_home = |name| slot.homes.iter().any(|home| home == name);
            ensure!(!slot.moving && is_home(to) && !is_home(from), "it is {slot:?}");
            Ok(())
        })
        .await
    }

    /// Moves as many copies of a slot as there are core cells without one, and returns how many that was.
    pub async fn move_to_other_homes(&self, cell: &str, slot: u64) -> Result<usize> {
        let homes = self.find_slot(cell, slot).await?.homes;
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

    /// Hundreds of moves may be waited for at once. They share each list, or asking would be most of that cell's work.
    async fn find_slot(&self, cell: &str, id: u64) -> Result<Slot> {
        let (wanted_at, mut listings) = (Instant::now(), self.listings.lock().await);
        let last_at = listings.get(cell).map(|(asked_at, _)| *asked_at);
        if last_at.is_none_or(|at| at < wanted_at) {
            tokio::time::sleep_until(last_at.map_or(wanted_at, |at| at + LISTING_GAP)).await;
            listings.insert(cell.to_owned(), (Instant::now(), self.connect(cell).await?.slots().await?));
        }
        listings[cell].1.iter().find(|slot| slot.id == id).cloned().with_context(|| format!("there is no slot {id}"))
    }
}
