//! `EVAL` and its siblings. A script goes to its replica with its text, so only the client's own cell need have loaded it.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Blob, Now};
use cellmesh_resp::Reply;
use itertools::Itertools;
use parking_lot::RwLock;

use super::{Builtin, Transaction, error, integer, keyword, transaction, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::work::{Executor, FirstKey, Program, Token};

const SOURCE_BYTES_MAX: usize = 4 << 20;
const LIBRARY_BYTES_MAX: usize = 32 << 20;
/// What a script takes in the library beside its text.
const SHELF_BYTES: usize = 256;

/// The scripts that a cell has loaded, by their digests. The oldest make room, and clients then load them again.
#[derive(Default)]
pub(crate) struct Library(RwLock<Shelves>);

#[derive(Default)]
struct Shelves {
    sources: HashMap<String, Blob>,
    /// For those whose texts are on disk, the uptime until which that will do for new tokens.
    kept_until: HashMap<String, Duration>,
    oldest_first: VecDeque<String>,
    bytes: usize,
}

impl Library {
    fn get(&self, digest: &[u8]) -> Option<Blob> {
        self.0.read().sources.get(&keyword(digest)).cloned()
    }

    fn load(&self, source: &[u8]) -> Result<(String, Blob), Reply> {
        if source.len() > SOURCE_BYTES_MAX {
            return Err(Reply::error(format!("ERR a script is longer than the limit of {SOURCE_BYTES_MAX} bytes")));
        }
        let digest = cellmesh_script::digest(source);
        if let Some(known) = self.get(digest.as_bytes()) {
            return Ok((digest, known));
        }
        cellmesh_script::check(source)?;
        let Shelves { sources, kept_until, oldest_first, bytes } = &mut *self.0.write();
        if sources.insert(digest.clone(), source.into()).is_none() {
            oldest_first.push_back(digest.clone());
            *bytes += SHELF_BYTES + source.len();
        }
        while let Some(oldest) = oldest_first.pop_front_if(|_| *bytes > LIBRARY_BYTES_MAX) {
            kept_until.remove(&oldest);
            *bytes -= sources.remove(&oldest).map_or(0, |source| SHELF_BYTES + source.len());
        }
        Ok((digest, source.into()))
    }
}

/// Keeps the text of an `EVALSHA` under a token on disk, since `NOSCRIPT` would tell a repeat that nothing has run.
fn keep_for_token(executor: &Executor, digest: &[u8], source: &Blob, now: Now) {
    let (library, name) = (&executor.library, keyword(digest));
    let is_kept = library.0.read().kept_until.get(&name).is_some_and(|until| now.uptime < *until);
    // A disk that refuses this takes no new token either.
    if !is_kept && let Ok(until) = executor.tokens.keep_script(&name, source, now) {
        library.0.write().kept_until.insert(name, until);
    }
}

/// The text of a script that is not loaded, for a token that may have been used on these keys.
fn source_for_repeat(executor: &Executor, digest: &[u8], token: &Token, keys: &[&[u8]]) -> Result<Blob, Reply> {
    if matches!(executor.tokens.has_trace_of(token, keys), Ok(false)) {
        return Err(NO_SCRIPT);
    }
    executor.tokens.kept_script(&keyword(digest)).ok().flatten().ok_or(MAY_HAVE_RUN)
}

/// The `EVALSHA`s of a transaction. Only its `EXEC` says whether they are under a token.
#[derive(Debug, Default)]
pub(super) struct ByDigest {
    loaded: BTreeMap<Blob, Blob>,
    /// The index of the step that says `NOSCRIPT`, and the command's name and arguments.
    unloaded: Vec<(usize, String, Vec<Blob>)>,
}

impl ByDigest {
    /// Gives a transaction under a token all of its scripts. If it ran without one, a repeat could be another command.
    pub fn complete(
        self,
        transaction: &mut Transaction,
        session: &Session,
        token: &Token,
        now: Now,
    ) -> Result<(), Reply> {
        let executor = &session.service.executor;
        self.loaded.iter().for_each(|(digest, source)| keep_for_token(executor, digest, source, now));
        let named = if self.unloaded.is_empty() { return Ok(()) } else { transaction.keys() };
        let calls = self.unloaded.iter().map(|(.., args)| args.iter().map(Blob::as_ref).collect_vec()).collect_vec();
        let declared = calls.iter().flat_map(|args| keys_and_rest(args)).flat_map(|(keys, _)| keys.iter().copied());
        let keys = named.iter().map(Blob::as_ref).chain(declared).collect_vec();
        for ((index, name, _), args) in self.unloaded.iter().zip(&calls) {
            match source_for_repeat(executor, args[0], token, &keys) {
                // That leaves the token unused.
                Err(reply) if reply == NO_SCRIPT && !transaction.is_write() => break,
                source => transaction.restore_program(*index, name, program(session, (name, source?), args, now)?),
            }
        }
        Ok(())
    }
}

pub(super) fn script(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let library = &session.service.executor.library;
    let is_manner = |word: &&[u8]| ["sync", "async"].contains(&&*keyword(word));
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("load", [source]) => Reply::bulk(library.load(source)?.0),
        ("exists", digests @ [_, ..]) => {
            Reply::Array(digests.iter().map(|it| library.get(it).is_some().into()).collect())
        }
        ("show", [digest]) => library.get(digest).ok_or(NO_SCRIPT)?.into(),
        ("flush", manner @ ([] | [_])) if manner.iter().all(is_manner) => {
            *library.0.write() = Shelves::default();
            Reply::OK
        }
        ("kill", []) => error("NOTBUSY No scripts in execution right now."),
        _ => unknown_subcommand("SCRIPT", args[0]),
    };
    Ok(reply.into())
}

