//! Spreads the load's clients over one thread for each core.
//!
//! Threads that share a runtime wait for sockets one at a time and keep waking each other, which would limit the rate
//! before a large server does.

use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::runtime::Builder;
use tokio::sync::{Barrier, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// One task of a load.
pub trait Driver: Send + 'static {
    type Connections: Send;
    type Outcome: Send;

    fn connect(&self) -> impl Future<Output = Result<Self::Connections>>;

    /// All drivers begin at `start`, once each has its connections.
    fn drive(
        self,
        connections: Self::Connections,
        start: Instant,
    ) -> impl Future<Output = Result<Self::Outcome>> + Send;
}

pub fn core_count() -> Result<usize> {
    Ok(thread::available_parallelism()?.get())
}

/// Runs the drivers, and returns their outcomes and the time from their start.
pub async fn run<D: Driver>(drivers: Vec<D>) -> Result<(Vec<D::Outcome>, Duration)> {
    let thread_count = core_count()?.min(drivers.len());
    let shares = (0..thread_count).cycle().zip(drivers).into_group_map();
    let (connected, start) = (Arc::new(Barrier::new(thread_count)), Arc::new(OnceLock::new()));
    let run_share = async |share: Vec<D>| {
        let (connected, start, (done, outcomes)) = (Arc::clone(&connected), Arc::clone(&start), oneshot::channel());
        let drive_all = async move || {
            let connections = try_join_all(share.iter().map(D::connect)).await?;
            connected.wait().await;
            let start = *start.get_or_init(Instant::now);
            let tasks: JoinSet<_> = share.into_iter().zip(connections).map(|(it, own)| it.drive(own, start)).collect();
            tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()
        };
        let run = move || Builder::new_current_thread().enable_all().build()?.block_on(drive_all());
        thread::Builder::new().spawn(|| drop(done.send(run())))?;
        outcomes.await?
    };
    let outcomes = try_join_all(shares.into_values().map(run_share)).await?;
    Ok((outcomes.into_iter().flatten().collect(), start.get().context("no connection was made")?.elapsed()))
}
