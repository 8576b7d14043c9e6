//! Connections between cells. As with TCP, each lane is ordered and loses only its tail, and the two ends learn of a
//! break at different times. Lanes overtake each other freely.

mod messages;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{CellId, Now, Spans, probe};
use cellmesh_session::{Home, LinkFacts, Lull, Service, greeting};
use cellmesh_sync::{LinkSync, Pace, Step};
use itertools::Itertools;
use strum::EnumCount;

pub use self::messages::SimLane;
use crate::driver::Task;
use crate::timing::Timing;
use crate::world::{self, World};

/// How long an end may take to give up on a silent connection.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const STALL_TIME: Duration = Duration::from_millis(750);
const RESEND_DELAY: Duration = Duration::from_millis(700);
const REDIAL_DELAY_MAX: Duration = Duration::from_secs(2);

/// How one end of a new connection is set up.
pub struct LinkPlan {
    /// The settings of its data link.
    pub sync: cellmesh_sync::Config,
    /// The round trip that its handshake took.
    pub handshake: Duration,
}

/// One cell's end of a connection.
pub struct End {
    /// Names the connection at both ends.
    pub connection: u64,
    /// The cells that carry it, from this end on, each with its run.
    carriers: Vec<(usize, u64)>,
    /// Its data link.
    pub link: Arc<LinkSync>,
    pub(crate) fill: cellmesh_fill::FillLink,
    /// What the mesh has told that link to sync.
    pub spans: Spans,
    /// Runs the peer's forwarded requests.
    pub home: Home,
    /// When the wire will have carried all the batches that this end has sent.
    pub bulk_free_at: Duration,
    /// The same for fetches, which overtake those.
    pub(crate) fetches_free_at: Duration,
    is_stalled: bool,
    /// When it last received anything.
    pub heard_at: Duration,
    /// What the sending and the receiving half asked for at their last polls.
    pub(crate) waits: [Step; 2],
    /// What is on its way to this end, and the time before which none of it arrives.
    pub(crate) incoming: [(VecDeque<Bytes>, Duration); SimLane::COUNT],
}

impl End {
    /// How many messages of this lane are on their way here.
    pub fn awaited(&self, lane: SimLane) -> usize {
        self.incoming[lane as usize].0.len()
    }
}

/// What can be cut and counted between cells.
#[derive(Default)]
pub struct Network {
    /// Each (from, to) between which nothing passes.
    pub(crate) blocked: BTreeSet<(usize, usize)>,
    /// The cells whose messages are lost, though their links stay up.
    pub muted: BTreeSet<usize>,
    /// The cells whose links always find the router locked.
    pub contended: BTreeSet<usize>,
    /// How much longer the messages of forwarding take, by sender and receiver. It must not fall while any is on its way.
    pub forward_delays: BTreeMap<(usize, usize), Duration>,
    /// The bytes of data links that have arrived, by sender and receiver.
    pub carried: BTreeMap<(usize, usize), usize>,
    /// Those of reading ahead, over all links.
    pub fetch_bytes: usize,
    /// The bytes of all messages so far.
    pub bytes_sent: usize,
    messages_sent: [usize; SimLane::COUNT],
    connections: u64,
}

impl Network {
    /// How many messages all cells have sent on these lanes.
    pub fn messages_sent(&self, lanes: &[SimLane]) -> usize {
        lanes.iter().map(|lane| self.messages_sent[*lane as usize]).sum()
    }
}

/// Something that happens to the end that `cell` has of a connection to `peer`.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    cell: usize,
    peer: usize,
    connection: u64,
    kind: Kind,
    /// Whether it comes after the other arrivals of its tick.
    pub goes_last: bool,
}

/// A depot's routes leave another that has been silent for this long.
const LULL_TIME: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Arrival(SimLane),
    Lull,
    Stall,
    Doubt,
}

impl World {
    /// Whether a request from one cell can be answered by the other now.
    pub(crate) fn reaches(&self, from: usize, to: usize) -> bool {
        let is_blocked = |pair| self.network.blocked.contains(&pair);
        self.awake(from).is_some() && self.awake(to).is_some() && !is_blocked((from, to)) && !is_blocked((to, from))
    }

