//! Records every write that was sent, and says what a read may show.

mod order;
mod outcomes;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

use anyhow::{Result, bail};
use foldhash::HashMap;
use foldhash::quality::RandomState;
use itertools::Itertools;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

pub use self::order::Moment;
use self::order::{Seen, Timeline};
use self::outcomes::Outcomes;
use crate::mix::{Contents, DOCUMENT_ITEMS, Effect, Item, Key, Tag, document};

const SHARDS: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub moment: Moment,
    /// `None` is the whole key.
    pub item: Option<Item>,
    pub effect: Effect,
}

/// Who reads, which decides the writes that it must and may have seen.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    /// A request in one of the sessions that write.
    Session(Moment),
    /// A read on another connection, which is owed only those of its cell's writes that were answered.
    Pool(Moment),
    /// A replica that must have every write saved before this time.
    Merged { before_ns: u64 },
}

pub struct Oracle {
    start: Instant,
    /// The tags that nobody else writes to, if not all.
    own_tags: Option<Vec<Tag>>,
    timeline: RwLock<Timeline>,
    hasher: RandomState,
    shards: Vec<Mutex<HashMap<Key, Vec<Write>>>>,
}

impl Default for Oracle {
    fn default() -> Self {
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        Self {
            start: Instant::now(),
            own_tags: None,
            timeline: RwLock::default(),
            hasher: RandomState::default(),
            shards,
        }
    }
}

impl Oracle {
    /// An oracle that hears of every write only under these tags. It records the other writes that it is told of too.
    pub fn of_tags(tags: Vec<Tag>) -> Self {
        Self { own_tags: Some(tags), ..Self::default() }
    }

    pub fn can_judge(&self, key: Key) -> bool {
        self.own_tags.as_ref().is_none_or(|tags| tags.contains(&key.tag))
    }

