//! Writes flow between any two sound replicas that working links join, whatever state a third is in.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::{CellSpec, Change, Slot, Status};
use cellmesh_replica::memory::Fault;
use cellmesh_sim::{SimLane, TaskKind};
use itertools::Itertools;

use crate::world::{World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(15);

/// Has each of these cells write, and returns how long it takes until all of them have all of that.
#[track_caller]
fn exchange(world: &mut World, cells: &[&str]) -> Duration {
    assert!(cells.iter().all(|cell| world.write(cell, KEY)));
    let count = world.oracle.operations().len();
    world.run_until(|world| cells.iter().all(|cell| world.known_writes(cell, KEY) == count))
}

fn cut(world: &mut World, pairs: &[(&str, &str)]) {
    world.cut.extend(pairs.iter().map(|(one, other)| ((*one).into(), (*other).into())));
}

/// How many links sync the key, each counted once.
fn link_count(world: &World) -> usize {
    world.running().map(|cell| world.partners(cell.spec.name.as_str(), KEY).len()).sum::<usize>() / 2
}

fn neighbors() -> [CellSpec; 2] {
    [field("ship", &["{east}"]), CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) }]
}

fn break_disk(world: &mut World, name: &str, fault: Fault) {
    world.cell(name).set_fault(fault);
    // A cell finds out with its next write to the disk.
    let replica = world.cell(name).replica.clone();
    let _ = replica.raise_own_entry().and_then(|_| replica.settle());
}

#[test]
fn none_of_many_homes_relays_for_all_the_others_and_the_loss_of_any_parts_none() {
    let names = Vec::from_iter((0..10).map(|number| format!("c{number}")));
    let mut cells = Vec::from_iter(names.iter().map(String::as_str));
    let mut world = World::new(cells.len(), cells.len(), &[]);
    world.settle();
    exchange(&mut world, &cells);
    assert_eq!(link_count(&world), cells.len() - 1);
    assert!(cells.iter().all(|cell| world.partners(cell, KEY).len() <= 4));
    for lost in world.homes(KEY).into_iter().take(2).rev() {
        world.kill(&lost);
        cells.retain(|cell| *cell != lost);
        assert!(exchange(&mut world, &cells) < A_WHILE);
        world.run_for(A_WHILE);
        assert!(link_count(&world) < 2 * cells.len(), "{} links", link_count(&world));
    }
}

#[test]
fn ten_homes_that_are_all_short_of_time_do_not_come_to_sync_each_with_each() {
    const TURN: Duration = Duration::from_millis(500);
    let names = Vec::from_iter((0..10).map(|number| format!("c{number}")));
    let mut world = World::new(names.len(), names.len(), &[]);
    world.settle();
    for turn in 0..30 {
        for pair in (0..names.len()).permutations(2).filter(|pair| (turn + pair[1]) % 6 == 0) {
            let until = world.now + TURN * 6 - TURN / 5;
            world.hold_back(pair[0], pair[1], &[SimLane::SyncBulk], until);
        }
        assert!(names.iter().all(|name| world.write(name, KEY)));
        world.run_for(TURN);
        assert!(link_count(&world) < 2 * names.len(), "{} links", link_count(&world));
    }
    world.run_until(|world| link_count(world) == names.len() - 1);
}

#[test]
fn nine_homes_go_round_a_tenth_that_is_congested() {
    let mut world = World::new(10, 10, &[]);
    world.settle();
    world.run_for(A_WHILE);
    let homes = world.homes(KEY);
    let (slow, until) = (world.index(&homes[0]), world.now + A_WHILE);
    for home in &homes[1..] {
        let home = world.index(home);
        world.hold_back(home, slow, &[SimLane::SyncBulk], until);
    }
    let took = exchange(&mut world, &Vec::from_iter(homes[1..].iter().map(String::as_str)));
    assert!(took < Duration::from_secs(4), "{took:?}");
}

