# storage 10: a sorted set of long members took every replica past its memory

**Found by** a model, as tester of 0.8.0.

**How it showed.** Single `ZADD`s of 4 kB took both depots of 256 MiB to over 600 near the 30,000th member.

**Cause.** A key's stored order was built in memory once it had a count of members, whatever their size. Its later entries did not count as unwritten by their size either.

**Fix.** The order is built once it has 128 bytes for each of those members, and a larger one goes to the store in steps (`replica/src/cache/overlay.rs`). Changed entries count by their size.

**Test.** `orders::the_order_of_long_members_never_comes_all_at_once` in `replica`.

**Cost.** A key of an earlier release that has no order is read twice when it gets one.
