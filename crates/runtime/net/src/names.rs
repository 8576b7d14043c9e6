//! The addresses of host names, for a cell whose name servers may be out of reach.
//!
//! A name has one lookup at a time, which nobody waits long for. Meanwhile its last answer and the address that last worked
//! stand in. Certificates prove who is there.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// For this long after a lookup began, it is waited for although addresses are known.
const FRESH_TIME: Duration = Duration::from_millis(100);
/// One that takes this long counts as failing, and goes on.
const SLOW_AFTER: Duration = Duration::from_secs(3);
/// The least time from one lookup of a name to the next.
const LOOKUP_GAP: Duration = Duration::from_millis(500);

/// For each `host:port`, the address that last worked.
pub type Working = BTreeMap<String, SocketAddr>;

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// What a cell knows of host names.
pub struct Names {
    look_up: Arc<LookUp>,
    lookups: Mutex<BTreeMap<String, watch::Sender<Lookup>>>,
    working: watch::Sender<Working>,
}

#[derive(Default)]
struct Lookup {
    /// The last answer that had addresses.
    found: Vec<SocketAddr>,
    began_at: Option<Instant>,
    is_under_way: bool,
    /// Why the last one that ended has failed.
    failure: Option<String>,
}

impl Names {
    pub(crate) fn new(look_up: Arc<LookUp>) -> Self {
        Self { look_up, lookups: Mutex::default(), working: watch::Sender::default() }
    }

    pub(crate) fn of_system() -> Self {
        Self::new(Arc::new(|name| name.to_socket_addrs().map(Vec::from_iter)))
    }

    /// Takes what an earlier run knew, and returns where to follow what this one learns.
    pub fn recall(&self, working: Working) -> watch::Receiver<Working> {
        self.working.send_replace(working);
        self.working.subscribe()
    }

    /// The address has been of use for this `host:port`.
    pub fn note_working(&self, name: &str, address: SocketAddr) {
        if name.parse::<SocketAddr>().is_err() {
            self.working.send_if_modified(|working| working.insert(name.to_owned(), address) != Some(address));
        }
    }

    /// Binds the first address of `host:port` that this host has. A start does that once, so it fails only after a lookup has ended.
    pub async fn bind<T>(&self, name: &str, bind: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
        let is_foreign = |error: &io::Error| error.kind() == ErrorKind::AddrNotAvailable;
        let bind_first = |mut addresses: Vec<SocketAddr>| {
            addresses.sort_by_key(SocketAddr::is_ipv6);
            let mut tries = addresses.into_iter().map(|it| bind(it).inspect(|_| self.note_working(name, it)));
            tries.find(|tried| !tried.as_ref().is_err_and(is_foreign))
        };
        if let Some(bound) = self.resolve(name).await.ok().and_then(bind_first) {
            return bound;
        }
        let lookup = self.lookups.lock().get(name).map(watch::Sender::subscribe);
        if let Some(mut lookup) = lookup {
            _ = lookup.wait_for(|lookup| !lookup.is_under_way).await;
        }
        bind_first(self.resolve(name).await?).unwrap_or(Err(ErrorKind::AddrNotAvailable.into()))
    }

