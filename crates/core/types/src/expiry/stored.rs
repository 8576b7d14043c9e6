//! The stored form of a key's expiry, and which writes end when.
//!
//! The unit's first part holds the deadlines, and a few parts hold notes of [`Retired`] ones, and one the [`Lapse`].
//! Each other part is a *claim*: a stretch of one actor's writes that it made under deadlines which the claim names. A deadline and all that
//! replace it, one after another, are a *line*, which is known by its first deadlines, its *roots*.

use cellmesh_crdt::{Actor, Blob, Dot, Unit, Vector, Version};
use smallvec::{SmallVec, smallvec};

use super::lapse::{LAPSES, Lapse, Life, Past};
use super::retired::{Retired, holds_notes};
use super::stretches::{self, Stretches};
use super::{LONG_AGO_MS, has_passed};
use crate::payload::{self, Buffer};

pub(crate) const DEADLINES: &[u8] = b"";

/// Stored for a claim's first dot while that is the version's own dot, which has no number until the commit.
const OWN_SEQUENCE: u64 = 0;

pub(super) type Dots = SmallVec<[Dot; 2]>;

/// When the first of the key's writes will expire or the first of its notes can go, unless that is never.
pub fn deadline_ms(expiry: &Unit) -> Option<u64> {
    let notes = Retired::read_all(expiry).map(|note| note.needed_until_ms);
    // A key that has started anew twice may do so too often for its last lapse ever to be settled.
    let earlier_ms = Past::read_earlier(expiry).map(|past| past.ended_ms);
    let due_ms = |lapse: Lapse| {
        if lapse.earlier_ended_ms > 0 && earlier_ms.is_none() { LONG_AGO_MS } else { lapse.past.ended_ms }
    };
    let lapses = Lapse::read_all(expiry).map(due_ms).chain(earlier_ms);
    Expiry::read(expiry, u64::MAX).ends_ms().chain(notes).chain(lapses).min()
}

/// Whether anything can have expired. It is cheaper than [`Expiry::read`], because every payload starts with its time.
pub(super) fn may_have_ended(expiry: &Unit, clock_ms: u64) -> bool {
    let parts = expiry.parts.iter().filter(|part| !holds_notes(part));
    let mut times = parts.flat_map(|part| &part.versions).filter_map(payload::decode::<Option<u64>>);
    !expiry.versions(LAPSES).is_empty()
        || times.any(|time_ms| time_ms.is_some_and(|time_ms| has_passed(time_ms, clock_ms)))
}

struct Deadline {
    dot: Dot,
    /// `None` for `PERSIST`.
    at_ms: Option<u64>,
    roots: Dots,
    /// The highest dot of each other actor that its setter saw, among the key's writes and the deadlines of its line.
    seen: Dots,
    /// The latest time in its line so far. It is stored, after the rest, only if that is not `at_ms` or more follows.
    latest_ms: u64,
    /// A write of the key from before `SET` replaced it. It is stored next, if there is one or more follows.
    origin: Option<Dot>,
    /// What its setter took for ended. It is stored last, if there was any.
    past: Past,
    /// When its line began. It is the version's time.
    began_ms: u64,
}

impl Deadline {
    fn decode(version: &Version) -> Option<Self> {
        let ((at_ms, roots, seen), rest): ((Option<u64>, Dots, _), _) =
            postcard::take_from_bytes(&version.payload).ok()?;
        let (latest_ms, rest) = postcard::take_from_bytes(rest).unwrap_or((at_ms.unwrap_or_default(), &[]));
        let (origin, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Some(Self {
            dot: version.dot,
            at_ms,
            roots: if roots.is_empty() { smallvec![version.dot] } else { roots },
            seen,
            latest_ms,
            origin,
            past: postcard::from_bytes(rest).unwrap_or_default(),
            began_ms: version.time_ms,
        })
    }

    fn life(&self) -> Life<'_> {
        let seen = self.seen.iter().chain([&self.dot]).copied().collect();
        Life { began_ms: self.began_ms, at_ms: self.at_ms, past: &self.past, seen }
    }

