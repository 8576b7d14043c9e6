//! Vouchers: signed proof that writes have left their author.
//!
//! A replica that is told it has a write never takes that write again. A field cell may be stolen, so its word counts only
//! for its own writes. For any other it shows a voucher, signed by the author or by a core cell. So whoever sends a field cell
//! a frame sends vouchers with it, and the field cell keeps them with its knowledge. See `journal/vouchers.md`.

mod checking;
mod cuts;
mod giving;
mod kept;
mod quota;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock, OnceLock};

use cellmesh_crdt::{Actor, Blob, CellId, Dot, Frame, Knowledge, Packed, Span, Tier, Vector, probe};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

pub use self::checking::VoucherChecker;
use self::cuts::Cuts;
pub use self::giving::VoucherGiver;
use self::kept::Kept;
use self::quota::Quotas;
use crate::{Refusal, Replica};

/// A cell's own key, and its means to check any other cell's signature.
pub trait Keys: Send + Sync {
    /// Signs the bytes.
    fn sign(&self, bytes: &[u8]) -> Signature;
    /// The cell that signed these bytes, if one of this cluster did.
    fn signer(&self, bytes: &[u8], signature: &Signature) -> Option<(CellId, Tier)>;
    /// Orders the certificates of one cell: that of a genuine signature is later the higher this is.
    fn issued(&self, _signature: &Signature) -> u64 {
        0
    }
}

/// It can be checked by a cell that has never met the signer, and after the signer has got a new key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// What binds the signer's name and tier to its key.
    pub certificate: Blob,
    /// What that key made.
    pub bytes: Blob,
}

/// One cell's word that it has passed on these writes in these places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// The writes. Without the places, a voucher from one range would hide the writes that are unsent in another.
    #[serde(with = "Packed")]
    pub writes: Knowledge,
    /// The signature of a core cell, or of the author of them all.
    pub signature: Signature,
}

/// What a frame adds to its receiver's knowledge.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    /// Where.
    pub span: &'a Span,
    /// What the receiver has already, or else refuses the frame.
    pub base: &'a Vector,
    /// What it then has.
    pub upto: &'a Vector,
}

impl<'a> Claim<'a> {
    /// Those that bring a receiver from nothing to this knowledge.
    pub fn all_of(known: &'a Knowledge) -> impl Iterator<Item = Self> {
        static NOTHING: LazyLock<Vector> = LazyLock::new(Vector::default);
        known.iter().map(|(span, upto)| Self { span, base: &NOTHING, upto })
    }
}

impl<'a> From<&'a Frame> for Claim<'a> {
    fn from(Frame { span, base, upto, .. }: &'a Frame) -> Self {
        Self { span, base, upto }
    }
}

/// Keeps these signatures apart from all else that a cell's key signs.
const PURPOSE: &str = "cellmesh voucher 1";

fn signed_bytes(writes: &Knowledge) -> Vec<u8> {
    postcard::to_stdvec(&(PURPOSE, Packed::of(writes))).expect("knowledge is plain data")
}

/// Whether a field cell's own word counts for this entry. A retraction speaks of another actor, whatever its id.
fn is_own(dot: Dot, cell: &CellId) -> bool {
    dot.actor.is_of(cell) && !dot.is_retraction()
}

struct Signer {
    name: CellId,
    tier: Tier,
    keys: Arc<dyn Keys>,
}

impl Signer {
    fn vouch_for(&self, writes: Knowledge) -> Voucher {
        probe!("a voucher is signed");
        Voucher { signature: self.keys.sign(&signed_bytes(&writes)), writes }
    }

    fn believes(&self, Voucher { writes, signature }: &Voucher) -> bool {
        match self.keys.signer(&signed_bytes(writes), signature) {
            Some((_, Tier::Core)) => true,
            Some((name, Tier::Field)) => writes.iter().all(|(_, all)| all.dots().all(|dot| is_own(dot, &name))),
            None => false,
        }
    }
}

#[derive(Default)]
pub(crate) struct Vouchers {
    signer: OnceLock<Signer>,
    /// The [name bits](Actor::name_bits) that releases up to 0.5.1 gave the actors of the cells on the map.
    early_names: RwLock<BTreeSet<u32>>,
    kept: Mutex<Kept>,
    quotas: RwLock<Quotas>,
    /// It is locked before all of the replica's other locks.
    cuts: Mutex<BTreeMap<CellId, Cuts>>,
}

impl Vouchers {
    /// Whether a release up to 0.5.1 can have made this actor, so that no voucher need exist for its writes.
    fn may_be_early(&self, actor: Actor) -> bool {
        !actor.has_late_mark() || self.early_names.read().contains(&actor.name_bits())
    }

    fn needs_voucher(&self, dot: Dot) -> bool {
        dot.is_retraction() || !self.may_be_early(dot.actor)
    }
}

impl Replica {
    /// Says which cell this is, and reads the vouchers that it keeps. Until then it neither gives nor asks for any.
    pub fn set_keys(&self, name: CellId, tier: Tier, keys: Arc<dyn Keys>) -> Result<(), Refusal> {
        *self.vouchers.kept.lock() = Kept::read(self)?;
        assert!(self.vouchers.signer.set(Signer { name, tier, keys }).is_ok(), "a replica is given its keys once");
        Ok(())
    }

    /// That of the cell, once it has been given its keys.
    pub(crate) fn tier(&self) -> Option<Tier> {
        self.vouchers.signer.get().map(|signer| signer.tier)
    }

    /// Those that it was given.
    pub fn keys(&self) -> Option<&dyn Keys> {
        self.vouchers.signer.get().map(|signer| &*signer.keys)
    }

    /// Names the cells on the map, by which the actors of early releases are known.
    pub fn set_cells<'a>(&self, cells: impl IntoIterator<Item = &'a CellId>) {
        let names = cells.into_iter().map(|cell| Actor::early_of_cell(cell, 0).name_bits());
        *self.vouchers.early_names.write() = names.collect();
    }

    /// Logs the vouchers that have come since the last call, and returns their bytes. It must come before the knowledge that
    /// they vouch for is logged, and so even a full disk takes them.
    pub fn save_vouchers(&self) -> usize {
        let mut kept = self.vouchers.kept.lock();
        let notes = kept.take_changes();
        let bytes = notes.iter().flat_map(|note| &note.value).map(|value| value.len()).sum();
        (!notes.is_empty()).then(|| self.log_riding_notes(notes));
        bytes
    }
}
