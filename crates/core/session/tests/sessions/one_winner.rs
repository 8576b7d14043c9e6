//! Each lock, pop and script has one winner unless the homes are cut apart, and no confirmed one is undone.

mod appends;
mod debts;
mod doubts;
mod far_restarts;
mod large_returns;
mod late_copies;
mod lost_answers;
mod open_bugs;
mod returns;
mod several_tags;
mod thawing;
mod unsent;
mod whole_moves;

use std::time::Duration;

use cellmesh_crdt::{CellId, Position, RING, Spans, protocol};
use cellmesh_forward::succession_at;
use cellmesh_map::Change;
use cellmesh_replica::Access;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::TaskKind;
use cellmesh_types::stock::Nowhere;
use cellmesh_types::{Command, Setting};
use itertools::Itertools;

use crate::world::{CORES, Client, FIELD, STEP, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);

/// A key's homes, in the order in which they are tried.
fn homes_of<const N: usize>(world: &World, key: &str) -> [&'static str; N] {
    let homes = succession_at(
        if world.sim.limits.mesh.is_some() { &world.sim.map } else { &world.map },
        Position::of(key.as_bytes()),
    );
    std::array::from_fn(|index| CORES.into_iter().find(|core| *core == homes[index].as_str()).unwrap())
}

/// Lets time pass in which the core cells hear what is linked, as a server's do.
fn pass(world: &mut World, time: Duration) {
    for _ in 0..time.as_millis() / 50 {
        world.tell_fleets();
        world.pass(SECOND / 20);
    }
}

/// Has these cells try for a new lock every 50 ms. Returns the replies of each race, sorted.
fn race(world: &mut World, cells: &[&str], name: &str, count: usize) -> Vec<String> {
    let races = Vec::from_iter((0..count).map(|number| {
        let clients = Vec::from_iter(cells.iter().map(|cell| world.connect(cell)));
        clients.iter().for_each(|client| world.send(*client, &format!("SET {name}{number} 1 NX")));
        pass(world, SECOND / 20);
        clients
    }));
    pass(world, SECOND * 3);
    races.into_iter().map(|clients| clients.into_iter().map(|it| world.receive(it, 1)).sorted().join(" ")).collect()
}

fn assert_no_two_winners(races: &[String]) {
    assert!(races.iter().all(|replies| replies.matches("OK").count() <= 1), "{races:?}");
}

#[test]
fn pipelines_that_take_seconds_have_one_winner_for_each_lock() {
    let mut world = World::meshed(3);
    let clients = CORES.map(|cell| world.connect(cell));
    for client in clients {
        assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py"), "OK");
    }
    let pipeline = (0..500).map(|number| format!("SET lock:{number} 1 NX")).join(";");
    clients.iter().for_each(|client| world.send(*client, &pipeline));
    let replies = clients.map(|client| world.receive(client, 500)).concat();
    assert_eq!((replies.matches("OK").count(), replies.matches("nil").count()), (500, 1000));
}

#[test]
fn a_pop_behind_a_forwarded_read_is_given_once_while_the_first_home_is_down() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, &format!("RPUSH jobs {}", (0..60).join(" "))), "60");
    world.pass(SECOND);
    world.crash(first);
    world.pass(SECOND * 10);
    let clients = [second, third, FIELD].map(|cell| world.connect(cell));
    let given = Vec::from_iter((0..20).flat_map(|turn| {
        clients.iter().for_each(|client| world.send(*client, &format!("GET other{turn}; LPOP jobs")));
        clients.map(|client| world.receive(client, 2))
    }));
    assert_eq!(given.into_iter().sorted().collect_vec(), (0..60).map(|it| format!("nil; {it}")).sorted().collect_vec());
}

#[test]
fn one_cut_link_gives_no_second_winner_and_only_delays_the_cells_at_its_ends() {
    for (copies, place) in [(3, 1), (3, 2), (2, 1), (2, 2), (3, 3)] {
        let mut world = World::meshed(copies);
        let [first, second] = homes_of(&world, "{lock}");
        let cells = [first, second, core_besides([first, second]), FIELD];
        assert_eq!(race(&mut world, &cells, "{lock}before", 1), ["OK nil nil nil"]);
        world.cut(first, &[cells[place]]);
        let races = race(&mut world, &cells, "{lock}", 300);
        assert_no_two_winners(&races);
        assert!(races[240..].iter().all(|replies| replies == "OK nil nil nil"), "{copies}, {place}: {races:?}");
    }
}

