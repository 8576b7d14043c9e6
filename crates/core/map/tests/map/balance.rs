//! The balancer, against loads that follow the slots.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier};
use cellmesh_map::{BalanceConfig, CellSpec, Change, Map, Observations, Reason, Report, Room, Slot, Step, Stretch};

use crate::{announce, core, finish_moves, formed, slot_count};

const GIB: f64 = (1u64 << 30) as f64;

/// Commands a second on each key, and the bytes of the ring, which are spread evenly.
struct Load {
    heat: Vec<(Position, u32)>,
    bytes: f64,
}

fn keys(prefix: &str, count: usize, heat: u32) -> Vec<(Position, u32)> {
    (0..count).map(|index| (Position::of(format!("{prefix}{index}").as_bytes()), heat)).collect()
}

impl Load {
    fn observations(&self, map: &Map) -> Observations {
        let report = |cell: &CellId| {
            let slots: Vec<&Slot> = map.slots().filter(|slot| slot.homes.contains(cell)).collect();
            Report {
                heat: self.heat.iter().filter(|(at, _)| map.slot_at(*at).homes[0] == *cell).copied().collect(),
                period_ms: 1000,
                sizes: slots.iter().map(|slot| (slot.stretch, (slot.stretch.share() * self.bytes) as u64)).collect(),
                median: slots
                    .iter()
                    .map(|slot| slot.stretch)
                    .max_by_key(|at| at.end.0 - at.start.0)
                    .map(|at| at.middle()),
                is_full: false,
                room: None,
            }
        };
        let reports = map.cells().map(|cell| (cell.name().clone(), report(cell.name()))).collect();
        Observations { reports, ..Observations::default() }
    }

    /// The busiest cell's load over the mean.
    fn skew(&self, map: &Map) -> f64 {
        let mut loads: BTreeMap<&CellId, u32> = BTreeMap::new();
        for (position, heat) in &self.heat {
            map.slot_at(*position).homes.iter().for_each(|home| *loads.entry(home).or_default() += heat);
        }
        f64::from(*loads.values().max().unwrap()) * map.cells().count() as f64 / f64::from(loads.values().sum::<u32>())
    }

    fn balance(&self, map: &mut Map) -> Vec<Step> {
        balance(map, |map| self.observations(map))
    }
}

/// Takes steps until there are none.
fn balance(map: &mut Map, observations: impl Fn(&Map) -> Observations) -> Vec<Step> {
    let mut steps = Vec::new();
    while let Some(step) = map.plan(&observations(map), &BalanceConfig::default()) {
        assert!(steps.len() < 60, "it never stops: {step:?}");
        let change = Change::Rebalance(step.clone());
        let version = map.apply(&change).unwrap();
        assert_eq!(map.apply(&change), Ok(version), "a second copy has no effect");
        if matches!(step.reason, Reason::Hot(..)) {
            let filling = |slot: &Slot| slot.homes.iter().filter(|home| !map.is_current(slot, home)).count();
            assert!(map.slots().all(|slot| filling(slot) <= 1), "it moves two copies of a slot at once: {step:?}");
        }
        finish_moves(map);
        steps.push(step);
    }
    steps
}

fn move_count(steps: &[Step]) -> usize {
    steps.iter().flat_map(|step| &step.changes).filter(|change| matches!(change, Change::Move { .. })).count()
}

#[test]
fn even_load_moves_nothing() {
    let load = Load { heat: keys("key", 30_000, 10), bytes: 100.0 * GIB };
    assert_eq!(load.balance(&mut formed(3, (0..40).map(core))), []);
}

#[test]
fn a_hot_tag_is_spread_over_forty_cells_in_a_few_steps() {
    let load = Load { heat: [keys("key", 10_000, 10), keys("{hot}", 3000, 50)].concat(), bytes: GIB };
    let mut map = formed(3, (0..40).map(core));
    assert!(load.skew(&map) > 8.0);
    let steps = load.balance(&mut map);
    assert!(load.skew(&map) <= 1.2 && steps.len() <= 6, "{} after {} steps", load.skew(&map), steps.len());
    assert!(matches!(steps[0].reason, Reason::Hot(_, 800..)));
}

#[test]
fn cooling_a_few_cells_leaves_each_team_its_copies() {
    let load = Load { heat: [keys("key", 10_000, 10), keys("{hot}", 300, 20)].concat(), bytes: GIB };
    let mut map = formed(3, (0..39).map(core));
    let lacks_a_team = |map: &Map| {
        let teams = |slot: &Slot| std::collections::BTreeSet::from_iter(slot.homes.iter().map(|it| map.team_of(it)));
        map.slots().filter(|slot| teams(slot).len() < 3).count()
    };
    assert_eq!(lacks_a_team(&map), 0);
    assert!(!load.balance(&mut map).is_empty() && load.skew(&map) <= 1.2);
    assert_eq!(lacks_a_team(&map), 0);
}

