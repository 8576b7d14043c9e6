//! The items of a batch, in columns, so that the compressor sees like beside like.
//!
//! Keys go in byte order, where they compress best, and their positions are computed again on arrival. Only a large frame on
//! a link with room keeps ring order, which spares both ends a sort. A unit's name, and a part's name with its [`Form`]s,
//! take one byte if the stream has lately had them.

use cellmesh_crdt::{Blob, KeyDelta, Part, Position, Unit, Version, compare_names};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Malformed;
use super::column::{Column, Cursor, NameCursor, Names, after_step, step};
use super::meter::Meter;
use super::recent::{Recent, Word};
use super::vectors::Actors;
use crate::weight::OVERHEAD_BYTES;

/// How many columns the items take. The last has the squeezed payloads.
pub(crate) const COLUMNS: usize = 21;

/// Payloads from this length on are mostly text, and shorter ones mostly numbers. Each kind has a column.
const LONG_PAYLOAD_BYTES: usize = 48;

/// A count is only the peer's word, so no more room than this is made ahead.
const KEYS_RESERVED_MAX: usize = 1 << 13;

/// With fewer keys than this, a frame is sorted whatever the link.
const UNSORTED_KEYS_MIN: usize = 256;

/// What many versions have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Form {
    /// The actor's number.
    writer: u32,
    is_timed: bool,
    /// How many zeros a short payload starts with, and how many bytes follow. A long one has neither.
    short: Option<(u8, u8)>,
}

type Forms = SmallVec<[Form; 1]>;

impl Word for Blob {
    fn bytes(&self) -> usize {
        self.len()
    }
}

impl Word for (Blob, Forms) {
    fn bytes(&self) -> usize {
        self.0.len() + size_of_val(&self.1[..])
    }
}

/// What both ends remember of the items so far.
#[derive(Default)]
pub(crate) struct Memory {
    units: Recent<Blob>,
    parts: Recent<(Blob, Forms)>,
    time_ms: u64,
}

/// Writes the keys of a batch's frames, one frame after another.
#[derive(Default)]
struct Writer<'a> {
    key_shapes: Column,
    part_counts: Column,
    unit_ranks: Column,
    part_ranks: Column,
    forms: Column,
    ids: Column,
    keys: Names<'a>,
    units: Names<'a>,
    parts: Names<'a>,
    /// The low byte of a step between dots is noise and the high ones are mostly zero, so each has its own column.
    steps: [Column; 3],
    long_lengths: Column,
    /// Those without a time, and those with one.
    short_payloads: [Column; 2],
    /// Those with their own bytes, and those that are squeezed.
    long_payloads: [Column; 2],
    squeezes: bool,
}

/// The columns for the keys of a batch's frames. Large payloads are either all squeezed or all expanded.
pub(crate) fn encode(
    frames: &[&[KeyDelta]],
    squeezes: bool,
    actors: &mut Actors,
    memory: &mut Memory,
) -> [Column; COLUMNS] {
    let parts = || frames.iter().copied().flatten().flat_map(|delta| &delta.units).flat_map(|unit| &unit.parts);
    let versions = || parts().flat_map(|part| &part.versions);
    let mut out = Writer { squeezes, ..Writer::default() };
    let bytes_of = |version: &Version| if squeezes { version.payload.len() } else { version.full_bytes() };
    out.long_payloads[usize::from(squeezes)].0.reserve(versions().map(bytes_of).sum());
    frames.iter().for_each(|keys| out.put_keys(keys, actors, memory));
    // An actor's clock runs with its dots, so in order of dot the times differ little.
    let timed = versions().filter(|version| version.time_ms != 0);
    let (mut stamps, mut times) = (Vec::from_iter(timed.map(|it| (it.dot, it.time_ms))), Column::default());
    stamps.sort_by_key(|(dot, _)| *dot);
    for (_, time_ms) in stamps {
        times.number(step(std::mem::replace(&mut memory.time_ms, time_ms), time_ms));
    }
    let ([low, middle, high], [untimed, timed]) = (out.steps, out.short_payloads);
    let [long, squeezed] = out.long_payloads;
    [
        out.ids,
        out.forms,
        out.units.lengths,
        out.parts.lengths,
        out.part_counts,
        out.key_shapes,
        out.keys.lengths,
        out.part_ranks,
        out.unit_ranks,
        out.long_lengths,
        high,
        times,
        middle,
        low,
        out.parts.suffixes,
        out.units.suffixes,
        out.keys.suffixes,
        untimed,
        timed,
        long,
        squeezed,
    ]
}

