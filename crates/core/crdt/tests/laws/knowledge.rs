//! Vectors and the interval map, against a table with one entry for each position and actor.

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Position, Span, Spans, Vector};
use proptest::prelude::*;

const POSITIONS: usize = 12;
type Naive = [u64; 3];

fn vector(naive: Naive) -> Vector {
    (1..).zip(naive).map(|(actor, sequence)| Dot { actor: Actor(actor), sequence }).collect()
}

fn span(start: usize, end: usize) -> Span {
    Border::before(Position(start as u64))..Border::before(Position(end as u64))
}

fn each(left: Naive, right: Naive, pick: fn(u64, u64) -> u64) -> Naive {
    std::array::from_fn(|actor| pick(left[actor], right[actor]))
}

fn naive() -> impl Strategy<Value = Naive> {
    [0..4u64, 0..4u64, 0..4u64]
}

fn stretch() -> impl Strategy<Value = (usize, usize)> {
    (0..POSITIONS).prop_flat_map(|start| (Just(start), start + 1..=POSITIONS))
}

/// It has long stretches, and gaps.
fn table() -> impl Strategy<Value = [Naive; POSITIONS]> {
    prop::collection::vec((stretch(), prop_oneof![Just([0; 3]), naive()]), 0..8).prop_map(|stretches| {
        let mut table = [[0; 3]; POSITIONS];
        stretches.into_iter().for_each(|((start, end), naive)| table[start..end].fill(naive));
        table
    })
}

fn knowledge(table: [Naive; POSITIONS]) -> Knowledge {
    Vec::from_iter((0..POSITIONS).map(|at| (span(at, at + 1), vector(table[at])))).into()
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn vectors_act_entry_by_entry(left in naive(), right in naive()) {
        prop_assert_eq!(vector(left).join(&vector(right)), vector(each(left, right, u64::max)));
        prop_assert_eq!(vector(left).meet(&vector(right)), vector(each(left, right, u64::min)));
        prop_assert_eq!(vector(left).covers(&vector(right)), each(left, right, u64::max) == left);
    }

    #[test]
    fn two_tables_are_compared_place_by_place(left in table(), right in table()) {
        let (mut mine, theirs) = (knowledge(left), knowledge(right));
        let joined = std::array::from_fn(|at| each(left[at], right[at], u64::max));
        let lacking = Spans::from_iter((0..POSITIONS).filter(|&at| joined[at] != left[at]).map(|at| span(at, at + 1)));
        prop_assert_eq!((mine.covers_all(&theirs), mine.lacks(&theirs)), (lacking.is_empty(), lacking));
        mine.join(&theirs);
        prop_assert_eq!(mine, knowledge(joined));
    }

    #[test]
    fn a_stretch_keeps_whole_each_entry_that_the_other_lacks_anywhere_in_it(left in table(), right in table()) {
        let (mut expected, mut start) = ([[0; 3]; POSITIONS], 0);
        for run in left.chunk_by(|one, other| one == other) {
            let places = start..start + run.len();
            let is_lacked = |actor: usize| right[places.clone()].iter().any(|theirs| theirs[actor] < run[0][actor]);
            let lacked = std::array::from_fn(|actor| if is_lacked(actor) { run[0][actor] } else { 0 });
            start = places.end;
            expected[places].fill(lacked);
        }
        prop_assert_eq!(knowledge(left).lacked_by(&knowledge(right)), knowledge(expected));
    }

    #[test]
    fn knowledge_equals_a_table(
        steps in prop::collection::vec((stretch(), naive(), prop::bool::weighted(0.8)), 0..12),
        (start, end) in stretch(),
        wanted in naive(),
    ) {
        let (mut knowledge, mut table) = (Knowledge::default(), [[0; 3]; POSITIONS]);
        for ((start, end), naive, raise) in steps {
            if raise {
                knowledge.raise(&span(start, end), &vector(naive));
            } else {
                knowledge.set(span(start, end), vector(naive));
            }
            for entry in &mut table[start..end] {
                *entry = if raise { each(*entry, naive, u64::max) } else { naive };
            }
        }
        let mut expected = Vec::new();
        let mut at = start;
        for run in table[start..end].chunk_by(|left, right| left == right) {
            expected.push((span(at, at + run.len()), vector(run[0])));
            at += run.len();
        }
        prop_assert_eq!(knowledge.pieces(&span(start, end)), expected);
        let least = table[start..end].iter().fold([u64::MAX; 3], |least, &entry| each(least, entry, u64::min));
        prop_assert_eq!(knowledge.least(&span(start, end)), vector(least));
        prop_assert_eq!(knowledge.covers(&span(start, end), &vector(wanted)), each(least, wanted, u64::max) == least);
        let bytes = postcard::to_stdvec(&knowledge).unwrap();
        prop_assert_eq!(postcard::from_bytes::<Knowledge>(&bytes).unwrap(), knowledge);
    }
}

