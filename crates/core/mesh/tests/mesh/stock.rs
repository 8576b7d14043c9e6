//! A seeded model of stock: real meshes, replicas and commands under crashes, cuts, moves, restores and lost disks.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::{CellSpec, Change, Range, generation_at};
use cellmesh_mesh::{RoundsConfig, Shortage};
use cellmesh_replica::Access;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::SimLane;
use cellmesh_types::stock::Need;
use cellmesh_types::testing::show;
use cellmesh_types::{Command, conflicts};
use itertools::{Itertools, iproduct};
use rand::prelude::*;

use crate::world::{World, field};

const KEY: &str = "{east}blankets";
const CORES: [&str; 4] = ["c0", "c1", "c2", "c3"];
const FIELDS: [&str; 3] = ["ship", "truck", "camp"];

fn cluster(copies: usize) -> World {
    let camp = CellSpec { neighbors: vec!["truck".into()], ..field("camp", &["{east}"]) };
    let truck = CellSpec { peer: Some("truck:1".into()), ..field("truck", &["*"]) };
    World::new(CORES.len(), copies, &[field("ship", &["{east}"]), truck, camp])
}

impl World {
    /// The reply to a command with `K` for the key, if the cell serves that.
    fn run(&mut self, cell: &str, line: &str) -> Option<String> {
        let line = line.replace(" K", &format!(" {KEY}"));
        let args = line.split(' ').map(str::as_bytes).collect_vec();
        let (command, now, running) = (Command::find(args[0]).unwrap(), self.clock(cell), self.cell(cell));
        let site = &**running.view();
        let ran =
            running.replica.execute(&[KEY.as_bytes()], Access::Write, now, |keys, _| command.run_at(site, &args, keys));
        running.replica.settle().unwrap();
        ran.ok().map(|ran| show(&ran.value))
    }

    fn ask(&mut self, cell: &str, amount: u64) {
        let until = self.clock(cell).uptime + Duration::from_secs(2);
        self.cell(cell).mesh().handle_shortage(Shortage { key: KEY.into(), need: Need::Amount(amount), until });
    }

    /// Takes as a client does: it asks for what the cell lacks.
    fn take(&mut self, cell: &str, amount: u64) -> String {
        self.ask(cell, amount);
        self.run_for(Duration::from_secs(3));
        self.run(cell, &format!("STOCK.TAKE K {amount}")).unwrap()
    }

    /// Takes as soon as the stock that was asked for is there, as a waiting client does.
    fn take_soon(&mut self, cell: &str, amount: u64) -> String {
        let mut tries = (0..40).map(|_| (self.tick(), self.run(cell, &format!("STOCK.TAKE K {amount}")).unwrap()).1);
        tries.find(|reply| !reply.starts_with("SHORT")).unwrap_or("SHORT".into())
    }

    fn take_all(&mut self, cell: &str) {
        for power in (0..10).rev() {
            self.run(cell, &format!("STOCK.TAKE K {}", 1 << power));
        }
    }

    fn overdrafts(&self, cell: &str) -> Vec<String> {
        let (replica, now) = (&self.cells[self.index(cell)].replica, self.clock(cell));
        let found = replica.execute(&[KEY.as_bytes()], Access::Relay, now, |keys, _| conflicts(keys[0])).unwrap();
        found.value.iter().map(|conflict| format!("{}={}", conflict.path, conflict.value)).collect()
    }

    /// Starts a cell on a copy of a disk, which it can tell for one.
    fn restore(&mut self, cell: &str, disk: MemoryDisk) {
        self.cell(cell).place = self.now.as_millis() as u64 + 1;
        self.start_on(cell, disk);
    }

    /// Whether each range has another home that serves it.
    fn has_backing(&self, core: &str) -> bool {
        let has_other_copy = |range: &Range| {
            range
                .active_homes()
                .any(|home| home.as_str() != core && self.view(home.as_str()).serves(range.stretch.start))
        };
        self.map.ranges().all(has_other_copy)
    }

    /// An operator frees all that is held back.
    fn reclaim_all(&mut self) {
        let home = self.homes(KEY).remove(0);
        CORES.iter().chain(&FIELDS).for_each(|cell| _ = self.run(&home, &format!("STOCK.RECLAIM K {cell}")));
        self.heal();
    }

