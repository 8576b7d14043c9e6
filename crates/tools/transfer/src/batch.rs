//! Sending an import's rows, each with what its deadline needs.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::connection::{self, Connection, Request, request};
use crate::row::Kind;
use crate::write::{Life, Write};
use crate::{groups, own_ends};

pub(crate) const ROWS_MAX: usize = 2_000;
const BYTES_MAX: usize = 4 << 20;
/// A batch seldom takes this long. Keys that end later get their deadline back afterwards, if it did.
const SOON_MS: i64 = 10_000;

/// Rows that wait to be sent, each with its line.
#[derive(Default)]
pub(crate) struct Batch {
    rows: Vec<(u64, Write)>,
    row_count: usize,
    bytes: usize,
    /// How many rows of all batches were left out, because their deadline had passed.
    pub expired_count: u64,
}

impl Batch {
    pub fn add(&mut self, line: u64, write: Write) {
        self.bytes += write.request.iter().map(Vec::len).sum::<usize>();
        self.row_count += write.row_count();
        self.rows.push((line, write));
    }

    pub fn is_full(&self) -> bool {
        self.row_count >= ROWS_MAX || self.bytes >= BYTES_MAX
    }

    pub fn send(&mut self, connection: &mut dyn Connection) -> Result<()> {
        let mut rows = std::mem::take(&mut self.rows);
        (self.row_count, self.bytes) = (0, 0);
        let has_deadlines = rows.iter().any(|(_, write)| write.has_expired(i64::MAX));
        let now_ms = if has_deadlines { time_of(connection)? } else { 0 };
        self.expired_count += rows
            .extract_if(.., |(_, write)| write.has_expired(now_ms))
            .map(|(_, write)| groups::rows_of_file(&write) as u64)
            .sum::<u64>();
        let rows = own_ends::gather(rows);
        check_types(&rows, connection)?;
        let mut ends = ends_of_collections(&rows, connection)?;
        let (mut requests, mut last, mut at_risk) = (Vec::new(), None, HashMap::new());
        for (line, write) in rows {
            let key = write.key().to_vec();
            let is_like_the_last = last.replace((key.clone(), write.life)) == Some((key.clone(), write.life));
            let until = |deadline_ms: i64, condition: &[&[u8]]| {
                [request(&[b"PEXPIREAT", &key, deadline_ms.to_string().as_bytes()]), request(condition)].concat()
            };
            let atomic = |steps: [Request; 2]| [&[request(&[b"MULTI"])], &steps[..], &[request(&[b"EXEC"])]].concat();
            let end = ends.get(&key).copied().unwrap_or(End::Never);
            let end_after = match (write.life, end) {
                _ if write.request[0] == b"DEL" => End::Absent,
                (Life::AtLeast(deadline_ms), End::Absent) => End::At(deadline_ms),
                (Life::AtLeast(deadline_ms), End::At(end_ms)) => End::At(end_ms.min(deadline_ms)),
                _ => End::Never,
            };
            ends.insert(key.clone(), end_after);
            match (write.life, end_after) {
                (Life::AtLeast(deadline_ms), End::At(end_ms)) => {
                    at_risk.insert(key.clone(), (end_ms, (line, until(deadline_ms, &[b"NX"]))))
                }
                _ => at_risk.remove(&key),
            };
            let steps = match (write.life, end, end_after) {
                // Cut off between the two, it would pass for a live key that has no deadline.
                (Life::AtLeast(deadline_ms), End::Absent, _) => atomic([write.request, until(deadline_ms, &[])]),
                // So would a key that ends before this row has run.
                (Life::AtLeast(deadline_ms), _, End::At(end_ms)) if end_ms < now_ms + SOON_MS => {
                    [atomic([write.request, until(deadline_ms, &[b"NX"])]), vec![until(deadline_ms, &[b"GT"])]].concat()
                }
                (Life::Settled, ..) => vec![write.request],
                (Life::Own(_), ..) => unreachable!("such rows were gathered"),
                (Life::Endless | Life::AtLeast(_), ..) if is_like_the_last => vec![write.request],
                // In the other order, a deadline that passed between the two would take the row.
                (Life::Endless, ..) => vec![request(&[b"PERSIST", &key]), write.request],
                (Life::AtLeast(deadline_ms), ..) => vec![write.request, until(deadline_ms, &[b"GT"])],
                (Life::Until(deadline_ms), ..) if write.request[0] == b"SET" => {
                    vec![[write.request, request(&[b"PXAT", deadline_ms.to_string().as_bytes()])].concat()]
                }
                (Life::Until(deadline_ms), ..) => atomic([write.request, until(deadline_ms, &[])]),
            };
            requests.extend(steps.into_iter().map(|step| (line, step)));
        }
        send(connection, requests)?;
        if !at_risk.is_empty() {
            let ended = now_ms + SOON_MS..=time_of(connection)?;
            send(
                connection,
                at_risk.into_values().filter(|(end_ms, _)| ended.contains(end_ms)).map(|it| it.1).collect(),
            )?;
        }
        Ok(())
    }
}

