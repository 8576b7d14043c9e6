//! The state machine: what goes in, what comes out, and the order of its duties.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, Spans, Tier};
use cellmesh_map::{CellSpec, Change, DiskId, Map, Stretch, Version};
use cellmesh_replica::Replica;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::attach::Tree;
use crate::balancing::Balancing;
use crate::catch_up::CatchUp;
use crate::clock::Clocks;
use crate::fleet::Roster;
use crate::gossip::Gossip;
use crate::handover::Handovers;
use crate::lineage::Lineage;
use crate::lost_maps::LostMaps;
use crate::marks::Marks;
use crate::message::Message;
use crate::notebook::Notebook;
use crate::peers::{Dials, Peer};
use crate::proposals::Proposals;
use crate::retired::Retired;
use crate::round_trip::RoundTrips;
use crate::rounds::Collection;
use crate::stock::Stock;
use crate::{Config, NotebookError, Proof, ProposalError, Ticket, View};

/// Who a cell is, from its settings.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The cell.
    pub spec: CellSpec,
    /// The core cells to ask for the map while it has none, the first voters first.
    pub seeds: Vec<CellId>,
    /// What convinces other cells of what it says.
    pub proof: Proof,
    /// Names the files that it runs on: a copy of them has another.
    pub place: u64,
    /// Random bits, new at each start.
    pub entropy: u64,
}

/// What the driver must do, in this order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Send these bytes on the control lane of the present link to this cell.
    Send(CellId, Vec<u8>),
    /// Keep links to exactly these cells, and dial again when one ends. Others may still dial in.
    Dial(BTreeSet<CellId>),
    /// Sync these spans on the present link to this cell. A new link syncs nothing.
    Sync(CellId, Spans),
    /// End the link to this cell, for this reason.
    Close(CellId, String),
    /// Hand the change to this core cell's consensus, and its result to [`Mesh::handle_verdict`].
    Propose(Ticket, Change),
    /// This is what became of a call to [`Mesh::propose`].
    Outcome(Ticket, Result<Version, ProposalError>),
    /// The routing view is now this.
    Publish(Arc<View>),
}

/// One cell's duties under the map.
///
/// Call [`poll`](Self::poll) after any `handle_*`, at [`wake_at`](Self::wake_at), and when the replica has synced or
/// published more while [`watches_replica`](Self::watches_replica). Extra calls do no harm.
///
/// It is always told the time by the cell's own clock. All else in the cell should apply [`View::clock_origin_ms`].
pub struct Mesh {
    pub(crate) config: Config,
    pub(crate) identity: Identity,
    pub(crate) replica: Arc<Replica>,
    pub(crate) notebook: Notebook,
    pub(crate) peers: BTreeMap<CellId, Peer>,
    pub(crate) dials: Dials,
    pub(crate) tree: Tree,
    pub(crate) catch_up: CatchUp,
    pub(crate) handovers: Handovers,
    pub(crate) balancing: Balancing,
    pub(crate) marks: Marks,
    pub(crate) proposals: Proposals,
    pub(crate) collection: Collection,
    pub(crate) stock: Stock,
    /// The map ranges that list this cell.
    pub(crate) listed: Vec<Stretch>,
    pub(crate) clocks: Clocks,
    pub(crate) gossip: Gossip,
    pub(crate) lineage: Lineage,
    pub(crate) lost_maps: LostMaps,
    pub(crate) retired: Retired,
    pub(crate) roster: Roster,
    pub(crate) round_trips: RoundTrips,
    pub(crate) started_at: Duration,
    pub(crate) now: Now,
    pub(crate) effects: Vec<Effect>,
    view: Arc<View>,
    draws: u64,
    wake_at: Option<Duration>,
}

impl Mesh {
    /// Reads the replica's notes. The replica serves and accepts nothing until a [`poll`](Self::poll) says so.
    pub fn open(config: Config, identity: Identity, replica: Arc<Replica>, now: Now) -> Result<Self, NotebookError> {
        let mut notebook = Notebook::open(&replica, DiskId(identity.entropy), identity.place)?;
        let marks = Marks::start(&mut notebook.state, &replica);
        let mut mesh = Self {
            view: Arc::new(View::empty(identity.spec.name.clone())),
            collection: Collection::open(&replica)?,
            stock: Stock::open(&replica)?,
            lost_maps: LostMaps::open(&replica)?,
            roster: Roster::open(&replica)?,
            round_trips: RoundTrips::open(&replica)?,
            clocks: Clocks::start(notebook.state.correction, now),
            config,
            identity,
            replica,
            notebook,
            peers: BTreeMap::new(),
            dials: Dials::default(),
            tree: Tree { cut_off_at: Some(now.uptime), ..Tree::default() },
            catch_up: CatchUp::default(),
            handovers: Handovers::default(),
            balancing: Balancing::default(),
            marks,
            proposals: Proposals::default(),
            listed: Vec::new(),
            gossip: Gossip::default(),
            lineage: Lineage::default(),
            retired: Retired::default(),
            started_at: now.uptime,
            now,
            effects: Vec::new(),
            draws: 0,
            wake_at: Some(now.uptime),
        };
        mesh.review_listings();
        Ok(mesh)
    }

