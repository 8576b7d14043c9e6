//! The bytes of the forwarding lane.
//!
//! A message is a version, a direction, a stream and then any number of items. Asks first have the end of their lease. Each ask that gets an answer has a
//! number, which is free again after it. The asks of one stream arrive in order. Streams may run side by side.
//!
//! A message of answers has its replies between the header and the items, back to back and after their length in all.
//! So they are written where they stay.

use std::time::Duration;

use cellmesh_crdt::{Blob, Dot, Knowledge, Now, Position, Vector};
use cellmesh_map::{DiskId, Stretch};
use cellmesh_replica::Lsn;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::SessionId;

const VERSION: u8 = 5;
const HEADER_BYTES: usize = 3;
const REPLIES_START: usize = HEADER_BYTES + size_of::<u32>();
const ORDERS_START: usize = HEADER_BYTES + size_of::<u64>();
/// Room for some small requests, or for the items that follow some replies.
const USUAL_BYTES: usize = 512;
/// Far more than a sender puts in a message. An item takes up to forty times its bytes once it is decoded.
const ITEMS_MAX: usize = 1 << 17;

/// How many threads of a home one link can keep busy.
pub const STREAMS: usize = QUICK_STREAMS + 2;
/// Commands on keys take turns on the first streams. A walk over many keys may take seconds, and a question to a named
/// cell must wait for neither, so each kind has its own.
pub(crate) const QUICK_STREAMS: usize = 4;
pub(crate) const WALK_STREAM: usize = QUICK_STREAMS;
pub(crate) const QUESTION_STREAM: usize = QUICK_STREAMS + 1;

/// Names the requests that a session has sent since it last had none unanswered. Once a replica has sent one of them
/// back it sends back the rest, so that none overtakes an earlier one.
pub(crate) type FlightId = (SessionId, u32);

/// Which half of the receiving cell a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Requests on one of the link's [`STREAMS`]. A driver may serve each on a thread of its own.
    Asks(usize),
    /// Answers to this cell's requests.
    Answers,
    /// The same, to be [restored](crate::KeptChunks) first.
    ShortenedAnswers,
}

/// A peer broke the protocol. The link must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The header is missing, or of another release.
    #[error("a forwarding message is not of version {VERSION}")]
    Header,
    /// An item does not decode.
    #[error("a forwarding message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    /// It is shorter than the replies that it names.
    #[error("a forwarding message lacks replies")]
    Short,
    /// It has more items than any sender puts in one.
    #[error("a forwarding message has too many items")]
    Long,
    /// An answer's bytes are not one whole reply.
    #[error("a forwarded reply is malformed")]
    BadReply,
    /// An answer fits nothing that was asked.
    #[error("a forwarded answer matches no request")]
    Unasked,
}

impl Direction {
    /// Reads a message's header.
    pub fn of(message: &[u8]) -> Result<Self, WireError> {
        match message {
            [VERSION, 0, stream, ..] if usize::from(*stream) < STREAMS => Ok(Self::Asks(usize::from(*stream))),
            [VERSION, 1, 0, ..] => Ok(Self::Answers),
            [VERSION, 2, 0, ..] => Ok(Self::ShortenedAnswers),
            _ => Err(WireError::Header),
        }
    }
}

/// An item of a message of asks.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Order<W> {
    Ask(Ask<W>),
    /// From now on, a request in the stretch runs only once the replica has `floor` and `rest` at its keys.
    Need {
        stretch: Stretch,
        floor: Vector,
        rest: Knowledge,
    },
    /// The request with this number has turned out to be [free](Run::is_free).
    Free(u64),
    /// Those of these requests that have not run are to be sent back.
    Withdraw(FlightId),
    /// Writes from now on are to have a later time than this.
    After(u64),
    /// From protocol 7 on: a request that may get [`Answer::Unwritable`].
    RunIfWritable(Run<W>),
    /// From protocol 7 on: what the next request of this message is to show.
    Causes(#[serde(deserialize_with = "crate::metered_list")] Vec<Cause>),
    /// From protocol 8 on: the next request of this message is [a cluster client's](Run::is_led).
    Led,
}

/// Some of a cell's [causes](crate::Causes).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cause {
    /// The writes.
    pub writes: Knowledge,
    /// For how many milliseconds after its arrival the request waits for all of them. Then it waits for those in reach.
    pub expected_ms: u16,
}

/// What the cell of a client must learn with the elements that the client is handed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Handout {
    /// The writes that came with their pushes, each with the position of its key.
    #[serde(deserialize_with = "crate::metered_list")]
    pub writes: Vec<(Position, Dot)>,
    /// The same for those that are too old to be under way unannounced.
    #[serde(deserialize_with = "crate::metered_list")]
    pub old_writes: Vec<(Position, Dot)>,
    /// One for each queue. They cross a link in an item of their own.
    #[serde(skip)]
    pub origins: Vec<Origin>,
}

