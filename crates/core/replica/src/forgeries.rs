//! Finds forged claims to this cell's writes, and [retracts](Dot::retraction) them.
//!
//! A field cell may rightly pass on any cell's dots, so no replica can refuse such a claim. Only the writer can tell that
//! it is false. A claim to a write that this run has not made always is. One to a write that never left the cell may
//! also come from a copy of its disk, so that counts as forged only once a theft is suspected, and only if no *stamp* comes
//! with it. That is an entry which a run adds to its knowledge before it passes on what earlier runs wrote.

use cellmesh_crdt::{Actor, Dot, Knowledge, RING, Span, Spans, Vector, probe};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Replica;

/// Keys that are sent one by one cut up what is known to be sent. Beyond this, all writes so far count as sent.
const STRETCHES_MAX: usize = 1 << 13;

/// How the runs of one disk know of each other.
pub struct Stamps {
    /// The id of this run's stamp, which no other cell can make.
    pub own: Actor,
    /// Whether an id is the stamp of a run that began later than this one, and so on a copy of the disk.
    pub is_of_copy: Box<dyn Fn(Actor) -> bool + Send>,
}

/// What other cells have had of this run's writes. A snapshot of the disk would make that untrue for an earlier run.
#[derive(Default)]
pub(crate) struct Forgeries {
    secret: u64,
    stamps: Option<Stamps>,
    /// What may have left the cell.
    sent: Knowledge,
    /// What they have confirmed, or will be offered again.
    confirmed: Knowledge,
    /// The actors from before the last news of a theft.
    suspects: Vec<Actor>,
}

impl Forgeries {
    fn random_bits(&self, actor: Actor, purpose: u8) -> u64 {
        xxh3_64_with_seed(&[&actor.0.to_le_bytes()[..], &[purpose]].concat(), self.secret)
    }

    fn shows_copy(&self, claimed: &Vector) -> bool {
        let mut ids = claimed.dots().filter(|dot| dot.sequence == 1).map(|dot| dot.actor);
        self.stamps.as_ref().is_some_and(|stamps| ids.any(&stamps.is_of_copy))
    }

    fn raise_sent(&mut self, run: &[Dot], span: &Span, upto: &Vector) {
        self.sent.raise(span, &entries_of(run, upto));
        if self.sent.stretch_count() > STRETCHES_MAX {
            self.sent.set(RING.clone(), run.iter().copied().collect());
        }
    }
}

fn entries_of(run: &[Dot], vector: &Vector) -> Vector {
    run.iter().map(|dot| Dot { sequence: vector.get(dot.actor), ..*dot }).collect()
}

impl Replica {
    /// Sets random bits that no other cell knows, and the stamps.
    pub fn set_secrets(&self, secret: u64, stamps: Stamps) {
        let mut forgeries = self.forgeries.lock();
        (forgeries.secret, forgeries.stamps) = (secret, Some(stamps));
    }

    /// Adds this run's stamp wherever an earlier run has written, since that run may still go on elsewhere.
    pub fn stamp_earlier_writes(&self) {
        let stamp = self.forgeries.lock().stamps.as_ref().map(|stamps| Dot { actor: stamps.own, sequence: 1 });
        let (Some(stamp), Ok(())) = (stamp, self.health()) else { return };
        let run = Vec::from_iter(self.own_writes().into_iter().map(|dot| dot.actor));
        let is_earlier = |dot: Dot| dot.actor.successor(0) == run[0].successor(0) && !run.contains(&dot.actor);
        let mut knowledge = self.lock_knowledge();
        let written = knowledge.iter().filter(|(_, known)| known.dots().any(is_earlier));
        for span in Spans::from_iter(written.map(|(span, _)| span.clone())) {
            self.raise(&mut knowledge, span, stamp);
        }
    }

    /// Each actor of this run, with its last write. The newest writes may be missing, but none that is synced.
    pub fn own_writes(&self) -> Vec<Dot> {
        let tail = self.log.tail.lock();
        tail.ended.iter().copied().chain([tail.last_dot]).collect()
    }

    /// Says that frames with these spans and this knowledge are about to leave the cell, in whatever way.
    pub fn note_sent<'a>(&self, frames: impl IntoIterator<Item = (&'a Span, &'a Vector)>) {
        let (mut forgeries, run) = (self.forgeries.lock(), self.own_writes());
        frames.into_iter().for_each(|(span, upto)| forgeries.raise_sent(&run, span, upto));
    }

    /// Says that there is another copy of this disk, which may have sent any write so far.
    pub fn note_copy_of_disk(&self) {
        self.note_sent([(&RING.clone(), &self.own_writes().into())]);
    }

    /// From now on, a claim to a write of any actor so far counts as forged unless that write was sent.
    pub fn suspect_theft(&self) {
        self.forgeries.lock().suspects = self.own_writes().into_iter().map(|dot| dot.actor).collect();
    }

    /// Hears what a peer says that it has. If it `vouches`, the writes that it can have are not offered again after a
    /// later forgery.
    pub fn review_claims(&self, claimed: &Knowledge, vouches: bool) {
        claimed.iter().for_each(|(span, claimed)| self.review_claim(span, claimed));
        if vouches {
            let run = self.own_writes();
            let confirmed = Vec::from_iter(claimed.iter().map(|(span, all)| (span.clone(), entries_of(&run, all))));
            self.forgeries.lock().confirmed.join(&confirmed.into());
        }
    }

    /// The same for one frame of another cell.
    pub fn review_claim(&self, span: &Span, claimed: &Vector) {
        self.retract_unwritten(span, claimed);
        let (mut forgeries, run) = (self.forgeries.lock(), self.own_writes());
        let own = entries_of(&run, claimed);
        if forgeries.sent.covers(span, &own) {
            return;
        }
        let is_doubted = !forgeries.suspects.is_empty() && !forgeries.shows_copy(claimed);
        for (piece, sent) in forgeries.sent.pieces(span) {
            for Dot { actor, .. } in own.beyond(&sent) {
                if is_doubted && forgeries.suspects.contains(&actor) {
                    self.retract(&mut forgeries, &piece, actor);
                }
            }
        }
        // What is left came by way of a copy of the disk, and a later suspicion must not take that back.
        forgeries.raise_sent(&run, span, &own);
    }

    /// All that can be said of any frame, since those that the cell makes for itself name its unsent writes too.
    pub(crate) fn retract_unwritten(&self, span: &Span, claimed: &Vector) {
        for last in self.own_writes().into_iter().filter(|last| claimed.get(last.actor) > last.sequence) {
            self.retract(&mut self.forgeries.lock(), span, last.actor);
        }
    }

    #[cold]
    fn retract(&self, forgeries: &mut Forgeries, span: &Span, actor: Actor) {
        probe!("a claim is retracted");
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
