//! A piece of work on its way to a replica, and what comes back.

use cellmesh_crdt::{Blob, CellId, Dot, Position};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Refusal};
use cellmesh_resp::Reply;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

/// What a replica is asked to do.
pub trait Work: Serialize + DeserializeOwned {
    /// The work of a job that is not to run.
    fn nothing() -> Self;

    /// Whether it runs under a token or asks about one. All such work for one cell stays in order.
    fn has_token(&self) -> bool;

    /// Whether it goes over many keys, which may take a replica seconds.
    fn is_walk(&self) -> bool;

    /// Where its answer may show any key.
    fn walked(&self) -> &[Stretch];

    /// If it finds keys as it runs: where those may lie, beside the hash tags of its positions.
    fn further_reach(&self) -> Option<&[Stretch]>;

    /// Whether that may still grow, so that it could come back for a key that a later request has used.
    fn may_widen(&self) -> bool;

    /// Has that cover these positions too, if it may.
    fn widen(&mut self, found: &[Position]) -> Result<(), Failure>;

    /// What its commands do to their keys. This reads all of it, so the router asks once for each request.
    fn nature(&self) -> Nature;

    /// Whether its replica may have to ask other cells before it can start.
    fn is_slow_to_start(&self) -> bool;

    /// The key whose leader must run it, if any.
    fn decided_at(&self) -> Option<Position>;

    /// Whether it wants a leader only to put its entries in order.
    fn only_appends(&self) -> bool;

    /// Whether it waits for the [causes](crate::Causes) at its keys.
    fn follows_causes(&self) -> bool;

    /// Whether it reads under `STRICT`.
    fn is_strict(&self) -> bool;

    /// Whether its write gives its client an element, which may name other keys.
    fn hands_out(&self) -> bool;

    /// Whether it is a pop whose client is ready to wait, and has no token by which to get a lost answer again.
    fn is_waiting_pop(&self) -> bool;

    /// Whether it is such a pop, and its replica puts back what it took if no client gets that. No later write need then wait for it.
    fn is_undone_if_given_up(&self) -> bool;

    /// Says whether the home that it is sent to must take the lease from any that comes before it.
    fn set_insisting(&mut self, insists: bool);

    /// Whether it asks another home to let this cell be a leader.
    fn is_bid(&self) -> bool;

    /// Whether these bytes can be its reply.
    fn fits(&self, reply: &[u8]) -> bool;
}

/// What the router must know of some work at each of its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Nature {
    /// Whether it only adds to numbers, so that it ends the same before and after other such work.
    pub is_sum: bool,
    /// The name of its command, if it only sets values with that one.
    pub assignment: Option<&'static str>,
    /// Whether it may add an element that a later pop hands out.
    pub enqueues: bool,
}

impl Nature {
    /// Whether it ends as if it ran after an assignment of this name, also if it has not seen that.
    pub fn overrides(self, earlier: &str) -> bool {
        self.assignment.is_some_and(|own| own == "set" || (own == earlier && own != "append"))
    }
}

/// A user, as a cell shows one to a core cell.
pub trait Login: Send + Sync {
    /// Tells it from the cell's other users.
    fn index(&self) -> u16;

    /// It changes with the credentials, which are then shown again.
    fn edition(&self) -> u64 {
        0
    }

    /// What proves it.
    fn credentials(&self) -> Blob;

    /// What a core cell shows in its place, if anything. That needs no proof.
    fn as_vouched(&self) -> Option<&dyn Login> {
        None
    }
}

/// Says which of a connection's jobs an outcome belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ticket {
    /// A place in the queue of replies, and a part of that reply.
    Reply(u64, usize),
    /// A step of a task, and one of that step's jobs.
    Task(u64, usize),
    /// It only says that the router has taken a [`Letter::GiveUp`](crate::Letter::GiveUp).
    GivenUp,
    /// Nothing waits for its outcome.
    Nobody,
}

/// Work, with what the router needs to know of it.
#[derive(Clone, Debug)]
pub struct Job<W> {
    /// What to do.
    pub work: W,
    /// Where its keys lie. Only a job for a named cell may have none.
    pub positions: SmallVec<[Position; 2]>,
    /// Whether running it twice could differ from running it once.
    pub is_write: bool,
    /// Where it may run.
    pub goal: Goal,
}

/// Where a job may run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Goal {
    /// At the replica that answers for its keys.
    Run,
    /// Nowhere. The outcome names the replica that would have run it.
    Choose,
    /// At this cell if it answers for the keys. Otherwise the outcome names the one that does.
    RunAt(CellId),
    /// At this other cell, whatever it serves. Later requests on the job's positions show what its answer did.
    Ask(CellId),
}

