//! Names that are retired before their cells have joined.

use cellmesh_map::{Cell, CellSpec, Change, DiskId, Map};

use crate::{announce, core, formed, ship};

fn decide(map: &mut Map, token: u64, change: Change) {
    map.apply(&map.with_token(change, token)).unwrap();
}

fn recalled(mut map: Map, lost: &Map) -> Map {
    map.recall(lost).into_iter().for_each(|change| _ = map.apply(&change).unwrap());
    assert_eq!(map.recall(lost), None);
    map
}

/// The map before all, after the retirement, after the admission, and after the cell has joined.
fn history(spec: &CellSpec) -> [Map; 4] {
    let before = formed(2, (0..3).map(core)).finished();
    let mut retired = before.clone();
    decide(&mut retired, 1, Change::retire_unjoined(&spec.name));
    let mut admitted = retired.clone();
    decide(&mut admitted, 2, Change::Admit(spec.name.clone()));
    let mut joined = admitted.clone();
    announce(&mut joined, spec, 7);
    [before, retired, admitted, joined]
}

#[test]
fn such_a_cell_cannot_join_until_it_is_admitted_and_then_joins_as_if_nothing_had_happened() {
    for spec in [ship(), core(3)] {
        let [mut before, mut retired, mut admitted, joined] = history(&spec);
        assert!(retired.apply(&Change::Announce { spec: spec.clone(), disk: DiskId(7), replaces: 0 }).is_err());
        assert!(admitted.cells().eq(before.cells()));
        announce(&mut before, &spec, 7);
        assert_eq!(joined.cell(&spec.name).unwrap().spec, spec);
        assert_eq!((joined.held_by(&spec.name), joined.voters()), (before.held_by(&spec.name), before.voters()));
        decide(&mut admitted, 3, Change::retire_unjoined(&spec.name));
        assert!(admitted.cell(&spec.name).is_some_and(Cell::is_retired));
    }
}

#[test]
fn restored_voters_get_each_step_back() {
    for spec in [ship(), core(3)] {
        let (maps, name) = (history(&spec), &spec.name);
        for (present, lost) in (0..4).flat_map(|present| (0..4).map(move |lost| (present, lost))) {
            let mut map = recalled(maps[present].clone(), &maps[lost]);
            assert_eq!(map.cell(name).is_some_and(Cell::is_retired), present.max(lost) == 1, "{present}, {lost}");
            if present.max(lost) > 1 {
                announce(&mut map, &spec, 7);
                assert_eq!(map.held_by(name), maps[3].held_by(name), "{present}, {lost}");
            }
        }
    }
}

#[test]
fn a_lost_retirement_shuts_out_the_cell_that_has_joined_the_restored_voters_meanwhile() {
    for spec in [ship(), core(3)] {
        let [mut map, retired, ..] = history(&spec);
        announce(&mut map, &spec, 7);
        assert!(recalled(map, &retired).cell(&spec.name).is_some_and(Cell::is_retired));
    }
}
