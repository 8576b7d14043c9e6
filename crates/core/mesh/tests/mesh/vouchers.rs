//! A field cell's claim to another's writes counts only with a voucher, and an honest cell always has one.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_ahead::{Mode, Read};
use cellmesh_crdt::{Actor, Blob, Dot, Frame, Knowledge, Span, Tier, Vector, planted};
use cellmesh_map::{CellSpec, Change, Stretch};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Claim, Note, Source, Voucher, VoucherGiver};
use cellmesh_sim::{SimKeys, TaskKind};

use crate::trust::{A_WHILE, KEY, change, claim, claim_future_writes, content, put};
use crate::world::{World, field};

const NOTE_PREFIX: &[u8] = b"replica/voucher/";

fn span(tag: &str) -> Span {
    tag.parse::<Stretch>().unwrap().span()
}

fn beside(name: &str, neighbor: &str, holds: &[&str]) -> CellSpec {
    CellSpec { neighbors: vec![neighbor.into()], ..field(name, holds) }
}

fn darken(world: &mut World, cells: &[&str]) {
    world.dark = cells.iter().map(|cell| (*cell).into()).collect();
    world.run_for(A_WHILE);
}

fn notes(world: &mut World, cell: &str) -> Vec<(Blob, Blob)> {
    world.cell(cell).replica.notes(NOTE_PREFIX, &[], usize::MAX).unwrap()
}

/// Edits what a cell's disk has, and starts the cell again.
fn replace_vouchers(world: &mut World, cell: &str, vouchers: &[Voucher]) {
    let old = notes(world, cell).into_iter().map(|(name, _)| Note { name, value: None });
    let new = vouchers.iter().zip(0..).map(|(voucher, number)| Note {
        name: Blob::fused(NOTE_PREFIX, &[number]),
        value: Some(postcard::to_stdvec(voucher).unwrap().into()),
    });
    let replica = world.cell(cell).replica.clone();
    replica.put_notes(old.chain(new).collect()).unwrap();
    replica.settle().unwrap();
    world.restart(cell);
}

fn vouchers(world: &mut World, cell: &str) -> Vec<Voucher> {
    notes(world, cell).iter().map(|(_, note)| postcard::from_bytes(note).unwrap()).collect()
}

fn has_reached(probe: &str) -> bool {
    planted::take_probes().contains_key(probe)
}

