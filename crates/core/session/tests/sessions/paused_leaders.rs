//! A leader is paused while it holds a reply. Whenever that reply leaves, the next leader shows its write.

use std::time::Duration;

use cellmesh_sim::TaskKind;
use itertools::iproduct;

use crate::leaders::{leader_among, others, run_at_cluster_port};
use crate::world::{CORES, STEP, World};

const SECOND: Duration = Duration::from_secs(1);

fn pass(world: &mut World, time: Duration) {
    for _ in 0..time.as_millis() / 50 {
        world.tell_fleets();
        world.pass(SECOND / 20);
    }
}

/// A cluster client's reply to a read, from whichever of these cells answers first.
fn read_at(world: &mut World, cells: &[&str], read: &str) -> String {
    let mut replies = cells.iter().cycle().take(300).map(|cell| run_at_cluster_port(world, cell, read));
    replies.find(|it| !it.starts_with('-')).expect("no cell answers")
}

#[test]
fn the_next_leader_shows_what_a_paused_one_confirms_when_it_goes_on() {
    let writes = [
        ["SET {t}k new", "OK", "GET {t}k", "new"],
        ["INCR {t}k", "1", "GET {t}k", "1"],
        ["MULTI; SADD {t}k m; EXEC", "OK; QUEUED; [1]", "SMEMBERS {t}k", "[m]"],
    ];
    // The first pause ends before the links do.
    for ([write, reply, read, shown], pause_s, is_sync_late) in iproduct!(writes, [4, 12], [false, true]) {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "{t}k");
        pass(&mut world, SECOND);
        let client = world.connect_to_cluster_port(old);
        // The write is saved, and nothing of it leaves.
        [TaskKind::Send, TaskKind::Route].into_iter().for_each(|kind| world.hold(old, kind, true));
        world.send(client, write);
        world.pass(STEP * 4);
        world.pause(old, SECOND * pause_s);
        world.hold(old, TaskKind::Route, false);
        world.hold(old, TaskKind::Send, is_sync_late);
        others(old).into_iter().for_each(|other| world.close_end(other, old));
        pass(&mut world, SECOND);
        let new = leader_among(&mut world, &others(old), "{t}k");
        assert!(world.is_paused(old));
        let given = world.receive(client, write.split(';').count());
        let is_confirmed = given == reply;
        assert!(is_confirmed || given.ends_with("-UNCERTAIN"), "{given}");
        let at_once = run_at_cluster_port(&mut world, new, read);
        assert!(
            !is_confirmed || at_once == shown || at_once.starts_with('-'),
            "{at_once} after {write}, {pause_s} s, {is_sync_late}"
        );
        world.hold(old, TaskKind::Send, false);
        pass(&mut world, SECOND * 5);
        assert_eq!(read_at(&mut world, &CORES, read), shown);
    }
}

#[test]
fn one_that_finds_itself_cut_off_gives_errors_before_its_client_would_send_again() {
    let pipelines = [("INCR {t}k; PING; GET {t}k", "GET {t}k"), ("XADD {t}k * f 1; PING; XLEN {t}k", "XLEN {t}k")];
    for (pause, (pipeline, read)) in iproduct!([SECOND * 13 / 10, SECOND * 8], pipelines) {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "{t}k");
        let client = world.connect_to_cluster_port(old);
        assert!(!world.run(client, "XADD {t}other * f 1").starts_with('-'));
        pass(&mut world, SECOND);
        world.cut(old, &others(old));
        world.send(client, pipeline);
        world.pass(STEP * 4);
        world.pause(old, pause);
        world.pass(pause.max(SECOND * 26 / 10) + SECOND / 4);
        assert_eq!(world.take(client), "-UNCERTAIN; PONG; -BEHIND", "{pipeline}, {pause:?}");
        assert_eq!(world.run_at(old, read), "1");
    }
}

#[test]
fn one_that_reaches_its_homes_again_within_the_wait_confirms_the_write() {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "{t}k");
    pass(&mut world, SECOND);
    let client = world.connect_to_cluster_port(old);
    [TaskKind::Send, TaskKind::Route].into_iter().for_each(|kind| world.hold(old, kind, true));
    world.send(client, "INCR {t}k");
    world.pass(STEP * 4);
    world.pause(old, SECOND * 13 / 10);
    [TaskKind::Send, TaskKind::Route].into_iter().for_each(|kind| world.hold(old, kind, false));
    assert_eq!(world.receive(client, 1), "1");
    assert_eq!(read_at(&mut world, &CORES, "GET {t}k"), "1");
}

