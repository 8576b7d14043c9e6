//! Who is connected to the cell, for `CLIENT LIST` and `CLIENT KILL`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;

use parking_lot::Mutex;

/// A line for each session, by its id.
#[derive(Default)]
pub(crate) struct Directory(Mutex<BTreeMap<u64, Line>>);

/// What is told of one session.
#[derive(Clone, Default)]
pub(crate) struct Line {
    pub id: u64,
    pub address: String,
    is_killed: Arc<AtomicBool>,
    waker: Option<Waker>,
    pub name: String,
    pub user: String,
    pub is_resp3: bool,
    pub is_subscriber: bool,
    pub library: String,
    pub library_version: String,
}

/// A session's place in the directory, which it leaves when this is dropped.
pub(crate) struct Listing {
    directory: Arc<Directory>,
    id: u64,
    is_killed: Arc<AtomicBool>,
    /// The one that its line has.
    waker: Option<Waker>,
}

impl Directory {
    pub fn add(self: &Arc<Self>, id: u64, address: String) -> Listing {
        let line = Line { id, address, user: crate::access::DEFAULT_USER.into(), ..Line::default() };
        let is_killed = line.is_killed.clone();
        self.0.lock().insert(id, line);
        Listing { directory: self.clone(), id, is_killed, waker: None }
    }

    /// Has the session's connection close at once. It is listed no more.
    pub fn kill(&self, id: u64) {
        let Some(line) = self.0.lock().remove(&id) else { return };
        line.is_killed.store(true, Ordering::Release);
        line.waker.inspect(|waker| waker.wake_by_ref());
    }

    pub fn lines(&self) -> Vec<Line> {
        self.0.lock().values().cloned().collect()
    }

    pub fn line(&self, id: u64) -> Option<Line> {
        self.0.lock().get(&id).cloned()
    }
}

impl Listing {
    /// Whether the session has just been killed. If it is later, the waker is woken.
    #[inline]
    pub fn is_killed(&mut self, waker: &Waker) -> bool {
        if !self.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            self.waker = Some(waker.clone());
            self.update(|line| line.waker = Some(waker.clone()));
        }
        self.is_killed.load(Ordering::Acquire) && self.is_killed.swap(false, Ordering::Relaxed)
    }

    pub fn update(&self, change: impl FnOnce(&mut Line)) {
        self.directory.0.lock().get_mut(&self.id).map(change);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.directory.0.lock().remove(&self.id);
    }
}

impl fmt::Display for Line {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, address, name, user, library, library_version, .. } = self;
        let (flags, protocol) = (if self.is_subscriber { 'P' } else { 'N' }, if self.is_resp3 { 3 } else { 2 });
        write!(out, "id={id} addr={address} name={name} flags={flags} db=0 user={user} resp={protocol} ")?;
        writeln!(out, "lib-name={library} lib-ver={library_version}")
    }
}
