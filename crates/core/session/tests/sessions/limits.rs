//! What happens past each limit.

use std::task::Waker;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use cellmesh_resp::write_request;
use cellmesh_session::Config;

use crate::world::{FIELD, STEP, World};

#[test]
fn a_client_that_never_reads_is_cut_off_within_the_budget() {
    let config = Config { buffered_bytes_max: 4 << 20, ..Config::default() };
    for key in ["{own}k", "k"] {
        let mut world = World::with(config, &[]);
        world.run_at(FIELD, &format!("SET {key} {}", "x".repeat(10_000)));
        let (mut connection, requests) = (world.connection(FIELD), format!("GET {key}\n").repeat(5000));
        let mut sent_bytes = 0;
        while !connection.is_finished() {
            assert!(connection.output().len() <= config.buffered_bytes_max && sent_bytes <= config.buffered_bytes_max);
            let input = if connection.wants_input() { requests.as_bytes() } else { &[] };
            connection.poll(input, Waker::noop(), world.clock(FIELD));
            sent_bytes += input.len();
            world.step();
        }
        assert_eq!(world.run_at(FIELD, &format!("STRLEN {key}")), "10000");
    }
}

#[test]
fn writes_that_would_only_wait_for_the_disk_are_left_in_the_socket() {
    let mut world = World::new();
    let set = |bytes: usize| format!("*3\r\n$3\r\nSET\r\n$6\r\n{{own}}k\r\n${bytes}\r\n{}\r\n", "x".repeat(bytes));
    let more_than_the_log_takes = cellmesh_replica::Config::default().unpublished_bytes_max / 4 * 5;
    world.connection(FIELD).poll(set(more_than_the_log_takes).as_bytes(), Waker::noop(), world.clock(FIELD));
    let (mut connection, pipeline, mut read_bytes) = (world.connection(FIELD), set(1000).repeat(100), 0);
    let mut feed = |connection: &mut cellmesh_session::Connection, now| {
        while connection.wants_input() && read_bytes < pipeline.len() {
            let bytes = connection.read_bytes_max().min(pipeline.len() - read_bytes);
            connection.poll(&pipeline.as_bytes()[read_bytes..][..bytes], Waker::noop(), now);
            read_bytes += bytes;
        }
        read_bytes
    };
    assert!(feed(&mut connection, world.clock(FIELD)) <= 8 << 10);
    world.step();
    assert_eq!(feed(&mut connection, world.clock(FIELD)), pipeline.len());
    world.step();
    assert_eq!(connection.output(), "+OK\r\n".repeat(100).as_bytes());
}

#[test]
fn a_long_pipeline_that_is_read_only_at_its_end_is_answered_in_full() {
    let mut world = World::new();
    let (mut connection, count) = (world.connection(FIELD), 100_000);
    for piece in "INCR {own}k\nINCR k\n".repeat(count / 2).as_bytes().chunks(1000) {
        while !connection.wants_input() {
            world.step();
            connection.poll(&[], Waker::noop(), world.clock(FIELD));
            connection.output();
        }
        connection.poll(piece, Waker::noop(), world.clock(FIELD));
    }
    connection.handle_end();
    let mut received = Vec::new();
    while !connection.is_finished() {
        world.step();
        connection.poll(&[], Waker::noop(), world.clock(FIELD));
        let length = connection.output().len();
        received.extend_from_slice(connection.output());
        connection.sent(length);
    }
    let expected: String = (1..=count / 2).map(|number| format!(":{number}\r\n:{number}\r\n")).collect();
    assert!(received == expected.as_bytes());
}

#[test]
fn long_keys_tokens_and_transactions_are_refused_and_the_connection_goes_on() {
    let mut config = Config { key_bytes_max: 8, token_bytes_max: 2, ..Config::default() };
    config.request.request_bytes_max = 100;
    let mut world = World::with(config, &[]);
    assert_eq!(world.run_at("a", "SET 123456789 1; MESH ONCE abc INCR k; SET 12345678 1"), "-ERR; -ERR; OK");
    assert_eq!(world.run_at("a", "MULTI; INCR k; INCR k; EXEC; GET k"), "OK; QUEUED; -ERR; -EXECABORT; nil");
}