#[test]
fn seven_homes_go_round_three_that_limp() {
    const TURN: Duration = Duration::from_secs(3);
    let mut world = World::new(10, 10, &[]);
    world.settle();
    world.run_for(A_WHILE);
    let homes = world.homes(KEY);
    let (limping, sound) = homes.split_at(3);
    let sound = Vec::from_iter(sound.iter().map(String::as_str));
    for turn in 0..12 {
        // Their frames come every few seconds, so no link counts as stuck.
        let until = world.now + TURN - TURN / 10;
        for (slow, other) in limping.iter().cartesian_product(&homes).filter(|(slow, other)| slow != other) {
            let (slow, other) = (world.index(slow), world.index(other));
            world.hold_back(slow, other, &[SimLane::SyncBulk], until);
            world.hold_back(other, slow, &[SimLane::SyncBulk], until);
        }
        let (end, count) = (world.now + TURN, sound.iter().map(|cell| world.known_writes(cell, KEY)).collect_vec());
        assert!(sound.iter().all(|cell| world.write(cell, KEY)));
        world.run_for(TURN / 2);
        let has_all =
            sound.iter().zip(count).all(|(cell, before)| world.known_writes(cell, KEY) >= before + sound.len());
        assert!(has_all || turn < 3, "the sound homes waited in turn {turn}");
        world.run_for(end - world.now);
    }
}

#[test]
fn a_new_home_of_a_wide_slot_goes_round_one_that_limps() {
    const TURN: Duration = Duration::from_secs(3);
    let mut world = World::new(11, 10, &[]);
    world.settle();
    world.propose("c0", Change::Balance(false)).unwrap();
    world.run_for(A_WHILE);
    let (homes, names) = (world.homes(KEY), Vec::from_iter((0..11).map(|number| format!("c{number}"))));
    let new = names.iter().find(|name| !homes.contains(name)).expect("one is no home");
    let keys = Vec::from_iter((0..40).map(|number| format!("key{number}")));
    // The last home that stays, or the one that leaves, relays for the new one.
    let limp = |world: &mut World| {
        let until = world.now + TURN - TURN / 10;
        for (slow, other) in homes[8..].iter().cartesian_product(&names).filter(|(slow, other)| slow != other) {
            let (slow, other) = (world.index(slow), world.index(other));
            world.hold_back(slow, other, &[SimLane::SyncBulk], until);
            world.hold_back(other, slow, &[SimLane::SyncBulk], until);
        }
        names.iter().cartesian_product(&keys).for_each(|(cell, key)| _ = world.write(cell, key));
    };
    for _ in 0..3 {
        limp(&mut world);
        world.run_for(TURN);
    }
    limp(&mut world);
    assert!(world.write(&homes[0], KEY));
    let slot = world.map.slot_at(Position::of(KEY.as_bytes())).id;
    world.begin_order("c0", Change::Move { slot, from: homes[9].as_str().into(), to: new.as_str().into() });
    let took = world.run_until(|world| world.known_writes(new, KEY) == 1);
    assert!(took < TURN / 2, "{took:?}");
}

#[test]
fn ships_stay_with_their_one_home_however_busy_the_homes_are() {
    const TURN: Duration = Duration::from_secs(12);
    let ships = Vec::from_iter((0..8).map(|number| format!("ship{number}")));
    let mut world = World::new(5, 5, &ships.iter().map(|ship| field(ship, &["{east}"])).collect_vec());
    world.all().for_each(|cell| world.hold(cell, TaskKind::Ahead, false));
    world.run_for(A_WHILE);
    let parents = |world: &World| ships.iter().map(|ship| world.partners(ship, KEY).join(" ")).collect_vec();
    let (homes, before) = (world.homes(KEY), parents(&world));
    for _ in 0..4 {
        for pair in homes.iter().map(|home| world.index(home)).permutations(2).collect_vec() {
            let until = world.now + TURN - TURN / 20;
            world.hold_back(pair[0], pair[1], &[SimLane::SyncBulk], until);
        }
        for _ in 0..TURN.as_secs() {
            assert!(homes.iter().chain(&ships).all(|cell| world.write(cell, KEY)));
            world.run_for(Duration::from_secs(1));
            assert_eq!(parents(&world), before);
        }
    }
}

