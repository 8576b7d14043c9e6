//! A cell's subscribers, and the events that they have yet to take. Each event is kept once, however many will get it.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

use cellmesh_resp::Protocol;

use super::topic::{Event, Topic};
use super::wire::InterestId;
use crate::forward::SessionId;

#[derive(Default)]
struct Subscriber {
    topics: BTreeMap<InterestId, Topic>,
    /// The number of the first event that it has not looked at, if one waits for it.
    next: Option<u64>,
    /// Only a closed connection can tell a client that it has missed an event.
    has_missed: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
pub(super) struct Subscribers {
    all: BTreeMap<SessionId, Subscriber>,
    /// Each interest's subscribers, and whether they have been told that they are subscribed.
    members: BTreeMap<InterestId, BTreeMap<SessionId, bool>>,
    events: VecDeque<(InterestId, Event)>,
    first_number: u64,
    event_bytes: usize,
    /// How many subscribers have an event waiting.
    behind_count: usize,
}

impl Subscriber {
    fn wake(&self) {
        self.waker.as_ref().inspect(|waker| waker.wake_by_ref());
    }
}

impl Subscribers {
    pub fn add(&mut self, session: SessionId, interest: InterestId, topic: Topic) {
        self.all.entry(session).or_default().topics.insert(interest, topic);
        self.members.entry(interest).or_default().entry(session).or_insert(false);
    }

    pub fn confirm(&mut self, session: SessionId, interest: InterestId) {
        self.members.entry(interest).or_default().insert(session, true);
    }

    /// Returns whether the interest has no subscriber left.
    pub fn remove(&mut self, session: SessionId, interest: InterestId) -> bool {
        if self.all.get_mut(&session).is_some_and(|it| it.topics.remove(&interest).is_some() && it.topics.is_empty()) {
            self.behind_count -= self.all.remove(&session).iter().filter(|it| it.next.is_some()).count();
        }
        let members = self.members.entry(interest).or_default();
        members.remove(&session);
        members.is_empty() && self.members.remove(&interest).is_some()
    }

    pub fn count(&self, interest: InterestId) -> usize {
        self.members.get(&interest).map_or(0, BTreeMap::len)
    }

    pub fn set_waker(&mut self, session: SessionId, waker: &Waker) {
        self.all.entry(session).and_modify(|subscriber| subscriber.waker = Some(waker.clone()));
    }

    fn for_members(&mut self, interest: InterestId, mut visit: impl FnMut(&mut Subscriber, bool)) {
        for (session, is_confirmed) in self.members.get(&interest).into_iter().flatten() {
            self.all.entry(*session).and_modify(|subscriber| visit(subscriber, *is_confirmed));
        }
    }

    /// Wakes the interest's subscribers. If changes went unannounced, those who relied on hearing of them have missed.
    pub fn handle_begun(&mut self, interest: InterestId, is_gapless: bool) {
        self.for_members(interest, |subscriber, is_confirmed| {
            subscriber.has_missed |= is_confirmed && !is_gapless;
            subscriber.wake();
        });
    }

    pub fn close(&mut self, interest: InterestId) {
        self.for_members(interest, |subscriber, _| {
            subscriber.has_missed = true;
            subscriber.wake();
        });
    }

    pub fn push(&mut self, interest: InterestId, event: Event, bytes_max: usize) {
        let (number, mut newly_behind) = (self.first_number + self.events.len() as u64, 0);
        self.for_members(interest, |subscriber, _| {
            if subscriber.next.is_none() {
                (subscriber.next, newly_behind) = (Some(number), newly_behind + 1);
                subscriber.wake();
            }
        });
        self.behind_count += newly_behind;
        self.event_bytes += event.bytes();
        self.events.push_back((interest, event));
        while self.event_bytes > bytes_max
            && let Some((_, event)) = self.events.pop_front()
        {
            self.event_bytes -= event.bytes();
            self.first_number += 1;
        }
    }

    /// Writes a session's next messages, up to about this many bytes. Returns false if it has missed any.
    pub fn take(&mut self, session: SessionId, protocol: Protocol, out: &mut Vec<u8>, bytes_max: usize) -> bool {
        let Some(subscriber) = self.all.get_mut(&session) else { return true };
        if subscriber.has_missed || subscriber.next.is_some_and(|next| next < self.first_number) {
            return false;
        }
        let Some(next) = &mut subscriber.next else { return true };
        for (interest, event) in self.events.range((*next - self.first_number) as usize..) {
            if out.len() >= bytes_max {
                if bytes_max > 0 {
                    subscriber.wake();
                }
                return true;
            }
            let messages = subscriber.topics.get(interest).into_iter().flat_map(|topic| topic.messages(event));
            messages.for_each(|message| message.write(protocol, out));
            *next += 1;
        }
        subscriber.next = None;
        self.behind_count -= 1;
        if self.behind_count == 0 {
            self.first_number += self.events.len() as u64;
            (self.events, self.event_bytes) = (VecDeque::new(), 0);
        }
        true
    }
}
