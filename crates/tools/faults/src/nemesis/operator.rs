//! What an operator does meanwhile: changes of the map, and couriers.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Command, Tier, command};
use itertools::Itertools;
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::{FAULT_MS_MAX, Fault, Nemesis, START_GRACE};
use crate::keys::Tag;

/// Without a majority the map cannot change, and that is no failure.
const MAP_PATIENCE: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    /// The change may be refused or time out, since the cell that is asked may be down, behind or in a minority.
    pub(super) async fn change_map(&self, fault: Fault, away_from: Option<&str>) {
        let cores = self.cluster.names_in(Tier::Core);
        let operator = self.pick(&cores.iter().filter(|core| Some(core.as_str()) != away_from).collect_vec());
        let attempt = async {
            let change = self.plan_change(fault, operator, away_from).await?;
            self.cluster.run(operator, &change).await?;
            anyhow::Ok(change)
        };
        if let Ok(Ok(change)) = timeout(MAP_PATIENCE, attempt).await {
            self.announce(fault, &format!("{change:?} at {operator}"));
        }
    }

    async fn plan_change(&self, fault: Fault, operator: &str, away_from: Option<&str>) -> Result<Command> {
        if fault == Fault::Hold {
            let field = self.pick(&self.cluster.names_in(Tier::Field));
            return Ok(command!["MESH", self.pick(&["HOLD", "RELEASE"]), field, Tag::Spare]);
        }
        if fault == Fault::Drain {
            let last_core = self.name(usize::from(self.suite.options.core) - 1);
            return Ok(command!["MESH", self.pick(&["DRAIN", "ADMIT", "ADMIT"]), last_core]);
        }
        let number: u32 = self.random.lock().random();
        let keys = Tag::COMMON.map(|tag| format!("{tag}:{number}"));
        let mut client = self.cluster.connect(operator).await?;
        let mut locations = client.locate_all(keys).await?;
        locations.retain(|location| away_from.is_none_or(|cell| location.replicas.iter().any(|other| other == cell)));
        ensure!(!locations.is_empty(), "the cell keeps no busy slot");
        let location = self.pick(&locations);
        if fault == Fault::Split {
            return Ok(command!["MESH", "SPLIT", location.slot, location.position]);
        }
        let (homes, others): (Vec<_>, Vec<_>) =
            self.cluster.names_in(Tier::Core).into_iter().partition(|core| location.replicas.contains(core));
        ensure!(!homes.is_empty() && !others.is_empty(), "the slot has nowhere to go");
        let from = away_from.map_or_else(|| self.pick(&homes), str::to_owned);
        Ok(command!["MESH", "MOVE", location.slot, from, self.pick(&others)])
    }

    /// Either command may be refused or time out, and one that timed out may still take effect.
    pub(super) async fn retire(&self, cell: usize) {
        // Rounds go on without a retired cell, so like an old disk it merges exactly only within the horizon.
        if self.suite.options.horizon < 2 * self.suite.options.round {
            return;
        }
        let (cell, _) = *self.retired.lock().get_or_insert((cell, self.suite.now()));
        for change in [command!["MESH", "RETIRE", self.name(cell), "FORCE"], command!["MESH", "ADMIT", self.name(cell)]]
        {
            let operator = self.operator_besides(cell);
            if let Ok(Ok(_)) = timeout(MAP_PATIENCE, self.cluster.run(&operator, &change)).await {
                self.announce(Fault::Retire, &format!("{change:?} at {operator}"));
            }
            self.linger(FAULT_MS_MAX / 2).await;
        }
    }

    pub(super) async fn admit_retired(&self) -> Result<()> {
        let Some((cell, since)) = self.retired.lock().take() else { return Ok(()) };
        // Time for a request that a cut held up to arrive.
        sleep(MAP_PATIENCE).await;
        // Any core cell may still have a retirement to propose, and answers this only once it reaches the voters again.
        for operator in self.cluster.names_in(Tier::Core).iter().filter(|core| *core != self.name(cell)) {
            let admit = || self.cluster.run(operator, command!["MESH", "ADMIT", self.name(cell)]);
            self.cluster.wait_for(&format!("{} to be admitted", self.name(cell)), admit).await?;
        }
        self.suite.conditions.lock().outages.push((cell, since..self.suite.now() + START_GRACE));
        Ok(())
    }

    /// Gives up what earlier rounds have lost, or `WAIT` would confirm nothing more where they had answered it.
    pub(super) async fn accept_losses(&self) {
        for cell in self.cluster.names() {
            // Most have lost no disk, and are refused.
            _ = timeout(MAP_PATIENCE, self.cluster.run(self.name(0), command!["MESH", "ACCEPTLOSS", cell])).await;
        }
    }

    fn operator_besides(&self, cell: usize) -> String {
        self.pick(&self.cluster.names_in(Tier::Core).into_iter().filter(|core| core != self.name(cell)).collect_vec())
    }

    /// The file is unpacked late, and either step may fail because its cell is down.
    pub(super) async fn send_courier(&self) -> Result<()> {
        let [field, core] = [Tier::Field, Tier::Core].map(|tier| self.pick(&self.cluster.names_in(tier)));
        let (from, to) = self.pick(&[(&field, &core), (&core, &field)]);
        let file = self.cluster.file_path().with_file_name("courier");
        let step = async |verb: &str, cell: &str| {
            let mut command = self.cluster.program();
            command.args(["courier", verb]).arg(&file).arg("--dir").arg(self.cluster.folder(cell));
            command.args((verb == "pack" && cell == core).then_some(["--for", &field]).into_iter().flatten());
            matches!(timeout(START_GRACE, command.kill_on_drop(true).output()).await, Ok(Ok(output)) if output.status.success())
        };
        if step("pack", from).await {
            self.linger(FAULT_MS_MAX / 3).await;
            if step("unpack", to).await {
                self.announce(Fault::Courier, &format!("from {from} to {to}"));
            }
        }
        if file.exists() {
            std::fs::remove_file(file)?;
        }
        Ok(())
    }
}
