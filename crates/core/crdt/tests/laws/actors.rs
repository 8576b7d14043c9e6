//! What an actor's id tells of its cell and of the release that made it.

use cellmesh_crdt::{Actor, CellId};
use proptest::prelude::*;

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn a_cells_early_and_late_actors_are_all_its_own_and_never_alike(name in "[a-z0-9-]{1,12}", bits: [u64; 2]) {
        let cell = CellId::from(name.as_str());
        let early = Actor::early_of_cell(&cell, bits[0]);
        let first = Actor::of_cell(&cell, bits[1]);
        prop_assert!(early.is_of(&cell));
        for late in [first, first.successor(bits[0]), Actor::of_twin(&cell, bits[1])] {
            prop_assert!(late.is_of(&cell) && late.has_late_mark());
            prop_assert!(late.name_bits() != early.name_bits() && late.other_name_bits() == early.name_bits());
        }
        prop_assert!(Actor::of_twin(&cell, bits[1]).is_of_twin(&cell));
    }
}
