//! Once a field cell serves a range, only a session's own past can hold up a request for it.

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use cellmesh_mesh::View;

use crate::world::{Client, FIELD, STEP, World};

fn hold(world: &mut World, what: &str) {
    world.map.apply(&Change::Hold(FIELD.into(), what.parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
}

/// Puts two keys of one slot in different ranges.
fn split_between(world: &mut World, keys: [&str; 2]) {
    let at = keys.map(|key| Position::of(key.as_bytes())).into_iter().max().unwrap();
    world.map.apply(&Change::Split { slot: world.slot_of(keys[0]), at }).unwrap();
    world.tell_map(FIELD);
}

/// The replies that come without a wait.
fn run_at_once(world: &mut World, client: Client, commands: &str) -> String {
    world.send(client, commands);
    world.pass(STEP * 4);
    world.take(client)
}

/// Has an increment with a token run at a home, and lose its answer. Returns that home.
fn run_token_unheard(world: &mut World) -> &'static str {
    let ([home, _], client) = (world.homes("{new}k"), world.connect(FIELD));
    world.muted.insert(home);
    world.send(client, "MESH ONCE t INCR {new}k");
    world.pass(STEP * 10);
    world.isolate(home);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    world.rejoin(home);
    home
}

#[test]
fn a_recalled_token_holds_up_only_its_own_session_and_reads_of_its_key() {
    let mut world = World::new();
    let home = run_token_unheard(&mut world);
    hold(&mut world, "{new}");
    let (repeater, other) = (world.connect(FIELD), world.connect(FIELD));
    assert_eq!(world.run(repeater, "MESH ONCE t INCR {new}k"), "1");
    world.send(repeater, "INCR {new}k");
    world.pass(STEP * 100);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j; INCRBY {new}k 10"), "1; 10");
    split_between(&mut world, ["{new}j", "{new}k"]);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j"), "2");

    assert_eq!(world.take(repeater), "");
    world.replicate(home, FIELD);
    assert_eq!(world.receive(repeater, 1), "12");
}

#[test]
fn a_home_that_returns_with_an_answered_write_holds_up_only_reads_of_that_key() {
    let mut world = World::new();
    let [home, _] = world.homes("{new}k");
    let (writer, other) = (world.connect(FIELD), world.connect(FIELD));
    assert_eq!(world.run(writer, "INCR {new}k"), "1");
    world.isolate(home);
    hold(&mut world, "{new}");
    assert_eq!(world.run(other, "INCR {new}j"), "1");
    world.pass(world.config.forward.wait_max);
    assert!(world.is_closed(writer));

    world.rejoin(home);
    let later = world.connect(FIELD);
    world.send(later, "GET {new}k");
    world.pass(world.config.forward.wait_max / 2);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j; INCRBY {new}k 10"), "2; 10");
    split_between(&mut world, ["{new}j", "{new}k"]);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j"), "3");
    world.replicate(home, FIELD);
    assert_eq!(world.receive(later, 1), "11");
}

#[test]
fn a_home_that_returns_before_its_write_is_given_up_closes_no_session_and_holds_up_only_that_key() {
    let mut world = World::new();
    let [home, _] = world.homes("{new}k");
    let (writer, other) = (world.connect(FIELD), world.connect(FIELD));
    assert_eq!(world.run(writer, "INCR {new}k"), "1");
    world.isolate(home);
    hold(&mut world, "{new}");
    assert_eq!(world.run(other, "INCR {new}j"), "1");

    world.rejoin(home);
    world.send(writer, "INCRBY {new}k 10");
    world.pass(world.config.forward.wait_max / 2);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j"), "2");
    split_between(&mut world, ["{new}j", "{new}k"]);
    assert_eq!(run_at_once(&mut world, other, "INCR {new}j"), "3");
    world.replicate(home, FIELD);
    assert_eq!([world.receive(writer, 1), world.run_at(FIELD, "GET {new}k")], ["11", "11"]);
    assert!(!world.is_closed(writer));
}

#[test]
fn a_transaction_on_held_keys_passes_one_that_waits_for_other_cells() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    let apart = world.key_where(|key| world.homes(key).contains(&second) && !world.homes(key).contains(&first));
    let (far, near) = (world.connect(FIELD), world.connect(FIELD));
    assert_eq!(world.run(far, "INCR k"), "1");
    world.send(far, &format!("MULTI; INCR k; INCR {apart}; EXEC"));
    world.step();
    // It is with the router when its ranges become local.
    world.send(near, "MULTI; INCR {new}j; INCR {own}j; EXEC");
    hold(&mut world, "{new}");
    world.pass(STEP * 4);
    assert_eq!([world.take(near), world.take(far)], ["OK; QUEUED; QUEUED; [1 1]", "OK; QUEUED; QUEUED"]);
}

