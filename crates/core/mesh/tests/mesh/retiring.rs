//! `RETIRE` needs proof, `RECOVER` asks afresh, and a retired cell stays retired.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::{CellSpec, Change, Refusal, Version};
use cellmesh_mesh::{Objection, ProposalError};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::TaskKind;
use itertools::iproduct;

use crate::world::{World, field};

const KEY: &str = "{east}crate";
const CORES: [&str; 3] = ["c0", "c1", "c2"];

fn retire(world: &mut World, caller: &str, cell: &str) -> Result<Version, ProposalError> {
    world.order(caller, Change::Retire(cell.into()))
}

fn objection(world: &mut World, caller: &str, cell: &str) -> Option<Objection> {
    let map = world.map.clone();
    world.cell(caller).mesh().fleet().objection_to_retiring(&map, &cell.into())
}

fn ship_and_depots() -> World {
    World::new(3, 3, &[field("ship", &["{east}"])])
}

pub fn truck_behind_a_ship(copies: usize) -> World {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(3, copies, &[field("ship", &["{east}"]), truck]);
    world.cut.extend(CORES.map(|core| ("truck".into(), core.into())));
    world.run_for(Duration::from_secs(30));
    world
}

#[test]
fn a_linked_cell_is_retired_only_once_a_home_has_its_writes_and_those_that_it_carries() {
    for (caller, (writer, cell)) in iproduct!(CORES, [("ship", "ship"), ("truck", "truck"), ("truck", "ship")]) {
        let mut world = truck_behind_a_ship(1);
        world.clogged.extend(CORES.map(Into::into));
        assert!(world.write(writer, KEY));
        world.run_until(|world| world.known_writes(cell, KEY) == 1);
        assert_eq!(retire(&mut world, caller, cell), Err(Objection::UnsentWrites(cell.into()).into()), "at {caller}");
        assert!(world.serves(cell, KEY));

        world.clogged.clear();
        retire(&mut world, caller, cell).unwrap();
        assert_eq!(world.known_writes(&world.homes(KEY)[0], KEY), 1);
    }
}

#[test]
fn a_dark_cell_that_a_range_lists_is_retired_only_by_force() {
    for cell in ["ship", "c2"] {
        let mut world = ship_and_depots();
        world.dark.insert(cell.into());
        world.run_for(Duration::from_secs(10));
        assert!(world.write(cell, KEY));
        assert_eq!(retire(&mut world, "c0", cell), Err(Objection::Dark(cell.into()).into()));
        world.order("c0", Change::RetireByForce(cell.into())).unwrap();
    }
}

