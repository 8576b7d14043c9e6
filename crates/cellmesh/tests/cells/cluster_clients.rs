//! Clients in cluster mode: they go straight to a home, follow moves and deaths, and read their own writes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{Client, Cluster, Command, Cut, Reply, ReplyExt, Shape, render};
use futures_util::future::try_join_all;
use itertools::Itertools;
use serde_json::Value;

use crate::data::{noise, placement, start_unbalanced};

/// What `CLUSTER SLOTS` says: by the last hash slot of each run, an address and a cell.
type Layout = BTreeMap<i64, (String, String)>;

async fn layout(cluster: &Cluster, cell: &str) -> Result<Layout> {
    let (mut layout, mut next) = (Layout::new(), 0);
    for entry in cluster.connect(cell).await?.run("CLUSTER SLOTS").await?.elements()? {
        let [first, last, node] = entry.elements()? else { bail!("it names replicas") };
        let [host, port, _, facts] = node.elements()? else { bail!("{}", render(node)) };
        ensure!(first.number()? == next, "hash slot {next} is left out");
        next = last.number()? + 1;
        layout.insert(last.number()?, (format!("{}:{}", render(host), render(port)), render(&facts.elements()?[1])));
    }
    ensure!(next == 16384);
    Ok(layout)
}

/// The address and the cell that lead a key, as this cell has it.
async fn leader(cluster: &Cluster, cell: &str, key: &str) -> Result<(String, String)> {
    let hash_slot: i64 = cluster.run(cell, format!("CLUSTER KEYSLOT {key}")).await?.parse()?;
    Ok(layout(cluster, cell).await?.range(hash_slot..).next().context("no leader")?.1.clone())
}

async fn wait_until_all_lead(cluster: &Cluster, count: usize) -> Result<Layout> {
    cluster.wait_until_caught_up().await?;
    let agree = || async {
        let cores = cluster.names_in(cellmesh_harness::Tier::Core);
        let layouts = try_join_all(cores.iter().map(|cell| layout(cluster, cell))).await?;
        ensure!(layouts.iter().all_equal() && layouts[0].values().unique().count() == count);
        Ok(layouts[0].clone())
    };
    cluster.wait_for("one layout", agree).await
}

/// A connection for one key, which follows `MOVED`.
struct Follower {
    client: Client,
    moves: usize,
}

impl Follower {
    async fn connect(address: &str) -> Result<Self> {
        Ok(Self { client: Client::connect(address, None).await?, moves: 0 })
    }

    async fn show(&mut self, command: &str) -> Result<String> {
        for _ in 0..5 {
            let reply = self.client.show(command).await?;
            let Some(("MOVED", _, address)) = reply.split(' ').collect_tuple() else { return Ok(reply) };
            // News of a death takes a moment, and stock clients ask again meanwhile.
            let Ok(client) = Client::connect(address, None).await else { return Ok(reply) };
            (self.client, self.moves) = (client, self.moves + 1);
        }
        bail!("{command} is sent round in circles")
    }

