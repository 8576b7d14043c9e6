//! What a command's outcome depends on. A write *decides*, so that two cells must not run it side by side, unless it is listed here.

use crate::Command;
use crate::arguments::keyword;
use crate::json;

/// The writes that merge without loss: assignments, increments, additions, removals by name, deadlines and stock.
const PLAIN: &[&str] = &[
    "setex",
    "psetex",
    "mset",
    "hset",
    "hmset",
    "incr",
    "incrby",
    "incrbyfloat",
    "decr",
    "decrby",
    "hincrby",
    "hincrbyfloat",
    "zincrby",
    "sadd",
    "lpush",
    "rpush",
    "edge.add",
    "key.add",
    "key.put",
    "del",
    "unlink",
    "hdel",
    "srem",
    "zrem",
    "edge.del",
    "persist",
    "stock.add",
    "stock.take",
    "stock.give",
    "stock.reclaim",
];

/// Those that are plain unless their arguments have a condition.
const PLAIN_WITHOUT_CONDITION: &[(&str, Condition)] = &[
    ("set", Condition::AfterValues),
    ("msetex", Condition::AfterValues),
    ("zadd", Condition::BeforeMembers),
    ("geoadd", Condition::BeforeMembers),
    ("expire", Condition::OnDeadline),
    ("pexpire", Condition::OnDeadline),
    ("expireat", Condition::OnDeadline),
    ("pexpireat", Condition::OnDeadline),
    ("getex", Condition::ReadWithDeadline),
    ("increx", Condition::Bound),
    ("json.set", Condition::OnDocument),
    ("json.mset", Condition::Filter),
    ("json.merge", Condition::Filter),
    ("json.numincrby", Condition::Filter),
    ("json.arrappend", Condition::Filter),
    ("json.arrinsert", Condition::Filter),
    ("json.clear", Condition::Filter),
    ("json.del", Condition::Rank),
    ("json.forget", Condition::Rank),
];

/// Those that read, and then write what a client could have written plainly.
const READING: &[&str] = &[
    "copy",
    "sunionstore",
    "sinterstore",
    "sdiffstore",
    "zunionstore",
    "zinterstore",
    "zdiffstore",
    "zrangestore",
    "geosearchstore",
    "georadius",
    "georadiusbymember",
    "zremrangebyrank",
    "zremrangebyscore",
    "zremrangebylex",
    "json.arrtrim",
    "key.restore",
    "key.revive",
    "key.await",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dependence {
    /// On nothing that the keys hold.
    Plain,
    Reads,
    Decides,
}

/// Where a command may have a condition.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Condition {
    AfterValues,
    BeforeMembers,
    OnDeadline,
    /// Always, since it gives the value.
    ReadWithDeadline,
    Bound,
    /// After the value, or as a [`Self::Filter`].
    OnDocument,
    /// In a path.
    Filter,
    /// The same, or a path that names elements by their places.
    Rank,
}

/// How a command's [`Dependence`] is found.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Depends {
    Always(Dependence),
    By(Condition),
}

impl Depends {
    pub(crate) fn of(command: &Command) -> Self {
        match PLAIN_WITHOUT_CONDITION.iter().find(|(name, _)| *name == command.name) {
            Some((_, condition)) => Self::By(*condition),
            None if PLAIN.contains(&command.name) => Self::Always(Dependence::Plain),
            None if !command.is_write || READING.contains(&command.name) => Self::Always(Dependence::Reads),
            None => Self::Always(Dependence::Decides),
        }
    }
}

impl Command {
    /// Whether only one cell at a time may run it. `args` starts with its name, and fits its arity.
    #[inline]
    pub fn decides(&self, args: &[&[u8]]) -> bool {
        self.dependence(args) == Dependence::Decides
    }

    /// Whether it follows the rule for reads, for each of its keys. Only a plain write does not.
    #[inline]
    pub fn reads(&self, args: &[&[u8]]) -> bool {
        match self.dependence(args) {
            Dependence::Plain => false,
            Dependence::Reads => true,
            Dependence::Decides => !self.only_appends(args),
        }
    }

    /// Whether it is `EXPIRE` or its like, or `GETEX`.
    #[inline]
    pub fn sets_deadline(&self) -> bool {
        matches!(self.depends, Depends::By(Condition::OnDeadline | Condition::ReadWithDeadline))
    }

    /// Whether it counts a collection's members. A transaction that also writes may be finding out whether it is the last.
    pub fn counts_members(&self) -> bool {
        ["scard", "zcard", "zcount", "zlexcount", "hlen", "llen", "xlen", "json.arrlen", "json.objlen"]
            .contains(&self.name)
    }

    /// Whether it is an `XADD` that depends on nothing, so that a leader only puts its id in order.
    #[inline]
    pub fn only_appends(&self, args: &[&[u8]]) -> bool {
        self.name == "xadd" && args.get(2).is_some_and(|id| *id == b"*")
    }

    #[inline]
    fn dependence(&self, args: &[&[u8]]) -> Dependence {
        let has_options = args.len() > self.arity.unsigned_abs() as usize;
        match self.depends {
            Depends::Always(dependence) => dependence,
            Depends::By(Condition::AfterValues | Condition::BeforeMembers) if !has_options => Dependence::Plain,
            Depends::By(condition) => self.dependence_by(condition, args),
        }
    }

    fn dependence_by(&self, condition: Condition, args: &[&[u8]]) -> Dependence {
        let has_any = |words: &[&[u8]], wanted: &[&[u8]]| words.iter().any(|word| wanted.contains(&&*keyword(word)));
        let has_condition = |options: &[&[u8]]| has_any(options, &[b"nx", b"xx", b"gt", b"lt", b"ifeq", b"get"]);
        let from = |place: usize| args.get(place..).unwrap_or_default();
        let mut paths = self.key_positions(args).filter_map(|at| args.get(at + 1));
        let (depends, dependence) = match condition {
            Condition::AfterValues => {
                (self.key_positions(args).last().is_some_and(|at| has_condition(from(at + 2))), Dependence::Decides)
            }
            Condition::BeforeMembers => {
                let options = from(2).split(|word| !word.iter().all(u8::is_ascii_alphabetic)).next();
                (options.is_some_and(has_condition), Dependence::Decides)
            }
            Condition::ReadWithDeadline => (true, Dependence::Reads),
            Condition::OnDeadline => (has_condition(from(3)), Dependence::Reads),
            Condition::Bound => (has_any(from(2), &[b"lbound", b"ubound", b"enx"]), Dependence::Reads),
            Condition::OnDocument if has_condition(from(4)) => (true, Dependence::Decides),
            Condition::OnDocument | Condition::Filter => (paths.any(|path| json::has_filter(path)), Dependence::Reads),
            Condition::Rank => (paths.any(|path| json::has_filter_or_rank(path)), Dependence::Reads),
        };
        if depends { dependence } else { Dependence::Plain }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn each_listed_name_is_that_of_a_write_and_is_listed_once() {
        let names = [PLAIN, READING].concat().into_iter().chain(PLAIN_WITHOUT_CONDITION.iter().map(|(name, _)| *name));
        assert!(names.clone().all_unique());
        for name in names {
            assert!(Command::find(name.as_bytes()).is_some_and(|command| command.is_write), "{name}");
        }
    }
}
