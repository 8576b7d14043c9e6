//! The [claims](Claim) of the pops whose replies lie in a connection's output.
//!
//! This is the only place where elements count as given, and that is once the socket has taken their reply's last byte.
//! However else a reply ends, its claim is dropped with it, and its elements go back.

use std::collections::VecDeque;
use std::ops::Range;

use super::unsaved::Replaced;
use crate::work::Claim;

/// Each with the place of its reply in the buffer, in order.
#[derive(Default)]
pub(super) struct UnsentClaims(VecDeque<(Place, Claim)>);

struct Place {
    /// There is none once the reply's start has been removed from the buffer.
    start: Option<usize>,
    end: usize,
}

impl UnsentClaims {
    pub fn add(&mut self, reply: Range<usize>, claim: Claim) {
        self.0.push_back((Place { start: Some(reply.start), end: reply.end }, claim));
    }

    /// The bytes before this offset have left.
    #[inline]
    pub fn settle_before(&mut self, offset: usize) {
        while let Some((_, claim)) = self.0.pop_front_if(|(place, _)| place.end <= offset) {
            claim.settle();
        }
    }

    /// This much has left, and has been removed from the start of the buffer.
    #[inline]
    pub fn move_back(&mut self, count: usize) {
        for (place, _) in &mut self.0 {
            *place = Place { start: place.start.and_then(|start| start.checked_sub(count)), end: place.end - count };
        }
    }

    /// The replies that start at this offset or later, and whose elements would go back.
    pub fn replies_from(&self, offset: usize) -> impl Iterator<Item = Range<usize>> {
        let withheld = self.0.iter().filter(|(_, claim)| claim.can_be_withheld());
        withheld.filter_map(move |(place, _)| Some(place.start.filter(|start| *start >= offset)?..place.end))
    }

    /// Drops those for whose replies errors now stand in, and moves the others with theirs.
    pub fn follow(&mut self, replaced: &[Replaced]) {
        self.0.retain_mut(|(place, _)| {
            let earlier = &replaced[..replaced.partition_point(|it| it.old.start < place.end)];
            let Some(Replaced { old, new_end }) = earlier.last() else { return true };
            let Some(start) = place.start.filter(|start| *start >= old.end) else { return false };
            *place = Place { start: Some(start - old.end + new_end), end: place.end - old.end + new_end };
            true
        });
    }
}
