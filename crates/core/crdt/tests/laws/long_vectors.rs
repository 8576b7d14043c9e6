//! Vectors that are long enough to share their memory, against plain maps.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Border, CellId, Dot, Knowledge, Packed, Position, Vector};
use proptest::collection::vec;
use proptest::prelude::*;

const ACTORS: u64 = 1_400;

/// Every actor's entry, 0 included.
type Naive = BTreeMap<Actor, u64>;

fn dots(naive: &Naive) -> Vec<Dot> {
    naive.iter().filter(|(_, sequence)| **sequence > 0).map(|(&actor, &sequence)| Dot { actor, sequence }).collect()
}

fn vector(naive: &Naive) -> Vector {
    dots(naive).into()
}

/// Each edit gives a run of actors one entry. So vectors have any length, and much in common.
fn naive() -> impl Strategy<Value = Naive> {
    let edits = vec((0..ACTORS, prop_oneof![1..3_u64, 1..ACTORS], 0..3_u64), 0..8);
    (prop_oneof![Just(ACTORS), Just(300), 0..60_u64], edits).prop_map(|(known, edits)| {
        let mut naive = Naive::from_iter((0..ACTORS).map(|actor| (Actor(actor), u64::from(actor < known))));
        for (first, length, sequence) in edits {
            naive.range_mut(Actor(first)..Actor(first + length)).for_each(|(_, entry)| *entry = sequence);
        }
        naive
    })
}

