//! openraft's network, over the node's calls.

use std::sync::{Arc, Weak};
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use crate::ledger::Ledger;
use crate::message::{Answer, RaftRequest, Request};
use crate::node::Node;
use crate::pace::Wait;
use crate::types::{MapState, Types, VoterId};

/// The other voter syncs its file before it answers, and may have to start its Raft first.
const CALL_WAIT: Wait = Wait(Duration::from_secs(3), 3);

/// The other voters, as one life of the Raft node reaches them.
#[derive(Clone)]
pub struct RemoteVoters {
    pub node: Weak<Node>,
    pub ledger: Arc<Ledger>,
}

pub struct RemoteVoter {
    peers: RemoteVoters,
    id: VoterId,
}

impl RaftNetworkFactory<Types> for RemoteVoters {
    type Network = RemoteVoter;

    async fn new_client(&mut self, id: VoterId, _: &EmptyNode) -> RemoteVoter {
        RemoteVoter { peers: self.clone(), id }
    }
}

impl RemoteVoter {
    async fn call(&self, request: RaftRequest) -> Option<Answer> {
        let request = Request::Raft(self.id.clone(), request);
        self.peers.node.upgrade()?.call_as(&self.peers.ledger, &self.id.cell, request, CALL_WAIT).await
    }

    async fn ask_for_vote(&self, request: RaftRequest) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.call(request).await {
            Some(Answer::Vote(answer)) => Ok(answer),
            _ => Err(self.unreachable().into()),
        }
    }

    fn unreachable(&self) -> Unreachable<Types> {
        Unreachable::new(&AnyError::error(format!("no answer from {}", self.id)))
    }
}

impl RaftNetworkV2<Types> for RemoteVoter {
    type SnapshotData = MapState;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.call(RaftRequest::Append(request)).await {
            Some(Answer::Append(answer)) => Ok(answer.into()),
            _ => Err(self.unreachable().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_for_vote(RaftRequest::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, MapState>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        match self.call(RaftRequest::Snapshot(vote, snapshot.meta, snapshot.snapshot)).await {
            Some(Answer::Snapshot(answer)) => Ok(answer),
            _ => Err(self.unreachable().into()),
        }
    }
}