    fn heir(&self) -> String {
        let homes = self.map.range_at(Position::of(KEY.as_bytes())).members().iter().filter(|member| member.home);
        homes.min_by_key(|member| member.since).unwrap().cell.to_string()
    }

    /// The heir adds 100, and gives them to the cell.
    fn supply(&mut self, cell: &str) -> String {
        let heir = self.heir();
        self.run(&heir, "STOCK.ADD K 100");
        self.run(&heir, &format!("STOCK.GIVE K {cell} 100"));
        self.heal();
        heir
    }

    fn change(&mut self, change: Change) {
        self.map.apply(&change).unwrap();
        self.run_for(Duration::from_secs(10));
    }

    fn heal(&mut self) {
        (self.dark, self.cut, self.clogged) = Default::default();
        self.settle();
        self.run_for(Duration::from_secs(5));
    }
}

/// Returns what was added less what was taken, unless a disk was lost.
fn play(world: &mut World, random: &mut StdRng, loses_disks: bool) -> Option<i64> {
    let (cells, mut backups, mut total) = ([&CORES[..], &FIELDS[..]].concat(), BTreeMap::new(), Some(0));
    for _ in 0..500 {
        let [cell, other] = [(); 2].map(|()| *cells.choose(random).unwrap());
        let (amount, slot) = (random.random_range(1..30_i64), world.map.slot_at(Position::of(KEY.as_bytes())).clone());
        let mut run = |line: String| world.run(cell, &line).is_some_and(|reply| reply.parse::<i64>().is_ok());
        let may_lose = |world: &World| loses_disks && (FIELDS.contains(&cell) || world.has_backing(cell));
        match random.random_range(0..100) {
            0..6 if run(format!("STOCK.ADD K {amount}")) => total = total.map(|total| total + amount),
            6..40 if run(format!("STOCK.TAKE K {}", amount / 3)) => total = total.map(|total| total - amount / 3),
            40..46 => _ = run(format!("STOCK.GIVE K {other} {}", amount / 3)),
            46..56 => world.ask(cell, amount.unsigned_abs() / 2),
            56..60 => {
                let from = slot.homes.choose(random).unwrap().clone();
                _ = world.map.apply(&Change::Move { slot: slot.id, from, to: cell.into() });
            }
            60 => _ = world.map.apply(&Change::Split { slot: slot.id, at: Position::of(KEY.as_bytes()) }),
            61..63 => world.restart(cell),
            63..66 => _ = world.dark.insert(cell.into()),
            66..69 => _ = world.cut.insert((cell.into(), other.into())),
            69..71 => _ = world.clogged.insert(cell.into()),
            71..85 => {
                let name = CellId::from(cell);
                _ = (world.dark.remove(&name), world.clogged.remove(&name));
                world.cut.retain(|(one, another)| *one != name && *another != name);
            }
            85..89 => _ = backups.insert(cell, world.backup(cell)),
            89..91 if backups.contains_key(cell) && may_lose(world) => {
                // The worst case: it has issued all that it had, and then finds all of that again, perhaps in the dark.
                let is_cut_off = CORES.contains(&cell) && random.random_bool(0.5);
                world.cut.extend(CORES.iter().filter(|_| is_cut_off).map(|core| (cell.into(), (*core).into())));
                world.take_all(cell);
                world.run_for(Duration::from_millis(300));
                if is_cut_off {
                    // Only field cells have heard of that, and they go dark.
                    world.dark.extend(FIELDS.map(CellId::from));
                    world.cut.clear();
                }
                if may_lose(world) {
                    world.dark.extend(random.random_bool(0.5).then(|| cell.into()));
                    match random.random_bool(0.7) {
                        true => world.restore(cell, backups[cell].copy()),
                        false => world.start_on(cell, MemoryDisk::default()),
                    }
                    world.run_for(Duration::from_secs(2));
                    cells.iter().for_each(|cell| world.take_all(cell));
                }
                total = None;
            }
            91 if may_lose(world) => {
                world.start_on(cell, MemoryDisk::default());
                total = None;
            }
            _ => {}
        }
        world.tick();
        for cell in &cells {
            assert_eq!(world.overdrafts(cell), [""; 0], "at {cell}, {:?}", world.now);
        }
    }
    total
}

