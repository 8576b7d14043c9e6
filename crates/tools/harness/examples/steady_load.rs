//! Sends four reads to a write at a steady rate, and prints their latency. `scripts/bench_failover.py` runs it.
//!
//! The arguments are the seconds, each cell's requests a second, the password, and the cells' addresses. Latency counts from
//! when a request was due, and a request that fails counts as slower than all others.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use cellmesh_harness::{Client, ReplyExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// At 2,000 requests a second each is as busy as one of 256 at a depot's peak.
const CONNECTIONS_PER_CELL: u32 = 16;
const KEYS: u32 = 100_000;

/// Each request's latency, or its error. It connects anew when it is closed, as a pool does.
async fn converse(address: String, password: String, dues: Vec<Instant>) -> Result<Vec<Result<Duration, String>>> {
    let connect = || Client::connect(address.as_str(), Some(&password));
    let (mut client, mut outcomes) = (connect().await?, Vec::new());
    for due in dues {
        sleep_until(due).await;
        let name = if rand::random_ratio(1, 5) { "INCR" } else { "GET" };
        outcomes.push(match client.call(format!("{name} key:{}", rand::random_range(0..KEYS))).await {
            Ok(reply) => reply.error_code().map_or(Ok(due.elapsed()), |code| Err(code.into())),
            Err(_) => {
                client = connect().await?;
                Err("closed".into())
            }
        });
    }
    Ok(outcomes)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let mut next = || arguments.next().context("an argument is missing");
    let (seconds, rate, password): (u32, u32, _) = (next()?.parse()?, next()?.parse()?, next()?);
    let (period, start) =
        (Duration::from_secs(1) * CONNECTIONS_PER_CELL / rate, Instant::now() + Duration::from_secs(1));
    let mut connections = JoinSet::new();
    for address in arguments {
        for _ in 0..CONNECTIONS_PER_CELL {
            let first = start + period.mul_f64(rand::random());
            let dues = (0..seconds * rate / CONNECTIONS_PER_CELL).map(|index| first + period * index);
            connections.spawn(converse(address.clone(), password.clone(), dues.collect()));
        }
    }
    let (mut latencies, mut errors) = (Vec::new(), BTreeMap::<String, usize>::new());
    for outcomes in connections.join_all().await {
        for outcome in outcomes? {
            latencies.push(outcome.map_or_else(
                |error| {
                    *errors.entry(error).or_default() += 1;
                    f64::INFINITY
                },
                |latency| latency.as_secs_f64() * 1000.0,
            ));
        }
    }
    latencies.sort_by(f64::total_cmp);
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| latencies[(latencies.len() as f64 * share) as usize]);
    let slow_percent = 100.0 * latencies.iter().filter(|ms| **ms > 50.0).count() as f64 / latencies.len() as f64;
    println!("p50 {p50:.1} ms, p99 {p99:.1} ms, p99.9 {p999:.0} ms, {slow_percent:.2}% over 50 ms, errors {errors:?}");
    Ok(())
}
