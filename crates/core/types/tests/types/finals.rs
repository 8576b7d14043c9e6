//! `MESH FINAL`: its table in `docs/merging.md`, row by row, and how its records go.

use cellmesh_crdt::{Actor, Key, KeyDelta, Part, Position, Unit};
use cellmesh_types::collect::{CONFLICT_KEPT_MS, due_at_ms};
use cellmesh_types::testing::{Cell, merge_all};
use cellmesh_types::{conflicts, events, forget_unsealed, kind_of, may_concern_seals, shown_change};
use itertools::Itertools;

use crate::folding::run_round;
use crate::revival::{backup_of, pages, revive};
use crate::script::play;

/// For each kind of place: a write to it, its removal, a read that counts it, how the write is listed, and a write beside it.
const PLACES: [[&str; 5]; 7] = [
    ["HSET k m 7", "HDEL k m", "HLEN k", "m=7", "HSET k n 1"],
    ["HINCRBY k m 7", "HDEL k m", "HLEN k", "m=7", "HSET k n 1"],
    ["SADD k m", "SREM k m", "SCARD k", "m=m", "SADD k n"],
    ["ZADD k 7 m", "ZREM k m", "ZCOUNT k -inf inf", "m=7", "ZADD k 1 n"],
    ["ZINCRBY k 7 m", "ZREM k m", "ZCARD k", "m=7", "ZADD k 1 n"],
    ["EDGE.ADD k m n 7", "EDGE.DEL k m n", "EDGE.COUNT k", "m -> n=7", "EDGE.ADD k n m 1"],
    ["INCRBY k 7", "DEL k", "EXISTS k", "=7", ""],
];

/// Plays a script for each of those, or only for the members.
fn for_each_place(has_key: bool, script: &str) -> Vec<[Cell; 3]> {
    let spell = |words: &[&str; 5]| {
        let names = ["WRITE", "REMOVE", "COUNT", "LISTED", "BESIDE"];
        play(
            &names
                .iter()
                .zip(words)
                .fold(script.replace("FINAL", "MESH FINAL"), |it, (name, word)| it.replace(name, word)),
        )
    };
    PLACES[..PLACES.len() - usize::from(!has_key)].iter().map(spell).collect()
}

#[test]
fn it_removes_and_replies_as_its_command_does() {
    for_each_place(true, "a: WRITE; a: FINAL REMOVE = 1; a: FINAL REMOVE = 0; all: COUNT = 0; all: CONFLICTS k = []");
    play("a: SET k 1; a: SET l 1; a: mesh final del k l k m = 2; a: SADD k m n o; a: MESH FINAL SREM k m n m p = 2");
    let wrong_type = "WRONGTYPE Operation against a key holding the wrong kind of value";
    play(&format!("a: SET k 1; a: MESH FINAL HDEL k f = {wrong_type}; a: DEL k; b: HSET k f 1; all: HGET k f = 1"));
    play("a: MESH FINAL HDEL k = ERR wrong number of arguments for 'hdel' command");
}

#[test]
fn it_beats_earlier_and_later_writes_even_where_its_cell_had_nothing() {
    let ending = "all: COUNT = 0; all: EXISTS k = 0; all: TYPE k = none; all: CONFLICTS k = [LISTED]";
    for start in ["merge", "c: WRITE; merge"] {
        for_each_place(true, &format!("{start}; b: WRITE; a: FINAL REMOVE; {ending}"));
        for_each_place(true, &format!("{start}; a: FINAL REMOVE; b: WRITE; {ending}"));
    }
}

