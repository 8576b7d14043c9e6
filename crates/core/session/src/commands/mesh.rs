//! The `MESH` commands: what the cluster looks like, and how operators change it.

use std::sync::Arc;

use cellmesh_crdt::{Blob, CellId, Now, Position, planted, protocol};
use cellmesh_map::{Change, Map, Refusal, SlotId, Stretch};
use cellmesh_mesh::ProposalError;
use cellmesh_replica::{Access, Lsn};
use cellmesh_resp::{Reply, parse_integer};
use cellmesh_types::{KeyInfo, key_info};
use itertools::Itertools;
use serde_json::{Value, json};

use super::keyspace::{Walk, scan_page};
use super::{acl, changes, error, fleet, keyword, once, quoted, sent, transaction, voters};
use crate::connection::{Ending, Next, Port, ReadMode, Session};
use crate::forward::{Failure, Job};
use crate::settings::{Edit, check_field_cell, require_protocol};
use crate::work::Work;

pub(super) const STOPPING: Reply = error("UNCERTAIN the cell is stopping, and the map may or may not change");

/// A request with any of those has become a data command.
const NO_REMOVAL: Reply = error("ERR MESH FINAL takes DEL, HDEL, SREM, ZREM or EDGE.DEL");

/// Few keys have conflicts, so a page looks at many.
const CONFLICT_PAGE_KEYS: usize = 10_000;

const HELP: &str =
    "MESH <subcommand> [<arg> ...]. <what> is a hash tag such as {east}, hash slots such as 0-1023, or *.
STATUS | FLEET [ALL] | SLOTS | HOTKEYS | LOCATE <key> | KEYINFO <key>
CONFLICTS <key> | CONFLICTS [CURSOR <cursor> [HELD]]
SCAN <cursor> [<options of SCAN>]
CHANGES <cursor> [MATCH <pattern>] [COUNT <count>] [BLOCK <ms>]
SENT <key> [<key> ...] | UNSENT <cursor> [MATCH <pattern>] [COUNT <count>]
READS MERGED|LOCAL|STRICT | QUERIES HELD|PARTIAL|ALL
ONCE <token> <command> [<arg> ...]
FINAL DEL|HDEL|SREM|ZREM|EDGE.DEL <key> [<arg> ...]
SPLIT <slot> [<position>] | MOVE <slot> <from> <to> | RECOVER <slot> | BALANCE ON|OFF
HOLD <cell> <what> | RELEASE <cell> <what> | PRIORITY <what> <n> | FLUSH ON|OFF
DRAIN <cell> | RETIRE <cell> [FORCE] | ADMIT <cell> | REVOKE <cell> | ACCEPTLOSS <cell> | RESTOREVOTERS
LIMIT <cell> [RATE <rate>] [DAILY <bytes>] [MINPRIORITY <n>] [KNOWLEDGE <entries>] | LIMIT <cell> OFF
UPGRADE FINISH [FORCE]";

