//! Clients at every cell write documents and query them. An answer must be what reading every key and filtering would give.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Command, Reply, ReplyExt, command, render};
use futures_util::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::sleep;

use crate::checker::Promise;
use crate::history::Time;
use crate::keys::Tag;
use crate::rounds::Suite;
use crate::session::RECONNECT_PAUSE;
use crate::settle::Breach;

/// The index's name, and its keys' prefix.
const INDEX: &str = "faults-lot";
const KEYS_PER_TAG: usize = 4;
const KILOGRAMS_MAX: i64 = 100;
const PAUSE: Duration = Duration::from_millis(150);

/// Keys with their weights.
type Hits = BTreeMap<String, i64>;

/// One round's documents. Each has an owner: one connection, or the round if all cells write it.
pub struct Lots {
    round: String,
    names: Mutex<BTreeSet<String>>,
}

/// A merge may leave only a part of one.
#[derive(Deserialize)]
struct Lot {
    round: Option<String>,
    kg: Option<i64>,
}

fn new_name() -> String {
    format!("n{:x}", rand::random::<u64>())
}

fn some_weights() -> RangeInclusive<i64> {
    let low = rand::random_range(0..KILOGRAMS_MAX / 2);
    low..=low + KILOGRAMS_MAX / 2
}

fn search(condition: &str, weights: &RangeInclusive<i64>) -> Command {
    let query = format!("{condition} @kg:[{} {}]", weights.start(), weights.end());
    command!["FT.SEARCH", INDEX, query, "RETURN", 1, "kg", "SORTBY", "kg", "LIMIT", 0, 100_000]
}

fn hits(reply: &Reply) -> Result<Hits> {
    let (count, rows) = reply.elements()?.split_first().context("an answer has no count")?;
    let hit = |(key, fields): (&Reply, &Reply)| {
        anyhow::Ok((render(key), fields.elements()?.get(1).context("a hit has no weight")?.number()?))
    };
    let rows: Vec<_> = rows.iter().tuples().map(hit).try_collect()?;
    let is_sound = rows.is_sorted_by_key(|(_, weight)| *weight) && rows.iter().map(|(key, _)| key).all_unique();
    ensure!(is_sound && count.number()? == rows.len() as i64, "an answer is {}", render(reply));
    Ok(Hits::from_iter(rows))
}

impl Lots {
    pub fn for_round() -> Self {
        Self { round: new_name(), names: Mutex::default() }
    }

    /// A random write, with its key, its tag, and the weight that it leaves if its owner is one connection.
    fn write(&self, owner: &str) -> (Command, String, Tag, Option<i64>) {
        let (tag, kg) = (Tag::COMMON[rand::random_range(..Tag::COMMON.len())], rand::random_range(0..=KILOGRAMS_MAX));
        let key = format!("{INDEX}:{tag}:{owner}:{}", rand::random_range(..KEYS_PER_TAG));
        self.names.lock().insert(key.clone());
        let document = format!(r#"{{"round":"{}","owner":"{owner}","kg":{kg}}}"#, self.round);
        let (command, left) = match rand::random_range(0..8) {
            0 => (command!["DEL", key], None),
            1 if owner == self.round => (command!["PEXPIRE", key, 3000], None),
            2 if owner == self.round => (command!["JSON.NUMINCRBY", key, "$.kg", 3], None),
            3 if owner == self.round => (command!["JSON.SET", key, "$.kg", kg], None),
            _ => (command!["JSON.SET", key, "$", document], Some(kg)),
        };
        (command, key, tag, left)
    }
}

impl Suite {
    pub async fn create_index(&self) -> Result<()> {
        let fields = "$.round AS round TAG $.owner AS owner TAG $.kg AS kg NUMERIC SORTABLE";
        let create = format!("FT.CREATE {INDEX} ON JSON PREFIX 1 {INDEX}: SCHEMA {fields}");
        let reply = render(&self.connect(0).await?.call(create).await?);
        ensure!(reply == "OK" || reply.contains("already exists"), "cannot create an index: {reply}");
        Ok(())
    }

