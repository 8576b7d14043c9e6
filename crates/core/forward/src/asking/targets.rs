//! Where writes have been forwarded lately. The cell has this on its disk before they leave, since after a restart any of them
//! may have run unheard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Spans};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Note, Refusal, Replica, StorageError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Table;

/// Then the target. The value is the longest lease of its writes.
const TARGET_PREFIX: &[u8] = b"targets1/";
/// Then the suspect. The value is its spans.
const SUSPECT_PREFIX: &[u8] = b"suspects1/";

/// A replica that writes were sent to, and their range.
pub(super) type Target = (CellId, Stretch);

/// For each replica, where a write may have run whose answer never came.
pub(super) type Suspects = BTreeMap<CellId, Spans>;

#[derive(Clone, Copy, Debug, Default)]
struct Terms {
    /// No write has a longer lease.
    lease: Duration,
    /// The place in the log that says so.
    saved_at: Lsn,
    /// Whether it has been used lately.
    is_busy: bool,
}

/// A cell's targets and suspects.
pub struct Targets {
    pub(super) replica: Arc<Replica>,
    all: BTreeMap<CellId, BTreeMap<Stretch, Terms>>,
    /// The first place in the log that some write waits for.
    awaited: Option<Lsn>,
    pub(super) suspects: Suspects,
}

impl Targets {
    /// Those that earlier runs have left.
    pub fn open(replica: Arc<Replica>) -> Result<Self, Refusal> {
        let (earlier, suspects) = (load::<Target, _>(&replica, TARGET_PREFIX)?, load(&replica, SUSPECT_PREFIX)?);
        let mut targets = Self { replica, all: BTreeMap::new(), awaited: None, suspects };
        for ((cell, stretch), lease) in earlier {
            targets.all.entry(cell).or_default().insert(stretch, Terms { lease, ..Terms::default() });
        }
        Vec::from_iter(targets.all.keys().cloned()).iter().for_each(|cell| targets.suspect(cell));
        Ok(targets)
    }

    /// Each with its longest lease.
    pub(super) fn list(&self) -> Vec<(Target, Duration)> {
        let all = self.all.iter().flat_map(|(cell, stretches)| stretches.iter().map(move |it| (cell, it)));
        all.map(|(cell, (stretch, terms))| ((cell.clone(), *stretch), terms.lease)).collect()
    }

    /// Notes a write that may take this long to start, and returns whether it may leave now.
    #[inline]
    pub(super) fn admit(&mut self, cell: &CellId, stretch: Stretch, lease: Duration) -> Result<bool, Refusal> {
        let noted = self.all.get_mut(cell).and_then(|stretches| stretches.get_mut(&stretch));
        let saved_at = match noted.filter(|terms| terms.lease >= lease) {
            Some(terms) => {
                terms.is_busy = true;
                terms.saved_at
            }
            None => {
                // A full disk forgets none, so they take little of its reserve.
                let note = note_of(TARGET_PREFIX, &(cell, stretch), Some(&lease));
                let saved_at = self.replica.put_notes_in_reserve(vec![note])?;
                self.all.entry(cell.clone()).or_default().insert(stretch, Terms { lease, saved_at, is_busy: true });
                saved_at
            }
        };
        let is_saved = saved_at <= self.replica.synced();
        if !is_saved {
            self.awaited = Some(self.awaited.map_or(saved_at, |first| first.min(saved_at)));
        }
        Ok(is_saved)
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// Whether a write that had to wait may leave now.
    pub(super) fn take_news(&mut self) -> bool {
        self.awaited.take_if(|first| *first <= self.replica.synced()).is_some()
    }

    /// Some write to this replica has been given up. Its second try may come at any time, so that is kept for good.
    pub(super) fn suspect(&mut self, cell: &CellId) {
        let spans = self.all.get(cell).into_iter().flat_map(BTreeMap::keys).map(|stretch| stretch.span());
        let known = self.suspects.entry(cell.clone()).or_default();
        let all = &*known | &spans.collect::<Spans>();
        if std::mem::replace(known, all) != *known {
            // If the disk has failed, the targets stay on it.
            drop(self.replica.put_notes_in_reserve(vec![note_of(SUSPECT_PREFIX, cell, Some(known))]));
        }
    }

    /// Gives each range its own target where any has come to be local, so that the others do not keep that one's.
    pub(super) fn cut(&mut self, table: &Table) {
        let mut notes = Vec::new();
        for (cell, stretches) in self.all.iter_mut().filter(|_| self.replica.health().is_ok()) {
            let is_cut = |whole: &Stretch, _: &mut _| table.has_local(*whole) && table.clip(*whole) != *whole;
            for (whole, terms) in Vec::from_iter(stretches.extract_if(.., is_cut)) {
                notes.push(note_of(TARGET_PREFIX, &(cell, whole), None::<&Duration>));
                for index in table.index_of(whole.start)..=table.index_of(whole.end) {
                    let part = table.clip(Stretch { start: table.stretch(index).start.max(whole.start), ..whole });
                    let own = stretches.entry(part).or_insert(terms);
                    (own.lease, own.saved_at) = (own.lease.max(terms.lease), own.saved_at.max(terms.saved_at));
                    own.is_busy |= terms.is_busy;
                    notes.push(note_of(TARGET_PREFIX, &(cell, part), Some(&own.lease)));
                }
            }
        }
        self.save(notes);
    }

    /// Forgets the targets that `is_over` picks. It is given each one's mark of recent use, and may clear that.
    pub(super) fn forget(&mut self, mut is_over: impl FnMut(&CellId, Stretch, &mut bool) -> bool) {
        let mut notes = Vec::new();
        for (cell, stretches) in self.all.iter_mut().filter(|_| self.replica.health().is_ok()) {
            let over = stretches.extract_if(.., |stretch, terms| is_over(cell, *stretch, &mut terms.is_busy));
            notes.extend(over.map(|(stretch, _)| note_of(TARGET_PREFIX, &(cell, stretch), None::<&Duration>)));
        }
        self.save(notes);
    }

    /// If the disk takes none of them, what it has covers no less.
    fn save(&self, notes: Vec<Note>) {
        if !notes.is_empty() {
            drop(self.replica.put_notes_in_reserve(notes));
        }
    }
}

fn note_of(prefix: &[u8], name: &impl Serialize, value: Option<&impl Serialize>) -> Note {
    Note {
        name: postcard::to_extend(name, prefix.to_vec()).expect("notes are plain data").into(),
        value: value.map(|value| postcard::to_stdvec(value).expect("notes are plain data").into()),
    }
}

fn load<N: DeserializeOwned + Ord, V: DeserializeOwned>(
    replica: &Replica,
    prefix: &[u8],
) -> Result<BTreeMap<N, V>, Refusal> {
    let notes = replica.notes(prefix, b"", usize::MAX)?.into_iter();
    let read =
        notes.map(|(name, value)| Ok((postcard::from_bytes(&name[prefix.len()..])?, postcard::from_bytes(&value)?)));
    Ok(read.collect::<postcard::Result<_>>().map_err(StorageError::from)?)
}
