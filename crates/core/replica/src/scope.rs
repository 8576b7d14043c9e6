//! What the cell serves and accepts, who writes, and the changes to knowledge that touch no item.

use std::sync::Arc;

use cellmesh_crdt::{
    Actor, Border, Closings, Dot, Knowledge, Position, RING, Span, Spans, Vector, overlap, probe, without,
};
use parking_lot::MutexGuard;

use crate::cache::Epoch;
use crate::cache::shard::Shard;
use crate::closings::ClosingIndex;
use crate::log::entry::{Head, WrittenRange};
use crate::log::tail::Rises;
use crate::pairing::Turn;
use crate::{Access, Lsn, Note, Positions, Refusal, Replica};

/// The note with the actor and the spans that it serves.
const SERVED: &[u8] = b"replica/served";

/// What a command must know of its keys' surroundings. It changes only while every shard is locked.
#[derive(Clone)]
pub(crate) struct Layout {
    actor: Actor,
    /// The served map ranges in order, each with its latest collection round.
    served: Vec<(Positions, u64)>,
    /// The served spans that only the cell's own upkeep may use yet.
    held_back: Spans,
    /// The dropped ranges whose rows the store may still have, each with the epoch that deletes them.
    pub dropped: Vec<(Positions, Epoch)>,
    /// The range whose rows are being [ingested](Replica::ingest), and whose knowledge has yet to rise.
    pub arriving: Option<Positions>,
    pub closings: ClosingIndex,
}

/// The served range that a key lies in.
pub(crate) struct Served {
    pub actor: Actor,
    pub index: usize,
    pub range: WrittenRange,
    pub round: u64,
    pub closings: Closings,
}

impl Layout {
    pub fn new(actor: Actor) -> Self {
        Self {
            actor,
            served: Vec::new(),
            held_back: Spans::new(),
            dropped: Vec::new(),
            arriving: None,
            closings: ClosingIndex::default(),
        }
    }

    pub fn served(&self, position: Position, key: &[u8], access: Access) -> Option<Served> {
        let is_held_back = !self.held_back.is_empty() && self.held_back.contains(&Border::before(position));
        if is_held_back && !matches!(access, Access::Upkeep | Access::Relay) {
            return None;
        }
        let index = self.served.partition_point(|(range, _)| *range.end() < position);
        let unserved = (access == Access::Relay).then_some((position..=position, 0));
        let (range, round) =
            self.served.get(index).filter(|(range, _)| range.contains(&position)).or(unserved.as_ref())?;
        let range = WrittenRange { first: range.start().0, last: range.end().0 };
        Some(Served { actor: self.actor, index, range, round: *round, closings: self.closings.of_key(position, key) })
    }

    /// Whether the store's rows at this position are left over from before a drop, or ahead of their knowledge.
    pub fn hides(&self, position: Position, stored: Epoch) -> bool {
        self.dropped.iter().any(|(range, epoch)| *epoch > stored && range.contains(&position))
            || self.arriving.as_ref().is_some_and(|range| range.contains(&position))
    }

    pub fn serves_any(&self, range: &Positions) -> bool {
        self.rounds_over(&Border::around(range.clone())).next().is_some()
    }

    fn served_spans(&self) -> Spans {
        self.served.iter().map(|(range, _)| Border::around(range.clone())).collect()
    }

    fn rounds_over(&self, span: &Span) -> impl Iterator<Item = u64> {
        self.served.iter().filter(|(range, _)| meets(range, span)).map(|(_, round)| *round)
    }
}

fn meets(range: &Positions, span: &Span) -> bool {
    overlap(&Border::around(range.clone()), span).is_some()
}

pub(crate) fn change_layout(shards: &mut [MutexGuard<Shard>], change: impl FnOnce(&mut Layout)) {
    let mut layout = Layout::clone(&shards[0].ledger.layout);
    change(&mut layout);
    let layout = Arc::new(layout);
    shards.iter_mut().for_each(|shard| shard.ledger.layout = layout.clone());
}

impl Replica {
    /// Sets the map ranges whose keys commands may use. They must not overlap. At first there are none.
    ///
    /// A write raises the cell's own entry over its range. Once this returns, no write lands outside them.
    pub fn set_served(&self, mut ranges: Vec<Positions>) {
        ranges.sort_unstable_by_key(|range| *range.start());
        assert!(ranges.is_sorted_by(|left, right| left.end() < right.start()), "served ranges overlap");
        let mut shards = self.cache.lock_all();
        let knowledge = self.lock_knowledge();
        self.log.lock_tail().rises = Rises::over(ranges.iter().cloned());
        change_layout(&mut shards, |layout| {
            let with_round = |range: Positions| {
                let span = Border::around(range.clone());
                let known = knowledge.pieces(&span).into_iter().map(|(_, vector)| vector.get(Actor::ROUND));
                let round = known.chain(layout.rounds_over(&span)).max().unwrap_or(0);
                (range, round)
            };
            layout.served = ranges.into_iter().map(with_round).collect();
        });
        self.note_served(&shards[0].ledger.layout);
    }

