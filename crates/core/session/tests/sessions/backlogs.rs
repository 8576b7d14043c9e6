//! Forwarded reads at a home that waits for news of a backlog.

use std::task::Waker;
use std::time::Duration;

use cellmesh_ahead::Neighbor;
use cellmesh_crdt::{Border, Now, Position, RING, Spans};
use cellmesh_map::Change;
use cellmesh_sync::{Budget, Config, LinkSync, Path};

use crate::world::{CORES, Client, FIELD, STEP, World, core_besides};

/// Gives a cell a link that for a minute has not said what is in reach through it, so that all its reads wait.
fn await_backlog(world: &World, cell: &str) {
    let link = LinkSync::new(&"silent".into(), Config::default(), &Budget::new(1 << 20));
    link.set_spans(Spans::from_iter([RING.clone()]));
    for uptime in [world.clock(cell).uptime, world.clock(cell).uptime + Duration::from_secs(60)] {
        let [silence, pause_max, delay] = [0, 4, 0].map(Duration::from_secs);
        let neighbor = Neighbor { id: 1, link: &link, path: Path::default(), silence, pause_max, delay };
        world[cell].ahead.poll_words(Vec::new(), &[neighbor], Now { uptime, ..world.clock(cell) });
    }
}

#[test]
fn a_home_holds_a_read_for_a_backlog_only_while_it_serves_the_range() {
    for mode in ["MERGED", "STRICT"] {
        let mut world = World::new();
        let [first, second] = world.homes("k");
        let third = core_besides([first, second]);
        let (reader, writer) = (world.connect(FIELD), world.connect(FIELD));
        assert_eq!(world.run(reader, &format!("MESH READS {mode}; INCR k")), "OK; 1");
        world.replicate(first, second);
        await_backlog(&world, first);
        world.send(reader, "GET k");
        world.pass(Duration::from_millis(200));
        assert_eq!(world.take(reader), "");

        world.map.apply(&Change::Move { slot: world.slot_of("k"), from: first.into(), to: third.into() }).unwrap();
        world.activate_all();
        [first, FIELD].into_iter().for_each(|cell| world.tell_map(cell));
        world.pass(STEP * 10);
        assert_eq!([world.take(reader), world.run(writer, "INCR k")], ["1", "2"], "{mode}");
    }
}

fn end_backlog(world: &World, cell: &str) {
    let later = Now { uptime: world.clock(cell).uptime + Duration::from_secs(120), ..world.clock(cell) };
    world[cell].ahead.poll_words(Vec::new(), &[], later);
}

/// Lets time pass while such links keep coming, so that the cell's reads wait for as long as any may.
fn stall_fetches(world: &mut World, cell: &str, time: Duration) {
    let turn = Duration::from_millis(500);
    for _ in 0..time.as_millis() / turn.as_millis() {
        end_backlog(world, cell);
        await_backlog(world, cell);
        world.pass(turn);
    }
}

#[test]
fn a_read_that_waited_for_a_fetch_at_its_own_cell_waits_only_the_rest_at_a_home() {
    let mut world = World::new();
    let ([home, _], reader) = (world.homes("{own}k"), world.connect(FIELD));
    assert_eq!(world.run(reader, "MESH READS STRICT"), "OK");
    await_backlog(&world, FIELD);
    world.send(reader, "GET {own}k; GET {own}j");
    world.pass(Duration::from_secs(1));

    world.map.apply(&Change::Release(FIELD.into(), "{own}".parse().unwrap())).unwrap();
    world.tell_map(FIELD);
    stall_fetches(&mut world, home, Duration::from_millis(1500));
    assert_eq!(world.take(reader), "");
    stall_fetches(&mut world, home, Duration::from_secs(1));
    assert_eq!(world.take(reader), "-BEHIND; -BEHIND");
}

