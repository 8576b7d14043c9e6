//! What the core knows of a ship at its daily quota, and of the cells behind it.

use std::time::Duration;

use cellmesh_map::{Change, Limit, Settings};
use cellmesh_mesh::Contact;

use crate::retiring::truck_behind_a_ship;
use crate::world::World;

const KEY: &str = "{east}crate";
const QUOTA: u64 = 1_000_000;

fn set_quota(world: &mut World, bytes: Option<u64>) {
    let (seen, mut edits) = (world.map.settings(), Settings::default());
    edits.set_limit(&"ship".into(), Limit::Daily, bytes.map(u64::cast_signed), seen.next_revision(0));
    world.propose("c0", Change::EditSettings { seen, edits }).unwrap();
    world.cell("ship").mesh().handle_metered_bytes(QUOTA);
    world.run_for(Duration::from_secs(10));
}

fn contact(world: &mut World, cell: &str) -> Contact {
    world.run_for(Duration::from_secs(10));
    world.cell("c0").mesh().fleet().cells[&cell.into()]
}

#[test]
fn writes_that_a_quota_holds_back_count_as_unsent_until_they_arrive() {
    for writer in ["ship", "truck"] {
        let mut world = truck_behind_a_ship(1);
        set_quota(&mut world, Some(QUOTA));
        assert!(!contact(&mut world, writer).has_unsent_writes, "{writer}");
        assert!(world.write(writer, KEY));
        let seen = contact(&mut world, writer);
        assert!(seen.has_unsent_writes && seen.backlog_bytes > 0 && seen.is_merging && seen.is_at_quota(), "{seen:?}");

        set_quota(&mut world, None);
        let seen = contact(&mut world, writer);
        assert!(!(seen.has_unsent_writes || seen.backlog_bytes > 0 || seen.is_merging), "{seen:?}");
    }
}

#[test]
fn they_are_listed_as_lost_if_their_ship_is_retired_by_force() {
    let mut world = truck_behind_a_ship(3);
    set_quota(&mut world, Some(QUOTA));
    assert!(world.write("ship", KEY));
    world.run_for(Duration::from_secs(10));
    world.dark.extend(["ship".into(), "truck".into()]);
    assert!(contact(&mut world, "ship").has_unsent_writes);
    world.order("c0", Change::RetireByForce("ship".into())).unwrap();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.cell("c0").mesh().fleet().losses.len(), 1);
}
