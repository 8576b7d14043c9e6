//! Seeded histories, checked against a plain tree of values, and random bytes for every decoder.

use cellmesh_crdt::{Actor, Dot, Part, Unit, Version};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::json::canonical::{Canonical, spell};
use crate::json::path::Path;
use crate::testing::{Cell, cells, merge_all};

const KEYS: [&str; 4] = ["a", "b", "ab", "é"];

fn key(random: &mut StdRng) -> &'static str {
    KEYS[random.random_range(..KEYS.len())]
}

fn value(random: &mut StdRng, depth: usize) -> Value {
    let size = random.random_range(0..4);
    match random.random_range(if depth == 0 { 0..4 } else { 0..10 }) {
        0 => Value::Null,
        1 => json!("],\"\\}"),
        2 | 3 => json!(random.random_range(-9..10)),
        4..7 => (0..size).map(|_| value(random, depth - 1)).collect(),
        _ => (0..size).map(|_| (key(random), value(random, depth - 1))).collect(),
    }
}

fn merge_patch(target: &mut Value, patch: &Value) {
    let Value::Object(members) = patch else { return *target = patch.clone() };
    if !target.is_object() {
        *target = json!({});
    }
    for (key, patch) in members {
        match patch {
            Value::Null => _ = target.as_object_mut().unwrap().shift_remove(key),
            _ => merge_patch(&mut target[key], patch),
        }
    }
}

/// Makes one random change at or under a value, and returns the command that should do the same.
fn change(random: &mut StdRng, target: &mut Value, path: &str) -> String {
    let (new, action) = (value(random, 2), random.random_range(0..12));
    match target {
        Value::Object(members) if action < 11 => {
            let key = key(random);
            let inner = format!("{path}.{key}");
            match members.get_mut(key) {
                Some(member) if action < 8 => change(random, member, &inner),
                Some(_) if action < 10 => {
                    members.shift_remove(key);
                    format!("JSON.DEL d {inner}")
                }
                _ if action % 3 == 1 && new.is_object() => {
                    merge_patch(target, &new);
                    format!("JSON.MERGE d {path} {new}")
                }
                _ => {
                    members.insert(key.to_owned(), new.clone());
                    format!("JSON.SET d {inner} {new}")
                }
            }
        }
        Value::Array(elements) if action < 11 => {
            let index = random.random_range(..=elements.len());
            match elements.get_mut(index) {
                Some(element) if action < 4 => change(random, element, &format!("{path}[{index}]")),
                Some(_) if action < 7 => {
                    elements.remove(index);
                    format!("JSON.ARRPOP d {path} {index}")
                }
                Some(_) => {
                    elements.splice(index..index, [new.clone(), json!(0)]);
                    format!("JSON.ARRINSERT d {path} {index} {new} 0")
                }
                None => {
                    elements.push(new.clone());
                    format!("JSON.ARRAPPEND d {path} {new}")
                }
            }
        }
        Value::Number(number) if action < 8 => {
            *target = json!(number.as_i64().unwrap() + action);
            format!("JSON.NUMINCRBY d {path} {action}")
        }
        _ => {
            *target = new;
            format!("JSON.SET d {path} {target}")
        }
    }
}

