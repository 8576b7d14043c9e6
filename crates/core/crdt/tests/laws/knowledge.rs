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
