//! Random histories of numbers at three cells end the same with a deletion and an undelete as without either.

use cellmesh_types::testing::{Cell, merge_all};
use itertools::Itertools;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::folding::run_round;
use crate::revival::{backup_of, future, pages, revive};
use crate::script::play;

/// For each type: how the key is made, and how its number is assigned and added to.
const TYPES: [[&str; 3]; 5] = [
    ["INCRBY k 1", "SET k # KEEPTTL", "INCRBY k #"],
    ["SET k 1", "SET k # KEEPTTL", "INCRBYFLOAT k #.5"],
    ["HSET k f 1", "HSET k n #", "HINCRBY k n #"],
    ["ZADD k 1 n", "ZADD k # n", "ZINCRBY k # n"],
    [r#"JSON.SET k $ {"n":1}"#, "JSON.SET k $.n #", "JSON.NUMINCRBY k $.n #"],
];

/// Writes of these cells, and what they hear of each other.
fn steps(cells: &[&str], count: usize) -> impl Strategy<Value = Vec<String>> + use<> {
    let writes = cells.iter().flat_map(|cell| ["assign", "add", "add"].map(|write| format!("{cell}: {write}")));
    let merges = cells.iter().permutations(2).map(|pair| format!("{} hears {}", pair[0], pair[1]));
    vec(select(writes.chain(merges).collect_vec()), 0..count)
}

fn take_steps(cells: &mut [Cell; 3], steps: &[String]) {
    let index = |name: u8| usize::from(name - b'a');
    for step in steps {
        cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
        let [first, .., last] = *step.as_bytes() else { unreachable!() };
        match step.split_once(": ") {
            Some((_, command)) => _ = cells[index(first)].run(command),
            None => cells.get_disjoint_mut([first, last].map(index)).map(|[one, other]| one.hear(other)).unwrap(),
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    /// The ship `b` goes dark before the last deletion, or before the one before that.
    #[test]
    fn a_number_that_comes_back_merges_as_it_would_have(
        [make, assign, add] in select(&TYPES[..]),
        (before, unseen, dark) in (steps(&["a", "b", "c"], 10), steps(&["a", "c"], 5), steps(&["b"], 3)),
        life in select(&["b: EXISTS k", "b: EXPIRE k 25"][..]),
        after in steps(&["a", "c"], 4),
        mistake in select(&["DEL k", "EXPIRE k 0"][..]),
        (deletions, is_erased, is_revived_at_both, has_round) in ([0..2, 1..3], any::<bool>(), any::<bool>(), any::<bool>()),
    ) {
        let mut amounts = (1..).map(|power| (1_u64 << power).to_string());
        let mut spell = |step: &String| step.replace("assign", assign).replace("add", add).replace('#', &amounts.next().unwrap());
        let apart = [vec!["b hears a".into()], unseen, dark, vec![life.into()]].concat();
        let [before, apart, after] = [before, apart, after].map(|steps| steps.iter().map(&mut spell).collect_vec());
        let delete_and_revive = |[a, _, c]: &mut [Cell; 3], count| {
            a.hear(c);
            c.hear(a);
            for _ in 0..count {
                let page = pages(&mut backup_of(a)).remove(0);
                c.deletions_max = if is_erased { 0 } else { usize::MAX };
                c.run(mistake);
                a.hear(c);
                assert_eq!(revive(a, &page), "1");
                is_revived_at_both.then(|| assert_eq!(revive(c, &page), "1"));
                a.hear(c);
                c.hear(a);
            }
        };
        let [due, got] = [[0, 0], deletions].map(|counts| {
            let mut cells = play(&format!("a: {make}; merge"));
            take_steps(&mut cells, &[&before[..], &["a hears b".into()]].concat());
            delete_and_revive(&mut cells, counts[0]);
            take_steps(&mut cells, &apart[usize::from(deletions[0] == 0)..]);
            delete_and_revive(&mut cells, counts[1]);
            take_steps(&mut cells, &after);
            merge_all(&mut cells);
            has_round.then(|| run_round(&mut cells));
            (cells[0].conflicts("k"), future(cells))
        });
        // Whether a deadline leaves a value that had lost is in `journal/undelete.md`, among what cannot be known.
        let count = if due.0.is_empty() { due.1.len() } else { 3 };
        prop_assert_eq!(&got.1[..count], &due.1[..count], "{}: {:?}", make, [before, apart, after]);
    }
}
