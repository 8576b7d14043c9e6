//! The relief mix: the requests that one cell's clients send.
//!
//! Of the writes, 10% are new documents, 25% edit their fields, 35% go to stock counters, 10% to crew sets, 10% to ranked
//! lists, 8% to route edges, and 2% remove or reset something. A fifth of the edits save the whole document
//! again. Keys are drawn by zipf 0.99.

mod commands;
pub mod document;
mod key;

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_harness::Shape;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

pub use self::commands::{BATCH_KEYS, read_keys};
pub use self::key::{Contents, Effect, Item, Key, MEMBERS_MAX, Model, Operation, REGION_CELLS, SHELF_KEYS, Tag};

/// The reads that foreground load sends for each write.
pub const READS_PER_WRITE: u32 = 4;
/// The items that a new document has.
pub const DOCUMENT_ITEMS: Item = document::FIELDS.len() as Item;
/// The share of the foreground load that field cells take.
pub const FIELD_SHARE: f64 = 0.25;
pub const STOCK_COUNTERS: u64 = 100;

/// The share of a capped link that the foreground load may fill.
const LINK_SHARE: f64 = 0.25;
/// How many bytes of the mix make one byte of floor.
const BYTES_PER_FLOOR_BYTE: f64 = 6.5;
/// The share of a core cell's other reads that go to the shelves, if there are any.
const SHELF_READS: f64 = 1.0 / 3.0;
const ZIPF_EXPONENT: f64 = 0.99;
const SMALL_WRITE_BYTES: f64 = 50.0;
/// The share of a field cell's requests, other than to stock, that go to its region's tag.
const REGION_SHARE: f64 = 0.4;
/// The share of a field cell's counter requests that go to the stock tag.
const STOCK_SHARE: f64 = 0.5;
/// The shares of a core cell's reads and increments that go to the counters of the stock and region tags.
const CORE_SHARED_READS: f64 = 0.1;
const CORE_SHARED_INCREMENTS: f64 = 0.01;
const WHOLE_SAVES_SHARE: f64 = 0.2;
/// One counter in this many is ever reset. A reset among linked writers may or may not have seen their increments, so
/// sparing the others leaves them with exactly one right total.
const RESET_ONE_IN: u64 = 8;
const SEEDED_KEYS_MAX: u64 = 1000;
const SEEDED_MEMBERS: Item = 8;
/// Keeps the numbers of the documents that different cells make apart.
const DOCUMENTS_PER_CELL: u64 = 1_000_000_000;

/// What all cells' mixes have in common.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    /// Counters in each tag. There are a tenth as many of each other model to begin with.
    pub keys_per_tag: u64,
    /// Leaves out new documents, and saves none whole.
    pub small_items_only: bool,
    /// How many regions there are whose counters core cells use too. With none they leave the stock tag alone as well.
    pub regions: u16,
    /// See [`Key::run`].
    pub run: u32,
    /// The same two for the keys that only the core holds, so that each writer can have its own.
    pub core_keys: u64,
    pub core_run: u32,
    /// Core cells read the regions' counters, but increment only those of the stock tag.
    pub spares_regions: bool,
    /// How many of [`Tag::Shelf`] there are.
    pub shelves: u32,
    pub seed: u64,
}

impl Recipe {
    pub fn new(keys_per_tag: u64, run: u32, seed: u64) -> Self {
        let (small_items_only, spares_regions, core_keys, core_run) = (false, false, keys_per_tag, run);
        Self { keys_per_tag, small_items_only, regions: 0, run, core_keys, core_run, spares_regions, shelves: 0, seed }
    }

    pub fn key(&self, tag: Tag, model: Model, number: u64) -> Key {
        Key { tag, run: if tag == Tag::Core { self.core_run } else { self.run }, model, number }
    }

