//! Runs the rounds, and holds what their sessions and faults share.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use cellmesh_harness::{Client, Cluster, Findings, PATIENCE};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::checker::Promise;
use crate::copies::Confirmation;
use crate::followers::Mirror;
use crate::history::{Cell, Conditions, Event, Reads, Time, close};
use crate::keys::{ELEMENTS_MAX, Element, Key, Model, NUMBERS_PER_RUN, Tag};
use crate::nemesis::{Nemesis, Weather};
use crate::queries::Lots;
use crate::queues::Queue;
use crate::session::{Habits, Session, Token, Waiting};
use crate::settle::Breach;
use crate::subscribers::Subscription;
use crate::workload::{PAIR_LANE, TURN_REQUESTS_MAX};
use crate::{Options, Report};

const SESSIONS_PER_CELL: usize = 16;
/// One session in this many waits for a second copy of each write.
const WAITING_ONE_IN: usize = 4;
/// In a round with a long backlog, one session in this many asks for strict reads.
const STRICT_ONE_IN: usize = 3;
/// In any other round, one session in this many asks for local reads.
const LOCAL_ONE_IN: usize = 5;
/// At each cell, these sessions time out as go-redis and redis-py do.
const STOCK_CLIENTS: [(usize, Duration); 2] = [(1, Duration::from_secs(3)), (2, Duration::from_secs(5))];

pub struct Suite {
    pub options: Options,
    pub cells: Vec<Cell>,
    pub history: Mutex<HashMap<Key, Vec<Event>>>,
    pub conditions: Mutex<Conditions>,
    pub is_loading: AtomicBool,
    /// By cell: the `MESH ONCE` requests that will be sent again if a disk is lost.
    pub tokens: Mutex<HashMap<usize, Vec<Token>>>,
    /// Of this round.
    pub confirmations: Mutex<Vec<Confirmation>>,
    /// By cell, while it is open.
    pub subscriptions: Mutex<HashMap<usize, Subscription>>,
    /// By cell.
    pub mirrors: Mutex<HashMap<usize, Mirror>>,
    /// Counts that the record does not show.
    tallies: Mutex<BTreeMap<&'static str, u64>>,
    broken: Mutex<BTreeMap<Promise, Findings>>,
    start: Instant,
    supply: Mutex<Supply>,
    /// The keys used in this round.
    touched: Mutex<BTreeSet<Key>>,
}

/// Hands out each element of each key once.
struct Supply {
    lanes: HashMap<(Tag, usize), (Key, Element)>,
    keys: Vec<Key>,
    /// Those that no session uses count down from the last number.
    count_apart: u64,
    /// Differs between runs, so that they can share a cluster.
    first_number: u64,
}

/// Runs the suite on a fresh cluster of `program`, or on the one that the options name. It stops after the first round
/// that gives a wrong answer.
pub async fn run(program: PathBuf, options: Options) -> Result<Report> {
    if !options.against.is_empty() {
        let identify = async |address: &String| {
            let name = Client::connect(address, options.password.as_deref()).await?.status().await?.name;
            anyhow::Ok(Cell { name, address: address.clone(), holds: Vec::new() })
        };
        let cells = try_join_all(options.against.iter().map(identify)).await?;
        return Suite::new(options, cells)?.run(None).await;
    }
    let cluster = Cluster::start(options.plan(program)).await?;
    let describe = |(index, name): (u16, String)| {
        let holds = index.checked_sub(options.core).into_iter().flat_map(Tag::held_by).collect();
        anyhow::Ok(Cell { address: cluster.address(&name)?.to_string(), name, holds })
    };
    let cells = (0..).zip(cluster.names()).map(describe).try_collect()?;
    let result = Suite::new(Options { password: None, ..options }, cells)?.run(Some(&cluster)).await;
    cluster.check_alive().and(result)
}

