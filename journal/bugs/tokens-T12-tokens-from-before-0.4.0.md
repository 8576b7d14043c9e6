# tokens-T12: a token from before the upgrade to 0.4.0 can still count twice

**Found by** reading the fixes of [T3](tokens-T3-a-home-filled-through-a-spared-ship.md), [T4](tokens-T4-repeats-outlive-a-removal.md) and [T6](tokens-T6-a-reply-expires-before-its-binding.md).

**Cause.** Each of those fixes saves something with the token: a floor where a ship was spared its receipt, a ticket in its binding, or a void for each step. Release 0.3.0 saved none of these.
It ends when those tokens have had their 7 days of running time.

**Fix, for bindings.** A home that has run for 7 days no longer says that it never ran a try with no ticket, so the retry gets `UNCERTAIN`.
`once::a_home_that_has_let_a_reply_expire_does_not_deny_a_write_that_0_3_0_bound_with_no_ticket` in `sessions` fails without that.

**Fix, for floors.** A field cell that opens a store of 0.5.1 or earlier assumes a floor over the writes of every cell but itself. A note that is written with the store's new version keeps that due across a crash.
`once::a_ship_that_0_3_0_may_have_spared_gets_a_floor_over_the_writes_of_the_core` and `once::a_ship_that_0_3_0_may_have_spared_gets_a_floor_over_the_writes_of_another_ship` show the floor.

Neighbours' writes were first left out. The store has the same bytes whether the ship was spared a receipt or the write had no token, and no home can fill a floor over what a ship carries for a dark neighbour.
So cluster clients may get no token through there for 7 days. That refusal is better than a double count: `once::a_ship_that_0_3_0_may_have_spared_gets_a_floor_over_the_writes_of_a_neighbor`.

At first only a store of 0.3.0 got one. But one that 0.4.0 or 0.5.0 has opened no longer says that it was of 0.3.0, so those versions get it too.

**Still open.**

- A folder that went from 0.3.0 by way of 0.4.0 or 0.5.0, and then of 0.6 or 0.7, within 7 days of running time. It has the bytes of any folder of those releases, so the same floor would refuse tokens at every ship
  after the usual upgrade. `once::a_ship_that_0_3_0_may_have_spared_gets_a_floor_though_…` is expected to fail.
- Voids that 0.3.0 joined. A home could make their steps again from its receipts, by reading all of those once. That was not built, and has no test.

**Tried, and undone: the same floor for a store of 0.6.** The marked test then passed. But a ship of 0.6 that had never run 0.3.0 and carried one write of a neighbour gave its home a floor, with no fault at all. That home still had it a minute later,
and a floor refuses cluster clients' tokens. Doing so for 0.7 too would bring that to the usual upgrade, for the sake of three upgrades within a week.

**Cost.** A binding of 0.3.0 whose write never arrived gets `UNCERTAIN`. A home that is filled from such a ship has a floor for 7 days, or until another home fills it, and the ship keeps its own for up to 14. So has a home that gets a stranger's writes only from such a ship, which had them from a courier.
