//! Cursors in the hands of a client that keeps them in a float.

use std::collections::BTreeSet;

use cellmesh_crdt::Position;
use cellmesh_map::Change;
use itertools::Itertools;

use crate::world::{FIELD, World};

const COUNT: usize = 3000;

/// How many names the pages of this command give. Each may come only once.
fn count_pages(world: &mut World, command: &str) -> usize {
    let (client, mut cursor, mut names) = (world.connect(FIELD), 0.0_f64, BTreeSet::new());
    loop {
        let page = world.run(client, &format!("{command} {cursor} COUNT 20")).replace(['[', ']'], "");
        let mut words = page.split_whitespace();
        cursor = words.next().unwrap().parse().unwrap();
        assert!(words.all(|name| names.insert(name.to_owned())), "{command} repeats itself");
        if cursor == 0.0 {
            return names.len();
        }
    }
}

#[test]
fn scans_give_every_name_once() {
    let mut world = World::new();
    let names = (0..COUNT).map(|number| format!("{{own}}{number}")).collect_vec();
    assert_eq!(world.run_at(FIELD, &format!("MSET {} 1", names.join(" 1 "))), "OK");
    for name in &names[..30] {
        world.map.apply(&Change::Split { slot: world.slot_of(name), at: Position::of(name.as_bytes()) }).unwrap();
    }
    world.tell_map(FIELD);
    assert_eq!(["SCAN", "MESH SCAN"].map(|command| count_pages(&mut world, command)), [COUNT; 2]);
    assert_eq!(world.run_at(FIELD, &format!("SADD {{own}}set {}", names.join(" "))), COUNT.to_string());
    assert_eq!(count_pages(&mut world, "SSCAN {own}set"), COUNT);
}
