//! Paging through keys, and telling what each is from the row that the walk has passed anyway.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Key, Now, Part, Position, Unit, probe};
use itertools::Itertools;

use crate::cache::entry::Entry;
use crate::cache::shard::StoredHead;
use crate::health::StopOnPanic;
use crate::open_key::OpenKey;
use crate::room::Allowance;
use crate::store::row::RowCodec;
use crate::store::{Table, row_key};
use crate::{Access, Executed, Positions, Refusal, Replica, StorageError};

/// Some keys in order.
#[derive(Debug, PartialEq, Eq)]
pub struct KeyPage {
    /// Keys that may exist. Only a read can tell whether one shows anything.
    pub keys: Vec<(Position, Blob)>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Position>,
}

/// A key that may exist, with what the store had of it.
pub struct ListedKey {
    /// Its position.
    pub position: Position,
    /// Its name.
    pub key: Blob,
    head: Option<StoredHead>,
}

impl ListedKey {
    /// One that was found elsewhere than in the store.
    pub fn named(position: Position, key: Blob) -> Self {
        Self { position, key, head: None }
    }

    /// What keys sort by.
    pub fn order(&self) -> (Position, &Blob) {
        (self.position, &self.key)
    }

    /// Joins two lists in order. Of a key that is in both, the first one's stays.
    pub fn merge(first: Vec<Self>, second: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let joined = first.into_iter().merge_join_by(second, |left, right| left.order().cmp(&right.order()));
        joined.map(|either| either.into_left()).collect()
    }
}

/// Some keys in order, and where the next page starts unless this is the last.
pub type Listed = (Vec<ListedKey>, Option<Position>);

impl Replica {
    /// The names of [`Self::list_keys`].
    pub fn scan_keys(&self, positions: Positions, count: usize) -> Result<KeyPage, Refusal> {
        let (keys, next) = self.list_keys(positions, count)?;
        Ok(KeyPage { keys: keys.into_iter().map(|it| (it.position, it.key)).collect(), next })
    }

    /// About `count` keys from the start of the range. Keys at one position always share a page.
    pub fn list_keys(&self, positions: Positions, count: usize) -> Result<Listed, Refusal> {
        self.health.check_readable()?;
        let (count, failed) = (count.max(1), |error| self.health.read_failed(error));
        // A key moves from the cache or a bundle to the store, so that is read last.
        let (unstored, last) = self.unstored_keys_from(&positions, count).map_err(failed)?;
        let stored = self.stored_keys(*positions.start()..=last, count).map_err(failed)?;
        let mut keys = ListedKey::merge(stored, unstored.into_iter().map(|(at, key)| ListedKey::named(at, key)));
        let last = keys.get(count - 1).map_or(last, |it| it.position);
        keys.truncate(keys.partition_point(|it| it.position <= last));
        Ok((keys, (last < *positions.end()).then(|| Position(last.0 + 1))))
    }

    /// At least the first `count` keys that the store may not have as they are now, and the position up to which that is all.
    fn unstored_keys_from(
        &self,
        positions: &Positions,
        count: usize,
    ) -> Result<(BTreeSet<(Position, Blob)>, Position), StorageError> {
        let (mut found, mut last) = (BTreeSet::new(), *positions.end());
        let mut add = |position: Position, key: &Blob| {
            if position <= last && found.insert((position, key.clone())) && found.len() > count.saturating_mul(2) {
                last = found.iter().nth(count - 1).map_or(last, |(position, _)| *position);
                found.retain(|(position, _)| *position <= last);
            }
            if position <= last { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        self.cache.for_each_unstored(positions, |entry| _ = add(entry.position, &entry.key));
        self.cache.bundles.scan(positions, |row, _| row_key::parse(row).map(|row| add(row.position, &row.key)))?;
        Ok((found, last))
    }

    /// The store's first `count` keys, and any more at the position of the last. It steps over the rows of large keys' units.
    fn stored_keys(&self, positions: Positions, count: usize) -> Result<Vec<ListedKey>, StorageError> {
        let (mut rows, stored_in) = (row_key::span(&Border::around(positions)), self.cache.stored_epoch());
        let mut keys = Vec::<ListedKey>::new();
        loop {
            let mut resume = None;
            self.cache.backing.store.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
                let row_key::Parsed { position, key, unit } = row_key::parse(row)?;
                if keys.len() >= count && keys.last().is_some_and(|last| last.position < position) {
                    return Ok(ControlFlow::Break(()));
                } else if unit.is_some() {
                    resume = Some(row_key::units_from(position, &key, &[]).end);
                    return Ok(ControlFlow::Break(()));
                }
                keys.push(ListedKey { position, key, head: Some(StoredHead { stored_in, row: Some(value.into()) }) });
                Ok(ControlFlow::Continue(()))
            })?;
            let Some(start) = resume else { return Ok(keys) };
            rows.start = start;
        }
    }

    /// Runs a look at a listed key, as [`Access::Browse`] does. A small key that is not cached stays so, and is not read again.
    ///
    /// Nor are its large payloads read, unless `needs` is true for the key's units, and the unit and part of one of them.
    /// The look then finds them empty.
    pub fn glance<R>(
        &self,
        ListedKey { position, key, head }: &ListedKey,
        needs: impl Fn(&[Unit], &Unit, &Part) -> bool,
        now: Now,
        look: impl FnOnce(&mut dyn Key) -> R,
    ) -> Result<Executed<R>, Refusal> {
        let (cache, position) = (&self.cache, *position);
        let shard = cache.lock(position);
        let head = head.as_ref().filter(|it| it.stored_in == cache.stored_epoch()).and_then(|it| it.row.as_ref());
        let Some(head) = head.filter(|head| !RowCodec::is_split(head) && shard.must_read(cache, position, key)) else {
            drop(shard);
            return self.execute(&[key], Access::Browse, now, |keys, _| look(keys[0]));
        };
        probe!("a key is told from its listed row");
        let _stop_on_panic = StopOnPanic(&self.health);
        let served = shard.ledger.layout.served(position, key, Access::Browse).ok_or(Refusal::NotServed)?;
        self.check_not_shut(position, key)?;
        let mut entry = Entry::absent(position, key);
        let read = entry.take_head(&cache.backing, head).and_then(|()| entry.complete_for(&cache.backing, needs));
        read.map_err(|error| self.health.read_failed(error))?;
        let allowance = Allowance::new(self, usize::MAX);
        let mut open =
            OpenKey::new((self, &allowance), &mut entry, served, shard.ledger.epoch, (now, self.draw_time_ms(now)));
        let value = allowance.run(|| look(&mut open))?;
        assert!(!open.is_changed(), "a look has changed its key");
        self.health.check_readable()?;
        Ok(Executed { value, lsn: self.published().lsn, dot: None })
    }
}
