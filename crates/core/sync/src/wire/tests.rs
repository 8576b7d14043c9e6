//! Batches come back as they went in, and no bytes make a decoder panic.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{
    Actor, Blob, Border, Closing, Dot, Frame, KeyDelta, Knowledge, Part, Position, RING, Removal, Removals, Unit,
    Vector, Version,
};
use itertools::Itertools;
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::sketch::Summary;

fn dot() -> impl Strategy<Value = Dot> {
    (0..6_u64, prop_oneof![1..50_u64, 1..u64::MAX]).prop_map(|(actor, sequence)| Dot { actor: Actor(actor), sequence })
}

fn name() -> impl Strategy<Value = Vec<u8>> {
    vec(0..3_u8, 0..30)
}

fn units() -> impl Strategy<Value = Vec<Unit>> {
    let versions = btree_map(dot(), (prop_oneof![Just(0), any::<u64>()], vec(any::<u8>(), 0..100)), 0..3);
    let version = |(dot, (time_ms, payload)): (Dot, (u64, Vec<u8>))| Version { dot, time_ms, payload: payload.into() };
    let part = move |(name, versions): (Vec<u8>, BTreeMap<_, _>)| Part {
        name: name.into(),
        versions: versions.into_iter().map(version).collect(),
    };
    let unit = move |(name, parts): (Vec<u8>, BTreeMap<_, _>)| Unit {
        name: name.into(),
        parts: parts.into_iter().map(part).collect(),
    };
    btree_map(name(), btree_map(name(), versions, 0..3), 0..3).prop_map(move |all| all.into_iter().map(unit).collect())
}

fn parcel() -> impl Strategy<Value = Parcel> {
    let keys = btree_map(name(), (any::<bool>(), units()), 0..4);
    let summary = proptest::option::of((vec(any::<u64>(), 0..40), 0..9_usize));
    (keys, vec(dot(), 0..6), any::<bool>(), summary, any::<u64>()).prop_map(|(keys, base, swept, summary, start)| {
        let delta = |(key, (whole, units)): (Vec<u8>, (bool, Vec<Unit>))| KeyDelta {
            position: Position::of(&key),
            key: key.into(),
            whole,
            units: units.into(),
        };
        let keys = keys.into_iter().map(delta).sorted_by(|left, right| left.order().cmp(&right.order())).collect_vec();
        let parts = keys.iter().flat_map(|delta| &delta.units).flat_map(|unit| &unit.parts);
        let upto: Vector = parts.flat_map(|part| &part.versions).map(|version| version.dot).collect();
        let span = if keys.is_empty() { Border::before(Position(start))..Border::End } else { RING.clone() };
        let summary = summary.map(|(set, symbols)| Summary::of(&set, symbols));
        // Some name listed items, and some name keys and items that are not listed.
        let listed = upto.dots().flat_map(|dot| keys.iter().flat_map(move |delta| Removal::of_write(delta, dot)));
        let unlisted = |it: Removal| {
            let key = Blob::new(&it.key[..it.key.len().saturating_sub(start as usize % 2)]);
            Removal { position: Position::of(&key), key, item: Some(("unit".into(), "part".into())), ..it }
        };
        let named = listed.flat_map(|removal| [removal.clone(), unlisted(removal)]).collect();
        let removals = Removals::new(named, upto.dots().filter(|_| swept).collect());
        Parcel { summary, ..Frame { span, base: base.into(), upto, swept, keys, removals }.into() }
    })
}

const EFFORTS: [Effort; 6] =
    [Effort::Lightest, Effort::Light, Effort::Usual, Effort::Firm, Effort::Strong, Effort::Strongest];

