//! The memory that a command takes, which is a [loan](crate::loan).
//!
//! A write is saved whole or not at all, so all of it is in memory at once, and so is a reply. A command that needs more
//! than there is room for is abandoned: its stack is unwound, and its keys are [restored](crate::undo).
//! Deleting a key is the exception, since a user must be able to get rid of whatever the cell let grow. It asks how much
//! it may change, and has other ways beyond that.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use cellmesh_crdt::{Blob, Now, Position, Step};

use crate::loan::STEPS;
use crate::memory_limits::ROW_SLACK_BYTES;
use crate::numbering::EarlyNumbers;
use crate::{Access, Loan, Notes, Refusal, Replica};

/// What a changed item takes until the store has it, beside its names and payload: in the cache, in history, in the
/// store's batch and in the journals.
const CHANGE_BYTES: usize = 416;
/// How many copies of a changed item's names and payload there are meanwhile.
const CHANGE_COPIES: usize = 5;
/// What a key takes while a command has it locked.
const LOCKED_KEY_BYTES: usize = 512;
/// A deletion may always change this many items, which is about what its key's place in the request takes anyway.
const FREE_DELETIONS: usize = 8;
/// The most that a version and the lengths around it take in the log, beside names and payload.
pub(crate) const VERSION_BYTES: usize = 80;

/// What one command has taken.
pub(crate) struct Allowance<'a> {
    replica: &'a Replica,
    room_bytes: usize,
    /// Whether it is a client's write that may do more than take away.
    pub adds_data: bool,
    /// Whether that client is another cell's.
    is_forwarded: Cell<bool>,
    /// Whether the log is to mark it as [led](crate::LedWrites).
    pub is_led: Cell<bool>,
    /// All that it needs but for the largest thing, and that thing. One value may have to wait, but can always be read and written.
    needed_bytes: Cell<(usize, usize)>,
    /// What the parts take that it has written of one value. Together they count as one thing.
    value_bytes: Cell<usize>,
    /// What its Lua scripts may take. They have a limit of their own.
    program_bytes: Cell<usize>,
    pub loan: Loan<'a>,
    is_deleting: Cell<bool>,
    /// How much of what it needs is for deleting keys, and so cannot make it fail.
    deletion_bytes: Cell<usize>,
    /// How much of it is for changed items.
    change_bytes: Cell<usize>,
    /// An upper bound on what its keys take in its log entry.
    logged_bytes: Cell<usize>,
    /// The largest value that was over its limit before the command changed or removed it.
    found_oversize: Cell<Option<usize>>,
    /// The largest that the command has left over its limit, and that limit.
    made_oversize: Cell<Option<(usize, usize)>>,
    /// The keys that must take steps before it can run.
    unready: RefCell<Vec<(Blob, Step)>>,
    pub numbers: EarlyNumbers<'a>,
}

/// What an abandoned command unwinds with.
struct Abandoned(Refusal);

#[cold]
fn abandon(refusal: Refusal) -> ! {
    resume_unwind(Box::new(Abandoned(refusal)))
}

impl Notes<'_> {
    /// Borrows so much in all for the command's Lua scripts, unless others hold it for now.
    pub fn borrow_for_program(&self, bytes: usize) -> Result<(), Refusal> {
        let Some(allowance) = self.glimpses.as_ref().map(|glimpses| glimpses.allowance) else { return Ok(()) };
        let more_bytes = bytes.saturating_sub(allowance.program_bytes.get());
        allowance.loan.grow_to(allowance.all_bytes() + more_bytes)?;
        allowance.program_bytes.update(|earlier| earlier + more_bytes);
        Ok(())
    }

    /// Says whether the command is for another cell's client. It then leaves a field cell its own room.
    pub fn set_forwarded(&self, is_forwarded: bool) {
        self.glimpses.iter().for_each(|glimpses| glimpses.allowance.is_forwarded.set(is_forwarded));
    }

    /// Has the log mark the write as [led](crate::LedWrites), if it is to one key and has no notes. That needs protocol 9.
    pub fn mark_as_led(&self) {
        self.glimpses.iter().for_each(|glimpses| glimpses.allowance.is_led.set(true));
    }

    /// Ends the command here, and restores its keys.
    pub fn abandon(&self, refusal: Refusal) -> ! {
        abandon(refusal)
    }
}

