//! Checks the vouchers that come with frames, and the frames against them.

use cellmesh_crdt::{CellId, Dot, Knowledge, RING, Tier, Vector, probe};

use super::quota::{CARRIED_FACTOR, KNOWLEDGE_ENTRIES, Scales};
use super::{Claim, Voucher, is_own};
use crate::Replica;

/// What a link keeps of a field cell's word may take this part of the memory, beside the writes that this cell knows too.
const CLAIMS_DIVISOR: u64 = 32;

/// The receiving end of one link, or of one file. Only what came there counts, so that nobody can use another's voucher.
pub struct VoucherChecker {
    from: CellId,
    tier: Tier,
    proved: Knowledge,
    scales: Scales,
}

impl VoucherChecker {
    /// For frames from this cell.
    pub fn new(from: CellId, tier: Tier) -> Self {
        Self { from, tier, proved: Knowledge::default(), scales: Scales::default() }
    }

    /// Takes the vouchers that are genuine. A field cell also keeps them.
    ///
    /// Those that a core cell sends are its own, and checking one takes three times as long as signing it.
    pub fn take(&mut self, vouchers: impl IntoIterator<Item = Voucher>, replica: &Replica) {
        let Some(me) = replica.vouchers.signer.get() else { return };
        for voucher in vouchers.into_iter().filter(|voucher| self.tier == Tier::Core || me.believes(voucher)) {
            self.proved.join(&voucher.writes);
            if me.tier == Tier::Field {
                replica.vouchers.kept.lock().add(voucher);
            }
        }
    }

    /// Whether the frame may be merged.
    pub fn allows(&mut self, claim: Claim, replica: &Replica) -> bool {
        // A neighbour passes on the cuts of the whole cluster.
        let is_neighbor = replica.vouchers.signer.get().is_some_and(|me| me.tier == Tier::Field);
        let factor = if is_neighbor { CARRIED_FACTOR } else { 1 };
        self.believes(claim, replica) && (self.tier == Tier::Core || replica.allows_cuts(&self.from, factor, claim))
    }

    /// Whether there is room for the vouchers so far, and for so many bytes of what the cell says that it has.
    pub fn has_room_for_claims(&self, bytes: usize, replica: &Replica) -> bool {
        let entries = replica.knowledge_quota(&self.from).unwrap_or(0).max(KNOWLEDGE_ENTRIES);
        let share_bytes = replica.own_memory_limit().map_or(0, |limit| limit.bytes / CLAIMS_DIVISOR);
        let own_bytes = entries.saturating_mul(2 * size_of::<Dot>() as u64).max(share_bytes);
        let beyond = (bytes.max(self.proved.memory_bytes()) as u64).saturating_sub(own_bytes);
        let fits = beyond == 0 || beyond <= 2 * replica.published().knowledge.memory_bytes() as u64;
        (!fits).then(|| replica.note_put_off(&self.from));
        fits
    }

    /// The same as [`Self::allows`] for a key that is only shown to reads, and so cuts no knowledge.
    pub fn believes(&mut self, claim: Claim, replica: &Replica) -> bool {
        self.is_vouched(claim, replica) && (self.tier == Tier::Core || self.scales.allow(&self.from, claim, replica))
    }

    /// A field cell wants vouchers even where it believes the sender, since it may have to pass the writes on.
    fn is_vouched(&self, Claim { span, base, upto }: Claim, replica: &Replica) -> bool {
        let Some(me) = replica.vouchers.signer.get() else { return true };
        if (me.tier == Tier::Core && self.tier == Tier::Core) || self.proved.covers(span, upto) {
            return true;
        }
        // Only a courier file comes in a cell's own name.
        let takes_word = me.tier == Tier::Core || me.name == self.from;
        let needs_voucher = |dot: &Dot| {
            let is_believed = || is_own(*dot, &self.from) || is_early_retraction(*dot, upto, replica);
            !(takes_word && is_believed()) && replica.vouchers.needs_voucher(*dot)
        };
        let needed = upto.beyond(base).filter(needs_voucher).collect();
        let is_known_or_proved = || {
            let (mut known, _) = replica.latest(span);
            known.join(&self.proved.within(span));
            known.covers(span, &needed)
        };
        let is_allowed = self.proved.covers(span, &needed) || is_known_or_proved();
        if !is_allowed {
            probe!("a claim without a voucher is refused");
        }
        is_allowed
    }
}

/// Whether this can be a retraction that an early release made, and that no core cell has vouched for yet.
///
/// As an entry it would claim all of an actor's writes, and as a retraction it would undo an actor's removals. So neither
/// actor may be a late one. A field cell does not judge that for a neighbour, since its map may lack the cell.
fn is_early_retraction(dot: Dot, upto: &Vector, replica: &Replica) -> bool {
    if !dot.is_retraction() {
        return false;
    }
    let vouchers = &replica.vouchers;
    let is_of_late_cell =
        dot.actor.has_late_mark() && vouchers.early_names.read().contains(&dot.actor.other_name_bits());
    let known = replica.published().knowledge.most(&RING).join(upto);
    let is_victim = |other: Dot| dot.retracts(other.actor) && !vouchers.may_be_early(other.actor);
    !is_of_late_cell && !known.dots().any(is_victim)
}
