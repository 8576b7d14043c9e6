//! The core decides in one place.

use std::cell::Cell;
use std::time::Instant;

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, render};
use futures_util::future::try_join_all;
use itertools::Itertools;

use crate::scripts::start_spread;
use crate::start;

async fn connect_all(cluster: &Cluster, cells: &[String]) -> Result<Vec<Client>> {
    try_join_all(cells.iter().map(|cell| cluster.connect(cell))).await
}

/// Has all clients try for one lock, and each push and pop a job, at once. Returns the jobs.
async fn race(clients: &mut [Client], tag: &str, round: usize) -> Result<Vec<String>> {
    let tries = clients.iter_mut().enumerate().map(async |(index, client)| {
        let lines =
            [format!("SET {tag}{round} 1 NX"), format!("RPUSH {tag}jobs {round}.{index}"), format!("LPOP {tag}jobs")];
        client.pipeline(&lines.map(Command::from)).await
    });
    let replies = try_join_all(tries).await?;
    let winners = replies.iter().filter(|replies| render(&replies[0]) == "OK").count();
    ensure!(winners <= 1, "round {round} has {winners} winners");
    ensure!(winners == 1 && !replies.iter().flatten().any(|reply| reply.is_error()), "round {round}: {replies:?}");
    Ok(replies.iter().map(|replies| render(&replies[2])).collect())
}

