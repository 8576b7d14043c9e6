//! The heirs of lost voters.

use cellmesh_crdt::CellId;
use cellmesh_map::{CellSpec, Change, Map, Observations, Report};

use crate::{core, formed};

/// One cell for each letter, which names its zone.
fn in_zones(zones: &str) -> Map {
    formed(3, zones.chars().enumerate().map(|(index, zone)| CellSpec { zone: Some(zone.into()), ..core(index) }))
}

fn names(indexes: &[usize]) -> Vec<CellId> {
    indexes.iter().map(|index| core(*index).name).collect()
}

fn without(map: &Map, lost: &[usize], dark: &[usize]) -> Observations {
    let away = names(&[lost, dark].concat());
    let heard = map.cells().map(|cell| cell.name().clone()).filter(|name| !away.contains(name));
    let reports = heard.map(|name| (name, Report::default())).collect();
    Observations { reports, lost: names(lost).into_iter().collect(), ..Observations::default() }
}

fn voters_after(zones: &str, lost: &[usize], dark: &[usize]) -> Vec<CellId> {
    let mut map = in_zones(zones).finished();
    if let Some(change) = map.plan_voters(&without(&map, lost, dark)) {
        let version = map.apply(&change).unwrap();
        assert_eq!(map.apply(&change), Ok(version), "a second copy has no effect");
    }
    assert_eq!(map.plan_voters(&without(&map, lost, dark)), None);
    map.voters().to_vec()
}

#[test]
fn each_heir_is_a_linked_cell_of_the_zone_with_the_fewest_voters() {
    assert_eq!(voters_after("aaabbbccc", &[], &[0]), names(&[0, 3, 6, 1, 4]));
    assert_eq!(voters_after("aaabbbccc", &[0], &[]), names(&[3, 6, 1, 4, 7]));
    assert_eq!(voters_after("aaabbbccc", &[0], &[7]), names(&[3, 6, 1, 4, 8]));
    assert_eq!(voters_after("aaabbbccc", &[0, 1], &[]), names(&[3, 6, 4, 2, 7]));
    assert_eq!(voters_after("aaabbbccc", &[0, 1, 2], &[]), names(&[3, 6, 4, 7, 5]));
}

#[test]
fn a_voter_stays_without_an_heir_or_without_a_majority() {
    assert_eq!(voters_after("aaaaa", &[0], &[]), names(&[0, 1, 2, 3, 4]));
    assert_eq!(voters_after("aaaaaa", &[0], &[5]), names(&[0, 1, 2, 3, 4]));
    assert_eq!(voters_after("aaaaaa", &[0, 1], &[]), names(&[1, 2, 3, 4, 5]));
    assert_eq!(voters_after("aaaaaaaaa", &[0], &[1, 2]), names(&[0, 1, 2, 3, 4]));
}

#[test]
fn voters_stay_during_an_upgrade_and_while_the_balancer_is_off() {
    let unfinished = in_zones("aaaaaa");
    assert_eq!(unfinished.plan_voters(&without(&unfinished, &[0], &[])), None);
    let mut map = unfinished.finished();
    let late = map.plan_voters(&without(&map, &[0], &[])).unwrap();
    let version = map.apply(&Change::Balance(false)).unwrap();
    assert_eq!(map.plan_voters(&without(&map, &[0], &[])), None);
    assert_eq!(map.apply(&late), Ok(version));
}

#[test]
fn a_plan_is_void_once_its_heir_is_out_of_service_or_the_voters_have_changed() {
    for drained in [1, 5] {
        let mut map = in_zones("aaaaaaa").finished();
        let late = map.plan_voters(&without(&map, &[0], &[])).unwrap();
        let version = map.apply(&Change::Drain(core(drained).name)).unwrap();
        assert_eq!(map.apply(&late), Ok(version));
    }
}