/// What the cells that pushed some elements of one queue may have written before them, elsewhere in its hash tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Where the queue lies.
    pub queue: Position,
    /// Those writes, as far as its replica lacks them somewhere in its part of the tag.
    pub ahead: Vector,
    /// All those of field cells.
    pub of_field_cells: Vector,
    /// Whether a core cell ran one of the pushes. Any home may then have run the writes before it.
    pub is_of_core: bool,
}

impl Handout {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.old_writes.is_empty() && self.origins.is_empty()
    }

    /// Adds another.
    pub fn join(&mut self, other: &Self) {
        self.writes.extend_from_slice(&other.writes);
        self.old_writes.extend_from_slice(&other.old_writes);
        self.origins.extend_from_slice(&other.origins);
        self.origins.dedup();
    }
}

/// What a replica does in its turn.
#[derive(Debug, Serialize, Deserialize)]
pub enum Ask<W> {
    /// A session's request.
    Run(Run<W>),
    /// Gives the credentials of the user with this index, for the rest of the stream. It gets no answer.
    Login(u16, Blob),
    /// Asks, under this number, for a [`Sight`] of a range.
    Probe(u64, Stretch),
}

/// A session's request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Run<W> {
    /// What its answer is to name.
    pub number: u64,
    /// The session, among those of the asking cell.
    pub session: SessionId,
    pub(crate) flight: u32,
    /// Whether it may be held, or is refused unless it can run at once.
    pub may_wait: bool,
    /// Whether its cell takes the replica's disk to be writable, and so has looked for no other. The order says that.
    #[serde(skip)]
    pub expects_writable: bool,
    /// Whether its cell asks as the leader of a cluster client, so that the answer must outlive the replica. The order before it says that.
    #[serde(skip)]
    pub is_led: bool,
    /// For a write, how many milliseconds longer than its message's lease it may take to start.
    pub(crate) grace_ms: Option<u16>,
    /// For how many milliseconds after it has arrived its answer is still of use.
    pub(crate) patience_ms: u16,
    /// Whether the replica has all that was shown of its keys, so that the need does not concern it.
    pub is_free: bool,
    /// Whether it is a write that waits for the need only if it also reads, or a listing whose session has no part in its
    /// cell's backlog.
    pub is_spared: bool,
    /// The index of its user, if the asking cell is not trusted to have checked that.
    pub login: Option<u16>,
    /// Whether the reply is to be RESP3.
    pub resp3: bool,
    /// What to do.
    pub work: W,
}

/// The entries that have risen in one range. Few take no allocation.
pub(crate) type Rise = SmallVec<[Dot; 3]>;

/// An item of a message of answers.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    /// The entries of the replica's knowledge that have risen since this stream's last report, over the ranges that
    /// the answers after it touch.
    Report(Knowledge),
    /// The same where that is alike all over a range, as nearly always. With it, the range has been told up to that place in the log.
    Rise(Stretch, Rise, Lsn),
    Answer(u64, Answer),
    /// The replica has no memory for a larger request.
    RequestBytesMax(usize),
    Clock(Reading),
    /// The sender's state has changed.
    Condition(Condition),
    /// The sender has no request under way at the receiver, which is stopping, and will send it none.
    Parted,
    /// From protocol 7 on: that of the answers after it.
    Handout(Handout),
    /// From protocol 9 on: those of the elements in the answers after it. The first may have none, and says that they are told.
    Origins(#[serde(deserialize_with = "crate::metered_list")] Vec<Origin>),
}

/// What a cell tells its links of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    /// About how long its disk or processor keeps holding up requests. It is zero unless that is long.
    pub lag: Duration,
    pub is_stopping: bool,
}

/// What a replica's clocks showed before its message left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub uptime: Duration,
    pub unix_ms: u64,
}

impl From<Now> for Item {
    fn from(Now { uptime, unix_ms }: Now) -> Self {
        Self::Clock(Reading { uptime, unix_ms })
    }
}

/// How an ask ended.
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// It ran.
    Done {
        /// How much of the message's remaining replies is this one.
        reply_bytes: usize,
        /// The write that it made.
        dot: Option<Dot>,
        /// If it shows only its keys as the replica has them: the place in the log since which they have not changed.
        as_of: Option<Lsn>,
    },
    /// It did not run, and the client is to get this error.
    Failed(String),
    /// It did not run, because the cell does not serve the range.
    NotServed,
    /// It did not run, and may be sent again.
    SentBack,
    /// The same, since it queued behind other work until its answer would have been late.
    Overloaded,
    /// The answer to a probe.
    Probed(Sight),
    /// It did not run, because the disk takes no writes, and may be sent again.
    Unwritable,
    /// It did not run, because it needs keys at these positions. It may be sent again once it has been [widened](crate::Work::widen).
    /// From protocol 8 on, none stand for messages that its cell has not foreseen.
    Beyond(Vec<cellmesh_crdt::Position>),
    /// From protocol 8 on: the answer to a probe, and [the disk](cellmesh_mesh::View::own_disk) that gives it.
    ProbedOn(Sight, Option<DiskId>),
}

