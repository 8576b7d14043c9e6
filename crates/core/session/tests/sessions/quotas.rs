//! Reads while a ship is at its daily quota, and after it.

use std::time::Duration;

use cellmesh_crdt::Spans;
use cellmesh_map::{Change, Limit, Settings};
use cellmesh_mesh::View;
use cellmesh_sim::TaskKind;

use crate::world::{CORES, FIELD, World, core_besides};

const QUOTA: u64 = 1_000_000;
const A_MINUTE: Duration = Duration::from_secs(61);

fn set_quota(world: &mut World, bytes: Option<u64>) {
    let (seen, mut edits) = (world.sim.map.settings(), Settings::default());
    edits.set_limit(&FIELD.into(), Limit::Daily, bytes.map(u64::cast_signed), seen.next_revision(0));
    world.command(Change::EditSettings { seen, edits });
}

fn use_up_quota(world: &mut World) {
    let ship = world.sim.index_of(&FIELD.into());
    world.sim.cells[ship].mesh().handle_metered_bytes(QUOTA);
}

/// The ship reaches it amid a backlog, and each side then adds 1 to `{own}k`.
fn at_quota() -> World {
    let mut world = World::meshed(2);
    set_quota(&mut world, Some(QUOTA));
    world.return_with("SET {own}backlog 1");
    use_up_quota(&mut world);
    world.run_at(FIELD, "INCR {own}k");
    world.pass_behind_backlog(Duration::from_secs(5));
    assert!(world[FIELD].view().is_at_quota);
    assert_eq!(world.run_at("a", "INCR {own}k"), "1");
    world
}

fn assert_reads_everywhere(world: &mut World, value: &str, case: &str) {
    for cell in CORES.into_iter().chain([FIELD]) {
        let replies = world.run_at(cell, "GET {own}k; MESH READS STRICT; GET {own}k");
        assert_eq!(replies, format!("{value}; OK; {value}"), "at {cell} after {case}");
    }
}

/// The core has a queue, and the ship is at its quota before the job has crossed.
#[test]
fn an_id_is_parked_while_its_ships_quota_keeps_the_job_back() {
    let mut world = World::meshed(2);
    set_quota(&mut world, Some(QUOTA));
    world.return_with("MULTI; HSET {own}job:17 state queued; RPUSH {own}queue 17; EXEC");
    let [leader, _] = crate::causes::homes_in_order(&world, "{own}");
    assert_eq!(world.run_at(leader, "MESH READS STRICT; LLEN {own}queue"), "OK; 1");
    use_up_quota(&mut world);
    world.pass_behind_backlog(Duration::from_secs(20));
    world.tell_fleets();
    for _ in 0..8 {
        assert_ne!(world.run_at(leader, "LPOP {own}queue"), "17", "the job of a popped id is missing");
        world.pass_behind_backlog(Duration::from_secs(3));
    }
    assert_eq!(world.run_at(leader, "RPUSH {own}queue 18; LPOP {own}queue; LPOP {own}queue"), "1; 18; nil");
    set_quota(&mut world, None);
    world.pass_behind_backlog(Duration::from_secs(20));
    assert_eq!(world.run_at(leader, "LPOP {own}queue; HGET {own}job:17 state"), "17; queued");
}

#[test]
fn reads_of_a_paused_range_wait_for_nothing_and_are_fresh_once_the_quota_is_lifted() {
    let cases: [(_, fn(&mut World)); 6] = [
        ("nothing", |_| {}),
        ("the ship's restart", |world| world.reboot(FIELD)),
        ("the homes' restart", |world| world.homes("{own}k").into_iter().for_each(|home| world.reboot(home))),
        ("the homes' restore", |world| {
            for home in world.homes("{own}k") {
                let home = world.sim.index_of(&home.into());
                world.sim.cells[home].place += 1;
            }
            world.homes("{own}k").into_iter().for_each(|home| world.reboot(home));
        }),
        ("new links", |world| world.return_with("PING")),
        ("a move", |world| {
            let (slot, homes) = (world.slot_of("{own}k"), world.homes("{own}k"));
            world.command(Change::Move { slot, from: homes[0].into(), to: core_besides(homes).into() });
        }),
    ];
    for (case, happen) in cases {
        let mut world = at_quota();
        happen(&mut world);
        for _ in 0..4 {
            world.pass(A_MINUTE / 2);
            assert_reads_everywhere(&mut world, "1", case);
        }
        set_quota(&mut world, None);
        world.pass_behind_backlog(A_MINUTE);
        assert_reads_everywhere(&mut world, "2", case);
    }
}

