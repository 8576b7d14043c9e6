//! Operators' decisions from a lost history.

use cellmesh_crdt::Tier;
use cellmesh_map::{CellSpec, Change, Map, Stretch};

use crate::{announce, core, formed, ship};

fn decide(map: &mut Map, token: u64, change: Change) {
    map.apply(&Change::Once { token, change: change.into() }).unwrap();
}

fn recall(map: &mut Map, lost: &Map) {
    map.recall(lost).into_iter().for_each(|change| _ = map.apply(&change).unwrap());
    assert_eq!(map.recall(lost), None);
}

fn tag(name: &str) -> Stretch {
    name.parse().unwrap()
}

fn backup() -> Map {
    let mut map = formed(2, (0..4).map(core).chain([ship(), CellSpec::new("truck", Tier::Field)]));
    decide(&mut map, 1, Change::Retire("truck".into()));
    map
}

#[test]
fn lost_decisions_are_made_again() {
    let (mut map, mut lost) = (backup(), backup());
    ["camp", "stolen"].into_iter().for_each(|name| announce(&mut lost, &CellSpec::new(name, Tier::Field), 9));
    let changes = [
        Change::Retire("stolen".into()),
        Change::Admit("truck".into()),
        Change::Drain("c3".into()),
        Change::Hold("camp".into(), tag("{north}")),
        Change::Hold("ship".into(), tag("{west}")),
        Change::Hold("ship".into(), tag("{south}")),
        Change::Release("ship".into(), tag("{south}")),
        Change::Release("ship".into(), tag("{east}")),
        Change::Priority(tag("{west}"), 5),
        Change::Balance(false),
    ];
    changes.into_iter().zip(2..).for_each(|(change, token)| decide(&mut lost, token, change));
    recall(&mut map, &lost);
    for cell in lost.cells().filter(|cell| !cell.is_core()) {
        assert_eq!(map.held_by(cell.name()), lost.held_by(cell.name()));
        assert_eq!(map.cell(cell.name()).unwrap().granted, cell.granted);
    }
    assert!(map.cells().map(|cell| cell.standing).eq(lost.cells().map(|cell| cell.standing)));
    assert!(map.priorities().eq(lost.priorities()) && !map.is_balancing());
}

#[test]
fn later_decisions_stand() {
    let (mut map, mut lost) = (backup(), backup());
    decide(&mut lost, 2, Change::Hold("ship".into(), tag("{west}")));
    decide(&mut map, 3, Change::Hold("ship".into(), tag("{north}")));
    decide(&mut map, 4, Change::Release("ship".into(), tag("{east}")));
    decide(&mut map, 5, Change::Retire("c3".into()));
    decide(&mut map, 6, Change::Admit("truck".into()));
    recall(&mut map, &lost);
    assert_eq!(map.held_by(&"ship".into()), ["{west}", "{north}"].map(|name| tag(name).span()).into_iter().collect());
    assert_eq!(["c3", "truck"].map(|name| map.cell(&name.into()).unwrap().is_retired()), [true, false]);
}

#[test]
fn maps_of_one_lost_history_may_come_in_any_order() {
    let mut earlier = backup();
    decide(&mut earlier, 2, Change::Retire("ship".into()));
    let mut later = earlier.clone();
    decide(&mut later, 3, Change::Admit("ship".into()));
    for order in [[&earlier, &later], [&later, &earlier]] {
        let mut map = backup();
        order.into_iter().for_each(|lost| recall(&mut map, lost));
        assert_eq!(map.held_by(&"ship".into()), later.held_by(&"ship".into()));
    }
}

#[test]
fn a_map_that_is_only_old_undoes_nothing() {
    let (mut map, old) = (backup(), backup());
    decide(&mut map, 2, Change::Admit("truck".into()));
    for token in 3..1100 {
        decide(&mut map, token, Change::Balance(false));
        assert_eq!(map.recall(&old), None);
    }
}