#[test]
fn a_tag_on_which_multi_has_run_stays_whole() {
    let load = Load { heat: [keys("key", 10_000, 10), keys("{hot}", 3000, 50)].concat(), bytes: GIB };
    let (mut map, tag) = (formed(3, (0..10).map(core)), Position::of_tag(b"hot"));
    let planned_before = map.plan(&load.observations(&map), &BalanceConfig::default()).unwrap();
    map.apply(&Change::Pin(vec![tag.start().hash_slot()])).unwrap();
    map.apply(&Change::Rebalance(planned_before)).unwrap();
    load.balance(&mut map);
    assert_eq!(map.slot_at(*tag.start()).id, map.slot_at(*tag.end()).id);
}

#[test]
fn a_cell_that_is_busy_for_only_a_moment_is_left_alone() {
    let load = Load { heat: [keys("key", 10_000, 10), keys("{hot}", 3000, 50)].concat(), bytes: GIB };
    let (map, config) = (formed(3, (0..10).map(core)), BalanceConfig::default());
    let mut observations = load.observations(&map);
    let busy = map.busy_cells(&observations, &config);
    assert_eq!(busy.len(), 3);
    observations.briefly_busy = busy.into_iter().collect();
    assert_eq!(map.plan(&observations, &config), None);
}

#[test]
fn a_slot_stays_while_a_field_cell_merges_with_it() {
    let load = Load { heat: keys("{east}", 3000, 50), bytes: GIB };
    let mut map = formed(3, (0..10).map(core).chain([crate::ship()]));
    let merging = |map: &Map| Observations { merging: [crate::ship().name].into(), ..load.observations(map) };
    assert_eq!(balance(&mut map, merging), []);
    assert!(move_count(&load.balance(&mut map)) > 0);
}

#[test]
fn a_hot_tag_that_many_hold_gets_more_homes_before_it_is_cut_up() {
    let holder = |index| CellSpec { name: format!("f{index}").as_str().into(), ..crate::ship() };
    let mut map = formed(3, (0..12).map(core).chain((0..200).map(holder)));
    let steps = Load { heat: keys("{east}", 100, 500), bytes: GIB }.balance(&mut map);
    assert!(steps[..2].iter().all(|step| matches!(step.reason, Reason::Crowd(_))), "{steps:?}");
}

#[test]
fn the_tags_of_many_dark_cells_are_spread_once_the_darkness_has_paid_for_it() {
    let ship = |index: usize| CellSpec {
        holds: [format!("{{ship-{index}}}"), format!("{{region-{}}}", index / 6)]
            .map(|tag| tag.parse().unwrap())
            .into(),
        ..CellSpec::new(&format!("f{index}"), Tier::Field)
    };
    let first = formed(3, (0..30).map(core).chain((0..60).map(ship)));
    let busiest = |map: &Map| {
        let holds = (0..60).flat_map(|index| ship(index).holds);
        let mut counts = BTreeMap::<&CellId, usize>::new();
        holds.flat_map(|tag| &map.slot_at(tag.start).homes).for_each(|home| *counts.entry(home).or_default() += 1);
        counts.into_values().max().unwrap()
    };
    let after = |dark_count: usize, seconds: u64| {
        let (mut map, load) = (first.clone(), Load { heat: Vec::new(), bytes: 0.0 });
        balance(&mut map, |map| {
            let mut observations = load.observations(map);
            observations.dark = (0..dark_count).map(|index| (ship(index).name, Duration::from_secs(seconds))).collect();
            let sizes = observations.reports.values_mut().flat_map(|report| &mut report.sizes);
            sizes.for_each(|(_, bytes)| *bytes = 10_000_000);
            observations
        });
        busiest(&map)
    };
    // The mean is 12.
    assert!(busiest(&first) >= 20 && after(60, 3600) <= 15, "{} and {}", busiest(&first), after(60, 3600));
    assert_eq!([after(60, 10), after(6, 3600)], [busiest(&first); 2]);
}

#[test]
fn a_single_hot_key_is_left_alone() {
    let load = Load { heat: [keys("key", 1000, 10), keys("hot", 1, 20_000)].concat(), bytes: GIB };
    assert_eq!(load.balance(&mut formed(3, (0..10).map(core))), []);
}

#[test]
fn a_new_cell_gets_its_share_and_nothing_else_moves() {
    let load = Load { heat: keys("key", 30_000, 10), bytes: 100.0 * GIB };
    let mut map = formed(3, (0..40).map(core));
    announce(&mut map, &core(40), 1);
    let steps = load.balance(&mut map);
    assert_eq!((slot_count(&map, "c40"), move_count(&steps)), (11, 11), "its fair share is 11.7 slots");
}

