//! `MESH CHANGES`, and `export --since`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, Command, Cut, Reply, ReplyExt, command};
use itertools::Itertools;
use serde_json::Value;

use crate::data::{placement, run_all, start_unbalanced};
use crate::{output_of, plan, start};

/// A copy of the string keys, kept up by the feed alone.
struct Mirror {
    cursor: String,
    values: BTreeMap<String, String>,
}

impl Mirror {
    fn from(cursor: &str) -> Self {
        Self { cursor: cursor.into(), values: BTreeMap::new() }
    }

    async fn page(&mut self, client: &mut Client, options: &str) -> Result<(Vec<String>, Value)> {
        let page: Value = client.run(format!("MESH CHANGES {} {options}", self.cursor).trim()).await?.json()?;
        let mut keys: Vec<String> = serde_json::from_value(page["keys"].clone())?;
        for range in page["rescan"].as_array().context("no rescan")? {
            let range = range["start"].as_str()..=range["end"].as_str();
            let held = self.values.keys().zip(client.locate_all(self.values.keys().cloned().collect_vec()).await?);
            keys.extend(held.filter(|(_, at)| range.contains(&Some(&at.position))).map(|(key, _)| key.clone()));
        }
        let reads = keys.iter().map(|key| command!["GET", key]).collect_vec();
        for (key, value) in keys.iter().zip(client.pipeline(&reads).await?) {
            match value.accepted()? {
                Reply::Null => self.values.remove(key),
                value => self.values.insert(key.clone(), value.text()?.into()),
            };
        }
        self.cursor = page["cursor"].as_str().context("no cursor")?.into();
        Ok((keys, page))
    }

    /// Takes pages until one is empty, and returns their keys.
    async fn follow(&mut self, cluster: &Cluster, cell: &str) -> Result<BTreeSet<String>> {
        let (mut client, mut listed) = (cluster.connect(cell).await?, BTreeSet::new());
        loop {
            match self.page(&mut client, "COUNT 100").await?.0 {
                keys if keys.is_empty() => return Ok(listed),
                keys => listed.extend(keys),
            }
        }
    }
}

