//! The time that a key shows, under which its new writes fall.

use cellmesh_crdt::{Dot, Key, probe};

use super::claim::{Claim, Terms};
use super::record::{NEVER, Record, distinct};
use super::searches::{Values, holds_any};
use super::stretches::{Stretch, Stretches};
use super::traces::{keep_ends, leaving_traces, remove_records};
use super::{EXPIRY_UNIT, Expiry, Survivors, has_passed, read, shown};
use crate::screened::Screened;

/// The key's deadline: the first time at which anything that shows ends.
pub(crate) fn end_of_key_ms(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>) -> Option<u64> {
    let expiry = read(key);
    let mut times_ms = coming_ms(&expiry, key.clock_ms()).rev();
    times_ms.find(|end_ms| ends_anything(key, survivors, &expiry, *end_ms, Values::Winning))
}

/// When a new write ends. That is the key's deadline, unless that lies within a life.
fn end_of_write_ms(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>, expiry: &Expiry) -> Option<u64> {
    // Only older writes can end within a life, and only if a release up to 0.3 set it.
    let (life_ms, clock_ms) = (expiry.lives.iter().map(|life| life.record.end_ms).max(), key.clock_ms());
    let times_ms =
        |is_within| coming_ms(expiry, clock_ms).rev().filter(move |at_ms| (Some(*at_ms) < life_ms) == is_within);
    times_ms(false).chain(times_ms(true)).find(|end_ms| ends_anything(key, survivors, expiry, *end_ms, Values::Winning))
}

fn coming_ms(expiry: &Expiry, clock_ms: u64) -> impl DoubleEndedIterator<Item = u64> {
    expiry.ends_ms().filter(move |end_ms| !has_passed(*end_ms, clock_ms))
}

/// What a write falls under. Later times that would take nothing are removed, since other writes have replaced all
/// that they were set for.
pub(crate) fn read_for_write(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>) -> Expiry {
    let (mut expiry, clock_ms, actor) = (read(key), key.clock_ms(), key.actor());
    let under_ms = end_of_write_ms(key, survivors, &expiry);
    let later_ms = coming_ms(&expiry, clock_ms).take_while(|end_ms| Some(*end_ms) != under_ms);
    let void_ms = Vec::from_iter(later_ms.filter(|at_ms| !ends_anything(key, survivors, &expiry, *at_ms, Values::All)));
    if !void_ms.is_empty() {
        probe!("a deadline that covers nothing removed");
        let seen = key.seen();
        let has_come = |(_, last): Stretch| last.actor == actor || seen.has(last);
        let ending = expiry.ends.iter().filter(|(end_ms, _)| void_ms.contains(end_ms));
        let ending: Stretches = ending.flat_map(|(_, writes)| writes.iter()).collect();
        let void = expiry.records().filter(|it| ending.covers(&it.writes) && it.writes.iter().all(has_come));
        leaving_traces(key, |key| remove_records(key, void));
        keep_ends(key, &expiry, |end_ms| !void_ms.contains(&end_ms));
        survivors.iter_mut().for_each(|left| left.note_change(EXPIRY_UNIT));
        expiry = read(key);
    }
    Expiry { under_ms, ..expiry }
}

/// Whether anything that shows ends at this time.
fn ends_anything(
    key: &mut dyn Key,
    survivors: &mut Option<Box<Survivors>>,
    expiry: &Expiry,
    end_ms: u64,
    values: Values,
) -> bool {
    let ends_then = |dot| expiry.end_ms(dot) == end_ms;
    let mut ending = expiry.ends.iter().filter(|(at_ms, _)| *at_ms == end_ms);
    let is_found =
        ending.any(|(_, writes)| holds_any(shown(&mut Screened::open(&mut *key), survivors), values, writes));
    // A frame may have been cut inside the key, with what the deadlines cover still to come.
    is_found || {
        let (actor, seen) = (key.actor(), key.seen());
        !expiry.is_set_within(|dot| !ends_then(dot) || dot.actor == actor || seen.has(dot))
    }
}

