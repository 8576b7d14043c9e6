//! `MULTI` and `EXEC`: commands are collected, and then run by one replica with all their keys locked.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_forward::succession_at;
use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::Command;
use itertools::Itertools;

use super::scripts::ByDigest;
use super::{Builtin, NOT_AUTHENTICATED, error, once};
use crate::access::User;
use crate::connection::{Next, Reads, Session};
use crate::forward::{Goal, Job, Table, is_sum};
use crate::work::plain_text::names_its_keys;
use crate::work::{
    Attempt, FOREIGN_KEY, FirstKey, Program, Script, Sighting, Step, Token, Work, encode_reply, encode_request,
};

pub(super) const NOT_ALLOWED: Reply = error("ERR Command not allowed inside a transaction");
/// A longer transaction may take seconds, in which its client hears nothing and sends it again.
const RESENT_STEPS_MAX: usize = 100_000;
const QUEUED: Reply = Reply::status("QUEUED");

#[derive(Debug, Default)]
pub(crate) struct Transaction {
    steps: Vec<Step>,
    positions: Vec<Position>,
    /// The keys that follow the rule for reads, and whether it reads any other than to decide on it.
    read_keys: Vec<Blob>,
    looks_at_keys: bool,
    watched: Vec<(Blob, Option<Sighting>)>,
    is_write: bool,
    /// The first key of its first watch or deciding step.
    decided_at: Option<Position>,
    /// Whether it has a write that would add more if it ran again.
    is_additive: bool,
    has_count: bool,
    /// How many of its positions are of first keys that another run of their programs may not name.
    unsteady_count: usize,
    bytes: usize,
    /// Whether a command was refused, which makes `EXEC` run none.
    is_spoiled: bool,
    /// Whether another cell has come to lead its watched keys. Nothing more is queued, and `EXEC` gives nil.
    is_tripped: bool,
    /// That of the cell's users when its steps were first checked.
    users_edition: u64,
    /// Which of `EVAL` and its siblings its programs came by.
    script_commands: BTreeSet<String>,
    pub(super) by_digest: ByDigest,
}

impl Transaction {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_write(&self) -> bool {
        self.is_write
    }

    /// Where its keys lie, unless it will not run.
    pub fn positions(&self) -> Option<&[Position]> {
        (!self.is_spoiled).then_some(&self.positions)
    }

    /// Where a key lies whose `WATCH` has succeeded.
    pub(super) fn watched_at(&self) -> Option<Position> {
        self.watched.iter().find(|(_, sighting)| sighting.is_some()).map(|(key, _)| Position::of(key))
    }

    pub(super) fn is_tripped(&self) -> bool {
        self.is_tripped
    }

    /// Whether its outcome depends on what its keys hold.
    pub(super) fn reads(&self) -> bool {
        !self.read_keys.is_empty() || !self.watched.is_empty()
    }