#[test]
fn a_wide_slots_move_ends_once_its_homes_keep_up_or_a_minute_later() {
    for (late_seconds, ends_within) in [(0, 0..10), (30, 30..40), (200, 60..90)] {
        let mut world = World::new(6, 5, &[field("ship", &["{east}"])]);
        world.all().for_each(|cell| world.hold(cell, TaskKind::Ahead, false));
        world.run_for(A_WHILE);
        world.propose("c0", Change::Balance(false)).unwrap();
        let homes = world.homes(KEY);
        let new = (0..6).map(|number| format!("c{number}")).find(|name| !homes.contains(name)).unwrap();
        let parent = world.partners("ship", KEY)[0].to_owned();
        let until = world.now + A_WHILE + Duration::from_secs(late_seconds);
        let (ship, home) = (world.index("ship"), world.index(&parent));
        world.hold_back(ship, home, &[SimLane::SyncBulk], until);
        assert!(world.write("ship", KEY));
        world.run_for(A_WHILE);
        let (position, from) = (Position::of(KEY.as_bytes()), homes.iter().rfind(|home| **home != parent).unwrap());
        let slot = world.map.slot_at(position).id;
        world.begin_order("c0", Change::Move { slot, from: from.as_str().into(), to: new.as_str().into() });
        let began = world.now;
        while world.now < began + 8 * A_WHILE
            && !world.map.range_at(position).active_homes().any(|home| home.as_str() == new)
        {
            world.tick();
        }
        let took = world.now - began;
        assert!(ends_within.contains(&took.as_secs()), "{late_seconds} s late: {took:?}");
    }
}

#[test]
fn a_home_whose_disk_is_full_failed_or_stalled_holds_up_no_other_replica() {
    for (bad, fault) in ["c0", "c1", "c2"].into_iter().cartesian_product([Fault::Full, Fault::FailingSync, Fault::None])
    {
        let mut world = World::new(3, 3, &[field("ship", &["{east}"]), field("truck", &["{east}"])]);
        world.run_for(A_WHILE);
        let (index, sound) =
            (world.index(bad), ["c0", "c1", "c2", "ship", "truck"].into_iter().filter(|it| *it != bad));
        let syncing = [TaskKind::WriteLog, TaskKind::WriteBack];
        syncing.into_iter().for_each(|kind| world.hold(index, kind, fault == Fault::None));
        break_disk(&mut world, bad, fault);
        let sound = sound.collect_vec();
        for _ in 0..3 {
            exchange(&mut world, &sound);
            world.run_for(A_WHILE);
        }
        let took = exchange(&mut world, &sound);
        assert!(took < Duration::from_secs(2), "{bad} with {fault:?}: {took:?}");

        syncing.into_iter().for_each(|kind| world.hold(index, kind, false));
        world.cell(bad).set_fault(Fault::None);
        (fault == Fault::FailingSync).then(|| world.restart(bad));
        world.settle();
        world.run_until(|world| link_count(world) == 4);
    }
}

#[test]
fn two_homes_go_round_a_third_that_is_paused_or_congested_within_a_second_or_two() {
    for (slow, source, target) in ["c0", "c1", "c2"].into_iter().permutations(3).map(|it| (it[0], it[1], it[2])) {
        for (from, to) in [(source, slow), (slow, target)] {
            let mut world = World::new(3, 3, &[]);
            world.run_for(A_WHILE);
            let (from, to, until) = (world.index(from), world.index(to), world.now + A_WHILE);
            world.hold_back(from, to, &[SimLane::SyncBulk, SimLane::SyncControl, SimLane::Control], until);
            world.write(source, KEY);
            let took = world.run_until(|world| world.known_writes(target, KEY) == 1);
            assert!(took < Duration::from_secs(2), "from {source} to {target}: {took:?}");
            world.run_for(2 * A_WHILE);
            assert_eq!(link_count(&world), 2);
        }
    }
}

#[test]
fn four_homes_stay_connected_under_every_partition_that_leaves_them_a_way() {
    let homes = ["c0", "c1", "c2", "c3"];
    let cuts = homes.into_iter().tuple_combinations::<(_, _)>().powerset().filter(|cuts| cuts.len() <= 3);
    let isolates =
        |cuts: &[(&str, &str)], home: &str| cuts.iter().filter(|it| it.0 == home || it.1 == home).count() == 3;
    for cuts in cuts.filter(|cuts| !homes.iter().any(|home| isolates(cuts, home))) {
        let mut world = World::new(4, 4, &[]);
        cut(&mut world, &cuts);
        exchange(&mut world, &homes);
    }
}

