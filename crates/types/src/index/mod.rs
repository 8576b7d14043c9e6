//! What is derived from a key's units and kept beside them in memory: counts, orders and sums.
//!
//! Each index is built when a command first needs it, and then follows every change, local or merged. None is
//! stored or replicated.

mod orders;
mod rank_tree;
mod writers;

use std::any::Any;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closings, Key, Memo, Unit};

pub(crate) use self::orders::{Hashed, Incoming, Scored};
use self::orders::{Order, Placing};
pub(crate) use self::rank_tree::RankTree;
pub(crate) use self::writers::Writers;
use crate::expiry::Survivors;
use crate::kind::{Kind, Tags, for_each_unit, scan_prefix};
use crate::number::Amount;
use crate::value;

/// How many removed numbers may be stepped over in search of a member before it pays to keep a count.
const SKIPPED_UNITS_MAX: usize = 32;

/// The indexes of one key.
#[derive(Default)]
pub(crate) struct Indexes {
    /// A new closing can change what a number is worth, so the indexes hold only for these.
    closings: Closings,
    tags: Option<Tags>,
    counts: [Option<usize>; Kind::ALL.len()],
    by_score: Option<Box<Order<Scored>>>,
    by_hash: Option<Box<Order<Hashed>>>,
    by_target: Option<Box<Order<Incoming>>>,
    writers: Option<Box<Writers>>,
    /// The name of a unit that the deadlines covered when last asked.
    pub(crate) covered_unit: Option<Blob>,
    /// When the key ends though it has no deadline, if that has been worked out.
    pub(crate) own_end_ms: Option<Option<u64>>,
    /// What an expired key still shows.
    pub(crate) survivors: Option<Box<Survivors>>,
    /// The unit name and value of the counter with many runs that was used last.
    pub(crate) counter: Option<Box<(Blob, Amount)>>,
    /// How many random members have been drawn, so that draws within one millisecond differ.
    pub(crate) draws: u64,
}

/// The key's indexes, which start out empty.
pub(crate) fn of(key: &mut dyn Key) -> &mut Indexes {
    let closings = key.closings();
    let memo: &mut dyn Any = &mut **key.memo().get_or_insert_with(|| Box::new(Indexes::default()));
    let indexes: &mut Indexes = memo.downcast_mut().expect("only this module sets a key's memo");
    if indexes.closings != closings {
        *indexes = Indexes { closings, ..Indexes::default() };
    }
    indexes
}

/// The key's indexes, if it has any.
pub(crate) fn existing(key: &mut dyn Key) -> Option<&mut Indexes> {
    key.memo().is_some().then(|| of(key))
}

/// The tags in use. They are remembered for a collection, where finding them may read the disk.
pub(crate) fn tags(key: &mut dyn Key) -> Tags {
    if let Some(tags) = existing(key).and_then(|indexes| indexes.tags) {
        return tags;
    }
    let tags = Tags::read(key);
    if tags.has_collection() {
        of(key).tags = Some(tags);
    }
    tags
}

/// How many members of this type show.
pub(crate) fn count(key: &mut dyn Key, kind: Kind) -> usize {
    if !tags(key).has(kind) {
        return 0;
    }
    of(key).count(kind).unwrap_or_else(|| {
        let (closings, mut count) = (key.closings(), 0);
        for_each_unit(key, &[kind.tag()], |unit| count += usize::from(value::is_visible(unit, &closings)));
        *of(key).counts[kind.ordinal()].insert(count)
    })
}

/// How many members of this type show, up to a limit. Unlike [`count`], it need not read a large collection.
pub(crate) fn count_up_to(key: &mut dyn Key, kind: Kind, limit: usize) -> usize {
    if let Some(count) = existing(key).and_then(|indexes| indexes.count(kind)) {
        return count.min(limit);
    }
    let (closings, mut found, mut skipped) = (key.closings(), 0, 0);
    let has_stopped = scan_prefix(key, &[kind.tag()], |unit| {
        *(if value::is_visible(unit, &closings) { &mut found } else { &mut skipped }) += 1;
        if found < limit && skipped < SKIPPED_UNITS_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    if has_stopped && found == limit { limit } else { count(key, kind).min(limit) }
}

/// A ranked list in order of rank.
pub(crate) fn by_score(key: &mut dyn Key) -> &RankTree<Scored> {
    order(key, Kind::Ranked, |indexes| &mut indexes.by_score)
}

/// A collection's members in the order that scans follow.
pub(crate) fn by_hash(key: &mut dyn Key, kind: Kind) -> &RankTree<Hashed> {
    order(key, kind, |indexes| &mut indexes.by_hash)
}

/// A graph's edges by the node that they lead to.
pub(crate) fn by_target(key: &mut dyn Key) -> &RankTree<Incoming> {
    order(key, Kind::Graph, |indexes| &mut indexes.by_target)
}

pub(crate) fn writers(key: &mut dyn Key) -> &Writers {
    let actor = key.actor();
    let kept = of(key).writers.take().filter(|writers| writers.actor == actor);
    let writers = kept.unwrap_or_else(|| Box::new(Writers::read(key)));
    of(key).writers.insert(writers)
}

fn order<T: Placing>(
    key: &mut dyn Key,
    kind: Kind,
    slot: fn(&mut Indexes) -> &mut Option<Box<Order<T>>>,
) -> &RankTree<T> {
    let kept = slot(of(key)).take().filter(|order| order.kind == kind);
    let order = kept.unwrap_or_else(|| Order::read(key, kind));
    &slot(of(key)).insert(order).tree
}

impl Indexes {
    /// How many members of this type show, if they have been counted.
    pub(crate) fn count(&self, kind: Kind) -> Option<usize> {
        let in_order = || self.by_hash.as_ref().filter(|order| order.kind == kind).map(|order| order.tree.len());
        self.counts[kind.ordinal()].or_else(in_order)
    }

    /// The count that this unit adds to, if it shows and that count is kept.
    fn count_with(&mut self, unit: &Unit) -> Option<&mut usize> {
        self.counts[Kind::of(unit)?.ordinal()].as_mut().filter(|_| value::is_visible(unit, &self.closings))
    }
}

impl Memo for Indexes {
    fn before_change(&mut self, unit: &Unit) {
        self.survivors = None;
        self.counter.take_if(|counter| counter.0 == unit.name);
        self.count_with(unit).into_iter().for_each(|count| *count -= 1);
        self.by_score.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
        self.by_hash.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
        self.by_target.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
    }

    fn after_change(&mut self, unit: &Unit) {
        // A write made here keeps that time, but a merge or a removal may not.
        let versions = || unit.parts.iter().flat_map(|part| &part.versions);
        self.own_end_ms.take_if(|_| !versions().any(|version| version.dot.is_pending()));
        self.tags.iter_mut().for_each(|tags| tags.add(&unit.name));
        self.count_with(unit).into_iter().for_each(|count| *count += 1);
        self.by_score.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.by_hash.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.by_target.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.writers.iter_mut().for_each(|writers| writers.note(unit));
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.by_score.as_ref().map_or(0, |order| order.memory_bytes())
            + self.by_hash.as_ref().map_or(0, |order| order.memory_bytes())
            + self.by_target.as_ref().map_or(0, |order| order.memory_bytes())
            + self.writers.as_ref().map_or(0, |writers| writers.len() * 2 * size_of::<Blob>())
            + self.survivors.as_ref().map_or(0, |survivors| survivors.key.units().len() * size_of::<Unit>())
    }
}
