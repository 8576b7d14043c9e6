//! Times the storage engine alone, with no sockets: commands from several threads, or merges from another replica.
//!
//! `cargo run --release --example engine -- FOLDER CASE [THREADS] [KEYS] [SECONDS]`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use cellmesh_crdt::{Actor, Dot, Frame, KeyDelta, Now, Part, Position, RING, Spans, Unit, Vector, Version};
use cellmesh_replica::{Access, Lsn, Refusal, Source, Verdict};
use cellmesh_server::Storage;
use cellmesh_types::Command;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMORY_BYTES: u64 = 1 << 30;
/// How many commands each thread has under way, as 64 connections that are 16 deep would.
const WINDOW: u64 = 1024;
const FRAME_BYTES: usize = 1 << 20;
const NOW: Now = Now { uptime: Duration::ZERO, unix_ms: 1 << 40 };

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, case, numbers @ ..] = &arguments[..] else {
        bail!("usage: engine FOLDER CASE [THREADS] [KEYS] [SECONDS]")
    };
    let number = |index: usize, default| numbers.get(index).map_or(Ok(default), |text| text.parse::<u64>());
    let (threads, keys, duration) = (number(0, 3)?, number(1, 1_000_000)?, Duration::from_secs(number(2, 10)?));

    let storage = Storage::start(Path::new(folder), &"engine".into(), MEMORY_BYTES, 4)?;
    storage.replica().set_served(vec![Position(0)..=Position(u64::MAX)]);
    storage.replica().set_accepted(Spans::from_iter([RING.clone()]));
    storage.replica().keep_history(std::env::var_os("NO_HISTORY").is_none());
    let (done, took) = match case.strip_prefix("merge-") {
        Some(bytes) => merge(&storage, keys, bytes.parse()?)?,
        None => std::thread::scope(|scope| {
            let storage = &storage;
            let run = |seed| scope.spawn(move || commands(storage, case, keys, seed, duration));
            let threads: Vec<_> = (0..threads).map(run).collect();
            let counts = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
            counts.sum::<Result<u64>>().map(|done| (done, duration))
        })?,
    };
    println!("{case}: {:.0} thousand a second", done as f64 / took.as_secs_f64() / 1000.0);
    Ok(())
}

fn text(random: &mut SmallRng, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|_| random.random_range(b'a'..=b'z')).collect()
}

fn wait_for(storage: &Storage, lsn: Lsn) {
    while storage.replica().synced() < lsn {
        std::thread::sleep(Duration::from_micros(50));
    }
}

fn until_taken<T>(mut attempt: impl FnMut() -> Result<T, Refusal>) -> Result<T, Refusal> {
    loop {
        match attempt() {
            Err(Refusal::Busy) => std::thread::sleep(Duration::from_millis(1)),
            outcome => return outcome,
        }
    }
}

/// Runs one kind of command on keys with about a Zipf distribution, and returns how many ran.
fn commands(storage: &Storage, case: &str, keys: u64, seed: u64, duration: Duration) -> Result<u64> {
    let mut random = SmallRng::seed_from_u64(seed);
    let (name, bytes) = case.split_once('-').unwrap_or((case, "16"));
    let (value, command) =
        (text(&mut random, bytes.parse()?), Command::find(name.as_bytes()).context("no such command")?);
    let access = if command.is_write { Access::Write } else { Access::Read };
    let (started, mut done, mut last_window) = (Instant::now(), 0, Lsn::default());
    while started.elapsed() < duration {
        let mut lsn = Lsn::default();
        for _ in 0..WINDOW / 2 {
            let key = format!("key:{:012}", (keys as f64).powf(random.random()) as u64);
            let member = format!("member:{}", random.random_range(0..1000));
            let (name, key, member) = (name.as_bytes(), key.as_bytes(), member.as_bytes());
            let arguments: &[&[u8]] = match name {
                b"set" => &[name, key, &value],
                b"hset" => &[name, key, member, &value],
                b"sadd" => &[name, key, member],
                b"zadd" => &[name, key, &key[4..], member],
                _ => &[name, key],
            };
            let run = || storage.replica().execute(&[key], access, NOW, |keys, _| command.run(arguments, keys));
            lsn = lsn.max(until_taken(run)?.lsn);
        }
        wait_for(storage, std::mem::replace(&mut last_window, lsn));
        done += WINDOW / 2;
    }
    Ok(done)
}

/// Merges swept frames of new keys with payloads of this size, on one thread.
fn merge(storage: &Storage, count: u64, bytes: usize) -> Result<(u64, Duration)> {
    let mut random = SmallRng::seed_from_u64(0);
    let (actor, payload) = (Actor::from_random(rand::random()), text(&mut random, bytes));
    let mut keys: Vec<_> =
        (1..=count).map(|index| format!("{actor:?}:{index}")).map(|key| (Position::of(key.as_bytes()), key)).collect();
    keys.sort_unstable();
    let upto = Vector::from_iter([Dot { actor, sequence: count }]);
    let (started, mut start, mut lsn) = (Instant::now(), RING.start.clone(), Lsn::default());
    for chunk in keys.chunks(FRAME_BYTES / (bytes + 64)) {
        let delta = |(position, key): &(Position, String)| {
            let version = Version { dot: Dot { actor, sequence: 1 }, time_ms: 1, payload: payload[..].into() };
            let unit = Unit { name: [1].into(), parts: [Part { name: [].into(), versions: [version].into() }].into() };
            KeyDelta { position: *position, key: key.as_str().into(), whole: false, units: [unit].into() }
        };
        let end = cellmesh_crdt::Border::after(chunk[chunk.len() - 1].0);
        let span = std::mem::replace(&mut start, end.clone())..end;
        let keys = chunk.iter().map(delta).collect();
        let frame = Frame { swept: true, keys, ..Frame::rise(span, Vector::default(), upto.clone()) };
        let Verdict::Accepted(accepted) = until_taken(|| storage.replica().accept(&frame, Source(1), NOW))? else {
            bail!("a frame was rejected")
        };
        lsn = accepted;
    }
    wait_for(storage, lsn);
    Ok((count, started.elapsed()))
}
