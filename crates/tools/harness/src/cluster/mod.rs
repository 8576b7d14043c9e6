//! A cluster of real processes on this machine, with a relay on every link and the means to break each part.

mod file;
mod plan;
mod processes;
mod remote;
mod reshape;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tempfile::TempDir;

use self::file::ClusterFile;
pub use self::file::unused_loopback;
pub use self::plan::{CellPlan, ClusterPlan, Tier};
use self::processes::Processes;
pub use self::remote::Remote;
use crate::{Client, Command, PATIENCE, Relay, room_for, wait_for};

const LOG_TAIL_LINES: usize = 15;

/// Running cells, called by name. Dropping it kills them.
pub struct Cluster {
    /// Cuts, caps and counts the links.
    pub relay: Relay,
    plan: ClusterPlan,
    file: Mutex<ClusterFile>,
    processes: Mutex<Processes>,
    remote: Option<Remote>,
    listings: reshape::Listings,
    directory: PathBuf,
    // Declared after the processes, so that they are gone before their folders go.
    _temporary: Option<TempDir>,
}

impl Cluster {
    /// Provisions and starts the cells, and waits until all have caught up.
    pub async fn start(plan: ClusterPlan) -> Result<Self> {
        let cluster = Self::provision(plan).await?;
        cluster.serve_all().await?;
        Ok(cluster)
    }

    /// Starts every cell, and waits until all have caught up.
    pub async fn serve_all(&self) -> Result<()> {
        self.names().iter().try_for_each(|cell| self.spawn(cell))?;
        self.wait_until_caught_up().await
    }

    /// Provisions the cells and starts none of them.
    pub async fn provision(plan: ClusterPlan) -> Result<Self> {
        allow_many_sockets()?;
        if plan.test_logs.is_some() {
            room_for(plan.cells.len()).await;
        }
        let (directory, temporary) = match &plan.directory {
            Some(directory) => {
                fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
                ensure!(fs::read_dir(directory)?.next().is_none(), "{} is not empty", directory.display());
                (directory.clone(), None)
            }
            None => TempDir::with_prefix("cellmesh-").map(|folder| (folder.path().to_owned(), Some(folder)))?,
        };
        let cluster = Self {
            relay: Relay::default(),
            listings: Default::default(),
            file: Mutex::new(ClusterFile {
                copies: plan.copies,
                horizon: plan.horizon.clone(),
                password: plan.password.clone(),
                cells: Vec::new(),
            }),
            processes: Mutex::new(Processes::new()?),
            remote: None,
            plan,
            directory,
            _temporary: temporary,
        };
        cluster.add_to_file(cluster.plan.cells.clone()).await?;
        Ok(cluster)
    }

    /// Provisions one more cell and starts it.
    pub async fn add(&self, cell: CellPlan) -> Result<()> {
        self.add_to_file(vec![cell.clone()]).await?;
        self.serve(&cell.name).await
    }

    /// Provisions more cells, and starts none.
    pub async fn add_to_file(&self, cells: Vec<CellPlan>) -> Result<()> {
        self.file.lock().add(cells, &self.relay)?;
        fs::write(self.file_path(), toml::to_string(&*self.file.lock())?)?;
        self.run_provision(&[]).await
    }

    async fn run_provision(&self, options: &[&str]) -> Result<()> {
        let mut command = self.program();
        command.arg("provision").arg(self.file_path()).arg("--out").arg(self.directory.join("cells")).args(options);
        let output = command.output().await.with_context(|| format!("cannot run {}", self.plan.program.display()))?;
        ensure!(output.status.success(), "provision failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// The program that the cells run, to be given a subcommand.
    pub fn program(&self) -> tokio::process::Command {
        tokio::process::Command::new(&self.plan.program)
    }

    /// The names of all cells, in the order of the plan.
    pub fn names(&self) -> Vec<String> {
        self.file.lock().cells.iter().map(|entry| entry.plan.name.clone()).collect()
    }

    /// The names of the cells of one tier.
    pub fn names_in(&self, tier: Tier) -> Vec<String> {
        let file = self.file.lock();
        file.cells.iter().filter(|entry| entry.plan.tier == tier).map(|entry| entry.plan.name.clone()).collect()
    }

    /// Where `cell` takes clients.
    pub fn address(&self, cell: &str) -> Result<SocketAddr> {
        let file = self.file.lock();
        Ok(file.cells.iter().find(|entry| entry.plan.name == cell).with_context(|| format!("no cell {cell}"))?.client)
    }

    /// Where `cell` serves its status page and metrics.
    pub fn page_address(&self, cell: &str) -> Result<SocketAddr> {
        let file = self.file.lock();
        let entry = file.cells.iter().find(|entry| entry.plan.name == cell);
        entry.and_then(|entry| entry.http).with_context(|| format!("{cell} has no page"))
    }

    /// Where the cluster file is.
    pub fn file_path(&self) -> PathBuf {
        self.directory.join("cluster.toml")
    }

    /// The folder that `cell` is served from.
    pub fn folder(&self, cell: &str) -> PathBuf {
        self.directory.join("cells").join(cell)
    }

    /// The process of `cell`, if it was started and not stopped.
    pub fn process_id(&self, cell: &str) -> Option<u32> {
        self.processes.lock().id(cell)
    }

    /// The processor time that the present process of `cell` has used.
    pub fn processor_time(&self, cell: &str) -> Option<Duration> {
        /// What Linux counts it in.
        const TICK: Duration = Duration::from_millis(10);
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process_id(cell)?)).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        user_and_system.map(|ticks| Some(TICK * ticks.parse::<u32>().ok()?)).sum()
    }

