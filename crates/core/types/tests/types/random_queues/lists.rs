//! The model of two lists. A value is the number of the push, a dot, and the number of the deed that wrote it.

use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;

use super::{History, Model, Seen, Site, items};

pub enum Deed {
    /// The list, and its elements with the new one.
    Pushed(&'static str, Vec<usize>),
    Replaced(usize),
    Removed(Vec<usize>),
}

fn numbers(value: &str) -> (usize, usize) {
    value.split('.').map(|number| number.parse().unwrap()).collect_tuple().unwrap()
}

fn elements(values: &[String]) -> Vec<usize> {
    values.iter().map(|value| numbers(value).0).collect()
}

impl History<Deed> {
    fn checked_values(&self, site: &mut Site, key: &str) -> Vec<String> {
        let values = items(&site.ask(&format!("LRANGE {key} 0 -1"))).iter().map(show).collect_vec();
        let (shown, mut live) = (elements(&values), Seen::new());
        for (number, deed) in self.known(&site.seen) {
            match deed {
                Deed::Pushed(list, order) if *list == key => {
                    live.insert(number);
                    let [then, now] = [[order, &shown], [&shown, order]]
                        .map(|[all, also]| all.iter().filter(|it| also.contains(it)).collect_vec());
                    assert_eq!(then, now, "the order has changed");
                }
                Deed::Removed(gone) => live.retain(|it| !gone.contains(it)),
                _ => {}
            }
        }
        self.check_shown(&site.seen, &shown, &live);
        for (element, write) in values.iter().map(|value| numbers(value)) {
            let mut replacements =
                self.known(&site.seen).filter(|it| matches!(it.1, Deed::Replaced(of) if *of == element));
            assert!(!replacements.any(|(later, _)| self.saw(later, write)), "{element}.{write} was replaced");
        }
        values
    }
}

impl Model for Deed {
    const KEYS: &[&str] = &["l", "m"];

    fn step(history: &mut History<Self>, site: &mut Site, random: &mut StdRng) {
        let [key, other] = if random.random_bool(0.7) { ["l", "m"] } else { ["m", "l"] };
        let mut values = history.checked_values(site, key);
        let (number, length) = (history.0.len(), values.len());
        let (new, index) = (format!("{number}.{number}"), random.random_range(0..length.max(1)));
        let (end, outside, last) = if random.random() { ("LEFT", 0, 0) } else { ("RIGHT", length, length.max(1) - 1) };
        let mut pushed = |at: usize| {
            values.insert(at, new.clone());
            Self::Pushed(key, elements(&values))
        };
        match random.random_range(0..if length == 0 { 6 } else { 16 }) {
            0..5 => {
                site.tell(&format!("{}PUSH {key} {new}", &end[..1]));
                history.note(site, pushed(outside));
            }
            5 => {
                let Some(moved) = history.checked_values(site, other).pop() else { return };
                assert_eq!(show(&site.tell(&format!("LMOVE {other} {key} RIGHT {end}"))), moved);
                site.tell(&format!("LSET {key} {outside} {new}"));
                history.note(site, pushed(outside));
                history.note(site, Self::Removed(elements(&[moved])));
            }
            6 | 7 => {
                let pivot = show(&site.ask(&format!("LINDEX {key} {index}")));
                let side = random.random_range(0..2);
                site.tell(&format!("LINSERT {key} {} {pivot} {new}", ["BEFORE", "AFTER"][side]));
                history.note(site, pushed(index + side));
            }
            8..11 => {
                let element = numbers(&values[index]).0;
                values[index] = format!("{element}.{number}");
                site.tell(&format!("LSET {key} {index} {}", values[index]));
                history.note(site, Self::Replaced(element));
            }
            draw => {
                let (line, gone) = match draw {
                    11 | 12 => (format!("{}POP {key}", &end[..1]), last..last + 1),
                    13 => (format!("LREM {key} 0 {}", values[index]), index..index + 1),
                    14 => (format!("LTRIM {key} {index} -1"), 0..index),
                    _ => (format!("DEL {key}"), 0..length),
                };
                site.tell(&line);
                history.note(site, Self::Removed(elements(values.drain(gone).as_slice())));
            }
        }
        assert_eq!(history.checked_values(site, key), values);
    }

    fn check(history: &History<Self>, site: &mut Site) -> String {
        Self::KEYS.iter().map(|key| history.checked_values(site, key).join(" ")).join("; ")
    }
}