    /// The same, but no client sees a range that is new until `prepare` has run.
    pub(crate) fn set_served_after(&self, ranges: Vec<Positions>, prepare: impl FnOnce()) {
        change_layout(&mut self.cache.lock_all(), |layout| {
            layout.held_back = layout.served_spans().gaps(&RING).collect()
        });
        self.set_served(ranges);
        prepare();
        change_layout(&mut self.cache.lock_all(), |layout| layout.held_back.clear());
    }

    /// Sets the spans that frames are accepted for, once they are not [reserved](Self::reserved). At first there are none.
    ///
    /// It waits for the merges under way, so once it returns no merge lands outside them.
    pub fn set_accepted(&self, spans: Spans) {
        self.release_reserved(&without(&self.reserved(), &spans));
        for span in without(&self.accepted(), &spans) {
            let _merges_paused = self.span_lock.lock(&span);
            self.accepted.write().remove(span);
        }
        let reserved = self.reserved.lock();
        *self.accepted.write() = without(&spans, &reserved);
    }

    /// The spans that frames are accepted for.
    pub fn accepted(&self) -> Spans {
        self.accepted.read().clone()
    }

    /// The spans that were last [set](Self::set_accepted), whether they are still reserved or not.
    pub fn kept(&self) -> Spans {
        let reserved = self.reserved.lock();
        &*reserved | &*self.accepted.read()
    }

    /// Makes all later writes in the name of a new actor, as a cell must before it serves a range that it dropped.
    pub fn renew_actor(&self, actor: Actor) {
        let mut shards = self.cache.lock_all();
        // An actor that ended with a different entry in each range would keep them apart for ever.
        self.raise_own_entry_over(&shards[0].ledger.layout);
        let mut tail = self.log.lock_tail();
        let last = std::mem::replace(&mut tail.last_dot, Dot { actor, sequence: 0 });
        tail.ended.push(last);
        self.last_writes.end_actor(last);
        self.actor.store(actor.0, std::sync::atomic::Ordering::Release);
        drop(tail);
        change_layout(&mut shards, |layout| layout.actor = actor);
        self.note_served(&shards[0].ledger.layout);
    }

    /// Tells the next run where this actor's writes are all here. Even a full disk must take this note, since a drop
    /// may follow.
    fn note_served(&self, layout: &Layout) {
        self.log_notes(vec![Note::encoding(SERVED, &(layout.actor, layout.served_spans()))]);
    }

    /// Raises the last run's entry over all that it served, as it would have done itself had it lived. Otherwise each
    /// crash would leave one more difference between neighbouring ranges, for ever.
    ///
    /// It must come before any merge, while the actor's highest dot here is still one that this disk's log had.
    pub(crate) fn finish_last_run(&self) -> Result<(), Refusal> {
        let Some((actor, served)) = self.decoded_note::<(Actor, Spans)>(SERVED)? else { return Ok(()) };
        let withheld = self.withheld_writes()?.spans();
        let mut knowledge = self.lock_knowledge();
        let sequence = knowledge.iter().map(|(_, vector)| vector.get(actor)).max().unwrap_or(0);
        for span in without(&served, &withheld) {
            self.raise(&mut knowledge, span, Dot { actor, sequence });
        }
        self.log_notes(vec![Note { name: SERVED.into(), value: None }]);
        Ok(())
    }

    /// Raises the cell's own entry over all that it serves, so that neighbouring knowledge coalesces.
    ///
    /// Call it now and then. It logs nothing if there was no write since the last call.
    pub fn raise_own_entry(&self) -> Result<(), Refusal> {
        self.check_reserve_for_notes()?;
        // Any one shard keeps the layout from changing.
        self.raise_own_entry_over(&self.cache.lock(Position(0)).ledger.layout);
        Ok(())
    }

    fn raise_own_entry_over(&self, layout: &Layout) {
        let dot = self.last_dot();
        let mut knowledge = self.lock_knowledge();
        for span in layout.served_spans() {
            self.raise(&mut knowledge, span, dot);
        }
    }

