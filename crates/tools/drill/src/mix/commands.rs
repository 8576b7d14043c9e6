//! The commands for the operations of the mix, and what their replies say.

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{Client, Command, Reply, ReplyExt, command};
use itertools::Itertools;

use super::document::{self, FIELDS};
use super::{Contents, Effect, Item, Key, MEMBERS_MAX, Model, Operation};

/// How many keys to read in one pipeline.
pub const BATCH_KEYS: usize = 256;
/// Edges start at this many hubs, and a graph is read hub by hub.
const HUBS: Item = 4;

impl Operation {
    pub fn command(&self) -> Command {
        use Effect::{Add, Assign, Remove};
        let key = self.key;
        let Some(item) = self.item else {
            return match self.effect {
                None => command!["JSON.GET", key],
                Some(Remove) => command!["DEL", key],
                Some(Assign(status) | Add(status)) => command!["JSON.SET", key, "$"].with(document::text(key, status)),
            };
        };
        let on_item = |name: &str| key.path(item).into_iter().fold(command![name, key], Command::with);
        match (key.model, self.effect) {
            (Model::Document, None) => on_item("JSON.GET"),
            (Model::Document, Some(Assign(value))) => on_item("JSON.SET").with(key.value_text(item, value)),
            (Model::Document, Some(Add(amount))) => on_item("JSON.NUMINCRBY").with(amount.to_string()),
            (Model::Document, Some(Remove)) => on_item("JSON.DEL"),
            (Model::Counter, None) => on_item("GET"),
            (Model::Counter, Some(Assign(value))) => command!["SET", key, value],
            (Model::Counter, Some(Add(amount))) => command!["INCRBY", key, amount],
            (Model::Counter, Some(Remove)) => on_item("DEL"),
            (Model::Set, None) => on_item("SISMEMBER"),
            (Model::Set, Some(Remove)) => on_item("SREM"),
            (Model::Set, Some(_)) => on_item("SADD"),
            (Model::Ranking, None) => on_item("ZSCORE"),
            (Model::Ranking, Some(Assign(score))) => command!["ZADD", key, score, member(item)],
            (Model::Ranking, Some(Add(amount))) => command!["ZINCRBY", key, amount, member(item)],
            (Model::Ranking, Some(Remove)) => on_item("ZREM"),
            (Model::Graph, None) => on_item("EDGE.GET"),
            (Model::Graph, Some(Assign(weight) | Add(weight))) => on_item("EDGE.ADD").with(weight.to_string()),
            (Model::Graph, Some(Remove)) => on_item("EDGE.DEL"),
        }
    }

    pub fn with_command(self) -> (Self, Command) {
        (self, self.command())
    }

    /// Whether `reply` says that this edit found no document, or no such field, to apply to.
    pub fn found_nothing_to_edit(&self, reply: &Reply) -> bool {
        let no_match = matches!(reply, Reply::Null) || reply.as_bytes() == Some(b"[]");
        self.key.model == Model::Document && self.item.is_some() && (no_match || reply.error_code() == Some("ERR"))
    }

    /// What the reply to this read shows.
    pub fn contents(&self, reply: &Reply) -> Result<Contents> {
        let Some(item) = self.item else { return self.key.contents(std::slice::from_ref(reply)) };
        let value = match (self.key.model, reply) {
            (_, Reply::Null | Reply::NullArray) | (Model::Set, Reply::Integer(0)) => return Ok(Contents::new()),
            (Model::Graph, _) => reply.elements()?.first().context("an edge has no weight")?.number()?,
            _ => reply.number()?,
        };
        Ok(Contents::from([(item, value)]))
    }
}

impl Key {
    /// The arguments that name an item inside this key.
    pub fn path(&self, item: Item) -> Vec<String> {
        match self.model {
            Model::Document => vec![format!("$.{}", FIELDS[usize::from(item)])],
            Model::Counter => Vec::new(),
            Model::Set | Model::Ranking => vec![member(item)],
            Model::Graph => vec![format!("hub-{}", item % HUBS), format!("camp-{item}")],
        }
    }

    /// The value of an item as a client writes it.
    pub fn value_text(&self, item: Item, value: i64) -> String {
        match self.model {
            Model::Document => document::field_text(*self, item, value),
            Model::Set => String::new(),
            _ => value.to_string(),
        }
    }

    /// The reads that together show the whole key.
    pub fn whole_reads(&self) -> Vec<Command> {
        match self.model {
            Model::Document => vec![command!["JSON.GET", self]],
            Model::Counter => vec![command!["GET", self]],
            Model::Set => vec![command!["SMEMBERS", self]],
            Model::Ranking => vec![command!["ZRANGE", self, 0, -1, "WITHSCORES"]],
            Model::Graph => (0..HUBS).map(|hub| command!["EDGE.OUT", self, format!("hub-{hub}")]).collect(),
        }
    }

    /// What the replies to [`Key::whole_reads`] show.
    pub fn contents(&self, replies: &[Reply]) -> Result<Contents> {
        let items: Vec<(Item, i64)> = match (self.model, replies) {
            (Model::Document | Model::Counter, [Reply::Null]) => Vec::new(),
            (Model::Document, [text]) => return document::contents(*self, text.text()?),
            (Model::Counter, [value]) => vec![(0, value.number()?)],
            (Model::Set, [members]) => {
                members.elements()?.iter().map(|name| item_named(name).map(|item| (item, 1))).try_collect()?
            }
            (Model::Ranking, [ranks]) => {
                let ranks: Vec<_> = ranks.elements()?.chunks(2).map(item_with_number).try_collect()?;
                ensure!(ranks.is_sorted_by_key(|(_, score)| score), "its members are not in order of score");
                ranks
            }
            (_, hubs) => {
                let edges: Vec<_> = hubs.iter().map(Reply::elements).try_collect()?;
                edges.into_iter().flatten().map(|edge| item_with_number(edge.elements()?)).try_collect()?
            }
        };
        ensure!(items.iter().map(|(item, _)| item).all_unique(), "it lists an item twice");
        Ok(items.into_iter().collect())
    }
}

/// Reads each of `keys` whole. The inner error is an error reply, or one that makes no sense.
pub async fn read_keys(client: &mut Client, keys: &[Key]) -> Result<Vec<Result<Contents>>> {
    let reads: Vec<_> = keys.iter().map(Key::whole_reads).collect();
    let mut replies = client.pipeline(&reads.concat()).await?.into_iter();
    let contents = |(key, reads): (&Key, &Vec<_>)| {
        let own = replies.by_ref().take(reads.len()).collect_vec();
        let own: Result<Vec<_>> = own.into_iter().map(Reply::accepted).collect();
        own.and_then(|own| key.contents(&own)).with_context(|| key.to_string())
    };
    Ok(keys.iter().zip(&reads).map(contents).collect())
}

fn member(item: Item) -> String {
    format!("member-{item}")
}

fn item_named(name: &Reply) -> Result<Item> {
    let name = name.text()?;
    let item = name.split_once('-').and_then(|(_, digits)| digits.parse().ok());
    item.filter(|item| *item < MEMBERS_MAX).with_context(|| format!("nobody wrote {name}"))
}

fn item_with_number(pair: &[Reply]) -> Result<(Item, i64)> {
    let [name, number] = pair else { bail!("expected a name and a number, got {pair:?}") };
    Ok((item_named(name)?, number.number()?))
}
