//! Users belong to the cluster, and so does the word that a key is revoked.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Client, Cluster, ClusterPlan, Cut};
use cellmesh_settings::{CellFolder, ClusterFile, PasswordHash, UserEntry};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{complaint_of, output_of, plan};

const CORES: [&str; 3] = ["core-1", "core-2", "core-3"];
const ALL_RIGHTS: &str = "~* &* +@all";

fn with_password(plan: ClusterPlan) -> ClusterPlan {
    ClusterPlan { password: Some("root".into()), ..plan }
}

/// A session of that user, or the cell's refusal.
async fn sign_in(cluster: &Cluster, cell: &str, user_and_password: &str) -> Result<Result<Client, String>> {
    let mut client = Client::connect(cluster.address(cell)?, None).await?;
    let reply = client.show(&*format!("AUTH {user_and_password}")).await?;
    Ok(if reply == "OK" { Ok(client) } else { Err(reply) })
}

async fn may_sign_in(cluster: &Cluster, cell: &str, user_and_password: &str) -> Result<bool> {
    Ok(sign_in(cluster, cell, user_and_password).await?.is_ok())
}

async fn json(cluster: &Cluster, cell: &str, command: &str) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.run(cell, command).await?)?)
}

async fn users_version(cluster: &Cluster, cell: &str) -> Result<u64> {
    json(cluster, cell, "MESH STATUS").await?["users_version"].as_u64().context("no version")
}

/// Makes a change, and waits until `MESH FLEET` shows that these cells have it. Returns its version.
async fn change(cluster: &Cluster, (cell, command): (&str, &str), reached: &[&str]) -> Result<u64> {
    cluster.run(cell, command).await?;
    let version = users_version(cluster, cell).await?;
    let is_shown = || async {
        let fleet = json(cluster, "core-1", "MESH FLEET").await?;
        let has_it = |cell: &&str| {
            fleet.as_array().into_iter().flatten().any(|it| it["name"] == *cell && it["users_version"] == version)
        };
        ensure!(reached.iter().all(has_it), "{fleet}");
        Ok(())
    };
    cluster.wait_for(&format!("the fleet to have {command}"), is_shown).await.map(|()| version)
}

async fn wait_for_version(cluster: &Cluster, cell: &str, version: u64) -> Result<()> {
    let has_it =
        || async { (users_version(cluster, cell).await? >= version).then_some(()).context("it has an older one") };
    cluster.wait_for(&format!("{cell} to have the users"), has_it).await
}

async fn courier(cluster: &Cluster, cell: &str, verb: &str, file: &str, more: &[&str]) -> Result<String> {
    let (file, folder) = (cluster.folder(file), cluster.folder(cell));
    output_of(&[&["courier", verb, &file.to_string_lossy(), "--dir", &folder.to_string_lossy()], more].concat()).await
}

async fn restart(cluster: &Cluster, cell: &str) -> Result<()> {
    cluster.kill(cell).await?;
    cluster.serve(cell).await
}

/// An application that reconnects all the time, and is given its new password once its cell has that.
#[derive(Default)]
struct Load {
    rolled_at: AtomicU64,
    is_over: AtomicBool,
}

