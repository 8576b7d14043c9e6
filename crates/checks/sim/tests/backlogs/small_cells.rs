//! A small cell shares its ranges with many depots, which each read ahead of a ship's backlog before all ships go dark.

use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Freshness, Mode, Read};
use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change};
use cellmesh_replica::{Access, MemoryLimit, Replica};
use cellmesh_sim::{Limits, SimLane, Timing, World};
use itertools::{Itertools, iproduct};

use crate::voyage::seconds;

const DEPOTS: usize = 6;
const SMALL: usize = 2 * DEPOTS;
const KEYS: usize = 600;
const TICK: Duration = Duration::from_millis(50);

/// Nothing of a ship's backlog arrives meanwhile.
fn pass(sim: &mut World, time: Duration) {
    let end = sim.now + time;
    while sim.now < end {
        for (cell, peer) in sim.links().filter(|(cell, peer)| sim.has_way(*peer, *cell)).collect_vec() {
            sim.cells[cell].ends.get_mut(&peer).unwrap().heard_at = sim.now;
            if (DEPOTS..SMALL).contains(&peer) && sim.now > seconds(30) {
                sim.hold_back(peer, cell, &[SimLane::SyncBulk], seconds(3600));
            }
        }
        sim.tick(&[]);
    }
}

fn darken_ships(sim: &mut World) {
    sim.block_only(iproduct!(DEPOTS..SMALL, sim.all()).flat_map(|(ship, it)| [(ship, it), (it, ship)]).collect());
}

/// The stretches of knowledge that the small cell ends with, if so many depots read at once.
fn stretches_after_reads(depots_at_once: usize) -> usize {
    let depot = |number| CellSpec::new(&format!("depot-{number}"), Tier::Core);
    let depots = (0..DEPOTS).map(depot).map(|it| CellSpec { peer: Some(it.name.to_string()), ..it }).collect_vec();
    let map = World::new(&depots, 1, Limits::default(), Timing::ByHand).map;
    let is_at = |tag: &String, depot: &CellSpec| map.slot_at(Position::of(tag.as_bytes())).homes[0] == depot.name;
    let tags = depots.iter().map(|it| (0..).map(|number| format!("{{{number}}}")).find(|tag| is_at(tag, it)).unwrap());
    let tags = tags.collect_vec();
    let field = |name: &str, tags: &[String]| CellSpec {
        holds: tags.iter().map(|tag| tag.parse().unwrap()).collect(),
        ..CellSpec::new(name, Tier::Field)
    };
    let ships = (0..DEPOTS).map(|number| field(&format!("ship-{number}"), &tags[number..=number]));
    let specs = depots.iter().cloned().chain(ships).chain([field("small", &tags)]).collect_vec();
    let limits = Limits { delay_max: TICK, round_trip: 2 * TICK, ..Limits::default() };
    let mut sim = World::new(&specs, 1, limits, Timing::Ticks(TICK));
    for cell in sim.all() {
        let memory_bytes = Some(if cell == SMALL { MemoryLimit::BYTES_MIN } else { 1 << 30 });
        sim.limits.mesh = Some(cellmesh_mesh::Config { memory_bytes, ..Default::default() });
        sim.start(cell);
    }
    sim.command(Change::Balance(false));
    pass(&mut sim, seconds(10));
    // The gaps between fetched keys are stretches too, once anything is known there.
    tags.iter().enumerate().for_each(|(depot, tag)| _ = sim.read(depot, &format!("INCR {tag}")).unwrap());
    pass(&mut sim, seconds(5));
    darken_ships(&mut sim);
    pass(&mut sim, seconds(20));
    for (number, key) in iproduct!(0..DEPOTS, 0..KEYS) {
        sim.read(DEPOTS + number, &format!("INCR {}{key}", tags[number])).unwrap();
    }
    sim.block_only(Default::default());
    pass(&mut sim, seconds(10));
    for depots in (0..DEPOTS).collect_vec().chunks(depots_at_once) {
        let began = sim.now;
        while sim.now < began + seconds(2) {
            for (&depot, key) in iproduct!(depots, 0..KEYS) {
                let (now, key) = (sim.clock(depot), format!("{}{key}", tags[depot]));
                let read =
                    Read { mode: Mode::Strict, since: now.uptime - (sim.now - began), reader: 0, waker: Waker::noop() };
                let (ahead, keys) = (&sim.cells[depot].ahead, [key.as_bytes()]);
                if ahead.poll_current(&keys, read, now) == Poll::Ready(Freshness::Current) {
                    ahead.execute(&keys, Access::Read, now, |_, _| ()).unwrap();
                }
            }
            pass(&mut sim, TICK);
        }
        pass(&mut sim, seconds(3));
    }
    darken_ships(&mut sim);
    pass(&mut sim, seconds(40));
    sim.cells[SMALL].replica.published().knowledge.stretch_count()
}

/// Three times the room of one depot. Each tells its count rounded down.
fn stretches_max() -> usize {
    3 * MemoryLimit::own(MemoryLimit::BYTES_MIN).stretches_max + DEPOTS * Replica::STRETCHES_PER_MARK
}

#[test]
fn depots_that_read_one_after_another_share_a_small_cells_room() {
    let stretches = stretches_after_reads(1);
    assert!((stretches_max() / 2..=stretches_max()).contains(&stretches), "{stretches}");
}

/// A known bug: see `journal/bugs/shortcuts-3-stranded-keys-overrun-memory.md`.
#[test]
#[should_panic(expected = "more than its memory allows")]
fn depots_that_read_in_the_same_second_share_a_small_cells_room() {
    let stretches = stretches_after_reads(DEPOTS);
    assert!(stretches <= stretches_max(), "{stretches} stretches are more than its memory allows");
}