#[test]
fn large_slots_are_split() {
    let mut map = formed(3, (0..3).map(core));
    let steps = Load { heat: Vec::new(), bytes: 300.0 * GIB }.balance(&mut map);
    assert_eq!((map.slots().len(), move_count(&steps)), (24, 0));
}

#[test]
fn an_operators_moves_rest_before_bytes_are_levelled_again() {
    let (mut map, load) = (formed(1, (0..4).map(core)), Load { heat: Vec::new(), bytes: 100.0 * GIB });
    let moves = map.slots().flat_map(|slot| {
        let (home, slot) = (slot.homes[0].clone(), slot.id);
        [
            Change::Move { slot, from: home.clone(), to: "c1".into() },
            Change::Move { slot, from: "c1".into(), to: "c0".into() },
        ]
    });
    moves.collect::<Vec<_>>().iter().for_each(|change| _ = map.apply(change));
    finish_moves(&mut map);
    assert_eq!((load.balance(&mut map).len(), slot_count(&map, "c0")), (0, 16));
    balance(&mut map, |map| Observations { rested: map.version(), ..load.observations(map) });
    assert_eq!(slot_count(&map, "c0"), 5);
}

#[test]
fn a_dark_cell_is_left_out_until_it_counts_as_lost() {
    let (mut map, load) = (formed(3, (0..6).map(core)), Load { heat: keys("key", 10_000, 10), bytes: GIB });
    let without_c0 = |map: &Map, lost: &[CellId]| {
        let mut observations = Observations { lost: lost.iter().cloned().collect(), ..load.observations(map) };
        let heat = observations.reports.remove(&"c0".into()).unwrap().heat;
        observations.reports.get_mut(&"c1".into()).unwrap().heat.extend(heat);
        observations
    };
    assert_eq!(balance(&mut map, |map| without_c0(map, &[])), []);
    let steps = balance(&mut map, |map| without_c0(map, &["c0".into()]));
    assert_eq!((slot_count(&map, "c0"), move_count(&steps)), (0, 12));
}

#[test]
fn copies_spread_to_a_new_zone() {
    let zoned = |index, zone: &str| CellSpec { zone: Some(zone.into()), ..core(index) };
    let mut map = formed(2, (0..3).map(|index| zoned(index, "north")));
    announce(&mut map, &zoned(3, "south"), 1);
    Load { heat: Vec::new(), bytes: 100.0 * GIB }.balance(&mut map);
    assert_eq!(slot_count(&map, "c3"), 12);
}

#[test]
fn the_balancer_does_nothing_when_it_is_off() {
    let mut map = formed(3, (0..4).map(core));
    announce(&mut map, &core(4), 1);
    map.apply(&Change::Balance(false)).unwrap();
    assert_eq!(Load { heat: Vec::new(), bytes: GIB }.balance(&mut map), []);
}

#[test]
fn a_small_tag_has_homes_for_as_long_as_its_holders_need_them() {
    let field = |index, hold: &str| CellSpec {
        holds: vec![hold.parse().unwrap()],
        ..CellSpec::new(&format!("f{index}"), Tier::Field)
    };
    let fields = (0..300).map(|index| field(index, if index < 200 { "{stock}" } else { "*" }));
    let mut map = formed(3, (0..12).map(core).chain(fields));
    let (tag, load) = (Stretch::from(Position::of(b"{stock}").tag_range()), Load { heat: Vec::new(), bytes: GIB });
    let wide_slots = |map: &Map| {
        let homes = |slot: &Slot| map.range_at(slot.stretch.start).active_homes().count();
        map.slots().map(|slot| (slot.stretch, homes(slot))).filter(|(_, homes)| *homes != 3).collect::<Vec<_>>()
    };
    load.balance(&mut map);
    assert_eq!(wide_slots(&map), [(tag, 9)]);

    let mut grown = map.clone();
    balance(&mut grown, |map| {
        let mut observations = load.observations(map);
        let sizes = observations.reports.values_mut().flat_map(|report| &mut report.sizes);
        sizes.for_each(|(_, bytes)| *bytes = 3 << 30);
        observations
    });
    assert_eq!(wide_slots(&grown), []);

    for (released, expected) in [(0..50, vec![(tag, 9)]), (50..150, vec![(tag, 6)]), (150..200, vec![])] {
        for index in released {
            map.apply(&Change::Release(field(index, "*").name, tag)).unwrap();
        }
        finish_moves(&mut map);
        load.balance(&mut map);
        assert_eq!(wide_slots(&map), expected);
    }
}

