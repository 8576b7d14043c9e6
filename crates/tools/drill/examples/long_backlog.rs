//! Reads ahead of a backlog that would take an hour, and checks every answer.
//!
//! A ship changes and removes some shared keys in the dark, and writes the backlog. Once it is back, a depot and a camp
//! read keys of each kind, drawn evenly, so that most reads are their key's first. `scripts/lossy_drill.py --driver` runs it
//! over lines that lose packets.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_drill::Latencies;
use cellmesh_drill::blackout::run_hook;
use cellmesh_harness::{CellPlan, Client, Cluster, ClusterPlan, Command, Cut, Remote, ReplyExt, Shape, command};
use clap::Parser;
use futures_util::future::try_join_all;
use humantime::parse_duration;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const SHARED_KEYS: usize = 20_000;
/// Of this many shared keys, the ship changes one and removes one.
const TOUCHED_ONE_IN: usize = 20;
const SHIP: &str = "field-1";
const CAMP: &str = "field-2";
const READERS: [&str; 2] = ["core-1", CAMP];
const UNCHANGED_READS_PER_SECOND: f64 = 100.0;
const CALM: Duration = Duration::from_secs(10);
/// Reads from then on must be right, and are reported apart.
const BOUND: Duration = Duration::from_secs(60);
/// A shorter blackout would not start that time again.
const DARK: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Options {
    /// The cellmesh program
    #[arg(default_value = "target/release/cellmesh")]
    program: PathBuf,
    #[arg(long, default_value_t = 3)]
    core: usize,
    /// The ship, the camp, and any that only follow
    #[arg(long, default_value_t = 2)]
    field: usize,
    #[arg(long, default_value_t = 2.0)]
    link_mbit: f64,
    #[arg(long, default_value = "600ms", value_parser = parse_duration)]
    round_trip: Duration,
    /// The time that the backlog needs on the link
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    backlog: Duration,
    #[arg(long, default_value_t = 5000)]
    value_bytes: usize,
    /// The share of the link that the values of the pending keys which are read would take
    #[arg(long, default_value_t = 0.5)]
    share: f64,
    /// How long to read
    #[arg(long, default_value = "120s", value_parser = parse_duration)]
    duration: Duration,
    #[arg(long, default_value = "256MiB")]
    memory: String,
    /// Then cut the ship off again, and measure what its fetched keys cost once they are merged
    #[arg(long)]
    lose_ship: bool,
    #[command(flatten)]
    hosts: Hosts,
}

/// As for `cellmesh drill`.
#[derive(clap::Args)]
struct Hosts {
    #[arg(long, value_delimiter = ',', requires = "password", conflicts_with = "lose_ship")]
    hosts: Vec<String>,
    #[arg(long, requires = "hosts")]
    password: Option<String>,
    #[arg(long)]
    print_cluster: bool,
    #[arg(long, default_value = "true")]
    cap: String,
    #[arg(long, default_value = "true")]
    cut: String,
    #[arg(long, default_value = "true")]
    restart: String,
    #[arg(long, default_value = "true")]
    restore: String,
}

/// The keys are numbered: first the shared ones, then those of the backlog.
#[derive(Clone, Copy)]
struct Keys {
    count: usize,
    value_bytes: usize,
}

impl Keys {
    fn is_pending(index: usize) -> bool {
        index >= SHARED_KEYS || index % TOUCHED_ONE_IN < 2
    }

    fn value(self, index: usize, is_after: bool) -> Option<String> {
        let is_new = is_after && Self::is_pending(index);
        let text = SmallRng::seed_from_u64(2 * index as u64 + u64::from(is_new)).sample_iter(Alphanumeric);
        let is_removed = is_new && index < SHARED_KEYS && index % TOUCHED_ONE_IN == 1;
        (!is_removed).then(|| text.take(if is_new { self.value_bytes } else { 100 }).map(char::from).collect())
    }

    fn write(self, index: usize, is_after: bool) -> Command {
        let key = format!("{{cargo}}:{index}");
        self.value(index, is_after).map_or_else(|| command!["DEL", key], |value| command!["SET", key, value])
    }

    /// Half the pending keys that are drawn are shared ones.
    fn draw(self, random: &mut SmallRng, is_pending: bool) -> usize {
        let end = if is_pending && random.random() { self.count } else { SHARED_KEYS };
        let mut drawn = std::iter::repeat_with(|| random.random_range(0..end));
        drawn.find(|index| Self::is_pending(*index) == is_pending).expect("it never ends")
    }
}

