//! A cell that holds much returns with few changes: the time, bytes and CPU that it takes to find them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Command, Cut, Reply, ReplyExt, Shape, command, wait_for};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::time::sleep;

use crate::gauges::Gauges;

const SET: &str = "{east}:crew";
const PIPELINE: usize = 2000;
/// Filling a home with a hundred million keys takes minutes.
const PATIENCE: Duration = Duration::from_secs(3600);
const LOOK_GAP: Duration = Duration::from_millis(20);
/// How long a dark cell's `backlog_bytes` may take to show a write.
const DARK_COUNT_LAG: Duration = Duration::from_secs(6);
const MEGABYTE: f64 = 1e6;

#[derive(clap::Args)]
pub struct Homecoming {
    /// Small keys with one hash tag
    #[arg(long, default_value_t = 2_000_000)]
    held: usize,
    /// How many of them each end changes while the two are apart. Every other one is removed
    #[arg(long, default_value_t = 1000)]
    changed: usize,
    // It gains the case of one large key: a set of 5 million returned in 2.8 s. It is off because many keys are the
    // usual case; turn it on to judge large collections. See journal/journals-of-changes.md.
    /// Use the members of one set, and not keys
    #[arg(long)]
    members: bool,
    // It gains the case of a depot that was down: with 100 million keys it took 23 s. It is off because a ship is the
    // usual case; turn it on to judge restarts in the core. See journal/journals-of-changes.md.
    /// The cell that is away is a second home, on a link with no limits, and it is down meanwhile
    #[arg(long)]
    home: bool,
    /// The ship's link
    #[arg(long, default_value_t = 2.0)]
    link_mbit: f64,
    /// Its round trip
    #[arg(long, default_value_t = 600)]
    round_trip_ms: u64,
}

/// A write that one end makes, and how the other shows that it has arrived.
struct Change {
    write: Command,
    read: Command,
    reply: Reply,
}

impl Homecoming {
    /// Two core cells, with a ship unless one of them is to be away.
    pub fn plan(&self, program: &std::path::Path) -> ClusterPlan {
        let plan = ClusterPlan { copies: Some(if self.home { 2 } else { 1 }), ..ClusterPlan::new(program, 2, 0) };
        if self.home { plan } else { plan.with(CellPlan::field("ship", ["{east}"])) }
    }

    pub async fn measure(&self, cluster: &Cluster) -> Result<()> {
        ensure!(2 * self.changed <= self.held, "the two ends change different keys, so --held must be twice --changed");
        cluster.change_map("core-1", "MESH BALANCE OFF").await?;
        let slot = cluster.slot_of("core-1", SET).await?;
        let (first, second) = if slot.homes[0] == "core-1" { ("core-1", "core-2") } else { ("core-2", "core-1") };
        let (home, away) = if self.home { (first, second) } else { (second, "ship") };
        let started = Instant::now();
        let quarter = |start| run_all(cluster, first, (start..self.held).step_by(4).map(|index| self.fill(index)));
        try_join_all((0..4).map(quarter)).await?;
        wait_for("the cells to be filled", PATIENCE, || cluster.wait_until_caught_up()).await?;
        println!("{} held after {:.0} s", self.held, started.elapsed().as_secs_f64());

        cluster.relay.isolate(away, Cut::Reset);
        let (of_core, of_away) = (self.changes(0), if self.home { Vec::new() } else { self.changes(1) });
        for (cell, changes) in [(first, &of_core), (away, &of_away)] {
            run_all(cluster, cell, changes.iter().map(|change| change.write.clone())).await?;
        }
        if !self.home {
            cluster.change_map(first, command!["MESH", "MOVE", slot.id, first, second]).await?;
            let is_moved = || async {
                let slot = cluster.slot_of(first, SET).await?;
                ensure!(!slot.moving && slot.homes == [second], "it is {slot:?}");
                Ok(())
            };
            wait_for("the slot to move", PATIENCE, is_moved).await?;
        }
        sleep(DARK_COUNT_LAG).await;
        let in_the_dark = Gauges::of(cluster, away).await?.backlog_bytes;
        for cell in cluster.names() {
            cluster.stop(&cell).await?;
        }
        for cell in cluster.names().iter().filter(|cell| *cell != away) {
            cluster.serve(cell).await?;
        }
        wait_for("the home to serve", PATIENCE, || cluster.run(home, command!["EXISTS", SET])).await?;

        if !self.home {
            let round_trip = Duration::from_millis(self.round_trip_ms);
            cluster.relay.shape(away, Shape { bytes_per_second: Some(self.link_mbit * 1e6 / 8.0), round_trip });
        }
        cluster.relay.heal();
        let before = Gauges::of(cluster, home).await?;
        cluster.serve(away).await?;
        let started = Instant::now();
        let shown =
            || try_join_all([wait_until_shown(cluster, away, &of_core), wait_until_shown(cluster, home, &of_away)]);
        // A home that is behind forwards reads, which would cost more than its merge does. So they come afterwards.
        match self.home {
            true => wait_for("the home to catch up", PATIENCE, || cluster.wait_until_caught_up()).await?,
            false => drop(shown().await?),
        }
        let seconds = started.elapsed().as_secs_f64();
        let (at_home, at_away) = (Gauges::of(cluster, home).await?, Gauges::of(cluster, away).await?);
        shown().await?;
        println!(
            "merged in {seconds:.2} s; {} bytes sent and {} received by {away}, which foresaw {in_the_dark} to send",
            at_away.link_bytes_sent, at_away.link_bytes_received
        );
        println!(
            "CPU: {:.2} s at {away}, {:.2} s at {home}",
            at_away.cpu_seconds,
            at_home.cpu_seconds - before.cpu_seconds
        );
        for (cell, gauges) in [(away, at_away), (home, at_home)] {
            let [stored, journal] = [gauges.stored_bytes, gauges.journal_bytes].map(|bytes| bytes as f64 / MEGABYTE);
            println!("{cell} stores {stored:.1} MB, and its journals take {journal:.1} MB");
        }
        try_join_all([away, home].map(|cell| self.check_count(cluster, cell, [&of_core, &of_away]))).await.map(drop)
    }