fn flat(columns: Vec<Column>) -> Vec<u8> {
    columns.into_iter().flat_map(|column| column.0).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_stream_of_batches_comes_back(batches in vec((vec(parcel(), 0..4), proptest::sample::select(&EFFORTS[..]), any::<bool>()), 1..5)) {
        let (mut encoder, mut decoder) = (FrameCodec::default(), FrameCodec::default());
        let (mut compressor, mut decompressor) = (Compressor::default(), Decompressor::default());
        for (parcels, effort, rests) in batches {
            if rests {
                compressor.close();
            }
            let (packing, bytes) = compressor.pack(&encoder.encode(&parcels), effort);
            prop_assert_eq!(decoder.decode(&decompressor.unpack(packing, &bytes)?)?, parcels);
        }
    }

    #[test]
    fn knowledge_comes_back(borders in btree_set(any::<u64>(), 0..9), vectors in vec(vec(dot(), 0..6), 8)) {
        let spans = BTreeSet::into_iter(borders).map(|position| Border::before(Position(position))).tuple_windows();
        let pieces = spans.zip(vectors).map(|((start, end), dots)| (start..end, Vector::from(dots)));
        let knowledge = Knowledge::from(pieces.collect_vec());
        let want = Message::ToSender(ToSender::Want { spans: Vec::new(), knowledge, staged: Vec::new() });
        prop_assert_eq!(decode::<Message>(&encode(&want))?, want);
    }

    #[test]
    fn a_damaged_batch_never_panics(parcels in vec(parcel(), 1..3), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let whole = flat(FrameCodec::default().encode(&parcels));
        for (place, byte) in damage {
            let mut bytes = whole.clone();
            bytes[place % whole.len()] = byte;
            let _ = FrameCodec::default().decode(&bytes);
            prop_assert!(FrameCodec::default().decode(&whole[..place % whole.len()]).is_err());
        }
    }

    #[test]
    fn noise_never_panics(noise in vec(prop_oneof![0..4_u8, any::<u8>()], 0..200)) {
        let _ = decode::<Message>(&[&[VERSION], &noise[..]].concat());
        let _ = Packed::deserialize(&mut postcard::Deserializer::from_bytes(&noise));
        let _ = FrameCodec::default().decode(&noise);
        let _ = Decompressor::default().unpack(Packing::Opening, &noise);
    }
}

#[test]
fn another_format_is_named() {
    let error = decode::<Message>(&[9, 0]).unwrap_err();
    assert_eq!(error.to_string(), "the peer speaks sync format 9, and this cell speaks 1");
}

#[test]
fn a_header_does_not_grow_with_the_actors() {
    let header_bytes = |actors: u64| {
        let mut codec = FrameCodec::default();
        let base: Vector = (1..=actors).map(|actor| Dot { actor: Actor(actor), sequence: 7 }).collect();
        let upto = base.with(Dot { actor: Actor(1), sequence: 8 });
        let frame = Frame::rise(RING.clone(), Vector::default(), base.clone());
        codec.encode(&[frame.clone().into()]);
        flat(codec.encode(&[Frame { base, upto, ..frame }.into()])).len()
    };
    assert_eq!(header_bytes(1000), header_bytes(1));
}

#[test]
fn a_closing_does_not_grow_with_the_actors() {
    let closing_bytes = |actors: u64| {
        let known: Vector = (1..=actors).map(|actor| Dot { actor: Actor(actor), sequence: 7 }).collect();
        let dot = Dot { actor: Actor(1), sequence: 8 };
        let frame = Frame::rise(RING.clone(), known.clone(), known.with(dot));
        let plain = [Parcel::from(frame)];
        let closed = [Parcel { closings: vec![(RING.clone(), Closing { round: 3, dot, known })], ..plain[0].clone() }];
        let bytes = flat(FrameCodec::default().encode(&closed));
        assert_eq!(FrameCodec::default().decode(&bytes).unwrap(), closed);
        bytes.len() - flat(FrameCodec::default().encode(&plain)).len()
    };
    assert_eq!(closing_bytes(1000), closing_bytes(1));
}

