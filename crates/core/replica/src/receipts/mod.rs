//! Receipts: which write a client's token stood for, so that a cell which has the write knows a repeat of it.
//!
//! A write has a receipt at each key that it changed, since its keys travel apart. They are saved in the write's own
//! record, and links send them ahead of the first frame that may carry the write. A key that is fetched comes with its
//! receipts. So they need no sync of their own, but for those under a [`ReceiptFloor`].

mod floor;
mod repeats;
mod rows;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, Dot, Knowledge, Position, RING, Span, Vector};
use floor::OwnFloor;
pub use floor::ReceiptFloor;
pub(crate) use floor::UNFLOORED;
use itertools::Itertools;
use repeats::Repeats;
pub use repeats::{Settle, TokenWrite};
use rows::{BY_POSITION, BY_TOKEN, Cursor, Dots, OF_THIS_WRITE, Saved, Use, decode_dots, name_under, words_in};
pub use rows::{Effect, Receipt, Taker, TokenId};

use crate::notes::UnstoredNotes;
use crate::{Note, Notes, Refusal, Replica, Source};

/// About what one receipt takes on disk.
const BOOKED_BYTES: usize = 256;

/// A page ends with the receipt that takes its effects past this size.
const PAGE_EFFECT_BYTES: usize = 256 << 10;
/// How many receipts are read from the store at a time, whatever their size.
const READ_AT_ONCE: usize = 512;
/// A receipt must fit a message, so a write with more effects at one position is refused.
const EFFECT_BYTES_MAX: usize = 1 << 20;

/// For each actor, the stretch of its receipts that is still to be read.
#[derive(Clone, Debug, Default)]
pub struct UnreadReceipts(BTreeMap<Actor, (Cursor, Cursor)>);

impl UnreadReceipts {
    /// Whether all have been read.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds others, and any that lie between.
    pub fn add(&mut self, others: Self) {
        others.0.into_iter().for_each(|(actor, (from, until))| self.widen(actor, from, until));
    }

    fn widen(&mut self, actor: Actor, from: Cursor, until: Cursor) {
        let stretch = self.0.entry(actor).or_insert((from, until));
        *stretch = (from.min(stretch.0), until.max(stretch.1));
    }

    /// The last of the actor's writes before which none is left.
    pub fn read_up_to(&self, actor: Actor) -> u64 {
        self.0.get(&actor).map_or(u64::MAX, |(from, _)| from.dot().sequence - 1)
    }
}

/// What is kept in memory. It tells where there are no receipts, so that links seldom read the store.
#[derive(Default)]
pub(crate) struct ReceiptIndex {
    seconds: u64,
    /// The running time before which a saved receipt has had its life.
    ended_before: u64,
    /// Where the last pass over the old receipts stopped.
    expire_from: Cursor,
    is_clock_checked: bool,
    /// What some other core cell has been seen to have on its disk.
    copied: Knowledge,
    /// The writes whose receipts each peer has sent ahead of a backlog.
    sent_ahead: BTreeMap<Source, Knowledge>,
    actors: BTreeMap<Actor, Latest>,
    repeats: Repeats,
    floor: OwnFloor,
}

/// The highest sequence numbers among an actor's receipts.
#[derive(Default)]
struct Latest {
    of_all: u64,
    at_start: u64,
    since_start: BTreeMap<Taker, u64>,
}

impl ReceiptIndex {
    /// Takes in a receipt, given the token's earlier writes at its position, and returns the notes to save.
    fn file(
        &mut self,
        receipt: &Receipt,
        (seconds, is_undated): (u64, bool),
        dots: &mut Dots,
    ) -> impl Iterator<Item = Note> + use<> {
        let latest = self.actors.entry(receipt.dot.actor).or_default();
        for sequence in [&mut latest.of_all, latest.since_start.entry(receipt.token.taker).or_default()] {
            *sequence = receipt.dot.sequence.max(*sequence);
        }
        let is_new = !dots.contains(&receipt.dot);
        dots.extend(is_new.then_some(receipt.dot));
        let repeat = (is_new && dots.len() > 1).then(|| self.repeats.add(receipt.token_use()));
        receipt.notes(seconds, is_undated, dots).into_iter().chain(repeat)
    }
}

