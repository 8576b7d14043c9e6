//! Rights and passwords that change under an open connection, and what a limited user must not bring about.

use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Blob;
use cellmesh_map::{Revision, Setting, Settings};
use cellmesh_session::Config;

use crate::world::{CORES, Client, FIELD, World};

const ALL: &str = "~* &* +@all";
const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    World::with(Config::default(), &[("default", "secret", ALL), ("clerk", "pen", ALL)])
}

/// Has every cell hear that the clerk now has only this password and these rules.
fn set_clerk(world: &World, revision: Revision, password: &str, rules: &str) {
    let mut settings = Settings::default();
    for (name, password, rules) in [("default", "secret", ALL), ("clerk", password, rules)] {
        let account = (Settings::FIRST_REVISION, format!("on {rules}"), vec![Blob::new(password.as_bytes())]);
        let value = Some(postcard::to_stdvec(&account).unwrap().into());
        settings.put(format!("user/{name}"), Setting { revision, value });
    }
    CORES.into_iter().chain([FIELD]).for_each(|cell| world[cell].service.handle_settings(&settings));
}

#[test]
fn exec_goes_by_the_rights_that_its_user_has_then() {
    let read = r#"EVAL "return redis.call('GET', KEYS[1])" 1 {own}pay"#;
    let read_undeclared = r#"EVAL "return redis.pcall('GET', '{own}pay')" 1 {own}a"#;
    for (queued, rules, reply) in [
        ("MULTI; DEL {own}pay", "+@all", "-NOPERM"),
        ("MULTI; DEL {own}pay", "~* +@all -del", "-NOPERM"),
        ("MULTI; PUBLISH news 1", "~* +@all", "-NOPERM"),
        ("WATCH {own}pay; MULTI", "+@all", "-NOPERM"),
        (&format!("MULTI; {read}"), "+@all", "-NOPERM"),
        (&format!("MULTI; {read}"), "~* +@all -eval", "-NOPERM"),
        (&format!("MULTI; {read_undeclared}"), "~{own}a +@all", "[-"),
        (&format!("MULTI; GET {{own}}pay; {read}"), "~{own}pay +@all", "[9 9]"),
    ] {
        let mut world = world();
        let clerk = world.connect(FIELD);
        assert!(!world.run(clerk, &format!("AUTH clerk pen; SET {{own}}pay 9; {queued}")).contains('-'));
        set_clerk(&world, 7, "pen", rules);
        let given = world.run(clerk, "EXEC");
        assert!(given.starts_with(reply), "{queued} gave {given} under {rules}");
        assert_eq!(world.run_at(FIELD, "AUTH secret; GET {own}pay"), "OK; 9");
    }
}

#[test]
fn a_discarded_transaction_leaves_the_cell_as_it_was() {
    let mut world = World::new();
    let [client, other] = ["a"; 2].map(|cell| world.connect(cell));
    let (digest, id) = (world.run(client, "SCRIPT LOAD \"return 1\""), world.run(other, "CLIENT ID"));
    let kill = format!("CLIENT KILL ID {id}");
    for command in [&kill, "SCRIPT FLUSH", "CONFIG SET slowlog-max-len 7", "CONFIG RESETSTAT", "SLOWLOG RESET"] {
        assert_eq!(world.run(client, &format!("MULTI; {command}; DISCARD")), "OK; -ERR; OK", "{command}");
    }
    let left = world.run(other, &format!("SCRIPT EXISTS {digest}; CONFIG GET slowlog-max-len"));
    assert_eq!(left, "[1]; [slowlog-max-len 128]");
}

#[test]
fn a_waiter_that_has_lost_its_key_leaves_the_line() {
    let mut world = world();
    let [first, second] = [FIELD; 2].map(|cell| world.connect(cell));
    for (client, login) in [(first, "AUTH clerk pen"), (second, "AUTH secret")] {
        world.run(client, login);
        world.send(client, "BLPOP jobs 0");
        world.pass(SECOND);
    }
    set_clerk(&world, 7, "pen", "+@all");
    let [home, other] = world.homes("jobs");
    world.run_at(home, "AUTH secret; RPUSH jobs one");
    world.replicate(home, other);
    assert_eq!([second, first].map(|client| world.receive(client, 1)), ["[jobs one]", "-NOPERM"]);
}

