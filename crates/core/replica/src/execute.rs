//! Running a command: lock its keys, let it read and change them, and log the change as one entry.

use std::mem::take;

use cellmesh_crdt::planted::{self, Bug, Chore, Spot};
use cellmesh_crdt::{Dot, Key, Now, Position};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::cache::LockedShards;
use crate::cache::entry::Entry;
use crate::glimpse::Glimpses;
use crate::health::StopOnPanic;
use crate::log::entry::{Head, LED_WRITE};
use crate::log::tail::Appended;
use crate::numbering::EarlyNumbers;
use crate::open_key::{OpenKey, Residence};
use crate::room::Allowance;
use crate::scope::Served;
use crate::uses::Use;
use crate::{Lsn, Note, Notes, Refusal, Replica};

/// Whether a command may write. A write that cannot be saved is refused before it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It may change its keys.
    Write,
    /// It may only take away from its keys, or set their deadlines. A full disk still takes that.
    Delete,
    /// It changes nothing, and passes over many keys, so it does not count as load on them.
    Browse,
    /// It may change its keys, but is the cell's own work, so it does not count as load on them.
    Upkeep,
    /// It changes nothing, and is for no client, so its key need not be served. The key then holds only what the
    /// knowledge says, which may be little.
    Relay,
}

impl Access {
    /// Whether it is a client's command that may change its keys.
    pub fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::Delete)
    }

    fn is_load(self) -> bool {
        self == Self::Read || self.is_write()
    }
}

/// The outcome of a command.
#[derive(Debug)]
pub struct Executed<R> {
    /// What the command returned. It may leave the cell once `lsn` is synced.
    pub value: R,
    /// The last entry that the command wrote, or whose effect it may have seen. Forwarding takes this for its keys' age.
    pub lsn: Lsn,
    /// The write's dot, if it changed a key.
    pub dot: Option<Dot>,
}

impl Replica {
    /// Runs a command on keys that all differ, with no other command or merge touching them meanwhile.
    ///
    /// All its changes are saved together or not at all.
    pub fn execute<R>(
        &self,
        keys: &[&[u8]],
        access: Access,
        now: Now,
        command: impl FnOnce(&mut [&mut dyn Key], &mut Notes) -> R,
    ) -> Result<Executed<R>, Refusal> {
        planted::count_chore(Chore::Command);
        self.cache.set_second(now.uptime.as_secs() as u32);
        // The entry's steps are announced only now that the keys are unlocked.
        let allowance = self.allowance(access);
        let outcome = match keys {
            [key] => self.execute_on_one(key, (access, &allowance), now, command),
            _ => self.execute_on_many(keys, (access, &allowance), now, command),
        };
        planted::pass(Spot::Unlocked);
        if outcome.is_err() {
            let unready = allowance.take_unready();
            drop(allowance);
            self.make_ready(unready, now)?;
        }
        let (mut executed, _appended) = outcome?;
        if planted::on(Bug::ReplyBeforeSync) {
            executed.lsn = Lsn::default();
        }
        Ok(executed)
    }

    /// Waits for the commands that are running on keys at these positions.
    pub fn wait_for_commands(&self, positions: &[Position]) {
        drop(self.cache.lock_many(positions.iter().copied()));
    }

