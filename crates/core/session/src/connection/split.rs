//! Commands over several map ranges: cut into jobs, whose replies are joined again.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Position};
use cellmesh_resp::{Protocol, Reply, parse_reply};
use cellmesh_types::Command;
use itertools::Itertools;

use super::ReadMode;
use super::replies::Part;
use crate::forward::{Failure, Goal, Job, decode_value};
use crate::work::{Executor, Work};

/// How the replies of a command's jobs make its own.
pub(crate) enum Join {
    Single,
    /// An array. For each of its elements, the job whose array has it.
    Interleave(Vec<usize>),
    /// The sum of integers.
    Sum {
        is_write: bool,
    },
    /// `OK` if all are.
    AllWritten,
    OnCopies(Box<Copied>),
}

/// A read that needs its keys together. Each job brings copies of some.
pub(crate) struct Copied {
    pub command: &'static Command,
    pub args: Vec<Blob>,
    /// For each key, the job that has it.
    pub sources: Vec<usize>,
    pub executor: Arc<Executor>,
}

impl Copied {
    fn run(&self, parts: impl Iterator<Item = Part>) -> Result<Reply, Failure> {
        let mut parts: Vec<_> = parts.map(|part| decode_value(&part?).map(Vec::into_iter)).try_collect()?;
        let copies = self.sources.iter().map(|source| parts[*source].next()).collect::<Option<_>>();
        let copies = copies.ok_or_else(|| "ERR another cell's answer lacks a key".to_owned())?;
        let reply = self.command.run_on_copies(&self.args.iter().map(Blob::as_ref).collect_vec(), copies);
        Ok(if reply.wire_bytes() > self.executor.config.reply_bytes_max {
            self.executor.oversized(false)
        } else {
            reply
        })
    }
}

pub(super) struct Split {
    pub jobs: Vec<Job>,
    pub join: Join,
}

/// Names the job that a key belongs to. A read takes all the keys that this cell serves in one, or it could show half of a
/// transaction that runs here.
pub(super) type Share = Option<usize>;

impl Split {
    /// A read such as `EDGE.PATH`, on copies of its distinct keys.
    pub fn on_copies(mut read: Copied, keys: &[&[u8]], mode: ReadMode, share_of: impl Fn(Position) -> Share) -> Self {
        let (mut job_of_share, mut parts) = (BTreeMap::new(), Vec::<Vec<Blob>>::new());
        for &key in keys {
            let index = *job_of_share.entry(share_of(Position::of(key))).or_insert(parts.len());
            parts.resize_with(job_of_share.len(), Vec::new);
            parts[index].push(key.into());
            read.sources.push(index);
        }
        let job = |keys: Vec<Blob>| {
            let positions = keys.iter().map(|key| Position::of(key)).collect();
            Job { work: Work::Copy(keys, mode), positions, is_write: false, goal: Goal::Run }
        };
        Self { jobs: parts.into_iter().map(job).collect(), join: Join::OnCopies(Box::new(read)) }
    }

    /// The command in parts, unless it needs its keys together.
    pub fn of(command: &Command, args: &[&[u8]], mode: ReadMode, share_of: impl Fn(Position) -> Share) -> Option<Self> {
        // How many arguments go with each key, and how many at the end go with all.
        let (group_length, shared_length, mut join) = match command.name {
            "mget" => (1, 0, Join::Interleave(Vec::new())),
            "json.mget" => (1, 1, Join::Interleave(Vec::new())),
            "del" | "unlink" | "exists" | "touch" => (1, 0, Join::Sum { is_write: command.is_write }),
            "mset" => (2, 0, Join::AllWritten),
            _ => return None,
        };
        let (groups, shared) = args[1..].split_at(args.len() - 1 - shared_length);
        // A key with no value makes the whole command an error, which any one replica can give.
        let groups =
            if groups.len() % group_length == 0 { groups.chunks(group_length) } else { groups.chunks(groups.len()) };
        let (mut job_of_share, mut parts) = (BTreeMap::new(), Vec::new());
        for group in groups {
            let position = Position::of(group[0]);
            let index = *job_of_share.entry(share_of(position)).or_insert_with(|| {
                parts.push((vec![args[0]], Vec::new()));
                parts.len() - 1
            });
            parts[index].0.extend_from_slice(if group.len() == group_length { group } else { &group[..1] });
            parts[index].1.push(position);
            if let Join::Interleave(sources) = &mut join {
                sources.push(index);
            }
        }
        let jobs = parts.into_iter().map(|(mut args, positions)| {
            args.extend_from_slice(shared);
            let work = Work::of_command(command, &args, mode);
            Job { work, positions: positions.into(), is_write: command.is_write, goal: Goal::Run }
        });
        Some(Self { jobs: jobs.collect(), join })
    }
}

impl Join {
    pub(super) fn write(self, mut parts: impl Iterator<Item = Part>, protocol: Protocol, out: &mut Vec<u8>) {
        match self {
            Self::Single => match parts.next().expect("a reply has a part") {
                Ok(reply) => out.extend_from_slice(&reply),
                Err(failure) => Reply::from(failure).write(protocol, out),
            },
            Self::OnCopies(read) => read.run(parts).unwrap_or_else(Reply::from).write(protocol, out),
            _ => self.combine(parts.map(decode).collect()).write(protocol, out),
        }
    }

    fn combine(self, replies: Vec<Reply>) -> Reply {
        if let Some(error) = replies.iter().find(|reply| reply.is_error()) {
            let is_write = matches!(self, Self::AllWritten | Self::Sum { is_write: true });
            let may_have_run = |reply: &Reply| !reply.is_error() || *reply == Failure::Uncertain.into();
            return match is_write && replies.iter().any(may_have_run) {
                true => {
                    Reply::error("UNCERTAIN the keys are on several cells, and not all of them confirmed the write")
                }
                false => error.clone(),
            };
        }
        match self {
            Self::Single | Self::OnCopies(_) | Self::AllWritten => Reply::OK,
            Self::Sum { .. } => replies.iter().filter_map(Reply::as_integer).fold(0, i64::saturating_add).into(),
            Self::Interleave(sources) => {
                let mut arrays = replies.iter().map(|reply| reply.as_list().unwrap_or_default().iter()).collect_vec();
                Reply::Array(sources.into_iter().map(|source| arrays[source].next().cloned().into()).collect())
            }
        }
    }
}

fn decode(part: Part) -> Reply {
    match part.map(|bytes| parse_reply(&bytes)) {
        Ok(Ok(Some((reply, _)))) => reply,
        Ok(_) => Failure::Uncertain.into(),
        Err(failure) => failure.into(),
    }
}
