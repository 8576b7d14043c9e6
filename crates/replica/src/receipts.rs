//! Receipts: which write a client's token stood for, so that a cell which has the write knows a repeat of it.
//!
//! A receipt is saved in its write's own record, and links send it ahead of the first frame that may carry the write.
//! A key that is fetched comes with its receipts. So they need no sync of their own: a home whose knowledge covers a
//! dot has that dot's receipt.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Frame, Knowledge, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Note, Notes, Refusal, Replica, StorageError};

/// Then the dot. The digit is the version of the format.
const BY_DOT: &[u8] = b"receipt1/dot/";
/// Then the token's fingerprint and the position, so that a cell can speak only for its own keys.
/// Only for writes that ran elsewhere: those that ran here have their replies.
const BY_TOKEN: &[u8] = b"receipt1/token/";
/// Then the position and the dot, so that a fetch finds the receipts of one key. The value is the token.
const BY_POSITION: &[u8] = b"receipt1/position/";
/// The name that a receipt has in its write's record, which is encoded before the write has its dot.
const OF_THIS_WRITE: &[u8] = b"receipt1/this";

/// Stands for the cell that a client gave a token to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Taker(#[serde(with = "postcard::fixint::le")] u32);

impl Taker {
    /// The one for this cell. Two cells that share one are only sent each other's receipts.
    pub fn of(cell: &CellId) -> Self {
        Self(xxh3_64(cell.as_str().as_bytes()) as u32)
    }
}

/// Stands for a token that a client gave to one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    taker: Taker,
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
}

impl Token {
    /// The one for these bytes at this cell.
    pub fn new(cell: &CellId, bytes: &[u8]) -> Self {
        let taker = Taker::of(cell);
        Self { taker, fingerprint: xxh3_64_with_seed(bytes, xxh3_64(cell.as_str().as_bytes())) }
    }

    fn note_name(self, position: Position) -> Blob {
        [BY_TOKEN, &self.fingerprint.to_be_bytes(), &position.0.to_be_bytes()].concat().into()
    }
}

/// Says that a token's write has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The write.
    pub dot: Dot,
    /// Where its first key lies.
    pub position: Position,
    /// Its token.
    pub token: Token,
}

/// The value of a note under [`BY_DOT`].
#[derive(Serialize, Deserialize)]
struct Saved {
    /// The cell's running time.
    seconds: u64,
    position: Position,
    token: Token,
}

/// Tells where there are no receipts, so that links seldom read the store.
#[derive(Default)]
pub(crate) struct ReceiptIndex {
    seconds: u64,
    is_only_home: bool,
    actors: BTreeMap<Actor, Latest>,
}

/// The highest sequence numbers among an actor's receipts.
#[derive(Default)]
struct Latest {
    of_all: u64,
    at_start: u64,
    since_start: BTreeMap<Taker, u64>,
}

impl ReceiptIndex {
    fn add(&mut self, dot: Dot, taker: Taker) {
        let latest = self.actors.entry(dot.actor).or_default();
        for sequence in [&mut latest.of_all, latest.since_start.entry(taker).or_default()] {
            *sequence = dot.sequence.max(*sequence);
        }
    }
}

fn name_of(dot: Dot) -> Blob {
    [BY_DOT, &dot.actor.0.to_be_bytes(), &dot.sequence.to_be_bytes()].concat().into()
}

fn name_at(position: Position, dot: Dot) -> Blob {
    [BY_POSITION, &position.0.to_be_bytes(), &name_of(dot)[BY_DOT.len()..]].concat().into()
}

/// The dot that a name ends with.
fn dot_in(name: &[u8]) -> Dot {
    let dot = name.last_chunk().map_or(0, |bytes| u128::from_be_bytes(*bytes));
    Dot { actor: Actor((dot >> 64) as u64), sequence: dot as u64 }
}

fn as_receipts(page: Vec<(Dot, Saved)>) -> Vec<Receipt> {
    page.into_iter().map(|(dot, Saved { position, token, .. })| Receipt { dot, position, token }).collect()
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, StorageError> {
    Ok(postcard::from_bytes(value)?)
}

impl Notes<'_> {
    /// Gives the command's write a receipt, if it changes anything.
    pub fn put_receipt(&mut self, token: Token) {
        self.receipt = Some(token);
    }

    /// Whether the token's write to these keys ran at another cell, or on a disk of this one that is lost.
    pub fn has_receipt(&self, token: Token) -> bool {
        self.positions.iter().any(|position| self.get(&token.note_name(*position)).is_some())
    }
}

