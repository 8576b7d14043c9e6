//! Three core cells and a field cell, with links that deliver at once and a clock that the tests own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_ahead::ReadAhead;
use cellmesh_crdt::{Actor, CellId, Frame, Knowledge, Now, Position, RING, Spans, Tier};
use cellmesh_map::{CellSpec, Change, Claim, ClusterId, DiskId, Map, Status};
use cellmesh_mesh::{ProposalError, View};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Replica, Source};
use cellmesh_resp::{Reply, parse_reply};
use cellmesh_session::{
    Account, Config, Connection, Direction, Home, Host, LinkFacts, OwnHome, Passwords, Pending, RulesError, Service,
    Setup, Users,
};
use itertools::Itertools;

pub const CORES: [&str; 3] = ["a", "b", "c"];
/// It holds `{own}` and forwards the rest.
pub const FIELD: &str = "ship";
pub const STEP: Duration = Duration::from_millis(5);

/// A user's name, password and rules.
pub type UserPlan = (&'static str, &'static str, &'static str);

struct NoHost;

struct PlainPasswords(Vec<UserPlan>);

impl Passwords for PlainPasswords {
    fn check(&self, _: &str, user: Option<&str>, given: &[u8]) -> Pending<bool> {
        let is_right = self.0.iter().any(|(name, password, _)| user == Some(name) && given == password.as_bytes());
        Box::pin(async move { is_right })
    }
}

pub fn planned_users(plans: &[UserPlan]) -> Result<Users, RulesError> {
    let accounts = plans.iter().map(|&(name, _, rules)| Account { name: name.into(), rules: rules.into() });
    if plans.is_empty() {
        Ok(Users::open())
    } else {
        Users::new(accounts.collect(), Arc::new(PlainPasswords(plans.into())))
    }
}

impl Host for NoHost {
    fn memory_bytes(&self) -> u64 {
        0
    }

    fn propose(&self, _: Change) -> Pending<Result<(), ProposalError>> {
        Box::pin(async { Ok(()) })
    }

    fn restore_voters(&self) -> Pending<Result<Vec<CellId>, &'static str>> {
        Box::pin(async { Err("there are no voters") })
    }

    fn status(&self) -> serde_json::Map<String, serde_json::Value> {
        serde_json::Map::new()
    }

    fn cells_covering(&self, _: &Knowledge) -> Vec<CellId> {
        Vec::new()
    }

    fn note_transaction(&self, _: Position) {}

    fn hurry(&self) {}
}

/// The core cell that is neither of these.
pub fn core_besides(homes: [&str; 2]) -> &'static str {
    CORES.into_iter().find(|core| !homes.contains(core)).unwrap()
}

pub struct Cell {
    pub disk: MemoryDisk,
    pub replica: Arc<Replica>,
    pub ahead: Arc<ReadAhead>,
    pub service: Arc<Service>,
    pub users: Vec<UserPlan>,
    /// Whether its log is kept from syncing.
    pub is_disk_stuck: bool,
    pub view: Arc<View>,
    homes: BTreeMap<&'static str, Home>,
    own_home: OwnHome,
}

#[derive(Clone, Copy)]
pub struct Client(usize);

pub struct World {
    pub config: Config,
    pub map: Map,
    pub now: Now,
    pub cells: BTreeMap<&'static str, Cell>,
    /// The cells whose messages are lost.
    pub muted: BTreeSet<&'static str>,
    pub message_count: usize,
    /// The round trip that new links report.
    pub handshake: Duration,
    links: BTreeMap<u64, [&'static str; 2]>,
    clients: Vec<(Connection, Vec<u8>, VecDeque<Reply>)>,
    counter: u64,
}

fn tier_of(name: &str) -> Tier {
    if name == FIELD { Tier::Field } else { Tier::Core }
}

impl World {
    /// Each slot has two homes.
    pub fn new() -> Self {
        Self::with(Config::default(), &[])
    }

