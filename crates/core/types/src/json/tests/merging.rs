//! Concurrent writes to one document: the rules of `docs/documents.md`, a test for each.

use super::check;
use crate::testing::{Cell, cells, merge_all};

const SHIPMENT: &str = r#"{"n":10,"to":{"city":"A","dock":1},"items":[{"q":1},{"q":2}]}"#;

/// Gives two cells the shipment, runs a script on each with the second cell's clock later, and lets them meet.
fn meet(earlier: &str, later: &str) -> [Cell; 2] {
    let mut cells = cells();
    check(&mut cells[0], &format!("JSON.SET d $ {SHIPMENT}"));
    merge_all(&mut cells);
    cells[1].clock_ms += 1_000;
    check(&mut cells[0], earlier);
    check(&mut cells[1], later);
    merge_all(&mut cells);
    cells
}

fn expect(cells: &mut [Cell], path: &str, json: &str, conflicts: &[&str]) {
    for cell in cells {
        assert_eq!(cell.run(&format!("JSON.GET d {path}")), json);
        assert_eq!(cell.conflicts("d"), conflicts);
    }
}

/// For outcomes that do not depend on the clocks.
fn either_way(one: &str, other: &str, path: &str, json: &str, conflicts: &[&str]) {
    expect(&mut meet(one, other), path, json, conflicts);
    expect(&mut meet(other, one), path, json, conflicts);
}

#[test]
fn increments_each_count_once() {
    either_way("JSON.NUMINCRBY d $.n 3", "JSON.NUMINCRBY d $.n 0.5", "n", "13.5", &[]);
    either_way("JSON.NUMINCRBY d $..q 1", "JSON.NUMINCRBY d $.items[1].q 5", "$..q", "[2,8]", &[]);
}

#[test]
fn a_sum_beyond_64_bits_is_exact() {
    let add = "JSON.NUMINCRBY d $.n 9000000000000000000";
    either_way(add, add, "n", "18000000000000000010", &[]);
}

