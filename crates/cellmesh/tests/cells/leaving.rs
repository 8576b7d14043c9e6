//! Cells that are drained, retired or lost while they have writes that no other has.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, Cut, ReplyExt, Shape, command};
use itertools::Itertools;
use serde_json::Value;

use crate::data::{Crates, placement, run_when_ready, start_unbalanced};
use crate::tearing::kill_in_mid_upload;
use crate::{complaint_of, output_of, start};

pub const SLOW: Shape = Shape { bytes_per_second: Some(250e3), round_trip: Duration::from_millis(50) };

/// Runs a subcommand of the program against `cell`.
pub async fn at<T>(
    cluster: &Cluster,
    cell: &str,
    words: &[&str],
    run: impl AsyncFn(&[&str]) -> Result<T>,
) -> Result<T> {
    let address = cluster.address(cell)?;
    let (host, port) = (address.ip().to_string(), address.port().to_string());
    run(&[words, &["--host", &host, "--port", &port]].concat()).await
}

/// Five depots, of which a home of the crates has just taken them all behind a slow link. Returns that one and another.
async fn depot_behind_a_slow_link(crates: Crates) -> Result<(Cluster, String, String)> {
    let cluster = start_unbalanced(5, 0, 3).await?;
    let (_, homes, _) = placement(&cluster, &Crates::key(0)).await?;
    cluster.relay.shape(&homes[2], SLOW);
    crates.write(&cluster, &homes[2]).await?;
    Ok((cluster, homes[2].clone(), homes[0].clone()))
}

