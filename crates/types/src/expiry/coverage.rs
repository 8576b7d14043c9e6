//! The stored form of deadlines, and which writes they cover.

use cellmesh_crdt::{Actor, Blob, Dot, Unit, Vector, Version};
use smallvec::SmallVec;

use crate::payload;

/// The part whose versions are deadlines. Each other part of the expiry's unit is one actor's *claim*: the stretch of
/// its writes that it made under the deadlines that the claim names.
pub(super) const DEADLINES: &[u8] = b"";

/// Stored for a claim's first dot while that is the version's own dot, which has no number until the commit.
const OWN_SEQUENCE: u64 = 0;

type Dots = SmallVec<[Dot; 2]>;

/// A deadline, or `None` for `PERSIST`, with the highest dot of each other actor that its setter saw in the key.
pub(super) fn deadline_payload(deadline_ms: Option<u64>, seen: &[Dot]) -> Blob {
    payload::encode(&(deadline_ms, seen))
}

/// When the longest life in the expiry's unit ends, unless it never does.
pub fn deadline_ms(expiry: &Unit) -> Option<u64> {
    let mut deadlines = expiry.versions(DEADLINES).iter().map(|version| payload::decode::<Option<u64>>(version)?);
    let first = deadlines.next()??;
    deadlines.try_fold(first, |longest, deadline| Some(longest.max(deadline?)))
}

/// One actor's writes from `first_sequence` up to and including `last`.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    first_sequence: u64,
    last: Dot,
}

impl Stretch {
    fn up_to(last: Dot) -> Self {
        Self { first_sequence: 0, last }
    }

    /// The stretch of a claim that names a live deadline.
    fn claimed(claim: &Version, live: &[Dot]) -> Option<Self> {
        let (first_sequence, named): (u64, Dots) = payload::decode(claim)?;
        let first_sequence = if first_sequence == OWN_SEQUENCE { claim.dot.sequence } else { first_sequence };
        named.iter().any(|deadline| live.contains(deadline)).then_some(Self { first_sequence, last: claim.dot })
    }
}

/// The writes that end with a key's deadlines: those that their setters saw, and those made under them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Coverage {
    deadlines: Dots,
    stretches: SmallVec<[Stretch; 4]>,
}

impl Coverage {
    /// `None` if the unit holds no deadline.
    pub(crate) fn read(expiry: &Unit) -> Option<Self> {
        let mut coverage = Self::default();
        for version in expiry.versions(DEADLINES) {
            if let Some((Some(_), seen)) = payload::decode::<(Option<u64>, Dots)>(version) {
                coverage.deadlines.push(version.dot);
                coverage.stretches.extend(seen.into_iter().chain([version.dot]).map(Stretch::up_to));
            }
        }
        let claims = expiry.parts.iter().filter(|part| !part.name.is_empty()).flat_map(|part| &part.versions);
        coverage.stretches.extend(claims.filter_map(|claim| Stretch::claimed(claim, &coverage.deadlines)));
        (!coverage.deadlines.is_empty()).then_some(coverage)
    }

    pub(crate) fn has(&self, dot: Dot) -> bool {
        let has = |stretch: &Stretch| (stretch.first_sequence..=stretch.last.sequence).contains(&dot.sequence);
        self.stretches.iter().any(|stretch| stretch.last.actor == dot.actor && has(stretch))
    }

    pub(super) fn is_set_within(&self, seen: &Vector) -> bool {
        self.deadlines.iter().all(|deadline| deadline.is_pending() || seen.has(*deadline))
    }

    /// The name and payload of the claim that puts the actor's present write under these deadlines, unless it is
    /// covered already.
    pub(super) fn claim(&self, expiry: &Unit, actor: Actor) -> Option<([u8; 8], Blob)> {
        if self.has(Dot::pending(actor)) {
            return None;
        }
        let name = actor.0.to_be_bytes();
        let earlier = expiry.versions(&name).first().and_then(|claim| Stretch::claimed(claim, &self.deadlines));
        let first_sequence = earlier.map_or(OWN_SEQUENCE, |stretch| stretch.first_sequence);
        Some((name, payload::encode(&(first_sequence, &self.deadlines))))
    }
}
