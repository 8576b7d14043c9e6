//! The causes of a minute's messages, and which cells have been told of them.
//!
//! A message names only what its connection has written since the last one, which may have had another channel. So a cell that
//! hears it, or subscribes too late for it, is told the causes of that connection's earlier messages too. What finds no room counts
//! for its whole range.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, CellId, Dot};
use cellmesh_forward::{CAUSE_LIFE, Table};
use cellmesh_map::Stretch;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::{Publication, Topic};

const BYTES_MAX: usize = 4 << 20;
/// A cell is told this many single keys at once, the newest.
const KEYS_TOLD_MAX: usize = 512;
const CHANNEL_BUCKETS: u64 = 4096;

type Cause = (Stretch, Dot);
/// A connection, by its cell's run and its number there.
type Author = (Actor, u64);

struct Past {
    at: Duration,
    author: Author,
    channel: Blob,
    causes: Vec<Cause>,
}

impl Past {
    fn bytes(&self) -> usize {
        size_of::<(Self, Thread)>() + self.channel.len() + size_of_val(&self.causes[..])
    }
}

/// One connection's messages.
#[derive(Default)]
struct Thread {
    numbers: VecDeque<u64>,
    /// Those below this number may have been dropped early.
    dropped_below: u64,
    /// For each cell, the number below which it has been told of all.
    told: BTreeMap<CellId, u64>,
}

/// What is left of the messages that were dropped early.
#[derive(Default)]
struct Dropped {
    /// Each run's last write in each range, with the number and the time of the last message that named one.
    writes: BTreeMap<(Stretch, Actor), (u64, u64, Duration)>,
    /// The time of the last such message, by a hash of its channel.
    channels: BTreeMap<u64, Duration>,
    told: BTreeMap<CellId, u64>,
}

impl Dropped {
    fn add(&mut self, number: u64, past: &Past, table: &Table) {
        self.channels.insert(xxh3_64(&past.channel) % CHANNEL_BUCKETS, past.at);
        for (stretch, dot) in past.causes.iter().map(|cause| widened(*cause, table)) {
            let last = self.writes.entry((stretch, dot.actor)).or_default();
            *last = (dot.sequence.max(last.0), number, past.at);
        }
    }

    fn may_concern(&self, topic: &Topic, now: Duration) -> bool {
        let at = self.channels.get(&(xxh3_64(&topic.name) % CHANNEL_BUCKETS));
        !topic.is_of_keys() && (topic.is_pattern || at.is_some_and(|at| now < *at + CAUSE_LIFE))
    }

    /// All that were dropped lie below the number `end`.
    fn tell(&mut self, cell: &CellId, end: u64, now: Duration) -> Vec<Cause> {
        self.writes.retain(|_, (.., at)| now < *at + CAUSE_LIFE);
        let told = self.told.insert(cell.clone(), end).unwrap_or(0);
        let untold = self.writes.iter().filter(|(_, (_, number, _))| *number >= told);
        untold.map(|(&(stretch, actor), &(sequence, ..))| (stretch, Dot { actor, sequence })).collect()
    }
}

#[derive(Default)]
pub(super) struct PastCauses {
    kept: VecDeque<Past>,
    first_number: u64,
    bytes: usize,
    threads: BTreeMap<Author, Thread>,
    dropped: Dropped,
}

impl PastCauses {
    pub fn add(&mut self, run: Actor, message: &Publication, table: &Table, now: Duration) {
        if !message.causes.is_empty() {
            let (author, number) = ((run, message.publisher.connection()), self.first_number + self.kept.len() as u64);
            let dropped_below = if message.publisher.has_told_before() { number } else { 0 };
            let thread = self.threads.entry(author).or_insert_with(|| Thread { dropped_below, ..Thread::default() });
            thread.numbers.push_back(number);
            let past = Past { at: now, author, channel: message.channel.clone(), causes: message.causes.clone() };
            self.bytes += past.bytes();
            self.kept.push_back(past);
        }
        while self.kept.len() > 1
            && let Some(old) = self.kept.pop_front_if(|it| self.bytes > BYTES_MAX || it.at + CAUSE_LIFE <= now)
        {
            let thread = self.threads.get_mut(&old.author).expect("each kept message is in its thread");
            assert_eq!(thread.numbers.pop_front(), Some(self.first_number));
            if now < old.at + CAUSE_LIFE {
                self.dropped.add(self.first_number, &old, table);
                thread.dropped_below = self.first_number + 1;
            }
            if thread.numbers.is_empty() {
                self.threads.remove(&old.author);
            }
            self.bytes -= old.bytes();
            self.first_number += 1;
        }
    }

