//! The changes that can be proposed for the map, and the reasons for refusing one.

use cellmesh_crdt::{CellId, Position, Tier};
use serde::{Deserialize, Serialize};

use crate::{Awaited, CellSpec, DiskId, Revision, RoundStep, Settings, SlotId, Step, Stretch, Version};

/// Some map ranges, and the version of them that a cell's request rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// One map range as the cell knew it. It may have been split or joined since.
    pub stretch: Stretch,
    /// The request has no effect where the map has moved on from this version.
    pub version: Version,
}

/// One step from a map to the next.
///
/// A proposal whose answer is lost is sent again. So the changes of a cell or the balancer are conditional, and those
/// of an operator travel inside [`Change::Once`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Applies the inner change, unless a recent one had the same token.
    Once {
        /// Drawn at random.
        token: u64,
        /// The change.
        change: Box<Change>,
    },
    /// Splits a slot in two, with the same homes.
    Split {
        /// The slot.
        slot: SlotId,
        /// The first position of the upper half.
        at: Position,
    },
    /// Replaces one home of a slot. The old one serves until the new one is current.
    Move {
        /// The slot.
        slot: SlotId,
        /// The old home.
        from: CellId,
        /// The new home.
        to: CellId,
    },
    /// Makes a field cell replicate a stretch.
    Hold(CellId, Stretch),
    /// Makes a field cell hand over a stretch and drop it.
    Release(CellId, Stretch),
    /// Moves all of a core cell's slots away.
    Drain(CellId),
    /// Takes a lost cell out of every replica list, and shuts it out.
    Retire(CellId),
    /// Puts a drained or retired cell back in service.
    Admit(CellId),
    /// Lets a slot that has lost all its active homes serve again, with whatever its joining homes have.
    Recover(SlotId),
    /// Sets the priority of a stretch's backlog.
    Priority(Stretch, i64),
    /// Switches the balancer on or off.
    Balance(bool),
    /// The balancer takes a step.
    Rebalance(Step),
    /// A new core cell has its share of the slots.
    Filled(CellId),
    /// `MULTI` has run on a tag in each of these hash slots.
    Pin(Vec<u16>),
    /// Some cell has had this version. If the map has not, the voters have lost a part of its history.
    Outlive(Version),
    /// Those of these changes that are not refused, as one version.
    Each(Vec<Change>),
    /// A cell adds itself, or tells of a new address. If the map has another disk for it, it is listed anew.
    Announce {
        /// The cell, as its own settings describe it.
        spec: CellSpec,
        /// The disk that it runs on.
        disk: DiskId,
        /// Its [`announced`](crate::Cell::announced) in the map that it knows, or 0.
        replaces: Version,
    },
    /// A joining cell covers what a home vouched for. Each claim has its [`since`](crate::Member::since).
    Activate(CellId, Vec<Claim>),
    /// A cell is listed as active, but its disk is from before it was filled. Each claim has its `since`.
    Rejoin(CellId, Vec<Claim>),
    /// A leaving cell has handed over. Each claim has the [`list_version`](crate::Range::list_version) under which
    /// the homes confirmed.
    Remove(CellId, Vec<Claim>),
    /// A cell has data for ranges that do not list it, and asks to be listed as leaving. Each claim has the range's
    /// [`list_version`](crate::Range::list_version).
    Relist(CellId, Vec<Claim>),
    /// A keeper takes steps in its ranges' collection rounds. Each claim has the range's
    /// [`list_version`](crate::Range::list_version).
    Collect(CellId, Vec<(Claim, RoundStep)>),
    /// Gives a slot one home more.
    Widen(SlotId, CellId),
    /// Takes a home from a slot that has more than the usual copies.
    Narrow(SlotId, CellId),
    /// As [`Change::Retire`], but the cell that proposes it does not first look for writes that would be lost.
    RetireByForce(CellId),
    /// As [`Change::Retire`], unless one of these others, which may have been trusted to have its writes, is retired.
    RetireAmong(CellId, Vec<CellId>),
    /// Makes a core cell a voter if they are too few, as after they were restored without it.
    Enrol(CellId),
    /// Puts all of the hash tag at this position in the slot that has its start, and pins it there.
    Join(Position),
    /// A replica runs on an old copy of its disk, and begins a new [term](crate::Range::term). Each claim has the old one.
    Restored(CellId, Vec<Claim>),
    /// As [`Change::Recover`], once it is known which cells are in reach.
    RecoverAt {
        /// The slot.
        slot: SlotId,
        /// The core cell that is to serve it.
        heir: CellId,
        /// Its homes that are out of reach, and so count as lost.
        gone: Vec<CellId>,
    },
    /// A voter runs on an old copy of its disk, so the map may have forgotten a hold.
    AwaitFieldCells,
    /// The map has all the decisions that these awaited cells knew of.
    Heard(Awaited),
    /// Stretches a slot over the next, if that has the same homes.
    Unite(SlotId),
    /// Changes the cluster's settings, unless they have anything that the proposer had not seen.
    EditSettings {
        /// The table that the edits were worked out on.
        seen: Settings,
        /// The new entries.
        edits: Settings,
    },
    /// Joins in settings that the voters once had.
    RecallSettings(Settings),
    /// Makes one range of those in each claim, if they are alike. Each claim has the version of the map that showed them so.
    JoinRanges(Vec<Claim>),
    /// As [`Change::EditSettings`], for edits that were worked out on the map's own table. The voters' log is spared a copy of that.
    EditMapSettings {
        /// The version that last changed that table, and its revision, which tells histories apart.
        seen: (Version, Revision),
        /// The new entries.
        edits: Settings,
    },
    /// The balancer replaces voters that are lost. It has no effect once the map has other voters.
    Reseat {
        /// The voters that it was planned on.
        from: Vec<CellId>,
        /// Most of those, and then the heirs of the rest.
        to: Vec<CellId>,
    },
}

impl Change {
    /// It changes nothing. Whoever proposes it learns which version the voters have.
    pub const NOTHING: Self = Self::Pin(Vec::new());
}

/// Why the map stays as it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Refusal {
    #[error("there is no slot {0}")]
    NoSuchSlot(SlotId),
    #[error("there is no cell named '{0}'")]
    NoSuchCell(CellId),
    #[error("{0} is retired; MESH ADMIT puts it back in service")]
    Retired(CellId),
    #[error("{0} is drained; MESH ADMIT puts it back in service")]
    Drained(CellId),
    #[error("{cell} is not a {needed} cell")]
    WrongTier { cell: CellId, needed: Tier },
    #[error("position {at} is not inside slot {slot}")]
    NotInside { slot: SlotId, at: Position },
    #[error("{cell} is not a home of slot {slot}")]
    NotAHome { cell: CellId, slot: SlotId },
    #[error("{cell} is a home of slot {slot} already")]
    AlreadyAHome { cell: CellId, slot: SlotId },
    #[error("{cell} is the last current home of slot {slot}; if its data is lost, start it on an empty disk")]
    LastHome { cell: CellId, slot: SlotId },
    #[error("{0} was retired meanwhile, and may have had the other copy of some writes; try again")]
    RetiredMeanwhile(CellId),
    #[error("the other core cells are too few to keep {0} copies; add a core cell first")]
    TooFewCores(usize),
    #[error("slot {0} has a current home for all its keys, so there is nothing to recover")]
    NotLost(SlotId),
    #[error("a field cell cannot change the map; send this command to a core cell")]
    NotAllowed,
    #[error("the settings have changed meanwhile")]
    Overtaken(Settings),
    #[error("the cluster's users and other settings may take {0} bytes at most")]
    SettingsTooLarge(usize),
}