    /// Whether what the peer sends gets to this cell's end of their connection, if both are awake.
    pub fn has_way(&self, peer: usize, cell: usize) -> bool {
        let end = self.cells[cell].process.as_ref().and_then(|process| process.ends.get(&peer));
        let carriers = end.map_or(&[][..], |end| &end.carriers);
        let way = [cell].into_iter().chain(carriers.iter().map(|(carrier, _)| *carrier)).chain([peer]);
        carriers.iter().all(|(carrier, run)| self.awake(*carrier).is_some_and(|it| it.run == *run))
            && way.tuple_windows().all(|(to, from)| !self.network.blocked.contains(&(from, to)))
    }

    /// Whether bytes cross between the two, both ways.
    pub(crate) fn has_working_link(&self, from: usize, to: usize) -> bool {
        let connection = |from: usize, to| Some(self.awake(from)?.ends.get(&to)?.connection);
        let is_one = connection(from, to).is_some() && connection(from, to) == connection(to, from);
        is_one && self.has_way(from, to) && self.has_way(to, from)
    }

    fn end_of(&mut self, cell: usize, peer: usize, connection: u64) -> Option<&mut End> {
        self.cells[cell].process.as_mut()?.ends.get_mut(&peer).filter(|end| end.connection == connection)
    }

    /// Dials those of these cells that nothing wanted so far.
    pub(crate) fn dial_newcomers(&mut self, cell: usize, names: &BTreeSet<CellId>) {
        let process = self.process(cell);
        for name in names.iter().filter(|name| !process.wants(name)).cloned().collect::<Vec<_>>() {
            let at = self.arrival();
            self.run_at(cell, Task::Dial(self.index_of(&name)), at);
        }
    }

    pub(crate) fn dial(&mut self, cell: usize, peer: usize) {
        let name = self.cells[peer].spec.name.clone();
        let process = self.process(cell);
        let is_carried = process.ends.get(&peer).map(|end| !end.carriers.is_empty());
        let routes = process.carriers.get(&name).cloned().unwrap_or_default();
        if !process.wants(&name) || is_carried == Some(false) {
            return;
        }
        if self.reaches(cell, peer) {
            return self.connect(cell, peer, |_, _| ());
        }
        if is_carried.is_some() {
            return self.redial(cell, peer);
        }
        let mut routes = routes.iter().map(|route| route.iter().map(|name| self.index_of(name)).collect_vec());
        let listens = |carrier: &usize| self.cells[*carrier].is_core() || self.cells[*carrier].spec.peer.is_some();
        let works = |route: &Vec<usize>| {
            route.iter().all(listens)
                && [&cell]
                    .into_iter()
                    .chain(route)
                    .chain([&peer])
                    .tuple_windows()
                    .all(|(from, to)| self.reaches(*from, *to))
        };
        if let Some(route) = routes.find(works) {
            probe!("sim: a link was carried");
            self.connect(cell, peer, |_, _| ());
            let by = self.cells[route[0]].spec.name.clone();
            self.process(cell).mesh().handle_carrier(&name, &by);
            let mut carriers = route.iter().map(|carrier| (*carrier, self.cells[*carrier].run)).collect_vec();
            for (one, other) in [(cell, peer), (peer, cell)] {
                self.process(one).ends.entry(other).and_modify(|end| end.carriers.clone_from(&carriers));
                carriers.reverse();
            }
            return self.redial(cell, peer);
        }
        // A dial into the dark may fail at once, or just never be answered.
        if self.is_noticed_at_once() {
            self.process(cell).mesh().handle_dial_failed(&name);
            self.run_soon(cell, Task::Mesh);
        }
        self.redial(cell, peer);
    }

    fn redial(&mut self, cell: usize, peer: usize) {
        let at = self.arrival() + self.redial_delay();
        self.run_at(cell, Task::Dial(peer), at);
    }

    /// Without chance, a cell dials again as soon as it has heard.
    fn redial_delay(&mut self) -> Duration {
        let drawn = self.up_to(REDIAL_DELAY_MAX);
        if self.timing == Timing::Random { REDIAL_DELAY_MAX / 10 + drawn } else { drawn }
    }

