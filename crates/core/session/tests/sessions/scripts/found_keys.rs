//! A command keeps its promises inside a script, whether that declares its key, another of its tag, one of another tag, or none.

use std::time::Duration;

use cellmesh_session::Config;
use cellmesh_sim::TaskKind;
use itertools::{Itertools, iproduct};

use crate::leaders::{leader_among, others};
use crate::world::{CORES, FIELD, STEP, World};

const SECOND: Duration = Duration::from_secs(1);
const CELLS: [&str; 4] = [CORES[0], CORES[1], CORES[2], FIELD];

/// What a script declares.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    ItsKey,
    ItsTag,
    OtherTag,
    Nothing,
}

const FORMS: [Form; 4] = [Form::ItsKey, Form::ItsTag, Form::OtherTag, Form::Nothing];

impl Form {
    /// A script that runs this command, whose key has a tag.
    fn wrap(self, command: &str) -> String {
        let key = command.split(' ').nth(1).unwrap();
        let keys = match self {
            Self::ItsKey => format!("1 {key}"),
            Self::ItsTag => format!("1 {}}}index", key.split('}').next().unwrap()),
            Self::OtherTag => "1 index".into(),
            Self::Nothing => "0".into(),
        };
        format!("EVAL \"return redis.call(unpack(ARGV))\" {keys} {command}")
    }

    fn wrap_read(self, command: &str) -> String {
        self.wrap(command).replacen("EVAL", "EVAL_RO", 1)
    }
}

#[test]
fn a_session_and_its_scripts_see_each_others_writes_in_order() {
    let mut world = World::meshed(3);
    for (form, cell, tag, is_piped) in iproduct!(FORMS, CELLS, 0..4, [false, true]) {
        let (client, key) = (world.connect(cell), format!("{{{tag}}}{form:?}{cell}{is_piped}"));
        let commands = [
            format!("APPEND {key} a"),
            form.wrap(&format!("APPEND {key} b")),
            format!("APPEND {key} c"),
            form.wrap(&format!("APPEND {key} d")),
            form.wrap_read(&format!("GET {key}")),
            format!("SET {key} e GET"),
            form.wrap_read(&format!("GET {key}")),
            form.wrap(&format!("SET {key} f")),
            format!("DEL {key}"),
        ];
        let replies = match is_piped {
            true => world.run(client, &commands.join(";")),
            false => commands.iter().map(|command| world.run(client, command)).join("; "),
        };
        assert_eq!(replies, "1; 2; 3; 4; abcd; abcd; e; OK; 1", "{key}");
    }
    world.pass(SECOND * 2);
    assert_eq!(world.run_at(CORES[0], "KEYS *"), "[]");
}

#[test]
fn a_lock_has_one_winner() {
    let mut world = World::meshed(3);
    for (form, tag) in iproduct!(FORMS, 0..6) {
        let clients = CELLS.iter().map(|cell| world.connect(cell)).collect_vec();
        clients.iter().for_each(|client| world.send(*client, &form.wrap(&format!("SETNX {{{tag}}}{form:?} 1"))));
        let replies = clients.iter().map(|client| world.receive(*client, 1)).sorted().join("");
        assert_eq!(replies.trim_start_matches('0'), "1", "{form:?}");
    }
}

#[test]
fn a_token_runs_once_and_wait_follows_it() {
    let mut world = World::meshed(3);
    for (form, cell) in iproduct!(&FORMS[..3], CELLS) {
        let key = format!("{{t}}{form:?}{cell}");
        let commands = format!("MESH ONCE {key} {}; GET {key}; WAIT 2 2000 OWN", form.wrap(&format!("INCR {key}")));
        assert_eq!([(); 2].map(|()| world.run_at(cell, &commands)), ["1; 1; 2"; 2], "{key}");
    }
}

