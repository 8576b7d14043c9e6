//! Random commands on one cell get the replies that Valkey gives.
//!
//! The usual run replays a transcript that was recorded from Valkey 9.1. With `valkey-server` on the path,
//! `cargo test -p cellmesh-types valkey -- --ignored` compares far more commands in both protocols, and records the
//! transcript anew.

use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::testing::{Cell, cells, show};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::reference::{Reference, as_read, expand};

const TRANSCRIPT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/types/valkey-transcript.txt");
const SEPARATOR: &str = " => ";

/// Each `$word` is drawn from [`WORDS`], and `a|b` is one of the two. `~` marks a reply whose order is free.
const TEMPLATES: &[&str] = &[
    "get|strlen|getdel|incr|decr $string",
    "set $string $value",
    "set $string $value $set_option $set_option",
    "setnx|getset|append|delifeq $string $value",
    "getex $string $set_option",
    "setex|psetex $string 0|-1|x $value",
    "getrange|substr $string $index $index",
    "setrange $string $index $value",
    "mget $string $key",
    "mset|msetnx $string $value $string $value",
    "incrby|decrby $string $integer",
    "incrbyfloat $string $float",
    "del|unlink|exists|touch $key $key",
    "type|persist|expiretime|pexpiretime $key",
    "expireat|pexpireat $key $time |nx|xx|gt|lt |||xx|gt|soon",
    "expire|pexpire $key 0|-5|x|9223372036854775807",
    "rename|renamenx $key $key",
    "copy $key $key ||replace|x",
    "hset|hmset $hash $member $value $member $value",
    "hset|hsetnx $hash $member $value",
    "hget|hexists|hstrlen|hdel $hash $member",
    "hmget|hdel $hash $member $member",
    "~hgetall|hkeys|hvals|hlen $hash",
    "hincrby $hash $member $integer",
    "hincrbyfloat $hash $member $float",
    "~hrandfield $hash 100|0|x |withvalues|x",
    "~hscan $hash 0|0|0|x $scan_option",
    "sadd|sadd|srem|smismember $set $member $member",
    "sismember $set $member",
    "~smembers|scard $set",
    "smove $set $set $member",
    "~sunion|sinter|sdiff $set $set",
    "sunionstore|sinterstore|sdiffstore $set $set $set",
    "sintercard 0|1|2|2|2|3 $set $set |limit,1|limit,0|limit,-1",
    "~spop|srandmember $set 100|0|x",
    "~sscan $set 0 $scan_option",
    "zadd $ranked $float $member $float $member",
    "zadd $ranked $add_option $add_option $float $member",
    "zincrby $ranked $float $member",
    "zrem|zmscore $ranked $member $member",
    "zscore|zrank|zrevrank $ranked $member ||withscore",
    "zcard|zpopmin|zpopmax $ranked",
    "zpopmin|zpopmax $ranked $index",
    "zmpop 0|1|2|2|2 $ranked $ranked min|max |count,2|count,0|count",
    "zrange|zrevrange $ranked $index $index |rev|limit,1,-1|limit,0,1 |withscores",
    "zrange $ranked $bound $bound byscore |rev $limit |withscores",
    "zrangebyscore|zrevrangebyscore $ranked $bound $bound $limit |withscores",
    "zrangestore $ranked $ranked $bound $bound byscore |rev $limit",
    "zcount|zcount|zremrangebyscore $ranked $bound $bound",
    "zremrangebyrank $ranked $index $index",
    "zunion|zinter|zdiff 0|2|2|2|2 $ranked $key $combine_option withscores",
    "zunionstore|zinterstore|zdiffstore $ranked 0|2|2|2|2 $ranked $key $combine_option",
    "zintercard 2 $ranked $key |limit,1|weights,1,2",
    "~zrandmember $ranked 100|0 |withscores",
    "zscan $ranked 0 $scan_option",
    "lpush|rpush|lpush|rpush|lpushx|rpushx $list $member |$member |$member",
    "lpop|rpop|llen $list ||$index",
    "lindex $list $index",
    "lrange|lrange|lrange|ltrim $list $index $index",
    "lset|lrem $list $index $member",
    "linsert $list before|after|after|x $member $member",
    "lpos $list $member |rank,$index |count,$index |maxlen,$index",
    "lmove $list $list left|right|x left|right",
    "rpoplpush $list $list",
    "lmpop 0|1|2|2|2 $list $list left|right |count,2|count,0|count",
    "xadd $stream ||||||nomkstream|$trim $new_id $member $value",
    "xadd $stream $new_id $member $value",
    "xtrim $stream $trim",
    "xdel $stream $id |$id",
    "xlen $stream",
    // It has no groups. Below a lowered id, they would be given what Valkey skips.
    "xsetid lowered $id ||entriesadded,9|entriesadded,1 ||maxdeletedid,$id",
    "xadd lowered maxlen 0|2 $new_id $member $value",
    "xrange|xrevrange $stream $end $end ||count,$index",
    "xread ||count,1 streams $stream $stream $id|$|+ $id|+|>",
    "xgroup create|create|setid $stream $group 0|0|$|$id ||mkstream|entriesread,1",
    "xgroup createconsumer|delconsumer|createconsumer|destroy|x $stream $group $consumer|$consumer|",
    "xreadgroup group $group $consumer |count,1|count,1|noack streams $stream >|>|>|0|$id",
    "xack $stream $group $id $id",
    "xpending $stream $group",
    "xclaim $stream $group $consumer 0|0|9999999 $id $id ||force|x |justid",
    "xautoclaim $stream $group $consumer 0|0|9999999 $end |count,1|count,0 |justid",
    "xinfo groups $stream",
    "hgetdel $hash fields 2|2|2|1|0|x $member $member",
    "msetex 2|2|2|1|0|3 $string $value $string $value $set_option $set_option",
    "geoadd $places |||nx|xx|ch $point $member $point $member",
    "geodist $places $member $member |km|mi|x",
    "geohash $places $member $member",
    "~geosearch $places fromlonlat,$point|frommember,$member $area |withdist |withhash |count,9|count,0|any",
    "~georadius|georadius_ro $places $point 0|90|700|30000|-1 km |withdist|store,found|storedist,found",
    "~georadiusbymember $places $member 90|700 mi |withdist",
    "geosearchstore found $places fromlonlat,$point $area |withdist",
    "zadd lex 0 $member 0 $member",
    "zrangebylex|zrevrangebylex lex $lex $lex $limit",
    "zrange lex $lex $lex bylex |rev $limit |||withscores",
    "zlexcount|zlexcount|zremrangebylex lex $lex $lex",
];

