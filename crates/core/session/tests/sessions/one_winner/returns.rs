//! What a pop has taken goes to its client or back to its queue, and never to two.

use cellmesh_crdt::Tier;
use cellmesh_map::CellSpec;

use super::*;

pub(super) const LIST: &str = "RPUSH {q} old a b c d; LPOP {q}";
pub(super) const RANKED: &str = "ZADD {q} 0 old 0.1 a 2 b 3 c inf d; ZPOPMIN {q}";
/// What fills a key, what shows it, and its pops.
pub(super) const KINDS: [(&str, &str, &[&str]); 4] = [
    (
        LIST,
        "LRANGE {q} 0 -1",
        &["BLPOP {q}none {q} 0", "BRPOP {q} 0", "BLMPOP 0 1 {q} LEFT COUNT 3", "BLMPOP 0 1 {q} right COUNT 9"],
    ),
    (RANKED, "ZRANGE {q} 0 -1 WITHSCORES", &["BZPOPMIN {q} 0", "BZPOPMAX {q} 0", "BZMPOP 0 2 {q}none {q} MAX COUNT 9"]),
    (LIST, "LRANGE {q} 0 -1", &["LPOP {q}", "RPOP {q} 2", "LMPOP 2 {q}none {q} RIGHT COUNT 3"]),
    (RANKED, "ZRANGE {q} 0 -1 WITHSCORES", &["ZPOPMIN {q}", "ZPOPMAX {q} 3", "ZMPOP 1 {q} MIN COUNT 2"]),
];

/// Gives a world in which these commands have run, and the homes of `{q}`.
pub(super) fn filled(commands: &str) -> (World, [&'static str; 3]) {
    let mut world = World::meshed(3);
    let homes = homes_of(&world, "{q}");
    assert!(!world.run_at(FIELD, commands).contains('-'));
    world.pass(SECOND);
    (world, homes)
}

/// Sends a pop on a connection of its own, and goes on until it has run at that home.
pub(super) fn start_pop(world: &mut World, asker: &str, leader: &str, pop: &str) -> Client {
    let (client, before) = (world.connect(asker), world[leader].replica.published().history.end);
    world.send(client, pop);
    while world[leader].replica.published().history.end == before {
        world.step();
    }
    client
}

/// Has the leader run the field cell's pop, and die before any other home has it. The client hangs up.
pub(super) fn lose_uncopied(world: &mut World, leader: &'static str, pop: &str) {
    world.hold(leader, TaskKind::Send, true);
    let client = start_pop(world, FIELD, leader, pop);
    world.hang_up(client);
    world.crash(leader);
    world.hold(leader, TaskKind::Send, false);
    world.pass(SECOND * 3);
}

pub(super) fn pledge_count(world: &World, cell: &str) -> usize {
    world[cell].replica.notes(b"once1/user/\0pledge/", b"", usize::MAX).unwrap().len()
}

#[test]
fn each_kind_of_pop_is_undone_exactly_if_its_client_hangs_up_before_the_answer() {
    for (fill, show, pops) in KINDS {
        let (mut world, [first, ..]) = filled(fill);
        let before = world.run_at(first, show);
        for pop in pops {
            world.hold_answers(first, FIELD, SECOND / 2);
            let client = start_pop(&mut world, FIELD, first, pop);
            world.hang_up(client);
            assert_ne!(world.run_at(first, show), before);
            world.pass(SECOND * 3);
            assert_eq!(world.run_at(first, show), before, "{pop}");
        }
        assert_eq!(pledge_count(&world, first), 0);
    }
}

#[test]
fn an_element_that_would_go_back_ends_no_final_removal() {
    for (fill, pop, removal, left) in [
        (LIST, "LPOP {q}", "DEL {q}", "0"),
        (RANKED, "ZPOPMIN {q}", "DEL {q}", "0"),
        (RANKED, "ZPOPMIN {q} 2", "ZREM {q} a", "3"),
    ] {
        let (mut world, [first, ..]) = filled(fill);
        world.hold_answers(first, FIELD, SECOND / 2);
        let client = start_pop(&mut world, FIELD, first, pop);
        world.hang_up(client);
        world.run_at(first, &format!("MESH FINAL {removal}"));
        world.pass(SECOND * 3);
        let count = if fill == LIST { "LLEN {q}" } else { "ZCARD {q}" };
        assert_eq!((&*world.run_at(first, count), pledge_count(&world, first)), (left, 0), "{pop}, then {removal}");
    }
}

#[test]
fn a_pipeline_of_pops_whose_answers_come_too_late_loses_nothing() {
    for (fill, show, pops) in &KINDS[2..] {
        let (mut world, [first, ..]) = filled(fill);
        let before = world.run_at(first, show);
        world.hold_answers(first, FIELD, SECOND * 3);
        assert_eq!(world.run_at(FIELD, &[pops[0]; 3].join("; ")), ["-UNCERTAIN"; 3].join("; "));
        world.pass(SECOND * 5);
        assert_eq!(world.run_at(first, show), before, "{}", pops[0]);
    }
}

#[test]
fn a_thawed_home_on_long_links_loses_no_element_to_a_pop_that_it_cannot_confirm() {
    let replies = [0, 400, 800, 1200, 1600, 2400].map(|awake_ms| {
        let (mut world, [first, second, _]) = filled(LIST);
        for (one, other) in CORES.into_iter().cartesian_product(CORES).filter(|(one, other)| one != other) {
            world.delay(one, other, SECOND * 7 / 10);
        }
        world.pass(SECOND * 10);
        world.pause(first, SECOND * 5);
        // It takes the lease.
        world.run_at(second, "SET {q}lock 1 NX");
        while world.is_paused(first) {
            world.step();
        }
        world.pass(Duration::from_millis(awake_ms));
        world.hold(first, TaskKind::Send, true);
        let reply = world.run_at(first, "LPOP {q}");
        world.hold(first, TaskKind::Send, false);
        world.pass(SECOND * 15);
        let left = if reply == "a" { "[b c d]" } else { "[a b c d]" };
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), left, "{reply} after {awake_ms} ms");
        reply
    });
    assert!(replies.iter().any(|it| it == "-UNCERTAIN"), "{replies:?}");
}

