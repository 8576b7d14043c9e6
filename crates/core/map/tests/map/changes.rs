//! What each change does to the replica lists.

use cellmesh_crdt::Position;
use cellmesh_map::{CellSpec, Change, DiskId, Map, Refusal, Setting, Settings, Status, Stretch};
use itertools::Itertools;

use crate::{announce, core, endings, finish_moves, formed, ship, slot_count};

fn status(map: &Map, position: Position, cell: &str) -> Option<Status> {
    map.range_at(position).member(&cell.into()).map(|member| member.status)
}

#[test]
fn holds_are_tags_hash_slots_or_everything() {
    let parse = |what: &str| what.parse::<Stretch>().ok();
    assert_eq!(parse("0-16383"), parse("*"));
    assert_eq!(parse("1"), Some(Stretch { start: Position(1 << 50), end: Position((2 << 50) - 1) }));
    assert!(parse("{east}").unwrap().contains(Position::of(b"x{east}y")));
    assert_eq!(["", "{}", "east", "{east}x", "5-4", "0-16384", "-1"].map(parse), [None; 7]);
}

#[test]
fn the_first_map_is_even_and_spread_over_zones() {
    let map = formed(3, (0..12).map(|index| CellSpec { zone: Some(format!("z{}", index / 4)), ..core(index) }));
    let zone = |cell| map.cell(cell).unwrap().spec.zone.clone();
    assert!(map.slots().all(|slot| slot.homes.iter().map(zone).unique().count() == 3));
    assert!(map.cells().all(|cell| slot_count(&map, cell.name().as_str()) == 12));
    assert_eq!((map.voters().len(), map.voters().iter().map(zone).unique().count()), (5, 3));
}

#[test]
fn the_last_active_home_never_leaves() {
    let mut map = formed(1, (0..3).map(core));
    let from = map.slot(0).unwrap().homes[0].clone();
    let others = map.cells().map(|cell| cell.name().clone()).filter(|cell| *cell != from).collect_vec();
    map.apply(&Change::Move { slot: 0, from: from.clone(), to: others[0].clone() }).unwrap();
    map.apply(&Change::Move { slot: 0, from: others[0].clone(), to: others[1].clone() }).unwrap();
    let statuses = |map: &Map| [&from, &others[0], &others[1]].map(|cell| status(map, Position(0), cell.as_str()));
    assert_eq!(statuses(&map), [Status::Active, Status::Leaving, Status::Joining].map(Some));
    assert!(matches!(map.apply(&Change::Retire(from.clone())), Err(Refusal::LastHome { .. })));
    finish_moves(&mut map);
    assert_eq!(statuses(&map), [None, None, Some(Status::Active)]);
}

#[test]
fn a_removal_needs_the_list_that_was_confirmed() {
    let mut map = formed(2, [core(0), core(1), ship()]);
    let east = ship().holds[0];
    map.apply(&Change::Release("ship".into(), east)).unwrap();
    let [removal, _] = endings(&map, &"ship".into());
    announce(&mut map, &core(1), 2);
    let version = map.version();
    assert_eq!((map.apply(&removal), status(&map, east.start, "ship")), (Ok(version), Some(Status::Leaving)));

    let [removal, _] = endings(&map, &"ship".into());
    map.apply(&Change::Split { slot: map.slot_at(east.start).id, at: east.middle() }).unwrap();
    map.apply(&removal).unwrap();
    assert_eq!([east.start, east.end].map(|at| status(&map, at, "ship")), [None, None]);
}

#[test]
fn late_copies_of_proposals_change_nothing() {
    let mut map = formed(2, [core(0), core(1)]);
    let late = Change::Announce { spec: core(1), disk: DiskId(2), replaces: map.cell(&"c1".into()).unwrap().announced };
    map.apply(&late).unwrap();
    let [_, late_activation] = endings(&map, &"c1".into());
    announce(&mut map, &core(1), 3);
    let split = Change::Once { token: 5, change: Box::new(Change::Split { slot: 0, at: Position(9) }) };
    map.apply(&split).unwrap();
    let before = map.clone();
    assert!([late, late_activation, split].iter().all(|change| map.apply(change) == Ok(before.version())));
    assert_eq!(map, before);
}

#[test]
fn a_field_cell_cannot_widen_what_it_is_granted() {
    let mut map = formed(1, [core(0), ship()]);
    announce(&mut map, &CellSpec { holds: vec![Stretch::RING], zone: Some("sea".into()), ..ship() }, 2);
    let claims = map.ranges().map(|range| cellmesh_map::Claim { stretch: range.stretch, version: range.list_version });
    map.apply(&Change::Relist("ship".into(), claims.collect())).unwrap();
    assert_eq!(map.ranges_of(&"ship".into()).map(|(range, _)| range.stretch).collect_vec(), ship().holds);
}

