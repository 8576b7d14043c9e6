//! Commands over several cells, transactions, and what stock clients send.

use std::collections::BTreeSet;

use cellmesh_resp::write_request;
use itertools::Itertools;

use crate::world::{FIELD, World};

fn fill(world: &mut World, count: usize) -> BTreeSet<String> {
    let keys: BTreeSet<_> = (0..count).map(|number| format!("key:{number}")).chain(["{own}k".into()]).collect();
    assert_eq!(world.run_at(FIELD, &format!("MSET {}", keys.iter().map(|key| format!("{key} {key}")).join(" "))), "OK");
    keys
}

#[test]
fn commands_on_many_keys_work_wherever_the_keys_are() {
    let mut world = World::new();
    fill(&mut world, 20);
    let replies = world
        .run_at(FIELD, "MGET key:9 no {own}k key:1 key:9; EXISTS key:1 key:1 no key:2; DEL key:1 key:2 key:1 {own}k");
    assert_eq!(replies, "[key:9 nil {own}k key:1 key:9]; 3; 3");
    assert_eq!(world.run_at(FIELD, "MSET key:1 a key:2 b key:3; EXISTS key:1 key:2"), "-ERR; 0");
    assert_eq!(
        world.run_at(FIELD, "JSON.SET x $ [1]; JSON.SET {own}y $ [2]; JSON.MGET x no {own}y $[0]"),
        "OK; OK; [[1] nil [2]]"
    );
    assert_eq!(
        world.run_at(FIELD, "EDGE.ADD g a b 1; EDGE.ADD {own}g b c 2; EDGE.PATH 2 g {own}g a c"),
        "1; 1; [3 [a b c]]"
    );
    assert_eq!(
        world.run_at(FIELD, "SADD s 1 2; SADD {own}s 2 3; SINTER s {own}s; RENAME s {own}t"),
        "2; 2; [2]; -CROSSSLOT"
    );
}

#[test]
fn a_write_on_many_keys_that_ran_in_part_is_uncertain() {
    let mut world = World::new();
    let ([home, _], client) = (world.homes("k"), world.connect(FIELD));
    world.muted.insert(home);
    world.send(client, "MSET k 1 {own}k 1");
    world.pass(crate::world::STEP * 10);
    world.isolate(home);
    assert_eq!(world.receive(client, 1), "-UNCERTAIN");
}

#[test]
fn a_scan_returns_each_key_of_the_cluster_once_on_any_connection() {
    let mut world = World::new();
    let keys = fill(&mut world, 200);
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let page = world.run_at(FIELD, &format!("SCAN {cursor} COUNT 7")).replace(['[', ']'], "");
        let mut words = page.split_whitespace().map(String::from);
        cursor = words.next().unwrap();
        found.extend(words);
        if cursor == "0" {
            break;
        }
    }
    assert!(found.iter().sorted().eq(&keys));
    let replies = world.run_at(
        FIELD,
        "DBSIZE; SADD s 1; SCAN 0 TYPE set COUNT 999; KEYS key:199*; MESH SCAN 0; SCAN x; SCAN 0 COUNT 0",
    );
    assert_eq!(replies, "201; 1; [0 [s]]; [key:199]; [0 [{own}k]]; -ERR; -ERR");
    assert_eq!(
        world.run_at(FIELD, "FLUSHALL; DBSIZE; RANDOMKEY; SET k 1; RANDOMKEY; SCAN 0 COUNT 1"),
        "OK; 0; nil; OK; k; [0 [k]]"
    );
}

#[test]
fn a_transaction_runs_all_its_commands_or_none() {
    let mut world = World::new();
    for key in ["k", "{own}k"] {
        let mut run = |commands: &str| world.run_at(FIELD, &commands.replace('#', key)).replace("QUEUED; ", "");
        assert_eq!(run("MULTI; INCR #; PING; SADD # m; INCR #; EXEC"), "OK; [1 PONG -WRONGTYPE 2]");
        assert_eq!(run("MULTI; INCR #; INCR; EXEC; GET #"), "OK; -ERR; -EXECABORT; 2");
        assert_eq!(run("MULTI; INCR #; SCAN 0; EXEC; GET #"), "OK; -ERR; -EXECABORT; 2");
        assert_eq!(run("MULTI; INCR #; MULTI; DISCARD; EXEC; MULTI; EXEC; GET #"), "OK; -ERR; OK; -ERR; OK; []; 2");
    }
}

