//! `WAIT` counts only copies that exist.

use std::sync::Arc;

use cellmesh_crdt::{Position, Spans};
use cellmesh_map::Change;
use cellmesh_mesh::{Fate, Finding, LostDisk, LostDisks, View};
use cellmesh_replica::memory::MemoryDisk;

use crate::world::{CORES, FIELD, STEP, World, core_besides};

#[test]
fn wait_confirms_no_lost_write_when_its_cell_hears_of_the_retirement_before_a_home_does() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    assert_eq!(world.run_at(FIELD, "SET k 1"), "OK");
    world.replicate(first, second);
    assert_eq!(world.run_at(FIELD, "SET k 2"), "OK");
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "WAIT 1 200"), "0");

    let disk = LostDisk { cell: first.into(), fate: Fate::Retired(world.map.cell(&first.into()).unwrap().announced) };
    let finding = Finding { spans: Spans::new(), found_ms: 0, heard_ms: None, is_accepted: false };
    let lost_disks = Arc::new(LostDisks::from_iter([(disk, finding)]));
    world.map.apply(&Change::RetireByForce(first.into())).unwrap();
    let tell = |world: &mut World, cell| {
        world.tell_map(cell);
        world.tell_view(cell, View { lost_disks: lost_disks.clone(), ..View::clone(world[cell].view()) });
    };
    tell(&mut world, FIELD);
    let before_the_home_hears = world.run_at(FIELD, "WAIT 1 200");
    tell(&mut world, second);
    assert_eq!(world.run_at(second, "GET k"), "1", "no cell has the second write");
    assert_eq!([before_the_home_hears, world.run_at(FIELD, "WAIT 1 200")], ["0", "0"]);
}

#[test]
fn wait_confirms_nothing_on_a_new_or_restored_disk_until_an_operator_accepts_that() {
    for (cell, is_restored) in [(FIELD, false), (FIELD, true), ("c", false), ("c", true)] {
        let mut world = World::meshed(3);
        let disk = if is_restored { world[cell].disk.copy() } else { MemoryDisk::default() };
        world.cut(cell, &Vec::from_iter(CORES.into_iter().chain([FIELD]).filter(|other| *other != cell)));
        world.pass(STEP * 3000);
        assert_eq!(world.run_at(cell, "SET {own}k dark"), "OK");
        world.reboot_on(cell, disk);
        let client = world.connect(cell);
        for _ in 0..1000 {
            assert_eq!(world.run(client, "WAIT 1 1"), "0", "{cell}, {is_restored}");
        }
        assert_eq!(world.run(client, "GET {own}k; SET {own}j 1; WAIT 1 5000"), "nil; OK; 0");
        world.accept_loss("a", cell);
        world.pass(STEP * 1000);
        assert_ne!(world.run(client, "WAIT 1 5000"), "0", "{cell}, {is_restored}");
    }
}

#[test]
fn wait_follows_every_kind_of_write() {
    for write in ["FLUSHALL", "FLUSHDB", "DEL k {own}k", "MULTI; DEL k; EXEC", "MESH ONCE t DEL {own}k"] {
        let mut world = World::new();
        let copy_all = |world: &mut World| {
            let ([first, second], [own, _]) = (world.homes("k"), world.homes("{own}k"));
            world.replicate(first, second);
            world.replicate(FIELD, own);
        };
        assert_eq!(world.run_at(FIELD, "SET k 1; SET {own}k 1"), "OK; OK");
        copy_all(&mut world);
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), "1");
        world.run_at(FIELD, write);
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), "0", "{write}");
        copy_all(&mut world);
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), "1", "{write}");
    }
}

#[test]
fn wait_follows_a_write_whose_second_try_found_nothing_to_do() {
    for is_restarted in [false, true] {
        let mut world = World::new();
        let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
        assert_eq!(world.run(client, "SADD k a b"), "2");
        world.replicate(first, second);
        world.isolate(second);
        world.muted.insert(first);
        world.send(client, "SREM k a");
        world.pass(STEP * 10);
        world.isolate(first);
        assert_eq!(world.receive(client, 1), "-UNCERTAIN");
        if is_restarted {
            world.restart(first)
        } else {
            world.rejoin(first)
        }
        world.isolate(second);
        assert_eq!(world.run_at(FIELD, "SREM k a"), "0");
        world.rejoin(second);
        assert_eq!(world.run_at(FIELD, "WAIT 1 200"), "0");
    }
}

