//! Commands about the connection itself: who it is, and how it speaks.

use cellmesh_crdt::{Blob, Now};
use cellmesh_resp::{Protocol, Reply, parse_integer};
use itertools::Itertools;

use super::server::{REDIS_VERSION, mode};
use super::{SYNTAX, error, integer, keyword, quoted, unknown_subcommand, wrong_arity};
use crate::access::{Credentials, DEFAULT_USER};
use crate::connection::{Ending, Next, Session};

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

pub(super) fn select(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    session.wants_other_database = integer(args[0])? != 0;
    if session.wants_other_database { Err(error("ERR DB index is out of range")) } else { Ok(Reply::OK.into()) }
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
        [_] if session.service.executor.users.anonymous().is_some() => Err(error(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        )),
        [password] => Ok(sign_in(session, [DEFAULT_USER.as_bytes(), password], |_| Reply::OK)),
        [name, password] => Ok(sign_in(session, [name, password], |_| Reply::OK)),
        _ => Err(SYNTAX),
    }
}

/// Waits for the password to be checked, and goes on with `then` if it is right.
fn sign_in(session: &Session, given: [&[u8]; 2], then: impl FnOnce(&mut Session) -> Reply + Send + 'static) -> Next {
    let [name, password] = given.map(Blob::from);
    let user =
        session.service.executor.users.authenticate(&session.address, Credentials { name, password, revision: 0 });
    session.task(async |_| {
        let user = user.await.ok_or("WRONGPASS invalid username-password pair or user is disabled.".to_owned())?;
        Ok(Ending::Change(Box::new(|session| {
            // It may have been removed meanwhile.
            (session.user, session.users_edition) = (Some(user), 0);
            let reply = then(session);
            update_listing(session);
            reply
        })))
    })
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
    let mut given = None;
    while let [option, rest @ ..] = options {
        options = match (&*keyword(option), rest) {
            ("auth", [user, password, rest @ ..]) => {
                given = Some([*user, *password]);
                rest
            }
            ("setname", [new_name, rest @ ..]) => {
                name = client_name(new_name)?;
                rest
            }
            _ => return Err(Reply::error(format!("ERR Syntax error in HELLO option '{}'", quoted(option)))),
        };
    }
    match given {
        Some(given) => Ok(sign_in(session, given, move |session| greet(session, protocol, name))),
        None if session.user.is_some() => Ok(greet(session, protocol, name).into()),
        None => {
            Err(error("NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>"))
        }
    }
}

fn greet(session: &mut Session, protocol: Protocol, name: Option<Blob>) -> Reply {
    (session.protocol, session.name) = (protocol, name);
    let fields = [
        ("server", Reply::bulk("cellmesh")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(if protocol == Protocol::Resp3 { 3 } else { 2 })),
        ("id", Reply::count(session.id as usize)),
        ("mode", Reply::bulk(mode(session))),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ];
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
}

fn client_name(name: &[u8]) -> Result<Option<Blob>, Reply> {
    if !name.iter().all(u8::is_ascii_graphic) || name.len() > 1024 {
        return Err(error("ERR Client names cannot contain spaces, newlines or special characters."));
    }
    Ok((!name.is_empty()).then(|| name.into()))
}

pub(super) fn client(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let directory = &session.service.directory;
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("id", []) => Reply::count(session.id as usize),
        ("getname", []) => session.name.clone().into(),
        ("setname", [name]) => {
            session.name = client_name(name)?;
            Reply::OK
        }
        ("setinfo", [option, value]) => {
            let value = as_text(client_name(value)?.as_ref());
            match &*keyword(option) {
                "lib-name" => {
                    session.note_library(value.as_ref());
                    session.listing.update(|line| line.library = value);
                }
                "lib-ver" => session.listing.update(|line| line.library_version = value),
                _ => return Err(Reply::error(format!("ERR Unrecognized option '{}'", quoted(option)))),
            }
            Reply::OK
        }
        // Libraries send these when they connect. They change nothing here.
        ("no-evict" | "no-touch", [_]) | ("capa", [_, ..]) => Reply::OK,
        ("kill", filters @ [_, ..]) => return super::kill::kill(session, filters),
        ("info", []) => Reply::Text(directory.line(session.id).iter().join("")),
        ("list", []) => Reply::Text(directory.lines().iter().join("")),
        ("list", [word, kind]) if keyword(word) == "type" => {
            let is_subscriber = is_subscriber_type(kind)?;
            Reply::Text(directory.lines().iter().filter(|line| Some(line.is_subscriber) == is_subscriber).join(""))
        }
        ("list", [word, ids @ ..]) if keyword(word) == "id" && !ids.is_empty() => {
            let ids: Vec<_> = ids.iter().map(|id| parse_integer(id).ok_or(SYNTAX)).try_collect()?;
            Reply::Text(ids.into_iter().unique().filter_map(|id| directory.line(id.try_into().ok()?)).join(""))
        }
        _ => return Err(unknown_subcommand("CLIENT", args[0])),
    };
    Ok(reply.into())
}

/// Whether clients of this type are subscribers, if a cell has any.
pub(super) fn is_subscriber_type(kind: &[u8]) -> Result<Option<bool>, Reply> {
    match &*keyword(kind) {
        "normal" => Ok(Some(false)),
        "pubsub" => Ok(Some(true)),
        "master" | "primary" | "replica" | "slave" => Ok(None),
        _ => Err(Reply::error(format!("ERR Unknown client type '{}'", quoted(kind)))),
    }
}

/// Brings what `CLIENT LIST` tells of a session up to date.
pub(super) fn update_listing(session: &Session) {
    session.listing.update(|line| {
        line.name = as_text(session.name.as_ref());
        session.user.iter().for_each(|user| line.user.clone_from(&user.name));
        line.is_resp3 = session.protocol == Protocol::Resp3;
        line.is_subscriber = !session.subscriptions.is_empty();
    });
}

fn as_text(name: Option<&Blob>) -> String {
    name.map(|name| String::from_utf8_lossy(name).into_owned()).unwrap_or_default()
}
