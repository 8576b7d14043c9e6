//! The map's voters through stops, empty disks, old disks and the loss of their majority.
#![allow(clippy::unwrap_used, reason = "a failed step fails the test")]

mod cluster;
mod heirs;

use std::time::Duration;

use cellmesh_consensus::ProposeError;
use cellmesh_crdt::{Position, Tier};
use cellmesh_map::{CellSpec, Change, DiskId, Refusal};
use cluster::Cluster;
use tokio::sync::watch;
use tokio::time::sleep;

#[tokio::test]
async fn a_cluster_forms_only_when_all_founders_meet() {
    let mut cluster = Cluster::new(3);
    cluster.start(0);
    cluster.start(1);
    assert!(matches!(cluster.mark(0, 1).await, Err(ProposeError::NoMajority)));
    assert_eq!(cluster.map_at(0), None);
    cluster.start(2);
    cluster.mark(1, 1).await.unwrap();
    cluster.until_marked(2, 1).await;
    cluster.until_marked(0, 1).await;
    assert_eq!(cluster.map_at(0), cluster.map_at(2));
}

#[tokio::test]
async fn a_lone_voter_keeps_its_map_across_a_restart() {
    let mut cluster = Cluster::formed(1).await;
    cluster.mark(0, 1).await.unwrap();
    let refused = cluster.cell(0).propose(Change::Split { slot: 9999, at: Position(5) }).await;
    assert!(matches!(refused, Err(ProposeError::Refused(Refusal::NoSuchSlot(9999)))));
    cluster.stop(0).await;
    cluster.start(0);
    cluster.until_marked(0, 1).await;
    cluster.mark(0, 2).await.unwrap();
    cluster.until_marked(0, 2).await;
}

/// The last change may still be on its way to some voters, but they must soon go for 3 s without any call.
async fn until_silent(cluster: &Cluster) {
    let first = cluster.calls();
    for _ in 0..5 {
        let calls = cluster.calls();
        sleep(Duration::from_secs(3)).await;
        if cluster.calls() == calls {
            return;
        }
        assert!(cluster.calls() - first < 100, "the voters chatter");
    }
    panic!("the voters keep talking");
}

#[tokio::test]
async fn idle_voters_are_silent_and_wake_for_a_change() {
    let cluster = Cluster::formed(3).await;
    until_silent(&cluster).await;
    cluster.mark(2, 1).await.unwrap();
    cluster.until_marked(1, 1).await;
}

#[tokio::test]
async fn any_one_voter_may_be_away_and_catches_up_from_a_snapshot() {
    let mut cluster = Cluster::formed(3).await;
    for away in 0..3 {
        cluster.stop(away).await;
        for mark in 1..=200 {
            cluster.mark((away + 1) % 3, away as u64 * 200 + mark).await.unwrap();
        }
        cluster.start(away);
        cluster.until_marked(away, (away as i64 + 1) * 200).await;
    }
}

#[tokio::test]
async fn every_disk_can_be_replaced_in_turn() {
    let mut cluster = Cluster::formed(3).await;
    for cell in 0..3 {
        cluster.wipe(cell).await;
        cluster.start(cell);
        cluster.mark(cell, cell as u64 + 1).await.unwrap();
        cluster.until_marked(cell, cell as i64 + 1).await;
    }
    assert_eq!(cluster.map_at(2).unwrap().voters().len(), 3);
}

#[tokio::test]
async fn an_old_disk_does_not_help_to_a_majority() {
    let mut cluster = Cluster::formed(3).await;
    let backup = std::fs::read(cluster.file(1)).unwrap();
    for mark in 1..=3 {
        cluster.mark(0, mark).await.unwrap();
        cluster.until_marked(1, mark as i64).await;
        cluster.until_marked(2, mark as i64).await;
    }
    cluster.stop(0).await;
    cluster.stop(1).await;
    std::fs::write(cluster.file(1), backup).unwrap();
    cluster.start(1);
    assert!(matches!(cluster.mark(2, 4).await, Err(ProposeError::NoMajority)));
    cluster.start(0);
    cluster.mark(1, 4).await.unwrap();
    cluster.until_marked(1, 4).await;
}

