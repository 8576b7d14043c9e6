//! Tokens that ran more than once, because the disk that knew of the first time was lost.
//!
//! A repeat is found when a second receipt of one token is saved. It is then given to the data types, and again each
//! time that one of its writes arrives. Every replica that has both receipts does so, and all come to the same result.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Dot, Frame, Key, Now, Position, probe};
use itertools::Itertools;

use super::rows::{BY_TOKEN, Cursor, Dots, Saved, Use, decode_dots, words_in};
use crate::{Access, Note, Receipt, Refusal, Replica};

/// Then the token's fingerprint and the position. The note is there until all the token's writes have been settled.
const UNSETTLED: &[u8] = b"receipt1/unsettled/";

/// Makes up for a token's repeats in one key, given each of its writes with the summary of its effect, if it has one.
pub type Settle = fn(&mut dyn Key, &[(Dot, Option<&[u8]>)]);

#[derive(Default)]
pub(super) struct Repeats {
    settle: Option<Settle>,
    due: BTreeSet<Use>,
    /// Each with the writes that have yet to arrive. One whose key is not served has none.
    waiting: BTreeMap<Use, Dots>,
}

impl Repeats {
    /// Takes in a repeat, and returns the note to save with its receipt.
    pub fn add(&mut self, repeat: Use) -> Note {
        probe!("replica: a token has run twice");
        self.due.insert(repeat);
        Note { name: repeat.note_name(UNSETTLED), value: Some(b"".into()) }
    }

    /// Makes those due that may have been waiting for this frame.
    fn wake(&mut self, frame: &Frame) {
        let Some(start) = frame.span.start.position() else { return };
        let end = frame.span.end.position().unwrap_or(Position(u64::MAX));
        let within = Use { position: start, fingerprint: 0 }..=Use { position: end, fingerprint: u64::MAX };
        let woken = self.waiting.extract_if(within, |_, awaited| awaited.iter().any(|dot| frame.upto.has(*dot)));
        self.due.extend(woken.map(|(repeat, _)| repeat));
    }
}

impl Replica {
    /// Says how repeats are settled. Until then they are only kept.
    pub fn settle_repeats_with(&self, settle: Settle) {
        self.receipts.write().repeats.settle = Some(settle);
    }

    pub(super) fn load_repeats(&self) -> Result<(), Refusal> {
        let names = self.notes(UNSETTLED, b"", usize::MAX)?.into_iter().map(|(name, _)| words_in(&name));
        let repeats = names.map(|[fingerprint, position]| Use { position: Position(position), fingerprint });
        self.receipts.write().repeats.due.extend(repeats);
        Ok(())
    }

    /// Looks at every unsettled repeat again. Call it when more is served, and now and then.
    pub fn retry_repeats(&self, now: Now) {
        {
            let repeats = &mut self.receipts.write().repeats;
            repeats.due.extend(std::mem::take(&mut repeats.waiting).into_keys());
        }
        self.settle_repeats(None, now);
    }

    /// Settles those that are due, or have become so with a frame that was just merged.
    pub fn settle_repeats(&self, merged: Option<&Frame>, now: Now) {
        let is_idle = |repeats: &Repeats| repeats.due.is_empty() && repeats.waiting.is_empty();
        if is_idle(&self.receipts.read().repeats) {
            return;
        }
        let (settle, mut due) = {
            let repeats = &mut self.receipts.write().repeats;
            let Some(settle) = repeats.settle else { return };
            merged.inspect(|frame| repeats.wake(frame));
            (settle, std::mem::take(&mut repeats.due))
        };
        while let Some(&repeat) = due.first() {
            match self.settle_one(repeat, settle, now) {
                Ok(()) => {}
                Err(Refusal::NotServed) => _ = self.receipts.write().repeats.waiting.insert(repeat, Dots::new()),
                Err(_) => return self.receipts.write().repeats.due.append(&mut due),
            }
            due.pop_first();
        }
    }

    fn settle_one(&self, repeat: Use, settle: Settle, now: Now) -> Result<(), Refusal> {
        let dots_now = || self.note(&repeat.note_name(BY_TOKEN)).map(decode_dots);
        let (dots, mut receipts) = (dots_now()?, Vec::new());
        for &dot in &dots {
            if let Some(value) = self.note(&Cursor::at(dot, repeat.position).note_name())? {
                receipts.push(Saved::decode(&value)?.at(dot, repeat.position));
            }
        }
        let keys = receipts.iter().flat_map(|receipt| &receipt.effects).map(|effect| &*effect.key);
        let keys = keys.filter(|key| Position::of(key) == repeat.position).unique().collect_vec();
        self.execute(&keys, Access::Upkeep, now, |locked, notes| {
            let mut awaited = Dots::new();
            for (key, name) in locked.iter_mut().zip(&keys) {
                settle(*key, &receipts.iter().filter_map(|receipt| write_to(name, receipt)).collect_vec());
                let seen = key.seen();
                awaited.extend(dots.iter().copied().filter(|dot| !seen.has(*dot)));
            }
            // No merge can come between this and the look at what was seen, since the keys are locked.
            if !awaited.is_empty() {
                self.receipts.write().repeats.waiting.insert(repeat, awaited);
            } else if dots_now().is_ok_and(|now| now == dots) {
                self.receipts.write().repeats.waiting.remove(&repeat);
                notes.put(&repeat.note_name(UNSETTLED), None);
            }
        })
        .map(drop)
    }
}

/// The receipt's write with its effect on this key, unless it surely had none.
fn write_to<'a>(key: &[u8], receipt: &'a Receipt) -> Option<(Dot, Option<&'a [u8]>)> {
    let summary = receipt.effects.iter().find(|effect| *effect.key == *key).map(|effect| &*effect.summary);
    (summary.is_some() || receipt.effects.is_empty()).then_some((receipt.dot, summary))
}
