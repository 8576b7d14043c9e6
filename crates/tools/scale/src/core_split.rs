//! The core splits under load. A third of the depots and their ships are cut off with no majority, the others split
//! every slot and move its copies to their own side, and then all links come back at once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cellmesh_drill::Tag;
use cellmesh_harness::{Cluster, Cut, Reply, ReplyExt, Tier, command, render, wait_for};
use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use itertools::{Itertools, iproduct};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::{MissedTickBehavior, interval, sleep};

const COUNTERS_PER_TAG: usize = 200;
const COUNTERS_OF_THE_CORE: usize = 20_000;
const TICKS_PER_SECOND: u32 = 20;
/// A connection's requests wait behind each other, and some have no home in reach.
const SESSIONS_PER_DEPOT: u32 = 4;
const PERIOD: Duration = Duration::from_secs(10);
/// From this long after the return, every default read must show the writes of both sides.
const PROMISED_AFTER: Duration = Duration::from_secs(60);
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct CoreSplit {
    /// How long the two sides stay apart, at least
    #[arg(long, default_value_t = 90)]
    seconds: u64,
}

/// The increments of one counter.
#[derive(Clone, Copy, Debug, Default)]
struct Count {
    saved: u64,
    /// Sent and not answered yet, or answered with `UNCERTAIN`.
    unknown: u64,
    saved_at_return: u64,
}

#[derive(Default)]
struct Record {
    counts: BTreeMap<String, Count>,
    returned_at: Option<Instant>,
    /// Since the last line of the report, by first word.
    replies: BTreeMap<String, u64>,
}

impl Record {
    fn note_write(&mut self, key: &str, reply: &Reply) {
        let count = self.counts.get_mut(key).expect("it was noted as sent");
        count.unknown -= u64::from(reply.error_code() != Some("UNCERTAIN"));
        count.saved += u64::from(reply.error_code().is_none());
    }

    fn check_read(&self, key: &str, reply: &Reply, sent_at: Instant) -> Result<()> {
        let count = self.counts.get(key).copied().unwrap_or_default();
        let is_promised = self.returned_at.is_some_and(|at| sent_at >= at + PROMISED_AFTER);
        let allowed = if is_promised { count.saved_at_return } else { 0 }..=count.saved + count.unknown;
        ensure!(
            reply.error_code().is_some() || allowed.contains(&number(reply)?),
            "{key} read {reply:?}, after {count:?}"
        );
        Ok(())
    }
}

impl CoreSplit {
    pub async fn measure(&self, cluster: &Cluster, rate: u32) -> Result<()> {
        let (depots, ships) = (cluster.names_in(Tier::Core), cluster.names_in(Tier::Field));
        ensure!(depots.len() >= 6, "a split needs --core 6 or more");
        let of_ship = |index: usize| {
            let counters = iproduct!(Tag::held_by(index as u16), 0..COUNTERS_PER_TAG);
            counters.map(|(tag, number)| format!("{tag}:{number}")).collect_vec()
        };
        let held = (0..ships.len()).map(of_ship).collect_vec();
        let of_core = (0..COUNTERS_OF_THE_CORE).map(|number| format!("count:{number}"));
        let all = of_core.chain(held.iter().flatten().unique().cloned()).collect_vec();
        let at_depots = iproduct!(&depots, 0..SESSIONS_PER_DEPOT).map(|(depot, _)| (depot, &all));

        let (record, has_ended) = (Mutex::default(), AtomicBool::new(false));
        let sessions = at_depots.chain(ships.iter().zip(&held));
        let loads =
            sessions.map(|(cell, keys)| send(cluster, cell, keys, rate / SESSIONS_PER_DEPOT, &record, &has_ended));
        let loads = FuturesUnordered::from_iter(loads).try_collect::<()>();
        let events = async { self.split_and_heal(cluster, &record).await.map(|()| has_ended.store(true, Relaxed)) };
        tokio::select! {
            ended = async { tokio::try_join!(loads, events) } => ended.map(drop)?,
            never = report(&record) => match never {},
        }
        let counts = record.into_inner().counts;
        let copies = cluster.wait_for("every counter to be right", || check_replicas(cluster, &counts)).await?;
        let [saved, unknown] =
            [|it: &Count| it.saved, |it: &Count| it.unknown].map(|of| counts.values().map(of).sum::<u64>());
        println!(
            "{copies} copies of counters agree, and have each of {saved} saved increments once; {unknown} were uncertain"
        );
        Ok(())
    }

    async fn split_and_heal(&self, cluster: &Cluster, record: &Mutex<Record>) -> Result<()> {
        let thirds = [Tier::Core, Tier::Field].map(|tier| cluster.names_in(tier).into_iter().skip(2).step_by(3));
        let few = thirds.into_iter().flatten().collect_vec();
        let most = cluster.names().into_iter().filter(|cell| !few.contains(cell)).collect_vec();
        sleep(PERIOD).await;
        iproduct!(&few, &most).for_each(|(one, other)| cluster.relay.separate(one, other, Cut::BlackHole));
        println!("{} cells are cut off", few.len());
        let (apart, began_at) = (sleep(Duration::from_secs(self.seconds)), Instant::now());
        let moves = reshard(cluster, &few).await?;
        println!("every slot was split and {moves} copies were told to move, in {:.0?}", began_at.elapsed());
        apart.await;

        record.lock().counts.values_mut().for_each(|count| count.saved_at_return = count.saved);
        cluster.relay.heal();
        let returned_at = *record.lock().returned_at.insert(Instant::now());
        println!("the links are back");
        wait_for("the sides to merge", PATIENCE, || cluster.wait_until_caught_up()).await?;
        println!("every cell had caught up after {:.1?}", returned_at.elapsed());
        sleep((PROMISED_AFTER + PERIOD).saturating_sub(returned_at.elapsed())).await;
        Ok(())
    }
}

