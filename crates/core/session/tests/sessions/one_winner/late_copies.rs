//! Decisions go on while sync is late, and a leader's crash still undoes none.

use super::*;

/// Gives the links of a cell about 20 s of other keys to carry.
fn load(world: &mut World, cell: &str) {
    world.sim.limits.bytes_per_second = 50_000;
    let loader = world.connect(cell);
    for number in 0..2000_u64 {
        let noise = (0..64).map(|part| format!("{:016x}", Position::of(format!("{number}:{part}").as_bytes()).0));
        world.send(loader, &format!("SET bulk{number} {}", String::from_iter(noise)));
    }
    assert_eq!(world.receive(loader, 2000).matches("OK").count(), 2000);
}

/// Writing to the store would sync the log too.
pub fn stop_disk(world: &mut World, cell: &str, is_stopped: bool) {
    world.stick_disk(cell, is_stopped);
    world.hold(cell, TaskKind::WriteBack, is_stopped);
}

#[test]
fn decisions_that_have_passed_a_backlog_outlive_their_leader() {
    for (length, asker) in [9, 2000].into_iter().cartesian_product(0..4) {
        let mut world = World::meshed(3);
        let [first, second, third] = homes_of(&world, "{q}");
        let asker = [first, second, third, FIELD][asker];
        world.run_at(first, &format!("RPUSH {{q}} {}", (0..length).join(" ")));
        world.pass(SECOND);
        load(&mut world, first);
        assert_eq!(world.run_at(asker, "LPOP {q}; SET {q}lock 1 NX"), "0; OK", "{asker}");
        assert_eq!(world.run_at(asker, "MESH ONCE t LPOP {q}"), "1", "{asker}");
        world.crash(first);
        world.pass(SECOND);
        assert_eq!(world.run_at(third, "LPOP {q}; SET {q}lock 1 NX"), "2; nil", "{asker}");
        world.sim.limits.bytes_per_second = 5_000_000;
        world.start_meshed(first);
        for cell in CORES {
            assert_eq!(world.run_at(cell, "MESH READS LOCAL; LLEN {q}; DBSIZE"), format!("OK; {}; 2002", length - 3));
        }
    }
}

#[test]
fn a_pipeline_of_decisions_passes_a_backlog_together() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "{lock}");
    load(&mut world, first);
    let replies = world.run_at(first, &(0..300).map(|number| format!("SET {{lock}}{number} 1 NX")).join(";"));
    assert_eq!(replies.matches("OK").count(), 300, "{replies}");
}

#[test]
fn either_other_home_will_do_for_the_copy() {
    for place in 1..3 {
        let mut world = World::meshed(3);
        let homes @ [first, second, _] = homes_of(&world, "jobs");
        assert_eq!(world.run_at(first, "RPUSH jobs old a b; LPOP jobs"), "3; old");
        world.hold(first, TaskKind::Send, true);
        world.pause(homes[place], SECOND);
        assert_eq!(world.run_at(first, "LPOP jobs"), "a");
        assert!(world.is_paused(homes[place]));
        world.crash(first);
        world.pass(SECOND * 2);
        assert_eq!(world.run_at(second, "LPOP jobs"), "b");
    }
}

#[test]
fn a_home_whose_disk_stands_still_promises_and_its_copy_counts_once_it_is_saved() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q} a b"), "2");
    world.pass(SECOND);
    stop_disk(&mut world, second, true);
    let [writer, popper] = [second, first].map(|cell| world.connect(cell));
    world.send(writer, "SET {q}plain 1");
    assert!(!world.run_at(first, "XADD {q}log * a 1").starts_with('-'));
    world.send(popper, "LPOP {q}");
    world.pass(SECOND * 2);
    assert_eq!(world.take(popper), "");
    stop_disk(&mut world, second, false);
    assert_eq!(world.receive(popper, 1), "a");
    [first, second].into_iter().for_each(|home| world.crash(home));
    world.start_meshed(second);
    assert_eq!(world.run_at(second, "LPOP {q}"), "b");
}

/// Returns the races for locks at the other cells.
fn pass_over_a_leader_whose_disk_stands_still(copies: usize) -> Vec<String> {
    let mut world = World::meshed(copies);
    let [first] = homes_of(&world, "{lock}");
    let others = CORES.into_iter().chain([FIELD]).filter(|cell| *cell != first).collect_vec();
    assert_eq!(race(&mut world, &others, "{lock}before", 1), ["OK nil nil"]);
    stop_disk(&mut world, first, true);
    world[first].service.announce_lag(SECOND);
    world.pass(SECOND / 2);
    assert!(!world.run_at(FIELD, "XADD {lock}log * a 1").starts_with('-'));
    race(&mut world, &others, "{lock}", 40)
}