/// Enough for many blocks of stretches.
const MANY_POSITIONS: usize = 600;

fn from_table(table: &[Naive]) -> Knowledge {
    Vec::from_iter(table.iter().enumerate().map(|(at, naive)| (span(at, at + 1), vector(*naive)))).into()
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn copies_of_cut_up_knowledge_change_apart(
        first in prop::collection::vec(prop_oneof![Just([0; 3]), Just([1; 3]), naive()], MANY_POSITIONS),
        steps in prop::collection::vec((0..5, 0..MANY_POSITIONS, prop_oneof![1..3usize, 1..300usize], naive()), 30),
    ) {
        let mut copies = [(); 2].map(|()| first.clone()).map(|table| (table, Knowledge::default()));
        copies[0].1 = from_table(&first);
        copies[1].1 = copies[0].1.clone();
        for (kind, start, length, naive) in steps {
            copies.reverse();
            let ([(table, knowledge), (other_table, other)], end) = (&mut copies, (start + length).min(MANY_POSITIONS));
            match kind {
                0 => knowledge.set(span(start, end), vector(naive)),
                1 => knowledge.set(span(start, end), Vector::default()),
                2 => knowledge.raise(&span(start, end), &vector(naive)),
                3 => knowledge.join(&other.within(&span(start, end))),
                _ => *knowledge = other.over([&span(end, MANY_POSITIONS), &span(0, start)].into_iter().skip(length % 2)),
            }
            for (at, entry) in table.iter_mut().enumerate() {
                *entry = match (kind, (start..end).contains(&at)) {
                    (0, true) => naive,
                    (1 | 4, true) => [0; 3],
                    (2, true) => each(*entry, naive, u64::max),
                    (3, true) => each(*entry, other_table[at], u64::max),
                    (4, _) if at < start || length % 2 == 0 => other_table[at],
                    (4, _) => [0; 3],
                    _ => *entry,
                };
            }
            let runs = table.chunk_by(|left, right| left == right).filter(|run| run[0] != [0; 3]).count();
            prop_assert_eq!((knowledge.stretch_count(), knowledge.iter().count()), (runs, runs));
            prop_assert_eq!((&*knowledge, &*other), (&from_table(table), &from_table(other_table)));
            prop_assert_eq!(knowledge == other, table == other_table);
            let lacking = (0..MANY_POSITIONS).filter(|&at| each(table[at], other_table[at], u64::max) != table[at]);
            prop_assert_eq!(knowledge.lacks(other), lacking.map(|at| span(at, at + 1)).collect::<Spans>());
            let least = table[start..end].iter().fold([9; 3], |least, naive| each(least, *naive, u64::min));
            prop_assert_eq!(knowledge.least(&span(start, end)), vector(least));
            prop_assert_eq!(knowledge.covers(&span(start, end), &vector(naive)), each(least, naive, u64::max) == least);
        }
    }
}
