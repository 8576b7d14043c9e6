//! The check after a round: every request of it, and then what every replica stores.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Client, Command, Reply, ReplyExt, Status, render};
use futures_util::future::try_join_all;
use itertools::Itertools;
use tokio::time::sleep;

use crate::checker::{Checker, Promise, Violation};
use crate::history::{Event, Outcome, Source, Time};
use crate::keys::{Action, Key, Model};
use crate::rounds::Suite;
use crate::session::outcome;

const BATCH_KEYS: usize = 512;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const LATER: Duration = Duration::from_secs(5);
const CONTEXT_EVENTS_MAX: usize = 8;

/// A broken promise, in words.
pub type Breach = (Promise, String);

impl Suite {
    /// Checks the requests to `keys`, which are all those used in the round that began at `began`.
    pub fn check_record(&self, keys: &[Key], began: Time) -> Vec<Breach> {
        let mut history = self.history.lock();
        let mut breaches = Vec::new();
        for key in keys {
            let events = history.entry(*key).or_default();
            // The sort is stable, so the requests of one pipeline stay in order.
            events.sort_by_key(|event| event.sent);
            self.check_service(*key, &events[events.partition_point(|event| event.sent < began)..]);
            breaches.extend(self.check_key(*key, events).err());
        }
        breaches
    }

    /// Tells a wrong answer that passes from one that lasts.
    pub async fn log_later_reads(&self, breaches: &[Breach]) -> Result<()> {
        sleep(LATER).await;
        let keys = breaches.iter().filter_map(|(_, words)| self.key_named(words.split(": ").next()?));
        let mut client = self.connect(0).await?;
        for key in keys.take(CONTEXT_EVENTS_MAX) {
            let reply = client.call(key.command(Action::Read)).await?;
            self.log(format_args!("{LATER:?} later, {key} gives {:?}", outcome(key, Action::Read, &reply, false)));
        }
        Ok(())
    }

    /// A late reply or a needless refusal leaves the data right, so the run goes on.
    fn check_service(&self, key: Key, events: &[Event]) {
        let checker = Checker { key, events, cells: &self.cells, conditions: &self.conditions.lock() };
        for event in events {
            if let Some(promise) = checker.check_service(event, self.options.slack) {
                let words = format!("{key}: {}, after {:.3?}", event.describe(&self.cells), event.waited);
                self.note_breach((promise, words));
            }
        }
    }

    /// Checks the transactions on those of `keys` that come in pairs.
    fn check_pairs(&self, keys: &[Key]) -> Vec<Breach> {
        let (history, conditions) = (self.history.lock(), self.conditions.lock());
        let check = |key: &Key| {
            let (events, receipt) = (history.get(key)?, history.get(&key.receipt())?);
            let checker = Checker { key: *key, events, cells: &self.cells, conditions: &conditions };
            checker.check_pair(receipt).err().map(|violation| self.explain(*key, events, &violation))
        };
        keys.iter().filter(|key| key.model == Model::Debit).filter_map(check).collect()
    }

    /// Waits until `deadline` for all replicas of each key to show one legal value, with one deadline and one list of
    /// conflicts, and records that value.
    pub async fn settle(&self, keys: Vec<Key>, deadline: Time) -> Vec<Breach> {
        let mut unsettled = keys.clone();
        let breaches = self.insist(deadline, async || self.try_settling(&mut unsettled).await).await;
        if !breaches.is_empty() {
            return breaches;
        }
        let unheard = self.insist(deadline, async || Ok(self.check_subscribers(&keys))).await;
        let unfollowed = self.insist(deadline, async || self.compare_mirrors(&keys).await).await;
        [self.check_pairs(&keys), unheard, unfollowed].concat()
    }

