//! Graphs, cursors and random members: what a comparison with Valkey cannot check.

use std::collections::BTreeSet;

use cellmesh_types::testing::{cells, show};
use cellmesh_types::{Command, KeyCopy};
use itertools::Itertools;

use crate::script::play;

#[test]
fn edges_are_listed_from_both_ends_in_byte_order() {
    play(
        r#"a: EDGE.ADD g a bc 2.5 {"km":4} = 1; a: EDGE.ADD g ab c 1 = 1; a: EDGE.ADD g a c 3 = 1; a: EDGE.COUNT g = 3;
        a: EDGE.GET g a bc = [2.5, {"km":4}]; a: EDGE.GET g bc a = nil; a: EDGE.OUT g a = [[bc, 2.5], [c, 3]];
        a: EDGE.IN g c = [[a, 3], [ab, 1]]; a: EDGE.ADD g a c 4 = 0; a: EDGE.DEL g ab c = 1; a: EDGE.DEL g ab c = 0;
        a: EDGE.IN g c = [[a, 4]]; a: EDGE.SCAN g 0 MATCH a = [0, [a, bc, 2.5, {"km":4}, a, c, 4, nil]];
        a: TYPE g = graph; a: RENAME g h; a: EDGE.GET h a bc = [2.5, {"km":4}]"#,
    );
}

#[test]
fn a_bad_edge_is_refused() {
    play(
        "a: EDGE.ADD g a b -1 = ERR an edge's weight must not be negative; \
         a: EDGE.ADD g a b x = ERR value is not a valid float; \
         a: EDGE.ADD g a b 1 { = ERR an edge's JSON is not valid: EOF while parsing an object at line 1 column 1; \
         a: EDGE.ADD g a b 1 1 1 = ERR syntax error; a: EXISTS g = 0",
    );
}

#[test]
fn the_lightest_path_runs_over_all_the_graphs() {
    play(
        "a: EDGE.ADD road a d 10; a: EDGE.ADD road a b 1; a: EDGE.ADD road c d 2; a: EDGE.ADD road b a 0; \
         a: EDGE.ADD sea b c 3.5; a: EDGE.PATH 1 road a d = [10, [a, d]]; \
         a: EDGE.PATH 3 road none sea a d = [6.5, [a, b, c, d]]; a: EDGE.PATH 2 road sea d a = nil; \
         a: EDGE.PATH 1 road a a = [0, [a]]; a: EDGE.PATH 2 road a d = ERR syntax error",
    );
}

#[test]
fn a_scan_returns_each_lasting_member_once_while_others_come_and_go_at_two_cells() {
    let mut cells = cells::<2>();
    let lasting = (0..500).map(|number| format!("lasting{number}")).sorted().collect_vec();
    cells[0].run(&format!("SADD k {}", lasting.join(" ")));
    let (mut cursor, mut found, mut pages) = ("0".to_owned(), Vec::new(), 0);
    while pages == 0 || cursor != "0" {
        cells[0].run(&format!("SADD k passing{pages}"));
        cells[0].run(&format!("SREM k passing{}", pages - 5));
        cellmesh_types::testing::merge_all(&mut cells);
        cells.swap(0, 1);
        let reply = cells[0].call(&[b"SSCAN", b"k", cursor.as_bytes(), b"MATCH", b"last*", b"COUNT", b"7"]);
        let [next, page] = reply.as_list().unwrap() else { panic!("{reply:?}") };
        found.extend(page.as_list().unwrap().iter().map(show));
        (cursor, pages) = (show(next), pages + 1);
    }
    assert_eq!(found.into_iter().sorted().collect_vec(), lasting);
    assert!(pages > 70, "{pages}");
}

#[test]
fn random_members_reach_every_member_and_pops_never_repeat() {
    let [mut cell] = cells();
    cell.run("SADD k a b c d e");
    let drawn: BTreeSet<_> = (0..200).map(|_| cell.run("SRANDMEMBER k")).collect();
    assert_eq!(drawn.iter().join(""), "abcde");
    assert_eq!(cell.call(&[b"SRANDMEMBER", b"k", b"-9"]).as_list().unwrap().len(), 9);
    assert_eq!((0..5).map(|_| cell.run("SPOP k")).sorted().join(""), "abcde");
    assert_eq!(cell.run("SPOP k"), "nil");
}

#[test]
fn a_read_runs_on_copies_from_different_cells() {
    let [mut a, mut b, _] = play("a: SADD s m n; b: SADD t n o; b: SADD u n; b: EXPIRE u 1; wait 2");
    let copies = vec![a.with_key("s", KeyCopy::of), b.with_key("t", KeyCopy::of), b.with_key("u", KeyCopy::of)];
    let run = |line: &str, copies| {
        let args = line.split(' ').map(str::as_bytes).collect_vec();
        show(&Command::find(args[0]).unwrap().run_on_copies(&args, copies))
    };
    assert_eq!(run("SINTER s t", copies[..2].to_vec()), "[n]");
    assert_eq!(run("SINTER s t u", copies), "[]");
}

#[test]
fn commands_are_grouped_by_type() {
    let groups = ["set", "incr", "hincrby", "spop", "zscan", "ttl", "del", "json.get", "edge.scan"]
        .map(|name| Command::find(name.as_bytes()).unwrap().group());
    assert_eq!(groups, ["string", "string", "hash", "set", "sortedset", "keyspace", "keyspace", "json", "graph"]);
}

#[test]
fn a_small_collection_combines_with_a_large_one() {
    let large = (0..500).map(|number| format!("{number:03}")).join(" ");
    play(&format!(
        "a: SADD large {large}; a: SADD small 000 00x 250 499 500; a: SINTER large small = [000, 250, 499]; \
         a: SDIFF small large = [00x, 500]; a: ZADD ranked 2 000 5 499 1 x; \
         a: ZINTER 2 large ranked WITHSCORES = [000, 3, 499, 6]"
    ));
}

#[test]
fn a_bound_may_lie_beyond_the_floats() {
    crate::script::play(
        "a: ZADD k 0 m; a: ZCOUNT k -1e400 1e400 = 1; a: ZCOUNT k 1e-400 1 = 1; a: ZCOUNT k (1e-400 1 = 0",
    );
}

#[test]
fn a_score_reads_back_as_the_same_number() {
    let [mut cell, ..] = crate::script::play("a: ZADD k 21.75183 m -0 n");
    assert_eq!(["m", "n"].map(|member| cell.run(&format!("ZSCORE k {member}")).parse()), [Ok(21.75183), Ok(0.0)]);
}

/// A known bug: see `journal/bugs/data-15-small-differences.md`.
#[test]
#[should_panic(expected = "spelled otherwise")]
fn a_score_is_spelled_as_in_valkey() {
    let [mut cell, ..] = crate::script::play("a: ZADD k 21.75183 m -0 n");
    assert_eq!(cell.run("ZMSCORE k m n"), "[21.751830000000002, 0]", "spelled otherwise");
}
