//! The borders that released holds leave are taken away, and nobody's writes go with them.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Position, protocol};
use cellmesh_map::{Change, Settings, Stretch};

use crate::world::{World, field};

const KEY: &str = "{job}state";

fn job() -> Stretch {
    "{job}".parse().unwrap()
}

fn finish(world: &mut World) {
    let mut edits = Settings::default();
    edits.set_finished_protocol(protocol::latest(), 20);
    world.propose("c0", Change::EditSettings { seen: Settings::default(), edits }).unwrap();
    world.settle();
}

/// A ship holds the job, and another all the ring.
fn at_work() -> World {
    let mut world = World::new(3, 3, &[field("ship", &[]), field("tender", &["*"])]);
    finish(&mut world);
    world.propose("c0", Change::Hold("ship".into(), job())).unwrap();
    world.settle();
    world
}

fn has_no_spare_border(world: &World) -> bool {
    world.map.ranges().len() == world.map.slots().len()
}

fn release(world: &mut World) {
    world.propose("c0", Change::Release("ship".into(), job())).unwrap();
}

fn is_listed(world: &World) -> bool {
    world.map.range_at(Position::of(KEY.as_bytes())).member(&"ship".into()).is_some()
}

#[test]
fn a_released_hold_leaves_no_border_once_every_replica_is_linked_and_its_term_stays_over() {
    let mut world = at_work();
    assert!(world.write("ship", KEY));
    world.dark.insert("tender".into());
    world.run_for(Duration::from_secs(15));
    release(&mut world);
    world.run_for(Duration::from_secs(15));
    assert!(!is_listed(&world) && !has_no_spare_border(&world));
    let term = |world: &World| world.map.range_at(job().start).field_term(&"ship".into());
    let ended_at = term(&world);

    world.dark.clear();
    world.run_until(|world| {
        assert!(["c0", "c1", "c2", "tender"].iter().all(|cell| world.serves(cell, KEY)));
        has_no_spare_border(world)
    });
    world.settle();
    assert!(ended_at > 0 && term(&world) == ended_at);
    assert_eq!(world.known_writes("tender", KEY), 1);
}

#[test]
fn nothing_is_joined_until_the_upgrade_is_finished() {
    let mut world = World::new(1, 1, &[field("ship", &["{job}"])]);
    release(&mut world);
    world.run_for(Duration::from_secs(15));
    let claims = vec![cellmesh_map::Claim { stretch: world.map.slot_at(job().start).stretch, version: u64::MAX }];
    world.propose("c0", Change::JoinRanges(claims)).unwrap();
    assert!(!is_listed(&world) && !has_no_spare_border(&world));
    finish(&mut world);
    world.run_until(has_no_spare_border);
}

#[test]
fn an_old_disk_with_unsent_writes_hands_them_over_though_its_borders_are_gone() {
    let mut world = at_work();
    world.dark.insert("ship".into());
    assert!(world.write("ship", KEY));
    let backup = world.backup("ship");
    // Its next disk knows nothing of that write, and leaves.
    world.start_on("ship", Default::default());
    world.dark.clear();
    world.limits.mesh.as_mut().unwrap().rounds.horizon = Duration::from_secs(2);
    ["c0", "c1", "c2"].into_iter().for_each(|cell| world.restart(cell));
    world.run_until(|world| world.serves("ship", KEY));
    release(&mut world);
    world.run_until(has_no_spare_border);

    world.start_on("ship", backup);
    world.run_until(|world| {
        let listed = world.map.ranges_of(&"ship".into()).map(|(range, _)| range.stretch).collect::<Vec<_>>();
        assert!(listed.iter().all(|stretch| *stretch == job()), "it was never granted {listed:?}");
        world.homes(KEY).iter().all(|home| world.known_writes(home, KEY) == 1)
    });
    world.run_until(|world| has_no_spare_border(world) && world.known_writes("ship", KEY) == 0);
    world.settle();
}

#[test]
fn a_write_from_just_before_its_range_was_joined_counts_as_unsent_and_then_as_lost() {
    let mut world = at_work();
    release(&mut world);
    world.run_until(|world| !is_listed(world));
    world.dark.insert("tender".into());
    assert!(world.write("tender", KEY) && !has_no_spare_border(&world));
    let claims = vec![cellmesh_map::Claim { stretch: world.map.slot_at(job().start).stretch, version: u64::MAX }];
    world.propose("c0", Change::JoinRanges(claims)).unwrap();
    assert!(has_no_spare_border(&world));
    world.clogged.extend(["c0", "c1", "c2"].map(Into::into));
    world.dark.clear();
    world.run_for(Duration::from_secs(15));
    assert!(world.cell("c0").mesh().fleet().cells[&"tender".into()].has_unsent_writes);
    world.kill("tender");
    world.run_for(Duration::from_secs(1));
    world.clogged.clear();
    world.run_for(Duration::from_secs(10));
    world.order("c0", Change::RetireByForce("tender".into())).unwrap();
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.cell("c0").mesh().fleet().losses.len(), 1);
}

#[test]
fn a_ship_that_hears_of_its_removal_only_with_the_join_drops_its_data_and_asks_for_nothing() {
    let mut world = at_work();
    assert!(world.write("ship", KEY));
    release(&mut world);
    world.run_until(|world| !is_listed(world));
    world.kill("ship");
    world.run_until(has_no_spare_border);
    let version = world.map.version();
    world.restart("ship");
    world.settle();
    assert_eq!((world.known_writes("ship", KEY), world.map.version()), (0, version));
}

#[test]
fn a_ship_hears_ever_more_seldom_of_what_only_others_hold() {
    let mut world = World::new(1, 1, &[field("ship", &[]), field("bystander", &["{east}"])]);
    let mut versions = BTreeSet::new();
    for job in (0..60).map(|job| format!("{{job{job}}}").parse::<Stretch>().unwrap()) {
        world.propose("c0", Change::Hold("ship".into(), job)).unwrap();
        world.run_for(Duration::from_millis(500));
        versions.insert(world.view("bystander").map.as_ref().unwrap().version());
    }
    assert!(versions.len() < 20, "it has taken {} maps", versions.len());
    world.settle();
}
