//! Indexes and streams beside the mix. Each region's cells write a log, which a group reads at the core.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cellmesh_harness::{Client, Command, Reply, ReplyExt, command, wait_for};
use itertools::Itertools;
use parking_lot::Mutex;

use super::Host;
use super::report::Check;
use crate::check::Faults;
use crate::mix::{BATCH_KEYS, Tag};
use crate::traffic::{Errand, Running};

const INDEXES: [(&str, &str); 2] = [
    ("progress", "$.status AS status TAG $.eta AS eta NUMERIC SORTABLE"),
    ("cargo", "$.priority AS priority NUMERIC $.delivered AS delivered NUMERIC"),
];
const ENTRY_GAP: Duration = Duration::from_millis(50);
const READ_GAP: Duration = Duration::from_millis(100);
const QUERY_GAP: Duration = Duration::from_millis(200);
/// The final check asks for the documents whose `eta` is at least this.
const ETA_MIN: i64 = 50_000;

/// The stream of one region, and what its clients have seen of it.
pub struct Log {
    key: String,
    saved: Mutex<BTreeSet<String>>,
    /// With any repeats.
    given: Mutex<Vec<String>>,
}

struct Write(Arc<Log>);
struct Consume(Arc<Log>);
struct Query;

impl Log {
    pub fn new(region: u16, run: u32) -> Self {
        Self { key: format!("{}-{run:x}:log", Tag::Region(region)), saved: Mutex::default(), given: Mutex::default() }
    }

    /// Takes and acknowledges some entries: new ones from `>`, or from `0` those whose reply was lost. Returns how many.
    async fn consume(&self, client: &mut Client, from: &str) -> Result<usize> {
        let read = command!["XREADGROUP", "GROUP", "audit", "clerk", "COUNT", BATCH_KEYS, "STREAMS", self.key, from];
        let reply = client.run(read).await?;
        if matches!(reply, Reply::Null | Reply::NullArray) {
            return Ok(0);
        }
        let Some([_, entries]) = reply.elements()?.first().map(Reply::elements).transpose()? else {
            bail!("XREADGROUP gave {reply:?}")
        };
        let entries: Vec<_> = entries.elements()?.iter().map(Reply::elements).try_collect()?;
        let ids: Vec<_> = entries.iter().filter_map(|entry| entry.first()).map(Reply::text).try_collect()?;
        self.given.lock().extend(ids.iter().map(|id| (*id).to_owned()));
        if !ids.is_empty() {
            client.run(ids.iter().fold(command!["XACK", self.key, "audit"], Command::with)).await?;
        }
        Ok(ids.len())
    }
}

impl Errand for Write {
    async fn run(&self, client: &mut Client) -> Result<()> {
        let id = client.run(command!["XADD", self.0.key, "*", "issued", rand::random::<u16>()]).await?;
        self.0.saved.lock().insert(id.text()?.to_owned());
        Ok(())
    }
}

impl Errand for Consume {
    async fn run(&self, client: &mut Client) -> Result<()> {
        self.0.consume(client, ">").await.map(drop)
    }
}

impl Errand for Query {
    async fn run(&self, client: &mut Client) -> Result<()> {
        let least = rand::random_range(1..2 * ETA_MIN);
        let query = format!("@eta:[{least} {}]", least + 20);
        // A board of progress goes on through a long merge. Release 0.7 refuses the setting, and needs none.
        client.call("MESH QUERIES PARTIAL").await?;
        client.run(command!["FT.SEARCH", "progress", query, "NOCONTENT", "SORTBY", "eta"]).await.map(drop)
    }
}

impl Host {
    pub(super) async fn set_up_features(&self) -> Result<()> {
        let mut client = self.cells.connect(0).await?;
        for (name, schema) in INDEXES.iter().filter(|_| self.meeting.is_first) {
            // The folder may have those of an earlier run.
            if !client.show("FT._LIST").await?.contains(name) {
                client.run(format!("FT.CREATE {name} ON JSON SCHEMA {schema}")).await?;
            }
        }
        for log in self.logs.values() {
            client.run(command!["XGROUP", "CREATE", log.key, "audit", "$", "MKSTREAM"]).await?;
        }
        self.settle().await
    }

