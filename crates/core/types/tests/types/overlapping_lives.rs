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

/// A known bug: see `journal/bugs/values-9-an-expired-edit-shows.md`.
#[test]
#[should_panic(expected = "the expired edit shows")]
fn an_edit_under_a_deadline_ends_though_a_concurrent_text_stays() {
    let [mut cell, ..] = play(EDIT_BESIDE_A_TEXT);
    assert_eq!(cell.run("JSON.GET k"), r#"{"n":3}"#, "the expired edit shows");
}

/// So the merge table does not call for the outcome above.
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
    let edits = ["JSON.DEL k $.a", "JSON.SET k $.n 2", "JSON.NUMINCRBY k $.n 1", "JSON.ARRAPPEND k $.a 2"];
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
