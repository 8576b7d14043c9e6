//! Wall clocks that are far off.

use std::time::Duration;

use cellmesh_sim::World as Simulator;

use crate::world::{World, field};

const TEN_YEARS_MS: i64 = 10 * 365 * 86_400_000;
const AT_1970_MS: i64 = -(Simulator::FIRST_UNIX_MS as i64);

fn assert_all_on_time(world: &mut World) {
    world.run_for(Duration::from_secs(2));
    for cell in world.running() {
        let name = &cell.spec.name;
        let time_ms = cell.now(world.now).corrected(cell.view().clock_origin_ms).unix_ms;
        assert!(time_ms.abs_diff(world.true_ms()) < 500, "{name} goes by {time_ms}");
    }
}

#[test]
fn one_wrong_clock_is_corrected_and_drags_nobody_along() {
    for (cell, error_ms) in [("ship", TEN_YEARS_MS), ("ship", AT_1970_MS), ("c0", TEN_YEARS_MS), ("c2", AT_1970_MS)] {
        let mut world = World::new(3, 3, &[field("ship", &["*"])]);
        world.cell(cell).clock_error_ms = error_ms;
        assert_all_on_time(&mut world);
        world.dark.insert(cell.into());
        world.restart(cell);
        assert_all_on_time(&mut world);
        world.cell(cell).clock_error_ms = 0;
        assert_all_on_time(&mut world);
        world.restart(cell);
        assert_all_on_time(&mut world);
        assert_eq!(world.view(cell).clock_origin_ms, None);
    }
}

#[test]
fn two_core_cells_that_disagree_keep_the_time_that_they_last_agreed_on() {
    for (cell, restarts) in [("c0", false), ("c1", false), ("c0", true)] {
        let mut world = World::new(2, 2, &[field("ship", &["*"])]);
        world.cell(cell).clock_error_ms = TEN_YEARS_MS;
        restarts.then(|| world.restart(cell));
        assert_all_on_time(&mut world);
        world.cell(cell).clock_error_ms = 0;
        assert_all_on_time(&mut world);
    }
}

#[test]
fn two_core_cells_that_never_agreed_correct_only_a_clock_that_cannot_be_right() {
    let start_with = |error_ms| {
        let mut world = World::new(2, 2, &[]);
        world.kill("c1");
        world.cell("c0").clock_error_ms = error_ms;
        ["c0", "c1"].into_iter().for_each(|cell| world.restart(cell));
        world
    };
    assert_all_on_time(&mut start_with(AT_1970_MS));
    let mut world = start_with(TEN_YEARS_MS);
    world.run_for(Duration::from_secs(2));
    assert_eq!(["c0", "c1"].map(|cell| world.view(cell).clock_origin_ms), [None; 2]);
}