#[test]
fn one_connection_too_many_is_told_so() {
    let mut world = World::with(Config { connections_max: 1, ..Config::default() }, &[]);
    let (first, mut second) = (world.connection("a"), world.connection("a"));
    assert_eq!(second.output(), b"-ERR max number of clients reached\r\n");
    drop((first, second));
    assert_eq!(world.run_at("a", "PING"), "PONG");
}

#[test]
fn a_malformed_request_ends_the_connection_after_the_earlier_replies() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    world.send(client, "INCR k; MESH ONCE t INCR k;*x\r; INCR k");
    world.pass(STEP * 50);
    assert_eq!((&*world.take(client), world.is_closed(client)), ("1; 2; -ERR", true));
}

#[test]
fn an_oversized_reply_is_refused_and_says_whether_anything_was_written() {
    let mut world = World::with(Config { reply_bytes_max: 250, ..Config::default() }, &[]);
    for key in ["{own}k", "k"] {
        let commands =
            format!("SET # {}; MGET # # #; MULTI; GET #; GET #; GET #; DEL #; EXEC; EXISTS #", "x".repeat(100));
        assert_eq!(
            world.run_at(FIELD, &commands.replace('#', key)).replace("QUEUED; ", ""),
            "OK; -ERR; OK; -UNCERTAIN; 0"
        );
    }
}

#[test]
fn a_client_that_never_reads_gets_few_large_values_fetched_for_it() {
    let mut world = World::with(Config { output_bytes_max: 1000, ..Config::default() }, &[]);
    world.run_at(FIELD, &format!("SET k {}", "x".repeat(10_000)));
    let mut connection = world.connection(FIELD);
    for _ in 0..20 {
        connection.poll("GET k\n".repeat(100).as_bytes(), Waker::noop(), world.clock(FIELD));
        world.step();
    }
    assert_eq!(connection.output().len(), 4 * "$10000\r\n\r\n".len() + 4 * 10_000);
}

#[test]
fn a_client_that_closes_during_an_endless_wait_is_let_go() {
    let mut world = World::new();
    let mut connection = world.connection(FIELD);
    connection.poll(b"SET {own}k 1\nWAIT 9 0\n", Waker::noop(), world.clock(FIELD));
    connection.handle_end();
    for (time, is_finished) in [(world.config.forward.wait_max / 2, false), (world.config.forward.wait_max / 2, true)] {
        world.pass(time);
        connection.poll(&[], Waker::noop(), world.clock(FIELD));
        let length = connection.output().len();
        connection.sent(length);
        assert_eq!(connection.is_finished(), is_finished);
    }
}

/// The reply to one command of any size.
fn call(world: &mut World, cell: &str, args: &[&[u8]]) -> String {
    let (client, mut request) = (world.connect(cell), Vec::new());
    write_request(args, &mut request);
    world.send_bytes(client, &request);
    world.receive(client, 1)
}

#[test]
fn small_requests_that_would_take_much_are_refused() {
    let mut world = World::with(Config::for_memory(256 << 20, cellmesh_replica::Config::default().room_bytes), &[]);
    let empty_stretches = [&b"\xc0\xd4\xc3\x03"[..], &[1, 1, 0].repeat(7_400_000), &[0; 4]].concat();
    let cursor = URL_SAFE_NO_PAD.encode([vec![2], zstd::encode_all(&*empty_stretches, 1).unwrap()].concat());
    assert_eq!(call(&mut world, "a", &[b"MESH", b"CHANGES", cursor.as_bytes()]), "-OOM");
    assert_eq!(call(&mut world, "a", &[&[&b"COMMAND"[..], b"INFO"], &[&b"mesh"[..]; 2000][..]].concat()), "-ERR");
    let (slow, long) = (format!("*{}", "a".repeat(2000)), "a".repeat(200_000));
    let commands = "KEYS #; SCAN 0 MATCH #; MESH CHANGES 0 MATCH #; PSUBSCRIBE #; PSUBSCRIBE @; SUBSCRIBE @";
    for command in commands.split("; ") {
        let filled = command.replace('#', &slow).replace('@', &long);
        let reply = call(&mut world, FIELD, &Vec::from_iter(filled.split(' ').map(str::as_bytes)));
        assert!(reply == "-ERR", "{command}");
    }
}

