//! A write that is held up while it runs undoes nothing that is confirmed meanwhile.

use std::time::Duration;

use cellmesh_sim::SocketId;
use cellmesh_types::testing::show;
use itertools::iproduct;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, FIELD, STEP, World};

const SECOND: Duration = Duration::from_secs(1);
/// Its words are joined by `+`.
const SCRIPT: &str = "EVAL redis.call('TYPE',KEYS[1])+return+redis.call('SET',KEYS[1],'held') 1 {t}k";

/// Each with a later write of the same place, and what the key then shows.
const ASSIGNMENTS: [[&str; 4]; 7] = [
    ["SET {t}k held", "SET {t}k later", "GET {t}k", "later"],
    ["MSET {t}other held {t}k held", "MSET {t}other later {t}k later", "GET {t}k", "later"],
    ["HSET {t}k f held", "HSET {t}k f later", "HGET {t}k f", "later"],
    ["ZADD {t}k 1 m", "ZADD {t}k 2 m", "ZRANGEBYSCORE {t}k 2 2", "[m]"],
    ["JSON.SET {t}k $ 1", "JSON.SET {t}k $ 2", "JSON.GET {t}k", "2"],
    ["MULTI; TYPE {t}k; SET {t}k held; EXEC", "SET {t}k later", "GET {t}k", "later"],
    [SCRIPT, "SET {t}k later", "GET {t}k", "later"],
];
const ADDITIONS: [&str; 5] =
    ["SADD {t}k m", "RPUSH {t}k e", "INCR {t}k", "XADD {t}k * f v", "MESH ONCE token SET {t}k held"];

/// Each write with each later one.
fn cases() -> impl Iterator<Item = [&'static str; 4]> {
    let writes = ASSIGNMENTS.iter().map(|it| it[0]).chain(ADDITIONS);
    ASSIGNMENTS.into_iter().chain(writes.map(|write| [write, "DEL {t}k", "EXISTS {t}k", "0"]))
}

fn send(world: &mut World, socket: SocketId, commands: &str) {
    for command in commands.split("; ") {
        let words = Vec::from_iter(command.split(' ').map(|word| word.replace('+', " ")));
        world.sim.write_to(socket, &Vec::from_iter(words.iter().map(String::as_str)));
    }
}

/// The last of the replies that have come within this time.
fn last_reply(world: &mut World, socket: SocketId, time: Duration) -> String {
    pass(world, time);
    std::iter::from_fn(|| world.sim.read_from(socket)).last().map(|(_, reply)| show(&reply)).unwrap_or_default()
}

fn pass(world: &mut World, time: Duration) {
    for _ in 0..time.as_millis() / 50 {
        world.tell_fleets();
        world.pass(SECOND / 20);
    }
}

/// Sends a write, which is then held up at this cell.
fn hold_up(world: &mut World, cell: &str, (socket, write): (SocketId, &str), pause: Duration, stall: Duration) {
    let cell = world.sim.index_of(&cell.into());
    world.sim.hold_up_next_write(cell, pause, stall);
    send(world, socket, write);
    world.pass(STEP * 60);
    assert!(world.sim.is_held_up(cell), "{write}");
}

fn open(world: &mut World, cell: &str) -> SocketId {
    world.sim.open_socket(world.sim.index_of(&cell.into()))
}

fn assert_all_show(world: &mut World, [write, later, read, expected]: [&str; 4]) {
    pass(world, SECOND * 12);
    for cell in CORES {
        assert_eq!(world.run_at(cell, read), expected, "at {cell}, after {write} and {later}");
    }
}

/// The home that runs the field cell's write. It is found by trying each.
fn world_with_held_write(write: &str, pause: Duration, stall: Duration) -> (World, SocketId, &'static str) {
    let tries = CORES.into_iter().filter_map(|home| {
        let mut world = World::meshed(2);
        let (socket, cell) = (open(&mut world, FIELD), world.sim.index_of(&home.into()));
        world.sim.hold_up_next_write(cell, pause, stall);
        send(&mut world, socket, write);
        world.pass(STEP * 60);
        world.sim.is_held_up(cell).then_some((world, socket, home))
    });
    { tries }.next().unwrap_or_else(|| panic!("no home runs {write}"))
}

