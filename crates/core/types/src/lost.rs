//! Which commands need a payload that damage took, and giving one up.
//!
//! A command needs every payload of its keys, unless this file says otherwise. So one that is missing here is refused too
//! often, and never answers from a stand-in.

use std::ops::ControlFlow;

use cellmesh_crdt::{Dot, Key, Part, Version};

use crate::entry::Entry;
use crate::kind::{Kind, scan_prefix};
use crate::{Command, edge, number};

/// Which of the values in a key a command looks at. Values are strings, fields, scores, edges and documents' texts.
#[derive(Clone, Copy)]
pub(crate) enum Needs<'a> {
    All,
    /// At most whether they are there.
    None,
    /// Those that this command's arguments name.
    Of(&'a Command, &'a [&'a [u8]]),
}

impl Needs<'_> {
    /// Ends the command if it needs a lost payload. Every command needs a key's deadlines, erasures, numbers and stock.
    #[inline]
    pub fn check(self, key: &mut dyn Key) {
        key.refuse_lost(&|unit, part| !is_value(unit, part) || self.has(unit));
    }

    fn has(self, unit: &[u8]) -> bool {
        match self {
            Self::All => true,
            Self::None => false,
            Self::Of(command, args) => command.needs_value(args, unit),
        }
    }
}

fn is_value(unit: &[u8], part: &[u8]) -> bool {
    Kind::named(unit).is_some_and(|kind| kind != Kind::Stock) && !number::is_number_name(part)
}

impl Command {
    /// `args` starts with the command's name, and is as long as its arity says.
    fn needs_value(&self, args: &[&[u8]], unit: &[u8]) -> bool {
        let is_field = |field: &&[u8]| *Kind::Hash.unit_name(field) == *unit;
        let is_root = |path: &[u8]| matches!(path, b"$" | b".");
        let reads_old = |option: &&[u8]| option.eq_ignore_ascii_case(b"get") || option.eq_ignore_ascii_case(b"ifeq");
        match self.name {
            "del" | "unlink" | "exists" | "touch" | "type" => false,
            "expire" | "pexpire" | "expireat" | "pexpireat" | "persist" => false,
            "ttl" | "pttl" | "expiretime" | "pexpiretime" => false,
            "setnx" | "setex" | "psetex" | "mset" | "msetnx" | "msetex" => false,
            "hset" | "hmset" | "hdel" | "hlen" | "edge.add" | "edge.del" | "edge.count" => false,
            "set" => args[3..].iter().any(reads_old),
            "json.set" => !(args.len() == 4 && is_root(args[2])),
            "hget" | "hmget" | "hexists" | "hstrlen" => args[2..].iter().any(is_field),
            "hsetnx" | "hincrby" | "hincrbyfloat" => is_field(&args[2]),
            "edge.get" => *edge::unit_name(args[2], args[3]) == *unit,
            _ => true,
        }
    }
}

/// Whether a version of these parts has a stand-in.
pub(crate) fn is_in(parts: &[Part]) -> bool {
    parts.iter().flat_map(|part| &part.versions).any(Version::is_lost)
}

/// Whether the key has a stand-in anywhere.
pub fn has_lost(key: &mut dyn Key) -> bool {
    scan_prefix(key, b"", |unit| if is_in(&unit.parts) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
}

/// Ends the cell's own work on a key, unless all that it has lost is values. No such work looks at those.
pub fn refuse_lost_records(key: &mut dyn Key) {
    Needs::None.check(key);
}

/// Removes a version if its payload is still lost. A key that then shows nothing is deleted, so its deadline goes too.
pub fn give_up_lost(key: &mut dyn Key, unit: &[u8], part: &[u8], dot: Dot) {
    let is_given_up = |version: &Version| version.dot == dot && version.is_lost();
    if key.unit(unit).is_some_and(|unit| unit.versions(part).iter().any(is_given_up)) {
        key.retain(unit, part, &|version| !is_given_up(version));
        Entry::despite_loss(key, |entry| !entry.exists() && !entry.has_expired_data() && entry.delete());
    }
}