    pub(super) fn has_program(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Program(_)))
    }

    pub(super) fn keys(&self) -> Vec<Blob> {
        let script = Script { steps: self.steps.clone(), ..Script::default() };
        Work::Script(Box::new(script)).keys()
    }

    pub(super) fn add_command(&mut self, command: &Command, args: &[&[u8]], keys: &[&[u8]]) {
        self.positions.extend(keys.iter().map(|key| Position::of(key)));
        self.decide_at(keys.first().copied().filter(|_| command.decides(args)));
        self.is_write |= command.is_write;
        self.is_additive |= is_additive(command);
        self.has_count |= command.counts_members();
        if command.reads(args) {
            self.read_keys.extend(keys.iter().map(|&key| Blob::from(key)));
            self.looks_at_keys |= !command.decides(args);
        }
        self.add(Step::Command(encode_request(args)));
    }

    fn decide_at(&mut self, key: Option<&[u8]>) {
        self.decided_at = self.decided_at.or_else(|| key.map(Position::of));
    }

    /// Adds a program that will run later, for the command with this name.
    pub(super) fn queue_program(&mut self, command: &str, program: (Program, Option<FirstKey>)) {
        self.script_commands.insert(command.into());
        self.add_program(program);
    }

    /// Adds the reply to a script that is not loaded, whose arguments are kept, and returns its index. It runs where these keys are.
    pub(super) fn queue_unloaded(&mut self, reply: &Reply, keys: &[&[u8]], args: &[&[u8]]) -> usize {
        self.positions.extend(keys.iter().map(|key| Position::of(key)));
        self.bytes += args.iter().map(|word| word.len() + size_of::<Blob>()).sum::<usize>();
        self.add(Step::Answered(encode_reply(reply, Protocol::Resp3)));
        self.steps.len() - 1
    }

    /// Puts a program in the place of such a reply.
    pub(super) fn restore_program(&mut self, index: usize, command: &str, program: (Program, Option<FirstKey>)) {
        self.queue_program(command, program);
        self.steps.swap_remove(index);
    }

    /// Checks every step against the user's present rights, and has its programs go by those.
    fn renew_rights(&mut self, user: &User) -> Result<(), String> {
        let mut builtins = self.script_commands.iter().filter_map(|name| Builtin::find(name.as_bytes()));
        builtins.try_for_each(|builtin| user.check(builtin.action(b"")))?;
        self.watched.iter().try_for_each(|(key, _)| user.check_key(key, true, false))?;
        self.steps.iter_mut().try_for_each(|step| match step {
            Step::Command(request) => Work::Command(request.clone())
                .commands()
                .try_for_each(|(command, args)| user.check_command(command, &args)),
            Step::Program(program) => {
                program.rules = user.limits();
                program.keys.iter().try_for_each(|key| user.check_key(key, true, program.is_write))
            }
            Step::Publish(publication, _) => publication.check(user),
            Step::Answered(_) | Step::Watch(_) | Step::Reach(_) | Step::Insist => Ok(()),
            Step::After(_) | Step::Claim(_) | Step::Publishes | Step::FirstKey(_) => Ok(()),
        })
    }

    pub(super) fn add_program(&mut self, (program, first): (Program, Option<FirstKey>)) {
        let keys = first.as_ref().map_or(&program.keys[..], |first| std::slice::from_ref(&first.name));
        self.positions.extend(keys.iter().map(|key| Position::of(key)));
        self.decide_at(keys.first().map(Blob::as_ref).filter(|_| program.is_write));
        self.is_write |= program.is_write;
        self.is_additive |= program.is_write;
        self.read_keys.extend_from_slice(keys);
        self.looks_at_keys |= !keys.is_empty();
        if let Some(FirstKey { name, is_steady }) = first {
            self.unsteady_count += usize::from(!is_steady);
            self.add(Step::FirstKey(name));
        }
        self.add(Step::Program(program.into()));
    }

    /// The job that finds what `WATCH` keeps of a key, at the leader of the first that is watched.
    pub(super) fn sighting(key: &Blob, first: Option<Position>, session: &Session) -> Job {
        Self {
            steps: vec![Step::Watch(key.clone())],
            positions: first.into_iter().chain([Position::of(key)]).dedup().collect(),
            decided_at: first,
            read_keys: vec![key.clone()],
            ..Self::default()
        }
        .into_job(false, session)
    }

    pub(super) fn add(&mut self, step: Step) {
        self.bytes += step.bytes() + size_of::<Step>();
        self.steps.push(step);
    }

    /// The key whose leader must run it, if any must.
    fn leading_key(&self, session: &Session) -> Option<Position> {
        let executor = &session.service.executor;
        // Two of those could each miss the other's write.
        let writes_and_counts = self.is_write && (self.has_count || self.has_program());
        let first = self.decided_at.or(self.positions.first().copied().filter(|_| writes_and_counts))?;
        executor.decided_at(&self.positions, session.ahead.mode)?;
        let is_free = writes_and_counts && self.watched.is_empty();
        if !is_free || self.positions.iter().all(|at| first.tag_range().contains(at)) {
            return Some(first);
        }
        // Those that share many keys then run at one cell, in whatever order they name them, and the leases can stay there.
        let map = executor.view.load().map.clone();
        let leader = |at: &Position| map.as_ref().and_then(|map| succession_at(map, *at).first().copied());
        self.positions.iter().copied().min_by_key(leader)
    }

    fn into_job(self, is_transaction: bool, session: &Session) -> Job {
        let decided_at = self.leading_key(session);
        let Self { steps, positions, read_keys, watched, is_write, .. } = self;
        let reads = Reads { keys: read_keys, mode: session.ahead.mode };
        let ends_by = session.resends_at().filter(|_| self.is_additive);
        let mut script = Script { steps, is_transaction, reads, decided_at, watched, ends_by, ..Script::default() };
        session.add_precedents(&mut script);
        if script.programs().next().is_some() {
            let executor = &session.service.executor;
            script.steps.push(Step::Reach(Vec::new()));
            // A cluster client has other connections for other keys.
            let is_confined = session.is_on_cluster_port() || script.programs().all(|it| names_its_keys(&it.source));
            script.passed = match is_confined {
                true => Some(Table { local: vec![true], ..Table::empty() }.into()),
                false => (!executor.serves_everything()).then(|| session.table.clone()),
            };
        }
        Job { work: Work::Script(Box::new(script)), positions: positions.into(), is_write, goal: Goal::Run }
    }

    /// The same for a write with a token.
    pub(super) fn into_attempt(self, is_transaction: bool, token: Token, session: &Session) -> (Attempt, Job) {
        let mut job = self.into_job(is_transaction, session);
        let Work::Script(script) = &mut job.work else { unreachable!("a transaction's job is a script") };
        let attempt = Attempt {
            token,
            digest: script.digest(),
            digest_of_messages: Some(script.digest_of_messages()),
            ticket: None,
        };
        (script.attempt, script.ends_by) = (Some(attempt.clone()), None);
        (attempt, job)
    }

    /// A program may use any key of its keys' tags. So it needs every part of those, and that has the map join them.
    fn cover_split_tags(&mut self, session: &Session) {
        let view = session.service.executor.view.load();
        let (Some(map), table) = (&view.map, &session.table) else { return };
        for tag in self.positions.iter().map(|at| at.tag_range()).unique().collect_vec() {
            let next = |at: &Position| {
                let parts = [map.slot_at(*at).stretch, table.stretch(table.index_of(*at))];
                parts.into_iter().filter_map(|part| part.next()).min().filter(|next| tag.contains(next))
            };
            if next(tag.start()).is_some() {
                let new = std::iter::successors(Some(*tag.start()), next).filter(|at| !self.positions.contains(at));
                self.positions.extend(new.collect_vec());
            }
        }
    }

    /// Runs it, or gives it back to be offered again. Unless it `is_transaction`, it has one step.
    pub(super) fn start(
        mut self,
        session: &mut Session,
        is_transaction: bool,
        token: Option<Token>,
        now: Now,
    ) -> Result<Next, Box<Self>> {
        let publishes = self.steps.iter().any(|step| matches!(step, Step::Publish(..)));
        if publishes && token.is_some() && !self.is_write {
            return Ok(
                error("EXECABORT a token stops a repeat of PUBLISH only in a transaction that writes a key").into()
            );
        }
        if (publishes || self.has_program())
            && let Some(next) = session.wait_for_messages(publishes, now)
        {
            return if matches!(next, Next::Later) { Err(self.into()) } else { Ok(next) };
        }
        // As with a single read, a token does nothing here.
        let token = token.filter(|_| self.is_write);
        // A repeat could go to another key's replica, which has no receipt.
        if token.is_some() && self.unsteady_count > 0 && self.unsteady_count == self.positions.len() {
            return Ok(Reply::error(FOREIGN_KEY).into());
        }
        if self.has_program() {
            // One that names no key decides where the transaction's first key is.
            let may_write = self.steps.iter().any(|step| matches!(step, Step::Program(it) if it.is_write));
            self.decided_at = self.decided_at.or(self.positions.first().copied().filter(|_| may_write));
            self.cover_split_tags(session);
        }
        if self.leading_key(session).is_some() || self.looks_at_keys {
            session.follow_causes(&self.positions, now);
        }
        let has_room = session.is_local(&self.positions) || session.replies.has_room_for_read();
        if !has_room || !session.can_start(&self.positions) || (token.is_some() && !session.is_settled()) {
            return Err(self.into());
        }
        // A repeat gets its first reply whatever its keys lack, since a refusal would say that it has not run.
        if let Some(token) = token {
            return Ok(once::start(session, self.into_attempt(is_transaction, token, session), now));
        }
        match session.read_ahead(&self.read_keys.iter().map(Blob::as_ref).collect_vec(), now) {
            Some(Next::Later) => Err(self.into()),
            Some(refusal) => Ok(refusal),
            None => Ok(session.run_job(self.into_job(is_transaction, session), now)),
        }
    }
}

