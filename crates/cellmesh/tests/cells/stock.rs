//! Stock on real cells: nothing is issued twice, and what is in reach can be issued.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Shape, Tier, command};
use cellmesh_resp::Reply;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::data::{placement, start_unbalanced};
use crate::forwarding::wait_until_cut_off;
use crate::start;

async fn reply(cluster: &Cluster, cell: &str, command: &str) -> Result<String> {
    cluster.connect(cell).await?.show(command).await
}

async fn is_short(cluster: &Cluster, cell: &str, command: &str) -> Result<bool> {
    Ok(reply(cluster, cell, command).await?.starts_with("SHORT"))
}

#[tokio::test(flavor = "multi_thread")]
async fn two_dark_ships_issue_only_their_shares_and_ask_for_more_when_linked() -> Result<()> {
    let cluster = &start(3, 2).await?;
    cluster.run("core-1", "STOCK.ADD blankets 100").await?;
    assert_eq!(cluster.run("core-2", "STOCK.GIVE blankets field-1 40").await?, "60");
    assert_eq!(cluster.run("field-2", "STOCK.TAKE blankets 5").await?, "0");
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 55, field-1, 40]").await?;
    assert_eq!(cluster.run("core-3", "STOCK.GIVE blankets field-2 30").await?, "25");
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 25, field-1, 40, field-2, 30]").await?;

    for (ship, cut, left) in [("field-1", Cut::Stall, "20"), ("field-2", Cut::Reset, "10")] {
        cluster.relay.isolate(ship, cut);
        assert!(is_short(cluster, ship, "STOCK.TAKE blankets 80").await?);
        assert_eq!(cluster.run(ship, "STOCK.TAKE blankets 20").await?, left);
    }
    assert!(is_short(cluster, "core-1", "STOCK.TAKE blankets 26").await?);
    assert!(reply(cluster, "core-1", "DEL blankets").await?.starts_with("ERR a stock key"));

    // A link that outlived the stall would deliver the request for stock late.
    wait_until_cut_off(cluster, "field-1", &cluster.names()).await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 25, field-1, 20, field-2, 10]").await?;
    assert!(is_short(cluster, "field-1", "STOCK.TAKE blankets 56").await?);
    assert_eq!(cluster.run("field-1", "MESH ONCE order-1 STOCK.TAKE blankets 52").await?, "0");
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 0, field-2, 3]").await?;
    let transaction = ["MULTI", "STOCK.TAKE blankets 1", "STOCK.TAKE blankets 2", "EXEC"].map(Command::from);
    let replies = cluster.connect("core-2").await?.pipeline(&transaction).await?;
    assert_eq!(replies[3], Reply::Array(vec![2.into(), 0.into()]));

    cluster.run("core-1", "STOCK.ADD blankets 10").await?;
    let pipeline = ["STOCK.ADD blankets 4"].into_iter().chain(["STOCK.TAKE blankets 1"; 10]).map(Command::from);
    let replies = cluster.connect("field-1").await?.pipeline(&Vec::from_iter(pipeline)).await?;
    // Each gives the share that is left. A fetch for several comes only once that is empty, and leaves nothing over.
    let left = Vec::from_iter(replies.iter().map(|reply| if let Reply::Integer(left) = reply { *left } else { -1 }));
    let is_sound = |pair: &[i64]| pair[1] >= 0 && (pair[0] == 0 || pair[1] == pair[0] - 1);
    assert!(left[0] == 4 && left[10] == 0 && left.windows(2).all(is_sound), "{replies:?}");
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 4]").await?;
    assert_eq!(cluster.run("core-3", "DEL blankets").await?, "1");
    cluster.wait_for_reply_everywhere("EXISTS blankets", "0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_fetches_for_all_its_takes_at_once_and_no_more_than_they_can_use() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("core-1", "STOCK.ADD rice 100").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES rice", "[*, 100]").await?;
    // One after another, they could never come in time.
    cluster.relay.shape("field-1", Shape { round_trip: Duration::from_millis(100), ..Shape::default() });
    let takes = ["STOCK.TAKE rice 1"; 20].into_iter().chain(["STOCK.TAKE rice 1000"]).chain(["STOCK.TAKE rice 2"; 20]);
    let replies = cluster.connect("field-1").await?.pipeline(&Vec::from_iter(takes.map(Command::from))).await?;
    let refused = Vec::from_iter(replies.iter().enumerate().filter(|(_, reply)| reply.is_error()));
    assert!(matches!(refused[..], [(20, Reply::Error(text))] if text.starts_with("SHORT")), "{replies:?}");
    cluster.wait_for_reply_everywhere("STOCK.SHARES rice", "[*, 40]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_with_tokens_that_race_for_fetched_stock_are_not_short() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("core-1", "STOCK.ADD rice 1000000").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES rice", "[*, 1000000]").await?;
    let taker = |client| async move {
        let mut connection = cluster.connect("field-1").await?;
        for order in 0..150 {
            let began = Instant::now();
            let reply = connection.show(format!("MESH ONCE {client}-{order} STOCK.TAKE rice 1")).await?;
            // A busy machine may keep the depot from answering in time.
            ensure!(reply.parse::<u64>().is_ok() || began.elapsed() > Duration::from_millis(1900), "{reply}");
        }
        Ok(())
    };
    join_all((0..16).map(taker)).await.into_iter().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_fetches_all_its_articles_at_once_and_a_take_that_has_no_time_to_ask_is_not_short() -> Result<()>
{
    let cluster = &start(1, 1).await?;
    let each = |verb: &'static str, amount: u32| (0..40).map(move |it| command![verb, format!("{{t}}{it}"), amount]);
    cluster.connect("core-1").await?.pipeline(&Vec::from_iter(each("STOCK.ADD", 1_000_000))).await?;
    cluster.wait_for_reply("field-1", "STOCK.GET {t}39", "[1000000, 0]").await?;
    // One after another, they could never come in time.
    cluster.relay.shape("field-1", Shape { round_trip: Duration::from_millis(100), ..Shape::default() });
    let order = Vec::from_iter(["MULTI".into()].into_iter().chain(each("STOCK.TAKE", 1)).chain(["EXEC".into()]));
    let is_issued_whole = || async {
        let replies = cluster.connect("field-1").await?.pipeline(&order).await?;
        ensure!(replies.last() == Some(&Reply::Array(vec![0.into(); 40])), "{:?}", replies.last());
        Ok(())
    };
    cluster.wait_for("a whole order", is_issued_whole).await?;

    let replies = cluster.connect("field-1").await?.pipeline(&Vec::from_iter(each("STOCK.TAKE", 1000))).await?;
    assert!(matches!(replies.last(), Some(Reply::Error(text)) if !text.starts_with("SHORT")), "{replies:?}");
    // Nor does the time that those had pass to the next.
    sleep(Duration::from_secs(2)).await;
    let (began, taken) = (Instant::now(), reply(cluster, "field-1", "STOCK.TAKE {t}39 5000").await?);
    assert!(taken == "0" || began.elapsed() > Duration::from_millis(1900), "{taken}");
    Ok(())
}

