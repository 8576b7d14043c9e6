//! What one session sends: random requests, a few at a time, as a pipeline, a transaction or one command.

use std::collections::VecDeque;
use std::iter;

use cellmesh_harness::{Command, Reply, ReplyExt, command};
use itertools::Itertools;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_distr::Zipf;

use crate::history::Outcome;
use crate::keys::{Action, Element, Elements, Family, Fate, Key, Model, Tag, each};
use crate::rounds::Suite;

pub const TURN_REQUESTS_MAX: usize = 8;
const RECENT_KEYS: usize = 32;
/// Keys being filled under each tag. The busiest takes a moment, the quietest minutes.
const LANES: f64 = 512.0;
/// The lane of the keys that come in pairs. The others count from 1.
pub const PAIR_LANE: usize = 0;
/// A key that is to expire gets its expiry in place of this element.
const EXPIRY_TURN: Element = 6;

#[derive(Clone, Copy)]
pub struct Request {
    pub key: Key,
    pub action: Action,
    /// It has a token, so it may be sent twice.
    pub may_repeat: bool,
}

impl Request {
    fn plain(key: Key, action: Action) -> Self {
        Self { key, action, may_repeat: false }
    }

    pub fn command(&self) -> Command {
        let Self { key, action, .. } = *self;
        let once = || command!["MESH", "ONCE", format!("{key}:{action:?}")];
        self.may_repeat.then(once).unwrap_or_default().followed_by(&key.command(action))
    }
}

#[derive(Clone, Copy)]
enum Packing {
    Pipeline,
    Transaction,
    Mget,
    Mset,
}

/// Requests that are sent together.
pub struct Turn {
    pub requests: Vec<Request>,
    packing: Packing,
}

impl Turn {
    pub fn commands(&self) -> Vec<Command> {
        let singly = self.requests.iter().map(Request::command);
        let with_key = |all: Command, request: &Request| match request.action {
            Action::Add(element) => all.with(request.key.to_string()).with(element.to_string()),
            _ => all.with(request.key.to_string()),
        };
        match self.packing {
            Packing::Pipeline => singly.collect(),
            Packing::Transaction => iter::once("MULTI".into()).chain(singly).chain(["EXEC".into()]).collect(),
            Packing::Mget => vec![self.requests.iter().fold("MGET".into(), with_key)],
            Packing::Mset => vec![self.requests.iter().fold("MSET".into(), with_key)],
        }
    }

    pub fn is_reading_transaction(&self) -> bool {
        matches!(self.packing, Packing::Transaction)
            && self.requests.iter().any(|request| request.action == Action::Read)
    }

    /// One reply for each request, from the replies to [`Turn::commands`].
    pub fn unpack(&self, mut replies: Vec<Reply>) -> Vec<Reply> {
        if matches!(self.packing, Packing::Pipeline) {
            return replies;
        }
        let last = replies.pop().unwrap_or(Reply::Null);
        let cause = replies.into_iter().find(Reply::is_error).filter(|_| last.error_code() == Some("EXECABORT"));
        match cause.unwrap_or(last) {
            Reply::Array(each_own) if each_own.len() == self.requests.len() => each_own,
            shared => vec![shared; self.requests.len()],
        }
    }
}

pub struct Workload {
    random: SmallRng,
    /// With few tags to a session, one that waits on a dead link does not hold up the load on the others.
    tags: Vec<Tag>,
    /// The keys last used, with what they showed. Going back to them is what tests the session's guarantees.
    recent: VecDeque<(Key, Elements)>,
}

impl Workload {
    /// `held` are the tags that the session's cell holds.
    pub fn new(held: &[Tag], mut random: SmallRng) -> Self {
        let choices = if !held.is_empty() && random.random_bool(0.6) { held } else { &Tag::COMMON };
        let tag_count = random.random_range(1..=2);
        let tags = choices.sample(&mut random, tag_count).copied().collect();
        Self { random, tags, recent: VecDeque::new() }
    }

