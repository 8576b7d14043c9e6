//! Sessions at a cell that forwards, while the homes of their keys die, part and move.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{
    CellPlan, Client, Cluster, ClusterPlan, Command, Cut, ReplyExt, Shape, command, may_fail, render,
};
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::data::{Crates, placement, run_all, start_unbalanced};
use crate::plan;

pub async fn wait_until_cut_off(cluster: &Cluster, cell: &str, others: &[String]) -> Result<()> {
    let is_cut_off = || async {
        let status: Value = serde_json::from_str(&cluster.run(cell, "MESH STATUS").await?)?;
        let mut links = status["links"].as_array().into_iter().flatten();
        ensure!(!links.any(|link| link["up"] == true && others.iter().any(|other| link["cell"] == **other)));
        Ok(())
    };
    cluster.wait_for(&format!("{cell} to lose {others:?}"), is_cut_off).await
}

/// Cuts the homes of `{k}` off from each other, writes `{k}:a` through a cell that is none, and returns that cell, the
/// home that has the write, and the writer's connection.
async fn with_a_write_at_one_home(cluster: &Cluster) -> Result<(String, String, Client)> {
    let (_, homes, others) = placement(cluster, "{k}").await?;
    cluster.run(&others[0], "SET {k}:a old").await?;
    cluster.wait_until_caught_up().await?;
    for (index, home) in homes.iter().enumerate() {
        cluster.relay.bar_dials(home, &others[0]);
        homes[..index].iter().for_each(|other| cluster.relay.separate(home, other, Cut::Reset));
    }
    for home in &homes {
        wait_until_cut_off(cluster, home, &homes).await?;
    }
    let (mut writer, mut holders) = (cluster.connect(&others[0]).await?, Vec::new());
    writer.run("SET {k}:a new").await?;
    for home in homes {
        let is_new = cluster.connect_local(&home).await?.show("GET {k}:a").await? == "new";
        holders.extend(is_new.then_some(home));
    }
    let [home] = &holders[..] else { bail!("the write is at {holders:?}") };
    Ok((others[0].clone(), home.clone(), writer))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_dies_silently_ends_only_the_sessions_that_saw_its_last_write() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 3).await?;
    let forwarder = placement(&cluster, "{k}").await?.2.remove(0);
    let mut earlier = cluster.connect(&forwarder).await?;
    earlier.run("GET {k}:a").await?;
    let (_, home, writer) = with_a_write_at_one_home(&cluster).await?;
    cluster.pause(&home)?;
    // The signal takes a moment to stop all its threads.
    while timeout(Duration::from_millis(200), cluster.run(&home, "PING")).await.is_ok() {}
    // The write is in reach until the home has been silent for a request's whole wait.
    let mut read = earlier.show("GET {k}:a").await?;
    if read.starts_with("BEHIND") {
        read = earlier.show("GET {k}:a").await?;
    }
    assert_eq!(read, "old");
    let (_requests, mut replies) = writer.split();
    ensure!(replies.next().await.is_err(), "the idle writer is closed without asking");

    cluster.resume(&home)?;
    cluster.relay.heal();
    cluster.wait_for_reply(&forwarder, "GET {k}:a", "new").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_restarts_still_shows_the_writes_that_it_forwarded() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 3).await?;
    let (_, homes, others) = placement(&cluster, "{k}").await?;
    // The write goes to another home than the one that the cell prefers.
    let (_, preferred, _) = with_a_write_at_one_home(&cluster).await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.relay.separate(&others[0], &preferred, Cut::Reset);
    // A write that is forwarded into the cut would rightly get `UNCERTAIN`.
    wait_until_cut_off(&cluster, &others[0], std::slice::from_ref(&preferred)).await?;
    let (forwarder, home, _) = with_a_write_at_one_home(&cluster).await?;
    ensure!(home != preferred && homes.contains(&home));
    cluster.kill(&forwarder).await?;
    cluster.relay.reunite(&forwarder, &preferred);
    cluster.serve(&forwarder).await?;
    for _ in 0..10 {
        assert_eq!(cluster.run(&forwarder, "GET {k}:a").await?, "new");
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

/// Increments a key, connecting anew as a pool does, until twenty in a row are answered after it has been told to stop.
/// Returns how many were answered, and how many may have run besides.
async fn keep_counting(cluster: &Cluster, cell: &str, key: String, stop: &AtomicBool) -> Result<[i64; 2]> {
    let [mut answered, mut unsure, mut lately] = [0; 3];
    while lately < 20 {
        let (mut client, mut seen) = (cluster.connect(cell).await?, 0);
        while lately < 20 {
            let may_stop = stop.load(Ordering::Relaxed);
            let Ok(reply) = client.call(command!["INCR", key]).await else { break };
            if let Some(count) = reply.as_integer() {
                ensure!(count > seen, "{key} went back from {seen} to {count} in one session");
                (seen, answered, lately) = (count, answered + 1, lately + i64::from(may_stop));
            } else {
                println!("{key} at {cell}: {}", render(&reply));
                (unsure, lately) = (unsure + i64::from(reply.error_code() == Some("UNCERTAIN")), 0);
            }
        }
    }
    Ok([answered, unsure])
}

/// How soon they are served again is tested on a simulated clock, in `witnesses::` of `crates/core/session`.
#[tokio::test(flavor = "multi_thread")]
async fn pools_outlive_a_home_and_nothing_runs_that_was_not_answered() -> Result<()> {
    let cluster = start_unbalanced(5, 0, 3).await?;
    let (stop, keys) = (AtomicBool::new(false), Vec::from_iter((0..32).map(|index| format!("count:{index}"))));
    let pool = try_join_all(keys.iter().map(|key| keep_counting(&cluster, "core-1", key.clone(), &stop)));
    let pool = async { tokio::time::timeout(cellmesh_harness::PATIENCE, pool).await? };
    let outage = async {
        sleep(Duration::from_secs(1)).await;
        cluster.relay.isolate("core-5", Cut::BlackHole);
        sleep(Duration::from_secs(5)).await;
        stop.store(true, Ordering::Relaxed);
        Ok(())
    };
    let (counts, ()) = tokio::try_join!(pool, outage)?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    for (key, [answered, unsure]) in keys.iter().zip(counts) {
        let is_exact = || async {
            let count: i64 = cluster.run("core-1", command!["GET", key]).await?.parse()?;
            ensure!((answered..=answered + unsure).contains(&count), "{key} is {count}, after {answered} answers");
            Ok(())
        };
        cluster.wait_for("every answered increment to count once", is_exact).await?;
    }
    Ok(())
}

/// Reads the next of a returning cell's keys and writes a fresh one, until told to stop.
async fn keep_reading(cluster: &Cluster, cell: &str, stop: &AtomicBool) -> Result<()> {
    let (mut client, mut shown) = (cluster.connect(cell).await?, Vec::new());
    for turn in (0..).take_while(|_| !stop.load(Ordering::Relaxed)) {
        let key = Crates::key(turn % 20);
        let is_there = client.run(command!["STRLEN", key]).await?.as_integer() > Some(0);
        ensure!(is_there || !shown.contains(&key), "{key} has gone again at {cell}");
        shown.extend(is_there.then_some(key));
        let count = client.run(command!["INCR", format!("{{crates}}:fresh:{cell}")]).await?.as_integer();
        ensure!(count == Some(turn as i64 + 1), "increment {turn} at {cell} gave {count:?}");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_behind_a_backlog_refuses_nothing() -> Result<()> {
    let cluster = start_unbalanced(5, 1, 2).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    Crates { count: 20_000, size_bytes: 2000 }.write(&cluster, "field-1").await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(125e3), round_trip: Duration::from_millis(50) });
    cluster.relay.heal();
    let (slot, stop) = (placement(&cluster, "{crates}").await?.0, AtomicBool::new(false));
    let cores = cluster.names_in(cellmesh_harness::Tier::Core);
    let readers = try_join_all(cores.iter().map(|cell| keep_reading(&cluster, cell, &stop)));
    let moves = async {
        for _ in 0..2 {
            sleep(Duration::from_secs(3)).await;
            cluster.move_to_other_homes("core-1", slot).await?;
        }
        sleep(Duration::from_secs(3)).await;
        stop.store(true, Ordering::Relaxed);
        Ok(())
    };
    tokio::try_join!(readers, moves).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_on_one_tag_runs_after_the_tag_was_split_and_moved() -> Result<()> {
    let cluster =
        Cluster::start(ClusterPlan { copies: Some(1), ..plan(3, 0).with(CellPlan::field("ship", ["{own}"])) });
    let cluster = cluster.await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let keys = Vec::from_iter((0..20).map(|index| format!("{{stock}}:{index}")));
    run_all(&cluster, "core-1", keys.iter().map(|key| command!["SET", key, 0])).await?;
    let mut positions = Vec::from_iter(cluster.connect("core-1").await?.locate_all(&keys).await?);
    positions.sort_by(|left, right| left.position.cmp(&right.position));
    for (round, cell) in (1..).zip(["ship", "core-1"]) {
        let (slot, homes, others) = placement(&cluster, &keys[0]).await?;
        cluster.change_map("core-1", command!["MESH", "SPLIT", slot, positions[10].position]).await?;
        cluster.move_slot("core-1", slot, &homes[0], &others[0]).await?;
        let steps = keys.iter().map(|key| command!["INCR", key]);
        let transaction = Vec::from_iter([Command::from("MULTI")].into_iter().chain(steps).chain(["EXEC".into()]));
        let reply = cluster.connect(cell).await?.pipeline(&transaction).await?.pop().context("no reply")?;
        assert_eq!(render(&reply), format!("{:?}", [round; 20]));
        cluster.wait_until_caught_up().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_script_reaches_undeclared_keys_after_their_tag_was_split_and_moved() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 1).await?;
    let keys = ["{stock}:water", "{stock}:tents"].map(String::from);
    let places = cluster.connect("core-1").await?.locate_all(&keys).await?;
    let last = places.into_iter().map(|place| place.position).max().context("no keys")?;
    for (round, cell) in (1..).zip(cluster.names()) {
        let (slot, homes, others) = placement(&cluster, &keys[0]).await?;
        cluster.change_map("core-1", command!["MESH", "SPLIT", slot, last]).await?;
        cluster.move_slot("core-1", slot, &homes[0], &others[0]).await?;
        cluster.wait_until_caught_up().await?;
        let call = command!["EVAL", "return redis.call('INCR', ARGV[1])", 1, keys[0], keys[1]];
        assert_eq!(cluster.run(&cell, call).await?, round.to_string());
        assert_eq!(cluster.run(&cell, command!["GET", keys[1]]).await?, round.to_string());
        cluster.wait_until_caught_up().await?;
    }
    Ok(())
}

/// Such a transaction asks the map to make its tag whole, which takes 15 s to fail without a majority.
#[tokio::test]
async fn a_transaction_on_a_split_tag_holds_up_nothing_while_the_map_has_no_majority() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 1).await?;
    let keys = ["{stock}:water", "{stock}:tents"].map(String::from);
    let mut client = cluster.connect("core-1").await?;
    let last = client.locate_all(&keys).await?.into_iter().map(|place| place.position).max().context("no keys")?;
    let (slot, homes, _) = placement(&cluster, &keys[0]).await?;
    if homes != ["core-4"] {
        cluster.move_slot("core-1", slot, &homes[0], "core-4").await?;
    }
    cluster.change_map("core-1", command!["MESH", "SPLIT", slot, last]).await?;
    cluster.wait_until_caught_up().await?;
    try_join_all(["core-2", "core-3"].map(|cell| cluster.kill(cell))).await?;

    let pipeline = ["MULTI", "INCR {stock}:water", "INCR {stock}:tents", "EXEC", "MESH READS LOCAL"].map(Command::from);
    let replies = timeout(Duration::from_secs(10), client.pipeline(&pipeline)).await??;
    assert_eq!([render(&replies[3]), render(&replies[4])], ["[1, 1]", "OK"]);
    Ok(())
}

