//! The stored form of a key's expiry, and which writes end when.
//!
//! The unit's first part holds the deadlines. Each other part is a *claim*: a stretch of one actor's writes that it
//! made under deadlines which the claim names. A deadline and all that replace it, one after another, are a *line*,
//! which is known by its first deadlines, its *roots*.

use cellmesh_crdt::{Actor, Blob, Dot, Unit, Vector, Version};
use smallvec::{SmallVec, smallvec};

use super::has_passed;
use crate::payload::{self, Buffer};

pub(crate) const DEADLINES: &[u8] = b"";

/// Stored for a claim's first dot while that is the version's own dot, which has no number until the commit.
const OWN_SEQUENCE: u64 = 0;

type Dots = SmallVec<[Dot; 2]>;

/// When the first of the key's writes will expire, unless none will.
pub fn deadline_ms(expiry: &Unit) -> Option<u64> {
    Expiry::read(expiry).ends_ms().min()
}

/// Whether anything can have expired. It is cheaper than [`Expiry::read`], because every payload starts with its time.
pub(super) fn may_have_ended(expiry: &Unit, clock_ms: u64) -> bool {
    let mut times = expiry.parts.iter().flat_map(|part| &part.versions).filter_map(payload::decode::<Option<u64>>);
    times.any(|time_ms| time_ms.is_some_and(|time_ms| has_passed(time_ms, clock_ms)))
}

struct Deadline {
    dot: Dot,
    /// `None` for `PERSIST`.
    at_ms: Option<u64>,
    roots: Dots,
    /// The highest dot of each other actor that its setter saw, among the key's writes and the deadlines of its line.
    seen: Dots,
}

impl Deadline {
    fn decode(version: &Version) -> Option<Self> {
        let (at_ms, roots, seen): (_, Dots, _) = payload::decode(version)?;
        Some(Self {
            dot: version.dot,
            at_ms,
            roots: if roots.is_empty() { smallvec![version.dot] } else { roots },
            seen,
        })
    }

    fn saw(&self, dot: Dot) -> bool {
        self.seen.iter().chain([&self.dot]).any(|last| last.actor == dot.actor && last.sequence >= dot.sequence)
    }
}

/// When the writes of a claim end.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// With the key's deadlines.
    Shared,
    /// At the time they were made under, because another cell deleted that deadline with the key, unaware of them.
    Own(u64),
    /// Never, because they are concurrent with an `EXPIRE` or `PERSIST` that replaced their deadline.
    Spared,
}

struct Claim {
    part: Blob,
    first_sequence: u64,
    last: Dot,
    roots: Dots,
    fate: Fate,
}

impl Claim {
    fn decode(part: &Blob, version: &Version, deadlines: &[Deadline]) -> Option<Self> {
        let (at_ms, first_sequence, named, roots): (Option<u64>, u64, Dots, Dots) = payload::decode(version)?;
        let line = || deadlines.iter().filter(|deadline| deadline.roots.iter().any(|root| roots.contains(root)));
        let is_replaced = |named: &Dot| line().all(|live| live.dot != *named) && line().any(|live| live.saw(*named));
        let fate = match line().next() {
            None => at_ms.map_or(Fate::Spared, Fate::Own),
            Some(_) if named.iter().all(is_replaced) => Fate::Spared,
            Some(_) => Fate::Shared,
        };
        let first_sequence = if first_sequence == OWN_SEQUENCE { version.dot.sequence } else { first_sequence };
        Some(Self { part: part.clone(), first_sequence, last: version.dot, roots, fate })
    }

    fn has(&self, dot: Dot) -> bool {
        self.last.actor == dot.actor && (self.first_sequence..=self.last.sequence).contains(&dot.sequence)
    }

    fn own_end_ms(&self) -> Option<u64> {
        if let Fate::Own(at_ms) = self.fate { Some(at_ms) } else { None }
    }
}

/// A decoded expiry unit.
#[derive(Default)]
pub(crate) struct Expiry {
    deadlines: SmallVec<[Deadline; 1]>,
    claims: SmallVec<[Claim; 1]>,
}

impl Expiry {
    pub(crate) fn read(unit: &Unit) -> Self {
        let deadlines: SmallVec<_> = unit.versions(DEADLINES).iter().filter_map(Deadline::decode).collect();
        let mut claims = SmallVec::new();
        for part in unit.parts.iter().filter(|part| !part.name.is_empty()) {
            claims.extend(part.versions.iter().filter_map(|version| Claim::decode(&part.name, version, &deadlines)));
        }
        Self { deadlines, claims }
    }

    /// When the longest life ends, unless it never does.
    pub(crate) fn deadline_ms(&self) -> Option<u64> {
        let mut times = self.deadlines.iter().map(|deadline| deadline.at_ms);
        let first = times.next()??;
        times.try_fold(first, |longest, time_ms| Some(longest.max(time_ms?)))
    }

