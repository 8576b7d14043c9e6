//! What the mesh keeps on disk, as notes in the replica's log.
//!
//! A note is ordered with the data around it: whatever was logged after it is never on disk without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Actor, Border, CellId, Spans};
use cellmesh_map::{Diff, DiffError, DiskId, Map, Range, Stretch, Version};
use cellmesh_replica::{Lsn, Note, Refusal, Replica};
use rangemap::RangeMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::inquiry::SavedInquiries;
use crate::kept_time::Correction;
use crate::lineage::Stamp;
use crate::marks::Mark;
use crate::seal::Seal;

const STATE: &str = "mesh/state";
const BASE_MAP: &str = "mesh/map";
/// The map is saved at each version, so most saves write only the diff from the base.
const MAP_DIFF: &str = "mesh/map-diff";
const PLACE: &str = "mesh/place";
const WHOLE: &str = "mesh/whole";
const INQUIRIES: &str = "mesh/inquiries";
const SEAL: &str = "mesh/map-seal";
const FORMAT: u8 = 1;

/// All that must survive a restart, besides the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub disk: DiskId,
    /// Where the replica may have data.
    pub kept: Spans,
    /// Where it has been filled, with the version of the listing that it was filled for.
    pub filled: RangeMap<Border, Version>,
    /// Where every home has confirmed all that it knows, with the version of that replica list.
    pub handed: RangeMap<Border, Version>,
    /// The map version at its latest drop.
    pub dropped_at: Version,
    /// Whether this disk proved to be an old one, and has not caught up yet.
    pub is_behind: bool,
    /// The hash slots that the map has yet to pin.
    pub pins: BTreeSet<u16>,
    /// How a release up to 0.3 last corrected the wall clock, if it was far off.
    pub correction: Option<Correction>,
    /// The actors of the latest run.
    pub actors: Vec<Actor>,
    /// How far this disk has come.
    pub progress: u64,
    /// How far the disks of other cells were seen to come.
    pub marks: BTreeMap<CellId, Mark>,
    /// Its [`place`](crate::Identity::place) when it last passed the check at start. It has a note of its own.
    #[serde(skip)]
    pub place: u64,
    /// Where it was filled under any listing, and has not handed over since. It has a note of its own too.
    #[serde(skip)]
    pub whole: Spans,
    /// Where every home was in doubt, and some replica has not been heard since. They have a note while there are any.
    #[serde(skip)]
    pub inquiries: SavedInquiries,
}

