//! The plain data that messages carry for receipts, sketches, sieves and differences.

use std::ops::Range;

use bytes::Bytes;
use cellmesh_crdt::{Actor, Knowledge, Packed, Position, Span, Vector};
use cellmesh_replica::{Effect, Receipt, ReceiptFloor, Taker};
use serde::{Deserialize, Serialize};

pub(crate) const FINGERPRINT_BYTES: usize = 8;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Page {
    Plain(Bytes),
    Compressed(Bytes),
}

/// What a page says beside its receipts.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Claims {
    /// Writes that may follow without their receipts.
    #[serde(with = "Packed")]
    pub floor: Knowledge,
    /// What the peer has been sent or spared the receipts of, once it has this page.
    #[serde(with = "Packed")]
    pub complete: Knowledge,
    /// A part of the peer's floor, of which it then has every receipt.
    pub filled: Option<ReceiptFloor>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Columns {
    pub claims: Claims,
    pub fingerprints: Vec<[u8; 8]>,
    /// Each with how many receipts in a row have it.
    pub actors: Vec<(usize, Actor)>,
    pub takers: Vec<(usize, Taker)>,
    pub sequence_steps: Vec<u64>,
    /// Only of the receipts that name no key.
    pub positions: Vec<Position>,
    pub effects: Vec<Vec<Effect>>,
}

/// The exclusive-or of some fingerprints, and of their checksums.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Symbol {
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

/// What a sender says of its set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Evidence {
    /// The symbols that follow those already sent.
    Symbols(Vec<Symbol>),
    /// The whole set, where that is shorter.
    List(Vec<[u8; FINGERPRINT_BYTES]>),
}

/// What a receiver asks for next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Need {
    Symbols(Range<usize>),
    List,
    /// The full cells of this sieve.
    Sieve(Sieve),
    /// So many symbols of what is left without the unmatched cells. That is the set from now on.
    Rest {
        sieve: Sieve,
        unmatched: Bits,
        symbols: usize,
    },
    /// After blocks were compared, a summary of the items in these spans. They are the set from now on.
    Items {
        #[serde(deserialize_with = "crate::wire::short_list")]
        spans: Vec<Span>,
        symbols: usize,
    },
}

/// The answer to a [`Need`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Supply {
    Evidence(Evidence),
    Sieve(Bits),
    Items(Summary),
}

/// The first thing that a sender says of its set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The size of the set.
    pub count: usize,
    /// Empty beside a list.
    pub tallies: Vec<i8>,
    pub evidence: Evidence,
    /// If the set is of [blocks](cellmesh_replica::Block): what the receiver must have known when it made its own.
    pub of_blocks: Option<Vector>,
}

/// How writes cross a link, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flow {
    /// They are confirmed at once, or there are none.
    #[default]
    Sound,
    /// They wait.
    Slow,
    /// None has been confirmed for long, or the link is down.
    Stuck,
}

/// An estimate of what has still to cross a link in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Bytes on the wire.
    pub bytes: u64,
    /// The time that they will take at the recent rate.
    pub milliseconds: u64,
}

/// The hashes of a basis.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signature {
    pub basis_bytes: u64,
    pub hashes: Bytes,
}

/// One stretch of the new bytes: some that are given, and then some blocks of the basis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub given_bytes: u32,
    pub first_block: u32,
    pub blocks: u32,
}

/// A row of bits, compressed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bits(pub Vec<u8>);

/// The size of a sieve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sieve {
    pub cells: usize,
}

/// Those of a fetched key's writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    pub(crate) list: Vec<Receipt>,
    /// The writes whose receipts may be left out.
    #[serde(with = "Packed")]
    pub(crate) floor: Knowledge,
}