/// The cell would refuse a row whose key has another type, and still run the commands for its deadline.
fn check_types(rows: &[(u64, Write)], connection: &mut dyn Connection) -> Result<()> {
    let timed = rows.iter().filter(|(_, write)| write.life != Life::Settled && write.needed_kind().is_some());
    let keys = timed.map(|(_, write)| write.key().to_vec()).unique().collect_vec();
    if keys.is_empty() {
        return Ok(());
    }
    // A write goes by what the cell has, and waits for no backlog.
    let [local, usual] = [&b"LOCAL"[..], b"MERGED"].map(|mode| request(&[b"MESH", b"READS", mode]));
    let questions = [local].into_iter().chain(keys.iter().map(|key| request(&[b"TYPE", key]))).chain([usual]);
    let replies = connection::send(connection, &questions.collect_vec())?;
    let kind_in = |reply: &Reply| Kind::parse(str::from_utf8(reply.as_bytes()?).ok()?);
    let mut types: HashMap<_, _> = keys.into_iter().zip(replies.into_iter().skip(1)).collect();
    let mut trials = Vec::new();
    for (line, write) in rows {
        if write.request[0] == b"DEL" {
            types.remove(write.key());
        }
        let Some((reply, needed)) = types.get(write.key()).zip(write.needed_kind()) else { continue };
        if let Reply::Error(text) = reply {
            // For a user who may only write, the row alone shows the type. But alone it would be without its deadline.
            ensure!(write.life == Life::Endless, "line {line}: a row with a deadline needs TYPE, which got: {text}");
            trials.push((*line, write.request.clone()));
            types.remove(write.key());
        } else if kind_in(reply).is_some_and(|kind| kind != needed) {
            bail!("line {line}: WRONGTYPE its key holds a value of another type");
        }
    }
    send(connection, trials).map(drop)
}

/// The earliest that a collection may end.
#[derive(Clone, Copy)]
enum End {
    Absent,
    Never,
    At(i64),
}

/// For the keys of the members with a deadline.
fn ends_of_collections(rows: &[(u64, Write)], connection: &mut dyn Connection) -> Result<HashMap<Vec<u8>, End>> {
    let members = rows.iter().filter(|(_, write)| matches!(write.life, Life::AtLeast(_)));
    let members = members.unique_by(|(_, write)| write.key()).collect_vec();
    let questions = members.iter().map(|(line, write)| (*line, request(&[b"PEXPIRETIME", write.key()])));
    let ends = send(connection, questions.collect())?.into_iter().map(|answer| match answer.as_integer() {
        Some(-2) => End::Absent,
        Some(end_ms @ 0..) => End::At(end_ms),
        _ => End::Never,
    });
    Ok(members.iter().map(|(_, write)| write.key().to_vec()).zip(ends).collect())
}

/// Deadlines go by the cell's clock.
pub(crate) fn time_of(connection: &mut dyn Connection) -> Result<i64> {
    let reply = connection.pipeline(&[request(&[b"TIME"])])?.remove(0);
    let number = |part: &Reply| str::from_utf8(part.as_bytes()?).ok()?.parse::<i64>().ok();
    let time = reply.as_list().into_iter().flatten().filter_map(number).collect_tuple();
    time.map(|(seconds, micros)| seconds * 1000 + micros / 1000).with_context(|| format!("TIME replied {reply:?}"))
}

