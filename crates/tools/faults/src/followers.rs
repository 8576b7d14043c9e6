//! Consumers of `MESH CHANGES`, whose copies must end equal to the store.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cellmesh_harness::{ReplyExt, command};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::sleep;

use crate::checker::Promise;
use crate::history::{Outcome, Source};
use crate::keys::{Action, Elements, Fate, Key, Model, each};
use crate::rounds::Suite;
use crate::session::{RECONNECT_PAUSE, outcome};
use crate::settle::Breach;

const PAGE_PAUSE: Duration = Duration::from_millis(500);

/// A consumer's copy, and what tells one that is stuck from one that has missed a change.
#[derive(Default)]
pub struct Mirror {
    /// What it last read in each key.
    pub copy: HashMap<Key, Elements>,
    last_page: Option<(Instant, String)>,
    last_error: Option<(Instant, String)>,
}

impl Mirror {
    fn describe(&self) -> String {
        let words = |last: &Option<(Instant, String)>| {
            last.as_ref().map_or("none".to_owned(), |(at, text)| format!("{:.1?} ago, {text}", at.elapsed()))
        };
        format!("its last page: {}; its last error: {}", words(&self.last_page), words(&self.last_error))
    }
}

#[derive(Deserialize)]
struct Page {
    cursor: String,
    keys: Vec<String>,
    more: bool,
    rescan: Vec<IgnoredAny>,
    unreached: Vec<IgnoredAny>,
}

impl Page {
    fn describe(&self) -> String {
        let (keys, rescan, unreached, more) = (self.keys.len(), self.rescan.len(), self.unreached.len(), self.more);
        format!("with {keys} keys, {rescan} ranges to rescan, {unreached} unreached, and more: {more}")
    }
}

impl Suite {
    /// Keeps its cursor when it has to connect again. Like many real consumers, it reads all its keys for any rescan, and
    /// keeps the reads of a page that it gives up.
    pub async fn keep_following(self: Arc<Self>, cell: usize) {
        self.mirrors.lock().insert(cell, Mirror::default());
        let mut cursor = "0".to_owned();
        loop {
            if let Err(error) = self.follow(cell, &mut cursor).await {
                self.mirrors.lock().entry(cell).or_default().last_error = Some((Instant::now(), format!("{error:#}")));
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn follow(&self, cell: usize, cursor: &mut String) -> Result<()> {
        let mut client = self.connect(cell).await?;
        loop {
            let page: Page = client.run(command!["MESH", "CHANGES", cursor]).await?.json()?;
            self.mirrors.lock().entry(cell).or_default().last_page = Some((Instant::now(), page.describe()));
            let mut keys = page.keys.iter().filter_map(|name| self.key_named(name)).filter(is_followed).collect_vec();
            if !page.rescan.is_empty() {
                self.tally("pages of changes that ask for a rescan");
                keys.extend(self.mirrors.lock()[&cell].copy.keys());
            }
            let replies = client.pipeline(&keys.iter().map(|key| key.command(Action::Read)).collect_vec()).await?;
            for (key, reply) in keys.into_iter().zip(replies) {
                let Outcome::Read(shown) = outcome(key, Action::Read, &reply, false) else {
                    bail!("{key} got {reply:?}")
                };
                self.mirrors.lock().entry(cell).or_default().copy.insert(key, shown.elements);
                self.tally("reads of changed keys");
            }
            *cursor = page.cursor;
            if !page.more {
                sleep(PAGE_PAUSE).await;
            }
        }
    }

    /// For keys that have just settled. Each breach comes with its key.
    pub fn check_mirrors(&self, keys: &[Key]) -> Vec<(Key, Breach)> {
        let (history, mirrors) = (self.history.lock(), self.mirrors.lock());
        let mut breaches = Vec::new();
        for key in keys.iter().filter(|key| is_followed(key) && self.key_named(&key.name()).is_some()) {
            let Some(settled) = history[key].last().filter(|event| event.source == Source::AllReplicas) else {
                continue;
            };
            let Outcome::Read(shown) = settled.outcome else { continue };
            for (cell, mirror) in &*mirrors {
                let copy = mirror.copy.get(key).copied().unwrap_or_default();
                if copy != shown.elements {
                    let (name, copy) = (&self.cells[*cell].name, each(copy).join(" "));
                    let (settled, state) = (settled.describe(&self.cells), mirror.describe());
                    let words = format!("{key}: a consumer at {name} has [{copy}]: {settled}; {state}");
                    breaches.push((*key, (Promise::FollowersEndEqual, words)));
                }
            }
        }
        breaches
    }
}

/// The end of a life is listed only when the key is deleted, and a large collection stands for many keys.
fn is_followed(key: &Key) -> bool {
    key.fate() != Fate::Expires && !matches!(key.model, Model::Within(_))
}