#[test]
fn wait_follows_a_write_whose_second_try_ran_at_another_home() {
    let mut world = World::meshed(3);
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    let third = core_besides([first, second]);
    world.cut(FIELD, &[second, third]);
    world.pass(STEP * 2000);
    assert_eq!(world.run(client, "SADD k a b"), "2");
    world.cut(FIELD, &[]);
    assert_eq!(world.run(client, "WAIT 2 0"), "2");
    world.cut(third, &[first, second, FIELD]);
    world.pass(STEP * 2000);
    assert_eq!(world.run(client, "SCARD k"), "2");
    world.hold_answers(first, FIELD, STEP * 1000);
    assert_eq!(world.run(client, "SREM k a"), "-UNCERTAIN");
    world.crash(first);
    world.pass(STEP * 2000);
    assert_eq!(world.run_at(FIELD, "SREM k a; WAIT 2 2000"), "0; 1");
}

#[test]
fn wait_follows_a_write_whose_second_try_ran_at_the_cell_itself_or_after_its_restart() {
    let tries = ["SREM k a", "MULTI; SREM k a; EXEC"];
    for (is_held, is_restarted, second_try) in [(true, false, 0), (true, false, 1), (true, true, 0), (false, true, 0)] {
        let mut world = World::new();
        let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
        assert_eq!(world.run_at(first, "SADD k a b"), "2");
        world.muted.insert(first);
        world.send(client, "SREM k a");
        world.pass(STEP * 10);
        world.isolate(first);
        assert_eq!(world.receive(client, 1), "-UNCERTAIN");
        // Only the cell that runs the second try gets the removal from the first home.
        world.replicate(first, if is_held { FIELD } else { second });
        if is_held {
            world.map.apply(&Change::Hold(FIELD.into(), "{k}".parse().unwrap())).unwrap();
            world.activate_all();
            world.tell_map(FIELD);
        }
        is_restarted.then(|| world.restart(FIELD));
        world.isolate(first);
        world.pass(STEP * 1000);
        assert!(world.run_at(FIELD, tries[second_try]).trim_end_matches(']').ends_with('0'));
        assert_eq!(world.run_at(FIELD, "WAIT 2 200"), "1", "{is_held}, {is_restarted}, {second_try}");
    }
}

#[test]
fn wait_follows_a_write_whose_second_try_is_sent_to_the_home_that_ran_the_first() {
    for second_try in ["SREM k a", "MESH ONCE t SREM k a"] {
        let mut world = World::new();
        let [first, second] = world.homes("k");
        assert_eq!(world.run_at(first, "SADD k a b"), "2");
        world.replicate(first, second);
        assert_eq!(world.run_at(first, "WAIT 1 200"), "1");
        world.isolate(second);
        assert_eq!(world.run_at(FIELD, "SREM k a"), "1");
        world.rejoin(second);
        assert_eq!(world.run_at(first, &format!("{second_try}; WAIT 1 200")), "0; 0", "{second_try}");
        world.replicate(first, second);
        assert_eq!(world.run_at(first, "WAIT 1 200"), "1");
        world.isolate(second);
        assert_eq!(world.run_at(first, "SREM k a; WAIT 1 200"), "0; 1");
    }
}

#[test]
fn a_dark_cells_write_that_changes_nothing_takes_no_copy_from_wait() {
    let mut world = World::meshed(3);
    assert_eq!(world.run_at(FIELD, "SADD {own}k a; WAIT 3 0"), "1; 3");
    world.cut(FIELD, &CORES);
    world.pass(STEP * 3000);
    assert_eq!(world.run_at(FIELD, "SREM {own}k b; DEL {own}j; WAIT 1 200"), "0; 0; 3");
}

