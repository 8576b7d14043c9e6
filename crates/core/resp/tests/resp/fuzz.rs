use cellmesh_resp::{Protocol, ProtocolError, Reply, RequestLimits, RequestParser, parse_reply, write_request};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use crate::replies::encode;

type Command = Vec<Vec<u8>>;

/// The commands in a stream that arrives `step` bytes at a time, and the error that ends it.
fn read_in_steps(stream: &[u8], step: usize) -> (Vec<Command>, Option<ProtocolError>) {
    let mut parser = RequestParser::new(RequestLimits::default());
    let (mut commands, mut start, mut end) = (Vec::new(), 0, 0);
    loop {
        match parser.parse(&stream[start..end]) {
            Ok(Some(request)) => {
                commands.push(request.args.iter().map(|arg| arg.to_vec()).collect());
                start += request.length;
            }
            Ok(None) if end < stream.len() => end = stream.len().min(end + step),
            Ok(None) => return (commands, None),
            Err(error) => return (commands, Some(error)),
        }
    }
}

/// Pieces of the grammar in any order get much further into a parser than random bytes do.
fn almost_resp() -> impl Strategy<Value = Vec<u8>> {
    let tokens = "* $ % ~ = , : - _ \r\n \r \n *1\r\n *2\r\n $1\r\n $0\r\n 0 1 -1 9223372036854775807 \" ' \\ \\x \t a";
    let token = select(tokens.split(' ').map(|token| token.as_bytes().to_vec()).collect::<Vec<_>>());
    vec(prop_oneof![9 => token, 1 => vec(any::<u8>(), 1..3)], 0..24).prop_map(|pieces| pieces.concat())
}

fn any_reply() -> impl Strategy<Value = Reply> {
    let leaf = prop_oneof![
        Just(Reply::Null),
        any::<i64>().prop_map(Reply::Integer),
        any::<f64>().prop_map(Reply::Double),
        vec(any::<u8>(), 0..40).prop_map(Reply::bulk),
        "[A-Z ]{0,9}".prop_map(Reply::error),
        ".{0,9}".prop_map(Reply::Text),
    ];
    leaf.prop_recursive(3, 20, 4, |inner| {
        prop_oneof![
            vec(inner.clone(), 0..4).prop_map(Reply::Array),
            vec(inner.clone(), 0..4).prop_map(Reply::Set),
            vec((inner.clone(), inner), 0..3).prop_map(Reply::Map),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn requests_survive_any_cut(commands in vec(vec(vec(any::<u8>(), 0..12), 1..12), 0..4), step in 1..20_usize) {
        let mut stream = Vec::new();
        for command in &commands {
            write_request(command, &mut stream);
        }
        prop_assert_eq!(read_in_steps(&stream, step), (commands, None));
    }

    #[test]
    fn garbage_reads_the_same_however_it_is_cut(stream in almost_resp(), step in 1..5_usize) {
        prop_assert_eq!(read_in_steps(&stream, step), read_in_steps(&stream, stream.len()));
    }

    #[test]
    fn garbage_never_reads_as_a_reply_longer_than_itself(stream in almost_resp()) {
        if let Ok(Some((_, length))) = parse_reply(&stream) {
            prop_assert!(length <= stream.len());
        }
    }

    #[test]
    fn replies_read_back_only_when_whole(reply in any_reply(), cut: prop::sample::Index) {
        let bytes = encode(&reply, Protocol::Resp3);
        prop_assert_eq!(parse_reply(&bytes[..cut.index(bytes.len())]), Ok(None));
        prop_assert_eq!(parse_reply(&bytes), Ok(Some((reply, bytes.len()))));
    }
}