#[test]
fn a_field_cell_attaches_to_both_sides_of_a_split_core_but_only_once_to_each() {
    for alone in ["c0", "c1", "c2"] {
        let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
        cut(&mut world, &["c0", "c1", "c2"].map(|other| (alone, other)));
        exchange(&mut world, &["c0", "c1", "c2", "ship"]);
        world.run_for(A_WHILE);
        assert_eq!(world.partners("ship", KEY).len(), 2);
        world.cut.clear();
        world.run_until(|world| link_count(world) == 3);
    }
}

#[test]
fn a_field_cell_attaches_to_a_full_home_that_no_other_reaches() {
    for full in ["c0", "c1"] {
        let mut world = World::new(2, 2, &[field("ship", &["{east}"])]);
        break_disk(&mut world, full, Fault::Full);
        world.run_for(A_WHILE);
        assert_eq!(world.partners("ship", KEY).len(), 1);
        cut(&mut world, &[("c0", "c1")]);
        world.run_until(|world| world.partners("ship", KEY).len() == 2);
    }
}

#[test]
fn a_field_cell_that_reaches_none_of_its_homes_syncs_through_another_core_cell() {
    let mut world = World::new(5, 3, &[field("ship", &["{east}"])]);
    let homes = world.homes(KEY);
    cut(&mut world, &homes.iter().map(|home| ("ship", home.as_str())).collect_vec());
    world.run_for(A_WHILE);
    assert!(world.write("ship", KEY) && world.write(&homes[0], KEY));
    world.run_for(Duration::from_secs(60));
    let ship = world.index("ship");
    assert!(world.links().any(|(from, _)| from == ship));
    let count = world.oracle.operations().len();
    let has_all = ["ship", &homes[0]].map(|cell| world.known_writes(cell, KEY) == count);
    assert_eq!(has_all, [true; 2], "no write crosses a core cell that is no replica");
}

#[test]
fn two_homes_that_are_cut_apart_sync_through_any_core_cell_that_reaches_both() {
    let mut world = World::new(4, 2, &[]);
    let (homes, all) = (world.homes(KEY), ["c0", "c1", "c2", "c3"]);
    let homes = [homes[0].as_str(), &homes[1]];
    cut(&mut world, &[homes.into()]);
    for lost in all.into_iter().filter(|cell| !homes.contains(cell)) {
        world.kill(lost);
        let took = exchange(&mut world, &homes);
        assert!(took < Duration::from_secs(5), "{took:?}");
        world.restart(lost);
    }
}

#[test]
fn a_field_cell_keeps_its_carrier_for_when_a_home_restarts() {
    let mut world = World::new(3, 1, &[field("ship", &["*"])]);
    let home = world.homes(KEY).remove(0);
    let other = ["c0", "c1", "c2"].into_iter().find(|cell| *cell != home).unwrap();
    let carrier = ["c0", "c1", "c2"].into_iter().find(|cell| *cell != home && *cell != other).unwrap();
    // The ship has no need of the carrier's own.
    let moves = world.map.slots().filter(|slot| slot.homes[0].as_str() == carrier).map(|slot| slot.id).collect_vec();
    world.propose("c0", Change::Balance(false)).unwrap();
    for slot in moves {
        world.propose("c0", Change::Move { slot, from: carrier.into(), to: other.into() }).unwrap();
    }
    world.run_for(A_WHILE);
    cut(&mut world, &[("ship", &home), ("ship", other)]);
    for _ in 0..2 {
        world.run_for(A_WHILE);
        exchange(&mut world, &["ship", &home]);
        world.restart(&home);
    }
}

#[test]
fn two_homes_sync_through_a_chain_of_other_core_cells() {
    let mut world = World::new(4, 2, &[]);
    let homes = world.homes(KEY);
    let others = ["c0", "c1", "c2", "c3"].into_iter().filter(|cell| !homes.iter().any(|it| it == cell)).collect_vec();
    cut(&mut world, &[(&homes[0], &homes[1]), (&homes[0], others[1]), (&homes[1], others[0])]);
    assert!(world.write(&homes[0], KEY));
    world.run_for(Duration::from_secs(60));
    assert_eq!(world.known_writes(&homes[1], KEY), 1, "no write crosses two cells in a row that are no replicas");
}