    /// What a cell has yet to be told, as it is given this run's message. That must be the last that was added.
    pub fn tell_of_message(
        &mut self,
        (run, message): (Actor, &Publication),
        cell: &CellId,
        table: &Table,
        now: Duration,
    ) -> Vec<Cause> {
        let ends = (!message.causes.is_empty()).then_some(((run, message.publisher.connection()), u64::MAX));
        self.tell(ends, false, cell, table, now)
    }

    /// The same, as it begins to hear a topic.
    pub fn tell_of_topic(&mut self, topic: &Topic, cell: &CellId, table: &Table, now: Duration) -> Vec<Cause> {
        let numbered = self.kept.iter().zip(self.first_number..);
        let matching = numbered.filter(|(it, _)| now < it.at + CAUSE_LIFE && topic.matches(&it.channel));
        let ends = BTreeMap::from_iter(matching.map(|(it, number)| (it.author, number + 1)));
        self.tell(ends, self.dropped.may_concern(topic, now), cell, table, now)
    }

    /// Each author comes with the number below which its messages count.
    fn tell(
        &mut self,
        ends: impl IntoIterator<Item = (Author, u64)>,
        mut needs_dropped: bool,
        cell: &CellId,
        table: &Table,
        now: Duration,
    ) -> Vec<Cause> {
        let mut numbers = Vec::new();
        for (author, end) in ends {
            let Some(thread) = self.threads.get_mut(&author) else { continue };
            let end = end.min(self.first_number + self.kept.len() as u64);
            let told = thread.told.entry(cell.clone()).or_default();
            needs_dropped |= *told < thread.dropped_below;
            numbers.extend(thread.numbers.iter().rev().take_while(|it| **it >= *told).filter(|it| **it < end));
            *told = end.max(*told);
        }
        numbers.sort_unstable_by(|left: &u64, right| right.cmp(left));
        let untold = numbers.iter().map(|number| &self.kept[(number - self.first_number) as usize]);
        let all = untold.filter(|it| now < it.at + CAUSE_LIFE).flat_map(|it| it.causes.iter().copied());
        let mut causes = if numbers.len() > 1 { last_writes(all) } else { all.collect() };
        if causes.len() > KEYS_TOLD_MAX {
            let rest = causes.split_off(KEYS_TOLD_MAX).into_iter().map(|cause| widened(cause, table));
            let last = BTreeMap::from_iter(rest.sorted().map(|(stretch, dot)| ((stretch, dot.actor), dot)));
            causes.extend(last.into_iter().map(|((stretch, _), dot)| (stretch, dot)));
        }
        if needs_dropped {
            causes.extend(self.dropped.tell(cell, self.first_number, now));
        }
        causes
    }

    /// Call it when what a cell was told may not have reached it.
    pub fn forget_told(&mut self, cell: &CellId) {
        self.threads.values_mut().for_each(|thread| _ = thread.told.remove(cell));
        self.dropped.told.remove(cell);
    }
}

/// Each run's last write at each place, in the order in which those first come. It stands for the earlier ones.
fn last_writes(causes: impl Iterator<Item = Cause>) -> Vec<Cause> {
    let (mut last, mut indexes) = (Vec::<Cause>::new(), BTreeMap::new());
    for (stretch, dot) in causes {
        let index = *indexes.entry((stretch, dot.actor)).or_insert(last.len());
        match last.get_mut(index) {
            Some((_, kept)) => *kept = dot.max(*kept),
            None => last.push((stretch, dot)),
        }
    }
    last
}

/// A write to one key raises the knowledge of its whole range.
fn widened((stretch, dot): Cause, table: &Table) -> Cause {
    (if stretch.start == stretch.end { table.stretch(table.index_of(stretch.start)) } else { stretch }, dot)
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::Position;

    use super::*;

    #[test]
    fn many_writes_to_few_keys_are_told_as_those_keys() {
        let (mut past, table, now) = (PastCauses::default(), Table::empty(), Duration::from_secs(1));
        let cause = |sequence| {
            (Stretch::from(Position(sequence % 2)..=Position(sequence % 2)), Dot { actor: Actor(1), sequence })
        };
        let message = |sequence| Publication { causes: vec![cause(sequence)], ..Publication::default() };
        (1..=2000).for_each(|sequence| past.add(Actor(1), &message(sequence), &table, now));
        let told = past.tell_of_message((Actor(1), &message(2000)), &"ship".into(), &table, now);
        assert_eq!(told, [cause(2000), cause(1999)]);
    }
}