#[test]
fn a_pop_whose_leader_dies_with_the_answer_gets_the_next_element_and_the_first_comes_back() {
    let (mut world, [first, second, _]) = filled(LIST);
    world.hold_answers(first, FIELD, SECOND * 10);
    let client = start_pop(&mut world, FIELD, first, "BLPOP {q} 1");
    world.pass(SECOND / 5);
    world.crash(first);
    assert_eq!(world.receive(client, 1), "[{q} b]");
    world.start_meshed(first);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a c d]");
    assert!(!world.is_closed(client));
}

#[test]
fn what_was_given_stays_given_though_the_leader_restarts_before_it_hears_of_that() {
    let (mut world, homes @ [first, ..]) = filled(LIST);
    assert_eq!(homes.map(|home| world.run_at(home, "BLPOP {q} 0")), ["[{q} a]", "[{q} b]", "[{q} c]"]);
    assert!(pledge_count(&world, first) > 0);
    homes.into_iter().for_each(|home| world.reboot(home));
    world.pass(SECOND * 15);
    assert_eq!((world.run_at(first, "LRANGE {q} 0 -1").as_str(), pledge_count(&world, first)), ("[d]", 0));
}

#[test]
fn only_what_the_next_leader_has_not_taken_too_goes_back() {
    let cases = [
        ("LPOP {q}", "[b c d]"),
        ("BRPOP {q} 0", "[a b c]"),
        ("LREM {q} 1 b", "[a c d]"),
        ("EVAL \"return redis.call('lmove', KEYS[1], '{q}busy', 'left', 'left')\" 1 {q}", "[b c d]"),
        ("MULTI; LRANGE {q} 0 -1; LTRIM {q} 1 0; EXEC", "[]"),
    ];
    for (rival, left) in cases {
        let (mut world, [first, second, _]) = filled(LIST);
        lose_uncopied(&mut world, first, "BLMPOP 0 1 {q} LEFT COUNT 3");
        assert!(!world.run_at(second, rival).starts_with('-'));
        world.reboot(second);
        world.start_meshed(first);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), left, "{rival}");
    }
}