#[test]
fn a_ship_takes_no_message_while_it_knows_no_password_of_its_user() {
    let mut world = world();
    let (clerk, listener) = (world.connect(FIELD), world.connect("b"));
    world.run(listener, "AUTH secret; SUBSCRIBE news");
    world.run(clerk, "AUTH clerk pen");
    set_clerk(&world, 7, "quill", ALL);
    assert_eq!(world.run(clerk, "PUBLISH news lost"), "-NOPERM");
    assert!(world.run(clerk, r#"EVAL "return redis.call('PUBLISH', 'news', 'lost')" 1 {own}k"#).starts_with('-'));
    assert_eq!(world.run(clerk, "AUTH clerk quill; PUBLISH news kept"), "OK; 0");
    assert_eq!(world.receive(listener, 1), "[message news kept]");
}

#[test]
fn an_error_shows_no_password_that_shares_an_argument_with_a_rule() {
    let world = World::new();
    let (mut connection, mut input) = (world.connection("a"), &b"ACL SETUSER app \"on >hunter2\"\n"[..]);
    for _ in 0..10 {
        connection.poll(std::mem::take(&mut input), Waker::noop(), world.clock("a"));
    }
    let reply = String::from_utf8_lossy(connection.output());
    assert!(reply.contains("modifier 'on >'") && !reply.contains("hunter2"), "{reply}");
}

/// About this many kibibytes of entries, which cannot be forgotten.
fn standing(prefix: &str, kibibytes: usize) -> Settings {
    let mut settings = Settings::default();
    (0..kibibytes * 8).for_each(|it| {
        settings.put(format!("{prefix}{it:0107}"), Setting { revision: 7, value: Some(Default::default()) })
    });
    settings
}

#[test]
fn indexes_leave_half_of_the_settings_to_operators() {
    let mut world = World::new();
    world["a"].service.handle_settings(&standing("index/", 250));
    let prefix = "x".repeat(20_000);
    assert_eq!(world.run_at("a", &format!("FT.CREATE more PREFIX 1 {prefix} SCHEMA t TAG")), "-ERR");
}

#[test]
fn a_connection_at_a_ship_outlives_its_password_until_the_link_breaks() {
    let mut world = world();
    let clerk = world.connect(FIELD);
    assert_eq!(world.run(clerk, "AUTH clerk pen; GET far"), "OK; nil");
    set_clerk(&world, 7, "pen", ALL);
    set_clerk(&world, 8, "quill", ALL);
    assert_ne!(world.run(clerk, "GET far"), "-NOPERM", "it was refused before any break");
}

#[test]
fn a_waiting_call_for_changes_ends_once_its_user_may_not_make_it() {
    for (key, is_written) in itertools::iproduct!(["{own}k", "{far}k"], [true, false]) {
        let mut world = world();
        let clerk = world.connect(FIELD);
        assert_eq!(world.run(clerk, "AUTH clerk pen"), "OK");
        world.send(clerk, &format!("MESH CHANGES $ MATCH {key} BLOCK 0"));
        world.pass(SECOND * 5);
        set_clerk(&world, 7, "pen", "~* -@all");
        is_written.then(|| world.run_at(FIELD, &format!("AUTH secret; SET {key} 1")));
        world.pass(SECOND);
        assert_eq!(world.take(clerk), "-NOPERM", "{key}, {is_written}");
    }
}

/// A clerk's connection at the ship, whose password has been replaced since it signed in.
fn outlive_a_password() -> (World, Client) {
    let mut world = world();
    let clerk = world.connect(FIELD);
    assert_eq!(world.run(clerk, "AUTH clerk pen; GET far; PUBLISH news 1"), "OK; nil; 0");
    set_clerk(&world, 7, "quill", ALL);
    (world, clerk)
}

/// A known bug: see `journal/bugs/found-rights-6-messages-after-a-password-roll.md`.
#[test]
#[should_panic(expected = "an open connection is refused")]
fn a_connection_at_a_ship_still_publishes_after_its_password_was_removed() {
    let (mut world, clerk) = outlive_a_password();
    let listener = world.connect("b");
    world.run(listener, "AUTH secret; SUBSCRIBE news");
    assert_ne!(world.run(clerk, "PUBLISH news 2"), "-NOPERM", "an open connection is refused");
    assert_eq!(world.receive(listener, 1), "[message news 2]");
}

/// The same bug.
#[test]
#[should_panic(expected = "an open connection is refused")]
fn a_connection_at_a_ship_outlives_its_password_on_a_new_link_too() {
    let (mut world, clerk) = outlive_a_password();
    world.isolate(FIELD);
    world.rejoin(FIELD);
    let reply = world.run(clerk, "GET far");
    assert_ne!(reply, "-NOPERM", "an open connection is refused");
    assert_eq!(reply, "nil");
}
