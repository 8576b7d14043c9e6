//! A field cell pops by itself, so it may have given an element that a leader then [returns](crate::leaders::Returns).
//!
//! Its removal leaves no trace, and no leader can wait for a dark cell. So the field cell notes each element that it gives as *spent*.
//! If such a one comes back in a merge, the cell removes it again, and at the latest before its next pop there.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Key, KeyDelta, Now, Position, probe};
use cellmesh_map::Map;
use cellmesh_replica::{Access, Note, Notes, Refusal};
use cellmesh_types::Command;
use cellmesh_types::returned::{self, Identity};
use parking_lot::Mutex;

use super::Executor;
use super::precedents::Precedents;

/// They read as notes of tokens whose user has no name, and so are deleted when those are.
const SPENT_PREFIX: &[u8] = b"once1/user/\0spent/";
/// Then an identity and a key. The value is the name of the unit that has come back.
const BACK_PREFIX: &[u8] = b"spent1/";
/// The time until a removal that was refused is tried again.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Spent {
    back: Mutex<BTreeMap<Blob, Back>>,
    waker: OnceLock<Waker>,
}

/// The spent elements that have come back to one key.
#[derive(Clone, Default)]
struct Back {
    units: BTreeMap<Identity, Blob>,
    /// How many have, since one may come again just as it is removed.
    count: u64,
}

fn spent_name(position: Position, identity: Identity) -> Blob {
    [SPENT_PREFIX, &position.0.to_be_bytes(), &identity].concat().into()
}

fn back_name(key: &[u8], identity: Identity) -> Blob {
    [BACK_PREFIX, &identity, key].concat().into()
}

impl Spent {
    fn add(&self, key: Blob, identity: Identity, unit: Blob) {
        let mut all = self.back.lock();
        let back = all.entry(key).or_default();
        back.units.insert(identity, unit);
        back.count += 1;
        drop(all);
        self.waker.get().into_iter().for_each(Waker::wake_by_ref);
    }
}

impl Executor {
    /// Has a field cell look out for spent elements, and takes up those that an earlier run has found.
    pub fn watch_for_spent(self: &Arc<Self>) -> Result<(), Refusal> {
        for (name, unit) in self.replica.notes(BACK_PREFIX, b"", usize::MAX)? {
            if let Some((identity, key)) = name[BACK_PREFIX.len()..].split_first_chunk() {
                self.spent.add(Blob::new(key), *identity, unit);
            }
        }
        let weak = Arc::downgrade(self);
        self.replica.observe_frames(move |_, keys| _ = weak.upgrade().inspect(|it| it.find_spent(keys)));
        Ok(())
    }

    /// Whether the elements that this command takes are to be noted.
    #[inline]
    pub(super) fn spends(&self, command: &Command) -> bool {
        self.is_field() && command.gives_elements()
    }

    /// Notes what some work has given, in its own record.
    #[inline]
    pub(super) fn note_spent(&self, precedents: &Precedents, notes: &mut Notes, now: Now) {
        for (position, identity) in precedents.take_spent() {
            notes.put(&spent_name(position, identity), Some(self.tokens.outlasting(&(), now)));
        }
    }

    /// The deletions of the notes of elements that this cell has taken, and that go back since no client has been given them.
    pub fn unspend(&self, position: Position, identities: &[Identity]) -> Vec<Note> {
        let noted = identities.iter().filter(|_| self.is_field());
        noted.map(|identity| Note { name: spent_name(position, *identity), value: None }).collect()
    }

    /// Removes the spent elements that have come back to this key, which is locked. After an error it must give none.
    pub(super) fn remove_spent_from(&self, name: &[u8], key: &mut dyn Key) -> Result<(), Refusal> {
        let back = self.spent.back.lock().get(&Blob::new(name)).cloned().unwrap_or_default();
        for (identity, unit) in &back.units {
            if self.replica.note(&spent_name(Position::of(name), *identity))?.is_some() {
                returned::remove(key, unit, *identity);
            }
        }
        Ok(())
    }

    /// Looks through keys that are locked, and about to be merged.
    fn find_spent(&self, keys: &[KeyDelta]) {
        for KeyDelta { position, key, units, .. } in keys {
            for (unit, identity) in units.iter().filter_map(|unit| Some((unit, returned::kept(unit)?))) {
                // A note that cannot be read now is read again before any pop.
                if !matches!(self.replica.note(&spent_name(*position, identity)), Ok(None)) {
                    probe!("session: an element that a field cell has given comes back");
                    self.spent.add(key.clone(), identity, unit.name.clone());
                    let note = Note { name: back_name(key, identity), value: Some(unit.name.clone()) };
                    // A disk that refuses this does not save the merge either.
                    drop(self.replica.put_notes_in_reserve(vec![note]));
                }
            }
        }
    }

    /// Removes the spent elements that have come back. Returns the uptime at which to call it again.
    #[inline]
    pub fn remove_spent(&self, waker: &Waker, now: Now) -> Option<Duration> {
        self.spent.waker.get_or_init(|| waker.clone());
        let all = self.spent.back.lock().clone();
        for (name, back) in &all {
            let remove = |locked: &mut [&mut dyn Key], _: &mut Notes| self.remove_spent_from(name, &mut *locked[0]);
            let is_held = |map: &Arc<Map>| map.range_at(Position::of(name)).member(&self.cell).is_some();
            let is_done = self.ahead.execute(&[name], Access::Delete, now, remove).is_ok_and(|it| it.value.is_ok())
                || !self.view.load().map.as_ref().is_none_or(is_held);
            let mut left = self.spent.back.lock();
            if is_done && left.get(name).is_some_and(|it| it.count == back.count) {
                left.remove(name);
                let notes = back.units.keys().map(|identity| Note { name: back_name(name, *identity), value: None });
                // Notes that stay have the key looked at once more after a restart.
                drop(self.replica.put_notes_in_reserve(notes.collect()));
            }
        }
        (!all.is_empty()).then_some(now.uptime + PAUSE)
    }
}
