//! Which links a cell keeps, and what they carry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Now, Tier};
use cellmesh_map::{CellSpec, Change, Claim, ClusterId, DiskId, Map, first_voters};
use cellmesh_mesh::{Effect, View};
use cellmesh_sim::SimLane;
use proptest::prelude::*;

use crate::world::{World, field};

const KEY: &str = "{east}stock";
const A_WHILE: Duration = Duration::from_secs(15);

#[test]
fn an_idle_cluster_is_silent() {
    let mut world = World::new(7, 3, &[field("ship", &["{east}"]), field("truck", &["*"]), field("tent", &[])]);
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    let before = world.network.messages_sent(&[SimLane::Control]);
    world.run_for(A_WHILE);
    assert_eq!(world.network.messages_sent(&[SimLane::Control]), before);
    assert_eq!((world.cell("ship").mesh().wake_at(), world.cell("ship").ends.len()), (None, 1));
}

#[test]
fn a_field_cell_fails_over_and_goes_back_when_it_has_no_backlog() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.run_for(A_WHILE);
    let preferred = world.partners("ship", KEY)[0].to_owned();
    world.kill(&preferred);
    world.write("ship", KEY);
    world.settle();
    world.cell("ship").mesh().handle_backlog(true);
    world.restart(&preferred);
    world.run_for(A_WHILE);
    assert!(world.partners("ship", KEY).len() == 1 && world.partners("ship", KEY) != [&preferred]);
    world.cell("ship").mesh().handle_backlog(false);
    let took = world.run_until(|world| world.partners("ship", KEY) == [&preferred]);
    assert!(took >= cellmesh_mesh::Config::default().return_delay, "a lull in the backlog was enough: {took:?}");
}

#[test]
fn a_returning_field_cell_waits_a_moment_for_the_home_that_it_prefers() {
    for answers in [true, false] {
        let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
        world.run_for(A_WHILE);
        let preferred = world.partners("ship", KEY)[0].to_owned();
        world.dark.insert("ship".into());
        world.cut.insert(("ship".into(), preferred.as_str().into()));
        world.run_for(A_WHILE);
        world.dark.clear();
        world.run_until(|world| !world.cells[world.index("ship")].ends.is_empty());
        let stagger = cellmesh_mesh::Config::default().dial_stagger;
        world.run_for(stagger / 10);
        if answers {
            world.cut.clear();
        }
        let took = world.run_until(|world| !world.partners("ship", KEY).is_empty());
        assert_eq!(world.partners("ship", KEY) == [&preferred], answers, "after {took:?}");
        assert!(took <= stagger, "it waited for {took:?}");
    }
}

#[test]
fn a_field_cell_with_a_backlog_leaves_a_home_that_is_being_drained() {
    for reaches_others in [true, false] {
        let mut world = World::new(4, 3, &[field("ship", &["{east}"])]);
        world.run_for(A_WHILE);
        let (drained, homes) = (world.partners("ship", KEY)[0].to_owned(), world.homes(KEY));
        let others = homes.iter().filter(|home| **home != drained && !reaches_others);
        world.cut.extend(others.map(|home| ("ship".into(), home.as_str().into())));
        // The new home cannot be filled, so the old one goes on serving.
        world
            .clogged
            .extend(["c0", "c1", "c2", "c3"].into_iter().filter(|it| !homes.contains(&it.to_string())).map(Into::into));
        world.write(&drained, KEY);
        world.cell("ship").mesh().handle_backlog(true);
        world.propose(&drained, Change::Drain(drained.as_str().into())).unwrap();
        world.run_for(A_WHILE);
        assert!(world.serves(&drained, KEY) && !world.homes(KEY).contains(&drained));
        let partners = world.partners("ship", KEY);
        assert_eq!((partners.len(), partners[0] != drained), (1, reaches_others), "it syncs with {partners:?}");
        world.write(&drained, KEY);
        world.run_until(|world| world.known_writes("ship", KEY) == 2);
    }
}

#[test]
fn a_field_cell_does_not_go_back_to_a_home_that_still_lacks_its_writes() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.run_for(A_WHILE);
    let preferred = world.partners("ship", KEY)[0].to_owned();
    world.cut.insert(("ship".into(), preferred.as_str().into()));
    world.clogged.insert(preferred.as_str().into());
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    world.cut.clear();
    world.run_for(A_WHILE);
    assert_ne!(world.partners("ship", KEY), [&preferred]);

    // It gets the first write only now, and is as far behind with the second.
    world.clogged.clear();
    world.run_until(|world| world.known_writes(&preferred, KEY) == 1);
    world.clogged.insert(preferred.as_str().into());
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    assert_ne!(world.partners("ship", KEY), [&preferred]);

    world.clogged.clear();
    world.run_until(|world| world.partners("ship", KEY) == [&preferred]);
}

