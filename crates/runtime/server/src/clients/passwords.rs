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

use cellmesh_session::{Passwords, Pending};
use cellmesh_settings::{PasswordHash, User};
use parking_lot::{Condvar, Mutex, MutexGuard};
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
    hashes: BTreeMap<String, PasswordHash>,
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
    /// Whether it was seen to be wrong. Its pause is then due even if its client has left.
    is_known_wrong: bool,
    verdict: oneshot::Sender<bool>,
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
    pub fn start(users: &[User]) -> io::Result<Self> {
        let hashes = users.iter().map(|user| (user.name.clone(), user.password.clone())).collect();
        let shared = Arc::new(Shared { hashes, lines: Mutex::default(), has_changed: Condvar::new() });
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
    fn check(&self, source: &str, user: Option<&str>, password: &[u8]) -> Pending<bool> {
        let host = source.parse().map_or_else(|_| source.to_owned(), |address: SocketAddr| address.ip().to_string());
        let applicant = Applicant { host, user: user.map(str::to_owned) };
        let mut lines = self.0.lines.lock();
        let is_first = !lines.waiting.contains_key(&applicant);
        let hash = self.0.hash_of(&applicant).filter(|_| is_first && lines.waiting.len() < LINES_MAX);
        let at_once = hash.and_then(|hash| hash.verify_quickly(password));
        if at_once == Some(true) {
            return Box::pin(async { true });
        }
        lines.turns.extend(is_first.then(|| applicant.clone()));
        let (verdict, awaited) = oneshot::channel();
        let attempt = Attempt { password: password.into(), is_known_wrong: at_once.is_some(), verdict };
        lines.waiting.entry(applicant).or_default().push_back(attempt);
        self.0.has_changed.notify_one();
        Box::pin(async { awaited.await.unwrap_or(false) })
    }
}

impl Shared {
    fn hash_of(&self, applicant: &Applicant) -> Option<&PasswordHash> {
        self.hashes.get(applicant.user.as_ref()?)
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
            let is_right = MutexGuard::unlocked(&mut lines, || self.judge(&applicant, &attempt, &mut log));
            lines.end_turn(applicant);
            _ = attempt.verdict.send(is_right);
        }
    }

    fn judge(&self, applicant: &Applicant, attempt: &Attempt, log: &mut WrongPasswords) -> bool {
        if attempt.verdict.is_closed() && !attempt.is_known_wrong {
            return false;
        }
        let is_right = self.hash_of(applicant).is_some_and(|hash| hash.verify(&attempt.password));
        if !is_right {
            log.note(applicant);
            thread::sleep(PAUSE);
        }
        is_right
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
