//! The drill, the fault suite, `verify` and `bench` pass on the real program, and fail when something is wrong with it.

use anyhow::{Context, Result};
use cellmesh_harness::{CellPlan, Cluster, Cut, Shape, room_for, unused_loopback};
use futures_util::future::join_all;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::Value;

use crate::{CHECKER_CELLS, cellmesh, plan, start};

const DRILL: &str = "drill --core 4 --copies 2 --field 2 --data 2MB --keys 200 --rate 1000 --calm 500ms";
const STORM: &str = "storm --core 4 --regions 1 --keys 10000 --rate 800 --hot 50 --heavy 300ms --period 500ms \
    --password test --threads 1 --memory 256MiB --field-memory 128MiB";
const FAULTS: &str = "faults --core 3 --copies 2 --field 2";

/// Runs a subcommand with a planted bug, or with none, and returns its report.
async fn report(arguments: &str, bug: &str) -> Result<Value> {
    room_for(CHECKER_CELLS).await;
    let output = cellmesh().args(arguments.split(' ')).arg("--json").env("CELLMESH_PLANT", bug).output().await?;
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    println!("{log}");
    let report: Value = serde_json::from_slice(&output.stdout).context("there is no report")?;
    assert_eq!(report["passed"], output.status.success());
    Ok(report)
}

#[tokio::test]
async fn the_drill_passes_with_every_held_slot_split_and_moved() -> Result<()> {
    let report = report(DRILL, "").await?;
    assert!(report["passed"] == true && report["wrong_answers"] == 0, "{report:#}");
    assert_eq!(report["splits"], 4);
    assert!(report["moves"].as_u64() >= Some(2 * 5) && report["items_checked_exactly"].as_u64() > Some(3000));
    Ok(())
}

