//! A key that is deleted and brought back from a backup ends as it would have without either.

use cellmesh_crdt::Actor;
use cellmesh_resp::Reply;
use cellmesh_types::testing::{Cell, merge_all, show};
use cellmesh_types::{Command, Merged, delete_expired};
use itertools::Itertools;

use crate::script::play;

pub fn backup_of(cell: &Cell) -> Cell {
    let mut backup = Cell::new(Actor(9));
    backup.hear(cell);
    backup.clock_ms = cell.clock_ms;
    backup
}

pub fn pages(backup: &mut Cell) -> Vec<Vec<u8>> {
    let (mut pages, mut cursor) = (Vec::new(), Some(b"0".to_vec()));
    while let Some(from) = cursor {
        let reply = backup.call(&[b"KEY.SAVED", b"k", &from]);
        let [next, page] = reply.as_list().unwrap() else { panic!("{reply:?}") };
        cursor = next.as_bytes().map(<[u8]>::to_vec);
        pages.push(page.as_bytes().unwrap().to_vec());
    }
    pages
}

pub fn revive(cell: &mut Cell, page: &[u8]) -> String {
    show(&cell.call(&[b"KEY.REVIVE", b"k", page]))
}

fn run(cells: &mut [Cell], at: usize, lines: &str) {
    for line in lines.split("; ").filter(|line| !line.is_empty()) {
        cells.iter_mut().for_each(|cell| cell.clock_ms += 10);
        let reply = cells[at].run(line);
        assert!(!reply.starts_with("ERR") && !reply.starts_with("WRONGTYPE"), "{line}: {reply}");
    }
}

/// What the key shows as time passes. Both cells have `shared`, only the depot has `unseen`, and only the ship has `dark`.
fn outcome(shared: &str, unseen: &str, dark: &str, deletions: usize) -> Vec<String> {
    outcome_after("DEL k", shared, unseen, dark, deletions)
}

fn outcome_after(mistake: &str, shared: &str, unseen: &str, dark: &str, deletions: usize) -> Vec<String> {
    let mut cells = apart(shared, unseen, dark);
    for restart in 0..deletions {
        let saved = pages(&mut backup_of(&cells[0]));
        mistake.split("; ").for_each(|line| _ = cells[0].run(line));
        cells[0].actor = Actor(20 + restart as u64);
        saved.iter().for_each(|page| assert_eq!(revive(&mut cells[0], page), "1"));
    }
    future(cells)
}

/// The same if the ship returns between the deletion and the undelete, unless its writes make the key exist.
fn outcome_of_early_return(mistake: &str, shared: &str, unseen: &str, dark: &str) -> Option<Vec<String>> {
    let mut cells = apart(shared, unseen, dark);
    let saved = pages(&mut backup_of(&cells[0]));
    mistake.split("; ").for_each(|line| _ = cells[0].run(line));
    merge_all(&mut cells);
    (cells[0].run("EXISTS k") == "0").then_some(())?;
    saved.iter().for_each(|page| assert_eq!(revive(&mut cells[0], page), "1"));
    Some(future(cells))
}

/// The same if an undelete has had to wait for the ship, whatever that has written. It is empty if the cell has refused, as not exact.
fn outcome_of_waiting(mistake: &str, shared: &str, unseen: &str, dark: &str) -> Vec<String> {
    let mut cells = apart(shared, unseen, dark);
    let mut backup = backup_of(&cells[0]);
    mistake.split("; ").for_each(|line| _ = cells[0].run(line));
    if with_writes_of(&mut backup, &mut cells[0], &[b"KEY.AWAIT", b"k"]) == "0" {
        assert!(mistake.starts_with("EXPIRE"), "{mistake}");
        return Vec::new();
    }
    merge_all(&mut cells);
    let (page, before) = (pages(&mut backup).remove(0), cells[0].units("k"));
    if with_writes_of(&mut backup, &mut cells[0], &[b"KEY.REVIVE", b"k", &page]) != "1" {
        let is_new_value = (dark.starts_with("SET") || mistake.starts_with("SET")) && backup.run("TTL k") != "-1";
        assert!(is_new_value || dark.contains("SETID") || unseen.contains("EXPIRE"), "{shared} | {dark} | {mistake}");
        assert_eq!(cells[0].units("k"), before);
        return Vec::new();
    }
    future(cells)
}

