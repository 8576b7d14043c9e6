//! A yardstick for slow depots: many depots under steady load, of which some are short of processors for a while.
//!
//! It runs a sixtieth of a real peak, so a command costs that much more, and a connection awaits that many fewer replies.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change};
use cellmesh_sync::Pace;
use cellmesh_types::testing::show;
use itertools::Itertools;
use rand::{RngExt, SeedableRng};

use crate::generate::Random;
use crate::socket::SocketId;
use crate::{Costs, Limits, Processors, Timing, World};

const TICK: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const FORMING: Duration = Duration::from_secs(8);
const CALM_SECONDS: u32 = 2;
const COSTS: Costs = Costs {
    task: Duration::from_micros(5),
    message: Duration::from_micros(10),
    kilobyte: Duration::from_micros(10),
    look: Duration::from_micros(100),
    command: Duration::from_millis(2),
};
const SOUND_PROCESSORS: f64 = 4.0;
const CONNECTIONS_PER_DEPOT: usize = 16;
const AWAITED_REPLIES_MAX: usize = 11;
/// Of each connection's own keys, and of those that all share. A key's share of requests falls as one over its rank.
const KEYS: f64 = 2000.0;
/// A home has room if it was busy for less than this share of the last second.
const ROOM_BELOW: f64 = 0.7;

/// The cluster, its load and its trouble.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limping {
    /// How many depots there are
    #[arg(long, default_value_t = Self::FULL.depots, value_parser = clap::value_parser!(u16).range(3..=1000))]
    pub depots: u16,
    /// How many of them keep each slot
    #[arg(long, default_value_t = Self::FULL.copies, value_parser = clap::value_parser!(u8).range(2..))]
    pub copies: u8,
    /// How many of them become short of processors. They have no clients of their own
    #[arg(long, default_value_t = Self::FULL.short)]
    pub short: u16,
    /// The hundredths of a processor that each of those keeps. The others have four processors
    #[arg(long, default_value_t = Self::FULL.short_percent, value_parser = clap::value_parser!(u16).range(1..))]
    pub short_percent: u16,
    /// Requests a second at each other depot. A fifth are increments, and the rest reads
    #[arg(long, default_value_t = Self::FULL.rate)]
    pub rate: u16,
    /// The percentage of requests whose keys all connections share
    #[arg(long, default_value_t = Self::FULL.shared_percent, value_parser = clap::value_parser!(u8).range(..=100))]
    pub shared_percent: u8,
    /// For how many seconds they are short
    #[arg(long, default_value_t = Self::FULL.seconds)]
    pub seconds: u16,
    /// For how many seconds the load goes on afterwards
    #[arg(long, default_value_t = Self::FULL.seconds_after)]
    pub seconds_after: u16,
    /// It decides the requests
    #[arg(long, default_value_t = Self::FULL.seed)]
    pub seed: u64,
}

/// The requests that were sent in some time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// From when each was due to its reply, refused or not.
    times: Vec<Duration>,
    /// How many got each error.
    pub errors: BTreeMap<String, usize>,
    /// How many of those were for a key of which some home had room.
    pub refused_with_room: usize,
}

/// What a run gave.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Figures {
    /// Before any depot was short.
    pub calm: Tally,
    /// While they were.
    pub short: Tally,
    /// Afterwards.
    pub after: Tally,
    /// How long after the depots had their processors back the last refusal came.
    pub outlasting: Duration,
    /// For how many hundredths of the time the short depots, and the others, were busy while they were short.
    pub busy_percents: [u32; 2],
}

struct Client {
    socket: SocketId,
    /// When each request was due, its key, and what it adds.
    awaited: VecDeque<(Duration, String, u64)>,
    /// The last value that it has had of each key.
    seen: BTreeMap<String, u64>,
}

struct Run {
    plan: Limping,
    world: World,
    random: Random,
    clients: Vec<Client>,
    /// When the shortage begins and ends.
    shortage: [Duration; 2],
    /// For each depot, for how long it had worked when this second began, and whether it had room in the last.
    loads: Vec<(Duration, bool)>,
    figures: Figures,
}

