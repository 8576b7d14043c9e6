//! A hundred or so sorted rows in one allocation. They take a tenth to a twentieth of the memory of decoded units.
//!
//! A search reads the first two bytes in which names differ, which lie together, and then mostly a single row.

use std::ops::{ControlFlow, Range};

use super::likeness::{self, Buffer, Model};

/// What a page costs beyond its bytes: its border, its place in a directory and its allocation.
const PAGE_BYTES: usize = 128;
const MODELS_BYTES: usize = 2 * size_of::<Model>();
const CACHE_LINE_BYTES: usize = 64;
const LINES_TOUCHED_MAX: usize = 32;
/// In place of a row's length: the row starts with it.
const LONG: u8 = u8::MAX;

/// The two bytes of a name that follow the prefix, filled up with zeros.
type Head = [u8; 2];

pub(super) struct Page {
    /// Models for names and for values, what all names start with, each row's head, each row's length, and the rows.
    /// A row is the rest of its name and its value, each by its [`likeness`] to its model.
    bytes: Vec<u8>,
    prefix_bytes: u32,
    count: u32,
}

/// Rows in order, on their way into a page.
#[derive(Default)]
pub(super) struct Draft {
    bytes: Vec<u8>,
    /// Where each name starts, where its value starts, and where that ends.
    rows: Vec<[usize; 3]>,
}

impl Draft {
    pub fn len_bytes(&self) -> usize {
        self.bytes.len() + self.rows.len()
    }

    pub fn push(&mut self, name: &[u8], value: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(name);
        self.bytes.extend_from_slice(value);
        self.rows.push([start, start + name.len(), self.bytes.len()]);
    }

    fn row(&self, rank: usize) -> (&[u8], &[u8]) {
        self.rows
            .get(rank)
            .map_or((&[], &[]), |&[name, value, end]| (&self.bytes[name..value], &self.bytes[value..end]))
    }

    pub fn page(&self) -> Page {
        self.part(0..self.rows.len())
    }

    fn part(&self, ranks: Range<usize>) -> Page {
        let (name, value) = self.row(ranks.start.midpoint(ranks.end));
        let prefix_bytes =
            if ranks.len() > 1 { shared_bytes(self.row(ranks.start).0, self.row(ranks.end - 1).0) } else { 0 };
        let models = [&name[prefix_bytes..], value].map(likeness::model_of);
        let (mut heads, mut lengths, mut rows) = (Vec::new(), Vec::new(), Buffer::new());
        for (name, value) in ranks.clone().map(|rank| self.row(rank)) {
            heads.push(head_of(&name[prefix_bytes..]));
            lengths.push(encode_row(&models, &name[prefix_bytes..], value, &mut rows));
        }
        let bytes = [models.as_flattened(), &name[..prefix_bytes], heads.as_flattened(), &lengths, &rows].concat();
        Page { bytes, prefix_bytes: prefix_bytes as u32, count: ranks.len() as u32 }
    }
}

fn head_of(suffix: &[u8]) -> Head {
    [0, 1].map(|at| suffix.get(at).copied().unwrap_or(0))
}

/// A name's head is known, so its row need not repeat it.
fn with_head(mut model: Model, head: Head) -> Model {
    model[..head.len()].copy_from_slice(&head);
    model
}

/// Appends a row, and returns what stands for its length.
fn encode_row([names, values]: &[Model; 2], suffix: &[u8], value: &[u8], output: &mut Buffer) -> u8 {
    let start = output.len();
    likeness::encode(suffix, &with_head(*names, head_of(suffix)), output);
    likeness::encode(value, values, output);
    let length = output.len() - start;
    if length >= LONG.into() {
        let mut told = Buffer::new();
        likeness::put_length(length, &mut told);
        output.insert_from_slice(start, &told);
    }
    length.min(LONG.into()) as u8
}

#[inline]
fn take_row<'a>(rows: &mut &'a [u8], length: u8) -> &'a [u8] {
    let length = if length == LONG { likeness::take_length(rows) } else { length.into() };
    rows.split_off(..length).expect("a page has all its rows")
}

