//! A fast backlog's large payloads are *stowed*: written once, to a sorted file that the store takes in ahead of their merge.
//!
//! Each gets a number that no other payload has, so the file hides no write and needs no key locked. Until a merge *adopts*
//! it, by naming that number in its row, nothing reads it. That merge logs a [stand-in](Version::stand_in) with the number
//! in place of the payload, and a replay *redeems* that from the store.
//!
//! The payloads of one file are a *lot*. A note lists them from before they are in the store, until a batch has deleted those
//! that were not adopted. See `journal/stowing-payloads.md`.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use cellmesh_crdt::{Actor, Blob, Frame, KeyDelta, Position, Version, probe};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cache::Epoch;
use crate::cache::entry::FEW_UNITS;
use crate::store::row::{Fingerprint, Place};
use crate::store::{Batch, Change, Store, Table, row_key, take};
use crate::{Note, Refusal, Replica, StorageError, notes};

/// The number of a lot's first payload follows. The note has the position of each.
const PREFIX: &[u8] = b"replica/stowed/";
/// Larger payloads are squeezed only in the store, so a replay could not tell their form.
const PAYLOAD_BYTES_MAX: usize = 512 << 10;
/// After a lot that was mostly written in vain, so many are not.
const PAUSED_LOTS: usize = 8;

/// Stowed payloads. Merges adopt them for as long as some clone of this is kept.
#[derive(Clone)]
pub struct Lot(Arc<Payloads>);

impl PartialEq for Lot {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

struct Payloads {
    first_number: u64,
    /// In the order of their rows and numbers.
    all: Vec<Stowed>,
    /// Whether the store has them, once that is settled. Another link may bring the same versions sooner, and must then log them.
    is_ingested: OnceLock<bool>,
    ended: Arc<Mutex<Vec<Ended>>>,
}

pub(crate) struct Stowed {
    head: Vec<u8>,
    /// That of its item and dot.
    hash: u64,
    pub number: u64,
    is_adopted: AtomicBool,
}

/// A lot that no merge can use any more.
pub(crate) struct Ended {
    first_number: u64,
    /// The keys of those of its payloads that were not adopted.
    orphans: Vec<Vec<u8>>,
    was_in_vain: bool,
}

impl Drop for Payloads {
    fn drop(&mut self) {
        let orphans = self.all.iter().filter(|it| !it.is_adopted.load(Ordering::Relaxed));
        let orphans = Vec::from_iter(orphans.map(Stowed::row_key));
        let was_in_vain = orphans.len() > self.all.len() / 2 + 1;
        self.ended.lock().push(Ended { first_number: self.first_number, orphans, was_in_vain });
    }
}

impl Stowed {
    fn row_key(&self) -> Vec<u8> {
        Place::Stowed(self.number).row_key(&self.head)
    }

    /// A row that is sure to be logged names it.
    pub fn adopt(&self) {
        probe!("a stowed payload is adopted");
        self.is_adopted.store(true, Ordering::Relaxed);
    }

    /// What the log has in its place.
    pub fn stand_in(&self, version: &Version) -> Blob {
        Version::stand_in(version.dot, Actor(self.number))
    }
}

impl Lot {
    /// Whether its file is still on its way into the store. A merge would have to log the payloads meanwhile.
    pub fn is_being_written(&self) -> bool {
        self.0.is_ingested.get().is_none()
    }

    fn write(&self, payloads: &[Blob], store: &dyn Store) -> Result<(), StorageError> {
        let mut writer = store.sorted_writer();
        for (stowed, payload) in self.0.all.iter().zip(payloads) {
            writer.add(Change { table: Table::Payloads, key: &stowed.row_key(), value: Some(payload) })?;
        }
        store.ingest_payloads(writer.finish()?)
    }

    /// The payload of a version in this row, if it is here and free. The caller holds the lock of its span.
    pub(crate) fn find(&self, head: &[u8], hash: u64) -> Option<&Stowed> {
        let of_row = self.0.all[self.0.all.partition_point(|it| *it.head < *head)..].iter();
        of_row.take_while(|it| it.head == head).find(|it| it.hash == hash && !it.is_adopted.load(Ordering::Relaxed))
    }
}

/// A replica's lots.
#[derive(Default)]
pub(crate) struct Stowage {
    state: Mutex<State>,
    /// The place of the last merge that adopted payloads. They take memory until it is published, and links wait for them.
    pub adopted_at: AtomicU64,
    /// Each lot that is being written has a clone.
    writers: Arc<()>,
    ended: Arc<Mutex<Vec<Ended>>>,
}

#[derive(Default)]
struct State {
    open: Vec<Weak<Payloads>>,
    lots_made: u64,
    paused_lots: usize,
    /// The epoch of the last drop, until the store has it durably. Its replay would delete what was stowed after it.
    unflushed_drop: Option<Epoch>,
}

impl Stowage {
    /// Those that a merge may adopt from.
    pub fn open_lots(&self) -> Vec<Lot> {
        let open = Vec::from_iter(self.state.lock().open.iter().filter_map(Weak::upgrade));
        open.into_iter().filter(|lot| lot.is_ingested.get() == Some(&true)).map(Lot).collect()
    }

