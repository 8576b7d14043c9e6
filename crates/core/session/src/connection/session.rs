//! A session's state, and the order in which its commands may run.
//!
//! Commands on different ranges overlap: one that runs here does not wait for an earlier one that was forwarded.
//! Commands on one range keep their order, because they all take the same way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Position, probe};
use cellmesh_forward::Sectors;
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply, RequestLimits};
use cellmesh_types::Command;

use super::admission::Admission;
use super::ahead::Ahead;
use super::causes::Trail;
use super::deadline::Deadline;
use super::deciding::Deciding;
use super::holding::Holding;
use super::keepalive;
use super::outwaiting::Resends;
use super::own_writes::OwnWrites;
use super::passing::Passable;
use super::replies::Replies;
use super::split::Join;
use super::stopwatch::{self, Stopwatch};
use super::streak::Streak;
use super::task::{Ending, Port, Progress, Task};
use super::timekeeping::Presence;
use super::unsaved::Basis;
use crate::Service;
use crate::access::User;
use crate::commands::{self, Batch, Entrance, LoneWatch, Pass, Publishers, Subscriptions, Transaction, without_token};
use crate::directory::Listing;
use crate::forward::{Failure, Goal, Job, Letter, Mailbox, Outcome, SessionId, Submission, Table, Ticket, Written};
use crate::leaders::Decision;
use crate::work::{Sighting, Stop, Work};

/// The longest time for which a command is left that nothing will wake.
const RETRY_GAP_MAX: Duration = Duration::from_millis(100);
/// A bulk writer that waits for the disk asks this often for the headroom that has come free meanwhile.
const HEADROOM_RETRY_GAP: Duration = Duration::from_millis(700);

/// What became of a command.
pub(crate) enum Next {
    Reply(Reply),
    /// Its reply, or a place for it, is in the queue.
    Queued,
    Task(Task),
    /// It has not run, and must be offered again.
    Later,
    /// The same, once this task has ended.
    Prelude(Task),
}

impl From<Reply> for Next {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply)
    }
}

pub(crate) struct Session {
    pub service: Arc<Service>,
    pub id: SessionId,
    pub address: String,
    pub entrance: Option<Entrance>,
    pub pass: Pass,
    pub holding: Holding,
    pub listing: Listing,
    pub user: Option<Arc<User>>,
    /// That of the cell's users when it last looked whether it may go on.
    pub users_edition: u64,
    /// Whether its task changes the settings, and so gets its reply even if that removes its user.
    pub is_changing_settings: bool,
    /// Whether its last `SELECT` named a database that does not exist.
    pub wants_other_database: bool,
    pub protocol: Protocol,
    pub name: Option<Blob>,
    pub ahead: Ahead,
    /// Whether its queries cover only what a field cell holds.
    pub are_queries_held: bool,
    /// Whether its queries and listings go by what has merged, also behind an overdue backlog.
    pub are_queries_partial: bool,
    pub transaction: Option<Transaction>,
    /// The keys of `WATCH`, until a transaction takes them over.
    pub watched: BTreeMap<Blob, Option<Sighting>>,
    pub lone_watch: Option<LoneWatch>,
    pub subscriptions: Subscriptions,
    pub publishers: Publishers,
    /// `MESH ONCE` writes that will be forwarded together, when another command comes or the turn ends.
    pub once_batch: Batch,
    pub replies: Replies,
    /// The table that commands run by. A range becomes local in it only while nothing is outstanding, or a later command
    /// could run here before an earlier one that waits in the router.
    pub table: Arc<Table>,
    /// The table that was published when the turn began.
    pub(super) latest_table: Arc<Table>,
    /// Whether a command that was to run here went to the router, so that later ones must follow it there.
    pub(super) is_diverted: bool,
    /// The key for whose stock one did so in this turn. The next takes of that follow at once, so that one fetch serves all.
    pub(super) short_at: Option<Position>,
    /// Whether it has given up writes that the router has yet to fence. Until then their keys must not become local.
    pub(super) awaits_fences: bool,
    pub written_here: Sectors,
    pub own_writes: OwnWrites,
    pub trail: Trail,
    pub turn_began_at: Duration,
    pub(super) deciding: Deciding,
    pub(super) streak: Streak,
    pub(super) stopwatch: Stopwatch,
    pub(super) deadline: Deadline,
    pub(super) admission: Admission,
    /// Where the command at hand starts in the turn's input.
    pub(super) command_offset: usize,
    /// When the client last sent anything.
    pub(super) heard_at: Option<Duration>,
    /// Since when the client has waited for the replies of this turn.
    pub waited_since: Duration,
    /// Whether the last turn left a command waiting for this cell's replica.
    pub(super) is_waiting_here: bool,
    /// Whether that is for a leader.
    pub awaits_leader: bool,
    /// Whether this turn leaves a write that the replica is too busy for.
    pub(super) awaits_disk: bool,
    /// Whether the command at hand has let waiting clients go first.
    pub(super) has_yielded: bool,
    pub(super) resends: Resends,
    /// Whether a reply that has yet to leave may have the only copy of what its command has taken.
    pub(super) may_owe_takes: bool,
    /// Whether its library sends an unanswered request again on a new connection.
    pub(super) resends_after_closing: bool,
    pub(super) presence: Presence,
    /// When a task was first found to go on after its client had hung up.
    pub(super) hung_up_at: Option<Duration>,
    pub(super) wake_at: Option<Duration>,
    pub(super) task: Option<Task>,
    /// Counts the steps of tasks, so that an outcome that a task gave up on is not taken for a later one.
    task_step: u64,
    /// Jobs for the router, which gets them together at the end of the turn.
    pub(super) outbox: Vec<(Ticket, Job, bool)>,
    /// Whether it may have seen something that is out of reach now, so that only the router can say what it may run.
    pub(super) has_ended: bool,
    /// It exists once the router knows the session.
    pub(super) mailbox: Option<Arc<Mailbox>>,
    pub(super) is_closing: bool,
    /// Whether its cell is stopping, which ends it too.
    pub(super) is_parting: bool,
}

