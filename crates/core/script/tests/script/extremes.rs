//! Every native function that a script can reach, with arguments at the edges.

use std::time::{Duration, Instant};

use cellmesh_resp::Reply;
use cellmesh_script::{Halt, Host, run};

use crate::{Echo, outcome};

const FUNCTIONS: [(&str, &str); 9] = [
    (
        "_G",
        "assert error getmetatable ipairs next pairs pcall rawequal rawget rawset select setmetatable tonumber tostring type unpack xpcall",
    ),
    ("string", "byte char find format gmatch gsub len lower match rep reverse sub upper"),
    ("table", "concat foreach foreachi getn insert maxn remove setn sort"),
    (
        "math",
        "abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log log10 max min modf pow rad random randomseed sin sinh sqrt tan tanh",
    ),
    ("bit", "arshift band bnot bor bswap bxor lshift rol ror rshift tobit tohex"),
    ("cjson", "decode encode"),
    ("cmsgpack", "pack unpack"),
    ("struct", "pack size unpack"),
    ("redis", "call error_reply log pcall set_repl setresp sha1hex status_reply"),
];

/// A table of 30 items whose length is 2^29.
fn vast() -> String {
    format!("{{{}}}", String::from_iter((0..=29).map(|power| format!("[2^{power}] = 1, "))))
}

#[test]
fn no_function_crashes_or_hangs_on_any_three_extreme_arguments() {
    let values = r#"0, -1, 2, 2^31 - 1, -2^31, 2^32 + 1, 2^63, -2^63, 1/0, 0/0, '', '%', '%99.99f%q', '>i16c0s', '[^%b(',
        '\221\255\255\255\255', '[{"\\ud800', rawequal, cjson.null"#;
    for (library, name) in FUNCTIONS.iter().flat_map(|(library, names)| names.split(' ').map(move |it| (library, it))) {
        let source = format!(
            "local values = {{{values}}}
            local function value(index) return index == -1 and {{3, 1, 2}} or index == 0 and {} or values[index] end
            local first, second = tonumber(ARGV[1]), tonumber(ARGV[2])
            for third = -1, 20 do pcall({library}.{name}, value(first), value(second), value(third)) end
            pcall({library}.{name}, value(first), value(second))
            return type({library}.{name})",
            vast()
        );
        for (first, second) in (-1..=20).flat_map(|first| (-1..=20).map(move |second| (first, second))) {
            let args = [first, second].map(|index: i32| index.to_string());
            let ended = run(source.as_bytes(), &[], &args.each_ref().map(String::as_bytes), &mut Echo(2_000));
            let is_sound = match &ended {
                Ok(reply) => reply.as_bytes() == Some(b"function"),
                Err(halt) => matches!(
                    (name, halt, first),
                    ("rep", Halt::OutOfMemory, _) | ("sort" | "foreachi", Halt::ByHost, 0)
                ),
            };
            assert!(is_sound, "{library}.{name} with the values {args:?}: {ended:?}");
        }
    }
}

#[test]
fn a_call_with_as_many_arguments_as_lua_allows_crashes_nothing() {
    for count in 7_960..=7_997 {
        let call = |start: &str| {
            outcome(&format!("local t = {{}} for i = 1, {count} do t[i] = '1' end return #{start} unpack(t))"))
        };
        assert_eq!(call("redis.call('a', 'b', 'c', 'd',").unwrap(), format!("Integer({})", 2 * count + 7));
        for start in ["cmsgpack.pack({{}},", "struct.pack('b',", "bit.bor(", "math.random(", "cjson.encode({{}},"] {
            call(start).unwrap();
        }
    }
}

#[test]
fn a_thread_can_run_any_number_of_different_scripts() {
    (0..9_000).for_each(|number| assert_eq!(outcome(&format!("return {number}")), Ok(format!("Integer({number})"))));
}

#[test]
fn the_time_is_looked_at_inside_long_native_calls_and_between_slow_instructions() {
    let many = "cjson.decode('[' .. ('0,'):rep(3e5) .. '0]')";
    let calls = [
        "cjson.decode('[' .. ('0,'):rep(1e6) .. '0]')",
        r"cmsgpack.unpack('\221\0\16\0\0' .. ('\0'):rep(2^20))",
        "local t = {} for _ = 1, 14 do t = {t, t} end cjson.encode(t)",
        "local t = {} for _ = 1, 14 do t = {t, t} end cmsgpack.pack(t)",
        "local t = {} for _ = 1, 14 do t = {t, t} end return t",
        &format!("table.sort({many}, getmetatable)"),
        &format!("table.foreach({many}, math.randomseed)"),
        &format!("table.foreachi({many}, math.randomseed)"),
        "local text = ('a'):rep(1e7) for _ = 1, 3e4 do local _ = text < 'a' end",
    ];
    calls.into_iter().for_each(|source| assert!(outcome(source) == Err(Halt::ByHost), "{source}"));
}

#[test]
fn work_that_could_not_be_ended_is_refused() {
    for call in ["insert({}, -2147483647, 1)", &format!("insert({}, 1, 1)", vast()), &format!("remove({}, 1)", vast())]
    {
        assert!(outcome(&format!("table.{call}")).unwrap().contains("out of bounds"), "{call}");
    }
    let shifts =
        "local t = {1, 2} table.insert(t, 3) table.insert(t, 1, 0) return table.remove(t, 2) .. table.remove(t) .. #t";
    assert_eq!(outcome(shifts).unwrap(), "132");
}

