//! What a field cell in a thief's hands cannot make other cells believe.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Closing, Dot, Frame, Key, Now, Position, RING, Tier, Unit, Vector};
use cellmesh_map::{CellSpec, Change, Limit, Settings, Stretch};
use cellmesh_mesh::{Proof, RoundsConfig};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Note, Notes, Source, VoucherChecker};
use cellmesh_sim::TaskKind;
use cellmesh_types::Command;
use itertools::Itertools;

use crate::world::{World, field};

pub const A_WHILE: Duration = Duration::from_secs(30);

#[test]
fn a_neighbour_takes_no_map_that_the_core_did_not_seal() {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(1, 1, &[field("ship", &["{east}", "{west}"]), truck]);
    world.dark.extend(["ship".into(), "truck".into()]);
    let mut forged = world.map.clone();
    forged.apply(&Change::Hold("truck".into(), Stretch::RING)).unwrap();
    world.cell("truck").mesh().handle_committed(Arc::new(forged));
    world.write("ship", "{west}stock");
    world.run_for(A_WHILE);
    assert_eq!(world.view("ship").map.as_deref(), Some(&world.map));
    assert_eq!(world.known_writes("truck", "{west}stock"), 0);
}

#[test]
fn the_voters_ignore_a_map_version_that_the_core_did_not_seal() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.run_for(A_WHILE);
    let (before, mut forged) = (world.map.clone(), world.map.clone());
    forged.apply(&Change::Outlive(u64::from(u32::MAX) - (2 << 20))).unwrap();
    world.cell("ship").mesh().handle_committed(Arc::new(forged));
    world.run_for(A_WHILE);
    assert_eq!(world.map, before);
}

#[test]
fn a_dark_ship_takes_no_map_from_a_retired_core_cell() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.dark.insert("c2".into());
    world.propose("c0", Change::RetireByForce("c2".into())).unwrap();
    world.settle();
    let mut forged = world.map.clone();
    forged.apply(&Change::Admit("c2".into())).unwrap();
    world.cell("c2").mesh().handle_committed(Arc::new(forged));
    world.dark.insert("ship".into());
    world.run_for(4 * A_WHILE);
    assert!(world.view("ship").map.as_deref() == Some(&world.map), "the ship took the thief's map");
}

#[test]
fn a_warrant_from_an_earlier_admission_does_not_undo_a_later_retirement() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    for change in [Change::RetireByForce("c2".into()), Change::Admit("c2".into()), Change::RetireByForce("c2".into())] {
        world.propose("c0", change).unwrap();
        world.run_for(2 * A_WHILE);
    }
    let mut forged = world.map.clone();
    forged.apply(&Change::Admit("c2".into())).unwrap();
    world.dark = ["ship".into(), "c2".into()].into();
    world.tick();
    world.cell("c2").mesh().handle_committed(Arc::new(forged));
    world.run_for(4 * A_WHILE);
    assert!(world.view("ship").map.as_deref() == Some(&world.map), "the ship took the thief's map");
}

#[test]
fn a_dark_ship_that_reaches_only_a_core_cell_that_was_admitted_again_hands_its_writes_to_that() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    world.propose("c0", Change::RetireByForce("c2".into())).unwrap();
    world.run_for(A_WHILE);
    world.dark.insert("ship".into());
    put(&mut world, "ship", KEY, "new");
    world.propose("c0", Change::Admit("c2".into())).unwrap();
    world.run_for(2 * A_WHILE);
    world.restart("c2");
    world.dark.insert("c2".into());
    world.run_for(4 * A_WHILE);
    assert_eq!(content(&mut world, "c2", KEY), ["new by ship"]);
}