#[test]
fn slow_answers_between_the_homes_give_no_second_winner() {
    for delay_ms in [300, 900, 1600] {
        let mut world = World::meshed(3);
        let [first, second, third] = homes_of(&world, "{lock}");
        assert_eq!(race(&mut world, &CORES, "{lock}before", 1), ["OK nil nil"]);
        for other in [second, third] {
            world.delay(first, other, Duration::from_millis(delay_ms));
            world[other].service.handle_link_stall(&first.into(), true, world.clock(other));
        }
        assert_no_two_winners(&race(&mut world, &CORES, "{lock}", 160));
    }
}

#[test]
fn a_lock_of_a_held_tag_has_one_winner_while_its_slot_moves() {
    let mut world = World::meshed(2);
    for turn in 0..6 {
        let homes = homes_of(&world, "{own}");
        let (from, to) = (homes[turn % 2], core_besides(homes));
        world.command(Change::Move { slot: world.slot_of("{own}"), from: from.into(), to: to.into() });
        let races = race(&mut world, &CORES, &format!("{{own}}{turn}:"), 40);
        assert!(races.iter().all(|replies| replies == "OK nil nil"), "turn {turn}: {races:?}");
        world.command(Change::Outlive(0));
    }
}

#[test]
fn a_home_that_is_cut_off_decides_again_within_five_seconds_and_refuses_nothing_else() {
    for place in 0..2 {
        let mut world = World::meshed(3);
        let home = homes_of::<2>(&world, "{lock}")[place];
        assert_eq!(race(&mut world, &CORES, "{lock}before", 1), ["OK nil nil"]);
        world.cut(home, &CORES.into_iter().chain([FIELD]).filter(|it| *it != home).collect_vec());
        world.isolate(home);
        let cut_at = world.sim.now;
        pass(&mut world, SECOND * 3 / 2);
        assert!(!world.run_at(home, "SET {lock}plain 1; RPUSH {lock}list a; XADD {lock}log * a 1").contains(" -"));
        assert!(world.sim.now < cut_at + SECOND * 2);
        assert_eq!(world.run_at(home, "SET {lock}dark 1 NX"), "OK");
        assert!(world.sim.now < cut_at + SECOND * 5);
    }
}

#[test]
fn a_leaders_crash_undoes_no_decision_that_was_answered() {
    for asker in 0..4 {
        let mut world = World::meshed(3);
        let [first, second, third] = homes_of(&world, "ids");
        let next_id = r#"EVAL "return redis.call('incr', KEYS[1])" 1 ids"#;
        let client = world.connect([first, second, third, FIELD][asker]);
        (1..=50).for_each(|id| assert_eq!(world.run(client, next_id), id.to_string()));
        world.crash(first);
        assert_eq!(world.run_at(second, next_id), "51", "asker {asker}");
    }
}

#[test]
fn decisions_that_no_linked_home_confirms_are_uncertain_and_later_ones_are_refused() {
    for asker in 0..2 {
        let mut world = World::meshed(3);
        let [first, others @ ..] = homes_of::<3>(&world, "{lock}");
        let asker = [first, FIELD][asker];
        assert_eq!(world.run_at(asker, "SET {lock}a 1 NX"), "OK");
        world.hold(first, TaskKind::Send, true);
        others.iter().for_each(|home| world[home].replica.set_accepted(Spans::new()));
        assert_eq!(world.run_at(asker, "SET {lock}b 1 NX"), "-UNCERTAIN");
        assert_eq!(world.run_at(asker, "SET {lock}c 1 NX"), "-BEHIND");
        assert_eq!(world.run_at(asker, "SET {lock}plain 1"), "OK");
        others.iter().for_each(|home| world[home].replica.set_accepted(Spans::from_iter([RING.clone()])));
        assert_eq!(world.run_at(asker, "SET {lock}c 1 NX"), "OK");
    }
}

#[test]
fn transactions_that_write_and_count_each_see_the_ones_before() {
    let mut world = World::meshed(3);
    for chord in 0..10 {
        let clients = CORES.map(|cell| world.connect(cell));
        for (client, cell) in clients.into_iter().zip(CORES) {
            world.send(client, &format!("MULTI; ZADD parts{chord} 1 {cell}; ZCARD parts{chord}; EXEC"));
        }
        let counts = clients.map(|client| world.receive(client, 4).replace("OK; QUEUED; QUEUED; ", ""));
        assert_eq!(counts.iter().sorted().join(" "), "[1 1] [1 2] [1 3]", "a transaction has missed an earlier one");
    }
}

