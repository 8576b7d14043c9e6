//! Holds the stored forms of values, which frames carry as they are, against their saved samples.

use cellmesh_samples::Samples;
use cellmesh_types::testing::cells;

/// The commands that make each key.
const KEYS: [(&str, &str); 10] = [
    ("string", "SET string text EX 60"),
    ("counter", "SET counter 5; INCRBY counter 300; INCRBYFLOAT counter 0.5; EXPIRE counter 60; PERSIST counter"),
    ("hash", "HSET hash a text; HINCRBY hash b 2"),
    ("set", "SADD set a b"),
    ("ranked", "ZADD ranked 1.5 a; ZINCRBY ranked 2 a; GEOADD ranked 39.6 -4 port"),
    ("list", "RPUSH list a c; LINSERT list BEFORE c b; LSET list 0 d"),
    ("graph", "EDGE.ADD graph a b 2 {}"),
    (
        "json",
        r#"JSON.SET json $ {"a":[1],"b":2}; JSON.ARRAPPEND json $.a 2; JSON.NUMINCRBY json $.b 1; JSON.SET json $.c true"#,
    ),
    (
        "stream",
        "XADD stream 1-1 a b; XADD stream 2-1 a c; XGROUP CREATE stream g 0; XREADGROUP GROUP g c STREAMS stream >; XACK stream g 1-1",
    ),
    ("removed", "JSON.SET removed $ [1,2]; JSON.DEL removed $[0]"),
];

/// The same for what protocol 7 has brought.
const KEYS_OF_7: [(&str, &str); 1] =
    [("rewound", "XADD rewound 1-1 a b; XADD rewound 2-1 a c; XGROUP CREATE rewound g $; XGROUP SETID rewound g 1-1")];

/// And protocol 8.
const KEYS_OF_8: [(&str, &str); 2] =
    [("sealed", "MESH FINAL DEL sealed"), ("sealed-member", "SADD sealed-member a; MESH FINAL SREM sealed-member b")];

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    let add = |samples: Samples, ((key, commands), protocol): ((&'static str, &str), u8)| {
        let [mut cell] = cells();
        cell.protocol = protocol;
        for command in commands.split("; ") {
            assert!(!cell.call(&Vec::from_iter(command.split(' ').map(str::as_bytes))).is_error(), "{command}");
        }
        samples.exact(key, postcard::to_stdvec(&cell.units(key)).unwrap())
    };
    let keys =
        KEYS.map(|key| (key, 6)).into_iter().chain(KEYS_OF_7.map(|key| (key, 7))).chain(KEYS_OF_8.map(|key| (key, 8)));
    let samples = keys.fold(Samples::default(), add);
    let revived = [
        ("revived-string", KEYS[0]),
        ("revived-counter", KEYS[1]),
        ("revived-json", KEYS[7]),
        ("revived-stream", KEYS[8]),
    ];
    revived.into_iter().fold(samples, |samples, (name, key)| samples.exact(name, revive(key))).check("types");
}

/// A key's page, and what that stores.
fn revive((key, commands): (&str, &str)) -> Vec<u8> {
    let [mut cell] = cells();
    commands.split("; ").for_each(|command| _ = cell.run(command));
    let saved = cell.call(&[b"KEY.SAVED", key.as_bytes(), b"0"]);
    let page = saved.as_list().unwrap()[1].as_bytes().unwrap();
    cell.run(&format!("DEL {key}"));
    cell.call(&[b"KEY.REVIVE", key.as_bytes(), page]);
    postcard::to_stdvec(&(page, cell.units(key))).unwrap()
}