/// Returns how many copies moved. A slot that has no home on this side stays.
async fn reshard(cluster: &Cluster, cut_off: &[String]) -> Result<usize> {
    let mut client = cluster.connect("core-1").await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    for slot in client.slots().await? {
        let middle = u64::from_str_radix(&slot.start, 16)?.midpoint(u64::from_str_radix(&slot.end, 16)?);
        cluster.change_map("core-1", command!["MESH", "SPLIT", slot.id, format!("{middle:016x}")]).await?;
    }
    let mut targets = cluster.names_in(Tier::Core).into_iter().filter(|cell| !cut_off.contains(cell)).cycle();
    let mut moves = 0;
    for mut slot in client.slots().await?.into_iter().filter(|slot| slot.homes.iter().any(|it| !cut_off.contains(it))) {
        for from in slot.homes.clone().into_iter().filter(|home| cut_off.contains(home)) {
            let to = targets.find(|cell| !slot.homes.contains(cell)).expect("they never end");
            cluster.change_map("core-1", command!["MESH", "MOVE", slot.id, from, &to]).await?;
            slot.homes.push(to);
            moves += 1;
        }
    }
    Ok(moves)
}

/// One request in three is a write. A ship must take every write.
async fn send(
    cluster: &Cluster,
    cell: &str,
    keys: &[String],
    rate: u32,
    record: &Mutex<Record>,
    has_ended: &AtomicBool,
) -> Result<()> {
    let is_ship = cluster.names_in(Tier::Field).iter().any(|ship| ship == cell);
    let (mut client, mut ticks) = (cluster.connect(cell).await?, interval(Duration::from_secs(1) / TICKS_PER_SECOND));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while !has_ended.load(Relaxed) {
        ticks.tick().await;
        let choose = |_| (keys.choose(&mut rand::rng()).expect("there are keys"), rand::random_ratio(1, 3));
        let requests = (0..rate.div_ceil(TICKS_PER_SECOND)).map(choose).collect_vec();
        for (key, _) in requests.iter().filter(|(_, is_write)| *is_write) {
            record.lock().counts.entry((*key).clone()).or_default().unknown += 1;
        }
        let commands = requests.iter().map(|(key, is_write)| command![if *is_write { "INCR" } else { "GET" }, key]);
        let sent_at = Instant::now();
        let Ok(replies) = client.pipeline(&commands.collect_vec()).await else {
            // A depot closes the sessions that may have seen a write which only a lost home has.
            ensure!(!is_ship && sent_at.elapsed() < PERIOD, "a session at {cell} broke off");
            *record.lock().replies.entry("closed".into()).or_default() += requests.len() as u64;
            client = cluster.connect(cell).await?;
            continue;
        };
        let mut record = record.lock();
        for ((key, is_write), reply) in requests.into_iter().zip(replies) {
            *record.replies.entry(reply.error_code().unwrap_or("answered").into()).or_default() += 1;
            match is_write {
                true if is_ship && reply.error_code().is_some() => bail!("{cell} refused {key}: {}", render(&reply)),
                true => record.note_write(key, &reply),
                false => record.check_read(key, &reply, sent_at).with_context(|| format!("at {cell}"))?,
            }
        }
    }
    Ok(())
}

async fn report(record: &Mutex<Record>) -> Infallible {
    loop {
        sleep(PERIOD).await;
        let replies = std::mem::take(&mut record.lock().replies);
        println!("  {}", replies.iter().map(|(word, count)| format!("{count} {word}")).join(", "));
    }
}

/// Returns how many copies it read.
async fn check_replicas(cluster: &Cluster, counts: &BTreeMap<String, Count>) -> Result<usize> {
    let locations = cluster.connect("core-1").await?.locate_all(counts.keys()).await?;
    let copies = locations.iter().zip(counts).flat_map(|(at, counter)| at.replicas.iter().map(move |it| (it, counter)));
    let mut agreed = BTreeMap::new();
    for (cell, counters) in copies.clone().into_group_map() {
        let reads = counters.iter().map(|(key, _)| command!["GET", key]).collect_vec();
        let replies = cluster.connect_local(cell).await?.pipeline(&reads).await?;
        for ((key, count), reply) in counters.into_iter().zip(replies) {
            let value = number(&reply)?;
            ensure!(
                (count.saved..=count.saved + count.unknown).contains(&value),
                "{cell} has {value} for {key}, after {count:?}"
            );
            ensure!(*agreed.entry(key).or_insert(value) == value, "{cell} differs from another replica on {key}");
        }
    }
    Ok(copies.count())
}

fn number(reply: &Reply) -> Result<u64> {
    if *reply == Reply::Null { Ok(0) } else { render(reply).parse().with_context(|| render(reply)) }
}
