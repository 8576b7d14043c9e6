//! The messages that a stop has had no time to send. They wait on disk, and leave first after the next start.
//!
//! They keep their stamps and ages. So no cell delivers one twice, or to a subscriber that came after it.
//! One that has become too old for that is told of as [lost](super::lost).

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Now};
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

impl Saved {
    fn age_ms(&self, now: Now) -> u32 {
        now.unix_ms.abs_diff(self.published_ms).clamp(1, u32::MAX.into()) as u32
    }

    fn is_too_old(&self, now: Now) -> bool {
        Duration::from_millis(self.age_ms(now).into()) >= REPEAT_AGE_MAX
    }
}

/// Those of earlier runs.
#[derive(Default)]
pub(super) struct Unsent {
    messages: Vec<Saved>,
    /// For each of their users.
    givings: BTreeMap<String, Giving>,
}

#[derive(Default)]
struct Giving {
    /// The cells whose present links have been given the user's messages.
    hops: BTreeSet<CellId>,
    began_at: Option<Duration>,
}

impl Unsent {
    pub fn open(replica: &Replica) -> Self {
        let saved = replica.note(NOTE).ok().flatten().and_then(|note| postcard::from_bytes(&note).ok());
        let messages: Vec<Saved> = saved.unwrap_or_default();
        Self { givings: messages.iter().map(|it| (it.publication.user.clone(), Giving::default())).collect(), messages }
    }

    pub fn handle_link_down(&mut self, peer: &CellId) {
        self.givings.values_mut().for_each(|giving| _ = giving.hops.remove(peer));
    }
}

impl Notifier {
    /// Call it at the end of a stop. If any message still waits for a link, it saves all that may not have arrived.
    pub fn save_unsent(&mut self) -> Result<(), Refusal> {
        let saved = self.save_messages();
        self.close_run();
        saved
    }

    fn save_messages(&mut self) -> Result<(), Refusal> {
        let (executor, now) = (self.executor.clone(), self.polled_at);
        // A stop does not wait for a link that seems silent.
        let is_sent = self.is_drained() && self.post.links.values().all(|(_, outbox)| !outbox.awaits_confirmation());
        if is_sent && !self.expects_uplink(now.uptime) {
            return Ok(());
        }
        let mut all = self.came_here_first(Duration::MAX, now);
        let queued = std::iter::from_fn(|| executor.channels.take(&executor.replica, Waker::noop()));
        for mut publication in self.first_message.take().into_iter().chain(queued) {
            self.note_busy(now);
            all.push((self.stamp(&mut publication, now.uptime), publication, 0));
        }
        all.retain(|(_, publication, _)| !publication.is_loss());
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
        if self.unsent.givings.is_empty() {
            return;
        }
        let Unsent { mut messages, mut givings } = std::mem::take(&mut self.unsent);
        let is_over = |_: &String, it: &mut Giving| it.began_at.is_some_and(|at| now.uptime >= at + REPEAT_AGE_MAX);
        givings.extract_if(.., is_over).for_each(|(user, _)| messages.retain(|it| it.publication.user != user));
        if messages.is_empty() {
            // A note that stays can at most close some subscribers after the next start.
            return drop(self.executor.replica.put_notes(vec![Note { name: NOTE.into(), value: None }]));
        }
        self.dial_cores(now);
        let is_shown = |name: &str| {
            !self.executor.is_field()
                || self.executor.users.named(name).is_none_or(|it| !it.credentials().name.is_empty())
        };
        // Messages must keep their order. Losses have none.
        if givings.keys().all(|name| is_shown(name)) || messages.iter().rev().all(|it| it.is_too_old(now)) {
            let (hops, mut lacking) = (self.next_hops(), BTreeMap::new());
            for (name, giving) in givings.iter_mut().filter(|(name, _)| is_shown(name)) {
                let new = Vec::from_iter(hops.iter().filter(|hop| giving.hops.insert((*hop).clone())).cloned());
                if !new.is_empty() {
                    giving.began_at.get_or_insert(now.uptime);
                    lacking.insert(name, new);
                }
            }
            let mut lasts = BTreeMap::new();
            for saved in messages.iter().take_while(|_| !lacking.is_empty()) {
                let is_after_gap =
                    lasts.insert(saved.stamp.actor, saved.stamp.sequence).unwrap_or(0) + 1 < saved.stamp.sequence;
                if let Some(hops) = lacking.get(&saved.publication.user) {
                    self.pass_saved(hops, saved, is_after_gap, now);
                }
            }
        }
        self.unsent = Unsent { messages, givings };
    }

    fn pass_saved(&mut self, hops: &[CellId], saved: &Saved, is_after_gap: bool, now: Now) {
        // A field cell's gaps may be of the dark.
        if is_after_gap && !self.executor.is_field() && saved.stamp.actor.is_of(&self.post.cell) {
            let stamp = Dot { sequence: saved.stamp.sequence - 1, ..saved.stamp };
            self.pass_loss(hops, &Loss { stamp, channel: None, age_ms: saved.age_ms(now) }, None);
        }
        if saved.is_too_old(now) {
            let user = self.executor.users.named(&saved.publication.user);
            return self.pass_loss(hops, &saved.publication.as_loss(saved.stamp, saved.age_ms(now)), user.as_deref());
        }
        let publication =
            Publication { revision: saved.revision, causes: saved.causes.clone(), ..saved.publication.clone() };
        self.pass_to(hops, (Some(saved.stamp), saved.age_ms(now)), &publication);
    }
}
