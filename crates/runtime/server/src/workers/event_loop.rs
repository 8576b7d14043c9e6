//! One thread's event loop over its share of the duties.
//!
//! A request costs one read and one write, and a whole pipeline no more. A sync of the log wakes the thread once,
//! however many of its clients wait for it, and not at all while the thread is busy.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, fence};
use std::task::{Wake, Waker};
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::{Lsn, Refusal, Replica};
use mio::event::Event;
use mio::{Events, Interest, Poll, Token};
use parking_lot::Mutex;
use slab::Slab;

use super::relief::{Bench, Relieved, start_thread};
use super::{Duty, Wait};
use crate::{Clock, Storage};

const READ_BYTES: usize = 128 << 10;
const EVENTS_MAX: usize = 1024;
/// How many of a loop's duties may be in long turns on threads of their own. With more, the loop waits for a turn.
const AWAY_MAX: usize = 8;
const BELL: Token = Token(usize::MAX);
/// Stands for the keys of all duties.
const ALL: usize = usize::MAX;
const NO_LSN: Lsn = Lsn(u64::MAX);

/// What other threads see of a worker.
pub(super) struct Worker {
    bell: mio::Waker,
    is_asleep: AtomicBool,
    /// The earliest place in the log that one of its duties waits for.
    awaited_lsn: AtomicU64,
    has_told_of_failure: AtomicBool,
    /// How many duties it has without a socket, and with one.
    duty_counts: [AtomicUsize; 2],
    arrivals: Mutex<Vec<Box<dyn Duty>>>,
    woken: Mutex<Vec<usize>>,
    /// The duties whose long turns have ended.
    returns: Mutex<Vec<Turned>>,
    bench: Arc<Bench<EventLoop>>,
}

/// A duty after a turn, with its key and how the turn went.
type Turned = (usize, (Box<dyn Duty>, Waker), io::Result<()>);

impl Worker {
    pub fn start(storage: &Storage, clock: Clock, bench: Arc<Bench<EventLoop>>) -> io::Result<Arc<Self>> {
        let poll = Poll::new()?;
        let worker = Arc::new(Self {
            bell: mio::Waker::new(poll.registry(), BELL)?,
            is_asleep: AtomicBool::new(false),
            awaited_lsn: AtomicU64::new(NO_LSN.0),
            has_told_of_failure: AtomicBool::new(false),
            duty_counts: Default::default(),
            arrivals: Mutex::default(),
            woken: Mutex::default(),
            returns: Mutex::default(),
            bench,
        });
        let (listener, replica) = (worker.clone(), storage.replica().clone());
        storage.listen(move || {
            fence(SeqCst);
            if has_news(&replica, Lsn(listener.awaited_lsn.load(SeqCst))) {
                listener.ring();
            }
        });
        let (slots, away_count, round, due, unsynced, timers) = Default::default();
        let (replica, storage, own) = (storage.replica().clone(), storage.clone(), worker.clone());
        let event_loop =
            EventLoop { worker: own, poll, storage, replica, clock, slots, away_count, round, due, unsynced, timers };
        start_thread(|| {
            event_loop.storage.pace().note_busy();
            Box::new(event_loop).run();
        })?;
        Ok(worker)
    }

    pub fn duty_count(&self, has_socket: bool) -> usize {
        self.duty_counts[usize::from(has_socket)].load(SeqCst)
    }

    pub fn has_told_of_failure(&self) -> bool {
        self.has_told_of_failure.load(SeqCst)
    }

    pub fn adopt(&self, mut duty: Box<dyn Duty>) {
        self.duty_counts[usize::from(duty.socket().is_some())].fetch_add(1, SeqCst);
        self.arrivals.lock().push(duty);
        self.ring();
    }

    pub fn wake_all(&self) {
        self.woken.lock().push(ALL);
        self.ring();
    }

    fn ring(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.bell.wake().expect("an event counter takes a write");
        }
    }
}

/// Whether a duty that waits for this place in the log need wait no longer, for better or worse.
fn has_news(replica: &Replica, awaited: Lsn) -> bool {
    awaited != NO_LSN && (replica.synced() >= awaited || has_stopped(replica))
}

fn has_stopped(replica: &Replica) -> bool {
    matches!(replica.health(), Err(Refusal::Stopped(_)))
}

struct DutyWaker {
    worker: Arc<Worker>,
    key: usize,
}

