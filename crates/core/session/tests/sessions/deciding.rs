//! A lock has one winner while its leader stops, returns or changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Wake, Waker};
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::leaders::{leader_among, others};
use crate::world::{CORES, FIELD, STEP, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);

/// Has these cells try for a new lock after each gap. Returns the replies of each race, sorted.
fn race_every(gap: Duration, world: &mut World, cells: &[&str], name: &str, count: usize) -> Vec<String> {
    let races = Vec::from_iter((0..count).map(|number| {
        let clients = Vec::from_iter(cells.iter().map(|cell| world.connect(cell)));
        clients.iter().for_each(|client| world.send(*client, &format!("SET {{lock}}{name}{number} 1 NX")));
        world.pass(gap);
        clients
    }));
    let replies = races.into_iter().map(|clients| {
        let mut replies = Vec::from_iter(clients.into_iter().map(|client| world.receive(client, 1)));
        replies.sort();
        replies.join(" ")
    });
    replies.collect()
}

#[test]
fn a_lock_has_one_winner_while_its_returned_leader_lacks_a_link() {
    for place in 0..3 {
        let mut world = World::meshed(3);
        let leader = leader_among(&mut world, &CORES, "{lock}");
        let rest = [others(leader), vec![FIELD]].concat();
        world.crash(leader);
        world.pass(SECOND * 10);
        assert_eq!(race_every(SECOND / 10, &mut world, &rest, "down", 50).pop().as_deref(), Some("OK nil nil"));

        world.start_meshed_apart(leader, &[rest[place]]);
        world.pass(SECOND * 4);
        world.tell_fleets();
        let races = race_every(SECOND / 10, &mut world, &[leader, rest[place]], "back", 15);
        assert!(races.iter().all(|replies| replies.matches("OK").count() == 1), "{}: {races:?}", rest[place]);
    }
}

#[test]
fn a_lock_has_one_winner_while_its_leader_is_slow_to_stop() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{lock}");
    let [own, other] = [leader, others(leader)[0]].map(|cell| world.connect(cell));
    // Such a client's pipeline is answered for as long as it keeps coming.
    assert_eq!(world.run(own, "CLIENT SETINFO LIB-NAME redis-py"), "OK");
    world[leader].service.begin_stop();
    let mut replies = [String::new(), String::new()];
    for number in 0..400 {
        for (client, replies) in [own, other].into_iter().zip(&mut replies) {
            world.send(client, &format!("SET {{lock}}{number} 1 NX"));
            *replies += &world.take(client);
        }
        world.pass(SECOND / 200);
    }
    let count = |replies: &String| replies.matches("OK").count() + replies.matches("nil").count();
    assert!(count(&replies[1]) > 300, "the heir took over too late: {replies:?}");
    world.pass(SECOND * 3);
    let all = [replies.concat(), world.take(own), world.take(other)].concat();
    assert_eq!((all.matches("OK").count(), all.matches('-').count()), (400, 0), "{all}");
}

#[test]
fn a_lock_behind_a_border_in_its_hash_slot_has_one_winner_while_its_slot_moves() {
    let mut world = World::meshed(2);
    let at = *Position::of(b"{lock}").tag_range().start();
    world.command(Change::Split { slot: world.slot_of("{lock}"), at });
    for turn in 0..6 {
        let homes = world.homes("{lock}");
        let (from, to) = (homes[turn % 2], core_besides(homes));
        world.command(Change::Move { slot: world.slot_of("{lock}"), from: from.into(), to: to.into() });
        let races = race_every(SECOND / 200, &mut world, &CORES, &format!("{turn}:"), 200);
        assert!(races.iter().all(|replies| replies == "OK nil nil"), "turn {turn}: {races:?}");
        world.pass(SECOND * 3);
        world.command(Change::Outlive(0));
    }
}

#[derive(Default)]
struct Bell(AtomicBool);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_decision_is_woken_by_its_confirmation_and_needs_no_timer() {
    let mut world = World::meshed(3);
    assert_eq!(world.run_at("a", "SET {lock}first 1 NX"), "OK");
    let leader = leader_among(&mut world, &CORES, "{lock}");
    world.pass(SECOND);
    for cell in [leader, FIELD] {
        let (mut connection, bell) = (world.connection(cell), Arc::<Bell>::default());
        let (waker, began) = (Waker::from(bell.clone()), world.sim.now);
        let mut due_at = connection.poll(format!("SET {{lock}}{cell} 1 NX\n").as_bytes(), &waker, world.clock(cell));
        while connection.output().is_empty() {
            world.step();
            assert!(due_at.is_none_or(|at| at > world.clock(cell).uptime), "it polls at {cell}");
            assert!(world.sim.now < began + STEP * 12, "nothing woke it at {cell}");
            if bell.0.swap(false, SeqCst) {
                due_at = connection.poll(&[], &waker, world.clock(cell));
            }
        }
        assert_eq!(connection.output(), b"+OK\r\n");
    }
}

