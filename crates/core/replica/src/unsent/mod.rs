//! Which keys of a field cell have changes that no home is known to have.
//!
//! A change is a dot, and is *homed* once the cell has heard that a home's disk has it: see [`homed`]. A key is sent if all
//! its changes are. Nothing is kept for a write, since its versions carry its dot. A removal leaves no version, so the
//! names of the keys with unsent ones are kept: see [`removals`].
//!
//! A version that was replaced needs no look. A home that has the write which replaced it has seen it too.
//! A dot proves nothing where damage has taken a payload: see [`doubts`].

mod bounds;
mod doubts;
mod homed;
mod large;
mod naming;
mod removals;
mod walked;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Position, Span, Spans, Unit, Vector};
use parking_lot::Mutex;

use self::homed::{Hearing, Homed};
pub use self::naming::RemovalNames;
pub(crate) use self::removals::UnsentRemovals;
use crate::cache::Backing;
use crate::cache::entry::Entry;
use crate::store::row_key;
use crate::{KeyPage, Positions, Refusal, Replica, Snapshot};

#[derive(Default)]
pub(crate) struct Unsent {
    hearing: Mutex<Hearing>,
    cleared: Mutex<large::Cleared>,
    walked: Mutex<walked::Walked>,
    /// It is locked before the hearing.
    bounds: Mutex<bounds::Bounds>,
    /// It is locked after any key, and before the notes.
    doubts: Mutex<doubts::Doubts>,
    /// A core cell has none. It is locked before any key.
    pub removals: Mutex<Option<UnsentRemovals>>,
}

impl Homed {
    /// Whether a key has an unsent version. Of a large key it sees only the units that the store may lack.
    fn lacks_some_of(&self, entry: &Entry, backing: &Backing) -> bool {
        let known = self.known.pieces(&Border::around_key(entry.position, &entry.key));
        let is_unsent = |unit: &Unit| {
            let index = known.partition_point(|(piece, _)| piece.end.precedes(entry.position, &entry.key, &unit.name));
            let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
            versions.any(|version| !self.is_of_core(version.dot.actor) && !known[index].1.has(version.dot))
        };
        let mut is_found = false;
        entry.for_each_recent_unit(backing, |unit| is_found = is_found || is_unsent(unit));
        is_found
    }

    /// What a snapshot would know in the span without its unsent changes.
    fn part_of(&self, snapshot: &Snapshot, span: &Span) -> Knowledge {
        let stored = snapshot.knowledge().within(span);
        let mut known = stored.clone();
        for (piece, homed, all) in self.known.gains(&stored) {
            let lacked = all.beyond(homed).filter(|dot| !self.is_of_core(dot.actor));
            known.set(piece, all.changed(lacked.map(|dot| Dot { sequence: homed.get(dot.actor), ..dot })));
        }
        known
    }
}

impl Replica {
    /// Whether a home is known to have every change to the key, saved or not. It costs about what a read does.
    ///
    /// Before a client is told so, [`Self::save_homed`] must have saved why.
    pub fn is_sent(&self, key: &[u8]) -> Result<bool, Refusal> {
        let is_damaged = self.damaged().overlaps(&Border::around_key(Position::of(key), key));
        Ok(!is_damaged && self.are_changes_homed(key)? && !self.has_doubted_value(key, &self.homed_now())?)
    }

    fn are_changes_homed(&self, key: &[u8]) -> Result<bool, Refusal> {
        self.health.check_readable()?;
        let (position, homed) = (Position::of(key), self.homed_now());
        let mut shard = self.cache.lock(position);
        let opened = shard.open_raw(&self.cache, position, key, None);
        let (entry, ledger) = opened.map_err(|error| self.health.read_failed(error))?;
        let has_unsent_version = homed.lacks_some_of(entry, &self.cache.backing);
        let stored = entry.is_split().then(|| self.stored.lock().clone());
        ledger.account(entry);
        drop(shard);
        // A removal that comes between the two looks takes its version from the first, so it must show in the second.
        let span = Border::around_key(position, key);
        if has_unsent_version || self.has_unsent_among(&span, &homed, |list| list.of_key(position, key)) {
            return Ok(false);
        }
        let Some(snapshot) = stored.map(|stored| self.snapshot_of(stored)) else { return Ok(true) };
        Ok(!self.has_unsent_row(&snapshot, key, &homed)?)
    }

    /// Those of these writes that this cell has not merged, and that no home is known to have.
    pub fn unhomed_beyond_own(&self, writes: &Knowledge) -> Knowledge {
        let own = Vec::from_iter(writes.spans().iter().map(|span| self.latest(span).0));
        self.homed_now().lacked_of(&writes.beyond(&Knowledge::joined(&own)))
    }

