//! One thread's event loop over its share of the duties.
//!
//! A request costs one read and one write, and a whole pipeline no more. A sync of the log wakes the thread once,
//! however many of its clients wait for it, and not at all while the thread is busy.
//!
//! A round gives each client that has something to do one turn. [Peers](Rank::Peer) get theirs before and after it, and
//! between slices of a long one. So neither kind gets less than half of a full loop. In a very long one, the clients that wait
//! get [glances](super::Duty::glance) too, whoever's turns make it long. So no refusal is late.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use cellmesh_crdt::Now;
use cellmesh_replica::{Lsn, Replica};
use itertools::Itertools;
use mio::Events;
use mio::event::Event;
use slab::Slab;

use super::relief::{Bench, Relieved, start_thread};
use super::sockets::Sockets;
use super::spread::{Meter, Move, WINDOW};
use super::worker::{ALL, Hired, Mail, NO_LSN, Turned, Worker, has_stopped};
use super::{Crew, Group, Rank, Wait};

const READ_BYTES: usize = 128 << 10;
const EVENTS_MAX: usize = 1024;
/// How many of a loop's duties may be in long turns on threads of their own. With more, the loop waits for a turn.
const AWAY_MAX: usize = 8;
/// Clients' turns go on for this long before peers get theirs again, or for as long as those last took.
const CLIENTS_SLICE: Duration = Duration::from_millis(1);
/// The time from a round's start to its first glances, and between them: this, and that for each client.
const GLANCE_GAP: Duration = Duration::from_millis(100);
const GLANCE_GAP_PER_CLIENT: Duration = Duration::from_micros(50);
/// A duty follows its [leader](super::Duty::leader) while it takes less than one in so many parts of a loop. That is looked at once in so many windows.
const FOLLOWER_PARTS: u32 = 8;
const WINDOWS_PER_FOLLOWING: u64 = 8;

struct Slot {
    /// The duty, unless it is taking a turn.
    present: Option<Hired>,
    /// The events that came during its turn.
    missed: Vec<Event>,
    rank: Rank,
    is_due: bool,
    is_unsynced: bool,
    is_unflushed: bool,
    /// Whether the kernel has refused to go on watching its socket, which ends it.
    is_unwatched: bool,
    turn_at: Option<Duration>,
    /// The meter's window of its last turn, and what its turns took in that.
    spent: (u64, Duration),
}

#[derive(Clone, Copy)]
enum Turn {
    Full,
    Glance,
}

/// The part of a round whose turns are being taken.
#[derive(Clone, Copy)]
enum Stage {
    /// Peers have had theirs since this uptime.
    Peers {
        since: Duration,
    },
    Clients {
        until: Duration,
    },
    /// Peers send on what the clients' turns have made.
    Sending,
    /// Links write that.
    Last,
}

pub(super) struct EventLoop {
    index: usize,
    crew: Arc<Crew>,
    worker: Arc<Worker>,
    bench: Arc<Bench<Self>>,
    sockets: Sockets,
    replica: Arc<Replica>,
    slots: Slab<Slot>,
    /// How many duties are taking a turn.
    away_count: usize,
    stage: Stage,
    last_sleep: Duration,
    /// By rank, the duties that have yet to get their turn in this stage or round, and those for the next.
    round: [VecDeque<usize>; 2],
    due: [Vec<usize>; 2],
    /// The clients that have yet to get a glance, and the uptime at which the round began or the last glances ended.
    unglanced: Vec<usize>,
    glanced_at: Duration,
    /// The duties whose output waits for the log, each with the first place that it waited for.
    unsynced: Vec<(usize, Lsn)>,
    /// The duties that need a flush.
    unflushed: Vec<usize>,
    timers: BTreeSet<(Duration, usize)>,
    mail: Mail,
    meter: Meter,
}

impl Relieved for EventLoop {
    fn wants_relief(&self) -> bool {
        self.away_count <= AWAY_MAX
    }

