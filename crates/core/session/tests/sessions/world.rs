//! Three core cells and a field cell in the simulator's world. No mesh runs: a test hands out the map, makes the links,
//! and says when data moves.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Index;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, Position, RING, Spans, Tier};
use cellmesh_map::{CellSpec, Change, Claim, DiskId, Map, Status};
use cellmesh_mesh::View;
use cellmesh_replica::Source;
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_resp::{Reply, parse_reply};
use cellmesh_session::{Config, Connection, Entrance, Home, RulesError, Users};
use cellmesh_sim::{Cell, Limits, SimLane, Task, TaskKind, Timing};
use itertools::Itertools;

pub const CORES: [&str; 3] = ["a", "b", "c"];
/// It holds `{own}` and forwards the rest.
pub const FIELD: &str = "ship";
/// One way over any link.
pub const STEP: Duration = Duration::from_millis(5);
/// What happens only when a test does it.
const HELD: [TaskKind; 6] =
    [TaskKind::Dial, TaskKind::Send, TaskKind::Receive, TaskKind::Ahead, TaskKind::WriteBack, TaskKind::TrimLog];

/// A user's name, password and rules.
pub type UserPlan = (&'static str, &'static str, &'static str);

pub fn planned_users(plans: &[UserPlan]) -> Result<Users, RulesError> {
    cellmesh_sim::plain_users(plans, b"")
}

/// The core cell that is neither of these.
pub fn core_besides(homes: [&str; 2]) -> &'static str {
    CORES.into_iter().find(|core| !homes.contains(core)).unwrap()
}

#[derive(Clone, Copy)]
pub struct Client(usize);

pub struct World {
    pub sim: cellmesh_sim::World,
    pub config: Config,
    /// What [`World::tell_map`] hands out.
    pub map: Map,
    /// The cells whose messages are lost.
    pub muted: BTreeSet<&'static str>,
    /// The round trip that new links report.
    pub handshake: Duration,
    users: Vec<UserPlan>,
    /// Each with its cell, what it has received of a reply, and the whole replies.
    clients: Vec<(Connection, usize, Vec<u8>, VecDeque<Reply>)>,
}

impl Index<&str> for World {
    type Output = Cell;

    fn index(&self, name: &str) -> &Cell {
        &self.sim.cells[self.number(name)]
    }
}

impl World {
    /// Each slot has two homes.
    pub fn new() -> Self {
        Self::with(Config::default(), &[])
    }

    pub fn with(config: Config, users: &[UserPlan]) -> Self {
        let mut specs = CORES.map(|name| CellSpec::new(name, Tier::Core)).to_vec();
        specs.push(CellSpec { holds: vec!["{own}".parse().unwrap()], ..CellSpec::new(FIELD, Tier::Field) });
        let limits = Limits { session: config, delay_max: STEP, parts_streams: true, ..Limits::default() };
        let mut sim = cellmesh_sim::World::new(&specs, 2, limits, Timing::Ticks(STEP));
        sim.all().cartesian_product(HELD).for_each(|(cell, kind)| sim.hold(cell, kind, true));
        let (mut map, (muted, handshake, clients)) = (sim.map.clone(), Default::default());
        for spec in specs {
            map.apply(&Change::Announce { spec, disk: DiskId(1), replaces: 0 }).unwrap();
        }
        let mut world = Self { sim, config, map, muted, handshake, users: users.to_vec(), clients };
        world.activate_all();
        for name in CORES.into_iter().chain([FIELD]) {
            world.start(name, MemoryDisk::default(), users.to_vec());
        }
        world.sleep(Duration::from_secs(100));
        world
    }

    /// The same cells with cluster ports and their meshes, which link them, sync them and spread the map.
    pub fn meshed(copies: usize) -> Self {
        Self::meshed_with(copies, Vec::new())
    }