#[test]
fn a_copy_that_is_larger_than_a_reply_is_refused_by_its_home() {
    let mut world = World::with(Config { reply_bytes_max: 250, ..Config::default() }, &[]);
    world.run_at(FIELD, &format!("SADD {{own}}k a; SADD k a {}", "x".repeat(300)));
    assert_eq!(world.run_at(FIELD, "SINTERCARD 2 k {own}k; SCARD k"), "-ERR; 2");
}

#[test]
fn a_home_holds_a_forwarded_key_to_its_own_limit_and_deletes_one_that_is_longer() {
    let mut world = World::new();
    let (key, [home, other]) = ("k".repeat(100), world.homes(&"k".repeat(100)));
    assert_eq!(world.run_at(home, &format!("SET {key} planted")), "OK");
    world.set_config(Config { key_bytes_max: 8, ..Config::default() });
    [home, other].into_iter().for_each(|cell| world.restart(cell));
    assert_eq!(world.run_at(FIELD, &format!("SET {key} forged; MULTI; SET {key} x; EXEC")), "-ERR; OK; QUEUED; -ERR");
    assert_eq!(world.run_at(home, &format!("GET {key}; DEL {key}; DEL other{key}")), "-ERR; 1; -ERR");
}

#[test]
fn a_forwarded_key_stands_out_however_it_is_sent() {
    for commands in ["GET k", "MGET k {own}k", "MULTI; INCR k; EXEC", "MESH ONCE t# INCR k"] {
        let mut world = World::new();
        let pipeline = Vec::from_iter((0..50).map(|number| commands.replace('#', &number.to_string())));
        let (client, began) = (world.connect(FIELD), world.clock(FIELD).uptime.as_secs());
        world.run(client, &pipeline.join(";"));
        while world.clock(FIELD).uptime.as_secs() == began {
            world.step();
        }
        assert!(world.run_at(FIELD, "MESH HOTKEYS").contains("\"key\":\"k\""), "{commands}");
    }
}

#[test]
fn a_client_that_would_give_up_sending_is_read_on_while_its_requests_wait_for_a_link() {
    let mut world = World::new();
    let (mut connection, request) = (world.connection(FIELD), format!("SET k {}\n", "x".repeat(10_000)));
    world.muted.extend(crate::world::CORES);
    connection.poll(b"CLIENT SETINFO LIB-NAME redis-py\n", Waker::noop(), world.clock(FIELD));
    assert_eq!(connection.output(), b"+OK\r\n");
    connection.sent(5);
    for count in 0..1000 {
        assert!(connection.wants_input(), "after {count} requests");
        connection.poll(request.as_bytes(), Waker::noop(), world.clock(FIELD));
    }
}

#[test]
fn a_client_that_would_give_up_sending_is_read_on_behind_a_wait_whatever_its_rights() {
    let mut world = World::with(Config::default(), &[("clerk", "pen", "~* +@read +@write +wait")]);
    let (mut connection, request) = (world.connection(FIELD), format!("SET {{own}}k {}\n", "x".repeat(10_000)));
    let start = b"AUTH clerk pen\nCLIENT SETINFO LIB-NAME redis-py\nINCR {own}n\nWAIT 1 0\n";
    connection.poll(start, Waker::noop(), world.clock(FIELD));
    world.step();
    connection.poll(&[], Waker::noop(), world.clock(FIELD));
    assert_eq!(connection.output(), b"+OK\r\n+OK\r\n:1\r\n");
    for count in 0..1000 {
        assert!(connection.wants_input(), "after {count} requests");
        connection.poll(request.as_bytes(), Waker::noop(), world.clock(FIELD));
    }
}