    fn run(mut self: Box<Self>) {
        let (mut events, mut buffer) = (Events::with_capacity(EVENTS_MAX), vec![0; READ_BYTES]);
        let (worker, bench, clock) = (self.worker.clone(), self.bench.clone(), self.crew.clock);
        let (mut now, mut synced) = (clock.now(), Lsn::default());
        bench.take_seat();
        self.meter.follow_thread(now.uptime);
        loop {
            self.plan_glances(&mut events, now);
            let glance = self.unglanced.pop().map(|key| (key, Turn::Glance));
            let Some((key, turn)) = glance.or_else(|| Some((self.next_turn(&mut events, now)?, Turn::Full))) else {
                self.spread(now.uptime);
                self.flush(now);
                crate::tidy_if_asked();
                now = self.wait(&mut events, now);
                self.gather(Some(&mut events), now);
                synced = self.release_synced(now);
                self.begin_round(now);
                continue;
            };
            let Some(mut hired) = self.begin_turn(key, turn) else { continue };
            let take = || match turn {
                Turn::Full => hired.duty.take_turn(&mut buffer, &hired.waker, now),
                Turn::Glance => hired.duty.glance(&mut buffer, &hired.waker, now),
            };
            let (outcome, kept) = bench.during(self, now.uptime, take);
            let Some(kept) = kept else { return worker.post(|mail| mail.returns.push((key, hired, outcome))) };
            self = kept;
            self.end_turn((key, hired, outcome), now);
            let began = std::mem::replace(&mut now, clock.now());
            self.charge(key, now.uptime.saturating_sub(began.uptime));
            self.flush(now);
            // Clients that are answered now send their next writes in time for the next sync.
            if !self.unsynced.is_empty() && self.replica.synced() > synced {
                synced = self.release_synced(now);
            }
            if matches!(turn, Turn::Glance) {
                self.glanced_at = now.uptime;
            }
        }
    }
}

impl EventLoop {
    /// Starts the loop with this index on a thread of its own.
    pub fn start(crew: Arc<Crew>, index: usize) -> io::Result<Arc<Worker>> {
        let sockets = Sockets::new()?;
        let (worker, replica) = (Arc::new(Worker::new(sockets.registry())?), crew.storage.replica().clone());
        let (slots, away_count, round, due, unsynced, timers, mail, meter) = Default::default();
        let event_loop = Self {
            index,
            bench: Bench::start()?,
            crew: crew.clone(),
            worker: worker.clone(),
            sockets,
            replica: replica.clone(),
            slots,
            away_count,
            stage: Stage::Last,
            last_sleep: Duration::ZERO,
            round,
            due,
            unsynced,
            unglanced: Vec::new(),
            glanced_at: Duration::ZERO,
            unflushed: Vec::new(),
            timers,
            mail,
            meter,
        };
        start_thread(|| {
            event_loop.crew.storage.pace().note_busy();
            event_loop.bench.clone().serve(Box::new(event_loop));
        })?;
        let listener = worker.clone();
        crew.storage.listen(move || listener.follow_log(&replica));
        Ok(worker)
    }

    fn begin_round(&mut self, now: Now) {
        self.line_up(Rank::Client);
        self.line_up(Rank::Peer);
        (self.stage, self.glanced_at) = (Stage::Peers { since: now.uptime }, now.uptime);
    }

    /// Lines up the glances of a round that has gone on for long.
    #[inline]
    fn plan_glances(&mut self, events: &mut Events, now: Now) {
        let count = self.round[Rank::Client as usize].len() + self.due[Rank::Client as usize].len();
        let due_at = self.glanced_at + GLANCE_GAP + GLANCE_GAP_PER_CLIENT * count as u32;
        if now.uptime >= due_at && self.unglanced.is_empty() {
            self.sockets.look(events, Some(Duration::ZERO));
            self.gather(Some(events), now);
            self.unglanced.extend(self.round[Rank::Client as usize].iter().chain(&self.due[Rank::Client as usize]));
            self.glanced_at = now.uptime;
        }
    }

    fn line_up(&mut self, rank: Rank) {
        self.round[rank as usize].extend(self.due[rank as usize].drain(..));
    }