impl<'a> Allowance<'a> {
    pub fn new(replica: &'a Replica, room_bytes: usize) -> Self {
        let (needed_bytes, program_bytes, is_deleting, deletion_bytes, change_bytes) = Default::default();
        let (value_bytes, logged_bytes, found_oversize, made_oversize, unready) = Default::default();
        Self {
            replica,
            room_bytes,
            adds_data: false,
            is_forwarded: Cell::new(false),
            is_led: Cell::new(false),
            needed_bytes,
            value_bytes,
            program_bytes,
            loan: replica.loan(),
            is_deleting,
            deletion_bytes,
            change_bytes,
            logged_bytes,
            found_oversize,
            made_oversize,
            unready,
            numbers: EarlyNumbers::new(&replica.lead),
        }
    }

    #[inline]
    pub fn is_for_client(&self) -> bool {
        self.room_bytes != usize::MAX
    }

    pub fn has_room_to_delete(&self, count: usize, bytes: usize) -> bool {
        let needed_bytes = self.deletion_bytes.get() + count * CHANGE_BYTES + CHANGE_COPIES * bytes;
        let is_small = count <= FREE_DELETIONS && self.deletion_bytes.get() <= self.room_bytes;
        count == 0 || is_small || !self.is_for_client() || needed_bytes <= self.replica.config.deletion_bytes_max
    }

    /// Returns only if the command can have a number for a dot before its commit.
    pub fn take_number(&self) -> u64 {
        let count = || self.replica.last_dot().sequence;
        self.numbers.take(count).unwrap_or_else(|| abandon(Refusal::Busy))
    }

    pub fn put_off(&self, key: Blob, step: Step) {
        self.unready.borrow_mut().push((key, step));
    }

    #[inline]
    pub fn is_put_off(&self) -> bool {
        !self.unready.borrow().is_empty()
    }

    /// The keys for which the command was put off, with their steps.
    #[inline]
    pub fn take_unready(&self) -> Vec<(Blob, Step)> {
        self.unready.take()
    }

    /// Returns only if the command's log entry can hold so many more bytes.
    #[inline]
    pub fn log(&self, bytes: usize) {
        self.logged_bytes.set(self.logged_bytes.get() + bytes);
        if self.logged_bytes.get() > self.replica.config.entry_bytes_max {
            abandon(Refusal::WriteTooLarge(self.replica.config.entry_bytes_max));
        }
    }

    /// Books the room on the disk for what the command has changed, unless it may use the reserve.
    #[inline]
    pub fn book(&self) -> Result<(), Refusal> {
        let book = if self.is_forwarded.get() { Replica::book_forwarded } else { Replica::book };
        if self.adds_data { book(self.replica, self.logged_bytes.get()) } else { Ok(()) }
    }

    /// Notes the size of a value that the command changes or removes.
    #[inline]
    pub fn note_found(&self, position: Position, bytes: usize) {
        if self.replica.passed_value_limit(position, bytes).is_some() {
            self.found_oversize.update(|earlier| earlier.max(Some(bytes)));
        }
    }

    /// The same for one that it makes. Only a client's write that adds data is held to the replicas' memory.
    #[inline]
    pub fn note_made(&self, position: Position, bytes: usize) {
        if let Some(most) = self.replica.passed_value_limit(position, bytes)
            && self.adds_data
        {
            self.made_oversize.update(|earlier| earlier.max(Some((bytes, most))));
        }
    }

    /// Refuses a value that a replica cannot bear, unless it takes the place of one of about that size.
    #[inline]
    pub fn check_values(&self) -> Result<(), Refusal> {
        let is_new = |bytes| self.found_oversize.get().is_none_or(|found| bytes > found + ROW_SLACK_BYTES);
        match self.made_oversize.get() {
            Some((bytes, most)) if is_new(bytes) => Err(Refusal::ValueTooLarge(most)),
            _ => Ok(()),
        }
    }

    pub fn set_deleting(&self, is_deleting: bool) {
        self.is_deleting.set(is_deleting);
    }

    /// Whether a client's command has changed more than the disk takes in its stride.
    #[inline]
    pub fn is_large_write(&self) -> bool {
        (self.change_bytes.get() > self.replica.log.large_write_bytes() && self.is_for_client())
            || self.is_large_deletion()
    }

    /// The same for what it has deleted.
    #[inline]
    fn is_large_deletion(&self) -> bool {
        let bytes = self.deletion_bytes.get();
        bytes > self.room_bytes / STEPS && bytes > self.replica.log.large_write_bytes()
    }

