//! Keys in which every write can be told from every other, and the commands for them.

mod large;

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Command, Reply, ReplyExt, command};
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};

pub use self::large::Large;

/// A write's own mark in its key: a member, an increment of 4 to that power, or a value.
pub type Element = u8;
/// A set of elements, one bit each.
pub type Elements = u32;

/// A key takes no more elements than this, so that a score stays exact as a float.
pub const ELEMENTS_MAX: Element = 24;
const LIFE: Duration = Duration::from_millis(300);
/// By then a life has ended at every cell, whose corrected clocks differ a little.
pub const LIFE_MAX: Duration = LIFE.saturating_add(Duration::from_secs(1));
const LONG_LIFE: Duration = Duration::from_hours(30 * 24);
/// Makes a document large enough to be stored apart from its key, and a few seconds of darkness enough for a backlog.
const DOCUMENT_PADDING_BYTES: usize = 5000;
/// The keys of one run have numbers from one multiple of this to the next.
pub const NUMBERS_PER_RUN: u64 = 1_000_000;
/// One key in this many has each [`Fate`] but the first, since a removal excuses the loss of what came before it.
const FATED_ONE_IN: u64 = 10;
/// Some of the sets and ranked lists that are deleted swell by this many members twice, so that a large one is deleted too.
const SWELLING_FILLERS: i64 = 17_000;
const SWELLING_ONE_IN: u64 = 10 * FATED_ONE_IN;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tag {
    /// Held by two field cells at most.
    Site(u16),
    /// Held by every field cell.
    Stock,
    /// Held and released as the run goes.
    Spare,
    /// Held by no field cell.
    Depot(u16),
}

impl Tag {
    pub const COMMON: [Self; 7] =
        [Self::Stock, Self::Spare, Self::Site(0), Self::Site(1), Self::Depot(0), Self::Depot(1), Self::Depot(2)];

    /// What the field cell with this index holds all through the run.
    pub fn held_by(field: u16) -> [Self; 3] {
        [Self::Site(field), Self::Site(field + 1), Self::Stock]
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site(number) => write!(formatter, "{{site-{number}}}"),
            Self::Stock => write!(formatter, "{{stock}}"),
            Self::Spare => write!(formatter, "{{spare}}"),
            Self::Depot(number) => write!(formatter, "{{depot-{number}}}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Model {
    Set,
    Hash,
    Ranking,
    Graph,
    /// A document with a field for each element. Element 0 makes the document.
    Object,
    /// The same with an array.
    Array,
    Counter,
    FieldCounter,
    ScoreCounter,
    FloatCounter,
    /// A number in a document. Element 0 makes the document.
    DocumentCounter,
    Text,
    Document,
    /// A few members of a collection that all such keys of a tag share.
    Within(Large),
    /// A counter that is only used in transactions, together with its [`Key::receipt`].
    Debit,
    Receipt,
}

/// What may befall a key as a whole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Lasts,
    Cleared,
    Expires,
    Reset,
}

/// How the elements of a key combine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Each stays until it is removed.
    Members,
    /// They add up.
    Increments,
    /// One wins.
    Assignments,
}

impl Model {
    /// The models that stand alone. Their count shares no factor with that of the fates, so each meets every fate.
    pub const ALL: [Self; 17] = [
        Self::Counter,
        Self::Set,
        Self::Text,
        Self::Hash,
        Self::FieldCounter,
        Self::Ranking,
        Self::Document,
        Self::ScoreCounter,
        Self::Graph,
        Self::Object,
        Self::Array,
        Self::Within(Large::Set),
        Self::FloatCounter,
        Self::Within(Large::Ranking),
        Self::Within(Large::Hash),
        Self::DocumentCounter,
        Self::Within(Large::Graph),
    ];

    /// Whether a removal takes just what it saw. Removing an array also takes later appends that had not seen that.
    pub fn allows_removal(self) -> bool {
        self != Self::Array && self.family() != Family::Assignments && !self.is_paired()
    }

    pub fn is_paired(self) -> bool {
        matches!(self, Self::Debit | Self::Receipt)
    }