    fn key_count(&self, tag: Tag, model: Model) -> u64 {
        let counters = if tag == Tag::Core { self.core_keys } else { self.keys_per_tag };
        match (tag, model) {
            (Tag::Stock, Model::Counter) => STOCK_COUNTERS,
            (Tag::Stock, _) => 0,
            (_, Model::Counter) => counters,
            (_, Model::Document) => counters.div_ceil(10).min(SEEDED_KEYS_MAX),
            _ => counters.div_ceil(10),
        }
    }

    /// The data that a tag starts with. Each item is written once, so a replica that shows it has seen that write.
    pub fn seed_writes(self, tag: Tag) -> impl Iterator<Item = Operation> {
        let models = [Model::Document, Model::Counter, Model::Set, Model::Ranking, Model::Graph];
        let keys = models.into_iter().flat_map(move |model| {
            (0..self.key_count(tag, model).min(SEEDED_KEYS_MAX)).map(move |number| self.key(tag, model, number))
        });
        keys.flat_map(|key| {
            let items: Vec<_> = match key.model {
                Model::Document => vec![(None, 0)],
                Model::Counter => vec![(Some(0), 1000)],
                _ => (0..SEEDED_MEMBERS).map(|item| (Some(item), 1)).collect(),
            };
            items.into_iter().map(move |(item, value)| Operation { key, item, effect: Some(Effect::Assign(value)) })
        })
    }

    /// The bytes, uncompressed, that cross a field cell's link in the busier direction for each write that every one of
    /// `field_count` cells takes.
    fn link_bytes_per_write(&self, field_count: u16) -> f64 {
        let write_bytes = self.bytes_per_write();
        let from_region = f64::from(field_count.min(REGION_CELLS) - 1) * REGION_SHARE * write_bytes;
        let from_stock = f64::from(field_count - 1) * 0.35 * STOCK_SHARE * SMALL_WRITE_BYTES;
        write_bytes.max(from_region + from_stock)
    }

    /// The most requests a second that each of `field_count` cells may take, if they leave most of such a link free.
    pub fn rate_allowed(&self, link: Shape, field_count: u16) -> f64 {
        let request_bytes = self.link_bytes_per_write(field_count) / f64::from(READS_PER_WRITE + 1);
        link.bytes_per_second.map_or(f64::INFINITY, |cap| cap * LINK_SHARE / request_bytes)
    }

    /// About what each of `dark_count` cells must write for their merge to have this floor. A link brings down its
    /// region's writes, which come to more than its own if the region is full.
    pub fn bytes_for_floor(&self, link: Shape, floor: Duration, dark_count: u16) -> u64 {
        let floor_bytes = link.bytes_per_second.unwrap_or(0.0) * floor.as_secs_f64();
        (floor_bytes * BYTES_PER_FLOOR_BYTE * self.bytes_per_write() / self.link_bytes_per_write(dark_count)) as u64
    }

    fn bytes_per_write(&self) -> f64 {
        SMALL_WRITE_BYTES + if self.small_items_only { 0.0 } else { (0.1 + 0.25 * WHOLE_SAVES_SHARE) * 5000.0 }
    }
}

/// The endless requests of one cell.
pub struct Mix {
    recipe: Recipe,
    cell: u16,
    field: Option<u16>,
    random: SmallRng,
    documents_made: BTreeMap<Tag, u64>,
}

impl Mix {
    /// The mix for the `cell`th cell of a cluster, which is its `field`th field cell or else in the core.
    pub fn new(recipe: Recipe, cell: u16, field: Option<u16>) -> Self {
        let random = SmallRng::seed_from_u64(recipe.seed ^ (u64::from(cell) << 48));
        Self { recipe, cell, field, random, documents_made: BTreeMap::new() }
    }

    pub fn next(&mut self, reads_per_write: u32) -> Operation {
        if self.random.random_ratio(reads_per_write, reads_per_write + 1) { self.read() } else { self.write() }
    }

    pub fn recipe(&self) -> Recipe {
        self.recipe
    }

