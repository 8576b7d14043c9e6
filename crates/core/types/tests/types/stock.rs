//! Stock at field cells that exchange whole states. The mesh's tests have the homes, and the faults.

use cellmesh_crdt::CellId;
use cellmesh_types::collect::census;
use cellmesh_types::stock::{Gone, Holder, Site};
use cellmesh_types::testing::merge_all;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::folding::run_round;
use crate::script::play;

/// A field cell by the name that scripts give it. Any cell's share may be reclaimed, and none inherits it.
pub struct Ship(pub CellId);

impl Site for Ship {
    fn holder(&self, _: &[u8]) -> Result<Holder, String> {
        Ok(Holder::Field(self.0.clone()))
    }

    fn check_memory(&self, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn inherits(&self, _: &[u8], _: &Holder, _: Option<u64>) -> bool {
        false
    }

    fn recipient(&self, _: &[u8], cell: &CellId) -> Result<Holder, String> {
        Ok(Holder::Field(cell.clone()))
    }

    fn check_gone(&self, _: &[u8], _: &CellId) -> Result<Gone, String> {
        Ok(Gone { map_version: 1, term: 0 })
    }
}

const SHORT: &str = "SHORT this cell's share is too small, and no cell in reach gave it enough";
const SHARED: &str = "a: STOCK.ADD k 100 = 100; a: STOCK.GIVE k b 40 = 60; merge";

#[test]
fn each_cell_issues_only_its_own_share() {
    play(&format!(
        "{SHARED}; a: STOCK.TAKE k 80 = {SHORT}; b: STOCK.TAKE k 41 = {SHORT}; a: STOCK.TAKE k 60 = 0; \
         b: STOCK.TAKE k 30 = 10; b: STOCK.GIVE k c 11 = {SHORT}; b: STOCK.GET k = [70, 10]; \
         all: STOCK.SHARES k = [*, 0, b, 10]; c: STOCK.GET k = [10, 0]; all: TYPE k = stock; all: CONFLICTS k = []"
    ));
    play("a: STOCK.GET k = [0, 0]; a: STOCK.ADD k 5 NX = 5; a: STOCK.TAKE k 5 = 0; a: STOCK.ADD k 5 NX = nil");
    play("a: STOCK.TAKE k -1 = ERR an amount of stock cannot be negative; a: STOCK.TAKE k 0 = 0; a: EXISTS k = 0");
}

#[test]
fn of_concurrent_openings_the_latest_counts() {
    let both = "a: STOCK.ADD k 100 NX = 100; wait 1; b: STOCK.ADD k 100 NX = 100";
    play(&format!("{both}; c: STOCK.ADD k 5; all: STOCK.SHARES k = [*, 0, b, 100, c, 5]; all: CONFLICTS k = [a=100]"));
    play(&format!(
        "{both}; a: STOCK.TAKE k 30 = 70; merge; a: STOCK.TAKE k 1 = {SHORT}; b: STOCK.TAKE k 71 = {SHORT}; \
         b: STOCK.TAKE k 70 = 0; all: STOCK.SHARES k = [*, 0]; all: CONFLICTS k = [a=100]"
    ));
    play(&format!("{both}; a: STOCK.GIVE k c 100; merge; c: STOCK.TAKE k 100 = 0; b: STOCK.TAKE k 1 = {SHORT}"));
    play(
        "a: STOCK.ADD k 9 NX; a: STOCK.TAKE k 4; a: DEL k = 1; a: STOCK.ADD k 2 NX = 2; all: STOCK.SHARES k = [*, 0, a, 2]",
    );
}

#[test]
fn concurrent_openings_that_were_both_issued_leave_nothing_below_zero() {
    let both = "a: STOCK.ADD k 100 NX; wait 1; b: STOCK.ADD k 100 NX; a: STOCK.TAKE k 70; b: STOCK.TAKE k 80";
    play(&format!("{both}; all: STOCK.SHARES k = [*, 0]; all: CONFLICTS k = [a=100, =-50]; c: STOCK.GET k = [0, 0]"));
    play(&format!(
        "{both}; merge; a: STOCK.ADD k 5 = 5; b: STOCK.ADD k 7 = 7; all: STOCK.SHARES k = [*, 0, a, 5, b, 7]; \
         a: STOCK.GIVE k b 5; merge; b: STOCK.TAKE k 12 = 0; b: STOCK.TAKE k 1 = {SHORT}; all: CONFLICTS k = [a=100, =-50]"
    ));
}

#[test]
fn a_deletion_leaves_nothing_below_zero_at_a_cell_that_has_not_heard_of_the_other_opening() {
    let both = "a: STOCK.ADD k 100 NX; wait 1; b: STOCK.ADD k 100 NX";
    let is_refused = |script: &str, cell: usize| play(script)[cell].run("DEL k").starts_with("ERR a stock key is kept");
    assert!(is_refused(&format!("{both}; b hears a"), 1));
    assert!(is_refused(&format!("{both}; a: STOCK.TAKE k 70; b: STOCK.TAKE k 30; a hears b"), 0));
    play(&format!(
        "{both}; a: STOCK.TAKE k 30; merge; a: STOCK.TAKE k 0; merge; b: DEL k = 1; a: STOCK.TAKE k 1 = {SHORT}; \
         all: STOCK.GET k = [0, 0]"
    ));
    play(&format!(
        "{both}; a: STOCK.TAKE k 70; b: STOCK.TAKE k 30; merge; b: STOCK.TAKE k 0; merge; a: DEL k = 1; all: EXISTS k = 0"
    ));
}

proptest! {
    /// Cells open the key, take, give, add and hear each other, in any order.
    #[test]
    fn no_share_of_a_key_that_several_cells_opened_is_below_zero_or_made_up(
        steps in vec((0..3_usize, 0..3_usize, 0..10, 1..60_i64), 0..40),
    ) {
        let (mut cells, mut left) = (play("merge"), 0);
        for (cell, other, kind, amount) in steps {
            let (line, change) = match kind {
                7.. => {
                    cells.get_disjoint_mut([cell, other]).into_iter().for_each(|[own, other]| own.hear(other));
                    ("STOCK.TAKE k 0".into(), 0)
                }
                _ if cells[cell].run("EXISTS k") == "0" => (format!("STOCK.ADD k {} NX", 2 * amount), 2 * amount),
                0 => (format!("STOCK.ADD k {amount}"), amount),
                1..5 => (format!("STOCK.TAKE k {amount}"), -amount),
                _ => (format!("STOCK.GIVE k {} {amount}", ["a", "b", "c"][other]), 0),
            };
            left += if cells[cell].run(&line) == SHORT { 0 } else { change };
            let shares = cells[cell].run("STOCK.SHARES k");
            prop_assert!(!shares.contains('-') && left >= 0, "{shares}");
        }
        merge_all(&mut cells);
        let shares = cells[0].run("STOCK.SHARES k");
        let total: i64 = shares.split([' ', ',', ']']).filter_map(|word| word.parse::<i64>().ok()).sum();
        prop_assert!((0..=left).contains(&total), "{shares}");
    }
}

#[test]
fn no_other_write_changes_stock() {
    let writes = ["SET k 1", "MSET j 1 k 1", "EXPIRE k 1", "RENAME k j", "RENAME o k", "COPY k j", "SUNIONSTORE k j"];
    for write in writes {
        let [mut a, ..] = play(&format!("{SHARED}; a: SET o 1"));
        assert!(a.run(write).starts_with("WRONGTYPE"), "{write}");
        assert_eq!([a.run("STOCK.GET k"), a.run("EXISTS j")], ["[100, 60]", "0"]);
    }
}

#[test]
fn stock_outlives_a_concurrent_value_of_another_type_and_its_deadline() {
    play(
        "a: STOCK.ADD k 9; b: SET k x EX 5; merge; a: STOCK.TAKE k 4; all: CONFLICTS k = [=x]; all: TTL k = -1; \
         wait 6; a: STOCK.TAKE k 1 = 4; all: CONFLICTS k = []; a: STOCK.GET k = [4, 4]",
    );
}

#[test]
fn a_key_is_deleted_only_where_all_its_stock_is() {
    let [mut a, ..] = play(&format!("{SHARED}; a: SET j 1"));
    assert!(a.run("DEL j k").starts_with("ERR a stock key"));
    assert_eq!(a.run("EXISTS j k"), "2");
    let emptied = format!("{SHARED}; b: STOCK.TAKE k 40; merge; a: DEL k = 1");
    play(&format!("{emptied}; all: EXISTS k = 0; b: SET k x; all: GET k = x"));
    play(&format!("{emptied}; b: STOCK.ADD k 7; b: STOCK.GIVE k a 2; all: STOCK.SHARES k = [*, 0, a, 2, b, 5]"));
}

#[test]
fn a_share_that_two_cells_reclaim_moves_once_and_later_takes_come_out_of_it() {
    play(&format!(
        "{SHARED}; a: STOCK.RECLAIM k b = 40; c: STOCK.RECLAIM k b = 40; a: STOCK.RECLAIM k b = 0; b: STOCK.TAKE k 15; \
         all: STOCK.SHARES k = [*, 25, a, 60]; b: STOCK.TAKE k 1 = {SHORT}; b: STOCK.ADD k 3 = 3"
    ));
}

#[test]
fn a_deletion_strands_nothing_that_a_reclaimed_cell_adds_meanwhile() {
    play(
        "a: STOCK.ADD k 5; a: STOCK.GIVE k b 5; merge; b: STOCK.TAKE k 4; merge; a: STOCK.RECLAIM k b = 1; \
         b: STOCK.TAKE k 1; merge; b: STOCK.ADD k 40 = 40; a: DEL k = 1; merge; b: STOCK.TAKE k 1 = 39; \
         merge; a: STOCK.RECLAIM k b = 39",
    );
}

#[test]
fn a_round_keeps_each_share_and_forgets_the_empty_ones() {
    let mut cells = play(&format!("{SHARED}; a: STOCK.GIVE k c 10; merge; b: STOCK.TAKE k 40; c: STOCK.TAKE k 1"));
    run_round(&mut cells);
    let left = cells[1].with_key("k", census);
    assert_eq!((left.runs, left.folds), (1, 1));
    assert_eq!(cells[1].run("STOCK.SHARES k"), "[*, 0, a, 50, c, 9]");
}