/// What became of one kind of reads at one cell.
#[derive(Default)]
struct Tally {
    /// Before and after [`BOUND`].
    latencies: [Latencies; 2],
    /// Those after it that took half a round trip or more, and so waited for their key.
    waits: Latencies,
    /// Older values, before and after it.
    stale: [u64; 2],
    refused: u64,
}

async fn write(cluster: &Cluster, cell: &str, commands: impl Iterator<Item = Command>) -> Result<()> {
    let (mut client, mut commands) = (cluster.connect(cell).await?, commands.peekable());
    while commands.peek().is_some() {
        let replies = client.pipeline(&commands.by_ref().take(500).collect_vec()).await?;
        replies.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
    }
    Ok(())
}

/// Reads on a schedule. A read takes a connection that is idle, so none waits behind another.
async fn read(
    cluster: &Cluster,
    cell: &str,
    keys: Keys,
    (is_pending, rate): (bool, f64),
    (time, round_trip): (Duration, Duration),
    is_after: bool,
) -> Result<Tally> {
    let (idle, tally) = (Arc::<Mutex<Vec<Client>>>::default(), Arc::<Mutex<Tally>>::default());
    let (mut random, mut reads, start) = (SmallRng::seed_from_u64(cell.len() as u64), JoinSet::new(), Instant::now());
    for number in 0..(time.as_secs_f64() * rate) as u32 {
        let (due, index) = (Duration::from_secs_f64(f64::from(number) / rate), keys.draw(&mut random, is_pending));
        let spare = idle.lock().pop();
        let mut client = if let Some(client) = spare { client } else { cluster.connect(cell).await? };
        sleep_until(start + due).await;
        let (idle, tally) = (idle.clone(), tally.clone());
        reads.spawn(async move {
            let reply = client.call(command!["GET", format!("{{cargo}}:{index}")]).await?;
            let mut tally = tally.lock();
            let took = (start + due).elapsed();
            tally.latencies[usize::from(due >= BOUND)].record(took);
            (due >= BOUND && took >= round_trip / 2).then(|| tally.waits.record(took));
            if reply.is_error() {
                tally.refused += 1;
            } else if reply.as_bytes() != keys.value(index, is_after).as_deref().map(str::as_bytes) {
                tally.stale[usize::from(due >= BOUND)] += 1;
            }
            idle.lock().push(client);
            anyhow::Ok(())
        });
    }
    reads.join_all().await.into_iter().try_collect::<_, (), _>()?;
    Ok(std::mem::take(&mut tally.lock()))
}

/// Reads one changed key ten times a second, and prints when it was first right.
async fn watch_key(cluster: &Cluster, cell: &str, keys: Keys) -> Result<()> {
    let (mut client, start) = (cluster.connect(cell).await?, Instant::now());
    let (index, tick) = (SHARED_KEYS + cell.len(), Duration::from_millis(100));
    let value = keys.value(index, true);
    while client.call(command!["GET", format!("{{cargo}}:{index}")]).await?.as_bytes()
        != value.as_deref().map(str::as_bytes)
    {
        sleep(tick).await;
    }
    println!("{cell}: a key that is being read was right after {:.1?}", start.elapsed());
    Ok(())
}

