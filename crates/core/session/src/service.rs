//! What all connections of a cell share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::Waker;
use std::time::Duration;

use cellmesh_ahead::ReadAhead;
use cellmesh_crdt::{CellId, Now, Tier};
use cellmesh_forward::{Forwarder, Targets, Uptake};
use cellmesh_mesh::{Fleet, View};
use cellmesh_replica::{Refusal, Replica};
use parking_lot::{Mutex, MutexGuard};
use serde_json::{Map, Value, json};

use crate::connection::Joins;
use crate::crowd::Crowd;
use crate::directory::Directory;
use crate::home::waits::QueueWaits;
use crate::leaders::{Leases, Returns, Rounds, TakeBacks};
use crate::notify::{Lines, Notifier};
use crate::refusals::ErrorCounts;
use crate::stats::{Latencies, Stats};
use crate::work::{Attendant, Executor, Work};
use crate::{Config, Host, LinkFacts, Lull, Transmits, Users, WireError};

/// What a [`Service`] is made from.
pub struct Setup {
    /// This cell's name.
    pub cell: CellId,
    /// Its tier.
    pub tier: Tier,
    /// Limits and waits.
    pub config: Config,
    /// Its data.
    pub replica: Arc<Replica>,
    /// What it has read ahead of a backlog.
    pub ahead: Arc<ReadAhead>,
    /// Who may connect.
    pub users: Users,
    /// Where the cell has writes from another of its data folders that other cells may lack, in order.
    pub handed_over: Vec<cellmesh_crdt::Position>,
    /// The rest of the cell.
    pub host: Arc<dyn Host>,
}

/// A cell's sessions and its side of forwarding. All methods may be called from any thread.
pub struct Service {
    pub(crate) config: Config,
    pub(crate) executor: Arc<Executor>,
    pub(crate) forwarder: Arc<Forwarder<Work>>,
    pub(crate) joins: Joins,
    pub(crate) lines: Lines,
    notifier: Mutex<Notifier>,
    leases: Mutex<(Leases, Rounds, TakeBacks)>,
    returns: Mutex<Returns>,
    attendant: Mutex<Attendant>,
    pub(crate) counts: Counts,
    pub(crate) errors: Arc<ErrorCounts>,
    pub(crate) stats: Stats,
    /// The connections whose input has been left waiting, read or not.
    pub(crate) unread_crowd: Crowd,
    /// Those whose requests are known to have waited long.
    pub(crate) late_crowd: Crowd,
    pub(crate) is_stopping: AtomicBool,
    pub(crate) are_clients_dismissed: AtomicBool,
    /// The uptime at which another cell's write was last found to wait for the store, in milliseconds.
    pub(crate) store_awaited_at_ms: AtomicU64,
    pub(crate) queue_waits: QueueWaits,
    pub(crate) directory: Arc<Directory>,
}

#[derive(Debug, Default)]
pub(crate) struct Counts {
    pub connections: AtomicUsize,
    /// Those that no longer hold up a stop.
    pub parted: AtomicUsize,
    pub parting_steps: AtomicU64,
    /// What connections buffer beyond their free share.
    pub buffered_bytes: AtomicUsize,
    pub commands: AtomicU64,
    pub forwarded: AtomicU64,
    pub served_for_peers: AtomicU64,
}

impl Service {
    /// A service that holds requests until its first view with a map.
    pub fn new(setup: Setup) -> Result<Arc<Self>, Refusal> {
        let config = setup.config;
        let executor = Arc::new(Executor::new(setup)?);
        executor.is_field().then(|| executor.watch_for_spent()).transpose()?;
        let weak = Arc::downgrade(&executor);
        // No cell takes a field cell's pledges over.
        executor.replica.judge_notes_by(move |span| {
            weak.upgrade().is_some_and(|it| !it.is_field() && it.leaders.deciding.pledges.bind_to(span))
        });
        let take_backs = TakeBacks::open(&executor)?;
        let (own, ahead) = (executor.clone(), executor.ahead.clone());
        let forwarding = cellmesh_forward::Setup {
            cell: executor.cell.clone(),
            tier: executor.tier,
            config: config.forward,
            table: executor.table.clone(),
            causes: executor.causes.clone(),
            own_knowledge: Box::new(move |span| own.knowledge_shown(span)),
            is_current: Box::new(move |span, now| ahead.is_current(span, now)),
            earlier_writes: executor.answered.forwarded(&executor.cell),
        };
        let forwarder = Arc::new(Forwarder::new(forwarding, Targets::open(executor.replica.clone())?));
        Ok(Arc::new(Self {
            config,
            notifier: Mutex::new(Notifier::new(executor.clone(), forwarder.clone())),
            executor,
            forwarder,
            joins: Joins::default(),
            lines: Lines::default(),
            leases: Mutex::new((Leases::default(), Rounds::default(), take_backs)),
            returns: Mutex::default(),
            attendant: Mutex::default(),
            counts: Counts::default(),
            errors: Arc::default(),
            stats: Stats::default(),
            unread_crowd: Crowd::default(),
            late_crowd: Crowd::default(),
            is_stopping: AtomicBool::new(false),
            are_clients_dismissed: AtomicBool::new(false),
            store_awaited_at_ms: AtomicU64::new(0),
            queue_waits: QueueWaits::default(),
            directory: Arc::default(),
        }))
    }