#[test]
fn a_held_range_stays_open_when_the_map_forgets_a_border() {
    let mut world = World::new();
    let home = run_token_unheard(&mut world);
    hold(&mut world, "{new}");
    let whole = world.map.clone();
    split_between(&mut world, ["{new}j", "{new}k"]);
    assert_eq!(world.run_at(FIELD, "MESH ONCE t INCR {new}k"), "1");
    world.map = whole;
    world.tell_map(FIELD);
    let client = world.connect(FIELD);
    assert_eq!(run_at_once(&mut world, client, "INCR {new}j"), "1");
    assert_eq!(world.run_at(home, "GET {new}j"), "nil");
}

#[test]
fn a_transaction_waits_for_a_disk_that_is_behind_and_is_refused_at_the_deadline() {
    let mut world = World::new();
    world.stick_disk(FIELD, true);
    let request = format!("*3\r\n$3\r\nSET\r\n$6\r\n{{own}}x\r\n$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let (filler, writer) = (world.connect(FIELD), world.connect(FIELD));
    while world[FIELD].replica.check_writable().is_ok() {
        world.send_bytes(filler, request.as_bytes());
    }
    world.send(writer, "MULTI; INCR {own}k; EXEC; INCR {own}k");
    world.pass(crate::waits::CLIENT_TIMEOUT - crate::world::STEP);
    assert_eq!(world.take(writer), "OK; QUEUED; -UNCERTAIN; -BEHIND");
    world.send(writer, "MULTI; INCR {own}k; EXEC; INCR {own}k");
    world.pass(world.config.forward.wait_max - crate::world::STEP * 10);
    world.stick_disk(FIELD, false);
    assert_eq!(world.receive(writer, 4), "OK; QUEUED; [1]; 2");
}

#[test]
fn a_pause_of_the_whole_cell_refuses_no_write_to_a_held_key() {
    for steps in 0..8 {
        let mut world = World::new();
        let client = world.connect(FIELD);
        world.muted.extend(crate::world::CORES);
        world.send(client, "MESH ONCE a INCR k; MESH ONCE b INCR {own}k; INCR {own}k");
        (0..steps).for_each(|_| world.step());
        world.sleep(world.config.forward.wait_max * 2);
        assert!(world.receive(client, 3).ends_with("; 1; 2"), "after {steps} steps");
    }
}

#[test]
fn a_transaction_on_a_tag_that_is_held_only_in_part_runs_at_a_home() {
    let mut world = World::new();
    split_between(&mut world, ["{own}j", "{own}k"]);
    let at = Position::of(b"{own}j").max(Position::of(b"{own}k"));
    world.map.apply(&Change::Release(FIELD.into(), (at..=*at.tag_range().end()).into())).unwrap();
    world.tell_map(FIELD);
    assert_eq!(world.run_at(FIELD, "MULTI; INCR {own}j; INCR {own}k; EXEC"), "OK; QUEUED; QUEUED; [1 1]");
}

#[test]
fn a_write_follows_its_sessions_last_one_that_was_answered_after_the_key_came_here() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("{new}k"), world.connect(FIELD));
    world.send(client, "INCR {new}k");
    world.pass(STEP * 2);
    hold(&mut world, "{new}");
    assert_eq!(world.receive(client, 1), "1");
    assert_eq!(run_at_once(&mut world, client, "INCR {new}k"), "");
    world.replicate(home, FIELD);
    assert_eq!(world.receive(client, 1), "2");
}

