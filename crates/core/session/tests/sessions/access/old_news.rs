//! A change at a cell that has yet to hear of the one before it.

use std::time::Duration;

use cellmesh_map::Change;

use crate::world::{CORES, FIELD, World};

const MOMENT: Duration = Duration::from_millis(100);

/// Runs a command, and stands in for the voters. Only the cells that wait for them hear what they have decided.
fn run(world: &mut World, cell: &'static str, command: &str) -> String {
    let client = world.connect(cell);
    let set_slow = |world: &World, is_slow| {
        CORES.iter().for_each(|core| world[*core].surroundings.hold_voters(is_slow));
    };
    set_slow(world, true);
    world.send(client, command);
    for _ in 0..3 {
        set_slow(world, true);
        world.pass(MOMENT);
        for core in CORES {
            let Some(change) = world[core].surroundings.proposed.lock().pop() else { continue };
            // The stand-in cannot say that a change was overtaken.
            let change = match change {
                Change::EditSettings { edits, .. } => Change::RecallSettings(edits),
                change => change,
            };
            world.map.apply(&change).unwrap();
            for cell in [core, cell] {
                world.tell_map(cell);
                world[cell].service.handle_settings(&world.map.settings());
            }
        }
        set_slow(world, false);
        world.pass(MOMENT);
    }
    world.receive(client, 1)
}

fn create(prefix: &str) -> String {
    format!("FT.CREATE lots PREFIX 1 {prefix} SCHEMA kg NUMERIC")
}

#[test]
fn an_index_is_made_and_dropped_just_after_another_cell_has_done_the_opposite() {
    let mut world = World::new();
    for (maker, dropper) in [("a", "b"), ("a", FIELD), ("c", "b")] {
        assert_eq!(run(&mut world, maker, &create("lot:")), "OK", "at {maker}");
        assert_eq!(run(&mut world, dropper, "FT.DROPINDEX lots"), "OK", "at {dropper}");
    }
    assert_eq!(run(&mut world, "c", "FT.DROPINDEX lots"), "-Unknown");
    assert_eq!([(); 2].map(|()| run(&mut world, "c", &create("lot:"))), ["OK", "-Index"]);
}

#[test]
fn dropping_an_index_with_its_keys_deletes_none_of_an_earlier_index_of_that_name() {
    for dropper in ["b", FIELD] {
        let mut world = World::new();
        assert_eq!(run(&mut world, dropper, &create("{t}old")), "OK");
        world["c"].service.handle_settings(&world.map.settings());
        assert_eq!(run(&mut world, "c", "FT.DROPINDEX lots"), "OK");
        assert_eq!(run(&mut world, "c", &create("{t}new")), "OK");
        world.run_at(dropper, "HSET {t}old kg 1; HSET {t}new kg 1");
        assert_eq!(run(&mut world, dropper, "FT.DROPINDEX lots DD"), "OK");
        assert_eq!(world.run_at(dropper, "EXISTS {t}old; EXISTS {t}new"), "1; 0", "at {dropper}");
    }
}

#[test]
fn a_drop_that_a_new_index_of_that_name_has_overtaken_changes_nothing() {
    let mut world = World::new();
    assert_eq!(run(&mut world, FIELD, &create("{t}old")), "OK");
    world.run_at(FIELD, "HSET {t}old kg 1");
    assert_eq!([run(&mut world, "c", "FT.DROPINDEX lots"), run(&mut world, "c", &create("{t}new"))], ["OK"; 2]);
    // The field cell goes on by the earlier definition, as if it had asked just before those two.
    CORES.iter().for_each(|core| world[*core].service.handle_settings(&world.map.settings()));
    let client = world.connect(FIELD);
    world.send(client, "FT.DROPINDEX lots DD");
    world.pass(MOMENT * 100);
    let proposed = CORES.map(|core| std::mem::take(&mut *world[core].surroundings.proposed.lock())).concat();
    assert!(proposed.iter().all(|change| *change == Change::NOTHING), "the new index is dropped");
    assert_eq!([world.receive(client, 1), world.run_at(FIELD, "EXISTS {t}old")], ["-ERR", "1"]);
}

#[test]
fn a_slot_is_halved_just_after_another_cell_has_made_it() {
    let mut world = World::new();
    for cell in ["a", "b", FIELD] {
        let (newest, count) = (world.map.slots().map(|slot| slot.id).max().unwrap(), world.map.slots().count());
        assert_eq!(run(&mut world, cell, &format!("MESH SPLIT {newest}")), "OK", "at {cell}");
        assert_eq!(world.map.slots().count(), count + 1);
    }
}
