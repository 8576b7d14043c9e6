//! A table that has forgotten removed names takes none of them back.

use cellmesh_crdt::protocol;
use cellmesh_map::{Change, Revision, Setting, Settings};
use itertools::Itertools;

use crate::{core, formed};

const KIND: &str = "user/";

/// The table after these changes, such as `+ann -bob`, which get one revision each.
fn after(table: &Settings, first: Revision, changes: &str) -> Settings {
    let mut edits = Settings::default();
    for (revision, change) in (first..).zip(changes.split(' ')) {
        let value = change.starts_with('+').then(|| "may".into());
        edits.put(format!("{KIND}{}", &change[1..]), Setting { revision, value });
    }
    table.joined(&edits)
}

fn first_table(protocol: u8) -> Settings {
    let mut table = Settings::default();
    table.set_finished_protocol(protocol, 1);
    after(&table, 10, "+ann +bob +cy")
}

fn forgetting(table: &Settings, revision: Revision) -> Settings {
    let mut edits = Settings::default();
    while edits.forget_removed(KIND, revision, table) {}
    edits
}

fn swept(table: &Settings, revision: Revision) -> Settings {
    table.joined(&forgetting(table, revision))
}

fn names(table: &Settings) -> String {
    table.under(KIND).map(|(name, it)| format!("{}{name}", if it.value.is_some() { '+' } else { '-' })).join(" ")
}

#[test]
fn no_older_table_brings_a_forgotten_entry_back_but_its_name_can_be_used_again() {
    let old = first_table(protocol::V7);
    let once = swept(&after(&old, 20, "-bob"), 30);
    let twice = swept(&after(&once, 40, "-cy"), 50);
    assert_eq!([names(&once), names(&twice)], ["+ann +cy", "+ann"]);
    for older in [&old, &once] {
        assert!(twice.covers(older) && !older.covers(&twice));
        assert!(twice.joined(older) == twice && older.joined(&twice) == twice);
    }
    assert_eq!(names(&after(&twice, 60, "+bob")), "+ann +bob");
}

#[test]
fn the_removals_of_two_histories_hold_whichever_has_forgotten_them() {
    let old = first_table(protocol::V7);
    let (lost, present) = (after(&old, 20, "-ann"), swept(&after(&old, 40, "-bob"), 50));
    assert_eq!(names(&present.joined(&lost).joined(&old)), "-ann +cy");
    let both = present.joined(&swept(&lost, 30));
    assert_eq!(names(&both.joined(&old)), "+cy");
    assert_eq!(names(&swept(&after(&both, 60, "-dee"), 70).joined(&old).joined(&present)), "+cy");
}

#[test]
fn the_map_and_its_diffs_forget_as_the_table_does() {
    let (mut map, old) = (formed(1, [core(0)]), first_table(protocol::V7));
    let mut earlier = Vec::new();
    for table in [&old, &after(&old, 20, "-bob")] {
        map.apply(&Change::RecallSettings(table.clone())).unwrap();
        earlier.push(map.clone());
    }
    map.apply(&Change::EditSettings { seen: map.settings(), edits: forgetting(&map.settings(), 30) }).unwrap();
    map.apply(&Change::RecallSettings(old)).unwrap();
    assert_eq!(names(&map.settings()), "+ann +cy");
    for older in earlier {
        assert_eq!(map.diff_since(older.version()).apply_to(Some(&older)).unwrap(), map);
    }
}

/// A known bug: see `journal/bugs/found-rights-11-indexes-fill-the-settings.md`.
#[test]
#[should_panic(expected = "the lost history's entry is dropped")]
fn an_entry_that_a_lost_history_made_outlives_the_forgetting_of_later_removals() {
    let old = first_table(protocol::V7);
    let (lost, present) = (after(&old, 20, "+dee"), swept(&after(&old, 40, "-bob"), 50));
    assert_eq!(names(&present.joined(&lost)), "+ann +cy +dee", "the lost history's entry is dropped");
}

/// A known bug: see `journal/bugs/found-rights-11-indexes-fill-the-settings.md`.
#[test]
#[should_panic(expected = "the table has grown")]
fn a_user_that_was_made_removed_and_forgotten_takes_no_room() {
    let once = swept(&after(&first_table(protocol::V7), 20, "+dee -dee"), 30);
    let twice = swept(&after(&once, 40, "+eve -eve"), 50);
    assert!(twice.bytes_of_kind(KIND) <= once.bytes_of_kind(KIND), "the table has grown");
}
