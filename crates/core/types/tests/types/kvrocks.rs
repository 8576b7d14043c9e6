//! Random document commands on one cell get the replies, and leave the documents, that they do in Kvrocks.
//!
//! With `kvrocks` on the path, run `cargo test -p cellmesh-types kvrocks -- --ignored`. Kvrocks departs from RedisJSON in
//! the order of members, in taking `2.0` for an integer, and where a write's path or index matches nothing. So those are not
//! compared.

use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::testing::{Cell, cells, show};
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::Value;

use crate::reference::{Reference, as_read, expand};

const TEMPLATES: &[&str] = &[
    "json.get|json.type|json.arrlen|json.objkeys|json.objlen|json.strlen d $path|$..a",
    "json.set d $path $value",
    "json.merge d $path $object",
    "json.del|json.clear|json.toggle d $path",
    "json.numincrby|json.nummultby d $path|$..a 2|-1|0.5",
    "json.arrappend d $path $value $value",
    "json.arrinsert d $path 0 $value",
    "json.arrpop d $path $index",
    "json.arrtrim d $path $index $index",
    r#"json.strappend d $path "é""#,
];

/// A semicolon stands for a comma.
const WORDS: &[(&str, &str)] = &[
    ("$path", "$|$.a|$.b|$.c|$.*|$.a.a|$.a.b|$.b[0]|$.b[-1]|$.b[*]|$.b[1:3]|$.*[1]|$.b[*].a|$.b[?(@.a>1)]|$.c.*"),
    ("$value", r#"null|true|3|0.25|"s"|[]|[1;[2];{"a":3}]|$object"#),
    ("$object", r#"{}|{"a":2}|{"a":{"a":1;"b":null};"b":[4;5]}|{"c":{"x":"y"}}"#),
    ("$index", "0|0|1|2|-1|-1|-2|5"),
];
const START: &str = r#"json.set d $ {"a":{"a":1,"b":"s"},"b":[{"a":1},{"a":2},[3],false],"c":{"x":[1,2]}}"#;

fn normal(value: Value) -> Value {
    match value {
        Value::Number(number) => number.as_f64().map(|float| float + 0.0).into(),
        Value::Array(elements) => elements.into_iter().map(normal).collect(),
        Value::Object(members) => {
            members.into_iter().map(|(key, value)| (key, normal(value))).sorted_by_key(|(key, _)| key.clone()).collect()
        }
        other => other,
    }
}

/// Matches come in the order of members, so they are sorted.
fn comparable(reply: &Reply) -> String {
    match (reply, reply.as_bytes().and_then(|text| serde_json::from_slice(text).ok()).map(normal)) {
        (Reply::Array(items), _) => format!("{:?}", items.iter().map(comparable).sorted().collect_vec()),
        (_, Some(Value::Array(matches))) => matches.iter().map(Value::to_string).sorted().join(" "),
        (_, value) => value.map_or_else(|| show(reply).replace("integer", "number"), |value| value.to_string()),
    }
}

fn compare(cell: &mut Cell, kvrocks: &mut Reference, line: &str, seed: u64) {
    let args = line.split(' ').map(str::as_bytes).collect_vec();
    assert_eq!(
        comparable(&as_read(&cell.call(&args), Protocol::Resp2)),
        comparable(&kvrocks.ask(&args)),
        "seed {seed}: {line}"
    );
}

#[test]
#[ignore = "needs kvrocks 2.14"]
fn documents_match_a_live_kvrocks() {
    let mut kvrocks = Reference::start("kvrocks", &[]);
    let mut compared = 0;
    for seed in 0..5_000 {
        let ([mut cell], mut random) = (cells(), StdRng::seed_from_u64(seed));
        compare(&mut cell, &mut kvrocks, START, seed);
        for _ in 0..20 {
            let mut words = Vec::new();
            expand(TEMPLATES.choose(&mut random).unwrap(), WORDS, &mut random, &mut words);
            if !["[]", "nil"].contains(&&*cell.run(&format!("json.get d {}", words[2]))) {
                compare(&mut cell, &mut kvrocks, &words.join(" ").replace(';', ","), seed);
                compare(&mut cell, &mut kvrocks, "json.get d $", seed);
                compared += 1;
            }
        }
    }
    println!("{compared} commands were compared");
}
