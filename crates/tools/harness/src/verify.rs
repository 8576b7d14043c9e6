//! Compares the replicas of a running cluster key by key, and names the keys that differ.
//!
//! A key that is being written may differ for a moment, so one counts only when some replica has stood still with
//! another value than the rest for as long as the caller allows.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_resp::Protocol;
use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Client, Command, Reply, ReplyExt, Slot, render};

const PAGE_SIZE: usize = 256;
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// With more keys than this in doubt, the scan stops.
const SUSPECTS_MAX: usize = 100_000;

/// The view of a cell that would pass a read on to another, as one does that is still filling.
const UNSERVED: &str = "not served there yet";
const HANDING_OVER: &str = "still handing it over";

type Key = Vec<u8>;
type Leavers = BTreeSet<(String, Key)>;
/// What each replica shows of one key.
type Views = BTreeMap<String, String>;

/// The result of a comparison.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Every cell in service was reached, and no key differs.
    pub passed: bool,
    keys_compared: u64,
    /// Keys that never stood still long enough to be compared.
    keys_in_flux: usize,
    /// Too many keys differed to go on.
    stopped_early: bool,
    /// The cells that are no replicas any more.
    retired: Vec<String>,
    /// For each other cell that was left out, why.
    unreachable: BTreeMap<String, String>,
    /// The homes that have yet to be filled. No other cell may list the keys that they lack.
    unfilled: BTreeSet<String>,
    /// For each key that differs, the type, digest and expiry that each replica shows.
    differing: BTreeMap<String, Views>,
}

/// Compares the cells with these names and client addresses. Keys that differ get `patience` to come to agree.
pub async fn run(cells: &BTreeMap<String, String>, password: Option<&str>, patience: Duration) -> Result<Report> {
    let mut report = Report::default();
    let mut replicas = Replicas { clients: BTreeMap::new(), latest: String::new() };
    let connect = async |(name, address): (&String, &String)| {
        let mut client = Client::connect(address, password).await?;
        let found = client.status().await?.name;
        ensure!(found == *name, "{address} is {found}");
        client.run("MESH READS LOCAL").await?;
        Ok(client)
    };
    for (name, client) in
        cells.keys().zip(join_all(cells.iter().map(|cell| timeout(CONNECT_PATIENCE, connect(cell)))).await)
    {
        match client.context("it did not answer").flatten() {
            Ok(client) => _ = replicas.clients.insert(name.clone(), client),
            Err(error) => _ = report.unreachable.insert(name.clone(), format!("{error:#}")),
        }
    }
    for row in replicas.fleet().await? {
        let name = row["name"].as_str().unwrap_or_default().to_owned();
        if row["state"] == "retired" {
            report.retired.push(name);
        } else if !cells.contains_key(&name) {
            report.unreachable.insert(name, "it is in service, and not in the cluster file".into());
        }
    }
    report.unreachable.retain(|name, _| !report.retired.contains(name));
    replicas.clients.retain(|name, _| !report.retired.contains(name));

    let deadline = Instant::now() + patience;
    report.unfilled = replicas.unfilled().await?;
    while !report.unfilled.is_empty() && Instant::now() < deadline {
        sleep(RETRY_PAUSE).await;
        report.unfilled = replicas.unfilled().await?;
    }

    let first_views = replicas.find_suspects(&mut report).await?;
    let (mut suspects, deadline) = (first_views.clone(), Instant::now() + patience);
    while !suspects.is_empty() && Instant::now() < deadline {
        sleep(RETRY_PAUSE).await;
        for keys in std::mem::take(&mut suspects).into_keys().collect_vec().chunks(PAGE_SIZE) {
            suspects.extend(replicas.compare(keys).await?);
        }
    }
    for (key, views) in suspects {
        if views.iter().any(|(cell, view)| first_views[&key].get(cell) == Some(view)) {
            report.differing.insert(key.escape_ascii().to_string(), views);
        } else {
            report.keys_in_flux += 1;
        }
    }
    report.passed = report.differing.is_empty()
        && report.unreachable.is_empty()
        && report.unfilled.is_empty()
        && !report.stopped_early;
    Ok(report)
}

struct Replicas {
    clients: BTreeMap<String, Client>,
    /// The cell with the latest map.
    latest: String,
}