#[test]
fn a_member_that_the_next_leader_has_given_does_not_go_back() {
    let (mut world, [first, second, _]) = filled(RANKED);
    lose_uncopied(&mut world, first, "BZMPOP 0 1 {q} MIN COUNT 2");
    assert_eq!(world.run_at(second, "ZPOPMIN {q}"), "[a 0.1]");
    world.start_meshed(first);
    assert_eq!(world.run_at(second, "ZRANGE {q} 0 -1"), "[b c d]");
}

#[test]
fn an_element_that_a_client_has_removed_without_a_decision_does_not_go_back() {
    let cases = [
        (RANKED, "ZREM {q} a", "ZRANGE {q} 0 -1", "[b c d]"),
        (RANKED, "ZADD {q} 9 a; ZREM {q} a", "ZRANGE {q} 0 -1", "[b c d]"),
        (RANKED, "ZREM {q} c; ZREM {q} d; ZREM {q} a; ZREM {q} x", "ZRANGE {q} 0 -1", "[b]"),
        (RANKED, "ZREMRANGEBYSCORE {q} 2 3", "ZRANGE {q} 0 -1", "[a d]"),
        (RANKED, "MULTI; ZREM {q} b; INCR {q}n; EXEC", "ZRANGE {q} 0 -1", "[a c d]"),
        (LIST, "DEL {q}", "LRANGE {q} 0 -1", "[]"),
        (LIST, "MULTI; LRANGE {q} 0 -1; UNLINK {q}; EXEC", "LRANGE {q} 0 -1", "[]"),
        (LIST, "MESH READS LOCAL; LPOP {q}", "LRANGE {q} 0 -1", "[b c d]"),
        (LIST, "RPUSH {q}other x; DEL {q}other", "LRANGE {q} 0 -1", "[a b c d]"),
    ];
    for ((fill, removal, show, left), remover) in cases.into_iter().cartesian_product([1, 2]) {
        let (mut world, homes) = filled(fill);
        lose_uncopied(&mut world, homes[0], if fill == LIST { "LPOP {q} 2" } else { "ZPOPMIN {q} 2" });
        assert!(!world.run_at(homes[remover], removal).contains('-'));
        world.reboot(homes[remover]);
        world.start_meshed(homes[0]);
        assert_eq!(world.run_at(homes[1], show), left, "{removal} at home {remover}");
    }
}

/// A known bug: see `journal/bugs/open-ledger-3-a-removed-job-comes-back.md`.
#[test]
#[should_panic(expected = "the job is back")]
fn nor_does_one_that_it_has_removed_just_as_a_confirmed_pop_took_it() {
    let (mut world, [first, second, _]) = filled(RANKED);
    world.hold_answers(first, FIELD, SECOND / 2);
    let client = start_pop(&mut world, FIELD, first, "ZPOPMIN {q}");
    assert_eq!(world.run_at(second, "ZREM {q} a"), "1");
    world.hang_up(client);
    world.pass(SECOND * 3);
    assert_eq!(world.run_at(second, "ZRANGE {q} 0 -1"), "[b c d]", "the job is back");
}

