//! Scripts against a host that echoes their commands.

#![cfg(test)]

mod extremes;

use cellmesh_resp::Reply;
use cellmesh_script::{Halt, Host, run};

/// Its time is up after so many looks.
struct Echo(usize);

impl Host for Echo {
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply> {
        Some(if args[0] == b"fail" { Reply::error("WRONGTYPE no") } else { Reply::bulk(args.join(&b' ')) })
    }

    fn is_out_of_time(&mut self) -> bool {
        self.0 = self.0.saturating_sub(1);
        self.0 == 0
    }

    fn ask_for_memory(&mut self, _: usize) -> usize {
        cellmesh_script::MEMORY_BYTES_MAX
    }

    fn seed(&self) -> u64 {
        7
    }
}

fn outcome(source: &str) -> Result<String, Halt> {
    Ok(match run(source.as_bytes(), &[b"k"], &[b"a"], &mut Echo(2_000))? {
        Reply::Error(text) => text.into(),
        Reply::Bulk(bytes) => bytes.escape_ascii().to_string().replace("\\\"", "\""),
        other => format!("{other:?}"),
    })
}

#[test]
fn libraries_give_what_those_of_redis_do() {
    let cases = [
        ("redis.call('set', KEYS[1], ARGV[1], 1800000000000, 1.5)", "set k a 1800000000000 1.5"),
        ("select(2, pcall(redis.call, 'fail')), redis.pcall('fail').err", "WRONGTYPE no,WRONGTYPE no"),
        ("redis.sha1hex('')", "da39a3ee5e6b4b0d3255bfef95601890afd80709"),
        (r#"cjson.encode(cjson.decode('[1.5,null,{"a":[]},true]'))"#, r#"[1.5,null,{"a":{}},true]"#),
        ("cmsgpack.pack({1, 'a', {b = -300}}, 0.5)", r"\x93\x01\xa1a\x81\xa1b\xd1\xfe\xd4\xca?\x00\x00\x00"),
        ("cmsgpack.unpack(cmsgpack.pack({n = {7}})).n[1]", "7"),
        ("struct.pack('>Hc0s', 258, 'ab', 'c'), struct.unpack('<hBc0', '\\254\\255\\1xy')", r"\x01\x02abc\x00,-2,x,5"),
        ("struct.size('bi'), struct.size('!4bic3'), tostring((pcall(struct.size, 's')))", "5,11,false"),
        ("bit.band(7, 13, -1), bit.rshift(-1, 28), bit.tohex(255, -4)", "5,15,00FF"),
        ("string.find('a.b', '.', 1, true), ('key:12'):match('^(%a+):()(%d-)$')", "2,key,5,12"),
        ("('f(a(b)) x'):match('%b()'), ('THE (quick) fox'):find('%f[%l]%a+')", "(a(b)),6,10"),
        ("('abc'):gsub('', '-'), ('a=1, b=2'):gsub('(%w)=([^,])', '%2%%%1')", "-a-b-c-,1%a, 2%b,2"),
        ("('a b'):gsub('%a', {a = 1}), ('aaa'):gsub('^a', string.upper)", "1 b,Aaa,1"),
        ("(function(words) return words(), words() end)(('one two'):gmatch('%S+'))", "one,two"),
    ];
    for (values, expected) in cases {
        assert_eq!(outcome(&format!("return table.concat({{{values}}}, ',')")).unwrap(), expected, "{values}");
    }
}

#[test]
fn an_error_keeps_its_code_and_names_its_line() {
    let text = outcome("local n = 1\nredis.call('fail')").unwrap();
    assert!(text.starts_with("WRONGTYPE no script: ") && text.ends_with("on @user_script:2."), "{text}");
}

#[test]
fn a_script_reaches_no_files_and_leaves_nothing_for_the_next() {
    for name in ["io", "os", "require", "dofile", "loadfile", "loadstring", "load", "debug", "getfenv", "coroutine"] {
        assert!(outcome(&format!("return {name}")).unwrap().contains("nonexistent global variable"), "{name}");
    }
    assert!(outcome("\x1bLuaQ").unwrap().starts_with("ERR Error compiling"));
    for change in ["left = 1", "string.len = 1", "rawset(string, 'len', 1)", "getmetatable('').__index = {}"] {
        outcome(change).unwrap();
        assert_eq!(outcome("return string.len('ab') + ('a'):len()").unwrap(), "Integer(3)", "{change}");
    }
}

#[test]
fn no_script_outlasts_its_time_or_outgrows_its_memory() {
    let endless = [
        "while true do pcall(function() while true do end end) end",
        "xpcall(function() while true do end end, function() while true do end end)",
        "return ('a'):rep(99):find(('a*'):rep(30) .. 'b')",
    ];
    endless.into_iter().for_each(|source| assert_eq!(outcome(source), Err(Halt::ByHost), "{source}"));
    let greedy = [
        "pcall(function() local text = 'a' while true do text = text .. text end end)",
        "local all = ('a'):rep(9999) for _ = 1, 30 do all = {all, all} end return all",
        "local all = ('a'):rep(9999) for _ = 1, 30 do all = {all, all} end pcall(cjson.encode, all)",
    ];
    greedy.into_iter().for_each(|source| assert_eq!(outcome(source), Err(Halt::OutOfMemory), "{source}"));
    assert!(outcome("return ('a'):rep(1e6):find(('a?'):rep(1e6))").unwrap().contains("too complex"));
    assert!(outcome("local all = {} all[1] = all return all").unwrap().contains("too deeply"));
}

#[test]
fn unpacking_a_range_that_32_bits_cannot_count_is_an_error() {
    for range in ["0, 2147483647", "-2147483648, 0", "'-2', '2147483647'", "2^32, 2^32 + 2^31 - 1", "0/0, 2^31 - 1"] {
        let text = outcome(&format!("return {{unpack({{1, 2, 3}}, {range})}}")).unwrap();
        assert!(text.contains("too many results to unpack"), "{range}: {text}");
    }
    assert_eq!(outcome("return table.concat({unpack({1, 2, 3}, '2')}) .. unpack({4, 5}, nil, 1)").unwrap(), "234");
}

#[test]
fn a_negative_zero_is_passed_and_packed_as_zero() {
    let source =
        "local zero = math.ceil(-0.4) return redis.call('incrby', zero, -tonumber('0')) .. cmsgpack.pack(zero)";
    assert_eq!(outcome(source).unwrap(), r"incrby 0 0\x00");
}

#[test]
fn random_numbers_follow_from_the_hosts_seed_or_the_scripts_own() {
    let draws = "return math.random(1e9) .. ' ' .. math.random(-5e9, 5e9) .. ' ' .. math.random()";
    assert_eq!(outcome(draws), outcome(draws));
    // The first number of POSIX's generator after a seed of 0 is 366850414.
    assert_eq!(outcome("math.randomseed(0) return tostring(math.random() * (2^31 - 1))").unwrap(), "366850414");
    assert!(outcome("return math.random(0)").unwrap().contains("interval is empty"));
}

#[test]
fn a_first_line_with_an_unknown_flag_or_option_is_refused() {
    for line in ["#!lua flags=no-write", "#!lua flags=allow-oom,x", "#!lua name=no-writes", "#!js"] {
        assert!(outcome(&format!("{line}\nreturn 1")).unwrap().contains("shebang"), "{line}");
    }
    for (line, is_read_only) in [("#!lua", false), ("#!lua flags=", false), ("#!lua flags=allow-oom,no-writes\r", true)]
    {
        assert_eq!(outcome(&format!("{line}\nreturn 1")).unwrap(), "Integer(1)");
        assert_eq!(cellmesh_script::is_read_only(line.as_bytes()), is_read_only);
    }
}
