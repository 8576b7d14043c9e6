//! Random histories of three cells, checked against an oracle that keeps every operation and what it had seen.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::Actor;
use cellmesh_types::testing::{Cell, cells};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Assign(u8, i64),
    Add(u8, i64),
    Remove(u8),
    Delete,
}

struct Operation {
    action: Action,
    seen: BTreeSet<usize>,
}

/// Each member's score: the latest assignment plus the increments, of those that nothing replaced.
fn scores(operations: &[Operation], heard: &BTreeSet<usize>) -> BTreeMap<u8, i64> {
    let is_replaced = |index: usize, member: u8| {
        heard.iter().map(|other| &operations[*other]).any(|other| match other.action {
            Action::Assign(place, _) | Action::Remove(place) => place == member && other.seen.contains(&index),
            Action::Delete => other.seen.contains(&index),
            Action::Add(..) => false,
        })
    };
    let mut parts = BTreeMap::<u8, (i64, i64)>::new();
    for &index in heard {
        match operations[index].action {
            Action::Assign(member, score) if !is_replaced(index, member) => parts.entry(member).or_default().0 = score,
            Action::Add(member, step) if !is_replaced(index, member) => parts.entry(member).or_default().1 += step,
            _ => {}
        }
    }
    parts.into_iter().map(|(member, (assigned, added))| (member, assigned + added)).collect()
}

fn perform(cell: &mut Cell, action: Action) {
    let [ranked, hash] = match action {
        Action::Assign(member, score) => [format!("ZADD z {score} {member}"), format!("HSET h {member} {score}")],
        Action::Add(member, step) => [format!("ZINCRBY z {step} {member}"), format!("HINCRBY h {member} {step}")],
        Action::Remove(member) => [format!("ZREM z {member}"), format!("HDEL h {member}")],
        Action::Delete => ["DEL z".to_owned(), "DEL h".to_owned()],
    };
    cell.run(&ranked);
    cell.run(&hash);
}

fn check(cell: &mut Cell, expected: &BTreeMap<u8, i64>, seed: u64) {
    let list =
        |pairs: Vec<(&u8, &i64)>| format!("[{}]", pairs.iter().map(|(m, score)| format!("{m}, {score}")).join(", "));
    let by_score = expected.iter().sorted_by_key(|(member, score)| (**score, **member)).collect();
    assert_eq!(cell.run("ZRANGE z 0 -1 WITHSCORES"), list(by_score), "seed {seed}");
    assert_eq!(cell.run("HGETALL h"), list(expected.iter().collect()), "seed {seed}");
    assert_eq!([cell.run("ZCARD z"), cell.run("HLEN h")], [0; 2].map(|_| expected.len().to_string()), "seed {seed}");
}

#[test]
fn every_cell_always_shows_the_merge_of_what_it_has_heard() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut cells, mut heard, mut operations) = (cells::<3>(), [const { BTreeSet::new() }; 3], Vec::new());
        for step in 0..80 {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
            let (here, member, amount) =
                (random.random_range(0..3), random.random_range(0..3), random.random_range(-9..99));
            let action = match random.random_range(0..20) {
                0..7 => Some(Action::Add(member, amount)),
                7..9 => Some(Action::Assign(member, amount)),
                9..11 => Some(Action::Remove(member)),
                11 => Some(Action::Delete),
                12 => {
                    cells[here].actor = Actor(10 + step);
                    None
                }
                _ => {
                    let there = (here + random.random_range(1..3)) % 3;
                    let [listener, speaker] = cells.get_disjoint_mut([here, there]).unwrap();
                    listener.hear(speaker);
                    heard[here] = &heard[here] | &heard[there];
                    None
                }
            };
            if let Some(action) = action {
                perform(&mut cells[here], action);
                operations.push(Operation { action, seen: heard[here].clone() });
                heard[here].insert(operations.len() - 1);
            }
            check(&mut cells[here], &scores(&operations, &heard[here]), seed);
        }
    }
}

