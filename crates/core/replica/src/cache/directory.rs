//! Stretches of names in order, each with an item and a count. One is found by name or by rank with few cache misses.

use cellmesh_crdt::Blob;

use super::page::shared_bytes;

/// A section, and a stretch in it.
pub(super) type At = (usize, usize);

/// A search looks at one border in so many first.
const STRIDE: usize = 16;

/// Names in order, of which the first counts as below all.
#[derive(Default)]
struct Borders {
    names: Vec<Blob>,
    /// What all but the first start with.
    prefix: Blob,
    /// The eight bytes of each that follow. They decide most searches alone.
    heads: Vec<u64>,
}

fn head_of(suffix: &[u8]) -> u64 {
    let short = || suffix.iter().zip((0..8).rev()).map(|(byte, place)| u64::from(*byte) << (8 * place)).sum();
    suffix.first_chunk().map_or_else(short, |first| u64::from_be_bytes(*first))
}

impl Borders {
    fn of(names: Vec<Blob>) -> Self {
        let ends = names.get(1).zip(names.last());
        let prefix = ends.map(|(second, last)| Blob::new(&last[..shared_bytes(second, last)])).unwrap_or_default();
        let heads = names.iter().map(|name| head_of(name.get(prefix.len()..).unwrap_or_default())).collect();
        Self { names, prefix, heads }
    }

    /// The last that is not above the name.
    fn find(&self, name: &[u8]) -> usize {
        let shared = shared_bytes(name, &self.prefix);
        if shared < self.prefix.len() {
            return if name.get(shared) < self.prefix.get(shared) { 0 } else { self.heads.len() - 1 };
        }
        let (head, heads) = (head_of(&name[shared..]), &self.heads[1..]);
        // These reads do not wait for each other, as those of a binary search would.
        let start = heads.as_chunks::<STRIDE>().0.iter().filter(|stride| stride[STRIDE - 1] < head).count() * STRIDE;
        let low = start + heads[start..].iter().take(STRIDE).filter(|other| **other < head).count();
        if heads.get(low) != Some(&head) {
            return low;
        }
        let high = heads.partition_point(|other| *other <= head);
        low + self.names[1..][low..high].partition_point(|other| **other <= *name)
    }

    fn insert(&mut self, index: usize, name: Blob) {
        let head = name.strip_prefix(&*self.prefix).filter(|_| self.names.len() > 1).map(head_of);
        self.names.insert(index, name);
        match head {
            Some(head) => self.heads.insert(index, head),
            None => *self = Self::of(std::mem::take(&mut self.names)),
        }
    }

    fn remove(&mut self, index: usize) -> Blob {
        self.heads.remove(index);
        self.names.remove(index)
    }
}

/// With two levels, a rank is a sum of a few hundred counts and an insertion moves little.
struct Section<T> {
    borders: Borders,
    counts: Vec<u32>,
    items: Vec<T>,
}

pub(super) struct Directory<T> {
    /// The first border of each section. None is empty.
    borders: Borders,
    totals: Vec<usize>,
    sections: Vec<Section<T>>,
    /// A section with more stretches is split.
    section_max: usize,
    len: usize,
}

