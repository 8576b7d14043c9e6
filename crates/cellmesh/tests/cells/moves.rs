//! Slots that split, move and are dropped while their keys are written.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Command, Cut, ReplyExt, Shape, command};
use futures_util::future::try_join_all;

use crate::data::{Crates, placement, run_all, run_when_ready, start_unbalanced};
use crate::start;

#[tokio::test(flavor = "multi_thread")]
async fn an_unheard_increment_survives_two_moves() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 2).await?;
    let (slot, homes, others) = placement(&cluster, "stock").await?;
    let (a, b, c) = (&homes[0], &homes[1], &others[0]);
    cluster.relay.isolate(a, Cut::Reset);
    cluster.run(a, "INCR stock").await?;
    cluster.move_slot(b, slot, a, c).await?;
    cluster.change_map(b, command!["MESH", "MOVE", slot, b, a]).await?;
    cluster.run(a, "INCR stock").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("GET stock", "2").await
}

/// Increments until told to stop, and returns how many were acknowledged.
async fn keep_incrementing(cluster: &Cluster, cell: &str, stop: &AtomicBool) -> Result<usize> {
    let (mut client, mut acknowledged) = (cluster.connect(cell).await?, 0);
    while !stop.load(Relaxed) {
        for reply in client.pipeline(&vec![Command::from("INCR stock"); 16]).await? {
            ensure!(matches!(reply.error_code(), None | Some("BEHIND")), "{cell} answered {reply:?}");
            acknowledged += usize::from(!reply.is_error());
        }
    }
    Ok(acknowledged)
}

