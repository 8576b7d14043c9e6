//! What a checker may see of a replica's steps. Without the `planted` feature it sees nothing, at no cost.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};

use cellmesh_crdt::{Dot, Key, KeyDelta, Vector, planted};

use crate::open_key::OpenKey;
use crate::{Positions, Replica};

/// Is shown the items that a write has touched in one key, its dot, and what its cell had seen of the key.
pub type WriteWitness = fn(&KeyDelta, Dot, &Vector);

type Work = Box<dyn Fn(Option<&Positions>) + Send + Sync>;

thread_local! {
    static WRITE_WITNESS: Cell<Option<WriteWitness>> = const { Cell::new(None) };
}

/// Shows it each write that the calling thread makes in any replica, also while one is being opened.
pub fn witness_writes(witness: WriteWitness) {
    WRITE_WITNESS.set(Some(witness));
}

/// Call it between a write's commit and its stamp.
#[inline]
pub(crate) fn show_write(key: &mut OpenKey, dot: Dot) {
    if planted::ENABLED
        && let Some(witness) = WRITE_WITNESS.get()
    {
        let mut bytes = Vec::new();
        key.encode_delta(&mut bytes);
        witness(&postcard::from_bytes(&bytes).expect("it was just encoded"), dot, &key.seen());
    }
}

/// The moments between the steps of a change at which no key is locked, so that other threads could use any.
#[derive(Default)]
pub(crate) struct Interludes(OnceLock<Work>);

impl Interludes {
    /// It comes with the range whose cached keys are about to be forgotten, if there is one.
    #[inline]
    pub fn allow(&self, range: Option<&Positions>) {
        if planted::ENABLED
            && let Some(work) = self.0.get()
        {
            work(range);
        }
    }
}

impl Replica {
    /// Has one thread stand in for many: `work` runs between the steps of each fill, drop, merge and write-back, and may
    /// read single keys. It is told of a range whose cached keys are about to be forgotten.
    pub fn run_between_steps(self: &Arc<Self>, work: impl Fn(&Self, Option<&Positions>) + Send + Sync + 'static) {
        let replica = Arc::downgrade(self);
        let work = move |range: Option<&Positions>| replica.upgrade().into_iter().for_each(|it| work(&it, range));
        assert!(self.cache.interludes.0.set(Box::new(work)).is_ok(), "a replica has one such work");
    }
}