    /// The same with more field cells.
    pub fn meshed_with(copies: usize, more: Vec<CellSpec>) -> Self {
        let core = |name: &str| CellSpec { cluster_address: Some((name.into(), 1)), ..CellSpec::new(name, Tier::Core) };
        let mut specs = CORES.map(core).to_vec();
        specs.push(CellSpec { holds: vec!["{own}".parse().unwrap()], ..CellSpec::new(FIELD, Tier::Field) });
        specs.extend(more);
        specs.iter_mut().for_each(|spec| spec.peer = Some(spec.name.to_string()));
        let limits =
            Limits { mesh: Some(Default::default()), delay_max: STEP, round_trip: STEP * 2, ..Limits::default() };
        let mut sim = cellmesh_sim::World::new(&specs, copies, limits, Timing::Ticks(STEP));
        sim.all().for_each(|cell| sim.start(cell));
        let (map, (config, muted, handshake, users, clients)) = (sim.map.clone(), Default::default());
        let mut world = Self { sim, config, map, muted, handshake, users, clients };
        world.command(Change::Balance(false));
        world.pass(Duration::from_secs(15));
        world.map = world.sim.map.clone();
        world
    }

    /// Has the voters of a meshed world change the map.
    pub fn command(&mut self, change: Change) {
        self.sim.command(change);
        self.map = self.sim.map.clone();
    }

    /// Lets nothing pass between this cell of a meshed world and these, and all else.
    pub fn cut(&mut self, name: &str, others: &[&str]) {
        let (cell, others) = (self.number(name), others.iter().map(|other| self.number(other)));
        self.sim.block_only(others.flat_map(|other| [(cell, other), (other, cell)]).collect());
    }

    /// Has only this cell's sessions and leaders take its link to that one for ended.
    pub fn tell_link_down(&mut self, name: &str, peer: &str) {
        self[name].service.handle_link_down(&peer.into(), self.clock(name));
    }

    /// Ends a link at this cell, and tells its peer nothing.
    pub fn close_end(&mut self, name: &str, peer: &str) {
        self.sim.close_end(self.number(name), self.number(peer));
    }

    /// Has the field cell of a meshed world run commands in the dark, and return with them behind a backlog.
    pub fn return_with(&mut self, commands: &str) {
        self.cut(FIELD, &CORES);
        self.pass(Duration::from_secs(15));
        self.run_at(FIELD, commands);
        self.cut(FIELD, &[]);
        self.pass_behind_backlog(Duration::from_secs(8));
    }

    /// Lets time pass in which no new link brings any of the field cell's backlog.
    pub fn pass_behind_backlog(&mut self, time: Duration) {
        let (ship, end) = (self.number(FIELD), self.sim.now + time);
        while self.sim.now < end {
            for (core, _) in self.sim.links().filter(|(_, peer)| *peer == ship).collect_vec() {
                self.sim.hold_back(ship, core, &[SimLane::SyncBulk], end + Duration::from_secs(3600));
            }
            self.step();
        }
    }

    fn number(&self, name: &str) -> usize {
        self.sim.index_of(&name.into())
    }

    pub fn clock(&self, name: &str) -> Now {
        self.sim.clock(self.number(name))
    }

    /// Lets time pass in which no cell does anything.
    pub fn sleep(&mut self, time: Duration) {
        self.sim.now += time;
    }

    pub fn put_clock_ahead(&mut self, name: &str, time: Duration) {
        let cell = self.number(name);
        self.sim.cells[cell].clock_error_ms += time.as_millis() as i64;
    }

    pub fn set_clock_error(&mut self, name: &str, error_ms: i64) {
        let cell = self.number(name);
        self.sim.cells[cell].clock_error_ms = error_ms;
    }

    /// Keeps a cell's log from syncing, or lets it go on.
    pub fn stick_disk(&mut self, name: &str, is_stuck: bool) {
        self.sim.hold(self.number(name), TaskKind::WriteLog, is_stuck);
    }

    /// Has a cell find its disk full.
    pub fn fill_disk(&self, name: &str) {
        self[name].disk.set_fault(Fault::Full);
        assert!(self[name].replica.trim_log().is_err() && self[name].replica.health().is_err());
    }

