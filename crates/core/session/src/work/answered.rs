//! The writes that this cell has answered, on any connection and in any run, in the little detail that `WAIT` needs.
//!
//! An entry has one actor's last such write in one map range. Saving each would cost a forwarded write a second sync.
//! So the disk only says that the entry is *open*, from before its first reply until it has been idle for a minute or
//! two. After a restart, the writer is asked how far an open entry went.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use cellmesh_crdt::{Actor, CellId, Dot, HASH_SLOTS, Position, RING, Spans, Vector};
use cellmesh_map::{Map, Stretch, Version};
use cellmesh_mesh::LostDisks;
use cellmesh_replica::{Lsn, Note, Refusal, Replica, StorageError};
use crossbeam_utils::CachePadded;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use crate::forward::Table;

/// Then the entry's place. The value is its writer, and its sequence number unless it is open.
const PREFIX: &[u8] = b"answered1/";
/// It is missing on a disk from before these notes.
const BEGUN: &[u8] = b"answered1-begun";
const TALLIES: usize = 32;

/// Stands for the sequence number of an entry that was open at the last stop.
const UNKNOWN: u64 = u64::MAX;

type Place = (Stretch, Actor);

/// One actor's answered writes in one map range.
#[derive(Clone, Debug)]
pub(crate) struct Writes {
    /// The cell that saved them.
    pub writer: CellId,
    pub stretch: Stretch,
    pub last: Dot,
    /// How many other cells an earlier `WAIT` found to have them.
    pub copies: Copies,
}

/// Which cells a `WAIT` counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Counted {
    All,
    Homes,
}

/// How many cells have some writes, by either count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Copies {
    pub all: usize,
    pub homes: usize,
}

impl Copies {
    pub const NONE: Self = Self { all: 0, homes: 0 };

    pub fn of(self, counted: Counted) -> usize {
        if counted == Counted::All { self.all } else { self.homes }
    }

    pub fn join(self, other: Self) -> Self {
        Self { all: self.all.max(other.all), homes: self.homes.max(other.homes) }
    }
}

#[derive(Clone)]
struct Entry {
    writer: CellId,
    sequence: u64,
    /// Whether it may go further, since it was open at the last stop.
    is_unknown: bool,
    /// The place in the log from which on it is open.
    opened: Option<Lsn>,
    /// Whether it has been written since the last call of [`Answered::close_idle`].
    is_busy: bool,
    /// How many other cells were found to have it all, on the present disks.
    copies: Copies,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Place, Entry>,
    disks: Disks,
}

/// Names the disks that each range is on. Copies that were counted on others may be gone.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Disks {
    pub map_version: Version,
    pub lost: Arc<LostDisks>,
}

/// One thread's latest writes to open entries, each with the place in the log that opened it.
type Tally = BTreeMap<Place, (u64, Lsn)>;

pub(crate) struct Answered {
    replica: Arc<Replica>,
    /// It is locked before any tally.
    state: Mutex<State>,
    tallies: [CachePadded<Mutex<Tally>>; TALLIES],
    /// For each hash slot, the last write that this run has made for another cell, or 0.
    served: OnceLock<Box<[AtomicU64]>>,
}

impl Entry {
    fn new(writer: CellId, sequence: u64) -> Self {
        Self { writer, sequence, is_unknown: false, opened: None, is_busy: false, copies: Copies::NONE }
    }

    fn last(&self, actor: Actor) -> Dot {
        Dot { actor, sequence: if self.is_unknown { UNKNOWN } else { self.sequence } }
    }

    fn raise(&mut self, sequence: u64) {
        (self.sequence, self.is_busy, self.copies) = (sequence.max(self.sequence), true, Copies::NONE);
    }
}