    fn fill(&self, index: usize) -> Command {
        if self.members { command!["SADD", SET, member(index)] } else { command!["SET", key(index), value(index, 0)] }
    }

    /// Spread evenly over what is held. The two ends share none.
    fn changes(&self, end: usize) -> Vec<Change> {
        let change = |number: usize| {
            let index = number * (self.held / self.changed) + end;
            let (write, read, reply) = match (self.members, number % 2 == 1) {
                (false, false) => (
                    command!["SET", key(index), value(index, 1)],
                    command!["GET", key(index)],
                    Reply::bulk(value(index, 1)),
                ),
                (false, true) => (command!["DEL", key(index)], command!["GET", key(index)], Reply::Null),
                (true, false) => {
                    let new = member(index) + "b";
                    (command!["SADD", SET, &new], command!["SISMEMBER", SET, &new], Reply::Integer(1))
                }
                (true, true) => {
                    (command!["SREM", SET, member(index)], command!["SISMEMBER", SET, member(index)], Reply::Integer(0))
                }
            };
            Change { write, read, reply }
        };
        (0..self.changed).map(change).collect()
    }

    /// Fails if the merge took or brought anything else.
    async fn check_count(&self, cluster: &Cluster, cell: &str, ends: [&[Change]; 2]) -> Result<()> {
        let removed: usize = ends.iter().map(|changes| changes.len() / 2).sum();
        let added = if self.members { ends.iter().map(|changes| changes.len()).sum::<usize>() - removed } else { 0 };
        let count = if self.members { command!["SCARD", SET] } else { command!["DBSIZE"] };
        let found = wait_for("a count", PATIENCE, || cluster.run(cell, &count)).await?;
        ensure!(found == (self.held + added - removed).to_string(), "{cell} has {found}");
        Ok(())
    }
}

fn key(index: usize) -> String {
    format!("{{east}}:pallet:{index}")
}

fn member(index: usize) -> String {
    format!("crew-{index}")
}

fn value(index: usize, version: u64) -> String {
    format!("{:016x}", (2 * index as u64 + version).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub async fn run_all(cluster: &Cluster, cell: &str, mut commands: impl Iterator<Item = Command>) -> Result<()> {
    let mut client = cluster.connect(cell).await?;
    while let page @ [_, ..] = &commands.by_ref().take(PIPELINE).collect_vec()[..] {
        client.pipeline(page).await?.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
    }
    Ok(())
}

/// Reads what the cell stores, a page at a time, until it has shown every change.
async fn wait_until_shown(cluster: &Cluster, cell: &str, changes: &[Change]) -> Result<()> {
    let (mut client, started) = (cluster.connect_local(cell).await?, Instant::now());
    for page in changes.chunks(PIPELINE) {
        let mut unseen = page.iter().collect_vec();
        while !unseen.is_empty() {
            ensure!(started.elapsed() < PATIENCE, "{:?} never arrived at {cell}", unseen[0].write);
            let mut replies =
                client.pipeline(&unseen.iter().map(|it| it.read.clone()).collect_vec()).await?.into_iter();
            unseen.retain(|change| replies.next().as_ref() != Some(&change.reply));
            if !unseen.is_empty() {
                sleep(LOOK_GAP).await;
            }
        }
    }
    Ok(())
}
