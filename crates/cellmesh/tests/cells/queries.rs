//! Every way into a cell keeps its indexes true, and a query survives a bad home. `tests/clients` has the language.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, ReplyExt, Shape, command, render};
use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::damaged_files::{Harm, harm};
use crate::data::{noise, run_all, run_when_ready, start_unbalanced};
use crate::operations::courier;
use crate::read_modes::{behind_a_backlog, strict};
use crate::start;

const CREATE: &str = "FT.CREATE lots ON JSON SCHEMA $.state AS state TAG $.kg AS kg NUMERIC";
/// Its page is too long to come in the first round, if three cells or more answer.
const HASTY: &str = "FT.SEARCH lots * SORTBY kg LIMIT 0 100 RETURN 1 state TIMEOUT 400";

async fn save(cluster: &Cluster, cell: &str, numbers: Range<usize>, state: &str, bytes: usize) -> Result<()> {
    let document = |kg| serde_json::json!({"state": state, "kg": kg, "manifest": noise(kg, bytes)});
    run_all(cluster, cell, numbers.map(|kg| command!["JSON.SET", format!("lot:{kg}"), "$", document(kg)])).await
}

fn totals_of(state: &str) -> Command {
    format!("FT.AGGREGATE lots @state:{{{state}}} GROUPBY 0 REDUCE COUNT 0 AS n REDUCE SUM 1 @kg AS kg").into()
}

fn totals(numbers: Range<usize>) -> String {
    format!("[1, [n, {}, kg, {}]]", numbers.len(), numbers.sum::<usize>())
}

async fn info(client: &mut Client, field: &str) -> Result<String> {
    let reply = client.run("FT.INFO lots").await?;
    Ok(reply
        .elements()?
        .iter()
        .map(render)
        .tuples()
        .filter(|(name, _)| name == field)
        .map(|(_, value)| value)
        .collect())
}

async fn wait_until_indexed(cluster: &Cluster, cell: &str) -> Result<()> {
    let is_indexed = || async {
        ensure!(info(&mut cluster.connect(cell).await?, "indexing").await? == "0");
        Ok(())
    };
    cluster.wait_for("the index", is_indexed).await
}

/// The cell's first answer must be right, and so must that of its finished index.
async fn check(cluster: &Cluster, cell: &str, states: &[(&str, Range<usize>)]) -> Result<()> {
    for _ in 0..2 {
        for (state, numbers) in states {
            let answer = cluster.wait_for("an answer", || cluster.run(cell, totals_of(state))).await?;
            ensure!(answer == totals(numbers.clone()), "{cell} gives {answer} for the {state} lots {numbers:?}");
        }
        wait_until_indexed(cluster, cell).await?;
    }
    Ok(())
}

