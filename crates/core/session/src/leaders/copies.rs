//! Whether the writes that this cell has run are known to be on a second home.
//!
//! A reply to a cluster client that shows one is held until it is, so that the next leader has it if this one dies. Nearly all get there
//! in [carbons](super::carbons). For the others sync is hurried, and while that is late a home is given [notice](super::notices) instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Dot, Position, Vector, overlap};
use cellmesh_map::{Range, Stretch};
use cellmesh_replica::Serial;
use parking_lot::Mutex;

use super::Answers;
use crate::work::Executor;

/// If no home has a write by then, they are given notice of it.
pub(crate) const COPY_TIME: Duration = Duration::from_millis(400);
/// Answers wake a held reply. Links that come and go do not, so it also looks this often.
pub(crate) const LOOK_GAP: Duration = Duration::from_millis(20);

/// This cell's writes at a key, up to one.
pub(crate) struct Uncopied {
    position: Position,
    serial: Serial,
    /// Whether the reply may show any key of its hash tag.
    is_of_tag: bool,
    /// The homes that are being told of it.
    notice: Option<(BTreeSet<CellId>, Arc<Answers>)>,
}

/// Why a reply may not show a write yet. Its connection is woken by the answer to any but the last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaited {
    Carbon,
    Sync,
    Notice,
    /// To any other home, or their darkness.
    Link,
}

#[derive(Default)]
pub(crate) struct Copies {
    progress: Mutex<Progress>,
    /// By the start of its range, a write that was not confirmed in time. No copy is waited for there until it has been.
    late: Mutex<BTreeMap<Position, (Position, Dot)>>,
}

/// How far carbons have got.
#[derive(Default)]
struct Progress {
    /// The last write that has been looked at, while carbons are sent. Those up to it are copied, but where a range is open.
    traced: Option<Serial>,
    open: Vec<Open>,
    waiters: Vec<Waiter>,
}

struct Waiter {
    position: Position,
    serial: Serial,
    waker: Waker,
    /// It wakes by itself then.
    late_at: Duration,
}

/// A range whose writes from one on are not known to be copied.
pub(super) struct Open {
    pub stretch: Stretch,
    pub first: Serial,
    pub awaits_sync: bool,
}

impl Progress {
    /// What the writes to a stretch wait for, up to this one.
    fn awaited(&self, stretch: Stretch, serial: Serial) -> Option<Awaited> {
        let Some(traced) = self.traced else { return Some(Awaited::Sync) };
        let meets =
            |it: &&Open| it.stretch.start <= stretch.end && stretch.start <= it.stretch.end && it.first <= serial;
        match self.open.iter().filter(meets).map(|it| it.awaits_sync).max() {
            Some(true) => Some(Awaited::Sync),
            Some(false) => Some(Awaited::Carbon),
            None => (serial > traced).then_some(Awaited::Carbon),
        }
    }
}

impl Copies {
    /// Says how far carbons have got, and wakes the connections that wait for them no longer.
    pub(super) fn tell(&self, traced: Option<Serial>, open: impl IntoIterator<Item = Open>) {
        let mut progress = self.progress.lock();
        progress.traced = traced;
        progress.open.clear();
        progress.open.extend(open);
        let mut waiters = std::mem::take(&mut progress.waiters);
        let is_over =
            |it: &mut Waiter| progress.awaited((it.position..=it.position).into(), it.serial) != Some(Awaited::Carbon);
        let woken = Vec::from_iter(waiters.extract_if(.., is_over));
        progress.waiters = waiters;
        drop(progress);
        woken.into_iter().for_each(|it| it.waker.wake());
    }
}

fn hash_slot_of(position: Position) -> Stretch {
    Position::of_hash_slots(position.hash_slot()..=position.hash_slot()).into()
}

impl Executor {
    /// What a reply about this key may show.
    #[inline]
    pub fn shown_at(&self, position: Position, is_of_tag: bool) -> Option<Uncopied> {
        self.replica.last_write_near(position).map(|serial| Uncopied { position, serial, is_of_tag, notice: None })
    }

    /// What a reply that shows the write waits for, unless a second home has it or knows of it, or all are dark. From `late_at`
    /// on, it and all that follow it in its range are given notice of, until it has been confirmed.
    pub fn awaited_for(
        &self,
        write: &mut Uncopied,
        late_at: Duration,
        waker: &Waker,
        now: Duration,
    ) -> Option<Awaited> {
        let (Uncopied { position, serial, .. }, mut progress) = (&*write, self.leaders.copies.progress.lock());
        match progress.awaited((*position..=*position).into(), *serial) {
            None => {
                if progress.awaited(hash_slot_of(*position), *serial).is_none() {
                    self.replica.forget_last_write(*position, *serial);
                }
                None
            }
            Some(Awaited::Carbon) if now < late_at && write.notice.is_none() => {
                // A log that has stopped wakes none.
                if progress.waiters.len() == progress.waiters.capacity() {
                    progress.waiters.retain(|it| now < it.late_at);
                }
                progress.waiters.push(Waiter { position: *position, serial: *serial, waker: waker.clone(), late_at });
                Some(Awaited::Carbon)
            }
            Some(_) => {
                drop(progress);
                self.replica.wake_when_confirmed(waker);
                self.awaited_without_carbon(write, now >= late_at)
            }
        }
    }