/// Which takes of a transaction at `field-1` are served, once any is.
async fn take_together(cluster: &Cluster, key: &str, amounts: &[u64]) -> Result<Vec<bool>> {
    let takes = amounts.iter().map(|amount| command!["STOCK.TAKE", key, *amount]);
    let order = Vec::from_iter(["MULTI".into()].into_iter().chain(takes).chain(["EXEC".into()]));
    let serve = || async {
        let replies = cluster.connect("field-1").await?.pipeline(&order).await?;
        let served = replies[order.len() - 1].as_list().into_iter().flatten().map(|reply| !reply.is_error());
        let served = Vec::from_iter(served);
        ensure!(served.contains(&true), "all takes are short");
        Ok(served)
    };
    cluster.wait_for("a take", serve).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_gets_the_takes_that_fit_without_a_dark_ships_share() -> Result<()> {
    let cluster = &start(1, 2).await?;
    cluster.run("core-1", "STOCK.ADD rice 200").await?;
    cluster.wait_for_reply("core-1", "STOCK.GIVE rice field-2 190", "10").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-2", Cut::Reset);
    cluster.relay.shape("field-1", Shape { round_trip: Duration::from_millis(60), ..Shape::default() });
    let served = take_together(cluster, "rice", &[1; 240]).await?;
    assert_eq!(served.iter().filter(|is_served| **is_served).count(), 10);
    Ok(())
}

/// Their round trip leaves no time for a second errand.
#[tokio::test(flavor = "multi_thread")]
async fn over_a_very_slow_link_a_hopeless_take_does_not_make_a_small_one_short() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("core-1", "STOCK.ADD rice 100").await?;
    cluster.wait_for_reply("field-1", "STOCK.GET rice", "[100, 0]").await?;
    cluster.relay.shape("field-1", Shape { round_trip: Duration::from_millis(900), ..Shape::default() });
    let order = ["MULTI", "STOCK.TAKE rice 2", "STOCK.TAKE rice 500", "EXEC"].map(Command::from);
    let replies = cluster.connect("field-1").await?.pipeline(&order).await?;
    assert_eq!(error_codes(&replies[3]), [Some("BEHIND"), Some("SHORT")]);
    assert_eq!(cluster.run("field-1", "STOCK.TAKE rice 2").await?, "0");
    Ok(())
}