    /// The drop may take payloads of the open lots with it, so no more are adopted from those.
    pub fn note_drop(&self, epoch: Epoch) {
        let mut state = self.state.lock();
        state.unflushed_drop = Some(epoch);
        state.open.clear();
    }

    pub fn note_flushed(&self, epoch: Epoch) {
        self.state.lock().unflushed_drop.take_if(|dropped_in| *dropped_in <= epoch);
    }

    /// The lots that are no longer used, for the batch of an epoch that ends after this call.
    pub fn take_ended(&self) -> Vec<Ended> {
        let ended = std::mem::take(&mut *self.ended.lock());
        if ended.iter().any(|lot| lot.was_in_vain) {
            self.state.lock().paused_lots = PAUSED_LOTS;
        }
        ended
    }

    fn open(&self, mut all: Vec<Stowed>, seed: u64) -> Option<Lot> {
        let mut state = self.state.lock();
        if state.unflushed_drop.is_some() || state.paused_lots > 0 {
            state.paused_lots = state.paused_lots.saturating_sub(1);
            return None;
        }
        state.lots_made += 1;
        // Rows keep their numbers when a fill copies them, so those of all cells and runs must differ.
        let first_number = xxh3_64_with_seed(&state.lots_made.to_le_bytes(), seed) >> 1;
        all.iter_mut().zip(first_number..).for_each(|(stowed, number)| stowed.number = number);
        let lot = Arc::new(Payloads { first_number, all, is_ingested: OnceLock::new(), ended: self.ended.clone() });
        state.open.retain(|lot| lot.strong_count() > 0);
        state.open.push(Arc::downgrade(&lot));
        Some(Lot(lot))
    }
}

impl Ended {
    /// Deletes what is left of it. The batch must have its epoch's notes already.
    pub fn write(self, batch: &mut Batch) {
        self.orphans.into_iter().for_each(|row| batch.set_payload(row, None));
        batch.set(Table::Meta, &notes::row_key(&note_name(self.first_number)), None);
    }
}

fn note_name(first_number: u64) -> Blob {
    Blob::fused(PREFIX, &first_number.to_be_bytes())
}

impl Replica {
    /// The payloads of a frame that could be stowed, each with its key and the hash of its item and dot.
    fn stowable<'a>(&'a self, frame: &'a Frame) -> impl Iterator<Item = (&'a KeyDelta, u64, &'a Blob)> {
        let is_large =
            |it: &&Version| self.cache.backing.codec.belongs_apart(it) && it.payload.len() <= PAYLOAD_BYTES_MAX;
        let keys = frame.keys.iter().take_while(|_| frame.swept).filter(|delta| delta.units.len() <= FEW_UNITS);
        let units = keys.flat_map(|delta| delta.units.iter().map(move |unit| (delta, unit)));
        let parts = units.flat_map(|(delta, unit)| unit.parts.iter().map(move |part| (delta, unit, part)));
        parts.flat_map(move |(delta, unit, part)| {
            let versions = part.versions.iter().filter(is_large);
            versions.map(move |it| (delta, Fingerprint::hash(&unit.name, &part.name, it.dot), &it.payload))
        })
    }

    /// How much of a frame [`Self::stow`] could keep out of the log.
    pub fn stowable_bytes(&self, frame: &Frame) -> usize {
        self.stowable(frame).map(|(.., payload)| payload.len()).sum()
    }

    pub(crate) fn has_unpublished_lot(&self) -> bool {
        let adopted_at = self.cache.stowage.adopted_at.load(Ordering::Relaxed);
        adopted_at > 0 && self.published().lsn.0 < adopted_at
    }

    /// Whether any lot is being written. The process must not end meanwhile.
    pub fn is_stowing(&self) -> bool {
        Arc::strong_count(&self.cache.stowage.writers) > 1
    }