    pub fn with(config: Config, users: &[UserPlan]) -> Self {
        let mut specs = CORES.map(|name| CellSpec::new(name, Tier::Core)).to_vec();
        specs.push(CellSpec { holds: vec!["{own}".parse().unwrap()], ..CellSpec::new(FIELD, Tier::Field) });
        let mut map = Map::first(ClusterId(1), 2, &specs, &CORES.map(CellId::from));
        for spec in specs {
            map.apply(&Change::Announce { spec, disk: DiskId(1), replaces: 0 }).unwrap();
        }
        let (cells, muted, handshake, links, clients) = Default::default();
        let now = Now { uptime: Duration::from_secs(100), unix_ms: 1_000_000 };
        let mut world =
            Self { config, map, now, cells, muted, message_count: 0, handshake, links, clients, counter: 0 };
        world.activate_all();
        for name in CORES.into_iter().chain([FIELD]) {
            world.start(name, MemoryDisk::default(), users.to_vec());
        }
        world
    }

    /// Starts a cell on this disk, in place of any earlier run, and links it to all others.
    pub fn start(&mut self, name: &'static str, disk: MemoryDisk, users: Vec<UserPlan>) {
        self.isolate(name);
        self.counter += 1;
        let actor = Actor::of_cell(&name.into(), self.counter);
        let replica = Arc::new(disk.open(cellmesh_replica::Config::default(), actor).unwrap());
        replica.set_accepted(Spans::from_iter([RING.clone()]));
        let ahead = ReadAhead::new(Default::default(), replica.clone());
        let setup = Setup {
            cell: name.into(),
            tier: tier_of(name),
            config: self.config,
            replica: replica.clone(),
            ahead: ahead.clone(),
            users: planned_users(&users).unwrap(),
            host: Arc::new(NoHost),
        };
        let service = Service::new(setup).unwrap();
        let own_home = OwnHome::new(service.clone());
        let cell = Cell {
            own_home,
            disk,
            replica,
            ahead,
            service,
            users,
            is_disk_stuck: false,
            view: Arc::new(View::empty(name.into())),
            homes: BTreeMap::new(),
        };
        self.cells.insert(name, cell);
        self.tell_map(name);
        self.rejoin(name);
    }

    pub fn restart(&mut self, name: &'static str) {
        self.start(name, self.cells[name].disk.copy(), self.cells[name].users.clone());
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
        let (id, cell) = (CellId::from(name), &self.cells[name]);
        let active = self.map.ranges_of(&id).filter(|(_, member)| member.status == Status::Active);
        let stretches = active.map(|(range, _)| range.stretch).collect_vec();
        cell.replica.set_served(stretches.iter().map(|stretch| stretch.start..=stretch.end).collect());
        let (map, served) =
            (Some(Arc::new(self.map.clone())), stretches.iter().map(|stretch| stretch.span()).collect());
        let linked = self.cells.keys().filter(|other| **other != name).map(|other| (*other).into()).collect();
        self.tell_view(name, View { map, served, linked, attached: true, ..View::empty(id) });
    }

    pub fn tell_view(&mut self, name: &'static str, view: View) {
        let cell = self.cells.get_mut(name).unwrap();
        cell.view = Arc::new(view);
        cell.service.handle_view(cell.view.clone(), self.now);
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
        for (_, [left, right]) in self.links.extract_if(.., |_, ends| ends.contains(&name)).collect_vec() {
            for (near, far) in [(left, right), (right, left)] {
                let cell = self.cells.get_mut(near).unwrap();
                cell.homes.remove(far);
                cell.service.notifier().handle_link_down(&far.into());
                cell.service.handle_link_down(&far.into(), self.now);
            }
        }
        self.muted.remove(name);
    }

    pub fn rejoin(&mut self, name: &'static str) {
        for other in self.cells.keys().copied().filter(|other| *other != name).collect_vec() {
            self.counter += 1;
            self.links.insert(self.counter, [name, other]);
            for (near, far) in [(name, other), (other, name)] {
                let (cell, tier) = (self.cells.get_mut(near).unwrap(), tier_of(far));
                cell.homes.insert(far, Home::new(cell.service.clone(), far.into(), tier));
                let facts = LinkFacts { id: self.counter, peer: far.into(), tier, round_trip: self.handshake };
                cell.service.handle_link_up(facts, self.now);
                cell.service.notifier().handle_link_up(&far.into(), tier);
            }
        }
    }

