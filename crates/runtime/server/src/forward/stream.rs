//! The requests that a peer forwards over one link, on their way to the workers that run them.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use cellmesh_crdt::{Now, Tier};
use cellmesh_net::{Beat, Lane, Link};
use cellmesh_session::{Home, KeptChunks, LinkUsers, OwnHome, STREAMS, SentChunks, Service, WireError};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::pace::{self, Pace};
use crate::workers::{Duty, Post, Wait, Workers};

/// The requests of one link that may wait for their turn. A link that would add more is closed.
const QUEUED_BYTES_MAX: usize = 1 << 30;
/// A stream stands for many clients, so its turn is longer than one message.
const MESSAGES_PER_TURN: usize = 8;
/// Behind a crowded lane, messages up to this size are read before their turn, since they may withdraw requests.
const EARLY_BYTES_MAX: usize = 16 << 10;

/// A link and its streams. Each gets a worker with its first request.
pub(super) struct Streams {
    pub link: Link,
    room: Arc<Semaphore>,
    /// Only a link to a field cell is that thin.
    sent_chunks: Option<Arc<Mutex<SentChunks>>>,
    pub kept_chunks: Mutex<KeptChunks>,
    users: LinkUsers,
    pub pumping: Arc<Pumping>,
    inboxes: [OnceLock<Arc<Inbox>>; STREAMS],
}

/// Who moves a link's bytes. On the beat its streams run there too, so that a request changes no thread at its home.
pub(super) struct Pumping {
    beat: Arc<Beat>,
    pub pump: Mutex<Option<Post>>,
}

#[derive(Default)]
struct Inbox {
    /// Each with the uptime at which it came.
    messages: Mutex<VecDeque<(Bytes, Duration, OwnedSemaphorePermit)>>,
    /// Set at the start of the stream's first turn, which needs no waking.
    waker: OnceLock<Waker>,
}

impl Inbox {
    fn wake(&self) {
        self.waker.get().inspect(|waker| waker.wake_by_ref());
    }
}

impl Streams {
    pub fn new(link: Link, own: Tier, beat: Arc<Beat>) -> Self {
        let shortens = (own, link.peer_tier()) == (Tier::Core, Tier::Field);
        let sent_chunks = shortens.then(|| Arc::new(Mutex::new(SentChunks::new(rand::random()))));
        Self {
            link,
            sent_chunks,
            kept_chunks: Mutex::default(),
            room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)),
            users: LinkUsers::default(),
            pumping: Arc::new(Pumping { beat, pump: Mutex::default() }),
            inboxes: Default::default(),
        }
    }

    /// Queues a message of asks. After an error the link must be closed.
    pub fn take(
        &self,
        stream: usize,
        (message, now): (Bytes, Duration),
        service: &Arc<Service>,
        workers: &Workers,
    ) -> Result<()> {
        let permit = self.room.clone().try_acquire_many_owned(message.len().min(QUEUED_BYTES_MAX) as u32);
        let permit = permit.context("too many forwarded requests are waiting")?;
        let is_new = self.inboxes[stream].get().is_none();
        let inbox = self.inboxes[stream].get_or_init(Arc::default);
        inbox.messages.lock().push_back((message, now, permit));
        inbox.wake();
        if is_new {
            let home = Home::new(service.clone(), self.link.peer().clone(), self.link.peer_tier())
                .with_link_users(self.users.clone());
            let (link, pace, pumping) = (self.link.clone(), Pace::default(), self.pumping.clone());
            let stream = Stream {
                home,
                link,
                pace,
                pumping,
                sent_chunks: self.sent_chunks.clone(),
                inbox: inbox.clone(),
                wake_at: None,
            };
            workers.adopt(Box::new(stream)).context("cannot start a thread for forwarded requests")?;
        }
        Ok(())
    }

    /// The lane has room again, or the link has ended.
    pub fn wake(&self) {
        self.inboxes.iter().filter_map(OnceLock::get).for_each(|inbox| inbox.wake());
    }
}

