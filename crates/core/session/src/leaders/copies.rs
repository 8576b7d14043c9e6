//! Whether the writes that this cell has run are known to be on a second home.
//!
//! A reply to a cluster client that shows one is held until it is, so that the next leader has it if this one dies. Nearly all get there
//! in [carbons](super::carbons). For the others sync is hurried, and while that is late a home is given [notice](super::notices) instead.
//!
//! A takeover asks the homes once. So that is enough only while the lease holds. After that, every home must have the write or know of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, CellId, Dot, Now, Position, Vector, overlap, probe};
use cellmesh_map::{Range, Stretch};
use cellmesh_replica::{Lsn, Serial};
use parking_lot::Mutex;

use super::{Answers, Layout};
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
    /// No other cell has taken over before this uptime.
    led_until: Duration,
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
    /// The last actor of this run that may answer alone, and the place of that note in the log.
    pub(super) lone_note: Mutex<Option<(Actor, Lsn)>>,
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
    pub fn shown_at(&self, position: Position, is_of_tag: bool, passed: Option<&Layout>) -> Option<Uncopied> {
        let serial = self.replica.last_write_near(position)?;
        let led_until = passed.and_then(|layout| layout.led_until(position, &self.cell)).unwrap_or_default();
        Some(Uncopied { position, serial, is_of_tag, led_until, notice: None })
    }

    /// What a reply that shows the write waits for, unless any later leader has it or knows of it, or all homes are dark.
    pub fn awaited_for(&self, write: &mut Uncopied, late_at: Duration, waker: &Waker, now: Now) -> Option<Awaited> {
        let is_whole_slot = match self.poll_second_home(write, late_at, waker, now.uptime) {
            Ok(is_whole_slot) => is_whole_slot,
            Err(awaited) => return Some(awaited),
        };
        // The clock is read after the copy has been seen.
        let (uptime, led_until) =
            (self.host.uptime(now), || self.leaders.layout.load().led_until(write.position, &self.cell));
        if uptime >= write.led_until && led_until().is_none_or(|until| uptime >= until) {
            return self.awaited_without_lease(write, waker);
        }
        if is_whole_slot {
            self.replica.forget_last_write(write.position, write.serial);
        }
        None
    }

    /// Succeeds once a second home has the write or knows of it, or all are dark, and says whether its whole hash slot is copied.
    /// From `late_at` on, it and all that follow it in its range are given notice of, until it has been confirmed.
    fn poll_second_home(
        &self,
        write: &mut Uncopied,
        late_at: Duration,
        waker: &Waker,
        now: Duration,
    ) -> Result<bool, Awaited> {
        let (Uncopied { position, serial, .. }, mut progress) = (&*write, self.leaders.copies.progress.lock());
        match progress.awaited((*position..=*position).into(), *serial) {
            None => Ok(progress.awaited(hash_slot_of(*position), *serial).is_none()),
            Some(Awaited::Carbon) if now < late_at && write.notice.is_none() => {
                // A log that has stopped wakes none.
                if progress.waiters.len() == progress.waiters.capacity() {
                    progress.waiters.retain(|it| now < it.late_at);
                }
                progress.waiters.push(Waiter { position: *position, serial: *serial, waker: waker.clone(), late_at });
                Err(Awaited::Carbon)
            }
            Some(_) => {
                drop(progress);
                self.replica.wake_when_confirmed(waker);
                self.poll_without_carbon(write, now >= late_at)
            }
        }
    }

    fn poll_without_carbon(&self, write: &mut Uncopied, is_late: bool) -> Result<bool, Awaited> {
        let view = self.view.load();
        let Some(range) = view.map.as_ref().map(|map| map.range_at(write.position)) else { return Ok(false) };
        let homes = BTreeSet::from_iter(range.active_homes().filter(|home| view.linked.contains(*home)).cloned());
        if homes.is_empty() {
            // Its lease outlasts links that were reset, and the others may be about to go on without it.
            let is_sought = |home: &CellId| *home != self.cell && !self.leaders.is_dark(home);
            let must_wait = range.active_homes().any(is_sought) || !self.save_lone_answer();
            return if must_wait { Err(Awaited::Link) } else { Ok(false) };
        }
        let place = (write.position, self.replica.dot_of(write.serial));
        if self.is_confirmed(place, range, &homes) {
            return Ok(range.stretch.encloses(hash_slot_of(write.position)));
        }
        match write.notice.as_ref().map(|(told, answers)| answers.have_reached(told)) {
            Some(Some(true)) => return Ok(false),
            Some(None) => return Err(Awaited::Notice),
            // Their links may have been replaced.
            Some(Some(false)) => {}
            None if self.is_behind(range, &homes) => {}
            None if is_late => _ = self.leaders.copies.late.lock().insert(range.stretch.start, place),
            None => {
                homes.iter().for_each(|home| self.host.hurry_to(home));
                return Err(Awaited::Sync);
            }
        }
        Err(self.await_notice(write, place.1, range, homes))
    }

    /// Any home may lead by now, and have asked the others before the write reached one.
    #[cold]
    fn awaited_without_lease(&self, write: &mut Uncopied, waker: &Waker) -> Option<Awaited> {
        probe!("session: a held reply has outlasted its leader's lease");
        let view = self.view.load();
        let (range, last) = (view.map.as_ref()?.range_at(write.position), self.replica.dot_of(write.serial));
        self.replica.wake_when_confirmed(waker);
        let others = range.active_homes().filter(|home| **home != self.cell && !self.leaders.is_dark(home));
        let lacks_it = |home: &CellId| !self.is_confirmed((write.position, last), range, &[home.clone()].into());
        let homes = BTreeSet::from_iter(others.filter(|home| lacks_it(home)).cloned());
        let notice = write.notice.as_ref().filter(|(told, _)| told.is_superset(&homes));
        match notice.map(|(_, answers)| answers.have_reached_all(homes.iter())) {
            _ if homes.is_empty() => None,
            Some(Some(true)) => None,
            Some(None) => Some(Awaited::Notice),
            _ if !homes.iter().all(|home| view.linked.contains(home)) => Some(Awaited::Link),
            _ => Some(self.await_notice(write, last, range, homes)),
        }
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
