//! Three cells merge their dark edits of one document: how long reads and writes of other keys wait meanwhile.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, command};
use futures_util::future::try_join_all;

use crate::homecoming::run_all;

pub const CELLS: [&str; 3] = ["core-1", "field-1", "field-2"];
/// Enough that some share a lock with the document.
const OTHER_KEYS: usize = 4096;

pub async fn measure(cluster: &Cluster, edits: usize) -> Result<()> {
    cluster.run(CELLS[0], r#"JSON.SET manifest $ {"log":[],"seen":{}}"#).await?;
    cluster.wait_for_reply_everywhere("JSON.ARRLEN manifest .log", "0").await?;
    cluster.relay.isolate(CELLS[0], Cut::Reset);
    let edit = |cell: &str, number: usize| match number % 2 {
        0 => command!["JSON.ARRAPPEND", "manifest", "$.log", number],
        _ => command!["JSON.SET", "manifest", format!("$.seen.{cell}-{number:07}"), number],
    };
    try_join_all(CELLS.map(|cell| run_all(cluster, cell, (0..edits).map(move |number| edit(cell, number))))).await?;

    let (mut reads, mut writes) = ([Duration::ZERO; 3], [Duration::ZERO; 3]);
    let read = |key| command!["GET", format!("other:{key}")];
    let write = |key| command!["INCR", format!("count:{key}")];
    let readers = try_join_all(CELLS.iter().zip(&mut reads).map(|(cell, worst)| watch(cluster, cell, read, worst)));
    let writers = try_join_all(CELLS.iter().zip(&mut writes).map(|(cell, worst)| watch(cluster, cell, write, worst)));
    let started = Instant::now();
    cluster.relay.heal();
    tokio::select! {
        merged = try_join_all(CELLS.map(|cell| poll(cluster, cell, edits))) => drop(merged?),
        failed = readers => drop(failed?),
        failed = writers => drop(failed?),
    }
    println!(
        "merged in {:.1?}; the longest read of other keys took {reads:.1?}, and write {writes:.1?}",
        started.elapsed()
    );
    let texts = try_join_all(CELLS.map(|cell| cluster.run(cell, "JSON.GET manifest"))).await?;
    ensure!(texts.iter().all(|text| *text == texts[0]), "the cells have different documents");
    Ok(())
}

/// Counts the document's members, which takes a pass over it, until all have come. It goes on for a write-back more.
async fn poll(cluster: &Cluster, cell: &str, edits: usize) -> Result<()> {
    const WRITE_BACK_TIME: Duration = Duration::from_secs(3);
    let (mut client, mut merged_at) = (cluster.connect_local(cell).await?, None);
    while merged_at.is_none_or(|at: Instant| at.elapsed() < WRITE_BACK_TIME) {
        let counts =
            [client.show("JSON.OBJLEN manifest .seen").await?, client.show("JSON.ARRLEN manifest .log").await?];
        if counts == [edits / 2, edits.div_ceil(2)].map(|each| (CELLS.len() * each).to_string()) {
            merged_at.get_or_insert(Instant::now());
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}

async fn watch(
    cluster: &Cluster,
    cell: &str,
    request: fn(usize) -> Command,
    worst: &mut Duration,
) -> Result<Infallible> {
    const PIPELINE: usize = 32;
    let (mut client, mut keys) = (cluster.connect_local(cell).await?, (0..OTHER_KEYS).cycle());
    loop {
        let (requests, started) = (Vec::from_iter(keys.by_ref().take(PIPELINE).map(request)), Instant::now());
        ensure!(!client.pipeline(&requests).await?.iter().any(|reply| reply.is_error()), "{cell} gave an error");
        *worst = started.elapsed().max(*worst);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}
