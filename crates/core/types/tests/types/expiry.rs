//! Deadlines, at one cell and across cells.

use std::ops::Add;

use cellmesh_types::delete_expired;
use cellmesh_types::testing::START_MS;

use crate::script::play;

#[test]
fn a_key_ends_at_its_deadline_with_all_that_was_written_under_it() {
    play("a: SET k x EX 10; a: PTTL k = 9990; wait 9; a: TTL k = 1; wait 1; a: GET k = nil; a: TTL k = -2");
    play("a: SADD k m; a: EXPIRE k 10; merge; b: SADD k n; b: SADD k o; a: SADD k p; wait 11; all: EXISTS k = 0");
    play("a: INCR k; a: EXPIRE k 10; merge; a: INCR k; b: INCR k; all: TTL k = 10; wait 11; all: GET k = nil");
}

#[test]
fn an_expired_key_starts_afresh_in_any_type() {
    play("a: INCRBY k 5; a: EXPIRE k 10; merge; wait 11; b: INCR k = 1; all: GET k = 1; all: TTL k = -1");
    play("a: ZADD k 1 m; a: ZCARD k = 1; a: EXPIRE k 10; wait 11; a: ZCARD k = 0; a: SADD k n; all: SMEMBERS k = [n]");
}

#[test]
fn the_longer_life_wins_even_after_the_shorter_has_ended() {
    let start = "a: SET k x; merge; a: EXPIRE k 100; b: EXPIRE k 10; wait 20; b: GET k = nil";
    play(&format!("{start}; all: GET k = x; all: TTL k = 80; wait 90; all: GET k = nil"));
    play("a: SET k x EX 50; merge; a: PERSIST k; b: EXPIRE k 10; wait 99; all: GET k = x; all: TTL k = -1");
    play("a: SET k x; merge; a: PERSIST k = 0; b: EXPIRE k 10; wait 20; all: GET k = x");
    play("a: SET k x; merge; a: EXPIRE k 100; b: EXPIRE k 0; b: GET k = nil; all: GET k = x");
}

#[test]
fn commands_that_change_nothing_do_not_end_a_longer_life() {
    play(
        "a: SADD k m; merge; a: PERSIST k; b: EXPIRE k 10; wait 20; b: SREM k m = 0; b: EXPIRE k 5 = 0; \
         b: SET k x XX = nil; all: SMEMBERS k = [m]",
    );
}

#[test]
fn a_deadline_that_saw_another_replaces_it() {
    play("a: SET k x EX 100; merge; b: EXPIRE k 10; wait 11; all: GET k = nil");
}

#[test]
fn a_concurrent_write_outlives_the_deadline() {
    play("a: SET k x; merge; a: EXPIRE k 10; b: SET k y; all: TTL k = -1; a: APPEND k z; wait 11; all: GET k = yz");
    let set = "a: SADD k m; merge; a: EXPIRE k 10; b: SADD k n; merge; b: SADD k o; all: SCARD k = 3; wait 11";
    play(&format!("{set}; all: SMEMBERS k = [n]; all: TTL k = -1; c: SADD k p; all: SMEMBERS k = [n, p]"));
}

#[test]
fn only_the_concurrent_increments_outlive_the_deadline() {
    let counter = "b: INCRBY k 10; merge; a: EXPIRE k 10; b: INCRBY k 3; all: TTL k = 10";
    play(&format!("{counter}; wait 11; all: GET k = 3; c: INCR k = 4; b: INCRBY k 20 = 23; all: GET k = 24"));
    play(&format!("{counter}; b: INCRBY k 500; all: GET k = 513; wait 11; all: GET k = 3"));
    play(
        "b: HINCRBY k f 1; merge; a: EXPIRE k 10; b: HINCRBY k f 9; merge; a: EXPIRE k 10; b: HINCRBY k f 3; \
         wait 5; merge; wait 6; all: HGETALL k = [f, 3]",
    );
}

