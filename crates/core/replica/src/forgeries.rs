//! Finds claims to writes that this run has not made, and [retracts](Dot::retraction) them.
//!
//! A field cell may rightly pass on any cell's dots, so no replica can refuse such a claim. Only the writer can tell that
//! it is false.

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Vector};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Replica;

/// What other cells have had of this run's writes.
#[derive(Default)]
pub(crate) struct Forgeries {
    secret: u64,
    /// What they have confirmed, or will be offered again.
    confirmed: Knowledge,
}

impl Forgeries {
    fn random_bits(&self, actor: Actor, purpose: u8) -> u64 {
        xxh3_64_with_seed(&[&actor.0.to_le_bytes()[..], &[purpose]].concat(), self.secret)
    }
}

impl Replica {
    /// Sets random bits that no other cell knows.
    pub fn set_secret(&self, secret: u64) {
        self.forgeries.lock().secret = secret;
    }

    /// Each actor of this run, with its last write. The newest writes may be missing, but none that is synced.
    pub fn own_writes(&self) -> Vec<Dot> {
        let tail = self.log.tail.lock();
        tail.ended.iter().copied().chain([tail.last_dot]).collect()
    }

    /// Hears what a peer says that it has. If it `vouches`, the writes that it can have are not offered again after a
    /// later forgery.
    pub fn review_claims(&self, claimed: &Knowledge, vouches: bool) {
        claimed.iter().for_each(|(span, claimed)| self.review_claim(span, claimed));
        if vouches {
            let own = self.own_writes();
            let of_own =
                |claimed: &Vector| own.iter().map(|dot| Dot { sequence: claimed.get(dot.actor), ..*dot }).collect();
            let confirmed = Vec::from_iter(claimed.iter().map(|(span, claimed)| (span.clone(), of_own(claimed))));
            self.forgeries.lock().confirmed.join(&confirmed.into());
        }
    }

    pub(crate) fn review_claim(&self, span: &Span, claimed: &Vector) {
        for last in self.own_writes().into_iter().filter(|last| claimed.get(last.actor) > last.sequence) {
            self.retract(span, last.actor);
        }
    }

    #[cold]
    fn retract(&self, span: &Span, actor: Actor) {
        let mut forgeries = self.forgeries.lock();
        if self.actor() == actor {
            self.renew_actor(actor.successor(forgeries.random_bits(actor, 0)));
        }
        let written = self.latest(span).0;
        for (piece, confirmed) in forgeries.confirmed.pieces(span) {
            let floor = Dot { actor, sequence: confirmed.get(actor) };
            let retraction = floor.retraction(forgeries.random_bits(actor, 1));
            let hidden = written.pieces(&piece).into_iter().filter(|(_, known)| known.get(actor) > floor.sequence);
            hidden.for_each(|(piece, _)| self.raise(&mut self.lock_knowledge(), piece, retraction));
        }
        forgeries.confirmed.raise(span, &Vector::from_iter([Dot::pending(actor)]));
    }
}
