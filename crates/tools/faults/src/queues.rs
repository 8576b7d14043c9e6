//! Clients at every cell add jobs to streams and lists, and work them off. None may be lost, and no finished one may come back.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Client, Command, Reply, ReplyExt, command, render};
use futures_util::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::checker::Promise;
use crate::history::Time;
use crate::keys::Tag;
use crate::rounds::Suite;
use crate::session::RECONNECT_PAUSE;
use crate::settle::Breach;

const TAGS: [Tag; 3] = [Tag::Stock, Tag::Site(1), Tag::Depot(0)];
const PAUSE: Duration = Duration::from_millis(100);
const ALL: usize = 1_000_000;

/// One round's key.
pub struct Queue {
    name: String,
    is_stream: bool,
    ledger: Mutex<Ledger>,
}

/// A job is an entry's id, or an element.
#[derive(Default)]
struct Ledger {
    added: BTreeSet<String>,
    /// Those that were acknowledged or popped.
    finished: BTreeSet<String>,
    /// How many more may have been, by a command whose reply was lost.
    uncertain_count: usize,
}

fn items(reply: &Reply) -> &[Reply] {
    reply.as_list().unwrap_or_default()
}

/// The first word of each row.
fn ids(rows: &Reply) -> impl Iterator<Item = String> {
    items(rows).iter().filter_map(|row| items(row).first().map(render))
}

/// The ids in a reply to `XREADGROUP`.
fn given(reply: &Reply) -> Vec<String> {
    match reply {
        Reply::Map(streams) => streams.iter().flat_map(|(_, entries)| ids(entries)).collect(),
        _ => items(reply).iter().filter_map(|stream| items(stream).get(1)).flat_map(ids).collect(),
    }
}

impl Queue {
    pub fn for_round() -> Vec<Self> {
        let new = |(tag, is_stream)| Self {
            name: format!("{tag}:faults:queue:{:x}", rand::random::<u64>()),
            is_stream,
            ledger: Mutex::default(),
        };
        TAGS.into_iter().cartesian_product([true, false]).map(new).collect()
    }

    fn make_group(&self) -> Command {
        command!["XGROUP", "CREATE", self.name, "crew", 0, "MKSTREAM"]
    }

    fn read(&self, count: usize) -> Command {
        command!["XREADGROUP", "GROUP", "crew", "hand", "COUNT", count, "STREAMS", self.name, ">"]
    }

    /// The jobs that are not finished. The group is first given all that it lacks.
    async fn open_jobs(&self, client: &mut Client) -> Result<BTreeSet<String>> {
        if !self.is_stream {
            return Ok(items(&client.run(command!["LRANGE", self.name, 0, -1]).await?).iter().map(render).collect());
        }
        client.call(self.make_group()).await?;
        client.run(self.read(ALL)).await?;
        Ok(ids(&client.run(command!["XPENDING", self.name, "crew", "-", "+", ALL]).await?).collect())
    }
}

impl Suite {
    pub async fn work_queues(&self, queues: &[Queue]) {
        let keep_working = async |cell| {
            while self.is_loading.load(Relaxed) {
                _ = self.work_at(cell, queues).await;
                sleep(RECONNECT_PAUSE).await;
            }
        };
        join_all((0..self.cells.len()).map(keep_working)).await;
    }

    /// The reply, unless it is an error. `may_finish` has the queue of a command that finishes a job.
    async fn try_on_queue(
        &self,
        client: &mut Client,
        call: Command,
        may_finish: Option<&Queue>,
    ) -> Result<Option<Reply>> {
        let reply = client.call(call).await;
        match reply.as_ref().map(|reply| (reply, reply.error_code())) {
            Ok((_, None | Some("NOGROUP" | "BUSYGROUP" | "NOREPLICA" | "BEHIND" | "NOTREADY" | "OVERLOAD"))) => {}
            Ok((_, Some("UNCERTAIN"))) | Err(_) => {
                may_finish.iter().for_each(|it| it.ledger.lock().uncertain_count += 1)
            }
            Ok((reply, _)) => self.note_breach((Promise::RepliesMakeSense, format!("a queue: {}", render(reply)))),
        }
        Ok(Some(reply?).filter(|reply| !reply.is_error()))
    }

    async fn work_at(&self, cell: usize, queues: &[Queue]) -> Result<()> {
        let client = &mut self.connect(cell).await?;
        for queue in queues.iter().cycle().take_while(|_| self.is_loading.load(Relaxed)) {
            let Queue { name, is_stream, ledger } = queue;
            if rand::random_bool(0.6) {
                let job = format!("{:x}", rand::random::<u64>());
                let add =
                    if *is_stream { command!["XADD", name, "*", "job", job] } else { command!["RPUSH", name, job] };
                let reply = self.try_on_queue(client, add, None).await?;
                ledger.lock().added.extend(reply.map(|reply| if *is_stream { render(&reply) } else { job }));
            } else if let Some(job) = self.finish_one(client, queue).await? {
                ledger.lock().finished.insert(job);
                self.tally("jobs from queues");
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn finish_one(&self, client: &mut Client, queue: &Queue) -> Result<Option<String>> {
        if !queue.is_stream {
            let reply = self.try_on_queue(client, command!["BLPOP", queue.name, 0.05], Some(queue)).await?;
            return Ok(reply.and_then(|reply| items(&reply).get(1).map(render)));
        }
        self.try_on_queue(client, queue.make_group(), None).await?;
        let reply = self.try_on_queue(client, queue.read(1), None).await?;
        let Some(id) = reply.and_then(|reply| given(&reply).pop()) else { return Ok(None) };
        let reply = self.try_on_queue(client, command!["XACK", queue.name, "crew", id], Some(queue)).await?;
        Ok((reply == Some(Reply::Integer(1))).then_some(id))
    }

    /// A lost disk takes its last writes with it.
    pub async fn check_queues(&self, queues: &[Queue], began: Time, deadline: Time) -> Vec<Breach> {
        let is_recent = |(_, period): &(usize, Range<Time>)| period.end > began;
        if self.conditions.lock().lost_disks.iter().any(is_recent) {
            return Vec::new();
        }
        let check = async || {
            let mut breaches = Vec::new();
            for (queue, cell) in queues.iter().cartesian_product(0..self.cells.len()) {
                let open = queue.open_jobs(&mut self.connect(cell).await?).await?;
                let Ledger { added, finished, uncertain_count } = &*queue.ledger.lock();
                let lost = added.iter().filter(|job| !open.contains(*job) && !finished.contains(*job)).collect_vec();
                let back = open.intersection(finished).collect_vec();
                if lost.len() > *uncertain_count || !back.is_empty() {
                    let cell = &self.cells[cell].name;
                    let words = format!("{}: {cell} lacks {lost:?}, and has the finished {back:?}", queue.name);
                    breaches.push((Promise::QueuesKeepTheirJobs, words));
                }
            }
            Ok(breaches)
        };
        self.insist(deadline, check).await
    }
}
