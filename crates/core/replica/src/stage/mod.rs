//! The stage: pieces of keys that wait on the disk, so that a key shows only whole.
//!
//! A frame may be late without harm. So one that has only a part of a key is set aside as if it were still on its way,
//! and commands go on with the key as it was. A key goes through three states:
//!
//! | state | what happens |
//! | --- | --- |
//! | arriving | Pieces are saved as notes, whichever link or file brings them. The knowledge does not change. |
//! | shut | Some of them would leave the knowledge level all over the key. Those are chosen in one log entry, and merged in steps. Commands on the key wait. |
//! | open | The chosen pieces are gone. Any others go on waiting. |
//!
//! Whoever changes what is staged of a key holds the span lock over all of the key.

mod merging;
mod notes;
mod shut;
mod strips;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Now, Position, Span, Spans, probe};
use parking_lot::Mutex;

use self::shut::ShutKeys;
use self::strips::{Strip, Strips, uneven_part};
use crate::{Lsn, Note, Refusal, Replica, Source};

/// What a piece counts as beside its items, for its vectors and its notes.
const PIECE_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Stage {
    state: Mutex<State>,
    shut: ShutKeys,
}

#[derive(Default)]
struct State {
    /// By the end of each key's span.
    keys: BTreeMap<Border, StagedKey>,
    /// The last id of a strip or an [edition](Replica::stage_edition).
    last_number: u64,
    /// How often pieces were [given up](Replica::give_up_staged).
    given_up: u64,
    /// The time of the last look for such. Pieces are dated by it, since the clock of a link may be years from that one.
    looked_ms: Option<u64>,
}

struct StagedKey {
    position: Position,
    name: Blob,
    strips: Strips,
    edition: u64,
    phase: Phase,
}

#[derive(Clone, Copy)]
enum Phase {
    Arriving,
    Shut {
        /// The strip that is being merged, and its next piece.
        next: Option<(u64, u64)>,
        /// What has been staged since the key was shut.
        later_bytes: usize,
    },
}

impl StagedKey {
    fn span(&self) -> Span {
        Border::around_key(self.position, &self.name)
    }

    fn is_shut(&self) -> bool {
        matches!(self.phase, Phase::Shut { .. })
    }
}

impl State {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn over<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a StagedKey> {
        let ending_later = self.keys.range((Bound::Excluded(&span.start), Bound::Unbounded));
        ending_later.map(|(_, key)| key).take_while(|key| key.span().start < span.end)
    }

    /// The key that a piece lies in.
    fn key_of(&mut self, piece: &Span) -> &mut StagedKey {
        let Border::At { position, key, .. } = &piece.start else { unreachable!("a piece lies in a key") };
        let edition = self.next_number();
        self.keys.entry(Border::after_key(*position, key)).or_insert_with(|| StagedKey {
            position: *position,
            name: key.clone(),
            strips: Strips::default(),
            edition,
            phase: Phase::Arriving,
        })
    }
}

impl Replica {
    /// The span of each key in the span that has staged pieces.
    pub fn staged_keys(&self, span: &Span) -> Vec<Span> {
        self.stage.state.lock().over(span).map(StagedKey::span).collect()
    }

    /// A number that changes whenever pieces of the key with this span have left the stage. None, if it has none there.
    pub fn stage_edition(&self, key: &Span) -> Option<u64> {
        self.stage.state.lock().keys.get(&key.end).map(|key| key.edition)
    }

    /// Whether the pieces of the key with this span are being merged, which waits for nothing but this cell's disk.
    pub fn is_shut(&self, key: &Span) -> bool {
        self.stage.state.lock().keys.get(&key.end).is_some_and(StagedKey::is_shut)
    }

    /// The knowledge that a frame over the span may build on: the latest, and all that is staged.
    pub fn latest_with_staged(&self, span: &Span) -> Knowledge {
        let state = self.stage.state.lock();
        let mut known = self.latest(span).0;
        state.over(span).for_each(|key| known.join(key.strips.reach()));
        known
    }

    /// How far each sender has got with each key in the span. A cell that covers some of that need not send it.
    ///
    /// It may be told once [`Self::appended`] is synced.
    pub fn staged_progress(&self, span: &Span) -> Vec<Knowledge> {
        let state = self.stage.state.lock();
        state.over(span).flat_map(|key| key.strips.progress(&self.latest(&key.span()).0)).collect()
    }

    /// What this cell knows of the actors whose writes it has for only a part of the key with this span.
    ///
    /// That is nothing, unless damage took some of the key, or a release before 0.6 left it half merged. The pieces of
    /// such a key never come level, so a receiver must be given this: see [`Self::accept_uneven`].
    pub fn uneven(&self, key: &Span) -> Knowledge {
        let state = self.stage.state.lock();
        let mut known = self.latest(key).0;
        let chosen = state.keys.get(&key.end).into_iter().flat_map(|key| key.strips.chosen());
        chosen.for_each(|(_, strip)| known.raise(&strip.span, &strip.upto));
        uneven_part(key, &known)
    }

    /// Takes a sender's [`Self::uneven`]. Its pieces of the key are merged once they bring all of that.
    pub fn accept_uneven(&self, uneven: &Knowledge, source: Source, now: Now) -> Result<(), Refusal> {
        let Some(key) = &uneven.cut_keys().next() else { return Ok(()) };
        let _span = self.span_lock.lock(key);
        let mut state = self.stage.state.lock();
        let Some(staged) = state.keys.get_mut(&key.end) else { return Ok(()) };
        probe!("a sender has a write for only a part of a key");
        staged.strips.set_uneven(source, uneven.within(key));
        drop(state);
        self.merge_whole_keys(key, now)
    }

