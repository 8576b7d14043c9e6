//! Finds forged claims to this cell's writes, and [retracts](Dot::retraction) them.
//!
//! A field cell may rightly pass on any cell's dots, so no replica can refuse such a claim. Only the writer can tell that
//! it is false. A claim to a write that this run has not made always is. One to a write that never left the cell may
//! also come from a copy of its disk, so that counts as forged only once a theft is suspected.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Dot, Knowledge, RING, Span, Vector, probe};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Note, Refusal, Replica};

/// The note with the [`Record`]. It is there only while nothing more has been sent.
const SENT: &[u8] = b"replica/sent";

/// Keys that are sent one by one cut the record up. Beyond this, all writes so far count as sent.
const STRETCHES_MAX: usize = 1 << 13;

#[derive(Default)]
pub(crate) struct Forgeries {
    secret: u64,
    record: Record,
    /// Whether the note is there, and whether another cell has been heard from since it was written.
    has_note: bool,
    is_note_due: bool,
}

/// What other cells have had of this disk's writes.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// The actors of earlier runs that have unsent writes and those under suspicion, each with whether it is.
    actors: BTreeMap<Actor, bool>,
    /// What may have left the cell.
    sent: Knowledge,
    /// What others have confirmed, or will be offered again.
    confirmed: Knowledge,
}

impl Forgeries {
    fn random_bits(&self, actor: Actor, purpose: u8) -> u64 {
        xxh3_64_with_seed(&[&actor.0.to_le_bytes()[..], &[purpose]].concat(), self.secret)
    }
}

impl Record {
    /// The vector's entries for these actors and the listed ones.
    fn own(&self, run: &[Dot], vector: &Vector) -> Vector {
        let actors = run.iter().map(|dot| dot.actor).chain(self.actors.keys().copied());
        actors.map(|actor| Dot { actor, sequence: vector.get(actor) }).collect()
    }

    fn own_part(&self, run: &[Dot], knowledge: &Knowledge) -> Knowledge {
        Vec::from_iter(knowledge.iter().map(|(span, vector)| (span.clone(), self.own(run, vector)))).into()
    }
}

impl Replica {
    /// Sets random bits that no other cell knows, and reads what the earlier runs have sent.
    pub fn watch_for_forgeries(&self, secret: u64) -> Result<(), Refusal> {
        let record = self.decoded_note::<Record>(SENT)?;
        *self.forgeries.lock() =
            Forgeries { secret, has_note: record.is_some(), record: record.unwrap_or_default(), is_note_due: false };
        Ok(())
    }

    /// Each actor of this run, with its last write. The newest writes may be missing, but none that is synced.
    pub fn own_writes(&self) -> Vec<Dot> {
        let tail = self.log.tail.lock();
        tail.ended.iter().copied().chain([tail.last_dot]).collect()
    }