#[tokio::test]
async fn an_old_disk_does_not_vote_while_the_only_witness_of_what_it_forgot_is_away() {
    // A snapshot of the whole device is in the same place as the original.
    let waits = async |is_copy: bool| {
        let mut cluster = Cluster::formed(3).await;
        cluster.mark(0, 1).await.unwrap();
        cluster.until_marked(1, 1).await;
        cluster.stop(2).await;
        let backup = std::fs::read(cluster.file(1)).unwrap();
        cluster.mark(0, 2).await.unwrap();
        cluster.stop(0).await;
        cluster.stop(1).await;
        std::fs::write(cluster.file(1), backup).unwrap();
        cluster.places[1] += u64::from(is_copy);
        cluster.start(1);
        cluster.start(2);
        assert!(matches!(cluster.mark(2, 3).await, Err(ProposeError::NoMajority)));
        cluster.start(0);
        cluster.mark(1, 3).await.unwrap();
        cluster.until_marked(1, 3).await;
    };
    tokio::join!(waits(true), waits(false));
}

#[tokio::test]
async fn a_witness_that_stops_at_once_still_knows_that_a_disk_is_old() {
    let exposes = async |old: usize, witness: usize| {
        let mut cluster = Cluster::formed(3).await;
        cluster.mark(0, 1).await.unwrap();
        cluster.until_marked(1, 1).await;
        cluster.stop(2).await;
        let snapshot = std::fs::read(cluster.file(old)).unwrap();
        cluster.mark(0, 2).await.unwrap();
        let witness_disk = std::fs::read(cluster.file(witness)).unwrap();
        for (cell, disk) in [(old, snapshot), (witness, witness_disk)] {
            cluster.stop(cell).await;
            std::fs::write(cluster.file(cell), disk).unwrap();
        }
        // The old disk hears both others, and the third voter hears nothing of the witness.
        cluster.separate(witness, 2);
        (0..3).for_each(|cell| cluster.start_knowing(cell, watch::Sender::new(None).subscribe()));
        sleep(Duration::from_secs(1)).await;
        cluster.stop(witness).await;
        let outcome = cluster.mark(2, 3).await;
        assert!(outcome.is_err() || cluster.map_at(2).unwrap().priorities().count() == 3, "a change was undone");
        cluster.heal();
        cluster.start(witness);
        let is_marked = async { while cluster.mark(2, 3).await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(60), is_marked).await.unwrap();
        for cell in 0..3 {
            cluster.until_marked(cell, 3).await;
        }
    };
    tokio::join!(exposes(0, 1), exposes(1, 0));
}

#[tokio::test]
async fn a_voter_whose_applied_entries_are_overruled_ends_with_the_map_of_the_others() {
    let mut cluster = Cluster::formed(5).await;
    cluster.mark(0, 1).await.unwrap();
    for cell in 1..5 {
        cluster.until_marked(cell, 1).await;
    }
    cluster.stop(3).await;
    cluster.stop(4).await;
    let snapshots = [1, 2].map(|cell| (cell, std::fs::read(cluster.file(cell)).unwrap()));
    cluster.mark(0, 9).await.unwrap();
    (1..5).for_each(|cell| cluster.separate(0, cell));
    for (cell, snapshot) in snapshots {
        cluster.stop(cell).await;
        std::fs::write(cluster.file(cell), snapshot).unwrap();
    }
    // No check can tell when two of a majority go back together.
    (1..5).for_each(|cell| cluster.start_knowing(cell, watch::Sender::new(None).subscribe()));
    cluster.mark(3, 2).await.unwrap();
    cluster.mark(3, 3).await.unwrap();
    cluster.until_marked(3, 3).await;
    cluster.heal();
    cluster.mark(3, 4).await.unwrap();
    cluster.until_marked(0, 4).await;
}

