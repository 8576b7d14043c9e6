//! Passwords, rights, and what a stolen field cell can reach.

use cellmesh_session::Config;

use crate::world::{FIELD, UserPlan, World, planned_users};

const ADMIN: UserPlan = ("default", "secret", "~* &* +@all");
const CLERK: UserPlan =
    ("clerk", "pen", "~stock:* %R~price:* &__keyspace@0__:* +@read +@write +@pubsub -del +mesh|once");

#[test]
fn nothing_works_before_the_right_password() {
    let mut world = World::with(Config::default(), &[ADMIN, ("gone", "x", "off +@all")]);
    let replies = world
        .run_at(FIELD, "GET k; PING; HELLO 3; MESH STATUS; AUTH wrong; AUTH gone x; AUTH secret; GET k; RESET; GET k");
    assert_eq!(replies, "-NOAUTH; -NOAUTH; -NOAUTH; -NOAUTH; -WRONGPASS; -WRONGPASS; OK; nil; RESET; -NOAUTH");
}

#[test]
fn rules_limit_commands_and_keys() {
    let mut world = World::with(Config::default(), &[ADMIN, CLERK]);
    let client = world.connect(FIELD);
    assert_eq!(
        world.run(client, "AUTH clerk pen; INCR stock:1; GET price:1; MESH ONCE t INCR stock:1"),
        "OK; 1; nil; 2"
    );
    let refused = [
        "GET pay:1",
        "SET price:1 0",
        "DEL stock:1",
        "MGET stock:1 pay:1",
        "MESH ONCE u SET pay:1 0",
        "MESH CONFLICTS pay:1",
        "MESH BALANCE OFF",
        "FLUSHALL",
        "CLIENT LIST",
        "PSUBSCRIBE *",
    ];
    for command in refused {
        assert_eq!(world.run(client, command), "-NOPERM", "{command}");
    }
}

#[test]
fn a_rule_that_names_nothing_is_an_error() {
    for word in ["+gett", "-@nothing", "%X~*", ">password", "é"] {
        let complaint = planned_users(&[("u", "", format!("~* {word}").leak())]).err().unwrap().to_string();
        assert!(complaint.starts_with(&format!("user 'u': '{word}' is not a rule")));
    }
}

#[test]
fn a_stolen_field_cell_reaches_nothing_beyond_its_holds() {
    let mut world = World::with(Config::default(), &[ADMIN, CLERK]);
    assert_eq!(world.run_at(FIELD, "AUTH secret; SET k private; MESH BALANCE OFF"), "OK; OK; OK");
    // The thief rewrites the cell's settings to let himself in, and knows one lesser password.
    world.start(FIELD, world[FIELD].disk.copy(), vec![("default", "mine", ADMIN.2), ("clerk", "pen", ADMIN.2)]);
    for login in ["AUTH mine", "AUTH clerk pen"] {
        for command in
            ["GET k", "DEL k", "SINTER k {own}k", "MESH CONFLICTS k", "MESH ONCE t DEL k", "FLUSHALL", "MESH RETIRE a"]
        {
            assert_eq!(world.run_at(FIELD, &format!("{login}; {command}")), "OK; -NOPERM", "{command}");
        }
    }
    assert_eq!(world.run_at(FIELD, "AUTH mine; KEYS *; INCR {own}k"), "OK; -NOPERM; 1");
}

#[test]
fn a_token_belongs_to_its_user() {
    let mut world = World::with(Config::default(), &[ADMIN, CLERK]);
    for cell in [FIELD, world.homes("stock:1")[0]] {
        let [pay, stock] = ["pay", "stock"].map(|name| format!("{name}:{cell}"));
        let admins = format!("AUTH secret; SET {pay} 9000; MESH ONCE t SET {pay} 9500 GET; MESH ONCE u INCR {stock}");
        assert_eq!(world.run_at(cell, &admins), "OK; OK; 9000; 1");
        let clerks = format!("AUTH clerk pen; MESH ONCE t INCR {stock}; MESH ONCE u INCR {stock}");
        assert_eq!(world.run_at(cell, &clerks), "OK; 2; 3");
        assert_eq!(world.run_at(cell, &clerks), "OK; 2; 3");
        assert_eq!(world.run_at(cell, &admins), "OK; OK; 9000; 1");
    }
}
