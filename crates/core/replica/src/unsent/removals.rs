//! The names of the keys with unsent removals.
//!
//! The journal of removals has them too, but it names each member, and shares its budget with all that was sent long ago.
//! This list is in memory, and takes each epoch's removals when a client asks or the epoch ends. Each batch saves what it
//! has gained, so a replay of the log brings the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Packed, Position, RING, Removals, Span, Vector, probe};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Homed, RemovalNames};
use crate::journal::EpochRemovals;
use crate::{Lsn, Note, Positions, Refusal, Replica};

/// The note with the [`Head`]. The pages' names go on with their numbers.
const HEAD: &[u8] = b"unsent/removals";
/// A start reads each page by itself.
const PAGES_MAX: u16 = 256;

type Name = (Position, Blob);
/// The last removal of each actor.
type Dots = SmallVec<[Dot; 1]>;

#[derive(Serialize, Deserialize)]
struct Head {
    /// That of its batch. Release 0.7 writes batches without it, and the list then lacks their removals.
    lsn: Lsn,
    page_count: u16,
    #[serde(with = "Packed")]
    forgotten: Knowledge,
}

#[derive(Default)]
pub(crate) struct UnsentRemovals {
    keys: BTreeMap<Name, Dots>,
    name_bytes: usize,
    /// The writes that may have removed from keys that are not listed.
    forgotten: Knowledge,
    /// The writes whose removals a neighbour has [named](super::naming) since.
    named: Knowledge,
    /// The names that have come with frames, which may be merging.
    expected: Vec<Arc<RemovalNames>>,
    /// How many of this epoch's removals it has taken.
    taken_count: usize,
    /// What was homed when it was last pruned.
    pruned_by: Arc<Homed>,
    /// What no page has yet.
    unsaved: BTreeMap<Name, Dots>,
    page_count: u16,
    /// The names in all pages.
    saved_count: usize,
}

fn page_name(number: u16) -> Blob {
    Blob::fused(HEAD, &number.to_be_bytes())
}

fn raise(dots: &mut Dots, dot: Dot) {
    match dots.iter_mut().find(|other| other.actor == dot.actor) {
        Some(other) => *other = dot.max(*other),
        None => dots.push(dot),
    }
}

impl Homed {
    fn lacks_any(&self, (position, key): &Name, dots: &[Dot]) -> bool {
        let mut of_field = dots.iter().filter(|dot| !self.is_of_core(dot.actor)).peekable();
        of_field.peek().is_some() && {
            let known = self.known.least(&Border::around_key(*position, key));
            of_field.any(|dot| !known.has(*dot))
        }
    }
}

impl UnsentRemovals {
    /// The writes that may have removed from a key.
    pub fn of_key(&self, position: Position, key: &[u8]) -> Knowledge {
        let span = Border::around_key(position, key);
        let mut writes = self.forgotten(&span);
        if let Some(dots) = self.keys.get(&(position, key.into())) {
            writes.raise(&span, &dots.iter().copied().collect());
        }
        writes
    }

    pub fn forgotten(&self, span: &Span) -> Knowledge {
        self.forgotten.within(span)
    }

    pub fn keys_within(&self, positions: Positions, homed: &Homed) -> impl Iterator<Item = &Name> {
        let listed = self.keys.range((*positions.start(), Blob::default())..);
        let listed = listed.take_while(move |((position, _), _)| positions.contains(position));
        listed.filter(|(name, dots)| homed.lacks_any(name, dots)).map(|(name, _)| name)
    }

    pub fn nameless(&self) -> Knowledge {
        self.forgotten.beyond(&self.named)
    }

