//! The clients that wait to take from one key stand in line, so that a new element wakes one of them: the one that came first.
//!
//! A bell rings only once the write is saved. A command that comes sooner *yields*: it has the first in line look at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use cellmesh_crdt::Blob;
use parking_lot::Mutex;

use crate::Service;

/// A key, and what is taken from it.
type Name = (Blob, Blob);

#[derive(Default)]
pub(crate) struct Lines {
    place_count: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lines: BTreeMap<Name, Line>,
    /// Places and yields are numbered together.
    last_number: u64,
}

#[derive(Default)]
struct Line {
    waiting: BTreeMap<u64, Option<Waker>>,
    /// The yields since the start of the last look that found nothing.
    yielding: BTreeMap<u64, Option<Waker>>,
}

impl State {
    fn of_key<'a>(&'a mut self, key: &'a [u8]) -> impl Iterator<Item = &'a mut Line> {
        let from_key = self.lines.range_mut((Blob::new(key), Blob::default())..);
        from_key.take_while(move |((its, _), _)| **its == *key).map(|(_, line)| line)
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

impl Lines {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.place_count.load(Ordering::Relaxed) == 0
    }

    pub fn has_any_at(&self, key: &[u8]) -> bool {
        self.state.lock().of_key(key).next().is_some()
    }
}

/// A command's wait for those who stand in line at its keys.
pub(crate) struct Yield {
    service: Arc<Service>,
    keys: Vec<Blob>,
    number: u64,
}

impl Yield {
    pub fn begin(service: Arc<Service>, keys: Vec<Blob>) -> Self {
        let mut state = service.lines.state.lock();
        let number = state.next_number();
        for key in &keys {
            for line in state.of_key(key) {
                line.yielding.insert(number, None);
                line.waiting.values().take(1).flatten().for_each(Waker::wake_by_ref);
            }
        }
        drop(state);
        Self { service, keys, number }
    }

    /// Whether they have taken all that they can. If not, `waker` is woken once they may have.
    pub fn is_over(&self, waker: &Waker) -> bool {
        let mut state = self.service.lines.state.lock();
        self.keys.iter().all(|key| {
            let open = state.of_key(key).find_map(|line| line.yielding.get_mut(&self.number));
            open.map(|known| *known = Some(waker.clone())).is_none()
        })
    }
}

impl Drop for Yield {
    fn drop(&mut self) {
        let mut state = self.service.lines.state.lock();
        for key in &self.keys {
            state.of_key(key).for_each(|line| drop(line.yielding.remove(&self.number)));
        }
    }
}

/// A place in one line. Leaving the first wakes the next, which must look for itself.
pub(crate) struct Place {
    service: Arc<Service>,
    name: Name,
    number: u64,
    /// The last yield before its present look, if it was the first in line by then.
    last_yield: u64,
}

impl Place {
    pub fn take(service: Arc<Service>, name: Name) -> Self {
        service.lines.place_count.fetch_add(1, Ordering::Relaxed);
        let mut state = service.lines.state.lock();
        let number = state.next_number();
        state.lines.entry(name.clone()).or_default().waiting.insert(number, None);
        drop(state);
        Self { service, name, number, last_yield: 0 }
    }

    /// `work` is also told whether this is the first place.
    fn with_line<R>(&self, work: impl FnOnce(&mut Line, bool) -> R) -> R {
        let mut state = self.service.lines.state.lock();
        let line = state.lines.get_mut(&self.name).expect("a line lasts as long as its places");
        let is_first = line.waiting.keys().next() == Some(&self.number);
        work(line, is_first)
    }

    /// If it is the first, whether a command yields to it. `waker` is woken when either comes to be.
    pub fn turn(&self, waker: &Waker) -> Option<bool> {
        self.with_line(|line, is_first| {
            line.waiting.insert(self.number, Some(waker.clone()));
            is_first.then_some(!line.yielding.is_empty())
        })
    }

    pub fn begin_look(&mut self) {
        let last = self.with_line(|line, is_first| line.yielding.keys().next_back().copied().filter(|_| is_first));
        self.last_yield = last.unwrap_or(0);
    }

    /// Says that the look has found nothing.
    pub fn end_look(&self) {
        self.with_line(|line, _| {
            let later = line.yielding.split_off(&(self.last_yield + 1));
            std::mem::replace(&mut line.yielding, later).into_values().flatten().for_each(Waker::wake);
        });
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.service.lines.place_count.fetch_sub(1, Ordering::Relaxed);
        let lines = &mut self.service.lines.state.lock().lines;
        let Some(Line { waiting, yielding }) = lines.get_mut(&self.name) else { return };
        waiting.remove(&self.number);
        match waiting.first_key_value() {
            None => {
                yielding.values().flatten().for_each(Waker::wake_by_ref);
                lines.remove(&self.name);
            }
            Some((next, Some(waker))) if *next > self.number => waker.wake_by_ref(),
            Some(_) => {}
        }
    }
}