/// Field cells in a row, each of which holds one of these tags.
fn convoy(holds: &[&str]) -> Vec<CellSpec> {
    let names = ["ship", "truck", "camp"];
    let spec = |(index, tag): (usize, &&str)| CellSpec {
        neighbors: Vec::from_iter(index.checked_sub(1).map(|before| names[before].into())),
        peer: Some(names[index].into()),
        ..field(names[index], &[tag])
    };
    holds.iter().enumerate().map(spec).collect()
}

#[test]
fn a_field_cell_syncs_through_neighbours_that_do_not_hold_its_range() {
    let mut world = World::new(3, 1, &convoy(&["{east}", "{west}", "{north}"]));
    let (home, cores) = (world.homes(KEY).remove(0), ["c0", "c1", "c2"]);
    cut(&mut world, &["ship", "truck"].into_iter().cartesian_product(cores).collect_vec());
    world.run_for(A_WHILE);
    let took = exchange(&mut world, &["ship", &home]);
    assert!(took < 2 * A_WHILE, "{took:?}");
    assert_eq!(world.known_writes("truck", KEY), 0);
}

#[test]
fn a_field_cell_that_reaches_one_of_two_split_homes_asks_a_neighbour_for_the_other() {
    let mut world = World::new(2, 2, &convoy(&["{east}", "{west}"]));
    cut(&mut world, &[("c0", "c1"), ("ship", "c1"), ("truck", "c0")]);
    world.run_for(A_WHILE);
    exchange(&mut world, &["c0", "c1", "ship"]);
}

#[test]
fn a_home_that_is_cut_off_from_the_voters_syncs_what_a_field_cell_has_come_to_hold_since() {
    for cut_off in [&["c4"][..], &["c0"], &["c0", "c4"]] {
        let mut world = World::new(5, 5, &[field("ship", &["{west}"])]);
        let others = ["c0", "c1", "c2", "c3", "c4"].into_iter().filter(|cell| !cut_off.contains(cell)).collect_vec();
        cut(&mut world, &cut_off.iter().copied().cartesian_product(others.iter().copied()).collect_vec());
        // The second change comes over a link that has brought a map before.
        for tag in ["{north}", "{east}"] {
            world.propose("c1", Change::Hold("ship".into(), tag.parse().unwrap())).unwrap();
            world.run_for(A_WHILE);
        }
        exchange(&mut world, &["ship", "c1", cut_off[0]]);
    }
}

#[test]
fn a_cut_off_home_takes_no_ships_map_under_which_it_or_a_home_beside_it_would_stop_serving() {
    for cut_off in [&["c0"][..], &["c4"], &["c0", "c4"], &["c4", "c0"]] {
        let mut world = World::new(5, 3, &[field("ship", &["*"])]);
        let others = ["c0", "c1", "c2", "c3", "c4"].into_iter().filter(|cell| !cut_off.contains(cell)).collect_vec();
        let served = world.view(cut_off[0]).served.clone();
        cut(&mut world, &cut_off.iter().copied().cartesian_product(others.iter().copied()).collect_vec());
        cut_off.get(1).inspect(|_| cut(&mut world, &[("ship", cut_off[0])]));
        let is_its = |slot: &&Slot| slot.homes.iter().any(|home| home.as_str() == cut_off[0]);
        let slot = world.map.slots().find(is_its).unwrap().clone();
        let to = others.iter().find(|cell| !slot.homes.contains(&(**cell).into())).unwrap();
        world.propose("c1", Change::Move { slot: slot.id, from: cut_off[0].into(), to: (*to).into() }).unwrap();
        world.run_for(2 * A_WHILE);
        assert_eq!(world.view(cut_off[0]).served, served, "{cut_off:?}");
        let mut keys = (0..).map(|index| format!("key{index}"));
        let key = keys.find(|key| world.serves(cut_off[0], key)).unwrap();
        let count = world.known_writes("ship", &key);
        assert!(world.write(cut_off[0], &key));
        (cut_off.len() == 1).then(|| world.run_until(|world| world.known_writes("ship", &key) > count));
    }
}