/// Most keys of a frame start alike. The next bytes of each are put beside it, so that few comparisons look further.
fn sort_by_name(keys: &mut [(u128, &KeyDelta)]) {
    let mut shared = keys.first().map_or(&[][..], |(_, first)| &first.key);
    for (_, delta) in &*keys {
        while !shared.is_empty() && !(*delta.key).starts_with(shared) {
            shared = &shared[..shared.len() - 1];
        }
    }
    for (number, delta) in &mut *keys {
        let next = delta.key[shared.len()..].iter().zip((0..size_of::<u128>()).rev());
        *number = next.map(|(byte, place)| u128::from(*byte) << (8 * place)).sum();
    }
    keys.sort_unstable_by(|left, right| left.0.cmp(&right.0).then_with(|| left.1.key.cmp(&right.1.key)));
}

impl<'a> Writer<'a> {
    fn put_keys(&mut self, keys: &'a [KeyDelta], actors: &mut Actors, memory: &mut Memory) {
        let mut sorted: Vec<(u128, &KeyDelta)> = keys.iter().map(|delta| (0, delta)).collect();
        let is_sorted = !self.squeezes || keys.len() < UNSORTED_KEYS_MIN;
        if is_sorted {
            sort_by_name(&mut sorted);
        }
        self.key_shapes.count(sorted.len() << 1 | usize::from(is_sorted));
        for (_, delta) in sorted {
            self.keys.put(&delta.key);
            self.key_shapes.count(delta.units.len() << 1 | usize::from(delta.whole));
            for unit in &delta.units {
                if !memory.units.put_again(|last| compare_names(last, &unit.name).is_eq(), &mut self.unit_ranks) {
                    memory.units.put(unit.name.clone(), &mut self.unit_ranks, |_| self.units.put(&unit.name));
                }
                self.part_counts.count(unit.parts.len());
                unit.parts.iter().for_each(|part| self.put_part(part, actors, memory));
            }
        }
    }

    fn put_part(&mut self, part: &'a Part, actors: &mut Actors, memory: &mut Memory) {
        let mut forms = Forms::new();
        part.versions.iter().for_each(|version| forms.push(self.put_version(version, actors)));
        if memory
            .parts
            .put_again(|last| last.1 == forms && compare_names(&last.0, &part.name).is_eq(), &mut self.part_ranks)
        {
            return;
        }
        memory.parts.put((part.name.clone(), forms), &mut self.part_ranks, |(_, forms)| {
            self.parts.put(&part.name);
            self.forms.put(forms);
        });
    }

    /// Writes all but the version's form and time.
    fn put_version(&mut self, version: &Version, actors: &mut Actors) -> Form {
        let Version { dot, time_ms, payload } = version;
        let (writer, is_timed) = (actors.number(dot.actor, &mut self.ids), *time_ms != 0);
        let step = step(std::mem::replace(&mut actors.last_dot(writer).sequence, dot.sequence), dot.sequence);
        self.steps[0].0.push(step as u8);
        self.steps[1].0.push((step >> 8) as u8);
        self.steps[2].number(step >> 16);
        let short = if version.full_bytes() < LONG_PAYLOAD_BYTES {
            let zeros = payload.iter().take_while(|byte| **byte == 0).count();
            self.short_payloads[usize::from(is_timed)].bytes(&payload[zeros..]);
            Some((zeros as u8, (payload.len() - zeros) as u8))
        } else {
            let mut sent = version.clone();
            if self.squeezes {
                sent.squeeze()
            } else {
                sent.expand()
            }
            let column = usize::from(sent.is_squeezed());
            self.long_lengths.count(sent.payload.len() << 1 | column);
            self.long_payloads[column].bytes(&sent.payload);
            None
        };
        Form { writer: writer as u32, is_timed, short }
    }
}