const FAR_VALUE_BYTES: u64 = 20_000;

/// A ship behind a link of this shape, and the values of `far:0` and so on, which it does not hold.
async fn with_far_values(shape: Shape, count: u64) -> Result<(Cluster, Vec<String>)> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{own}"]))).await?;
    let draw = |_| String::from_iter((0..FAR_VALUE_BYTES).map(|_| rand::random_range('a'..='z')));
    let values = Vec::from_iter((0..count).map(draw));
    let mut client = cluster.connect("core-1").await?;
    for (index, value) in values.iter().enumerate() {
        assert_eq!(client.show(format!("SET far:{index} {value}")).await?, "OK");
    }
    // A link remembers its old rate for up to 20 s, so this one begins anew.
    cluster.kill("ship").await?;
    cluster.relay.shape("ship", shape);
    cluster.serve("ship").await?;
    cluster.wait_for_reply("ship", "GET far:0", &values[0]).await?;
    Ok((cluster, values))
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_ask_for_more_than_a_link_carries_share_it() -> Result<()> {
    const READERS: usize = 8;
    const PIPELINE: usize = 10;
    const ROUNDS: usize = 3;
    let (cluster, values) = with_far_values(crate::leaving::SLOW, 1).await?;
    let read = async |_| {
        let (mut client, mut count) = (cluster.connect("ship").await?, 0);
        for _ in 0..ROUNDS {
            let replies = client.pipeline(&vec![Command::from("GET far:0"); PIPELINE]).await?;
            count += replies.iter().filter(|reply| render(reply) == values[0]).count();
        }
        anyhow::Ok(count)
    };
    let counts = try_join_all((0..READERS).map(read)).await?;
    ensure!(counts.iter().sum::<usize>() > READERS * ROUNDS * PIPELINE / 2, "the readers got {counts:?} values");
    Ok(())
}