#[test]
fn a_transaction_that_a_resend_would_double_is_refused_if_it_may_outlast_its_clients_patience() {
    for (library, write, exec, is_run) in [
        ("redis-py", "INCR", "EXEC", false),
        ("redis-py", "INCR", "MESH ONCE t EXEC", true),
        ("redis-py", "SADD {own}k", "EXEC", true),
        ("ioredis", "INCR", "EXEC", true),
    ] {
        let mut world = World::new();
        let client = world.connect(FIELD);
        world.run(client, &format!("CLIENT SETINFO LIB-NAME {library}; MULTI; {write} {{own}}k"));
        (0..100).for_each(|_| drop(world.run(client, &["PING"; 1000].join(";"))));
        assert_eq!(world.run(client, exec) != "-EXECABORT", is_run, "{library}, {write}, {exec}");
        assert_eq!(world.run(client, "EXISTS {own}k") == "1", is_run);
    }
}

#[test]
fn a_long_pipeline_of_writes_crosses_in_messages_that_can_be_answered_one_by_one() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "SET k 1"), "OK");
    let count_before = world.message_count();
    assert_eq!(world.run(client, &vec![format!("SET k {}", "x".repeat(10_000)); 60].join(";")), ["OK"; 60].join("; "));
    assert!(world.message_count() - count_before >= 30);
}

#[test]
fn a_write_that_is_sent_again_after_its_clients_timeout_counts_once_only_with_a_token() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "CLIENT SETINFO LIB-NAME redis-py"), "OK");
    let writes = "INCR {own}k; MESH ONCE t INCR {own}once";
    world.send(client, writes);
    world.sleep(std::time::Duration::from_secs(6));
    assert_eq!(world.run_at(FIELD, writes), "2; 1");
}

#[test]
fn a_home_takes_no_flood_of_tiny_asks() {
    let world = World::new();
    let version = cellmesh_session::greeting(world.clock("a"))[0];
    let logins = |count: usize| [&[version, 0, 0][..], &[0; 8], &[0, 1, 0, 0].repeat(count)].concat();
    let mut home = cellmesh_session::Home::new(world["a"].service.clone(), FIELD.into(), cellmesh_crdt::Tier::Field);
    assert_eq!(home.handle_asks(&logins(10), world.clock("a")), Ok(()));
    assert!(home.handle_asks(&logins(1 << 20), world.clock("a")).is_err());
}

#[test]
fn a_home_takes_no_ask_that_is_many_times_its_size_in_memory() {
    let world = World::new();
    // A run of a change to the map, with 2^21 empty arguments.
    let run = [0, 0, 1, 0, 1, 0, 1, 0, 0, 0, 0, 0, 0, 11, 0x80, 0x80, 0x80, 1];
    let version = cellmesh_session::greeting(world.clock("a"))[0];
    let message = [&[version, 0, 0][..], &[0; 8], &run, &vec![0; 1 << 21]].concat();
    let mut home = cellmesh_session::Home::new(world["a"].service.clone(), FIELD.into(), cellmesh_crdt::Tier::Field);
    assert!(home.handle_asks(&message, world.clock("a")).is_err(), "a list of empty items was decoded");

    // Lists that would each fit share their message's room.
    let run = [&run[..14], &[0x80, 0x10], &[0; 1 << 11]].concat();
    let message = |count| [&[version, 0, 0][..], &[0; 8], &run.repeat(count)].concat();
    let mut home = cellmesh_session::Home::new(world["a"].service.clone(), FIELD.into(), cellmesh_crdt::Tier::Field);
    assert_eq!(home.handle_asks(&message(1), world.clock("a")), Ok(()));
    assert!(home.handle_asks(&message(1000), world.clock("a")).is_err());
}

#[test]
fn the_densest_transaction_can_be_forwarded() {
    let mut world = World::new();
    let client = world.connect(FIELD);
    world.send(client, &format!("MULTI; INCR far; {}EXEC", "CLIENT GETNAME; ".repeat(100_000)));
    world.receive(client, 100_003);
    assert_eq!(world.run(client, "GET far"), "1");
}

