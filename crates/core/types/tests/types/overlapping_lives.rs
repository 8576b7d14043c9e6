//! What a life keeps beyond its own cell's data, where the store errs towards keeping.

use crate::script::play;

/// See `journal/bugs/tvalues-3-all-windows-come-back.md`.
#[test]
fn a_life_that_overlaps_several_windows_keeps_those_before_it_too_and_lists_their_count() {
    let before = "b: INCRBY k 1000; b: EXPIRE k 6; wait 8; a: INCRBY k 0; a: EXPIRE k 600";
    let windows = |count| vec!["b: INCR k; b: EXPIRE k 6"; count].join("; wait 7; ");
    for (count, doubted) in [(3, 1001), (20, 1018)] {
        play(&format!(
            "{before}; {}; all: GET k = {}; all: CONFLICTS k = [=up to {doubted} may have expired]; \
             a: SET k 0; all: CONFLICTS k = []",
            windows(count),
            1000 + count
        ));
    }
    play(&format!("{before}; {}; all: GET k = 2; all: CONFLICTS k = []", windows(2)));
}

#[test]
fn a_life_that_saw_the_first_window_keeps_all_the_later_ones_with_no_doubt() {
    let windows = ["b: INCR k; b: EXPIRE k 6"; 4].join("; wait 7; ");
    play(&format!(
        "b: INCRBY k 1000; b: EXPIRE k 6; merge; a: EXPIRE k 600; wait 8; {windows}; all: GET k = 1004; all: CONFLICTS k = []"
    ));
}

const EDIT_BESIDE_A_TEXT: &str =
    r#"a: JSON.SET k $ {"n":1}; merge; a: EXPIRE k 5; a: JSON.SET k $.m 2; b: JSON.SET k $ {"n":3}; wait 6; merge"#;

const TEXT: &str = r#"JSON.SET k $ {"n":1,"t":[1],"o":{"x":1}}"#;
const OTHER_TEXT: &str = r#"{"n":3,"t":[3],"o":{"x":3}}"#;

/// Each edit, and what it makes of the other text.
const EDITS: [(&str, &str); 9] = [
    ("JSON.SET k $.m 2", r#"{"n":3,"t":[3],"o":{"x":3},"m":2}"#),
    ("JSON.SET k $.n 2", r#"{"n":2,"t":[3],"o":{"x":3}}"#),
    ("JSON.SET k $.o.x 2", r#"{"n":3,"t":[3],"o":{"x":2}}"#),
    ("JSON.NUMINCRBY k $.n 2", r#"{"n":5,"t":[3],"o":{"x":3}}"#),
    ("JSON.NUMINCRBY k $.n 2.0", r#"{"n":5.0,"t":[3],"o":{"x":3}}"#),
    ("JSON.ARRAPPEND k $.t 2", r#"{"n":3,"t":[3,2],"o":{"x":3}}"#),
    (r#"JSON.MERGE k $ {"m":{"y":{"z":2}}}"#, r#"{"n":3,"t":[3],"o":{"x":3},"m":{"y":{"z":2}}}"#),
    (r#"JSON.SET k $.o {"y":2}; a: JSON.SET k $.o.y 4"#, r#"{"n":3,"t":[3],"o":{"y":4}}"#),
    ("JSON.ARRAPPEND k $.t 2; a: JSON.SET k $.t[1] 4", r#"{"n":3,"t":[3,4],"o":{"x":3}}"#),
];

/// See `journal/bugs/values-9-an-expired-edit-shows.md`.
#[test]
fn an_edit_under_a_deadline_ends_though_a_concurrent_text_stays() {
    for (edit, edited) in EDITS {
        for writes in [format!("a: EXPIRE k 5; a: {edit}"), format!("a: {edit}; a: EXPIRE k 5")] {
            play(&format!(
                "a: {TEXT}; merge; {writes}; b: JSON.SET k $ {OTHER_TEXT}; all: JSON.GET k = {edited}; all: TTL k = 5; \
                 wait 6; all: JSON.GET k = {OTHER_TEXT}; all: TTL k = -1; all: CONFLICTS k = []"
            ));
        }
    }
}

#[test]
fn an_edit_that_was_made_on_the_concurrent_text_stays_with_it() {
    for (edit, edited) in EDITS {
        play(&format!(
            "a: {TEXT}; merge; a: EXPIRE k 5; a: JSON.SET k $.unseen 0; b: JSON.SET k $ {OTHER_TEXT}; all: TTL k = 5; \
             a: {edit}; wait 6; all: JSON.GET k = {edited}; a: EXPIRE k 5; wait 6; all: EXISTS k = 0"
        ));
    }
}

#[test]
fn a_new_text_does_not_take_the_deadline_of_an_edit_on_the_last() {
    let merged = EDIT_BESIDE_A_TEXT.replace("wait 6; ", "");
    play(&format!(r#"{merged}; b: JSON.SET k $ {{"n":4}}; all: TTL k = -1; wait 6; all: JSON.GET k = {{"n":4}}"#));
}

#[test]
fn a_longer_life_brings_back_an_edit_that_had_ended_on_a_concurrent_text() {
    for (edit, edited) in EDITS {
        play(&format!(
            "a: {TEXT}; merge; a: EXPIRE k 5; a: {edit}; c hears a; c: PERSIST k; b: JSON.SET k $ {OTHER_TEXT}; \
             a hears b; wait 6; a: JSON.GET k = {OTHER_TEXT}; all: JSON.GET k = {edited}"
        ));
    }
}

#[test]
fn the_same_edit_ends_in_a_hash_or_by_a_deletion() {
    play("a: HSET k n 1; merge; a: EXPIRE k 5; a: HSET k m 2; b: HSET k n 3; wait 6; all: HMGET k n m = [3, nil]");
    let deleted = EDIT_BESIDE_A_TEXT.replace("wait 6", "a: DEL k");
    play(&format!(r#"{deleted}; all: JSON.GET k = {{"n":3}}"#));
}

#[test]
fn an_edit_under_a_deadline_does_not_outlast_a_concurrent_text() {
    play(&format!("{EDIT_BESIDE_A_TEXT}; all: JSON.GET k $.n = [3]; b: EXPIRE k 5; wait 6; all: EXISTS k = 0"));
}

#[test]
fn a_deadline_that_will_take_nothing_that_shows_is_no_ttl_and_takes_no_later_write() {
    let document = r#"JSON.SET k $ {"n":1,"a":[1]}"#;
    let edits = ["JSON.DEL k $.a", "JSON.SET k $.a[0] 2", "JSON.NUMINCRBY k $.a[0] 1", "JSON.ARRPOP k $.a"];
    let documents = edits.map(|edit| (format!("{document}; b: {edit}"), document));
    let hidden = [("XADD k 1 n 1", "RPUSH k x"), ("SADD k m", "HSET k f v"), ("HSET k f v", "INCR k")];
    for (loser, winner) in documents.into_iter().chain(hidden.map(|(loser, winner)| (loser.into(), winner))) {
        let merged = format!("b: {loser}; b: EXPIRE k 10; a: {winner}; all: TTL k = -1");
        let [mut cell, ..] = play(&format!("{merged}; a: {winner}; all: TTL k = -1"));
        let before = cell.run("KEY.READ k 0");
        cell.clock_ms += 11_000;
        assert_eq!(cell.run("KEY.READ k 0"), before, "{merged}");
    }
}
