# open-checks-4: a full disk rejects the same writes again and again

**Found by** the simulator's tests in CI, before any release had it.

**How it showed.** Seeds 600000058, 1000000073 and 1500000010 failed with "a span that was rejected twice is repaired".

**Cause.** Since 014636b6 a full disk rejects a frame that has waited, so that the removals behind it can come. It also did so while it had no room for removals either.
Each retry then failed as well, and the sender repaired a span with which nothing was wrong. The fair queue was suspected first, and has no part in it.

**Fix.** A frame is kept for as long as the disk would refuse a removal too (`sync/src/receive/merging.rs`).

**Tests.** `recovery::nothing_is_sent_again_to_a_disk_that_is_too_full_for_removals` in `links`, and those seeds.

**Cost.** One more look at the disk's room for each try of a refused frame. It was not timed.
