//! One client of one cell: sends its workload, connects again when it must, and records every answer.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::vec::IntoIter;

use cellmesh_harness::{Client, Command, PATIENCE, Replies, Reply, ReplyExt, Requests, command, render};
use itertools::Itertools;
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::copies::Confirmation;
use crate::history::{Event, Outcome, Reads, Source, Time};
use crate::keys::{Action, Key};
use crate::parcel::{Parcel, Request};
use crate::rounds::Suite;
use crate::workload::Workload;

pub const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// A session whose last write went with a disk is refused for good, so it starts anew after this many refusals.
const REFUSALS_MAX: usize = 200;
/// A session keeps this many saved `MESH ONCE` requests. It sends them again on a new connection, or once it has them all.
const SAVED_KEPT: usize = 8;

struct Connection {
    requests: Requests,
    replies: Replies,
    opened: Time,
    /// For [`Waiting::OnAnotherConnection`].
    other: Option<Client>,
    /// How long each reply of the last pipeline took after the one before, and then how long none came.
    waits: Vec<Duration>,
    /// The client's timeout ended the last pipeline.
    has_timed_out: bool,
    uncertain: UncertainKeys,
}

impl Connection {
    /// Takes a parcel's replies from those of its pipeline.
    fn unpack(&mut self, parcel: &Parcel, all: &mut IntoIter<Reply>) -> Vec<Reply> {
        let own = parcel.unpack(all);
        self.uncertain.note(parcel, &own);
        own
    }
}

/// The keys of the commands that got `UNCERTAIN`, by the names that the cell knows. Many keys of the record may be parts of one.
#[derive(Default)]
struct UncertainKeys(BTreeSet<String>);

impl UncertainKeys {
    fn note(&mut self, parcel: &Parcel, replies: &[Reply]) {
        let uncertain = parcel.requests.iter().zip(replies).filter(|(_, it)| it.error_code() == Some("UNCERTAIN"));
        self.0.extend(uncertain.map(|(request, _)| request.key.name()));
    }

    fn concern(&self, parcel: &Parcel) -> bool {
        !self.0.is_empty() && parcel.requests.iter().any(|request| self.0.contains(&request.key.name()))
    }
}

/// A `MESH ONCE` request, with its replies if it was saved.
pub type Token = (Parcel, Option<Vec<Reply>>);

/// Where a session sends `WAIT` after each turn.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Waiting {
    #[default]
    Never,
    InPipeline,
    OnAnotherConnection,
}

#[derive(Clone, Copy, Default)]
pub struct Habits {
    pub waiting: Waiting,
    pub reads: Reads,
    /// Hangs up when a reply takes this long, and sends its increments again with no token, as stock clients do.
    pub resends_after: Option<Duration>,
    /// Never closes its connection, however often it is refused, as in a pool.
    pub keeps_connection: bool,
}

pub struct Session {
    suite: Arc<Suite>,
    cell: usize,
    workload: Workload,
    habits: Habits,
    /// Requests whose answers were lost, and that will be sent again.
    unanswered: Vec<(Parcel, Vec<Event>)>,
    /// `MESH ONCE` requests that were saved, with their replies. The cell cannot know that these arrived.
    saved: Vec<Token>,
}

impl Session {
    pub fn new(suite: Arc<Suite>, cell: usize, habits: Habits, random: SmallRng) -> Self {
        let workload = Workload::new(&suite.cells[cell].holds, random);
        Self { suite, cell, workload, habits, unanswered: Vec::new(), saved: Vec::new() }
    }

    pub async fn run(mut self, pause: Duration) {
        while self.suite.is_loading.load(Relaxed) {
            if let Ok(mut connection) = self.connect().await
                && self.send_again(&mut connection).await.is_ok()
                && self.repeat_saved(&mut connection).await.is_ok()
            {
                self.converse(connection, pause).await;
            }
            sleep(RECONNECT_PAUSE).await;
        }
        take(&mut self.unanswered).into_iter().for_each(|(parcel, events)| self.record(&parcel, events));
    }