    /// The duty whose turn it is, unless the round is over.
    fn next_turn(&mut self, events: &mut Events, now: Now) -> Option<usize> {
        loop {
            let has_clients = !self.round[Rank::Client as usize].is_empty();
            self.stage = match self.stage {
                Stage::Peers { .. } | Stage::Sending | Stage::Last
                    if let Some(key) = self.round[Rank::Peer as usize].pop_front() =>
                {
                    return Some(key);
                }
                Stage::Peers { since } => {
                    // The clients that peers have just answered need not wait for the next round.
                    if !has_clients {
                        self.gather(None, now);
                        self.line_up(Rank::Client);
                    }
                    Stage::Clients { until: now.uptime + CLIENTS_SLICE.max(now.uptime.saturating_sub(since)) }
                }
                Stage::Clients { until } if has_clients && now.uptime < until => {
                    return self.round[Rank::Client as usize].pop_front();
                }
                Stage::Clients { .. } => {
                    let events =
                        has_clients.then(|| self.sockets.look(events, Some(Duration::ZERO))).map(|_| &mut *events);
                    self.gather(events, now);
                    self.line_up(Rank::Peer);
                    if has_clients { Stage::Peers { since: now.uptime } } else { Stage::Sending }
                }
                Stage::Sending => {
                    self.gather(None, now);
                    self.line_up(Rank::Peer);
                    Stage::Last
                }
                Stage::Last => return None,
            };
        }
    }

    fn begin_turn(&mut self, key: usize, turn: Turn) -> Option<Hired> {
        let slot = self.slots.get_mut(key)?;
        slot.is_due &= matches!(turn, Turn::Glance);
        slot.present.take().inspect(|_| self.away_count += 1)
    }

    fn end_turn(&mut self, (key, mut hired, outcome): Turned, now: Now) {
        let slot = &mut self.slots[key];
        slot.missed.drain(..).for_each(|event| hired.duty.handle_event(&event));
        if hired.duty.gathers_output() && !std::mem::replace(&mut slot.is_unflushed, true) {
            self.unflushed.push(key);
        }
        slot.present = Some(hired);
        self.away_count -= 1;
        self.attend(key, now, outcome);
    }

    #[inline]
    fn flush(&mut self, now: Now) {
        while let Some(key) = self.unflushed.pop() {
            let Some(slot) = self.slots.get_mut(key).filter(|slot| slot.is_unflushed) else { continue };
            slot.is_unflushed = false;
            slot.present.iter_mut().for_each(|hired| hired.duty.flush(&hired.waker, now));
            self.attend(key, now, Ok(()));
        }
    }

    fn charge(&mut self, key: usize, time: Duration) {
        if let Some(Slot { spent: (window, spent), .. }) = self.slots.get_mut(key) {
            *spent = time + if *window == self.meter.window { *spent } else { Duration::ZERO };
            *window = self.meter.window;
        }
    }

    /// Gives duties to another loop, if this one is full or need not run.
    fn spread(&mut self, now: Duration) {
        let Some(load) = self.meter.read(now) else { return };
        self.worker.set_load(load, now);
        let loads = self.crew.loads(now);
        self.crew.beat.note_load(loads.iter().sum(), Instant::now());
        let (to, keys) = match self.meter.choose(self.index, &loads, now).filter(|_| !has_stopped(&self.replica)) {
            None => (self.index, Vec::new()),
            Some(Move::Join { to }) => (to, self.movable().map(|(key, _)| key).collect()),
            Some(Move::Share { part, to }) => (to, self.pick(part)),
        };
        if !keys.is_empty()
            && let Ok(worker) = self.crew.worker(to).cloned()
        {
            // No other loop takes it for empty before it has measured itself.
            worker.set_load(loads[to].max(f64::midpoint(load, loads[to])), now);
            let leaving = Vec::from_iter(keys.into_iter().filter_map(|key| self.remove(key)));
            worker.post(|mail| mail.arrivals.extend(leaving));
        }
        if self.meter.window.is_multiple_of(WINDOWS_PER_FOLLOWING) && !has_stopped(&self.replica) {
            let strays = self.followers().filter(|(_, (worker, _))| !Arc::ptr_eq(worker, &self.worker));
            for (key, (worker, _)) in Vec::from_iter(strays) {
                let leaving = self.remove(key);
                worker.post(|mail| mail.arrivals.extend(leaving));
            }
        }
        self.meter.go_on(now);
    }

