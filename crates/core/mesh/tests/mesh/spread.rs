//! Which homes the field cells choose when some would have far more to merge than others.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;

use crate::world::{World, field};

const REGIONS: usize = 4;
const HOLDERS: usize = 6;

/// Gives the key's slot these homes.
fn place(world: &mut World, key: &str, homes: [String; 3]) {
    let slot = world.map.slot_at(Position::of(key.as_bytes())).clone();
    let leaving = slot.homes.iter().filter(|home| !homes.contains(&home.to_string()));
    for (from, to) in leaving.zip(homes.iter().filter(|home| !slot.homes.contains(&home.as_str().into()))) {
        world.map.apply(&Change::Move { slot: slot.id, from: from.clone(), to: to.as_str().into() }).unwrap();
    }
}

#[test]
fn returning_cells_spare_a_home_that_merges_for_every_region() {
    let key = |region: usize| format!("{{region-{region}}}");
    let ships = Vec::from_iter((0..REGIONS * HOLDERS).map(|number| (format!("ship-{number}"), key(number / HOLDERS))));
    let mut world =
        World::new(2 * REGIONS + 1, 3, &Vec::from_iter(ships.iter().map(|(ship, key)| field(ship, &[key]))));
    world.propose("c0", Change::Balance(false)).unwrap();
    world.dark.extend(ships.iter().map(|(ship, _)| ship.as_str().into()));
    for region in 0..REGIONS {
        place(&mut world, &key(region), [0, 2 * region + 1, 2 * region + 2].map(|number| format!("c{number}")));
    }
    world.settle();
    world.dark.clear();
    // With a backlog they stay at the home that they first attach to.
    ships.iter().for_each(|(ship, _)| world.cell(ship).mesh().handle_backlog(true));
    world.settle();
    world.run_for(Duration::from_secs(1));

    let mut followers = BTreeMap::<&str, usize>::new();
    ships.iter().for_each(|(ship, key)| *followers.entry(world.partners(ship, key)[0]).or_default() += 1);
    // A hash would send it eight. One that preferred it under the old map may have attached before it heard the new.
    assert!(followers.remove("c0").unwrap_or(0) <= 2, "{followers:?}");
    assert!(followers.values().all(|count| *count <= 4), "{followers:?}");
}
