//! A receipt, and the three notes that it is stored as.

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Knowledge, Position, Span};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::store::put;
use crate::{Note, StorageError};

/// Then the dot and the position. The value is [`Saved`]. The digit is the version of the format.
pub(super) const BY_DOT: &[u8] = b"receipt1/dot/";
/// Then the token's fingerprint and the position, so that a cell can speak only for its own keys. The value is the dot
/// of each write that the token has made there.
pub(super) const BY_TOKEN: &[u8] = b"receipt1/token/";
/// Then the position and the dot, so that a fetch finds the receipts of one key. The value is the token and the effects.
pub(super) const BY_POSITION: &[u8] = b"receipt1/position/";
/// Then the position. It is the name that a receipt has in its write's record, which is encoded before the write has its dot.
pub(super) const OF_THIS_WRITE: &[u8] = b"receipt1/this/";

/// Stands for the cell that a client gave a token to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Taker(#[serde(with = "postcard::fixint::le")] u32);

impl Taker {
    /// The one for this cell. Two cells that share one are only sent each other's receipts.
    pub fn of(cell: &CellId) -> Self {
        Self(xxh3_64(cell.as_str().as_bytes()) as u32)
    }
}

/// Stands for a token that one user gave to one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenId {
    /// The cell.
    pub taker: Taker,
    /// A hash of the cell, the user and the token.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
}

impl TokenId {
    /// The one for this text at this cell. The default user has no name here.
    pub fn new(cell: &CellId, user: Option<&[u8]>, text: &[u8]) -> Self {
        let seed = user.into_iter().fold(xxh3_64(cell.as_str().as_bytes()), |seed, user| xxh3_64_with_seed(user, seed));
        Self { taker: Taker::of(cell), fingerprint: xxh3_64_with_seed(text, seed) }
    }
}

/// What a write did to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    /// The key.
    pub key: Blob,
    /// Bytes that only the data types understand.
    pub summary: Blob,
}

impl Effect {
    pub(super) fn bytes(&self) -> usize {
        self.key.len() + self.summary.len()
    }
}

/// Says that a token's write has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The write.
    pub dot: Dot,
    /// Where some of the keys that it changed lie.
    pub position: Position,
    /// Its token.
    pub token: TokenId,
    /// What it did to those keys. Release 0.2.0 kept none.
    pub effects: Vec<Effect>,
}

/// A receipt without its place.
pub(super) struct Saved {
    /// The cell's running time.
    pub seconds: u64,
    pub token: TokenId,
    pub effects: Vec<Effect>,
    /// Whether this cell made the write while no core cell checked its clock. Release 0.3.0 did not say.
    pub is_undated: bool,
}

impl Saved {
    pub fn note(&self, name: &[u8]) -> Note {
        Note::encoding(name, &(self.seconds, self.token, &self.effects, self.is_undated))
    }

    pub fn decode(value: &[u8]) -> Result<Self, StorageError> {
        let (seconds, rest) = postcard::take_from_bytes(value)?;
        let (token, effects, rest) = take_token_and_effects(rest)?;
        Ok(Self { seconds, token, effects, is_undated: !rest.is_empty() && postcard::from_bytes(rest)? })
    }

    pub fn at(self, dot: Dot, position: Position) -> Receipt {
        Receipt { dot, position, token: self.token, effects: self.effects }
    }
}

pub(super) fn take_token_and_effects(value: &[u8]) -> Result<(TokenId, Vec<Effect>, &[u8]), StorageError> {
    let (token, rest) = postcard::take_from_bytes(value)?;
    let (effects, rest) = if rest.is_empty() { (Vec::new(), rest) } else { postcard::take_from_bytes(rest)? };
    Ok((token, effects, rest))
}

/// A token at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Use {
    pub position: Position,
    pub fingerprint: u64,
}

/// The writes of one [`Use`]. There are several only if the token ran again after a disk was lost.
pub type Dots = SmallVec<[Dot; 2]>;

impl Use {
    pub fn note_name(self, prefix: &[u8]) -> Blob {
        name_under(prefix, [self.fingerprint, self.position.0])
    }

