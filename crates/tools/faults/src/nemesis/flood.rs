//! A round in which many clients ask one core cell for far more than it can do.

use std::time::Duration;

use anyhow::{Context, Result};
use cellmesh_harness::{Client, Reply, ReplyExt, command, render};
use futures_util::future::try_join_all;
use itertools::Itertools;

use super::{Fault, Nemesis};
use crate::checker::Promise;
use crate::history::Time;

const CONNECTIONS: usize = 32;
/// A search that finds nothing among so many members costs a cell far more than its client.
const MEMBERS: usize = 5000;
/// A pipeline has so many searches at first, each with an increment. That is doubled until some are refused.
const FIRST_DEPTH: usize = 64;
const DEPTH_MAX: usize = 8192;
/// The longest wait for a whole pipeline. A cell needs a second to find that it is overloaded.
const PIPELINE_BOUND: Duration = Duration::from_secs(5);

impl Nemesis<'_> {
    /// Goes on until `end`, and until the cell has refused something.
    pub(super) async fn flood(&self, end: Time) -> Result<()> {
        let tag = format!("{{flood-{}}}", self.suite.now().as_millis());
        let replicas = self.suite.connect(0).await?.locate(&tag).await?.replicas;
        let home = (0..self.suite.options.core.into()).find(|cell| replicas.iter().any(|it| it == self.name(*cell)));
        let cell = home.context("a key has no home")?;
        self.announce(Fault::Overload, self.name(cell));
        let mut clients = try_join_all((0..CONNECTIONS).map(|_| self.suite.connect(cell))).await?;
        clients[0].run((0..MEMBERS).fold(command!["SADD", tag], |it, member| it.with(member.to_string()))).await?;
        let (mut depth, mut counts, mut has_refused) = (FIRST_DEPTH, [0; CONNECTIONS], false);
        while self.suite.now() < end || (!has_refused && depth < DEPTH_MAX) {
            let pipelines = clients.iter_mut().zip(&mut counts).enumerate();
            let pipelines = pipelines.map(|(index, (client, count))| self.pour(client, (&tag, index), depth, count));
            let is_refused = try_join_all(pipelines).await?.contains(&true);
            (depth, has_refused) =
                (if is_refused { depth } else { DEPTH_MAX.min(depth * 2) }, has_refused || is_refused);
        }
        if !has_refused {
            self.suite
                .note_breach((Promise::RepliesComeInTime, format!("{} refused none of a flood", self.name(cell))));
        }
        for (index, client) in clients.iter_mut().enumerate() {
            self.pour(client, (&tag, index), 1, &mut counts[index]).await?;
        }
        Ok(())
    }

    /// Sends one pipeline, and returns whether any of it was refused. `count` is what the connection's counter must be.
    async fn pour(
        &self,
        client: &mut Client,
        (tag, index): (&str, usize),
        depth: usize,
        count: &mut i64,
    ) -> Result<bool> {
        let counter = format!("{tag}:{index}");
        let pair = [command!["SSCAN", tag, 0, "MATCH", "*none*", "COUNT", MEMBERS], command!["INCR", counter]];
        let (commands, sent) = (pair.iter().cycle().take(2 * depth).cloned().collect_vec(), self.suite.now());
        let replies = client.pipeline(&commands).await?;
        let note =
            |promise, what: &str| self.suite.note_breach((promise, format!("{counter}, sent at {sent:.3?}: {what}")));
        let waited = self.suite.now() - sent;
        if waited > PIPELINE_BOUND + self.suite.options.slack {
            note(Promise::RepliesComeInTime, &format!("{depth} searches took {waited:.1?}"));
        }
        for reply in replies.iter().skip(1).step_by(2).filter(|reply| !is_overload(reply)) {
            *count += 1;
            if *reply != Reply::Integer(*count) {
                note(Promise::RefusedMeansNotApplied, &format!("increment {count} gave {}", render(reply)));
                break;
            }
        }
        self.suite.tally("pipelines of a flood");
        Ok(replies.iter().any(is_overload))
    }
}

fn is_overload(reply: &Reply) -> bool {
    reply.error_code() == Some("OVERLOAD")
}