/// The same load on disks of these sizes in GiB. It asserts that none is overfull.
fn on_disks(load: &Load, map: &Map, disk_gib: impl Fn(&CellId) -> f64) -> Observations {
    let mut observations = load.observations(map);
    for (cell, report) in &mut observations.reports {
        let stored_bytes = report.sizes.iter().map(|(_, bytes)| bytes).sum();
        let free_bytes = ((disk_gib(cell) * GIB) as u64).checked_sub(stored_bytes);
        report.room =
            Some(Room { stored_bytes, free_bytes: free_bytes.unwrap_or_else(|| panic!("{cell} is overfull")) });
    }
    observations
}

fn stored_gib(load: &Load, map: &Map, cell: &CellId) -> f64 {
    map.slots().filter(|slot| slot.homes.contains(cell)).map(|slot| slot.stretch.share() * load.bytes / GIB).sum()
}

#[test]
fn a_new_cell_with_a_small_disk_is_not_filled_by_its_share_or_by_load() {
    let load = Load { heat: keys("key", 30_000, 10), bytes: 100.0 * GIB };
    let (mut map, small) = (formed(3, (0..5).map(core)), core(5).name);
    announce(&mut map, &core(5), 1);
    balance(&mut map, |map| on_disks(&load, map, |cell| if *cell == small { 20.0 } else { 200.0 }));
    assert!((5.0..=14.0).contains(&stored_gib(&load, &map, &small)), "{}", stored_gib(&load, &map, &small));
}

#[test]
fn a_disk_that_is_nearly_full_gives_slots_to_those_with_room_and_gets_none_back() {
    let load = Load { heat: Vec::new(), bytes: 100.0 * GIB };
    let (mut map, small) = (formed(3, (0..6).map(core)), core(0).name);
    let size = stored_gib(&load, &map, &small) / 0.95;
    let steps = balance(&mut map, |map| on_disks(&load, map, |cell| if *cell == small { size } else { 200.0 }));
    assert!(matches!(&steps[0].reason, Reason::Disk(cell, 94..=95) if *cell == small), "{steps:?}");
    assert!((0.4..=0.85).contains(&(stored_gib(&load, &map, &small) / size)));
}

#[test]
fn disks_that_are_all_nearly_full_trade_nothing_and_take_no_lost_copies() {
    let load = Load { heat: Vec::new(), bytes: 30.0 * GIB };
    let mut map = formed(3, (0..6).map(core));
    let sizes =
        BTreeMap::from_iter(map.cells().map(|it| (it.name().clone(), stored_gib(&load, &map, it.name()) / 0.9)));
    let observe = |map: &Map| {
        let mut observations = on_disks(&load, map, |cell| sizes[cell]);
        observations.reports.remove(&core(5).name);
        Observations { lost: [core(5).name].into(), ..observations }
    };
    assert_eq!(move_count(&balance(&mut map, observe)), 0);
}

#[test]
fn slots_that_hot_tags_cut_out_are_joined_again_once_cold_and_rested() {
    let (mut map, even) = (formed(3, (0..10).map(core)), keys("key", 10_000, 10));
    for week in 0..20 {
        Load { heat: [even.clone(), keys(&format!("{{hot{week}}}"), 3000, 50)].concat(), bytes: GIB }.balance(&mut map);
    }
    let load = Load { heat: [even, keys("{hot19}", 3000, 50)].concat(), bytes: GIB };
    let cut_count = map.slots().len();
    assert!(cut_count > 120 && load.balance(&mut map).is_empty(), "{cut_count}");
    let steps = balance(&mut map, |map| Observations { rested: map.version(), ..load.observations(map) });
    assert!(steps.iter().all(|step| matches!(step.reason, Reason::Cold(_))), "{steps:?}");
    // The pieces of the tag that is still hot stay.
    assert!((80..=90).contains(&map.slots().len()), "{}", map.slots().len());
    assert!(load.skew(&map) <= 1.2 && map.slots().all(|slot| slot.homes.len() == 3 && !map.is_filling(slot)));
}

#[test]
fn only_lost_copies_are_moved_while_much_of_a_tier_is_merging() {
    let holder = |index| CellSpec { name: format!("f{index}").as_str().into(), ..crate::ship() };
    let load = Load { heat: [keys("key", 10_000, 10), keys("{hot}", 3000, 50)].concat(), bytes: GIB };
    let (map, config) = (formed(3, (0..40).map(core).chain((0..40).map(holder))), BalanceConfig::default());
    for tier in [core, holder] {
        let merging = |count| Observations {
            merging: (0..count).map(|index| tier(index).name).collect(),
            ..load.observations(&map)
        };
        assert!(matches!(map.plan(&merging(11), &config).unwrap().reason, Reason::Hot(..)));
        let mut strained = merging(12);
        assert_eq!(map.plan(&strained, &config), None);
        strained.reports.remove(&core(39).name);
        strained.lost.insert(core(39).name);
        assert!(matches!(map.plan(&strained, &config).unwrap().reason, Reason::Lost(_)));
    }
}