impl Notes<'_> {
    /// Gives the command's write a receipt at each key that it changes, with what it did there.
    pub fn put_receipt(&mut self, token: TokenId, effects: Vec<Effect>) {
        self.receipt = Some((token, effects));
    }

    /// The dot of the token's write to these keys, wherever it ran.
    pub fn receipt(&self, token: TokenId, positions: &[Position]) -> Option<Dot> {
        positions.iter().find_map(|position| self.receipts(token, *position).first().copied())
    }

    /// The dots of the token's writes to one position, but for those that have had their life.
    pub fn receipts(&self, token: TokenId, position: Position) -> Dots {
        let mut dots = self.all_receipts(token, position);
        dots.retain(|dot| {
            let saved = self.get(&Cursor::at(*dot, position).note_name()).and_then(|it| Saved::decode(&it).ok());
            saved.is_none_or(|saved| saved.seconds >= self.replica.receipts.read().ended_before)
        });
        dots
    }

    fn all_receipts(&self, token: TokenId, position: Position) -> Dots {
        decode_dots(self.get(&Use { position, fingerprint: token.fingerprint }.note_name(BY_TOKEN)))
    }

    /// Whether the token has a receipt at any key.
    pub fn has_receipt_anywhere(&self, token: TokenId) -> bool {
        self.replica.notes(&name_under(BY_TOKEN, [token.fingerprint]), b"", 1).is_ok_and(|found| !found.is_empty())
    }

    /// Adds the notes that stand for the receipts in the record of a write to these positions.
    pub(crate) fn write_receipts(&mut self, changed: impl Iterator<Item = Position>) -> Result<(), Refusal> {
        let Some((token, effects)) = self.receipt.take() else { return Ok(()) };
        let (seconds, is_undated) = {
            let index = self.replica.receipts.read();
            (index.seconds, !index.is_clock_checked)
        };
        let mut by_position = BTreeMap::from_iter(changed.map(|position| (position, Vec::new())));
        for effect in effects {
            by_position.entry(Position::of(&effect.key)).and_modify(|effects| effects.push(effect));
        }
        let mut notes = Vec::new();
        for (position, effects) in by_position {
            if effects.iter().map(Effect::bytes).sum::<usize>() > EFFECT_BYTES_MAX {
                return Err(Refusal::ReceiptTooLarge(EFFECT_BYTES_MAX));
            }
            // The token's earlier writes go into the record, since filing does not read the store.
            let earlier = self.all_receipts(token, position);
            notes
                .extend((!earlier.is_empty()).then(|| Use { position, fingerprint: token.fingerprint }.note(&earlier)));
            notes.push(Saved { seconds, token, effects, is_undated }.note(&name_under(OF_THIS_WRITE, [position.0])));
        }
        self.written.extend(notes);
        Ok(())
    }
}

impl Replica {
    /// Files the receipts among a write's notes under the write's dot.
    pub(crate) fn file_receipts(&self, notes: &mut Vec<Note>, dot: Dot, unstored: &UnstoredNotes) {
        let earlier = notes.iter().filter(|note| note.name.starts_with(BY_TOKEN)).cloned();
        let mut earlier = BTreeMap::from_iter(earlier.map(|note| (note.name, note.value)));
        for note in notes.extract_if(.., |note| note.name.starts_with(OF_THIS_WRITE)).collect_vec() {
            if let Some(Ok(saved)) = note.value.as_deref().map(Saved::decode) {
                let (when, receipt) =
                    ((saved.seconds, saved.is_undated), saved.at(dot, Position(words_in::<1>(&note.name)[0])));
                // A link may have brought another since the command ended.
                let name = receipt.token_use().note_name(BY_TOKEN);
                let mut dots = decode_dots(unstored.get(&name).or_else(|| earlier.remove(&name)).flatten());
                notes.extend(self.receipts.write().file(&receipt, when, &mut dots));
            }
        }
    }

