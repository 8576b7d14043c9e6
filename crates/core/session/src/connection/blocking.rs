//! Commands that wait for an element or an entry, and those that ask several cells for one in turn.
//!
//! Each *look* is an ordinary job, so a replica keeps nothing for a waiting client but a [`Bell`]. That rings for a merged
//! write as for any other, and also when its key moves.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, Position};
use cellmesh_forward::succession_at;
use cellmesh_replica::Lsn;
use cellmesh_resp::Reply;
use cellmesh_types::{Blocking, Command, Look};
use itertools::Itertools;
use smallvec::SmallVec;

use super::deadline::PAUSE;
use super::outwaiting::{Outwaiting, take};
use super::task::Task;
use super::{Ending, Next, Port, ReadMode, Session};
use crate::access::User;
use crate::commands::{Batch, NOT_AUTHENTICATED};
use crate::forward::{Failure, Goal, Job};
use crate::notify::{Bell, BellState, Place, Yield};
use crate::work::{Attempt, Executor, Work};

/// While no replica has taken a bell, as when none is in reach, the client looks this often, and so gets the error.
const UNSET_BELL_PAUSE: Duration = Duration::from_secs(1);
/// A client in line may be waiting for a leader that is out of reach.
const YIELD_TIME_MAX: Duration = Duration::from_millis(100);

/// How a command asks for its keys.
enum Search {
    /// With one look for all of them, or one for each.
    Plain(Vec<Look>, ReadMode),
    /// A look that finds nothing does not use up the token.
    WithToken(Box<(Attempt, Job)>),
}

impl Search {
    /// [`Self::run`], which a pop that waits does again after a refusal.
    async fn outwait(
        &mut self,
        command: &Command,
        port: &Port,
        (has_waited, terms): (bool, Option<Outwaiting>),
    ) -> Result<Option<Ending>, Failure> {
        let began_at = port.now().uptime;
        loop {
            let found = self.run(command, port, has_waited).await;
            let Some(terms) = terms else { return found };
            // Only a client that closes its side right after its request may still read, as `nc` does.
            let has_left = port.is_deserted() && (has_waited || port.now().uptime >= began_at + PAUSE);
            if has_left && matches!(found, Ok(Some(Ending::Popped(..)))) {
                return Ok(None);
            }
            if let ControlFlow::Break(found) = terms.judge(found, began_at, port) {
                return found;
            }
            port.renew_deadline();
            port.sleep(port.service.config.forward.ask_interval).await;
        }
    }

    /// The reply, unless there was nothing. A client that `has_waited` passes over a key that has got another type.
    async fn run(&mut self, command: &Command, port: &Port, has_waited: bool) -> Result<Option<Ending>, Failure> {
        let (looks, mode) = match self {
            Self::Plain(looks, mode) => (looks, *mode),
            Self::WithToken(write) => {
                let ending = Batch::of((**write).clone()).forward(port.clone()).await?;
                return Ok(Some(ending).filter(|it| !matches!(it, Ending::Encoded(reply, _) if Look::is_nil(reply))));
            }
        };
        let job_for = |look: &Look| {
            let args = look.args();
            let positions: SmallVec<_> = command.keys(&args).iter().map(|key| Position::of(key)).collect();
            let work = match port.service.executor.decided_at(&positions, mode).filter(|_| command.is_write) {
                Some(at) => Work::deciding(command, &args, at, mode),
                None => Work::of_command(command, &args, mode),
            };
            Job { work, positions, is_write: command.is_write, goal: Goal::Run }
        };
        // No error can be told once a group has been given entries, so each stream is tried first.
        if command.name == "xreadgroup" && !has_waited && looks.iter().rev().skip(1).any(Look::takes_new_entries) {
            for look in &*looks {
                let reply = port.run(job_for(&look.trial())).await.into_reply()?;
                if reply.starts_with(b"-") {
                    return Ok(Some(Ending::Encoded(reply, Lsn::default())));
                }
            }
        }
        let (mut found, mut next, mut has_given) = (Vec::new(), 0, false);
        while let Some(look) = looks.get_mut(next) {
            next += 1;
            let job = job_for(look);
            // The map may have parted the keys since the command began.
            let is_parted = command.is_write && !have_same_leaders(&port.service.executor, &job.positions, mode);
            let each = (job.positions.len() > 1).then(|| command.look_at_each_key(&look.args())).flatten();
            let reply =
                if is_parted && each.is_some() { Err(Failure::CrossSlot) } else { take(command, job, port).await };
            if let (Err(Failure::CrossSlot), Some(each)) = (&reply, each) {
                (*looks, next) = (each, 0);
                continue;
            }
            let reply = match reply {
                Ok(popped @ (_, Some(_))) => return Ok(Some(popped.into())),
                other => other.map(|(reply, _)| reply),
            };
            match reply {
                Ok(reply) if look.has_found_nothing(&reply) => {}
                Ok(reply) if has_waited && command.outwaits_other_types() && reply.starts_with(b"-WRONGTYPE") => {
                    if let Some(each) = command.look_at_each_key(&look.args()) {
                        (*looks, next) = (each, 0);
                    }
                }
                Ok(reply) if command.group() == "stream" && !reply.starts_with(b"-") => {
                    has_given |= look.takes_new_entries();
                    found.push(reply);
                }
                // A refusal would say that no entry was given. But a stream that may have given some must not pass for empty.
                reply if has_given && !is_uncertain(&reply) => break,
                reply => return Ok(Some(Ending::Encoded(reply?, Lsn::default()))),
            }
        }
        Ok(joined(found).map(|reply| Ending::Encoded(reply, Lsn::default())))
    }
}

