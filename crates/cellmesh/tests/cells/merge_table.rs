//! Each row of the merge table, on real cells that are cut off from each other while they write.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::start;

const A: &str = "field-1";
const B: &str = "field-2";
const C: &str = "core-1";

/// One case. `K` in a command stands for the row's own key.
struct Row {
    name: &'static str,
    /// Run at the core, and seen by all.
    before: &'static [&'static str],
    /// Run in this order, with no cell hearing of another's.
    apart: &'static [(&'static str, &'static str)],
    /// Reads, and what they give at every cell afterwards.
    after: &'static [(&'static str, &'static str)],
    /// Text in `MESH CONFLICTS`, or `None` if that lists nothing.
    conflict: Option<&'static str>,
}

const ROW: Row = Row { name: "", before: &[], apart: &[], after: &[], conflict: None };

#[rustfmt::skip]
const ROWS: &[Row] = &[
    Row { name: "increments", before: &["SET K 10"], apart: &[(A, "INCRBY K 1"), (B, "INCRBY K 2"), (C, "DECRBY K 4")], after: &[("GET K", "9")], ..ROW },
    Row { name: "hash-increments", apart: &[(A, "HINCRBY K f 1"), (B, "HINCRBY K f 2")], after: &[("HGET K f", "3")], ..ROW },
    Row { name: "score-increments", before: &["ZADD K 1 m"], apart: &[(A, "ZINCRBY K 2 m"), (B, "ZINCRBY K 0.5 m")], after: &[("ZSCORE K m", "3.5")], ..ROW },
    Row { name: "json-increments", before: &[r#"JSON.SET K $ {"n":1}"#], apart: &[(A, "JSON.NUMINCRBY K $.n 2"), (B, "JSON.NUMINCRBY K $.n 4")], after: &[("JSON.GET K", r#"{"n":7}"#)], ..ROW },
    Row { name: "delete-and-increment", before: &["INCRBY K 10"], apart: &[(A, "DEL K"), (B, "INCRBY K 3")], after: &[("GET K", "3")], ..ROW },
    Row { name: "two-deletes-and-increment", before: &["INCRBY K 10"], apart: &[(A, "DEL K"), (B, "DEL K"), (C, "INCRBY K 3")], after: &[("GET K", "3")], ..ROW },
    Row { name: "set-and-decrement", before: &["INCRBY K 10"], apart: &[(A, "SET K 100"), (C, "DECRBY K 3")], after: &[("GET K", "97")], ..ROW },
    Row { name: "two-sets-with-decrements", apart: &[(A, "SET K 100"), (A, "DECRBY K 1"), (B, "SET K 90"), (B, "DECRBY K 2")], after: &[("GET K", "87")], conflict: Some("100"), ..ROW },
    Row { name: "zadd-and-zincrby", before: &["ZADD K 10 m"], apart: &[(A, "ZINCRBY K 3 m"), (B, "ZADD K 100 m")], after: &[("ZSCORE K m", "103")], ..ROW },
    Row { name: "two-sets", apart: &[(B, "SET K earlier"), (A, "SET K later")], after: &[("GET K", "later")], conflict: Some("earlier"), ..ROW },
    Row { name: "one-field", apart: &[(A, "HSET K f earlier"), (B, "HSET K f later")], after: &[("HGET K f", "later")], conflict: Some("earlier"), ..ROW },
    Row { name: "one-score", apart: &[(A, "ZADD K 777 m"), (B, "ZADD K 2 m")], after: &[("ZSCORE K m", "2")], conflict: Some("777"), ..ROW },
    Row { name: "one-edge", apart: &[(A, "EDGE.ADD K x y 777"), (B, "EDGE.ADD K x y 2")], after: &[("EDGE.GET K x y", "[2, nil]"), ("EDGE.IN K y", "[[x, 2]]")], conflict: Some("777"), ..ROW },
    Row { name: "one-path", before: &[r#"JSON.SET K $ {"a":0}"#], apart: &[(A, "JSON.SET K $.a 777"), (B, "JSON.SET K $.a 2")], after: &[("JSON.GET K", r#"{"a":2}"#)], conflict: Some("777") },
    Row { name: "a-write-that-saw-another", before: &["SET K first"], apart: &[(A, "SET K second")], after: &[("GET K", "second")], ..ROW },
    Row { name: "different-fields", apart: &[(A, "HSET K a 1"), (B, "HSET K b 2")], after: &[("HMGET K a b", "[1, 2]"), ("HLEN K", "2")], ..ROW },
    Row { name: "different-members", apart: &[(A, "ZADD K 2 a"), (B, "ZADD K 1 b")], after: &[("ZRANGE K 0 -1", "[b, a]")], ..ROW },
    Row { name: "different-edges", apart: &[(A, "EDGE.ADD K x y 1"), (B, "EDGE.ADD K y z 2")], after: &[("EDGE.PATH 1 K x z", "[3, [x, y, z]]")], ..ROW },
    Row { name: "different-paths", before: &[r#"JSON.SET K $ {"a":0,"b":0}"#], apart: &[(A, "JSON.SET K $.a 1"), (B, "JSON.SET K $.b 2")], after: &[("JSON.GET K", r#"{"a":1,"b":2}"#)], ..ROW },
    Row { name: "sadd-and-srem", before: &["SADD K m"], apart: &[(A, "SADD K m"), (B, "SREM K m")], after: &[("SMEMBERS K", "[m]")], ..ROW },
    Row { name: "hset-and-hdel", before: &["HSET K f v"], apart: &[(A, "HSET K f v"), (B, "HDEL K f")], after: &[("HGET K f", "v")], ..ROW },
    Row { name: "zadd-and-zrem", before: &["ZADD K 1 m"], apart: &[(A, "ZADD K 1 m"), (B, "ZREM K m")], after: &[("ZSCORE K m", "1")], ..ROW },
    Row { name: "edge-add-and-del", before: &["EDGE.ADD K x y 1"], apart: &[(A, "EDGE.ADD K x y 1"), (B, "EDGE.DEL K x y")], after: &[("EDGE.COUNT K", "1")], ..ROW },
    Row { name: "del-and-member", before: &["SADD K a b"], apart: &[(A, "SADD K c"), (B, "DEL K")], after: &[("SMEMBERS K", "[c]")], ..ROW },
    Row { name: "del-and-field", before: &["HSET K a 1 b 2"], apart: &[(A, "HSET K b 3"), (B, "DEL K")], after: &[("HGETALL K", "[b, 3]")], ..ROW },
    Row { name: "del-and-path", before: &[r#"JSON.SET K $ {"a":1,"b":2}"#], apart: &[(A, "JSON.SET K $.b 3"), (B, "DEL K")], after: &[("JSON.GET K", r#"{"b":3}"#)], ..ROW },
    Row { name: "new-document-and-path", before: &[r#"JSON.SET K $ {"a":1,"b":2}"#], apart: &[(A, "JSON.SET K $.b 3"), (B, r#"JSON.SET K $ {"b":777,"c":4}"#)], after: &[("JSON.GET K", r#"{"b":3,"c":4}"#)], conflict: Some("777") },
    Row { name: "path-no-longer-fits", before: &[r#"JSON.SET K $ {"a":{"b":1}}"#], apart: &[(A, "JSON.SET K $.a.b 777"), (B, r#"JSON.SET K $ {"a":5}"#)], after: &[("JSON.GET K", r#"{"a":5}"#)], conflict: Some("777") },
    Row { name: "two-expiries", before: &["SET K v"], apart: &[(A, "EXPIREAT K 4000000000"), (B, "PEXPIRE K 1")], after: &[("GET K", "v"), ("EXPIRETIME K", "4000000000")], ..ROW },
    Row { name: "expire-and-persist", before: &["SET K v EX 1000"], apart: &[(A, "PERSIST K"), (B, "PEXPIRE K 1")], after: &[("GET K", "v"), ("TTL K", "-1")], ..ROW },
    Row { name: "expire-and-write", before: &["SADD K old"], apart: &[(A, "SADD K new"), (B, "PEXPIRE K 1")], after: &[("SMEMBERS K", "[new]")], ..ROW },
    Row { name: "two-appends", before: &["JSON.SET K $ [1]"], apart: &[(A, "JSON.ARRAPPEND K $ 2"), (B, "JSON.ARRAPPEND K $ 3")], after: &[("JSON.GET K $[0]", "[1]"), ("JSON.GET K $[?(@==2)]", "[2]"), ("JSON.GET K $[?(@==3)]", "[3]"), ("JSON.ARRLEN K $", "[3]")], ..ROW },
    Row { name: "new-document-and-append", before: &[r#"JSON.SET K $ {"a":[1]}"#], apart: &[(A, "JSON.ARRAPPEND K $.a 2"), (B, r#"JSON.SET K $ {"a":[7,8]}"#)], after: &[("JSON.GET K", r#"{"a":[7,8,2]}"#)], ..ROW },
    Row { name: "append-to-no-array", before: &[r#"JSON.SET K $ {"a":[1]}"#], apart: &[(A, "JSON.ARRAPPEND K $.a 777"), (B, r#"JSON.SET K $ {"b":1}"#)], after: &[("JSON.GET K", r#"{"b":1}"#)], conflict: Some("777") },
    Row { name: "pop-and-edit", before: &[r#"JSON.SET K $ [{"n":1},{"n":2}]"#], apart: &[(A, "JSON.SET K $[0].n 777"), (B, "JSON.ARRPOP K $ 0")], after: &[("JSON.GET K", r#"[{"n":2}]"#)], conflict: Some("777") },
    Row { name: "new-document-and-element-edit", before: &[r#"JSON.SET K $ [{"n":1}]"#], apart: &[(A, "JSON.SET K $[0].n 777"), (B, r#"JSON.SET K $ [{"n":5}]"#)], after: &[("JSON.GET K", r#"[{"n":5}]"#)], conflict: Some("777") },
    Row { name: "object-deleted-and-written", before: &[r#"JSON.SET K $ {"o":{"a":1,"b":2}}"#], apart: &[(A, "JSON.SET K $.o.b 3"), (B, "JSON.DEL K $.o")], after: &[("JSON.GET K", r#"{"o":{"b":3}}"#)], ..ROW },
    Row { name: "text-and-increment", apart: &[(A, "SET K abc"), (B, "INCRBY K 777")], after: &[("GET K", "abc")], conflict: Some("777"), ..ROW },
    Row { name: "removal-stays", before: &["SADD K a b"], apart: &[(C, "SREM K a")], after: &[("SMEMBERS K", "[b]")], ..ROW },
    Row { name: "different-types", apart: &[(A, "SADD K both"), (B, "HSET K both both")], after: &[("EXISTS K", "1")], conflict: Some("both"), ..ROW },
    Row { name: "sum-beyond-64-bits", apart: &[(A, "INCRBY K 9223372036854775807"), (B, "INCRBY K 9223372036854775807")], after: &[("GET K", "18446744073709551614")], ..ROW },
    Row { name: "float-sums", apart: &[(A, "INCRBYFLOAT K 0.5"), (B, "INCRBYFLOAT K 0.25"), (C, "INCRBYFLOAT K 1")], after: &[("GET K", "1.75")], ..ROW },
    Row { name: "two-adds", apart: &[(A, "XADD K * n a"), (B, "XADD K * n b")], after: &[("XLEN K", "2")], ..ROW },
    Row { name: "one-id", apart: &[(A, "XADD K 5 n 777"), (A, "XGROUP CREATE K g 0"), (A, "XREADGROUP GROUP g c STREAMS K >"), (A, "XACK K g 5"), (B, "XADD K 5 n b")], after: &[("XRANGE K - +", "[[5-0, [n, b]]]"), ("XINFO GROUPS K", "[[name, g, consumers, 1, pending, 0, last-delivered-id, 5-0, entries-read, 0, lag, 1]]")], conflict: Some("777"), ..ROW },
    Row { name: "late-entries", apart: &[(A, "XADD K 1 n a"), (C, "XADD K 9 n b"), (C, "XGROUP CREATE K g $")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 0, pending, 0, last-delivered-id, 9-0, entries-read, 1, lag, 1]]")], ..ROW },
    Row { name: "two-group-reads", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XREADGROUP GROUP g c COUNT 1 STREAMS K >"), (B, "XREADGROUP GROUP g c STREAMS K >")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 1, pending, 2, last-delivered-id, 2-0, entries-read, 2, lag, 0]]")], ..ROW },
    Row { name: "ack-and-group-read", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XREADGROUP GROUP g c STREAMS K >"), (A, "XACK K g 2"), (B, "XREADGROUP GROUP g c STREAMS K >")], after: &[("XPENDING K g", "[1, 1-0, 1-0, [[c, 1]]]")], ..ROW },
    Row { name: "ack-and-claim", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0", "XREADGROUP GROUP g c STREAMS K >"], apart: &[(A, "XACK K g 1"), (B, "XCLAIM K g d 0 1 2")], after: &[("XPENDING K g", "[1, 2-0, 2-0, [[d, 1]]]")], ..ROW },
    Row { name: "two-groups-of-one-name", apart: &[(A, "XADD K 1 n a"), (A, "XGROUP CREATE K g 0"), (A, "XREADGROUP GROUP g c STREAMS K >"), (B, "XADD K 2 n b"), (B, "XGROUP CREATE K g 0"), (B, "XREADGROUP GROUP g c STREAMS K >")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 1, pending, 2, last-delivered-id, 2-0, entries-read, 2, lag, 0]]")], ..ROW },
    Row { name: "del-and-group-read", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "DEL K"), (B, "XREADGROUP GROUP g c STREAMS K >")], after: &[("EXISTS K", "0")], ..ROW },
    Row { name: "destroy-and-group-read", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XGROUP DESTROY K g"), (B, "XREADGROUP GROUP g c STREAMS K >")], after: &[("XINFO GROUPS K", "[]")], ..ROW },
    Row { name: "replay-and-group-read", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0", "XREADGROUP GROUP g c NOACK STREAMS K >"], apart: &[(A, "XADD K 3 n c"), (A, "XREADGROUP GROUP g c STREAMS K >"), (A, "XACK K g 3"), (C, "XGROUP SETID K g 0"), (C, "XREADGROUP GROUP g c COUNT 1 STREAMS K >")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 1, pending, 1, last-delivered-id, 1-0, entries-read, 1, lag, 2]]")], ..ROW },
    Row { name: "skip-and-group-read", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XREADGROUP GROUP g c STREAMS K >"), (C, "XREADGROUP GROUP g c COUNT 1 STREAMS K >"), (C, "XACK K g 1"), (C, "XGROUP SETID K g $")], after: &[("XPENDING K g", "[1, 2-0, 2-0, [[c, 1]]]")], ..ROW },
    Row { name: "group-ahead-and-add", before: &["XADD K 1 n a"], apart: &[(A, "XADD K 2 n b"), (C, "XGROUP CREATE K g 9"), (C, "XADD K 3 n c")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 0, pending, 0, last-delivered-id, 9-0, entries-read, 2, lag, 1]]")], ..ROW },
    Row { name: "destroy-and-setid", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XGROUP DESTROY K g"), (B, "XGROUP SETID K g 1 ENTRIESREAD 1")], after: &[("XINFO GROUPS K", "[[name, g, consumers, 0, pending, 0, last-delivered-id, 1-0, entries-read, 1, lag, 1]]")], ..ROW },
    Row { name: "trim-and-add", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XADD K 3 n c"), (B, "XTRIM K MINID 9")], after: &[("XRANGE K - +", "[[3-0, [n, c]]]")], ..ROW },
    Row { name: "del-and-add", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XADD K 3 n c"), (B, "DEL K")], after: &[("XRANGE K - +", "[[3-0, [n, c]]]")], ..ROW },
    Row { name: "expire-and-add", before: &["XADD K 1 n a", "XADD K 2 n b", "XGROUP CREATE K g 0"], apart: &[(A, "XADD K 3 n c"), (B, "PEXPIRE K 1")], after: &[("XRANGE K - +", "[[3-0, [n, c]]]"), ("XINFO GROUPS K", "[]")], ..ROW },
    Row { name: "pushes", before: &["RPUSH K a b c"], apart: &[(A, "RPUSH K x"), (B, "RPUSH K x"), (C, "LPUSH K y z")], after: &[("LRANGE K 0 -1", "[z, y, a, b, c, x, x]")], ..ROW },
    Row { name: "two-list-pops", before: &["RPUSH K a b c"], apart: &[(A, "LPOP K"), (B, "LPOP K")], after: &[("LRANGE K 0 -1", "[b, c]")], ..ROW },
    Row { name: "two-moves", before: &["RPUSH K a b c"], apart: &[(A, "LMOVE K K LEFT RIGHT"), (B, "LMOVE K K LEFT RIGHT")], after: &[("LRANGE K 0 -1", "[b, c, a, a]")], ..ROW },
    Row { name: "list-removals-and-push", before: &["RPUSH K a b c"], apart: &[(A, "RPUSH K a"), (B, "LTRIM K 0 1"), (C, "LREM K 0 a")], after: &[("LRANGE K 0 -1", "[b, a]")], ..ROW },
    Row { name: "del-and-push", before: &["RPUSH K a b c"], apart: &[(A, "RPUSH K d"), (B, "DEL K")], after: &[("LRANGE K 0 -1", "[d]")], ..ROW },
    Row { name: "one-element", before: &["RPUSH K a b c"], apart: &[(A, "LSET K 1 777"), (B, "LSET K 1 x")], after: &[("LRANGE K 0 -1", "[a, x, c]")], conflict: Some("777") },
    Row { name: "lset-and-pop", before: &["RPUSH K a b c"], apart: &[(A, "LSET K 0 777"), (B, "LPOP K")], after: &[("LRANGE K 0 -1", "[b, c]")], conflict: Some("777") },
    Row { name: "linsert-and-edits", before: &["RPUSH K a b c"], apart: &[(A, "LINSERT K AFTER a x"), (B, "LSET K 1 y"), (C, "LPOP K")], after: &[("LRANGE K 0 -1", "[x, y, c]")], ..ROW },
    // A removal that holds.
    Row { name: "final-and-earlier-path", before: &[r#"JSON.SET K $ {"a":1}"#], apart: &[(A, "JSON.SET K $.a 777"), (C, "MESH FINAL DEL K")], after: &[("EXISTS K", "0")], conflict: Some("777") },
    Row { name: "final-of-nothing-and-later-set", apart: &[(C, "MESH FINAL DEL K"), (A, "SET K 777")], after: &[("GET K", "nil")], conflict: Some("777"), ..ROW },
    Row { name: "final-and-increments", before: &["INCRBY K 10"], apart: &[(A, "INCRBY K 700"), (A, "INCRBY K 77"), (B, "MESH FINAL DEL K")], after: &[("GET K", "nil")], conflict: Some("777") },
    Row { name: "final-and-push", before: &["RPUSH K a"], apart: &[(A, "RPUSH K 777"), (B, "MESH FINAL DEL K")], after: &[("LLEN K", "0")], conflict: Some("777") },
    Row { name: "final-and-entry", before: &["XADD K 1 n a"], apart: &[(A, "XADD K 2 n 777"), (B, "MESH FINAL DEL K")], after: &[("TYPE K", "none")], conflict: Some("777") },
    Row { name: "final-field", before: &["HSET K a 1"], apart: &[(A, "HSET K a 777 b 2"), (B, "MESH FINAL HDEL K a")], after: &[("HGETALL K", "[b, 2]")], conflict: Some("777") },
    Row { name: "final-member", before: &["SADD K 777"], apart: &[(A, "SADD K 777 b"), (B, "MESH FINAL SREM K 777")], after: &[("SCARD K", "1")], conflict: Some("777") },
    Row { name: "final-score", before: &["ZADD K 1 a 999 b"], apart: &[(A, "ZINCRBY K 777 a"), (B, "MESH FINAL ZREM K a")], after: &[("ZRANK K b", "0")], conflict: Some("777") },
    Row { name: "final-edge", apart: &[(A, "EDGE.ADD K x y 777"), (B, "MESH FINAL EDGE.DEL K x y")], after: &[("EDGE.PATH 1 K x y", "nil")], conflict: Some("777"), ..ROW },
    Row { name: "finals-and-removal", before: &["SET K v"], apart: &[(A, "MESH FINAL DEL K"), (B, "MESH FINAL DEL K"), (C, "DEL K")], after: &[("EXISTS K", "0")], ..ROW },
    Row { name: "ended-final", before: &["INCRBY K 50"], apart: &[(A, "MESH FINAL DEL K"), (A, "INCR K"), (B, "INCRBY K 10")], after: &[("GET K", "11")], ..ROW },
    Row { name: "final-member-and-del", before: &["SADD K a"], apart: &[(A, "MESH FINAL SREM K 777"), (A, "DEL K"), (B, "SADD K 777")], after: &[("EXISTS K", "0")], conflict: Some("777") },
    Row { name: "final-member-and-other-type", apart: &[(A, "MESH FINAL HDEL K m"), (B, "SADD K m")], after: &[("SMEMBERS K", "[m]")], ..ROW },
    // Further cases that follow from the one rule.
    Row { name: "del-and-json-increment", before: &[r#"JSON.SET K $ {"n":10,"a":1}"#], apart: &[(A, "JSON.NUMINCRBY K $.n 3"), (B, "DEL K")], after: &[("JSON.GET K", r#"{"n":3}"#)], ..ROW },
    Row { name: "new-document-and-increment", before: &[r#"JSON.SET K $ {"n":10}"#], apart: &[(A, "JSON.NUMINCRBY K $.n -3"), (B, r#"JSON.SET K $ {"n":100}"#)], after: &[("JSON.GET K", r#"{"n":97}"#)], ..ROW },
    Row { name: "json-del-and-increment", before: &[r#"JSON.SET K $ {"n":10}"#, "JSON.NUMINCRBY K $.n 5"], apart: &[(C, "JSON.NUMINCRBY K $.n 3"), (B, "JSON.DEL K $.n")], after: &[("JSON.GET K", r#"{"n":3}"#)], ..ROW },
    Row { name: "two-merges", before: &[r#"JSON.SET K $ {"o":{"a":1,"b":2}}"#], apart: &[(A, r#"JSON.MERGE K $ {"o":{"a":null}}"#), (B, r#"JSON.MERGE K $ {"o":{"c":3}}"#)], after: &[("JSON.GET K", r#"{"o":{"b":2,"c":3}}"#)], ..ROW },
    Row { name: "merges-that-make-one-object", before: &["JSON.SET K $ {}"], apart: &[(A, r#"JSON.MERGE K $ {"o":{"a":777}}"#), (B, r#"JSON.MERGE K $ {"o":{"b":2}}"#)], after: &[("JSON.GET K", r#"{"o":{"a":777,"b":2}}"#)], ..ROW },
    Row { name: "merges-that-make-one-document", apart: &[(A, r#"JSON.MERGE K $ {"a":1}"#), (B, r#"JSON.MERGE K $ {"b":2}"#)], after: &[("JSON.GET K", r#"{"a":1,"b":2}"#)], ..ROW },
    Row { name: "del-and-append", before: &["JSON.SET K $ [1]"], apart: &[(A, "JSON.ARRAPPEND K $ 777"), (B, "DEL K")], after: &[("EXISTS K", "0")], conflict: Some("777") },
    Row { name: "new-object-and-path", before: &[r#"JSON.SET K $ {"o":{"a":1}}"#], apart: &[(A, "JSON.SET K $.o.a 2"), (B, r#"JSON.SET K $.o {"a":777,"b":5}"#)], after: &[("JSON.GET K", r#"{"o":{"a":2,"b":5}}"#)], conflict: Some("777") },
    Row { name: "two-pops", before: &["JSON.SET K $ [1,2,3]"], apart: &[(A, "JSON.ARRPOP K $"), (B, "JSON.ARRPOP K $")], after: &[("JSON.GET K", "[1,2]")], ..ROW },
    Row { name: "insert-and-edit", before: &["JSON.SET K $ [1,2,3]"], apart: &[(A, "JSON.ARRINSERT K $ 0 0"), (B, "JSON.SET K $[1] 20"), (C, "JSON.NUMINCRBY K $[2] 1")], after: &[("JSON.GET K", "[0,1,20,4]")], ..ROW },
    Row { name: "pop-and-increment", before: &["JSON.SET K $ [1,2]"], apart: &[(A, "JSON.ARRPOP K $ 0"), (B, "JSON.NUMINCRBY K $[0] 777")], after: &[("JSON.GET K", "[2]")], conflict: Some("777") },
    Row { name: "pop-and-append", before: &["JSON.SET K $ [1]"], apart: &[(A, "JSON.ARRPOP K $"), (B, "JSON.ARRAPPEND K $ 2")], after: &[("JSON.GET K", "[2]")], ..ROW },
    Row { name: "two-new-documents", apart: &[(A, r#"JSON.SET K $ {"a":777}"#), (B, r#"JSON.SET K $ {"b":2}"#)], after: &[("JSON.GET K", r#"{"b":2}"#)], conflict: Some("777"), ..ROW },
    Row { name: "hdel-and-increment", before: &["HINCRBY K f 10"], apart: &[(A, "HDEL K f"), (C, "HINCRBY K f 3")], after: &[("HGETALL K", "[f, 3]"), ("HLEN K", "1")], ..ROW },
    Row { name: "pop-and-score-increment", before: &["ZADD K 1 a 2 b"], apart: &[(A, "ZPOPMIN K"), (B, "ZINCRBY K 5 a")], after: &[("ZRANGE K 0 -1 WITHSCORES", "[b, 2, a, 5]"), ("ZRANK K a", "1")], ..ROW },
    Row { name: "set-and-del", before: &["SET K old"], apart: &[(A, "SET K new"), (B, "DEL K")], after: &[("GET K", "new")], ..ROW },
    Row { name: "the-winner-is-deleted", apart: &[(A, "SET K earlier"), (B, "SET K later"), (B, "DEL K")], after: &[("GET K", "earlier")], ..ROW },
    Row { name: "delete-and-count-anew", before: &["INCRBY K 10"], apart: &[(A, "DEL K"), (A, "INCRBY K 1"), (C, "INCRBY K 3"), (B, "DEL K")], after: &[("GET K", "4")], ..ROW },
    Row { name: "delete-and-increments-that-cancel", before: &["INCRBY K 10"], apart: &[(A, "DEL K"), (C, "INCRBY K 3"), (C, "DECRBY K 3")], after: &[("GET K", "0")], ..ROW },
    Row { name: "expire-and-increment", before: &["INCRBY K 10"], apart: &[(A, "PEXPIRE K 1"), (C, "INCRBY K 3")], after: &[("GET K", "3"), ("TTL K", "-1")], ..ROW },
    Row { name: "expire-and-path", before: &[r#"JSON.SET K $ {"a":1,"b":2}"#], apart: &[(A, "JSON.SET K $.b 3"), (B, "PEXPIRE K 1")], after: &[("JSON.GET K", r#"{"b":3}"#)], ..ROW },
    Row { name: "expired-anew-and-increment", before: &["INCRBY K 10"], apart: &[(A, "PEXPIRE K 1"), (A, "INCRBY K 1"), (C, "INCRBY K 3")], after: &[("GET K", "4")], ..ROW },
    Row { name: "a-longer-life-and-del", before: &["SADD K a"], apart: &[(A, "EXPIRE K 1000"), (B, "DEL K"), (B, "SADD K b")], after: &[("SMEMBERS K", "[b]")], ..ROW },
    Row { name: "float-and-set", before: &["SET K 1.5"], apart: &[(A, "INCRBYFLOAT K 0.1"), (B, "SET K 10")], after: &[("GET K", "10.1")], ..ROW },
];

impl Row {
    fn command(&self, line: &str) -> Command {
        line.split(' ').map(|word| if word == "K" { self.name } else { word }).fold(Command::default(), Command::with)
    }

    /// The reply that shows the whole key. A key of another type gives the same error everywhere.
    async fn snapshot(&self, cluster: &Cluster, cell: &str) -> Result<String> {
        let reads = [
            "TYPE K",
            "GET K",
            "JSON.GET K",
            "HLEN K",
            "SCARD K",
            "ZCARD K",
            "EDGE.COUNT K",
            "LRANGE K 0 -1",
            "XINFO STREAM K FULL",
        ];
        let replies = cluster.connect_local(cell).await?.pipeline(&reads.map(|read| self.command(read))).await?;
        Ok(format!("{replies:?}"))
    }

    async fn check_same_everywhere(&self, cluster: &Cluster) -> Result<()> {
        let at_core = self.snapshot(cluster, C).await?;
        for cell in [A, B] {
            let here = self.snapshot(cluster, cell).await?;
            ensure!(here == at_core, "{}: {cell} has {here}, and the core {at_core}", self.name);
        }
        Ok(())
    }

    async fn check(&self, cluster: &Cluster) -> Result<()> {
        for cell in [A, B, C] {
            let mut client = cluster.connect_local(cell).await?;
            for (read, expected) in self.after {
                let reply = client.show(self.command(read)).await?;
                ensure!(reply == *expected, "{}: {read} gives {reply} at {cell}, not {expected}", self.name);
            }
            let conflicts = client.show(self.command("MESH CONFLICTS K")).await?;
            let is_right = self.conflict.map_or(conflicts == "[]", |loser| conflicts.contains(loser));
            ensure!(is_right, "{}: the conflicts at {cell} are {conflicts}", self.name);
            let listing = client.show("MESH CONFLICTS").await?;
            let is_listed = listing.contains(&format!("{:?}", self.name));
            ensure!(is_listed == self.conflict.is_some(), "{}: the listing at {cell} is {listing}", self.name);
        }
        self.check_same_everywhere(cluster).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_merges_as_the_table_says() -> Result<()> {
    let cluster = start(1, 2).await?;
    for row in ROWS {
        for line in row.before {
            cluster.run(C, row.command(line)).await?;
        }
    }
    for row in ROWS {
        cluster.wait_for("the first values to spread", || row.check_same_everywhere(&cluster)).await?;
    }

    cluster.relay.isolate(C, Cut::Reset);
    for row in ROWS {
        for (cell, line) in row.apart {
            cluster.run(cell, row.command(line)).await?;
            // Makes the next write later by the clock, and lets an expiry of one millisecond end.
            sleep(Duration::from_millis(3)).await;
        }
    }
    cluster.relay.heal();

    cluster.wait_until_caught_up().await?;
    let results = join_all(ROWS.iter().map(|row| cluster.wait_for("the merge", || row.check(&cluster)))).await;
    let failures: Vec<_> = results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_saw_an_expiry_stays_expired_when_another_cell_starts_the_key_anew() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.run(C, "SADD crew first").await?;
    cluster.run(C, "EXPIRE crew 5").await?;
    cluster.wait_for_reply(A, "PEXPIRETIME crew", &cluster.run(C, "PEXPIRETIME crew").await?).await?;
    cluster.relay.isolate(A, Cut::Reset);
    cluster.run(A, "SADD crew doomed").await?;
    cluster.wait_for_reply_everywhere("EXISTS crew", "0").await?;
    cluster.run(C, "SADD crew fresh").await?;
    cluster.relay.heal();
    cluster.wait_for_reply(A, "SISMEMBER crew fresh", "1").await?;
    cluster.wait_until_caught_up().await?;
    for cell in [A, C] {
        assert_eq!(cluster.run(cell, "SMEMBERS crew").await?, "[fresh]");
    }
    Ok(())
}
