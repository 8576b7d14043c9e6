//! Documents, tested through their commands.

mod commands;
mod merging;
mod random;
mod saved;

use crate::testing::Cell;

/// Runs each line of a script, and checks the reply that follows its arrow, if it has one.
fn check(cell: &mut Cell, script: &str) {
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (command, expected) = line.split_once(" -> ").map_or((line, None), |(left, right)| (left, Some(right)));
        let reply = cell.run(command);
        match expected {
            Some(expected) => assert_eq!(reply, expected, "{command}"),
            None => assert!(!reply.starts_with("ERR") && !reply.starts_with("WRONGTYPE"), "{command}: {reply}"),
        }
    }
}
