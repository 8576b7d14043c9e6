//! Slows a home's writers to the rate at which the other homes take their writes.
//!
//! Without it a tail that falls out of history is swept, which is slower still, and the lag grows for as long as the
//! load lasts. Nothing is slowed unless processors or disks are the limit: the link has room, and the peer keeps
//! confirming. So a link that is slow, cut or paused holds nobody. When such a link lags, two steps follow in turn:
//!
//! 1. If a good part of its traffic is new writes, field cells' backlogs wait at both ends.
//! 2. If the lag still grows while neither end merges or sweeps any backlog, writers are held. That is only at the cells
//!    that write much of what the link carries.
//!
//! A hold stops all of a cell's writers, and with them every pipeline that has a key there. So neither step is taken for a home
//! that lags while most of what the cell writes reaches others in time. That home limps, and is left behind as over a slow link.

use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_replica::{Replica, WriteHold};

use super::traffic::{Taken, Traffic};
use crate::budget::Share;
use crate::wire::{Cargo, Message, ToReceiver};
use crate::{Step, SyncLane};

/// The lag that is allowed to stand. A write may meet it on two links.
const LAG_MAX: Duration = Duration::from_secs(3);
/// A link with less is in time.
const LAG_IN_TIME: Duration = Duration::from_secs(1);
const _: () = assert!(LAG_IN_TIME.as_millis() < LAG_MAX.as_millis());
/// A peer that confirms nothing for this long may be paused or hung, and is no longer waited for.
const PROGRESS_GAP_MAX: Duration = Duration::from_secs(1);
/// Rates and shares are averaged over about this long.
pub(crate) const MEMORY: Duration = Duration::from_secs(1);
/// A link that was the limit for more than this share of the time is slow.
const LINK_BOUND_SHARE_MAX: f64 = 0.25;
/// With this share of new writes in a lagging link's traffic, backlogs wait for them. With less, that would gain little.
const LIVE_SHARE_TO_GO_FIRST: f64 = 0.4;
/// A link with a smaller share of new writes carries a backlog.
const LIVE_SHARE_ALONE: f64 = 0.8;
/// A cell whose clients write less than this share of what the lagging link carries is a bystander.
const BYSTANDER_SHARE_MAX: f64 = 1.0 / 6.0;
/// A bystander bears an unbroken lag for this long. Busy homes pass that of a widely held tag again and again, and catch up unaided.
const BYSTANDER_PATIENCE: Duration = Duration::from_secs(15);
/// While the lag is too long, this share of the peer's progress goes to shortening it, and the rest to new writes.
const REPAID_SHARE: f64 = 0.25;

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
    pub is_sweeping: bool,
    /// Whether the peer has just merged some link's backlog.
    pub peer_merges_backlog: bool,
    pub taken: Taken,
}

#[derive(Default)]
pub(super) struct Throttle {
    /// Whether the lag is of the writers' making: that is proven, or no backlog has been in play since the link was level.
    is_armed: bool,
    /// None while nothing waits at either end.
    spell: Option<Spell>,
    traffic: Traffic,
    /// What the peer was last told.
    cargo: Cargo,
    hold: Option<WriteHold>,
    /// Since when new writes have lagged by too much.
    lags_since: Option<Duration>,
    is_left_behind: bool,
}

/// How far a link is behind, from the least to the most.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Lag {
    InTime,
    Late,
    /// Processing has made it longer than [`LAG_MAX`].
    TooLong,
    /// Writers have, and would have to wait now for it to shrink. The link carries this much weight in a second.
    Outrun(f64),
}

/// A time in which something always waits.
struct Spell {
    seen_at: Duration,
    waits_for_link: bool,
    confirmed_weight: u64,
    progressed_at: Duration,
    /// Sums that fade: all seconds, those spent waiting for the link, and the weight confirmed.
    recent: [f64; 3],
    /// While writers have made the lag too long: the weight that they are held to, and that of a record when it came to be.
    ceiling: Option<(f64, f64)>,
    /// Whether the tail has lost ground with no backlog in play. One that then comes in the gaps changes nothing.
    is_proven: bool,
    was_outrun: bool,
    /// When the tail was last compared with itself, with its weight and its unread records then.
    mark: (Duration, usize, u64),
}

impl Throttle {
    /// History ran out under the tail.
    pub fn note_outrun(&mut self) {
        self.spell.iter_mut().for_each(|spell| spell.was_outrun = true);
        self.traffic.note_outrun(LIVE_SHARE_ALONE);
    }

    pub fn let_go(&mut self, share: &mut Share) {
        self.hold = None;
        share.set_lagging(false);
    }

    /// Whether new writes reach the peer far too late. No home should then rely on it to pass them on. That holds also while writers
    /// wait for it, since only a way round can show that the others would keep up.
    pub fn is_left_behind(&self) -> bool {
        self.is_left_behind
    }

    /// Whether much of what the link carries is not new writes.
    pub fn carries_backlog(&self) -> bool {
        self.cargo.has_backlog
    }