#[test]
fn a_move_to_a_list_that_the_leader_lacks_takes_no_element_that_a_pop_gets() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "jobs");
    let target = world.key_where(|key| !homes_of::<2>(&world, key).contains(&first));
    assert_eq!(world.run_at(first, &format!("RPUSH jobs {}", (0..40).join(" "))), "40");
    let [pops, moves] = [first, second].map(|cell| world.connect(cell));
    let given = Vec::from_iter((0..20).flat_map(|_| {
        world.send(pops, "LPOP jobs");
        world.send(moves, &format!("LMOVE jobs {target} LEFT RIGHT"));
        [pops, moves].map(|client| world.receive(client, 1))
    }));
    assert_eq!(given.into_iter().sorted().collect_vec(), (0..40).map(|it| it.to_string()).sorted().collect_vec());
}

#[test]
fn a_token_is_not_used_up_by_an_empty_look_or_a_tripped_watch_at_another_cell() {
    let mut world = World::meshed(3);
    assert_eq!(world.run_at("a", "RPUSH jobs old; LPOP jobs"), "1; old");
    for cell in CORES.into_iter().chain([FIELD]) {
        let client = world.connect(cell);
        world.send(client, "MESH ONCE pop BLPOP jobs 5");
        world.pass(SECOND / 2);
        assert_eq!(world.run_at("b", "RPUSH jobs job"), "1");
        assert_eq!(world.receive(client, 1), "[jobs job]", "{cell}");
        assert_eq!(world.run(client, "MESH ONCE pop BLPOP jobs 5"), "[jobs job]");

        assert_eq!(world.run(client, "WATCH {jobs}n"), "OK");
        world.run_at("b", "GETSET {jobs}n 1");
        assert_eq!(world.run(client, "MULTI; INCR {jobs}n; MESH ONCE add EXEC"), "OK; QUEUED; nil");
        assert_eq!(world.run(client, "WATCH {jobs}n; MULTI; INCR {jobs}n; MESH ONCE add EXEC"), "OK; OK; QUEUED; [2]");
    }
}

#[test]
fn no_decision_is_sent_to_a_field_cell() {
    let mut world = World::new();
    let homes = world.homes("{own}");
    homes.into_iter().for_each(|home| world.crash(home));
    assert_eq!(world.run_at(core_besides(homes), "SET {own}plain 1"), "OK");
    assert_eq!(world.run_at(core_besides(homes), "SET {own}lock 1 NX"), "-NOREPLICA");
    assert_eq!(world.run_at(FIELD, "GET {own}plain; GET {own}lock"), "1; nil");
}

#[test]
fn a_pop_is_refused_if_it_cannot_leave_in_time_for_an_answer() {
    let mut world = World::new();
    let [first] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, "RPUSH jobs old a; LPOP jobs"), "2; old");
    world.isolate(FIELD);
    world.handshake = SECOND;
    world.delay(first, FIELD, SECOND);
    world.rejoin(FIELD);
    // A write leaves only once the disk has where it goes.
    world.stick_disk(FIELD, true);
    let client = world.connect(FIELD);
    world.send(client, "LPOP jobs");
    world.pass(SECOND * 2);
    world.stick_disk(FIELD, false);
    assert_eq!(world.receive(client, 1), "-BEHIND");
    world.pass(SECOND * 2);
    assert_eq!(world.run_at(first, "LPOP jobs"), "a");
}

#[test]
fn a_leader_whose_disk_is_full_gives_way() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "{lock}");
    assert_eq!(race(&mut world, &CORES, "{lock}before", 1), ["OK nil nil"]);
    world.fill_disk(first);
    let others = CORES.into_iter().chain([FIELD]).filter(|cell| *cell != first).collect_vec();
    assert_eq!(race(&mut world, &others, "{lock}", 40), ["OK nil nil"; 40]);
}

#[test]
fn a_watch_is_tripped_by_a_change_that_was_taken_back_and_has_left_the_cache() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "WATCH {own}k"), "OK");
    assert_eq!(world.run_at(FIELD, "SET {own}k 1; DEL {own}k"), "OK; 1");
    world[FIELD].replica.set_cache_share(0.0);
    for number in 0..20 {
        world.run_at(FIELD, &format!("SET {{own}}{number} {}", "x".repeat(50_000)));
        while world[FIELD].replica.write_back().unwrap() {}
    }
    assert_eq!(world.run(client, "MULTI; SET {own}k 2; EXEC"), "OK; QUEUED; nil");
}

#[test]
fn a_waiting_pop_waits_until_a_lone_home_may_decide() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, "RPUSH jobs a b; LPOP jobs"), "2; a");
    world.crash(first);
    let [waits, hurries] = [second; 2].map(|cell| world.connect(cell));
    world.send(waits, "BLPOP jobs 1");
    assert_eq!(world.run(hurries, "LPOP jobs"), "-BEHIND");
    assert_eq!(world.receive(waits, 1), "[jobs b]");
}

