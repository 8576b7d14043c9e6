//! A depot sends each plain request to the home that answers first, and the request's floor keeps its session right there.

use std::time::Duration;

use cellmesh_crdt::planted::{Chore, chore_count};
use cellmesh_crdt::{Border, Position};
use cellmesh_forward::Lull;
use cellmesh_map::Change;
use cellmesh_replica::Source;
use itertools::Itertools;

use crate::detours::tell_all;
use crate::world::{STEP, World, core_besides};

const LATE: Duration = Duration::from_millis(400);

/// A depot that has read `{t}old`, which both homes have. Returns it, its server and the other home.
fn settle() -> (World, [&'static str; 3]) {
    let mut world = World::new();
    let homes = world.homes("{t}");
    let depot = core_besides(homes);
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run_at(depot, "INCR {t}old"), "1");
    let [server, other] = if world.run_at(homes[0], "GET {t}old") == "1" { homes } else { [homes[1], homes[0]] };
    world.replicate(server, other);
    // Second tries are earned by reads.
    assert!(world.run_at(depot, &["GET {t}old"; 40].join(";")).ends_with('1'));
    world.pass(Duration::from_secs(1));
    (world, [depot, server, other])
}

/// The replies that come in this time.
fn run_within(world: &mut World, cell: &str, commands: &str, time: Duration) -> String {
    let client = world.connect(cell);
    world.send(client, commands);
    world.pass(time);
    world.take(client)
}

#[test]
fn a_late_read_goes_to_a_second_home_and_later_requests_go_there_at_once() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    assert_eq!(run_within(&mut world, depot, "GET {t}old", LATE / 4), "1");
    assert_eq!(run_within(&mut world, depot, "INCR {t}new", STEP * 6), "1");
    assert_eq!([other, server].map(|home| world.run_at(home, "GET {t}new")), ["1", "nil"]);
}

#[test]
fn a_home_that_was_late_is_used_again_once_it_has_answered_a_read_in_time() {
    let (mut world, [depot, server, _]) = settle();
    world.hold_answers(server, depot, LATE);
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    world.pass(Duration::from_secs(3));
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    assert_eq!([world.run_at(depot, "INCR {t}new"), world.run_at(server, "GET {t}new")], ["1", "1"]);
}

#[test]
fn a_late_write_that_may_have_started_goes_nowhere_else() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    assert_eq!([world.run_at(depot, "INCR {t}old"), world.run_at(other, "GET {t}old")], ["2", "1"]);
}

#[test]
fn a_write_that_stands_in_a_queue_is_taken_back_and_runs_once_at_another_home() {
    let (mut world, [depot, server, other]) = settle();
    world.hold(server, cellmesh_sim::TaskKind::Home, true);
    let client = world.connect(depot);
    world.send(client, "INCR {t}old");
    world.pass(LATE / 4);
    world.hold(server, cellmesh_sim::TaskKind::Home, false);
    assert_eq!(world.receive(client, 1), "2");
    assert_eq!([other, server].map(|home| world.run_at(home, "GET {t}old")), ["2", "1"]);
}

#[test]
fn a_read_that_is_steered_never_misses_what_only_the_late_home_has() {
    let (mut world, [depot, server, _]) = settle();
    assert_eq!(world.run_at(depot, "INCR {t}old; DEL {t}old"), "2; 1");
    world.pass(Duration::from_secs(1));
    world.hold_answers(server, depot, LATE);
    assert_eq!(world.run_at(depot, "GET {t}old"), "nil");
}

#[test]
fn two_connections_of_a_depot_never_get_the_same_reply_to_an_increment() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    let [first, second] = [(); 2].map(|()| world.connect(depot));
    world.send(first, "INCR {t}old");
    world.pass(LATE / 4);
    world.send(second, "INCR {t}old");
    assert_eq!(world.receive(first, 1), "2");
    world.replicate(server, other);
    assert_eq!(world.receive(second, 1), "3");
}

