//! Every command behind an overdue backlog: a plain write never waits, and all else is right or refused.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_types::Command;
use itertools::Itertools;

use crate::leaders::leader_among;
use crate::world::{CORES, Client, FIELD, World, core_besides};

const HOUR: Duration = Duration::from_secs(3600);

/// Calls of plain writes. `K` and `L` stand for keys.
const PLAIN: &str = "SET K v; SET K v EX 900; SET K nx KEEPTTL; SETEX K 900 v; PSETEX K 900000 v; MSET K v L v; MSETEX 1 K get EX 900; \
    INCR K; DECR K; INCRBY K 1; DECRBY K 1; INCRBYFLOAT K 1; INCREX K BYINT 2 EX 900; HSET K f v; HMSET K f v; HDEL K f; \
    HINCRBY K f 1; HINCRBYFLOAT K f 1; SADD K m; SREM K m; ZADD K 1 nx; ZADD K CH INCR 1 m; ZINCRBY K 1 m; ZREM K m; GEOADD K 1 1 m; \
    EDGE.ADD K a b 1; EDGE.DEL K a b; LPUSH K e; RPUSH K e; XADD K * f v; DEL K L; UNLINK K; EXPIRE K 900; PEXPIRE K 900000; \
    EXPIREAT K 9000000000; PEXPIREAT K 9000000000000; PERSIST K; JSON.SET K $ 1; JSON.SET K $.a[0] 1; JSON.MSET K $ 1; JSON.MERGE K $ 1; \
    JSON.NUMINCRBY K $ 1; JSON.ARRAPPEND K $ 1; JSON.ARRINSERT K $ 0 1; JSON.CLEAR K; JSON.DEL K; JSON.DEL K $.a; JSON.FORGET K $.*; \
    KEY.ADD K set -1 m; KEY.PUT K list a b; STOCK.ADD K 1; STOCK.TAKE K 1; STOCK.GIVE K a 1; STOCK.RECLAIM K a";

/// Calls that decide, and whose arguments matter for that or for finding their keys.
const DECIDING: &str = "SET K v NX; SET K v XX; SET K v GET; SET K v EX 900 IFEQ v; MSETEX 1 K v NX; ZADD K GT 1 m; ZADD K CH XX 1 m; \
    GEOADD K NX 1 1 m; JSON.SET K $ 1 NX; JSON.SET K $ 1 XX; APPEND K v; SETRANGE K 1 v; JSON.STRAPPEND K $ v; JSON.NUMMULTBY K $ 2; \
    JSON.TOGGLE K $; LMPOP 2 K L LEFT; ZMPOP 1 K MIN; BLMPOP 1 1 K LEFT; BZMPOP 1 1 K MIN; BLPOP K L 1; BRPOP K 1; BZPOPMIN K 1; \
    BZPOPMAX K 1; BLMOVE K L LEFT LEFT 1; BRPOPLPUSH K L 1; XADD K 9-9 f v; XADD K MAXLEN 1 * f v; XGROUP DESTROY K g; \
    XREADGROUP GROUP g c STREAMS K >; XREADGROUP GROUP g c BLOCK 1 STREAMS K >";

/// The same of those that only read, or write what they have read without deciding.
const READING: &str = "GETEX K; EXPIRE K 900 NX; PEXPIRE K 900000 GT; EXPIREAT K 9000000000 XX; PEXPIREAT K 9000000000000 LT; \
    INCREX K UBOUND 5; JSON.SET K $.a[?(@>1)] 1; JSON.MSET L $ 1 K $[?(@>1)] 1; JSON.DEL K $.a[0]; JSON.ARRTRIM K $ 0 0; COPY K L; \
    SUNIONSTORE L K; ZUNIONSTORE L 1 K; ZINTERSTORE L 1 K; ZDIFFSTORE L 1 K; ZREMRANGEBYRANK K 0 0; GEORADIUS K 1 1 1 km; \
    ZUNION 1 K; ZINTER 1 K; ZDIFF 1 K; ZINTERCARD 1 K; SINTERCARD 1 K; EDGE.PATH 1 K a b; XREAD STREAMS K 0; XINFO STREAM K";

