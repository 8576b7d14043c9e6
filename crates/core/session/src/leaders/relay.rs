//! How a cluster client's walk asks a leader to which its cell has no working link: by way of a third core cell.
//!
//! The questions travel as the arguments of a [`Work::Change`], so a cell that knows no relaying refuses them and keeps the link.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId};
use cellmesh_forward::decode_metered;
use cellmesh_resp::{Protocol, Reply, parse_reply};
use itertools::Itertools;

use super::lease::NoUser;
use crate::connection::Port;
use crate::forward::{Failure, Goal, Job, Letter, Mailbox, Outcome, SessionId, Submission, Ticket};
use crate::work::{Purpose, Work};
use crate::{Pending, Service};

/// The first argument. The name of the cell to ask follows, and then each piece of work.
const WORD: &[u8] = b"relay1";

type Answer = Result<Blob, Failure>;

/// Runs jobs side by side. A question that cannot reach its cell goes by way of each other in turn.
pub(crate) async fn run_all(port: &Port, jobs: Vec<Job>, time_max: Option<Duration>) -> Vec<Answer> {
    let (executor, ends_at) = (&port.service.executor, time_max.map(|time_max| port.now().uptime + time_max));
    let run = async |jobs: Vec<Job>| {
        port.replies_within(jobs, ends_at.map(|at| at.saturating_sub(port.now().uptime))).await.into_iter()
    };
    let mut answers = run(jobs.clone()).await.collect_vec();
    let mut cut_off = BTreeMap::<&CellId, Vec<usize>>::new();
    for (index, (job, answer)) in jobs.iter().zip(&answers).enumerate() {
        if let (Goal::Ask(cell), Err(Failure::NoReplica | Failure::Interrupted)) = (&job.goal, answer) {
            cut_off.entry(cell).or_default().push(index);
        }
    }
    for third in executor.leaders.linked().into_iter().filter(|third| !cut_off.contains_key(third)).collect_vec() {
        if cut_off.is_empty() || port.now().uptime >= ends_at.unwrap_or(port.deadline()) {
            break;
        }
        let ask = |(cell, indexes): (&&CellId, &Vec<usize>)| {
            let encode = |index: &usize| postcard::to_stdvec(&jobs[*index].work).expect("work is plain data").into();
            let args = [WORD, cell.as_str().as_bytes()].map(Blob::from).into_iter().chain(indexes.iter().map(encode));
            Job::ask(Work::Change(args.collect()), third.clone())
        };
        let asks = cut_off.iter().map(ask).collect();
        let mut replies = run(asks).await;
        cut_off.retain(|_, indexes| {
            let reply = replies.next().and_then(|reply| parse_reply(&reply.ok()?).ok()?);
            let Some((Reply::Array(parts), _)) = reply else { return true };
            for (index, part) in indexes.iter().zip(parts) {
                answers[*index] = match part {
                    Reply::Bulk(value) => Ok(value),
                    Reply::Error(reason) => Err(reason.to_string().into()),
                    _ => Err(Failure::NoReplica),
                };
            }
            false
        });
    }
    answers
}

/// Whether a core cell asks for questions to be passed on with these arguments.
pub(crate) fn is_asked(args: &[Blob]) -> bool {
    args.first().is_some_and(|word| **word == *WORD)
}

/// Passes them on. The reply has an answer for each, or is an error if this cell cannot reach that one either.
pub(crate) fn pass_on(args: &[Blob], service: &Arc<Service>, now: Duration) -> Result<Pending<Reply>, Failure> {
    let malformed = || Failure::from("ERR only the steps of a scan or a query are passed on".to_owned());
    let [_, name, works @ ..] = args else { return Err(malformed()) };
    let mut linked = service.executor.leaders.linked().into_iter();
    let cell = linked.find(|cell| *cell.as_str().as_bytes() == **name).ok_or(Failure::NoReplica)?;
    let job = |bytes: &Blob| {
        let is_of_scan = |work: &Work| {
            matches!(work, Work::Share(_) | Work::SharedOut(_) | Work::Search(_) | Work::Agrees(_))
                || matches!(work, Work::Led(step) if !step.clone().into_job().is_write)
                || matches!(work, Work::Scan(it) if it.purpose == Purpose::List)
        };
        Some(Job::ask(decode_metered(bytes).filter(is_of_scan)?, cell.clone()))
    };
    let errand = Errand::start(service, works.iter().map(job).collect::<Option<_>>().ok_or_else(malformed)?, now);
    let mut parts = vec![None; works.len()];
    Ok(Box::pin(poll_fn(move |context| {
        for (index, outcome) in errand.collect(context.waker()) {
            match outcome.into_reply() {
                Err(failure @ (Failure::NoReplica | Failure::Interrupted)) => return Poll::Ready(failure.into()),
                // The asking cell then tries again.
                Err(Failure::Loading) => parts[index] = Some(Reply::Null),
                answer => parts[index] = Some(answer.map_or_else(Reply::from, Reply::Bulk)),
            }
        }
        match parts.iter().all(Option::is_some) {
            true => Poll::Ready(Reply::Array(parts.drain(..).flatten().collect())),
            false => Poll::Pending,
        }
    })))
}

/// Jobs that run for another cell, in a session with the router that ends when this is dropped.
pub(crate) struct Errand {
    service: Arc<Service>,
    session: SessionId,
    mailbox: Arc<Mailbox>,
}

impl Errand {
    pub fn start(service: &Arc<Service>, jobs: Vec<Job>, now: Duration) -> Self {
        let (session, mailbox) = (service.forwarder.start_session(), Arc::new(Mailbox::new(Waker::noop())));
        service.forwarder.post(Letter::Jobs(Submission {
            session,
            user: Arc::new(NoUser),
            protocol: Protocol::default(),
            is_led: false,
            mailbox: mailbox.clone(),
            jobs: jobs.into_iter().enumerate().map(|(index, job)| (Ticket::Task(0, index), job, true)).collect(),
            written_here: Default::default(),
            made_at: now,
            due_at: now + service.config.forward.wait_max,
        }));
        Self { service: service.clone(), session, mailbox }
    }

    /// The outcomes that have come since the last call, each with the index of its job.
    pub fn collect(&self, waker: &Waker) -> impl Iterator<Item = (usize, Outcome)> {
        let numbered =
            |(ticket, outcome)| if let Ticket::Task(_, index) = ticket { Some((index, outcome)) } else { None };
        self.mailbox.collect(waker).into_iter().filter_map(numbered)
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        self.service.forwarder.post(Letter::Close(self.session));
    }
}
