//! Every type, with deadlines and undeletes. A twin of each cell runs only plain commands, and the test itself keeps the final
//! removals. Where one holds, the cell must show nothing and list what its twin has. Elsewhere it must be like its twin.

use std::collections::BTreeSet;

use cellmesh_crdt::Actor;
use cellmesh_types::testing::{Cell, merge_all};
use cellmesh_types::{delete_expired, sweep_some};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::model::check_that_records_go;
use crate::finals::collect;
use crate::revival::{backup_of, pages, revive};
use crate::script::play;

/// Each type's writes. `#` is a new number, and `@` a member.
const WRITES: [&[&str]; 8] = [
    &["SET k #", "INCRBY k #", "SET k # EX 3", "SET k # NX", "SET k # XX", "APPEND k #", "GETEX k EX 5"],
    &["HSET k @ #", "HINCRBY k @ #", "HSETNX k @ #"],
    &["ZADD k # @", "ZINCRBY k # @", "ZADD k XX # @", "ZPOPMIN k"],
    &["SADD k @", "SADD k #"],
    &["EDGE.ADD k @ z #"],
    &[
        r#"JSON.SET k $ {"m":#,"l":[]}"#,
        "JSON.SET k $.@ #",
        "JSON.NUMINCRBY k $.m #",
        "JSON.ARRAPPEND k $.l #",
        "JSON.DEL k $.@",
        r#"JSON.MERGE k $ {"@":#}"#,
    ],
    &["RPUSH k #", "LPUSH k # 0", "LPOP k", "LSET k 0 #", "RPUSHX k #", "LMOVE k k LEFT RIGHT"],
    &[
        "XADD k # n #",
        "XADD k MAXLEN 2 # n #",
        "XGROUP CREATE k g 0 MKSTREAM",
        "XREADGROUP GROUP g c COUNT 1 STREAMS k >",
        "XGROUP DESTROY k g",
    ],
];
const LIVES: [&str; 5] = ["EXPIRE k 2", "EXPIRE k 6", "EXPIRE k 0", "PERSIST k", "DEL k"];
const READS: [&str; 5] = ["KEY.READ k 0", "EXISTS k", "XPENDING k g", "XLEN k", "LRANGE k 0 -1"];
/// Members that nothing writes. Their final removals must change nothing, though the key can then never be cleared at once.
const IDLE_FINALS: [&str; 2] = ["MESH FINAL SREM k idle", "MESH FINAL HDEL k idle"];

/// The final removals of one place that a cell has heard of, and those that it knows to be ended.
#[derive(Clone, Default)]
struct Finals {
    made: BTreeSet<usize>,
    ended: BTreeSet<usize>,
}

impl Finals {
    fn hold(&self) -> bool {
        !self.made.is_subset(&self.ended)
    }

    fn with(&self, other: &Self) -> Self {
        Self { made: &self.made | &other.made, ended: &self.ended | &other.ended }
    }
}

fn blank_beside(cell: &Cell) -> Cell {
    let mut blank = Cell::new(Actor(8));
    blank.clock_ms = cell.clock_ms;
    blank
}

fn meet_and_tidy(cells: &mut [Cell; 3], twins: &mut [Cell; 3], finals: &mut [Finals; 3]) {
    for cells in [cells, twins] {
        merge_all(cells);
        cells[0].with_key("k", |key| sweep_some(key, b""));
        cells[0].with_key("k", |key| delete_expired(key, u64::MAX));
        merge_all(cells);
    }
    *finals = [(); 3].map(|()| finals[0].with(&finals[1]).with(&finals[2]));
}

fn hear([at, other]: [usize; 2], cells: &mut [Cell; 3], twins: &mut [Cell; 3], finals: &mut [Finals; 3]) {
    for cells in [cells, twins] {
        let [listener, speaker] = cells.get_disjoint_mut([at, other]).unwrap();
        listener.hear(speaker);
    }
    finals[at] = finals[at].with(&finals[other]);
}

fn check(cell: &mut Cell, twin: &mut Cell, finals: &Finals, story: &[String]) {
    let mut blank = blank_beside(cell);
    for read in READS {
        assert_eq!(
            cell.run(read),
            if finals.hold() { &mut blank } else { &mut *twin }.run(read),
            "{read} in {story:?}"
        );
    }
    let [listed, plainly_listed] = [cell, twin].map(|it| it.conflicts("k"));
    if !finals.hold() {
        return assert_eq!(listed, plainly_listed, "{story:?}");
    }
    // A value that an edit overlays is listed within its whole text.
    let is_listed = |lost: &String| listed.iter().any(|it| it.contains(lost.rsplit('=').next().unwrap()));
    assert!(plainly_listed.iter().all(is_listed), "{listed:?} in {story:?}");
    let mut has_value = twin.run("EXISTS k") == "1" && twin.run("XLEN k") != "0";
    // Concurrent removals can leave an empty document that nobody wrote. It is listed just if it would be behind another type.
    if twin.run("JSON.GET k") == "{}" {
        blank.run("SET k hiding");
        blank.hear(twin);
        has_value = !blank.conflicts("k").is_empty();
    }
    assert_eq!(!listed.is_empty(), has_value || !plainly_listed.is_empty(), "{listed:?} in {story:?}");
}

