//! `cellmesh up`: a whole cluster on this machine, with one process for each cell.

mod layout;

use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use cellmesh_crdt::CellId;
use cellmesh_settings::{CellEntry, ClusterFile, FolderLock};
use clap::value_parser;
use tokio::process::{ChildStdin, Command};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinSet, spawn_blocking};

use crate::client::Client;
use crate::{serve, table};

/// Cells start in tens of milliseconds, and somebody is watching.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A cluster that was stopped in the middle of a large merge serves clients long before it has caught up.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// Core cells [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=1000))]
    core: Option<u16>,
    /// Field cells, each of which holds everything [default: 2]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(0..=1000))]
    field: Option<u16>,
    /// Where the cells keep their settings, data and logs. A cluster that is already there is started again
    #[arg(long, default_value = "cellmesh-data")]
    dir: PathBuf,
    /// The first cell's client port; the others follow it [default: 7379]
    #[arg(long, short, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Threads of each cell [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// What each cell's caches and buffers may take [default: 1GiB]
    #[arg(long, value_name = "SIZE", value_parser = serve::parse_memory)]
    memory: Option<ByteSize>,
}

impl Arguments {
    fn log_path(&self, cell: &CellId) -> PathBuf {
        self.dir.join(format!("{cell}.log"))
    }
}

/// The cells' processes. Each stops when its standard input ends, so none outlives `up`, however that ends.
#[derive(Default)]
struct Processes {
    inputs: Vec<ChildStdin>,
    exits: JoinSet<(CellId, std::io::Result<ExitStatus>)>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    fs::create_dir_all(&arguments.dir).with_context(|| format!("cannot create {}", arguments.dir.display()))?;
    let _lock = FolderLock::take(&arguments.dir)?;
    let cluster = layout::prepare(arguments)?;
    serve::raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let mut processes = Processes::default();
        let result = supervise(arguments, cluster, &mut processes).await;
        processes.inputs.clear();
        processes.exits.join_all().await;
        result
    });
    runtime.shutdown_background();
    result
}

async fn supervise(arguments: &Arguments, cluster: ClusterFile, processes: &mut Processes) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut rows = vec![["CELL", "CLIENTS", "PID", "STATUS PAGE"].map(String::from).to_vec()];
    for cell in &cluster.cells {
        let pid = start(arguments, &cell.name, processes).with_context(|| format!("cannot start {}", cell.name))?;
        let page = cell.http.as_ref().map_or_else(String::new, |address| format!("http://{address}/"));
        rows.push(vec![cell.name.to_string(), cell.client.to_string(), pid.to_string(), page]);
    }
    println!("{}", table::columns(rows));

    let mut readiness = spawn_blocking(move || wait_until_ready(&cluster));
    let mut ready = false;
    loop {
        tokio::select! {
            _ = terminate.recv() => return Ok(()),
            _ = interrupt.recv() => return Ok(()),
            _ = &mut readiness, if !ready => {
                ready = true;
                println!("ready");
            }
            exit = processes.exits.join_next() => {
                let (cell, status) = exit.context("every cell has stopped")??;
                let log = arguments.log_path(&cell);
                if !ready {
                    let text = fs::read_to_string(&log).unwrap_or_default();
                    let last_line = text.lines().next_back().unwrap_or_default().trim_start_matches("error: ");
                    bail!("{cell} did not start ({}): {last_line}", status?);
                }
                // The others carry on, as they would in the field.
                let folder = arguments.dir.join(cell.as_str());
                eprintln!("{cell} stopped ({}); see {}", status?, log.display());
                eprintln!("to start it again: cellmesh serve --dir {}", folder.display());
            }
        }
    }
}

fn start(arguments: &Arguments, cell: &CellId, processes: &mut Processes) -> Result<u32> {
    let log = File::options().create(true).append(true).open(arguments.log_path(cell))?;
    let mut child = Command::new(env::current_exe()?)
        .args(["serve", "--stop-with-stdin", "--dir"])
        .arg(arguments.dir.join(cell.as_str()))
        .args(arguments.threads.map(|threads| format!("--threads={threads}")))
        .args(arguments.memory.map(|memory| format!("--memory={}", memory.as_u64())))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(log)
        .spawn()?;
    let pid = child.id().context("it ended at once")?;
    processes.inputs.extend(child.stdin.take());
    let cell = cell.clone();
    processes.exits.spawn(async move { (cell, child.wait().await) });
    Ok(pid)
}

fn wait_until_ready(cluster: &ClusterFile) {
    let started = Instant::now();
    let status_of = |cell: &CellEntry| {
        let mut client = Client::connect(&cell.client)?;
        if let Some(password) = &cluster.password
            && !client.is_allowed(&["AUTH", password.expose()])?
        {
            eprintln!("{} does not take the file's password; users are changed with ACL SETUSER", cell.name);
        }
        // Without the right to ask, the refusal at least shows that the cell is up.
        client.is_allowed(&["MESH", "STATUS"])?.then(|| client.json(&["MESH", "STATUS"])).transpose()
    };
    for cell in &cluster.cells {
        loop {
            match status_of(cell) {
                Ok(Some(status)) if status["caught_up"] == true => break,
                Ok(None) => break,
                Ok(Some(_)) if started.elapsed() > CATCH_UP_TIME_MAX => {
                    eprintln!("{} is still catching up", cell.name);
                    break;
                }
                _ => thread::sleep(POLL_INTERVAL),
            }
        }
    }
}