#[test]
fn nor_do_they_if_one_sends_what_cannot_be_steered() {
    let (plain, forms) = ("INCR KEY", ["MESH ONCE TOKEN INCR KEY", "MULTI; INCR KEY; SET OTHER 1; EXEC"]);
    let mut world = World::meshed(2);
    let homes = world.homes("{t}");
    let (depot, mut sent_count) = (core_besides(homes), 0);
    // Some of these tags are led by their server, and some by the other home.
    let tags =
        (0..).map(|number| format!("{{t{number}}}")).filter(|tag| world.homes(tag) == homes).take(6).collect_vec();
    for (tag, form) in tags.iter().cartesian_product(forms) {
        let other = tags.iter().find(|it| world.slot_of(it) != world.slot_of(tag)).unwrap();
        let (clients, key) = ([(); 2].map(|()| world.connect(depot)), format!("{tag}n{sent_count}"));
        let mut numbers = Vec::new();
        for lead in 0..6 {
            world.run_at(depot, &format!("SET {tag}lock 1 NX PX 1"));
            world.pass(LATE);
            let order = if lead % 2 == 0 { [plain, form] } else { [form, plain] };
            for (client, command) in clients.into_iter().zip(order) {
                sent_count += 1;
                let command = command.replace("TOKEN", &sent_count.to_string()).replace("OTHER", other);
                world.send(client, &command.replace("KEY", &key));
                (0..lead / 2).for_each(|_| world.step());
            }
            for (client, command) in clients.into_iter().zip(order) {
                let replies = world.receive(client, command.split(';').count());
                numbers.push(replies.replace(|it: char| !it.is_ascii_digit(), "").parse::<u32>().unwrap());
            }
        }
        assert_eq!(numbers.into_iter().sorted().collect_vec(), Vec::from_iter(1..=12), "{form} on {tag}");
    }
}

#[test]
fn a_floor_that_is_folded_into_the_base_is_still_needed() {
    let (mut world, [depot, server, _]) = settle();
    let client = world.connect(depot);
    for key in 0..1100 {
        assert_eq!(world.run(client, &format!("INCR {{t}}{key}")), "1");
    }
    world.isolate(server);
    assert_eq!(world.run(client, "GET {t}0"), "-BEHIND");
}

#[test]
fn an_element_is_enqueued_only_where_the_cells_earlier_writes_to_its_tag_are() {
    for push in ["SADD {t}queue 1", "ZADD {t}queue 1 1", "RPUSH {t}queue 1"] {
        let (mut world, [depot, server, other]) = settle();
        world.hold_answers(server, depot, LATE);
        assert_eq!(world.run_at(depot, "GET {t}old; INCR {t}job"), "1; 1");
        assert_eq!(world.run_at(depot, "INCR {t}steered"), "1");
        assert_eq!(world.run_at(other, "GET {t}steered"), "1");
        world.pass(Duration::from_secs(3));
        assert_eq!(world.run_at(depot, "GET {t}old"), "1");
        let client = world.connect(depot);
        world.send(client, push);
        world.pass(LATE);
        for home in [server, other] {
            assert_ne!(world.run_at(home, "EXISTS {t}queue; EXISTS {t}steered"), "1; 0", "{push} at {home}");
        }
        world.replicate(other, server);
        world.replicate(server, other);
        assert_eq!(world.receive(client, 1), "1");
    }
}

#[test]
fn an_element_does_not_overtake_a_write_to_its_tag_in_the_same_pipeline() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    let client = world.connect(depot);
    world.send(client, "INCR {t}job");
    world.pass(LATE / 4);
    world.send(client, "SADD {t}queue 1");
    world.pass(LATE / 2);
    assert_ne!(world.run_at(other, "EXISTS {t}queue; EXISTS {t}job"), "1; 0");
    assert_eq!(world.receive(client, 2), "1; 1");
}

#[test]
fn a_connection_goes_on_at_other_homes_while_its_first_reply_is_late() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE * 3);
    let client = world.connect(depot);
    world.send(client, "INCR {t}old");
    world.pass(LATE / 2);
    world.send(client, &["INCR {t}new"; 3000].join(";"));
    world.pass(LATE * 2);
    assert_eq!([world.take(client), world.run_at(other, "GET {t}new")], ["", "3000"]);
    assert!(world.receive(client, 3001).starts_with("2; 1; 2; 3"));
}

#[test]
fn the_router_weighs_only_a_few_homes_for_each_request_however_long_all_are_late() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    world.pass(Duration::from_secs(3));
    [server, other].into_iter().for_each(|home| world.hold_answers(home, depot, LATE * 5));
    let (clients, before) = ([(); 4].map(|()| world.connect(depot)), chore_count(Chore::Weighing));
    for round in 0..100 {
        for (number, client) in clients.iter().enumerate() {
            world.send(*client, &(0..10).map(|key| format!("INCR {{t}}{number}.{round}.{key}")).join(";"));
        }
        world.step();
    }
    clients.iter().for_each(|client| assert_eq!(world.receive(*client, 1000), ["1"; 1000].join("; ")));
    let each = (chore_count(Chore::Weighing) - before) / 4000;
    assert!((1..=20).contains(&each), "{each} for each request");
}

