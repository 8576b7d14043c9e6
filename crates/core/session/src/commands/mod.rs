//! The commands that belong to the connection or the cluster, not to a key's type.

pub(crate) mod acl;
pub(crate) mod changes;
mod client;
mod cluster;
pub(crate) mod far_homes;
mod fleet;
mod flush;
mod info;
mod keyspace;
mod kill;
pub(crate) mod limit;
mod mesh;
mod once;
mod propose;
mod publish;
mod redirect;
mod scripts;
mod search;
mod sent;
mod server;
mod slow_log;
mod subscribe;
mod transaction;
pub(crate) mod voters;
mod wait;
mod watch;

use std::borrow::Cow;

use cellmesh_crdt::Now;
use cellmesh_query::Form;
use cellmesh_resp::{Args, Reply, parse_integer};
use cellmesh_types::{Command, fuse_final};
pub use flush::FlushEvent;
use itertools::Itertools;
pub use keyspace::stretch_of_pattern;
pub(crate) use mesh::{MapCommand, refusal_of};
pub(crate) use once::Batch;
pub(crate) use propose::propose;
pub(crate) use publish::Publishers;
pub use redirect::Entrance;
pub(crate) use redirect::Pass;
pub(crate) use scripts::Library;
pub(crate) use subscribe::Subscriptions;
pub(crate) use transaction::Transaction;
pub(crate) use watch::LoneWatch;

use self::scripts::eval;
use crate::access::Action;
use crate::connection::{Next, Session};

pub(crate) const NOT_AUTHENTICATED: Reply = error("NOAUTH Authentication required.");
const SYNTAX: Reply = error("ERR syntax error");

/// Gets the arguments after the command's name. An error is the reply.
type Handler = fn(&mut Session, &[&[u8]], Now) -> Result<Next, Reply>;

/// When a command may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Timing {
    /// It has no effect, so it can be answered at any time, also as a step of a transaction.
    Anytime,
    /// It opens or ends a transaction, or sees to its own place.
    Control,
    /// Once every earlier command has ended, and never inside a transaction.
    Alone,
}

