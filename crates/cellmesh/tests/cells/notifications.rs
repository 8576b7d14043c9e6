//! Keyspace notifications.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Cut, PATIENCE, render};
use tokio::time::timeout;

use crate::forwarding::wait_until_cut_off;
use crate::{plan, start};

#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_hears_of_a_write_from_another_cell() -> Result<()> {
    for (field_count, writer) in [(0, "core-1"), (1, "field-1")] {
        let cluster = start(1, field_count).await?;
        let mut listener = cluster.connect("core-1").await?;
        listener.run("PSUBSCRIBE __keyspace@0__:stock:*").await?;
        cluster.run(writer, "SET other 1").await?;
        cluster.run(writer, "INCRBY stock:rice 5").await?;
        let (_requests, mut replies) = listener.split();
        let message = render(&timeout(PATIENCE, replies.next()).await??);
        assert!(message.contains("__keyspace@0__:stock:rice") && message.contains("incrby"), "{message}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_at_every_cell_hear_of_every_write_across_a_move() -> Result<()> {
    let cluster = Cluster::start(plan(4, 0).with(CellPlan::field("ship", ["{west}"]))).await?;
    let slot = cluster.slot_of("core-1", "{east}").await?;
    let heir = cluster.names().into_iter().find(|cell| !slot.homes.contains(cell)).unwrap();
    let mut listeners = Vec::new();
    for cell in cluster.names() {
        let mut listener = cluster.connect(&cell).await?;
        listener.run("PSUBSCRIBE __keyspace@0__:{east}*").await?;
        listeners.push((cell, listener.split()));
    }
    let (mut written, mut writer) = (BTreeSet::new(), cluster.connect(&slot.homes[1]).await?);
    let mut moving = std::pin::pin!(cluster.move_slot("core-1", slot.id, &slot.homes[0], &heir));
    let mut writes_left = usize::MAX;
    while writes_left > 0 {
        let key = format!("{{east}}{}", written.len());
        let mut write = std::pin::pin!(writer.run(format!("SET {key} 1")));
        tokio::select! {
            result = &mut write => drop(result?),
            result = &mut moving, if writes_left > 200 => writes_left = result.and(write.await).map(|_| 200)?,
        }
        written.insert(key);
        writes_left -= 1;
    }
    for (cell, (_requests, mut replies)) in listeners {
        let mut unheard = written.clone();
        while !unheard.is_empty() {
            let message = timeout(PATIENCE, replies.next()).await??;
            let channel = message.as_list().map(|parts| parts[2].as_bytes().unwrap());
            ensure!(channel.is_some(), "{cell} said {}", render(&message));
            unheard.remove(String::from_utf8_lossy(channel.unwrap()).trim_start_matches("__keyspace@0__:"));
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cells_subscriber_hears_the_neighbor_that_it_reads_at_and_then_the_core() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["ship".into()], ..CellPlan::field("truck", ["{both}"]) };
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{a}", "{both}"])).with(truck)).await?;
    cluster.run("ship", "SET {a}k old").await?;
    cluster.wait_until_caught_up().await?;
    ["ship", "truck"].into_iter().for_each(|cell| cluster.relay.separate(cell, "core-1", Cut::Reset));
    wait_until_cut_off(&cluster, "truck", &["core-1".into()]).await?;
    cluster.wait_for_reply("truck", "GET {a}k", "old").await?;
    let mut listener = cluster.connect("truck").await?;
    listener.run("PSUBSCRIBE __keyspace@0__:{a}*").await?;
    let (_requests, mut replies) = listener.split();
    cluster.run("ship", "INCR {a}n").await?;
    let message = render(&timeout(PATIENCE, replies.next()).await??);
    assert!(message.contains("{a}n"), "{message}");
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.relay.separate("ship", "core-1", Cut::Reset);
    // The subscription may still be on its way back to the core.
    let write = async {
        loop {
            cluster.run("core-1", "SET {a}k new").await?;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    };
    let hear = async {
        while !render(&timeout(PATIENCE, replies.next()).await??).contains("{a}k") {}
        Ok(())
    };
    tokio::select! { failed = write => failed, heard = hear => heard }
}
