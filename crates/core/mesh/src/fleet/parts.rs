//! A field cell's notes of the transactions across ranges that a depot may have sent it a part of.
//!
//! The roster hears of those when the link ends, or else at the next start. A note goes to the log ahead of the parts, so it
//! needs no sync of its own.

use cellmesh_crdt::{CellId, Knowledge, Packed};
use cellmesh_replica::{Note, Refusal, Replica};
use serde::{Deserialize, Serialize};

use crate::notebook::{decode, write};

/// The depot's name follows.
const NOTES: &str = "mesh/transactions/";

#[derive(Serialize, Deserialize)]
struct Told(CellId, #[serde(with = "Packed")] Knowledge);

/// Saves how far a depot has said that its transactions go. Call it before the link's next message is handled.
pub fn save_transactions(replica: &Replica, depot: &CellId, transactions: Knowledge) -> Result<(), Refusal> {
    write(replica, &format!("{NOTES}{depot}"), &Told(depot.clone(), transactions)).map(drop)
}

/// What was saved, each with the deletion of its note.
pub(super) fn saved(replica: &Replica) -> Vec<(CellId, Knowledge, Note)> {
    let notes = replica.notes(NOTES.as_bytes(), b"", usize::MAX).unwrap_or_default().into_iter();
    let decoded = notes.filter_map(|(name, value)| Some((decode(&value, NOTES).ok()?, name)));
    decoded.map(|(Told(depot, transactions), name)| (depot, transactions, Note { name, value: None })).collect()
}
