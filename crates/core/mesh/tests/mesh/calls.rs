//! What a core cell knows of the writes that another cell has saved, and how it asks for them.

use std::time::Duration;

use cellmesh_map::CellSpec;
use cellmesh_mesh::Objection;
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{World, field};

const KEY: &str = "{east}crate";
const CORES: [&str; 3] = ["c0", "c1", "c2"];
/// Enough for three links each way, and less than a home waits before it calls a write unsent.
const CALL_TICKS: usize = 18;

fn has_answer(world: &mut World, caller: &str, cell: &str) -> bool {
    world.cell(caller).mesh().call(cell.into());
    (0..CALL_TICKS).any(|_| {
        world.tick();
        world.cell(caller).mesh().take_answered_calls() == [cell.into()]
    })
}

fn objection(world: &mut World, caller: &str, cell: &str) -> Option<Objection> {
    let map = world.map.clone();
    world.cell(caller).mesh().fleet().objection_to_retiring(&map, &cell.into())
}

#[test]
fn an_answer_shows_unsent_writes_at_any_depot_before_any_other_news_does() {
    let cases = [("ship", "ship"), ("truck", "truck"), ("truck", "ship")];
    for (caller, (writer, cell)) in itertools::iproduct!(CORES, cases) {
        let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
        let mut world = World::new(3, 1, &[field("ship", &["{east}"]), truck]);
        world.cut.extend(CORES.map(|core| ("truck".into(), core.into())));
        world.run_for(Duration::from_secs(30));
        world.clogged.extend(CORES.map(Into::into));
        assert!(world.write(writer, KEY));
        world.run_until(|world| world.known_writes(cell, KEY) == 1);
        assert!(has_answer(&mut world, caller, cell), "{caller} calls {cell}");
        assert_eq!(objection(&mut world, caller, cell), Some(Objection::UnsentWrites(cell.into())), "at {caller}");

        world.clogged.clear();
        world.run_for(Duration::from_secs(10));
        assert!(has_answer(&mut world, caller, cell));
        world.run_for(Duration::from_secs(2));
        assert_eq!(objection(&mut world, caller, cell), None, "at {caller}");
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
fn a_dark_cell_gives_no_answer() {
    let mut world = World::new(3, 1, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    assert!(!has_answer(&mut world, "c0", "ship"));
}