impl Replicas {
    /// The rows of all cells on the latest map.
    async fn fleet(&mut self) -> Result<Vec<Value>> {
        let mut by_version = BTreeMap::new();
        for (name, client) in &mut self.clients {
            by_version.entry(client.status().await?.map_version).or_insert(name);
        }
        self.latest = by_version.pop_last().map(|(_, name)| name.clone()).unwrap_or_default();
        let Some(client) = self.clients.get_mut(&self.latest) else { return Ok(Vec::new()) };
        // A cell with no map, or a user with no right to ask, names none.
        Ok(client.call("MESH FLEET ALL").await?.json().unwrap_or_default())
    }

    /// The map shows a new disk only once a majority of the voters has taken it in.
    async fn unfilled(&mut self) -> Result<BTreeSet<String>> {
        let replaced = self.fleet().await?.into_iter().filter(|row| row["disk_replaced"] == true);
        let replaced = replaced.filter_map(|row| Some(row["name"].as_str()?.to_owned()));
        let Some(client) = self.clients.get_mut(&self.latest) else { return Ok(BTreeSet::new()) };
        let slots: Vec<Slot> = client.call("MESH SLOTS").await?.json().unwrap_or_default();
        Ok(slots.into_iter().flat_map(|slot| slot.joining).chain(replaced).collect())
    }

    /// Scans what each cell holds, since a key may be missing from any of its replicas. It keeps a hash of each key.
    async fn find_suspects(&mut self, report: &mut Report) -> Result<BTreeMap<Key, Views>> {
        let (mut suspects, mut compared) = (BTreeMap::new(), HashSet::new());
        for cell in self.clients.keys().cloned().collect_vec() {
            let mut cursor = "0".to_owned();
            loop {
                let client = self.clients.get_mut(&cell).context("the cell is connected")?;
                let reply = client
                    .run(format!("MESH SCAN {cursor} COUNT {PAGE_SIZE}"))
                    .await
                    .with_context(|| format!("at {cell}"))?;
                let (next, keys) = page(&reply)?;
                let fresh = keys.iter().filter_map(Reply::as_bytes).filter(|key| compared.insert(xxh3_64(key)));
                let keys = fresh.map(<[u8]>::to_vec).collect_vec();
                report.keys_compared += keys.len() as u64;
                suspects.extend(self.compare(&keys).await?);
                report.stopped_early = suspects.len() > SUSPECTS_MAX;
                if report.stopped_early {
                    return Ok(suspects);
                }
                cursor = next.to_owned();
                if cursor == "0" {
                    break;
                }
            }
        }
        Ok(suspects)
    }

    /// The replicas of the keys, and those of them that are handing a key over.
    async fn keys_by_cell(&mut self, keys: &[Key]) -> Result<(BTreeMap<String, BTreeSet<Key>>, Leavers)> {
        let client = self.clients.get_mut(&self.latest).context("no cell is connected")?;
        let (mut by_cell, mut leavers) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        for (key, location) in keys.iter().zip(client.locate_all(keys).await?) {
            for (cell, state) in location.replicas.into_iter().zip(location.states) {
                leavers.extend((state == "leaving").then(|| (cell.clone(), key.clone())));
                by_cell.entry(cell).or_default().insert(key.clone());
            }
        }
        Ok((by_cell, leavers))
    }

    /// Those of `keys` that differ now.
    async fn compare(&mut self, keys: &[Key]) -> Result<Vec<(Key, Views)>> {
        let (by_cell, leavers) = self.keys_by_cell(keys).await?;
        let reads = self.clients.iter_mut().filter_map(|(cell, client)| {
            let keys = by_cell.get(cell)?;
            Some(async move {
                let views = view(client, keys).await.with_context(|| format!("at {cell}"))?;
                anyhow::Ok(keys.iter().zip(views).map(|(key, view)| (key.clone(), (cell.clone(), view))).collect_vec())
            })
        });
        // A leaver that has heard of that serves no more, and stays listed until the homes have all that it has.
        let views = try_join_all(reads).await?.into_iter().flatten().map(|(key, (cell, view))| {
            let is_handing_over = view == UNSERVED && leavers.contains(&(cell.clone(), key.clone()));
            (key, (cell, if is_handing_over { HANDING_OVER.into() } else { view }))
        });
        let by_key = views.into_grouping_map().collect::<Views>();
        Ok(by_key
            .into_iter()
            .filter(|(_, views)| views.values().all_equal_value().ok().is_none_or(|view| view == UNSERVED))
            .collect())
    }
}

