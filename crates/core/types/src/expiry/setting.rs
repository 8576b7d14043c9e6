//! Setting a life, which replaces every record that the cell has seen.

use cellmesh_crdt::{Blob, Dot, Key, Vector, probe};

use super::claim::Terms;
use super::heirs::{Heirs, OVERRULED, holds_heirs, stood_for};
use super::held::{Held, Origin};
use super::lapse::{EARLIER_PAST, LAPSES, Lapse, Past};
use super::life::{DEADLINES, NewLife};
use super::record::{NEVER, distinct};
use super::retired::{Retired, holds_notes};
use super::searches::{Values, holds_any};
use super::shroud::SHROUDS;
use super::stretches::{Stretches, only};
use super::traces::{leaving_traces, remove_parts};
use super::{EXPIRY_UNIT, Expiry, LONG_AGO_MS, Survivors, expire_unit, has_passed, read, shown};
use crate::index::{self, Writers};
use crate::number;
use crate::screened::Screened;

/// What a `SET … EX` must know of a key that exists, before it replaces it.
pub(crate) fn origin(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>) -> Origin {
    let expiry = read(key);
    let held =
        key.index().is_none().then(|| Held::read(shown(&mut Screened::open(&mut *key), survivors), &expiry)).flatten();
    held.map_or(Origin { writes: None, is_dated: false }, |held| held.into_origin(&expiry, key.clock_ms()))
}

/// `None` is `PERSIST`, and only `SET … EX` has an origin.
pub(crate) fn set_deadline(
    key: &mut dyn Key,
    survivors: &mut Option<Box<Survivors>>,
    origin: Option<Origin>,
    at_ms: Option<u64>,
) {
    let (replaced, clock_ms, actor) = (read(key), key.clock_ms(), key.actor());
    let held = key
        .index()
        .is_none()
        .then(|| Held::read(shown(&mut Screened::open(&mut *key), survivors), &replaced))
        .flatten();
    let past = past(key, survivors, &replaced);
    let mut seen = mark_numbers(key, survivors, &replaced, at_ms.is_some());

    let lives = || replaced.running_lives(clock_ms);
    // The notes of a line that spared a claim must not reach the writes under this life.
    let claims = || replaced.claims.iter().filter(|it| !it.is_spared() && !replaced.has_ended(it.last, clock_ms));
    let running = || lives().map(|life| &life.record).chain(claims().map(|claim| &claim.record));
    let (lifted, other_notes) = Retired::recent(key);
    seen.extend(lives().flat_map(|life| life.all_seen()).chain(running().flat_map(|record| record.named.clone())));
    // A write may be under one life that goes on here and one that has ended. It outlives them only if both are replaced.
    if running().next().is_some() {
        let lapsed = replaced.lapses.iter().flat_map(|lapse| lapse.record.writes.iter()).map(|(_, last)| last);
        seen.extend(replaced.lives.iter().flat_map(|life| life.all_seen()).chain(lapsed));
    }
    seen.extend(lifted.iter().flat_map(|note| &note.seen));
    // What replaces an heir replaces the lives that it stands for.
    let heirs = key.unit(EXPIRY_UNIT).map(|unit| Heirs::<&[u8]>::of(unit).lives).unwrap_or_default();
    let deleted = stood_for(&heirs, lives().map(|life| life.record.dot).collect());
    seen.extend(deleted.iter().map(|old| old.dot));
    seen.retain(|dot| dot.actor != actor);
    let seen = Vector::from(seen);
    let unseen = at_ms.map(|at_ms| left_out(key, &replaced, &seen, at_ms)).unwrap_or_default();
    let outlasting = Vec::from_iter(timed(&replaced, clock_ms).map(|(end_ms, it)| (*end_ms, it.common(&unseen))));

    let held = held.unwrap_or_else(|| Held::since(&replaced, seen.dots().chain([Dot::pending(actor)]), clock_ms));
    let is_dated = origin.map_or(held.is_dated, |origin| origin.is_dated);
    let held: Stretches = held.writes.iter().chain(lives().flat_map(|life| life.record.held.iter())).collect();
    let times_ms = lifted.iter().map(|note| note.needed_until_ms).chain(lives().map(|life| life.latest_ms));
    let roots = running().flat_map(|it| &it.roots).chain(lifted.iter().flat_map(|note| &note.roots));
    let life = NewLife {
        at_ms,
        roots: distinct(roots.chain(deleted.iter().flat_map(|old| &old.roots))),
        seen: seen.dots().collect(),
        is_dated,
        held: held.without_gaps(),
        latest_ms: times_ms.chain(at_ms).max().unwrap_or_default(),
        origin: origin.and_then(|origin| origin.writes).or_else(|| lives().find_map(|life| life.origin)),
        past,
        unseen,
        cut_at_ms: if at_ms == Some(LONG_AGO_MS) { clock_ms } else { 0 },
    };
    let began_ms = lives().map(|life| life.began_ms).min().unwrap_or(clock_ms);
    leaving_traces(key, |key| {
        remove_lives_and_claims(key);
        write_lapse(key, &replaced, &life.past);
        if !lifted.is_empty() {
            Retired::replace_recent(key, other_notes);
        }
        for (end_ms, writes) in outlasting {
            let terms = Terms { end_ms, is_dated: true, is_fallback: true, ..Terms::default() };
            writes.iter().for_each(|stretch| terms.put_closed(key, stretch));
        }
        key.put(EXPIRY_UNIT, DEADLINES, began_ms, life.encode());
    });
}

