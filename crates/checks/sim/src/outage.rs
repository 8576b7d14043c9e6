//! A seed's third play, which checks that pools outlive a home. Connections count and read while links are late, so that
//! their requests are steered. One depot is then cut off for good, and soon no request may be refused or held up any more.

use std::time::Duration;

use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change};
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::generate::Random;
use crate::socket::SocketId;
use crate::{Action, Limits, Script, SimLane, Step, Timing, World};

const FORMING: Duration = Duration::from_secs(8);
const LOOK_GAP: Duration = Duration::from_millis(5);
/// For this long before the cut, and a little after it, links are late and depots starved.
const WEATHER: Duration = Duration::from_millis(1500);
/// Every link to the lost depot has ended by then, and a request's wait has passed since.
const FAILOVER: Duration = Duration::from_secs(9);
const WATCH: Duration = Duration::from_secs(3);
/// A fetch starts after half of this.
const REPLY_TIME_MAX: Duration = Duration::from_millis(1500);
/// The field cells hold the first.
const TAGS: [&str; 3] = ["{held}", "{shared}", ""];

struct Client {
    cell: usize,
    socket: SocketId,
    keys: Vec<String>,
    /// The last count that it has had of each, on this connection.
    seen: Vec<u64>,
    /// When its request left, that one's key, and what it adds.
    awaited: Option<(Duration, usize, u64)>,
}

struct Outage {
    world: World,
    random: Random,
    clients: Vec<Client>,
    /// Requests that leave from then on must be served.
    over_at: Duration,
}

/// Returns a hash of every event and message. It goes by the seed alone. Panics if a promise breaks.
pub fn play(script: &Script, traces: bool) -> u64 {
    let mut outage = Outage::new(script.seed, traces);
    let cores = outage.world.all().filter(|cell| outage.world.cells[*cell].is_core()).count();
    let (lost, cut_after) = (cores - 1, WEATHER.mul_f64(outage.random.random_range(0.5..1.0)));
    outage.pass(cut_after, (1, true));
    outage.world.trace(format_args!("CUT cell {lost}"));
    outage.world.take(Step { action: Action::Isolate, arguments: [lost, 0, 0] });
    outage.over_at = outage.world.now + FAILOVER;
    outage.pass(WEATHER - cut_after, (1, true));
    outage.pass(FAILOVER + WATCH, (40, false));
    outage.world.fingerprint.digest()
}