impl Load {
    /// Returns how many of its writes were answered. Only a refusal of the user or the password fails it.
    async fn run(&self, cluster: &Cluster, cell: &str, key: &str) -> Result<u64> {
        let (mut answered, mut password) = (0, "old");
        while !self.is_over.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let Ok(version) = users_version(cluster, cell).await else { continue };
            if (1..=version).contains(&self.rolled_at.load(Ordering::Relaxed)) {
                password = "new";
            }
            let Ok(signed_in) = sign_in(cluster, cell, &format!("app {password}")).await else { continue };
            // A returning cell may have heard of both steps of the roll since that look.
            let is_overtaken =
                password == "old" && users_version(cluster, cell).await.ok().is_none_or(|it| it > version);
            let mut client = match signed_in {
                Err(_) if is_overtaken => continue,
                signed_in => signed_in.map_err(anyhow::Error::msg).with_context(|| format!("{password} at {cell}"))?,
            };
            for _ in 0..10 {
                let Ok(reply) = client.show(&*format!("INCR {key}")).await else { break };
                ensure!(!["NOPERM", "NOAUTH"].iter().any(|word| reply.contains(word)), "{reply} at {cell}");
                answered += u64::from(reply.parse::<u64>().is_ok());
            }
        }
        Ok(answered)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_is_removed_and_a_password_rolled_under_load_and_nothing_brings_the_user_back() -> Result<()> {
    let field = |name| CellPlan::field(name, ["{own}"]);
    let truck = CellPlan { neighbors: vec!["ship".into()], ..field("truck") };
    let rover = CellPlan { neighbors: vec!["truck".into()], ..field("rover") };
    let cells = plan(3, 0).with(field("ship")).with(truck).with(rover).with(field("camp"));
    let cluster = &Cluster::start(with_password(cells)).await?;
    let all = [&CORES[..], &["ship", "truck", "rover", "camp"]].concat();
    change(cluster, ("core-2", &format!("ACL SETUSER clerk on >secret {ALL_RIGHTS}")), &all).await?;
    change(cluster, ("ship", "ACL SETUSER app on >old ~* +@read +@write"), &all).await?;
    let mut old_disks = Vec::new();
    for cell in all.iter().take(4) {
        old_disks.push((*cell, cluster.back_up(cell).await?));
        cluster.wait_until_caught_up().await?;
    }
    courier(cluster, "core-1", "pack", "old-for-camp", &["--for", "camp"]).await?;
    courier(cluster, "camp", "pack", "old-from-camp", &[]).await?;
    let mut clerks = Vec::new();
    for cell in &all {
        clerks.push(sign_in(cluster, cell, "clerk secret").await?.map_err(anyhow::Error::msg)?);
    }
    // The truck has only its neighbours. The rover and the camp have nobody.
    CORES.iter().for_each(|core| cluster.relay.separate("truck", core, Cut::Reset));
    ["rover", "camp"].iter().for_each(|cell| cluster.relay.isolate(cell, Cut::Reset));

    let (load, lit) = (&Load::default(), &all[..5]);
    let keys = |cell: &&'static str| if *cell == "ship" || CORES.contains(cell) { "{far}count" } else { "{own}count" };
    let loads = try_join_all(all.iter().map(|cell| load.run(cluster, cell, keys(cell))));
    let operate = async {
        let rolled_at = change(cluster, ("core-1", "ACL SETUSER app >new"), lit).await?;
        load.rolled_at.store(rolled_at, Ordering::Relaxed);
        restart(cluster, "rover").await?;
        assert_eq!(cluster.run("core-3", "ACL DELUSER clerk nobody").await?, "1");
        for clerk in &mut clerks[..5] {
            let has_ended = async |clerk: &mut Client| clerk.show("PING").await.is_err();
            tokio::time::timeout(Duration::from_secs(30), async { while !has_ended(clerk).await {} }).await?;
        }
        for cell in ["ship", "core-2", "truck"] {
            restart(cluster, cell).await?;
            assert!(!may_sign_in(cluster, cell, "clerk secret").await?, "at {cell}");
        }
        cluster.wait_for("the ship to forward", || cluster.run("ship", "GET {far}count")).await?;
        let last = change(cluster, ("core-1", "ACL SETUSER app <old"), lit).await?;
        assert!(may_sign_in(cluster, "camp", "clerk secret").await?, "a dark cell keeps its last users");

        courier(cluster, "core-1", "pack", "new-for-camp", &["--for", "camp"]).await?;
        for (cell, file) in [("camp", "new-for-camp"), ("camp", "old-for-camp"), ("core-1", "old-from-camp")] {
            courier(cluster, cell, "unpack", file, &[]).await?;
        }
        assert!(clerks[6].show("PING").await.is_err(), "the camp has closed the clerk's connection");
        restart(cluster, "camp").await?;
        cluster.relay.heal();
        for cell in ["truck", "rover", "camp"] {
            CORES.iter().for_each(|core| cluster.relay.separate(cell, core, Cut::Reset));
        }
        wait_for_version(cluster, "rover", last).await?;
        load.is_over.store(true, Ordering::Relaxed);
        anyhow::Ok(last)
    };
    let (answered, last) = tokio::try_join!(loads, operate)?;
    assert!(answered.iter().all(|count| *count > 0), "{answered:?}");

    let check = async || {
        for cell in &all {
            wait_for_version(cluster, cell, last).await?;
            for (given, is_right) in [("clerk secret", false), ("app old", false), ("app new", true)] {
                assert_eq!(may_sign_in(cluster, cell, given).await?, is_right, "{given} at {cell}");
            }
        }
        anyhow::Ok(())
    };
    check().await?;
    // Every voter and the ship go back to before the removal, so only cells that may be stolen still know of it.
    for (cell, _) in &old_disks {
        cluster.kill(cell).await?;
        cluster.wipe(cell)?;
    }
    for (cell, disk) in &old_disks {
        fs::rename(disk, cluster.folder(cell).join("data"))?;
        cluster.serve(cell).await?;
    }
    check().await?;
    cluster.relay.heal();
    let later = || change(cluster, ("core-2", "ACL SETUSER auditor on >eyes"), &all);
    cluster.wait_for("the restored voters to take a change", later).await?;
    assert_eq!(cluster.run("camp", "ACL USERS").await?, "[app, auditor, default]");
    Ok(())
}

fn edit_file(cluster: &Cluster, edit: impl FnOnce(&mut ClusterFile)) -> Result<()> {
    let mut file = ClusterFile::load(&cluster.file_path())?;
    edit(&mut file);
    Ok(file.save(&cluster.file_path())?)
}

async fn update(cluster: &Cluster) -> Result<String> {
    let (file, out) = (cluster.file_path(), cluster.folder(""));
    output_of(&["provision", &file.to_string_lossy(), "--out", &out.to_string_lossy(), "--update"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_depots_file_gives_the_users_and_a_cell_whose_file_differs_says_so() -> Result<()> {
    let cluster = Cluster::start(with_password(plan(1, 1))).await?;
    wait_for_version(&cluster, "field-1", 1).await?;
    assert!(!update(&cluster).await?.contains("ACL SETUSER"));
    let user = UserEntry { name: "local".into(), password: "word".to_owned().into(), rules: ALL_RIGHTS.into() };
    edit_file(&cluster, |file| file.users.push(user))?;
    assert!(update(&cluster).await?.contains("ACL SETUSER"));
    for cell in ["core-1", "field-1"] {
        restart(&cluster, cell).await?;
        assert!(!may_sign_in(&cluster, cell, "local word").await?, "at {cell}");
        assert_eq!(json(&cluster, cell, "MESH STATUS").await?["users_differ"].to_string(), r#"["local"]"#);
        assert!(cluster.log(cell)?.contains("differ between this cell's file and the cluster"));
    }
    cluster.wait_for("the depot to take a change", || cluster.run("core-1", "ACL SETUSER local on >word")).await?;
    assert_eq!(json(&cluster, "core-1", "MESH STATUS").await?["users_differ"].to_string(), "[]");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_administrators_who_remove_each_other_at_once_leave_one() -> Result<()> {
    let cluster = &Cluster::start(with_password(plan(2, 0))).await?;
    for name in ["one", "two"] {
        change(cluster, ("core-1", &format!("ACL SETUSER {name} on >word {ALL_RIGHTS}")), &CORES[..2]).await?;
    }
    let mut one = sign_in(cluster, "core-1", "one word").await?.map_err(anyhow::Error::msg)?;
    let mut two = sign_in(cluster, "core-2", "two word").await?.map_err(anyhow::Error::msg)?;
    change(cluster, ("core-1", "ACL SETUSER default -acl"), &CORES[..2]).await?;
    let replies = tokio::try_join!(one.show("ACL SETUSER two off"), two.show("ACL SETUSER one off"))?;
    let (refusal, done) = if replies.0 == "OK" { (replies.1, replies.0) } else { replies };
    assert!(done == "OK" && refusal.contains("no user who can sign in"), "{done}; {refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_is_added_and_removed_by_its_text_its_sha256_or_its_id() -> Result<()> {
    const SHA256_OF_X: &str = "2d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a4881";
    let cluster = &Cluster::start(with_password(plan(1, 0))).await?;
    let set = async |words: &str| cluster.run("core-1", &*format!("ACL SETUSER u on {words}")).await;
    for (added, removed) in [(">x >x", &*format!("!{SHA256_OF_X}")), (&format!("#{SHA256_OF_X}"), "<x"), (">x", "")] {
        set(added).await?;
        assert!(may_sign_in(cluster, "core-1", "u x").await?);
        let listed = cluster.run("core-1", "ACL LIST").await?;
        let ids = Vec::from_iter(
            listed.split("user u ").skip(1).flat_map(str::split_whitespace).filter(|it| it.starts_with('#')),
        );
        assert!(ids.len() == 1 && !listed.contains(SHA256_OF_X), "{listed}");
        set(&if removed.is_empty() { ids[0].replace('#', "!") } else { removed.into() }).await?;
        assert!(!may_sign_in(cluster, "core-1", "u x").await?);
    }
    Ok(())
}

fn hang_up(cluster: &Cluster, cell: &str) -> Result<()> {
    let id = cluster.process_id(cell).and_then(|id| Pid::from_raw(id.try_into().ok()?)).context("it is not running")?;
    Ok(kill_process(id, Signal::HUP)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_authoritys_key_resets_a_password_and_only_once() -> Result<()> {
    const FILE: &str = "_password-reset.toml";
    let (cluster, other) = (Cluster::start(with_password(plan(1, 1))).await?, Cluster::provision(plan(1, 0)).await?);
    let reset_by = async |authority: &Cluster| {
        let said = output_of(&["reset-password", "admin", "--out", &authority.folder("").to_string_lossy()]).await?;
        fs::copy(authority.folder(FILE), cluster.folder("core-1").join(FILE))?;
        hang_up(&cluster, "core-1")?;
        anyhow::Ok(format!("admin {}", said.lines().last().unwrap_or_default()))
    };
    let has_logged = |words| cluster.log("core-1").is_ok_and(|log| log.contains(words));
    let forged = reset_by(&other).await?;
    cluster.wait_until("the depot to refuse the file", || has_logged("authority has not signed")).await?;
    assert!(!may_sign_in(&cluster, "core-1", &forged).await?);

    let given = reset_by(&cluster).await?;
    let admin = || async { sign_in(&cluster, "field-1", &given).await?.map_err(anyhow::Error::msg) };
    cluster.wait_for("the ship to know the password", admin).await?.run("ACL SETUSER admin resetpass >mine").await?;
    let used = cluster.folder("core-1").join(FILE);
    cluster.wait_until("the depot to delete the file", || !used.exists()).await?;
    fs::copy(cluster.folder(FILE), used)?;
    restart(&cluster, "core-1").await?;
    cluster.wait_until("the depot to see the file again", || has_logged("was reset before")).await?;
    assert!(!may_sign_in(&cluster, "core-1", &given).await? && may_sign_in(&cluster, "core-1", "admin mine").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_reset_that_is_used_again_after_a_restore_loses_to_the_password_that_followed_it() -> Result<()> {
    const FILE: &str = "_password-reset.toml";
    let cluster = Cluster::start(with_password(plan(1, 1))).await?;
    let [out, dir, backup] = ["", "core-1", "backup"].map(|name| cluster.folder(name).display().to_string());
    output_of(&["backup", "--dir", &dir, "--to", &backup]).await?;
    let said = output_of(&["reset-password", "admin", "--out", &out]).await?;
    let given = format!("admin {}", said.lines().last().unwrap_or_default());
    let admin = || async { sign_in(&cluster, "core-1", &given).await?.map_err(anyhow::Error::msg) };
    fs::copy(cluster.folder(FILE), cluster.folder("core-1").join(FILE))?;
    hang_up(&cluster, "core-1")?;
    cluster.wait_for("the reset", admin).await?;
    change(&cluster, ("core-1", "ACL SETUSER admin resetpass >mine"), &["field-1"]).await?;

    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.stop("core-1").await?;
    cluster.wipe("core-1")?;
    output_of(&["restore", "--dir", &dir, "--from", &backup]).await?;
    fs::copy(cluster.folder(FILE), cluster.folder("core-1").join(FILE))?;
    cluster.serve("core-1").await?;
    cluster.wait_for("the second reset", admin).await?;
    cluster.relay.heal();
    let is_back = || async { sign_in(&cluster, "core-1", "admin mine").await?.map_err(anyhow::Error::msg) };
    cluster.wait_for("the ship to give the password back", is_back).await?;
    assert!(!may_sign_in(&cluster, "core-1", &given).await? && !may_sign_in(&cluster, "field-1", &given).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_certificate_links_to_no_depot_or_neighbour_and_the_renewed_one_does() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".into()], ..CellPlan::field("truck", ["*"]) };
    let cluster = Cluster::start(plan(2, 1).with(truck)).await?;
    let refusal = cluster.run("core-1", "MESH REVOKE truck").await.err().context("nothing is older")?;
    assert!(format!("{refusal:#}").contains("is older"), "{refusal:#}");
    let key_file = cluster.folder("truck").join("cell.pem");
    let old_key = fs::read(&key_file)?;
    output_of(&["renew", "truck", "--out", &cluster.folder("").to_string_lossy()]).await?;
    let new_key = fs::read(&key_file)?;
    restart(&cluster, "truck").await?;
    cluster.wait_until_caught_up().await?;

    // Whoever has the old key is linked when it is revoked.
    fs::write(&key_file, old_key)?;
    restart(&cluster, "truck").await?;
    cluster.wait_until_caught_up().await?;
    change(&cluster, ("core-2", "MESH REVOKE truck"), &["core-1", "core-2", "field-1"]).await?;
    cluster.run("truck", "SET leaked key").await?;
    cluster.run("core-1", "SET secret kept").await?;
    cluster
        .wait_until("the truck to be told", || cluster.log("truck").is_ok_and(|log| log.contains("is revoked")))
        .await?;
    tokio::time::sleep(Duration::from_secs(8)).await;
    for (cell, key) in [("core-1", "leaked"), ("field-1", "leaked"), ("truck", "secret")] {
        assert_eq!(cluster.connect_local(cell).await?.show(&*format!("EXISTS {key}")).await?, "0", "at {cell}");
    }
    fs::write(&key_file, new_key)?;
    hang_up(&cluster, "truck")?;
    cluster.wait_for_reply("core-1", "GET leaked", "key").await?;
    assert!(cluster.run("core-1", "MESH REVOKE truck").await.is_err(), "nothing older is left");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cluster_that_other_hosts_can_link_to_needs_a_password_and_an_old_one_is_warned() -> Result<()> {
    let cluster = Cluster::provision(plan(1, 1)).await?;
    edit_file(&cluster, |file| file.cells[1].peer = "ship.invalid:7400".parse().ok())?;
    let (file, fresh) = (cluster.file_path(), cluster.folder("fresh"));
    let complaint = complaint_of(&["provision", &file.to_string_lossy(), "--out", &fresh.to_string_lossy()]).await?;
    assert!(complaint.contains("needs a `password`"), "{complaint}");
    update(&cluster).await?;
    assert!(CellFolder::new(cluster.folder("core-1")).settings()?.users.is_empty());
    cluster.serve("core-1").await?;
    cluster.wait_for("the depot to take a password", || cluster.run("core-1", "ACL SETUSER default >root")).await?;
    assert!(cluster.log("core-1")?.contains("with no password"));
    assert!(cluster.run("core-1", "GET key").await.is_err() && may_sign_in(&cluster, "core-1", "root").await?);
    let mut root = sign_in(&cluster, "core-1", "root").await?.map_err(anyhow::Error::msg)?;
    assert!(root.show("ACL SETUSER default nopass").await?.contains("needs a password"));
    Ok(())
}

/// The replies are those of Valkey 9.1.
#[tokio::test(flavor = "multi_thread")]
async fn acl_replies_as_valkey_does_at_a_depot_and_at_a_ship() -> Result<()> {
    const DEFAULT: &str = "user default on nopass sanitize-payload ~* &* alldbs +@all";
    let listed = |words: &str| format!("[user a {words}, {DEFAULT}]");
    let modifier = |word: &str, why: &str| format!("ERR Error in ACL SETUSER modifier '{word}': {why}");
    let steps = [
        ("ACL LIST", format!("[{DEFAULT}]")),
        ("ACL SETUSER a", "OK".into()),
        ("ACL LIST", listed("off sanitize-payload resetchannels alldbs -@all")),
        ("ACL SETUSER a on ~k* %R~r* %W~w* %RW~z* %W~r* &c* +@read -get +set +client|id +get", "OK".into()),
        (
            "ACL LIST",
            listed("on sanitize-payload ~k* ~r* %W~w* ~z* resetchannels &c* alldbs -@all +@read +set +client|id +get"),
        ),
        ("ACL SETUSER a +@all -del allkeys allchannels", "OK".into()),
        ("ACL SETUSER a off ~foo", modifier("~foo", "Adding a pattern after the * pattern")),
        ("ACL SETUSER a off +nosuch", modifier("+nosuch", "Unknown command or category name in ACL")),
        ("ACL SETUSER a off bogus", modifier("bogus", "Syntax error")),
        ("ACL SETUSER a off #abc", modifier("#abc", "The password hash must be exactly 64 characters")),
        ("ACL SETUSER a off <nope", "The password you are trying to remove from the user does not exist".into()),
        ("ACL LIST", listed("on sanitize-payload ~* &* alldbs +@all -del")),
        ("ACL SETUSER a reset nopass", "OK".into()),
        ("ACL GETUSER a", "[flags, [off, nopass, sanitize-payload], passwords, [], commands, -@all, keys, ".into()),
        ("ACL GETUSER nobody", "nil".into()),
        ("ACL DELUSER default", "ERR The 'default' user cannot be removed".into()),
        ("MULTI", "OK".into()),
        ("ACL DELUSER a", "not allowed inside a transaction".into()),
        ("EXEC", "EXECABORT".into()),
        ("ACL DELUSER a a b", "1".into()),
        ("ACL DELUSER", "ERR wrong number of arguments for 'acl|deluser' command".into()),
        ("ACL USERS", "[default]".into()),
    ];
    let cluster = Cluster::start(plan(1, 1)).await?;
    for cell in ["core-1", "field-1"] {
        wait_for_version(&cluster, cell, users_version(&cluster, "core-1").await?).await?;
        let mut client = cluster.connect(cell).await?;
        for (command, expected) in &steps {
            let reply = client.show(*command).await?;
            assert!(reply.contains(expected), "{command} at {cell} gave {reply}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn open_connections_follow_new_rights_outlive_their_password_and_end_with_their_user() -> Result<()> {
    let cluster = &Cluster::start(with_password(plan(1, 0).with(CellPlan::field("ship", ["{own}"])))).await?;
    let set = async |words: &str| change(cluster, ("core-1", &format!("ACL SETUSER u {words}")), &["ship"]).await;
    let session = async |password: &str| sign_in(cluster, "ship", password).await?.map_err(anyhow::Error::msg);
    set("on >old ~* &* +@all -incr").await?;
    let (mut user, mut subscriber, mut waiter) =
        (session("u old").await?, session("u old").await?, session("u old").await?);
    subscriber.run("SUBSCRIBE __keyspace@0__:far").await?;
    assert!(user.show("INCR far").await?.contains("NOPERM"));
    set("+incr >new <old resetchannels").await?;
    assert!(subscriber.show("PING").await.is_err());
    // The ship's link to the depot is new, and the depot takes only the new password on it.
    session("u new").await?;
    restart(cluster, "core-1").await?;
    cluster.wait_for("the ship to forward", || cluster.run("ship", "GET far")).await?;
    assert_eq!(user.show("INCR far").await?, "1");

    let (waited, removed) = tokio::join!(waiter.show("WAIT 9 0"), user.show("ACL DELUSER u"));
    assert_eq!(removed?, "1");
    assert!(waited.as_ref().is_err_and(|error| !format!("{error:#}").contains("no reply")), "{waited:?}");
    assert!(user.show("PING").await.is_err());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_users_give_up_their_room_and_a_dark_ship_brings_none_back() -> Result<()> {
    let cluster = &Cluster::start(with_password(plan(2, 1))).await?;
    let order = async |command: &str| cluster.wait_for("the voters", || cluster.run("core-1", command)).await;
    change(cluster, ("core-1", &format!("ACL SETUSER clerk on >pen {ALL_RIGHTS}")), &["field-1"]).await?;
    cluster.kill("field-1").await?;
    order("ACL DELUSER clerk").await?;
    for name in (0..24).map(|number| format!("{number:0256}")) {
        order(&format!("ACL SETUSER {name}")).await?;
        order(&format!("ACL DELUSER {name}")).await?;
    }
    order("ACL SETUSER large").await?;
    order(&format!("ACL SETUSER large ~{}", "k".repeat(509 << 10))).await?;
    output_of(&["renew", "field-1", "--out", &cluster.folder("").to_string_lossy()]).await?;
    cluster.serve("field-1").await?;
    cluster.wait_for("the old key to be revoked", || cluster.run("core-1", "MESH REVOKE field-1")).await?;
    let version = users_version(cluster, "core-1").await?;
    for cell in ["field-1", "core-1", "core-2"] {
        wait_for_version(cluster, cell, version).await?;
        assert_eq!(cluster.run(cell, "ACL USERS").await?, "[default, large]", "at {cell}");
    }
    Ok(())
}

/// Listings take another stream of the link than single keys do.
#[tokio::test(flavor = "multi_thread")]
async fn a_user_that_a_ship_has_proved_outlives_its_password_on_all_of_that_link() -> Result<()> {
    let cluster = &Cluster::start(with_password(plan(1, 0).with(CellPlan::field("ship", ["{own}"])))).await?;
    change(cluster, ("core-1", &format!("ACL SETUSER app on >old {ALL_RIGHTS}")), &["ship"]).await?;
    let mut client = sign_in(cluster, "ship", "app old").await?.map_err(anyhow::Error::msg)?;
    let is_proved = || async {
        sign_in(cluster, "ship", "app old").await?.map_err(anyhow::Error::msg)?.run("GET far").await.map(drop)
    };
    cluster.wait_for("the depot to take the password", is_proved).await?;
    for command in ["ACL SETUSER app >new", "ACL SETUSER app <old"] {
        change(cluster, ("core-1", command), &["ship"]).await?;
    }
    for (command, due) in [("GET far", "nil"), ("KEYS *", "[]")] {
        assert_eq!(client.show(command).await?, due);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn beyond_loopback_no_new_cell_gets_a_name_that_hashes_like_anothers() -> Result<()> {
    let ships = ["ship-132", "ship-245", "ship-584"].map(|name| CellPlan::field(name, ["*"]));
    let cluster = Cluster::provision(ships.into_iter().fold(with_password(plan(1, 0)), ClusterPlan::with)).await?;
    edit_file(&cluster, |file| file.cells[0].peer = "depot.invalid:7400".parse().ok())?;
    update(&cluster).await.context("twins that are there must stay")?;
    edit_file(&cluster, |file| file.cells[1].name = "ship-280".into())?;
    for (out, twins) in [("", "`ship-132` and `ship-280`"), ("fresh", "`ship-245` and `ship-584`")] {
        let (file, out) = (cluster.file_path(), cluster.folder(out));
        let complaint = complaint_of(&["provision", &file.to_string_lossy(), "--out", &out.to_string_lossy()]).await?;
        assert!(complaint.contains(twins) && !out.join("ship-280").exists(), "{complaint}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn its_digest_removes_a_files_password_that_was_set_again() -> Result<()> {
    let cluster = &Cluster::start(with_password(plan(1, 0))).await?;
    let mut client = sign_in(cluster, "core-1", "root").await?.map_err(anyhow::Error::msg)?;
    client.run("ACL SETUSER default resetpass >root").await?;
    assert!(may_sign_in(cluster, "core-1", "root").await?);
    client.run(&*format!("ACL SETUSER default >new !{}", PasswordHash::digest_of(b"root"))).await?;
    assert!(may_sign_in(cluster, "core-1", "new").await? && !may_sign_in(cluster, "core-1", "root").await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_depot_revokes_its_own_old_key() -> Result<()> {
    let cluster = Cluster::start(plan(1, 0)).await?;
    output_of(&["renew", "core-1", "--out", &cluster.folder("").to_string_lossy()]).await?;
    restart(&cluster, "core-1").await?;
    cluster.wait_for_reply("core-1", "MESH REVOKE core-1", "OK").await?;
    restart(&cluster, "core-1").await?;
    cluster.wait_for_reply("core-1", "SET k v", "OK").await
}
