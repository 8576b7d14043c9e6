//! openraft's state machine: the map, in memory, with its snapshot in the ledger.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, StoredMembership};
use tokio::sync::watch;

use crate::ledger::{Ledger, Saved};
use crate::types::{Command, LogEnd, MapState, Outcome, Types};

pub type Raft = openraft::Raft<Types, Machine>;

fn version(map: &MapState) -> u64 {
    map.as_ref().map_or(0, |map| map.version())
}

fn run(command: Command, state: &mut MapState) -> Outcome {
    match (command, &mut *state) {
        (Command::Change(change), Some(map)) => return Arc::make_mut(map).apply(&change),
        (Command::Change(_), None) => unreachable!("a leader has a map adopted before it writes a change"),
        (Command::Adopt(offered), Some(map)) if offered.version() <= map.version() => {}
        (Command::Adopt(offered), map) => *map = Some(offered),
        (Command::Wake, _) => {}
    }
    Ok(version(state))
}

/// The map that a disk's whole log leads to, with the entries that it does not know to be committed.
pub fn logged_map(saved: &Saved) -> (LogEnd, MapState) {
    let (applied, mut map) = saved.snapshot.clone().unwrap_or_default();
    for entry in saved.entries.values().filter(|entry| Some(&entry.log_id) > applied.last_log_id.as_ref()) {
        if let EntryPayload::Normal(command) = &entry.payload {
            _ = run(command.clone(), &mut map);
        }
    }
    (log_end(saved), map)
}

pub fn log_end(saved: &Saved) -> LogEnd {
    let last = saved.entries.values().next_back().map(|entry| entry.log_id.clone());
    (saved.group, last.max(saved.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id.clone())))
}

#[derive(Clone)]
pub struct Machine {
    ledger: Arc<Ledger>,
    applied: SnapshotMetaOf<Types>,
    map: MapState,
    committed: watch::Sender<MapState>,
}

impl Machine {
    pub fn new(ledger: Arc<Ledger>, committed: watch::Sender<MapState>) -> Self {
        let (applied, map) = ledger.saved().snapshot.clone().unwrap_or_default();
        let machine = Self { ledger, applied, map, committed };
        machine.publish();
        machine
    }

    fn publish(&self) {
        self.committed.send_if_modified(|published| {
            let changed = !self.ledger.is_closed() && version(published) != version(&self.map);
            if changed {
                published.clone_from(&self.map);
            }
            changed
        });
    }

    async fn save(&self) -> io::Result<SnapshotOf<Types, MapState>> {
        let snapshot = (self.applied.clone(), self.map.clone());
        // A snapshot that was built slowly must not replace a later one that was installed meanwhile.
        let save = |saved: &mut Saved| {
            if saved.snapshot.as_ref().is_none_or(|(old, _)| old.last_log_id < snapshot.0.last_log_id) {
                saved.snapshot = Some(snapshot);
            }
        };
        self.ledger.update(save).await?;
        Ok(Snapshot { meta: self.applied.clone(), snapshot: self.map.clone() })
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = MapState;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, MapState>> {
        self.save().await
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = MapState;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id.clone(), self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut answers = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id.clone());
            let outcome = match entry.payload {
                EntryPayload::Normal(command) => run(command, &mut self.map),
                EntryPayload::Blank => Ok(version(&self.map)),
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                    Ok(version(&self.map))
                }
            };
            answers.extend(responder.map(|responder| (responder, outcome)));
        }
        self.publish();
        answers.into_iter().for_each(|(responder, outcome)| responder.send(outcome));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, map: MapState) -> io::Result<()> {
        (self.applied, self.map) = (meta.clone(), map);
        self.save().await?;
        self.publish();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, MapState>>> {
        Ok(self.ledger.saved().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}
