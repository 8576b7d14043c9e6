//! The relief mix as core or field cells get it, checked by the oracle.

use std::iter;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Client, Findings, PATIENCE, wait_for};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::threads::{self, Driver, core_count};
use super::{Measured, Options, Test};
use crate::homes::Homes;
use crate::load::{Load, Routing, Tally};
use crate::mix::{BATCH_KEYS, Key, Mix, Operation, READS_PER_WRITE, Recipe, Tag, read_keys};
use crate::oracle::{Moment, Oracle, Reader};

/// One task makes all the requests of a writer, so there is one for each core, and several for each core cell.
const WRITERS_PER_CORE_CELL_MIN: usize = 4;
const PRELOAD_PATIENCE: Duration = Duration::from_secs(600);
/// How many batches of keys are checked at once.
const CHECKS_AT_ONCE: usize = 16;

/// One task, with its own keys to make and its own connections.
struct Writer {
    options: Options,
    load: Load,
    mix: Mix,
    /// How many there are in all.
    count: usize,
}

impl Driver for Writer {
    type Connections = Vec<Client>;
    type Outcome = Tally;

    async fn connect(&self) -> Result<Vec<Client>> {
        let (options, connections) = (&self.options, (self.options.connections as usize).div_ceil(self.count));
        match &self.load.routing {
            Routing::Homes(homes) => options.connect_leaders(homes, connections.div_ceil(homes.addresses.len())).await,
            _ => options.connect_all(iter::repeat_n(self.load.cell.into(), connections)).await,
        }
    }

    async fn drive(self, clients: Vec<Client>, start: Instant) -> Result<Tally> {
        let Self { options, load, mut mix, count } = self;
        let (end, rate) = (start + options.duration, options.rate.map(|rate| f64::from(rate) / count as f64));
        let requests = iter::from_fn(|| (Instant::now() < end).then(|| mix.next(READS_PER_WRITE).with_command()));
        load.run(clients, requests, rate).await
    }
}

impl Writer {
    async fn preload(mut self) -> Result<(Self, Tally)> {
        let (clients, mut bytes_left) = (self.connect().await?, self.options.preload.as_u64() as usize / self.count);
        let writes = iter::from_fn(|| {
            let (operation, command) = (bytes_left > 0).then(|| self.mix.next(0).with_command())?;
            bytes_left = bytes_left.saturating_sub(command.size_bytes());
            Some((operation, command))
        });
        let tally = self.load.run(clients, writes, None).await?;
        Ok((self, tally))
    }
}

pub async fn run(options: &Options, homes: Option<Arc<Homes>>) -> Result<Measured> {
    let run = rand::random_range(1..=u32::MAX);
    let recipe = Recipe::new(options.keys.into(), run, rand::random());
    let (oracle, server_count) = (Arc::new(Oracle::default()), options.address.len());
    let count = match options.first_field {
        Some(_) => server_count,
        None => server_count * core_count()?.div_ceil(server_count).max(WRITERS_PER_CORE_CELL_MIN),
    };
    let writer = |index: usize| {
        let (server, routing) = (index % server_count, homes.clone().map_or(Routing::Sessions, Routing::Homes));
        let load =
            Load::new(Arc::clone(&oracle), index as u16, &options.address[server], options.first_field.is_some());
        let mix = Mix::new(recipe, index as u16, field_at(options, server));
        Writer { options: options.clone(), load: Load { routing, ..load }, mix, count }
    };

    let mut total = Tally::default();
    let tags = (0..server_count).flat_map(|server| tags_at(options, server).into_iter().map(move |tag| (server, tag)));
    for (server, tag) in tags.unique_by(|(_, tag)| *tag).collect_vec() {
        let (writer, writes) = (writer(server), recipe.seed_writes(tag).map(Operation::with_command));
        total.absorb(writer.load.run(writer.connect().await?, writes, None).await?);
    }
    let missing = check_everything(options, &oracle).await?;
    ensure!(missing.count == 0, "the first data did not arrive: {missing}");
    oracle.note_settled();

    let mut writers = Vec::new();
    for preload in (0..count).map(|index| writer(index).preload()).collect::<JoinSet<_>>().join_all().await {
        let (writer, tally) = preload?;
        total.absorb(tally);
        writers.push(writer);
    }

    if server_count > 1 && options.preload.as_u64() > 0 {
        wait_until_caught_up(options).await?;
    }
    if let Some(start_at) = options.start_at {
        sleep(start_at.duration_since(SystemTime::now()).context("--start-at passed while the data was loaded")?).await;
    }
    let (tallies, elapsed) = threads::run(writers).await?;
    let mut measured = Tally::default();
    tallies.into_iter().for_each(|tally| measured.absorb(tally));
    measured.reads.absorb(&measured.writes);
    let latencies = measured.reads.clone();
    total.absorb(measured);
    total.wrong.absorb(check_everything(options, &oracle).await?);
    total.refusals.absorb(total.forbidden_refusals);
    let Tally { redirected, refusals, wrong, .. } = total;
    Ok(Measured { redirected, refusals, ..Measured::new(Test::Mix, &latencies, elapsed, wrong) })
}

/// Cells take a preload from their clients faster than from each other, and that backlog is not what is measured.
async fn wait_until_caught_up(options: &Options) -> Result<()> {
    let is_caught_up = || async {
        for server in 0..options.address.len() {
            ensure!(options.connect(server).await?.status().await?.caught_up, "{} is behind", options.address[server]);
        }
        Ok(())
    };
    wait_for("the preload to be merged", PRELOAD_PATIENCE, is_caught_up).await
}

/// The index of a server among the field cells, if it is one.
fn field_at(options: &Options, server: usize) -> Option<u16> {
    options.first_field.map(|first| first - 1 + server as u16)
}

fn tags_at(options: &Options, server: usize) -> Vec<Tag> {
    field_at(options, server).map_or(vec![Tag::Core], |field| Tag::held_by(field).into())
}

/// Reads every key at every server that has its tag, and reports the first batch at each that does not come right.
async fn check_everything(options: &Options, oracle: &Oracle) -> Result<Findings> {
    let mut wrong = Findings::default();
    let keys = oracle.keys_written(&(0..Moment::NEVER));
    for (server, address) in options.address.iter().enumerate() {
        let tags = tags_at(options, server);
        let keys = keys.iter().filter(|key| tags.contains(&key.tag)).copied().collect_vec();
        let check = async |batch: &[Key]| {
            let contents = read_keys(&mut options.connect(server).await?, batch).await?;
            let expect = |key| oracle.expect(key, None, Reader::Merged { before_ns: Moment::NEVER });
            batch.iter().zip(contents).try_for_each(|(key, contents)| expect(*key).check(&contents?))
        };
        let (what, batches) = (format!("the right values at {address}"), stream::iter(keys.chunks(BATCH_KEYS)));
        let checked =
            batches.map(Ok).try_for_each_concurrent(CHECKS_AT_ONCE, |batch| wait_for(&what, PATIENCE, || check(batch)));
        if let Err(fault) = checked.await {
            wrong.add(format_args!("{fault:#}"));
        }
    }
    Ok(wrong)
}
