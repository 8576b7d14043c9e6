//! A confirmed subscriber hears all or is closed, and a clean restart of another cell loses and closes nothing.

use std::time::Duration;

use cellmesh_resp::write_request;
use cellmesh_session::Config;
use cellmesh_sim::TaskKind;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::world::{CORES, Client, FIELD, World, core_besides};

const SECOND: Duration = Duration::from_secs(1);
/// The field cell's, until that link ends.
const UPLINK: &str = "a";

fn listen(world: &mut World, cell: &str, command: &str) -> Client {
    let listener = world.connect(cell);
    world.run(listener, command);
    listener
}

/// Publishes numbered messages of this size, and returns them as a subscriber gets them.
fn publish(world: &mut World, (cell, channel): (&str, &str), count: usize, bytes: usize) -> String {
    let (publisher, mut requests) = (world.connect(cell), Vec::new());
    let texts = (0..count).map(|number| format!("{number}{}", "x".repeat(bytes))).collect_vec();
    texts.iter().for_each(|text| write_request(&["PUBLISH", channel, text].map(str::as_bytes), &mut requests));
    world.send_bytes(publisher, &requests);
    assert!(!world.receive(publisher, count).contains('-'));
    texts.iter().map(|text| format!("[message {channel} {text}]")).join("; ")
}

#[track_caller]
fn assert_hears(world: &mut World, listener: Client, messages: &str) {
    world.pass(SECOND * 2);
    assert_eq!(world.take(listener).replace('x', ""), messages.replace('x', ""));
}

#[test]
fn a_channel_that_has_fallen_behind_is_heard_again_by_its_next_subscriber() {
    let mut world = World::new();
    // Its connection gets no further turn, as if it were slow to close.
    let mut first = world.connection(FIELD);
    first.poll(b"SUBSCRIBE news\n", std::task::Waker::noop(), world.clock(FIELD));
    world.pass(SECOND);
    world.hold(FIELD, TaskKind::Notify, true);
    publish(&mut world, ("c", "news"), 300, 10_000);
    world.pass(SECOND);
    world.hold(FIELD, TaskKind::Notify, false);
    world.pass(SECOND);
    let next = listen(&mut world, FIELD, "SUBSCRIBE news");
    let messages = publish(&mut world, ("c", "news"), 3, 0);
    assert_hears(&mut world, next, &messages);
}

#[test]
fn a_subscriber_whose_password_the_core_refuses_is_closed() {
    let mut world = World::with(Config::default(), &[("app", "new", "~* &* +@all")]);
    world.start(FIELD, world[FIELD].disk.copy(), vec![("app", "old", "~* &* +@all")]);
    let listener = listen(&mut world, FIELD, "AUTH app old; SUBSCRIBE news");
    world.pass(SECOND);
    assert!(world.is_closed(listener));
}

#[test]
fn one_large_message_closes_no_subscriber() {
    let mut world = World::new();
    let listeners = ["SUBSCRIBE news", "PSUBSCRIBE n*", "PSUBSCRIBE ne*"].map(|it| listen(&mut world, FIELD, it));
    publish(&mut world, ("c", "news"), 1, 2 << 20);
    world.pass(SECOND);
    assert!(listeners.into_iter().all(|listener| world.take(listener).len() > 2 << 20));
}

#[test]
fn a_cell_that_has_just_started_loses_no_message_before_its_links_are_up() {
    for cell in ["b", FIELD] {
        let mut world = World::new();
        let far = listen(&mut world, "c", "SUBSCRIBE out");
        world.restart(cell);
        world.isolate(cell);
        publish(&mut world, ("c", "in"), 1, 0);
        world.pass(SECOND);
        let near = listen(&mut world, cell, "SUBSCRIBE in");
        let [outgoing, incoming] = [(cell, "out"), ("c", "in")].map(|from| publish(&mut world, from, 30, 10_000));
        world.rejoin(cell);
        assert_hears(&mut world, far, &outgoing);
        assert_hears(&mut world, near, &incoming);
    }
}

