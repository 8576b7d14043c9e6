//! A home that still forwards a range serves the keys itself that lack nothing there.

use std::collections::BTreeMap;
use std::task::Waker;

use cellmesh_crdt::planted::{self, Chore};
use cellmesh_mesh::View;
use cellmesh_sim::TaskKind;
use itertools::Itertools;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::world::{STEP, World, core_besides};

const USED: usize = 20;

/// Has a home forward an increment of each of the first keys, and then serve without those. Returns it and the other home.
fn lag() -> (World, [&'static str; 2]) {
    let mut world = World::new();
    let homes @ [home, _] = world.homes("{t}");
    world.tell_view(home, View { map: Some(world.map.clone().into()), ..View::empty(home.into()) });
    (0..USED).for_each(|key| assert_eq!(world.run_at(home, &format!("INCR {{t}}{key}")), "1"));
    world.tell_map(home);
    (world, homes)
}

#[test]
fn pipelines_tokens_and_transactions_on_many_keys_need_no_link() {
    let (mut world, [home, other]) = lag();
    world.muted.insert(other);
    world.pass(STEP * 60);
    for _ in 0..2 {
        let pipeline = (0..300).map(|key| format!("SET {{t}}new{key} 1; INCR {{t}}new{key}")).join(";");
        assert_eq!(world.run_at(home, &pipeline), ["OK; 2"; 300].join("; "));
    }
    let replies = world.run_at(home, "MESH ONCE a INCR {t}a; MULTI; INCR {t}a; INCR {t}b; EXEC; MGET {t}a {t}b");
    assert_eq!(replies, "1; OK; QUEUED; QUEUED; [2 1]; [2 1]");
    assert_eq!(world.run_at(home, "GET {t}0; INCR {t}a"), "-BEHIND; 3");
}

#[test]
fn a_flood_that_it_serves_itself_is_refused_as_overload_and_nothing_of_it_is_uncertain() {
    let (mut world, [home, _]) = lag();
    world.pass(STEP * 60);
    let clients = (0..16).map(|_| world.connect(home)).collect_vec();
    assert_eq!(world.run_at(home, "SET {t}new 0"), "OK");
    world.hold(home, TaskKind::OwnHome, true);
    clients.iter().for_each(|client| world.send(*client, &["INCR {t}new"; 200].join(";")));
    world.pass(STEP * 4);
    world.hold(home, TaskKind::OwnHome, false);
    world[home].surroundings.turn_clock.lock().0 = STEP / 2;
    let replies = clients.iter().map(|client| world.receive(*client, 200)).join("; ");
    let (errors, sums): (Vec<_>, Vec<_>) = replies.split("; ").partition(|reply| reply.starts_with('-'));
    assert_eq!(errors.into_iter().unique().collect_vec(), ["-OVERLOAD"]);
    assert_eq!(world.run_at(home, "GET {t}new"), sums.len().to_string());
}

#[test]
fn what_it_has_served_itself_is_shown_by_requests_that_go_to_the_other_home() {
    let many = (0..100).map(|key| format!("{{t}}new{key}")).join(" ");
    for (read, reply) in [("MGET {t}0 {t}new0", "[1 1]"), ("KEYS {t}new0", "[{t}new0]"), ("EXISTS {t}0 _", "101")] {
        let (mut world, [home, other]) = lag();
        world.pass(STEP * 60);
        let client = world.connect(home);
        many.split(' ').for_each(|key| assert_eq!(world.run_at(home, &format!("INCR {key}")), "1"));
        world.send(client, &read.replace('_', &many));
        world.pass(STEP * 10);
        assert_eq!(world.take(client), "");
        world.replicate(home, other);
        assert_eq!(world.receive(client, 1), reply);
    }
}

#[test]
fn held_requests_get_a_look_when_the_replica_gains_something_and_not_at_each_poll() {
    let mut world = World::new();
    let homes @ [first, other] = world.homes("{t}");
    let (asker, each_key) = (core_besides(homes), |verb| (0..USED).map(|key| format!("{verb} {{t}}{key}")).join(";"));
    let client = world.connect(asker);
    world.run(client, &each_key("INCR"));
    world.cut(first, &[asker]);
    world.send(client, &each_key("GET"));
    world.pass(STEP * 10);
    let mut home = world.take_requests(other, asker);
    let mut looks_of_polls = |world: &World, count| {
        planted::forget_chores(&[Chore::Look]);
        (0..count).for_each(|_| _ = home.poll(Waker::noop(), world.clock(other)));
        planted::chore_count(Chore::Look) as usize
    };
    looks_of_polls(&world, 1);
    assert_eq!(looks_of_polls(&world, 100), 0);
    world.replicate(first, other);
    world[other].replica.settle().unwrap();
    assert_eq!(looks_of_polls(&world, 100), USED);
}

/// A known bug: see `journal/bugs/check-11-refusals-of-the-last-check.md`.
#[test]
#[should_panic(expected = "the depot refuses its own key")]
fn a_restarted_depot_takes_writes_to_the_keys_that_it_forwarded_as_it_started() {
    let mut world = World::meshed(2);
    let [first, second] = world.homes("{t}k");
    world.hold(first, TaskKind::Send, true);
    assert_eq!(world.run_at(first, "SADD {t}crew ana"), "1");
    world.reboot(second);
    world.pass(STEP * 600);
    assert_eq!(world.run_at(second, "SCARD {t}crew"), "1");
    // Its link is congested from then on.
    world.hold_fetches(first, second, STEP * 10_000);
    world.hold_answers(first, second, STEP * 10_000);
    world.pass(STEP * 3000);
    assert_eq!(world.run_at(second, "SADD {t}other bo"), "1");
    let reply = world.run_at(second, "SADD {t}crew bo");
    assert!(!["-BEHIND", "-UNCERTAIN"].contains(&reply.as_str()), "the depot refuses its own key");
    assert_eq!(reply, "1");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 100, max_shrink_iters: 0, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn its_clients_get_the_replies_of_one_server_whenever_sync_moves(
        pipelines in prop::collection::vec(prop::collection::vec((0..40_u8, 0..2 * USED, 0..2 * USED), 1..12), 25),
        syncs in prop::collection::vec(0..400_u16, 997),
    ) {
        let (mut world, [home, other]) = lag();
        world.pass(STEP * 35);
        let (clients, mut syncs) = ([(); 2].map(|()| world.connect(home)), syncs.into_iter().cycle());
        let mut values = BTreeMap::from_iter((0..USED).map(|key| (key, 1)));
        for (number, pipeline) in pipelines.into_iter().enumerate() {
            let (commands, expected): (Vec<_>, Vec<_>) = pipeline.into_iter().enumerate().map(|(place, (kind, key, second))| {
                let get = |key| values.get(&key).map_or("nil".into(), u64::to_string);
                match kind {
                    0 => (format!("KEYS {{t}}{key}"), format!("[{}]", values.get(&key).map_or(String::new(), |_| format!("{{t}}{key}")))),
                    1..=3 => (format!("MGET {{t}}{key} {{t}}{second}"), format!("[{} {}]", get(key), get(second))),
                    4..=15 => (format!("GET {{t}}{key}"), get(key)),
                    16..=19 => (format!("DEL {{t}}{key}"), values.remove(&key).iter().count().to_string()),
                    _ => {
                        let token = if kind < 24 { format!("MESH ONCE {number}-{place} ") } else { String::new() };
                        (format!("{token}INCR {{t}}{key}"), values.entry(key).and_modify(|sum| *sum += 1).or_insert(1).to_string())
                    }
                }
            }).unzip();
            let (client, mut replies) = (clients[number % 2], Vec::new());
            world.send(client, &commands.join(";"));
            for step in 1.. {
                let sync = syncs.next().unwrap();
                (sync < 40).then(|| world.replicate(home, other));
                (sync == 40 || step % 100 == 0).then(|| world.replicate(other, home));
                world.step();
                replies.extend(world.take(client).split("; ").filter(|it| !it.is_empty()).map(str::to_owned));
                if replies.len() >= expected.len() {
                    break;
                }
            }
            prop_assert_eq!(replies, expected, "{:?}", commands);
        }
    }
}
