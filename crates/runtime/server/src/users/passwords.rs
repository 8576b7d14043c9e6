//! Checks passwords so that guessing is slow and is logged, and holds up nobody else.
//!
//! A password is judged at once only if nothing is waiting from its host for its user. A wrong one then waits in line, so
//! the next from that host is not looked at before its turn, on whichever connection it comes. One thread takes the
//! lines in turn, and pauses after each wrong password. That bounds the guesses of all hosts together.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use cellmesh_crdt::Blob;
use cellmesh_session::{Passwords, Pending, Secret};
use cellmesh_settings::PasswordHash;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Allows 500 guesses a second. A longer pause would hold up the honest clients that share a guesser's host and user.
const PAUSE: Duration = Duration::from_millis(2);
/// With this many lines, newcomers wait too. Otherwise each new address would have one guess for free.
const LINES_MAX: usize = 64;
/// The log names this many guessers at once in each period, and then gives their counts.
const LOGGED_MAX: usize = 10;
const LOG_PERIOD: Duration = Duration::from_secs(10);

pub(super) struct PasswordChecker(Arc<Shared>);

struct Shared {
    /// Each remembers its password once it has seen it.
    hashes: Mutex<BTreeMap<Blob, Arc<PasswordHash>>>,
    runtime: Handle,
    lines: Mutex<Lines>,
    has_changed: Condvar,
}

/// A host or a cell, and the user that it would be. Names that are no user's are all alike, and are never logged: they
/// may be passwords in the wrong place.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Applicant {
    host: String,
    user: Option<String>,
}

struct Attempt {
    password: Vec<u8>,
    hashes: Vec<(Blob, Arc<PasswordHash>)>,
    /// Whether it was seen to be wrong. Its pause is then due even if its client has left.
    is_known_wrong: bool,
    verdict: oneshot::Sender<Option<Blob>>,
}

#[derive(Default)]
struct Lines {
    /// A line stays here until the pause of its last attempt is over.
    waiting: BTreeMap<Applicant, VecDeque<Attempt>>,
    /// Those that are not being served, next first.
    turns: VecDeque<Applicant>,
    is_closed: bool,
}

impl PasswordChecker {
    pub fn start() -> io::Result<Self> {
        let (hashes, lines, has_changed) = Default::default();
        let shared = Arc::new(Shared { hashes, runtime: Handle::current(), lines, has_changed });
        let checker = Self(shared.clone());
        thread::Builder::new().name("passwords".into()).spawn(move || shared.serve())?;
        Ok(checker)
    }
}

impl Drop for PasswordChecker {
    fn drop(&mut self) {
        self.0.lines.lock().is_closed = true;
        self.0.has_changed.notify_one();
    }
}

impl Passwords for PasswordChecker {
    fn check(&self, source: &str, user: Option<&str>, hashes: Vec<Blob>, password: &[u8]) -> Pending<Option<Blob>> {
        let host = source.parse().map_or_else(|_| source.to_owned(), |address: SocketAddr| address.ip().to_string());
        let applicant = Applicant { host, user: user.map(str::to_owned) };
        let hashes = Vec::from_iter(hashes.into_iter().filter_map(|bytes| Some((bytes.clone(), self.0.hash(bytes)?))));
        let mut lines = self.0.lines.lock();
        let is_first = !lines.waiting.contains_key(&applicant);
        let judged = hashes.iter().filter(|_| is_first && lines.waiting.len() < LINES_MAX);
        let at_once = Vec::from_iter(judged.filter_map(|(bytes, hash)| Some((bytes, hash.verify_quickly(password)?))));
        if let Some((bytes, _)) = at_once.iter().find(|(_, is_right)| *is_right) {
            return Box::pin(std::future::ready(Some((*bytes).clone())));
        }
        let is_known_wrong = !at_once.is_empty();
        lines.turns.extend(is_first.then(|| applicant.clone()));
        let (verdict, awaited) = oneshot::channel();
        let attempt = Attempt { password: password.into(), hashes, is_known_wrong, verdict };
        lines.waiting.entry(applicant).or_default().push_back(attempt);
        self.0.has_changed.notify_one();
        Box::pin(async { awaited.await.ok()? })
    }

    fn hash(&self, secret: &Secret) -> Pending<Blob> {
        let digits = match secret {
            Secret::Password(password) => PasswordHash::digest_of(password).as_bytes().into(),
            Secret::Digest(digits) => digits.clone(),
        };
        self.0.aside(move || PasswordHash::from_digest(&digits).to_bytes().into())
    }

    fn rehash(&self, hash: &Blob, secret: &Secret) -> Pending<Blob> {
        match (PasswordHash::from_bytes(hash), secret.clone()) {
            (Some(hash), Secret::Password(password)) => {
                self.0.aside(move || hash.by_digest(&password).to_bytes().into())
            }
            _ => Box::pin(std::future::ready(hash.clone())),
        }
    }

