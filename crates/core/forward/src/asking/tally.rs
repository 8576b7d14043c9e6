//! Knowledge that rises with nearly every answer, and is read only when something is lost.
//!
//! Raising a [`Knowledge`] builds a vector anew. So the rises of whole ranges gather in a table, and go in when it is read.

use std::collections::HashMap;

use cellmesh_crdt::{Dot, Knowledge};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;

use crate::wire::Rise;

/// More than a cell has routes to one home, and more than the actors that write to most ranges at a time.
const STRETCHES_MAX: usize = 1024;
const DOTS_MAX: usize = 32;

/// Some entries of a replica's knowledge.
#[derive(Debug)]
pub(super) enum Report {
    /// With those before it, it has all that the replica knew of the range at that place in its log.
    Rise(Stretch, Rise, Lsn),
    Pieces(Knowledge),
}

impl Report {
    #[inline]
    pub fn add_to(&self, known: &mut Knowledge) {
        match self {
            Self::Rise(stretch, dots, _) => known.raise_by(&stretch.span(), dots),
            Self::Pieces(pieces) => known.join(pieces),
        }
    }

    pub fn to_knowledge(&self) -> Knowledge {
        match self {
            Self::Rise(_, dots, _) if dots.is_empty() => Knowledge::default(),
            Self::Rise(stretch, dots, _) => vec![(stretch.span(), dots.iter().copied().collect())].into(),
            Self::Pieces(pieces) => pieces.clone(),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Tally {
    known: Knowledge,
    rises: HashMap<Stretch, Vec<Dot>, foldhash::fast::FixedState>,
}

impl Tally {
    #[inline]
    pub fn add(&mut self, report: &Report) {
        let (stretch, dots) = match report {
            Report::Rise(_, dots, _) if dots.is_empty() => return,
            Report::Rise(stretch, dots, _) if dots.len() < DOTS_MAX => (*stretch, dots),
            // A range's first report has every actor.
            _ => return report.add_to(&mut self.known),
        };
        let gathered = self.rises.entry(stretch).or_default();
        for dot in dots {
            match gathered.iter_mut().find(|known| known.actor == dot.actor) {
                Some(known) => known.sequence = known.sequence.max(dot.sequence),
                None => gathered.push(*dot),
            }
        }
        if gathered.len() >= DOTS_MAX {
            self.known.raise_by(&stretch.span(), &std::mem::take(gathered));
        }
        if self.rises.len() > STRETCHES_MAX {
            self.get_mut();
        }
    }

    pub fn get_mut(&mut self) -> &mut Knowledge {
        self.rises.drain().for_each(|(stretch, dots)| self.known.raise_by(&stretch.span(), &dots));
        &mut self.known
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Position};

    use super::*;

    #[test]
    fn a_tally_is_the_join_of_its_reports_in_any_order_and_whenever_it_is_read() {
        let (mut tally, mut expected) = (Tally::default(), Knowledge::default());
        for step in 1..5000_u64 {
            let mixed = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let start = mixed % if step < 3000 { 3 } else { 2000 };
            let stretch = Stretch { start: Position(start), end: Position(start + mixed % 2) };
            let dots = (0..if step % 77 == 0 { 40 } else { 3 })
                .map(|index| Dot { actor: Actor(1 + (mixed / 7 + index) % 50), sequence: 1 + mixed % 997 });
            let rise = Report::Rise(stretch, dots.collect(), Lsn(step));
            expected.join(&rise.to_knowledge());
            tally.add(&if step % 100 == 0 { Report::Pieces(rise.to_knowledge()) } else { rise });
            assert!(step % 2500 != 1 || *tally.get_mut() == expected, "after {step} reports");
        }
        assert!(*tally.get_mut() == expected);
    }
}