    /// Holds backlogs and writers or lets them go, until the next call.
    pub fn review(&mut self, mut facts: Facts, share: &mut Share, replica: &Replica, now: Duration, step: &mut Step) {
        let own_weight = facts.taken.own;
        self.traffic.advance(std::mem::take(&mut facts.taken), |source| share.is_live(source), facts.is_sweeping, now);
        let is_level = !facts.has_backlog && !facts.is_full;
        let has_backlog = !is_level && (self.traffic.sweeps_backlog() || self.traffic.live_share() < LIVE_SHARE_ALONE);
        let has_rival = has_backlog || facts.peer_merges_backlog || share.merges_backlog(now);
        let lag = if is_level {
            (self.is_armed, self.spell) = (true, None);
            Lag::InTime
        } else {
            self.judge(&facts, has_rival, replica, now, step)
        };

        let is_mostly_late = share.deliveries().add(own_weight, lag == Lag::InTime, now);
        self.lags_since = (!has_backlog && lag >= Lag::TooLong).then(|| self.lags_since.unwrap_or(now));
        let patience = if self.traffic.own_share() > BYSTANDER_SHARE_MAX { Duration::ZERO } else { BYSTANDER_PATIENCE };
        self.is_left_behind = self.lags_since.is_some_and(|since| now >= since + patience);
        let cargo = Cargo {
            has_backlog,
            is_lagging: lag >= Lag::TooLong && self.traffic.live_share() >= LIVE_SHARE_TO_GO_FIRST,
        };
        if std::mem::replace(&mut self.cargo, cargo) != cargo {
            step.send(SyncLane::Control, &Message::ToReceiver(ToReceiver::Cargo(cargo)));
        }
        share.set_lagging(cargo.is_lagging && is_mostly_late);
        let wants_hold =
            is_mostly_late && matches!(lag, Lag::Outrun(rate) if self.traffic.own_rate() > rate * BYSTANDER_SHARE_MAX);
        let (may_hold, until) = share.respite().advance(replica.holds_writes(), wants_hold, now);
        if wants_hold {
            step.again_at(until);
        }
        if wants_hold && may_hold {
            probe!("sync: writers were held for another home");
            self.hold.get_or_insert_with(|| replica.hold_writes());
        } else {
            self.hold = None;
        }
    }

    /// Writers have a rival while the link carries a backlog, or either end merges one.
    fn judge(&mut self, facts: &Facts, has_rival: bool, replica: &Replica, now: Duration, step: &mut Step) -> Lag {
        let spell = self.spell.get_or_insert_with(|| Spell::new(facts, now));
        let repaid_weight = spell.advance(facts, now) * REPAID_SHARE;
        let [seconds, link_seconds, confirmed_weight] = spell.recent;
        let is_processing_bound =
            now < spell.progressed_at + PROGRESS_GAP_MAX && link_seconds <= seconds * LINK_BOUND_SHARE_MAX;
        let history = replica.published().history;
        let unread_records = history.end.saturating_sub(facts.cursor);
        let may_blame = is_processing_bound && !has_rival;
        let has_lost_ground = spell.has_lost_ground(facts, unread_records, may_blame, now);
        let is_live = self.traffic.live_share() >= LIVE_SHARE_ALONE;
        spell.is_proven = is_processing_bound && is_live && (spell.is_proven || has_lost_ground);
        self.is_armed = spell.is_proven || (self.is_armed && may_blame);
        let lag_weight = |record_weight: f64| facts.queued_weight as f64 + unread_records as f64 * record_weight;
        let is_over = |limit: Duration, record_weight| {
            // A rate is known only once the spell has lasted.
            let is_known = seconds >= MEMORY.as_secs_f64() / 2.0;
            let is_late = is_known && lag_weight(record_weight) * seconds > confirmed_weight * limit.as_secs_f64();
            is_late || (facts.is_full && unread_records > (history.end - history.start) / 2)
        };
        let record_weight = spell.ceiling.map_or(self.traffic.record_weight(), |(_, record_weight)| record_weight);
        let is_lagging = is_processing_bound && is_over(LAG_MAX, record_weight);
        let ceiling = spell.ceiling.map_or(lag_weight(record_weight), |(ceiling, _)| ceiling - repaid_weight);
        spell.ceiling = (self.is_armed && is_lagging).then_some((ceiling, record_weight));
        if is_lagging {
            step.again_at(spell.progressed_at + PROGRESS_GAP_MAX);
        }
        match spell.ceiling {
            Some(_) if lag_weight(record_weight) >= ceiling => {
                Lag::Outrun(confirmed_weight / seconds.max(f64::EPSILON))
            }
            _ if is_lagging => Lag::TooLong,
            _ if is_over(LAG_IN_TIME, record_weight) => Lag::Late,
            _ => Lag::InTime,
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
            is_proven: false,
            was_outrun: false,
            mark: (now, usize::MAX, u64::MAX),
        }
    }

    /// Whether the tail has fallen back although the peer worked on nothing else, and without a pause.
    fn has_lost_ground(&mut self, facts: &Facts, unread_records: u64, may_blame: bool, now: Duration) -> bool {
        let ((marked_at, weight, unread), was_outrun) = (self.mark, std::mem::take(&mut self.was_outrun));
        if !may_blame {
            self.mark = (now, usize::MAX, u64::MAX);
        } else if now >= marked_at + MEMORY {
            self.mark = (now, facts.queued_weight, unread_records);
            return was_outrun || if facts.is_full { unread_records > unread } else { facts.queued_weight > weight };
        }
        was_outrun && may_blame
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