/// A replica's state for one range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sight {
    /// Whether it answers for all of the range.
    pub serves: bool,
    /// Whether its disk is full or has failed.
    pub is_unwritable: bool,
    /// What it has on its disk.
    pub known: Knowledge,
    /// What it lacks, and can fetch for any one key.
    pub fetchable: Knowledge,
}

/// An item of a shortened message.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Part<'a> {
    /// The chunks before this number will not be named again.
    ForgetBefore(u64),
    /// A chunk, which gets the next number.
    New(&'a [u8]),
    Kept {
        first: u64,
        count: u64,
    },
    Unkept(&'a [u8]),
}

pub(crate) fn shortened(parts: &[Part]) -> Vec<u8> {
    postcard::to_extend(parts, vec![VERSION, 2, 0]).expect("a vector takes any bytes")
}

pub(crate) fn read_parts(message: &[u8]) -> Result<Vec<Part<'_>>, WireError> {
    Ok(postcard::from_bytes(message.get(HEADER_BYTES..).ok_or(WireError::Header)?)?)
}

/// Makes it a message of asks, if it is still empty.
pub(crate) fn start_asks(message: &mut Vec<u8>, stream: usize) {
    if message.is_empty() {
        message.reserve(USUAL_BYTES);
        message.extend([VERSION, 0, stream as u8]);
        message.resize(ORDERS_START, 0);
    }
}

/// Gives a message of asks the uptime of its replica from which on its writes must not start.
pub(crate) fn set_lease(message: &mut [u8], end: Duration) {
    message[HEADER_BYTES..ORDERS_START].copy_from_slice(&(end.as_millis() as u64).to_le_bytes());
}

/// The start of a message of answers, to append replies to.
pub(crate) fn start_answers(capacity: usize) -> Vec<u8> {
    let mut message = Vec::with_capacity(capacity + USUAL_BYTES);
    message.extend([VERSION, 1, 0, 0, 0, 0, 0]);
    message
}

/// A message of answers with only this item.
pub(crate) fn notice(item: &Item) -> Vec<u8> {
    let mut message = start_answers(0);
    push(&mut message, item);
    message
}

/// The first message on a link. The peer sends no write until it has that.
pub fn greeting(now: Now) -> Vec<u8> {
    notice(&now.into())
}

/// The message that tells a field cell to refuse larger requests itself. One that came here would end the link.
pub fn limit_requests(bytes_max: usize) -> Vec<u8> {
    notice(&Item::RequestBytesMax(bytes_max))
}

/// Ends the replies. Items follow.
pub(crate) fn end_replies(message: &mut [u8]) {
    let length = u32::try_from(message.len() - REPLIES_START).expect("a reply is far shorter than 4 GiB");
    message[HEADER_BYTES..REPLIES_START].copy_from_slice(&length.to_le_bytes());
}

pub(crate) fn push(message: &mut Vec<u8>, item: &impl Serialize) {
    postcard::to_io(item, message).expect("a vector takes any bytes");
}

/// Passes on each item of a message of asks, with its stream and the end of its lease.
pub(crate) fn read_asks<W: DeserializeOwned>(
    message: &[u8],
    mut take: impl FnMut(usize, Duration, Order<W>),
) -> Result<(), WireError> {
    let Direction::Asks(stream) = Direction::of(message)? else { return Err(WireError::Header) };
    let (end_ms, orders) = message[HEADER_BYTES..].split_first_chunk().ok_or(WireError::Header)?;
    read(orders, |order| take(stream, Duration::from_millis(u64::from_le_bytes(*end_ms)), order))
}

/// The items of a message of answers, each with its reply.
pub(crate) fn read_answers(message: &[u8]) -> Result<Vec<(Item, Blob)>, WireError> {
    Direction::of(message)?;
    let (length, rest) = message[HEADER_BYTES..].split_first_chunk().ok_or(WireError::Short)?;
    let (replies, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(WireError::Short)?;
    let (mut items, mut offset) = (Vec::with_capacity(16), 0_usize);
    read(rest, |item| items.push((item, Blob::default())))?;
    for (item, reply) in &mut items {
        if let Item::Answer(_, Answer::Done { reply_bytes, .. }) = item {
            let end = offset.checked_add(*reply_bytes).filter(|end| *end <= replies.len()).ok_or(WireError::Short)?;
            // A reply that has to wait must not keep the whole message.
            *reply = Blob::new(&replies[std::mem::replace(&mut offset, end)..end]);
        }
    }
    Ok(items)
}

fn read<T: DeserializeOwned>(mut rest: &[u8], mut take: impl FnMut(T)) -> Result<(), WireError> {
    crate::lists::begin_message(rest.len());
    for _ in 0..=ITEMS_MAX {
        if rest.is_empty() {
            return Ok(());
        }
        let (item, after) = postcard::take_from_bytes(rest)?;
        take(item);
        rest = after;
    }
    Err(WireError::Long)
}