    pub fn family(self) -> Family {
        match self {
            Self::Set | Self::Hash | Self::Ranking | Self::Graph | Self::Object | Self::Array => Family::Members,
            Self::Within(_) | Self::Receipt => Family::Members,
            Self::Counter | Self::FieldCounter | Self::ScoreCounter => Family::Increments,
            Self::FloatCounter | Self::DocumentCounter | Self::Debit => Family::Increments,
            Self::Text | Self::Document => Family::Assignments,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub tag: Tag,
    pub model: Model,
    pub number: u64,
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:faults:{:?}:{}", self.tag, self.model, self.number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Add(Element),
    /// Removes one member.
    Remove(Element),
    /// Deletes the key.
    Clear,
    /// Gives the key a short life. A key gets this at most once, so nothing can lengthen that life.
    Expire,
    /// Assigns 1 to a counter, which is element 0 in place of all that the cell had seen.
    Reset,
    /// Gives the key a life that outlasts any run, or with `false` takes its deadline away. Neither changes a read.
    Prolong(bool),
    Read,
}

impl Action {
    /// The element that it writes, if any.
    pub fn adds(self) -> Elements {
        match self {
            Self::Add(element) => 1 << element,
            Self::Reset => 1,
            _ => 0,
        }
    }

    /// The elements that it takes, if its cell has seen them.
    pub fn may_remove(self) -> Elements {
        match self {
            Self::Remove(element) => 1 << element,
            Self::Clear | Self::Expire | Self::Reset => Elements::MAX,
            _ => 0,
        }
    }
}

/// What a read showed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shown {
    pub elements: Elements,
    /// Those of them that count more than once.
    pub repeated: Elements,
}

impl Key {
    pub fn fate(&self) -> Fate {
        match (self.number % FATED_ONE_IN, self.model) {
            (_, Model::Within(_)) => Fate::Lasts,
            (0, model) if model.allows_removal() => Fate::Cleared,
            (1, model) if model.allows_removal() => Fate::Expires,
            (2 | 3, Model::Counter | Model::FieldCounter | Model::ScoreCounter | Model::FloatCounter) => Fate::Reset,
            _ => Fate::Lasts,
        }
    }

    /// Whether it may get a long life. Half of the keys do, also of those that are deleted or reset.
    pub fn allows_prolonging(&self) -> bool {
        self.fate() != Fate::Expires && (self.number / FATED_ONE_IN).is_multiple_of(2)
    }

    /// The set that gets each element of this debit, in the same transaction.
    pub fn receipt(&self) -> Self {
        Self { model: Model::Receipt, ..*self }
    }

    /// The name that cells know it by.
    pub fn name(&self) -> String {
        match self.model {
            Model::Within(_) => Self { number: self.number - self.number % NUMBERS_PER_RUN, ..*self }.to_string(),
            _ => self.to_string(),
        }
    }