#[test]
fn copies_and_voters_are_restored_when_cells_come_and_go() {
    let mut map = formed(3, (0..3).map(core));
    assert_eq!(map.apply(&Change::Drain("c0".into())), Err(Refusal::TooFewCores(3)));
    map.apply(&Change::Retire("c0".into())).unwrap();
    assert!(map.slots().all(|slot| slot.homes.len() == 2));
    announce(&mut map, &core(3), 1);
    assert_eq!((slot_count(&map, "c3"), map.voters()), (12, &["c1".into(), "c2".into(), "c3".into()][..]));
}

#[test]
fn joining_a_tag_gives_all_its_pieces_the_homes_of_the_first() {
    let mut map = formed(1, (0..3).map(core));
    let tag = Stretch::from(Position::of_tag(b"stock"));
    let (whole, slot_count) = (map.slot_at(tag.start).clone(), map.slots().len());
    for at in [1000, 2000].map(|offset| Position(tag.start.0 + offset)) {
        map.apply(&Change::Split { slot: map.slot_at(at).id, at }).unwrap();
    }
    let (last, other) = (map.slot_at(tag.end).id, (0..3).map(|it| core(it).name).find(|it| *it != whole.homes[0]));
    map.apply(&Change::Move { slot: last, from: whole.homes[0].clone(), to: other.clone().unwrap() }).unwrap();
    finish_moves(&mut map);

    map.apply(&Change::Join(tag.end)).unwrap();
    finish_moves(&mut map);
    assert_eq!((map.slot_at(tag.end).id, map.slots().len()), (whole.id, slot_count + 1));
    assert!(map.ranges_in(tag).all(|range| range.active_homes().eq(&whole.homes)));
    let beyond = map.slot(last).unwrap();
    assert_eq!((Some(beyond.stretch.start), beyond.stretch.end), (tag.next(), whole.stretch.end));
    assert_eq!(beyond.homes, Vec::from_iter(other));
}

#[test]
fn a_slot_whose_homes_never_started_is_served_by_those_that_replace_them() {
    let cells = Vec::from_iter((0..4).map(core));
    let mut map = Map::first(cellmesh_map::ClusterId(1), 1, &cells, &cellmesh_map::first_voters(&cells));
    cells[..3].iter().for_each(|spec| announce(&mut map, spec, 1));
    assert!(map.ranges().any(|range| range.active_homes().next().is_none()));
    map.apply(&Change::Retire("c3".into())).unwrap();
    assert!(map.ranges().all(|range| range.active_homes().count() == 1));
}

#[test]
fn an_edit_of_the_maps_own_settings_names_them_in_a_few_bytes_and_is_refused_once_they_have_changed() {
    let user = |name: &str, revision| {
        let mut edits = Settings::default();
        edits.put(name.into(), Setting { revision, value: Some([0; 100].into()) });
        edits
    };
    let mut map = formed(1, [core(0)]);
    assert_eq!(map.change_of_settings(&map.settings(), &user("first", 9)), None);
    map = map.finished();
    let (seen, late) = (map.settings(), map.change_of_settings(&map.settings(), &user("late", 9)).unwrap());
    for revision in 10..20 {
        let change = map.change_of_settings(&map.settings(), &user(&revision.to_string(), revision)).unwrap();
        assert!(postcard::to_stdvec(&change).unwrap().len() < 120);
        map.apply(&change).unwrap();
    }
    assert!(map.settings().value("10").is_some() && map.change_of_settings(&seen, &user("late", 30)).is_none());
    assert_eq!(map.clone().apply(&late), Err(Refusal::Overtaken(map.settings())));
}

#[test]
fn an_admitted_ship_is_listed_where_it_was_leaving_once_all_voters_would_list_it() {
    let (name, east) = (ship().name, ship().holds[0]);
    let unfinished = formed(2, (0..3).map(core).chain([ship()]));
    for (mut map, due) in [(unfinished.clone().finished(), vec![(east, Status::Leaving)]), (unfinished, vec![])] {
        for change in
            [Change::Release(name.clone(), east), Change::RetireByForce(name.clone()), Change::Admit(name.clone())]
        {
            map.apply(&change).unwrap();
        }
        assert_eq!(Vec::from_iter(map.ranges_of(&name).map(|(range, member)| (range.stretch, member.status))), due);
    }
}