    /// Follows a new map, or a change in what the replica serves.
    pub fn handle_view(&self, view: Arc<View>, now: Now) {
        let old = self.executor.view.swap(view.clone());
        let version = |view: &View| view.map.as_ref().map(|map| map.version());
        if version(&old) != version(&view) {
            self.executor.leaders.handle_map(view.map.clone(), now.uptime);
            let map = view.map.clone();
            let held_by =
                move |cell: &_| map.iter().flat_map(|it| it.ranges_of(cell)).map(|(it, _)| it.span()).collect();
            self.executor.ahead.set_holds(held_by);
            if let Some(map) = view.map.as_ref().filter(|_| self.executor.is_field()) {
                self.executor.replica.set_core_cells(map.cells().map(|cell| (cell.name(), cell.is_core())));
                self.executor.call_new_homes(map);
            }
        }
        if (version(&old), &old.served, &old.loading) != (version(&view), &view.served, &view.loading)
            || (&old.paused, &old.paused_by) != (&view.paused, &view.paused_by)
            || (old.is_retired, &old.lost_disks) != (view.is_retired, &view.lost_disks)
        {
            self.executor.leaders.deciding.stir();
            self.forwarder.handle_view(&view, now);
        }
    }

    /// Follows a change in which cells are linked anywhere.
    pub fn handle_fleet(&self, fleet: &Fleet, now: Now) {
        self.executor.leaders.handle_fleet(fleet, now.uptime);
    }

    /// A link came up. Call it before any answer leaves on that link, the greeting included.
    pub fn handle_link_up(&self, link: LinkFacts, now: Now) {
        let peer = link.peer.clone();
        self.forwarder.handle_link_up(link, now);
        self.executor.leaders.handle_link(&peer, true, now.uptime);
        self.executor.leaders.silence.lock().note(&peer, true, now.uptime);
    }

    /// Says what the round trip to this cell is without queues. Call it now and then, and before the link ends or stalls.
    pub fn note_round_trip(&self, peer: &CellId, round_trip: Duration) {
        self.executor.leaders.silence.lock().note_round_trip(peer, round_trip);
    }

    /// Says that the link to this cell, which has just ended, had been silent for its whole timeout.
    pub fn note_timeout(&self, peer: &CellId) {
        self.executor.leaders.silence.lock().note_timeout(peer);
    }

    /// Says that some core cell has answered a dial.
    pub fn note_answered_dial(&self, now: Now) {
        self.executor.leaders.silence.lock().note_answered_dial(now.uptime);
    }

    /// The link to this cell ended.
    pub fn handle_link_down(&self, peer: &CellId, now: Now) {
        self.forwarder.handle_link_down(peer, now);
        self.executor.leaders.handle_link(peer, false, now.uptime);
        self.executor.leaders.silence.lock().note(peer, false, now.uptime);
    }

    /// The link to this cell ended in favour of a new connection, so the cell is still in reach.
    pub fn handle_link_replaced(&self, peer: &CellId, now: Now) {
        self.forwarder.handle_link_replaced(peer, now);
        self.handle_link_down(peer, now);
    }

    /// A depot has been silent for longer than usual with a request outstanding, or is heard again.
    pub fn handle_link_lull(&self, peer: &CellId, lull: Lull, uptake: Uptake, now: Now) {
        self.forwarder.handle_link_lull(peer, lull, uptake, now);
    }

