//! The one clock that says how long a connection may keep its client waiting.
//!
//! Stock clients give up on a silent connection and send their whole pipeline again, writes included. So the clock runs
//! while a reply is owed, whatever that waits for, and rings twice:
//!
//! | after | alarm | what the connection does |
//! | --- | --- | --- |
//! | `wait_max` | [`Alarm::StopWaiting`] | has all that is held back refused, which says that it has not run |
//! | [`GRACE`] more | [`Alarm::GiveUp`] | answers for the rest by itself, and needs no other thread or cell for that |
//!
//! A write to a held key that still stands behind other commands gets most of that grace, since it has yet to reach the disk.
//!
//! Each reply starts the clock again, so a bulk transfer goes at its link's pace. But go-redis gives a whole pipeline the
//! time of one command. So a pipeline that has a write, and is too small to fill any link, has one run of the clock, unless
//! its client is known to be of the other kind. A cell that stops gives each connection one last run.

use std::time::Duration;

use super::libraries::Library;

/// The time for refusals to come back. With `wait_max` it stays under the [library's](Library) timeout.
pub(super) const GRACE: Duration = Duration::from_millis(250);
/// The part of it that a held write gets.
const SAVING_TIME: Duration = Duration::from_millis(200);
/// What a held write at a field cell may still take after the grace.
const LAST_MOMENT: Duration = Duration::from_millis(40);
/// What a client sends without such a pause it has sent at once: the parts of a pipeline, or a request and, as `nc` does,
/// the end of its input.
pub(super) const PAUSE: Duration = Duration::from_millis(100);
/// The slowest link that cells are built for carries this in half of `wait_max`.
const SMALL_PIPELINE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Alarm {
    StopWaiting,
    GiveUp,
}

/// What a connection's output has come to.
#[derive(Clone, Copy, Debug)]
pub(super) struct Output {
    /// When the clock began for the oldest reply that waits for the log.
    pub unsaved_since: Option<Duration>,
    /// The bytes of all the replies that have been put in order.
    pub reply_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Deadline {
    pub(super) wait_max: Duration,
    /// Whether the client is known not to time a pipeline as a whole.
    pub(super) times_each_reply: bool,
    /// For a client that is known to send a write again, the wait after which none of its writes may start.
    pub(super) patience: Option<Duration>,
    /// While the rest of a pipeline that has outlasted that is refused, since when the client had waited.
    pub(super) late_since: Option<Duration>,
    /// Whether a command has shown what the client may be.
    has_spoken: bool,
    /// Since when some request has been unanswered, and no reply has been made.
    since: Option<Duration>,
    reply_bytes: u64,
    pipeline: Option<Pipeline>,
    run_out: Option<RunOut>,
    /// No run begins later than this.
    last_run_at: Option<Duration>,
    /// How many bytes of input have come, how many have run, and how many had come when a wait last ran out.
    received_bytes: u64,
    used_bytes: u64,
    impatient_bytes: u64,
    /// How many had come when all of them had last run.
    pub(super) drained_bytes: u64,
}

/// Requests that came at once.
#[derive(Debug)]
struct Pipeline {
    began_at: Duration,
    /// How many bytes of input had come before it.
    start: u64,
    /// Of its requests and its replies.
    bytes: usize,
    has_write: bool,
    /// Whether its waiting requests have been searched for one.
    is_searched: bool,
}

/// A run of the clock that has passed `wait_max`.
#[derive(Clone, Copy, Debug)]
struct RunOut {
    began_at: Duration,
    gives_up_at: Duration,
    has_given_up: bool,
    /// When to look for a held write that waits, unless that has been done, and whether links were given up for one.
    looks_at: Option<Duration>,
    has_left_links: bool,
}

impl Deadline {
    pub fn new(wait_max: Duration) -> Self {
        Self { wait_max: Library::UNKNOWN.wait_max(wait_max), ..Self::default() }
    }

    #[inline]
    pub(super) fn note_command(&mut self, name: &[u8]) {
        if !std::mem::replace(&mut self.has_spoken, true) {
            self.wait_max = Library::by_first_command(name).wait_max(self.wait_max);
        }
    }

    /// No library's requests wait longer than `most`.
    pub(super) fn set_library(&mut self, library: Library, most: Duration) {
        self.wait_max = library.wait_max(most);
        (self.times_each_reply, self.patience) = (library.times_each_reply, library.patience);
    }

