//! Fetches stock from the cells in reach, for a cell whose purse is short.
//!
//! An *errand* walks the key's linked replicas depth first, and each notes what it could spare. Once that is enough,
//! the errand goes back the way it came, and each hands its part over. So an errand that fails moves nothing. Only the
//! writes that hand stock over change any purse, so an errand may be lost at any point.
//!
//! A link can be dead for seconds before it ends. So each cell keeps the errands that it has passed on, and sends one
//! another way if that link stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Key, Position, Span, Vector, probe};
use cellmesh_map::{Map, Member, Range};
use cellmesh_replica::{Access, Executed};
use cellmesh_types::stock::{self, Holder, Need, Site, Standing};

use super::site::{heir, holder};
use super::{Message, send_stock};
use crate::local::Local;
use crate::stock::proofs::Prover;
pub(crate) use crate::wire::stock::Errand;

/// A client's wait for stock.
#[derive(Clone, Debug)]
pub struct Shortage {
    /// The key.
    pub key: Blob,
    /// What the cell must have.
    pub need: Need,
    /// The uptime at which to give up.
    pub until: Duration,
}

enum Stage {
    /// It is to be looked at again at this uptime.
    Due(Duration),
    /// Its errand has left.
    Out,
    /// Its errand is back, and these writes are on their way. The cell is short until then, and perhaps after.
    Granted(Vector),
}

/// An errand as it left this cell, until it is back.
struct Passed {
    errand: Errand,
    to: CellId,
    has_link_ended: bool,
    /// The uptime after which no client can be waiting for it.
    until: Duration,
}

#[derive(Default)]
pub(super) struct Shortages {
    open: BTreeMap<u64, (Shortage, Stage)>,
    last_id: u64,
    pub ended: Vec<(u64, Option<Vector>)>,
    /// Grants that a client waits for and that this cell cannot send on yet, each with the uptime at which that ends.
    pub urgent: Vec<(Span, Vector, Duration)>,
    passed: Vec<Passed>,
    stalled: BTreeSet<CellId>,
    /// The cells that errands have just been sent to.
    pub awaited: BTreeSet<CellId>,
}

impl Shortages {
    pub fn add(&mut self, shortage: Shortage) -> u64 {
        self.last_id += 1;
        self.open.insert(self.last_id, (shortage, Stage::Due(Duration::ZERO)));
        self.last_id
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.stalled.remove(cell);
        self.passed.iter_mut().filter(|passed| passed.to == *cell).for_each(|passed| passed.has_link_ended = true);
    }

    pub fn note_stall(&mut self, cell: &CellId, is_stalled: bool) {
        _ = if is_stalled { self.stalled.insert(cell.clone()) } else { self.stalled.remove(cell) };
    }

    pub fn note_return(&mut self, errand: &Errand) {
        self.passed.retain(|passed| (passed.errand.id, &passed.errand.recipient) != (errand.id, &errand.recipient));
    }

    fn end(&mut self, id: u64, grants: Option<Vector>) {
        self.ended.extend(self.open.remove(&id).map(|_| (id, grants)));
    }

    fn drop_granted(&mut self, local: &Local) {
        let has_come = |key: &Blob, grants: &Vector| {
            local.replica.published().knowledge.covers(&Border::around_key(Position::of(key), key), grants)
        };
        self.open.retain(|_, (shortage, stage)| match &*stage {
            Stage::Granted(grants) => local.now.uptime < shortage.until && !has_come(&shortage.key, grants),
            _ => true,
        });
    }

    pub fn tend_shortages(&mut self, map: &Map, prover: &Prover, local: &mut Local) {
        self.drop_granted(local);
        for passed in std::mem::take(&mut self.passed) {
            self.watch_errand(map, passed, local);
        }
        for id in Vec::from_iter(self.open.keys().copied()) {
            let (shortage, stage) = &self.open[&id];
            let Shortage { key, need, until } = shortage.clone();
            if let Stage::Due(at) = *stage
                && local.has_passed(at)
            {
                self.send_errand(map, id, key, need, prover, local);
            }
            if self.open.contains_key(&id) && local.has_passed(until) {
                self.end(id, None);
            }
        }
    }

