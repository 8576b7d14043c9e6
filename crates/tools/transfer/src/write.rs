//! What one row of an import writes, and whether a cell would take it.

use anyhow::{Context, Result, anyhow, ensure};
use cellmesh_crdt::KEY_BYTES_MAX;
use cellmesh_resp::RequestLimits;
use cellmesh_types::Command;

use crate::connection::Request;
use crate::row::Kind;

/// One row's command, whose first argument is its key.
pub(crate) struct Write {
    pub request: Request,
    pub life: Life,
}

/// What becomes of the key's deadline. Times are in Unix milliseconds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Life {
    /// The command itself decides.
    Settled,
    Endless,
    /// The row is the whole value.
    Until(i64),
    /// The row is one member. The collection may have others, whose life must not get shorter.
    AtLeast(i64),
    /// The row is one member, which ends then or never, whatever the others do.
    Own(Option<i64>),
}

impl Write {
    pub fn key(&self) -> &[u8] {
        &self.request[1]
    }

    /// It is one, but for a [group](crate::groups).
    pub fn row_count(&self) -> usize {
        if self.request[0] == b"KEY.PUT" { (self.request.len() - 3) / 2 } else { 1 }
    }

    /// The type that its key must have, if it exists. A string replaces any.
    pub fn needed_kind(&self) -> Option<Kind> {
        match &*self.request[0] {
            b"JSON.SET" => Some(Kind::Json),
            b"HSET" => Some(Kind::Hash),
            b"SADD" => Some(Kind::Set),
            b"ZADD" => Some(Kind::Zset),
            b"EDGE.ADD" => Some(Kind::Graph),
            b"KEY.PUT" => Kind::parse(str::from_utf8(&self.request[2]).ok()?),
            _ => None,
        }
    }

    /// Its deadline would delete whatever the key holds now.
    pub fn has_expired(&self, now_ms: i64) -> bool {
        matches!(self.life, Life::Until(deadline_ms) | Life::AtLeast(deadline_ms) | Life::Own(Some(deadline_ms)) if deadline_ms <= now_ms)
    }

    /// Tries it by a cell's own rules.
    pub fn check(&self) -> Result<()> {
        ensure!(self.key().len() <= KEY_BYTES_MAX, "its key is longer than {KEY_BYTES_MAX} bytes");
        let bytes_max = RequestLimits::default().arg_bytes_max;
        ensure!(self.request.iter().all(|word| word.len() <= bytes_max), "a value is longer than {bytes_max} bytes");
        let words = Vec::from_iter(self.request.iter().map(Vec::as_slice));
        let command = Command::find(words[0]).context("it has no command")?;
        if command.is_of_stock() { Ok(()) } else { command.rehearse(&words).map_err(|text| anyhow!(text)) }
    }
}