/// A world whose cells have each used keys of every leader, and a key for each that differs in its hash tag.
fn with_leases() -> (World, Vec<String>) {
    let mut world = World::meshed(3);
    let keys = Vec::from_iter((0..24).map(|number| format!("{{t{number}}}")));
    for cell in CORES.into_iter().chain([FIELD]) {
        world.run_at(cell, &keys.iter().map(|key| format!("SET {key}{cell} 1 NX")).join(";"));
    }
    world.pass(SECOND);
    (world, keys)
}

#[test]
fn a_pipeline_of_decisions_goes_to_all_their_leaders_at_once() {
    let (mut world, keys) = with_leases();
    for command in ["XADD #x * n 1", "SET #lock 1 XX", "EVAL \"return redis.call('INCR',KEYS[1])\" 1 #n"] {
        for cell in ["a", FIELD] {
            let began = world.sim.now;
            let replies = world.run_at(cell, &keys.iter().map(|key| command.replace('#', key)).join(";"));
            assert!(!replies.split("; ").any(|reply| reply.starts_with('-')), "{replies}");
            assert!(world.sim.now < began + STEP * 16, "{command} took {:?} at {cell}", world.sim.now - began);
        }
    }
}

#[test]
fn a_pipeline_keeps_its_order_on_a_tag_whose_leader_is_not_its_server() {
    let (mut world, keys) = with_leases();
    for (cell, late) in ["a", FIELD].into_iter().cartesian_product(CORES).filter(|(cell, late)| cell != late) {
        world.delay(cell, late, STEP * 6);
        // The script finds a key of its tag, and the last one that of another.
        let find = "EVAL \"return redis.call('INCR',ARGV[1])\" 1";
        for (key, other) in keys.iter().circular_tuple_windows() {
            let [n, m] = [key, other].map(|tag| format!("{tag}{cell}{late}{}", key.replace(['{', '}'], "")));
            let mut pipeline = format!(
                "SET {n} 1; EVAL \"return redis.call('INCR',KEYS[1])\" 1 {n}; INCR {n}; {find} {key} {n}; GETSET {n} 9; GET {n}"
            );
            let mut expected = "OK; 2; 3; 4; 4; 9".to_owned();
            if cell != FIELD {
                (pipeline, expected) = (pipeline + &format!("; {find} {key} {m}; GETSET {m} 5"), expected + "; 1; 1");
            }
            assert_eq!(world.run_at(cell, &pipeline), expected, "{cell} with {late} late");
        }
        world.delay(cell, late, Duration::ZERO);
    }
}

#[test]
fn no_lock_or_entry_is_made_before_the_earlier_writes_of_its_tag() {
    let (mut world, keys) = with_leases();
    for (late, key) in CORES.into_iter().cartesian_product(&keys[..9]) {
        world.delay(FIELD, late, STEP * 16);
        let client = world.connect(FIELD);
        world.send(client, &format!("SET {key}job{late} 1; SET {key}done{late} 1 NX"));
        for _ in 0..10 {
            let mut has = |name: &str| {
                CORES
                    .iter()
                    .any(|cell| world.run_at(cell, &format!("MESH READS LOCAL; GET {key}{name}{late}")) == "OK; 1")
            };
            assert!(!has("done") || has("job"), "{key} with {late} late");
        }
        assert_eq!(world.receive(client, 2), "OK; OK");
        world.delay(FIELD, late, Duration::ZERO);
    }
}

#[test]
fn a_pop_follows_what_its_pipeline_has_run_here_though_the_range_is_just_ceasing_to_be_local() {
    let mut world = World::new();
    let first = cellmesh_forward::succession_at(&world.map, Position::of(b"{t}"))[0].as_str();
    let [leader, home] = *world.homes("{t}").into_iter().sorted_by_key(|it| *it != first).collect_vec() else {
        panic!()
    };
    assert_eq!(world.run_at(leader, "SADD {t}set a; SET {t}lock 1"), "1; OK");
    world.replicate(leader, home);
    let [other, client] = [(); 2].map(|()| world.connect(home));
    assert_eq!(world.run(other, "GETDEL {t}none"), "nil");
    world.send(other, "GETDEL {t}lock");
    world.step();
    // The leader's answer is left for the router's next turn, which then has the pop too.
    world.sim.network.contended.insert(world.sim.index_of(&home.into()));
    world.hold(home, TaskKind::Route, true);
    world.pass(STEP * 10);
    world.send(client, "DEL {t}set; SPOP {t}set");
    world.hold(home, TaskKind::Route, false);
    world.pass(STEP * 10);
    world.replicate(home, leader);
    assert_eq!(world.receive(client, 2), "1; nil");
}