async fn all_crates_are_at_their_homes(cluster: &Cluster, asked: &str, crates: Crates) -> Result<()> {
    for home in cluster.slot_of(asked, &Crates::key(0)).await?.homes {
        crates.check(cluster, &home, |_| true).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_runbook_for_removing_a_depot_loses_nothing_on_a_slow_link() -> Result<()> {
    let runbook = include_str!("../../../../docs/operations.md");
    assert!(runbook.contains("cellmesh drain depot-2 --wait\nsystemctl stop cellmesh@depot-2"));
    let crates = Crates { count: 600, size_bytes: 5000 };
    let (cluster, slow, other) = depot_behind_a_slow_link(crates).await?;
    at(&cluster, &other, &["drain", &slow, "--wait"], output_of).await?;
    cluster.stop(&slow).await?;
    at(&cluster, &other, &["retire", &slow], output_of).await?;
    all_crates_are_at_their_homes(&cluster, &other, crates).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_that_is_stopped_in_mid_drain_is_listed_and_not_retired() -> Result<()> {
    let crates = Crates { count: 1500, size_bytes: 5000 };
    let (cluster, slow, other) = depot_behind_a_slow_link(crates).await?;
    cluster.change_map(&other, command!["MESH", "DRAIN", &slow]).await?;
    let slots = async || cluster.connect(&other).await?.run("MESH SLOTS").await?.json::<Vec<Value>>();
    cluster
        .wait_for("the new homes to be current", || async {
            ensure!(slots().await?.iter().all(|slot| slot["joining"] == Value::Array(Vec::new())));
            Ok(())
        })
        .await?;
    cluster.kill(&slow).await?;
    assert!(at(&cluster, &other, &["retire", &slow], complaint_of).await?.contains("add --force"));
    assert!(slots().await?.iter().any(|slot| slot["moving"] == true && slot["leaving"][0] == slow[..]));
    assert!(at(&cluster, &other, &["slots"], output_of).await?.contains(&slow));

    cluster.relay.shape(&slow, Shape::default());
    cluster.serve(&slow).await?;
    cluster
        .wait_for("the moves to end", || async {
            ensure!(slots().await?.iter().all(|slot| slot["moving"] == false));
            Ok(())
        })
        .await?;
    cluster.kill(&slow).await?;
    cluster.change_map(&other, command!["MESH", "RETIRE", &slow]).await?;
    all_crates_are_at_their_homes(&cluster, &other, crates).await
}

async fn listed(cluster: &Cluster, cell: &str, field: &str) -> Result<Vec<Value>> {
    let mut status: Value = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
    Ok(serde_json::from_value(status[field].take())?)
}

async fn lost_writes(cluster: &Cluster, cell: &str) -> Result<Vec<Value>> {
    listed(cluster, cell, "lost_writes").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_lost_in_the_dark_is_listed_everywhere_until_an_operator_accepts_that() -> Result<()> {
    let cluster = start(2, 1).await?;
    let backup = cluster.back_up("field-1").await?;
    for fate in ["restored", "replaced", "retired"] {
        cluster.wait_until_caught_up().await?;
        cluster.relay.isolate("field-1", Cut::Reset);
        cluster.run("field-1", "SET rice 1").await?;
        if fate == "restored" {
            cluster.restore("field-1", &backup).await?;
        } else {
            cluster.kill("field-1").await?;
            cluster.wipe("field-1")?;
        }
        cluster.relay.heal();
        match fate {
            "replaced" => cluster.serve("field-1").await?,
            "retired" => cluster.change_map("core-1", "MESH RETIRE field-1 FORCE").await?,
            _ => {}
        }
        let wait_for_list = async |cell: &str, fates: &[&str]| {
            let is_listed = || async {
                let disks = listed(&cluster, cell, "lost_disks").await?;
                ensure!(disks.iter().map(|disk| &disk["fate"]).eq(fates), "{disks:?}");
                ensure!(disks.iter().all(|disk| disk["cell"] == "field-1" && disk["last_heard"].is_u64()), "{disks:?}");
                Ok(())
            };
            cluster.wait_for(&format!("{cell} to list {fates:?}"), is_listed).await
        };
        wait_for_list("core-2", &[fate]).await?;
        cluster.stop("core-2").await?;
        cluster.serve("core-2").await?;
        wait_for_list("core-1", &[fate]).await?;
        assert!(cluster.log("core-1")?.contains(&format!("fate=\"{fate}\"")));
        cluster.run("core-2", "MESH ACCEPTLOSS field-1").await?;
        wait_for_list("core-1", &[]).await?;
    }
    Ok(())
}

/// Waits until each cell reports a loss of the loser's writes around this key.
pub async fn wait_for_loss_at(cluster: &Cluster, loser: &str, cells: &[&str], key: &str) -> Result<()> {
    let position = cluster.connect(cells[0]).await?.locate(key).await?.position;
    let is_around = |loss: &Value| {
        loss["cell"] == loser && (loss["start"].as_str()..=loss["end"].as_str()).contains(&Some(&position))
    };
    for cell in cells {
        let is_reported = || async { lost_writes(cluster, cell).await?.into_iter().find(is_around).context("no loss") };
        cluster.wait_for(&format!("{cell} to report the loss"), is_reported).await?;
        cluster.wait_until("the log", || cluster.log(cell).is_ok_and(|log| log.contains("lost writes"))).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_with_unsent_writes_is_retired_only_by_force_and_the_loss_ends_with_its_return() -> Result<()> {
    let (cluster, crates) = (start(3, 1).await?, Crates { count: 1000, size_bytes: 5000 });
    cluster.relay.shape("field-1", SLOW);
    crates.write(&cluster, "field-1").await?;
    let refusal = cluster.connect("core-2").await?.show("MESH RETIRE field-1").await?;
    assert!(refusal.starts_with("ERR field-1 has saved writes that no other cell has"), "{refusal}");
    at(&cluster, "core-2", &["retire", "field-1", "--force"], output_of).await?;
    wait_for_loss_at(&cluster, "field-1", &["core-1", "core-2", "core-3"], &Crates::key(0)).await?;

    cluster.relay.shape("field-1", Shape::default());
    cluster.change_map("core-1", "MESH ADMIT field-1").await?;
    crates.wait_for_all(&cluster, "core-1").await?;
    for cell in cluster.names() {
        let is_clear = || async { lost_writes(&cluster, &cell).await?.is_empty().then_some(()).context("it stays") };
        cluster.wait_for("the loss to end", is_clear).await?;
    }
    cluster.change_map("core-3", "MESH RETIRE field-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_linked_ship_that_does_not_answer_is_not_retired() -> Result<()> {
    let cluster = start(3, 1).await?;
    let is_linked = || async {
        let fleet: serde_json::Value = serde_json::from_str(&cluster.run("core-2", "MESH FLEET").await?)?;
        ensure!(fleet[3]["name"] == "field-1" && fleet[3]["state"] != "dark", "{fleet}");
        Ok(())
    };
    cluster.wait_for("the depot to hear of the ship's link", is_linked).await?;
    cluster.relay.isolate("field-1", Cut::Stall);
    let retire = async { cluster.connect("core-2").await?.show("MESH RETIRE field-1").await };
    let (_, reply) = tokio::try_join!(cluster.run("field-1", "SET crate 1"), retire)?;
    assert!(reply.starts_with("ERR field-1 is linked, but has not said what it has saved"), "{reply}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_lost_in_mid_upload_is_reported_everywhere_and_across_restarts() -> Result<()> {
    let cluster = start(3, 1).await?;
    kill_in_mid_upload(&cluster, "field-1", "{bank}").await?;
    assert!(lost_writes(&cluster, "core-1").await?.is_empty());
    cluster.wipe("field-1")?;
    cluster.serve("field-1").await?;
    wait_for_loss_at(&cluster, "field-1", &["core-1", "core-2", "core-3", "field-1"], "{bank}").await?;
    assert_eq!(cluster.run("field-1", "WAIT 1 200").await?, "0");
    cluster.run("core-1", "MESH ACCEPTLOSS field-1").await?;
    cluster
        .wait_for("WAIT to confirm again", || async {
            ensure!(cluster.run("field-1", "WAIT 1 200").await? != "0");
            Ok(())
        })
        .await?;
    for cell in cluster.names() {
        cluster.stop(&cell).await?;
    }
    cluster.serve("core-2").await?;
    wait_for_loss_at(&cluster, "field-1", &["core-2"], "{bank}").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_restored_in_mid_upload_is_reported() -> Result<()> {
    let cluster = start(3, 1).await?;
    let old = cluster.back_up("field-1").await?;
    cluster.wait_until_caught_up().await?;
    kill_in_mid_upload(&cluster, "field-1", "{bank}").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.serve("field-1").await?;
    cluster.restore("field-1", &old).await?;
    cluster.relay.heal();
    wait_for_loss_at(&cluster, "field-1", &["core-1", "core-2", "core-3"], "{bank}").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_ends_after_a_crash_leaves_no_loss_when_the_disk_is_replaced_later() -> Result<()> {
    let cluster = start(3, 1).await?;
    kill_in_mid_upload(&cluster, "field-1", "{bank}").await?;
    cluster.serve("field-1").await?;
    cluster.wait_for_reply_everywhere("DBSIZE", "2000").await?;
    cluster.kill("field-1").await?;
    cluster.wipe("field-1")?;
    cluster.serve("field-1").await?;
    cluster.wait_until_caught_up().await?;
    let reply = cluster.connect("core-1").await?.show("MESH RETIRE field-1").await?;
    assert_eq!(reply, "OK", "{}", cluster.run("core-1", "MESH FLEET").await?);
    for cell in ["core-1", "core-2", "core-3"] {
        assert!(lost_writes(&cluster, cell).await?.is_empty() && !cluster.log(cell)?.contains("lost writes"));
    }
    Ok(())
}

async fn refuses_to_retire(cluster: &Cluster, asked: &str, cell: &str) -> Result<()> {
    let reply = cluster.connect(asked).await?.show(command!["MESH", "RETIRE", cell]).await?;
    ensure!(reply.contains("has saved writes that no other cell has"), "RETIRE {cell} gave {reply}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_running_home_is_not_retired_until_another_has_its_writes() -> Result<()> {
    let cluster = start_unbalanced(5, 0, 2).await?;
    let (_, homes, others) = placement(&cluster, "stock").await?;
    cluster.kill(&homes[0]).await?;
    cluster.run(&homes[1], "SET stock 100").await?;
    refuses_to_retire(&cluster, &others[0], &homes[1]).await?;
    cluster.kill(&homes[1]).await?;
    refuses_to_retire(&cluster, &others[0], &homes[1]).await?;
    for depot in &others {
        cluster.stop(depot).await?;
    }
    for depot in &others {
        cluster.serve(depot).await?;
    }
    run_when_ready(&cluster, &others[0], "MESH FLEET").await?;
    refuses_to_retire(&cluster, &others[0], &homes[1]).await?;

    cluster.serve(&homes[0]).await?;
    cluster.serve(&homes[1]).await?;
    cluster.wait_for_reply(&homes[0], "GET stock", "100").await?;
    cluster.wait_for_reply(&others[0], command!["MESH", "RETIRE", &homes[1]], "OK").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_is_not_retired_while_it_alone_has_the_writes_of_another() -> Result<()> {
    let crates = Crates { count: 1500, size_bytes: 5000 };
    let cluster = start_unbalanced(3, 1, 3).await?;
    for depot in ["core-2", "core-3"] {
        cluster.relay.separate("field-1", depot, Cut::Reset);
        cluster.relay.shape(depot, Shape { bytes_per_second: Some(50e3), ..SLOW });
    }
    crates.write(&cluster, "field-1").await?;
    cluster.wait_for_reply("core-1", command!["EXISTS", Crates::key(crates.count - 1)], "1").await?;
    cluster.wait_for_reply("core-2", "MESH RETIRE field-1", "OK").await?;
    refuses_to_retire(&cluster, "core-2", "core-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_is_not_retired_while_it_refills_a_depot_that_lost_its_own_writes() -> Result<()> {
    let crates = Crates { count: 1500, size_bytes: 5000 };
    let cluster = start(1, 1).await?;
    let old = cluster.back_up("core-1").await?;
    cluster.wait_until_caught_up().await?;
    crates.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(50e3), ..SLOW });
    cluster.restore("core-1", &old).await?;
    let is_merging = || async {
        let status: Value = cluster.connect("core-1").await?.run("MESH STATUS").await?.json()?;
        ensure!(status["backlog_bytes"].as_u64() > Some(crates.total_bytes() / 4), "{status}");
        Ok(())
    };
    cluster.wait_for("the refill to begin", is_merging).await?;
    refuses_to_retire(&cluster, "core-1", "field-1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    refuses_to_retire(&cluster, "core-1", "field-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_homes_that_alone_have_a_write_one_is_retired_if_they_run_and_none_if_not() -> Result<()> {
    for are_running in [true, false] {
        let cluster = start_unbalanced(5, 0, 3).await?;
        let (_, homes, others) = placement(&cluster, "stock").await?;
        for (home, other) in homes.iter().cartesian_product(&others) {
            cluster.relay.bar_dials(home, other);
        }
        for home in &homes[..2] {
            cluster.relay.separate(home, &homes[2], Cut::Reset);
        }
        cluster.run(&homes[0], "SET stock 100").await?;
        cluster.wait_for_reply(&homes[0], "WAIT 1 1000", "1").await?;
        // Each has then told the fleet which others have its writes.
        tokio::time::sleep(Duration::from_secs(7)).await;
        let retire = async |asked: usize| {
            cluster.connect(&others[asked]).await?.show(command!["MESH", "RETIRE", &homes[asked]]).await
        };
        let replies = if are_running {
            tokio::try_join!(retire(0), retire(1))?.into()
        } else {
            for home in &homes[..2] {
                cluster.kill(home).await?;
            }
            [retire(0).await?, retire(1).await?]
        };
        let retired_count = replies.iter().filter(|reply| *reply == "OK").count();
        if are_running && retired_count == 2 {
            // The first one's heir may have been filled while the second was being asked. It must then have the write.
            for home in &homes[..2] {
                cluster.kill(home).await?;
            }
            cluster.wait_for_reply(&others[0], "GET stock", "100").await?;
        } else {
            assert_eq!(retired_count, usize::from(are_running), "{replies:?}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_is_linked_to_none_of_its_homes_is_not_retired() -> Result<()> {
    let cluster = start_unbalanced(2, 1, 1).await?;
    let (_, homes, others) = placement(&cluster, "stock").await?;
    // The other depot would carry the ship's link.
    ["field-1", &others[0]].into_iter().for_each(|cell| cluster.relay.separate(cell, &homes[0], Cut::Reset));
    cluster.run("field-1", "SET stock 100").await?;
    let reply = cluster.connect(&others[0]).await?.show("MESH RETIRE field-1").await?;
    assert!(reply.contains("not to the homes of all that it holds"), "{reply}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_home_is_not_retired_once_the_home_that_had_its_writes_is_restored() -> Result<()> {
    let cluster = start_unbalanced(5, 0, 2).await?;
    let (_, homes, others) = placement(&cluster, "stock").await?;
    let old = cluster.back_up(&homes[1]).await?;
    run_when_ready(&cluster, &homes[0], "SET stock 100").await?;
    cluster.wait_for_reply(&homes[0], "WAIT 1 1000", "1").await?;
    // It has then told the fleet that the other has its writes.
    tokio::time::sleep(Duration::from_secs(7)).await;
    cluster.kill(&homes[0]).await?;
    cluster.restore(&homes[1], &old).await?;
    let is_listed = || async {
        ensure!(cluster.run(&others[0], "MESH STATUS").await?.contains("restored"));
        Ok(())
    };
    cluster.wait_for("the restore to be listed", is_listed).await?;
    refuses_to_retire(&cluster, &others[0], &homes[0]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_was_released_in_the_dark_is_not_retired_while_it_hands_over() -> Result<()> {
    let ship = cellmesh_harness::CellPlan::field("field-1", ["{crates}", "{crew}"]);
    let (cluster, crates) =
        (Cluster::start(crate::plan(3, 0).with(ship)).await?, Crates { count: 1500, size_bytes: 5000 });
    cluster.relay.isolate("field-1", Cut::Reset);
    crates.write(&cluster, "field-1").await?;
    // It has then counted those writes as told.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.change_map("core-1", "MESH RELEASE field-1 {crates}").await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(50e3), ..SLOW });
    cluster.relay.heal();
    let has_begun = || async {
        ensure!(cluster.connect_local("core-1").await?.show("DBSIZE").await? != "0");
        Ok(())
    };
    cluster.wait_for("the first keys", has_begun).await?;
    refuses_to_retire(&cluster, "core-1", "field-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_ship_stays_retired_beside_retired_depots_and_wait_confirms_nothing() -> Result<()> {
    let (cluster, retired) = (start_unbalanced(5, 1, 5).await?, ["field-1", "core-4", "core-5"]);
    for cell in retired {
        cluster.kill(cell).await?;
    }
    for cell in retired {
        cluster.change_map("core-1", command!["MESH", "RETIRE", cell, "FORCE"]).await?;
    }
    let status = async |cell: &str| cluster.connect(cell).await?.run("MESH STATUS").await?.json::<Value>();
    let says = async |cell: &str, is_retired: bool| {
        ensure!(status(cell).await?["retired"] == is_retired, "{cell}");
        Ok(())
    };
    for cell in retired {
        cluster.serve(cell).await?;
        cluster.wait_for("a refusal", || says(cell, true)).await?;
    }
    cluster.wait_for_reply("core-5", "SET rice 1", "OK").await?;
    cluster.wait_for_reply("core-4", "GET rice", "1").await?;
    for cell in retired {
        cluster.wait_for_reply(cell, "SET oil 1", "OK").await?;
        assert_eq!(cluster.run(cell, "WAIT 1 500").await?, "0", "at {cell}");
        says(cell, true).await?;
    }
    cluster.change_map("core-1", "MESH ADMIT field-1").await?;
    cluster.stop("field-1").await?;
    cluster.serve("field-1").await?;
    cluster.wait_for("the admission", || says("field-1", false)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_passes_without_a_retired_cell_and_not_without_a_stopped_one() -> Result<()> {
    let cluster = start(1, 1).await?;
    let file = cluster.file_path().display().to_string();
    cluster.stop("field-1").await?;
    assert!(output_of(&["verify", &file]).await.is_err());
    cluster.run("core-1", "MESH RETIRE field-1 FORCE").await?;
    let report = output_of(&["verify", &file]).await?;
    assert!(report.contains("field-1 is retired"), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_waits_ends_only_once_a_dark_old_home_has_handed_over() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 2).await?;
    let (slot, homes, others) = placement(&cluster, "unsent").await?;
    let (old, heir) = (&*homes[0], &*others[0]);
    cluster.relay.isolate(old, Cut::Reset);
    cluster.wait_for_reply(old, "SET unsent 1", "OK").await?;
    let words = ["move", &slot.to_string(), old, heir, "--wait"];
    let moved = async {
        cluster.wait_for("the move", || at(&cluster, heir, &words, output_of)).await?;
        cluster.connect_local(heir).await?.show("GET unsent").await
    };
    let healed = async {
        let is_filled = async || {
            let slot = cluster.slot_of(heir, "unsent").await?;
            ensure!(!slot.moving && slot.homes.iter().any(|home| home == heir), "it is {slot:?}");
            Ok(())
        };
        cluster.wait_for("the new home to fill", is_filled).await?;
        // A command that does not wait has ended by then.
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.relay.heal();
        Ok(())
    };
    assert_eq!(tokio::try_join!(moved, healed)?.0, "1");
    Ok(())
}
