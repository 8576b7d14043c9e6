//! The messages that a cell will never be sent. It is told of them instead, and closes the subscribers that they were for.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, CellId, Dot, Now, Tier};
use itertools::Itertools;

use super::messages::FOR_PUBLISHING;
use super::recent::{GAP_MAX, REPEAT_AGE_MAX};
use super::wire::{Ask, Loss};
use super::{Notifier, Publication};
use crate::access::User;

/// Beyond this much of channels' names, a loss counts for every channel.
const NAME_BYTES_MAX: usize = 256 << 10;
const BYTES_PER_ENTRY: usize = 96;

/// Each run's last lost message on each channel.
#[derive(Clone, Default)]
pub(super) struct Losses {
    last: BTreeMap<(Actor, Option<Blob>), Last>,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Last {
    sequence: u64,
    /// An uptime, which may lie before this cell's start.
    published_ms: i64,
    kept_until: Duration,
}

impl Loss {
    pub(super) fn of(stamp: Dot, publication: &Publication, age_ms: u32) -> Self {
        Self { stamp, channel: Some(publication.channel.clone()), age_ms }
    }
}

impl Losses {
    /// Keeps it while other cells can tell it from the messages that they have had, and at least until links have come up.
    pub fn note(&mut self, Loss { stamp, channel, age_ms }: Loss, now: Duration) {
        let kept_until = now + REPEAT_AGE_MAX.saturating_sub(Duration::from_millis(age_ms.into())).max(GAP_MAX);
        let published_ms = now.as_millis() as i64 - i64::from(age_ms);
        self.raise((stamp.actor, channel), Last { sequence: stamp.sequence, published_ms, kept_until });
        if self.bytes > NAME_BYTES_MAX {
            let kept = std::mem::take(self).last.into_iter().filter(|(_, last)| now < last.kept_until);
            kept.for_each(|((actor, _), last)| self.raise((actor, None), last));
        }
    }

    fn raise(&mut self, name: (Actor, Option<Blob>), later: Last) {
        let bytes = BYTES_PER_ENTRY + name.1.as_ref().map_or(0, |channel| channel.len());
        let last = self.last.entry(name).or_insert_with(|| {
            self.bytes += bytes;
            later
        });
        *last = later.max(*last);
    }

    pub fn into_kept(self, now: Duration) -> impl Iterator<Item = Loss> {
        self.last.into_iter().filter(move |(_, last)| now < last.kept_until).map(move |((actor, channel), last)| {
            let age_ms = (now.as_millis() as i64 - last.published_ms).clamp(0, u32::MAX.into()) as u32;
            Loss { stamp: Dot { actor, sequence: last.sequence }, channel, age_ms }
        })
    }
}

impl Notifier {
    /// Tells these cells of a loss, or notes it for those whose links have no room. A field cell names its publisher.
    pub(super) fn pass_loss(&mut self, hops: &[CellId], loss: &Loss, user: Option<&User>) {
        for cell in hops {
            if self.must_skip(cell) {
                self.messages.skipped.entry(cell.clone()).or_default().note(loss.clone(), self.polled_at.uptime);
            } else {
                let login = user.and_then(|user| self.post.login(cell, user));
                self.post.ask(cell, FOR_PUBLISHING, Ask::Lost { loss: loss.clone(), login });
            }
        }
    }

    /// Tells the cells whose links have room again what was skipped. No later message may go before that.
    pub(super) fn tell_skipped(&mut self, now: Now) {
        for cell in self.messages.skipped.keys().filter(|cell| !self.must_skip(cell)).cloned().collect_vec() {
            for loss in self.messages.skipped.remove(&cell).unwrap_or_default().into_kept(now.uptime) {
                self.post.ask(&cell, FOR_PUBLISHING, Ask::Lost { loss, login: None });
            }
        }
    }

    /// A field cell may speak only of its own messages, and of a channel on which its user may publish.
    pub(super) fn take_loss(&mut self, from: &CellId, loss: Loss, user: Option<&User>, now: Now) {
        if self.post.tier == Tier::Field {
            return;
        }
        if self.post.is_field(from) {
            let may_publish =
                user.zip(loss.channel.as_ref()).is_some_and(|(user, it)| Publication::check_channel(it, user).is_ok());
            if !may_publish || !loss.stamp.actor.is_of(from) {
                return;
            }
            self.dial_cores(now);
            self.messages.recent.lost.note(loss.clone(), now.uptime);
            self.pass_loss(&self.next_hops(), &loss, None);
        }
        if self.messages.recent.take_loss(loss.stamp, now.uptime) {
            self.close_hearers(&loss);
        }
    }
}
