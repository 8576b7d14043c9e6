//! Keys that must take steps before a command can delete them.
//!
//! Each try of the command takes one step and is refused as [`Refusal::Busy`], so its caller decides how long to go on.
//! The next try goes on from there, whoever makes it. This only saves work: the command judges for itself whether it can run.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Now, Step};
use parking_lot::RwLock;

use crate::{Access, Refusal, Replica};

/// Each key's step and where it starts next, if any is left. No other lock is taken under this one.
#[derive(Default)]
pub(crate) struct Unready(RwLock<BTreeMap<Blob, (Step, Option<Blob>)>>);

impl Unready {
    pub fn add(&self, key: Blob, step: Step) {
        self.0.write().entry(key).or_insert((step, Some(Blob::default())));
    }

    fn has_any(&self, keys: &[&[u8]]) -> bool {
        let all = self.0.read();
        keys.iter().any(|key| all.contains_key(*key))
    }

    fn next_step<'a>(&self, keys: &[&'a [u8]]) -> Option<(&'a [u8], Step, Blob)> {
        let all = self.0.read();
        keys.iter().find_map(|key| all.get(*key).and_then(|(step, from)| Some((*key, *step, from.clone()?))))
    }

    /// Whether none of these keys has a step left. They are then forgotten.
    pub fn release(&self, keys: &[&[u8]]) -> bool {
        if !self.has_any(keys) {
            return true;
        }
        let is_ready = self.next_step(keys).is_none();
        if is_ready {
            self.0.write().retain(|key, _| !keys.contains(&&**key));
        }
        is_ready
    }
}

impl Replica {
    /// Whether a deletion of one of these keys was put off, and has not begun again.
    pub fn has_put_off(&self, keys: &[&[u8]]) -> bool {
        self.unready.has_any(keys)
    }

    /// Takes the next step of one of these keys as a write of its own, unless the store is behind.
    #[cold]
    pub(crate) fn take_step(&self, keys: &[&[u8]], now: Now) -> Result<(), Refusal> {
        let Some((key, step, from)) = self.unready.next_step(keys) else { return Ok(()) };
        let next = self.execute(&[key], Access::Upkeep, now, |keys, _| step(keys[0], &from))?.value;
        // Another try may have got further meanwhile.
        if let Some((_, place)) = self.unready.0.write().get_mut(key).filter(|(_, place)| *place == Some(from)) {
            *place = next;
        }
        Ok(())
    }
}
