//! The writes that one connection was answered, for `WAIT … OWN`: each actor's last in each map range.

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge};
use cellmesh_map::{Map, Stretch};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use crate::work::{Answered, Copies, Disks, Executor, Writes};

/// From this many entries on, those of ended runs are looked for each time that their number has doubled.
const TIDIED_FROM: usize = 1_024;

#[derive(Default)]
pub(crate) struct OwnWrites {
    /// A write that changed nothing may leave no entry.
    has_written: bool,
    entries: HashMap<(Stretch, Actor), Entry>,
    /// Where writes that ran here have changed nothing since the last `WAIT`.
    unchanged: HashSet<Stretch>,
    /// Whether a program has changed nothing since then. Its first try may have gone on to keys that this one never named.
    pub may_lie_anywhere: bool,
    /// What the entries' copies were counted on.
    disks: Disks,
    tidied_count: usize,
}

struct Entry {
    writer: CellId,
    sequence: u64,
    copies: Copies,
}

impl OwnWrites {
    pub fn note_unchanged(&mut self) {
        self.has_written = true;
    }

    /// The same for a write that this cell's replica has judged.
    #[inline]
    pub fn note_unchanged_here(&mut self, stretch: Stretch) {
        self.unchanged.insert(stretch);
    }

    /// Notes the writes that may have done the work of those: all that any run of this cell has made there, or has had made.
    /// The replica says which they are, since the connection of a first try may not have noted it yet.
    pub fn note_first_tries(&mut self, executor: &Executor) {
        if std::mem::take(&mut self.may_lie_anywhere) {
            self.unchanged = HashSet::from_iter([Stretch::RING]);
            for (writer, stretch, dot) in executor.answered.forwarded(&executor.cell) {
                self.raise(&writer, dot, stretch);
            }
        }
        let forwarded = if self.unchanged.is_empty() { return } else { executor.answered.forwarded(&executor.cell) };
        for stretch in std::mem::take(&mut self.unchanged) {
            let known = executor.replica.latest(&stretch.span()).0;
            let others = forwarded.iter().filter(|(_, at, _)| at.start <= stretch.end && stretch.start <= at.end);
            for writer in others.map(|(writer, ..)| writer).chain([&executor.cell]).unique() {
                let its = known.iter().map(|(span, all)| (span.clone(), all.dots_of(writer).collect())).collect_vec();
                for (span, writes) in Knowledge::from(its).iter() {
                    for (piece, dot) in Stretch::around(span).into_iter().cartesian_product(writes.dots()) {
                        self.raise(writer, dot, piece);
                    }
                }
            }
        }
    }

    #[inline]
    pub fn note(&mut self, writer: &CellId, dot: Dot, stretch: Stretch, answered: &Answered) {
        self.has_written = true;
        if self.entries.len() >= TIDIED_FROM.max(2 * self.tidied_count) {
            self.drop_succeeded(answered);
        }
        self.raise(writer, dot, stretch);
    }

    #[inline]
    fn raise(&mut self, writer: &CellId, dot: Dot, stretch: Stretch) {
        let new = || Entry { writer: writer.clone(), sequence: 0, copies: Copies::NONE };
        let entry = self.entries.entry((stretch, dot.actor)).or_insert_with(new);
        if dot.sequence > entry.sequence {
            (entry.sequence, entry.copies) = (dot.sequence, Copies::NONE);
        }
    }

    /// Drops the runs that the cell has found a later one to stand in for, where this connection wrote through that too.
    #[cold]
    fn drop_succeeded(&mut self, answered: &Answered) {
        let followed = answered.runs();
        let current = self.entries.iter().filter(|((_, actor), _)| followed.contains(actor));
        let current = current.map(|((stretch, _), entry)| (entry.writer.clone(), *stretch)).into_group_map();
        self.entries.retain(|(stretch, actor), entry| {
            let holds_it = |later: &Stretch| later.contains(stretch.start) && later.contains(stretch.end);
            followed.contains(actor) || !current.get(&entry.writer).is_some_and(|later| later.iter().any(holds_it))
        });
        self.tidied_count = self.entries.len();
    }

    /// The last write in each range where this one's run has made it or a later one.
    pub fn last_from(&self, first: Dot) -> impl Iterator<Item = (Stretch, Dot)> {
        let all = self.entries.iter().map(|(&(stretch, actor), it)| (stretch, Dot { actor, sequence: it.sequence }));
        all.filter(move |(_, dot)| dot.actor == first.actor && dot.sequence >= first.sequence)
    }

    /// All of them, each with one list of replicas. There are none on a connection that has made no write.
    pub fn list(&self, map: &Map, disks: &Disks) -> Option<Vec<Writes>> {
        let writes = self.entries.iter().flat_map(|(&(whole, actor), entry)| {
            map.ranges_in(whole).map(move |range| Writes {
                writer: entry.writer.clone(),
                stretch: Stretch { start: range.stretch.start.max(whole.start), end: range.stretch.end.min(whole.end) },
                last: Dot { actor, sequence: entry.sequence },
                copies: if self.disks == *disks { entry.copies } else { Copies::NONE },
            })
        });
        // The map's order differs from run to run, and a simulated one must replay.
        self.has_written.then(|| writes.sorted_by_key(|it| (it.stretch, it.last)).collect())
    }

    /// Takes the [list](Self::list) back, with what a `WAIT` has found on these disks.
    pub fn confirm(&mut self, found: Vec<Writes>, disks: Disks) {
        let entry = |Writes { writer, stretch, last, copies }| {
            ((stretch, last.actor), Entry { writer, sequence: last.sequence, copies })
        };
        // Of two that a split has given one place, the later stays.
        self.entries = found.into_iter().sorted_by_key(|it| it.last.sequence).map(entry).collect();
        self.disks = disks;
    }
}