#[tokio::test]
async fn an_only_voter_that_is_found_old_founds_no_group_before_the_later_map_has_come() {
    let mut cluster = Cluster::formed(2).await;
    let spec = CellSpec::new("core-1", Tier::Core);
    cluster.cell(0).propose(Change::Retire(spec.name.clone())).await.unwrap();
    cluster.mark(0, 1).await.unwrap();
    let (backup, old_map) = (std::fs::read(cluster.file(0)).unwrap(), cluster.map_at(0));
    for change in [Change::Admit(spec.name.clone()), Change::Announce { spec, disk: DiskId(1), replaces: 0 }] {
        cluster.cell(0).propose(change).await.unwrap();
    }
    cluster.mark(0, 2).await.unwrap();
    cluster.until_marked(1, 2).await;
    cluster.mark(1, 3).await.unwrap();
    cluster.until_marked(1, 3).await;
    cluster.stop(0).await;
    std::fs::write(cluster.file(0), backup).unwrap();
    let known = watch::Sender::new(old_map);
    cluster.start_knowing(0, known.subscribe());
    let later_map = cluster.map_at(1);
    // The other voter's call tells it that it is old, and the map is held up.
    let (outcome, ()) = tokio::join!(cluster.mark(1, 4), async {
        sleep(Duration::from_secs(1)).await;
        known.send_replace(later_map);
    });
    outcome.unwrap();
    cluster.until_marked(0, 4).await;
    assert_eq!(cluster.map_at(0).unwrap().voters().len(), 2);
}

#[tokio::test]
async fn a_damaged_file_is_refilled() {
    let mut cluster = Cluster::formed(3).await;
    cluster.mark(0, 1).await.unwrap();
    cluster.stop(2).await;
    let mut bytes = std::fs::read(cluster.file(2)).unwrap();
    bytes[20] ^= 1;
    std::fs::write(cluster.file(2), bytes).unwrap();
    cluster.start(2);
    cluster.until_marked(2, 1).await;
}

#[tokio::test]
async fn voters_that_all_meet_get_over_the_loss_of_most_disks() {
    let mut cluster = Cluster::formed(3).await;
    cluster.mark(0, 1).await.unwrap();
    cluster.until_marked(2, 1).await;
    let id = cluster.map_at(2).unwrap().cluster();
    cluster.wipe(0).await;
    cluster.wipe(1).await;
    cluster.start(0);
    cluster.start(1);
    cluster.mark(1, 2).await.unwrap();
    cluster.until_marked(0, 2).await;
    assert_eq!(cluster.map_at(0).unwrap().cluster(), id);
}

#[tokio::test]
async fn two_disks_that_were_replaced_in_turn_may_come_back_together() {
    let mut cluster = Cluster::formed(3).await;
    let mut old = Vec::new();
    for cell in 0..2 {
        cluster.stop(cell).await;
        old.push(std::fs::read(cluster.file(cell)).unwrap());
        std::fs::remove_file(cluster.file(cell)).unwrap();
        cluster.start(cell);
        cluster.mark(cell, cell as u64 + 1).await.unwrap();
        cluster.until_marked(cell, cell as i64 + 1).await;
        until_silent(&cluster).await;
    }
    for (cell, disk) in old.iter().enumerate() {
        cluster.stop(cell).await;
        std::fs::write(cluster.file(cell), disk).unwrap();
    }
    cluster.start(0);
    cluster.start(1);
    cluster.until_marked(0, 2).await;
    cluster.mark(1, 3).await.unwrap();
    cluster.until_marked(2, 3).await;
}

#[tokio::test]
async fn a_second_disk_may_be_lost_while_the_first_waits_to_be_taken_in() {
    let mut cluster = Cluster::formed(3).await;
    cluster.wipe(0).await;
    cluster.wipe(1).await;
    cluster.start(0);
    cluster.until(|cluster| cluster.file(0).exists()).await;
    cluster.start(1);
    cluster.mark(1, 1).await.unwrap();
    cluster.until_marked(0, 1).await;
}

#[tokio::test]
async fn an_operator_restores_the_voters_after_the_loss_of_a_majority() {
    let mut cluster = Cluster::formed(3).await;
    cluster.mark(0, 1).await.unwrap();
    cluster.until_marked(2, 1).await;
    assert!(cluster.cell(2).restore_voters().await.is_err(), "a working majority is left alone");
    cluster.stop(0).await;
    cluster.stop(1).await;
    assert_eq!(cluster.cell(2).restore_voters().await, Ok(vec!["core-2".into()]));
    cluster.mark(2, 2).await.unwrap();
    cluster.start(0);
    cluster.start(1);
    cluster.mark(0, 3).await.unwrap();
    cluster.until_marked(2, 3).await;
}

