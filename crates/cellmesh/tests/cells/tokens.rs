//! `MESH ONCE`: whose a token is, what it stands for, and what becomes of one that a lost disk lets run twice.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Command, Cut, ReplyExt, Shape};
use itertools::Itertools;
use serde_json::Value;

use crate::data::run_when_ready;
use crate::{plan, start};

const SHIP: &str = "field-1";
const MISUSED: &str = "ERR this token was used for another command";

#[tokio::test(flavor = "multi_thread")]
async fn a_used_token_with_another_command_is_refused_and_writes_nothing() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{own}"]))).await?;
    cluster.wait_until_caught_up().await?;
    // Each pair of ways: run at the ship, and forwarded.
    for (token, first, second) in [("a", "{own}", "{own}"), ("b", "{own}", ""), ("c", "", "{own}"), ("d", "", "")] {
        let (rice, oil) = (format!("{first}rice-{token}"), format!("{second}oil-{token}"));
        assert_eq!(cluster.run("ship", format!("MESH ONCE {token} DECRBY {rice} 40")).await?, "-40");
        let mut client = cluster.connect("ship").await?;
        for other in [format!("DECRBY {oil} 40"), format!("DECRBY {rice} 7"), format!("INCRBY {rice} 40")] {
            assert_eq!(client.show(format!("MESH ONCE {token} {other}")).await?, MISUSED);
        }
        client.pipeline(&["MULTI".into(), format!("DECRBY {rice} 40").into()]).await?;
        assert_eq!(client.show(format!("MESH ONCE {token} EXEC")).await?, MISUSED);
        assert_eq!(client.show(format!("mesh once {token} decrby {rice} 40")).await?, "-40");
        assert_eq!(client.show(format!("MGET {rice} {oil}")).await?, "[-40, nil]");
    }
    Ok(())
}

/// Runs the commands at the ship, with each one's index as its token.
async fn run_with_tokens(cluster: &Cluster, commands: &[impl AsRef<str>]) -> Result<()> {
    let with_token = |(token, command): (usize, &str)| Command::from(format!("MESH ONCE {token} {command}"));
    let commands = commands.iter().map(AsRef::as_ref).enumerate().map(with_token).collect_vec();
    cluster.connect(SHIP).await?.pipeline(&commands).await?.into_iter().try_for_each(|reply| reply.accepted().map(drop))
}

async fn back_up_ship(cluster: &Cluster) -> Result<PathBuf> {
    cluster.wait_until_caught_up().await?;
    let old = cluster.back_up(SHIP).await?;
    run_when_ready(cluster, SHIP, "INCR starts").await?;
    Ok(old)
}

async fn restore_in_the_dark(cluster: &Cluster, old: &std::path::Path) -> Result<()> {
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.restore(SHIP, old).await?;
    run_when_ready(cluster, SHIP, "INCR starts").await.map(drop)
}