    pub fn next_turn(&mut self, suite: &Suite) -> Turn {
        let count = self.random.random_range(1..=TURN_REQUESTS_MAX);
        // One refusal covers a whole transaction or command, so they keep to one tag, which a cell holds or does not.
        // Splits spread even one tag over several homes.
        let tag = self.tag();
        let (packing, requests) = match self.random.random_range(0..20) {
            0..2 => (Packing::Transaction, (0..count).map(|_| self.request(suite, tag)).collect()),
            4 | 5 => (Packing::Transaction, self.around_a_pair(suite, tag, count / 2)),
            2 => {
                let mut keys =
                    self.text_lanes(suite, tag).into_iter().map(|lane| suite.key_in(tag, lane)).collect_vec();
                keys.extend(self.recent.iter().map(|(key, _)| *key).filter(|key| key.tag == tag));
                keys.retain(|key| matches!(key.model, Model::Text | Model::Counter));
                (Packing::Mget, keys.into_iter().map(|key| Request::plain(key, Action::Read)).collect())
            }
            3 => {
                let writes = self.text_lanes(suite, tag).into_iter().map(|lane| suite.next_element(tag, lane));
                // Another session may have moved a lane on to a key of another model meanwhile.
                let writes = writes.filter(|(key, _)| key.model == Model::Text);
                (Packing::Mset, writes.map(|(key, element)| Request::plain(key, Action::Add(element))).collect())
            }
            _ => (Packing::Pipeline, (0..count).map(|_| self.repeatable_request(suite)).collect_vec()),
        };
        if requests.is_empty() { self.next_turn(suite) } else { Turn { requests, packing } }
    }

    /// Writes or reads both keys of a pair, with `count` other requests between them.
    fn around_a_pair(&mut self, suite: &Suite, tag: Tag, count: usize) -> Vec<Request> {
        let (debit, action) = if self.random.random_bool(0.5) {
            (suite.key_in(tag, PAIR_LANE), Action::Read)
        } else {
            let (debit, element) = suite.next_element(tag, PAIR_LANE);
            (debit, Action::Add(element))
        };
        let between = (0..count).map(|_| self.request(suite, tag));
        iter::once(Request::plain(debit, action))
            .chain(between)
            .chain([Request::plain(debit.receipt(), action)])
            .collect()
    }

    fn repeatable_request(&mut self, suite: &Suite) -> Request {
        let tag = self.tag();
        let request = self.request(suite, tag);
        let is_increment = matches!(request.action, Action::Add(_)) && request.key.model.family() == Family::Increments;
        Request { may_repeat: is_increment && self.random.random_bool(0.5), ..request }
    }

    fn request(&mut self, suite: &Suite, tag: Tag) -> Request {
        let recent = self.recent.iter().copied().filter(|(key, _)| key.tag == tag).choose(&mut self.random);
        let (key, action) = match (self.random.random_range(0..100), recent) {
            (0..35, Some((key, _))) => (key, Action::Read),
            (35..37, Some((key, _))) if key.fate() == Fate::Cleared => (key, Action::Clear),
            (35..40, Some((key, _))) if key.fate() == Fate::Reset => (key, Action::Reset),
            (35..45, Some((key, seen))) if key.model.allows_removal() && key.model.family() == Family::Members => {
                (key, each(seen).choose(&mut self.random).map_or(Action::Read, Action::Remove))
            }
            (65..68, Some((key, _))) if key.allows_prolonging() => (key, Action::Prolong(self.random.random_bool(0.8))),
            (45..55, _) if let Some(key) = suite.any_key(tag, &mut self.random) => (key, Action::Read),
            (55..65, _) => (suite.key_in(tag, self.lane()), Action::Read),
            _ => match suite.next_element(tag, self.lane()) {
                (key, EXPIRY_TURN) if key.fate() == Fate::Expires => (key, Action::Expire),
                (key, 0) if key.fate() == Fate::Reset => (key, Action::Reset),
                (key, element) => (key, Action::Add(element)),
            },
        };
        Request::plain(key, action)
    }

    /// A few lanes that are filling strings, as a rule.
    fn text_lanes(&mut self, suite: &Suite, tag: Tag) -> Vec<usize> {
        let lanes = (0..4 * Model::ALL.len()).map(|_| self.lane()).unique();
        lanes.filter(|lane| suite.key_in(tag, *lane).model == Model::Text).collect()
    }

    fn tag(&mut self) -> Tag {
        self.tags[self.random.random_range(0..self.tags.len())]
    }

    fn lane(&mut self) -> usize {
        self.random.sample(Zipf::new(LANES, 1.0).expect("the constants are positive")) as usize
    }

    pub fn remember(&mut self, request: Request, outcome: &Outcome) {
        let seen = match (request.action, outcome) {
            _ if request.key.model.is_paired() => return,
            (_, Outcome::Read(shown)) => shown.elements,
            (Action::Add(element), Outcome::Saved { .. }) => 1 << element,
            _ => return,
        };
        self.recent.retain(|(other, _)| *other != request.key);
        self.recent.push_front((request.key, seen));
        self.recent.truncate(RECENT_KEYS);
    }
}