#[test]
fn an_element_that_the_next_leader_never_had_goes_back_though_that_has_emptied_the_list() {
    let (mut world, [first, second, _]) = filled("RPUSH {q} old a; LPOP {q}");
    world.hold(first, TaskKind::Send, true);
    assert_eq!(world.run_at(first, "LPUSH {q} new"), "2");
    lose_uncopied(&mut world, first, "BLPOP {q} 0");
    assert_eq!(world.run_at(second, "LPOP {q}"), "a");
    world.start_meshed(first);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[new]");
}

#[test]
fn an_element_that_two_leaders_have_taken_in_vain_goes_back_once() {
    for is_third_away in [false, true] {
        let (mut world, [first, second, third]) = filled(LIST);
        if is_third_away {
            // Each of the two then notes its takes.
            world.crash(third);
            world.pass(SECOND * 10);
        }
        lose_uncopied(&mut world, first, "BLPOP {q} 0");
        is_third_away.then(|| world.start_meshed(third));
        world.pass(SECOND * 10);
        lose_uncopied(&mut world, second, "BLPOP {q} 0");
        world.start_meshed_apart(first, &[]);
        world.start_meshed(second);
        assert_eq!(world.run_at(third, "LRANGE {q} 0 -1"), "[a b c d]", "{is_third_away}");
    }
}

#[test]
fn an_element_goes_back_after_its_ship_was_dark_and_restarted_and_its_slot_has_moved() {
    let (mut world, [first, second]) = lose_answer_to_the_dark(2);
    let (slot, to) = (world.slot_of("{q}"), core_besides([first, second]).into());
    world.command(Change::Move { slot, from: first.into(), to });
    world.pass(SECOND * 90);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[b c d]");
    world.reboot(FIELD);
    world.cut(FIELD, &[]);
    world.pass(SECOND * 30);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]");
}

/// The field cell's pop has run, and that cell has gone dark before the answer. Returns the homes.
pub(super) fn lose_answer_to_the_dark(copies: usize) -> (World, [&'static str; 2]) {
    let mut world = World::meshed(copies);
    let [first] = homes_of(&world, "{q}");
    let second = if copies > 1 { homes_of::<2>(&world, "{q}")[1] } else { core_besides([first; 2]) };
    assert_eq!(world.run_at(FIELD, LIST), "5; old");
    world.hold_answers(first, FIELD, SECOND * 10);
    let client = start_pop(&mut world, FIELD, first, "BLPOP {q} 0");
    world.pass(SECOND / 5);
    world.cut(FIELD, &CORES);
    assert_eq!(world.receive(client, 1), "-NOREPLICA");
    (world, [first, second])
}

#[test]
fn an_element_goes_back_though_its_leader_is_drained_and_retired_while_its_ship_is_dark() {
    for (copies, is_retired) in [(2, true), (1, true), (2, false)] {
        let (mut world, [first, second]) = lose_answer_to_the_dark(copies);
        world.command(Change::Drain(first.into()));
        world.pass(SECOND * 90);
        if is_retired {
            world.command(Change::Retire(first.into()));
            world.pass(SECOND * 10);
            world.crash(first);
        }
        world.reboot(second);
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "{copies} copies, {is_retired}");
    }
}

/// A known bug: see `journal/bugs/returns-1-a-pledge-stays-with-its-leader.md`.
#[test]
#[should_panic(expected = "an element is lost")]
fn an_element_goes_back_though_its_leader_loses_its_disk() {
    let (mut world, [first, second]) = lose_answer_to_the_dark(2);
    world.reboot_on(first, MemoryDisk::default());
    world.pass(SECOND * 60);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "an element is lost");
}

#[test]
fn an_element_goes_back_though_its_leader_has_restarted_and_ceased_to_be_a_home() {
    let (mut world, [first, second]) = lose_answer_to_the_dark(2);
    world.reboot(first);
    let (slot, to) = (world.slot_of("{q}"), core_besides([first, second]).into());
    world.command(Change::Move { slot, from: first.into(), to });
    world.pass(SECOND * 90);
    world.cut(FIELD, &[]);
    world.pass(SECOND * 30);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "an element is lost");
}

