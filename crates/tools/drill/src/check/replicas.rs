//! Reads what the replicas store, and holds it against the oracle.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::Client;
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Checker, Faults};
use crate::mix::{BATCH_KEYS, Contents, Key, Tag, read_keys};
use crate::oracle::{Moment, Reader};

/// A worker mostly waits for the replicas' disks.
const WORKERS_PER_THREAD: usize = 4;
const WORKERS_MAX: usize = 32;
/// Each worker has a connection to every depot, and in a storm each depot's host has workers. This many of them queue at a depot.
const WORKERS_OF_ALL_HOSTS_MAX: usize = 320;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A worker's batches grow while they take under half of this, and shrink when they take longer. Many hosts read from the same
/// cold disks, and would otherwise keep them so overloaded that no batch ends.
const BATCH_TIME: Duration = Duration::from_millis(200);
const FIRST_BATCH_KEYS: usize = 8;

type Connections = BTreeMap<u16, Client>;
/// What each replica shows of a key, by the cell's name.
type Shown<'a> = Vec<(&'a str, Result<Contents>)>;

/// The result of checking keys at all their replicas.
#[derive(Default)]
pub struct Checked {
    pub replica_reads: usize,
    pub items: usize,
    pub exact_items: usize,
    /// The batches that broke off, and were read again.
    pub repeated_batches: usize,
    pub faults: Faults,
    /// Those with a fault of either kind.
    pub wrong_keys: Vec<Key>,
}

/// The keys of the batch after one that took so long, or failed.
fn next_batch_size(size: usize, took: Option<Duration>) -> usize {
    match took {
        Some(took) if took < BATCH_TIME / 2 => (size * 2).min(BATCH_KEYS),
        Some(took) if took < BATCH_TIME => size,
        _ => size.div_ceil(2),
    }
}

impl Checker {
    /// The keys that each cell keeps, by the map. The map must name the field cells that hold them, and enough homes.
    async fn keys_by_cell(&self, client: &mut Client, keys: &[Key]) -> Result<BTreeMap<u16, Vec<Key>>> {
        let mut by_cell: BTreeMap<u16, Vec<Key>> = BTreeMap::new();
        let copies = self.cells.copies;
        for batch in keys.chunks(BATCH_KEYS) {
            for (key, location) in batch.iter().zip(client.locate_all(batch.iter().map(Key::to_string)).await?) {
                let cells = (0..).zip(&self.cells.names).filter(|(_, name)| location.replicas.contains(name));
                let cells = cells.map(|(cell, _)| cell).collect_vec();
                let fields = cells.iter().filter_map(|cell| self.cells.field_index(*cell)).collect_vec();
                let holders =
                    (0..self.cells.fields.len() as u16).filter(|field| Tag::held_by(*field).contains(&key.tag));
                let is_complete = cells.len() - fields.len() >= copies && holders.eq(fields);
                ensure!(is_complete, "the map gives {key} the replicas {:?}", location.replicas);
                cells.into_iter().for_each(|cell| by_cell.entry(cell).or_default().push(*key));
            }
        }
        Ok(by_cell)
    }

    /// The same, with the keys shared out among the core cells that are asked.
    pub async fn locate_everywhere(&self, keys: &[Key]) -> Result<BTreeMap<u16, Vec<Key>>> {
        let shares = keys.chunks(keys.len().div_ceil(self.cells.cores().len()).max(1));
        let located = shares.zip(0..).map(|(share, cell)| {
            let (checker, share) = (self.clone(), share.to_vec());
            tokio::spawn(async move { checker.keys_by_cell(&mut checker.cells.connect(cell).await?, &share).await })
        });
        let mut by_cell: BTreeMap<u16, Vec<Key>> = BTreeMap::new();
        for share in try_join_all(located).await? {
            share?.into_iter().for_each(|(cell, keys)| by_cell.entry(cell).or_default().extend(keys));
        }
        Ok(by_cell)
    }

    /// Checks every key at every replica, once writes have stopped. Keys that are wrong get `patience` to come right.
    pub async fn check_everything(&self, patience: Duration) -> Result<Checked> {
        let deadline = Instant::now() + patience;
        let mut checked = self.check_keys(&self.oracle.keys_written(&(0..Moment::NEVER))).await?;
        while !checked.wrong_keys.is_empty() && Instant::now() < deadline {
            self.cells.progress.set_message(format!("{} keys are not right yet", checked.wrong_keys.len()));
            sleep(RETRY_PAUSE).await;
            let again = self.check_keys(&checked.wrong_keys).await?;
            (checked.faults, checked.wrong_keys) = (again.faults, again.wrong_keys);
        }
        Ok(checked)
    }