#[test]
fn a_deadline_does_not_pass_to_a_new_key_of_the_same_name() {
    let [a, ..] = play("a: SADD k m; a: EXPIRE k 10; a: SREM k m");
    assert_eq!(a.units("k"), []);
    play(
        "a: SADD k m; merge; a: EXPIRE k 10; b: DEL k; merge; c: SADD k n; all: TTL k = -1; wait 11; all: SCARD k = 1",
    );
}

#[test]
fn an_unwritten_key_is_deleted_only_once_its_deadline_is_settled() {
    let [mut a, ..] = play("a: HSET k f 1; a: EXPIRE k 10; wait 60");
    assert!(!a.with_key("k", |key| delete_expired(key, START_MS + 10_000)));
    assert_eq!(a.units("k").len(), 2);
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 11_000)));
    assert_eq!(a.units("k"), []);
}

#[test]
fn a_dark_write_under_a_deadline_stays_expired_when_the_key_has_been_started_anew() {
    let set = "a: SADD k first; a: EXPIRE k 10; merge; b: SADD k doomed; wait 11";
    play(&format!(
        "{set}; a: SADD k fresh; all: SMEMBERS k = [fresh]; c: SADD k more; all: SMEMBERS k = [fresh, more]"
    ));
    play(&format!("{set}; a: DEL k = 0; all: EXISTS k = 0"));
    let counter = "b: INCR k; a hears b; a: EXPIRE k 10; merge; b: INCRBY k 500; wait 11; a: INCRBY k 20";
    play(&format!(
        "{counter}; a: EXPIRE k 10; all: GET k = 20; all: TTL k = 10; b: INCR k = 21; wait 11; all: GET k = nil"
    ));
    play(&format!("{counter}; b: INCRBY k 3; all: GET k = 23"));
}

#[test]
fn a_write_that_outlives_a_deletion_keeps_the_deadline_it_was_made_under() {
    play(
        "a: INCR k; a: EXPIRE k 10; merge; a: DEL k; b: INCRBY k 3; all: GET k = 3; b: INCRBY k 40; wait 11; all: GET k = nil",
    );
    play(
        "a: SADD k m; a: EXPIRE k 10; merge; a: DEL k; b: SADD k n; merge; a: PERSIST k; wait 11; all: SMEMBERS k = [n]",
    );
}

#[test]
fn a_write_under_a_deadline_follows_the_lives_that_its_cell_did_not_know_of() {
    let start = "a: SADD k m; a: EXPIRE k 10; merge; b: SADD k n";
    play(&format!("{start}; a: EXPIRE k 20; a: EXPIRE k 30; wait 40; all: SMEMBERS k = [n]"));
    play(&format!("{start}; c: PERSIST k; wait 11; a: SADD k fresh; all: SMEMBERS k = [fresh, m, n]"));
    play(
        "a: SADD k m; a: EXPIRE k 5; merge; c: EXPIRE k 50; a: EXPIRE k 10; b hears a; b: SADD k n; wait 11; a: DEL k; \
         all: SMEMBERS k = [n]; wait 40; all: EXISTS k = 0",
    );
}

#[test]
fn members_that_arrive_after_their_deadline_was_removed_still_end_at_it() {
    let set = "a: SADD k seen; a: EXPIRE k 10; c hears a; c: SADD k under; b glimpses c";
    for then in ["b: SADD k fresh", "b: EXPIRE k 100", "b: PERSIST k", "b: DEL k; b: SADD k fresh"] {
        play(&format!("{set}; wait 11; b: SADD k fresh; {then}; all: SMEMBERS k = [fresh]"));
    }
    play(&format!(
        "{set}; wait 11; b: SADD k x; merge; b: SADD k under; all: SMEMBERS k = [under, x]; all: TTL k = -1"
    ));
    play(&format!("{set}; b: DEL k; all: SCARD k = 2; wait 11; all: EXISTS k = 0"));
    play(&format!("{set}; b: DEL k; b: PERSIST k = 0; c: PERSIST k; wait 11; all: SMEMBERS k = [seen, under]"));
    play(&format!("{set}; b: DEL k; a: EXPIRE k 50; wait 11; all: SCARD k = 2; wait 50; all: SMEMBERS k = [under]"));
    play("a: INCRBY k 5; a: EXPIRE k 10; b glimpses a; wait 11; b: INCR k = 1; b: INCR k = 2; all: GET k = 2");
    play("a: SADD k m; a: EXPIRE k 10; merge; a: SADD k n; b glimpses a; wait 11; b: SADD k o; all: SMEMBERS k = [o]");
}

