//! What a field cell has heard that homes have on their disks. It only grows, and is saved in two notes.
//!
//! A core cell writes only where it is a home, and nothing leaves it before it is on its disk. So its own writes are homed
//! however they came here, and expiry and collection never make a key unsent.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Knowledge, Packed, RING, Span, Vector};
use serde::{Deserialize, Serialize};

use crate::{Lsn, Note, Refusal, Replica};

/// Most of a knowledge is about actors that have ended, so it is saved whole only now and then.
const WHOLE: &[u8] = b"unsent/homed";
/// What was heard since, and the core cells.
const LATER: &[u8] = b"unsent/homed-later";

/// What no client has asked about is saved this often.
const SAVE_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct Homed {
    pub known: Knowledge,
    /// The [name bits](Actor::name_bits) that only core cells have, in order.
    core_names: Vec<u32>,
}

impl Homed {
    /// Whether it is that of a field cell with a map.
    pub fn is_heard(&self) -> bool {
        !self.core_names.is_empty()
    }

    pub fn is_of_core(&self, actor: Actor) -> bool {
        actor == Actor::ROUND || self.core_names.binary_search(&actor.name_bits()).is_ok()
    }

    /// The entries of some knowledge that are not homed, place by place.
    pub fn lacked_of(&self, other: &Knowledge) -> Knowledge {
        let lacked = |homed: &Vector, all: &Vector| all.beyond(homed).filter(|it| !self.is_of_core(it.actor)).collect();
        Vec::from_iter(self.known.gains(other).map(|(span, homed, all)| (span, lacked(homed, all)))).into()
    }
}

