//! Histories of three cells, written as text.

use std::rc::Rc;

use cellmesh_types::testing::{Cell, cells, merge_all};

use crate::stock::Ship;

/// Plays steps that are split at `;`. Each command is 10 ms after the last, and cells hear nothing unless told to.
///
/// - `a: SET k 1` runs a command at cell `a`, `b` or `c`, and `a: GET k = 1` also checks the reply.
/// - `all: GET k = 1` lets all cells merge, and then checks the reply at each.
/// - `CONFLICTS k` works like a command, and gives `[path=value, ...]`.
/// - `a hears b` merges one way, `merge` merges all, and `wait 10` moves the clocks on by that many seconds.
/// - `a glimpses b` merges the deadlines alone, as the start of a catch-up does.
#[track_caller]
pub fn play(script: &str) -> [Cell; 3] {
    let mut cells = cells();
    cells.iter_mut().zip(["a", "b", "c"]).for_each(|(cell, name)| cell.site = Rc::new(Ship(name.into())));
    let index = |name: &str| ["a", "b", "c"].iter().position(|cell| *cell == name).unwrap();
    for step in script.split(';').map(str::trim) {
        if let Some((who, command)) = step.split_once(": ") {
            cells.iter_mut().for_each(|cell| cell.clock_ms += 10);
            if who == "all" {
                merge_all(&mut cells);
            }
            let chosen = if who == "all" { 0..cells.len() } else { index(who)..index(who) + 1 };
            for cell in &mut cells[chosen] {
                check(cell, command, script);
            }
        } else if let Some((listener, speaker)) = step.split_once(" hears ") {
            let [listener, speaker] = cells.get_disjoint_mut([index(listener), index(speaker)]).unwrap();
            listener.hear(speaker);
        } else if let Some((listener, speaker)) = step.split_once(" glimpses ") {
            let [listener, speaker] = cells.get_disjoint_mut([index(listener), index(speaker)]).unwrap();
            listener.hear_deadlines(speaker);
        } else if let Some(seconds) = step.strip_prefix("wait ") {
            cells.iter_mut().for_each(|cell| cell.clock_ms += seconds.parse::<u64>().unwrap() * 1000);
        } else {
            assert_eq!(step, "merge");
            merge_all(&mut cells);
        }
    }
    cells
}

#[track_caller]
fn check(cell: &mut Cell, step: &str, script: &str) {
    let (command, expected) = step.split_once(" = ").map_or((step, None), |(command, reply)| (command, Some(reply)));
    let reply = match command.strip_prefix("CONFLICTS ") {
        Some(key) => format!("[{}]", cell.conflicts(key).join(", ")),
        None => cell.run(command),
    };
    match expected {
        Some(expected) => assert_eq!(reply, expected, "{command} at cell {:?} in: {script}", cell.actor),
        None => assert!(!reply.starts_with("ERR") && !reply.starts_with("WRONGTYPE"), "{command}: {reply}"),
    }
}
