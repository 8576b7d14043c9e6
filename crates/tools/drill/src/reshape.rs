//! Splits and moves every slot that the dark cells hold.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::Result;
use cellmesh_harness::command;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;

use crate::cells::Cells;
use crate::mix::Tag;

/// Keys of a tag whose positions stand for all of it.
const SAMPLE_KEYS: usize = 65;
const SPLITS_AT_ONCE: usize = 16;

fn sample(tag: Tag) -> impl Iterator<Item = String> {
    (0..SAMPLE_KEYS).map(move |number| format!("{tag}:{number}"))
}

/// Where the keys with this tag lie on the ring.
pub async fn positions_of(cells: &Cells, tag: Tag) -> Result<RangeInclusive<u64>> {
    /// The last bits of a position come from the key, and the rest from its tag.
    const KEY_BITS: u64 = 0xff_ffff;
    let location = cells.connect(rand::random_range(cells.cores())).await?.locate(&tag.to_string()).await?;
    let position = u64::from_str_radix(&location.position, 16)?;
    Ok(position & !KEY_BITS..=position | KEY_BITS)
}

/// Has a slot begin at this position. The balancer may split the slot first, so that it no longer has the position.
async fn split_at(cells: &Cells, position: &str) -> Result<()> {
    let attempt = || async {
        let slots = cells.connect(0).await?.slots().await?;
        match slots.iter().find(|slot| *slot.start < *position && *position <= *slot.end) {
            Some(slot) => cells.cluster.change_map(cells.name(0), command!["MESH", "SPLIT", slot.id, position]).await,
            None => Ok(()),
        }
    };
    cells.cluster.wait_for("a slot to be split", attempt).await
}

async fn split_at_all(cells: &Cells, positions: Vec<String>) -> Result<()> {
    let splits = stream::iter(positions).map(|position| async move { split_at(cells, &position).await });
    splits.buffer_unordered(SPLITS_AT_ONCE).try_collect().await
}

/// Gives each tag slots of its own, so that it can move without the keys around it.
pub async fn set_apart(cells: &Cells, tags: &BTreeSet<Tag>) -> Result<()> {
    let mut borders = Vec::new();
    for tag in tags {
        let positions = positions_of(cells, *tag).await?;
        borders.extend([*positions.start(), positions.end().wrapping_add(1)].map(|border| format!("{border:016x}")));
    }
    split_at_all(cells, borders).await
}

/// Splits each tag, so that what a cell holds as one range comes to lie in two slots, and moves both to other homes.
/// Returns how many copies of each slot moved.
pub async fn split_and_move(cells: &Cells, tags: &BTreeSet<Tag>) -> Result<Vec<Result<usize>>> {
    let (mut client, mut middles) = (cells.connect(0).await?, Vec::new());
    for tag in tags {
        let positions = client.locate_all(sample(*tag)).await?.into_iter().map(|location| location.position);
        middles.extend(positions.sorted().nth(SAMPLE_KEYS / 2));
    }
    split_at_all(cells, middles).await?;
    let locations = client.locate_all(tags.iter().copied().flat_map(sample).collect_vec()).await?;
    let slots: BTreeSet<_> = locations.iter().map(|location| location.slot).collect();
    // The balancer may move a copy first. It leaves a slot alone once that has been moved by hand.
    let attempt = |slot| cells.cluster.move_to_other_homes(cells.name(0), slot);
    Ok(join_all(slots.into_iter().map(|slot| attempt(slot).or_else(move |_| attempt(slot)))).await)
}