#[test]
fn a_cell_that_holds_a_range_at_its_start_shows_the_writes_that_it_forwarded_there_before() {
    for is_dark in [false, true] {
        let mut world = World::new();
        let [home, _] = world.homes("{new}k");
        assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
        hold(&mut world, "{new}");
        world.restart(FIELD);
        is_dark.then(|| world.isolate(FIELD));
        let (reader, writer) = (world.connect(FIELD), world.connect(FIELD));
        world.send(reader, "GET {new}k");
        world.send(writer, "INCRBY {new}k 0");
        world.pass(world.config.forward.wait_max / 2);
        if !is_dark {
            assert_eq!(world.take(reader), "");
            world.replicate(home, FIELD);
        }
        let replies = [world.receive(reader, 1), world.receive(writer, 1)];
        assert_eq!(replies, if is_dark { ["nil", "0"] } else { ["1", "1"] });
    }
}

#[test]
fn a_home_that_serves_again_writes_to_its_own_disk_at_once() {
    let mut world = World::new();
    let [home, other] = world.homes("k");
    let map = Some(world.map.clone().into());
    world.tell_view(home, View { map, ..View::empty(home.into()) });
    assert_eq!(world.run_at(home, "GET k"), "nil");
    world.tell_map(home);
    assert_eq!(world.run_at(home, "INCR k"), "1");
    assert_eq!(world.run_at(other, "GET k"), "nil");
}

#[test]
fn a_new_home_takes_over_the_parts_of_a_split_tag_together() {
    let mut world = World::new();
    let (keys, homes) = (["{t}j", "{t}k"], world.homes("{t}j"));
    let newcomer = crate::world::core_besides(homes);
    let at = keys.map(|key| Position::of(key.as_bytes())).into_iter().max().unwrap();
    world.map.apply(&Change::Pin(vec![at.hash_slot()])).unwrap();
    split_between(&mut world, keys);
    let tell_all = |world: &mut World| {
        world.activate_all();
        crate::world::CORES.into_iter().for_each(|core| world.tell_map(core));
    };
    tell_all(&mut world);
    let client = world.connect(newcomer);
    assert_eq!(world.run(client, "MULTI; INCR {t}j; GET {t}k; EXEC"), "OK; QUEUED; QUEUED; [1 nil]");
    let server = homes.into_iter().find(|home| world.run_at(home, "GET {t}j") == "1").unwrap();
    let leaver = homes.into_iter().find(|home| *home != server).unwrap();
    for key in keys {
        world.map.apply(&Change::Move { slot: world.slot_of(key), from: leaver.into(), to: newcomer.into() }).unwrap();
    }
    tell_all(&mut world);
    // No replica hears from another, as when they lag.
    assert_eq!(world.run(client, "INCR {t}k"), "1");
    world.pass(STEP * 100);
    assert_eq!(world.run(client, "MULTI; INCR {t}j; INCR {t}k; EXEC"), "OK; QUEUED; QUEUED; [2 2]");

    world.map.apply(&Change::Join(at)).unwrap();
    tell_all(&mut world);
    world.replicate(server, newcomer);
    world.pass(STEP * 100);
    world.muted.extend(homes);
    assert_eq!(world.run(client, "MULTI; INCR {t}j; INCR {t}k; EXEC"), "OK; QUEUED; QUEUED; [3 3]");
}

#[test]
fn a_read_of_several_held_keys_is_one_request_while_a_range_owes_something() {
    let mut world = World::new();
    let [home, _] = world.homes("{new}k");
    assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
    hold(&mut world, "{new}");
    let reader = world.connect(FIELD);
    world.send(reader, "MGET {new}k {own}k");
    world.pass(STEP * 10);
    assert_eq!(world.run_at(FIELD, "INCR {own}k"), "1");
    world.replicate(home, FIELD);
    assert_eq!(world.receive(reader, 1), "[1 1]");
}

#[test]
fn a_read_takes_its_held_keys_at_one_moment_though_it_also_names_a_key_of_another_cell() {
    for (write, read, reply) in [("INCR _", "MGET", "[1 1 nil]"), ("SADD _ m", "SDIFF", "[]")] {
        let mut world = World::new();
        let [home, _] = world.homes("{new}k");
        assert_eq!(world.run_at(FIELD, &write.replace('_', "{new}k")), "1");
        hold(&mut world, "{new}");
        let reader = world.connect(FIELD);
        world.send(reader, &format!("{read} {{new}}k {{own}}k far; DEL {{own}}k"));
        world.pass(STEP * 10);
        assert_eq!(world.run_at(FIELD, &write.replace('_', "{own}k")), "1");
        world.replicate(home, FIELD);
        assert_eq!(world.receive(reader, 2), format!("{reply}; 1"));
    }
}

