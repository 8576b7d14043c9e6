//! A pop's elements count as given only once its reply has left the cell, and one whose reply cannot leave takes none.

use std::collections::BTreeSet;
use std::task::Waker;

use cellmesh_session::{Config, Connection, Entrance};

use super::returns::{KINDS, LIST, filled, pledge_count, start_pop};
use super::*;

/// Each command that takes something into its reply, after what fills its key with a `BIG` value. Then what shows that value.
const TAKES: [(&str, &str, &[&str]); 6] = [
    (
        "RPUSH {q} BIG",
        "LLEN {q}",
        &[
            "LPOP {q}",
            "RPOP {q} 2",
            "LMPOP 2 {q}none {q} LEFT",
            "BLPOP {q} 1",
            "BRPOP {q}none {q} 1",
            "BLMPOP 1 1 {q} RIGHT COUNT 2",
            "LMOVE {q} {q}to LEFT LEFT",
            "BLMOVE {q} {q}to LEFT LEFT 1",
            "RPOPLPUSH {q} {q}to",
            "BRPOPLPUSH {q} {q}to 1",
        ],
    ),
    (
        "ZADD {q} 1 BIG",
        "ZCARD {q}",
        &["ZPOPMIN {q}", "ZPOPMAX {q} 2", "ZMPOP 1 {q} MIN", "BZPOPMIN {q} 1", "BZPOPMAX {q} 1", "BZMPOP 1 1 {q} MAX"],
    ),
    ("SADD {q} BIG", "SCARD {q}", &["SPOP {q}", "SPOP {q} 2"]),
    ("SET {q} BIG", "EXISTS {q}", &["GETDEL {q}"]),
    ("JSON.SET {q} $ '[\"BIG\"]'", "JSON.ARRLEN {q}", &["JSON.ARRPOP {q}"]),
    (
        "XGROUP CREATE {q} g 0 MKSTREAM; XADD {q} * f BIG",
        "EVAL \"return 1 - redis.call('xpending', KEYS[1], 'g')[1]\" 1 {q}",
        &["XREADGROUP GROUP g c STREAMS {q} >"],
    ),
];

fn meshed_with(config: Config) -> World {
    let mut world = World::meshed(3);
    world.set_config(config);
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.reboot(cell));
    world.cut(FIELD, &[]);
    world.pass(SECOND * 15);
    world
}

fn connect(world: &World, cell: &str, is_to_cluster_port: bool) -> Connection {
    let connection = world.connection(cell);
    if is_to_cluster_port { connection.through(Entrance::Cluster(([127, 0, 0, 1], 1).into())) } else { connection }
}

/// Goes on until the connection has something to send, or has been closed.
fn await_output(world: &mut World, cell: &str, connection: &mut Connection) {
    let end = world.sim.now + SECOND * 30;
    while connection.output().is_empty() && !connection.is_finished() {
        assert!(world.sim.now < end, "no reply has come");
        world.step();
        connection.poll(&[], Waker::noop(), world.clock(cell));
    }
}

/// A connection whose client has read nothing of the replies to these requests.
pub(super) fn await_reply(world: &mut World, cell: &str, is_to_cluster_port: bool, requests: &str) -> Connection {
    let mut connection = connect(world, cell, is_to_cluster_port);
    connection.poll(requests.as_bytes(), Waker::noop(), world.clock(cell));
    await_output(world, cell, &mut connection);
    connection
}

/// Each take alone, in a transaction, in a script and under a token.
fn forms_of(take: &str, token: usize) -> [String; 4] {
    let script = format!("EVAL \"return redis.call(unpack(ARGV))\" 2 {{q}} {{q}}to {take}");
    [take.into(), format!("MULTI; {take}; EXEC"), script, format!("MESH ONCE token{token} {take}")]
}

#[test]
fn the_table_has_every_command_that_takes_into_its_reply() {
    let tried = TAKES.iter().flat_map(|(.., takes)| *takes).map(|take| take.split(' ').next().unwrap().to_lowercase());
    let all = Command::all().filter(|it| it.takes_into_reply() || (it.is_write && it.name.contains("pop")));
    assert_eq!(BTreeSet::from_iter(tried), all.map(|it| it.name.to_owned()).collect());
}

