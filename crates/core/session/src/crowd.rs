//! Tells overload from a few bulk pipelines, by how many connections have lately been kept waiting.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

/// Connections are counted anew this often, and a crowd lasts through the next period. A refusal empties a connection's
/// queue, and the crowd must outlast the time in which that fills again.
const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Crowd {
    /// The present period, and how many connections were counted in it.
    count: Mutex<(u64, usize)>,
    /// The first period in which there is no crowd.
    ends_in: AtomicU64,
}

/// The last period in which a connection was counted.
#[derive(Debug, Default)]
pub(crate) struct Counted(Option<u64>);

#[inline]
fn period_of(now: Duration) -> u64 {
    now.as_secs() / PERIOD.as_secs()
}

impl Crowd {
    /// Counts a connection that is kept waiting. `many` of them make a crowd.
    pub fn count(&self, counted: &mut Counted, many: usize, now: Duration) {
        let period = period_of(now);
        if counted.0.replace(period) == Some(period) {
            return;
        }
        let (counted_in, count) = &mut *self.count.lock();
        if period > *counted_in {
            (*counted_in, *count) = (period, 0);
        }
        *count += 1;
        if *count >= many {
            self.ends_in.store(*counted_in + 2, Relaxed);
        }
    }

    #[inline]
    pub fn is_there(&self, now: Duration) -> bool {
        period_of(now) < self.ends_in.load(Relaxed)
    }
}
