//! Founding the Raft group: at first, when most voters' disks are provably gone, or on an operator's word.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::{Map, VOTERS_MAX};
use futures_util::future::join_all;

use crate::message::{Answer, Greeting, Request};
use crate::node::Node;
use crate::types::{Command, Group, VoterId};

const GREETING_TIME_MAX: Duration = Duration::from_millis(1500);

impl Node {
    /// The cells that should vote.
    pub fn wanted_voters(&self) -> Vec<CellId> {
        self.newest_map().map_or_else(|| self.options.founders.clone(), |map| map.voters().to_vec())
    }

    /// The greetings of those of these cells that are in reach, in the same order.
    pub async fn greet(&self, cells: &[CellId]) -> Vec<Greeting> {
        let greetings = cells.iter().map(async |cell| {
            if *cell == self.options.me {
                return Some(self.greeting());
            }
            match self.call(cell, Request::Greet, GREETING_TIME_MAX).await? {
                Answer::Greeting(greeting) => Some(greeting),
                _ => None,
            }
        });
        join_all(greetings).await.into_iter().flatten().collect()
    }

    /// Finds a way in for a cell that should vote and does not.
    pub async fn seek_a_vote(self: &Arc<Self>) {
        let wanted = self.wanted_voters();
        let greetings = self.greet(&wanted).await;
        if may_have_majority(&greetings) {
            // The leader has now heard of this disk, or will when it is elected, and adds it.
            self.submit(Command::Wake).await.ok();
        } else if greetings.len() == wanted.len()
            && greetings.iter().find(|cell| !cell.is_voter()).is_some_and(|first| first.id.cell == self.options.me)
            && let Err(reason) = self.found(&greetings).await
        {
            tracing::debug!(reason, "the map's voters were not founded");
        }
    }

    pub async fn restore_voters(self: &Arc<Self>) -> Result<Vec<CellId>, &'static str> {
        let map = self.newest_map().ok_or("this cell has no map; run this on a core cell that has one")?;
        if self.submit(Command::Wake).await.is_ok() {
            return Err("the map still has a majority of its voters");
        }
        let mut cells: Vec<CellId> =
            map.cells().filter(|cell| cell.takes_slots()).map(|cell| cell.name().clone()).collect();
        cells.sort_by_key(|cell| (*cell != self.options.me, !map.voters().contains(cell)));
        let mut greetings = self.greet(&cells).await;
        self.check_map_is_newest(&greetings)?;
        greetings.truncate(VOTERS_MAX);
        self.found(&greetings).await?;
        Ok(greetings.into_iter().map(|greeting| greeting.id.cell).collect())
    }

    fn check_map_is_newest(&self, greetings: &[Greeting]) -> Result<(), &'static str> {
        let mine = self.newest_map().map(|map| map.version());
        if greetings.iter().any(|greeting| greeting.map_version > mine) {
            return Err("another core cell has a newer map; try again when this one has heard it");
        }
        Ok(())
    }

    /// Starts a later group than any that these cells know of, with them as its voters.
    async fn found(self: &Arc<Self>, voters: &[Greeting]) -> Result<(), &'static str> {
        self.check_map_is_newest(voters)?;
        let groups = voters.iter().filter_map(|voter| Some(voter.group?.generation));
        let last = groups.chain(self.newest_map().as_deref().map(Map::generation)).max();
        let group = Group { generation: last.map_or(0, |last| last + 1), tie_break: rand::random() };
        let ledger = self.start_over(|saved| saved.regrouped(group));
        self.begin_life(ledger.clone()).await.map_err(|_| "the Raft file cannot be written")?;
        let raft = self.raft_of(&ledger).await.ok_or("another cell founded the voters at the same time")?;
        let ids: BTreeSet<VoterId> = voters.iter().map(|voter| voter.id.clone()).collect();
        raft.initialize(ids).await.map_err(|_| "another cell founded the voters at the same time")?;
        self.submit(Command::Wake).await.map(drop).map_err(|_| "the new voters did not answer")
    }
}

/// Whether some known membership could still elect a leader: only a cell that answers from another disk is lost.
fn may_have_majority(greetings: &[Greeting]) -> bool {
    let is_lost = |id: &&VoterId| greetings.iter().any(|greeting| greeting.id.cell == id.cell && greeting.id != **id);
    let has_majority = |set: &BTreeSet<VoterId>| set.iter().filter(is_lost).count() * 2 < set.len();
    greetings.iter().any(|greeting| greeting.is_voter() && greeting.voters.iter().all(has_majority))
}
