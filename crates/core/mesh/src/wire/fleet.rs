//! What cells tell each other of the fleet.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Actor, CellId, Knowledge, Packed, Position, Spans};
use cellmesh_map::{Revision, Stretch, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// From one core cell to another.
    Facts(Facts),
    /// The sender has saved these writes of its own.
    Saved(#[serde(with = "Packed")] Knowledge),
    /// At the start of a link: all the writes of its own that the sender has.
    Own(#[serde(with = "Packed")] Knowledge),
    /// From a field cell: the writes that it knows itself or its neighbours to have saved, and does not have.
    Hearsay(Hearsay),
    /// The sender has noted those.
    Noted(Hearsay),
    /// You once had these writes of your own, and I lack them.
    Expected(#[serde(with = "Packed")] Knowledge),
    /// The sender no longer has all of those, of these runs.
    Forgotten(Vec<Actor>),
    /// The field cells that reach the core by way of the sender.
    Relayed(BTreeSet<CellId>),
    /// The names of the tags that the sender, a field cell, holds.
    Tags(Vec<String>),
    /// To a field cell: all the losses in what it holds.
    Losses(Vec<Loss>),
    /// Those that the sender has not told on this link yet.
    LostDisks(LostDisks),
    /// In place of those, from a field cell to a core cell: the disks that their own cells found to be a copy or damaged.
    Found(Vec<LostDisk>),
    /// From a field cell: the revision of its settings and its program, and those of the cells that reach the core by way of it.
    Versions(BTreeMap<CellId, (Revision, Program)>),
    /// From a field cell to a core cell.
    Usage(Option<Usage>),
    /// The same as a [`Self::CallFor`] with [`Purpose::Tell`].
    Call(Call),
    /// On its way back to the caller.
    Answer(Call, #[serde(with = "Packed")] Knowledge),
    /// From a field cell at its daily quota: its own and its neighbours' writes in the paused ranges, and its unsent bytes.
    HeldBack(#[serde(with = "Packed")] Knowledge, u64),
    /// On its way from a core cell to any other.
    CallFor(Call, Purpose),
    /// About the cells' budgets of memory.
    Memory(MemoryWord),
    /// The latest readings of these cells, unless they were told on this link before.
    Vitals(Vec<(CellId, Reading)>),
}

/// What only a cell itself can tell of its health.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vitals {
    /// Whether its disk takes its clients' writes.
    pub is_writable: bool,
    /// What is free there, if that can be told.
    pub disk_free_bytes: Option<u64>,
    /// For how long it has been heard with unsent writes, of which no piece has arrived.
    pub stalled_seconds: u64,
    /// Whether it runs on another disk than the map has for it.
    pub is_disk_replaced: bool,
    /// Whether it is a field cell with a link to a core cell, even if that carries none of its ranges.
    pub has_link_to_core: bool,
    /// The first positions of the ranges that list it as a current home, and that it does not serve.
    pub unserved: Vec<Position>,
    /// If it votes just now: the voters of which it needs a majority, in two sets while those are changing.
    pub electorate: Vec<Vec<CellId>>,
    /// If it votes just now: where its log ends. It votes for no cell whose log ends earlier.
    pub log_end: Option<[u64; 3]>,
}

/// One cell's vitals at one time. Of two, the greater is the later.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// Rises at the cell that keeps the table whenever another run speaks. So no clock orders them.
    pub run_count: u64,
    pub run: u32,
    /// Rises within a run.
    pub number: u64,
    pub vitals: Vitals,
}

/// All sizes are in bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MemoryWord {
    /// From one core cell to another.
    Table(Vec<(CellId, Budget)>),
    /// From a field cell: its own, and those of the cells that reach the core by way of it.
    Behind(BTreeMap<CellId, u64>),
    /// To a field cell: the replicas that have less than it has, each with the spans that they share.
    Smaller(Vec<(Spans, u64)>),
    /// From one core cell to another.
    Cuts(Vec<(CellId, Cuts)>),
}

/// The ranges in which one core cell has many stretches of knowledge. Of two, the one with the higher count is the later.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cuts {
    pub count: u64,
    pub ranges: Vec<CutRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CutRange {
    pub start: Position,
    /// The stretches that it has, and those that its fetched keys would add.
    pub merged: usize,
    pub fetched: usize,
}

/// One cell's `--memory`. Of two, the one with the higher count is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Budget {
    pub count: u64,
    pub bytes: u64,
}

/// A core cell's question to a cell that it may have no link to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Call {
    pub cell: CellId,
    pub number: u64,
    /// The cells that the answer must pass, the caller first.
    pub way: Vec<CellId>,
    /// It is sent beside the call, and its answer does not repeat it.
    #[serde(skip)]
    pub purpose: Purpose,
}

