//! What cells say on the lanes of words and of fetches. It is plain data.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Blob, Closing, KeyDelta, Knowledge, Removals, Span, Unit, Vector};
use cellmesh_sync::fetch::Receipts;
use serde::{Deserialize, Serialize};

/// A message on the lane for fetches.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Page(Box<Page>),
    /// One for each of the message's frames.
    Keys(Vec<Note>),
    /// From protocol 9 on, to a field cell: homes have this on their disks. It comes before the keys that it concerns.
    Homed(Packed),
}

/// A message on the lane for goals.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    /// What a cell says first. Any later one only keeps the link from falling silent.
    Greeting(Tenure),
    Holdings(Holdings),
    Inventory(Inventory),
    Announcement(Announcement),
}

/// What a home that knows `base` lacks of one key. It travels inside forwarded work.
#[derive(Serialize, Deserialize)]
pub(crate) struct Excerpt {
    pub base: Vector,
    pub upto: Vector,
    pub content: ExcerptContent,
    pub receipts: Receipts,
    pub closings: Vec<(Span, Closing)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ExcerptContent {
    /// All that has touched the key since this knowledge, in order.
    Changes(Vector, Vec<Change>),
    /// All of it, without the payloads that the base covers.
    State(Vec<Unit>),
}

/// A frame of one key, which starts where the one before it ends.
#[derive(Serialize, Deserialize)]
pub(crate) struct Change {
    pub upto: Vector,
    pub swept: bool,
    pub keys: Vec<KeyDelta>,
    pub removals: Removals,
}

/// Who waits for a fetch. A later one is more pressing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// Nobody, but the key was read this often.
    Background(u16),
    /// A connection, by a short name, that waits for other keys too.
    Pipelined(u16),
    /// One that waits for nothing else.
    Alone(u16),
}

/// What is said about one key, which comes as a frame.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// I know the frame's `base`, and need its `upto`. Send the key unless you have this digest for it. With no digest, I
    /// can take it only as frames.
    Ask { digest: Option<[u8; 8]>, claim: Claim },
    /// You lack none of the frame's `upto` in this key, unless you have a version of those that its `base` lacks.
    Same,
    /// The frame is the key, and it lacks none of these writes either. The receipts are those of its writes beyond the `base`.
    State(Vector, Receipts),
    /// Nobody waits any more for my fetch of this key, so answer it in the background.
    Withdraw,
    /// The frame is all of a key that I have fetched and cannot merge. The receipts are those beyond its `base`.
    Gift(Receipts),
    /// The answer to that. My disk has the frame's `upto` of the key.
    Taken,
    /// From protocol 8 on, between neighbours: a [`Self::State`], and the writes of the frame's `upto` that may touch the key.
    Bounded(Vector, Receipts, Vector),
}

/// A part of a list on the wire.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub span: Span,
    pub marks: PackedMarks,
    /// Small or shared keys among those that are marked. A link names each once.
    pub names: Vec<Blob>,
    /// The writes from `base` up to `listed` touch only the marked keys.
    pub base: Packed,
    pub listed: Packed,
}

/// The writes in reach through one cell, by the number of links that lie between it and the nearest that has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Goal(pub Vec<Packed>);

/// A goal on the wire. It replaces the last.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Announcement {
    /// The sender's uptime. Its other times count from the same start, but for those of `dates`.
    pub at: Duration,
    /// The spans that it speaks for. What the goal names elsewhere is stray.
    pub spans: Vec<Span>,
    pub goal: Goal,
    /// Where that waits for a slow link behind the sender.
    pub slow: Slow,
    /// Goals that are parked, each with its end.
    pub parked: Vec<(Duration, Packed)>,
    pub doubts: Vec<Report>,
    /// Lost writes that the last ones did not tell of, each with the end of its gap.
    pub losses: Vec<(Duration, Packed)>,
    /// Writes that came late and unannounced, whether the peer has them or not.
    pub stragglers: Packed,
    /// Some of its writes, with the time until they are due: at least those that the last one did not name.
    pub dates: Vec<Dated>,
    /// Those that may be older than their dates, since a cell on their way has restarted.
    pub undated: Packed,
    pub next: Next,
}

