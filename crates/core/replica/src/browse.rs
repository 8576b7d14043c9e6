//! Looking over the data without changing it: sizes, and where the load is.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Now, Position, Unit};
use itertools::Itertools;

use crate::store::row::Content;
use crate::store::{Table, meta, row_key};
use crate::{Positions, Refusal, Replica};

/// A range with at most this many units is read to find its median. For a larger one the store's estimates will do.
const EXACT_MEDIAN_UNITS_MAX: usize = 50_000;

impl Replica {
    /// The size of a unit as it is stored, with its name and before compression.
    pub fn stored_bytes(&self, unit: &Unit) -> usize {
        let (mut row, mut apart) = (Vec::new(), Vec::new());
        self.cache.backing.codec.encode(&Content::Unit(unit), &mut row, &mut apart);
        unit.name.len() + row.len() + apart.iter().map(|(fingerprint, _)| fingerprint.bytes).sum::<usize>()
    }

    /// The size of the stored knowledge, with its table of actors. The closings of rounds are not counted.
    pub fn knowledge_bytes(&self) -> usize {
        let rows = [meta::ROW_KEY, meta::FOUNDATION_ROW_KEY].map(|key| self.cache.backing.store.get(Table::Meta, key));
        rows.into_iter().flatten().flatten().map(|row| row.len()).sum()
    }

    /// How many actors the store has named, whether they have ended or not.
    pub fn actor_count(&self) -> usize {
        self.cache.backing.codec.actors.count()
    }

    /// How many keys commands have used since the start, whichever cell their clients were at.
    pub fn use_count(&self) -> u64 {
        self.cache.use_count()
    }

    /// A sample of the keys that commands used since the last call, each with the number of uses that it stands for.
    pub fn take_heat(&self) -> Vec<(Position, u32)> {
        self.cache.take_heat()
    }

    /// Counts a command that another cell runs, so that its key can stand out here too. The balancer does not see it.
    ///
    /// A figure is not worth waiting for a merge, so a busy shard goes without.
    pub fn count_forwarded(&self, position: Position, key: &[u8], now: Now) {
        self.cache.count_named_use(position, key, now.uptime.as_secs() as u32);
    }

    /// The keys that stood out in the last whole second, the most used first, each with at least how often it was used.
    pub fn hot_keys(&self, now: Now) -> Vec<(Blob, u32)> {
        const USES_MIN: u32 = 10;
        let second = (now.uptime.as_secs() as u32).saturating_sub(1);
        let hot = self.cache.hot_keys(second).filter(|(_, uses)| *uses >= USES_MIN);
        hot.sorted_by_key(|(_, uses)| std::cmp::Reverse(*uses)).collect()
    }

    /// About how many bytes the store holds in a range. The latest writes may be missing.
    pub fn bytes_in(&self, positions: Positions) -> u64 {
        let rows = row_key::span(&Border::around(positions));
        let bytes = |table| self.cache.backing.store.approximate_bytes(table, row_key::borrow(&rows));
        bytes(Table::Items) + bytes(Table::Payloads)
    }

    /// The same without large values. It is what a walk over the range's keys reads.
    pub fn row_bytes_in(&self, positions: Positions) -> u64 {
        let rows = row_key::span(&Border::around(positions));
        self.cache.backing.store.approximate_bytes(Table::Items, row_key::borrow(&rows))
    }

    /// A position after the range's first that about half its bytes lie before, unless all are at one position.
    pub fn median(&self, positions: Positions) -> Result<Option<Position>, Refusal> {
        let span = Border::around(positions.clone());
        let snapshot = self.snapshot(&span)?;
        let mut sizes = Vec::new();
        snapshot.scan(&span, |stored| {
            sizes.push((stored.position, stored.key.len() + stored.content_bytes()));
            if sizes.len() > EXACT_MEDIAN_UNITS_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        if sizes.len() > EXACT_MEDIAN_UNITS_MAX {
            return self.estimate_median(positions);
        }
        let total: usize = sizes.iter().map(|(_, bytes)| bytes).sum();
        let mut before = 0;
        let borders = sizes.windows(2).filter_map(|pair| {
            before += pair[0].1;
            (pair[0].0 < pair[1].0).then_some((before.abs_diff(total / 2), pair[1].0))
        });
        Ok(borders.min().map(|(_, position)| position))
    }

    fn estimate_median(&self, positions: Positions) -> Result<Option<Position>, Refusal> {
        // The store estimates from its files alone.
        self.trim_log()?;
        let (first, half) = (*positions.start(), self.bytes_in(positions.clone()) / 2);
        let (mut low, mut high) = (first.0, positions.end().0);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if self.bytes_in(first..=Position(middle)) < half { (middle + 1, high) } else { (low, middle) };
        }
        Ok([Position(low), Position(low.saturating_add(1))].into_iter().find(|at| first < *at && at <= positions.end()))
    }
}

impl Replica {
    /// A unit's latest state, synced or not, if frames are accepted for it. The key is cached afterwards.
    pub fn unit(&self, key: &[u8], name: &[u8]) -> Result<Option<Unit>, Refusal> {
        let (cache, position) = (&self.cache, Position::of(key));
        let span = Border::around_key(position, key);
        // Without it a drop could come between the check and the read, which would then cache what was dropped.
        let _span = self.span_lock.lock(&span);
        if !self.accepted.read().overlaps(&span) {
            return Ok(None);
        }
        let mut shard = cache.lock(position);
        let read = shard.open(cache, position, key, None).and_then(|(entry, ledger)| {
            let unit = entry.unit(&cache.backing, name)?.cloned();
            ledger.account(entry);
            Ok(unit)
        });
        read.map_err(|error| self.health.read_failed(error))
    }
}