impl Answered {
    pub fn open(replica: Arc<Replica>, cell: &CellId) -> Result<Self, Refusal> {
        let mut state = State::default();
        for (name, value) in replica.notes(PREFIX, b"", usize::MAX)? {
            let place = postcard::from_bytes(&name[PREFIX.len()..]).map_err(StorageError::from)?;
            let (writer, sequence): (_, Option<u64>) = postcard::from_bytes(&value).map_err(StorageError::from)?;
            let (entry, is_open) = (Entry::new(writer, sequence.unwrap_or(0)), sequence.is_none());
            let opened = is_open.then(Lsn::default);
            state.entries.insert(place, Entry { is_unknown: is_open, opened, is_busy: is_open, ..entry });
        }
        if replica.note(BEGUN)?.is_none() {
            for (span, known) in replica.latest(&RING).0.iter() {
                for (stretch, dot) in Stretch::around(span).into_iter().cartesian_product(known.dots()) {
                    if dot.actor.is_of(cell) {
                        state.entries.insert((stretch, dot.actor), Entry::new(cell.clone(), dot.sequence));
                    }
                }
            }
            let notes = state.entries.keys().map(|place| state.note(place));
            // On a full disk, the next start does this again.
            drop(replica.put_notes(notes.chain([Note { name: BEGUN.into(), value: Some(b"".into()) }]).collect()));
        }
        Ok(Self { replica, state: Mutex::new(state), tallies: Default::default(), served: OnceLock::new() })
    }

    /// The last write of each entry whose writer is another cell.
    pub fn forwarded(&self, cell: &CellId) -> Vec<(CellId, Stretch, Dot)> {
        let state = self.gather();
        let entries = state.entries.iter().filter(|(_, entry)| entry.writer != *cell);
        entries.map(|(&(stretch, actor), entry)| (entry.writer.clone(), stretch, entry.last(actor))).collect()
    }

    /// The runs that it has an entry of.
    pub fn runs(&self) -> BTreeSet<Actor> {
        self.state.lock().entries.keys().map(|(_, actor)| *actor).collect()
    }

    /// Notes a write. Its reply may leave once the returned place in the log is synced.
    #[inline]
    pub fn note(&self, writer: &CellId, dot: Dot, positions: &[Position], table: &Table) -> Lsn {
        let tally = &self.tallies[TALLY_INDEX.with(|index| *index)];
        let note_at = |position: &Position| {
            let place = (table.stretch(table.index_of(*position)), dot.actor);
            if let Some((sequence, opened)) = tally.lock().get_mut(&place) {
                *sequence = dot.sequence.max(*sequence);
                return *opened;
            }
            self.note_first(writer, place, dot.sequence, tally)
        };
        positions.iter().map(note_at).max().unwrap_or_default()
    }

    #[cold]
    fn note_first(&self, writer: &CellId, place: Place, sequence: u64, tally: &Mutex<Tally>) -> Lsn {
        let mut state = self.state.lock();
        let entry = state.entries.entry(place).or_insert_with(|| Entry::new(writer.clone(), sequence));
        entry.raise(sequence);
        if entry.opened.is_none() {
            // A full disk cannot take back a write that another cell has saved. The next write tries again.
            entry.opened = self.replica.put_notes(vec![note_of(&place, Some((writer, None)))]).ok();
        }
        let Some(opened) = entry.opened else { return Lsn::default() };
        tally.lock().entry(place).or_insert((sequence, opened));
        opened
    }

    /// Notes a write that this cell has run for another. That one answers for it, but its second try may come here.
    #[inline]
    pub fn note_served(&self, dot: Dot, positions: &[Position]) {
        if dot.actor == self.replica.actor() {
            let served = self.served.get_or_init(|| (0..HASH_SLOTS).map(|_| AtomicU64::new(0)).collect());
            positions
                .iter()
                .for_each(|at| _ = served[usize::from(at.hash_slot())].fetch_max(dot.sequence, Ordering::AcqRel));
        }
    }

    /// The last such write that may have been to this position.
    #[inline]
    pub fn served_at(&self, position: Position) -> Option<Dot> {
        let sequence = self.served.get()?[usize::from(position.hash_slot())].load(Ordering::Acquire);
        (sequence > 0).then(|| Dot { actor: self.replica.actor(), sequence })
    }