#[test]
fn the_next_leader_does_not_run_a_token_again_that_wrote_only_keys_which_it_found() {
    let mut world = World::meshed(3);
    let call = r#"MESH ONCE t EVAL "return redis.call('INCR', KEYS[1] .. math.random(1e9))" 1 {t}"#;
    let old = leader_among(&mut world, &CORES, "{t}");
    let client = world.connect_to_cluster_port(old);
    assert_eq!(world.run(client, &format!("{call}; WAIT 2 0")), "1; 2");
    world.crash(old);
    world.pass(SECOND * 15);
    let new = leader_among(&mut world, &others(old), "{t}");
    let client = world.connect_to_cluster_port(new);
    assert_eq!(world.run(client, call), "-UNCERTAIN");
}

#[test]
fn a_strict_read_behind_a_backlog_is_current() {
    let mut world = World::meshed(3);
    let cases = iproduct!(FORMS, CORES, [false, true]).collect_vec();
    world.return_with(&(0..cases.len()).map(|number| format!("SET {{own}}{number} new")).join(";"));
    for (number, (form, cell, may_write)) in cases.into_iter().enumerate() {
        let (client, read) = (world.connect(cell), format!("GET {{own}}{number}"));
        world.send(
            client,
            &format!("MESH READS STRICT; {}", if may_write { form.wrap(&read) } else { form.wrap_read(&read) }),
        );
        world.pass_behind_backlog(SECOND);
        assert_eq!(world.take(client), "OK; new", "{form:?} at {cell}, {may_write}");
    }
}

#[test]
fn a_write_that_was_given_up_does_not_run_after_the_next() {
    for form in &FORMS[..2] {
        let mut world = World::new();
        let (client, homes) = (world.connect(FIELD), world.homes("{t}k"));
        assert_eq!(world.run(client, &form.wrap("SET {t}k start")), "OK");
        let has_run = |home: &&&str| world[**home].replica.published().history.end > 0;
        let [first, second] = if homes.iter().find(has_run) == Some(&homes[0]) { homes } else { [homes[1], homes[0]] };
        world.replicate(first, second);
        world.hold(first, TaskKind::Home, true);
        world.send(client, &form.wrap("SET {t}k late"));
        world.pass(SECOND / 10);
        world[FIELD].service.handle_link_stall(&first.into(), true, world.clock(FIELD));
        assert_eq!([world.receive(client, 1), world.run_at(FIELD, "SET {t}k next")], ["-UNCERTAIN", "OK"]);
        world.hold(first, TaskKind::Home, false);
        world.pass(STEP * 10);
        world.replicate(first, second);
        assert_eq!(world.run_at(second, "GET {t}k"), "next", "{form:?}");
    }
}

#[test]
fn scripts_that_name_keys_of_any_tag_by_one_counter_all_run() {
    let mut world = World::meshed(3);
    let add = r#"EVAL "return redis.call('SETNX', 'job' .. redis.call('INCR', KEYS[1]), 1)" 1 last"#;
    let clients = [CELLS, CELLS].concat().into_iter().map(|cell| world.connect(cell)).collect_vec();
    clients.iter().for_each(|client| world.send(*client, &[add; 20].join(";")));
    clients.iter().for_each(|client| assert_eq!(world.receive(*client, 20), ["1"; 20].join("; ")));
}

#[test]
fn a_forwarded_script_may_not_use_a_key_that_its_ship_holds() {
    let mut world = World::meshed(3);
    assert_eq!(
        world.run_at(FIELD, &format!("{}; GET {{own}}k", Form::OtherTag.wrap("SET {own}k 1"))),
        "-CROSSSLOT; nil"
    );
}

/// Its first key is the second argument. The first is a channel, to which it publishes before.
const UNDECLARED: &str =
    "\"redis.call('PUBLISH', ARGV[1], 'x') local n for i = 2, #ARGV do n = redis.call('INCR', ARGV[i]) end return n\"";