fn calls(list: &str) -> Vec<String> {
    list.split(';').map(|call| call.trim().to_owned()).collect()
}

fn parsed(call: &str) -> (&'static Command, Vec<&[u8]>) {
    let args = call.split(' ').map(str::as_bytes).collect_vec();
    (Command::find(args[0]).expect(call), args)
}

/// Calls of all that is no plain write. A command that no list names is called with a key for each argument.
fn other_calls() -> Vec<String> {
    let listed = [PLAIN, DECIDING, READING].map(calls).concat();
    let listed = BTreeSet::from_iter(listed.iter().map(|call| parsed(call).0.name));
    let call = |it: &Command| it.name.to_owned() + &" K".repeat(it.arity.unsigned_abs() as usize - 1);
    let unlisted = Command::all().filter(|it| !listed.contains(it.name)).map(call);
    [DECIDING, READING].into_iter().flat_map(calls).chain(unlisted).collect()
}

fn with_keys(call: &str, number: usize) -> String {
    let word = |word: &str| if matches!(word, "K" | "L") { format!("{{own}}{word}{number}") } else { word.to_owned() };
    call.split(' ').map(word).join(" ")
}

/// Lets time pass in which no link between the ship and the core brings a backlog, nor a key unless it `fetches`.
pub fn pass_behind_backlogs(world: &mut World, time: Duration, fetches: bool) {
    use cellmesh_sim::SimLane::{Fetch, SyncBulk};
    let (ship, end) = (world.sim.index_of(&FIELD.into()), world.sim.now + time);
    while world.sim.now < end {
        for (from, to) in world.sim.links().filter(|(from, to)| ship == *from || ship == *to).collect_vec() {
            world.sim.hold_back(from, to, if fetches { &[SyncBulk] } else { &[SyncBulk, Fetch] }, end + HOUR);
        }
        world.step();
    }
}

/// The writer runs commands while the ship is dark. The ship has then been back for over a minute.
pub fn make_overdue(world: &mut World, writer: &str, commands: &str, fetches: bool) {
    world.cut(FIELD, &CORES);
    world.pass(Duration::from_secs(15));
    assert!(!world.run_at(writer, commands).contains("-ERR"));
    world.cut(FIELD, &[]);
    pass_behind_backlogs(world, Duration::from_secs(70), fetches);
}

/// Ways to send a call, each with the replies that come before its own.
const WAYS: [(&str, &str); 4] = [
    ("CALL", ""),
    ("MESH ONCE TOKEN CALL", ""),
    ("MULTI; CALL; EXEC", "OK; QUEUED; "),
    ("MULTI; CALL; MESH ONCE TOKEN EXEC", "OK; QUEUED; "),
];

/// Sends each call on a connection of its own, and gives the replies that have come after this long.
fn try_all(
    world: &mut World,
    connect: &dyn Fn(&mut World) -> Client,
    (way, before): (&str, &str),
    calls: &[String],
    time: Duration,
) -> Vec<(String, String)> {
    let mut send = |(number, call): (usize, &String)| {
        let (client, token) = (connect(world), format!("{number}@{}", world.sim.now.as_millis()));
        let request = way.replace("CALL", &with_keys(call, number)).replace("TOKEN", &token);
        world.send(client, &request);
        (request, client)
    };
    let clients = calls.iter().enumerate().map(&mut send).collect_vec();
    world.pass(time);
    let mut reply = |client| world.take(client).trim_start_matches(before).to_owned();
    clients.into_iter().map(|(request, client)| (request, reply(client))).collect()
}