impl Session {
    pub fn new(service: Arc<Service>, address: String) -> Self {
        let (id, table) = (service.forwarder.start_session(), service.executor.table.load_full());
        Self {
            id,
            listing: service.directory.add(id, address.clone()),
            address,
            entrance: None,
            pass: Pass::default(),
            holding: Holding::default(),
            user: service.executor.users.anonymous(),
            users_edition: 0,
            is_changing_settings: false,
            wants_other_database: false,
            protocol: Protocol::default(),
            name: None,
            ahead: Ahead::default(),
            are_queries_held: false,
            are_queries_partial: false,
            transaction: None,
            watched: BTreeMap::new(),
            lone_watch: None,
            subscriptions: Subscriptions::default(),
            publishers: Publishers::default(),
            once_batch: Batch::default(),
            replies: Replies::new(&service),
            table: table.clone(),
            latest_table: table,
            is_diverted: false,
            short_at: None,
            awaits_fences: false,
            written_here: Sectors::default(),
            own_writes: OwnWrites::default(),
            trail: Trail::default(),
            turn_began_at: Duration::ZERO,
            deciding: Deciding::default(),
            streak: Streak::default(),
            stopwatch: Stopwatch::default(),
            deadline: Deadline::new(service.config.forward.wait_max),
            admission: Admission::default(),
            command_offset: 0,
            heard_at: None,
            waited_since: Duration::ZERO,
            is_waiting_here: false,
            awaits_leader: false,
            awaits_disk: false,
            has_yielded: false,
            resends: Resends::default(),
            may_owe_takes: false,
            resends_after_closing: false,
            presence: Presence::There,
            hung_up_at: None,
            wake_at: None,
            task: None,
            task_step: 0,
            outbox: Vec::new(),
            has_ended: false,
            mailbox: None,
            is_closing: false,
            is_parting: false,
            service,
        }
    }

    /// Starts a new session on the same connection. No reply may be awaited.
    pub fn reset(&mut self) {
        let mut fresh = Self::new(self.service.clone(), self.address.clone());
        std::mem::swap(&mut fresh.replies, &mut self.replies);
        std::mem::swap(&mut fresh.stopwatch, &mut self.stopwatch);
        std::mem::swap(&mut fresh.holding, &mut self.holding);
        std::mem::swap(&mut fresh.deadline, &mut self.deadline);
        std::mem::swap(&mut fresh.admission, &mut self.admission);
        (fresh.presence, fresh.waited_since, fresh.entrance) = (self.presence, self.waited_since, self.entrance);
        fresh.heard_at = self.heard_at;
        *self = fresh;
    }

