//! Each kind of file in a dark ship's folder, with a flipped bit, a cut end, or gone.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use cellmesh_harness::{Cluster, Cut, ReplyExt, Tier, command};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use walkdir::WalkDir;

use crate::data::{noise, run_all, run_when_ready};
use crate::start;

const DEPOT: &str = "core-1";
const LARGE: Range<usize> = 0..3;
const STORED: Range<usize> = 3..300;
const LOGGED: Range<usize> = 300..310;

/// A part of each kind's path, and the only writes that its bytes hold alone.
const KINDS: [(&str, Range<usize>); 8] = [
    (".sst", 0..0),
    (".blob", LARGE),
    ("MANIFEST", 0..0),
    ("CURRENT", 0..0),
    ("OPTIONS", 0..0),
    ("spares/", 0..0),
    ("progress", 0..0),
    ("log/", LOGGED),
];

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    Flip,
    Cut,
    Remove,
}

fn value(index: usize) -> String {
    noise(index, if LARGE.contains(&index) { 100_000 } else { 100 })
}

async fn write(cluster: &Cluster, ship: &str, indexes: Range<usize>) -> Result<()> {
    run_all(cluster, ship, indexes.map(|index| command!["SET", format!("{ship}:{index}"), value(index)])).await
}

/// A file gets its spare a moment after it is written.
async fn kill_once_spared(cluster: &Cluster, ship: &str) -> Result<()> {
    let store = cluster.folder(ship).join("data/store");
    cluster.pause(ship)?;
    let lacks_spare = |file: &fs::DirEntry| {
        let (name, bytes) = (file.file_name().display().to_string(), file.metadata().map_or(0, |file| file.len()));
        (name.ends_with(".sst") || name.starts_with("MANIFEST"))
            && !store.join(format!("spares/{name}@{bytes}")).exists()
    };
    match fs::read_dir(&store)?.flatten().find(lacks_spare) {
        Some(file) => cluster.resume(ship).and(Err(anyhow!("{file:?} has none"))),
        None => cluster.kill(ship).await,
    }
}

/// Harms the file of this kind that holds the most.
pub fn harm(data: &Path, kind: &str, harm: Harm, random: &mut StdRng) -> Result<()> {
    let is_of_kind = |path: &str| path.contains(kind) && path.contains("spares/") == (kind == "spares/");
    let within = |path: &Path| path.strip_prefix(data).unwrap_or(path).display().to_string();
    let files = WalkDir::new(data).into_iter().flatten().filter(|file| file.file_type().is_file());
    let files = files.map(|file| file.into_path()).filter(|path| is_of_kind(&within(path)));
    let used = |bytes: &[u8]| bytes.iter().positions(|byte| *byte != 0).collect_vec();
    let files = files.filter_map(|path| Some((fs::read(&path).ok()?, path)));
    let (mut bytes, path) = files.max_by_key(|(bytes, _)| used(bytes).len()).context("there is no such file")?;
    let used = used(&bytes);
    let at = used[random.random_range(0..used.len())];
    match harm {
        Harm::Flip => bytes[at] ^= 1 << random.random_range(0..8),
        Harm::Cut => bytes.truncate(at),
        Harm::Remove => return Ok(fs::remove_file(path)?),
    }
    Ok(fs::write(path, bytes)?)
}

async fn damaged_cells(cluster: &Cluster) -> Result<Vec<String>> {
    let status: Value = cluster.connect(DEPOT).await?.run("MESH STATUS").await?.json()?;
    let disks = status["lost_disks"].as_array().into_iter().flatten().filter(|disk| disk["fate"] == "damaged");
    Ok(disks.filter_map(|disk| Some(disk["cell"].as_str()?.to_owned())).collect())
}