fn run(seed: u64) {
    let (mut random, mut cells, mut twins) = (StdRng::seed_from_u64(seed), play("merge"), play("merge"));
    let (mut finals, mut story) = ([(); 3].map(|()| Finals::default()), vec![format!("seed {seed}")]);
    let writes = WRITES.sample(&mut random, 1 + usize::from(seed.is_multiple_of(4))).copied().collect_vec().concat();
    let mut saved = None;
    for step in 1..30 {
        let ([at, other], passed_ms) = ([(); 2].map(|()| random.random_range(0..3)), random.random_range(1..9) * 100);
        cells.iter_mut().chain(&mut twins).for_each(|cell| cell.clock_ms += passed_ms);
        let (cell, twin, own) = (&mut cells[at], &mut twins[at], &mut finals[at]);
        cell.deletions_max = if seed % 5 == 1 && random.random() { 0 } else { usize::MAX };
        story.push(format!("{passed_ms} ms later, at {at}, erasing: {}", cell.deletions_max == 0));
        match random.random_range(0..24) {
            dice @ 0..11 => {
                let command = if dice < 8 { &writes[..] } else { &LIVES }.choose(&mut random).unwrap();
                let member = ["m", "n"].choose(&mut random).unwrap();
                let command = command.replace('#', &step.to_string()).replace('@', member);
                story.push(command.clone());
                let mut blank = blank_beside(cell);
                let mut due = blank.run(&command);
                let gives_value = blank.run("EXISTS k") == "1";
                if own.hold() && (gives_value || command == "DEL k") {
                    twin.run("DEL k");
                }
                if gives_value {
                    own.ended = own.made.clone();
                }
                if !own.hold() {
                    due = twin.run(&command);
                }
                assert_eq!(cell.run(&command), due, "{story:?}");
            }
            11 | 12 => {
                story.push("MESH FINAL DEL k".into());
                let due = Some(twin.run("DEL k")).filter(|_| !own.hold()).unwrap_or("0".into());
                assert_eq!(cell.run("MESH FINAL DEL k"), due, "{story:?}");
                own.made.insert(step);
            }
            13 => {
                let command = IDLE_FINALS.choose(&mut random).unwrap();
                story.push(format!("{command} = {}", cell.run(command)));
            }
            14 if cell.run("EXISTS k") == "1" => {
                story.push("a backup".into());
                saved = Some([&*cell, twin].map(|it| pages(&mut backup_of(it)).remove(0)));
            }
            15 if let Some([page, twins_page]) = &saved => {
                story.push("an undelete".into());
                let reply = revive(cell, page);
                if own.hold() && reply != "0" {
                    own.ended = own.made.clone();
                    twin.run("DEL k");
                }
                assert!(own.hold() || revive(twin, twins_page) == reply, "{story:?}");
            }
            16 => {
                story.push("all meet, and what has expired or was erased goes".into());
                meet_and_tidy(&mut cells, &mut twins, &mut finals);
            }
            _ if at != other => {
                story.push(format!("it hears {other}"));
                hear([at, other], &mut cells, &mut twins, &mut finals);
            }
            _ => {}
        }
        check(&mut cells[at], &mut twins[at], &finals[at], &story);
    }
    let finals = finals[0].with(&finals[1]).with(&finals[2]);
    [&mut cells, &mut twins].into_iter().for_each(|cells| merge_all(cells));
    cells.iter_mut().zip(&mut twins).for_each(|(cell, twin)| check(cell, twin, &finals, &story));
    let (shown, listed) = (cells[1].run(READS[0]), cells[1].conflicts("k"));
    collect(&mut cells);
    assert_eq!(cells[1].run(READS[0]), shown, "{story:?}");
    assert!(!finals.hold() || cells[1].conflicts("k") == listed, "{story:?}");
    check_that_records_go(&mut cells, &story);
}

#[test]
fn a_cell_differs_from_its_twin_only_by_the_rule() {
    super::seeds(1500).chain([23266, 46914, 60518, 105497, 184202]).for_each(run);
}

