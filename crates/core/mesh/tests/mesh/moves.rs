//! Joining, leaving, and the operator's commands.

use std::time::Duration;

use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change, Refusal, Stretch};
use cellmesh_mesh::ProposalError;
use cellmesh_sim::TaskKind;

use crate::world::{World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(15);

fn east() -> Stretch {
    "{east}".parse().unwrap()
}

#[test]
fn a_dark_cell_finds_the_new_homes_of_its_writes() {
    let mut world = World::new(8, 3, &[field("ship", &["{east}"])]);
    let old_homes = world.homes(KEY);
    world.dark.insert("ship".into());
    assert!(world.write(&old_homes[0], KEY));
    world.move_all(KEY);
    world.settle();
    assert!(world.write("ship", KEY));
    old_homes.iter().for_each(|home| assert_eq!(world.known_writes(home, KEY), 0, "{home} has dropped the range"));

    world.dark.clear();
    let took = world.run_until(|world| world.homes(KEY).iter().all(|home| world.known_writes(home, KEY) == 2));
    assert!(took <= Duration::from_millis(500), "{took:?} is over five round trips");
    world.settle();
    assert_eq!((world.known_writes("ship", KEY), world.partners("ship", KEY).len()), (2, 1));
}

#[test]
fn a_joiner_serves_only_once_it_covers_a_home() {
    let mut world = World::new(3, 3, &[field("ship", &[])]);
    world.write("c0", KEY);
    world.clogged.insert("ship".into());
    world.propose("c1", Change::Hold("ship".into(), east())).unwrap();
    world.run_for(A_WHILE);
    assert!(!world.serves("ship", KEY) && !world.view("ship").attached);
    world.clogged.clear();
    world.run_until(|world| world.serves("ship", KEY));
    assert_eq!(world.known_writes("ship", KEY), 1);
}

#[test]
fn the_old_home_serves_until_the_new_one_is_current() {
    let mut world = World::new(2, 1, &[]);
    let old = world.homes(KEY).remove(0);
    world.write(&old, KEY);
    world.move_all(KEY);
    let new = world.homes(KEY).remove(0);
    world.clogged.insert(new.as_str().into());
    world.run_for(A_WHILE);
    assert!(world.write(&old, KEY) && !world.serves(&new, KEY));
    world.clogged.clear();
    world.settle();
    assert_eq!((world.known_writes(&old, KEY), world.known_writes(&new, KEY)), (0, 2));
}

#[test]
fn a_leaver_drops_only_once_every_home_has_its_writes() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.propose("c0", Change::Release("ship".into(), east())).unwrap();
    assert!(world.write("ship", KEY), "it has not heard");
    world.kill("c2");
    world.dark.clear();
    world.run_for(A_WHILE);
    world.restart("ship");
    world.run_for(A_WHILE);
    assert!(!world.write("ship", KEY));
    assert_eq!((world.known_writes("ship", KEY), world.partners("ship", KEY).len()), (1, 1));

    world.restart("c2");
    world.settle();
    assert_eq!(["ship", "c0", "c1", "c2"].map(|cell| world.known_writes(cell, KEY)), [0, 1, 1, 1]);
}

#[test]
fn a_cell_takes_a_new_actor_before_it_serves_what_it_dropped() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.write("ship", KEY);
    let actor = world.cell("ship").replica.actor();
    for change in [Change::Release("ship".into(), east()), Change::Hold("ship".into(), east())] {
        world.propose("c0", change).unwrap();
        world.settle();
    }
    assert_ne!(world.cell("ship").replica.actor(), actor);
}

#[test]
fn new_cells_add_themselves_and_get_their_share() {
    let mut world = World::new(3, 2, &[]);
    world.write(&world.homes(KEY)[0], KEY);
    world.add(CellSpec::new("c3", Tier::Core));
    world.add(field("ship", &["{east}"]));
    let slots = |world: &World| world.map.slots().filter(|slot| slot.homes.contains(&"c3".into())).count();
    world.run_until(|world| slots(world) == 6);
    world.run_for(A_WHILE);
    world.settle();
    assert_eq!((slots(&world), world.map.voters().len(), world.known_writes("ship", KEY)), (6, 4, 1));
}

#[test]
fn a_drained_cell_ends_with_nothing() {
    let mut world = World::new(4, 3, &[]);
    let home = world.homes(KEY).remove(0);
    world.write(&home, KEY);
    world.propose("c0", Change::Drain(home.as_str().into())).unwrap();
    world.settle();
    assert!(world.view(&home).served.is_empty());
    assert_eq!((world.known_writes(&home, KEY), world.map.voters().len()), (0, 3));
}

#[test]
fn a_retired_cell_is_shut_out_until_it_is_admitted_and_then_its_writes_merge() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.write("ship", KEY);
    world.propose("c0", Change::Retire("ship".into())).unwrap();
    world.run_for(A_WHILE);
    world.dark.clear();
    world.run_for(A_WHILE);
    assert_eq!(world.known_writes("c0", KEY), 0);
    world.propose("c0", Change::Admit("ship".into())).unwrap();
    world.settle();
    assert!(world.known_writes("c0", KEY) == 1 && world.serves("ship", KEY));
}

#[test]
fn a_field_cell_cannot_change_the_map() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let refused = world.propose("ship", Change::Hold("ship".into(), Stretch::RING));
    assert_eq!(refused, Err(ProposalError::Refused(Refusal::NotAllowed)));
}

#[test]
fn without_a_majority_the_map_stands_still_and_merges_go_on() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.kill("c1");
    world.kill("c2");
    assert_eq!(world.propose("c0", Change::Balance(false)), Err(ProposalError::NoMajority));
    world.restart("c0");
    world.restart("ship");
    world.run_until(|world| world.serves("ship", KEY));
    world.write("ship", KEY);
    world.run_until(|world| world.known_writes("c0", KEY) == 1 && world.serves("c0", KEY));
}

#[test]
fn multi_at_a_dark_cell_pins_the_tag_even_after_a_restart() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let position = Position::of(KEY.as_bytes());
    world.dark.insert("ship".into());
    world.cell("ship").mesh().handle_transaction(position);
    world.tick();
    world.restart("ship");
    world.dark.clear();
    world.run_until(|world| world.map.is_pinned(position.hash_slot()));
}

#[test]
fn a_range_that_is_reserved_after_its_offer_wakes_the_fills() {
    let mut world = World::new(2, 1, &[]);
    let old_home = world.homes(KEY).remove(0);
    let new_home = if old_home == "c0" { "c1" } else { "c0" };
    let (joiner, replica) = (world.index(new_home), world.cell(new_home).replica.clone());
    assert!(world.write(&old_home, KEY));
    world.hold(joiner, TaskKind::Fill, true);
    world.move_all(KEY);
    world.run_until(|_| !replica.reserved().is_empty());
    world.run_for(Duration::from_secs(1));
    // The link first looks at a moment when the range is neither reserved nor accepted.
    world.hold(joiner, TaskKind::Mesh, true);
    replica.set_accepted(replica.accepted());
    assert!(replica.reserved().is_empty());
    world.hold(joiner, TaskKind::Fill, false);
    world.run_for(Duration::from_secs(1));
    world.hold(joiner, TaskKind::Mesh, false);
    world.propose(new_home, Change::Priority(Stretch::RING, 1)).unwrap();
    world.run_until(|world| world.serves(new_home, KEY));
    assert_eq!(world.known_writes(new_home, KEY), 1);
}