    /// Each time at which some writes end.
    pub(super) fn ends_ms(&self) -> impl Iterator<Item = u64> {
        self.deadline_ms().into_iter().chain(self.claims.iter().filter_map(Claim::own_end_ms))
    }

    /// Whether any write may end, now or once a `PERSIST` has been replaced.
    pub(crate) fn may_end(&self) -> bool {
        self.has_time() || self.ends_ms().next().is_some()
    }

    /// Whether the write ends with the deadlines: a setter saw it, or it was made under them.
    pub(super) fn covers(&self, dot: Dot) -> bool {
        self.deadlines.iter().any(|deadline| deadline.at_ms.is_some() && deadline.saw(dot))
            || self.claims.iter().any(|claim| claim.fate == Fate::Shared && claim.has(dot))
    }

    /// Whether the write ends just when one that is made now would.
    pub(crate) fn is_like_a_new_write(&self, dot: Dot) -> bool {
        !self.claims.iter().any(|claim| claim.own_end_ms().is_some() && claim.has(dot))
            && (self.covers(dot) || !self.has_time())
    }

    pub(super) fn has_deadline_passed(&self, clock_ms: u64) -> bool {
        self.deadline_ms().is_some_and(|deadline_ms| has_passed(deadline_ms, clock_ms))
    }

    pub(super) fn has_ended(&self, dot: Dot, clock_ms: u64) -> bool {
        let has_passed = |claim: &Claim| claim.own_end_ms().is_some_and(|end_ms| has_passed(end_ms, clock_ms));
        (self.has_deadline_passed(clock_ms) && self.covers(dot))
            || self.claims.iter().any(|claim| claim.has(dot) && has_passed(claim))
    }

    /// The claims whose own time has passed, and with `is_line_over` all parts but the claims whose time is to come.
    pub(super) fn spent_parts(&self, clock_ms: u64, is_line_over: bool) -> impl Iterator<Item = &[u8]> {
        let is_spent = move |claim: &&Claim| claim.own_end_ms().map_or(is_line_over, |end| has_passed(end, clock_ms));
        self.claims.iter().filter(is_spent).map(|claim| &*claim.part).chain(is_line_over.then_some(DEADLINES))
    }

    pub(super) fn is_set_within(&self, seen: &Vector) -> bool {
        self.deadlines.iter().all(|deadline| deadline.dot.is_pending() || seen.has(deadline.dot))
    }

    /// The payload of the actor's deadline that replaces all this, given the dots that it sees in the rest of the key.
    pub(super) fn replacement(&self, actor: Actor, at_ms: Option<u64>, mut seen: Vec<Dot>) -> Blob {
        seen.extend(self.deadlines.iter().flat_map(|deadline| deadline.seen.iter().chain([&deadline.dot])));
        seen.retain(|dot| dot.actor != actor);
        let claimed_roots = self.claims.iter().flat_map(|claim| &claim.roots);
        payload::encode(&(at_ms, distinct(self.roots().chain(claimed_roots)), Vector::from(seen).dots()))
    }

    /// The name and payload of the claim that puts the actor's present write under the deadlines, if it needs one.
    pub(super) fn claim(&self, actor: Actor) -> Option<(Buffer, Blob)> {
        if !self.has_time() || self.covers(Dot::pending(actor)) {
            return None;
        }
        let open = self.claims.iter().find(|claim| claim.last.actor == actor && claim.fate == Fate::Shared);
        let name = open.map(|claim| Buffer::from_slice(&claim.part)).or_else(|| {
            let mut names = (0_u32..).map(|slot| payload::join(&[&payload::encode(&(actor, slot))]));
            names.find(|name| self.claims.iter().all(|claim| *claim.part != **name))
        })?;
        let named = distinct(self.deadlines.iter().map(|deadline| &deadline.dot));
        let first_sequence = open.map_or(OWN_SEQUENCE, |claim| claim.first_sequence);
        Some((name, payload::encode(&(self.deadline_ms(), first_sequence, named, distinct(self.roots())))))
    }

    fn has_time(&self) -> bool {
        self.deadlines.iter().any(|deadline| deadline.at_ms.is_some())
    }

    fn roots(&self) -> impl Iterator<Item = &Dot> {
        self.deadlines.iter().flat_map(|deadline| &deadline.roots)
    }
}

/// No other cell can have heard of a dot that is still pending, so none is named.
fn distinct<'a>(dots: impl Iterator<Item = &'a Dot>) -> Dots {
    let mut dots: Dots = dots.copied().filter(|dot| !dot.is_pending()).collect();
    dots.sort_unstable();
    dots.dedup();
    dots
}
