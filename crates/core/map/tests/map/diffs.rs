//! A diff from any version gives exactly the latest map, whatever happened between.

use cellmesh_crdt::Position;
use cellmesh_map::{Change, Claim, Diff, DiskId, Map, Stretch};
use itertools::Itertools;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::{core, endings, formed, ship};

fn config(cases: u32) -> ProptestConfig {
    ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(cases) }
}

fn change(map: &Map, (kind, first, second): (u8, u64, u64)) -> Change {
    let spec = |index: u64| if index % 6 == 5 { ship() } else { core(index as usize % 6) };
    let (cell, slot) = (spec(second).name, map.slot_at(Position(first)));
    let stretch = Stretch { start: Position(first.min(second)), end: Position(first.max(second)) };
    let in_tag = Position(first % (2 << 24));
    match kind {
        0 => Change::Once { token: second, change: Box::new(Change::Split { slot: slot.id, at: Position(first) }) },
        1 | 2 => Change::Move { slot: slot.id, from: slot.homes[0].clone(), to: cell },
        3 => Change::Hold("ship".into(), stretch),
        4 => Change::Release("ship".into(), stretch),
        5 => Change::Drain(cell),
        6 => Change::Retire(cell),
        7 => Change::Admit(cell),
        8 => Change::Priority(stretch, first as i64 % 2),
        9 => Change::Pin(vec![first as u16]),
        10 => Change::Recover(slot.id),
        11 => {
            let replaces = map.cell(&cell).map_or(0, |cell| cell.announced);
            Change::Announce { spec: spec(second), disk: DiskId(first % 2), replaces }
        }
        12 | 13 => Change::Split { slot: map.slot_at(in_tag).id, at: in_tag },
        14 => Change::Join(in_tag),
        15 | 16 => {
            let alike = map.ranges().tuple_windows().filter(|(lower, upper)| map.is_needless_border(lower, upper));
            let both = alike.map(|(lower, upper)| Stretch { start: lower.stretch.start, end: upper.stretch.end });
            Change::JoinRanges(both.map(|stretch| Claim { stretch, version: map.version() }).collect())
        }
        17 => Change::Unite(slot.id),
        _ => endings(map, &cell)[first as usize % 2].clone(),
    }
}

proptest! {
    #![proptest_config(config(400))]

    #[test]
    fn diffs_lead_to_the_latest_map(
        steps in prop::collection::vec((0u8..24, any::<u64>(), any::<u64>()), 1..40),
        is_finished: bool,
    ) {
        let first = formed(2, (0..4).map(core).chain([ship()]));
        let mut maps = vec![if is_finished { first.finished() } else { first }];
        for step in steps {
            let mut map = maps[maps.len() - 1].clone();
            map.apply(&change(&map, step)).ok();
            prop_assert!(map.slots().all(|slot| !slot.homes.is_empty()));
            maps.push(map);
        }
        let latest = &maps[maps.len() - 1];
        prop_assert_eq!(&latest.diff_since(0).apply_to(None).unwrap(), latest);
        for (index, old) in maps.iter().enumerate() {
            for since in [&maps[index / 2], old] {
                prop_assert_eq!(&latest.diff_since(since.version()).apply_to(Some(old)).unwrap(), latest);
            }
        }
    }

    #[test]
    fn a_damaged_diff_is_refused_or_gives_a_usable_map(damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        let mut bytes = postcard::to_stdvec(&formed(1, [core(0), ship()]).diff_since(0)).unwrap();
        let length = bytes.len();
        damage.into_iter().for_each(|(index, byte)| bytes[index % length] = byte);
        if let Some(map) = postcard::from_bytes::<Diff>(&bytes).ok().and_then(|diff| diff.apply_to(None).ok()) {
            prop_assert!(map.range_at(Position(u64::MAX)).stretch.contains(Position(u64::MAX)));
            prop_assert!(map.ranges().flat_map(|range| map.homes(range)).all(|home| map.cell(&home.cell).is_some()));
        }
    }
}

#[test]
fn a_restored_map_replaces_what_the_lost_majority_made() {
    let mut restored = formed(2, (0..3).map(core));
    let mut lost = restored.clone();
    lost.apply(&Change::Split { slot: 0, at: Position(9) }).unwrap();
    restored.refound(vec!["c0".into()]);
    assert_eq!(restored.diff_since(lost.version()).apply_to(Some(&lost)).unwrap(), restored);
}