#[test]
fn no_purse_is_ever_overdrawn_and_all_that_is_left_can_be_taken_anywhere() {
    let setting = |name| std::env::var(name).ok().and_then(|number| number.parse::<u64>().ok());
    for seed in (setting("FIRST_SEED").unwrap_or(0)..).take(setting("SEEDS").unwrap_or(18) as usize) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = cluster(1 + seed as usize % 3);
        let total = play(&mut world, random, seed % 2 == 1);
        world.heal();
        if total.is_none() {
            world.reclaim_all();
        }
        let takers = world.homes(KEY).into_iter().chain(FIELDS.map(String::from)).collect_vec();
        let taker = takers.choose(random).unwrap();
        let seen = world.run(taker, "STOCK.GET K").unwrap();
        let left: u64 = seen[1..].split(',').next().unwrap().parse().unwrap();
        assert!(total.is_none_or(|total| total == left.cast_signed()), "{total:?} should be left, not {left}");
        assert!(world.take(taker, left + 1).starts_with("SHORT"));
        assert_eq!(world.run(taker, "STOCK.GET K").unwrap(), seen, "a take that fails moves nothing");
        assert_eq!(world.take(taker, left), "0", "at {taker}");
    }
}

#[test]
fn a_restored_ship_takes_nothing_from_a_purse_whose_last_take_a_dark_neighbor_has() {
    let mut world = cluster(3);
    world.run("camp", "STOCK.ADD K 50");
    world.heal();
    let backup = world.backup("camp");
    world.dark.extend(["camp", "truck"].map(CellId::from));
    world.run("camp", "STOCK.TAKE K 40");
    world.run_for(Duration::from_secs(10));
    world.dark.remove(&"camp".into());
    world.restore("camp", backup);
    for _ in 0..2 {
        world.run_until(|world| world.serves("camp", KEY));
        assert!(world.take("camp", 40).starts_with("SHORT 50 are held back, because camp"));
        world.restart("camp");
    }
    world.heal();
    world.reclaim_all();
    assert_eq!(world.take("camp", 10), "0");
}

#[test]
fn takes_that_were_lost_with_a_disk_and_turn_up_later_overdraw_nothing() {
    for (is_ship, is_restored, has_ships) in iproduct!([true, false], [true, false], [true, false]) {
        let mut world = if has_ships || is_ship { cluster(3) } else { World::new(3, 3, &[]) };
        let cell = &if is_ship { "ship".into() } else { world.heir() };
        world.supply(cell);
        let backup = world.backup(cell);
        world.dark.insert(cell.as_str().into());
        world.tick();
        assert_eq!(world.run(cell, "STOCK.TAKE K 70").unwrap(), "30");
        let first_disk = world.backup(cell);
        match is_restored {
            true => world.restore(cell, backup),
            false => world.start_on(cell, MemoryDisk::default()),
        }
        world.heal();
        assert!(world.take(cell, 100).starts_with("SHORT 100 are held back"), "at {cell}, restored: {is_restored}");
        world.run(cell, "STOCK.ADD K 5");
        assert_eq!(world.take(cell, 5), "100", "new stock is not held back");
        world.heal();
        world.restore(cell, first_disk);
        world.heal();
        world.reclaim_all();
        assert_eq!(world.take(cell, 30), "0");
        assert_eq!(world.overdrafts(cell), [""; 0]);
    }
}

#[test]
fn a_ship_whose_term_the_voters_have_forgotten_neither_issues_twice_nor_loses_its_share() {
    for was_given_back in [false, true] {
        let mut world = World::new(1, 1, &[field("ship", &["{east}"])]);
        world.supply("ship");
        let (ship, depot, map) = (world.backup("ship"), world.backup("c0"), world.map.clone());
        world.restore("ship", ship);
        world.heal();
        let give_back = |world: &mut World| {
            assert_eq!(world.run("c0", "STOCK.RECLAIM K ship").unwrap(), "100");
            world.heal();
            assert_eq!(world.run("c0", "STOCK.GIVE K ship 100").unwrap(), "0");
            world.heal();
        };
        was_given_back.then(|| give_back(&mut world));
        world.map = map;
        world.restore("c0", depot);
        world.heal();
        world.run_for(Duration::from_secs(30));
        assert!(world.take("ship", 1).starts_with("SHORT 100 are held back"), "{was_given_back}");
        world.run("c0", "STOCK.RECLAIM K c0");
        give_back(&mut world);
        assert_eq!(world.take("ship", 100), "0");
    }
}