#[test]
fn a_script_that_declares_no_key_runs_at_any_cell_as_if_it_had_declared_its_first() {
    let mut world = World::meshed(1);
    let (listener, script) = (world.connect("a"), format!("EVAL {UNDECLARED} 0 news"));
    world.run(listener, "SUBSCRIBE news");
    for (cell, tag) in iproduct!(CELLS, ["{own}", "{0}", "{1}", "{2}", "{3}"]) {
        let (key, other) = (format!("{tag}{cell}"), format!("{tag}{cell}:other"));
        let commands = [
            (format!("INCR {key}; {script} {key}; GET {key}"), "1; 2; 2"),
            (format!("{script} {key} {other}"), "1"),
            (format!("{script} {key} {{far}}k; GET {key}"), "-CROSSSLOT; 3"),
            (format!("MULTI; INCR {other}; {script} {key}; EXEC"), "OK; QUEUED; QUEUED; [2 4]"),
            (format!("MESH ONCE {key} {script} {key}; MESH ONCE {key} {script} {key}; GET {key}"), "5; 5; 5"),
        ];
        for (commands, replies) in commands {
            assert_eq!(world.run_at(cell, &commands), replies, "{commands} at {cell}");
        }
        world.pass(SECOND);
        assert_eq!(world.take(listener), ["[message news x]"; 4].join("; "), "{key}");
    }
    world.cut(FIELD, &CORES);
    world.pass(15 * SECOND);
    assert_eq!(world.run_at(FIELD, &format!("{script} {{own}}x {{own}}y; {script} {{0}}k")), "1; -NOREPLICA");
}

#[test]
fn a_token_is_refused_to_a_script_whose_first_key_may_differ_in_a_repeat() {
    let mut world = World::meshed(1);
    for name in ["redis.call('TIME')[2]", "math.random(9)"] {
        let script = format!("EVAL \"return redis.call('SET', '{{0}}' .. {name}, 1)\" 0");
        assert_eq!(world.run_at(FIELD, &format!("MESH ONCE t {script}; {script}")), "-CROSSSLOT; OK");
    }
}

#[test]
fn a_cluster_client_is_sent_to_the_leader_of_the_first_key_that_its_script_finds() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{t}");
    for cell in CORES {
        let client = world.connect_to_cluster_port(cell);
        let due = if cell == leader { "OK" } else { "-MOVED" };
        assert_eq!(world.run(client, &Form::Nothing.wrap("SET {t}k 1")), due);
        let due = if cell == leader { "OK; QUEUED; [OK]" } else { "OK; -MOVED; -EXECABORT" };
        assert_eq!(world.run(client, &format!("MULTI; {}; EXEC", Form::Nothing.wrap("SET {t}k 1"))), due);
    }
}

#[test]
fn thousands_of_keys_that_lead_to_each_other_are_found_in_a_few_tries() {
    let mut world = World::new();
    let script = |body: &str| format!("EVAL \"local at = 0 for i = 1, 2000 do {body} end return at\" 1 {{own}}");
    world.run_at(FIELD, &script("redis.call('SET', KEYS[1] .. i - 1, i)"));
    let uses_before = world[FIELD].replica.use_count();
    let walk = script("redis.call('INCRBY', KEYS[1] .. at, 5) at = redis.call('GET', KEYS[1] .. at) - 5");
    assert_eq!(world.run_at(FIELD, &format!("{walk}; MGET {{own}}0 {{own}}1999")), "2000; [6 2005]");
    assert!(world[FIELD].replica.use_count() - uses_before < 4 * 2000);
}

#[test]
fn a_script_can_name_a_key_by_the_id_of_its_own_entry() {
    let script = "EVAL \"return redis.call('INCR', KEYS[1] .. redis.call('XADD', KEYS[1], '*', 'a', 1))\" 1 {own}";
    assert_eq!(World::new().run_at(FIELD, &format!("{script}; {script}; {script}; XLEN {{own}}")), "1; 1; 1; 3");
}

