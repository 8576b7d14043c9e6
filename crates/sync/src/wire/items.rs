//! The items of a batch, in columns, so that the compressor sees like beside like.
//!
//! Keys go in byte order, not ring order, and their positions are computed again on arrival.

use cellmesh_crdt::{Blob, Dot, KeyDelta, Part, Position, Unit, Version};

use super::Malformed;
use super::column::{Column, Cursor, NameCursor, Names, after_step, step};
use super::vectors::Actors;

/// How many columns the items take.
pub(crate) const COLUMNS: usize = 16;

/// Payloads from this length on are mostly text, and shorter ones mostly numbers. Each kind has a column.
const LONG_PAYLOAD_BYTES: usize = 48;

/// Writes the keys of a batch's frames, one frame after another.
#[derive(Default)]
pub(crate) struct ItemWriter<'a> {
    shapes: Column,
    keys: Names<'a>,
    units: Names<'a>,
    parts: Names<'a>,
    payload_lengths: Column,
    short_payloads: Column,
    long_payloads: Column,
    stamps: Vec<(Dot, u64)>,
}

impl<'a> ItemWriter<'a> {
    pub fn put_keys(&mut self, keys: &'a [KeyDelta]) {
        let mut sorted: Vec<(&[u8], &KeyDelta)> = keys.iter().map(|delta| (&*delta.key, delta)).collect();
        sorted.sort_unstable_by_key(|(key, _)| *key);
        self.shapes.count(sorted.len());
        for (key, delta) in sorted {
            self.keys.put(key);
            self.shapes.count(delta.units.len() << 1 | usize::from(delta.whole));
            for unit in &delta.units {
                self.units.put(&unit.name);
                self.shapes.count(unit.parts.len());
                unit.parts.iter().for_each(|part| self.put_part(part));
            }
        }
    }

    fn put_part(&mut self, part: &'a Part) {
        self.parts.put(&part.name);
        self.shapes.count(part.versions.len());
        for version in &part.versions {
            self.stamps.push((version.dot, version.time_ms));
            self.payload_lengths.count(version.payload.len());
            let long = version.payload.len() >= LONG_PAYLOAD_BYTES;
            if long { &mut self.long_payloads } else { &mut self.short_payloads }.bytes(&version.payload);
        }
    }

    /// The columns. `last_time_ms` is the last time that the stream carried.
    pub fn finish(mut self, actors: &mut Actors, last_time_ms: &mut u64) -> [Column; COLUMNS] {
        let [mut writers, mut ids, mut low, mut middle, mut high, mut times] = Default::default();
        let columns: [&mut Column; 3] = [&mut low, &mut middle, &mut high];
        for (dot, time_ms) in &self.stamps {
            let number = actors.number(dot.actor, &mut ids);
            Column::count(&mut writers, number << 1 | usize::from(*time_ms != 0));
            // The low byte of a step is noise and the high ones are mostly zero, so each has its own column.
            let step = step(std::mem::replace(&mut actors.last_dot(number).sequence, dot.sequence), dot.sequence);
            columns[0].bytes(&[step as u8]);
            columns[1].bytes(&[(step >> 8) as u8]);
            columns[2].put(&(step >> 16));
        }
        // An actor's clock runs with its dots, so in order of dot the times differ little.
        self.stamps.retain(|(_, time_ms)| *time_ms != 0);
        self.stamps.sort_by_key(|(dot, _)| *dot);
        for (_, time_ms) in self.stamps {
            Column::put(&mut times, &step(std::mem::replace(last_time_ms, time_ms), time_ms));
        }
        [
            self.shapes,
            self.keys.lengths,
            self.units.lengths,
            self.parts.lengths,
            self.payload_lengths,
            writers,
            high,
            times,
            middle,
            low,
            ids,
            self.parts.suffixes,
            self.keys.suffixes,
            self.units.suffixes,
            self.short_payloads,
            self.long_payloads,
        ]
    }
}