#[test]
fn a_longer_life_still_counts_after_the_key_was_deleted_or_started_anew() {
    let start = "a: SADD k m; a: EXPIRE k 10; merge; b: SADD k n";
    for life in ["a: EXPIRE k 20", "a: PERSIST k", "c: EXPIRE k 20; a hears c"] {
        for end in ["a: DEL k", "a: SREM k m", "a: DEL k; a: SADD k o; a: EXPIRE k 1; a: EXPIRE k 2; a: DEL k"] {
            play(&format!("{start}; {life}; {end}; wait 30; all: SMEMBERS k = [n]; all: TTL k = -1"));
        }
    }
    play(&format!("{start}; a: EXPIRE k 20; wait 30; a: SADD k fresh; all: SMEMBERS k = [fresh, n]"));
    play("a: INCR k; a: EXPIRE k 10; merge; b: INCRBY k 3; a: EXPIRE k 20; a: SET k 100; wait 30; all: GET k = 103");
    play(
        "a: SADD k m; a: EXPIRE k 5; a: EXPIRE k 10; merge; b: SADD k doomed; wait 11; a: SADD k fresh; \
         all: SMEMBERS k = [fresh]",
    );
}

#[test]
fn a_write_has_the_longer_of_two_concurrent_lives_whichever_is_deleted() {
    let end = "wait 20; all: SMEMBERS k = [n]; wait 40; all: EXISTS k = 0";
    play(&format!(
        "a: SADD k m; merge; a: EXPIRE k 10; c: EXPIRE k 50; b hears a; b: SADD k n; a hears c; a: DEL k; {end}"
    ));
    play(&format!(
        "a: SADD k m; a: EXPIRE k 5; merge; a: EXPIRE k 50; c: EXPIRE k 10; b hears a; b: SADD k n; a: DEL k; {end}"
    ));
}

#[test]
fn the_note_of_a_longer_life_goes_once_no_write_can_be_under_the_shorter() {
    let start = "a: SADD k m; a: EXPIRE k 10; merge; a: PERSIST k; a: DEL k";
    let [mut a, ..] = play(&format!("{start}; wait 60"));
    assert!(!a.with_key("k", |key| delete_expired(key, START_MS + 10_000)));
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 11_000)));
    assert_eq!(a.units("k"), []);

    let [mut a, ..] = play(&format!("{start}; b: SADD k n; merge; wait 60"));
    assert!(a.with_key("k", |key| delete_expired(key, START_MS + 11_000)));
    assert_eq!((a.run("SMEMBERS k"), a.units("k").len()), ("[n]".to_owned(), 1));
}

#[test]
fn a_key_that_holds_only_writes_with_their_own_deadline_shows_it() {
    let start = "a: SADD k m; a: EXPIRE k 10; merge; a: DEL k; b: SADD k n; all: TTL k = 10";
    play(&format!("{start}; c: SADD k o; c: SADD k p; a: SADD k q; all: TTL k = 10; wait 11; all: EXISTS k = 0"));
    play(&format!("{start}; c: SREM k n; c: SADD k o; all: TTL k = -1; wait 11; all: SMEMBERS k = [o]"));
    play(&format!("{start}; c: PERSIST k = 1; wait 11; all: SMEMBERS k = [n]"));
    play("a: INCR k; a: EXPIRE k 10; merge; a: DEL k; b: INCRBY k 3; all: TTL k = 10");
}