    /// Sends an errand another way if its link has failed. With no other way, a stalled link may still deliver it.
    fn watch_errand(&mut self, map: &Map, passed: Passed, local: &mut Local) {
        let is_first = passed.errand.came_from(local.name()).is_none();
        if passed.until <= local.now.uptime || (is_first && self.own_shortage(&passed.errand, local).is_none()) {
            return;
        }
        let standing = || standing(&passed.errand.key, Need::Amount(0), local);
        let has_way = || !is_first || self.next_stop(map, &passed.errand, &standing(), local).is_some();
        if passed.has_link_ended && is_first {
            self.own_shortage(&passed.errand, local)
                .into_iter()
                .for_each(|(_, stage)| *stage = Stage::Due(Duration::ZERO));
        } else if passed.has_link_ended || (self.stalled.contains(&passed.to) && has_way()) {
            probe!("stock: an errand went around a link");
            let standing = standing();
            self.pass_on(map, passed.errand, &standing, local);
        } else {
            self.passed.push(passed);
        }
    }

    fn send_errand(&mut self, map: &Map, id: u64, key: Blob, need: Need, prover: &Prover, local: &mut Local) {
        let (wanted, view) = (standing(&key, need, local).lacking, local.view.clone());
        match view.holder(&key) {
            _ if wanted == 0 => self.end(id, Some(Vector::default())),
            Ok(recipient) if view.check_memory(&key).is_ok() => {
                self.seek(map, Errand { id, key, recipient, wanted, way: Vec::new(), grants: Vec::new() }, local);
            }
            _ => self.try_later(id, prover.proofs.awaited.iter().all(|cell| local.peers.contains_key(cell)), local),
        }
    }

    fn try_later(&mut self, id: u64, may_help: bool, local: &mut Local) {
        let at = local.now.uptime + local.config.retry_pause;
        match self.open.get_mut(&id).filter(|_| may_help) {
            Some((_, stage)) => {
                *stage = Stage::Due(at);
                local.wake_by(at);
            }
            None => self.end(id, None),
        }
    }

    /// Adds this cell's offer, and sends the errand on.
    pub fn seek(&mut self, map: &Map, mut errand: Errand, local: &mut Local) {
        let (name, standing) = (local.name().clone(), standing(&errand.key, Need::Amount(0), local));
        let is_new = !errand.way.is_empty() && !errand.has_been_at(&name);
        let is_paused = errand.way.last().is_some_and(|(from, _)| local.is_paused_with(from, &errand.span()));
        let may_offer = is_new && !is_paused && !self.comes_first(&errand, local);
        errand.way.push((name.clone(), if may_offer { standing.spendable.min(errand.lacking()) } else { 0 }));
        if errand.lacking() == 0 { self.bring_back(errand, local) } else { self.pass_on(map, errand, &standing, local) }
    }

    /// Whether this cell is short of the same key, can get what it lacks, would ask the recipient for some, and has the
    /// earlier name. Two cells that gave to each other would both stay short.
    fn comes_first(&self, errand: &Errand, local: &Local) -> bool {
        let would_swap = |(shortage, _): &(Shortage, Stage)| {
            let Standing { lacking, others, .. } = standing(&shortage.key, shortage.need, local);
            // An errand goes to homes first, and to larger purses first.
            let purses = others.iter().filter_map(|(of, amount)| of.as_ref().map(|of| (of, (of.is_home(), *amount))));
            let recipients_rank = purses.clone().find(|(of, _)| **of == errand.recipient).map(|(_, rank)| rank);
            let would_ask = |is_in_reach: &dyn Fn(&CellId) -> bool| {
                let above = |least| {
                    let in_reach = purses.clone().filter(|(of, rank)| *rank > least && is_in_reach(of.cell()));
                    in_reach.map(|(_, (_, amount))| amount).fold(0, u64::saturating_add)
                };
                recipients_rank.is_some_and(|rank| above(rank) < lacking) && lacking <= above((false, 0))
            };
            // Cells beyond its own links may be in reach or not.
            would_ask(&|cell| local.peers.contains_key(cell) || errand.has_been_at(cell)) || would_ask(&|_| true)
        };
        local.name() < errand.recipient.cell()
            && self.open.values().filter(|(shortage, _)| shortage.key == errand.key).any(would_swap)
    }

