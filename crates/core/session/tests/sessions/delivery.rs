//! Each message arrives once and in order: beside bursts, under tokens and over restarts.

use std::time::Duration;

use cellmesh_resp::write_request;
use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, Client, FIELD, World};

const SECOND: Duration = Duration::from_secs(1);

fn listen(world: &mut World, cell: &str) -> Client {
    let listener = world.connect(cell);
    world.run(listener, "SUBSCRIBE news");
    listener
}

/// Publishes a mebibyte that nobody listens to.
fn send_bulk(world: &mut World, publisher: Client) {
    let mut request = Vec::new();
    write_request(&[&b"PUBLISH"[..], b"bulk", &vec![b'x'; 1 << 20]], &mut request);
    world.send_bytes(publisher, &request);
}

fn numbered(count: usize) -> String {
    (0..count).map(|number| format!("[message news {number}]")).join("; ")
}

#[test]
fn cluster_clients_are_told_that_publish_needs_no_key() {
    let entry = World::new().run_at("a", "COMMAND INFO publish");
    assert!(entry.starts_with("[[publish 3 [stale pubsub] 0 0 0"), "{entry}");
}

#[test]
fn a_ships_messages_pass_a_depot_whose_own_publishers_fill_its_links() {
    let mut world = World::new();
    let (listener, ship, depot) = (listen(&mut world, "c"), world.connect(FIELD), world.connect("a"));
    world.hold("c", TaskKind::Notify, true);
    (0..12).for_each(|_| send_bulk(&mut world, depot));
    world.pass(SECOND / 2);
    for number in 0..70 {
        send_bulk(&mut world, ship);
        world.send(ship, &format!("PUBLISH news {number}"));
        world.pass(SECOND / 50);
    }
    world.hold("c", TaskKind::Notify, false);
    world.pass(SECOND * 5);
    assert_eq!(world.take(listener), numbered(70));
}

#[test]
fn transactions_and_scripts_wait_for_room_for_their_messages() {
    let script =
        "redis.call('PUBLISH', 'bulk', string.rep(string.rep('x', 1024), 1024)) redis.call('PUBLISH', 'news', ARGV[1])";
    for is_script in [false, true] {
        let mut world = World::new();
        let (listener, publisher) = (listen(&mut world, "a"), world.connect("a"));
        let key = world.key_where(|key| world.homes(key).contains(&"a"));
        for number in 0..60 {
            if is_script {
                world.send(publisher, &format!("EVAL \"{script}\" 1 {key} {number}"));
            } else {
                world.send(publisher, "MULTI");
                send_bulk(&mut world, publisher);
                world.send(publisher, &format!("PUBLISH news {number}; EXEC"));
            }
        }
        world.pass(SECOND * 5);
        assert_eq!(world.take(listener), numbered(60), "as a script: {is_script}");
    }
}

#[test]
fn a_new_uplink_keeps_a_publishers_order_across_channels() {
    let mut world = World::new();
    let (listener, publisher) = (listen(&mut world, FIELD), world.connect("c"));
    world.run(listener, "SUBSCRIBE sport");
    let messages = (0..20).map(|number| format!("{} {number}", ["news", "sport"][number % 2])).collect_vec();
    world.muted.insert("a");
    world.run(publisher, &messages.iter().map(|message| format!("PUBLISH {message}")).join(";"));
    world.pass(SECOND / 10);
    world.crash("a");
    world.pass(SECOND);
    assert_eq!(world.take(listener), messages.iter().map(|message| format!("[message {message}]")).join("; "));
}

#[test]
fn a_subscriber_at_a_restarted_depot_hears_nothing_from_before_it_came() {
    let mut world = World::new();
    world.run_at(FIELD, "PUBLISH news old");
    world.pass(SECOND);
    let listeners = CORES.map(|depot| {
        world.crash(depot);
        world.pass(SECOND / 10);
        world.restart(depot);
        world.pass(SECOND / 10);
        listen(&mut world, depot)
    });
    world.run_at(FIELD, "PUBLISH news 0");
    world.pass(SECOND);
    listeners.into_iter().for_each(|listener| assert_eq!(world.take(listener), numbered(1)));
}

#[test]
fn a_token_is_refused_where_it_would_not_stop_a_second_message() {
    let mut world = World::new();
    let listener = listen(&mut world, FIELD);
    for _ in 0..2 {
        assert_eq!(world.run_at(FIELD, "MULTI; PUBLISH news 1; MESH ONCE t EXEC"), "OK; QUEUED; -EXECABORT");
        assert!(world.run_at(FIELD, "MULTI; INCR {own}k; PUBLISH news 0; MESH ONCE u EXEC").ends_with("[1 1]"));
    }
    world.pass(SECOND);
    assert_eq!(world.take(listener), numbered(1));
}

#[test]
fn another_message_under_a_used_token_is_refused() {
    for key in ["{own}k", "forwarded"] {
        let mut world = World::new();
        let replies = ["PUBLISH news 1;", "PUBLISH news 2;", "", "PUBLISH news 1;"].map(|message| {
            let replies = world.run_at(FIELD, &format!("MULTI; INCR {key}; {message} MESH ONCE t EXEC"));
            replies.rsplit("; ").next().unwrap().to_owned()
        });
        assert_eq!(replies, ["[1 0]", "-ERR", "-ERR", "[1 0]"], "{key}");
    }
}

#[test]
fn numsub_counts_the_subscribers_that_a_message_would_reach() {
    let mut world = World::new();
    let [.., last] = ["a", "b", "b", FIELD, FIELD, FIELD].map(|cell| listen(&mut world, cell));
    let check = |world: &mut World, cells: &[&str], count: usize| {
        world.pass(SECOND);
        for cell in cells {
            assert_eq!(world.run_at(cell, "PUBSUB NUMSUB news none"), format!("[news {count} none 0]"), "at {cell}");
        }
    };
    check(&mut world, &["a", "b", "c", FIELD], 6);
    world.run(last, "UNSUBSCRIBE news");
    check(&mut world, &["a", "b", "c", FIELD], 5);
    world.crash("a");
    check(&mut world, &["b", "c", FIELD], 4);
    world.isolate(FIELD);
    check(&mut world, &["b", "c", FIELD], 2);
}

#[test]
fn numsub_gives_no_count_while_a_linked_depot_is_silent() {
    let mut world = World::new();
    listen(&mut world, "b");
    world.muted.insert("b");
    assert_eq!(["a", FIELD].map(|cell| world.run_at(cell, "PUBSUB NUMSUB news")), ["-BEHIND"; 2]);
}

#[test]
fn numsub_waits_for_the_links_of_a_depot_that_has_just_started() {
    let mut world = World::meshed(2);
    listen(&mut world, "a");
    world.crash("b");
    world.start_meshed_apart("b", &["a", "c", FIELD]);
    let client = world.connect("b");
    world.send(client, "PUBSUB NUMSUB news");
    world.pass(SECOND / 10);
    world.cut("b", &[]);
    assert_eq!(world.receive(client, 1), "[news 1]");
}

#[test]
fn the_counts_of_the_cluster_ports_add_up() {
    let mut world = World::meshed(2);
    _ = ["a", "b", FIELD].map(|cell| listen(&mut world, cell));
    let counts = ["a", "b", "c"].map(|depot| {
        let client = world.connect_to_cluster_port(depot);
        world.run(client, "PUBSUB NUMSUB news").trim_matches(|it: char| !it.is_ascii_digit()).parse::<usize>().unwrap()
    });
    assert_eq!(counts.iter().sum::<usize>(), 3, "{counts:?}");
}
