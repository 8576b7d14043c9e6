//! One poll's view of the cell: its keys as reads see them, and what it has heard that other peers must be told.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Frame, Key, Knowledge, Now, Position, Vector, probe};
use cellmesh_replica::{Access, Receipt};

use super::ReadAhead;
use super::announce::Pending;
use super::channel::Touch;
use super::kept::Kept;
use super::overlay::{self, Fetched, MergedKey};

pub(super) struct Turn<'a> {
    pub ahead: &'a ReadAhead,
    pub now: Now,
    /// Whether a key was read. The knowledge that came with it may be ahead of the key's own last change.
    pub has_read: bool,
    /// For each link that has made an announcement.
    pub renewed: BTreeMap<u64, Pending>,
    /// Each with the link that it came from.
    pub touched: Vec<(u64, Touch)>,
}

impl Turn<'_> {
    /// Runs `look` on a key as reads see it, and on whether the overlay is a part of that.
    fn with_key<T>(&mut self, name: &Blob, look: impl FnOnce(&mut dyn Key, bool) -> Option<T>) -> Option<T> {
        let has_state = self.ahead.table.lock().kept(name).is_some();
        self.has_read = true;
        self.ahead.execute(&[name], Access::Relay, self.now, |keys, _| look(keys[0], has_state)).ok()?.value
    }

    pub fn key_bytes_max(&self) -> usize {
        self.ahead.config.overlay_bytes_max / 4
    }

    /// All of a key, if the overlay could take it.
    pub fn look(&mut self, name: &Blob) -> Option<Fetched> {
        let (replica, bytes_max) = (&self.ahead.replica, self.key_bytes_max());
        self.with_key(name, |key, _| Fetched::of(name, key, replica, bytes_max))
    }

    /// What a peer that knows `base` lacks of a key, or of a large key's start.
    pub fn look_at_news(&mut self, name: &Blob, base: &Vector) -> Option<Frame> {
        let bytes_max = self.key_bytes_max();
        let (mut units, _) = self.with_key(name, |key, _| Some(overlay::first_units(key, bytes_max)))?;
        units.retain(|unit| overlay::versions(std::slice::from_ref(unit)).any(|version| !base.has(version.dot)));
        Some(Fetched::new(name.clone(), Vector::default(), Vector::default(), units).for_peer(base.clone()))
    }

    /// What the replica itself knows of a key.
    pub fn knowledge(&mut self, name: &Blob) -> Knowledge {
        self.has_read = true;
        self.ahead.replica.latest(&Border::around_key(Position::of(name), name)).0
    }

    /// Saves what must be logged before a peer's answer can be merged or passed on. Returns whether that worked.
    pub fn prepare_for(&self, theirs: &Fetched, receipts: &[Receipt]) -> bool {
        let ReadAhead { replica, table, .. } = self.ahead;
        if !table.lock().is_pending(&theirs.frame.span) || replica.add_closings(&theirs.closings).is_err() {
            return false;
        }
        receipts.is_empty() || {
            probe!("sync: a fetch brought receipts");
            replica.add_receipts(receipts).is_ok()
        }
    }

    /// Joins a peer's answer into the overlay. Returns whether reads now show it.
    pub fn absorb(&mut self, theirs: &Fetched) -> bool {
        let (ReadAhead { replica, table, .. }, name, bytes_max) =
            (self.ahead, &theirs.delta().key, self.key_bytes_max());
        let joined = self.with_key(name, |key, has_state| {
            let mine = Fetched::of(name, key, replica, bytes_max)?;
            let known = Knowledge::from(vec![mine.knowledge()]);
            let joined = Fetched::of(name, &mut MergedKey::over(key, known, theirs), replica, bytes_max)?;
            let is_news = has_state || joined.digest() != mine.digest();
            mine.frame.upto.covers(&theirs.frame.base).then_some(is_news.then_some(joined))
        });
        let keep = |joined| table.lock().keep(name, Some(Kept::InMemory(Arc::new(joined))));
        joined.is_some_and(|news| news.is_none_or(keep))
    }
}
