//! Watches the sockets of one loop's duties.
//!
//! While the cell keeps a [beat](cellmesh_net::Beat), what most sockets bring can go no further before the next. Those wake nobody, and are looked
//! at together once in each beat. So a thread wakes once for all of them, and each kind of work finds its code in the cache.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::RawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

pub(super) struct Sockets {
    prompt: Poll,
    patient: Poll,
    /// The sockets that the second one watches, by their duties' keys.
    waiting: BTreeMap<usize, RawFd>,
    /// The uptime of the next look at them, while the cell keeps a beat.
    due_at: Option<Duration>,
    /// Whether the router runs on this loop. Another looks half a beat before it, so as to be ready for it.
    pub has_router: bool,
}

fn watch(poll: &Poll, key: usize, socket: RawFd) -> io::Result<()> {
    poll.registry().register(&mut SourceFd(&socket), Token(key), Interest::READABLE | Interest::WRITABLE)
}

fn look(poll: &mut Poll, events: &mut Events, timeout: Option<Duration>) {
    if let Err(error) = poll.poll(events, timeout) {
        assert_eq!(error.kind(), ErrorKind::Interrupted, "waiting for clients failed: {error}");
    }
}

impl Sockets {
    pub fn new() -> io::Result<Self> {
        let (prompt, patient) = (Poll::new()?, Poll::new()?);
        Ok(Self { prompt, patient, waiting: BTreeMap::new(), due_at: None, has_router: false })
    }

    pub fn registry(&self) -> &Registry {
        self.prompt.registry()
    }

    pub fn add(&self, key: usize, socket: RawFd) -> io::Result<()> {
        watch(&self.prompt, key, socket)
    }

    pub fn remove(&mut self, key: usize, socket: RawFd) {
        let poll = if self.waiting.remove(&key).is_some() { &self.patient } else { &self.prompt };
        // It fails only for one that could not be added.
        drop(poll.registry().deregister(&mut SourceFd(&socket)));
    }

    #[inline]
    pub fn keeps_beat(&self) -> bool {
        self.due_at.is_some()
    }

    /// Says whether a socket's events may wait for the beat. One that is watched anew reports its state again, so none is lost.
    pub fn set_patient(&mut self, key: usize, socket: RawFd, is_patient: bool) -> io::Result<()> {
        if is_patient == self.waiting.contains_key(&key) {
            return Ok(());
        }
        self.remove(key, socket);
        self.waiting.extend(is_patient.then_some((key, socket)));
        watch(if is_patient { &self.patient } else { &self.prompt }, key, socket)
    }

    /// The uptime by which [`Self::look_on_beat`] must be called.
    pub fn due_at(&self) -> Option<Duration> {
        self.due_at.filter(|_| !self.waiting.is_empty())
    }

    /// Waits for events of the sockets that cannot wait. Returns whether there are any.
    pub fn look(&mut self, events: &mut Events, timeout: Option<Duration>) -> bool {
        look(&mut self.prompt, events, timeout);
        !events.is_empty()
    }

    /// Takes the events of the others, if they are due. `next_beat` gives the time until that and its length, while the cell keeps one.
    /// Returns the keys of any that can no longer be watched.
    pub fn look_on_beat(
        &mut self,
        events: &mut Events,
        next_beat: impl FnOnce() -> Option<(Duration, Duration)>,
        now: Duration,
    ) -> Vec<usize> {
        events.clear();
        if self.due_at.is_some_and(|at| now < at) {
            return Vec::new();
        }
        let Some((wait, length)) = next_beat() else {
            self.due_at = None;
            let mut waiting = Vec::from_iter(self.waiting.clone());
            waiting.retain(|&(key, socket)| self.set_patient(key, socket, false).is_err());
            return waiting.into_iter().map(|(key, _)| key).collect();
        };
        look(&mut self.patient, events, Some(Duration::ZERO));
        let wait = match self.has_router {
            _ if events.iter().count() == events.capacity() => Duration::ZERO,
            true => wait,
            false => wait.checked_sub(length / 2).unwrap_or(wait + length / 2),
        };
        self.due_at = Some(now + wait);
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    const BEAT: Duration = Duration::from_millis(4);

    /// A loop that has just had a beat at uptime zero, with so many patient sockets. Each has bytes to read.
    fn on_the_beat(count: usize, has_router: bool) -> (Sockets, Vec<(UnixStream, UnixStream)>) {
        let mut sockets = Sockets { has_router, ..Sockets::new().unwrap() };
        look_at(&mut sockets, Some(BEAT), Duration::ZERO);
        let mut pairs = Vec::from_iter((0..count).map(|_| UnixStream::pair().unwrap()));
        for (key, (near, far)) in pairs.iter_mut().enumerate() {
            sockets.add(key, near.as_raw_fd()).unwrap();
            sockets.set_patient(key, near.as_raw_fd(), true).unwrap();
            far.write_all(b"PING").unwrap();
        }
        (sockets, pairs)
    }

    /// How many are found readable on the beat, and how many then without waiting for it. Each look has room for two.
    fn look_at(sockets: &mut Sockets, wait: Option<Duration>, now: Duration) -> [usize; 2] {
        let count = |events: &Events| events.iter().filter(|event| event.is_readable()).count();
        let mut events = Events::with_capacity(2);
        assert_eq!(sockets.look_on_beat(&mut events, || wait.map(|wait| (wait, BEAT)), now), [0; 0]);
        let on_beat = count(&events);
        sockets.look(&mut events, Some(Duration::ZERO));
        [on_beat, count(&events)]
    }

    #[test]
    fn patient_sockets_are_all_found_on_the_beat_and_not_before() {
        let (mut sockets, _pairs) = on_the_beat(3, true);
        assert_eq!(sockets.due_at(), Some(BEAT));
        let found = [BEAT / 2, BEAT, BEAT].map(|now| look_at(&mut sockets, Some(BEAT), now));
        assert_eq!((found, sockets.due_at()), ([[0, 0], [2, 0], [1, 0]], Some(BEAT * 2)));
    }

    #[test]
    fn a_loop_without_the_router_looks_half_a_beat_before_it() {
        let (mut sockets, _pairs) = on_the_beat(1, false);
        assert_eq!(sockets.due_at(), Some(BEAT / 2));
        assert_eq!(look_at(&mut sockets, Some(BEAT / 4), BEAT * 3 / 4), [1, 0]);
        assert_eq!(sockets.due_at(), Some(BEAT * 3 / 2));
    }

    #[test]
    fn no_event_is_lost_when_a_socket_loses_patience_or_the_beat_ends() {
        let (mut sockets, pairs) = on_the_beat(2, true);
        sockets.set_patient(0, pairs[0].0.as_raw_fd(), false).unwrap();
        assert_eq!(look_at(&mut sockets, Some(BEAT), Duration::ZERO), [0, 1]);
        assert_eq!(look_at(&mut sockets, None, BEAT), [0, 1]);
        assert_eq!((sockets.keeps_beat(), sockets.due_at()), (false, None));
    }
}