fn is_home(world: &World, cell: &str) -> bool {
    world.sim.map.range_at(cellmesh_crdt::Position::of(b"{q}")).member(&cell.into()).is_some()
}

/// Starts a core cell that was killed. The field cell stays dark.
fn start_in_the_dark(world: &mut World, cell: &str) {
    world.start_meshed_apart(cell, &[]);
    world.cut(FIELD, &CORES);
    world.pass(SECOND * 15);
}

#[test]
fn an_element_goes_back_though_its_leader_is_replaced_while_it_is_down() {
    let (mut world, [first, second]) = lose_answer_to_the_dark(2);
    world.crash(first);
    let (slot, to) = (world.slot_of("{q}"), core_besides([first, second]).into());
    world.command(Change::Move { slot, from: first.into(), to });
    world.pass(SECOND * 90);
    start_in_the_dark(&mut world, first);
    world.cut(FIELD, &[]);
    world.pass(SECOND * 30);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]");
}

#[test]
fn an_uncopied_pop_of_a_leader_that_is_replaced_while_it_is_down_gives_back_what_the_next_has_not_taken() {
    for (rival, left) in [("LPOP {q}", "[b c d]"), ("RPOP {q}", "[a b c]")] {
        let mut world = World::meshed(2);
        let [first, second] = homes_of(&world, "{q}");
        assert_eq!(world.run_at(FIELD, LIST), "5; old");
        world.pass(SECOND);
        lose_uncopied(&mut world, first, "BLMPOP 0 1 {q} LEFT COUNT 2");
        world.cut(FIELD, &CORES);
        let (slot, to) = (world.slot_of("{q}"), core_besides([first, second]).into());
        world.command(Change::Move { slot, from: first.into(), to });
        world.pass(SECOND * 90);
        assert!(!world.run_at(second, rival).starts_with('-'));
        start_in_the_dark(&mut world, first);
        assert!(!is_home(&world, first), "the move waits for the ship");
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), left);
    }
}

#[test]
fn two_leaders_that_leave_together_with_unsure_pops_do_not_wait_for_each_other() {
    let core = |name: &str| CellSpec { cluster_address: Some((name.into(), 1)), ..CellSpec::new(name, Tier::Core) };
    let mut world = World::meshed_with(3, ["d", "e"].map(core).into());
    let slot = world.slot_of("{q}");
    let homes =
        |world: &World| Vec::from_iter(succession_at(&world.sim.map, Position::of(b"{q}")).into_iter().cloned());
    let strangers = homes(&world).into_iter().filter(|home| !CORES.contains(&home.as_str())).collect_vec();
    for (from, to) in strangers.into_iter().zip(CORES.into_iter().filter(|it| !is_home(&world, it)).collect_vec()) {
        world.command(Change::Move { slot, from, to: to.into() });
        world.pass(SECOND * 30);
    }
    let [first, second, third] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(FIELD, LIST), "5; old");
    world.pass(SECOND);
    lose_uncopied(&mut world, first, "LPOP {q}");
    world.pass(SECOND * 10);
    lose_uncopied(&mut world, second, "RPOP {q}");
    for (from, to) in [(first, "d"), (second, "e")] {
        world.command(Change::Move { slot, from: from.into(), to: to.into() });
        world.pass(SECOND * 30);
    }
    world.start_meshed_apart(first, &[]);
    world.start_meshed(second);
    world.pass(SECOND * 30);
    assert_eq!([first, second].map(|cell| is_home(&world, cell)), [false; 2]);
    assert_eq!(world.run_at(third, "LRANGE {q} 0 -1"), "[a b c d]");
}