    /// The addresses to try for `host:port`: those of the last answer in the system's order, and then any other that has worked.
    pub async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let (mut lookup, working) = (self.begin_lookup(name), self.working.borrow().get(name).copied());
        let (is_known, began_at) = {
            let lookup = lookup.borrow();
            (working.is_some() || !lookup.found.is_empty(), lookup.began_at)
        };
        let taken = began_at.map_or(Duration::ZERO, |at| at.elapsed());
        let patience = if is_known { FRESH_TIME.saturating_sub(taken) } else { SLOW_AFTER };
        _ = timeout(patience, lookup.wait_for(|lookup| !lookup.is_under_way)).await;
        let mut addresses = lookup.borrow().found.clone();
        addresses.extend(working.filter(|working| !addresses.contains(working)));
        if addresses.is_empty() {
            return Err(io::Error::other(self.trouble(name).unwrap_or_else(|| format!("{name} has no address"))));
        }
        Ok(addresses)
    }

    /// Why the addresses of this `host:port` are unknown, or may be out of date.
    pub(crate) fn trouble(&self, name: &str) -> Option<String> {
        let lookups = self.lookups.lock();
        let lookup = lookups.get(name)?.borrow();
        let is_slow = lookup.is_under_way && lookup.began_at?.elapsed() >= SLOW_AFTER;
        let cause = lookup.failure.as_deref().or(is_slow.then_some("no name server has answered yet"))?;
        Some(format!("cannot look up {name}: {cause}"))
    }

    /// A name server that is out of reach holds a lookup for many seconds, which the runtime's few blocking threads cannot spare.
    fn begin_lookup(&self, name: &str) -> watch::Receiver<Lookup> {
        let mut lookups = self.lookups.lock();
        let lookup = lookups.entry(name.to_owned()).or_default();
        let is_due = |it: &Lookup| !it.is_under_way && it.began_at.is_none_or(|at| at.elapsed() >= LOOKUP_GAP);
        if is_due(&lookup.borrow()) {
            lookup.send_modify(|it| (it.is_under_way, it.began_at) = (true, Some(Instant::now())));
            let (name, look_up, own) = (name.to_owned(), self.look_up.clone(), lookup.clone());
            let run = move || {
                let result = look_up(&name);
                own.send_modify(|it| it.end(result));
            };
            if let Err(error) = std::thread::Builder::new().name("resolve".into()).spawn(run) {
                lookup.send_modify(|it| it.end(Err(error)));
            }
        }
        lookup.subscribe()
    }
}

impl Lookup {
    fn end(&mut self, result: io::Result<Vec<SocketAddr>>) {
        (self.is_under_way, self.failure) = (false, result.as_ref().err().map(ToString::to_string));
        if let Ok(found) = result {
            // A name server may turn them, and dials take them in turn.
            let is_same = found.len() == self.found.len() && found.iter().all(|it| self.found.contains(it));
            (!is_same).then(|| self.found = found);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_name_is_bound_at_this_hosts_address_however_late_its_lookup_ends() {
        const NAME: &str = "depot.test:7379";
        let [old, foreign, own] = [1, 2, 3].map(|last| SocketAddr::from(([192, 0, 2, last], 7379)));
        for (saved, delay) in [(None, Duration::ZERO), (Some(old), FRESH_TIME * 3), (None, SLOW_AFTER + FRESH_TIME)] {
            let names = Names::new(Arc::new(move |_| {
                std::thread::sleep(delay);
                Ok(vec![foreign, own])
            }));
            let working = names.recall(saved.map(|it| (NAME.to_owned(), it)).into_iter().collect());
            let bind = |address| if address == own { Ok(own) } else { Err(ErrorKind::AddrNotAvailable.into()) };
            assert_eq!(names.bind(NAME, bind).await.unwrap(), own);
            assert_eq!(working.borrow()[NAME], own);
        }
    }

    #[tokio::test]
    async fn a_silent_name_server_is_asked_once_holds_up_no_known_name_and_its_late_answer_counts() {
        const NAME: &str = "depot.test:7400";
        let [old, new] = ["192.0.2.1:7400", "192.0.2.2:7400"].map(|it| it.parse::<SocketAddr>().unwrap());
        let ((answer, answers), (ask, asked)) = (mpsc::channel(), mpsc::channel());
        let answers = Mutex::new(answers);
        let names = Names::new(Arc::new(move |_| {
            _ = ask.send(());
            answers.lock().recv().map_err(io::Error::other)
        }));
        let error = names.resolve(NAME).await.unwrap_err().to_string();
        assert_eq!(error, "cannot look up depot.test:7400: no name server has answered yet");
        names.recall([(NAME.to_owned(), old)].into());
        assert_eq!(timeout(FRESH_TIME, names.resolve(NAME)).await.unwrap().unwrap(), [old]);
        assert_eq!(asked.try_iter().count(), 1);

        // After the answer, this would begin another lookup, which gets none.
        let mut lookup = names.begin_lookup(NAME);
        answer.send(vec![new]).unwrap();
        lookup.wait_for(|it| !it.is_under_way).await.unwrap();
        assert_eq!(names.resolve(NAME).await.unwrap(), [new, old]);
        names.note_working(NAME, new);
        assert_eq!(names.resolve(NAME).await.unwrap(), [new]);
    }
}