    pub fn request_limits(&self) -> RequestLimits {
        if self.user.is_some() { self.service.config.request } else { self.service.config.anonymous_request }
    }

    /// Takes no more commands.
    pub(super) fn close(&mut self) {
        (self.is_closing, self.transaction) = (true, None);
        self.drop_subscriptions();
    }

    /// Whether its user has been removed, or may no longer hear what it has subscribed to. It is true once.
    #[inline]
    pub(super) fn has_lost_its_rights(&mut self) -> bool {
        let edition = self.service.executor.users.edition();
        std::mem::replace(&mut self.users_edition, edition) != edition
            && self.user.as_ref().is_some_and(|user| user.is_removed() || !self.subscriptions.are_open_to(user))
    }

    pub fn close_with(&mut self, reply: &Reply) {
        self.close();
        self.replies.push(reply, self.protocol);
        self.replies.end_batch(self.waited_since);
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing
    }

    pub fn has_task(&self) -> bool {
        self.task.is_some()
    }

    pub fn may_wait_for_ever(&self) -> bool {
        self.task.as_ref().is_some_and(|task| !task.has_deadline())
    }

    /// Whether every earlier command has ended. A job that nobody waits for does not count, nor do the questions of a
    /// command that may wait for ever.
    pub fn is_settled(&self) -> bool {
        self.replies.awaited_count() == 0 && !self.task.as_ref().is_some_and(|it| it.has_deadline() && it.awaits_jobs())
    }

    pub fn buffered_bytes(&self) -> usize {
        self.replies.buffered_bytes()
            + self.transaction.as_ref().map_or(0, Transaction::bytes)
            + self.watched.keys().map(|key| key.len()).sum::<usize>()
            + self.subscriptions.bytes()
    }

    /// Whether a table has been published since the turn began.
    #[inline]
    fn has_missed_table(&self) -> bool {
        !Arc::ptr_eq(&self.service.executor.table.load(), &self.latest_table)
    }

    /// Leaves a command for later, when nothing will wake the connection for it.
    pub fn try_again_soon(&mut self, now: Now) -> Next {
        // The longer it has waited, the less a little more matters.
        let is_last_moment = self.deadline.has_given_up(now.uptime);
        let waited = if is_last_moment { Duration::ZERO } else { now.uptime.saturating_sub(self.waited_since) };
        self.wake_at = Some(now.uptime + self.service.config.tick.max(waited / 4).min(RETRY_GAP_MAX));
        Next::Later
    }

    #[inline]
    pub(super) fn can_take_command(&self) -> bool {
        let is_full = self.replies.is_full() || self.replies.pending().0 >= self.service.config.awaited_replies_max;
        // A session that went on following a diverted command might never come back.
        let may_follow = || self.is_settled() || self.deciding.is_opening || self.short_at.is_some();
        let follows_diverted = self.is_diverted && (self.awaits_fences || !may_follow());
        !(self.is_closing || (self.task.is_some() && !self.may_pass_task()) || follows_diverted || is_full)
    }

    pub(super) fn begin_turn(&mut self, waker: &Waker, now: Now) {
        (self.wake_at, self.command_offset, self.is_waiting_here, self.awaits_leader) = Default::default();
        (self.turn_began_at, self.short_at) = (now.uptime, None);
        // A cluster port forwards little, and remembers the keys of only so many awaited replies.
        // Once the wait has run out, a write that left now would be given up with the rest.
        let may_pile_up = self.replies.awaited_count() > 0
            && !self.is_on_cluster_port()
            && now.uptime < self.deadline.due_at(now.uptime);
        self.replies.spare_bytes = if may_pile_up { self.service.spare_reply_bytes() } else { 0 };
        self.check_presence(now);
        self.ahead.begin_turn(self.service.executor.ahead.is_active(), waker);
        self.waited_since = self.deadline.begin_turn(now.uptime);
        let outcomes = self.mailbox.as_ref().map(|mailbox| mailbox.collect(waker)).unwrap_or_default();
        self.deliver_all(outcomes, waker, now);
        self.check_deadline(now);
        self.send_messages();
        if self.has_missed_table() {
            self.latest_table = self.service.executor.table.load_full();
            self.table = Arc::new(self.latest_table.narrowed(&self.table));
        }
        self.has_ended = self.service.forwarder.has_ended(self.id, self.mailbox.as_deref());
        if self.is_settled() && !self.awaits_fences {
            self.is_diverted = false;
            if !Arc::ptr_eq(&self.table, &self.latest_table) {
                self.table = self.latest_table.clone();
            }
        }
        self.poll_task(waker, now);
    }

