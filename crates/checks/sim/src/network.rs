//! Connections between cells. As with TCP, each lane is ordered and loses only its tail, and the two ends learn of a
//! break at different times. Lanes overtake each other freely.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::CellId;
use cellmesh_session::{Home, LinkFacts};
use cellmesh_sync::{Link, Pace, Step};
use rand::RngExt;

use crate::driver::Task;
use crate::world::{self, World};

/// How long an end may take to give up on a silent connection.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const STALL_TIME: Duration = Duration::from_millis(500);
const RESEND_DELAY: Duration = Duration::from_millis(700);
const REDIAL_DELAY_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Control,
    Forward,
    SyncControl,
    Fetch,
    SyncBulk,
}

const LANES: usize = 5;

/// One cell's end of a connection.
pub struct End {
    pub connection: u64,
    pub link: Arc<Link>,
    pub home: Home,
    is_stalled: bool,
    /// When it last received anything.
    pub heard_at: Duration,
    /// What the sending and the receiving half asked for at their last polls.
    pub waits: [Step; 2],
    /// What is on its way to this end.
    incoming: [VecDeque<Bytes>; LANES],
}

#[derive(Default)]
pub struct Network {
    /// Each (from, to) between which nothing passes.
    pub blocked: BTreeSet<(usize, usize)>,
    pub bytes_sent: usize,
    connections: u64,
}

/// Something that happens to the end that `cell` has of a connection to `peer`.
#[derive(Clone, Copy, Debug)]
pub struct Event {
    cell: usize,
    peer: usize,
    connection: u64,
    kind: Kind,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Arrival(Lane),
    Stall,
    Doubt,
}

impl World {
    /// Whether a request from one cell can be answered by the other now.
    pub fn reaches(&self, from: usize, to: usize) -> bool {
        let is_blocked = |pair| self.network.blocked.contains(&pair);
        self.awake(from).is_some() && self.awake(to).is_some() && !is_blocked((from, to)) && !is_blocked((to, from))
    }

    fn end_of(&mut self, cell: usize, peer: usize, connection: u64) -> Option<&mut End> {
        self.cells[cell].process.as_mut()?.ends.get_mut(&peer).filter(|end| end.connection == connection)
    }

    /// Dials those of these cells that nothing wanted so far.
    pub fn dial_newcomers(&mut self, cell: usize, names: &BTreeSet<CellId>) {
        let process = self.process(cell);
        for name in names - &(&process.dials | &process.forwards_to) {
            let at = self.arrival();
            self.run_at(cell, Task::Dial(self.index_of(&name)), at);
        }
    }

    pub fn dial(&mut self, cell: usize, peer: usize) {
        let name = self.cells[peer].spec.name.clone();
        let process = self.process(cell);
        if !(process.dials.contains(&name) || process.forwards_to.contains(&name)) || process.ends.contains_key(&peer) {
            return;
        }
        if self.reaches(cell, peer) {
            self.network.connections += 1;
            self.open_end(cell, peer);
            return self.open_end(peer, cell);
        }
        // A dial into the dark may fail at once, or just never be answered.
        if self.random.random() {
            self.process(cell).mesh.handle_dial_failed(&name);
            self.run_soon(cell, Task::Mesh);
        }
        self.redial(cell, peer);
    }

    fn redial(&mut self, cell: usize, peer: usize) {
        let at = self.arrival() + REDIAL_DELAY_MAX / 10 + self.up_to(REDIAL_DELAY_MAX);
        self.run_at(cell, Task::Dial(peer), at);
    }

    fn open_end(&mut self, cell: usize, peer: usize) {
        self.close_end(cell, peer);
        let (name, tier) = (self.cells[peer].spec.name.clone(), self.cells[peer].spec.tier);
        self.trace(format_args!("{} links to {name}", self.cells[cell].spec.name));
        let pace = if self.cells[cell].is_core() && self.cells[peer].is_core() { Pace::CORE } else { Pace::FIELD };
        let config = cellmesh_sync::Config {
            pace,
            shares_line: !self.cells[cell].is_core() && self.cells[peer].is_core(),
            is_to_holder: self.cells[cell].is_core() && !self.cells[peer].is_core(),
            is_in_core: self.cells[cell].is_core() && self.cells[peer].is_core(),
            receipts_per_read: [1, 3, 4096][self.network.connections as usize % 3],
            ..self.limits.sync.clone()
        };
        let (now, connection) = (self.cells[cell].now(self.now), self.network.connections);
        let heard_at = self.now;
        let facts = LinkFacts { id: connection, peer: name.clone(), tier, round_trip: self.limits.delay_max };
        let process = self.process(cell);
        let link = Arc::new(Link::new(&name, config, &process.budget));
        process.surroundings.links.lock().insert(peer, (name.clone(), link.clone()));
        let home = Home::new(process.service.clone(), name.clone(), tier);
        process.service.handle_link_up(facts, now);
        process.ends.insert(
            peer,
            End {
                connection,
                link,
                home,
                is_stalled: false,
                heard_at,
                waits: Default::default(),
                incoming: Default::default(),
            },
        );
        process.mesh.handle_link_up(&name, tier, now);
        self.run_soon(cell, Task::Mesh);
        self.run_soon(cell, Task::Ahead);
    }

