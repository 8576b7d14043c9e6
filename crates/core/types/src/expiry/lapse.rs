//! The stored form of a *lapse*: the writes that had ended when a key was given a new life.
//!
//! They stay stored and hidden, because a dark cell may have given them a longer one. Each lapse takes in the one
//! before, so a key has one however often it starts anew.

use cellmesh_crdt::{Blob, Dot, Unit, Version};
use serde::{Deserialize, Serialize};

use super::LONG_AGO_MS;
use super::life::Life;
use super::record::{Dots, Record};
use super::stretches::Stretches;
use crate::payload;

/// The name of the part that holds a key's lapses.
pub(super) const LAPSES: &[u8] = &[0; 3];

/// The name of the part in which a keeper notes the [`Past`] that it will delete once that is settled.
pub(super) const EARLIER_PAST: &[u8] = &[0, 0, 1];

/// What a cell took for ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Past {
    /// When the last life ended.
    pub ended_ms: u64,
    /// When the key was started anew after that.
    pub restarted_ms: u64,
    pub writes: Stretches,
}

impl Past {
    pub fn read_earlier(expiry: &Unit) -> Option<Self> {
        expiry.versions(EARLIER_PAST).iter().find_map(payload::decode)
    }
}

pub(super) struct Lapse {
    pub record: Record,
    /// When the last life ended.
    pub ended_ms: u64,
    /// When the life before that one ended, or 0.
    pub earlier_ended_ms: u64,
    /// The writes that had ended by then.
    pub earlier: Stretches,
    /// Whether a release up to 0.3 wrote it, which did not say what the key had held.
    pub is_of_0_3: bool,
}

/// Releases up to 0.3 set apart the writes that were made under the last lives, with those lives and their roots.
type Claimed = (Stretches, Dots, Dots);

impl Lapse {
    /// `is_replaced` tells of a life and its roots whether another took its place. That spares no write which one of
    /// the lives saw end.
    pub fn decode(version: &Version, lives: &[Life], is_replaced: impl Fn(Dot, &Dots) -> bool) -> Option<Self> {
        let ((past, earlier_ended_ms, (claimed, named, roots)), rest): ((Past, u64, Claimed), _) =
            postcard::take_from_bytes(&version.payload).ok()?;
        let is_spared = !named.is_empty() && named.iter().all(|life| is_replaced(*life, &roots));
        let spared = lives.iter().fold(claimed.clone(), |left, life| left.without(&life.past.writes));
        let writes = past.writes.with(&if is_spared { claimed.without(&spared) } else { claimed });
        let (held, tail) = postcard::take_from_bytes(rest).unwrap_or_else(|_| (writes.clone(), &[]));
        let record = Record {
            part: Blob::new(LAPSES),
            dot: version.dot,
            end_ms: LONG_AGO_MS,
            held,
            writes,
            is_dated: !rest.is_empty(),
            named: Dots::new(),
            roots: Dots::new(),
            is_fallback: false,
        };
        let earlier = postcard::from_bytes(tail).unwrap_or_default();
        Some(Self { record, ended_ms: past.ended_ms, earlier_ended_ms, earlier, is_of_0_3: rest.is_empty() })
    }

    pub fn encode(past: &Past, earlier_ended_ms: u64, held: &Stretches, earlier: &Stretches) -> Blob {
        payload::encode(&(past, earlier_ended_ms, Claimed::default(), held, earlier))
    }
}
