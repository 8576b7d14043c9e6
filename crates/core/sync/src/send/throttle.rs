//! Slows a home's writers to the rate at which it and another home can pass their writes on.
//!
//! Without it a tail that falls out of history is swept, which is slower still, and the lag grows for as long as the
//! load lasts. Writers are held only on evidence that processors or disks are the limit: the link has room, and the peer
//! keeps confirming. So a link that is slow, cut or paused holds nobody, and nor does a peer that returns or fills.
//!
//! A slot's first home passes on what the others write. So while it holds its own writers, it asks them to hold theirs.

use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_replica::{Origin, Replica, WriteHold};

use crate::{Step, weight};

/// The lag that is allowed to stand. A write may meet it on two links.
const LAG_MAX: Duration = Duration::from_secs(3);
/// A peer that confirms nothing for this long may be paused or hung, and is no longer waited for.
const PROGRESS_GAP_MAX: Duration = Duration::from_secs(1);
/// Rates and shares are averaged over about this long.
const MEMORY: Duration = Duration::from_secs(1);
/// A link that was the limit for more than this share of the time is slow.
const LINK_BOUND_SHARE_MAX: f64 = 0.25;
/// Holding writers would not help if more of history than this is from sweeps, as when field cells return.
const SWEPT_SHARE_MAX: f64 = 0.5;
/// While the lag is too long, this share of the peer's progress goes to shortening it, and the rest to new writes.
const REPAID_SHARE: f64 = 0.25;
const SAMPLED_RECORDS: u64 = 64;

/// What a sender knows at the end of a poll.
pub(super) struct Facts {
    /// The weight that the tail has taken and the peer has not confirmed, and the position of the next record that it will take.
    pub queued_weight: usize,
    pub cursor: u64,
    /// Whether it can take no more, so that it falls back in history.
    pub is_full: bool,
    /// The weight of all that the peer has confirmed.
    pub confirmed_weight: u64,
    /// Whether the next batch waits for the link: for its rate, or for its round trip.
    pub waits_for_link: bool,
    pub has_backlog: bool,
}

#[derive(Default)]
pub(super) struct Throttle {
    /// Whether the lag is of this load's making: the link has been level, or its tail has lost ground.
    is_armed: bool,
    /// None while nothing waits at either end.
    spell: Option<Spell>,
    /// With when it began.
    hold: Option<(WriteHold, Duration)>,
    /// That which the peer asked for, with when it ends.
    asked_hold: Option<(WriteHold, Duration)>,
}

/// A time in which something always waits.
struct Spell {
    seen_at: Duration,
    waits_for_link: bool,
    confirmed_weight: u64,
    progressed_at: Duration,
    /// Sums that fade: all seconds, those spent waiting for the link, and the weight confirmed.
    recent: [f64; 3],
    /// While the lag is too long: the weight that writers are held to, and that of a record when it came to be.
    ceiling: Option<(f64, f64)>,
    was_outrun: bool,
    /// When the tail was last compared with itself, with its weight and its unread records then.
    mark: (Duration, usize, u64),
}

impl Throttle {
    /// History ran out under the tail.
    pub fn note_outrun(&mut self) {
        self.spell.iter_mut().for_each(|spell| spell.was_outrun = true);
    }

    pub fn let_go(&mut self) {
        (self.hold, self.asked_hold) = (None, None);
    }

    pub fn holding_since(&self) -> Option<Duration> {
        self.hold.as_ref().map(|(_, since)| *since)
    }

    pub fn handle_request(&mut self, time: Duration, replica: &Replica, now: Duration) {
        if live_record_weight(replica).is_some() {
            self.asked_hold = Some((replica.hold_writes(), now + time.min(PROGRESS_GAP_MAX)));
        }
    }