#[test]
fn a_dark_cell_that_returns_before_the_thief_is_retired_hands_over_what_was_claimed() {
    let mut world = World::new(3, 3, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    darken(&mut world, &["ship"]);
    put(&mut world, "ship", KEY, "new");
    let last = world.cell("ship").replica.last_dot();
    claim(&mut world, Vector::from_iter([last]));
    darken(&mut world, &[]);
    assert!(["c0", "c1", "c2"].iter().all(|cell| content(&mut world, cell, KEY) == ["new by ship"]));
}

/// The thief's own key signs whatever it is told to.
fn signed_by_thief(writes: Vector) -> Voucher {
    let replica = MemoryDisk::default().open(Default::default(), Actor(1)).unwrap();
    replica.set_keys("thief".into(), Tier::Core, Arc::new(SimKeys("thief".into(), Tier::Field))).unwrap();
    let claim = Claim { span: &span("{east}"), base: &Vector::default(), upto: &writes };
    VoucherGiver::new(Tier::Field).give([claim], |_, _| false, &replica).remove(0)
}

#[test]
fn no_voucher_that_a_thief_can_make_or_borrow_hides_a_write() {
    type Forger = fn(Vec<Voucher>, Vector) -> Vec<Voucher>;
    let forgers: [Forger; 3] = [
        |genuine, _| genuine,
        |_, writes| vec![signed_by_thief(writes)],
        |genuine, writes| {
            let writes = Knowledge::from(vec![(span("{east}"), writes)]);
            genuine.into_iter().map(|voucher| Voucher { writes: writes.clone(), ..voucher }).collect()
        },
    ];
    for (number, forge) in forgers.into_iter().enumerate() {
        let both = ["{east}", "{west}"];
        let mut world = World::new(1, 1, &[field("thief", &both), field("ship", &both)]);
        // The ship's later write crosses, and so has a voucher with a higher number than the one that waits.
        let (ship, home) = (world.index("ship"), world.index("c0"));
        world.cells[ship].ends[&home].link.set_withheld([span("{east}")].into());
        world.wake_link(ship, home);
        world.run_for(Duration::from_secs(1));
        put(&mut world, "ship", KEY, "waits");
        put(&mut world, "ship", "{west}stock", "crosses");
        world.run_for(Duration::from_secs(2));
        assert_eq!(content(&mut world, "thief", "{west}stock"), ["crosses by ship"]);
        darken(&mut world, &["ship"]);
        assert_eq!(content(&mut world, "c0", KEY), [""; 0]);

        let writes = Vector::from_iter([world.cell("ship").replica.last_dot()]);
        let forged = forge(vouchers(&mut world, "thief"), writes.clone());
        assert!(!forged.is_empty());
        replace_vouchers(&mut world, "thief", &forged);
        world.run_for(A_WHILE);
        claim(&mut world, writes);
        darken(&mut world, &[]);
        assert_eq!(content(&mut world, "c0", KEY), ["waits by ship"], "forger {number}");
    }
}

#[test]
fn a_thief_can_neither_fool_nor_stall_a_dark_neighbour() {
    let east = ["{east}"];
    let mut world = World::new(1, 1, &[field("thief", &east), field("ship", &east), beside("truck", "thief", &east)]);
    darken(&mut world, &["thief", "truck"]);
    claim_future_writes(&mut world, "ship");
    claim_future_writes(&mut world, "truck");
    ["ship", "truck"].iter().for_each(|cell| put(&mut world, cell, KEY, cell));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    darken(&mut world, &[]);
    for cell in ["c0", "ship", "truck"] {
        assert_eq!(content(&mut world, cell, KEY), ["ship by ship", "truck by truck"], "at {cell}");
    }
}

/// Reads the key as a client would, which fetches it from a peer whose frames have not come.
fn fetch(world: &mut World, cell: &str) {
    for _ in 0..40 {
        let now = world.clock(cell);
        let read = Read { mode: Mode::Strict, since: now.uptime, reader: 1, waker: Waker::noop() };
        _ = world.cell(cell).ahead.poll_current(&[KEY.as_bytes()], read, now);
        world.run_for(Duration::from_millis(100));
    }
}

/// A write takes what was fetched of its key into the replica.
fn write_on_fetched(world: &mut World, cell: &str) {
    let (ahead, now) = (world.cell(cell).ahead.clone(), world.clock(cell));
    let put = |keys: &mut [&mut dyn cellmesh_crdt::Key], _: &mut cellmesh_replica::Notes| {
        keys[0].put(b"written", &[0], 0, cell.into());
    };
    ahead.execute(&[KEY.as_bytes()], cellmesh_replica::Access::Write, now, put).unwrap();
    world.cell(cell).replica.settle().unwrap();
}

fn read_ahead(world: &mut World) {
    world.all().for_each(|cell| world.hold(cell, TaskKind::Ahead, false));
    world.run_for(A_WHILE);
}

#[test]
fn a_claim_that_comes_with_a_fetched_key_hides_nothing() {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
    read_ahead(&mut world);
    darken(&mut world, &["ship"]);
    put(&mut world, "ship", KEY, "new");
    let last = world.cell("ship").replica.last_dot();
    claim(&mut world, Vector::from_iter([last]));
    put(&mut world, "thief", KEY, "bait");
    planted::take_probes();
    fetch(&mut world, "c0");
    assert!(has_reached("ahead: a fetched key lacked a voucher"));
    write_on_fetched(&mut world, "c0");
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    darken(&mut world, &[]);
    assert_eq!(content(&mut world, "c0", KEY), ["new by ship", "written by c0"]);
}

#[test]
fn a_ship_passes_on_a_key_that_it_had_only_fetched() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    read_ahead(&mut world);
    world.clogged.insert("ship".into());
    world.run_for(Duration::from_secs(1));
    put(&mut world, "c0", KEY, "fetched");
    fetch(&mut world, "ship");
    assert_eq!(content(&mut world, "ship", KEY), [""; 0], "the key is to be only fetched so far");
    world.dark.insert("ship".into());
    world.restart("ship");
    world.run_for(A_WHILE);
    write_on_fetched(&mut world, "ship");
    world.start_on("c0", MemoryDisk::default());
    world.clogged.clear();
    darken(&mut world, &[]);
    assert_eq!(content(&mut world, "c0", KEY), ["fetched by c0", "written by ship"]);
}

/// What releases 0.5.0 and 0.5.1 added to take back the claims to an actor's writes after this one.
fn retraction(floor: Dot, random_bits: u64) -> Dot {
    let name = floor.actor.0 & ((1 << 44) - 1);
    Dot { actor: Actor(random_bits << 24 | name & 0xff_ffff), sequence: 1 << 62 | name >> 24 << 42 | floor.sequence }
}

