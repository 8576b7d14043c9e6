//! What a command does with each of its keys, which decides the rights that its user needs.

use crate::Command;

/// The use of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyUse {
    /// Whether the command returns, copies or compares what is stored. A count or a length is not that, as in Redis.
    pub reads: bool,
    /// Whether it may change the key.
    pub writes: bool,
}

const READ: KeyUse = KeyUse { reads: true, writes: false };
const BLIND_WRITE: KeyUse = KeyUse { reads: false, writes: true };
const READ_AND_WRITE: KeyUse = KeyUse { reads: true, writes: true };

impl Command {
    /// Each key, repeats included, with its use. `args` starts with the command's name.
    pub fn key_uses<'a>(&self, args: &[&'a [u8]]) -> impl Iterator<Item = (&'a [u8], KeyUse)> {
        self.key_positions(args).map(move |at| (args[at], self.use_of(at == 1, &args[at + 1..])))
    }

    /// A write that is not named here needs both rights.
    fn use_of(&self, is_first: bool, after_key: &[&[u8]]) -> KeyUse {
        let has = |options: &[&[u8]], word: &[u8]| options.iter().any(|option| option.eq_ignore_ascii_case(word));
        let blind_unless = |reads: bool| KeyUse { reads, writes: true };
        let (first, others) = match self.name {
            _ if !self.is_write => return READ,
            "set" => {
                let options = after_key.get(1..).unwrap_or_default();
                return blind_unless(has(options, b"get") || has(options, b"ifeq"));
            }
            "zadd" => {
                let options = after_key.iter().take_while(|word| word.iter().all(u8::is_ascii_alphabetic)).count();
                return blind_unless(has(&after_key[..options], b"incr"));
            }
            // A filter compares what is stored.
            "json.set" | "json.mset" | "json.merge" | "json.del" | "json.forget" | "json.clear" | "json.arrappend"
            | "json.arrinsert" | "json.arrtrim" | "json.strappend" => {
                return blind_unless(after_key.first().is_some_and(|path| path.contains(&b'?')));
            }
            "setnx" | "setex" | "psetex" | "append" | "setrange" | "mset" | "msetnx" | "msetex" | "geoadd" | "del"
            | "unlink" | "expire" | "pexpire" | "expireat" | "pexpireat" | "persist" | "hset" | "hmset" | "hsetnx"
            | "hdel" | "sadd" | "srem" | "zrem" | "zremrangebyrank" | "zremrangebyscore" | "zremrangebylex"
            | "edge.add" | "edge.del" | "key.add" | "key.put" | "lpush" | "rpush" | "lpushx" | "rpushx" | "lset"
            | "linsert" | "lrem" | "ltrim" | "xadd" | "xtrim" | "xdel" | "xsetid" | "xgroup" | "xack" => {
                return BLIND_WRITE;
            }
            "sunionstore" | "sinterstore" | "sdiffstore" | "zunionstore" | "zinterstore" | "zdiffstore"
            | "zrangestore" | "geosearchstore" => (BLIND_WRITE, READ),
            "copy" | "georadius" | "georadiusbymember" => (READ, BLIND_WRITE),
            "rename" | "renamenx" | "smove" | "lmove" | "blmove" | "rpoplpush" | "brpoplpush" => {
                (READ_AND_WRITE, BLIND_WRITE)
            }
            _ => return READ_AND_WRITE,
        };
        if is_first { first } else { others }
    }
}
