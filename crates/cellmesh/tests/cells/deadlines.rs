//! A stock client that gets no reply sends its request again. A cell gives it no cause to, and drops the first copy.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, ReplyExt, Shape, command, render};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::data::{Crates, noise, placement, start_unbalanced};
use crate::{plan, start};

const ORDER: [&str; 4] = ["MULTI", "DECRBY {crates}:rice 40", "STRLEN {crates}:manifest", "EXEC"];

/// A field cell that is back with a manifest which its link needs over six seconds for. Returns the home and the other.
async fn behind_a_slow_manifest() -> Result<(Cluster, [String; 2])> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    cluster.run("core-1", "SET {crates}:rice 1000").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    Crates { count: 2000, size_bytes: 2000 }.write(&cluster, "field-1").await?;
    cluster.run("field-1", command!["SET", "{crates}:manifest", noise(0, 170_000)]).await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(20e3), ..Shape::default() });
    cluster.relay.heal();
    let (_, homes, others) = placement(&cluster, "{crates}:rice").await?;
    let is_announced = || async {
        let scan = ["MESH READS STRICT", "SCAN 0 MATCH {crates}*"].map(Command::from);
        let reply = render(&cluster.connect(&homes[0]).await?.pipeline(&scan).await?[1]);
        ensure!(reply.contains("BEHIND"), "SCAN gives {reply}");
        Ok(())
    };
    cluster.wait_for("the backlog to be announced", is_announced).await?;
    Ok((cluster, [homes[0].clone(), others[0].clone()]))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_transaction_never_starts_once_its_client_has_left_or_been_refused() -> Result<()> {
    let (cluster, cells) = behind_a_slow_manifest().await?;
    let order = Vec::from_iter(["MESH READS STRICT"].into_iter().chain(ORDER).map(Command::from));
    for cell in &cells {
        let (mut requests, mut replies) = cluster.connect(cell).await?.split();
        order.iter().chain([&"DECRBY {crates}:rice 1".into()]).for_each(|command| requests.push(command));
        requests.flush().await?;
        replies.next().await?;
        sleep(Duration::from_millis(300)).await;
    }
    let refuse = async |cell: &String| {
        let refusal = render(&cluster.connect(cell).await?.pipeline(&order).await?[ORDER.len()]);
        ensure!(["BEHIND", "UNCERTAIN"].iter().any(|word| refusal.contains(word)), "{cell} gives {refusal}");
        Ok(())
    };
    tokio::try_join!(refuse(&cells[0]), refuse(&cells[1]))?;
    sleep(Duration::from_millis(300)).await;
    cluster.relay.shape("field-1", Shape::default());
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.run(&cells[0], "GET {crates}:rice").await?, "1000");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_cell_drops_the_write_of_a_client_that_gave_up_and_runs_that_of_one_like_nc() -> Result<()> {
    let cluster = start(1, 0).await?;
    let address = cluster.address("core-1")?;
    let (mut impatient, mut brief) = (TcpStream::connect(address).await?, TcpStream::connect(address).await?);
    cluster.pause("core-1")?;
    sleep(Duration::from_millis(100)).await;
    impatient.write_all(b"INCRBY rice 40\r\n").await?;
    sleep(Duration::from_millis(500)).await;
    impatient.shutdown().await?;
    brief.write_all(b"INCRBY rice 1\r\n").await?;
    brief.shutdown().await?;
    cluster.resume("core-1")?;
    let mut replies = String::new();
    impatient.read_to_string(&mut replies).await?;
    brief.read_to_string(&mut replies).await?;
    assert_eq!(replies, ":1\r\n");
    assert_eq!(cluster.run("core-1", "GET rice").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_waited_in_the_socket_until_its_client_is_about_to_send_it_again_does_not_start() -> Result<()> {
    let cluster = start(1, 0).await?;
    let writes = ["INCR rice", "MESH ONCE t INCR rice", "MULTI,INCR rice,EXEC", "INCR rice,INCR rice,INCR rice"];
    let mut clients = Vec::new();
    for (library, writes) in ["redis-py", "go-redis(,go1.22)"].into_iter().cartesian_product(writes) {
        let mut client = cluster.connect("core-1").await?;
        client.run(format!("CLIENT SETINFO LIB-NAME {library}")).await?;
        clients.push((client.split(), writes.split(',').map(Command::from).collect_vec()));
    }
    cluster.pause("core-1")?;
    sleep(Duration::from_millis(100)).await;
    for ((requests, _), writes) in &mut clients {
        writes.iter().for_each(|write| requests.push(write));
        requests.flush().await?;
    }
    sleep(Duration::from_millis(4500)).await;
    cluster.resume("core-1")?;
    for ((_, replies), writes) in &mut clients {
        let mut last = replies.next().await?;
        for _ in 1..writes.len() {
            last = replies.next().await?;
        }
        assert_eq!(last.error_code(), Some("BEHIND"), "{}", render(&last));
    }
    assert_eq!(cluster.run("core-1", "INCR rice").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clean_stop_runs_a_pipeline_only_if_it_answers_all_of_it() -> Result<()> {
    let cluster = &start(1, 0).await?;
    let pipeline = &vec![Command::from("INCR rice"); 3000];
    let count = async |_| {
        let (mut client, mut answered) = (cluster.connect("core-1").await?, 0);
        while client.pipeline(pipeline).await.is_ok_and(|replies| replies.iter().all(|it| it.error_code().is_none())) {
            answered += pipeline.len();
        }
        anyhow::Ok(answered)
    };
    let stop = async {
        let is_loaded = || async {
            ensure!(cluster.run("core-1", "INCRBY rice 0").await?.len() > 5);
            Ok(())
        };
        cluster.wait_for("some pipelines", is_loaded).await?;
        cluster.stop("core-1").await
    };
    let (answered, _) = tokio::try_join!(try_join_all((0..8).map(count)), stop)?;
    cluster.serve("core-1").await?;
    assert_eq!(cluster.run("core-1", "GET rice").await?, answered.iter().sum::<usize>().to_string());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clean_stop_returns_the_jobs_that_a_slow_worker_was_not_sent() -> Result<()> {
    const JOBS: usize = 300;
    let job = "x".repeat(100_000);
    let reply_bytes = format!("${}\r\n{job}\r\n", job.len()).len();
    for core_count in [1, 2] {
        let cluster = start(core_count, 0).await?;
        for _ in 0..JOBS {
            cluster.run("core-1", command!["RPUSH", "jobs", job.clone()]).await?;
        }
        let queued = async || anyhow::Ok(cluster.run("core-1", "LLEN jobs").await?.parse::<usize>()?);
        let mut worker = TcpStream::connect(cluster.address("core-1")?).await?;
        worker.write_all("LPOP jobs\r\n".repeat(JOBS).as_bytes()).await?;
        let has_begun = || async {
            ensure!(queued().await? < JOBS);
            Ok(())
        };
        cluster.wait_for("the first pops", has_begun).await?;
        cluster.stop("core-1").await?;
        let given = worker.read_to_end(&mut Vec::new()).await? / reply_bytes;
        assert!(given < JOBS, "the socket has taken every reply");
        cluster.serve("core-1").await?;
        let are_back = || async {
            let queued = queued().await?;
            ensure!(given + queued == JOBS, "{given} were given and {queued} are queued");
            Ok(())
        };
        cluster.wait_for("the unsent jobs", are_back).await?;
    }
    Ok(())
}

/// Makes syncs hang for as long as a file exists.
const STALLING_DISK: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) {
    while (!access(getenv("STALL"), F_OK)) usleep(10000);
    return ((typeof(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_whose_disk_hangs_says_so_and_keeps_no_client_waiting() -> Result<()> {
    let (cluster, scratch) = (Cluster::provision(plan(1, 0)).await?, tempfile::tempdir()?);
    let [source, library, stall] = ["disk.c", "disk.so", "stall"].map(|name| scratch.path().join(name));
    std::fs::write(&source, STALLING_DISK)?;
    ensure!(
        std::process::Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?.success()
    );
    let mut command = std::process::Command::new(crate::PROGRAM);
    command.env("LD_PRELOAD", library).env("STALL", &stall);
    cluster.spawn_through("core-1", command)?;
    cluster.wait_for_reply("core-1", "SET beans 7", "OK").await?;

    std::fs::write(&stall, "")?;
    let mut client = cluster.connect("core-1").await?;
    let replies = client.pipeline(&["INCRBY rice 40", "GET rice", "GET beans"].map(Command::from)).await?;
    // The manual's `once` for cluster clients takes these words for success.
    assert!(!render(&replies[0]).contains("write has run"));
    let replies = replies.iter().map(|reply| reply.error_code().map_or_else(|| render(reply), str::to_owned));
    assert_eq!(Vec::from_iter(replies), ["UNCERTAIN", "BEHIND", "7"]);
    std::fs::remove_file(&stall)?;
    assert_eq!(client.show("GET rice").await?, "40");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_whose_disk_hangs_is_left_and_shows_as_slow_until_it_recovers() -> Result<()> {
    let mut plan = plan(4, 0);
    plan.cells[1].has_page = true;
    let (cluster, scratch) = (Cluster::provision(plan).await?, tempfile::tempdir()?);
    let (stall, mut command) = (scratch.path().join("stall"), std::process::Command::new(crate::PROGRAM));
    command.env("LD_PRELOAD", crate::shims::compile(STALLING_DISK, scratch.path())?).env("STALL", &stall);
    cluster.spawn_through("core-2", command)?;
    let others = ["core-1", "core-3", "core-4"];
    try_join_all(others.map(|cell| cluster.serve(cell))).await?;
    cluster.wait_until_caught_up().await?;
    let count_all = async |cell: &str| {
        let increments = Vec::from_iter((0..200).map(|index| command!["INCR", format!("{cell}:{index}")]));
        let replies = cluster.connect(cell).await?.pipeline(&increments).await?;
        ensure!(replies.iter().all(|reply| reply.as_integer().is_some()), "{cell} failed an increment");
        Ok(())
    };
    let shows = async |status: &str, state: &str| {
        let mut page = tokio::net::TcpStream::connect(cluster.page_address("core-2")?).await?;
        let (request, mut response) = (b"GET /health HTTP/1.0\r\n\r\n", String::new());
        tokio::io::AsyncWriteExt::write_all(&mut page, request).await?;
        tokio::io::AsyncReadExt::read_to_string(&mut page, &mut response).await?;
        let fleet: serde_json::Value = serde_json::from_str(&cluster.run("core-1", "MESH FLEET").await?)?;
        ensure!(response.contains(status) && fleet[1]["state"] == state, "{response}, {}", fleet[1]);
        Ok(())
    };
    try_join_all(others.map(count_all)).await?;

    std::fs::write(&stall, "")?;
    cluster.wait_for("the other depots to leave it", || try_join_all(others.map(count_all))).await?;
    cluster.wait_for("it to show as slow", || shows(" 503 ", "slow")).await?;
    try_join_all(others.map(count_all)).await?;
    std::fs::remove_file(&stall)?;
    cluster.wait_for("it to show as sound", || shows(" 200 ", "linked")).await
}
