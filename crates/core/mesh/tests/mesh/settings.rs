//! The cluster's settings reach every cell, and none goes back to older ones or takes a thief's.

use std::time::Duration;

use cellmesh_crdt::{Tier, protocol};
use cellmesh_map::{CellSpec, Change, Refusal, Setting, Settings};
use cellmesh_mesh::ProposalError;
use cellmesh_replica::Keys;
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_sim::SimKeys;
use itertools::Itertools;

use crate::trust::A_WHILE;
use crate::world::{World, field};

fn table(name: &str, revision: u64, value: Option<&str>) -> Settings {
    let mut settings = Settings::default();
    settings.put(name.into(), Setting { revision, value: value.map(Into::into) });
    settings
}

fn set(world: &mut World, edits: Settings) {
    let seen = world.view("c0").settings.clone();
    world.propose("c0", Change::EditSettings { seen, edits }).unwrap();
    world.run_for(Duration::from_secs(2));
}

fn has(world: &World, cell: &str, name: &str) -> bool {
    world.view(cell).settings.value(name).is_some()
}

fn convoy(cores: usize) -> World {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(cores, cores, &[field("ship", &["{east}"]), truck]);
    set(&mut world, table("clerk", 10, Some("may")));
    assert!(has(&world, "ship", "clerk") && has(&world, "truck", "clerk"));
    world
}

#[test]
fn a_change_that_was_worked_out_on_an_older_table_is_refused() {
    let mut world = convoy(1);
    let change = Change::EditSettings { seen: Settings::default(), edits: table("other", 20, Some("may")) };
    let refusal = Refusal::Overtaken(table("clerk", 10, Some("may")));
    assert_eq!(world.propose("c0", change), Err(ProposalError::Refused(refusal)));
}

#[test]
fn a_diff_of_the_map_has_only_the_settings_that_have_changed() {
    let mut world = convoy(1);
    set(&mut world, table("large", 20, Some(&"x".repeat(10_000))));
    let before = world.map.clone();
    set(&mut world, table("clerk", 30, None));
    let diff = world.map.diff_since(before.version());
    assert!(postcard::to_stdvec(&diff).unwrap().len() < 1000);
    assert_eq!(diff.apply_to(Some(&before)).unwrap(), world.map);
}

#[test]
fn restored_voters_get_a_removal_back_from_a_ship_and_keep_what_they_have_set_since() {
    let mut world = convoy(1);
    let (disk, map) = (world.backup("c0"), world.map.clone());
    set(&mut world, table("clerk", 20, None));
    world.dark = ["ship".into(), "truck".into()].into();
    world.tick();
    world.map = map;
    world.start_on("c0", disk);
    world.run_for(A_WHILE);
    assert!(has(&world, "c0", "clerk"));
    set(&mut world, table("auditor", 30, Some("may")));
    world.dark.clear();
    world.run_for(A_WHILE);
    for cell in ["c0", "ship", "truck"] {
        assert!(!has(&world, cell, "clerk") && has(&world, cell, "auditor"), "at {cell}");
    }
    assert_eq!(world.map.settings(), world.view("ship").settings);
}

#[test]
fn a_wiped_only_voter_gets_the_settings_back_from_a_ship() {
    let mut world = convoy(1);
    world.map = world.first_map.clone();
    world.is_formed = false;
    world.start_on("c0", MemoryDisk::default());
    world.run_for(A_WHILE);
    assert!(has(&world, "c0", "clerk") && world.map.settings().value("clerk").is_some());
}

#[test]
fn a_ship_with_a_full_disk_goes_by_a_removal_and_saves_it_once_it_has_room() {
    let mut world = convoy(1);
    world.cell("ship").set_fault(Fault::Full);
    set(&mut world, table("clerk", 20, None));
    assert!(!has(&world, "ship", "clerk"));
    world.dark.insert("ship".into());
    world.cell("ship").set_fault(Fault::None);
    world.run_for(A_WHILE);
    world.restart("ship");
    world.run_for(A_WHILE);
    assert_eq!(world.view("ship").settings, table("clerk", 20, None));
}

/// A table as a courier carries it.
fn signed_by(cell: &str, tier: Tier, settings: &Settings) -> Vec<u8> {
    let text = postcard::to_extend(&("cellmesh settings 1", settings), vec![1]).unwrap();
    postcard::to_extend(&(settings, SimKeys(cell.into(), tier).sign(&text)), vec![1]).unwrap()
}

#[test]
fn only_a_table_that_a_core_cell_in_service_has_signed_is_taken_and_passed_on() {
    let mut world = convoy(3);
    world.propose("c0", Change::RetireByForce("c2".into())).unwrap();
    world.run_for(A_WHILE);
    for (signer, tier, counts) in [("ship", Tier::Field, false), ("c2", Tier::Core, false), ("c1", Tier::Core, true)] {
        let signed = signed_by(signer, tier, &table(signer, 99, Some("may")));
        assert_eq!(world.cell("truck").mesh().handle_carried_settings(&signed).is_some(), counts, "{signer}");
    }
    world.cut.insert(("ship".into(), "truck".into()));
    world.run_for(A_WHILE);
    assert!(!has(&world, "c0", "ship") && !has(&world, "c0", "c2") && has(&world, "c0", "c1"));
}