/// Reads what a [`Writer`] wrote.
struct Reader<'a, 'b> {
    actors: &'b mut Actors,
    memory: &'b mut Memory,
    meter: &'b mut Meter,
    key_shapes: Cursor<'a>,
    part_counts: Cursor<'a>,
    unit_ranks: Cursor<'a>,
    part_ranks: Cursor<'a>,
    forms: Cursor<'a>,
    ids: Cursor<'a>,
    keys: NameCursor<'a>,
    units: NameCursor<'a>,
    parts: NameCursor<'a>,
    steps: [Cursor<'a>; 3],
    long_lengths: Cursor<'a>,
    short_payloads: [Cursor<'a>; 2],
    long_payloads: [Cursor<'a>; 2],
}

/// The keys of each of this many frames, in ring order.
pub(crate) fn decode(
    columns: [Cursor; COLUMNS],
    frames: usize,
    actors: &mut Actors,
    memory: &mut Memory,
    meter: &mut Meter,
) -> Result<Vec<Vec<KeyDelta>>, Malformed> {
    let [
        ids,
        forms,
        unit_lengths,
        part_lengths,
        part_counts,
        key_shapes,
        key_lengths,
        part_ranks,
        unit_ranks,
        long_lengths,
        high,
        mut times,
        middle,
        low,
        part_suffixes,
        unit_suffixes,
        key_suffixes,
        untimed,
        timed,
        long,
        squeezed,
    ] = columns;
    let mut input = Reader {
        actors,
        memory,
        meter,
        key_shapes,
        part_counts,
        unit_ranks,
        part_ranks,
        forms,
        ids,
        keys: NameCursor::new(key_lengths, key_suffixes),
        units: NameCursor::new(unit_lengths, unit_suffixes),
        parts: NameCursor::new(part_lengths, part_suffixes),
        steps: [low, middle, high],
        long_lengths,
        short_payloads: [untimed, timed],
        long_payloads: [long, squeezed],
    };
    let mut frames: Vec<_> = (0..frames).map(|_| input.get_keys()).collect::<Result<_, _>>()?;
    let parts = frames.iter_mut().flatten().flat_map(|delta| &mut delta.units).flat_map(|unit| &mut unit.parts);
    let timed = parts.flat_map(|part| &mut part.versions).filter(|version| version.time_ms != 0);
    let mut stamps = Vec::from_iter(timed.map(|version| (version.dot, &mut version.time_ms)));
    stamps.sort_by_key(|(dot, _)| *dot);
    for (_, time_ms) in stamps {
        memory.time_ms = after_step(memory.time_ms, times.number()?);
        *time_ms = memory.time_ms;
    }
    Ok(frames)
}

impl Reader<'_, '_> {
    fn get_keys(&mut self) -> Result<Vec<KeyDelta>, Malformed> {
        let shape = self.key_shapes.count()?;
        let (count, is_sorted) = (shape >> 1, shape & 1 == 1);
        let mut keys = Vec::with_capacity(count.min(KEYS_RESERVED_MAX).min(self.key_shapes.0.len()));
        for _ in 0..count {
            let (key, shape) = (self.keys.get()?, self.key_shapes.count()?);
            self.meter.charge(2 * OVERHEAD_BYTES + key.len())?;
            let (position, whole) = (Position::of(&key), shape & 1 == 1);
            let delta = keys.push_mut(KeyDelta { position, key, whole, units: SmallVec::new() });
            for index in 0..shape >> 1 {
                delta.units.push(Unit::named(self.memory.units.get(&mut self.unit_ranks, || self.units.get())?));
                self.get_parts(&mut delta.units[index])?;
            }
            in_order(&delta.units, |unit| &unit.name)?;
        }
        if is_sorted {
            in_order(&keys, |delta| &delta.key)?;
            // This sort is stable, so keys that share a position stay in byte order.
            keys.sort_by_cached_key(|delta| delta.position);
        } else {
            in_order(&keys, KeyDelta::order)?;
        }
        Ok(keys)
    }

    /// Each is made where it stays, since moving them costs as much as reading them.
    fn get_parts(&mut self, unit: &mut Unit) -> Result<(), Malformed> {
        self.meter.charge(OVERHEAD_BYTES + unit.name.len())?;
        for index in 0..self.part_counts.count()? {
            let (name, forms) =
                self.memory.parts.get(&mut self.part_ranks, || Ok((self.parts.get()?, self.forms.get()?)))?;
            self.meter.charge(OVERHEAD_BYTES + name.len() + forms.len().saturating_sub(1) * size_of::<Version>())?;
            unit.parts.push(Part { name, ..Part::default() });
            let versions = &mut unit.parts[index].versions;
            for form in &forms {
                versions.push(self.get_version(*form)?);
            }
            in_order(versions, |version| version.dot)?;
        }
        in_order(&unit.parts, |part| &part.name)
    }

    /// A version that has a time gets 1 for now.
    fn get_version(&mut self, Form { writer, is_timed, short }: Form) -> Result<Version, Malformed> {
        let [low, middle, high] = &mut self.steps;
        let step = high.number()? << 16 | u64::from(middle.byte()?) << 8 | u64::from(low.byte()?);
        let last = self.actors.read(writer as usize, &mut self.ids)?;
        last.sequence = after_step(last.sequence, step);
        let payload = match short {
            Some((zeros, rest)) => {
                Blob::fused(&[0; 256][..zeros.into()], self.short_payloads[usize::from(is_timed)].bytes(rest.into())?)
            }
            None => {
                let length = self.long_lengths.count()?;
                Blob::from(self.long_payloads[length & 1].bytes(length >> 1)?)
            }
        };
        let version = Version { dot: *last, time_ms: is_timed.into(), payload };
        self.meter.charge(version.full_bytes()).map(|()| version)
    }
}

/// Merging searches by halves, so a list out of order would damage the replica.
fn in_order<'a, T, K: Ord>(list: &'a [T], name: impl Fn(&'a T) -> K) -> Result<(), Malformed> {
    list.is_sorted_by(|left, right| name(left) < name(right)).then_some(()).ok_or(Malformed("items are out of order"))
}
