//! `MESH FINAL` on real cells: the ways by which it is sent and carried, and all that must go by its result.

use std::fs;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, ClusterPlan, Command, Cut, PATIENCE, command, render};
use itertools::Itertools;
use serde_json::Value;
use tokio::time::timeout;

use crate::data::{run_all, start_unbalanced};
use crate::{output_of, plan, start};

const DEPOT: &str = "core-1";
const SHIP: &str = "field-1";

async fn write(cluster: &Cluster, cell: &str, lines: &str) -> Result<()> {
    run_all(cluster, cell, lines.split("; ").map(Command::from)).await
}

/// Sends each line in one pipeline, and checks the reply that follows ` = `.
async fn expect(client: &mut Client, lines: &str) -> Result<()> {
    let steps = lines.split(';').map(|line| line.trim().rsplit_once(" = ").expect("it has a reply")).collect_vec();
    let replies = client.pipeline(&steps.iter().map(|(line, _)| Command::from(*line)).collect_vec()).await?;
    for ((line, due), reply) in steps.iter().zip(&replies) {
        ensure!(render(reply).trim_start_matches("(error) ").starts_with(due), "{line} gives {}", render(reply));
    }
    Ok(())
}

async fn wait_for_all(cluster: &Cluster, cell: &str, lines: &str) -> Result<()> {
    cluster.wait_for("the merge", || async { expect(&mut cluster.connect_local(cell).await?, lines).await }).await
}

/// What a key lists, as `cell: path=value`.
async fn listed(cluster: &Cluster, cell: &str, key: &str) -> Result<Vec<String>> {
    let conflicts: Vec<Value> = serde_json::from_str(&cluster.run(cell, format!("MESH CONFLICTS {key}")).await?)?;
    let spell = |lost: &Value| ["cell", "path", "value"].map(|field| lost[field].as_str().unwrap_or("?").to_owned());
    Ok(conflicts.iter().map(spell).map(|[cell, path, value]| format!("{cell}: {path}={value}")).collect())
}

