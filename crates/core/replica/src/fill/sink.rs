//! Writes another cell's rows to sorted files, with their actors numbered as this store does.

use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Actor, Border};

use super::for_each_version;
use crate::health::Health;
use crate::store::row::RowCodec;
use crate::store::row::raw::{RowReader, put_count};
use crate::store::row_key;
use crate::{Change, Positions, Refusal, Replica, SortedFiles, SortedWriter, Store, Table};

/// Why rows were not taken.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SinkError {
    /// They are not those of a [`RowSource`](super::RowSource) for the range.
    #[error("{0}")]
    Malformed(String),
    /// This replica cannot take them.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// The rows of a range so far. They are no part of the replica until it is [filled](Replica::fill).
pub struct RowSink {
    pub(super) positions: Positions,
    pub(super) latest_time_ms: u64,
    pub(super) bytes: usize,
    store: Arc<dyn Store>,
    codec: Arc<RowCodec>,
    health: Arc<Health>,
    /// The other cell's, each with its index here once a row has named it.
    actors: Vec<(Actor, Option<usize>)>,
    /// The rows of the range's keys, and of their indexes.
    allowed: [Range<Vec<u8>>; 2],
    last_row: Vec<u8>,
    last_payload: Vec<u8>,
    writer: Box<dyn SortedWriter>,
    files: Vec<SortedFiles>,
}

impl Replica {
    /// Begins to take the rows of a range from a store with these actors.
    pub fn row_sink(&self, positions: Positions, actors: Vec<Actor>) -> RowSink {
        let (backing, rows) = (&self.cache.backing, row_key::span(&Border::around(positions.clone())));
        RowSink {
            positions,
            latest_time_ms: 0,
            bytes: 0,
            store: backing.store.clone(),
            codec: backing.codec.clone(),
            health: self.health.clone(),
            actors: actors.into_iter().map(|actor| (actor, None)).collect(),
            allowed: [rows.clone(), row_key::of_index(rows.start)..row_key::of_index(rows.end)],
            last_row: Vec::new(),
            last_payload: Vec::new(),
            writer: backing.store.sorted_writer(),
            files: Vec::new(),
        }
    }
}

fn malformed() -> SinkError {
    SinkError::Malformed("a row is malformed, out of order or out of its range".to_owned())
}

impl RowSink {
    /// Takes the two parts of the next [chunk](super::RowChunk).
    pub fn write(&mut self, rows: &[u8], payloads: &[u8]) -> Result<(), SinkError> {
        let (mut rows, mut renumbered) = (RowReader::new(rows), Vec::new());
        while !rows.rest.is_empty() {
            let mut value = self.next_row(&mut rows).ok_or_else(malformed)?;
            if let Some((_, is_head)) = row_key::glance(&self.last_row) {
                self.renumber(is_head, value, &mut renumbered).ok_or_else(malformed)?;
                value = &renumbered;
            }
            self.bytes += self.last_row.len() + value.len();
            let added = self.writer.add(Change { table: Table::Items, key: &self.last_row, value: Some(value) });
            added.map_err(|error| self.health.write_failed(error))?;
        }
        let mut payloads = RowReader::new(payloads);
        while !payloads.rest.is_empty() {
            let Range { start, end } = &self.allowed[0];
            let key = payloads.name().filter(|key| (&start[..]..&end[..]).contains(key));
            let (key, value) = key.zip(payloads.name()).ok_or_else(malformed)?;
            self.add_payload(key, value).map_err(|error| self.health.write_failed(error))?;
        }
        Ok(())
    }

    /// Makes its key the last, and returns its value.
    fn next_row<'a>(&mut self, rows: &mut RowReader<'a>) -> Option<&'a [u8]> {
        let (shared, rest) = (rows.count()?, rows.name()?);
        (self.last_row.get(shared..)? < rest).then_some(())?;
        self.last_row.truncate(shared);
        self.last_row.extend_from_slice(rest);
        rows.name().filter(|_| self.allowed.iter().any(|allowed| allowed.contains(&self.last_row)))
    }

    fn renumber(&mut self, is_head: bool, value: &[u8], output: &mut Vec<u8>) -> Option<()> {
        output.clear();
        let mut copied = 0;
        for_each_version(is_head, value, |start, version| {
            let (actor, index) = self.actors.get_mut(version.actor)?;
            output.extend_from_slice(&value[copied..start]);
            put_count(output, *index.get_or_insert_with(|| self.codec.actors.index(*actor)));
            copied = start + 1 + value[start..].iter().position(|byte| *byte < 0x80)?;
            self.latest_time_ms = self.latest_time_ms.max(version.time_ms);
            Some(())
        })?;
        output.extend_from_slice(&value[copied..]);
        Some(())
    }

    fn add_payload(&mut self, key: &[u8], value: &[u8]) -> Result<(), crate::StorageError> {
        // A payload may sort among those of an earlier row, whose name begins its own row's.
        if *key <= *self.last_payload {
            self.files.push(std::mem::replace(&mut self.writer, self.store.sorted_writer()).finish()?);
        }
        key.clone_into(&mut self.last_payload);
        self.bytes += value.len();
        self.writer.add(Change { table: Table::Payloads, key, value: Some(value) })
    }

    pub(super) fn finish(mut self) -> Result<Vec<SortedFiles>, Refusal> {
        self.files.push(self.writer.finish().map_err(|error| self.health.write_failed(error))?);
        Ok(self.files)
    }
}
