//! A leader's death leaves a move within one tag whole or absent at the other homes.

use super::*;

fn noise(bytes: usize, seed: usize) -> String {
    (0..bytes / 16).map(|it| format!("{:016x}", Position::of(format!("{seed}:{it}").as_bytes()).0)).collect()
}

fn push(world: &mut World, client: Client, key: &str, elements: &[String]) {
    for element in elements {
        let mut request = Vec::new();
        cellmesh_resp::write_request(&["RPUSH", key, element].map(str::as_bytes), &mut request);
        world.send_bytes(client, &request);
    }
    assert!(!world.receive(client, elements.len()).contains('-'));
}

/// Has every home get these jobs in `{t}q`, and slows the links. Returns a client of the leader.
fn queue(jobs: &[String]) -> (World, Client) {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "{t}");
    // Its new links then treat transactions as a server's do.
    world.sim.limits.sync.keeps_transactions_whole = true;
    world.crash(first);
    world.start_meshed(first);
    let client = world.connect(first);
    assert_eq!(world.run(client, "SET {t}before 1 NX"), "OK");
    push(&mut world, client, "{t}q", jobs);
    world.pass(SECOND * 5);
    world.sim.limits.bytes_per_second = 200_000;
    (world, client)
}

/// Kills the leader after this time. Returns how often the other homes then have the job in all these lists.
fn copies_left(mut world: World, after: Duration, job: &str, lists: &[&str]) -> [usize; 2] {
    let [first, second, third] = homes_of(&world, "{t}");
    world.pass(after);
    world.crash(first);
    world.pass(SECOND * 20);
    [second, third].map(|home| {
        let reads = lists.iter().map(|list| format!("LRANGE {list} 0 -1")).join(";");
        world.run_at(home, &format!("MESH READS LOCAL; {reads}")).matches(job).count()
    })
}

fn backlog() -> Vec<String> {
    (0..700).map(|number| noise(1000, number)).collect()
}

#[test]
fn a_move_is_whole_or_absent_though_one_of_its_lists_has_a_backlog() {
    for (crowded, after_ms) in ["{t}work", "{t}q"].into_iter().cartesian_product([600, 1500]) {
        let (mut world, client) = queue(&["job".into()]);
        push(&mut world, client, crowded, &backlog());
        world.send(client, "LMOVE {t}q {t}work LEFT RIGHT");
        let copies = copies_left(world, Duration::from_millis(after_ms), "job", &["{t}q", "{t}work"]);
        assert_eq!(copies, [1, 1], "{crowded}, {after_ms} ms");
    }
}

#[test]
fn a_later_decision_does_not_carry_half_of_a_move_that_was_given_up() {
    let (mut world, client) = queue(&["job".into(), "next".into()]);
    world.sim.limits.bytes_per_second = 20_000;
    push(&mut world, client, "{t}work", &backlog());
    assert_eq!(world.run(client, "LMOVE {t}q {t}work LEFT RIGHT"), "-UNCERTAIN");
    world.pass(SECOND * 4);
    world.send(client, "LPOP {t}q");
    assert_eq!(copies_left(world, SECOND * 2, "job", &["{t}q", "{t}work"]), [1, 1]);
}

#[test]
fn an_earlier_decision_does_not_carry_half_of_a_move_that_has_just_run() {
    for gap_ms in [20, 80] {
        let (mut world, client) = queue(&["old".into(), "job".into()]);
        let [first] = homes_of(&world, "{t}");
        let mover = world.connect(first);
        push(&mut world, client, "{t}work", &backlog());
        world.send(client, "LPOP {t}q");
        world.pass(Duration::from_millis(gap_ms));
        world.send(mover, "LMOVE {t}q {t}work LEFT RIGHT");
        assert_eq!(copies_left(world, SECOND, "job", &["{t}q", "{t}work"]), [1, 1], "{gap_ms} ms");
    }
}

#[test]
fn a_move_to_a_list_that_must_be_fetched_is_confirmed_ahead_of_a_backlog() {
    let (mut world, client) = queue(&["job".into()]);
    world.sim.limits.bytes_per_second = 2_000_000;
    push(&mut world, client, "{t}bulk", &Vec::from_iter((0..200).map(|number| noise(50_000, number))));
    push(&mut world, client, "{t}work", &backlog());
    assert_eq!(world.run(client, "LMOVE {t}q {t}work LEFT RIGHT"), "job");
    assert_eq!(copies_left(world, Duration::ZERO, "job", &["{t}work"]), [1, 1]);
}

#[test]
fn a_move_of_an_element_that_crosses_in_pieces_is_whole_or_absent() {
    for mode in ["LOCAL", "MERGED"] {
        let job = noise(600_000, 0);
        let (mut world, client) = queue(std::slice::from_ref(&job));
        world.send(client, &format!("MESH READS {mode}; LMOVE {{t}}q {{t}}work LEFT RIGHT"));
        assert_eq!(copies_left(world, SECOND * 3 / 5, &job, &["{t}q", "{t}work"]), [1, 1], "{mode}");
    }
}

