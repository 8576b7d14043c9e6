//! Known bugs. Each test asserts the promise, and is expected to fail.

use super::*;

/// See `journal/bugs/deciding-6-an-old-map-lacks-the-leader.md`.
#[test]
#[should_panic(expected = "old maps stop decisions")]
fn a_cell_can_decide_though_no_home_that_it_knows_has_heard_of_the_new_leader() {
    let mut world = World::new();
    let (homes, slot) = (world.homes("k0"), world.slot_of("k0"));
    let (old, new) = (world.map.clone(), core_besides(homes));
    world.map.apply(&Change::Move { slot, from: homes[0].into(), to: new.into() }).unwrap();
    world.activate_all();
    let was_led_by_the_leaver = |key: &str| succession_at(&old, Position::of(key.as_bytes()))[0].as_str() == homes[0];
    let key = world
        .key_where(|key| world.slot_of(key) == slot && was_led_by_the_leaver(key) && homes_of(&world, key) == [new]);
    world.tell_map(new);
    assert_eq!(world.run_at(new, &format!("SET {key} 1 NX")), "OK");
    homes.into_iter().for_each(|home| world.replicate(new, home));
    // That home's promise runs out, and with it all that it knows of the leader.
    [(new, homes[0]), (homes[0], new)].into_iter().for_each(|(cell, peer)| world.close_end(cell, peer));
    world.pass(SECOND * 2);
    assert_eq!(world.run_at(FIELD, &format!("SET {key} 1 NX")), "nil", "old maps stop decisions");
}

/// See `journal/bugs/deciding-8-a-returning-leader-is-linked-twice.md`.
#[test]
#[should_panic(expected = "the answer went with the old link")]
fn a_write_that_waits_at_its_home_is_answered_though_a_better_link_replaces_its_own() {
    let mut world = World::new();
    let key = world.key_where(|key| !world.homes(key).contains(&"a"));
    let client = world.connect("a");
    assert_eq!(world.run(client, &format!("INCR {key}")), "1");
    let homes = world.homes(&key);
    homes.into_iter().for_each(|home| world.stick_disk(home, true));
    world.send(client, &format!("INCR {key}"));
    world.pass(SECOND * 6 / 10);
    for home in homes {
        world["a"].service.handle_link_replaced(&home.into(), world.clock("a"));
        world.link("a", home);
        world.stick_disk(home, false);
    }
    assert_eq!(world.receive(client, 1), "2", "the answer went with the old link");
}

/// See `journal/bugs/found-tdecide-5-a-bulk-load-stops-decisions.md`.
#[test]
#[should_panic(expected = "a full link fails a forwarded decision")]
fn a_forwarded_decision_is_answered_while_a_backlog_makes_round_trips_take_a_second() {
    let mut world = World::meshed(3);
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(first, "RPUSH {q} old a; LPOP {q}"), "2; old");
    for (one, other) in CORES.into_iter().cartesian_product(CORES).filter(|(one, other)| one != other) {
        world.hold(one, TaskKind::Send, true);
        world.delay(one, other, SECOND / 2);
    }
    world.pass(SECOND * 10);
    let replies = world.run_at(second, "RPUSH {q} b; LPOP {q}");
    assert_eq!(replies, "2; a", "a full link fails a forwarded decision");
}

/// See `journal/bugs/found-tdecide-6-a-slow-second-home-stops-decisions.md`.
#[test]
#[should_panic(expected = "a decision waits for the second home's disk")]
fn a_second_homes_slow_disk_fails_decisions_no_longer_than_its_death() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{lock}");
    assert_eq!(race(&mut world, &[first], "{lock}before", 1), ["OK"]);
    late_copies::stop_disk(&mut world, second, true);
    world[second].service.announce_lag(SECOND);
    let races = race(&mut world, &[first], "{lock}", 200);
    assert!(races[100..].iter().all(|it| it == "OK"), "a decision waits for the second home's disk: {races:?}");
}

/// See `journal/bugs/found-ccore-1-two-watches-miss-each-others-write.md`.
#[test]
#[should_panic(expected = "the leases go round for too long")]
fn far_depots_answer_all_watched_transactions_over_many_tags() {
    let mut world = World::meshed(3);
    for (one, other) in CORES.into_iter().cartesian_product(CORES).filter(|(one, other)| one != other) {
        world.delay(one, other, SECOND * 3 / 10);
    }
    let clients = Vec::from_iter(CORES.into_iter().cycle().take(12).map(|cell| world.connect(cell)));
    for (number, client) in clients.iter().enumerate() {
        assert_eq!(world.run(*client, &format!("WATCH own{number}")), "OK");
    }
    for (number, client) in clients.iter().enumerate() {
        let writes = (0..7).map(|key| format!("SET job{number}.{key} 1")).join("; ");
        world.send(*client, &format!("MULTI; {writes}; INCR count; EXEC"));
    }
    let replies = Vec::from_iter(clients.into_iter().map(|client| world.receive(client, 10)));
    assert!(!replies.concat().contains('-'), "the leases go round for too long: {replies:?}");
}

/// See `journal/bugs/chords-1-an-uncertain-join.md`.
#[test]
#[should_panic(expected = "the chord's part is not joined")]
fn a_transaction_whose_leader_is_paused_is_answered_by_the_next() {
    let mut world = World::meshed(3);
    let [first, second] = homes_of(&world, "{chord}");
    let join = |part: u8| format!("MULTI; ZADD {{chord}} {part} {part}; ZCOUNT {{chord}} -inf +inf; EXEC");
    assert_eq!(world.run_at(second, &join(0)), "OK; QUEUED; QUEUED; [1 1]");
    let worker = world.connect(second);
    world.send(worker, &join(1));
    world.step();
    world.pause(first, SECOND * 4);
    assert_eq!(world.receive(worker, 4), "OK; QUEUED; QUEUED; [1 2]", "the chord's part is not joined");
}