/// The writes that have yet to end, by their times.
fn timed(expiry: &Expiry, clock_ms: u64) -> impl Iterator<Item = &(u64, Stretches)> {
    expiry.ends.iter().filter(move |(end_ms, _)| *end_ms != NEVER && !has_passed(*end_ms, clock_ms))
}

/// The writes up to these that a deadline must not take, because the cell has them for only a part of the key.
///
/// There are none, unless damage or a release before 0.6 has left it so. Those that end sooner anyway get the deadline.
fn left_out(key: &mut dyn Key, expiry: &Expiry, highest: &Vector, at_ms: u64) -> Stretches {
    let whole = if highest.is_empty() { Vector::default() } else { key.seen() };
    let in_part = highest.beyond(&whole).map(|last| (whole.get(last.actor) + 1, last)).collect();
    let sooner = timed(expiry, key.clock_ms()).filter(|(end_ms, _)| *end_ms <= at_ms);
    sooner.fold(in_part, |left: Stretches, (_, writes)| left.without(writes))
}

/// Whether a deadline would cover all that the key shows.
pub(crate) fn can_take_deadline(key: &mut dyn Key, at_ms: u64) -> bool {
    let highest = Vector::from(writers(key).0);
    if highest.is_empty() || key.seen().covers(&highest) {
        return true;
    }
    let expiry = read(key);
    let uncovered = left_out(key, &expiry, &highest, at_ms).without(&expiry.ended(key.clock_ms()));
    !holds_any(key, Values::All, &uncovered)
}

/// The highest dot of each other actor in the key, and the units with runs that no deadline has marked.
fn writers(key: &mut dyn Key) -> (Vec<Dot>, Vec<Blob>) {
    if index::tags(key).has_collection() { index::writers(key).summary() } else { Writers::read(key).summary() }
}

fn remove_lives_and_claims(key: &mut dyn Key) {
    remove_parts(key, |part| {
        !holds_notes(part) && !holds_heirs(part) && ![LAPSES, EARLIER_PAST, SHROUDS, OVERRULED].contains(&&*part.name)
    });
}

/// Notes how far each run has come, and returns the highest dot of each other actor in the key.
fn mark_numbers(
    key: &mut dyn Key,
    survivors: &mut Option<Box<Survivors>>,
    replaced: &Expiry,
    has_time: bool,
) -> Vec<Dot> {
    let clock_ms = key.clock_ms();
    let has_ended = |dot| replaced.has_ended(dot, clock_ms);
    for unit_name in survivors.as_mut().map(|left| left.watched(key)).into_iter().flatten() {
        number::renew_notches(key, unit_name, has_ended);
    }
    let (seen, unmarked) = writers(key);
    for unit_name in unmarked.into_iter().filter(|_| has_time) {
        number::mark(key, &unit_name, has_ended);
        survivors.iter_mut().for_each(|left| left.note_change(&unit_name));
    }
    seen
}

/// What this cell takes for ended. Anchors are named, since they go by the lives that are being replaced.
fn past(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>, replaced: &Expiry) -> Past {
    let (clock_ms, closings, mut anchors) = (key.clock_ms(), key.closings(), Vec::new());
    let Some(survivors) = survivors else { return Past::default() };
    for name in survivors.watched(key) {
        match key.unit(name).map(|unit| number::anchors_at_end(unit, &closings, replaced, clock_ms)) {
            Some(None) if replaced.has_deadline_passed(clock_ms) => expire_unit(key, name, replaced, clock_ms),
            ended => anchors.extend(ended.flatten().unwrap_or_default()),
        }
    }
    let writes = replaced.ended(clock_ms).iter().chain(anchors.into_iter().map(only)).collect();
    let is_over = |end_ms: &u64| has_passed(*end_ms, clock_ms);
    let cut = replaced.lives.iter().filter(|life| replaced.end_ms(life.record.dot) == LONG_AGO_MS);
    let cuts_ms = cut.map(|life| if life.cut_at_ms == 0 { clock_ms } else { life.cut_at_ms.min(clock_ms) });
    let ends_ms = replaced.ends_ms().filter(is_over).chain(replaced.lapses.iter().map(|lapse| lapse.ended_ms));
    let ended_ms = ends_ms.chain(cuts_ms).max().unwrap_or_default();
    Past { ended_ms, restarted_ms: 0, writes }
}

fn write_lapse(key: &mut dyn Key, replaced: &Expiry, past: &Past) {
    if past.writes.is_empty() {
        return remove_parts(key, |part| [LAPSES, EARLIER_PAST].contains(&&*part.name));
    }
    if !matches!(&replaced.lapses[..], [lapse] if lapse.record.writes == past.writes) {
        probe!("an expired key started anew");
        let held: Stretches = replaced.records().flat_map(|record| record.held.iter()).collect();
        let ends_ms = replaced.lapses.iter().flat_map(|lapse| [lapse.earlier_ended_ms, lapse.ended_ms]);
        let earlier_ms = ends_ms.filter(|end_ms| *end_ms < past.ended_ms).max().unwrap_or_default();
        let earlier =
            replaced.lapses.iter().map(|it| if it.ended_ms < past.ended_ms { &it.record.writes } else { &it.earlier });
        let earlier = earlier.flat_map(Stretches::iter).collect::<Stretches>().common(&past.writes);
        let held = held.without_gaps().common(&past.writes);
        key.put(EXPIRY_UNIT, LAPSES, 0, Lapse::encode(past, earlier_ms, &held, &earlier));
    }
}