    pub async fn repeat(mut self, tokens: Vec<Token>) -> anyhow::Result<()> {
        let mut connection = self.connect().await?;
        for batch in tokens.chunks(SAVED_KEPT) {
            self.saved = batch.to_vec();
            if self.repeat_saved(&mut connection).await.is_err() {
                connection = self.connect().await?;
            }
        }
        Ok(())
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let mut client = self.suite.connect(self.cell).await?;
        let opened = self.suite.now();
        match self.habits.reads {
            Reads::Merged => {}
            Reads::Strict => _ = client.run("MESH READS STRICT").await?,
            Reads::Local => _ = client.run("MESH READS LOCAL").await?,
        }
        let other = match self.habits.waiting {
            Waiting::OnAnotherConnection => Some(self.suite.connect(self.cell).await?),
            _ => None,
        };
        let (requests, replies) = client.split();
        Ok(Connection {
            requests,
            replies,
            opened,
            other,
            waits: Vec::new(),
            has_timed_out: false,
            uncertain: UncertainKeys::default(),
        })
    }

    fn source(&self, opened: Time) -> Source {
        Source::Session { cell: self.cell, opened, reads: self.habits.reads }
    }

    async fn converse(&mut self, mut connection: Connection, pause: Duration) {
        let source = self.source(self.suite.now());
        let mut refusal_count = 0;
        while self.suite.is_loading.load(Relaxed) {
            if self.habits.keeps_connection {
                if self.send_again(&mut connection).await.is_err() {
                    return;
                }
            } else if refusal_count >= REFUSALS_MAX || !self.unanswered.is_empty() {
                return;
            }
            let turn = self.workload.next_turn(&self.suite);
            let sent = self.suite.now();
            let (mut replies, is_copied) = self.send(&mut connection, turn.iter()).await;
            let answered = self.suite.now();
            let is_broken = matches!(replies, Err(Outcome::Uncertain)) && !connection.has_timed_out;
            // A client must expect that a cell which stops in mid-request runs a resend twice.
            let resends =
                connection.has_timed_out && !self.suite.conditions.lock().was_stopped(self.cell, sent..answered);
            let mut waits = take(&mut connection.waits).into_iter();
            for parcel in turn {
                let waited = waits.by_ref().take(parcel.command_count()).max().unwrap_or_default();
                let own = replies.as_mut().map(|all| connection.unpack(&parcel, all));
                let (has_read, spans_tags) = (parcel.has_read(), parcel.spans_tags());
                let follows_uncertain = connection.uncertain.concern(&parcel);
                let mut events = Vec::new();
                for (index, request @ Request { key, action }) in parcel.requests.iter().copied().enumerate() {
                    let outcome = match &own {
                        Ok(own) => outcome(key, action, &own[index], is_copied),
                        Err(outcome) => (*outcome).clone(),
                    };
                    refusal_count += usize::from(matches!(outcome, Outcome::Refused(_)));
                    self.workload.remember(request, &outcome);
                    events.push(Event {
                        source,
                        action,
                        has_read,
                        spans_tags,
                        sent,
                        answered,
                        waited,
                        is_broken,
                        follows_uncertain,
                        is_repeat: false,
                        outcome,
                    });
                }
                if resends && parcel.token.is_none() && parcel.shows_a_resend() {
                    self.suite.tally("timed out and sent again with no token");
                    self.unanswered.push((parcel, events));
                } else {
                    self.keep(parcel, events, own.ok());
                }
            }
            if replies.is_err() || (self.saved.len() >= SAVED_KEPT && self.repeat_saved(&mut connection).await.is_err())
            {
                return;
            }
            sleep(pause).await;
        }
    }

    /// Records a parcel's first try, unless a second is to tell its outcome, and keeps its token.
    fn keep(&mut self, parcel: Parcel, events: Vec<Event>, replies: Option<Vec<Reply>>) {
        let (is_saved, is_uncertain) = (events[0].is_saved(), events[0].outcome == Outcome::Uncertain);
        if !parcel.may_repeat() || !(is_saved || is_uncertain) {
            return self.record(&parcel, events);
        }
        let token = (parcel.clone(), replies.filter(|_| is_saved));
        self.suite.tokens.lock().entry(self.cell).or_default().push(token.clone());
        if is_saved {
            self.record(&parcel, events);
            self.saved.push(token);
        } else {
            self.unanswered.push((parcel, events));
        }
    }