/// Any error ends the import, and names its line.
fn send(connection: &mut dyn Connection, requests: Vec<(u64, Request)>) -> Result<Vec<Reply>> {
    let (lines, requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    let replies = connection::send(connection, &requests)?;
    // The commands of a user who may begin no transaction run one by one.
    let mut is_loose = false;
    for ((line, request), reply) in lines.into_iter().zip(&requests).zip(&replies) {
        if request[0] == b"MULTI" {
            is_loose = matches!(reply, Reply::Error(text) if text.starts_with("NOPERM"));
        }
        if is_loose && matches!(&*request[0], b"MULTI" | b"EXEC") {
            continue;
        }
        if let Reply::Error(text) = reply.as_list().and_then(<[Reply]>::first).unwrap_or(reply) {
            bail!("line {line}: {text}");
        }
    }
    Ok(replies)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cell with a hash at the key `taken`, whose user may only write.
    #[derive(Default)]
    struct BlindCell {
        writes: Vec<String>,
    }

    impl Connection for BlindCell {
        fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
            let answer = |request: &Request| match &*request[0] {
                b"TIME" => Reply::Array(vec![Reply::bulk("1"), Reply::bulk("0")]),
                b"MESH" | b"TYPE" => Reply::error("NOPERM".to_owned()),
                b"JSON.SET" if request[1] == b"taken" => Reply::error("WRONGTYPE".to_owned()),
                name => {
                    self.writes.push(String::from_utf8_lossy(name).into_owned());
                    Reply::Integer(1)
                }
            };
            Ok(requests.iter().map(answer).collect())
        }
    }

    #[test]
    fn a_user_who_may_not_ask_for_types_changes_no_deadline_of_another_type() {
        let import = |key: &[u8], life| {
            let (mut batch, mut cell) = (Batch::default(), BlindCell::default());
            batch.add(1, Write { request: request(&[b"JSON.SET", key, b"$", b"1"]), life });
            (batch.send(&mut cell).err().map(|error| error.to_string()), cell.writes.join(" "))
        };
        let refusal = "line 1: a row with a deadline needs TYPE, which got: NOPERM";
        assert_eq!(import(b"taken", Life::Until(5000)), (Some(refusal.into()), String::new()));
        assert_eq!(import(b"taken", Life::Endless), (Some("line 1: WRONGTYPE".into()), String::new()));
        assert_eq!(import(b"free", Life::Endless), (None, "JSON.SET PERSIST JSON.SET".into()));
    }

    /// A cell behind a backlog, whose user may begin no transaction.
    #[derive(Default)]
    struct Cell {
        reads_locally: bool,
        writes: Vec<String>,
    }

    impl Connection for Cell {
        fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>> {
            let answer = |request: &Request| match &*request[0] {
                b"TIME" => Ok(Reply::Array(vec![Reply::bulk("1"), Reply::bulk("0")])),
                b"MESH" => {
                    self.reads_locally = request[2] == b"LOCAL";
                    Ok(Reply::bulk("OK"))
                }
                b"TYPE" if self.reads_locally => Ok(Reply::bulk("none")),
                b"TYPE" => bail!("it would wait for the backlog"),
                b"MULTI" | b"EXEC" => Ok(Reply::error("NOPERM".to_owned())),
                name => {
                    self.writes.push(String::from_utf8_lossy(name).into_owned());
                    Ok(Reply::Integer(1))
                }
            };
            requests.iter().map(answer).collect()
        }
    }

    #[test]
    fn a_document_with_a_deadline_needs_no_backlog_and_no_right_to_transactions() -> Result<()> {
        let (mut batch, mut cell) = (Batch::default(), Cell::default());
        batch.add(1, Write { request: request(&[b"JSON.SET", b"k", b"$", b"1"]), life: Life::Until(5000) });
        batch.send(&mut cell)?;
        assert_eq!(cell.writes, ["JSON.SET", "PEXPIREAT"]);
        assert!(!cell.reads_locally);
        Ok(())
    }
}