#[test]
fn a_read_that_waits_for_a_fetch_at_a_busy_cell_is_refused_in_time_by_a_glance() {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"MESH READS STRICT\n", Waker::noop(), world.clock(FIELD));
    await_backlog(&world, FIELD);
    connection.poll(b"GET {own}k\nGET {own}j\n", Waker::noop(), world.clock(FIELD));
    for (time_ms, refusal_count) in [(2500, 0), (500, 2)] {
        stall_fetches(&mut world, FIELD, Duration::from_millis(time_ms));
        await_backlog(&world, FIELD);
        connection.glance(b"", Waker::noop(), world.clock(FIELD));
        assert_eq!(String::from_utf8_lossy(connection.output()).matches("-BEHIND a backlog").count(), refusal_count);
    }
}

/// See `journal/bugs/faults-10-a-strict-read-is-refused-late.md`.
#[test]
#[should_panic(expected = "the read has left the held write no time")]
fn a_held_write_behind_a_strict_read_outlasts_a_disk_that_is_behind_for_half_a_second() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "MESH READS STRICT"), "OK");
    await_backlog(&world, FIELD);
    world.send(client, "GET {own}k; SET {own}j 1");
    stall_fetches(&mut world, FIELD, Duration::from_millis(2500));
    let hold = world[FIELD].replica.hold_writes();
    stall_fetches(&mut world, FIELD, Duration::from_millis(500));
    drop(hold);
    assert_eq!(world.receive(client, 2), "-BEHIND; OK", "the read has left the held write no time");
}

#[test]
fn a_forwarded_pipeline_waits_once_for_fetches_that_do_not_come() {
    let mut world = World::new();
    let ([home, _], reader) = (world.homes("k"), world.connect(FIELD));
    assert_eq!(world.run(reader, "MESH READS STRICT"), "OK");
    world.send(reader, &["GET k"; 100].join(";"));
    stall_fetches(&mut world, home, Duration::from_millis(2500));
    assert_eq!(world.take(reader), "");
    stall_fetches(&mut world, home, Duration::from_secs(1));
    assert_eq!(world.take(reader), ["-BEHIND"; 100].join("; "));
}

#[test]
fn a_read_that_waited_for_its_range_to_come_here_still_reads_ahead() {
    for (mode, expected, stale_reads) in [("MERGED", "-BEHIND", 0), ("STRICT", "-BEHIND", 0), ("LOCAL", "1", 0)] {
        let mut world = World::new();
        let [first, second] = world.homes("k");
        let third = core_besides([first, second]);
        let (reader, writer) = (world.connect(third), world.connect(third));
        assert_eq!(world.run(reader, &format!("MESH READS {mode}; INCR k")), "OK; 1");
        let holds_write = |home: &&str| world[home].replica.published().history.end > 0;
        let home = [first, second].into_iter().find(holds_write).unwrap();

        // The new home lacks what its client has seen, so the read is with the router when the range becomes local.
        world.map.apply(&Change::Move { slot: world.slot_of("k"), from: first.into(), to: third.into() }).unwrap();
        world.activate_all();
        world.tell_map(third);
        await_backlog(&world, third);
        world.send(reader, "GET k");
        world.replicate(home, third);
        world.pass(Duration::from_millis(200));
        assert_eq!(world.run(writer, "SET {k}other 1"), "OK");
        let early = world.take(reader);
        assert_eq!(early.is_empty(), mode != "LOCAL", "{mode} got {early}");
        world.pass(world.config.forward.wait_max);
        assert_eq!(early + &world.take(reader), expected, "{mode}");
        assert_eq!(world[third].service.status()["stale_reads"], stale_reads, "{mode}");
    }
}