    /// Opens a session at `cell`.
    pub async fn connect(&self, cell: &str) -> Result<Client> {
        Client::connect(
            self.address(cell)?,
            self.remote.as_ref().map(|remote| &*remote.password).or(self.plan.password.as_deref()),
        )
        .await
    }

    /// Opens a session that reads what `cell` stores, and never waits on a link for it.
    pub async fn connect_local(&self, cell: &str) -> Result<Client> {
        let mut client = self.connect(cell).await?;
        client.run("MESH READS LOCAL").await?;
        Ok(client)
    }

    /// Runs one command in a new session, and returns the reply as text. An error reply is an error.
    pub async fn run(&self, cell: &str, command: impl Into<Command>) -> Result<String> {
        let reply = self.connect(cell).await?.run(command).await.with_context(|| format!("at {cell}"))?;
        Ok(crate::render(&reply))
    }

    /// Waits until `read` gives `expected` from what `cell` stores.
    pub async fn wait_for_reply(&self, cell: &str, read: impl Into<Command>, expected: &str) -> Result<()> {
        let read = &read.into();
        self.wait_for(&format!("{read:?} to give {expected} at {cell}"), || async {
            let reply = self.connect_local(cell).await?.show(read).await?;
            ensure!(reply == expected, "it gives {reply}");
            Ok(())
        })
        .await
    }

    /// Waits until `read` gives `expected` at every running cell.
    pub async fn wait_for_reply_everywhere(&self, read: impl Into<Command>, expected: &str) -> Result<()> {
        let read = read.into();
        for cell in self.running() {
            self.wait_for_reply(&cell, &read, expected).await?;
        }
        Ok(())
    }

    fn running(&self) -> Vec<String> {
        self.names().into_iter().filter(|cell| self.remote.is_some() || self.process_id(cell).is_some()).collect()
    }

    /// Waits until every running cell says that it has caught up, all on the same map.
    pub async fn wait_until_caught_up(&self) -> Result<()> {
        /// Cells that trail steady writes go on saying so for a moment after the last.
        const TRAILING: Duration = Duration::from_secs(2);
        if !self.wait_for_statuses().await? {
            tokio::time::sleep(TRAILING).await;
            self.wait_for_statuses().await?;
        }
        Ok(())
    }

    /// Returns whether no write is on its way either.
    async fn wait_for_statuses(&self) -> Result<bool> {
        let running = self.running();
        self.wait_for("the cells to catch up", || async {
            let ask = |cell| async move { self.connect(cell).await?.status().await };
            let statuses = try_join_all(running.iter().map(String::as_str).map(ask)).await?;
            let newest = statuses.iter().map(|status| status.map_version).max().unwrap_or_default();
            let behind: Vec<_> = statuses.iter().filter(|cell| !cell.caught_up || cell.map_version < newest).collect();
            let (count, first) = (behind.len(), &behind[..behind.len().min(5)]);
            ensure!(count == 0, "the newest map is {newest}, and {count} cells are behind, such as {first:?}");
            Ok(statuses.iter().all(|status| status.level != Some(false)))
        })
        .await
    }

    /// Like [`wait_for`], but fails at once when a cell has ended by itself.
    pub async fn wait_for<T, F>(&self, what: &str, mut attempt: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        wait_for(what, PATIENCE, || {
            let attempt = attempt();
            async {
                match self.check_alive() {
                    Ok(()) => attempt.await.map(Ok),
                    Err(ended) => Ok(Err(ended)),
                }
            }
        })
        .await?
    }

    /// Like [`Cluster::wait_for`], for a plain condition.
    pub async fn wait_until(&self, what: &str, condition: impl Fn() -> bool) -> Result<()> {
        self.wait_for(what, || async { condition().then_some(()).context("it did not happen") }).await
    }