#[test]
fn messages_that_queue_for_a_slow_link_outlast_the_uplink() {
    for (from, to, slow) in [(FIELD, "c", UPLINK), ("c", FIELD, FIELD)] {
        let mut world = World::new();
        let listener = listen(&mut world, to, "SUBSCRIBE news");
        world.hold(slow, TaskKind::Notify, true);
        let messages = publish(&mut world, (from, "news"), 80, 10_000);
        world.pass(SECOND * 15);
        world.crash(UPLINK);
        world.hold(slow, TaskKind::Notify, false);
        assert_hears(&mut world, listener, &messages);
    }
}

/// The ship turns to another depot while its messages are on a slow link to a third. Returns a subscriber there, and what was published.
fn overtake_messages(world: &mut World) -> (Client, String) {
    let listener = listen(world, "c", "SUBSCRIBE news");
    world.hold_messages(UPLINK, "c", SECOND * 5);
    let messages = publish(world, (FIELD, "news"), 80, 10_000);
    world.pass(SECOND);
    let messages = messages + "; " + &publish(world, (FIELD, "news"), 1, 0);
    world.cut(FIELD, &[UPLINK]);
    (listener, messages)
}

#[test]
fn messages_that_a_new_uplink_has_overtaken_are_heard_once_and_keep_their_order() {
    let mut world = World::new();
    let (listener, messages) = overtake_messages(&mut world);
    world.pass(SECOND * 60);
    assert_hears(&mut world, listener, &messages);
}

#[test]
fn a_subscriber_is_closed_before_it_gets_messages_whose_predecessors_went_with_the_old_uplink() {
    let mut world = World::new();
    let (listener, _) = overtake_messages(&mut world);
    world.pass(SECOND);
    world.crash(UPLINK);
    world.pass(SECOND * 15);
    assert_eq!(world.take(listener), "-ERR");
    let next = listen(&mut world, "c", "SUBSCRIBE news");
    let messages = publish(&mut world, (FIELD, "news"), 3, 0);
    assert_hears(&mut world, next, &messages);
}

#[test]
fn what_a_ship_has_published_in_the_dark_holds_up_and_closes_nobody() {
    for pause in [SECOND * 5, SECOND * 30] {
        let mut world = World::new();
        let listeners = CORES.map(|cell| listen(&mut world, cell, "SUBSCRIBE news"));
        let mut messages = publish(&mut world, (FIELD, "news"), 1, 0);
        for _ in 0..2 {
            world.pass(SECOND);
            world.isolate(FIELD);
            publish(&mut world, (FIELD, "other"), 3, 0);
            world.pass(SECOND * 20);
            publish(&mut world, (FIELD, "other"), 3, 0);
            world.pass(pause);
            world.rejoin(FIELD);
            messages = messages + "; " + &publish(&mut world, (FIELD, "news"), 2, 0);
        }
        world.cut(FIELD, &[UPLINK]);
        listeners.into_iter().for_each(|listener| assert_hears(&mut world, listener, &messages));
        world.pass(SECOND * 15);
        assert!(!listeners.iter().any(|listener| world.is_closed(*listener)));
    }
}

#[test]
fn a_ships_message_that_the_core_refuses_holds_up_and_closes_nobody() {
    let mut world = World::with(Config::default(), &[("app", "one", "~* &* +@all"), ("gone", "new", "~* &* +@all")]);
    let users = vec![("app", "one", "~* &* +@all"), ("gone", "old", "~* &* +@all")];
    world.start(FIELD, world[FIELD].disk.copy(), users);
    let listener = listen(&mut world, "c", "AUTH app one; SUBSCRIBE news");
    for (number, login) in ["app one", "gone old", "app one"].iter().enumerate() {
        world.run_at(FIELD, &format!("AUTH {login}; PUBLISH news {number}"));
    }
    assert_hears(&mut world, listener, "[message news 0]; [message news 2]");
    world.pass(SECOND * 15);
    assert!(!world.is_closed(listener));
}

