//! What cells tell of themselves: how soon it is known, and what that costs.

use std::time::Duration;

use cellmesh_mesh::{Checkup, Vitals};
use cellmesh_sim::SimLane;
use itertools::Itertools;

use crate::retiring::truck_behind_a_ship;
use crate::world::{World, field};

const ROW_AGE_MAX: Duration = Duration::from_secs(28);
const GIB: u64 = 1 << 30;

fn with_free(bytes: u64) -> Checkup {
    Checkup { is_writable: true, disk_free_bytes: Some(bytes), ..Checkup::default() }
}

fn check(world: &mut World, cell: &str, checkup: Checkup) {
    let now = world.clock(cell);
    world.cell(cell).mesh().handle_checkup(checkup, now);
}

fn told(world: &mut World, asked: &str, cell: &str) -> Option<Vitals> {
    world.cell(asked).mesh().fleet().vitals.get(&cell.into()).cloned()
}

fn free_bytes(world: &mut World, asked: &str, cell: &str) -> Option<u64> {
    told(world, asked, cell)?.disk_free_bytes
}

#[test]
fn a_truck_behind_a_ship_is_known_at_every_core_cell_through_restarts_and_other_ways() {
    let mut world = truck_behind_a_ship(3);
    assert_eq!(told(&mut world, "c0", "truck"), None);
    let tell = |world: &mut World, bytes| {
        check(world, "truck", with_free(bytes));
        world.run_for(ROW_AGE_MAX);
        assert_eq!(["c0", "c1", "c2", "ship"].map(|asked| free_bytes(world, asked, "truck")), [Some(bytes); 4]);
    };
    tell(&mut world, 9 * GIB);
    tell(&mut world, 8 * GIB);
    world.cut.clear();
    world.restart("truck");
    tell(&mut world, 7 * GIB);

    world.dark.insert("truck".into());
    world.run_for(Duration::from_secs(5));
    ["c0", "c1", "c2"].into_iter().for_each(|core| world.kill(core));
    world.restart("c1");
    world.run_for(Duration::from_secs(5));
    assert_eq!(free_bytes(&mut world, "c1", "truck"), Some(7 * GIB));
}

#[test]
fn vitals_that_stand_still_cost_nothing_and_a_disk_that_keeps_filling_little() {
    let mut world = World::new(7, 3, &[field("ship", &["{east}"])]);
    let cells = ["c0", "c1", "c2", "c3", "c4", "c5", "c6", "ship"];
    cells.into_iter().for_each(|cell| check(&mut world, cell, with_free(900 * GIB)));
    world.run_for(ROW_AGE_MAX);
    let sent = |world: &World| world.network.messages_sent(&[SimLane::Control]);
    let before = sent(&world);
    world.run_for(ROW_AGE_MAX);
    assert_eq!((sent(&world), world.cell("ship").mesh().wake_at()), (before, None));

    for step in 1..=30 {
        check(&mut world, "ship", with_free((900 - step) * GIB));
        world.run_for(Duration::from_secs(2));
    }
    world.run_for(ROW_AGE_MAX);
    assert_eq!(cells.map(|asked| free_bytes(&mut world, asked, "ship")), [Some(870 * GIB); 8]);
    // Five readings, each at most once over the ship's link and each way between the voters and to the two others.
    assert!(sent(&world) - before <= 5 * (1 + 20 + 2), "{} messages", sent(&world) - before);
}

#[test]
fn a_stall_counts_while_the_cell_is_heard_and_through_a_short_darkness() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let after = |world: &mut World, seconds| {
        world.run_for(Duration::from_secs(seconds));
        world.cell("c0").mesh().fleet().stalled_seconds(&"ship".into())
    };
    check(&mut world, "ship", Checkup { is_stuck: true, ..with_free(GIB) });
    assert!((40..=60).contains(&after(&mut world, 60)));
    for (dark_seconds, expected) in [(10, 70..=90), (100, 5..=20)] {
        world.dark.insert("ship".into());
        assert_eq!(after(&mut world, dark_seconds), 0);
        world.dark.clear();
        let stalled = after(&mut world, 20);
        assert!(expected.contains(&stalled), "{stalled} s after {dark_seconds} s of darkness");
    }
    check(&mut world, "ship", with_free(GIB));
    assert_eq!(after(&mut world, 3), 0);
}

#[test]
fn the_map_cannot_change_while_only_a_voter_that_is_behind_reaches_a_majority() {
    // With more copies, the hub would carry links between the others.
    let (mut world, voters) = (World::new(5, 1, &[]), ["c0", "c1", "c2", "c3", "c4"]);
    let can_change = |world: &mut World, indexes: [u64; 5]| {
        for (cell, index) in voters.into_iter().zip(indexes) {
            let (electorate, log_end) = (vec![voters.map(Into::into).into()], Some([0, 1, index]));
            check(world, cell, Checkup { electorate, log_end, ..with_free(GIB) });
        }
        world.run_for(ROW_AGE_MAX);
        voters.map(|cell| world.cell(cell).mesh().fleet().map_can_change)
    };
    assert_eq!(can_change(&mut world, [6, 7, 7, 7, 7]), [true; 5]);
    let spokes = voters[1..].iter().tuple_combinations();
    world.cut.extend(spokes.map(|(one, other)| ((*one).into(), (*other).into())));
    assert_eq!(can_change(&mut world, [6, 7, 7, 7, 7]), [false; 5]);
    assert_eq!(can_change(&mut world, [7, 7, 7, 8, 8]), [true; 5]);
}
