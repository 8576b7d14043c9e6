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

#[test]
fn a_page_passes_a_bounded_number_of_expired_keys_in_one_request() {
    let mut world = World::new();
    let home = world.homes("{t}k")[0];
    for first in (0..5000).step_by(100) {
        let writes = (first..first + 100).map(|key| format!("SET {{t}}{key} 1 EX 600"));
        world.run_at(home, &writes.collect::<Vec<_>>().join("; "));
    }
    world.run_at(home, "SET {t}kept 1");
    world.sleep(std::time::Duration::from_secs(700));
    assert_eq!(world.run_at(FIELD, "RANDOMKEY"), "{t}kept");
    let (mut cursor, mut pages) = ("0".to_owned(), Vec::new());
    while cursor != "0" || pages.is_empty() {
        let before = world.message_count();
        let page = world.run_at(FIELD, &format!("SCAN {cursor} MATCH {{t}}*"));
        assert!(world.message_count() - before < 10, "{} messages", world.message_count() - before);
        cursor = page[1..].split(' ').next().unwrap().to_owned();
        pages.push(page);
    }
    assert!((5..=6).contains(&pages.len()) && pages.concat().matches("{t}").count() == 1, "{pages:?}");
}
