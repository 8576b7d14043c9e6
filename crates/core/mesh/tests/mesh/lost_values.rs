//! A payload that damage took comes back from whichever replica has it, and is given up only if none has.

use std::time::Duration;

use cellmesh_crdt::{Blob, Now};
use cellmesh_map::{CellSpec, Change};
use cellmesh_replica::Access;
use cellmesh_sim::SimLane;
use xxhash_rust::xxh3::xxh3_64;

use crate::world::{World, field};

const KEY: &str = "{east}photo";
const A_WHILE: Duration = Duration::from_secs(30);
/// Several pieces on a field cell's link.
const PHOTO_BYTES: usize = 100_000;

#[derive(Debug, PartialEq)]
enum Shown {
    Photo,
    Lost,
    Nothing,
}

fn photo(key: &str, bytes: usize) -> Blob {
    (0..bytes as u64 / 8)
        .flat_map(|word| (xxh3_64(key.as_bytes()) ^ xxh3_64(&word.to_le_bytes())).to_le_bytes())
        .collect()
}

impl World {
    fn save_photo(&mut self, name: &str, key: &str, bytes: usize) {
        let replica = self.cell(name).replica.clone();
        let saved = replica.execute(&[key.as_bytes()], Access::Write, Now::default(), |keys, _| {
            keys[0].put(&[1], b"", 0, photo(key, bytes));
        });
        saved.and_then(|_| replica.settle()).unwrap();
    }

    fn shown(&self, name: &str, key: &str) -> Shown {
        let replica = &self.cells[self.index(name)].replica;
        let read = replica.execute(&[key.as_bytes()], Access::Relay, Now::default(), |keys, _| {
            keys[0].unit(&[1]).map(|unit| unit.parts[0].versions[0].clone())
        });
        match read.unwrap().value {
            Some(version) if version.is_lost() => Shown::Lost,
            Some(version) => {
                assert_eq!(version.payload, photo(key, version.payload.len().max(2000)));
                Shown::Photo
            }
            None => Shown::Nothing,
        }
    }

    /// Restarts a cell after damage to all its large values.
    fn lose_payloads(&mut self, name: &str) {
        self.cell(name).replica.trim_log().unwrap();
        self.start_on(name, self.backup(name).without_payloads(|_| true).unwrap());
    }

    #[track_caller]
    fn await_everywhere(&mut self, cells: &[&str], shown: &Shown) {
        self.run_until(|world| cells.iter().all(|cell| world.shown(cell, KEY) == *shown));
        let lists_none = |world: &Self| world.running().all(|cell| cell.replica.lost_key_count() == 0);
        self.run_until(|world| *shown == Shown::Lost || lists_none(world));
    }

    fn accept_loss_of(&mut self, name: &str) {
        self.run_until(|world| world.view("c0").lost_disks.iter().any(|(disk, _)| disk.cell.as_str() == name));
        self.cell("c0").mesh().handle_accepted_loss(&name.into());
    }

    #[track_caller]
    fn assert_silent(&mut self) {
        self.run_for(A_WHILE);
        let before = self.network.messages_sent(&[SimLane::Control]);
        self.run_for(A_WHILE);
        assert_eq!(self.network.messages_sent(&[SimLane::Control]), before);
    }
}

fn chain() -> [CellSpec; 2] {
    [field("ship", &["{east}"]), CellSpec { neighbors: vec!["ship".into()], ..field("truck", &["{east}"]) }]
}

#[test]
fn any_replica_gives_its_payloads_to_all_the_others_however_far_away() {
    const CELLS: [&str; 4] = ["c0", "c1", "ship", "truck"];
    for sound in CELLS {
        let mut world = World::new(2, 2, &chain());
        world.cut.extend(["c0", "c1"].map(|core| ("truck".into(), core.into())));
        let keys = Vec::from_iter((0..150).map(|number| format!("{KEY}{number}")));
        keys.iter().for_each(|key| world.save_photo("c0", key, 2000));
        world.save_photo("c0", KEY, PHOTO_BYTES);
        world.await_everywhere(&CELLS, &Shown::Photo);
        world.run_for(A_WHILE);
        // The others have asked each other in vain by the time that it is back.
        world.kill(sound);
        CELLS.into_iter().filter(|cell| *cell != sound).for_each(|cell| world.lose_payloads(cell));
        world.run_for(A_WHILE);
        world.restart(sound);
        world.await_everywhere(&CELLS, &Shown::Photo);
        assert!(CELLS.iter().all(|cell| keys.iter().all(|key| world.shown(cell, key) == Shown::Photo)), "{sound}");
    }
}