/// A depot and a ship that have both indexed so many old lots.
async fn start_indexed(count: usize, bytes: usize) -> Result<Cluster> {
    let cluster = start(1, 1).await?;
    cluster.run("core-1", CREATE).await?;
    save(&cluster, "core-1", 0..count, "old", bytes).await?;
    cluster.wait_until_caught_up().await?;
    for cell in cluster.names() {
        check(&cluster, &cell, &[("old", 0..count)]).await?;
    }
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fast_backlog_and_a_fill_of_stored_rows_are_indexed() -> Result<()> {
    let cluster = start_indexed(2000, 4000).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    save(&cluster, "field-1", 1000..25_000, "new", 4000).await?;
    run_all(&cluster, "field-1", (0..100).map(|kg| format!("DEL lot:{kg}").into())).await?;
    cluster.stop("field-1").await?;
    cluster.serve("field-1").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    let states = [("old", 100..1000), ("new", 1000..25_000)];
    check(&cluster, "core-1", &states).await?;

    cluster.stop("core-1").await?;
    cluster.serve("core-1").await?;
    cluster.add(cellmesh_harness::CellPlan::core("core-2")).await?;
    let is_home = || async {
        ensure!(cluster.connect("core-2").await?.slots().await?.iter().all(|it| it.homes.len() == 2 && !it.moving));
        Ok(())
    };
    cluster.wait_for("the new depot to be filled", is_home).await?;
    check(&cluster, "core-2", &states).await
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_courier_brings_is_indexed() -> Result<()> {
    let (cluster, drive) = (start_indexed(500, 2000).await?, tempfile::tempdir()?);
    cluster.relay.isolate("field-1", Cut::Reset);
    save(&cluster, "field-1", 300..900, "new", 2000).await?;
    cluster.run("field-1", "DEL lot:0").await?;
    let file = drive.path().join("file").display().to_string();
    courier(&cluster, "field-1", &["pack", &file]).await?;
    courier(&cluster, "core-1", &["unpack", &file]).await?;
    check(&cluster, "core-1", &[("old", 1..300), ("new", 300..900)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_disk_gives_no_answer_from_its_old_index() -> Result<()> {
    let cluster = start_indexed(500, 2000).await?;
    let copy = cluster.back_up("field-1").await?;
    save(&cluster, "core-1", 300..900, "new", 2000).await?;
    cluster.run("core-1", "DEL lot:0").await?;
    cluster.wait_until_caught_up().await?;
    cluster.restore("field-1", &copy).await?;
    check(&cluster, "field-1", &[("old", 1..300), ("new", 300..900)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvaged_store_is_indexed_anew() -> Result<()> {
    let cluster = start_indexed(20_000, 100).await?;
    cluster.stop("field-1").await?;
    let data = cluster.folder("field-1").join("data");
    std::fs::remove_dir_all(data.join("store/spares"))?;
    harm(&data, ".sst", Harm::Cut, &mut StdRng::seed_from_u64(0))?;
    save(&cluster, "core-1", 19_000..20_000, "new", 100).await?;
    cluster.serve("field-1").await?;
    cluster.wait_until_caught_up().await?;
    ensure!(cluster.log("field-1")?.contains("damage"), "the damage went unnoticed");
    check(&cluster, "field-1", &[("old", 0..19_000), ("new", 19_000..20_000)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_a_backlog_a_query_shows_what_was_read_ahead_and_a_strict_one_is_refused() -> Result<()> {
    let before = [CREATE, r#"JSON.SET {crates}:gone $ {"kg":1}"#, r#"JSON.SET {crates}:grown $ {"kg":2}"#];
    let dark = ["DEL {crates}:gone", "JSON.SET {crates}:grown $.kg 50", r#"JSON.SET {crates}:new $ {"kg":3}"#];
    let (cluster, light) = (behind_a_backlog(&before, &dark).await?, "FT.SEARCH lots @kg:[0,9] NOCONTENT");
    let mut client = cluster.connect("core-1").await?;
    assert_eq!(client.show(light).await?, "[2, {crates}:gone, {crates}:grown]");
    assert!(info(&mut client, "behind_seconds").await?.parse::<u64>()? > 0);
    strict(&cluster, "core-1").await?.run("JSON.MGET {crates}:gone {crates}:grown {crates}:new $").await?;
    for cell in ["core-1", "core-2"] {
        assert_eq!(cluster.run(cell, light).await?, "[1, {crates}:new]");
        assert_eq!(strict(&cluster, cell).await?.call(light).await?.error_code(), Some("BEHIND"));
    }
    cluster.relay.shape("field-1", Shape::default());
    cluster.wait_until_caught_up().await?;
    let answer = cluster.wait_for("an answer", || async { strict(&cluster, "core-2").await?.run(light).await }).await?;
    assert_eq!([render(&answer), info(&mut client, "behind_seconds").await?], ["[1, {crates}:new]", "0"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_frozen_or_dead_home_gives_no_wrong_answer_and_no_lasting_error() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 2).await?;
    cluster.run("core-1", CREATE).await?;
    save(&cluster, "core-1", 0..2000, "old", 100).await?;
    let first = "FT.SEARCH lots * SORTBY kg LIMIT 0 1 RETURN 1 state";
    let ask = async || {
        let mut client = cluster.connect("core-1").await?;
        for (query, due) in [(first.into(), "[2000, lot:0, [state, old]]".into()), (totals_of("old"), totals(0..2000))]
        {
            let mut answer = client.show(&query).await?;
            if answer.starts_with("BEHIND") {
                answer = client.show(&query).await?;
            }
            ensure!(answer == due, "{query:?} gives {answer}");
        }
        Ok(())
    };
    for home in ["core-2", "core-3", "core-4"] {
        cluster.wait_until_caught_up().await?;
        ask().await?;
        cluster.pause(home)?;
        ask().await?;
        cluster.resume(home)?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.shape("core-1", Shape { round_trip: Duration::from_millis(800), ..Shape::default() });
    ask().await?;
    // Where the pauses have turned all routes to one other cell, a single round gives the page.
    let hasty = cluster.connect("core-1").await?.show(HASTY).await?;
    let page = (0..100).map(|kg| format!("lot:{kg}, [state, old]")).join(", ");
    assert!(hasty.starts_with("BEHIND") || hasty == format!("[2000, {page}]"), "{hasty}");
    cluster.relay.shape("core-1", Shape::default());
    cluster.kill("core-3").await?;
    ask().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_spends_its_time_on_a_slow_link_is_told_to_try_again() -> Result<()> {
    // With one copy, every cell has to answer.
    let cluster = start_unbalanced(4, 0, 1).await?;
    cluster.run("core-1", CREATE).await?;
    save(&cluster, "core-1", 0..2000, "old", 100).await?;
    wait_until_indexed(&cluster, "core-1").await?;
    cluster.relay.shape("core-1", Shape { round_trip: Duration::from_millis(800), ..Shape::default() });
    let hasty = cluster.connect("core-1").await?.show(HASTY).await?;
    assert!(hasty.starts_with("BEHIND"), "{hasty}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_passes_a_limit_gets_an_error_that_names_it() -> Result<()> {
    let cluster = start(1, 0).await?;
    cluster.run("core-1", CREATE).await?;
    save(&cluster, "core-1", 0..80, "large", 1 << 20).await?;
    let mut client = cluster.connect("core-1").await?;
    let all = "FT.AGGREGATE lots * LOAD 1 $.manifest";
    let refusal = client.show(format!("{all} TIMEOUT 0")).await?;
    assert!(refusal.starts_with("ERR the query needs more than its limit"), "{refusal:.200}");
    check(&cluster, "core-1", &[("large", 0..80)]).await?;
    cluster.stop("core-1").await?;
    cluster.serve("core-1").await?;
    run_when_ready(&cluster, "core-1", "GET nothing").await?;
    let refusal = cluster.connect("core-1").await?.show(format!("{all} TIMEOUT 1")).await?;
    assert!(refusal.starts_with("ERR the query has passed its time limit"), "{refusal:.200}");
    Ok(())
}