    /// What the staged pieces take in the store, before compression.
    pub fn staged_bytes(&self) -> u64 {
        self.stage.state.lock().keys.values().flat_map(|key| key.strips.iter()).map(|(_, strip)| strip.bytes).sum()
    }

    /// Deletes each sender's pieces of a key if it has added none for so long. Its disk may be lost, and the rest with it.
    ///
    /// None was confirmed, so a sender that still has them sends them again.
    pub fn give_up_staged(&self, patience: Duration, now: Now) {
        let is_old = |saved_ms: u64| u128::from(now.unix_ms.abs_diff(saved_ms)) > patience.as_millis();
        let silent = |key: &StagedKey| if key.is_shut() { Vec::new() } else { key.strips.senders_last_heard(is_old) };
        let mut state = self.stage.state.lock();
        state.looked_ms = Some(now.unix_ms);
        let due = Vec::from_iter(state.keys.values().filter(|key| !silent(key).is_empty()).map(StagedKey::span));
        drop(state);
        for span in due.into_iter().filter(|_| self.health.check_not_stopped().is_ok()) {
            let _span = self.span_lock.lock(&span);
            let mut state = self.stage.state.lock();
            let edition = state.next_number();
            let Some(key) = state.keys.get_mut(&span.end).filter(|key| !key.is_shut()) else { continue };
            probe!("staged pieces are given up");
            let senders = silent(key);
            let strips = key.strips.take_if(|_, strip| senders.contains(&strip.source));
            self.log_notes(strips.iter().flat_map(|(id, strip)| notes::deleting_strip(*id, strip, 0)).collect());
            self.prune(key);
            key.edition = edition;
            if key.strips.is_empty() {
                state.keys.remove(&span.end);
            }
            state.given_up += 1;
        }
    }

    /// A number that rises whenever that deletes any. A sender that has counted on staged pieces must then start again.
    pub fn given_up_count(&self) -> u64 {
        self.stage.state.lock().given_up
    }

    /// The keys in the span that are shut.
    pub(crate) fn shut_keys(&self, span: &Span) -> Vec<Span> {
        self.stage.state.lock().over(span).filter(|key| key.is_shut()).map(StagedKey::span).collect()
    }

    /// Saves a frame that lies in one key. Returns its place in the log.
    pub(crate) fn stage_piece(&self, piece: &Frame, source: Source, now: Now) -> Result<Lsn, Refusal> {
        let mut state = self.stage.state.lock();
        if state.over(&piece.span).any(|key| key.strips.has(piece)) {
            return Ok(self.appended());
        }
        self.book_merge(piece, &piece.keys)?;
        let (new_id, saved_ms) = (state.next_number(), state.looked_ms.unwrap_or(now.unix_ms));
        let key = state.key_of(&piece.span);
        if let Phase::Shut { later_bytes, .. } = &mut key.phase {
            // Otherwise a key that is written faster than it is merged would fill the disk.
            if *later_bytes > self.config.unwritten_bytes_max {
                return Err(Refusal::Busy);
            }
            *later_bytes += PIECE_BYTES + piece.keys.iter().map(|delta| delta.content_bytes()).sum::<usize>();
        }
        probe!("a piece of a key is staged");
        let continued = key.strips.continued_by(piece, source).map(|(id, strip)| (id, strip.clone()));
        let (id, mut strip) = continued.unwrap_or_else(|| (new_id, Strip::before(piece, source)));
        let saved = notes::of_piece(id, strip.piece_count, piece);
        (strip.span.end, strip.piece_count) = (piece.span.end.clone(), strip.piece_count + 1);
        (strip.bytes, strip.saved_ms) = (strip.bytes + saved.value.as_ref().map_or(0, |it| it.len() as u64), saved_ms);
        let lsn = self.log_notes(vec![saved, notes::of_strip(id, &strip)]);
        key.strips.set(id, strip);
        Ok(lsn)
    }

    /// Forgets what is staged in a span that is being dropped. Returns the notes to log with the drop.
    pub(crate) fn unstage(&self, span: &Span) -> Vec<Note> {
        let (mut state, mut deletions) = (self.stage.state.lock(), Vec::new());
        let spans = Spans::from_iter([span.clone()]);
        for (_, key) in state.keys.extract_if(.., |_, key| spans.overlaps(&key.span())) {
            deletions.extend(key.strips.iter().flat_map(|(id, strip)| notes::deleting_strip(id, strip, 0)));
            self.stage.shut.set(key.position, &key.name, false);
        }
        deletions
    }

    /// Reads the stage back. A key whose merge a crash cut short is shut until the driver has [finished](Self::merge_staged) it.
    pub(crate) fn recall_stage(&self) -> Result<(), Refusal> {
        let mut state = self.stage.state.lock();
        for (id, strip) in self.saved_strips()? {
            state.last_number = state.last_number.max(id);
            let key = state.key_of(&strip.span);
            if strip.is_chosen {
                probe!("a start finds a key in mid-merge");
                self.shut(key);
            }
            key.strips.set(id, strip);
        }
        // Damage may have taken what they built on.
        state.keys.values_mut().filter(|key| !key.is_shut()).for_each(|key| _ = self.prune(key));
        state.keys.retain(|_, key| !key.strips.is_empty());
        Ok(())
    }
}