async fn conflicts(cluster: &Cluster, cell: &str, key: &str) -> Result<Vec<String>> {
    let listed: Vec<Value> = serde_json::from_str(&cluster.run(cell, format!("MESH CONFLICTS {key}")).await?)?;
    Ok(listed.iter().map(|conflict| conflict["value"].as_str().unwrap_or_default().to_owned()).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_in_the_dark_an_increment_counts_once_and_any_other_repeat_is_a_conflict() -> Result<()> {
    // The write, a read, its reply in the end, and whether the write is reported.
    let cases = [
        ("DECRBY rice 40", "GET rice", "60", false),
        ("INCRBYFLOAT fuel 1.5", "GET fuel", "1.5", false),
        ("HINCRBY truck km 7", "HGET truck km", "7", false),
        ("ZINCRBY needs 2 water", "ZSCORE needs water", "2", false),
        ("JSON.NUMINCRBY crate $.count 3", "JSON.GET crate", r#"{"count":4}"#, false),
        ("DECRBY counted 40", "GET counted", "500", false),
        ("DECRBY recounted 40", "GET recounted", "700", false),
        ("INCR dropped", "EXISTS dropped", "0", false),
        ("JSON.ARRAPPEND stops $ 1", "JSON.GET stops", "[1,1]", true),
        ("ZPOPMIN queue", "EXISTS queue", "0", true),
    ];
    let (cluster, writes) = (start(3, 1).await?, cases.map(|(write, ..)| write));
    for write in ["SET rice 100", r#"JSON.SET crate $ {"count":1}"#, "JSON.SET stops $ []", "ZADD queue 1 only"] {
        cluster.run(SHIP, write).await?;
    }
    let transfer =
        ["MULTI", "DECRBY depot 5", "INCRBY camp 2", "INCRBY camp 3", "MESH ONCE transfer EXEC"].map(Command::from);
    let old = back_up_ship(&cluster).await?;
    for is_first_time in [true, false] {
        run_with_tokens(&cluster, &writes).await?;
        cluster.connect(SHIP).await?.pipeline(&transfer).await?;
        if is_first_time {
            restore_in_the_dark(&cluster, &old).await?;
        }
    }
    // Each of these has seen its key's order, in one of its two runs.
    cluster.run("core-1", "SET counted 500").await?;
    cluster.run("core-1", "DEL dropped").await?;
    cluster.run(SHIP, "SET recounted 700").await?;
    cluster.run(SHIP, "MESH ONCE fresh DECRBY depot 1").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("MGET depot camp", "[-6, 5]").await?;
    for (write, read, reply, is_reported) in cases {
        cluster.wait_for_reply_everywhere(read, reply).await?;
        let (command, key) = write.split(' ').next_tuple().expect("a command and a key");
        let expected = Vec::from_iter(is_reported.then(|| format!("{command} ran twice under one MESH ONCE token")));
        for cell in cluster.names() {
            let is_right = || async {
                let listed = conflicts(&cluster, &cell, key).await?;
                ensure!(listed == expected, "{cell} lists {listed:?} for {key}");
                Ok(())
            };
            cluster.wait_for("the conflicts", is_right).await?;
        }
    }
    let listing: Value = serde_json::from_str(&cluster.run("core-2", "MESH CONFLICTS").await?)?;
    let listed = listing["keys"].as_array().into_iter().flatten().filter_map(Value::as_str).sorted().collect_vec();
    assert_eq!(listed, ["queue", "stops"]);
    cluster.run("core-2", "DEL stops").await?;
    cluster.wait_for_reply_everywhere("MESH CONFLICTS stops", "[]").await
}

/// Which of a token's runs counts depends on random ids, so each case is tried after several restores.
#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_or_a_set_that_saw_one_run_of_a_token_ends_both_and_no_read_shows_the_other() -> Result<()> {
    const KEY_COUNT: usize = 100;
    let cluster = start(1, 1).await?;
    for round in 0..3 {
        let keys = |name: &str| (0..KEY_COUNT).map(|index| format!("{name}-{round}-{index}")).collect_vec();
        let groups @ [set_first, set_second, expired_first, expired_second] =
            &["set-first", "set-second", "expired-first", "expired-second"].map(keys);
        let for_all = async |keys: &[String], command: &str| {
            let commands = keys.iter().map(|key| Command::from(command.replace("KEY", key))).collect_vec();
            cluster
                .connect(SHIP)
                .await?
                .pipeline(&commands)
                .await?
                .into_iter()
                .try_for_each(|it| it.accepted().map(drop))
        };
        let old = back_up_ship(&cluster).await?;
        for (set, expired) in [(set_first, expired_first), (set_second, expired_second)] {
            for_all(&groups.concat(), "MESH ONCE KEY INCRBY KEY 40").await?;
            for_all(set, "SET KEY 500").await?;
            for_all(expired, "PEXPIRE KEY 200").await?;
            cluster.wait_for_reply(SHIP, format!("EXISTS {}", expired.join(" ")), "0").await?;
            if set == set_first {
                restore_in_the_dark(&cluster, &old).await?;
            }
        }
        let all = |keys: &[String], value: &str| {
            (format!("MGET {}", keys.join(" ")), format!("[{}]", vec![value; keys.len()].join(", ")))
        };
        let sides = [("core-1", set_first, expired_first), (SHIP, set_second, expired_second)];
        let watch = async {
            loop {
                for (cell, set, expired) in sides {
                    let mut client = cluster.connect(cell).await?;
                    for (read, expected) in [all(set, "500"), all(expired, "nil")] {
                        ensure!(client.show(read).await? == expected, "{cell} showed a repeat");
                    }
                }
            }
        };
        let merge = async {
            cluster.relay.heal();
            for (read, expected) in sides.iter().flat_map(|(_, set, expired)| [all(set, "500"), all(expired, "nil")]) {
                cluster.wait_for_reply_everywhere(read, &expected).await?;
            }
            anyhow::Ok(())
        };
        tokio::select! { shown = watch => return shown, merged = merge => merged? }
        assert_eq!(cluster.run(SHIP, format!("INCR {}", expired_first[0])).await?, "1");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_is_sent_after_each_of_three_restores_counts_once_through_crashes_and_a_move() -> Result<()> {
    const ORDERS: usize = 3000;
    let cluster = start(6, 1).await?;
    let orders = (0..ORDERS).map(|order| format!("INCR {{stock}}{}", order % 3)).collect_vec();
    let old = back_up_ship(&cluster).await?;
    for sent in [ORDERS / 2, ORDERS, ORDERS] {
        restore_in_the_dark(&cluster, &old).await?;
        run_with_tokens(&cluster, &orders[..sent]).await?;
        cluster.relay.heal();
        let home = &cluster.slot_of("core-1", "{stock}").await?.homes[0];
        cluster.kill(home).await?;
        cluster.serve(home).await?;
    }
    cluster.move_to_other_homes("core-1", cluster.slot_of("core-1", "{stock}").await?.id).await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("MGET {stock}0 {stock}1 {stock}2", "[1000, 1000, 1000]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_takes_tokens_while_a_neighbour_with_its_last_writes_is_dark() -> Result<()> {
    let truck = CellPlan { neighbors: vec![SHIP.into()], ..CellPlan::field("truck", ["*"]) };
    let cluster = Cluster::start(plan(1, 1).with(truck)).await?;
    cluster.wait_until_caught_up().await?;
    [SHIP, "truck"].into_iter().for_each(|cell| cluster.relay.separate(cell, "core-1", Cut::Reset));
    run_with_tokens(&cluster, &["DECRBY rice 40"]).await?;
    cluster.wait_for_reply("truck", "GET rice", "-40").await?;
    cluster.relay.isolate("truck", Cut::Reset);
    cluster.kill(SHIP).await?;
    cluster.wipe(SHIP)?;
    cluster.relay.reunite(SHIP, "core-1");
    cluster.serve(SHIP).await?;
    run_when_ready(&cluster, SHIP, "INCR starts").await?;
    run_with_tokens(&cluster, &["DECRBY rice 40", "DECRBY rice 1"]).await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("GET rice", "-41").await
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_resume_on_a_link_that_is_cut_before_they_can_all_cross() -> Result<()> {
    const ORDERS: u64 = 40_000;
    /// Less than a token's fingerprint takes.
    const BYTES_PER_SPELL: u64 = ORDERS * 5;
    let cluster = start(1, 1).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_with_tokens(&cluster, &(0..ORDERS).map(|order| format!("INCR {}", order % 100)).collect_vec()).await?;
    cluster.relay.shape(SHIP, Shape { bytes_per_second: Some(250e3), round_trip: Duration::ZERO });
    let (mut home, sent) = (cluster.connect_local("core-1").await?, || cluster.relay.traffic(SHIP).sent_bytes);
    let read = format!("MGET {}", (0..100).join(" "));
    let (merged, start) = (format!("[{}]", [ORDERS / 100; 100].iter().join(", ")), sent());
    let mut cut_at = start + BYTES_PER_SPELL;
    cluster.relay.heal();
    while home.show(read.as_str()).await? != merged {
        ensure!(sent() - start < ORDERS * 30, "the receipts start over");
        let is_due = || sent() >= cut_at;
        if tokio::time::timeout(Duration::from_millis(200), cluster.wait_until("a spell", is_due)).await.is_ok() {
            cluster.relay.isolate(SHIP, Cut::Reset);
            cut_at = sent() + BYTES_PER_SPELL;
            cluster.relay.heal();
        }
    }
    Ok(())
}
