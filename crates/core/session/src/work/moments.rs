//! What `TIME` says, and what a program's random numbers start from. Scripts name things by both, so no two calls share them.

use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Actor, Now};
use cellmesh_resp::Reply;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MICROS_PER_SECOND: u64 = 1_000_000;
/// A reading may be as old as the longest turn. A clock that is further behind has been set back, and is followed.
const LAG_MAX_US: u64 = 10 * MICROS_PER_SECOND;

#[derive(Clone, Copy)]
pub(crate) struct Moment {
    unix_us: u64,
    pub seed: u64,
}

#[derive(Default)]
pub(crate) struct Moments {
    last_us: AtomicU64,
    count: AtomicU64,
}

impl Moments {
    /// A moment that is later than the last. `actor` is random, and stands for this run of the cell.
    pub fn next(&self, actor: Actor, now: Now) -> Moment {
        // The wall clock is read in milliseconds.
        let read_us = now.unix_ms.saturating_mul(1000).saturating_add(u64::from(now.uptime.subsec_micros() % 1000));
        let after = |last: u64| if last.saturating_sub(read_us) < LAG_MAX_US { read_us.max(last + 1) } else { read_us };
        let (Ok(last) | Err(last)) =
            self.last_us.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| Some(after(it)));
        let number = self.count.fetch_add(1, Ordering::Relaxed);
        Moment { unix_us: after(last), seed: xxh3_64_with_seed(&number.to_le_bytes(), actor.0) }
    }
}

impl Moment {
    /// The reply of `TIME`.
    pub fn time(self) -> Reply {
        let parts = [self.unix_us / MICROS_PER_SECOND, self.unix_us % MICROS_PER_SECOND];
        Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into())
    }
}
