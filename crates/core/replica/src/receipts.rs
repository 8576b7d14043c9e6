//! Receipts: which write a client's token stood for, so that a cell which has the write knows a repeat of it.
//!
//! A write has a receipt at each key that it changed, since its keys travel apart. They are saved in the write's own
//! record, and links send them ahead of the first frame that may carry the write. A key that is fetched comes with its
//! receipts. So they need no sync of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Knowledge, Position, RING, Span, Vector};
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Note, Notes, Refusal, Replica, StorageError};

/// Then the dot and the position. The digit is the version of the format.
const BY_DOT: &[u8] = b"receipt1/dot/";
/// Then the token's fingerprint and the position, so that a cell can speak only for its own keys. The value is the dot.
const BY_TOKEN: &[u8] = b"receipt1/token/";
/// Then the position and the dot, so that a fetch finds the receipts of one key. The value is the token.
const BY_POSITION: &[u8] = b"receipt1/position/";
/// Then the position. It is the name that a receipt has in its write's record, which is encoded before the write has its dot.
const OF_THIS_WRITE: &[u8] = b"receipt1/this/";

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
pub struct TokenId {
    taker: Taker,
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
}

impl TokenId {
    /// The one for this text at this cell. The default user has no name here.
    pub fn new(cell: &CellId, user: Option<&[u8]>, text: &[u8]) -> Self {
        let seed = user.into_iter().fold(xxh3_64(cell.as_str().as_bytes()), |seed, user| xxh3_64_with_seed(user, seed));
        Self { taker: Taker::of(cell), fingerprint: xxh3_64_with_seed(text, seed) }
    }

    fn note_name(self, position: Position) -> Blob {
        name_under(BY_TOKEN, [self.fingerprint, position.0])
    }
}

/// Says that a token's write has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The write.
    pub dot: Dot,
    /// Where one of the keys that it changed lies.
    pub position: Position,
    /// Its token.
    pub token: TokenId,
}

/// A place in the order of all receipts, which is by dot and then by position. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptCursor([u64; 3]);

const END: ReceiptCursor = ReceiptCursor([u64::MAX; 3]);

impl ReceiptCursor {
    fn at(dot: Dot, position: Position) -> Self {
        Self([dot.actor.0, dot.sequence, position.0])
    }

    fn before(actor: Actor, sequence: u64) -> Self {
        Self([actor.0, sequence, 0])
    }

    /// The place just after a receipt.
    pub fn after(receipt: &Receipt) -> Self {
        let (position, carry) = receipt.position.0.overflowing_add(1);
        Self([receipt.dot.actor.0, receipt.dot.sequence.saturating_add(carry.into()), position])
    }

    fn note_name(self) -> Blob {
        name_under(BY_DOT, self.0)
    }
}

/// A stretch of one actor's receipts that is still to be read.
#[derive(Clone, Copy, Debug)]
pub struct UnreadReceipts {
    from: ReceiptCursor,
    until: ReceiptCursor,
}

/// The value of a note under [`BY_DOT`].
#[derive(Serialize, Deserialize)]
struct Saved {
    /// The cell's running time.
    seconds: u64,
    token: TokenId,
}

/// Tells where there are no receipts, so that links seldom read the store.
#[derive(Default)]
pub(crate) struct ReceiptIndex {
    seconds: u64,
    /// What some other core cell has been seen to have on its disk.
    copied: Knowledge,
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

fn name_under<const N: usize>(prefix: &[u8], words: [u64; N]) -> Blob {
    [prefix, words.map(u64::to_be_bytes).as_flattened()].concat().into()
}

/// The words that a name ends with.
fn words_in<const N: usize>(name: &[u8]) -> [u64; N] {
    name.as_rchunks().1.last_chunk().map_or([0; N], |words| words.map(u64::from_be_bytes))
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T, StorageError> {
    Ok(postcard::from_bytes(value)?)
}

impl Notes<'_> {
    /// Gives the command's write a receipt at each key that it changes.
    pub fn put_receipt(&mut self, token: TokenId) {
        self.receipt = Some(token);
    }

    /// The dot of the token's write to these keys, wherever it ran.
    pub fn receipt(&self, token: TokenId, positions: &[Position]) -> Option<Dot> {
        positions.iter().find_map(|position| decode(&self.get(&token.note_name(*position))?).ok())
    }

    /// Whether the token has a receipt at any key.
    pub fn has_receipt_anywhere(&self, token: TokenId) -> bool {
        self.replica.notes(&name_under(BY_TOKEN, [token.fingerprint]), b"", 1).is_ok_and(|found| !found.is_empty())
    }
}

impl Replica {
    /// The note for one key in the record of a write.
    pub(crate) fn receipt_note(&self, token: TokenId, position: Position) -> Note {
        Note::encoding(
            &name_under(OF_THIS_WRITE, [position.0]),
            &Saved { seconds: self.receipts.read().seconds, token },
        )
    }