impl Suite {
    pub fn new(options: Options, cells: Vec<Cell>) -> Result<Arc<Self>> {
        let first_number = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * NUMBERS_PER_RUN;
        let conditions = Conditions { are_unknown: !options.against.is_empty(), ..Conditions::default() };
        Ok(Arc::new(Self {
            options,
            cells,
            history: Mutex::default(),
            conditions: Mutex::new(conditions),
            is_loading: AtomicBool::default(),
            tokens: Mutex::default(),
            confirmations: Mutex::default(),
            tallies: Mutex::default(),
            broken: Mutex::default(),
            subscriptions: Mutex::default(),
            mirrors: Mutex::default(),
            start: Instant::now(),
            supply: Mutex::new(Supply { lanes: HashMap::new(), keys: Vec::new(), count_apart: 0, first_number }),
            touched: Mutex::default(),
        }))
    }

    async fn run(self: Arc<Self>, cluster: Option<&Cluster>) -> Result<Report> {
        let nemesis = cluster.map(|cluster| Nemesis::new(&self, cluster));
        let mut report = Report::default();
        let mut breaches = Vec::new();
        let first_number = self.supply.lock().first_number;
        if let Some(nemesis) = &nemesis {
            nemesis.outgrow_memory().await?;
        }
        self.create_index().await?;
        self.preload_large_collections(first_number).await?;
        let _subscribers: JoinSet<_> =
            (0..self.cells.len()).map(|cell| Arc::clone(&self).keep_subscribed(cell)).collect();
        let _followers: JoinSet<_> =
            [0, self.cells.len() - 1].map(|cell| Arc::clone(&self).keep_following(cell)).into_iter().collect();
        while breaches.is_empty()
            && !self.has_lost_writes()
            && (report.rounds == 0 || self.now() < self.options.duration)
        {
            let began = self.now();
            let stocks = self.lay_in_stock().await?;
            self.is_loading.store(true, Relaxed);
            let takers = self.take_stock(&stocks).map(Ok);
            let queues = Queue::for_round();
            let workers = self.work_queues(&queues).map(Ok);
            let lots = Lots::for_round();
            let askers = self.query_lots(&lots).map(Ok);
            tokio::try_join!(self.load(report.rounds, nemesis.as_ref()), takers, workers, askers)?;
            cluster.map_or(Ok(()), Cluster::check_alive)?;
            report.rounds += 1;
            let stopped = self.now();
            breaches = self.check_round(began, stopped).await;
            report.slowest_agreement_seconds =
                report.slowest_agreement_seconds.max((self.now() - stopped).as_secs_f64());
            if breaches.is_empty() {
                breaches = self.check_large_collections(stopped + self.options.patience).await;
            }
            if breaches.is_empty() {
                breaches = self.check_stock(&stocks, began, stopped + self.options.patience).await;
            }
            if breaches.is_empty() {
                breaches = self.check_queues(&queues, began, stopped + self.options.patience).await;
            }
            if breaches.is_empty() {
                breaches = self.check_lots(&lots, stopped + self.options.patience).await;
            }
            close(&mut self.conditions.lock().new_disks, None, self.now());
            if breaches.is_empty() && self.conditions.lock().new_disks.last().is_some_and(|(_, new)| new.end > began) {
                breaches = self.repeat_tokens().await?;
            }
        }
        let keys = self.supply.lock().keys.clone();
        report.keys = keys.len();
        if breaches.is_empty() {
            self.log(format_args!("checking all {} keys once more", keys.len()));
            breaches = self.settle(keys, self.now() + self.options.patience).await;
        }
        if breaches.is_empty() {
            breaches = self.check_scan(self.now() + self.options.patience).await;
        }
        breaches.into_iter().for_each(|breach| self.note_breach(breach));
        (report.broken, report.requests) = (self.broken.lock().clone(), self.tallies.lock().clone());
        report.passed = report.broken.is_empty();
        let conditions = self.conditions.lock().clone();
        self.history.lock().values().flatten().for_each(|event| report.count(event, &conditions));
        report.faults = nemesis.map(|nemesis| nemesis.counts.into_inner()).unwrap_or_default();
        report.seconds = self.now().as_secs_f64();
        Ok(report)
    }