    /// Takes the names of all unsent removals by these writes.
    pub fn name(&mut self, writes: &Knowledge, names: Vec<(Name, Dot)>, replica: &Replica) {
        self.forgotten = self.forgotten.beyond(writes);
        self.named.join(writes);
        // The nameless removals of a frame of just one key are listed under that key.
        for (span, writes) in writes.iter() {
            if let Border::At { position, key, .. } = &span.start
                && *span == Border::around_key(*position, key)
                && let Some(dots) = self.keys.get_mut(&(*position, key.clone()))
            {
                dots.retain(|dot| !writes.has(*dot));
            }
        }
        self.add(names, &Knowledge::default(), replica);
    }

    pub fn expect(&mut self, names: Arc<RemovalNames>) {
        self.expected.push(names);
    }

    /// The names to look at now. A link lets go of some after their frame's merge, and this is then the last look.
    fn take_expected(&mut self) -> Vec<Arc<RemovalNames>> {
        let all = std::mem::take(&mut self.expected);
        self.expected = all.iter().filter(|names| Arc::strong_count(names) > 1).cloned().collect();
        all
    }

    /// Takes those of the removals that are unsent. Past the budget it keeps only their dots.
    fn add(&mut self, removals: impl IntoIterator<Item = (Name, Dot)>, forgotten: &Knowledge, replica: &Replica) {
        let (homed, bytes_max) = (replica.homed_now(), replica.config.journal.bytes_min);
        let mut latest = None;
        self.forgotten.join(&homed.lacked_of(&forgotten.beyond(&self.named)));
        for (name, dot) in removals.into_iter().filter(|(name, dot)| homed.lacks_any(name, &[*dot])) {
            let new_bytes = if self.keys.contains_key(&name) { 0 } else { name.1.len() };
            if self.name_bytes + new_bytes > bytes_max && new_bytes > 0 {
                self.prune(&homed, replica);
            }
            if self.name_bytes + new_bytes > bytes_max && new_bytes > 0 {
                probe!("the name of an unsent removal is forgotten");
                let (known, key) =
                    (latest.get_or_insert_with(|| replica.latest(&RING).0), Border::around_key(name.0, &name.1));
                // All of such a stretch has the dot, so a home comes to have it there too.
                let stretches = known.stretches_over(key.clone());
                stretches.for_each(|stretch| self.forgotten.raise(stretch, &Vector::from_iter([dot])));
                continue;
            }
            self.name_bytes += if self.keys.contains_key(&name) { 0 } else { name.1.len() };
            raise(self.unsaved.entry(name.clone()).or_default(), dot);
            raise(self.keys.entry(name).or_default(), dot);
        }
    }

    /// Drops what has been sent, or has gone with its range.
    fn prune(&mut self, homed: &Arc<Homed>, replica: &Replica) {
        if (self.keys.is_empty() && self.forgotten.is_empty() && self.named.is_empty())
            || Arc::ptr_eq(&std::mem::replace(&mut self.pruned_by, homed.clone()), homed)
        {
            return;
        }
        let unhomed = homed.lacked_of(&replica.latest(&RING).0);
        let is_kept = |name: &Name| unhomed.stretches_over(Border::around_key(name.0, &name.1)).next().is_some();
        self.keys.retain(|name, dots| is_kept(name) && homed.lacks_any(name, dots));
        self.unsaved.retain(|name, _| self.keys.contains_key(name));
        self.name_bytes = self.keys.keys().map(|(_, key)| key.len()).sum();
        self.forgotten = homed.lacked_of(&self.forgotten).meet(&unhomed);
        self.named = homed.lacked_of(&self.named).meet(&unhomed);
    }

