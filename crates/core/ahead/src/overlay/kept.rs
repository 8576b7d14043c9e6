//! Where the overlay keeps a fetched key: in memory, or in one of the replica's notes once memory is short.
//!
//! It cannot just be dropped. A session may have read it, and the link may be gone by its next read.

use std::sync::Arc;

use cellmesh_crdt::{Blob, Knowledge, Unit, Vector};
use cellmesh_replica::{Note, Refusal, Replica};

use super::Fetched;

const NOTE_PREFIX: &[u8] = b"ahead/";

/// What a key takes in the overlay besides its state.
const ENTRY_BYTES: usize = 192;

/// The notes of an earlier run that are deleted in one go.
const OLD_NOTES_MAX: usize = 64;

#[derive(Clone, Debug)]
pub(super) enum Kept {
    InMemory(Arc<Fetched>),
    /// With the entries of its knowledge that the replica lacked.
    OnDisk(Arc<Vector>),
}

impl Kept {
    /// What the replica must know to have all of it.
    pub fn upto(&self) -> &Vector {
        match self {
            Self::InMemory(fetched) => &fetched.frame.upto,
            Self::OnDisk(lacked) => lacked,
        }
    }

    /// The memory that stays taken until the backlog brings the key, and that which the disk can take over.
    pub fn memory_bytes(&self) -> (usize, usize) {
        match self {
            Self::InMemory(fetched) => (ENTRY_BYTES, fetched.weight() + self.upto().memory_bytes()),
            Self::OnDisk(lacked) => (ENTRY_BYTES + lacked.memory_bytes(), 0),
        }
    }

    /// Whether one is a clone of the other.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::InMemory(one), Self::InMemory(other)) => Arc::ptr_eq(one, other),
            (Self::OnDisk(one), Self::OnDisk(other)) => Arc::ptr_eq(one, other),
            _ => false,
        }
    }

    /// The state, or a later one. There is none if the replica has meanwhile come to cover it.
    pub fn load(&self, key: &[u8], replica: &Replica) -> Result<Option<Arc<Fetched>>, Refusal> {
        if let Self::InMemory(fetched) = self {
            return Ok(Some(fetched.clone()));
        }
        Ok(replica.note(&note_name(key))?.map(|note| {
            let (upto, units): (Vector, Vec<Unit>) = postcard::from_bytes(&note).expect("this run wrote the note");
            Arc::new(Fetched::new(key.into(), Vector::default(), upto, units))
        }))
    }

    /// Moves it to the disk.
    pub fn spill(&self, known: &Knowledge, replica: &Replica) -> Result<Self, Refusal> {
        let Self::InMemory(fetched) = self else { return Ok(self.clone()) };
        let (delta, known) = (fetched.delta(), known.least(&fetched.frame.span));
        let value = postcard::to_stdvec(&(self.upto(), &delta.units[..])).expect("a key is plain data");
        replica.put_notes(vec![Note { name: note_name(&delta.key), value: Some(value.into()) }])?;
        Ok(Self::OnDisk(Arc::new(self.upto().beyond(&known).collect())))
    }
}

fn note_name(key: &[u8]) -> Blob {
    Blob::fused(NOTE_PREFIX, key)
}

pub(super) fn delete_notes(keys: &[Blob], replica: &Replica) -> Result<(), Refusal> {
    delete(keys.iter().map(|key| note_name(key)).collect(), replica)
}

/// Deletes some of the notes that an earlier run left. Returns whether they are all gone.
pub(super) fn delete_old_notes(replica: &Replica) -> Result<bool, Refusal> {
    let names = Vec::from_iter(replica.notes(NOTE_PREFIX, &[], OLD_NOTES_MAX)?.into_iter().map(|(name, _)| name));
    let is_last = names.len() < OLD_NOTES_MAX;
    delete(names, replica).map(|()| is_last)
}

fn delete(names: Vec<Blob>, replica: &Replica) -> Result<(), Refusal> {
    if !names.is_empty() {
        replica.put_notes(names.into_iter().map(|name| Note { name, value: None }).collect())?;
    }
    Ok(())
}