impl Page {
    /// The size of the rows.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len() - self.heads_start()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn memory_bytes(&self) -> usize {
        PAGE_BYTES + self.bytes.capacity()
    }

    fn models(&self) -> &[Model; 2] {
        self.bytes.as_chunks().0.first_chunk().expect("a page starts with its models")
    }

    fn prefix(&self) -> &[u8] {
        &self.bytes[MODELS_BYTES..self.heads_start()]
    }

    fn heads_start(&self) -> usize {
        MODELS_BYTES + self.prefix_bytes as usize
    }

    fn lengths_start(&self) -> usize {
        self.heads_start() + self.count as usize * size_of::<Head>()
    }

    fn heads(&self) -> &[Head] {
        self.bytes[self.heads_start()..self.lengths_start()].as_chunks().0
    }

    fn lengths(&self) -> &[u8] {
        &self.bytes[self.lengths_start()..][..self.count as usize]
    }

    /// The rows from this rank on.
    fn rows_from(&self, rank: usize) -> &[u8] {
        let (lengths, mut rows) = (&self.lengths()[..rank], &self.bytes[self.lengths_start() + self.count as usize..]);
        if lengths.iter().fold(0, |longest, length| *length.max(&longest)) < LONG {
            return &rows[lengths.iter().map(|length| u32::from(*length)).sum::<u32>() as usize..];
        }
        lengths.iter().for_each(|length| _ = take_row(&mut rows, *length));
        rows
    }

    fn name_model(&self, rank: usize) -> Model {
        with_head(self.models()[0], self.heads()[rank])
    }

    /// Visits the names and values from this rank on.
    pub fn visit<B>(&self, rank: usize, mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>) -> ControlFlow<B> {
        let (mut rows, mut name, mut value) = (self.rows_from(rank), Buffer::from_slice(self.prefix()), Buffer::new());
        (rank..self.count as usize).try_for_each(|rank| {
            name.truncate(self.prefix_bytes as usize);
            value.clear();
            let mut row = take_row(&mut rows, self.lengths()[rank]);
            likeness::decode(&mut row, self.name_model(rank), &mut name);
            likeness::decode(&mut row, self.models()[1], &mut value);
            visit(&name, &value)
        })
    }

    pub fn for_each(&self, mut visit: impl FnMut(&[u8], &[u8])) {
        let _ = self.visit(0, |name, value| {
            visit(name, value);
            ControlFlow::<()>::Continue(())
        });
    }

    pub fn prefetch(&self) {
        touch(&self.bytes);
    }

    /// How many rows come before a name, and its encoded value if it is here.
    fn find(&self, name: &[u8]) -> (usize, Option<&[u8]>) {
        touch(&self.bytes[..self.lengths_start() + self.count as usize]);
        let Some(wanted) = name.strip_prefix(self.prefix()) else {
            return (if name < self.prefix() { 0 } else { self.count as usize }, None);
        };
        let head = u16::from_be_bytes(head_of(wanted));
        let count =
            |(below, up_to): (u32, u32), other| (below + u32::from(other < head), up_to + u32::from(other <= head));
        let (low, high) = self.heads().iter().map(|head| u16::from_be_bytes(*head)).fold((0, 0), count);
        let (mut low, mut high) = (low as usize, high as usize);
        while low < high {
            let middle = low.midpoint(high);
            let mut row = take_row(&mut self.rows_from(middle), self.lengths()[middle]);
            match likeness::compare(&mut row, &self.name_model(middle), wanted) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return (middle, Some(row)),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        (low, None)
    }

    /// How many rows come before a name.
    pub fn rank(&self, name: &[u8]) -> usize {
        self.find(name).0
    }

    pub fn get(&self, name: &[u8]) -> Option<Buffer> {
        let mut value = Buffer::new();
        likeness::decode(&mut self.find(name).1?, self.models()[1], &mut value);
        Some(value)
    }

    /// Writes a row, or with no value removes it.
    pub fn set(&mut self, name: &[u8], value: Option<&[u8]>) {
        let (rank, found) = self.find(name);
        let (removed, mut row) = (usize::from(found.is_some()), Buffer::new());
        let added = match (value, name.strip_prefix(self.prefix()).filter(|_| !self.is_empty())) {
            (None, _) => None,
            (Some(value), Some(suffix)) => Some((head_of(suffix), encode_row(self.models(), suffix, value, &mut row))),
            (Some(value), None) => return self.add_at_an_end(name, value, rank == 0),
        };
        let mut rows = self.rows_from(rank);
        let start = self.bytes.len() - rows.len();
        self.lengths()[rank..][..removed].iter().for_each(|length| _ = take_row(&mut rows, *length));
        let (end, length_at) = (self.bytes.len() - rows.len(), self.lengths_start() + rank);
        let head_at = self.heads_start() + rank * size_of::<Head>();
        self.replace(start..end, &row);
        self.replace(length_at..length_at + removed, added.map(|(_, length)| length).as_slice());
        self.replace(
            head_at..head_at + removed * size_of::<Head>(),
            added.map(|(head, _)| head).as_slice().as_flattened(),
        );
        self.count = self.count + u32::from(added.is_some()) - removed as u32;
    }

    fn replace(&mut self, old: Range<usize>, new: &[u8]) {
        if old.len() != new.len() {
            let (old_bytes, new_bytes) = (self.bytes.len(), self.bytes.len() + new.len() - old.len());
            if new_bytes > self.bytes.capacity() {
                self.bytes.reserve_exact(new.len() + old_bytes / 16);
            }
            self.bytes.resize(new_bytes.max(old_bytes), 0);
            self.bytes.copy_within(old.end..old_bytes, old.start + new.len());
            self.bytes.truncate(new_bytes);
        }
        self.bytes[old.start..][..new.len()].copy_from_slice(new);
    }

    /// Adds a row that changes the prefix or the models.
    fn add_at_an_end(&mut self, name: &[u8], value: &[u8], is_first: bool) {
        let mut draft = Draft::default();
        is_first.then(|| draft.push(name, value));
        self.for_each(|name, value| draft.push(name, value));
        (!is_first).then(|| draft.push(name, value));
        *self = draft.page();
    }

    /// Takes away the upper half, if there are two rows, with a short border before it and its number of rows.
    pub fn split(&mut self) -> Option<(Vec<u8>, Self, usize)> {
        let (count, half, mut draft) = (self.count as usize, self.count as usize / 2, Draft::default());
        let last_low = half.checked_sub(1)?;
        self.for_each(|name, value| draft.push(name, value));
        let (last_low, first_high) = (draft.row(last_low).0, draft.row(half).0);
        *self = draft.part(0..half);
        Some((first_high[..=shared_bytes(last_low, first_high)].to_vec(), draft.part(half..count), count - half))
    }
}