    /// The latest map that this cell has heard.
    pub fn map(&self) -> Option<&Arc<Map>> {
        self.notebook.map.as_ref()
    }

    /// The routing view as of the last poll.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// A link to this cell has begun, whoever dialed. It replaces any earlier one.
    pub fn handle_link_up(&mut self, cell: &CellId, tier: Tier, now: Now) {
        if self.peers.contains_key(cell) {
            self.handle_link_down(cell);
        }
        self.peers.insert(cell.clone(), Peer::new(tier, now.uptime, self.notebook.version()));
        self.roster.link_up(cell);
        self.set_time(now);
        self.send_hello(cell);
        self.ask_time(cell);
    }

    /// The link to this cell has ended.
    pub fn handle_link_down(&mut self, cell: &CellId) {
        self.peers.remove(cell);
        self.effects.retain(|effect| !matches!(effect, Effect::Send(to, _) | Effect::Close(to, _) if to == cell));
        self.dials.fail(cell);
        self.catch_up.forget(cell);
        self.handovers.forget(cell);
        self.proposals.forget(cell);
        self.balancing.forget(cell);
        self.clocks.forget(cell);
        self.collection.forget(cell);
        self.stock.forget(cell);
        self.roster.link_down(cell);
    }

    /// An attempt to dial this cell has failed.
    pub fn handle_dial_failed(&mut self, cell: &CellId) {
        self.dials.fail(cell);
    }

    /// Whether any link has a backlog. A field cell changes home of its own accord only while none has.
    pub fn handle_backlog(&mut self, has_backlog: bool) {
        self.tree.has_backlog = has_backlog;
    }

    /// A message has come on the control lane of the present link to this cell.
    pub fn handle_message(&mut self, from: &CellId, bytes: &[u8], now: Now) {
        self.set_time(now);
        let Some(peer) = self.peers.get(from) else { return };
        match Message::decode(bytes, peer.tier) {
            Ok(Message::Hello { disk, map, your_mark }) => self.on_hello(from, disk, map, your_mark),
            Ok(Message::Have(stamp)) => self.peer_mut(from).map = Some(stamp),
            Ok(Message::Diff(stamp, diff, seal)) => self.on_diff(from, stamp, &diff, seal),
            Ok(Message::Follow(follows)) => self.peer_mut(from).follows = follows,
            Ok(Message::Resend) => self.on_resend(from),
            Ok(Message::Attach { spans, hops }) => self.peer_mut(from).attached_in = (spans, hops),
            Ok(Message::LostMap(whole, seal)) => self.on_lost_map(from, &whole, seal.as_ref()),
            Ok(Message::Mark(mark)) => self.on_mark(from, mark),
            Ok(Message::MarksOfOthers(marks)) => self.on_marks_of_others(from, marks),
            Ok(Message::AskTime(asked_at)) => self.on_ask_time(from, asked_at),
            Ok(Message::Time(asked_at, reading)) => self.on_time(from, asked_at, reading),
            Ok(Message::TimeChanged) => self.ask_time(from),
            Ok(Message::Ask(questions)) => self.on_ask(from, questions),
            Ok(Message::Tell(goals, confirmed)) => self.on_tell(from, goals, &confirmed),
            Ok(Message::Cover(goals)) => self.on_cover(from, goals),
            Ok(Message::Covered(claims)) => self.on_covered(from, &claims),
            Ok(Message::Report(report)) => self.on_report(from, report),
            Ok(Message::Propose(id, petition)) => self.on_propose(from, id, petition),
            Ok(Message::Outcome(id, outcome)) => self.proposals.hear(Ticket(id), from, outcome),
            Ok(Message::Fleet(message)) => self.on_fleet(from, message),
            Ok(Message::Stock(message)) => self.on_stock(from, message),
            Ok(Message::Reports(bundles)) => bundles.into_iter().for_each(|bundle| self.on_reports(from, bundle)),
            Err(error) => self.close(from, error.to_string()),
        }
    }

