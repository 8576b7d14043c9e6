//! `SLOWLOG`. A command's time is that from its request to its reply, since most of it is spent waiting.

use cellmesh_crdt::Now;
use cellmesh_resp::{Reply, parse_integer};

use super::{SYNTAX, error, keyword, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::stats::SlowCommand;

const HELP: &str = "SLOWLOG <subcommand> [<arg> ...]. Subcommands are:
GET [<count>] [WITHWAITS]
    The latest slow commands: 10, or all with -1. WITHWAITS adds the microseconds that each spent on what.
LEN
RESET";

pub(super) fn slow_log(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let log = &session.service.stats.slow_log;
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("help", []) => Reply::Array(HELP.lines().map(Reply::status).collect()),
        ("len", []) => Reply::count(log.count()),
        ("reset", []) => {
            log.clear();
            Reply::OK
        }
        ("get", options) => {
            let has_waits = options.last().is_some_and(|word| keyword(word) == "withwaits");
            let count = match &options[..options.len() - usize::from(has_waits)] {
                [] => Some(10),
                [count] => parse_integer(count).filter(|count| *count >= -1),
                _ => return Err(SYNTAX),
            };
            let count = count.ok_or(error("ERR count should be greater than or equal to -1"))?;
            let latest = log.latest(count.try_into().unwrap_or(usize::MAX)).into_iter();
            Reply::Array(latest.map(|(id, command)| describe(id, command, has_waits)).collect())
        }
        _ => return Err(unknown_subcommand("SLOWLOG", args[0])),
    };
    Ok(reply.into())
}

/// Some clients fail on an entry with more than Redis' six parts.
fn describe(id: u64, command: SlowCommand, has_waits: bool) -> Reply {
    let SlowCommand { unix_ms, quote, waits, address, client_name } = command;
    let number = |number: u64| Reply::Integer(number as i64);
    let mut parts = Vec::from([id, unix_ms / 1000, waits.total().as_micros() as u64].map(number));
    parts.extend([
        Reply::Array(quote.args().into_iter().map(Reply::bulk).collect()),
        Reply::Bulk(address),
        Reply::Bulk(client_name),
    ]);
    let waits = waits.named().map(|(name, time)| (Reply::bulk(name), number(time.as_micros() as u64)));
    parts.extend(has_waits.then(|| Reply::Map(waits.collect())));
    Reply::Array(parts)
}
