//! The stored form of a *claim*: a stretch of one actor's writes, which it made under the lives that the claim names.
//!
//! An *open* claim ends at its version's dot, and its actor extends it with each write. A *closed* one has its last dot
//! in its name.
//!
//! A *fallback* is a closed claim by which a new life leaves the writes that are still to come their old end. Nobody asked for
//! that time again, so it gives way to any life or lapse of a cell that had those writes.

use cellmesh_crdt::{Actor, Blob, Dot, Key, Version};

use super::EXPIRY_UNIT;
use super::record::{Dots, NEVER, OWN_SEQUENCE, Record};
use super::stretches::Stretch;
use crate::payload;

/// Ends the payload for a dated key. Releases up to 0.3 stored a time there, or nothing.
const DATED: u64 = 1;

/// The slots in closed claims' names count from 0, and those of fallbacks from here.
const FIRST_FALLBACK_SLOT: u32 = 1 << 20;

pub(super) struct Claim {
    pub record: Record,
    pub first_sequence: u64,
    pub last: Dot,
    pub is_open: bool,
    /// When its line began, if a release up to 0.3 said so.
    pub began_ms: Option<u64>,
}

/// What a claim says of its writes.
#[derive(Default)]
pub(super) struct Terms {
    pub end_ms: u64,
    pub named: Dots,
    pub roots: Dots,
    pub is_dated: bool,
    pub is_fallback: bool,
}

impl Terms {
    pub fn of(record: &Record, end_ms: u64) -> Self {
        let Record { is_dated, is_fallback, .. } = *record;
        Self { end_ms, named: record.named.clone(), roots: record.roots.clone(), is_dated, is_fallback }
    }

    /// The payload of a claim from this write on, or else from the present one.
    pub fn encode(&self, first_sequence: Option<u64>) -> Blob {
        let first_sequence = first_sequence.filter(|first| *first != Dot::PENDING).unwrap_or(OWN_SEQUENCE);
        let (end_ms, form) = (Some(self.end_ms).filter(|end_ms| *end_ms != NEVER), u64::from(self.is_dated) * DATED);
        payload::encode(&(end_ms, first_sequence, &self.named, &self.roots, form))
    }

    /// Adds a closed claim.
    pub fn put_closed(&self, key: &mut dyn Key, (first_sequence, last): Stretch) {
        let first_slot = if self.is_fallback { FIRST_FALLBACK_SLOT } else { 0 };
        let mut names = (first_slot..).map(|slot| payload::encode(&(last.actor, slot, last.sequence)));
        if let Some(name) = names.find(|name| key.unit(EXPIRY_UNIT).is_none_or(|unit| unit.find(name).is_err())) {
            key.put(EXPIRY_UNIT, &name, 0, self.encode(Some(first_sequence)));
        }
    }
}

impl Claim {
    pub fn decode(part: &Blob, version: &Version) -> Option<Self> {
        let ((at_ms, first_sequence, named, roots), rest): ((Option<u64>, u64, Dots, Dots), _) =
            postcard::take_from_bytes(&version.payload).ok()?;
        let first_sequence = if first_sequence == OWN_SEQUENCE { version.dot.sequence } else { first_sequence };
        let closed: Option<(Actor, u32, u64)> = postcard::from_bytes(part).ok();
        let last = closed.map_or(version.dot, |(actor, _, sequence)| Dot { actor, sequence });
        let form = postcard::from_bytes::<u64>(rest).ok();
        let record = Record {
            part: part.clone(),
            dot: version.dot,
            end_ms: at_ms.unwrap_or(NEVER),
            writes: [(first_sequence, last)].into_iter().collect(),
            held: [(first_sequence, last)].into_iter().collect(),
            is_dated: form == Some(DATED),
            named,
            roots,
            is_fallback: closed.is_some_and(|(_, slot, _)| slot >= FIRST_FALLBACK_SLOT),
        };
        Some(Self {
            record,
            first_sequence,
            last,
            is_open: closed.is_none(),
            began_ms: form.filter(|form| *form > DATED),
        })
    }

    /// The names that an actor's open claims can have.
    pub fn open_names(actor: Actor) -> impl Iterator<Item = Blob> {
        (0_u32..).map(move |slot| payload::encode(&(actor, slot)))
    }

    pub fn dots(&self) -> Stretch {
        (self.first_sequence, self.last)
    }

    /// Whether it gives its writes no end, as when a concurrent `EXPIRE` or `PERSIST` has replaced their lives.
    pub fn is_spared(&self) -> bool {
        self.record.end_ms == NEVER
    }
}