    /// Does all that is due, and returns what the driver must do.
    pub fn poll(&mut self, now: Now) -> Vec<Effect> {
        self.wake_at = None;
        self.set_time(now);
        self.note_old_disk();
        self.close_strangers();
        self.review_retired();
        self.correct_clock();
        self.drop_handed_over();
        self.doubt_stock();
        self.attach();
        self.catch_up();
        self.note_handovers();
        self.advance_mark();
        self.forget_taken_pins();
        // The log takes the notes first, so that no write or frame is on disk without the note that allowed it.
        let is_logged = self.notebook.log(&self.replica).is_ok();
        if !is_logged {
            self.wake_by(now.uptime + self.config.retry_pause * 10);
        }
        self.open_replica(is_logged);
        self.ask_for_confirmations();
        self.sync_links();
        self.answer_questions();
        self.confirm_covers();
        if self.notebook.is_saved(&self.replica) {
            self.send_marks();
            self.propose_own_change();
        }
        self.balance();
        self.collect();
        self.tend_stock();
        self.pursue_proposals();
        self.choose_source();
        self.ask_for_lost_map();
        self.push_map();
        self.tend_fleet();
        self.publish();
        std::mem::take(&mut self.effects)
    }

    /// The uptime at which to poll again, if nothing happens before. An idle field cell has none.
    pub fn wake_at(&self) -> Option<Duration> {
        self.wake_at
    }

    /// Whether some step waits for the replica to sync or publish more.
    pub fn watches_replica(&self) -> bool {
        !self.notebook.is_saved(&self.replica)
            || !self.marks.is_pending()
            || self.collection.watches_replica()
            || self.stock.watches_replica()
            || self.catch_up.is_waiting()
            || self.peers.values().any(|peer| !peer.covers.is_empty())
    }

    fn publish(&mut self) {
        let view = View {
            cell: self.name().clone(),
            map: self.notebook.map.clone(),
            served: self.catch_up.served_spans(),
            loading: self.catch_up.loading_spans(),
            linked: self.peers.keys().filter(|cell| !self.retired.hearing.contains(cell)).cloned().collect(),
            attached: self.is_attached(),
            clock_origin_ms: self.clocks.corrected,
            rounds: self.collection.status.clone(),
            stock: self.stock.proofs(),
            lost_disks: self.roster.lost_disks.clone(),
        };
        if view != *self.view {
            self.view = Arc::new(view);
            self.effects.push(Effect::Publish(self.view.clone()));
        }
    }

    pub(crate) fn name(&self) -> &CellId {
        &self.identity.spec.name
    }

    pub(crate) fn is_core(&self) -> bool {
        self.identity.spec.tier == Tier::Core
    }

    /// The map, if it has this disk for this cell. Until then the cell exchanges no frames and serves nothing.
    pub(crate) fn own_map(&self) -> Option<Arc<Map>> {
        let has_disk =
            |map: &&Arc<Map>| map.cell(self.name()).is_some_and(|cell| cell.disk == Some(self.notebook.state.disk));
        self.map().filter(has_disk).cloned()
    }

    pub(crate) fn peer_mut(&mut self, cell: &CellId) -> &mut Peer {
        self.peers.get_mut(cell).expect("the link is up")
    }

    pub(crate) fn send(&mut self, to: &CellId, message: &Message) {
        self.effects.push(Effect::Send(to.clone(), message.encode()));
    }

    pub(crate) fn close(&mut self, cell: &CellId, reason: String) {
        self.handle_link_down(cell);
        self.effects.push(Effect::Close(cell.clone(), reason));
    }

    pub(crate) fn wake_by(&mut self, uptime: Duration) {
        self.wake_at = Some(self.wake_at.map_or(uptime, |earlier| earlier.min(uptime)));
    }

    /// Whether this time has come. If it has not, the mesh asks to be polled then.
    pub(crate) fn has_passed(&mut self, uptime: Duration) -> bool {
        if uptime > self.now.uptime {
            self.wake_by(uptime);
        }
        uptime <= self.now.uptime
    }

    pub(crate) fn random(&mut self) -> u64 {
        self.draws += 1;
        xxh3_64_with_seed(&self.draws.to_le_bytes(), self.identity.entropy)
    }
}