/// A known bug: see `journal/bugs/X77-a-retired-core-cell-changes-the-map.md`.
#[test]
#[should_panic(expected = "the ship took the thief's map")]
fn a_dark_ship_takes_no_map_that_a_retired_core_cell_has_sealed_for_a_stolen_neighbour() {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(3, 3, &[field("ship", &["{east}"]), truck]);
    world.dark = ["truck".into(), "c2".into()].into();
    world.propose("c0", Change::RetireByForce("c2".into())).unwrap();
    world.run_for(A_WHILE);
    let mut forged = world.map.clone();
    forged.apply(&Change::Admit("c2".into())).unwrap();
    world.cell("c2").mesh().handle_committed(Arc::new(forged));
    world.dark.insert("ship".into());
    world.run_for(4 * A_WHILE);
    assert!(world.view("ship").map.as_deref() == Some(&world.map), "the ship took the thief's map");
}

#[test]
fn a_field_cell_pins_only_what_it_holds_and_cannot_bloat_the_map() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let positions = [b"{east}", b"{west}"].map(|tag| Position::of(tag));
    positions.into_iter().for_each(|position| world.cell("ship").mesh().handle_transaction(position));
    world.add(CellSpec { zone: Some("z".repeat(100_000)), ..field("truck", &[]) });
    world.run_for(A_WHILE);
    assert_eq!(positions.map(|position| world.map.is_pinned(position.hash_slot())), [true, false]);
    assert!(world.map.cell(&"truck".into()).is_none());
}

#[test]
fn a_field_cell_whose_map_was_saved_with_no_seal_gets_one_and_can_pass_the_map_on() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let replica = world.cell("ship").replica.clone();
    replica.put_notes(vec![Note { name: "mesh/map-seal".into(), value: None }]).unwrap();
    replica.settle().unwrap();
    world.restart("ship");
    world.run_for(A_WHILE);
    let lost_map = world.map.clone();
    world.map = world.first_map.clone();
    world.is_formed = false;
    world.restart("ship");
    world.start_on("c0", MemoryDisk::default());
    world.run_until(|world| world.map == lost_map);
}

#[test]
fn a_field_cell_that_joins_later_gets_only_holds_that_it_has_a_permit_for() {
    let mut world = World::new(1, 1, &[]);
    let held = |world: &World, cell: &str| world.map.range_at(Position::of(b"{west}")).member(&cell.into()).is_some();
    world.add(field("ship", &["{west}"]));
    world.add(field("truck", &["{east}"]));
    world.cell("truck").spec = field("truck", &["*"]);
    world.start_on("truck", MemoryDisk::default());
    world.add(field("camp", &["*"]));
    world.cell("camp").proof = Proof::Permit(Vec::new());
    world.start_on("camp", MemoryDisk::default());
    world.settle();
    assert_eq!(world.map.cells().filter(|cell| cell.spec.tier == Tier::Field).count(), 3);
    assert_eq!(["ship", "truck", "camp"].map(|cell| held(&world, cell)), [true, false, false]);
}

pub const KEY: &str = "{east}stock";

/// Has the thief's cell know of the victim's future writes, and so tell whomever it syncs with.
pub fn claim_future_writes(world: &mut World, victim: &str) {
    let actor = world.cell(victim).replica.actor();
    claim(world, Vector::from_iter([Dot { actor, sequence: 1 << 40 }]));
}

pub fn claim(world: &mut World, upto: Vector) {
    let (span, (base, keys, removals)) = ("{east}".parse::<Stretch>().unwrap().span(), Default::default());
    let frame = Frame { span, base, upto, keys, removals, swept: false };
    let now = world.clock("thief");
    world.cell("thief").is_stolen = true;
    world.cell("thief").replica.accept(&frame, Source(1), now).unwrap();
    world.run_for(A_WHILE);
}

fn has_key(world: &mut World, cell: &str) -> bool {
    let (replica, now) = (world.cell(cell).replica.clone(), world.clock(cell));
    let look = replica.execute(&[KEY.as_bytes()], Access::Relay, now, |keys, _| keys[0].unit(b"unit").is_some());
    look.unwrap().value
}

#[test]
fn a_homes_writes_reach_the_other_homes_though_a_thief_has_claimed_them() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"])]);
    claim_future_writes(&mut world, "c0");
    assert!(world.write("c0", KEY));
    world.run_for(A_WHILE);
    assert_eq!(["c1", "c2"].map(|cell| has_key(&mut world, cell)), [true; 2]);
}

