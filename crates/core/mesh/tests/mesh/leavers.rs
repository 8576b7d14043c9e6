//! A home that has handed a range over.

use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::{Change, Status};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::TaskKind;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::world::World;

const KEY: &str = "crate";

#[test]
fn it_is_not_taken_to_have_lost_the_writes_that_it_has_dropped() {
    for restarts in [false, true] {
        let mut world = World::new(3, 1, &[]);
        let leaver = world.homes(KEY).remove(0);
        assert!(world.write(&leaver, KEY));
        let saved = world.cell(&leaver).replica.published().knowledge;
        world.move_all(KEY);
        world.settle();
        restarts.then(|| world.restart(&leaver));
        // It is listed again beside a third home, which gets late news of its write before either is filled.
        let slot = world.map.slot_at(Position::of(KEY.as_bytes())).clone();
        let third = ["c0", "c1", "c2"].into_iter().find(|it| *it != leaver && *it != slot.homes[0].as_str()).unwrap();
        for cell in [third, &leaver] {
            world.clogged.insert(cell.into());
            world.propose("c0", Change::Widen(slot.id, cell.into())).unwrap();
        }
        world.run_for(Duration::from_secs(2));
        world.kill(slot.homes[0].as_str());
        world.cell(third).mesh().handle_transactions(&leaver.as_str().into(), &saved);
        world.run_for(Duration::from_secs(5));
        let fleet = world.cell(third).mesh().fleet().clone();
        assert_eq!(fleet.losses, []);
        assert!(fleet.cells[&leaver.as_str().into()].has_unsent_writes);
    }
}

#[test]
fn it_refills_a_new_home_that_loses_its_disk_before_the_map_has_removed_the_leaver() {
    for ticks in 0.. {
        let mut world = World::new(3, 1, &[]);
        let leaver = world.homes(KEY).remove(0);
        let status = |world: &World| {
            Some(world.map.range_at(Position::of(KEY.as_bytes())).member(&leaver.as_str().into())?.status)
        };
        assert!(world.write(&leaver, KEY));
        world.move_all(KEY);
        world.run_until(|world| status(world) == Some(Status::Leaving));
        (0..ticks).for_each(|_| world.tick());
        world.kill(&leaver);
        let heir = world.homes(KEY).remove(0);
        world.start_on(&heir, MemoryDisk::default());
        world.run_for(Duration::from_secs(5));
        if status(&world).is_none() {
            return assert!(ticks > 0);
        }
        world.restart(&leaver);
        world.run_until(|world| world.serves(&heir, KEY));
        assert_eq!(world.known_writes(&heir, KEY), 1);
    }
}

/// Depots restart on their own disks while slots move, and while merges and disks stall.
fn restart_beside_moves(seed: u64) {
    const DEPOTS: [&str; 4] = ["c0", "c1", "c2", "c3"];
    let (mut world, random) = (World::new(DEPOTS.len(), 2, &[]), &mut StdRng::seed_from_u64(seed));
    for _ in 0..60 {
        let (depot, key) = (*DEPOTS.choose(random).unwrap(), *["a", "b"].choose(random).unwrap());
        DEPOTS.into_iter().for_each(|depot| _ = world.write(depot, key));
        let (index, slot) = (world.index(depot), world.map.slot_at(Position::of(key.as_bytes())).clone());
        match random.random_range(0..5) {
            0 | 1 => {
                let from = slot.homes.choose(random).unwrap().clone();
                world.command(Change::Move { slot: slot.id, from, to: depot.into() });
            }
            2 => world.restart(depot),
            3 => world.clogged = random.random_bool(0.7).then(|| depot.into()).into_iter().collect(),
            _ => world.slow(index, TaskKind::WriteLog, random.random_bool(0.5).then_some(Duration::from_secs(3))),
        }
        for _ in 0..random.random_range(1..60) {
            world.tick();
            DEPOTS.into_iter().for_each(|depot| assert_eq!(world.cell(depot).mesh().fleet().losses, [], "seed {seed}"));
        }
    }
}

#[test]
fn restarts_beside_moves_and_stalls_list_no_lost_writes() {
    (0..4).for_each(restart_beside_moves);
}
