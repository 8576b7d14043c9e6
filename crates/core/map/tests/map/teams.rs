//! Which home a core cell forwards to, whatever teams a slot's homes are in.

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::Change;
use itertools::Itertools;

use crate::{core, finish_moves, formed};

#[test]
fn each_home_gets_an_even_share_and_as_much_of_it_as_possible_from_its_own_team() {
    // So many cells that every team has as many for each seat.
    let mut map = formed(3, (0..90).map(core));
    let (at, cells) = (Position(0), map.cells().map(|cell| cell.name().clone()).collect_vec());
    let of_team = |map: &cellmesh_map::Map, team| {
        let is_free = |cell: &&CellId| map.team_of(cell) == team && !map.slot_at(at).homes.contains(cell);
        cells.iter().find(is_free).unwrap().clone()
    };
    for (team, home_count, within_team) in [(0, 4, 75), (0, 5, 66), (2, 6, 75)] {
        map.apply(&Change::Widen(map.slot_at(at).id, of_team(&map, team))).unwrap();
        finish_moves(&mut map);
        let seats = map.cells().map(|cell| (cell.name(), map.seat_of(cell, at).unwrap())).collect_vec();
        let shares = seats.iter().map(|(_, home)| *home).counts();
        let (least, most) = shares.values().minmax().into_option().unwrap();
        assert!(shares.len() == home_count && most - least <= 3, "{shares:?}");
        let count = seats.iter().filter(|(cell, home)| map.team_of(cell) == map.team_of(home)).count();
        assert!(count.abs_diff(within_team) <= 2, "{count} with {home_count} homes");
    }
}
