//! Tests of the map through its changes.

#![cfg(test)]

mod balance;
mod changes;
mod diffs;
mod forgetting;
mod recall;
mod teams;
mod unjoined;
mod voters;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{CellSpec, Change, Claim, ClusterId, DiskId, Map, Status, first_voters};

fn core(index: usize) -> CellSpec {
    CellSpec::new(&format!("c{index}"), Tier::Core)
}

fn ship() -> CellSpec {
    CellSpec { holds: vec!["{east}".parse().unwrap()], ..CellSpec::new("ship", Tier::Field) }
}

fn announce(map: &mut Map, spec: &CellSpec, disk: u64) {
    let replaces = map.cell(&spec.name).map_or(0, |cell| cell.announced);
    map.apply(&Change::Announce { spec: spec.clone(), disk: DiskId(disk), replaces }).unwrap();
}

/// The changes by which the cell would end all its joinings and leavings.
fn endings(map: &Map, cell: &CellId) -> [Change; 2] {
    let claims = |status| {
        let entries = map.ranges_of(cell).filter(|(_, member)| member.status == status);
        let version = |list_version, since| if status == Status::Leaving { list_version } else { since };
        entries
            .map(|(range, own)| Claim { stretch: range.stretch, version: version(range.list_version, own.since) })
            .collect()
    };
    [Change::Remove(cell.clone(), claims(Status::Leaving)), Change::Activate(cell.clone(), claims(Status::Joining))]
}

fn finish_moves(map: &mut Map) {
    let unsettled = |map: &Map| {
        let mut members = map.ranges().flat_map(|range| range.members());
        members.find(|member| member.status != Status::Active).map(|member| member.cell.clone())
    };
    while let Some(cell) = unsettled(map) {
        endings(map, &cell).iter().for_each(|change| _ = map.apply(change).unwrap());
    }
}

/// A cluster in which every cell has started and joined.
fn formed(copies: usize, cells: impl IntoIterator<Item = CellSpec>) -> Map {
    let cells = Vec::from_iter(cells);
    let mut map = Map::first(ClusterId(1), copies, &cells, &first_voters(&cells));
    cells.iter().for_each(|spec| announce(&mut map, spec, 1));
    finish_moves(&mut map);
    map
}

fn slot_count(map: &Map, cell: &str) -> usize {
    map.slots().filter(|slot| slot.homes.contains(&cell.into())).count()
}
