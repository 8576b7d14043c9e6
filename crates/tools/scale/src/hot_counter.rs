//! Open-loop increments of one counter from every field cell, beside a trickle of writes to other keys.
//!
//! The schedule is fixed by the clock, so one run on each host makes one test, and each knows the right total.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cellmesh_drill::{Latencies, Tag};
use cellmesh_harness::{Client, Cluster, Command, Cut, Shape, Status, Tier, render};
use clap::Args;
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until};

/// One row of the report. The first has only the writes to other keys.
const PERIOD: Duration = Duration::from_secs(5);
const OTHER_WRITES_PER_SECOND: u32 = 5;
const POLL_GAP: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct HotCounter {
    /// Increments a second at each field cell
    #[arg(long, default_value_t = 100)]
    per_cell: u32,
    /// How many periods of 5 s they go on for
    #[arg(long, default_value_t = 8)]
    periods: u32,
    /// Load only the field cells on this one of the hosts, so that its network can be cut meanwhile
    #[arg(long, requires = "start")]
    only_host: Option<String>,
    /// When to start, in seconds since 1970
    #[arg(long)]
    start: Option<u64>,
    /// The round trip of each field cell's link, for cells on this machine
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// The cap on each direction of those links
    #[arg(long)]
    link_kbit: Option<u32>,
    /// How many of those cells are dark for the second quarter of the periods
    #[arg(long, default_value_t = 0)]
    dark: usize,
}

/// What one session met in one period.
#[derive(Default)]
struct Period {
    latencies: Latencies,
    /// The most that a reply was behind what all cells had been sent.
    missing: u64,
}

impl HotCounter {
    /// Whether the field cells must dial through the relay.
    pub fn shapes_links(&self) -> bool {
        self.round_trip_ms > 0 || self.link_kbit.is_some() || self.dark > 0
    }

    async fn shape_links(&self, cluster: &Cluster, hot_start: Instant) {
        let fields = cluster.names_in(Tier::Field);
        let bytes_per_second = self.link_kbit.map(|kilobits| f64::from(kilobits) * 125.0);
        let shape = Shape { bytes_per_second, round_trip: Duration::from_millis(self.round_trip_ms) };
        fields.iter().for_each(|cell| cluster.relay.shape(cell, shape));
        sleep_until(hot_start + PERIOD * (self.periods / 4)).await;
        fields.iter().take(self.dark).for_each(|cell| cluster.relay.isolate(cell, Cut::BlackHole));
        sleep_until(hot_start + PERIOD * (self.periods / 2)).await;
        cluster.relay.heal();
    }