    /// Its own end, if that came before a concurrent lapse's new start.
    fn lapse_before(&self, lapse: &Lapse, clock_ms: u64) -> Option<Lapse> {
        let restarted_ms = lapse.past.restarted_ms;
        let is_outrun = self.past.restarted_ms < restarted_ms && !lapse.is_outlasted_by(self.at_ms, clock_ms);
        let ended_ms = self.at_ms.filter(|at_ms| is_outrun && *at_ms != LONG_AGO_MS)?;
        let writes = self.life().seen.into_iter().map(|last| (1, last)).chain(self.past.writes.iter()).collect();
        let past = Past { ended_ms, restarted_ms, writes };
        Some(Lapse { past, earlier_ended_ms: self.past.ended_ms, ..Lapse::default() })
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
    /// At the end of the longest life they had, because another cell deleted it with the key, unaware of them.
    Own(u64),
    /// Never, because they are concurrent with an `EXPIRE` or `PERSIST` that replaced their deadline.
    Spared,
}

struct Claim {
    part: Blob,
    first_sequence: u64,
    last: Dot,
    named: Dots,
    roots: Dots,
    /// When its line began, or 0 if that is not known.
    began_ms: u64,
    fate: Fate,
}

impl Claim {
    fn decode(part: &Blob, version: &Version, deadlines: &[Deadline], unit: &Unit) -> Option<Self> {
        let ((at_ms, first_sequence, named, roots), rest): ((Option<u64>, u64, Dots, Dots), _) =
            postcard::take_from_bytes(&version.payload).ok()?;
        let began_ms = postcard::from_bytes(rest).unwrap_or_default();
        // Such a life is concurrent with the claim's line, whoever has ended that since.
        let is_older = |life: &Deadline| life.began_ms < began_ms && Some(life.past.ended_ms) < at_ms;
        let is_in_line = |theirs: &Dots| theirs.iter().any(|root| roots.contains(root));
        let line = || deadlines.iter().filter(|deadline| is_in_line(&deadline.roots));
        let is_live = |named: &Dot| line().any(|live| live.dot == *named);
        let has_live_heir = |named: &Dot| !is_live(named) && line().any(|live| live.saw(*named));
        // There may be thousands of notes, and mostly the live deadlines decide.
        let needs_notes = !named.iter().all(is_live) && !named.iter().all(has_live_heir);
        let notes = needs_notes.then(|| Retired::read_all(unit).filter(|note| is_in_line(&note.roots)));
        let notes = notes.map(Vec::from_iter).unwrap_or_default();
        let is_replaced =
            |named: &Dot| has_live_heir(named) || (!is_live(named) && notes.iter().any(|note| note.replaced(*named)));
        let own_end_ms = longest(notes.iter().map(|note| note.at_ms).chain([at_ms]));
        let shared_end_ms = longest(deadlines.iter().map(|deadline| deadline.at_ms));
        let fate = if !named.is_empty() && named.iter().all(is_replaced) {
            Fate::Spared
        } else if (line().next().is_some() || deadlines.iter().any(is_older))
            && longest([own_end_ms, shared_end_ms]) == shared_end_ms
        {
            Fate::Shared
        } else {
            own_end_ms.map_or(Fate::Spared, Fate::Own)
        };
        let first_sequence = if first_sequence == OWN_SEQUENCE { version.dot.sequence } else { first_sequence };
        let last = Stretch::last_in_name(part).unwrap_or(version.dot);
        Some(Self { part: part.clone(), first_sequence, last, named, roots, began_ms, fate })
    }

    fn has(&self, dot: Dot) -> bool {
        self.last.actor == dot.actor && (self.first_sequence..=self.last.sequence).contains(&dot.sequence)
    }

    fn dots(&self) -> stretches::Stretch {
        (self.first_sequence, self.last)
    }

    fn has_ended(&self, clock_ms: u64) -> bool {
        self.own_end_ms().is_some_and(|end_ms| has_passed(end_ms, clock_ms))
    }