/// What a call asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// Say all that your disk has.
    #[default]
    Tell,
    /// Take no more writes, and then say that.
    StandDown,
    /// Take writes again: you stay in service. It has no answer.
    Resume,
    /// Say what you have as a home in these spans, and would not need that cell for.
    Witness(CellId, Spans),
}

/// A stretch that lacks writes which a cell had saved, on a disk that is gone. Transactions there may be torn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The cell that had them.
    pub cell: CellId,
    /// When its disk was found to be gone.
    pub time_ms: u64,
    /// Whole map ranges.
    pub stretch: Stretch,
}

/// Why retiring a cell may lose saved writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Objection {
    #[error("{0} has saved writes that no other cell has; let it send them first, or add FORCE to give them up")]
    UnsentWrites(CellId),
    #[error("{0} has not handed over all its slots; keep it running until it has, or add FORCE if its disk is lost")]
    StillDraining(CellId),
    #[error(
        "{0} is linked, but not to the homes of all that it holds; let it reach them first, or add FORCE to give up its writes"
    )]
    LacksAHome(CellId),
    #[error("{0} is linked, but has not said what it has saved; try again later, or add FORCE to give up its writes")]
    NoAnswer(CellId),
    #[error("{0} is dark, and may have writes that no other cell has; let it link first, or add FORCE to give them up")]
    Dark(CellId),
    #[error(
        "{0} cannot be asked what it has saved before MESH UPGRADE FINISH; drain it or release its holds first, or add FORCE to give up its writes"
    )]
    UpgradeUnfinished(CellId),
}

/// Some rows of a board.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Facts {
    pub sightings: Vec<((CellId, CellId), Sighting)>,
    pub partings: Vec<(CellId, Parting)>,
    pub unsent: Vec<(Run, Awaited)>,
    pub tags: Vec<(String, ())>,
    pub testimonies: Vec<((CellId, CellId), Testimony)>,
    pub versions: Vec<(CellId, Versions)>,
}

/// The awaited writes of one run of a cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    /// When some were last heard of, or arrived.
    pub changed_ms: u64,
    #[serde(with = "Packed")]
    pub saved: Knowledge,
    #[serde(with = "Packed")]
    pub arrived: Knowledge,
    /// When their disk was found to be gone, or to have gone back.
    pub lost_ms: Option<u64>,
}

/// The writes that a field cell passes on the news of, and whether they are lost.
pub(crate) type Hearsay = Vec<(Run, Knowledge, bool)>;

/// One run of a cell, on one disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Run {
    pub cell: CellId,
    pub actor: Actor,
    /// The version that announced the disk. A cell that is retired and admitted again runs on under a later one.
    pub announced: Version,
}

/// One disk that a cell has lost.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostDisk {
    /// The cell.
    pub cell: CellId,
    /// What became of it. This also tells one cell's losses apart.
    pub fate: Fate,
}

/// What became of a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    /// This version of the map announced another.
    Replaced(Version),
    /// Its cell was retired without a drain. This version had announced it.
    Retired(Version),
    /// This run found itself on a copy.
    Restored(Actor),
    /// This run found a part of it unreadable.
    Damaged(Actor),
}

