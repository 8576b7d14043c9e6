//! One move, with no link cut and no cell stopped.

use cellmesh_ahead::Mode;
use cellmesh_crdt::Position;
use cellmesh_sim::{SimLane, TaskKind};

use crate::voyage::{SHIP, Voyage, key, seconds};

/// Moves the slot away from one of its homes. `slow_down` is given that home.
fn move_once(copies: usize, home: usize, slow_down: impl Fn(&mut Voyage, usize)) {
    let (mut voyage, key) = (Voyage::new(copies, &[SimLane::SyncBulk], seconds(61)), key(0));
    let (homes, others) = voyage.depots(&key);
    [Mode::Strict, Mode::Merged].into_iter().for_each(|mode| voyage.read(mode));
    slow_down(&mut voyage, homes[home]);
    voyage.move_slot(&key, homes[home], others[0]);
    voyage.pass(seconds(8));
    let (range, answered) = (voyage.sim.map.range_at(Position::of(key.as_bytes())), voyage.answered);
    assert!(range.member(&voyage.sim.cells[homes[home]].spec.name).is_none(), "the move has not ended");
    voyage.pass(seconds(3));
    assert!(voyage.answered > answered, "reads are refused for good");
}

#[test]
fn a_home_that_has_just_been_filled_gives_no_old_value() {
    for (copies, home) in [(1, 0), (2, 0), (2, 1)] {
        move_once(copies, home, |_, _| ());
    }
}

#[test]
fn the_only_home_that_knows_of_a_backlog_does_not_leave_before_it_has_told_of_that() {
    move_once(1, 0, |voyage, home| {
        voyage.sim.slow(home, TaskKind::Ahead, Some(seconds(2)));
        voyage.sim.slow(SHIP, TaskKind::Mesh, Some(seconds(2)));
    });
}