    /// Links two running cells, in place of any link that they have. `adjust` is given the plan of each with its index.
    pub fn connect(&mut self, one: usize, other: usize, adjust: impl Fn(usize, &mut LinkPlan)) {
        self.network.connections += 1;
        for (cell, peer) in [(one, other), (other, one)] {
            let mut plan = self.plan_link(cell, peer);
            adjust(cell, &mut plan);
            self.open_end(cell, peer, plan);
        }
        for (cell, peer) in [(one, other), (other, one)] {
            let greeting = greeting(self.clock(peer));
            match self.network.forward_delays.contains_key(&(peer, cell)) {
                true => self.send(peer, cell, SimLane::Forward, greeting.into()),
                false => self.receive_forwarded(cell, peer, &greeting),
            }
        }
    }

    /// Each end of a link, by its cell and its peer.
    pub fn links(&self) -> impl Iterator<Item = (usize, usize)> {
        let running = self.all().filter_map(|cell| Some((cell, self.cells[cell].process.as_ref()?)));
        running.flat_map(|(cell, process)| process.ends.keys().map(move |peer| (cell, *peer)))
    }

    /// Ends the link between two cells, and both notice at once.
    pub fn hang_up(&mut self, one: usize, other: usize) {
        self.close_end(one, other);
        self.close_end(other, one);
    }

    /// Lets nothing pass for just these pairs of sender and receiver. Their links end when their cells notice.
    pub fn block_only(&mut self, pairs: BTreeSet<(usize, usize)>) {
        let has_more = !pairs.is_subset(&self.network.blocked);
        self.network.blocked = pairs;
        has_more.then(|| self.doubt_connections());
    }

    fn plan_link(&self, cell: usize, peer: usize) -> LinkPlan {
        let pace = if self.cells[cell].is_core() && self.cells[peer].is_core() {
            self.limits.core_pace.unwrap_or(Pace::CORE)
        } else {
            Pace::FIELD
        };
        let sync = cellmesh_sync::Config {
            pace,
            shares_line: !self.cells[cell].is_core() && self.cells[peer].is_core(),
            is_to_holder: self.cells[cell].is_core() && !self.cells[peer].is_core(),
            is_in_core: self.cells[cell].is_core() && self.cells[peer].is_core(),
            is_from_field: !self.cells[peer].is_core(),
            receipts_per_read: [1, 3, 4096][self.network.connections as usize % 3],
            ..self.limits.sync.clone()
        };
        LinkPlan { sync, handshake: self.limits.round_trip }
    }

    fn open_end(&mut self, cell: usize, peer: usize, plan: LinkPlan) {
        self.end_link(cell, peer, Service::handle_link_replaced);
        let (name, tier) = (self.cells[peer].spec.name.clone(), self.cells[peer].spec.tier);
        self.trace(format_args!("{} links to {name}", self.cells[cell].spec.name));
        let (now, connection) = (self.cells[cell].now(self.now), self.network.connections);
        let heard_at = self.now;
        let facts = LinkFacts { id: connection, peer: name.clone(), tier, round_trip: plan.handshake };
        let process = self.process(cell);
        let fill = cellmesh_fill::FillLink::new(&process.fills, process.replica.clone());
        let link = Arc::new(LinkSync::new(&name, plan.sync, &process.budget));
        process.surroundings.links.lock().insert(peer, (name.clone(), link.clone()));
        let home = Home::new(process.service.clone(), name.clone(), tier);
        process.service.handle_link_up(facts, now);
        process.service.notifier().handle_link_up(&name, tier);
        process.ends.insert(
            peer,
            End {
                connection,
                carriers: Vec::new(),
                link,
                fill,
                spans: Spans::new(),
                home,
                bulk_free_at: heard_at,
                fetches_free_at: heard_at,
                is_stalled: false,
                heard_at,
                waits: Default::default(),
                incoming: Default::default(),
            },
        );
        if let Some(mesh) = &mut process.mesh {
            mesh.handle_link_up(&name, tier, now);
        }
        self.run_soon(cell, Task::Mesh);
        self.run_soon(cell, Task::WORDS);
    }