    pub fn read(&mut self) -> Operation {
        if let Some(key) = self.shared_counter(CORE_SHARED_READS, STOCK_SHARE) {
            return Operation { key, item: Some(0), effect: None };
        }
        if self.field.is_none() && self.recipe.shelves > 0 && self.random.random_bool(SHELF_READS) {
            return Operation { key: self.shelf_key(), item: Some(0), effect: None };
        }
        let model = match self.random.random_range(0..98) {
            0..35 => return Operation { key: self.popular_key(Model::Document), item: None, effect: None },
            35..70 => Model::Counter,
            70..80 => Model::Set,
            80..90 => Model::Ranking,
            _ => Model::Graph,
        };
        Operation { key: self.popular_key(model), item: Some(self.item(model)), effect: None }
    }

    fn write(&mut self) -> Operation {
        let first = if self.recipe.small_items_only { 10 } else { 0 };
        let model = match self.random.random_range(first..100) {
            0..10 => return self.new_document(),
            10..35 => Model::Document,
            35..70 => Model::Counter,
            70..80 => Model::Set,
            80..90 => Model::Ranking,
            90..98 => Model::Graph,
            _ => return self.removal_or_reset(),
        };
        if model == Model::Document && !self.recipe.small_items_only && self.random.random_bool(WHOLE_SAVES_SHARE) {
            return Operation { key: self.popular_key(model), item: None, effect: Some(self.assignment()) };
        }
        let item = self.item(model);
        let amount = self.random.random_range(1..10);
        let effect = match model {
            Model::Counter if self.random.random_ratio(1, 3) => Effect::Add(-amount),
            Model::Counter => Effect::Add(amount),
            Model::Document if item == document::DELIVERED => Effect::Add(amount),
            Model::Ranking if item.is_multiple_of(4) => Effect::Add(amount),
            Model::Set => Effect::Assign(1),
            _ => self.assignment(),
        };
        let share = if model == Model::Counter { CORE_SHARED_INCREMENTS } else { 0.0 };
        let shared = self.shared_counter(share, if self.recipe.spares_regions { 1.0 } else { STOCK_SHARE });
        Operation { key: shared.unwrap_or_else(|| self.popular_key(model)), item: Some(item), effect: Some(effect) }
    }

    /// At a core cell, for this share of the calls, a counter that field cells hold.
    fn shared_counter(&mut self, share: f64, stock_share: f64) -> Option<Key> {
        if self.field.is_some() || self.recipe.regions == 0 || !self.random.random_bool(share) {
            return None;
        }
        let region = Tag::Region(self.random.random_range(0..self.recipe.regions));
        let tag = if self.random.random_bool(stock_share) { Tag::Stock } else { region };
        Some(self.popular_key_in(tag, Model::Counter))
    }

    fn new_document(&mut self) -> Operation {
        let tag = self.tag(Model::Document);
        let index = self.key_count(tag, Model::Document);
        *self.documents_made.entry(tag).or_default() += 1;
        Operation { key: self.key(tag, Model::Document, index), item: None, effect: Some(Effect::Assign(0)) }
    }

    fn removal_or_reset(&mut self) -> Operation {
        let model = match self.random.random_range(0..10) {
            0 => {
                // Drawn evenly: the popular documents would soon all be gone, and most edits with them.
                let tag = self.tag(Model::Document);
                let index = self.random.random_range(0..self.key_count(tag, Model::Document));
                return Operation {
                    key: self.key(tag, Model::Document, index),
                    item: None,
                    effect: Some(Effect::Remove),
                };
            }
            1..4 => Model::Counter,
            4..6 => Model::Set,
            6..8 => Model::Ranking,
            _ => Model::Graph,
        };
        let mut key = self.popular_key(model);
        if model == Model::Counter {
            key.number += RESET_ONE_IN - 1 - key.number % RESET_ONE_IN;
        }
        let item = Some(self.item(model));
        let (item, effect) = match self.random.random_range(0..20) {
            0 => (None, Effect::Remove),
            1..10 if matches!(model, Model::Counter | Model::Ranking) => (item, self.assignment()),
            _ => (item, Effect::Remove),
        };
        Operation { key, item, effect: Some(effect) }
    }

