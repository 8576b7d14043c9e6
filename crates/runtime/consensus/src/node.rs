//! A cell's Raft node across its lives, and the check of every message that ends a life when the disk proves old
//! or the group has been founded again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellmesh_crdt::CellId;
use cellmesh_map::{Map, Version};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendEntriesRequest;
use openraft::{Config, EntryPayload, Snapshot, SnapshotPolicy};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, watch};

use crate::ledger::{Ledger, Saved, join_stamps};
use crate::log::Log;
use crate::machine::{Machine, Raft, log_end, logged_map};
use crate::message::{Answer, Envelope, Greeting, RaftRequest, Request};
use crate::pace::{ANSWER_TIME_MAX, Pace, Wait};
use crate::remote_voter::RemoteVoters;
use crate::types::{MapState, Stamps, Types, VoterId};
use crate::{Options, Transport};

/// How long a message waits for a Raft node that is starting.
const START_TIME_MAX: Duration = Duration::from_secs(2);
/// The request to an idle leader, its heartbeat, and its write.
const LEAD_EXCHANGES: u32 = 3;

pub struct Node {
    pub options: Options,
    pub committed: watch::Sender<MapState>,
    /// Wakes the duties.
    pub news: Notify,
    pub pace: Pace,
    pub started_at: Instant,
    /// Whether it has said that it waits for an operator.
    pub has_warned: AtomicBool,
    /// Whether the duties should try a write, since the disk has refused others.
    pub doubts_disk: AtomicBool,
    /// Keeps the duties from taking an operator's half-founded group for a failed one.
    pub founding: tokio::sync::Mutex<()>,
    /// What the logs of the group that this cell last replaced led to.
    pub inherited: Mutex<MapState>,
    transport: Arc<dyn Transport>,
    life: watch::Sender<Life>,
    starting: tokio::sync::Mutex<()>,
    heard: Mutex<Heard>,
}

/// One run of openraft on one disk in one group. It has no Raft until the disk has been checked.
#[derive(Clone)]
struct Life {
    ledger: Arc<Ledger>,
    raft: Option<Raft>,
}

#[derive(Default)]
struct Heard {
    stamps: Stamps,
    disks: BTreeMap<CellId, VoterId>,
    map_versions: BTreeMap<CellId, Option<Version>>,
}

impl Node {
    pub fn open(options: Options, transport: Arc<dyn Transport>) -> io::Result<Self> {
        let saved = Saved::read(&options.file, options.me.clone())?;
        let heard = Mutex::new(Heard { stamps: saved.stamps.clone(), ..Heard::default() });
        let life = watch::Sender::new(Life { ledger: Ledger::new(options.file.clone(), saved), raft: None });
        Ok(Self {
            options,
            committed: watch::Sender::new(None),
            news: Notify::new(),
            pace: Pace::default(),
            started_at: Instant::now(),
            founding: tokio::sync::Mutex::new(()),
            has_warned: AtomicBool::new(false),
            doubts_disk: AtomicBool::new(false),
            inherited: Mutex::default(),
            transport,
            life,
            starting: tokio::sync::Mutex::new(()),
            heard,
        })
    }

    pub fn ledger(&self) -> Arc<Ledger> {
        self.life.borrow().ledger.clone()
    }

    pub fn raft(&self) -> Option<Raft> {
        self.life.borrow().raft.clone()
    }

    /// The disk that a cell last spoke from.
    pub fn disk_of(&self, cell: &CellId) -> Option<VoterId> {
        if *cell == self.options.me {
            return Some(self.ledger().saved().id.clone());
        }
        self.heard.lock().disks.get(cell).cloned()
    }

    /// The newest map that this cell has from any source.
    pub fn newest_map(&self) -> Option<Arc<Map>> {
        let maps = [self.options.known.borrow().clone(), self.committed.borrow().clone()];
        maps.into_iter().flatten().max_by_key(|map| map.version())
    }

    pub fn map_version(&self) -> Option<Version> {
        self.newest_map().map(|map| map.version())
    }

    /// The cells that last told of a later map than this one has. Maps travel by another lane, so it may be on its way.
    pub fn cells_with_later_maps(&self) -> Vec<CellId> {
        let (own, heard) = (self.map_version(), self.heard.lock());
        heard.map_versions.iter().filter(|(_, version)| **version > own).map(|(cell, _)| cell.clone()).collect()
    }