#[test]
fn a_transaction_that_runs_too_long_is_undone() {
    let mut world = World::with(Config { transaction_time_max: std::time::Duration::ZERO, ..Config::default() }, &[]);
    for key in ["{own}k", "far"] {
        let replies = world.run_at(FIELD, &format!("MULTI; INCR {key}; INCR {key}; EXEC; MESH ONCE {key} INCR {key}"));
        assert_eq!(replies, "OK; QUEUED; QUEUED; -EXECABORT; 1");
    }
}

#[test]
fn a_long_walk_keeps_its_client_from_sending_it_again() {
    let mut world = World::with(Config { scan_page_keys_max: 1, ..Config::default() }, &[]);
    let client = world.connect(FIELD);
    world.run(client, &(0..200).map(|number| format!("SET k{number} 1")).collect::<Vec<_>>().join(";"));
    world.run(client, "HELLO 3; CLIENT SETINFO LIB-NAME redis-py; CLIENT SETINFO LIB-VER 8.0.0");
    world.send(client, "DBSIZE");
    let (mut seconds, mut silent_seconds) = (0, 0);
    loop {
        world.sleep(std::time::Duration::from_secs(1));
        world.step();
        let replies = world.take(client);
        (seconds, silent_seconds) = (seconds + 1, if replies.is_empty() { silent_seconds + 1 } else { 0 });
        assert!(silent_seconds < 5, "redis-py gives up after {seconds} s");
        if !replies.is_empty() && replies != "[waiting]" {
            assert_eq!((replies.as_str(), seconds > 10), ("200", true));
            break;
        }
    }
}

/// Sends this many commands after a first, while each look at the clock finds it 50 ms on. Returns the replies, and the longest
/// time without one.
fn run_slowly(world: &mut World, library: &str, [first, repeated, last]: [&str; 3], count: usize) -> (String, f64) {
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, &format!("CLIENT SETINFO LIB-NAME {library}")), "OK");
    world[FIELD].surroundings.turn_clock.lock().0 = std::time::Duration::from_millis(50);
    world.send(client, &format!("{first}; {}{last}", format!("{repeated};").repeat(count)));
    let (mut replies, mut heard_at, mut silence) = (Vec::new(), world.clock(FIELD).uptime, 0.0_f64);
    while replies.len() < count + 2 {
        let turn_end = world[FIELD].surroundings.turn_clock.lock().1;
        world.sleep(turn_end.saturating_sub(world.clock(FIELD).uptime));
        world.step();
        let new = world.take(client);
        if !new.is_empty() {
            let now = world.clock(FIELD).uptime;
            silence = silence.max((now - std::mem::replace(&mut heard_at, now)).as_secs_f64());
            replies.extend(new.split("; ").map(str::to_owned));
        }
    }
    world[FIELD].surroundings.turn_clock.lock().0 = Default::default();
    (replies.join("; "), silence)
}

#[test]
fn the_reply_to_a_write_does_not_wait_for_the_slow_commands_behind_it() {
    let (replies, silence) = run_slowly(&mut World::new(), "redis-py", ["INCR {own}k"; 3], 200);
    assert!(replies.ends_with("; 202") && silence < 1.0, "{silence}: {replies}");
}

#[test]
fn slow_reads_are_refused_before_go_redis_sends_the_write_of_their_pipeline_again() {
    for (first, last_reply) in [("INCR {own}k", "-BEHIND"), ("GET {own}k", "nil")] {
        let (replies, _) = run_slowly(&mut World::new(), "go-redis", [first, "GET {own}j", "GET {own}j"], 200);
        assert!(replies.ends_with(last_reply), "{replies}");
    }
}

#[test]
fn a_transaction_that_adds_is_undone_if_its_client_is_about_to_send_it_again() {
    for (library, exec, sum) in
        [("redis-py", "EXEC", "nil"), ("redis-py", "MESH ONCE t EXEC", "200"), ("x", "EXEC", "200")]
    {
        let mut world = World::new();
        let (replies, _) = run_slowly(&mut world, library, ["MULTI", "INCR {own}k", exec], 200);
        assert_eq!(replies.ends_with("-EXECABORT"), sum == "nil", "{replies}");
        assert_eq!(world.run_at(FIELD, "GET {own}k"), sum);
    }
}
