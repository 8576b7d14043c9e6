//! `REVOKE` shuts out all certificates but the newest that any core cell has met, whatever its own cell had heard.

use cellmesh_map::{Change, Settings};

use crate::trust::A_WHILE;
use crate::world::{World, field};

#[test]
fn a_depot_that_has_met_a_newer_certificate_completes_a_revocation() {
    check_revocation(|_| ());
}

#[test]
fn a_depot_completes_a_revocation_after_a_restart_too() {
    check_revocation(|world| {
        world.run_for(A_WHILE);
        world.restart("c2");
    });
}

fn check_revocation(after_meeting: fn(&mut World)) {
    let (mut world, ship) = (World::new(3, 3, &[field("ship", &["{east}"])]), "ship".into());
    world.kill("ship");
    world.dark.insert("c2".into());
    world.run_for(A_WHILE);
    world.cell("c2").mesh().handle_key(&ship, 3);
    after_meeting(&mut world);
    let (seen, mut edits) = (world.view("c0").settings.clone(), Settings::default());
    edits.set_oldest_key(&ship, 2, seen.next_revision(0));
    world.propose("c0", Change::EditSettings { seen, edits }).unwrap();
    world.dark.clear();
    world.run_for(A_WHILE);
    assert_eq!(["c0", "c1", "c2"].map(|cell| world.view(cell).settings.oldest_key(&ship)), [3; 3]);

    // A later renewal revokes nothing.
    world.cell("c2").mesh().handle_key(&ship, 4);
    world.run_for(A_WHILE);
    assert_eq!(world.map.settings().oldest_key(&ship), 3);
}
