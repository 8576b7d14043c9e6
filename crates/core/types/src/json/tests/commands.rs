//! Replies on one cell, as RedisJSON documents them.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::check;
use crate::testing::{cells, show};

fn on_one_cell(script: &str) {
    let [mut cell] = cells();
    check(&mut cell, script);
}

#[test]
fn set_and_get_speak_both_dialects() {
    on_one_cell(
        r#"JSON.GET d -> nil
        JSON.SET d $.a 1 -> ERR new objects must be created at the root
        JSON.SET d $ 1 XX -> nil
        JSON.SET d $ {"b":1,"a":{"b":[1,2,3]}} NX -> OK
        JSON.SET d $ 1 NX -> nil
        TYPE d -> ReJSON-RL
        JSON.GET d $ -> [{"b":1,"a":{"b":[1,2,3]}}]
        JSON.GET d $..b -> [1,[1,2,3]]
        JSON.GET d a.b[-1] -> 3
        JSON.GET d $.none -> []
        JSON.GET d .none -> ERR Path '.none' does not exist
        JSON.GET d .b a.b -> {".b":1,"a.b":[1,2,3]}
        JSON.GET d .b $.a.b[0] -> {".b":[1],"$.a.b[0]":[1]}
        JSON.SET d $.z 1 -> OK
        JSON.SET d .c 2 -> OK
        JSON.SET d $.z 3 XX -> OK
        JSON.SET d $.z 4 NX -> nil
        JSON.SET d $.y 4 XX -> nil
        JSON.SET d $.p.q 1 -> nil
        JSON.SET d $.a.b[3] 1 -> ERR array index out of range
        JSON.SET d $..q 1 -> ERR wrong static path
        JSON.SET d $..b true -> OK
        JSON.GET d -> {"b":true,"a":{"b":true},"z":3,"c":2}
        JSON.DEL d $.b -> 1
        JSON.SET d $['b'] null
        JSON.OBJKEYS d -> [a, z, c, b]
        JSON.OBJLEN d $.* -> [1, nil, nil, nil]
        JSON.TYPE d $.* -> [object, integer, integer, null]
        JSON.TYPE d .none -> nil
        SET s x
        JSON.GET s -> WRONGTYPE Operation against a key holding the wrong kind of value
        JSON.SET s $ 1 -> WRONGTYPE Operation against a key holding the wrong kind of value
        JSON.MGET d s none $.z -> [[3], nil, nil]
        COPY d e -> 1
        JSON.GET e -> {"a":{"b":true},"z":3,"c":2,"b":null}
        JSON.DEL d -> 1
        JSON.FORGET d -> 0
        EXISTS d -> 0"#,
    );
}