#[test]
fn homes_that_are_restored_twice_from_the_same_backups_do_not_issue_twice() {
    let mut world = World::new(2, 2, &[field("early", &["{east}"]), field("late", &["{east}"])]);
    let (backups, map) = (["c0", "c1"].map(|home| (home, world.backup(home))), world.map.clone());
    let restore = |world: &mut World| {
        world.map = map.clone();
        let unix_seconds = world.true_ms() / 1000;
        world.map.refound_as(map.voters().to_vec(), generation_at(unix_seconds).max(1), unix_seconds);
        backups.iter().for_each(|(home, disk)| world.restore(home, disk.copy()));
        world.run_for(Duration::from_secs(30));
    };
    restore(&mut world);
    assert_eq!(world.run("c0", "STOCK.ADD K 40").unwrap(), "40");
    world.heal();
    world.dark.insert("early".into());
    assert_eq!(world.take("c0", 40), "0");
    world.run_for(Duration::from_secs(5));
    world.dark.insert("late".into());
    restore(&mut world);
    world.cut.insert(("early".into(), "c0".into()));
    world.dark.remove(&"early".into());
    world.run_for(Duration::from_secs(30));
    let reply = world.take("c0", 40);
    assert_ne!(reply, "0", "it was issued twice");
    assert!(reply.starts_with("SHORT"), "{reply}");
}

#[test]
fn two_homes_that_are_short_at_once_do_not_swap_their_stock() {
    let mut world = World::new(3, 3, &[]);
    ["c0", "c1"].into_iter().for_each(|home| _ = world.run(home, "STOCK.ADD K 50"));
    world.heal();
    ["c0", "c1"].into_iter().for_each(|home| world.ask(home, 60));
    world.run_for(Duration::from_secs(3));
    let taken = ["c0", "c1"].map(|home| world.run(home, "STOCK.TAKE K 60").unwrap());
    assert_eq!(taken.iter().filter(|reply| *reply == "40").count(), 1, "{taken:?}");
}

#[test]
fn two_short_homes_swap_no_stock_if_a_third_has_enough_for_both() {
    for third in [20, 40, 50, 70] {
        let mut world = World::new(3, 3, &[]);
        for (home, amount) in [("c0", 50), ("c1", 50), ("c2", third)] {
            world.run(home, &format!("STOCK.ADD K {amount}"));
        }
        world.heal();
        ["c0", "c1"].into_iter().for_each(|home| world.ask(home, 60));
        world.run_for(Duration::from_secs(3));
        let taken = ["c0", "c1"].map(|home| world.run(home, "STOCK.TAKE K 60").unwrap());
        assert!(taken.iter().any(|reply| reply.parse::<u64>().is_ok()), "{third}: {taken:?}");
    }
}

#[test]
fn two_short_ships_swap_no_stock_through_a_home() {
    let mut world = World::new(1, 1, &[field("barge", &["{east}"]), field("ship", &["{east}"])]);
    ["barge", "ship"].into_iter().for_each(|ship| _ = world.run(ship, "STOCK.ADD K 50"));
    world.heal();
    ["barge", "ship"].into_iter().for_each(|ship| world.ask(ship, 60));
    assert_eq!(world.take_soon("barge", 60), "0");
}

#[test]
fn a_cell_whose_stock_is_on_its_way_does_not_swap_what_it_has() {
    let mut world = World::new(2, 2, &[]);
    ["c0", "c1"].into_iter().for_each(|home| _ = world.run(home, "STOCK.ADD K 50"));
    world.heal();
    world.clogged.insert("c0".into());
    world.ask("c0", 60);
    world.run_for(Duration::from_millis(300));
    assert_eq!(world.cell("c0").mesh().ended_shortages().len(), 1);
    world.ask("c1", 60);
    world.run_for(Duration::from_millis(300));
    world.clogged.clear();
    assert_eq!(world.take_soon("c0", 60), "40");
}