    /// The first reply that is no passing refusal.
    async fn insist(&mut self, command: &str) -> Result<String> {
        for _ in 0..50 {
            let reply = self.show(command).await?;
            if !["BEHIND", "NOTREADY", "MOVED"].iter().any(|code| reply.starts_with(code)) {
                return Ok(reply);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("{command} is refused for good")
    }
}

/// Runs a command at the leader of its key.
pub async fn run_at_leader(cluster: &Cluster, key: &str, command: &str) -> Result<String> {
    Follower::connect(&leader(cluster, "core-1", key).await?.0).await?.insist(command).await
}

async fn served_for_peers(cluster: &Cluster) -> Result<u64> {
    let mut count = 0;
    for cell in cluster.names() {
        let status: Value = serde_json::from_str(&cluster.run(&cell, "MESH STATUS").await?)?;
        count += status["served_for_peers"].as_u64().context("no count")?;
    }
    Ok(count)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_key_has_one_home_that_answers_and_the_ordinary_port_never_redirects() -> Result<()> {
    let cluster = &start_unbalanced(4, 1, 2).await?;
    let addresses = wait_until_all_lead(cluster, 4).await?.into_values().unique().collect_vec();
    assert_eq!(cluster.run("core-1", "CLUSTER KEYSLOT foo").await?, "12182");
    for key in (0..12).map(|index| format!("crate-{index}")) {
        let (address, cell) = leader(cluster, "core-1", &key).await?;
        assert!(placement(cluster, &key).await?.1.contains(&cell));
        for (other, _) in addresses.iter().filter(|(other, _)| *other != address) {
            let mut client = Client::connect(other, None).await?;
            for write in [format!("INCR {key}"), format!("MESH ONCE token INCR {key}")] {
                let reply = client.show(write).await?;
                assert!(reply.starts_with("MOVED ") && reply.ends_with(&address), "{reply}");
            }
            let replies = client.pipeline(&["MULTI".into(), format!("INCR {key}").into(), "EXEC".into()]).await?;
            assert_eq!(
                replies.iter().map(ReplyExt::error_code).collect_vec(),
                [None, Some("MOVED"), Some("EXECABORT")]
            );
        }
        let mut client = Client::connect(&address, None).await?;
        assert_eq!(client.show(format!("INCR {key}")).await?, "1");
        let before = served_for_peers(cluster).await?;
        let replies = client.pipeline(&vec![Command::from(format!("INCR {key}")); 100]).await?;
        assert_eq!((&replies[99], served_for_peers(cluster).await?), (&Reply::Integer(101), before));
        cluster.wait_for_reply_everywhere(format!("GET {key}"), "101").await?;
    }

    // Clients add up what the cells list and count.
    let (mut size, mut keys) = (0, Vec::new());
    for (address, cell) in &addresses {
        let mut client = Client::connect(address, None).await?;
        size += client.run("DBSIZE").await?.number()?;
        keys.extend(client.run("SCAN 0 COUNT 1000").await?.elements()?[1].elements()?.iter().map(render));
        assert!(client.show("INFO").await?.contains("cluster_enabled:1"));
        let all_keys = (0..12).map(|index| format!("crate-{index}")).join(" ");
        assert!(client.show(format!("MGET {all_keys}")).await?.starts_with("CROSSSLOT"));
        let (id, nodes) = (client.show("CLUSTER MYID").await?, client.show("CLUSTER NODES").await?);
        assert!(nodes.contains(&format!("{id} {address}@0 myself,master")) && nodes.lines().count() == 4, "{nodes}");
        assert_eq!(client.run("CLUSTER SHARDS").await?.elements()?.len(), 4);
        assert!(cluster.run(cell, "INFO").await?.contains("cluster_enabled:0"));
        assert_eq!(cluster.run(cell, "DBSIZE").await?, "12");
    }
    assert_eq!((size, keys.len(), keys.iter().unique().count()), (12, 12, 12));

    let ship = (cluster.address("field-1")?.to_string(), "field-1".to_owned());
    assert_eq!(layout(cluster, "field-1").await?, Layout::from([(16383, ship)]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_reads_its_own_writes_while_slots_move_and_split_over_slow_links() -> Result<()> {
    let cluster = &start_unbalanced(4, 0, 2).await?;
    wait_until_all_lead(cluster, 4).await?;
    let (address, _) = leader(cluster, "core-1", "{rice}").await?;
    for cell in cluster.names() {
        cluster.relay.shape(&cell, Shape { bytes_per_second: None, round_trip: Duration::from_millis(40) });
    }
    let is_over = &AtomicBool::new(false);
    let count = async |key: String| {
        // Two connections, as in a pool.
        let (mut writer, mut reader) = (Follower::connect(&address).await?, Follower::connect(&address).await?);
        for count in (1..).take_while(|_| !is_over.load(Ordering::Relaxed)).map(|count: u64| count.to_string()) {
            ensure!(writer.insist(&format!("INCR {key}")).await? == count, "a write to {key} lacked an earlier one");
            ensure!(reader.insist(&format!("GET {key}")).await? == count, "a read of {key} lacked a write");
        }
        Ok(writer.moves)
    };
    let reshape = async {
        let slot = cluster.slot_of("core-1", "{rice}").await?.id;
        cluster.move_to_other_homes("core-1", slot).await?;
        // The tag's keys then lie in two slots, and one cell leads them all.
        let located: Value = serde_json::from_str(&cluster.run("core-1", "MESH LOCATE {rice}0").await?)?;
        cluster
            .change_map("core-1", format!("MESH SPLIT {slot} {}", located["position"].as_str().context("no position")?))
            .await?;
        cluster.move_to_other_homes("core-1", slot).await?;
        is_over.store(true, Ordering::Relaxed);
        Ok(())
    };
    let (moves, ()) = tokio::try_join!(try_join_all((0..6).map(|index| count(format!("{{rice}}{index}")))), reshape)?;
    assert!(moves.iter().all(|moves| *moves >= 2), "{moves:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_homes_keys_pass_to_another_with_all_that_any_home_has_and_back_again() -> Result<()> {
    let cluster = &start_unbalanced(3, 0, 3).await?;
    wait_until_all_lead(cluster, 3).await?;
    let (address, first) = leader(cluster, "core-1", "rice").await?;
    let others = cluster.names().into_iter().filter(|cell| *cell != first).collect_vec();
    // Either of the others may take over, and it may be the one that the writes reach late.
    for (round, late) in others.iter().enumerate() {
        cluster.relay.shape(late, Shape { bytes_per_second: Some(50e3), round_trip: Duration::ZERO });
        cluster.relay.separate(&first, late, Cut::Reset);
        let mut client = Follower::connect(&address).await?;
        for index in 0..20 {
            client.insist(&format!("SET {{rice}}{index} {}", noise(100 * round + index, 5000))).await?;
        }
        assert_eq!(client.insist("INCR rice").await?, (2 * round + 1).to_string());
        assert_ne!(client.show("WAIT 1 0").await?, "0");
        cluster.kill(&first).await?;
        let successor = || async {
            let (address, cell) = leader(cluster, &others[1 - round], "rice").await?;
            ensure!(cell != first);
            Ok(address)
        };
        let mut client = Follower::connect(&cluster.wait_for("a successor", successor).await?).await?;
        for index in (0..20).rev() {
            let value = client.insist(&format!("GET {{rice}}{index}")).await?;
            ensure!(value == noise(100 * round + index, 5000), "a write that a home in reach has is missing");
        }
        assert_eq!(client.insist("INCR rice").await?, (2 * round + 2).to_string());

        cluster.relay.heal();
        cluster.serve(&first).await?;
        let deadline = tokio::time::Instant::now() + cellmesh_harness::PATIENCE;
        while leader(cluster, &others[0], "rice").await?.1 != first || client.moves == 0 {
            assert_eq!(client.insist("GET rice").await?, (2 * round + 2).to_string());
            ensure!(tokio::time::Instant::now() < deadline, "the client was not sent back");
        }
        cluster.relay.shape(late, Shape::default());
        wait_until_all_lead(cluster, 3).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_is_sent_again_to_a_dead_homes_successor_counts_once() -> Result<()> {
    let cluster = &start_unbalanced(3, 0, 3).await?;
    wait_until_all_lead(cluster, 3).await?;
    let (address, first) = leader(cluster, "core-1", "rice").await?;
    let other = cluster.names().into_iter().find(|cell| *cell != first).context("no other cell")?;
    let mut client = Follower::connect(&address).await?;
    assert_eq!(client.insist("MESH ONCE shared INCRBY rice 1").await?, "1");
    cluster.wait_for_reply_everywhere("GET rice", "1").await?;
    cluster.relay.isolate(&first, Cut::Reset);
    // A cell that is cut off goes on answering.
    assert_eq!(client.insist("MESH ONCE alone INCRBY rice 10").await?, "11");
    cluster.kill(&first).await?;
    let successor = || async {
        let (address, cell) = leader(cluster, &other, "rice").await?;
        ensure!(cell != first);
        Ok(address)
    };
    let mut client = Follower::connect(&cluster.wait_for("a successor", successor).await?).await?;
    assert!(client.insist("MESH ONCE shared INCRBY rice 1").await?.starts_with("UNCERTAIN this token's write has run"));
    assert_eq!(client.insist("MESH ONCE alone INCRBY rice 10").await?, "11");
    cluster.relay.heal();
    cluster.serve(&first).await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("GET rice", "11").await
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_an_index_with_its_keys_deletes_those_that_only_their_leaders_have() -> Result<()> {
    let cluster = start_unbalanced(3, 0, 3).await?;
    wait_until_all_lead(&cluster, 3).await?;
    let mut writer = Follower::connect(&leader(&cluster, "core-1", "{t}").await?.0).await?;
    let (own, layout) = (leader(&cluster, "core-1", "{t}").await?, layout(&cluster, "core-1").await?);
    for (address, _) in layout.values().unique().filter(|other| **other != own) {
        let mut dropper = Client::connect(address, None).await?;
        for round in 0..5 {
            dropper.run("FT.CREATE lots SCHEMA kg NUMERIC").await?;
            for lot in 0..50 {
                assert_eq!(writer.insist(&format!("HSET {{t}}{address}:{round}:{lot} kg 1")).await?, "1");
            }
            dropper.run("FT.DROPINDEX lots DD").await?;
            assert_eq!(writer.insist("KEYS {t}*").await?, "[]");
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Cut(Cut),
    /// All depots lose power, and the leader stays down.
    KillAll,
}

/// Counts at a key's leader until it `is_over`, and fails if a reply goes back. It keeps away from an address that `is_shut`.
async fn count_through_faults(
    cluster: &Cluster,
    (key, guide): (String, &str),
    is_shut: impl Fn(&str) -> bool,
    (is_over, answered_count): (&AtomicBool, &AtomicUsize),
) -> Result<()> {
    let (mut last, mut connection) = (0, None::<(String, Client)>);
    while !is_over.load(Ordering::Relaxed) {
        let attempt = async {
            let (address, mut client) = match connection.take().filter(|(address, _)| !is_shut(address)) {
                Some(connection) => connection,
                None => {
                    let (address, _) = leader(cluster, guide, &key).await?;
                    ensure!(!is_shut(&address));
                    (address.clone(), Client::connect(&address, None).await?)
                }
            };
            let count = client.run(format!("INCR {key}")).await?.number()?;
            connection = Some((address, client));
            Ok(count)
        };
        match tokio::time::timeout(Duration::from_secs(1), attempt).await {
            Ok(Ok(count)) => {
                ensure!(count > std::mem::replace(&mut last, count), "{key} has gone back to {count}");
                answered_count.fetch_add(1, Ordering::Relaxed);
            }
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
    Ok(())
}

async fn lose_a_leader_under_load(fault: Fault) -> Result<()> {
    let cluster = &start_unbalanced(3, 0, 3).await?;
    wait_until_all_lead(cluster, 3).await?;
    let (address, old) = leader(cluster, "core-1", "{rice}").await?;
    let others = cluster.names().into_iter().filter(|cell| *cell != old).collect_vec();
    let ([is_over, is_away], counts) = (&[false; 2].map(AtomicBool::new), &[0; 16].map(AtomicUsize::new));
    // A leader that is dark answers alone, so its clients are cut off from it too.
    let is_shut = |it: &str| it == address && is_away.load(Ordering::Relaxed);
    let clients = counts.iter().enumerate().map(|(index, count)| {
        count_through_faults(cluster, (format!("{{rice}}{index}"), &others[index % 2]), is_shut, (is_over, count))
    });
    let await_answers = async || {
        counts.iter().for_each(|count| count.store(0, Ordering::Relaxed));
        cluster.wait_until("answers", || counts.iter().all(|count| count.load(Ordering::Relaxed) > 200)).await
    };
    let strike = async {
        await_answers().await?;
        match fault {
            Fault::Kill => cluster.kill(&old).await?,
            Fault::Pause => cluster.pause(&old)?,
            Fault::Cut(cut) => cluster.relay.isolate(&old, cut),
            Fault::KillAll => {
                try_join_all(cluster.names().iter().map(|cell| cluster.kill(cell))).await?;
                try_join_all(others.iter().map(|cell| cluster.serve(cell))).await?;
            }
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        is_away.store(true, Ordering::Relaxed);
        await_answers().await?;
        match fault {
            Fault::Kill | Fault::KillAll => cluster.serve(&old).await?,
            Fault::Pause => cluster.resume(&old)?,
            Fault::Cut(_) => cluster.relay.heal(),
        }
        wait_until_all_lead(cluster, 3).await?;
        is_away.store(false, Ordering::Relaxed);
        await_answers().await?;
        is_over.store(true, Ordering::Relaxed);
        Ok(())
    };
    tokio::try_join!(try_join_all(clients), strike).map(drop).with_context(|| format!("{fault:?}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn no_reply_goes_back_when_a_leader_is_killed_alone_or_with_all_homes_under_load() -> Result<()> {
    try_join_all([Fault::Kill, Fault::KillAll].map(lose_a_leader_under_load)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_reply_goes_back_when_a_leader_is_paused_or_cut_off_under_load() -> Result<()> {
    let faults = [Fault::Pause, Fault::Cut(Cut::Reset), Fault::Cut(Cut::BlackHole)];
    try_join_all(faults.map(lose_a_leader_under_load)).await.map(drop)
}
