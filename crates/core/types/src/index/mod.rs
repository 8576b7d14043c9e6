//! What is derived from a key's units: counts, orders and sums. None of it is replicated.
//!
//! A large key has its counts, ranks and reverse edges [`stored`]. Any other index is built in memory when a command
//! first needs it, and then follows every change, local or merged.

mod cursors;
mod milestones;
mod orders;
mod rank_tree;
mod ranking;
mod remains;
mod sorted;
mod stored;
mod writers;

use std::any::Any;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closings, Key, Memo, Unit, Vector};

use self::cursors::Cursors;
pub(crate) use self::cursors::resume;
use self::milestones::Milestones;
pub(crate) use self::orders::Scored;
use self::orders::{Hashed, Incoming, Order, Placing};
pub(crate) use self::rank_tree::RankTree;
pub(crate) use self::ranking::{Border, Ranking};
pub(crate) use self::remains::{Occupied, few_members, few_occupied, is_occupied, note_vacancy};
pub(crate) use self::sorted::sorted;
pub use self::stored::derive;
pub(crate) use self::stored::{has_sealed_member, numbered_count, occupied_sealed_members};
pub(crate) use self::writers::Writers;
use crate::erasure::ERASURE_UNIT;
use crate::expiry::{Searches, Survivors};
use crate::kind::{Kind, Tags, for_each_unit, scan_prefix};
use crate::number::{self, Amount};
use crate::screened::Screening;
use crate::stream::backlog::Remembered;
use crate::{json, value};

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
    /// In place of that order, in a large key.
    milestones: Option<Box<Milestones>>,
    by_target: Option<Box<Order<Incoming>>>,
    sorted: Option<Box<sorted::InMemory>>,
    pub(crate) stream: Option<Box<Remembered>>,
    writers: Option<Box<Writers>>,
    occupied: Option<Box<Occupied>>,
    /// Whether the closings give some unit another worth than the stored index does, if that has been looked into.
    has_misjudged_unit: Option<bool>,
    pub(crate) cursors: Option<Box<Cursors>>,
    /// What the deadlines covered when last asked.
    pub(crate) searches: Searches,
    /// What an expired key still shows.
    pub(crate) survivors: Option<Box<Survivors>>,
    /// The indexes of a screened key, as it shows.
    pub(crate) screening: Option<Box<Screening>>,
    /// The unit name and value of the counter with many runs that was used last.
    pub(crate) counter: Option<Box<(Blob, Amount)>>,
    /// The lengths of a document's much edited arrays, and the like.
    pub(crate) document: Option<Box<json::Counts>>,
    pub(crate) finished: json::Finished,
    /// How many random members have been drawn, so that draws within one millisecond differ.
    pub(crate) draws: u64,
}

/// The key's indexes, which start out empty.
pub(crate) fn of(key: &mut dyn Key) -> &mut Indexes {
    let closings = key.closings();
    let memo: &mut dyn Any = &mut **key.memo().get_or_insert_with(|| Box::new(Indexes::default()));
    let indexes: &mut Indexes = memo.downcast_mut().expect("only this module sets a key's memo");
    if indexes.closings != closings {
        *indexes = Indexes { closings, cursors: indexes.cursors.take(), ..Indexes::default() };
    }
    indexes
}

/// New indexes of a key that has no other tags than these.
pub(crate) fn with_tags(tags: Tags, closings: Closings) -> Box<dyn Memo> {
    Box::new(Indexes { closings, tags: Some(tags), ..Indexes::default() })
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
    let tags = stored::tags(key).unwrap_or_else(|| Tags::read(key));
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
    key.ensure_index();
    known_count(key, kind).unwrap_or_else(|| {
        let (closings, mut count) = (key.closings(), 0);
        for_each_unit(key, &[kind.tag()], |unit| count += usize::from(value::is_visible(unit, &closings)));
        *of(key).counts[kind.ordinal()].insert(count)
    })
}

/// How many members of this type show, if that is known without reading them.
pub(crate) fn known_count(key: &mut dyn Key, kind: Kind) -> Option<usize> {
    stored::trusted(key).map(|index| stored::count(index, kind)).or_else(|| existing(key)?.count(kind))
}

