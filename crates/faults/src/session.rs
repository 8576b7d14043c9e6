//! One client of one cell: sends its workload, connects again when it must, and records every answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellmesh_harness::{Client, Command, Reply, ReplyExt, command, render};
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::history::{Event, Outcome, Source};
use crate::keys::{Action, Key};
use crate::rounds::Suite;
use crate::workload::{Request, Workload};

const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// A session whose last write went with a disk is refused for good, so it starts anew after this many refusals.
const REFUSALS_MAX: usize = 200;

pub struct Session {
    suite: Arc<Suite>,
    cell: usize,
    workload: Workload,
    /// Sends `WAIT` after each turn.
    waits_for_copies: bool,
    /// `MESH ONCE` requests whose answers were lost.
    unanswered: Vec<(Request, Event)>,
}

impl Session {
    pub fn new(suite: Arc<Suite>, cell: usize, waits_for_copies: bool, random: SmallRng) -> Self {
        let workload = Workload::new(&suite.cells[cell].holds, random);
        Self { suite, cell, workload, waits_for_copies, unanswered: Vec::new() }
    }

    pub async fn run(mut self, pause: Duration) {
        while self.suite.is_loading.load(Relaxed) {
            if let Ok(mut client) = self.suite.connect(self.cell).await {
                self.send_again(&mut client).await;
                self.converse(client, pause).await;
            }
            sleep(RECONNECT_PAUSE).await;
        }
        self.unanswered.into_iter().for_each(|(request, event)| self.suite.record(request.key, event));
    }

    async fn converse(&mut self, mut client: Client, pause: Duration) {
        let source = Source::Session { cell: self.cell, opened: self.suite.now() };
        let mut refusal_count = 0;
        while self.suite.is_loading.load(Relaxed) && refusal_count < REFUSALS_MAX && self.unanswered.is_empty() {
            let turn = self.workload.next_turn(&self.suite);
            let mut commands = turn.commands();
            commands.extend(self.waits_for_copies.then(|| command!["WAIT", 1, 500]));
            let sent = self.suite.now();
            let mut replies = self.exchange(&mut client, &commands).await;
            let answered = self.suite.now();
            let confirmation = replies.as_mut().ok().and_then(|replies| replies.pop_if(|_| self.waits_for_copies));
            let is_copied = confirmation.as_ref().and_then(Reply::as_integer) >= Some(1);
            let replies = replies.map(|replies| turn.unpack(replies));
            for (index, request @ Request { key, action, may_repeat }) in turn.requests.into_iter().enumerate() {
                let outcome =
                    replies.as_ref().map_or_else(Clone::clone, |all| outcome(key, action, &all[index], is_copied));
                refusal_count += usize::from(matches!(outcome, Outcome::Refused(_)));
                self.workload.remember(request, &outcome);
                let event = Event { source, action, sent, answered, outcome };
                if may_repeat && event.outcome == Outcome::Uncertain {
                    self.unanswered.push((request, event));
                } else {
                    self.suite.record(key, event);
                }
            }
            if replies.is_err() {
                return;
            }
            sleep(pause).await;
        }
    }

    /// A refusal of the second try says nothing about the first, so only success changes the outcome.
    async fn send_again(&mut self, client: &mut Client) {
        let commands: Vec<_> = self.unanswered.iter().map(|(request, _)| request.command()).collect();
        let replies = self.exchange(client, &commands).await.unwrap_or_default();
        for (index, (request, mut event)) in self.unanswered.drain(..).enumerate() {
            if replies.get(index).is_some_and(|reply| !reply.is_error()) {
                (event.outcome, event.answered) = (Outcome::Saved { is_copied: false }, self.suite.now());
                // The first session was told `UNCERTAIN`, so it is owed nothing. This is a session of one request.
                event.source = Source::Session { cell: self.cell, opened: event.sent };
                self.suite.repeats_answered.fetch_add(1, Relaxed);
            }
            self.suite.record(request.key, event);
        }
    }

    /// The replies, or else the outcome of every one of the commands.
    async fn exchange(&self, client: &mut Client, commands: &[Command]) -> Result<Vec<Reply>, Outcome> {
        let replies = timeout(self.suite.options.reply_patience, client.pipeline(commands)).await;
        replies.map_err(|_| Outcome::Silence)?.map_err(|_| Outcome::Uncertain)
    }
}

pub fn outcome(key: Key, action: Action, reply: &Reply, is_copied: bool) -> Outcome {
    match (reply.error_code(), action) {
        (Some("NOREPLICA" | "TRYAGAIN" | "LOADING" | "CROSSSLOT"), _) => Outcome::Refused(render(reply).into()),
        (Some("UNCERTAIN"), _) => Outcome::Uncertain,
        (Some("ERR"), _) if key.needs_document(action) => Outcome::NoDocument,
        (Some(_), _) => Outcome::Nonsense(render(reply).into()),
        (None, Action::Read) => {
            key.shown(reply).map_or_else(|error| Outcome::Nonsense(error.to_string().into()), Outcome::Read)
        }
        (None, _) => Outcome::Saved { is_copied },
    }
}
