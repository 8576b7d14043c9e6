//! Costs that must not grow with the size of a key, or with what was deleted.

use std::fs;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, Reply, command};
use futures_util::future::try_join_all;
use tokio::process::Command;

use crate::data::{noise, run_all, start_unbalanced};
use crate::{output_of, plan, start};

/// The processor time that a cell has used, in ticks. Unlike elapsed time, it hardly depends on how busy the machine is.
fn processor_ticks(cluster: &Cluster, cell: &str) -> Result<u64> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", cluster.process_id(cell).context("it is not running")?))?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?)
}

async fn disk_bytes(cluster: &Cluster, cell: &str) -> Result<u64> {
    let output = Command::new("du").arg("-sB1").arg(cluster.folder(cell)).output().await?;
    Ok(String::from_utf8(output.stdout)?.split('\t').next().unwrap_or_default().parse()?)
}

/// The ticks that it takes to add these members and to store them. Storing is half of the work, and may come seconds
/// later, so a backup forces it.
async fn cost_of_adding(cluster: &Cluster, members: Range<usize>) -> Result<u64> {
    let (before, drive) = (processor_ticks(cluster, "core-1")?, tempfile::tempdir()?);
    run_all(cluster, "core-1", members.map(|member| command!["SADD", "register", noise(member, 12)])).await?;
    let (dir, backup) = (cluster.folder("core-1"), drive.path().join("backup"));
    output_of(&["backup", "--dir", &dir.to_string_lossy(), "--to", &backup.to_string_lossy()]).await?;
    Ok(processor_ticks(cluster, "core-1")? - before)
}

#[tokio::test(flavor = "multi_thread")]
async fn adding_to_a_set_of_a_million_costs_what_adding_to_a_small_one_does() -> Result<()> {
    let (small, large) = (start(1, 0).await?, start(1, 0).await?);
    cost_of_adding(&large, 0..800_000).await?;
    // Side by side, so that the machine's other work slows both alike.
    let (first, last) =
        tokio::try_join!(cost_of_adding(&small, 0..200_000), cost_of_adding(&large, 800_000..1_000_000))?;
    assert_eq!(large.run("core-1", "SCARD register").await?, "1000000");
    // A cost in step with the size would make the last fifth nine times as dear as the first.
    assert!(last < 3 * first, "the first fifth took {first} ticks, and the last {last}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_hash_of_counters_does_not_slow_later_deletions() -> Result<()> {
    let cluster = start(1, 0).await?;
    let before = processor_ticks(&cluster, "core-1")?;
    run_all(&cluster, "core-1", (0..50_000).map(|field| command!["HINCRBY", "tally", field, 1])).await?;
    cluster.run("core-1", "DEL tally").await?;
    let filled = processor_ticks(&cluster, "core-1")?;
    for _ in 0..100 {
        cluster.run("core-1", "HINCRBY tally 7 2").await?;
        assert_eq!(cluster.run("core-1", "HGETALL tally").await?, "[7, 2]");
        assert_eq!(cluster.run("core-1", "DEL tally").await?, "1");
    }
    let [first, later] = [filled - before, processor_ticks(&cluster, "core-1")? - filled];
    assert!(later < 3 * first, "filling and deleting it took {first} ticks, and 100 more deletions {later}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_documents_free_their_space_and_are_not_sent_to_a_new_cell() -> Result<()> {
    const COUNT: usize = 200_000;
    const SIZE_BYTES: usize = 1200;
    let cluster = start(1, 0).await?;
    let make =
        |index| command!["JSON.SET", format!("shipment:{index}"), "$", format!("\"{}\"", noise(index, SIZE_BYTES))];
    run_all(&cluster, "core-1", (0..=COUNT).map(make)).await?;
    run_all(&cluster, "core-1", (0..COUNT).map(|index| command!["DEL", format!("shipment:{index}")])).await?;

    cluster.add(CellPlan::field("newcomer", ["*"])).await?;
    cluster.wait_until_caught_up().await?;
    let survivor = format!("\"{}\"", noise(COUNT, SIZE_BYTES));
    cluster.wait_for_reply("newcomer", format!("JSON.GET shipment:{COUNT}"), &survivor).await?;
    let received_bytes = cluster.relay.traffic("newcomer").received_bytes;
    assert!(received_bytes < 100_000, "the new cell was sent {received_bytes} bytes");

    let is_freed = || async {
        let used_bytes = disk_bytes(&cluster, "core-1").await?;
        ensure!(used_bytes < (COUNT * SIZE_BYTES / 2) as u64, "it still takes {used_bytes} bytes");
        Ok(())
    };
    cluster.wait_for("the space to be freed", is_freed).await
}

/// It is large enough to have a stored index, which each cell keeps up by itself: in writes, merges, replays and moves.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_ranked_list_has_the_same_ranks_everywhere_after_a_crash_and_a_move() -> Result<()> {
    let cluster = start(4, 1).await?;
    run_all(&cluster, "field-1", (0..50_000).map(|member| command!["ZADD", "list", member, member])).await?;
    cluster.wait_for_reply_everywhere("ZCARD list", "50000").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, "field-1", (0..1_000).map(|member| command!["ZINCRBY", "list", 100_000, member])).await?;
    assert_eq!(cluster.run("core-1", "ZREMRANGEBYSCORE list 10000 (20000").await?, "10000");
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    cluster.move_to_other_homes("core-1", cluster.slot_of("core-1", "list").await?.id).await?;
    cluster.relay.heal();
    for (read, answer) in [("ZCARD list", "40000"), ("ZRANK list 30000", "19000"), ("ZRANK list 7", "39007")] {
        cluster.wait_for_reply_everywhere(read, answer).await?;
    }
    cluster.run("field-1", "DEL list").await?;
    cluster.run("field-1", "ZADD list 1 fresh").await?;
    cluster.wait_for_reply_everywhere("ZCOUNT list -inf inf", "1").await
}