struct Stream {
    home: Home,
    link: Link,
    pace: Pace,
    pumping: Arc<Pumping>,
    sent_chunks: Option<Arc<Mutex<SentChunks>>>,
    inbox: Arc<Inbox>,
    wake_at: Option<Duration>,
}

impl Stream {
    fn has_room(&self) -> bool {
        self.link.queued_bytes(Lane::Forward) <= Link::READY_BYTES
    }

    fn take_messages(&mut self, now: Now) -> Result<(), WireError> {
        if self.home.wants_input() || self.pace.transit.is_none() {
            let next = || self.inbox.messages.lock().pop_front();
            while (self.home.wants_input() || self.home.takes_early_input())
                && let Some((message, arrived_at, _)) = next()
            {
                let uptime = arrived_at.max(self.pace.crowded_at.min(now.uptime));
                self.home.handle_asks(&message, Now { uptime, ..now })?;
            }
            return Ok(());
        }
        let next = || self.inbox.messages.lock().pop_front_if(|(message, ..)| message.len() <= EARLY_BYTES_MAX);
        while self.home.takes_early_input()
            && let Some((message, ..)) = next()
        {
            self.home.handle_asks(&message, now)?;
        }
        Ok(())
    }

    fn transmit(&mut self, now: Now) {
        while self.has_room()
            && let Some(message) = self.home.poll_transmit()
        {
            match self.sent_chunks.as_ref().map(|chunks| chunks.lock()) {
                Some(mut chunks) => {
                    self.link.answer(chunks.shorten(message, self.link.rate_bytes_per_second(), now.uptime))
                }
                None => self.link.answer(message),
            };
            self.pace.note_sent(&self.link, now.uptime);
            if !self.home.wants_input() {
                self.wake_at = Some(Duration::ZERO);
            }
        }
    }
}

impl Duty for Stream {
    fn leader(&self) -> Option<Post> {
        self.pumping.beat.next(Instant::now()).and_then(|_| self.pumping.pump.lock().clone())
    }

    fn take_turn(&mut self, _: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
        self.inbox.waker.get_or_init(|| waker.clone());
        for _ in 0..MESSAGES_PER_TURN {
            if !self.link.is_open() {
                break;
            }
            self.take_messages(now).inspect_err(|error| self.link.close(error)).map_err(io::Error::other)?;
            self.wake_at = self.pace.held_until(&self.link, now.uptime);
            if self.wake_at.is_some() {
                break;
            }
            self.home.share_line(pace::message_bytes(&self.link), self.pace.transit, now);
            self.wake_at = self.home.poll(waker, now);
            self.transmit(now);
            if self.wake_at.is_none_or(|at| at > now.uptime) {
                break;
            }
        }
        if self.home.is_log_stuck(now) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if self.home.wants_input() && !self.inbox.messages.lock().is_empty() {
            self.wake_at = Some(Duration::ZERO);
        }
        Ok(())
    }

    fn send(&mut self, now: Now) -> Option<Wait> {
        self.transmit(now);
        let synced = self.home.awaited_lsn().filter(|_| self.has_room());
        self.link.is_open().then_some(Wait { turn_at: self.wake_at, synced })
    }
}

/// The requests that wait for this cell's own replica.
pub(super) struct OwnStream {
    home: OwnHome,
    wake_at: Option<Duration>,
}

impl OwnStream {
    pub fn new(home: OwnHome) -> Self {
        Self { home, wake_at: None }
    }
}

impl Duty for OwnStream {
    fn take_turn(&mut self, _: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
        self.wake_at = self.home.poll(waker, now);
        Ok(())
    }

    fn send(&mut self, now: Now) -> Option<Wait> {
        let turn_at = self.home.answer(now).then_some(now.uptime).or(self.wake_at);
        Some(Wait { turn_at, synced: self.home.awaited_lsn() })
    }
}

impl Drop for Stream {
    /// Only the end of the link tells the peer that its requests get no answer.
    fn drop(&mut self) {
        self.link.close("the log cannot be written");
    }
}