/// Puts the present write under the key's deadline, and keeps it out of the actor's other claims.
pub(crate) fn claim(key: &mut dyn Key, expiry: &Expiry) {
    let (actor, clock_ms) = (key.actor(), key.clock_ms());
    if expiry.lives.iter().any(|life| life.record.dot.is_pending()) {
        return;
    }
    let own = || expiry.claims.iter().filter(|claim| claim.last.actor == actor);
    let open = || own().filter(|claim| claim.is_open && !claim.is_spared());
    let terms = expiry.under_ms.map(|under_ms| terms_under(expiry, under_ms, clock_ms));
    let goes_on = |Claim { record, last, .. }: &Claim| {
        let fits = |terms: &Terms| {
            expiry.end_ms(*last) == terms.end_ms && record.named.iter().all(|life| terms.named.contains(life))
        };
        terms.as_ref().is_some_and(fits) && !expiry.has_ended_some(record, clock_ms)
    };
    let extended = open().find(|claim| goes_on(claim));
    for claim in open().filter(|claim| extended.is_none_or(|it| it.record.part != claim.record.part)) {
        key.remove(EXPIRY_UNIT, &claim.record.part);
        // An earlier command under this dot has removed all that showed its time, so the dot gets the present one.
        let last = if claim.last.is_pending() { Dot { actor, sequence: key.seen().get(actor) } } else { claim.last };
        if claim.first_sequence <= last.sequence {
            Terms::of(&claim.record, claim.record.end_ms).put_closed(key, (claim.first_sequence, last));
        }
    }
    let is_setter = || expiry.lives.iter().any(|life| life.has_time() && life.record.dot.actor == actor);
    let terms = match terms {
        Some(terms) => terms,
        // See `Expiry::has_ended_all_up_to`.
        None if is_setter() && own().next().is_none() => Terms { end_ms: NEVER, ..Terms::default() },
        None => return,
    };
    let is_free = |name: &_| own().all(|claim| claim.record.part != *name);
    if let Some(name) = extended.map(|it| it.record.part.clone()).or_else(|| Claim::open_names(actor).find(is_free)) {
        key.put(EXPIRY_UNIT, &name, 0, terms.encode(extended.map(|claim| claim.first_sequence)));
    }
}

/// Gives one write an end of its own, under no life.
pub(crate) fn claim_until(key: &mut dyn Key, write: Dot, end_ms: u64) {
    Terms { end_ms, is_dated: true, ..Terms::default() }.put_closed(key, (write.sequence, write));
}

/// A write is under each running life that ends by then. If none ends just then, it shares the claims that do.
pub(super) fn terms_under(expiry: &Expiry, end_ms: u64, clock_ms: u64) -> Terms {
    let is_under = |life: &&Record| life.end_ms == end_ms || expiry.end_ms(life.dot) <= end_ms;
    // A life that is spent may be deleted at any time, so none is named.
    let lives = || {
        expiry
            .running_lives(clock_ms)
            .map(|life| &life.record)
            .filter(is_under)
            .filter(|life| !expiry.is_spent(life, clock_ms))
    };
    let is_of_a_life = lives().any(|life| expiry.end_ms(life.dot) >= end_ms);
    let shared = expiry.claims.iter().filter(|it| !is_of_a_life && !it.is_spared() && expiry.end_ms(it.last) == end_ms);
    let records = smallvec::SmallVec::<[&Record; 2]>::from_iter(lives().chain(shared.map(|claim| &claim.record)));
    Terms {
        end_ms,
        named: distinct(records.iter().flat_map(|record| &record.named)),
        roots: distinct(records.iter().flat_map(|record| &record.roots)),
        is_dated: records.iter().all(|record| record.is_dated),
        is_fallback: false,
    }
}