#[test]
fn a_cell_that_takes_no_frames_still_hands_over_what_a_thief_has_claimed() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    world.clogged.insert("ship".into());
    claim_future_writes(&mut world, "ship");
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    world.run_for(A_WHILE);
    assert!(world.write("ship", KEY));
    world.clogged.clear();
    world.run_for(A_WHILE);
    assert!(has_key(&mut world, "c0"));
}

#[test]
fn a_dark_cell_whose_future_writes_a_thief_has_claimed_still_hands_them_over() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    claim_future_writes(&mut world, "ship");
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    assert!(world.write("ship", KEY));
    world.dark.clear();
    world.run_for(A_WHILE);
    assert!(has_key(&mut world, "c0"), "the dark ship's write never arrived");
}

pub fn change(world: &mut World, cell: &str, key: &str, change: impl Fn(&mut dyn Key)) {
    let replica = world.cell(cell).replica.clone();
    replica.execute(&[key.as_bytes()], Access::Write, Now::default(), |keys, _| change(keys[0])).unwrap();
    replica.settle().unwrap();
}

pub fn put(world: &mut World, cell: &str, key: &str, member: &str) {
    change(world, cell, key, |key| key.put(member.as_bytes(), &[0], 0, cell.into()));
}

/// Each member, with the cell that wrote each of its versions.
pub fn content(world: &mut World, cell: &str, key: &str) -> Vec<String> {
    let (replica, mut content) = (world.cell(cell).replica.clone(), Vec::new());
    let mut visit = |unit: &Unit| {
        let by = unit.parts[0].versions.iter().map(|it| String::from_utf8_lossy(&it.payload)).sorted().join(", ");
        content.push(format!("{} by {by}", String::from_utf8_lossy(&unit.name)));
        ControlFlow::Continue(())
    };
    replica.execute(&[key.as_bytes()], Access::Relay, Now::default(), |keys, _| keys[0].scan(&[], &mut visit)).unwrap();
    content
}

#[test]
fn a_forged_claim_changes_nothing_in_how_a_dark_cells_writes_merge() {
    let fields = ["thief", "ship", "truck"].map(|name| field(name, &["{east}"]));
    for (is_retired, is_truck_late) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(3, 3, &fields);
        ["kept", "gone-ashore", "gone-aboard", "both"].iter().for_each(|it| put(&mut world, "ship", KEY, it));
        put(&mut world, "c1", "{east}deleted", "old");
        world.run_for(A_WHILE);
        world.dark.insert("ship".into());
        world.run_for(A_WHILE);
        claim_future_writes(&mut world, "ship");
        if is_retired {
            world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
        }
        ["new", "both"].iter().for_each(|member| put(&mut world, "ship", KEY, member));
        change(&mut world, "ship", KEY, |key| key.remove(b"gone-aboard", &[0]));
        change(&mut world, "ship", "{east}deleted", |key| key.clear());
        put(&mut world, "c2", KEY, "both");
        change(&mut world, "c2", KEY, |key| key.remove(b"gone-ashore", &[0]));
        world.run_for(A_WHILE);

        world.dark.clear();
        world.dark.extend(is_truck_late.then(|| "truck".into()));
        world.run_for(A_WHILE);
        put(&mut world, "truck", KEY, "other");
        put(&mut world, "ship", KEY, "later");
        world.run_for(A_WHILE);
        ["ship", "c0", "c1", "c2"].iter().for_each(|cell| world.restart(cell));
        world.dark.clear();
        world.run_for(A_WHILE);
        for cell in ["c0", "c1", "c2", "ship", "truck"] {
            let due = ["both by c2, ship", "kept by ship", "later by ship", "new by ship", "other by truck"];
            assert_eq!(content(&mut world, cell, KEY), due, "at {cell}");
            assert_eq!(content(&mut world, cell, "{east}deleted"), [""; 0], "at {cell}");
            assert_eq!(world.cell(cell).replica.journal_faults(), 0);
        }
    }
}