/// Reads a byte of each cache line. Asked for together, several come in little more than the time of one.
fn touch(bytes: &[u8]) {
    std::hint::black_box(
        bytes.iter().step_by(CACHE_LINE_BYTES).take(LINES_TOUCHED_MAX).fold(0, |any, byte| any | byte),
    );
}

pub(super) fn shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_page_answers_as_a_map_does() {
        for seed in 0..200 {
            let (mut random, mut page, mut map) =
                (SmallRng::seed_from_u64(seed), Draft::default().page(), BTreeMap::new());
            for _ in 0..200 {
                let [name, value] = [(); 2].map(|()| {
                    let (shared, own) =
                        ([0, 3, 40][random.random_range(0..3)], [3, 3, 9, 400][random.random_range(0..4)]);
                    let own = (0..random.random_range(0..own)).map(|_| [0, 1, 255][random.random_range(0..3)]);
                    Vec::from_iter(std::iter::repeat_n(1, shared).chain(own))
                });
                assert_eq!(page.get(&name).as_deref(), map.get(&name).map(Vec::as_slice));
                assert_eq!(page.rank(&name), map.range(..name.clone()).count());
                let value = random.random_bool(0.7).then_some(value);
                page.set(&name, value.as_deref());
                map.remove(&name);
                map.extend(value.map(|value| (name, value)));
                if let Some((border, upper, count)) = random.random_bool(0.05).then(|| page.split()).flatten() {
                    let high = map.split_off(&border);
                    assert_eq!(high.len(), count);
                    if random.random() {
                        (page, map) = (upper, high);
                    }
                }
            }
            let mut rows = Vec::new();
            page.for_each(|name, value| rows.push((name.to_vec(), value.to_vec())));
            assert_eq!(rows, Vec::from_iter(map));
        }
    }
}