#[test]
fn a_text_that_would_compile_for_minutes_is_refused() {
    // Lua hashes a number by the sum of its halves.
    let half = |index: u64| f64::from_bits((0x4330_0000 + index) << 32 | (200_000 - index));
    let colliding = String::from_iter((0..200_000).map(|index| format!("{},", half(index))));
    for source in [format!("local a return {}1", "a or ".repeat(800_000)), format!("return #{{{colliding}}}")] {
        assert!(outcome(&source).unwrap().contains("it takes over 1s to compile"));
    }
    let alike = String::from_iter((0..12_000).map(|number| format!("'{number:0>40}',")));
    assert_eq!(outcome(&format!("return #{{{alike}}}")).unwrap(), "Integer(12000)");
    let quoted = "a or ".repeat(30_000);
    assert_eq!(outcome(&format!("--{quoted}\nreturn '\\'{quoted}' == [=['{quoted}]=]")).unwrap(), "Integer(1)");
}

/// Gives every command many strings.
struct Listing(Echo);

impl Host for Listing {
    fn call(&mut self, _: &[&[u8]]) -> Option<Reply> {
        Some(Reply::Array(vec![Reply::bulk("record"); 10_000]))
    }

    fn is_out_of_time(&mut self) -> bool {
        self.0.is_out_of_time()
    }

    fn ask_for_memory(&mut self, bytes: usize) -> usize {
        self.0.ask_for_memory(bytes)
    }

    fn seed(&self) -> u64 {
        self.0.seed()
    }
}

#[test]
fn time_runs_out_while_a_script_is_given_many_strings() {
    let replied = run(b"return #redis.call('lrange')", &[], &[], &mut Listing(Echo(10)));
    assert_eq!(replied, Err(Halt::ByHost));
    assert_eq!(run(b"return #ARGV", &[], &vec![&b"record"[..]; 10_000], &mut Echo(10)), Err(Halt::ByHost));
}

#[test]
fn what_is_built_outside_of_lua_is_paid_for_in_full() {
    for label in ["ok", "err", "big_number"] {
        let source =
            format!("local one, t = {{{label} = ('1'):rep(1e6)}}, {{}} for i = 1, 99 do t[i] = one end return t");
        assert!(outcome(&source) == Err(Halt::OutOfMemory), "{label}");
    }
    // Had it written them all first, it would have met the function.
    let escapes = r"local text = ('\1'):rep(6e6) return cjson.encode({text, text, type})";
    assert!(outcome(escapes) == Err(Halt::OutOfMemory));
    assert!(outcome("error(('a'):rep(1e6))").unwrap().len() < 100_000);
}

#[test]
fn json_is_read_as_redis_reads_it() {
    let cases = [
        (r#"' {"a" : [1e2, -0.5, false, {}] } '"#, r#"{"a":[100,-0.5,false,{}]}"#),
        (r#"'"\\u00e9\\ud83d\\ude00\\n\\/\255\t"'"#, r#""\xc3\xa9\xf0\x9f\x98\x80\\n\\/\xff\\t""#),
    ];
    for (text, due) in cases {
        assert_eq!(outcome(&format!("return cjson.encode(cjson.decode({text}))")).unwrap(), due);
    }
    let wrong =
        ["", "[1,]", "[1 2]", "{1:2}", r#"{"a"}"#, "1 2", "nul", "\"a", r#""\\x""#, r#""\\ud83d""#, &"[".repeat(9_999)];
    for text in wrong {
        assert!(outcome(&format!("return cjson.decode('{text}')")).unwrap().starts_with("ERR"), "{text}");
    }
}

/// Its time is up at this moment.
struct Timed(Echo, Instant);

impl Host for Timed {
    fn call(&mut self, args: &[&[u8]]) -> Option<Reply> {
        self.0.call(args)
    }

    fn is_out_of_time(&mut self) -> bool {
        Instant::now() > self.1
    }

    fn ask_for_memory(&mut self, bytes: usize) -> usize {
        self.0.ask_for_memory(bytes)
    }

    fn seed(&self) -> u64 {
        self.0.seed()
    }
}

/// A known bug: see `journal/bugs/found-aclients-1-similar-records-outlast-a-scripts-time.md`.
#[test]
#[should_panic(expected = "similar records take far longer")]
fn a_script_takes_records_that_are_nearly_alike_about_as_fast_as_others() {
    const COUNT: i64 = 100_000;
    let time_of = |id_at: usize, time_max: Duration| {
        let record =
            |id: i64| [&"x".repeat(id_at), &format!("{id:06}"), &"x".repeat(250 - id_at)].map(|it| &**it).concat();
        let mut records = Vec::from_iter((0..COUNT).map(record).map(String::into_bytes));
        // Lua hashes every ninth byte of such a string, from its last on. Only the others' ids are spread over those.
        for record in records.iter_mut().filter(|_| id_at == 0) {
            (0..6).for_each(|digit| record.swap(digit, 255 - 9 * digit));
        }
        let (args, began) = (Vec::from_iter(records.iter().map(Vec::as_slice)), Instant::now());
        let outcome = run(b"return #ARGV", &[], &args, &mut Timed(Echo(1), began + time_max));
        assert!([Ok(Reply::Integer(COUNT)), Err(Halt::ByHost)].contains(&outcome), "{outcome:?}");
        outcome.ok().map(|_| began.elapsed())
    };
    let usual = (0..3).map(|_| time_of(0, Duration::from_secs(600)).unwrap()).min().unwrap();
    assert!(time_of(247, 10 * usual).is_some(), "similar records take far longer than {usual:?}");
}