impl Replica {
    /// The note for the record of a write.
    pub(crate) fn receipt_note(&self, token: Token, position: Position) -> Note {
        Note::encoding(OF_THIS_WRITE, &Saved { seconds: self.receipts.read().seconds, position, token })
    }

    /// Files the receipt among a write's notes under the write's dot.
    pub(crate) fn file_receipt(&self, notes: &mut Vec<Note>, dot: Dot) {
        if let Some(note) = notes.last_mut().filter(|note| *note.name == *OF_THIS_WRITE)
            && let Some(Ok(saved)) = note.value.as_deref().map(decode::<Saved>)
        {
            note.name = name_of(dot);
            notes.push(Note::encoding(&name_at(saved.position, dot), &saved.token));
            self.receipts.write().add(dot, saved.token.taker);
        }
    }

    /// Saves receipts from another cell.
    pub fn add_receipts(&self, receipts: &[Receipt]) -> Result<(), Refusal> {
        let seconds = self.receipts.read().seconds;
        let notes = receipts.iter().flat_map(|&Receipt { dot, position, token }| {
            [
                Note::encoding(&name_of(dot), &Saved { seconds, position, token }),
                Note::encoding(&token.note_name(position), &()),
                Note::encoding(&name_at(position, dot), &token),
            ]
        });
        self.put_notes(notes.collect())?;
        let mut index = self.receipts.write();
        receipts.iter().for_each(|receipt| index.add(receipt.dot, receipt.token.taker));
        Ok(())
    }

    /// Whether there may be any.
    pub fn has_receipts(&self) -> bool {
        !self.receipts.read().actors.is_empty()
    }

    /// The stretches of dots, each after its first and up to its last, that may have receipts which `upto` covers and
    /// `base` does not. With a taker, only that one's receipts count.
    pub fn receipt_stretches(&self, base: &Knowledge, upto: &Knowledge, taker: Option<Taker>) -> Vec<(Dot, u64)> {
        let (index, mut stretches) = (self.receipts.read(), BTreeMap::new());
        for (span, known) in upto.iter() {
            for (_, before) in base.pieces(span) {
                for (actor, last, first) in known.pairs(&before).filter(|(_, last, first)| last > first) {
                    let Some(latest) = index.actors.get(&actor) else { continue };
                    let of_taker = |taker| latest.since_start.get(&taker).copied().unwrap_or(0).max(latest.at_start);
                    let last = last.min(taker.map_or(latest.of_all, of_taker));
                    if last > first {
                        let stretch = stretches.entry(actor).or_insert((first, last));
                        *stretch = (first.min(stretch.0), last.max(stretch.1));
                    }
                }
            }
        }
        stretches.into_iter().map(|(actor, (sequence, last))| (Dot { actor, sequence }, last)).collect()
    }

    /// The first receipts of the dot's actor that come after it.
    pub fn receipts_after(&self, dot: Dot, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        self.saved_receipts(Dot { sequence: dot.sequence + 1, ..dot }, true, count_max).map(as_receipts)
    }

    /// The first receipts of any actor, in order, from this dot on.
    pub fn receipts_from(&self, dot: Dot, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        self.saved_receipts(dot, false, count_max).map(as_receipts)
    }

    /// Up to so many receipts of the writes to one position that a frame has beyond its base.
    pub fn receipts_at(&self, position: Position, frame: &Frame, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        let [base, upto] = [&frame.base, &frame.upto].map(|known| vec![(frame.span.clone(), known.clone())].into());
        let (mut receipts, mut next_actor) = (Vec::new(), Actor(0));
        for (after, last) in self.receipt_stretches(&base, &upto, None) {
            let from = name_at(position, Dot { sequence: after.sequence + 1, ..after });
            let [of_position, of_actor] = [1, 2].map(|words| &from[..BY_POSITION.len() + words * size_of::<u64>()]);
            // Few of the actors have written any one key, so one look skips most of them.
            if next_actor <= after.actor {
                let Some((name, _)) = self.notes(of_position, &from, 1)?.pop() else { break };
                next_actor = dot_in(&name).actor;
            }
            if next_actor == after.actor && receipts.len() < count_max {
                let count = (count_max - receipts.len()).min((last - after.sequence) as usize);
                for (name, token) in self.notes(of_actor, &from, count)? {
                    let receipt = Receipt { dot: dot_in(&name), position, token: decode(&token)? };
                    receipts.extend(Some(receipt).filter(|receipt| receipt.dot.sequence <= last));
                }
            }
        }
        Ok(receipts)
    }