#[test]
fn scripts_whose_first_keys_have_different_leaders_count_on_from_each_other() {
    let mut world = World::meshed(3);
    let firsts = CORES.map(|cell| {
        let key = (0..).map(|number| format!("k{number}")).find(|key| leader_among(&mut world, &CORES, key) == cell);
        (cell, key.unwrap())
    });
    firsts.iter().for_each(|(cell, first)| assert_eq!(world.run_at(cell, &format!("SETNX {first} 1")), "1"));
    let clients = firsts.map(|(cell, first)| {
        let client = world.connect(cell);
        world.send(client, &format!("EVAL \"return redis.call('INCR', KEYS[2])\" 2 {first} {{t}}id"));
        client
    });
    let mut numbers = clients.map(|client| world.receive(client, 1).parse::<u64>().unwrap());
    numbers.sort();
    assert_eq!(numbers, [1, 2, 3], "one number is given twice");
}

#[test]
fn a_script_can_name_a_key_by_its_entrys_id_in_a_stream_that_is_ahead_of_the_clock() {
    let script = "EVAL \"return redis.call('INCR', KEYS[1] .. redis.call('XADD', KEYS[1], '*', 'a', 1))\" 1 {own}";
    for first in ["1-1", "9000000000000-1"] {
        let mut world = World::new();
        let home = world.homes("{own}")[0];
        assert_eq!(world.run_at(home, &format!("XADD {{own}} {first} a 1")), first);
        world.replicate(home, FIELD);
        // Time must pass within the script, for its limit to end it.
        world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(5);
        assert_eq!(world.run_at(FIELD, script), "1", "the script does not end after {first}");
    }
}

#[test]
fn wait_after_a_tokens_repeat_follows_the_keys_that_its_script_found() {
    let mut world = World::meshed(3);
    let leader = leader_among(&mut world, &CORES, "{own}k");
    for cell in [leader, others(leader)[0]] {
        // The ship is a fourth replica of the declared key alone.
        let call = format!(r#"MESH ONCE t EVAL "return redis.call('INCR', '{cell}')" 1 {{own}}k; WAIT 3 3000 OWN"#);
        assert_eq!([(); 2].map(|()| world.run_at(cell, &call)), ["1; 2"; 2], "{cell}");
    }
}

#[test]
fn a_session_reads_what_its_tokens_repeat_has_written_to_a_found_key() {
    let mut world = World::new();
    let ([first, second], call) = (world.homes("{t}k"), format!("MESH ONCE t {}", Form::ItsTag.wrap("INCR {t}k")));
    assert_eq!(world.run_at(second, "SETNX {t}index 1"), "1");
    world.replicate(first, second);
    world.pass(SECOND);
    let client = world.connect(second);
    world.muted.insert(first);
    world.send(client, &call);
    world.pass(STEP * 20);
    world.muted.clear();
    world.isolate(first);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
    world.rejoin(first);
    world.pass(SECOND * 5);
    assert_eq!([&call, "GET {t}k"].map(|command| world.run(client, command)), ["1"; 2]);
}

#[test]
fn the_names_of_found_keys_must_fit_a_scripts_memory_as_declared_ones_must() {
    let mut world = World::with(Config { program_bytes_max: 1 << 20, ..Config::default() }, &[]);
    let script = |count: usize| {
        let body = "redis.call('GET', KEYS[1] .. i .. string.rep('k', 1000))";
        format!("EVAL \"for i = 1, {count} do {body} end return 1\" 1 {{own}}")
    };
    assert_eq!([900, 1100].map(|count| world.run_at(FIELD, &script(count))), ["1", "-OOM"]);
}

/// A known bug: see `journal/bugs/scripts-4-a-key-named-by-an-id-ahead-of-the-clock.md`.
#[test]
#[should_panic(expected = "its search for keys has used up its time")]
fn a_script_that_has_the_time_for_its_declared_keys_has_it_for_found_ones() {
    let mut world = World::new();
    world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(1);
    let script = "EVAL \"for i = 1, 1200 do redis.call('GET', KEYS[1] .. i) end return 1\"";
    let keys = (1..=1200).map(|number| format!("{{own}}{number}")).join(" ");
    assert_eq!(world.run_at(FIELD, &format!("{script} 1201 {{own}} {keys}")), "1");
    assert_eq!(world.run_at(FIELD, &format!("{script} 1 {{own}}")), "1", "its search for keys has used up its time");
}