    /// Starts openraft on this ledger, unless its life has ended or it runs already.
    pub async fn begin_life(self: &Arc<Self>, ledger: Arc<Ledger>) -> io::Result<()> {
        let _alone = self.starting.lock().await;
        if ledger.is_closed() || self.raft().is_some() {
            return Ok(());
        }
        let config = Config {
            enable_heartbeat: false,
            enable_elect: false,
            heartbeat_interval: 250,
            // With no timers, these are how long a vote may take, and the leader's lease. It must outlast a round trip
            // and a sync, and it delays an election only when a leader is lost just after a change.
            election_timeout_min: 2900,
            election_timeout_max: 3000,
            install_snapshot_timeout: 20_000,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(128),
            max_in_snapshot_log_to_keep: 32,
            replication_lag_threshold: 8,
            // An old disk that none of the cells in reach could expose must not stop the leader.
            allow_log_reversion: Some(true),
            // A former leader that stands again at its start would unseat the present one, and nobody would follow up.
            enable_leader_restore: Some(false),
            ..Config::default()
        };
        // Nobody may hear of this disk's id in a Raft message before the disk has it.
        let place = self.options.place;
        ledger.update(move |saved| saved.place = Some(place)).await?;
        let peers = RemoteVoters { node: Arc::downgrade(self), ledger: ledger.clone() };
        let machine = Machine::new(ledger.clone(), self.committed.clone());
        let raft = Raft::new(ledger.saved().id.clone(), Arc::new(config), peers, Log(ledger.clone()), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        self.life.send_modify(|life| {
            if Arc::ptr_eq(&life.ledger, &ledger) {
                life.raft = Some(raft);
            }
        });
        Ok(())
    }

    /// The running Raft of this ledger's life. A cell that has just started or regrouped gets a moment to come up.
    pub async fn raft_of(&self, ledger: &Arc<Ledger>) -> Option<Raft> {
        let mut lives = self.life.subscribe();
        let decided = lives.wait_for(|life| life.raft.is_some() || !Arc::ptr_eq(&life.ledger, ledger));
        let life = tokio::time::timeout(START_TIME_MAX, decided).await.ok()?.ok()?;
        life.raft.clone().filter(|_| Arc::ptr_eq(&life.ledger, ledger))
    }

    /// Ends the present life. The duties start the next one from what `next` makes of the disk.
    pub fn start_over(&self, next: impl FnOnce(&Saved) -> Saved) -> Arc<Ledger> {
        self.life.send_modify(|life| {
            if let Some(raft) = life.raft.take() {
                tokio::spawn(async move { raft.shutdown().await });
            }
            life.ledger = life.ledger.succeed(next);
        });
        self.news.notify_one();
        self.ledger()
    }

    /// Ends the last life. openraft stops when its last handle goes.
    pub fn end_life(&self) {
        self.life.send_modify(|life| {
            life.ledger.succeed(Saved::clone);
            life.raft = None;
        });
    }

    /// Saves what this cell has heard of the other disks, if that is news to its own. It must do so before a change
    /// counts on this disk, or a restart would leave no witness of what the others promised.
    pub async fn save_stamps(&self) -> io::Result<()> {
        let ledger = self.ledger();
        let stamps = self.stamps(&ledger.saved());
        if stamps == ledger.saved().stamps {
            return Ok(());
        }
        ledger.update(move |saved| join_stamps(&mut saved.stamps, &stamps)).await
    }

    fn stamps(&self, saved: &Saved) -> Stamps {
        let mut stamps = self.heard.lock().stamps.clone();
        join_stamps(&mut stamps, &saved.stamps);
        stamps
    }

    fn seal(&self, ledger: &Ledger, body: impl Serialize) -> Option<Bytes> {
        let saved = ledger.saved();
        let (stamps, map_version) = (self.stamps(&saved), self.map_version());
        let envelope = Envelope { from: saved.id.clone(), group: saved.group, stamps, map_version, body };
        postcard::to_stdvec(&envelope).ok().filter(|_| !ledger.is_closed()).map(Bytes::from)
    }

    /// Learns what an envelope says of disks and groups, and starts over if this cell's own are outdated.
    fn learn<Body>(&self, envelope: &Envelope<Body>) {
        let mut heard = self.heard.lock();
        join_stamps(&mut heard.stamps, &envelope.stamps);
        heard.map_versions.insert(envelope.from.cell.clone(), envelope.map_version);
        if heard.disks.insert(envelope.from.cell.clone(), envelope.from.clone()).as_ref() != Some(&envelope.from) {
            self.news.notify_one();
        }
        let saved = self.ledger().saved();
        if heard.stamps.get(&saved.id).is_some_and(|&stamp| stamp > saved.stamp()) {
            tracing::warn!("this disk is an old copy; the cell rejoins the map's voters as a learner");
            self.start_over(Saved::estranged);
        }
        if let Some(group) = envelope.group.filter(|&group| Some(group) > saved.group) {
            self.start_over(|saved| saved.regrouped(group));
        }
    }

    /// Sends a request in the present life.
    pub async fn call(&self, cell: &CellId, request: Request, wait: Wait) -> Option<Answer> {
        self.call_as(&self.ledger(), cell, request, wait).await
    }

    /// Sends a request for the life that this ledger belongs to.
    pub async fn call_as(&self, ledger: &Ledger, cell: &CellId, request: Request, wait: Wait) -> Option<Answer> {
        let (pace, is_lead) = (self.pace.clone(), matches!(request, Request::Lead { .. }));
        let (call, time_max) = (self.transport.call(cell, self.seal(ledger, request)?), self.pace.of(wait));
        let timed_call = tokio::spawn(async move {
            let asked_at = Instant::now();
            // An answer is still timed after its caller has given up.
            let answer = tokio::time::timeout(time_max + ANSWER_TIME_MAX, call).await.ok()??;
            match asked_at.elapsed() {
                took if !is_lead => pace.note_answer(took),
                // A follower makes no other calls, so only this tells it that its limit is too short.
                took if took > time_max => pace.note_answer(took / LEAD_EXCHANGES),
                _ => {}
            }
            Some(answer)
        });
        let answer = tokio::time::timeout(time_max, timed_call).await.ok()?.ok()??;
        let envelope: Envelope<Answer> = postcard::from_bytes(&answer).ok()?;
        self.learn(&envelope);
        Some(envelope.body)
    }

    pub async fn answer(&self, request: &[u8]) -> Option<Bytes> {
        let envelope: Envelope<Request> = postcard::from_bytes(request).ok()?;
        self.learn(&envelope);
        let ledger = self.ledger();
        let saved = ledger.saved();
        let answer = match envelope.body {
            Request::Greet => Some(Answer::Greeting(self.greeting())),
            Request::ShowLog => Some(Answer::Logged(logged_map(&saved))),
            Request::Lead { command, elect } => self.lead(command, elect).await.map(Answer::Written),
            Request::Raft(id, request) if id == saved.id && envelope.group == saved.group => {
                let answer = self.answer_raft(&ledger, request).await;
                self.save_stamps().await.ok().and(answer)
            }
            Request::Raft(..) => None,
        };
        self.seal(&ledger, answer.unwrap_or(Answer::Unable))
    }

    async fn answer_raft(&self, ledger: &Arc<Ledger>, request: RaftRequest) -> Option<Answer> {
        let raft = self.raft_of(ledger).await?;
        match request {
            RaftRequest::Append(request) if overrules(&request, &raft, &ledger.saved()) => {
                tracing::warn!(
                    "the other voters have forgotten changes to the map; the cell rejoins them as a learner"
                );
                self.start_over(Saved::estranged);
                None
            }
            RaftRequest::Append(request) => {
                raft.append_entries(request).await.ok().map(|done| Answer::Append(done.into()))
            }
            RaftRequest::PreVote(request) => raft.pre_vote(request).await.ok().map(Answer::Vote),
            RaftRequest::Vote(request) => raft.vote(request).await.ok().map(Answer::Vote),
            RaftRequest::Snapshot(vote, meta, snapshot) => {
                raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok().map(Answer::Snapshot)
            }
        }
    }

    pub fn greeting(&self) -> Greeting {
        let saved = self.ledger().saved();
        let logged = saved.entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(membership),
            _ => None,
        });
        let membership = logged.or(saved.snapshot.as_ref().map(|(meta, _)| meta.last_membership.membership()));
        let voters: Vec<BTreeSet<VoterId>> =
            membership.map(|known| known.get_joint_config().clone()).unwrap_or_default();
        let (map_version, log_end) = (self.map_version(), log_end(&saved));
        let (is_first_start, canvassed) = (self.options.is_first_start, self.options.canvassed.borrow().clone());
        Greeting { id: saved.id.clone(), group: saved.group, voters, log_end, map_version, is_first_start, canvassed }
    }
}

/// Whether a leader has other entries in the place of some that this cell has applied, as when several disks went back
/// together. openraft takes that for impossible, and would go on with a map that the log does not lead to.
fn overrules(request: &AppendEntriesRequest<Types>, raft: &Raft, saved: &Saved) -> bool {
    let applied = raft.metrics().borrow_watched().last_applied.as_ref().map(|applied| applied.index);
    let mut theirs = request.prev_log_id.iter().chain(request.entries.iter().map(|entry| &entry.log_id));
    saved.vote.as_ref().is_none_or(|vote| request.vote >= *vote)
        && theirs
            .any(|id| Some(id.index) <= applied && saved.entries.get(&id.index).is_some_and(|own| own.log_id != *id))
}