/// A leader is killed that alone has a write, and the next sets and deletes its key. Returns what the key holds once the first is back.
fn after_a_deletion_at_the_next_leader(is_from_cluster_client: bool) -> String {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "{t}k");
    let client = if is_from_cluster_client { world.connect_to_cluster_port(old) } else { world.connect(old) };
    world.cut(old, &others(old));
    world.send(client, "SET {t}k first");
    world.pass(STEP * 4);
    assert_eq!(world.take(client), if is_from_cluster_client { "" } else { "OK" });
    world.crash(old);
    let new = leader_among(&mut world, &others(old), "{t}k");
    assert_eq!(run_at_cluster_port(&mut world, new, "SET {t}k first; DEL {t}k"), "OK; 1");
    world.start_meshed(old);
    world.run_at(new, "GET {t}k")
}

#[test]
fn a_key_stays_deleted_though_a_killed_leader_alone_had_its_unanswered_write() {
    assert_eq!(after_a_deletion_at_the_next_leader(true), "nil", "the key is back");
}

/// The leader's disk holds the same as in that case. So no fix may go by that alone.
#[test]
fn a_write_that_a_killed_leader_has_answered_outlives_a_deletion_that_never_saw_it() {
    assert_eq!(after_a_deletion_at_the_next_leader(false), "first");
}

/// The same for a cluster client's write. The leader is cut off for so long before its kill, and the next runs these commands.
fn after_a_takeover(write: &str, cut_time: Duration, later: &str, read: &str) -> (String, String) {
    let mut world = World::meshed(3);
    let old = leader_among(&mut world, &CORES, "{t}k");
    let client = world.connect_to_cluster_port(old);
    world.cut(old, &others(old));
    world.send(client, write);
    world.pass(cut_time);
    let reply = world.take(client);
    world.crash(old);
    let new = leader_among(&mut world, &others(old), "{t}k");
    assert!(!run_at_cluster_port(&mut world, new, later).contains('-'));
    world.start_meshed(old);
    (reply, read_at(&mut world, &CORES, read))
}

#[test]
fn a_killed_leader_takes_back_only_unanswered_writes_that_a_deletion_has_followed() {
    let (set, again) = ("SET {t}k first", "SET {t}k again; DEL {t}k");
    for (write, cut_time, later, read, expected) in [
        ("HSET {t}k a 1", STEP * 4, "HSET {t}k a 1; UNLINK {t}k", "EXISTS {t}k", ("", "0")),
        ("SETEX {t}k 999 first", STEP * 4, again, "GET {t}k", ("", "nil")),
        (set, STEP * 4, "SET {t}k again; DEL {t}k; SET {t}k last", "GET {t}k", ("", "last")),
        (set, STEP * 4, "SET {t}other again; DEL {t}other", "GET {t}k", ("", "first")),
        (set, SECOND * 8, again, "GET {t}k", ("OK", "first")),
    ] {
        let (reply, value) = after_a_takeover(write, cut_time, later, read);
        assert_eq!((&*reply, &*value), expected, "{write}, then {later}");
    }
}

#[test]
fn a_leader_answers_alone_only_once_its_disk_says_that_it_has() {
    for sound_time in (0..8).map(|step| SECOND / 3 * step) {
        let mut world = World::meshed(3);
        let old = leader_among(&mut world, &CORES, "{t}k");
        let client = world.connect_to_cluster_port(old);
        world.cut(old, &others(old));
        world.send(client, "SET {t}k first");
        world.pass(STEP * 4 + sound_time);
        world.stick_disk(old, true);
        let reply = world.receive(client, 1);
        world.crash(old);
        let new = leader_among(&mut world, &others(old), "{t}k");
        assert_eq!(run_at_cluster_port(&mut world, new, "SET {t}k again; DEL {t}k"), "OK; 1");
        world.stick_disk(old, false);
        world.start_meshed(old);
        let value = read_at(&mut world, &CORES, "GET {t}k");
        assert!(reply.contains("UNCERTAIN") || (&*reply, &*value) == ("OK", "first"), "{reply}, and then {value}");
    }
}

/// A known bug: see `journal/bugs/open-record-6-a-deleted-key-comes-back-with-its-killed-leader.md`.
#[test]
#[should_panic(expected = "the key is back")]
fn a_key_stays_deleted_though_a_killed_leader_alone_had_its_unanswered_increment() {
    let (_, value) = after_a_takeover("INCR {t}k", STEP * 4, "INCR {t}k; DEL {t}k", "GET {t}k");
    assert_eq!(value, "nil", "the key is back");
}
