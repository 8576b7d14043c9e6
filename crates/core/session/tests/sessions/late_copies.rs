//! A leader answers while sync is late, and dies. Its cluster clients are then refused those keys, and never given older values.

use std::time::Duration;

use cellmesh_map::Change;
use cellmesh_sim::TaskKind;

use crate::carbons::leave_to_sync;
use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);

/// Returns the leader of `{t}`, whose sync has stopped since `{t}k` became `old`, and whose carbons cannot stand in for it.
fn world_with_late_sync() -> (World, &'static str) {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{t}k");
    assert_eq!(run_at_cluster_port(&mut world, leader, "MSET {t}k old {t}other old; WAIT 2 0"), "OK; 2");
    world.hold(leader, TaskKind::Send, true);
    leave_to_sync(&mut world, leader, "t");
    (world, leader)
}

fn next_leader(world: &mut World, cells: &[&'static str]) -> &'static str {
    let leads = |world: &mut World, cell: &str| {
        run_at_cluster_port(world, cell, "MESH READS LOCAL; TYPE {t}none") == "OK; none"
    };
    for cell in cells.iter().cycle().take(300) {
        if leads(world, cell) {
            return cell;
        }
        world.pass(SECOND / 10);
    }
    panic!("none of {cells:?} leads");
}

/// Returns the dead leader and the next.
fn world_with_a_missing_write() -> (World, &'static str, &'static str) {
    let (mut world, old) = world_with_late_sync();
    assert_eq!(run_at_cluster_port(&mut world, old, "SET {t}k new"), "OK");
    world.crash(old);
    world.hold(old, TaskKind::Send, false);
    let new = next_leader(&mut world, &others(old));
    (world, old, new)
}

#[test]
fn whatever_reads_a_missing_write_is_refused_until_its_leader_is_back() {
    let (mut world, old, new) = world_with_a_missing_write();
    let script = r#"EVAL "return redis.call('GET', '{t}k')" 1 {t}other"#;
    for read in
        ["GET {t}k", "MGET {t}other {t}k", "GETDEL {t}k", "SET {t}k x NX", "WATCH {t}k", script, "DBSIZE", "KEYS *"]
    {
        assert_eq!(run_at_cluster_port(&mut world, new, read), "-BEHIND", "{read}");
    }
    assert_eq!(run_at_cluster_port(&mut world, new, "SCAN 0 COUNT 100000"), "-BEHIND");
    assert_eq!(run_at_cluster_port(&mut world, new, "MULTI; GET {t}k; EXEC"), "OK; -BEHIND; -EXECABORT");
    world.pass(SECOND * 120);
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "-BEHIND");
    world.start_meshed(old);
    let last = next_leader(&mut world, &CORES);
    assert_eq!(run_at_cluster_port(&mut world, last, "GET {t}k"), "new");
    world.pass(SECOND * 5);
    world.crash(old);
    let new = next_leader(&mut world, &others(old));
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "new");
}

#[test]
fn a_key_that_is_deleted_at_the_next_leader_stays_deleted() {
    let (mut world, old, new) = world_with_a_missing_write();
    let is_deleted = run_at_cluster_port(&mut world, new, "DEL {t}k") == "1";
    world.start_meshed(old);
    let last = next_leader(&mut world, &CORES);
    let value = run_at_cluster_port(&mut world, last, "GET {t}k");
    assert_eq!(value, if is_deleted { "nil" } else { "new" }, "a deleted key has come back");
}

#[test]
fn no_write_passes_a_missing_one_unless_its_cell_is_dark() {
    let (mut world, old, new) = world_with_a_missing_write();
    for write in ["SET {t}k 5", "UNLINK {t}other {t}k", "APPEND {t}k x", "MESH ONCE t DEL {t}k", "EXPIRE {t}k 9"] {
        assert_eq!(run_at_cluster_port(&mut world, new, write), "-BEHIND", "{write}");
    }
    assert_eq!(run_at_cluster_port(&mut world, new, "MULTI; DEL {t}k; EXEC"), "OK; -BEHIND; -EXECABORT");
    assert_eq!(world.run_at(new, "MGET {t}k {t}other"), "[old old]");
    world.crash(core_besides([old, new]));
    world.pass(SECOND * 10);
    assert_eq!(run_at_cluster_port(&mut world, new, "SET {t}k dark"), "OK");
}

