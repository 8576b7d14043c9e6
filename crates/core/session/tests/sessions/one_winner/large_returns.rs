//! Returns that are large, many, refused or late: each ends with its elements back, or says why not.

use cellmesh_replica::memory::MemoryDisk;
use cellmesh_resp::write_request;
use cellmesh_session::Config;

use super::returns::{LIST, filled, lose_answer_to_the_dark, pledge_count, pop_in_vain};
use super::unsent::await_reply;
use super::*;

fn restart_all(world: &mut World) {
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.reboot(cell));
    world.cut(FIELD, &[]);
    world.pass(SECOND * 15);
}

/// Adds so many numbered elements of this size to `{q}`.
fn fill(world: &mut World, cell: &str, is_list: bool, (count, bytes): (usize, usize)) {
    let client = world.connect(cell);
    for numbers in &(0..count).chunks((100_000 / bytes).clamp(1, 500)) {
        let mut words = vec![if is_list { "RPUSH" } else { "ZADD" }.to_owned(), "{q}".into()];
        for number in numbers {
            words.extend((!is_list).then(|| number.to_string()));
            words.push(format!("{number:06}") + &"x".repeat(bytes));
        }
        let mut request = Vec::new();
        write_request(&words, &mut request);
        world.send_bytes(client, &request);
        assert!(!world.receive(client, 1).starts_with('-'));
    }
    world.pass(SECOND);
}

/// Has the first home leave `{q}`. The second inherits its pledges.
fn move_from(world: &mut World, homes: [&str; 2]) {
    let (slot, to) = (world.slot_of("{q}"), core_besides(homes).into());
    world.command(Change::Move { slot, from: homes[0].into(), to });
    world.pass(SECOND * 90);
}

/// A step in which the cell's log commits once, so that its returns take some time.
fn step_with_one_commit(world: &mut World, cell: &str) {
    world.stick_disk(cell, true);
    world.step();
    world[cell].replica.write_log().unwrap();
}

fn given_up_count(world: &mut World, cell: &str) -> usize {
    let info = world.run_at(cell, "INFO stats");
    info.lines().find_map(|line| line.strip_prefix("given_up_elements:")).unwrap().parse().unwrap()
}

#[test]
fn a_pop_that_fits_a_cells_room_goes_back_though_one_push_of_it_would_not() {
    for (is_list, pop, show, size) in [
        (true, "LPOP {q} 100", "LRANGE {q} 0 -1", (100, 50_000)),
        (true, "BLMPOP 0 1 {q} RIGHT COUNT 2500", "LRANGE {q} 0 -1", (3000, 1500)),
        (false, "ZPOPMAX {q} 2500", "ZRANGE {q} 0 -1 WITHSCORES", (3000, 10)),
    ] {
        let mut world = World::meshed(3);
        world.sim.limits.replica.room_bytes = 16 << 20;
        restart_all(&mut world);
        let [first] = homes_of(&world, "{q}");
        fill(&mut world, first, is_list, size);
        let before = world.run_at(first, show);
        pop_in_vain(&mut world, [first, FIELD], pop);
        assert!(world.run_at(first, show) != before);
        world.pass(SECOND * 5);
        assert!(world.run_at(first, show) == before, "{pop}");
        assert_eq!((pledge_count(&world, first), given_up_count(&mut world, first)), (0, 0));
    }
}

#[test]
fn no_piece_goes_back_twice_however_often_its_leader_restarts() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{q}");
    fill(&mut world, first, true, (12, 200_000));
    let before = world.run_at(first, "LRANGE {q} 0 -1");
    let connection = await_reply(&mut world, FIELD, false, "LPOP {q} 12\n");
    move_from(&mut world, [first, second]);
    drop(connection);
    let (mut restart_count, end) = (0, world.sim.now + SECOND * 300);
    let written = |world: &World| CORES.map(|cell| world[cell].replica.last_dot());
    while pledge_count(&world, second) > 0 {
        let begun = written(&world);
        while written(&world) == begun && pledge_count(&world, second) > 0 {
            assert!(world.sim.now < end, "the return has stopped");
            step_with_one_commit(&mut world, second);
        }
        world.reboot(second);
        restart_count += 1;
    }
    world.stick_disk(second, false);
    world.pass(SECOND * 20);
    assert!(restart_count >= 12, "{restart_count}");
    let after = world.run_at(second, "LRANGE {q} 0 -1");
    assert!(after == before, "{}", after.replace('x', ""));
}