    /// Whether this actor made it for its own writes, and so may extend it.
    fn is_of(&self, actor: Actor) -> bool {
        self.last.actor == actor && Stretch::last_in_name(&self.part).is_none()
    }

    fn own_end_ms(&self) -> Option<u64> {
        if let Fate::Own(at_ms) = self.fate { Some(at_ms) } else { None }
    }
}

/// Writes of one actor that end at one time.
pub(super) struct Stretch {
    first_sequence: u64,
    pub(super) last: Dot,
    end_ms: u64,
    /// The deadlines that they were under, and the roots of those.
    line: (Dots, Dots),
}

impl Stretch {
    pub(super) fn dots(&self) -> stretches::Stretch {
        (self.first_sequence, self.last)
    }

    /// The name and payload of a claim that another actor makes for them. Its name goes on to give their last dot.
    pub(super) fn into_claim(self, clock_ms: u64) -> (Blob, Blob) {
        // Writes that have ended count as deleted, so no later life of their line may bring them back.
        let (named, roots) = if has_passed(self.end_ms, clock_ms) { Default::default() } else { self.line };
        let name = payload::encode(&(self.last.actor, 0_u32, self.last.sequence));
        (name, payload::encode(&(Some(self.end_ms), self.first_sequence, named, roots)))
    }

    fn last_in_name(part: &[u8]) -> Option<Dot> {
        let (actor, _slot, sequence): (_, u32, _) = postcard::from_bytes(part).ok()?;
        Some(Dot { actor, sequence })
    }
}

/// A deadline that is being set.
pub(super) struct Successor<'a> {
    pub(super) actor: Actor,
    pub(super) at_ms: Option<u64>,
    /// The dots that it sees in the rest of the key.
    pub(super) seen: Vec<Dot>,
    pub(super) origin: Option<Dot>,
    /// The notes of the lines that it goes on with.
    pub(super) lifted: &'a [Retired],
}

/// A decoded expiry unit.
#[derive(Default)]
pub(crate) struct Expiry {
    deadlines: SmallVec<[Deadline; 1]>,
    claims: SmallVec<[Claim; 1]>,
    /// The claim whose time new writes share, because the key has no deadline and ends with that claim.
    joined: Option<usize>,
    /// What the lapses still hide.
    pub(super) lapse: Option<Box<Lapse>>,
    /// Whether that rests on live deadlines or notes, so that it must be written down before they change.
    pub(super) is_lapse_revised: bool,
}

impl Expiry {
    pub(crate) fn read(unit: &Unit, clock_ms: u64) -> Self {
        let deadlines = unit.versions(DEADLINES).iter().filter_map(Deadline::decode).collect();
        let mut expiry = Self { deadlines, ..Self::default() };
        Lapse::read_all(unit).for_each(|lapse| expiry.take_in(lapse, unit, clock_ms));
        for part in unit.parts.iter().filter(|part| part.name.len() > LAPSES.len()) {
            let decode = |version| Claim::decode(&part.name, version, &expiry.deadlines, unit);
            expiry.claims.extend(part.versions.iter().filter_map(decode));
        }
        expiry
    }

