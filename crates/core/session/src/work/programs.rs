//! Runs a Lua script, here called a *program*, as one step of a [`Script`].
//!
//! All keys are locked before the first step. So a program that meets an undeclared key goes on only to find more of them. It is then
//! undone, and tried again with those keys too, once they have passed the [gate](super::Gate).

use std::any::Any;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use cellmesh_crdt::{Blob, Key, Now, Position};
use cellmesh_replica::{Access, Notes};
use cellmesh_resp::Reply;
use cellmesh_script::{Halt, Host};
use cellmesh_types::Command;
use itertools::Itertools;

use super::executor::{Call, Locked};
use super::moments::Moment;
use super::trial::Trial;
use super::{Caller, Executor, FOREIGN_KEY};
use crate::access::User;
use crate::commands::Builtin;
use crate::config::RESULT_COPIES;
use crate::notify::Publication;
pub(crate) use crate::wire::Program;

/// For how long a program goes on after it has last met a new key that is not locked.
const SEARCH_TIME: Duration = Duration::from_millis(50);
/// What a program may allocate without borrowing. It borrows more as it grows, and is tried again if it outgrows that in one leap.
const FREE_BYTES: usize = 1 << 20;
/// The next try has so many times as much.
const LEAP_FACTOR: usize = 8;
/// After this part of its time it borrows all that it may ever need, since another try would cost it too much of the rest.
const RETRIED_TIME_DIVISOR: u32 = 20;

const OVERTAKEN: &str = "BEHIND the script was undone, since it has read an entry that is later than its TIME";

struct Surroundings<'a, 'b, 'c, 'd> {
    executor: &'a Executor,
    caller: Caller<'a>,
    program: &'a Program,
    user: Option<User>,
    locked: &'a mut Locked<'b, 'c>,
    notes: &'a mut Notes<'d>,
    trial: &'a mut Trial,
    now: Now,
    moment: Moment,
    ends_at: Duration,
    /// The length of the names of all undeclared keys, over all tries.
    found_bytes: usize,
    missing: BTreeSet<Blob>,
    /// The uptime at which the search for more of those ends.
    searches_until: Duration,
    has_foreign_key: bool,
    /// Whether it has read an entry that was added after the time that it keeps.
    is_overtaken: bool,
    /// What it may allocate.
    room_bytes: usize,
    has_run_long: bool,
    /// The replica abandons a command by unwinding, which must not pass through Lua.
    unwinding: Option<Box<dyn Any + Send>>,
}

/// The first key that a program uses, if it declares none.
#[derive(Debug)]
pub(crate) struct FirstKey {
    pub name: Blob,
    /// Whether the program names the same one each time.
    pub is_steady: bool,
}

