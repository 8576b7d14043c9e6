//! A small run of the yardstick for slow depots. `cellmesh-sim limp` runs it whole.

use std::time::Duration;

use cellmesh_crdt::planted::{Chore, chore_count};
use cellmesh_sim::Limping;

const SMALL: Limping =
    Limping { depots: 8, short: 2, short_percent: 30, seconds: 4, seconds_after: 2, ..Limping::FULL };

#[test]
fn depots_that_are_short_of_processors_leave_no_trouble_behind() {
    let figures = SMALL.run(|_, _| ());
    let [short, sound] = figures.busy_percents;
    assert!(short > sound && figures.short.percentile(99) > figures.calm.percentile(99), "none is short:\n{figures}");
    assert_eq!(figures.calm.refused() + figures.short.refused(), 0, "{figures}");
    assert!(figures.short.percentile(99) < Duration::from_millis(200), "{figures}");
    assert!(figures.outlasting < Duration::from_secs(1), "{figures}");
    assert!(figures.after.percentile(50) < Duration::from_millis(10), "{figures}");
}

#[test]
fn a_run_that_charges_for_work_replays_exactly() {
    let plan = Limping { depots: 4, short: 1, rate: 200, short_percent: 10, seconds: 1, seconds_after: 0, ..SMALL };
    assert_eq!(plan.run(|_, _| ()), plan.run(|_, _| ()));
}

#[test]
fn routers_do_a_few_steps_for_each_request_when_most_of_ten_homes_are_late() {
    let plan = Limping { depots: 14, copies: 10, short: 11, short_percent: 3, seconds: 3, seconds_after: 0, ..SMALL };
    let figures = plan.run(|_, _| ());
    assert!(figures.short.percentile(99) > Duration::from_millis(100), "none is late:\n{figures}");
    // Three depots have clients, for five seconds, and forward four requests in fourteen.
    let each = chore_count(Chore::Weighing) / (3 * 5 * u32::from(plan.rate) * 4 / 14);
    assert!((1..=20).contains(&each), "{each} for each request");
}