#[test]
fn a_read_that_waits_at_the_old_home_holds_up_nobody_at_a_new_one() {
    let mut world = World::new();
    let homes = world.homes("k");
    let heir = core_besides(homes);
    let (reader, writer) = (world.connect(heir), world.connect(heir));
    assert_eq!(world.run(writer, "INCR k"), "1");
    let [server, other] = if world.run_at(homes[0], "GET k") == "1" { homes } else { [homes[1], homes[0]] };
    world.send(reader, "GET {k}slow");
    stall_fetches(&mut world, server, Duration::from_millis(500));

    world.map.apply(&Change::Move { slot: world.slot_of("k"), from: other.into(), to: heir.into() }).unwrap();
    world.activate_all();
    world.tell_map(heir);
    for count in 2..6 {
        world.send(writer, "INCR k");
        stall_fetches(&mut world, server, Duration::from_millis(500));
        assert_eq!(world.take(writer), count.to_string());
    }

    assert_eq!(world.receive(reader, 1), "nil");
    end_backlog(&world, server);
    world.replicate(server, heir);
    world.pass(Duration::from_secs(20));
    assert_eq!([world.run(writer, "GET k"), world.run(writer, "INCR k")], ["5", "6"]);
    assert_eq!(world.run_at(server, "MESH READS LOCAL; GET k"), "OK; 5");
}

#[test]
fn a_local_read_shows_what_its_sessions_write_has_shown() {
    for writes in ["INCR {own}k", "INCRBY {own}k 0; INCRBY {own}k 0; INCR {own}k"] {
        let mut world = World::meshed(2);
        let [home, _] = world.homes("{own}k");
        world.return_with("INCRBY {own}k 10");
        assert_eq!(world.run_at(home, "MESH READS LOCAL; GET {own}k"), "OK; nil");
        assert_eq!(world.run_at(home, "MESH READS STRICT; GET {own}k"), "OK; 10");
        let replies = world.run_at(home, &format!("MESH READS LOCAL; {writes}; GET {{own}}k"));
        assert!(replies.ends_with("; 11; 11"), "{replies}");
    }
}

#[test]
fn a_listing_waits_for_a_released_backlog_only_in_a_session_that_may_have_written_it() {
    let (mut world, [writer, reader, other_writer]) = release_after_a_write();
    assert_eq!([world.run(writer, "DBSIZE"), world.run_at(FIELD, "DBSIZE")], ["-BEHIND", "1"]);
    assert_eq!([world.run(reader, "DBSIZE"), world.run(other_writer, "DBSIZE")], ["1", "1"]);
    assert_eq!(world.run_at(FIELD, "MESH READS STRICT; DBSIZE"), "OK; -BEHIND");
}

/// A known bug: see `journal/bugs/sessions-11-listings-wait-for-a-released-backlog.md`.
#[test]
#[should_panic(expected = "the listing waited for the backlog")]
fn a_listing_shows_its_sessions_keys_in_a_released_backlog() {
    let (mut world, [writer, ..]) = release_after_a_write();
    assert_eq!(world.run(writer, "DBSIZE"), "2", "the listing waited for the backlog");
}

/// Returns sessions that have written in the released tag, read there, and written in a tag that stays.
fn release_after_a_write() -> (World, [Client; 3]) {
    let mut world = World::new();
    world.map.apply(&Change::Hold(FIELD.into(), "{kept}".parse().unwrap())).unwrap();
    world.activate_all();
    world.tell_map(FIELD);
    let clients = [(); 3].map(|()| world.connect(FIELD));
    for (client, command) in clients.into_iter().zip(["SET {own}k 1", "GET {own}k", "SET {kept}k 1"]) {
        assert!(!world.run(client, command).starts_with('-'));
    }
    world.map.apply(&Change::Release(FIELD.into(), "{own}".parse().unwrap())).unwrap();
    world.tell_map(FIELD);
    (world, clients)
}