    async fn load(self: &Arc<Self>, round: usize, nemesis: Option<&Nemesis<'_>>) -> Result<()> {
        self.log(format_args!("round {}", round + 1));
        let weather = nemesis.map(|nemesis| nemesis.forecast(round));
        let has_backlog = weather.is_some_and(Weather::has_backlog);
        if !weather.is_some_and(Weather::loses_disk) {
            self.tokens.lock().clear();
        }
        let start = self.now();
        let session_count = self.cells.len() * SESSIONS_PER_CELL;
        let requests_per_turn = (session_count * (TURN_REQUESTS_MAX + 1)) as f64 / 2.0;
        let pause = Duration::from_secs_f64(requests_per_turn / f64::from(self.options.rate));
        let session = |index: usize| {
            let random = SmallRng::seed_from_u64(self.options.seed << 32 | (round * session_count + index) as u64);
            let stock = STOCK_CLIENTS.iter().find(|(place, _)| *place == index % SESSIONS_PER_CELL);
            let habits = Habits {
                waiting: match index % (2 * WAITING_ONE_IN) {
                    0 => Waiting::InPipeline,
                    WAITING_ONE_IN => Waiting::OnAnotherConnection,
                    _ => Waiting::Never,
                },
                reads: match has_backlog {
                    true if index.is_multiple_of(STRICT_ONE_IN) => Reads::Strict,
                    false if index.is_multiple_of(LOCAL_ONE_IN) => Reads::Local,
                    _ => Reads::Merged,
                },
                resends_after: stock.map(|(_, timeout)| *timeout + self.options.slack),
                keeps_connection: !index.is_multiple_of(2),
            };
            Session::new(Arc::clone(self), index / SESSIONS_PER_CELL, habits, random).run(pause)
        };
        let sessions: JoinSet<_> = (0..session_count).map(session).collect();
        match nemesis {
            Some(nemesis) => nemesis.rage(round, start, start + self.options.round).await?,
            None => sleep(self.options.round).await,
        }
        self.is_loading.store(false, Relaxed);
        sessions.join_all().await;
        self.mark_copied(&self.touched.lock().clone());
        Ok(())
    }

    async fn check_round(&self, began: Time, stopped: Time) -> Vec<Breach> {
        let keys = std::mem::take(&mut *self.touched.lock()).into_iter().collect_vec();
        self.log(format_args!("all is healed and writes have stopped; checking {} keys", keys.len()));
        let mut breaches = self.check_record(&keys, began);
        if breaches.is_empty() {
            return self.settle(keys, stopped + self.options.patience).await;
        }
        _ = self.log_later_reads(&breaches).await;
        // Only the replicas tell whether what a read lacked was late or is lost.
        let is_stale = |(promise, _): &Breach| *promise == Promise::ReadsAreFresh;
        if breaches.iter().any(is_stale) {
            let lasting = self.settle(keys, self.now() + self.options.patience).await;
            breaches.extend(lasting.into_iter().filter(|breach| !is_stale(breach)));
        }
        breaches
    }

    /// Sessions repeat only their latest tokens, and a cell that lost its disk may refuse those for a while.
    async fn repeat_tokens(self: &Arc<Self>) -> Result<Vec<Breach>> {
        let (began, tokens) = (self.now(), std::mem::take(&mut *self.tokens.lock()));
        self.log(format_args!("sending {} tokens again", tokens.values().map(Vec::len).sum::<usize>()));
        let session = |cell| Session::new(Arc::clone(self), cell, Habits::default(), SmallRng::seed_from_u64(0));
        try_join_all(tokens.into_iter().map(|(cell, tokens)| session(cell).repeat(tokens))).await?;
        Ok(self.check_round(began, self.now()).await)
    }

