//! `cellmesh undelete`, and which ranges a backup covers.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Command, Cut, ReplyExt, command};
use itertools::Itertools;

use super::CELL;
use crate::data::{run_all, start_unbalanced};
use crate::{cellmesh, complaint_of, output_of, plan, start};

async fn back_up(cluster: &Cluster, cell: &str, to: &Path) -> Result<String> {
    let [dir, to] = [&cluster.folder(cell), to].map(|path| path.display().to_string());
    output_of(&["backup", "--dir", &dir, "--to", &to]).await?;
    Ok(to)
}

async fn undelete(cluster: &Cluster, options: &[&str]) -> Result<String> {
    let address = cluster.address(CELL)?;
    let (host, port) = (address.ip().to_string(), address.port().to_string());
    output_of(&[&["undelete", "--host", &host, "--port", &port], options].concat()).await
}

/// What a run prints that must fail.
async fn failed_undelete(cluster: &Cluster, options: &[&str]) -> Result<String> {
    let address = cluster.address(CELL)?;
    let target = ["undelete", "--host", &address.ip().to_string(), "--port", &address.port().to_string()];
    let output = cellmesh().args(target).args(options).output().await?;
    ensure!(!output.status.success(), "it has succeeded");
    Ok(String::from_utf8(output.stdout)?)
}