    /// The duties that follow a leader, each with that one's loop and key.
    fn followers(&self) -> impl Iterator<Item = (usize, (Arc<Worker>, usize))> {
        let light = self
            .movable()
            .filter(|(key, spent)| self.slots[*key].rank == Rank::Peer && *spent < WINDOW / FOLLOWER_PARTS);
        light.filter_map(|(key, _)| Some((key, self.slots[key].present.as_ref()?.duty.leader()?.0.0.lock().clone()?)))
    }

    /// The duties that can leave, each with what it has taken in this window.
    fn movable(&self) -> impl Iterator<Item = (usize, Duration)> {
        let slots = self.slots.iter().filter(|(_, slot)| slot.present.is_some());
        slots.map(|(key, slot)| (key, self.spent_by(slot)))
    }

    fn spent_by(&self, slot: &Slot) -> Duration {
        if slot.spent.0 == self.meter.window { slot.spent.1 } else { Duration::ZERO }
    }

    /// Duties that make up about this part of the loop's work. Of those that took no turn, as large a part goes. Followers go with their leaders.
    fn pick(&self, part: f64) -> Vec<usize> {
        let all: Duration = self.slots.iter().map(|(_, slot)| self.spent_by(slot)).sum();
        let (mut left, mut owed) = (all.mul_f64(part), 0.0);
        let goes = |&(key, spent): &(usize, Duration)| {
            if spent.is_zero() {
                owed += if self.slots[key].is_due { part } else { 0.0 };
                return (owed >= 1.0).then(|| owed -= 1.0).is_some();
            }
            // One that is nearly all the work would only fill the other loop.
            (spent < left.mul_f64(1.5)).then(|| left = left.saturating_sub(spent)).is_some()
        };
        let group = |key: usize| self.slots[key].present.as_ref().map(|hired| hired.duty.group());
        let followers = self.followers().filter(|(_, (worker, _))| Arc::ptr_eq(worker, &self.worker));
        let leaders: HashMap<_, _> = followers.map(|(key, (_, leader))| (key, leader)).collect();
        let retinues = leaders.iter().map(|(key, leader)| (*leader, *key)).into_group_map();
        let with_retinue = |key: usize| retinues.get(&key).into_iter().flatten().copied().chain([key]);
        let up_to = |last| {
            let keys = self.movable().map(|(key, _)| key).filter(|key| !leaders.contains_key(key));
            let keys = keys.filter(move |key| group(*key) <= Some(last));
            keys.map(|key| (key, with_retinue(key).map(|it| self.spent_by(&self.slots[it])).sum::<Duration>()))
        };
        // Half of the part will do, if more would mean breaking up another group.
        let will_do = |last: &Group| up_to(*last).map(|(_, spent)| spent).sum::<Duration>() > all.mul_f64(part / 2.0);
        let last = [Group::Links, Group::Clients, Group::Streams].into_iter().find(will_do).unwrap_or(Group::Routing);
        up_to(last)
            .sorted_by_cached_key(|(key, _)| group(*key))
            .filter(goes)
            .flat_map(|(key, _)| with_retinue(key))
            .collect()
    }

    /// Waits for events unless there is work, and returns the time afterwards.
    fn wait(&mut self, events: &mut Events, now: Now) -> Now {
        let awaited = self.unsynced.iter().map(|(_, lsn)| *lsn).min().unwrap_or(NO_LSN);
        let is_idle = self.due.iter().all(Vec::is_empty) && self.unflushed.is_empty();
        let may_sleep = is_idle && self.worker.fall_asleep(&self.replica, awaited);
        let timeout = self.timers.first().map(|(at, _)| *at).into_iter().chain(self.sockets.due_at()).min();
        let timeout = timeout.map(|at| at.saturating_sub(now.uptime));
        // A sleep ends the pause between commits, so it is noted only if a look has found nothing.
        let sleeps = match may_sleep && timeout != Some(Duration::ZERO) {
            true => awaited == NO_LSN || !self.sockets.look(events, Some(Duration::ZERO)),
            false => {
                self.sockets.look(events, Some(Duration::ZERO));
                false
            }
        };
        if sleeps {
            self.bench.rest(self.last_sleep);
            self.crew.storage.pace().note_idle();
            self.sockets.look(events, timeout);
            self.crew.storage.pace().note_busy();
        }
        self.worker.wake_up();
        let later = self.crew.clock.now();
        if sleeps {
            self.last_sleep = later.uptime.saturating_sub(now.uptime);
            self.meter.note_sleep(self.last_sleep);
        }
        later
    }