const NO_SCRIPT: Reply = error("NOSCRIPT No matching script. Please use EVAL.");
const MAY_HAVE_RUN: Reply =
    error("UNCERTAIN this token's write may have run, and its script is not loaded; send it again with EVAL");

impl Builtin {
    pub fn runs_script(&self) -> bool {
        self.name.starts_with("eval")
    }

    /// The keys that it names. `args` starts with its name.
    pub fn keys<'a, 'b>(&self, args: &'a [&'b [u8]]) -> &'a [&'b [u8]] {
        match args {
            [_, _, count, rest @ ..] if self.runs_script() => &rest[..key_count(count, rest).unwrap_or(0)],
            [_, keys @ ..] if self.name == "watch" => keys,
            _ => &[],
        }
    }
}

fn key_count(count: &[u8], rest: &[&[u8]]) -> Result<usize, Reply> {
    let count = usize::try_from(integer(count)?).map_err(|_| error("ERR Number of keys can't be negative"))?;
    if count <= rest.len() { Ok(count) } else { Err(error("ERR Number of keys can't be greater than number of args")) }
}

type Words<'a, 'b> = &'a [&'b [u8]];

/// `args` starts with the script's text or digest.
fn keys_and_rest<'a, 'b>(args: Words<'a, 'b>) -> Result<(Words<'a, 'b>, Words<'a, 'b>), Reply> {
    Ok(args[2..].split_at(key_count(args[1], &args[2..])?))
}

fn source(executor: &Executor, name: &str, args: &[&[u8]], token: Option<&Token>, now: Now) -> Result<Blob, Reply> {
    let (keys, _) = keys_and_rest(args)?;
    if !name.starts_with("evalsha") {
        return Ok(executor.library.load(args[0])?.1);
    }
    match (executor.library.get(args[0]), token) {
        (loaded, None) => loaded.ok_or(NO_SCRIPT),
        (None, Some(token)) => source_for_repeat(executor, args[0], token, keys),
        (Some(source), Some(_)) => {
            keep_for_token(executor, args[0], &source, now);
            Ok(source)
        }
    }
}

fn program(
    session: &Session,
    (name, source): (&str, Blob),
    args: &[&[u8]],
    now: Now,
) -> Result<(Program, Option<FirstKey>), Reply> {
    let (keys, rest) = keys_and_rest(args)?;
    let is_write = !name.ends_with("_ro") && !cellmesh_script::is_read_only(&source);
    let user = session.admit_keys(keys, is_write)?;
    let [keys, args] = [keys, rest].map(|words| words.iter().map(|&word| Blob::new(word)).collect());
    let program = Program { source, keys, args, is_write, user: user.name.clone(), rules: user.limits() };
    match program.first_key(&session.service.executor, now) {
        Ok(first) => Ok((program, first)),
        // It fails again at `EXEC`, and so undoes its transaction.
        Err(_) if session.transaction.is_some() => Ok((program, None)),
        Err(failure) => Err(Reply::error(failure)),
    }
}

/// The first key of a script that declares none. `call` starts with the command's name.
pub(super) fn first_key(session: &Session, builtin: &Builtin, call: &[&[u8]], now: Now) -> Option<Blob> {
    builtin.admit(session, call).ok()?;
    let source = source(&session.service.executor, builtin.name, &call[1..], None, now).ok()?;
    Some(program(session, (builtin.name, source), &call[1..], now).ok()?.1?.name)
}

/// Runs the command with this name, or queues it in a transaction.
pub(super) fn eval(
    session: &mut Session,
    name: &str,
    args: &[&[u8]],
    token: Option<Token>,
    now: Now,
) -> Result<Next, Reply> {
    let source = source(&session.service.executor, name, args, token.as_ref(), now);
    let program = source.and_then(|source| program(session, (name, source), args, now));
    if session.transaction.is_some() {
        return Ok(Next::Reply(match program {
            Ok(program) => transaction::queue(session, |transaction| {
                if name.starts_with("evalsha") {
                    transaction.by_digest.loaded.insert(args[0].into(), program.0.source.clone());
                }
                transaction.queue_program(name, program);
            }),
            Err(reply) if reply == NO_SCRIPT => {
                // Only the leader of its keys knows a cluster client's token.
                let led = if session.is_on_cluster_port() { keys_and_rest(args)?.0 } else { &[] };
                transaction::queue(session, |transaction| {
                    let index = transaction.queue_unloaded(&reply, led, args);
                    let args = args.iter().map(|&word| Blob::new(word)).collect();
                    transaction.by_digest.unloaded.push((index, name.into(), args));
                })
            }
            Err(Reply::Error(text)) if text.starts_with("NOPERM") => transaction::refuse(session, Reply::Error(text)),
            Err(reply) => transaction::queue_reply(session, &reply),
        }));
    }
    let (mut alone, program) = (Transaction::default(), program?);
    if token.is_some() && program.0.keys.is_empty() && program.1.is_none() {
        return Err(super::once::NOT_FOR_TOKENS);
    }
    alone.add_program(program);
    Ok(alone.start(session, false, token, now).unwrap_or(Next::Later))
}