    /// The common case, which allocates nothing and leaves the key where it is.
    fn execute_on_one<R>(
        &self,
        key: &[u8],
        (access, allowance): (Access, &Allowance),
        now: Now,
        command: impl FnOnce(&mut [&mut dyn Key], &mut Notes) -> R,
    ) -> Outcome<'_, R> {
        let position = Position::of(key);
        let mut shard = self.cache.lock(position);
        let _stop_on_panic = StopOnPanic(&self.health);
        let served = shard.ledger.layout.served(position, key, access).ok_or(Refusal::NotServed)?;
        if access.is_load() {
            shard.ledger.count_use(position, now);
        }
        self.admit(access)?;
        self.check_not_shut(position, key)?;
        let (entry, ledger) =
            shard.open_raw(&self.cache, position, key, None).map_err(|error| self.health.read_failed(error))?;
        if matches!(access, Access::Read | Access::Write) {
            allowance.loan.grow_to_read(entry.unread_bytes()).inspect_err(|_| ledger.account(entry))?;
        }
        entry.complete(&self.cache.backing).map_err(|error| self.health.read_failed(error))?;
        let mut open = [OpenKey::new((self, allowance), entry, served, ledger.epoch, (now, self.draw_time_ms(now)))];
        let (notes, value, _) =
            self.run(allowance, self.cache.lock_none(), now, |notes| command(&mut [&mut open[0]], notes));
        let outcome = self.finish(&mut open, notes, (value, allowance));
        ledger.account(open[0].entry);
        outcome
    }

    fn execute_on_many<R>(
        &self,
        keys: &[&[u8]],
        (access, allowance): (Access, &Allowance),
        now: Now,
        command: impl FnOnce(&mut [&mut dyn Key], &mut Notes) -> R,
    ) -> Outcome<'_, R> {
        allowance.take_keys(keys.len())?;
        assert!(keys.iter().all_unique(), "a command names a key twice");
        let positions = keys.iter().map(|key| Position::of(key)).collect_vec();
        let mut shards = self.cache.lock_many(positions.iter().copied());
        let _stop_on_panic = StopOnPanic(&self.health);
        let served =
            keys.iter().zip(&positions).map(|(key, &at)| shards.shard(at).ledger.layout.served(at, key, access));
        let served: Vec<_> = served.collect::<Option<_>>().ok_or(Refusal::NotServed)?;
        self.admit(access)?;
        keys.iter().zip(&positions).try_for_each(|(key, &at)| self.check_not_shut(at, key))?;
        if access.is_load() {
            positions.iter().for_each(|&position| shards.shard(position).ledger.count_use(position, now));
        }
        // Once they take this much, further keys are in memory only while the command looks at them.
        let mut room_bytes = self.config.cache_bytes / 8;
        let taken = keys.iter().zip(&positions).map(|(key, &at)| {
            if room_bytes == 0 && shards.shard(at).must_read(&self.cache, at, key) {
                return Ok((Box::new(Entry::absent(at, key)), Residence::Away));
            }
            let entry = shards.shard(at).take(&self.cache, at, key)?;
            room_bytes = room_bytes.saturating_sub(entry.memory_bytes());
            Ok((entry, Residence::Cached))
        });
        let mut entries: Vec<_> = taken.try_collect().map_err(|error| self.health.read_failed(error))?;
        let epoch = positions.first().map_or(0, |&position| shards.shard(position).ledger.epoch);
        let time_ms = self.draw_time_ms(now);

        let open = entries.iter_mut().zip(served).map(|((entry, residence), served)| {
            let mut key = OpenKey::new((self, allowance), entry, served, epoch, (now, time_ms));
            key.residence = *residence;
            key
        });
        let mut open = open.collect_vec();
        let mut keys = open.iter_mut().map(|key| key as &mut dyn Key).collect_vec();
        let (notes, value, mut shards) = self.run(allowance, shards, now, |notes| command(&mut keys, notes));
        let outcome = self.finish(&mut open, notes, (value, allowance));
        let stays = open.into_iter().map(|key| key.residence == Residence::Cached || key.entry.unwritten).collect_vec();
        for ((entry, _), _) in entries.into_iter().zip(stays).filter(|(_, stays)| *stays) {
            shards.shard(entry.position).put_back(entry);
        }
        outcome
    }

    /// Runs a command, and lends it the locks for its [glimpses](Notes::glimpse).
    #[inline]
    fn run<'a, R>(
        &'a self,
        allowance: &'a Allowance,
        shards: LockedShards<'a>,
        now: Now,
        command: impl FnOnce(&mut Notes) -> R,
    ) -> (Notes<'a>, Result<R, Refusal>, LockedShards<'a>) {
        let mut notes = Notes::new(self);
        notes.glimpses = Some(Glimpses::new(allowance, shards, now));
        let value = allowance.run(|| command(&mut notes));
        let (has_glimpsed, shards) = notes.glimpses.take().expect("they were just set").end(self);
        (notes, if has_glimpsed { Err(Refusal::Busy) } else { value }, shards)
    }

    /// The cell's own work goes in small steps, and has nobody to be refused to.
    fn allowance(&self, access: Access) -> Allowance<'_> {
        let mut allowance = Allowance::new(self, if access.is_load() { self.config.room_bytes } else { usize::MAX });
        allowance.adds_data = access == Access::Write;
        allowance
    }

    fn admit(&self, access: Access) -> Result<(), Refusal> {
        match access {
            Access::Read | Access::Browse | Access::Relay => self.health.check_readable(),
            Access::Write => self.check_open_to_clients(),
            Access::Delete => self.check_open_to_deletions(),
            Access::Upkeep if self.log.is_busy() => self.check_reserve(Use::Freeing).and(Err(Refusal::Busy)),
            Access::Upkeep => self.check_reserve(Use::Freeing),
        }
    }

    /// Logs what the command changed, if anything.
    fn finish<R>(
        &self,
        open: &mut [OpenKey],
        mut notes: Notes,
        (value, allowance): (Result<R, Refusal>, &Allowance),
    ) -> Outcome<'_, R> {
        let value = if allowance.is_put_off() { Err(Refusal::Busy) } else { value }.and_then(|value| {
            open.iter_mut().for_each(OpenKey::catch_up);
            open.iter().try_for_each(OpenKey::check_growth)?;
            allowance.check_values()?;
            allowance.book()?;
            notes.write_receipts(changed(open).map(|key| key.entry.position)).map(|()| value)
        });
        let value = value.inspect_err(|_| self.undo(open))?;
        self.health.check_readable()?;
        if notes.written.is_empty() && !open.iter().any(OpenKey::is_changed) {
            // A key that comes from the store has no place of its own, and may have changed as late as this.
            for key in open.iter_mut().filter(|key| key.entry.lsn == Lsn::default()) {
                key.entry.lsn = self.published().lsn;
            }
            let lsn = open.iter().map(|key| key.entry.lsn).fold(notes.read_lsn.get(), Lsn::max);
            // The reply would wait for a write that a failed disk will never save.
            if lsn > self.synced() {
                self.health.check_not_stopped()?;
            }
            return Ok((Executed { value, lsn, dot: None }, None));
        }
        let (appended, dot) = match open {
            [key] if notes.written.is_empty() && !allowance.numbers.are_taken() => {
                self.commit_one(key, allowance.is_led.get())
            }
            _ => self.commit_many(open, notes.written, &allowance.numbers).inspect_err(|_| self.undo(open))?,
        };
        if let Some(dot) = dot {
            for key in changed(open) {
                self.last_writes.note(key.entry.position, dot);
                crate::witness::show_write(key, dot);
                key.stamp(dot, appended.lsn);
            }
        }
        if allowance.is_large_write() {
            self.log.note_large_write();
        }
        Ok((Executed { value, lsn: appended.lsn, dot }, Some(appended)))
    }

    /// The keys still count as changed, so an empty entry has a write-back free their memory.
    #[cold]
    pub(crate) fn undo(&self, open: &mut [OpenKey]) {
        let mut dirtied_bytes = 0;
        for key in open {
            key.undo();
            dirtied_bytes += take(&mut key.entry.dirtied_bytes);
        }
        if dirtied_bytes > 0 {
            self.log.append_nothing(dirtied_bytes);
        }
    }

    fn commit_one(&self, key: &mut OpenKey, is_led: bool) -> (Appended<'_>, Option<Dot>) {
        let Served { actor, index, range, .. } = key.served;
        let (appended, sequence) = self.log.append_write(index, take(&mut key.entry.dirtied_bytes), |body| {
            let start = body.len();
            Head::Write { actor, ranges: SmallVec::from_buf([range]), notes: Vec::new() }.encode([], body);
            if is_led {
                body[start] = LED_WRITE;
            }
            key.encode_delta(body);
        });
        (appended, Some(Dot { actor, sequence }))
    }

    fn commit_many(
        &self,
        open: &mut [OpenKey],
        mut notes: Vec<Note>,
        numbers: &EarlyNumbers,
    ) -> Result<(Appended<'_>, Option<Dot>), Refusal> {
        let has_notes = !notes.is_empty();
        let lock = || (has_notes.then(|| self.lock_notes()), self.log.lock_tail());
        // Keys that are encoded can no longer be undone, so the numbers must be certain first.
        let mut locked = numbers.are_taken().then(lock);
        if locked.as_mut().is_some_and(|(_, tail)| !numbers.skip(tail)) {
            return Err(Refusal::Busy);
        }
        let actor = open.first().map_or_else(|| self.actor(), |key| key.served.actor);
        let ranges: SmallVec<_> = changed(open).map(|key| key.served.range).collect();
        let (has_keys, mut body) = (!ranges.is_empty(), Vec::with_capacity(1024));
        Head::Write { actor, ranges, notes: notes.clone() }.encode([], &mut body);
        let mut dirtied_bytes = if notes.is_empty() { 0 } else { body.len() };
        for key in changed(open) {
            key.encode_delta(&mut body);
            dirtied_bytes += take(&mut key.entry.dirtied_bytes);
        }

        let (unstored_notes, mut tail) = locked.unwrap_or_else(lock);
        let dot = has_keys.then(|| tail.next_dot(changed(open).map(|key| key.served.index)));
        // Once the write is in the log a link may send it, and must then find its receipts.
        if let (Some(dot), Some(unstored_notes)) = (dot, &unstored_notes) {
            self.file_receipts(&mut notes, dot, unstored_notes);
        }
        tail.count_written(dirtied_bytes.max(body.len()));
        let appended = self.log.append(tail, &body, dirtied_bytes);
        if let Some(mut unstored_notes) = unstored_notes {
            unstored_notes.record(notes, appended.lsn);
        }
        Ok((appended, dot))
    }
}

/// A command's outcome, with its entry if it wrote one.
type Outcome<'a, R> = Result<(Executed<R>, Option<Appended<'a>>), Refusal>;

fn changed<'a, 'b>(open: &'a mut [OpenKey<'b>]) -> impl Iterator<Item = &'a mut OpenKey<'b>> {
    open.iter_mut().filter(|key| key.is_changed())
}