impl Wake for DutyWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.worker.woken.lock().push(self.key);
        self.worker.ring();
    }
}

struct Slot {
    /// The duty and its waker, unless it is taking a turn.
    present: Option<(Box<dyn Duty>, Waker)>,
    /// The events that came during its turn.
    missed: Vec<Event>,
    has_socket: bool,
    is_due: bool,
    is_unsynced: bool,
    turn_at: Option<Duration>,
}

pub(super) struct EventLoop {
    worker: Arc<Worker>,
    poll: Poll,
    storage: Storage,
    replica: Arc<Replica>,
    clock: Clock,
    slots: Slab<Slot>,
    /// How many duties are taking a turn.
    away_count: usize,
    /// The duties that have yet to get their turn in this round.
    round: VecDeque<usize>,
    /// The duties that get a turn in the next round.
    due: Vec<usize>,
    /// The duties whose output waits for the log, each with the first place that it waited for.
    unsynced: Vec<(usize, Lsn)>,
    timers: BTreeSet<(Duration, usize)>,
}

impl Relieved for EventLoop {
    fn wants_relief(&self) -> bool {
        self.away_count <= AWAY_MAX
    }

    fn run(mut self: Box<Self>) {
        let (mut events, mut buffer) = (Events::with_capacity(EVENTS_MAX), vec![0; READ_BYTES]);
        let worker = self.worker.clone();
        loop {
            let mut synced = self.release_synced();
            while let Some(key) = self.round.pop_front() {
                let Some((mut duty, waker)) = self.begin_turn(key) else { continue };
                let now = self.clock.now();
                let (outcome, kept) = worker.bench.during(self, || duty.take_turn(&mut buffer, &waker, now));
                let turned = (key, (duty, waker), outcome);
                let Some(kept) = kept else {
                    worker.returns.lock().push(turned);
                    return worker.ring();
                };
                self = kept;
                self.end_turn(turned, now);
                // Clients that are answered now send their next writes in time for the next sync.
                if self.replica.synced() > synced {
                    synced = self.release_synced();
                }
            }
            self.wait(&mut events);
            self.gather(&events);
            self.round.extend(self.due.drain(..));
        }
    }
}

impl EventLoop {
    fn begin_turn(&mut self, key: usize) -> Option<(Box<dyn Duty>, Waker)> {
        let slot = self.slots.get_mut(key)?;
        slot.is_due = false;
        slot.present.take().inspect(|_| self.away_count += 1)
    }

    fn end_turn(&mut self, (key, (mut duty, waker), outcome): Turned, now: Now) {
        let slot = &mut self.slots[key];
        slot.missed.drain(..).for_each(|event| duty.handle_event(&event));
        slot.present = Some((duty, waker));
        self.away_count -= 1;
        self.attend(key, now, outcome);
    }