    /// Has a cell of a meshed world tell the fleet that it is slow.
    pub fn report_slow(&mut self, name: &str) {
        let cell = self.number(name);
        self.sim.cells[cell].process.as_mut().unwrap().mesh().handle_slow(true);
        self.sim.tick(&[Task::Mesh]);
    }

    /// Tells the sessions of a meshed world's core cells what their meshes know of the fleet.
    pub fn tell_fleets(&mut self) {
        for name in CORES {
            let (cell, now) = (self.number(name), self.clock(name));
            let process = self.sim.cells[cell].process.as_mut().unwrap();
            let fleet = process.mesh().fleet().clone();
            process.service.handle_fleet(&fleet, now);
            *process.surroundings.fleet.lock() = fleet;
        }
    }

    /// Tells a core cell that a field cell is linked, though not to itself.
    pub fn link_only_through_neighbor(&mut self, name: &'static str, ship: &str) {
        let (cell, mut view) = (self.number(name), View::clone(self[name].view()));
        view.linked.remove(&ship.into());
        self.tell_view(name, view);
        let fleet = &self.sim.cells[cell].process.as_ref().unwrap().surroundings.fleet;
        Arc::make_mut(&mut fleet.lock()).cells.entry(ship.into()).or_default().is_linked = true;
    }

    /// Delays the answers to what a peer has forwarded to a cell.
    pub fn hold_answers(&mut self, name: &str, peer: &str, time: Duration) {
        let lanes = [SimLane::Forward, SimLane::FirstStream];
        self.sim.hold_back(self.number(name), self.number(peer), &lanes, self.sim.now + time);
    }

    /// Has each message of forwarding from a cell to a peer take this much longer.
    pub fn delay(&mut self, name: &str, peer: &str, time: Duration) {
        self.sim.network.forward_delays.insert((self.number(name), self.number(peer)), time);
    }

    /// Delays the keys that a peer reads ahead from a cell.
    pub fn hold_fetches(&mut self, name: &str, peer: &str, time: Duration) {
        self.sim.hold_back(self.number(name), self.number(peer), &[SimLane::Fetch], self.sim.now + time);
    }

    /// Delays the messages that a cell passes on to a peer.
    pub fn hold_messages(&mut self, name: &str, peer: &str, time: Duration) {
        self.sim.hold_back(self.number(name), self.number(peer), &[SimLane::Notify], self.sim.now + time);
    }

    /// Kills a cell of a meshed world, and starts it again.
    pub fn reboot(&mut self, name: &str) {
        self.sim.crash(self.number(name));
        self.sim.start(self.number(name));
    }

    /// Keeps these tasks of a cell from running, or lets them go on.
    pub fn hold(&mut self, name: &str, kind: TaskKind, is_held: bool) {
        self.sim.hold(self.number(name), kind, is_held);
    }

    /// Takes the requests that a cell has got from a peer and not yet run, as a stream does that outlives its link.
    pub fn take_requests(&mut self, name: &str, peer: &str) -> Home {
        let empty = Home::new(self[name].service.clone(), peer.into(), Tier::Field);
        let (cell, peer) = (self.number(name), self.number(peer));
        std::mem::replace(&mut self.sim.cells[cell].ends.get_mut(&peer).unwrap().home, empty)
    }

    /// How many messages forwarding has sent.
    pub fn message_count(&self) -> usize {
        self.sim.network.messages_sent(&[SimLane::Forward, SimLane::FirstStream])
    }

    /// Starts a cell on this disk, in place of any earlier run, and links it to all others.
    pub fn start(&mut self, name: &'static str, disk: MemoryDisk, users: Vec<UserPlan>) {
        self.start_with(name, disk, planned_users(&users).unwrap());
    }

    pub fn start_with(&mut self, name: &'static str, disk: MemoryDisk, users: Users) {
        self.boot(name, disk, users);
        self.rejoin(name);
    }

