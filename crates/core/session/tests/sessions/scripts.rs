//! What a script gets from its cell: the time, random numbers, and its own text under a token.

mod found_keys;

use std::time::Duration;

use cellmesh_sim::TaskKind;
use itertools::Itertools;

use crate::world::{CORES, FIELD, World};

#[test]
fn no_two_scripts_at_a_cell_get_the_same_time() {
    let mut world = World::new();
    let add = r#"EVAL "return redis.call('SADD', KEYS[1], table.concat(redis.call('TIME'), '.'))" 1 {own}times"#;
    world.run_at(FIELD, &format!("{}; MULTI; {add}; {add}; EXEC", [add; 50].join(";")));
    assert_eq!(world.run_at(FIELD, "SCARD {own}times"), "52");
}

#[test]
fn each_call_draws_its_own_random_numbers_and_may_name_a_key_by_them() {
    let mut world = World::meshed(3);
    let make = r#"EVAL "local key = KEYS[1] .. math.random(2e9) redis.call('SET', key, 1) return key" 1 {own}job"#;
    let keys = [FIELD, FIELD, CORES[0], CORES[1]].map(|cell| world.run_at(cell, make));
    assert!(keys.iter().all_unique(), "{keys:?}");
    world.pass(Duration::from_secs(2));
    assert_eq!(world.run_at(FIELD, &format!("EXISTS {}", keys.join(" "))), "4");
}

#[test]
fn a_tokens_repeat_gets_its_first_reply_though_the_cell_has_forgotten_its_scripts() {
    for key in ["{own}n", "{far}n"] {
        let mut world = World::new();
        let digest = world.run_at(FIELD, r#"SCRIPT LOAD "return redis.call('INCR', KEYS[1])""#);
        let call = |token| format!("MESH ONCE {token} EVALSHA {digest} 1 {key}");
        assert_eq!(world.run_at(FIELD, &call("old")), "1");
        world.restart(FIELD);
        assert_eq!([call("old"), call("new")].map(|it| world.run_at(FIELD, &it)), ["1", "-NOSCRIPT"]);
        assert_eq!(world.run_at(FIELD, &format!("{} other; GET {key}", call("old"))), "-ERR; 1");
    }
}

#[test]
fn wait_follows_a_script_that_declares_no_key() {
    let mut world = World::meshed(3);
    assert_eq!(world.run_at(CORES[0], "SET earlier 1; WAIT 2 0"), "OK; 2");
    world.cut(CORES[0], &[CORES[1], CORES[2], FIELD]);
    world.pass(Duration::from_secs(15));
    let replies = world.run_at(CORES[0], r#"EVAL "return redis.call('SET', 'k', 1)" 0; WAIT 2 100; WAIT 2 100 OWN"#);
    assert_eq!(replies, "OK; 0; 0");
}

#[test]
fn a_script_whose_home_has_died_is_not_sent_on_to_the_next() {
    for (read, due) in [("GET k", "nil"), (r#"EVAL_RO "return 1" 1 k"#, "-BEHIND")] {
        let mut world = World::new();
        let ([first, _], client) = (world.homes("k"), world.connect(FIELD));
        assert_eq!(world.run(client, "GET k"), "nil");
        world.hold(first, TaskKind::Home, true);
        world.send(client, read);
        world.pass(Duration::from_millis(100));
        world.crash(first);
        assert_eq!(world.receive(client, 1), due);
    }
}

#[test]
fn a_transactions_repeat_gets_its_first_reply_though_the_cell_has_forgotten_its_scripts() {
    for (key, (rest, first)) in itertools::iproduct!(["{own}n", "{far}n"], [("GET", "[1 1]"), ("INCR", "[1 2]")]) {
        let mut world = World::new();
        let load = r#"SCRIPT LOAD "return redis.call('INCR', KEYS[1])""#;
        let digest = world.run_at(FIELD, load);
        let run = |world: &mut World, token: &str| {
            let steps = format!("MULTI; EVALSHA {digest} 1 {key}{token}; {rest} {key}{token}; MESH ONCE {token} EXEC");
            world.run_at(FIELD, &steps).replace("OK; QUEUED; QUEUED; ", "")
        };
        assert_eq!(run(&mut world, "old"), first);
        world.restart(FIELD);
        assert_eq!(run(&mut world, "old"), first);
        assert!(run(&mut world, "new").contains("-NOSCRIPT"));
        world.run_at(FIELD, load);
        assert_eq!(["old", "new"].map(|token| run(&mut world, token)), [first; 2]);
    }
}

#[test]
fn a_script_can_name_a_key_by_the_time() {
    let mut world = World::new();
    world[FIELD].surroundings.turn_clock.lock().0 = Duration::from_millis(5);
    let script = r#"EVAL "return redis.call('INCR', KEYS[1] .. table.concat(redis.call('TIME')))" 1 {own}"#;
    assert_eq!(
        world.run_at(FIELD, &format!("{script}; MULTI; {script}; {script}; EXEC")),
        "1; OK; QUEUED; QUEUED; [1 1]"
    );
}

#[test]
fn a_message_does_not_overtake_the_write_of_a_transaction_or_script() {
    let read = format!("MGET {}", (0..2000).map(|number| format!("{{own}}{number}")).join(" "));
    let (set, publish) = ("redis.call('SET', '{own}k', 'new')", "redis.call('PUBLISH', 'news', 'k')");
    let publishers = [
        "MULTI; SET {own}k new; PUBLISH news k; MESH ONCE t EXEC".to_owned(),
        format!(r#"MESH ONCE t EVAL "{set} {publish}" 1 {{own}}k"#),
        format!(r#"EVAL "{set} {publish}" 1 {{own}}"#),
        format!(r#"EVAL "{set}" 1 {{own}}; PUBLISH news k"#),
        format!("MULTI; SET {{own}}k new; {read}; PUBLISH news k; EXEC"),
        format!("MULTI; SET {{own}}k new; {read}; EXEC; PUBLISH news k"),
    ];
    let overtaken = itertools::iproduct!(0..publishers.len(), CORES).filter(|&(index, cell)| {
        let mut world = World::new();
        let [listener, reader] = [(); 2].map(|()| world.connect(FIELD));
        world.run(listener, "SUBSCRIBE news");
        world.run_at(cell, &publishers[index]);
        assert_eq!(world.receive(listener, 1), "[message news k]");
        world.send(reader, "GET {own}k");
        world.pass(Duration::from_millis(500));
        world.homes("{own}").into_iter().for_each(|home| world.replicate(home, FIELD));
        world.receive(reader, 1) != "new"
    });
    assert_eq!(overtaken.collect_vec(), []);
}

#[test]
fn a_script_keeps_only_so_many_of_its_calls_for_a_fetch_of_stock() {
    let mut world = World::meshed(3);
    let takes = |key_bytes: usize, amount: &str| {
        format!(
            "EVAL \"local key, amount, last = KEYS[1] .. string.rep('k', {key_bytes}), {amount} \
             for i = 1, 10000 do last = redis.pcall('STOCK.TAKE', key, amount) end return last\" 1 {{own}}"
        )
    };
    let scripts = [takes(1, "1"), takes(1, "string.rep('9', 900)"), takes(900, "1")];
    assert_eq!(scripts.map(|script| world.run_at(FIELD, &script)), ["-SHORT", "-ERR", "-OOM"]);
}