    /// `hosts` has one for each cell, or none.
    pub async fn measure(&self, cluster: &Cluster, hosts: &[String]) -> Result<()> {
        let (fields, hosts) = (cluster.names_in(Tier::Field), hosts.get(cluster.names_in(Tier::Core).len()..));
        let is_here =
            |index: usize| self.only_host.is_none() || self.only_host.as_ref() == hosts.and_then(|all| all.get(index));
        let wait = (UNIX_EPOCH + Duration::from_secs(self.start.unwrap_or(0))).duration_since(SystemTime::now());
        ensure!(wait.is_ok() || self.start.is_none(), "the start has passed");
        let start = Instant::now() + wait.unwrap_or(Duration::from_secs(2));
        let key = &format!("{}rice:{}", Tag::Stock, self.start.unwrap_or(0));
        let per_second = u64::from(self.per_cell) * fields.len() as u64;
        let total = per_second * PERIOD.as_secs() * u64::from(self.periods);

        let runs = fields.iter().enumerate().filter(|(index, _)| is_here(*index)).map(|(index, cell)| async move {
            let [hot, other, mut status] =
                [cluster.connect(cell).await?, cluster.connect(cell).await?, cluster.connect(cell).await?];
            let own_key = format!("{}other", Tag::held_by(u16::try_from(index)?)[0]);
            let (hot_start, periods) = (start + PERIOD, self.periods);
            let hot = tokio::spawn(increment(hot, key.clone(), hot_start, periods, self.per_cell, per_second));
            let other = tokio::spawn(increment(other, own_key, start, periods + 1, OTHER_WRITES_PER_SECOND, 0));
            let mut statuses = Vec::new();
            for period in 0..=periods + 1 {
                sleep_until(start + PERIOD * period).await;
                statuses.push(status.status().await?);
            }
            let (hot, other) = (hot.await??, other.await??);
            let end = hot_start + PERIOD * periods;
            while status.show(Command::from("GET").with(key)).await? != total.to_string() {
                ensure!(end.elapsed() < PATIENCE, "{cell} never had the total of {total}");
                sleep(POLL_GAP).await;
            }
            anyhow::Ok((hot, other, statuses, end.elapsed()))
        });
        let (runs, ()) = tokio::join!(try_join_all(runs), self.shape_links(cluster, start + PERIOD));
        let runs = runs?;

        println!("from s | p50 ms | p99 ms | p99 of other keys | most behind, s | most kbit/s up | down");
        for period in 0..=self.periods as usize {
            let (mut hot, mut other, mut missing) = (Latencies::default(), Latencies::default(), 0);
            for (hot_periods, other_periods, ..) in &runs {
                other.absorb(&other_periods[period].latencies);
                if let Some(met) = period.checked_sub(1).map(|earlier| &hot_periods[earlier]) {
                    hot.absorb(&met.latencies);
                    missing = met.missing.max(missing);
                }
            }
            let kilobits = |bytes: fn(&Status) -> u64| {
                let rises =
                    runs.iter().map(|(_, _, statuses, _)| bytes(&statuses[period + 1]) - bytes(&statuses[period]));
                rises.max().unwrap_or(0) / 125 / PERIOD.as_secs()
            };
            let (up, down) = (kilobits(|status| status.link_bytes_sent), kilobits(|status| status.link_bytes_received));
            let (hot, other, behind) = (hot.percentiles(), other.percentiles(), missing as f64 / per_second as f64);
            let from = period as u64 * PERIOD.as_secs();
            println!(
                "{from} | {:.2} | {:.2} | {:.2} | {behind:.2} | {up} | {down}",
                hot.p50_ms, hot.p99_ms, other.p99_ms
            );
        }
        let seen = runs.iter().map(|(.., seen)| *seen).max().context("no field cell is on that host")?;
        println!("{} cells had the exact total of {total} after {:.2} s", runs.len(), seen.as_secs_f64());
        Ok(())
    }
}

/// Each reply must be above the one before. `all_per_second` is the rate of all cells together.
async fn increment(
    client: Client,
    key: String,
    start: Instant,
    periods: u32,
    per_second: u32,
    all_per_second: u64,
) -> Result<Vec<Period>> {
    let (mut requests, mut replies) = client.split();
    let (per_period, gap) = (per_second * PERIOD.as_secs() as u32, Duration::from_secs(1) / per_second);
    // Timers tick once a millisecond, so a request that was due between two ticks would be charged for the wait.
    let offset = Duration::from_millis(gap.mul_f64(rand::random()).as_millis() as u64);
    let due = |number: u32| start + offset + gap * number;
    let send = async {
        let command = Command::from("INCR").with(&key);
        for number in 0..per_period * periods {
            if due(number) > Instant::now() {
                requests.flush().await?;
                sleep_until(due(number)).await;
            }
            requests.push(&command);
        }
        requests.flush().await
    };
    let receive = async {
        let (mut met, mut last) = (Vec::from_iter((0..periods).map(|_| Period::default())), 0);
        for number in 0..per_period * periods {
            let reply = render(&replies.next().await?);
            let value = reply.parse().ok().filter(|value| *value > last);
            last = value.with_context(|| format!("{key} gave {reply} after {last}"))?;
            let period = &mut met[(number / per_period) as usize];
            period.latencies.record(due(number).elapsed());
            let sent = (due(number) - start).as_secs_f64() * all_per_second as f64;
            period.missing = period.missing.max((sent as u64).saturating_sub(last));
        }
        Ok(met)
    };
    tokio::try_join!(send, receive).map(|((), met)| met)
}
