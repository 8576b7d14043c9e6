//! What ended actors and map changes leave behind. The last core cell, and field cells that hold everything, are killed
//! again and again while slots split and move, with writes between. The first field cell only watches.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, ReplyExt, Tier, command};
use futures_util::future::try_join_all;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::gauges::{Gauges, rises, spread};

const KEYS: usize = 200;
const WATCHER: &str = "field-1";
/// Each cell raises its own entry over all that it serves within this time, and closes its spare links.
const SETTLING: Duration = Duration::from_secs(70);
const IDLING: Duration = Duration::from_secs(30);
const LONE_WRITES: u32 = 20;
/// Longer than a window, so that each write is a frame of its own.
const WRITE_GAP: Duration = Duration::from_millis(300);
const TIMED_WRITES: u32 = 300;

pub async fn measure(cluster: &Cluster, count: usize) -> Result<()> {
    let last_core = cluster.names_in(Tier::Core).into_iter().skip(1).next_back();
    let restarted = Vec::from_iter(cluster.names_in(Tier::Field).into_iter().skip(1).chain(last_core));
    ensure!(restarted.len() > 1, "churn needs --field 2 or more");
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let mut rounds = 0;
    for cell in cluster.names() {
        increment_all(cluster, &cell).await?;
        rounds += 1;
    }
    println!(
        "restarts and map changes | s | B a frame | idle B/s, field | core | B to link again | B to settle | ms of CPU a frame | actors | B of knowledge | MB"
    );
    let (started, mut done) = (Instant::now(), 0);
    for goal in [0, count] {
        let each = (goal - done).div_ceil(restarted.len());
        let restarts = restarted.iter().map(|cell| async move {
            for _ in 0..each {
                cluster.kill(cell).await?;
                cluster.serve(cell).await?;
                increment_all(cluster, cell).await?;
                outlive_moves(cluster, cell).await?;
            }
            anyhow::Ok(())
        });
        let changes = async {
            for number in done..goal {
                change_a_slot(cluster, number % 2 == 0).await?;
                increment_all(cluster, "core-1").await?;
            }
            Ok(())
        };
        tokio::try_join!(try_join_all(restarts), changes)?;
        rounds += each * restarted.len() + goal - done;
        done = goal;
        print!("{goal} | {:.0} | ", started.elapsed().as_secs_f64());
        report(cluster).await?;
    }
    for key in 0..KEYS {
        cluster.wait_for_reply_everywhere(format!("GET count:{key}").as_str(), &rounds.to_string()).await?;
    }
    println!("every counter is {rounds} at every cell");
    Ok(())
}

/// It returns once another cell has the increments, so that the writer's actor is known there.
async fn increment_all(cluster: &Cluster, cell: &str) -> Result<()> {
    let (mut client, token) = (cluster.connect(cell).await?, rand::random::<u64>());
    let increment = |key| Command::from(format!("MESH ONCE {token}:{key} INCR count:{key}").as_str());
    let mut commands = Vec::from_iter((0..KEYS).map(increment));
    while !commands.is_empty() {
        let mut replies = client.pipeline(&commands).await?.into_iter();
        commands.retain(|_| replies.next().is_some_and(|reply| reply.error_code().is_some()));
    }
    ensure!(client.show("WAIT 1 60000").await? != "0", "{cell} could not pass its writes on");
    Ok(())
}

/// Waits for the moves that are under way to this cell. One that lives a tenth of a second at a time may end none.
async fn outlive_moves(cluster: &Cluster, cell: &str) -> Result<()> {
    let moving = || async {
        let slots = cluster.connect("core-1").await?.slots().await?.into_iter();
        let here = slots.filter(|slot| slot.moving && slot.homes.iter().any(|home| home == cell));
        anyhow::Ok(Vec::from_iter(here.map(|slot| slot.id)))
    };
    let under_way = moving().await?;
    let have_ended = || async {
        ensure!(moving().await?.iter().all(|slot| !under_way.contains(slot)), "slots {under_way:?} are moving");
        Ok(())
    };
    cluster.wait_for(&format!("the moves at {cell} to end"), have_ended).await
}

pub async fn change_a_slot(cluster: &Cluster, is_split: bool) -> Result<()> {
    let slots = cluster.connect("core-1").await?.slots().await?;
    let bounds =
        |start: &str, end: &str| Some((u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?));
    let widest = slots.iter().filter_map(|slot| Some((slot.id, bounds(&slot.start, &slot.end)?)));
    if is_split && let Some((id, (start, end))) = widest.max_by_key(|(_, (start, end))| end - start) {
        return cluster
            .change_map("core-1", command!["MESH", "SPLIT", id, format!("{:016x}", start.midpoint(end))])
            .await;
    }
    let slot = slots.choose(&mut rand::rng()).expect("the ring has a slot");
    let to = cluster.names_in(Tier::Core).into_iter().find(|cell| !slot.homes.contains(cell));
    let Some(to) = to else { anyhow::bail!("churn needs more core cells than copies") };
    cluster.move_slot("core-1", slot.id, &slot.homes[rand::random_range(0..slot.homes.len())], &to).await
}

async fn report(cluster: &Cluster) -> Result<()> {
    let bytes = |cell: &Gauges| (cell.link_bytes_sent + cell.link_bytes_received) as f64;
    let all = || async { try_join_all(cluster.names().iter().map(|cell| Gauges::of(cluster, cell))).await };
    let cores = cluster.names_in(Tier::Core).len();
    cluster.wait_until_caught_up().await?;
    cluster.stop(WATCHER).await?;
    cluster.serve(WATCHER).await?;
    cluster.wait_until_caught_up().await?;
    let linking = bytes(&Gauges::of(cluster, WATCHER).await?);
    let mut watcher = cluster.connect(WATCHER).await?;
    watcher.run("SET probe 0").await?;
    sleep(SETTLING).await;

    let calm = all().await?;
    let settling = bytes(&calm[cores]) - linking;
    sleep(IDLING).await;
    let idle = all().await?;
    let idle_rates = Vec::from_iter(rises(&calm, &idle, bytes).iter().map(|rise| rise / IDLING.as_secs_f64()));
    for _ in 0..LONE_WRITES {
        watcher.run("SET probe 1").await?;
        sleep(WRITE_GAP).await;
    }
    let written = all().await?;
    let frame = rises(&idle, &written, bytes)[cores] / f64::from(LONE_WRITES);
    for _ in 0..TIMED_WRITES {
        watcher.run("SET probe 2").await?;
        watcher.run("WAIT 1 10000").await?;
    }
    let cpu_ms =
        rises(&written, &all().await?, |cell| cell.cpu_seconds).iter().sum::<f64>() * 1e3 / f64::from(TIMED_WRITES);
    let most_at_a_core = |gauge: fn(&Gauges) -> u64| idle[..cores].iter().map(gauge).max().unwrap_or(0);
    let (knowledge, memory) = (most_at_a_core(|cell| cell.knowledge_bytes), most_at_a_core(|cell| cell.memory_bytes));
    let (field_idle, core_idle) = (idle_rates[cores], spread(idle_rates[..cores].to_vec()).0);
    print!("{frame:.0} | {field_idle:.0} | {core_idle:.0} | {linking:.0} | {settling:.0} | ");
    println!("{cpu_ms:.2} | {} | {knowledge} | {}", most_at_a_core(|cell| cell.known_actors), memory / 1_000_000);
    Ok(())
}