#[test]
fn a_payload_that_reaches_a_peer_after_it_was_asked_is_asked_for_again() {
    let mut world = World::new(2, 2, &[field("ship", &["{east}"])]);
    world.dark.insert("c1".into());
    world.run_for(A_WHILE);
    world.save_photo("ship", KEY, PHOTO_BYTES);
    world.await_everywhere(&["c0"], &Shown::Photo);
    world.cut.insert(("ship".into(), "c0".into()));
    world.lose_payloads("c0");
    // Only the ship may give c1 the write.
    world.dark.clear();
    world.dark.insert("ship".into());
    world.clogged.insert("c1".into());
    world.run_for(Duration::from_secs(5));
    let (c0, c1, until) = (world.index("c0"), world.index("c1"), world.now + 2 * A_WHILE);
    world.hold_back(c0, c1, &[SimLane::SyncBulk], until);
    world.dark.clear();
    world.clogged.clear();
    world.await_everywhere(&["c0", "c1"], &Shown::Photo);
}

#[test]
fn a_leaver_that_has_the_only_payload_drops_its_range_only_after_giving_it() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.save_photo("ship", KEY, 40 * PHOTO_BYTES);
    world.await_everywhere(&["c0"], &Shown::Photo);
    world.dark.insert("ship".into());
    world.lose_payloads("c0");
    world.propose("c0", Change::Release("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.dark.clear();
    world.run_until(|world| world.shown("ship", KEY) == Shown::Nothing);
    assert_eq!(world.shown("c0", KEY), Shown::Photo);
}

#[test]
fn a_leaver_hands_over_a_version_whose_payload_nobody_has() {
    let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
    world.dark.insert("ship".into());
    world.tick();
    world.save_photo("ship", KEY, PHOTO_BYTES);
    world.lose_payloads("ship");
    world.propose("c0", Change::Release("ship".into(), "{east}".parse().unwrap())).unwrap();
    world.dark.clear();
    world.run_until(|world| world.shown("ship", KEY) == Shown::Nothing);
    assert_eq!((world.shown("c0", KEY), world.cell("ship").replica.lost_key_count()), (Shown::Lost, 0));
    world.accept_loss_of("ship");
    world.await_everywhere(&["c0"], &Shown::Nothing);
}

#[test]
fn a_value_that_nobody_has_costs_links_nothing_and_goes_only_once_the_loss_is_accepted() {
    const CELLS: [&str; 5] = ["c0", "c1", "c2", "ship", "truck"];
    let mut world = World::new(3, 3, &chain());
    world.cut.extend(["c0", "c1", "c2"].map(|core| ("truck".into(), core.into())));
    world.dark.insert("truck".into());
    world.tick();
    world.save_photo("truck", KEY, PHOTO_BYTES);
    world.lose_payloads("truck");
    world.dark.clear();
    world.await_everywhere(&CELLS, &Shown::Lost);
    world.run_for(2 * A_WHILE);
    world.assert_silent();
    world.await_everywhere(&CELLS, &Shown::Lost);
    world.accept_loss_of("truck");
    world.run_for(A_WHILE);
    world.await_everywhere(&CELLS, &Shown::Nothing);
}

#[test]
fn accepting_a_loss_takes_no_payload_from_a_dark_replica() {
    for dark in ["c1", "ship", "truck"] {
        const CELLS: [&str; 4] = ["c0", "c1", "ship", "truck"];
        let mut world = World::new(2, 2, &chain());
        world.save_photo("c0", KEY, PHOTO_BYTES);
        world.await_everywhere(&CELLS, &Shown::Photo);
        world.dark.insert(dark.into());
        CELLS.into_iter().filter(|cell| *cell != dark).for_each(|cell| world.lose_payloads(cell));
        CELLS.into_iter().filter(|cell| *cell != dark).for_each(|cell| world.accept_loss_of(cell));
        world.run_for(5 * A_WHILE);
        assert_eq!(world.shown("c0", KEY), Shown::Lost, "{dark}");
        world.dark.clear();
        world.await_everywhere(&CELLS, &Shown::Photo);
    }
}
