//! The deadlines that were set by a duration while the cell only guessed the time, so that they can be moved once it knows.
//!
//! They are kept within a bound, and as notes for as long as the machine runs: see `journal/bugs/values-8-fast-clock-set-right-loses-a-write.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Now};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Note, Refusal, Replica, StorageError};

/// Starts the name of each note. The key follows.
const PREFIX: &[u8] = b"replica/duration/";

/// The most memory that the notes take. That is enough for 100,000 keys with names of 64 bytes.
const BYTES_MAX: usize = 16 << 20;
const NOTE_BYTES: usize = 96;

/// A full table is searched for ended lives at most this often.
const PRUNE_PERIOD: Duration = Duration::from_secs(1);

/// A deadline that a command has counted from the cell's clock.
#[derive(Clone, Copy, Debug)]
pub struct Counted {
    /// When the command ran.
    pub from: Now,
    /// The deadline by that clock.
    pub deadline_ms: u64,
}

impl Counted {
    /// The reading of that clock at a later uptime.
    pub fn clock_at(&self, uptime: Duration) -> Now {
        Now { uptime, unix_ms: self.from.unix_ms + uptime.saturating_sub(self.from.uptime).as_millis() as u64 }
    }
}

/// A [`Counted`] on disk. Only the run of the machine that it names can tell how far behind that clock was.
#[derive(Serialize, Deserialize)]
struct Saved {
    boot: u128,
    /// What the clock would have shown when the machine started.
    booted_at_ms: u64,
    deadline_ms: u64,
}

/// Each key's latest such deadline.
#[derive(Default)]
pub struct Durations {
    is_noting: AtomicBool,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    by_key: BTreeMap<Blob, Counted>,
    bytes: usize,
    next_prune_at: Duration,
    /// The machine's run, and its age at this cell's start, if the table is saved.
    boot: Option<(u128, Duration)>,
}

impl Durations {
    /// Says whether commands' deadlines are noted from now on.
    pub fn set_noting(&self, is_noting: bool) {
        self.is_noting.store(is_noting, Ordering::Relaxed);
    }

    /// Whether no deadline is noted.
    pub fn is_empty(&self) -> bool {
        self.table.lock().by_key.is_empty()
    }

    /// Some key that has a note.
    pub fn first(&self) -> Option<(Blob, Counted)> {
        self.table.lock().by_key.first_key_value().map(|(key, counted)| (key.clone(), *counted))
    }

    pub(crate) fn of(&self, key: &[u8]) -> Option<Counted> {
        self.is_noting.load(Ordering::Relaxed).then(|| self.table.lock().by_key.get(key).copied())?
    }
}

fn deletion(key: &[u8]) -> Note {
    Note { name: Blob::fused(PREFIX, key), value: None }
}

impl Replica {
    /// Takes up the deadlines that were noted earlier in this run of the machine. New ones are saved if the time is a guess.
    pub fn recall_durations(&self, (boot, age): (u128, Duration), is_guessed: bool) -> Result<(), Refusal> {
        let (table, mut outdated) = (&mut *self.durations.table.lock(), Vec::new());
        for (name, note) in self.notes(PREFIX, b"", usize::MAX)? {
            let (key, saved) =
                (&name[PREFIX.len()..], postcard::from_bytes::<Saved>(&note).map_err(StorageError::from)?);
            if saved.boot == boot {
                let from = Now { uptime: Duration::ZERO, unix_ms: saved.booted_at_ms + age.as_millis() as u64 };
                table.by_key.insert(key.into(), Counted { from, deadline_ms: saved.deadline_ms });
                table.bytes += NOTE_BYTES + key.len();
            } else {
                outdated.push(deletion(key));
            }
        }
        table.boot = (is_guessed || !table.by_key.is_empty()).then_some((boot, age));
        outdated.chunks(1024).for_each(|notes| _ = self.log_notes(notes.into()));
        Ok(())
    }

    /// Drops this deadline's note, unless a later one has replaced it.
    pub fn forget_duration(&self, key: &[u8], counted: Counted) {
        let mut table = self.durations.table.lock();
        if table.by_key.get(key).is_some_and(|it| (it.from, it.deadline_ms) == (counted.from, counted.deadline_ms)) {
            table.by_key.remove(key);
            table.bytes -= NOTE_BYTES + key.len();
            table.boot.is_some().then(|| self.log_riding_notes(vec![deletion(key)]));
        }
    }

    pub(crate) fn note_duration(&self, key: &[u8], counted: Counted) {
        if !self.durations.is_noting.load(Ordering::Relaxed) {
            return;
        }
        let (table, uptime) = (&mut *self.durations.table.lock(), counted.from.uptime);
        let (bytes, mut notes) = (if table.by_key.contains_key(key) { 0 } else { NOTE_BYTES + key.len() }, Vec::new());
        if bytes > 0 && table.bytes + bytes > BYTES_MAX && uptime >= table.next_prune_at {
            let ended = table.by_key.extract_if(.., |_, it| it.deadline_ms < it.clock_at(uptime).unix_ms);
            notes.extend(ended.map(|(key, _)| deletion(&key)));
            table.bytes = table.by_key.keys().map(|key| NOTE_BYTES + key.len()).sum();
            table.next_prune_at = uptime + PRUNE_PERIOD;
        }
        if bytes == 0 || table.bytes + bytes <= BYTES_MAX {
            table.by_key.insert(key.into(), counted);
            table.bytes += bytes;
            notes.extend(table.boot.map(|(boot, age)| {
                let booted_at_ms = counted.from.unix_ms.saturating_sub((age + uptime).as_millis() as u64);
                Note::encoding(&deletion(key).name, &Saved { boot, booted_at_ms, deadline_ms: counted.deadline_ms })
            }));
        }
        if table.boot.is_some() && !notes.is_empty() && self.allows(V9) {
            self.log_riding_notes(notes);
        }
    }
}