fn is_uncertain(reply: &Result<Blob, Failure>) -> bool {
    match reply {
        Ok(reply) => reply.starts_with(b"-UNCERTAIN"),
        Err(failure) => failure.to_string().starts_with("UNCERTAIN"),
    }
}

/// Whether the same homes are tried for all these keys, in the same order.
fn have_same_leaders(executor: &Executor, positions: &[Position], mode: ReadMode) -> bool {
    let view = executor.view.load();
    let homes = |at: &Position| Some(succession_at(view.map.as_ref()?, executor.decided_at(&[*at], mode)?));
    positions.len() < 2 || positions.iter().map(homes).all_equal()
}

/// One array or map, from some that have one element each.
fn joined(mut replies: Vec<Blob>) -> Option<Blob> {
    let [first, _, ..] = &replies[..] else { return replies.pop() };
    let mut all = format!("{}{}\r\n", char::from(first[0]), replies.len()).into_bytes();
    replies.iter().for_each(|reply| all.extend_from_slice(reply.get(b"*1\r\n".len()..).unwrap_or_default()));
    Some(all.into())
}

/// One key that a client waits for.
struct Awaited {
    key: Blob,
    place: Option<Place>,
    /// With its state when the last look began. Only the first in line has one.
    bell: Option<(Bell, BellState)>,
}

struct Waiting {
    user: Arc<User>,
    keys: Vec<Awaited>,
}

impl Waiting {
    /// Sets the bells that are missing, and returns whether one has changed since the last look began.
    fn has_news(&mut self, port: &Port, waker: &Waker) -> bool {
        let mut has_news = false;
        for Awaited { key, place, bell } in &mut self.keys {
            if let Some(is_yielded_to) = place.as_ref().map_or(Some(false), |place| place.turn(waker)) {
                let new = || (Bell::of_key(port.service.clone(), self.user.clone(), key), BellState::Asked);
                let (bell, before) = bell.get_or_insert_with(new);
                has_news |= bell.watch(waker) != *before || is_yielded_to;
            }
        }
        has_news
    }

    fn begin_look(&mut self) {
        for Awaited { bell, place, .. } in &mut self.keys {
            place.iter_mut().for_each(Place::begin_look);
            bell.iter_mut().for_each(|(bell, before)| *before = bell.state());
            bell.take_if(|(_, before)| *before == BellState::Rung);
        }
    }

    /// Returns whether to look again. The command ends at this uptime.
    async fn wait(&mut self, port: &Port, until: Duration) -> bool {
        let look_at = port.now().uptime + UNSET_BELL_PAUSE;
        poll_fn(|context| {
            let now = port.now().uptime;
            // An element must not be taken for a client that has gone.
            if port.is_stopping() || port.is_deserted() || now >= until {
                return Poll::Ready(false);
            }
            let has_news = self.has_news(port, context.waker());
            let is_unset = self.keys.iter().any(|it| matches!(it.bell, Some((_, BellState::Asked))));
            if has_news || (is_unset && now >= look_at) {
                return Poll::Ready(true);
            }
            let wake_at = if is_unset { until.min(look_at) } else { until };
            if wake_at < Duration::MAX {
                _ = pin!(port.sleep(wake_at - now)).poll(context);
            }
            Poll::Pending
        })
        .await
    }
}

