//! Keys that are a few members of a large collection.

use anyhow::{Context, Result};
use cellmesh_harness::{Command, Reply, ReplyExt, command};

use super::{Action, ELEMENTS_MAX, Element, Key, NUMBERS_PER_RUN};

/// With these beside each element, a large collection has tens of thousands of members within minutes.
const LARGE_FILLERS: i64 = 8;

/// The type of a collection that grows all through the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Large {
    Set,
    Hash,
    Ranking,
    Graph,
}

impl Key {
    /// Ranges of scores and incoming edges are read from indexes, which a cell must keep up as it merges.
    pub(super) fn command_within(&self, large: Large, action: Action) -> Command {
        let (name, number) = (self.name(), self.number % NUMBERS_PER_RUN);
        let member = |element: i64| format!("{number}:{element}");
        let score = |element: i64| number as i64 * i64::from(ELEMENTS_MAX) + element;
        let (hub, is_outgoing) = (format!("hub-{number}"), number.is_multiple_of(2));
        let edge = |element: Element| if is_outgoing { command![hub, element] } else { command![element, hub] };
        let each_member =
            |start: Command| (0..ELEMENTS_MAX).map(|element| member(element.into())).fold(start, Command::with);
        match (action, large) {
            (Action::Add(element), Large::Graph) => command!["EDGE.ADD", name].followed_by(&edge(element)).with("1"),
            (Action::Add(element), _) => {
                let fillers = (1..=LARGE_FILLERS).map(|nth| -LARGE_FILLERS * i64::from(element) - nth);
                let (verb, arguments): (_, &dyn Fn(i64) -> Command) = match large {
                    Large::Set => ("SADD", &|mark| command![member(mark)]),
                    Large::Hash => ("HSET", &|mark| command![member(mark), mark]),
                    _ => ("ZADD", &|mark| command![if mark < 0 { mark } else { score(mark) }, member(mark)]),
                };
                fillers
                    .chain([element.into()])
                    .fold(command![verb, name], |all, mark| all.followed_by(&arguments(mark)))
            }
            (Action::Remove(element), Large::Set) => command!["SREM", name, member(element.into())],
            (Action::Remove(element), Large::Hash) => command!["HDEL", name, member(element.into())],
            (Action::Remove(element), Large::Ranking) => command!["ZREM", name, member(element.into())],
            (Action::Remove(element), Large::Graph) => command!["EDGE.DEL", name].followed_by(&edge(element)),
            (_, Large::Set) => each_member(command!["SMISMEMBER", name]),
            (_, Large::Hash) => each_member(command!["HMGET", name]),
            (_, Large::Ranking) => command!["ZRANGEBYSCORE", name, score(0), score(i64::from(ELEMENTS_MAX) - 1)],
            (_, Large::Graph) => command![if is_outgoing { "EDGE.OUT" } else { "EDGE.IN" }, name, hub],
        }
    }

    /// The marks in the reply to a read of a set, a hash or a ranked list. A graph's reply is like that of a small one.
    pub(super) fn marks_within(&self, large: Large, reply: &Reply) -> Result<Vec<i64>> {
        let own = format!("{}:", self.number % NUMBERS_PER_RUN);
        let mark = |(place, found): (i64, &Reply)| match large {
            Large::Set => Ok((found.number()? == 1).then_some(place)),
            Large::Hash => (*found != Reply::Null).then(|| found.number()).transpose(),
            _ => Ok(Some(found.text()?.strip_prefix(&own).context("a member has another's score")?.parse()?)),
        };
        (0..).zip(reply.elements()?).map(mark).filter_map(Result::transpose).collect()
    }
}
