use cellmesh_resp::{ProtocolError, RequestLimits, RequestParser, parse_integer};

const SMALL: RequestLimits =
    RequestLimits { args_max: 4, arg_bytes_max: 10, request_bytes_max: 40, inline_bytes_max: 40 };

fn words(input: &[u8]) -> Result<Option<Vec<String>>, ProtocolError> {
    let mut parser = RequestParser::new(SMALL);
    let request = parser.parse(input)?;
    Ok(request.map(|request| request.args.iter().map(|arg| arg.escape_ascii().to_string()).collect()))
}

#[test]
fn reads_arrays_and_inline_commands() {
    let cases: [(&[u8], &[&str]); 7] = [
        (b"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n*1", &["GET", r"a\r\nb"]),
        (b"*0\r\n", &[]),
        (b"*-1\r\n", &[]),
        (b"\r\n", &[]),
        (b"  PING \t hi\n", &["PING", "hi"]),
        (b"SET \"a b\\x00\\n\" ''\r\n", &["SET", r"a b\x00\n", ""]),
        (b"ECHO it'\\'s'\r\n", &["ECHO", r"it\'s"]),
    ];
    for (input, expected) in cases {
        assert_eq!(words(input).unwrap().unwrap(), expected, "{}", input.escape_ascii());
    }
}

#[test]
fn names_the_cause_of_each_refusal_before_the_body_arrives() {
    let cases: [(&[u8], &str); 13] = [
        (b"*x\r\n", "invalid multibulk length"),
        (b"*1\n", "invalid multibulk length"),
        (b"*5\r\n", "invalid multibulk length (the limit is 4 arguments)"),
        (b"*1\r\n:1\r\n", "expected '$', got ':'"),
        (b"*1\r\n$-1\r\n", "invalid bulk length"),
        (b"*1\r\n$11\r\n", "invalid bulk length (the limit is 10 bytes)"),
        (b"*1\r\n$1\r\nab\r\n", "a bulk string is longer than its stated length"),
        (b"*3\r\n$9\r\n123456789\r\n$9\r\n123456789\r\n$9\r\n", "request too large (the limit is 40 bytes)"),
        (b"GET \"a\r\n", "unbalanced quotes in request"),
        (b"GET \"a\"b\r\n", "unbalanced quotes in request"),
        (b"POST / HTTP/1.1\r\n", "this port speaks RESP, not HTTP"),
        (b"host: localhost\r\n", "this port speaks RESP, not HTTP"),
        (&[b'a'; 40], "too big inline request (the limit is 40 bytes)"),
    ];
    for (input, cause) in cases {
        assert_eq!(words(input).unwrap_err().to_string(), format!("Protocol error: {cause}"));
    }
}

#[test]
fn integers_have_one_spelling() {
    for value in [0, 7, -7, i64::MAX, i64::MIN] {
        assert_eq!(parse_integer(value.to_string().as_bytes()), Some(value));
    }
    for text in ["", "-", "+1", "01", "-0", " 1", "1 ", "1.0", "9223372036854775808", "-9223372036854775809"] {
        assert_eq!(parse_integer(text.as_bytes()), None, "{text}");
    }
}