/// Takes 5, 50 and 500 in one transaction, while 10 are at another ship and 100 at a dark one.
async fn take_beside_a_dark_share() -> Result<(Cluster, Reply)> {
    let cluster = start(1, 3).await?;
    cluster.run("core-1", "STOCK.ADD rice 110").await?;
    cluster.wait_for_reply("core-1", "STOCK.GIVE rice field-2 10", "100").await?;
    cluster.wait_for_reply("core-1", "STOCK.GIVE rice field-3 100", "0").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-3", Cut::Reset);
    let order = ["MULTI", "STOCK.TAKE rice 5", "STOCK.TAKE rice 50", "STOCK.TAKE rice 500", "EXEC"].map(Command::from);
    let mut replies = cluster.connect("field-1").await?.pipeline(&order).await?;
    Ok((cluster, replies.remove(4)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_take_that_needs_a_dark_ships_share_does_not_make_a_small_one_short() {
    let (cluster, replies) = take_beside_a_dark_share().await.unwrap();
    assert_eq!(error_codes(&replies), [Some("BEHIND"), Some("BEHIND"), Some("SHORT")]);
    assert_eq!(cluster.run("field-1", "STOCK.TAKE rice 5").await.unwrap(), "0");
}

/// A known bug: see `journal/bugs/uvalues-4-a-hopeless-take-in-a-transaction.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the small take is refused")]
async fn a_take_that_needs_a_dark_ships_share_leaves_a_small_one_the_stock_in_reach() {
    let (_cluster, replies) = take_beside_a_dark_share().await.unwrap();
    assert_eq!(error_codes(&replies)[0], None, "the small take is refused");
}

fn error_codes(replies: &Reply) -> Vec<Option<&str>> {
    replies.as_list().unwrap_or_default().iter().map(cellmesh_harness::ReplyExt::error_code).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hopeless_take_in_a_transaction_leaves_a_small_one_its_stock() -> Result<()> {
    let cluster = &start(1, 1).await?;
    let orders = [("rice", [2, 500, 3], [true, false, true], 95), ("salt", [60, 60, 30], [true, false, true], 10)];
    for (key, amounts, expected, left) in orders {
        cluster.run("core-1", command!["STOCK.ADD", key, 100]).await?;
        cluster.wait_for_reply("field-1", command!["STOCK.GET", key], "[100, 0]").await?;
        assert_eq!(take_together(cluster, key, &amounts).await?, expected);
        assert_eq!(cluster.run("field-1", command!["STOCK.GET", key]).await?, format!("[{left}, 0]"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hopeless_take_leaves_a_small_one_the_stock_of_another_ship() -> Result<()> {
    let cluster = &start(1, 2).await?;
    let orders = [("rice", [500, 2, 30], [false, true, true], 78), ("salt", [60, 60, 5], [true, false, true], 45)];
    for (key, amounts, expected, left) in orders {
        cluster.run("core-1", command!["STOCK.ADD", key, 10]).await?;
        cluster.run("field-2", command!["STOCK.ADD", key, 100]).await?;
        cluster.wait_for_reply_everywhere(command!["STOCK.SHARES", key], "[*, 10, field-2, 100]").await?;
        assert_eq!(take_together(cluster, key, &amounts).await?, expected);
        assert_eq!(cluster.run("field-1", command!["STOCK.GET", key]).await?, format!("[{left}, 0]"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_stock_that_arrives_too_late_issues_and_loses_none() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("field-1", "STOCK.ADD blankets 10").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 0, field-1, 10]").await?;
    cluster.relay.isolate("field-1", Cut::Stall);
    assert!(is_short(cluster, "core-1", "STOCK.TAKE blankets 3").await?);
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply("field-1", "STOCK.TAKE blankets 10", "0").await?;
    cluster.wait_for_reply_everywhere("STOCK.GET blankets", "[0, 0]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ships_request_that_arrives_after_its_short_issues_and_loses_none() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("core-1", "STOCK.ADD blankets 10").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES blankets", "[*, 10]").await?;
    cluster.relay.isolate("field-1", Cut::Stall);
    assert!(is_short(cluster, "field-1", "STOCK.TAKE blankets 3").await?);
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    assert!(cluster.run("field-1", "STOCK.GET blankets").await?.starts_with("[10, "));
    cluster.wait_for_reply("core-1", "STOCK.TAKE blankets 10", "0").await?;
    cluster.wait_for_reply_everywhere("STOCK.GET blankets", "[0, 0]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_stock_goes_around_a_link_that_is_dead_and_has_not_ended_yet() -> Result<()> {
    let cluster = &start(1, 2).await?;
    cluster.run("field-1", "STOCK.ADD tents 9").await?;
    cluster.run("field-2", "STOCK.ADD tents 5").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES tents", "[*, 0, field-1, 9, field-2, 5]").await?;
    cluster.wait_until_caught_up().await?;
    // It has the most, so it is asked first.
    cluster.relay.isolate("field-1", Cut::BlackHole);
    assert_eq!(cluster.run("core-1", "STOCK.TAKE tents 4").await?, "0");
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("STOCK.SHARES tents", "[*, 0, field-1, 9, field-2, 1]").await
}

/// A home of `rice` adds 100, and issues 60 that only the ship hears of. The ship then goes dark.
async fn issue_to_the_ship_alone(cluster: &Cluster) -> Result<(String, String, PathBuf)> {
    cluster.wait_until_caught_up().await?;
    let homes = cluster.names_in(Tier::Core);
    let (home, other) = (homes[2].clone(), homes[0].clone());
    cluster.run(&home, "STOCK.ADD rice 100").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES rice", "[*, 100]").await?;
    let backup = cluster.back_up(&home).await?;
    cluster.wait_until_caught_up().await?;
    for core in &homes[..2] {
        [&home, "field-1"].into_iter().for_each(|cell| cluster.relay.separate(cell, core, Cut::Reset));
    }
    cluster.wait_for_reply(&home, "STOCK.TAKE rice 60", "40").await?;
    cluster.wait_for_reply("field-1", "STOCK.GET rice", "[40, 0]").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    Ok((home, other, backup))
}

async fn wait_until_held_back(cluster: &Cluster, cell: &str, amount: u32) -> Result<()> {
    let is_held_back = || async {
        let reply = reply(cluster, cell, "STOCK.TAKE rice 50").await?;
        assert!(reply.parse::<i64>().is_err(), "{cell} issued stock that was gone");
        ensure!(reply.starts_with(&format!("SHORT {amount} are held back, because core-3")), "{reply}");
        Ok(())
    };
    cluster.wait_for("the refusal", is_held_back).await
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_lost_home_issued_to_a_dark_ship_is_not_issued_again_and_the_rest_is_once_it_is_reclaimed() -> Result<()>
{
    for is_wiped in [true, false] {
        let cluster = &start(3, 1).await?;
        let (home, other, backup) = issue_to_the_ship_alone(cluster).await?;
        if is_wiped {
            cluster.kill(&home).await?;
            cluster.wipe(&home)?;
            cluster.serve(&home).await?;
        } else {
            cluster.restore(&home, &backup).await?;
        }
        ["core-1", "core-2"].into_iter().for_each(|core| cluster.relay.reunite(&home, core));
        for cell in [&other, &home] {
            wait_until_held_back(cluster, cell, 100).await?;
        }
        // New stock is not affected, at that home either.
        assert_eq!(cluster.run(&other, "STOCK.ADD rice 7").await?, "107");
        cluster.wait_for_reply(&home, "STOCK.TAKE rice 7", "100").await?;

        cluster.relay.heal();
        cluster.wait_for_reply_everywhere("STOCK.SHARES rice", "[*, 40]").await?;
        assert!(is_short(cluster, &home, "STOCK.TAKE rice 40").await?);
        assert_eq!(cluster.run(&other, format!("STOCK.RECLAIM rice {home}")).await?, "40");
        cluster.wait_for_reply(&home, "STOCK.TAKE rice 40", "0").await?;
        assert_eq!(cluster.run(&home, "MESH CONFLICTS rice").await?, "[]");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_homes_stock_passes_on_only_when_it_is_reclaimed() -> Result<()> {
    let cluster = &start(3, 1).await?;
    cluster.wait_until_caught_up().await?;
    for key in ["rice", "oil"] {
        cluster.run("core-3", format!("STOCK.ADD {key} 100")).await?;
        cluster.wait_for_reply_everywhere(format!("STOCK.SHARES {key}"), "[*, 100]").await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("core-3", Cut::Reset);
    assert!(reply(cluster, "core-1", "STOCK.RECLAIM oil core-3").await?.contains("retire it first"));
    cluster.wait_for_reply("core-1", "MESH RETIRE core-3 FORCE", "OK").await?;
    assert_eq!(cluster.run("core-3", "STOCK.TAKE rice 60").await?, "40");
    wait_until_held_back(cluster, "core-1", 100).await?;
    assert_eq!(cluster.run("core-1", "STOCK.RECLAIM oil core-3").await?, "100");
    assert_eq!(cluster.run("core-1", "STOCK.RECLAIM oil core-3").await?, "0");
    cluster.wait_for_reply("field-1", "STOCK.TAKE oil 100", "0").await?;
    wait_until_held_back(cluster, "field-1", 100).await?;

    cluster.change_map("core-1", "MESH ADMIT core-3").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "STOCK.GET rice", "[40, 40]").await?;
    // Its writes may come before it has announced its disk, which ends another term and would outdate a reclaim.
    cluster.wait_until_caught_up().await?;
    assert!(reply(cluster, "core-1", "STOCK.TAKE rice 40").await?.starts_with("SHORT"));
    assert_eq!(cluster.run("core-1", "STOCK.RECLAIM rice core-3").await?, "40");
    cluster.wait_for_reply("core-1", "STOCK.TAKE rice 40", "0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cores_share_is_issued_once_by_homes_that_are_cut_apart_and_follows_a_move() -> Result<()> {
    let cluster = &start_unbalanced(4, 0, 2).await?;
    let (slot, homes, others) = placement(cluster, "rice").await?;
    cluster.run(&homes[0], "STOCK.ADD rice 100").await?;
    assert_eq!(cluster.run(&homes[1], "STOCK.TAKE rice 10").await?, "90");
    cluster.wait_for_reply_everywhere("STOCK.GET rice", "[90, 90]").await?;
    cluster.relay.isolate(&homes[1], Cut::Reset);
    let mut issued = 0;
    for home in &homes {
        while !is_short(cluster, home, "STOCK.TAKE rice 20").await? {
            issued += 20;
        }
    }
    assert_eq!(issued, 80);

    cluster.relay.heal();
    cluster.move_to_other_homes(&homes[0], slot).await?;
    cluster.wait_for_reply_everywhere("STOCK.GET rice", "[10, 10]").await?;
    // A home's purse passes on only once it has left.
    cluster.wait_for_reply(&others[1], "STOCK.TAKE rice 6", "4").await?;
    cluster.wait_for_reply_everywhere("STOCK.GET rice", "[4, 4]").await?;
    assert_eq!(cluster.run(&homes[0], "STOCK.TAKE rice 4").await?, "0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ship_issues_its_old_share_only_once_that_is_reclaimed() -> Result<()> {
    let cluster = &start(3, 1).await?;
    cluster.run("field-1", "STOCK.ADD tents 50").await?;
    let backup = cluster.back_up("field-1").await?;
    cluster.wait_for_reply("field-1", "STOCK.TAKE tents 40", "10").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES tents", "[*, 0, field-1, 10]").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.restore("field-1", &backup).await?;
    cluster.wait_for_reply("field-1", "STOCK.GET tents", "[50, 50]").await?;
    assert!(reply(cluster, "field-1", "STOCK.TAKE tents 1").await?.starts_with("SHORT this cell's disk is a copy"));

    cluster.relay.heal();
    cluster.wait_for_reply("field-1", "STOCK.GET tents", "[10, 10]").await?;
    assert!(is_short(cluster, "field-1", "STOCK.TAKE tents 1").await?);
    cluster.wait_for_reply("core-1", "STOCK.RECLAIM tents field-1", "10").await?;
    cluster.wait_for_reply("core-1", "STOCK.GIVE tents field-1 10", "0").await?;
    cluster.wait_for_reply("field-1", "STOCK.GET tents", "[10, 10]").await?;
    cluster.wait_for_reply("field-1", "STOCK.TAKE tents 1", "9").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    assert_eq!(cluster.run("field-1", "STOCK.TAKE tents 9").await?, "0");
    Ok(())
}

/// What a ship with a share of 40 replies to a take of 1 in the dark, after this was done to its `data/`.
async fn take_after(handle: impl FnOnce(&Path) -> Result<()>) -> Result<String> {
    let cluster = &start(1, 1).await?;
    cluster.run("field-1", "STOCK.ADD tents 50").await?;
    cluster.wait_for_reply("field-1", "STOCK.TAKE tents 10", "40").await?;
    cluster.wait_for_reply_everywhere("STOCK.SHARES tents", "[*, 0, field-1, 40]").await?;
    cluster.stop("field-1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    handle(&cluster.folder("field-1").join("data"))?;
    cluster.serve("field-1").await?;
    cluster.wait_for_reply("field-1", "STOCK.GET tents", "[40, 40]").await?;
    reply(cluster, "field-1", "STOCK.TAKE tents 1").await
}

fn shell(data: &Path, script: &str) -> Result<()> {
    ensure!(std::process::Command::new("sh").args(["-ec", script]).current_dir(data.join("..")).status()?.success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_whose_files_were_given_their_mode_again_issues_its_share() -> Result<()> {
    const HAS_SEALS: &str =
        "touch t; fallocate -n -l 65536 t; [ $(stat -c %b t) -ge 128 ]; : >t; [ $(stat -c %b t) -lt 128 ]";
    let mut has_seals = false;
    let taken = take_after(|data| {
        has_seals = shell(data, HAS_SEALS).is_ok();
        shell(data, "rm t; chmod -R u+rw .; chown -R $(id -u) .; mv data moved; mv moved data")
    });
    let taken = taken.await?;
    assert!(if has_seals { taken == "39" } else { taken.starts_with("SHORT") }, "{taken}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_written_over_a_ships_files_issues_nothing() -> Result<()> {
    let taken = take_after(|data| shell(data, "cp -a data copy; cp -a copy/. data")).await?;
    assert!(taken.starts_with("SHORT this cell's disk is a copy"), "{taken}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_written_into_a_ships_files_and_takes_back_a_new_mode_issues_nothing() -> Result<()> {
    // This is what `rsync -a --inplace` does.
    const PUT_BACK: &str = "cp -a data copy; chmod -R g+w data; sleep 2; cat copy/progress >data/progress; \
        touch -r copy/progress data/progress; chmod -R g-w data";
    let taken = take_after(|data| shell(data, PUT_BACK)).await?;
    assert!(taken.starts_with("SHORT this cell's disk is a copy"), "it passes for the original: {taken}");
    Ok(())
}

/// A known bug: the copy cannot tell whether the original has issued since.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the share is held back")]
async fn a_ship_whose_folder_was_moved_by_copying_issues_its_share() {
    let taken = take_after(|data| shell(data, "mv data old; cp -a old data; rm -r old")).await.unwrap();
    assert!(!taken.starts_with("SHORT this cell's disk is a copy"), "the share is held back: {taken}");
    assert_eq!(taken, "39");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reclaimed_share_that_was_issued_twice_shows_as_a_conflict() -> Result<()> {
    let cluster = &start(1, 1).await?;
    cluster.run("field-1", "STOCK.ADD kits 50").await?;
    cluster.wait_for_reply("core-1", "STOCK.GET kits", "[50, 0]").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "STOCK.TAKE kits 30").await?;
    assert!(reply(cluster, "core-1", "STOCK.RECLAIM kits field-1").await?.contains("retire it first"));
    cluster.change_map("core-1", "MESH RETIRE field-1 FORCE").await?;
    assert_eq!(cluster.run("core-1", "STOCK.RECLAIM kits field-1").await?, "50");
    assert_eq!(cluster.run("core-1", "STOCK.TAKE kits 50").await?, "0");

    cluster.change_map("core-1", "MESH ADMIT field-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "STOCK.GET kits", "[-30, -30]").await?;
    let conflicts = cluster.run("core-1", "MESH CONFLICTS kits").await?;
    ensure!(conflicts.contains(r#""path":"field-1""#) && conflicts.contains(r#""value":"-30""#), "{conflicts}");
    ensure!(cluster.run("core-1", "MESH CONFLICTS").await?.contains("kits"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_at_every_cell_issue_no_more_than_there_is_through_cuts_crashes_and_a_move() -> Result<()> {
    const TOTAL: i64 = 3_000;
    let cluster = &start_unbalanced(4, 2, 2).await?;
    let (slot, homes, _) = placement(cluster, "water").await?;
    cluster.run("core-1", format!("STOCK.ADD water {TOTAL}")).await?;
    let (issued, unsure, is_over) = (&AtomicI64::new(0), &AtomicI64::new(0), &AtomicBool::new(false));
    let client = async |cell: String| {
        while !is_over.load(Ordering::Relaxed) {
            sleep(Duration::from_millis(10)).await;
            let Ok(mut client) = cluster.connect(&cell).await else { continue };
            match client.call("STOCK.TAKE water 3").await {
                Ok(Reply::Integer(left)) => {
                    assert!(left >= 0);
                    issued.fetch_add(3, Ordering::Relaxed);
                }
                Ok(Reply::Error(text)) if !text.starts_with("UNCERTAIN") => {}
                _ => _ = unsure.fetch_add(3, Ordering::Relaxed),
            }
        }
    };
    let faults = async {
        let outcome = async {
            for cell in [&homes[0], "field-1", &homes[1]] {
                cluster.relay.isolate(cell, Cut::Reset);
                sleep(Duration::from_millis(400)).await;
                cluster.kill(cell).await?;
                cluster.relay.heal();
                cluster.serve(cell).await?;
            }
            cluster.move_to_other_homes("core-1", slot).await?;
            cluster.wait_for_reply_everywhere("STOCK.GET water", "[0, 0]").await
        };
        let outcome = outcome.await;
        is_over.store(true, Ordering::Relaxed);
        outcome
    };
    tokio::join!(faults, join_all(cluster.names().into_iter().map(client))).0?;
    let [issued, unsure] = [issued, unsure].map(|count| count.load(Ordering::Relaxed));
    assert!(issued <= TOTAL && issued + unsure >= TOTAL, "{issued} were issued, and perhaps {unsure} more");
    assert_eq!(cluster.run("core-1", "MESH CONFLICTS water").await?, "[]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn flushall_deletes_the_stock_that_the_core_has_and_counts_the_keys_that_stay() -> Result<()> {
    let cluster = &start(3, 1).await?;
    cluster.wait_until_caught_up().await?;
    for core in ["core-1", "core-2", "core-3"] {
        cluster.run(core, "STOCK.ADD oil 10").await?;
    }
    for write in ["STOCK.ADD rice 10", "STOCK.GIVE rice field-1 4", "SET plain 1"] {
        cluster.run("core-1", write).await?;
    }
    cluster.wait_for_reply_everywhere("STOCK.SHARES oil", "[*, 30]").await?;
    let reply = cluster.connect("core-1").await?.show("FLUSHALL").await?;
    assert!(reply.starts_with("ERR 1 stock keys stay"), "{reply}");
    cluster.wait_for_reply_everywhere("KEYS *", "[rice]").await
}
