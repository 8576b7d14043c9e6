//! Makes sure that a cell has every withdrawal from a purse before it takes from it.
//!
//! A cell that wrote them itself has them, unless its disk is a copy or new. The others may then lie in a backup, a
//! courier's file or a dark cell, and turn up at any time. So it begins a new term, and with it a new purse, and nobody
//! takes from the old one until an operator reclaims it. It does the same if restored voters have forgotten its term, which
//! would give it an earlier purse back.
//!
//! An heir did not write them. It asks each home what it knows, and waits until it knows as much. That is stricter than
//! serving a range, for which one replica's word is enough.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Actor, Border, CellId, Knowledge, Position, RING, Spans, probe};
use cellmesh_map::{Claim, Map, Member, Range, Status, Stretch, Version};
use cellmesh_replica::{Note, Replica};
use cellmesh_types::stock::Holder;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::site::{heir, holder};
use super::{Message, send_stock};
use crate::NotebookError;
use crate::catch_up::CatchUp;
use crate::local::Local;
use crate::message::Bundle;
use crate::notebook::{decode, encode, read};

const UNPROVEN: &str = "mesh/stock-unproven";
const INHERITED: &str = "mesh/stock-inherited";
const PAST: &str = "mesh/stock-past";

/// What a cell has made sure of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proofs {
    /// Where it may have forgotten its own withdrawals, and the cells that it waits for there.
    pub(super) unproven: Spans,
    pub(super) awaited: BTreeSet<CellId>,
    /// The ranges in which it is the heir, by their first position.
    pub(super) inherited: BTreeMap<Position, Homes>,
}

/// A range's homes under one map. The heir has every withdrawal of all earlier ones, but for the lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Homes {
    stretch: Stretch,
    pub version: Version,
    pub homes: Vec<Holder>,
}

enum Answer {
    Asked,
    Known(Knowledge),
    Covered,
}

struct Inquiry {
    claim: Claim,
    answers: BTreeMap<CellId, Answer>,
}

/// What a cell needs to tell that it must begin a new term.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Past {
    /// The latest term that any map has given it.
    terms: RangeMap<Border, Version>,
    /// The run that found the latest damage that was noted here.
    damaged_run: Option<Actor>,
}

pub(super) struct Prover {
    past: Past,
    is_past_saved: bool,
    damaged: Spans,
    pub proofs: Arc<Proofs>,
    saved: Arc<Proofs>,
    was_in_doubt: bool,
    /// By the first position of their range.
    inquiries: BTreeMap<Position, Inquiry>,
    /// The same for the terms that this cell must end.
    ending: BTreeMap<Position, Version>,
}

