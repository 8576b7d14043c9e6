//! The last messages, which a cell needs again when it has restarted or changes its uplink.
//!
//! Each message has a *stamp*: the run of its publisher's cell, and a rising number. Every way keeps their order, so one number
//! for each run tells a repeat from a new message, but for the numbers that a new uplink has overtaken.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::{Actor, Dot, Vector};

use super::channels::Publication;
use super::lost::Losses;
use super::wire::Loss;

/// A new link makes up for this much time without one. It is longer than it takes to give up a silent link.
pub(super) const GAP_MAX: Duration = Duration::from_secs(10);
/// Messages may also have queued for a slow link before it ended.
const KEPT_TIME: Duration = Duration::from_secs(60);
/// A run is remembered for far longer than any cell keeps its messages.
const REMEMBERED_TIME: Duration = Duration::from_secs(600);
/// Of a younger message, other cells still know whether they have had it.
pub(super) const REPEAT_AGE_MAX: Duration = Duration::from_secs(REMEMBERED_TIME.as_secs() / 2);
pub(super) const RUNS_MAX: usize = 4096;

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

    fn last(&self, actor: Actor) -> u64 {
        self.0.get(&actor).map_or(0, |(last, _)| *last)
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

    fn loss(&self, now: Duration) -> Option<Loss> {
        let age = Some(self.age(now)).filter(|age| *age < REPEAT_AGE_MAX)?;
        Some(Loss::of(self.stamp, &self.publication, age.as_millis() as u32))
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
    /// The same by channel.
    pub lost: Losses,
    /// A field cell keeps its messages from this number on, and sends them again, however old or many they are.
    pub pinned_from: Option<u64>,
    kept: VecDeque<Kept>,
    /// The numbers that later ones have come before, oldest first. They may still be on their way through an earlier uplink.
    overtaken: VecDeque<(Actor, Range<u64>)>,
    pub bytes: usize,
}

impl Recent {
    /// Keeps a message if it is new, and returns whether it is.
    pub fn add(
        &mut self,
        (stamp, age_ms): (Dot, u32),
        publication: &Publication,
        bytes_max: usize,
        now: Duration,
    ) -> bool {
        let expected = self.heard.last(stamp.actor).saturating_add(1);
        if !self.heard.note(stamp, now) {
            return false;
        }
        self.note_overtaken(stamp.actor, expected..stamp.sequence);
        self.bytes += publication.bytes();
        let age_then = Duration::from_millis(age_ms.into());
        self.kept.push_back(Kept { stamp, publication: publication.clone(), came_at: now, age_then });
        while let Some(old) = self.kept.pop_front_if(|it| {
            (self.bytes > bytes_max || it.came_at + KEPT_TIME <= now) && !it.is_pinned(self.pinned_from)
        }) {
            self.bytes -= old.publication.bytes();
            self.dropped.note(old.stamp, now);
            old.loss(now).into_iter().for_each(|loss| self.lost.note(loss, now));
        }
        true
    }

    fn note_overtaken(&mut self, actor: Actor, numbers: Range<u64>) {
        if !numbers.is_empty() {
            self.overtaken.drain(..usize::from(self.overtaken.len() == RUNS_MAX));
            self.overtaken.push_back((actor, numbers));
        }
    }

    /// Returns whether a message that later ones have come before is new. It is not kept, since those are in order.
    pub fn take_overtaken(&mut self, stamp: Dot, now: Duration) -> bool {
        let has_it =
            |(actor, numbers): &(Actor, Range<u64>)| *actor == stamp.actor && numbers.contains(&stamp.sequence);
        let place = self.overtaken.iter().rposition(has_it);
        let Some((actor, numbers)) = place.and_then(|at| self.overtaken.remove(at)) else { return false };
        self.note_overtaken(actor, numbers.start..stamp.sequence);
        self.note_overtaken(actor, stamp.sequence + 1..numbers.end);
        self.dropped.note(stamp, now);
        true
    }

    /// Returns whether a message that will not be sent has not come another way.
    pub fn take_loss(&mut self, stamp: Dot, now: Duration) -> bool {
        self.heard.last(stamp.actor) < stamp.sequence || self.take_overtaken(stamp, now)
    }

    /// Those that are kept no more, or have this age.
    pub fn losses(&self, age: Duration, now: Duration) -> impl Iterator<Item = Loss> + use<> {
        let mut all = self.lost.clone();
        self.kept.iter().filter(|it| it.age(now) >= age).flat_map(|it| it.loss(now)).for_each(|it| all.note(it, now));
        all.into_kept(now)
    }

    /// Those below this age whose stamps are wanted, in their order, each with its age in milliseconds.
    pub fn among(&self, is_wanted: impl Fn(Dot) -> bool, age: Duration, now: Duration) -> Vec<(Dot, Publication, u32)> {
        let young = self.kept.iter().filter(|it| it.age(now) < age.min(KEPT_TIME) || it.is_pinned(self.pinned_from));
        let wanted = young.filter(|it| is_wanted(it.stamp));
        wanted.map(|it| (it.stamp, it.publication.clone(), it.age(now).as_millis() as u32)).collect()
    }
}