    /// Files the receipts among a write's notes under the write's dot.
    pub(crate) fn file_receipts(&self, notes: &mut Vec<Note>, dot: Dot) {
        for note in notes.extract_if(.., |note| note.name.starts_with(OF_THIS_WRITE)).collect_vec() {
            if let Some(Ok(Saved { seconds, token })) = note.value.as_deref().map(decode) {
                notes.extend(Receipt { dot, position: Position(words_in::<1>(&note.name)[0]), token }.notes(seconds));
                self.receipts.write().add(dot, token.taker);
            }
        }
    }

    /// Saves receipts from another cell.
    pub fn add_receipts(&self, receipts: &[Receipt]) -> Result<(), Refusal> {
        let seconds = self.receipts.read().seconds;
        self.put_notes(receipts.iter().flat_map(|receipt| receipt.notes(seconds)).collect())?;
        let mut index = self.receipts.write();
        receipts.iter().for_each(|receipt| index.add(receipt.dot, receipt.token.taker));
        Ok(())
    }

    /// Whether there may be any.
    pub fn has_receipts(&self) -> bool {
        !self.receipts.read().actors.is_empty()
    }

    /// The stretches that may have receipts which `upto` covers and `base` does not, in order. With a taker, only that
    /// one's receipts count.
    pub fn receipt_stretches(&self, base: &Knowledge, upto: &Knowledge, taker: Option<Taker>) -> Vec<UnreadReceipts> {
        let (index, mut stretches) = (self.receipts.read(), BTreeMap::new());
        for (_, before, known) in base.gains(upto) {
            for Dot { actor, sequence: last } in known.beyond(before) {
                let Some(latest) = index.actors.get(&actor) else { continue };
                let of_taker = |taker| latest.since_start.get(&taker).copied().unwrap_or(0).max(latest.at_start);
                let (first, last) = (before.get(actor), last.min(taker.map_or(latest.of_all, of_taker)));
                if last > first {
                    let stretch = stretches.entry(actor).or_insert((first, last));
                    *stretch = (first.min(stretch.0), last.max(stretch.1));
                }
            }
        }
        let unread = |(actor, (first, last)): (Actor, (u64, u64))| UnreadReceipts {
            from: ReceiptCursor::before(actor, first + 1),
            until: ReceiptCursor::before(actor, last.saturating_add(1)),
        };
        stretches.into_iter().map(unread).collect()
    }

    /// Takes up to so many receipts off the stretches. It gives fewer only if no stretch is left.
    pub fn read_receipts(&self, unread: &mut Vec<UnreadReceipts>, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        let mut receipts = Vec::new();
        while receipts.len() < count_max
            && let Some(UnreadReceipts { from, until }) = unread.pop()
        {
            let page = self.saved_receipts(from, until, count_max - receipts.len())?;
            receipts.extend(page.into_iter().map(|(receipt, _)| receipt));
            let last = receipts.last().filter(|_| receipts.len() == count_max);
            unread.extend(last.map(|last| UnreadReceipts { from: ReceiptCursor::after(last), until }));
        }
        Ok(receipts)
    }

    /// The first receipts of any actor, in order, from this place on.
    pub fn receipts_from(&self, from: ReceiptCursor, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        self.read_receipts(&mut vec![UnreadReceipts { from, until: END }], count_max)
    }

    /// Up to so many receipts of the writes to one position that `upto` covers and `base` does not.
    pub fn receipts_at(
        &self,
        position: Position,
        base: &Vector,
        upto: &Vector,
        count_max: usize,
    ) -> Result<Vec<Receipt>, Refusal> {
        let [base, upto] = [base, upto].map(|known| vec![(RING.clone(), known.clone())].into());
        let name_at = |ReceiptCursor([actor, sequence, _])| name_under(BY_POSITION, [position.0, actor, sequence]);
        let (mut receipts, mut next_actor) = (Vec::new(), 0);
        for UnreadReceipts { from, until } in self.receipt_stretches(&base, &upto, None) {
            let actor = from.0[0];
            // Few of the actors have written any one key, so one look skips most of them.
            if next_actor <= actor {
                let Some((name, _)) = self.notes_between(&name_at(from), &name_at(END), 1)?.pop() else { break };
                [next_actor, _] = words_in(&name);
            }
            if next_actor == actor {
                for (name, token) in self.notes_between(&name_at(from), &name_at(until), count_max - receipts.len())? {
                    let dot = Dot { actor: Actor(actor), sequence: words_in::<1>(&name)[0] };
                    receipts.push(Receipt { dot, position, token: decode(&token)? });
                }
            }
        }
        Ok(receipts)
    }

    /// Whether the token's write to these keys has run anywhere. They need not be served here.
    pub fn has_receipt(&self, token: TokenId, positions: &[Position]) -> Result<bool, Refusal> {
        let has_receipt = Notes::new(self).receipt(token, positions).is_some();
        self.health.check_readable().map(|()| has_receipt)
    }