/// Runs a command whose last argument is what the backup's `k` consists of.
pub fn with_writes_of(backup: &mut Cell, cell: &mut Cell, words: &[&[u8]]) -> String {
    let writes = backup.call(&[b"KEY.WRITES", b"k"]);
    show(&cell.call(&[words, &[writes.as_bytes().unwrap()]].concat()))
}

fn apart(shared: &str, unseen: &str, dark: &str) -> [Cell; 3] {
    let mut cells = play("merge");
    run(&mut cells, 0, shared);
    merge_all(&mut cells);
    run(&mut cells, 1, dark);
    run(&mut cells, 0, unseen);
    cells
}

pub fn future(mut cells: [Cell; 3]) -> Vec<String> {
    merge_all(&mut cells);
    let mut shown = Vec::new();
    for seconds in [0, 50, 100, 1000] {
        for cell in &mut cells {
            cell.clock_ms += seconds * 1000;
            shown.push(cell.run("KEY.READ k 0 COUNT 100"));
        }
        // The depot and the ship only hide what has expired, and the third cell deletes it.
        cells[2].with_key("k", |key| delete_expired(key, u64::MAX));
    }
    shown.push(cells[0].run("XREADGROUP GROUP g last STREAMS k >"));
    shown
}

/// Tries each dark write, and none, with each deadline before and after it, and each way to delete the key.
#[track_caller]
fn check(shared: &str, unseen: &str, dark: &[&str]) {
    check_after(&["DEL k", "EXPIRE k 0", "SET k oops; DEL k"], shared, unseen, dark);
}

