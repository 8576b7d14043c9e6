//! Fetched keys that a cell hands to a home as they are, since they must be merged and its own disk cannot do that.

use cellmesh_crdt::{Border, KEY_BYTES_MAX, Now, Position, Vector, probe};
use cellmesh_sync::Malformed;
use cellmesh_sync::fetch::{self, Carried, Receipts};

use super::{Note, Said};
use crate::overlay::{Fetched, bare};
use crate::{Neighbor, ReadAhead};

/// The keys of one round on one link.
const KEYS_MAX: usize = 256;

/// The most that one key's receipts may take.
const RECEIPT_BYTES_MAX: usize = 1 << 20;

/// One link's gifts, both ways.
#[derive(Default)]
pub(crate) struct Gifts {
    unanswered: usize,
    /// They may leave once the log has the keys.
    pub(super) answers: Vec<Said>,
}

impl Gifts {
    /// The next round, of about this many bytes, once the peer has answered the last.
    pub fn give(&mut self, mut room_bytes: usize, to: &Neighbor, ahead: &ReadAhead) -> Vec<Said> {
        let (replica, mut gifts) = (&ahead.overlay.replica, Vec::new());
        if self.unanswered > 0 || !(to.link.is_uplink() || to.link.is_in_core()) {
            return gifts;
        }
        for key in ahead.overlay.unmergeable(|| to.link.shared(), KEYS_MAX) {
            let Some(state) = ahead.overlay.saved_state(&key).filter(|_| room_bytes > 0) else { continue };
            let base = to.link.confirmed().least(&state.frame.span).meet(&state.frame.upto);
            if base.covers(&state.frame.upto) {
                ahead.overlay.note_given(&key, &base);
                continue;
            }
            let mut frame = state.for_peer(base);
            let receipts = fetch::receipts(&frame, to.link, RECEIPT_BYTES_MAX, replica).unwrap_or_else(|| {
                // Without its receipts it must bring nothing, and only finds out when the backlog has.
                frame.base = frame.upto.clone();
                Receipts::default()
            });
            probe!("ahead: a fetched key was given away");
            let gift = Said { note: Note::Gift(receipts), frame };
            room_bytes = room_bytes.saturating_sub(gift.wire_bytes());
            gifts.push(gift);
        }
        self.unanswered = gifts.len();
        gifts
    }

    /// Merges a gift if it can, and says what this cell then knows of the key.
    pub(super) fn take(
        &mut self,
        (carried, receipts): (Carried, Receipts),
        from: &Neighbor,
        ahead: &ReadAhead,
        now: Now,
    ) -> Result<(), Malformed> {
        let (position, replica) = (Position::of(&carried.key), &ahead.overlay.replica);
        let is_allowed = carried.may_be_merged(from.link, replica);
        let Carried { key, base, upto, units, closings, .. } = carried;
        if receipts.iter().any(|it| it.position != position) || self.answers.len() >= KEYS_MAX {
            return Err(Malformed::new("a gift has another key's receipt, or comes out of turn"));
        }
        let span = Border::around_key(position, &key);
        let is_welcome = from.link.syncs(&span) && (from.link.is_in_core() || key.len() <= KEY_BYTES_MAX);
        if is_welcome
            && is_allowed
            && replica.latest(&span).0.covers(&span, &base)
            && replica.add_closings(&closings).is_ok()
            && fetch::save_receipts(receipts, from.link, replica, now)
        {
            // What the disk refuses comes again.
            let _ = ahead.overlay.merge_gift(&Fetched::new(key.clone(), base, upto, units), from.link.source(), now);
        }
        let known = if is_welcome { replica.latest(&span).0.least(&span) } else { Vector::default() };
        self.answers.push(Said { note: Note::Taken, frame: bare(key, known) });
        Ok(())
    }

    pub(super) fn handle_answer(&mut self, Carried { key, upto, .. }: Carried, ahead: &ReadAhead) {
        if self.unanswered > 0 {
            self.unanswered -= 1;
            ahead.overlay.note_given(&key, &upto);
        }
    }
}
