//! Tells each replica how much memory the cells have that share its data, dark ones too.
//!
//! Field cells tell their own towards the core, which keeps a table of all. Each is told back only what is smaller than itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Spans, Tier};
use cellmesh_map::{Map, Stretch, Version};
use cellmesh_replica::{MemoryLimit, Replica};

use super::board::Board;
use super::table::{Fact, Table};
use super::telling::{is_nearer_to_core, shares_news_with};
use super::{Message, Surroundings, cuts};
use crate::NotebookError;
use crate::notebook::{read, write};
use crate::wire::fleet::{Budget, Cuts, MemoryWord};

const NOTE: &str = "mesh/memories";

/// The most limits that a field cell takes on a neighbour's word.
const SMALLER_MAX: usize = 1024;

/// The least time between two counts of the cell's own cuts.
const COUNT_GAP: Duration = Duration::from_millis(500);

/// Each is a budget, and the spans that some cell with that budget has.
type Smaller = Vec<(Spans, u64)>;

impl Fact for Budget {
    fn join(&mut self, other: &Self) {
        *self = *other.max(self);
    }
}

/// What has been said on one link.
#[derive(Default)]
struct Talk {
    has_table: bool,
    /// The budgets of the peer, and of the cells that reach the core by way of it.
    heard: BTreeMap<CellId, u64>,
    /// On a field cell's link each word replaces the last. One may come before the map does.
    told: Option<MemoryWord>,
    unread: Option<MemoryWord>,
}

#[derive(Default)]
pub(super) struct Memories {
    /// At a core cell.
    table: Table<CellId, Budget>,
    /// The same, in memory only.
    cuts: Table<CellId, Cuts>,
    count_at: Duration,
    /// At a field cell.
    smaller: Smaller,
    talks: BTreeMap<CellId, Talk>,
    is_unsaved: bool,
    /// The version of the map that the replica's limits were worked out on, unless there is news.
    applied: Option<Version>,
}

