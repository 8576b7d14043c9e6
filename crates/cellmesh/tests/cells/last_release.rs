//! The last release and this build serve one cluster together. `CELLMESH` names the last release's program.

use std::env;
use std::process::Command as Process;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Command, Cut, PATIENCE, render};
use itertools::{Itertools, iproduct};
use tokio::time::timeout;

use crate::cluster_clients::run_at_leader;
use crate::data::noise;

/// Returns its key's new count, and publishes its argument.
const COUNT_AND_PUBLISH: &str = "redis.call('PUBLISH', 'news', ARGV[1]) return redis.call('INCR', KEYS[1])";
/// Enough for each depot to be a home of some, and to forward others.
const TAGS: [&str; 6] = ["{a}", "{b}", "{c}", "{d}", "{e}", "{f}"];
const HALF: [&str; 3] = ["core-1", "core-3", "field-1"];

#[derive(Clone, Copy)]
enum Program {
    Last,
    This,
}

async fn restart(cluster: &Cluster, cells: &[impl AsRef<str>], program: Program) -> Result<()> {
    for cell in cells.iter().map(AsRef::as_ref) {
        ensure!(cluster.stop(cell).await?.success(), "{cell} failed");
        match program {
            Program::Last => cluster.spawn(cell)?,
            Program::This => cluster.spawn_through(cell, Process::new(env!("CARGO_BIN_EXE_cellmesh")))?,
        }
        cluster.wait_until_caught_up().await?;
    }
    Ok(())
}

/// Sends a command again only while the reply says that it did not run.
async fn run(cluster: &Cluster, cell: &str, command: impl Into<Command>) -> Result<String> {
    let command = command.into();
    let attempt = || async {
        let reply = cluster.connect(cell).await?.show(command.clone()).await?;
        ensure!(!["NOTREADY", "BEHIND", "OVERLOAD"].iter().any(|code| reply.starts_with(code)), "{reply}");
        Ok(reply)
    };
    cluster.wait_for(&format!("{cell} to take a command"), attempt).await
}

async fn expect(cluster: &Cluster, cell: &str, command: String, due: &str) -> Result<()> {
    let reply = run(cluster, cell, command.as_str()).await?;
    ensure!(reply == due, "{command:.80} at {cell} gave {reply}, not {due}");
    Ok(())
}

async fn everywhere(cluster: &Cluster, read: String, due: impl ToString) -> Result<()> {
    cluster.wait_for_reply_everywhere(read.as_str(), &due.to_string()).await
}

/// Each cell writes keys of each kind that begin with `at`, and each then shows them all.
async fn check_values(cluster: &Cluster, at: &str) -> Result<()> {
    let cells = cluster.names();
    for cell in &cells {
        run(cluster, cell, format!("MESH ONCE {at}{cell} INCR {at}count").as_str()).await?;
        run(cluster, cell, format!("MESH ONCE {at}{cell} INCR {at}count").as_str()).await?;
        run(cluster, cell, format!("XADD {at}events * from {cell}").as_str()).await?;
        run(cluster, cell, format!("RPUSH {at}jobs {cell}").as_str()).await?;
        expect(cluster, cell, format!("HSET crate:{at}{cell} weight 1"), "1").await?;
    }
    for read in [format!("GET {at}count"), format!("XLEN {at}events"), format!("LLEN {at}jobs")] {
        everywhere(cluster, read, cells.len()).await?;
    }
    expect(cluster, &cells[0], format!("XGROUP CREATE {at}events clerks 0"), "OK").await?;
    expect(cluster, &cells[1], format!("SET {at}lock first NX"), "OK").await?;
    everywhere(cluster, format!("GET {at}lock"), "first").await?;
    for (index, cell) in cells.iter().enumerate() {
        let has_seen_the_others = || async {
            let pending = cluster.run(cell, format!("XPENDING {at}events clerks").as_str()).await?;
            ensure!(pending.starts_with(&format!("[{index},")), "{pending}");
            Ok(())
        };
        cluster.wait_for("the group", has_seen_the_others).await?;
        cluster.wait_for_reply(cell, format!("LLEN {at}jobs").as_str(), &(cells.len() - index).to_string()).await?;
        run(cluster, cell, format!("XREADGROUP GROUP clerks {cell} COUNT 1 STREAMS {at}events >").as_str()).await?;
        run(cluster, cell, format!("LPOP {at}jobs").as_str()).await?;
        expect(cluster, cell, format!("SET {at}lock second NX"), "nil").await?;
    }
    everywhere(cluster, format!("LLEN {at}jobs"), 0).await
}

/// A subscriber at each cell hears once what a client and a script publish at each.
async fn check_messages(cluster: &Cluster) -> Result<()> {
    let mut subscribers = Vec::new();
    for cell in cluster.names() {
        let mut client = cluster.connect(&cell).await?;
        client.run("SUBSCRIBE news").await?;
        subscribers.push((cell, client.split()));
    }
    for (cell, tag) in iproduct!(cluster.names(), TAGS.map(Some).into_iter().chain([None])) {
        let text = format!("{cell}{}", tag.unwrap_or_default());
        let command = match tag {
            Some(tag) => Command::from("EVAL").with(COUNT_AND_PUBLISH).with("1").with(tag),
            None => Command::from("PUBLISH news"),
        };
        let reply = run(cluster, &cell, command.with(&text)).await?;
        ensure!(reply.parse::<u64>().is_ok(), "{reply}");
        for (hearer, (_, replies)) in &mut subscribers {
            let heard = timeout(PATIENCE, replies.next()).await.with_context(|| format!("{hearer} lacks {text}"))??;
            ensure!(render(&heard) == format!("[message, news, {text}]"), "{hearer} heard {heard:?}, not {text}");
        }
    }
    Ok(())
}

