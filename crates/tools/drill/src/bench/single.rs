//! One command over and over. Each reply is checked, and afterwards each key against the writes that it was sent.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Client, Command, Findings, PATIENCE, Reply, ReplyExt, render};
use futures_util::future::try_join_all;
use itertools::Itertools;
use rand::RngExt;
use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use tokio::time::{Instant, sleep, sleep_until};

use super::threads::{self, Driver};
use super::{Measured, Options, Test};
use crate::Latencies;
use crate::homes::Homes;
use crate::mix::{BATCH_KEYS, Key, Model, Tag, document};

/// Values are cut from a pool of text at this many different places.
const POOL_PLACES: usize = 1 << 20;
/// Making a document costs more than sending it, so they are made beforehand.
const DOCUMENTS: u64 = 1024;
/// Requests that have come due are sent together, up to this many.
const OPEN_LOOP_BATCH_MAX: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Single {
    test: Test,
    options: Options,
    homes: Option<Arc<Homes>>,
    prefix: String,
    ranks: Zipf<f64>,
    pool: Vec<u8>,
    documents: Vec<String>,
    /// For each key, the writes sent to it.
    write_counts: Vec<AtomicU32>,
}

/// One of the `count` clients. It has a connection to one server, or else to each leader.
struct Sender {
    single: Arc<Single>,
    index: usize,
    count: usize,
}

impl Driver for Sender {
    type Connections = Vec<Client>;
    type Outcome = (Latencies, Findings);

    async fn connect(&self) -> Result<Vec<Client>> {
        match &self.single.homes {
            Some(homes) => self.single.options.connect_leaders(homes, 1).await,
            None => Ok(vec![self.single.options.connect(self.index).await?]),
        }
    }

    async fn drive(self, mut clients: Vec<Client>, start: Instant) -> Result<Self::Outcome> {
        self.single.drive(&mut clients, (self.index as u64..).step_by(self.count), start).await
    }
}

impl Single {
    pub fn new(test: Test, options: &Options, homes: Option<Arc<Homes>>) -> Result<Arc<Self>> {
        let document = |number| document::text(Key { tag: Tag::Stock, run: 0, model: Model::Document, number }, 0);
        let pool_bytes = POOL_PLACES + options.value_size.as_u64() as usize;
        Ok(Arc::new(Self {
            test,
            options: options.clone(),
            homes,
            prefix: format!("bench:{:08x}:", rand::random::<u32>()),
            ranks: Zipf::new(options.keys.into(), options.skew).context("--skew is no zipf exponent")?,
            pool: rand::rng().sample_iter(Alphanumeric).take(pool_bytes).collect(),
            documents: (0..DOCUMENTS).map(document).collect(),
            write_counts: (0..options.keys).map(|_| AtomicU32::new(0)).collect(),
        }))
    }

    pub async fn run(self: Arc<Self>) -> Result<Measured> {
        let mut client = self.options.connect(0).await?;
        if self.is_read() {
            for keys in (0..self.write_counts.len()).collect_vec().chunks(BATCH_KEYS) {
                let replies = client.pipeline(&keys.iter().map(|key| self.write(*key)).collect_vec()).await?;
                replies.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
            }
            let missing = self.read_back().await?;
            ensure!(missing.count == 0, "the values to read did not arrive: {missing}");
        }
        let count = self.options.connections as usize;
        let senders = (0..count).map(|index| Sender { single: Arc::clone(&self), index, count });
        let (outcomes, elapsed) = threads::run(senders.collect()).await?;
        let (mut latencies, mut wrong) = (Latencies::default(), Findings::default());
        for (own_latencies, own_wrong) in outcomes {
            latencies.absorb(&own_latencies);
            wrong.absorb(own_wrong);
        }
        if wrong.count == 0 {
            wrong = self.read_back().await?;
        }
        Ok(Measured::new(self.test, &latencies, elapsed, wrong))
    }

    /// The clients take turns on one schedule.
    async fn drive(
        &self,
        clients: &mut [Client],
        turns: impl Iterator<Item = u64>,
        start: Instant,
    ) -> Result<(Latencies, Findings)> {
        let (mut latencies, mut wrong) = (Latencies::default(), Findings::default());
        let mut random: SmallRng = rand::make_rng();
        let end = start + self.options.duration;
        let due_at = |rate: u32, turn: u64| start + Duration::from_secs_f64(turn as f64 / f64::from(rate));
        let mut schedule = self.options.rate.map(|rate| turns.map(move |turn| due_at(rate, turn)).peekable());
        loop {
            let due_times = match &mut schedule {
                Some(schedule) => {
                    let Some(first) = schedule.peek().filter(|due| **due < end) else { break };
                    sleep_until(*first).await;
                    let now = Instant::now().min(end);
                    schedule.peeking_take_while(|due| *due <= now).take(OPEN_LOOP_BATCH_MAX).collect()
                }
                None => match Instant::now() {
                    now if now < end => vec![now; self.options.pipeline as usize],
                    _ => break,
                },
            };
            let keys = due_times.iter().map(|_| random.sample(self.ranks) as usize - 1).collect_vec();
            let request = |key: &usize| if self.is_read() { self.read(*key) } else { self.write(*key) };
            let requests = keys.iter().map(request).collect_vec();
            let replies = match &self.homes {
                Some(homes) => self.ask_leaders(homes, clients, &keys, requests).await?,
                None => clients[0].pipeline(&requests).await?,
            };
            let now = Instant::now();
            for (key, due, reply) in itertools::izip!(keys, due_times, replies) {
                latencies.record(now - due);
                if !self.is_right_reply(key, &reply) {
                    wrong.add(format_args!("{}{key}: {:.100}", self.prefix, render(&reply)));
                }
            }
        }
        Ok((latencies, wrong))
    }