    /// Adds a collection round to the knowledge over a span.
    pub fn open_round(&self, span: &Span, round: u64) -> Result<Lsn, Refusal> {
        self.check_reserve_for_notes()?;
        let _merges_paused = self.span_lock.lock(span);
        self.hear_of_round(span, round);
        self.raise(&mut self.lock_knowledge(), span.clone(), Dot { actor: Actor::ROUND, sequence: round });
        // A range that began to be served between the two steps took its round from the knowledge before.
        self.hear_of_round(span, round);
        Ok(self.appended())
    }

    pub(crate) fn raise(&self, knowledge: &mut Knowledge, span: Span, dot: Dot) {
        let vector = Vector::from_iter([dot]);
        if !knowledge.covers(&span, &vector) {
            knowledge.raise(&span, &vector);
            self.log.append_head(self.log.lock_tail(), &Head::Raise { span, dot });
        }
    }

    /// Tells commands of a round. It must come before the knowledge shows the round, so that no run of an earlier
    /// round is extended after a report has named this one.
    pub(crate) fn hear_of_round(&self, span: &Span, round: u64) {
        let is_news = |layout: &Layout| layout.rounds_over(span).any(|known| known < round);
        if round > 0 && is_news(&self.cache.lock(Position(0)).ledger.layout) {
            change_layout(&mut self.cache.lock_all(), |layout| {
                let within = layout.served.iter_mut().filter(|(range, _)| meets(range, span));
                within.for_each(|(_, known)| *known = round.max(*known));
            });
        }
    }

    /// Deletes all data and knowledge in a range that is not served, and saves the notes in the same entry.
    pub fn drop_range(&self, positions: Positions, mut notes: Vec<Note>) -> Result<Lsn, Refusal> {
        // A drop is let through on a full disk, since it is a way to make room.
        self.health.check_not_stopped()?;
        probe!("a range is dropped");
        let span = Border::around(positions.clone());
        let _merges_paused = self.span_lock.lock(&span);
        notes.extend(self.unstage(&span));
        self.turn_over((&positions, Turn::Dropped), |mut knowledge| {
            knowledge.set(span.clone(), Vector::default());
            let mut unstored_notes = self.notes.lock();
            let head = Head::Drop { positions: positions.clone(), notes: notes.clone() };
            let lsn = self.log.append_head(self.log.lock_tail(), &head).lsn;
            unstored_notes.record(notes, lsn);
            drop((unstored_notes, knowledge));
            self.forget_homed(&span);
            self.forget_lost(&positions).map(|()| lsn)
        })
    }

    /// Whether the store still has rows in the span from before a drop.
    pub(crate) fn has_unstored_drop(&self, span: &Span) -> bool {
        let stored = self.cache.stored_epoch();
        let is_unstored = |(range, deleted_in): &(Positions, Epoch)| *deleted_in > stored && meets(range, span);
        self.cache.lock(Position(0)).ledger.layout.dropped.iter().any(is_unstored)
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::Now;

    use super::*;
    use crate::Config;
    use crate::memory::MemoryDisk;

    #[test]
    fn a_new_range_is_kept_from_clients_until_it_is_prepared() {
        let replica = MemoryDisk::default().open(Config::default(), Actor(1)).unwrap();
        let [old, new] = [b"old", b"new"].map(|key| Position::of(key)..=Position::of(key));
        let runs = |key: &[u8], access| replica.execute(&[key], access, Now::default(), |_, _| ()).is_ok();
        replica.set_served(vec![old.clone()]);
        replica.set_served_after(vec![old, new], || {
            assert!(runs(b"old", Access::Read) && runs(b"new", Access::Upkeep) && !runs(b"new", Access::Read));
        });
        assert!(runs(b"new", Access::Read));
    }

    #[test]
    fn a_range_leaves_the_cache_before_all_keys_are_locked_and_latecomers_follow() {
        let replica = MemoryDisk::default().open(Config::default(), Actor(1)).unwrap();
        let (cache, at) = (&replica.cache, Position::of(b"key"));
        let load = |key: &[u8]| drop(cache.lock(Position::of(key)).open(cache, Position::of(key), key, None));
        let is_cached = |key: &[u8]| cache.lock(Position::of(key)).has_position(Position::of(key));
        [b"key", b"far"].iter().for_each(|key| load(*key));
        cache.sift(&(at..=at));
        assert!(!is_cached(b"key") && is_cached(b"far"));
        load(b"key");
        assert!(is_cached(b"key"));
        cache.forget(&mut cache.lock_all(), &(at..=at));
        assert!(!is_cached(b"key") && is_cached(b"far"));
    }
}