#[test]
fn a_waiting_move_that_loses_its_answer_hangs_up_unless_a_write_would_be_sent_again() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(FIELD, "RPUSH jobs a b c d; LPOP jobs"), "4; a");
    world.hold_answers(first, FIELD, SECOND * 10);
    let [alone, behind, parted] = [FIELD; 3].map(|cell| world.connect(cell));
    world.send(alone, "BRPOPLPUSH jobs {jobs}busy 1");
    world.send(behind, "INCR {own}a; BRPOPLPUSH jobs {jobs}busy 1");
    assert_eq!(world.run(parted, "INCR {own}b"), "1");
    world.send(parted, "BRPOPLPUSH jobs {jobs}busy 1");
    world.pass(SECOND / 10);
    world.crash(first);
    world.pass(SECOND);
    assert_eq!([alone, behind, parted].map(|it| world.take(it)), ["", "1; -UNCERTAIN", "-UNCERTAIN"]);
    assert_eq!([alone, behind, parted].map(|it| world.is_closed(it)), [true, false, false]);
}

#[test]
fn a_home_that_only_a_field_cell_joins_to_the_others_decides_by_itself() {
    for place in 0..3 {
        let mut world = World::meshed(3);
        let home = homes_of::<3>(&world, "{own}")[place];
        assert!(race(&mut world, &[FIELD], "to-dial-all", 20).iter().all(|reply| reply == "OK"));
        world.cut(home, &CORES.into_iter().filter(|it| *it != home).collect_vec());
        pass(&mut world, SECOND * 15);
        assert_eq!(race(&mut world, &[home], "{own}", 1), ["OK"]);
    }
}

#[test]
fn a_leader_that_is_paused_in_mid_decision_does_not_confirm_it_after_another_has_decided() {
    let (mut world, [first, second]) = pop_at_a_leader_that_pauses("");
    assert_eq!([first, second].map(|client| world.receive(client, 1)), ["-UNCERTAIN", "a"]);
}

#[test]
fn a_tokens_repeat_does_not_confirm_what_a_paused_leader_could_not() {
    let (mut world, [first, second]) = pop_at_a_leader_that_pauses("MESH ONCE t");
    assert_eq!([first, second].map(|client| world.receive(client, 1)), ["-UNCERTAIN", "a"]);
    assert!(world.run(first, "MESH ONCE t LPOP jobs") != "a", "the element was given twice");
}

/// Returns the client at that leader, and one that has popped at the next home meanwhile.
fn pop_at_a_leader_that_pauses(prefix: &str) -> (World, [Client; 2]) {
    let mut world = World::meshed(3);
    let homes @ [first, _] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, "RPUSH jobs old a b; LPOP jobs"), "3; old");
    let clients = homes.map(|cell| world.connect(cell));
    world.send(clients[0], &format!("{prefix} LPOP jobs"));
    world.pause(first, SECOND * 5 / 2);
    world.pass(SECOND / 2);
    world[homes[1]].service.handle_link_stall(&first.into(), true, world.clock(homes[1]));
    world.send(clients[1], "LPOP jobs");
    world.pass(SECOND * 3);
    (world, clients)
}

fn world_in_upgrade() -> World {
    let mut world = World::new();
    for cell in CORES.into_iter().chain([FIELD]) {
        let disk = MemoryDisk::default();
        disk.keep_to_last_release();
        world.start(cell, disk, Vec::new());
    }
    world
}

#[test]
fn no_home_decides_beside_a_leader_that_stops_during_an_upgrade() {
    let mut world = world_in_upgrade();
    let [first, second] = homes_of(&world, "{lock}");
    let clients = [second, FIELD].map(|cell| world.connect(cell));
    assert_eq!(clients.map(|client| world.run(client, "SET {lock}before 1 NX")), ["OK", "nil"]);
    // The ship hears of the stop later than the next home does.
    world.hold_answers(first, FIELD, SECOND / 4);
    world[first].service.begin_stop();
    world.pass(SECOND / 20);
    clients.iter().for_each(|client| world.send(*client, "SET {lock} 1 NX"));
    world.pass(SECOND / 2);
    world.replicate(first, second);
    world.crash(first);
    world.tell_map(second);
    assert_eq!(clients.map(|client| world.receive(client, 1)).iter().sorted().join(" "), "OK nil");
}