    /// The peer has fallen silent with a request outstanding, or is heard again.
    pub fn handle_link_stall(&self, peer: &CellId, is_stalled: bool, now: Now) {
        self.forwarder.handle_link_stall(peer, is_stalled, now);
        self.executor.leaders.silence.lock().note(peer, !is_stalled, now.uptime);
        self.notifier().handle_link_stall(peer, is_stalled);
    }

    /// Takes a message whose [`Direction`](crate::Direction) is `Answers`. After an error the link must be closed.
    pub fn handle_answers(&self, peer: &CellId, message: &[u8], uptake: Uptake, now: Now) -> Result<(), WireError> {
        self.executor.leaders.note_heard(peer, now.uptime);
        self.forwarder.handle_answers(peer, message, uptake, now)
    }

    /// Gives the connections the answers that were left for [later](Uptake::Later). A [poll](Self::poll) must follow.
    pub fn hand_out_answers(&self, now: Now) {
        self.forwarder.hand_out_answers(now);
    }

    /// Routes the connections' requests, runs the timers of forwarding and of leases, and hands over what is to be sent.
    pub fn poll(&self, waker: &Waker, now: Now) -> Transmits {
        let upkeep_at = match self.executor.is_field() {
            true => self.executor.remove_spent(waker, now),
            false => self.poll_leases(waker, now),
        };
        let returns_at = self.returns.lock().poll(self, waker, now);
        let parked_at = self.attendant.lock().poll(self, waker, now);
        let mut transmits = self.forwarder.poll(waker, now);
        let stopping = transmits.stopping.iter().chain(self.is_stopping().then_some(&self.executor.cell));
        for cell in stopping {
            self.executor.leaders.handle_stop(cell, now.uptime);
        }
        if transmits.has_new_table && self.executor.is_field() {
            self.bound_answered();
            self.executor.answered.close_held(&self.executor.cell, &self.executor.table.load());
        }
        transmits.wake_at = transmits.wake_at.into_iter().chain(upkeep_at).chain(returns_at).chain(parked_at).min();
        transmits
    }

    fn poll_leases(&self, waker: &Waker, now: Now) -> Option<Duration> {
        let (for_clients, for_deciding, take_backs) = &mut *self.leases.lock();
        let due_at = for_clients.poll(self, waker, now).into_iter().chain(for_deciding.poll(self, waker, now));
        due_at.chain(take_backs.poll(self, waker, now)).min()
    }

