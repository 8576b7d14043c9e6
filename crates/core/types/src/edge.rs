//! The stored form of a graph's edges.
//!
//! An edge's unit is named by the length of its start, its start and its end. So the edges out of one node lie
//! together, in byte order of where they lead.

use cellmesh_crdt::{Blob, Unit, Version};

use crate::finals::is_sealed;
use crate::kind::Kind;
use crate::payload::{self, Buffer};
use crate::value::{self, ASSIGNMENT};

pub(crate) struct Ends {
    pub(crate) from: Blob,
    pub(crate) to: Blob,
}

/// With an empty `to`, this is also what the names of all edges out of `from` start with.
pub(crate) fn unit_name(from: &[u8], to: &[u8]) -> Buffer {
    payload::join(&[&[Kind::Graph.tag()], &payload::encode(&from.len()), from, to])
}

pub(crate) fn ends(unit: &Unit) -> Option<Ends> {
    let (from_bytes, rest): (usize, _) = postcard::take_from_bytes(unit.name.get(1..)?).ok()?;
    let (_, to) = rest.split_at_checked(from_bytes)?;
    let (from_start, to_start) = (unit.name.len() - rest.len(), unit.name.len() - to.len());
    Some(Ends { from: unit.name.slice(from_start..to_start), to: unit.name.slice(to_start..) })
}

/// What an edge carries.
pub(crate) struct Edge<'a> {
    pub(crate) weight: f64,
    pub(crate) json: Option<&'a [u8]>,
}

impl<'a> Edge<'a> {
    pub(crate) fn read(unit: &'a Unit) -> Option<Self> {
        Self::decode(value::winner(unit.versions(ASSIGNMENT)).filter(|_| !is_sealed(unit))?)
    }

    pub(crate) fn decode(version: &'a Version) -> Option<Self> {
        let (weight, json) = postcard::take_from_bytes(&version.payload).ok()?;
        Some(Self { weight: value::decode_score(weight)?, json: Some(json).filter(|json| !json.is_empty()) })
    }

    /// No JSON text is empty, so an empty rest stands for none.
    pub(crate) fn payload(&self) -> Blob {
        Blob::fused(&payload::encode(&&*value::encode_score(self.weight)), self.json.unwrap_or_default())
    }
}
