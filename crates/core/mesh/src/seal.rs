//! What lets a cell believe a field cell, which may be stolen: the core's seal on a map, and its permit for holds.
//!
//! Both come from a secret that only core cells have. A field cell learns the seal's public key with its first map,
//! which only a core cell can give it.

use std::fmt;

use cellmesh_map::{CellSpec, Map};
use ring::hmac;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

pub(crate) use crate::wire::parts::Seal;

/// What a cell's folder gives it to convince other cells.
#[derive(Clone)]
pub enum Proof {
    /// The secret that all core cells share.
    CoreSecret(Vec<u8>),
    /// That secret's HMAC-SHA256 of the field cell's [`CellSpec::holds_text`].
    Permit(Vec<u8>),
}

impl fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}

impl Proof {
    fn secret(&self) -> Option<hmac::Key> {
        let Self::CoreSecret(secret) = self else { return None };
        Some(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    /// Only a core cell can seal a map.
    pub(crate) fn seal(&self, map: &Map) -> Option<Seal> {
        // The secret also derives a key from each cell's name, and no name has a space.
        let seed = hmac::sign(&self.secret()?, b"seal of maps");
        let pair = Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("any 32 bytes are a seed");
        Some(Seal { key: pair.public_key().as_ref().into(), signature: pair.sign(&encode(map)).as_ref().into() })
    }

    /// Whether the core sealed this map. A field cell goes by the key in the seal of the map that it has.
    pub(crate) fn is_genuine(&self, map: &Map, seal: &Seal, present: Option<&Seal>) -> bool {
        let own = self.seal(map);
        own.as_ref().or(present).is_some_and(|trusted| trusted.key == seal.key)
            && UnparsedPublicKey::new(&ED25519, &seal.key).verify(&encode(map), &seal.signature).is_ok()
    }

    /// A short signature that only this cell checks. Each guess at it costs a message on a link.
    pub(crate) fn sign_for_itself(&self, bytes: &[u8]) -> u32 {
        let (Self::CoreSecret(secret) | Self::Permit(secret)) = self;
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), b"key of marks");
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()), bytes);
        u32::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
    }

    pub(crate) fn permit(&self) -> &[u8] {
        if let Self::Permit(permit) = self { permit } else { &[] }
    }

    /// Whether the cell was provisioned with these holds.
    pub(crate) fn permits(&self, spec: &CellSpec, permit: &[u8]) -> bool {
        let text = CellSpec::holds_text(&spec.name, &spec.holds);
        self.secret().is_some_and(|secret| hmac::verify(&secret, text.as_bytes(), permit).is_ok())
    }
}

pub(crate) fn encode(map: &Map) -> Vec<u8> {
    postcard::to_stdvec(map).expect("a map can always be encoded")
}
