//! The depot that a field cell syncs with falls silent while a backlog is overdue. Its other homes are well, so no read is old.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_sim::SimLane;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::voyage::{BYSTANDER, DEPOTS, SHIP, Voyage, key, seconds};

fn uplink(voyage: &Voyage, cell: usize) -> usize {
    let mut ends = voyage.sim.cells[cell].ends.iter();
    *ends.find(|(_, end)| !end.spans.is_empty()).expect("it syncs with a home").0
}

/// Depots give it up after 4 s, and field cells on far lines after 7 s.
fn freeze(voyage: &mut Voyage, depot: usize) {
    let cut_from = |cells: usize| {
        let others = (0..cells).filter(|cell| *cell != depot);
        BTreeSet::from_iter(others.flat_map(|cell| [(cell, depot), (depot, cell)]))
    };
    voyage.frozen = Some(depot);
    voyage.pass(Duration::from_millis(4100));
    voyage.sim.block_only(cut_from(DEPOTS));
    voyage.pass(seconds(3));
    voyage.sim.block_only(cut_from(SHIP + 1));
    voyage.pass(seconds(12));
    let answered = voyage.answered;
    voyage.pass(seconds(5));
    assert!(voyage.answered > answered + 5, "reads do not go on");
}

/// The fault comes at several points between two pings.
fn at_each_moment(play: impl Fn(&mut Voyage) + Sync) {
    iproduct!([2, 3], 0..4).collect_vec().into_par_iter().for_each(|(copies, moment)| {
        let mut voyage = Voyage::new(copies, &[SimLane::SyncBulk], seconds(30));
        (voyage.ping_gap, voyage.sim.limits.delay_max) = (Duration::from_millis(4900), Duration::from_millis(150));
        voyage.pass(seconds(35) + Duration::from_millis(1200) * moment);
        voyage.read(Mode::Merged);
        play(&mut voyage);
    });
}

#[test]
fn the_home_of_the_ship_falls_silent() {
    at_each_moment(|voyage| freeze(voyage, uplink(voyage, SHIP)));
}

#[test]
fn the_home_of_a_bystander_falls_silent() {
    at_each_moment(|voyage| freeze(voyage, uplink(voyage, BYSTANDER)));
}

#[test]
fn the_ships_word_of_its_silent_home_is_behind_a_queue() {
    at_each_moment(|voyage| {
        let depot = uplink(voyage, SHIP);
        // The queue's bytes keep coming.
        voyage.ping_gap = Duration::ZERO;
        for home in voyage.depots(&key(0)).0.into_iter().filter(|home| *home != depot) {
            voyage.delay((SHIP, home), SimLane::Goals, seconds(6));
        }
        freeze(voyage, depot);
    });
}

#[test]
fn a_field_cell_keeps_a_second_home_linked_only_while_writes_are_nearly_due() {
    let homes_linked = |voyage: &Voyage| {
        let homes = voyage.depots(&key(0)).0;
        let is_wanted = |cell: usize, home: &usize| voyage.sim.cells[cell].wants(&voyage.sim.cells[*home].spec.name);
        [SHIP, BYSTANDER].map(|cell| homes.iter().filter(|home| is_wanted(cell, home)).count())
    };
    let mut voyage = Voyage::new(3, &[SimLane::SyncBulk], seconds(25));
    assert_eq!(homes_linked(&voyage), [1, 1]);
    voyage.pass(seconds(25));
    assert_eq!(homes_linked(&voyage), [2, 2]);
    voyage.end();
    voyage.pass(seconds(20));
    assert_eq!(homes_linked(&voyage), [1, 1]);
}
