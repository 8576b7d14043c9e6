//! Setting and reading how long a key lives.

use cellmesh_crdt::Key;

use crate::arguments::{Args, integer, keyword, value_of};
use crate::command::Command;
use crate::entry::Entry;
use crate::expiry::Origin;
use crate::failure::{Failure, Outcome};
use crate::payload::Buffer;

pub(super) const COMMANDS: &[Command] = &[
    Command::write("expire", -3, |entry, args| expire(entry, args, b"ex", "expire")),
    Command::write("pexpire", -3, |entry, args| expire(entry, args, b"px", "pexpire")),
    Command::write("expireat", -3, |entry, args| expire(entry, args, b"exat", "expireat")),
    Command::write("pexpireat", -3, |entry, args| expire(entry, args, b"pxat", "pexpireat")),
    Command::write("persist", 2, persist),
    Command::read("ttl", 2, |entry, _| report(entry, entry.clock_ms(), SECOND_MS)),
    Command::read("pttl", 2, |entry, _| report(entry, entry.clock_ms(), 1)),
    Command::read("expiretime", 2, |entry, _| report(entry, 0, SECOND_MS)),
    Command::read("pexpiretime", 2, |entry, _| report(entry, 0, 1)),
];

const SECOND_MS: i64 = 1000;

/// What `SET`, `GETEX` or `INCREX` does to a key's life.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Life {
    Kept,
    Endless,
    Until(Deadline),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Deadline {
    pub at_ms: u64,
    /// Whether the client gave a duration, and not a date.
    pub is_counted: bool,
}

impl Deadline {
    /// Only `SET … EX` has an origin.
    pub(super) fn give_to(self, entry: &mut Entry, origin: Option<Origin>) {
        entry.set_deadline_after(origin, Some(self.at_ms));
        if self.is_counted {
            entry.note_counted(self.at_ms);
        }
    }
}

/// Moves the key's deadline, if it is still the one that was counted from a clock that was behind.
pub fn postpone_deadline(key: &mut dyn Key, counted_ms: u64, true_ms: u64) {
    Entry::despite_loss(key, |entry| {
        if entry.exists() && entry.deadline_ms() == Some(counted_ms) && entry.check_deadline(true_ms).is_ok() {
            entry.set_deadline(Some(true_ms));
        }
    });
}

impl Life {
    /// Whether a key that keeps its value can be given it.
    pub(super) fn check(self, entry: &mut Entry) -> Outcome<()> {
        if let Self::Until(deadline) = self { entry.check_deadline(deadline.at_ms) } else { Ok(()) }
    }

    pub(super) fn give_to(self, entry: &mut Entry) {
        match self {
            Self::Kept => {}
            Self::Endless => entry.set_deadline(None),
            Self::Until(deadline) => deadline.give_to(entry, None),
        }
    }

    /// Reads an option that [`read_option`] has found.
    pub(super) fn parse(entry: &Entry, option: &[u8], time: &[u8], command: &str) -> Outcome<Self> {
        match option {
            b"keepttl" => Ok(Self::Kept),
            b"persist" => Ok(Self::Endless),
            _ if integer(time)? <= 0 => Err(invalid_time(command)),
            _ => deadline(entry, option, time, command).map(Self::Until),
        }
    }
}

/// Notes `EX`, `PX`, `EXAT` or `PXAT` with its time, or the command's one option without a time. Only one of them may
/// be given.
pub(super) fn read_option<'a>(
    option: Buffer,
    timeless: &[u8],
    rest: &mut impl Iterator<Item = &'a &'a [u8]>,
    found: &mut Option<(Buffer, &'a [u8])>,
) -> Outcome<()> {
    let time = match &*option {
        _ if found.as_ref().is_some_and(|(earlier, _)| *earlier != option) => return Err(Failure::SYNTAX),
        b"ex" | b"px" | b"exat" | b"pxat" => value_of(rest)?,
        other if other == timeless => b"",
        _ => return Err(Failure::SYNTAX),
    };
    *found = Some((option, time));
    Ok(())
}

/// `option` says how the time is counted: `ex`, `px`, `exat` or `pxat`.
fn deadline(entry: &Entry, option: &[u8], time: &[u8], command: &str) -> Outcome<Deadline> {
    let unit_ms = if option.starts_with(b"e") { SECOND_MS } else { 1 };
    let is_counted = !option.ends_with(b"at");
    let origin_ms = if is_counted { entry.clock_ms() } else { 0 };
    let deadline_ms = integer(time)?.checked_mul(unit_ms).and_then(|time_ms| time_ms.checked_add_unsigned(origin_ms));
    Ok(Deadline { at_ms: u64::try_from(deadline_ms.ok_or_else(|| invalid_time(command))?).unwrap_or(0), is_counted })
}

fn invalid_time(command: &str) -> Failure {
    format!("ERR invalid expire time in '{command}' command").into()
}

fn expire(entry: &mut Entry, args: Args, option: &[u8], command: &str) -> Outcome {
    let [mut if_none, mut if_any, mut if_later, mut if_sooner] = [false; 4];
    for condition in &args[1..] {
        match &*keyword(condition) {
            b"nx" => if_none = true,
            b"xx" => if_any = true,
            b"gt" => if_later = true,
            b"lt" => if_sooner = true,
            _ => return Err(format!("ERR Unsupported option {}", String::from_utf8_lossy(condition)).into()),
        }
    }
    if if_none && (if_any || if_later || if_sooner) {
        return Err(Failure::new("ERR NX and XX, GT or LT options at the same time are not compatible"));
    }
    if if_later && if_sooner {
        return Err(Failure::new("ERR GT and LT options at the same time are not compatible"));
    }
    let new @ Deadline { at_ms: new_ms, .. } = deadline(entry, option, args[0], command)?;
    let is_allowed = entry.exists()
        && match (args.len() > 1).then(|| entry.deadline_ms()).flatten() {
            None => !if_any && !if_later,
            Some(old_ms) => !if_none && (!if_later || new_ms > old_ms) && (!if_sooner || new_ms < old_ms),
        };
    if is_allowed {
        entry.check_deadline(new_ms)?;
        new.give_to(entry, None);
    }
    Ok(is_allowed.into())
}

/// It writes even where there is no deadline, because another cell may be setting one.
fn persist(entry: &mut Entry, _: Args) -> Outcome {
    if !entry.exists() {
        return Ok(false.into());
    }
    let had_deadline = entry.deadline_ms().is_some();
    entry.set_deadline(None);
    Ok(had_deadline.into())
}

fn report(entry: &mut Entry, origin_ms: u64, unit_ms: i64) -> Outcome {
    const NO_KEY: i64 = -2;
    const NO_DEADLINE: i64 = -1;
    if !entry.exists() {
        return Ok(NO_KEY.into());
    }
    let rounded = |left_ms: i64| left_ms / unit_ms + i64::from(2 * (left_ms % unit_ms) >= unit_ms);
    let left_ms = entry.deadline_ms().map(|deadline| deadline.saturating_sub(origin_ms).cast_signed());
    Ok(left_ms.map_or(NO_DEADLINE, rounded).into())
}