/// A known bug: see `journal/bugs/returns-3-a-piece-goes-back-twice.md`.
#[test]
#[should_panic(expected = "a piece went back twice")]
fn nor_if_its_slot_moves_while_its_leader_is_down() {
    let mut world = World::meshed(2);
    let [first, second] = homes_of(&world, "{q}");
    fill(&mut world, first, true, (12, 200_000));
    let before = world.run_at(first, "LRANGE {q} 0 -1");
    let connection = await_reply(&mut world, FIELD, false, "LPOP {q} 12\n");
    move_from(&mut world, [first, second]);
    drop(connection);
    world.hold(second, TaskKind::Send, true);
    let (begun, end) = (world[second].replica.last_dot(), world.sim.now + SECOND * 300);
    while world[second].replica.last_dot() == begun {
        assert!(world.sim.now < end, "the return has not begun here");
        step_with_one_commit(&mut world, second);
    }
    world.crash(second);
    world.stick_disk(second, false);
    world.pass(SECOND * 15);
    let slot = world.slot_of("{q}");
    world.command(Change::Move { slot, from: second.into(), to: first.into() });
    world.pass(SECOND * 90);
    assert!(world[first].view().serves(cellmesh_crdt::Position::of(b"{q}")));
    // Its repeat of the piece overtakes its backlog.
    world.start_meshed_apart(second, &[]);
    world.hold(second, TaskKind::Send, true);
    world.pass(SECOND * 15);
    world.hold(second, TaskKind::Send, false);
    world.pass(SECOND * 90);
    let after = world.run_at(first, "LRANGE {q} 0 -1");
    assert!(after.len() <= before.len(), "a piece went back twice: {}", after.replace('x', ""));
    assert!(after == before, "{}", after.replace('x', ""));
}

/// The last release would take a first piece for the whole.
#[test]
fn a_return_is_one_write_until_the_upgrade_is_finished() {
    let mut world = World::meshed(3);
    for cell in CORES.into_iter().chain([FIELD]) {
        let disk = MemoryDisk::default();
        disk.keep_to_last_release();
        world.reboot_on(cell, disk);
        world.pass(SECOND * 20);
    }
    let [first] = homes_of(&world, "{q}");
    fill(&mut world, first, true, (3000, 1));
    pop_in_vain(&mut world, [first, FIELD], "LPOP {q} 3000");
    let before = world[first].replica.last_dot().sequence;
    world.pass(SECOND * 5);
    assert_eq!(world.run_at(first, "LLEN {q}"), "3000");
    assert_eq!(world[first].replica.last_dot().sequence, before + 1);
}

#[test]
fn the_ids_of_a_large_return_still_wait_for_their_jobs() {
    let mut world = World::meshed(3);
    let [first] = homes_of(&world, "{q}");
    for numbers in &(0..1500).chunks(100) {
        let steps = numbers.map(|it| format!("SET {{q}}job:{it} x; RPUSH {{q}} {it}")).join("; ");
        world.run_at(first, &format!("MULTI; {steps}; EXEC"));
    }
    let jobs = |world: &World| {
        let read = |keys: &mut [&mut dyn cellmesh_crdt::Key], _: &mut cellmesh_replica::Notes| {
            cellmesh_types::parked::near_ends(keys[0], 1500).0
        };
        let elements = world[first].replica.execute(&[b"{q}"], Access::Read, world.clock(first), read).unwrap().value;
        elements.into_iter().map(|(_, writes)| writes).collect_vec()
    };
    let before = jobs(&world);
    assert!(before.len() == 1500 && before.iter().all(|writes| writes.len() == 1));
    pop_in_vain(&mut world, [first, FIELD], "LPOP {q} 1500");
    world.pass(SECOND * 5);
    assert!(jobs(&world) == before);
}

#[test]
fn thousands_of_orphans_go_back_in_order_and_only_so_many_at_a_time() {
    let mut world = World::meshed(2);
    let homes @ [first, second] = homes_of(&world, "{q}");
    fill(&mut world, first, true, (3000, 1));
    let before = world.run_at(first, "LRANGE {q} 0 -1");
    let mut connection = await_reply(&mut world, FIELD, false, &"LPOP {q}\n".repeat(3000));
    for _ in 0..400 {
        world.step();
        connection.poll(&[], std::task::Waker::noop(), world.clock(FIELD));
    }
    move_from(&mut world, homes);
    drop(connection);
    assert_eq!(pledge_count(&world, second), 3000);
    let written = |world: &World| CORES.iter().map(|cell| world[*cell].replica.last_dot().sequence).sum::<u64>();
    let mut most = 0;
    for _ in 0..1000 {
        let earlier = written(&world);
        step_with_one_commit(&mut world, second);
        most = most.max(written(&world) - earlier);
    }
    world.stick_disk(second, false);
    assert!(world.run_at(first, "LRANGE {q} 0 -1") == before);
    assert!(most <= 600, "{most} returns ran at once");
}