/// Judges the whole table at a port, which lacks overdue writes of this cell and cannot fetch them.
fn judge_all(mut world: World, writer: &str, connect: &dyn Fn(&mut World) -> Client) {
    let (plain, others) = (calls(PLAIN), other_calls());
    let writes = (0..others.len()).map(|number| with_keys("SET K new", number)).join(";");
    make_overdue(&mut world, writer, &writes, false);
    let has_waited = |(_, reply): &(String, String)| ["", "-BEHIND", "-UNCERTAIN"].contains(&&**reply);
    for way in WAYS {
        let mut replies = try_all(&mut world, connect, way, &others, Duration::from_secs(12));
        replies.retain(|(_, reply)| reply != "-BEHIND");
        assert_eq!(replies, [], "these went by an old value");
    }
    for way in WAYS {
        // A take may ask other cells for stock.
        let mut replies = try_all(&mut world, connect, way, &plain, Duration::from_millis(500));
        replies.retain(|it| has_waited(it) && !it.0.contains("STOCK.TAKE") && !it.0.contains("STOCK.GIVE"));
        assert_eq!(replies, [], "these plain writes waited");
    }
    for (way, before) in WAYS {
        let way = (&*format!("MESH READS LOCAL; {way}"), &*format!("OK; {before}"));
        let mut replies = try_all(&mut world, connect, way, &others, Duration::from_secs(2));
        replies.retain(has_waited);
        assert_eq!(replies, [], "these waited under LOCAL");
    }
}

#[test]
fn the_writes_that_decide_are_those_whose_result_a_merge_would_lose() {
    let decides = |call: &String| {
        let (command, args) = parsed(call);
        command.decides(&args) && !command.only_appends(&args)
    };
    assert_eq!(calls(DECIDING).into_iter().find(|call| !decides(call)), None);
    assert_eq!([PLAIN, READING].into_iter().flat_map(calls).find(decides), None);
}

#[test]
fn every_command_keeps_the_rule_at_each_home() {
    for home in World::meshed(2).homes("{own}") {
        judge_all(World::meshed(2), FIELD, &|world| world.connect(home));
    }
}

#[test]
fn every_command_keeps_the_rule_when_it_is_forwarded() {
    let world = World::meshed(2);
    let other = core_besides(world.homes("{own}"));
    judge_all(world, FIELD, &|world| world.connect(other));
}

#[test]
fn every_command_keeps_the_rule_on_the_cluster_port() {
    let mut world = World::meshed(2);
    let leader = leader_among(&mut world, &CORES, "{own}");
    judge_all(world, FIELD, &|world| world.connect_to_cluster_port(leader));
}

#[test]
fn every_command_keeps_the_rule_at_a_field_cell() {
    let world = World::meshed(2);
    let [home, _] = world.homes("{own}");
    judge_all(world, home, &|world| world.connect(FIELD));
}

#[test]
fn what_the_link_can_bring_is_read_decided_on_and_kept() {
    let homes @ [first, second] = World::meshed(2).homes("{own}");
    for (writer, cell) in [(FIELD, first), (FIELD, second), (FIELD, core_besides(homes)), (first, FIELD)] {
        let mut world = World::meshed(2);
        world.run_at(FIELD, "MSET {own}a old {own}b old {own}c old {own}d old {own}e old; RPUSH {own}q 1 2 3");
        world.pass(Duration::from_secs(2));
        let writes = "DEL {own}a {own}b; MSET {own}c new {own}d new {own}e new; LPOP {own}q; SADD {own}s x";
        make_overdue(&mut world, writer, writes, true);
        let calls = "GETEX {own}a; SET {own}b v NX; MESH ONCE t GETDEL {own}c; APPEND {own}d er; COPY {own}e {own}f; \
            BLPOP {own}q 1; SUNIONSTORE {own}t {own}s";
        assert_eq!(world.run_at(cell, calls), "nil; OK; new; 5; 1; [{own}q 2]; 1", "at {cell}");
        world.cut(FIELD, &CORES);
        world.pass(Duration::from_secs(15));
        world.cut(FIELD, &[]);
        world.pass(Duration::from_secs(30));
        for cell in [first, second, FIELD] {
            let reads = "MESH READS LOCAL; MGET {own}a {own}b {own}c {own}d {own}f; LRANGE {own}q 0 -1";
            assert_eq!(world.run_at(cell, reads), "OK; [nil v nil newer new]; [3]");
        }
    }
}