#[test]
fn a_depot_that_crashes_closes_subscribers_only_if_it_may_have_had_messages_left() {
    for is_cut in [false, true] {
        let mut world = World::new();
        let listeners = ["c", FIELD].map(|cell| listen(&mut world, cell, "SUBSCRIBE news"));
        publish(&mut world, ("b", "news"), 1, 0);
        world.pass(SECOND * 2);
        if is_cut {
            world.isolate("b");
            publish(&mut world, ("b", "news"), 1, 0);
            world.pass(SECOND / 2);
        }
        world.restart("b");
        world.pass(SECOND * 15);
        assert_eq!(listeners.map(|listener| world.is_closed(listener)), [is_cut; 2]);
        let next = listen(&mut world, "c", "SUBSCRIBE news");
        world.restart("b");
        world.pass(SECOND * 15);
        assert!(!world.is_closed(next));
    }
}

#[test]
fn a_subscriber_learns_of_a_message_that_a_dead_depot_has_given_only_to_another() {
    let mut world = World::new();
    let [reached, missed] = ["a", "c"].map(|cell| listen(&mut world, cell, "SUBSCRIBE news"));
    world.hold_messages("b", "c", SECOND * 5);
    let message = publish(&mut world, ("b", "news"), 1, 0);
    world.pass(SECOND);
    world.crash("b");
    world.pass(SECOND * 15);
    assert_eq!([reached, missed].map(|listener| world.take(listener)), [&message, "-ERR"]);
}

#[test]
fn a_ships_subscriber_is_closed_if_a_short_gap_had_more_messages_than_are_kept() {
    for (count, is_closed) in [(4, false), (12, true)] {
        let mut world = World::new();
        let listener = listen(&mut world, FIELD, "SUBSCRIBE news");
        world.isolate(FIELD);
        let message = publish(&mut world, ("b", "news"), 1, 0);
        publish(&mut world, ("b", "other"), count, 500_000);
        world.pass(SECOND);
        world.rejoin(FIELD);
        assert_hears(&mut world, listener, if is_closed { "-ERR" } else { &message });
    }
}

#[test]
fn a_subscriber_is_closed_if_the_next_uplink_no_longer_has_what_was_queued() {
    let mut world = World::new();
    let listener = listen(&mut world, FIELD, "SUBSCRIBE news");
    world.hold(FIELD, TaskKind::Notify, true);
    publish(&mut world, ("c", "news"), 80, 10_000);
    publish(&mut world, ("c", "other"), 50, 100_000);
    world.pass(SECOND);
    world.crash(UPLINK);
    world.hold(FIELD, TaskKind::Notify, false);
    world.pass(SECOND);
    assert!(world.is_closed(listener));
}

#[test]
fn a_clean_stop_of_a_home_closes_no_subscriber_of_its_keys() {
    for stopping in CORES {
        let mut world = World::new();
        let homes = world.homes("k");
        let Ok(staying) = homes.into_iter().filter(|home| *home != stopping).exactly_one() else { continue };
        let listeners = [core_besides(homes), FIELD].map(|cell| listen(&mut world, cell, "SUBSCRIBE __keyspace@0__:k"));
        world[stopping].service.begin_stop();
        while !world[stopping].service.have_peers_parted() {
            world.step();
        }
        world.crash(stopping);
        world.run_at(staying, "SET k 1");
        listeners.into_iter().for_each(|it| assert_hears(&mut world, it, "[message __keyspace@0__:k set]"));
    }
}

#[test]
fn messages_that_queue_for_a_slow_link_outlast_their_own_cells_restart() {
    for (from, slow, count) in [(FIELD, UPLINK, 80), (FIELD, UPLINK, 180), ("b", "c", 80)] {
        let mut world = World::new();
        let listeners = ["a", "c"].map(|cell| listen(&mut world, cell, "SUBSCRIBE news"));
        world.hold(slow, TaskKind::Notify, true);
        let messages = publish(&mut world, (from, "news"), count, 10_000);
        world[from].service.begin_stop();
        world.pass(SECOND * 6);
        world[from].service.handle_link_stall(&slow.into(), true, world.clock(from));
        world[from].service.notifier().save_unsent().unwrap();
        world[from].replica.settle().unwrap();
        world.restart(from);
        world.hold(slow, TaskKind::Notify, false);
        let messages = messages + "; " + &publish(&mut world, (from, "news"), 1, 0);
        listeners.into_iter().for_each(|listener| assert_hears(&mut world, listener, &messages));
    }
}

