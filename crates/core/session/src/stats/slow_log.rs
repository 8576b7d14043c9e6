//! The latest commands whose replies took long.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use cellmesh_crdt::Blob;
use parking_lot::Mutex;
use smallvec::SmallVec;

/// As in Redis, an entry has at most so many arguments, and so many bytes of each.
const ARGS_MAX: usize = 32;
const ARG_BYTES_MAX: usize = 128;

/// What a command's time went to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Wait {
    /// Its own work at this cell, with any reads of the store.
    Running,
    /// Its turn, or other commands of its connection.
    #[default]
    Queue,
    /// The log's sync, or a store that is behind.
    Disk,
    /// The answer of another cell.
    Link,
    /// Its key, which lay behind a backlog.
    Backlog,
}

/// Each [`Wait`], as users see it.
pub(crate) const WAIT_NAMES: [&str; 5] = ["running", "queue", "disk", "link", "backlog"];

/// The time of each [`Wait`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Waits([Duration; 5]);

impl Waits {
    pub fn add(&mut self, wait: Wait, time: Duration) {
        self.0[wait as usize] += time;
    }

    pub fn named(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        WAIT_NAMES.into_iter().zip(self.0)
    }

    pub fn total(&self) -> Duration {
        self.0.iter().sum()
    }
}

/// The start of a request, kept in case it proves slow. Each argument is its whole length and then its first bytes.
#[derive(Clone, Default)]
pub(crate) struct Quote {
    bytes: SmallVec<[u8; 64]>,
    count: usize,
    is_secret: bool,
}

impl Quote {
    #[inline]
    pub fn of(name: &str, args: &[&[u8]]) -> Self {
        let is_secret = matches!(name, "auth" | "hello" | "acl") && args.len() > 1;
        let shown = if is_secret { 1 } else { args.len().min(ARGS_MAX - usize::from(args.len() > ARGS_MAX)) };
        let mut bytes = SmallVec::with_capacity(args[..shown].iter().map(|arg| 4 + arg.len().min(ARG_BYTES_MAX)).sum());
        for arg in &args[..shown] {
            bytes.extend_from_slice(&(arg.len() as u32).to_le_bytes());
            bytes.extend_from_slice(&arg[..arg.len().min(ARG_BYTES_MAX)]);
        }
        Self { bytes, count: args.len(), is_secret }
    }

    /// With Redis' words for what is left out.
    pub fn args(&self) -> Vec<Vec<u8>> {
        let (mut args, mut rest) = (Vec::new(), &self.bytes[..]);
        while let Some((length, more)) = rest.split_first_chunk() {
            let length = u32::from_le_bytes(*length) as usize;
            let arg;
            (arg, rest) = more.split_at(length.min(ARG_BYTES_MAX));
            let cut = (length > arg.len()).then(|| format!("... ({} more bytes)", length - arg.len()));
            args.push([arg, cut.unwrap_or_default().as_bytes()].concat());
        }
        match self.count - args.len() {
            0 => {}
            _ if self.is_secret => args.push("(redacted)".into()),
            more => args.push(format!("... ({more} more arguments)").into()),
        }
        args
    }
}

#[derive(Clone)]
pub(crate) struct SlowCommand {
    pub unix_ms: u64,
    pub quote: Quote,
    pub waits: Waits,
    pub address: Blob,
    pub client_name: Blob,
}

pub(crate) struct SlowLog {
    /// A command is slow from this many microseconds on, or never if it is negative.
    pub threshold_micros: AtomicI64,
    length_max: AtomicUsize,
    /// How many there have ever been, and the latest first.
    entries: Mutex<(u64, VecDeque<SlowCommand>)>,
}

impl Default for SlowLog {
    fn default() -> Self {
        Self { threshold_micros: 10_000.into(), length_max: 128.into(), entries: Mutex::default() }
    }
}

impl SlowLog {
    #[inline]
    pub fn is_slow(&self, took: Duration) -> bool {
        u64::try_from(self.threshold_micros.load(Ordering::Relaxed)).is_ok_and(|it| took >= Duration::from_micros(it))
    }

    pub fn add(&self, command: SlowCommand) {
        let (count, entries) = &mut *self.entries.lock();
        *count += 1;
        entries.push_front(command);
        entries.truncate(self.length_max());
    }

    pub fn length_max(&self) -> usize {
        self.length_max.load(Ordering::Relaxed)
    }

    pub fn set_length_max(&self, length: usize) {
        self.length_max.store(length, Ordering::Relaxed);
        self.entries.lock().1.truncate(length);
    }

    pub fn count(&self) -> usize {
        self.entries.lock().1.len()
    }

    /// So many of the latest, each with its number.
    pub fn latest(&self, wanted: usize) -> Vec<(u64, SlowCommand)> {
        let (count, entries) = &*self.entries.lock();
        (0..*count).rev().zip(entries.iter().cloned()).take(wanted).collect()
    }

    pub fn clear(&self) {
        self.entries.lock().1.clear();
    }
}
