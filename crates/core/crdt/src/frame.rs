//! The one merge primitive: a delta-interval over a span.

use itertools::{EitherOrBoth, Itertools};

use crate::item::{is_count, seek};
use crate::{Border, KeyDelta, Knowledge, Part, Removals, Span, Unit, Vector, Version, Versions, overlap};

/// All that changed in a span between two states of knowledge.
///
/// A frame can be cut between any two units, sent twice, sent late or sent to the wrong cell without harm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Where it applies.
    pub span: Span,
    /// What the receiver must already know there.
    pub base: Vector,
    /// What the sender knew there.
    pub upto: Vector,
    /// Whether it was made from a snapshot. It then lists a removed item only if `removals` names it.
    pub swept: bool,
    /// The touched items with the sender's live versions as of `upto`, sorted by [`KeyDelta::order`].
    pub keys: Vec<KeyDelta>,
    /// Which of the writes between `base` and `upto` removed from which items.
    pub removals: Removals,
}

/// What a frame says of the items of a unit that it does not list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Nothing.
    Listed,
    /// Their versions between `base` and `upto` were removed: see [`Frame::must_scan`].
    Swept,
    /// All their versions that `upto` covers were removed, because the whole key is touched.
    Whole,
}

impl Knowledge {
    /// Whether a frame from `base` to `upto` can be merged all over the span.
    pub fn admits(&self, span: &Span, base: &Vector, upto: &Vector) -> bool {
        self.pieces(span).iter().all(|(_, known)| known.believed_by(upto).covers(base))
    }

    /// The span of each key inside which it changes, in order.
    pub fn cut_keys(&self) -> impl Iterator<Item = Span> {
        self.iter().flat_map(|(stretch, _)| [&stretch.start, &stretch.end]).filter_map(Border::cut_key).dedup()
    }
}

impl Frame {
    /// A frame from history that touches nothing.
    pub fn rise(span: Span, base: Vector, upto: Vector) -> Self {
        Self { span, base, upto, swept: false, keys: Vec::new(), removals: Removals::default() }
    }

    /// Its header alone, with no keys or removals. It must not be merged so.
    #[must_use]
    pub fn bare(&self) -> Self {
        Self { swept: self.swept, ..Self::rise(self.span.clone(), self.base.clone(), self.upto.clone()) }
    }

    /// Whether a receiver with this knowledge may hold a removed version that the frame cannot name.
    pub fn must_scan(&self, known: &Vector) -> bool {
        self.swept && !self.removals.forgotten.is_empty() && !self.base.covers(&known.meet(&self.upto))
    }

    /// The part of this frame that lies in the span, unless that is nothing.
    pub fn within(&self, span: &Span) -> Option<Self> {
        let span = overlap(&self.span, span)?;
        let keys = KeyDelta::all_within(&self.keys, &span).collect();
        let removals = self.removals.between(&span, &self.base, &self.upto);
        Some(Self { span, base: self.base.clone(), upto: self.upto.clone(), swept: self.swept, keys, removals })
    }

    /// Merges the frame's listing of a unit, which may have no parts, into the receiver's state of it.
    ///
    /// `known` is the receiver's knowledge there before the frame, and must cover `base`. Returns the delta to log:
    /// every listed part, changed or not, and every other part that lost a version. If the frame lists all the unit's
    /// [counts](crate::COUNTS), so does that delta: a peer that it is passed on to may hold some that were never here.
    pub fn merge_unit(&self, known: &Vector, mine: &mut Unit, listed: &Unit, reach: Reach) -> Unit {
        let mut touched = Unit::named(listed.name.clone());
        let mut at = 0;
        touched.parts.extend(listed.parts.iter().map(|part| {
            let own = seek(&mine.parts, &mut at, &part.name).map_or(&[][..], |own| &own.versions);
            Part { name: part.name.clone(), versions: self.merge_versions(known, own, &part.versions) }
        }));
        if listed.lists_all_counts() {
            let mut at = 0;
            let is_unlisted = |part: &&Part| is_count(&part.name) && seek(&listed.parts, &mut at, &part.name).is_none();
            let left = |part: &Part| Part {
                name: part.name.clone(),
                versions: self.merge_versions(known, &part.versions, &[]),
            };
            touched.list_all(mine.parts.iter().filter(is_unlisted).map(left));
        }
        if reach != Reach::Listed {
            let removed = |version: &Version| {
                self.upto.has(version.dot) && (reach == Reach::Whole || !self.base.has(version.dot))
            };
            let mut at = 0;
            let loses =
                |part: &&Part| part.versions.iter().any(removed) && seek(&touched.parts, &mut at, &part.name).is_none();
            let losers = Vec::from_iter(mine.parts.iter().filter(loses).map(|part| {
                let versions = part.versions.iter().filter(|version| !removed(version)).cloned().collect();
                Part { name: part.name.clone(), versions }
            }));
            touched.list_all(losers);
        }
        mine.set_all(touched.parts.iter().cloned());
        touched
    }

    /// What [`Self::merge_unit`] makes of a unit whose key it touches whole. Only what survives is copied.
    pub fn merged_whole(&self, known: &Vector, mine: &Unit, listed: &Unit) -> Unit {
        let mut merged = Unit::named(mine.name.clone());
        merged.parts.reserve(mine.parts.len().max(listed.parts.len()));
        for pair in mine.parts.iter().merge_join_by(&listed.parts, |mine, theirs| mine.name.cmp(&theirs.name)) {
            let (own, theirs) = pair.clone().map_any(|own| &own.versions[..], |it| &it.versions[..]).or_default();
            let versions = self.merge_versions(known, own, theirs);
            if !versions.is_empty() {
                merged.parts.push(Part { name: pair.into_left().name.clone(), versions });
            }
        }
        merged
    }

    /// A version survives if both sides have it, or if the side that lacks it has never seen it.
    fn merge_versions(&self, known: &Vector, mine: &[Version], listed: &[Version]) -> Versions {
        if let ([own], [theirs]) = (mine, listed) {
            if own.dot == theirs.dot {
                return [own.clone()].into();
            }
            if self.upto.has(own.dot) && !known.has(theirs.dot) {
                return [theirs.clone()].into();
            }
        }
        let pairs = mine.iter().merge_join_by(listed, |mine, theirs| mine.dot.cmp(&theirs.dot));
        let survivors = pairs.filter_map(|pair| match pair {
            EitherOrBoth::Both(mine, _) => Some(mine),
            EitherOrBoth::Left(mine) => (!self.upto.has(mine.dot)).then_some(mine),
            EitherOrBoth::Right(theirs) => (!known.has(theirs.dot)).then_some(theirs),
        });
        survivors.cloned().collect()
    }
}