#[test]
fn a_lock_has_one_winner_at_each_stage_of_an_upgrade() {
    let mut world = world_in_upgrade();
    let [first, second] = homes_of(&world, "{lock}");
    let race = |world: &mut World, name: &str| {
        let clients = [second, FIELD].map(|cell| world.connect(cell));
        clients.iter().for_each(|client| world.send(*client, &format!("SET {{lock}}{name} 1 NX")));
        assert_eq!(clients.map(|client| world.receive(client, 1)).iter().sorted().join(" "), "OK nil", "{name}");
    };
    race(&mut world, "before");
    world.replicate(first, second);
    world[first].service.begin_stop();
    world.pass(SECOND * 5);
    race(&mut world, "stopping");
    world.replicate(first, second);
    world.crash(first);
    world.tell_map(second);
    race(&mut world, "stopped");
    world.pass(SECOND * 5);
    for cell in [FIELD, second] {
        world[cell].replica.allow_format(protocol::latest()).unwrap();
        race(&mut world, cell);
    }
}

#[test]
fn redis_pys_transaction_that_loses_its_answer_hangs_up_only_if_it_can_run_twice() {
    for (library, write, replies) in [
        ("redis-py", "HSET jobs a 1", "OK; QUEUED"),
        ("redis-py", "HINCRBY jobs a 1", "OK; QUEUED; -UNCERTAIN"),
        ("ioredis", "HSET jobs a 1", "OK; QUEUED; -UNCERTAIN"),
    ] {
        let mut world = World::new();
        let (client, [home, _]) = (world.connect(FIELD), world.homes("jobs"));
        assert_eq!(world.run(client, &format!("CLIENT SETINFO LIB-NAME {library}; HSET jobs b 1")), "OK; 1");
        world.hold_answers(home, FIELD, SECOND * 10);
        world.send(client, &format!("MULTI; {write}; EXEC"));
        world.pass(SECOND / 10);
        world.crash(home);
        world.pass(SECOND / 20);
        assert_eq!(world.take(client), replies);
        assert!(world.is_closed(client) || replies.ends_with("UNCERTAIN"));
    }
}

#[test]
fn an_element_is_popped_or_renamed_with_its_list_and_not_both() {
    let mut world = World::meshed(3);
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q}jobs old a b; LPOP {q}jobs"), "3; old");
    world.pass(SECOND);
    let [pops, renames] = [first, second].map(|cell| world.connect(cell));
    world.send(pops, "LPOP {q}jobs");
    world.send(renames, "RENAME {q}jobs {q}taken; LRANGE {q}taken 0 -1");
    assert_eq!([world.receive(pops, 1), world.receive(renames, 2)], ["a", "OK; [b]"]);
}

#[test]
fn a_waiting_pop_gets_an_element_that_reaches_its_cell_before_the_leader() {
    let mut world = World::new();
    let [first, second] = homes_of(&world, "{q}");
    let waiter = world.connect(second);
    world.send(waiter, "BLPOP {q}jobs 0");
    world.pass(SECOND);
    // Its cell now owes an answer of the leader, so the range is not local.
    assert_eq!(world.run_at(second, "SET {q}lock 1 NX"), "OK");
    let at_its_replica = |world: &World| {
        let (push, args) = (Command::find(b"rpush").unwrap(), [&b"rpush"[..], b"{q}jobs", b"job"]);
        let setting = Setting { site: &Nowhere, horizon: world.config.horizon };
        world[second]
            .replica
            .execute(&args[1..2], Access::Write, world.clock(second), |it, _| push.run_in(setting, &args, it))
    };
    at_its_replica(&world).unwrap();
    world.pass(SECOND * 5);
    world.replicate(second, first);
    assert_eq!(world.receive(waiter, 1), "[{q}jobs job]");
}

#[test]
fn a_pop_that_waits_for_two_keys_outlasts_a_move_that_parts_them() {
    let mut world = World::meshed(1);
    let [home] = homes_of(&world, "jobs");
    let other = world.key_where(|key| homes_of(&world, key) == [home] && world.slot_of(key) != world.slot_of("jobs"));
    let waiter = world.connect(home);
    world.send(waiter, &format!("BLPOP jobs {other} 0"));
    world.pass(SECOND);
    let to = CORES.into_iter().find(|core| *core != home).unwrap();
    world.command(Change::Move { slot: world.slot_of(&other), from: home.into(), to: to.into() });
    world.pass(SECOND * 10);
    assert_eq!(world.run_at(to, &format!("RPUSH {other} job")), "1");
    assert_eq!(world.receive(waiter, 1), format!("[{other} job]"));
}