    pub fn now_ns(&self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    /// Notes how far each cell's clock is ahead of any one clock.
    pub fn note_clocks(&self, offsets_ns: &[i64]) {
        let slowest_ns = offsets_ns.iter().copied().min().unwrap_or(0);
        self.timeline.write().clock_leads_ns = offsets_ns.iter().map(|offset| offset.abs_diff(slowest_ns)).collect();
    }

    /// Notes that every replica has every write so far.
    pub fn note_settled(&self) {
        self.timeline.write().settled_ns = self.now_ns();
    }

    /// Call it after the links of `cells` are cut.
    pub fn note_dark(&self, cells: Range<u16>) -> u64 {
        let (mut timeline, now_ns) = (self.timeline.write(), self.now_ns());
        (timeline.dark_cells, timeline.darkness_ns) = (cells, now_ns..Moment::NEVER);
        now_ns
    }

    /// Call it before the links come back.
    pub fn note_return(&self) -> u64 {
        let (mut timeline, now_ns) = (self.timeline.write(), self.now_ns());
        timeline.darkness_ns.end = now_ns;
        now_ns
    }

    /// Call it before the write is sent.
    pub fn note_sent(&self, key: Key, write: Write) {
        self.shard(key).lock().entry(key).or_default().push(write);
    }

    /// Notes that the write sent at `sent` was saved just now, or else that it was not applied.
    pub fn note_answer(&self, key: Key, sent: Moment, was_saved: bool) {
        self.with_writes(key, |writes| {
            let index = writes.iter().rposition(|write| write.moment == sent).expect("it was noted as sent");
            if was_saved {
                writes[index].moment.answered_ns = self.now_ns();
            } else {
                writes.remove(index);
            }
        });
    }

    pub fn write_count(&self, key: Key) -> usize {
        self.with_writes(key, |writes| writes.len())
    }

    pub fn was_written_since(&self, key: Key, time_ns: u64) -> bool {
        self.with_writes(key, |writes| writes.last().is_some_and(|write| write.moment.sent_ns >= time_ns))
    }

    pub fn last_writer(&self, key: Key) -> Option<u16> {
        self.with_writes(key, |writes| writes.last().map(|write| write.moment.cell))
    }

    pub fn writes(&self, key: Key) -> Vec<Write> {
        self.with_writes(key, |writes| writes.clone())
    }

    /// The keys that it can judge with a write sent during `period_ns`, in order.
    pub fn keys_written(&self, period_ns: &Range<u64>) -> Vec<Key> {
        let mut keys = Vec::new();
        for shard in &self.shards {
            let was_written = |writes: &[Write]| writes.iter().any(|write| period_ns.contains(&write.moment.sent_ns));
            keys.extend(shard.lock().iter().filter(|(_, writes)| was_written(writes)).map(|(key, _)| *key));
        }
        keys.retain(|key| self.can_judge(*key));
        keys.sort_unstable();
        keys
    }

    /// What `reader` may see of `key`, or only of one item. Ask after the read is answered.
    pub fn expect(&self, key: Key, only: Option<Item>, reader: Reader) -> Expected {
        let timeline = self.timeline.read().clone();
        let seen = |write: &Write| match reader {
            Reader::Pool(read) if read.cell == write.moment.cell && read.overlaps(write.moment) => Seen::Maybe,
            Reader::Session(read) | Reader::Pool(read) => timeline.saw(read, write.moment),
            Reader::Merged { before_ns } if write.moment.answered_ns < before_ns => Seen::Yes,
            Reader::Merged { .. } => Seen::Maybe,
        };
        let concerns = |write: &Write, item: Option<Item>| item.zip(write.item).is_none_or(|(item, own)| item == own);
        let writes =
            self.with_writes(key, |writes| writes.iter().filter(|it| concerns(it, only)).copied().collect_vec());
        let mut items =
            writes.iter().flat_map(Write::items).filter(|item| only.is_none_or(|only| only == *item)).collect_vec();
        items.sort_unstable();
        let writes =
            writes.iter().map(|write| (write, seen(write))).filter(|(_, seen)| *seen != Seen::No).collect_vec();
        let mut own = Vec::with_capacity(writes.len());
        let outcomes = |item| {
            own.clear();
            own.extend(writes.iter().filter(|(it, _)| concerns(it, Some(item))).map(|(it, seen)| (it.on(item), *seen)));
            (item, Outcomes::of(&own, &timeline))
        };
        Expected { key, items: items.into_iter().dedup().map(outcomes).collect() }
    }

    /// Whether the links have come back, and `contents` lack a write that was saved before then.
    pub fn is_behind_the_return(&self, key: Key, only: Option<Item>, contents: &Contents) -> bool {
        self.return_ns()
            .is_some_and(|before_ns| self.expect(key, only, Reader::Merged { before_ns }).check(contents).is_err())
    }

    /// When the links came back, if they have.
    pub fn return_ns(&self) -> Option<u64> {
        Some(self.timeline.read().darkness_ns.end).filter(|time_ns| (1..Moment::NEVER).contains(time_ns))
    }

    fn with_writes<T>(&self, key: Key, action: impl FnOnce(&mut Vec<Write>) -> T) -> T {
        action(self.shard(key).lock().get_mut(&key).unwrap_or(&mut Vec::new()))
    }

    fn shard(&self, key: Key) -> &Mutex<HashMap<Key, Vec<Write>>> {
        &self.shards[self.hasher.hash_one(key) as usize % SHARDS]
    }
}

impl Write {
    /// What it does to one item. The value of a document that is saved whole is that of one field.
    fn on(self, item: Item) -> Self {
        match (self.item, self.effect) {
            (None, Effect::Assign(value)) => Self { effect: Effect::Assign(document::saved(item, value)), ..self },
            _ => self,
        }
    }

    /// Whether it saves a whole document. A concurrent write to a field then stays on top, whatever its time.
    fn saves_whole(&self) -> bool {
        self.item.is_none() && self.effect != Effect::Remove
    }

    /// The items that this write names. A `DEL` names none.
    pub fn items(&self) -> Range<Item> {
        match (self.item, self.effect) {
            (Some(item), _) => item..item + 1,
            (None, Effect::Remove) => 0..0,
            (None, _) => 0..DOCUMENT_ITEMS,
        }
    }
}

/// The legal outcomes for each item of a key that was ever written.
pub struct Expected {
    key: Key,
    items: BTreeMap<Item, Outcomes>,
}

impl Expected {
    pub fn check(&self, contents: &Contents) -> Result<()> {
        let name =
            |item: Item| [self.key.to_string()].into_iter().chain(self.key.path(item)).collect::<Vec<_>>().join(" ");
        if let Some(item) = contents.keys().find(|item| !self.items.contains_key(item)) {
            bail!("{} is there, and nobody wrote it", name(*item));
        }
        for (item, outcomes) in &self.items {
            match contents.get(item).copied() {
                value if outcomes.allows(value) => {}
                Some(value) => bail!("{} is {value}, and should be {outcomes}", name(*item)),
                None => bail!("{} is missing, and should be {outcomes}", name(*item)),
            }
        }
        Ok(())
    }

    pub fn item_count(&self) -> usize {
        self.items.len()
    }

    /// The items with only one legal outcome.
    pub fn exact_count(&self) -> usize {
        self.items.values().filter(|outcomes| outcomes.is_exact()).count()
    }

    /// One legal value of `item`, unless it must be absent.
    pub fn example(&self, item: Item) -> Option<i64> {
        self.items.get(&item)?.example()
    }
}