/// What a cell itself has of each key.
async fn view(client: &mut Client, keys: &BTreeSet<Key>) -> Result<Vec<String>> {
    let infos = client.pipeline(&keys.iter().map(|key| on_key("MESH", b"KEYINFO").with(key)).collect_vec()).await?;
    let is_served = |info: &Reply| !info.json::<Value>().is_ok_and(|info| info["served"] == false);
    let served = keys.iter().zip(&infos).filter(|(_, info)| is_served(info)).map(|(key, _)| key).collect_vec();
    let mut views = read_all(client, &served).await?.into_iter();
    Ok(infos.iter().filter_map(|info| if is_served(info) { views.next() } else { Some(UNSERVED.into()) }).collect())
}

/// For each key, its type, a digest of its value, and its expiry.
async fn read_all(client: &mut Client, keys: &[&Key]) -> Result<Vec<String>> {
    let headers = keys.iter().flat_map(|key| [on_key("TYPE", key), on_key("PEXPIRETIME", key)]).collect_vec();
    let headers = client.pipeline(&headers).await?.iter().map(render).tuples::<(_, _)>().collect_vec();
    let first_reads = keys.iter().zip(&headers).map(|(key, (kind, _))| read(kind, key, "0")).collect_vec();
    let mut views = Vec::new();
    for (key, (kind, expiry), mut reply) in itertools::izip!(keys, headers, client.pipeline(&first_reads).await?) {
        let mut digest = 0;
        // Pages may end anywhere, so the digest runs over their elements and not over the pages.
        while let Ok((cursor, elements)) = page(&reply) {
            digest = elements.iter().fold(digest, absorb);
            reply = if cursor == "0" { Reply::Null } else { client.call(read(&kind, key, cursor)).await? };
        }
        if kind == "stream" && reply == Reply::Null {
            // The pages do not say how many entries a group has yet to be given.
            reply = client.call(on_key("XINFO", b"GROUPS").with(key)).await?;
        }
        let expiry = if expiry.starts_with('-') { String::new() } else { format!(" until {expiry}") };
        views.push(match &reply {
            Reply::Error(error) if !error.starts_with("WRONGTYPE") && !error.starts_with("ERR no such key") => {
                bail!("{}: {error}", key.escape_ascii())
            }
            _ if kind == "none" => "nothing".to_owned(),
            _ => format!("{kind} {:016x}{expiry}", absorb(digest, &reply)),
        });
    }
    Ok(views)
}

fn read(kind: &str, key: &[u8], cursor: &str) -> Command {
    let scan = |name| on_key(name, key).with(cursor).with("COUNT").with(PAGE_SIZE.to_string());
    match kind {
        "hash" => scan("HSCAN"),
        "set" => scan("SSCAN"),
        "zset" => scan("ZSCAN"),
        "graph" => scan("EDGE.SCAN"),
        "list" | "stream" => scan("KEY.READ"),
        "stock" => on_key("STOCK.SHARES", key),
        "ReJSON-RL" => on_key("JSON.GET", key),
        _ => on_key("GET", key),
    }
}

fn on_key(name: &str, key: &[u8]) -> Command {
    Command::default().with(name).with(key)
}

fn page(reply: &Reply) -> Result<(&str, &[Reply])> {
    if let Some([_kind, _deadline, contents]) = reply.as_list() {
        return page(contents);
    }
    let Some([cursor, elements]) = reply.as_list() else { bail!("the reply is no page of a scan") };
    Ok((cursor.text()?, elements.elements()?))
}

fn absorb(digest: u64, element: &Reply) -> u64 {
    let mut bytes = digest.to_le_bytes().to_vec();
    element.write(Protocol::Resp2, &mut bytes);
    xxh3_64(&bytes)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.retired.iter().try_for_each(|cell| writeln!(formatter, "{cell} is retired, and was left out"))?;
        for (cell, reason) in &self.unreachable {
            writeln!(formatter, "{cell} was left out: {reason}")?;
        }
        self.unfilled.iter().try_for_each(|cell| writeln!(formatter, "{cell} has yet to be filled"))?;
        for (key, views) in &self.differing {
            writeln!(formatter, "{key} differs")?;
            views.iter().try_for_each(|(cell, view)| writeln!(formatter, "  {cell}: {view}"))?;
        }
        if self.stopped_early {
            writeln!(formatter, "Too many keys differed to compare the rest.")?;
        }
        let (compared, differing, in_flux) = (self.keys_compared, self.differing.len(), self.keys_in_flux);
        write!(formatter, "Compared {compared} keys: {differing} differ, and {in_flux} kept changing.")
    }
}
