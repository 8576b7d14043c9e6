//! What `MESH ONCE` keeps on disk.
//!
//! The cell that runs a write saves its reply in the write's own record. A cell that forwards the write first saves
//! where it goes. Both are notes, so they stay when the key's range moves away.
//!
//! Either disk may be lost while the write lives on. So the write also has a receipt, which goes with it to the homes.
//! A cell that has the receipt and no reply answers `UNCERTAIN`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Now, Position, probe};
use cellmesh_map::DiskId;
use cellmesh_mesh::View;
use cellmesh_replica::{Access, Executed, Lsn, Note, Notes, Refusal, Replica, StorageError, Token};
use cellmesh_resp::{Protocol, Reply};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::encode_reply;

/// The digit is the version of the notes' format. Each value starts with the running time at which it was saved.
const PREFIX: &[u8] = b"once1/";
const RUNNING_TIME_NAME: &[u8] = b"once1-running-time";
/// At one call a minute, this passes over 140 million tokens a day.
const SWEPT_PER_CALL_MAX: usize = 100_000;

/// The cell that a token's write was sent to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Binding {
    pub cell: CellId,
    /// On another disk, the cell no longer knows whether it ran the write.
    pub disk: Option<DiskId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Recalled {
    Reply(Blob),
    /// This disk has not run it. It is unnamed while the cell cannot vouch for it.
    Missing(Option<DiskId>),
}

#[derive(Serialize, Deserialize)]
struct SavedReply {
    resp2: Blob,
    /// Only if it differs.
    resp3: Option<Blob>,
}

pub(crate) struct Tokens {
    replica: Arc<Replica>,
    life: Duration,
    /// The cell's running time before this start. A clock that jumps must not age tokens.
    earlier_running_time: Duration,
    /// The tokens that a connection is forwarding right now.
    claimed: Mutex<BTreeSet<Blob>>,
    sweep_from: Mutex<Blob>,
}

impl Tokens {
    pub fn open(replica: Arc<Replica>, life: Duration) -> Result<Self, Refusal> {
        let saved = replica.note(RUNNING_TIME_NAME)?.map(|value| decode::<()>(&value)).transpose()?;
        let earlier_running_time = saved.map_or(Duration::ZERO, |(time, ())| time);
        replica.set_running_time(earlier_running_time);
        Ok(Self { replica, life, earlier_running_time, claimed: Mutex::default(), sweep_from: Mutex::default() })
    }

    /// The reply from the first time that `origin` sent this token, and the dot if it wrote. The keys' locks keep two
    /// tries apart.
    pub fn saved_reply(
        notes: &Notes,
        origin: &CellId,
        token: &[u8],
        positions: &[Position],
        protocol: Protocol,
    ) -> Option<(Blob, Option<Dot>)> {
        let (saved, dot) = (notes.get(&reply_name(origin, token)), notes.receipt(Token::new(origin, token), positions));
        let Some(saved) = saved else { return dot.map(|_| (Self::forgotten(protocol), None)) };
        let reply = match decode::<SavedReply>(&saved) {
            Ok((_, SavedReply { resp3: Some(reply), .. })) if protocol == Protocol::Resp3 => reply,
            Ok((_, saved)) => saved.resp2,
            Err(damage) => encode_reply(&Reply::error(format!("UNCERTAIN {damage}")), protocol),
        };
        Some((reply, dot))
    }

    /// The reply to a token that has a receipt here, and no more.
    pub fn forgotten(protocol: Protocol) -> Blob {
        probe!("session: a receipt stops a repeat");
        encode_reply(
            &Reply::error("UNCERTAIN this token's write has run, but its reply was lost with a disk"),
            protocol,
        )
    }

    pub fn save_reply(&self, notes: &mut Notes, origin: &CellId, token: &[u8], reply: &Reply, now: Now) {
        let (resp2, resp3) = (encode_reply(reply, Protocol::Resp2), encode_reply(reply, Protocol::Resp3));
        let saved = SavedReply { resp3: (resp3 != resp2).then_some(resp3), resp2 };
        notes.put(&reply_name(origin, token), Some(self.encode(&saved, now)));
        notes.put_receipt(Token::new(origin, token));
    }

