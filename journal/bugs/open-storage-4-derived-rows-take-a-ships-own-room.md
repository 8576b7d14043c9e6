# storage 4: an index or a sorted set took a ship's own room

**Found by** a model, as tester of 0.8.0. A review of the promises found the third case, C6.

**How it showed.** `FT.CREATE` at a depot took a ship with half of its disk free to 0 MiB, and so did one sorted set of long members. The dark ship then refused its own writes.
A dark neighbour's forwarded writes counted as the ship's own.

**Cause.** Only frames were let in and booked. The rows that a cell derives from them asked nobody, and a key's whole order was written when it reached a count of members.

**Fix.** Derived rows are booked, and take only the room that others' writes could (`replica/src/bookings.rs`). A key with no room for its entries is postponed, and an order that does not fit is not built.
Both states already had right answers. An order is now also stored from a size on, and each later entry is booked. A forwarded write stops where a fetched key does. The repeat of a token writes nothing, and so still gets its reply.

**Tests.** `own_room` in `sessions`, and `orders` in `replica`.

**Cost.** On a nearly full disk, queries and ranks read the keys themselves. A collection whose members have over 128 bytes gets its stored order sooner.