fn names(keys: &[&str]) -> BTreeSet<String> {
    keys.iter().map(|key| key.to_string()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_lists_only_what_changed_at_any_cell_after_moves_restarts_and_a_blackout() -> Result<()> {
    let cluster = start_unbalanced(4, 1, 2).await?;
    let keys = (0..1500).flat_map(|number| [format!("k{number}"), format!("{{east}}{number}")]);
    run_all(&cluster, "core-1", keys.map(|key| command!["SET", key, "old"])).await?;
    cluster.wait_until_caught_up().await?;
    let mut mirror = Mirror::from("0");
    assert_eq!(mirror.follow(&cluster, "core-2").await?.len(), 3000);

    cluster.relay.isolate("field-1", Cut::Reset);
    run_all(&cluster, "field-1", ["SET {east}1 ship", "DEL {east}2"].map(Command::from)).await?;
    run_all(&cluster, "core-1", ["SET k1 depot", "DEL {east}3 k2", "SET {east}new 1"].map(Command::from)).await?;
    cluster.change_map("core-1", command!["MESH", "SPLIT", placement(&cluster, "{east}").await?.0]).await?;
    for key in ["{east}3", "k2"] {
        cluster.move_to_other_homes("core-1", placement(&cluster, key).await?.0).await?;
    }
    for cell in cluster.names() {
        cluster.kill(&cell).await?;
        cluster.serve(&cell).await?;
    }
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    let changed = names(&["k1", "k2", "{east}1", "{east}2", "{east}3", "{east}new"]);
    let before = mirror.cursor.clone();
    assert_eq!(mirror.follow(&cluster, "core-3").await?, changed);
    assert_eq!((mirror.values.len(), &*mirror.values["{east}1"]), (3000 - 3 + 1, "ship"));
    assert_eq!(Mirror::from(&before).follow(&cluster, "field-1").await?, changed);
    assert_eq!(mirror.follow(&cluster, "core-4").await?, names(&[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_ends_equal_to_the_store_under_writes_moves_and_crashes() -> Result<()> {
    let cluster = start_unbalanced(4, 0, 2).await?;
    let (mut mirror, key) = (Mirror::from("0"), |number: usize| format!("{{east}}{}", number * 7919 % 900));
    for round in 0..8 {
        let write = |number: usize| match number % 5 {
            0 => command!["DEL", key(number)],
            _ => command!["INCR", key(number / 2)],
        };
        let (writer, reader) = (format!("core-{}", round % 4 + 1), format!("core-{}", (round + 1) % 4 + 1));
        let writes = run_all(&cluster, &writer, (round * 1000..).take(4000).map(write));
        tokio::try_join!(writes, async { mirror.page(&mut cluster.connect(&reader).await?, "COUNT 50").await })?;
        let (slot, homes, _) = placement(&cluster, &key(round)).await?;
        match round % 3 {
            0 => cluster.change_map("core-1", command!["MESH", "SPLIT", slot]).await?,
            1 => drop(cluster.move_to_other_homes("core-1", slot).await?),
            _ => cluster.kill(&homes[0]).await.and(cluster.serve(&homes[0]).await)?,
        }
        cluster.wait_until_caught_up().await?;
    }
    mirror.follow(&cluster, "core-1").await?;
    let (mut client, mut stored) = (cluster.connect("core-2").await?, BTreeMap::new());
    for key in (0..900).map(key) {
        let value = client.run(command!["GET", key]).await?;
        stored.extend(value.text().ok().map(|value| (key, value.to_owned())));
    }
    assert!(stored.len() > 100 && stored == mirror.values);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pages_up_to_the_last_have_every_write_from_before_the_first() -> Result<()> {
    let cluster = start(1, 0).await?;
    let (mut mirror, mut client) = (Mirror::from("0"), cluster.connect("core-1").await?);
    for round in 1..=3 {
        run_all(&cluster, "core-1", (0..500).map(|key| command!["SET", format!("{{east}}{round}:{key}"), 1])).await?;
        // A page that history overfills has the store written, so the next writes are only in history.
        Mirror::from(&mirror.cursor).page(&mut client, "COUNT 100").await?;
        run_all(&cluster, "core-1", (0..50).map(|key| command!["SET", format!("{{east}}{round}:late{key}"), 1]))
            .await?;
        while mirror.page(&mut client, "COUNT 100").await?.1["more"] == true {}
        assert_eq!(mirror.values.len(), 550 * round);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_gives_up_the_writes_that_went_with_a_disk() -> Result<()> {
    let cluster = start(3, 1).await?;
    let mut mirror = Mirror::from("0");
    for (cell, is_restored) in [("field-1", false), ("field-1", true), ("core-3", false), ("core-1", true)] {
        cluster.run("core-2", "MSET {a}changed old {a}removed old {b}late old").await?;
        cluster.wait_until_caught_up().await?;
        let backup = cluster.back_up(cell).await?;
        cluster.wait_until_caught_up().await?;
        cluster.relay.isolate(cell, Cut::Reset);
        run_all(&cluster, cell, ["MSET {a}changed lost {a}added lost", "DEL {a}removed"].map(Command::from)).await?;
        mirror.follow(&cluster, cell).await?;
        // A read that follows a page may show a write beyond its cursor.
        cluster.run(cell, "SET {b}late lost").await?;
        mirror.values.insert("{b}late".into(), cluster.run(cell, "GET {b}late").await?);
        assert!(mirror.values.values().eq(["lost"; 3]));
        if is_restored {
            cluster.restore(cell, &backup).await?;
        } else {
            cluster.kill(cell).await?;
            cluster.wipe(cell)?;
            cluster.serve(cell).await?;
        }
        cluster.relay.heal();
        cluster.wait_until_caught_up().await?;
        mirror.follow(&cluster, "core-2").await?;
        let stored = ["{a}changed", "{a}removed", "{b}late"].map(|key| (key.to_owned(), "old".to_owned()));
        assert_eq!(mirror.values, stored.into(), "{cell}, restored: {is_restored}");
        assert_eq!(mirror.follow(&cluster, cell).await?, names(&[]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ships_new_disk_costs_a_consumer_at_the_core_only_one_precaution() -> Result<()> {
    let (cluster, mut mirror) = (start(1, 1).await?, Mirror::from("0"));
    cluster.run("field-1", "SET rice 1").await?;
    cluster.wait_until_caught_up().await?;
    assert_eq!(mirror.follow(&cluster, "core-1").await?, names(&["rice"]));
    cluster.kill("field-1").await?;
    cluster.wipe("field-1")?;
    cluster.serve("field-1").await?;
    cluster.wait_until_caught_up().await?;
    // It may have given up a page at the ship.
    let (_, page) = mirror.page(&mut cluster.connect("core-1").await?, "BLOCK 10000").await?;
    assert_eq!(page["rescan_is_precaution"], true, "{page}");
    assert_eq!(mirror.follow(&cluster, "core-1").await?, names(&[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_cell_lists_what_it_holds_and_the_rest_comes_later() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let (mut mirror, mut client) = (Mirror::from("$"), cluster.connect("ship").await?);
    client.run("SET {east}before 1").await?;
    assert_eq!(mirror.follow(&cluster, "ship").await?, names(&[]));
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("core-1", "SET west 1").await?;
    let is_dark = async || {
        ensure!(cluster.connect("ship").await?.call("GET west").await?.error_code() == Some("NOREPLICA"));
        Ok(())
    };
    cluster.wait_for("darkness", is_dark).await?;
    let ((keys, page), _) =
        tokio::try_join!(mirror.page(&mut client, "BLOCK 0"), cluster.run("ship", "SET {east}dark 1"))?;
    assert!(keys == ["{east}dark"] && page["unreached"][0].is_object(), "{page}");
    assert!(mirror.page(&mut client, "MATCH {east}* BLOCK 50").await?.0.is_empty());
    assert!(client.show("MESH CHANGES nonsense").await?.contains("invalid cursor"));
    cluster.relay.heal();
    cluster.wait_for_reply("ship", "GET west", "1").await?;
    assert!(mirror.follow(&cluster, "ship").await?.contains("west"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_since_a_cursor_keep_another_cluster_equal() -> Result<()> {
    let (source, target, folder) = (start(1, 0).await?, start(1, 0).await?, tempfile::tempdir()?);
    let [file, cursor] = ["rows.csv", "cursor"].map(|name| folder.path().join(name).display().to_string());
    let at = async |cluster: &Cluster, arguments: &[&str]| {
        let address = cluster.address("core-1")?;
        output_of(&[arguments, &["--host", &address.ip().to_string(), "--port", &address.port().to_string()]].concat())
            .await
    };
    let rounds: [(&[&str], &str); 3] = [
        (&["SET same 1", "SET gone 1", "SADD crew a b"], "exported 7 rows"),
        (&["DEL gone", "SREM crew a"], "exported 3 rows"),
        (&[], "exported 0 rows"),
    ];
    for (writes, said) in rounds {
        run_all(&source, "core-1", writes.iter().copied().map(Command::from)).await?;
        assert_eq!(at(&source, &["export", &file, "--since", &format!("@{cursor}")]).await?.trim(), said);
        at(&target, &["import", &file]).await?;
        for read in ["GET same", "GET gone", "SMEMBERS crew"] {
            assert_eq!(target.run("core-1", read).await?, source.run("core-1", read).await?, "{read}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_drops_removed_keys_after_a_call_at_a_cell_that_had_none_of_them() -> Result<()> {
    let (cluster, mut mirror) = (start(1, 1).await?, Mirror::from("0"));
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    let keys = (0..200).map(|number| format!("{{east}}{number}")).collect_vec();
    run_all(&cluster, "field-1", keys.iter().map(|key| command!["SET", key, 1])).await?;
    assert_eq!(mirror.follow(&cluster, "field-1").await?.len(), 200);
    assert_eq!(mirror.follow(&cluster, "core-1").await?, names(&[]));
    run_all(&cluster, "field-1", keys[1..].iter().map(|key| command!["DEL", key])).await?;
    // After a restart the backlog is read from the store, and names few removals.
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    mirror.follow(&cluster, "core-1").await?;
    assert!(mirror.values.keys().eq(&keys[..1]), "it has {} keys", mirror.values.len());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_at_a_depot_gives_up_a_write_that_it_read_from_a_ship_which_then_lost_its_disk() -> Result<()> {
    let (cluster, mut mirror) = (start_unbalanced(3, 1, 1).await?, Mirror::from("0"));
    cluster.run("field-1", "SET rice old").await?;
    cluster.wait_until_caught_up().await?;
    let home = placement(&cluster, "rice").await?.1.remove(0);
    let depot = if home == "core-1" { "core-2" } else { "core-1" };
    cluster.kill(&home).await?;
    cluster.run("field-1", "SET rice lost").await?;
    cluster.wait_for_reply(depot, "GET rice", "lost").await?;
    mirror.follow(&cluster, depot).await?;
    assert_eq!(mirror.values["rice"], "lost");
    cluster.kill("field-1").await?;
    cluster.wipe("field-1")?;
    cluster.serve(&home).await?;
    cluster.serve("field-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply(depot, "GET rice", "old").await?;
    mirror.follow(&cluster, depot).await?;
    assert_eq!(mirror.values["rice"], "old");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_has_blocked_says_that_more_is_to_come() -> Result<()> {
    let (cluster, mut mirror) = (start(1, 0).await?, Mirror::from("$"));
    let mut client = cluster.connect("core-1").await?;
    mirror.page(&mut client, "").await?;
    let write = async {
        // Any pause will do, since a call that does not block must say the same.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        cluster.run("core-1", format!("MSET {}", (0..500).map(|key| format!("{{east}}{key} 1")).join(" "))).await
    };
    let ((keys, page), _) = tokio::try_join!(mirror.page(&mut client, "COUNT 10 BLOCK 0"), write)?;
    assert!(keys.len() < 500 && page["more"] == true, "{} keys, and more is {}", keys.len(), page["more"]);
    Ok(())
}
