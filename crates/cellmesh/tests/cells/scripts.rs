//! Lua scripts, `WATCH` and `PUBLISH`.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result};
use cellmesh_harness::{CellPlan, Client, Cluster, Command, PATIENCE, ReplyExt, Shape, command, render};
use itertools::Itertools;
use tokio::time::{Instant, timeout};

use crate::{plan, start};

/// Four depots, so that none holds everything, and a ship that holds `{west}`.
pub async fn start_spread() -> Result<Cluster> {
    let cluster = Cluster::start(plan(4, 0).with(CellPlan::field("ship", ["{west}"]))).await?;
    cluster.wait_until_caught_up().await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_runs_from_any_cell_on_the_keys_of_its_tag_and_is_undone_if_it_passes_a_limit() -> Result<()> {
    let cluster = start_spread().await?;
    let source = "local id = redis.call('INCR', KEYS[1]) return redis.call('INCRBY', KEYS[1] .. ':' .. id, id)";
    for cell in cluster.names() {
        let digest = cluster.run(&cell, command!["SCRIPT", "LOAD", source]).await?;
        for (start, due) in [("", "1"), ("MESH ONCE t ", "2"), ("MESH ONCE t ", "2")] {
            assert_eq!(cluster.run(&cell, format!("{start}EVALSHA {digest} 1 {{east}}{cell}")).await?, due);
        }
        cluster.wait_for_reply_everywhere(format!("GET {{east}}{cell}:2"), "2").await?;
    }
    let mut client = cluster.connect("ship").await?;
    let endings = [
        ("pcall(redis.call, 'GET', '{west}x')", "CROSSSLOT "),
        ("local text = 'a' while true do text = text .. text end", "OOM "),
        ("while true do end", "ERR the script ran for longer"),
    ];
    for (ending, due) in endings {
        let reply =
            client.show(command!["EVAL", format!("redis.call('SET', KEYS[1], 1) {ending}"), 1, "{east}k"]).await?;
        assert!(reply.starts_with(due), "{reply}");
        assert_eq!(client.show("EXISTS {east}k").await?, "0");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_has_only_its_users_rights_wherever_it_runs() -> Result<()> {
    let cluster = start_spread().await?;
    cluster.run("core-1", "ACL SETUSER clerk on >secret ~{east}open* +@all -del").await?;
    for cell in cluster.names() {
        cluster.wait_for_reply(&cell, "AUTH clerk secret", "OK").await?;
        let mut client = cluster.connect(&cell).await?;
        client.run("AUTH clerk secret").await?;
        for call in ["'GET', '{east}shut'", "'DEL', KEYS[1]", "'PUBLISH', 'news', 1", "'EXISTS', '{east}open2'"] {
            let reply = client.show(command!["EVAL", format!("return redis.call({call})"), 1, "{east}open"]).await?;
            assert_eq!(reply.starts_with("NOPERM"), !call.contains("open2"), "{call} gives {reply} at {cell}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scripts_take_gets_the_stock_that_another_home_has_whatever_keys_it_declares() -> Result<()> {
    let cluster = start(3, 0).await?;
    cluster.wait_until_caught_up().await?;
    for (cell, declared) in cluster.names().into_iter().cartesian_product(["", "{t}other", "other", "none"]) {
        let key = format!("{{t}}{cell}{declared}");
        let keys = match declared {
            "" => format!("1 {key}"),
            "none" => "0".into(),
            other => format!("1 {other}"),
        };
        let mut client = cluster.connect(&cell).await?;
        let digest = client
            .show(command!["SCRIPT", "LOAD", "return redis.call('STOCK.TAKE', unpack(ARGV)) and 'taken'"])
            .await?;
        client.run(format!("STOCK.ADD {key} 100")).await?;
        for (amount, due) in [(60, "taken"), (40, "taken"), (1, "SHORT")] {
            // A crowded machine may make it late, which leaves the stock as it was.
            let (mut reply, began) = (String::from("BEHIND"), Instant::now());
            while reply.starts_with("BEHIND") && began.elapsed() < PATIENCE {
                reply = client.show(format!("EVALSHA {digest} {keys} {key} {amount}")).await?;
            }
            assert!(reply.starts_with(due), "{amount} of {key}: {reply}");
        }
    }
    Ok(())
}

async fn commits(client: &mut Client) -> Result<bool> {
    Ok(render(&client.pipeline(&["MULTI", "INCR commits", "EXEC"].map(Command::from)).await?[2]) != "nil")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_is_tripped_by_a_merged_write_by_one_that_was_taken_back_and_by_an_expiry() -> Result<()> {
    let cluster = start(1, 1).await?;
    let mut client = cluster.connect("core-1").await?;
    client.run("WATCH k").await?;
    cluster.run("core-1", "SET other 1").await?;
    assert!(commits(&mut client).await?);
    for (cell, writes, left) in [("core-1", &["SET k 1", "DEL k"][..], "nil"), ("field-1", &["SET k 2"], "2")] {
        client.run("WATCH k").await?;
        cluster.connect(cell).await?.pipeline(&writes.iter().copied().map(Command::from).collect_vec()).await?;
        cluster.wait_for_reply("core-1", "GET k", left).await?;
        assert!(!commits(&mut client).await?, "{writes:?}");
    }
    client.pipeline(&["PEXPIRE k 1000", "WATCH k"].map(Command::from)).await?;
    cluster.wait_for_reply("core-1", "GET k", "nil").await?;
    assert!(!commits(&mut client).await? && commits(&mut client).await?);
    assert_eq!(client.show("GET commits").await?, "2");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_message_reaches_the_subscribers_at_every_cell_once_and_in_its_publishers_order() -> Result<()> {
    const COUNT: usize = 300;
    let cluster = start_spread().await?;
    let mut listeners = Vec::new();
    for cell in cluster.names() {
        let mut listener = cluster.connect(&cell).await?;
        listener.run("PSUBSCRIBE news:*").await?;
        listeners.push(listener.split());
    }
    for cell in cluster.names() {
        let mut calls = (0..COUNT).map(|number| Command::from(format!("PUBLISH news:{cell} {number}"))).collect_vec();
        calls.extend(["MULTI", "PUBLISH news:never 0", "DISCARD"].map(Command::from));
        calls.push(command!["EVAL", format!("return redis.call('PUBLISH', 'news:{cell}', {COUNT})"), 0]);
        let replies = cluster.connect(&cell).await?.pipeline(&calls).await?;
        assert_eq!([&replies[0], &replies[COUNT + 3]].map(render), ["1", "1"]);
        for (_, replies) in &mut listeners {
            for number in 0..=COUNT {
                let message = render(&timeout(PATIENCE, replies.next()).await??);
                assert_eq!(message, format!("[pmessage, news:*, news:{cell}, {number}]"));
            }
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_warns_of_its_first_transaction_over_several_tags() -> Result<()> {
    let cluster = start(1, 0).await?;
    for (keys, count) in [("{a}1 1 {a}2 2", 0), ("{a}1 1 {b}1 2", 1), ("c 1 d 2", 1)] {
        let calls = ["MULTI".into(), format!("MSET {keys}"), "EXEC".into(), "MSET e 1 f 2".into()];
        crate::data::run_all(&cluster, "core-1", calls.map(Command::from)).await?;
        let has_warned = || cluster.log("core-1").is_ok_and(|log| log.matches("CROSSSLOT").count() == count);
        cluster.wait_until("the warning", has_warned).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_time_never_goes_back_between_scripts_that_find_their_key() -> Result<()> {
    const SOURCE: &str = "local time = redis.call('TIME') local now = time[1] * 1e6 + time[2]
        local last = tonumber(redis.call('SET', KEYS[1] .. 'time', string.format('%.0f', now), 'GET')) or 0
        if ARGV[1] == '1' then redis.call('SET', KEYS[1] .. table.concat(time, '.'), 1) end
        return now > last and 'later' or 'earlier'";
    let cluster = Cluster::start(plan(1, 0)).await?;
    let mut clients = tokio::task::JoinSet::new();
    for (declares, names_a_key_by_it, _) in itertools::iproduct!([false, true], [0, 1], 0..2) {
        let mut client = cluster.connect("core-1").await?;
        let second_key = if declares { "{t}time" } else { "{t}" };
        clients.spawn(async move {
            for _ in 0..300 {
                let reply = client.show(command!["EVAL", SOURCE, 2, "{t}", second_key, names_a_key_by_it]).await?;
                // A crowded machine may have a call refused.
                assert!(reply != "earlier" && !reply.starts_with("ERR"), "{reply}");
            }
            anyhow::Ok(())
        });
    }
    clients.join_all().await.into_iter().collect::<Result<()>>()?;
    assert_eq!(cluster.run("core-1", "EXISTS {t}time").await?, "1");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_that_names_a_key_by_the_time_reads_no_later_time_of_a_client_or_a_stream() -> Result<()> {
    const START: &str = "local time = redis.call('TIME') for i = 1, 30000 do end
        redis.call('SET', KEYS[1] .. table.concat(time, '.'), 1)";
    const OF_CLIENT: &str = "return time[1] * 1e6 + time[2] >= tonumber(redis.call('GET', KEYS[1]) or 0)";
    const OF_STREAM: &str = "local last = redis.call('XREVRANGE', KEYS[1], '+', '-', 'COUNT', 1)[1] or {'0'}
        return time[1] * 1e3 + time[2] / 1e3 >= tonumber(last[1]:match('%d+'))";
    let cluster = Cluster::start(plan(1, 0)).await?;
    for (key, end) in [("{t}time", OF_CLIENT), ("{t}log", OF_STREAM)] {
        let (mut writer, mut client) = (cluster.connect("core-1").await?, cluster.connect("core-1").await?);
        let writing = async {
            loop {
                let write = match end {
                    OF_STREAM => command!["XADD", key, "*", "f", "v"],
                    _ => {
                        let time = writer.run("TIME").await?;
                        let parts = time.elements()?;
                        command!["SET", key, parts[0].number()? * 1_000_000 + parts[1].number()?]
                    }
                };
                writer.run(write).await?;
            }
        };
        let calling = async {
            for _ in 0..300 {
                let reply = client.show(command!["EVAL", format!("{START} {end}"), 1, key]).await?;
                anyhow::ensure!(reply == "1" || reply.starts_with("BEHIND"), "{key}: {reply}");
            }
            anyhow::Ok(())
        };
        tokio::select! { ended = writing => ended, ended = calling => ended }?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarded_transaction_or_script_publishes_though_its_client_hangs_up() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{west}"]))).await?;
    cluster.wait_until_caught_up().await?;
    let mut listener = cluster.connect("core-1").await?;
    listener.run("SUBSCRIBE news").await?;
    let (_open, mut messages) = listener.split();
    cluster.relay.shape("ship", Shape { round_trip: Duration::from_millis(600), ..Shape::default() });
    let script = "PING\nEVAL \"redis.call('PUBLISH', 'news', 'done') return redis.call('INCR', KEYS[1])\" 1 second\n";
    for (key, calls) in [("first", "MULTI\nINCR first\nPUBLISH news done\nEXEC\n"), ("second", script)] {
        // It leaves its first replies unread, so its socket is reset.
        let mut client = std::net::TcpStream::connect(cluster.address("ship")?)?;
        client.write_all(calls.as_bytes())?;
        cluster.wait_for_reply("core-1", format!("GET {key}").as_str(), "1").await?;
        drop(client);
        let message = timeout(PATIENCE, messages.next()).await.with_context(|| format!("{key} is not announced"))??;
        assert_eq!(render(&message), "[message, news, done]");
    }
    Ok(())
}