    fn awaited_without_carbon(&self, write: &mut Uncopied, is_late: bool) -> Option<Awaited> {
        let view = self.view.load();
        let range = view.map.as_ref()?.range_at(write.position);
        let homes = BTreeSet::from_iter(range.active_homes().filter(|home| view.linked.contains(*home)).cloned());
        if homes.is_empty() {
            // Its lease outlasts links that were reset, and the others may be about to go on without it.
            let is_sought = |home: &CellId| *home != self.cell && !self.leaders.is_dark(home);
            return range.active_homes().any(is_sought).then_some(Awaited::Link);
        }
        let place = (write.position, self.replica.dot_of(write.serial));
        if self.is_confirmed(place, range, &homes) {
            if range.stretch.encloses(hash_slot_of(write.position)) {
                self.replica.forget_last_write(write.position, write.serial);
            }
            return None;
        }
        match write.notice.as_ref().map(|(told, answers)| answers.have_reached(told)) {
            Some(Some(true)) => return None,
            Some(None) => return Some(Awaited::Notice),
            // Their links may have been replaced.
            Some(Some(false)) => {}
            None if self.is_behind(range, &homes) => {}
            None if is_late => _ = self.leaders.copies.late.lock().insert(range.stretch.start, place),
            None => {
                homes.iter().for_each(|home| self.host.hurry_to(home));
                return Some(Awaited::Sync);
            }
        }
        Some(self.await_notice(write, place.1, range, homes))
    }

    /// What the answer to a request that this `leader` has forwarded waits for. No takeover follows this cell's death, which would
    /// gather carbons and notices: the leader just turns to another home. So sync must bring the write, or every home have notice of it.
    pub fn awaited_for_leader(
        &self,
        write: &mut Uncopied,
        leader: &CellId,
        is_late: bool,
        waker: &Waker,
    ) -> Option<Awaited> {
        let (view, position) = (self.view.load(), write.position);
        let range = view.map.as_ref()?.range_at(position);
        let others = Vec::from_iter(range.active_homes().filter(|it| **it != self.cell && !self.leaders.is_dark(it)));
        // A leader that forwards may be far from able to confirm anything.
        others.iter().any(|home| *home != leader).then_some(())?;
        let homes = BTreeSet::from_iter(others.iter().copied().filter(|home| view.linked.contains(*home)).cloned());
        let (span, last, synced) =
            (Border::around(position..=position), self.replica.dot_of(write.serial), self.replica.synced());
        // The last write of a hash slot may lie in another range.
        let (known, lsn) = self.replica.latest(&span);
        let dot = Vector::from_iter([last]).meet(&known.least(&span)).dots().next()?;
        self.replica.wake_when_confirmed(waker);
        if self.is_confirmed((position, dot), range, &homes) {
            if range.stretch.encloses(hash_slot_of(position)) {
                self.replica.forget_last_write(position, write.serial);
            }
            return None;
        }
        // A home that was not told, since it had no link, or whose link has been replaced, is told anew.
        let notice = write.notice.as_ref().filter(|(told, _)| others.iter().all(|home| told.contains(*home)));
        match notice.map(|(_, answers)| answers.have_reached_all(others.iter().copied())) {
            Some(Some(true)) => return None,
            Some(None) => return Some(Awaited::Notice),
            _ if homes.len() < others.len() => {}
            _ if self.is_behind(range, &homes) => return Some(self.await_notice(write, dot, range, homes)),
            _ if is_late => {
                self.leaders.copies.late.lock().insert(range.stretch.start, (position, dot));
                return Some(self.await_notice(write, dot, range, homes));
            }
            _ => {}
        }
        // A hurry reaches only what is synced.
        if lsn > synced {
            self.replica.wake_when_synced(lsn, waker);
        }
        homes.iter().for_each(|home| self.host.hurry_to(home));
        Some(Awaited::Sync)
    }

    fn await_notice(&self, write: &mut Uncopied, last: Dot, range: &Range, homes: BTreeSet<CellId>) -> Awaited {
        let shown = if write.is_of_tag { write.position.tag_range() } else { write.position..=write.position };
        let (start, end) = (range.stretch.start.max(*shown.start()), range.stretch.end.min(*shown.end()));
        let answers = self.give_notice(Stretch { start, end }, last, &homes);
        write.notice = Some((homes, answers));
        Awaited::Notice
    }

    fn is_behind(&self, range: &Range, homes: &BTreeSet<CellId>) -> bool {
        let (mut late, start) = (self.leaders.copies.late.lock(), range.stretch.start);
        let is_open =
            |write: &(Position, Dot)| range.stretch.contains(write.0) && !self.is_confirmed(*write, range, homes);
        let is_behind = late.get(&start).is_some_and(is_open);
        if !is_behind {
            late.remove(&start);
        }
        is_behind
    }

    fn is_confirmed(&self, (position, dot): (Position, Dot), range: &Range, homes: &BTreeSet<CellId>) -> bool {
        let span = overlap(&hash_slot_of(position).span(), &range.span()).expect("both have the position");
        self.host.cells_covering(&vec![(span, Vector::from_iter([dot]))].into()).iter().any(|cell| homes.contains(cell))
    }
}
