//! Large requests, replies, scripts and queries share one budget, and wait for each other.

use std::task::Waker;
use std::time::Duration;

use cellmesh_replica::{Held, MemoryLimit};
use cellmesh_session::Config;

use crate::world::{FIELD, World};

const MIB: usize = 1 << 20;
const ROOM_BYTES: usize = 32 * MIB;

fn small_world() -> World {
    let mut world = World::meshed(2);
    world.allow_indexes();
    world.sim.limits.replica.room_bytes = ROOM_BYTES;
    world.set_config(Config::for_memory(128 << 20, ROOM_BYTES));
    world.reboot(FIELD);
    world.pass(Duration::from_secs(15));
    world
}

fn script_with(mebibytes: usize) -> String {
    format!("EVAL \"return redis.call('incr', KEYS[1]) + #('x'):rep({mebibytes} * 2^20) % 2\" 1 {{own}}runs")
}

#[test]
fn large_work_waits_while_other_replies_have_the_memory() {
    let mut world = small_world();
    crate::queries::create(&mut world, "ON HASH PREFIX 1 {own} SCHEMA n NUMERIC");
    world.run_at(FIELD, "EVAL \"redis.call('hset', KEYS[1], 'text', ('x'):rep(2^20))\" 1 {own}note");
    world.pass(Duration::from_secs(2));
    let replies = Held { passing_bytes: ROOM_BYTES, lasting_bytes: 0 };
    let cases = [
        ("HGET {own}note text", "xxx"),
        ("SETRANGE {own}scan 1000000 x", "1000001"),
        (&script_with(4), "1"),
        ("FT.SEARCH lots *", "xxx"),
    ];
    for (command, answer) in cases {
        let client = world.connect(FIELD);
        world[FIELD].replica.note_buffers(Held::default(), replies);
        world.send(client, command);
        world.pass(Duration::from_millis(100));
        assert_eq!(world.take(client).len(), 0, "{command} has not waited");
        assert_eq!(world.run_at(FIELD, "SET {own}small 1;EVAL \"return 2\" 0"), "OK; 2");
        world[FIELD].replica.note_buffers(replies, Held::default());
        let reply = world.receive(client, 1);
        assert!(reply.contains(answer) && !reply.starts_with('-'), "{command}: {reply:.80}");
    }
    assert_eq!(world[FIELD].replica.lent_bytes(), 0);
}

#[test]
fn a_script_that_outgrows_its_loan_writes_once_or_not_at_all() {
    let mut world = small_world();
    assert_eq!(world.run_at(FIELD, &script_with(4)), "1");
    assert!(world.run_at(FIELD, &script_with(20)).contains("OOM"));
    assert_eq!(world.run_at(FIELD, "GET {own}runs"), "1");
}

#[test]
fn a_script_that_needs_much_memory_late_keeps_its_time() {
    let mut world = small_world();
    assert_eq!(world.run_at(FIELD, "SETRANGE {own}scan 6999999 x"), "7000000");
    world.pass(Duration::from_secs(2));
    // With a look at the clock for each 100 instructions, the loop takes 1.5 s.
    world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(1);
    let script = "EVAL \"for i = 1, 150000 do end return #redis.call('get', KEYS[1])\" 1 {own}scan";
    assert_eq!(world.run_at(FIELD, script), "7000000");
}

#[test]
fn a_script_that_gets_its_memory_too_late_to_be_answered_is_undone() {
    let mut world = small_world();
    let (client, replies) = (world.connect(FIELD), Held { passing_bytes: ROOM_BYTES, lasting_bytes: 0 });
    world[FIELD].replica.note_buffers(Held::default(), replies);
    let script = "local text = ('x'):rep(2^22) for i = 1, 24000 do end return redis.call('incr', KEYS[1])";
    let request = format!("EVAL \"{script}\" 1 {{own}}runs");
    world.send(client, &request);
    world.pass(Duration::from_secs(2));
    // The script now takes about a second.
    world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(1);
    world[FIELD].replica.note_buffers(replies, Held::default());
    let reply = world.receive(client, 1);
    assert_eq!(reply, "-BEHIND");
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run_at(FIELD, &request), "1", "it has had no effect, and fits if it need not wait");
}

#[test]
fn a_value_is_exchanged_while_its_pipeline_fills_the_room() {
    let mut world = small_world();
    let value = "x".repeat(MIB);
    let request = |name: &str| format!("*3\r\n${}\r\n{name}\r\n$9\r\n{{own}}scan\r\n${MIB}\r\n{value}\r", name.len());
    assert_eq!(world.run_at(FIELD, &request("SET")), "OK");
    world[FIELD].replica.note_buffers(Held::default(), Held { passing_bytes: 0, lasting_bytes: 40 * MIB });
    assert_eq!(world.run_at(FIELD, &request("GETSET")).len(), MIB);
}

#[test]
fn large_requests_take_turns_but_wait_only_so_long_for_one_that_never_comes() {
    let mut world = small_world();
    let head = format!("*3\r\n$3\r\nSET\r\n$6\r\n{{own}}k\r\n${}\r\n", 6 * MIB);
    let mut connections = Vec::from_iter((0..4).map(|_| world.connection(FIELD)));
    let are_read = |connections: &mut [cellmesh_session::Connection], input: &str, world: &World| {
        connections.iter_mut().for_each(|it| _ = it.poll(input.as_bytes(), Waker::noop(), world.clock(FIELD)));
        Vec::from_iter(connections.iter().map(|it| it.wants_input()))
    };
    assert_eq!(are_read(&mut connections, &head, &world), [true, true, false, false]);
    connections.remove(0);
    assert_eq!(are_read(&mut connections, "", &world), [true, true, false]);
    world.pass(Duration::from_secs(1));
    assert_eq!(are_read(&mut connections, "", &world), [true; 3]);
    are_read(&mut connections, &"x".repeat(5 * MIB), &world);
    let mut last = [world.connection(FIELD)];
    assert_eq!(are_read(&mut last, &head, &world), [false]);
    world.pass(Duration::from_secs(4));
    assert_eq!(are_read(&mut last, "", &world), [true]);
}

/// A known bug: see `journal/bugs/found-wroom-limits-that-refused-too-much.md`.
#[test]
#[should_panic(expected = "their replies hold the room")]
fn clients_that_do_not_read_their_replies_get_no_other_clients_write_refused() {
    let mut world = small_world();
    world[FIELD].replica.set_memory_limits(vec![MemoryLimit::own(128 << 20)]);
    let set =
        |key: &str, bytes| format!("*3\r\n$3\r\nSET\r\n$9\r\n{{own}}{key}\r\n${bytes}\r\n{}\r", "x".repeat(bytes));
    assert_eq!(world.run_at(FIELD, &set("scan", 4_000_000)), "OK");
    world.pass(Duration::from_secs(2));
    let mut readers = [(); 6].map(|()| world.connection(FIELD));
    readers.iter_mut().for_each(|reader| _ = reader.poll(b"GET {own}scan\n", Waker::noop(), world.clock(FIELD)));
    assert!(world[FIELD].replica.lent_bytes() > ROOM_BYTES / 2);
    let reply = world.run_at(FIELD, &set("film", 12_500_000));
    assert_ne!(reply, "-BEHIND", "their replies hold the room");
    assert_eq!(reply, "OK");
}
