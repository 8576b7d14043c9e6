use cellmesh_resp::{Protocol, Reply, format_double, is_one_reply, parse_reply};

pub fn encode(reply: &Reply, protocol: Protocol) -> Vec<u8> {
    let mut bytes = Vec::new();
    reply.write(protocol, &mut bytes);
    bytes
}

#[test]
fn each_reply_has_its_bytes_in_both_versions() {
    let pair = || vec![(Reply::bulk("a"), Reply::Double(1.5))];
    let cases = [
        (Reply::Null, "$-1\r\n", "_\r\n"),
        (Reply::NullArray, "*-1\r\n", "_\r\n"),
        (Reply::error("ERR a\r\n+OK"), "-ERR a  +OK\r\n", "-ERR a  +OK\r\n"),
        (Reply::Text("hi".into()), "$2\r\nhi\r\n", "=6\r\ntxt:hi\r\n"),
        (Reply::BigInteger("12".into()), "$2\r\n12\r\n", "(12\r\n"),
        (Reply::Set(vec![1.into()]), "*1\r\n:1\r\n", "~1\r\n:1\r\n"),
        (Reply::Push(vec![Reply::OK]), "*1\r\n+OK\r\n", ">1\r\n+OK\r\n"),
        (Reply::Map(pair()), "*2\r\n$1\r\na\r\n$3\r\n1.5\r\n", "%1\r\n$1\r\na\r\n,1.5\r\n"),
        (Reply::Pairs(pair()), "*2\r\n$1\r\na\r\n$3\r\n1.5\r\n", "*1\r\n*2\r\n$1\r\na\r\n,1.5\r\n"),
    ];
    for (reply, resp2, resp3) in cases {
        assert_eq!(encode(&reply, Protocol::Resp2), resp2.as_bytes());
        assert_eq!(encode(&reply, Protocol::Resp3), resp3.as_bytes());
    }
}

#[test]
fn doubles_are_spelled_as_valkey_spells_them() {
    let cases = [
        (0.0, "0"),
        (3.0, "3"),
        (0.1, "0.1"),
        (1e17, "100000000000000000"),
        (1e19, "1e+19"),
        (1.5e300, "1.5e+300"),
        (1e-6, "0.000001"),
        (1e-7, "1e-7"),
        (0.00012345, "1.2345e-4"),
        (f64::INFINITY, "inf"),
        (f64::NEG_INFINITY, "-inf"),
    ];
    for (value, text) in cases {
        assert_eq!(format_double(value), text);
    }
}

#[test]
fn a_hostile_reply_costs_neither_stack_nor_memory() {
    assert!(parse_reply("*1\r\n".repeat(100_000).as_bytes()).is_err());
    assert_eq!(parse_reply(b"*9223372036854775807\r\n"), Ok(None));
    assert_eq!(parse_reply(b"$9223372036854775807\r\n"), Ok(None));
}

#[test]
fn one_reply_is_told_from_less_and_from_more() {
    let reply = b"*3\r\n$3\r\na\r\n\r\n%1\r\n:1\r\n,-inf\r\n_\r\n";
    assert!(is_one_reply(reply) && !is_one_reply(&reply.repeat(2)) && !is_one_reply(b"?\r\n"));
    assert!((0..reply.len()).all(|length| !is_one_reply(&reply[..length])));
}