    /// Fails, with the end of its log, if a cell has ended by itself.
    pub fn check_alive(&self) -> Result<()> {
        let Some((cell, status)) = self.processes.lock().find_ended() else { return Ok(()) };
        bail!("{cell} ended with {status}:\n{}", self.log_tail(&cell)?)
    }

    fn log_tail(&self, cell: &str) -> Result<String> {
        let log = self.log(cell)?;
        let lines: Vec<_> = log.lines().collect();
        Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n"))
    }

    /// All that `cell` has printed, over all its runs.
    pub fn log(&self, cell: &str) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.log_path(cell))?).into_owned())
    }

    fn keep_logs(&self, folder: &Path) -> Result<()> {
        let folder = folder.join(self.directory.file_name().unwrap_or_default());
        fs::create_dir_all(&folder)?;
        for cell in self.names().iter().filter(|cell| self.log_path(cell).exists()) {
            let kept = folder.join(format!("{cell}.log"));
            println!("{} ends:\n{}", kept.display(), self.log_tail(cell)?);
            fs::copy(self.log_path(cell), kept)?;
        }
        Ok(())
    }

    fn log_path(&self, cell: &str) -> PathBuf {
        self.directory.join(format!("{cell}.log"))
    }

    /// Starts `cell`, and waits until it takes connections.
    pub async fn serve(&self, cell: &str) -> Result<()> {
        self.spawn(cell)?;
        self.wait_for(&format!("{cell} to listen"), || self.connect(cell)).await.map(drop)
    }

    /// Starts `cell` without waiting for it.
    pub fn spawn(&self, cell: &str) -> Result<()> {
        self.spawn_through(cell, process::Command::new(&self.plan.program))
    }

    /// Starts `cell` by adding the arguments of `serve` to `command`, which may set an environment or wrap the program.
    pub fn spawn_through(&self, cell: &str, mut command: process::Command) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log_path(cell))?;
        command.arg("serve").arg("--dir").arg(self.folder(cell)).args(&self.plan.serve_arguments);
        command.envs(self.plan.environment.iter().cloned()).stdout(log.try_clone()?).stderr(log);
        self.processes.lock().spawn(cell, &mut command)
    }

    /// Kills `cell` with SIGKILL, and waits until it is gone.
    pub async fn kill(&self, cell: &str) -> Result<()> {
        self.end(cell, Signal::KILL).await.map(drop)
    }

    /// Asks `cell` to stop with SIGTERM, and returns how it ended.
    pub async fn stop(&self, cell: &str) -> Result<process::ExitStatus> {
        self.end(cell, Signal::TERM).await
    }

    async fn end(&self, cell: &str, signal: Signal) -> Result<process::ExitStatus> {
        self.check_alive()?;
        self.processes.lock().signal(cell, signal)?;
        let mut child = self.processes.lock().take(cell)?;
        Ok(tokio::task::spawn_blocking(move || child.wait()).await??)
    }

    /// Freezes `cell` with SIGSTOP.
    pub fn pause(&self, cell: &str) -> Result<()> {
        self.processes.lock().signal(cell, Signal::STOP)
    }

    /// Lets a paused cell go on.
    pub fn resume(&self, cell: &str) -> Result<()> {
        self.processes.lock().signal(cell, Signal::CONT)
    }

    /// Empties the disk of a cell that is not running.
    pub fn wipe(&self, cell: &str) -> Result<()> {
        ensure!(self.process_id(cell).is_none(), "{cell} is running");
        Ok(fs::remove_dir_all(self.folder(cell).join("data"))?)
    }

    /// Kills `cell`, copies its disk, starts it again, and returns where the copy is.
    pub async fn back_up(&self, cell: &str) -> Result<PathBuf> {
        self.kill(cell).await?;
        let copy = TempDir::with_prefix_in(format!("{cell}-disk-"), &self.directory)?.keep();
        copy_folder(&self.folder(cell).join("data"), &copy).await?;
        self.serve(cell).await?;
        Ok(copy)
    }

    /// Kills `cell`, replaces its disk by a copy, and starts it again.
    pub async fn restore(&self, cell: &str, copy: &Path) -> Result<()> {
        self.kill(cell).await?;
        self.wipe(cell)?;
        copy_folder(copy, &self.folder(cell).join("data")).await?;
        self.serve(cell).await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.plan.test_logs.as_ref().map(|folder| self.keep_logs(folder)) {
            println!("the logs could not be kept: {error:#}");
        }
    }
}

/// The relay listens once for each pair of cells.
fn allow_many_sockets() -> Result<()> {
    let files_max = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: files_max, maximum: files_max })?)
}

async fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    let status = tokio::process::Command::new("cp").arg("-aT").args([from, to]).status().await?;
    ensure!(status.success(), "cannot copy {} to {}", from.display(), to.display());
    Ok(())
}