/// A comma stands for a space.
const WORDS: &[(&str, &str)] = &[
    ("$string", "s1|s1|s2|s2|$key"),
    ("$hash", "h1|h1|h1|h2|$key"),
    ("$set", "t1|t1|t2|t2|$key"),
    ("$ranked", "z1|z1|z1|z2|z2|$key"),
    ("$list", "l1|l1|l1|l2|l2|$key"),
    ("$stream", "x1|x1|x1|x1|x1|x2|$key"),
    ("$key", "s1|s2|h1|h2|t1|t2|z1|z2|l2|x2|k"),
    ("$id", "0|1|1-1|1-2|2|2-1|3|3-1|3-2|3-3|3-4|3-5|3-6|3-7|3-8|3-9|3-12|3-20|x"),
    ("$new_id", "1-*|2-*|3-*|3-*|$id"),
    ("$end", "-|-|+|+|$id|(1|(3-1|(-"),
    ("$trim", "maxlen,9|maxlen,9|maxlen,=,$index|minid,$id|maxlen,~,3|maxlen,9,limit,1"),
    ("$places", "p1|p1|p1|p2|lowered"),
    ("$point", "39.67,-4.04|40.9,-2.27|39.64,-0.45|34.84,-19.83|179.9,70|-179.9,70.2|0,0|0,86"),
    ("$area", "byradius,250,km|byradius,0,m|bybox,300,900,km|bybox,9000,9000,mi|byradius,x,m"),
    ("$group", "g|g|g|h"),
    ("$consumer", "amina|juma"),
    ("$member", "a|b|c|d|e|ab|a-member-whose-name-is-rather-long"),
    ("$value", "abc|$integer|$integer|$float|a-value-that-is-rather-long"),
    ("$integer", "0|1|-1|7|-300|007|+1|1.0|9223372036854775807|-9223372036854775808|9223372036854775808"),
    ("$float", "0|1|2|3|-1|0.1|0.2|-2.5|5000.1|1e3|1e17|3e22|1.5e-7|.5|1e300|inf|-inf|nan|x|1e5000"),
    ("$index", "0|0|1|2|5|-1|-1|-2|-100|100|x"),
    ("$time", "4000000000|4000000001|4000000000499|4000000000500|1|-1|x"),
    ("$bound", "-inf|-inf|+inf|+inf|0|1|(1|2|(3|0.1|(inf|x"),
    ("$lex", "-|-|+|+|[a|(a|[ab|(c|[e|[|x"),
    ("$limit", "||limit,0,2|limit,1,-1|limit,-1,2|limit,2,0|limit,1"),
    ("$set_option", "||nx|xx|get|keepttl|persist|ifeq,$value|exat,$time|pxat,$time|ex,0|px"),
    ("$add_option", "||nx|xx|gt|lt|ch|incr"),
    ("$scan_option", "|match,a*|match,[b-d]|count,100|count,0|novalues|noscores|x"),
    ("$combine_option", "|||weights,2,0.5|weights,1|weights,x,1|aggregate,min|aggregate,max|aggregate,x"),
];