#[tokio::test(flavor = "multi_thread")]
async fn increments_during_splits_and_moves_add_up() -> Result<()> {
    let cluster = start_unbalanced(4, 1, 2).await?;
    let (names, stop) = (cluster.names(), AtomicBool::new(false));
    let writers = try_join_all(names.iter().chain(&names).map(|cell| keep_incrementing(&cluster, cell, &stop)));
    let operator = async {
        let position = u64::from_str_radix(&cluster.connect("core-1").await?.locate("stock").await?.position, 16)?;
        for border in [position - 1, position + 2, position, position + 1] {
            let slot = cluster.slot_of("core-1", "stock").await?.id;
            cluster.change_map("core-1", format!("MESH SPLIT {slot} {border:016x}")).await?;
            cluster.move_to_other_homes("core-1", cluster.slot_of("core-1", "stock").await?.id).await?;
        }
        stop.store(true, Relaxed);
        Ok(())
    };
    let (counts, ()) = tokio::try_join!(writers, operator)?;
    assert!(counts.iter().all(|count| *count > 0));
    cluster.wait_for_reply_everywhere("GET stock", &counts.iter().sum::<usize>().to_string()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cells_writes_arrive_after_every_core_cell_was_replaced() -> Result<()> {
    let cluster = start(3, 1).await?;
    let crates = Crates { count: 500, size_bytes: 100 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "field-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::BlackHole);
    cluster.run("field-1", "INCRBY stock 1").await?;
    run_all(&cluster, "field-1", (0..crates.count).step_by(2).map(|index| command!["DEL", Crates::key(index)])).await?;

    for (old, new) in [("core-2", "core-4"), ("core-3", "core-5"), ("core-1", "core-6")] {
        cluster.add(CellPlan::core(new)).await?;
        run_when_ready(&cluster, new, "INCRBY stock 10").await?;
        run_when_ready(&cluster, new, &format!("MESH DRAIN {old}")).await?;
        let is_empty = || async {
            let slots = cluster.connect(new).await?.slots().await?;
            ensure!(slots.iter().all(|slot| !slot.moving && !slot.homes.iter().any(|home| home == old)), "{slots:?}");
            Ok(())
        };
        cluster.wait_for(&format!("{old} to be drained"), is_empty).await?;
    }
    // The dark cell knows only the first three. One stays on, with no data, to tell it of the others.
    cluster.kill("core-2").await?;
    cluster.change_map("core-4", "MESH RETIRE core-2").await?;
    cluster.kill("core-3").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET stock", "31").await?;
    for cell in ["core-4", "core-5", "core-6", "field-1"] {
        cluster.wait_for("the removals", || crates.check(&cluster, cell, |index| index % 2 == 1)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn increments_sent_again_with_their_tokens_count_once() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 1).await?;
    let (slot, homes, others) = placement(&cluster, "stock").await?;
    for batch in 0..100 {
        // The home takes some batches itself, and another cell forwards the rest.
        let cell = if batch % 2 == 0 { &others[0] } else { &homes[0] };
        let commands: Vec<_> = (0..1000).map(|index| format!("MESH ONCE {batch}-{index} INCR stock").into()).collect();
        if batch % 5 == 0 {
            let (mut requests, mut replies) = cluster.connect(cell).await?.split();
            commands.iter().for_each(|command| requests.push(command));
            requests.flush().await?;
            replies.next().await?;
        }
        match batch {
            20 | 25 => {
                cluster.kill(&homes[0]).await?;
                cluster.serve(&homes[0]).await?;
            }
            40 => {
                cluster.kill(cell).await?;
                cluster.serve(cell).await?;
            }
            60 => cluster.move_slot(cell, slot, &homes[0], &others[1]).await?,
            _ => {}
        }
        let send = |share: &[Command]| run_all(&cluster, cell, share.to_vec());
        cluster.wait_for("every increment to be answered", || try_join_all(commands.chunks(50).map(send))).await?;
    }
    cluster.wait_for_reply_everywhere("GET stock", "100000").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_field_cell_is_sent_nothing_again_by_a_new_home() -> Result<()> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    let crates = Crates { count: 2000, size_bytes: 1000 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "field-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let (slot, homes, others) = placement(&cluster, &Crates::key(0)).await?;
    cluster.move_slot("core-1", slot, &homes[0], &others[0]).await?;

    let before = cluster.relay.traffic("field-1");
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    let after = cluster.relay.traffic("field-1");
    let crossed_bytes = after.sent_bytes + after.received_bytes - before.sent_bytes - before.received_bytes;
    assert!(crossed_bytes < crates.total_bytes() / 20, "{crossed_bytes} bytes crossed");
    crates.check(&cluster, "field-1", |_| true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn removals_reach_a_half_filled_home_and_stay() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 2).await?;
    let crates = Crates { count: 3000, size_bytes: 1000 };
    let (slot, homes, others) = placement(&cluster, &Crates::key(0)).await?;
    crates.write(&cluster, &homes[0]).await?;
    crates.wait_for_all(&cluster, &homes[1]).await?;

    let newcomer = &others[0];
    cluster.relay.shape(newcomer, Shape { bytes_per_second: Some(200e3), ..Shape::default() });
    let part_way_bytes = cluster.relay.traffic(newcomer).received_bytes + crates.total_bytes() / 8;
    let remove = async {
        let is_part_way = || cluster.relay.traffic(newcomer).received_bytes > part_way_bytes;
        cluster.wait_until("the new home to fill in part", is_part_way).await?;
        run_all(&cluster, &homes[1], (0..crates.count).step_by(2).map(|index| command!["DEL", Crates::key(index)]))
            .await?;
        cluster.relay.shape(newcomer, Shape::default());
        Ok(())
    };
    tokio::try_join!(cluster.move_slot(&homes[1], slot, &homes[0], newcomer), remove)?;
    for cell in cluster.names() {
        cluster.wait_for("the removals", || crates.check(&cluster, &cell, |index| index % 2 == 1)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_range_stays_dropped_after_a_crash() -> Result<()> {
    let cluster = start_unbalanced(1, 1, 1).await?;
    cluster.run("field-1", "SADD crew ana bo").await?;
    cluster.change_map("core-1", "MESH RELEASE field-1 *").await?;
    let is_dropped = || async {
        let replicas = cluster.connect("field-1").await?.locate("crew").await?.replicas;
        ensure!(replicas == ["core-1"], "the replicas are {replicas:?}");
        Ok(())
    };
    cluster.wait_for("the range to be dropped", is_dropped).await?;
    cluster.wait_until_caught_up().await?;
    cluster.kill("field-1").await?;
    cluster.run("core-1", "SREM crew ana").await?;

    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.serve("field-1").await?;
    let reply = cluster.connect_local("field-1").await?.call("SMEMBERS crew").await?;
    assert!(matches!(reply.error_code(), Some("NOREPLICA" | "NOTREADY" | "BEHIND")), "{reply:?}");
    cluster.relay.heal();
    cluster.change_map("core-1", "MESH HOLD field-1 *").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    assert_eq!(run_when_ready(&cluster, "field-1", "SMEMBERS crew").await?, "[bo]");
    assert_eq!(cluster.run("core-1", "SMEMBERS crew").await?, "[bo]");
    Ok(())
}