#[test]
fn a_dark_cell_that_has_restarted_since_its_writes_were_claimed_still_hands_them_over() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    claim_future_writes(&mut world, "ship");
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    assert!(world.write("ship", KEY));
    world.restart("ship");
    world.dark.clear();
    world.run_for(A_WHILE);
    assert!(has_key(&mut world, "c0"), "the earlier run's write never arrived");
}

#[test]
fn a_dark_cell_that_has_written_more_than_was_claimed_still_hands_it_all_over() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    let last = world.cell("ship").replica.last_dot();
    world.dark.insert("ship".into());
    claim(&mut world, Vector::from_iter([Dot { sequence: last.sequence + 1, ..last }]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    [KEY, "{east}later"].iter().for_each(|key| put(&mut world, "ship", key, "new"));
    world.dark.clear();
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", "{east}later"), ["new by ship"]);
    assert_eq!(content(&mut world, "c0", KEY), ["new by ship"], "the claimed write never arrived");
}

#[test]
fn a_backlog_that_was_claimed_exactly_crosses_with_its_removals() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    ["kept", "gone-ashore", "gone-aboard"].iter().for_each(|it| put(&mut world, "ship", KEY, it));
    world.run_for(A_WHILE);
    world.dark.insert("ship".into());
    world.run_for(A_WHILE);
    put(&mut world, "ship", KEY, "new");
    change(&mut world, "ship", KEY, |key| key.remove(b"gone-aboard", &[0]));
    change(&mut world, "c1", KEY, |key| key.remove(b"gone-ashore", &[0]));
    let last = world.cell("ship").replica.last_dot();
    claim(&mut world, Vector::from_iter([last]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    world.dark.clear();
    world.run_for(A_WHILE);
    for cell in ["c0", "c1", "c2", "ship"] {
        assert_eq!(content(&mut world, cell, KEY), ["kept by ship", "new by ship"], "at {cell}");
    }
}

fn convoy() -> World {
    let truck = CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) };
    let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field("ship", &["{east}"]), truck]);
    world.dark.extend(["ship".into(), "truck".into()]);
    world.run_for(A_WHILE);
    put(&mut world, "ship", KEY, "new");
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "truck", KEY), ["new by ship"]);
    world
}

#[test]
fn a_retirement_brings_back_nothing_that_a_neighbour_handed_over() {
    let mut world = convoy();
    world.dark.remove(&"truck".into());
    world.run_for(A_WHILE);
    change(&mut world, "c0", KEY, |key| key.remove(b"new", &[0]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    world.dark.clear();
    world.run_for(A_WHILE);
    assert!(["c0", "ship", "truck"].iter().all(|cell| content(&mut world, cell, KEY).is_empty()));
}

/// No mark crosses the neighbour, so nothing shows the ship that its disk is old.
#[test]
fn a_retirement_brings_back_nothing_that_a_snapshot_has_as_unsent() {
    let mut world = convoy();
    world.cut.insert(("ship".into(), "truck".into()));
    world.run_for(A_WHILE);
    put(&mut world, "ship", KEY, "removed");
    let snapshot = world.backup("ship");
    world.cut = [("ship".into(), "c0".into())].into();
    world.run_for(A_WHILE);
    world.dark.remove(&"truck".into());
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY), ["new by ship", "removed by ship"]);
    change(&mut world, "c0", KEY, |key| key.remove(b"removed", &[0]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    world.start_on("ship", snapshot);
    (world.dark, world.cut) = (Default::default(), [("ship".into(), "truck".into())].into());
    world.run_for(A_WHILE);
    assert!(["c0", "ship"].iter().all(|cell| content(&mut world, cell, KEY) == ["new by ship"]));
}

/// A clone of the dark ship hands a write over, the home removes it, a cell is retired, and the original returns.
fn members_after_a_clone(cut: (&str, &str), starts: usize) -> [Vec<String>; 2] {
    let mut world = convoy();
    world.cut.insert(("ship".into(), "truck".into()));
    world.run_for(A_WHILE);
    put(&mut world, "ship", KEY, "removed");
    let (ship, disk) = (world.index("ship"), world.backup("ship"));
    let original = (world.cells[ship].process.take(), std::mem::replace(&mut world.cells[ship].disk, disk));
    world.start(ship);
    for _ in 1..starts {
        world.run_for(A_WHILE);
        world.restart("ship");
    }
    (world.dark, world.cut) = (Default::default(), [(cut.0.into(), cut.1.into())].into());
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY), ["new by ship", "removed by ship"]);
    change(&mut world, "c0", KEY, |key| key.remove(b"removed", &[0]));
    world.kill("ship");
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    (world.cells[ship].process, world.cells[ship].disk) = original;
    world.cut = [("ship".into(), "truck".into())].into();
    // What was due while the clone ran is asked for again.
    let kinds = [TaskKind::Mesh, TaskKind::Dial].into_iter().cartesian_product([true, false]);
    kinds.for_each(|(kind, is_held)| world.hold(ship, kind, is_held));
    world.run_for(A_WHILE);
    ["c0", "ship"].map(|cell| content(&mut world, cell, KEY))
}