    /// Weighs one lapse against the lives that its writer did not know of.
    fn take_in(&mut self, stored: Lapse, unit: &Unit, clock_ms: u64) {
        let overruled = |lapse: &Lapse| {
            let lives = self.deadlines.iter().map(Deadline::life).filter(|life| lapse.is_overruled_by(life, clock_ms));
            lives.fold(None, |left: Option<Lapse>, life| Some(left.as_ref().unwrap_or(lapse).within(life.past)))
        };
        let revised = overruled(&stored).or_else(|| {
            let (named, roots) = &stored.line;
            let is_in_line = |note: &Retired| note.roots.iter().any(|root| roots.contains(root));
            let spares = |note: Retired| {
                is_in_line(&note)
                    && stored.is_outlasted_by(note.at_ms, clock_ms)
                    && named.iter().all(|named| note.replaced(*named))
            };
            let are_claims_spared = !stored.claimed.is_empty() && Retired::read_all(unit).any(spares);
            are_claims_spared.then(|| Lapse { claimed: Stretches::default(), ..stored.clone() })
        });
        self.is_lapse_revised |= revised.is_some();
        let mut lapse = revised.unwrap_or(stored);

        // A life that had ended before the new start shares in none that follows it.
        let ended = self.deadlines.iter().filter_map(|it| Some((it.dot, it.lapse_before(&lapse, clock_ms)?)));
        for (dot, end) in ended.filter(|(_, end)| overruled(end).is_none()).collect::<Vec<_>>() {
            self.deadlines.retain(|deadline| deadline.dot != dot);
            (lapse, self.is_lapse_revised) = (lapse.join(end), true);
        }
        let lapse = self.lapse.take().into_iter().map(|other| *other).fold(lapse, Lapse::join);
        self.lapse = (!lapse.past.writes.is_empty()).then(|| Box::new(lapse));
    }

    pub(super) fn of_lapse(lapse: Lapse) -> Self {
        Self { lapse: Some(Box::new(lapse)), ..Self::default() }
    }

    /// The earliest writes that the deadlines know of.
    pub(super) fn origins(&self) -> impl Iterator<Item = Dot> {
        self.deadlines.iter().filter_map(|deadline| deadline.origin).chain(self.roots().copied())
    }

    pub(super) fn has_deadline(&self, dot: Dot) -> bool {
        self.deadlines.iter().any(|deadline| deadline.dot == dot)
    }

    /// The lapse that takes the place of these deadlines, which have passed, and of all that ended before them.
    pub(super) fn next_lapse(&self, anchors: Vec<Dot>, clock_ms: u64) -> Lapse {
        let claimed = |fate: fn(&Claim) -> bool| self.claims.iter().filter(move |claim| fate(claim)).map(Claim::dots);
        let ended_claims = self.ended_claims(clock_ms).map(Claim::dots);
        let seen = self.seen().map(|last| (1, *last)).chain(anchors.into_iter().map(|dot| (dot.sequence, dot)));
        let earlier = self.lapse.as_ref().map(|lapse| lapse.to_past()).unwrap_or_default();
        let ended_ms = self.deadline_ms().filter(|at_ms| *at_ms != LONG_AGO_MS).unwrap_or(clock_ms);
        Lapse {
            past: Past {
                ended_ms,
                restarted_ms: clock_ms.max(earlier.restarted_ms),
                writes: seen.chain(ended_claims).chain(earlier.writes.iter()).collect(),
            },
            earlier_ended_ms: earlier.ended_ms,
            claimed: claimed(|claim| claim.fate == Fate::Shared).collect(),
            line: self.line(),
        }
    }

    /// Every write that [`Self::has_ended`].
    pub(super) fn ended(&self, clock_ms: u64) -> Stretches {
        let is_over = self.has_deadline_passed(clock_ms);
        let seen = self.seen().filter(|_| is_over).map(|last| (1, *last));
        let shared = self.claims.iter().filter(|claim| is_over && claim.fate == Fate::Shared);
        let lapsed = self.lapse.iter().flat_map(|lapse| lapse.past.writes.iter().chain(lapse.claimed.iter()));
        seen.chain(shared.chain(self.ended_claims(clock_ms)).map(Claim::dots)).chain(lapsed).collect()
    }

