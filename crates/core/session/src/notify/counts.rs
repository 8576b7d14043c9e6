//! Counts the subscribers that a message would reach, for `PUBSUB NUMSUB`.
//!
//! The question takes a message's way. A field cell keeps its uplink told of its subscribers, so no count waits for its link.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, Tier};

use super::announcer::FeedId;
use super::wire::{Ask, InterestId, Tell};
use super::{Notifier, Topic};
use crate::Service;
use crate::access::User;
use crate::commands::Builtin;

/// A depot works on so many bytes of field cells' questions at once.
const RELAYED_BYTES_MAX: usize = 16 << 20;
const LOOK_GAP: Duration = Duration::from_millis(50);

enum Asker {
    Client(Arc<User>, Option<Waker>),
    /// With the uptime from which on its client waits no more.
    Field(FeedId, Duration),
}

struct Count {
    asker: Asker,
    channels: Vec<Blob>,
    sums: Vec<usize>,
    /// The cells that have yet to answer, once they have been asked.
    awaited: Option<BTreeSet<CellId>>,
}

impl Count {
    fn is_done(&self) -> bool {
        self.awaited.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn bytes(&self) -> usize {
        16 * size_of::<Self>() + self.channels.iter().map(|name| 2 * size_of::<Blob>() + name.len()).sum::<usize>()
    }
}

/// Those that are under way.
#[derive(Default)]
pub(super) struct Counts(BTreeMap<InterestId, Count>);

impl Counts {
    pub fn handle_answer(&mut self, id: InterestId, cell: &CellId, counts: &[usize]) {
        if let Some(count) = self.0.get_mut(&id)
            && count.awaited.as_mut().is_some_and(|awaited| awaited.remove(cell))
        {
            count.sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum = sum.saturating_add(*count));
        }
    }

    /// Those that waited for the cell begin again, since its field cells may have turned to another.
    pub fn handle_link_down(&mut self, cell: &CellId) {
        self.0.retain(|_, count| !matches!(&count.asker, Asker::Field((asker, _), _) if asker == cell));
        self.0.values_mut().for_each(|count| _ = count.awaited.take_if(|awaited| awaited.contains(cell)));
    }
}

/// A client's question. Dropping it ends that.
pub(crate) struct Counting {
    service: Arc<Service>,
    id: InterestId,
}

impl Counting {
    pub fn begin(service: Arc<Service>, user: Arc<User>, channels: Vec<Blob>) -> Self {
        let id = service.notifier().begin_count(Asker::Client(user, None), channels);
        Self { service, id }
    }

    /// The sum for each channel.
    pub fn poll(&self, waker: &Waker) -> Poll<Vec<usize>> {
        match self.service.notifier().counts.0.get_mut(&self.id) {
            Some(count) if count.is_done() => Poll::Ready(count.sums.clone()),
            Some(Count { asker: Asker::Client(_, known), .. }) => {
                *known = Some(waker.clone());
                Poll::Pending
            }
            _ => unreachable!("a client's count lasts until it is dropped"),
        }
    }
}

impl Drop for Counting {
    fn drop(&mut self) {
        self.service.notifier().counts.0.remove(&self.id);
    }
}

impl Notifier {
    fn begin_count(&mut self, asker: Asker, channels: Vec<Blob>) -> InterestId {
        self.next_id += 1;
        self.counts.0.insert(self.next_id, Count { asker, channels, sums: Vec::new(), awaited: None });
        self.wake();
        self.next_id
    }

    /// The subscribers here, and at all but one of the field cells whose uplink this is.
    pub(crate) fn count_here(&self, channels: &[Blob], left_out: Option<&CellId>) -> Vec<usize> {
        let (topics, own) =
            (channels.iter().map(|it| Topic::new(false, it.clone())), self.executor.channels.listeners());
        topics.map(|topic| own.get(&topic).unwrap_or(&0) + self.messages.count_in_field(&topic, left_out)).collect()
    }

    /// Tells a field cell's uplink how many subscribers an interest has.
    pub(super) fn tell_subscriber_count(&mut self, id: InterestId) {
        if let Some(uplink) = &self.uplink.cell {
            self.post.ask(uplink, id, Ask::Subscribers(self.subscribers.count(id) as u32));
            self.wake();
        }
    }

    /// Takes a linked cell's question. A field cell's comes with its user, if the password was right.
    pub(super) fn take_count_ask(&mut self, id: FeedId, channels: Vec<Blob>, user: Option<&User>, now: Now) {
        let action = Builtin::find(b"pubsub").expect("PUBSUB is in the table").action(b"numsub");
        if !self.post.is_field(&id.0) {
            self.post.tell(&id, Tell::Counted(self.count_here(&channels, None)));
        } else if self.post.tier == Tier::Field || user.is_none_or(|user| user.check(action).is_err()) {
            self.post.tell(&id, Tell::Counted(Vec::new()));
        } else if self.counts.0.values().map(Count::bytes).sum::<usize>() < RELAYED_BYTES_MAX {
            self.begin_count(Asker::Field(id, now.uptime + self.executor.config.forward.wait_max), channels);
        }
    }

    /// Sends the new questions, and passes on the sums. Returns when to go on, if any waits for links to come up.
    pub(super) fn advance_counts(&mut self, now: Now) -> Option<Duration> {
        let dials_until =
            self.counts.0.values().any(|it| it.awaited.is_none()).then(|| self.await_cores(now)).flatten();
        let mut counts = std::mem::take(&mut self.counts);
        counts.0.retain(|id, count| {
            if count.awaited.is_none() && dials_until.is_none() {
                self.ask_for_count(*id, count);
            }
            match &count.asker {
                Asker::Client(_, waker) => waker.iter().filter(|_| count.is_done()).for_each(Waker::wake_by_ref),
                Asker::Field(_, until) if now.uptime >= *until => return false,
                Asker::Field(asker, _) if count.is_done() => {
                    self.post.tell(asker, Tell::Counted(count.sums.clone()));
                    return false;
                }
                Asker::Field(..) => {}
            }
            true
        });
        self.counts = counts;
        dials_until
    }

    /// A depot that has just started has yet to hear which others are running. Returns when to look again.
    fn await_cores(&mut self, now: Now) -> Option<Duration> {
        let is_early = self.post.tier == Tier::Core && self.executor.leaders.awaits_links(now.uptime);
        let dials_until = self.dial_cores(now);
        is_early.then_some(now.uptime + LOOK_GAP).or(dials_until)
    }

    fn ask_for_count(&mut self, id: InterestId, count: &mut Count) {
        let hops = self.next_hops();
        if !hops.iter().all(|cell| self.post.has_room(cell)) {
            return;
        }
        let (user, field) = match &count.asker {
            Asker::Client(user, _) => (Some(user), None),
            Asker::Field((cell, _), _) => (None, Some(cell)),
        };
        for cell in &hops {
            let login = user.and_then(|user| self.post.login(cell, user));
            self.post.ask(cell, id, Ask::Count { channels: count.channels.clone(), login });
        }
        (count.sums, count.awaited) = (self.count_here(&count.channels, field), Some(hops.into_iter().collect()));
    }
}