    /// Sends again the tokens that a field cell took in this round for keys that it holds.
    pub async fn repeat_held_tokens(self: &Arc<Self>, cell: usize) -> Result<()> {
        let mut tokens = self.tokens.lock().get(&cell).cloned().unwrap_or_default();
        tokens.retain(|(parcel, _)| self.cells[cell].holds.contains(&parcel.requests[0].key.tag));
        tokens.iter().for_each(|_| self.tally("tokens repeated after a restore in the dark"));
        Session::new(Arc::clone(self), cell, Habits::default(), SmallRng::seed_from_u64(0)).repeat(tokens).await
    }

    pub fn tally(&self, what: &'static str) {
        *self.tallies.lock().entry(what).or_default() += 1;
    }

    pub fn note_breach(&self, (promise, words): Breach) {
        self.broken.lock().entry(promise).or_default().add(words);
    }

    fn has_lost_writes(&self) -> bool {
        self.broken.lock().contains_key(&Promise::SavedWritesSurvive)
    }

    pub fn now(&self) -> Time {
        self.start.elapsed()
    }

    /// The wall clock is there to match a line with the cells' logs.
    pub fn log(&self, line: fmt::Arguments<'_>) {
        let clock = humantime::format_rfc3339_millis(SystemTime::now());
        eprintln!("{clock} [{:8.3} s] {line}", self.now().as_secs_f64());
    }

    pub async fn connect(&self, cell: usize) -> Result<Client> {
        timeout(PATIENCE, Client::connect(&self.cells[cell].address, self.options.password.as_deref())).await?
    }

    pub fn record(&self, key: Key, event: Event) {
        self.touched.lock().insert(key);
        self.history.lock().entry(key).or_default().push(event);
    }

    /// The key that a lane is filling.
    pub fn key_in(&self, tag: Tag, lane: usize) -> Key {
        self.supply.lock().lane(tag, lane).0
    }

    pub fn next_element(&self, tag: Tag, lane: usize) -> (Key, Element) {
        let mut supply = self.supply.lock();
        let (key, next) = supply.lane(tag, lane);
        *next += 1;
        (*key, *next - 1)
    }

    /// The key of this run that sessions know by `name`.
    pub fn key_named(&self, name: &str) -> Option<Key> {
        let supply = self.supply.lock();
        let index = name.rsplit(':').next()?.parse::<u64>().ok()?.checked_sub(supply.first_number)?;
        // A receipt follows its debit, and has its number.
        supply.keys.iter().skip(index.try_into().ok()?).take(2).find(|key| key.to_string() == name).copied()
    }

    /// A new key that no session uses.
    pub fn key_apart(&self, tag: Tag, model: Model) -> Key {
        let mut supply = self.supply.lock();
        supply.count_apart += 1;
        Key { tag, model, number: supply.first_number + NUMBERS_PER_RUN - supply.count_apart }
    }

    /// Any key of the run so far with this tag, if a few draws find one.
    pub fn any_key(&self, tag: Tag, random: &mut SmallRng) -> Option<Key> {
        let suits = |key: &&Key| key.tag == tag && !key.model.is_paired();
        self.supply.lock().keys.sample(random, Tag::COMMON.len()).find(suits).copied()
    }
}

impl Supply {
    /// A lane's key and its next element. A full key makes way for a new one.
    fn lane(&mut self, tag: Tag, lane: usize) -> &mut (Key, Element) {
        if self.lanes.get(&(tag, lane)).is_some_and(|(_, next)| *next == ELEMENTS_MAX) {
            self.lanes.remove(&(tag, lane));
        }
        self.lanes.entry((tag, lane)).or_insert_with(|| {
            let index = self.keys.len();
            let model = if lane == PAIR_LANE { Model::Debit } else { Model::ALL[index % Model::ALL.len()] };
            let key = Key { tag, model, number: self.first_number + index as u64 };
            self.keys.push(key);
            self.keys.extend((lane == PAIR_LANE).then(|| key.receipt()));
            (key, 0)
        })
    }
}