pub(crate) struct Builtin {
    pub name: &'static str,
    /// As for data commands: the name counts, and a negative number is a least one.
    arity: i32,
    categories: [&'static str; 2],
    timing: Timing,
    handler: Handler,
}

const CONNECTION: [&str; 2] = ["connection"; 2];
const TRANSACTION: [&str; 2] = ["transaction"; 2];
const PUBSUB: [&str; 2] = ["pubsub"; 2];
const SCRIPTING: [&str; 2] = ["scripting"; 2];
const ADMIN: [&str; 2] = ["admin", "dangerous"];
const READ_KEYS: [&str; 2] = ["read", "keyspace"];
const WRITE_KEYS: [&str; 2] = ["write", "dangerous"];
const READ_INDEX: [&str; 2] = ["read", "search"];
const WRITE_INDEX: [&str; 2] = ["write", "search"];

const BUILTINS: &[Builtin] = &[
    Builtin::new("ping", -1, CONNECTION, Timing::Anytime, client::ping),
    Builtin::new("multi", 1, TRANSACTION, Timing::Control, transaction::multi),
    Builtin::new("exec", 1, TRANSACTION, Timing::Control, transaction::exec),
    Builtin::new("discard", 1, TRANSACTION, Timing::Control, transaction::discard),
    Builtin::new("unwatch", 1, TRANSACTION, Timing::Anytime, watch::unwatch),
    Builtin::new("watch", -2, TRANSACTION, Timing::Control, watch::watch),
    Builtin::new("evalsha", -3, SCRIPTING, Timing::Control, |it, args, now| eval(it, "evalsha", args, None, now)),
    Builtin::new("eval", -3, SCRIPTING, Timing::Control, |it, args, now| eval(it, "eval", args, None, now)),
    Builtin::new("evalsha_ro", -3, SCRIPTING, Timing::Control, |it, args, now| eval(it, "evalsha_ro", args, None, now)),
    Builtin::new("eval_ro", -3, SCRIPTING, Timing::Control, |it, args, now| eval(it, "eval_ro", args, None, now)),
    Builtin::new("publish", 3, PUBSUB, Timing::Control, publish::publish),
    Builtin::new("mesh", -2, ADMIN, Timing::Control, mesh::mesh),
    Builtin::new("wait", -3, CONNECTION, Timing::Alone, wait::wait),
    Builtin::new("auth", -2, CONNECTION, Timing::Alone, client::auth),
    Builtin::new("hello", -1, CONNECTION, Timing::Alone, client::hello),
    Builtin::new("client", -2, CONNECTION, Timing::Anytime, client::client),
    Builtin::new("cluster", -2, CONNECTION, Timing::Anytime, cluster::cluster),
    Builtin::new("echo", 2, CONNECTION, Timing::Anytime, |_, args, _| Ok(Reply::bulk(args[0]).into())),
    Builtin::new("select", 2, CONNECTION, Timing::Anytime, client::select),
    // Every cell takes reads and writes. Tools send these in case it is a replica.
    Builtin::new("readonly", 1, CONNECTION, Timing::Anytime, |_, _, _| Ok(Reply::OK.into())),
    Builtin::new("readwrite", 1, CONNECTION, Timing::Anytime, |_, _, _| Ok(Reply::OK.into())),
    Builtin::new("quit", -1, CONNECTION, Timing::Control, client::quit),
    Builtin::new("reset", 1, CONNECTION, Timing::Control, client::reset),
    Builtin::new("acl", -2, ADMIN, Timing::Anytime, acl::acl),
    Builtin::new("command", -1, CONNECTION, Timing::Anytime, server::command),
    Builtin::new("config", -2, ADMIN, Timing::Anytime, server::config),
    Builtin::new("info", -1, ["dangerous"; 2], Timing::Anytime, info::info),
    Builtin::new("slowlog", -2, ADMIN, Timing::Anytime, slow_log::slow_log),
    Builtin::new("latency", -2, ADMIN, Timing::Anytime, info::latency),
    Builtin::new("memory", -2, READ_KEYS, Timing::Control, server::memory),
    Builtin::new("time", 1, CONNECTION, Timing::Anytime, server::time),
    Builtin::new("script", -2, SCRIPTING, Timing::Anytime, scripts::script),
    Builtin::new("pubsub", -2, PUBSUB, Timing::Anytime, publish::pubsub),
    Builtin::new("subscribe", -2, PUBSUB, Timing::Alone, |session, args, _| subscribe::subscribe(session, args, false)),
    Builtin::new("psubscribe", -2, PUBSUB, Timing::Alone, |session, args, _| subscribe::subscribe(session, args, true)),
    Builtin::new("unsubscribe", -1, PUBSUB, Timing::Alone, |session, args, _| {
        subscribe::unsubscribe(session, args, false)
    }),
    Builtin::new("punsubscribe", -1, PUBSUB, Timing::Alone, |session, args, _| {
        subscribe::unsubscribe(session, args, true)
    }),
    Builtin::new("scan", -2, READ_KEYS, Timing::Alone, keyspace::scan),
    Builtin::new("keys", 2, ["read", "dangerous"], Timing::Alone, keyspace::keys),
    Builtin::new("randomkey", 1, READ_KEYS, Timing::Alone, keyspace::random_key),
    Builtin::new("dbsize", 1, READ_KEYS, Timing::Alone, keyspace::size),
    Builtin::new("ft.create", -5, WRITE_INDEX, Timing::Alone, search::create),
    Builtin::new("ft.dropindex", -2, WRITE_INDEX, Timing::Alone, search::drop_index),
    Builtin::new("ft.search", -3, READ_INDEX, Timing::Alone, |it, args, _| search::query(it, args, Form::Search)),
    Builtin::new("ft.aggregate", -3, READ_INDEX, Timing::Alone, |it, args, _| search::query(it, args, Form::Aggregate)),
    Builtin::new("ft.info", 2, READ_INDEX, Timing::Alone, search::info),
    Builtin::new("ft._list", 1, READ_INDEX, Timing::Alone, search::list),
    Builtin::new("flushall", -1, WRITE_KEYS, Timing::Alone, flush::flush),
    Builtin::new("flushdb", -1, WRITE_KEYS, Timing::Alone, flush::flush),
];

/// These need no password, as in Redis.
const OPEN_TO_STRANGERS: [&str; 4] = ["auth", "hello", "quit", "reset"];

impl Builtin {
    const fn new(
        name: &'static str,
        arity: i32,
        categories: [&'static str; 2],
        timing: Timing,
        handler: Handler,
    ) -> Self {
        Self { name, arity, categories, timing, handler }
    }

    pub fn all() -> impl Iterator<Item = &'static Self> {
        BUILTINS.iter()
    }