/// A command line, which starts with `~` if the order of its reply is free. Now and then it lacks its last word.
fn random_line(random: &mut StdRng) -> String {
    let template = TEMPLATES.choose(random).unwrap();
    let (marker, template) = template.split_at(usize::from(template.starts_with('~')));
    let mut words = Vec::new();
    expand(template, WORDS, random, &mut words);
    if marker.is_empty() && random.random_ratio(1, 50) {
        words.pop();
    }
    format!("{marker}{}", words.join(" "))
}

fn words(line: &str) -> Vec<&[u8]> {
    line.trim_start_matches('~').split(' ').map(str::as_bytes).collect()
}

fn sort(reply: &mut Reply) {
    match reply {
        Reply::Array(items) | Reply::Set(items) => {
            items.iter_mut().for_each(sort);
            items.sort_by_cached_key(show);
        }
        Reply::Map(pairs) => pairs.sort_by_cached_key(|(name, _)| show(name)),
        _ => {}
    }
}

fn comparable(line: &str, mut reply: Reply) -> Reply {
    if line.starts_with('~') {
        sort(&mut reply);
    }
    reply
}

fn ask_cell(cell: &mut Cell, line: &str, protocol: Protocol) -> Reply {
    comparable(line, as_read(&cell.call(&words(line)), protocol))
}

#[test]
fn replies_match_the_recorded_transcript() {
    let [mut cell] = cells();
    for (number, row) in include_str!("valkey-transcript.txt").lines().enumerate() {
        let (line, expected) = row.split_once(SEPARATOR).unwrap();
        assert_eq!(
            format!("{:?}", show(&ask_cell(&mut cell, line, Protocol::Resp2))),
            expected,
            "row {number}: {line}"
        );
    }
}

#[test]
#[ignore = "needs valkey-server 9.1 on x86-64"]
fn replies_match_a_live_valkey() {
    let mut valkey = Reference::start("valkey-server", &["--port", "0", "--save", ""]);
    let mut differences = Vec::new();
    for seed in 0..400 {
        let (protocol, hello) = [(Protocol::Resp2, "hello 2"), (Protocol::Resp3, "hello 3")][seed as usize % 2];
        valkey.ask(&words(hello));
        valkey.ask(&words("flushall"));
        let ([mut cell], mut random, mut transcript) = (cells(), StdRng::seed_from_u64(seed), String::new());
        for _ in 0..2_500 {
            let line = random_line(&mut random);
            let (ours, theirs) = (ask_cell(&mut cell, &line, protocol), comparable(&line, valkey.ask(&words(&line))));
            transcript += &format!("{line}{SEPARATOR}{:?}\n", show(&theirs));
            if ours != theirs {
                differences.push(format!("seed {seed}: {line}: {} here, {} in Valkey", show(&ours), show(&theirs)));
                break;
            }
        }
        if seed == 0 {
            std::fs::write(TRANSCRIPT_PATH, transcript).unwrap();
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