#[test]
fn a_subscriber_learns_of_queued_messages_whose_cell_stays_down_for_long() {
    let mut world = World::new();
    let bystander = listen(&mut world, "c", "SUBSCRIBE other");
    let listener = listen(&mut world, "c", "SUBSCRIBE news");
    world.hold(UPLINK, TaskKind::Notify, true);
    let messages = publish(&mut world, (FIELD, "news"), 80, 10_000);
    world[FIELD].service.begin_stop();
    world.pass(SECOND * 6);
    world[FIELD].service.notifier().save_unsent().unwrap();
    world[FIELD].replica.settle().unwrap();
    world.sleep(SECOND * 600);
    world.restart(FIELD);
    world.hold(UPLINK, TaskKind::Notify, false);
    world.pass(SECOND * 2);
    assert!(world.take(listener) == messages || world.is_closed(listener), "the stop has lost messages");
    assert!(!world.is_closed(bystander));
}

#[test]
fn a_subscriber_learns_of_a_ships_queued_messages_though_their_user_signs_in_late_and_another_never() {
    let mut world = World::with(Config::default(), &[("app", "one", "~* &* +@all"), ("gone", "two", "~* &* +@all")]);
    let listener = listen(&mut world, "c", "AUTH app one; SUBSCRIBE news");
    world.hold(UPLINK, TaskKind::Notify, true);
    for login in ["gone two", "app one"] {
        world.run_at(FIELD, &format!("AUTH {login}; PUBLISH news {}", "x".repeat(40_000)));
    }
    world[FIELD].service.begin_stop();
    world.pass(SECOND * 6);
    world[FIELD].service.notifier().save_unsent().unwrap();
    world[FIELD].replica.settle().unwrap();
    world.restart(FIELD);
    world.hold(UPLINK, TaskKind::Notify, false);
    world.pass(SECOND);
    world.sleep(SECOND * 400);
    world.pass(SECOND);
    assert!(!world.is_closed(listener));
    world.run_at(FIELD, "AUTH app one; PUBLISH other 1");
    world.pass(SECOND);
    assert!(world.is_closed(listener));
}

/// Has a cell take its link to a peer for silent, and that peer take no message. Or ends both.
fn silence(world: &mut World, (cell, peer): (&str, &str), is_silent: bool) {
    world.hold(peer, TaskKind::Notify, is_silent);
    world[cell].service.handle_link_stall(&peer.into(), is_silent, world.clock(cell));
}

#[test]
fn a_silent_depot_closes_its_subscribers_if_messages_found_no_room() {
    for (from, relay) in [("b", "b"), (FIELD, UPLINK)] {
        let mut world = World::new();
        let listener = listen(&mut world, "c", "SUBSCRIBE news");
        let bystanders = ["a", "b", FIELD].map(|cell| listen(&mut world, cell, "SUBSCRIBE other"));
        let earlier = publish(&mut world, (from, "other"), 1, 0);
        world.pass(SECOND);
        silence(&mut world, (relay, "c"), true);
        publish(&mut world, (from, "news"), 24, 500_000);
        world.pass(SECOND);
        silence(&mut world, (relay, "c"), false);
        world.pass(SECOND);
        assert!(world.is_closed(listener), "from {from}");
        let next = listen(&mut world, "c", "SUBSCRIBE news");
        let [news, other] = ["news", "other"].map(|channel| publish(&mut world, (from, channel), 1, 0));
        assert_hears(&mut world, next, &news);
        bystanders.into_iter().for_each(|it| assert_hears(&mut world, it, &format!("{earlier}; {other}")));
    }
}