#[test]
fn a_run_of_writes_to_one_key_a_watch_and_a_script_wait_too() {
    let mut world = World::meshed(2);
    let [home, _] = world.homes("{own}");
    make_overdue(&mut world, home, "SET {own}k 5", false);
    let run = "INCR {own}k; INCR {own}k; INCR {own}k; GETEX {own}k; GETEX {own}k";
    assert_eq!(world.run_at(FIELD, run), "1; 2; 3; -BEHIND; -BEHIND");
    assert_eq!(world.run_at(FIELD, "WATCH {own}k"), "-BEHIND");
    assert_eq!(world.run_at(FIELD, "MESH ONCE t EVAL return(1) 1 {own}k"), "-BEHIND");
}

#[test]
fn a_write_that_has_become_overdue_since_a_watch_trips_it() {
    let [home, _] = World::meshed(2).homes("{own}");
    for (writer, cell) in [(FIELD, home), (home, FIELD)] {
        let mut world = World::meshed(2);
        let client = world.connect(cell);
        assert_eq!(world.run(client, "WATCH {own}k"), "OK");
        make_overdue(&mut world, writer, "SET {own}k 5", true);
        assert_eq!(world.run(client, "MULTI; SET {own}other 1; EXEC"), "OK; QUEUED; nil", "at {cell}");
    }
}

#[test]
fn a_tokens_repeat_gets_its_reply_while_its_key_is_overdue() {
    let homes @ [first, second] = World::meshed(2).homes("{own}");
    for (writer, cell) in [(FIELD, first), (FIELD, second), (FIELD, core_besides(homes)), (first, FIELD)] {
        let mut world = World::meshed(2);
        let writes = "MESH ONCE t APPEND {own}k a; MULTI; APPEND {own}k b; GET {own}k; MESH ONCE u EXEC";
        let replies = world.run_at(cell, writes);
        make_overdue(&mut world, writer, "SET {own}k new", false);
        assert_eq!(world.run_at(cell, writes), replies, "at {cell}");
    }
}

#[test]
fn linked_depots_lose_no_append() {
    let mut world = World::meshed(3);
    let clients = CORES.map(|cell| world.connect(cell));
    clients.into_iter().for_each(|client| world.send(client, &["APPEND log x"; 20].join(";")));
    clients.into_iter().for_each(|client| assert!(!world.receive(client, 20).contains('-')));
    world.pass(Duration::from_secs(2));
    assert_eq!(CORES.map(|cell| world.run_at(cell, "STRLEN log")), ["60"; 3]);
}

/// Keys that are merged one by one shatter their range, whose other keys are then told of the leader's writes only now and then.
#[test]
fn a_pop_that_passes_over_an_empty_key_is_confirmed_at_once_after_many_fetches() {
    let homes @ [first, second] = World::meshed(2).homes("{own}");
    for cell in [first, second, core_besides(homes)] {
        let mut world = World::meshed(2);
        let pushes = (0..70).map(|number| format!("RPUSH {{own}}q{number} d e")).join(";");
        make_overdue(&mut world, FIELD, &pushes, true);
        for number in 0..70 {
            if number >= 60 {
                homes.into_iter().for_each(|home| world.hold_fetches(FIELD, home, Duration::from_millis(2400)));
            }
            let pop = format!("LMPOP 2 {{own}}empty{number} {{own}}q{number} LEFT");
            assert_eq!(world.run_at(cell, &pop), format!("[{{own}}q{number} [d]]"), "at {cell}");
            // Each was confirmed, so both homes have it.
            for home in homes {
                let length = format!("MESH READS LOCAL; LRANGE {{own}}q{number} 0 -1");
                assert_eq!(world.run_at(home, &length), "OK; [e]", "at {home}");
            }
        }
    }
}
