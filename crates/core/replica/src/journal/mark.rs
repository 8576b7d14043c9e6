//! A journal's entry: a place, and the last write of one actor that touched it.

use std::cmp::{Ordering, Reverse};

use cellmesh_crdt::{Blob, Border, Dot, Position, Removal, Span, overlap};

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

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub key: Blob,
    /// The unit and the part, or none for all of the key. A written unit has an empty part.
    pub item: Option<(Blob, Blob)>,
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

    pub fn meets(&self, span: &Span) -> bool {
        let (first, last) = positions(span);
        match self.position {
            position if position < first || position > last => false,
            position if first < position && position < last => true,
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
