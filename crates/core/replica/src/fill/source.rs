//! Reads a range's rows as they are stored, from one snapshot, a chunk at a time.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Actor, Blob, Border, Dot, Knowledge, Span, Version};

use super::for_each_version;
use crate::store::row::raw::{RawPayload, RawVersion, put_count, put_name};
use crate::store::{damaged, malformed, row_key};
use crate::{Positions, Refusal, Replica, Snapshot, StorageError, Table};

/// The rows of a range that are still to be read.
pub struct RowSource {
    snapshot: Snapshot,
    span: Span,
    actors: Vec<Actor>,
    /// Those of the keys, and then those of the large keys' indexes.
    unread: VecDeque<Range<Vec<u8>>>,
}

/// Some rows in order, with the payloads that are stored apart from them.
pub struct RowChunk {
    /// For each: how much of its key it shares with the last, the rest of that, and its value.
    pub rows: Vec<u8>,
    payloads: Vec<(Vec<u8>, Blob)>,
}

impl RowChunk {
    /// Appends each payload's key and value.
    pub fn append_payloads(&self, output: &mut Vec<u8>) {
        output.reserve_exact(self.payloads.iter().map(|(key, value)| key.len() + value.len() + 8).sum());
        for (key, value) in &self.payloads {
            put_name(output, key);
            put_name(output, value);
        }
    }
}

impl Replica {
    /// The rows of a range as of the last write-back, unless a key there is known only in part.
    pub fn row_source(&self, positions: Positions) -> Result<Option<RowSource>, Refusal> {
        let span = Border::around(positions);
        let (snapshot, rows) = (self.stored_snapshot(&span)?, row_key::span(&span));
        let indexes = row_key::of_index(rows.start.clone())..row_key::of_index(rows.end.clone());
        let is_even = snapshot.knowledge().within(&span).cut_keys().next().is_none();
        let actors = snapshot.codec.actors.all();
        Ok(is_even.then(|| RowSource { snapshot, span, actors, unread: [rows, indexes].into() }))
    }
}

impl RowSource {
    /// That of the snapshot, all over the ring.
    pub fn knowledge(&self) -> &Knowledge {
        self.snapshot.knowledge()
    }

    /// The actors that the rows name by index.
    pub fn actors(&self) -> Vec<Actor> {
        self.actors.clone()
    }

    /// Whether all have been read.
    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    /// What the journals have of the range.
    pub fn marks(&self) -> Result<Vec<u8>, Refusal> {
        self.snapshot.excerpt(&self.span).map_err(|error| self.snapshot.health.read_failed(error))
    }

    /// About so many more bytes. It gives none if it meets a lost payload or a larger row, which frames must carry.
    pub fn read(&mut self, bytes_max: usize, row_bytes_max: usize) -> Result<Option<RowChunk>, Refusal> {
        self.try_to_read(bytes_max, row_bytes_max).map_err(|error| self.snapshot.health.read_failed(error))
    }

    fn try_to_read(&mut self, bytes_max: usize, row_bytes_max: usize) -> Result<Option<RowChunk>, StorageError> {
        let (store, unread) = (&self.snapshot.stored.rows, self.unread.pop_front().expect("some rows are left"));
        let (mut rows, mut payload_keys, mut last) = (Vec::new(), Vec::new(), Vec::new());
        let (mut bytes, mut is_plain, stand_in_bytes) =
            (0, true, Version::stand_in(Dot::pending(Actor(0)), Actor(0)).len());
        store.scan(Table::Items, row_key::borrow(&unread), &mut |key, value| {
            if bytes >= bytes_max {
                self.unread.push_front(key.to_vec()..unread.end.clone());
                return Ok(ControlFlow::Break(()));
            }
            let mut row_bytes = key.len() + value.len();
            if let Some((_, is_head)) = row_key::glance(key) {
                let visited =
                    for_each_version(is_head, value, |_, RawVersion { actor, sequence, time_ms, payload }| {
                        match payload {
                            RawPayload::Apart(place, full_bytes) => {
                                payload_keys.push(place.row_key(key));
                                row_bytes += full_bytes;
                            }
                            RawPayload::Within(payload) if payload.len() == stand_in_bytes => {
                                let dot = Dot { actor: *self.actors.get(actor)?, sequence };
                                is_plain &= !Version { dot, time_ms, payload: payload.into() }.is_lost();
                            }
                            RawPayload::Within(_) => {}
                        }
                        Some(())
                    });
                visited.ok_or_else(|| malformed("a row is malformed"))?;
            }
            is_plain &= row_bytes <= row_bytes_max;
            if !is_plain {
                return Ok(ControlFlow::Break(()));
            }
            let shared = last.iter().zip(key).take_while(|(last, next)| last == next).count();
            put_count(&mut rows, shared);
            put_name(&mut rows, &key[shared..]);
            put_name(&mut rows, value);
            key.clone_into(&mut last);
            bytes += row_bytes;
            Ok(ControlFlow::Continue(()))
        })?;
        if !is_plain {
            return Ok(None);
        }
        payload_keys.sort();
        let values: Option<Vec<_>> = store.get_many(Table::Payloads, payload_keys.clone())?.into_iter().collect();
        let values = values.ok_or_else(|| damaged("a large payload is missing"))?;
        Ok(Some(RowChunk { rows, payloads: payload_keys.into_iter().zip(values).collect() }))
    }
}