#[test]
fn a_depots_new_link_closes_the_subscribers_from_before_messages_that_are_not_sent_again() {
    for (count, bytes, gap) in [(12, 500_000, SECOND), (1, 0, SECOND * 20)] {
        let mut world = World::new();
        let listeners = ["a", FIELD].map(|cell| listen(&mut world, cell, "PSUBSCRIBE n*"));
        let bystanders = [("b", "other"), ("a", "__keyspace@0__:k")]
            .map(|(at, it)| listen(&mut world, at, &format!("SUBSCRIBE {it}")));
        let earlier = publish(&mut world, ("b", "other"), 1, 0);
        world.pass(SECOND);
        world.isolate("b");
        publish(&mut world, ("b", "news"), count, bytes);
        world.pass(gap);
        let late = listen(&mut world, "c", "SUBSCRIBE news");
        world.rejoin("b");
        world.pass(SECOND);
        assert!(listeners.into_iter().all(|listener| world.is_closed(listener)) && !world.is_closed(late));
        let messages = earlier + "; " + &publish(&mut world, ("b", "other"), 1, 0);
        assert_hears(&mut world, bystanders[0], &messages);
        world.pass(SECOND * 15);
        assert!(!world.is_closed(bystanders[1]) && !world.is_closed(late));
    }
}

#[test]
fn a_depot_that_was_cut_off_learns_of_missed_messages_whose_cell_is_dark_or_has_restarted() {
    for (from, gap) in [FIELD, "b"].into_iter().cartesian_product([SECOND, SECOND * 20]) {
        let mut world = World::new();
        let [listener, bystander] = ["c", "a"].map(|cell| listen(&mut world, cell, "SUBSCRIBE news"));
        publish(&mut world, (from, "other"), 1, 0);
        world.pass(SECOND);
        world.isolate("c");
        publish(&mut world, (from, "news"), 3, 0);
        world.pass(gap);
        world.crash(from);
        world.rejoin("c");
        world.pass(if gap == SECOND { SECOND * 10 } else { SECOND * 3 });
        assert!(world.is_closed(listener), "from {from} after {gap:?}");
        world.pass(SECOND * 15);
        assert!(!world.is_closed(bystander), "from {from} after {gap:?}");
    }
}

#[test]
fn an_uplink_that_has_restarted_closes_no_subscriber_for_what_its_ship_had_heard() {
    for (from, other_count) in ["a", "b"].into_iter().cartesian_product([1, 5000]) {
        let mut world = World::new();
        let listener = listen(&mut world, FIELD, "SUBSCRIBE news");
        let earlier = publish(&mut world, (from, "news"), 1, 0);
        world.run_at(from, &(0..other_count).map(|number| format!("PUBLISH other{number} 1")).join(";"));
        world.pass(SECOND * 20);
        world.isolate(FIELD);
        world.start_unlinked(UPLINK);
        for peer in [FIELD, "b", "c"] {
            world.link(UPLINK, peer);
            world.pass(SECOND);
        }
        let later = publish(&mut world, (from, "news"), 1, 0);
        assert!(!world.is_closed(listener), "from {from} beside {other_count} channels");
        assert_hears(&mut world, listener, &format!("{earlier}; {later}"));
    }
}

#[test]
fn a_subscriber_is_closed_for_a_lost_message_among_those_of_very_many_channels() {
    let mut world = World::new();
    let listener = listen(&mut world, "a", "SUBSCRIBE news0");
    world.isolate("b");
    world.run_at("b", &(0..5000).map(|number| format!("PUBLISH news{number} 1")).join(";"));
    world.pass(SECOND * 20);
    world.rejoin("b");
    world.pass(SECOND);
    assert!(world.is_closed(listener));
}

#[test]
fn a_ship_whose_uplink_is_silent_for_a_moment_loses_no_message() {
    let mut world = World::new();
    let listener = listen(&mut world, "c", "SUBSCRIBE news");
    silence(&mut world, (FIELD, UPLINK), true);
    let messages = publish(&mut world, (FIELD, "news"), 150, 10_000);
    world.pass(SECOND);
    silence(&mut world, (FIELD, UPLINK), false);
    assert_hears(&mut world, listener, &messages);
}

/// Cuts off a subscriber's depot while a message is published. Says whether the subscriber has it or is closed in the end.
fn learns_of_a_missed_message(meanwhile: impl FnOnce(&mut World)) -> bool {
    let mut world = World::new();
    let listener = listen(&mut world, "c", "SUBSCRIBE news");
    world.isolate("c");
    let message = publish(&mut world, ("b", "news"), 1, 0);
    world.pass(SECOND * 20);
    meanwhile(&mut world);
    world.rejoin("c");
    world.pass(SECOND * 20);
    world.take(listener) == message || world.is_closed(listener)
}