    pub(super) fn end_turn(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        if !self.once_batch.is_empty() {
            self.start_once_batch(waker, now);
        }
        if std::mem::take(&mut self.awaits_disk) {
            // No alarm rings in a field cell's last moment.
            if self.service.executor.replica.wake_when_relieved(waker) && !self.deadline.has_given_up(now.uptime) {
                self.wake_at = self.wake_at.into_iter().chain([now.uptime + HEADROOM_RETRY_GAP]).min();
            } else {
                self.try_again_soon(now);
            }
        }
        if self.is_on_cluster_port() {
            self.hold_replies(waker, now);
            self.return_pass(!self.is_settled() || self.task.as_ref().is_some_and(Task::has_deadline));
        }
        self.collect_messages(waker);
        if self.has_missed_table() {
            self.service.forwarder.handle_late_answers(&self.table, now);
        }
        self.end_timing(!self.outbox.is_empty(), now);
        if let (false, Some(user)) = (self.outbox.is_empty(), &self.user) {
            let mailbox = self.mailbox.get_or_insert_with(|| Arc::new(Mailbox::new(waker)));
            mailbox.set_wait_max(self.deadline.wait_max);
            self.service.counts.forwarded.fetch_add(self.outbox.len() as u64, Ordering::Relaxed);
            let jobs = std::mem::take(&mut self.outbox);
            let (session, user, protocol, mailbox) = (self.id, user.clone(), self.protocol, mailbox.clone());
            let (written_here, made_at, due_at) = (self.written_here, now.uptime, self.due_at(now));
            let is_led = self.is_on_cluster_port();
            let submission =
                Submission { session, user, protocol, is_led, mailbox, jobs, written_here, made_at, due_at };
            self.service.forwarder.post(Letter::Jobs(submission));
        }
        if let Some(mailbox) = &self.mailbox {
            mailbox.set_asked_at(self.heard_at.unwrap_or(now.uptime));
            mailbox.set_limit(self.deadline.whole_pipeline().map(|_| self.deadline.due_at(now.uptime)));
        }
        self.replies.end_batch(self.waited_since);
        self.wake_at.into_iter().chain(self.result_due_at(waker, now)).min()
    }

    /// Runs or starts one command. Returns false if it has to be offered again.
    #[inline]
    pub(super) fn run(&mut self, args: &[&[u8]], waker: &Waker, now: Now) -> bool {
        let Some(name) = args.first() else { return true };
        self.deadline.note_command(name);
        let command = Command::find(name);
        let (name, awaited_end) = (stopwatch::name_of(command, args), self.replies.awaited_numbers().end);
        self.start_timing(name, now);
        self.note_for_resends(command, args, now);
        self.may_owe_takes |= command.map_or_else(|| may_take(args), Command::takes_into_reply);
        self.trail.note_names(command, args);
        self.is_diverted |= command.is_some_and(|command| self.could_pass_its_job(command, args));
        let detour = self.is_on_cluster_port().then(|| self.detour(args, waker, now)).flatten();
        if !self.once_batch.is_empty() {
            let is_added = detour.is_none() && self.extend_once_batch(args);
            if is_added {
                self.time_batched(name, args, now);
            } else {
                self.start_once_batch(waker, now);
                // The batch may have ended at once, and nothing else would bring this command back.
                waker.wake_by_ref();
            }
            return is_added;
        }
        let next = match (detour, command) {
            (Some(detour), _) => self.take_detour(detour, now),
            (None, Some(command)) if self.transaction.is_none() && !self.is_listening_only() => {
                self.run_data(command, args, now)
            }
            (None, command) => commands::run(self, command, args, now),
        };
        self.time(name, args, &next, awaited_end, now);
        match next {
            Next::Reply(reply) => {
                // As in Redis, an `EXEC` that is refused discards its transaction.
                let is_exec = || without_token(args).first().is_some_and(|name| name.eq_ignore_ascii_case(b"exec"));
                self.transaction.take_if(|_| reply.is_error() && is_exec());
                self.replies.push(&reply, self.protocol);
            }
            Next::Queued => {}
            Next::Task(task) => {
                self.task = Some(task);
                self.poll_task(waker, now);
            }
            Next::Later => return false,
            Next::Prelude(task) => {
                self.task = Some(task);
                self.poll_task(waker, now);
                // If it has ended at once, nothing else would bring the command back.
                waker.wake_by_ref();
                return false;
            }
        }
        true
    }

