//! Seeded runs of map changes, crashes and darkness, after which no saved write may be missing anywhere.

use cellmesh_crdt::Position;
use cellmesh_map::{Change, Stretch};
use rand::prelude::*;

use crate::world::{World, field};

const KEYS: [&str; 4] = ["{east}a", "{east}b", "{west}a", "plain"];
const CORES: [&str; 4] = ["c0", "c1", "c2", "c3"];
const FIELDS: [&str; 2] = ["ship", "truck"];

fn random_change(world: &World, random: &mut StdRng) -> Change {
    let at = Position::of(KEYS.choose(random).unwrap().as_bytes());
    let slot = world.map.slot_at(at);
    let stretch: Stretch = ["{east}", "{west}", "*"].choose(random).unwrap().parse().unwrap();
    let (core, field) = ((*CORES.choose(random).unwrap()).into(), (*FIELDS.choose(random).unwrap()).into());
    match random.random_range(0..5) {
        0 => Change::Split { slot: slot.id, at },
        1 => Change::Hold(field, stretch),
        2 => Change::Release(field, stretch),
        _ => Change::Move { slot: slot.id, from: slot.homes.choose(random).unwrap().clone(), to: core },
    }
}

#[test]
fn no_saved_write_is_lost() {
    for seed in 0..40 {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(4, 1 + seed as usize % 3, &[field("ship", &["{east}"]), field("truck", &["*"])]);
        for _ in 0..300 {
            let cell = *[&CORES[..], &FIELDS[..]].concat().choose(random).unwrap();
            match random.random_range(0..20) {
                0..3 => {
                    let change = random_change(&world, random);
                    _ = world.map.apply(&change);
                }
                3 => world.restart(cell),
                4 => drop(world.dark.insert(cell.into())),
                5 => drop(world.clogged.insert(cell.into())),
                6..9 => drop((world.dark.remove(&cell.into()), world.clogged.remove(&cell.into()))),
                _ => drop(world.write(cell, KEYS.choose(random).unwrap())),
            }
            world.tick();
        }
        world.dark.clear();
        world.clogged.clear();
        world.settle();
    }
}