/// For each type whose members can have one: two writes, a removal, and a read.
const MEMBER_COMMANDS: [[&str; 4]; 4] = [
    ["HSET k @ #", "HINCRBY k @ #", "HDEL k @", "HGET k @"],
    ["ZADD k # @", "ZINCRBY k # @", "ZREM k @", "ZSCORE k @"],
    ["SADD k @", "SADD k @", "SREM k @", "SISMEMBER k @"],
    ["EDGE.ADD k @ z #", "EDGE.ADD k @ z #", "EDGE.DEL k @ z", "EDGE.GET k @ z"],
];

/// The same for the member `m`. A twin goes by what has lost when it gives a write its deadline or ends an emptied key, so a
/// step is left out where that would matter.
fn run_with_member(seed: u64) {
    let (mut random, mut cells, mut twins) = (StdRng::seed_from_u64(seed), play("merge"), play("merge"));
    let (mut finals, mut story) = ([(); 3].map(|()| Finals::default()), vec![format!("seed {seed}")]);
    let [assign, add, remove, read] = *MEMBER_COMMANDS.choose(&mut random).unwrap();
    let absent = blank_beside(&cells[0]).run(read);
    let value = |cell: &mut Cell, member| cell.run(&read.replace('@', member));
    for step in 1..40 {
        let ([at, other], passed_ms) = ([(); 2].map(|()| random.random_range(0..3)), random.random_range(1..9) * 100);
        cells.iter_mut().chain(&mut twins).for_each(|cell| cell.clock_ms += passed_ms);
        let (cell, twin, own) = (&mut cells[at], &mut twins[at], &mut finals[at]);
        cell.deletions_max = if seed % 5 == 1 && random.random() { 0 } else { usize::MAX };
        let has_loser = own.hold() && value(twin, "m") != absent;
        let is_alike = cell.run("PEXPIRETIME k") == twin.run("PEXPIRETIME k");
        let is_beside_others = value(twin, "n") != absent;
        let member = *["m", "n"].choose(&mut random).unwrap();
        let spell = |command: &str| command.replace('#', &step.to_string()).replace('@', member);
        let mut run = |command: &str, plain: &[&str]| {
            story.push(format!("{passed_ms} ms later, at {at}, erasing: {}: {command}", cell.deletions_max == 0));
            cell.run(command);
            plain.iter().for_each(|command| _ = twin.run(command));
        };
        match random.random_range(0..20) {
            dice @ 0..7 if is_alike && (is_beside_others || !(has_loser || (own.hold() && member == "m"))) => {
                let (write, ends) = (spell(if dice < 3 { assign } else { add }), own.hold() && member == "m");
                // Only an assignment takes what has expired, too.
                run(&write, &[&*spell(assign), &spell(remove), &write][if ends { 0 } else { 2 }..]);
                if ends {
                    own.ended = own.made.clone();
                }
            }
            7..11 if is_beside_others || !has_loser => {
                let life = LIVES.choose(&mut random).unwrap();
                run(life, &[life]);
            }
            11 | 12 if is_beside_others || !has_loser => {
                let removal = remove.replace('@', "m");
                // A counter's plain removal is a write under the key's deadline. One that does not show is just cleared.
                let is_just_cleared = has_loser && assign != add;
                run(&format!("MESH FINAL {removal}"), &[&*removal][usize::from(is_just_cleared)..]);
                is_just_cleared.then(|| twin.remove_unclaimed("k", "m"));
                assert_eq!(value(twin, "m"), absent, "{story:?}");
                own.made.insert(step);
            }
            13 => {
                story.push(format!("{passed_ms} ms later, all meet, and what has expired or was erased goes"));
                meet_and_tidy(&mut cells, &mut twins, &mut finals);
            }
            14.. if at != other => {
                story.push(format!("{passed_ms} ms later, {at} hears {other}"));
                hear([at, other], &mut cells, &mut twins, &mut finals);
            }
            _ => story.push(format!("{passed_ms} ms pass")),
        }
        let (cell, twin) = (&mut cells[at], &mut twins[at]);
        assert_eq!(value(cell, "n"), value(twin, "n"), "{story:?}");
        assert_eq!(value(cell, "m"), if finals[at].hold() { absent.clone() } else { value(twin, "m") }, "{story:?}");
        let is_listed = cell.conflicts("k").iter().any(|lost| lost.starts_with('m'));
        assert!(!finals[at].hold() || is_listed == (value(twin, "m") != absent), "{story:?}");
    }
    check_that_records_go(&mut cells, &story);
}

#[test]
fn a_member_differs_from_its_twin_only_by_the_rule_whatever_the_deadlines() {
    super::seeds(1500).chain([25541]).for_each(run_with_member);
}
