//! Stock commands beside a script's writes. No purse may be overdrawn, and none stranded.

use std::time::Duration;

use cellmesh_crdt::{Key, probe};
use cellmesh_replica::Access;
use cellmesh_types::stock::{Need, standing};
use cellmesh_types::testing::show;
use cellmesh_types::{Command, conflicts};
use itertools::Itertools;

use crate::world::World;

const STOCK_KEYS: usize = 2;
/// How long an heir may take to make sure of what was reclaimed.
const PATIENCE_SECONDS: u32 = 20;

impl World {
    /// It lies beside one of the run's first keys, so that their moves and holds take it along.
    fn stock_name(&self, number: usize) -> String {
        format!("{}:stock", self.keys.get(number % STOCK_KEYS * 2).name)
    }

    fn with_stock<T>(
        &self,
        cell: usize,
        name: &str,
        access: Access,
        work: impl FnOnce(&mut dyn Key) -> T,
    ) -> Option<T> {
        let executed =
            self.awake(cell)?.ahead.execute(&[name.as_bytes()], access, self.clock(cell), |keys, _| work(keys[0]));
        Some(executed.ok()?.value)
    }

    fn run_stock(&mut self, cell: usize, line: &str) -> Option<String> {
        let (args, view) = (line.split(' ').map(str::as_bytes).collect_vec(), self.awake(cell)?.view().clone());
        let (command, name) = (Command::find(args[0])?, line.split(' ').nth(1)?);
        let reply =
            self.with_stock(cell, name, Access::Write, |key| show(&command.run_at(&*view, &args, &mut [key])))?;
        self.trace(format_args!("{} {line} gives {reply}", self.cells[cell].spec.name));
        self.follow_replica(cell);
        Some(reply)
    }

    fn spendable(&self, cell: usize, name: &str) -> u64 {
        let Some(view) = self.awake(cell).map(|process| process.view()) else { return 0 };
        let read = |key: &mut dyn Key| standing(key, name.as_bytes(), &**view, Need::Amount(0)).spendable;
        self.with_stock(cell, name, Access::Browse, read).unwrap_or(0)
    }

    /// The numbers of a step decide which command it is.
    pub(crate) fn use_stock(&mut self, cell: usize, key: usize, which: usize) {
        let (name, other) = (self.stock_name(key), &self.cells[(key / 2 + which) % self.cells.len()].spec.name);
        let all = self.spendable(cell, &name);
        if all > 0 {
            probe!("sim: a cell has stock to issue");
        }
        let line = match which % 9 {
            0 | 1 => format!("STOCK.ADD {name} {}", 1 << (key % 8)),
            2 | 3 => format!("STOCK.TAKE {name} {all}"),
            4 => format!("STOCK.TAKE {name} {}", all / 2),
            5 | 6 => format!("STOCK.GIVE {name} {other} {}", all.div_ceil(2)),
            7 => format!("STOCK.GIVE {name} {other} {all}"),
            _ => format!("DEL {name}"),
        };
        self.run_stock(cell, &line);
    }

    /// Call it when the replicas agree. A snapshot that passes for a restart can overdraw, as the manual says.
    pub(super) fn check_stock(&mut self) {
        for name in (0..STOCK_KEYS).map(|number| self.stock_name(number)).unique().collect_vec() {
            let home = self.home_of(&name);
            let listed = self.with_stock(home, &name, Access::Browse, conflicts).expect("every replica serves by now");
            if !listed.is_empty() {
                let overdrafts =
                    listed.iter().map(|conflict| format!("{} {}", conflict.path, conflict.value)).join(", ");
                assert!(self.clients.had_snapshot, "{name} is overdrawn: {overdrafts}");
                continue;
            }
            for cell in self.all() {
                let reclaim = format!("STOCK.RECLAIM {name} {}", self.cells[cell].spec.name);
                // A replica whose log is behind refuses it, and a session would wait.
                let has_run = (0..PATIENCE_SECONDS).any(|_| {
                    let has_run = self.run_stock(self.home_of(&name), &reclaim).is_some();
                    if !has_run {
                        self.run_for(Duration::from_secs(1));
                    }
                    has_run
                });
                assert!(has_run, "{reclaim} is always refused");
            }
            let is_whole = (0..PATIENCE_SECONDS).any(|_| {
                self.run_for(Duration::from_secs(1));
                let spendable: u64 = self.all().map(|cell| self.spendable(cell, &name)).sum();
                let shown = self.run_stock(self.home_of(&name), &format!("STOCK.GET {name}"));
                shown.is_some_and(|shown| shown.starts_with(&format!("[{spendable},")))
            });
            assert!(
                is_whole,
                "some of {name} is stranded: {:?}",
                self.run_stock(home, &format!("STOCK.SHARES {name}"))
            );
        }
    }
}
