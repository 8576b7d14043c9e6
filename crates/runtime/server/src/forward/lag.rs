//! Finds out whether this cell keeps holding up requests, for want of a quick disk or of a processor.
//!
//! A few times a second it does what a write does: it waits for its turn, for the store and then for the log. What forwarded
//! requests have waited for a command loop counts too. Other cells are told a figure that changes seldom, since their routes follow it.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_session::{LagGauge, Service};
use tokio::time::{sleep, timeout};

use crate::{Clock, Storage};

/// A disk that has not answered after this many looks counts at once. A pause of the process uses up only one.
const STUCK_LOOKS: u32 = 4;
const LOOK_GAP: Duration = Duration::from_millis(250);
const STORE_LOOK_GAP: Duration = Duration::from_millis(20);

/// Run it where the links run.
pub(super) async fn watch(service: Arc<Service>, storage: Storage, clock: Clock, tell_fleet: impl Fn(bool)) {
    let (mut gauge, mut was_slow) = (LagGauge::default(), false);
    let mut tell = |new_lag: Option<Duration>, gauge: &LagGauge| {
        new_lag.inspect(|lag| service.announce_lag(*lag));
        // It also depends on the other cells' lags.
        let is_slow = !gauge.told().is_zero() && service.is_slow();
        match (std::mem::replace(&mut was_slow, is_slow), is_slow) {
            (false, true) => {
                tracing::warn!(lag = ?gauge.told(), "this cell is slow: its disk or processor holds up requests")
            }
            (true, false) => tracing::info!("this cell is no longer slow"),
            _ => return,
        }
        tell_fleet(is_slow);
    };
    loop {
        let gap = Duration::from_millis(rand::random_range(LagGauge::GAP_MS));
        let due_at = clock.uptime() + gap;
        sleep(gap).await;
        let (lsn, mut looks) = (storage.replica().appended(), 0);
        let save = async || {
            while service.is_store_awaited(clock.now()) {
                sleep(STORE_LOOK_GAP).await;
            }
            storage.synced(lsn).await
        };
        while timeout(LOOK_GAP, save()).await.is_err() {
            looks += 1;
            (looks >= STUCK_LOOKS).then(|| tell(gauge.note(LOOK_GAP * looks, clock.uptime()), &gauge));
        }
        let now = clock.uptime();
        tell(gauge.add(now.saturating_sub(due_at).max(service.take_queue_wait()), now), &gauge);
    }
}
