//! One client of one cell: sends random requests, connects again when it must, and records every answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellmesh_harness::{Client, Command, Reply, ReplyExt, command, render};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_distr::Zipf;
use tokio::time::{sleep, timeout};

use crate::history::{Event, Outcome, Source};
use crate::keys::{Action, Element, Elements, Family, Key, Tag, each};
use crate::rounds::Suite;

const RECONNECT_PAUSE: Duration = Duration::from_millis(50);
/// A session whose last write went with a disk is refused for good, so it starts anew after this many refusals.
const REFUSALS_MAX: usize = 200;
pub const PIPELINE_MAX: u32 = 8;
const RECENT_KEYS: usize = 32;
/// Keys being filled under each tag. The busiest takes a moment, the quietest minutes.
const LANES: f64 = 512.0;
/// One key in this many is ever deleted, since a deletion excuses the loss of what came before it.
const CLEARED_ONE_IN: u64 = 10;
/// As many keys again get an expiry in place of this element.
const EXPIRY_TURN: Element = 6;

struct Request {
    key: Key,
    action: Action,
    command: Command,
    /// It has a token, so it may be sent twice.
    may_repeat: bool,
}

pub struct Session {
    suite: Arc<Suite>,
    cell: usize,
    random: SmallRng,
    /// The keys last used, with what they showed. Going back to them is what tests the session's guarantees.
    recent: VecDeque<(Key, Elements)>,
    /// The tags that it uses. With few to a session, one that waits on a dead link does not hold up load on the others.
    tags: Vec<Tag>,
    /// Sends `WAIT` after each pipeline.
    waits_for_copies: bool,
    /// `MESH ONCE` requests whose answers were lost.
    unanswered: Vec<(Key, Event, Command)>,
}

impl Session {
    pub fn new(suite: Arc<Suite>, cell: usize, waits_for_copies: bool, mut random: SmallRng) -> Self {
        let held = &suite.cells[cell].holds;
        let choices = if !held.is_empty() && random.random_bool(0.6) { held.as_slice() } else { &Tag::COMMON };
        let tag_count = random.random_range(1..=2);
        let tags = choices.sample(&mut random, tag_count).copied().collect();
        Self { suite, cell, random, tags, recent: VecDeque::new(), waits_for_copies, unanswered: Vec::new() }
    }

    pub async fn run(mut self, pause: Duration) {
        while self.suite.is_loading.load(Relaxed) {
            if let Ok(mut client) = self.suite.connect(self.cell).await {
                self.send_again(&mut client).await;
                self.converse(client, pause).await;
            }
            sleep(RECONNECT_PAUSE).await;
        }
        self.unanswered.into_iter().for_each(|(key, event, _)| self.suite.record(key, event));
    }

