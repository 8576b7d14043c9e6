//! The rule for when a write ends. It reads no clock.
//!
//! 1. A life gives its time to the writes that its setter saw, a claim to its own and its lives', and a lapse has passed.
//! 2. A life also *keeps* the writes of each record that is about the same key, but for those that its setter saw end.
//! 3. A write ends at the latest time that it is given or kept until, and never if there is none.
//! 4. If that time falls within a life, it ends with that life.
//!
//! Records are about the same key if they held a write in common, or each did with a third. So is another life, unless
//! this one's setter saw its line end or both are dated and it had ended before, and a lapse, as far as it ended after this life began.

use cellmesh_crdt::probe;
use itertools::Itertools;
use smallvec::SmallVec;

use super::LONG_AGO_MS;
use super::claim::Claim;
use super::lapse::Lapse;
use super::life::Life;
use super::record::Record;
use super::stretches::Stretches;

/// Times with the writes that end then, the latest first. No write is listed twice, and no list is empty.
pub(super) type Ends = SmallVec<[(u64, Stretches); 1]>;

pub(super) fn work_out(lives: &[Life], claims: &[Claim], lapses: &[Lapse]) -> Ends {
    let timed_claims = || claims.iter().filter(|claim| !claim.is_spared());
    let claims = || timed_claims().map(|claim| &claim.record);
    // Nearly every key has one life, under which all its claims were made.
    if let ([life], []) = (lives, lapses)
        && life.past.writes.is_empty()
        && claims().all(|claim| claim.end_ms == life.record.end_ms)
    {
        let writes = claims().fold(life.record.writes.clone(), |writes, claim| writes.with(&claim.writes));
        return if writes.is_empty() { Ends::new() } else { Ends::from_buf([(life.record.end_ms, writes)]) };
    }
    let mut kept = Ends::new();
    let mut has_all_but: Option<&Stretches> = None;
    for life in lives.iter().sorted_by_key(|life| std::cmp::Reverse(life.record.end_ms)) {
        // A longer life has mostly kept all that this one could.
        if has_all_but.is_none_or(|past| !life.past.writes.covers(past)) {
            let (writes, is_all) = kept_by(life, lives, timed_claims(), lapses);
            has_all_but = has_all_but.or(is_all.then_some(&life.past.writes));
            kept.push((life.record.end_ms, writes));
        }
    }
    let others = claims().chain(lapses.iter().map(|lapse| &lapse.record)).map(|it| (it.end_ms, &it.writes));
    let claimed_until = lives.iter().filter_map(|Life { record, .. }| {
        let under = || claims().filter(|claim| claim.named.contains(&record.dot));
        let end_ms = under().map(|claim| claim.end_ms).max().filter(|end_ms| *end_ms > record.end_ms)?;
        let writes: Stretches = under().chain([record]).flat_map(|record| record.writes.iter()).collect();
        Some((end_ms, lives.iter().fold(writes, |left, life| left.without(&life.past.writes))))
    });
    kept.extend(claimed_until);
    let mut ends = latest(kept.iter().map(|(end_ms, writes)| (*end_ms, writes)).chain(others));
    for life in lives.iter().sorted_by_key(|life| life.record.end_ms) {
        // Releases up to 0.3 left a claim of another line its own time.
        let is_shared = |end_ms: u64| !life.is_of_0_3 || lives.iter().any(|other| other.record.end_ms == end_ms);
        let span_ms = life.began_ms.max(LONG_AGO_MS + 1)..life.record.end_ms;
        let is_within = |end_ms: &u64| span_ms.contains(end_ms) && is_shared(*end_ms);
        if ends.iter().any(|(end_ms, _)| is_within(end_ms)) {
            let moved = |end_ms: &u64| if is_within(end_ms) { life.record.end_ms } else { *end_ms };
            ends = latest(ends.iter().map(|(end_ms, writes)| (moved(end_ms), writes)));
        }
    }

    // An edit of a document can outlast its lapse. It then ends with the life.
    for life in lives.iter().filter(|life| !life.past.writes.is_empty()) {
        let unlisted = ends.iter().fold(life.past.writes.clone(), |left, (_, writes)| left.without(writes));
        if let Some((_, writes)) = ends.iter_mut().find(|(_, writes)| writes.has(life.record.dot)) {
            *writes = writes.with(&unlisted);
        }
    }
    ends
}