#[test]
fn the_home_that_a_ship_syncs_with_hurries_another_homes_stock_to_it() {
    let mut world = World::new(4, 3, &[field("ship", &["*"])]);
    let parent = world.partners("ship", KEY)[0].to_owned();
    let is_linked = |home: &String| world.view("ship").linked.contains(&home.as_str().into());
    let other = world.homes(KEY).into_iter().find(|home| *home != parent && is_linked(home)).unwrap();
    world.run(&other, "STOCK.ADD K 50");
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.run("ship", "STOCK.GET K").unwrap(), "[50, 0]");
    world.ask("ship", 10);
    world.run_for(Duration::from_millis(500));
    assert_eq!(world.partners("ship", KEY), [&parent]);
    assert!(world.cell(&parent).mesh().take_urgency());
}

#[test]
fn a_home_that_waits_for_a_silent_cells_stock_still_gives_to_a_ship() {
    for share in [0, 1] {
        let mut world = World::new(1, 1, &[field("far", &["{east}"]), field("ship", &["{east}"])]);
        for (cell, amount) in [("c0", 50), ("far", 1000), ("ship", share)] {
            world.run(cell, &format!("STOCK.ADD K {amount}"));
        }
        world.heal();
        let (home, far, until) = (world.index("c0"), world.index("far"), world.now + Duration::from_secs(10));
        world.hold_back(home, far, &[SimLane::Control], until);
        world.ask("c0", 100);
        world.run_for(Duration::from_millis(100));
        world.ask("ship", share + 1);
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.run("ship", &format!("STOCK.TAKE K {}", share + 1)).unwrap(), "0", "{share}");
    }
}

#[test]
fn a_reclaimed_share_waits_for_a_home_that_has_its_last_take() {
    let mut world = cluster(3);
    let heir = world.supply("ship");
    let aside = world.homes(KEY).into_iter().find(|home| *home != heir).unwrap();
    world.dark.extend(["ship", &aside].map(CellId::from));
    world.tick();
    world.run("ship", "STOCK.TAKE K 60");
    world.run_for(Duration::from_secs(20));
    assert_eq!(world.run(&aside, "STOCK.GET K").unwrap(), "[40, 0]");
    world.kill("ship");
    world.change(Change::Retire("ship".into()));
    assert_eq!(world.run(&heir, "STOCK.RECLAIM K ship").unwrap(), "100");
    assert!(world.take(&heir, 100).starts_with("SHORT"));
    world.heal();
    assert_eq!(world.take(&heir, 40), "0");
}

#[test]
fn a_ship_that_holds_a_key_again_leaves_its_old_purse_to_a_reclaim_under_an_old_map() {
    let mut world = cluster(3);
    let (heir, east) = (world.supply("ship"), "{east}".parse().unwrap());
    world.change(Change::Release("ship".into(), east));
    world.heal();
    world.dark.insert(heir.as_str().into());
    world.tick();
    world.change(Change::Hold("ship".into(), east));
    world.run_until(|world| world.serves("ship", KEY));
    assert_eq!(world.run(&heir, "STOCK.RECLAIM K ship").unwrap(), "100");
    assert_eq!(world.run(&heir, "STOCK.TAKE K 100").unwrap(), "0");
    assert!(world.take("ship", 100).starts_with("SHORT"));
}

#[test]
fn an_heir_that_restarts_takes_from_an_estate_while_another_home_is_down() {
    let mut world = cluster(3);
    let (former, slot) = (world.heir(), world.map.slot_at(Position::of(KEY.as_bytes())).clone());
    world.supply(&former);
    let new = CORES.into_iter().find(|core| !slot.homes.contains(&(*core).into())).unwrap();
    world.change(Change::Move { slot: slot.id, from: former.as_str().into(), to: new.into() });
    world.heal();
    world.kill(new);
    let heir = world.heir();
    world.restart(&heir);
    world.run_until(|world| world.serves(&heir, KEY));
    assert_eq!(world.take(&heir, 1), "99");
}

#[test]
fn a_snapshot_takes_nothing_again_that_a_neighbor_in_reach_has_heard_of() {
    let mut world = cluster(3);
    world.supply("camp");
    let snapshot = world.backup("camp");
    world.cut.extend(iproduct!(["camp", "truck"], CORES).map(|(field, core)| (field.into(), core.into())));
    world.tick();
    world.run("camp", "STOCK.TAKE K 100");
    world.run_for(Duration::from_secs(20));
    assert_eq!(world.run("truck", "STOCK.GET K").unwrap(), "[0, 0]");
    world.cut.retain(|(field, _)| field.as_str() == "truck");
    world.start_on("camp", snapshot);
    world.run_until(|world| world.serves("camp", KEY));
    assert!(world.run("camp", "STOCK.TAKE K 100").unwrap().starts_with("SHORT"));
}