#[tokio::test]
async fn the_drill_passes_with_a_light_backlog_among_many_held_keys() -> Result<()> {
    let report = report(&DRILL.replace("--data 2MB", "--shape light --held 50000"), "").await?;
    assert!(report["passed"] == true && report["held_keys"] == 50_000, "{report:#}");
    assert!(report["merging"]["bystander_reads"]["count"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

async fn the_drill_catches(bug: &str) -> Result<()> {
    let report = report(&format!("{DRILL} --patience 10s"), bug).await?;
    assert!(report["passed"] == false && report["wrong_answers"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn the_drill_catches_a_lost_delta() -> Result<()> {
    the_drill_catches("lost-delta").await
}

#[tokio::test]
async fn the_drill_catches_a_doubled_increment() -> Result<()> {
    the_drill_catches("doubled-increment").await
}

/// Runs the storm's command for six places on two loopback addresses, and returns the first one's report.
async fn storm(options: &str, bug: &str) -> Result<Value> {
    let (folder, [one, other]) = (tempfile::tempdir()?, [(); 2].map(|()| unused_loopback()));
    let (folder, hosts) = (folder.path().display(), format!("{one},{other},{one},{other},{one},{other}"));
    let line = |place| format!("{STORM} {options} --hosts {hosts} --place {place} --dir {folder}/{place}");
    let lines = [1, 2, 3, 4, 5, 6].map(line);
    join_all(lines.iter().map(|line| report(line, bug))).await.swap_remove(0)
}

#[tokio::test]
async fn the_storm_passes_with_a_command_for_each_host() -> Result<()> {
    let report = storm("--steps calm,most,storm,audit,join", "").await?;
    assert!(report["passed"] == true && report["copies_checked"].as_u64() > Some(20_000), "{report:#}");
    assert!(report["merges"][5]["seconds"].is_number(), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn the_storm_passes_with_indexes_and_streams() -> Result<()> {
    let report = storm("--steps storm --features", "").await?;
    let notes = report["notes"].to_string();
    assert!(report["passed"] == true && notes.contains("hits were checked"), "{report:#}");
    assert!(!notes.contains("took 0 entries") && !notes.contains("; 0 hits"), "{notes}");
    Ok(())
}

#[tokio::test]
async fn the_storm_catches_a_doubled_increment() -> Result<()> {
    let report = storm("--steps storm --patience 5s", "doubled-increment").await?;
    assert!(report["passed"] == false && report["wrong_answers"]["count"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn every_promise_holds_in_a_short_run_of_faults() -> Result<()> {
    let report = report(&format!("{FAULTS} --round 5s --duration 30s"), "").await?;
    let saved = ["saved", "saved and confirmed by WAIT"].map(|kind| report["requests"][kind].as_u64().unwrap_or(0));
    assert!(report["passed"] == true && saved[0] + saved[1] > 1000, "{report:#}");
    Ok(())
}

#[tokio::test]
async fn a_dead_home_a_restore_in_the_dark_and_longer_lives_lose_and_double_nothing() -> Result<()> {
    for fault in ["dead-home", "dark-restore", "longer-lives"] {
        let report = report(&format!("{FAULTS} --round 5s --duration 1ms --only {fault},move"), "").await?;
        assert!(report["passed"] == true && report["faults"][fault] == 1, "{report:#}");
    }
    Ok(())
}

#[tokio::test]
async fn clean_restarts_and_a_slow_home_fail_no_request_at_other_cells() -> Result<()> {
    for fault in ["rolling-restart", "slow-home"] {
        let report = report(&format!("{FAULTS} --round 8s --duration 1ms --only {fault}"), "").await?;
        assert!(report["passed"] == true && report["faults"][fault].as_u64() > Some(0), "{report:#}");
    }
    Ok(())
}

#[tokio::test]
async fn a_flooded_cell_refuses_in_time_and_applies_nothing_that_it_refused() -> Result<()> {
    let report = report(&format!("{FAULTS} --round 8s --duration 1ms --only overload"), "").await?;
    assert!(report["passed"] == true && report["faults"]["overload"] == 1, "{report:#}");
    Ok(())
}

/// The suite stops at the first round that shows the bug, long before the duration is up.
async fn the_fault_suite_catches(bug: &str, faults: &str, promises: &[&str]) -> Result<()> {
    let report = report(&format!("{FAULTS} --round 5s --duration 5m --patience 10s --only {faults}"), bug).await?;
    assert!(promises.iter().any(|promise| report["broken"].get(promise).is_some()), "{report:#}");
    Ok(())
}

/// The ways in which a lost write shows. It may be a removal, and if it had a token, a repeat may be the first to tell.
const LOSS: [&str; 6] = [
    "saved_writes_survive",
    "removals_stay",
    "replicas_agree",
    "sessions_see_their_past",
    "pools_see_answered_writes",
    "repeats_get_the_first_reply",
];

#[tokio::test]
async fn the_fault_suite_catches_a_reply_before_the_sync() -> Result<()> {
    // A kill must fall between a reply and its write to the log, and only under heavy load is there nearly always one.
    the_fault_suite_catches("reply-before-sync", "kill-all --rate 50000", &LOSS).await
}

#[tokio::test]
async fn the_fault_suite_catches_a_lost_delta() -> Result<()> {
    the_fault_suite_catches("lost-delta", "isolate", &LOSS).await
}

#[tokio::test]
async fn the_fault_suite_catches_a_doubled_increment() -> Result<()> {
    the_fault_suite_catches("doubled-increment", "isolate", &["increments_count_once"]).await
}

#[tokio::test]
async fn the_fault_suite_catches_a_revived_removal() -> Result<()> {
    let promises = ["removals_stay", "replicas_agree", "sessions_see_their_past"];
    the_fault_suite_catches("revived-removal", "isolate,kill", &promises).await
}

#[tokio::test]
async fn the_fault_suite_catches_a_stale_session_read() -> Result<()> {
    the_fault_suite_catches("stale-session-read", "strand,partition", &["sessions_see_their_past"]).await
}

#[tokio::test]
async fn the_fault_suite_catches_a_drop_before_the_handover() -> Result<()> {
    // The drop must outrun the writes that are being handed over, as it always does a backlog of a minute.
    the_fault_suite_catches("drop-before-handover", "removal", &LOSS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_the_keys_that_differ() -> Result<()> {
    let cluster = start(2, 1).await?;
    let writes = |value: u32| {
        [
            format!("SET text {value}"),
            format!("HSET hash f {value}"),
            format!("SADD set {value}"),
            format!("ZADD ranks {value} m"),
            format!("EDGE.ADD graph a b {value}"),
            format!("JSON.SET document $ {value}"),
            format!("RPUSH list {value}"),
            format!("XADD stream {value} n 1"),
            format!("EXPIRE expiring 100{value}"),
        ]
    };
    for write in ["MSET same 1 expiring 1 removed 1".to_owned()].into_iter().chain(writes(1)) {
        cluster.run("field-1", write).await?;
    }
    let verify = |patience| format!("verify {} --patience {patience}", cluster.file_path().display());
    let agreeing = report(&verify("60s"), "").await?;
    assert!(agreeing["passed"] == true && agreeing["keys_compared"] == 11, "{agreeing:#}");

    cluster.relay.isolate("field-1", Cut::Reset);
    for write in ["SET added 1".to_owned(), "DEL removed".to_owned()].into_iter().chain(writes(2)) {
        cluster.run("field-1", write).await?;
    }
    let differing = report(&verify("0s"), "").await?;
    let keys: Vec<_> = differing["differing"].as_object().context("no keys")?.keys().collect();
    assert_eq!(
        keys,
        ["added", "document", "expiring", "graph", "hash", "list", "ranks", "removed", "set", "stream", "text"]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reports_on_a_dark_ship_that_holds_only_some_keys() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("field-1", ["{held}"]))).await?;
    cluster.run("core-1", "SET elsewhere 1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("core-1", "SET {held}new 1").await?;
    let found = report(&format!("verify {} --patience 0s", cluster.file_path().display()), "").await?;
    assert!(found["keys_compared"] == 2 && found["differing"]["{held}new"]["field-1"] == "nothing", "{found:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_no_ship_that_is_not_in_its_file_or_has_yet_to_hand_over() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("field-1", ["{held}"]))).await?;
    let (whole, less) = (std::fs::read_to_string(cluster.file_path())?, cluster.folder("less.toml"));
    std::fs::write(&less, whole.rsplit_once("[[cell]]").context("it has no cell")?.0)?;
    let found = report(&format!("verify {} --patience 0s", less.display()), "").await?;
    assert!(found["passed"] == false && found["unreachable"]["field-1"].is_string(), "{found:#}");
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "SET {held}new 1").await?;
    cluster.run("core-1", "MESH RELEASE field-1 {held}").await?;
    let found = report(&format!("verify {} --patience 0s", cluster.file_path().display()), "").await?;
    assert_eq!(found["differing"]["{held}new"]["core-1"], "nothing", "{found:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_no_slot_whose_homes_are_all_empty() -> Result<()> {
    let cluster = crate::data::start_unbalanced(3, 0, 1).await?;
    cluster.stop("core-3").await?;
    cluster.wipe("core-3")?;
    cluster.serve("core-3").await?;
    let is_announced = async || {
        let slots = cluster.connect("core-1").await?.slots().await?;
        slots.iter().find(|slot| !slot.joining.is_empty()).map(drop).context("the map has the old disk")
    };
    cluster.wait_for("the new disk", is_announced).await?;
    let found = report(&format!("verify {} --patience 0s", cluster.file_path().display()), "").await?;
    assert!(found["passed"] == false && found["unfilled"][0] == "core-3", "{found:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_no_replica_that_is_still_filling() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.stop("field-1").await?;
    cluster.wipe("field-1")?;
    // What was deleted of a document stays stored. So it takes minutes to sync, and a moment to read.
    let noise = Alphanumeric.sample_string(&mut rand::rng(), 30 << 20);
    cluster.run("core-1", format!(r#"JSON.SET document $ {{"kept":1,"gone":"{noise}"}}"#)).await?;
    cluster.run("core-1", "JSON.DEL document $.gone").await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(100_000.0), ..Shape::default() });
    cluster.serve("field-1").await?;
    let verify = format!("verify {} --patience 0s", cluster.file_path().display());
    let found = cluster.wait_for("a report", || report(&verify, "")).await?;
    assert_eq!(found["differing"]["document"]["field-1"], "not served there yet", "{found:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_checks_its_answers() -> Result<()> {
    let cluster = start(2, 0).await?;
    let addresses = format!("{},{}", cluster.address("core-1")?, cluster.address("core-2")?);
    let tests = "set,get,incr,hset,sadd,zadd,json-set,json-get,mix";
    let bench = format!("bench --address {addresses} --tests {tests} --duration 200ms --connections 4 --keys 50");
    for pace in ["--pipeline 4", "--rate 500", "--pipeline 4 --cluster"] {
        let report = report(&format!("{bench} {pace}"), "").await?;
        assert!(report["passed"] == true && report["tests"][8]["latency"]["count"].as_u64() > Some(0), "{report:#}");
        assert_eq!(report["tests"][8]["refusals"]["count"], 0, "{report:#}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_loads_field_cells_on_the_tags_that_they_hold() -> Result<()> {
    let field =
        |number| CellPlan::field(format!("field-{number}"), [&format!("{{field-{number}}}"), "{region-2}", "{stock}"]);
    let cluster = Cluster::start(plan(1, 0).with(field(7)).with(field(8))).await?;
    let addresses = format!("{},{}", cluster.address("field-7")?, cluster.address("field-8")?);
    let options = "--first-field 7 --tests mix --duration 200ms --connections 4 --keys 50 --rate 500";
    let report = report(&format!("bench --address {addresses} {options}"), "").await?;
    assert!(report["passed"] == true && report["tests"][0]["refusals"]["count"] == 0, "{report:#}");
    Ok(())
}

#[test]
fn no_two_cells_of_a_storm_of_1200_have_names_that_provision_refuses() {
    let cores = (1..=200).map(|number| format!("core-{number}"));
    let names = cores.chain((0..1000).map(|index| cellmesh_drill::field_cell(index).name));
    let bits = names.map(|name| cellmesh_crdt::Actor::of_cell(&name.as_str().into(), 0).name_bits());
    assert_eq!(std::collections::BTreeSet::from_iter(bits).len(), 1200);
}
