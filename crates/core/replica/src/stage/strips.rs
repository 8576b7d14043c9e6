//! What is staged of one key, and which of that makes a whole state. Nothing here touches the replica.

use std::collections::BTreeMap;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Dot, Frame, Knowledge, Span, Vector};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Source;

/// Pieces that lie side by side, and differ only in their items. A sweep of any size makes one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Strip {
    pub span: Span,
    pub base: Vector,
    pub upto: Vector,
    pub swept: bool,
    /// The number of its [`Source`].
    pub source: u64,
    pub piece_count: u64,
    /// The size of their notes.
    pub bytes: u64,
    /// When the last of them came, by this cell's clock.
    pub saved_ms: u64,
    /// Whether it is part of a whole state that is being merged. Once that is logged, the merge outlasts a crash.
    pub is_chosen: bool,
}

impl Strip {
    /// One with no pieces yet, which the frame would begin.
    pub fn before(frame: &Frame, source: Source) -> Self {
        let Frame { span, base, upto, swept, .. } = frame;
        let (span, base, upto) = (span.start.clone()..span.start.clone(), base.clone(), upto.clone());
        Self {
            span,
            base,
            upto,
            swept: *swept,
            source: source.0,
            piece_count: 0,
            bytes: 0,
            saved_ms: 0,
            is_chosen: false,
        }
    }

    fn is_like(&self, frame: &Frame) -> bool {
        (&self.base, &self.upto, self.swept) == (&frame.base, &frame.upto, frame.swept)
    }

    /// Whether a replica with this knowledge could merge it.
    pub fn builds_on(&self, known: &Knowledge) -> bool {
        known.admits(&self.span, &self.base, &self.upto)
    }
}

/// The strips of one key by their ids, and so in the order in which they began.
#[derive(Default)]
pub(super) struct Strips {
    all: BTreeMap<u64, Strip>,
    /// What they would add to the knowledge, whole or not.
    reach: Knowledge,
    /// What each sender has for only a part of the key: see [`uneven_part`].
    uneven: BTreeMap<Source, Knowledge>,
}