fn is_additive(command: &Command) -> bool {
    let is_of_queue = command.is_write && matches!(command.group(), "list" | "stream");
    is_sum(command)
        || is_of_queue
        || ["append", "json.arrappend", "json.arrinsert", "json.strappend"].contains(&command.name)
}

pub(super) fn multi(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if session.transaction.is_some() {
        return Err(forbid(session, "multi"));
    }
    let decided_at = session.first_watched(None);
    let watched = Vec::from_iter(std::mem::take(&mut session.watched));
    let positions = watched.iter().map(|(key, _)| Position::of(key)).collect();
    // A write to one of them may have become overdue since.
    let read_keys = watched.iter().map(|(key, _)| key.clone()).collect();
    let users_edition = session.service.executor.users.edition();
    session.transaction =
        Some(Transaction { watched, positions, read_keys, decided_at, users_edition, ..Transaction::default() });
    Ok(Reply::OK.into())
}

pub(super) fn discard(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    session.transaction.take().ok_or(error("ERR DISCARD without MULTI"))?;
    Ok(Reply::OK.into())
}

pub(super) fn exec(session: &mut Session, _: &[&[u8]], now: Now) -> Result<Next, Reply> {
    exec_with(session, None, now)
}

pub(super) fn exec_with(session: &mut Session, token: Option<Token>, now: Now) -> Result<Next, Reply> {
    let mut transaction = session.transaction.take().ok_or(error("ERR EXEC without MULTI"))?;
    // Under a token, a nil would deny an earlier run.
    if transaction.is_tripped && token.is_none() {
        return Ok(Reply::NullArray.into());
    }
    if transaction.is_spoiled {
        return Err(error("EXECABORT Transaction discarded because of previous errors."));
    }
    if let Some(token) = &token {
        std::mem::take(&mut transaction.by_digest).complete(&mut transaction, session, token, now)?;
    }
    if transaction.users_edition != session.service.executor.users.edition() {
        transaction.renew_rights(session.user.as_ref().ok_or(NOT_AUTHENTICATED)?).map_err(Reply::error)?;
    }
    if transaction.is_additive && transaction.steps.len() > RESENT_STEPS_MAX && token.is_none() && session.resends() {
        return Err(Reply::error(format!(
            "EXECABORT this client may run a transaction of over {RESENT_STEPS_MAX} commands twice; split it, or use MESH ONCE"
        )));
    }
    Ok(transaction.start(session, true, token, now).unwrap_or_else(|transaction| {
        session.transaction = Some(*transaction);
        Next::Later
    }))
}

