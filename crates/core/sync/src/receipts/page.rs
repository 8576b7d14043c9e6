//! The bytes of some receipts on a link. Like fields lie together, so little is left but each token's fingerprint.

use cellmesh_crdt::{Dot, Position};
use cellmesh_replica::{Receipt, TokenId};
use itertools::Itertools;

use crate::wire::Malformed;
use crate::wire::parts::Columns;
pub(crate) use crate::wire::parts::{Claims, Page};

/// Compressing less saves too little.
const COMPRESSED_BYTES_MIN: usize = 256;
/// More than a replica reads at once, with the largest receipt.
const PLAIN_BYTES_MAX: usize = 2 << 20;
const MALFORMED: Malformed = Malformed("a page of receipts is malformed");

impl Page {
    pub fn pack(receipts: Vec<Receipt>, claims: Claims) -> Self {
        let sequences = [0].into_iter().chain(receipts.iter().map(|it| it.dot.sequence));
        let columns = Columns {
            claims,
            fingerprints: receipts.iter().map(|it| it.token.fingerprint.to_le_bytes()).collect(),
            actors: receipts.iter().map(|it| it.dot.actor).dedup_with_count().collect(),
            takers: receipts.iter().map(|it| it.token.taker).dedup_with_count().collect(),
            sequence_steps: sequences.tuple_windows().map(|(last, next)| next.wrapping_sub(last)).collect(),
            positions: receipts.iter().filter(|it| it.effects.is_empty()).map(|it| it.position).collect(),
            effects: receipts.into_iter().map(|it| it.effects).collect(),
        };
        let plain = postcard::to_stdvec(&columns).expect("receipts are plain data");
        match plain.len() {
            ..COMPRESSED_BYTES_MIN => Self::Plain(plain.into()),
            _ => Self::Compressed(zstd::bulk::compress(&plain, 0).expect("memory takes any write").into()),
        }
    }

    pub fn unpack(&self) -> Result<(Vec<Receipt>, Claims), Malformed> {
        let plain = match self {
            Self::Plain(plain) if plain.len() <= PLAIN_BYTES_MAX => plain.clone(),
            Self::Plain(_) => return Err(MALFORMED),
            Self::Compressed(packed) => zstd::bulk::decompress(packed, PLAIN_BYTES_MAX).map_err(|_| MALFORMED)?.into(),
        };
        let columns: Columns = postcard::from_bytes(&plain).map_err(|_| MALFORMED)?;
        let (mut actors, mut takers) = (repeated(columns.actors), repeated(columns.takers));
        let (mut steps, mut positions) = (columns.sequence_steps.into_iter(), columns.positions.into_iter());
        let (mut effects, mut sequence) = (columns.effects.into_iter(), 0_u64);
        let receipts = columns.fingerprints.into_iter().map(|fingerprint| {
            sequence = sequence.wrapping_add(steps.next()?);
            let effects = effects.next()?;
            Some(Receipt {
                dot: Dot { actor: actors.next()?, sequence },
                position: effects.first().map(|effect| Position::of(&effect.key)).or_else(|| positions.next())?,
                token: TokenId { taker: takers.next()?, fingerprint: u64::from_le_bytes(fingerprint) },
                effects,
            })
        });
        Ok((receipts.collect::<Option<_>>().ok_or(MALFORMED)?, columns.claims))
    }
}

fn repeated<T: Clone>(runs: Vec<(usize, T)>) -> impl Iterator<Item = T> {
    runs.into_iter().flat_map(|(count, value)| std::iter::repeat_n(value, count))
}