#[test]
fn homes_stay_connected_whichever_one_link_is_cut() {
    for (left, right) in [("c0", "c1"), ("c0", "c2"), ("c1", "c2")] {
        let mut world = World::new(3, 3, &[]);
        world.cut.insert((left.into(), right.into()));
        assert!(["c0", "c1", "c2"].into_iter().all(|cell| world.write(cell, KEY)));
        world.settle();
    }
}

#[test]
fn a_neighbour_relays_writes_and_the_map() {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(1, 1, &[field("ship", &["{east}"]), truck]);
    assert_eq!(world.partners("truck", KEY), ["c0"]);
    world.cut.insert(("truck".into(), "c0".into()));
    world.write("truck", KEY);
    world.propose("c0", Change::Balance(false)).unwrap();
    world.settle();
    assert_eq!(world.partners("truck", KEY), ["ship"]);

    world.dark.extend(["ship".into(), "truck".into()]);
    world.write("ship", KEY);
    world.run_for(A_WHILE);
    assert_eq!(world.known_writes("truck", KEY), 2);
    assert!(!world.view("truck").attached && !world.view("ship").attached);
}

#[test]
fn a_cell_whose_homes_are_all_gone_asks_other_core_cells() {
    let mut world = World::new(9, 2, &[field("ship", &["{east}"])]);
    let old_homes = world.homes(KEY);
    world.dark.insert("ship".into());
    world.move_all(KEY);
    world.settle();
    old_homes.iter().for_each(|home| world.kill(home));
    world.write("ship", KEY);
    world.dark.clear();
    let took = world.run_until(|world| world.known_writes(&world.homes(KEY)[0], KEY) == 1);
    assert!(took < Duration::from_secs(1), "{took:?}");
}

#[test]
fn a_field_cell_hears_the_map_though_the_core_cell_that_it_follows_is_cut_off() {
    for cut_off in ["c0", "c1", "c2"] {
        let mut world = World::new(3, 1, &[field("ship", &["*"])]);
        let others: Vec<_> = ["c0", "c1", "c2"].into_iter().filter(|cell| *cell != cut_off).collect();
        world.cut.extend(others.iter().map(|other| (cut_off.into(), (*other).into())));
        let version = world.propose(others[0], Change::Balance(false)).unwrap();
        let took = world.run_until(|world| world.view("ship").map.as_ref().unwrap().version() == version);
        assert!(took < Duration::from_secs(3), "{took:?}");
    }
}

#[test]
fn bad_control_messages_end_the_link_and_nothing_else() {
    let world = std::cell::RefCell::new(World::new(2, 2, &[]));
    let config =
        ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(4000) };
    proptest!(config, |(format in prop::sample::select(vec![1u8, 1, 1, 0x81, 9]), body in prop::collection::vec(0u8..14, 0..40))| {
        let mut world = world.borrow_mut();
        let (mesh, peer) = (world.cell("c0").mesh(), "stranger".into());
        mesh.handle_link_up(&peer, Tier::Field, Now::default());
        mesh.handle_message(&peer, &[&[format], &body[..]].concat(), Now::default());
        let is_closed = mesh.poll(Now::default()).iter().any(|effect| matches!(effect, Effect::Close(..)));
        prop_assert!(is_closed || format == 1);
    });
    assert!(world.borrow().serves("c0", KEY));
}

#[test]
fn core_cells_forward_evenly_and_in_a_large_cluster_mostly_to_their_team() {
    for count in [4, 5, 7, 10, 16, 20, 40] {
        let cells: Vec<_> = (0..count).map(|index| CellSpec::new(&format!("c{index}"), Tier::Core)).collect();
        let mut map = Map::first(ClusterId(1), 3, &cells, &first_voters(&cells));
        for spec in &cells {
            map.apply(&Change::Announce { spec: spec.clone(), disk: DiskId(1), replaces: 0 }).unwrap();
        }
        for spec in &cells {
            let claims =
                map.ranges_of(&spec.name).map(|(range, own)| Claim { stretch: range.stretch, version: own.since });
            map.apply(&Change::Activate(spec.name.clone(), claims.collect())).unwrap();
        }
        let (map, mut served, mut within_team) = (Arc::new(map), BTreeMap::new(), 0);
        for spec in &cells {
            let view = View { map: Some(map.clone()), ..View::empty(spec.name.clone()) };
            for slot in map.slots() {
                let is_home = slot.homes.contains(&spec.name);
                let server = if is_home { spec.name.clone() } else { view.homes(slot.stretch.start).remove(0) };
                within_team += usize::from(map.team_of(&server) == map.team_of(&spec.name));
                *served.entry(server).or_insert(0) += 1;
            }
        }
        assert!(served.values().all(|slots| slots * 100 <= map.slots().len() * 115), "{served:?}");
        assert!(count < 16 || within_team * 100 >= count * map.slots().len() * 96, "{within_team} of {count}");
    }
}