    /// Starts a cell again on its disk, with no link.
    pub fn start_unlinked(&mut self, name: &'static str) {
        self.boot(name, self[name].disk.copy(), planned_users(&self.users).unwrap());
    }

    fn boot(&mut self, name: &'static str, disk: MemoryDisk, users: Users) {
        let cell = self.number(name);
        self.isolate(name);
        self.stick_disk(name, false);
        self.sim.crash(cell);
        self.sim.cells[cell].disk = disk;
        self.sim.start_with(cell, users);
        self[name].replica.set_accepted(Spans::from_iter([RING.clone()]));
        self.tell_map(name);
    }

    /// Sets the limits of cells that start from now on.
    pub fn set_config(&mut self, config: Config) {
        self.sim.limits.session = config;
    }

    /// Lets the cells that start from now on build indexes, and tell traces from values.
    pub fn allow_indexes(&mut self) {
        self.sim.limits.replica.make_indexer = Some(cellmesh_query::indexer);
        self.sim.limits.replica.is_trace = cellmesh_types::is_trace;
    }

    /// Sets how far the stores of cells that start from now on may fall behind.
    pub fn set_unwritten_bytes_max(&mut self, bytes: usize) {
        self.sim.limits.replica.unwritten_bytes_max = bytes;
    }

    pub fn pause(&mut self, name: &str, time: Duration) {
        self.sim.pause(self.number(name), time);
    }

    /// Whether a cell's connections stand still. After a pause they go on a moment before the rest of it.
    pub fn is_paused(&self, name: &str) -> bool {
        is_paused(&self.sim, self.number(name))
    }

    /// Kills a cell, with all that it has under way.
    pub fn crash(&mut self, name: &'static str) {
        self.isolate(name);
        self.sim.crash(self.number(name));
    }

    pub fn restart(&mut self, name: &'static str) {
        self.start(name, self[name].disk.copy(), self.users.clone());
    }

    /// Starts a cell of a meshed world that was killed, and lets it catch up.
    pub fn start_meshed(&mut self, name: &str) {
        self.start_meshed_apart(name, &[]);
        self.pass(Duration::from_secs(15));
    }

    /// Starts a cell of a meshed world that was killed, and lets it link to all but these.
    pub fn start_meshed_apart(&mut self, name: &str, others: &[&str]) {
        self.sim.start(self.number(name));
        self.cut(name, others);
    }

    /// Restarts a cell of a meshed world on what it takes for a copy of its disk.
    pub fn restore_in_place(&mut self, name: &str) {
        let cell = self.number(name);
        self.sim.crash(cell);
        self.sim.cells[cell].place += 1;
        self.start_meshed(name);
    }

    /// Restarts a cell of a meshed world on this disk, which is in another place, and lets it link.
    pub fn reboot_on(&mut self, name: &str, disk: MemoryDisk) {
        let cell = self.number(name);
        self.sim.crash(cell);
        self.sim.cells[cell].place += 1;
        self.sim.start_on(cell, disk);
        self.cut(name, &[]);
    }

    /// Runs `MESH ACCEPTLOSS` at a core cell of a meshed world.
    pub fn accept_loss(&mut self, name: &str, lost: &str) {
        let cell = self.number(name);
        self.sim.cells[cell].process.as_mut().unwrap().mesh().handle_accepted_loss(&lost.into());
        self.sim.tick(&[Task::Mesh]);
    }

    /// Lets every joining replica serve, with whatever it has.
    pub fn activate_all(&mut self) {
        let members = self.map.ranges().flat_map(|range| range.members().iter().map(|member| (range.stretch, member)));
        let changes = members.filter(|(_, member)| member.status == Status::Joining).map(|(stretch, member)| {
            Change::Activate(member.cell.clone(), vec![Claim { stretch, version: member.since }])
        });
        for change in changes.collect_vec() {
            self.map.apply(&change).unwrap();
        }
    }

