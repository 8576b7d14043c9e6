//! The decoders of stored bytes return errors, and never panic, whatever they are given.

use cellmesh_crdt::{Actor, Dot, KeyDelta, Knowledge, Part, Position, RING, Unit, Vector, Version};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::Lsn;
use crate::log::block::{self, Block};
use crate::log::entry::{Entry, Head};
use crate::log::recap::{self, Recap};
use crate::store::actors::ActorTable;
use crate::store::meta::Meta;
use crate::store::row::{Content, RowCodec};
use crate::store::row_key;

const DOT: Dot = Dot { actor: Actor(7), sequence: 300 };

fn unit() -> Unit {
    let versions =
        ["short", "long enough to be stored apart"].map(|text| Version { dot: DOT, time_ms: 5, payload: text.into() });
    Unit { name: "unit".into(), parts: [Part { name: "part".into(), versions: versions.into_iter().collect() }].into() }
}

fn codec() -> RowCodec {
    RowCodec { actors: ActorTable::new(vec![DOT.actor]), payload_apart_bytes_min: 10 }
}

fn log_sectors() -> Vec<u8> {
    let mut sectors = Vec::new();
    crate::log::sectors::fill(&mut sectors, log_block().seal(3, 0, None), 3);
    sectors
}

fn head_row() -> Vec<u8> {
    let mut row = Vec::new();
    codec().encode(&Content::Whole(&[unit()]), &mut row, &mut Vec::new());
    row
}

fn log_block() -> Block {
    let delta = KeyDelta { position: Position(9), key: "key".into(), whole: false, units: [unit()].into() };
    let (mut block, mut body) = (Block::new(Lsn(0), Vec::new()), Vec::new());
    Head::Merge { span: RING.clone(), gain: Vector::from_iter([DOT]), removals: Default::default() }
        .encode([&delta], &mut body);
    block.push(0, &body);
    block.finish(&Recap::default(), 512);
    block
}

/// Random bytes, or sound ones with some overwritten and the end cut off.
fn bytes_like(sound: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let changes = prop::collection::vec((0..sound.len(), any::<u8>()), 0..4);
    let mutated = (changes, 0..sound.len() * 2).prop_map(move |(changes, length)| {
        let mut bytes = sound.clone();
        changes.into_iter().for_each(|(index, byte)| bytes[index] = byte);
        bytes.truncate(length);
        bytes
    });
    prop_oneof![1 => prop::collection::vec(any::<u8>(), 0..200), 4 => mutated]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn only_an_unchanged_block_in_its_own_place_is_found(bytes in bytes_like(log_sectors())) {
        let sound = log_block();
        prop_assert!(block::find_all(3, &bytes).unwrap().iter().all(|found| found.content() == sound.content()));
        prop_assert_eq!(block::find_all(4, &bytes).unwrap().len(), 0);
    }

    #[test]
    fn log_entries(bytes in bytes_like(log_block().content().to_vec())) {
        let mut content = &bytes[..];
        while let Ok(entry) = Entry::take(&mut content) {
            entry.keys().for_each(drop);
        }
    }

    #[test]
    fn recaps(bytes in bytes_like(recap::summarize(log_block().content(), &[]).unwrap().unwrap())) {
        let _ = (recap::read(&bytes), recap::summarize(&bytes, &[]));
    }

    #[test]
    fn repeats(bytes in bytes_like(recap::repeat(log_block().content(), &[], &Default::default()).unwrap().unwrap())) {
        let _ = recap::read(&bytes);
    }

    #[test]
    fn rows(bytes in bytes_like(head_row())) {
        let _ = (codec().decode(None, &bytes), codec().decode(Some(b"unit"), &bytes));
    }

    #[test]
    fn the_meta_row(bytes in bytes_like(
        Meta::encode(cellmesh_crdt::protocol::OLDEST, Lsn(1), &Knowledge::from(vec![(RING.clone(), Vector::from_iter([DOT]))]), &codec().actors)
    )) {
        let _ = Meta::decode(&bytes, Some(&bytes));
    }

    #[test]
    fn row_keys(bytes in bytes_like(row_key::unit(Position(9), b"a\0b", b"unit"))) {
        if let Ok(row_key::Parsed { position, key, unit }) = row_key::parse(&bytes) {
            let again = unit.map_or_else(|| row_key::head(position, &key), |unit| row_key::unit(position, &key, unit));
            prop_assert_eq!(again, bytes.clone());
        }
    }
}