    fn fits(&self, hash: &Blob, secret: &Secret) -> Pending<bool> {
        let (hash, secret) = (self.0.hash(hash.clone()), secret.clone());
        self.0.aside(move || match &secret {
            Secret::Password(password) => hash.is_some_and(|hash| hash.verify(password)),
            Secret::Digest(digits) => hash.is_some_and(|hash| hash.verify_digest(digits)),
        })
    }

    fn id(&self, hash: &Blob) -> String {
        PasswordHash::from_bytes(hash).map(|hash| hash.id()).unwrap_or_default()
    }
}

impl Shared {
    fn hash(&self, bytes: Blob) -> Option<Arc<PasswordHash>> {
        let read = PasswordHash::from_bytes(&bytes)?;
        Some(self.hashes.lock().entry(bytes).or_insert_with(|| Arc::new(read)).clone())
    }

    /// An administrator's work does not stand in line behind guessers. It never ends if the cell stops first.
    fn aside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Pending<T> {
        let working = self.runtime.spawn_blocking(work);
        Box::pin(async { if let Ok(done) = working.await { done } else { std::future::pending().await } })
    }

    fn serve(&self) {
        let (mut lines, mut log) = (self.lines.lock(), WrongPasswords::default());
        while !lines.is_closed {
            let Some((applicant, attempt)) = lines.take_turn() else {
                match log.due_at {
                    Some(due_at) => _ = self.has_changed.wait_until(&mut lines, due_at),
                    None => self.has_changed.wait(&mut lines),
                }
                MutexGuard::unlocked(&mut lines, || log.sum_up_if_due());
                continue;
            };
            let fitting = MutexGuard::unlocked(&mut lines, || self.judge(&applicant, &attempt, &mut log));
            lines.end_turn(applicant);
            _ = attempt.verdict.send(fitting);
        }
    }

    fn judge(&self, applicant: &Applicant, attempt: &Attempt, log: &mut WrongPasswords) -> Option<Blob> {
        if attempt.verdict.is_closed() && !attempt.is_known_wrong {
            return None;
        }
        // A pool that signs in with one password does not pay each time for another that nobody has used yet.
        let find = |fits: &dyn Fn(&PasswordHash) -> bool| attempt.hashes.iter().find(|(_, hash)| fits(hash));
        let fitting = find(&|hash| hash.verify_quickly(&attempt.password) == Some(true))
            .or_else(|| find(&|hash| hash.verify(&attempt.password)));
        if fitting.is_none() {
            log.note(applicant);
            thread::sleep(PAUSE);
        }
        fitting.map(|(bytes, _)| bytes.clone())
    }
}

impl Lines {
    fn take_turn(&mut self) -> Option<(Applicant, Attempt)> {
        let applicant = self.turns.pop_front()?;
        let attempt = self.waiting.get_mut(&applicant)?.pop_front()?;
        Some((applicant, attempt))
    }

    fn end_turn(&mut self, applicant: Applicant) {
        if self.waiting.get(&applicant).is_some_and(VecDeque::is_empty) {
            self.waiting.remove(&applicant);
        } else {
            self.turns.push_back(applicant);
        }
    }
}

/// The wrong passwords of one period, kept so that they cannot flood the log.
#[derive(Default)]
struct WrongPasswords {
    counts: BTreeMap<Applicant, u64>,
    other_count: u64,
    due_at: Option<Instant>,
}

impl WrongPasswords {
    fn note(&mut self, applicant: &Applicant) {
        self.sum_up_if_due();
        self.due_at.get_or_insert_with(|| Instant::now() + LOG_PERIOD);
        if let Some(count) = self.counts.get_mut(applicant) {
            *count += 1;
        } else if self.counts.len() < LOGGED_MAX {
            tracing::warn!("a wrong password {applicant}");
            self.counts.insert(applicant.clone(), 0);
        } else {
            self.other_count += 1;
        }
    }

    fn sum_up_if_due(&mut self) {
        if self.due_at.is_some_and(|due_at| due_at <= Instant::now()) {
            let Self { counts, other_count, .. } = std::mem::take(self);
            for (applicant, count) in counts.into_iter().filter(|(_, count)| *count > 0) {
                tracing::warn!("{count} more wrong passwords {applicant}");
            }
            if other_count > 0 {
                tracing::warn!("{other_count} wrong passwords from other hosts or for other users");
            }
        }
    }
}

impl fmt::Display for Applicant {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.user {
            Some(user) => write!(out, "for the user {user} from {}", self.host),
            None => write!(out, "for an unknown or disabled user from {}", self.host),
        }
    }
}
