//! What a command on a large key reads and logs before it replies.

use std::time::Duration;

use itertools::Itertools;

use crate::world::{FIELD, World};

fn run_for_each(world: &mut World, cell: &str, count: usize, command: impl Fn(usize) -> String) {
    assert!(!world.run_at(cell, &(0..count).map(command).join(";")).contains("-B"));
}

/// A known bug: see `journal/bugs/found-peers-3-an-undeclared-key-reads-whole-queues.md`.
#[test]
#[should_panic(expected = "the script has read its queues whole")]
fn a_script_with_an_undeclared_key_reads_only_the_elements_that_it_uses() {
    let mut world = World::new();
    run_for_each(&mut world, FIELD, 20_000, |job| format!("RPUSH {{own}}wait {job}; XADD {{own}}events * job {job}"));
    // From now on, each walk over a key reads the store.
    world.sim.limits.replica.units_cached_by_scan_max = 1;
    world[FIELD].replica.trim_log().unwrap();
    world.restart(FIELD);
    let script = "redis.call('rpush', KEYS[1], 'new') redis.call('xadd', KEYS[2], '*', 'job', 'new') \
        return redis.call('incr', '{own}id')";
    let mut rows_read = |keys: &str| {
        world[FIELD].replica.write_back().unwrap();
        let before = world[FIELD].disk.rows_read();
        assert!(world.run_at(FIELD, &format!("EVAL \"{script}\" {keys}")).parse::<u64>().is_ok());
        world[FIELD].disk.rows_read() - before
    };
    let [_, declared] = [(); 2].map(|()| rows_read("3 {own}wait {own}events {own}id"));
    let undeclared = rows_read("2 {own}wait {own}events");
    assert!(undeclared <= 4 * declared + 10, "the script has read its queues whole: {undeclared} rows for {declared}");
}

/// The bytes that a ship logs for the deletion of so many counters that this cell has added to.
fn bytes_of_a_deletion(writer: &'static str, count: usize) -> usize {
    let mut world = World::new();
    world.sim.limits.replica.deletion_bytes_max = 64 << 10;
    world.restart(FIELD);
    run_for_each(&mut world, writer, count, |field| format!("HINCRBY {{own}}tally {field} 1"));
    (writer != FIELD).then(|| world.replicate(writer, FIELD));
    world.pass(Duration::from_secs(1));
    let logged = |world: &World| world[FIELD].disk.log_writes().iter().map(|(_, part)| part.len()).sum::<usize>();
    let before = logged(&world);
    assert_eq!(world.run_at(FIELD, "DEL {own}tally; EXISTS {own}tally"), "1; 0");
    logged(&world) - before
}

/// A known bug: see `journal/bugs/storage-10-deleting-counters.md`.
#[test]
#[should_panic(expected = "the reply waits for a write for each counter")]
fn the_deletion_of_another_cells_counters_takes_no_longer_for_their_count() {
    let [home, _] = World::new().homes("{own}");
    let [own, others] = [FIELD, home].map(|writer| [5000, 20_000].map(|count| bytes_of_a_deletion(writer, count)));
    assert!(own[1] < 2 * own[0], "{own:?}");
    assert!(others[1] < 2 * others[0], "the reply waits for a write for each counter: {others:?}");
}