    /// Takes more input, which may be the rest of a request.
    pub(super) fn note_input(&mut self, bytes: usize, is_rest: bool, now: Duration) {
        if !is_rest {
            self.drained_bytes = self.received_bytes;
        }
        self.received_bytes += bytes as u64;
        // A client that sends more while it waits does not time its requests together.
        self.pipeline.take_if(|pipeline| now >= pipeline.began_at + PAUSE);
        if self.since.is_none() && !is_rest {
            let start = self.received_bytes - bytes as u64;
            self.pipeline = Some(Pipeline { began_at: now, start, bytes: 0, has_write: false, is_searched: false });
        }
        self.pipeline.iter_mut().for_each(|pipeline| pipeline.bytes += bytes);
    }

    /// The input that was just taken has been waiting in the socket since then.
    pub(super) fn backdate(&mut self, arrived_at: Duration) {
        if self.since.is_none() {
            self.since = Some(arrived_at);
            self.pipeline.iter_mut().for_each(|pipeline| pipeline.began_at = pipeline.began_at.min(arrived_at));
        }
    }

    #[inline]
    pub(super) fn note_write(&mut self) {
        self.pipeline.iter_mut().for_each(|pipeline| pipeline.has_write = true);
    }

    /// Says, once, that a slow pipeline would be timed as a whole if it had a write. One may still be waiting.
    #[inline]
    pub(super) fn take_doubt_of_writes(&mut self, now: Duration) -> bool {
        let is_open =
            |it: &&mut Pipeline| !it.has_write && now >= it.began_at + PAUSE && it.bytes <= SMALL_PIPELINE_BYTES;
        let pipeline = self.pipeline.as_mut().filter(is_open).filter(|_| !self.times_each_reply);
        pipeline.is_some_and(|pipeline| !std::mem::replace(&mut pipeline.is_searched, true))
    }

    /// From now on, no reply starts the clock again.
    pub(super) fn run_for_the_last_time(&mut self, now: Duration) {
        self.last_run_at.get_or_insert(now);
    }

    /// Whether the last run has ended, so that no write may start.
    #[inline]
    pub(super) fn is_over(&self, now: Duration) -> bool {
        self.last_run_at.is_some_and(|at| now >= at + self.wait_max)
    }

    /// Starts the clock again without a reply.
    pub(super) fn renew(&mut self, now: Duration) {
        (self.since, self.pipeline) = (Some(now), None);
    }

    /// Since when a reply has been owed and none made.
    pub(super) fn silent_since(&self) -> Option<Duration> {
        self.since
    }

    /// When the command came that starts this far into the turn's input, if no other was unanswered then.
    pub(super) fn came_first_at(&self, offset: usize) -> Option<Duration> {
        self.pipeline.as_ref().filter(|it| it.start == self.used_bytes + offset as u64).map(|it| it.began_at)
    }

    /// When the pipeline began, if it has one run of the clock as a whole.
    #[inline]
    pub(super) fn whole_pipeline(&self) -> Option<Duration> {
        let whole = self.pipeline.as_ref().filter(|it| it.has_write && it.bytes <= SMALL_PIPELINE_BYTES);
        whole.filter(|_| !self.times_each_reply).map(|it| it.began_at)
    }

    /// When the present run of the clock began, or would if it began now.
    fn began_at(&self, now: Duration) -> Duration {
        let began_at = self.whole_pipeline().or(self.since).unwrap_or(now);
        self.last_run_at.map_or(began_at, |at| at.min(began_at))
    }

    /// The uptime at which waits end.
    pub(super) fn due_at(&self, now: Duration) -> Duration {
        self.began_at(now) + self.wait_max
    }

    /// Whether the command that starts this far into the turn's input may wait for a replica. Once a wait has run out,
    /// no command may that had come by then.
    pub(super) fn may_wait(&self, offset: usize, now: Duration) -> bool {
        self.used_bytes + offset as u64 >= self.impatient_bytes && self.present_run_out(now).is_none()
    }

    /// Whether the present run has rung twice, so that no time is left for a round trip or the disk.
    pub(super) fn has_given_up(&self, now: Duration) -> bool {
        self.present_run_out(now).is_some_and(|run_out| run_out.has_given_up)
    }