    /// What the cell can tell a field cell of homes' disks, in the stretch of its knowledge that a key lies in.
    /// The log must be synced up to its present end before that leaves.
    pub fn homed_around(&self, key: &Span, is_core: bool) -> (Span, Vector) {
        let stretch_in = |known: &Knowledge| known.stretches_over(key.clone()).next().unwrap_or(key).clone();
        let known = if is_core {
            self.latest(&stretch_in(&self.published().knowledge)).0
        } else {
            let homed = self.homed_now();
            let mut near = homed.known.within(&stretch_in(&homed.known));
            self.leave_out_doubted(&mut near);
            near
        };
        let span = stretch_in(&known);
        let least = known.least(&span);
        (span, least)
    }

    /// About `count` keys from the start of the range. Among them is each that [is not sent](Self::is_sent) there, unless
    /// its [name was forgotten](Self::has_forgotten_unsent). Its cost follows what is unsent, and not what the range holds.
    pub fn unsent_candidates(&self, positions: Positions, count: usize) -> Result<KeyPage, Refusal> {
        let (homed, span) = (self.homed_now(), Border::around(positions.clone()));
        let owed = homed.lacked_of(&self.latest(&span).0).spans();
        let mut page = Page { keys: BTreeSet::new(), last: *positions.end(), count: count.max(1) };
        if !owed.is_empty() {
            // A key moves from the cache or a bundle to the store, and a removal takes it from any of them.
            self.add_unstored(&mut page, &positions, (&homed, &owed))?;
            // No lock is held while the disk is read. Another walk meanwhile finds its keys by itself.
            let mut walked = std::mem::take(&mut *self.unsent.walked.lock());
            walked.add_to(&mut page, &self.stored_snapshot(&span)?, *positions.start(), &homed)?;
            *self.unsent.walked.lock() = walked;
            self.with_unsent_removals(|removals| {
                _ = removals.keys_within(positions.clone(), &homed).try_for_each(|(at, key)| page.add(*at, key));
            });
        }
        self.add_doubted(&mut page, *positions.start(), &homed)?;
        page.trim();
        let next = (page.last < *positions.end()).then(|| Position(page.last.0 + 1));
        Ok(KeyPage { keys: page.keys.into_iter().collect(), next })
    }

    /// Whether the span may have unsent changes whose keys' names are not known: removals, or what damage has taken.
    pub fn has_forgotten_unsent(&self, span: &Span) -> bool {
        self.damaged().overlaps(span) || self.has_unsent_among(span, &self.homed_now(), |list| list.forgotten(span))
    }

    /// Whether some of these removals in the span are unsent. The list may still have those of a range that was dropped.
    fn has_unsent_among(&self, span: &Span, homed: &Homed, pick: impl FnOnce(&UnsentRemovals) -> Knowledge) -> bool {
        let removals = homed.lacked_of(&self.with_unsent_removals(|list| pick(list)));
        !removals.is_empty() && !homed.lacked_of(&removals.meet(&self.latest(span).0)).is_empty()
    }

    fn add_unstored(&self, page: &mut Page, positions: &Positions, of: (&Homed, &Spans)) -> Result<(), Refusal> {
        let (homed, owed) = of;
        let is_owed = |position: Position| owed.overlaps(&Border::around(position..=position));
        self.cache.for_each_unstored(positions, |entry| {
            if entry.position <= page.last && is_owed(entry.position) && homed.lacks_some_of(entry, &self.cache.backing)
            {
                _ = page.add(entry.position, &entry.key);
            }
        });
        let scanned = self.cache.bundles.scan(positions, |row, _| {
            let row_key::Parsed { position, key, .. } = row_key::parse(row)?;
            Ok(if is_owed(position) { page.add(position, &key) } else { ControlFlow::Continue(()) })
        });
        scanned.map(drop).map_err(|error| self.health.read_failed(error))
    }
}

/// The first keys of several lists. Keys at one position always share a page.
struct Page {
    keys: BTreeSet<(Position, Blob)>,
    /// It has all keys up to here.
    last: Position,
    count: usize,
}

impl Page {
    fn of_one_position(position: Position) -> Self {
        Self { keys: BTreeSet::new(), last: position, count: 1 }
    }

    /// Breaks if the key lies beyond the page.
    fn add(&mut self, position: Position, key: &Blob) -> ControlFlow<()> {
        if position <= self.last && self.keys.insert((position, key.clone())) && self.keys.len() / 2 > self.count {
            self.trim();
        }
        if position <= self.last { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }

    fn trim(&mut self) {
        self.last = self.keys.iter().nth(self.count - 1).map_or(self.last, |(position, _)| self.last.min(*position));
        self.keys.retain(|(position, _)| *position <= self.last);
    }
}
