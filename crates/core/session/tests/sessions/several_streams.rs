//! `XREADGROUP` over streams that no one cell holds together.

use crate::world::{FIELD, World};

#[test]
fn one_streams_error_is_the_reply_and_no_other_gives_an_entry() {
    let mut world = World::new();
    let apart = world.key_where(|key| world.homes(key).iter().any(|home| !world.homes("log").contains(home)));
    let client = world.connect(FIELD);
    assert_eq!(world.run(client, "XADD log 1 n a; XGROUP CREATE log g 0"), "1-0; OK");
    let read = |ids| format!("XREADGROUP GROUP g c STREAMS log {apart} {ids}");
    for ids in ["0 0", "> >", "> 0"] {
        let reply = world.run(client, &read(ids));
        assert!(reply.contains("NOGROUP"), "{ids}: {reply}");
    }
    assert_eq!(world.run(client, &format!("XADD {apart} 2 n b; XGROUP CREATE {apart} g 0")), "2-0; OK");
    assert!(world.run(client, &read("> wrong")).contains("ERR"));
    let reply = world.run(client, &read("> >"));
    assert!(reply.contains("1-0") && reply.contains("2-0"), "{reply}");
}