pub(super) fn queue_command(session: &mut Session, command: &Command, args: &[&[u8]]) -> Reply {
    match session.admit(command, args) {
        Ok(keys) => queue(session, |transaction| transaction.add_command(command, args, &keys)),
        Err(reply) => refuse(session, reply),
    }
}

pub(super) fn queue_reply(session: &mut Session, reply: &Reply) -> Reply {
    queue(session, |transaction| transaction.add(Step::Answered(encode_reply(reply, Protocol::Resp3))))
}

pub(super) fn queue(session: &mut Session, add: impl FnOnce(&mut Transaction)) -> Reply {
    let bytes_max = session.service.config.request.request_bytes_max;
    if let Some(transaction) = session.transaction.as_mut().filter(|transaction| !transaction.is_spoiled) {
        add(transaction);
        if transaction.bytes > bytes_max {
            return refuse(
                session,
                Reply::error(format!("ERR the transaction is larger than the limit of {bytes_max} bytes")),
            );
        }
    }
    QUEUED
}

/// Gives up the open transaction, as a change to a watched key would.
pub(super) fn trip(session: &mut Session) {
    session.transaction = Some(Transaction { is_spoiled: true, is_tripped: true, ..Transaction::default() });
}

/// Refuses a command that has no place in a transaction.
pub(super) fn forbid(session: &mut Session, name: &str) -> Reply {
    refuse(session, Reply::error(format!("ERR Command '{name}' not allowed inside a transaction")))
}

/// Passes on a command's refusal, which spoils the transaction if there is one.
pub(super) fn refuse(session: &mut Session, reply: Reply) -> Reply {
    if let Some(transaction) = &mut session.transaction {
        *transaction = Transaction { is_spoiled: true, ..Transaction::default() };
    }
    reply
}