    fn wait(&mut self, events: &mut Events) {
        let worker = &self.worker;
        let awaited = self.unsynced.iter().map(|(_, lsn)| *lsn).min().unwrap_or(NO_LSN);
        worker.awaited_lsn.store(awaited.0, SeqCst);
        worker.is_asleep.store(self.due.is_empty(), SeqCst);
        // Whoever makes work after this look sees the flag, and rings.
        fence(SeqCst);
        let has_work = !(self.due.is_empty()
            && worker.woken.lock().is_empty()
            && worker.arrivals.lock().is_empty()
            && worker.returns.lock().is_empty());
        let timeout = match has_work || has_news(&self.replica, awaited) {
            true => Some(Duration::ZERO),
            false => self.timers.first().map(|(at, _)| at.saturating_sub(self.clock.now().uptime)),
        };
        let mut poll = |timeout| {
            if let Err(error) = self.poll.poll(events, timeout) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "waiting for clients failed: {error}");
            }
            !events.is_empty()
        };
        // A sleep ends the pause between commits, so it is noted only if a look has found nothing.
        if timeout == Some(Duration::ZERO) {
            poll(timeout);
        } else if awaited == NO_LSN || !poll(Some(Duration::ZERO)) {
            self.storage.pace().note_idle();
            poll(timeout);
            self.storage.pace().note_busy();
        }
        worker.is_asleep.store(false, SeqCst);
    }

    /// Finds the duties that have something to do.
    fn gather(&mut self, events: &Events) {
        for event in events {
            if let Some(slot) = self.slots.get_mut(event.token().0) {
                match &mut slot.present {
                    Some((duty, _)) => duty.handle_event(event),
                    None => slot.missed.push(event.clone()),
                }
                self.make_due(event.token().0);
            }
        }
        let returns = std::mem::take(&mut *self.worker.returns.lock());
        for turned in returns {
            let key = turned.0;
            self.end_turn(turned, self.clock.now());
            // It may have been due meanwhile.
            self.make_due(key);
        }
        let arrivals = std::mem::take(&mut *self.worker.arrivals.lock());
        arrivals.into_iter().for_each(|duty| self.admit(duty));
        let mut woken = std::mem::take(&mut *self.worker.woken.lock());
        if woken.contains(&ALL) {
            woken = self.slots.iter().map(|(key, _)| key).collect();
        }
        woken.into_iter().for_each(|key| self.make_due(key));
        while let Some(&(_, key)) = self.timers.first().filter(|(at, _)| *at <= self.clock.now().uptime) {
            self.timers.pop_first();
            self.slots[key].turn_at = None;
            self.make_due(key);
        }
    }

    fn admit(&mut self, mut duty: Box<dyn Duty>) {
        let key = self.slots.vacant_key();
        let waker = Arc::new(DutyWaker { worker: self.worker.clone(), key }).into();
        let interest = Interest::READABLE | Interest::WRITABLE;
        let watched = duty.socket().map(|socket| self.poll.registry().register(socket, Token(key), interest));
        let (missed, is_due, is_unsynced, turn_at) = Default::default();
        let (present, has_socket) = (Some((duty, waker)), watched.is_some());
        self.slots.insert(Slot { present, missed, has_socket, is_due, is_unsynced, turn_at });
        self.make_due(key);
        if let Some(Err(error)) = watched {
            tracing::warn!(%error, "cannot watch a client's socket");
            self.remove(key);
        }
    }

    fn make_due(&mut self, key: usize) {
        if let Some(slot) = self.slots.get_mut(key).filter(|slot| !slot.is_due) {
            slot.is_due = true;
            self.due.push(key);
        }
    }

    /// Sends the replies that no longer wait for the log, and returns how far that was synced.
    fn release_synced(&mut self) -> Lsn {
        // In this order, nothing that was synced before the disk failed is held back.
        let (has_stopped, synced) = (has_stopped(&self.replica), self.replica.synced());
        let released: Vec<_> = self.unsynced.extract_if(.., |(_, lsn)| *lsn <= synced || has_stopped).collect();
        let mut now = None;
        for (key, lsn) in released {
            self.slots[key].is_unsynced = false;
            let now = *now.get_or_insert_with(|| self.clock.now());
            let failed = self.slots[key].present.as_mut().filter(|_| lsn > synced);
            let outcome = failed.map_or(Ok(()), |(duty, _)| duty.handle_failed_log());
            self.attend(key, now, outcome);
        }
        if has_stopped && self.away_count == 0 && self.unsynced.is_empty() {
            self.worker.has_told_of_failure.store(true, SeqCst);
        }
        synced
    }

    /// Sends what a duty has unless it has failed, and files it under what it waits for. One that is away is left for later.
    fn attend(&mut self, key: usize, now: Now, outcome: io::Result<()>) {
        let Some(slot @ Slot { present: Some(_), .. }) = self.slots.get_mut(key) else { return };
        let wait = slot.present.as_mut().filter(|_| outcome.is_ok()).and_then(|(duty, _)| duty.send(now));
        let Some(Wait { turn_at, synced }) = wait else {
            return self.remove(key);
        };
        if let Some(lsn) = synced.filter(|_| !slot.is_unsynced) {
            slot.is_unsynced = true;
            self.unsynced.push((key, lsn));
        }
        if turn_at.is_some_and(|at| at <= now.uptime) {
            self.make_due(key);
        } else if turn_at != slot.turn_at {
            std::mem::replace(&mut slot.turn_at, turn_at).inspect(|at| _ = self.timers.remove(&(*at, key)));
            self.timers.extend(turn_at.map(|at| (at, key)));
        }
    }

    fn remove(&mut self, key: usize) {
        let slot = self.slots.remove(key);
        slot.turn_at.inspect(|at| _ = self.timers.remove(&(*at, key)));
        if slot.is_unsynced {
            self.unsynced.retain(|(waiting, _)| *waiting != key);
        }
        self.worker.duty_counts[usize::from(slot.has_socket)].fetch_sub(1, SeqCst);
    }
}