pub(super) fn mesh(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let subcommand = keyword(args[0]);
    if subcommand == "once" {
        return once::once(session, &args[1..], now);
    }
    if subcommand == "final" {
        return Err(transaction::refuse(session, NO_REMOVAL));
    }
    if session.transaction.is_some() {
        return Err(transaction::refuse(session, transaction::NOT_ALLOWED));
    }
    if !session.is_settled() {
        return Ok(Next::Later);
    }
    if let Some(edit) = settings_edit(args) {
        return acl::change(session, edit, args.iter().map(|&arg| arg.into()).collect(), now);
    }
    let reply = match (&*subcommand, &args[1..]) {
        ("help", []) => Reply::Array(HELP.lines().map(Reply::status).collect()),
        ("status", []) => as_json(session.service.status()),
        ("slots", []) => {
            let executor = &session.service.executor;
            as_json(fleet::slots(&*current_map(session)?, &executor.host.fleet(), !executor.is_field()))
        }
        ("fleet", []) => {
            as_json(fleet::cells(&*current_map(session)?, &session.service.executor.host.fleet_as_shown(), now))
        }
        ("fleet", [word]) if keyword(word) == "all" => {
            let map = current_map(session)?;
            return Ok(session.task(|port| fleet::all_cells(port, map)));
        }
        ("acceptloss", [cell]) => return fleet::accept_loss(session, CellId::from(&*quoted(cell))),
        ("limit", [cell]) => {
            let cell = CellId::from(&*quoted(cell));
            check_field_cell(&cell, &*current_map(session)?).map_err(Reply::error)?;
            as_json(json!(session.service.executor.users.settings().limits(&cell)))
        }
        ("next", []) if planted::is_next_release() => {
            require_protocol(protocol::latest(), &session.service.executor).map(|()| Reply::OK)?
        }
        ("hotkeys", []) => as_json(hot_keys(session, now)),
        ("locate", [key]) => as_json(locate(&*current_map(session)?, key)),
        ("keyinfo", [key]) => measure(session, key, now)?,
        ("sent", keys @ [_, ..]) => sent::sent(session, keys)?,
        ("unsent", [cursor, options @ ..]) => sent::unsent(session, cursor, options)?,
        ("reads", [mode]) => {
            session.ahead.mode = match &*keyword(mode) {
                "merged" => ReadMode::Merged,
                "local" => ReadMode::Local,
                "strict" => ReadMode::Strict,
                _ => return Err(error("ERR MESH READS takes MERGED, LOCAL or STRICT")),
            };
            Reply::OK
        }
        ("queries", [scope]) => {
            match &*keyword(scope) {
                "held" => session.are_queries_held = true,
                "partial" => session.are_queries_partial = true,
                "all" => (session.are_queries_held, session.are_queries_partial) = (false, false),
                _ => return Err(error("ERR MESH QUERIES takes HELD, PARTIAL or ALL")),
            }
            Reply::OK
        }
        ("conflicts", [key]) => {
            check_readable(session, key)?;
            if let Some(next) = session.read_ahead(&[key], now) {
                return Ok(next);
            }
            let job = Job::read(Work::Conflicts((*key).into(), session.ahead.mode), Position::of(key));
            return Ok(session.task(async |port| Ok(Reply::bulk(port.fetch::<String>(job).await?).into())));
        }
        ("scan", [cursor, options @ ..]) => return scan_page(session, cursor, options, true),
        ("changes", [cursor, options @ ..]) => return changes::changes(session, cursor, options),
        ("restorevoters", []) => {
            let restoring = session.service.executor.host.restore_voters();
            return Ok(session.task(async |port| {
                port.lift_deadline();
                let Some(restored) = port.until_stop(restoring).await else { return Ok(STOPPING.into()) };
                let voters = restored.map_err(|reason| format!("ERR {reason}"))?;
                Ok(Reply::Array(voters.iter().map(|voter| Reply::bulk(voter.as_str())).collect()).into())
            }));
        }
        ("conflicts", []) => return list_conflicts(session, b"0", &[]),
        ("conflicts", [word, cursor, options @ ..]) if keyword(word) == "cursor" => {
            return list_conflicts(session, cursor, options);
        }
        _ => {
            let (command, map) = (MapCommand::parse(args).map_err(Reply::error)?, current_map(session)?);
            let args = args.iter().map(|&arg| arg.into()).collect();
            return Ok(session.task(async |port| {
                port.until_stop(change_map(&port, map, command, args)).await.unwrap_or(Ok(STOPPING.into()))
            }));
        }
    };
    Ok(reply.into())
}

/// The change to the cluster's settings that these arguments after `MESH` make, if they are one.
pub(super) fn settings_edit(args: &[&[u8]]) -> Option<Edit> {
    let is = |word: &[u8], name: &str| keyword(word) == name;
    match args {
        [revoke, cell] if is(revoke, "revoke") => Some(Edit::Revoke(CellId::from(&*quoted(cell)))),
        [limit, cell, words @ ..] if is(limit, "limit") && !words.is_empty() => {
            Some(Edit::Limit(CellId::from(&*quoted(cell)), words.iter().map(|&word| word.into()).collect()))
        }
        [flush, word] if is(flush, "flush") && (is(word, "on") || is(word, "off")) => Some(Edit::Flush(is(word, "on"))),
        [upgrade, finish, options @ ..] if is(upgrade, "upgrade") && is(finish, "finish") => match options {
            [] => Some(Edit::FinishUpgrade { is_forced: false }),
            [force] if is(force, "force") => Some(Edit::FinishUpgrade { is_forced: true }),
            _ => None,
        },
        _ => None,
    }
}

