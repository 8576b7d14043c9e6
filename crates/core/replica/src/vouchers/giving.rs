//! Chooses and signs the vouchers that go with frames.

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Tier, Vector, probe};

use super::{Claim, Signer, Voucher, is_own};
use crate::Replica;

/// A vector of up to this many entries is always vouched for whole.
const WHOLE_ENTRIES_MAX: usize = 64;

/// The sending end of one ordered stream of frames, or of one file. It gives no voucher twice.
pub struct VoucherGiver {
    to: Tier,
    /// What the vouchers so far say.
    given: Knowledge,
    /// The same for those that this field cell has signed itself.
    signed: Knowledge,
    /// The long vectors that this core cell has last vouched for whole.
    whole: Knowledge,
    has_fallen_short: bool,
}

impl VoucherGiver {
    /// For frames to a cell of this tier.
    pub fn new(to: Tier) -> Self {
        let (given, signed, whole) = Default::default();
        Self { to, given, signed, whole, has_fallen_short: false }
    }

    /// Whether it has lacked a voucher, so that a frame may have been refused for that.
    pub fn has_fallen_short(&self) -> bool {
        self.has_fallen_short
    }

    /// The vouchers for the next frames. `is_known` tells whether the receiver is known to have some writes in a span.
    ///
    /// There are none between core cells, and none for a field cell's own writes on their way to the core.
    pub fn give<'a>(
        &mut self,
        claims: impl IntoIterator<Item = Claim<'a>>,
        is_known: impl Fn(&Span, &Vector) -> bool,
        replica: &Replica,
    ) -> Vec<Voucher> {
        let Some(me) = replica.vouchers.signer.get().filter(|me| me.tier == Tier::Field || self.to == Tier::Field)
        else {
            return Vec::new();
        };
        let may_sign = |dot: &Dot| me.tier == Tier::Core || is_own(*dot, &me.name);
        let (mut to_sign, mut to_find) = (Knowledge::default(), Knowledge::default());
        for Claim { span, base, upto } in claims {
            let news = || upto.beyond(base).filter(|dot| dot.actor != Actor::ROUND);
            let is_unproved = |writes: &Vector| !self.given.covers(span, writes) && !is_known(span, writes);
            let others = news().filter(|dot| !may_sign(dot)).collect();
            if is_unproved(&others) {
                to_find.raise(span, &others);
            }
            if self.to == Tier::Field && is_unproved(&news().filter(may_sign).collect()) {
                self.add_to_sign(&mut to_sign, (span, upto), me, replica);
            }
        }
        let mut vouchers = self.find(to_find, replica);
        vouchers.iter().for_each(|voucher| self.given.join(&voucher.writes));
        self.given.join(&to_sign);
        let to_sign = if me.tier == Tier::Core { self.without_still_entries(to_sign) } else { to_sign };
        vouchers.extend((!to_sign.is_empty()).then(|| me.vouch_for(to_sign)));
        vouchers
    }

    /// Most entries of a long vector are those of ended actors. Its receiver keeps one voucher with them all, and one with those
    /// that have risen since.
    fn without_still_entries(&mut self, writes: Knowledge) -> Knowledge {
        let mut rest = writes.clone();
        for (span, all) in writes.iter().filter(|(_, all)| all.len() > WHOLE_ENTRIES_MAX) {
            let risen = Vec::from_iter(all.beyond(&self.whole.least(span)).take(all.len() / 2));
            match risen.len() < all.len() / 2 {
                true => rest.set(span.clone(), Vector::from_iter(risen)),
                false => self.whole.set(span.clone(), all.clone()),
            }
        }
        rest
    }

    /// A voucher names whole vectors and reaches over a whole stretch, so that it outdates the last one there.
    ///
    /// A core cell vouches for the stretch as it knows it, since the receiver may fetch all that. An author vouches only for
    /// what it has sent, since the rest may be nowhere else.
    fn add_to_sign(&mut self, to_sign: &mut Knowledge, (span, upto): (&Span, &Vector), me: &Signer, replica: &Replica) {
        let mut add = |writes: &Vector, around: &Knowledge| {
            if let Some(stretch) = around.stretches_over(span.clone()).next() {
                to_sign.raise(stretch, &writes.meet(&around.at(&stretch.start)));
            }
            to_sign.raise(span, writes);
        };
        match me.tier {
            Tier::Core => add(upto, &replica.published().knowledge),
            Tier::Field => {
                let own = upto.dots_of(&me.name).filter(|dot| is_own(*dot, &me.name)).collect();
                self.signed.raise(span, &own);
                add(&own, &self.signed);
            }
        }
    }

    fn find(&mut self, writes: Knowledge, replica: &Replica) -> Vec<Voucher> {
        if writes.is_empty() {
            return Vec::new();
        }
        let mut rest = writes.beyond(&self.given);
        let found = replica.vouchers.kept.lock().find(&mut rest);
        if !found.is_empty() {
            probe!("a voucher is passed on");
        }
        if rest.iter().flat_map(|(_, writes)| writes.dots()).any(|dot| replica.vouchers.needs_voucher(dot)) {
            probe!("a cell lacks a voucher for what it knows");
            self.has_fallen_short = true;
        }
        found
    }
}
