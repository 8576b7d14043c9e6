//! Runs a Lua script, here called a *program*, as one step of a [`Script`].
//!
//! All keys are locked before the first step. So a program that meets an undeclared key is undone, and tried again with that key too.

use std::any::Any;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Position, RING, hash_tag};
use cellmesh_resp::Reply;
use cellmesh_script::{Halt, Host, MEMORY_BYTES_MAX};
use cellmesh_types::Command;
use itertools::Itertools;

use super::executor::{Call, Locked};
use super::moments::Moment;
use super::trial::Trial;
use super::{Caller, Executor};
use crate::access::User;
use crate::commands::Builtin;
use crate::notify::Publication;
pub(crate) use crate::wire::Program;

/// For how long a program goes on after it has met a key that is not locked, to find more of them.
const SEARCH_TIME: Duration = Duration::from_millis(50);

const FOREIGN_KEY: &str =
    "CROSSSLOT the script used a key that it did not declare, and was undone; give it the hash tag of a declared key";

struct Surroundings<'a, 'b, 'c> {
    executor: &'a Executor,
    caller: Caller<'a>,
    program: &'a Program,
    user: Option<User>,
    locked: &'a mut Locked<'b, 'c>,
    trial: &'a mut Trial,
    now: Now,
    moment: Moment,
    ends_at: Duration,
    missing: BTreeSet<Blob>,
    has_foreign_key: bool,
    /// The replica abandons a command by unwinding, which must not pass through Lua.
    unwinding: Option<Box<dyn Any + Send>>,
}

impl Program {
    pub fn bytes(&self) -> usize {
        self.source.len() + self.keys.iter().chain(&self.args).map(|word| word.len() + size_of::<Blob>()).sum::<usize>()
    }

    /// With no reply, the whole script must be undone, and the trial says why.
    pub(super) fn run(
        &self,
        (executor, caller): (&Executor, Caller),
        locked: &mut Locked,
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
            moment: trial.begin_program(executor, now),
            locked,
            trial,
            now,
            ends_at,
            missing,
            has_foreign_key,
            unwinding,
        };
        let [keys, args] = [&self.keys, &self.args].map(|words| words.iter().map(Blob::as_ref).collect_vec());
        let outcome = cellmesh_script::run(&self.source, &keys, &args, &mut host);
        if let Some(cause) = host.unwinding {
            resume_unwind(cause);
        }
        host.trial.failure = match outcome {
            // What it did after a missing key may come from taking that for empty.
            _ if !host.missing.is_empty() => None,
            _ if host.has_foreign_key => Some(FOREIGN_KEY.into()),
            Ok(reply) => return Some(reply),
            Err(Halt::ByHost) => {
                Some(format!("ERR the script ran for longer than the limit of {time_max:?}, and was undone"))
            }
            Err(Halt::OutOfMemory) => {
                Some(format!("OOM the script needed over {MEMORY_BYTES_MAX} bytes, and was undone"))
            }
        };
        host.trial.undeclared.extend(host.missing);
        None
    }
}

impl Surroundings<'_, '_, '_> {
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
        let has_its_tag = |declared: &Blob| hash_tag(declared).unwrap_or(declared) == hash_tag(key).unwrap_or(key);
        self.program.keys.iter().any(has_its_tag) || self.executor.view.load().served.gaps(&RING).next().is_none()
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
        let missing =
            keys.iter().filter(|key| !self.locked.contains_key(**key)).map(|&key| Blob::new(key)).collect_vec();
        if missing.is_empty() {
            let call = Call { command, args: args.into(), keys };
            let outcome = catch_unwind(AssertUnwindSafe(|| call.run(self.executor, self.locked)));
            return Ok(outcome.map_err(|cause| self.unwinding = Some(cause)).ok());
        }
        self.has_foreign_key = !missing.iter().all(|key| self.may_use(key));
        if self.has_foreign_key {
            return Ok(None);
        }
        self.missing.extend(missing);
        self.ends_at = self.ends_at.min(self.executor.host.uptime(self.now) + SEARCH_TIME);
        Ok(Some(command.run_on_blanks(args)))
    }

    fn run_builtin(&mut self, args: &[&[u8]]) -> Result<Reply, Reply> {
        let builtin = Builtin::find(args[0]).ok_or(Reply::error("ERR Unknown command called from script"))?;
        let reach = (builtin.name != "publish").then_some(&[][..]);
        self.permit(reach, |user| user.check(builtin.action(b"")))?;
        Ok(match (builtin.name, &args[1..]) {
            ("ping", []) => Reply::status("PONG"),
            ("ping" | "echo", [text]) => Reply::bulk(text),
            ("select", [b"0"]) => Reply::OK,
            ("time", []) => self.moment.time(),
            ("publish", [channel, text]) => {
                let publication = Publication::new(channel, text, &self.program.user, &self.executor.users)?;
                self.permit(None, |user| publication.check(user))?;
                self.trial.publish(publication)?;
                Reply::count(self.executor.channels.listener_count(channel))
            }
            _ => Reply::error("ERR This command is not allowed from script"),
        })
    }
}

impl Host for Surroundings<'_, '_, '_> {
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply> {
        match Command::find(args[0]) {
            _ if self.is_out_of_time() => None,
            Some(command) => self.run_data(command, args).unwrap_or_else(Some),
            None => Some(self.run_builtin(args).unwrap_or_else(|error| error)),
        }
    }

    fn is_out_of_time(&mut self) -> bool {
        self.executor.host.uptime(self.now) >= self.ends_at
    }

    fn seed(&self) -> u64 {
        self.moment.seed
    }
}