    /// Saves receipts from another cell.
    pub fn add_receipts(&self, receipts: &[Receipt]) -> Result<(), Refusal> {
        self.check_reserve_for_receipts()?;
        if !receipts.is_empty() {
            self.book_for_others(receipts.len() * BOOKED_BYTES)?;
        }
        while !self.try_to_add_receipts(receipts)? {}
        Ok(())
    }

    /// Returns false, having saved nothing, if another receipt of one of the tokens may have gone to the store meanwhile.
    fn try_to_add_receipts(&self, receipts: &[Receipt]) -> Result<bool, Refusal> {
        let (stored_cuts, mut known) = (self.notes.lock().stored_cuts, BTreeMap::new());
        for token_use in receipts.iter().map(Receipt::token_use) {
            known.insert(token_use, decode_dots(self.note(&token_use.note_name(BY_TOKEN))?));
        }
        let new = receipts.iter().filter(|receipt| !known[&receipt.token_use()].contains(&receipt.dot)).collect_vec();
        let mut is_saved = true;
        if !new.is_empty() {
            self.log_notes_with(|unstored| {
                is_saved = unstored.stored_cuts == stored_cuts;
                if !is_saved {
                    return Vec::new();
                }
                for (token_use, dots) in &mut known {
                    unstored
                        .get(&token_use.note_name(BY_TOKEN))
                        .into_iter()
                        .for_each(|newer| *dots = decode_dots(newer));
                }
                let mut index = self.receipts.write();
                let when = (index.seconds, false);
                new.iter().flat_map(|it| index.file(it, when, known.entry(it.token_use()).or_default())).collect()
            });
        }
        Ok(is_saved)
    }

    /// Notes that this peer has sent the receipts of all these writes, which may be long in coming.
    pub fn note_receipts_from(&self, peer: Source, complete: &Knowledge) {
        if complete.stretch_count() > 0 {
            self.receipts.write().sent_ahead.entry(peer).or_default().join(complete);
        }
    }

    /// What has been noted so in this run, where the writes have not all come.
    pub fn receipts_ahead_from(&self, peer: Source) -> Knowledge {
        let (known, mut index) = (self.published().knowledge, self.receipts.write());
        let Some(complete) = index.sent_ahead.get_mut(&peer) else { return Knowledge::default() };
        *complete = complete.over(known.lacks(complete).iter());
        complete.clone()
    }

    /// Whether there may be any, or a floor.
    pub fn has_receipts(&self) -> bool {
        let index = self.receipts.read();
        !index.actors.is_empty() || !index.floor.is_empty()
    }

    /// The stretches that may have receipts which `upto` covers and `base` does not. With a taker, only that one's count.
    pub fn receipt_stretches(&self, base: &Knowledge, upto: &Knowledge, taker: Option<Taker>) -> UnreadReceipts {
        let (index, mut unread) = (self.receipts.read(), UnreadReceipts::default());
        for (_, before, known) in base.gains(upto) {
            for Dot { actor, sequence: last } in known.beyond(before) {
                let Some(latest) = index.actors.get(&actor) else { continue };
                let of_taker = |taker| latest.since_start.get(&taker).copied().unwrap_or(0).max(latest.at_start);
                let (first, last) = (before.get(actor), last.min(taker.map_or(latest.of_all, of_taker)));
                if last > first {
                    unread.widen(
                        actor,
                        Cursor::before(actor, first + 1),
                        Cursor::before(actor, last.saturating_add(1)),
                    );
                }
            }
        }
        unread
    }