#[test]
fn a_take_whose_reply_is_too_large_is_refused_and_takes_nothing() {
    let mut world = meshed_with(Config { reply_bytes_max: 2000, ..Config::default() });
    let ([first, second], mut token) = (homes_of(&world, "{q}"), 0);
    for (cell, tag) in [(first, "{q}"), (second, "{q}"), (FIELD, "{q}"), (FIELD, "{own}")] {
        for (fill, show, takes) in TAKES {
            let mut run = |commands: &str| world.run_at(cell, &commands.replace("{q}", tag));
            assert!(!run(&format!("DEL {{q}}; {}", fill.replace("BIG", &"x".repeat(3000)))).contains("; -"));
            for take in takes {
                token += 1;
                for form in forms_of(take, token) {
                    let reply = run(&form);
                    assert!(reply.ends_with("-ERR"), "{form} at {cell}, {tag}: {reply}");
                    assert_eq!(run(show), "1", "{form} at {cell}, {tag}");
                }
            }
        }
    }
}

#[test]
fn each_pop_is_undone_unless_the_last_byte_of_its_reply_leaves() {
    for (fill, show, pops) in KINDS {
        let (mut world, [first, second, _]) = filled(fill);
        let before = world.run_at(first, show);
        let places = [(first, false), (first, true), (second, false), (FIELD, false)];
        for (pop, (cell, is_to_cluster_port)) in pops.iter().cartesian_product(places) {
            let mut connection = await_reply(&mut world, cell, is_to_cluster_port, &format!("{pop}\n"));
            let count = connection.output().len();
            connection.sent(count - 1);
            world.pass(SECOND * 2);
            assert_ne!(world.run_at(first, show), before, "{pop} at {cell} may yet be read");
            drop(connection);
            world.pass(SECOND * 2);
            assert_eq!(world.run_at(first, show), before, "{pop} at {cell}");
        }
        assert_eq!(pledge_count(&world, first), 0);
    }
}

#[test]
fn of_a_pipeline_of_pops_just_those_go_back_whose_replies_have_not_left() {
    const REPLY_BYTES: usize = "$1\r\na\r\n".len();
    for (sent_bytes, has_hung_up, left) in [
        (0, false, "[a b c d]"),
        (REPLY_BYTES, false, "[b c d]"),
        (REPLY_BYTES * 3 - 1, false, "[c d]"),
        (REPLY_BYTES * 4, false, "[]"),
        (0, true, "[a b c d]"),
        (REPLY_BYTES * 2, true, "[c d]"),
        (REPLY_BYTES * 2 + 1, true, "[d]"),
    ] {
        let (mut world, [first, ..]) = filled(LIST);
        let mut connection = await_reply(&mut world, FIELD, false, &"LPOP {q}\n".repeat(4));
        world.pass(SECOND);
        connection.poll(&[], Waker::noop(), world.clock(FIELD));
        assert_eq!(connection.output().len(), REPLY_BYTES * 4);
        connection.sent(sent_bytes);
        if has_hung_up {
            connection.handle_hang_up(SECOND);
            let count = connection.output().len();
            connection.sent(count);
            assert!(connection.is_finished());
        }
        drop(connection);
        world.pass(SECOND * 2);
        assert_eq!(world.run_at(first, "LRANGE {q} 0 -1"), left, "{sent_bytes} bytes, {has_hung_up}");
    }
}

#[test]
fn an_error_that_stands_in_for_an_earlier_reply_leaves_a_pop_with_its_own() {
    for (unsent_bytes, left) in [(0, "[b c d]"), (1, "[a b c d]")] {
        let mut world = World::new();
        let homes @ [first, _] = homes_of(&world, "{q}");
        let (asker, key) =
            (core_besides(homes), world.key_where(|key| world.homes(key).contains(&core_besides(homes))));
        assert_eq!(world.run_at(asker, &format!("{LIST}; INCR {key}")), "5; old; 1");
        world.pass(SECOND * 3);
        world.stick_disk(asker, true);
        let mut connection = await_reply(&mut world, asker, false, &format!("INCR {key}\nLPOP {{q}}\n"));
        let output = connection.output().to_vec();
        assert!(output.starts_with(b"-UNCERTAIN") && output.ends_with(b"$1\r\na\r\n"), "{}", output.escape_ascii());
        connection.sent(output.len() - unsent_bytes);
        drop(connection);
        world.stick_disk(asker, false);
        world.rejoin(asker);
        world.pass(SECOND * 15);
        assert_eq!(world.run_at(first, "LRANGE {q} 0 -1"), left);
    }
}

/// Fills a cell's buffers with the replies of clients that do not read.
fn fill_buffers(world: &mut World, cell: &str, key: &str) -> Vec<Connection> {
    world.run_at(cell, &format!("SET {key} {}", "x".repeat(500)));
    let slow = (0..200).map(|_| await_reply(world, cell, false, &format!("GET {key}\n"))).collect_vec();
    assert!(slow.iter().any(Connection::is_finished));
    slow.into_iter().filter(|it| !it.is_finished()).collect()
}