    /// Takes the rest of an epoch's removals, and returns the notes for its batch.
    pub fn end_epoch(&mut self, removals: &EpochRemovals, lsn: Lsn, replica: &Replica) -> Vec<Note> {
        self.prune(&replica.homed_now(), replica);
        let (names, forgotten) = removals.since(std::mem::take(&mut self.taken_count));
        self.add(names, forgotten, replica);
        self.take_expected().iter().for_each(|names| names.give_to(self, &names.writes, replica));
        let (mut page, earlier_count) = (std::mem::take(&mut self.unsaved), self.page_count);
        if self.saved_count + page.len() > 2 * self.keys.len() || self.page_count == PAGES_MAX {
            (page, self.page_count, self.saved_count) = (self.keys.clone(), 0, 0);
        }
        let mut notes = Vec::new();
        if !page.is_empty() {
            notes.push(Note::encoding(&page_name(self.page_count), &page));
            (self.page_count, self.saved_count) = (self.page_count + 1, self.saved_count + page.len());
        }
        let head = Head { lsn, page_count: self.page_count, forgotten: self.forgotten.clone() };
        notes.extend((self.page_count..earlier_count).map(|number| Note { name: page_name(number), value: None }));
        notes.push(Note::encoding(HEAD, &head));
        notes
    }
}

impl Replica {
    /// Lets a look see the list with all removals so far.
    pub(super) fn with_unsent_removals<R>(&self, look: impl FnOnce(&mut UnsentRemovals) -> R) -> R {
        let mut list = self.unsent.removals.lock();
        let list = list.as_mut().expect("only a cell that follows what is unsent asks about it");
        let (expected, epoch) = (list.take_expected(), self.removals.lock());
        let (names, forgotten) = epoch.since(list.taken_count);
        let (names, forgotten) = (Vec::from_iter(names), forgotten.clone());
        list.taken_count = epoch.count();
        drop(epoch);
        if !names.is_empty() || !forgotten.is_empty() {
            list.add(names, &forgotten, self);
        }
        expected.iter().for_each(|names| names.give_to(list, &names.writes, self));
        look(list)
    }

    /// Reads the list back before the log is replayed, if the store's last batch has left one.
    pub(crate) fn recall_unsent_removals(&self) -> Result<(), Refusal> {
        let lsn = self.stored.lock().lsn;
        let Some(head) = self.decoded_note::<Head>(HEAD)?.filter(|head| head.lsn == lsn) else { return Ok(()) };
        let mut list = UnsentRemovals { forgotten: head.forgotten, page_count: head.page_count, ..Default::default() };
        for number in 0..head.page_count {
            let Some(page) = self.decoded_note::<BTreeMap<Name, Dots>>(&page_name(number))? else { return Ok(()) };
            list.saved_count += page.len();
            for (name, dots) in page {
                let listed = list.keys.entry(name).or_default();
                dots.into_iter().for_each(|dot| raise(listed, dot));
            }
        }
        list.name_bytes = list.keys.keys().map(|(_, key)| key.len()).sum();
        *self.unsent.removals.lock() = Some(list);
        Ok(())
    }

    /// Has the cell keep what [`Self::is_sent`] needs. A store that has no list gets one from its journal of removals.
    pub fn follow_unsent(&self) -> Result<(), Refusal> {
        const STEP_BYTES: usize = 1 << 20;
        let unstored = self.write_backs.unstored_cut.lock();
        let mut kept = self.unsent.removals.lock();
        if kept.is_some() {
            return Ok(());
        }
        let (mut list, snapshot) = (UnsentRemovals::default(), self.snapshot_of(self.stored.lock().clone()));
        let homed = self.homed_now().part_of(&snapshot, &RING);
        for (mut rest, base, _) in homed.gains(snapshot.knowledge()) {
            while !rest.is_empty() {
                let difference = snapshot.difference(&rest, base, STEP_BYTES)?;
                let Removals { named, forgotten } = difference.removals;
                let names = named.into_iter().map(|removal| ((removal.position, removal.key), removal.dot));
                list.add(names, &vec![(difference.span.clone(), forgotten)].into(), self);
                rest.start = difference.span.end;
            }
        }
        if unstored.is_some() {
            list.add([], &self.latest(&RING).0.beyond(snapshot.knowledge()), self);
        }
        *kept = Some(list);
        Ok(())
    }
}
