//! The processes of a cluster, which never outlive the program that started them.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// Leads the process group of the cells, and kills it when its input closes. That happens however the parent ends, and
/// unlike a check inside a cell it also reaches one that is paused.
const WATCHDOG: &str = "trap '' HUP; read -r _; kill -KILL 0";

pub(super) struct Processes {
    watchdog: Child,
    running: BTreeMap<String, Child>,
}

impl Processes {
    pub(super) fn new() -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", WATCHDOG]).process_group(0).stdin(Stdio::piped()).stdout(Stdio::null());
        Ok(Self { watchdog: command.spawn().context("cannot start sh")?, running: BTreeMap::new() })
    }

    pub(super) fn spawn(&mut self, name: &str, command: &mut Command) -> Result<()> {
        ensure!(!self.running.contains_key(name), "{name} is already running");
        command.process_group(Pid::from_child(&self.watchdog).as_raw_nonzero().get()).stdin(Stdio::null());
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        self.running.insert(name.to_owned(), child);
        Ok(())
    }

    pub(super) fn id(&self, name: &str) -> Option<u32> {
        self.running.get(name).map(Child::id)
    }

    pub(super) fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        let child = self.running.get(name).with_context(|| format!("{name} is not running"))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    pub(super) fn take(&mut self, name: &str) -> Result<Child> {
        self.running.remove(name).with_context(|| format!("{name} is not running"))
    }

    /// A process that ended without being asked to.
    pub(super) fn find_ended(&mut self) -> Option<(String, ExitStatus)> {
        self.running.iter_mut().find_map(|(name, child)| Some((name.clone(), child.try_wait().ok()??)))
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // Waiting closes the watchdog's input first. Nothing can be done here about a failure to wait.
        _ = self.watchdog.wait();
        self.running.values_mut().for_each(|child| _ = child.wait());
    }
}