#[test]
fn a_depot_that_was_cut_off_for_over_five_minutes_learns_of_missed_messages() {
    assert!(learns_of_a_missed_message(|world| world.sleep(SECOND * 240)));
    assert!(learns_of_a_missed_message(|world| world.sleep(SECOND * 360)), "the message is lost untold");
}

#[test]
fn a_depot_that_was_cut_off_learns_of_missed_messages_though_all_others_have_restarted() {
    let restart = |world: &mut World, cells: &[&'static str]| {
        cells.iter().for_each(|cell| world.start_unlinked(cell));
        [("a", "b"), (FIELD, "a"), (FIELD, "b")].into_iter().for_each(|(cell, peer)| world.link(cell, peer));
        world.pass(SECOND);
    };
    assert!(learns_of_a_missed_message(|world| restart(world, &["b"])));
    assert!(learns_of_a_missed_message(|world| restart(world, &["a", "b"])), "the message is lost untold");
}

/// Every cell publishes and listens, while the ship changes its depot and links are slow. With faults, depots are also cut off and killed.
fn publish_at_random(seed: u64, has_faults: bool) {
    let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
    let cells = ["a", "b", "c", FIELD];
    let mut listeners = cells.map(|cell| Some(listen(&mut world, cell, "SUBSCRIBE news")));
    let (mut counts, mut cut_off) = ([0; 4], None);
    for _ in 0..40 {
        let [first, second] = [(); 2].map(|()| random.random_range(0..CORES.len()));
        match random.random_range(0..20) {
            0..10 => {
                let (from, padding) =
                    (random.random_range(0..6).min(3), "x".repeat(random.random_range(0..2) * 30_000));
                let numbers = counts[from]..counts[from] + random.random_range(1..8);
                counts[from] = numbers.end;
                world.run_at(cells[from], &numbers.map(|it| format!("PUBLISH news {from}:{it}{padding}")).join(";"));
            }
            10..13 if cut_off.is_none() => {
                world.isolate(FIELD);
                world.link(FIELD, CORES[first]);
            }
            13 | 14 if first != second && cut_off.is_none() => {
                world.hold_messages(CORES[first], CORES[second], SECOND * 2)
            }
            15 if has_faults => match cut_off.take() {
                Some(cell) => world.rejoin(cell),
                None => {
                    world.rejoin(FIELD);
                    world.isolate(cut_off.insert(CORES[first]));
                }
            },
            16 if has_faults && cut_off.is_none() => {
                world.pass(SECOND / 10);
                listeners[first] = None;
                world.rejoin(FIELD);
                world.restart(CORES[first]);
            }
            17 => world.pass(SECOND * 12),
            _ => world.pass(SECOND / 5),
        }
    }
    cut_off.inspect(|cell| world.rejoin(cell));
    world.pass(SECOND * 25);
    for (listener, cell) in listeners.into_iter().zip(cells).filter_map(|(it, cell)| Some((it?, cell))) {
        let mut heard = [0; 4];
        for message in world.take(listener).replace('x', "").split_terminator("; ").filter(|it| *it != "-ERR") {
            let numbers = message["[message news ".len()..message.len() - 1].split(':').map(|it| it.parse().unwrap());
            let (from, number): (usize, usize) = numbers.collect_tuple().unwrap();
            assert_eq!(number, heard[from], "seed {seed}, from {} at {cell}", cells[from]);
            heard[from] += 1;
        }
        let is_closed = world.is_closed(listener);
        assert!(if is_closed { has_faults } else { heard == counts }, "seed {seed} at {cell}: {heard:?} of {counts:?}");
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("PROPTEST_CASES").map_or(25, |count| count.parse().unwrap())
}

#[test]
fn with_no_fault_every_subscriber_gets_every_message_once_and_in_order() {
    seeds().for_each(|seed| publish_at_random(seed, false));
}

#[test]
fn through_faults_a_subscriber_gets_every_message_once_and_in_order_or_is_closed() {
    seeds().chain([144, 312, 356]).for_each(|seed| publish_at_random(seed, true));
}