/// When the next announcement follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Next {
    /// Once there is something to say. Until then the sender's clock is its word.
    #[default]
    WithNews,
    InTwoTicks,
    /// Lateness adds up along a way, so a home that is short of processor time spends it on other homes. Its field cells lose
    /// nothing by that while a doubt holds up their `STRICT` reads anyway.
    InARound,
}

/// What a cell holds, and the part of that which is not placed. It replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub held: Vec<Span>,
    pub unplaced: Vec<Span>,
    /// Whether a failing link still has spans, which go to another only when it has ended.
    pub is_unsettled: bool,
    /// For a core cell: the others that it has a sound link to, each with whether its word has come.
    pub hears: BTreeMap<u64, bool>,
    /// For a field cell: whether it syncs any span over two links.
    pub relays: bool,
}

/// The writes of a field cell, and of the neighbours behind it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// Those that are due, soon will be, or have no known age.
    pub old: Packed,
    pub recent: Packed,
}

/// One end's account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// A cell that changes homes stays joined to the core, which counts as one.
    pub with_core: Duration,
    /// The same across short gaps, for a peer that has lost its timeline.
    pub across_gaps: Duration,
    /// How old a backlog can be by this end's note, whatever the tenure.
    pub age: Duration,
    /// Whether this end may just have lost its own.
    pub has_forgotten: bool,
    /// Whether field cells may have joined it to the core before its own links did.
    pub was_relayed: bool,
}

/// Knowledge in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed(#[serde(with = "cellmesh_crdt::Packed")] pub Knowledge);

/// Marks on the wire.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedMarks {
    /// The gaps between their positions. The last bit says that a gap's low zeros and its mark's byte are left out.
    pub gaps: Vec<u128>,
    pub bytes: Vec<u8>,
}

/// Where backlogs lie, by the number of links to the nearest. So the news of one that has ended dies in a cycle of links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slow(pub Vec<Vec<Span>>);

/// Whose doubt it is, and of what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Subject {
    /// One run of a cell. The next has forgotten its doubts, and so cannot end them.
    #[serde(with = "postcard::fixint::le")]
    pub run: u64,
    pub topic: Topic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// The worst of all the cell's links.
    Links(Kind),
    /// The word that this peer owed when its link stopped speaking for the span. It is lost from the start.
    Owed(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    Open,
    /// With the end of the gap, and the cell beyond the break.
    Lost(Duration, u64),
    /// It was lost, and no longer counts. Only its number is kept.
    Spent,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub number: u64,
    pub state: State,
    /// That of the missing word. One that is spent or has ended is forgotten a gap after this.
    pub expiry: Duration,
    /// Nothing beyond a young link is due, however late it is there. So it expires no sooner than this.
    pub young_until: Duration,
}

/// One doubt on the wire. An open one is in every announcement, and any other only in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub subject: Subject,
    pub span: Span,
    pub doubt: Doubt,
}

/// Some writes, and the time until they are due.
pub(crate) type Dated = (Duration, Packed);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// A link's word is late. `STRICT` reads wait for it, and `MERGED` ones once it has expired.
    Late,
    /// It is late at a cell that has heard no other. So that cell's own word is of no use to one that is as new to the span.
    Unheard,
    /// A link on the way may be about to end, so a replica beyond it must speak over any other link that it has. This holds
    /// up no read by itself.
    Unsettled,
}

/// Which writes a read must show: `MESH READS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Those that have been in reach for [`Config::merged`](crate::Config::merged).
    #[default]
    Merged,
    /// None.
    Local,
    /// Those that have been in reach for [`Config::strict`](crate::Config::strict) on each link.
    Strict,
}