fn each(left: &Naive, right: &Naive, pick: fn(u64, u64) -> u64) -> Naive {
    left.iter().map(|(actor, sequence)| (*actor, pick(*sequence, right[actor]))).collect()
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn they_act_entry_by_entry(left in naive(), right in naive()) {
        let (mine, theirs) = (vector(&left), vector(&right));
        prop_assert_eq!(mine == theirs, left == right);
        prop_assert_eq!(mine.join(&theirs), vector(&each(&left, &right, u64::max)));
        prop_assert_eq!(mine.meet(&theirs), vector(&each(&left, &right, u64::min)));
        prop_assert_eq!(mine.covers(&theirs), each(&left, &right, u64::max) == left);
        let beyond = each(&left, &right, |mine, theirs| if mine > theirs { mine } else { 0 });
        prop_assert_eq!(Vec::from_iter(mine.beyond(&theirs)), dots(&beyond));
        let pairs = left.iter().map(|(actor, sequence)| (*actor, *sequence, right[actor]));
        let differences = Vec::from_iter(pairs.filter(|(_, mine, theirs)| mine != theirs));
        prop_assert_eq!(&Vec::from_iter(mine.differences(&theirs)), &differences);
        let changes = differences.into_iter().rev().map(|(actor, _, sequence)| Dot { actor, sequence });
        prop_assert_eq!(mine.changed(changes), theirs);
    }

    #[test]
    fn they_are_read_and_written_as_their_dots(naive in naive(), actor in 0..ACTORS, sequence in 0..4_u64) {
        let (mine, plain, actor) = (vector(&naive), dots(&naive), Actor(actor));
        prop_assert_eq!(&Vec::from_iter(mine.dots()), &plain);
        prop_assert_eq!(mine.get(actor), naive[&actor]);
        let rank = plain.partition_point(|dot| dot.actor < actor);
        prop_assert_eq!((mine.rank(actor), mine.dots().nth(rank)), (rank, plain.get(rank).copied()));
        prop_assert_eq!(postcard::to_stdvec(&mine).unwrap(), postcard::to_stdvec(&plain).unwrap());
        let dot = Dot { actor, sequence };
        prop_assert_eq!(mine.with(dot), plain.into_iter().chain([dot]).collect());
    }

    #[test]
    fn their_history_changes_no_entry(lines in [vec(naive(), 1..6), vec(naive(), 1..6)], place in 0..ACTORS) {
        let [(mine, left), (theirs, right)] = lines.map(|line| {
            let step = |earlier: Vector, later: &Naive| {
                let later = vector(later);
                earlier.changed(later.differences(&earlier).map(|(actor, sequence, _)| Dot { actor, sequence }))
            };
            (line.iter().fold(Vector::default(), step), line[line.len() - 1].clone())
        });
        let (plain, actor) = (dots(&left), Actor(place));
        prop_assert_eq!(&Vec::from_iter(mine.dots()), &plain);
        prop_assert_eq!((mine.get(actor), mine.rank(actor)), (left[&actor], vector(&left).rank(actor)));
        prop_assert!(mine.dots().step_by(place as usize + 1).eq(plain.into_iter().step_by(place as usize + 1)));
        prop_assert!(mine.differences(&theirs).eq(vector(&left).differences(&vector(&right))));
        prop_assert_eq!((mine == vector(&left), mine == theirs), (true, left == right));
        let picks: [fn(u64, u64) -> u64; 3] = [u64::max, u64::min, |mine, theirs| mine * theirs.min(1)];
        for (made, pick) in [mine.join(&theirs), mine.meet(&theirs), mine.for_actors_of(&theirs)].into_iter().zip(picks) {
            let expected = dots(&each(&left, &right, pick));
            prop_assert_eq!((made.len(), Vec::from_iter(made.dots())), (expected.len(), expected));
        }
        let beyond = dots(&each(&left, &right, |mine, theirs| if mine > theirs { mine } else { 0 }));
        prop_assert_eq!((theirs.covers(&mine), Vec::from_iter(mine.beyond(&theirs))), (beyond.is_empty(), beyond));
        let actors = || theirs.dots().map(|dot| dot.actor);
        prop_assert!(actors().map(mine.ranks()).eq(actors().map(|actor| mine.rank(actor))));
    }

    #[test]
    fn the_closest_is_the_first_with_the_fewest_differences(own in naive(), others in vec(naive(), 1..8)) {
        let (own, others) = (vector(&own), Vec::from_iter(others.iter().map(vector)));
        let first = (0..others.len()).min_by_key(|index| own.differences(&others[*index]).count());
        prop_assert_eq!(Some(own.closest(&others).0), first);
    }

    #[test]
    fn a_cells_own_entries_are_found_among_all(actors in vec((0..9_u8, any::<bool>(), any::<u64>()), 0..400)) {
        let cell = |number: u8| CellId::from(&*format!("ship-{number}"));
        let dot = |&(number, is_early, bits): &(u8, bool, u64)| {
            Dot { actor: if is_early { Actor::early_of_cell } else { Actor::of_cell }(&cell(number), bits), sequence: 1 }
        };
        let live = actors.iter().step_by(5).map(|actor| Dot { sequence: 2, ..dot(actor) });
        let all = Vector::from_iter(actors.iter().map(dot)).changed(live);
        for cell in (0..10).map(cell) {
            prop_assert!(all.dots_of(&cell).eq(all.dots().filter(|dot| dot.actor.is_of(&cell))));
        }
    }

    #[test]
    fn those_with_the_same_live_actors_act_entry_by_entry(entries in vec([1..4_u64, 1..4], 1..100), is_ahead: bool) {
        let still = Naive::from_iter((0..ACTORS).map(|actor| (Actor(actor), 9)));
        let [(mine, left), (theirs, right)] = [0, 1].map(|side| {
            let entry = |pair: &[u64; 2]| if is_ahead && side == 0 { pair[0].max(pair[1]) } else { pair[side] };
            let live = Naive::from_iter((0..).step_by(3).map(Actor).zip(entries.iter().map(entry)));
            (vector(&still).changed(dots(&live)), Naive::from_iter(still.clone().into_iter().chain(live)))
        });
        prop_assert_eq!(Vec::from_iter(mine.join(&theirs).dots()), dots(&each(&left, &right, u64::max)));
        prop_assert_eq!(Vec::from_iter(mine.meet(&theirs).dots()), dots(&each(&left, &right, u64::min)));
        prop_assert_eq!(mine.covers(&theirs), each(&left, &right, u64::max) == left);
    }

    #[test]
    fn packed_knowledge_comes_back(stretches in vec((any::<[u8; 2]>(), any::<bool>(), naive()), 0..40)) {
        let border = |at: u8, key: &[u8]| Border::at(Position(u64::from(at) << 56), key, &[]);
        let stretch = |([start, length], is_inside, naive): ([u8; 2], bool, Naive)| {
            let end = start.checked_add(length / 16).map_or(Border::End, |end| border(end, b""));
            (border(start, if is_inside { b"key" } else { b"" })..end, vector(&naive))
        };
        let knowledge = Knowledge::from(Vec::from_iter(stretches.into_iter().map(stretch)));
        let (actors, packed) = Packed::of(&knowledge);
        prop_assert_eq!(packed.unpack(&actors), Some(knowledge));
    }
}

#[test]
fn a_vector_that_was_read_apart_shares_the_entries_of_ended_actors() {
    let ended = || (1..=10_000).map(|bits| Dot { actor: Actor::from_random(bits * 7_919), sequence: 5 });
    let live = |sequence| Dot { actor: Actor::from_random(40_000_000), sequence };
    let [one, other] = [1, 2].map(|sequence| Vector::from_iter(ended().chain([live(sequence)])));
    assert!(one.memory_bytes() > 160_000);
    assert!(other.memory_bytes_beside(&one) < 8_000, "{} bytes", other.memory_bytes_beside(&one));
}

#[test]
fn a_change_to_a_live_entry_copies_nothing_of_the_ended_ones() {
    let dot = |number: u64, sequence| Dot { actor: Actor::from_random(number * 7_919), sequence };
    let mut vector = Vector::from_iter((1..=50_000).map(|number| dot(number, 5)));
    for restart in 50_001..55_000 {
        vector = vector.with(dot(restart, 1)).with(dot(restart, 2));
    }
    let earlier = vector.with(dot(7, 6)).with(dot(40_000, 6));
    let later = earlier.with(dot(7, 7)).with(dot(40_000, 7));
    assert!(later.memory_bytes_beside(&earlier) < 1_000, "{} bytes", later.memory_bytes_beside(&earlier));
}