const SMALL_BUFFERS: fn() -> Config =
    || Config { buffered_bytes_max: 40_000, buffered_bytes_free: 200, ..Config::default() };

#[test]
fn a_worker_gets_what_it_has_taken_though_slow_clients_have_filled_the_buffers() {
    let (mut world, big, mut token) = (meshed_with(SMALL_BUFFERS()), "x".repeat(3000), 0);
    let [first, second, filler] = homes_of(&world, "{q}");
    for (cell, tag) in [(first, "{q}"), (second, "{q}"), (FIELD, "{own}")] {
        let _slow = fill_buffers(&mut world, cell, &format!("{tag}photo"));
        for (fill, _, takes) in TAKES {
            for take in takes {
                token += 1;
                for form in forms_of(take, token) {
                    world.run_at(filler, &format!("DEL {{q}}; {}", fill.replace("BIG", &big)).replace("{q}", tag));
                    world.pass(SECOND * 2);
                    assert!(world.run_at(cell, &form.replace("{q}", tag)).contains(&big), "{form} at {cell}");
                }
            }
        }
    }
}

#[test]
fn a_pop_goes_back_if_its_connection_is_closed_for_its_buffers() {
    let mut world = meshed_with(SMALL_BUFFERS());
    let [first, _, filler] = homes_of(&world, "{q}");
    let _slow = fill_buffers(&mut world, FIELD, "{own}photo");
    let big = "x".repeat(20_000);
    for (fill, show, takes) in &TAKES[..2] {
        world.run_at(filler, &format!("DEL {{q}}; {}", fill.replace("BIG", &big)));
        for pop in takes.iter().filter(|take| !take.contains("{q}to")) {
            assert!(await_reply(&mut world, FIELD, false, &format!("{pop}\n")).is_finished());
            world.pass(SECOND * 2);
            assert_eq!(world.run_at(first, show), "1", "{pop}");
        }
    }
}

#[test]
fn a_pop_that_has_waited_gives_nothing_to_a_client_that_hangs_up_during_its_look() {
    for ((fill, show, pops), quiet_time) in KINDS[..2].iter().cartesian_product([Duration::ZERO, SECOND]) {
        let (mut world, [first, ..]) = filled(fill);
        let push = fill.split(';').next().unwrap();
        for pop in *pops {
            world.run_at(first, "DEL {q}");
            let mut connection = connect(&world, FIELD, false);
            connection.poll(format!("{pop}\n").as_bytes(), Waker::noop(), world.clock(FIELD));
            let mut step = |world: &mut World| {
                world.step();
                connection.poll(&[], Waker::noop(), world.clock(FIELD));
            };
            (0..200).for_each(|_| step(&mut world));
            let pusher = world.connect(first);
            world.send(pusher, &format!("MULTI; {push}; {show}; EXEC"));
            while pledge_count(&world, first) == 0 {
                step(&mut world);
            }
            connection.handle_hang_up(quiet_time);
            await_output(&mut world, FIELD, &mut connection);
            let count = connection.output().len();
            connection.sent(count);
            drop(connection);
            world.pass(SECOND * 2);
            let (pushed, left) = (world.take(pusher), world.run_at(first, show));
            assert!(pushed.ends_with(&format!("[5 {left}]")), "{pop} has left {left}");
        }
    }
}

#[test]
fn a_client_that_closes_its_side_right_after_its_pop_gets_the_element() {
    let (mut world, [first, ..]) = filled(LIST);
    for (pop, given) in [("LPOP {q}\n", "a\r\n"), ("BLPOP {q} 0\n", "b\r\n")] {
        let mut connection = connect(&world, first, false);
        connection.poll(pop.as_bytes(), Waker::noop(), world.clock(first));
        connection.handle_end();
        await_output(&mut world, first, &mut connection);
        assert!(connection.output().ends_with(given.as_bytes()), "{pop}");
    }
}

#[test]
fn a_pop_that_waits_reads_on_to_its_clients_end_or_else_stops_waiting() {
    let mut world = meshed_with(Config { early_bytes_max: 4 << 20, ..Config::default() });
    let waits = ["BLPOP {q} 0", "BZMPOP 0 1 {q} MIN", "BLMOVE {q} {q}to LEFT LEFT 0", "MESH ONCE token BRPOP {q} 0"];
    for (wait, (cell, tag)) in waits.into_iter().cartesian_product([("a", "{q}"), (FIELD, "{q}"), (FIELD, "{own}")]) {
        let mut connection = connect(&world, cell, false);
        connection.poll(
            format!("{wait}\n").replace("{q}", tag).replace("token", tag).as_bytes(),
            Waker::noop(),
            world.clock(cell),
        );
        for _ in 0..100 {
            world.step();
            connection.poll(&[], Waker::noop(), world.clock(cell));
        }
        let (more, mut read_bytes) = (format!("PING {}\n", "x".repeat(1000)).repeat(50), 0);
        while connection.wants_input() {
            assert!(connection.output().is_empty());
            connection.poll(more.as_bytes(), Waker::noop(), world.clock(cell));
            read_bytes += more.len();
        }
        assert!((4 << 20..5 << 20).contains(&read_bytes), "{wait} at {cell} has read {read_bytes} bytes");
        await_output(&mut world, cell, &mut connection);
        assert!(connection.output().starts_with(b"*-1\r\n"), "{wait} at {cell}");
    }
}