impl Program {
    /// Runs a program that declares no key up to its first command on one. Nothing is kept of that, nor published.
    ///
    /// The error is that of a program which runs out of time or memory before.
    pub fn first_key(&self, executor: &Executor, now: Now) -> Result<Option<FirstKey>, String> {
        let has = |word: &str| self.source.windows(word.len()).any(|part| part == word.as_bytes());
        if !self.keys.is_empty() || !has("call") {
            return Ok(None);
        }
        let mut trial = Trial::default();
        loop {
            let (at, program_bytes) = ((executor, executor.own_caller(0)), trial.program_bytes);
            // A cell that has no room for it now says so when the program is run.
            _ = executor.replica.execute(&[], Access::Read, now, |_, notes| {
                self.run(at, (&mut Locked::default(), notes), &mut trial, now)
            });
            if trial.failure.is_some() || trial.program_bytes == program_bytes {
                let is_steady = !trial.has_read_time && !has("random");
                let first = trial.undeclared.into_iter().next().map(|name| FirstKey { name, is_steady });
                return trial.failure.map_or(Ok(first), Err);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.source.len() + self.keys.iter().chain(&self.args).map(|word| word.len() + size_of::<Blob>()).sum::<usize>()
    }

    /// With no reply, the whole script must be undone, and the trial says why.
    pub(super) fn run(
        &self,
        (executor, caller): (&Executor, Caller),
        (locked, notes): (&mut Locked, &mut Notes),
        trial: &mut Trial,
        now: Now,
    ) -> Option<Reply> {
        let time_max = executor.config.program_time_max;
        let ends_at = *trial.ends_at.get_or_insert_with(|| executor.host.uptime(now) + time_max);
        let user = self.rules.as_ref().map(|rules| User::with_rules(self.user.clone(), rules));
        let (missing, has_foreign_key, unwinding) = Default::default();
        let mut host = Surroundings {
            executor,
            caller,
            program: self,
            user,
            found_bytes: trial.undeclared.iter().map(|key| key.len()).sum(),
            moment: trial.begin_program(executor, locked, now),
            locked,
            notes,
            trial,
            now,
            ends_at,
            missing,
            searches_until: Duration::MAX,
            has_foreign_key,
            is_overtaken: false,
            room_bytes: FREE_BYTES,
            has_run_long: false,
            unwinding,
        };
        let bytes_max = executor.config.program_bytes_max;
        let first_bytes = host.trial.program_bytes.max(self.bytes()).min(bytes_max);
        // The whole script then waits for others' memory.
        (host.ask_for_memory(first_bytes) >= first_bytes).then_some(())?;
        let [keys, args] = [&self.keys, &self.args].map(|words| words.iter().map(Blob::as_ref).collect_vec());
        let outcome = cellmesh_script::run(&self.source, &keys, &args, &mut host);
        if let Some(cause) = host.unwinding {
            resume_unwind(cause);
        }
        host.trial.failure = match outcome {
            _ if host.found_bytes > bytes_max => {
                Some(format!("OOM the names of the script's keys take over {bytes_max} bytes, and it was undone"))
            }
            // What it did after a missing key may come from an old value of that.
            _ if !host.missing.is_empty() => None,
            _ if host.has_foreign_key => Some(FOREIGN_KEY.into()),
            _ if host.is_overtaken => Some(OVERTAKEN.into()),
            Ok(reply) => {
                host.trial.end_program(executor, host.locked);
                return Some(reply);
            }
            Err(Halt::ByHost) if host.trial.is_late => None,
            Err(Halt::ByHost) => {
                Some(format!("ERR the script ran for longer than the limit of {time_max:?}, and was undone"))
            }
            Err(Halt::OutOfMemory) if host.room_bytes < bytes_max => {
                host.trial.program_bytes = LEAP_FACTOR * host.room_bytes;
                None
            }
            Err(Halt::OutOfMemory) => Some(format!("OOM the script needed over {bytes_max} bytes, and was undone")),
        };
        None
    }
}

impl Surroundings<'_, '_, '_, '_> {
    fn permit(&self, keys: Option<&[&[u8]]>, check: impl Fn(&User) -> Result<(), String>) -> Result<(), Reply> {
        let mut positions = keys.map(|keys| keys.iter().map(|key| Position::of(key)));
        let positions = positions.as_mut().map(|positions| positions as &mut dyn Iterator<Item = Position>);
        self.user
            .as_ref()
            .map_or(Ok(()), &check)
            .and_then(|()| self.executor.permit(self.caller, positions, check))
            .map_err(Reply::error)
    }

    fn may_use(&self, key: &[u8]) -> bool {
        let tag = Position::of(key).tag_range();
        let declared =
            if self.program.keys.is_empty() { self.trial.first_keys.as_ref() } else { Some(&self.program.keys) };
        self.executor.serves_everything()
            || declared.is_none_or(|keys| keys.iter().any(|declared| tag.contains(&Position::of(declared))))
    }

    /// No stream makes an id twice. So a later try asks for the id of the last, since the program may have named keys by it.
    fn add_entry(
        &mut self,
        command: &'static Command,
        args: &[&[u8]],
        id_place: usize,
    ) -> Result<Option<Reply>, Reply> {
        let index = self.trial.made_count;
        self.trial.made_count += 1;
        self.trial.made_ids.resize(self.trial.made_ids.len().max(index + 1), None);
        let reply = match self.trial.made_ids[index].clone() {
            Some(id) => {
                let mut args = args.to_vec();
                args[id_place] = &id;
                self.run_data(Command::xadd_again(), &args)?
            }
            None => self.run_data(command, args)?,
        };
        self.trial.made_ids[index] = if let Some(Reply::Bulk(id)) = &reply { Some(id.clone()) } else { None };
        Ok(reply)
    }

    fn run_data(&mut self, command: &'static Command, args: &[&[u8]]) -> Result<Option<Reply>, Reply> {
        command
            .check_arity(args.len())
            .map_err(|_| Reply::error("ERR Wrong number of args calling command from script"))?;
        if command.is_write && !self.program.is_write {
            return Err(Reply::error("ERR Write commands are not allowed from read-only scripts."));
        }
        let keys = command.keys(args);
        self.permit(Some(&keys), |user| user.check_command(command, args))?;
        if keys.iter().any(|key| key.len() > self.executor.config.key_bytes_max) {
            return Err(Reply::error(self.executor.long_key_error()));
        }
        let missing = keys.iter().copied().filter(|key| !self.locked.contains_key(key)).collect_vec();
        self.has_foreign_key = !missing.iter().all(|key| self.may_use(key));
        if self.has_foreign_key {
            return Ok(None);
        }
        for key in missing.iter().map(|key| Blob::new(key)).filter(|key| self.missing.insert(key.clone())) {
            self.found_bytes += key.len();
            self.trial.undeclared.push(key);
            self.searches_until = self.executor.host.uptime(self.now) + SEARCH_TIME;
        }
        if self.found_bytes > self.executor.config.program_bytes_max {
            return Ok(None);
        }
        let call = Call { command, args: args.into(), keys };
        let outcome = catch_unwind(AssertUnwindSafe(|| match missing.is_empty() {
            true => Some(self.trial.run_call(call, self.executor, self.locked)),
            // The first key of a script says where it is to run.
            false if self.locked.is_empty() => None,
            false => self.glimpse(&call, &missing),
        }));
        let reply = outcome.map_err(|cause| self.unwinding = Some(cause)).ok().flatten();
        let reads = command.reads(args) && command.name != "xadd";
        self.trial.has_read_keys |= reads;
        if let Some(reply) = reply.as_ref().filter(|_| reads && self.trial.keeps_time && command.group() == "stream") {
            self.is_overtaken |= self.moment.precedes_id_in(reply, self.executor.present(self.now).unix_ms);
        }
        Ok(reply)
    }

    /// Runs a command of which these keys are not locked.
    fn glimpse(&mut self, call: &Call, missing: &[&[u8]]) -> Option<Reply> {
        let mut own = call.keys.iter().map(|name| self.locked.remove_entry(*name)).collect_vec();
        let reply = self.notes.glimpse(missing, |glimpsed| {
            let mut glimpsed = glimpsed.iter_mut();
            let keys = own.iter_mut().filter_map(|own| match own {
                Some((_, key)) => Some(key as &mut dyn Key),
                None => glimpsed.next().map(|key| &mut **key as &mut dyn Key),
            });
            self.executor.run_here(call.command, &call.args, &mut keys.collect_vec(), None)
        });
        self.locked.extend(own.into_iter().flatten());
        reply
    }

    fn run_builtin(&mut self, args: &[&[u8]]) -> Result<Reply, Reply> {
        let builtin = Builtin::find(args[0]).ok_or(Reply::error("ERR Unknown command called from script"))?;
        let reach = (builtin.name != "publish").then_some(&[][..]);
        self.permit(reach, |user| user.check(builtin.action(args.get(1).copied().unwrap_or_default())))?;
        Ok(match (builtin.name, &args[1..]) {
            ("ping", []) => Reply::status("PONG"),
            ("ping" | "echo", [text]) => Reply::bulk(text),
            ("select", [b"0"]) => Reply::OK,
            ("time", []) => {
                self.trial.has_read_time = true;
                self.moment.time()
            }
            ("publish", [channel, text]) => {
                let publication = Publication::new(channel, text, &self.program.user, self.executor)?;
                self.permit(None, |user| publication.check(user))?;
                self.trial.publish(publication)?;
                self.trial.has_program_published = true;
                Reply::count(self.executor.channels.listener_count(channel))
            }
            _ => Reply::error("ERR This command is not allowed from script"),
        })
    }
}

impl Host for Surroundings<'_, '_, '_, '_> {
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply> {
        let mut request = args.into();
        cellmesh_types::fuse_final(&mut request, 0);
        let args = &request[..];
        match Command::find(args[0]) {
            _ if self.is_out_of_time() => None,
            Some(command) if let Some(place) = command.place_of_made_id(args) => {
                self.add_entry(command, args, place).unwrap_or_else(Some)
            }
            Some(command) => self.run_data(command, args).unwrap_or_else(Some),
            None => Some(self.run_builtin(args).unwrap_or_else(|error| error)),
        }
    }

    fn is_out_of_time(&mut self) -> bool {
        let (uptime, time_max) = (self.executor.host.uptime(self.now), self.executor.config.program_time_max);
        self.has_run_long = self.ends_at.saturating_sub(uptime) < time_max - time_max / RETRIED_TIME_DIVISOR;
        self.trial.is_late =
            self.has_run_long && self.trial.due_at.is_some_and(|at| (at..self.ends_at).contains(&uptime));
        self.trial.is_late || uptime >= self.ends_at.min(self.searches_until)
    }

    fn ask_for_memory(&mut self, bytes: usize) -> usize {
        let bytes_max = self.executor.config.program_bytes_max;
        for bytes in self.has_run_long.then_some(bytes_max).into_iter().chain([bytes.min(bytes_max)]) {
            if bytes > self.room_bytes && self.notes.borrow_for_program(RESULT_COPIES * bytes).is_ok() {
                self.room_bytes = bytes;
            }
        }
        self.room_bytes
    }

    fn seed(&self) -> u64 {
        self.moment.seed
    }
}