#[tokio::test]
async fn voters_that_are_founded_again_from_the_same_map_go_on_above_the_last_founding() {
    let mut versions = Vec::new();
    for later_seconds in [0, 20, 5000] {
        let mut cluster = Cluster::formed(3).await;
        cluster.mark(0, 1).await.unwrap();
        cluster.until_marked(2, 1).await;
        let known = watch::Sender::new(cluster.map_at(2));
        for cell in 0..3 {
            cluster.stop(cell).await;
        }
        cluster.unix_seconds += later_seconds;
        cluster.start_knowing(2, known.subscribe());
        cluster.cell(2).restore_voters().await.unwrap();
        versions.push(cluster.mark(2, 2).await.unwrap());
    }
    assert!(versions.is_sorted_by(|earlier, later| earlier + 1000 < *later), "{versions:?}");
}

#[tokio::test]
async fn restored_voters_keep_a_change_that_only_their_logs_have() {
    let mut cluster = Cluster::formed(3).await;
    let known = watch::Sender::new(cluster.map_at(0));
    cluster.mark(0, 1).await.unwrap();
    for cell in 0..3 {
        cluster.stop(cell).await;
    }
    // Neither can vote without the third, so neither applies its log.
    cluster.start_knowing(1, known.subscribe());
    cluster.start_knowing(2, known.subscribe());
    assert_eq!(cluster.cell(2).restore_voters().await.map(|voters| voters.len()), Ok(2));
    cluster.mark(2, 2).await.unwrap();
    cluster.until_marked(1, 2).await;
}

#[tokio::test]
async fn restored_voters_prefer_a_confirmed_change_to_those_of_a_deposed_leader() {
    futures_util::future::join_all((0..3).map(restore_voters_after_a_cut_of)).await;
}

/// It tests most if that cell leads.
async fn restore_voters_after_a_cut_of(old: usize) {
    let mut cluster = Cluster::formed(3).await;
    cluster.mark(0, 1).await.unwrap();
    for cell in 0..3 {
        cluster.until_marked(cell, 1).await;
    }
    let known = watch::Sender::new(cluster.map_at(0));
    let [lost, last] = [1, 2].map(|step| (old + step) % 3);
    [lost, last].into_iter().for_each(|other| cluster.separate(old, other));
    let unanswered = futures_util::future::join_all([8, 9].map(|mark| cluster.mark(old, mark)));
    _ = tokio::time::timeout(Duration::from_millis(500), unanswered).await;
    cluster.stop(old).await;
    while cluster.mark(lost, 2).await.is_err() {}
    for cell in [lost, last] {
        cluster.stop(cell).await;
    }
    cluster.heal();
    cluster.start_knowing(old, known.subscribe());
    cluster.start_knowing(last, known.subscribe());
    assert_eq!(cluster.cell(last).restore_voters().await.map(|voters| voters.len()), Ok(2));
    cluster.mark(last, 3).await.unwrap();
    cluster.until_marked(last, 3).await;
}

#[tokio::test]
async fn an_idle_leader_takes_a_change_when_its_heartbeat_is_answered_late() {
    let cluster = Cluster::formed(3).await;
    cluster.set_round_trip(Duration::from_millis(300));
    // Longer than the leader's lease.
    sleep(Duration::from_millis(1500)).await;
    cluster.mark(2, 1).await.unwrap();
    cluster.until_marked(1, 1).await;
}

#[tokio::test]
async fn voters_a_satellite_hop_apart_form_elect_and_replace_a_disk() {
    let mut cluster = Cluster::new(3);
    cluster.set_round_trip(Duration::from_millis(800));
    (0..3).for_each(|cell| cluster.start(cell));
    cluster.until(|cluster| (0..3).all(|cell| cluster.map_at(cell).is_some())).await;
    for away in 0..3 {
        cluster.stop(away).await;
        cluster.mark((away + 1) % 3, away as u64 + 1).await.unwrap();
        cluster.start(away);
        cluster.until_marked(away, away as i64 + 1).await;
    }
    cluster.wipe(0).await;
    cluster.start(0);
    cluster.until_marked(0, 3).await;
}