impl<T> Directory<T> {
    pub fn new(section_max: usize) -> Self {
        Self { borders: Borders::default(), totals: Vec::new(), sections: Vec::new(), section_max, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The stretch that a name lies in. There must be one.
    pub fn locate(&self, name: &[u8]) -> At {
        let section = self.borders.find(name);
        (section, self.sections[section].borders.find(name))
    }

    /// The same for several names, which takes less time than one after the other.
    pub fn locate_all(&self, names: &[&[u8]]) -> Vec<At> {
        let mut places = Vec::from_iter(names.iter().map(|name| (self.borders.find(name), 0)));
        let heads = places.iter().map(|(section, _)| self.sections[*section].borders.heads.iter().step_by(STRIDE / 2));
        std::hint::black_box(heads.flatten().fold(0, |any, head| any | head));
        places.iter_mut().zip(names).for_each(|(at, name)| at.1 = self.sections[at.0].borders.find(name));
        places
    }

    /// The stretch that a rank lies in, and the rank within it.
    pub fn locate_rank(&self, mut rank: usize) -> Option<(At, usize)> {
        let mut reaches = |count: usize| rank.checked_sub(count).map(|rest| rank = rest).is_none();
        let section = self.totals.iter().position(|total| reaches(*total))?;
        let index = self.sections[section].counts.iter().position(|count| reaches(*count as usize))?;
        Some(((section, index), rank))
    }

    pub fn first(&self) -> Option<At> {
        self.sections.first().map(|_| (0, 0))
    }

    pub fn last(&self) -> Option<At> {
        self.before((self.sections.len(), 0))
    }

    pub fn before(&self, (section, index): At) -> Option<At> {
        let in_earlier = || section.checked_sub(1).map(|earlier| (earlier, self.sections[earlier].items.len() - 1));
        index.checked_sub(1).map(|index| (section, index)).or_else(in_earlier)
    }

    /// The next stretch, also after a place that is no longer there.
    pub fn after(&self, (section, index): At) -> Option<At> {
        let exists = |&(section, index): &At| self.sections.get(section).is_some_and(|it| index < it.items.len());
        [(section, index + 1), (section + 1, 0)].into_iter().find(exists)
    }

    pub fn border(&self, (section, index): At) -> &Blob {
        &self.sections[section].borders.names[index]
    }

    pub fn item(&self, (section, index): At) -> &T {
        &self.sections[section].items[index]
    }

    pub fn item_mut(&mut self, (section, index): At) -> &mut T {
        &mut self.sections[section].items[index]
    }

    pub fn count(&self, (section, index): At) -> usize {
        self.sections[section].counts[index] as usize
    }

    pub fn set_count(&mut self, at @ (section, index): At, count: usize) {
        self.totals[section] = self.totals[section] + count - self.count(at);
        self.sections[section].counts[index] = count as u32;
    }

    /// The sum of the earlier stretches' counts.
    pub fn count_before(&self, (section, index): At) -> usize {
        self.totals[..section].iter().sum::<usize>()
            + self.sections[section].counts[..index].iter().sum::<u32>() as usize
    }

    /// Adds a stretch after another, or else the first of all. Earlier places may change.
    pub fn insert_after(&mut self, earlier: Option<At>, border: Blob, item: T, count: usize) {
        self.len += 1;
        let Some((at, index)) = earlier.map(|(section, index)| (section, index + 1)) else {
            return self.add_section(0, vec![border], vec![count as u32], vec![item]);
        };
        let section = &mut self.sections[at];
        section.borders.insert(index, border);
        section.counts.insert(index, count as u32);
        section.items.insert(index, item);
        self.totals[at] += count;
        if section.items.len() > self.section_max {
            let (half, mut low) = (section.items.len() / 2, std::mem::take(&mut section.borders.names));
            let (high, counts, items) =
                (low.split_off(half), section.counts.split_off(half), section.items.split_off(half));
            // Names that come in order never fill the lower half again.
            low.shrink_to_fit();
            section.items.shrink_to_fit();
            section.borders = Borders::of(low);
            self.add_section(at + 1, high, counts, items);
            self.totals[at] -= self.totals[at + 1];
        }
    }

    fn add_section(&mut self, at: usize, names: Vec<Blob>, counts: Vec<u32>, items: Vec<T>) {
        self.borders.insert(at, names[0].clone());
        self.totals.insert(at, counts.iter().sum::<u32>() as usize);
        self.sections.insert(at, Section { borders: Borders::of(names), counts, items });
    }

    /// Takes out a stretch, whose names then lie in the one before it.
    pub fn remove(&mut self, (at, index): At) -> (Blob, T) {
        self.set_count((at, index), 0);
        self.len -= 1;
        let section = &mut self.sections[at];
        section.counts.remove(index);
        let removed = (section.borders.remove(index), section.items.remove(index));
        if index == 0 {
            self.borders.remove(at);
            if let Some(first) = section.borders.names.first() {
                self.borders.insert(at, first.clone());
            } else {
                self.totals.remove(at);
                self.sections.remove(at);
            }
        }
        removed
    }
}