    pub fn tell_map(&mut self, name: &'static str) {
        let (id, cell) = (CellId::from(name), &self[name]);
        let active = self.map.ranges_of(&id).filter(|(_, member)| member.status == Status::Active);
        let stretches = active.map(|(range, _)| range.stretch).collect_vec();
        cell.replica.set_served(stretches.iter().map(|stretch| stretch.start..=stretch.end).collect());
        let (map, served) =
            (Some(Arc::new(self.map.clone())), stretches.iter().map(|stretch| stretch.span()).collect());
        let linked = self.others(name).map(|other| self.sim.cells[other].spec.name.clone()).collect();
        self.tell_view(name, View { map, served, linked, attached: true, ..View::empty(id) });
    }

    pub fn tell_view(&mut self, name: &'static str, view: View) {
        self.sim.tell_view(self.number(name), Arc::new(view));
    }

    /// The running cells besides this one.
    fn others(&self, name: &str) -> impl Iterator<Item = usize> + use<> {
        let is_other = |cell: &Cell| cell.process.is_some() && cell.spec.name.as_str() != name;
        self.sim.cells.iter().positions(is_other).collect_vec().into_iter()
    }

    /// The homes of a key, in the order in which the field cell tries them.
    pub fn homes(&self, key: &str) -> [&'static str; 2] {
        let view = View { map: Some(Arc::new(self.map.clone())), ..View::empty(FIELD.into()) };
        let homes = view.homes(Position::of(key.as_bytes()));
        [0, 1].map(|index| CORES.into_iter().find(|core| *core == homes[index].as_str()).unwrap())
    }

    /// The first of `k0`, `k1`, … that passes a test.
    pub fn key_where(&self, test: impl Fn(&str) -> bool) -> String {
        (0..100_000).map(|number| format!("k{number}")).find(|key| test(key)).unwrap()
    }

    pub fn slot_of(&self, key: &str) -> u32 {
        self.map.slot_at(Position::of(key.as_bytes())).id
    }

    pub fn isolate(&mut self, name: &'static str) {
        self.others(name).for_each(|other| self.sim.hang_up(self.number(name), other));
        self.muted.remove(name);
    }

    pub fn rejoin(&mut self, name: &'static str) {
        let (cell, handshake) = (self.number(name), self.handshake);
        self.others(name).for_each(|other| self.sim.connect(cell, other, |_, plan| plan.handshake = handshake));
    }

    pub fn link(&mut self, name: &str, peer: &str) {
        self.sim.connect(self.number(name), self.number(peer), |_, _| {});
    }

    /// Gives one replica all that has happened at another in its present run.
    pub fn replicate(&mut self, from: &str, to: &str) {
        let history = self[from].replica.published().history;
        for record in self[from].replica.history(history.start, usize::MAX).unwrap() {
            self[to].replica.accept(&record.frame(record.span.clone()), Source(1), self.clock(to)).unwrap();
        }
        self[to].replica.settle().unwrap();
    }

    pub fn step(&mut self) {
        self.sim.network.muted = self.muted.iter().map(|name| self.number(name)).collect();
        // What clients have sent leaves now, and arrives with the step.
        let running = self.sim.cells.iter().positions(|cell| cell.process.is_some()).collect_vec();
        running.iter().for_each(|cell| self.sim.follow_replica(*cell));
        self.sim.run_for(Duration::ZERO);
        self.sim.tick(&[Task::Route, Task::Notify]);
        let is_stuck = |name: &&str| {
            running.contains(&self.number(name))
                && self[name].ends.values().any(|end| end.home.is_log_stuck(self.clock(name)))
        };
        if let Some(name) = CORES.into_iter().chain([FIELD]).find(is_stuck) {
            self.isolate(name);
        }
        for (connection, cell, received, replies) in &mut self.clients {
            if is_paused(&self.sim, *cell) {
                continue;
            }
            connection.poll(&[], Waker::noop(), self.sim.clock(*cell));
            let output = connection.output();
            let count = output.len();
            received.extend_from_slice(output);
            connection.sent(count);
            while let Some((reply, length)) = parse_reply(received).unwrap() {
                received.drain(..length);
                replies.push_back(reply);
            }
        }
    }