#[test]
fn each_cells_last_value_and_its_sum_are_listed() {
    play("a: MESH FINAL DEL k; b: SET k 1; b: SET k 2; c: SET k 2; all: CONFLICTS k = [=2, =2]");
    play(
        "b: INCRBY k 50; merge; a: MESH FINAL DEL k; b: INCR k; b: INCRBY k 2; c: INCRBY k 4; all: CONFLICTS k = [=3, =4]",
    );
    play("a: MESH FINAL HDEL k f; b: HSET k f 5; b: HINCRBY k f 1; b: HINCRBY k f 1; all: CONFLICTS k = [f=5, f=2]");
    let [mut a, ..] = play("a: MESH FINAL SREM k m; b: SADD k m; merge");
    assert_eq!(a.with_key("k", conflicts)[0].actor, Actor(2));
}

#[test]
fn a_removal_clears_the_losers_that_its_cell_has_and_ends_nothing() {
    for removal in ["REMOVE", "FINAL REMOVE", "DEL k", "UNLINK k", "FINAL DEL k"] {
        let start = format!("a: FINAL REMOVE; b: WRITE; a hears b; a: {removal} = 0; a: CONFLICTS k = []");
        for_each_place(true, &format!("{start}; c: WRITE; all: COUNT = 0; all: CONFLICTS k = [LISTED]"));
    }
    play("a: MESH FINAL DEL k; b: HSET k f 1 g 2; merge; a: HDEL k f = 0; all: CONFLICTS k = [g=2]");
    play("a: MESH FINAL DEL k; b: JSON.SET k $ 1; merge; a: JSON.DEL k = 0; all: CONFLICTS k = []");
    for_each_place(false, "a: FINAL REMOVE; b: WRITE; b: BESIDE; merge; a: SET k x; all: CONFLICTS k = []");
    play("a: MESH FINAL SREM k m; b: SADD k m n; merge; a: SREM k n = 1; all: CONFLICTS k = [m=m]");
}