#[test]
fn a_paused_range_merges_on_the_next_day() {
    let mut world = at_quota();
    CORES.into_iter().chain([FIELD]).for_each(|cell| world.put_clock_ahead(cell, Duration::from_hours(24)));
    world.run_at(FIELD, "SET {own}morning 1");
    world.pass(A_MINUTE);
    assert_reads_everywhere(&mut world, "2", "midnight");
}

#[test]
fn a_depot_that_loses_its_homes_is_not_stranded_by_a_paused_range() {
    for is_paused_first in [true, false] {
        let mut world = if is_paused_first { at_quota() } else { World::meshed(2) };
        set_quota(&mut world, Some(QUOTA));
        world.pass(Duration::from_secs(1));
        let homes = world.homes("{own}k");
        let depot = core_besides(homes);
        homes.into_iter().for_each(|home| world.crash(home));
        world.pass(A_MINUTE / 4);
        if is_paused_first {
            assert_eq!(world.run_at(depot, "GET {own}k"), "-NOREPLICA");
        } else {
            world.run_at(FIELD, "INCR {own}k");
            assert_eq!(world.run_at(depot, "GET {own}k"), "1");
            use_up_quota(&mut world);
            world.pass(A_MINUTE / 4);
            assert!(world[FIELD].view().is_at_quota);
        }
        homes.into_iter().for_each(|home| world.start_meshed(home));
        world.pass(A_MINUTE);
        let (in_the_core, in_all) = if is_paused_first { ("2", "3") } else { ("1", "2") };
        assert_eq!(world.run_at(depot, "INCR {own}k"), in_the_core);
        set_quota(&mut world, None);
        world.return_with("PING");
        world.pass(A_MINUTE);
        assert_reads_everywhere(&mut world, in_all, "the quota");
    }
}

/// The ship starts on a copy that lacks its own last write, and its line brings nothing before it is at its quota.
#[test]
fn an_old_disk_catches_up_whatever_the_quota() {
    let mut world = World::meshed(2);
    set_quota(&mut world, Some(QUOTA));
    world.run_at(FIELD, "SET {own}k old");
    world.pass(A_MINUTE / 4);
    let old = world[FIELD].disk.copy();
    world.run_at(FIELD, "SET {own}k new");
    world.pass(A_MINUTE / 4);
    world.reboot_on(FIELD, old);
    world.hold(FIELD, TaskKind::Receive, true);
    world.pass(A_MINUTE / 4);
    use_up_quota(&mut world);
    world.pass(A_MINUTE / 4);
    assert_eq!(world.run_at(FIELD, "GET {own}k; SET {own}k newer"), "new; OK");

    world.hold(FIELD, TaskKind::Receive, false);
    world.pass(A_MINUTE);
    assert!(world[FIELD].view().served.iter().all(|span| world[FIELD].view().paused.overlaps(span)));
    assert_eq!(world.run_at(FIELD, "GET {own}k; SET {own}k newest"), "newer; OK");
}

#[test]
fn a_ship_at_its_quota_serves_a_held_key_that_it_had_forwarded() {
    let mut world = World::meshed(2);
    set_quota(&mut world, Some(QUOTA));
    world.run_at(FIELD, "SET {own}k 1");
    world.pass(A_MINUTE / 4);
    world.hold(FIELD, TaskKind::Receive, true);
    world.hold(FIELD, TaskKind::Ahead, true);
    // As during a slow check at start.
    let view = View::clone(world[FIELD].view());
    world[FIELD].service.handle_view(View { served: Spans::new(), ..view.clone() }.into(), world.clock(FIELD));
    assert_eq!(world.run_at(FIELD, "SET {own}k 2"), "OK");
    world[FIELD].service.handle_view(view.into(), world.clock(FIELD));
    use_up_quota(&mut world);
    world.pass(Duration::from_secs(1));
    world.hold(FIELD, TaskKind::Ahead, false);
    world.pass(A_MINUTE);
    assert_eq!(world.run_at(FIELD, "SET {own}k 3; GET {own}k"), "OK; 3");
}