    fn record(&self, parcel: &Parcel, events: Vec<Event>) {
        parcel.requests.iter().zip(events).for_each(|(request, event)| self.suite.record(request.key, event));
    }

    /// A refusal of the second try says nothing about the first, so only success changes the outcome.
    async fn send_again(&mut self, connection: &mut Connection) -> Result<(), Outcome> {
        if self.unanswered.is_empty() {
            return Ok(());
        }
        let (mut replies, is_copied) = self.send(connection, self.unanswered.iter().map(|(parcel, _)| parcel)).await;
        for (parcel, mut events) in take(&mut self.unanswered) {
            let own = replies.as_mut().map(|all| connection.unpack(&parcel, all));
            let is_saved = own.as_ref().is_ok_and(|own| !own.iter().any(Reply::is_error));
            if is_saved {
                self.suite.tally("answered on a second try");
            }
            for event in &mut events {
                if is_saved && event.action != Action::Read {
                    (event.outcome, event.answered) = (Outcome::Saved { is_copied }, self.suite.now());
                    // The first session was told `UNCERTAIN`, so it is owed nothing. This is a session of one request.
                    event.source = self.source(event.sent);
                } else if matches!(own, Err(Outcome::Silence)) {
                    event.outcome = Outcome::Silence;
                }
            }
            self.record(&parcel, events);
        }
        replies.map(drop)
    }

    /// Each repeat must change nothing and get the first reply, or else be refused.
    async fn repeat_saved(&mut self, connection: &mut Connection) -> Result<(), Outcome> {
        let commands = self.saved.iter().flat_map(|(parcel, _)| parcel.commands()).collect_vec();
        let sent = self.suite.now();
        let mut replies = self.exchange(connection, &commands).await.map(Vec::into_iter);
        for (parcel, first) in take(&mut self.saved) {
            let own = replies.as_mut().map(|all| connection.unpack(&parcel, all));
            for (index, Request { key, action }) in parcel.requests.into_iter().enumerate() {
                let outcome = match own.as_ref().map(|own| (own, outcome(key, action, &own[index], false))) {
                    Ok((own, Outcome::Saved { .. } | Outcome::NoDocument)) => {
                        Outcome::Repeated { is_same: first.as_ref().is_none_or(|first| first == own) }
                    }
                    Ok((_, Outcome::Refused(_))) => continue,
                    Ok((_, outcome)) => outcome,
                    Err(outcome) => (*outcome).clone(),
                };
                let event = Event::new(self.source(sent), action, sent..self.suite.now(), outcome);
                self.suite.record(key, Event { is_repeat: true, ..event });
            }
        }
        replies.map(drop)
    }

    /// Also says whether `WAIT`, if it is this session's habit, found a second copy.
    async fn send(
        &self,
        connection: &mut Connection,
        parcels: impl Iterator<Item = &Parcel>,
    ) -> (Result<IntoIter<Reply>, Outcome>, bool) {
        let waits = self.habits.waiting == Waiting::InPipeline;
        let wait = || command!["WAIT", 1, 500];
        let commands = parcels.flat_map(Parcel::commands).chain(waits.then(wait)).collect_vec();
        let mut asked = self.suite.now();
        let mut replies = self.exchange(connection, &commands).await.map(Vec::into_iter);
        let mut count = replies.as_mut().ok().filter(|_| waits).and_then(IntoIter::next_back);
        if let Some(other) = connection.other.as_mut().filter(|_| replies.is_ok()) {
            asked = self.suite.now();
            count = other.call(wait()).await.ok();
        }
        let is_copied = count.as_ref().and_then(Reply::as_integer) >= Some(1);
        if is_copied {
            self.suite.confirmations.lock().push(Confirmation { cell: self.cell, opened: connection.opened, asked });
        }
        (replies, is_copied)
    }

