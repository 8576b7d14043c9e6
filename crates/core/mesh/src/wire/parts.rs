//! What the messages about maps, disks, time and ranges are made of.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{CellId, Dot, Knowledge, Packed, Spans};
use cellmesh_map::{CellSpec, Claim, ClusterId, DiskId, Refusal, Stretch, Version};
use cellmesh_sync::Flow;
use serde::{Deserialize, Serialize};

use crate::wire::fleet::Objection;

/// Something about each of several ranges, with knowledge of them all, so that each actor is named once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bundle<T> {
    pub items: Vec<T>,
    #[serde(with = "Packed")]
    pub known: Knowledge,
}

/// A request for a replica's knowledge of one map range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Question {
    /// The range, and the version that listed the asker.
    pub claim: Claim,
    /// Whether the asker is joining, so that only a replica that has heard of that may answer.
    pub needs_vouch: bool,
}

/// What an answer to a [`Question`] rests on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Footing {
    /// The sender has what the replicas in its reach know, up to this many links away.
    pub depth: u8,
    /// Whether a joiner may take it for the whole range.
    pub vouches: bool,
    /// From a home in doubt to another home: the holders that it has heard, each under which doubt.
    pub heard: BTreeMap<CellId, Doubt>,
}

/// How far one disk had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub disk: DiskId,
    /// Random bits of the run that counted it.
    #[serde(with = "postcard::fixint::le")]
    pub run: u32,
    /// Only the cell itself can make this, so a stolen peer cannot have it believe that its disk is old.
    #[serde(with = "postcard::fixint::le")]
    pub signature: u32,
    pub progress: u64,
}

/// Each variant stands for the [`Change`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Petition {
    Announce { spec: CellSpec, disk: DiskId, replaces: Version, permit: Vec<u8> },
    Activate(Vec<Claim>),
    Rejoin(Vec<Claim>),
    Remove(Vec<Claim>),
    Relist(Vec<Claim>),
    Pin(Vec<u16>),
    Restored(Vec<Claim>),
}

/// Why a proposed change is not known to be in the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ProposalError {
    /// The map refused it.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// It would lose saved writes, and was not proposed.
    #[error(transparent)]
    Unsafe(#[from] Objection),
    /// No answer came in time. The change may still take effect.
    #[error("no majority of the map's voters answered; the change may or may not take effect")]
    NoMajority,
}

/// What a core cell says of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub own_ms: u64,
    /// The time that it goes by, unless too few core cells have confirmed that.
    pub agreed_ms: Option<u64>,
}

/// The core's signature of one map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub key: Vec<u8>,
    pub signature: Vec<u8>,
}

/// Names one map exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub cluster: ClusterId,
    pub version: Version,
    pub digest: u32,
}

/// The homes that a cell exchanges no writes with, each with the ranges where that is so.
pub(crate) type Apart = BTreeMap<CellId, Spans>;

/// What keeps a cell from passing writes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Whether its disk takes no merges.
    pub is_blocked: bool,
    /// For core cells: those of its links to other homes that are not sound. One that is missing is stuck.
    pub flows: BTreeMap<CellId, Flow>,
    /// For field cells.
    pub apart: Apart,
    /// The [detours](crate::detours) that it needs, and those that it can offer.
    pub search: Search,
    /// For core cells: where it may have data that the peer's map does not list it for.
    pub unlisted: Spans,
}

/// What one replica knew of one range at some time after it had the roll call's dot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub cell: CellId,
    pub stretch: Stretch,
    pub roll_call: Dot,
    pub map_version: Version,
    /// Every write that the replica made before its clock showed this is in `known`.
    pub clock_ms: u64,
    /// The other replicas that it was linked to, and what it may have passed to the rest.
    pub linked: Vec<CellId>,
    #[serde(with = "Packed")]
    pub exposed: Knowledge,
    /// It travels in its [`Bundle`].
    #[serde(skip)]
    pub known: Knowledge,
}

/// What a disk may lack, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Doubt {
    /// Only what came while the cell was down. It waits a short time at most.
    #[default]
    Stopped,
    /// Anything, since it is a copy or is being filled.
    Unproven,
    /// What this cell once had, which may survive on a field cell alone.
    Lost,
}

/// The cells that carry a link, from its dialer on.
pub(crate) type Route = Vec<CellId>;

/// What a cell tells one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Search {
    /// The homes that it seeks, each with the number of carriers that come before the peer.
    pub sought: BTreeMap<CellId, usize>,
    /// Of those that the peer seeks: the rest of the route to each that it has found, and the others that it has failed to dial.
    pub found: BTreeMap<CellId, Route>,
    pub missed: BTreeSet<CellId>,
    /// Whether this link is carried itself, which only its dialer can tell.
    pub is_carried: bool,
}
