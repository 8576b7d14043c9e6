//! What a cell makes sure of before it answers for hash slots whose leader has changed.
//!
//! The new leader waits until the other homes and the former leaders name it and have stopped, and [owes](super::debt) its
//! cluster clients all that they may have shown. A cell that is out of reach is left out once its [lease](super::lease) must have ended.
//! Any other cell waits until the new leader names itself, so that no client is sent back and forth.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, HASH_SLOTS, Knowledge, Now, Position};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;

use super::debt::Owed;
use super::lease::{LEASE, LEASE_MAX};
use super::{Layout, Lead};
use crate::Service;
use crate::connection::Port;
use crate::forward::{Failure, Job, Outcome, decode_value};
use crate::wire::{Claim, Consent};
use crate::work::{Executor, Ran, Work};

/// Far more than two clocks drift apart in one lease.
const DRIFT: Duration = Duration::from_millis(10);
/// An earlier run may have consented to the longest lease, just before this one began.
pub(super) const EARLIER_RUNS_BIND_UNTIL: Duration = LEASE_MAX.saturating_add(DRIFT);

/// What has become of a claim at one cell.
pub(super) enum Word {
    Awaited,
    Silent,
    No,
    Yes(Consent),
}

/// Answers another cell's claims.
pub(crate) fn answer(claims: &[Claim], leader: &CellId, service: &Service, now: Now) -> Ran {
    let (executor, mut lsn) = (&service.executor, Lsn::default());
    let is_sound = |claim: &Claim| !claim.hash_slots.is_empty() && *claim.hash_slots.end() < HASH_SLOTS;
    let span_of = |claim: &Claim| Stretch::from(Position::of_hash_slots(claim.hash_slots.clone())).span();
    let taken = Vec::from_iter(claims.iter().filter(|claim| claim.is_takeover && is_sound(claim)).map(span_of));
    // Before the replica's knowledge, so that a write which arrives meanwhile is in one of the two.
    let mut noticed = executor.missing.over(&taken);
    noticed.extend(taken.iter().flat_map(|span| executor.unmerged_in(span)));
    let consents = Vec::from_iter(claims.iter().map(|claim @ Claim { hash_slots, is_takeover, term }| {
        (is_sound(claim) && *term <= LEASE_MAX).then_some(())?;
        let bound_until = executor.host.uptime(now) + term.saturating_sub(LEASE);
        let age = now.uptime.saturating_sub(executor.leaders.agree(hash_slots, leader, bound_until)?);
        if !is_takeover {
            return Some(Consent { age, released: None, merged: Knowledge::default(), fetched: Knowledge::default() });
        }
        let span = span_of(claim);
        let mut fetched = Knowledge::default();
        for led in executor.leaders.led_parts(&span) {
            fetched.join(&executor.ahead.knowledge(&led));
            fetched.join(&service.forwarder.shown(&led));
        }
        let (merged, merged_at) = executor.replica.latest(&span);
        lsn = lsn.max(merged_at);
        let released = executor.leaders.released_by_earlier_runs(now.uptime);
        Some(Consent { age, released, fetched: fetched.beyond(&merged), merged })
    }));
    if claims.iter().any(|claim| claim.is_takeover) {
        // The new leader's clients may wait for what this says.
        executor.host.hurry();
    }
    if noticed.is_empty() { Ran::value(&consents, lsn, &[]) } else { Ran::value(&(consents, noticed), lsn, &[]) }
}

/// Reads such an answer, and keeps what it says is missing.
pub(super) fn hear(outcome: Outcome, executor: &Executor) -> Result<Vec<Option<Consent>>, Failure> {
    let reply = outcome.into_reply()?;
    let Ok((consents, noticed @ [_, ..])) = postcard::take_from_bytes(&reply) else { return decode_value(&reply) };
    executor.missing.add(decode_value(noticed)?, &executor.replica);
    Ok(consents)
}

/// Takes a lead over, if these answers to a question from that time allow it.
pub(super) fn take_over(
    lead: &Lead,
    words: &BTreeMap<CellId, Word>,
    asked_at: Duration,
    service: &Service,
    now: Now,
) -> bool {
    let consents =
        || words.iter().filter_map(|(cell, word)| if let Word::Yes(it) = word { Some((cell, it)) } else { None });
    let mut ages = consents().map(|(_, consent)| consent.age).chain([asked_at.saturating_sub(lead.named_at)]);
    let is_recent = ages.any(|age| age < LEASE + DRIFT);
    let released_here = service.executor.leaders.released_by_earlier_runs(asked_at);
    let released = || consents().flat_map(|(_, consent)| &consent.released).chain(&released_here);
    let may_lead = |cell: &CellId| is_recent || released().any(|cells| !cells.contains(cell));
    if !words
        .iter()
        .all(|(cell, word)| matches!(word, Word::Yes(_)) || (matches!(word, Word::Silent) && !may_lead(cell)))
    {
        return false;
    }
    let executor = &service.executor;
    executor.missing.add(executor.unmerged_in(&lead.stretch().span()).collect(), &executor.replica);
    let announced = words.values().any(|word| matches!(word, Word::Silent)).then(Knowledge::default);
    let mut owed = Owed { announced, since: now.uptime, ..Owed::default() };
    for (cell, Consent { merged, fetched, .. }) in consents() {
        service.forwarder.owe_where_forwarded(cell, &Knowledge::joined([merged, fetched]), now);
        service.executor.missing.bound(cell, &lead.stretch().span(), merged);
        owed.merged.join(merged);
        owed.fetched.join(fetched);
    }
    lead.debt.replace(owed);
    lead.debt.pay(&lead.stretch().span(), &service.executor, now.uptime);
    service.executor.leaders.note_led(lead);
    true
}

/// Confirms another cell's lead, unless that has to be tried again. The first client that is to be sent there does this.
pub(crate) async fn confirm_other(layout: Arc<Layout>, index: usize, port: Port) {
    let Lead { hash_slots, leader, .. } = &layout.leads[index];
    let question = Job::ask(Work::Agrees(hash_slots.clone()), leader.cell.clone());
    match port.fetch(question).await {
        Ok(true) | Err(Failure::NoReplica) => layout.leads[index].confirm_until(Duration::MAX),
        _ => port.sleep(port.service.config.tick).await,
    }
}