    /// Reads these keys once at every replica.
    pub async fn check_keys(&self, keys: &[Key]) -> Result<Checked> {
        let workers_max = WORKERS_OF_ALL_HOSTS_MAX.div_ceil(self.cells.cores().len()).min(WORKERS_MAX);
        let worker_count =
            (WORKERS_PER_THREAD * std::thread::available_parallelism().map_or(1, NonZero::get)).min(workers_max);
        let mut workers: JoinSet<_> = (0..worker_count)
            .map(|worker| {
                let share = keys.chunks(BATCH_KEYS).skip(worker).step_by(worker_count).flatten().copied().collect_vec();
                let checker = self.clone();
                async move { checker.check_share(&share).await }
            })
            .collect();
        let mut total = Checked::default();
        while let Some(share) = workers.join_next().await {
            let share = share??;
            total.replica_reads += share.replica_reads;
            total.items += share.items;
            total.repeated_batches += share.repeated_batches;
            total.exact_items += share.exact_items;
            total.faults.absorb(share.faults);
            total.wrong_keys.extend(share.wrong_keys);
        }
        Ok(total)
    }

    async fn check_share(&self, mut keys: &[Key]) -> Result<Checked> {
        let (kept, mut checked) = (Mutex::new(Connections::new()), Checked::default());
        let (size, failures) = (Mutex::new(FIRST_BATCH_KEYS), Mutex::new(0));
        while !keys.is_empty() {
            // A cell closes connections when a link between homes breaks. An attempt that fails drops them all.
            let attempt = || async {
                let (mut connections, count) = (take(&mut *kept.lock()), keys.len().min(*size.lock()));
                let start = Instant::now();
                let shown = self.read_everywhere(&mut connections, &keys[..count]).await;
                *failures.lock() += usize::from(shown.is_err());
                *size.lock() = next_batch_size(count, shown.is_ok().then(|| start.elapsed()));
                shown.inspect(|_| *kept.lock() = connections).map(|shown| (count, shown))
            };
            let (count, by_key) = self.cells.cluster.wait_for("the replicas to answer", attempt).await?;
            keys = &keys[count..];
            by_key.into_iter().for_each(|(key, replicas)| self.judge(key, replicas, &mut checked));
        }
        Ok(Checked { repeated_batches: failures.into_inner(), ..checked })
    }

    async fn read_everywhere(&self, connections: &mut Connections, keys: &[Key]) -> Result<HashMap<Key, Shown<'_>>> {
        let locator = rand::random_range(self.cells.cores());
        let by_cell = self.keys_by_cell(self.connection(connections, locator).await?, keys).await?;
        for cell in by_cell.keys() {
            self.connection(connections, *cell).await?;
        }
        let reads = connections.iter_mut().filter_map(|(cell, client)| {
            let (keys, name) = (by_cell.get(cell)?, self.cells.name(*cell));
            Some(async move {
                let contents = read_keys(client, keys).await?;
                anyhow::Ok(keys.iter().zip(contents).map(|(key, shown)| (*key, (name, shown))).collect_vec())
            })
        });
        Ok(try_join_all(reads.collect_vec()).await?.into_iter().flatten().into_group_map())
    }

    async fn connection<'a>(&self, connections: &'a mut Connections, cell: u16) -> Result<&'a mut Client> {
        Ok(match connections.entry(cell) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.cells.connect_local(cell).await?),
        })
    }

    fn judge(&self, key: Key, replicas: Shown<'_>, checked: &mut Checked) {
        let expected = self.oracle.expect(key, None, Reader::Merged { before_ns: Moment::NEVER });
        checked.replica_reads += replicas.len();
        checked.items += expected.item_count();
        checked.exact_items += expected.exact_count();
        let wrong_before = checked.faults.count();
        let mut first_legal = None;
        for (name, contents) in replicas {
            let verdict = contents.and_then(|contents| {
                expected.check(&contents)?;
                let (first_name, first) = first_legal.get_or_insert_with(|| (name, contents.clone()));
                ensure!(*first == contents, "{key} differs from its copy at {first_name}");
                Ok(())
            });
            if let Err(fault) = verdict {
                checked.faults.add(name, &fault);
            }
        }
        if checked.faults.count() > wrong_before {
            checked.wrong_keys.push(key);
        }
    }
}
