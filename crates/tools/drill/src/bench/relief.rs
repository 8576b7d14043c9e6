//! The relief mix as core or field cells get it, checked by the oracle.

use std::iter;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Findings, PATIENCE, wait_for};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::{Measured, Options, Test};
use crate::load::{Load, Tally};
use crate::mix::{BATCH_KEYS, Key, Mix, Operation, READS_PER_WRITE, Recipe, Tag, read_keys};
use crate::oracle::{Moment, Oracle, Reader};

/// One task makes all the requests of a writer, so each core cell gets several writers.
const WRITERS_PER_CORE_CELL: usize = 4;
const PRELOAD_PATIENCE: Duration = Duration::from_secs(600);
/// How many batches of keys are checked at once.
const CHECKS_AT_ONCE: usize = 16;

pub async fn run(options: &Options) -> Result<Measured> {
    let run = rand::random_range(1..=u32::MAX);
    let recipe = Recipe::new(options.keys.into(), run, rand::random());
    let (oracle, server_count) = (Arc::new(Oracle::default()), options.address.len());
    let writer_count = server_count * if options.first_field.is_some() { 1 } else { WRITERS_PER_CORE_CELL };
    let load = |writer: usize| {
        let name = &options.address[writer % server_count];
        Load::new(Arc::clone(&oracle), writer as u16, name, options.first_field.is_some())
    };
    let connect =
        |writer| options.connect_all(iter::repeat_n(writer, (options.connections as usize).div_ceil(writer_count)));

    let mut total = Tally::default();
    let tags = (0..server_count).flat_map(|server| tags_at(options, server).into_iter().map(move |tag| (server, tag)));
    for (server, tag) in tags.unique_by(|(_, tag)| *tag).collect_vec() {
        let writes = recipe.seed_writes(tag).map(Operation::with_command);
        total.absorb(load(server).run(connect(server).await?, writes, None).await?);
    }
    let missing = check_everything(options, &oracle).await?;
    ensure!(missing.count == 0, "the first data did not arrive: {missing}");
    oracle.note_settled();

    let mut preloads = JoinSet::new();
    for writer in 0..writer_count {
        let (load, clients) = (load(writer), connect(writer).await?);
        let mut mix = Mix::new(recipe, writer as u16, field_at(options, writer % server_count));
        let mut bytes_left = options.preload.as_u64() as usize / writer_count;
        preloads.spawn(async move {
            let writes = iter::from_fn(|| {
                let (operation, command) = (bytes_left > 0).then(|| mix.next(0).with_command())?;
                bytes_left = bytes_left.saturating_sub(command.size_bytes());
                Some((operation, command))
            });
            let tally = load.run(clients, writes, None).await?;
            anyhow::Ok((load, mix, tally))
        });
    }
    let mut ready = Vec::new();
    for preload in preloads.join_all().await {
        let (load, mix, tally) = preload?;
        total.absorb(tally);
        ready.push((connect(load.cell.into()).await?, load, mix));
    }

    if server_count > 1 && options.preload.as_u64() > 0 {
        wait_until_caught_up(options).await?;
    }
    if let Some(start_at) = options.start_at {
        sleep(start_at.duration_since(SystemTime::now()).context("--start-at passed while the data was loaded")?).await;
    }
    let start = Instant::now();
    let (end, rate) = (start + options.duration, options.rate.map(|rate| f64::from(rate) / writer_count as f64));
    let writers: JoinSet<_> = (ready.into_iter())
        .map(|(clients, load, mut mix)| async move {
            let requests = iter::from_fn(|| (Instant::now() < end).then(|| mix.next(READS_PER_WRITE).with_command()));
            load.run(clients, requests, rate).await
        })
        .collect();
    let mut measured = Tally::default();
    for tally in writers.join_all().await {
        measured.absorb(tally?);
    }
    let elapsed = start.elapsed();
    measured.reads.absorb(&measured.writes);
    let latencies = measured.reads.clone();
    total.absorb(measured);
    total.wrong.absorb(check_everything(options, &oracle).await?);
    total.refusals.absorb(total.forbidden_refusals);
    Ok(Measured { refusals: total.refusals, ..Measured::new(Test::Mix, &latencies, elapsed, total.wrong) })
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
