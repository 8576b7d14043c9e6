# vcore-3: erased counters came back when the end of their key merged first

**Found by** testing the core. It came with the fix of [storage-10](storage-10-deleting-counters.md).

**How it showed.** A ship had seen the `DEL` of 60,000 counters. Its link dropped inside that key, the keeper swept the erasure, and on the ship's return all 60,000 showed again for 3 s.
If the link dropped then, they stayed, and `HINCRBY 1` on a deleted 5 gave 6.

**Cause.** The erasure sorts last, so that its removal would come after the members'. But after a cut a link first sends what is furthest behind, which is the key's end.

**Fix.** The sweep leaves an *echo*: the erasure again, which counts only at a cell that has the sweep's last write for just a part of the key. It comes with a shroud, and goes when the keeper lifts that.

| not built | fault |
| --- | --- |
| Send a key's pieces in order. | The start can be read before the sweep, and the end after it. |
| Keep the erasure itself until a roll call. | The key would have no stored index, and none of its expired data would go, while a ship is dark. |

A key now [shows only whole](../whole-keys.md), so no echo is written.

**Test.** `arriving::a_stored_echo_hides_erased_members_until_their_sweep_has_come`. `an_erased_key_leaves_nothing_once_it_is_swept_and_collected` now has one more visit of the keeper.

**Cost.** About 24 B for each writer until every replica has reported, and meanwhile a `DEL` of that key is an erasure too. The echo is a new part, which 0.5.0 does not read. A keeper of that release leaves the echo and the key's
expired data until it is upgraded, and a subscriber there gets one needless event.
