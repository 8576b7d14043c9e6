//! Stands in for certificates and their keys, which would make a run slow and unrepeatable.

use cellmesh_crdt::{Blob, CellId, Tier};
use cellmesh_replica::{Claim, Keys, Replica, Signature, VoucherChecker, VoucherGiver};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Cell;

/// A real signature takes as many words of a link.
const SIGNATURE_WORDS: u64 = 9;

/// The keys of the cell with this name and tier.
pub struct SimKeys(pub CellId, pub Tier);

fn signature_bytes(certificate: &[u8], bytes: &[u8]) -> Blob {
    let digest = xxh3_64_with_seed(bytes, xxh3_64(certificate)).to_le_bytes();
    Vec::from_iter((0..SIGNATURE_WORDS).flat_map(|word| xxh3_64_with_seed(&digest, word).to_le_bytes())).into()
}

impl Keys for SimKeys {
    fn sign(&self, bytes: &[u8]) -> Signature {
        let certificate = Blob::fused(&[u8::from(self.1 == Tier::Core)], self.0.as_str().as_bytes());
        Signature { bytes: signature_bytes(&certificate, bytes), certificate }
    }

    fn signer(&self, bytes: &[u8], signature: &Signature) -> Option<(CellId, Tier)> {
        let (is_core, name) = signature.certificate.split_first()?;
        let signer = (str::from_utf8(name).ok()?.into(), if *is_core == 1 { Tier::Core } else { Tier::Field });
        (signature.bytes == signature_bytes(&signature.certificate, bytes)).then_some(signer)
    }
}

/// Passes the vouchers for frames that cross by no link. Returns whether the receiver then allows them all.
pub(crate) fn vouch_for(claims: &[Claim], from: &Cell, to: &Cell) -> bool {
    let (sender, receiver): (&Replica, &Replica) = (&from.replica, &to.replica);
    let mut checker = VoucherChecker::new(from.spec.name.clone(), from.spec.tier);
    checker.take(VoucherGiver::new(to.spec.tier).give(claims.iter().copied(), |_, _| false, sender), receiver);
    claims.iter().all(|claim| checker.allows(*claim, receiver))
}