/// See `journal/bugs/found-ccore-2-a-move-is-torn-on-its-way-to-a-second-home.md`.
#[test]
fn a_decision_does_not_carry_half_of_a_plain_transaction() {
    let (mut world, client) = queue(&["old".into()]);
    push(&mut world, client, "{t}bulk", &backlog());
    assert_eq!(world.run(client, "MULTI; RPUSH {t}q job; RPUSH {t}log job; EXEC"), "OK; QUEUED; QUEUED; [2 1]");
    assert_eq!(world.run(client, "LPOP {t}q"), "old");
    assert!(!copies_left(world, Duration::ZERO, "job", &["{t}q", "{t}log"]).contains(&1), "a transaction is torn");
}

/// See the same.
#[test]
fn a_move_is_whole_or_absent_while_an_earlier_element_of_its_target_crosses_in_pieces() {
    let (mut world, client) = queue(&["job".into()]);
    push(&mut world, client, "{t}work", &[noise(600_000, 0)]);
    world.pass(SECOND / 5);
    world.send(client, "LMOVE {t}q {t}work LEFT RIGHT");
    assert_eq!(copies_left(world, SECOND, "job", &["{t}q", "{t}work"]), [1, 1], "a transaction is torn");
}

#[test]
fn a_move_that_is_queued_behind_a_large_element_of_its_target_is_whole_or_absent() {
    for after_ms in [300, 1000, 3500, 6000] {
        let (mut world, client) = queue(&["job".into()]);
        push(&mut world, client, "{t}bulk", &backlog()[..100]);
        push(&mut world, client, "{t}work", &[noise(600_000, 0)]);
        world.send(client, "MESH READS LOCAL; LMOVE {t}q {t}work LEFT RIGHT");
        let copies = copies_left(world, Duration::from_millis(after_ms), "job", &["{t}q", "{t}work"]);
        assert_eq!(copies, [1, 1], "{after_ms} ms");
    }
}

/// Behind a backlog, has each of so many transactions add a job to `{t}q` and write a key of its own. Then pops, and kills the leader.
fn jobs_and_their_keys_after_a_pop(count: usize) -> [String; 2] {
    let (mut world, client) = queue(&["old".into()]);
    let [first, second, third] = homes_of(&world, "{t}");
    world.sim.limits.bytes_per_second = 1_000_000;
    (0..8).for_each(|_| push(&mut world, client, "{t}bulk", &backlog()));
    let add = |number| format!("MULTI; RPUSH {{t}}q job; SET {{t}}job{number} 1; EXEC");
    assert!(!world.run(client, &(0..count).map(add).join(";")).contains('-'));
    assert_eq!(world.run(client, "LPOP {t}q"), "old");
    world.pass(SECOND / 2);
    world.crash(first);
    world.pass(SECOND * 20);
    let keys = (0..count).map(|number| format!("{{t}}job{number}")).join(" ");
    [second, third].map(|home| world.run_at(home, &format!("MESH READS LOCAL; LLEN {{t}}q; EXISTS {keys}")))
}

#[test]
fn a_decision_carries_the_keys_of_all_the_transactions_that_wrote_to_its_own() {
    assert_eq!(jobs_and_their_keys_after_a_pop(200), ["OK; 200; 200"; 2]);
}

/// A known bug: see `journal/bugs/found-ccore-2-a-move-is-torn-on-its-way-to-a-second-home.md`.
#[test]
#[should_panic(expected = "a transaction is torn")]
fn a_decision_carries_no_halves_of_over_a_thousand_transactions() {
    assert_eq!(jobs_and_their_keys_after_a_pop(1100), ["OK; 1100; 1100"; 2], "a transaction is torn");
}

#[test]
fn a_home_that_asks_for_a_decision_takes_no_half_of_a_transaction_for_its_result() {
    let (mut world, client) = queue(&["old".into()]);
    let [first, asker] = homes_of(&world, "{t}");
    let asking = world.connect(asker);
    world.hold(asker, TaskKind::Receive, true);
    world.send(asking, "LPOP {t}q");
    world.pass(SECOND / 20);
    world.hold(first, TaskKind::Send, true);
    world.run(client, "MULTI; RPUSH {t}q job; RPUSH {t}log job; EXEC");
    assert_eq!(world.receive(asking, 1), "old");
    world.hold(asker, TaskKind::Receive, false);
    world.crash(first);
    world.pass(SECOND * 20);
    let [jobs, logged] = ["{t}q", "{t}log"].map(|it| world.run_at(asker, &format!("MESH READS LOCAL; LLEN {it}")));
    assert_eq!(jobs, logged, "a transaction is torn");
}