/// How many values forty readers get while a far link of this rate carries so many.
async fn values_read_over_a_far_link(bytes_per_second: f64, carried_values: u64) -> Result<u64> {
    let shape = Shape { round_trip: Duration::from_millis(600), bytes_per_second: Some(bytes_per_second) };
    // A link's compression may remember a value that it has just carried, so each read asks for another.
    let (cluster, values) = with_far_values(shape, 2 * carried_values).await?;
    let asked = AtomicUsize::new(1);
    let carried = || {
        let traffic = cluster.relay.traffic("ship");
        (traffic.sent_bytes + traffic.received_bytes) / FAR_VALUE_BYTES
    };
    let read = async |index: u32| {
        sleep(Duration::from_millis(50) * index).await;
        let (mut client, mut count) = (cluster.connect("ship").await?, 0);
        while carried() < carried_values {
            let next = asked.fetch_add(1, Ordering::Relaxed) % values.len();
            count += u64::from(client.show(format!("GET far:{next}")).await? == values[next]);
        }
        anyhow::Ok(count)
    };
    Ok(try_join_all((0..40).map(read)).await?.into_iter().sum())
}

#[tokio::test(flavor = "multi_thread")]
async fn most_values_that_cross_a_far_link_are_read_though_it_has_too_many_readers() -> Result<()> {
    const CARRIED_VALUES: u64 = 300;
    let count = values_read_over_a_far_link(250e3, CARRIED_VALUES).await?;
    ensure!(count > CARRIED_VALUES / 2, "the readers got {count} of {CARRIED_VALUES} values");
    Ok(())
}