#[test]
fn wait_follows_a_write_whose_second_try_comes_after_minutes_and_a_restart() {
    let mut world = World::new();
    let ([first, second], client) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run_at(first, "SADD k a b"), "2");
    world.muted.insert(first);
    world.send(client, "SREM k a");
    world.pass(STEP * 10);
    world.isolate(first);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    world.rejoin(first);
    world.replicate(first, second);
    for _ in 0..4 {
        world.pass(STEP * 10);
        world.sleep(std::time::Duration::from_secs(60));
        world[FIELD].service.maintain(world.clock(FIELD)).unwrap();
    }
    world.pass(STEP * 10);
    world.restart(FIELD);
    world.isolate(first);
    assert_eq!(world.run_at(FIELD, "SREM k a; WAIT 2 200"), "0; 1");
}

#[test]
fn another_clients_write_that_died_with_a_home_lowers_wait_but_not_wait_own() {
    let mut world = World::new();
    let ([first, second], [own_home, _]) = (world.homes("k"), world.homes("{own}k"));
    let (unlucky, other) = (world.connect(FIELD), world.connect(FIELD));
    assert_eq!(world.run(other, "SET k early"), "OK");
    world.replicate(first, second);
    assert_eq!(world.run(unlucky, "SET k late"), "OK");
    assert_eq!(world.run(other, "SET {own}k 1; WAIT 1 200 OWN"), "OK; 0");
    world.replicate(FIELD, own_home);
    assert_eq!(world.run(other, "WAIT 1 200 OWN; WAIT 1 200"), "1; 0");
    assert_eq!(world.run(unlucky, "WAIT 1 200 own"), "0");
    world.isolate(first);
    assert_eq!(world.run(unlucky, "WAIT 1 200 OWN"), "0");
    assert_eq!(world.run(other, "WAIT 1 200 OWN; WAIT 1 200"), "1; 0");
}

#[test]
fn wait_own_is_an_error_on_a_connection_that_has_made_no_write() {
    let mut world = World::new();
    assert_eq!(world.run_at(FIELD, "SET {own}k text"), "OK");
    assert_eq!(world.run_at(FIELD, "GET {own}k; INCR {own}k; WAIT 0 10 OWN"), "text; -ERR; -ERR");
    assert_eq!(world.run_at(FIELD, "SET {own}k 1; RESET; WAIT 0 10 OWN"), "OK; RESET; -ERR");
    assert_eq!(world.run_at(FIELD, "SET {own}k 1; WAIT 0 10 ALL; WAIT 0 10 OWN OWN"), "OK; -ERR; -ERR");
    for write in ["DEL {own}none", "DEL none", "MESH ONCE t DEL none", "MESH ONCE t DEL none"] {
        assert!(!world.run_at(FIELD, &format!("{write}; WAIT 0 10 OWN")).contains('-'), "{write}");
    }
}

#[test]
fn wait_own_follows_every_kind_of_write_and_a_repeat_on_a_new_connection() {
    let writes = ["FLUSHALL", "DEL k {own}k", "MULTI; DEL k; EXEC", "MESH ONCE t DEL {own}k", "MESH ONCE t DEL k"];
    for write in writes {
        let mut world = World::new();
        let copy_all = |world: &mut World| {
            let ([first, second], [own, _]) = (world.homes("k"), world.homes("{own}k"));
            world.replicate(first, second);
            world.replicate(FIELD, own);
        };
        if write.contains("ONCE") {
            assert_eq!(world.run_at(FIELD, &format!("SET k 1; SET {{own}}k 1; {write}")), "OK; OK; 1");
        }
        let client = world.connect(FIELD);
        if !write.contains("ONCE") {
            assert_eq!(world.run(client, "SET k 1; SET {own}k 1"), "OK; OK");
            copy_all(&mut world);
            assert_eq!(world.run(client, "WAIT 1 200 OWN"), "1");
        }
        world.run(client, write);
        assert_eq!(world.run(client, "WAIT 1 200 OWN"), "0", "{write}");
        copy_all(&mut world);
        assert_eq!(world.run(client, "WAIT 1 200 OWN"), "1", "{write}");
    }
}

