//! The vouchers that a field cell keeps, each in a note, for as long as no later ones say as much.
//!
//! They outlive a dropped range, since a frame that was checked before the drop may be merged after it.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Knowledge};

use super::Voucher;
use crate::{Note, Refusal, Replica, StorageError};

const NOTE_PREFIX: &[u8] = b"replica/voucher/";

/// Those that are no longer needed are looked for once the list has grown by one part in this many.
const GROWTH_SHARE: usize = 8;

#[derive(Default)]
pub(super) struct Kept {
    /// The latest last, each with the name of its note if it has one yet.
    vouchers: Vec<(Option<Blob>, Voucher)>,
    /// The notes of those that have gone since the last save.
    outdated: BTreeSet<Blob>,
    /// The number for the next new name.
    next_number: u64,
    count_when_pruned: usize,
}

impl Kept {
    pub fn read(replica: &Replica) -> Result<Self, Refusal> {
        let mut kept = Self::default();
        for (name, note) in replica.notes(NOTE_PREFIX, &[], usize::MAX)? {
            let number: u64 = postcard::from_bytes(&name[NOTE_PREFIX.len()..]).map_err(StorageError::from)?;
            kept.next_number = kept.next_number.max(number + 1);
            kept.vouchers.push((Some(name), postcard::from_bytes(&note).map_err(StorageError::from)?));
        }
        Ok(kept)
    }

    pub fn add(&mut self, voucher: Voucher) {
        self.vouchers.push((None, voucher));
        if self.vouchers.len() > self.count_when_pruned + self.count_when_pruned / GROWTH_SHARE {
            self.prune();
        }
    }

    fn prune(&mut self) {
        let mut later = Knowledge::default();
        for (index, (name, voucher)) in std::mem::take(&mut self.vouchers).into_iter().enumerate().rev() {
            if later.covers_all(&voucher.writes) {
                self.outdated.extend(name);
            } else {
                // The oldest mostly has all the ended actors, and nothing is left to compare with it.
                (index > 0).then(|| later.join(&voucher.writes));
                self.vouchers.push((name, voucher));
            }
        }
        self.vouchers.reverse();
        self.count_when_pruned = self.vouchers.len();
    }

    /// The notes to log, all in one entry. A new voucher overwrites an outdated one, so that the store gets few deletions.
    pub fn take_changes(&mut self) -> Vec<Note> {
        let mut notes = Vec::new();
        for (name, voucher) in self.vouchers.iter_mut().rev().take_while(|(name, _)| name.is_none()) {
            let name = name.insert(self.outdated.pop_first().unwrap_or_else(|| {
                self.next_number += 1;
                Blob::fused(NOTE_PREFIX, &postcard::to_stdvec(&(self.next_number - 1)).expect("a number is plain data"))
            }));
            notes.push(Note::encoding(name, voucher));
        }
        notes.extend(std::mem::take(&mut self.outdated).into_iter().map(|name| Note { name, value: None }));
        notes
    }

    /// Vouchers for as many of these writes as there are any for. The rest is left in `writes`.
    pub fn find(&self, writes: &mut Knowledge) -> Vec<Voucher> {
        let mut found = Vec::new();
        for (_, voucher) in self.vouchers.iter().rev() {
            if writes.is_empty() {
                break;
            }
            let rest = writes.beyond(&voucher.writes);
            if std::mem::replace(writes, rest) != *writes {
                found.push(voucher.clone());
            }
        }
        // Their receiver keeps them in the same order.
        found.reverse();
        found
    }
}
