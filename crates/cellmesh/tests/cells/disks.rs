//! Disks that are old, cloned or empty.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{
    CellPlan, Client, Cluster, ClusterPlan, Cut, Reply, ReplyExt, Shape, Tier, command, render, unused_loopback,
};
use futures_util::FutureExt;
use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use tokio::time::sleep;

use crate::data::{Crates, run_all, run_when_ready};
use crate::forwarding::wait_until_cut_off;
use crate::{cellmesh, plan, start};

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_or_cloned_disk_loses_and_doubles_no_write() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.run("field-1", "INCRBY stock 1").await?;
    let old = cluster.back_up("field-1").await?;
    run_when_ready(&cluster, "field-1", "INCRBY stock 10").await?;
    cluster.wait_for_reply("core-1", "GET stock", "11").await?;

    // Two lives go on from the old disk, and neither knows of the other or of the 10.
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.restore("field-1", &old).await?;
    run_when_ready(&cluster, "field-1", "INCRBY stock 100").await?;
    let clone = cluster.back_up("field-1").await?;
    cluster.restore("field-1", &old).await?;
    run_when_ready(&cluster, "field-1", "INCRBY stock 1000").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET stock", "1011").await?;
    cluster.restore("field-1", &clone).await?;
    cluster.wait_for_reply_everywhere("GET stock", "1111").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_home_is_refilled_by_a_field_cell() -> Result<()> {
    let cluster = start(1, 1).await?;
    let old = cluster.back_up("core-1").await?;
    let crates = Crates { count: 500, size_bytes: 100 };
    crates.write(&cluster, "field-1").await?;
    crates.wait_for_all(&cluster, "core-1").await?;
    cluster.restore("core-1", &old).await?;
    crates.wait_for_all(&cluster, "core-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_catches_up_before_it_answers() -> Result<()> {
    let cluster = start(3, 1).await?;
    for (cell, writer) in [("core-2", "core-1"), ("field-1", "core-1"), ("core-1", "field-1")] {
        let old = cluster.back_up(cell).await?;
        run_when_ready(&cluster, writer, &format!("SET last {cell}")).await?;
        cluster.wait_until_caught_up().await?;
        cluster.wait_for_reply_everywhere("GET last", cell).await?;
        cluster.restore(cell, &old).await?;
        assert_eq!(run_when_ready(&cluster, cell, "GET last").await?, cell);
    }
    Ok(())
}

/// Puts an old disk into `cell` while it can reach only `peer`, over a line of this shape, and checks its first answer.
async fn restore_beside(cell: &str, peer: &str, shape: Shape) -> Result<()> {
    let cluster = start(3, 1).await?;
    let old = cluster.back_up(cell).await?;
    cluster.wait_until_caught_up().await?;
    cluster.run(peer, "SET last new").await?;
    cluster.wait_for_reply_everywhere("GET last", "new").await?;
    cluster.wait_until_caught_up().await?;
    for other in cluster.names().iter().filter(|other| *other != peer) {
        cluster.relay.separate(cell, other, Cut::BlackHole);
    }
    cluster.relay.shape(cell, shape);
    cluster.restore(cell, &old).await?;
    let first_answer = run_when_ready(&cluster, cell, "GET last").await?;
    ensure!(first_answer == "new", "{cell}, reaching only {peer}, answered {first_answer}");
    Ok(())
}

async fn restore_beside_each(pairs: &[(&str, &str)], shape: Shape) -> Result<()> {
    let results = join_all(pairs.iter().map(|(cell, peer)| restore_beside(cell, peer, shape))).await;
    let failures: Vec<_> = results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_catches_up_from_whichever_home_it_reaches() -> Result<()> {
    let cores = ["core-1", "core-2", "core-3"];
    let mut pairs: Vec<_> = cores.into_iter().chain(["field-1"]).cartesian_product(cores).collect();
    pairs.retain(|(cell, peer)| cell != peer);
    restore_beside_each(&pairs, Shape::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_catches_up_over_the_slowest_link() -> Result<()> {
    let shape = Shape { bytes_per_second: Some(50e3), round_trip: Duration::from_millis(800) };
    restore_beside_each(&[("field-1", "core-1"), ("field-1", "core-2"), ("field-1", "core-3")], shape).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ship_that_links_briefly_serves_its_keys_in_the_dark_again() -> Result<()> {
    let cluster = start(3, 1).await?;
    let old = cluster.back_up("field-1").await?;
    let crates = Crates { count: 1000, size_bytes: 5000 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "field-1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.restore("field-1", &old).await?;
    run_when_ready(&cluster, "field-1", "INCR stock").await?;

    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(20e3), round_trip: Duration::ZERO });
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET stock", "1").await?;
    cluster.relay.isolate("field-1", Cut::BlackHole);
    cluster.wait_for_reply("field-1", "GET stock", "1").await?;
    assert_eq!(run_when_ready(&cluster, "field-1", "INCR stock").await?, "2");
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    assert_eq!(run_when_ready(&cluster, "field-1", "INCR stock").await?, "3");

    cluster.relay.shape("field-1", Shape::default());
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET stock", "3").await?;
    crates.wait_for_all(&cluster, "field-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn clones_that_run_side_by_side_both_deliver_their_writes() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.run("field-1", "INCRBY stock 1").await?;
    let copy = cluster.back_up("field-1").await?;
    let twin = tempfile::tempdir()?;
    let mut settings = fs::read_to_string(cluster.folder("field-1").join("cell.toml"))?;
    let address = cluster.address("field-1")?;
    let twin_address = SocketAddr::new(unused_loopback(), address.port());
    settings = settings.replace(&address.ip().to_string(), &twin_address.ip().to_string());
    for file in fs::read_dir(cluster.folder("field-1"))?.flatten().filter(|file| file.path().is_file()) {
        fs::copy(file.path(), twin.path().join(file.file_name()))?;
    }
    fs::write(twin.path().join("cell.toml"), settings)?;
    fs::rename(copy, twin.path().join("data"))?;
    let mut serve = cellmesh();
    serve.args(["serve", "--threads=2", "--stop-with-stdin", "--dir"]).arg(twin.path());
    let _twin = serve.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;

    for _ in 0..10 {
        let at_twin = || async { Client::connect(twin_address, None).await?.run("INCRBY stock 100").await };
        cluster.wait_for("the clone to take a write", at_twin).await?;
        run_when_ready(&cluster, "field-1", "INCRBY stock 10").await?;
    }
    cluster.wait_for_reply("core-1", "GET stock", "1101").await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_core_disk_but_one_is_lost_at_once() -> Result<()> {
    let cluster = start(3, 1).await?;
    let crates = Crates { count: 200, size_bytes: 100 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "core-3").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "INCR stock").await?;
    for cell in ["core-1", "core-2"] {
        cluster.kill(cell).await?;
        cluster.wipe(cell)?;
    }
    for cell in ["core-1", "core-2"] {
        cluster.serve(cell).await?;
        assert_eq!(run_when_ready(&cluster, cell, &format!("EXISTS {}", Crates::key(7))).await?, "1");
    }
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.kill("core-3").await?;
    crates.wait_for_all(&cluster, "core-1").await?;
    cluster.wait_for_reply_everywhere("GET stock", "1").await
}

async fn wipe_all(cluster: &Cluster, cells: &[String]) -> Result<()> {
    for cell in cells {
        cluster.kill(cell).await?;
        cluster.wipe(cell)?;
    }
    for cell in cells {
        cluster.serve(cell).await?;
    }
    Ok(())
}

/// Asks for well past the time that voters give other cells to dial in at a first start.
pub async fn never_denies(cluster: &Cluster, key: &str) -> Result<()> {
    for _ in 0..6 {
        let mut client = cluster.connect("core-1").await?;
        let (reply, ()) = tokio::join!(client.call(command!["EXISTS", key]), sleep(Duration::from_secs(1)));
        ensure!(render(&reply?) != "0", "core-1 says that there is no {key}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_voter_is_wiped_while_the_field_cell_that_has_the_data_is_dark() -> Result<()> {
    let cluster = start(3, 1).await?;
    let crates = Crates { count: 200, size_bytes: 100 };
    crates.write(&cluster, "core-1").await?;
    crates.wait_for_all(&cluster, "field-1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    wipe_all(&cluster, &cluster.names_in(Tier::Core)).await?;
    never_denies(&cluster, &Crates::key(7)).await?;
    cluster.relay.heal();
    assert_eq!(run_when_ready(&cluster, "core-2", &format!("EXISTS {}", Crates::key(7))).await?, "1");
    cluster.wait_until_caught_up().await?;
    cluster.kill("field-1").await?;
    crates.wait_for_all(&cluster, "core-1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_voter_is_wiped_while_another_core_cell_that_has_the_data_is_dark() -> Result<()> {
    let cluster = start(6, 0).await?;
    let mut client = cluster.connect("core-6").await?;
    let mut keys = (0..1000).map(|number| format!("stock:{number}"));
    let key = loop {
        let key = keys.next().context("core-6 is the home of no key")?;
        if client.locate(&key).await?.replicas.iter().any(|cell| cell == "core-6") {
            break key;
        }
    };
    client.run(command!["SET", &key, "kept"]).await?;
    cluster.relay.isolate("core-6", Cut::Reset);
    wipe_all(&cluster, &cluster.names()[..5]).await?;
    never_denies(&cluster, &key).await?;
    cluster.relay.heal();
    assert_eq!(run_when_ready(&cluster, "core-1", &format!("GET {key}")).await?, "kept");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_is_wiped_and_the_cluster_starts_empty_only_when_an_operator_says_so() -> Result<()> {
    let cluster = start(1, 1).await?;
    for is_ship_running in [true, false] {
        run_when_ready(&cluster, "core-1", "SET last 1").await?;
        if !is_ship_running {
            cluster.kill("field-1").await?;
        }
        wipe_all(&cluster, &if is_ship_running { cluster.names() } else { cluster.names_in(Tier::Core) }).await?;
        never_denies(&cluster, "last").await?;
        cluster.run("core-1", "MESH RESTOREVOTERS").await?;
        assert_eq!(run_when_ready(&cluster, "core-1", "EXISTS last").await?, "0");
        if is_ship_running {
            cluster.wait_until_caught_up().await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_core_cell_restored_to_a_map_that_has_the_other_as_retired_hears_of_its_return() -> Result<()> {
    let cluster = start(2, 0).await?;
    cluster.change_map("core-1", "MESH RETIRE core-2").await?;
    let old = cluster.back_up("core-1").await?;
    cluster.change_map("core-1", "MESH ADMIT core-2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.run("core-2", "SET last new").await?;
    cluster.restore("core-1", &old).await?;
    cluster.wait_for_reply_everywhere("GET last", "new").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admission_that_went_with_both_depots_disks_shows_as_undone_and_can_be_made_again() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { copies: Some(1), ..plan(2, 0) }).await?;
    cluster.run("core-1", "SET kept 1").await?;
    cluster.change_map("core-1", "MESH DRAIN core-2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.change_map("core-1", "MESH RETIRE core-2 FORCE").await?;
    let old = cluster.back_up("core-1").await?;
    cluster.change_map("core-1", "MESH ADMIT core-2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.change_map("core-1", "MESH DRAIN core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.kill("core-2").await?;
    cluster.wipe("core-2")?;
    cluster.restore("core-1", &old).await?;
    cluster.serve("core-2").await?;
    let is_retired = || async {
        let fleet: serde_json::Value = serde_json::from_str(&cluster.run("core-1", "MESH FLEET").await?)?;
        (fleet[1]["state"] == "retired").then_some(()).context(fleet)
    };
    cluster.wait_for("the fleet to show the retirement", is_retired).await?;
    cluster.change_map("core-1", "MESH ADMIT core-2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("GET kept", "1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_voter_recalls_a_hold_and_a_retirement_from_a_ship_that_was_dark() -> Result<()> {
    let [ship, stolen] = ["ship", "stolen"].map(|name| CellPlan::field(name, ["{west}"]));
    let cluster = Cluster::start(plan(1, 0).with(ship).with(stolen)).await?;
    let old = cluster.back_up("core-1").await?;
    cluster.kill("stolen").await?;
    cluster.change_map("core-1", "MESH RETIRE stolen FORCE").await?;
    cluster.change_map("core-1", "MESH HOLD ship {east}").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", "SET {east}crate 1").await?;
    cluster.restore("core-1", &old).await?;
    cluster.change_map("core-1", "MESH PRIORITY {west} 5").await?;

    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET {east}crate", "1").await?;
    let is_retired = || async {
        let fleet: serde_json::Value = cluster.connect("core-1").await?.run("MESH FLEET").await?.json()?;
        ensure!(fleet[2]["name"] == "stolen" && fleet[2]["state"] == "retired", "{fleet}");
        Ok(())
    };
    cluster.wait_for("the retirement", is_retired).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_never_says_no_such_key_and_loses_nothing_that_wait_confirmed() -> Result<()> {
    let cluster = start(3, 1).await?;
    for cell in ["field-1", "core-1"] {
        let mut client = cluster.connect(cell).await?;
        client.run(command!["SET", "last", cell]).await?;
        assert!(client.run("WAIT 1 0").await?.number()? >= 1);
        cluster.relay.isolate(cell, Cut::Reset);
        client.run("SET unsent 1").await?;
        assert_eq!(client.show("WAIT 1 100").await?, "0");

        cluster.kill(cell).await?;
        cluster.wipe(cell)?;
        cluster.serve(cell).await?;
        let reply = cluster.connect_local(cell).await?.call("GET last").await?;
        assert!(matches!(reply.error_code(), Some("NOREPLICA" | "NOTREADY" | "BEHIND")), "{reply:?}");
        cluster.relay.heal();
        assert_ne!(run_when_ready(&cluster, cell, "EXISTS last").await?, "0");
        cluster.wait_until_caught_up().await?;
        cluster.wait_for_reply_everywhere("GET last", cell).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_not_applied_again_after_the_disk_that_had_it_is_lost() -> Result<()> {
    const TOKENS: usize = 5000;
    for (cores, cell, is_wiped) in [(3, "field-1", true), (3, "core-2", false), (1, "core-1", true)] {
        let cluster = start(cores, 1).await?;
        let old = cluster.back_up(cell).await?;
        run_when_ready(&cluster, cell, "MESH ONCE first INCR stock").await?;
        // Until then the cell may forward, and a write that the cut catches on its way is uncertain.
        cluster.wait_until_caught_up().await?;
        // More than one message of receipts waits behind the cut.
        cluster.relay.isolate(cell, Cut::Reset);
        let commands: Vec<_> = (0..TOKENS).map(|token| format!("MESH ONCE {token} INCR stock").into()).collect();
        for reply in cluster.connect(cell).await?.pipeline(&commands).await? {
            reply.accepted()?;
        }
        cluster.relay.heal();
        cluster.wait_for_reply_everywhere("GET stock", &(TOKENS + 1).to_string()).await?;
        if is_wiped {
            wipe_all(&cluster, &[cell.into()]).await?
        } else {
            cluster.restore(cell, &old).await?
        }
        cluster.wait_until_caught_up().await?;
        for reply in cluster.connect(cell).await?.pipeline(&commands).await? {
            ensure!(reply.error_code() == Some("UNCERTAIN"), "a repeat at {cell} got {reply:?}");
        }
        assert_eq!(cluster.run(cell, "MESH ONCE new INCR stock").await?, (TOKENS + 2).to_string());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_counts_once_though_the_only_home_that_has_its_write_is_out_of_reach() -> Result<()> {
    for (holds, is_wiped) in [("*", true), ("*", false), ("{other}", true)] {
        let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("ship", [holds]))).await?;
        let old = cluster.back_up("ship").await?;
        cluster.wait_until_caught_up().await?;
        for other in ["core-2", "core-3"] {
            ["core-1", "ship"].into_iter().for_each(|cell| cluster.relay.separate(cell, other, Cut::Reset));
        }
        // A token that has left for a home stays uncertain until that home is back.
        wait_until_cut_off(&cluster, "ship", &["core-2".into(), "core-3".into()]).await?;
        let write = "MESH ONCE order-1 INCR stock";
        cluster.wait_for("the write", || cluster.run("ship", write)).await?;
        cluster.wait_for_reply("core-1", "GET stock", "1").await?;
        cluster.relay.isolate("core-1", Cut::Reset);
        ["core-2", "core-3"].into_iter().for_each(|other| cluster.relay.reunite("ship", other));
        if is_wiped {
            wipe_all(&cluster, &["ship".into()]).await?;
        } else {
            cluster.restore("ship", &old).await?;
        }
        run_when_ready(&cluster, "ship", "INCR plain").await?;
        cluster.wait_for("the repeat", || cluster.run("ship", write)).await?;
        assert_eq!(cluster.run("ship", "MESH ONCE order-2 INCR stock").await?, "2");

        cluster.relay.heal();
        cluster.wait_until_caught_up().await?;
        assert_eq!(cluster.run("ship", write).await?, "1");
        cluster.wait_for_reply_everywhere("GET stock", "2").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_whole_to_readers_and_after_a_crash() -> Result<()> {
    let cluster = start(1, 0).await?;
    let transfer = ["MULTI", "DECR {stock}:depot", "INCR {stock}:camp", "EXEC"].map(cellmesh_harness::Command::from);
    let is_balanced = |reply: Reply| {
        let [depot, camp] = reply.elements()? else { bail!("{reply:?}") };
        ensure!(depot.number()? + camp.number()? == 0, "{reply:?}");
        camp.number()
    };
    let (read, mut seen) = ("MGET {stock}:depot {stock}:camp", 0);
    cluster.connect("core-1").await?.pipeline(&transfer).await?;
    for _ in 0..5 {
        let (mut writer, mut reader) = (cluster.connect("core-1").await?, cluster.connect("core-1").await?);
        let write = async { while writer.pipeline(&vec![transfer.clone(); 50].concat()).await.is_ok() {} };
        let read_and_kill = async {
            for _ in 0..100 {
                seen = is_balanced(reader.run(read).await?)?;
            }
            cluster.kill("core-1").await
        };
        tokio::try_join!(write.map(Ok), read_and_kill)?;
        cluster.serve_all().await?;
        assert!(is_balanced(cluster.connect("core-1").await?.run(read).await?)? >= seen);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_with_a_lost_map_is_heard_though_it_reaches_no_voter() -> Result<()> {
    const KEY: &str = "{k}x";
    let mut plan = plan(6, 0).with(CellPlan::field("ship", ["{k}"]));
    plan.copies = Some(1);
    let cluster = Cluster::start(plan).await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let (depots, (slot, homes, _)) = (cluster.names_in(Tier::Core), crate::data::placement(&cluster, KEY).await?);
    let mut copies = Vec::new();
    for depot in &depots {
        copies.push(cluster.back_up(depot).await?);
    }
    cluster.move_slot("core-1", slot, &homes[0], "core-6").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", command!["SET", KEY, "saved"]).await?;
    cluster.stop("ship").await?;
    depots.iter().for_each(|depot| cluster.relay.isolate(depot, Cut::Reset));
    for (depot, copy) in depots.iter().zip(&copies) {
        cluster.restore(depot, copy).await?;
    }
    cluster.relay.heal();
    cluster.wait_for_reply(&homes[0], command!["EXISTS", KEY], "0").await?;
    cluster.serve("ship").await?;
    cluster.wait_for_reply(&homes[0], command!["GET", KEY], "saved").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_does_not_take_the_writes_of_one_with_a_like_name_for_its_own() -> Result<()> {
    let [one, other] = LIKE_NAMES;
    let cluster = with_like_names().await?;
    cluster.run(one, "STOCK.ADD {stock}rice 100").await?;
    cluster.stop(one).await?;
    cluster.run(other, "SET {stock}note 1").await?;
    cluster.wait_for_reply("core-1", "GET {stock}note", "1").await?;
    cluster.serve(one).await?;
    cluster.wait_until_caught_up().await?;
    assert_eq!(cluster.run(one, "STOCK.TAKE {stock}rice 1").await?, "99");
    Ok(())
}

/// An actor has 20 bits of the hash of its cell's name, and these two share them.
const LIKE_NAMES: [&str; 2] = ["ship-245", "ship-584"];

async fn with_like_names() -> Result<Cluster> {
    let [one, other] = LIKE_NAMES.map(|name| CellPlan::field(name, ["{stock}"]));
    Cluster::start(plan(1, 0).with(one).with(other)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conflict_names_its_writer_among_cells_with_like_names() {
    let conflicts = async {
        let cluster = with_like_names().await?;
        cluster.relay.isolate(LIKE_NAMES[1], Cut::Reset);
        cluster.run(LIKE_NAMES[1], "SET {stock}note earlier").await?;
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        cluster.run("core-1", "SET {stock}note later").await?;
        cluster.relay.heal();
        cluster.wait_until_caught_up().await?;
        cluster.connect("core-1").await?.run("MESH CONFLICTS {stock}note").await?.json::<serde_json::Value>()
    };
    let conflicts = conflicts.await.expect("the cluster works");
    assert_eq!(conflicts[0]["value"], "earlier");
    assert_eq!(conflicts[0]["cell"], LIKE_NAMES[1], "the conflict names the wrong cell");
}

/// No peer can tell such a snapshot from a disk that was only stopped, so one of those stands in for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_nothing_gives_away_answers_no_read_with_an_old_value() -> Result<()> {
    let cluster = start(2, 1).await?;
    cluster.change_map("core-1", "MESH PRIORITY {crates} 1").await?;
    for (cell, writer) in [("field-1", "core-1"), ("core-2", "core-1")] {
        let keys = Vec::from_iter((0..20).map(|index| format!("{{crates}}:{cell}:{index}")));
        let set_all =
            |value: &'static str| run_all(&cluster, writer, keys.iter().map(move |key| command!["SET", key, value]));
        set_all("old").await?;
        cluster.wait_until_caught_up().await?;
        cluster.kill(cell).await?;
        Crates { count: 2000, size_bytes: 3000 + cell.len() }.write(&cluster, writer).await?;
        set_all("new").await?;
        cluster.kill(writer).await?;
        cluster.serve(writer).await?;
        cluster.wait_for_reply(writer, command!["GET", &keys[0]], "new").await?;
        cluster.relay.shape(cell, Shape { bytes_per_second: Some(50e3), ..Shape::default() });
        cluster.serve(cell).await?;
        // By now it has stopped waiting for its backlog, and has forwarded nothing that it would remember.
        sleep(Duration::from_secs(12)).await;
        for key in &keys {
            let reply = cluster.connect(cell).await?.show(command!["GET", key]).await?;
            ensure!(reply != "old", "{cell} gives an old value");
        }
        cluster.relay.shape(cell, Shape::default());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_depot_that_is_restored_while_clients_write_as_fast_as_they_can_catches_up() -> Result<()> {
    let cluster = start(3, 1).await?;
    let old = cluster.back_up("core-2").await?;
    Crates { count: 5000, size_bytes: 2000 }.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    let write = async |cell| -> Result<()> {
        let mut client = cluster.connect(cell).await?;
        let increments = Vec::from_iter((0..200).map(|index| command!["INCR", format!("count:{index}")]));
        loop {
            client.pipeline(&increments).await?;
        }
    };
    let restore = async {
        cluster.restore("core-2", &old).await?;
        let is_caught_up = || async {
            ensure!(cluster.connect("core-2").await?.status().await?.caught_up, "it is behind");
            Ok(())
        };
        cluster.wait_for("the restored depot to catch up", is_caught_up).await
    };
    tokio::select! {
        outcome = restore => outcome?,
        ended = try_join_all(["core-1", "core-3", "field-1"].map(write)) => drop(ended?),
    }
    cluster.wait_until_caught_up().await
}