    pub fn command(&self, action: Action) -> Command {
        let swells = matches!(action, Action::Add(1 | 12)) && self.number.is_multiple_of(SWELLING_ONE_IN);
        let swelling =
            (0..if swells { SWELLING_FILLERS } else { 0 }).map(|nth| filler(ELEMENTS_MAX, nth + 1).to_string());
        match (action, self.model) {
            (Action::Prolong(true), _) => command!["EXPIRE", self.name(), LONG_LIFE.as_secs()],
            (Action::Prolong(false), _) => command!["PERSIST", self.name()],
            (_, Model::Within(large)) => self.command_within(large, action),
            (Action::Reset, Model::FieldCounter) => command!["HSET", self, "count", 1],
            (Action::Reset, Model::ScoreCounter) => command!["ZADD", self, 1, "count"],
            (Action::Reset, _) => command!["SET", self, 1],
            (Action::Clear, _) => command!["DEL", self],
            (Action::Expire, _) => command!["PEXPIRE", self, LIFE.as_millis()],
            (Action::Add(element), Model::Set | Model::Receipt) => {
                swelling.fold(command!["SADD", self, element, filler(element, 1), filler(element, 2)], Command::with)
            }
            (Action::Add(element), Model::Hash) => command!["HSET", self, element, "x"],
            (Action::Add(element), Model::Ranking) => {
                let command = command!["ZADD", self, element, element, 0, filler(element, 1)];
                swelling.fold(command, |all, member| all.with("0").with(member))
            }
            (Action::Add(element), Model::Graph) => command!["EDGE.ADD", self, "hub", element, 1],
            (Action::Add(0), Model::Object) => command!["JSON.SET", self, "$", r#"{"0":1}"#],
            (Action::Add(element), Model::Object) => command!["JSON.SET", self, format!("$['{element}']"), 1],
            (Action::Add(0), Model::Array) => command!["JSON.SET", self, "$", "[0]"],
            (Action::Add(element), Model::Array) => command!["JSON.ARRAPPEND", self, "$", element],
            (Action::Add(element), Model::Counter | Model::Debit) => command!["INCRBY", self, amount(element)],
            (Action::Add(element), Model::FloatCounter) => command!["INCRBYFLOAT", self, amount(element)],
            (Action::Add(0), Model::DocumentCounter) => command!["JSON.SET", self, "$", r#"{"count":1}"#],
            (Action::Add(element), Model::DocumentCounter) => {
                command!["JSON.NUMINCRBY", self, ".count", amount(element)]
            }
            (Action::Add(element), Model::FieldCounter) => command!["HINCRBY", self, "count", amount(element)],
            (Action::Add(element), Model::ScoreCounter) => command!["ZINCRBY", self, amount(element), "count"],
            (Action::Add(element), Model::Text) => command!["SET", self, element],
            (Action::Add(element), Model::Document) => {
                let padding = Alphanumeric.sample_string(&mut rand::rng(), DOCUMENT_PADDING_BYTES);
                command!["JSON.SET", self, "$", format!(r#"[{element},"{padding}"]"#)]
            }
            (Action::Remove(element), Model::Hash) => command!["HDEL", self, element],
            (Action::Remove(element), Model::Ranking) => command!["ZREM", self, element],
            (Action::Remove(element), Model::Graph) => command!["EDGE.DEL", self, "hub", element],
            (Action::Remove(element), Model::Object) => command!["JSON.DEL", self, format!("$['{element}']")],
            (Action::Remove(element), _) => command!["SREM", self, element],
            (Action::Read, Model::Set | Model::Receipt) => command!["SMEMBERS", self],
            (Action::Read, Model::Hash) => command!["HKEYS", self],
            (Action::Read, Model::Ranking) => command!["ZRANGE", self, 0, -1],
            (Action::Read, Model::Graph) => command!["EDGE.OUT", self, "hub"],
            (Action::Read, Model::Object) => command!["JSON.OBJKEYS", self, "."],
            (Action::Read, Model::Array) => command!["JSON.GET", self],
            (Action::Read, Model::Counter | Model::FloatCounter | Model::Debit | Model::Text) => command!["GET", self],
            (Action::Read, Model::DocumentCounter) => command!["JSON.GET", self, ".count"],
            (Action::Read, Model::FieldCounter) => command!["HGET", self, "count"],
            (Action::Read, Model::ScoreCounter) => command!["ZSCORE", self, "count"],
            (Action::Read, Model::Document) => command!["JSON.GET", self, "$[0]"],
        }
    }

    /// Whether this action gets an error at a cell that has not heard of the key's document.
    pub fn needs_document(&self, action: Action) -> bool {
        matches!(self.model, Model::Object | Model::Array | Model::DocumentCounter)
            && matches!(action, Action::Add(1..))
    }

    /// What the reply to [`Action::Read`] shows.
    pub fn shown(&self, reply: &Reply) -> Result<Shown> {
        let numbers: Vec<i64> = match (self.model.family(), reply) {
            (_, Reply::Null | Reply::NullArray) => Vec::new(),
            (Family::Members, _) if self.model == Model::Array => reply.json()?,
            (Family::Members, _)
                if let Model::Within(large @ (Large::Set | Large::Hash | Large::Ranking)) = self.model =>
            {
                self.marks_within(large, reply)?
            }
            (Family::Members, _) => {
                let name = |member: &Reply| member.as_list().and_then(<[_]>::first).unwrap_or(member).number();
                reply.elements()?.iter().map(name).filter_ok(|number| *number >= 0).try_collect()?
            }
            (Family::Increments, _) => {
                let total = reply.number()?;
                ensure!((1..amount(ELEMENTS_MAX)).contains(&total), "no increments add up to {total}");
                let times = |element| (total / amount(element) % 4) as usize;
                (0..ELEMENTS_MAX).flat_map(|element| vec![i64::from(element); times(element)]).collect()
            }
            (Family::Assignments, _) if self.model == Model::Document => reply.json()?,
            (Family::Assignments, _) => vec![reply.number()?],
        };
        numbers.into_iter().try_fold(Shown::default(), |shown, number| {
            let element = Element::try_from(number).ok().filter(|element| *element < ELEMENTS_MAX);
            let bit = 1 << element.with_context(|| format!("nobody wrote {number}"))?;
            Ok(Shown { elements: shown.elements | bit, repeated: shown.repeated | (shown.elements & bit) })
        })
    }
}

/// A member that is not checked. With these a key grows from one stored row into many during its life.
fn filler(element: Element, nth: i64) -> i64 {
    -2 * i64::from(element) - nth
}

/// Written in base 4, a total shows how often each increment was applied.
fn amount(element: Element) -> i64 {
    4_i64.pow(element.into())
}

/// The members of a set of elements.
pub fn each(elements: Elements) -> impl Iterator<Item = Element> {
    (0..ELEMENTS_MAX).filter(move |element| elements >> element & 1 == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_shows_which_increments_it_has_and_which_twice() {
        let key = Key { tag: Tag::Stock, model: Model::Counter, number: 0 };
        let total = Reply::bulk((amount(0) + 2 * amount(2) + amount(23)).to_string());
        assert_eq!(key.shown(&total).unwrap(), Shown { elements: 1 | 1 << 2 | 1 << 23, repeated: 1 << 2 });
        assert!(key.shown(&Reply::bulk("-4")).is_err());
    }
}