#[test]
fn the_first_header_refers_to_what_the_receiver_said_first() {
    let vector = |sequence: u64| Vector::from_iter((1..=1000).map(|actor| Dot { actor: Actor(actor), sequence }));
    let half = Border::before(Position(1 << 63));
    let [left, right] = [RING.start.clone()..half.clone(), half..Border::End];
    let frame = |span: &Span, base: Vector| {
        let upto = base.with(Dot { actor: Actor(1), sequence: 99 });
        [Parcel::from(Frame::rise(span.clone(), base, upto))]
    };
    let mut heard = FirstKnown::default();
    heard.add(&vec![(left.clone(), vector(7))].into());
    // The receiver has spoken again, and the sender has yet to hear it.
    let mut said = heard.clone();
    said.add(&vec![(RING.clone(), vector(8))].into());
    let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
    let sizes = [frame(&left, vector(7)), frame(&right, vector(7)), frame(&right, Vector::default())].map(|parcels| {
        let bytes = packer.pack(&parcels, &heard, Effort::Light);
        let Ok(Message::Batch(Delivery { batch, .. })) = decode(&bytes) else { panic!("it is no batch") };
        assert_eq!(unpacker.unpack(&batch, &said).unwrap(), parcels);
        bytes.len()
    });
    assert!(sizes[0] < 100, "{sizes:?}");
}

#[test]
fn a_field_costs_less_than_its_dot() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    const KEYS: usize = 2000;
    let mut random = StdRng::seed_from_u64(1);
    let mut delta = |index: usize| {
        let dot = Dot { actor: Actor(1), sequence: random.random_range(1..500_000) };
        let versions = [Version { dot, time_ms: 0, payload: [0, 0, 0, random.random_range(1..9)].into() }].into();
        let parts = [Part { name: "one writer's run".into(), versions }].into();
        let units = [Unit { name: format!("member-{}", random.random_range(0..64)).into(), parts }].into();
        let key = format!("crew:{index}");
        KeyDelta { position: Position::of(key.as_bytes()), key: key.into(), whole: false, units }
    };
    let keys = (0..KEYS).map(&mut delta).collect();
    let frame = Frame { swept: true, keys, ..Frame::rise(RING.clone(), Vector::default(), Vector::default()) };
    let bytes = Packer::default().pack(&[frame.into()], &FirstKnown::default(), Effort::Usual).len();
    // The dots alone have 2.4 bytes of entropy each.
    assert!(bytes < KEYS * 9 / 2, "{bytes} bytes");
}

#[test]
fn a_large_batch_at_a_light_effort_stands_alone() {
    let text = |bytes: usize| Vec::from_iter((0..).flat_map(|number: u32| number.to_string().into_bytes()).take(bytes));
    let (mut compressor, mut decompressor) = (Compressor::default(), Decompressor::default());
    let batches =
        [(1000, Effort::Light), (300_000, Effort::Light), (1000, Effort::Light), (5_000_000, Effort::Lightest)];
    let packings = batches.map(|(bytes, effort)| {
        let (packing, packed) = compressor.pack(&[Column(text(300)), Column(text(bytes))], effort);
        assert!(decompressor.unpack(packing, &packed) == Ok([text(300), text(bytes)].concat()));
        packing
    });
    assert_eq!(packings, [Packing::Opening, Packing::Alone, Packing::Continuing, Packing::Alone]);
}

#[test]
fn the_lightest_effort_is_spared_while_it_saves_little() {
    let mut random = StdRng::seed_from_u64(1);
    let noise = Vec::from_iter((0..200_000).map(|_| random.random::<u8>()));
    let (mut compressor, mut decompressor) = (Compressor::default(), Decompressor::default());
    let mut plain_among_32 = |bytes: &[u8], effort| {
        let is_plain = |_: &u32| {
            let (packing, packed) = compressor.pack(&[Column(bytes.to_vec())], effort);
            assert!(decompressor.unpack(packing, &packed).as_deref() == Ok(bytes));
            packing == Packing::Plain
        };
        (0..32).filter(is_plain).count()
    };
    assert_eq!(plain_among_32(&noise, Effort::Lightest), 30);
    assert_eq!(plain_among_32(&noise, Effort::Light), 0);
    assert_eq!(plain_among_32(&[0; 200_000], Effort::Lightest), 15);
    assert_eq!(plain_among_32(&[0; 200_000], Effort::Lightest), 0);
}