#[test]
fn a_retirement_brings_back_nothing_that_a_clone_of_a_running_cell_has_sent() {
    assert_eq!(members_after_a_clone(("ship", "truck"), 1), [["new by ship"]; 2]);
}

#[test]
fn a_clones_write_that_crossed_by_a_neighbour_stays_removed_after_a_retirement() {
    for starts in [1, 3] {
        assert_eq!(members_after_a_clone(("ship", "c0"), starts), [["new by ship"]; 2], "the removed member is back");
    }
}

#[test]
fn a_claimed_write_that_only_a_neighbour_has_had_is_still_handed_over() {
    let mut world = convoy();
    let last = world.cell("ship").replica.last_dot();
    claim(&mut world, Vector::from_iter([last]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    world.dark.clear();
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY), ["new by ship"], "the claimed write never arrived");
}

#[test]
fn collection_goes_on_whatever_round_a_thief_has_named() {
    for (round, is_closed) in [u64::MAX, u64::MAX - 1, 1 << 32].into_iter().cartesian_product([false, true]) {
        let mut world = World::new(3, 3, &[field("thief", &["{east}"])]);
        let dot = Dot { actor: Actor(7), sequence: 1 };
        if is_closed {
            let closing = Closing { round, dot, known: Vector::from_iter([dot]) };
            world
                .cell("thief")
                .replica
                .add_closings(&[("{east}".parse::<Stretch>().unwrap().span(), closing)])
                .unwrap();
        }
        claim(
            &mut world,
            Vector::from_iter([if is_closed { dot } else { Dot { actor: Actor::ROUND, sequence: round } }]),
        );
        world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
        world.kill("thief");
        world.limits.mesh.as_mut().unwrap().rounds = RoundsConfig::for_horizon(Duration::from_secs(1));
        let mut closed = 0;
        for _ in 0..2 {
            for cell in ["c0", "c1", "c2"] {
                world.restart(cell);
                world.settle();
                let (args, now) = ([b"INCR", KEY.as_bytes()], world.clock(cell));
                let (incr, replica) = (Command::find(b"INCR").unwrap(), &world.cell(cell).replica);
                replica.execute(&args[1..], Access::Write, now, |keys, _| incr.run(&args, keys)).unwrap();
                replica.settle().unwrap();
            }
            let last_closed = |world: &World| {
                let closings = world.cells[0].replica.closings_of(Position::of(KEY.as_bytes()), KEY.as_bytes());
                closings.iter().filter(|closing| closing.dot != dot).map(|closing| closing.round).max().unwrap_or(0)
            };
            world.run_until(|world| last_closed(world) > closed);
            closed = last_closed(&world);
        }
    }
}

fn set_quota(world: &mut World, cell: &str, entries: i64) {
    let (seen, mut edits) = (world.map.settings(), Settings::default());
    edits.set_limit(&cell.into(), Limit::Knowledge, Some(entries), seen.next_revision(0));
    world.propose("c0", Change::EditSettings { seen, edits }).unwrap();
    world.settle();
}

