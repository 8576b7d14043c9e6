//! `cellmesh status`, `fleet`, `slots`, `split`, `move`, `drain` and `retire`: the `MESH` commands, with tables for people.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use itertools::Itertools;
use serde_json::Value;

use crate::client::{Client, Target};
use crate::table;

/// Each look costs the cell a whole status, and an operator notices no less.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// So that the status fits a screen.
const ATTENTION_ROWS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    // It gains output that a program can parse. It is off because people read this output; turn it on in scripts. The
    // gain was not measured, and it has no journal entry.
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct SplitArguments {
    /// The slot's id, as `cellmesh slots` shows it
    slot: u32,
    /// The first position of the second half, as 16 hex digits [default: where it halves the slot's data]
    position: Option<String>,
    #[command(flatten)]
    common: Arguments,
}

#[derive(clap::Args)]
pub struct MoveArguments {
    /// The slot's id, as `cellmesh slots` shows it
    slot: u32,
    /// The home that gives the slot up
    from: String,
    /// The core cell that takes it
    to: String,
    // It gains knowing when the old home may be stopped. It is off because a handover can take hours, or wait for a
    // dark cell; turn it on in any script that stops a cell next. The gain was not measured. See
    // journal/the-fleet.md.
    /// Return only when the new home is current and the old one has handed over
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    common: Arguments,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    /// The core cell. It must keep running until it has handed everything over
    cell: String,
    // It gains knowing when the old home may be stopped. It is off because a handover can take hours, or wait for a
    // dark cell; turn it on in any script that stops a cell next. The gain was not measured. See
    // journal/the-fleet.md.
    /// Return only when it has, so that it can be stopped
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    common: Arguments,
}

#[derive(clap::Args)]
pub struct RetireArguments {
    /// The cell
    cell: String,
    // It gains shutting out a cell whose writes will never come. It is off because those are given up: one such
    // retirement took 2,291 of 3,000 keys. Turn it on for a lost or stolen cell. See journal/the-fleet.md.
    /// Retire it even if it is dark, or has writes that no other cell has. They are lost unless it is admitted again
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    target: Target,
}