    /// Whether no time is left for a round trip.
    pub(super) fn has_left_links(&self, now: Duration) -> bool {
        self.present_run_out(now).is_some_and(|run_out| run_out.has_given_up || run_out.has_left_links)
    }

    /// Says, once in a run, that a held write must start now if it is to be saved in time.
    #[inline]
    pub(super) fn take_last_call(&mut self, now: Duration) -> bool {
        self.run_out.as_mut().is_some_and(|run_out| run_out.looks_at.take_if(|at| *at <= now).is_some())
            && self.present_run_out(now).is_some()
    }

    pub(super) fn leave_links(&mut self) {
        self.run_out.iter_mut().for_each(|run_out| run_out.has_left_links = true);
    }

    pub(super) fn has_last_moment(&self, now: Duration) -> bool {
        now < self.due_at(now) + GRACE + LAST_MOMENT
    }

    fn present_run_out(&self, now: Duration) -> Option<RunOut> {
        self.run_out.filter(|run_out| run_out.began_at == self.began_at(now))
    }

    /// Returns since when the client has waited for the replies of this turn.
    #[inline]
    pub(super) fn begin_turn(&mut self, now: Duration) -> Duration {
        // The clock has stood since, as it does for `WAIT`.
        self.pipeline.take_if(|pipeline| self.since.is_none() && now >= pipeline.began_at + PAUSE);
        self.began_at(now)
    }

    /// Takes in the replies that have been made.
    #[inline]
    fn note_replies(&mut self, reply_bytes: u64, now: Duration) {
        // A connection that is cut off has thrown its replies away.
        let made = reply_bytes.saturating_sub(std::mem::replace(&mut self.reply_bytes, reply_bytes));
        if made > 0 {
            self.since = self.since.map(|_| now);
            self.pipeline.iter_mut().for_each(|pipeline| pipeline.bytes += made as usize);
        }
    }

    /// The alarm that is due, if any.
    #[inline]
    pub(super) fn ring(&mut self, output: Output, now: Duration) -> Option<Alarm> {
        self.note_replies(output.reply_bytes, now);
        let (began_at, _) = self.next_alarm(output, now).filter(|(_, at)| *at <= now)?;
        self.impatient_bytes = self.received_bytes;
        let has_given_up = self.run_out.is_some_and(|run_out| run_out.began_at == began_at);
        // A cell that was paused past both alarms still gives refusals their time.
        let gives_up_at = Some(began_at + self.wait_max + GRACE).filter(|at| *at > now).unwrap_or(now + GRACE);
        let looks_at = (!has_given_up).then(|| gives_up_at - SAVING_TIME);
        self.run_out = Some(RunOut { began_at, gives_up_at, has_given_up, looks_at, has_left_links: false });
        Some(if has_given_up { Alarm::GiveUp } else { Alarm::StopWaiting })
    }

    /// Ends a turn that ran `used` bytes of input. Whenever anything is owed, it returns a time for the next.
    #[inline]
    pub(super) fn end_turn(
        &mut self,
        used: usize,
        has_unanswered: bool,
        output: Output,
        now: Duration,
    ) -> Option<Duration> {
        self.used_bytes += used as u64;
        self.note_replies(output.reply_bytes, now);
        self.since = has_unanswered.then(|| self.since.unwrap_or(now));
        let looks_at = self.run_out.and_then(|run_out| run_out.looks_at).unwrap_or(Duration::MAX);
        self.next_alarm(output, now).map(|(_, at)| at.min(looks_at).max(now))
    }

    /// When the oldest run of the clock began, if any is under way.
    #[inline]
    pub(super) fn owed_since(&self, unsaved_since: Option<Duration>, now: Duration) -> Option<Duration> {
        self.since.map(|_| self.began_at(now)).into_iter().chain(unsaved_since).min()
    }

    /// That, and when it rings next.
    #[inline]
    fn next_alarm(&self, output: Output, now: Duration) -> Option<(Duration, Duration)> {
        let began_at = self.owed_since(output.unsaved_since, now)?;
        let run_out = self.run_out.filter(|run_out| run_out.began_at == began_at);
        Some((began_at, run_out.map_or(began_at + self.wait_max, |run_out| run_out.gives_up_at)))
    }
}
