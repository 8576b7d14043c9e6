# open/fixes3-3: a claim by a passed life ends confirmed increments

**Fixed before any release,** by taking back [the fix of clients-12](open-clients-12-a-short-rate-limit-never-ends.md). Two models, as testers, each found one way. Neither took a fault.

1. A counter had expired, and another depot had started it anew with 100. A transaction then wrote something, and had an `EXPIRE … XX` or a bare `GETEX` of the counter. It was gone at every depot, in 3 of 3 runs.
   Any write of the work passed for the setting of a deadline, and the earlier life for a short one that had just ended.
2. A first deadline passed before its reply. Meanwhile another depot showed the key as gone, and counted 7. That was then lost, for 14 of 120 keys with a life of 50 ms and a round trip of 200.
   A home names all its increments, also those that it made after the life.

**What failed.** After the first find, only a life that the claiming write had made could end increments. That mended the first way, and the second was found minutes later.

**Fix.** A life that is over claims nothing, as in 0.8.0. **The cost** is that clients-12 is open again.

**Tests.** In `rate_limits` of `sessions`: `work_that_sets_no_deadline_ends_no_increment_by_an_earlier_life` and `an_increment_that_follows_such_a_life_stays_though_it_comes_before_the_reply`.
The first was seen to fail with the fault, and the second was written after its removal. Both testers' scripts, in `tests/finds/deadlines`, say `OK`.
