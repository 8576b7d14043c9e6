//! Getting a command written: finding the leader, or having one elected.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::{Change, Map, has_most_of};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{RaftMetrics, ServerState};
use tokio::time::{sleep, timeout};

use crate::ProposeError;
use crate::machine::Raft;
use crate::message::{Answer, Request};
use crate::node::Node;
use crate::pace::Wait;
use crate::types::{Command, Outcome, Types};

/// Room to find the leader silent, elect another, and write.
pub const SUBMIT_WAIT: Wait = Wait(Duration::from_secs(8), 8);
/// A pre-vote that is refused says nothing, so this is what a cell that cannot win costs.
const PRE_VOTE_WAIT: Wait = Wait(Duration::from_millis(300), 1);
/// A vote is synced at both ends.
const VOTE_WAIT: Wait = Wait(Duration::from_millis(600), 2);
/// From a vote until its winner has been heard. A cell that stood sooner would undo that election.
const ELECTION_WAIT: Wait = Wait(Duration::from_secs(1), 3);
/// A heartbeat, a map to adopt, and the command.
const WRITE_WAIT: Wait = Wait(Duration::from_secs(2), 4);
/// The exchanges of a write at the leader, and those to ask it.
const ASK_WAIT: Wait = Wait(Duration::from_secs(2), 6);
/// openraft does not say when a leader's lease is renewed.
const LEASE_POLL: Duration = Duration::from_millis(10);

impl Node {
    /// Tries the last known leader, then asks each voter in turn to stand, since only one with a current log can win.
    pub async fn submit(&self, command: Command) -> Result<u64, ProposeError> {
        let attempts = async {
            let mut silent = None;
            loop {
                let leader = self.raft().and_then(|raft| raft.metrics().borrow_watched().current_leader.clone());
                let leader = leader.map(|leader| leader.cell).filter(|cell| Some(cell) != silent.as_ref());
                if let Some(leader) = leader {
                    if let Some(outcome) = self.ask(&leader, &command, false).await {
                        return outcome;
                    }
                    silent = Some(leader);
                }
                let mut candidates = self.wanted_voters();
                candidates.extend(self.greeting().voters.into_iter().flatten().map(|id| id.cell));
                candidates.sort_by_key(|cell| (Some(cell) == silent.as_ref(), *cell != self.options.me, cell.clone()));
                candidates.dedup();
                for cell in candidates {
                    if let Some(outcome) = self.ask(&cell, &command, true).await {
                        return outcome;
                    }
                }
                sleep(Duration::from_millis(rand::random_range(20..200))).await;
            }
        };
        timeout(self.pace.of(SUBMIT_WAIT), attempts)
            .await
            .map_err(|_| ProposeError::NoMajority)?
            .map_err(ProposeError::Refused)
    }

    async fn ask(&self, cell: &CellId, command: &Command, elect: bool) -> Option<Outcome> {
        if *cell == self.options.me {
            return self.lead(command.clone(), elect).await;
        }
        match self.call(cell, Request::Lead { command: command.clone(), elect }, ASK_WAIT).await? {
            Answer::Written(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// Writes the command if this cell leads, or, with `elect`, can come to lead.
    pub async fn lead(&self, command: Command, elect: bool) -> Option<Outcome> {
        let ledger = self.ledger();
        let raft = self.raft_of(&ledger).await?;
        if self.would_outrun_raft(&command) {
            return None;
        }
        if !raft.is_leader() {
            if !elect || !self.greeting().is_voter() {
                return None;
            }
            if ledger.voted_at.lock().is_none_or(|at| at.elapsed() >= self.pause_after_a_vote()) {
                raft.trigger().elect(true).await.ok()?;
            }
            let stands = |metrics: &RaftMetrics<Types>| metrics.state != ServerState::Follower;
            raft.wait(Some(self.pace.of(PRE_VOTE_WAIT))).metrics(stands, "pre-vote").await.ok()?;
            raft.wait(Some(self.pace.of(VOTE_WAIT))).state(ServerState::Leader, "election").await.ok()?;
        }
        let writes = async {
            if let Some(map) = self.map_to_adopt(ledger.saved().group?.generation) {
                write(&raft, Command::Adopt(map)).await?.ok()?;
            }
            write(&raft, command).await
        };
        let outcome = timeout(self.pace.of(WRITE_WAIT), writes).await.ok()?;
        self.news.notify_one();
        self.save_stamps().await.ok().and(outcome)
    }

    /// The map must go on naming most of Raft's voters, also while Raft has yet to follow an earlier change. Voters that
    /// knew none of those would found a second group.
    fn would_outrun_raft(&self, command: &Command) -> bool {
        let Command::Change(Change::Reseat { to, .. }) = command else { return false };
        !self.greeting().voters.iter().all(|set| has_most_of(to, set.iter().map(|id| &id.cell)))
    }

    /// It differs between the voters, so that only one stands after a split vote.
    fn pause_after_a_vote(&self) -> Duration {
        let rank = self.wanted_voters().iter().filter(|voter| **voter < self.options.me).count() as u32;
        self.pace.of(ELECTION_WAIT) * (2 + rank) / 2
    }

    /// The map that the log must have before any change, unless it has it already.
    fn map_to_adopt(&self, generation: u64) -> Option<Arc<Map>> {
        let newest = self.newest_map().into_iter().chain(self.inherited.lock().clone()).max_by_key(|map| map.version());
        let mut map = newest.unwrap_or_else(|| Arc::new((self.options.first_map)()));
        if map.generation() < generation {
            let voters = self.greeting().voters.into_iter().flatten().map(|id| id.cell).collect();
            Arc::make_mut(&mut map).refound_as(voters, generation, (self.options.unix_seconds)());
        }
        self.committed.borrow().as_ref().is_none_or(|committed| committed.version() < map.version()).then_some(map)
    }
}

/// An idle leader's lease has run out, and it takes no write until a majority has answered a heartbeat.
async fn write(raft: &Raft, command: Command) -> Option<Outcome> {
    let mut heartbeat_sent = false;
    loop {
        match raft.client_write(command.clone()).await {
            Ok(written) => return Some(written.data),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) if raft.is_leader() => {}
            Err(_) => return None,
        }
        if !std::mem::replace(&mut heartbeat_sent, true) {
            raft.trigger().heartbeat().await.ok()?;
        }
        sleep(LEASE_POLL).await;
    }
}