    /// Sends the errand to the next stop, or else back.
    fn pass_on(&mut self, map: &Map, errand: Errand, standing: &Standing, local: &mut Local) {
        let (range, onward) = (map.range_at(Position::of(&errand.key)), self.next_stop(map, &errand, standing, local));
        let next = onward.as_ref().or(errand.came_from(local.name())).cloned();
        // A walk passes each link twice at most, so a longer one is malformed.
        match next.filter(|cell| local.peers.contains_key(cell) && errand.way.len() <= 2 * range.members().len()) {
            Some(next) => {
                self.own_shortage(&errand, local).into_iter().for_each(|(_, stage)| *stage = Stage::Out);
                let until = local.now.uptime + local.config.reach_patience;
                self.awaited.extend(onward.clone());
                self.passed.extend(onward.map(|to| Passed {
                    errand: errand.clone(),
                    to,
                    has_link_ended: false,
                    until,
                }));
                send_stock(&next, Message::Seek(errand), local);
            }
            None if self.own_shortage(&errand, local).is_some() => {
                // Stock may be on its way between two cells, or wait for its heir.
                let is_home = |cell: &CellId| range.member(cell).is_some_and(|member| member.home);
                let has_met_home = errand.way.iter().any(|(cell, _)| is_home(cell));
                let is_in_reach = |of: &Option<Holder>| match owner(range, of) {
                    Some(owner) => errand.has_been_at(&owner.cell),
                    None => has_met_home && of.as_ref().is_none_or(Holder::is_home),
                };
                let in_reach = standing.others.iter().filter(|(of, _)| is_in_reach(of)).map(|(_, amount)| *amount);
                let may_recover = self.stalled.iter().any(|cell| range.member(cell).is_some());
                self.try_later(errand.id, may_recover || in_reach.fold(0, u64::saturating_add) >= errand.wanted, local);
            }
            None => {}
        }
    }

    fn own_shortage(&mut self, errand: &Errand, local: &Local) -> Option<&mut (Shortage, Stage)> {
        let is_own = errand.recipient.cell() == local.name();
        let awaited = self.open.get_mut(&errand.id).filter(|(_, stage)| !matches!(stage, Stage::Granted(_)));
        awaited.filter(|(shortage, _)| is_own && shortage.key == errand.key)
    }

    /// The homes that seem to have stock, then the field cells that do, then cells that may have or lead to some. A field
    /// cell turns to those that it syncs with first.
    fn next_stop(&self, map: &Map, errand: &Errand, standing: &Standing, local: &Local) -> Option<CellId> {
        let range = map.range_at(Position::of(&errand.key));
        let mut amounts = BTreeMap::<&CellId, u64>::new();
        for (of, amount) in standing.others.iter().filter(|(_, amount)| *amount > 0) {
            let is_estate = of.as_ref().is_none_or(Holder::is_home);
            let owner = owner(range, of).or_else(|| heir(range).filter(|_| is_estate));
            amounts.extend(owner.filter(|it| !errand.has_been_at(&it.cell)).map(|owner| (&owner.cell, *amount)));
        }
        let may_lead =
            |it: &Member| it.home || !local.is_core() || amounts.keys().any(|cell| map.are_neighbors(cell, &it.cell));
        let stops =
            range.members().iter().filter(|it| !errand.has_been_at(&it.cell) && local.is_trusted(map, &it.cell));
        let stops = stops.filter(|it| amounts.contains_key(&it.cell) || may_lead(it));
        let stops =
            stops.filter(|it| !self.stalled.contains(&it.cell) && !local.is_paused_with(&it.cell, &errand.span()));
        // Only the cells on the way send the stock on at once, so it should come back over the link that syncs its key.
        let place = Border::before(Position::of(&errand.key));
        let syncs = |it: &Member| !local.is_core() && local.peers[&it.cell].synced.contains(&place);
        let best = stops.max_by_key(|it| (syncs(it), amounts.contains_key(&it.cell), it.home, amounts.get(&it.cell)));
        best.map(|member| member.cell.clone())
    }