    pub fn pass(&mut self, time: Duration) {
        (0..time.as_millis() / STEP.as_millis()).for_each(|_| self.step());
    }

    pub fn connect(&mut self, cell: &str) -> Client {
        self.clients.push((self.connection(cell), self.number(cell), Vec::new(), VecDeque::new()));
        Client(self.clients.len() - 1)
    }

    pub fn connect_to_cluster_port(&mut self, cell: &str) -> Client {
        let connection = self.connection(cell).through(Entrance::Cluster(([127, 0, 0, 1], 1).into()));
        self.clients.push((connection, self.number(cell), Vec::new(), VecDeque::new()));
        Client(self.clients.len() - 1)
    }

    pub fn connect_to_client_port(&mut self, cell: &str) -> Client {
        let client = self.connect(cell);
        self.clients[client.0].0 = self.connection(cell).through(Entrance::Client(([127, 0, 0, 1], 2).into()));
        client
    }

    /// A connection that the test drives itself.
    pub fn connection(&self, cell: &str) -> Connection {
        Connection::new(self[cell].service.clone(), "test".into())
    }

    /// Sends commands, separated by semicolons, as one pipeline.
    pub fn send(&mut self, client: Client, commands: &str) {
        self.send_bytes(client, (commands.replace(';', "\n") + "\n").as_bytes());
    }

    pub fn send_bytes(&mut self, client: Client, bytes: &[u8]) {
        let (connection, cell, ..) = &mut self.clients[client.0];
        connection.poll(bytes, Waker::noop(), self.sim.clock(*cell));
    }

    /// The replies that have come.
    pub fn take(&mut self, client: Client) -> String {
        self.clients[client.0].3.drain(..).map(|reply| show(&reply)).join("; ")
    }

    /// Waits for this many replies.
    pub fn receive(&mut self, client: Client, count: usize) -> String {
        let deadline = self.sim.now + Duration::from_secs(30);
        while self.clients[client.0].3.len() < count {
            assert!(self.sim.now < deadline, "only these replies came: {}", self.take(client));
            self.step();
        }
        self.take(client)
    }

    pub fn run(&mut self, client: Client, commands: &str) -> String {
        self.send(client, commands);
        self.receive(client, commands.split(';').count())
    }

    /// Runs commands on a new connection.
    pub fn run_at(&mut self, cell: &str, commands: &str) -> String {
        let client = self.connect(cell);
        self.run(client, commands)
    }

    /// Closes the client's side, a second after its last request.
    pub fn hang_up(&mut self, client: Client) {
        self.clients[client.0].0.handle_hang_up(Duration::from_secs(1));
    }

    pub fn is_closed(&self, client: Client) -> bool {
        self.clients[client.0].0.is_finished()
    }
}

fn is_paused(sim: &cellmesh_sim::World, cell: usize) -> bool {
    sim.cells[cell].process.as_ref().is_some_and(|process| process.paused_until > sim.now + STEP * 2)
}

/// A reply in short. An error shows only its code.
fn show(reply: &Reply) -> String {
    match reply {
        Reply::Null | Reply::NullArray => "nil".into(),
        Reply::Error(text) => format!("-{}", text.split(' ').next().unwrap()),
        Reply::Integer(number) => number.to_string(),
        Reply::Double(number) => format!("{number:?}"),
        Reply::Map(pairs) => {
            format!("{{{}}}", pairs.iter().map(|(name, value)| show(name) + "=" + &show(value)).join(" "))
        }
        other => match other.as_list() {
            Some(elements) => format!("[{}]", elements.iter().map(show).join(" ")),
            None => String::from_utf8_lossy(other.as_bytes().unwrap()).into_owned(),
        },
    }
}
