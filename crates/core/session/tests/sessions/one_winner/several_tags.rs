//! Work over keys with different leaders takes all their leases.

use super::*;

/// A key that each core cell leads.
fn led_keys(world: &World) -> [String; 3] {
    CORES.map(|cell| world.key_where(|key| homes_of(world, key) == [cell]))
}

/// Has each cell send its command so many times, each as soon as the last is answered. Returns all replies.
fn hammer(world: &mut World, commands: &[(&str, String)], count: usize) -> Vec<String> {
    let mut clients = Vec::from_iter(commands.iter().map(|(cell, command)| (world.connect(cell), command, count)));
    clients.iter().for_each(|(client, command, _)| world.send(*client, command));
    let mut replies = Vec::new();
    while replies.len() < commands.len() * count {
        world.step();
        for (client, command, left) in &mut clients {
            let reply = world.take(*client);
            if !reply.is_empty() {
                *left -= 1;
                replies.push(reply);
                (*left > 0).then(|| world.send(*client, command));
            }
        }
    }
    replies
}

#[test]
fn cells_that_each_need_the_others_leases_all_get_their_turn() {
    for delay_ms in [0, 30] {
        let mut world = World::meshed(3);
        let (keys, mut commands) = (led_keys(&world), Vec::new());
        for (one, other) in CORES.into_iter().cartesian_product(CORES).filter(|(one, other)| one != other) {
            world.delay(one, other, Duration::from_millis(delay_ms));
        }
        let sum = "local sum = 0 redis.call('INCR', KEYS[1]) \
                   for _, key in ipairs(ARGV) do sum = sum + (redis.call('GET', key) or 0) end return sum";
        for (cell, key) in CORES.into_iter().zip(&keys) {
            commands.push((cell, format!("EVAL \"{sum}\" 1 {key} {}", keys.join(" "))));
            commands.push((cell, format!("LPOP {{{key}}}empty")));
        }
        let mut replies = hammer(&mut world, &commands, 100);
        replies.retain(|reply| reply != "nil");
        replies.sort_by_key(|reply| reply.parse::<u64>().ok());
        assert_eq!(replies.join(" "), (1..=300).join(" "), "with {delay_ms} ms");
    }
}

#[test]
fn a_command_or_transaction_wins_none_of_its_keys_beside_another() {
    for (form, won) in [("MSETNX A 1 B 1", "1"), ("MULTI; SETNX A 1; SETNX B 1; EXEC", "[1 1]")] {
        let mut world = World::meshed(3);
        let [one, other, _] = led_keys(&world);
        assert_eq!(world.run_at("c", &format!("LPOP {one}; LPOP {other}")), "nil; nil");
        let [both, single] = ["a", "b"].map(|cell| world.connect(cell));
        world.send(both, &form.replace('A', &one).replace('B', &other));
        world.send(single, &format!("SETNX {other} 1"));
        let replies = [world.receive(both, form.split(';').count()), world.receive(single, 1)];
        assert!(replies[0].ends_with(won) != (replies[1] == "1"), "{replies:?}");
    }
}

#[test]
fn a_move_that_parts_two_tags_gives_crossslot() {
    let mut world = World::meshed(1);
    let [home] = homes_of(&world, "jobs");
    let other = world.key_where(|key| homes_of(&world, key) == [home] && world.slot_of(key) != world.slot_of("jobs"));
    let commands = CORES.map(|cell| (cell, format!("MSETNX jobs 1 {other} 1")));
    hammer(&mut world, &commands, 1);
    let to = CORES.into_iter().find(|core| *core != home).unwrap();
    world.command(Change::Move { slot: world.slot_of("jobs"), from: home.into(), to: to.into() });
    let replies = hammer(&mut world, &commands, 600).into_iter().sorted().dedup().collect_vec();
    assert_eq!(replies, ["-CROSSSLOT", "0"]);
}