    fn assignment(&mut self) -> Effect {
        Effect::Assign(self.random.random_range(1..100_000))
    }

    fn item(&mut self, model: Model) -> Item {
        match model {
            Model::Document => self.random.random_range(1..DOCUMENT_ITEMS),
            Model::Counter => 0,
            _ => self.random.random_range(0..MEMBERS_MAX),
        }
    }

    fn tag(&mut self, model: Model) -> Tag {
        let Some([own, region, stock]) = self.field.map(Tag::held_by) else { return Tag::Core };
        if model == Model::Counter && self.random.random_bool(STOCK_SHARE) {
            stock
        } else if self.random.random_bool(REGION_SHARE) {
            region
        } else {
            own
        }
    }

    fn popular_key(&mut self, model: Model) -> Key {
        let tag = self.tag(model);
        self.popular_key_in(tag, model)
    }

    fn popular_key_in(&mut self, tag: Tag, model: Model) -> Key {
        let index = self.popular_index(self.key_count(tag, model));
        self.key(tag, model, index)
    }

    /// The most popular keys each lie on another shelf.
    fn shelf_key(&mut self) -> Key {
        let shelves = u64::from(self.recipe.shelves);
        let index = self.popular_index(shelves * SHELF_KEYS);
        Key { tag: Tag::Shelf((index % shelves) as u32), run: 0, model: Model::Counter, number: index / shelves }
    }

    fn popular_index(&mut self, count: u64) -> u64 {
        self.random.sample(Zipf::new(count as f64, ZIPF_EXPONENT).expect("every tag in use has a key")) as u64 - 1
    }

    /// The keys that this cell knows of: those of the recipe, then the documents that it has made.
    fn key_count(&self, tag: Tag, model: Model) -> u64 {
        let made = self.documents_made.get(&tag).filter(|_| model == Model::Document);
        self.recipe.key_count(tag, model) + made.unwrap_or(&0)
    }

    fn key(&self, tag: Tag, model: Model, index: u64) -> Key {
        let is_own = index >= self.recipe.key_count(tag, model);
        let number = index + if is_own { u64::from(self.cell + 1) * DOCUMENTS_PER_CELL } else { 0 };
        self.recipe.key(tag, model, number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 500,000 requests at a cell, how many pass a test, in this unit.
    fn count(field: Option<u16>, unit: usize, wanted: fn(&Operation) -> bool) -> usize {
        let recipe = Recipe { regions: 2, ..Recipe::new(500, 0, 1) };
        let mut mix = Mix::new(recipe, 3, field);
        ((0..500_000).map(|_| mix.next(READS_PER_WRITE)).filter(wanted).count() + unit / 2) / unit
    }

    #[test]
    fn the_shares_are_those_of_the_relief_mix() {
        let thousands = |wanted| count(Some(0), 1000, wanted);
        assert_eq!(thousands(|op| op.effect.is_some()), 100);
        assert_eq!(thousands(|op| op.item.is_none() && op.effect == Some(Effect::Assign(0))), 10);
        assert_eq!(thousands(|op| op.item.is_none() && matches!(op.effect, Some(Effect::Assign(1..)))), 5);
        assert_eq!(thousands(|op| op.key.model == Model::Document && op.item.is_some()), 20);
        assert_eq!(thousands(|op| op.key.model == Model::Counter && matches!(op.effect, Some(Effect::Add(_)))), 35);
    }

    #[test]
    fn a_core_cell_uses_the_counters_that_field_cells_hold() {
        assert_eq!(count(None, 1000, |op| op.effect.is_none() && op.key.tag != Tag::Core), 40);
        assert_eq!(count(None, 175, |op| op.effect.is_some() && op.key.tag != Tag::Core), 2);
    }
}
