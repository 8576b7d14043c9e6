//! Tokens that ran more than once, because the disk that knew of the first time was lost.
//!
//! A repeat is found when a second receipt of one token is saved. It is then given to the data types, and again each
//! time that one of its writes arrives. Every replica that has both receipts does so, and all come to the same result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Age, Border, Dot, Frame, Key, Now, Position, overlap, probe};
use itertools::Itertools;

use super::rows::{BY_TOKEN, Cursor, Dots, Saved, Use, decode_dots, words_in};
use crate::{Access, Note, Positions, Receipt, Refusal, Replica};

/// Then the token's fingerprint and the position. The note is there until all the token's writes have been settled.
const UNSETTLED: &[u8] = b"receipt1/unsettled/";

/// Makes up for the repeats in one key. Each list has one token's writes.
pub type Settle = fn(&mut dyn Key, &[Vec<TokenWrite>]);

/// A write, its effect's summary if it has any, and its age by the running time.
pub type TokenWrite<'a> = (Dot, Option<&'a [u8]>, Age);

/// A receipt, with the same age.
type Dated = (Receipt, Age);

#[derive(Default)]
pub(super) struct Repeats {
    settle: Option<Settle>,
    due: BTreeSet<Use>,
    /// Each with the writes that have yet to arrive. One whose key is not served, or that waits for the time, has none.
    waiting: BTreeMap<Use, Dots>,
}

impl Repeats {
    /// Takes in a repeat, and returns the note to save with its receipt.
    pub fn add(&mut self, repeat: Use) -> Note {
        probe!("replica: a token has run twice");
        self.due.insert(repeat);
        Note { name: repeat.note_name(UNSETTLED), value: Some(b"".into()) }
    }

    /// The positions of those that wait for something other than a write.
    pub fn put_off(&self) -> impl Iterator<Item = Position> {
        let idle = self.waiting.iter().filter(|(_, awaited)| awaited.is_empty()).map(|(repeat, _)| repeat);
        idle.chain(&self.due).map(|repeat| repeat.position).dedup()
    }