/// Until it is written, an expired key is only hidden. The first write must find it just as reads showed it.
#[test]
fn deleting_what_has_expired_changes_no_answer_and_cells_agree() {
    check_random_lives(false);
}

#[test]
fn cells_agree_when_deadlines_arrive_ahead_of_their_keys() {
    check_random_lives(true);
}

fn check_random_lives(are_frames_cut: bool) {
    const COMMANDS: [&str; 10] = [
        "HINCRBY k f 1",
        "HINCRBY k f 10",
        "HINCRBY k g 100",
        "HSET k f 1000",
        "HDEL k g",
        "PEXPIRE k 300",
        "PEXPIRE k 900",
        "PERSIST k",
        "SADD k m",
        "DEL k",
    ];
    let answers =
        |cell: &mut Cell| ["TYPE k", "HGETALL k", "HLEN k", "SCARD k", "PEXPIRETIME k"].map(|read| cell.run(read));
    for seed in 0..2_000 {
        let (mut random, mut cells) = (StdRng::seed_from_u64(seed), cells::<3>());
        for _ in 0..40 {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
            cells.rotate_left(random.random_range(0..3));
            let [cell, other, _] = &mut cells;
            match COMMANDS.get(random.random_range(0..16)) {
                Some(command) => drop(cell.run(command)),
                None if are_frames_cut && random.random_ratio(1, 3) => cell.hear_deadlines(other),
                None if random.random_ratio(5, 6) => cell.hear(other),
                None => {
                    let before = answers(cell);
                    cell.with_key("k", |key| cellmesh_types::delete_expired(key, u64::MAX));
                    assert_eq!(answers(cell), before, "seed {seed}");
                }
            }
        }
        cellmesh_types::testing::merge_all(&mut cells);
        assert!(cells.iter_mut().map(answers).all_equal(), "seed {seed}");
    }
}

/// A member that no deadline reached must stay. One that was added under a deadline must go, unless an `EXPIRE` was
/// concurrent with it.
#[test]
fn members_expire_if_and_only_if_a_deadline_reaches_them() {
    for seed in 0..3_000 {
        let (mut random, mut cells) = (StdRng::seed_from_u64(seed), cells::<3>());
        let mut heard = [const { BTreeSet::new() }; 3];
        // Each with its step and the steps that its cell had heard of.
        let (mut additions, mut expiries, mut deletions) = (Vec::new(), Vec::new(), Vec::new());
        for step in 0..25 {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
            let here = random.random_range(0..3);
            let (cell, seen) = (&mut cells[here], heard[here].clone());
            match random.random_range(0..16) {
                0..6 => {
                    cell.run(&format!("SADD k {step}"));
                    additions.push((step, seen, cell.run("TTL k") != "-1"));
                }
                6..8 if cell.run(&format!("PEXPIRE k {}", random.random_range(0..900))) == "1" => {
                    expiries.push((step, seen))
                }
                8 if cell.run("DEL k") == "1" => deletions.push((step, seen)),
                _ => {
                    let there = (here + random.random_range(1..3)) % 3;
                    let [listener, speaker] = cells.get_disjoint_mut([here, there]).unwrap();
                    listener.hear(speaker);
                    heard[here] = &heard[here] | &heard[there];
                }
            }
            heard[here].insert(step);
        }
        cells.iter_mut().for_each(|cell| cell.clock_ms += 1_000);
        cellmesh_types::testing::merge_all(&mut cells);
        for (step, seen, had_deadline) in additions {
            let is_there = cells[0].run(&format!("SISMEMBER k {step}")) == "1";
            let was_seen = expiries.iter().chain(&deletions).any(|(_, theirs)| theirs.contains(&step));
            let has_rival = expiries.iter().any(|(other, theirs)| !seen.contains(other) && !theirs.contains(&step));
            assert!(is_there || had_deadline || was_seen, "seed {seed}: {step} was lost");
            assert!(!is_there || !had_deadline || has_rival, "seed {seed}: {step} did not expire");
        }
    }
}
