//! A journal's entry: a place, and the last write of one actor that touched it.

use std::cmp::{Ordering, Reverse};

use cellmesh_crdt::{Blob, Border, Dot, Position, Removal, Span, compare_names, overlap};

/// Rows below this size all count alike.
const SMALL_ROW_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub dot: Dot,
    pub position: Position,
    /// None stands for every key at the position that is stored as one row.
    pub name: Option<Box<Name>>,
    /// How often the row's size doubles that of a small row.
    pub bulk: u8,
}

#[derive(Clone, Debug, Eq)]
pub(crate) struct Name {
    pub key: Blob,
    /// The unit and the part, or none for all of the key. A written unit has an empty part.
    pub item: Option<(Blob, Blob)>,
}

impl Ord for Name {
    fn cmp(&self, other: &Self) -> Ordering {
        compare_names(&self.key, &other.key).then_with(|| match (&self.item, &other.item) {
            (Some(own), Some(other)) => compare_names(&own.0, &other.0).then_with(|| compare_names(&own.1, &other.1)),
            (own, other) => own.is_some().cmp(&other.is_some()),
        })
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Name {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Mark {
    pub fn bulk_of(row_bytes: usize) -> u8 {
        (usize::BITS - (row_bytes / SMALL_ROW_BYTES).leading_zeros()) as u8
    }

    /// The order in a page: by actor, then by place, and the later write first.
    pub fn order(&self, other: &Self) -> Ordering {
        (self.dot.actor, self.position, &self.name, Reverse(self.dot.sequence)).cmp(&(
            other.dot.actor,
            other.position,
            &other.name,
            Reverse(other.dot.sequence),
        ))
    }

    /// Sorts marks for a page, and keeps each actor's last one for each place.
    pub fn settle(marks: &mut Vec<Self>) {
        // Each actor's marks mostly come as a few runs that are in order, which this leaves for a quick merge.
        marks.sort_by_key(|mark| mark.dot.actor);
        marks.sort_by(Self::order);
        marks.dedup_by(|later, earlier| {
            (later.position, later.dot.actor, &later.name) == (earlier.position, earlier.dot.actor, &earlier.name)
        });
    }

    /// What it speaks for.
    pub fn span(&self) -> Span {
        let position = self.position;
        match self.name.as_deref() {
            None => Border::around(position..=position),
            Some(Name { key, item: None }) => Border::around_key(position, key),
            Some(Name { key, item: Some((unit, _)) }) => {
                Border::at(position, key, unit)..Border::At {
                    position,
                    key: key.clone(),
                    unit: Blob::fused(unit, &[0]),
                }
            }
        }
    }

    /// Whether all of it lies at or after the border.
    pub fn follows(&self, border: &Border) -> bool {
        let Border::At { position, key, unit } = border else { return false };
        let (own_key, item) = self.name.as_ref().map_or((&[][..], None), |name| (&name.key, name.item.as_ref()));
        let own_unit = item.map_or(&[][..], |(unit, _)| unit);
        let order = position.cmp(&self.position).then_with(|| compare_names(key, own_key));
        order.then_with(|| compare_names(unit, own_unit)).is_le()
    }

    /// Whether it speaks for one unit, and so cannot reach over a border.
    pub fn is_of_unit(&self) -> bool {
        self.name.as_ref().is_some_and(|name| name.item.is_some())
    }

    pub fn meets(&self, span: &Span) -> bool {
        let (first, last) = positions(span);
        match self.position {
            position if position < first || position > last => false,
            position if first < position && position < last => true,
            _ if self.is_of_unit() => self.follows(&span.start) && !self.follows(&span.end),
            _ => overlap(span, &self.span()).is_some(),
        }
    }

    /// None for a mark that names no key.
    pub fn into_removal(self) -> Option<Removal> {
        let Name { key, item } = *self.name?;
        Some(Removal { position: self.position, key, item, dot: self.dot })
    }
}

impl From<Removal> for Mark {
    fn from(Removal { position, key, item, dot }: Removal) -> Self {
        Self { dot, position, name: Some(Box::new(Name { key, item })), bulk: 0 }
    }
}

/// The positions that a span's borders lie in or just before.
pub(super) fn positions(span: &Span) -> (Position, Position) {
    [&span.start, &span.end].map(|border| border.position().unwrap_or(Position(u64::MAX))).into()
}