    pub(super) fn start_once_batch(&mut self, waker: &Waker, now: Now) {
        let batch = std::mem::take(&mut self.once_batch);
        let passable = batch.outline().map(Passable::new);
        let task = self.task.insert(Task::new(self.service.clone(), self.protocol, |port| batch.forward(port)));
        task.passable = passable;
        self.poll_task(waker, now);
    }

    pub fn task<F>(&self, start: impl FnOnce(Port) -> F) -> Next
    where
        F: Future<Output = Result<Ending, Failure>> + Send + 'static,
    {
        Next::Task(Task::new(self.service.clone(), self.protocol, start))
    }

    fn poll_task(&mut self, waker: &Waker, now: Now) {
        if self.task.is_none() {
            return;
        }
        let deadline = if self.may_wait(now) { self.due_at(now) } else { now.uptime };
        let Some(task) = &mut self.task else { return };
        (self.presence != Presence::There).then(|| task.desert());
        let progress = task.poll(deadline, waker, now);
        let is_renewed = task.take_renewal();
        let (executor, table) = (&self.service.executor, &self.table);
        for (dots, positions) in task.take_repeats() {
            self.own_writes.note_unchanged();
            for (writer, dot) in dots {
                self.trail.note(dot, &positions, now.uptime);
                for &position in &positions {
                    self.own_writes.note(&writer, dot, table.stretch(table.index_of(position)), &executor.answered);
                }
            }
        }
        if is_renewed {
            self.deadline.renew(now.uptime);
            self.waited_since = now.uptime;
        }
        let ending = match progress {
            Progress::Ended(ending) => ending,
            Progress::Waiting { jobs, wake_at } => {
                // A push starts the clock again, so it waits for the end of a step, which may take a whole wait.
                let period = self.deadline.wait_max / if task.has_deadline() { 2 } else { 1 };
                if task.keepalive.is_due(is_renewed || !task.has_deadline(), period, now.uptime) {
                    let push = self.service.directory.line(self.id).as_ref().and_then(keepalive::push_for);
                    push.inspect(|push| self.replies.push(push, self.protocol));
                }
                let pushes_at = task.keepalive.due_at().filter(|at| *at > now.uptime);
                self.wake_at = wake_at.into_iter().chain(pushes_at).min();
                if !jobs.is_empty() {
                    // Jobs that run here end at once, but other connections get a turn between two steps.
                    waker.wake_by_ref();
                    self.task_step += 1;
                }
                return (0..)
                    .zip(jobs)
                    .for_each(|(index, job)| self.start(Ticket::Task(self.task_step, index), job, now));
            }
        };
        let (basis, passed) = (task.basis, task.passable.take().filter(Passable::is_passed));
        self.task = None;
        self.task_step += 1;
        let has_failed = match &ending {
            Ending::Reply(reply) => reply.is_error(),
            Ending::Encoded(reply, _) => reply.starts_with(b"-"),
            Ending::Popped(..) | Ending::Change(_) | Ending::Jobs(..) | Ending::Nothing => false,
            Ending::HangUp => true,
        };
        match ending {
            Ending::Reply(reply) => {
                self.replies.base_on(basis);
                self.replies.push(&reply, self.protocol);
            }
            Ending::Encoded(reply, lsn) => {
                if let Some(passed) = passed {
                    passed.fill(reply, lsn.max(basis.lsn), &mut self.replies);
                    return self.note_task_ended(has_failed, now);
                }
                // Only the repeat of a write names a place in the log by itself.
                self.replies.base_on(Basis { lsn: lsn.max(basis.lsn), is_write: basis.is_write || lsn > basis.lsn });
                self.replies.push_encoded(&reply);
            }
            Ending::Popped(reply, claim) => self.replies.push_popped((reply, *claim), basis.lsn, self.protocol),
            Ending::Change(change) => {
                let reply = change(self);
                self.replies.push(&reply, self.protocol);
            }
            Ending::Jobs(jobs, join) => self.queue(jobs, join, now),
            Ending::Nothing => {}
            Ending::HangUp => self.close(),
        }
        self.note_task_ended(has_failed, now);
    }