#[test]
fn a_drain_ends_only_once_the_pledges_have_an_heir() {
    for delay_ms in [0, 150, 300, 450] {
        let (mut world, [first, second]) = lose_answer_to_the_dark(2);
        let (slot, to) = (world.slot_of("{q}"), core_besides([first, second]).into());
        world.pass(Duration::from_millis(delay_ms));
        world.command(Change::Drain(first.into()));
        world.command(Change::Move { slot, from: first.into(), to });
        while is_home(&world, first) {
            world.step();
        }
        world.crash(first);
        world.command(Change::Retire(first.into()));
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "after {delay_ms} ms");
    }
}

#[test]
fn so_does_a_move_since_its_old_home_may_then_be_retired_at_once() {
    for copies in [1, 2] {
        let (mut world, [first, second]) = lose_answer_to_the_dark(copies);
        let slot = world.slot_of("{q}");
        let to = if copies == 1 { second } else { core_besides([first, second]) };
        world.command(Change::Move { slot, from: first.into(), to: to.into() });
        while is_home(&world, first) {
            world.step();
        }
        assert_eq!(pledge_count(&world, first), 0, "{copies} copies");
        world.crash(first);
        world.reboot(FIELD);
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "{copies} copies");
    }
}

#[test]
fn a_ship_calls_the_home_that_its_key_has_got_while_it_was_dark() {
    for restarts in [false, true] {
        let (mut world, [first, second]) = lose_answer_to_the_dark(1);
        world.command(Change::Drain(first.into()));
        world.pass(SECOND * 90);
        world.crash(first);
        world.command(Change::Retire(first.into()));
        let [heir] = homes_of(&world, "{q}");
        let last = core_besides([first, heir]);
        world.command(Change::Move { slot: world.slot_of("{q}"), from: heir.into(), to: last.into() });
        world.pass(SECOND * 90);
        assert!(pledge_count(&world, heir) == 0 && pledge_count(&world, last) > 0);
        restarts.then(|| world.reboot(FIELD));
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]", "restarts: {restarts}");
    }
}

#[test]
fn an_element_goes_back_once_though_its_drained_leader_crashes_and_its_heir_is_replaced_too() {
    for is_back in [true, false] {
        let (mut world, [first, _]) = lose_answer_to_the_dark(1);
        world.command(Change::Drain(first.into()));
        let find_heir = |world: &World| CORES.into_iter().find(|cell| *cell != first && pledge_count(world, cell) > 0);
        while find_heir(&world).is_none() {
            world.step();
        }
        world.pause(first, SECOND);
        world.pass(SECOND / 10);
        assert!(pledge_count(&world, first) > 0);
        world.crash(first);
        let heir = find_heir(&world).unwrap();
        let (slot, other) = (world.slot_of("{q}"), core_besides([first, heir]));
        world.command(Change::Move { slot, from: heir.into(), to: other.into() });
        world.pass(SECOND * 90);
        match is_back {
            true => start_in_the_dark(&mut world, first),
            false => world.command(Change::Retire(first.into())),
        }
        world.cut(FIELD, &[]);
        world.pass(SECOND * 60);
        assert_eq!(world.run_at(other, "LRANGE {q} 0 -1"), "[a b c d]");
    }
}

#[test]
fn an_element_whose_answer_has_never_left_goes_back_while_its_ship_is_dark() {
    let (mut world, [first, second, _]) = filled(LIST);
    start_pop(&mut world, FIELD, first, "BLPOP {q} 0");
    world.cut(FIELD, &CORES);
    world.pass(SECOND * 15);
    assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), "[a b c d]");
}

#[test]
fn a_pop_whose_own_disk_holds_back_its_reply_loses_nothing() {
    for pop in ["BLPOP {q} 0", "LPOP {q}"] {
        let (mut world, [first, second, _]) = filled(LIST);
        assert_eq!(world.run_at(second, "BLPOP {q} 0"), "[{q} a]");
        world.stick_disk(second, true);
        let client = start_pop(&mut world, second, first, pop);
        world.pass(SECOND * 4);
        world.stick_disk(second, false);
        let given = world.receive(client, 1);
        world.pass(SECOND * 3);
        let both = given + &world.run_at(first, "LRANGE {q} 0 -1");
        assert_eq!(["b", "c", "d"].map(|element| both.matches(element).count()), [1; 3], "{both}");
    }
}