#[track_caller]
fn check_after(mistakes: &[&str], shared: &str, unseen: &str, dark: &[&str]) {
    let lives = ["", "EXPIRE k 25", "EXPIRE k 500", "PERSIST k"];
    let mut wrong = Vec::new();
    for (first_life, dark, life) in itertools::iproduct!(["", "EXPIRE k 100"], dark.iter().chain(&[""]), lives) {
        let (shared, dark) = (format!("{shared}; {first_life}"), format!("{dark}; {life}"));
        let due = outcome(&shared, unseen, &dark, 0);
        for mistake in mistakes {
            let [once, twice] = [1, 2].map(|deletions| outcome_after(mistake, &shared, unseen, &dark, deletions));
            let early = outcome_of_early_return(mistake, &shared, unseen, &dark).unwrap_or_default();
            let waited = outcome_of_waiting(mistake, &shared, unseen, &dark);
            for (how, got) in [("once", once), ("twice", twice), ("early", early), ("waited", waited)] {
                if let Some((at, (due, got))) = due.iter().zip(&got).enumerate().find(|(_, (due, got))| due != got) {
                    wrong.push(format!("{first_life} | {dark} | {mistake} | {how}: read {at} is {got}, not {due}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "after {shared} | {unseen}\n{}", wrong.join("\n"));
}

#[test]
fn strings_and_counters() {
    check("SET k old", "", &["SET k new", "SET k new EX 25", "SET k new KEEPTTL", "APPEND k er"]);
    check("SET k older EX 70; SET k old EX 70", "", &["SET k new", "SET k new EX 25"]);
    check("INCRBY k 10", "", &["INCRBY k 3", "SET k 100", "SET k 100 EX 25"]);
    check("SET k 5; INCRBY k 10", "", &["INCRBYFLOAT k 0.5", "SET k 100"]);
    for unseen in ["INCRBY k 5", "SET k 20; INCRBY k 5"] {
        check("SET k 1; INCRBY k 10", unseen, &["INCRBY k 3", "SET k 100", "SET k 100 EX 25", "SET k text"]);
    }
}

#[test]
fn hashes_sets_ranked_lists_and_graphs() {
    check(
        "HSET k f 1; HSET k g 2; HINCRBY k n 4",
        "",
        &["HSET k g 3", "HSET k h 3", "HINCRBY k n 1", "HINCRBY k f 1", "HSET k n 0"],
    );
    check("HSET k f 1; HINCRBY k n 4", "HINCRBY k f 2; HINCRBY k n 8", &["HSET k f 50 n 60", "HINCRBY k n 1"]);
    check("ZADD k 1 m; ZINCRBY k 2 n", "ZINCRBY k 0.5 m; ZINCRBY k 8 n", &["ZADD k 50 m 60 n", "ZINCRBY k 1 n"]);
    check("SADD k m; SADD k n", "", &["SADD k o", "SADD k n"]);
    check("ZADD k 1 m; ZINCRBY k 2 n", "", &["ZADD k 0 n", "ZINCRBY k 5 m", "ZADD k 7 o"]);
    check("EDGE.ADD k x y 1 7; EDGE.ADD k y z 1", "", &["EDGE.ADD k y z 2 8", "EDGE.ADD k z x 2"]);
}

#[test]
fn lists() {
    let dark = ["RPUSH k d", "LPUSH k z", "LINSERT k BEFORE c x", "LSET k 0 y", "LSET k 1 y"];
    check("RPUSH k a b; RPUSH k c; LSET k 1 w", "", &dark);
    check("RPUSH k a b; RPUSH k c", "LSET k 1 w; RPUSH k e", &dark);
}

#[test]
fn documents() {
    let text = r#"JSON.SET k $ {"note":"old","gone":1,"box":{"kg":1},"items":[{"state":"open","qty":10},2,3]}"#;
    let dark = [
        r#"JSON.SET k $.note "new""#,
        r#"JSON.SET k $.items[0].state "delivered""#,
        "JSON.NUMINCRBY k $.items[0].qty 3",
        "JSON.NUMINCRBY k $..qty 0.5",
        "JSON.SET k $.items[-1] 9",
        "JSON.DEL k $.items[0]",
        "JSON.DEL k $.box",
        "JSON.SET k $.box.kg 70",
        "JSON.SET k $.items[0].qty 70",
        "JSON.DEL k $.items",
        "JSON.ARRAPPEND k $.items 7",
        "JSON.ARRINSERT k $.items 1 7",
        "JSON.SET k $.items [8]",
        "JSON.CLEAR k $.items",
        r#"JSON.SET k $.box {"other":1}"#,
        r#"JSON.MERGE k $ {"box":{"lid":true}}"#,
        r#"JSON.SET k $ {"items":[5]}"#,
    ];
    let edits = r#"JSON.SET k $.note "edited"; JSON.DEL k $.gone; JSON.DEL k $.items[1]; JSON.NUMINCRBY k $.box.kg 1; JSON.NUMINCRBY k $.items[0].qty 1; JSON.ARRAPPEND k $.items {"qty":1}; JSON.MERGE k $ {"more":{"a":[1]}}"#;
    check(text, "", &dark);
    check(&format!("{text}; {edits}"), "", &dark);
    check(&format!("{text}; {edits}"), "JSON.NUMINCRBY k $.items[0].qty 2", &dark);
    let unseen = "JSON.NUMINCRBY k $.box.kg 2; JSON.NUMINCRBY k $.items[0].qty 2";
    check(&format!("{text}; {edits}"), unseen, &dark);
}

#[test]
fn an_increment_outlives_a_returned_ships_removal_though_the_document_had_expired() {
    check_after(
        &["EXPIRE k 0"],
        r#"JSON.SET k $ {"a":1,"n":1}; JSON.NUMINCRBY k $.n 1"#,
        "JSON.NUMINCRBY k $.n 2",
        &["JSON.DEL k $.n"],
    );
}

#[test]
fn streams() {
    let shared = "XADD k 1-1 n 1; XADD k 2-1 n 2; XADD k 3-1 n 3; XADD k 4-1 n 4; XGROUP CREATE k g 0; \
                  XREADGROUP GROUP g first COUNT 1 STREAMS k >";
    let dark = [
        "XADD k 9-1 n 9",
        "XREADGROUP GROUP g c COUNT 2 STREAMS k >",
        "XREADGROUP GROUP g c STREAMS k >; XACK k g 2-1 3-1",
        "XACK k g 1-1; XREADGROUP GROUP g c COUNT 1 STREAMS k >",
        "XCLAIM k g other 0 1-1",
        "XGROUP SETID k g 3-1 ENTRIESREAD 3",
        "XGROUP SETID k g 0 ENTRIESREAD 0",
        "XGROUP CREATE k h 2-1",
    ];
    for unseen in ["", "XREADGROUP GROUP g second COUNT 1 STREAMS k >", "XCLAIM k g second 0 1-1", "XADD k 5-1 n 5"] {
        check(shared, unseen, &dark);
    }
}

#[test]
fn what_the_ship_never_saw_outlives_its_deadline_and_beats_its_earlier_write() {
    check("SADD k m", "SADD k late", &["SADD k o"]);
    let [due, got] = [0, 1].map(|deletions| outcome("SET k first", "SET k third", "SET k second", deletions));
    assert_eq!((&got, &*got[0]), (&due, "[string, -1, third]"));
}

#[test]
fn an_undelete_that_has_waited_puts_no_write_under_a_deadline_that_it_had_outlived() {
    for (made, dark) in [("INCRBY k 100", "INCRBY k 5"), ("SADD k m", "SADD k n"), ("RPUSH k a", "RPUSH k b")] {
        let got = outcome_of_waiting("DEL k", made, "EXPIRE k 25", dark);
        assert!(got.is_empty() || got == outcome(made, "EXPIRE k 25", dark, 0), "{made}: {got:?}");
    }
}

#[test]
fn a_persist_comes_back_with_its_key() {
    let persist = "EXPIRE k 900; PERSIST k";
    let dark = ["", "EXPIRE k 25", "EXPIRE k 500", "EXPIRE k 25; PERSIST k"];
    for (made, dark) in itertools::iproduct!(["SET k v", "INCR k", "HSET k f v", "RPUSH k a", "XADD k 1 n 1"], dark) {
        for (shared, unseen) in [(made, persist), (&format!("{made}; {persist}"), "")] {
            let [due, once, twice] = [0, 1, 2].map(|deletions| outcome(shared, unseen, dark, deletions));
            assert_eq!([&once, &twice], [&due; 2], "{shared} | {unseen} | {dark}");
        }
    }
}

#[test]
fn a_ship_that_had_seen_a_persist_overrules_it() {
    check("SET k old EX 900; PERSIST k", "", &["SET k new", "SET k new EX 25", "APPEND k er"]);
    check("SET k older EX 900; SET k old", "", &["SET k new", "SET k new EX 25"]);
    check("HSET k f 1; EXPIRE k 900; PERSIST k", "", &["HSET k g 2", "HINCRBY k f 1"]);
}

#[test]
fn an_increment_that_a_dark_assignment_had_not_seen_still_counts() {
    let [due, got] = [0, 1].map(|deletions| outcome("SET k 10", "INCRBY k 5", "SET k 100", deletions));
    assert!(due[0].ends_with("105]"), "{due:?}");
    assert_eq!(got, due, "the increment is lost");
}

#[test]
fn a_dark_assignment_replaces_saved_increments_though_their_writer_has_dropped_the_record_of_their_reset() {
    let mut cells = crate::script::play("b: INCRBY k 1; merge");
    let saved = pages(&mut backup_of(&cells[0])).remove(0);
    run(&mut cells, 0, "SET k 6");
    merge_all(&mut cells);
    run(&mut cells, 0, "DEL k");
    assert_eq!(revive(&mut cells[0], &saved), "1");
    run(&mut cells, 1, "INCRBY k 100");
    run(&mut cells, 2, "SET k 20");
    merge_all(&mut cells);
    assert_eq!(cells[2].run("GET k"), "120");
}

#[test]
fn a_key_may_come_back_twice_while_a_ship_is_dark() {
    for (shared, dark) in [
        ("JSON.SET k $ [[1]]; JSON.ARRAPPEND k $ [2]", "JSON.NUMINCRBY k $[*][0] 1"),
        ("SET k old; EXPIRE k 100", "EXPIRE k 25"),
        (
            "XADD k 1-1 n 1; XADD k 2-1 n 2; XGROUP CREATE k g 0; XREADGROUP GROUP g c COUNT 1 STREAMS k >",
            "XREADGROUP GROUP g c STREAMS k >",
        ),
    ] {
        assert_eq!(outcome(shared, "", dark, 2), outcome(shared, "", dark, 0));
    }
}

/// A cell that has deleted the key which these commands made, and the pages of its backup.
fn deleted(lines: impl IntoIterator<Item = String>) -> (Cell, Vec<Vec<u8>>) {
    let [mut cell, ..] = play("merge");
    lines.into_iter().for_each(|line| _ = cell.run(&line));
    let saved = pages(&mut backup_of(&cell));
    cell.run("DEL k");
    (cell, saved)
}

#[test]
fn a_large_key_names_its_next_page_and_keeps_what_clients_write_meanwhile() {
    for (add, increment, read) in [("HSET k", "HINCRBY k 10001 1", "HGET"), ("ZADD k", "ZINCRBY k 1 10001", "ZSCORE")] {
        let members = (0..10_004).map(|number| format!("{number:05} {number:05}")).join(" ");
        let (mut cell, saved) = deleted([format!("{add} {members}"), "EXPIRE k 100".into()]);
        assert_eq!([&saved[1], &saved[0], &saved[0]].map(|page| revive(&mut cell, page)), ["0", "1", "0"]);
        for line in [increment, &format!("{add} 10002 10002"), "EXPIRE k 200"] {
            cell.run(line);
        }
        assert_ne!(cell.run("KEY.UNFINISHED k"), "nil");
        assert_eq!([&saved[1], &saved[1]].map(|page| revive(&mut cell, page)), ["1", "0"]);
        assert_eq!([1, 2, 3].map(|last| cell.run(&format!("{read} k 1000{last}"))), ["10002", "10002", "10003"]);
        assert_eq!([cell.run("KEY.UNFINISHED k"), cell.run("TTL k")], ["nil", "200"]);
        cell.clock_ms += 200_001;
        assert_eq!(cell.run("EXISTS k"), "0");
    }
}

#[test]
fn a_group_shows_only_with_all_that_is_pending_in_it() {
    let entries = (1..=6000).map(|number| format!("XADD k {number}-1 n 1"));
    let reads = ["XGROUP CREATE k g 0", "XREADGROUP GROUP g c COUNT 5999 STREAMS k >"].map(String::from);
    let (mut cell, saved) = deleted(entries.chain(reads));
    revive(&mut cell, &saved[0]);
    assert!(cell.run("XREADGROUP GROUP g d STREAMS k >").starts_with("NOGROUP"));
    let mut hasty = backup_of(&cell);
    assert_eq!(revive(&mut cell, &saved[1]), "1");
    assert_eq!(cell.run("XREADGROUP GROUP g d STREAMS k >"), "[[k, [[6000-1, [n, 1]]]]]");
    assert!(cell.run("XPENDING k g").starts_with("[6000, "));
    hasty.run("XGROUP CREATE k g $");
    assert_eq!(revive(&mut hasty, &saved[1]), "2");
}

#[test]
fn a_group_that_is_put_again_gains_nothing() {
    let put = r#"KEY.PUT k stream 1-1 ["n","1"] ["group","g"] ["1-1",1] ["pending","g","1-1"] ["c",5,1]"#;
    play(&format!("a: {put}; a: XACK k g 1-1 = 1; a: {put}; a: XACK k g 1-1 = 0"));
}

#[test]
fn backups_of_which_neither_has_seen_the_other_are_merged() {
    let [mut a, mut b, _] =
        play("a: HSET k f 1 g 1 h 1; merge; a: HDEL k f; a: HINCRBY k h 1; b: HDEL k g; b: HINCRBY k h 2");
    let (mut merged, read) = (Merged::default(), [&b"HGETALL"[..], b"k"]);
    [&mut a, &mut b].into_iter().for_each(|cell| cell.with_key("k", |key| merged.add(key)));
    assert_eq!(show(&Command::find(read[0]).unwrap().run(&read, &mut [merged.key()])), "[h, 4]");
}

#[test]
fn a_garbled_page_stops_no_cell() {
    for lines in [
        r#"JSON.SET k $ {"a":[1,{"b":"c"}]}; JSON.ARRAPPEND k $.a [2]; JSON.DEL k $.a[0]"#,
        "XADD k 1-1 n 1; XGROUP CREATE k g 0; XREADGROUP GROUP g c STREAMS k >; EXPIRE k 9",
        "ZADD k 1.5 m",
        "RPUSH k a b",
        "EDGE.ADD k x y 1 7",
    ] {
        let page = deleted(lines.split("; ").map(String::from)).1.remove(0);
        for (at, byte) in itertools::iproduct!(0..page.len(), [0, 1, 0x7F, 0xFF]) {
            let ([mut cell, ..], mut page) = (play("merge"), page.clone());
            page[at] = byte;
            let is_refused = matches!(cell.call(&[b"KEY.REVIVE", b"k", &page]), Reply::Error(_));
            assert!(!is_refused || cell.units("k").is_empty());
            for line in ["KEY.READ k 0", "KEY.SAVED k 0", "RPUSH k c", "XREADGROUP GROUP g c STREAMS k >", "DEL k"] {
                cell.run(line);
            }
            assert_eq!(cell.run("EXISTS k"), "0");
        }
    }
}

#[test]
fn a_longer_life_that_came_between_the_deletion_and_the_return_counts() {
    let mut cells = play("a: SET k v; a: EXPIRE k 35; merge; b: EXPIRE k 9000");
    let saved = pages(&mut backup_of(&cells[0]));
    cells[0].run("DEL k");
    merge_all(&mut cells);
    assert_eq!(revive(&mut cells[0], &saved[0]), "1");
    cells[0].clock_ms += 60_000;
    assert_eq!(cells[0].run("GET k"), "v", "the longer life is lost");
}