    /// Takes a page of up to so many receipts off the stretches.
    pub fn read_receipts(&self, unread: &mut UnreadReceipts, count_max: usize) -> Result<Vec<Receipt>, Refusal> {
        let (mut receipts, mut bytes) = (Vec::new(), 0);
        while receipts.len() < count_max
            && let Some(mut stretch) = unread.0.first_entry()
        {
            let ((from, until), count) = (stretch.get_mut(), READ_AT_ONCE.min(count_max - receipts.len()));
            let read = self.saved_receipts(*from, *until, count)?;
            let is_last = read.len() < count;
            for (receipt, _) in read {
                (*from, bytes) = (Cursor::after(&receipt), bytes + receipt.effect_bytes());
                receipts.push(receipt);
                if bytes > PAGE_EFFECT_BYTES {
                    return Ok(receipts);
                }
            }
            if is_last {
                stretch.remove();
            }
        }
        Ok(receipts)
    }

    /// Up to so many receipts of the writes to one position that `upto` covers and `base` does not.
    pub fn receipts_at(
        &self,
        position: Position,
        base: &Vector,
        upto: &Vector,
        count_max: usize,
    ) -> Result<Vec<Receipt>, Refusal> {
        let [base, upto] = [base, upto].map(|known| vec![(RING.clone(), known.clone())].into());
        let name_at = |Cursor([actor, sequence, _])| name_under(BY_POSITION, [position.0, actor, sequence]);
        let (mut receipts, mut next_actor) = (Vec::new(), 0);
        for (Actor(actor), (from, until)) in self.receipt_stretches(&base, &upto, None).0 {
            // Few of the actors have written any one key, so one look skips most of them.
            if next_actor <= actor {
                let Some((name, _)) = self.notes_between(&name_at(from), &name_at(Cursor::END), 1)?.pop() else {
                    break;
                };
                [next_actor, _] = words_in(&name);
            }
            if next_actor == actor {
                for (name, value) in self.notes_between(&name_at(from), &name_at(until), count_max - receipts.len())? {
                    let dot = Dot { actor: Actor(actor), sequence: words_in::<1>(&name)[0] };
                    let (token, effects, _) = rows::take_token_and_effects(&value)?;
                    receipts.push(Receipt { dot, position, token, effects });
                }
            }
        }
        Ok(receipts)
    }

    /// Whether the token's write to these keys has run anywhere. They need not be served here.
    pub fn has_receipt(&self, token: TokenId, positions: &[Position]) -> Result<bool, Refusal> {
        let has_receipt = Notes::new(self).receipt(token, positions).is_some();
        self.health.check_readable().map(|()| has_receipt)
    }

    /// All the receipts that the knowledge covers, a page at a time.
    pub fn receipts_in<'a>(&'a self, known: &'a Knowledge) -> impl Iterator<Item = Result<Vec<Receipt>, Refusal>> + 'a {
        const PAGE_RECEIPTS: usize = 16_384;
        let mut unread = self.receipt_stretches(&Knowledge::default(), known, None);
        std::iter::from_fn(move || {
            let page = (!unread.is_empty()).then(|| self.read_receipts(&mut unread, PAGE_RECEIPTS))?;
            Some(page.map(|page| page.into_iter().filter(|receipt| receipt.may_be_in(known)).collect()))
        })
    }

    /// Each with the running time at which it was saved.
    fn saved_receipts(&self, from: Cursor, until: Cursor, count_max: usize) -> Result<Vec<(Receipt, u64)>, Refusal> {
        let read = |(name, value): (Blob, Blob)| {
            let (place, saved) = (Cursor(words_in(&name)), Saved::decode(&value)?);
            let seconds = saved.seconds;
            Ok((saved.at(place.dot(), Position(place.0[2])), seconds))
        };
        self.notes_between(&from.note_name(), &until.note_name(), count_max)?.into_iter().map(read).collect()
    }

    /// The first receipts of an actor, from a sequence number on.
    fn receipts_of(&self, actor: Actor, sequence: u64, count_max: usize) -> Result<Vec<(Receipt, u64)>, Refusal> {
        self.saved_receipts(Cursor::before(actor, sequence), Cursor::before(actor, u64::MAX), count_max)
    }

