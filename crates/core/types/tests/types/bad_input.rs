//! No arguments and no stored bytes make a command panic.

use cellmesh_types::testing::cells;
use cellmesh_types::{Command, conflicts, delete_expired, key_info};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

const WORDS: &[&str] = &[
    "k",
    "k",
    "k",
    "other",
    "",
    "0",
    "1",
    "2",
    "-1",
    "1.5",
    "inf",
    "(",
    "-",
    "+",
    "$",
    "9223372036854775807",
    "-9223372036854775808",
    "limit",
    "count",
    "weights",
    "byscore",
    "rev",
    "min",
    "ex",
    "incr",
    "withscores",
];

fn command() -> impl Strategy<Value = Vec<&'static str>> {
    let names: Vec<_> = Command::all().map(|command| command.name).collect();
    (select(names), vec(select(WORDS), 0..6)).prop_map(|(name, rest)| [vec![name, "k"], rest].concat())
}

/// A unit name, a part name and a payload. Small bytes are the likeliest to decode.
fn item() -> impl Strategy<Value = (Vec<u8>, Vec<u8>, Vec<u8>)> {
    let bytes = |length| vec(prop_oneof![4 => 0..3_u8, 1 => any::<u8>()], length);
    let number_part = (select(&[(10, 0), (16, 1), (16, 2), (0, 3), (4, 4), (4, 5), (1, 9)]), bytes(16..17))
        .prop_map(|((id_bytes, role), id)| [&[0xFF], &id[..id_bytes], &[role]].concat());
    let unit_name =
        (0..9_u8, prop_oneof![Just(vec![]), bytes(0..3)]).prop_map(|(tag, rest)| [vec![tag], rest].concat());
    (unit_name, prop_oneof![Just(vec![]), bytes(0..9), number_part], bytes(0..24))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_command_answers_and_writes_nothing_if_it_fails(items in vec(item(), 0..6), commands in vec(command(), 60)) {
        let [mut cell] = cells();
        cell.with_key("k", |key| items.iter().for_each(|(unit, part, payload)| key.put(unit, part, 1, payload[..].into())));
        cell.with_key("k", |key| (conflicts(key), key_info(key, cellmesh_crdt::Unit::content_bytes), delete_expired(key, 0)));
        for words in commands {
            let before = cell.units("k");
            let reply = cell.call(&words.iter().map(|word| word.as_bytes()).collect::<Vec<_>>());
            if reply.is_error() || !Command::find(words[0].as_bytes()).unwrap().is_write {
                prop_assert_eq!(cell.units("k"), before, "{:?}", words);
            }
        }
    }
}

#[test]
fn a_number_whose_every_slot_a_peer_has_filled_still_counts() {
    let [mut cell] = cells();
    cell.run("INCR k");
    let unit = cell.units("k").remove(0);
    let (name, version) = (unit.parts[0].name.to_vec(), &unit.parts[0].versions[0]);
    // A run's name ends with its slot and its role, and its payload starts with its round.
    let of_other_round = [&[7], &version.payload[1..]].concat();
    for (payload, sum) in [(Vec::new(), "1"), (of_other_round, "65537")] {
        cell.with_key("k", |key| {
            for slot in 0..=u16::MAX {
                let forged = [&name[..name.len() - 3], &slot.to_be_bytes(), &name[name.len() - 1..]].concat();
                key.put(&unit.name, &forged, 0, payload[..].into());
            }
        });
        assert_eq!([cell.run("INCR k"), cell.run("GET k")], [sum, sum]);
    }
}

#[test]
fn no_pattern_makes_a_page_take_long() {
    let [mut cell] = cells();
    (0..20).for_each(|member| _ = cell.run(&format!("SADD k {member}{}", "a".repeat(60_000))));
    assert!(cell.run(&format!("SSCAN k 0 MATCH *{}b", "a".repeat(30_000))).starts_with("ERR a pattern"));
    let page = cell.run(&format!("SSCAN k 0 COUNT 1000 MATCH *{}b", "a".repeat(1000)));
    assert!(!page.starts_with("[0,") && !page.starts_with("ERR"), "{page}");
}
