//! Neither removed names nor a limited user's indexes keep an operator from changing the settings.

use cellmesh_crdt::protocol;
use cellmesh_map::{Awaited, Change, Setting, Settings};
use cellmesh_session::Config;

use super::{ADMIN, CLERK, change_settings, tell_settings};
use crate::world::{FIELD, World, core_besides};

/// The users of the cells' files, and this many bytes of other entries with no value.
fn table(world: &World, prefix: &str, bytes: usize) -> Settings {
    let mut table = world.map.settings();
    table.set_finished_protocol(protocol::V7, 2);
    for (name, password, rules) in [ADMIN, CLERK] {
        let account = (Settings::FIRST_REVISION, format!("on {rules}"), vec![password]);
        let value = Some(postcard::to_stdvec(&account).unwrap().into());
        table.put(format!("user/{name}"), Setting { revision: Settings::FIRST_REVISION, value });
    }
    let digits = 112 - prefix.len();
    for revision in (10..).take(bytes / 128) {
        table.put(format!("{prefix}{revision:0digits$}"), Setting { revision, value: None });
    }
    table
}

fn world_with(prefix: &str, bytes: usize) -> World {
    let world = World::with(Config::default(), &[ADMIN, CLERK]);
    tell_settings(&world, &table(&world, prefix, bytes));
    world
}

#[test]
fn removed_users_make_room_for_any_change() {
    for command in ["ACL SETUSER default >new", "ACL SETUSER more on", "MESH FLUSH OFF"] {
        let mut world = world_with("user/", 512 << 10);
        assert_eq!(change_settings(&mut world, "secret", command), "OK", "{command}");
        assert_eq!(world.run_at("b", "AUTH clerk pen"), "OK");
    }
}

#[test]
fn no_name_is_forgotten_while_a_dark_cell_may_have_users_that_restored_voters_lack() {
    let mut world = world_with("user/", 512 << 10);
    let change = |world: &mut World, change| {
        world.map.apply(&change).unwrap();
        world.tell_map("a");
        tell_settings(world, &table(world, "user/", 512 << 10));
        change_settings(world, "secret", "ACL SETUSER more on")
    };
    assert_eq!(change(&mut world, Change::AwaitFieldCells), "-ERR");
    let heard = Awaited { since: world.map.version(), cells: [FIELD.into()].into() };
    assert_eq!(change(&mut world, Change::Heard(heard)), "OK");
}

#[test]
fn dropped_indexes_make_room_for_a_new_one() {
    let mut world = world_with("index/", 256 << 10);
    assert_eq!(change_settings(&mut world, "secret", "FT.CREATE more PREFIX 1 x SCHEMA t TAG"), "OK");
}

#[test]
fn new_users_and_indexes_leave_room_for_a_password() {
    let mut world = world_with("other/", 490 << 10);
    let commands = ["FT.CREATE more PREFIX 1 x SCHEMA t TAG", "ACL SETUSER more on", "ACL SETUSER default >new"];
    assert_eq!(commands.map(|command| change_settings(&mut world, "secret", command)), ["-ERR", "-ERR", "OK"]);
}

#[test]
fn a_depot_with_old_users_forwards_nothing_for_one_whose_name_its_homes_have_forgotten() {
    let mut world = World::with(Config::default(), &[ADMIN, CLERK]);
    let (homes, mut later, mut edits) = (world.homes("stock:1"), table(&world, "", 0), Settings::default());
    let clerk = world.connect(core_besides(homes));
    assert_eq!(world.run(clerk, "AUTH clerk pen; INCR stock:1"), "OK; 1");
    later.put("user/clerk".into(), Setting { revision: 7, value: None });
    assert!(edits.forget_removed("user/", 8, &later));
    homes.into_iter().for_each(|home| world[home].service.handle_settings(&later.joined(&edits)));
    assert_eq!(world.run(clerk, "INCR stock:1"), "-NOPERM");
    assert!(world[homes[0]].service.differing_users().is_empty());
}