#[tokio::test]
async fn voters_that_have_lost_every_map_wait_for_an_operator() {
    // The settings of the first cells need not name those that came later, so hearing them all proves nothing.
    let waits = async |cells: usize, voters: usize, canvassed: &[&str]| {
        let mut cluster = Cluster::new(cells);
        cluster.has_run = true;
        cluster.canvassed.send_replace(canvassed.iter().map(|&cell| cell.into()).collect());
        (0..voters).for_each(|cell| cluster.start(cell));
        assert!(matches!(cluster.mark(0, 1).await, Err(ProposeError::NoMajority)));
        assert_eq!(cluster.map_at(0), None);
        assert_eq!(cluster.cell(voters / 2).restore_voters().await.unwrap().len(), voters);
        cluster.mark(0, 1).await.unwrap();
        cluster.until_marked(voters - 1, 1).await;
    };
    tokio::join!(waits(6, 5, &[]), waits(6, 5, &["core-5"]), waits(1, 1, &[]));
}

#[tokio::test]
async fn a_follower_learns_to_wait_for_a_leader_that_has_become_slow_to_reach() {
    let cluster = Cluster::formed(3).await;
    cluster.set_round_trip(Duration::from_millis(1100));
    for mark in 1..=3 {
        let mut tries = 1;
        while cluster.mark(mark as usize - 1, mark).await.is_err() {
            tries += 1;
            assert!(tries <= 4, "each answer of the leader came too late");
        }
    }
}

/// Whether the only voter forms a cluster once it has lost its volume.
async fn forms_on_an_empty_volume(renews_first_start: bool) -> bool {
    let mut cluster = Cluster::formed(1).await;
    cluster.wipe(0).await;
    (cluster.has_run, cluster.renews_first_start) = (true, renews_first_start);
    let known = watch::Sender::new(None);
    cluster.start_knowing(0, known.subscribe());
    let mut committed = cluster.cell(0).committed();
    let wait = Duration::from_secs(if renews_first_start { 60 } else { 10 });
    matches!(tokio::time::timeout(wait, committed.wait_for(Option::is_some)).await, Ok(Ok(_)))
}

#[tokio::test]
async fn a_voter_that_has_lost_its_volume_founds_no_cluster() {
    assert!(!forms_on_an_empty_volume(false).await);
}

/// A known bug: see `journal/bugs/known-28-a-renewed-first-start-founds-an-empty-cluster.md`.
#[tokio::test]
#[should_panic(expected = "an empty cluster has formed")]
async fn nor_does_it_though_first_start_is_copied_in_again() {
    assert!(!forms_on_an_empty_volume(true).await, "an empty cluster has formed");
}

#[tokio::test]
async fn a_drain_beside_dead_voters_leaves_the_majority() {
    let mut cluster = Cluster::formed(5).await;
    cluster.mark(0, 1).await.unwrap();
    cluster.stop(3).await;
    cluster.stop(4).await;
    while cluster.cell(0).propose(Change::Drain("core-2".into())).await.is_err() {}
    // The leader has looked at the new voters by then.
    sleep(Duration::from_secs(4)).await;
    cluster.mark(0, 2).await.unwrap();
    cluster.until_marked(1, 2).await;
}

#[tokio::test]
async fn a_depot_that_is_being_drained_restores_the_voters() {
    let mut cluster = Cluster::formed(4).await;
    cluster.cell(3).propose(Change::Drain("core-3".into())).await.unwrap();
    cluster.until(|cluster| cluster.map_at(3).is_some_and(|map| map.voters().len() == 3)).await;
    let known = watch::Sender::new(cluster.map_at(3));
    for cell in 0..4 {
        cluster.stop(cell).await;
    }
    cluster.start_knowing(3, known.subscribe());
    assert_eq!(cluster.cell(3).restore_voters().await, Ok(vec!["core-3".into()]));
    cluster.mark(3, 1).await.unwrap();
}
