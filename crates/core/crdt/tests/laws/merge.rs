//! Merging whole states of one unit is a join: its result depends only on which writes were seen.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Blob, Dot, Frame, Part, RING, Reach, Unit, Vector, Version};
use proptest::prelude::*;

const CELLS: usize = 3;

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    known: Vector,
    unit: Unit,
    /// The naive model: every dot that was ever added, and every dot that was ever replaced or removed.
    added: BTreeSet<Dot>,
    tombstones: BTreeSet<Dot>,
}

impl State {
    fn write(&mut self, actor: Actor, part: u8, removes: bool) {
        let dot = Dot { actor, sequence: self.known.get(actor) + 1 };
        self.tombstones.extend(self.unit.versions(&[part]).iter().map(|version| version.dot));
        let added = (!removes).then_some(dot);
        self.added.extend(added);
        let versions = added.into_iter().map(|dot| Version { dot, time_ms: 0, payload: Blob::default() }).collect();
        self.unit.set(Part { name: [part].into(), versions });
        self.known = self.known.with(dot);
    }

    fn merged(&self, other: &Self, reach: Reach) -> Self {
        let (base, upto) = (Vector::default(), other.known.clone());
        let frame = Frame {
            swept: true,
            removals: cellmesh_crdt::Removals::unknown(&upto),
            ..Frame::rise(RING.clone(), base, upto)
        };
        let mut unit = self.unit.clone();
        frame.merge_unit(&self.known, &mut unit, &other.unit, reach);
        assert!(reach != Reach::Whole || unit == frame.merged_whole(&self.known, &self.unit, &other.unit));
        let (added, tombstones) = (&self.added | &other.added, &self.tombstones | &other.tombstones);
        Self { known: self.known.join(&other.known), unit, added, tombstones }
    }
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn parts_that_change_together_end_as_they_would_one_by_one(
        rounds in prop::collection::vec(prop::collection::btree_map(0..60u8, 0..3u64, 0..40), 0..6),
    ) {
        let [mut state, mut delta, mut plain_state, mut plain_delta]: [Unit; 4] = Default::default();
        for changes in rounds {
            let parts = changes.into_iter().map(|(name, sequence)| {
                let version = Version { dot: Dot { actor: Actor(1), sequence }, time_ms: 0, payload: Blob::default() };
                Part { name: [name].into(), versions: (sequence > 0).then_some(version).into_iter().collect() }
            });
            let parts = Vec::from_iter(parts);
            parts.iter().for_each(|part| plain_state.set(part.clone()));
            parts.iter().for_each(|part| plain_delta.list(part.clone()));
            state.set_all(parts.clone());
            delta.list_all(parts);
            prop_assert_eq!((&state, &delta), (&plain_state, &plain_delta));
        }
    }

    #[test]
    fn merging_is_a_join_and_equals_a_set_with_tombstones(
        steps in prop::collection::vec((0..CELLS, 0..CELLS, 0..3u8, 0..3u8), 0..40),
        reach in prop::sample::select(vec![Reach::Whole, Reach::Swept]),
    ) {
        let mut cells: [State; CELLS] = Default::default();
        for (cell, other, part, action) in steps {
            match action {
                0 => cells[cell] = cells[cell].merged(&cells[other], reach),
                _ => cells[cell].write(Actor(cell as u64 + 1), part, action == 1),
            }
            let State { unit, added, tombstones, .. } = &cells[cell];
            let live: BTreeSet<Dot> = unit.parts.iter().flat_map(|part| &part.versions).map(|live| live.dot).collect();
            prop_assert_eq!(live, added - tombstones);
        }
        let [a, b, c] = &cells;
        prop_assert_eq!(&a.merged(a, reach), a);
        prop_assert_eq!(a.merged(b, reach), b.merged(a, reach));
        prop_assert_eq!(a.merged(b, reach).merged(c, reach), a.merged(&b.merged(c, reach), reach));
    }
}