#[test]
fn a_hang_up_before_the_disk_has_saved_the_pop_loses_nothing() {
    for pop in ["LPOP {q}", "BLPOP {q} 0"] {
        let (mut world, [first, second, _]) = filled(LIST);
        assert_eq!(world.run_at(second, "LPOP {q}"), "a");
        world.stick_disk(second, true);
        let client = start_pop(&mut world, second, first, pop);
        world.pass(SECOND / 2);
        world.hang_up(client);
        world.stick_disk(second, false);
        world.pass(SECOND * 3);
        assert_eq!(world.run_at(first, "LRANGE {q} 0 -1"), "[b c d]", "{pop}");
    }
}

#[test]
fn a_client_that_closes_its_side_late_and_reads_on_gets_the_replies_behind_its_pops() {
    let mut world = World::meshed(1);
    let [home] = homes_of(&world, "{q}");
    world.run_at(home, &format!("RPUSH {{q}} {} b; SADD {{q}}set m", "a".repeat(500)));
    world.stick_disk(home, true);
    let client = world.connect(home);
    world.send(client, "LPOP {q}; SPOP {q}set; LPOP {q}; ECHO end");
    world.pass(SECOND / 2);
    world.hang_up(client);
    world.pass(STEP * 2);
    world.stick_disk(home, false);
    assert_eq!(world.receive(client, 4), "-UNCERTAIN; m; -UNCERTAIN; end");
    world.pass(SECOND * 5);
    assert_eq!(world.run_at(home, "LLEN {q}"), "2");
}

#[test]
fn a_pop_that_a_cell_runs_by_itself_goes_back_if_its_reply_does_not_leave() {
    let places = [("{q}", false), ("{own}", false), ("{own}", true)];
    for ((fill, show, pops), (tag, is_dark)) in KINDS.iter().cartesian_product(places) {
        let mut world = World::meshed(1);
        let [home] = homes_of(&world, tag);
        let (cell, show) = (if tag == "{own}" { FIELD } else { home }, show.replace("{q}", tag));
        world.run_at(cell, &fill.replace("{q}", tag));
        let before = world.run_at(cell, &show);
        is_dark.then(|| world.cut(FIELD, &CORES));
        for (pop, is_stalled) in pops.iter().cartesian_product([false, true]) {
            world.pass(SECOND);
            world.stick_disk(cell, is_stalled);
            // A second one that waits would find the key empty.
            let requests = format!("{pop}\n").repeat(if pop.starts_with('B') { 1 } else { 2 });
            drop(await_reply(&mut world, cell, false, &requests.replace("{q}", tag)));
            world.stick_disk(cell, false);
            world.pass(SECOND * 10);
            assert_eq!(world.run_at(cell, &show), before, "{pop} at {cell}, {is_stalled}");
        }
        world.cut(FIELD, &[]);
        world.pass(SECOND * 10);
        assert_eq!(world.run_at(home, &show), before);
    }
}

#[test]
fn a_ships_own_pop_reaches_a_client_that_closes_its_side_after_the_release() {
    for (pop, reply) in [("LPOP {own}\n", "$1\r\na\r\n"), ("BLPOP {own} 0\n", "*2\r\n$5\r\n{own}\r\n$1\r\na\r\n")] {
        let mut world = World::meshed(1);
        let [home] = homes_of(&world, "{own}");
        assert_eq!(world.run_at(FIELD, "RPUSH {own} a b"), "2");
        world.pass(SECOND);
        let mut connection = await_reply(&mut world, FIELD, false, pop);
        world.command(cellmesh_map::Change::Release(FIELD.into(), "{own}".parse().unwrap()));
        world.pass(SECOND * 10);
        connection.handle_hang_up(SECOND * 10);
        for _ in 0..10 {
            connection.poll(&[], Waker::noop(), world.clock(FIELD));
            world.pass(SECOND);
        }
        assert_eq!(String::from_utf8_lossy(connection.output()), reply);
        assert_eq!(world.run_at(home, "LRANGE {own} 0 -1"), "[b]");
    }
}
