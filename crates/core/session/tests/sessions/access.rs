//! Passwords, rights, and what a stolen field cell can reach.

mod old_news;
mod passwords;
mod room;
mod rules;

use std::task::Waker;
use std::time::Duration;

use cellmesh_map::{Change, Setting, Settings};
use cellmesh_session::Config;

use crate::world::{CORES, FIELD, UserPlan, World, core_besides, planned_users};

const ADMIN: UserPlan = ("default", "secret", "~* &* +@all");
const CLERK: UserPlan =
    ("clerk", "pen", "~stock:* %R~price:* &__keyspace@0__:* +@read +@write +@pubsub -del +mesh|once");

/// Sends a change of the settings to a depot, stands in for the voters, and tells every cell. Returns the reply.
fn change_settings(world: &mut World, password: &str, command: &str) -> String {
    let administrator = world.connect("a");
    assert_eq!(world.run(administrator, &format!("AUTH {password}")), "OK");
    world.send(administrator, command);
    world.pass(Duration::from_millis(200));
    let proposed = world["a"].surroundings.proposed.lock().pop().filter(|change| *change != Change::NOTHING);
    if let Some(change) = proposed {
        let mut map = world.map.clone();
        assert!(matches!(change, Change::EditSettings { .. }));
        map.apply(&change).unwrap();
        tell_settings(world, &map.settings());
    }
    world.receive(administrator, 1)
}

fn tell_settings(world: &World, settings: &Settings) {
    CORES.into_iter().chain([FIELD]).for_each(|cell| world[cell].service.handle_settings(settings));
}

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

#[test]
fn a_user_who_may_only_write_is_shown_nothing_that_is_stored() {
    let mut world = World::with(Config::default(), &[ADMIN, ("sensor", "pw", "%W~{in}* %R~{in}public +@all")]);
    let showing = "GETEX #; SET # x NX GET; SET # x IFEQ y; DELIFEQ # y; GETSET # x; GETDEL #; INCRBY # 0; INCREX #; \
        HINCRBY # f 0; SPOP #; ZPOPMIN #; ZMPOP 1 # MIN; ZINCRBY # 0 m; ZADD # NX INCR 0 m; JSON.ARRPOP #; \
        JSON.NUMINCRBY # $ 0; JSON.TOGGLE #; JSON.DEL # $[?@>1]; JSON.MSET {in}a $ 1 # $[?@>1] 1; STOCK.TAKE # 0; \
        COPY # {in}b; RENAME # {in}b; SMOVE # {in}b m; SUNIONSTORE {in}b #; SUNIONSTORE # #; ZRANGESTORE {in}b # 0 1; \
        COPY {in}public elsewhere; MESH ONCE t GETDEL #";
    let blind = "SET # get; MSET # 1 {in}b 2; EXPIRE # 9; DEL # {in}b; ZADD # 1 incr; DEL #; JSON.SET # $ 1; DEL #; \
        COPY {in}public #; SUNIONSTORE # {in}public";
    for cell in [FIELD, world.homes("{in}")[0]] {
        let client = world.connect(cell);
        assert_eq!(world.run(client, "AUTH sensor pw"), "OK");
        for command in showing.replace('#', "{in}k").split("; ") {
            assert_eq!(world.run(client, command), "-NOPERM", "{command}");
        }
        assert_eq!(world.run(client, &blind.replace('#', "{in}k")), "OK; OK; 1; 2; 1; 1; OK; 1; 0; 0");
    }
}

#[test]
fn listings_of_mesh_name_only_keys_that_the_user_may_read() {
    let mut world = World::with(Config::default(), &[ADMIN, ("clerk", "pen", "~{own}a* +@read +mesh")]);
    let home = world.homes("{own}")[0];
    for cell in [FIELD, home] {
        assert_eq!(world.run_at(cell, &format!("AUTH secret; MSET {{own}}a {cell} {{own}}b {cell}")), "OK; OK");
    }
    world.replicate(FIELD, home);
    for listing in ["MESH CONFLICTS", "MESH SCAN 0 COUNT 1000"] {
        let [admins, clerks] =
            ["secret", "clerk pen"].map(|login| world.run_at(home, &format!("AUTH {login}; {listing}")));
        assert!(admins.contains("{own}b") && clerks.contains("{own}a") && !clerks.contains("{own}b"), "{clerks}");
    }
}

