//! Any one write, sync, link, rename or creation may fail. That may cost a restart and an `UNCERTAIN`, but no saved write.
//! A disk that was only full resumes by itself, and SIGTERM always ends the cell.

mod rig;
mod scenes;

use std::env;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use itertools::Itertools;

use self::rig::Failure::{self, BrokenAndKilled, BrokenAndStopped, Full, FullAndKilled, FullOnce};
use self::rig::Fault;
use self::scenes::Scene;

const LOG_TAIL_LINES: usize = 12;

/// Returns whether the fault came, and the calls up to then.
async fn play(scene: Scene, fault: &Fault) -> Result<(bool, String)> {
    let played = async {
        let mut rig = scene.set_up(fault.clone()).await?;
        let has_fired = scene.play(&mut rig).await.with_context(|| {
            let log = rig.cluster.log(rig.victim).unwrap_or_default();
            format!("the log ends:\n{}\n", log.lines().tail(LOG_TAIL_LINES).join("\n"))
        })?;
        anyhow::Ok((has_fired, rig.calls()?))
    };
    played.await.with_context(|| format!("{scene:?} with {fault:?}"))
}

/// Fails the first call at each of these sites, all of which the scene is sure to reach.
async fn fail_each(scene: Scene, sites: &[(&str, Failure)]) -> Result<()> {
    for &(site, failure) in sites {
        let (has_fired, calls) = play(scene, &Fault { site: site.into(), nth: 1, failure }).await?;
        ensure!(has_fired, "there was no {site} among\n{calls}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_fill_loses_nothing() -> Result<()> {
    fail_each(Scene::Fill, &[("write data/dock/*", Full), ("sync data/store/MANIFEST-*", FullAndKilled)]).await
}

/// A backlog is stowed only if it comes fast, so these sites are those of the log too.
#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_merge_loses_nothing() -> Result<()> {
    fail_each(Scene::Stowing, &[("create data/*/*", Full), ("write data/*/*", BrokenAndStopped)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_goes_on_by_itself_after_its_log_had_no_room_for_a_sync() -> Result<()> {
    fail_each(Scene::Flush, &[("sync data/log/*", FullOnce), ("sync data/progress", Full)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_flush_loses_nothing() -> Result<()> {
    fail_each(Scene::Backup, &[("write data/store/MANIFEST-*", BrokenAndKilled), ("sync data/store/*.sst", Full)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_backup_spoils_no_other() -> Result<()> {
    let sites = [("link data/checkpoint/*/*", FullOnce), ("rename backups/*/*", BrokenAndStopped)];
    fail_each(Scene::Backup, &sites).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_start_loses_nothing() -> Result<()> {
    fail_each(Scene::Start, &[("rename data/store/CURRENT", Full), ("sync data/log", BrokenAndKilled)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_in_a_voters_log_loses_no_change_of_the_map() -> Result<()> {
    fail_each(Scene::Voting(1), &[("rename data/raft", Full), ("sync data", BrokenAndKilled)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_sync_in_a_start_is_not_taken_for_a_restored_disk() -> Result<()> {
    let fault = Fault { site: "sync data/place".into(), nth: 2, failure: BrokenAndStopped };
    ensure!(play(Scene::Start, &fault).await?.0, "there was no such sync");
    Ok(())
}

/// The pattern for a call and its like: numbers and random names become stars.
fn site_of(call: &str) -> String {
    let is_word = |it: &str| it.chars().all(char::is_lowercase) || it.chars().all(char::is_uppercase);
    let runs = call.chars().chunk_by(|letter| letter.is_alphanumeric());
    let runs = runs.into_iter().map(|(is_name, run)| (is_name, String::from_iter(run)));
    runs.map(|(is_name, run)| if is_name && !is_word(&run) { "*".into() } else { run }).collect()
}

/// `FAILED_CALLS` picks the cases whose names have all its words. `NTH_MAX` bounds how many calls of one kind are failed.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it takes hours: run `make failed-calls`"]
async fn each_call_fails_in_turn() -> Result<()> {
    let words = env::var("FAILED_CALLS").unwrap_or_default();
    let nth_max = env::var("NTH_MAX").map_or(Ok(usize::MAX), |count| count.parse())?;
    let mut cases = Vec::new();
    for scene in Scene::ALL {
        let (_, calls) = play(scene, &Fault { site: String::new(), nth: 0, failure: FullOnce }).await?;
        for (site, count) in calls.lines().map(site_of).counts().into_iter().sorted() {
            println!("{scene:?} has {count} of {site}");
            let faults = (1..=count.min(nth_max)).cartesian_product(Failure::ALL);
            cases.extend(faults.map(|(nth, failure)| (scene, Fault { site: site.clone(), nth, failure })));
        }
    }
    cases.retain(|case| words.split_whitespace().all(|word| format!("{case:?}").contains(word)));
    cases.sort_by_key(|(_, fault)| fault.nth);
    println!("there are {} cases", cases.len());
    let run = |(scene, fault): (Scene, Fault)| {
        tokio::task::spawn_blocking(move || {
            let played = tokio::runtime::Handle::current().block_on(play(scene, &fault));
            let outcome =
                played.as_ref().map_or("FAILED", |(has_fired, _)| if *has_fired { "held" } else { "not met" });
            println!(
                "{outcome}: {}",
                played.map_or_else(|error| format!("{error:#}"), |_| format!("{scene:?} with {fault:?}"))
            );
            outcome
        })
    };
    // A case mostly waits.
    let at_once = 3 * std::thread::available_parallelism()?.get();
    let outcomes: Vec<_> = stream::iter(cases).map(run).buffer_unordered(at_once).collect().await;
    let counts = outcomes.into_iter().process_results(|outcomes| outcomes.counts())?;
    println!("{counts:?}");
    ensure!(counts.contains_key("held") && !counts.contains_key("FAILED"), "{counts:?}");
    Ok(())
}
