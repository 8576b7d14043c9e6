//! Large values that give a slow link much to carry, and that are read back as a bulk job would.

use anyhow::Result;
use cellmesh_harness::{Client, Reply, ReplyExt, command, render};
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;

use crate::checker::Promise;
use crate::history::Time;
use crate::rounds::Suite;

/// Compressed, they are 15 MB.
const VALUES: usize = 1000;
const VALUE_BYTES: usize = 20_000;
const PIPELINE_DEPTH: usize = 50;

/// Saved values, each of which begins with a stamp that earlier values of its key lack.
pub struct Ballast {
    keys: Vec<String>,
    stamp: String,
}

impl Ballast {
    pub async fn write(suite: &Suite, cell: usize, keys: impl Iterator<Item = String>) -> Result<Self> {
        let (stamp, mut saved) = (format!("{:?}:", suite.now()), Vec::<String>::new());
        let write = |key: String| {
            command!["SET", key, stamp.clone() + &Alphanumeric.sample_string(&mut rand::rng(), VALUE_BYTES)]
        };
        let mut client = suite.connect(cell).await?;
        for batch in keys.take(VALUES).collect_vec().chunks(PIPELINE_DEPTH) {
            let replies = match client.pipeline(&batch.iter().cloned().map(write).collect_vec()).await {
                Ok(replies) => replies,
                Err(error) => {
                    client = reconnect(suite, cell, &error).await?;
                    continue;
                }
            };
            // A refusal only shortens the backlog.
            saved.extend(batch.iter().zip(replies).filter(|(_, reply)| !reply.is_error()).map(|(key, _)| key.clone()));
        }
        Ok(Self { keys: saved, stamp })
    }

    /// For a time when default reads owe all of it. Each must show its value or be refused.
    pub async fn read_until(&self, suite: &Suite, cell: usize, end: Time) -> Result<()> {
        let mut client = suite.connect(cell).await?;
        while suite.now() < end {
            let keys = self.keys.sample(&mut rand::rng(), PIPELINE_DEPTH / 10).collect_vec();
            let replies = client.pipeline(&keys.iter().map(|key| command!["GET", key]).collect_vec()).await?;
            for (key, reply) in keys.into_iter().zip(replies) {
                if !matches!(reply.error_code(), Some("BEHIND" | "OVERLOAD")) {
                    self.judge(suite, cell, key, &reply, Promise::ReadsAreFresh);
                }
            }
        }
        Ok(())
    }

    /// For a time when every home has all of it.
    pub async fn read_all(&self, suite: &Suite, cell: usize) -> Result<()> {
        let mut client = suite.connect(cell).await?;
        client.run("MESH READS LOCAL").await?;
        for key in &self.keys {
            match client.call(command!["GET", key]).await {
                Ok(reply) => self.judge(suite, cell, key, &reply, Promise::SavedWritesSurvive),
                Err(error) => {
                    client = reconnect(suite, cell, &error).await?;
                    client.run("MESH READS LOCAL").await?;
                }
            }
        }
        Ok(())
    }

    fn judge(&self, suite: &Suite, cell: usize, key: &str, reply: &Reply, promise: Promise) {
        suite.tally("reads of large values");
        if !reply.text().is_ok_and(|value| value.starts_with(&self.stamp)) {
            let (now, name, stamp) = (suite.now(), &suite.cells[cell].name, &self.stamp);
            suite.note_breach((promise, format!("{key}, saved at {stamp} {now:.3?} at {name}: {:.60}", render(reply))));
        }
    }
}

/// A broken connection fails the run. But the round goes on, since a cell that has lost writes closes its connections,
/// and only the round's checks can name that cause.
async fn reconnect(suite: &Suite, cell: usize, error: &anyhow::Error) -> Result<Client> {
    let (now, name) = (suite.now(), &suite.cells[cell].name);
    suite.note_breach((Promise::RequestsAreAnswered, format!("large values, {now:.3?} at {name}: {error:#}")));
    suite.connect(cell).await
}
