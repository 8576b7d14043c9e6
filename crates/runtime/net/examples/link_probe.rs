//! Measures one link between two provisioned cells, with no store behind it. `scripts/lossy_link.py` drives it.
//!
//! `link_probe FOLDER` answers. `link_probe FOLDER PEER bulk|calm|idle SECONDS` dials, and prints what it saw as JSON.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::{Buf, Bytes};
use cellmesh_net::{Handler, Lane, Link, Network};
use cellmesh_settings::CellFolder;
use parking_lot::Mutex;

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
static FRAME: [u8; 64 * 1024] = [0; _];

/// Counts bulk bytes, and answers each request with itself and the count.
#[derive(Default)]
struct Answerer(AtomicU64);

impl Handler for Answerer {
    fn message(&self, link: &Link, lane: Lane, message: Bytes) {
        if lane == Lane::SyncBulk {
            self.0.fetch_add(message.len() as u64, Ordering::Relaxed);
        } else {
            link.send(lane, [&message[..], &self.0.load(Ordering::Relaxed).to_be_bytes()].concat());
        }
    }
}

struct Asker {
    bulk: bool,
    started: Instant,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    links: u32,
    stalls: u32,
    /// For each answer: seconds since 1970, its request's round trip in milliseconds, and the bulk bytes so far.
    answers: Vec<[f64; 3]>,
}

impl Handler for Asker {
    fn link_up(&self, link: &Link) {
        self.seen.lock().links += 1;
        self.lane_ready(link, Lane::SyncBulk);
    }

    fn lane_ready(&self, link: &Link, lane: Lane) {
        while self.bulk && link.queued_bytes(lane) <= 2 * Link::READY_BYTES && link.send(lane, &FRAME[..]) {}
    }

    fn stall_changed(&self, link: &Link) {
        self.seen.lock().stalls += u32::from(link.is_stalled());
    }

    fn message(&self, _: &Link, _: Lane, mut message: Bytes) {
        let round_trip_ms = (self.started.elapsed().as_secs_f64() - message.get_f64()) * 1000.0;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        self.seen.lock().answers.push([now, round_trip_ms, message.get_u64() as f64]);
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let folder = CellFolder::new(arguments.first().ok_or("give a cell's folder")?);
    let settings = folder.settings()?;
    let network = Network::new(&folder.credentials()?, Default::default())?;
    let [_, peer, load, seconds] = &arguments[..] else {
        network.add_handler(&Lane::ALL, Arc::new(Answerer::default()));
        let address = settings.cell().peer_bind_address().ok_or("the cell has no peer address")?;
        let listener = tokio::net::TcpListener::bind(address.to_string()).await?;
        network.start(Some(Box::pin(async { listener })));
        return std::future::pending().await;
    };

    let peer = settings.cluster.cell(&peer.as_str().into()).ok_or("no such cell")?;
    let asker = Arc::new(Asker { bulk: load == "bulk", started: Instant::now(), seen: Mutex::default() });
    network.add_handler(&Lane::ALL, asker.clone());
    network.set_address(&peer.name, peer.peer.as_ref().ok_or("the peer has no address")?);
    network.start(None);
    let _want = network.want(&peer.name);
    let length = Duration::from_secs(seconds.parse()?);
    while asker.started.elapsed() < length {
        if let Some(link) = network.link(&peer.name).filter(|_| load != "idle") {
            link.send(Lane::Forward, asker.started.elapsed().as_secs_f64().to_be_bytes().to_vec());
        }
        tokio::time::sleep(REQUEST_INTERVAL).await;
    }
    let Seen { links, stalls, answers } = &*asker.seen.lock();
    println!(r#"{{"links": {links}, "stalls": {stalls}, "answers": {answers:?}}}"#);
    Ok(())
}