/// Sends a write until it is confirmed.
fn insist(world: &mut World, socket: SocketId, write: &str) {
    for _ in 0..8 {
        send(world, socket, write);
        let reply = (0..60).map(|_| last_reply(world, socket, SECOND / 20)).find(|it| !it.is_empty());
        if reply.is_some_and(|it| !it.starts_with("BEHIND") && !it.starts_with("UNCERTAIN")) {
            return;
        }
    }
    panic!("{write} was never confirmed");
}

#[test]
fn a_forwarded_write_whose_read_stalls_comes_before_its_sessions_next() {
    for case @ [write, later, ..] in cases() {
        let (mut world, socket, home) = world_with_held_write(write, Duration::ZERO, SECOND * 6);
        world.close_end(home, FIELD);
        let reply = last_reply(&mut world, socket, SECOND * 3);
        assert!(reply.starts_with("UNCERTAIN"), "{write}: {reply}");
        // That has its requests go to the other home.
        world[home].service.announce_lag(SECOND);
        insist(&mut world, socket, later);
        assert_all_show(&mut world, case);
    }
}

#[test]
fn so_does_one_from_before_its_cells_restart() {
    for case @ [write, later, ..] in cases() {
        let (mut world, _, home) = world_with_held_write(write, Duration::ZERO, SECOND * 6);
        world[home].service.announce_lag(SECOND);
        world.reboot(FIELD);
        pass(&mut world, SECOND);
        let socket = open(&mut world, FIELD);
        insist(&mut world, socket, later);
        assert_all_show(&mut world, case);
    }
}

#[test]
fn a_paused_leaders_decision_undoes_none_of_the_next_leaders() {
    let decisions =
        ["WATCH {t}k; MULTI; INCR {t}k; EXEC", "WATCH {t}k; MULTI; SET {t}k held; EXEC", "SET {t}k held NX", SCRIPT];
    let laters = [["SET {t}k later NX", "GET {t}k", "later"], ["SET {t}k later NX; GETDEL {t}k", "EXISTS {t}k", "0"]];
    for (write, [later, read, expected], is_forwarded) in iproduct!(decisions, laters, [false, true]) {
        let mut world = World::meshed(3);
        let leader = leader_among(&mut world, &CORES, "{t}k");
        let socket = open(&mut world, if is_forwarded { FIELD } else { leader });
        hold_up(&mut world, leader, (socket, write), SECOND * 8, STEP * 4);
        pass(&mut world, SECOND * 4);
        assert!(world.run_at(others(leader)[0], later).starts_with("OK"), "{write}");
        assert_all_show(&mut world, [write, later, read, expected]);
    }
}

#[test]
fn nor_does_its_write_for_a_cluster_client_or_the_rest_of_that_pipeline() {
    let pipelines = ["SET {t}first held; SET {t}k held", "INCR {t}k; INCR {t}k; INCR {t}k; INCR {t}k"];
    for case @ [write, later, ..] in cases().chain(pipelines.map(|it| [it, "DEL {t}k", "EXISTS {t}k", "0"])) {
        let mut world = World::meshed(3);
        let leader = leader_among(&mut world, &CORES, "{t}k");
        let socket = world.sim.open_cluster_socket(world.sim.index_of(&leader.into()));
        hold_up(&mut world, leader, (socket, write), SECOND * 12, STEP * 4);
        pass(&mut world, SECOND * 7);
        let next = leader_among(&mut world, &others(leader), "{t}k");
        assert!(!run_at_cluster_port(&mut world, next, later).starts_with('-') && world.is_paused(leader), "{write}");
        assert_all_show(&mut world, case);
    }
}