    /// The core cell `spared` gets none of it.
    pub(super) fn use_features(&self, running: &mut Running, spared: Option<u16>) {
        let cores = self.cells.cores().filter(|cell| Some(*cell) != spared).collect_vec();
        for (region, log) in &self.logs {
            for cell in self.layout.cells_of(*region) {
                running.repeat(&self.cells, cell, Write(Arc::clone(log)), ENTRY_GAP);
            }
            running.repeat(&self.cells, cores[usize::from(*region) % cores.len()], Consume(Arc::clone(log)), READ_GAP);
        }
        if let Some(cell) = self.layout.own_core().filter(|cell| cores.contains(cell)) {
            running.repeat(&self.cells, cell, Query, QUERY_GAP);
        }
    }

    /// Once writes have stopped, each group must get every saved entry, and a query must give what reading the keys does.
    pub(super) async fn check_features(&self) -> Result<()> {
        let (patience, mut faults, mut counts) = (self.layout.options.patience, Faults::default(), [0; 3]);
        for (region, log) in &self.logs {
            let is_all_given = || async {
                let mut client = self.cells.connect(0).await?;
                while log.consume(&mut client, ">").await? + log.consume(&mut client, "0").await? > 0 {}
                let missing = log.saved.lock().difference(&log.given.lock().iter().cloned().collect()).count();
                ensure!(missing == 0, "the group of {} was not given {missing} entries", log.key);
                Ok(())
            };
            if let Err(fault) = wait_for("a log to be read", patience, is_all_given).await {
                faults.add(self.cells.name(0), &fault);
            }
            counts[0] += log.saved.lock().len();
            counts[1] += log.given.lock().iter().duplicates().count();
            for cell in self.layout.cells_of(*region) {
                match wait_for("a right query", patience, || self.check_query(cell)).await {
                    Ok(hits) => counts[2] += hits,
                    Err(fault) => faults.add(self.cells.name(cell), &fault),
                }
            }
        }
        let add = |all: Vec<[usize; 3]>| [0, 1, 2].map(|index| all.iter().map(|counts| counts[index]).sum::<usize>());
        let [saved, repeated, hits] = self.meeting.share(counts, add).await?;
        self.note(format!(
            "the logs took {saved} entries, of which {repeated} were given twice; {hits} hits were checked"
        ));
        self.report_check(Check::IndexesAndStreams, 0, 0, faults).await
    }

    /// Returns the number of hits.
    async fn check_query(&self, cell: u16) -> Result<usize> {
        let (mut client, mut expected) = (self.cells.connect_local(cell).await?, Vec::new());
        for tag in self.cells.tags(cell) {
            let names = client.run(command!["KEYS", format!("{tag}*:shipment:*")]).await?;
            let names: Vec<_> = names.elements()?.iter().map(Reply::text).try_collect()?;
            for names in names.chunks(BATCH_KEYS) {
                let reads = names.iter().map(|name| command!["JSON.GET", name, "$.eta"]).collect_vec();
                for (name, eta) in names.iter().zip_eq(client.pipeline(&reads).await?) {
                    expected
                        .extend(eta.json::<Vec<i64>>()?.iter().any(|eta| *eta >= ETA_MIN).then(|| (*name).to_owned()));
                }
            }
        }
        let query = format!("@eta:[{ETA_MIN} +inf]");
        let search = command!["FT.SEARCH", "progress", query, "NOCONTENT", "HELD", "LIMIT", 0, expected.len() + 1];
        let found = client.run(search).await?;
        let found: Vec<_> = found.elements()?.iter().skip(1).map(Reply::text).try_collect()?;
        let is_same = found.iter().copied().sorted().eq(expected.iter().map(String::as_str).sorted());
        ensure!(is_same, "a query gives {} documents, which are not the {} that match", found.len(), expected.len());
        Ok(found.len())
    }
}
