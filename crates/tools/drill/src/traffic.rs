//! The load of each phase of a drill: the clients of each cell, and load that is under way.

use std::iter;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Client, Command};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::sleep;

use crate::cells::Cells;
use crate::load::{Load, REFUSALS, Routing, Tally};
use crate::mix::{Mix, Operation, READS_PER_WRITE, Tag};

const SESSIONS_PER_CELL: usize = 4;
/// Days of darkness are packed into seconds, and only the writes leave a backlog.
const BACKLOG_READS_PER_WRITE: u32 = 1;

/// The clients that send one mix to one cell.
#[derive(Clone)]
pub struct Clients {
    pub cells: Arc<Cells>,
    pub mix: Arc<Mutex<Mix>>,
    /// Its routing is that of the foreground.
    pub load: Load,
}

impl Clients {
    fn next(&self, reads_per_write: u32) -> (Operation, Command) {
        self.mix.lock().next(reads_per_write).with_command()
    }

    /// The same clients, with other connections.
    pub fn routed(&self, routing: Routing) -> Self {
        Self { load: Load { routing, ..self.load.clone() }, ..self.clone() }
    }
}

/// Requests of which the oracle knows nothing.
pub trait Errand: Send + Sync + 'static {
    fn run(&self, client: &mut Client) -> impl Future<Output = Result<()>> + Send;
}

/// Load that is under way.
#[derive(Default)]
pub struct Running {
    tasks: JoinSet<Result<()>>,
    tallies: Vec<(u16, Arc<Mutex<Tally>>)>,
    stop: Arc<AtomicBool>,
}

impl Running {
    /// Writes the data that these tags start with.
    pub fn seed(&mut self, clients: &Clients, tags: Vec<Tag>) {
        let recipe = clients.mix.lock().recipe();
        let writes = tags.into_iter().flat_map(move |tag| recipe.seed_writes(tag));
        self.spawn(clients.routed(Routing::Sessions), writes.map(Operation::with_command), None);
    }

    /// Sends the mix until it is stopped, on a schedule or else as fast as it is answered.
    pub fn foreground(&mut self, clients: &Clients, per_second: Option<f64>) {
        let source = clients.clone();
        self.until_stopped(clients, move || source.next(READS_PER_WRITE), per_second);
    }

    /// The same, with other requests.
    pub fn until_stopped(
        &mut self,
        clients: &Clients,
        next: impl FnMut() -> (Operation, Command) + Send + 'static,
        per_second: Option<f64>,
    ) {
        let stop = Arc::clone(&self.stop);
        self.spawn(clients.clone(), iter::repeat_with(next).take_while(move |_| !stop.load(Relaxed)), per_second);
    }

    /// Sends the mix as fast as it is answered, until it has written so much. Adds that to `total_bytes` as it goes.
    pub fn backlog(&mut self, clients: &Clients, bytes: u64, total_bytes: Arc<AtomicU64>) {
        let (source, mut written_bytes) = (clients.clone(), 0);
        let requests = iter::from_fn(move || {
            let (operation, command) = (written_bytes < bytes).then(|| source.next(BACKLOG_READS_PER_WRITE))?;
            if operation.effect.is_some() {
                written_bytes += command.size_bytes() as u64;
                total_bytes.fetch_add(command.size_bytes() as u64, Relaxed);
            }
            Some((operation, command))
        });
        self.spawn(clients.routed(Routing::Sessions), requests, None);
    }

    /// Runs an errand at a cell until it is stopped, with pauses. Only its failures are counted.
    pub fn repeat(&mut self, cells: &Arc<Cells>, cell: u16, errand: impl Errand, pause: Duration) {
        let (cells, stop, tally) = (Arc::clone(cells), Arc::clone(&self.stop), Arc::<Mutex<Tally>>::default());
        self.tallies.push((cell, Arc::clone(&tally)));
        self.tasks.spawn(async move {
            let mut client = cells.connect(cell).await?;
            while !stop.load(Relaxed) {
                if let Err(fault) = errand.run(&mut client).await {
                    let (text, cause) = (format!("at {}: {fault:#}", cells.name(cell)), fault.root_cause().to_string());
                    let is_closed = client.call("PING").await.is_err();
                    let code = REFUSALS.into_iter().find(|code| cause.contains(code)).or(is_closed.then_some("closed"));
                    match code.filter(|_| !cells.fields.contains(&cell)) {
                        Some(code) => tally.lock().refusals.add_for(code, text),
                        None => tally.lock().forbidden_refusals.add(text),
                    }
                    client = cells.connect(cell).await?;
                }
                sleep(pause).await;
            }
            Ok(())
        });
    }

    fn spawn(
        &mut self,
        Clients { cells, load, .. }: Clients,
        mut requests: impl Iterator<Item = (Operation, Command)> + Send + 'static,
        per_second: Option<f64>,
    ) {
        let tally = Arc::<Mutex<Tally>>::default();
        self.tallies.push((load.cell, Arc::clone(&tally)));
        self.tasks.spawn(async move {
            let servers: Vec<_> = match &load.routing {
                // Their usual ports forward a key that has moved away.
                Routing::Homes(homes) => homes.among(&cells)?,
                routing => vec![load.cell; routing.pool_size() + SESSIONS_PER_CELL],
            };
            let connect = async |cell| match load.must_be_fresh {
                true => cells.connect(cell).await,
                false => cells.connect_local(cell).await,
            };
            let mut sessions = load.clone();
            loop {
                let clients = try_join_all(servers.iter().copied().map(connect)).await?;
                match sessions.run_into(&tally, clients, &mut requests, per_second).await {
                    Err(fault) if load.may_be_closed && load.oracle.return_ns().is_some() && !fault.is::<Elapsed>() => {
                        tally.lock().refusals.add(format_args!("{fault:#}"));
                        // New connections are not owed what the old ones wrote, so they count as another cell's.
                        sessions.cell = sessions.cell.max(cells.fields.end) + 1;
                    }
                    ended => return ended,
                }
            }
        });
    }

    /// What became of the requests since the last call, with each cell's in the place that `group` gives it.
    pub fn take<const GROUPS: usize>(&self, group: impl Fn(u16) -> usize) -> [Tally; GROUPS] {
        let mut groups = std::array::from_fn(|_| Tally::default());
        for (cell, tally) in &self.tallies {
            let taken = take(&mut *tally.lock());
            groups[group(*cell)].absorb(taken);
        }
        groups
    }

    /// Ends the load that goes on until it is stopped.
    pub fn stop(&self) {
        self.stop.store(true, Relaxed);
    }

    /// The same, and waits for the rest. Returns as soon as some has failed.
    pub async fn finish(&mut self) -> Result<()> {
        self.stop();
        while let Some(task) = self.tasks.join_next().await {
            task??;
        }
        Ok(())
    }
}
