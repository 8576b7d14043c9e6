//! How concurrent writes merge: the table of `docs/merging.md`, row by row.

use cellmesh_crdt::Actor;
use cellmesh_types::testing::{cells, merge_all};

use crate::script::play;

#[test]
fn each_increment_counts_once() {
    play("a: INCRBY k 1; b: INCRBY k 20; c hears a; a: INCRBY k 300; c: DECR k; merge; all: GET k = 320");
    play("a: HINCRBY k f 1; b: HINCRBY k f 20; all: HGET k f = 21; all: HLEN k = 1");
    play(
        "a: ZADD k 5 m 6 n; all: ZRANK k m = 0; a: ZINCRBY k 0.6 m; b: ZINCRBY k 0.7 m; all: ZRANGE k 0 -1 WITHSCORES = [n, 6, m, 6.3]",
    );
}

#[test]
fn a_deletion_takes_only_the_increments_that_it_saw() {
    play("a: INCRBY k 10; merge; b: DEL k; a: INCRBY k 3; all: GET k = 3");
    play("a: INCRBY k 10; merge; a: DEL k; b: INCRBY k 3; all: GET k = 3");
    play("a: SET k 10; merge; b: DEL k; a: INCRBY k 3; all: GET k = 3");
    play("a: HINCRBY k f 10; a: HSET k g 1; merge; b: DEL k; a: HINCRBY k f 3; all: HGETALL k = [f, 3]");
    play("a: ZINCRBY k 10 m; merge; b: ZPOPMIN k; a: ZINCRBY k 3 m; all: ZSCORE k m = 3");
}

#[test]
fn two_deletions_take_the_same_increments_once() {
    play("a: INCRBY k 10; merge; b: DEL k; c: DEL k; a: INCRBY k 3; all: GET k = 3");
    play("a: INCRBY k 4; b hears a; a: INCRBY k 6; c hears a; b: DEL k; c: DEL k; a: INCRBY k 3; all: GET k = 3");
}

#[test]
fn a_second_deletion_keeps_the_cut_on_a_run_that_is_still_to_come() {
    play("a: INCRBY k 10; merge; b: DEL k; b: SET k 1; b: DEL k; a: INCRBY k 3; all: GET k = 3");
    play("a: HINCRBY k f 10; merge; b: DEL k; b: SADD k m; b: DEL k; a: HINCRBY k f 3; all: HGET k f = 3");
}

#[test]
fn an_old_cut_does_not_touch_a_new_run() {
    let [a, ..] = play("a: INCRBY k 10; merge; b: DEL k; merge; a: INCRBY k 3; all: GET k = 3");
    assert_eq!(a.units("k")[0].parts.len(), 2, "the new run and the stub are left, and the cut is gone");
}

#[test]
fn unseen_increments_go_on_top_of_an_assignment() {
    play("a: INCRBY k 10; merge; b: SET k 100; a: DECRBY k 3; all: GET k = 97");
    play("a: SET k 100; a: DECRBY k 1; b: SET k 90; b: DECRBY k 2; all: GET k = 87; all: CONFLICTS k = [=100]");
    play("a: ZINCRBY k 10 m; merge; b: ZADD k 100 m; a: ZINCRBY k -3 m; all: ZSCORE k m = 97");
}

#[test]
fn the_later_assignment_wins_and_the_other_is_a_conflict() {
    play("b: SET k x; a: SET k y; all: GET k = y; all: CONFLICTS k = [=x]; c: SET k z; all: CONFLICTS k = []");
    play("a: HSET k f x; b: HSET k f y; all: HGET k f = y; all: CONFLICTS k = [f=x]");
    play("a: ZADD k 1.5 m; b: ZADD k 1 m; all: ZSCORE k m = 1; all: CONFLICTS k = [m=1.5]");
    play(
        "a: EDGE.ADD k p q 2 {}; b: EDGE.ADD k p q 1; all: EDGE.GET k p q = [1, nil]; all: CONFLICTS k = [p -> q=2 {}]",
    );
    play("a: SET k x; b: SET k x; a: SADD s m; b: SADD s m; all: CONFLICTS k = []; all: CONFLICTS s = []");
}

#[test]
fn a_write_that_saw_another_wins_whatever_the_clocks_say() {
    let [mut fast, mut slow] = cells();
    (fast.clock_ms, slow.clock_ms) = (fast.clock_ms * 2, 0);
    fast.run("SET k first");
    slow.hear(&fast);
    slow.run("SET k second");
    fast.hear(&slow);
    assert_eq!((fast.run("GET k"), fast.conflicts("k")), ("second".to_owned(), vec![]));
}

#[test]
fn writes_to_different_members_all_stay() {
    play("a: HSET k f 1; b: HSET k g 2; all: HGETALL k = [f, 1, g, 2]");
    play("a: SADD k m; a: SCARD k = 1; b: SADD k n; all: SCARD k = 2");
    play("a: EDGE.ADD k p r 1; a: EDGE.IN k r = [[p, 1]]; b: EDGE.ADD k q r 2; all: EDGE.IN k r = [[p, 1], [q, 2]]");
}

#[test]
fn an_add_beats_a_concurrent_removal_even_of_a_member_that_was_there() {
    play("a: SADD k m; merge; a: SADD k m = 0; b: SREM k m; all: SMEMBERS k = [m]");
    play("a: HSET k f 1; merge; a: HSET k f 1 = 0; b: HDEL k f; all: HGET k f = 1");
    play("a: ZADD k 1 m; merge; a: ZADD k 1 m = 0; b: ZREM k m; all: ZSCORE k m = 1");
    play("a: EDGE.ADD k p q 1; merge; a: EDGE.ADD k p q 1 = 0; b: EDGE.DEL k p q; all: EDGE.COUNT k = 1");
}

