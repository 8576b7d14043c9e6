//! Choosing the staged pieces that make a key whole, and merging them in steps while the key is shut.

use cellmesh_crdt::{Frame, Now, RING, Span, Vector, probe};

use super::strips::Strip;
use super::{Phase, StagedKey, notes};
use crate::{Event, Refusal, Replica, Source};

/// How many times [`Config::piece_units_max`](crate::Config) a step merges, give or take a piece.
const PIECES_PER_STEP: usize = 4;

impl Replica {
    /// Takes one step with each key that is shut or can be, and returns whether there was any. It also merges the carbons that are due.
    ///
    /// After [`Refusal::Busy`] or [`Refusal::DiskFull`] the next call goes on from there.
    pub fn merge_staged(&self, now: Now) -> Result<bool, Refusal> {
        let mut has_stepped = false;
        for key in self.staged_keys(&RING) {
            let _span = self.span_lock.lock(&key);
            if self.choose(&key) || self.is_shut(&key) {
                if self.holds_backlogs(now.uptime) {
                    return Err(Refusal::Busy);
                }
                self.take_step(&key, now)?;
                has_stepped = true;
            }
        }
        self.merge_due_carbons(now).map(|()| has_stepped)
    }

    /// Merges until no key is shut. It writes back by itself, so it needs no driver.
    pub fn finish_shut_keys(&self, now: Now) -> Result<(), Refusal> {
        for key in self.shut_keys(&RING) {
            while self.is_shut(&key) {
                let span = self.span_lock.lock(&key);
                let stepped = self.take_step(&key, now);
                drop(span);
                match stepped {
                    Err(Refusal::Busy) if self.bookings().take_wish() => self.shrink_log()?,
                    Err(Refusal::Busy) if self.is_trim_due() => self.trim_log()?,
                    Err(Refusal::Busy) => self.write_back().and_then(|_| self.settle())?,
                    stepped => stepped?,
                }
            }
        }
        Ok(())
    }

    /// Begins to merge the keys in the span that have become whole. The caller holds the span lock.
    ///
    /// One step finishes most. The others are left to the driver, so that the link goes on with other keys.
    pub(crate) fn merge_whole_keys(&self, span: &Span, now: Now) -> Result<(), Refusal> {
        for key in self.staged_keys(span).into_iter().filter(|key| self.choose(key)) {
            let stepped = self.take_step(&key, now);
            if self.is_shut(&key) {
                probe!("a key stays shut after its first step");
                self.health.announce(Event::MergeDue);
            }
            stepped.or_else(|refusal| if matches!(refusal, Refusal::Stopped(_)) { Err(refusal) } else { Ok(()) })?;
        }
        Ok(())
    }

    /// Shuts an arriving key if some of its pieces make it whole. Returns whether it did.
    fn choose(&self, span: &Span) -> bool {
        let is_accepted = self.accepted.read().contains(&span.start);
        let mut state = self.stage.state.lock();
        let edition = state.next_number();
        let Some(key) = state.keys.get_mut(&span.end).filter(|key| !key.is_shut() && self.health().is_ok()) else {
            return false;
        };
        if self.prune(key) {
            key.edition = edition;
        }
        if key.strips.is_empty() {
            state.keys.remove(&span.end);
            return false;
        }
        let whole = if is_accepted { key.strips.whole(span, &self.latest(span).0) } else { Vec::new() };
        if whole.is_empty() {
            return false;
        }
        let chosen = key.strips.iter().filter(|(id, _)| whole.binary_search(id).is_ok());
        let chosen = Vec::from_iter(chosen.map(|(id, strip)| (id, Strip { is_chosen: true, ..strip.clone() })));
        self.log_notes(chosen.iter().map(|(id, strip)| notes::of_strip(*id, strip)).collect());
        chosen.into_iter().for_each(|(id, strip)| key.strips.set(id, strip));
        self.shut(key);
        true
    }

    pub(super) fn shut(&self, key: &mut StagedKey) {
        key.phase = Phase::Shut { next: None, later_bytes: 0 };
        self.stage.shut.set(key.position, &key.name, true);
    }

    /// Deletes the strips of an arriving key that are of no use. Returns whether there were any.
    pub(super) fn prune(&self, key: &mut StagedKey) -> bool {
        let pruned = key.strips.prune(&self.latest(&key.span()).0);
        if !pruned.is_empty() {
            self.log_notes(pruned.iter().flat_map(|(id, strip)| notes::deleting_strip(*id, strip, 0)).collect());
        }
        !pruned.is_empty()
    }

    /// Merges some pieces of a key if it is shut, and opens it after the last.
    fn take_step(&self, span: &Span, now: Now) -> Result<(), Refusal> {
        let mut unit_count = 0;
        while let Some((id, index, strip)) = self.next_piece(span, now) {
            if unit_count >= PIECES_PER_STEP * self.config.piece_units_max {
                break;
            }
            self.check_writable()?;
            self.pace_shut_key()?;
            if let Some(piece) = self.saved_piece(id, index, &strip)? {
                self.merge_into_shut_key(&piece, Source(strip.source))?;
                unit_count += piece.keys.iter().map(|delta| delta.units.len()).sum::<usize>();
            }
            unit_count += 1;
            let is_last = index + 1 == strip.piece_count;
            let last_notes = notes::deleting_strip(id, &strip, index);
            self.log_notes(if is_last { last_notes.collect() } else { vec![notes::deleting_piece(id, index)] });
            let mut state = self.stage.state.lock();
            let key = state.keys.get_mut(&span.end).expect("the span lock keeps a shut key on the stage");
            is_last.then(|| key.strips.remove(id));
            if let Phase::Shut { next, .. } = &mut key.phase {
                *next = (!is_last).then_some((id, index + 1));
            }
        }
        Ok(())
    }

    /// The next piece of a shut key, by its strip's id and its index. If there is none, the key is opened.
    fn next_piece(&self, span: &Span, now: Now) -> Option<(u64, u64, Strip)> {
        let mut state = self.stage.state.lock();
        let edition = state.next_number();
        let key = state.keys.get_mut(&span.end)?;
        let Phase::Shut { next, .. } = key.phase else { return None };
        let known = self.latest(span).0;
        let is_next = |(id, strip): &(u64, &Strip)| next.map_or_else(|| strip.builds_on(&known), |next| next.0 == *id);
        // Only damage leaves chosen strips of which none builds on the knowledge. Their other pieces still count.
        if let Some((id, strip)) = key.strips.chosen().find(is_next).or_else(|| key.strips.chosen().next()) {
            return Some((id, next.map_or(0, |(_, index)| index), strip.clone()));
        }
        (key.phase, key.edition) = (Phase::Arriving, edition);
        self.stage.shut.set(key.position, &key.name, false);
        self.prune(key);
        if key.strips.is_empty() {
            state.keys.remove(&span.end);
        } else {
            // What came meanwhile may be whole too.
            self.health.announce(Event::MergeDue);
        }
        drop(state);
        self.health.announce(Event::Relieved);
        self.settle_repeats(Some(&Frame::rise(span.clone(), Vector::default(), known.most(span))), now);
        None
    }
}
