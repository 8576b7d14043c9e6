//! The relief mix as core cells get it, checked by the oracle.

use std::iter;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cellmesh_harness::{Findings, PATIENCE, wait_for};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Measured, Options, Test};
use crate::load::{Load, Tally};
use crate::mix::{BATCH_KEYS, Mix, Operation, READS_PER_WRITE, Recipe, Tag, read_keys};
use crate::oracle::{Moment, Oracle, Reader};

/// One task makes all the requests of a writer, so each server gets several writers.
const WRITERS_PER_SERVER: usize = 4;

pub async fn run(options: &Options) -> Result<Measured> {
    let core_tag = Tag::Core(rand::random());
    let recipe = Recipe { keys_per_tag: options.keys.into(), small_items_only: false, core_tag, seed: rand::random() };
    let oracle = Arc::new(Oracle::default());
    let writer_count = options.address.len() * WRITERS_PER_SERVER;
    let load = |writer: usize| {
        let name = options.address[writer % options.address.len()].clone();
        Load { oracle: Arc::clone(&oracle), cell: writer as u16, name, holds_its_keys: false, read_pool_size: 0 }
    };
    let connect =
        |writer| options.connect_all(iter::repeat_n(writer, (options.connections as usize).div_ceil(writer_count)));

    let mut total =
        load(0).run(connect(0).await?, recipe.seed_writes(core_tag).map(Operation::with_command), None).await?;
    let missing = check_everything(options, &oracle).await?;
    ensure!(missing.count == 0, "the first data did not arrive: {missing}");
    oracle.note_settled();

    let mut preloads = JoinSet::new();
    for writer in 0..writer_count {
        let (load, clients, mut mix) = (load(writer), connect(writer).await?, Mix::new(recipe, writer as u16, None));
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
    // With no fault to excuse it, a refusal is a failure too.
    for findings in [total.refusals, measured.wrong, measured.refusals, check_everything(options, &oracle).await?] {
        total.wrong.absorb(findings);
    }
    Ok(Measured::new(Test::Mix, &measured.reads, elapsed, total.wrong))
}

/// Reads every key at every server, and reports the first batch at each that does not come right.
async fn check_everything(options: &Options, oracle: &Oracle) -> Result<Findings> {
    let mut wrong = Findings::default();
    let keys = oracle.keys_written(&(0..Moment::NEVER));
    for (server, address) in options.address.iter().enumerate() {
        for batch in keys.chunks(BATCH_KEYS) {
            let check = || async {
                let contents = read_keys(&mut options.connect(server).await?, batch).await?;
                let expect = |key| oracle.expect(key, None, Reader::Merged { before_ns: Moment::NEVER });
                batch.iter().zip(contents).try_for_each(|(key, contents)| expect(*key).check(&contents?))
            };
            if let Err(fault) = wait_for(&format!("the right values at {address}"), PATIENCE, check).await {
                wrong.add(format_args!("{fault:#}"));
                break;
            }
        }
    }
    Ok(wrong)
}