#[test]
fn a_write_shares_the_time_that_its_cell_shows() {
    let counter = "a: INCR k; a: EXPIRE k 10; merge; a: DEL k; b: INCRBY k 3; merge";
    play(&format!(
        "{counter}; a: INCR k; a: INCR k; b: INCR k; all: GET k = 6; all: TTL k = 10; wait 11; all: GET k = nil"
    ));
    let set = "a: SADD k m; a: EXPIRE k 10; merge; c: PERSIST k; a: DEL k; b: SADD k n; a hears b; a: SADD k o";
    play(&format!("{set}; a: TTL k = 10; merge; wait 11; all: SMEMBERS k = [n, o]"));
    let set = "c: SADD k m; c: EXPIRE k 10; merge; c: DEL k; b: SADD k n; merge";
    play(&format!("{set}; a: EXPIRE k 5; b: SADD k o; wait 11; all: SMEMBERS k = [o]"));
}

#[test]
fn an_assignment_that_lifts_the_deadline_lifts_it_for_concurrent_increments() {
    let start = "a: INCRBY k 10; a: EXPIRE k 10; merge; a: SET k 100; b: DECRBY k 3";
    let [mut a, ..] = play(&format!("{start}; all: GET k = 97; all: TTL k = -1; wait 11; all: GET k = 97"));
    assert!(a.with_key("k", |key| delete_expired(key, u64::MAX)));
    assert_eq!((a.run("GET k"), a.units("k").len()), ("97".to_owned(), 1));
}

#[test]
fn a_longer_life_counts_however_many_lives_follow_it() {
    let lives = "a: SADD k o; a: EXPIRE k 50; a: EXPIRE k 60; a: DEL k; ".repeat(300);
    let start = "a: SADD k m; a: EXPIRE k 10; merge; b: SADD k n; a: EXPIRE k 20; c hears a; c: SADD k doomed";
    let [mut a, ..] = play(&format!("{start}; a: DEL k; {lives} wait 100; all: SMEMBERS k = [n]; all: TTL k = -1"));
    assert!(a.with_key("k", |key| delete_expired(key, u64::MAX)));
    assert_eq!((a.run("SMEMBERS k"), a.units("k").len()), ("[n]".to_owned(), 1));
}

#[test]
fn another_life_leaves_most_notes_unwritten() {
    let [mut a, ..] = play(&"a: SADD k o; a: EXPIRE k 50; a: EXPIRE k 60; a: DEL k; ".repeat(1_000).add("merge"));
    let mut written_bytes = 0;
    for _ in 0..100 {
        let known = a.known.clone();
        for command in ["SADD k o", "EXPIRE k 50", "EXPIRE k 60", "DEL k"] {
            a.run(command);
        }
        let versions = a.units("k").into_iter().flat_map(|unit| unit.parts).flat_map(|part| part.versions);
        written_bytes += versions.filter(|version| !known.has(version.dot)).map(|new| new.payload.len()).sum::<usize>();
    }
    assert!(written_bytes < 100 * 1_000, "{written_bytes} B");
}

#[test]
fn only_the_concurrent_increments_outlive_a_deadline_that_was_removed_ahead_of_them() {
    let counter = "c: INCRBY k 10; a hears c; a: EXPIRE k 10; c: INCRBY k 3; b glimpses a";
    play(&format!("{counter}; wait 11; b: INCRBY k 100 = 100; all: GET k = 103; a: INCR k = 104; all: GET k = 104"));
    play(&format!("{counter}; b: DEL k; all: GET k = 13; wait 11; all: GET k = 3"));
}

#[test]
fn an_endless_life_that_was_deleted_does_not_reach_a_later_deadline() {
    let spared = "a: SADD k m; a: EXPIRE k 10; merge; b: SADD k n; a: PERSIST k; a: DEL k; merge";
    play(&format!("{spared}; a: EXPIRE k 10; merge; b: SADD k doomed; a: DEL k; wait 11; all: EXISTS k = 0"));
}

#[test]
fn the_largest_deadline_is_rounded_as_in_valkey() {
    play("a: SET k 1; a: PEXPIREAT k 9223372036854775807; a: EXPIRETIME k = 9223372036854776");
}