    fn handle_events(&mut self, events: &Events) {
        for event in events {
            if let Some(slot) = self.slots.get_mut(event.token().0) {
                match &mut slot.present {
                    Some(hired) => hired.duty.handle_event(event),
                    None => slot.missed.push(event.clone()),
                }
                self.make_due(event.token().0);
            }
        }
    }

    /// Finds the duties that have something to do.
    fn gather(&mut self, events: Option<&mut Events>, now: Now) {
        if let Some(events) = events {
            self.handle_events(events);
            for key in self.sockets.look_on_beat(events, || self.crew.beat.wait(), now.uptime) {
                self.slots[key].is_unwatched = true;
                self.make_due(key);
            }
            self.handle_events(events);
        }
        let mut mail = std::mem::take(&mut self.mail);
        self.worker.take_mail(&mut mail);
        for turned in mail.returns.drain(..) {
            let key = turned.0;
            self.end_turn(turned, now);
            // It may have been due meanwhile.
            self.make_due(key);
        }
        mail.arrivals.drain(..).for_each(|hired| self.admit(hired));
        if mail.woken.contains(&ALL) {
            mail.woken = self.slots.iter().map(|(key, _)| key).collect();
        }
        mail.woken.drain(..).for_each(|key| self.make_due(key));
        self.mail = mail;
        while let Some(&(_, key)) = self.timers.first().filter(|(at, _)| *at <= now.uptime) {
            self.timers.pop_first();
            self.slots[key].turn_at = None;
            self.make_due(key);
        }
    }

    fn admit(&mut self, hired: Hired) {
        let (key, rank) = (self.slots.vacant_key(), hired.duty.rank());
        *hired.address.0.lock() = Some((self.worker.clone(), key));
        let watched = hired.duty.socket().map(|socket| self.sockets.add(key, socket));
        self.sockets.has_router |= hired.duty.runs_router();
        let (missed, is_due, is_unsynced, turn_at, spent) = Default::default();
        self.slots.insert(Slot {
            present: Some(hired),
            missed,
            rank,
            is_due,
            is_unsynced,
            is_unflushed: false,
            is_unwatched: false,
            turn_at,
            spent,
        });
        self.make_due(key);
        if let Some(Err(error)) = watched {
            tracing::warn!(%error, "cannot watch a socket");
            self.remove(key);
        }
    }

    fn make_due(&mut self, key: usize) {
        if let Some(slot) = self.slots.get_mut(key).filter(|slot| !slot.is_due) {
            slot.is_due = true;
            self.due[slot.rank as usize].push(key);
        }
    }

