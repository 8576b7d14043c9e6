//! `ACL`: the cluster's users, as this cell has them, and changes to them.

use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now};
use cellmesh_resp::{Reply, parse_reply};
use itertools::Itertools;

use super::mesh::{STOPPING, current_map, settings_edit};
use super::search::index_edit;
use super::{Builtin, error, fields, fleet, keyword, unknown_subcommand, wrong_arity};
use crate::Passwords;
use crate::access::{Account, Action, DEFAULT_USER};
use crate::connection::{Ending, Next, Port, Session};
use crate::forward::{Failure, Job};
use crate::settings::Edit;
use crate::work::Work;

/// The first word of a change to the users, as a field cell passes it to the core.
const WORD: &[u8] = b"acl";

/// By then every core cell has heard of a certificate or release that another has just met.
const FLEET_NEWS_TIME: Duration = Duration::from_secs(1);

const NAME_BYTES_MAX: usize = 256;
/// Valkey lists these for every user.
const FIXED_FLAG: &str = "sanitize-payload";
const DATABASES: &str = "alldbs";

/// Whether a request with these arguments changes users.
pub(super) fn is_change(args: &[&[u8]]) -> bool {
    matches!(args, [name, subcommand, ..] if name.eq_ignore_ascii_case(WORD) && ["setuser", "deluser"].contains(&&*keyword(subcommand)))
}

pub(super) fn acl(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let users = &session.service.executor.users;
    let (accounts, hasher) = (|| users.accounts_in(&users.settings()), &*users.passwords);
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("whoami", []) => Reply::bulk(session.user.as_ref().map_or("", |user| &user.name)),
        ("users", []) => Reply::Array(accounts().keys().map(Reply::bulk).collect()),
        ("list", []) => Reply::Array(accounts().iter().map(|(name, (_, it))| line(name, it, hasher)).collect()),
        ("getuser", [name]) => {
            let account = str::from_utf8(name).ok().and_then(|name| accounts().remove(name));
            account.map_or(Reply::Null, |(_, account)| describe(&account, hasher))
        }
        ("setuser" | "deluser", [_, ..]) => {
            let edit = parse_edit(args)?;
            return change(session, edit, [WORD].iter().chain(args).map(|&arg| arg.into()).collect(), now);
        }
        (known @ ("whoami" | "users" | "list" | "getuser" | "setuser" | "deluser"), _) => {
            return Err(wrong_arity(&format!("acl|{known}")));
        }
        _ => return Err(unknown_subcommand("ACL", args[0])),
    };
    Ok(reply.into())
}

fn line(name: &str, account: &Account, hasher: &dyn Passwords) -> Reply {
    let rules = account.rules();
    let passwords = account.passwords.iter().map(|hash| format!("#{}", hasher.id(hash))).join(" ");
    let flags = rules.flags().chain([FIXED_FLAG]).join(" ");
    let parts = [flags, passwords, rules.keys_text(), rules.channel_words(), DATABASES.into(), rules.commands_text()];
    Reply::bulk(format!("user {name} {}", parts.iter().filter(|part| !part.is_empty()).join(" ")))
}

fn describe(account: &Account, hasher: &dyn Passwords) -> Reply {
    let rules = account.rules();
    fields([
        ("flags", Reply::Set(rules.flags().chain([FIXED_FLAG]).map(Reply::bulk).collect())),
        ("passwords", Reply::Array(account.passwords.iter().map(|hash| Reply::bulk(hasher.id(hash))).collect())),
        ("commands", Reply::bulk(rules.commands_text())),
        ("keys", Reply::bulk(rules.keys_text())),
        ("channels", Reply::bulk(rules.channels_text())),
        ("databases", Reply::bulk(DATABASES)),
        ("selectors", Reply::Array(Vec::new())),
    ])
}

/// Reads the arguments after `ACL`.
fn parse_edit(args: &[&[u8]]) -> Result<Edit, Reply> {
    match args.split_first().map(|(subcommand, rest)| (keyword(subcommand), rest)) {
        Some((subcommand, [name, words @ ..])) if subcommand == "setuser" => {
            if name.iter().any(|byte| byte.is_ascii_whitespace() || *byte == 0) {
                return Err(error("ERR Usernames can't contain spaces or null characters"));
            }
            let name = str::from_utf8(name).ok().filter(|name| (1..=NAME_BYTES_MAX).contains(&name.len()));
            let complaint = || Reply::error(format!("ERR a user's name is 1 to {NAME_BYTES_MAX} bytes of UTF-8"));
            Ok(Edit::SetUser(name.ok_or_else(complaint)?.into(), words.iter().map(|&word| word.into()).collect()))
        }
        Some((subcommand, names)) if subcommand == "deluser" => match names.contains(&DEFAULT_USER.as_bytes()) {
            true => Err(error("ERR The 'default' user cannot be removed")),
            false => Ok(Edit::DeleteUsers(names.iter().flat_map(|name| String::from_utf8(name.to_vec())).collect())),
        },
        _ => Err(unknown_subcommand("ACL", args.first().copied().unwrap_or_default())),
    }
}