    /// Notes a write that this replica has, and another cell ran or answered. It opens no entry, since a restart would then have to ask that cell.
    pub fn note_held(&self, writer: &CellId, dot: Dot, stretch: Stretch) -> Lsn {
        let (mut state, place) = (self.state.lock(), (stretch, dot.actor));
        let entry = state.entries.entry(place).or_insert_with(|| Entry::new(writer.clone(), 0));
        if dot.sequence <= entry.sequence {
            return Lsn::default();
        }
        entry.raise(dot.sequence);
        self.replica.put_notes(vec![state.note(&place)]).unwrap_or_default()
    }

    /// Closes the entries of other writers where this cell has come to run commands itself, for the same reason.
    pub fn close_held(&self, cell: &CellId, table: &Table) {
        let mut state = self.gather();
        let held = state.entries.iter_mut().filter(|((at, _), entry)| entry.writer != *cell && table.has_local(*at));
        let closed = held.filter_map(|(place, entry)| entry.opened.take().map(|_| *place)).collect();
        self.save(&state, closed);
    }

    /// The state, with all that the tallies had.
    fn gather(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        for (place, (sequence, _)) in self.tallies.iter().flat_map(|tally| std::mem::take(&mut *tally.lock())) {
            state.entries.get_mut(&place).into_iter().for_each(|entry| entry.raise(sequence));
        }
        state
    }

    /// The writes that are not known to have this many copies, and the fewest copies of the rest, if there are any.
    pub fn with_fewer_copies_than(
        &self,
        (wanted, counted): (usize, Counted),
        map: &Map,
        disks: &Disks,
    ) -> (Vec<Writes>, Option<usize>) {
        let mut state = self.gather();
        if std::mem::replace(&mut state.disks, disks.clone()) != *disks {
            state.entries.values_mut().for_each(|entry| entry.copies = Copies::NONE);
        }
        self.cut_by_ranges(&mut state, map);
        let lacking = state.entries.iter().filter(|(_, entry)| entry.copies.of(counted) < wanted);
        let writes = lacking.map(|(&(stretch, actor), entry)| Writes {
            writer: entry.writer.clone(),
            stretch,
            last: entry.last(actor),
            copies: entry.copies,
        });
        (
            writes.collect(),
            state.entries.values().map(|entry| entry.copies.of(counted)).filter(|copies| *copies >= wanted).min(),
        )
    }

    /// Gives each entry one list of replicas.
    fn cut_by_ranges(&self, state: &mut State, map: &Map) {
        let spans_ranges = |(stretch, _): &Place, entry: &mut Entry| {
            entry.copies == Copies::NONE && map.range_at(stretch.start).stretch.end < stretch.end
        };
        let mut changed = Vec::new();
        for ((whole, actor), entry) in state.entries.extract_if(.., spans_ranges).collect_vec() {
            changed.push((whole, actor));
            for range in map.ranges_in(whole) {
                let (start, end) = (range.stretch.start.max(whole.start), range.stretch.end.min(whole.end));
                changed.push((Stretch { start, end }, actor));
                let part = state.entries.entry((Stretch { start, end }, actor)).or_insert_with(|| entry.clone());
                part.raise(entry.sequence);
                (part.opened, part.is_unknown) = (part.opened.max(entry.opened), part.is_unknown || entry.is_unknown);
            }
        }
        self.save(state, changed);
    }

