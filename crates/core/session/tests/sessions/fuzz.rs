//! Random commands, and damaged messages from a peer.

use std::task::Waker;

use cellmesh_crdt::Tier;
use cellmesh_session::Home;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use crate::world::{FIELD, World};

const NAMES: &str = "PING MULTI EXEC DISCARD MESH MESH WAIT AUTH HELLO CLIENT SELECT RESET ACL COMMAND CONFIG INFO SCAN KEYS \
    RANDOMKEY DBSIZE FLUSHALL MGET MSET DEL EXISTS JSON.MGET EDGE.PATH SINTER RENAME INCR SADD ZUNIONSTORE";
const WORDS: &str = "k j {own}k 1 2 -1 99999999999999999999 '' * ONCE INCR EXEC SPLIT MOVE HOLD CONFLICTS CURSOR KEYINFO SCAN \
    COUNT MATCH TYPE GET GETKEYS INFO SETNAME AUTH a $";

fn command() -> impl Strategy<Value = String> {
    let word = |words: &'static str| select(words.split_whitespace().collect::<Vec<_>>());
    (word(NAMES), vec(word(WORDS), 0..5)).prop_map(|(name, args)| format!("{name} {}", args.join(" ")))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_command_gets_exactly_one_reply(commands in vec(command(), 1..30), is_dark: bool) {
        let mut world = World::new();
        if is_dark {
            world.isolate(FIELD);
        }
        let replies = world.run_at(FIELD, &format!("{}; RESET; ECHO end", commands.join(";")));
        prop_assert!(replies.ends_with("RESET; end"), "{}", replies);
    }

    #[test]
    fn damaged_messages_do_no_harm(commands in vec(command(), 1..30), damage in vec((any::<Index>(), any::<u8>()), 1..4)) {
        let mut world = World::new();
        let spoil = |mut message: Vec<u8>| {
            damage.iter().for_each(|(index, byte)| *index.get_mut(&mut message) = *byte);
            message
        };
        let (client, now) = (world.connect(FIELD), world.clock(FIELD));
        world.send(client, &format!("INCR k; MGET j k; {}", commands.join(";")));
        for (_, asks) in world[FIELD].service.poll(Waker::noop(), now).messages {
            for asks in [spoil(asks.clone()), asks] {
                let mut home = Home::new(world["a"].service.clone(), FIELD.into(), Tier::Field);
                drop(home.handle_asks(&asks, now));
                home.poll(Waker::noop(), now);
                world["a"].replica.settle().unwrap();
                while let Some(answers) = home.poll_transmit() {
                    drop(world[FIELD].service.handle_answers(&"a".into(), &spoil(answers), cellmesh_session::Uptake::AtOnce, now));
                }
            }
        }
        world.isolate("a");
        world.pass(crate::world::STEP * 4);
        prop_assert_eq!(world.run_at(FIELD, "PING"), "PONG");
    }
}