#[test]
fn wait_own_confirms_new_writes_on_a_new_disk_whose_loss_no_operator_has_accepted() {
    let mut world = World::meshed(3);
    world.reboot_on(FIELD, MemoryDisk::default());
    world.pass(STEP * 3000);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET {own}k 1; WAIT 1 1000"), "OK; 0");
    assert_ne!(world.run(client, "WAIT 1 1000 OWN"), "0");
}

/// A known bug: see `journal/bugs/wait-1-a-new-disk-confirms-lost-writes.md`.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn wait_confirms_on_a_new_disk_if_the_old_one_had_no_write() {
    let mut world = World::meshed(3);
    world.reboot_on(FIELD, MemoryDisk::default());
    world.pass(STEP * 6000);
    assert_eq!(world.run_at(FIELD, "SET {own}k 1"), "OK");
    assert_ne!(world.run_at(FIELD, "WAIT 1 5000"), "0", "it waits for an operator");
}

#[test]
fn wait_own_after_a_write_that_changed_nothing_follows_its_first_try() {
    let script = r#"EVAL "return redis.call('SETNX', KEYS[1] .. 'k', 1)" 1 {own}"#;
    for (write, event) in itertools::iproduct!(["SETNX {own}k 1", "DEL {own}old", script], ["none", "restart", "busy"])
    {
        let mut world = World::meshed(3);
        assert_eq!(world.run_at(FIELD, "SET {own}old 1; WAIT 3 0"), "OK; 3");
        world.return_with(write);
        if event == "restart" {
            world.reboot(FIELD);
            world.pass_behind_backlog(STEP * 1600);
        }
        let (client, hold) = (world.connect(FIELD), (event == "busy").then(|| world[FIELD].replica.hold_writes()));
        world.send(client, &format!("{write}; WAIT 1 200 OWN"));
        world.pass_behind_backlog(STEP * 10);
        drop(hold);
        world.pass_behind_backlog(STEP * 600);
        assert_eq!(world.take(client), "0; 0", "{write}, {event}");
        world.cut(FIELD, &CORES);
        world.pass(STEP * 3000);
        world.cut(FIELD, &[]);
        assert_eq!(world.run(client, "WAIT 3 30000 OWN"), "3", "{write}, {event}");
    }
}

#[test]
fn wait_own_after_a_script_that_returned_early_follows_the_keys_that_its_first_try_went_on_to() {
    let mut world = World::new();
    world.map.apply(&Change::Hold(FIELD.into(), "*".parse().unwrap())).unwrap();
    world.activate_all();
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.tell_map(cell));
    let [home, _] = world.homes("{own}");
    let far = world.key_where(|key| !world.homes(key).contains(&home));
    let script =
        format!(r#"EVAL "return redis.call('SETNX', KEYS[1], 1) == 1 and redis.call('INCR', '{far}') or 0" 1 {{own}}"#);
    assert_eq!(world.run_at(FIELD, &script), "1");
    world.replicate(FIELD, home);
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, &format!("{script}; WAIT 1 200 OWN")), "0; 0");
    world.replicate(FIELD, world.homes(&far)[0]);
    assert_eq!(world.run(client, "WAIT 1 200 OWN"), "1");
}

#[test]
fn wait_own_after_a_repeat_counts_only_the_copies_in_a_range_that_has_left() {
    let mut world = World::new();
    let [home, second] = world.homes("k");
    assert_eq!([home, FIELD].map(|cell| world.run_at(cell, "MESH ONCE t SET k 1")), ["OK"; 2]);
    world.replicate(home, second);
    let to = core_besides([home, second]).into();
    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: home.into(), to }).unwrap();
    world.activate_all();
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.tell_map(cell));
    let position = Position::of(b"k");
    world[home].replica.drop_range(position..=position, Vec::new()).unwrap();
    assert_eq!([home, FIELD].map(|cell| world.run_at(cell, "MESH ONCE t SET k 1; WAIT 3 200 OWN")), ["OK; 1"; 2]);
}