    async fn converse(&mut self, mut client: Client, pause: Duration) {
        let source = Source::Session { cell: self.cell, opened: self.suite.now() };
        let mut refusal_count = 0;
        while self.suite.is_loading.load(Relaxed) && refusal_count < REFUSALS_MAX && self.unanswered.is_empty() {
            let requests: Vec<_> = (0..self.random.random_range(1..=PIPELINE_MAX)).map(|_| self.choose()).collect();
            let mut commands: Vec<_> = requests.iter().map(|request| request.command.clone()).collect();
            commands.extend(self.waits_for_copies.then(|| command!["WAIT", 1, 500]));
            let sent = self.suite.now();
            let replies = exchange(&mut client, &commands, self.suite.options.reply_patience).await;
            let answered = self.suite.now();
            let confirmation = replies.as_ref().ok().and_then(|replies| replies.get(requests.len()));
            let is_copied = confirmation.and_then(Reply::as_integer) >= Some(1);
            for (index, Request { key, action, command, may_repeat }) in requests.into_iter().enumerate() {
                let outcome =
                    replies.as_ref().map_or_else(Clone::clone, |all| outcome(key, action, &all[index], is_copied));
                refusal_count += usize::from(matches!(outcome, Outcome::Refused(_)));
                self.remember(key, action, &outcome);
                let event = Event { source, action, sent, answered, outcome };
                if may_repeat && event.outcome == Outcome::Uncertain {
                    self.unanswered.push((key, event, command));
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
        let commands: Vec<_> = self.unanswered.iter().map(|(_, _, command)| command.clone()).collect();
        let replies = exchange(client, &commands, self.suite.options.reply_patience).await.unwrap_or_default();
        for (index, (key, mut event, _)) in self.unanswered.drain(..).enumerate() {
            if replies.get(index).is_some_and(|reply| !reply.is_error()) {
                (event.outcome, event.answered) = (Outcome::Saved { is_copied: false }, self.suite.now());
                // The first session was told `UNCERTAIN`, so it is owed nothing. This is a session of one request.
                event.source = Source::Session { cell: self.cell, opened: event.sent };
                self.suite.repeats_answered.fetch_add(1, Relaxed);
            }
            self.suite.record(key, event);
        }
    }

    fn choose(&mut self) -> Request {
        let recent = self.recent.iter().copied().choose(&mut self.random);
        let (key, action) = match (self.random.random_range(0..100), recent) {
            (0..35, Some((key, _))) => (key, Action::Read),
            (35..45, Some((key, seen))) if key.model.allows_removal() && key.model.family() == Family::Members => {
                (key, each(seen).choose(&mut self.random).map_or(Action::Read, Action::Remove))
            }
            (35..40, Some((key, _))) if key.model.allows_removal() && key.number.is_multiple_of(CLEARED_ONE_IN) => {
                (key, Action::Clear)
            }
            (45..55, _) if let Some(key) = self.suite.any_key(&self.tags, &mut self.random) => (key, Action::Read),
            (55..65, _) => {
                let (tag, lane) = self.lane();
                (self.suite.key_in(tag, lane), Action::Read)
            }
            _ => {
                let (tag, lane) = self.lane();
                let (key, element) = self.suite.next_element(tag, lane);
                let expires = key.model.allows_removal() && key.number % CLEARED_ONE_IN == 1 && element == EXPIRY_TURN;
                (key, if expires { Action::Expire } else { Action::Add(element) })
            }
        };
        let is_increment = matches!(action, Action::Add(_)) && key.model.family() == Family::Increments;
        let may_repeat = is_increment && self.suite.tokens_are_safe.load(Relaxed) && self.random.random_bool(0.5);
        let prefix =
            if may_repeat { command!["MESH", "ONCE", format!("{key}:{action:?}")] } else { Command::default() };
        Request { key, action, command: prefix.followed_by(&key.command(action)), may_repeat }
    }

    fn lane(&mut self) -> (Tag, usize) {
        let tag = self.tags[self.random.random_range(0..self.tags.len())];
        let lanes = Zipf::new(LANES, 1.0).expect("the constants are positive");
        (tag, self.random.sample(lanes) as usize)
    }

    fn remember(&mut self, key: Key, action: Action, outcome: &Outcome) {
        let seen = match (action, outcome) {
            (_, Outcome::Read(shown)) => shown.elements,
            (Action::Add(element), Outcome::Saved { .. }) => 1 << element,
            _ => return,
        };
        self.recent.retain(|(other, _)| *other != key);
        self.recent.push_front((key, seen));
        self.recent.truncate(RECENT_KEYS);
    }
}

/// The replies, or else the outcome of every one of the commands.
async fn exchange(client: &mut Client, commands: &[Command], patience: Duration) -> Result<Vec<Reply>, Outcome> {
    timeout(patience, client.pipeline(commands)).await.map_err(|_| Outcome::Silence)?.map_err(|_| Outcome::Uncertain)
}

pub fn outcome(key: Key, action: Action, reply: &Reply, is_copied: bool) -> Outcome {
    match (reply.error_code(), action) {
        (Some("NOREPLICA" | "TRYAGAIN" | "LOADING"), _) => Outcome::Refused(render(reply).into()),
        (Some("UNCERTAIN"), _) => Outcome::Uncertain,
        (Some("ERR"), _) if key.needs_document(action) => Outcome::NoDocument,
        (Some(_), _) => Outcome::Nonsense(render(reply).into()),
        (None, Action::Read) => {
            key.shown(reply).map_or_else(|error| Outcome::Nonsense(error.to_string().into()), Outcome::Read)
        }
        (None, _) => Outcome::Saved { is_copied },
    }
}
