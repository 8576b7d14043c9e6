//! Finding the rows of a file that would overwrite each other.

use std::collections::HashMap;
use std::hash::Hash;

use anyhow::{Result, bail};
use xxhash_rust::xxh3::Xxh3Default;

use crate::connection::Request;

const ADVICE: &str = "make them one row, or give --keep-last to let the later one win";

/// What the rows so far write. Only digests are kept, so that a large file fits in memory.
#[derive(Default)]
pub(crate) struct Repeats {
    keeps_last: bool,
    /// For each value or member, its line and the digest of its write.
    items: HashMap<u128, (u64, u64)>,
    /// For each key, its first line and the digest of its command's name.
    keys: HashMap<u128, (u64, u64)>,
    pub count: u64,
}

impl Repeats {
    pub fn new(keeps_last: bool) -> Self {
        Self { keeps_last, ..Self::default() }
    }

    /// Takes a row of the user's own table. Two equal rows may be two lots, so they are refused too.
    pub fn add_own(&mut self, line: u64, write: &Request) -> Result<()> {
        let earlier = self.items.insert(digest(&write[1]), (line, 0));
        earlier.map_or(Ok(()), |(earlier, _)| self.note(earlier, write, "key"))
    }

    /// Whether a later row of the user's own table has the key of this one.
    pub fn is_own_replaced(&self, line: u64, write: &Request) -> bool {
        self.items.get(&digest(&write[1])).is_some_and(|(last, _)| *last != line)
    }

    /// Takes a row in the form of an export.
    pub fn add_exported(&mut self, line: u64, write: &Request) -> Result<()> {
        let type_word = &write[if write[0] == b"KEY.PUT" { 2 } else { 0 }];
        let (key, kind, content) = (&write[1], digest(type_word) as u64, digest(write) as u64);
        if write[0] == b"DEL" {
            let Some((first, _)) = self.keys.get(&digest(key)) else { return Ok(()) };
            return self.note(*first, write, "key");
        }
        let (first, first_kind) = *self.keys.entry(digest(key)).or_insert((line, kind));
        if kind != first_kind {
            bail!("line {first} gives the key {:?} another type", String::from_utf8_lossy(key));
        }
        let member = match &*write[0] {
            b"HSET" | b"SADD" => &write[2..3],
            b"ZADD" | b"KEY.PUT" => &write[3..4],
            b"EDGE.ADD" => &write[2..4],
            _ => &[],
        };
        match self.items.insert(digest(&(key, member)), (line, content)) {
            Some((earlier, other)) if other != content => {
                return self.note(earlier, write, if member.is_empty() { "key" } else { "member of the key" });
            }
            earlier => self.count += u64::from(earlier.is_some()),
        }
        Ok(())
    }

    fn note(&mut self, earlier: u64, write: &Request, what: &str) -> Result<()> {
        if !self.keeps_last {
            bail!("line {earlier} has the same {what} {:?}; {ADVICE}", String::from_utf8_lossy(&write[1]));
        }
        self.count += 1;
        Ok(())
    }
}

pub(crate) fn digest(value: &impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest128()
}