/// Fills `{own}q`, which the field cell holds. Returns its leader, and another home.
pub(super) fn filled_at_the_ship(fill: &str) -> (World, [&'static str; 2]) {
    let mut world = World::meshed(3);
    let [leader, asker, _] = homes_of(&world, "{own}q");
    assert!(!world.run_at(FIELD, &fill.replace("{q}", "{own}q")).contains('-'));
    world.pass(SECOND);
    (world, [leader, asker])
}

/// The pop has run, and its answer will come to no client.
pub(super) fn pop_in_vain(world: &mut World, [leader, asker]: [&str; 2], pop: &str) {
    world.hold_answers(leader, asker, SECOND / 2);
    let client = start_pop(world, asker, leader, pop);
    world.hang_up(client);
}

#[test]
fn an_element_that_a_ship_has_popped_by_itself_does_not_go_back() {
    let (mut world, homes @ [leader, _]) = filled_at_the_ship("RPUSH {q} a b");
    pop_in_vain(&mut world, homes, "LPOP {own}q");
    assert_eq!(world.run_at(FIELD, "LPOP {own}q"), "a");
    world.pass(SECOND * 3);
    assert_eq!(world.run_at(leader, "LLEN {own}q"), "1", "a finished job has come back");
}

/// Until it serves, a ship sends its pops off as decisions. It then runs them itself.
fn pop_at_a_starting_ship(world: &mut World, pop: &str) -> String {
    world.cut(FIELD, &CORES);
    world.reboot(FIELD);
    world.step();
    let worker = world.connect(FIELD);
    world.send(worker, pop);
    world.receive(worker, 1)
}

#[test]
fn a_pop_that_waits_for_a_dark_ship_to_serve_gets_its_element() {
    let cases =
        [(LIST, "LPOP {own}q", "a"), (LIST, "BLPOP {own}q 0", "[{own}q a]"), (RANKED, "ZPOPMIN {own}q", "[a 0.1]")];
    for (fill, pop, given) in cases {
        let (mut world, [leader, _]) = filled_at_the_ship(fill);
        assert_eq!(pop_at_a_starting_ship(&mut world, pop), given);
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        let count = if fill == LIST { "LLEN {own}q" } else { "ZCARD {own}q" };
        assert_eq!([leader, FIELD].map(|cell| world.run_at(cell, count)), ["3"; 2], "{pop}");
    }
}

#[test]
fn an_element_that_a_starting_ship_has_popped_does_not_go_back() {
    let (mut world, homes @ [leader, _]) = filled_at_the_ship(LIST);
    assert_eq!(pop_at_a_starting_ship(&mut world, "LPOP {own}q"), "a");
    pop_in_vain(&mut world, homes, "LPOP {own}q");
    world.pass(SECOND * 3);
    world.cut(FIELD, &[]);
    world.pass(SECOND * 30);
    assert_eq!(world.run_at(leader, "LLEN {own}q"), "3", "a finished job has come back");
}

#[test]
fn an_element_that_a_starting_ship_has_popped_in_vain_goes_back_and_stays() {
    for (fill, pop, count) in [(LIST, "LPOP {own}q\n", "LLEN {own}q"), (RANKED, "ZPOPMIN {own}q\n", "ZCARD {own}q")] {
        let (mut world, homes @ [leader, _]) = filled_at_the_ship(fill);
        world.cut(FIELD, &CORES);
        world.reboot(FIELD);
        world.step();
        drop(super::unsent::await_reply(&mut world, FIELD, false, pop));
        world.pass(SECOND * 3);
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        // It passes through the ship's merges once more.
        pop_in_vain(&mut world, homes, &pop.replace('\n', ""));
        world.pass(SECOND * 3);
        assert_eq!([leader, FIELD].map(|cell| world.run_at(cell, count)), ["4"; 2], "{pop}");
    }
}

#[test]
fn only_what_a_dark_ship_has_not_given_stays_back_however_often_it_was_returned() {
    let of_lists = ("LPOP {own}q 2", "LRANGE {own}q 0 -1");
    let of_members = ("ZPOPMIN {own}q 2", "ZRANGE {own}q 0 -1");
    let cases = [
        (LIST, of_lists, "LPOP {own}q", "[b c d]"),
        (LIST, of_lists, "BLPOP {own}none {own}q 0", "[b c d]"),
        (LIST, of_lists, "RPOP {own}q", "[a b c]"),
        (LIST, of_lists, "LMOVE {own}q {own}q LEFT RIGHT", "[b c d a]"),
        (LIST, of_lists, "MULTI; LPOP {own}q; RPUSH {own}q a; EXEC", "[b c d a]"),
        (LIST, of_lists, "EVAL \"return redis.call('lpop', KEYS[1], 3)\" 1 {own}q", "[d]"),
        (RANKED, of_members, "ZPOPMIN {own}q", "[b c d]"),
        (RANKED, of_members, "BZMPOP 0 2 {own}none {own}q MIN COUNT 3", "[d]"),
        (RANKED, of_members, "ZPOPMIN {own}q; ZADD {own}q 0.1 a", "[a b c d]"),
        ("ZINCRBY {q} 1 a; ZINCRBY {q} 2 b; ZADD {q} 3 c 4 d", of_members, "ZPOPMIN {own}q", "[b c d]"),
    ];
    for (fill, (pop, show), own_pop, left) in cases {
        let (mut world, homes @ [leader, _]) = filled_at_the_ship(fill);
        world.cut(FIELD, &CORES);
        assert!(!world.run_at(FIELD, own_pop).contains('-'));
        for _ in 0..2 {
            pop_in_vain(&mut world, homes, pop);
            world.pass(SECOND * 3);
            assert_eq!(world.run_at(leader, show), "[a b c d]", "nothing waits for the ship");
        }
        world.reboot(FIELD);
        world.cut(FIELD, &[]);
        world.pass(SECOND * 30);
        assert_eq!([leader, FIELD].map(|cell| world.run_at(cell, show)), [left; 2], "{own_pop}");
    }
}

#[test]
fn a_worker_that_waits_at_a_ship_gets_a_returned_element_only_if_the_ship_has_not_given_it() {
    for (own_pop, given) in [("LPOP {own}q", "[{own}q next]"), ("LLEN {own}q", "[{own}q a]")] {
        let (mut world, homes @ [leader, _]) = filled_at_the_ship("RPUSH {q} a");
        pop_in_vain(&mut world, homes, "LPOP {own}q");
        world.run_at(FIELD, own_pop);
        while world.run_at(FIELD, "LLEN {own}q") != "0" {
            world.step();
        }
        let worker = world.connect(FIELD);
        world.send(worker, "BLPOP {own}q 0");
        world.pass(SECOND * 3);
        world.run_at(leader, "RPUSH {own}q next");
        assert_eq!(world.receive(worker, 1), given);
    }
}

#[test]
fn a_member_that_is_added_again_after_a_ship_has_given_it_goes_back() {
    let (mut world, homes @ [leader, _]) = filled_at_the_ship("ZADD {q} 1 a");
    assert_eq!(world.run_at(FIELD, "ZPOPMIN {own}q; ZADD {own}q 1 a"), "[a 1]; 1");
    world.pass(SECOND);
    pop_in_vain(&mut world, homes, "ZPOPMIN {own}q");
    world.pass(SECOND * 3);
    assert_eq!([leader, FIELD].map(|cell| world.run_at(cell, "ZINCRBY {own}q 0 a; ZCARD {own}q")), ["1; 1"; 2]);
}