    /// Sends the replies that no longer wait for the log, and returns how far that was synced.
    fn release_synced(&mut self, now: Now) -> Lsn {
        // In this order, nothing that was synced before the disk failed is held back.
        let (has_stopped, synced) = (has_stopped(&self.replica), self.replica.synced());
        let released: Vec<_> = self.unsynced.extract_if(.., |(_, lsn)| *lsn <= synced || has_stopped).collect();
        for (key, lsn) in released {
            self.slots[key].is_unsynced = false;
            let failed = self.slots[key].present.as_mut().filter(|_| lsn > synced);
            let outcome = failed.map_or(Ok(()), |hired| hired.duty.handle_failed_log());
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
        let wait = slot.present.as_mut().filter(|_| outcome.is_ok() && !slot.is_unwatched).and_then(
            |Hired { duty, .. }| {
                let wait = duty.send(now)?;
                let socket = self.sockets.keeps_beat().then(|| duty.socket()).flatten();
                socket
                    .is_none_or(|socket| self.sockets.set_patient(key, socket, duty.is_patient()).is_ok())
                    .then_some(wait)
            },
        );
        let Some(Wait { turn_at, synced }) = wait else {
            return drop(self.remove(key));
        };
        if let Some(lsn) = synced.filter(|_| !slot.is_unsynced) {
            slot.is_unsynced = true;
            self.unsynced.push((key, lsn));
            self.replica.expect_sync(lsn);
        }
        if turn_at.is_some_and(|at| at <= now.uptime) {
            self.make_due(key);
        } else if turn_at != slot.turn_at {
            std::mem::replace(&mut slot.turn_at, turn_at).inspect(|at| _ = self.timers.remove(&(*at, key)));
            self.timers.extend(turn_at.map(|at| (at, key)));
        }
    }

    /// Takes a duty off this loop. Its key may stay in a queue, and then gives a later duty a needless turn.
    fn remove(&mut self, key: usize) -> Option<Hired> {
        let slot = self.slots.remove(key);
        slot.turn_at.inspect(|at| _ = self.timers.remove(&(*at, key)));
        if slot.is_unsynced {
            self.unsynced.retain(|(waiting, _)| *waiting != key);
        }
        slot.present.inspect(|hired| {
            *hired.address.0.lock() = None;
            hired.duty.socket().inspect(|socket| self.sockets.remove(key, *socket));
            self.sockets.has_router &= !hired.duty.runs_router();
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::mpsc::{Sender, channel};
    use std::task::Waker;

    use super::super::{Duty, Workers};
    use super::*;
    use crate::{Clock, Storage};

    const PEER_COUNT: usize = 1000;

    /// It has one turn of this length.
    struct Peer(Arc<AtomicUsize>, Duration);

    impl Duty for Peer {
        fn take_turn(&mut self, _: &mut [u8], _: &Waker, _: Now) -> io::Result<()> {
            std::thread::sleep(self.1);
            self.0.fetch_add(1, SeqCst);
            Ok(())
        }

        fn send(&mut self, _: Now) -> Option<Wait> {
            None
        }
    }

    /// Its first turn brings the peers, and sets an alarm. It then tells how many of them had their turns before it was looked at.
    struct Client {
        worker: Option<Arc<Worker>>,
        peer_turns: Arc<AtomicUsize>,
        turn_time: Duration,
        alarm_at: Duration,
        report: Sender<usize>,
    }

    impl Duty for Client {
        fn rank(&self) -> Rank {
            Rank::Client
        }

        fn take_turn(&mut self, buffer: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
            let Some(worker) = self.worker.take() else { return self.glance(buffer, waker, now) };
            let peers = (0..PEER_COUNT).map(|_| Hired::new(Box::new(Peer(self.peer_turns.clone(), self.turn_time))));
            worker.post(|mail| mail.arrivals.extend(peers));
            self.alarm_at = now.uptime + GLANCE_GAP;
            Ok(())
        }

        fn glance(&mut self, _: &mut [u8], _: &Waker, now: Now) -> io::Result<()> {
            let peer_turns = self.peer_turns.load(SeqCst);
            if now.uptime >= self.alarm_at && peer_turns > 0 {
                _ = self.report.send(peer_turns);
            }
            Ok(())
        }

        fn send(&mut self, _: Now) -> Option<Wait> {
            Some(Wait { turn_at: Some(self.alarm_at), synced: None })
        }
    }

    #[test]
    fn a_client_whose_alarm_rings_does_not_wait_until_all_peers_have_had_their_turns() {
        // Another thread takes the loop over in each of the longer turns.
        for turn_time in [2, 20].map(Duration::from_millis) {
            let folder = tempfile::tempdir().unwrap();
            let storage = Storage::start(folder.path(), &"cell".into(), 64 << 20, 1).unwrap();
            let (workers, (report, reports)) =
                (Workers::new(storage.clone(), Clock::start(), cellmesh_net::Beat::new(Instant::now()), 1), channel());
            let (worker, (peer_turns, alarm_at)) = (Some(workers.0.worker(0).unwrap().clone()), Default::default());
            workers.adopt(Box::new(Client { worker, peer_turns, turn_time, alarm_at, report })).unwrap();
            let peer_turns = reports.recv().unwrap();
            storage.stop().unwrap();
            assert!(peer_turns < PEER_COUNT / 2, "the client waited for {peer_turns} turns of {turn_time:?}");
        }
    }
}