    pub async fn query_lots(&self, lots: &Lots) {
        let keep_asking = async |cell| {
            while self.is_loading.load(Relaxed) {
                _ = self.query_at(cell, lots).await;
                sleep(RECONNECT_PAUSE).await;
            }
        };
        join_all((0..self.cells.len()).map(keep_asking)).await;
    }

    /// A connection knows what its own documents are, until a write to one gets no sure answer.
    async fn query_at(&self, cell: usize, lots: &Lots) -> Result<()> {
        let (mut client, owner, holds) = (self.connect(cell).await?, new_name(), &self.cells[cell].holds);
        let (mut known, mut unknown) = (BTreeMap::new(), BTreeSet::new());
        while self.is_loading.load(Relaxed) {
            sleep(PAUSE).await;
            client.call(lots.write(&lots.round).0).await?;
            let (write, key, tag, left) = lots.write(&owner);
            match client.call(write).await?.error_code() {
                None => _ = known.insert(key, (tag, left)),
                Some("UNCERTAIN") => _ = unknown.insert(key),
                Some(_) => {}
            }
            let (weights, is_held) = (some_weights(), !holds.is_empty() && rand::random());
            let query = search(&format!("@owner:{{{owner}}}"), &weights);
            let reply = client.call(if is_held { query.with("HELD") } else { query }).await?;
            if let Some("NOREPLICA" | "BEHIND" | "NOTREADY" | "OVERLOAD") = reply.error_code() {
                self.tally("refused queries");
                continue;
            }
            let is_right = hits(&reply).is_ok_and(|hits| {
                let mut sure = known.iter().filter(|(key, _)| !unknown.contains(*key));
                let is_open = |key, tag| is_held && !holds.contains(tag) && !hits.contains_key(key);
                hits.keys().all(|key| known.contains_key(key) || unknown.contains(key))
                    && sure.all(|(key, (tag, kg))| {
                        is_open(key, tag) || hits.get(key).copied() == kg.filter(|kg| weights.contains(kg))
                    })
            });
            self.tally("queries");
            if !is_right {
                let words = format!("{} gave {} for {weights:?} of {known:?}", self.cells[cell].name, render(&reply));
                self.log(format_args!("a query is wrong: {words}"));
                self.note_breach((Promise::QueriesMatchReads, words));
                break;
            }
        }
        Ok(())
    }

    /// Every cell's answers must match its reads.
    pub async fn check_lots(&self, lots: &Lots, deadline: Time) -> Vec<Breach> {
        let names = lots.names.lock().clone();
        let reads = names.iter().map(|name| command!["JSON.GET", name]).collect_vec();
        let ranges = [0..=i64::from(u32::MAX), some_weights()];
        let check = async || {
            let mut breaches = Vec::new();
            for (cell, weights) in (0..self.cells.len()).cartesian_product(&ranges) {
                let (mut client, mut due) = (self.connect(cell).await?, Hits::new());
                for (name, reply) in names.iter().zip(client.pipeline(&reads).await?) {
                    let lot = (reply != Reply::Null).then(|| reply.json::<Lot>()).transpose()?;
                    let kg =
                        lot.filter(|lot| lot.round.is_some()).and_then(|lot| lot.kg).filter(|kg| weights.contains(kg));
                    due.extend(kg.map(|kg| (name.clone(), kg)));
                }
                let found = hits(&client.run(search(&format!("@round:{{{}}}", lots.round), weights)).await?)?;
                let wrong = names.iter().chain(found.keys()).find(|name| found.get(*name) != due.get(*name));
                breaches.extend(wrong.map(|name| {
                    let (cell, found, due) = (&self.cells[cell].name, found.get(name), due.get(name));
                    (Promise::QueriesMatchReads, format!("{name}: at {cell} a query gives {found:?}, a read {due:?}"))
                }));
            }
            Ok(breaches)
        };
        self.insist(deadline, check).await
    }
}
