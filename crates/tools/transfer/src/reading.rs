//! Reading keys whole from a cell or a backup: their names, and each one's contents a page at a time.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::connection::{self, Connection, Request, request};
use crate::darkness::Darkness;
use crate::row::{Kind, Row};

pub(crate) const KEYS_PER_PAGE: usize = 200;
pub(crate) const FIRST_CURSOR: &[u8] = b"0";
/// A `STRICT` read may miss a write for this long for each link on its way.
const STRICT_PER_LINK: Duration = Duration::from_secs(5);
/// From a field cell to its home, by way of a third home to another, and on to a field cell.
const LINKS_MAX: usize = 4;

/// Waits until the connection shows every write to these keys that is in the cell's reach.
pub(crate) fn catch_up(connection: &mut dyn Connection, pattern: &str) -> Result<Darkness> {
    let greeting = connection.pipeline(&[request(&[b"HELLO"])])?.remove(0);
    let is_cluster_port = greeting.as_list().into_iter().flatten().any(|word| word.as_bytes() == Some(b"cluster"));
    ensure!(
        !is_cluster_port,
        "this is a port for cluster clients, which shows only some keys; use the cell's ordinary port"
    );
    ask(connection, &[request(&[b"MESH", b"READS", b"STRICT"])])?;
    let mut darkness = Darkness::default();
    let links = darkness.look(connection)?.map_or(LINKS_MAX, |others| others.min(LINKS_MAX));
    std::thread::sleep(STRICT_PER_LINK * links as u32);
    darkness.wait_for_backlogs(connection, pattern)?;
    Ok(darkness)
}

pub(crate) fn for_each_page_of_keys(
    connection: &mut dyn Connection,
    pattern: &str,
    mut take: impl FnMut(&mut dyn Connection, &[&[u8]]) -> Result<()>,
) -> Result<()> {
    let mut cursor = Some(FIRST_CURSOR.to_vec());
    while let Some(from) = cursor {
        let scan =
            request(&[b"SCAN", &from, b"MATCH", pattern.as_bytes(), b"COUNT", KEYS_PER_PAGE.to_string().as_bytes()]);
        let reply = ask(connection, &[scan])?.remove(0);
        let (next, keys) = page(&reply)?;
        take(connection, &keys.iter().filter_map(Reply::as_bytes).collect_vec())?;
        cursor = next;
    }
    Ok(())
}

pub(crate) fn read(key: &[u8], cursor: &[u8], count: usize) -> Request {
    request(&[b"KEY.READ", key, cursor, b"COUNT", count.to_string().as_bytes(), b"WITHENDS"])
}

/// A reply to [`read`].
pub(crate) struct State<'a> {
    pub blank: Row<'a>,
    pub deadline: &'a Reply,
    pub contents: &'a Reply,
    /// One for each row, unless they all end at the deadline.
    pub ends: &'a [Reply],
    /// The indexes of the rows whose value changes before its end.
    pub in_parts: &'a [Reply],
}

impl<'a> State<'a> {
    /// Gives nothing if the key does not exist.
    pub fn of(key: &'a [u8], reply: &'a Reply) -> Result<Option<Self>> {
        let Some(fields) = reply.as_list() else { return Ok(None) };
        let [kind, deadline, contents, ends, rest @ ..] = fields else {
            bail!("the cell is of an earlier release than this tool")
        };
        let name = String::from_utf8_lossy(kind.as_bytes().unwrap_or_default());
        let kind = Kind::parse(&name).with_context(|| format!("a key has the unknown type {name}"))?;
        let [ends, in_parts] = [Some(ends), rest.first()].map(|list| list.and_then(Reply::as_list).unwrap_or_default());
        Ok(Some(Self { blank: Row::blank(key, kind), deadline, contents, ends, in_parts }))
    }
}

/// The next cursor, unless the scan is over, and what was found.
pub(crate) fn page(reply: &Reply) -> Result<(Option<Vec<u8>>, &[Reply])> {
    let Some([Reply::Bulk(cursor), Reply::Array(items)]) = reply.as_list() else { bail!("a scan replied {reply:?}") };
    Ok(((**cursor != *FIRST_CURSOR).then(|| cursor.to_vec()), items))
}

/// Any error ends the job, because a result with keys missing would pass for a whole one.
pub(crate) fn ask(connection: &mut dyn Connection, requests: &[Request]) -> Result<Vec<Reply>> {
    ask_bearing(connection, requests, |_| false)
}

/// The same, but for the errors that the caller deals with.
pub(crate) fn ask_bearing(
    connection: &mut dyn Connection,
    requests: &[Request],
    is_borne: fn(&Reply) -> bool,
) -> Result<Vec<Reply>> {
    let replies = connection::send(connection, requests)?;
    for (request, reply) in requests.iter().zip(&replies).filter(|(_, reply)| !is_borne(reply)) {
        if let Reply::Error(text) = reply {
            let command = request.iter().take(2).map(|word| String::from_utf8_lossy(word)).join(" ");
            bail!("{command} failed: {text}");
        }
    }
    Ok(replies)
}

pub(crate) fn is_forbidden(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("NOPERM"))
}