/// No cell can prevent that. See `journal/bugs/tokens-S4-a-restored-ship-takes-again.md`.
#[test]
fn what_a_snapshot_issues_again_while_its_later_takes_are_out_of_reach_is_listed() {
    let mut world = cluster(3);
    world.supply("ship");
    let snapshot = world.backup("ship");
    world.run("ship", "STOCK.TAKE K 100");
    world.heal();
    world.dark.insert("ship".into());
    world.start_on("ship", snapshot);
    world.run_until(|world| world.serves("ship", KEY));
    world.run("ship", "STOCK.TAKE K 100");
    world.heal();
    assert_eq!(world.overdrafts("truck"), ["ship=-100"]);
}

/// No cell can prevent that. See `journal/bugs/tokens-S4-a-restored-ship-takes-again.md`.
#[test]
fn what_is_issued_again_from_a_share_that_was_reclaimed_unheard_is_listed() {
    let mut world = cluster(3);
    let heir = world.supply("ship");
    world.dark.insert("ship".into());
    world.tick();
    world.run("ship", "STOCK.TAKE K 100");
    world.change(Change::Retire("ship".into()));
    world.run(&heir, "STOCK.RECLAIM K ship");
    world.take(&heir, 100);
    world.change(Change::Admit("ship".into()));
    world.heal();
    assert_eq!(world.overdrafts("truck"), ["ship=-100"]);
}

#[test]
fn a_snapshot_that_starts_in_the_dark_shows_its_overdraft() {
    let mut world = cluster(3);
    world.run("ship", "STOCK.ADD K 50");
    let snapshot = world.backup("ship");
    world.run("ship", "STOCK.TAKE K 50");
    world.heal();
    world.dark.insert("ship".into());
    world.start_on("ship", snapshot);
    world.run_until(|world| world.serves("ship", KEY));
    assert_eq!(world.run("ship", "STOCK.TAKE K 50").unwrap(), "0");
    world.heal();
    assert_eq!(world.overdrafts("truck"), ["ship=-50"]);
}

#[test]
fn a_restored_home_that_is_the_last_current_one_goes_on_serving() {
    let mut world = cluster(1);
    let (slot, to) = (world.map.slot_at(Position::of(KEY.as_bytes())).clone(), "c3");
    let to = if slot.homes[0].as_str() == to { "c2" } else { to };
    world.map.apply(&Change::Move { slot: slot.id, from: slot.homes[0].clone(), to: to.into() }).unwrap();
    world.heal();
    world.run(to, "STOCK.ADD K 50");
    let backup = world.backup(to);
    world.restore(to, backup);
    world.heal();
    world.reclaim_all();
    assert_eq!(world.take(to, 50), "0");
}

#[test]
fn takes_of_a_ship_that_was_retired_for_longer_than_the_horizon_count() {
    let mut world = cluster(3);
    let rounds = RoundsConfig::for_horizon(Duration::from_secs(3));
    world.limits.mesh.as_mut().unwrap().rounds = rounds;
    let heir = world.supply("ship");
    world.run("ship", "STOCK.TAKE K 10");
    world.heal();
    world.dark.insert("ship".into());
    world.tick();
    world.run("ship", "STOCK.TAKE K 90");
    world.change(Change::Retire("ship".into()));
    // It gives the round something to fold.
    for core in world.homes(KEY) {
        world.run(&core, "STOCK.ADD K 1");
        world.run(&core, &format!("STOCK.GIVE K {heir} 1"));
        world.restart(&core);
        world.settle();
    }
    let rounds = |world: &World| world.map.range_at(Position::of(KEY.as_bytes())).rounds.clone();
    world.run_until(|world| rounds(world).latest > 0 && !rounds(world).is_open);
    world.run_for(Duration::from_secs(5));
    world.change(Change::Admit("ship".into()));
    world.heal();
    assert_eq!(world.run(&heir, "STOCK.GET K").unwrap(), "[3, 3]");
}