#[test]
fn a_missing_write_holds_up_no_other_key_no_local_session_and_no_other_port() {
    let (mut world, _, new) = world_with_a_missing_write();
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}other; SET {t}other x"), "old; OK");
    let local = "MESH READS LOCAL; GET {t}k; SET {t}k newer; MULTI; SET {t}k last; EXEC";
    assert_eq!(run_at_cluster_port(&mut world, new, local), "OK; old; OK; OK; QUEUED; [OK]");
    assert_eq!(world.run_at(new, "GET {t}k; DEL {t}k"), "last; 1");
}

#[test]
fn each_way_to_show_a_late_write_gives_notice_of_it() {
    let script = r#"EVAL "return redis.call('SET', '{t}k', 'new')" 1 {t}other"#;
    let pipeline = "SET {t}first 1; SET {t}k new; SET {t}last 1";
    for commands in [script, pipeline, "MULTI; SET {t}k new; EXEC", "MESH ONCE t SET {t}k new", "GET {t}k"] {
        let (mut world, old) = world_with_late_sync();
        // The range is known to be late from here on.
        assert_eq!(run_at_cluster_port(&mut world, old, "SET {t}early 1"), "OK");
        if commands.starts_with("GET") {
            assert_eq!(world.run_at(old, "SET {t}k new"), "OK");
        }
        assert!(!run_at_cluster_port(&mut world, old, commands).contains('-'), "{commands}");
        world.crash(old);
        let new = next_leader(&mut world, &others(old));
        let value = run_at_cluster_port(&mut world, new, "GET {t}k");
        assert!(["-BEHIND", "new"].contains(&&*value), "{commands}: {value}");
    }
}

#[test]
fn a_write_stays_missing_though_the_other_homes_restart() {
    let (mut world, old, _) = world_with_a_missing_write();
    world.pass(SECOND * 3);
    others(old).into_iter().for_each(|home| world.crash(home));
    others(old).into_iter().for_each(|home| world.start_meshed(home));
    let new = next_leader(&mut world, &others(old));
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "-BEHIND");
}

#[test]
fn the_next_leader_hears_of_a_missing_write_from_the_one_home_that_was_told() {
    for uninformed in 0..2 {
        let (mut world, old) = world_with_late_sync();
        world.crash(others(old)[uninformed]);
        world.pass(SECOND * 5);
        assert_eq!(run_at_cluster_port(&mut world, old, "SET {t}k new"), "OK");
        world.crash(old);
        world.start_meshed(others(old)[uninformed]);
        let new = next_leader(&mut world, &others(old));
        assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "-BEHIND");
    }
}

#[test]
fn a_write_stays_missing_while_another_home_is_drained_and_admitted_again() {
    for drained in 0..2 {
        let (mut world, old, _) = world_with_a_missing_write();
        for change in [Change::Drain(others(old)[drained].into()), Change::Admit(others(old)[drained].into())] {
            world.command(change);
            world.pass(SECOND * 15);
            let new = next_leader(&mut world, &others(old));
            assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "-BEHIND");
        }
    }
}

#[test]
fn a_write_is_missed_no_longer_once_its_cell_is_retired() {
    let (mut world, old, _) = world_with_a_missing_write();
    world.command(Change::Retire(old.into()));
    world.pass(SECOND * 10);
    let new = next_leader(&mut world, &others(old));
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "old");
}

#[test]
fn a_write_is_missed_no_longer_once_its_cell_is_back_on_an_empty_disk() {
    let (mut world, old, _) = world_with_a_missing_write();
    world.reboot_on(old, Default::default());
    world.pass(SECOND * 30);
    let last = next_leader(&mut world, &CORES);
    assert_eq!(run_at_cluster_port(&mut world, last, "GET {t}k"), "old");
    world.crash(old);
    let new = next_leader(&mut world, &others(old));
    assert_eq!(run_at_cluster_port(&mut world, new, "GET {t}k"), "old");
}