    /// Keeps what a `WAIT` has found on these disks: how far the writes went, and how many copies they have.
    pub fn confirm<'a>(&self, found: impl Iterator<Item = (&'a Writes, u64, Copies)>, disks: &Disks) {
        let mut state = self.gather();
        if state.disks != *disks {
            return;
        }
        for (Writes { stretch, last, .. }, sequence, copies) in found.filter(|(_, sequence, _)| *sequence != UNKNOWN) {
            let Some(entry) = state.entries.get_mut(&(*stretch, last.actor)) else { continue };
            entry.is_unknown = false;
            let has_newer = entry.sequence > if last.sequence == UNKNOWN { sequence } else { last.sequence };
            if !has_newer {
                (entry.sequence, entry.copies) = (sequence, copies.join(entry.copies));
            }
        }
    }

    /// Keeps how far entries that were open at the last stop can have gone, by what their writers have in these stretches.
    /// Otherwise each later start would owe all that those have written since.
    pub fn bound(&self, bounds: &[(CellId, Stretch, Vector)], map: &Map, lost: &LostDisks) {
        let mut state = if bounds.is_empty() { return } else { self.gather() };
        self.cut_by_ranges(&mut state, map);
        let mut changed = Vec::new();
        for (&(stretch, actor), entry) in state.entries.iter_mut().filter(|(_, entry)| entry.is_unknown) {
            let covers = |(writer, whole, _): &&(_, Stretch, _)| {
                *writer == entry.writer && whole.contains(stretch.start) && whole.contains(stretch.end)
            };
            if let Some((.., known)) = bounds.iter().find(covers).filter(|_| !lost.may_have_taken(actor)) {
                // Unless it has been written in this run, it is closed too.
                entry.opened.take_if(|_| entry.sequence == 0);
                (entry.sequence, entry.is_unknown) = (known.get(actor).max(entry.sequence), false);
                changed.push((stretch, actor));
            }
        }
        self.save(&state, changed);
    }

    /// Closes the entries that have been idle since the last call, and drops those that a later run of their writer
    /// stands in for. A run on another disk stands in for nothing.
    pub fn close_idle(&self, lost: &LostDisks) {
        let mut state = self.gather();
        let (mut newest, mut changed) = (BTreeMap::<CellId, (Lsn, Actor, Spans)>::new(), Vec::new());
        for (&(stretch, actor), entry) in &mut state.entries {
            if !std::mem::take(&mut entry.is_busy) {
                changed.extend(entry.opened.take().map(|_| (stretch, actor)));
            } else if let Some(opened) = entry.opened.filter(|opened| *opened > Lsn::default()) {
                let run = newest.entry(entry.writer.clone()).or_insert((opened, actor, Spans::new()));
                if run.1 != actor && opened > run.0 {
                    *run = (opened, actor, Spans::new());
                }
                run.2.extend((run.1 == actor).then(|| stretch.span()));
            }
        }
        let is_succeeded = |(stretch, actor): &Place, entry: &mut Entry| {
            let later = newest.get(&entry.writer).filter(|(_, newest, _)| entry.opened.is_none() && newest != actor);
            later.is_some_and(|(.., spans)| spans.gaps(&stretch.span()).next().is_none())
                && !lost.may_have_taken(*actor)
        };
        changed.extend(state.entries.extract_if(.., is_succeeded).map(|(place, _)| place));
        self.save(&state, changed);
    }

    /// On a full disk the notes stay as they were, which covers no less.
    fn save(&self, state: &State, places: Vec<Place>) {
        if !places.is_empty() {
            drop(self.replica.put_notes(places.iter().map(|place| state.note(place)).collect()));
        }
    }
}

impl State {
    fn note(&self, place: &Place) -> Note {
        let closed = |entry: &Entry| (entry.opened.is_none() && !entry.is_unknown).then_some(entry.sequence);
        note_of(place, self.entries.get(place).map(|entry| (&entry.writer, closed(entry))))
    }
}

fn note_of(place: &Place, value: Option<(&CellId, Option<u64>)>) -> Note {
    let name = postcard::to_extend(place, PREFIX.to_vec()).expect("notes are plain data");
    let value = value.map(|value| postcard::to_stdvec(&value).expect("notes are plain data").into());
    Note { name: name.into(), value }
}

thread_local! {
    /// Threads that write share no lock.
    static TALLY_INDEX: usize = {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        THREADS.fetch_add(1, Ordering::Relaxed) % TALLIES
    };
}