    /// Hands over what this cell offered, and sends the errand back.
    pub fn bring_back(&mut self, mut errand: Errand, local: &mut Local) {
        let Some((_, offer)) = errand.way.pop().filter(|(cell, _)| cell == local.name()) else { return };
        if offer > 0 {
            probe!("stock: handed some over");
            // Homes halve their purses, so that they seldom have to ask. No client sees that.
            let is_among_homes = local.is_core() && errand.recipient.is_home();
            let half = if is_among_homes { standing(&errand.key, Need::Amount(0), local).spendable / 2 } else { 0 };
            let (key, site, amount) = (&errand.key, &*local.view, offer.max(half));
            let hand_over = |locked: &mut dyn Key| stock::hand_over(locked, key, site, &errand.recipient, amount);
            let grant = with_stock(key, Access::Upkeep, hand_over, local).and_then(|written| written.dot);
            errand.grants.extend(grant);
        }
        if !errand.way.is_empty() {
            let (span, until) = (errand.span(), local.now.uptime + local.config.reach_patience);
            self.urgent.push((span, errand.grants.clone().into(), until));
        }
        match errand.way.last().map(|(cell, _)| cell.clone()) {
            Some(next) if local.peers.contains_key(&next) => send_stock(&next, Message::Bring(errand), local),
            Some(_) => {}
            None => {
                let Some((_, stage)) = self.own_shortage(&errand, local) else { return };
                *stage = Stage::Granted(errand.grants.clone().into());
                self.ended.push((errand.id, Some(errand.grants.into())));
            }
        }
    }
}

impl Errand {
    fn span(&self) -> cellmesh_crdt::Span {
        Border::around_key(Position::of(&self.key), &self.key)
    }

    fn has_been_at(&self, cell: &CellId) -> bool {
        self.way.iter().any(|(visited, _)| visited == cell)
    }

    /// Where it was before it first came to this cell.
    fn came_from(&self, cell: &CellId) -> Option<&CellId> {
        self.way.iter().map(|(visited, _)| visited).take_while(|visited| *visited != cell).last()
    }

    fn lacking(&self) -> u64 {
        self.way.iter().fold(self.wanted, |lacking, (_, offer)| lacking.saturating_sub(*offer))
    }
}

fn with_stock<T>(
    key: &[u8],
    access: Access,
    work: impl FnOnce(&mut dyn Key) -> T,
    local: &Local,
) -> Option<Executed<T>> {
    local.replica.execute(&[key], access, local.now, |keys, _| work(keys[0])).ok()
}

fn standing(key: &[u8], need: Need, local: &Local) -> Standing {
    let read = with_stock(key, Access::Browse, |locked| stock::standing(locked, key, &*local.view, need), local);
    read.map(|read| read.value).unwrap_or_default()
}

/// Only a replica of the key may ask for its stock. It could write to the key anyway.
pub(super) fn may_run_errand(map: &Map, from: &CellId, errand: &Errand, local: &Local) -> bool {
    local.is_trusted(map, from) && map.range_at(Position::of(&errand.key)).member(from).is_some()
}

/// The listed replica whose own purse this is.
fn owner<'a>(range: &'a Range, of: &Option<Holder>) -> Option<&'a Member> {
    of.as_ref().and_then(|of| range.member(of.cell()).filter(|member| holder(range, member) == *of))
}