    /// All the receipts that the knowledge covers, a page at a time.
    pub fn receipts_in<'a>(&'a self, known: &'a Knowledge) -> impl Iterator<Item = Result<Vec<Receipt>, Refusal>> + 'a {
        const PAGE_RECEIPTS: usize = 16_384;
        let mut unread = self.receipt_stretches(&Knowledge::default(), known, None);
        std::iter::from_fn(move || {
            let page = (!unread.is_empty()).then(|| self.read_receipts(&mut unread, PAGE_RECEIPTS))?;
            Some(page.map(|page| page.into_iter().filter(|receipt| receipt.is_in(known)).collect()))
        })
    }

    /// Each with the running time at which it was saved.
    fn saved_receipts(
        &self,
        from: ReceiptCursor,
        until: ReceiptCursor,
        count_max: usize,
    ) -> Result<Vec<(Receipt, u64)>, Refusal> {
        let read = |(name, value): (Blob, Blob)| {
            let ([actor, sequence, position], Saved { seconds, token }) = (words_in(&name), decode(&value)?);
            Ok((Receipt { dot: Dot { actor: Actor(actor), sequence }, position: Position(position), token }, seconds))
        };
        self.notes_between(&from.note_name(), &until.note_name(), count_max)?.into_iter().map(read).collect()
    }

    /// The first receipts of an actor, from a sequence number on.
    fn receipts_of(&self, actor: Actor, sequence: u64, count_max: usize) -> Result<Vec<(Receipt, u64)>, Refusal> {
        self.saved_receipts(ReceiptCursor::before(actor, sequence), ReceiptCursor::before(actor, u64::MAX), count_max)
    }

    /// Finds each actor's last receipt by halving, since the store is read only forwards.
    pub(crate) fn load_receipts(&self) -> Result<(), Refusal> {
        const SEQUENCE_BITS: u32 = 48;
        let mut from = ReceiptCursor::default();
        while let Some(Receipt { dot: Dot { actor, sequence: mut last }, .. }) = self.receipts_from(from, 1)?.pop() {
            for bit in (0..SEQUENCE_BITS).rev() {
                let further = self.receipts_of(actor, last.saturating_add(1 << bit), 1)?.pop();
                last = further.map_or(last, |(receipt, _)| receipt.dot.sequence);
            }
            let latest = Latest { of_all: last, at_start: last, since_start: BTreeMap::new() };
            self.receipts.write().actors.insert(actor, latest);
            let Some(next) = actor.0.checked_add(1) else { break };
            from = ReceiptCursor::before(Actor(next), 0);
        }
        Ok(())
    }

    /// Notes what another core cell has on its disk.
    pub fn note_copied(&self, known: &Knowledge) {
        self.receipts.write().copied.join(known);
    }

    /// The writes whose receipts do not depend on this disk alone. It starts empty in each run.
    pub fn copied<'a>(&self, spans: impl IntoIterator<Item = &'a Span>) -> Knowledge {
        self.receipts.read().copied.over(spans)
    }

    /// Says how long the cell has run over all its starts, which new receipts are marked with.
    pub fn set_running_time(&self, running_time: Duration) {
        self.receipts.write().seconds = running_time.as_secs() + 1;
    }

    /// Deletes up to so many receipts that were saved before this running time.
    pub fn expire_receipts(&self, cutoff: Duration, count_max: usize) -> Result<(), Refusal> {
        let (actors, mut deletions) = (Vec::from_iter(self.receipts.read().actors.keys().copied()), Vec::new());
        let is_old = |(_, seconds): &(Receipt, u64)| *seconds < cutoff.as_secs();
        for actor in actors {
            if self.receipts_of(actor, 0, 1)?.first().is_some_and(is_old) {
                let page = self.receipts_of(actor, 0, count_max - deletions.len() / 3)?;
                let notes = page.into_iter().take_while(is_old).flat_map(|(receipt, seconds)| receipt.notes(seconds));
                deletions.extend(notes.map(|note| Note { value: None, ..note }));
            }
        }
        if deletions.is_empty() { Ok(()) } else { self.put_notes(deletions).map(drop) }
    }
}

impl Receipt {
    /// Those under [`BY_DOT`], [`BY_TOKEN`] and [`BY_POSITION`].
    fn notes(&self, seconds: u64) -> [Note; 3] {
        let Self { dot, position, token } = *self;
        [
            Note::encoding(&ReceiptCursor::at(dot, position).note_name(), &Saved { seconds, token }),
            Note::encoding(&token.note_name(position), &dot),
            Note::encoding(&name_under(BY_POSITION, [position.0, dot.actor.0, dot.sequence]), &token),
        ]
    }

    /// Whether the knowledge covers its write.
    pub fn is_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.at(&Border::before(self.position)).has(self.dot)
    }

    /// Who took its token.
    pub fn taker(&self) -> Taker {
        self.token.taker
    }
}
