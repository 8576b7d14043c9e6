//! One pledge whose elements are, or may have to be, [returned](super::returns).
//!
//! They go back in *pieces*, each a write under a token of its own. So a return of any size fits a cell's memory, and none runs twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, CellId, probe};
use cellmesh_replica::Note;
use cellmesh_types::Precedent;
use itertools::Itertools;

use super::pledges::{Pledge, Pledged};
use crate::forward::{Failure, Outcome};
use crate::work::precedents::{PRECEDENTS_MAX, names, words, words_of_key};
use crate::work::{Attempt, Executor, Script, Step, Token, Tokens, Work, encode_request};

/// The elements of a piece, and their size. Both are part of the stored format, since tokens and notes name pieces by number.
const PIECE_ELEMENTS_MAX: usize = 1024;
const PIECE_BYTES_MAX: usize = 256 << 10;
/// A piece that has been refused so often is logged, and rests for so many rounds between its tries.
const REFUSALS_MAX: u64 = 20;
/// How many keys that share its rarest word an element is compared with.
const CANDIDATES_MAX: usize = 64;

pub(super) struct Case {
    pub pledged: Pledged,
    pub pledge: Pledge,
    /// Whether it is known that no client has been given its elements.
    pub is_orphan: bool,
    /// The cells that have said which of them they have taken, and whether any has taken each.
    pub heard: BTreeSet<CellId>,
    pub taken: Vec<bool>,
    /// Why they count as taken, if that is only because nobody can tell.
    pub doubt: Option<&'static str>,
    /// Whether the elements to return are chosen for good.
    pub is_judged: bool,
    /// The cells that have been asked that, and have yet to answer.
    pub asked: BTreeSet<CellId>,
    /// Whether a piece is on its way.
    pub is_returning: bool,
    /// The first round in which it may ask again.
    pub due_round: u64,
    pieces: Vec<Range<usize>>,
    returned_count: usize,
    refusal_count: u64,
    /// The indexes of the pledge's precedents, by each of their words.
    precedents_by_word: BTreeMap<Blob, Vec<usize>>,
}

impl Case {
    pub fn new(pledged: Pledged, pledge: Pledge) -> Self {
        let mut precedents_by_word = BTreeMap::<_, Vec<_>>::new();
        for (index, precedent) in pledge.precedents.iter().enumerate() {
            words_of_key(&precedent.key)
                .for_each(|word| precedents_by_word.entry(word.into()).or_default().push(index));
        }
        Self {
            is_orphan: false,
            heard: BTreeSet::new(),
            taken: vec![false; pledge.elements.len()],
            doubt: None,
            is_judged: false,
            asked: BTreeSet::new(),
            is_returning: false,
            due_round: 0,
            pieces: pledge.undoing.pieces(PIECE_ELEMENTS_MAX, PIECE_BYTES_MAX),
            returned_count: pledged.returned_count.unwrap_or(0),
            refusal_count: 0,
            precedents_by_word,
            pledged,
            pledge,
        }
    }

    /// Saves that no client will get its elements. If the disk refuses that, its client's cell is asked again.
    pub fn make_orphan(&mut self, executor: &Executor) {
        let mut notes = executor.unspend(self.pledged.position, self.pledge.undoing.identities());
        notes.extend(executor.progress_note(self.pledged.id(), self.returned_count));
        self.is_orphan = self.save(executor, notes);
    }

    fn save(&mut self, executor: &Executor, notes: Vec<Note>) -> bool {
        notes.is_empty() || executor.replica.put_notes_in_reserve(notes).map(|lsn| self.pledged.lsn = lsn).is_ok()
    }

    /// The elements of a piece that nobody else has taken, the last taken first.
    fn untaken(&self, piece: usize) -> impl Iterator<Item = usize> {
        self.pieces[piece].clone().rev().filter(|index| !self.taken[*index])
    }

