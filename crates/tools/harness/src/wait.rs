//! Waiting on a condition instead of on the clock.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

/// How long anything may take before it counts as stuck. It is also the time that convergence is promised in.
pub const PATIENCE: Duration = Duration::from_secs(60);

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Repeats `attempt` until it succeeds. After `patience` it gives up, with the last failure as the cause.
pub async fn wait_for<T, F>(what: &str, patience: Duration, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let deadline = Instant::now() + patience;
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if Instant::now() >= deadline => {
                return Err(error.context(format!("waited {patience:?} for {what}")));
            }
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}