#[test]
fn a_late_request_whose_range_is_split_meanwhile_is_still_answered() {
    let (mut world, [depot, server, _]) = settle();
    let client = world.connect(depot);
    assert_eq!(world.run(client, "INCR {t}j; INCR {t}k"), "1; 1");
    world.hold_answers(server, depot, LATE * 3);
    world.send(client, "MSET {t}j 2 {t}k 2");
    world.pass(STEP * 2);
    let at = Position::of(b"{t}j").max(Position::of(b"{t}k"));
    world.map.apply(&Change::Split { slot: world.slot_of("{t}j"), at }).unwrap();
    tell_all(&mut world);
    assert_eq!(world.receive(client, 1), "OK");
}

#[test]
fn pushes_follow_their_pops_to_the_leader_and_wait_for_no_sync() {
    // Its homes never sync.
    let mut world = World::new();
    world.pass(Duration::from_secs(3));
    for tag in (0..12).map(|number| format!("{{q{number}}}")) {
        let (depot, pair) = (core_besides(world.homes(&tag)), format!("RPUSH {tag} x; LPOP {tag}"));
        assert_eq!(world.run_at(depot, &format!("LPOP {tag}")), "nil");
        world.pass(LATE);
        let replies = run_within(&mut world, depot, &[&*pair; 20].join(";"), STEP * 9);
        assert_eq!(replies, ["1; x"; 20].join("; "), "{tag}");
    }
}

#[test]
fn a_moment_of_silence_does_not_let_an_increment_go_to_a_second_home() {
    let (mut world, [depot, server, other]) = settle();
    world.hold_answers(server, depot, LATE);
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    world.hold_answers(other, depot, LATE);
    let [first, second] = [(); 2].map(|()| world.connect(depot));
    world.send(first, "INCR {t}new");
    world.pass(STEP * 6);
    assert_eq!(world.run_at(other, "GET {t}new"), "1");
    world[depot].service.handle_link_lull(
        &other.into(),
        Lull::Short,
        cellmesh_session::Uptake::AtOnce,
        world.clock(depot),
    );
    world.send(second, "INCR {t}new");
    world.pass(STEP * 2);
    world[depot].service.handle_link_lull(
        &other.into(),
        Lull::None,
        cellmesh_session::Uptake::AtOnce,
        world.clock(depot),
    );
    assert_eq!(world.receive(first, 1), "1");
    world.replicate(other, server);
    assert_eq!(world.receive(second, 1), "2");
}

#[test]
fn an_element_waits_for_no_write_that_its_part_of_a_split_tag_never_gets() {
    let (mut world, [depot, server, other]) = settle();
    let [job, queue] =
        ["{t}j", "{t}k"].into_iter().sorted_by_key(|key| Position::of(key.as_bytes())).collect_array().unwrap();
    let at = Position::of(queue.as_bytes());
    world.map.apply(&Change::Split { slot: world.slot_of(job), at }).unwrap();
    tell_all(&mut world);
    world.hold_answers(server, depot, LATE);
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    assert_eq!([world.run_at(depot, &format!("INCR {job}")), world.run_at(other, &format!("GET {job}"))], ["1", "1"]);
    world.map.apply(&Change::Join(at)).unwrap();
    tell_all(&mut world);
    world.pass(LATE * 2);
    let client = world.connect(depot);
    world.send(client, &format!("MESH ONCE token SADD {queue} 1"));
    world.pass(STEP * 10);
    world.replicate(other, server);
    world.pass(STEP * 10);
    assert_eq!(world.take(client), "1");
}

#[test]
fn no_write_is_steered_to_a_home_that_says_that_it_is_slower_still() {
    let (mut world, [depot, server, other]) = settle();
    world[other].service.announce_lag(Duration::from_millis(1500));
    world.pass(STEP * 4);
    world.hold_answers(server, depot, LATE / 2);
    let client = world.connect(depot);
    world.send(client, "GET {t}old");
    world.pass(LATE / 4);
    assert_eq!([world.run_at(depot, "INCR {t}new"), world.run_at(other, "GET {t}new")], ["1", "nil"]);
}