/// What is known of a lost disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// Where it may have had writes.
    pub spans: Spans,
    /// When it was found to be lost.
    pub found_ms: u64,
    /// When its cell was last heard before that, if ever.
    pub heard_ms: Option<u64>,
    /// Whether an operator has given up the writes that went with it, or it has turned up with them all.
    pub is_accepted: bool,
}

/// Every lost disk that one cell has heard of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostDisks(pub(crate) BTreeMap<LostDisk, Finding>);

/// A release of the program.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// Major, minor and patch.
    pub number: [u16; 3],
    /// The latest link protocol that it speaks.
    pub protocol: u8,
}

/// What a cell was last found to run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Program {
    /// It has not been heard since releases were first told.
    #[default]
    Unknown,
    /// It has dialed, and was too old to link.
    Outdated,
    /// It has said so.
    Of(Release),
}

/// Of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The revision of the settings that it goes by.
    pub settings: Revision,
    /// When the latest of its certificates that a core cell has met was issued.
    pub key: u64,
    /// A cell may go back to an earlier release, so this is the one with the higher count.
    pub program: Program,
    pub(crate) program_count: u64,
}

/// What has still to cross a link, as the cell at one end sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkBacklog {
    /// From the other end.
    pub incoming_bytes: u64,
    /// To the other end.
    pub outgoing_bytes: u64,
    /// The time that both will take at the recent rate.
    pub seconds: u64,
}

/// What a field cell with a daily quota has used of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Usage {
    /// Today, both ways.
    pub bytes: u64,
    /// Whether that has reached the quota.
    pub is_at_quota: bool,
}

/// One link while it is up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LinkState {
    pub is_merging: bool,
    pub backlog: LinkBacklog,
    /// Whether the disk of the cell that tells is full or has failed.
    pub is_unwritable: bool,
    /// Whether that cell's disk or processor keeps holding up requests.
    pub is_slow: bool,
    /// Whether it has put off frames of the other cell, for that one's quota of knowledge.
    #[serde(skip)]
    pub is_put_off: bool,
    /// What the other cell has told.
    #[serde(skip)]
    pub usage: Option<Usage>,
}

/// How a sighting's link is sent. The first two are the `Option` that protocol 6 has.
#[derive(Serialize, Deserialize)]
enum SeenLink {
    Down,
    Up(LinkState),
    Metered { link: LinkState, is_put_off: bool, usage: Option<Usage> },
}

impl SeenLink {
    fn serialize<S: Serializer>(link: &Option<LinkState>, serializer: S) -> Result<S::Ok, S::Error> {
        let seen = match *link {
            None => Self::Down,
            Some(link @ LinkState { is_put_off: false, usage: None, .. }) => Self::Up(link),
            Some(link @ LinkState { is_put_off, usage, .. }) => Self::Metered { link, is_put_off, usage },
        };
        Serialize::serialize(&seen, serializer)
    }

    fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<LinkState>, D::Error> {
        Ok(match Deserialize::deserialize(deserializer)? {
            Self::Down => None,
            Self::Up(link) => Some(link),
            Self::Metered { link, is_put_off, usage } => Some(LinkState { is_put_off, usage, ..link }),
        })
    }
}

/// What one cell says of its link to another. Only that cell changes it, each time to a higher version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub version: u64,
    #[serde(with = "SeenLink")]
    pub link: Option<LinkState>,
}

/// The latest end of a link to a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Parting {
    pub at_ms: u64,
    /// What the cell still had to send.
    pub unsent_bytes: u64,
}

/// The version that announced a cell's disk, and the sum of the runs in which that cell found a disk restored or damaged.
/// Only the latest of those are kept, so their count would stand still.
pub(crate) type Life = (Version, u64);

/// For each part of a cell's data, the other homes that have it.
pub(crate) type Copies = BTreeSet<Homes>;

pub(crate) type Homes = BTreeSet<(CellId, Life)>;

/// What a core cell says of itself or of a field cell. Only it changes that, each time to a higher version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub version: u64,
    pub copies: Copies,
}
