//! A list's parked elements go only with a deadline, or a value that replaces the list.

use std::collections::BTreeSet;

use cellmesh_types::testing::{Cell, cells};
use cellmesh_types::{Command, parked};
use itertools::Itertools;

fn with_parked_list() -> Cell {
    let [mut cell] = cells();
    cell.run("RPUSH list 17");
    cell.with_key("list", |key| {
        let units = Vec::from_iter(parked::near_ends(key, 1).0.into_iter().map(|(unit, _)| unit));
        parked::park(key, &units);
    });
    assert_eq!(cell.run("EXISTS list"), "0");
    cell
}

#[test]
fn no_write_that_leaves_no_value_destroys_them() {
    const WORDS: [&str; 5] = ["list", "other", "0", "1", "left"];
    let mut destroyers = BTreeSet::new();
    for command in Command::all().filter(|it| it.is_write && !it.name.contains(' ')) {
        for count in (1..=5).filter(|count| command.check_arity(count + 1).is_ok()) {
            for words in std::iter::repeat_n(WORDS, count).multi_cartesian_product().filter(|it| it.contains(&"list")) {
                let mut cell = with_parked_list();
                cell.run(&format!("{} {}", command.name, words.join(" ")));
                if !cell.with_key("list", parked::has_any) && cell.run("EXISTS list") == "0" {
                    destroyers.insert(command.name);
                }
            }
        }
    }
    assert_eq!(destroyers, BTreeSet::new());
}