impl Session {
    /// Starts a command that may wait, or whose keys must be asked for one by one. It leaves any other alone.
    #[inline]
    pub(super) fn run_search(&mut self, command: &'static Command, args: &[&[u8]], at: &[Position]) -> Option<Next> {
        if !std::mem::take(&mut self.has_yielded)
            && !self.service.lines.is_empty()
            && let Some(next) = self.yield_to_lines(command, args, at)
        {
            return Some(next);
        }
        let each = (at.len() > 1).then(|| command.look_at_each_key(args)).flatten();
        let each = each.filter(|_| !self.has_one_replica_for(at, command.is_write));
        let blocking = command.blocking(args);
        (each.is_some() || blocking.is_some()).then(|| {
            let looks = each.unwrap_or_else(|| vec![command.look(args)]);
            self.search(command, args, Search::Plain(looks, self.ahead.mode), blocking)
        })
    }

    /// Lets this cell's waiting clients take what has come for them before the command sees it, as they do in Redis.
    fn yield_to_lines(&mut self, command: &Command, args: &[&[u8]], at: &[Position]) -> Option<Next> {
        let keys = (command.sees_awaited_elements() && self.is_local(at)).then(|| command.keys(args))?;
        keys.iter().find(|key| self.service.lines.has_any_at(key))?;
        if !self.is_settled() || self.has_task() {
            return Some(Next::Later);
        }
        self.has_yielded = true;
        let wait = Yield::begin(self.service.clone(), keys.into_iter().map(Blob::new).collect());
        Some(Next::Prelude(Task::new(self.service.clone(), self.protocol, async move |port| {
            let mut time_out = pin!(port.sleep(YIELD_TIME_MAX));
            poll_fn(|cx| if wait.is_over(cx.waker()) { Poll::Ready(()) } else { time_out.as_mut().poll(cx) }).await;
            Ok(Ending::Nothing)
        })))
    }

    /// Whether one job can be for all these keys, which it must lead if it decides.
    fn has_one_replica_for(&self, positions: &[Position], decides: bool) -> bool {
        (self.is_one_range(positions) || self.is_local(positions))
            && (!decides || have_same_leaders(&self.service.executor, positions, self.ahead.mode))
    }

    /// [`Self::run_search`] for a command that waits under a token.
    pub fn wait_with_token(&mut self, command: &'static Command, args: &[&[u8]], write: (Attempt, Job)) -> Next {
        self.search(command, args, Search::WithToken(write.into()), command.blocking(args))
    }

    fn search(
        &self,
        command: &'static Command,
        args: &[&[u8]],
        mut search: Search,
        blocking: Option<Blocking>,
    ) -> Next {
        let Some(user) = self.user.clone() else { return NOT_AUTHENTICATED.into() };
        if !self.is_settled() || self.has_task() {
            return Next::Later;
        }
        let whole = command.look(args);
        let terms =
            (blocking.is_some() && command.is_write).then(|| self.outwaiting(matches!(search, Search::WithToken(_))));
        self.task(async move |port| {
            let began_at = port.now().uptime;
            let found = search.outwait(command, &port, (false, terms)).await?;
            let (None, Some(Blocking { timeout, keys, takes })) = (&found, blocking) else {
                return Ok(found.unwrap_or(Reply::NullArray.into()));
            };
            takes.is_some().then(|| port.begin_wait_to_take());
            let until = timeout.map_or(Duration::MAX, |timeout| began_at + timeout);
            let awaited = |key: Blob| {
                let place = takes.clone().map(|takes| Place::take(port.service.clone(), (key.clone(), takes)));
                Awaited { key, place, bell: None }
            };
            let mut waiting = Waiting { user, keys: keys.into_iter().map(awaited).collect() };
            loop {
                port.lift_deadline();
                let has_news = waiting.wait(&port, until).await;
                port.renew_deadline();
                if !has_news {
                    return Ok(Reply::NullArray.into());
                }
                waiting.user.check_command(command, &whole.args())?;
                waiting.begin_look();
                if let Some(ending) = search.outwait(command, &port, (true, terms)).await? {
                    return Ok(ending);
                }
                waiting.keys.iter().flat_map(|awaited| &awaited.place).for_each(Place::end_look);
            }
        })
    }
}
