//! Random histories in which each saved value is a number of its own, so a document tells which of them it has.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::testing::{Cell, cells};

const KEYS: [&str; 3] = ["a", "b", "c"];

type Values = BTreeSet<u64>;

/// What the writes that a cell has heard of did.
#[derive(Clone, Default)]
struct Heard {
    /// Each value with the path that it was saved at, up to the first array.
    saved: BTreeMap<u64, String>,
    /// Those that a write replaced or removed while they showed.
    gone: Values,
    /// Those that a write had heard of, and that lay at its place without showing.
    settled: Values,
    /// Those that a deadline saw, or that were saved under one.
    mortal: Values,
}

impl Heard {
    fn hear(&mut self, other: Self) {
        self.saved.extend(other.saved);
        self.gone.extend(other.gone);
        self.settled.extend(other.settled);
        self.mortal.extend(other.mortal);
    }
}

fn values_in(text: &str) -> Values {
    text.split(|character: char| !character.is_ascii_digit()).filter_map(|digits| digits.parse().ok()).collect()
}

fn listed(cell: &mut Cell) -> Values {
    cell.with_key("d", crate::conflicts).iter().flat_map(|lost| values_in(&lost.value)).collect()
}

struct Writer {
    random: StdRng,
    count: u64,
}

impl Writer {
    fn value(&mut self, depth: usize, path: &str, heard: &mut Heard) -> Value {
        let kind = if depth == 0 { 0 } else { self.random.random_range(0..6) };
        match kind {
            0..2 if path != "$" => {
                self.count += 1;
                heard.saved.insert(self.count, format!("{}.", path.split('[').next().unwrap()));
                json!(self.count)
            }
            2 if path != "$" => (0..2).map(|_| self.value(depth - 1, &format!("{path}[]"), heard)).collect(),
            _ => {
                let keys = &KEYS[self.random.random_range(0..3)..];
                keys.iter().map(|key| (*key, self.value(depth - 1, &format!("{path}.{key}"), heard))).collect()
            }
        }
    }

    /// A path to some value of the document or to a new member, with what shows there.
    fn place<'a>(&mut self, mut shown: Option<&'a Value>) -> (String, Option<&'a Value>) {
        let mut path = "$".to_owned();
        while self.random.random_ratio(5, 6) {
            let (key, index) = (KEYS.choose(&mut self.random).unwrap(), self.random.random_range(0..2));
            (path, shown) = match shown {
                Some(Value::Object(members)) => (format!("{path}.{key}"), members.get(*key)),
                Some(Value::Array(elements)) if index < elements.len() => {
                    (format!("{path}[{index}]"), elements.get(index))
                }
                _ => break,
            };
        }
        (path, shown)
    }

    fn write(&mut self, cell: &mut Cell, heard: &mut Heard) -> String {
        let (before, was_listed, had) = (cell.run("JSON.GET d"), listed(cell), heard.saved.clone());
        let tree = serde_json::from_str(&before).ok();
        let (path, shown) = self.place(tree.as_ref());
        let (command, replaces) = match (self.random.random_range(0..6), shown) {
            (0, Some(_)) => (format!("JSON.DEL d {path}"), true),
            (1, Some(Value::Array(_))) => {
                (format!("JSON.ARRAPPEND d {path} {}", self.value(1, &format!("{path}[]"), heard)), false)
            }
            (2, _) => (format!("JSON.MERGE d {path} {}", self.value(2, &path, heard)), true),
            _ => (format!("JSON.SET d {path} {}", self.value(2, &path, heard)), true),
        };
        cell.run(&command);
        let after = values_in(&cell.run("JSON.GET d"));
        let gone = &values_in(&before) - &after;
        assert!(gone.is_subset(&values_in(&json!(shown).to_string())), "{command} on {before}");
        heard.gone.extend(gone);
        heard.settled.extend(&was_listed - &listed(cell));
        let place = format!("{}.", path.split('[').next().unwrap());
        let is_settled = |value: &u64| replaces && had[value].starts_with(&place) && !after.contains(value);
        heard.settled.extend(had.keys().copied().filter(is_settled));
        if cell.run("TTL d") != "-1" {
            heard.mortal.extend(heard.saved.keys().filter(|value| !had.contains_key(value)));
        }
        command
    }
}

fn check_histories(seeds: impl Iterator<Item = u64>, has_deadlines: bool) {
    for seed in seeds {
        let mut writer = Writer { random: StdRng::seed_from_u64(seed), count: 0 };
        let (mut cells, mut heard, mut log) = (cells::<3>(), <[Heard; 3]>::default(), String::new());
        for _ in 0..30 {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 100);
            let here = writer.random.random_range(0..3);
            let there = (here + writer.random.random_range(1..3)) % 3;
            let [cell, other] = cells.get_disjoint_mut([here, there]).unwrap();
            let step = match writer.random.random_range(0..10) {
                0..4 => {
                    cell.hear(other);
                    let theirs = heard[there].clone();
                    heard[here].hear(theirs);
                    format!("hears {there}")
                }
                4 if has_deadlines => {
                    let command = format!("PEXPIRE d {}", writer.random.random_range(1..900));
                    let Heard { saved, mortal, .. } = &mut heard[here];
                    mortal.extend(saved.keys());
                    cell.run(&command);
                    command
                }
                _ => writer.write(cell, &mut heard[here]),
            };
            let (text, Heard { saved, gone, settled, mortal }) = (cell.run("JSON.GET d"), &heard[here]);
            log += &format!("\n{here}: {step} => {text} {:?}", cell.conflicts("d"));
            let (shown, listed) = (values_in(&text), listed(cell));
            let is_lost = |value: &&u64| ![&shown, &listed, gone, settled, mortal].iter().any(|it| it.contains(value));
            assert_eq!(saved.keys().find(is_lost), None, "a value was lost with seed {seed}: {log}");
            assert_eq!(shown.intersection(gone).next(), None, "a value came back with seed {seed}: {log}");
        }
    }
}

#[test]
fn each_value_shows_or_is_listed_until_a_write_that_saw_it_takes_its_place() {
    check_histories(0..2_000, false);
}

#[test]
fn a_deadline_brings_back_no_value_that_was_replaced_or_removed() {
    check_histories((0..2_000).chain([18_564, 79_353, 89_611]), true);
}
