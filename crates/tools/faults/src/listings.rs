//! Scans of the large collections and of the whole keyspace, once writes have stopped.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use cellmesh_harness::{Client, Command, ReplyExt, command, render};
use futures_util::future::try_join_all;
use itertools::Itertools;

use crate::checker::Promise;
use crate::history::{Outcome, Source, Time};
use crate::keys::{Fate, Key, Large, Model, Tag};
use crate::rounds::Suite;
use crate::settle::Breach;

const PAGE_ENTRIES: usize = 2000;
/// The large collections under these tags start with many members, and soon pass the sizes at which cells store them
/// in another way, and read them ahead of a backlog as frames.
const PRELOADED_TAGS: [Tag; 2] = [Tag::Stock, Tag::Depot(0)];
const PRELOADED_MEMBERS: usize = 16_000;
const PRELOADED_PREFIX: &str = "first-";

impl Suite {
    /// `number` is that of any key of this run.
    pub async fn preload_large_collections(&self, number: u64) -> Result<()> {
        let mut client = self.connect(0).await?;
        for (tag, model) in PRELOADED_TAGS.into_iter().cartesian_product(Model::ALL) {
            let Model::Within(large) = model else { continue };
            let name = Key { tag, model, number }.name();
            let write = |index: usize| {
                let member = format!("{PRELOADED_PREFIX}{index}");
                match large {
                    Large::Set => command!["SADD", name, member],
                    Large::Hash => command!["HSET", name, member, index],
                    Large::Ranking => command!["ZADD", name, format!("-{}", index + 1), member],
                    Large::Graph => command!["EDGE.ADD", name, member, format!("port-{}", index % 100), index],
                }
            };
            let replies = client.pipeline(&(0..PRELOADED_MEMBERS).map(write).collect_vec()).await?;
            replies.into_iter().try_for_each(|reply| reply.accepted().map(drop))?;
        }
        Ok(())
    }

    /// Every replica of a large collection must list the same members, and count as many as it lists.
    pub async fn check_large_collections(&self, deadline: Time) -> Vec<Breach> {
        let large =
            |key: &Key| if let Model::Within(large) = key.model { Some((key.name(), (key.tag, large))) } else { None };
        let collections: BTreeMap<_, _> = self.history.lock().keys().filter_map(large).collect();
        let check = async || {
            let mut clients = try_join_all((0..self.cells.len()).map(|cell| self.connect_caught_up(cell))).await?;
            let mut breaches = Vec::new();
            for (name, (tag, large)) in &collections {
                let replicas = clients[0].locate(name).await?.replicas;
                let at_replicas = clients.iter_mut().zip(&self.cells).filter(|(_, cell)| replicas.contains(&cell.name));
                let views = try_join_all(at_replicas.map(|(client, _)| count_and_list(client, name, *large))).await?;
                let sizes = views.iter().map(|(count, members)| format!("counts {count} and lists {}", members.len()));
                let words = format!("{name}, at {replicas:?}: {}", sizes.format(", "));
                if views.iter().any(|(count, members)| *count != members.len()) {
                    breaches.push((Promise::ListingsAreComplete, words));
                } else if !views.iter().all_equal() {
                    breaches.push((Promise::ReplicasAgree, words));
                } else if PRELOADED_TAGS.contains(tag) && views.iter().any(|(_, members)| lacks_preloaded(members)) {
                    breaches.push((Promise::SavedWritesSurvive, words));
                }
            }
            Ok(breaches)
        };
        self.insist(deadline, check).await
    }

    /// `SCAN`, at the first cell and at the last, must list every key in which all replicas showed something.
    pub async fn check_scan(&self, deadline: Time) -> Vec<Breach> {
        let mut names = BTreeSet::new();
        for (key, events) in &*self.history.lock() {
            if let Some(last) = events.last().filter(|event| event.source == Source::AllReplicas)
                && matches!(last.outcome, Outcome::Read(shown) if shown.elements != 0)
                && key.fate() != Fate::Expires
            {
                names.insert(key.name());
            }
        }
        let check = async || {
            let mut breaches = Vec::new();
            for cell in [0, self.cells.len() - 1] {
                let listed = scan(&mut self.connect(cell).await?, &"SCAN".into(), 1).await?;
                let omission = |name| format!("SCAN at {} leaves out {name}", self.cells[cell].name);
                breaches.extend(names.difference(&listed).map(|name| (Promise::ListingsAreComplete, omission(name))));
            }
            Ok(breaches)
        };
        self.insist(deadline, check).await
    }
}

fn lacks_preloaded(members: &BTreeSet<String>) -> bool {
    members.iter().filter(|member| member.starts_with(PRELOADED_PREFIX)).count() != PRELOADED_MEMBERS
}

async fn count_and_list(client: &mut Client, name: &str, large: Large) -> Result<(usize, BTreeSet<String>)> {
    let (counting, scanning, width) = match large {
        Large::Set => ("SCARD", "SSCAN", 1),
        Large::Hash => ("HLEN", "HSCAN", 2),
        Large::Ranking => ("ZCARD", "ZSCAN", 2),
        Large::Graph => ("EDGE.COUNT", "EDGE.SCAN", 4),
    };
    let count = client.run(command![counting, name]).await?.number()?;
    Ok((count.try_into()?, scan(client, &command![scanning, name], width).await?))
}

/// Follows a cursor to its end. Each entry takes `width` places in a page.
async fn scan(client: &mut Client, start: &Command, width: usize) -> Result<BTreeSet<String>> {
    let (mut cursor, mut entries) = ("0".to_owned(), BTreeSet::new());
    loop {
        let reply = client.run(start.clone().followed_by(&command![cursor, "COUNT", PAGE_ENTRIES])).await?;
        let [next, page] = reply.elements()? else { bail!("{start:?} gave {:.100}", render(&reply)) };
        entries.extend(page.elements()?.chunks(width).map(|entry| entry.iter().map(render).join(" ")));
        cursor = render(next);
        if cursor == "0" {
            return Ok(entries);
        }
    }
}