/// Whatever merges led to a cell's document, a write must change it as it would change a plain tree.
fn write_and_compare(random: &mut StdRng, cell: &mut Cell, seed: u64) {
    let shown = cell.run("JSON.GET d");
    let Ok(mut tree) = serde_json::from_str::<Value>(&shown) else {
        assert_eq!((shown, cell.run("EXISTS d")), ("nil".into(), "0".into()), "seed {seed}");
        let (verb, text) = (["SET", "MERGE"].choose(random).unwrap(), r#"{"b":{"a":3},"a":[1,{"b":2}]}"#);
        cell.run(&format!("JSON.{verb} d $ {text}"));
        return assert_eq!(cell.run("JSON.GET d"), text, "seed {seed}");
    };
    let command = change(random, &mut tree, "$");
    let reply = cell.run(&command);
    let is_gone = command.starts_with("JSON.DEL") && tree == json!({});
    let expected = if is_gone { "nil".into() } else { tree.to_string() };
    assert_eq!(cell.run("JSON.GET d"), expected, "seed {seed}: {command} on {shown} gave {reply}");
}

#[test]
fn one_cell_acts_as_a_plain_tree() {
    for seed in 0..300 {
        let (mut random, [mut cell]) = (StdRng::seed_from_u64(seed), cells());
        (0..100).for_each(|_| write_and_compare(&mut random, &mut cell, seed));
        assert_eq!(cell.conflicts("d"), [""; 0], "seed {seed}");
    }
}

#[test]
fn concurrent_histories_converge() {
    for seed in 0..1_000 {
        let (mut random, mut cells) = (StdRng::seed_from_u64(seed), cells::<3>());
        for _ in 0..80 {
            cells.rotate_left(random.random_range(..3_usize));
            let [cell, other, _] = &mut cells;
            cell.clock_ms += random.random_range(0..10);
            match random.random_range(0..40) {
                0 => _ = cell.run("DEL d"),
                1..12 => cell.hear(other),
                _ => write_and_compare(&mut random, cell, seed),
            }
        }
        merge_all(&mut cells);
        let [first, second, third] = cells.each_mut().map(|cell| (cell.run("JSON.GET d"), cell.conflicts("d")));
        assert_eq!((&first, &first), (&second, &third), "seed {seed}");
    }
}

#[test]
fn any_pattern_of_inserts_keeps_its_order_and_short_ranks() {
    type Pick = fn(usize, &mut StdRng) -> usize;
    const COUNT: usize = 2_000;
    let patterns: [(Pick, usize); 8] = [
        (|_, _| 0, 40),
        (|length, _| length.min(1), 70),
        (|length, _| length / 2, 70),
        (|length, _| length / 3, 70),
        (|length, _| length * 2 / 5, 70),
        (|length, _| length.saturating_sub(1), 70),
        (|length, random| random.random_range(..=length), 70),
        // With no pattern, an insert beside the last one must cost about a bit.
        (|length, random| (length / 2 + random.random_range(..2_usize)).min(length), 70 + COUNT / 4),
    ];
    for (number, (pick, name_bytes_max)) in patterns.into_iter().enumerate() {
        let ([mut cell], mut plain, mut random) = (cells(), Vec::new(), StdRng::seed_from_u64(0));
        cell.run("JSON.SET d $ []");
        for element in 0..COUNT {
            let index = pick(plain.len(), &mut random);
            cell.run(&format!("JSON.ARRINSERT d $ {index} {element}"));
            plain.insert(index, element);
        }
        assert_eq!(cell.run("JSON.GET d"), json!(plain).to_string());
        let longest = cell.units("d")[0].parts.iter().map(|part| part.name.len()).max().unwrap();
        assert!(longest <= name_bytes_max, "pattern {number}: {longest}");
    }
}

#[test]
fn a_damaged_unit_never_panics() {
    const PIECES: [&[u8]; 10] =
        [b"\0", b"\0\0", b"\0\x01", b"\x01a\0", b"\x02\0\0\0\0", b"\xff", b"{\"a\":", b"[", b"\"\\", &[1; 16]];
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..20_000 {
        let mut bytes = || {
            (0..random.random_range(0..5))
                .flat_map(|_| PIECES.choose(&mut random).unwrap().to_vec())
                .collect::<Vec<_>>()
        };
        let mut unit = Unit::default();
        for _ in 0..6 {
            let version = Version { dot: Dot::pending(Actor(1)), time_ms: 0, payload: bytes().into() };
            unit.set(Part { name: bytes().into(), versions: [version].into() });
        }
        crate::json::text_of(&unit, &[]);
        crate::json::conflicts(&unit, true, &[]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5_000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn any_path_is_read_or_refused(path in r#"\$?([.\[\]*?()@$'"\\:,!<=é a1-]|\[\?\(@|&&|=~){0,12}"#) {
        let _ = Path::parse(path.as_bytes());
    }

    #[test]
    fn skipping_finds_the_end_of_each_value(strings in prop::collection::vec(r#"[\[\]{}"\\,x]{0,90}"#, 1..6)) {
        let values = [json!(strings), json!({"a": [strings], "b": {&strings[0]: 1}}), json!(strings[0]), json!([[]])];
        let text = json!(values).to_string();
        let found: Vec<_> = crate::json::text::elements(text.as_bytes()).map(<[u8]>::to_vec).collect();
        prop_assert_eq!(found, values.map(|value| value.to_string().into_bytes()));
    }

    #[test]
    fn one_pass_spells_as_a_tree_would(json in r#"([\[\]{}:, 1e.-]|"a"|"\\u0061"|\{"a":1,|"a":|null){0,9}"#) {
        let by_tree = serde_json::from_str::<Value>(&json).ok().map(|tree| spell(&tree));
        prop_assert_eq!(Canonical::parse(json.as_bytes()).ok().map(|value| value.text), by_tree);
    }
}
