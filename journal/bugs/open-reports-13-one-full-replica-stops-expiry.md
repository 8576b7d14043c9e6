# reports-13: one full replica stopped expiry for good

**Found by** a model, as tester of 0.8.0.

**How it showed.** Photos with a life of 30 s overfilled one linked replica. No cell ever deleted them, so it never got room.

**Cause.** A replica answered a roll call only once it had the call's dot, which lay behind the writes that did not fit. The keeper went on without a dark replica, but not without a linked one.
Deletions would not have reached it either: they come in frames that also have new keys, and a full depot never asked anew for the frames that it held.

**Fix.** Such a replica gives a *short* answer, with what it has (`mesh/src/rounds/shortage.rs`). That settles the keys whose deadlines it has, and those that came with their deadlines. It serves no round.
A keeper that cannot merge cedes its ranges. A frame that also removes may go a little further than one that only adds, and any replica asks anew for what does not fit.

**Tests.** `expiry::no_replica_that_is_too_full_to_merge_stops_expiry` and `a_full_replica_that_lacks_a_deadline_can_still_overrule_it` in `mesh`.

**Cost.** Short answers and ceding wait for protocol 9. Ceding cancels an open round. A full replica is sent its held frames again after each roll call.

**Still open.** A key whose deadline came in a later write waits until that replica has the deadline. It could otherwise merge the key without it, go dark, and lengthen a life that the keeper has ended.