    pub fn close_end(&mut self, cell: usize, peer: usize) {
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        let Some(process) = &mut self.cells[cell].process else { return };
        if let Some(end) = process.ends.remove(&peer) {
            process.mesh.handle_confirmed(&name, end.link.confirmed());
            process.mesh.handle_link_down(&name);
            process.service.handle_link_down(&name, now);
            process.surroundings.links.lock().remove(&peer);
            self.trace(format_args!("{} loses its link to {name}", self.cells[cell].spec.name));
            self.run_soon(cell, Task::Mesh);
            self.run_soon(cell, Task::Ahead);
            self.redial(cell, peer);
            self.doubt(peer, cell);
        }
    }

    /// After a fault, each end finds out in its own time whether its connection still works.
    pub fn doubt_connections(&mut self) {
        for cell in 0..self.cells.len() {
            (0..self.cells.len()).for_each(|peer| self.doubt(cell, peer));
        }
    }

    fn doubt(&mut self, cell: usize, peer: usize) {
        if let Some(end) = self.cells[cell].process.as_ref().and_then(|process| process.ends.get(&peer)) {
            let event = Event { cell, peer, connection: end.connection, kind: Kind::Doubt };
            let at = if self.random.random() { self.arrival() } else { self.now + self.up_to(SILENCE_MAX) };
            self.schedule(at, world::Event::Network(event));
            self.schedule(self.now + STALL_TIME, world::Event::Network(Event { kind: Kind::Stall, ..event }));
        }
    }

    pub fn send(&mut self, from: usize, to: usize, lane: Lane, bytes: Bytes) {
        self.note((from, to, lane, &bytes));
        self.network.bytes_sent += bytes.len();
        let Some(connection) = self.process(from).ends.get(&to).map(|end| end.connection) else { return };
        if let Some(end) = self.end_of(to, from, connection) {
            end.incoming[lane as usize].push_back(bytes);
            let at = self.arrival();
            self.schedule(
                at,
                world::Event::Network(Event { cell: to, peer: from, connection, kind: Kind::Arrival(lane) }),
            );
        }
    }

    pub fn handle_network(&mut self, event: Event) {
        let Event { cell, peer, connection, kind } = event;
        if self.end_of(cell, peer, connection).is_none() {
            return;
        }
        let is_held_up = matches!(kind, Kind::Arrival(_)) && self.network.blocked.contains(&(peer, cell));
        if is_held_up || self.awake(cell).is_none() {
            return self.schedule(self.now + RESEND_DELAY, world::Event::Network(event));
        }
        match kind {
            Kind::Stall | Kind::Doubt if self.reaches(cell, peer) && self.end_of(peer, cell, connection).is_some() => {
                self.set_stalled(cell, peer, false);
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
        }
    }

    fn receive(&mut self, cell: usize, peer: usize, lane: Lane) {
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        let time = self.now;
        let process = self.process(cell);
        let end = process.ends.get_mut(&peer).expect("the end is open");
        end.heard_at = time;
        let bytes = end.incoming[lane as usize].pop_front().expect("each arrival has its message");
        let task = match lane {
            Lane::Control => {
                process.mesh.handle_message(&name, &bytes, now);
                Task::Mesh
            }
            Lane::Forward => {
                self.receive_forwarded(cell, peer, &bytes);
                Task::Home(peer)
            }
            Lane::Fetch => {
                process.fetch_messages.push((end.connection, bytes));
                Task::Ahead
            }
            Lane::SyncControl | Lane::SyncBulk => match end.link.handle_message(&bytes) {
                Ok(half) => Task::of(half, peer),
                Err(error) => panic!("cell {cell} refused a message from cell {peer}: {error}"),
            },
        };
        self.run_soon(cell, task);
    }
}
