//! Shipment documents: about 5 KB of varied text that follows from the key, and a few fields that get edited.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::{Contents, Item, Key};

/// The fields of a document, in the order of their item numbers.
pub const FIELDS: [&str; 5] = ["manifest", "status", "eta", "priority", "delivered"];
const MANIFEST: Item = 0;
const STATUS: Item = 1;
/// The field that is incremented. Those between the manifest and this one are assigned.
pub const DELIVERED: Item = 4;

const MANIFEST_BYTES: usize = 4900;
const KEPT_MANIFESTS: usize = 4096;
const WORDS: [&str; 48] = [
    "rice",
    "flour",
    "lentils",
    "oil",
    "salt",
    "water",
    "tarpaulin",
    "blanket",
    "tent",
    "rope",
    "jerrycan",
    "filter",
    "chlorine",
    "soap",
    "bandage",
    "saline",
    "vaccine",
    "insulin",
    "generator",
    "diesel",
    "battery",
    "radio",
    "lamp",
    "pump",
    "pallet",
    "crate",
    "drum",
    "sack",
    "sealed",
    "damaged",
    "chilled",
    "fragile",
    "urgent",
    "inspected",
    "cleared",
    "held",
    "north",
    "south",
    "harbour",
    "airstrip",
    "clinic",
    "camp",
    "school",
    "bridge",
    "convoy",
    "barge",
    "warehouse",
    "customs",
];

/// The value of a field in a document that is saved whole with this status. The other fields are as when it was new.
pub fn saved(item: Item, status: i64) -> i64 {
    if item == STATUS { status } else { 0 }
}

/// A whole document.
pub fn text(key: Key, status: i64) -> String {
    let fields: Vec<_> = (0..)
        .zip(FIELDS)
        .map(|(item, name)| format!("\"{name}\":{}", field_text(key, item, saved(item, status))))
        .collect();
    format!("{{{}}}", fields.join(","))
}

/// The JSON of one field that has `value`.
pub fn field_text(key: Key, item: Item, value: i64) -> String {
    match item {
        MANIFEST => manifest(key).to_string(),
        STATUS => format!("\"at stop {value}\""),
        _ => value.to_string(),
    }
}

/// The values of the fields that `text` has. Anything that the mix cannot have written is an error.
pub fn contents(key: Key, text: &str) -> Result<Contents> {
    // The right manifest is only compared, and an empty list is parsed in its place.
    let (name, manifest) = (r#""manifest":"#, manifest(key));
    let around = text.split_once(name).and_then(|(before, rest)| Some((before, rest.strip_prefix(&*manifest)?)));
    let short = around.map(|(before, after)| [before, name, "[]", after].concat());
    let fields: BTreeMap<&str, &RawValue> =
        serde_json::from_str(short.as_deref().unwrap_or(text)).context("it is not a JSON object")?;
    ensure!(!fields.is_empty(), "it is an empty object");
    let read = |(name, json): (&str, &RawValue)| {
        let item = FIELDS.iter().position(|field| *field == name).with_context(|| format!("it has a field {name}"))?;
        let (item, json) = (item as Item, json.get());
        let digits = json.trim_matches(|character: char| !character.is_ascii_digit());
        let value = if item == MANIFEST { 0 } else { digits.parse().unwrap_or(0) };
        let is_written =
            if item == MANIFEST && short.is_some() { json == "[]" } else { json == field_text(key, item, value) };
        ensure!(is_written, "nobody wrote this {name}: {json:.80}");
        Ok((item, value))
    };
    fields.into_iter().map(read).collect()
}

/// Making a manifest costs more than a cell spends on its request, so those of popular documents are kept.
fn manifest(key: Key) -> Arc<str> {
    type Kept = Mutex<Option<(Key, Arc<str>)>>;
    static KEPT: [Kept; KEPT_MANIFESTS] = [const { Mutex::new(None) }; _];
    let mut kept = KEPT[FixedState::default().hash_one(key) as usize % KEPT_MANIFESTS].lock();
    kept.take_if(|(other, _)| *other != key);
    kept.get_or_insert_with(|| (key, new_manifest(key).into())).1.clone()
}

fn new_manifest(key: Key) -> String {
    let mut random = SmallRng::seed_from_u64(xxh3_64(key.to_string().as_bytes()));
    let mut text = String::with_capacity(MANIFEST_BYTES + 256);
    while text.len() < MANIFEST_BYTES {
        text.push(if text.is_empty() { '[' } else { ',' });
        let (lot, count, grams): (u64, u16, u32) =
            (random.random::<u64>() >> 16, random.random_range(1..5000), random.random_range(50..900_000));
        text.push_str(r#"{"lot":""#);
        text.extend((0..12).rev().map(|digit| char::from(b"0123456789abcdef"[(lot >> (4 * digit) & 15) as usize])));
        for (name, number) in [(r#"","count":"#, count.into()), (r#","grams":"#, grams)] {
            text.push_str(name);
            text.push_str(itoa::Buffer::new().format::<u32>(number));
        }
        text.push_str(r#","note":""#);
        for _ in 0..random.random_range(2..10) {
            text.push_str(WORDS[random.random_range(0..WORDS.len())]);
            text.push(' ');
        }
        text.pop();
        text.push_str("\"}");
    }
    text + "]"
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix::{Model, Tag};

    const KEY: Key = Key { tag: Tag::Stock, run: 0, model: Model::Document, number: 1 };

    #[test]
    fn a_document_reads_back_and_one_changed_word_shows() {
        let text = text(KEY, 0);
        assert!((4900..5300).contains(&text.len()));
        assert_eq!(contents(KEY, &text).unwrap(), (0..5).map(|item| (item, 0)).collect());
        assert!(contents(KEY, &text.replacen("grams", "grammes", 1)).is_err());
        assert!(contents(KEY, r#"{"manifest":[]}"#).is_err());
        assert_eq!(contents(KEY, r#"{"status":"at stop 12"}"#).unwrap(), Contents::from([(STATUS, 12)]));
    }
}