    /// The replies, or else the outcome of every one of the commands.
    async fn exchange(
        &self,
        Connection { requests, replies, waits, has_timed_out, .. }: &mut Connection,
        commands: &[Command],
    ) -> Result<Vec<Reply>, Outcome> {
        let mut received = Vec::new();
        commands.iter().for_each(|command| requests.push(command));
        waits.clear();
        let exchange = async {
            let mut last = self.suite.now();
            requests.flush().await?;
            while received.len() < commands.len() {
                let reply = timeout(self.habits.resends_after.unwrap_or(Duration::MAX), replies.next()).await;
                let before = std::mem::replace(&mut last, self.suite.now());
                waits.push(last - before);
                *has_timed_out = reply.is_err();
                received.push(reply??);
            }
            anyhow::Ok(())
        };
        match timeout(self.suite.options.reply_patience, exchange).await {
            Ok(Ok(())) => Ok(received),
            Ok(Err(_)) => Err(Outcome::Uncertain),
            Err(_) => {
                if self.suite.options.against.is_empty() {
                    self.look_into_silence(replies, commands, &received).await;
                }
                Err(Outcome::Silence)
            }
        }
    }

    /// Logs what tells a stuck cell from a stuck link or session, and a late reply from none.
    async fn look_into_silence(&self, replies: &mut Replies, commands: &[Command], received: &[Reply]) {
        let name = &self.suite.cells[self.cell].name;
        let reply = |index: usize| received.get(index).map_or_else(|| "no reply".to_owned(), render);
        let line = |(index, command)| format!("\n    {:.120}: {:.120}", format!("{command:?}"), reply(index));
        self.suite.log(format_args!("{name} is silent:{}", commands.iter().enumerate().map(line).collect::<String>()));
        let status = async {
            let status = async { self.suite.connect(self.cell).await?.show("MESH STATUS").await }.await;
            self.suite
                .log(format_args!("{name} tells a new session {}", status.unwrap_or_else(|error| error.to_string())));
        };
        let late = async {
            let late = timeout(PATIENCE, replies.next())
                .await
                .map(|reply| reply.as_ref().map(render).map_err(ToString::to_string));
            self.suite.log(format_args!(
                "{name} answers {:.120} at last: {late:?}",
                format!("{:?}", commands.get(received.len()))
            ));
        };
        tokio::join!(status, late);
    }
}

pub fn outcome(key: Key, action: Action, reply: &Reply, is_copied: bool) -> Outcome {
    match (reply.error_code(), action) {
        (Some("NOREPLICA" | "BEHIND" | "NOTREADY" | "OVERLOAD" | "CROSSSLOT"), _) => {
            Outcome::Refused(render(reply).into())
        }
        (Some("UNCERTAIN"), _) => Outcome::Uncertain,
        (Some("ERR"), _) if key.needs_document(action) => Outcome::NoDocument,
        (Some(_), _) => Outcome::Nonsense(render(reply).into()),
        (None, Action::Read) => {
            key.shown(reply).map_or_else(|error| Outcome::Nonsense(error.to_string().into()), Outcome::Read)
        }
        (None, _) => Outcome::Saved { is_copied },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::{Large, Model, Tag};
    use crate::parcel::Packing;

    #[test]
    fn an_uncertain_write_concerns_all_parts_of_its_key_and_no_other_key() {
        let write = |(tag, model, number)| {
            Parcel::new(Packing::Single, [Request { key: Key { tag, model, number }, action: Action::Add(0) }])
        };
        let (mut uncertain, large) = (UncertainKeys::default(), Model::Within(Large::Set));
        uncertain.note(&write((Tag::Stock, large, 1)), &[Reply::error("UNCERTAIN it was lost")]);
        uncertain.note(&write((Tag::Stock, Model::Set, 1)), &[Reply::error("UNCERTAIN it was lost")]);
        uncertain.note(&write((Tag::Spare, large, 1)), &[Reply::error("BEHIND it did not run")]);
        let same = [(Tag::Stock, large, 2), (Tag::Stock, Model::Set, 1)];
        let others = [(Tag::Stock, Model::Within(Large::Hash), 1), (Tag::Stock, Model::Set, 2), (Tag::Spare, large, 1)];
        assert_eq!(same.map(|key| uncertain.concern(&write(key))), [true; 2]);
        assert_eq!(others.map(|key| uncertain.concern(&write(key))), [false; 3]);
    }
}