#[test]
fn a_move_hands_over_the_keys_that_were_read_ahead_of_a_ship_that_has_gone_dark() {
    // More keys than one step merges. With one copy, the leaver alone has them.
    let keys = Vec::from_iter((0..300).map(|number| format!("{{own}}k{number}")));
    let (all, with_values) = (keys.join(" "), keys.join(" new ") + " new");
    for (restarts, goes_dark_later) in [(false, false), (true, false), (false, true)] {
        let mut world = World::meshed(1);
        let old = world.map.range_at(Position::of(b"{own}k0")).active_homes().next().unwrap().clone();
        let old = CORES.into_iter().find(|core| *core == old.as_str()).unwrap();
        let new = CORES.into_iter().find(|core| *core != old).unwrap();
        world.return_with(&format!("MSET {with_values}"));
        let reader = world.connect(old);
        assert_eq!(world.run(reader, &format!("MESH READS STRICT; EXISTS {all}; MESH READS MERGED")), "OK; 300; OK");
        if !goes_dark_later {
            world.cut(FIELD, &CORES);
        }
        if restarts {
            world.reboot(old);
        }
        world.command(Change::Move { slot: world.slot_of("{own}k0"), from: old.into(), to: new.into() });
        world.pass_behind_backlog(Duration::from_secs(8));
        world.cut(FIELD, &CORES);
        world.pass(Duration::from_secs(30));
        let known = world[old].replica.published().knowledge;
        assert!(known.at(&Border::before(Position::of(b"{own}k0"))).is_empty(), "the old home has dropped the range");
        let reader = if restarts { world.connect(old) } else { reader };
        assert!(!world.is_closed(reader));
        assert_eq!(world.run(reader, &format!("EXISTS {all}; DEL {all}")), "300; 300");
        world.cut(FIELD, &[]);
        world.pass(Duration::from_secs(30));
        assert_eq!(world.run_at(FIELD, &format!("EXISTS {all}")), "0");
    }
}

#[test]
fn a_full_disk_hands_over_the_keys_that_were_read_ahead_in_a_move_or_when_their_ship_has_gone() {
    // More keys than one round gives away.
    let keys = Vec::from_iter((0..300).map(|number| format!("{{own}}k{number}")));
    let (all, with_values) = (keys.join(" "), keys.join(" new ") + " new");
    for moves in [true, false] {
        let mut world = World::meshed(2);
        let homes @ [old, _] = world.homes("{own}k");
        world.return_with(&format!("MSET {with_values}"));
        assert_eq!(world.run_at(old, &format!("MESH READS STRICT; EXISTS {all}")), "OK; 300");
        world.cut(FIELD, &CORES);
        let (slot, new) = (world.slot_of("{own}k"), core_besides(homes));
        moves.then(|| world.command(Change::Move { slot, from: old.into(), to: new.into() }));
        world.pass(STEP * 10);
        world.fill_disk(old);
        world.pass(Duration::from_secs(40));
        // The first request finds out what is lost.
        world.run_at(old, "GET {own}k0");
        for cell in [old, new, homes[1]] {
            assert_eq!(world.run_at(cell, &format!("EXISTS {all}")), "300", "{old} has shown these keys");
        }
        assert_eq!(world.run_at(new, "GET {own}k0"), "new");
    }
}

#[test]
fn a_full_disk_hands_over_a_counter_that_has_more_receipts_than_a_message_holds() {
    let mut world = World::meshed(2);
    let [old, other] = world.homes("{own}k");
    for thousand in 0..30 {
        let writes = (0..1000).map(|number| format!("MESH ONCE token-{thousand}-{number} INCR {{own}}k"));
        world.run_at(old, &Vec::from_iter(writes).join("; "));
    }
    world.pass(Duration::from_secs(10));
    world.return_with("INCR {own}k");
    assert_eq!(world.run_at(old, "MESH READS STRICT; GET {own}k"), "OK; 30001");
    world.cut(FIELD, &CORES);
    world.fill_disk(old);
    world.pass(Duration::from_secs(40));
    assert_eq!(world.run_at(other, "MESH READS LOCAL; GET {own}k"), "OK; 30001");
}