#[test]
fn a_pop_over_two_keys_asks_each_ones_heir_once_their_leader_is_down() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "jobs");
    let empty = world.key_where(|key| homes_of(&world, key) == [first, third, second]);
    assert_eq!(world.run_at(first, "RPUSH jobs old a b"), "3");
    world.pass(SECOND);
    world.crash(first);
    world.pass(SECOND * 10);
    assert_eq!([world.run_at(second, "LPOP jobs"), world.run_at(third, &format!("LPOP {empty}"))], ["old", "nil"]);
    world.pass(SECOND);
    let clients = [second, third].map(|cell| world.connect(cell));
    world.send(clients[0], "BLPOP jobs 1");
    world.send(clients[1], &format!("BLPOP {empty} jobs 1"));
    assert_eq!(clients.map(|client| world.receive(client, 1)), ["[jobs a]", "[jobs b]"]);
}

#[test]
fn a_cell_whose_map_lacks_the_new_leader_can_decide() {
    let mut world = World::new();
    let (old, name) = (world.map.clone(), |at: &CellId| CORES.into_iter().find(|it| *it == at.as_str()).unwrap());
    let homes = world.homes("k0");
    world
        .map
        .apply(&Change::Move { slot: world.slot_of("k0"), from: homes[0].into(), to: core_besides(homes).into() })
        .unwrap();
    world.activate_all();
    let is_led_by_the_new = |key: &str| {
        let [leader] = homes_of(&world, key);
        !succession_at(&old, Position::of(key.as_bytes())).into_iter().map(name).contains(&leader)
    };
    let key = world.key_where(is_led_by_the_new);
    CORES.into_iter().for_each(|core| world.tell_map(core));
    assert!(world.run_at(core_besides(homes), &format!("SET {key} 1 NX")) == "OK");
    assert_eq!(world.run_at(FIELD, &format!("SET {key} 1 NX")), "-BEHIND", "the old home lacks the winner");
    world.replicate(core_besides(homes), homes[1]);
    assert_eq!(world.run_at(FIELD, &format!("SET {key} 1 NX")), "nil");
}

#[test]
fn a_pop_at_a_home_that_does_not_lead_waits_for_no_window() {
    let mut world = World::meshed(3);
    for (key, cell) in (0..4).cartesian_product(CORES) {
        let client = world.connect(cell);
        assert_eq!(world.run(client, &format!("RPUSH {key} {}", (0..100).join(" "))), "100");
        let began_at = world.sim.now;
        (0..100).for_each(|number| assert_eq!(world.run(client, &format!("LPOP {key}")), number.to_string()));
        let time = (world.sim.now - began_at) / 100;
        assert!(time <= STEP * 7, "a pop of {key} at {cell} takes {time:?} of simulated time");
    }
}

#[test]
fn a_leader_whose_links_have_just_ended_confirms_nothing_by_itself() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, "RPUSH jobs old a b; LPOP jobs"), "3; old");
    world.cut(first, &[second, third, FIELD]);
    world.isolate(first);
    world.pass(SECOND / 10);
    let clients = [first, second].map(|cell| world.connect(cell));
    clients.iter().for_each(|client| world.send(*client, "LPOP jobs"));
    world.pass(SECOND * 3 / 2);
    world.cut(first, &[]);
    assert_eq!(clients.map(|client| world.receive(client, 1)), ["-UNCERTAIN", "a"]);
}

#[test]
fn a_first_home_that_starts_and_bids_lets_the_leader_confirm_what_it_has_begun() {
    for phase in 0..5 {
        let mut world = World::meshed(2);
        let [first, second] = homes_of(&world, "{lock}");
        world.crash(first);
        world.pass(SECOND * 10);
        assert_eq!(world.run_at(second, "SET {lock}before 1 NX"), "OK");
        world.pass(SECOND / 20 * phase);
        world.start_meshed_apart(first, &[]);
        let races = Vec::from_iter((0..200).map(|number| {
            let clients = [first, second].map(|cell| world.connect(cell));
            clients.iter().for_each(|client| world.send(*client, &format!("SET {{lock}}{number} 1 NX")));
            world.pass(STEP);
            clients
        }));
        pass(&mut world, SECOND * 3);
        for clients in races {
            let replies = clients.map(|client| world.receive(client, 1));
            assert!(!replies[1].starts_with('-') && replies != ["OK"; 2], "phase {phase}: {replies:?}");
        }
    }
}

#[test]
fn a_backlog_of_other_keys_stops_no_decision() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "{lock}");
    assert_eq!(world.run_at(first, "SET {lock}a 1 NX"), "OK");
    world.sim.limits.bytes_per_second = 50_000;
    let loader = world.connect(first);
    for number in 0..500_u64 {
        let noise = (0..128).map(|part| format!("{:016x}", Position::of(format!("{number}:{part}").as_bytes()).0));
        world.send(loader, &format!("SET bulk{number} {}", String::from_iter(noise)));
    }
    assert_eq!(world.receive(loader, 500).matches("OK").count(), 500);
    assert_eq!(world.run_at(first, "SET {lock}b 1 NX"), "OK", "a decision waits behind other keys");
}