#[test]
fn only_the_concurrent_write_outlives_the_deletion_of_a_key() {
    play("a: SADD k m n; merge; a: SADD k o; b: DEL k; all: SMEMBERS k = [o]");
    play("a: HSET k f 1 g 1; merge; a: HSET k f 2; b: DEL k; all: HGETALL k = [f, 2]");
}

#[test]
fn an_increment_on_text_is_a_conflict() {
    play("a: SET k abc; b: INCR k; all: GET k = abc; all: CONFLICTS k = [=1]");
    play("a: ZADD k inf m; b: ZINCRBY k 2 m; all: ZSCORE k m = inf; all: CONFLICTS k = [m=2]");
}

#[test]
fn a_removal_holds_against_a_dark_cell_and_leaves_nothing() {
    let cells =
        play("a: SADD k m; a: SET s x; merge; b: SREM k m; b: DEL s; a hears b; a hears c; all: EXISTS k s = 0");
    assert!(cells.iter().all(|cell| cell.units("k").is_empty() && cell.units("s").is_empty()));
}

#[test]
fn one_type_shows_and_the_other_is_a_conflict_until_the_key_is_replaced() {
    let mixed = "a: SADD k m; b: HSET k f 1; all: TYPE k = hash; all: CONFLICTS k = [m=m]";
    play(&format!("{mixed}; a: SCARD k = WRONGTYPE Operation against a key holding the wrong kind of value"));
    play(&format!("{mixed}; a: HSET k g 2; all: CONFLICTS k = [m=m]; a: HDEL k f g; all: TYPE k = none"));
    play(&format!("{mixed}; c: SET k x; all: GET k = x; all: CONFLICTS k = []"));
    play("a: HINCRBY k f 2; b: SET k x; all: TYPE k = string; all: CONFLICTS k = [f=2]");
}

#[test]
fn sums_beyond_64_bits_are_exact_and_can_be_stepped_back() {
    play(
        "a: INCRBY k 9223372036854775807; b: INCRBY k 9223372036854775807; all: GET k = 18446744073709551614; \
         a: INCR k = ERR value is not an integer or out of range; a: DECRBY k 9223372036854775807 = 9223372036854775807",
    );
}

#[test]
fn float_sums_do_not_depend_on_the_order_of_arrival() {
    play("a: INCRBYFLOAT k 1e18; b: INCRBYFLOAT k 0.25; c: INCRBYFLOAT k -1e18; b hears c; all: GET k = 0.25");
    play("a: ZINCRBY k 1e300 m; b: ZINCRBY k 0.1 m; c: ZINCRBY k -1e300 m; a hears b; all: ZSCORE k m = 0.1");
}

#[test]
fn a_run_is_not_extended_in_a_later_round() {
    let [mut cell] = cells();
    cell.run("INCRBY k 2");
    cell.run("INCRBY k 3");
    cell.known = cell.known.with(cellmesh_crdt::Dot { actor: Actor::ROUND, sequence: 1 });
    assert_eq!(cell.run("INCRBY k 4"), "9");
    assert_eq!(cell.units("k")[0].parts.len(), 2);
}

#[test]
fn a_remembered_sum_follows_merges_and_assignments() {
    let mut cells = cells::<20>();
    for round in 1..=3 {
        cells.iter_mut().for_each(|cell| drop(cell.run("INCR k")));
        merge_all(&mut cells);
        assert_eq!(cells[0].run("INCRBY k 0"), (20 * round).to_string());
    }
    cells[0].run("SET k 5");
    assert_eq!(cells[0].run("INCR k"), "6");
}

/// The replies on one cell are those of Redis 8.8.
#[test]
fn a_bounded_increment_is_judged_on_what_its_cell_has_seen_and_merges_as_an_increment() {
    play("a: INCREX k = [1, 1]; a: INCREX k BYINT 9 UBOUND 5 = [1, 0]; a: INCREX k BYINT 9 UBOUND 5 SATURATE = [5, 4]");
    play("a: INCREX k BYINT -1 LBOUND 0 EX 9 = [0, 0]; a: EXISTS k = 0; a: INCREX k BYFLOAT 0.25 = [0.25, 0.25]");
    play("a: INCREX k EX 10 ENX; a: INCREX k EX 99 ENX; a: TTL k = 10; a: INCREX k PERSIST = [3, 1]; a: TTL k = -1");
    play("a: INCREX k EX 10 ENX; wait 11; a: INCREX k EX 10 ENX = [1, 1]; a: TTL k = 10; wait 11; a: GET k = nil");
    play(
        "a: INCREX k BYFLOAT 7 UBOUND 1.5 SATURATE = [1.5, 1.5]; a: INCREX k = ERR value is not an integer or out of range",
    );
    play(
        "a: INCREX k LBOUND 2 UBOUND 1 = ERR LBOUND can't be greater than UBOUND; a: INCREX k ENX PERSIST = ERR syntax error",
    );
    play("a: SET k 5; merge; a: INCREX k BYINT -4 LBOUND 0; b: INCREX k BYINT -4 LBOUND 0 = [1, -4]; all: GET k = -3");
}

#[test]
fn an_increment_of_an_infinite_score_is_no_assignment() {
    play("a: ZADD k inf m; merge; a: ZADD k 5 m; b: ZINCRBY k 2 m = inf; all: ZSCORE k m = 7; all: CONFLICTS k = []");
}

#[test]
fn deleting_a_deleted_document_clears_its_conflicts() {
    play(
        r#"a: JSON.SET k $ {"t":[1]}; merge; a: DEL k; b: JSON.ARRAPPEND k $.t 2; all: EXISTS k = 0;
           all: CONFLICTS k = [$.t[-]=2]; a: DEL k = 0; all: CONFLICTS k = []"#,
    );
}
