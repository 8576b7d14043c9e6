//! A stock client that gets no reply sends its request again. A cell gives it no cause to, and drops the first copy.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Shape, command, render};
use tokio::time::sleep;

use crate::data::{Crates, noise, placement, start_unbalanced};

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
