//! The stored form of a *life*: what `EXPIRE`, `PERSIST` or `SET … EX` writes.

use cellmesh_crdt::{Blob, Dot, Version};
use smallvec::{SmallVec, smallvec};

use super::lapse::Past;
use super::record::{Dots, NEVER, OWN_SEQUENCE, Record};
use super::stretches::{Stretch, Stretches, only, up_to};
use crate::payload;

/// The name of the part that holds a key's lives.
pub(crate) const DEADLINES: &[u8] = b"";

/// One of these follows a life's first fields. Releases up to 0.3 stored a time there, or nothing.
const DATED: u64 = 1;
const UNDATED: u64 = 2;

/// The last fields are mostly empty, and their zero bytes are not stored.
const LEFT_OFF: [u8; 16] = [0; 16];

/// What the key held. It is empty if that is just what was written with the life.
type Held = SmallVec<[Stretch; 2]>;

/// What follows the form, as [`NewLife::encode`] lists it.
type Rest = (Held, Option<Dot>, u64, Past, u64, Stretches, u64);

pub(super) struct Life {
    /// Its writes are those that its setter saw, and did not take for ended.
    pub record: Record,
    /// The highest dot of each other actor that its setter saw, among the key's writes and the lives of its line.
    pub seen: Dots,
    /// The latest time in its line so far.
    pub latest_ms: u64,
    /// Some writes of the key from before `SET … EX` replaced it.
    pub origin: Option<Stretch>,
    /// What its setter took for ended.
    pub past: Past,
    /// When its line began. It is the version's time.
    pub began_ms: u64,
    /// When it was set, if its time had passed by then and so is not stored. Otherwise 0.
    pub cut_at_ms: u64,
    /// Whether a release up to 0.3 set it. Those did not say what the key held, nor what a `PERSIST` saw.
    pub is_of_0_3: bool,
}

/// A life that is being set.
pub(super) struct NewLife {
    pub at_ms: Option<u64>,
    pub roots: Dots,
    pub seen: Dots,
    pub is_dated: bool,
    pub held: Stretches,
    pub latest_ms: u64,
    pub origin: Option<Stretch>,
    pub past: Past,
    /// The writes up to `seen` that the cell had for only a part of the key, and that it leaves out.
    pub unseen: Stretches,
    pub cut_at_ms: u64,
}

impl NewLife {
    pub fn encode(&self) -> Blob {
        let start = (self.at_ms, &self.roots, &self.seen, if self.is_dated { DATED } else { UNDATED });
        let latest_ms = if Some(self.latest_ms) == self.at_ms { 0 } else { self.latest_ms };
        let stored = |sequence| if sequence == Dot::PENDING { OWN_SEQUENCE } else { sequence };
        let held =
            self.held.iter().map(|(first, last)| (stored(first), Dot { sequence: stored(last.sequence), ..last }));
        let held = if self.held.firsts().all(|first| first.is_pending()) { Held::new() } else { held.collect() };
        let origin = self.origin.map(|(sequence, last)| Dot { sequence, ..last });
        let origin_length = self.origin.map_or(0, |(first, last)| last.sequence - first);
        let whole =
            payload::encode(&(start, held, origin, latest_ms, &self.past, self.cut_at_ms, &self.unseen, origin_length));
        let zeros = whole.iter().rev().take(LEFT_OFF.len()).take_while(|byte| **byte == 0).count();
        whole.slice(..whole.len() - zeros)
    }
}

impl Life {
    pub fn decode(version: &Version) -> Option<Self> {
        let ((at_ms, roots, seen), rest): ((Option<u64>, Dots, Dots), _) =
            postcard::take_from_bytes(&version.payload).ok()?;
        let (dot, (form, rest)) = (version.dot, postcard::take_from_bytes(rest).unwrap_or((0, &[])));
        let all_seen: Stretches = seen.iter().copied().chain([dot]).map(up_to).collect();
        let (is_of_0_3, rest) = (![DATED, UNDATED].contains(&form), payload::join(&[rest, &LEFT_OFF]));
        let (held, origin, latest_ms, past, cut_at_ms, unseen, origin_length): Rest = match is_of_0_3 {
            true => postcard::from_bytes(&rest)
                .map(|(origin, past)| (all_seen.iter().collect(), origin, form, past, 0, Stretches::default(), 0))
                .ok()?,
            false => postcard::from_bytes(&rest).ok()?,
        };
        let origin = origin.map(|it| (it.sequence, Dot { sequence: it.sequence.saturating_add(origin_length), ..it }));
        let holds_only_own = held.is_empty();
        let roots = if roots.is_empty() { smallvec![dot] } else { roots };
        let own = |sequence| if sequence == OWN_SEQUENCE { dot.sequence } else { sequence };
        let held = held.into_iter().map(|(first, last)| (own(first), Dot { sequence: own(last.sequence), ..last }));
        let held: Stretches = held.chain(holds_only_own.then_some(only(dot))).chain(origin).collect();
        let record = Record {
            part: Blob::new(DEADLINES),
            dot,
            end_ms: at_ms.unwrap_or(NEVER),
            writes: all_seen.without(&past.writes).without(&unseen),
            held: held.without(&past.writes),
            is_dated: form == DATED,
            named: smallvec![dot],
            roots,
            is_fallback: false,
        };
        let latest_ms = latest_ms.max(at_ms.unwrap_or_default());
        Some(Self { record, seen, latest_ms, origin, past, began_ms: version.time_ms, cut_at_ms, is_of_0_3 })
    }

    /// The highest dot of each actor that its setter saw.
    pub fn all_seen(&self) -> impl Iterator<Item = Dot> {
        self.seen.iter().copied().chain([self.record.dot])
    }

    /// Whether it took the place of a life of this line.
    pub fn replaced(&self, life: Dot, roots: &Dots) -> bool {
        let saw = |last: Dot| last.actor == life.actor && last.sequence >= life.sequence;
        self.record.is_in_line(roots) && self.record.dot != life && self.all_seen().any(saw)
    }

    pub fn has_time(&self) -> bool {
        self.record.end_ms != NEVER
    }
}