/// `undelete` goes by the fleet, which shows a cell as dark for a moment after its link is back.
async fn heal(cluster: &Cluster) -> Result<()> {
    let shows_darkness = async |expected: bool| {
        let fleet = cluster.run(CELL, "MESH FLEET").await?;
        ensure!(fleet.contains(r#""dark""#) == expected, "{fleet}");
        Ok(())
    };
    // The fleet's rows trail the links, so those from before a brief cut would pass for those after it.
    cluster.wait_for("the fleet to show the cut", || shows_darkness(true)).await?;
    cluster.relay.heal();
    cluster.wait_for("the fleet to show no dark cell", || shows_darkness(false)).await
}

async fn write(cluster: &Cluster, cell: &str, lines: &[&str]) -> Result<()> {
    run_all(cluster, cell, lines.iter().copied().map(Command::from)).await
}

async fn contents(cluster: &Cluster, keys: &str) -> Result<Vec<String>> {
    let (mut client, mut shown) = (cluster.connect(CELL).await?, Vec::new());
    for key in keys.split(' ') {
        shown.push(client.show(format!("KEY.READ {key} 0 COUNT 100000 WITHENDS")).await?);
    }
    Ok(shown)
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_keys_of_every_type_come_back_with_their_deadlines_and_no_other_key_changes() -> Result<()> {
    const DELETED: &str = "count note document hash crew ranked graph";
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let shrunk = (0..500).map(|member| format!("{} m{member}", 500 - member)).collect_vec();
    let writes = [
        "INCRBY count -7",
        "SET note =1 PXAT 4000000000000",
        r#"JSON.SET document $ {"b":[1,null],"a":"é"}"#,
        "PEXPIREAT document 4000000000001",
        "HSET hash f 1 g 2",
        "SADD crew a b",
        "PEXPIREAT crew 4000000000002",
        &format!("ZADD ranked -inf low 1.5e-7 high {}", shrunk.join(" ")),
        "ZREMRANGEBYSCORE ranked 3 500",
        r#"EDGE.ADD graph a b 2.5 {"km":4}"#,
        "EDGE.ADD graph b c 0",
        "STOCK.ADD stock 12",
        "MSET same 1 changed 1",
        "SADD thinned a b",
    ];
    write(&cluster, CELL, &writes).await?;
    cluster.run(CELL, command!["SET"].with([0xFF]).with("")).await?;
    let before = contents(&cluster, DELETED).await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    write(&cluster, CELL, &[&format!("DEL {DELETED} stock"), "INCR changed", "SREM thinned b"]).await?;
    cluster.run(CELL, command!["DEL"].with([0xFF])).await?;

    let options = ["--backup", &backup, "--match", "*", "--dry-run"];
    let said = undelete(&cluster, &options).await?;
    assert!(said.contains("would restore \"crew\"\n") && said.contains("would restore 8 keys"), "{said}");
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "3");
    for (restored, unchanged) in [(8, 1), (0, 9)] {
        let said = undelete(&cluster, &options[..4]).await?;
        let expected = [
            "left \"changed\": existing, but different",
            "left \"stock\": stock",
            "left \"thinned\": existing, but different",
            &format!(
                "restored {restored} keys; left {unchanged} unchanged; left 2 existing, but different; left 1 stock"
            ),
        ];
        assert_eq!(said.lines().sorted().collect_vec(), expected);
        assert_eq!(contents(&cluster, DELETED).await?, before);
        for (read, expected) in [("GET changed", "2"), ("SCARD thinned", "1"), ("EXISTS stock", "0"), ("DBSIZE", "11")]
        {
            assert_eq!(cluster.run(CELL, read).await?, expected, "{read}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_a_dark_ship_made_since_the_backup_still_wins() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    write(&cluster, CELL, &["SET note old", "INCRBY rice 10", "HSET hash f old g old", "JSON.SET document $ 1"])
        .await?;
    cluster.wait_until_caught_up().await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    write(&cluster, "field-1", &["SET note new", "INCRBY rice 3", "HSET hash g new", "JSON.SET document $ 2"]).await?;
    cluster.run(CELL, "DEL note rice hash document").await?;
    assert_eq!(undelete(&cluster, &["--backup", &backup, "--match", "*", "--force"]).await?, "restored 4 keys\n");
    cluster.relay.heal();
    for (read, expected) in [
        ("GET note", "new"),
        ("GET rice", "13"),
        ("HGET hash f", "old"),
        ("HGET hash g", "new"),
        ("JSON.GET document", "2"),
    ] {
        cluster.wait_for_reply_everywhere(read, expected).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_stays_gone_if_its_deadline_has_passed_or_no_one_deadline_fits_it() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    cluster.run(CELL, "SADD crew a").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "SADD crew b").await?;
    cluster.run(CELL, "EXPIRE crew 36000").await?;
    heal(&cluster).await?;
    cluster.wait_for_reply(CELL, "SCARD crew", "2").await?;
    cluster.run(CELL, "SET permit 1 EX 10").await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    cluster.run(CELL, "DEL crew").await?;
    cluster.wait_for_reply(CELL, "EXISTS permit", "0").await?;
    let said = failed_undelete(&cluster, &["--backup", &backup, "--match", "*"]).await?;
    assert!(said.contains("left \"crew\": ending in parts") && said.contains("left \"permit\": expired"), "{said}");
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "0");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_key_comes_back_whole_and_one_that_ends_at_a_page_is_left() -> Result<()> {
    const KEYS: &str = "set hash ranked";
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let names = |range: std::ops::Range<usize>| range.map(|number| format!("{number:05}"));
    let adds = [
        format!("SADD set {}", names(0..30_000).join(" ")),
        format!("HSET hash {}", names(0..25_000).map(|name| format!("{name} v{name}")).join(" ")),
        format!("ZADD ranked {}", names(0..25_000).map(|name| format!("-1{name} {name}")).join(" ")),
    ];
    write(&cluster, CELL, &[&adds[0], &adds[1], &adds[2], "PEXPIREAT hash 4000000000000"]).await?;
    let (before, backup) = (contents(&cluster, KEYS).await?, back_up(&cluster, CELL, drive.path()).await?);
    cluster.run(CELL, format!("DEL {KEYS}")).await?;
    assert_eq!(undelete(&cluster, &["--backup", &backup, "--match", "*"]).await?, "restored 3 keys\n");
    assert!(contents(&cluster, KEYS).await? == before);
    cluster.run(CELL, format!("HDEL hash {}", names(10_000..25_000).join(" "))).await?;
    let said = undelete(&cluster, &["--backup", &backup, "--match", "hash"]).await?;
    assert!(said.starts_with("left \"hash\": existing, but different"), "{said}");
    assert_eq!(cluster.run(CELL, "HLEN hash").await?, "10000");
    cluster.run(CELL, "SREM set 29999").await?;
    assert!(undelete(&cluster, &["--backup", &backup, "--match", "set"]).await?.starts_with("left \"set\""));
    assert_eq!(cluster.run(CELL, "SCARD set").await?, "29999");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_of_a_client_that_races_it_is_lost() -> Result<()> {
    let (cluster, drive, keys) = (start(1, 0).await?, tempfile::tempdir()?, 0..5000);
    run_all(&cluster, CELL, keys.clone().map(|key| command!["SET", key, "old"])).await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    run_all(&cluster, CELL, keys.clone().map(|key| command!["DEL", key])).await?;
    let race = async {
        while cluster.run(CELL, "DBSIZE").await? == "0" {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        run_all(&cluster, CELL, keys.clone().step_by(2).map(|key| command!["SET", key, "new"])).await
    };
    let options = ["--backup", &backup, "--match", "*"];
    tokio::try_join!(undelete(&cluster, &options), race)?;
    let mut client = cluster.connect(CELL).await?;
    for key in keys {
        assert_eq!(client.show(command!["GET", key]).await?, ["new", "old"][key % 2], "{key}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backups_must_cover_the_pattern_and_each_key_comes_from_the_newest_that_has_it() -> Result<()> {
    let (cluster, drive) = (start_unbalanced(2, 0, 1).await?, tempfile::tempdir()?);
    let home = cluster.slot_of(CELL, "{east}").await?.homes.remove(0);
    let other = if home == CELL { "core-2" } else { CELL };
    run_all(&cluster, CELL, (0..100).map(|key| command!["SET", key, 1])).await?;
    cluster.run(CELL, "MSET {east}early monday {east}late monday").await?;
    let monday = back_up(&cluster, &home, &drive.path().join("monday")).await?;
    write(&cluster, CELL, &["DEL {east}early", "SET {east}late tuesday"]).await?;
    let tuesday = back_up(&cluster, &home, &drive.path().join("tuesday")).await?;
    let rest = back_up(&cluster, other, &drive.path().join("rest")).await?;
    cluster.run(CELL, format!("DEL {{east}}late {}", (0..100).join(" "))).await?;

    let file = drive.path().join("rows.jsonl").display().to_string();
    let complaint = complaint_of(&["export", &file, "--backup", &rest, "--match", "{east}*"]).await?;
    assert!(complaint.contains("held none of the ranges") && !Path::new(&file).exists(), "{complaint}");
    let position = cluster.connect(CELL).await?.locate_all(["{east}late".to_owned()]).await?.remove(0).position;
    let names_the_tag = |said: &str| {
        let ranges = said.split([' ', ',', '.', '\n']).filter_map(|word| word.split_once('-'));
        ranges.filter(|(start, _)| start.len() == 16).any(|(start, end)| (start..=end).contains(&&*position))
    };
    let partial = cellmesh().args(["export", &file, "--backup", &rest]).output().await?;
    assert!(partial.status.success() && names_the_tag(&String::from_utf8(partial.stderr)?));

    let complaint = undelete(&cluster, &["--backup", &rest, "--match", "*"]).await.unwrap_err().to_string();
    assert!(complaint.contains("no backup covers") && names_the_tag(&complaint), "{complaint}");
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "0");
    let said = undelete(&cluster, &["--backup", &monday, &rest, "--backup", &tuesday, "--match", "*"]).await?;
    assert_eq!(said, "restored 102 keys\n");
    assert_eq!(
        [cluster.run(CELL, "GET {east}early").await?, cluster.run(CELL, "GET {east}late").await?],
        ["monday", "tuesday"]
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_only_the_backup_has_yet_do_not_count_twice() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    write(&cluster, CELL, &["INCRBY rice 10", "INCRBY salt 10"]).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    write(&cluster, "field-1", &["INCRBY rice 3", "HINCRBY new field 3"]).await?;
    let backup = back_up(&cluster, "field-1", drive.path()).await?;
    cluster.run(CELL, "DEL rice salt").await?;
    let said = failed_undelete(&cluster, &["--backup", &backup, "--match", "*", "--force"]).await?;
    assert!(said.ends_with("restored 1 keys; left 2 not merged yet\n"), "{said}");
    heal(&cluster).await?;
    for (read, expected) in [("GET rice", "3"), ("HGET new field", "3"), ("GET salt", "10")] {
        cluster.wait_for_reply_everywhere(read, expected).await?;
    }
    cluster.run(CELL, "DEL rice").await?;
    undelete(&cluster, &["--backup", &backup, "--match", "*"]).await?;
    cluster.wait_for_reply_everywhere("GET rice", "13").await
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_and_streams_with_their_groups_come_back_from_a_backup_or_an_export_and_never_double() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let writes = (1..2_500).flat_map(|n| [format!("XADD log {n} n {n}"), format!("LPUSH jobs {n}")]);
    run_all(&cluster, CELL, writes.map(Command::from)).await?;
    cluster.run(CELL, command!["XADD", "log", "*", "photo"].with([0xFF, 0])).await?;
    let more = ["XGROUP CREATE log g 5", "XREADGROUP GROUP g c COUNT 3 STREAMS log >", "XACK log g 7", "XDEL log 8"];
    write(&cluster, CELL, &more).await?;
    write(&cluster, CELL, &["XGROUP CREATE empty g $ MKSTREAM", "LSET jobs 3 x", "EXPIREAT log 4000000000"]).await?;
    let before = contents(&cluster, "log jobs empty").await?;
    let backup = back_up(&cluster, CELL, &drive.path().join("backup")).await?;
    for file in ["all.csv", "all.jsonl"].map(|name| drive.path().join(name)) {
        super::transfer(&cluster, "export", &file, &[]).await?;
        for removal in ["DEL other", "DEL log jobs empty", "DEL other"] {
            cluster.run(CELL, removal).await?;
            super::transfer(&cluster, "import", &file, &[]).await?;
            assert!(contents(&cluster, "log jobs empty").await? == before, "{file:?} after {removal}");
        }
    }
    cluster.run(CELL, "DEL log jobs empty").await?;
    undelete(&cluster, &["--backup", &backup, "--match", "*"]).await?;
    assert!(contents(&cluster, "log jobs empty").await? == before);
    assert!(cluster.run(CELL, "XREADGROUP GROUP g c COUNT 1 STREAMS log >").await?.contains("[9-0, "));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_backup_of_a_cell_that_was_cut_off_brings_no_old_value_back() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    write(&cluster, CELL, &["SET note old", "INCRBY rice 1", "RPUSH jobs a b"]).await?;
    cluster.wait_for_reply_everywhere("LLEN jobs", "2").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    write(&cluster, CELL, &["SET note new", "INCRBY rice 10", "LPOP jobs"]).await?;
    cluster.run("field-1", "INCRBY rice 100").await?;
    let depot = back_up(&cluster, CELL, &drive.path().join("depot")).await?;
    let ship = back_up(&cluster, "field-1", &drive.path().join("ship")).await?;
    heal(&cluster).await?;
    cluster.wait_for_reply_everywhere("GET rice", "111").await?;
    cluster.wait_until_caught_up().await?;
    cluster.run(CELL, "DEL note rice jobs").await?;
    assert_eq!(undelete(&cluster, &["--backup", &depot, &ship, "--match", "*"]).await?, "restored 3 keys\n");
    for (read, expected) in [("GET note", "new"), ("GET rice", "111"), ("LRANGE jobs 0 -1", "[b]")] {
        assert_eq!(cluster.run(CELL, read).await?, expected);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_finishes_the_key_at_which_an_earlier_one_was_cut_off() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    run_all(&cluster, CELL, (0..25_000).map(|field| command!["HSET", "hash", format!("{field:05}"), 100])).await?;
    let earlier = back_up(&cluster, CELL, &drive.path().join("earlier")).await?;
    cluster.run(CELL, "HSET hash 24998 7").await?;
    let backup = back_up(&cluster, CELL, &drive.path().join("later")).await?;
    let saved = cluster.connect(CELL).await?.run("KEY.SAVED hash 0").await?;
    let first_page = saved.elements()?[1].as_bytes().unwrap_or_default();
    run_all(&cluster, CELL, ["DEL hash".into(), command!["KEY.REVIVE", "hash"].with(first_page)]).await?;
    assert_eq!(cluster.run(CELL, "HINCRBY hash 24999 1").await?, "1");
    let complaint = undelete(&cluster, &["--backup", &earlier, "--match", "*"]).await.unwrap_err().to_string();
    assert!(complaint.contains("only a part of each unfinished key"), "{complaint}");
    assert_eq!(undelete(&cluster, &["--backup", &backup, "--match", "*"]).await?, "restored 1 keys\n");
    assert_eq!(cluster.run(CELL, "HLEN hash").await?, "25000");
    assert_eq!(cluster.run(CELL, "HMGET hash 24997 24998 24999").await?, "[100, 7, 101]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_was_popped_before_all_backups_stays_gone() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    write(&cluster, CELL, &["RPUSH jobs pay", "RPUSH more pay"]).await?;
    for list in ["jobs", "more"] {
        cluster.wait_for_reply_everywhere(format!("LLEN {list}"), "1").await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    write(&cluster, CELL, &["LPOP jobs", "LPOP more"]).await?;
    cluster.run("field-1", "RPUSH more load").await?;
    let depot = back_up(&cluster, CELL, &drive.path().join("depot")).await?;
    let ship = back_up(&cluster, "field-1", &drive.path().join("ship")).await?;
    heal(&cluster).await?;
    cluster.wait_for_reply_everywhere("LRANGE more 0 -1", "[load]").await?;
    cluster.wait_until_caught_up().await?;
    cluster.run(CELL, "DEL more").await?;
    let said = undelete(&cluster, &["--backup", &depot, &ship, "--match", "*"]).await?;
    assert_eq!(cluster.run(CELL, "LLEN jobs").await?, "0", "the job is back");
    assert_eq!(cluster.run(CELL, "LRANGE more 0 -1").await?, "[load]");
    assert!(said.starts_with("left \"jobs\": deleted in another backup"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_with_many_pending_entries_comes_back_from_an_export() -> Result<()> {
    let mut plan = plan(1, 0);
    plan.serve_arguments.extend(["--memory", "128MiB"].map(String::from));
    let (cluster, file) = (Cluster::start(plan).await?, tempfile::NamedTempFile::with_suffix(".csv")?);
    let entries = (1..=150_000).map(|id| format!(r#"{id}-1;["n","1"]"#));
    let pending = (1..=150_000).map(|id| format!(r#"["pending","g","{id}-1"];["worker",1800000000000,1]"#));
    let mut rows = entries.chain([r#"["group","g"];["150000-1",150000]"#.into()]).chain(pending);
    std::fs::write(&file, format!("key;type;member;value\nk;stream;{}\n", rows.join("\nk;stream;")))?;
    super::transfer(&cluster, "import", file.path(), &[]).await?;
    assert!(cluster.run(CELL, "XPENDING k g").await?.starts_with("[150000, "));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_does_not_fit_holds_up_no_other() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    let others = format!("MSET {}", (0..1000).map(|key| format!("{key} 1")).join(" "));
    for line in [others, format!("SET large {}", "x".repeat(9 << 19))] {
        cluster.wait_for("a write", || cluster.run(CELL, &*line)).await?;
    }
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    cluster.wait_for("the deletion", || cluster.run(CELL, "FLUSHALL")).await?;
    cluster.stop(CELL).await?;
    let mut smaller = std::process::Command::new("sh");
    smaller.args(["-c", r#"exec "$0" "$@" --memory 64MiB"#, env!("CARGO_BIN_EXE_cellmesh")]);
    cluster.spawn_through(CELL, smaller)?;
    cluster.wait_until_caught_up().await?;
    let complaint = undelete(&cluster, &["--backup", &backup, "--match", "*"]).await.unwrap_err().to_string();
    assert!(complaint.contains("the refused keys are not back"), "{complaint}");
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "1000");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_written_unasked_beside_a_dark_holder_and_what_cannot_come_back_is_listed() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}"]))).await?;
    let drive = tempfile::tempdir()?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run("ship", "SET {east}note lost").await?;
    write(&cluster, CELL, &["SET {west}note 1", "SET {east}note won", "SADD {east}crew ann bob"]).await?;
    // Writes to one key in a row would count as one.
    let apart = |member| [format!("SADD {{east}}large {member}"), "EXISTS other".into()].map(Command::from);
    run_all(&cluster, CELL, (0..280_000).flat_map(apart)).await?;
    heal(&cluster).await?;
    cluster.wait_for_reply("ship", "SCARD {east}large", "280000").await?;
    cluster.wait_until_caught_up().await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    cluster.relay.isolate("ship", Cut::Reset);
    cluster.run(CELL, "DEL {west}note").await?;
    let options = ["--backup", &backup, "--match", "*", "--force"];
    assert!(undelete(&cluster, &options[..4]).await?.starts_with("restored 1 keys"));

    cluster.run(CELL, "DEL {west}note {east}note {east}crew {east}large").await?;
    let refusal = undelete(&cluster, &options[..4]).await.unwrap_err().to_string();
    assert!(refusal.contains("hold 3 of the missing keys") && refusal.contains("ship"), "{refusal}");
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "0");
    let said = undelete(&cluster, &["--backup", &backup, "--match", "{east}note", "--force"]).await?;
    assert!(said.contains("had lost a conflict: \"lost\""), "{said}");
    undelete(&cluster, &options).await?;
    assert_eq!(cluster.run(CELL, "EXISTS {west}note {east}note {east}crew {east}large").await?, "4");
    assert_eq!(cluster.run(CELL, "SCARD {east}large").await?, "280000");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_waited_for_a_ship_merges_with_its_writes_and_one_that_came_too_late_fails() -> Result<()> {
    let (cluster, drive) = (start(1, 1).await?, tempfile::tempdir()?);
    let made =
        ["INCRBY tally 100", "SADD crew ana", r#"JSON.SET order $ {"kg":1}"#, "SADD anew old", "SADD unnoted old"];
    write(&cluster, CELL, &made).await?;
    cluster.wait_for_reply_everywhere("EXISTS tally crew order anew unnoted", "5").await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    write(&cluster, "field-1", &["INCRBY tally 5", "SADD crew ben", "JSON.SET order $.sent 1", "SADD unnoted new"])
        .await?;
    cluster.run(CELL, "DEL tally crew order anew unnoted").await?;
    let options = ["--backup", &backup, "--match", "[^u]*"];
    assert!(undelete(&cluster, &options).await.unwrap_err().to_string().contains("keeps what they have written"));
    assert_eq!(cluster.run(CELL, "DBSIZE").await?, "0");
    write(&cluster, CELL, &["DEL anew", "SADD anew new"]).await?;
    heal(&cluster).await?;
    cluster.wait_for_reply(CELL, "EXISTS tally crew order unnoted", "4").await?;
    for restored in ["restored 3 keys", "restored 0 keys"] {
        let said = undelete(&cluster, &options).await?;
        assert!(said.contains(restored), "{said}");
        for (read, expected) in [
            ("GET tally", "105"),
            ("SMEMBERS crew", "[ana, ben]"),
            ("JSON.GET order", r#"{"kg":1,"sent":1}"#),
            ("SMEMBERS anew", "[new]"),
        ] {
            cluster.wait_for_reply_everywhere(read, expected).await?;
        }
    }
    let said = failed_undelete(&cluster, &["--backup", &backup, "--match", "unnoted"]).await?;
    assert!(said.starts_with("left \"unnoted\": existing with only later writes"), "{said}");
    cluster.wait_for_reply(CELL, "SMEMBERS unnoted", "[new]").await
}

#[tokio::test(flavor = "multi_thread")]
async fn final_removals_hold_and_the_dry_run_lists_their_keys() -> Result<()> {
    let (cluster, drive) = (start(1, 0).await?, tempfile::tempdir()?);
    write(&cluster, CELL, &["SADD crew 16 17", "HSET only f 1", "SET order packed"]).await?;
    let backup = back_up(&cluster, CELL, drive.path()).await?;
    write(&cluster, CELL, &["MESH FINAL SREM crew 17", "MESH FINAL HDEL only f", "MESH FINAL DEL order", "DEL crew"])
        .await?;
    let options = ["--backup", &backup, "--match", "*", "--dry-run"];
    for options in [&options[..], &options[..4]] {
        let said = undelete(&cluster, options).await?;
        assert!(said.contains("left out of \"crew\", since MESH FINAL has removed them: 1 members"), "{said}");
        assert!(said.ends_with(" 1 keys; left 2 removed by MESH FINAL\n"), "{said}");
    }
    assert_eq!([cluster.run(CELL, "SMEMBERS crew").await?, cluster.run(CELL, "DBSIZE").await?], ["[16]", "1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_behind_a_neighbour_that_passes_on_none_of_its_keys_counts_as_dark() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["ship".into()], ..CellPlan::field("truck", ["{a}", "{b}"]) };
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{a}"])).with(truck)).await?;
    let drive = tempfile::tempdir()?;
    write(&cluster, CELL, &["MESH LIMIT ship RATE 10mbit", "SADD {b}crew ann bob"]).await?;
    cluster.wait_for_reply("ship", "MESH LIMIT ship", &cluster.run(CELL, "MESH LIMIT ship").await?).await?;
    let backup = back_up(&cluster, CELL, &drive.path().join("backup")).await?;
    cluster.relay.separate("truck", CELL, Cut::Reset);
    let is_shown = async || {
        let fleet = cluster.run(CELL, "MESH FLEET").await?;
        ensure!(fleet.contains(r#""lacks_a_home":true"#), "{fleet}");
        Ok(())
    };
    cluster.wait_for("the fleet to show the truck behind the ship", is_shown).await?;
    cluster.run(CELL, "DEL {b}crew").await?;
    let refusal = undelete(&cluster, &["--backup", &backup, "--match", "{b}*"]).await.unwrap_err().to_string();
    assert!(refusal.contains("would come back: truck"), "{refusal}");
    Ok(())
}