#[derive(Serialize, Deserialize)]
struct Saved(#[serde(with = "Packed")] Knowledge, Vec<u32>);

#[derive(Default)]
pub(super) struct Hearing {
    homed: Arc<Homed>,
    /// The writes that reads can show before they are merged.
    fetched: Knowledge,
    /// What the first note has, and its size.
    whole: (Knowledge, usize),
    is_unsaved: bool,
    /// The place in the log of the last notes, and the uptime from which the next are due.
    lsn: Lsn,
    save_from: Duration,
}

impl Replica {
    pub(crate) fn homed_now(&self) -> Arc<Homed> {
        self.unsent.hearing.lock().homed.clone()
    }

    /// What this field cell has heard that homes have on their disks, but for the keys whose payloads it doubts.
    pub fn homed(&self) -> Knowledge {
        let mut known = self.homed_now().known.clone();
        self.leave_out_doubted(&mut known);
        known
    }

    /// Adds to that, and returns whether any of it is news.
    pub fn note_homed(&self, known: &Knowledge) -> bool {
        let hearing = &mut *self.unsent.hearing.lock();
        let is_news = !hearing.homed.known.covers_all(known);
        if is_news {
            Arc::make_mut(&mut hearing.homed).known.join(known);
            hearing.is_unsaved = true;
        }
        is_news
    }

    /// The same for one span.
    pub fn note_homed_in(&self, span: &Span, known: &Vector) {
        self.note_homed(&vec![(span.clone(), known.clone())].into());
    }

    /// Names the core cells and the others, so that the writes of the first count as homed.
    pub fn set_core_cells<'a>(&self, cells: impl Iterator<Item = (&'a CellId, bool)>) {
        let (mut core_names, mut field_names) = (Vec::new(), Vec::new());
        for (actor, is_core) in cells.map(|(cell, is_core)| (Actor::of_cell(cell, 0), is_core)) {
            let names = if is_core { &mut core_names } else { &mut field_names };
            names.extend([actor.name_bits(), actor.other_name_bits()]);
        }
        core_names.retain(|name| !field_names.contains(name));
        core_names.sort_unstable();
        let hearing = &mut *self.unsent.hearing.lock();
        if hearing.homed.core_names != core_names {
            (Arc::make_mut(&mut hearing.homed).core_names, hearing.is_unsaved) = (core_names, true);
        }
    }

    /// Says that reads of a key can show these writes before they are merged, so that links ask about them too.
    pub fn note_fetched_unsent(&self, key: &Span, writes: &Vector) {
        let known = self.published().knowledge;
        // One stretch for each key would be too many.
        let (span, news) =
            (known.stretches_over(key.clone()).next().unwrap_or(key), writes.lacked_by(&known.least(key)));
        self.unsent.hearing.lock().fetched.raise(span, &news);
    }

    /// The entries of the published knowledge, and of fetched keys, that are not homed.
    pub fn unhomed(&self) -> Knowledge {
        let (known, homed) = (self.published().knowledge, self.homed_now());
        let mut unhomed = homed.lacked_of(&known);
        let fetched = &mut self.unsent.hearing.lock().fetched;
        *fetched = homed.lacked_of(&fetched.lacked_by(&known));
        unhomed.join(fetched);
        unhomed
    }

    /// Saves what was heard. Returns the place in the log after which no crash takes it, unless the disk takes no note.
    pub fn save_homed(&self) -> Lsn {
        let hearing = &mut *self.unsent.hearing.lock();
        if self.check_reserve_for_notes().is_err() {
            return Lsn::default();
        }
        if std::mem::take(&mut hearing.is_unsaved) {
            let Homed { known, core_names } = &*hearing.homed;
            let later = |later| Note::encoding(LATER, &Saved(later, core_names.clone()));
            let bytes_of = |note: &Note| note.value.as_ref().map_or(0, |value| value.len());
            let mut notes = vec![later(known.beyond(&hearing.whole.0))];
            if 2 * bytes_of(&notes[0]) > hearing.whole.1 {
                notes = vec![later(Knowledge::default()), Note::encoding(WHOLE, &Saved(known.clone(), Vec::new()))];
                hearing.whole = (known.clone(), bytes_of(&notes[1]));
            }
            hearing.lsn = self.log_riding_notes(notes);
        }
        hearing.lsn
    }

    /// The same unless that was done just now. Returns the uptime at which it must then be called again.
    pub fn save_homed_when_due(&self, uptime: Duration) -> Option<Duration> {
        let mut hearing = self.unsent.hearing.lock();
        if !hearing.is_unsaved || uptime < hearing.save_from {
            return hearing.is_unsaved.then_some(hearing.save_from);
        }
        hearing.save_from = uptime + SAVE_GAP;
        drop(hearing);
        self.save_homed();
        None
    }

    /// Follows the drop of a range. What was heard of it stays true, and keeps its keys sent if a neighbour brings them back.
    /// So that is forgotten only once earlier drops have left too much.
    pub(crate) fn forget_homed(&self, span: &Span) {
        const DROPPED_BYTES_MAX: usize = 256 << 10;
        self.unsent.cleared.lock().clear();
        *self.unsent.walked.lock() = Default::default();
        let mut wanted = &self.accepted() | &self.latest(&RING).0.spans();
        wanted.insert(span.clone());
        let hearing = &mut *self.unsent.hearing.lock();
        hearing.fetched.set(span.clone(), Vector::default());
        let kept = hearing.homed.known.over(wanted.iter());
        if hearing.homed.known.memory_bytes() > kept.memory_bytes() + DROPPED_BYTES_MAX {
            (Arc::make_mut(&mut hearing.homed).known, hearing.whole) = (kept, Default::default());
        }
    }

    /// Reads the notes back, and returns whether there are any.
    pub(crate) fn recall_homed(&self) -> Result<bool, Refusal> {
        let (Some(Saved(whole, _)), Some(Saved(later, core_names))) =
            (self.decoded_note(WHOLE)?, self.decoded_note(LATER)?)
        else {
            return Ok(false);
        };
        self.unsent.hearing.lock().homed = Arc::new(Homed { known: Knowledge::joined([&whole, &later]), core_names });
        Ok(true)
    }
}
