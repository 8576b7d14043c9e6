//! The notes that keep the router's [targets](Target) across a restart.

use std::time::Duration;

use cellmesh_forward::Target;
use cellmesh_replica::{Note, Refusal, Replica, StorageError};

/// Then the target. The value is the longest lease of its writes.
const PREFIX: &[u8] = b"targets1/";

pub(crate) fn load(replica: &Replica) -> Result<Vec<(Target, Duration)>, Refusal> {
    let mut targets = Vec::new();
    for (name, value) in replica.notes(PREFIX, b"", usize::MAX)? {
        let target = postcard::from_bytes(&name[PREFIX.len()..]).map_err(StorageError::from)?;
        targets.push((target, postcard::from_bytes(&value).map_err(StorageError::from)?));
    }
    Ok(targets)
}

/// The log is synced while the writes are on their way. A cell forwards also if its own disk takes nothing.
pub(crate) fn save(replica: &Replica, changes: Vec<(Target, Option<Duration>)>) {
    let note = |(target, lease): (Target, Option<Duration>)| Note {
        name: postcard::to_extend(&target, PREFIX.to_vec()).expect("notes are plain data").into(),
        value: lease.map(|lease| postcard::to_stdvec(&lease).expect("notes are plain data").into()),
    };
    if !changes.is_empty() {
        drop(replica.put_notes(changes.into_iter().map(note).collect()));
    }
}