    /// Other writes go on after a large one, but two of those would take twice the memory.
    #[inline]
    fn wait_for_large_write(&self) {
        if self.is_large_write() && self.replica.log.has_large_write() {
            abandon(Refusal::Busy);
        }
    }

    /// Returns only if there is room for a change with this many bytes of names and payload.
    #[inline]
    pub fn take_change(&self, bytes: usize) {
        self.log(VERSION_BYTES + bytes);
        let bytes = CHANGE_BYTES + CHANGE_COPIES * bytes;
        self.change_bytes.set(self.change_bytes.get() + bytes);
        self.wait_for_large_write();
        self.take(1, bytes);
    }

    /// Notes how much of one value the command has written so far.
    #[inline]
    pub fn note_parts(&self, position: Position, bytes: usize) {
        if bytes <= self.replica.config.value_bytes_max && self.replica.passed_value_limit(position, bytes).is_none() {
            self.value_bytes.update(|earlier| earlier.max(CHANGE_COPIES * bytes));
        }
    }

    /// Takes the room for so many keys, before they are locked.
    pub fn take_keys(&self, count: usize) -> Result<(), Refusal> {
        self.run(|| self.take(count, LOCKED_KEY_BYTES))
    }

    /// Runs a command, unless it is abandoned.
    #[inline]
    pub fn run<R>(&self, command: impl FnOnce() -> R) -> Result<R, Refusal> {
        catch_unwind(AssertUnwindSafe(command)).map_err(|cause| match cause.downcast::<Abandoned>() {
            Ok(abandoned) => abandoned.0,
            Err(panic) => resume_unwind(panic),
        })
    }

    /// Returns only if there is room for so many more things of this size.
    #[inline]
    pub fn take(&self, count: usize, bytes: usize) {
        if self.is_deleting.get() {
            self.deletion_bytes.set(self.deletion_bytes.get() + count * bytes);
        }
        let (others, largest) = self.needed_bytes.get();
        let others = (others + largest + count * bytes).saturating_sub(bytes.max(largest));
        self.needed_bytes.set((others, bytes.max(largest)));
        if !self.loan.covers(self.all_bytes()) && self.is_for_client() {
            self.take_step();
        }
    }

    #[inline]
    fn all_bytes(&self) -> usize {
        let (others, largest) = self.needed_bytes.get();
        others + largest + self.program_bytes.get()
    }

    #[cold]
    fn take_step(&self) {
        self.wait_for_large_write();
        if self.is_deleting.get() {
            return self.loan.resize(self.all_bytes());
        }
        let (others, largest) = self.needed_bytes.get();
        let excused_bytes = self.deletion_bytes.get() + self.value_bytes.get().saturating_sub(largest);
        let refusable_bytes = others.saturating_sub(excused_bytes);
        let is_large = refusable_bytes > self.room_bytes / STEPS;
        if is_large && refusable_bytes + self.replica.lasting_bytes() > self.room_bytes {
            abandon(Refusal::NoRoom);
        }
        let is_mostly_writing = self.change_bytes.get() > self.all_bytes() / 2;
        let grow = if is_mostly_writing { Loan::grow_beside_replies } else { Loan::grow_to };
        grow(&self.loan, self.all_bytes()).unwrap_or_else(|refusal| abandon(refusal));
    }

    /// Abandons any command.
    #[cold]
    pub fn abandon(&self, refusal: Refusal) -> ! {
        abandon(refusal)
    }

    /// Abandons a client's command. The cell's own work and deletions go on.
    #[cold]
    pub fn refuse(&self, refusal: Refusal) {
        if self.is_for_client() && !self.is_deleting.get() {
            abandon(refusal);
        }
    }
}

impl Replica {
    /// Takes the steps for which a command was put off. Each is a write of its own, and none outruns the store.
    #[cold]
    pub(crate) fn make_ready(&self, unready: Vec<(Blob, Step)>, now: Now) -> Result<(), Refusal> {
        for (key, step) in unready {
            let mut next = Some(Blob::default());
            while let Some(from) = &next {
                match self.execute(&[&key], Access::Upkeep, now, |keys, _| step(keys[0], from)) {
                    Ok(executed) => next = executed.value,
                    Err(Refusal::Busy) if self.write_back()? => {}
                    Err(refusal) => return Err(refusal),
                }
            }
        }
        Ok(())
    }
}
