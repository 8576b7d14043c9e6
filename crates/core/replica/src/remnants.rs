//! What is left of a value whose payload is damaged, and merging that again once another cell has sent the payload.
//!
//! The row of such a value is sound, so the cell still knows every dot in it. A *remnant* is the state that a hole had, as
//! a frame with a [`STAND_IN`] for each damaged payload. A merge never takes a version whose dot it knows, so from then on
//! the frame is as good as a whole one. It brings back the unsent writes in the hole, and the knowledge there.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::{
    Blob, Dot, Frame, KeyDelta, Knowledge, Now, Packed, RING, Removals, Span, Spans, Unit, Vector, overlap,
};
use serde::{Deserialize, Serialize};

use crate::salvage::span_of_unit;
use crate::{Note, Refusal, Replica, Snapshot, Source, StoredUnit};

/// What a salvage copies in place of a damaged payload. The next start takes each out before anything can read it.
pub(crate) const STAND_IN: &[u8] = b"\xff\xfe a payload that was damaged \xfe\xff";
/// The note with the [`Saved`] remnants of each salvage.
const REMNANTS: &[u8] = b"replica/remnants";
/// Remnants stay in memory and are looked at often, so a salvage keeps no more keys and bytes than this.
const KEYS_MAX: usize = 16_384;
const BYTES_MAX: usize = 16 << 20;
/// A hole with more has no remnant. It is a whole key: one whose names are too long for a border, or that the log has grown.
const UNITS_MAX: usize = 1024;

/// The remnants of one salvage.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    #[serde(with = "Packed")]
    known: Knowledge,
    keys: Vec<KeyDelta>,
}

pub(crate) struct Remnant {
    frame: Frame,
    /// The writes whose payloads are stand-ins.
    awaited: Vector,
}

/// Which writes a remnant may bring back: those in `upto`, but for the `awaited`, which must come from another cell.
pub(crate) struct Outline {
    span: Span,
    upto: Vector,
    awaited: Vector,
}

fn stand_ins(unit: &Unit) -> impl Iterator<Item = Dot> {
    let versions = unit.parts.iter().flat_map(|part| &part.versions);
    versions.filter(|version| *version.payload == *STAND_IN).map(|version| version.dot)
}