impl Arguments {
    fn print(&self, value: &Value) -> Result<()> {
        let text = if self.json { format!("{value:#}") } else { table::report(value) };
        match writeln!(io::stdout(), "{text}") {
            // As when the output is piped to `head`.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }
}

pub fn status(arguments: &Arguments) -> Result<()> {
    let mut client = arguments.target.connect()?;
    let mut status = client.json(&["MESH", "STATUS"])?;
    // A cell without a map, or a user without the right, still gets the rest.
    match list_cells(&mut client) {
        Err(refusal) => status["fleet"] = refusal.to_string().into(),
        Ok(cells) if arguments.json => status["fleet"] = cells.into(),
        Ok(mut cells) => {
            let counts = cells.iter().filter_map(|cell| cell["state"].as_str()).counts().into_iter().sorted();
            let summary = counts.map(|(state, count)| format!("{count} {state}")).join(", ");
            status["fleet"] = summary.clone().into();
            cells.retain(|cell| !is_settled(cell));
            let mut cells = for_people(cells);
            if cells.len() > ATTENTION_ROWS_MAX {
                status["fleet"] = format!("{summary}; `cellmesh fleet` lists them all").into();
                cells.truncate(ATTENTION_ROWS_MAX);
            }
            status["needs_attention"] = cells.into();
        }
    }
    arguments.print(&status)
}

pub fn fleet(arguments: &Arguments) -> Result<()> {
    let cells = list_cells(&mut arguments.target.connect()?)?;
    arguments.print(&if arguments.json { cells } else { for_people(cells) }.into())
}

fn list_cells(client: &mut Client) -> Result<Vec<Value>> {
    Ok(serde_json::from_value(client.json(&["MESH", "FLEET"])?)?)
}

fn is_settled(cell: &Value) -> bool {
    (cell["state"] == "linked" && cell["at_limit"].is_null() && cell["writable"] != false) || cell["state"] == "retired"
}

/// Puts the most urgent first, and leaves what a core cell holds to `cellmesh slots`.
fn for_people(mut cells: Vec<Value>) -> Vec<Value> {
    cells.sort_by_key(|cell| {
        let (backlog_bytes, heard_ms) = (cell["backlog_bytes"].as_u64(), cell["last_heard"].as_u64());
        let is_linked = cell["state"] != "dark" && cell["state"] != "outdated";
        (is_settled(cell), heard_ms.is_none(), cell["tier"] != "core", is_linked, Reverse(backlog_bytes))
    });
    cells.iter_mut().filter(|cell| cell["tier"] == "core").for_each(|cell| cell["holds"] = Value::Null);
    // The table is wide enough without a column that is seldom needed.
    for column in ["disk_replaced", "lacks_a_home"] {
        let plain = cells.iter_mut().filter(|cell| cell[column] == false).filter_map(Value::as_object_mut);
        plain.for_each(|cell| _ = cell.remove(column));
    }
    cells
}

pub fn slots(arguments: &Arguments) -> Result<()> {
    arguments.print(&list_slots(&mut arguments.target.connect()?)?.into())
}

/// Prints the slots that now cover what the split one did.
pub fn split(arguments: &SplitArguments) -> Result<()> {
    let mut client = arguments.common.target.connect()?;
    let before = find_slot(&mut client, arguments.slot)?;
    let id = arguments.slot.to_string();
    client.call(&["MESH", "SPLIT", &id].into_iter().chain(arguments.position.as_deref()).collect::<Vec<_>>())?;
    arguments.common.print(&slots_within(&mut client, &before)?.into())
}

pub fn move_slot(arguments: &MoveArguments) -> Result<()> {
    let mut client = arguments.common.target.connect()?;
    let before = find_slot(&mut client, arguments.slot)?;
    client.call(&["MESH", "MOVE", &arguments.slot.to_string(), &arguments.from, &arguments.to])?;
    loop {
        // The balancer may split the slot while it moves.
        let slots = slots_within(&mut client, &before)?;
        // A slot does not count as moving for an old home that is dark.
        let is_moved = |slot: &Value| slot["moving"] == false && !names(&slot["leaving"], &arguments.from);
        if !arguments.wait || slots.iter().all(is_moved) {
            return arguments.common.print(&slots.into());
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Prints the slots that the cell has yet to hand over.
pub fn drain(arguments: &DrainArguments) -> Result<()> {
    let mut client = arguments.common.target.connect()?;
    client.call(&["MESH", "DRAIN", &arguments.cell])?;
    loop {
        let mut slots = list_slots(&mut client)?;
        slots.retain(|slot| names(&slot["leaving"], &arguments.cell) || names(&slot["homes"], &arguments.cell));
        if slots.is_empty() && !arguments.common.json {
            println!("{} has handed everything over, and can be stopped and retired", arguments.cell);
            return Ok(());
        }
        if slots.is_empty() || !arguments.wait {
            return arguments.common.print(&slots.into());
        }
        thread::sleep(POLL_INTERVAL);
    }
}

pub fn retire(arguments: &RetireArguments) -> Result<()> {
    let command =
        Vec::from_iter(["MESH", "RETIRE", &arguments.cell].into_iter().chain(arguments.force.then_some("FORCE")));
    let reply = arguments.target.connect()?.call(&command);
    let reply = reply.map_err(|refusal| anyhow!("{}", refusal.to_string().replace("add FORCE", "add --force")))?;
    if let Some(remark) = reply.as_bytes().map(String::from_utf8_lossy).filter(|text| text != "OK") {
        println!("{remark}");
    }
    println!("{} is retired", arguments.cell);
    Ok(())
}

fn names(list: &Value, cell: &str) -> bool {
    list.as_array().is_some_and(|cells| cells.contains(&cell.into()))
}

fn list_slots(client: &mut Client) -> Result<Vec<Value>> {
    Ok(serde_json::from_value(client.json(&["MESH", "SLOTS"])?)?)
}

fn find_slot(client: &mut Client, id: u32) -> Result<Value> {
    let slot = list_slots(client)?.into_iter().find(|slot| slot["id"] == id);
    slot.with_context(|| format!("there is no slot {id}; `cellmesh slots` lists them"))
}

/// Positions have a fixed width, so they compare as text.
fn slots_within(client: &mut Client, outer: &Value) -> Result<Vec<Value>> {
    let mut slots = list_slots(client)?;
    slots.retain(|slot| (outer["start"].as_str()..=outer["end"].as_str()).contains(&slot["start"].as_str()));
    Ok(slots)
}