    /// As [`Notes::has_receipt`], for keys that need not be served here.
    pub fn has_receipt(&self, token: Token, positions: &[Position]) -> Result<bool, Refusal> {
        let has_receipt = Notes::new(self, positions).has_receipt(token);
        self.health.check_readable().map(|()| has_receipt)
    }

    /// All the receipts that the knowledge covers, a page at a time.
    pub fn receipts_in<'a>(&'a self, known: &'a Knowledge) -> impl Iterator<Item = Result<Vec<Receipt>, Refusal>> + 'a {
        const PAGE_RECEIPTS: usize = 16_384;
        let mut unread = self.receipt_stretches(&Knowledge::default(), known, None);
        std::iter::from_fn(move || {
            let (after, last) = unread.pop()?;
            Some(self.receipts_after(after, PAGE_RECEIPTS).map(|mut page| {
                unread.extend(page.last().map(|receipt| (receipt.dot, last)).filter(|(dot, _)| dot.sequence < last));
                page.retain(|receipt| receipt.is_in(known));
                page
            }))
        })
    }

    fn saved_receipts(&self, from: Dot, is_of_actor: bool, count_max: usize) -> Result<Vec<(Dot, Saved)>, Refusal> {
        let from = name_of(from);
        let prefix = &from[..BY_DOT.len() + if is_of_actor { size_of::<u64>() } else { 0 }];
        let read = |(name, value): (Blob, Blob)| Ok((dot_in(&name), decode(&value)?));
        self.notes(prefix, &from, count_max)?.into_iter().map(read).collect()
    }

    /// Finds each actor's last receipt by halving, since the store is read only forwards.
    pub(crate) fn load_receipts(&self) -> Result<(), Refusal> {
        const SEQUENCE_BITS: u32 = 48;
        let mut from = Dot { actor: Actor(0), sequence: 0 };
        while let Some((mut last, _)) = self.saved_receipts(from, false, 1)?.pop() {
            for bit in (0..SEQUENCE_BITS).rev() {
                let further = Dot { sequence: last.sequence.saturating_add(1 << bit), ..last };
                last = self.saved_receipts(further, true, 1)?.pop().map_or(last, |(dot, _)| dot);
            }
            let latest = Latest { of_all: last.sequence, at_start: last.sequence, since_start: BTreeMap::new() };
            self.receipts.write().actors.insert(last.actor, latest);
            let Some(next) = last.actor.0.checked_add(1) else { break };
            from.actor = Actor(next);
        }
        Ok(())
    }

    /// Says whether some range has no other home, so that its holders are all that could give its receipts back.
    pub fn set_only_home(&self, is_only_home: bool) {
        self.receipts.write().is_only_home = is_only_home;
    }

    /// What [`Self::set_only_home`] last said.
    pub fn is_only_home(&self) -> bool {
        self.receipts.read().is_only_home
    }

    /// Says how long the cell has run over all its starts, which new receipts are marked with.
    pub fn set_running_time(&self, running_time: Duration) {
        self.receipts.write().seconds = running_time.as_secs() + 1;
    }

    /// Deletes up to so many receipts that were saved before this running time.
    pub fn expire_receipts(&self, cutoff: Duration, count_max: usize) -> Result<(), Refusal> {
        let (actors, mut deletions) = (Vec::from_iter(self.receipts.read().actors.keys().copied()), Vec::new());
        let is_old = |(_, saved): &(Dot, Saved)| saved.seconds < cutoff.as_secs();
        for actor in actors {
            let first = Dot { actor, sequence: 0 };
            if self.saved_receipts(first, true, 1)?.first().is_some_and(is_old) {
                let page = self.saved_receipts(first, true, count_max - deletions.len() / 3)?;
                let names = page.into_iter().take_while(is_old).flat_map(|(dot, Saved { position, token, .. })| {
                    [name_of(dot), token.note_name(position), name_at(position, dot)]
                });
                deletions.extend(names.map(|name| Note { name, value: None }));
            }
        }
        if deletions.is_empty() { Ok(()) } else { self.put_notes(deletions).map(drop) }
    }
}

impl Receipt {
    /// Whether the knowledge covers its write.
    pub fn is_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.at(&Border::before(self.position)).has(self.dot)
    }

    /// Who took its token.
    pub fn taker(&self) -> Taker {
        self.token.taker
    }
}