    /// Makes those due that may have been waiting for this frame.
    fn wake(&mut self, frame: &Frame) {
        let Some(start) = frame.span.start.position() else { return };
        let end = frame.span.end.position().unwrap_or(Position(u64::MAX));
        let within = Use { position: start, fingerprint: 0 }..=Use { position: end, fingerprint: u64::MAX };
        let woken = self.waiting.extract_if(within, |repeat, awaited| {
            Border::before(repeat.position) < frame.span.end && awaited.iter().any(|dot| frame.upto.has(*dot))
        });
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

    /// Sets the served ranges. The repeats in new ones, which could not be settled before, are settled before they show.
    pub fn set_served_and_settle(&self, ranges: Vec<Positions>, now: Now) {
        self.set_served_after(ranges, || self.retry_repeats(now));
    }

    /// Looks again at the repeats whose keys were not served, that waited for the time, or whose receipts have expired.
    /// Call it now and then.
    ///
    /// The others wait for a frame. Their writes may be lost, and each round would clear away their voids anew.
    pub fn retry_repeats(&self, now: Now) {
        {
            let _settling = self.settling.lock();
            let mut again = self.receipts.read().repeats.waiting.clone();
            let is_single =
                |repeat: &Use| self.note(&repeat.note_name(BY_TOKEN)).is_ok_and(|it| decode_dots(it).len() < 2);
            again.retain(|repeat, awaited| awaited.is_empty() || is_single(repeat));
            let repeats = &mut self.receipts.write().repeats;
            repeats.waiting.retain(|repeat, _| !again.contains_key(repeat));
            repeats.due.extend(again.into_keys());
        }
        self.settle_repeats(None, now);
    }

    /// Settles those that are due, or have become so with a frame that is about to be merged, or just was.
    ///
    /// Returns whether the disk was too far behind for one in that frame, which would then show twice.
    pub fn settle_repeats(&self, merged: Option<&Frame>, now: Now) -> bool {
        let _settling = self.settling.lock();
        let is_idle = |repeats: &Repeats| repeats.due.is_empty() && repeats.waiting.is_empty();
        if is_idle(&self.receipts.read().repeats) {
            return false;
        }
        let (settle, due) = {
            let repeats = &mut self.receipts.write().repeats;
            let Some(settle) = repeats.settle else { return false };
            merged.inspect(|frame| repeats.wake(frame));
            (settle, std::mem::take(&mut repeats.due))
        };
        let mut is_behind = false;
        for (position, repeats) in &due.into_iter().chunk_by(|repeat| repeat.position) {
            let repeats = repeats.collect_vec();
            match self.settle_at(position, &repeats, settle, now) {
                Ok(()) => {}
                Err(Refusal::NotServed) => {
                    self.receipts.write().repeats.waiting.extend(repeats.into_iter().map(|it| (it, Dots::new())));
                }
                Err(refusal) => {
                    let is_in = |frame: &Frame| overlap(&frame.span, &Border::around(position..=position)).is_some();
                    is_behind |= refusal == Refusal::Busy && merged.is_some_and(is_in);
                    self.receipts.write().repeats.due.extend(repeats);
                }
            }
        }
        is_behind
    }

    /// Settles them in one write, so that a key with many is gone over once.
    fn settle_at(&self, position: Position, repeats: &[Use], settle: Settle, now: Now) -> Result<(), Refusal> {
        self.check_writable()?;
        let tokens: Vec<_> = repeats.iter().map(|repeat| self.receipts_with(*repeat)).try_collect()?;
        let keys = tokens.iter().flatten().flat_map(|(receipt, _)| &receipt.effects).map(|effect| &*effect.key);
        let keys = keys.unique().filter(|key| Position::of(key) == position).collect_vec();
        let settled = self.execute(&keys, Access::Upkeep, now, |locked, notes| {
            for (key, name) in locked.iter_mut().zip(&keys) {
                let writes =
                    tokens.iter().map(|receipts| receipts.iter().filter_map(|it| write_to(name, it)).collect());
                settle(*key, &writes.collect_vec());
            }
            // No merge of these keys can come before the repeats wait again, since they are locked.
            let seen = locked.iter_mut().map(|key| key.seen()).collect_vec();
            let index = &mut *self.receipts.write();
            let Repeats { due, waiting, .. } = &mut index.repeats;
            for (repeat, receipts) in repeats.iter().zip(&tokens) {
                let dots = receipts.iter().map(|(receipt, _)| receipt.dot);
                let awaited: Dots = dots.filter(|dot| !seen.iter().all(|seen| seen.has(*dot))).collect();
                let is_in_doubt = receipts.iter().any(|(_, age)| !matches!(age, Age::Held(_)));
                let awaits_the_time = is_in_doubt && !index.is_clock_checked;
                if awaits_the_time || !awaited.is_empty() {
                    waiting.insert(*repeat, awaited);
                } else if !due.contains(repeat) {
                    waiting.remove(repeat);
                    notes.put(&repeat.note_name(UNSETTLED), None);
                }
            }
        });
        settled.map(drop)
    }

    fn receipts_with(&self, token: Use) -> Result<Vec<Dated>, Refusal> {
        let (mut receipts, mut is_in_doubt) = (Vec::new(), false);
        let running_seconds = self.receipts.read().seconds;
        // They are in the order in which they came. An undated write may repeat those that it had not seen.
        for dot in decode_dots(self.note(&token.note_name(BY_TOKEN))?) {
            if let Some(value) = self.note(&Cursor::at(dot, token.position).note_name())? {
                let saved = Saved::decode(&value)?;
                let time = Duration::from_secs(running_seconds.saturating_sub(saved.seconds));
                let is_exact = dot.actor == self.actor();
                is_in_doubt |= saved.is_undated;
                let age = match (is_in_doubt, is_exact) {
                    (false, _) => Age::Held(time),
                    (true, false) => Age::AtLeast(time),
                    (true, true) => Age::Exactly(time),
                };
                receipts.push((saved.at(dot, token.position), age));
            }
        }
        Ok(receipts)
    }
}

/// The receipt's write with its effect on this key, unless it surely had none.
fn write_to<'a>(key: &[u8], (receipt, age): &'a Dated) -> Option<TokenWrite<'a>> {
    let summary = receipt.effects.iter().find(|effect| *effect.key == *key).map(|effect| &*effect.summary);
    (summary.is_some() || receipt.effects.is_empty()).then_some((receipt.dot, summary, *age))
}