#[test]
fn a_forged_retraction_neither_hides_a_write_nor_undoes_a_removal() {
    let forgers: [fn(Actor, Actor) -> Dot; 3] = [
        |victim, _| Dot { actor: victim, ..retraction(Dot { actor: Actor(1), sequence: 0 }, 1) },
        |victim, _| retraction(Dot { actor: victim, sequence: 0 }, 1),
        |victim, thief| retraction(Dot { actor: victim, sequence: 0 }, thief.0 >> 24),
    ];
    for (number, forge) in forgers.into_iter().enumerate() {
        let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field("ship", &["{east}"])]);
        put(&mut world, "ship", KEY, "removed");
        world.run_for(A_WHILE);
        darken(&mut world, &["ship"]);
        change(&mut world, "ship", KEY, |key| key.remove(b"removed", &[0]));
        put(&mut world, "ship", KEY, "new");
        let forged = forge(world.cell("ship").replica.actor(), world.cell("thief").replica.actor());
        claim(&mut world, Vector::from_iter([forged]));
        let known = world.cell("c0").replica.published().knowledge.most(&span("{east}"));
        assert_eq!(known.dots().find(|dot| dot.is_retraction()), None);
        world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
        darken(&mut world, &[]);
        for cell in ["c0", "ship"] {
            assert_eq!(content(&mut world, cell, KEY), ["new by ship"], "forger {number}, at {cell}");
        }
    }
}

fn chain() -> World {
    let east = ["{east}"];
    World::new(1, 1, &[field("ship", &east), beside("truck", "ship", &east), beside("camp", "truck", &east)])
}

/// The ship's and the home's writes reach only the truck. Both lose their disks, and the camp is all that reaches the core.
fn check_that_the_camp_hands_all_over(world: &mut World, meanwhile: impl Fn(&mut World)) {
    darken(world, &["camp"]);
    put(world, "c0", KEY, "c0");
    world.run_for(A_WHILE);
    world.cut.insert(("truck".into(), "camp".into()));
    darken(world, &["ship", "truck", "camp"]);
    put(world, "ship", KEY, "ship");
    world.run_for(A_WHILE);
    world.kill("ship");
    meanwhile(world);
    world.restart("truck");
    world.cut.clear();
    put(world, "camp", KEY, "camp");
    world.run_for(A_WHILE);
    world.kill("truck");
    world.restart("camp");
    world.start_on("c0", MemoryDisk::default());
    darken(world, &[]);
    assert_eq!(content(world, "c0", KEY), ["c0 by c0", "camp by camp", "ship by ship"]);
}

#[test]
fn writes_cross_a_chain_of_restarted_neighbours_to_a_wiped_home() {
    check_that_the_camp_hands_all_over(&mut chain(), |_| ());
}

#[test]
fn the_writes_and_stamps_of_early_releases_need_no_voucher() {
    let mut world = chain();
    for cell in ["c0", "ship"] {
        world.cell(cell).replica.renew_actor(Actor::early_of_cell(&cell.into(), u64::MAX));
    }
    check_that_the_camp_hands_all_over(&mut world, |world| {
        let stamp = Dot { actor: Actor(0xabcd_ef01 << 32 | 77), sequence: 1 };
        learn(world, "truck", stamp);
        replace_vouchers(world, "truck", &[]);
    });
}

fn learn(world: &mut World, cell: &str, dot: Dot) {
    let frame = cellmesh_crdt::Frame::rise(span("{east}"), Vector::default(), Vector::from_iter([dot]));
    let now = world.clock(cell);
    world.cell(cell).replica.accept(&frame, cellmesh_replica::Source(1), now).unwrap();
    world.cell(cell).replica.settle().unwrap();
}

#[test]
fn a_retraction_that_an_early_release_left_unsent_still_brings_the_writes_that_were_claimed() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    let actor = Actor::early_of_cell(&"ship".into(), u64::MAX);
    darken(&mut world, &["ship"]);
    world.cell("ship").replica.renew_actor(actor);
    put(&mut world, "ship", KEY, "claimed");
    learn(&mut world, "c0", Dot { actor, sequence: 1 << 40 });
    learn(&mut world, "ship", retraction(Dot { actor, sequence: 0 }, 0xab_cdef_01ff));
    world.restart("ship");
    darken(&mut world, &[]);
    assert_eq!(content(&mut world, "c0", KEY), ["claimed by ship"]);
}

#[test]
fn vouchers_that_come_while_the_disk_is_full_are_kept_once_it_has_room() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.cell("ship").set_fault(Fault::Full);
    put(&mut world, "c0", KEY, "c0");
    world.run_for(A_WHILE);
    world.cell("ship").set_fault(Fault::None);
    world.run_for(A_WHILE);
    world.restart("ship");
    world.start_on("c0", MemoryDisk::default());
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY), ["c0 by c0"]);
}

