//! `cellmesh up`, and the subcommands that an operator runs against it.

use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{Client, PATIENCE, wait_for};
use cellmesh_settings::CellFolder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::timeout;

use crate::{cellmesh, complaint_of, output_of};

/// A running `cellmesh up`.
pub struct Up {
    process: Child,
    /// The lines of its table, split into words: cell, client address, pid, status page.
    pub cells: Vec<Vec<String>>,
}

/// A port that is free, as are the next few. It lies below those that the kernel hands out, and far from those of other
/// tests and their cluster ports.
pub fn free_ports() -> String {
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| rand::random_range(10_000..18_000).into());
    let is_free = |first: &u16| (*first..first + 5).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
    std::iter::repeat_with(|| NEXT.fetch_add(10, Ordering::Relaxed)).find(is_free).unwrap_or_default().to_string()
}

impl Up {
    pub async fn start(dir: &Path, arguments: &[&str]) -> Result<Self> {
        let mut command = cellmesh();
        command.args(["up", "--threads", "2", "--dir"]).arg(dir).args(arguments);
        let mut process = command.stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
        let mut cells = Vec::new();
        while let Some(line) = timeout(PATIENCE, lines.next_line()).await?? {
            if line == "ready" {
                return Ok(Self { process, cells: cells.split_off(1) });
            }
            cells.push(line.split_whitespace().map(String::from).collect());
        }
        bail!("`up` ended before it was ready")
    }

    pub async fn connect(&self, index: usize, password: Option<&str>) -> Result<Client> {
        Client::connect(&self.cells[index][1], password).await
    }

    pub async fn stop(mut self) -> Result<()> {
        kill_process(
            Pid::from_raw(self.process.id().context("it has ended")? as i32).context("no pid")?,
            Signal::TERM,
        )?;
        assert!(timeout(PATIENCE, self.process.wait()).await??.success());
        Ok(())
    }
}

#[tokio::test]
async fn up_replicates_stops_cleanly_and_starts_again_with_its_data() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, free_ports());
    let up = Up::start(dir.path(), &["--port", &port]).await?;
    let names: Vec<_> = up.cells.iter().map(|cell| cell[0].as_str()).collect();
    assert_eq!(names, ["core-1", "core-2", "core-3", "field-1", "field-2"]);
    assert_eq!(up.cells[4][1], format!("127.0.0.1:{}", port.parse::<u16>()? + 4));
    let mut field = up.connect(4, None).await?;
    assert_eq!(field.show("INCRBY stock 7").await?, "7");
    let replicated = || async {
        ensure!(up.connect(3, None).await?.show("GET stock").await? == "7");
        Ok(())
    };
    wait_for("the other field cell", PATIENCE, replicated).await?;

    let dir_text = dir.path().to_string_lossy();
    assert!(complaint_of(&["up", "--dir", &dir_text]).await?.contains("is in use by another cellmesh process"));
    let other = tempfile::tempdir()?;
    let complaint = complaint_of(&["up", "--dir", &other.path().to_string_lossy(), "--port", &port]).await?;
    assert!(complaint.contains(&format!("cannot use port {port} for core-1")), "{complaint}");
    up.stop().await?;
    let log = std::fs::read_to_string(dir.path().join("core-1.log"))?;
    assert!(log.ends_with("stopped\n"), "{log}");
    assert!(complaint_of(&["up", "--dir", &dir_text, "--core", "4"]).await?.contains("with 3 core cells"));

    let up = Up::start(dir.path(), &["--port", &free_ports()]).await?;
    assert_eq!(up.connect(4, None).await?.show("GET stock").await?, "7");
    up.stop().await
}

#[tokio::test]
async fn no_cell_outlives_an_up_that_was_killed() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut up = Up::start(dir.path(), &["--core", "1", "--field", "1", "--port", &free_ports()]).await?;
    up.process.kill().await?;
    for cell in ["core-1", "field-1"] {
        wait_for(cell, PATIENCE, || async { Ok(CellFolder::new(dir.path().join(cell)).lock()?) }).await?;
    }
    Ok(())
}

#[tokio::test]
async fn slots_are_listed_split_and_moved_from_the_command_line() -> Result<()> {
    let (dir, port) = (tempfile::tempdir()?, free_ports());
    let up = Up::start(dir.path(), &["--core", "4", "--field", "0", "--port", &port]).await?;
    up.connect(0, None).await?.run("MESH BALANCE OFF").await?;
    let json = async |arguments: &[&str]| {
        anyhow::Ok(serde_json::from_str::<Value>(
            &output_of(&[arguments, &["--json", "--port", &port]].concat()).await?,
        )?)
    };
    assert_eq!(json(&["status"]).await?["name"], "core-1");
    let slots = output_of(&["slots", "--port", &port]).await?;
    assert!(slots.starts_with("ID  START             END  ") && slots.contains("0000000000000000"), "{slots}");

    let halves = json(&["split", "0", "0000000100000000"]).await?;
    assert_eq!([&halves[0]["end"], &halves[1]["start"]], ["00000000ffffffff", "0000000100000000"]);
    let homes: Vec<String> = serde_json::from_value(halves[0]["homes"].clone())?;
    let to = up.cells.iter().map(|cell| &cell[0]).find(|name| !homes.contains(name)).context("no fourth cell")?;
    let moved = &json(&["move", "0", &homes[0], to, "--wait"]).await?[0];
    assert!(
        moved["moving"] == false && moved["homes"].as_array().is_some_and(|homes| homes.contains(&to.as_str().into()))
    );

    assert!(complaint_of(&["split", "999", "--port", &port]).await?.contains("there is no slot 999"));
    up.stop().await?;
    assert!(
        complaint_of(&["status", "--port", &port]).await?.contains(&format!("no cell answers at 127.0.0.1:{port}"))
    );
    Ok(())
}