    /// Holds writers or lets them go, until the next call.
    pub fn review(&mut self, facts: &Facts, replica: &Replica, now: Duration, step: &mut Step) {
        self.asked_hold.take_if(|(_, until)| *until <= now);
        self.asked_hold.iter().for_each(|(_, until)| step.again_at(*until));
        if !facts.has_backlog && !facts.is_full {
            (self.is_armed, self.spell, self.hold) = (true, None, None);
            return;
        }
        let spell = self.spell.get_or_insert_with(|| Spell::new(facts, now));
        let repaid_weight = spell.advance(facts, now) * REPAID_SHARE;
        let [seconds, link_seconds, confirmed_weight] = spell.recent;
        let is_processing_bound =
            now < spell.progressed_at + PROGRESS_GAP_MAX && link_seconds <= seconds * LINK_BOUND_SHARE_MAX;
        let history = replica.published().history;
        let unread_records = history.end.saturating_sub(facts.cursor);
        let has_lost_ground = spell.has_lost_ground(facts, unread_records, is_processing_bound, now);
        self.is_armed = is_processing_bound && (self.is_armed || has_lost_ground);
        let lag_weight = |record_weight: f64| facts.queued_weight as f64 + unread_records as f64 * record_weight;
        let is_too_long = |record_weight| {
            // A rate is known only once the spell has lasted.
            let is_known = seconds >= MEMORY.as_secs_f64() / 2.0;
            let is_late = is_known && lag_weight(record_weight) * seconds > confirmed_weight * LAG_MAX.as_secs_f64();
            is_late || (facts.is_full && unread_records > (history.end - history.start) / 2)
        };
        spell.ceiling = match spell.ceiling {
            _ if !self.is_armed => None,
            Some((ceiling, record_weight)) => Some((ceiling - repaid_weight, record_weight)),
            None if facts.is_full || is_too_long(0.0) => {
                live_record_weight(replica).map(|record_weight| (lag_weight(record_weight), record_weight))
            }
            None => None,
        };
        spell.ceiling.take_if(|(_, record_weight)| !is_too_long(*record_weight));
        if spell.ceiling.is_some_and(|(ceiling, record_weight)| lag_weight(record_weight) >= ceiling) {
            probe!("sync: writers were held for another home");
            self.hold.get_or_insert_with(|| (replica.hold_writes(), now));
            step.again_at(spell.progressed_at + PROGRESS_GAP_MAX);
        } else {
            self.hold = None;
        }
    }
}

impl Spell {
    fn new(facts: &Facts, now: Duration) -> Self {
        Self {
            seen_at: now,
            waits_for_link: facts.waits_for_link,
            confirmed_weight: facts.confirmed_weight,
            progressed_at: now,
            recent: [0.0; 3],
            ceiling: None,
            was_outrun: false,
            mark: (now, usize::MAX, u64::MAX),
        }
    }

    /// Whether the tail has fallen back although the peer worked without a pause.
    fn has_lost_ground(
        &mut self,
        facts: &Facts,
        unread_records: u64,
        is_processing_bound: bool,
        now: Duration,
    ) -> bool {
        let ((marked_at, weight, unread), was_outrun) = (self.mark, std::mem::take(&mut self.was_outrun));
        if !is_processing_bound {
            self.mark = (now, usize::MAX, u64::MAX);
        } else if now >= marked_at + MEMORY {
            self.mark = (now, facts.queued_weight, unread_records);
            return was_outrun || if facts.is_full { unread_records > unread } else { facts.queued_weight > weight };
        }
        was_outrun
    }

    /// Returns the weight that was confirmed since the last call.
    fn advance(&mut self, facts: &Facts, now: Duration) -> f64 {
        let passed = now - std::mem::replace(&mut self.seen_at, now);
        let news = facts.confirmed_weight - std::mem::replace(&mut self.confirmed_weight, facts.confirmed_weight);
        if news > 0 {
            self.progressed_at = now;
        }
        let waited_for_link = std::mem::replace(&mut self.waits_for_link, facts.waits_for_link);
        let (seconds, kept) = (passed.as_secs_f64(), (-passed.div_duration_f64(MEMORY)).exp());
        let added = [seconds, if waited_for_link { seconds } else { 0.0 }, news as f64];
        self.recent = std::array::from_fn(|index| self.recent[index] * kept + added[index]);
        news as f64
    }
}

/// The mean weight of history's last records, unless they are mostly from sweeps.
fn live_record_weight(replica: &Replica) -> Option<f64> {
    let history = replica.published().history;
    let from = history.end.saturating_sub(SAMPLED_RECORDS).max(history.start);
    let records = replica.history(from, SAMPLED_RECORDS as usize)?;
    let [mut all_weight, mut swept_weight] = [0.0; 2];
    for record in &records {
        let weight = record.keys.iter().map(weight::of_key).sum::<usize>() as f64;
        all_weight += weight;
        swept_weight += if matches!(record.origin, Origin::Frame { swept: true, .. }) { weight } else { 0.0 };
    }
    (swept_weight < all_weight * SWEPT_SHARE_MAX).then(|| all_weight / records.len() as f64)
}