    pub fn note(self, dots: &[Dot]) -> Note {
        let mut value = Vec::with_capacity(size_of_val(dots));
        dots.iter().for_each(|dot| put(&mut value, dot));
        Note { name: self.note_name(BY_TOKEN), value: Some(value.into()) }
    }
}

pub(super) fn decode_dots(value: Option<Blob>) -> Dots {
    let mut rest = value.as_deref().unwrap_or_default();
    std::iter::from_fn(|| postcard::take_from_bytes(rest).ok().inspect(|(_, after)| rest = after).map(|(dot, _)| dot))
        .collect()
}

/// A place in the order of all receipts, which is by dot and then by position. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Cursor(pub [u64; 3]);

impl Cursor {
    pub const END: Self = Self([u64::MAX; 3]);

    pub fn at(dot: Dot, position: Position) -> Self {
        Self([dot.actor.0, dot.sequence, position.0])
    }

    pub fn before(actor: Actor, sequence: u64) -> Self {
        Self([actor.0, sequence, 0])
    }

    pub fn after(receipt: &Receipt) -> Self {
        let (position, carry) = receipt.position.0.overflowing_add(1);
        Self([receipt.dot.actor.0, receipt.dot.sequence.saturating_add(carry.into()), position])
    }

    pub fn after_all_of(actor: Actor) -> Self {
        Self([actor.0, u64::MAX, u64::MAX])
    }

    pub fn dot(self) -> Dot {
        Dot { actor: Actor(self.0[0]), sequence: self.0[1] }
    }

    pub fn note_name(self) -> Blob {
        name_under(BY_DOT, self.0)
    }
}

pub(super) fn name_under<const N: usize>(prefix: &[u8], words: [u64; N]) -> Blob {
    Blob::fused(prefix, words.map(u64::to_be_bytes).as_flattened())
}

/// The words that a name ends with.
pub(super) fn words_in<const N: usize>(name: &[u8]) -> [u64; N] {
    name.as_rchunks().1.last_chunk().map_or([0; N], |words| words.map(u64::from_be_bytes))
}

impl Receipt {
    /// Those among the notes in a write's record.
    pub(crate) fn all_among(notes: &[Note], dot: Dot) -> Result<Vec<Self>, StorageError> {
        let own = notes
            .iter()
            .filter(|note| note.name.len() == OF_THIS_WRITE.len() + 8 && note.name.starts_with(OF_THIS_WRITE));
        let saved = own.filter_map(|note| Some((Position(words_in::<1>(&note.name)[0]), note.value.as_deref()?)));
        saved.map(|(position, value)| Ok(Saved::decode(value)?.at(dot, position))).collect()
    }

    pub(super) fn token_use(&self) -> Use {
        Use { position: self.position, fingerprint: self.token.fingerprint }
    }

    /// Its notes, given all the writes of its token there.
    pub(super) fn notes(&self, seconds: u64, is_undated: bool, dots: &[Dot]) -> [Note; 3] {
        let Self { dot, position, token, effects } = self;
        [
            Note::encoding(&Cursor::at(*dot, *position).note_name(), &(seconds, token, effects, is_undated)),
            self.token_use().note(dots),
            Note::encoding(&name_under(BY_POSITION, [position.0, dot.actor.0, dot.sequence]), &(token, effects)),
        ]
    }

    /// Whether the knowledge may cover its write. A key that was fetched is known further than the rest of its position.
    pub fn may_be_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.pieces(&self.span()).iter().any(|(_, known)| known.has(self.dot))
    }

    /// Whether the knowledge surely covers its write.
    pub fn is_in(&self, knowledge: &Knowledge) -> bool {
        knowledge.least(&self.span()).has(self.dot)
    }

    fn span(&self) -> Span {
        Border::around(self.position..=self.position)
    }

    /// The bytes of its keys and their effects.
    pub fn effect_bytes(&self) -> usize {
        self.effects.iter().map(Effect::bytes).sum()
    }
}