/// Cuts the key's first home off from the other core cells, and then moves a slot away from it: the key's, or another.
fn strand_home(world: &mut World, moves_key: bool) -> (String, &'static str) {
    let home = world.homes(KEY).remove(0);
    let others = ["c0", "c1", "c2", "c3", "c4"].into_iter().filter(|cell| *cell != home).collect_vec();
    cut(world, &others.iter().map(|other| (home.as_str(), *other)).collect_vec());
    let of_key = world.map.slot_at(Position::of(KEY.as_bytes())).id;
    let is_its = |slot: &&Slot| slot.homes.contains(&home.as_str().into()) && (slot.id == of_key) == moves_key;
    let slot = world.map.slots().find(is_its).unwrap().clone();
    let to = others.iter().find(|cell| !slot.homes.contains(&(**cell).into())).unwrap();
    world.propose(others[0], Change::Move { slot: slot.id, from: home.as_str().into(), to: (*to).into() }).unwrap();
    let other_home = others.into_iter().find(|cell| world.serves(cell, KEY)).unwrap();
    (home, other_home)
}

#[test]
fn a_home_that_declines_such_a_map_syncs_the_holds_that_are_in_it() {
    for is_new_cell in [false, true] {
        let mut world = World::new(5, 4, &Vec::from_iter((!is_new_cell).then(|| field("ship", &["{west}"]))));
        let (home, other) = strand_home(&mut world, false);
        let served = world.view(&home).served.clone();
        is_new_cell.then(|| world.add(field("ship", &["{west}"])));
        // The hold comes after a map has been declined already.
        world.run_for(A_WHILE);
        world.propose(other, Change::Hold("ship".into(), "{east}".parse().unwrap())).unwrap();
        world.run_until(|world| world.serves("ship", KEY));
        for restarted in [&home, "ship"] {
            exchange(&mut world, &[&home, "ship", other]);
            world.restart(restarted);
            world.run_until(|world| world.serves(restarted, KEY));
        }
        assert_eq!(world.view(&home).served, served);

        // That home answers no question of the ship's, which must not wait for it.
        cut(
            &mut world,
            &["c0", "c1", "c2", "c3", "c4"].into_iter().filter(|it| *it != home).map(|it| ("ship", it)).collect_vec(),
        );
        world.restart("ship");
        world.run_until(|world| world.serves("ship", KEY));
        exchange(&mut world, &[&home, "ship"]);
        world.cut.clear();
        world.settle();
    }
}

#[test]
fn a_home_that_serves_a_range_by_its_old_map_syncs_it_with_a_field_cell_that_knows_it_to_be_leaving() {
    let mut world = World::new(5, 4, &[field("ship", &["*"])]);
    let (home, other) = strand_home(&mut world, true);
    world.run_for(A_WHILE);
    let listing = world.map.range_at(Position::of(KEY.as_bytes())).member(&home.as_str().into()).unwrap().status;
    assert_eq!(listing, Status::Leaving);
    exchange(&mut world, &[&home, "ship", other]);
    world.cut.clear();
    world.settle();
}

#[test]
fn a_neighbour_that_cannot_be_dialed_hides_no_other_way() {
    let mut fields = convoy(&["{east}", "{west}", "{north}"]);
    fields.push(CellSpec { neighbors: vec!["truck".into()], ..field("barge", &["{south}"]) });
    let mut world = World::new(1, 1, &fields);
    cut(&mut world, &[("ship", "c0"), ("truck", "c0")]);
    world.run_for(A_WHILE);
    exchange(&mut world, &["ship", "c0"]);
}

#[test]
fn a_neighbour_that_is_leaving_the_range_carries_its_link() {
    let mut world = World::new(3, 3, &convoy(&["{east}", "{east}"]));
    cut(&mut world, &["c0", "c1", "c2"].map(|core| ("ship", core)));
    // Its handover cannot end while a home is down.
    world.kill("c2");
    world.run_for(A_WHILE);
    world.propose("c0", Change::Release("truck".into(), "{east}".parse().unwrap())).unwrap();
    world.run_for(A_WHILE);
    exchange(&mut world, &["ship", "c0"]);
}