#[test]
fn a_slow_disk_fails_no_decision_while_another_home_can_save_it() {
    for place in 1..3 {
        let mut world = World::meshed(3);
        let homes @ [first, ..] = homes_of::<3>(&world, "{lock}");
        assert_eq!(race(&mut world, &[first], "{lock}before", 1), ["OK"]);
        world.stick_disk(homes[place], true);
        assert_eq!(race(&mut world, &[first], "{lock}", 200), ["OK"; 200]);
    }
}

#[test]
fn homes_that_are_a_second_apart_decide_while_a_third_is_down() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{lock}");
    world.crash(third);
    world.delay(second, first, SECOND * 11 / 10);
    world.pass(SECOND * 15);
    world.run_at(first, "LPOP {lock}none; LPOP {lock}none");
    assert_eq!(world.run_at(first, "SET {lock} 1 NX"), "OK");
}

#[test]
fn each_element_of_a_documents_array_is_popped_once() {
    let mut world = World::meshed(3);
    assert_eq!(world.run_at(FIELD, &format!("JSON.SET jobs $ [{}]", (0..40).join(","))), "OK");
    world.pass(SECOND);
    let clients = ["a", "b", "c", FIELD].map(|cell| world.connect(cell));
    let given = Vec::from_iter((0..10).flat_map(|_| {
        clients.iter().for_each(|client| world.send(*client, "JSON.ARRPOP jobs"));
        clients.map(|client| world.receive(client, 1))
    }));
    assert_eq!(given.into_iter().sorted().collect_vec(), (0..40).map(|it| it.to_string()).sorted().collect_vec());
}

#[test]
fn behind_a_backlog_a_pop_gets_what_its_depot_has_shown_with_a_token_or_without() {
    for (cell, prefix) in CORES.into_iter().cartesian_product(["", "MESH ONCE t "]) {
        let mut world = World::meshed(2);
        world.return_with("RPUSH {own}queue next");
        // A write waits for no backlog.
        CORES.into_iter().for_each(|cell| assert_eq!(world.run_at(cell, "LPOP {own}queue"), "nil"));
        assert_eq!(world.run_at(cell, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
        assert_eq!(world.run_at(cell, &format!("{prefix}LPOP {{own}}queue")), "next", "{prefix}at {cell}");
    }
}

#[test]
fn a_far_pop_that_leaves_late_is_sent_while_its_answer_can_still_come() {
    let mut world = World::new();
    let [first, second] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(first, "RPUSH jobs old a; LPOP jobs"), "2; old");
    world.isolate(FIELD);
    // A handshake can take two round trips.
    world.handshake = SECOND * 12 / 10;
    world.delay(first, FIELD, SECOND * 6 / 10);
    world.rejoin(FIELD);
    world.stick_disk(FIELD, true);
    let client = world.connect(FIELD);
    world.send(client, "LPOP jobs");
    world.pass(SECOND * 21 / 10);
    world.stick_disk(FIELD, false);
    world.pass(SECOND / 20);
    world.replicate(first, second);
    assert_eq!(world.receive(client, 1), "a");
}

#[test]
fn a_waiting_pop_gets_its_element_though_its_leader_was_silent_for_a_while() {
    for lag in [Duration::ZERO, SECOND / 10] {
        let mut world = World::meshed(3);
        let [first] = homes_of(&world, "jobs");
        CORES.into_iter().for_each(|home| world[home].service.announce_lag(lag));
        assert_eq!(world.run_at(FIELD, "RPUSH jobs old a; LPOP jobs"), "2; old");
        world.hold_answers(first, FIELD, SECOND * 2);
        let client = world.connect(FIELD);
        world.send(client, "BRPOP jobs 0");
        for is_stalled in [true, false] {
            world.pass(SECOND * 9 / 10);
            world[FIELD].service.handle_link_stall(&first.into(), is_stalled, world.clock(FIELD));
        }
        assert!(!world.is_closed(client), "its element has gone with the answer");
        assert_eq!(world.receive(client, 1), "[jobs a]");
    }
}

#[test]
fn a_waiting_move_whose_leader_stays_silent_hangs_up_within_a_requests_wait() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "jobs");
    assert_eq!(world.run_at(FIELD, "RPUSH jobs old a; LPOP jobs"), "2; old");
    world.hold_answers(first, FIELD, SECOND * 10);
    let client = world.connect(FIELD);
    world.send(client, "BRPOPLPUSH jobs {jobs}busy 0");
    world.pass(SECOND * 3 / 4);
    world[FIELD].service.handle_link_stall(&first.into(), true, world.clock(FIELD));
    world.pass(SECOND * 9 / 4);
    assert!(world.is_closed(client));
}

