//! A ranked list in order of rank, whether that order is stored or in memory.

use std::ops::Range;

use cellmesh_crdt::Key;

use super::{RankTree, Scored, stored};
use crate::kind::Kind;

pub(crate) enum Ranking<'a> {
    InMemory(&'a RankTree<Scored>),
    /// A key that has an index.
    Stored(&'a mut dyn Key),
}

/// A place between two members.
pub(crate) enum Border<'a> {
    Start,
    End,
    Score {
        score: f64,
        is_after: bool,
    },
    /// As in Redis, this means something only if all scores are equal.
    Bytes {
        bytes: &'a [u8],
        is_after: bool,
    },
    /// Just before this member.
    Member(&'a Scored),
}

impl Ranking<'_> {
    pub(crate) fn size(&mut self) -> usize {
        match self {
            Self::InMemory(tree) => tree.len(),
            Self::Stored(key) => key.index().map_or(0, |index| stored::count(index, Kind::Ranked)),
        }
    }

    /// The members with these ranks, which must all exist.
    pub(crate) fn range(&mut self, ranks: Range<usize>) -> Vec<Scored> {
        match self {
            Self::InMemory(tree) => {
                let mut items = Vec::with_capacity(ranks.len());
                items.extend(tree.range(ranks).cloned());
                items
            }
            Self::Stored(key) => stored::scored(*key, ranks),
        }
    }

    /// How many members lie before the border.
    pub(crate) fn rank(&mut self, border: &Border) -> usize {
        let size = self.size();
        let key = match self {
            Self::InMemory(tree) => return tree.partition_point(|item| border.is_after(item)),
            Self::Stored(key) => key,
        };
        let entry = match *border {
            Border::Start => return 0,
            Border::End => return size,
            Border::Score { score, is_after } => stored::scored_entry(score, is_after, b""),
            Border::Member(item) => stored::scored_entry(item.score, false, &item.member),
            Border::Bytes { bytes, is_after } => {
                let score = stored::scored(*key, 0..size.min(1)).pop().map_or(0.0, |first| first.score);
                let mut entry = stored::scored_entry(score, false, bytes);
                entry.extend(is_after.then_some(0));
                entry
            }
        };
        key.index().map_or(0, |index| index.rank(&entry))
    }
}

impl Border<'_> {
    fn is_after(&self, item: &Scored) -> bool {
        match *self {
            Self::Start => false,
            Self::End => true,
            Self::Score { score, is_after } => item.score < score || (is_after && item.score == score),
            Self::Bytes { bytes, is_after } => *item.member < *bytes || (is_after && *item.member == *bytes),
            Self::Member(member) => item < member,
        }
    }
}