#[test]
fn text_is_stored_in_one_spelling() {
    let [mut cell] = cells();
    let json = br#" { "a" : 1.50, "\u0062" : [ 1e2, -0, "\/\n\u00e9" ], "a" : { } } "#;
    assert_eq!(show(&cell.call(&[b"JSON.SET", b"d", b"$", json])), "OK");
    assert_eq!(cell.run("JSON.GET d"), r#"{"a":{},"b":[100.0,-0.0,"/\né"]}"#);
    assert_eq!(
        cell.run("JSON.GET d INDENT _ NEWLINE | SPACE ~ $.a $.b[0]"),
        r#"{|_"$.a":~[|__{}|_],|_"$.b[0]":~[|__100.0|_]|}"#
    );
    assert_eq!(cell.run("JSON.SET d $ {\"a\":}"), "ERR expected value at line 1 column 6");
    assert_eq!(show(&cell.call(&[b"JSON.SET", b"d", b"$", b"\"\xff\""])), "ERR the JSON is not valid UTF-8");
}

#[test]
fn paths_select_slices_unions_and_filters() {
    on_one_cell(
        r#"JSON.SET d $ {"max":2,"a-b":{"x.y":7},"l":[{"n":1,"s":"ab"},{"n":2.0,"s":"cd"},{"n":3},4]}
        JSON.GET d $.a-b["x.y"] -> [7]
        JSON.GET d $.l[1:].n -> [2.0,3]
        JSON.GET d $.l[::2].n -> [1,3]
        JSON.GET d $.l[3,-1,9,-9,3,3,3,3,2] -> [4,4,4,4,4,4,{"n":3}]
        JSON.GET d $['a','b','c','d','e','f','g','h','max'] -> [2]
        JSON.GET d $.l[-1,0].s -> ["ab"]
        JSON.GET d $.l.[0]['s','n'] -> ["ab",1]
        JSON.GET d $.l[?(@.n==2)].s -> ["cd"]
        JSON.GET d $.l[?(@.n<=$.max&&@.s!='ab')].n -> [2.0]
        JSON.GET d $.l[?(@.s>"b"||@>3)] -> [{"n":2.0,"s":"cd"},4]
        JSON.GET d $.l[?(@.n&&!(@.s))] -> [{"n":3}]
        JSON.GET d $..[?(@.s=~"(?i)^A\w")].n -> [1]
        JSON.GET d $.l[ -> ERR bad path: expected a quoted key, an index, a slice, '*' or '?' at byte 5
        JSON.DEL d $.l[?(@.n>1)] -> 2
        JSON.DEL d $..* -> 3
        EXISTS d -> 0"#,
    );
}

#[test]
fn a_path_that_is_not_valid_writes_nothing() {
    let [mut cell] = cells();
    check(&mut cell, r#"JSON.SET d $ {"a":[1,2]}"#);
    for path in ["", " ", "$.a + 1", "a b", "$.a;", "$.{a}", "$.@a", r"$.a\b", "$.a[01]", "$.a[-01:]", "$.", "$.."] {
        let reply = show(&cell.call(&[b"JSON.SET", b"d", path.as_bytes(), b"null"]));
        assert!(reply.starts_with("ERR bad path"), "{path:?}: {reply}");
    }
    assert_eq!(show(&cell.call(&[b"JSON.GET", b"d", b"$.a [ 0 ] "])), "[1]");
    check(&mut cell, r#"JSON.GET d -> {"a":[1,2]}"#);
}

#[test]
fn the_corners_are_those_of_redis_json() {
    on_one_cell(
        r#"JSON.SET d $ {"p":"^x","l":["xa","b"],"o":[{"x":1},{"z":1}],"n":[7,4.0,4,1.5e300,18446744073709551615]}
        JSON.ARRINDEX d .n 4 -> 2
        JSON.ARRINDEX d .n 4.0 -> 1
        JSON.GET d .n[3] -> 1.5e300
        JSON.NUMINCRBY d .n[4] 1 -> ERR numeric overflow
        JSON.GET d $.l[?(@=~$.p)] -> ["xa"]
        JSON.GET d $.o[?@.x==@.y] -> [{"z":1}]
        JSON.GET d $.o[?@.x!=@.y] -> [{"x":1}]
        JSON.GET d FORMAT STRING .p -> "^x"
        JSON.GET d FORMAT EXPAND .p -> ERR only FORMAT STRING is supported
        JSON.DEL d $['l','o','n'] -> 3
        JSON.DEL d .none -> 0
        JSON.DEL d .p -> 1
        EXISTS d -> 0
        JSON.SET d $ {}
        JSON.DEL d $.* -> 0
        EXISTS d -> 1"#,
    );
}

#[test]
fn arrays_keep_their_order() {
    on_one_cell(
        r#"JSON.ARRAPPEND d $ 1 -> ERR could not perform this operation on a key that doesn't exist
        JSON.ARRLEN d -> nil
        JSON.SET d $ {"a":[1,2],"b":0}
        JSON.ARRAPPEND d $.* 3 [4] -> [4, nil]
        JSON.ARRAPPEND d .b 1 -> WRONGTYPE wrong type of path value - expected array but found integer
        JSON.ARRINSERT d .a 0 0 -> 5
        JSON.ARRINSERT d .a -1 "x" "y" -> 7
        JSON.ARRINSERT d .a 8 0 -> ERR index out of bounds
        JSON.ARRAPPEND d $.a[-1] 5 -> [2]
        JSON.GET d a -> [0,1,2,3,"x","y",[4,5]]
        JSON.ARRINDEX d $.a "x" -> [4]
        JSON.ARRINDEX d .a "x" 1 4 -> -1
        JSON.ARRINDEX d .a [4,5] -1 -> 6
        JSON.ARRPOP d .a -> [4,5]
        JSON.ARRPOP d $.a 1 -> [1]
        JSON.ARRPOP d $.a 99 -> ["y"]
        JSON.ARRTRIM d $.a 1 -2 -> [2]
        JSON.GET d a -> [2,3]
        JSON.CLEAR d $.* -> 1
        JSON.ARRPOP d $.a -> [nil]
        JSON.ARRLEN d $.* -> [0, nil]"#,
    );
}

#[test]
fn scalars_change_in_place() {
    on_one_cell(
        r#"JSON.SET d $ {"i":1,"f":0.1,"s":"é","t":true,"big":9223372036854775807}
        JSON.NUMINCRBY d $['i','f','s'] 2 -> [3,2.1,null]
        JSON.NUMINCRBY d .i 0.5 -> 3.5
        JSON.NUMINCRBY d .i 0.5 -> 4.0
        JSON.NUMINCRBY d .f -1.9 -> 0.20000000000000018
        JSON.NUMMULTBY d .i 2 -> 8.0
        JSON.NUMMULTBY d .i 1e308 -> ERR result is not a number
        JSON.NUMINCRBY d $.* 1 -> ERR numeric overflow
        JSON.NUMINCRBY d .i "1" -> ERR bad input number
        JSON.STRAPPEND d $.s "\n" -> [3]
        JSON.STRLEN d .s -> 3
        JSON.TOGGLE d $.t -> [0]
        JSON.TOGGLE d .t -> true
        JSON.GET d -> {"i":8.0,"f":0.20000000000000018,"s":"é\n","t":true,"big":9223372036854775807}"#,
    );
}

#[test]
fn merge_follows_rfc_7396() {
    on_one_cell(
        r#"JSON.MERGE d $ {"a":{"b":1,"c":2},"l":[1]} -> OK
        JSON.MERGE d $ {"a":{"b":null,"d":{"e":null,"f":1}},"l":{"x":null},"none":null}
        JSON.GET d -> {"a":{"c":2,"d":{"f":1}},"l":{}}
        JSON.MERGE d $.a null
        JSON.MERGE d $.z [null]
        JSON.GET d -> {"l":{},"z":[null]}"#,
    );
}

#[test]
fn mset_writes_all_or_nothing() {
    on_one_cell(
        r#"JSON.MSET a $ {} a $.x 1 b $ 2 -> OK
        JSON.MSET b $ 3 a $.y.z 1 -> ERR Path '$.y.z' does not exist
        JSON.MGET a b . -> [{"x":1}, 2]"#,
    );
}

#[test]
fn nesting_and_broad_paths_are_bounded() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    on_one_cell(&format!(
        "JSON.SET d $ {} -> ERR recursion limit exceeded at line 1 column 128
        JSON.SET d $ {deepest} -> OK
        JSON.ARRAPPEND d $ {deepest} -> ERR a document may nest at most 127 levels deep
        JSON.GET d $..*..*..*..*..* -> ERR the path visits too many values
        JSON.GET d $[?{}@] -> ERR bad path: expected less nesting at byte 36
        JSON.GET d -> {deepest}",
        nested(100_000),
        "(".repeat(100_000),
        deepest = nested(127),
    ));
}

#[test]
fn a_small_request_cannot_build_a_huge_reply() {
    let firsts = vec!["0"; 300].join(",");
    on_one_cell(&format!(
        "JSON.SET d $ [\"{}\"]
        JSON.GET d $[{firsts}] -> ERR the reply would be too large
        JSON.MGET {}$ -> ERR the reply is larger than the limit of 268435456 bytes",
        "x".repeat(1 << 20),
        "d ".repeat(300),
    ));
}

#[test]
fn a_small_request_cannot_ask_for_endless_work() {
    let (firsts, patterns) = (vec!["0"; 20_000].join(","), vec!["@=~'x{50000}y'"; 100].join("||"));
    on_one_cell(&format!(
        "JSON.SET d $ [[\"{}\",1]]
        JSON.TYPE d $[{firsts}][1] -> ERR the path visits too many values
        JSON.GET d $[0][?{patterns}] -> ERR the path visits too many values
        JSON.MGET d missing $[{firsts}][1] -> ERR the path visits too many values
        JSON.GET d $[0][?@=~'^x+y'] -> []",
        "x".repeat(100_000),
    ));
}

#[test]
fn an_edit_is_a_small_part_beside_the_untouched_text() {
    let [mut cell] = cells();
    check(&mut cell, &format!(r#"JSON.SET d $ {{"notes":"{}","status":"new"}}"#, "x".repeat(5_000)));
    let before = cell.units("d").remove(0);
    check(&mut cell, r#"JSON.SET d $.status "sent""#);
    let after = cell.units("d").remove(0);
    assert_eq!((after.parts.len(), &after.parts[0]), (2, &before.parts[0]));
    assert_eq!(after.content_bytes() - before.content_bytes(), 29);
}

#[test]
fn members_that_come_and_go_leave_nothing() {
    let [mut cell] = cells();
    check(&mut cell, r#"JSON.SET d $ {"l":[]}"#);
    for index in 0..20 {
        check(
            &mut cell,
            &format!("JSON.SET d $.k{index} 1\nJSON.DEL d $.k{index}\nJSON.ARRAPPEND d l 1\nJSON.ARRPOP d l"),
        );
    }
    assert_eq!(cell.units("d")[0].parts.len(), 1);
}

#[test]
fn a_much_edited_array_keeps_its_length_and_order_through_edits_and_merges() {
    let [mut here, mut there] = cells();
    here.run(r#"JSON.SET d $ {"log":[0,1,2]}"#);
    let (mut model, mut random) = (vec![0, 1, 2], StdRng::seed_from_u64(1));
    for number in 3..3_000 {
        let index = random.random_range(0..=model.len());
        match random.random_range(0..100) {
            0..40 => {
                model.push(number);
                assert_eq!(here.run(&format!("JSON.ARRAPPEND d .log {number}")), model.len().to_string());
            }
            40..55 => {
                model.insert(index, number);
                assert_eq!(here.run(&format!("JSON.ARRINSERT d .log {index} {number}")), model.len().to_string());
            }
            55..85 if index < model.len() => {
                assert_eq!(here.run(&format!("JSON.ARRPOP d .log {index}")), model.remove(index).to_string());
            }
            85..99 => {
                there.hear(&here);
                there.run(&format!("JSON.ARRAPPEND d .log {number}"));
                here.hear(&there);
                model.push(number);
            }
            99 => {
                here.run("JSON.SET d $.log [0,1,2]");
                model = vec![0, 1, 2];
            }
            _ => {}
        }
        assert_eq!(here.run("JSON.GET d $.log[-1]"), format!("{:?}", &model[model.len().saturating_sub(1)..]));
        assert_eq!(here.run("JSON.ARRLEN d .log"), model.len().to_string());
    }
    assert_eq!(here.run("JSON.GET d .log"), format!("{model:?}").replace(' ', ""));
}

#[test]
fn a_repeated_key_is_dropped_whatever_the_other_members_are_called() {
    let input = r#"{"a":1,"x":{"$serde_json::private::RawValue":"[1]","b":[{"c":1,"c":2}],"b":3},"a":{"d":4,"d":5}}"#;
    let text = crate::json::canonical::Canonical::parse(input.as_bytes()).unwrap().text;
    assert_eq!(str::from_utf8(&text).unwrap(), r#"{"a":{"d":5},"x":{"$serde_json::private::RawValue":"[1]","b":3}}"#);
}

#[test]
fn a_document_that_is_read_often_shows_each_change_at_once() {
    let [mut here, mut there] = crate::testing::cells();
    let read = |cell: &mut crate::testing::Cell, expected: &str| {
        (0..3).for_each(|_| assert_eq!(cell.run("JSON.GET k"), expected));
        assert_eq!(cell.run("JSON.GET k $"), format!("[{expected}]"));
    };
    here.run(r#"JSON.SET k $ {"a":1,"b":[]}"#);
    read(&mut here, r#"{"a":1,"b":[]}"#);
    here.run("JSON.NUMINCRBY k $.a 1");
    read(&mut here, r#"{"a":2,"b":[]}"#);
    there.hear(&here);
    there.run("JSON.ARRAPPEND k $.b 7");
    here.hear(&there);
    read(&mut here, r#"{"a":2,"b":[7]}"#);
    here.run("DEL k");
    assert_eq!(here.run("EXISTS k"), "0");
    here.run("JSON.SET k $ 5");
    read(&mut here, "5");
}