    /// Ends a link at one cell. The peer finds out in its own time.
    pub fn close_end(&mut self, cell: usize, peer: usize) {
        self.end_link(cell, peer, Service::handle_link_down);
    }

    fn end_link(&mut self, cell: usize, peer: usize, tell: fn(&Service, &CellId, Now)) {
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        let Some(process) = &mut self.cells[cell].process else { return };
        if let Some(end) = process.ends.remove(&peer) {
            if let Some(mesh) = &mut process.mesh {
                mesh.handle_confirmed(&name, end.link.confirmed());
                mesh.handle_link_down(&name);
            }
            process.service.notifier().handle_link_down(&name);
            tell(&process.service, &name, now);
            process.surroundings.links.lock().remove(&peer);
            self.trace(format_args!("{} loses its link to {name}", self.cells[cell].spec.name));
            self.run_soon(cell, Task::Mesh);
            self.run_soon(cell, Task::WORDS);
            self.redial(cell, peer);
            self.doubt(peer, cell);
        }
    }

    /// After a fault, each end finds out in its own time whether its connection still works.
    pub(crate) fn doubt_connections(&mut self) {
        for cell in 0..self.cells.len() {
            (0..self.cells.len()).for_each(|peer| self.doubt(cell, peer));
        }
    }

    fn doubt(&mut self, cell: usize, peer: usize) {
        if let Some(end) = self.cells[cell].process.as_ref().and_then(|process| process.ends.get(&peer)) {
            let event = Event { cell, peer, connection: end.connection, kind: Kind::Doubt, goes_last: false };
            let at = if self.is_noticed_at_once() { self.arrival() } else { self.now + self.up_to(SILENCE_MAX) };
            self.schedule(at, world::Event::Network(event));
            self.schedule(self.now + STALL_TIME, world::Event::Network(Event { kind: Kind::Stall, ..event }));
            if [cell, peer].iter().all(|it| self.cells[*it].spec.tier == cellmesh_crdt::Tier::Core) {
                self.schedule(self.now + LULL_TIME, world::Event::Network(Event { kind: Kind::Lull, ..event }));
            }
        }
    }

    pub(crate) fn handle_network(&mut self, event: Event) {
        let Event { cell, peer, connection, kind, .. } = event;
        let Some(end) = self.end_of(cell, peer, connection) else { return };
        if let Kind::Arrival(lane) = kind
            && let (_, until) = end.incoming[lane as usize]
            && until > self.now
        {
            self.schedule(until, world::Event::Network(event));
            return;
        }
        let is_held_up = matches!(kind, Kind::Arrival(_)) && !self.has_way(peer, cell);
        if is_held_up || self.awake(cell).is_none() {
            self.schedule(self.now + RESEND_DELAY, world::Event::Network(event));
            return;
        }
        match kind {
            Kind::Stall | Kind::Doubt if self.has_working_link(cell, peer) => {
                self.set_stalled(cell, peer, false);
            }
            Kind::Lull => {
                let lull = if self.has_working_link(cell, peer) { Lull::None } else { Lull::Long };
                let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
                self.process(cell).service.handle_link_lull(&name, lull, cellmesh_session::Uptake::AtOnce, now);
                self.run_soon(cell, Task::Route);
                (lull == Lull::Long).then(|| self.schedule(self.now + LULL_TIME, world::Event::Network(event)));
            }
            Kind::Stall => {
                self.set_stalled(cell, peer, true);
                self.schedule(self.now + STALL_TIME, world::Event::Network(event));
            }
            Kind::Doubt => self.close_end(cell, peer),
            Kind::Arrival(lane) => self.receive(cell, peer, lane),
        }
    }

    fn set_stalled(&mut self, cell: usize, peer: usize, is_stalled: bool) {
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        let process = self.process(cell);
        let end = process.ends.get_mut(&peer).expect("the end is open");
        if std::mem::replace(&mut end.is_stalled, is_stalled) != is_stalled {
            process.service.handle_link_stall(&name, is_stalled, now);
            self.run_soon(cell, Task::Route);
            self.run_soon(cell, Task::WORDS);
        }
    }
}
