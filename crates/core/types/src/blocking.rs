//! What a session must know to make a command wait, or to ask for its keys one after another.
//!
//! No command waits by itself. One that finds nothing replies with a nil, as it does in a transaction.

use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::Blob;

use crate::commands::streams::reading::{Request, WITH_IDS};
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::stream::id::Id;
use crate::{Command, arguments};

/// A timeout in seconds.
pub(crate) fn timeout_ms(text: &[u8]) -> Outcome<u64> {
    let seconds = arguments::float(text).map_err(|_| Failure::new("ERR timeout is not a float or out of range"))?;
    check_timeout((seconds * 1000.0).ceil())
}

pub(crate) fn check_timeout(time_ms: f64) -> Outcome<u64> {
    /// Added to any clock of the next two centuries, it fits 63 bits.
    const TIME_MS_MAX: f64 = (i64::MAX - (1 << 43)) as f64;
    match time_ms {
        ..0.0 => Err(Failure::new("ERR timeout is negative")),
        ..=TIME_MS_MAX => Ok(time_ms as u64),
        _ => Err(Failure::new("ERR timeout is out of range")),
    }
}

/// How a command waits.
#[derive(Clone, Debug)]
pub struct Blocking {
    /// For how long, unless that is for ever.
    pub timeout: Option<Duration>,
    /// The keys whose changes may end the wait.
    pub keys: Vec<Blob>,
    /// What it takes, unless it only reads. Of those that wait to take the same from one key, only the first need look.
    pub takes: Option<Blob>,
}

/// A command that looks once for what a client waits for.
#[derive(Clone, Debug)]
pub struct Look(Vec<Blob>);

impl Look {
    /// Its name and arguments.
    pub fn args(&self) -> Vec<&[u8]> {
        self.0.iter().map(|arg| &**arg).collect()
    }

    /// Whether it asks for the entries of one stream that a group has not been given.
    pub fn takes_new_entries(&self) -> bool {
        self.0.last().is_some_and(|id| **id == *b">")
    }

    /// For a group's look at one stream: one that fails as it would, and gives nothing.
    #[must_use]
    pub fn trial(&self) -> Self {
        let mut trial = self.clone();
        if let Some(id) = trial.0.last_mut().filter(|id| self.takes_new_entries() || Id::parse(id).is_ok()) {
            *id = Id::MAX.to_string().into();
        }
        trial
    }

    /// Whether a reply in either protocol is a nil.
    pub fn is_nil(reply: &[u8]) -> bool {
        matches!(reply, b"*-1\r\n" | b"$-1\r\n" | b"_\r\n")
    }

    /// Whether this reply to it says that there was nothing. It then goes on from where `$` stood.
    pub fn has_found_nothing(&mut self, reply: &[u8]) -> bool {
        let Some(ids) = reply.strip_prefix(b"+") else { return Self::is_nil(reply) };
        let ids = ids.trim_ascii_end().rsplit(|byte| *byte == b' ');
        self.0.iter_mut().rev().zip(ids).for_each(|(arg, id)| *arg = id.into());
        true
    }
}

impl Command {
    /// Whether it is a queue's pop that leaves its elements nowhere but in its reply. A set's member must not come back after its removal.
    #[inline]
    pub fn can_be_undone(&self) -> bool {
        let name = self.name.trim_start_matches('b');
        matches!(name, "lpop" | "rpop" | "lmpop" | "zpopmin" | "zpopmax" | "zmpop")
    }

    /// Whether it is such a pop, or a move.
    #[inline]
    pub fn gives_elements(&self) -> bool {
        self.can_be_undone() || matches!(self.name.trim_start_matches('b'), "lmove" | "rpoplpush")
    }

    /// Whether its reply may be all that a client ever learns of what it has taken, so that a repeat would give something else.
    #[inline]
    pub fn takes_into_reply(&self) -> bool {
        self.is_write
            && (self.gives_elements() || matches!(self.name, "spop" | "getdel" | "json.arrpop" | "xreadgroup"))
    }

    /// How the command waits, if it does and its arguments are right so far. `args` starts with its name, and fits its arity.
    #[inline]
    pub fn blocking(&self, args: &[&[u8]]) -> Option<Blocking> {
        if self.may_block() { self.read_blocking(args) } else { None }
    }

    /// Whether it waits with some arguments.
    #[inline]
    pub fn may_block(&self) -> bool {
        matches!(self.name.as_bytes(), [b'b', b'l' | b'r' | b'z', ..] | b"xread" | b"xreadgroup")
    }

    /// Whether it goes on waiting for a key that gets another type. A move's error may be about its target.
    pub fn outwaits_other_types(&self) -> bool {
        !matches!(self.name, "xreadgroup" | "blmove" | "brpoplpush")
    }

    /// Whether it takes or shows elements that a waiting client may be about to take.
    pub fn sees_awaited_elements(&self) -> bool {
        match self.group() {
            "list" | "sortedset" => !matches!(self.name, "lpush" | "rpush" | "zadd" | "zincrby"),
            _ => matches!(self.name, "xreadgroup" | "xpending" | "exists" | "del"),
        }
    }

    fn read_blocking(&self, args: &[&[u8]]) -> Option<Blocking> {
        let mut keys = Vec::from_iter(self.keys(args).into_iter().map(Blob::new));
        let (time_ms, takes) = match self.name {
            "xread" | "xreadgroup" => {
                let request = Request::parse(&args[1..], self.is_write).ok()?;
                (request.block_ms?, request.group.map(|[group, _]| Blob::new(&Kind::Stream.unit_name(group))))
            }
            name => {
                keys.truncate(if matches!(name, "blmove" | "brpoplpush") { 1 } else { usize::MAX });
                let timeout = if name.ends_with("mpop") { args[1] } else { args[args.len() - 1] };
                (timeout_ms(timeout).ok()?, Some(self.group().into()))
            }
        };
        let timeout = (time_ms > 0).then(|| Duration::from_millis(time_ms));
        (!keys.is_empty()).then_some(Blocking { timeout, keys, takes })
    }

    /// The first argument as the client gave it, also if `args` are those of a look. It is empty if there is none.
    pub fn first_argument<'a>(&self, args: &[&'a [u8]]) -> &'a [u8] {
        let is_added = |arg: &[u8]| self.name == "xread" && arg.eq_ignore_ascii_case(WITH_IDS);
        args.iter().skip(1).copied().find(|arg| !is_added(arg)).unwrap_or_default()
    }

    /// One look for all of the command's keys.
    pub fn look(&self, args: &[&[u8]]) -> Look {
        let option = (self.name == "xread").then_some(WITH_IDS);
        Look([args[0]].into_iter().chain(option).chain(args[1..].iter().copied()).map(Blob::new).collect())
    }

    /// One for each key, if the command has several, and takes from the first that has anything or from each.
    pub fn look_at_each_key(&self, args: &[&[u8]]) -> Option<Vec<Look>> {
        let is_of_streams = self.keyword_before_keys().is_some();
        let is_pop = ["pop", "popmin", "popmax"].iter().any(|ending| self.name.ends_with(ending));
        let mut positions = (is_of_streams || is_pop).then(|| self.key_positions(args))?;
        let Range { start, end } = positions.next()?..positions.last()? + 1;
        let alone = |at: usize| {
            let rest = if is_of_streams { &args[at + end - start..][..1] } else { &args[end..] };
            let mut alone = [&args[..start], &args[at..=at], rest].concat();
            self.key_count_position().into_iter().for_each(|count_at| alone[count_at] = b"1");
            self.look(&alone)
        };
        Some((start..end).map(alone).collect())
    }
}
