//! The keys that make the store large. Each core host writes a part of them at its own cell, and later reads them back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::Findings;
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::cells::Cells;
use crate::held::Held;
use crate::mix::{BATCH_KEYS, SHELF_KEYS, Tag};
use crate::reshape::positions_of;

const SHELVES_WRITTEN_AT_ONCE: usize = 8;
/// The reads of all hosts gather at the slowest depot, and too many would keep it overloaded.
const SHELVES_READ_AT_ONCE: usize = 2;

/// The shelves that are `cell`'s part. No slot may move while the hosts work this out.
///
/// The slots take turns, so that all links have work. Each goes in the order of the ring, which is the cheapest for a disk.
pub async fn part_of(cells: &Cells, cell: u16, shelves: u32) -> Result<Vec<u32>> {
    let (mut client, mut own) = (cells.connect(cell).await?, Vec::new());
    for batch in (0..shelves).collect_vec().chunks(BATCH_KEYS) {
        let locations = client.locate_all(batch.iter().map(|shelf| Tag::Shelf(*shelf).to_string())).await?;
        for (shelf, mut location) in batch.iter().zip(locations) {
            location.replicas.sort();
            if location.replicas[*shelf as usize % location.replicas.len()] == cells.name(cell) {
                own.push((location.slot, (location.position, *shelf)));
            }
        }
    }
    let slots = own.into_iter().into_group_map().into_values();
    let turns = slots.flat_map(|shelves| shelves.into_iter().sorted().map(|(_, shelf)| shelf).enumerate());
    Ok(turns.sorted().map(|(_, shelf)| shelf).collect())
}

pub async fn write(cells: &Arc<Cells>, cell: u16, shelves: &[u32]) -> Result<()> {
    let start = |shelf: &u32| {
        let (cells, held) = (Arc::clone(cells), Held::shelf(*shelf));
        // A cell refuses writes while the other homes are too far behind.
        let write = async move {
            let attempt = || async { held.write(&mut cells.connect(cell).await?).await };
            cells.cluster.wait_for("a shelf to be stored", attempt).await
        };
        tokio::spawn(write)
    };
    stream::iter(shelves).map(start).buffer_unordered(SHELVES_WRITTEN_AT_ONCE).map(|ended| ended?).try_collect().await
}

/// Reads this cell's share of the shelves at their homes, in a random order, for at most `time`. Returns how many keys
/// that was.
pub async fn audit(cells: &Arc<Cells>, cell: u16, shelves: u32, time: Duration) -> Result<(u64, Findings)> {
    let mut own = (cell.into()..shelves).step_by(cells.cores().len()).collect_vec();
    own.shuffle(&mut rand::rng());
    let (end, slots) = (Instant::now() + time, cells.connect(cell).await?.slots().await?);
    let check = async |shelf: u32| {
        let held = Held::shelf(shelf);
        // The balancer may have split the shelf.
        let positions = positions_of(cells, Tag::Shelf(shelf)).await?;
        let [first, last] = [positions.start(), positions.end()].map(|position| format!("{position:016x}"));
        let homes = slots.iter().filter(|slot| slot.start <= last && first <= slot.end).flat_map(|slot| &slot.homes);
        let homes = cells.cores().filter(|core| homes.clone().any(|home| home == cells.name(*core)));
        let (counts, mut wrong) = held.check(cells, homes).await?;
        if counts.iter().sum::<u64>() != SHELF_KEYS * cells.copies as u64 {
            wrong.add(format_args!("the homes of {}* have {counts:?} keys", held.prefix));
        }
        anyhow::Ok(wrong)
    };
    let in_time = own.into_iter().take_while(|_| Instant::now() < end);
    let all: Vec<_> = stream::iter(in_time).map(check).buffer_unordered(SHELVES_READ_AT_ONCE).try_collect().await?;
    let (keys, mut wrong) = (all.len() as u64 * SHELF_KEYS, Findings::default());
    all.into_iter().for_each(|findings| wrong.absorb(findings));
    Ok((keys, wrong))
}