    /// Has each connection, from its next turn on, answer the pipeline that it has begun and start no other. Linked cells are
    /// told to turn to other homes.
    pub fn begin_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.forwarder.announce_stop();
        self.notifier().begin_stop();
    }

    /// Whether a stop has begun.
    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    /// Whether the linked cells have all turned away, and wait for no answer.
    pub fn have_peers_parted(&self) -> bool {
        self.forwarder.have_peers_parted() && self.notifier().is_drained()
    }

    /// Tells linked cells for about how long this one's disk or processor keeps holding up requests, or zero if they do not.
    pub fn announce_lag(&self, lag: Duration) {
        self.forwarder.announce_lag(lag);
    }

    /// What one connection's replies may take that have come and stand behind one that has not.
    #[inline]
    pub(crate) fn spare_reply_bytes(&self) -> usize {
        let left = self.config.spare_buffer_bytes().saturating_sub(self.counts.buffered_bytes.load(Ordering::Relaxed));
        self.config.passed_replies_bytes_max.min(left / 8)
    }

    /// Whether other cells' writes wait because the store is behind. A hold for another home's sake would be no shorter elsewhere.
    pub fn is_store_awaited(&self, now: Now) -> bool {
        let (replica, at_ms) = (&self.executor.replica, self.store_awaited_at_ms.load(Ordering::Relaxed));
        let is_recent = at_ms > 0 && now.uptime < Duration::from_millis(at_ms) + self.config.forward.write_lease;
        is_recent && replica.makes_writes_wait() && !replica.holds_writes()
    }

    /// How long most depots' requests have waited for their turn here, since the last call.
    pub fn take_queue_wait(&self) -> Duration {
        self.queue_waits.take_usual()
    }

    /// Whether its lag is so long that operators and load balancers should know.
    pub fn is_slow(&self) -> bool {
        self.forwarder.is_slow()
    }

    /// Whether the connections have all done as a stop asks.
    pub fn may_stop(&self) -> bool {
        self.counts.parted.load(Ordering::Acquire) >= self.counts.connections.load(Ordering::Acquire)
    }

    /// Has the drivers drop all connections. That saves which pops no client has been given, so the log must still be open.
    pub fn dismiss_clients(&self) {
        self.are_clients_dismissed.store(true, Ordering::Release);
    }

    /// Whether any connection has yet to be dropped.
    pub fn has_clients(&self) -> bool {
        self.counts.connections.load(Ordering::Acquire) > 0
    }

    /// A number that rises during a stop while a pipeline or its replies are still crossing whose client would send it again whole.
    pub fn parting_progress(&self) -> u64 {
        self.counts.parting_steps.load(Ordering::Relaxed)
    }

    /// Its keyspace notifications.
    pub fn notifier(&self) -> MutexGuard<'_, Notifier> {
        self.notifier.lock()
    }

    /// Ages `MESH ONCE` tokens and what `WAIT` follows. Call it about once a minute. It reads the disk.
    pub fn maintain(&self, now: Now) -> Result<(), Refusal> {
        self.bound_answered();
        self.executor.answered.close_idle(&self.executor.view.load().lost_disks);
        self.forwarder.age_targets(now);
        self.executor.tokens.maintain(&self.executor.host.fleet(), &self.executor.view.load(), now)
    }

    fn bound_answered(&self) {
        let (bounds, view) = (self.forwarder.take_bounds(), self.executor.view.load());
        view.map.as_ref().inspect(|map| self.executor.answered.bound(&bounds, map, &view.lost_disks));
    }

    /// Goes on counting keys for `INFO`, and returns whether that needs another call. It reads the disk.
    pub fn count_keys(&self, waker: &Waker, now: Now) -> bool {
        self.stats.keys.go_on(&self.executor, waker, now)
    }

    /// How long its clients' reads, writes and other commands have taken.
    pub fn latencies(&self) -> [(&'static str, Latencies); 3] {
        let mut kinds = ["read", "write", "other"].map(|kind| (kind, Latencies::default()));
        for (name, tally) in self.stats.tallies() {
            let kind = cellmesh_types::Command::find(name.as_bytes()).map_or(2, |command| command.is_write.into());
            kinds[kind].1.add(&tally.latencies);
        }
        kinds
    }

    /// What `MESH FLEET` goes by.
    pub fn fleet(&self) -> Arc<cellmesh_mesh::Fleet> {
        self.executor.host.fleet_as_shown()
    }

    /// How often its clients have got each kind of error, by its first word.
    pub fn errors(&self) -> std::collections::BTreeMap<String, u64> {
        self.errors.all()
    }

    /// The reply to `MESH STATUS`.
    pub fn status(&self) -> Map<String, Value> {
        let (view, counts) = (self.executor.view.load(), &self.counts);
        let ahead = self.executor.ahead.totals();
        let own = [
            ("name", json!(self.executor.cell)),
            ("tier", json!(self.executor.tier.to_string())),
            ("map_version", json!(view.map.as_ref().map_or(0, |map| map.version()))),
            ("users_version", json!(self.executor.users.settings().revision())),
            ("users_differ", json!(self.differing_users())),
            (
                "users_in_doubt",
                view.settings_in_doubt
                    .iter()
                    .filter_map(|name| name.strip_prefix(crate::access::USER_PREFIX))
                    .collect(),
            ),
            ("attached", json!(view.attached)),
            ("flush", json!(if self.executor.check_flush(0).is_ok() { "on" } else { "off" })),
            ("stale_reads", json!(ahead.stale_reads)),
            ("fetched_reads", json!(ahead.waits)),
            ("read_waits", json!(ahead.waits_by_cause())),
            ("fetch_bytes_sent", json!(ahead.bytes_sent)),
            ("fetch_bytes_received", json!(ahead.bytes_received)),
            ("connections", json!(counts.connections.load(Ordering::Relaxed))),
            ("commands", json!(counts.commands.load(Ordering::Relaxed))),
            ("refusals", json!(self.errors.refusals())),
            ("served_for_peers", json!(counts.served_for_peers.load(Ordering::Relaxed))),
            ("forwarded", json!(counts.forwarded.load(Ordering::Relaxed))),
        ];
        own.into_iter().map(|(name, value)| (name.into(), value)).chain(self.executor.host.status()).collect()
    }
}
