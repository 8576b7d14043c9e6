//! Lets a command try out keys that it has not locked, to learn which ones it needs. Such a command is always undone.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Key, Now, Position};
use itertools::Itertools;

use crate::cache::entry::Entry;
use crate::cache::{Epoch, LockedShards};
use crate::open_key::OpenKey;
use crate::room::Allowance;
use crate::scope::Served;
use crate::undo::Undo;
use crate::{Access, Notes, Replica};

/// The further keys of one command.
pub(crate) struct Glimpses<'a> {
    pub allowance: &'a Allowance<'a>,
    /// Those of the command's own keys, if it has several, and any that were free when asked for.
    shards: LockedShards<'a>,
    keys: BTreeMap<Blob, Glimpsed>,
    bytes: usize,
    now: Now,
}

struct Glimpsed {
    entry: Box<Entry>,
    served: Served,
    epoch: Epoch,
    undo: Undo,
}

impl Glimpsed {
    fn open<'a>(&'a mut self, at: (&'a Replica, &'a Allowance<'a>), now: Now) -> OpenKey<'a> {
        let mut key = OpenKey::new(
            at,
            &mut self.entry,
            Served { closings: self.served.closings.clone(), ..self.served },
            self.epoch,
            (now, at.0.draw_time_ms(now)),
        );
        key.swap_undo(&mut self.undo);
        key
    }
}

impl<'a> Glimpses<'a> {
    #[inline]
    pub fn new(allowance: &'a Allowance<'a>, shards: LockedShards<'a>, now: Now) -> Self {
        Self { allowance, shards, keys: BTreeMap::new(), bytes: 0, now }
    }

    /// It waits for no lock, since those are taken in order.
    fn add(&mut self, replica: &Replica, key: &[u8]) -> Option<()> {
        let position = Position::of(key);
        let shard = self.shards.try_shard(position).filter(|_| self.bytes < replica.config.cache_bytes / 8)?;
        let (served, epoch) = (shard.ledger.layout.served(position, key, Access::Read)?, shard.ledger.epoch);
        replica.check_not_shut(position, key).ok()?;
        let entry = shard.take(&replica.cache, position, key).ok()?;
        self.bytes += entry.memory_bytes();
        self.keys.insert(key.into(), Glimpsed { entry, served, epoch, undo: Undo::default() });
        Some(())
    }

    /// Restores the keys. Returns whether there were any, and the locks.
    #[inline]
    pub fn end(mut self, replica: &Replica) -> (bool, LockedShards<'a>) {
        let has_keys = !self.keys.is_empty();
        while let Some((_, mut key)) = self.keys.pop_first() {
            replica.undo(&mut [key.open((replica, self.allowance), self.now)]);
            self.shards.shard(key.entry.position).put_back(key.entry);
        }
        (has_keys, self.shards)
    }
}

impl Notes<'_> {
    /// Runs a step on distinct keys, none of which the command has locked, unless one is not to be had at once. They show
    /// what earlier such steps did. The whole command then ends with [`Refusal::Busy`](crate::Refusal::Busy).
    pub fn glimpse<R>(&mut self, names: &[&[u8]], step: impl FnOnce(&mut [&mut dyn Key]) -> R) -> Option<R> {
        let (replica, all) = (self.replica, self.glimpses.as_mut()?);
        for name in names {
            if !all.keys.contains_key(&Blob::new(name)) {
                all.add(replica, name)?;
            }
        }
        let mut taken = names.iter().filter_map(|name| all.keys.remove_entry(&Blob::new(name))).collect_vec();
        let mut open = taken.iter_mut().map(|(_, key)| key.open((replica, all.allowance), all.now)).collect_vec();
        let outcome = all.allowance.run(|| step(&mut open.iter_mut().map(|key| key as &mut dyn Key).collect_vec()));
        let undos = open.into_iter().map(|mut key| {
            let mut undo = Undo::default();
            if outcome.is_ok() {
                key.catch_up()
            } else {
                key.undo()
            }
            key.swap_undo(&mut undo);
            undo
        });
        let undos = undos.collect_vec();
        all.keys.extend(taken.into_iter().zip(undos).map(|((name, key), undo)| (name, Glimpsed { undo, ..key })));
        outcome.ok()
    }
}