async fn wait_for_listing(cluster: &Cluster, cell: &str, key: &str, due: &[&str]) -> Result<()> {
    let is_listed = || async {
        let listed = listed(cluster, cell, key).await?.into_iter().sorted().collect_vec();
        ensure!(listed == due, "{cell} lists {listed:?} for {key}");
        Ok(())
    };
    cluster.wait_for("the losers", is_listed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn it_holds_however_it_is_sent() -> Result<()> {
    let cluster = Cluster::start(plan(1, 1).with(CellPlan::field("truck", ["{held}"]))).await?;
    cluster.run(DEPOT, "ACL SETUSER clerk on >secret ~a* -@all +del +auth").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    let keys = ["a", "b", "c", "d", "e", "f", "g", "h", "{held}i", "j", "k"];
    for cell in [SHIP, DEPOT] {
        run_all(&cluster, cell, keys.map(|key| command!["SADD", key, "m"])).await?;
    }

    let mut clerk = cluster.connect(DEPOT).await?;
    let rights = "MESH FINAL DEL a = 1; MESH FINAL DEL b = NOPERM; MESH FINAL SREM a m = NOPERM; MESH STATUS = NOPERM";
    expect(&mut clerk, &format!("AUTH clerk secret = OK; {rights}")).await?;
    let truck = &mut cluster.connect("truck").await?;
    expect(
        truck,
        "mesh final srem b m = 1; SCARD b = 0;
         MULTI = OK; MESH FINAL DEL c = QUEUED; EXISTS c = QUEUED; EXEC = [1, 0];
         MESH ONCE t MESH FINAL DEL d = 1; MESH ONCE t MESH FINAL DEL d = 1; MESH ONCE t DEL d = ERR;
         MULTI = OK; MESH FINAL SREM e m = QUEUED; MESH ONCE u EXEC = [1];
         EVAL return(redis.call('MESH','FINAL','DEL',KEYS[1])) 1 f = 1;
         EVAL_RO return(redis.call('MESH','FINAL','DEL',KEYS[1])) 1 f = ERR;
         MESH FINAL SET a 1 = ERR MESH FINAL takes DEL; MESH FINAL = ERR MESH FINAL takes DEL;
         MESH FINAL EDGE.DEL a b = ERR wrong number; MULTI = OK; MESH FINAL GET a = ERR; EXEC = EXECABORT;
         COMMAND GETKEYS MESH FINAL DEL a b = [a, b]; COMMAND GETKEYS MESH ONCE t MESH FINAL HDEL a b = [a]",
    )
    .await?;
    assert!(truck.show("COMMAND INFO mesh").await?.contains("[mesh|final, -4, [stale], 3, 3, 1,"));
    // Stock at the cell that is asked stops the parts that others would run.
    wait_for_all(&cluster, "truck", "EXISTS {held}i = 1").await?;
    let refused = "MESH FINAL DEL g {held}stock {held}i = WRONGTYPE; EXISTS g {held}stock {held}i = 3";
    expect(truck, &format!("STOCK.ADD {{held}}stock 1 = 1; {refused}; MESH FINAL DEL g h {{held}}i none = 3")).await?;
    let slots = cluster.connect(DEPOT).await?.run("CLUSTER SLOTS").await?;
    let node = slots.as_list().and_then(|slots| slots[0].as_list()?[2].as_list()).context("no node")?;
    let port = &mut Client::connect(format!("{}:{}", render(&node[0]), render(&node[1])), None).await?;
    expect(port, "MESH FINAL SREM j m = 1").await?;
    assert_eq!(port.show(command!["MESH", "ONCE", "v", "MESH FINAL DEL", "k"]).await?, "1");

    cluster.relay.heal();
    for (key, cell) in keys.into_iter().cartesian_product([DEPOT, SHIP, "truck"]) {
        wait_for_listing(&cluster, cell, key, &["field-1: m=m"]).await?;
        assert_eq!(cluster.run(cell, command!["EXISTS", key]).await?, "0");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_queries_exports_and_followers_go_by_the_result() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let indexes =
        "FT.CREATE docs ON JSON PREFIX 1 doc: SCHEMA $.s AS s TAG; FT.CREATE rows ON HASH PREFIX 1 row: SCHEMA s TAG";
    write(&cluster, DEPOT, indexes).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    let mut listeners = Vec::new();
    for cell in [DEPOT, SHIP] {
        let mut listener = cluster.connect(cell).await?;
        listener.run("PSUBSCRIBE __keyspace@0__:*").await?;
        listeners.push(listener.split());
    }
    write(&cluster, SHIP, r#"JSON.SET doc:1 $ {"s":"open"}; JSON.SET doc:2 $ {"s":"open"}; HSET row:1 s open t 1"#)
        .await?;
    write(&cluster, DEPOT, "MESH FINAL DEL doc:1 never; MESH FINAL HDEL row:1 s; MESH FINAL SREM nobody m").await?;
    let changes: Value = serde_json::from_str(&cluster.run(SHIP, "MESH CHANGES $").await?)?;
    cluster.relay.heal();

    for cell in [DEPOT, SHIP] {
        let reads = "EXISTS doc:2 = 1; DBSIZE = 2; KEYS doc:* = [doc:2]; KEYS n* = []; HGETALL row:1 = [t, 1];
            FT.SEARCH docs @s:{open} NOCONTENT = [1, doc:2]; FT.SEARCH docs * NOCONTENT = [1, doc:2];
            FT.SEARCH rows @s:{open} = [0]; FT.SEARCH rows * = [1, row:1, [t, 1]]";
        wait_for_all(&cluster, cell, reads).await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.run(DEPOT, "SET last 1").await?;
    let due = [
        &["doc:2 json.set", "row:1 hset"][..],
        &["doc:1 del", "doc:1 json.set", "doc:2 json.set", "row:1 hdel", "row:1 hset"],
    ];
    for ((_requests, mut replies), due) in listeners.into_iter().zip(due) {
        let mut heard = Vec::new();
        while heard.last().is_none_or(|last| last != "last set") {
            let message = timeout(PATIENCE, replies.next()).await??;
            let parts = message.as_list().context("no message")?;
            heard.push(format!("{} {}", render(&parts[2]).trim_start_matches("__keyspace@0__:"), render(&parts[3])));
        }
        assert_eq!(heard[..heard.len() - 1].iter().sorted().collect_vec(), due.iter().collect_vec());
    }
    let changed =
        cluster.run(SHIP, command!["MESH", "CHANGES", changes["cursor"].as_str().context("no cursor")?]).await?;
    assert!(changed.contains("doc:1") && changed.contains("row:1"), "{changed}");

    let (file, port) = (drive.path().join("all.jsonl").display().to_string(), cluster.address(DEPOT)?);
    output_of(&["export", &file, "--host", &port.ip().to_string(), "--port", &port.port().to_string()]).await?;
    let exported = fs::read_to_string(file)?;
    assert!(exported.lines().count() == 3 && exported.matches("open").count() == 1, "{exported}");

    // A flush clears the losers, and leaves the removals.
    write(&cluster, DEPOT, "FLUSHALL").await?;
    assert_eq!(listed(&cluster, DEPOT, "doc:1").await?, [""; 0]);
    assert!(!cluster.run(DEPOT, "MESH KEYINFO never").await?.contains(r#""metadata_bytes":0"#));
    Ok(())
}

/// Enough for a key to get a stored index.
const MEMBERS: usize = 40_000;

#[tokio::test(flavor = "multi_thread")]
async fn large_keys_go_by_it_when_they_are_read_from_the_disk() -> Result<()> {
    let cluster = start(1, 1).await?;
    let members =
        (0..MEMBERS).chunks(1000).into_iter().map(|it| it.map(|at| format!("{at} m{at}")).join(" ")).collect_vec();
    let fill = |key: &'static str| members.iter().map(move |members| Command::from(format!("ZADD {key} {members}")));
    run_all(&cluster, DEPOT, fill("ranks").chain(fill("emptied"))).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    write(&cluster, SHIP, "ZINCRBY ranks 1 m0; ZADD ranks 2 m2; ZADD emptied 1 m1 2 m2").await?;
    run_all(&cluster, SHIP, fill("lost")).await?;
    write(
        &cluster,
        DEPOT,
        "MESH FINAL ZREM ranks m0 m1 m2; MESH FINAL ZREM emptied m1; DEL emptied; MESH FINAL DEL lost",
    )
    .await?;
    cluster.relay.heal();

    let reads = format!(
        "ZRANGE emptied 0 -1 = [m2]; ZCARD ranks = {}; ZRANK ranks m3 = 0; ZRANGE ranks 0 1 = [m3, m4]; ZSCORE ranks m0 = nil;
         ZCARD lost = 0; ZSCORE lost m5 = nil; DBSIZE = 2",
        MEMBERS - 3
    );
    cluster.wait_until_caught_up().await?;
    for cell in [DEPOT, SHIP] {
        wait_for_all(&cluster, cell, &reads).await?;
        cluster.stop(cell).await?;
        cluster.serve(cell).await?;
        cluster.wait_until_caught_up().await?;
        expect(&mut cluster.connect_local(cell).await?, &reads).await?;
    }
    assert_eq!(listed(&cluster, DEPOT, "ranks").await?, ["field-1: m0=1", "field-1: m2=2"]);
    assert_eq!(listed(&cluster, DEPOT, "lost").await?.len(), MEMBERS);
    write(&cluster, DEPOT, "ZINCRBY ranks 9 m0; SET lost anew").await?;
    wait_for_all(&cluster, SHIP, "ZSCORE ranks m0 = 9; GET lost = anew; MESH CONFLICTS lost = []").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_few_members_are_found_among_very_many_removals() -> Result<()> {
    let cluster = start(1, 0).await?;
    let members = (0..MEMBERS).chunks(1000).into_iter().map(|mut chunk| chunk.join(" ")).collect_vec();
    run_all(&cluster, DEPOT, members.iter().map(|members| format!("MESH FINAL SREM jobs {members}").into())).await?;
    let steps = "SADD jobs 7 open = 2; SSCAN jobs 0 COUNT 1 = [0, [7, open]]; SREM jobs 7 = 1; SRANDMEMBER jobs = open;
        SPOP jobs = open; EXISTS jobs = 0; SADD jobs new = 1; DEL jobs = 1; SSCAN jobs 0 = [0, []]";
    expect(&mut cluster.connect(DEPOT).await?, steps).await
}

#[tokio::test(flavor = "multi_thread")]
async fn couriers_moves_and_backups_carry_it_and_an_undelete_leaves_it() -> Result<()> {
    let (cluster, drive) = (start_unbalanced(2, 1, 1).await?, tempfile::tempdir()?);
    let slot = cluster.slot_of(DEPOT, "{east}").await?;
    let (home, heir) = (&*slot.homes[0], if slot.homes[0] == DEPOT { "core-2" } else { DEPOT });
    let path = |name: &str| drive.path().join(name).display().to_string();
    let folder = |cell| cluster.folder(cell).display().to_string();
    write(&cluster, home, "SET {east}order packed; EDGE.ADD {east}roads a b 1").await?;
    cluster.wait_until_caught_up().await?;
    output_of(&["backup", "--dir", &folder(home), "--to", &path("backup")]).await?;
    let old_disk = cluster.back_up(SHIP).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.wait_for_reply(SHIP, "GET {east}order", "packed").await?;
    write(&cluster, SHIP, "SET {east}order delayed; EDGE.ADD {east}roads a b 2").await?;
    write(&cluster, home, "MESH FINAL DEL {east}order; MESH FINAL EDGE.DEL {east}roads a b").await?;

    output_of(&["courier", "pack", &path("file"), "--for", SHIP, "--dir", &folder(home)]).await?;
    output_of(&["courier", "unpack", &path("file"), "--dir", &folder(SHIP)]).await?;
    let absent = "GET {east}order = nil; EDGE.PATH 1 {east}roads a b = nil";
    wait_for_all(&cluster, SHIP, absent).await?;
    cluster.move_slot(DEPOT, slot.id, home, heir).await?;
    cluster.relay.heal();
    wait_for_listing(&cluster, heir, "{east}order", &["field-1: =delayed"]).await?;

    // `undelete` goes by the fleet's rows, which trail the links.
    let shows_darkness = async |expected: bool| {
        let fleet = cluster.run(heir, "MESH FLEET").await?;
        ensure!(fleet.contains(r#""dark""#) == expected, "{fleet}");
        Ok(())
    };
    cluster.wait_for("the fleet to show the end of the first cut", || shows_darkness(false)).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.restore(SHIP, &old_disk).await?;
    cluster.wait_for_reply(SHIP, "GET {east}order", "packed").await?;
    write(&cluster, SHIP, "EDGE.ADD {east}roads a b 3").await?;
    cluster.wait_for("the fleet to show the cut", || shows_darkness(true)).await?;
    cluster.relay.heal();
    cluster.wait_for("the fleet to show no dark cell", || shows_darkness(false)).await?;
    wait_for_listing(&cluster, heir, "{east}roads", &["field-1: a -> b=2", "field-1: a -> b=3"]).await?;
    for cell in [heir, SHIP] {
        wait_for_all(&cluster, cell, absent).await?;
    }

    let address = cluster.address(heir)?;
    let target = ["--host", &address.ip().to_string(), "--port", &address.port().to_string()];
    output_of(&[&["undelete", "--backup", &path("backup"), "--match", "{east}*"][..], &target].concat()).await?;
    wait_for_all(&cluster, heir, absent).await?;
    wait_for_all(&cluster, SHIP, absent).await
}

async fn wait_until_forgotten(cluster: &Cluster, cell: &str, key: &str) -> Result<()> {
    let is_gone = || async {
        let info = cluster.run(cell, command!["MESH", "KEYINFO", key]).await?;
        ensure!(info.contains(r#""metadata_bytes":0,"#), "{cell} keeps {info} of {key}");
        Ok(())
    };
    cluster.wait_for("the record to go", is_gone).await
}

#[tokio::test(flavor = "multi_thread")]
async fn its_record_waits_for_a_dark_cell_and_then_goes_and_what_lost_stays_listed() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { horizon: Some("1s".into()), ..plan(2, 1) }).await?;
    write(&cluster, SHIP, "INCRBY {a}count 5; INCR {a}quiet; HINCRBY {a}fields f 1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    write(&cluster, DEPOT, "MESH FINAL DEL {a}count {a}quiet; MESH FINAL HDEL {a}fields f g; MESH FINAL SREM {a}set m")
        .await?;
    let is_held_back = || async {
        let statuses = [cluster.run(DEPOT, "MESH STATUS").await?, cluster.run("core-2", "MESH STATUS").await?];
        ensure!(statuses.concat().contains(r#""rounds_held_back_by":["field-1"]"#), "{statuses:?}");
        Ok(())
    };
    cluster.wait_for("a round to wait", is_held_back).await?;
    write(&cluster, SHIP, "INCRBY {a}count 2; SADD {a}set m").await?;
    cluster.relay.heal();

    for (cell, key) in [DEPOT, "core-2", SHIP].into_iter().cartesian_product(["{a}quiet", "{a}fields"]) {
        wait_until_forgotten(&cluster, cell, key).await?;
    }
    let has_rested = || async {
        let statuses = [cluster.run(DEPOT, "MESH STATUS").await?, cluster.run("core-2", "MESH STATUS").await?];
        ensure!(statuses.iter().all(|status| status.contains(r#""open_rounds":0"#)), "{statuses:?}");
        Ok(())
    };
    cluster.wait_for("the rounds to end", has_rested).await?;
    for cell in [DEPOT, SHIP] {
        assert_eq!(cluster.run(cell, "EXISTS {a}count {a}set").await?, "0");
        assert_eq!(listed(&cluster, cell, "{a}count").await?, ["field-1: =2"]);
        assert_eq!(listed(&cluster, cell, "{a}set").await?, ["field-1: m=m"]);
    }
    write(&cluster, SHIP, "DEL {a}count {a}set").await?;
    for key in ["{a}count", "{a}set"] {
        wait_until_forgotten(&cluster, DEPOT, key).await?;
    }
    Ok(())
}