#[test]
fn a_leader_whose_disk_is_slow_loses_its_lease() {
    assert_eq!(pass_over_a_leader_whose_disk_stands_still(3), ["OK nil nil"; 40]);
}

#[test]
fn no_lock_is_won_while_only_one_home_can_save_it() {
    let races = pass_over_a_leader_whose_disk_stands_still(2);
    assert!(!races.concat().contains("OK"), "{races:?}");
}

#[test]
fn a_new_leader_does_not_wait_for_the_backlog_of_a_home_that_has_never_led() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{lock}");
    world.hold(second, TaskKind::Send, true);
    [first, third].into_iter().for_each(|other| world.hold_fetches(second, other, SECOND * 10));
    assert_eq!(world.run_at(second, "SET {lock}plain 1"), "OK");
    assert_eq!(world.run_at(first, "SET {lock} 1 NX"), "OK");
}

#[test]
fn a_decision_waits_for_the_copy_of_each_of_its_keys() {
    for (held_up, other) in [("{q}a", "{q}b"), ("{q}b", "{q}a")] {
        let mut world = World::meshed(3);
        let [first, second] = homes_of(&world, "{q}");
        world.sim.limits.bytes_per_second = 500_000;
        let noise = String::from_iter((0..50_000).map(|it: u32| format!("{:016x}", Position::of(&it.to_le_bytes()).0)));
        let (client, mut request) = (world.connect(first), Vec::new());
        cellmesh_resp::write_request(&["MSETNX", held_up, &noise, other, "1"].map(str::as_bytes), &mut request);
        world.send_bytes(client, &request);
        assert_eq!(world.receive(client, 1), "1");
        world.crash(first);
        world.pass(SECOND * 2);
        assert_eq!(world.run_at(second, &format!("SETNX {held_up} 1")), "0");
    }
}

#[test]
fn a_move_waits_for_the_copy_of_a_target_whose_lease_it_does_not_need() {
    for copies in [2, 3] {
        let mut world = World::meshed(copies);
        let [first, second] = homes_of(&world, "jobs");
        let third = core_besides([first, second]);
        let target = world.key_where(|key| homes_of(&world, key) == [third, first]);
        let noise = String::from_iter((0..50_000).map(|it: u32| format!("{:016x}", Position::of(&it.to_le_bytes()).0)));
        let (client, mut request) = (world.connect(first), Vec::new());
        cellmesh_resp::write_request(&["RPUSH", "jobs", &noise].map(str::as_bytes), &mut request);
        world.send_bytes(client, &request);
        assert_eq!(world.receive(client, 1), "1");
        world.pass(SECOND * 5);
        world.sim.limits.bytes_per_second = 500_000;
        assert!(world.run(client, &format!("LMOVE jobs {target} LEFT RIGHT")) == noise);
        world.crash(first);
        world.pass(SECOND * 5);
        assert_eq!(world.run_at(third, &format!("LLEN jobs; LLEN {target}")), "0; 1", "{copies} copies");
    }
}

#[test]
fn a_loser_is_not_told_of_a_winner_that_no_second_home_has() {
    let mut world = World::meshed(3);
    let [first, second] = homes_of(&world, "{k}");
    assert_eq!(world.run_at(first, "SET {k}before 1 NX"), "OK");
    world.hold(first, TaskKind::Send, true);
    let winner = world.connect(first);
    world.send(winner, "SET {k} first NX GET");
    assert_eq!(world.run_at(first, "SET {k} second NX GET"), "first");
    world.crash(first);
    assert_eq!(world.run_at(second, "SET {k} third NX GET"), "first");
}

#[test]
fn a_home_on_a_long_link_is_not_cut_off_before_it_can_have_dialed_again() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{lock}");
    [second, third].into_iter().for_each(|other| world[first].service.note_round_trip(&other.into(), SECOND));
    world.cut(first, &[second, third, FIELD]);
    world.isolate(first);
    world[first].service.note_answered_dial(world.clock(first));
    assert_no_two_winners(&race(&mut world, &[first, second], "{lock}", 60));
    pass(&mut world, SECOND * 2);
    assert_eq!(race(&mut world, &[first], "{lock}later", 1), ["OK"]);
}

#[test]
fn a_home_on_a_long_link_whose_dials_get_no_answer_decides_within_five_seconds() {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{lock}");
    [second, third].into_iter().for_each(|other| world[first].service.note_round_trip(&other.into(), SECOND));
    world.cut(first, &[second, third, FIELD]);
    world.isolate(first);
    let cut_at = world.sim.now;
    pass(&mut world, SECOND * 3);
    assert_eq!(world.run_at(first, "SET {lock} 1 NX"), "OK");
    assert!(world.sim.now < cut_at + SECOND * 5);
}

