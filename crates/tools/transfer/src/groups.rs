//! A stream's group is written in one command with its consumers and pending entries, after the entries.
//!
//! So no reader finds a part of it, and an import that is run again can leave all of it alone.

use indexmap::IndexMap;
use serde_json::Value;

use crate::write::Write;

/// The groups so far, by key and name, each with the line of its first row.
#[derive(Default)]
pub(crate) struct Groups(IndexMap<Vec<u8>, IndexMap<String, (u64, Write)>>);

impl Groups {
    /// Keeps a row of a group, and gives any other back.
    pub fn keep(&mut self, line: u64, write: Write) -> Option<Write> {
        let Some((is_first, name)) = record_of(&write) else {
            if write.request[0] == b"DEL" {
                self.0.swap_remove(write.key());
            }
            return Some(write);
        };
        let head = || (line, Write { request: write.request[..3].to_vec(), life: write.life });
        let (_, group) = self.0.entry(write.key().to_vec()).or_default().entry(name).or_insert_with(head);
        let at = if is_first { 3 } else { group.request.len() };
        group.life = if is_first { write.life } else { group.life };
        group.request.splice(at..at, write.request.into_iter().skip(3));
        None
    }

    pub fn into_writes(self) -> impl Iterator<Item = (u64, Write)> {
        self.0.into_values().flat_map(IndexMap::into_values)
    }
}

/// Whether the row makes a group, and the name of the group that it is about.
fn record_of(write: &Write) -> Option<(bool, String)> {
    let [command, _, kind, member, _] = &write.request[..] else { return None };
    (command == b"KEY.PUT" && kind == b"stream").then_some(())?;
    let [role, name, ..] = &serde_json::from_slice::<Vec<Value>>(member).ok()?[..] else { return None };
    Some((role == "group", name.to_string()))
}