impl Prover {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let unproven = replica.note(UNPROVEN.as_bytes())?.map(|note| decode(&note, UNPROVEN)).transpose()?;
        let inherited = replica.note(INHERITED.as_bytes())?.map(|note| decode(&note, INHERITED)).transpose()?;
        let (unproven, inherited) = (unproven.unwrap_or_default(), inherited.unwrap_or_default());
        let mut proofs = Arc::new(Proofs { unproven, inherited, awaited: BTreeSet::new() });
        let (saved, (inquiries, ending)) = (proofs.clone(), Default::default());
        let mut past: Past = read(replica, PAST)?.unwrap_or_default();
        let new_damage =
            replica.loss()?.map(|loss| loss.run).filter(|run| past.damaged_run.replace(*run) != Some(*run));
        // An operator has given it up before this could note where it was.
        if new_damage.is_some() && replica.damaged().is_empty() {
            proofs = Arc::new(Proofs { unproven: Spans::from_iter([RING.clone()]), ..Proofs::default() });
        }
        Ok(Self {
            damaged: replica.damaged(),
            past,
            is_past_saved: new_damage.is_none(),
            saved,
            proofs,
            was_in_doubt: false,
            inquiries,
            ending,
        })
    }

    pub fn is_unproven(&self, range: &Range) -> bool {
        self.proofs.unproven.overlaps(&range.span())
    }

    pub fn terms_to_end(&self, map: &Map, own: &CellId) -> Vec<Claim> {
        let claim = |(start, term): (&Position, &Version)| {
            let range = map.range_at(*start);
            (range.term(range.member(own)?) == *term).then_some(Claim { stretch: range.stretch, version: *term })
        };
        self.ending.iter().filter_map(claim).collect()
    }

    /// Whether the term has ended in which this disk was found to be a copy. If not, it is to be ended.
    fn has_new_purse(&mut self, range: &Range, own: &Member) -> bool {
        *self.ending.entry(range.stretch.start).or_insert(range.term(own)) != range.term(own)
    }

    pub fn is_waiting(&self) -> bool {
        self.inquiries.values().flat_map(|it| it.answers.values()).any(|answer| matches!(answer, Answer::Known(_)))
    }

    /// The cell may have lost in a crash what it told of.
    pub fn forget(&mut self, cell: &CellId) {
        for inquiry in self.inquiries.values_mut() {
            inquiry.answers.retain(|asked, answer| asked != cell || matches!(answer, Answer::Covered));
        }
    }

    pub fn hear(&mut self, from: &CellId, Bundle { items, known }: Bundle<Claim>) {
        for claim in items {
            let inquiry = self.inquiries.get_mut(&claim.stretch.start).filter(|inquiry| inquiry.claim == claim);
            if let Some(answer @ Answer::Asked) = inquiry.and_then(|inquiry| inquiry.answers.get_mut(from)) {
                *answer = Answer::Known(known.within(&claim.stretch.span()));
            }
        }
    }

    fn save(&mut self, replica: &Replica) {
        let Proofs { unproven, inherited, .. } = &*self.proofs;
        let notes = || {
            let values = [(UNPROVEN, encode(unproven)), (INHERITED, encode(inherited)), (PAST, encode(&self.past))];
            values.map(|(name, value)| Note { name: name.into(), value: Some(value.into()) }).into()
        };
        let is_saved = self.is_past_saved && (unproven, inherited) == (&self.saved.unproven, &self.saved.inherited);
        if !is_saved && replica.put_notes(notes()).is_ok() {
            (self.saved, self.is_past_saved) = (self.proofs.clone(), true);
        }
    }

    /// Notes this cell's terms, and doubts its purse wherever the map has gone back to an earlier one.
    fn follow_terms(&mut self, map: &Map, local: &Local) {
        for (range, own) in local.staying(map) {
            let (span, term) = (range.span(), range.term(own));
            let mut known = self.past.terms.overlapping(&span).map(|(_, term)| *term);
            if known.any(|known| known > term) {
                probe!("stock: the voters had forgotten a term");
                let proofs = Arc::make_mut(&mut self.proofs);
                proofs.unproven.insert(span);
                proofs.inherited.remove(&range.stretch.start);
            } else if term > 0
                && self
                    .past
                    .terms
                    .get_key_value(&span.start)
                    .is_none_or(|(at, known)| *known < term || at.end < span.end)
            {
                self.past.terms.insert(span, term);
                self.is_past_saved = false;
            }
        }
        self.save(&local.replica);
    }

    /// Notes where the disk may lack its own writes.
    pub fn note_doubts(&mut self, local: &Local) {
        // The map gives a new disk a new purse by itself.
        let is_in_doubt = local.is_suspect();
        let is_news = !std::mem::replace(&mut self.was_in_doubt, is_in_doubt) && is_in_doubt;
        // Damage is found only at a start.
        let damaged = std::mem::take(&mut self.damaged);
        for span in if is_news { Spans::from_iter([RING.clone()]) } else { damaged } {
            let proofs = Arc::make_mut(&mut self.proofs);
            proofs.unproven.insert(span);
            proofs.inherited.clear();
            self.inquiries.clear();
            self.ending.clear();
        }
        self.save(&local.replica);
    }

    pub fn prove(&mut self, map: &Map, catch_up: &CatchUp, local: &mut Local) {
        self.follow_terms(map, local);
        let (before, known) = (self.proofs.clone(), local.replica.published().knowledge);
        let mut earlier = std::mem::take(&mut self.inquiries);
        let (mut proofs, mut asks) = (Proofs::default(), BTreeMap::<_, Vec<_>>::new());
        if local.is_suspect() {
            // Its map may be as old as its data.
            proofs.unproven = before.unproven.clone();
        }
        for range in map.ranges_over(&before.unproven).filter(|_| !local.is_suspect()).collect::<Vec<_>>() {
            let leaving = range.member(local.name()).filter(|own| own.home && own.status == Status::Leaving);
            if leaving.is_some_and(|own| !self.has_new_purse(range, own)) {
                proofs.unproven.insert(range.span());
            }
        }
        for (range, own) in local.staying(map) {
            proofs.unproven.remove(range.span());
            let (start, version) = (range.stretch.start, range.list_version.max(range.wiped));
            let (is_unproven, is_heir) = (before.unproven.overlaps(&range.span()), heir(range) == Some(own));
            // Its listing is older than any that the proof leaves out, so the proof still holds for those.
            let earlier_proof = before.inherited.range(..=start).next_back().map(|(_, homes)| homes);
            let mut inherited = earlier_proof
                .filter(|it| is_heir && it.stretch.encloses(range.stretch) && it.homes.contains(&holder(range, own)))
                .map(|homes| Homes { stretch: range.stretch, ..homes.clone() });
            if is_unproven || (is_heir && inherited.as_ref().is_none_or(|homes| homes.version < version)) {
                let claim = Claim { stretch: range.stretch, version };
                let inquiry = earlier.remove(&start).filter(|inquiry| inquiry.claim == claim);
                let mut inquiry = inquiry.unwrap_or(Inquiry { claim, answers: BTreeMap::new() });
                let is_needed = |cell: &&CellId| is_unproven || range.member(cell).is_some_and(|member| member.home);
                let mut awaited = Vec::from_iter(witnesses(map, range, own).filter(is_needed));
                awaited.retain(|cell| match inquiry.answers.get_mut(*cell) {
                    Some(Answer::Covered) => false,
                    Some(answer) if matches!(&*answer, Answer::Known(goal) if known.covers_all(goal)) => {
                        *answer = Answer::Covered;
                        false
                    }
                    Some(_) => true,
                    None => {
                        if local.is_trusted(map, cell) && local.peers[*cell].version() >= version {
                            inquiry.answers.insert((*cell).clone(), Answer::Asked);
                            asks.entry((*cell).clone()).or_default().push(claim);
                        }
                        true
                    }
                });
                let is_current = awaited.is_empty() && catch_up.serves(range.stretch);
                if is_current && (!is_unproven || self.has_new_purse(range, own)) {
                    probe!("stock: a cell made sure of its purses");
                    let homes = range.homes().map(|home| holder(range, home)).collect();
                    inherited = is_heir.then_some(Homes { stretch: range.stretch, version, homes });
                } else {
                    self.inquiries.insert(start, inquiry);
                    if is_unproven {
                        proofs.unproven.insert(range.span());
                        proofs.awaited.extend(awaited.into_iter().cloned());
                    }
                }
            }
            proofs.inherited.extend(inherited.map(|homes| (start, homes)));
        }
        self.ending.retain(|start, _| proofs.unproven.contains(&Border::before(*start)));
        if proofs != *before {
            // The next step dials the cells that are awaited.
            local.wake_by(local.now.uptime);
            self.proofs = Arc::new(proofs);
            self.save(&local.replica);
        }
        for (cell, claims) in asks {
            send_stock(&cell, Message::Ask(claims), local);
        }
    }
}

/// The replicas that may have withdrawals from an estate, or a later map than this one's disk.
fn witnesses<'a>(map: &'a Map, range: &'a Range, own: &'a Member) -> impl Iterator<Item = &'a CellId> {
    let others = || range.members().iter().filter(|it| it.cell != own.cell);
    let has_other_home = others().any(|member| member.home);
    let has_started = |cell: &CellId| map.cell(cell).is_some_and(|cell| cell.announced > 0);
    let is_witness = move |it: &&Member| (it.home || (own.home && !has_other_home)) && has_started(&it.cell);
    others().filter(is_witness).map(|member| &member.cell)
}

pub(super) fn tell_known(map: &Map, from: &CellId, claims: Vec<Claim>, local: &mut Local) {
    let mut answer = Bundle::default();
    for claim in claims {
        let is_granted = map.cell(from).is_some_and(|it| it.was_granted(&claim.stretch.span()));
        if is_granted {
            answer.add(claim, &local.replica.latest(&claim.stretch.span()).0);
        }
    }
    send_stock(from, Message::Known(answer), local);
}
