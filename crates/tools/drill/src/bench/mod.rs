//! The benchmark: single commands or the relief mix against any RESP server, with every answer checked.

mod relief;
mod single;
mod threads;

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use cellmesh_harness::{Client, Findings};
use clap::{ValueEnum, value_parser};
use futures_util::future::try_join_all;
use humantime::{parse_duration, parse_rfc3339_weak};
use serde::Serialize;

use self::single::Single;
use crate::homes::Homes;
use crate::{Latencies, Percentiles};

/// What to measure, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The servers to load; connections are spread over them
    #[arg(long, default_value = "127.0.0.1:7379", value_delimiter = ',')]
    pub address: Vec<String>,
    // It gains the rate of cluster clients, of which no request is forwarded. It is off because most clients use the ordinary
    // port; turn it on if yours are in cluster mode. See journal/loads-that-are-no-limit.md.
    /// Send each request to the cluster port of its key's leader. The keys are still read back at every address
    #[arg(long, conflicts_with = "first_field")]
    pub cluster: bool,
    /// Their password
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
    /// The tests to run, each on new keys, which stay on the server
    #[arg(long, value_delimiter = ',', default_value = "set,get,incr,hset,sadd,zadd")]
    pub tests: Vec<Test>,
    /// How long each test runs
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Connections, over all servers. With --cluster, single commands have this many to each leader
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(1..))]
    pub connections: u32,
    /// Single commands that a connection sends before it reads their replies
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub pipeline: u32,
    /// Send this many requests a second, and count latency from when each was due [default: as fast as answered]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Keys to draw from
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..))]
    pub keys: u32,
    /// The zipf exponent of that draw for single commands; 0 is even
    #[arg(long, default_value_t = 0.99)]
    pub skew: f64,
    /// The size of a value in set, get and hset
    #[arg(long, default_value = "256B")]
    pub value_size: ByteSize,
    /// How much of the mix to write before it is measured
    #[arg(long, default_value = "0B")]
    pub preload: ByteSize,
    /// The addresses are the drill's field cells from this number on, and each gets the mix on the tags that it holds
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    pub first_field: Option<u16>,
    /// Start to measure the mix at this time in UTC, such as 2027-01-05T12:00:00, together with runs on other machines
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339_weak)]
    pub start_at: Option<SystemTime>,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

/// One kind of load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Test {
    /// SET of a random value
    Set,
    /// GET of such a value
    Get,
    /// INCR
    Incr,
    /// HSET of a new field
    Hset,
    /// SADD of a new member
    Sadd,
    /// ZADD of a new member
    Zadd,
    /// JSON.SET of a 5 KB document
    JsonSet,
    /// JSON.GET of such a document
    JsonGet,
    /// The relief mix
    Mix,
}

/// The results of all tests.
#[derive(Debug, Serialize)]
pub struct Report {
    /// No answer was wrong, and no request was refused.
    pub passed: bool,
    tests: Vec<Measured>,
}

#[derive(Debug, Serialize)]
struct Measured {
    test: Test,
    requests_per_second: f64,
    latency: Percentiles,
    /// From these, the percentiles of several runs together follow.
    latency_counts: Vec<(f64, u64)>,
    /// Requests of the mix that got `MOVED`. They do not count among the requests.
    redirected: u64,
    /// Errors that the manual allows, such as `BEHIND` under overload. They count among the requests.
    refusals: Findings,
    wrong_answers: Findings,
}

impl Measured {
    fn new(test: Test, latencies: &Latencies, elapsed: Duration, wrong_answers: Findings) -> Self {
        let (latency, latency_counts) = (latencies.percentiles(), latencies.counts());
        let requests_per_second = latency.count as f64 / elapsed.as_secs_f64();
        let (redirected, refusals) = (0, Findings::default());
        Self { test, requests_per_second, latency, latency_counts, redirected, refusals, wrong_answers }
    }
}

/// Runs the tests one after another.
pub async fn run(options: Options) -> Result<Report> {
    let mut tests = Vec::new();
    for &test in &options.tests {
        let homes = if options.cluster { Some(Arc::new(Homes::ask(options.connect(0).await?).await?)) } else { None };
        tests.push(match test {
            Test::Mix => relief::run(&options, homes).await?,
            _ => Single::new(test, &options, homes)?.run().await?,
        });
    }
    Ok(Report { passed: tests.iter().all(|test| test.wrong_answers.count + test.refusals.count == 0), tests })
}

impl Options {
    async fn connect(&self, server: usize) -> Result<Client> {
        Client::connect(&self.address[server % self.address.len()], self.password.as_deref()).await
    }

    /// Connects to each leader, and that so many times over.
    async fn connect_leaders(&self, homes: &Homes, times: usize) -> Result<Vec<Client>> {
        let addresses = std::iter::repeat_n(&homes.addresses, times).flatten();
        try_join_all(addresses.map(|address| Client::connect(address, self.password.as_deref()))).await
    }

    async fn connect_all(&self, servers: impl Iterator<Item = usize>) -> Result<Vec<Client>> {
        try_join_all(servers.map(|server| self.connect(server))).await
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line =
            |Measured { test, requests_per_second, latency, redirected, refusals, wrong_answers, .. }: &Measured| {
                let name = format!("{test:?}");
                let refusals = if refusals.count > 0 { format!("\nrefusals: {refusals}") } else { String::new() };
                let redirected = if *redirected > 0 { format!("\nredirected: {redirected}") } else { String::new() };
                format!(
                    "{name:<8} {requests_per_second:>9.0} a second, {latency}; wrong answers: {wrong_answers}{refusals}{redirected}"
                )
            };
        write!(formatter, "{}", self.tests.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}
