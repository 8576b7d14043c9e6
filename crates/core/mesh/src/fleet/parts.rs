//! Notes of the transactions that a peer may have sent this cell a part of.
//!
//! The roster hears of those when the link ends, or else at the next start. A note goes to the log ahead of the parts, so it
//! needs no sync of its own.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Knowledge, Packed};
use cellmesh_replica::{Note, Refusal, Replica};
use serde::{Deserialize, Serialize};

use crate::notebook::{decode, write};

/// The peer's name and a number follow.
const NOTES: &str = "mesh/transactions/";
/// A depot tells of transactions with most batches. So only the first of so many notes has all, and the others what was new.
const NOTES_PER_PEER: u32 = 64;

#[derive(Serialize, Deserialize)]
struct Told(CellId, #[serde(with = "Packed")] Knowledge);

/// What was saved of one link's transactions.
#[derive(Default)]
pub struct TransactionNotes {
    saved: Knowledge,
    next: u32,
}

impl TransactionNotes {
    /// Saves how far the peer has said that its transactions go. Call it before the link's next message is handled.
    pub fn save(&mut self, replica: &Replica, peer: &CellId, transactions: Knowledge) -> Result<(), Refusal> {
        let transactions = Knowledge::joined([&self.saved, &transactions]);
        let told = if self.next == 0 { transactions.clone() } else { transactions.beyond(&self.saved) };
        write(replica, &format!("{NOTES}{peer}/{}", self.next), &Told(peer.clone(), told))?;
        *self = Self { saved: transactions, next: (self.next + 1) % NOTES_PER_PEER };
        Ok(())
    }
}

/// What was saved of each peer, with the deletions of those notes.
pub(super) fn saved(replica: &Replica) -> BTreeMap<CellId, (Knowledge, Vec<Note>)> {
    let mut by_peer = BTreeMap::<_, (Knowledge, Vec<_>)>::new();
    for (name, value) in replica.notes(NOTES.as_bytes(), b"", usize::MAX).unwrap_or_default() {
        if let Ok(Told(peer, told)) = decode(&value, NOTES) {
            let (transactions, deletions) = by_peer.entry(peer).or_default();
            transactions.join(&told);
            deletions.push(Note { name, value: None });
        }
    }
    by_peer
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Border, Dot, Position, Vector};
    use cellmesh_replica::Config;
    use cellmesh_replica::memory::MemoryDisk;

    use super::*;

    #[test]
    fn a_few_notes_have_all_that_a_peer_has_ever_told() {
        let (replica, peer) = (MemoryDisk::default().open(Config::default(), Actor(1)).unwrap(), CellId::from("depot"));
        let (mut notes, mut told) = (TransactionNotes::default(), Knowledge::default());
        for sequence in 1..300 {
            let range = Position(sequence * sequence % 101);
            told.raise(&Border::around(range..=range), &Vector::from_iter([Dot { actor: Actor(2), sequence }]));
            notes.save(&replica, &peer, told.clone()).unwrap();
            let (found, deletions) = &saved(&replica)[&peer];
            assert!(*found == told && deletions.len() <= NOTES_PER_PEER as usize, "after {sequence}");
        }
    }
}
