//! Keeps the sender informed of the keys whose pieces wait on the replica's stage.
//!
//! A staged piece frees its credit, but is not confirmed, since this cell cannot show it. So each confirmation names the
//! keys that it leaves out, and the sender hears later what has come of them.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Span, Spans, Vector, overlap};
use cellmesh_replica::{Lsn, Replica};

use crate::Config;
use crate::wire::Progress;

#[derive(Default)]
pub(super) struct Staged {
    /// The pieces of batches that are not confirmed yet.
    pieces: Vec<Piece>,
    /// The keys that the sender has heard of, by their ends, each with its edition then.
    watched: BTreeMap<Border, (Span, u64)>,
    /// Where the sender is next to go on from the replica's knowledge alone.
    unoffered: Spans,
    /// The replica's count of pieces that it gave up, as it was last read.
    given_up: u64,
    /// The keys that may have lost pieces in that way since the sender heard of them.
    outdated: Spans,
}

struct Piece {
    batch: u64,
    key: Span,
    span: Span,
    upto: Vector,
}

impl Staged {
    pub fn note_frame(&mut self, batch: u64, frame: &Frame, keys: Vec<Span>) {
        let piece = |key: Span| Some(Piece { batch, span: overlap(&key, &frame.span)?, key, upto: frame.upto.clone() });
        self.pieces.extend(keys.into_iter().filter_map(piece));
    }

    /// The keys of which a piece in the first so many batches does not show yet, and the place in the log as of which
    /// the other pieces do.
    pub fn take_unshown(&mut self, batches: u64, replica: &Replica) -> (Vec<Span>, Lsn) {
        let (mut keys, mut shown_at) = (Vec::new(), Lsn::default());
        for Piece { key, span, upto, .. } in Vec::from_iter(self.pieces.extract_if(.., |piece| piece.batch < batches)) {
            let edition = replica.stage_edition(&key);
            let (known, lsn) = replica.latest(&span);
            if known.covers(&span, &upto) {
                shown_at = lsn;
            } else if !keys.contains(&key) {
                self.watch(&key, edition);
                keys.push(key);
            }
        }
        (keys, shown_at)
    }

    fn watch(&mut self, key: &Span, edition: Option<u64>) {
        self.watched.entry(key.end.clone()).or_insert_with(|| (key.clone(), edition.unwrap_or_default()));
    }

    /// Has the next offer leave the span out.
    pub fn withhold(&mut self, span: &Span) {
        self.unoffered.insert(span.clone());
    }

    /// What the sender may build on in the span. Call it before the knowledge that goes with it is read.
    pub fn offer(&mut self, span: &Span, replica: &Replica) -> Vec<Progress> {
        for key in replica.staged_keys(span) {
            self.watch(&key, replica.stage_edition(&key));
        }
        let offered = Vec::from_iter(self.unoffered.gaps(span));
        self.unoffered.remove(span.clone());
        let progress = replica.staged_progress(span).into_iter().map(|progress| progress.over(&offered));
        progress.filter(|progress| !progress.is_empty()).map(Progress).collect()
    }

    /// The watched keys of which pieces have left the stage since the last call.
    pub fn take_changed(&mut self, replica: &Replica) -> Vec<Span> {
        let mut changed = Vec::new();
        self.watched.retain(|_, (key, told)| {
            let edition = replica.stage_edition(key);
            changed.extend((edition != Some(*told)).then(|| key.clone()));
            edition.map(|edition| *told = edition).is_some()
        });
        if replace(&mut self.given_up, replica.given_up_count()) != self.given_up {
            self.outdated.extend(self.watched.values().map(|(key, _)| key).chain(&changed).cloned());
            // The sender also counts on those of a batch that still waits for another of its frames.
            self.outdated.extend(self.pieces.iter().map(|piece| piece.key.clone()));
        }
        changed
    }

    /// The keys that the sender must be asked for anew.
    pub fn take_outdated(&mut self) -> Spans {
        take(&mut self.outdated)
    }

    /// How soon to look at the watched keys again. Another link or the replica's driver may finish them.
    pub fn patience(&self, replica: &Replica, config: &Config) -> Option<Duration> {
        let is_near = |(key, told): &(Span, u64)| replica.is_shut(key) || replica.stage_edition(key) != Some(*told);
        let watched = self.watched.values().map(|it| if is_near(it) { config.retry } else { config.report_every });
        watched.chain((!self.outdated.is_empty()).then_some(config.retry)).min()
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot, Now, Position, RING};
    use cellmesh_replica::memory::MemoryDisk;
    use cellmesh_replica::{Source, Verdict};

    use super::*;

    #[test]
    fn a_piece_that_is_given_up_before_its_batch_is_confirmed_is_asked_for_anew() {
        let replica = MemoryDisk::default().open(Default::default(), Actor(1)).unwrap();
        replica.set_accepted([RING.clone()].into());
        let (position, mut staged) = (Position::of(b"key"), Staged::default());
        let key = Border::around_key(position, b"key");
        let upto = Vector::from_iter([Dot { actor: Actor(2), sequence: 1 }]);
        let piece = Frame::rise(key.start.clone()..Border::at(position, b"key", b"half"), Vector::default(), upto);
        let Ok(Verdict::Staged { keys, .. }) = replica.accept(&piece, Source(2), Now::default()) else {
            panic!("the piece is not staged");
        };
        staged.note_frame(0, &piece, keys);
        replica.give_up_staged(Duration::ZERO, Now { unix_ms: 1, ..Now::default() });
        assert_eq!(replica.staged_keys(&RING), []);
        staged.take_changed(&replica);
        staged.take_unshown(1, &replica);
        staged.take_changed(&replica);
        assert_eq!(staged.take_outdated(), [key].into());
    }
}