fn as_json(value: impl Into<Value>) -> Reply {
    Reply::bulk(value.into().to_string())
}

pub(super) fn current_map(session: &Session) -> Result<Arc<Map>, Reply> {
    session.service.executor.view.load().map.clone().ok_or(error("NOTREADY this cell has not heard the map yet"))
}

pub(super) fn check_readable(session: &Session, key: &[u8]) -> Result<(), Reply> {
    session.user.iter().try_for_each(|user| user.check_key(key, true, false)).map_err(Reply::error)
}

fn hot_keys(session: &Session, now: Now) -> Value {
    const KEYS_MAX: usize = 10;
    let hot = session.service.executor.replica.hot_keys(now).into_iter();
    let shown = hot.filter(|(key, _)| check_readable(session, key).is_ok()).take(KEYS_MAX);
    shown.map(|(key, uses)| json!({"key": String::from_utf8_lossy(&key), "uses_per_second": uses})).collect()
}

fn locate(map: &Map, key: &[u8]) -> Value {
    let position = Position::of(key);
    let members = map.range_at(position).members().iter().sorted_by_key(|member| !member.home);
    let (replicas, states): (Vec<_>, Vec<_>) =
        members.map(|member| (&member.cell, format!("{:?}", member.status).to_lowercase())).unzip();
    json!({"position": position.to_string(), "slot": map.slot_at(position).id, "replicas": replicas, "states": states})
}

fn measure(session: &mut Session, key: &[u8], now: Now) -> Result<Reply, Reply> {
    check_readable(session, key)?;
    let replica = &session.service.executor.replica;
    let stored_bytes = |unit: &_| replica.stored_bytes(unit);
    let (is_served, info) = match replica.execute(&[key], Access::Read, now, |keys, _| key_info(keys[0], stored_bytes))
    {
        Ok(executed) => {
            session.replies.depend_on(executed.lsn);
            // Requests go by the view, which follows the replica.
            (session.service.executor.view.load().serves(cellmesh_crdt::Position::of(key)), executed.value)
        }
        Err(cellmesh_replica::Refusal::NotServed) => (false, KeyInfo::default()),
        Err(refusal) => return Err(Failure::from(refusal).into()),
    };
    Ok(as_json(json!({"value_bytes": info.value_bytes, "metadata_bytes": info.metadata_bytes, "served": is_served})))
}

fn list_conflicts(session: &mut Session, cursor: &[u8], options: &[&[u8]]) -> Result<Next, Reply> {
    let is_held_only = options.first().is_some_and(|word| keyword(word) == "held");
    let options = &options[usize::from(is_held_only)..];
    let is_led = !is_held_only && session.is_on_cluster_port();
    let mut walk = Walk { is_held_only, is_led, ..Walk::parse(cursor, options, CONFLICT_PAGE_KEYS)? };
    walk.filter.has_conflicts = true;
    let (mode, user) = (session.mode_of_upkeep(), session.user.clone());
    Ok(session.task(async move |port| {
        let mut page = walk.run(&port, mode).await?;
        page.keys.retain(|key| user.as_ref().is_some_and(|user| user.may_read(key)));
        let keys = page.keys.iter().map(|key| String::from_utf8_lossy(key)).collect_vec();
        Ok(as_json(json!({"cursor": page.next.unwrap_or_default().0.to_string(), "keys": keys})).into())
    }))
}

/// A `MESH` command that changes the map.
#[derive(Debug)]
pub(crate) enum MapCommand {
    Change(Change),
    /// A split at a position that the slot's data has yet to give.
    Halve(SlotId),
}