    /// Gives one replica all that has happened at another in its present run.
    pub fn replicate(&mut self, from: &str, to: &str) {
        let history = self.cells[from].replica.published().history;
        for record in self.cells[from].replica.history(history.start, usize::MAX).unwrap() {
            let (span, base, upto) = (record.span.clone(), record.before.clone(), record.after.clone());
            let frame = Frame { keys: record.keys.clone(), ..Frame::rise(span, base, upto) };
            self.cells[to].replica.accept(&frame, Source(1), self.now).unwrap();
        }
        self.cells[to].replica.settle().unwrap();
    }

    pub fn step(&mut self) {
        self.now.uptime += STEP;
        self.now.unix_ms += STEP.as_millis() as u64;
        let (now, waker, mut messages) = (self.now, Waker::noop(), Vec::new());
        for (&name, cell) in &mut self.cells {
            for (id, message) in cell.service.poll(waker, now).messages {
                messages.push((name, self.links[&id].into_iter().find(|end| *end != name).unwrap(), message));
            }
            cell.homes.values_mut().for_each(|home| _ = home.poll(waker, now));
            cell.own_home.poll(waker, now);
            if !cell.is_disk_stuck {
                cell.replica.settle().unwrap();
            }
            for (&peer, home) in &mut cell.homes {
                messages.extend(std::iter::from_fn(|| home.poll_transmit()).map(|message| (name, peer, message)));
            }
        }
        for (&name, cell) in &self.cells {
            let output = cell.service.notifier().poll(&cell.view, waker, now);
            for (to, message) in output.messages.iter().filter(|_| !self.muted.contains(name)) {
                self.cells[to.as_str()].service.notifier().handle_message(&name.into(), message).unwrap();
            }
        }
        self.message_count += messages.len();
        // Streams keep no order between them, so the first goes before or after the others by turns.
        let goes_last = self.message_count.count_ones().is_multiple_of(2);
        messages.sort_by_key(|(.., message)| (Direction::of(message) == Ok(Direction::Asks(0))) == goes_last);
        for (from, to, message) in messages.into_iter().filter(|(from, ..)| !self.muted.contains(from)) {
            let cell = self.cells.get_mut(to).unwrap();
            match Direction::of(&message).unwrap() {
                Direction::Asks(_) => cell.homes.get_mut(from).unwrap().handle_asks(&message, now).unwrap(),
                Direction::Answers => cell.service.handle_answers(&from.into(), &message, now).unwrap(),
            }
        }
        let is_stuck = |cell: &Cell| cell.homes.values().any(|home| home.is_log_stuck(now));
        if let Some((name, _)) = self.cells.iter().find(|(_, cell)| is_stuck(cell)) {
            self.isolate(name);
        }
        for (connection, received, replies) in &mut self.clients {
            connection.poll(&[], waker, now);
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
        self.clients.push((self.connection(cell), Vec::new(), VecDeque::new()));
        Client(self.clients.len() - 1)
    }

    /// A connection that the test drives itself.
    pub fn connection(&self, cell: &str) -> Connection {
        Connection::new(self.cells[cell].service.clone(), "test".into())
    }

    /// Sends commands, separated by semicolons, as one pipeline.
    pub fn send(&mut self, client: Client, commands: &str) {
        self.send_bytes(client, (commands.replace(';', "\n") + "\n").as_bytes());
    }

    pub fn send_bytes(&mut self, client: Client, bytes: &[u8]) {
        self.clients[client.0].0.poll(bytes, Waker::noop(), self.now);
    }

    /// The replies that have come.
    pub fn take(&mut self, client: Client) -> String {
        self.clients[client.0].2.drain(..).map(|reply| show(&reply)).join("; ")
    }

    /// Waits for this many replies.
    pub fn receive(&mut self, client: Client, count: usize) -> String {
        let deadline = self.now.uptime + Duration::from_secs(30);
        while self.clients[client.0].2.len() < count {
            assert!(self.now.uptime < deadline, "only these replies came: {}", self.take(client));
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

    pub fn is_closed(&self, client: Client) -> bool {
        self.clients[client.0].0.is_finished()
    }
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