/// How many members of this type show, up to a limit. Unlike [`count`], it need not read a large collection.
pub(crate) fn count_up_to(key: &mut dyn Key, kind: Kind, limit: usize) -> usize {
    if let Some(count) = known_count(key, kind) {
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
pub(crate) fn by_score(key: &mut dyn Key) -> Ranking<'_> {
    key.ensure_index();
    match stored::trusted(key).is_some() {
        true => Ranking::Stored(key),
        false => Ranking::InMemory(order(key, Kind::Ranked, |indexes| &mut indexes.by_score)),
    }
}

/// Numbers a collection's members in some order, and returns those whose numbers are chosen, given their count.
pub(crate) fn pick(key: &mut dyn Key, kind: Kind, choose: impl FnOnce(usize) -> Vec<usize>) -> Vec<Blob> {
    key.ensure_index();
    if key.index().is_none() {
        let order = order(key, kind, |indexes| &mut indexes.by_hash);
        let chosen = choose(order.len()).into_iter().flat_map(|number| order.range(number..number + 1));
        return chosen.map(|item| item.member.clone()).collect();
    }
    if let Some(names) = few_members(key, kind) {
        return choose(names.len()).into_iter().map(|number| names[number].slice(1..)).collect();
    }
    let numbers = choose(count(key, kind));
    let kept = of(key).milestones.take().filter(|milestones| milestones.kind == kind);
    let mut milestones = kept.unwrap_or_else(|| Milestones::read(key, kind));
    let members = milestones.members(key, &numbers);
    of(key).milestones = Some(milestones);
    members
}

/// The nodes that lead to this one, with the weights, in byte order.
pub(crate) fn incoming(key: &mut dyn Key, node: &[u8]) -> Vec<(Blob, f64)> {
    key.ensure_index();
    if let Some(index) = key.index() {
        return stored::incoming(index, node);
    }
    let order = order(key, Kind::Graph, |indexes| &mut indexes.by_target);
    let edges = order.range(order.partition_point(|edge| *edge.to < *node)..order.len());
    let edges = edges.take_while(|edge| *edge.to == *node);
    edges.map(|edge| (edge.from.clone(), f64::from_bits(edge.weight_bits))).collect()
}

/// The highest dot of each writer of a large key that holds no parts of numbers.
pub(crate) fn plain_writers(key: &mut dyn Key) -> Option<Vector> {
    let has_numbers = tags(key).kinds().any(Kind::has_numbers) && stored::numbered(key, 0).is_none();
    key.index().filter(|_| !has_numbers).map(|index| index.writers())
}

/// Visits the units that hold parts of numbers.
pub(crate) fn for_each_numbered(key: &mut dyn Key, tags: Tags, mut visit: impl FnMut(&Unit)) {
    /// One lookup costs about as much as stepping over this many members.
    const STEPS_PER_LOOKUP: usize = 16;
    let kinds = || tags.kinds().filter(|kind| kind.has_numbers());
    let units = key.index().map(|index| kinds().map(|kind| index.tally(stored::tally_of(kind))).sum::<usize>());
    let few = units.filter(|units| *units > 0).and_then(|units| stored::numbered(key, units / STEPS_PER_LOOKUP));
    if let Some(names) = few {
        return names.iter().for_each(|name| key.unit(name).into_iter().for_each(&mut visit));
    }
    for kind in kinds() {
        for_each_unit(key, &[kind.tag()], |unit| {
            if !number::number_parts(unit).is_empty() {
                visit(unit);
            }
        });
    }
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
    fn count(&self, kind: Kind) -> Option<usize> {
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
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(&unit.name));
        self.survivors.take_if(|survivors| survivors.is_far_behind());
        self.screening.take_if(|_| *unit.name == *ERASURE_UNIT);
        self.screening.iter_mut().for_each(|screening| screening.before_change(unit, &self.closings));
        if Kind::of(unit) == Some(Kind::Document) {
            self.document = None;
            self.finished.forget();
        }
        self.counter.take_if(|counter| counter.0 == unit.name);
        self.count_with(unit).into_iter().for_each(|count| *count -= 1);
        self.by_score.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
        self.by_hash.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
        self.milestones.iter_mut().for_each(|milestones| milestones.count(unit, &self.closings, -1));
        self.by_target.iter_mut().for_each(|order| order.before_change(unit, &self.closings));
        self.sorted.iter_mut().for_each(|sorted| sorted.before_change(unit));
    }

    fn after_change(&mut self, unit: &Unit) {
        self.has_misjudged_unit.iter_mut().for_each(|found| *found |= stored::is_misjudged(unit, &self.closings));
        self.tags.iter_mut().for_each(|tags| tags.add(&unit.name));
        self.count_with(unit).into_iter().for_each(|count| *count += 1);
        self.by_score.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.by_hash.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.milestones.iter_mut().for_each(|milestones| milestones.count(unit, &self.closings, 1));
        self.by_target.iter_mut().for_each(|order| order.after_change(unit, &self.closings));
        self.sorted.iter_mut().for_each(|sorted| sorted.after_change(unit));
        self.stream.iter_mut().for_each(|stream| stream.after_change(unit));
        self.writers.iter_mut().for_each(|writers| writers.note(unit));
        self.screening.iter_mut().for_each(|screening| screening.after_change(unit, &self.closings));
        self.searches.after_change(unit, &self.closings);
        self.occupied.take_if(|occupied| !occupied.note(unit));
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.by_score.as_ref().map_or(0, |order| order.memory_bytes())
            + self.by_hash.as_ref().map_or(0, |order| order.memory_bytes())
            + self.milestones.as_ref().map_or(0, |milestones| milestones.memory_bytes())
            + self.by_target.as_ref().map_or(0, |order| order.memory_bytes())
            + self.sorted.as_ref().map_or(0, |sorted| sorted.memory_bytes())
            + self.stream.as_ref().map_or(0, |stream| stream.memory_bytes())
            + self.writers.as_ref().map_or(0, |writers| writers.len() * 2 * size_of::<Blob>())
            + self.occupied.as_ref().map_or(0, |occupied| occupied.len() * 2 * size_of::<Blob>())
            + self.cursors.as_ref().map_or(0, |cursors| cursors.len() * 2 * size_of::<Blob>())
            + self.document.as_ref().map_or(0, |counts| counts.len() * 4 * size_of::<Blob>())
            + self.finished.memory_bytes()
            + self.screening.as_ref().map_or(0, |screening| screening.memory_bytes())
            + self.survivors.as_ref().map_or(0, |survivors| survivors.memory_bytes())
    }
}
