//! Deleting more of an earlier run's counters than one write can change.

use std::time::Duration;

use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{FIELD, World};

/// Gives a cell such a hash. Its store then takes nothing, and the first pledges are too much for it.
fn add_counters(world: &mut World, cell: &'static str, key: &str) {
    let client = world.connect(cell);
    for fields in &(0..10_000).chunks(500) {
        world.run(client, &fields.map(|field| format!("HINCRBY {key} {field} 1")).join(";"));
    }
    world.set_deletion_bytes_max(100_000);
    world.set_unwritten_bytes_max(100_000);
    world.crash(cell);
    world.restart(cell);
    world.hold(cell, TaskKind::WriteBack, false);
    world.pass(Duration::from_secs(1));
    world.hold(cell, TaskKind::WriteBack, true);
}

#[test]
fn a_deletion_whose_pledges_outlast_the_deadline_is_refused_in_time_and_changes_nothing() {
    let ways = ["DEL @", "MULTI;HSET @ a 1;UNLINK @;EXEC", "MESH ONCE token DEL @"];
    // A forwarded write is sent back when its lease ends, and its home then times it anew.
    for (way, (key, limit_ms)) in ways.into_iter().cartesian_product([("{own}k", 1500), ("forwarded", 2600)]) {
        let mut world = World::new();
        let home = if key == "forwarded" { world.homes(key)[0] } else { FIELD };
        add_counters(&mut world, home, key);
        let client = world.connect(FIELD);
        assert_eq!(world.run(client, &format!("HLEN {key}")), "10000");
        let began_at = world.clock(FIELD).uptime;
        let reply = world.run(client, &way.replace('@', key));
        let taken = world.clock(FIELD).uptime - began_at;
        assert!(reply.contains("BEHIND") && taken.as_millis() < limit_ms, "{way} of {key}: {reply} after {taken:?}");
        world.hold(home, TaskKind::WriteBack, false);
        world.pass(Duration::from_secs(1));
        assert_eq!(world.run(client, &format!("HLEN {key}")), "10000");
        let reply = world.run(client, &way.replace('@', key));
        assert!(reply == "1" || reply.ends_with("[1 1]"), "{way} of {key}: {reply}");
        assert_eq!(world.run(client, &format!("HINCRBY {key} 7 2;HLEN {key}")), "2; 1");
    }
}
