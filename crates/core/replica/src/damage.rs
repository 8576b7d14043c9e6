//! Getting past damage: keep what is sound, forget what is not, and remember where, until it has been refilled.
//!
//! Forgetting a range is a drop, so other replicas refill it like any range that this cell has never had. A
//! [lost payload](crate::lost) needs none of that.

use std::mem::{replace, take};
use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, KeyDelta, Knowledge, Packed, RING, Span, Spans, Vector, Version, probe, without};
use serde::{Deserialize, Serialize};

use crate::recover::WITHHELD;
use crate::store::{Batch, Store, Table};
use crate::upgrade::has_old_stand_in;
use crate::{LostValue, Lsn, Note, Refusal, Replica, StorageError, notes, salvage};

/// The note with the spans that may lack saved writes.
const DAMAGED: &[u8] = b"replica/damaged";
/// The note that a part of the log, or all of the store, was given up, and that [`LOSS`] does not say so yet.
const GAP: &[u8] = b"replica/gap";
/// The note with the [`Loss`].
const LOSS: &[u8] = b"replica/loss";
/// The note with the same for just the spans that are still damaged. Giving up a loss leaves it.
const AWAITED: &[u8] = b"replica/awaited";

/// What damage may have taken. It stays until an operator gives it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The run that found the latest of it.
    pub run: Actor,
    /// Whether nothing tells how much it was, as with the end of the log.
    is_unbounded: bool,
    /// What the cell knew where a salvage dropped rows, or would know where a replay withheld writes.
    #[serde(with = "Packed")]
    forgotten: Knowledge,
}

impl Loss {
    fn after(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            self.is_unbounded |= earlier.is_unbounded;
            self.forgotten.join(&earlier.forgotten);
        }
        self
    }
}

/// Notes in a store that any part of the ring may lack saved writes.
pub fn mark_all_damaged(store: &dyn Store) -> Result<(), StorageError> {
    let mut batch = Batch::default();
    batch.set(Table::Meta, &notes::row_key(GAP), Some(&[]));
    store.write(&batch)?;
    store.flush()
}

impl Replica {
    /// The spans where damage may have taken saved writes. They must not be served until they are refilled.
    pub fn damaged(&self) -> Spans {
        self.damaged.lock().clone()
    }

    /// Reads every row of the store, so that any damage shows. The replica then stops, as after any read.
    pub fn read_all(&self) -> Result<(), StorageError> {
        let (store, all) = (&self.cache.backing.store, &[][..]..&[u8::MAX][..]);
        let read = |table| store.scan(table, all.clone(), &mut |_, _| Ok(ControlFlow::Continue(())));
        Table::ALL.into_iter().try_for_each(read).inspect_err(|error| _ = self.health.read_failed(error.clone()))
    }

    /// Notes that a span is whole again, or that what it lost is given up.
    pub fn mark_refilled(&self, span: &Span) -> Result<Lsn, Refusal> {
        let mut damaged = self.damaged.lock();
        if !damaged.overlaps(span) {
            return Ok(Lsn::default());
        }
        let mut rest = damaged.clone();
        rest.remove(span.clone());
        let lsn = self.put_notes(vec![Note::encoding(DAMAGED, &rest)])?;
        *damaged = rest;
        Ok(lsn)
    }

    /// Notes as whole again wherever all that a salvage dropped has come back, from whichever cells.
    pub fn mark_regained(&self) -> Result<(), Refusal> {
        let damaged = self.damaged();
        let Some(loss) = if damaged.is_empty() { None } else { self.awaited()? }.filter(|loss| !loss.is_unbounded)
        else {
            return Ok(());
        };
        let lacked = self.published().knowledge.lacks(&loss.forgotten);
        // Where the cell knew nothing, the damage may be earlier than this loss.
        let regained = without(&(&damaged & &loss.forgotten.spans()), &lacked);
        regained.iter().try_for_each(|span| self.mark_refilled(span).map(drop))
    }

    /// What the damaged spans wait for. Releases up to 0.5.0 note only the loss.
    fn awaited(&self) -> Result<Option<Loss>, Refusal> {
        let (awaited, loss) = (self.decoded_note::<Loss>(AWAITED)?, self.loss()?);
        Ok(awaited.filter(|awaited| loss.as_ref().is_none_or(|loss| loss.run == awaited.run)).or(loss))
    }

    /// What damage may have taken, unless that was given up.
    pub fn loss(&self) -> Result<Option<Loss>, Refusal> {
        self.decoded_note(LOSS)
    }

    /// The writes that a salvage dropped, where no refill has brought them back, unless they were given up.
    pub fn dropped_writes(&self) -> Result<Knowledge, Refusal> {
        Ok(self.loss()?.map(|loss| loss.forgotten.lacked_by(&self.published().knowledge)).unwrap_or_default())
    }

    /// Whether damage may have taken writes that no refill has brought back, and that were not given up.
    pub fn may_lack_saved_writes(&self) -> Result<bool, Refusal> {
        let is_back = |loss: &Loss| {
            !loss.is_unbounded && self.lost_key_count() == 0 && self.published().knowledge.covers_all(&loss.forgotten)
        };
        Ok(self.loss()?.is_some_and(|loss| !is_back(&loss)))
    }

