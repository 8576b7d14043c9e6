//! Heirs take the seats of lost voters, through kills, cuts and returns.

use std::time::Duration;

use cellmesh_consensus::ProposeError;
use cellmesh_map::Change;
use tokio::sync::watch;

use crate::cluster::Cluster;
use crate::until_silent;

const FIRST: [usize; 5] = [0, 1, 2, 3, 4];

impl Cluster {
    async fn reseat(&self, cell: usize, from: &[usize], to: &[usize]) -> Result<u64, ProposeError> {
        self.cell(cell).propose(Change::Reseat { from: self.names(from), to: self.names(to) }).await
    }

    /// A leader that has just been lost can cost an attempt.
    async fn insist(&self, cell: usize, mark: u64) {
        let is_marked = async { while self.mark(cell, mark).await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(60), is_marked).await.unwrap();
    }

    /// Waits until each of these votes among just these voters.
    async fn until_seated(&self, cells: &[usize], voters: &[usize]) {
        let mut voters = self.names(voters);
        voters.sort();
        self.until(|cluster| cells.iter().all(|cell| cluster.cell(*cell).electorate() == [voters.clone()])).await;
    }

    /// Cells 3 and 4 are down, and 5 and 6 vote in their place.
    async fn with_two_heirs() -> Self {
        let mut cluster = Self::formed(7).await;
        cluster.mark(0, 1).await.unwrap();
        for cell in [3, 4] {
            cluster.until_marked(cell, 1).await;
            cluster.stop(cell).await;
        }
        cluster.reseat(0, &FIRST, &[0, 1, 2, 5, 6]).await.unwrap();
        cluster.until_seated(&[0, 1, 2, 5, 6], &[0, 1, 2, 5, 6]).await;
        cluster
    }
}

#[tokio::test]
async fn heirs_count_towards_the_majority_and_towards_the_check_at_start() {
    let mut cluster = Cluster::with_two_heirs().await;
    cluster.stop(0).await;
    cluster.start(0);
    cluster.until_seated(&[0], &[0, 1, 2, 5, 6]).await;
    cluster.stop(1).await;
    cluster.stop(2).await;
    cluster.insist(5, 2).await;
    cluster.until_marked(0, 2).await;
}

#[tokio::test]
async fn replaced_voters_that_return_with_their_old_map_make_no_majority_with_one_that_stayed() {
    let mut cluster = Cluster::with_two_heirs().await;
    let generation = cluster.map_at(0).unwrap().generation();
    for (one, other) in [2, 3, 4].into_iter().flat_map(|one| [0, 1, 5, 6].map(|other| (one, other))) {
        cluster.separate(one, other);
    }
    for cell in [3, 4] {
        cluster.start_knowing(cell, watch::Sender::new(None).subscribe());
    }
    let (by_old, by_kept, ()) = tokio::join!(cluster.mark(3, 8), cluster.mark(2, 9), cluster.insist(5, 2));
    assert!(by_old.is_err() && by_kept.is_err());
    cluster.insist(5, 3).await;
    assert_eq!(cluster.map_at(0).unwrap().generation(), generation);
    cluster.until_marked(0, 3).await;
}

#[tokio::test]
async fn a_replaced_voter_that_returns_has_no_vote_and_falls_silent() {
    let mut cluster = Cluster::with_two_heirs().await;
    cluster.start(3);
    cluster.mark(3, 2).await.unwrap();
    until_silent(&cluster).await;
    assert_eq!(cluster.cell(3).electorate(), Vec::<Vec<_>>::new());
}

#[tokio::test]
async fn a_replaced_voter_can_be_an_heir_though_most_of_those_it_knew_are_gone() {
    let mut cluster = Cluster::with_two_heirs().await;
    cluster.stop(0).await;
    cluster.start(3);
    cluster.insist(1, 2).await;
    cluster.reseat(1, &[0, 1, 2, 5, 6], &[1, 2, 5, 6, 3]).await.unwrap();
    cluster.until_seated(&[1, 2, 3, 5, 6], &[1, 2, 3, 5, 6]).await;
    cluster.until_marked(3, 2).await;
}

#[tokio::test]
async fn an_heir_has_no_vote_before_it_has_the_log_and_the_map_does_not_run_ahead_of_that() {
    let mut cluster = Cluster::formed(8).await;
    for heir in 5..8 {
        // So the leader knows its disk.
        cluster.cell(heir).propose(Change::NOTHING).await.unwrap();
        cluster.stop(heir).await;
    }
    cluster.reseat(0, &FIRST, &[0, 1, 2, 5, 6]).await.unwrap();
    cluster.mark(0, 1).await.unwrap();
    assert!(cluster.cell(0).electorate().iter().flatten().all(|voter| cluster.names(&FIRST).contains(voter)));
    cluster.start(6);
    cluster.until_seated(&[0, 6], &[0, 1, 2, 6]).await;
    cluster.start(5);
    cluster.until_seated(&[0, 5, 6], &[0, 1, 2, 5, 6]).await;
    // It names only two of those, so the leader does not even write it.
    assert!(matches!(cluster.reseat(0, &[0, 1, 3, 4, 7], &[0, 1, 3, 4, 7]).await, Err(ProposeError::NoMajority)));
    cluster.until_marked(6, 1).await;
}

#[tokio::test]
async fn the_change_ends_whichever_cell_is_killed_and_whenever() {
    let kill = async |(victim, after_ms): (usize, u64)| {
        let mut cluster = Cluster::formed(6).await;
        cluster.mark(0, 1).await.unwrap();
        cluster.stop(4).await;
        cluster.set_round_trip(Duration::from_millis(40));
        cluster.reseat(0, &FIRST, &[0, 1, 2, 3, 5]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(after_ms)).await;
        cluster.stop(victim).await;
        cluster.start(4);
        cluster.insist(2, 2).await;
        cluster.start(victim);
        cluster.until_seated(&[0, 1, 2, 3, 5], &[0, 1, 2, 3, 5]).await;
        cluster.insist(4, 3).await;
        cluster.until_marked(5, 3).await;
    };
    let cases = [0, 1, 5].into_iter().flat_map(|victim| [0, 80, 160, 240, 320, 400].map(|after_ms| (victim, after_ms)));
    futures_util::future::join_all(cases.map(kill)).await;
}