#[test]
fn restored_voters_get_a_removal_back_though_its_signer_is_retired() {
    for is_retired in [false, true] {
        let mut world = convoy(2);
        let (disks, map) = (["c0", "c1"].map(|cell| (cell, world.backup(cell))), world.map.clone());
        world.cut.extend(["ship", "truck"].map(|cell| (cell.into(), "c0".into())));
        world.run_for(A_WHILE);
        set(&mut world, table("clerk", 20, None));
        world.run_for(A_WHILE);
        world.dark = ["ship".into(), "truck".into()].into();
        world.tick();
        world.cut.clear();
        world.map = map;
        disks.into_iter().for_each(|(cell, disk)| world.start_on(cell, disk));
        world.run_for(A_WHILE);
        assert!(has(&world, "c0", "clerk") && !has(&world, "ship", "clerk"));
        if is_retired {
            world.propose("c0", Change::RetireByForce("c1".into())).unwrap();
            world.kill("c1");
        }
        world.dark.clear();
        world.run_for(4 * A_WHILE);
        assert!(!has(&world, "c0", "clerk"), "the removed user is back, with its signer retired: {is_retired}");
    }
}

#[test]
fn a_restarted_neighbour_that_no_depot_told_gives_a_removal_back_whichever_depot_is_retired() {
    for (left, retired) in [("c0", "c1"), ("c1", "c0")] {
        let mut world = convoy(2);
        let (disks, map) = (["c0", "c1"].map(|cell| (cell, world.backup(cell))), world.map.clone());
        let cuts = [("ship", left), ("truck", left), ("truck", retired)];
        world.cut.extend(cuts.map(|(cell, depot)| (cell.into(), depot.into())));
        world.run_for(A_WHILE);
        set(&mut world, table("clerk", 20, None));
        world.run_for(A_WHILE);
        world.dark = ["ship".into(), "truck".into()].into();
        world.restart("truck");
        world.tick();
        world.cut.clear();
        world.map = map;
        disks.into_iter().for_each(|(cell, disk)| world.start_on(cell, disk));
        world.run_for(A_WHILE);
        world.propose(left, Change::RetireByForce(retired.into())).unwrap();
        world.kill(retired);
        assert!(has(&world, left, "clerk"));
        world.dark = ["ship".into()].into();
        world.run_for(4 * A_WHILE);
        assert!(!has(&world, left, "clerk"), "the removed user is back at {left}");
    }
}

/// A thief with that depot could have signed the same: see `journal/bugs/known-20-a-removed-user-comes-back.md`.
#[test]
fn the_core_names_a_user_whose_removal_only_a_retired_depot_has_signed_until_an_operator_decides() {
    let mut world = convoy(2);
    world.dark = ["ship".into(), "truck".into()].into();
    world.tick();
    let signed = signed_by("c1", Tier::Core, &table("clerk", 20, None));
    assert!(world.cell("truck").mesh().handle_carried_settings(&signed).is_some());
    world.propose("c0", Change::RetireByForce("c1".into())).unwrap();
    world.kill("c1");
    world.run_for(A_WHILE);
    world.dark.clear();
    world.run_for(4 * A_WHILE);
    let doubted =
        |world: &World| ["c0", "truck"].map(|cell| Vec::from_iter(world.view(cell).settings_in_doubt.clone()));
    assert!(has(&world, "c0", "clerk"));
    assert_eq!(doubted(&world), [["clerk"]; 2]);
    for cell in ["truck", "c0"] {
        world.restart(cell);
    }
    world.run_for(4 * A_WHILE);
    assert_eq!(doubted(&world), [["clerk"]; 2]);
    set(&mut world, table("clerk", 30, None));
    world.run_for(A_WHILE);
    assert!(doubted(&world).iter().all(Vec::is_empty));
}

fn finish() -> Settings {
    let mut settings = Settings::default();
    settings.set_finished_protocol(protocol::latest(), 20);
    settings
}

fn has_finished(world: &World, cell: &str) -> bool {
    world.view(cell).settings.finished_protocol().is_some()
}

/// Simulated cells tell of an earlier release, and their links have no handshake that would refuse the ship.
#[test]
fn a_linked_ship_does_not_bring_the_finish_to_a_core_that_has_gone_back() {
    let mut world = convoy(1);
    let (disk, map) = (world.backup("c0"), world.map.clone());
    set(&mut world, finish());
    world.dark = ["ship".into(), "truck".into()].into();
    world.tick();
    world.map = map;
    world.start_on("c0", disk);
    world.run_for(A_WHILE);
    world.dark.clear();
    world.run_for(A_WHILE);
    assert!(has_finished(&world, "ship") && !has_finished(&world, "c0"));
}

#[test]
fn no_cell_stores_a_write_from_after_the_finish_before_it_has_the_finish() {
    for [writer, other, cut_off] in ["c0", "c1", "c2"].into_iter().permutations(3).flat_map(<[_; 3]>::try_from) {
        let mut world = convoy(3);
        for cell in [writer, other] {
            world.cut.extend([(cell.into(), cut_off.into()), (cut_off.into(), cell.into())]);
        }
        let seen = world.view(writer).settings.clone();
        world.begin_order(writer, Change::EditSettings { seen, edits: finish() });
        world.run_until(|world| has_finished(world, writer));
        assert!(world.write(writer, "{east}k"));
        for _ in 0..100 {
            world.tick();
            for cell in ["c0", "c1", "c2", "ship", "truck"] {
                let is_early = world.known_writes(cell, "{east}k") > 0 && !has_finished(&world, cell);
                assert!(!is_early, "{cell} has the write before the finish");
            }
        }
    }
}