/// Gives each write the latest time that it is offered.
pub(super) fn latest<'a>(offers: impl Iterator<Item = (u64, &'a Stretches)>) -> Ends {
    let mut offers = SmallVec::<[_; 4]>::from_iter(offers);
    offers.sort_unstable_by_key(|(end_ms, _)| std::cmp::Reverse(*end_ms));
    let (mut ends, mut taken) = (Ends::new(), Stretches::default());
    for same in offers.chunk_by(|left, right| left.0 == right.0) {
        let writes = same.iter().flat_map(|(_, writes)| writes.iter()).collect::<Stretches>().without(&taken);
        if !writes.is_empty() {
            taken = taken.with(&writes);
            ends.push((same[0].0, writes));
        }
    }
    ends
}

/// The writes that one life keeps, and whether it keeps every record's.
fn kept_by<'a>(
    life: &Life,
    lives: &'a [Life],
    claims: impl Iterator<Item = &'a Claim>,
    lapses: &'a [Lapse],
) -> (Stretches, bool) {
    let (past, began_ms) = (&life.past, life.began_ms);
    let keeps_all = life.is_of_0_3 && !life.has_time();
    // Whether the keeper has deleted a cell's earlier windows must not matter, so this goes by what the keys hold.
    let is_earlier_window = |other: &Life| {
        let are_dated = life.record.is_dated && other.record.is_dated;
        are_dated && life.has_time() && other.record.end_ms.max(other.cut_at_ms) < began_ms
    };
    let is_kept_anyway = |other: &Life| match (life.is_of_0_3 && other.is_of_0_3, other.record.end_ms) {
        (false, _) => !is_earlier_window(other) && !other.record.roots.iter().any(|root| past.writes.has(*root)),
        (true, LONG_AGO_MS) => true,
        // Those releases gave a key one deadline, but for a life that had ended before the other's cell started anew.
        (true, end_ms) => {
            let is_outrun = other.past.restarted_ms.max(end_ms) < past.restarted_ms;
            !is_outrun || (end_ms > past.ended_ms && (keeps_all || began_ms <= end_ms))
        }
    };
    let is_revived_anyway = |lapse: &Lapse| {
        if !lapse.is_of_0_3 {
            return began_ms <= if lapse.earlier.is_empty() { lapse.ended_ms } else { lapse.earlier_ended_ms };
        }
        let unseen_end_ms = [lapse.earlier_ended_ms, lapse.ended_ms].into_iter().find(|end_ms| *end_ms > past.ended_ms);
        unseen_end_ms.is_some_and(|end_ms| keeps_all || began_ms <= end_ms)
    };

    let (mut lives_left, mut lapses_left) = (SmallVec::<[_; 2]>::from_iter(lives), Vec::from_iter(lapses));
    let (mut kept, mut held, mut revived) =
        (SmallVec::<[&Record; 4]>::new(), life.record.held.clone(), Stretches::default());
    loop {
        let count = kept.len();
        for lapse in lapses_left.extract_if(.., |lapse| is_revived_anyway(lapse) || held.meets(&lapse.record.held)) {
            probe!("a longer life kept what had lapsed");
            revived = revived.with(&lapse.record.held.without(&past.writes));
            kept.push(&lapse.record);
        }
        lives_left.retain(|other| {
            // A life that began after a lapse is about the same key as the lapse.
            let is_kept = other.record.dot == life.record.dot
                || is_kept_anyway(other)
                || held.meets(&other.record.held)
                || revived.meets(&other.past.writes);
            kept.extend(is_kept.then_some(&other.record));
            !is_kept
        });
        let found = kept[count..].iter().flat_map(|record| record.held.iter());
        held = found.chain(held.iter()).collect::<Stretches>().without(&past.writes);
        if kept.len() == count || (lives_left.is_empty() && lapses_left.is_empty()) {
            break;
        }
    }
    let (mut is_all, count) = (lives_left.is_empty() && lapses_left.is_empty(), kept.len());
    for Claim { record: claim, began_ms: claim_began_ms, .. } in claims {
        let is_under = |record: &&Record| match record.roots.is_empty() {
            true => claim.named.iter().any(|named| record.writes.has(*named) && !past.writes.has(*named)),
            false => claim.is_in_line(&record.roots),
        };
        // Those releases let a claim of another line share only a life that was older.
        let is_older = life.is_of_0_3 && claim_began_ms.is_some_and(|ms| began_ms < ms) && past.ended_ms < claim.end_ms;
        match kept[..count].iter().any(is_under) || held.meets(&claim.held) || is_older {
            true => kept.push(claim),
            false => is_all = false,
        }
    }
    // Two rate limits that ran apart must not bring back all of each other's windows.
    let overlapped = lapses_left.iter().filter(|lapse| !lapse.is_of_0_3 && began_ms <= lapse.ended_ms);
    let kept: Stretches = kept.iter().flat_map(|record| record.writes.iter()).collect();
    let kept = overlapped.fold(kept, |kept, lapse| kept.with(&lapse.record.writes.without(&lapse.earlier)));
    (kept.without(&past.writes), is_all)
}
