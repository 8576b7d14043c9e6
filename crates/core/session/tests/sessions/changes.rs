//! `MESH CHANGES` at a cell that forwards.

use serde_json::Value;

use crate::world::{FIELD, World};

fn page(world: &mut World, cursor: &Value) -> Value {
    let command = format!("MESH CHANGES {} MATCH {{t}}*", cursor.as_str().unwrap());
    serde_json::from_str(&world.run_at(FIELD, &command)).unwrap()
}

#[test]
fn a_page_comes_again_if_its_keys_may_have_been_read_at_a_home_that_lacked_their_changes() {
    for is_restarted in [false, true] {
        let mut world = World::new();
        let [first, second] = world.homes("{t}k");
        world.run_at(first, "SET {t}k new");
        let listed = page(&mut world, &"0".into());
        assert_eq!(listed["keys"][0], "{t}k");
        assert!(page(&mut world, &listed["cursor"])["keys"][0].is_null());
        if is_restarted {
            world.restart(FIELD);
        }
        world.isolate(first);
        assert_eq!(world.run_at(FIELD, "GET {t}k"), "nil");
        world.rejoin(first);
        world.replicate(first, second);
        let again = page(&mut world, &listed["cursor"]);
        assert_eq!(again["keys"][0], "{t}k");
        assert!(page(&mut world, &again["cursor"])["keys"][0].is_null());
    }
}