impl Memories {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let (rows, smaller): (Vec<_>, _) = read(replica, NOTE)?.unwrap_or_default();
        let mut table = Table::default();
        rows.into_iter().for_each(|(cell, budget)| table.learn(cell, budget, None));
        table.clear_news();
        Ok(Self { table, smaller, ..Self::default() })
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.talks.remove(cell);
    }

    pub fn hear(&mut self, from: &CellId, word: MemoryWord, tier: Tier) {
        match word {
            MemoryWord::Table(rows) if tier == Tier::Core => {
                rows.into_iter().for_each(|(cell, budget)| self.table.learn(cell, budget, Some(from)));
            }
            MemoryWord::Cuts(rows) if tier == Tier::Core => {
                rows.into_iter().for_each(|(cell, cuts)| self.cuts.learn(cell, cuts, Some(from)));
            }
            MemoryWord::Table(_) | MemoryWord::Cuts(_) => {}
            word => self.talks.entry(from.clone()).or_default().unread = Some(word),
        }
    }

    /// A field cell is believed only about its neighbourhood, and a neighbour only from the direction of the core.
    fn read_words(&mut self, around: &Surroundings) {
        for (peer, talk) in self.talks.iter_mut().filter(|(peer, _)| around.peers.contains_key(*peer)) {
            match talk.unread.take() {
                Some(MemoryWord::Behind(mut budgets)) => {
                    let near = around.map.neighborhood(peer);
                    budgets.retain(|cell, bytes| near.contains(cell) && *bytes >= MemoryLimit::BYTES_MIN);
                    if around.own.is_core() {
                        budgets.iter().for_each(|(cell, bytes)| self.table.set_budget(cell, *bytes));
                    }
                    (talk.heard, self.applied) = (budgets, None);
                }
                Some(MemoryWord::Smaller(mut smaller)) if !around.own.is_core() && is_nearer_to_core(peer, around) => {
                    smaller.retain(|(_, bytes)| *bytes >= MemoryLimit::BYTES_MIN);
                    smaller.truncate(SMALLER_MAX);
                    self.is_unsaved |= smaller != self.smaller;
                    (self.smaller, self.applied) = (smaller, None);
                }
                other => talk.unread = other,
            }
        }
    }

    /// Whether a core cell's fetches call for a look.
    pub fn has_new_cuts(&mut self, around: &Surroundings) -> bool {
        let (own, now) = (around.own.name(), around.now.uptime);
        if around.own.is_core() && around.memory_bytes.is_some() && now >= self.count_at {
            self.count_at = now + COUNT_GAP;
            self.cuts.set_ranges(own, cuts::own_ranges(own, around.map, around.replica));
        }
        self.cuts.has_news()
    }

    /// Other cells are linked than before.
    pub fn note_reach(&mut self) {
        self.applied = None;
    }

    /// Those of the smaller replicas, at a core cell those of any with less room left for stretches, and this cell's own.
    fn limits(&self, own_bytes: u64, linked: &BTreeSet<CellId>, around: &Surroundings) -> Vec<MemoryLimit> {
        let (name, own) = (around.own.name(), MemoryLimit::own(own_bytes));
        let (smaller, taken) = (self.smaller_than((name, own_bytes), around), self.cuts.taken_beside(name, around.map));
        let left = self.table.iter().map(|(cell, budget)| {
            let taken = taken.get(cell).copied().unwrap_or(0);
            (cell, MemoryLimit::stretches_left(budget.bytes, !linked.contains(cell), taken))
        });
        let left = left.filter(|(cell, left)| *cell != name && *left < own.stretches_max);
        let crowded = shared_with(name, &left.collect(), around.map).into_iter();
        let crowded = crowded.map(|(spans, stretches_max)| MemoryLimit { spans, bytes: own_bytes, stretches_max });
        smaller
            .into_iter()
            .map(|(spans, bytes)| MemoryLimit::of_other(spans, bytes))
            .chain(crowded)
            .chain([own])
            .collect()
    }

    /// Sets the replica's limits, and returns all that the peers have yet to be told.
    pub fn look(&mut self, board: &Board, linked: &BTreeSet<CellId>, around: &Surroundings) -> Vec<(CellId, Message)> {
        let Some(own_bytes) = around.memory_bytes else { return Vec::new() };
        self.read_words(around);
        if around.own.is_core() {
            self.table.set_budget(around.own.name(), own_bytes);
        }
        if self.applied.replace(around.map.version()) != Some(around.map.version())
            || self.table.has_news()
            || self.cuts.has_news()
        {
            around.replica.set_memory_limits(self.limits(own_bytes, linked, around));
        }
        // A full disk is tried again at the next look.
        self.is_unsaved = (self.is_unsaved || self.table.has_news())
            && write(around.replica, NOTE, &(self.table.to_vec(), &self.smaller)).is_err();
        let mut messages = Vec::new();
        for peer in around.peers.keys() {
            let words = match around.own.is_core() && around.peers[peer].tier == Tier::Core {
                true => self.rows_for(peer, board, around),
                false => Vec::from_iter(self.word_for(peer, own_bytes, around)),
            };
            messages.extend(words.into_iter().map(|word| (peer.clone(), Message::Memory(word))));
        }
        self.table.clear_news();
        self.cuts.clear_news();
        messages
    }

    /// For a link between core cells.
    fn rows_for(&mut self, peer: &CellId, board: &Board, around: &Surroundings) -> Vec<MemoryWord> {
        let is_used = shares_news_with(peer, board, around);
        let (budgets, cuts) =
            match std::mem::replace(&mut self.talks.entry(peer.clone()).or_default().has_table, is_used) {
                _ if !is_used => return Vec::new(),
                true => (self.table.news_for(peer), self.cuts.news_for(peer)),
                false => (self.table.to_vec(), self.cuts.to_vec()),
            };
        let budgets = (!budgets.is_empty()).then_some(MemoryWord::Table(budgets));
        budgets.into_iter().chain((!cuts.is_empty()).then_some(MemoryWord::Cuts(cuts))).collect()
    }

    /// For any other link.
    fn word_for(&mut self, peer: &CellId, own_bytes: u64, around: &Surroundings) -> Option<MemoryWord> {
        let word = if !around.own.is_core() && is_nearer_to_core(peer, around) {
            let further = around.peers.keys().filter(|cell| !is_nearer_to_core(cell, around));
            let behind = further.filter_map(|cell| self.talks.get(cell)).flat_map(|talk| talk.heard.clone());
            MemoryWord::Behind(behind.chain([(around.own.name().clone(), own_bytes)]).collect())
        } else {
            MemoryWord::Smaller(self.smaller_than((peer, *self.talks.get(peer)?.heard.get(peer)?), around))
        };
        let told = &mut self.talks.entry(peer.clone()).or_default().told;
        (told.replace(word.clone()).as_ref() != Some(&word)).then_some(word)
    }

    /// The replicas of a cell's ranges that have less than its budget.
    fn smaller_than(&self, (cell, bytes): (&CellId, u64), around: &Surroundings) -> Smaller {
        let listed = self.table.iter().map(|(other, budget)| (other, budget.bytes));
        let behind = self.talks.values().filter(|_| !around.own.is_core()).flat_map(|talk| &talk.heard);
        let known = listed.chain(behind.map(|(other, bytes)| (other, *bytes)));
        let known = known.chain(around.memory_bytes.map(|own| (around.own.name(), own)));
        let mut smaller = shared_with(cell, &known.filter(|(_, other)| *other < bytes).collect(), around.map);
        let told = self.smaller.iter().filter(|(_, other)| *other < bytes);
        for limit in told.map(|(spans, other)| (spans & &around.map.held_by(cell), *other)) {
            smaller.extend((!limit.0.is_empty() && !smaller.contains(&limit)).then_some(limit));
        }
        smaller
    }
}

/// What each of the others shares with a cell. Of several that share the same, only the smallest matters.
fn shared_with<T: Copy + Ord>(cell: &CellId, others: &BTreeMap<&CellId, T>, map: &Map) -> Vec<(Spans, T)> {
    if others.is_empty() {
        return Vec::new();
    }
    let mut shared = BTreeMap::<&CellId, Vec<Stretch>>::new();
    for (range, _) in map.ranges_of(cell) {
        for member in range.members().iter().filter(|member| others.contains_key(&member.cell)) {
            shared.entry(&member.cell).or_default().push(range.stretch);
        }
    }
    let mut least = BTreeMap::<Vec<Stretch>, T>::new();
    for (other, stretches) in shared {
        least.entry(stretches).and_modify(|size| *size = others[other].min(*size)).or_insert(others[other]);
    }
    least.into_iter().map(|(stretches, size)| (stretches.iter().map(|it| it.span()).collect(), size)).collect()
}

impl Table<CellId, Budget> {
    fn set_budget(&mut self, cell: &CellId, bytes: u64) {
        let known = self.get(cell).copied().unwrap_or_default();
        if known.bytes != bytes {
            self.learn(cell.clone(), Budget { count: known.count + 1, bytes }, None);
        }
    }
}
