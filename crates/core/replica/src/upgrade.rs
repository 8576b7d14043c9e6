//! What release 0.5.1 left of a damaged value, and turning that into a version with a stand-in.
//!
//! That release dropped the value's key or member, and saved what it had held as a frame, to merge once another cell had
//! sent the payload. The frame has the unsent writes and removals there, and the knowledge.

use cellmesh_crdt::{Frame, KeyDelta, Knowledge, Now, Packed, RING, Removals, Spans, Vector, Version};
use serde::Deserialize;

use crate::{Note, Refusal, Replica, Source};

/// The note with the [`Remnants`] of each salvage.
const REMNANTS: &[u8] = b"replica/remnants";

#[derive(Deserialize)]
struct Remnants {
    #[serde(with = "Packed")]
    known: Knowledge,
    keys: Vec<KeyDelta>,
}

/// Whether a salvage by that release put this in place of a payload.
pub(crate) fn has_old_stand_in(version: &Version) -> bool {
    *version.payload == *b"\xff\xfe a payload that was damaged \xfe\xff"
}

impl Replica {
    /// Merges the saved frames. A start that is cut short does it again, which changes nothing.
    pub(crate) fn merge_remnants(&self) -> Result<(), Refusal> {
        let Some(all) = self.decoded_note::<Vec<Remnants>>(REMNANTS)? else { return Ok(()) };
        if self.loss()?.is_none() {
            self.note_lost_payloads()?;
        }
        let finder = self.loss()?.map_or(self.actor(), |loss| loss.run);
        self.set_accepted(Spans::from_iter([RING.clone()]));
        for Remnants { known, mut keys } in all {
            let parts = keys.iter_mut().flat_map(|delta| &mut delta.units).flat_map(|unit| &mut unit.parts);
            for version in parts.flat_map(|part| &mut part.versions).filter(|version| has_old_stand_in(version)) {
                version.payload = Version::stand_in(version.dot, finder);
            }
            for (span, upto) in known.iter() {
                let (keys, removals) = (KeyDelta::all_within(&keys, span).collect(), Removals::unknown(upto));
                let frame =
                    Frame { swept: true, keys, removals, ..Frame::rise(span.clone(), Vector::default(), upto.clone()) };
                while let Err(refusal) = self.accept(&frame, Source(u64::MAX), Now::default()) {
                    if refusal != Refusal::Busy || !self.write_back()? {
                        return Err(refusal);
                    }
                }
            }
        }
        self.finish_shut_keys(Now::default())?;
        self.set_accepted(Spans::new());
        self.log_notes(vec![Note { name: REMNANTS.into(), value: None }]);
        self.write_back().map(drop)
    }
}