    pub fn recall(
        &self,
        origin: &CellId,
        token: &[u8],
        positions: &[Position],
        protocol: Protocol,
        view: &View,
    ) -> Result<Executed<Recalled>, Refusal> {
        let Executed { value, lsn, .. } = self.replica.execute(&[], Access::Read, Now::default(), |_, notes| {
            // A receipt is no answer here, since another cell may have the reply.
            notes.get(&reply_name(origin, token))?;
            Self::saved_reply(notes, origin, token, positions, protocol)
        })?;
        // A cell serves only once the map names the disk that it runs on.
        let is_listed = view.attached || (!view.served.is_empty() && view.loading.is_empty());
        let disk = disk_of(&view.cell, view).filter(|_| is_listed);
        let (value, dot) = value.map_or((Recalled::Missing(disk), None), |(reply, dot)| (Recalled::Reply(reply), dot));
        Ok(Executed { value, lsn, dot })
    }

    pub fn binding(&self, token: &[u8]) -> Result<Option<Binding>, Refusal> {
        self.replica.note(&binding_name(token))?.map(|value| Ok(decode(&value)?.1)).transpose()
    }

    /// Saves where tokens go. They may be sent once the returned place in the log is synced.
    pub fn bind<'a>(
        &self,
        bindings: impl Iterator<Item = (&'a Blob, &'a CellId)>,
        view: &View,
        now: Now,
    ) -> Result<Lsn, Refusal> {
        let notes = bindings.map(|(token, cell)| {
            let binding = Binding { cell: cell.clone(), disk: disk_of(cell, view) };
            Note { name: binding_name(token), value: Some(self.encode(&binding, now)) }
        });
        self.replica.put_notes(notes.collect())
    }

    /// Forgets where a token went, once it is sure that it did not run there.
    pub fn unbind(&self, token: &[u8]) -> Result<Lsn, Refusal> {
        self.replica.put_notes(vec![Note { name: binding_name(token), value: None }])
    }

    /// Claims all the tokens, or none if another connection is working on one.
    pub fn claim<'a>(&self, tokens: impl IntoIterator<Item = &'a Blob> + Copy) -> bool {
        let mut claimed = self.claimed.lock();
        let are_free = !tokens.into_iter().any(|token| claimed.contains(token));
        if are_free {
            claimed.extend(tokens.into_iter().cloned());
        }
        are_free
    }

    pub fn release<'a>(&self, tokens: impl IntoIterator<Item = &'a Blob>) {
        let mut claimed = self.claimed.lock();
        tokens.into_iter().for_each(|token| _ = claimed.remove(token));
    }

    /// Saves the running time, and deletes some of the tokens that have had their life.
    pub fn maintain(&self, now: Now) -> Result<(), Refusal> {
        let mut from = self.sweep_from.lock();
        let cutoff = (self.earlier_running_time + now.uptime).checked_sub(self.life);
        self.replica.set_running_time(self.earlier_running_time + now.uptime);
        if let Some(cutoff) = cutoff {
            self.replica.expire_receipts(cutoff, SWEPT_PER_CALL_MAX)?;
        }
        let page = self.replica.notes(PREFIX, &from, if cutoff.is_some() { SWEPT_PER_CALL_MAX } else { 1 })?;
        if page.is_empty() && from.is_empty() && !self.replica.has_receipts() {
            return Ok(());
        }
        *from = page.get(SWEPT_PER_CALL_MAX - 1).map(|(name, _)| name.clone()).unwrap_or_default();
        let mut changes = vec![Note { name: RUNNING_TIME_NAME.into(), value: Some(self.encode(&(), now)) }];
        for (name, value) in page {
            if Some(decode::<()>(&value)?.0) < cutoff {
                changes.push(Note { name, value: None });
            }
        }
        self.replica.put_notes(changes).map(drop)
    }

    fn encode(&self, value: &impl Serialize, now: Now) -> Blob {
        let seconds = (self.earlier_running_time + now.uptime).as_secs() + 1;
        postcard::to_stdvec(&(seconds, value)).expect("notes are plain data").into()
    }
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<(Duration, T), StorageError> {
    let (seconds, value) = postcard::from_bytes(value)?;
    Ok((Duration::from_secs(seconds), value))
}

fn disk_of(cell: &CellId, view: &View) -> Option<DiskId> {
    view.map.as_ref()?.cell(cell)?.disk
}

fn reply_name(origin: &CellId, token: &[u8]) -> Blob {
    [PREFIX, b"reply/", origin.as_str().as_bytes(), b"/", token].concat().into()
}

fn binding_name(token: &[u8]) -> Blob {
    [PREFIX, b"sent/", token].concat().into()
}
