# S3: a forged round's number stops collection

**Found by** reading the code for the list of promises.

**How it showed.** In the simulator, a stolen cell told its home of round 2^64 - 1. No round closed there again, even after `RETIRE`. A forged closing of a late round did the same.

**Cause.** A replica takes any round from a frame, since restored voters may have forgotten rounds. The keeper opens the next one, and there was none. It also gave up any round that a closing had passed, but
chose the next number without looking at closings.

**Fix.** A round from a field cell or a courier file may be at most 2^32 beyond the version of the receiver's map (`replica/src/round_limit.rs`). Opening a round takes a version, so the limit stays ahead after a
forger has reached it. A fixed limit would then have refused honest ships, which pass the keeper's rounds on. The keeper opens a round beyond all closings too.

**Test.** `trust::collection_goes_on_whatever_round_a_thief_has_named`.

**Cost.** None for an honest cell. A range that took such a round under an earlier release still syncs, and still is not collected.