#[test]
fn the_greetings_of_stock_clients_are_answered() {
    let mut world = World::new();
    let client = world.connect("a");
    assert!(world.run(client, "HELLO 3 SETNAME me").starts_with("{server=cellmesh version=7.2.4 proto=3 id=1"));
    let replies = world.run(
        client,
        "CLIENT SETINFO lib-name x; CLIENT GETNAME; SELECT 0; SELECT 1; HELLO 4; CONFIG GET data*; AUTH x",
    );
    assert_eq!(replies, "OK; me; OK; -ERR; -NOPROTO; {databases=1}; -ERR");
    let described = world.run(client, "COMMAND INFO mset json.mget no");
    assert_eq!(
        described,
        "[[mset -3 [write] 1 -1 2 [@write @string] [] [{flags=[RW] begin_search={type=index spec={index=1}} \
         find_keys={type=range spec={lastkey=-1 keystep=2 limit=0}}}] []] \
         [json.mget -3 [readonly] 1 -2 1 [@read @json] [] [{flags=[RO] begin_search={type=index spec={index=1}} \
         find_keys={type=range spec={lastkey=-2 keystep=1 limit=0}}}] []] nil]"
    );
    assert!(world.run(client, "INFO persistence").starts_with("# Persistence\r\nloading:0\r\n"));
    world.send(client, "QUIT; PING");
    assert_eq!(world.receive(client, 1), "OK");
    assert!(world.is_closed(client));
}

#[test]
fn a_conflict_names_the_cell_that_lost() {
    let mut world = World::new();
    let [first, second] = world.homes("k");
    assert_eq!([world.run_at(second, "SET k early"), world.run_at(first, "SET k late")], ["OK"; 2]);
    world.replicate(second, first);
    let conflicts: serde_json::Value = serde_json::from_str(&world.run_at(FIELD, "MESH CONFLICTS k")).unwrap();
    assert_eq!([&conflicts[0]["value"], &conflicts[0]["cell"]], ["early", second]);
    assert_eq!(world.run_at(FIELD, "SET j 1; MESH CONFLICTS"), r#"OK; {"cursor":"0","keys":["k"]}"#);
}

#[test]
fn pipelined_writes_to_one_key_share_a_record_and_reply_as_they_would_alone() {
    let mut world = World::new();
    let commands =
        ["INCR #", "INCR #", "INCRBY # 5", "SADD # m", "DEL #", "SADD # m", "SADD # m", "GET", "SCARD #", "INCR k"];
    let mut requests = Vec::new();
    for command in commands {
        write_request(&command.replace('#', "{own}k").split(' ').collect_vec(), &mut requests);
    }
    let client = world.connect(FIELD);
    world.send_bytes(client, &requests);
    assert_eq!(world.receive(client, commands.len()), "1; 2; 7; -WRONGTYPE; 1; 1; 0; -ERR; 1; 1");
    assert_eq!(world[FIELD].replica.last_dot().sequence, 3);
}

/// Under one dot, the writes before the deadline would have to be deleted, and no longer life could keep them.
#[test]
fn a_deadline_in_the_past_shares_no_record_with_the_pipelined_writes_after_it() {
    let (mut world, mut requests) = (World::new(), Vec::new());
    for command in ["INCR #", "INCR #", "INCR #", "EXPIRE # 0", "INCR #", "INCR #"] {
        write_request(&command.replace('#', "{own}k").split(' ').collect_vec(), &mut requests);
    }
    let client = world.connect(FIELD);
    world.send_bytes(client, &requests);
    assert_eq!(world.receive(client, 6), "1; 2; 3; 1; 1; 2");
    assert_eq!(world[FIELD].replica.last_dot().sequence, 4);
}

#[test]
fn a_transaction_keeps_what_it_wrote_before_a_past_deadline_under_a_dot_of_its_own() {
    let (mut world, mut requests) = (World::new(), Vec::new());
    for command in ["MULTI", "SADD # early", "EXPIRE # 0", "SADD # late", "SMEMBERS #", "EXEC"] {
        write_request(&command.replace('#', "{own}k").split(' ').collect_vec(), &mut requests);
    }
    let client = world.connect(FIELD);
    world.send_bytes(client, &requests);
    assert_eq!(world.receive(client, 6), "OK; QUEUED; QUEUED; QUEUED; QUEUED; [1 1 1 [late]]");
    let stored =
        world[FIELD].replica.execute(&[b"{own}k"], cellmesh_replica::Access::Read, Default::default(), |keys, _| {
            let mut dots = Vec::new();
            keys[0].scan(&[1], &mut |unit| {
                dots.push(unit.parts[0].versions[0].dot);
                std::ops::ControlFlow::Continue(())
            });
            dots
        });
    assert!(matches!(stored.unwrap().value[..], [early, late] if early < late));
}

#[test]
fn a_client_that_has_selected_another_database_touches_no_key_of_this_one() {
    let mut world = World::new();
    let replies = world.run_at("a", "SET k 0; SELECT 1; SET k 1; GET k; EVAL return 0; FLUSHDB; SELECT 0; GET k");
    assert_eq!(replies, "OK; -ERR; -ERR; -ERR; -ERR; -ERR; OK; 0");
}
