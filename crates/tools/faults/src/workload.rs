//! What one session sends: random requests, a few at a time, as a pipeline of commands and transactions.

use std::collections::VecDeque;
use std::iter;

use itertools::Itertools;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_distr::Zipf;

use crate::history::Outcome;
use crate::keys::{Action, Element, Elements, Family, Fate, Key, Model, Tag, each};
use crate::parcel::{Packing, Parcel, Request};
use crate::rounds::Suite;

pub const TURN_REQUESTS_MAX: usize = 8;
const RECENT_KEYS: usize = 32;
/// Keys being filled under each tag. The busiest takes a moment, the quietest minutes.
const LANES: f64 = 512.0;
/// The lane of the keys that come in pairs. The others count from 1.
pub const PAIR_LANE: usize = 0;
/// A key that is to expire gets its expiry in place of this element.
const EXPIRY_TURN: Element = 6;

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

    /// One pipeline. Single commands may follow whatever it begins with.
    pub fn next_turn(&mut self, suite: &Suite) -> Vec<Parcel> {
        let count = self.random.random_range(1..=TURN_REQUESTS_MAX);
        let first = self.several(suite, count);
        let single_count = if first.is_some() { self.random.random_range(0..=2) } else { count };
        first.into_iter().chain((0..single_count).map(|_| self.single(suite))).collect()
    }

    /// Now and then, a transaction or a command with several keys.
    fn several(&mut self, suite: &Suite, count: usize) -> Option<Parcel> {
        // A transaction keeps to one tag, which a cell holds or does not. Splits spread even one tag over several homes.
        let tag = self.tag();
        let tags = [tag, self.tag()].into_iter().unique().collect_vec();
        let lanes = |own: &mut Self| {
            let of_tag = |tag: &Tag| own.text_lanes(suite, *tag).into_iter().map(|lane| (*tag, lane)).collect_vec();
            tags.iter().flat_map(of_tag).collect_vec()
        };
        let parcel = match self.random.random_range(0..20) {
            0..2 => Parcel::new(Packing::Transaction, (0..count).map(|_| self.request(suite, tag))),
            4 | 5 => Parcel::new(Packing::Transaction, self.around_a_pair(suite, tag, count / 2)),
            6 => Parcel::new(Packing::Transaction, self.around_a_pair(suite, tag, 0)).with_token(true),
            7 => {
                let reads = self.recent_reads(&[tag], |_| true).take(count).collect_vec();
                reads.first()?;
                Parcel::new(Packing::Transaction, reads).with_token(self.random.random())
            }
            8 => {
                let reads = self.recent_reads(&tags, |model| matches!(model, Model::Set | Model::Ranking));
                let read = reads.take(1).collect_vec();
                Parcel::new(Packing::Union(*Tag::COMMON.choose(&mut self.random)?), read)
            }
            2 => {
                let keys = lanes(self).into_iter().map(|(tag, lane)| suite.key_in(tag, lane));
                let is_string = |model| matches!(model, Model::Text | Model::Counter);
                let reads = keys.filter(|key| is_string(key.model)).map(|key| Request { key, action: Action::Read });
                Parcel::new(Packing::Mget, reads.chain(self.recent_reads(&tags, is_string)))
            }
            3 => {
                let writes = lanes(self).into_iter().map(|(tag, lane)| suite.next_element(tag, lane));
                // Another session may have moved a lane on to a key of another model meanwhile.
                let writes = writes.filter(|(key, _)| key.model == Model::Text);
                Parcel::new(Packing::Mset, writes.map(|(key, element)| Request { key, action: Action::Add(element) }))
            }
            _ => return None,
        };
        Some(parcel).filter(|parcel| !parcel.requests.is_empty())
    }

    fn recent_reads(&self, tags: &[Tag], suits: impl Fn(Model) -> bool) -> impl Iterator<Item = Request> {
        let keys =
            self.recent.iter().map(|(key, _)| *key).filter(move |key| tags.contains(&key.tag) && suits(key.model));
        keys.map(|key| Request { key, action: Action::Read })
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
        let [first, last] = [debit, debit.receipt()].map(|key| Request { key, action });
        iter::once(first).chain(between).chain([last]).collect()
    }

    fn single(&mut self, suite: &Suite) -> Parcel {
        let tag = self.tag();
        let request = self.request(suite, tag);
        let is_increment = matches!(request.action, Action::Add(_)) && request.key.model.family() == Family::Increments;
        Parcel::new(Packing::Single, [request]).with_token(is_increment && self.random.random_bool(0.5))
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
        Request { key, action }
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
