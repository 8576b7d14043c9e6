//! What core cells say to each other. The link's handshake carries the version of this format.

use std::collections::BTreeSet;

use cellmesh_crdt::CellId;
use cellmesh_map::Version;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, VoteOf};
use serde::{Deserialize, Serialize};

use crate::types::{Command, Group, LogEnd, MapState, Outcome, Stamps, Types, VoterId};

/// Every request and answer says who sends it, what that cell has heard of everyone's disks, and its newest map.
#[derive(Serialize, Deserialize)]
pub struct Envelope<Body> {
    pub from: VoterId,
    pub group: Option<Group>,
    pub stamps: Stamps,
    pub map_version: Option<Version>,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Greet,
    /// Asks for the map that the cell's whole log leads to.
    ShowLog,
    /// Asks the cell to write the command as leader. With `elect` it stands for election if it does not lead.
    Lead {
        command: Command,
        elect: bool,
    },
    /// For one disk only: a cell whose disk has changed ignores it.
    Raft(VoterId, RaftRequest),
}

#[derive(Serialize, Deserialize)]
pub enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(VoteOf<Types>, SnapshotMetaOf<Types>, MapState),
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Greeting(Greeting),
    Logged((LogEnd, MapState)),
    Written(Outcome),
    Append(Appended),
    Vote(VoteResponse<Types>),
    Snapshot(SnapshotResponse<Types>),
    Unable,
}

/// openraft's [`AppendResult`], which has no wire form of its own.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Upto(Option<LogIdOf<Types>>),
    Conflict(LogIdOf<Types>),
    HigherVote(VoteOf<Types>),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Upto(last),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Appended> for AppendResult<Types> {
    fn from(appended: Appended) -> Self {
        match appended {
            Appended::Upto(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// Where a cell stands.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub id: VoterId,
    pub group: Option<Group>,
    /// The voters of the last membership in its log: two sets while that is changing.
    pub voters: Vec<BTreeSet<VoterId>>,
    pub log_end: LogEnd,
    pub map_version: Option<u64>,
    /// As in its [`Options`](crate::Options).
    pub is_first_start: bool,
    pub canvassed: BTreeSet<CellId>,
}

impl Greeting {
    pub fn is_voter(&self) -> bool {
        self.voters.iter().any(|set| set.contains(&self.id))
    }

    /// Whether it could be elected without these voters.
    pub fn can_win_without(&self, is_out: impl Fn(&VoterId) -> bool) -> bool {
        self.is_voter() && self.voters.iter().all(|set| set.iter().filter(|id| is_out(id)).count() * 2 < set.len())
    }
}
