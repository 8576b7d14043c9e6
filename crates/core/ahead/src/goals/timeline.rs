//! When each write that this cell has or has heard of is due.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans};

use crate::Config;
use crate::knowledge::{Packed, beyond, is_empty, joined, lacked, meet, spans};

#[derive(Default)]
pub(super) struct Timeline {
    pub due: Knowledge,
    upcoming: BTreeMap<Duration, Knowledge>,
    /// What has gone out of reach, and when it loses its age.
    lost: VecDeque<(Duration, Knowledge)>,
}

impl Timeline {
    /// Of two times for one write, the earlier counts.
    pub fn add(&mut self, due_at: Duration, writes: &Knowledge, config: &Config) {
        if !is_empty(writes) {
            let tick_start = config.tick() * due_at.div_duration_f64(config.tick()) as u32;
            self.upcoming.entry(tick_start).or_default().join(writes);
        }
    }

    /// Moves on to now, when the writes in reach have changed from `before` to `reach`.
    pub fn advance(
        &mut self,
        before: &Knowledge,
        reach: &Knowledge,
        known: &Knowledge,
        config: &Config,
        now: Duration,
    ) {
        while let Some(first) = self.upcoming.first_entry().filter(|first| *first.key() <= now) {
            self.due.join(&first.remove());
        }
        self.lost.push_back((now + config.gap(), before.clone()));
        self.lost.retain_mut(|(_, lost)| {
            *lost = lacked(&beyond(lost, reach), known);
            !is_empty(lost)
        });
        if self.lost.pop_front_if(|(until, _)| *until <= now).is_some() {
            let dated = joined([known, reach].into_iter().chain(self.lost.iter().map(|(_, lost)| lost)));
            self.upcoming.values_mut().chain([&mut self.due]).for_each(|writes| *writes = meet(writes, &dated));
        }
    }

    /// When the first of these writes that is not due yet will be.
    pub fn first_due(&self, writes: &Knowledge) -> Option<Duration> {
        let undue = lacked(writes, &self.due);
        self.upcoming.iter().find(|(_, dated)| !is_empty(&lacked(&meet(&undue, dated), &self.due))).map(|(at, _)| *at)
    }

    /// Where writes that were due have just gone out of reach.
    pub fn lost_due_spans(&self, known: &Knowledge) -> Spans {
        self.lost.iter().flat_map(|(_, lost)| spans(&lacked(&meet(lost, &self.due), known))).collect()
    }

    pub fn has_lost_writes(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The time until each of these writes is due, but for those that `dated` covers.
    pub fn dates(
        &self,
        writes: &Knowledge,
        mut dated: Knowledge,
        config: &Config,
        now: Duration,
    ) -> Vec<(Duration, Packed)> {
        let (mut dates, undated) = (Vec::new(), lacked(writes, &dated));
        let upcoming = self.upcoming.iter().map(|(at, writes)| (at.saturating_sub(now), writes));
        let rest = (config.own_due(), &undated);
        for (time_left, writes) in [(Duration::ZERO, &self.due)].into_iter().chain(upcoming).chain([rest]) {
            let news = lacked(&meet(&undated, writes), &dated);
            dated.join(&news);
            dates.extend((!is_empty(&news)).then_some((time_left, Packed(news))));
        }
        dates
    }
}
