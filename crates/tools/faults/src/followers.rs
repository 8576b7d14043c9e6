//! Consumers of `MESH CHANGES`, whose copies must end equal to the store.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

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

/// What a consumer last read in each key.
pub type Mirror = HashMap<Key, Elements>;

#[derive(Deserialize)]
struct Page {
    cursor: String,
    keys: Vec<String>,
    more: bool,
    rescan: Vec<IgnoredAny>,
}

impl Suite {
    /// Keeps its cursor when it has to connect again.
    pub async fn keep_following(self: Arc<Self>, cell: usize) {
        self.mirrors.lock().insert(cell, Mirror::new());
        let mut cursor = "0".to_owned();
        loop {
            _ = self.follow(cell, &mut cursor).await;
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn follow(&self, cell: usize, cursor: &mut String) -> Result<()> {
        let mut client = self.connect(cell).await?;
        loop {
            let page: Page = client.run(command!["MESH", "CHANGES", cursor]).await?.json()?;
            let mut keys = page.keys.iter().filter_map(|name| self.key_named(name)).filter(is_followed).collect_vec();
            if !page.rescan.is_empty() {
                self.tally("pages of changes that ask for a rescan");
                keys.extend(self.mirrors.lock()[&cell].keys());
            }
            let replies = client.pipeline(&keys.iter().map(|key| key.command(Action::Read)).collect_vec()).await?;
            for (key, reply) in keys.into_iter().zip(replies) {
                let Outcome::Read(shown) = outcome(key, Action::Read, &reply, false) else {
                    bail!("{key} was refused")
                };
                self.mirrors.lock().entry(cell).or_default().insert(key, shown.elements);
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
                let copy = mirror.get(key).copied().unwrap_or_default();
                if copy != shown.elements {
                    let (name, copy) = (&self.cells[*cell].name, each(copy).join(" "));
                    let words = format!("{key}: a consumer at {name} has [{copy}]: {}", settled.describe(&self.cells));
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