#[test]
fn a_stranger_who_never_reads_is_left_in_the_socket() {
    let mut world = World::with(Config::default(), &[ADMIN]);
    let (mut connection, requests, mut read_bytes) = (world.connection(FIELD), "GET k\n".repeat(1000), 0);
    for _ in 0..1000 {
        let input = if connection.wants_input() { requests.as_bytes() } else { &[] };
        connection.poll(input, Waker::noop(), world.clock(FIELD));
        connection.output();
        read_bytes += input.len();
    }
    assert!(read_bytes < 256 << 10, "{read_bytes} bytes were read");
    assert_eq!(world.run_at(FIELD, "AUTH secret"), "OK");
}

#[test]
fn strangers_are_closed_only_when_they_crowd_clients_out() {
    let mut world = World::with(Config { connections_max: 4, ..Config::default() }, &[ADMIN]);
    let [member, stranger] = [FIELD; 2].map(|cell| world.connect(cell));
    assert_eq!(world.run(member, "AUTH secret"), "OK");
    let closed_later = |world: &mut World| {
        world.step();
        world.sleep(Duration::from_secs(11));
        world.step();
        [member, stranger].map(|client| world.is_closed(client))
    };
    assert_eq!(closed_later(&mut world), [false, false]);
    world.connect(FIELD);
    assert_eq!(closed_later(&mut world), [false, true]);
}

#[test]
fn with_no_password_a_field_cell_on_another_host_cannot_change_the_map() {
    for (has_remote_peers, reply) in [(false, "OK"), (true, "-NOPERM")] {
        let mut world = World::with(Config { has_remote_peers, ..Config::default() }, &[]);
        assert_eq!(world.run_at(FIELD, "MESH BALANCE OFF; SET k v"), format!("{reply}; OK"));
        assert_eq!(world.run_at("a", "MESH BALANCE ON"), "OK");
    }
}

#[test]
fn with_no_password_a_field_cell_behind_a_tunnel_cannot_change_the_map() {
    let mut world = World::with(Config::default(), &[]);
    world.start_with(FIELD, world[FIELD].disk.clone(), cellmesh_sim::plain_users(&[], b"another host").unwrap());
    assert_eq!(
        world.run_at(FIELD, "MESH BALANCE OFF; SET k v; AUTH default guess; MESH BALANCE OFF"),
        "-NOPERM; OK; OK; -NOPERM"
    );
}

/// A known bug: see `journal/bugs/guards-14-the-map-with-no-password.md`.
#[test]
#[should_panic(expected = "it wrote outside its ranges")]
fn with_no_password_a_field_cell_on_another_host_uses_only_its_own_keys() {
    let mut world = World::with(Config { has_remote_peers: true, ..Config::default() }, &[]);
    assert_ne!(world.run_at(FIELD, "SET {far}k v"), "OK", "it wrote outside its ranges");
}

#[test]
fn a_depot_with_old_users_forwards_nothing_for_one_that_its_homes_know_as_removed() {
    let mut world = World::with(Config::default(), &[ADMIN, CLERK]);
    let homes = world.homes("stock:1");
    let [clerk, admin] = [core_besides(homes); 2].map(|depot| world.connect(depot));
    assert_eq!(world.run(clerk, "AUTH clerk pen; INCR stock:1"), "OK; 1");
    let mut later = Settings::default();
    later.put("user/clerk".into(), Setting { revision: 7, value: None });
    homes.into_iter().for_each(|home| world[home].service.handle_settings(&later));
    assert_eq!(world.run(clerk, "INCR stock:1; GET stock:1"), "-NOPERM; -NOPERM");
    assert_eq!(world.run(admin, "AUTH secret; INCR stock:1"), "OK; 2");
}