#[test]
fn a_read_of_several_ranges_is_split_anew_if_one_leaves_just_then() {
    for (keys, reply) in [("{new}k {own}k", "[nil nil]"), ("{new}k {own}k far", "[nil nil nil]")] {
        let mut world = World::new();
        hold(&mut world, "{new}");
        let client = world.connect(FIELD);
        world[FIELD].replica.set_served([Position::of_tag(b"own")].into_iter().collect());
        world.send(client, &format!("MGET {keys}"));
        world.step();
        world.map.apply(&Change::Release(FIELD.into(), "{new}".parse().unwrap())).unwrap();
        world.tell_map(FIELD);
        assert_eq!(world.receive(client, 1), reply);
    }
}

#[test]
fn a_read_of_several_held_ranges_is_split_anew_if_they_leave_while_it_waits() {
    for (read, reply) in [("MGET", "[1 nil]"), ("MGET far", "[nil 1 nil]"), ("EXISTS", "1")] {
        let mut world = World::new();
        let [home, _] = world.homes("{new}k");
        assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
        hold(&mut world, "{new}");
        let client = world.connect(FIELD);
        world.send(client, &format!("{read} {{new}}k {{own}}k"));
        world.pass(STEP * 4);
        world.map.apply(&Change::Release(FIELD.into(), "{new}".parse().unwrap())).unwrap();
        world.tell_map(FIELD);
        world.replicate(home, world.homes("{new}k")[1]);
        assert_eq!(world.receive(client, 1), reply);
    }
}

#[test]
fn a_write_to_a_newly_held_key_does_not_wait_for_one_that_was_forwarded_to_another() {
    for count in [1, 100] {
        let mut world = World::new();
        (0..count).for_each(|key| assert_eq!(world.run_at(FIELD, &format!("INCR {{new}}k{key}")), "1"));
        hold(&mut world, "{new}");
        let client = world.connect(FIELD);
        assert_eq!(run_at_once(&mut world, client, "INCR {new}j"), "1");
        world.replicate(FIELD, world.homes("{new}k")[0]);
        assert_eq!(world.run(client, "INCR {new}k0"), "2");
    }
}

#[test]
fn a_write_to_a_newly_held_key_goes_to_its_home_if_nothing_brings_the_one_that_was_forwarded() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("{new}k"), world.connect(FIELD));
    assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
    hold(&mut world, "{new}");
    assert_eq!(world.run(client, "INCR {new}k; GET {new}k; INCR {new}k"), "2; 2; 3");
    assert_eq!(run_at_once(&mut world, client, "INCR {new}j"), "1");
    world.replicate(home, FIELD);
    assert_eq!(run_at_once(&mut world, client, "INCR {new}k"), "4");
}

#[test]
fn after_a_restart_no_write_to_a_newly_held_range_is_refused_for_one_that_was_forwarded() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
    hold(&mut world, "{new}");
    world.restart(FIELD);
    assert_eq!(world.run_at(FIELD, "INCR {new}j; INCR {new}k"), "1; 2");
}

#[test]
fn a_write_to_a_held_key_is_not_made_uncertain_by_a_home_that_answers_slowly() {
    let mut world = World::new();
    let [home, _] = world.homes("{new}k");
    assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
    world.delay(home, FIELD, STEP * 200);
    hold(&mut world, "{new}");
    (0..3).for_each(|_| assert_eq!(world.run_at(FIELD, "INCR {new}k"), "-BEHIND"));
}

/// A known bug: see `journal/bugs/held-1-writes-to-held-keys-wait-for-links.md`.
#[test]
#[should_panic(expected = "the write waited for the home's link")]
fn after_a_restart_no_write_to_a_newly_held_range_waits_for_one_that_was_forwarded() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, "INCR {new}k"), "1");
    hold(&mut world, "{new}");
    world.restart(FIELD);
    let client = world.connect(FIELD);
    assert_eq!(run_at_once(&mut world, client, "INCR {new}j"), "1", "the write waited for the home's link");
}