#[test]
fn a_key_is_absent_whatever_was_written_in_it() {
    for (start, write, listed) in [
        ("HSET k f 1", "HSET k g 2", "g=2"),
        ("SADD k m", "SADD k n", "n=n"),
        ("ZADD k 1 m", "ZINCRBY k 2 m", "m=2"),
        ("EDGE.ADD k p q 1", "EDGE.ADD k q r 2", "q -> r=2"),
        (r#"JSON.SET k $ {"a":1}"#, "JSON.SET k $.a 2", "$.a=2"),
        (r#"JSON.SET k $ {"a":[1]}"#, "JSON.ARRAPPEND k $.a 2", "$.a[-]=2"),
        ("XADD k 1 n 1", "XADD k 2 n 2", r#"2-0=["n","2"]"#),
        ("RPUSH k x", "RPUSH k y", "=y"),
        ("SADD k m", "SET k text", "=text"),
    ] {
        let ending = format!("all: EXISTS k = 0; all: TTL k = -2; all: CONFLICTS k = [{listed}]");
        play(&format!("a: {start}; merge; b: {write}; a: MESH FINAL DEL k = 1; {ending}"));
    }
}

#[test]
fn a_write_to_another_member_stays_and_ranks_and_paths_go_by_the_result() {
    for_each_place(false, "a: FINAL REMOVE; b: BESIDE; b: WRITE; b: COUNT = 2; all: COUNT = 1");
    play(
        "b: ZADD k 1 m 2 n; b: ZRANK k n = 1; a: MESH FINAL ZREM k m; all: ZRANK k n = 0; all: ZRANK k m = nil;
         all: ZSCAN k 0 = [0, [n, 2]]; all: ZRANDMEMBER k 5 = [n]; all: ZUNION 1 k = [n]; a: ZPOPMIN k = [n, 2]",
    );
    play(
        "b: EDGE.ADD k p r 1; b: EDGE.ADD k p q 1; b: EDGE.ADD k q r 1; b: EDGE.IN k r = [[p, 1], [q, 1]];
         a: MESH FINAL EDGE.DEL k p r; all: EDGE.PATH 1 k p r = [2, [p, q, r]]; all: EDGE.IN k r = [[q, 1]];
         all: EDGE.OUT k p = [[q, 1]]; all: EDGE.GET k p r = nil; all: EDGE.SCAN k 0 = [0, [p, q, 1, nil, q, r, 1, nil]]",
    );
    play(
        "b: SADD k m n; b: SADD l m n; a: MESH FINAL SREM k m; all: SINTER l k = [n]; all: SDIFF l k = [m];
         all: SMISMEMBER k m n = [0, 1]; all: ZINTER 2 l k = [n]; all: SRANDMEMBER k 5 = [n]; a: SMOVE k l m = 0",
    );
}

#[test]
fn beside_another_removal_the_place_is_absent() {
    for_each_place(true, "c: WRITE; merge; a: FINAL REMOVE; b: FINAL REMOVE; c: REMOVE; all: COUNT = 0");
    // The write ends only the one that its cell has.
    for_each_place(true, "a: FINAL REMOVE; b: FINAL REMOVE; a: WRITE; all: COUNT = 0; all: CONFLICTS k = [LISTED]");
}

#[test]
fn a_value_ends_it_and_starts_from_nothing() {
    for_each_place(true, "a: FINAL REMOVE; b: WRITE; merge; c: WRITE; all: COUNT = 1; all: CONFLICTS k = []");
    let lost = "a: MESH FINAL DEL k; b: SET k 50 EX 100; b: INCR k; merge";
    for (write, read) in [
        ("INCR k = 1", "GET k = 1"),
        ("SET k 2 NX KEEPTTL = OK", "GET k = 2"),
        ("APPEND k x = 1", "GET k = x"),
        ("HSETNX k f 1 = 1", "HGETALL k = [f, 1]"),
        ("RPUSH k x = 1", "LLEN k = 1"),
        ("XGROUP CREATE k g $ MKSTREAM", "TYPE k = stream"),
        ("JSON.SET k $ 1 NX = OK", "JSON.GET k = 1"),
        ("STOCK.ADD k 1 = 1", "TYPE k = stock"),
    ] {
        play(&format!(
            "{lost}; b: {write}; all: {read}; all: TTL k = -1; all: CONFLICTS k = []; wait 200; all: {read}"
        ));
    }
    play("a: MESH FINAL HDEL k f; b: HINCRBY k f 5; b: EXPIRE k 9; merge; b: HINCRBY k f 1 = 1; all: TTL k = -1");
    play("a: MESH FINAL ZREM k m; b: ZADD k inf m; merge; b: ZINCRBY k 1 m = 1; all: ZSCORE k m = 1");
    play("a: MESH FINAL ZREM k m; b: ZADD k 5 m; merge; b: ZADD k NX 1 m = 1; all: ZSCORE k m = 1");
    play("a: MESH FINAL DEL k; b: XADD k 9 n 1; merge; b: XADD k 1 n 2 = 1-0; all: XLEN k = 1");
}

#[test]
fn nothing_else_ends_it() {
    for idle in [
        "EXPIRE k 9 = 0",
        "PERSIST k = 0",
        "SET k 1 XX = nil",
        "SET k 1 EXAT 1 = OK",
        "MSETEX 1 k 1 PXAT 1 = 1",
        "GETEX k EX 9 = nil",
        "RPUSHX k x = 0",
        "ZADD k XX 1 m = 0",
        "INCRBY k x = ERR value is not an integer or out of range",
        "SUNIONSTORE k none = 0",
        "XADD k NOMKSTREAM * n 1 = nil",
        "JSON.SET k $ 1 XX = nil",
    ] {
        play(&format!("a: MESH FINAL DEL k; a: {idle}; b: SET k 5; all: GET k = nil; all: CONFLICTS k = [=5]"));
    }
    play(
        "a: ZADD k 1 n; a: MESH FINAL ZREM k m; a: ZADD k XX 1 m = 0; a: EXPIRE k 9; a: PERSIST k; b: ZADD k 1 m; all: ZCARD k = 1",
    );
}

#[test]
fn an_ended_one_counts_as_a_plain_removal() {
    play("c: INCRBY k 50; merge; a: MESH FINAL DEL k; a: INCR k; b: INCRBY k 10; all: GET k = 11");
    play("a: MESH FINAL DEL k; b: INCRBY k 10; c hears a; c hears b; c: GET k = nil; a: INCR k; all: GET k = 11");
    play("a: MESH FINAL HDEL k f; a: HINCRBY k f 1; b: HINCRBY k f 10; all: HGET k f = 11");
    play("a: MESH FINAL DEL k; a: SADD k m; b: SADD k n; all: SMEMBERS k = [m, n]");
}

#[test]
fn a_members_holds_through_whatever_removes_or_replaces_its_key() {
    for removal in [
        "DEL k",
        "SET k x; a: DEL k",
        "EXPIRE k 0",
        "EXPIRE k 5; wait 9; a: DEL k",
        "RENAME k l",
        "SADD l x; a: RENAME l k; a: DEL k",
        "SUNIONSTORE k none",
        "FINAL DEL k; a: SET k x; a: DEL k",
    ] {
        let start = format!("a: BESIDE; a: FINAL REMOVE; a: {removal}");
        for_each_place(false, &format!("{start}; b: WRITE; all: COUNT = 0; all: CONFLICTS k = [LISTED]"));
        // Nor does that make it anew.
        let start = format!("a: BESIDE; a: FINAL REMOVE; b hears a; a: {removal}");
        for_each_place(false, &format!("{start}; b: WRITE; all: CONFLICTS k = []"));
    }
}

#[test]
fn it_belongs_to_its_keys_name_and_type() {
    for copy in ["RENAME k l", "COPY k l"] {
        play(&format!("a: SADD k n; a: MESH FINAL SREM k m; a: {copy}; b: SADD l m; all: SMEMBERS l = [m, n]"));
    }
    play("a: MESH FINAL SREM k m; b: SADD k m n; merge; a: COPY k l; all: SMEMBERS l = [n]; all: CONFLICTS l = []");
    play("a: MESH FINAL HDEL k m; b: SADD k m; all: SMEMBERS k = [m]; all: CONFLICTS k = []");
    play("a: MESH FINAL HDEL k m; b: HSET k m 1; merge; a: SADD k n = 1; all: TYPE k = set; all: CONFLICTS k = [m=1]");
    play("a: MESH FINAL SREM k m; a: GET k = nil; a: RPUSH k x = 1; a: LPOP k = x; a: INCR k = 1");
}

#[test]
fn one_of_another_type_does_not_make_a_lists_last_pop_clear_its_conflicts() {
    play(
        "a: MESH FINAL SREM k m; a: RPUSH k x y; merge; a: LPOP k; b: LSET k 0 z; merge; a: LPOP k = y; \
         all: EXISTS k = 0; all: CONFLICTS k = [=z]",
    );
}

#[test]
fn what_lost_ends_at_its_own_deadline() {
    for_each_place(
        true,
        "b: WRITE; b: EXPIRE k 9; a: FINAL REMOVE; all: CONFLICTS k = [LISTED]; wait 10; all: CONFLICTS k = []",
    );
    play("b: SADD k m; b: EXPIRE k 9; a: MESH FINAL SREM k m; a: SADD k n; all: TTL k = -1");
}

#[test]
fn stock_never_loses_to_it() {
    play("a: MESH FINAL DEL k; b: STOCK.ADD k 5; all: TYPE k = stock; b: STOCK.TAKE k 2 = 3; all: CONFLICTS k = []");
    play(
        "a: MESH FINAL DEL k; b: STOCK.ADD k 5; c: SET k x; all: CONFLICTS k = [=x]; b: STOCK.ADD k 1 = 6; all: CONFLICTS k = []",
    );
    let refusal = "WRONGTYPE MESH FINAL does not remove a stock key";
    play(&format!("a: SET l 1; a: STOCK.ADD k 5; a: MESH FINAL DEL l k = {refusal}; a: EXISTS k l = 2"));
    let mut cells = play("a: MESH FINAL DEL k; b: STOCK.ADD k 5; merge");
    collect(&mut cells);
    assert_eq!(cells[1].run("STOCK.GET k"), "[5, 5]");
}

#[test]
fn a_document_that_ends_it_replaces_the_increments_that_another_cell_undeletes() {
    for write in ["JSON.SET k $ {\"m\":22}", "JSON.SET k $ {\"m\":22} NX", "JSON.MERGE k $ {\"m\":22}"] {
        let [plain, sealed] = ["DEL k", "MESH FINAL DEL k"].map(|removal| {
            let mut cells = play("a: JSON.SET k $ {\"m\":3}; a: JSON.NUMINCRBY k $.m 11");
            let page = pages(&mut backup_of(&cells[0])).remove(0);
            cells[0].run(removal);
            merge_all(&mut cells);
            cells[1].clock_ms += 1000;
            cells[1].run(write);
            revive(&mut cells[0], &page);
            merge_all(&mut cells);
            cells[2].run("JSON.GET k")
        });
        assert_eq!(sealed, plain, "{write}");
    }
}

#[test]
fn a_page_from_a_backup_ends_that_of_a_key_and_not_that_of_a_member() {
    for [write, removal, count, ..] in PLACES {
        let mut cells = play(&format!("a: {write}"));
        let page = pages(&mut backup_of(&cells[0])).remove(0);
        cells[0].run(&format!("MESH FINAL {removal}"));
        cells[1].clock_ms += 1000;
        cells[1].run(&write.replace('7', "8"));
        merge_all(&mut cells);
        let (is_of_key, listed) = (removal == "DEL k", cells[1].conflicts("k").join(""));
        let due = if is_of_key { ["1", ""] } else { ["0", &listed] };
        assert_eq!(revive(&mut cells[0], &page), due[0]);
        merge_all(&mut cells);
        assert_eq!([cells[1].run(count), cells[1].conflicts("k").join("")], due, "{write}");
    }
}

/// A round, and the walk that follows it.
pub fn collect(cells: &mut [Cell; 3]) {
    run_round(cells);
    cells[0].with_key("k", forget_unsealed);
    merge_all(cells);
}

#[test]
fn a_round_removes_its_record() {
    for mut cells in for_each_place(true, "b: WRITE; merge; a: FINAL REMOVE; c: FINAL REMOVE") {
        collect(&mut cells);
        assert_eq!(cells.each_ref().map(|cell| cell.units("k")), [[], [], []]);
    }
}

#[test]
fn what_lost_stays_lost_and_listed_for_thirty_days_from_that_round() {
    for mut cells in for_each_place(true, "b: WRITE; merge; a: FINAL REMOVE; b: WRITE; c: WRITE; wait 5000000; merge") {
        let listed = cells[1].with_key("k", conflicts);
        assert_eq!(listed.len(), 2);
        for passed_ms in [0, CONFLICT_KEPT_MS - 1000] {
            cells.iter_mut().for_each(|cell| cell.clock_ms += passed_ms);
            collect(&mut cells);
            assert_eq!((cells[1].run("EXISTS k"), cells[1].with_key("k", conflicts)), ("0".into(), listed.clone()));
        }
        // No round is asked for meanwhile.
        assert!(due_at_ms(&cells[0].units("k")[0], None, &[], &|_| false) > Some(cells[0].clock_ms));
        cells.iter_mut().for_each(|cell| cell.clock_ms += 1000);
        (0..2).for_each(|_| collect(&mut cells));
        assert_eq!(cells[1].units("k"), []);
    }
}

#[test]
fn the_record_goes_with_the_next_round_once_the_losers_are_cleared() {
    for mut cells in for_each_place(true, "a: FINAL REMOVE; b: WRITE") {
        collect(&mut cells);
        cells[2].run("DEL k");
        merge_all(&mut cells);
        assert_eq!(due_at_ms(&cells[0].units("k")[0], None, &[], &|_| false), Some(0));
        collect(&mut cells);
        assert_eq!(cells[1].units("k"), []);
    }
}

/// The events at the first cell for a command there, or for what it hears of the second.
fn announced(cells: &mut [Cell; 3], command: Option<&str>) -> Vec<&'static str> {
    let [cell, other, _] = cells;
    let (before, old) = (cell.known.clone(), cell.units("k"));
    match command {
        Some(command) => _ = cell.run(command),
        None => cell.hear(other),
    }
    let new = cell.units("k");
    let changed = |name: &cellmesh_crdt::Blob| {
        let [old, new] =
            [&old, &new].map(|units| units.iter().find(|it| it.name == *name).cloned().unwrap_or_default());
        let names = old.parts.iter().chain(&new.parts).map(|part| &part.name).sorted().dedup();
        let parts = names.filter(|name| old.versions(name) != new.versions(name));
        let parts = parts.map(|name| Part { name: name.clone(), versions: new.versions(name).into() }).collect();
        Some(Unit { name: name.clone(), parts }).filter(|unit| !unit.parts.is_empty())
    };
    let units = old.iter().chain(&new).map(|unit| &unit.name).sorted().dedup().filter_map(changed).collect();
    let delta = KeyDelta { position: Position::of(b"k"), key: b"k".into(), whole: false, units };
    cell.with_key("k", |key: &mut dyn Key| {
        let shown = (command.is_none() || may_concern_seals(&delta)).then(|| shown_change(&delta, &before, key));
        events(shown.flatten().as_ref().unwrap_or(&delta), || kind_of(key))
    })
}

#[test]
fn events_go_by_the_result() {
    for (start, command, due) in [
        ("a: SET k 1", Some("MESH FINAL DEL k"), &["del"][..]),
        ("a: HSET k f 1 g 1", Some("MESH FINAL HDEL k f"), &["hdel"]),
        ("a: HINCRBY k f 1", Some("MESH FINAL HDEL k f"), &["hdel", "del"]),
        ("merge", Some("MESH FINAL DEL k"), &[]),
        ("a: SADD k n", Some("MESH FINAL SREM k m"), &[]),
        ("a: SET k 1; b: MESH FINAL DEL k", None, &["del"]),
        ("a: SADD k m n; b: MESH FINAL SREM k m", None, &["srem"]),
        ("a: MESH FINAL DEL k; b: SET k 1", None, &[]),
        ("a: MESH FINAL ZREM k m; b: ZADD k 1 m", None, &[]),
        ("a: MESH FINAL ZREM k m; b: ZADD k 1 m 1 n", None, &["zadd"]),
        ("a: MESH FINAL DEL k; b: SET k 1; merge", Some("DEL k"), &[]),
        ("a: MESH FINAL DEL k; b: INCR k; merge", Some("MESH FINAL DEL k"), &[]),
        ("a: MESH FINAL SREM k m; b: SADD k m; merge; b: MESH FINAL SREM k m", None, &[]),
        ("a: SET k 1; merge; b: MESH FINAL DEL k; b: MESH FINAL DEL k", None, &["del"]),
        ("b: MESH FINAL DEL k; merge; a: SET k 1; b: MESH FINAL DEL k", None, &["del"]),
        ("b: MESH FINAL DEL k; a: HSET k f 1; a hears b; b: SET k 1; b: DEL k", None, &["hset"]),
        ("a: MESH FINAL DEL k; b: SET k 1; merge", Some("SET k 2"), &["set"]),
        ("a: MESH FINAL HDEL k f", Some("HINCRBY k f 1"), &["hincrby"]),
    ] {
        assert_eq!(announced(&mut play(start), command), due, "{start}; {command:?}");
    }
}