pub fn peak_mebibytes(cluster: &Cluster, cell: &str) -> Result<u64> {
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.process_id(cell).context("it is not running")?))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("there is no peak")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? >> 10)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_on_many_large_keys_or_for_many_subscribers_stays_within_memory() -> Result<()> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=256MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 0) }).await?;
    let (mut client, value) = (cluster.connect("core-1").await?, noise(0, 1_000_000));
    let on_all = |name: &str| (0..600).fold(command![name], |command, number| command.with(format!("k{number}")));
    for number in 0..600 {
        client.run(command!["SET", format!("k{number}"), value]).await?;
    }
    assert_eq!(client.show(on_all("EXISTS")).await?, "600");
    let lengths = (0..600).map(|number| command!["STRLEN", format!("k{number}")]);
    let transaction: Vec<_> = [command!["MULTI"]].into_iter().chain(lengths).chain([command!["EXEC"]]).collect();
    let lengths = client.pipeline(&transaction).await?.pop();
    assert_eq!(lengths, Some(Reply::Array(vec![Reply::Integer(1_000_000); 600])));
    assert_eq!([client.show(on_all("DEL")).await?, client.show(on_all("EXISTS")).await?], ["600", "0"]);

    let mut subscribers = Vec::new();
    for _ in 0..500 {
        subscribers.push(cluster.connect("core-1").await?);
        subscribers.last_mut().context("one was just added")?.run("PSUBSCRIBE *").await?;
    }
    client
        .run((0..20_000).fold(command!["MSET"], |command, number| command.with(format!("n{number}")).with("1")))
        .await?;
    let (_requests, mut messages) = subscribers.pop().context("there are many")?.split();
    for _ in 0..2 * 20_000 {
        ensure!(!messages.next().await?.is_error(), "the subscriber was closed");
    }
    let peak = peak_mebibytes(&cluster, "core-1")?;
    ensure!(peak < 256 + 128, "the cell took {peak} MiB, which is over its budget and its buffers");
    Ok(())
}

/// Two cells with 256 MiB each, and a hash of more counters than one write can change there.
async fn with_many_counters(horizon: Option<String>) -> Result<Cluster> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=256MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, horizon, ..plan(1, 1) }).await?;
    run_all(&cluster, "core-1", (0..400_000).map(|field| command!["HINCRBY", "{a}tally", field, 1])).await?;
    Ok(cluster)
}