#[test]
fn a_dark_cell_that_has_handed_everything_over_needs_no_force() {
    let mut world = ship_and_depots();
    assert!(world.write("ship", KEY));
    world.propose("c0", Change::Release("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.settle();
    world.kill("ship");
    retire(&mut world, "c0", "ship").unwrap();
}

#[test]
fn no_write_slips_in_between_the_proof_and_the_retirement() {
    for cell in ["ship", "truck", "c2", "c0"] {
        let mut world = truck_behind_a_ship(3);
        let (ticket, mut saved) = (world.begin_order("c0", Change::Retire(cell.into())), 0);
        while !world.map.cell(&cell.into()).unwrap().is_retired() {
            assert_eq!(world.cell("c0").outcomes.get(&ticket), None, "{cell}");
            saved += usize::from(world.write(cell, KEY));
            world.tick();
        }
        world.kill(cell);
        world.run_for(Duration::from_secs(5));
        assert!(saved > 0);
        assert_eq!(world.known_writes("c1", KEY), saved, "{cell}");
    }
}

#[test]
fn a_ship_that_stood_down_serves_again_if_its_caller_dies() {
    let mut world = ship_and_depots();
    world.begin_order("c0", Change::Retire("ship".into()));
    world.run_until(|world| !world.serves("ship", KEY));
    world.kill("c0");
    world.dark.insert("ship".into());
    assert!(world.run_until(|world| world.serves("ship", KEY)) < Duration::from_secs(24));
}

#[test]
fn a_stand_down_that_has_run_out_does_not_begin_again_at_a_restart() {
    let mut world = ship_and_depots();
    world.begin_order("c0", Change::Retire("ship".into()));
    world.run_until(|world| !world.serves("ship", KEY));
    world.kill("c0");
    world.dark.insert("ship".into());
    for seconds in [20..24, 0..5] {
        world.run_for(Duration::from_secs(1));
        world.restart("ship");
        assert!(seconds.contains(&world.run_until(|world| world.serves("ship", KEY)).as_secs()));
    }
}

#[test]
fn of_two_homes_that_vouch_for_each_other_one_stays_and_serves_again_at_once() {
    let mut world = World::new(5, 3, &[]);
    let homes = world.homes(KEY);
    world.clogged.insert(homes[0].as_str().into());
    assert!(world.write(&homes[1], KEY));
    world.run_until(|world| world.known_writes(&homes[2], KEY) == 1);
    let tickets = [1, 2].map(|home| world.begin_order(&homes[0], Change::Retire(homes[home].as_str().into())));
    let are_retired = tickets.map(|ticket| world.outcome(&homes[0], ticket).is_ok());
    assert_ne!(are_retired[0], are_retired[1]);
    let left = &homes[if are_retired[0] { 2 } else { 1 }];
    assert!(world.run_until(|world| world.serves(left, KEY)) < Duration::from_secs(1));
}

#[test]
fn every_depot_reaches_a_ship_that_links_to_one_other() {
    for (caller, uplink) in [("c3", "c4"), ("c4", "c0"), ("c0", "c3")] {
        let mut world = World::new(5, 1, &[field("ship", &["{east}"])]);
        let slot = world.map.slot_at(Position::of(KEY.as_bytes())).clone();
        if slot.homes[0].as_str() != uplink {
            world
                .propose("c0", Change::Move { slot: slot.id, from: slot.homes[0].clone(), to: uplink.into() })
                .unwrap();
        }
        assert!(world.write("ship", KEY));
        world.settle();
        world.run_for(Duration::from_secs(10));
        retire(&mut world, caller, "ship").unwrap();
    }
}

#[test]
fn what_a_home_lacked_of_a_replaced_disk_does_not_keep_the_new_one_from_retiring() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    let home = world.partners("ship", KEY)[0].to_owned();
    world.clogged.insert(home.as_str().into());
    assert!(world.write("ship", KEY));
    let saved = world.cell("ship").replica.published().knowledge;
    world.cell(&home).mesh().handle_confirmed(&"ship".into(), (*saved).clone());
    world.run_for(Duration::from_secs(5));
    assert_eq!(objection(&mut world, "c0", "ship"), Some(Objection::UnsentWrites("ship".into())));

    // The new disk syncs with another home.
    world.kill("ship");
    world.clogged.clear();
    world.cut.insert(("ship".into(), home.as_str().into()));
    world.start_on("ship", MemoryDisk::default());
    world.run_for(Duration::from_secs(30));
    assert_eq!(objection(&mut world, "c0", "ship"), None);
}

#[test]
fn recovery_gives_up_no_home_that_answered_while_it_searched() {
    let mut world = World::new(3, 1, &[]);
    let (home, slot) = (world.homes(KEY).remove(0), world.map.slot_at(Position::of(KEY.as_bytes())).id);
    let caller = CORES.into_iter().find(|core| *core != home).unwrap();
    let ticket = world.begin_order(caller, Change::Recover(slot));
    world.run_for(Duration::from_secs(1));
    world.dark.insert(home.as_str().into());
    assert_eq!(world.outcome(caller, ticket), Err(Refusal::NotLost(slot).into()));
}

#[test]
fn retired_cells_that_link_to_each_other_stay_retired_until_they_are_admitted() {
    let mut world = World::new(5, 5, &[field("ship", &["{east}"])]);
    let retired = ["c3", "c4", "ship"];
    world.dark.extend(retired.map(Into::into));
    world.run_for(Duration::from_secs(5));
    for cell in retired {
        world.propose("c0", Change::RetireByForce(cell.into())).unwrap();
        world.cell(cell).mesh().handle_refusal_as_retired(&"c0".into());
    }
    for _ in 0..2 {
        world.run_for(Duration::from_secs(40));
        assert_eq!(retired.map(|cell| world.view(cell).is_retired), [true; 3]);
        retired.into_iter().for_each(|cell| world.restart(cell));
    }
    world.propose("c0", Change::Admit("ship".into())).unwrap();
    world.dark.remove(&"ship".into());
    world.run_until(|world| !world.view("ship").is_retired);
}

#[test]
fn a_ship_that_is_attached_to_a_retired_depot_finds_a_home_in_service() {
    let mut world = ship_and_depots();
    let home = world.partners("ship", KEY)[0].to_owned();
    let others = Vec::from_iter(CORES.into_iter().filter(|core| *core != home));
    world.dark.extend(["ship".into(), home.as_str().into()]);
    world.cut.extend(others.iter().map(|other| (home.as_str().into(), (*other).into())));
    world.propose(others[0], Change::RetireByForce(home.as_str().into())).unwrap();
    world.cell(&home).mesh().handle_refusal_as_retired(&others[0].into());
    assert!(world.write("ship", KEY));
    world.dark.clear();
    world.run_until(|world| world.known_writes(others[0], KEY) == 1);
}

#[test]
fn a_refusal_by_a_depot_with_an_old_map_ends_with_the_voters_word() {
    for cell in ["ship", "c2"] {
        let mut world = ship_and_depots();
        world.cell(cell).mesh().handle_refusal_as_retired(&"c0".into());
        world.run_until(|world| world.view(cell).is_retired);
        world.run_until(|world| !world.view(cell).is_retired);
    }
}

#[test]
fn no_write_slips_in_at_a_ship_that_restarts_between_its_proof_and_its_retirement() {
    for is_restarted in [false, true] {
        let mut world = ship_and_depots();
        let (ticket, caller) = (world.begin_order("c0", Change::Retire("ship".into())), world.index("c0"));
        world.run_until(|world| !world.serves("ship", KEY));
        // The proof reaches the caller, which is held up before it can propose.
        world.hold(caller, TaskKind::Mesh, true);
        world.run_for(Duration::from_millis(200));
        world.dark.insert("ship".into());
        is_restarted.then(|| world.restart("ship"));
        world.run_for(Duration::from_secs(5));
        assert!(!world.map.cell(&"ship".into()).unwrap().is_retired());
        let saved = usize::from(world.write("ship", KEY));
        world.hold(caller, TaskKind::Mesh, false);
        world.outcome("c0", ticket).unwrap();
        let known = world.known_writes("c1", KEY);
        assert_eq!(known, saved, "RETIRE has left a write behind, with a restart: {is_restarted}");
    }
}

#[test]
fn a_ship_that_was_released_and_admitted_again_is_retired_only_with_its_writes() {
    let mut world = ship_and_depots();
    world.dark.insert("ship".into());
    assert!(world.write("ship", KEY));
    let release = Change::Release("ship".into(), "{east}".parse().unwrap());
    for change in [release, Change::RetireByForce("ship".into()), Change::Admit("ship".into())] {
        world.propose("c0", change).unwrap();
    }
    world.run_for(Duration::from_secs(5));
    assert!(retire(&mut world, "c0", "ship").is_err());
    world.dark.clear();
    world.settle();
    retire(&mut world, "c0", "ship").unwrap();
    assert_eq!(world.known_writes("c0", KEY), 1);
}