/// Has the voters make a change to the settings, and answers once this cell goes by it. `args` say the same to a core cell.
pub(super) fn change(session: &mut Session, edit: Edit, args: Vec<Blob>, now: Now) -> Result<Next, Reply> {
    change_and(session, now, |_| async { Ok(((edit, args), async { Ok(()) })) })
}

/// The same, unless `prepare` refuses. That gives the change, and what is left to do once it is made.
pub(super) fn change_and<
    P: Future<Output = Result<((Edit, Vec<Blob>), F), Reply>> + Send,
    F: Future<Output = Result<(), Failure>> + Send,
>(
    session: &mut Session,
    now: Now,
    prepare: impl FnOnce(Port) -> P + Send + 'static,
) -> Result<Next, Reply> {
    let map = current_map(session)?;
    session.is_changing_settings = true;
    Ok(session.task(async move |port| {
        port.lift_deadline();
        let executor = port.service.executor.clone();
        let making = async |(edit, args): (Edit, Vec<Blob>)| {
            if matches!(edit, Edit::Revoke(_) | Edit::FinishUpgrade { .. }) {
                port.sleep(FLEET_NEWS_TIME).await;
            }
            match executor.is_field() {
                true => ask_core(&port, fleet::core_cell_in_reach(&port, &map)?, args).await,
                false => Ok(edit.make(executor.clone(), now).await?.1),
            }
        };
        let made = match port.until_stop(prepare(port.clone())).await.unwrap_or(Err(STOPPING)) {
            Ok((change, rest)) => match port.until_stop(making(change)).await.unwrap_or(Ok(STOPPING)) {
                Ok(reply) if !reply.is_error() => rest.await.map(|()| reply),
                unmade => unmade,
            },
            Err(refusal) => Ok(refusal),
        };
        Ok(Ending::Change(Box::new(|session| {
            session.is_changing_settings = false;
            made.unwrap_or_else(Reply::from)
        })))
    }))
}

/// The core checks the client's password itself, so a field cell's certificate alone changes nothing.
async fn ask_core(port: &Port, core: CellId, args: Vec<Blob>) -> Result<Reply, Failure> {
    let answer = port.run(Job { is_write: true, ..Job::ask(Work::Change(args), core) }).await.into_reply()?;
    let (answer, _) = parse_reply(&answer).ok().flatten().ok_or(Failure::Uncertain)?;
    let Reply::Array(parts) = answer else { return Ok(answer) };
    let Some((Reply::Integer(revision), reply)) = parts.into_iter().collect_tuple() else {
        return Err(Failure::Uncertain);
    };
    // The table comes on another lane. The change is made even if the link ends before it has.
    let (config, users) = (&port.service.config, &port.service.executor.users);
    let until = port.now().uptime + config.forward.wait_max;
    while users.settings().revision() < revision as u64 && port.now().uptime < until {
        port.sleep(config.tick).await;
    }
    Ok(reply)
}

/// The edit that a field cell has passed on in these words, if they are one, and the right that it needs.
pub(crate) fn passed_edit<'a>(args: &[&'a [u8]]) -> Option<(Edit, Action<'a>)> {
    match args {
        [WORD, rest @ ..] => Some((parse_edit(rest).ok()?, Builtin::acl_action(rest[0]))),
        [name, ..] if name.starts_with(b"ft.") => Some((index_edit(args)?.ok()?, Builtin::find(name)?.action(b""))),
        _ => Some((settings_edit(args)?, Builtin::mesh_action(args[0]))),
    }
}

/// What a core cell answers to the field cell that has passed an edit on.
pub(crate) fn answer_for_field_cell(made: Result<(u64, Reply), String>) -> Reply {
    made.map_or_else(Reply::error, |(revision, reply)| Reply::Array(vec![Reply::Integer(revision as i64), reply]))
}