/// Waits until the hash's stored sizes differ from the last, so that work in steps may take as long as it goes on.
async fn next_sizes<'a>(cluster: &Cluster, cell: &str, last: &'a mut String) -> Result<&'a str> {
    let changed = || async {
        // Each look holds the key for a pass over it, in which no step is taken.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let sizes = cluster.run(cell, "MESH KEYINFO {a}tally").await?;
        ensure!(sizes != *last, "{sizes}");
        Ok(sizes)
    };
    *last = cluster.wait_for("the next step on the counters", changed).await?;
    Ok(last)
}

/// Sends a command until it gets this reply, for as long as the hash goes on changing.
async fn wait_through_steps(cluster: &Cluster, cell: &str, command: &str, reply: &str) -> Result<()> {
    let mut sizes = String::new();
    while let Err(error) = cluster.wait_for_reply(cell, command, reply).await {
        let has_changed = next_sizes(cluster, cell, &mut sizes).await.is_ok();
        if !has_changed {
            return cluster.wait_for_reply(cell, command, reply).await.context(error);
        }
    }
    Ok(())
}

fn check_peaks(cluster: &Cluster) -> Result<()> {
    ["core-1", "field-1"].into_iter().try_for_each(|cell| {
        let peak = peak_mebibytes(cluster, cell)?;
        ensure!(peak < 256, "{cell} took {peak} MiB");
        Ok(())
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_that_would_not_fit_in_memory_are_refused_and_change_nothing() -> Result<()> {
    let cluster = with_many_counters(None).await?;
    run_all(&cluster, "core-1", (0..100).map(|key| command!["SET", key, noise(key, 2_000_000)])).await?;
    cluster.run("core-1", "SADD {a}copy kept").await?;
    let mut client = cluster.connect("core-1").await?;
    let read_all = (0..100).fold(command!["MGET"], |command, key| command.with(key.to_string()));
    for refused in [read_all, "RENAME {a}tally {a}copy".into(), "COPY {a}tally {a}copy REPLACE".into()] {
        let reply = client.show(refused).await?;
        ensure!(reply.starts_with("OOM"), "{reply}");
    }
    cluster.wait_for_reply_everywhere("HLEN {a}tally", "400000").await?;
    cluster.wait_for_reply_everywhere("SMEMBERS {a}copy", "[kept]").await?;
    check_peaks(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_can_be_deleted_however_many_counters_it_has() -> Result<()> {
    let cluster = with_many_counters(None).await?;
    assert_eq!(cluster.run("core-1", "DEL {a}tally").await?, "1");
    cluster.run("core-1", "HINCRBY {a}tally 7 2").await?;
    cluster.wait_for_reply_everywhere("HGETALL {a}tally", "[7, 2]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_hash_of_many_counters_is_deleted_within_memory() -> Result<()> {
    let cluster = with_many_counters(Some("10s".into())).await?;
    assert_eq!(cluster.run("core-1", "PEXPIRE {a}tally 1").await?, "1");
    let is_deleted = || async {
        // Each look holds the key for a pass over it, in which nothing is deleted.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let sizes = cluster.run("core-1", "MESH KEYINFO {a}tally").await?;
        ensure!(sizes.contains("\"value_bytes\":0"), "{sizes}");
        Ok(())
    };
    cluster.wait_for("the counters to be deleted", is_deleted).await?;
    cluster.run("core-1", "HINCRBY {a}tally 7 2").await?;
    cluster.wait_for_reply_everywhere("HGETALL {a}tally", "[7, 2]").await?;
    check_peaks(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_command_holds_up_no_other_client_of_its_thread() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { serve_arguments: vec!["--threads=1".into()], ..plan(1, 0) }).await?;
    run_all(&cluster, "core-1", (0..20_000).map(|entry| command!["SADD", "log", entry])).await?;
    let (mut slow, mut quick) = (cluster.connect("core-1").await?, cluster.connect("core-1").await?);
    // One turn, with a tenth of a second's work or more and a short reply.
    let copies = (0..20).map(|_| command!["SINTERCARD", 2, "log", "log"]).chain(["SET done yes".into()]);
    let transaction: Vec<_> = [command!["MULTI"]].into_iter().chain(copies).chain([command!["EXEC"]]).collect();
    let mut answered = 0;
    let ask = async {
        loop {
            if let Err(error) = quick.run("GET other").await {
                return error;
            }
            answered += 1;
        }
    };
    tokio::select! {
        replies = slow.pipeline(&transaction) => drop(replies?),
        error = ask => return Err(error),
    }
    ensure!(answered > 20, "only {answered} reads were answered meanwhile");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn merging_a_deletion_that_saw_little_of_a_large_key_stays_within_memory() -> Result<()> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=256MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 1) }).await?;
    cluster.run("field-1", "HSET log seen 1").await?;
    cluster.wait_for_reply("core-1", "HLEN log", "1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    assert_eq!(cluster.run("field-1", "DEL log").await?, "1");
    run_all(&cluster, "core-1", (0..200_000).map(|field| command!["HSET", "log", field, noise(field, 500)])).await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "HEXISTS log seen", "0").await?;
    cluster.wait_for_reply_everywhere("HLEN log", "200000").await?;
    let peak = peak_mebibytes(&cluster, "core-1")?;
    ensure!(peak < 256 + 64, "the cell took {peak} MiB");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_path_takes_a_cell_far_past_its_memory() -> Result<()> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=256MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 0) }).await?;
    let list = |item: &str, count: usize| vec![item; count].join(",");
    let members = Vec::from_iter((0..5000).map(|key| format!("\"{key}\":0"))).join(",");
    let documents = [
        ("series", format!("[{}]", list("1", 3_000_000))),
        ("named", format!("{{\"{}\":[{}]}}", "k".repeat(50_000), list("0", 20_000))),
        ("wide", format!("[{{{members}}}]")),
    ];
    let mut client = cluster.connect("core-1").await?;
    for (key, text) in documents {
        client.run(command!["JSON.SET", key, "$", text]).await?;
    }
    let patterns = vec![r#"@=~"\w{100}""#; 200].join("||");
    let commands = [
        (command!["JSON.ARRAPPEND", "series", "$", 2], "[3000001]"),
        (command!["JSON.ARRAPPEND", "named", "$.*", 2], "[20001]"),
        (command!["JSON.GET", "series"], "[1,1,"),
        (command!["JSON.ARRINDEX", "series", "$", 2], "[3000000]"),
        (command!["JSON.TYPE", "named", "$..nope"], "[]"),
        (command!["MESH", "CONFLICTS"], "{"),
        (command!["JSON.ARRTRIM", "series", "$", 0, 0], "OOM"),
        (command!["JSON.DEL", "named", "$.*[*]"], "OOM"),
        (command!["JSON.OBJKEYS", "wide", format!("$[{}]", list("0", 3000))], "OOM"),
        (command!["JSON.GET", "missing", format!("${}", ".a".repeat(4_000_000))], "ERR bad path"),
        (command!["JSON.GET", "missing", format!("$[?{patterns}]")], "nil"),
    ];
    for (command, start) in commands {
        let reply = client.show(command).await?;
        let peak = peak_mebibytes(&cluster, "core-1")?;
        ensure!(reply.starts_with(start) && peak < 256 + 64, "{reply:.60} for {start}, and the cell took {peak} MiB");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_very_many_counters_stays_within_memory() -> Result<()> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=128MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 0) }).await?;
    crate::data::run_all(&cluster, "core-1", (0..400_000).map(|field| command!["HINCRBY", "tally", field, 1])).await?;
    assert_eq!(cluster.run("core-1", "DEL tally").await?, "1");
    let peak = peak_mebibytes(&cluster, "core-1")?;
    ensure!(peak < 128 + 64, "the deletion took the cell to {peak} MiB");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_another_cells_counters_stays_within_memory_and_merges_exactly() -> Result<()> {
    let cluster = with_many_counters(Some("10s".into())).await?;
    wait_through_steps(&cluster, "field-1", "HLEN {a}tally", "400000").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    // The counters are another cell's, so each needs a pledge first. That may outlast the deadline, so it is sent again.
    // See `journal/bugs/storage-10-deleting-counters.md`, whose marked test is in `sessions`.
    let first_try = cluster.connect("field-1").await?.show("DEL {a}tally").await?;
    ensure!(first_try == "1" || first_try.starts_with("BEHIND") || first_try.starts_with("UNCERTAIN"), "{first_try}");
    wait_through_steps(&cluster, "field-1", "DEL {a}tally", "0").await?;
    cluster.run("core-1", "HINCRBY {a}tally 7 3").await?;
    check_peaks(&cluster)?;
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    cluster.wait_for_reply("field-1", "EXISTS {a}tally", "0").await?;
    assert_eq!(cluster.run("field-1", "HINCRBY {a}tally 8 2").await?, "2");
    cluster.relay.heal();
    wait_through_steps(&cluster, "core-1", "HEXISTS {a}tally 99999", "0").await?;
    cluster.wait_for_reply_everywhere("HGETALL {a}tally", "[7, 3, 8, 2]").await?;
    check_peaks(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn adding_to_an_expired_set_beside_a_dark_cell_stays_within_memory() -> Result<()> {
    let serve_arguments = vec!["--threads=2".into(), "--memory=256MiB".into()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(1, 1) }).await?;
    cluster.run("core-1", "SADD seen old").await?;
    cluster.wait_for_reply("field-1", "SCARD seen", "1").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("core-1", "PEXPIRE seen 0").await?;
    let batch =
        |at: usize| (0..100).fold(command!["SADD", "seen"], |add, step| add.with((at * 100 + step).to_string()));
    run_all(&cluster, "core-1", (0..10_000).map(batch)).await?;
    cluster.wait_for_reply("core-1", "SCARD seen", "1000000").await?;
    check_peaks(&cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pattern_takes_its_room_once_for_all_the_documents_of_a_command() -> Result<()> {
    let cluster = crate::start(1, 0).await?;
    let mut read = cellmesh_harness::Command::from("JSON.MGET");
    for key in (0..100).map(|number| format!("{{crew}}{number}")) {
        cluster.run("core-1", command!["JSON.SET", &key, "$", r#"[{"mail":"ann@sea"}]"#]).await?;
        read = read.with(key);
    }
    let reply = cluster.run("core-1", read.with(r#"$[?(@.mail=~"^\\w{1,30}@")].mail"#)).await?;
    assert_eq!(reply.matches("ann@sea").count(), 100, "{reply}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_wait_for_a_long_transaction_hold_up_no_others() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { serve_arguments: vec!["--threads=1".into()], ..plan(1, 0) }).await?;
    run_all(&cluster, "core-1", (0..30_000).map(|member| command!["SADD", "{t}a", member])).await?;
    let mut runner = cluster.connect("core-1").await?;
    let steps = std::iter::repeat_n(command!["SSCAN", "{t}a", 0, "MATCH", "*none*", "COUNT", 100_000], 400_000);
    runner.pipeline(&[command!["MULTI"], command!["SADD", "{t}a", "undone"]]).await?;
    runner.pipeline(&Vec::from_iter(steps)).await?;
    let transaction = tokio::spawn(async move { runner.show("EXEC").await });
    // It has begun once its key is refused.
    let count = async || cluster.connect("core-1").await?.show("SCARD {t}a").await;
    let is_refused = |reply: Result<String>| reply.is_ok_and(|reply| reply.starts_with("BEHIND"));
    while !tokio::time::timeout(std::time::Duration::from_secs(8), count()).await.is_ok_and(is_refused) {
        ensure!(!transaction.is_finished(), "no client was answered while it ran");
    }
    let replies = futures_util::future::try_join_all((0..20).map(|_| count())).await?;
    assert!(replies.iter().all(|reply| reply.starts_with("BEHIND")), "{replies:?}");
    let reply = transaction.await??;
    assert!(reply.starts_with("EXECABORT"), "{reply:.200}");
    assert_eq!(count().await?, "30000");
    Ok(())
}

#[tokio::test]
async fn a_large_cells_chores_give_way_to_its_commands_links_and_log() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { serve_arguments: vec!["--threads=3".into()], ..plan(1, 0) }).await?;
    let process = cluster.process_id("core-1").context("it is not running")?;
    let niceness = |stat: &str| stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse::<i32>().ok();
    let own = niceness(&fs::read_to_string(format!("/proc/{process}/stat"))?).context("no niceness")?;
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        let stat = fs::read_to_string(thread?.path().join("stat")).unwrap_or_default();
        if stat.contains("(tokio") {
            assert_eq!(niceness(&stat), Some((own + 4).min(19)), "{stat}");
        } else if ["(commands)", "(links)", "(log)"].iter().any(|name| stat.contains(name)) {
            assert_eq!(niceness(&stat), Some(own), "{stat}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_cell_merges_new_writes_at_the_priority_of_its_commands() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { serve_arguments: vec!["--threads=3".into()], ..plan(2, 0) }).await?;
    let process = cluster.process_id("core-2").context("it is not running")?;
    let niceness = |stat: &str| stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse::<i32>().ok();
    let own = niceness(&fs::read_to_string(format!("/proc/{process}/stat"))?).context("no niceness")?;
    let mut rounds_seen = 0;
    // Such a thread ends soon after its work, and a busy machine may keep the test from looking in time.
    for round in 0..1000 {
        run_all(&cluster, "core-1", (0..100).map(|index| command!["SET", index, noise(round + index, 1000)])).await?;
        let threads = fs::read_dir(format!("/proc/{process}/task"))?.flatten();
        let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
        let syncing = Vec::from_iter(stats.filter(|stat| stat.contains("(sync)")));
        ensure!(syncing.iter().all(|stat| niceness(stat) == Some(own)), "{syncing:?}");
        rounds_seen += usize::from(!syncing.is_empty());
        if rounds_seen == 20 {
            return Ok(());
        }
    }
    anyhow::bail!("new writes have no thread of their own")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_whose_queues_keep_several_depots_waiting_says_that_it_is_slow() -> Result<()> {
    let cluster = start_unbalanced(5, 0, 1).await?;
    let home = cluster.slot_of("core-1", "log").await?.homes.remove(0);
    run_all(&cluster, &home, (0..10_000).map(|entry| command!["SADD", "log", entry])).await?;
    let toil = async |cell: String| -> Result<()> {
        let mut client = cluster.connect(&cell).await?;
        loop {
            client.call(command!["SINTERCARD", 2, "log", "log"]).await?;
        }
    };
    let others = cluster.names().into_iter().filter(|cell| *cell != home);
    let is_slow = || cluster.log(&home).is_ok_and(|log| log.contains("this cell is slow"));
    tokio::select! {
        failed = try_join_all(others.cycle().take(400).map(toil)) => failed.map(drop),
        result = cluster.wait_until("the home says that it is slow", is_slow) => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_one_user_takes_little_of_a_ships_line_however_many_there_are() -> Result<()> {
    let cluster = start(1, 1).await?;
    let set_user = |number: usize, round: usize| {
        let hash = String::from_iter(noise(number + 1000 * round, 32).bytes().map(|byte| format!("{byte:02x}")));
        command!["ACL", "SETUSER", format!("clerk{number}"), "reset", format!("#{hash}"), format!("~round{round}")]
    };
    let change_bytes = async |round: usize| {
        let before = cluster.relay.traffic("field-1");
        cluster.run("core-1", set_user(0, round)).await?;
        let has_it = || async {
            ensure!(cluster.run("field-1", "ACL GETUSER clerk0").await?.contains(&format!("round{round}")));
            Ok(())
        };
        cluster.wait_for("the ship to have the change", has_it).await?;
        anyhow::Ok(cluster.relay.traffic("field-1").since(before).received_bytes)
    };
    run_all(&cluster, "core-1", (1..200).map(|number| set_user(number, 0))).await?;
    change_bytes(1).await?;
    let bytes = change_bytes(2).await?;
    ensure!(bytes < 4000, "it took {bytes} bytes");
    Ok(())
}