    /// Says that frames with these spans and this knowledge are about to leave the cell, in whatever way.
    pub fn note_sent<'a>(&self, frames: impl IntoIterator<Item = (&'a Span, &'a Vector)>) {
        let (mut forgeries, run) = (self.forgeries.lock(), self.own_writes());
        frames.into_iter().for_each(|(span, upto)| self.raise_sent(&mut forgeries, &run, span, upto));
    }

    /// Says that there is another copy of this disk, which may have sent any write so far.
    pub fn note_copy_of_disk(&self) {
        self.count_all_as_sent(&mut self.forgeries.lock());
    }

    fn count_all_as_sent(&self, forgeries: &mut Forgeries) {
        forgeries.record.actors.clear();
        forgeries.record.sent = vec![(RING.clone(), self.own_writes().into())].into();
        self.withdraw_note(forgeries);
    }

    fn raise_sent(&self, forgeries: &mut Forgeries, run: &[Dot], span: &Span, upto: &Vector) {
        let (own, sent) = (forgeries.record.own(run, upto), &mut forgeries.record.sent);
        if !sent.covers(span, &own) {
            sent.raise(span, &own);
            if sent.stretch_count() > STRETCHES_MAX {
                self.count_all_as_sent(forgeries);
            }
            self.withdraw_note(forgeries);
        }
    }

    /// Even a full disk must take this, since its writes still leave.
    fn withdraw_note(&self, forgeries: &mut Forgeries) {
        if std::mem::take(&mut forgeries.has_note) {
            _ = self.put_notes_in_reserve(vec![Note { name: SENT.into(), value: None }]);
            forgeries.is_note_due = true;
        }
    }

    /// Tells the next run what has been sent. Call it while the cell has no link.
    pub fn save_sent(&self) {
        let mut forgeries = self.forgeries.lock();
        if !forgeries.is_note_due || self.health().is_err() {
            return;
        }
        let (record, run) = (&mut forgeries.record, self.own_writes());
        let unsent = self.latest(&RING).0.beyond(&record.sent).most(&RING);
        record.actors.retain(|actor, _| unsent.get(*actor) > 0);
        let actor = self.actor();
        let listed = run.iter().filter(|dot| dot.actor == actor || unsent.get(dot.actor) > 0);
        listed.for_each(|dot| _ = record.actors.entry(dot.actor).or_default());
        (record.sent, record.confirmed) =
            (record.own_part(&run, &record.sent), record.own_part(&run, &record.confirmed));
        if self.put_notes(vec![Note::encoding(SENT, record)]).is_ok() {
            (forgeries.has_note, forgeries.is_note_due) = (true, false);
        }
    }

    /// From now on, a claim to a write of any actor so far counts as forged unless that write was sent.
    pub fn suspect_theft(&self) {
        let mut forgeries = self.forgeries.lock();
        let actors = &mut forgeries.record.actors;
        actors.values_mut().for_each(|is_suspect| *is_suspect = true);
        actors.extend(self.own_writes().into_iter().map(|dot| (dot.actor, true)));
        forgeries.is_note_due = true;
    }

    /// Hears what a peer says that it has. If it `vouches`, the writes that it can have are not offered again after a
    /// later forgery.
    pub fn review_claims(&self, claimed: &Knowledge, vouches: bool) {
        claimed.iter().for_each(|(span, claimed)| self.review_claim(span, claimed));
        let mut forgeries = self.forgeries.lock();
        forgeries.is_note_due = true;
        if vouches {
            let confirmed = forgeries.record.own_part(&self.own_writes(), claimed);
            forgeries.record.confirmed.join(&confirmed);
        }
    }

    /// The same for one frame of another cell.
    pub fn review_claim(&self, span: &Span, claimed: &Vector) {
        self.retract_unwritten(span, claimed);
        let (mut forgeries, run) = (self.forgeries.lock(), self.own_writes());
        let own = forgeries.record.own(&run, claimed);
        if forgeries.record.sent.covers(span, &own) {
            return;
        }
        for (piece, sent) in forgeries.record.sent.pieces(span) {
            for Dot { actor, .. } in own.beyond(&sent) {
                if forgeries.record.actors.get(&actor) == Some(&true) {
                    self.retract(&mut forgeries, &piece, actor);
                }
            }
        }
        // What is left came by way of a copy of the disk, and a later suspicion must not take that back.
        self.raise_sent(&mut forgeries, &run, span, &own);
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
        for (piece, confirmed) in forgeries.record.confirmed.pieces(span) {
            let floor = Dot { actor, sequence: confirmed.get(actor) };
            let retraction = floor.retraction(forgeries.random_bits(actor, 1));
            let hidden = written.pieces(&piece).into_iter().filter(|(_, known)| known.get(actor) > floor.sequence);
            hidden.for_each(|(piece, _)| self.raise(&mut self.lock_knowledge(), piece, retraction));
        }
        forgeries.record.confirmed.raise(span, &Vector::from_iter([Dot::pending(actor)]));
    }
}
