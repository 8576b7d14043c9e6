//! Sending an import's rows, each with what its deadline needs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::connection::{self, Connection, Request, request};
use crate::write::{Life, Write};

const ROWS_MAX: usize = 2_000;
const BYTES_MAX: usize = 4 << 20;

/// Rows that wait to be sent, each with its line.
#[derive(Default)]
pub(crate) struct Batch {
    rows: Vec<(u64, Write)>,
    bytes: usize,
    /// How many rows of all batches were left out, because their deadline had passed.
    pub expired_count: u64,
}

impl Batch {
    pub fn add(&mut self, line: u64, write: Write) {
        self.bytes += write.request.iter().map(Vec::len).sum::<usize>();
        self.rows.push((line, write));
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= ROWS_MAX || self.bytes >= BYTES_MAX
    }

    pub fn send(&mut self, connection: &mut dyn Connection) -> Result<()> {
        let mut rows = std::mem::take(&mut self.rows);
        self.bytes = 0;
        if rows.iter().any(|(_, write)| write.has_expired(i64::MAX)) {
            let now_ms = time_of(connection)?;
            self.expired_count += rows.extract_if(.., |(_, write)| write.has_expired(now_ms)).count() as u64;
        }
        let (mut requests, mut last, mut collections) = (Vec::new(), None, BTreeMap::<_, Collection>::new());
        for (line, write) in rows {
            let key = write.key().to_vec();
            let is_like_the_last = last.replace((key.clone(), write.life)) == Some((key.clone(), write.life));
            let lifetime = match write.life {
                Life::Settled => None,
                Life::Endless => (!is_like_the_last).then(|| request(&[b"PERSIST", &key])),
                Life::Until(deadline_ms) => Some(expire(&key, deadline_ms)),
                Life::AtLeast(deadline_ms) => {
                    let first = Collection { line, counter: write.counter(), members: 0, deadline_ms };
                    let collection = collections.entry(key.clone()).or_insert(first);
                    collection.members += 1;
                    collection.deadline_ms = collection.deadline_ms.max(deadline_ms);
                    (!is_like_the_last).then(|| [expire(&key, deadline_ms), request(&[b"GT"])].concat())
                }
            };
            if !matches!(write.life, Life::AtLeast(_)) {
                collections.remove(&key);
            }
            requests.extend([Some(write.request), lifetime].into_iter().flatten().map(|request| (line, request)));
        }
        send(connection, requests)?;
        give_first_deadlines(&collections, connection)
    }
}

/// The rows of one batch that add members with a deadline to one key.
struct Collection {
    line: u64,
    /// The command that counts the key's members.
    counter: &'static [u8],
    members: i64,
    deadline_ms: i64,
}

/// A collection with no deadline gets the file's unless it has other members. That also ends an import that was cut off.
fn give_first_deadlines(collections: &BTreeMap<Vec<u8>, Collection>, connection: &mut dyn Connection) -> Result<()> {
    let questions = collections.iter().map(|(key, it)| (it.line, request(&[it.counter, key])));
    let counted = collections.iter().zip(send(connection, questions.collect())?);
    let only_imported = counted.filter(|((_, it), count)| count.as_integer() <= Some(it.members));
    let lifetimes =
        only_imported.map(|((key, it), _)| (it.line, [expire(key, it.deadline_ms), request(&[b"NX"])].concat()));
    send(connection, lifetimes.collect()).map(drop)
}

fn expire(key: &[u8], deadline_ms: i64) -> Request {
    request(&[b"PEXPIREAT", key, deadline_ms.to_string().as_bytes()])
}

/// Deadlines go by the cell's clock.
fn time_of(connection: &mut dyn Connection) -> Result<i64> {
    let reply = connection.pipeline(&[request(&[b"TIME"])])?.remove(0);
    let number = |part: &Reply| str::from_utf8(part.as_bytes()?).ok()?.parse::<i64>().ok();
    let time = reply.as_list().into_iter().flatten().filter_map(number).collect_tuple();
    time.map(|(seconds, micros)| seconds * 1000 + micros / 1000).with_context(|| format!("TIME replied {reply:?}"))
}

/// Any error ends the import, and names its line.
fn send(connection: &mut dyn Connection, requests: Vec<(u64, Request)>) -> Result<Vec<Reply>> {
    let (lines, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    let replies = connection::send(connection, &requests)?;
    for (line, reply) in lines.into_iter().zip(&replies) {
        if let Reply::Error(text) = reply {
            bail!("line {line}: {text}");
        }
    }
    Ok(replies)
}
