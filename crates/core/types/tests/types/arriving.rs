//! Deadlines at a cell that has merged only the start of a large key.

use cellmesh_types::testing::{Cell, merge_all};
use cellmesh_types::{delete_expired, pledge_some};

use crate::script::play;

/// Fields 100 to 199, each by a write of its own, and the first of them last.
fn fill(command: &str) -> String {
    Vec::from_iter((100..200).rev().map(|field| format!("a: {command} k {field} 5"))).join("; ")
}

fn keep(cell: &mut Cell) {
    cell.clock_ms += 1_000;
    cell.with_key("k", |key| delete_expired(key, u64::MAX));
}

#[test]
fn expired_members_stay_hidden_while_their_removal_arrives() {
    let removals: [fn(&mut Cell); 4] = [
        keep,
        |cell| _ = cell.run("DEL k"),
        |cell| {
            cell.run("HSET k 100 new");
            keep(cell);
            cell.run("HDEL k 100");
        },
        |cell| {
            cell.with_key("k", |key| pledge_some(key, b""));
            cell.deletions_max = 0;
            cell.run("DEL k");
        },
    ];
    for (command, remove) in ["HSET", "HINCRBY"].into_iter().flat_map(|it| removals.map(|remove| (it, remove))) {
        let mut cells = play(&format!("{}; a: EXPIRE k 3; merge; wait 4; all: HLEN k = 0", fill(command)));
        let [a, b, _] = &mut cells;
        remove(a);
        b.hear_start(a, b"110");
        assert_eq!(["HLEN k", "HGET k 150", "HINCRBY k 150 1"].map(|line| b.run(line)), ["0", "nil", "1"]);
        b.hear(a);
        merge_all(&mut cells);
        assert_eq!(cells.map(|mut cell| cell.run("HGETALL k")), ["[150, 1]"; 3]);
    }
}

#[test]
fn the_keeper_lifts_another_cells_shroud_only_at_its_second_visit() {
    let [mut a, ..] = play(&format!("{}; a: EXPIRE k 3; merge; b: DEL k; merge", fill("HSET")));
    let left = [(); 2].map(|()| {
        keep(&mut a);
        a.units("k").len()
    });
    assert_eq!(left, [1, 0]);
}

#[test]
fn a_deadline_takes_no_member_that_had_yet_to_arrive() {
    for (command, life) in [("HSET", "a: TTL k"), ("HINCRBY", "a: TTL k"), ("HSET", "a: EXPIRE k 1000")] {
        let mut cells = play(&format!("{}; {life}", fill(command)));
        let [a, b, _] = &mut cells;
        b.hear_start(a, b"110");
        assert_eq!(["HLEN k", "EXPIRE k 2", "TTL k"].map(|line| b.run(line)), ["10", "1", "2"]);
        b.hear(a);
        merge_all(&mut cells);
        for cell in &mut cells {
            cell.clock_ms += 3_000;
            assert_eq!(["HLEN k", "HGET k 109", "HGET k 110"].map(|line| cell.run(line)), ["90", "nil", "5"]);
        }
    }
}
