//! Commands about the connection itself: who it is, and how it speaks.

use cellmesh_crdt::{Blob, Now};
use cellmesh_resp::{Protocol, Reply, parse_integer};

use super::server::REDIS_VERSION;
use super::{SYNTAX, error, integer, keyword, quoted, unknown_subcommand, wrong_arity};
use crate::access::DEFAULT_USER;
use crate::connection::{Next, Session};

pub(super) fn ping(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    match args {
        [] | [_] if session.is_listening_only() => {
            Ok(Reply::Array(vec![Reply::bulk("pong"), Reply::bulk(args.first().copied().unwrap_or_default())]).into())
        }
        [] => Ok(Reply::status("PONG").into()),
        [message] => Ok(Reply::bulk(message).into()),
        _ => Err(wrong_arity("ping")),
    }
}

pub(super) fn select(_: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if integer(args[0])? == 0 { Ok(Reply::OK.into()) } else { Err(error("ERR DB index is out of range")) }
}

pub(super) fn quit(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    session.close_with(&Reply::OK);
    Ok(Next::Queued)
}

pub(super) fn reset(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if !session.is_settled() {
        return Ok(Next::Later);
    }
    session.reset();
    Ok(Reply::status("RESET").into())
}

pub(super) fn auth(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    match args {
        [_] if session.service.executor.users.anonymous().is_some() => {
            return Err(error("ERR AUTH <password> called without any password configured for the default user."));
        }
        [password] => authenticate(session, DEFAULT_USER.as_bytes(), password)?,
        [name, password] => authenticate(session, name, password)?,
        _ => return Err(SYNTAX),
    }
    Ok(Reply::OK.into())
}

fn authenticate(session: &mut Session, name: &[u8], password: &[u8]) -> Result<(), Reply> {
    let user = session.service.executor.users.authenticate(name, password);
    session.user = Some(user.ok_or(error("WRONGPASS invalid username-password pair or user is disabled."))?);
    Ok(())
}

pub(super) fn hello(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let protocol = match args.first().map(|version| parse_integer(version)) {
        None => session.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(error("NOPROTO unsupported protocol version")),
        Some(None) => return Err(error("ERR Protocol version is not an integer or out of range")),
    };
    let (mut options, mut name) = (args.get(1..).unwrap_or_default(), session.name.clone());
    while let [option, rest @ ..] = options {
        options = match (&*keyword(option), rest) {
            ("auth", [user, password, rest @ ..]) => authenticate(session, user, password).map(|()| rest)?,
            ("setname", [new_name, rest @ ..]) => {
                name = client_name(new_name)?;
                rest
            }
            _ => return Err(Reply::error(format!("ERR Syntax error in HELLO option '{}'", quoted(option)))),
        };
    }
    if session.user.is_none() {
        return Err(error(
            "NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>",
        ));
    }
    (session.protocol, session.name) = (protocol, name);
    let fields = [
        ("server", Reply::bulk("cellmesh")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", protocol_number(protocol).into()),
        ("id", Reply::count(session.id as usize)),
        ("mode", Reply::bulk("standalone")),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ];
    Ok(Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect()).into())
}

fn protocol_number(protocol: Protocol) -> i64 {
    if protocol == Protocol::Resp3 { 3 } else { 2 }
}

fn client_name(name: &[u8]) -> Result<Option<Blob>, Reply> {
    if !name.iter().all(u8::is_ascii_graphic) || name.len() > 1024 {
        return Err(error("ERR Client names cannot contain spaces, newlines or special characters."));
    }
    Ok((!name.is_empty()).then(|| name.into()))
}

pub(super) fn client(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("id", []) => Reply::count(session.id as usize),
        ("getname", []) => session.name.clone().into(),
        ("setname", [name]) => {
            session.name = client_name(name)?;
            Reply::OK
        }
        // Libraries send these when they connect. They change nothing here.
        ("setinfo", [_, _]) | ("no-evict" | "no-touch", [_]) | ("capa", [_, ..]) => Reply::OK,
        ("info" | "list", []) => Reply::Text(format!(
            "id={} addr={} name={} db=0 user={} resp={}\n",
            session.id,
            session.address,
            session.name.as_deref().unwrap_or_default().escape_ascii(),
            user_name(session),
            protocol_number(session.protocol)
        )),
        _ => return Err(unknown_subcommand("CLIENT", args[0])),
    };
    Ok(reply.into())
}

fn user_name(session: &Session) -> &str {
    session.user.as_ref().map_or("", |user| &user.account.name)
}

pub(super) fn acl(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let accounts = session.service.executor.users.all().map(|user| &user.account);
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("whoami", []) => Reply::bulk(user_name(session)),
        ("users", []) => Reply::Array(accounts.map(|account| Reply::bulk(&account.name)).collect()),
        ("list", []) => Reply::Array(
            accounts.map(|account| Reply::bulk(format!("user {} {}", account.name, account.rules))).collect(),
        ),
        ("setuser" | "deluser", _) => return Err(error("ERR users are set in the cluster file")),
        _ => return Err(unknown_subcommand("ACL", args[0])),
    };
    Ok(reply.into())
}