#[test]
fn an_increment_outlives_a_delete_or_an_assignment() {
    either_way("JSON.DEL d $.n", "JSON.NUMINCRBY d $.n 3", "n", "3", &[]);
    either_way("DEL d", "JSON.NUMINCRBY d $.n 3", ".", r#"{"n":3}"#, &[]);
    either_way("JSON.SET d $.n 100", "JSON.NUMINCRBY d $.n -3", "n", "97", &[]);
    either_way(r#"JSON.SET d $ {"n":100}"#, "JSON.NUMINCRBY d $.n -3", ".", r#"{"n":97}"#, &[]);
}

#[test]
fn a_new_text_takes_only_the_increments_that_it_saw() {
    let mut cells = meet("JSON.NUMINCRBY d $.n 5", "");
    check(&mut cells[0], "JSON.NUMINCRBY d $.n 2");
    check(&mut cells[1], r#"JSON.SET d $ {"n":100}"#);
    merge_all(&mut cells);
    expect(&mut cells, "n", "102", &[]);
}

#[test]
fn the_later_assignment_gets_all_unseen_increments() {
    let mut cells = meet("JSON.SET d $.n 100\nJSON.NUMINCRBY d $.n -1", "JSON.SET d $.n 90\nJSON.NUMINCRBY d $.n -2");
    expect(&mut cells, "n", "87", &["$.n=100"]);
}

#[test]
fn an_increment_of_what_became_a_string_is_a_conflict() {
    either_way(r#"JSON.SET d $.n "abc""#, "JSON.NUMINCRBY d $.n 1", "n", r#""abc""#, &["$.n=1"]);
}

#[test]
fn the_later_of_two_assignments_wins_until_one_sees_both() {
    let mut cells = meet(r#"JSON.SET d $.to.city "B""#, r#"JSON.SET d $.to.city "C""#);
    expect(&mut cells, "to.city", r#""C""#, &[r#"$.to.city="B""#]);
    check(&mut cells[0], r#"JSON.SET d $.to.city "D""#);
    merge_all(&mut cells);
    expect(&mut cells, "to.city", r#""D""#, &[]);
    expect(&mut meet("JSON.SET d $ [1]", "JSON.SET d $ [2]"), ".", "[2]", &["$=[1]"]);
}

#[test]
fn writes_to_different_paths_all_stay() {
    let merge = r#"JSON.MERGE d $ {"to":{"dock":null,"bay":4}}"#;
    either_way(r#"JSON.SET d $.to.city "B""#, merge, "to", r#"{"city":"B","bay":4}"#, &[]);
}

#[test]
fn merges_under_a_new_object_keep_all_members() {
    let (one, other) = (r#"JSON.MERGE d $ {"o":{"p":{"a":1}}}"#, r#"JSON.MERGE d $.o {"p":{"b":2},"q":{}}"#);
    let all = r#"{"p":{"a":1,"b":2},"q":{}}"#;
    either_way(one, other, "o", all, &[]);
    for first in ["DEL d\nJSON.MERGE d $ {}", "JSON.SET d $.o 0\nJSON.DEL d $.o"] {
        either_way(&format!("{first}\n{one}"), &format!("{first}\n{other}"), "o", all, &[]);
    }
    either_way(r#"JSON.MERGE d $.n {"a":1}"#, r#"JSON.MERGE d $ {"n":{"b":2}}"#, "n", r#"{"a":1,"b":2}"#, &[]);
    expect(&mut meet(one, r#"JSON.MERGE d $.o {"p":{"a":2}}"#), "o", r#"{"p":{"a":2}}"#, &["$.o.p.a=1"]);
}

#[test]
fn a_merge_lies_on_top_of_a_concurrent_object_and_of_none_that_was_deleted() {
    either_way(r#"JSON.MERGE d $.o {"a":1}"#, r#"JSON.SET d $.o {"b":2}"#, "o", r#"{"b":2,"a":1}"#, &[]);
    either_way(r#"JSON.MERGE d $.o {"a":1}"#, "JSON.SET d $.o 5", "o", "5", &["$.o.a=1"]);
    either_way("JSON.DEL d $.to\nJSON.MERGE d $.to {\"a\":1}", "", "to", r#"{"a":1}"#, &[]);
}

#[test]
fn only_a_concurrent_write_outlives_a_delete_of_the_key() {
    either_way("DEL d", "JSON.SET d $.to.dock 2", ".", r#"{"to":{"dock":2}}"#, &[]);
    either_way("JSON.DEL d $", "JSON.SET d $.x [1]", ".", r#"{"x":[1]}"#, &[]);
    either_way("DEL d", "JSON.ARRAPPEND d $.items 1", ".", "nil", &["$.items[-]=1"]);
    either_way("DEL d", "JSON.DEL d $.n", ".", "nil", &[]);
}

#[test]
fn a_write_lies_on_top_of_a_new_text_if_it_fits() {
    let write = "JSON.SET d $.to.dock 2";
    either_way(r#"JSON.SET d $ {"to":{"dock":0,"x":1}}"#, write, ".", r#"{"to":{"dock":2,"x":1}}"#, &["$.to.dock=0"]);
    either_way(r#"JSON.SET d $ {"y":1}"#, write, ".", r#"{"y":1,"to":{"dock":2}}"#, &[]);
    either_way(r#"JSON.SET d $ {"to":5}"#, write, ".", r#"{"to":5}"#, &["$.to.dock=2"]);
    either_way("JSON.SET d $ []", write, ".", "[]", &["$.to.dock=2"]);
}

#[test]
fn a_delete_takes_nothing_from_a_text_that_it_never_saw() {
    either_way(r#"JSON.SET d $ {"n":1}"#, "JSON.DEL d $.n", ".", r#"{"n":1}"#, &[]);
    either_way("JSON.SET d $.n 1", "JSON.DEL d $.n", "n", "1", &[]);
    either_way(r#"JSON.SET d $ {"items":[7,8]}"#, "JSON.ARRPOP d $.items", "items", "[7,8]", &[]);
}

#[test]
fn appended_elements_all_stay_and_do_not_interleave() {
    let mut cells = meet("JSON.ARRAPPEND d items 1\nJSON.ARRAPPEND d items 2", "JSON.ARRAPPEND d items 3 4");
    expect(&mut cells, "$.items[2:]", "[1,2,3,4]", &[]);
    check(&mut cells[1], "JSON.ARRINSERT d items 4 0");
    check(&mut cells[0], "JSON.ARRAPPEND d items 5");
    merge_all(&mut cells);
    expect(&mut cells, "$.items[2:]", "[1,2,0,3,4,5]", &[]);
}

#[test]
fn an_appended_element_goes_to_the_end_of_the_new_array() {
    let append = "JSON.ARRAPPEND d $.items 0";
    either_way(r#"JSON.SET d $ {"items":[5,6,7]}"#, append, ".", r#"{"items":[5,6,7,0]}"#, &[]);
    either_way(r#"JSON.SET d $ {"x":1}"#, append, ".", r#"{"x":1}"#, &["$.items[-]=0"]);
}

#[test]
fn an_edit_follows_its_element() {
    either_way("JSON.ARRPOP d items 0", "JSON.SET d $.items[1].q 9", "items", r#"[{"q":9}]"#, &[]);
    either_way("JSON.ARRINSERT d items 0 0", "JSON.SET d $.items[0] 9", "items", r#"[0,9,{"q":2}]"#, &[]);
}

#[test]
fn an_edit_of_a_removed_element_never_lands_on_another() {
    let (pop, edit) = ("JSON.ARRPOP d items 0", "JSON.SET d $.items[0].q 9");
    either_way(pop, edit, "items", r#"[{"q":2}]"#, &["$.items[0].q=9"]);
    either_way(pop, "JSON.SET d $.items[0] 9", "items", r#"[{"q":2}]"#, &["$.items[0]=9"]);
    either_way(pop, "JSON.NUMINCRBY d $.items[0].q 4", "items", r#"[{"q":2}]"#, &["$.items[0].q=4"]);
    either_way(&format!("JSON.SET d $ {SHIPMENT}"), edit, ".", SHIPMENT, &["$.items[0].q=9"]);

    let mut cells = meet(r#"JSON.ARRAPPEND d items {"q":3}"#, "");
    check(&mut cells[0], "JSON.ARRPOP d items\nJSON.ARRAPPEND d items {}");
    check(&mut cells[1], "JSON.SET d $.items[2].q 9");
    merge_all(&mut cells);
    expect(&mut cells, "items[2]", "{}", &["$.items[-].q=9"]);
}

#[test]
fn two_pops_of_one_element_remove_only_it() {
    either_way("JSON.ARRPOP d items", "JSON.ARRPOP d items", "items", r#"[{"q":1}]"#, &[]);
}

#[test]
fn a_deleted_object_keeps_only_a_concurrent_write() {
    let mut cells = meet("JSON.DEL d $.to", "JSON.SET d $.to.dock 2");
    expect(&mut cells, "to", r#"{"dock":2}"#, &[]);
    check(&mut cells[0], "JSON.DEL d $.to.dock -> 1\nJSON.GET d to -> {}");
}

#[test]
fn a_removal_stays_though_another_cell_has_the_old_value() {
    either_way("JSON.DEL d $.to\nJSON.DEL d $.items", "", ".", r#"{"n":10}"#, &[]);
}

#[test]
fn a_document_under_a_string_is_a_conflict() {
    let mut cells = meet("SET d text", "JSON.SET d $.n 1");
    cells
        .iter_mut()
        .for_each(|cell| assert_eq!((cell.run("GET d"), cell.conflicts("d")), ("text".into(), vec!["$.n=1".into()])));
}

#[test]
fn a_write_outlives_a_concurrent_expiry() {
    let mut cells = meet("EXPIRE d 10", "JSON.SET d $.to.dock 2");
    cells.iter_mut().for_each(|cell| cell.clock_ms += 60_000);
    expect(&mut cells, ".", r#"{"to":{"dock":2}}"#, &[]);
}

#[test]
fn what_a_new_text_has_under_a_concurrent_edit_is_a_conflict() {
    let (text, edited) = (r#"JSON.SET d $ {"n":7,"m":1}"#, r#"{"n":5,"m":1}"#);
    either_way("JSON.SET d $.n 5", text, ".", edited, &["$.n=7"]);
    either_way("JSON.SET d $.n 7", text, "n", "7", &[]);
    either_way(r#"JSON.MERGE d $ {"x":{}}"#, "JSON.SET d $.x 1", "x", "1", &["$.x={}"]);
    let mut cells = meet("JSON.SET d $.n 5", text);
    check(&mut cells[0], "JSON.SET d $.n 6");
    merge_all(&mut cells);
    expect(&mut cells, "n", "6", &[]);
}

#[test]
fn a_merged_object_hides_what_a_losing_text_has_there() {
    let [mut loser, mut winner] = cells();
    check(&mut loser, "JSON.SET d $ {\"o\":{\"a\":1,\"b\":2}}\nJSON.DEL d $.o.a");
    winner.clock_ms += 1_000;
    check(&mut winner, r#"JSON.SET d $ {"n":1}"#);
    loser.hear(&winner);
    check(&mut loser, r#"JSON.MERGE d $.o {"c":3}"#);
    check(&mut winner, "DEL d");
    loser.hear(&winner);
    check(&mut loser, r#"JSON.GET d -> {"o":{"c":3}}"#);
}