impl<W: Work> Job<W> {
    /// A job that reads at one position.
    pub fn read(work: W, position: Position) -> Self {
        Self { work, positions: SmallVec::from_elem(position, 1), is_write: false, goal: Goal::Run }
    }

    /// A question for a named cell.
    pub fn ask(work: W, cell: CellId) -> Self {
        Self { work, positions: SmallVec::new(), is_write: false, goal: Goal::Ask(cell) }
    }

    /// A job that only finds the replica for this one's keys.
    #[must_use]
    pub fn choice(&self) -> Self {
        Self { work: W::nothing(), positions: self.positions.clone(), is_write: false, goal: Goal::Choose }
    }

    /// What to remember for `WAIT`, if the job wrote.
    pub fn written(&self, writer: &CellId, dot: Option<Dot>) -> Option<Written> {
        Some(Written {
            dots: SmallVec::from_buf([dot.map(|dot| (writer.clone(), dot))?]),
            positions: self.positions.clone(),
            may_lie_anywhere: false,
        })
    }
}

/// A saved write.
#[derive(Clone, Debug)]
pub struct Written {
    /// The cell that saved it, and its name. One that changed nothing has the last writes that may have done its work.
    pub dots: SmallVec<[(CellId, Dot); 1]>,
    /// Where its keys lie.
    pub positions: SmallVec<[Position; 2]>,
    /// Whether it is a program that changed nothing. An earlier try may have gone on to other keys.
    pub may_lie_anywhere: bool,
}

/// How a job ended.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// It ran.
    Done {
        /// What it gave.
        reply: Blob,
        /// The reply may leave once this cell's log is synced up to here.
        lsn: Lsn,
        /// What it wrote.
        written: Option<Written>,
    },
    /// It did not run, and this cell answers for its keys.
    Chosen(CellId),
    /// It has no reply.
    Failed(Failure),
}

/// Why a job has no reply of its own. Only after [`Failure::Uncertain`] may it have run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Failure {
    #[error("NOREPLICA this cell does not hold the key and reaches no cell that does")]
    NoReplica,
    #[error("BEHIND what this request needs from another cell did not come in time")]
    Behind,
    #[error("BEHIND no cell in reach has all that this session has seen, so its connection is about to close")]
    OutOfReach,
    #[error("BEHIND the cell that holds the key is too far behind with earlier writes or large replies")]
    Busy,
    #[error("BEHIND the cell's disk has not answered in time")]
    SlowDisk,
    #[error("BEHIND the pipeline has taken so long that its client would send it again")]
    Overdue,
    #[error("BEHIND the write has waited so long that its client would send it again")]
    TooLate,
    #[error("BEHIND an earlier write to this key was given up, and its outcome is not known yet")]
    Fenced,
    #[error("BEHIND this session's uncertain write to this key is out of reach, so its connection is about to close")]
    OwnOutOfReach,
    #[error("BEHIND the link to the cell that holds the key broke")]
    Interrupted,
    #[error("NOTREADY no cell in reach is ready to answer for this key yet")]
    Loading,
    #[error("OVERLOAD the cell could not have answered in time")]
    Overload,
    #[error("UNCERTAIN the write was forwarded and the answer was lost")]
    Uncertain,
    #[error("CROSSSLOT no one cell holds all these keys; give them a common hash tag")]
    CrossSlot,
    /// The replica's own words, starting with an error code.
    #[error("{0}")]
    Refused(String),
}

impl From<Failure> for Reply {
    fn from(failure: Failure) -> Self {
        Self::error(failure.to_string())
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        refusal.complaint().map_or(Self::Loading, Self::Refused)
    }
}

impl From<String> for Failure {
    fn from(reason: String) -> Self {
        Self::Refused(reason)
    }
}

impl Outcome {
    /// The reply of a job that was to run.
    pub fn into_reply(self) -> Result<Blob, Failure> {
        match self {
            Self::Done { reply, .. } => Ok(reply),
            Self::Chosen(_) => Err(Failure::Behind),
            Self::Failed(failure) => Err(failure),
        }
    }

    /// The value that the reply encodes.
    pub fn into_value<T: DeserializeOwned>(self) -> Result<T, Failure> {
        decode_value(&self.into_reply()?)
    }
}

/// The value that a reply encodes, for work whose reply is not RESP.
pub fn decode_value<T: DeserializeOwned>(reply: &[u8]) -> Result<T, Failure> {
    postcard::from_bytes(reply).map_err(|error| format!("ERR another cell's answer is malformed: {error}").into())
}
