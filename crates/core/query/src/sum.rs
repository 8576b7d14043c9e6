//! Sums of floats that are rounded once, so that every cell gives the same total in whatever order it adds.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Shewchuk's expansion: floats that share no bits, the smallest first, whose exact sum is the total.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sum {
    parts: SmallVec<[f64; 3]>,
    /// The sum of the infinities that were added or reached.
    beyond: f64,
}

/// The rounded sum of two floats, and what the rounding left out.
fn split_sum(left: f64, right: f64) -> (f64, f64) {
    let (large, small) = if left.abs() < right.abs() { (right, left) } else { (left, right) };
    let rounded = large + small;
    (rounded, small - (rounded - large))
}

impl Sum {
    pub fn add(&mut self, mut carried: f64) {
        self.parts.retain(|part| {
            (carried, *part) = split_sum(carried, *part);
            *part != 0.0 && part.is_finite()
        });
        if carried.is_finite() { self.parts.push(carried) } else { self.beyond += carried }
    }

    pub fn join(&mut self, other: &Self) {
        other.parts.iter().for_each(|part| self.add(*part));
        self.beyond += other.beyond;
    }

    pub fn total(&self) -> f64 {
        let (mut parts, mut total, mut rest) = (self.parts.iter().rev(), 0.0, 0.0);
        while rest == 0.0
            && let Some(part) = parts.next()
        {
            (total, rest) = split_sum(total, *part);
        }
        // A rest of just half a step was rounded to even, but the smaller parts tip it.
        let is_tipped = parts.next().is_some_and(|part| part.signum() == rest.signum());
        let tipped = total + 2.0 * rest;
        self.beyond + if is_tipped && tipped - total == 2.0 * rest { tipped } else { total }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_sum_is_the_exact_one_rounded_however_it_is_divided(
            terms in prop::collection::vec((-4_i128..4, 0..110), 0..30),
            cut in any::<prop::sample::Index>(),
        ) {
            let terms = Vec::from_iter(terms.into_iter().map(|(digits, shift)| digits << shift));
            let (mut first, mut second, cut) = (Sum::default(), Sum::default(), cut.index(terms.len() + 1));
            terms[..cut].iter().for_each(|term| first.add(*term as f64));
            terms[cut..].iter().for_each(|term| second.add(*term as f64));
            second.join(&first);
            prop_assert_eq!(second.total(), terms.iter().sum::<i128>() as f64);
        }
    }
}
