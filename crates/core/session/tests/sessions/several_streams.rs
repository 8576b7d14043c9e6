//! `XREADGROUP` over streams that no one cell holds together.

use std::time::Duration;

use crate::world::{CORES, FIELD, World};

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

#[test]
fn one_streams_entries_do_not_hide_that_anothers_answer_is_lost() {
    // The answers are held from each moment on.
    let is_lost = |step_count: u32| {
        let mut world = World::new();
        let apart = world.key_where(|key| world.homes(key).iter().any(|home| !world.homes("log").contains(home)));
        let client = world.connect(FIELD);
        for key in ["log", &apart] {
            assert_eq!(world.run(client, &format!("XADD {key} 1 n a; XGROUP CREATE {key} g 0")), "1-0; OK");
        }
        world.send(client, &format!("XREADGROUP GROUP g c STREAMS log {apart} > >"));
        (0..step_count).for_each(|_| world.step());
        CORES.into_iter().for_each(|home| world.hold_answers(home, FIELD, Duration::from_secs(5)));
        let reply = world.receive(client, 1);
        world.pass(Duration::from_secs(10));
        let is_given = world.run_at(FIELD, &format!("XPENDING {apart} g")).starts_with("[1 ");
        assert!(!is_given || reply.contains(&apart) || reply == "-UNCERTAIN", "{step_count}: {reply}");
        is_given && reply == "-UNCERTAIN"
    };
    assert!((0..40).filter(|step_count| is_lost(*step_count)).count() > 0);
}