    /// The write that puts back the next piece, if any is left. No client can give its token, since that has no user.
    pub fn next_return(&mut self, executor: &Executor) -> Option<Work> {
        if self.returned_count == 0 {
            // Until the upgrade is finished, 0.8.0 may take this disk over, and would take the first piece for all.
            let (elements_max, bytes_max) = if executor.replica.allows(V9) {
                (PIECE_ELEMENTS_MAX, PIECE_BYTES_MAX)
            } else {
                (usize::MAX, usize::MAX)
            };
            self.pieces = self.pledge.undoing.pieces(elements_max, bytes_max);
        }
        let piece = (self.returned_count..self.pieces.len()).find(|piece| self.untaken(*piece).next().is_some())?;
        self.returned_count = piece;
        let undoing = &self.pledge.undoing;
        let commands = self.untaken(piece).map(|index| Step::Command(encode_request(&undoing.command(index))));
        let named = self.untaken(piece).flat_map(|index| self.named_by(undoing.element(index)));
        let earlier = named.sorted().dedup().map(|index| Step::After(self.pledge.precedents[index].clone().into()));
        // Release 0.8.0 returned all under the first piece's token, with a digest of 0. So a repeat of that is told apart.
        let (number, digest) = ((piece as u64).to_be_bytes(), u64::from(self.pieces.len() > 1));
        let text = [&self.pledged.id().to_bytes()[..], if piece == 0 { &[] } else { &number }].concat().into();
        let token = Token { user: Blob::default(), text, is_shared: false };
        let attempt = Some(Attempt { token, digest, digest_of_messages: None, ticket: None });
        Some(Work::Script(Script { steps: commands.chain(earlier).collect(), attempt, ..Script::default() }.into()))
    }

    /// The precedents that the push of this element will store again.
    fn named_by(&self, element: &[u8]) -> Vec<usize> {
        if self.precedents_by_word.is_empty() {
            return Vec::new();
        }
        let sharing = |word| self.precedents_by_word.get(&Blob::new(word)).map_or(&[][..], Vec::as_slice);
        let candidates = words(element).map(sharing).min_by_key(|it| it.len()).unwrap_or_default();
        let precedent = |index: &usize| -> &Precedent { &self.pledge.precedents[*index] };
        let named = candidates.iter().rev().take(CANDIDATES_MAX).filter(|it| names(element, &precedent(it).key));
        named.unique_by(|it| &precedent(it).key).take(PRECEDENTS_MAX).copied().collect()
    }

    /// Takes the outcome of [`Self::next_return`] in this round. Only one that shows the push, or that it can never be, ends the piece.
    pub fn hear_return(&mut self, executor: &Executor, outcome: &Outcome, round: u64) {
        let (key, count) = (&self.pledge.undoing.key, self.untaken(self.returned_count).count());
        match outcome {
            Outcome::Done { reply, .. } if !reply.starts_with(b"-") || Tokens::is_forgotten(reply) => {
                probe!("session: a leader returns what a pop has taken");
            }
            Outcome::Done { reply, .. } if Tokens::is_misused(reply) && self.returned_count == 0 => {
                self.returned_count = self.pieces.len() - 1;
            }
            Outcome::Done { reply, .. } if Tokens::is_undecided(reply) => {
                return self.rest(executor, &error_text(reply), round);
            }
            // The token has saved that reply, so no repeat could do better.
            Outcome::Done { reply, .. } => executor.give_up_elements(key, count, &error_text(reply)),
            Outcome::Failed(Failure::Refused(reason)) => return self.rest(executor, reason, round),
            Outcome::Failed(_) | Outcome::Chosen(_) => return self.due_round = round + 1,
        }
        (self.returned_count, self.refusal_count) = (self.returned_count + 1, 0);
        if self.returned_count < self.pieces.len() {
            // If that is not saved, a restart repeats the tokens.
            self.save(executor, Vec::from_iter(executor.progress_note(self.pledged.id(), self.returned_count)));
        }
    }

    fn rest(&mut self, executor: &Executor, reason: &str, round: u64) {
        self.refusal_count += 1;
        self.due_round = round + if self.refusal_count < REFUSALS_MAX { 1 } else { REFUSALS_MAX };
        if self.refusal_count == REFUSALS_MAX {
            let count = (self.returned_count..self.pieces.len()).flat_map(|piece| self.untaken(piece)).count();
            executor.host.note_unreturned(&self.pledge.undoing.key, count, reason, false);
        }
    }
}

fn error_text(reply: &[u8]) -> String {
    String::from_utf8_lossy(reply[1..].trim_ascii_end()).into_owned()
}
