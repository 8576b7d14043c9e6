//! Positions and borders.

use cellmesh_crdt::{Border, KeyDelta, Position, Unit, hash_tag};

#[test]
fn the_top_bits_are_the_redis_hash_slot() {
    let hash_slot = |key: &str| Position::of(key.as_bytes()).0 >> 50;
    assert_eq!(hash_slot("123456789"), 0x31C3);
    assert_eq!(hash_slot("foo"), 12182);
    assert_eq!(hash_slot("x{foo}y"), 12182);
    assert!(Position::of_hash_slots(12182..=12182).contains(&Position::of(b"foo")));
    assert_eq!(Position::of_hash_slots(0..=16383), Position(0)..=Position(u64::MAX));
}

#[test]
fn hash_tags_follow_the_redis_rules() {
    assert_eq!(hash_tag(b"a{b}{c}"), Some(&b"b"[..]));
    assert_eq!(hash_tag(b"a{{b}}"), Some(&b"{b"[..]));
    assert_eq!(hash_tag(b"a{}{b}"), None);
    assert_eq!(hash_tag(b"a{b"), None);
}

#[test]
fn a_tag_is_an_exact_range() {
    let east = Position::of_tag(b"east");
    for number in 0..1000 {
        assert_eq!(Position::of(format!("{{east}}:{number}").as_bytes()).tag_range(), east);
        assert!(!east.contains(&Position::of(format!("{{west{number}}}").as_bytes())));
    }
}

#[test]
fn a_position_is_written_as_sixteen_hex_digits() {
    assert_eq!("00000000000000ff".parse(), Ok(Position(255)));
    assert_eq!(Position(255).to_string(), "00000000000000ff");
    for wrong in ["ff", "+0000000000000ff", "000000000000000g"] {
        assert!(wrong.parse::<Position>().is_err(), "{wrong}");
    }
}

#[test]
fn a_delta_cut_between_units_loses_nothing() {
    let position = Position::of(b"k");
    let units = ["a", "b", "c"].map(|name| Unit::named(name.into())).into_iter().collect();
    let deltas = [KeyDelta { position, key: "k".into(), whole: true, units }];
    let names = |span| -> Vec<Vec<String>> {
        let units = |delta: KeyDelta| delta.units.iter().map(|unit| unit.name.escape_ascii().to_string()).collect();
        KeyDelta::all_within(&deltas, &span).map(units).collect()
    };
    let cut = Border::at(position, b"k", b"b");
    assert_eq!(names(Border::before(position)..cut.clone()), [["a"]]);
    assert_eq!(names(cut..Border::End), [["b", "c"]]);
    assert_eq!(names(Border::at(position, b"k", b"d")..Border::End), [[""; 0]], "the rest is touched, and empty");
    assert!(names(Border::after_key(position, b"k")..Border::End).is_empty());
}