impl MapCommand {
    /// Reads the arguments after `MESH`. The error is the reply's text.
    pub fn parse(args: &[&[u8]]) -> Result<Self, String> {
        let cell = |name: &[u8]| CellId::from(&*quoted(name));
        let stretch = |what: &[u8]| Stretch::parse(what).map_err(|error| format!("ERR {error}"));
        let number = |arg: &[u8]| parse_integer(arg).ok_or_else(|| format!("ERR '{}' is not an integer", quoted(arg)));
        let slot =
            |id: &[u8]| SlotId::try_from(number(id)?).map_err(|_| format!("ERR there is no slot {}", quoted(id)));
        let is_switch = |word: &[u8]| ["on", "off"].contains(&&*keyword(word));
        let (subcommand, rest) = args.split_first().ok_or("ERR MESH needs a subcommand")?;
        let change = match (&*keyword(subcommand), rest) {
            ("split", [id]) => return Ok(Self::Halve(slot(id)?)),
            ("split", [id, at]) => {
                Change::Split { slot: slot(id)?, at: quoted(at).parse().map_err(|cause| format!("ERR {cause}"))? }
            }
            ("move", [id, from, to]) => Change::Move { slot: slot(id)?, from: cell(from), to: cell(to) },
            ("hold", [name, what]) => Change::Hold(cell(name), stretch(what)?),
            ("release", [name, what]) => Change::Release(cell(name), stretch(what)?),
            ("drain", [name]) => Change::Drain(cell(name)),
            ("retire", [name]) => Change::Retire(cell(name)),
            ("retire", [name, word]) if keyword(word) == "force" => Change::RetireByForce(cell(name)),
            ("admit", [name]) => Change::Admit(cell(name)),
            ("recover", [id]) => Change::Recover(slot(id)?),
            ("priority", [what, priority]) => Change::Priority(stretch(what)?, number(priority)?),
            ("balance", [word]) if is_switch(word) => Change::Balance(keyword(word) == "on"),
            _ => {
                return Err(format!(
                    "ERR unknown subcommand or wrong arguments for 'MESH {}'; try MESH HELP",
                    quoted(subcommand)
                ));
            }
        };
        Ok(Self::Change(change))
    }
}

async fn change_map(port: &Port, map: Arc<Map>, command: MapCommand, mut args: Vec<Blob>) -> Result<Ending, Failure> {
    port.lift_deadline();
    let change = match command {
        MapCommand::Change(change) => change,
        MapCommand::Halve(slot) => {
            voters::catch_up(port).await;
            let map = port.service.executor.view.load().map.clone().unwrap_or_else(|| map.clone());
            let stretch = map.slot(slot).ok_or_else(|| format!("ERR {}", Refusal::NoSuchSlot(slot)))?.stretch;
            let at = median(port, &map, slot, stretch).await.unwrap_or(stretch.middle());
            args.push(at.to_string().as_bytes().into());
            Change::Split { slot, at }
        }
    };
    let executor = &port.service.executor;
    if let (Change::Hold(..), Some(what)) = (&change, args.last()) {
        executor.host.note_hold(&String::from_utf8_lossy(what));
    }
    if !executor.is_field() {
        return Ok(super::propose(executor.clone(), change).await.into());
    }
    // The core checks the client's password itself, so a field cell's certificate alone changes nothing.
    let core = fleet::core_cell_in_reach(port, &map)?;
    let reply = port.run(Job { is_write: true, ..Job::ask(Work::Change(args), core) }).await.into_reply()?;
    Ok(Ending::Encoded(reply, Lsn::default()))
}

/// The position that halves the slot's data, by the first of its homes that answers.
async fn median(port: &Port, map: &Map, slot: SlotId, stretch: Stretch) -> Option<Position> {
    let executor = &port.service.executor;
    for home in map.slot(slot)?.homes.iter().sorted_by_key(|home| **home != executor.cell) {
        let job = match *home == executor.cell {
            true => Job::read(Work::Median(stretch), stretch.start),
            false => Job::ask(Work::Median(stretch), home.clone()),
        };
        if let Ok(median) = port.fetch(job).await {
            return median;
        }
    }
    None
}

/// The text of the error reply.
pub(crate) fn refusal_of(error: &ProposalError) -> String {
    format!("{} {error}", if *error == ProposalError::NoMajority { "UNCERTAIN" } else { "ERR" })
}