    /// Begins to stow the large payloads of frames that are about to be merged, unless they had better go by the log.
    ///
    /// That takes several syncs on another thread, so it is worth it only for some megabytes.
    pub fn stow<'a>(&self, frames: impl IntoIterator<Item = &'a Frame>) -> Result<Option<Lot>, Refusal> {
        let mut found = Vec::new();
        for (KeyDelta { position, key, .. }, hash, payload) in frames.into_iter().flat_map(|it| self.stowable(it)) {
            if self.cache.lock(*position).find(*position, key).is_none() {
                let head = row_key::head(*position, key);
                found.push((Stowed { head, hash, number: 0, is_adopted: false.into() }, (*position, payload.clone())));
            }
        }
        found.sort_by(|(left, _), (right, _)| left.head.cmp(&right.head));
        let (all, (positions, payloads)): (Vec<_>, (Vec<_>, Vec<_>)) = found.into_iter().unzip();
        // A compaction may copy them.
        let bytes = 2 * payloads.iter().map(|it| it.len()).sum::<usize>();
        let has_room = self.has_room(bytes) && self.may_ingest(bytes as u64);
        // A flush for each lot would leave a busy store more small files than it can compact.
        let needs_no_flush = |(first, last): (&Stowed, &Stowed)| {
            !self.cache.backing.store.has_unflushed_payloads(&first.head[..]..&last.head[..])
        };
        if !all.first().zip(all.last()).is_some_and(needs_no_flush)
            || !has_room
            || self.health().is_err()
            || self.owes_more_than_fits()
        {
            return Ok(None);
        }
        let Some(lot) = self.cache.stowage.open(all, self.cache.backing.hash_seed) else { return Ok(None) };
        let noted = self.log_notes(vec![Note::encoding(&note_name(lot.0.first_number), &positions)]);
        if self.synced() < noted {
            self.write_log()?;
        }
        let (backing, writer) = (&self.cache.backing, self.cache.stowage.writers.clone());
        let (written, store, health) = (lot.clone(), backing.store.clone(), self.health.clone());
        backing.readers.spawn_write(Box::new(move || {
            let outcome = written.write(&payloads, &*store).map_err(|error| health.write_failed(error));
            written.0.is_ingested.get_or_init(|| outcome.is_ok());
            drop((written, store, writer));
        }));
        Ok(Some(lot))
    }

    /// Gives a logged merge's key its stowed payloads back. One that damage has taken keeps its stand-in.
    pub(crate) fn redeem(&self, delta: &mut KeyDelta) -> Result<(), StorageError> {
        let versions = delta.units.iter_mut().flat_map(|unit| &mut unit.parts).flat_map(|part| &mut part.versions);
        for (Actor(number), version) in versions.filter_map(|version| Some((version.finder()?, version))) {
            let row = Place::Stowed(number).row_key(&row_key::head(delta.position, &delta.key));
            match self.cache.backing.store.get(Table::Payloads, &row) {
                Ok(Some(payload)) => {
                    probe!("a stowed payload is redeemed");
                    version.payload = payload;
                }
                Ok(None) | Err(StorageError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Ends the lots of earlier runs. The store must have all that was replayed.
    pub(crate) fn end_old_lots(&self) -> Result<(), Refusal> {
        let mut batch = Batch::default();
        for (name, positions) in self.notes(PREFIX, &[], usize::MAX)? {
            let first_number = u64::from_be_bytes(*name.last_chunk().expect("the prefix alone is longer"));
            let mut ended = Ended { first_number, orphans: Vec::new(), was_in_vain: false };
            for (position, number) in take::<Vec<Position>>(&mut &positions[..])?.into_iter().zip(first_number..) {
                match self.orphan_at(position, number) {
                    Err(StorageError::Damaged(_)) => {}
                    orphan => ended.orphans.extend(orphan?),
                }
            }
            ended.write(&mut batch);
        }
        if batch.changes().next().is_some() {
            self.cache.backing.store.write(&batch)?;
        }
        Ok(())
    }

    /// The key of the payload with this number, if it is in the store and no row names it.
    fn orphan_at(&self, position: Position, number: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let (backing, mut head) = (&self.cache.backing, None);
        let rows = row_key::span(&cellmesh_crdt::Border::around(position..=position));
        backing.store.scan(Table::Payloads, row_key::borrow(&rows), &mut |row, _| {
            head = row.strip_suffix(&number.to_be_bytes()).map(<[u8]>::to_vec);
            Ok(if head.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        let (Some(head), place) = (head, Place::Stowed(number)) else { return Ok(None) };
        let row = backing.store.get(Table::Items, &head)?.map(|row| backing.codec.decode(None, &row)).transpose()?;
        Ok(row.is_none_or(|row| row.apart.iter().all(|apart| apart.place != place)).then(|| place.row_key(&head)))
    }
}