impl Limping {
    /// Each of the nine can do about two thirds of what it would be sent.
    pub const FULL: Self = Self {
        depots: 40,
        copies: 3,
        short: 9,
        short_percent: 50,
        rate: 480,
        shared_percent: 10,
        seconds: 20,
        seconds_after: 10,
        seed: 1,
    };

    /// Runs it, and passes on each second's number and tally. Panics if a session goes back or a request has no reply.
    pub fn run(self, mut report: impl FnMut(u32, &Tally)) -> Figures {
        let mut run = Run::new(self);
        let (short_from, short_until) = (CALM_SECONDS, CALM_SECONDS + u32::from(self.seconds));
        let mut worked_before = [Duration::ZERO; 2];
        for second in 0..short_until + u32::from(self.seconds_after) {
            if second == short_from {
                worked_before = run.mean_worked();
            }
            let is_shortage = (short_from..short_until).contains(&second);
            for cell in run.world.all() {
                let is_short = is_shortage && self.is_short(cell);
                let count = if is_short { f64::from(self.short_percent) / 100.0 } else { SOUND_PROCESSORS };
                run.world.give_processors(cell, Processors { count, costs: COSTS });
            }
            report(second, &run.pass_second(true));
            if is_shortage {
                let (worked, time) = (run.mean_worked(), SECOND * (second + 1 - short_from));
                let percent = |kind: usize| (worked[kind] - worked_before[kind]).div_duration_f64(time) * 100.0;
                run.figures.busy_percents = [0, 1].map(|kind| percent(kind) as u32);
            }
        }
        let end = run.world.now + SECOND * 30;
        while run.clients.iter().any(|client| !client.awaited.is_empty()) {
            assert!(run.world.now < end, "requests were never answered");
            run.pass_second(false);
        }
        run.figures
    }

    /// They are spread evenly over the depots' numbers.
    fn is_short(self, cell: usize) -> bool {
        let (short, depots) = (usize::from(self.short.min(self.depots)), usize::from(self.depots));
        (cell + 1) * short / depots > cell * short / depots
    }
}

impl Run {
    fn new(plan: Limping) -> Self {
        let spec = |name: String| CellSpec { peer: Some(name.clone()), ..CellSpec::new(&name, Tier::Core) };
        let specs = (0..plan.depots).map(|index| spec(format!("core-{index}"))).collect_vec();
        let mut limits = Limits {
            mesh: Some(cellmesh_mesh::Config::default()),
            core_pace: Some(Pace::among_core_cells(specs.len())),
            delay_max: TICK,
            round_trip: TICK * 2,
            disk_time_max: TICK,
            ..Limits::default()
        };
        limits.session.awaited_replies_max = AWAITED_REPLIES_MAX;
        (limits.replica.shards, limits.replica.segment_bytes_min, limits.replica.segment_bytes_max) =
            (4, 8192, 1 << 18);
        let mut world = World::new(&specs, specs.len().min(plan.copies.into()), limits, Timing::Ticks(TICK));
        // Looking for torn keys after each merge would take most of the run.
        world.has_uneven_keys = true;
        world.all().for_each(|cell| world.start(cell));
        world.command(Change::Balance(false));
        (0..FORMING.as_secs()).for_each(|_| world.run_for(SECOND));
        let cells = world.all().filter(|cell| !plan.is_short(*cell)).cartesian_product(0..CONNECTIONS_PER_DEPOT);
        let connect =
            |(cell, _)| Client { socket: world.open_socket(cell), awaited: VecDeque::new(), seen: BTreeMap::new() };
        let clients = cells.map(connect).collect();
        let shortage = [0, plan.seconds].map(|seconds| world.now + SECOND * (CALM_SECONDS + u32::from(seconds)));
        let (random, loads) = (Random::seed_from_u64(plan.seed), vec![(Duration::ZERO, true); specs.len()]);
        Self { plan, world, random, clients, shortage, loads, figures: Figures::default() }
    }

    /// Of the depots that become short, and of the others.
    fn mean_worked(&self) -> [Duration; 2] {
        [true, false].map(|is_short| {
            let cells = self.world.all().filter(|cell| self.plan.is_short(*cell) == is_short);
            let all = cells.map(|cell| self.world.cells[cell].load.worked).collect_vec();
            all.iter().sum::<Duration>() / all.len().max(1) as u32
        })
    }

