//! The threads that serve the [queue](super::queue). They exist only while there is work, and as few are awake as keep up with it.

use std::sync::{Arc, Weak};
use std::thread::{self, Builder};
use std::time::{Duration, Instant};

use cellmesh_sync::{Half, MIND_EVERY, Step};
use parking_lot::MutexGuard;
use tokio::sync::Notify;

use super::agenda::{Agenda, Due, Taken};
use super::queue::{Class, Job};
use super::{Connection, Shared};
use crate::clock::processor_time;
use crate::forward::alarm;
use crate::scheduling::Work;
use crate::{Clock, background};

/// A thread ends after this long without a job, and its pages go back to the allocator.
const IDLE_TIME: Duration = Duration::from_millis(500);
/// A half goes on sending new writes until it has had this much processor time.
const SLICE: Duration = Duration::from_millis(5);

impl Shared {
    /// Changes the agenda, and sets going whatever that has made due.
    pub(super) fn change(self: &Arc<Self>, change: impl FnOnce(&mut Agenda) -> Due) {
        self.change_in_turn(false, change);
    }

    /// Only the replication thread starts threads for new writes, since each inherits its priority. Calm halves get one more thread
    /// in each turn that leaves any of them waiting.
    pub(super) fn change_in_turn(self: &Arc<Self>, is_turn: bool, change: impl FnOnce(&mut Agenda) -> Due) {
        let mut agenda = self.agenda();
        let mut due = change(&mut agenda);
        let (mut woken, mut started) = (Vec::new(), Vec::new());
        for class in [Class::NewWrites, Class::Backlog] {
            let is_pressing = std::mem::take(&mut agenda.is_pressing[class as usize]);
            let queue = agenda.queue(class);
            while (is_pressing || is_turn) && queue.is_short_of_threads() {
                if let Some(thread) = queue.threads.asleep.pop() {
                    woken.push(thread);
                } else if queue.threads.count == self.threads_max[class as usize] {
                    break;
                } else if is_turn || class == Class::Backlog {
                    queue.threads.count += 1;
                    started.push(class);
                } else {
                    due = Due::Urgently;
                }
                if class == Class::NewWrites {
                    break;
                }
            }
            // A beat looks whether the threads that are awake are held up.
            if class == Class::NewWrites
                && queue.is_short_of_threads()
                && queue.threads.awake() < self.threads_max[class as usize]
            {
                due = due.min(Due::At(Duration::ZERO));
            }
        }
        let next_alarm = agenda.next_alarm();
        if next_alarm.is_some_and(|at| agenda.rings_at.is_none_or(|set| at < set)) {
            agenda.rings_at = next_alarm;
            self.alarm_moved.notify_one();
        }
        drop(agenda);
        woken.iter().for_each(thread::Thread::unpark);
        started.into_iter().for_each(|class| self.start_thread(class));
        self.ask(due);
    }

    pub(super) fn agenda(&self) -> MutexGuard<'_, Agenda> {
        let mut agenda = self.agenda.lock();
        agenda.now = self.clock.uptime();
        agenda
    }

    fn start_thread(self: &Arc<Self>, class: Class) {
        let (shared, name) = (self.clone(), if class == Class::NewWrites { "sync" } else { "backlogs" });
        if let Err(error) = Builder::new().name(name.into()).spawn(move || shared.serve(class)) {
            tracing::debug!(%error, "cannot start a thread");
            self.agenda().queue(class).threads.count -= 1;
            self.ask(Due::At(Duration::ZERO));
        }
    }

    fn serve(self: Arc<Self>, class: Class) {
        let _runtime = self.runtime.enter();
        match class {
            Class::NewWrites => background::do_without(),
            Class::Backlog if self.gives_way => Work::Chore.take_up(),
            Class::Backlog => {}
        }
        while let Some(Taken { job, connection, since }) = self.next_job(class) {
            let rest = |agenda: &mut Agenda| agenda.queue(class).threads.at_work -= 1;
            match job {
                Job::Mind(_) => {
                    connection.link.mind_history(self.storage.replica());
                    rest(&mut self.agenda());
                }
                Job::Poll((_, half)) => {
                    let waited = self.clock.uptime() - since;
                    (class == Class::Backlog && half == Half::Send && waited > MIND_EVERY)
                        .then(|| self.background.note_waiting(waited));
                    let step = self.poll_for_a_slice(&connection, half);
                    self.put_back(&connection, half, &step, rest);
                }
            }
            crate::tidy_if_asked();
            if class == Class::NewWrites && self.agenda().queue(class).len() == 0 {
                self.end_merges();
            }
        }
    }

    /// A link that has waited may have several shared windows to send, which cost next to nothing. If each took a round of the queue,
    /// the link would fall out of its crowd and make its own, and so lengthen the round for all.
    fn poll_for_a_slice(&self, connection: &Connection, half: Half) -> Step {
        let began = processor_time();
        loop {
            let step = self.poll_and_send(connection, half);
            let goes_on =
                half == Half::Send && step.has_new_writes && step.again.is_some_and(|at| at <= self.clock.uptime());
            if !goes_on || processor_time() >= began + SLICE {
                return step;
            }
        }
    }

    /// Sleeps until there is one. Returns none if the thread is to end.
    fn next_job(&self, class: Class) -> Option<Taken> {
        let (mut agenda, own) = (self.agenda(), thread::current());
        loop {
            if let Some(taken) = agenda.take_job(class) {
                agenda.queue(class).threads.at_work += 1;
                return Some(taken);
            }
            agenda.queue(class).threads.asleep.push(own.clone());
            let ends_at = Instant::now() + IDLE_TIME;
            while let Some(index) = agenda.queue(class).threads.asleep.iter().position(|it| it.id() == own.id()) {
                let Some(left) = ends_at.checked_duration_since(Instant::now()) else {
                    let threads = &mut agenda.queue(class).threads;
                    threads.asleep.remove(index);
                    threads.count -= 1;
                    return None;
                };
                MutexGuard::unlocked(&mut agenda, || thread::park_timeout(left));
            }
        }
    }
}

/// Queues the busy halves whose time has come, for as long as the syncer lives.
pub(super) async fn ring_alarms(shared: Weak<Shared>, moved: Arc<Notify>, clock: Clock) {
    let mut rings_at = None;
    loop {
        tokio::select! {
            () = moved.notified() => (),
            () = alarm(clock, rings_at) => (),
        }
        let Some(shared) = shared.upgrade() else { return };
        shared.change(|agenda| {
            agenda.ring();
            agenda.rings_at = agenda.next_alarm();
            rings_at = agenda.rings_at;
            Due::Never
        });
    }
}
