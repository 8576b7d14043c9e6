//! Keys that begin with one large number, so that any read shows whether they were wiped.
//!
//! Most are counters that every core cell adds to. The others are never written again, so nothing could hide their loss.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Client, Reply, ReplyExt, command, render};
use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use tokio::time::interval;

use crate::checker::Promise;
use crate::keys::Tag;
use crate::rounds::Suite;

const SEED: i64 = 1_000_000_000;
const KEYS: usize = 1000;
const WRITTEN_ONCE_ONE_IN: usize = 5;
/// At each core cell. The first adds to counters, and the others read.
const CONNECTIONS: usize = 20;
const PIPELINE_DEPTH: usize = 20;
const PIPELINE_GAP: Duration = Duration::from_millis(100);

pub struct Seeded(Vec<Count>);

struct Count {
    key: String,
    /// The increments that were sent and not refused, and those of them that were confirmed.
    sent: AtomicI64,
    saved: AtomicI64,
}

impl Seeded {
    pub async fn write(suite: &Suite, tag: Tag) -> Result<Self> {
        let keys = (0..KEYS).map(|number| format!("{tag}:faults:seeded:{}:{number}", suite.now().as_secs()));
        let counts = keys.map(|key| Count { key, sent: 0.into(), saved: 0.into() }).collect_vec();
        let writes = counts.iter().map(|count| command!["SET", count.key, SEED]).collect_vec();
        let replies = suite.connect(suite.cells.len() - 1).await?.pipeline(&writes).await?;
        replies.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
        Ok(Self(counts))
    }

    /// Every replica must have the seeds by now.
    pub async fn use_during(&self, suite: &Suite, work: impl Future<Output = Result<()>>) -> Result<()> {
        let is_over = AtomicBool::new(false);
        let run = async |(cell, connection): (usize, usize)| {
            let (mut client, mut turns) = (None, interval(PIPELINE_GAP));
            while !is_over.load(Relaxed) {
                turns.tick().await;
                // A cell closes a session that cannot go on.
                let open = if client.is_some() { client.take() } else { suite.connect(cell).await.ok() };
                if let Some(mut open) = open {
                    client = self.send(suite, (cell, &mut open), connection == 0).await.ok().map(|()| open);
                }
            }
        };
        let load = join_all((0..suite.options.core.into()).cartesian_product(0..CONNECTIONS).map(run));
        let work = async {
            let outcome = work.await;
            is_over.store(true, Relaxed);
            outcome
        };
        tokio::join!(work, load).0
    }

    async fn send(&self, suite: &Suite, (cell, client): (usize, &mut Client), adds: bool) -> Result<()> {
        let numbers = std::iter::repeat_with(|| rand::random_range(0..KEYS));
        let numbers = numbers.filter(|number| !adds || number % WRITTEN_ONCE_ONE_IN > 0).take(PIPELINE_DEPTH);
        let counts = numbers.map(|number| &self.0[number]).collect_vec();
        counts.iter().for_each(|count| _ = count.sent.fetch_add(adds.into(), Relaxed));
        let commands = counts.iter().map(|count| command![if adds { "INCR" } else { "GET" }, count.key]);
        for (count, reply) in counts.iter().zip(client.pipeline(&commands.collect_vec()).await?) {
            match reply.error_code() {
                Some("UNCERTAIN") => {}
                Some(_) => _ = count.sent.fetch_sub(adds.into(), Relaxed),
                None => {
                    count.saved.fetch_add(adds.into(), Relaxed);
                    suite.tally("uses of seeded keys");
                    if !reply.number().is_ok_and(|value| value >= SEED) {
                        let (key, now, name) = (&count.key, suite.now(), &suite.cells[cell].name);
                        let words = format!("{key} lacks its seed, {now:.3?} at {name}: {}", render(&reply));
                        suite.note_breach((Promise::SavedWritesSurvive, words));
                    }
                }
            }
        }
        Ok(())
    }

    /// Every cell must come to show each key with its seed and its increments.
    pub async fn check(&self, suite: &Suite) {
        let reads = self.0.iter().map(|count| command!["GET", count.key]).collect_vec();
        let read = async |cell| suite.connect_caught_up(cell).await?.pipeline(&reads).await;
        let check = async || {
            let shown = try_join_all((0..suite.cells.len()).map(read)).await?;
            let judge = |(number, count): (usize, &Count)| {
                let replies = shown.iter().map(|replies| &replies[number]);
                let promise = count.broken_by(replies.clone())?;
                let views = replies.map(render).zip(suite.cells.iter().map(|cell| &cell.name)).into_group_map();
                let views = views.iter().map(|(value, cells)| format!("{value} at {}", cells.iter().join(" ")));
                let [least, most] = count.bounds();
                Some((promise, format!("{} is not {least} to {most} everywhere: {}", count.key, views.format("; "))))
            };
            Ok(self.0.iter().enumerate().filter_map(judge).collect())
        };
        let breaches = suite.insist(suite.now() + suite.options.patience, check).await;
        breaches.into_iter().for_each(|breach| suite.note_breach(breach));
    }
}

impl Count {
    fn bounds(&self) -> [i64; 2] {
        [&self.saved, &self.sent].map(|increments| SEED + increments.load(Relaxed))
    }

    fn broken_by<'a>(&self, mut replies: impl Iterator<Item = &'a Reply> + Clone) -> Option<Promise> {
        let ([least, most], values) = (self.bounds(), replies.clone().map(|reply| reply.number().unwrap_or(0)));
        if values.clone().any(|value| value < least) {
            Some(Promise::SavedWritesSurvive)
        } else if values.clone().any(|value| value > most) {
            Some(Promise::IncrementsCountOnce)
        } else {
            (!replies.all_equal()).then_some(Promise::ReplicasAgree)
        }
    }
}
