//! What becomes of a `WATCH` that is refused.

use crate::world::{FIELD, World};

const UNRELATED: &str = "MULTI; INCR {own}n; EXEC";

#[test]
fn a_refused_watch_that_its_client_has_waited_for_leaves_the_next_transaction_alone() {
    let mut world = World::new();
    world.isolate(FIELD);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "WATCH far"), "-NOREPLICA");
    assert_eq!(world.run(client, UNRELATED), "OK; QUEUED; [1]");
    assert_eq!(world.run(client, "WATCH {own}n far"), "-NOREPLICA");
    assert_eq!(world.run(client, &format!("WATCH {{own}}n; {UNRELATED}")), "OK; OK; QUEUED; [2]");
}

#[test]
fn a_transaction_that_counts_on_a_refused_watch_runs_nothing() {
    let mut world = World::new();
    world.isolate(FIELD);
    let cases: [&[&str]; 3] = [
        &["WATCH far; MULTI; INCR {own}n; EXEC"],
        &["WATCH far; GET {own}n", UNRELATED],
        &["WATCH {own}n", "WATCH far", UNRELATED],
    ];
    for pipelines in cases {
        let client = world.connect(FIELD);
        pipelines.iter().for_each(|pipeline| _ = world.run(client, pipeline));
        assert_eq!(world.run_at(FIELD, "GET {own}n"), "nil", "{pipelines:?}");
    }
}