    /// Starts the jobs that make up one reply.
    pub(super) fn queue(&mut self, jobs: impl IntoIterator<Item = Job> + AsRef<[Job]>, join: Join, now: Now) {
        self.queue_rest(jobs, None, join, now);
    }

    /// The same, where the job with this index may have run already.
    pub(super) fn queue_rest(
        &mut self,
        jobs: impl IntoIterator<Item = Job> + AsRef<[Job]>,
        mut done: Option<(usize, Outcome)>,
        join: Join,
        now: Now,
    ) {
        let request_bytes = jobs.as_ref().iter().map(|job| job.work.request_bytes()).sum();
        let is_write = jobs.as_ref().iter().any(|job| job.is_write);
        let number = self.replies.reserve((jobs.as_ref().len(), request_bytes), is_write, join, self.protocol);
        for (index, job) in (0..).zip(jobs) {
            match done.take_if(|(done, _)| *done == index) {
                Some((_, outcome)) => self.deliver(Ticket::Reply(number, index), outcome),
                None => self.start(Ticket::Reply(number, index), job, now),
            }
        }
    }

    /// Answers the command with the outcome of a write that has run here.
    pub fn reply_with(&mut self, mut job: Job, outcome: (Outcome, Option<Box<Decision>>)) -> Next {
        self.deadline.note_write();
        let number = self.replies.reserve((1, 0), true, Join::Single, self.protocol);
        self.publishers.note(Ticket::Reply(number, 0), &mut job);
        self.deliver_own(Ticket::Reply(number, 0), outcome);
        Next::Queued
    }

    fn start(&mut self, ticket: Ticket, mut job: Job, now: Now) {
        self.publishers.note(ticket, &mut job);
        self.route(ticket, job, now);
    }

    /// Runs a job here, or leaves it for the router.
    fn route(&mut self, ticket: Ticket, mut job: Job, now: Now) {
        let executor = &self.service.executor;
        let is_local = self.is_local(&job.positions);
        let is_remote = !is_local || matches!(job.goal, Goal::Ask(_));
        if job.is_write {
            self.deadline.note_write();
            self.task.iter_mut().for_each(|task| task.basis.is_write = true);
        }
        let is_too_late = (job.is_write && self.presence == Presence::HasGivenUp)
            || self.has_outlasted_its_term(&job, now)
            || (is_remote && self.deadline.has_left_links(now.uptime));
        let mut diverts = false;
        match &job.goal {
            _ if is_too_late => {
                return self.deliver(ticket, Outcome::Failed(Failure::Behind));
            }
            Goal::Choose if is_local => return self.deliver(ticket, Outcome::Chosen(executor.cell.clone())),
            // The router will turn it back, and later jobs on its keys must not run here before it.
            Goal::RunAt(cell) if *cell != executor.cell => {
                is_local.then(|| probe!("session: a token is bound to a cell that has handed over its key"));
                diverts = is_local;
            }
            // The other cells' steps of its query would not leave until it had ended.
            Goal::Run if matches!(job.work, Work::Search(_)) && !self.outbox.is_empty() => {}
            Goal::Run | Goal::RunAt(_)
                if is_local && matches!(ticket, Ticket::Task(..)) && !self.is_current_for(&job.work, now) =>
            {
                diverts = true;
            }
            Goal::Run | Goal::RunAt(_) if is_local => match self.run_here(&job, now) {
                Ok(outcome) => return self.deliver_own(ticket, outcome),
                Err(Stop::Beyond(found)) => {
                    return match self.place(&mut job, &found) {
                        Ok(()) => self.route(ticket, job, now),
                        Err(failure) => self.deliver(ticket, Outcome::Failed(failure)),
                    };
                }
                Err(_) if self.has_outlasted_its_term(&job, now) => {
                    return self.deliver(ticket, Outcome::Failed(Failure::Behind));
                }
                Err(_) => diverts = true,
            },
            _ => {}
        }
        self.note_routed(ticket, &job);
        self.is_diverted |= diverts || job.work.may_use_any_key();
        if matches!((&job.work, &job.goal), (Work::Script(_), Goal::Run | Goal::RunAt(_))) {
            self.count_forwarded(job.work.keys().iter().map(|key| (&**key, Position::of(key))), now);
        }
        if let Some(join) = self.service.joins.for_job(&job, &self.service.executor, now) {
            self.outbox.push((Ticket::Nobody, join, true));
        }
        self.outbox.push((ticket, job, self.may_wait(now)));
    }

