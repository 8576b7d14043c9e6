//! Only database 0 exists, and a connection that has asked for another touches none of its keys.

use crate::queries::world_with_index;
use crate::world::World;

#[test]
fn no_listing_or_index_is_used_after_a_refused_select() {
    let mut world = world_with_index(3, "ON HASH SCHEMA kg NUMERIC");
    let client = world.connect("a");
    assert_eq!(world.run(client, "HSET k kg 1; SELECT 1"), "1; -ERR");
    let listings = "SCAN 0; KEYS *; DBSIZE; RANDOMKEY; MESH SCAN 0; MESH CHANGES 0; MESH CONFLICTS; MESH KEYINFO k";
    for command in listings.split(';').chain(["FT.SEARCH lots *", "FT.AGGREGATE lots *", "FT.DROPINDEX lots DD"]) {
        assert_eq!(world.run(client, command), "-ERR", "{command}");
    }
    assert_eq!(world.run(client, "PING; SELECT 0; FT.SEARCH lots *"), "PONG; OK; [1 k [kg 1]]");
}

#[test]
fn a_select_in_a_transaction_changes_nothing() {
    let mut world = World::new();
    assert_eq!(world.run_at("a", "MULTI; SELECT 1; DISCARD; GET k"), "OK; -ERR; OK; nil");
    assert_eq!(world.run_at("a", "MULTI; SELECT 1; SET k 1; EXEC; GET k"), "OK; -ERR; QUEUED; -EXECABORT; nil");
    assert_eq!(world.run_at("a", "SELECT 1; MULTI; SELECT 0; DISCARD; GET k"), "-ERR; OK; -ERR; OK; -ERR");
    assert_eq!(world.run_at("a", "MULTI; SELECT 0; GET k; EXEC"), "OK; QUEUED; QUEUED; [OK nil]");
}