/// Increments a shared counter 100 times a second, and prints the latency and the camp's link bytes every ten seconds.
async fn watch_writes(cluster: &Cluster, periods: usize) -> Result<()> {
    let (mut client, mut ticks) = (cluster.connect("core-1").await?, tokio::time::interval(Duration::from_millis(10)));
    for _ in 0..periods {
        let (mut latencies, before) = (Latencies::default(), cluster.relay.traffic(CAMP).received_bytes);
        for _ in 0..1000 {
            let due = ticks.tick().await;
            client.run("INCR {cargo}:count").await?;
            latencies.record(due.elapsed());
        }
        let bytes = cluster.relay.traffic(CAMP).received_bytes - before;
        println!("writes at core-1: {}; the camp received {} B/s", latencies.percentiles(), bytes / 10);
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    // Letters and digits compress to three quarters.
    let (link_bytes, value_wire_bytes) = (options.link_mbit * 1e6 / 8.0, 0.75 * options.value_bytes as f64);
    let count = SHARED_KEYS + (link_bytes * options.backlog.as_secs_f64() / value_wire_bytes) as usize;
    let keys = Keys { count, value_bytes: options.value_bytes };
    let mut plan = ClusterPlan::new(options.program, options.core, 0);
    plan.cells.extend((1..=options.field).map(|number| CellPlan::field(format!("field-{number}"), ["{cargo}"])));
    plan.serve_arguments = vec!["--threads=2".into(), format!("--memory={}", options.memory)];
    let Hosts { hosts, password, print_cluster, cap, cut, restart, restore } = options.hosts;
    let cluster = match password.map(|password| Remote { hosts, password }) {
        Some(remote) if print_cluster => return remote.cluster_file(&plan).map(|file| print!("{file}")),
        Some(remote) => Cluster::attach(plan, &remote)?,
        None => Cluster::start(plan).await?,
    };
    cluster.wait_until_caught_up().await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    write(&cluster, "core-1", (0..SHARED_KEYS).map(|index| keys.write(index, false))).await?;
    cluster.wait_until_caught_up().await?;
    let shape = Shape { bytes_per_second: Some(link_bytes), round_trip: options.round_trip };
    [SHIP, CAMP].into_iter().for_each(|cell| cluster.relay.shape(cell, shape));
    run_hook(&cap).await?;
    run_hook(&restart).await?;
    cluster.wait_until_caught_up().await?;

    // The last announcement of the first data is still on its way.
    sleep(4 * options.round_trip).await;
    let unchanged = (false, UNCHANGED_READS_PER_SECOND);
    let calm = READERS.map(|cell| read(&cluster, cell, keys, unchanged, (CALM, options.round_trip), false));
    for (cell, tally) in READERS.iter().zip(try_join_all(calm).await?) {
        println!("{cell}, calm: {}", tally.latencies[0].percentiles());
    }
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_hook(&cut).await?;
    sleep(DARK).await;
    write(&cluster, SHIP, (0..count).filter(|index| Keys::is_pending(*index)).map(|index| keys.write(index, true)))
        .await?;
    cluster.relay.heal();
    run_hook(&restore).await?;

    let pending = (true, options.share * link_bytes / value_wire_bytes / READERS.len() as f64);
    let kinds = READERS.into_iter().cartesian_product([unchanged, pending]).collect_vec();
    let reads = kinds
        .iter()
        .map(|(cell, kind)| read(&cluster, cell, keys, *kind, (options.duration, options.round_trip), true));
    let watches = READERS.map(|cell| watch_key(&cluster, cell, keys));
    let sent_bytes = async || anyhow::Ok(cluster.connect(SHIP).await?.status().await?.link_bytes_sent);
    let sent_in_time = async {
        sleep(BOUND).await;
        sent_bytes().await
    };
    let (tallies, _, sent_in_time) = tokio::try_join!(try_join_all(reads), try_join_all(watches), sent_in_time)?;
    let rate = (sent_bytes().await? - sent_in_time) as f64 / options.duration.saturating_sub(BOUND).as_secs_f64();
    println!("after {BOUND:?}, the ship used {:.0}% of its link", 100.0 * rate / link_bytes);
    for ((cell, (is_pending, _)), tally) in kinds.iter().zip(tallies) {
        let ([first, later], kind) = (&tally.latencies, if *is_pending { "pending" } else { "unchanged" });
        let [early, late] = tally.stale;
        println!("{cell}, {kind} keys: {early} stale in time, {late} too late, {} refused", tally.refused);
        println!("  first {BOUND:?}: {}\n  later: {}", first.percentiles(), later.percentiles());
        let (waits, p90_ms) = (tally.waits.percentiles(), tally.waits.quantile_ms(0.9));
        println!("  {} of those {} waited: p90 {p90_ms:.0} ms, {waits}", waits.count, later.percentiles().count);
    }
    for cell in ["core-1", CAMP, SHIP] {
        let status = cluster.connect(cell).await?.status().await?;
        let (fetched, stale) = (status.fetched_reads, status.stale_reads);
        let (sent, received) = (status.fetch_bytes_sent, status.fetch_bytes_received);
        println!("{cell}: {fetched} reads waited, {stale} stale; fetch lanes sent {sent} B and received {received} B");
    }
    if options.lose_ship {
        cluster.relay.isolate(SHIP, Cut::Reset);
        watch_writes(&cluster, 8).await?;
    }
    Ok(())
}