async fn each_write_arrives_or_lay_in_the_damage_and_is_reported(how: Harm) -> Result<()> {
    let (cluster, mut random) = (start(1, KINDS.len()).await?, StdRng::seed_from_u64(how as u64));
    let ships = (1..).map(|number| format!("field-{number}")).zip(KINDS).collect_vec();
    ships.iter().for_each(|(ship, _)| cluster.relay.isolate(ship, Cut::Reset));
    for (ship, (kind, _)) in &ships {
        write(&cluster, ship, LARGE.start..STORED.end).await?;
        cluster.stop(ship).await?;
        cluster.serve(ship).await?;
        run_when_ready(&cluster, ship, "GET nothing").await?;
        write(&cluster, ship, LOGGED).await?;
        cluster.wait_for("the spares", || kill_once_spared(&cluster, ship)).await?;
        harm(&cluster.folder(ship).join("data"), kind, how, &mut random).context(*kind)?;
        cluster.serve(ship).await?;
    }
    cluster.relay.heal();
    for (ship, (kind, at_risk)) in &ships {
        let is_accounted_for = || async {
            let keys = (0..LOGGED.end).map(|index| command!["GET", format!("{ship}:{index}")]).collect_vec();
            let found = cluster.connect_local(DEPOT).await?.pipeline(&keys).await?.into_iter().enumerate();
            let missing = found.filter(|(index, found)| found.as_bytes() != Some(value(*index).as_bytes()));
            let missing = missing.map(|(index, _)| index).collect_vec();
            ensure!(missing.iter().all(|index| at_risk.contains(index)), "{} writes are missing", missing.len());
            ensure!(missing.is_empty() || damaged_cells(&cluster).await?.contains(ship), "the loss is not reported");
            Ok(())
        };
        cluster.wait_for(&format!("the writes of a ship after {how:?} in {kind}"), is_accounted_for).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_costs_only_what_lay_there() -> Result<()> {
    each_write_arrives_or_lay_in_the_damage_and_is_reported(Harm::Flip).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_end_costs_only_what_lay_there() -> Result<()> {
    each_write_arrives_or_lay_in_the_damage_and_is_reported(Harm::Cut).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_file_costs_only_what_lay_there() -> Result<()> {
    each_write_arrives_or_lay_in_the_damage_and_is_reported(Harm::Remove).await
}

#[tokio::test(flavor = "multi_thread")]
async fn wait_confirms_nothing_after_damage_took_a_write_until_that_is_accepted() -> Result<()> {
    const SHIP: &str = "field-1";
    for kind in [".blob", "log/"] {
        let cluster = start(1, 1).await?;
        cluster.relay.isolate(SHIP, Cut::Reset);
        write(&cluster, SHIP, LARGE).await?;
        if kind == "log/" { cluster.kill(SHIP).await } else { cluster.stop(SHIP).await.map(drop) }?;
        harm(&cluster.folder(SHIP).join("data"), kind, Harm::Remove, &mut StdRng::seed_from_u64(0))?;
        cluster.serve(SHIP).await?;
        cluster.relay.heal();
        let is_reported = || async {
            ensure!(damaged_cells(&cluster).await? == [SHIP]);
            Ok(())
        };
        cluster.wait_for("the report", is_reported).await?;
        cluster.wait_until_caught_up().await?;
        assert_eq!(cluster.run(SHIP, "WAIT 1 1000").await?, "0", "{kind}");
        cluster.run(DEPOT, command!["MESH", "ACCEPTLOSS", SHIP]).await?;
        cluster.wait_for_reply(SHIP, "WAIT 1 1000", "1").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_has_lost_a_value_is_refused_and_listed_until_the_loss_is_accepted() -> Result<()> {
    for (damaged, cores, fields) in [("field-1", 1, 1), ("core-2", 2, 0)] {
        let cluster = start(cores, fields).await?;
        cluster.relay.isolate(damaged, Cut::Reset);
        cluster.run(damaged, command!["MSET", "{t}photo", value(0), "{t}photos", "1"]).await?;
        cluster.stop(damaged).await?;
        harm(&cluster.folder(damaged).join("data"), ".blob", Harm::Remove, &mut StdRng::seed_from_u64(0))?;
        cluster.serve(damaged).await?;
        cluster.relay.heal();
        cluster.wait_for_reply(DEPOT, "GET {t}photos", "1").await?;
        check_lost(&cluster, "MGET {t}photo {t}photos", &[("{t}photo", "")]).await?;
        accept_loss(&cluster, damaged).await?;
        cluster.wait_for_reply_everywhere("MGET {t}photo {t}photos", "[nil, 1]").await?;
    }
    Ok(())
}

/// Every cell refuses the read, and lists just these keys and paths.
async fn check_lost(cluster: &Cluster, read: &str, lost: &[(&str, &str)]) -> Result<()> {
    for cell in cluster.names() {
        let is_listed = async || {
            let status: Value = cluster.connect(&cell).await?.run("MESH STATUS").await?.json()?;
            let listed = status["lost_values"].as_array().context("there is no list")?.iter();
            let listed = listed.filter_map(|value| value["key"].as_str().zip(value["path"].as_str()));
            ensure!(listed.sorted().eq(lost.iter().copied()), "{status}");
            let reply = cluster.connect(&cell).await?.show(read).await?;
            ensure!(reply.starts_with("NOTREADY damage to a disk took a value of the key"), "{reply}");
            Ok(())
        };
        cluster.wait_for("the lost values", is_listed).await?;
    }
    Ok(())
}

async fn accept_loss(cluster: &Cluster, cell: &str) -> Result<()> {
    cluster.wait_for("the report", || cluster.run(DEPOT, command!["MESH", "ACCEPTLOSS", cell])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_whose_damage_is_given_up_at_the_start_that_finds_it_issues_nothing_twice() -> Result<()> {
    const SHIP: &str = "field-1";
    let cluster = start(1, 1).await?;
    cluster.run(SHIP, "STOCK.ADD rice 40").await?;
    cluster.wait_for_reply(SHIP, "STOCK.TAKE rice 0", "40").await?;
    cluster.stop(SHIP).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.serve(SHIP).await?;
    assert_eq!(run_when_ready(&cluster, SHIP, "STOCK.TAKE rice 40").await?, "0");
    cluster.kill(SHIP).await?;
    fs::remove_dir_all(cluster.folder(SHIP).join("data/log"))?;
    cluster.spawn_through(SHIP, accepting_data_loss())?;
    run_when_ready(&cluster, SHIP, "STOCK.GET rice").await?;
    let taken = cluster.connect(SHIP).await?.show("STOCK.TAKE rice 40").await?;
    assert!(taken.starts_with("SHORT"), "{taken}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn homes_that_are_all_damaged_serve_again_once_they_have_it_all_back() -> Result<()> {
    for (cores, fields) in [(1, 1), (2, 0)] {
        let cluster = start(cores, fields).await?;
        let homes = cluster.names_in(Tier::Core);
        for index in 0..2 {
            run_when_ready(&cluster, DEPOT, &format!("MSET {{t}}{index} {} {{t}}beside{index} 1", value(index)))
                .await?;
        }
        cluster.wait_for_reply(DEPOT, "WAIT 1 1000", "1").await?;
        for (index, home) in homes.iter().enumerate() {
            cluster.stop(home).await?;
            flip_within(&cluster.folder(home).join("data/store"), &value(index))?;
        }
        for home in &homes {
            cluster.serve(home).await?;
        }
        let has_it_all = || async {
            for (home, index) in homes.iter().cartesian_product(0..2) {
                let mut client = cluster.connect(home).await?;
                ensure!(client.run(format!("GET {{t}}{index}")).await?.as_bytes() == Some(value(index).as_bytes()));
                let status: Value = client.run("MESH STATUS").await?.json()?;
                ensure!(status["damaged_spans"] == 0 && status["caught_up"] == true, "{status}");
            }
            ensure!(damaged_cells(&cluster).await? == homes);
            Ok(())
        };
        cluster.wait_for("the homes to serve", has_it_all).await?;
    }
    Ok(())
}

/// Has a cut-off cell repair the damage to these large values, and then links it.
async fn damage_and_return(cluster: &Cluster, cell: &str, key: &str, values: &[&str]) -> Result<()> {
    cluster.stop(cell).await?;
    damage_and_repair(cluster, cell, key, values).await?;
    cluster.serve(cell).await?;
    cluster.relay.heal();
    Ok(())
}

/// The same for a cell that is down, and is down again afterwards.
pub async fn damage_and_repair(cluster: &Cluster, cell: &str, key: &str, values: &[&str]) -> Result<()> {
    let data = cluster.folder(cell).join("data");
    values.iter().try_for_each(|value| flip_within(&data.join("store"), value))?;
    cluster.serve(cell).await?;
    let is_salvaged = async || {
        _ = cluster.run(cell, command!["TYPE", key]).await;
        ensure!(data.join("store.damaged/cause").exists(), "the damage was not met");
        cluster.run(cell, "PING").await
    };
    cluster.wait_for("the salvage", is_salvaged).await?;
    cluster.kill(cell).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_values_that_another_cell_has_costs_no_unsent_write_and_leaves_no_home_shut() -> Result<()> {
    for damaged in ["field-1", DEPOT] {
        let (cluster, values) = (start(1, 1).await?, [0, 1, 2].map(|seed| noise(seed, 5000)));
        let document = serde_json::json!({"notes": values[0], "count": 1, "tags": []}).to_string();
        cluster.run(damaged, command!["JSON.SET", "document", "$", document]).await?;
        cluster.run(damaged, command!["HSET", "hash", "photo", &values[1], "old", "1"]).await?;
        cluster.run(damaged, command!["SET", "string", &values[2], "EX", "9000"]).await?;
        cluster.wait_for_reply(damaged, "WAIT 1 1000", "1").await?;
        cluster.relay.isolate("field-1", Cut::Reset);
        for write in [
            "JSON.NUMINCRBY document $.count 2",
            "HINCRBY hash crates 3",
            "HDEL hash old",
            "PERSIST string",
            "INCR other",
        ] {
            cluster.run(damaged, write).await?;
        }
        damage_and_return(&cluster, damaged, "hash", &values.each_ref().map(String::as_str)).await?;
        for cell in cluster.names() {
            cluster.wait_for_reply(&cell, "JSON.GET document $.count", "[3]").await?;
            cluster
                .wait_for_reply(&cell, "JSON.GET document $.notes", &serde_json::json!([values[0]]).to_string())
                .await?;
            cluster.wait_for_reply(&cell, "HMGET hash crates old", "[3, nil]").await?;
            cluster.wait_for_reply(&cell, "HGET hash photo", &values[1]).await?;
            cluster.wait_for_reply(&cell, "GET string", &values[2]).await?;
            cluster.wait_for_reply(&cell, "TTL string", "-1").await?;
        }
        cluster.wait_until_caught_up().await?;
        let is_whole = || async {
            let status: Value = cluster.connect(damaged).await?.run("MESH STATUS").await?.json()?;
            ensure!(status["damaged_spans"] == 0 && status["lost_writes"][0].is_null(), "{status}");
            Ok(())
        };
        cluster.wait_for("the cell to be whole", is_whole).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_unsent_values_costs_only_those_and_brings_back_no_older_ones() -> Result<()> {
    const SHIP: &str = "field-1";
    let (cluster, [photo, text]) = (start(1, 1).await?, [0, 1].map(|seed| noise(seed, 5000)));
    for write in ["HSET hash photo none old 1", "SET string old"] {
        cluster.run(SHIP, write).await?;
    }
    cluster.wait_for_reply(SHIP, "WAIT 1 1000", "1").await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.run(SHIP, command!["HSET", "hash", "photo", &photo, "name", "rice"]).await?;
    cluster.run(SHIP, "HDEL hash old").await?;
    cluster.run(SHIP, command!["SET", "string", &text, "EX", "9000"]).await?;
    damage_and_return(&cluster, SHIP, "hash", &[&photo, &text]).await?;
    cluster.wait_until_caught_up().await?;
    for read in ["GET string", "HGET hash photo", "HGETALL hash"] {
        check_lost(&cluster, read, &[("hash", "photo"), ("string", "")]).await?;
    }
    cluster.wait_for_reply_everywhere("HMGET hash name old", "[rice, nil]").await?;
    accept_loss(&cluster, SHIP).await?;
    cluster.wait_for_reply_everywhere("HGETALL hash", "[name, rice]").await?;
    cluster.wait_for_reply_everywhere("TTL string", "-2").await?;
    cluster.run(DEPOT, "DEL hash").await?;
    cluster.wait_for_reply(SHIP, "EXISTS hash", "0").await
}

/// A mesh whose ship is cut off, and has sent the document `k` with this text.
async fn dark_with_a_document(ship: &str, text: &str) -> Result<Cluster> {
    let cluster = start(1, 1).await?;
    let document = serde_json::json!({"text": text, "tags": []}).to_string();
    cluster.run(ship, command!["JSON.SET", "k", "$", document]).await?;
    cluster.wait_for_reply(ship, "WAIT 1 1000", "1").await?;
    cluster.relay.isolate(ship, Cut::Reset);
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_whose_write_waits_for_a_damaged_value_does_not_run_again() -> Result<()> {
    const SHIP: &str = "field-1";
    const APPEND: &str = "MESH ONCE token JSON.ARRAPPEND k $.tags 7";
    let text = noise(0, 5000);
    let cluster = dark_with_a_document(SHIP, &text).await?;
    assert_eq!(cluster.run(SHIP, APPEND).await?, "[1]");
    cluster.stop(SHIP).await?;
    damage_and_repair(&cluster, SHIP, "k", &[&text]).await?;
    cluster.spawn_through(SHIP, accepting_data_loss())?;
    cluster.wait_for_reply(SHIP, "EXISTS k", "1").await?;
    assert_eq!(cluster.run(SHIP, APPEND).await?, "[1]");
    cluster.relay.heal();
    for cell in cluster.names() {
        cluster.wait_for_reply(&cell, "JSON.GET k $.tags", "[[7]]").await?;
    }
    cluster.wait_for_reply(SHIP, APPEND, "[1]").await?;
    assert_eq!(cluster.run(SHIP, "JSON.GET k $.tags").await?, "[[7]]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_a_small_key_costs_none_of_the_members_that_the_log_has_added() -> Result<()> {
    const SHIP: &str = "field-1";
    let (cluster, photo) = (start(1, 1).await?, noise(0, 5000));
    cluster.run(SHIP, command!["HSET", "k", "photo", &photo, "name", "rice"]).await?;
    cluster.wait_for_reply(SHIP, "WAIT 1 1000", "1").await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.stop(SHIP).await?;
    cluster.serve(SHIP).await?;
    run_when_ready(&cluster, SHIP, &format!("HSET k {}", (0..2000).map(|index| format!("f{index} 1")).join(" ")))
        .await?;
    cluster.kill(SHIP).await?;
    damage_and_repair(&cluster, SHIP, "k", &[&photo]).await?;
    cluster.serve(SHIP).await?;
    cluster.relay.heal();
    for cell in cluster.names() {
        cluster.wait_for_reply(&cell, "HLEN k", "2002").await?;
        cluster.wait_for_reply(&cell, "HGET k photo", &photo).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_the_only_member_undoes_no_removal_of_others() -> Result<()> {
    const SHIP: &str = "field-1";
    let (cluster, photo) = (start(1, 1).await?, noise(0, 5000));
    cluster.run(SHIP, "HSET k old 1").await?;
    cluster.wait_for_reply(SHIP, "WAIT 1 1000", "1").await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.run(SHIP, command!["HSET", "k", "photo", &photo]).await?;
    cluster.run(SHIP, "HDEL k old").await?;
    damage_and_return(&cluster, SHIP, "k", &[&photo]).await?;
    cluster.wait_until_caught_up().await?;
    check_arrived(&cluster, "HEXISTS k old", "0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_range_hands_over_the_edits_of_a_damaged_value() -> Result<()> {
    const SHIP: &str = "field-1";
    let text = noise(0, 5000);
    let cluster = dark_with_a_document(SHIP, &text).await?;
    cluster.run(SHIP, "JSON.ARRAPPEND k $.tags 7").await?;
    cluster.change_map(DEPOT, "MESH RELEASE field-1 *").await?;
    damage_and_return(&cluster, SHIP, "k", &[&text]).await?;
    let is_dropped = || async {
        let replicas = cluster.connect(SHIP).await?.locate("k").await?.replicas;
        ensure!(replicas == [DEPOT], "the replicas are {replicas:?}");
        Ok(())
    };
    cluster.wait_for("the range to be dropped", is_dropped).await?;
    check_arrived(&cluster, "JSON.GET k $.tags", "[[7]]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_serves_all_but_the_damaged_value_and_loses_no_write_to_a_key_of_any_name_or_size() -> Result<()> {
    const SHIP: &str = "field-1";
    let (cluster, key, photo) = (start(1, 1).await?, "k".repeat(2000), noise(0, 5000));
    cluster.run(SHIP, command!["HSET", &key, "photo", &photo]).await?;
    cluster.wait_for_reply(SHIP, "WAIT 1 1000", "1").await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    cluster.run(SHIP, format!("HSET {key} {}", (0..2000).map(|index| format!("f{index} 1")).join(" "))).await?;
    cluster.stop(SHIP).await?;
    flip_within(&cluster.folder(SHIP).join("data/store"), &photo)?;
    cluster.serve(SHIP).await?;
    let is_refused = async || {
        let reply = cluster.connect(SHIP).await?.show(command!["HGET", &key, "photo"]).await?;
        ensure!(reply.starts_with("NOTREADY damage to a disk"), "{reply}");
        Ok(())
    };
    cluster.wait_for("the salvage", is_refused).await?;
    assert_eq!(cluster.run(SHIP, command!["HINCRBY", &key, "f0", "1"]).await?, "2");
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere(format!("HLEN {key}"), "2001").await?;
    cluster.wait_for_reply_everywhere(format!("HGET {key} photo"), &photo).await
}

async fn check_arrived(cluster: &Cluster, read: &str, expected: &str) -> Result<()> {
    let found = run_when_ready(cluster, DEPOT, read).await?;
    ensure!(found == expected, "an unsent write is lost: {read} gives {found}");
    Ok(())
}

fn accepting_data_loss() -> std::process::Command {
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", r#"exec "$@" --accept-data-loss"#, "sh", crate::PROGRAM]);
    shell
}

/// Flips a bit of this large value in each file that has it.
fn flip_within(store: &Path, value: &str) -> Result<()> {
    let part = &value.as_bytes()[value.len() / 2..][..16];
    for file in WalkDir::new(store).into_iter().flatten().filter(|file| file.file_type().is_file()) {
        let mut bytes = fs::read(file.path())?;
        if let Some(at) = bytes.windows(part.len()).position(|window| window == part) {
            bytes[at] ^= 1;
            fs::write(file.path(), bytes)?;
        }
    }
    Ok(())
}
