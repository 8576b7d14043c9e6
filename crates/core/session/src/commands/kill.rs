//! `CLIENT KILL`.

use cellmesh_resp::{Reply, parse_integer};

use super::client::is_subscriber_type;
use super::{SYNTAX, error, keyword, quoted};
use crate::connection::{Next, Session};

pub(super) fn kill(session: &mut Session, args: &[&[u8]]) -> Result<Next, Reply> {
    let (mut lines, mut spares_itself) = (session.service.directory.lines(), args.len() > 1);
    let filters = if let [address] = args { &[b"addr", *address][..] } else { args };
    let (filters, []) = filters.as_chunks() else { return Err(SYNTAX) };
    for [filter, value] in filters {
        match (&*keyword(filter), &*keyword(value)) {
            ("id", _) => {
                let id = parse_integer(value).filter(|id| *id > 0);
                let id = id.ok_or(error("ERR client-id should be greater than 0"))?;
                lines.retain(|line| line.id == id as u64);
            }
            ("addr", _) => lines.retain(|line| line.address.as_bytes() == *value),
            ("name", _) => lines.retain(|line| line.name.as_bytes() == *value),
            ("user", _) => {
                let users = &session.service.executor.users;
                if !users.accounts_in(&users.settings()).keys().any(|name| name.as_bytes() == *value) {
                    return Err(Reply::error(format!("ERR No such user '{}'", quoted(value))));
                }
                lines.retain(|line| line.user.as_bytes() == *value);
            }
            ("type", _) => {
                let is_subscriber = is_subscriber_type(value)?;
                lines.retain(|line| Some(line.is_subscriber) == is_subscriber);
            }
            ("skipme", answer @ ("yes" | "no")) => spares_itself = answer == "yes",
            _ => return Err(SYNTAX),
        }
    }
    lines.retain(|line| !(spares_itself && line.id == session.id));
    let reply = match args {
        [_] if lines.is_empty() => return Err(error("ERR No such client")),
        [_] => Reply::OK,
        _ => Reply::count(lines.len()),
    };
    lines.iter().filter(|line| line.id != session.id).for_each(|line| session.service.directory.kill(line.id));
    if lines.iter().any(|line| line.id == session.id) {
        session.close_with(&reply);
        return Ok(Next::Queued);
    }
    Ok(reply.into())
}
