//! What `MESH ONCE` keeps on disk.
//!
//! The cell that runs a write saves its reply in the write's own record. A cell that forwards the write first saves
//! where it goes. Both are notes, so they stay when the key's range moves away, and both name the command.
//!
//! Either disk may be lost while the write lives on. So the write also has a receipt, which goes with it to the homes.
//! A cell that has the receipt and no reply answers `UNCERTAIN`. One that has neither runs the write again, and the
//! replicas make up for that when the two receipts meet.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Now, Position, probe};
use cellmesh_map::DiskId;
use cellmesh_mesh::View;
use cellmesh_replica::{Access, Effect, Executed, Lsn, Note, Notes, Refusal, Replica, StorageError, TokenId};
use cellmesh_resp::{Protocol, Reply};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::encode_reply;
use crate::access::DEFAULT_USER;

/// The digit is the version of the notes' format. Each value starts with the running time at which it was saved.
const PREFIX: &[u8] = b"once1/";
const RUNNING_TIME_NAME: &[u8] = b"once1-running-time";
/// At one call a minute, this passes over 140 million tokens a day.
const SWEPT_PER_CALL_MAX: usize = 100_000;

/// Stands for the cell in the receipts of shared tokens. No cell can have this name.
const CLUSTER_PORTS: &str = "*";

pub(crate) const MISUSED: &str = "ERR this token was used for another command";
const FORGOTTEN: &str = "UNCERTAIN this token's write has run, but its reply was lost with a disk";

/// A token as one user gave it. Another user's may have the same text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Token {
    pub user: Blob,
    pub text: Blob,
    /// Whether it came to a cluster port, whose client may send it again to another cell.
    pub is_shared: bool,
}

/// One try of a write with a token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub token: Token,
    /// A hash of its commands, which a repeat must match.
    pub digest: u64,
}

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

/// The two things that are saved under a token.
#[derive(Clone, Copy)]
enum Kind<'a> {
    /// Of a write that this cell asked for.
    Reply(&'a CellId),
    Binding,
}

/// What a note says of a token.
enum Found<T> {
    Same(T),
    OtherCommand,
    /// Releases up to 0.2.0 saved neither the user nor the command.
    Unowned(T),
}

pub(crate) struct Tokens {
    replica: Arc<Replica>,
    life: Duration,
    /// The cell's running time before this start. A clock that jumps must not age tokens.
    earlier_running_time: Duration,
    /// Whether any note may be [`Found::Unowned`].
    has_unowned: bool,
    /// The tokens that a connection is forwarding right now.
    claimed: Mutex<BTreeSet<Token>>,
    sweep_from: Mutex<Blob>,
}

impl Token {
    fn id(&self, origin: &CellId) -> TokenId {
        let user = Some(&*self.user).filter(|user| *user != DEFAULT_USER.as_bytes());
        let own = TokenId::new(origin, user, &self.text);
        if self.is_shared {
            TokenId { taker: own.taker, ..TokenId::new(&CLUSTER_PORTS.into(), user, &self.text) }
        } else {
            own
        }
    }

    fn note_name(&self, kind: Kind) -> Blob {
        let user = postcard::to_stdvec(&self.user).expect("a name is plain data");
        [PREFIX, b"user/", &user, &kind.path(), &self.text].concat().into()
    }

    fn unowned_note_name(&self, kind: Kind) -> Blob {
        [PREFIX, &kind.path(), &self.text].concat().into()
    }
}

impl Kind<'_> {
    fn path(self) -> Vec<u8> {
        match self {
            Self::Reply(origin) => format!("reply/{origin}/").into(),
            Self::Binding => b"sent/".into(),
        }
    }
}

impl Tokens {
    pub fn open(replica: Arc<Replica>, life: Duration) -> Result<Self, Refusal> {
        let saved = replica.note(RUNNING_TIME_NAME)?.map(|value| decode::<()>(&value)).transpose()?;
        let earlier_running_time = saved.map_or(Duration::ZERO, |(time, ())| time);
        replica.set_running_time(earlier_running_time);
        replica.settle_repeats_with(cellmesh_types::settle_repeats);
        // Those sort before the others.
        let first = replica.notes(PREFIX, b"", 1)?.pop();
        let has_unowned = first.is_some_and(|(name, _)| !name[PREFIX.len()..].starts_with(b"user/"));
        let (claimed, sweep_from) = Default::default();
        Ok(Self { replica, life, earlier_running_time, has_unowned, claimed, sweep_from })
    }

    /// What to answer instead of running the write, if `origin` has sent its token before, and the first write's dot.
    /// The keys' locks keep two tries apart.
    pub fn earlier_reply(
        &self,
        notes: &Notes,
        origin: &CellId,
        attempt: &Attempt,
        positions: &[Position],
        protocol: Protocol,
    ) -> Option<(Blob, Option<Dot>)> {
        self.saved_reply(notes, origin, attempt, positions, protocol).or_else(|| {
            notes.receipt(attempt.token.id(origin), positions)?;
            probe!("session: a receipt stops a repeat");
            Some((encode_reply(&Reply::error(FORGOTTEN), protocol), None))
        })
    }