    pub fn find(name: &[u8]) -> Option<&'static Self> {
        Self::all().find(|builtin| builtin.name.as_bytes().eq_ignore_ascii_case(name))
    }

    pub fn action<'a>(&self, subcommand: &'a [u8]) -> Action<'a> {
        let categories = match (self.name, &*keyword(subcommand)) {
            (
                "mesh",
                "status" | "fleet" | "hotkeys" | "slots" | "locate" | "conflicts" | "keyinfo" | "scan" | "changes"
                | "sent" | "unsent",
            ) => ["read"; 2],
            ("mesh", "help" | "reads" | "queries" | "once" | "final") | ("acl", "whoami") => CONNECTION,
            ("client", "list" | "kill") => ADMIN,
            _ => self.categories,
        };
        Action { name: self.name, subcommand, categories }
    }

    pub fn mesh_action(subcommand: &[u8]) -> Action<'_> {
        Self::find(b"mesh").expect("MESH is in the table").action(subcommand)
    }

    pub fn query_action(form: Form) -> Action<'static> {
        let name: &[u8] = if form == Form::Search { b"ft.search" } else { b"ft.aggregate" };
        Self::find(name).expect("both are in the table").action(b"")
    }

    pub fn acl_action(subcommand: &[u8]) -> Action<'_> {
        Self::find(b"acl").expect("ACL is in the table").action(subcommand)
    }

    fn is_about_keys(&self, subcommand: &[u8]) -> bool {
        let is_one_of = |names: [&str; 6]| names.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(subcommand));
        ["read", "write"].contains(&self.categories[0])
            || (self.name == "mesh" && is_one_of(["scan", "changes", "conflicts", "keyinfo", "sent", "unsent"]))
    }

    fn admit(&self, session: &Session, args: &[&[u8]]) -> Result<(), Reply> {
        let wanted = self.arity.unsigned_abs() as usize;
        if args.len() < wanted || (self.arity > 0 && args.len() > wanted) {
            return Err(wrong_arity(self.name));
        }
        if OPEN_TO_STRANGERS.contains(&self.name) {
            return Ok(());
        }
        let action = self.action(args.get(1).copied().unwrap_or_default());
        let user = session.user.as_ref().ok_or(NOT_AUTHENTICATED)?;
        if self.is_about_keys(action.subcommand) {
            session.check_database()?;
        }
        // The guards against a library's resends need its name, and libraries pass over a refusal.
        let names_library = self.name == "client" && action.subcommand.eq_ignore_ascii_case(b"setinfo");
        if names_library { Ok(()) } else { user.check(action).map_err(Reply::error) }
    }
}

/// Runs a builtin, or queues any command of a transaction. `data` is the data command of that name, if there is one.
pub(crate) fn run(session: &mut Session, data: Option<&'static Command>, args: &[&[u8]], now: Now) -> Next {
    let next = dispatch(session, data, args, now);
    if let Next::Reply(Reply::Error(reason)) = &next {
        flush::note_refusal(session, args, reason);
    }
    next
}

