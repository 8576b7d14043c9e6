//! `MESH ONCE` across lost answers, restarts and moves.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::{Change, DiskId};
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{CORES, FIELD, STEP, World, core_besides};

/// Sends a token's write to its home, which runs it or never hears of it, and then breaks the link.
fn lose(world: &mut World, muted: &'static str) -> [&'static str; 2] {
    let (homes, client) = (world.homes("k"), world.connect(FIELD));
    world.muted.insert(muted);
    world.send(client, "MESH ONCE t INCR k");
    world.pass(STEP * 20);
    world.muted.clear();
    world.isolate(homes[0]);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    homes
}

#[test]
fn a_repeat_returns_the_first_reply_here_and_forwarded() {
    let mut world = World::new();
    let pipeline =
        "MESH ONCE a INCR k; MESH ONCE b INCR {own}k; MESH ONCE c INCR k; MESH ONCE a INCR k; MESH ONCE d GET k";
    assert_eq!(world.run_at(FIELD, pipeline), "1; 1; 2; 1; 2");
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, pipeline), "1; 1; 2; 1; 2");
    for _ in 0..2 {
        assert_eq!(
            world.run_at(FIELD, "MULTI; INCR k; INCR k; MESH ONCE e EXEC; GET k"),
            "OK; QUEUED; QUEUED; [3 4]; 4"
        );
    }
}

#[test]
fn a_transaction_that_only_reads_keeps_its_place_whatever_its_token() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, "INCR k"), "1");
    // It takes this many for sessions to reach the other streams.
    for value in 1..300 {
        let replies = world.run_at(FIELD, "MULTI; GET k; MESH ONCE t EXEC; INCR k");
        assert_eq!(replies, format!("OK; QUEUED; [{value}]; {}", value + 1));
    }
}

#[test]
fn wait_after_a_repeat_counts_the_copies_of_the_first_write() {
    let mut world = World::new();
    let [home, second] = world.homes("k");
    for (cell, token) in [(home, "a"), (FIELD, "b")] {
        let line = format!("MESH ONCE {token} INCR k; WAIT 1 50");
        let first = world.run_at(cell, &line);
        assert!(first.ends_with("; 0"));
        assert_eq!(world.run_at(cell, &line), first);
        world.replicate(home, second);
        assert_eq!(world.run_at(cell, &line), first.replace("; 0", "; 1"));
    }
    assert_eq!(world.run_at(home, "MESH ONCE c INCR k"), "3");
    world.restart(home);
    assert_eq!(world.run_at(home, "MESH ONCE c INCR k; WAIT 1 50"), "3; 0");
}

#[test]
fn wait_after_a_repeat_follows_a_write_whose_range_has_left() {
    let mut world = World::new();
    let [home, second] = world.homes("k");
    assert_eq!(world.run_at(home, "MESH ONCE t INCR k"), "1");
    world.replicate(home, second);
    let third = core_besides([home, second]);
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: home.into(), to: third.into() }).unwrap();
    world.activate_all();
    CORES.into_iter().for_each(|core| world.tell_map(core));
    let position = Position::of(b"k");
    world[home].replica.drop_range(position..=position, Vec::new()).unwrap();
    assert_eq!(world.run_at(home, "MESH ONCE t INCR k; WAIT 3 50"), "1; 1");
}

#[test]
fn a_cell_that_has_the_receipt_by_now_still_asks_for_the_first_reply() {
    let mut world = World::new();
    let [home, _] = world.homes("k");
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k"), "1");
    let replica = &world[home].replica;
    let receipts = replica.receipts_in(&replica.published().knowledge).flatten().flatten().collect::<Vec<_>>();
    assert_eq!(receipts.len(), 1);
    world[FIELD].replica.add_receipts(&receipts).unwrap();
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k"), "1");
}

#[test]
fn a_repeat_speaks_its_own_connections_protocol() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, "MESH ONCE t ZINCRBY k 2 m"), "2");
    assert!(world.run_at(FIELD, "HELLO 3; MESH ONCE t ZINCRBY k 2 m").ends_with("; 2.0"));
}

#[test]
fn a_retry_goes_only_to_the_home_that_may_have_run_it_even_after_a_move() {
    let mut world = World::new();
    let first = world.homes("k")[0];
    let [_, second] = lose(&mut world, first);
    world.restart(FIELD);
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k; GET k"), "-UNCERTAIN; nil");

    let third = core_besides([first, second]);
    world.replicate(first, second);
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: first.into(), to: third.into() }).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
    world.restart(first);
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k; GET k"), "1; 1");
}

#[test]
fn a_write_that_never_arrived_runs_on_the_retry() {
    let mut world = World::new();
    let [first, _] = lose(&mut world, FIELD);
    world.rejoin(first);
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k; MESH ONCE t INCR k; GET k"), "1; 1; 1");
}

#[test]
fn a_home_on_a_new_disk_cannot_say_that_it_never_ran_the_write() {
    let mut world = World::new();
    let first = world.homes("k")[0];
    lose(&mut world, first);
    let cell = world.map.cell(&first.into()).unwrap().clone();
    world.map.apply(&Change::Announce { spec: cell.spec, disk: DiskId(2), replaces: cell.announced }).unwrap();
    world.start(first, MemoryDisk::default(), Vec::new());
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR k"), "-UNCERTAIN");
}

#[test]
fn tokens_age_by_running_time_across_restarts_and_not_by_the_clock() {
    let mut world = World::new();
    let run_for = |world: &mut World, days: u64| {
        world.sleep(Duration::from_hours(days * 24));
        world[FIELD].service.maintain(world.clock(FIELD)).unwrap();
        let reply = world.run_at(FIELD, "MESH ONCE t INCR {own}k");
        world.put_clock_ahead(FIELD, Duration::from_hours(365 * 24));
        world.restart(FIELD);
        reply
    };
    assert_eq!([0, 4, 2, 2].map(|days| run_for(&mut world, days)), ["1", "1", "1", "2"]);
}
