# limits-1: a link keeps all that its peer claims to have

**Fixed for what a sync link keeps. Found by** reading, while mending [guards-8](guards-8-floods-on-two-lanes.md).

**Showed as** a home that a stolen field cell took past its memory with `Want`, `Shown` or `Transactions` messages of made-up actors.

**Cause.** A link joins these into what it knows of its peer. The quota of knowledge weighed only frames.

**Fix.** A link from a field cell weighs that knowledge, the wanted and stopped spans and the vouchers after each MiB, and ends beyond a cap (`sync/src/claims.rs`). A fixed cap would cut off an honest ship for good,
so this one follows `MESH LIMIT`, and leaves out twice what the cell knows itself. So a thief's entries that have spread stop no other ship.

**Left.** One message is decoded before it is weighed, which can take over 64 MiB for a moment. What the control lane and the words of reading ahead keep was not examined.

**Test.** Sync's `link::tests::a_link_keeps_only_so_much_of_what_its_peer_claims`.

A thief can still take a small replica past its memory with frames: [guards-8](guards-8-floods-on-two-lanes.md) has the test that is expected to fail.
