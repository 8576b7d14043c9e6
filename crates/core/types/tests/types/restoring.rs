//! `KEY.RESTORE`.

use crate::script::play;

#[test]
fn a_restored_key_loses_to_an_earlier_write_that_it_had_not_seen() {
    let cases = [
        ("SET k old", "string -1 old", "SET k new", "GET k = new"),
        ("INCRBY k 10", "string -1 10", "INCRBY k 3", "GET k = 13"),
        ("INCRBY k 10", "string -1 10", "SET k 100", "GET k = 100"),
        ("HSET k f 1 g 2", "hash -1 f 1 g 2", "HSET k g 3", "HGETALL k = [f, 1, g, 3]"),
        ("SADD k m", "set -1 m", "SADD k n", "SMEMBERS k = [m, n]"),
        ("ZADD k 1 m 2 n", "zset -1 m 1 n 2", "ZADD k 0 n", "ZRANGE k 0 -1 = [n, m]"),
        ("EDGE.ADD k x y 1 7", "graph -1 x y 1 7", "EDGE.ADD k x y 2 8", "EDGE.GET k x y = [2, 8]"),
        ("JSON.SET k $ [1]", "ReJSON-RL -1 [1]", "JSON.SET k $ [2]", "JSON.GET k = [2]"),
        ("JSON.SET k $ [1]", "ReJSON-RL -1 [1]", "JSON.ARRAPPEND k $ 2", "JSON.GET k = [1,2]"),
    ];
    for (first, saved, dark, read) in cases {
        play(&format!(
            "a: {first}; merge; b: {dark}; a: DEL k; a: KEY.RESTORE k NX {saved} = 1; merge; a: {read}; b: {read}"
        ));
    }
}

#[test]
fn restoring_changes_nothing_that_exists() {
    play("a: SET k live; a: KEY.RESTORE k NX string -1 old = 0; a: KEY.RESTORE k XX set -1 m = 0; a: GET k = live");
    play("a: HSET k f live; a: KEY.RESTORE k XX hash -1 f old g old = 1; a: HGETALL k = [f, live, g, old]");
    play("a: KEY.RESTORE k XX set -1 m = 0; a: KEY.RESTORE k NX set 1 m = 0; a: EXISTS k = 0");
}

#[test]
fn further_members_end_with_the_key() {
    play(
        "a: KEY.RESTORE k NX set 4000000000000 m = 1; a: KEY.RESTORE k XX set 4000000000000 n = 1; \
         a: KEY.READ k 0 WITHENDS = [set, 4000000000000, [0, [m, n]], []]",
    );
}

#[test]
fn bad_items_write_nothing() {
    let [mut cell, ..] = play("a: EXISTS k = 0");
    for bad in [
        "NX zset -1 m 1 n x",
        "NX hash -1 f",
        "NX graph -1 x y -1 1",
        "NX stock -1 5",
        "NX string -2 v",
        "XX string -1 v",
        "NX ReJSON-RL -1 {",
    ] {
        assert!(cell.run(&format!("KEY.RESTORE k {bad}")).contains("ERR"), "{bad}");
        assert_eq!(cell.run("EXISTS k"), "0", "{bad}");
    }
}
