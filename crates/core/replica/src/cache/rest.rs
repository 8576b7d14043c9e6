//! The units of a large key that have no slot: what memory knows of them, and when the store must be asked.

use std::mem::take;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, probe};
use hashbrown::HashTable;

use super::owner::Owner;
use super::packed::Packed;
use super::page::{Draft, Page};
use super::pressure::{Demand, Need};
use super::slots::{Slot, hash_name};
use crate::StorageError;
use crate::store::RowVisitor;
use crate::store::row::Content;

/// After this many reads from the store, more rows are packed. Packing them costs about half as much as those reads.
const READS_PER_PACKING: usize = 16;
const PAGES_PER_PACKING: usize = 8;
/// How many more reads it takes for each page that had to go, so that a key which does not fit is seldom packed.
const READS_PER_DROPPED_PAGE: usize = 64;
const READS_DUE_MAX: usize = 4096;

pub(super) struct Rest {
    packed: Packed,
    beyond: Beyond,
    demand: Demand,
    reads_until_packing: usize,
}

/// What is known of the units that are neither in a slot nor packed.
enum Beyond {
    /// There are none, and none is packed.
    Nothing,
    /// The hash of each one's name is here, cut to 32 bits, so a new name seldom has to be looked up.
    Hashed(HashTable<u32>),
    /// Only the store knows.
    Unknown,
}

impl Rest {
    pub fn nothing() -> Self {
        Self { beyond: Beyond::Nothing, ..Self::unknown() }
    }

    pub fn unknown() -> Self {
        let (packed, demand) = (Packed::covering_nothing(), Demand::default());
        Self { packed, beyond: Beyond::Unknown, demand, reads_until_packing: READS_PER_PACKING }
    }

    pub fn is_nothing(&self) -> bool {
        matches!(self.beyond, Beyond::Nothing)
    }

    pub fn packed(&self) -> &Packed {
        &self.packed
    }

    /// Writes the row of a name that is packed.
    pub fn set(&mut self, owner: &Owner, name: &[u8], row: Option<&[u8]>) {
        self.packed.set(name, row, owner.backing.large_keys.page_bytes_max);
    }

    pub fn memory_bytes(&self) -> usize {
        self.packed.bytes + if let Beyond::Hashed(hashes) = &self.beyond { hashes.allocation_size() } else { 0 }
    }

    /// Whether [`Rest::read`] would ask the store.
    pub fn needs_store(&self, owner: &Owner, name: &[u8]) -> bool {
        let short = || hash_name(name, owner.backing.hash_seed) as u32;
        !self.packed.covers(name)
            && match &self.beyond {
                Beyond::Nothing => false,
                Beyond::Hashed(hashes) => hashes.find(spread(short()), |other| *other == short()).is_some(),
                Beyond::Unknown => true,
            }
    }

    /// The unit with this name, in a key of that many.
    pub fn read(&mut self, owner: &Owner, name: &[u8], units: u64) -> Result<Slot, StorageError> {
        if !self.needs_store(owner, name) {
            let is_covered = self.packed.covers(name);
            self.demand.uses += usize::from(is_covered);
            let row = is_covered.then(|| self.packed.get(name)).flatten();
            return row.map_or_else(|| Ok(Slot::absent(name)), |row| owner.decode(name, &row));
        }
        self.count_read(owner, units)?;
        owner.read(name)
    }

    /// Visits the names and rows at or after `from`. Some may have slots too, which are newer.
    pub fn scan(&mut self, owner: &Owner, from: &[u8], units: u64, visit: &mut RowVisitor) -> Result<(), StorageError> {
        self.demand.uses += usize::from(self.packed.covers(from));
        let flow = self.packed.visit(from, |name, value| match visit(name, value) {
            Ok(flow) => flow.map_break(Ok),
            Err(error) => ControlFlow::Break(Err(error)),
        });
        match (flow, self.packed.end()) {
            (ControlFlow::Break(result), _) => result,
            (_, Some(end)) if !self.is_nothing() => {
                probe!("a large key is scanned in the store");
                owner.scan(from.max(end), visit)?;
                self.count_read(owner, units)
            }
            _ => Ok(()),
        }
    }

    fn count_read(&mut self, owner: &Owner, units: u64) -> Result<(), StorageError> {
        self.reads_until_packing -= usize::from(owner.is_large(units));
        if self.reads_until_packing > 0 {
            return Ok(());
        }
        self.reads_until_packing = READS_PER_PACKING;
        self.pack_more(owner)
    }

    fn pack_more(&mut self, owner: &Owner) -> Result<(), StorageError> {
        let Some(from) = self.packed.end().cloned() else { return Ok(()) };
        probe!("rows are packed from the store");
        let (mut page, mut pages_left) = (Draft::default(), PAGES_PER_PACKING);
        owner.scan(&from, &mut |name, value| {
            if page.len_bytes() > owner.backing.large_keys.page_bytes_max {
                self.packed.extend(take(&mut page).page(), Some(Blob::new(name)));
                pages_left -= 1;
            }
            page.push(name, value);
            Ok(if pages_left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if pages_left > 0 {
            self.cover_the_end(page.page());
        }
        Ok(())
    }

    fn cover_the_end(&mut self, last_page: Page) {
        self.packed.extend(last_page, None);
        self.beyond = Beyond::Hashed(HashTable::new());
    }

    /// Takes in a unit that loses its slot, and that the store has as it is.
    pub fn add(&mut self, owner: &Owner, slot: &Slot, units: u64) {
        let (name, unit) = (&slot.unit.name, slot.live());
        if self.is_nothing() && unit.is_some() && owner.is_large(units) {
            self.cover_the_end(Draft::default().page());
        }
        if self.packed.covers(name) {
            let mut row = Vec::with_capacity(64);
            unit.inspect(|unit| owner.backing.codec.encode(&Content::Unit(unit), &mut row, &mut Vec::new()));
            self.set(owner, name, unit.map(|_| &row[..]));
        } else if unit.is_some() {
            self.add_beyond(owner, name);
        }
        // Hashes of removed units stay, so a key whose units keep changing would gather them for ever.
        if matches!(&self.beyond, Beyond::Hashed(hashes) if hashes.len() as u64 > units * 2) {
            self.beyond = Beyond::Unknown;
        }
    }

    fn add_beyond(&mut self, owner: &Owner, name: &[u8]) {
        if self.is_nothing() {
            self.beyond = Beyond::Hashed(HashTable::new());
        }
        if let Beyond::Hashed(hashes) = &mut self.beyond {
            let short = hash_name(name, owner.backing.hash_seed) as u32;
            hashes.entry(spread(short), |other| *other == short, |other| spread(*other)).or_insert(short);
        }
    }

    /// How many pages should go, because they are little used or the need is high.
    pub fn pages_to_drop(&mut self, need: Need) -> usize {
        self.demand.pages_to_drop(self.packed.page_count(), need)
    }

    /// Drops pages, whose rows the store must have.
    pub fn drop_pages(&mut self, owner: &Owner, pages: usize) {
        self.reads_until_packing = READS_DUE_MAX.min(self.reads_until_packing + pages * READS_PER_DROPPED_PAGE);
        for _ in 0..pages {
            self.packed.retreat().inspect(|page| page.for_each(|name, _| self.add_beyond(owner, name)));
        }
    }
}

/// The table reads both ends of a hash.
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}