#[test]
fn a_return_to_a_key_of_another_type_is_counted_as_given_up() {
    let (mut world, [first, ..]) = filled(LIST);
    pop_in_vain(&mut world, [first, FIELD], "LPOP {q} 3");
    assert_eq!(world.run_at(first, "SET {q} text"), "OK");
    world.pass(SECOND * 3);
    assert_eq!((pledge_count(&world, first), given_up_count(&mut world, first)), (0, 3));
}

#[test]
fn an_element_whose_ship_is_retired_in_the_dark_is_counted_as_given_up() {
    let (mut world, [first, _]) = lose_answer_to_the_dark(2);
    // That of the pop before it is not settled either.
    assert_eq!(pledge_count(&world, first), 2);
    world.command(Change::Retire(FIELD.into()));
    world.pass(SECOND * 10);
    assert_eq!((pledge_count(&world, first), given_up_count(&mut world, first)), (0, 2));
}

#[test]
fn an_element_goes_back_though_its_leader_has_lost_a_disk_and_may_lack_receipts() {
    let mut world = World::new();
    let [first, second] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(second, "RPUSH {q} a b c"), "3");
    // As if it had been filled from a field cell.
    world[first].replica.raise_floor(&world[second].replica.published().knowledge).unwrap();
    world.replicate(second, first);
    crate::once::tell_of_loss(&mut world, first, first);
    assert_eq!(world.run_at(first, "MESH ONCE new INCR {q}count"), "-UNCERTAIN");
    drop(await_reply(&mut world, core_besides([first, second]), false, "LPOP {q}\n"));
    assert_eq!(world.run_at(first, "LLEN {q}"), "2");
    world.pass(SECOND * 5);
    assert_eq!(world.run_at(first, "LRANGE {q} 0 -1"), "[a b c]");
}

#[test]
fn an_element_goes_back_though_its_ship_was_dark_for_longer_than_tokens_are_kept() {
    let mut world = World::meshed(3);
    world.set_config(Config { token_life: SECOND * 10, ..Config::default() });
    restart_all(&mut world);
    let [first] = homes_of(&world, "{q}");
    assert_eq!(world.run_at(FIELD, LIST), "5; old");
    world.hold_answers(first, FIELD, SECOND * 10);
    let client = super::returns::start_pop(&mut world, FIELD, first, "LPOP {q}");
    world.pass(SECOND / 5);
    world.cut(FIELD, &CORES);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    let sweep = |world: &mut World| {
        world.pass(SECOND * 40);
        [first, FIELD].into_iter().for_each(|cell| world[cell].service.maintain(world.clock(cell)).unwrap());
    };
    sweep(&mut world);
    world.cut(FIELD, &[]);
    sweep(&mut world);
    assert_eq!(world.run_at(first, "LRANGE {q} 0 -1"), "[a b c d]");
    sweep(&mut world);
    for (cell, prefix) in [(first, &b"once1/user/\0pledge"[..]), (FIELD, b"once1/user/\0orphan")] {
        assert_eq!(world[cell].replica.notes(prefix, b"", 1).unwrap(), [], "{cell} keeps a note for ever");
    }
}

#[test]
fn an_element_that_the_next_leader_has_not_taken_goes_back_however_many_others_that_has() {
    for (rival, left) in [("LLEN {q}", "[new a]"), ("LPOP {q}", "[new]")] {
        let (mut world, [first, second, third]) = filled("RPUSH {q} old a; LPOP {q}");
        world.hold(first, TaskKind::Send, true);
        assert_eq!(world.run_at(first, "LPUSH {q} new"), "2");
        super::returns::lose_uncopied(&mut world, first, "LPOP {q} 2");
        for round in 0..40 {
            world.run_at([second, third][round % 2], &format!("RPUSH {{q}}{}", " x".repeat(1000)));
            world.pass(SECOND);
            assert_eq!(world.run_at(second, "RPOP {q} 1000").len(), 2001);
        }
        assert!(!world.run_at(second, rival).starts_with('-'));
        let note_count = world[second].replica.notes(b"once1/user/\0take/", b"", usize::MAX).unwrap().len();
        assert!(note_count < 20_000, "{note_count} takes are noted");
        world.start_meshed(first);
        assert_eq!(world.run_at(second, "LRANGE {q} 0 -1"), left);
    }
}
