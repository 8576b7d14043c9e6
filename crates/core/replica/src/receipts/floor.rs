//! The floor of receipts: the writes that a cell may have without their receipts.
//!
//! A holder is spared receipts, and may pass the writes on. So the floor travels ahead of writes as receipts do, and a
//! home that has one asks the other homes for what lies under it.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Packed, Position, RING, Span, Vector};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Latest, Receipt, UnreadReceipts};
use crate::{Note, Refusal, Replica};

const FLOOR: &[u8] = b"receipt1/floor";
/// The note that the store is from before there were floors, and has not been given one.
pub(crate) const UNFLOORED: &[u8] = b"receipt1/unfloored";

/// Writes whose receipts may be missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReceiptFloor {
    /// The last of them, place by place.
    #[serde(with = "Packed")]
    pub upto: Knowledge,
    /// None of these is among them, at any place.
    after: Vector,
}

/// A replica's own floor.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct OwnFloor {
    floor: ReceiptFloor,
    /// The running time at which each actor's part last rose. It lives as long as a receipt from then.
    risen_at: BTreeMap<Actor, u64>,
}

impl ReceiptFloor {
    /// The part that lies in the spans.
    #[must_use]
    pub fn over<'a>(&self, spans: impl IntoIterator<Item = &'a Span>) -> Self {
        Self { upto: self.upto.over(spans), after: self.after.clone() }
    }

    /// Takes away a part, where that reaches back as far.
    pub fn lower(&mut self, filled: &Self) {
        let filled = retained(&filled.upto, |dot| filled.after.get(dot.actor) <= self.after.get(dot.actor));
        self.upto = self.upto.beyond(&filled);
    }

    /// Whether the receipt may be one of them.
    pub fn may_have(&self, receipt: &Receipt) -> bool {
        receipt.may_be_in(&self.upto) && !self.after.has(receipt.dot)
    }
}

impl OwnFloor {
    pub fn is_empty(&self) -> bool {
        self.floor.upto.is_empty()
    }
}

fn retained(knowledge: &Knowledge, keep: impl Fn(&Dot) -> bool) -> Knowledge {
    knowledge.iter().map(|(span, vector)| (span.clone(), vector.dots().filter(&keep).collect())).collect_vec().into()
}

impl Replica {
    pub(super) fn load_floor(&self) -> Result<(), Refusal> {
        self.receipts.write().floor = self.decoded_note(FLOOR)?.unwrap_or_default();
        Ok(())
    }

    /// Changes the floor and saves it, in order with other changes.
    fn change_floor(&self, change: impl FnOnce(&mut OwnFloor, u64)) -> Result<(), Refusal> {
        self.check_reserve_for_notes()?;
        self.log_notes_with(|_| {
            let index = &mut *self.receipts.write();
            change(&mut index.floor, index.seconds);
            let OwnFloor { floor, risen_at } = &mut index.floor;
            let left = floor.upto.most(&RING);
            risen_at.retain(|actor, _| left.get(*actor) > 0);
            floor.after = floor.after.dots().filter(|dot| left.get(dot.actor) > 0).collect();
            vec![Note::encoding(FLOOR, &index.floor)]
        });
        Ok(())
    }

    /// The writes whose receipts this cell may lack.
    pub fn receipt_floor(&self) -> ReceiptFloor {
        self.receipts.read().floor.floor.clone()
    }

    /// Whether a token may have written to one of these positions, though it has no receipt here.
    pub fn may_lack_receipts(&self, positions: &[Position]) -> bool {
        let upto = &self.receipts.read().floor.floor.upto;
        !upto.is_empty() && positions.iter().any(|at| !upto.at(&Border::before(*at)).is_empty())
    }

    /// The floor that must go ahead of the writes that `upto` covers and `base` does not.
    pub fn floor_between(&self, base: &Knowledge, upto: &Knowledge) -> Knowledge {
        let floor = self.receipt_floor();
        retained(&floor.upto.meet(upto).lacked_by(base), |dot| !floor.after.has(*dot))
    }