#[test]
fn a_leader_that_must_give_way_confirms_what_it_has_begun_although_its_lease_has_lapsed() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q} old a b; LPOP {q}"), "3; old");
    stop_disk(&mut world, first, true);
    let clients = [first, second].map(|cell| world.connect(cell));
    world.send(clients[0], "LPOP {q}");
    world[first].service.announce_lag(SECOND);
    world.pass(SECOND / 10);
    world.pause(first, SECOND * 6 / 5);
    world.send(clients[1], "LPOP {q}");
    world.pass(SECOND * 3 / 2);
    stop_disk(&mut world, first, false);
    assert_eq!(clients.map(|client| world.receive(client, 1)), ["a", "b"]);
}

#[test]
fn a_copy_at_a_slow_home_outlives_that_homes_crash_and_the_leaders() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q} old a b; LPOP {q}"), "3; old");
    stop_disk(&mut world, second, true);
    let given = world.run_at(first, "LPOP {q}");
    [first, second].into_iter().for_each(|home| world.crash(home));
    stop_disk(&mut world, second, false);
    world.start_meshed(second);
    assert!([given, world.run_at(second, "LPOP {q}")] != ["a"; 2], "two crashes have undone a pop");
}

const LOSER: &str = "MESH ONCE t SET {k} second NX GET";

/// Has a command lose to a winner that no second home gets, since their leader dies. Returns that and the next home.
fn lose_at_a_dying_leader() -> (World, [&'static str; 2]) {
    let mut world = World::meshed(3);
    let [first, second, third] = homes_of(&world, "{k}");
    assert_eq!(world.run_at(first, "SET {k}before 1 NX"), "OK");
    world.cut(first, &[second, third, FIELD]);
    world.isolate(first);
    let [winner, loser] = [first; 2].map(|cell| world.connect(cell));
    world.send(winner, "SET {k} first NX GET");
    world.send(loser, LOSER);
    world.pass(SECOND / 10);
    world.crash(first);
    (world, [first, second])
}

#[test]
fn a_losers_repeat_is_not_told_of_a_winner_that_was_undone() {
    let (mut world, [first, second]) = lose_at_a_dying_leader();
    assert_eq!(world.run_at(second, "SET {k} third NX GET"), "nil");
    world.start_meshed(first);
    assert_eq!(world.run_at(first, LOSER), "-UNCERTAIN", "a repeat names a winner that was undone");
}

#[test]
fn a_losers_repeat_is_told_of_a_winner_that_has_stood() {
    let (mut world, [first, _]) = lose_at_a_dying_leader();
    world.start_meshed(first);
    assert_eq!(world.run_at(first, &format!("DEL {{k}}; {LOSER}")), "1; first");
}

#[test]
fn a_waiting_pop_does_not_start_so_late_that_its_copy_would_outlast_its_answer() {
    let given = [600, 700, 800, 900, 950].map(|delay_ms| {
        let mut world = World::meshed(3);
        let [first, second, third] = homes_of(&world, "{q}");
        assert_eq!(world.run_at(first, "RPUSH {q} old job; LPOP {q}"), "2; old");
        world.pass(SECOND);
        world.delay(second, third, Duration::from_millis(delay_ms));
        world.hold(second, TaskKind::Send, true);
        world.crash(first);
        let client = world.connect(second);
        world.send(client, "BLPOP {q} 0");
        world.pass(SECOND * 8);
        world.take(client)
    });
    assert_eq!(given, ["[{q} job]"; 5]);
}

#[test]
fn a_home_that_asks_has_the_result_before_it_replies_though_its_sync_is_late() {
    for place in 1..3 {
        let mut world = World::meshed(3);
        let homes @ [first, ..] = homes_of::<3>(&world, "{q}");
        let asker = homes[place];
        assert_eq!(world.run_at(first, "RPUSH {q} old a; LPOP {q}"), "2; old");
        world.pass(SECOND);
        world.hold(asker, TaskKind::Receive, true);
        assert_eq!(world.run_at(asker, "LPOP {q}"), "a");
        world.reboot(asker);
        world.cut(asker, &CORES.into_iter().chain([FIELD]).filter(|cell| *cell != asker).collect_vec());
        world.pass(SECOND * 15);
        let length = world.run_at(asker, "MESH READS LOCAL; LLEN {q}");
        assert_eq!(length, "OK; 0", "the home has replied without the result");
    }
}
