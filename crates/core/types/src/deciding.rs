//! Which commands *decide*: what they write depends on what they read, so two cells must not run them side by side.

use crate::Command;
use crate::arguments::keyword;

const ALWAYS: [&str; 14] = [
    "setnx",
    "msetnx",
    "hsetnx",
    "rename",
    "renamenx",
    "getset",
    "getdel",
    "hgetdel",
    "delifeq",
    "spop",
    "smove",
    "zpopmin",
    "zpopmax",
    "json.arrpop",
];

/// When a command decides.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Decides {
    Never,
    Always,
    /// If it is given a condition.
    ByOptions,
}

impl Decides {
    pub(crate) fn of(command: &Command, group: &str) -> Self {
        match (command.name, group) {
            _ if !command.is_write => Self::Never,
            ("lpush" | "rpush", _) => Self::Never,
            ("set" | "zadd" | "geoadd" | "msetex", _) => Self::ByOptions,
            ("zmpop" | "bzmpop" | "bzpopmin" | "bzpopmax", _) | (_, "list" | "stream") => Self::Always,
            (name, _) if ALWAYS.contains(&name) => Self::Always,
            _ => Self::Never,
        }
    }
}

impl Command {
    /// Whether what it writes depends on what it reads. `args` starts with its name, and fits its arity.
    #[inline]
    pub fn decides(&self, args: &[&[u8]]) -> bool {
        match self.decides {
            Decides::Never => false,
            Decides::Always => true,
            Decides::ByOptions => args.len() > self.arity.unsigned_abs() as usize && self.has_condition(args),
        }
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

    fn has_condition(&self, args: &[&[u8]]) -> bool {
        let options = match self.name {
            "set" | "msetex" => args.get(self.key_positions(args).last().map_or(usize::MAX, |at| at + 2)..),
            _ => args[2..].split(|word| !word.iter().all(u8::is_ascii_alphabetic)).next(),
        };
        let is_condition = |word: &&[u8]| matches!(&*keyword(word), b"nx" | b"xx" | b"gt" | b"lt" | b"ifeq" | b"get");
        options.is_some_and(|options| options.iter().any(is_condition))
    }
}
