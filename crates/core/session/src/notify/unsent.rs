//! The messages that a stop has had no time to send. They wait on disk, and leave first after the next start.
//!
//! They keep their stamps and ages. So no cell delivers one twice, or to a subscriber that came after it.
//! One that has become too old for that is told of as [lost](super::lost).

use std::collections::BTreeSet;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Now, protocol};
use cellmesh_map::Stretch;
use cellmesh_replica::{Note, Refusal, Replica};
use serde::{Deserialize, Serialize};

use super::recent::REPEAT_AGE_MAX;
use super::wire::Loss;
use super::{Notifier, Publication};

const NOTE: &[u8] = b"notify/unsent";

#[derive(Serialize, Deserialize)]
struct Saved {
    stamp: Dot,
    published_ms: u64,
    publication: Publication,
    revision: Option<u64>,
    causes: Vec<(Stretch, Dot)>,
}

/// Those of earlier runs.
#[derive(Default)]
pub(super) struct Unsent {
    messages: Vec<Saved>,
    /// The cells whose present links have been given them.
    pub given_to: BTreeSet<CellId>,
    /// When this run first had a hop for them.
    linked_at: Option<Duration>,
}

impl Unsent {
    pub fn open(replica: &Replica) -> Self {
        let saved = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes(&note).ok());
        Self { messages: saved.unwrap_or_default(), ..Self::default() }
    }
}

impl Notifier {
    /// Call it at the end of a stop. If any message still waits for a link, it saves all that may not have arrived.
    pub fn save_unsent(&mut self) -> Result<(), Refusal> {
        let (executor, now) = (self.executor.clone(), self.polled_at);
        // A stop does not wait for a link that seems silent.
        let is_sent = self.is_drained() && self.post.links.values().all(|(_, outbox)| !outbox.awaits_confirmation());
        if (is_sent && !self.expects_uplink(now.uptime)) || !executor.replica.allows(protocol::V7) {
            return Ok(());
        }
        let mut all = self.came_here_first(Duration::MAX, now);
        let queued = std::iter::from_fn(|| executor.channels.take(&executor.replica, Waker::noop()));
        all.extend(self.first_message.take().into_iter().chain(queued).map(|it| (self.next_stamp(), it, 0)));
        self.unsent.messages.extend(all.into_iter().map(|(stamp, mut publication, age_ms)| Saved {
            stamp,
            published_ms: now.unix_ms.saturating_sub(age_ms.into()),
            revision: publication.revision,
            causes: std::mem::take(&mut publication.causes),
            publication,
        }));
        if self.unsent.messages.is_empty() {
            return Ok(());
        }
        let saved = postcard::to_stdvec(&self.unsent.messages).expect("a vector takes any message");
        executor.replica.put_notes(vec![Note { name: NOTE.into(), value: Some(saved.into()) }]).map(drop)
    }

    /// Gives them to each hop that lacks them. A field cell can show a user's password only once a client has given it.
    pub(super) fn send_unsent(&mut self, now: Now) {
        if self.unsent.messages.is_empty() {
            return;
        }
        let Unsent { messages, mut given_to, linked_at } = std::mem::take(&mut self.unsent);
        if linked_at.is_some_and(|at| now.uptime >= at + REPEAT_AGE_MAX) {
            // A note that stays can at most close some subscribers after the next start.
            return drop(self.executor.replica.put_notes(vec![Note { name: NOTE.into(), value: None }]));
        }
        self.dial_cores(now);
        let hops = Vec::from_iter(self.next_hops().into_iter().filter(|hop| !given_to.contains(hop)));
        let linked_at = linked_at.or((!hops.is_empty()).then_some(now.uptime));
        let mut users = messages.iter().filter_map(|it| self.executor.users.named(&it.publication.user));
        if !hops.is_empty() && (!self.executor.is_field() || users.all(|user| !user.credentials().name.is_empty())) {
            messages.iter().for_each(|it| self.pass_saved(&hops, it, now));
            given_to.extend(hops);
        }
        self.unsent = Unsent { messages, given_to, linked_at };
    }

    fn pass_saved(&mut self, hops: &[CellId], saved: &Saved, now: Now) {
        let age_ms = now.unix_ms.abs_diff(saved.published_ms).clamp(1, u32::MAX.into()) as u32;
        if Duration::from_millis(age_ms.into()) >= REPEAT_AGE_MAX {
            let user = self.executor.users.named(&saved.publication.user);
            return self.pass_loss(hops, &Loss::of(saved.stamp, &saved.publication, age_ms), user.as_deref());
        }
        let (revision, causes) = (saved.revision, saved.causes.clone());
        self.pass_to(hops, (Some(saved.stamp), age_ms), &Publication { revision, causes, ..saved.publication.clone() });
    }
}
