//! The page's search for conflicts, a few keys at a time.

use axum::Json;
use axum::extract::Query;
use cellmesh_crdt::Position;
use serde::Deserialize;
use serde_json::{Value, json};

use super::visitor::{Failure, Visitor};

/// Each key takes a request of its own, which may cross a link.
const KEYS_MAX: usize = 50;

#[derive(Deserialize)]
pub(super) struct Search {
    cursor: u64,
    /// Whether it keeps to the keys that this cell holds. It does so from the first range that is out of reach.
    #[serde(default)]
    held: bool,
    /// As for `SCAN`.
    pattern: Option<String>,
}

/// The next keys that have conflicts, each with the values that lost.
pub(super) async fn search(Query(search): Query<Search>, mut visitor: Visitor) -> Result<Json<Value>, Failure> {
    let cursor = search.cursor.to_string();
    let filter = ["MATCH", search.pattern.as_deref().unwrap_or("*")];
    let list = |held| [&["MESH", "CONFLICTS", "CURSOR", &cursor, "HELD"][..if held { 5 } else { 4 }], &filter].concat();
    let (found, held) = match visitor.ask(&list(search.held)).await {
        Err(failure) if !search.held && failure.is_out_of_reach() => (visitor.ask(&list(true)).await?, true),
        found => (found?, search.held),
    };
    let names: Vec<&str> = found["keys"].as_array().into_iter().flatten().filter_map(Value::as_str).collect();
    // A cursor is a position on the ring. The listing has mangled a name that is not text, so that has none.
    let is_text = |name: &str| !name.contains(char::REPLACEMENT_CHARACTER);
    let position = |index: usize| is_text(names[index]).then(|| Position::of(names[index].as_bytes()));
    let next = (KEYS_MAX..names.len()).find(|index| position(*index).is_some_and(|at| Some(at) != position(index - 1)));
    let mut keys = Vec::new();
    for name in &names[..next.unwrap_or(names.len())] {
        let losers = match visitor.ask_or_explain(&["MESH", "CONFLICTS", name]).await {
            Value::Array(losers) if losers.is_empty() && is_text(name) => continue,
            Value::Array(losers) if losers.is_empty() => json!({"error": "ERR the key's name is not text"}),
            losers => losers,
        };
        keys.push(json!({"key": name, "losers": losers}));
    }
    let cursor = next.and_then(position).map_or(found["cursor"].clone(), |next| next.0.to_string().into());
    Ok(Json(json!({"cursor": cursor, "held": held, "keys": keys})))
}