    /// A write that got `UNCERTAIN` may land after the replicas were read, so they are read again where a consumer differs.
    /// The new reading must be legal too.
    async fn compare_mirrors(&self, keys: &[Key]) -> Result<Vec<Breach>> {
        let mut differing = self.check_mirrors(keys).into_iter().map(|(key, _)| key).dedup().collect_vec();
        let unsettled = if differing.is_empty() { Vec::new() } else { self.try_settling(&mut differing).await? };
        Ok(unsettled.into_iter().chain(self.check_mirrors(keys).into_iter().map(|(_, breach)| breach)).collect())
    }

    /// Repeats a check of the replicas until it finds nothing, or `deadline` has passed.
    pub async fn insist(&self, deadline: Time, mut check: impl AsyncFnMut() -> Result<Vec<Breach>>) -> Vec<Breach> {
        loop {
            let breaches = match check().await {
                Ok(breaches) => breaches,
                Err(error) => vec![(Promise::ReplicasAgree, format!("{error:#}"))],
            };
            if breaches.is_empty() || self.now() > deadline {
                return breaches;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Leaves in `keys` those that are not right yet.
    async fn try_settling(&self, keys: &mut Vec<Key>) -> Result<Vec<Breach>> {
        let mut clients = try_join_all((0..self.cells.len()).map(|cell| self.connect_caught_up(cell))).await?;
        let (mut unsettled, mut breaches) = (Vec::new(), Vec::new());
        for batch in keys.chunks(BATCH_KEYS) {
            let locations = clients[0].locate_all(batch.iter().map(Key::name)).await?;
            let sent = self.now();
            let reads = clients.iter_mut().zip(&self.cells).map(async |(client, cell)| {
                let kept = batch.iter().zip(&locations).filter(|(_, location)| location.replicas.contains(&cell.name));
                let kept = kept.map(|(key, _)| *key).collect_vec();
                let commands = kept.iter().flat_map(|key| {
                    let [deadline, conflicts] = ["PEXPIRETIME", "MESH CONFLICTS"].map(Command::from);
                    // Listing a large collection's conflicts for each of its many keys would take too long.
                    let conflicts = if matches!(key.model, Model::Within(_)) { "TYPE".into() } else { conflicts };
                    [key.command(Action::Read), deadline.with(key.name()), conflicts.with(key.name())]
                });
                let replies = client.pipeline(&commands.collect_vec()).await?;
                let view = |(key, own): (Key, &[Reply])| {
                    let rest = own[1..].iter().map(render).join(" ");
                    (key, (&cell.name, (outcome(key, Action::Read, &own[0], false), rest)))
                };
                anyhow::Ok(kept.into_iter().zip(replies.chunks(3)).map(view).collect_vec())
            });
            let mut by_key = try_join_all(reads).await?.into_iter().flatten().into_group_map();
            for key in batch {
                let replicas: BTreeMap<_, _> =
                    by_key.remove(key).context("a key has no replica")?.into_iter().collect();
                let verdict = match replicas.values().all_equal_value() {
                    Ok((outcome @ Outcome::Read(_), _)) => {
                        let event = Event::new(Source::AllReplicas, Action::Read, sent..self.now(), outcome.clone());
                        self.record_if_legal(*key, event)
                    }
                    _ => {
                        let views =
                            replicas.iter().map(|(cell, (outcome, rest))| format!("{cell} {outcome} {rest:.300}"));
                        let views = views.format(", ");
                        Err((Promise::ReplicasAgree, format!("{key}: {views}")))
                    }
                };
                if let Err(breach) = verdict {
                    unsettled.push(*key);
                    breaches.push(breach);
                }
            }
        }
        *keys = unsettled;
        Ok(breaches)
    }

    pub async fn connect_caught_up(&self, cell: usize) -> Result<Client> {
        let mut client = self.connect(cell).await?;
        let status = client.run("MESH STATUS").await?;
        ensure!(status.json::<Status>()?.caught_up, "{} has not caught up: {}", self.cells[cell].name, render(&status));
        client.run("MESH READS LOCAL").await?;
        Ok(client)
    }

    fn record_if_legal(&self, key: Key, event: Event) -> Result<(), Breach> {
        let mut history = self.history.lock();
        let events = history.entry(key).or_default();
        events.push(event);
        self.check_key(key, events).inspect_err(|_| _ = events.pop())
    }

    fn check_key(&self, key: Key, events: &[Event]) -> Result<(), Breach> {
        let checker = Checker { key, events, cells: &self.cells, conditions: &self.conditions.lock() };
        checker.check().map_err(|violation| self.explain(key, events, &violation))
    }

    /// The request at fault, then the earlier ones that bear on it.
    fn explain(&self, key: Key, events: &[Event], violation: &Violation) -> Breach {
        let culprit = &events[violation.event];
        let bears_on_it = |event: &&Event| match event.action {
            Action::Add(element) | Action::Remove(element) => violation.elements >> element & 1 == 1,
            Action::Clear | Action::Expire | Action::Reset | Action::Prolong(_) => true,
            Action::Read => event.source == culprit.source || event.source == Source::AllReplicas,
        };
        let earlier = events[..violation.event].iter().filter(bears_on_it).tail(CONTEXT_EVENTS_MAX);
        let earlier = earlier.map(|event| format!("\n      after {}", event.describe(&self.cells))).join("");
        (violation.promise, format!("{key}: {}: {}{earlier}", culprit.describe(&self.cells), violation.detail))
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;
    use crate::Options;
    use crate::history::{Cell, Reads};
    use crate::keys::Tag;

    /// A lone cell, at which a counter's first increment lands after so many reads.
    async fn serve(listener: TcpListener, mut reads_left: usize) -> Result<()> {
        const STATUS: &str = r#"{"name":"c","map_version":1,"caught_up":true,"stale_reads":0,"backlog_bytes":0,
            "link_bytes_sent":0,"link_bytes_received":0}"#;
        loop {
            let (requests, mut replies) = listener.accept().await?.0.into_split();
            let mut words = BufReader::new(requests).lines();
            while let Some(word) = words.next_line().await? {
                let text = match &*word {
                    "STATUS" => STATUS,
                    "LOCATE" => r#"{"position":"0","slot":0,"replicas":["c"],"states":["active"]}"#,
                    "READS" | "PEXPIRETIME" | "CONFLICTS" => "",
                    "GET" if reads_left == 0 => "1",
                    "GET" => {
                        reads_left -= 1;
                        replies.write_all(b"$-1\r\n").await?;
                        continue;
                    }
                    _ => continue,
                };
                replies.write_all(format!("${}\r\n{text}\r\n", text.len()).as_bytes()).await?;
            }
        }
    }

    /// A write got `UNCERTAIN`, and a consumer has it.
    async fn broken_promises(reads_before_it_lands: usize) -> Result<Vec<Promise>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let cell = Cell { name: "c".into(), address: listener.local_addr()?.to_string(), holds: Vec::new() };
        tokio::spawn(serve(listener, reads_before_it_lands));
        let arguments = Options::augment_args(clap::Command::new("faults")).get_matches_from(["faults"]);
        let suite = Suite::new(Options::from_arg_matches(&arguments)?, vec![cell])?;
        let (key, element) = suite.next_element(Tag::Stock, crate::workload::PAIR_LANE.wrapping_add(1));
        let source = Source::Session { cell: 0, opened: Time::ZERO, reads: Reads::Merged };
        suite.record(key, Event::new(source, Action::Add(element), Time::ZERO..Time::ZERO, Outcome::Uncertain));
        suite.mirrors.lock().entry(0).or_default().copy = [(key, 1 << element)].into();
        // With no time left, each check is made once.
        Ok(suite.settle(vec![key], Time::ZERO).await.into_iter().map(|(promise, _)| promise).collect())
    }

    #[tokio::test]
    async fn a_consumer_may_have_a_write_that_landed_after_the_first_reading_but_none_that_never_did() -> Result<()> {
        assert_eq!(broken_promises(1).await?, []);
        assert_eq!(broken_promises(usize::MAX).await?, [Promise::FollowersEndEqual]);
        Ok(())
    }
}
