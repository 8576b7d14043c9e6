//! Large values, replies and scripts keep every replica within its `--memory`.

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Command, command};
use futures_util::future::try_join_all;

use crate::data::noise;
use crate::growth::peak_mebibytes;
use crate::plan;

const BUDGET_MEBIBYTES: u64 = 256;
/// The limits that follow from it.
const VALUE_BYTES_MAX: usize = 34_952_533;
const REQUEST_BYTES_MAX: usize = 39 << 20;

async fn small_cluster() -> Result<Cluster> {
    let serve_arguments = vec!["--threads=2".into(), format!("--memory={BUDGET_MEBIBYTES}MiB")];
    Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 1) }).await
}

fn check_peaks(cluster: &Cluster) -> Result<()> {
    for cell in ["core-1", "field-1"] {
        let peak = peak_mebibytes(cluster, cell)?;
        ensure!(peak < BUDGET_MEBIBYTES, "{cell} took {peak} MiB, which is over its budget");
    }
    Ok(())
}

async fn reply_to(cluster: &Cluster, command: Command) -> Result<String> {
    cluster.connect("core-1").await?.show(command).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_value_fits_every_replica_and_a_quarter_of_the_budget_is_refused() -> Result<()> {
    let cluster = small_cluster().await?;
    for offset in [34 << 20, 120 << 20] {
        let refusal = reply_to(&cluster, command!["SETRANGE", "scan", offset, "x"]).await?;
        ensure!(refusal.contains("OOM"), "{refusal}");
    }
    // The connection closes after the error, which may be before all is sent.
    if let Ok(refusal) = reply_to(&cluster, command!["SET", "scan", noise(0, 64 << 20)]).await {
        ensure!(refusal.contains(&format!("{REQUEST_BYTES_MAX} bytes")), "{refusal}");
    }
    let value = noise(0, VALUE_BYTES_MAX + 1);
    let refusal = reply_to(&cluster, command!["SET", "scan", &value]).await?;
    ensure!(refusal.contains(&format!("larger than the limit of {VALUE_BYTES_MAX} bytes")), "{refusal}");
    assert_eq!(cluster.run("core-1", "EXISTS scan").await?, "0");
    // A busy machine may save it too late for the reply.
    let write = || async { cluster.run("core-1", command!["SET", "scan", &value[1..]]).await };
    cluster.wait_for("the large value to be saved", write).await?;
    cluster.wait_for_reply_everywhere("STRLEN scan", &VALUE_BYTES_MAX.to_string()).await?;
    check_peaks(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn scripts_with_large_replies_stay_within_memory_together() -> Result<()> {
    const SCRIPT: &str =
        "local all = {} for i = 1, 10 * ARGV[1] do all[i] = i .. ('x'):rep(100):rep(1000) end return all";
    let cluster = small_cluster().await?;
    for megabytes in [20, 60] {
        let replies = (0..4).map(|key| reply_to(&cluster, command!["EVAL", SCRIPT, 1, key, megabytes]));
        for reply in try_join_all(replies).await? {
            let is_refused = ["OOM", "BEHIND", "ERR the script ran for longer"].iter().any(|it| reply.starts_with(it));
            ensure!(is_refused || reply.len() > megabytes * 1_000_000, "{reply:.80}");
        }
    }
    let alone = || async { cluster.run("core-1", command!["EVAL", SCRIPT, 1, 0, 20]).await };
    cluster.wait_for("a script that fits to be answered", alone).await?;
    check_peaks(&cluster)
}