/// The field cells that hold keys write theirs in the dark.
async fn check_large_values(cluster: &Cluster, round: usize) -> Result<()> {
    let writers = ["core-1", "core-2", "field-1", "field-2"];
    let photo = |index| noise(round * writers.len() + index, 3 << 20);
    writers[2..].iter().for_each(|cell| cluster.relay.isolate(cell, Cut::Reset));
    for (index, cell) in writers.iter().enumerate() {
        expect(cluster, cell, format!("SET photo:{index} {}", photo(index)), "OK").await?;
    }
    cluster.relay.heal();
    for index in 0..writers.len() {
        everywhere(cluster, format!("GET photo:{index}"), photo(index)).await?;
    }
    cluster.wait_until_caught_up().await
}

async fn check_cluster_ports(cluster: &Cluster, round: usize) -> Result<()> {
    for key in TAGS.map(|tag| format!("{tag}{round}:led")) {
        for count in 1..=5 {
            assert_eq!(run_at_leader(cluster, &key, &format!("INCR {key}")).await?, count.to_string());
        }
        everywhere(cluster, format!("GET {key}"), 5).await?;
    }
    Ok(())
}

async fn check_all(cluster: &Cluster, round: usize) -> Result<()> {
    let (cells, operator) = (cluster.names(), ["core-1", "core-2"][round % 2]);
    cluster.change_map(operator, format!("ACL SETUSER clerk on resetpass >word-{round} ~* +@all").as_str()).await?;
    cluster.change_map(operator, format!("MESH PRIORITY {} 5", TAGS[round]).as_str()).await?;
    let prefixes = TAGS.map(|tag| format!("{tag}{round}:"));
    futures_util::future::try_join_all(prefixes.iter().map(|at| check_values(cluster, at))).await?;
    cluster.move_to_other_homes(operator, cluster.slot_of(operator, TAGS[round]).await?.id).await?;
    check_large_values(cluster, round).await?;
    check_cluster_ports(cluster, round).await?;
    check_messages(cluster).await?;
    let crates = (round + 1) * cells.len() * TAGS.len();
    everywhere(cluster, "FT.SEARCH crates * LIMIT 0 0".into(), format!("[{crates}]")).await?;
    everywhere(cluster, format!("AUTH clerk word-{round}"), "OK").await?;
    for cell in &cells {
        let mut client = cluster.connect(cell).await?;
        client.run(format!("AUTH clerk word-{round}").as_str()).await?;
        for at in &prefixes {
            assert_eq!(client.show(format!("GET {at}count").as_str()).await?, cells.len().to_string());
        }
        let log = cluster.log(cell)?;
        let is_of_misreading = |line: &&str| {
            ["malformed", "cut short", "broke the link protocol", "bad sync message", "voucher"]
                .iter()
                .any(|it| line.contains(it))
        };
        let complaints = log.lines().filter(is_of_misreading).join("\n");
        ensure!(complaints.is_empty(), "{cell} was sent what it cannot read:\n{complaints}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the last release's program"]
async fn cells_of_the_last_release_work_with_these_at_each_stage_of_an_upgrade() -> Result<()> {
    let program = env::var_os("CELLMESH").context("set CELLMESH to the last release's program")?;
    let thin = |name| CellPlan::field(name, [TAGS[0]]);
    let cluster = &Cluster::start(ClusterPlan::new(program, 4, 2).with(thin("thin-1")).with(thin("thin-2"))).await?;
    cluster.change_map("core-1", "FT.CREATE crates ON HASH PREFIX 1 crate: SCHEMA weight NUMERIC").await?;
    check_all(cluster, 0).await.context("before the upgrade")?;

    restart(cluster, &[&HALF[..], &["thin-1"]].concat(), Program::This).await?;
    check_all(cluster, 1).await.context("with half of the cells upgraded")?;

    restart(cluster, &["core-2", "core-4", "field-2"], Program::This).await?;
    check_all(cluster, 2).await.context("with the core upgraded")?;

    restart(cluster, &HALF, Program::Last).await?;
    check_all(cluster, 3).await.context("after the first half has gone back")?;

    restart(cluster, &[&HALF[..], &["thin-2"]].concat(), Program::This).await?;
    cluster.wait_for("the finish", || cluster.run("core-1", "MESH UPGRADE FINISH")).await?;
    check_all(cluster, 4).await.context("after the finish")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the last release's program"]
async fn a_ship_that_is_upgraded_in_the_dark_knows_which_of_its_writes_it_had_sent() -> Result<()> {
    const SHIP: &str = "field-1";
    let program = env::var_os("CELLMESH").context("set CELLMESH to the last release's program")?;
    let cluster = &Cluster::start(ClusterPlan::new(program, 1, 1)).await?;
    run(cluster, SHIP, "MSET sent 1 gone 1 removed 1").await?;
    run(cluster, SHIP, "DEL gone").await?;
    cluster.wait_until_caught_up().await?;
    // The note of what the core has confirmed is saved within this time.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run(cluster, SHIP, "SET unsent 1").await?;
    run(cluster, SHIP, "DEL removed").await?;
    cluster.kill(SHIP).await?;
    cluster.spawn_through(SHIP, Process::new(env!("CARGO_BIN_EXE_cellmesh")))?;
    expect(cluster, SHIP, "MESH SENT sent gone never unsent removed".into(), "[1, 1, 1, 0, 0]").await
}