/// Races at these cells for as long as the event takes, and a little longer.
async fn race_during(
    cluster: &Cluster,
    cells: &[String],
    tags: &[&str],
    event: impl Future<Output = Result<()>>,
) -> Result<()> {
    let mut clients = connect_all(cluster, cells).await?;
    let rounds_left = Cell::new(usize::MAX);
    let racing = async {
        let mut jobs = Vec::new();
        for (round, tag) in
            tags.iter().cycle().enumerate().take_while(|_| rounds_left.replace(rounds_left.get() - 1) > 1)
        {
            jobs.extend(race(&mut clients, tag, round).await?);
        }
        let wrong = jobs.iter().duplicates().chain(jobs.iter().filter(|job| *job == "nil")).collect_vec();
        ensure!(wrong.is_empty(), "of {} pops, these were wrong: {wrong:?}", jobs.len());
        Ok(())
    };
    tokio::try_join!(racing, async { event.await.map(|()| rounds_left.set(50)) }).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn one_cell_wins_each_lock_and_each_job_while_their_slot_moves() -> Result<()> {
    let cluster = start_spread().await?;
    let moves = async {
        let first = cluster.slot_of("core-1", "{east}").await?;
        let mut spare = cluster.names().into_iter().find(|cell| cell != "ship" && !first.homes.contains(cell)).unwrap();
        for home in first.homes {
            cluster.move_slot("core-1", first.id, &home, &std::mem::replace(&mut spare, home.clone())).await?;
        }
        Ok(())
    };
    race_during(&cluster, &cluster.names(), &["{east}"], moves).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_cell_wins_each_lock_and_each_job_while_a_leader_stops_and_starts() -> Result<()> {
    let cluster = start_spread().await?;
    let others = cluster.names().into_iter().filter(|cell| cell != "core-2").collect_vec();
    let tags = (0..24).map(|number| format!("{{{number}}}")).collect_vec();
    let restart = async {
        cluster.stop("core-2").await?;
        cluster.serve("core-2").await?;
        cluster.wait_until_caught_up().await
    };
    race_during(&cluster, &others, &tags.iter().map(String::as_str).collect_vec(), restart).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_update_under_watch_is_lost_between_cells() -> Result<()> {
    let cluster = start_spread().await?;
    let adders = connect_all(&cluster, &cluster.names()).await?.into_iter().map(async |mut client| {
        let mut commits = 0;
        while commits < 10 {
            client.run("WATCH {east}n").await?;
            let number: u64 = client.show("GET {east}n").await?.parse().unwrap_or(0);
            let steps = ["MULTI".to_owned(), format!("SET {{east}}n {}", number + 1), "EXEC".to_owned()];
            commits += usize::from(render(&client.pipeline(&steps.map(Command::from)).await?[2]) == "[OK]");
        }
        anyhow::Ok(())
    });
    try_join_all(adders).await?;
    cluster.wait_for_reply_everywhere("GET {east}n", "50").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_that_is_cut_off_has_its_results_and_decides_by_itself_in_time() -> Result<()> {
    let cluster = start(3, 0).await?;
    cluster.wait_until_caught_up().await?;
    let mut client = cluster.connect("core-1").await?;
    for key in 0..12 {
        client.run(format!("SET {key} first NX")).await?;
    }
    cluster.relay.isolate("core-1", Cut::Reset);
    let cut_at = Instant::now();
    crate::forwarding::wait_until_cut_off(&cluster, "core-1", &cluster.names()).await?;
    for key in 0..12 {
        // Only a command that is sent in the first 5 s may be refused, and it must then have taken nothing.
        let reply = loop {
            let (is_early, reply) = (cut_at.elapsed().as_secs() < 5, client.show(format!("GETDEL {key}")).await?);
            if !(is_early && reply.starts_with("BEHIND")) {
                break reply;
            }
        };
        assert_eq!(reply, "first", "after {:?}", cut_at.elapsed());
    }
    Ok(())
}

/// Until the others have given the leader up, a try may fail, but none may hang or win a lock that is taken.
async fn locks_outlive_a_leader_that(fails: impl AsyncFnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let cluster = start_spread().await?;
    let others = cluster.names().into_iter().filter(|cell| cell != "core-2").collect_vec();
    let (mut clients, tags) = (connect_all(&cluster, &others).await?, (0..24).map(|number| format!("{{{number}}}")));
    for tag in tags.clone() {
        race(&mut clients, &tag, 0).await?;
    }
    cluster.wait_until_caught_up().await?;
    fails(&cluster).await?;
    let tries = clients.iter_mut().map(async |client| {
        for tag in tags.clone() {
            let reply = client.show(format!("SET {tag}0 2 NX")).await?;
            ensure!(["nil", "UNCERTAIN", "BEHIND"].iter().any(|word| reply.starts_with(word)), "{tag}0: {reply}");
        }
        Ok(())
    });
    try_join_all(tries).await?;
    for cell in others.iter().filter(|cell| *cell != "ship") {
        crate::forwarding::wait_until_cut_off(&cluster, cell, &["core-2".into()]).await?;
    }
    for tag in tags {
        ensure!(race(&mut clients, &tag, 1).await?.iter().all_unique(), "a job of {tag} was given twice");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_cell_wins_each_lock_after_a_leader_is_killed() -> Result<()> {
    locks_outlive_a_leader_that(async |cluster| cluster.kill("core-2").await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_cell_wins_each_lock_after_a_leader_freezes() -> Result<()> {
    locks_outlive_a_leader_that(async |cluster| cluster.pause("core-2")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_lost_when_a_carried_link_gives_way_to_the_direct_one() -> Result<()> {
    let cluster = start(3, 0).await?;
    cluster.wait_until_caught_up().await?;
    let (ends, tags) = (["core-1", "core-2"].map(String::from), (0..12).map(|it| format!("{{{it}}}")).collect_vec());
    let link_count = || cluster.log("core-1").map_or(0, |log| log.matches("link up peer=core-2").count());
    let direct_count = link_count();
    cluster.relay.separate(&ends[0], &ends[1], Cut::Reset);
    for tag in &tags {
        cluster.connect("core-1").await?.show(format!("LPOP {tag}none")).await?;
    }
    cluster.wait_until("the link is carried", || link_count() > direct_count).await?;
    for (cell, tag) in ends.iter().cartesian_product(&tags) {
        cluster.wait_for_reply(cell, format!("SETNX {tag}before 1"), "0").await?;
    }
    let heal = async {
        cluster.relay.heal();
        let has_turned = |cell: &String| cluster.log(cell).is_ok_and(|log| log.contains("the direct way works again"));
        cluster.wait_until("the direct link is back", || ends.iter().any(has_turned)).await
    };
    race_during(&cluster, &ends, &tags.iter().map(String::as_str).collect_vec(), heal).await
}
