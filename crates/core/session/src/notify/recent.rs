//! The last messages, which a cell needs again when it has restarted or changes its uplink.
//!
//! Each message has a *stamp*: the run of its publisher's cell, and a rising number. They come here [in turn](super::turns), so
//! one number for each run tells a field cell a repeat from a new message.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Actor, Dot, Vector};

use super::channels::Publication;
use super::turns::Point;
use super::wire::Content;

/// A new link makes up for this much time without one. It is longer than it takes to give up a silent link.
pub(super) const GAP_MAX: Duration = Duration::from_secs(10);
/// Messages may also have queued for a slow link before it ended.
pub(super) const KEPT_TIME: Duration = Duration::from_secs(60);
/// A run is remembered for far longer than any cell keeps its messages.
const REMEMBERED_TIME: Duration = Duration::from_secs(600);
/// Of a younger message, other cells still know whether they have had it.
pub(super) const REPEAT_AGE_MAX: Duration = Duration::from_secs(REMEMBERED_TIME.as_secs() / 2);
const RUNS_MAX: usize = 4096;

/// The last number that has come from each run, and when.
#[derive(Default)]
pub(super) struct Heard(BTreeMap<Actor, (u64, Duration)>);

impl Heard {
    /// Returns whether the message is new.
    pub fn note(&mut self, stamp: Dot, now: Duration) -> bool {
        let last = self.0.get(&stamp.actor).map(|(last, _)| *last);
        if last.is_none() {
            self.0.retain(|_, (_, at)| now < *at + REMEMBERED_TIME);
        }
        let is_new = last < Some(stamp.sequence);
        if is_new && (last.is_some() || self.0.len() < RUNS_MAX) {
            self.0.insert(stamp.actor, (stamp.sequence, now));
        }
        is_new
    }

    pub fn stamps(&self) -> Vector {
        self.0.iter().map(|(&actor, &(sequence, _))| Dot { actor, sequence }).collect()
    }
}

struct Kept {
    stamp: Dot,
    publication: Publication,
    came_at: Duration,
    age_then: Duration,
}

impl Kept {
    fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.came_at) + self.age_then
    }

    fn point(&self, now: Duration) -> (Actor, Point) {
        let age_ms = self.age(now).as_millis().try_into().unwrap_or(u32::MAX);
        (self.stamp.actor, Point::new(self.stamp.sequence, age_ms, now))
    }

    fn is_pinned(&self, from: Option<u64>) -> bool {
        from.is_some_and(|first| first <= self.stamp.sequence)
    }
}

#[derive(Default)]
pub(super) struct Recent {
    pub heard: Heard,
    /// The last of each run that is kept no more.
    pub dropped: Heard,
    /// A field cell keeps its messages from this number on, and sends them again, however old or many they are.
    pub pinned_from: Option<u64>,
    kept: VecDeque<Kept>,
    pub bytes: usize,
}

impl Recent {
    /// Keeps a message whose turn it is.
    pub fn add(&mut self, (stamp, age_ms): (Dot, u32), publication: &Publication, now: Duration) {
        self.heard.note(stamp, now);
        self.bytes += publication.bytes();
        let age_then = Duration::from_millis(age_ms.into());
        self.kept.push_back(Kept { stamp, publication: publication.clone(), came_at: now, age_then });
    }

    /// Drops the first message, if it is too old or there are too many.
    pub fn drop_one(&mut self, bytes_max: usize, now: Duration) -> Option<(Actor, Point)> {
        let old = self.kept.pop_front_if(|it| {
            (self.bytes > bytes_max || it.came_at + KEPT_TIME <= now) && !it.is_pinned(self.pinned_from)
        })?;
        self.bytes -= old.publication.bytes();
        self.dropped.note(old.stamp, now);
        Some(old.point(now))
    }

    /// Those that are kept and have this age, in their order.
    pub fn older_than(&self, age: Duration, now: Duration) -> impl Iterator<Item = (Actor, Point)> {
        self.kept.iter().filter(move |it| it.age(now) >= age).map(move |it| it.point(now))
    }

    /// Those below this age whose stamps are wanted, in their order, each with its age in milliseconds.
    pub fn among(&self, is_wanted: impl Fn(Dot) -> bool, age: Duration, now: Duration) -> Vec<(Dot, Publication, u32)> {
        let young = self.kept.iter().filter(|it| it.age(now) < age.min(KEPT_TIME) || it.is_pinned(self.pinned_from));
        let wanted = young.filter(|it| is_wanted(it.stamp) && it.publication.content != Content::Refused);
        wanted.map(|it| (it.stamp, it.publication.clone(), it.point(now).1.age_ms(now))).collect()
    }
}