#[test]
fn a_neighbour_carries_no_link_if_its_line_is_rationed_or_it_can_relay_the_range() {
    for (tag, sync_limit) in [("{west}", Some(50_000)), ("{east}", None)] {
        let mut fields = convoy(&["{east}", tag]);
        fields[1].sync_limit = sync_limit;
        let mut world = World::new(2, 2, &fields);
        cut(&mut world, &[("ship", "c0"), ("ship", "c1")]);
        world.run_for(3 * A_WHILE);
        let (ship, truck) = (world.index("ship"), world.index("truck"));
        assert!(world.links().all(|(from, to)| from != ship || to == truck));
    }
}

#[test]
fn the_search_for_a_home_that_is_down_ends_when_nobody_needs_it() {
    let mut world = World::new(6, 2, &[]);
    world.run_for(A_WHILE);
    let (links, home) = (world.links().count(), world.homes(KEY).remove(0));
    world.kill(&home);
    world.run_for(2 * A_WHILE);
    world.restart(&home);
    world.run_until(|world| world.links().count() == links);
    world.run_for(4 * A_WHILE);
    assert_eq!(world.links().count(), links);
}

#[test]
fn homes_that_only_a_field_cell_joins_name_each_other_as_apart() {
    let mut world = World::new(2, 2, &[field("ship", &["{west}"])]);
    let apart = |world: &World| ["c0", "c1", "ship"].map(|cell| world.view(cell).homes_apart.iter().join(" "));
    world.run_until(|world| apart(world) == ["", "", ""]);
    cut(&mut world, &[("c0", "c1")]);
    assert!(world.write("c0", KEY));
    world.run_for(Duration::from_secs(60));
    assert_eq!(world.known_writes("c1", KEY), 0, "a ship's line carries the depots' writes");
    assert_eq!(apart(&world), ["c1", "c0", ""]);
    world.cut.clear();
    world.run_until(|world| world.known_writes("c1", KEY) == 1 && apart(world) == ["", "", ""]);
}

/// Seed 76008643 of release 0.8.0, in which a `STRICT` read at the ship lacked the new home's write.
#[test]
fn a_ship_syncs_with_a_new_home_that_its_own_does_not_know_to_be_active() {
    // The name decides which home it prefers.
    ["ship", "truck", "mule", "boat", "camp"].into_iter().for_each(exchange_beside_a_declined_map);
}

fn exchange_beside_a_declined_map(ship: &str) {
    let mut world = World::new(3, 2, &[field(ship, &["{east}"])]);
    world.settle();
    let (own, homes, at) = (world.partners(ship, KEY)[0].to_owned(), world.homes(KEY), Position::of(KEY.as_bytes()));
    let old = homes.iter().find(|home| **home != own).unwrap();
    let new = ["c0", "c1", "c2"].into_iter().find(|core| homes.iter().all(|home| home != core)).unwrap();
    let status_at = |world: &World, cell: &str| {
        world.view(cell).map.as_ref().unwrap().range_at(at).member(&new.into()).map(|it| it.status)
    };
    cut(&mut world, &[(&own, new), (&own, old)]);
    world.run_for(A_WHILE);
    // The ship's home declines the later map, since that takes another slot from it.
    let slot = world.map.slot_at(at).id;
    let is_other = |it: &&Slot| it.id != slot && !it.homes.contains(&new.into());
    let other = world.map.slots().find(is_other).unwrap().id;
    world.propose(old, Change::Move { slot: other, from: own.as_str().into(), to: new.into() }).unwrap();
    world.run_for(A_WHILE);
    world.propose(old, Change::Move { slot, from: old.as_str().into(), to: new.into() }).unwrap();
    world.run_until(|world| status_at(world, ship) == Some(Status::Active));
    world.run_for(A_WHILE);
    assert_eq!(status_at(&world, &own), None);
    assert!(exchange(&mut world, &[&own, new, ship]) < Duration::from_secs(5));
}

#[test]
fn neighbours_sync_exactly_while_no_home_joins_them() {
    let mut world = World::new(2, 2, &neighbors());
    cut(&mut world, &[("c0", "c1"), ("ship", "c1"), ("truck", "c0")]);
    exchange(&mut world, &["c0", "c1", "ship", "truck"]);
    world.cut.clear();
    world.run_until(|world| link_count(world) == 3);

    world.kill("c0");
    world.run_for(A_WHILE);
    assert_eq!(link_count(&world), 2);
    break_disk(&mut world, "c1", Fault::Full);
    exchange(&mut world, &["ship", "truck"]);
}
