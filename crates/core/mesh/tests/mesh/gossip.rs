//! How often field cells hear of the map while it keeps changing.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;

use crate::world::{World, field};

#[test]
fn a_ship_hears_less_often_of_ranges_that_it_does_not_hold() {
    let ships = ["east", "west"];
    let mut world = World::new(1, 1, &ships.map(|ship| field(ship, &[&format!("{{{ship}}}")])));
    world.limits.mesh.as_mut().unwrap().push_gap_per_cell = Duration::from_millis(200);
    world.restart("c0");
    world.settle();
    let mut versions = [BTreeSet::new(), BTreeSet::new()];
    for step in 1..100 {
        let at = Position(Position::of_tag(b"east").start().0 + step);
        let slot = world.map.slot_at(at).id;
        world.propose("c0", Change::Split { slot, at }).unwrap();
        world.tick();
        for (ship, seen) in ships.iter().zip(&mut versions) {
            seen.insert(world.view(ship).map.as_ref().unwrap().version());
        }
    }
    let [own, foreign] = versions.map(|seen| seen.len());
    assert!(foreign > 3 && foreign * 3 < own * 2, "{own} and {foreign}");
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.view("west").map.as_ref().unwrap().version(), world.map.version());
}