    /// Returns the replies that came in it.
    fn pass_second(&mut self, has_load: bool) -> Tally {
        let (mut tally, end) = (Tally::default(), self.world.now + SECOND);
        let per_tick = f64::from(self.plan.rate) * TICK.as_secs_f64() / CONNECTIONS_PER_DEPOT as f64;
        while self.world.now < end {
            for client in 0..self.clients.len() {
                self.receive(client, &mut tally);
                let count = (per_tick + self.random.random::<f64>()) as usize;
                (0..count).filter(|_| has_load).for_each(|_| self.ask(client));
            }
            self.world.run_for(TICK);
        }
        for (cell, (worked, has_room)) in self.loads.iter_mut().enumerate() {
            let before = std::mem::replace(worked, self.world.cells[cell].load.worked);
            *has_room = *worked - before < SECOND.mul_f64(ROOM_BELOW);
        }
        tally
    }

    fn ask(&mut self, index: usize) {
        let rank = KEYS.powf(self.random.random()) as u32;
        let is_shared = self.random.random_ratio(self.plan.shared_percent.into(), 100);
        let key = if is_shared { format!("shared:{rank}") } else { format!("{index}:{rank}") };
        let (is_write, client) = (self.random.random_ratio(1, 5), &mut self.clients[index]);
        self.world.write_to(client.socket, &[if is_write { "INCR" } else { "GET" }, &key]);
        client.awaited.push_back((self.world.now, key, is_write.into()));
    }

    fn receive(&mut self, index: usize, of_second: &mut Tally) {
        let client = &mut self.clients[index];
        while let Some((at, reply)) = self.world.read_from(client.socket) {
            let (due_at, key, added) = client.awaited.pop_front().expect("a reply has its request");
            let (text, Figures { calm, short, after, outlasting, .. }) = (show(&reply), &mut self.figures);
            let of_phase = [calm, short, after].into_iter().nth(self.shortage.partition_point(|at| *at <= due_at));
            for tally in of_phase.into_iter().chain([&mut *of_second]) {
                tally.times.push(at - due_at);
                if reply.is_error() {
                    let mut homes = self.world.map.range_at(Position::of(key.as_bytes())).active_homes();
                    *tally.errors.entry(text.split(' ').take(4).join(" ")).or_default() += 1;
                    tally.refused_with_room += usize::from(homes.any(|home| self.loads[self.world.index_of(home)].1));
                }
            }
            if reply.is_error() {
                *outlasting = at.saturating_sub(self.shortage[1]).max(*outlasting);
                continue;
            }
            let value = if text == "nil" { 0 } else { text.parse().expect("a counter is a number") };
            let before = client.seen.insert(key, value).unwrap_or(0);
            assert!(value >= before + added, "a session goes back from {before} to {value}");
        }
    }
}

impl Tally {
    /// How many requests there were.
    pub fn count(&self) -> usize {
        self.times.len()
    }

    /// How many got an error.
    pub fn refused(&self) -> usize {
        self.errors.values().sum()
    }

    /// The time within which this many hundredths had their replies.
    pub fn percentile(&self, percent: usize) -> Duration {
        self.times.iter().copied().sorted_unstable().nth(self.count() * percent / 100).unwrap_or_default()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [refused, with_room] =
            [self.refused(), self.refused_with_room].map(|count| 100.0 * count as f64 / self.count().max(1) as f64);
        let [p50, p99] = [50, 99].map(|percent| self.percentile(percent).as_millis());
        write!(formatter, "{} requests, p50 {p50} ms, p99 {p99} ms, ", self.count())?;
        write!(formatter, "{refused:.3}% refused, {with_room:.3}% though a home had room")?;
        self.errors.iter().try_for_each(|(error, count)| write!(formatter, "; {count} {error}"))
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { calm, short, after, outlasting, busy_percents: [of_short, of_sound] } = self;
        writeln!(formatter, "calm:  {calm}\nshort: {short}\nafter: {after}")?;
        writeln!(formatter, "the short depots were {of_short}% busy, and the others {of_sound}%")?;
        write!(formatter, "refusals outlasted the shortage by {} ms", outlasting.as_millis())
    }
}