    /// Gives up what damage may have taken.
    pub fn accept_loss(&self) -> Result<Lsn, Refusal> {
        self.put_notes(vec![Note { name: LOSS.into(), value: None }])
    }

    /// Reads what is damaged, and drops what a salvage left incomplete. It comes after the replay, before all else.
    pub(crate) fn recall_damage(&self) -> Result<(), Refusal> {
        let mut damaged: Spans = self.decoded_note(DAMAGED)?.unwrap_or_default();
        let harm = salvage::noted_harm(|name| self.note(name))?;
        let dropped = harm.as_ref().map(|harm| harm.holes.clone()).unwrap_or_default();
        let is_unbounded = self.note(GAP)?.is_some();
        let mut forgotten = self.withheld_writes()?;
        let withheld = forgotten.spans();
        let found = if is_unbounded { Spans::from_iter([RING.clone()]) } else { &dropped | &withheld };
        if !found.is_empty() {
            forgotten.join(&self.latest(&RING).0.over(dropped.iter()));
            let new = Loss { run: self.actor(), is_unbounded, forgotten };
            let awaited = new.clone().after(self.awaited()?.filter(|_| !damaged.is_empty()));
            damaged = &damaged | &found;
            self.log_notes(vec![
                Note::encoding(LOSS, &new.after(self.loss()?)),
                Note::encoding(AWAITED, &awaited),
                Note::encoding(DAMAGED, &damaged),
                Note { name: GAP.into(), value: None },
            ]);
        }
        self.recall_lost()?;
        if let Some(harm) = harm {
            probe!("a salvaged store is opened");
            self.drop_holes(&dropped)?;
            self.list_stand_ins(&harm.marked)?;
            self.put_notes(salvage::NOTES.map(|name| Note { name: name.into(), value: None }).into())?;
            self.write_back()?;
        }
        if !withheld.is_empty() {
            // Their notes went on without them, and may say that a lost payload has come back.
            self.list_stand_ins(&withheld)?;
            self.log_notes(vec![Note { name: WITHHELD.into(), value: None }]);
        }
        *self.damaged.lock() = damaged;
        Ok(())
    }

    /// Lists the stand-ins that the replay has left of a salvage's, with this run as their finder.
    fn list_stand_ins(&self, marked: &Spans) -> Result<(), Refusal> {
        let is_stand_in = |version: &Version| version.is_lost() || has_old_stand_in(version);
        let (snapshot, mut is_noted) = (self.stored_snapshot(&RING)?, false);
        for span in marked.iter() {
            let mut found = Vec::new();
            snapshot.scan(span, |stored| {
                found.extend(LostValue::all_in(&stored.key, &stored.unit, is_stand_in));
                ControlFlow::Continue(())
            })?;
            for value in found {
                if !replace(&mut is_noted, true) {
                    self.note_lost_payloads()?;
                }
                self.replace_payload(&value, is_stand_in, Version::stand_in(value.dot, self.actor()))?;
                if self.log.is_busy() {
                    self.write_back()?;
                }
            }
        }
        Ok(())
    }

    /// Notes that this run has found payloads to be lost. That shuts no range, and forgets no knowledge.
    pub(crate) fn note_lost_payloads(&self) -> Result<(), Refusal> {
        let new = Loss { run: self.actor(), is_unbounded: false, forgotten: Knowledge::default() };
        let (loss, awaited) = (new.clone().after(self.loss()?), new.after(self.awaited()?));
        self.log_notes(vec![Note::encoding(LOSS, &loss), Note::encoding(AWAITED, &awaited)]);
        Ok(())
    }

    /// Deletes the knowledge in the holes, and what the replay has put there. Nothing else may be running.
    ///
    /// The log can only drop whole positions. So this is not logged, but goes to the store in one batch, which is flushed.
    fn drop_holes(&self, holes: &Spans) -> Result<(), Refusal> {
        self.write_back()?;
        let (cache, snapshot, mut dirtied_bytes) = (&self.cache, self.stored_snapshot(&RING)?, 0);
        for hole in holes.iter() {
            let mut keys = Vec::<KeyDelta>::new();
            snapshot.scan(hole, |unit| {
                if keys.last().is_none_or(|last| last.key != unit.key) {
                    keys.push(KeyDelta {
                        position: unit.position,
                        key: unit.key,
                        whole: true,
                        units: [].into_iter().collect(),
                    });
                }
                ControlFlow::Continue(())
            })?;
            for emptied in keys {
                let mut shard = cache.lock(emptied.position);
                let (entry, ledger) = shard.open(cache, emptied.position, &emptied.key, None)?;
                entry.apply(&cache.backing, ledger.epoch, hole, &emptied)?;
                dirtied_bytes += take(&mut entry.dirtied_bytes);
                ledger.account(entry);
            }
            self.lock_knowledge().set(hole.clone(), Vector::default());
            self.publisher.lock().forget(hole);
        }
        self.log.append_nothing(dirtied_bytes);
        self.write_back()?;
        Ok(cache.backing.store.flush()?)
    }
}