/// A known bug: see `journal/bugs/merges-6-forwarded-reads-collapse.md`.
#[tokio::test(flavor = "multi_thread")]
async fn few_values_that_cross_a_thin_far_link_come_too_late() -> Result<()> {
    const CARRIED_VALUES: u64 = 60;
    let count = values_read_over_a_far_link(50e3, CARRIED_VALUES).await?;
    let is_served = count > CARRIED_VALUES * 3 / 4;
    may_fail("in time", is_served.then_some(()).with_context(|| format!("{count} of {CARRIED_VALUES} came in time")))
}

/// Nine busy links that are 2 ms long make the first depot keep a beat.
#[tokio::test(flavor = "multi_thread")]
async fn pipelines_through_a_depot_with_many_busy_links_run_in_order() -> Result<()> {
    let cluster = Cluster::provision(plan(10, 0)).await?;
    let shape = Shape { bytes_per_second: None, round_trip: Duration::from_millis(1) };
    cluster.names().iter().for_each(|cell| cluster.relay.shape(cell, shape));
    cluster.serve_all().await?;
    let count = async |client_number: usize| {
        let mut client = cluster.connect("core-1").await?;
        let keys = (0..20).map(|number| format!("count:{client_number}:{number}"));
        let requests = Vec::from_iter(keys.flat_map(|key| [command!["INCR", &key], command!["GET", &key]]));
        for round in 1..=100 {
            let replies = Vec::from_iter(client.pipeline(&requests).await?.iter().map(render));
            ensure!(replies.iter().all(|reply| *reply == round.to_string()), "round {round} gave {replies:?}");
        }
        Ok(())
    };
    try_join_all((0..8).map(count)).await.map(drop)
}
