//! A subscriber at each cell, which must hear of every change to any key or be closed.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use cellmesh_harness::{ReplyExt, render};
use itertools::Itertools;
use tokio::time::sleep;

use crate::checker::Promise;
use crate::history::{Event, Outcome, Source, Time};
use crate::keys::{Action, Key, each};
use crate::rounds::Suite;
use crate::session::RECONNECT_PAUSE;
use crate::settle::Breach;

const CHANNEL_PREFIX: &str = "__keyspace@0__:";

/// What one connection has heard.
pub struct Subscription {
    since: Time,
    /// By a key's name.
    last_heard: HashMap<String, Time>,
}

impl Suite {
    pub async fn keep_subscribed(self: Arc<Self>, cell: usize) {
        loop {
            _ = self.listen(cell).await;
            self.subscriptions.lock().remove(&cell);
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn listen(&self, cell: usize) -> Result<()> {
        let mut client = self.connect(cell).await?;
        client.run(format!("PSUBSCRIBE {CHANNEL_PREFIX}*")).await?;
        self.subscriptions.lock().insert(cell, Subscription { since: self.now(), last_heard: HashMap::new() });
        let (_requests, mut replies) = client.split();
        loop {
            let message = replies.next().await?;
            let [_, _, channel, _] = message.elements()? else { bail!("{}", render(&message)) };
            let name = channel.text()?.trim_start_matches(CHANNEL_PREFIX).to_owned();
            self.subscriptions.lock().entry(cell).and_modify(|own| _ = own.last_heard.insert(name, self.now()));
        }
    }

    /// For keys that have just settled.
    pub fn check_subscribers(&self, keys: &[Key]) -> Vec<Breach> {
        let (history, subscriptions) = (self.history.lock(), self.subscriptions.lock());
        let mut breaches = Vec::new();
        for key in keys {
            let Some(change) = history.get(key).and_then(|events| last_sure_change(events)) else { continue };
            for (cell, Subscription { since, last_heard }) in &*subscriptions {
                let (cell, heard) = (&self.cells[*cell], last_heard.get(&key.name()));
                if *since < change.sent && heard < Some(&change.sent) {
                    let (name, change) = (&cell.name, change.describe(&self.cells));
                    let words = format!("{key}: {name}, subscribed at {since:.3?}, last heard {heard:.3?}: {change}");
                    breaches.push((Promise::SubscribersHearOfChanges, words));
                }
            }
        }
        breaches
    }
}

/// Each element in which the last two settled reads differ came or went no earlier than the first write that could
/// have done that. This is the latest of those writes.
fn last_sure_change(events: &[Event]) -> Option<&Event> {
    let settled = events.iter().rev().filter(|event| event.source == Source::AllReplicas);
    let shown = settled.map(|event| if let Outcome::Read(shown) = event.outcome { shown.elements } else { 0 });
    let (now, before) = shown.chain([0]).next_tuple()?;
    let cause = |element| {
        let touched = if now >> element & 1 == 1 { Action::adds } else { Action::may_remove };
        let is_cause = |event: &&Event| event.possible_period().is_some() && touched(event.action) >> element & 1 == 1;
        // The end of a life is announced only when the key is deleted, which may be much later.
        let expires = || events.iter().any(|event| event.action == Action::Expire);
        events.iter().find(is_cause).filter(|_| now >> element & 1 == 1 || !expires())
    };
    each(now ^ before).filter_map(cause).max_by_key(|event| event.sent)
}