/// The units in a span, unless they are too many to keep.
fn few_units(snapshot: &Snapshot, span: &Span) -> Result<Option<Vec<StoredUnit>>, Refusal> {
    let mut units = Vec::new();
    snapshot.scan(span, |unit| {
        units.push(unit);
        if units.len() > UNITS_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok((units.len() <= UNITS_MAX).then_some(units))
}

impl Saved {
    fn remnants(&self) -> impl Iterator<Item = Remnant> {
        self.known.iter().map(|(span, upto)| {
            let keys = Vec::from_iter(KeyDelta::all_within(&self.keys, span));
            let dots = keys.iter().flat_map(|key| &key.units).flat_map(stand_ins);
            let awaited = dots.fold(Vector::default(), |awaited, dot| awaited.join(&Vector::from_iter([dot])));
            let (span, base, removals) = (span.clone(), Vector::default(), Removals::unknown(upto));
            Remnant { frame: Frame { span, base, upto: upto.clone(), swept: true, keys, removals }, awaited }
        })
    }
}

impl Replica {
    /// The holes that stand-ins make in these spans, and the note with the remnants of those that no other hole touches.
    pub(crate) fn find_remnants(&self, marked: &Spans, other_holes: &Spans) -> Result<(Spans, Note), Refusal> {
        self.write_back()?;
        let snapshot = self.stored_snapshot(&RING)?;
        let (mut holes, mut saved, mut bytes) = (Spans::new(), Saved::default(), 0);
        for span in marked.iter() {
            holes.extend(self.damaged_members(&snapshot, span)?.unwrap_or_else(|| vec![span.clone()]));
        }
        for hole in holes.iter().filter(|hole| !other_holes.overlaps(hole)) {
            let Some(units) = few_units(&snapshot, hole)? else { continue };
            let more_bytes: usize = units.iter().map(|stored| stored.key.len() + stored.content_bytes()).sum();
            if saved.keys.len() >= KEYS_MAX || bytes + more_bytes > BYTES_MAX {
                continue;
            }
            bytes += more_bytes;
            snapshot.knowledge().pieces(hole).into_iter().for_each(|(piece, known)| saved.known.set(piece, known));
            for stored in units {
                let (unit, StoredUnit { position, key, .. }) = (snapshot.load(&stored, |_| true)?, stored);
                match saved.keys.last_mut().filter(|last| last.key == key) {
                    Some(last) => last.units.push(unit),
                    None => saved.keys.push(KeyDelta { position, key, whole: true, units: [unit].into() }),
                }
            }
        }
        let mut all: Vec<Saved> = self.decoded_note(REMNANTS)?.unwrap_or_default();
        all.push(saved);
        Ok((holes, Note::encoding(REMNANTS, &all)))
    }

    /// The spans of the units with stand-ins, if each is a member beside sound ones. There are none if the log has replaced
    /// them. Any other value takes its key with it, since an older one that came back must not get its deadline.
    fn damaged_members(&self, snapshot: &Snapshot, span: &Span) -> Result<Option<Vec<Span>>, Refusal> {
        let is_member = |stored: &StoredUnit| (self.config.is_member)(&stored.unit);
        let (mut damaged, mut with_sound_member) = (Vec::new(), BTreeSet::new());
        snapshot.scan(span, |stored| {
            if stand_ins(&stored.unit).next().is_some() {
                damaged.push(stored);
            } else if is_member(&stored) {
                with_sound_member.insert(stored.key);
            }
            ControlFlow::Continue(())
        })?;
        let alone = |stored: &StoredUnit| {
            span_of_unit(stored.position, &stored.key, &stored.unit.name)
                .filter(|_| is_member(stored) && with_sound_member.contains(&stored.key))
        };
        Ok(damaged.iter().map(alone).collect())
    }

    pub(crate) fn load_remnants(&self) -> Result<(), Refusal> {
        let saved: Vec<Saved> = self.decoded_note(REMNANTS)?.unwrap_or_default();
        let remnants = Vec::from_iter(saved.iter().flat_map(Saved::remnants));
        let outline = |Remnant { frame, awaited }: &Remnant| Outline {
            span: frame.span.clone(),
            upto: frame.upto.clone(),
            awaited: awaited.clone(),
        };
        *self.remnant_outlines.lock() = remnants.iter().map(outline).collect();
        *self.remnants.lock() = remnants;
        Ok(())
    }

    /// Whether a write is missing in this span, and a remnant may yet bring it back. Keys may be locked meanwhile.
    pub fn waits_in_remnant(&self, span: &Span, dot: Dot) -> bool {
        let hole = |it: &Outline| overlap(&it.span, span).filter(|_| it.upto.has(dot) && !it.awaited.has(dot));
        let holes = Vec::from_iter(self.remnant_outlines.lock().iter().filter_map(hole));
        holes.iter().any(|hole| !self.latest(hole).0.least(hole).has(dot))
    }

    /// Merges what was left of damaged values, wherever their payloads have come back. Call it now and then, from the
    /// thread that drops ranges.
    ///
    /// A remnant is given up once its span is served again and an operator has accepted the loss.
    pub fn merge_remnants(&self, now: Now) -> Result<(), Refusal> {
        let mut remnants = self.remnants.lock();
        if remnants.is_empty() {
            return Ok(());
        }
        let (known, damaged, is_given_up) = (self.latest(&RING).0, self.damaged(), self.loss()?.is_none());
        remnants.retain(|Remnant { frame, awaited }| {
            let has_payloads = |(_, known): &(Span, Vector)| known.believed_by(&frame.upto).covers(awaited);
            let is_ready = known.pieces(&frame.span).iter().all(has_payloads);
            let is_merged = is_ready && self.accept(frame, Source(u64::MAX), now).is_ok();
            !is_merged && (!is_given_up || damaged.overlaps(&frame.span))
        });
        // Until then a restart merges them all again, which changes nothing.
        if remnants.is_empty() {
            self.put_notes(vec![Note { name: Blob::from(REMNANTS), value: None }])?;
            self.remnant_outlines.lock().clear();
        }
        Ok(())
    }
}