    /// Splits a pipeline among its keys' leaders, as a cluster library does, and sends again what gets `MOVED`.
    async fn ask_leaders(
        &self,
        homes: &Homes,
        clients: &mut [Client],
        keys: &[usize],
        requests: Vec<Command>,
    ) -> Result<Vec<Reply>> {
        let (mut replies, mut unanswered) = (vec![None; keys.len()], (0..keys.len()).collect_vec());
        let deadline = Instant::now() + PATIENCE;
        while !unanswered.is_empty() {
            ensure!(Instant::now() < deadline, "the leaders redirect to each other");
            let parts = unanswered.drain(..).into_group_map_by(|place| homes.of(&self.name(keys[*place])));
            let asked = clients.iter_mut().enumerate().filter_map(|(leader, client)| {
                let places = parts.get(&leader)?;
                let part = places.iter().map(|place| requests[*place].clone()).collect_vec();
                Some(async move { anyhow::Ok(places.iter().zip(client.pipeline(&part).await?)) })
            });
            for (place, reply) in try_join_all(asked).await?.into_iter().flatten() {
                match homes.follow(&reply).await? {
                    true => unanswered.push(*place),
                    false => replies[*place] = Some(reply),
                }
            }
        }
        Ok(replies.into_iter().flatten().collect())
    }

    /// Reads each written key at each server, allowing time for writes to spread.
    async fn read_back(&self) -> Result<Findings> {
        let deadline = Instant::now() + PATIENCE;
        let mut wrong = Findings::default();
        for mut client in self.options.connect_all(0..self.options.address.len()).await? {
            let written = self.write_counts.iter().positions(|count| count.load(Relaxed) > 0).collect_vec();
            for keys in written.chunks(BATCH_KEYS) {
                let reads = keys.iter().map(|key| self.read(*key)).collect_vec();
                loop {
                    let mut replies = keys.iter().zip(client.pipeline(&reads).await?).collect_vec();
                    replies.retain(|(key, reply)| !self.is_right_value(**key, reply));
                    if replies.is_empty() || Instant::now() > deadline {
                        let note =
                            |(key, reply)| wrong.add(format_args!("{}{key} is {:.100}", self.prefix, render(&reply)));
                        replies.into_iter().for_each(note);
                        break;
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
        Ok(wrong)
    }

    fn is_read(&self) -> bool {
        matches!(self.test, Test::Get | Test::JsonGet)
    }

    fn name(&self, key: usize) -> String {
        [self.prefix.as_str(), itoa::Buffer::new().format(key)].concat()
    }

    fn command(&self, name: &str, key: usize) -> Command {
        Command::default().with(name).with(self.name(key))
    }

    fn write(&self, key: usize) -> Command {
        let serial = self.write_counts[key].fetch_add(1, Relaxed);
        let (mut member, mut score) = (itoa::Buffer::new(), itoa::Buffer::new());
        match self.test {
            Test::Incr => self.command("INCR", key),
            Test::Hset => self.command("HSET", key).with(member.format(serial)).with(self.value(key + serial as usize)),
            Test::Sadd => self.command("SADD", key).with(member.format(serial)),
            Test::Zadd => {
                self.command("ZADD", key).with(score.format(rand::random::<u32>())).with(member.format(serial))
            }
            Test::JsonSet | Test::JsonGet => self.command("JSON.SET", key).with("$").with(self.value(key)),
            _ => self.command("SET", key).with(self.value(key)),
        }
    }

    fn read(&self, key: usize) -> Command {
        let name = match self.test {
            Test::Hset => "HLEN",
            Test::Sadd => "SCARD",
            Test::Zadd => "ZCARD",
            Test::JsonSet | Test::JsonGet => "JSON.GET",
            _ => "GET",
        };
        self.command(name, key)
    }

    fn value(&self, key: usize) -> &[u8] {
        if matches!(self.test, Test::JsonSet | Test::JsonGet) {
            return self.documents[key % self.documents.len()].as_bytes();
        }
        // A prime step keeps neighbouring keys from sharing most of their bytes.
        &self.pool[key * 7919 % POOL_PLACES..][..self.options.value_size.as_u64() as usize]
    }

    fn is_right_reply(&self, key: usize, reply: &Reply) -> bool {
        match self.test {
            Test::Get | Test::JsonGet => self.is_right_value(key, reply),
            Test::Hset | Test::Sadd | Test::Zadd => *reply == Reply::Integer(1),
            Test::Incr => (1..=self.write_counts[key].load(Relaxed).into()).contains(&reply.as_integer().unwrap_or(0)),
            _ => *reply == Reply::OK,
        }
    }

    fn is_right_value(&self, key: usize, reply: &Reply) -> bool {
        let as_json = |bytes| serde_json::from_slice::<serde_json::Value>(bytes).ok();
        match (self.test, reply.as_bytes()) {
            (Test::Set | Test::Get, bytes) => bytes == Some(self.value(key)),
            // Some servers put the fields in another order.
            (Test::JsonSet | Test::JsonGet, Some(text)) => {
                text == self.value(key) || as_json(text) == as_json(self.value(key))
            }
            _ => reply.number().ok() == Some(self.write_counts[key].load(Relaxed).into()),
        }
    }
}