    /// The same, if this disk ran the write.
    fn saved_reply(
        &self,
        notes: &Notes,
        origin: &CellId,
        attempt: &Attempt,
        positions: &[Position],
        protocol: Protocol,
    ) -> Option<(Blob, Option<Dot>)> {
        let refuse = |text: String| Some((encode_reply(&Reply::error(text), protocol), None));
        let found = self.find::<SavedReply>(attempt, Kind::Reply(origin), |name| Ok(notes.get(name))).transpose()?;
        let (saved, dot) = match found {
            Ok(Found::Same(saved)) => (saved, notes.receipt(attempt.token.id(origin), positions)),
            Ok(Found::OtherCommand) => return refuse(MISUSED.into()),
            Ok(Found::Unowned(saved)) => {
                // Its receipts still tell which keys it changed.
                let id = TokenId::new(origin, None, &attempt.token.text);
                match notes.receipt(id, positions) {
                    None if notes.has_receipt_anywhere(id) => return refuse(MISUSED.into()),
                    dot => (saved, dot),
                }
            }
            Err(damage) => return refuse(format!("UNCERTAIN {damage}")),
        };
        Some((saved.resp3.filter(|_| protocol == Protocol::Resp3).unwrap_or(saved.resp2), dot))
    }

    /// Saves the reply and the receipts in the write's own record.
    pub fn save(
        &self,
        notes: &mut Notes,
        origin: &CellId,
        attempt: &Attempt,
        (reply, effects): (&Reply, Vec<Effect>),
        now: Now,
    ) {
        let (resp2, resp3) = (encode_reply(reply, Protocol::Resp2), encode_reply(reply, Protocol::Resp3));
        let saved = SavedReply { resp3: (resp3 != resp2).then_some(resp3), resp2 };
        notes.put(&attempt.token.note_name(Kind::Reply(origin)), Some(self.encode(&(attempt.digest, saved), now)));
        notes.put_receipt(attempt.token.id(origin), effects);
    }

    /// Looks for a saved reply, whether the keys are served here or not. A receipt is no answer, since another cell
    /// may have the reply.
    pub fn recall(
        &self,
        origin: &CellId,
        attempt: &Attempt,
        positions: &[Position],
        protocol: Protocol,
        view: &View,
    ) -> Result<Executed<Recalled>, Refusal> {
        let Executed { value, lsn, .. } = self.replica.execute(&[], Access::Read, Now::default(), |_, notes| {
            self.saved_reply(notes, origin, attempt, positions, protocol)
        })?;
        // A cell serves only once the map names the disk that it runs on.
        let is_listed = view.attached || (!view.served.is_empty() && view.loading.is_empty());
        let disk = disk_of(&view.cell, view).filter(|_| is_listed);
        let (value, dot) = value.map_or((Recalled::Missing(disk), None), |(reply, dot)| (Recalled::Reply(reply), dot));
        Ok(Executed { value, lsn, dot })
    }

    /// Where the token was sent before. The inner error says that it went with another command.
    pub fn binding(&self, attempt: &Attempt) -> Result<Option<Result<Binding, &'static str>>, Refusal> {
        Ok(self.find(attempt, Kind::Binding, |name| self.replica.note(name))?.map(|found| match found {
            Found::Same(binding) | Found::Unowned(binding) => Ok(binding),
            Found::OtherCommand => Err(MISUSED),
        }))
    }

    fn find<T: DeserializeOwned>(
        &self,
        attempt: &Attempt,
        kind: Kind,
        note: impl Fn(&[u8]) -> Result<Option<Blob>, Refusal>,
    ) -> Result<Option<Found<T>>, Refusal> {
        if let Some(value) = note(&attempt.token.note_name(kind))? {
            let (_, (digest, saved)) = decode::<(u64, T)>(&value)?;
            return Ok(Some(if digest == attempt.digest { Found::Same(saved) } else { Found::OtherCommand }));
        }
        let unowned = if self.has_unowned { note(&attempt.token.unowned_note_name(kind))? } else { None };
        unowned.map(|value| Ok(Found::Unowned(decode(&value)?.1))).transpose()
    }

    /// Saves where tokens go. They may be sent once the returned place in the log is synced.
    pub fn bind<'a>(
        &self,
        bindings: impl Iterator<Item = (&'a Attempt, &'a CellId)>,
        view: &View,
        now: Now,
    ) -> Result<Lsn, Refusal> {
        let notes = bindings.map(|(attempt, cell)| {
            let binding = Binding { cell: cell.clone(), disk: disk_of(cell, view) };
            let value = Some(self.encode(&(attempt.digest, binding), now));
            Note { name: attempt.token.note_name(Kind::Binding), value }
        });
        self.replica.put_notes(notes.collect())
    }

    /// Forgets where a token went, once it is sure that it did not run there.
    pub fn unbind(&self, token: &Token) -> Result<Lsn, Refusal> {
        let unowned = self.has_unowned.then(|| token.unowned_note_name(Kind::Binding));
        let names = unowned.into_iter().chain([token.note_name(Kind::Binding)]);
        self.replica.put_notes(names.map(|name| Note { name, value: None }).collect())
    }

    /// Claims all the tokens, or none if another connection is working on one.
    pub fn claim<'a>(&self, tokens: impl IntoIterator<Item = &'a Token> + Copy) -> bool {
        let mut claimed = self.claimed.lock();
        let are_free = !tokens.into_iter().any(|token| claimed.contains(token));
        if are_free {
            claimed.extend(tokens.into_iter().cloned());
        }
        are_free
    }

    pub fn release<'a>(&self, tokens: impl IntoIterator<Item = &'a Token>) {
        let mut claimed = self.claimed.lock();
        tokens.into_iter().for_each(|token| _ = claimed.remove(token));
    }

    /// Saves the running time, and deletes some of the tokens that have had their life.
    pub fn maintain(&self, now: Now) -> Result<(), Refusal> {
        self.replica.retry_repeats(now);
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
