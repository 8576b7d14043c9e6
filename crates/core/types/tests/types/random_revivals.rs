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

/// Backs up the depot `a`, and goes through the steps that all cells then hear of. Returns the backup's page.
fn back_up_before(cells: &mut [Cell; 3], steps: &[String]) -> Vec<u8> {
    merge_all(cells);
    let page = pages(&mut backup_of(&cells[0])).remove(0);
    take_steps(cells, steps);
    merge_all(cells);
    page
}

/// The ship `b` returns after the undelete, or before it if that leaves the key absent.
fn undo_mistake(cells: &mut [Cell; 3], mistake: &str, page: &[u8], returns_early: bool) {
    cells[0].run(mistake);
    let mut joined = backup_of(&cells[0]);
    joined.hear(&cells[1]);
    if returns_early && joined.run("EXISTS k") == "0" {
        merge_all(cells);
    }
    assert_eq!(revive(&mut cells[0], page), "1");
    merge_all(cells);
}

const JOBS: usize = 12;

/// Reads and acknowledgements at these cells, and what they hear of each other.
fn work(cells: &[&str], count: usize) -> impl Strategy<Value = Vec<String>> + use<> {
    let reads = [1, 1, 1, 2, 2, 3].map(|count| format!("XREADGROUP GROUP g w COUNT {count} STREAMS k >"));
    let commands = reads.into_iter().chain((1..=JOBS).map(|job| format!("XACK k g {job}-1")));
    let commands = cells.iter().cartesian_product(commands).map(|(cell, command)| format!("{cell}: {command}"));
    let merges = cells.iter().permutations(2).map(|pair| format!("{} hears {}", pair[0], pair[1]));
    vec(select(commands.chain(merges).collect_vec()), 0..count)
}

/// The jobs that are pending at a cell, and those that are pending or new.
fn pending_and_open(cell: &Cell) -> [Vec<usize>; 2] {
    ["EXISTS k", "XREADGROUP GROUP g w STREAMS k >"].map(|first| {
        let mut copy = backup_of(cell);
        copy.run(first);
        (1..=JOBS).filter(|job| copy.run(&format!("XACK k g {job}-1")) == "1").collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    /// Only the increments since the backup are lost, whether or not a round has folded them with the saved ones.
    #[test]
    fn a_number_from_an_older_backup_merges_as_it_would_have(
        [make, assign, add] in select(&TYPES[..]),
        (before, dark) in (steps(&["a", "b", "c"], 8), steps(&["b"], 3)),
        lost in vec(select(&["a: add", "b: add", "c: add"][..]).prop_map(String::from), 0..3),
        life in select(&["b: EXISTS k", "b: EXPIRE k 25"][..]),
        mistake in select(&["DEL k", "EXPIRE k 0"][..]),
        has_round in any::<bool>(),
    ) {
        let mut amounts = (1..).map(|power| (1_u64 << power).to_string());
        let mut spell = |step: &String| step.replace("assign", assign).replace("add", add).replace('#', &amounts.next().unwrap());
        let [before, lost, dark] = [before, lost, [dark, vec![life.into()]].concat()].map(|steps| steps.iter().map(&mut spell).collect_vec());
        let [due, got] = [false, true].map(|is_deleted| {
            let mut cells = play(&format!("a: {make}; merge"));
            take_steps(&mut cells, &before);
            let page = back_up_before(&mut cells, if is_deleted { &lost } else { &[] });
            has_round.then(|| run_round(&mut cells));
            take_steps(&mut cells, &dark);
            is_deleted.then(|| undo_mistake(&mut cells, mistake, &page, false));
            merge_all(&mut cells);
            [0, 50_000].map(|passed_ms| {
                cells[0].clock_ms += passed_ms;
                ["GET k", "HGET k n", "ZSCORE k n", "JSON.GET k"].map(|read| cells[0].run(read))
            })
        });
        prop_assert_eq!(got, due, "{}: {:?}", make, [before, lost, dark]);
    }

    #[test]
    fn a_job_that_nobody_has_acknowledged_is_pending_or_comes_again(
        (before, since, dark) in (work(&["a", "b", "c"], 6), work(&["a", "b", "c"], 16), work(&["b"], 12)),
        mistake in select(&["DEL k", "EXPIRE k 0"][..]),
        returns_early in any::<bool>(),
    ) {
        let jobs = (1..=JOBS).map(|job| format!("a: XADD k {job}-1 n 1")).join("; ");
        let mut cells = play(&format!("{jobs}; a: XGROUP CREATE k g 0; merge"));
        take_steps(&mut cells, &before);
        let page = back_up_before(&mut cells, &since);
        take_steps(&mut cells, &dark);
        let mut undisturbed = backup_of(&cells[1]);
        undo_mistake(&mut cells, mistake, &page, returns_early);
        let [due, got] = [&mut undisturbed, &mut cells[0]].map(|cell| {
            cell.run("XREADGROUP GROUP g w STREAMS k >");
            (1..=JOBS).filter(|job| cell.run(&format!("XACK k g {job}-1")) == "1").collect_vec()
        });
        prop_assert!(due.iter().all(|job| got.contains(job)), "of {due:?}, only {got:?} are left");
    }

    #[test]
    fn an_acknowledged_job_comes_again_only_as_the_manual_says(
        (before, since, dark) in (work(&["a", "b", "c"], 12), work(&["a", "b", "c"], 16), work(&["b"], 16)),
        mistake in select(&["DEL k", "EXPIRE k 0"][..]),
        returns_early in any::<bool>(),
    ) {
        let jobs = (1..=JOBS).map(|job| format!("a: XADD k {job}-1 n 1")).join("; ");
        let mut cells = play(&format!("{jobs}; a: XGROUP CREATE k g 0; merge"));
        take_steps(&mut cells, &before);
        merge_all(&mut cells);
        let [pending_in_backup, open_in_backup] = pending_and_open(&cells[0]);
        let page = back_up_before(&mut cells, &since);
        let mut doubted = 1..=JOBS;
        for step in &dark {
            let [pending, open] = pending_and_open(&cells[1]);
            if step.contains("XREADGROUP") && pending != open {
                doubted = pending.first().copied().unwrap_or(0)..=pending.last().copied().unwrap_or(0);
            }
            take_steps(&mut cells, std::slice::from_ref(step));
        }
        let [_, open_at_ship] = pending_and_open(&cells[1]);
        undo_mistake(&mut cells, mistake, &page, returns_early);
        for job in &pending_and_open(&cells[0])[1] {
            let may_come = [&open_at_ship, &pending_in_backup].iter().any(|it| it.contains(job)) || doubted.contains(job);
            prop_assert!(open_in_backup.contains(job) && may_come, "{job} comes again");
        }
    }
}