    /// Finds each actor's last receipt by halving, since the store is read only forwards.
    pub(crate) fn load_receipts(&self) -> Result<(), Refusal> {
        const SEQUENCE_BITS: u32 = 48;
        let mut from = Cursor::default();
        while let Some((first, _)) = self.saved_receipts(from, Cursor::END, 1)?.pop() {
            let Dot { actor, sequence: mut last } = first.dot;
            for bit in (0..SEQUENCE_BITS).rev() {
                let further = self.receipts_of(actor, last.saturating_add(1 << bit), 1)?.pop();
                last = further.map_or(last, |(receipt, _)| receipt.dot.sequence);
            }
            let latest = Latest { of_all: last, at_start: last, since_start: BTreeMap::new() };
            self.receipts.write().actors.insert(actor, latest);
            let Some(next) = actor.0.checked_add(1) else { break };
            from = Cursor::before(Actor(next), 0);
        }
        self.load_floor()?;
        self.load_repeats()
    }

    /// Notes what another core cell has on its disk.
    pub fn note_copied(&self, known: &Knowledge) {
        self.receipts.write().copied.join(known);
    }

    /// The writes whose receipts do not depend on this disk alone. It starts empty in each run.
    ///
    /// It has none where this cell cannot settle a repeat yet, since a holder that was spared them could not either.
    pub fn copied<'a>(&self, spans: impl IntoIterator<Item = &'a Span>) -> Knowledge {
        let index = self.receipts.read();
        let mut copied = index.copied.over(spans);
        index.repeats.put_off().for_each(|at| copied.set(Border::around(at..=at), Vector::default()));
        copied
    }

    /// Says how long the cell has run over all its starts, which new receipts are marked with. One that has had its
    /// `life` stops no token.
    pub fn set_running_time(&self, running_time: Duration, life: Duration) {
        let mut index = self.receipts.write();
        (index.seconds, index.ended_before) = (running_time.as_secs() + 1, running_time.saturating_sub(life).as_secs());
    }

    /// Says whether a core cell is linked, so that a wrong clock has been corrected.
    pub fn set_clock_checked(&self, is_checked: bool) {
        self.receipts.write().is_clock_checked = is_checked;
    }

    /// Goes over up to so many receipts that were saved before this running time, and deletes them. `is_kept` spares
    /// some, by their taker and the running time at which they were saved.
    pub fn expire_receipts(
        &self,
        cutoff: Duration,
        count_max: usize,
        is_kept: impl Fn(Taker, Duration) -> bool,
    ) -> Result<(), Refusal> {
        let ended_before = self.receipts.read().ended_before;
        self.expire_floor(ended_before)?;
        let (mut from, mut left, mut deletions) = (self.receipts.read().expire_from, count_max, Vec::new());
        let mut uses = BTreeMap::new();
        while left > 0 {
            let Some((first, seconds)) = self.saved_receipts(from, Cursor::END, 1)?.pop() else {
                from = Cursor::default();
                break;
            };
            let end = Cursor::before(first.dot.actor, u64::MAX);
            let page = if seconds < cutoff.as_secs() { self.saved_receipts(from, end, left)? } else { Vec::new() };
            for (receipt, seconds) in page.into_iter().take_while(|(_, seconds)| *seconds < cutoff.as_secs()) {
                (from, left) = (Cursor::after(&receipt), left - 1);
                if !is_kept(receipt.token.taker, Duration::from_secs(seconds)) {
                    // The token may have been used again since.
                    let later = uses.entry(receipt.token_use());
                    let later = later.or_insert_with(|| Notes::new(self).all_receipts(receipt.token, receipt.position));
                    later.retain(|dot| *dot != receipt.dot);
                    let stays = |note: &Note| !later.is_empty() && note.name.starts_with(BY_TOKEN);
                    let notes = receipt.notes(seconds, false, later).into_iter();
                    deletions.extend(notes.map(|note| if stays(&note) { note } else { Note { value: None, ..note } }));
                }
            }
            if left > 0 {
                from = Cursor::after_all_of(first.dot.actor);
            }
        }
        self.receipts.write().expire_from = from;
        if deletions.is_empty() { Ok(()) } else { self.put_notes(deletions).map(drop) }
    }
}
