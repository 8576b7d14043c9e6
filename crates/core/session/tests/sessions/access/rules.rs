//! Every rule that is accepted holds, however the command is sent.

use cellmesh_session::{Config, check_rules};

use crate::world::{CORES, FIELD, World, planned_users};

fn world(rules: &'static str) -> World {
    World::with(Config::default(), &[("default", "secret", "~* &* +@all"), ("clerk", "pen", rules)])
}

/// The last reply of each is the command's, or the refusal of its transaction.
fn ways_to_send(command: &str, key: &str) -> [String; 4] {
    [
        command.into(),
        format!("MESH ONCE {key} {command}"),
        format!("MULTI; {command}; EXEC"),
        format!(r#"EVAL "return redis.pcall(unpack(ARGV))" 1 {key} {command}"#),
    ]
}

#[test]
fn a_rule_for_a_subcommand_holds_for_data_commands() {
    for rules in ["~* +@all -xgroup|destroy -xinfo|stream", "~* +@all -@stream +xgroup|create +xinfo|groups"] {
        let mut world = world(rules);
        let clerk = world.connect(FIELD);
        for key in ["{own}s", "far"] {
            assert_eq!(world.run(clerk, &format!("AUTH clerk pen; XGROUP CREATE {key} g 0 MKSTREAM")), "OK; OK");
            let forbidden = [format!("XGROUP Destroy {key} g"), format!("XINFO STREAM {key}")];
            for sent in forbidden.iter().flat_map(|command| ways_to_send(command, key)) {
                assert!(world.run(clerk, &sent).contains("-NOPERM"), "{sent} ran under {rules}");
            }
            assert!(world.run(clerk, &format!("XINFO GROUPS {key}")).starts_with("[[name g"));
        }
    }
}

#[test]
fn a_rule_for_a_first_argument_holds_in_a_script() {
    let publish = |channel| format!(r#"EVAL "return redis.pcall('PUBLISH', '{channel}', 1)" 1 {{own}}k"#);
    let sent = format!("AUTH clerk pen; {}; {}", publish("orders"), publish("news"));
    assert_eq!(world("~* &* +@all -publish|orders").run_at(FIELD, &sent), "OK; -NOPERM; 0");
}

#[test]
fn a_rule_that_no_command_can_fit_is_an_error() {
    for rules in ["-mesh|flush|on", "-xgroup|", "-@stream|destroy"] {
        assert!(check_rules("clerk", rules).is_err(), "{rules}");
        assert_eq!(world("").run_at(CORES[0], &format!("AUTH secret; ACL SETUSER clerk {rules}")), "OK; -ERR");
    }
}

#[test]
fn such_a_rule_in_an_earlier_releases_file_stops_no_cell() {
    let mut world = world("~* +@all -mesh|flush|on -xgroup| -@stream|destroy -del");
    assert_eq!(world.run_at(FIELD, "AUTH clerk pen; SET {own}k 1; DEL {own}k"), "OK; OK; -NOPERM");
    assert!(planned_users(&[("clerk", "pen", "-mash|flush|on")]).is_err());
}

#[test]
fn a_rule_for_a_first_argument_holds_for_a_read_that_waits() {
    let mut world = world("~* +xread|block");
    for key in ["{own}s", "far"] {
        assert_eq!(world.run_at(FIELD, &format!("AUTH secret; XADD {key} 1-1 f v")), "OK; 1-1");
        let replies =
            world.run_at(FIELD, &format!("AUTH clerk pen; XREAD STREAMS {key} 0; XREAD BLOCK 50 STREAMS {key} 0"));
        assert_eq!(replies, format!("OK; -NOPERM; [[{key} [[1-1 [f v]]]]]"));
    }
}

#[test]
fn forbidding_the_keyspace_forbids_listing_and_flushing_it() {
    let replies = world("~* +@all -@keyspace").run_at(FIELD, "AUTH clerk pen; KEYS *; FLUSHALL; FLUSHDB");
    assert_eq!(replies, "OK; -NOPERM; -NOPERM; -NOPERM");
    assert_eq!(world("~* +@keyspace").run_at(FIELD, "AUTH clerk pen; FLUSHALL"), "OK; -NOPERM");
}

#[test]
fn a_token_gives_no_right_to_exec() {
    let sent = "AUTH clerk pen; MULTI; SET {own}k 1; MESH ONCE t EXEC; GET {own}k";
    assert_eq!(world("~* +@all -exec").run_at(FIELD, sent), "OK; OK; QUEUED; -NOPERM; nil");
}

#[test]
fn a_subscriber_that_signs_in_as_another_user_keeps_nothing_of_the_first_ones_rights() {
    let mut world = world("~other &* +@all");
    let client = world.connect(FIELD);
    world.run(client, "HELLO 3 AUTH default secret; PSUBSCRIBE __keyspace@0__:{own}*");
    for (login, is_closed) in [("AUTH secret", false), ("AUTH clerk pen", true)] {
        assert_eq!(world.run(client, login), "OK");
        world.step();
        assert_eq!(world.is_closed(client), is_closed, "after {login}");
    }
}
