//! A counter that many ships reset at once.

use std::time::Duration;

use cellmesh_replica::Access;
use cellmesh_types::collect::census;
use cellmesh_types::{Command, testing};
use itertools::Itertools;

use crate::world::{World, field};

const KEY: &str = "{stock}blankets";

/// The reply, and the number of cuts afterwards.
fn run(world: &mut World, cell: &str, line: &str) -> (String, usize) {
    let (now, cell) = (world.clock(cell), world.cell(cell));
    let args = line.split(' ').map(|word| if word == "k" { KEY } else { word }.as_bytes()).collect_vec();
    let command = Command::find(args[0]).unwrap();
    let done = cell.replica.execute(&[KEY.as_bytes()], Access::Write, now, |keys, _| {
        (testing::show(&command.run(&args, keys)), census(keys[0]).cuts)
    });
    cell.replica.settle().unwrap();
    done.unwrap().value
}

#[test]
fn the_homes_trim_the_cuts_of_concurrent_resets_and_every_ship_gets_that() {
    let ships = (0..20).map(|ship| format!("ship-{ship}")).collect_vec();
    let mut world = World::new(2, 2, &ships.iter().map(|ship| field(ship, &["{stock}"])).collect_vec());
    ships.iter().for_each(|ship| _ = run(&mut world, ship, "INCRBY k 1000"));
    world.run_for(Duration::from_secs(10));
    for ship in &ships {
        run(&mut world, ship, "SET k 100");
        run(&mut world, ship, "INCR k");
    }
    world.run_for(Duration::from_secs(10));
    let mut shown = ships.iter().map(String::as_str).chain(["c0", "c1"]).map(|cell| run(&mut world, cell, "GET k"));
    let (value, cuts) = shown.all_equal_value().expect("the replicas agree");
    assert_eq!(value, "120");
    assert!(cuts < 20 * cellmesh_crdt::CROWDED_VERSIONS, "{cuts} of {} are left", 20 * 19);
}