#[test]
fn a_read_of_a_key_that_has_not_changed_takes_no_report() {
    let (mut world, [depot, server, _]) = settle();
    let client = world.connect(depot);
    let bytes_of = |world: &mut World, key: &str| {
        let before = world.sim.network.bytes_sent;
        assert_eq!(world.run(client, &format!("GET {key}")), "1");
        world.sim.network.bytes_sent - before
    };
    let usual = bytes_of(&mut world, "{t}old");
    assert_eq!(world.run_at(server, "INCR {t}new"), "1");
    assert_eq!(bytes_of(&mut world, "{t}old"), usual);
    assert!(bytes_of(&mut world, "{t}new") > usual + 16);
}

/// Has the depot use so many keys that its old floors are folded. Returns the longest wait, and whether it had to connect anew.
fn fold_floors(world: &mut World, depot: &str) -> (Duration, bool) {
    let (mut client, mut longest, mut was_closed) = (world.connect(depot), Duration::ZERO, false);
    for key in 0..1100 {
        let began = world.sim.now;
        let mut reply = world.run(client, &format!("INCR {{t}}{key}"));
        if world.is_closed(client) {
            (client, was_closed) = (world.connect(depot), true);
            reply = world.run(client, &format!("INCR {{t}}{key}:again"));
        }
        assert_eq!(reply, "1", "key {key}");
        longest = longest.max(world.sim.now - began);
    }
    (longest, was_closed)
}

#[test]
fn a_write_that_went_with_its_home_is_not_needed_again_when_its_floor_is_folded() {
    let (mut world, [depot, server, _]) = settle();
    assert_eq!(world.run_at(depot, "INCR {t}old"), "2");
    world.isolate(server);
    assert_eq!(world.run_at(depot, "GET {t}old"), "1");
    let (longest, was_closed) = fold_floors(&mut world, depot);
    assert!(longest < LATE / 4 && !was_closed, "{longest:?}, {was_closed}");
}

#[test]
fn a_folded_floor_that_no_home_in_reach_has_is_given_up_though_the_route_awaits_its_first_home() {
    let (mut world, [depot, server, other]) = settle();
    assert_eq!(world.run_at(depot, "INCR {t}old"), "2");
    // The other home gets that key alone, so nothing that was shown is lost.
    let (last, at) = (world[server].replica.published().history.end - 1, Position::of(b"{t}old"));
    let frame = world[server].replica.history(last, 1).unwrap()[0].frame(Border::around(at..=at));
    world[other].replica.accept(&frame, Source(1), world.clock(other)).unwrap();
    world.isolate(server);
    assert_eq!(world.run_at(depot, "GET {t}old"), "2");
    let (longest, _) = fold_floors(&mut world, depot);
    assert!(longest < LATE * 3, "{longest:?}");
}

#[test]
fn no_cell_goes_over_a_whole_request_for_each_of_its_keys() {
    const KEYS: u32 = 200;
    let each = |text: &str| (0..KEYS).map(|key| text.replace('#', &format!("{{t}}{key}"))).join(" ");
    let requests = [
        (format!("MSET {}", each("# 1")), 1),
        (format!("MSETNX {}", each("# 1")), 1),
        (format!("MSETEX {KEYS} {} EX 100", each("# 1")), 1),
        (format!("MGET {}", each("#")), 1),
        (format!("DEL {}", each("#")), 1),
        (format!("MESH ONCE token DEL {}", each("#")), 1),
        (format!("SUNIONSTORE {}", each("#")), 1),
        (format!("LMPOP {KEYS} {} LEFT", each("#")), 1),
        (format!("MULTI; {} EXEC", each("INCR #;")), KEYS),
        (format!("MULTI; {} EXEC", each("RPUSH # 1;")), KEYS),
        (format!("WATCH {}; MULTI; {} EXEC", each("#"), each("SET # 1;")), KEYS),
    ];
    for ((request, command_count), at) in requests.into_iter().cartesian_product(0..3) {
        // After a late answer both homes have answered for the range, so each request has floors and is weighed.
        let (mut world, cells @ [depot, server, _]) = settle();
        world.hold_answers(server, depot, LATE);
        assert_eq!(world.run_at(depot, "GET {t}old"), "1");
        let client = world.connect(cells[at]);
        world.run(client, &format!("DEL {}", each("#")));
        let before = chore_count(Chore::Pass);
        world.send(client, &request);
        world.pass(LATE * 5);
        assert_ne!(world.take(client), "");
        let times = (chore_count(Chore::Pass) - before) / command_count;
        assert!(times < KEYS / 2, "{request:.20} takes {times} passes at {}", cells[at]);
    }
}