    pub(super) fn deliver(&mut self, ticket: Ticket, mut outcome: Outcome) {
        let changed = self.take_messages(ticket, &mut outcome);
        if ticket == Ticket::GivenUp {
            self.awaits_fences = false;
            return;
        }
        let mut needed = Lsn::default();
        match &outcome {
            Outcome::Done { lsn, written, .. } => {
                needed = *lsn;
                if let Some(Written { dots, positions, may_lie_anywhere }) = written {
                    self.own_writes.note_unchanged();
                    self.own_writes.may_lie_anywhere |= may_lie_anywhere;
                    let changed = changed.as_deref().filter(|it| !it.is_empty()).unwrap_or(positions);
                    let noted =
                        dots.iter().map(|(writer, dot)| self.note_write_of(Some(writer), *dot, positions, changed));
                    needed = noted.fold(needed, Lsn::max);
                }
            }
            Outcome::Failed(failure) => {
                self.note_obstacle();
                let is_awaited = match ticket {
                    Ticket::Task(step, _) => step == self.task_step && self.has_task(),
                    _ => ticket != Ticket::Nobody,
                };
                if *failure == Failure::Overload && is_awaited {
                    self.admission.shed();
                }
            }
            Outcome::Chosen(_) => {}
        }
        // Its messages come after its own write too.
        let opened_at = changed.map(|_| self.send_messages()).unwrap_or_default();
        if opened_at > Lsn::default() && matches!(outcome, Outcome::Done { .. }) {
            needed = needed.max(opened_at);
            // They leave whatever becomes of the disk, so no error may say that it has not run.
            match (ticket, &mut self.task) {
                (Ticket::Reply(number, _), _) => self.replies.count_as_write(number),
                (_, task) => task.iter_mut().for_each(|task| task.basis.is_write = true),
            }
        }
        if let Ticket::Reply(number, _) = ticket
            && !matches!(&outcome, Outcome::Done { reply, .. } if !reply.starts_with(b"-"))
        {
            self.note_failed_reply(number);
        }
        match (ticket, &mut self.task) {
            (Ticket::Reply(number, index), _) => {
                self.replies.judge_claim(number, &outcome);
                let reply = self.reply_or_hang_up(number, outcome);
                self.replies.fill(number, index, reply, needed);
            }
            (Ticket::Task(step, index), Some(task)) if step == self.task_step => task.deliver(index, outcome, needed),
            (Ticket::Task(..) | Ticket::GivenUp | Ticket::Nobody, _) => {}
        }
    }
}

/// Whether a request that is no data command may take something into its reply.
#[inline]
fn may_take(args: &[&[u8]]) -> bool {
    let Some(name) = without_token(args).first() else { return false };
    [&b"eval"[..], b"evalsha"].iter().any(|it| name.eq_ignore_ascii_case(it))
        || Command::find(name).is_some_and(Command::takes_into_reply)
}

impl Drop for Session {
    fn drop(&mut self) {
        self.count_unanswered();
        self.give_up_messages();
        self.drop_subscriptions();
        if self.mailbox.is_some() {
            self.service.forwarder.post(Letter::Close(self.id));
        }
    }
}