/// The first frames go in listings of so many each.
fn pack_with_listings(mut parcels: Vec<Parcel>, counts: &[usize]) -> Bytes {
    let (mut packer, mut rest) = (Packer::default(), parcels.iter_mut());
    for count in counts {
        let lay_bare = |Parcel { frame, .. }: &mut Parcel| std::mem::replace(frame, frame.bare());
        packer.listings.push(Listing::of(&Vec::from_iter(rest.by_ref().take(*count).map(lay_bare))));
    }
    packer.pack(&parcels, &FirstKnown::default(), Effort::Usual)
}

fn batch_in(bytes: &[u8]) -> Option<Batch> {
    match decode(bytes).ok()? {
        Message::Batch(delivery) => Some(delivery.batch),
        Message::BatchWithListings(batch, listings) => Some(Batch { listings, ..batch }),
        _ => None,
    }
}

proptest! {
    #[test]
    fn listings_fill_their_frames_and_no_damage_to_them_panics(parcels in vec(parcel(), 4), at: usize, byte: u8) {
        let unpack = |bytes: &[u8]| Unpacker::default().unpack(&batch_in(bytes)?, &FirstKnown::default()).ok();
        let mut bytes = pack_with_listings(parcels.clone(), &[1, 2]).to_vec();
        prop_assert_eq!(unpack(&bytes), Some(parcels));
        let length = bytes.len();
        bytes[at % length] = byte;
        unpack(&bytes);
    }
}

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    use proptest::strategy::ValueTree;

    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let mut parcels = || {
        let mut parcels = vec(parcel(), 6).new_tree(&mut runner).unwrap().current();
        let keys = parcels.iter_mut().flat_map(|parcel| &mut parcel.frame.keys);
        let parts = keys.flat_map(|key| &mut key.units).flat_map(|unit| &mut unit.parts);
        let document = (0..2000).map(|item| format!("\"crate {}\"", item * item % 97)).join(", ");
        parts.flat_map(|part| &mut part.versions).take(1).for_each(|it| it.payload = document.as_bytes().into());
        let Parcel { frame, closings, vouchers, .. } = &mut parcels[0];
        let (dot, known) = (Dot { actor: Actor(1), sequence: 2 }, frame.upto.clone());
        frame.upto = known.with(dot).with(Dot { actor: Actor::ROUND, sequence: 3 });
        let signature = cellmesh_replica::Signature { certificate: "certificate".into(), bytes: "signature".into() };
        vouchers.push(cellmesh_replica::Voucher { writes: vec![(RING.clone(), known.with(dot))].into(), signature });
        closings.push((frame.span.clone(), Closing { round: 3, dot, known }));
        parcels
    };
    let batches = EFFORTS.map(|effort| Packer::default().pack(&parcels(), &FirstKnown::default(), effort).into());
    let with_listings = pack_with_listings(parcels(), &[2, 3]).into();
    let read = |bytes: &[u8]| {
        let meaning = |Parcel { frame, summary, closings, vouchers, names: _ }: Parcel| {
            let Frame { span, base, upto, swept, keys, removals } = frame;
            (span, base, upto, swept, keys, removals, summary, closings, vouchers)
        };
        let parcels = Unpacker::default().unpack(&batch_in(bytes)?, &FirstKnown::default()).ok()?;
        postcard::to_stdvec(&parcels.into_iter().map(meaning).collect_vec()).ok()
    };
    cellmesh_samples::Samples::default()
        .message::<Message>("message")
        .message::<parts::Columns>("receipts")
        .message::<Patches>("patches")
        .coded("batch", batches.into(), read)
        .coded("batch-with-listings", vec![with_listings], read)
        .check("sync");
}
