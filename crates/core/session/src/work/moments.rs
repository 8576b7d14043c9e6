//! What `TIME` says, and what a program's random numbers start from. Scripts name things by both, so no two calls share them.

use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Actor, Now};
use cellmesh_resp::Reply;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::trial::{TURNS, turn_of};

const MICROS_PER_SECOND: u64 = 1_000_000;
/// A reading may be as old as the longest turn. A clock that is further behind has been set back, and is followed.
const LAG_MAX_US: u64 = 10 * MICROS_PER_SECOND;
/// A turn's keys share these by their hashes. So a script is overtaken only by those that it can hold back.
const STAMPS_PER_TURN: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct Moment {
    unix_us: u64,
    /// How many were drawn before it.
    number: u64,
    pub seed: u64,
}

pub(crate) struct Moments {
    last_us: AtomicU64,
    count: AtomicU64,
    /// The count when a client was last told the time. It may have stored that anywhere.
    told: AtomicU64,
    /// For some keys, the count when a script that had read the time last ended with one of them locked.
    stamps: Box<[AtomicU64]>,
}

impl Default for Moments {
    fn default() -> Self {
        let stamps = (0..TURNS * STAMPS_PER_TURN).map(|_| 0.into()).collect();
        Self { last_us: 0.into(), count: 0.into(), told: 0.into(), stamps }
    }
}

impl Moments {
    /// A moment that is later than the last. `actor` is random, and stands for this run of the cell.
    pub fn next(&self, actor: Actor, now: Now) -> Moment {
        let number = self.count.fetch_add(1, Ordering::SeqCst);
        // The wall clock is read in milliseconds.
        let read_us = now.unix_ms.saturating_mul(1000).saturating_add(u64::from(now.uptime.subsec_micros() % 1000));
        let after = |last: u64| if last.saturating_sub(read_us) < LAG_MAX_US { read_us.max(last + 1) } else { read_us };
        let (Ok(last) | Err(last)) =
            self.last_us.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |it| Some(after(it)));
        Moment { unix_us: after(last), number, seed: xxh3_64_with_seed(&number.to_le_bytes(), actor.0) }
    }

    /// The same for a client.
    pub fn tell(&self, actor: Actor, now: Now) -> Moment {
        let moment = self.next(actor, now);
        self.told.fetch_max(self.count.load(Ordering::SeqCst), Ordering::SeqCst);
        moment
    }

    /// Whether a client has been told a later time.
    pub fn has_told_later(&self, moment: Moment) -> bool {
        self.told.load(Ordering::SeqCst) > moment.number
    }

    /// Notes that this key, which is still locked, may show any moment that has been drawn.
    pub fn stamp(&self, key: &[u8]) {
        self.stamp_of(key).fetch_max(self.count.load(Ordering::SeqCst), Ordering::SeqCst);
    }

    /// Whether this key, which is locked, may show a later moment.
    pub fn is_overtaken(&self, moment: Moment, key: &[u8]) -> bool {
        self.stamp_of(key).load(Ordering::SeqCst) > moment.number
    }

    fn stamp_of(&self, key: &[u8]) -> &AtomicU64 {
        &self.stamps[turn_of(key) * STAMPS_PER_TURN + xxh3_64(key) as usize % STAMPS_PER_TURN]
    }
}

impl Moment {
    /// Takes the time of a later one, and keeps its seed.
    pub fn move_to(&mut self, later: Self) {
        *self = Self { seed: self.seed, ..later };
    }

    /// Whether the reply of a stream's command has an id that was made after it, up to this time.
    pub fn precedes_id_in(self, reply: &Reply, now_ms: u64) -> bool {
        let time_of = |id: &[u8]| {
            let (time_ms, sequence) = str::from_utf8(id).ok()?.split_once('-')?;
            sequence.parse::<u64>().and(time_ms.parse::<u64>()).ok()
        };
        let precedes = |reply| self.precedes_id_in(reply, now_ms);
        match reply {
            Reply::Bulk(id) => time_of(id).is_some_and(|time_ms| self.unix_us / 1000 < time_ms && time_ms <= now_ms),
            Reply::Map(pairs) => pairs.iter().any(|(_, value)| precedes(value)),
            other => other.as_list().unwrap_or_default().iter().any(precedes),
        }
    }

    /// The reply of `TIME`.
    pub fn time(self) -> Reply {
        let parts = [self.unix_us / MICROS_PER_SECOND, self.unix_us % MICROS_PER_SECOND];
        Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_of_its_own_turn_can_pass_for_a_key() {
        let (moments, first) = (Moments::default(), Moment { unix_us: 0, number: 0, seed: 0 });
        moments.count.store(1, Ordering::SeqCst);
        (0..10_000).for_each(|number| moments.stamp(format!("{{limits}}{number}").as_bytes()));
        assert!(moments.is_overtaken(first, b"{limits}7"));
        assert!((0..1000).all(|number| !moments.is_overtaken(first, format!("{{log}}{number}").as_bytes())));
    }
}