impl Strips {
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Strip)> {
        self.all.iter().map(|(id, strip)| (*id, strip))
    }

    pub fn chosen(&self) -> impl Iterator<Item = (u64, &Strip)> {
        self.iter().filter(|(_, strip)| strip.is_chosen)
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn reach(&self) -> &Knowledge {
        &self.reach
    }

    /// Whether a strip has all of this piece already.
    pub fn has(&self, piece: &Frame) -> bool {
        let holds = |span: &Span| span.start <= piece.span.start && piece.span.end <= span.end;
        self.reach.covers(&piece.span, &piece.upto) && self.all.values().any(|it| holds(&it.span) && it.is_like(piece))
    }

    /// The strip that the piece goes on from, if there is one.
    pub fn continued_by(&self, piece: &Frame, source: Source) -> Option<(u64, &Strip)> {
        let (id, last) = self.all.iter().rfind(|(_, strip)| strip.source == source.0 && !strip.is_chosen)?;
        (last.span.end == piece.span.start && last.is_like(piece)).then_some((*id, last))
    }

    pub fn set(&mut self, id: u64, strip: Strip) {
        self.reach.raise(&strip.span, &strip.upto);
        self.all.insert(id, strip);
    }

    /// Only for a strip that the replica has merged, since the reach stays.
    pub fn remove(&mut self, id: u64) {
        self.all.remove(&id);
    }

    /// Takes out those that a replica with this knowledge has no use for: it has them, or lacks what they build on.
    pub fn prune(&mut self, known: &Knowledge) -> Vec<(u64, Strip)> {
        let news = self.iter().filter(|(_, strip)| !known.covers(&strip.span, &strip.upto));
        let (usable, _) = self.chain(known, news.map(|(id, _)| id).collect());
        self.take_if(|id, _| usable.binary_search(&id).is_err())
    }

    /// The senders whose last piece came at a time that is chosen.
    pub fn senders_last_heard(&self, is_chosen: impl Fn(u64) -> bool) -> Vec<u64> {
        let last_ms = self.all.values().map(|strip| (strip.source, strip.saved_ms)).into_grouping_map().max();
        last_ms.into_iter().filter(|(_, last_ms)| is_chosen(*last_ms)).map(|(source, _)| source).collect()
    }

    pub fn take_if(&mut self, is_taken: impl Fn(u64, &Strip) -> bool) -> Vec<(u64, Strip)> {
        let taken = Vec::from_iter(self.all.extract_if(.., |id, strip| is_taken(*id, strip)));
        if !taken.is_empty() {
            self.reach = Knowledge::default();
            self.all.values().for_each(|strip| self.reach.raise(&strip.span, &strip.upto));
        }
        taken
    }

    pub fn set_uneven(&mut self, source: Source, uneven: Knowledge) {
        self.uneven.insert(source, uneven);
    }

    /// The most strips that leave no write in only a part of the key, when they are merged together.
    ///
    /// One that brings such a write is left out. Others may have built on it or needed it, so that is repeated.
    pub fn whole(&self, key: &Span, known: &Knowledge) -> Vec<u64> {
        if known.covers(key, &self.level(key, &Knowledge::joined([known, &self.reach]))) {
            return Vec::new();
        }
        let mut ids = Vec::from_iter(self.all.keys().copied());
        loop {
            let (mut usable, mut after) = self.chain(known, ids);
            let (count, level) = (usable.len(), self.level(key, &after));
            after.clone_from(known);
            after.raise(key, &level);
            usable.retain(|id| after.covers(&self.all[id].span, &self.all[id].upto));
            if usable.len() == count {
                return usable;
            }
            ids = usable;
        }
    }

    /// The writes that this knowledge has all over the key, or as far as some sender has them.
    fn level(&self, key: &Span, known: &Knowledge) -> Vector {
        if planted::on(Bug::TornKey) {
            return known.most(key);
        }
        let complete = self.uneven.values().filter(|uneven| known.covers_all(uneven));
        complete.fold(known.least(key), |level, uneven| level.join(&uneven.most(key)))
    }

    /// Those of the strips that can be merged one after the other, in order of id, and the knowledge after that.
    fn chain(&self, known: &Knowledge, mut left: Vec<u64>) -> (Vec<u64>, Knowledge) {
        let (mut usable, mut after) = (Vec::new(), known.clone());
        loop {
            let count = usable.len();
            usable.extend(left.extract_if(.., |id| {
                let strip = &self.all[id];
                strip.builds_on(&after).then(|| after.raise(&strip.span, &strip.upto)).is_some()
            }));
            if usable.len() == count {
                usable.sort_unstable();
                return (usable, after);
            }
        }
    }

    /// How far each sender's strips have got. Each vector covers all the strips that it rests on, so a cell that covers
    /// it can go on from there.
    pub fn progress(&self, known: &Knowledge) -> Vec<Knowledge> {
        let mut by_source = BTreeMap::<u64, Knowledge>::new();
        for strip in self.all.values() {
            // A sweep that needs no other strip begins anew: its sender may have gone back to an older disk.
            let (nothing, own) = (Knowledge::default(), by_source.get(&strip.source));
            let footing = (strip.swept.then_some(&nothing).into_iter().chain(own).chain([&nothing]))
                .chain(by_source.values())
                .find(|footing| strip.builds_on(&Knowledge::joined([known, footing])));
            let pieces = footing.map(|footing| footing.pieces(&strip.span)).unwrap_or_default();
            let own = by_source.entry(strip.source).or_default();
            pieces.into_iter().for_each(|(span, below)| own.set(span, below.join(&strip.upto)));
        }
        by_source.into_values().collect()
    }
}

/// A key's knowledge of just those actors whose entries differ from place to place in it. It is empty for a whole key.
pub(super) fn uneven_part(key: &Span, known: &Knowledge) -> Knowledge {
    let (most, least) = (known.most(key), known.least(key));
    let actors = Vec::from_iter(most.beyond(&least).map(|dot| dot.actor));
    let entries = |vector: &Vector| actors.iter().map(|&actor| Dot { actor, sequence: vector.get(actor) }).collect();
    Vec::from_iter(known.pieces(key).into_iter().map(|(span, vector)| (span, entries(&vector)))).into()
}