#[test]
fn a_thief_cannot_pile_up_knowledge_at_a_home() {
    let of_no_cell = |number: u64| Actor(1 << 32 | number);
    let of_thief = |number: u64| Actor::of_cell(&"thief".into(), number);
    for (quota, count, actor) in [(Some(2_000), 20_000, of_no_cell as fn(_) -> _), (None, 140_000, of_thief)] {
        let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
        quota.inspect(|quota| set_quota(&mut world, "thief", *quota));
        claim(&mut world, (0..count).map(|it| Dot { actor: actor(it), sequence: 1 }).collect());
        let known = world.cell("c0").replica.published().knowledge.most(&RING);
        assert!(known.dots().count() < 100, "the home keeps the made-up actors");
        assert!(world.write("ship", KEY));
        world.run_for(A_WHILE);
        assert!(has_key(&mut world, "c0"), "the thief has stopped another ship");
    }
}

#[test]
fn the_default_quota_bounds_actors_of_no_cell_too() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"])]);
    let upto = (0..1_100_000).map(|number| Dot { actor: Actor(1 << 32 | number), sequence: 1 }).collect();
    let frame = Frame::rise(RING.clone(), Vector::default(), upto);
    assert!(!VoucherChecker::new("thief".into(), Tier::Field).allows((&frame).into(), &world.cell("c0").replica));
    assert!(world.cell("c0").replica.has_put_off(&"thief".into()));
}

#[test]
fn a_thief_cannot_cut_up_a_homes_knowledge_a_little_at_a_time() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"])]);
    set_quota(&mut world, "thief", 100);
    let (start, actor) = ("{east}".parse::<Stretch>().unwrap().start.0, Actor::of_cell(&"thief".into(), 1));
    for sequence in 1..=600 {
        let span = Stretch { start: Position(start + sequence), end: Position(start + sequence) }.span();
        let frame = Frame::rise(span, Vector::default(), Vector::from_iter([Dot { actor, sequence }]));
        let now = world.clock("thief");
        world.cell("thief").replica.accept(&frame, Source(1), now).unwrap();
        if sequence % 60 == 0 {
            world.run_for(A_WHILE);
            world.restart("c0");
        }
    }
    let stretches = world.cell("c0").replica.published().knowledge.stretch_count();
    assert!((60..200).contains(&stretches), "the home keeps {stretches} stretches");
}

/// Has a cell know these writes at so many single positions, as after it has merged keys ahead of a backlog.
pub fn know_here_and_there(world: &mut World, cell: &str, writes: &Vector, count: u64) {
    let (start, now) = ("{east}".parse::<Stretch>().unwrap().start.0, world.clock(cell));
    for at in (1..=count).map(|index| Position(start + 2 * index)) {
        let frame = Frame::rise(Stretch { start: at, end: at }.span(), Vector::default(), writes.clone());
        world.cell(cell).replica.accept(&frame, Source(1), now).unwrap();
    }
}

#[test]
fn keys_that_a_home_has_merged_ahead_of_a_backlog_do_not_use_up_the_ships_quota() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    set_quota(&mut world, "ship", 1);
    return_after_runs(&mut world, 20);
    assert!(!has_key(&mut world, "c0"));
    let writes = world.cell("ship").replica.published().knowledge.most(&RING);
    know_here_and_there(&mut world, "c0", &writes, 100);
    set_quota(&mut world, "ship", 100);
    world.run_for(A_WHILE);
    assert!(has_key(&mut world, "c0"));
}

#[test]
fn a_thief_cannot_cut_up_a_homes_knowledge_with_one_write() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"])]);
    set_quota(&mut world, "thief", 100);
    let write = Dot { actor: Actor::of_cell(&"thief".into(), 1), sequence: 1 };
    for count in (60..=300).step_by(60) {
        know_here_and_there(&mut world, "thief", &Vector::from_iter([write]), count);
        world.run_for(A_WHILE);
    }
    let stretches = world.cell("c0").replica.published().knowledge.stretch_count();
    assert!(stretches < 200, "the home keeps {stretches} stretches");
}