impl Outage {
    fn new(seed: u64, traces: bool) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let (copies, field_count) = (random.random_range(2..=3), [0, 0, 1, 2][random.random_range(0..4)]);
        let core_count = copies + random.random_range(1..=2);
        let cores = (0..core_count).map(|index| CellSpec::new(&format!("core-{index}"), Tier::Core));
        let holds = vec![TAGS[0].parse().expect("it is a tag")];
        let fields = (0..field_count)
            .map(|index| CellSpec { holds: holds.clone(), ..CellSpec::new(&format!("field-{index}"), Tier::Field) });
        let specs = cores.chain(fields).map(|it| CellSpec { peer: Some(it.name.to_string()), ..it }).collect_vec();
        let [delay_max, disk_time_max] = [(); 2].map(|()| Duration::from_millis([1, 3, 10][random.random_range(0..3)]));
        let (mesh, round_trip) = (Some(cellmesh_mesh::Config::default()), delay_max);
        let mut limits =
            Limits { mesh, delay_max, round_trip, disk_time_max, parts_streams: true, ..Limits::default() };
        (limits.replica.shards, limits.replica.segment_bytes_min) = (4, 8192);
        let mut world = World::new(&specs, copies, limits, Timing::Random);
        (world.random, world.traces, world.has_uneven_keys) = (Random::seed_from_u64(!seed), traces, true);
        world.all().for_each(|cell| world.start(cell));
        world.command(Change::Balance(false));
        world.run_for(FORMING);
        let askers = world.all().filter(|cell| *cell != core_count - 1).collect_vec();
        let (second_asker, shared_keys) = (askers[random.random_range(0..askers.len())], random.random_bool(0.3));
        let connect = |index: usize| {
            let cell = if index % 3 == 2 { second_asker } else { 0 };
            let (tag, owner) = (TAGS[random.random_range(0..TAGS.len())], if shared_keys { index % 4 } else { index });
            let keys = (0..[1, 1, 8][random.random_range(0..3)]).map(|key| format!("{tag}{owner}:{key}")).collect_vec();
            Client { cell, socket: world.open_socket(cell), seen: vec![0; keys.len()], keys, awaited: None }
        };
        let clients = (0..24).map(connect).collect();
        Self { world, random, clients, over_at: Duration::MAX }
    }

    /// An idle client sends a request at one look in so many.
    fn pass(&mut self, time: Duration, (rest, has_weather): (u32, bool)) {
        let end = self.world.now + time;
        while self.world.now < end {
            if has_weather && self.random.random_ratio(1, 20) {
                self.disturb();
            }
            for index in 0..self.clients.len() {
                self.listen(index);
                if self.clients[index].awaited.is_none() && self.random.random_ratio(1, rest + 1) {
                    self.ask(index);
                }
            }
            self.world.run_for(LOOK_GAP);
        }
    }

    /// Strikes a home of some client's key.
    fn disturb(&mut self) {
        let client = self.clients.choose(&mut self.random).expect("there are clients");
        let slot = self.world.map.slot_at(Position::of(client.keys[0].as_bytes()));
        let home = self.world.index_of(&slot.homes[self.random.random_range(0..slot.homes.len())]);
        let longest_ms = if self.random.random_bool(0.3) { 1200 } else { 200 };
        let time = Duration::from_millis(self.random.random_range(20..longest_ms));
        let (kind, until) = (self.random.random_range(0..5), self.world.now + time);
        self.world.trace(format_args!("WEATHER {kind} at cell {home}, {time:?}"));
        for (cell, peer) in self.world.links().filter(|(_, peer)| *peer == home).collect_vec() {
            match kind {
                0 | 1 => self.world.hold_back(peer, cell, &[SimLane::Forward, SimLane::FirstStream], until),
                2 | 3 if self.random.random_bool(0.7) => self.world.hold_back(peer, cell, &[SimLane::SyncBulk], until),
                _ => {}
            }
        }
        if kind == 4 {
            self.world.starve_tasks(home, time, Duration::from_millis(self.random.random_range(1..5)));
        }
    }

    fn ask(&mut self, index: usize) {
        let client = &mut self.clients[index];
        let (key, is_write) = (self.random.random_range(0..client.keys.len()), self.random.random_ratio(3, 4));
        self.world.write_to(client.socket, &[if is_write { "INCR" } else { "GET" }, &client.keys[key]]);
        client.awaited = Some((self.world.now, key, is_write.into()));
    }

    fn listen(&mut self, index: usize) {
        let (client, world) = (&mut self.clients[index], &mut self.world);
        if let Some((sent_at, key, added)) = client.awaited {
            let (name, is_due) = (&client.keys[key], sent_at >= self.over_at);
            let cell = world.cells[client.cell].spec.name.clone();
            assert!(!is_due || world.now < sent_at + REPLY_TIME_MAX, "a pool is still held up: {name} at {cell}");
            if let Some((_, reply)) = world.read_from(client.socket) {
                let text = show(&reply);
                world.trace(format_args!(
                    "{cell} client {index}: {name} +{added} gives {text} after {:?}",
                    world.now - sent_at
                ));
                assert!(!is_due || !reply.is_error(), "a pool is still refused: {name} at {cell} gets {text}");
                if !reply.is_error() {
                    let count = if text == "nil" { 0 } else { text.parse().expect("a counter is a number") };
                    assert!(count >= client.seen[key] + added, "a session goes back: {name} at {cell}");
                    client.seen[key] = count;
                }
                client.awaited = None;
            }
        }
        if !world.is_open(client.socket) {
            assert!(self.over_at != Duration::MAX, "a session was ended though every cell was in reach");
            assert!(world.now < self.over_at, "a session is ended long after the cut");
            (client.socket, client.awaited) = (world.open_socket(client.cell), None);
            client.seen.fill(0);
        }
    }
}