    /// The floor that a peer needs if it is spared the receipts of those writes.
    pub fn floor_of_spared(&self, base: &Knowledge, upto: &Knowledge) -> Knowledge {
        let lacked = upto.lacked_by(base);
        let latest = |(&actor, latest): (&Actor, &Latest)| Dot { actor, sequence: latest.of_all };
        let latest = Vector::from_iter(self.receipts.read().actors.iter().map(latest));
        let receipted = lacked.iter().map(|(span, vector)| (span.clone(), vector.meet(&latest)));
        Knowledge::from(receipted.collect_vec()).lacked_by(base)
    }

    /// Saves a floor from another cell. What this cell has already is not affected.
    pub fn raise_floor(&self, theirs: &Knowledge) -> Result<(), Refusal> {
        let (own, mut news) = (self.receipt_floor().upto, Vec::new());
        for (span, upto) in theirs.iter().filter(|(span, upto)| !own.covers(span, upto)) {
            let known = self.latest(span).0.least(span);
            news.extend((!known.covers(upto)).then(|| (span, Vector::from_iter(upto.beyond(&known)), known.clone())));
        }
        if news.is_empty() {
            return Ok(());
        }
        self.change_floor(|OwnFloor { floor, risen_at }, seconds| {
            let mut after = BTreeMap::from_iter(risen_at.keys().map(|actor| (*actor, floor.after.get(*actor))));
            for (span, upto, known) in news {
                floor.upto.raise(span, &upto);
                for Dot { actor, .. } in upto.dots() {
                    let first = after.entry(actor).or_insert(u64::MAX);
                    *first = known.get(actor).min(*first);
                    risen_at.insert(actor, seconds);
                }
            }
            let after = after.into_iter().filter(|(_, sequence)| *sequence > 0);
            floor.after = after.map(|(actor, sequence)| Dot { actor, sequence }).collect();
        })
    }

    /// Gives a store from before there were floors one over all that it has of these writers.
    pub fn assume_spared(&self, may_be_spared: impl Fn(Actor) -> bool) -> Result<(), Refusal> {
        if self.note(UNFLOORED)?.is_none() {
            return Ok(());
        }
        let upto = retained(&self.latest(&RING).0, |dot| may_be_spared(dot.actor));
        if !upto.is_empty() {
            self.change_floor(|OwnFloor { floor, risen_at }, seconds| {
                risen_at.extend(upto.most(&RING).dots().map(|dot| (dot.actor, seconds)));
                floor.upto.join(&upto);
                floor.after = Vector::default();
            })?;
        }
        self.put_notes(vec![Note { name: UNFLOORED.into(), value: None }]).map(drop)
    }

    /// The part of another cell's floor of which this cell has every receipt, and where to read them.
    pub fn receipts_under(&self, theirs: &ReceiptFloor) -> (ReceiptFloor, UnreadReceipts) {
        let (known, own, mut whole) = (self.published().knowledge, self.receipt_floor(), Vec::new());
        for (span, upto) in theirs.upto.iter() {
            for (piece, lacked) in own.upto.pieces(span) {
                let (has, is_apart) = (known.least(&piece), |last: &Dot| {
                    own.after.has(*last) || lacked.get(last.actor) <= theirs.after.get(last.actor)
                });
                whole.push((piece, upto.dots().filter(|last| has.has(*last) && is_apart(last)).collect()));
            }
        }
        let whole = ReceiptFloor { upto: whole.into(), after: theirs.after.clone() };
        let unread = self.receipt_stretches(&vec![(RING.clone(), whole.after.clone())].into(), &whole.upto, None);
        (whole, unread)
    }

    /// Takes away a part of the floor, whose receipts have all been saved.
    pub fn lower_floor(&self, filled: &ReceiptFloor) -> Result<(), Refusal> {
        self.change_floor(|own, _| own.floor.lower(filled))
    }

    /// Drops the parts that last rose before this running time.
    pub(super) fn expire_floor(&self, cutoff_seconds: u64) -> Result<(), Refusal> {
        if self.receipts.read().floor.risen_at.values().all(|seconds| *seconds >= cutoff_seconds) {
            return Ok(());
        }
        self.change_floor(|OwnFloor { floor, risen_at }, seconds| {
            // A floor that was assumed at a start rose before the running time was known.
            risen_at.values_mut().filter(|at| **at == 0).for_each(|at| *at = seconds);
            floor.upto = retained(&floor.upto, |dot| risen_at.get(&dot.actor) >= Some(&cutoff_seconds));
        })
    }
}
