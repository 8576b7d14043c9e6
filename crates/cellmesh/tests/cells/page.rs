//! The status page in a real browser.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, PATIENCE, Shape, Tier, command, wait_for};
use itertools::Itertools;

use crate::browser::{DESK, PHONE, Tab};
use crate::data::{Crates, noise, placement, run_all};
use crate::plan;
use crate::up::{Up, free_ports};

const SLOW: Shape = Shape { bytes_per_second: Some(100e3), round_trip: Duration::from_millis(50) };

fn with_pages(mut plan: ClusterPlan) -> ClusterPlan {
    plan.cells.iter_mut().for_each(|cell| cell.has_page = true);
    plan
}

async fn open(cluster: &Cluster, cell: &str, screen: (u32, u32)) -> Result<Tab> {
    let tab = Tab::open(&format!("http://{}/", cluster.page_address(cell)?), screen).await?;
    tab.wait_for_text("#name", cell).await?;
    Ok(tab)
}

#[tokio::test(flavor = "multi_thread")]
async fn with_280_cells_a_phone_opens_on_what_needs_attention_and_a_merge_is_plotted() -> Result<()> {
    let mut plan = with_pages(plan(3, 2));
    let unstarted = |number| CellPlan { is_relayed: false, ..CellPlan::field(format!("camp-{number}"), ["{camps}"]) };
    plan.cells.extend((1..=275).map(unstarted));
    let cluster = Cluster::provision(plan).await?;
    cluster.names()[..5].iter().try_for_each(|cell| cluster.spawn(cell))?;
    cluster.wait_until_caught_up().await?;
    for ship in ["field-1", "field-2"] {
        cluster.relay.shape(ship, SLOW);
        Crates { count: 1000, size_bytes: 5000 }.write(&cluster, ship).await?;
    }

    let tab = open(&cluster, "core-3", PHONE).await?;
    tab.wait_for_text("#merge-summary", "to go at 2 cells").await?;
    cluster.kill("field-2").await?;
    let first = tab.wait_for_text("#attention li", "field-2 dark for").await?;
    assert!(first.contains("iB unsent"), "{first}");
    tab.wait_for_text("#counts", "276 dark 1 merging 3 linked").await?;
    let fits = "document.documentElement.scrollWidth <= 375 && document.querySelector('progress').getBoundingClientRect().bottom < 667";
    assert_eq!(tab.evaluate(fits).await?, true);
    assert_eq!(tab.count("#cells tr").await?, 281);
    tab.click("#attention button").await?;
    assert_eq!(tab.count("#attention li b").await?, 277);

    cluster.relay.shape("field-1", Shape::default());
    tab.wait_for_text("#merge-summary", "No linked cell has a backlog").await?;
    tab.wait_for_text("#merge-summary", "with 1 cell unfinished").await?;
    let heights =
        tab.evaluate("Array.from(document.querySelector('#plot polyline').points, (point) => point.y)").await?;
    let heights: Vec<f64> = serde_json::from_value(heights)?;
    assert!(heights.iter().any(|y| *y < 5.0) && heights.last() == Some(&100.0), "{heights:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ships_page_shows_what_is_still_to_send() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(1, 0).with(CellPlan::field("ship", ["{east}"])))).await?;
    cluster.wait_for_reply("ship", "MSET {east}old 1 {east}kept 1", "OK").await?;
    let tab = open(&cluster, "ship", PHONE).await?;
    tab.wait_for_text("#unsent-summary", "All is sent.").await?;
    cluster.relay.isolate("ship", Cut::Reset);
    run_all(&cluster, "ship", [command!["DEL", "{east}old"], command!["SET", "{east}<img>", 1]]).await?;
    tab.wait_for_text("#unsent-summary", "2 keys to send.").await?;
    let keys = tab.text("#unsent-keys").await?;
    assert!(keys.contains("{east}old") && keys.contains("{east}<img>") && !keys.contains("kept"), "{keys}");
    run_all(&cluster, "ship", (0..1500).map(|key| command!["SET", format!("{{east}}{key}"), 1])).await?;
    tab.wait_for_text("#unsent-summary", "keys to send. The first 100 are shown.").await?;
    tab.wait_for_text("#unsent-summary", "At least 1,00").await?;
    cluster.relay.heal();
    tab.wait_for_text("#unsent-summary", "All is sent.").await?;

    let tab = open(&cluster, "core-1", PHONE).await?;
    assert_eq!(tab.evaluate("document.querySelector('#unsent').offsetHeight").await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_shows_every_conflict_with_its_value_also_at_a_dark_ship() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(1, 0).with(CellPlan::field("ship", ["{east}"])))).await?;
    cluster.relay.isolate("ship", Cut::Reset);
    for cell in ["ship", "core-1"] {
        run_all(&cluster, cell, (0..113).map(|key| command!["SET", format!("{{east}}{key}"), format!("by-{cell}")]))
            .await?;
    }
    cluster.relay.heal();
    cluster.wait_for_reply("ship", "GET {east}112", "by-core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", Cut::Reset);

    for cell in ["core-1", "ship"] {
        let tab = open(&cluster, cell, DESK).await?;
        for found in ["50 keys with conflicts so far.", "100 keys with conflicts so far.", "113 keys with conflicts."] {
            tab.click("#search").await?;
            tab.wait_for_text("#conflict-summary", found).await?;
        }
        assert_eq!(tab.text("#conflicts").await?.matches("by-ship").count(), 113);
        assert_eq!(tab.text("#conflict-summary").await?.contains("the keys that this cell holds"), cell == "ship");
        tab.evaluate("document.querySelector('#conflict-filter').value = '}11'").await?;
        tab.click("#search").await?;
        tab.wait_for_text("#conflict-summary", "4 keys with conflicts.").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_shows_a_forwarded_hot_key_as_text_a_move_a_drain_a_loss_and_a_hang() -> Result<()> {
    const KEY: &str = "{crates}<img/src=x/onerror=alert(1)>";
    let cluster = Cluster::start(with_pages(ClusterPlan { copies: Some(1), ..plan(3, 1) })).await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let (slot, homes, others) = placement(&cluster, KEY).await?;
    let tab = open(&cluster, &others[0], DESK).await?;
    tab.wait_for_text("#attention", "Nothing").await?;
    tab.wait_for_text("#ring", "Slot 0, 0000000000000000 to ").await?;

    let mut client = cluster.connect(&others[0]).await?;
    let load = async {
        loop {
            client.pipeline(&vec![command!["GET", KEY]; 20]).await?;
        }
    };
    tokio::select! { shown = tab.wait_for_text("#hot-keys", KEY) => shown, failed = load => failed }?;
    assert_eq!(tab.count("img").await?, 0);

    let crates = Crates { count: 1000, size_bytes: 5000 };
    crates.write(&cluster, &homes[0]).await?;
    cluster.relay.shape(&others[1], SLOW);
    cluster.change_map(&others[0], command!["MESH", "MOVE", slot, &homes[0], &others[1]]).await?;
    tab.wait_for_text("#moves", &format!("Slot New home Old home {slot} {} {}", others[1], homes[0])).await?;
    cluster.change_map(&others[0], command!["MESH", "DRAIN", &homes[0]]).await?;
    tab.wait_for_text("#attention", "still handing over").await?;
    cluster.relay.shape(&others[1], Shape::default());
    tab.wait_for_text("#attention", &format!("{} draining drained: it can be stopped", homes[0])).await?;

    cluster.relay.shape("field-1", SLOW);
    // New text, since a link carries only what differs from the version at its other end.
    let rewrite = |index| command!["SET", Crates::key(index), noise(crates.count + index, 4000)];
    run_all(&cluster, "field-1", (0..crates.count).map(rewrite)).await?;
    let is_known = || async {
        ensure!(cluster.run(&others[0], "MESH FLEET").await?.contains(r#""unsent_writes":true"#));
        Ok(())
    };
    wait_for("the unsent writes to be known", PATIENCE, is_known).await?;
    cluster.change_map(&others[0], "MESH RETIRE field-1 FORCE").await?;
    tab.wait_for_text("#losses", "field-1 lost saved writes").await?;
    tab.wait_for_text("#losses", "The disk of field-1 was retired").await?;

    // The words differ from those for a request that has failed, which takes half a minute.
    cluster.pause(&others[0])?;
    tab.wait_for_text("#state.bad", "no answer from the cell: still waiting").await?;
    cluster.resume(&others[0])?;
    tab.wait_for_text("#state.good", "caught up").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_is_told_which_parts_are_not_for_them() -> Result<()> {
    let dir = tempfile::tempdir()?;
    Up::start(dir.path(), &["--core", "1", "--field", "0", "--port", &free_ports()]).await?.stop().await?;
    let file = dir.path().join("cluster.toml");
    let watcher = "[[user]]\nname = 'watcher'\npassword = 'tower'\nrules = '+mesh|status'";
    fs::write(&file, format!("password = 'sesame'\n{}\n{watcher}", fs::read_to_string(&file)?))?;
    let up = Up::start(dir.path(), &[]).await?;
    let tab = Tab::open(&up.cells[0][3].replace("://", "://watcher:tower@"), DESK).await?;
    for part in ["#attention", "#ring-note", "#moves", "#cells", "#hot-keys"] {
        tab.wait_for_text(part, "Not shown to this user.").await?;
    }
    assert!(!tab.text("body").await?.contains("0 slots"));
    tab.wait_for_text("#state", "caught up").await?;
    up.stop().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_cells_page_says_so_until_it_is_admitted() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(4, 1))).await?;
    let (ship, depot) = (open(&cluster, "field-1", DESK).await?, open(&cluster, "core-4", DESK).await?);
    cluster.change_map("core-1", "MESH RETIRE field-1 FORCE").await?;
    ship.wait_for_text("#state", "retired").await?;
    ship.wait_for_text("#attention", "This cell is retired").await?;
    depot.wait_for_text("#losses", "are gone").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.change_map("core-1", "MESH ADMIT field-1").await?;
    assert!(!depot.wait_for_text("#losses", "admitted again").await?.contains("are gone"));
    cluster.relay.heal();
    ship.wait_for_text("#state", "caught up").await?;
    let has_ended = async || {
        ensure!(!depot.text("#losses").await?.contains("field-1"));
        Ok(())
    };
    cluster.wait_for("the notice to end", has_ended).await?;

    cluster.change_map("core-1", "MESH DRAIN core-4").await?;
    depot.wait_for_text("#attention", "it can be stopped and retired").await?;
    cluster.change_map("core-1", "MESH RETIRE core-4 FORCE").await?;
    depot.wait_for_text("#state", "retired").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_makes_up_no_date_no_link_and_no_refusal() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(3, 1))).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.run("field-1", "INCRBY k 7").await?;
    cluster.run("core-1", "SET k abc").await?;
    cluster.relay.heal();
    cluster.wait_for_reply_everywhere("GET k", "abc").await?;
    cluster.wait_until_caught_up().await?;
    let tab = open(&cluster, "core-1", DESK).await?;
    tab.click("#search").await?;
    tab.wait_for_text("#conflict-summary", "1 key with conflicts").await?;
    let written = tab.text("#conflicts td:last-child").await?;
    assert!(!written.contains(':'), "{written}");

    for cell in ["core-2", "core-3", "field-1"] {
        cluster.kill(cell).await?;
    }
    tab.wait_for_text("#counts", "3 dark").await?;
    cluster.wipe("field-1")?;
    cluster.spawn("field-1")?;
    tab.wait_for_text("#attention", "field-1 merging").await?;
    // Any new link counts as merging for a moment.
    tokio::time::sleep(Duration::from_secs(8)).await;
    tab.wait_for_text("#attention", "field-1 merging").await?;

    cluster.kill("core-1").await?;
    tab.click("#search").await?;
    tab.wait_for_text("#conflict-summary", "The cell does not answer.").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_shows_times_refusals_and_slot_numbers_and_keeps_selected_text() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(1, 0).with(CellPlan::field("ship", ["{east}"])))).await?;
    let tab = open(&cluster, "ship", PHONE).await?;
    tab.wait_for_text("#refusals", "None in the last").await?;
    tab.click("summary").await?;
    tab.wait_for_text("#slots", "0 0000000000000000 core-1").await?;
    tab.evaluate("getSelection().selectAllChildren(document.querySelector('#slots code'))").await?;

    cluster.relay.isolate("ship", Cut::Reset);
    let mut client = cluster.connect("ship").await?;
    client.run("SET {east}k 1").await?;
    client.call("GET elsewhere").await?;
    tab.wait_for_text("#refusals", "up to 1 a second").await?;
    tab.wait_for_text("#latency", "Half took under").await?;
    assert_eq!(tab.evaluate("getSelection().toString()").await?, "0000000000000000");
    tab.wait_for_text("#state", "not updated where text is selected").await?;
    assert_eq!(tab.evaluate("document.documentElement.scrollWidth <= 375").await?, true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn enter_finds_the_conflicts_of_a_key_that_looks_like_a_pattern() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(1, 1))).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    for cell in ["core-1", "field-1"] {
        cluster.run(cell, format!(r"MSET {{t}}cart[7] {cell} {{t}}dir\file {cell}")).await?;
    }
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    let tab = open(&cluster, "core-1", DESK).await?;
    tab.wait_for_text("#name", "core-1").await?;
    for key in ["cart[7]", r"dir\file"] {
        let filter = "document.querySelector('#conflict-filter')";
        tab.evaluate(&format!("{filter}.value = {key:?}")).await?;
        tab.evaluate(&format!("{filter}.dispatchEvent(new KeyboardEvent('keydown', {{ key: 'Enter' }}))")).await?;
        tab.wait_for_text("#conflicts", key).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn without_two_of_four_depots_the_page_names_the_short_slots_and_the_frozen_map() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(4, 0))).await?;
    let tab = open(&cluster, "core-1", DESK).await?;
    tab.wait_for_text("#attention", "Nothing").await?;
    tab.wait_for_text("#cells", "core-4 linked core, voter").await?;
    let slots = cluster.connect("core-1").await?.slots().await?;
    let is_kept = |home: &&String| ["core-1", "core-2"].contains(&home.as_str());
    let single = slots.iter().filter(|slot| slot.homes.iter().filter(is_kept).count() == 1).map(|slot| slot.id);
    cluster.kill("core-3").await?;
    cluster.relay.isolate("core-4", Cut::BlackHole);
    let harms = tab.wait_for_text("#harms", "The map cannot change.").await?;
    tab.wait_for_text("#harms", "Dark, of its 4 voters: core-3, core-4.").await.context(harms)?;
    let short = format!("16 slots are short of copies. With 1 copy in reach: {}.", single.format(", "));
    tab.wait_for_text("#harms", &short).await?;
    tab.wait_for_text("#balancer", "waiting for a majority").await?;

    cluster.run("core-1", "MESH RESTOREVOTERS").await?;
    for cell in ["core-3", "core-4"] {
        cluster.change_map("core-1", command!["MESH", "RETIRE", cell, "FORCE"]).await?;
        cluster.wait_for_reply("core-1", command!["MESH", "ACCEPTLOSS", cell], "OK").await?;
    }
    tab.wait_for_text("#counts", "2 linked 2 retired").await?;
    let lacks_only_copies = async || {
        let harms = tab.text("#harms").await?;
        ensure!(harms.starts_with("16 slots are short of copies. With 2 copies in reach: 0, 1, 2"), "{harms}");
        Ok(())
    };
    cluster.wait_for("the map to thaw", lacks_only_copies).await?;
    assert!(!tab.text("#attention").await?.contains("Nothing"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_page_names_a_replaced_disk_whose_refill_waits_for_a_majority() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(4, 0))).await?;
    Crates { count: 100, size_bytes: 1000 }.write(&cluster, "core-1").await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("core-4", Cut::Reset);
    cluster.kill("core-3").await?;
    cluster.wipe("core-3")?;
    cluster.serve("core-3").await?;
    for cell in ["core-3", "core-1"] {
        let tab = open(&cluster, cell, DESK).await?;
        tab.wait_for_text("#harms", "The disk of core-3 was replaced. Its refill waits for a majority").await?;
        tab.wait_for_text("#counts", "1 dark 1 merging 2 linked").await?;
        tab.wait_for_text("#attention", "core-3 merging on a new disk").await?;
        tab.wait_for_text("#harms", "16 slots are short of copies. With 1 copy").await?;
        if cell == "core-1" {
            cluster.relay.heal();
            tab.wait_for_text("#counts", "4 linked").await?;
            tab.wait_for_text("#losses", "The disk of core-3 was replaced on").await?;
            cluster
                .wait_for("the harms to end", async || (tab.count("#harms p").await? == 0).then_some(()).context(""))
                .await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ships_page_dates_a_pause_of_all_depots_by_its_last_link() -> Result<()> {
    let cluster = Cluster::start(with_pages(plan(5, 0).with(CellPlan::field("ship", ["{east}"])))).await?;
    let tab = open(&cluster, "ship", DESK).await?;
    tab.wait_for_text("#attention", "Nothing").await?;
    // By now its first links, to other depots than its home, are old news.
    tokio::time::sleep(Duration::from_secs(15)).await;
    let (depots, paused_at) = (cluster.names_in(Tier::Core), Instant::now());
    depots.iter().try_for_each(|depot| cluster.pause(depot))?;
    let harms = tab.wait_for_text("#harms", "This cell has no link to a depot. The last link ended").await?;
    let seconds: u64 = harms.split(' ').find_map(|word| word.parse().ok()).context("no time")?;
    assert!(harms.contains(" s ago") && seconds <= paused_at.elapsed().as_secs() + 5, "{harms}");
    tab.wait_for_text("#cells", "no answer").await?;
    for _ in 0..4 {
        let text = tab.text("main").await?;
        assert!(!text.contains("never heard") && !text.contains("dark for"), "{text}");
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    depots.iter().try_for_each(|depot| cluster.resume(depot))?;
    tab.wait_for_text("#attention", "Nothing").await.map(drop)
}