#[test]
fn a_watch_of_keys_with_different_leaders_commits_unless_one_has_changed() {
    let mut world = World::meshed(3);
    let [one, two, three] = led_keys(&world);
    for (cell, is_changed) in CORES.into_iter().chain([FIELD]).cartesian_product([false, true]) {
        let client = world.connect(cell);
        assert_eq!(world.run(client, &format!("WATCH {two} {one}; WATCH {three}; EXISTS {two}")), "OK; OK; 0");
        is_changed.then(|| world.run_at("c", &format!("GETSET {three} {cell}")));
        let reply = world.run(client, &format!("MULTI; SET {one} 1; EXEC"));
        assert_eq!(reply, if is_changed { "OK; QUEUED; nil" } else { "OK; QUEUED; [OK]" }, "{cell}");
    }
}

/// The replies of two transactions at two depots, of which each reads what the other writes.
fn race_after(first: &str) -> String {
    let mut world = World::meshed(3);
    let clients = ["a", "b"].map(|cell| world.connect(cell));
    clients.iter().for_each(|client| assert_eq!(world.run(*client, first), "OK"));
    world.send(clients[0], "MULTI; SET one 1; GET other; EXEC");
    world.send(clients[1], "MULTI; SET other 1; GET one; EXEC");
    clients.map(|client| world.receive(client, 4).replace("OK; QUEUED; QUEUED; ", "")).iter().sorted().join(", ")
}

#[test]
fn of_two_transactions_that_watch_what_the_other_writes_one_commits() {
    assert_eq!(race_after("WATCH one other"), "[OK nil], nil");
}

/// A known bug: see `journal/bugs/deciding-7-transactions-that-write-and-read.md`.
#[test]
#[should_panic(expected = "each has missed the other")]
fn of_two_transactions_that_read_what_the_other_writes_one_sees_that() {
    assert!(race_after("UNWATCH").contains("[OK 1]"), "each has missed the other");
}

#[test]
fn of_two_transactions_that_each_write_what_the_other_watches_one_fails() {
    let mut world = World::meshed(3);
    let [one, other, _] = led_keys(&world);
    let clients = [("a", &one), ("b", &other)].map(|(cell, watched)| {
        let client = world.connect(cell);
        assert_eq!(world.run(client, &format!("WATCH {watched}; GET {watched}")), "OK; nil");
        client
    });
    for (client, written) in clients.into_iter().zip([&other, &one]) {
        world.send(client, &format!("MULTI; SET {written} 1; EXEC"));
    }
    let replies = clients.map(|client| world.receive(client, 3));
    assert_eq!(replies.iter().sorted().join(", "), "OK; QUEUED; [OK], OK; QUEUED; nil");
}

#[test]
fn a_transaction_that_reads_nothing_takes_no_lease_for_a_plain_write() {
    for opening in ["LTRIM KEY 0 9", "SET KEY 1 NX"] {
        let mut world = World::meshed(3);
        let [key, other, _] = led_keys(&world);
        assert_eq!(world.run_at("c", &format!("LPOP {key}; LPOP {other}")), "nil; nil");
        // That lease now takes half a second to come.
        world.delay("b", "a", SECOND / 2);
        let (commands, began_at) =
            (format!("MULTI; {}; SET {other} 1; EXEC", opening.replace("KEY", &key)), world.sim.now);
        assert!(world.run_at("a", &commands).ends_with("[OK OK]"));
        assert!(world.sim.now < began_at + SECOND / 4, "{opening} has taken {:?}", world.sim.now - began_at);
    }
}

#[test]
fn a_transactions_entry_gets_its_id_in_order_whichever_tag_comes_first() {
    for opening in ["SET KEY 1 NX", "XADD KEY * a 1"] {
        let mut world = World::meshed(3);
        let [key, stream, _] = led_keys(&world);
        // Only the lease can then put the later entry after the earlier.
        world.set_clock_error("b", 200);
        world.run_at("b", &format!("XADD {stream} * a old"));
        world.run_at("a", &opening.replace("KEY", &key));
        world.pass(SECOND);
        world.hold("b", TaskKind::Send, true);
        world.run_at("b", &format!("XADD {stream} * a earlier"));
        world.run_at("a", &format!("MULTI; {}; XADD {stream} * a later; EXEC", opening.replace("KEY", &key)));
        world.hold("b", TaskKind::Send, false);
        world.pass(SECOND * 2);
        let last = world.run_at("c", &format!("XREVRANGE {stream} + - COUNT 1"));
        assert!(last.contains("later"), "{opening}: {last}");
    }
}
