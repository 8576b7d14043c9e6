//! The cells whose writes an export cannot have.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use cellmesh_crdt::{Actor, CellId};
use cellmesh_resp::Reply;
use itertools::Itertools;
use serde_json::Value;

use crate::connection::{self, Connection, ask_mesh, request};

/// These pauses add up to more than a silent link lasts.
const BACKLOG_LOOKS_MAX: usize = 30;
const BACKLOG_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Darkness {
    cells: BTreeSet<String>,
    /// The cells that were merging or dark at the last look.
    behind: BTreeSet<String>,
    /// The linked cells whose writes had no way to some home at the last look.
    stranded: BTreeSet<String>,
    field_cells: Vec<CellId>,
    /// The cells that were never heard.
    unheard: BTreeSet<String>,
    /// Why the cell could not tell of the whole fleet.
    blindness: Option<String>,
}

fn is_unlinked(cell: &Value) -> bool {
    cell["state"] == "dark" || cell["state"] == "outdated"
}

impl Darkness {
    /// Adds the cells that are dark now. To a cell that is cut off itself, all others are.
    ///
    /// Returns how many other cells are in reach, if the cell can tell.
    pub fn look(&mut self, connection: &mut dyn Connection) -> Result<Option<usize>> {
        let fleet = ask_mesh(connection, "FLEET ALL")?;
        let status = ask_mesh(connection, "STATUS")?.unwrap_or_default();
        let is_other = |cell: &Value| cell["name"] != status["name"] && cell["state"] != "retired";
        let is_in_reach =
            |cell: &&Value| (!is_unlinked(cell) && cell["state"] != "retired") || cell["name"] == status["name"];
        let cells = fleet.as_ref().ok().and_then(Value::as_array);
        let others = cells.map(|cells| cells.iter().filter(is_in_reach).count().saturating_sub(1));
        let is_level =
            |cell: &&Value| cell["state"] == "linked" || (cell["state"] == "draining" && cell["backlog_bytes"] == 0);
        let behind = cells.into_iter().flatten().filter(|cell| !is_level(cell) && cell["state"] != "retired");
        let behind = behind.filter(|cell| is_other(cell) || !is_unlinked(cell));
        self.behind = behind.filter_map(|cell| cell["name"].as_str()).map(str::to_owned).collect();
        let unheard = cells.into_iter().flatten().filter(|cell| cell["last_heard"].is_null());
        self.unheard = unheard.filter_map(|cell| cell["name"].as_str()).map(str::to_owned).collect();
        let stranded = cells.into_iter().flatten().filter(|cell| is_other(cell) && cell["lacks_a_home"] == true);
        self.stranded = stranded.filter_map(|cell| cell["name"].as_str()).map(str::to_owned).collect();
        let field_cells = cells.into_iter().flatten().filter(|cell| cell["tier"] == "field");
        self.field_cells = field_cells.filter_map(|cell| cell["name"].as_str()).map(CellId::from).collect();
        // At its own quota it lacks the writes of all others, and has its own.
        let is_held_back = |cell: &Value| status["at_quota"] == true || cell["at_limit"].is_string();
        match fleet {
            Ok(fleet) => self.add(&fleet, "name", |cell| is_other(cell) && (is_unlinked(cell) || is_held_back(cell))),
            Err(refusal) => self.blindness = Some(format!("MESH FLEET failed: {refusal}")),
        }
        if status["attached"] == false {
            self.add(&status["links"], "cell", |link| link["up"] == false);
        }
        Ok(others)
    }

    /// Waits until the present backlogs hold no keys of the pattern, or their cells have been seen dark.
    ///
    /// A `STRICT` request stops waiting while a link is down, so one answer does not show that.
    pub fn wait_for_backlogs(&mut self, connection: &mut dyn Connection, pattern: &str) -> Result<()> {
        self.look(connection)?;
        let mut awaited = &self.behind - &self.dark();
        for _ in 0..BACKLOG_LOOKS_MAX {
            let listing = request(&[b"MESH", b"CHANGES", b"$", b"MATCH", pattern.as_bytes()]);
            // After a refusal, the export's own requests decide whether it fails.
            if awaited.is_empty() || matches!(connection::send(connection, &[listing])?[..], [Reply::Error(_)]) {
                break;
            }
            std::thread::sleep(BACKLOG_PAUSE);
            self.look(connection)?;
            awaited = &awaited & &self.behind;
        }
        Ok(())
    }

    fn dark(&self) -> BTreeSet<String> {
        &self.cells | &self.stranded
    }

    pub fn is_of_a_field_cell(&self, actor: Actor) -> bool {
        self.field_cells.iter().any(|cell| actor.is_of(cell))
    }

    /// Whether any cell is or may be dark.
    pub fn may_hide_writes(&self) -> bool {
        !self.dark().is_empty() || self.blindness.is_some()
    }

    /// The dark cells that may have written to each of these keys. It fails if the cell does not tell.
    pub fn holders_of(&self, connection: &mut dyn Connection, keys: &[&[u8]]) -> Result<Vec<Vec<String>>> {
        if !self.may_hide_writes() {
            return Ok(vec![Vec::new(); keys.len()]);
        }
        if let Some(why) = &self.blindness {
            bail!("{why}");
        }
        let dark = self.dark();
        let holders = |reply: Reply| {
            if let Reply::Error(text) = &reply {
                bail!("MESH LOCATE failed: {text}");
            }
            let place: Value = serde_json::from_slice(reply.as_bytes().unwrap_or_default())?;
            let list = |field: &str| place[field].as_array().into_iter().flatten().filter_map(Value::as_str);
            let has_run = |(cell, state): &(&str, &str)| *state != "joining" || !self.unheard.contains(*cell);
            let replicas = list("replicas").zip(list("states")).filter(has_run).map(|(cell, _)| cell.to_owned());
            Ok(replicas.filter(|cell| dark.contains(cell)).collect())
        };
        let questions = keys.iter().map(|key| request(&[b"MESH", b"LOCATE", key])).collect_vec();
        connection::send(connection, &questions)?.into_iter().map(holders).collect()
    }

    fn add(&mut self, list: &Value, name: &str, is_dark: impl Fn(&&Value) -> bool) {
        let dark = list.as_array().into_iter().flatten().filter(is_dark);
        self.cells.extend(dark.filter_map(|cell| cell[name].as_str()).map(str::to_owned));
    }

    /// A line for each thing that there is to say of this result.
    pub fn warnings(&self, result: &'static str) -> impl fmt::Display {
        fmt::from_fn(move |out| {
            if !self.dark().is_empty() {
                writeln!(
                    out,
                    "{result} lacks any unsent writes of these dark cells: {}",
                    self.dark().iter().join(", ")
                )?;
            }
            self.blindness
                .iter()
                .try_for_each(|why| writeln!(out, "{result} may lack writes of unnamed dark cells: {why}"))
        })
    }
}