#[test]
fn a_ship_beyond_its_quota_of_knowledge_shows_in_the_fleet_and_hands_over_once_that_is_raised() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    set_quota(&mut world, "ship", 100);
    return_after_runs(&mut world, 500);
    let state =
        |world: &mut World| (has_key(world, "c0"), world.cell("c0").mesh().fleet().cells[&"ship".into()].is_put_off);
    assert_eq!(state(&mut world), (false, true));
    set_quota(&mut world, "ship", 1_000);
    world.run_for(A_WHILE);
    assert_eq!(state(&mut world), (true, false));
}

/// A home cannot tell its frames from those of the thief above.
#[test]
fn a_ship_that_has_had_very_many_runs_in_the_dark_hands_over() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    return_after_runs(&mut world, 20_000);
    assert!(has_key(&mut world, "c0"));
}

fn return_after_runs(world: &mut World, runs: u64) {
    world.dark.insert("ship".into());
    world.tick();
    let replica = world.cell("ship").replica.clone();
    for run in 0..runs {
        replica.renew_actor(replica.actor().successor(run));
        let write = |keys: &mut [&mut dyn Key], _: &mut Notes| keys[0].put(b"unit", &[0], 0, "ship".into());
        replica.execute(&[KEY.as_bytes()], Access::Write, Now::default(), write).unwrap();
        (run % 100 == 99).then(|| replica.settle().unwrap());
    }
    replica.settle().unwrap();
    world.restart("ship");
    world.dark.clear();
    world.run_for(A_WHILE);
}

#[test]
fn a_cell_that_has_released_a_range_is_sent_none_of_it_and_still_hands_over() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"])]);
    let east: Stretch = "{east}".parse().unwrap();
    world.dark.insert("thief".into());
    assert!(world.write("thief", "{east}late"));
    world.propose("c0", Change::Release("thief".into(), east)).unwrap();
    assert!(world.write("c0", KEY));
    world.clogged.insert("c0".into());
    world.dark.clear();
    world.run_for(A_WHILE);
    // Its mesh is stopped, and it asks for frames as a leaver never does.
    let (thief, home) = (world.index("thief"), world.index("c0"));
    world.hold(thief, TaskKind::Mesh, true);
    world.cells[thief].replica.set_accepted([east.span()].into_iter().collect());
    world.wake_link(thief, home);
    world.clogged.clear();
    world.run_for(A_WHILE);
    assert_eq!((world.known_writes("thief", KEY), world.known_writes("c0", "{east}late")), (0, 1));
}

/// Its peers claim more of its earlier run than it has, just as after a forgery.
#[test]
fn a_snapshot_of_a_running_cell_takes_back_no_claim() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    put(&mut world, "ship", KEY, "removed");
    let snapshot = world.backup("ship");
    put(&mut world, "ship", KEY, "later");
    world.run_for(A_WHILE);
    change(&mut world, "c0", KEY, |key| key.remove(b"removed", &[0]));
    world.run_for(A_WHILE);
    world.start_on("ship", snapshot);
    world.run_for(A_WHILE);
    for cell in ["c0", "ship"] {
        assert_eq!(content(&mut world, cell, KEY), ["later by ship"], "at {cell}");
    }
}

/// A known bug: see `journal/bugs/known-18-a-released-range-can-be-written.md`.
#[test]
#[should_panic(expected = "the home takes the write")]
fn a_thief_cannot_write_to_a_range_that_its_cell_has_handed_over() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"])]);
    let disk = world.backup("thief");
    world.propose("c0", Change::Release("thief".into(), "{east}".parse().unwrap())).unwrap();
    world.run_for(4 * A_WHILE);
    assert!(!world.serves("thief", KEY) && world.partners("c0", KEY).is_empty());
    world.dark.insert("thief".into());
    world.start_on("thief", disk);
    world.run_for(A_WHILE);
    assert!(world.write("thief", KEY));
    world.dark.clear();
    world.run_for(4 * A_WHILE);
    assert!(!has_key(&mut world, "c0"), "the home takes the write");
}