fn dispatch(session: &mut Session, data: Option<&'static Command>, args: &[&[u8]], now: Now) -> Next {
    if session.is_listening_only() && !subscribe::ALLOWED.contains(&&*keyword(args[0])) {
        let allowed = "only (P)SUBSCRIBE / (P)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context";
        return Reply::error(format!("ERR Can't execute '{}': {allowed}", keyword(args[0]))).into();
    }
    if let Some(command) = data {
        return transaction::queue_command(session, command, args).into();
    }
    let builtin = Builtin::find(args[0]).ok_or_else(|| unknown_command(args));
    let builtin = match builtin.and_then(|builtin| builtin.admit(session, args).map(|()| builtin)) {
        Ok(builtin) => builtin,
        Err(reply) => return transaction::refuse(session, reply).into(),
    };
    let run = |session: &mut Session| {
        let next = (builtin.handler)(session, &args[1..], now).unwrap_or_else(Next::Reply);
        if builtin.name.ends_with("subscribe") || ["client", "hello"].contains(&builtin.name) {
            client::update_listing(session);
        }
        next
    };
    let timing = if acl::is_change(args) { Timing::Alone } else { builtin.timing };
    match (timing, session.transaction.is_some()) {
        (Timing::Alone, true) => transaction::forbid(session, builtin.name).into(),
        (Timing::Alone, false) if !session.is_settled() => Next::Later,
        (Timing::Anytime, true) if outlasts_discard(session, builtin, &args[1..]) => {
            transaction::refuse(session, transaction::NOT_ALLOWED).into()
        }
        (Timing::Anytime, true) => match run(session) {
            Next::Reply(reply) => transaction::queue_reply(session, &reply).into(),
            other => other,
        },
        _ => run(session),
    }
}

/// Whether this [`Timing::Anytime`] command does what `DISCARD` could not undo.
fn outlasts_discard(session: &Session, builtin: &Builtin, args: &[&[u8]]) -> bool {
    let word = |index: usize| keyword(args.get(index).copied().unwrap_or_default());
    match (builtin.name, &*word(0)) {
        ("client", "kill") | ("script", "flush") | ("config", "resetstat") | ("slowlog", "reset") => true,
        ("config", "set") => word(1) != "notify-keyspace-events",
        ("select", database) => database != "0" || session.wants_other_database,
        _ => false,
    }
}

/// The command that a request runs, which may stand behind `MESH ONCE` and a token.
#[inline]
pub(crate) fn without_token<'a, 'b>(args: &'a [&'b [u8]]) -> &'a [&'b [u8]] {
    match args {
        [mesh, once, _, call @ ..] if mesh.eq_ignore_ascii_case(b"mesh") && once.eq_ignore_ascii_case(b"once") => call,
        _ => args,
    }
}

/// Makes a data command of a request for `MESH FINAL`, which may stand behind a token too.
#[inline]
pub(crate) fn fuse_words(args: &mut Args) {
    if args.first().is_some_and(|name| name.eq_ignore_ascii_case(b"mesh")) {
        fuse_final(args, args.len() - without_token(args).len());
    }
}

const fn error(text: &'static str) -> Reply {
    Reply::Error(Cow::Borrowed(text))
}

/// An argument that names something, in lower case. No such name is longer than what this keeps.
fn keyword(arg: &[u8]) -> String {
    quoted(arg).to_ascii_lowercase()
}

/// The start of an argument, for an error's text.
fn quoted(arg: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&arg[..arg.len().min(128)])
}

fn fields<const COUNT: usize>(fields: [(&str, Reply); COUNT]) -> Reply {
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
}

fn integer(arg: &[u8]) -> Result<i64, Reply> {
    parse_integer(arg).ok_or(error("ERR value is not an integer or out of range"))
}

fn wrong_arity(name: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
}

fn unknown_command(args: &[&[u8]]) -> Reply {
    let first_args = args[1..].iter().take(8).map(|arg| format!("'{}' ", quoted(arg))).join("");
    Reply::error(format!("ERR unknown command '{}', with args beginning with: {first_args}", quoted(args[0])))
}

fn unknown_subcommand(command: &str, subcommand: &[u8]) -> Reply {
    Reply::error(format!("ERR unknown subcommand or wrong number of arguments for '{command} {}'", quoted(subcommand)))
}
