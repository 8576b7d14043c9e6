//! Sending an import's rows, each with what its deadline needs.

use std::collections::HashSet;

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
        let mut absent = absent_collections(&rows, connection)?;
        let (mut requests, mut last) = (Vec::new(), None);
        for (line, write) in rows {
            let key = write.key().to_vec();
            let is_new = absent.remove(&key);
            if write.request[0] == b"DEL" {
                absent.insert(key.clone());
            }
            let is_like_the_last = last.replace((key.clone(), write.life)) == Some((key.clone(), write.life));
            let until = |deadline_ms: i64| request(&[b"PEXPIREAT", &key, deadline_ms.to_string().as_bytes()]);
            let steps = match write.life {
                // Cut off between the two, it would pass for a live key that has no deadline.
                Life::AtLeast(deadline_ms) if is_new => {
                    vec![request(&[b"MULTI"]), write.request, until(deadline_ms), request(&[b"EXEC"])]
                }
                Life::Settled => vec![write.request],
                Life::Endless | Life::AtLeast(_) if is_like_the_last => vec![write.request],
                Life::Endless => vec![write.request, request(&[b"PERSIST", &key])],
                Life::AtLeast(deadline_ms) => vec![write.request, [until(deadline_ms), request(&[b"GT"])].concat()],
                Life::Until(deadline_ms) => vec![write.request, until(deadline_ms)],
            };
            requests.extend(steps.into_iter().map(|step| (line, step)));
        }
        send(connection, requests).map(drop)
    }
}

/// The keys of the members with a deadline that do not exist yet.
fn absent_collections(rows: &[(u64, Write)], connection: &mut dyn Connection) -> Result<HashSet<Vec<u8>>> {
    let members = rows.iter().filter(|(_, write)| matches!(write.life, Life::AtLeast(_)));
    let members = members.unique_by(|(_, write)| write.key()).collect_vec();
    let questions = members.iter().map(|(line, write)| (*line, request(&[b"EXISTS", write.key()])));
    let answers = members.iter().zip(send(connection, questions.collect())?);
    Ok(answers.filter(|(_, count)| count.as_integer() == Some(0)).map(|((_, write), _)| write.key().to_vec()).collect())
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
        if let Reply::Error(text) = reply.as_list().and_then(<[Reply]>::first).unwrap_or(reply) {
            bail!("line {line}: {text}");
        }
    }
    Ok(replies)
}