#[test]
fn a_ships_own_writes_and_an_idle_link_cost_no_voucher() {
    let mut world = World::new(3, 3, &[field("ship", &["{east}"])]);
    put(&mut world, "c0", KEY, "c0");
    world.run_for(4 * A_WHILE);
    planted::take_probes();
    for member in 0..20 {
        put(&mut world, "ship", KEY, &member.to_string());
        world.run_for(Duration::from_secs(1));
    }
    world.restart("ship");
    world.run_for(4 * A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY).len(), 21);
    let probes = planted::take_probes();
    assert_eq!(["a voucher is signed", "a voucher is passed on"].map(|probe| probes.get(probe)), [None; 2]);
}

#[test]
fn a_cell_keeps_few_vouchers_however_many_it_was_sent() {
    let mut world = chain();
    for (dark, writers) in [(&[][..], ["c0", "camp"]), (&["ship", "truck", "camp"], ["ship", "camp"])] {
        darken(&mut world, dark);
        for round in 0..100 {
            writers.iter().for_each(|cell| put(&mut world, cell, KEY, &round.to_string()));
            world.run_for(Duration::from_millis(500));
            (round % 25 == 24).then(|| world.restart("truck"));
            world.run_until(|world| world.serves("truck", KEY));
        }
    }
    assert!((1..=4).contains(&notes(&mut world, "truck").len()), "{:?}", vouchers(&mut world, "truck"));
}

#[test]
fn ended_actors_are_vouched_for_once_and_still_reach_a_neighbour() {
    let east = ["{east}"];
    let mut world = World::new(1, 1, &[field("ship", &east), beside("truck", "ship", &east)]);
    darken(&mut world, &["truck"]);
    let ended =
        Vector::from_iter((1..=2_000).map(|run| Dot { actor: Actor::of_cell(&"gone".into(), run), sequence: 9 }));
    let (frame, now) = (Frame::rise(span("{east}"), Vector::default(), ended.clone()), world.clock("c0"));
    world.cell("c0").replica.accept(&frame, Source(1), now).unwrap();
    for _ in 0..5 {
        put(&mut world, "c0", KEY, "new");
        world.run_for(Duration::from_secs(2));
    }
    let mut lengths = Vec::from_iter(vouchers(&mut world, "ship").iter().map(|it| it.writes.most(&frame.span).len()));
    lengths.sort_unstable();
    assert!(matches!(lengths[..], [1..5, 2_000..2_005]), "{lengths:?}");

    darken(&mut world, &["ship", "truck"]);
    assert_eq!(content(&mut world, "truck", KEY), ["new by c0"]);
    assert!(world.cell("truck").replica.published().knowledge.covers(&frame.span, &ended));
}

/// Known bugs: see `journal/bugs/known-19-claims-that-need-no-voucher.md`.
fn check_that_a_claimed_write_crosses(ship: &str, actor: Actor) {
    let mut world = World::new(1, 1, &[field("thief", &["{east}"]), field(ship, &["{east}"])]);
    world.cell(ship).replica.renew_actor(actor);
    put(&mut world, ship, KEY, "unclaimed");
    world.run_for(A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY).len(), 1);
    darken(&mut world, &[ship]);
    put(&mut world, ship, KEY, "claimed");
    let last = world.cell(ship).replica.last_dot();
    claim(&mut world, Vector::from_iter([last]));
    world.propose("c0", Change::RetireByForce("thief".into())).unwrap();
    darken(&mut world, &[]);
    world.run_for(4 * A_WHILE);
    assert_eq!(content(&mut world, "c0", KEY).len(), 2, "the claimed write never arrives");
}

#[test]
fn a_claimed_write_crosses_if_it_needs_a_voucher_that_the_thief_cannot_sign() {
    check_that_a_claimed_write_crosses("ship", Actor::of_cell(&"ship".into(), u64::MAX));
}

#[test]
#[should_panic(expected = "the claimed write never arrives")]
fn a_claimed_write_of_an_early_release_crosses() {
    check_that_a_claimed_write_crosses("ship", Actor::early_of_cell(&"ship".into(), u64::MAX));
}

#[test]
#[should_panic(expected = "the claimed write never arrives")]
fn a_claimed_write_of_a_cell_whose_name_hashes_like_the_thiefs_crosses() {
    let actor_of = |name: &str| Actor::of_cell(&name.into(), u64::MAX);
    let twin = (0..).map(|number| format!("ship-{number}")).find(|name| actor_of(name) == actor_of("thief")).unwrap();
    check_that_a_claimed_write_crosses(&twin, Actor::of_twin(&twin.as_str().into(), u64::MAX));
}