/// Reads what [`ItemWriter`] wrote.
pub(crate) struct ItemReader<'a> {
    shapes: Cursor<'a>,
    keys: NameCursor<'a>,
    units: NameCursor<'a>,
    parts: NameCursor<'a>,
    payload_lengths: Cursor<'a>,
    short_payloads: Cursor<'a>,
    long_payloads: Cursor<'a>,
    stamps: std::vec::IntoIter<(Dot, u64)>,
}

impl<'a> ItemReader<'a> {
    pub fn new(columns: [Cursor<'a>; COLUMNS], actors: &mut Actors, last_time_ms: &mut u64) -> Result<Self, Malformed> {
        let [
            shapes,
            key_lengths,
            unit_lengths,
            part_lengths,
            payload_lengths,
            mut writers,
            mut high,
            mut times,
            middle,
            low,
            mut ids,
            part_suffixes,
            key_suffixes,
            unit_suffixes,
            short_payloads,
            long_payloads,
        ] = columns;
        let (mut stamps, mut timed) = (Vec::new(), Vec::new());
        for (low, middle) in low.0.iter().zip(middle.0) {
            let writer = writers.count()?;
            let dot = actors.read(writer >> 1, &mut ids)?;
            let step = high.get::<u64>()? << 16 | u64::from(*middle) << 8 | u64::from(*low);
            dot.sequence = after_step(dot.sequence, step);
            if writer & 1 == 1 {
                timed.push((*dot, stamps.len()));
            }
            stamps.push((*dot, 0));
        }
        timed.sort_unstable();
        for (_, index) in timed {
            *last_time_ms = after_step(*last_time_ms, times.get()?);
            stamps[index].1 = *last_time_ms;
        }
        Ok(Self {
            shapes,
            keys: NameCursor::new(key_lengths, key_suffixes),
            units: NameCursor::new(unit_lengths, unit_suffixes),
            parts: NameCursor::new(part_lengths, part_suffixes),
            payload_lengths,
            short_payloads,
            long_payloads,
            stamps: stamps.into_iter(),
        })
    }

    /// The keys of the next frame, in ring order.
    pub fn get_keys(&mut self) -> Result<Vec<KeyDelta>, Malformed> {
        let count = self.shapes.count()?;
        let mut keys = Vec::with_capacity(count.min(self.shapes.0.len()));
        for _ in 0..count {
            let (key, shape) = (self.keys.get()?, self.shapes.count()?);
            let mut delta = KeyDelta { position: Position::of(&key), key, whole: shape & 1 == 1, ..Default::default() };
            for _ in 0..shape >> 1 {
                delta.units.push(self.get_unit()?);
            }
            in_order(&delta.units, |unit| &unit.name)?;
            keys.push(delta);
        }
        in_order(&keys, |delta| &delta.key)?;
        // This sort is stable, so keys that share a position stay in byte order.
        keys.sort_by_cached_key(|delta| delta.position);
        Ok(keys)
    }

    fn get_unit(&mut self) -> Result<Unit, Malformed> {
        let mut unit = Unit::named(self.units.get()?);
        for _ in 0..self.shapes.count()? {
            let mut part = Part { name: self.parts.get()?, ..Part::default() };
            for _ in 0..self.shapes.count()? {
                let (dot, time_ms) = self.stamps.next().ok_or(Malformed("a version has no dot"))?;
                let length = self.payload_lengths.count()?;
                let column =
                    if length >= LONG_PAYLOAD_BYTES { &mut self.long_payloads } else { &mut self.short_payloads };
                part.versions.push(Version { dot, time_ms, payload: Blob::from(column.bytes(length)?) });
            }
            in_order(&part.versions, |version| &version.dot)?;
            unit.parts.push(part);
        }
        in_order(&unit.parts, |part| &part.name)?;
        Ok(unit)
    }
}

/// Merging searches by halves, so a list out of order would damage the replica.
fn in_order<T, K: Ord>(list: &[T], name: impl Fn(&T) -> &K) -> Result<(), Malformed> {
    list.is_sorted_by(|left, right| name(left) < name(right)).then_some(()).ok_or(Malformed("items are out of order"))
}