#[test]
fn redis_pys_transaction_gets_its_error_if_it_reads_and_writes_or_pops() {
    for (steps, is_told) in [
        ("HSET jobs a 1; DEL jobs", false),
        ("HGETALL jobs; DEL jobs", true),
        ("HSET jobs a 1; HLEN jobs", true),
        ("BLMOVE {jobs}a {jobs}b LEFT LEFT 0", true),
    ] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py; HSET jobs b 1"), "OK; 1");
        world.homes("jobs").into_iter().for_each(|home| world.hold_answers(home, FIELD, SECOND * 10));
        world.send(client, &format!("MULTI; {steps}; EXEC"));
        world.pass(SECOND / 10);
        world.homes("jobs").into_iter().for_each(|home| world.crash(home));
        world.pass(SECOND * 4);
        let replies = world.take(client);
        assert_eq!(replies.ends_with("-UNCERTAIN"), is_told, "{steps}: {replies}");
        assert!(is_told || world.is_closed(client), "{steps}");
    }
}

#[test]
fn redis_pys_transaction_gets_its_error_after_a_streak_or_with_a_read_mode() {
    for (before, pause) in
        [("SET {own}n 1; SET {own}n 1; INCR {own}n; INCR {own}n", Duration::ZERO), ("MESH READS STRICT", SECOND)]
    {
        let mut world = World::new();
        let (client, [home, _]) = (world.connect(FIELD), world.homes("jobs"));
        assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py; HSET jobs b 1"), "OK; 1");
        world.run(client, before);
        world.pass(pause);
        world.hold_answers(home, FIELD, SECOND * 10);
        world.send(client, "MULTI; HSET jobs a 1; EXEC");
        world.pass(SECOND / 10);
        world.crash(home);
        assert_eq!(world.receive(client, 3), "OK; QUEUED; -UNCERTAIN", "{before}");
    }
}

#[test]
fn a_pipelined_unlock_never_passes_the_decision_before_it() {
    let mut world = World::meshed(2);
    CORES.into_iter().tuple_combinations().for_each(|(one, other)| {
        world.delay(one, other, SECOND / 50);
        world.delay(other, one, SECOND / 50);
    });
    for (number, cell) in (0..4).cartesian_product(CORES.into_iter().chain([FIELD])) {
        let tag = format!("{{{cell}{number}}}");
        let (holder, [leader, _]) = (world.connect(cell), homes_of(&world, &tag));
        let reader = world.connect(leader);
        assert_eq!(world.run(holder, &format!("SET {tag}lock mine NX")), "OK");
        world.pass(SECOND * 3);
        assert_eq!(world.run(holder, &format!("SET {tag}doc a")), "OK");
        world.send(holder, &format!("APPEND {tag}doc b; DELIFEQ {tag}lock mine"));
        for _ in 0..100 {
            let seen = world.run(reader, &format!("MESH READS LOCAL; MGET {tag}doc {tag}lock"));
            assert!(seen.ends_with("mine]") || seen == "OK; [ab nil]", "{tag}: {seen}");
            world.step();
        }
        assert_eq!(world.receive(holder, 2), "2; 1");
    }
}

#[test]
fn a_subscriber_is_closed_for_the_message_of_a_decision_that_is_not_confirmed() {
    let script = r#"EVAL "redis.call('set', KEYS[1], 1) redis.call('publish', 'news', 0)" 1 k"#;
    for (token, is_forwarded) in ["", "MESH ONCE t "].into_iter().cartesian_product([false, true]) {
        let mut world = World::meshed(3);
        let leader = succession_at(&world.map, Position::of(b"k"))[0].to_string();
        let others = Vec::from_iter(CORES.into_iter().filter(|cell| *cell != leader));
        let cell = if is_forwarded { FIELD } else { &leader };
        let [listener, publisher] = [(); 2].map(|()| world.connect(cell));
        world.run(listener, "SUBSCRIBE news");
        assert_eq!(world.run(publisher, "SET k 0 NX"), "OK");
        world.cut(&leader, &others);
        assert_eq!(world.run(publisher, &format!("{token}{script}")), "-UNCERTAIN", "{token} at {cell}");
        world.cut(&leader, &[]);
        world.pass(SECOND * 20);
        assert!(world.is_closed(listener), "{token} at {cell}");
    }
}