/// Why the mesh's notes cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum NotebookError {
    /// The replica cannot read them.
    #[error("cannot read the cell's notes: {0}")]
    Replica(#[from] Refusal),
    /// Another release wrote them.
    #[error("the note {0} has a format that this release does not know")]
    Format(&'static str),
    /// The saved map does not fit together.
    #[error("the saved map is damaged: {0}")]
    Map(#[from] DiffError),
}

/// Where a replica that no cell runs on, such as a backup's, was filled and has not handed its keys over.
pub fn whole_spans(replica: &Replica) -> Result<Spans, NotebookError> {
    Ok(Notebook::open(replica, DiskId(0), 0)?.state.whole)
}

/// The map that such a replica's cell had, if any.
pub fn saved_map(replica: &Replica) -> Result<Option<Arc<Map>>, NotebookError> {
    Ok(Notebook::open(replica, DiskId(0), 0)?.map)
}

/// Whether this cell was the last to run on the replica, or none is known to have.
pub fn may_be_data_of(cell: &CellId, replica: &Replica) -> Result<bool, NotebookError> {
    let actors = read::<State>(replica, STATE)?.map(|state| state.actors).unwrap_or_default();
    Ok(actors.is_empty() || actors.iter().any(|actor| actor.is_of(cell)))
}

/// Tells whether the data of one backup has grown out of another's.
pub struct DiskHistory {
    disk: DiskId,
    progress: u64,
    /// The runs that found the disk restored or damaged.
    setbacks: BTreeSet<Actor>,
}

impl DiskHistory {
    /// That of a replica that no cell runs on.
    pub fn of(cell: &CellId, replica: &Replica) -> Result<Self, NotebookError> {
        let State { disk, progress, .. } = Notebook::open(replica, DiskId(0), 0)?.state;
        let lost: crate::fleet::LostDisks = read(replica, crate::fleet::LOST_DISKS_NOTE)?.unwrap_or_default();
        Ok(Self { disk, progress, setbacks: lost.setbacks_of(cell).collect() })
    }

    /// Whether it is the same disk, and is not known to have gone back since.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.disk == earlier.disk && self.progress >= earlier.progress && self.setbacks.is_subset(&earlier.setbacks)
    }
}

/// The state and the map, and how much of them is on disk.
pub(crate) struct Notebook {
    pub state: State,
    pub map: Option<Arc<Map>>,
    pub stamp: Option<Stamp>,
    /// The map's seal, on a field cell that has been given one.
    pub seal: Option<Seal>,
    logged_seal: Option<Seal>,
    /// The version that last changed one of this cell's replica lists. Later ones are logged only along with the state.
    pub needed_version: Version,
    logged_state: Option<State>,
    logged_version: Version,
    /// A version that is on disk, and a later one with the record that will put it there.
    saved_version: Version,
    saving: (Version, Lsn),
    base_version: Version,
    base_bytes: usize,
    lsn: Lsn,
}

impl Notebook {
    /// Reads the notes. A disk that has none takes the given name.
    pub fn open(replica: &Replica, new_disk: DiskId, place: u64) -> Result<Self, NotebookError> {
        let (saved_place, whole) = (read(replica, PLACE)?, read(replica, WHOLE)?);
        let inquiries = read(replica, INQUIRIES)?.unwrap_or_default();
        let logged_state = read(replica, STATE)?.map(|state: State| State {
            place: saved_place.unwrap_or(place),
            whole: whole.unwrap_or_else(|| state.filled.iter().map(|(span, _)| span.clone()).collect()),
            inquiries,
            ..state
        });
        let base = read::<Diff>(replica, BASE_MAP)?.map(|whole| whole.apply_to(None)).transpose()?;
        let map = match read::<Diff>(replica, MAP_DIFF)? {
            Some(diff) => Some(diff.apply_to(base.as_ref())?),
            None => base,
        };
        let state = logged_state.clone().unwrap_or_else(|| State {
            disk: new_disk,
            kept: Spans::new(),
            filled: RangeMap::new(),
            handed: RangeMap::new(),
            dropped_at: 0,
            is_behind: false,
            pins: BTreeSet::new(),
            correction: None,
            actors: Vec::new(),
            progress: 0,
            marks: BTreeMap::new(),
            place,
            whole: Spans::new(),
            inquiries: SavedInquiries::default(),
        });
        let logged_version = map.as_ref().map_or(0, Map::version);
        let (stamp, map) = (map.as_ref().map(Stamp::of), map.map(Arc::new));
        let seal = read::<Seal>(replica, SEAL)?;
        Ok(Self {
            logged_seal: seal.clone(),
            seal,
            state,
            map,
            stamp,
            needed_version: 0,
            logged_state,
            logged_version,
            saved_version: logged_version,
            saving: (logged_version, Lsn::default()),
            base_version: 0,
            base_bytes: 0,
            lsn: Lsn::default(),
        })
    }

    /// The map's version, or 0 while there is none.
    pub fn version(&self) -> Version {
        self.map.as_ref().map_or(0, |map| map.version())
    }

    /// Whether the log has the state as it is now and the map as far as it concerns this cell, synced or not.
    pub fn is_logged(&self) -> bool {
        self.logged_version >= self.needed_version
            && self.logged_seal.is_some() == self.seal.is_some()
            && self.logged_state.as_ref() == Some(&self.state)
    }

    /// Whether the log says that the range was filled, under any listing.
    pub fn has_logged_filling(&self, range: &Range) -> bool {
        self.logged_state.as_ref().is_some_and(|logged| logged.whole.contains(&range.span().start))
    }

    /// Whether a crash now would lose nothing of that.
    pub fn is_saved(&self, replica: &Replica) -> bool {
        self.is_logged() && replica.synced() >= self.lsn
    }

    /// A version that a crash would not take the map below. It advances even while changes never pause.
    pub fn saved_version(&mut self, replica: &Replica) -> Version {
        let (synced, latest) = (replica.synced(), (self.logged_version, self.lsn));
        if let Some((version, _)) = [latest, self.saving].into_iter().find(|(_, lsn)| synced >= *lsn) {
            (self.saved_version, self.saving) = (version, latest);
        }
        self.saved_version
    }

    /// Logs what has changed.
    pub fn log(&mut self, replica: &Replica) -> Result<(), Refusal> {
        if self.is_logged() { Ok(()) } else { self.log_with(|notes| replica.put_notes(notes)) }
    }

    /// The same on a disk that counts as full. No two of these wait for the disk at once.
    pub fn log_in_reserve(&mut self, replica: &Replica) -> Result<(), Refusal> {
        match self.log(replica) {
            Err(Refusal::DiskFull) if replica.synced() >= self.lsn => {
                self.log_with(|notes| replica.put_notes_in_reserve(notes))
            }
            logged => logged,
        }
    }

    /// Drops the stretch, and forgets that it was kept, in one record.
    pub fn drop_stretch(&mut self, replica: &Replica, stretch: Stretch) -> Result<(), Refusal> {
        let before = self.state.clone();
        self.state.kept.remove(stretch.span());
        self.state.handed.remove(stretch.span());
        self.state.whole.remove(stretch.span());
        self.state.dropped_at = self.version();
        self.log_with(|notes| replica.drop_range(stretch.positions(), notes)).inspect_err(|_| self.state = before)
    }

    fn log_with(&mut self, append: impl FnOnce(Vec<Note>) -> Result<Lsn, Refusal>) -> Result<(), Refusal> {
        let mut notes = vec![note(STATE, Some(encode(&self.state))), note(PLACE, Some(encode(&self.state.place)))];
        notes.push(note(WHOLE, Some(encode(&self.state.whole))));
        let inquiries = &self.state.inquiries;
        if self.logged_state.as_ref().is_none_or(|logged| logged.inquiries != *inquiries) {
            notes.push(note(INQUIRIES, (!inquiries.open.is_empty()).then(|| encode(inquiries))));
        }
        let mut base = (self.base_version, self.base_bytes);
        if let Some(map) = self.map.as_ref().filter(|map| map.version() != self.logged_version) {
            let diff = encode(&map.diff_since(self.base_version));
            if diff.len() < self.base_bytes / 8 {
                notes.push(note(MAP_DIFF, Some(diff)));
            } else {
                let whole = encode(&map.diff_since(0));
                base = (map.version(), whole.len());
                notes.extend([note(BASE_MAP, Some(whole)), note(MAP_DIFF, None)]);
            }
        }
        if self.seal != self.logged_seal {
            notes.push(note(SEAL, self.seal.as_ref().map(encode)));
        }
        self.lsn = append(notes)?;
        self.logged_seal.clone_from(&self.seal);
        (self.base_version, self.base_bytes) = base;
        (self.logged_state, self.logged_version) = (Some(self.state.clone()), self.version());
        Ok(())
    }
}

fn note(name: &str, value: Option<Vec<u8>>) -> Note {
    Note { name: name.into(), value: value.map(Into::into) }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("a note can always be encoded")
}

/// Logs a note that is ordered with nothing else.
pub(crate) fn write(replica: &Replica, name: &str, value: &impl Serialize) -> Result<Lsn, Refusal> {
    replica.put_notes(vec![note(name, Some(encode(value)))])
}

pub(crate) fn read<T: DeserializeOwned>(replica: &Replica, name: &'static str) -> Result<Option<T>, NotebookError> {
    replica.note(name.as_bytes())?.map(|bytes| decode(&bytes, name)).transpose()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8], name: &'static str) -> Result<T, NotebookError> {
    bytes.strip_prefix(&[FORMAT]).and_then(|rest| postcard::from_bytes(rest).ok()).ok_or(NotebookError::Format(name))
}