    fn ended_claims(&self, clock_ms: u64) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(move |claim| claim.has_ended(clock_ms))
    }

    /// Whether a deadline or claim was written in the present transaction, whose writes all share one dot.
    pub(super) fn is_pending(&self) -> bool {
        self.seen().chain(self.claims.iter().map(|claim| &claim.last)).any(|dot| dot.is_pending())
    }

    /// Puts the actor's new writes under the time at which the last of the key's writes end.
    pub(super) fn join(&mut self, actor: Actor, end_ms: u64) {
        let ending = self.claims.iter().enumerate().filter(|(_, claim)| claim.own_end_ms() == Some(end_ms));
        self.joined = ending.max_by_key(|(_, claim)| claim.is_of(actor)).map(|(index, _)| index);
    }

    /// When the longest life ends, unless it never does.
    pub(crate) fn deadline_ms(&self) -> Option<u64> {
        longest(self.deadlines.iter().map(|deadline| deadline.at_ms))
    }

    /// Each time at which some writes end.
    pub(super) fn ends_ms(&self) -> impl Iterator<Item = u64> {
        self.deadline_ms().into_iter().chain(self.claims.iter().filter_map(Claim::own_end_ms))
    }

    /// Whether any write may end, now or once a `PERSIST` has been replaced.
    pub(crate) fn may_end(&self) -> bool {
        self.has_time() || self.ends_ms().next().is_some()
    }

    /// Whether the write surely ends with the deadlines and no sooner, or else the key has none.
    pub(crate) fn has_common_fate(&self, dot: Dot) -> bool {
        self.lapse.is_none() && !self.has_own_end(dot) && (self.covers(dot) || !self.may_end())
    }

    pub(crate) fn has_own_end(&self, dot: Dot) -> bool {
        self.claims.iter().any(|claim| claim.own_end_ms().is_some() && claim.has(dot))
    }

    /// Whether the write ends with the deadlines: a setter saw it, or it was made under them.
    pub(super) fn covers(&self, dot: Dot) -> bool {
        self.deadlines.iter().any(|deadline| deadline.at_ms.is_some() && deadline.saw(dot))
            || self.claims.iter().any(|claim| claim.fate == Fate::Shared && claim.has(dot))
    }

    /// Whether the deadlines cover all of an actor's writes to the key, given the last. Once a setter has set its
    /// deadline it claims each write, while another actor may have made some between what was seen and its claim.
    pub(super) fn covers_all_up_to(&self, last: Dot) -> bool {
        let timed = || self.deadlines.iter().filter(|deadline| deadline.at_ms.is_some());
        let is_setters = |claim: &&Claim| timed().any(|deadline| claim.is_of(deadline.dot.actor));
        let mut claims = self.claims.iter().filter(|claim| claim.last.actor == last.actor);
        let only_claim = claims.next().filter(is_setters).filter(|_| claims.next().is_none());
        timed().any(|deadline| deadline.saw(last))
            || only_claim.is_some_and(|claim| claim.fate == Fate::Shared && claim.has(last))
    }

    /// Whether the write ends just when one that is made now would.
    pub(crate) fn is_like_a_new_write(&self, dot: Dot) -> bool {
        match self.joined {
            Some(joined) => self.claims[joined].has(dot),
            None => !self.has_own_end(dot) && (self.covers(dot) || !self.has_time()),
        }
    }

    pub(crate) fn has_deadline_passed(&self, clock_ms: u64) -> bool {
        self.deadline_ms().is_some_and(|deadline_ms| has_passed(deadline_ms, clock_ms))
    }

    pub(crate) fn has_ended(&self, dot: Dot, clock_ms: u64) -> bool {
        (self.has_deadline_passed(clock_ms) && self.covers(dot))
            || self.lapse.as_ref().is_some_and(|lapse| lapse.has(dot))
            || self.ended_claims(clock_ms).any(|claim| claim.has(dot))
    }

    /// The claims whose own time has passed, and with `is_line_over` all parts but the claims whose time is to come.
    pub(super) fn spent_parts(&self, clock_ms: u64, is_line_over: bool) -> impl Iterator<Item = &[u8]> {
        let is_spent = move |claim: &&Claim| claim.own_end_ms().map_or(is_line_over, |end| has_passed(end, clock_ms));
        self.claims.iter().filter(is_spent).map(|claim| &*claim.part).chain(is_line_over.then_some(DEADLINES))
    }

    /// The deadlines, and the claims that have no time of their own.
    pub(super) fn line_parts(&self) -> impl Iterator<Item = &[u8]> {
        let claims = self.claims.iter().filter(|claim| claim.own_end_ms().is_none());
        claims.map(|claim| &*claim.part).chain([DEADLINES])
    }

    pub(super) fn spared_parts(&self) -> impl Iterator<Item = &[u8]> {
        self.claims.iter().filter(|claim| claim.fate == Fate::Spared).map(|claim| &*claim.part)
    }

    /// The writes that end at a time of their own, and with `is_line_over` those that end with the deadlines.
    pub(super) fn ending_stretches(&self, is_line_over: bool) -> impl Iterator<Item = Stretch> {
        let shared_end_ms = self.deadline_ms().filter(|_| is_line_over);
        let claimed = self.claims.iter().filter_map(move |claim| {
            let end_ms = if claim.fate == Fate::Shared { shared_end_ms } else { claim.own_end_ms() }?;
            let line = (claim.named.clone(), claim.roots.clone());
            Some(Stretch { first_sequence: claim.first_sequence, last: claim.last, end_ms, line })
        });
        let seen = self.seen().filter_map(move |&last| {
            Some(Stretch { first_sequence: 1, last, end_ms: shared_end_ms?, line: self.line() })
        });
        let lapsed = self.lapse.iter().flat_map(|lapse| Vec::from_iter(lapse.writes().iter()));
        let lapsed = lapsed.map(|(first_sequence, last)| Stretch {
            first_sequence,
            last,
            end_ms: LONG_AGO_MS,
            line: Default::default(),
        });
        claimed.chain(seen).chain(lapsed).filter(|stretch| !stretch.last.is_pending())
    }

    /// The note that a cell leaves when it deletes the deadlines. The first and only one of a line needs none.
    pub(super) fn retired(&self, last_write: impl FnOnce() -> Dot) -> Option<Retired> {
        if self.deadlines.len() <= 1 && self.deadlines.iter().all(|deadline| *deadline.roots == [deadline.dot]) {
            return None;
        }
        // A deadline of this very transaction came after all of the actor's others.
        let own = self.seen().any(|dot| dot.is_pending()).then(last_write);
        let seen = self.seen().copied().filter(|dot| !dot.is_pending()).chain(own);
        let (deadlines, roots) = self.line();
        Some(Retired {
            needed_until_ms: self.latest_ms()?,
            at_ms: self.deadline_ms(),
            roots,
            deadlines,
            seen: Vector::from(seen.collect::<Vec<_>>()).dots().collect(),
        })
    }

    pub(crate) fn is_set_within(&self, is_seen: impl Fn(Dot) -> bool) -> bool {
        self.deadlines.iter().all(|deadline| deadline.dot.is_pending() || is_seen(deadline.dot))
    }

    /// The time and payload of a deadline that replaces all this.
    pub(super) fn replacement(&self, successor: Successor, clock_ms: u64) -> (u64, Blob) {
        let Successor { actor, at_ms, mut seen, origin, lifted } = successor;
        seen.extend(lifted.iter().flat_map(|note| &note.seen));
        // The notes of a line that spared a claim must not reach the writes under this deadline.
        let ending_claims =
            || self.claims.iter().filter(|claim| claim.fate != Fate::Spared && !claim.has_ended(clock_ms));
        seen.extend(self.seen().chain(ending_claims().flat_map(|claim| &claim.named)));
        seen.retain(|dot| dot.actor != actor);
        let claimed_roots = ending_claims().flat_map(|claim| &claim.roots);
        let seen = Vector::from(seen);
        let deadline = (
            at_ms,
            distinct(self.roots().chain(claimed_roots).chain(lifted.iter().flat_map(|note| &note.roots))),
            seen,
        );
        let latest_ms = lifted
            .iter()
            .map(|note| note.needed_until_ms)
            .chain(self.latest_ms())
            .chain(at_ms)
            .max()
            .unwrap_or_default();
        let origin = origin.or_else(|| self.deadlines.iter().find_map(|deadline| deadline.origin));
        let payload = match self.past(clock_ms) {
            Some(past) => payload::encode(&(deadline, latest_ms, origin, past)),
            None if origin.is_some() => payload::encode(&(deadline, latest_ms, origin)),
            None if latest_ms > at_ms.unwrap_or_default() => payload::encode(&(deadline, latest_ms)),
            None => payload::encode(&deadline),
        };
        (self.began_ms().unwrap_or(clock_ms), payload)
    }

    fn began_ms(&self) -> Option<u64> {
        self.deadlines.iter().map(|deadline| deadline.began_ms).min()
    }

    /// What this cell takes for ended, if anything.
    fn past(&self, clock_ms: u64) -> Option<Past> {
        let writes = Some(self.ended(clock_ms)).filter(|writes| !writes.is_empty())?;
        let (ended_ms, restarted_ms) =
            self.lapse.as_ref().map_or((0, 0), |it| (it.past.ended_ms, it.past.restarted_ms));
        let ended_ms = self.ended_claims(clock_ms).filter_map(Claim::own_end_ms).fold(ended_ms, u64::max);
        Some(Past { ended_ms, restarted_ms, writes })
    }

    /// The name and payload of the claim that puts the actor's present write under the deadlines, if it needs one.
    pub(super) fn claim(&self, actor: Actor) -> Option<(Buffer, Blob)> {
        let (open, end_ms, (named, roots)) = match self.joined.map(|joined| &self.claims[joined]) {
            Some(joined) => {
                let line = (joined.named.clone(), joined.roots.clone());
                (joined.is_of(actor).then_some(joined), joined.own_end_ms(), line)
            }
            None if !self.has_time() || self.covers(Dot::pending(actor)) => return None,
            None => {
                let open = self.claims.iter().find(|claim| claim.fate == Fate::Shared && claim.is_of(actor));
                (open, self.deadline_ms(), self.line())
            }
        };
        let name = open.map(|claim| Buffer::from_slice(&claim.part)).or_else(|| {
            let mut names = (0_u32..).map(|slot| payload::join(&[&payload::encode(&(actor, slot))]));
            names.find(|name| self.claims.iter().all(|claim| *claim.part != **name))
        })?;
        let first_sequence = open.map(|claim| claim.first_sequence).filter(|first| *first != Dot::PENDING);
        let first_sequence = first_sequence.unwrap_or(OWN_SEQUENCE);
        let began_ms = self.joined.map(|joined| self.claims[joined].began_ms).or(self.began_ms());
        Some((name, payload::encode(&(end_ms, first_sequence, named, roots, began_ms.unwrap_or_default()))))
    }

    fn has_time(&self) -> bool {
        self.deadlines.iter().any(|deadline| deadline.at_ms.is_some())
    }

    /// The deadlines' dots, and their roots.
    fn line(&self) -> (Dots, Dots) {
        (distinct(self.deadlines.iter().map(|deadline| &deadline.dot)), distinct(self.roots()))
    }

    fn latest_ms(&self) -> Option<u64> {
        self.deadlines.iter().map(|deadline| deadline.latest_ms).max()
    }

    fn seen(&self) -> impl Iterator<Item = &Dot> {
        self.deadlines.iter().flat_map(|deadline| deadline.seen.iter().chain([&deadline.dot]))
    }

    fn roots(&self) -> impl Iterator<Item = &Dot> {
        self.deadlines.iter().flat_map(|deadline| &deadline.roots)
    }
}

/// The end of the longest of some lives, unless one is endless or there is none.
fn longest(ends_ms: impl IntoIterator<Item = Option<u64>>) -> Option<u64> {
    ends_ms.into_iter().reduce(|first, second| Some(first?.max(second?)))?
}

/// No other cell can have heard of a dot that is still pending, so none is named.
fn distinct<'a>(dots: impl Iterator<Item = &'a Dot>) -> Dots {
    let mut dots: Dots = dots.copied().filter(|dot| !dot.is_pending()).collect();
    dots.sort_unstable();
    dots.dedup();
    dots
}
