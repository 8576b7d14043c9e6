# The longer life lost for a shared counter that was deleted and made again

**Found** by the check of the promises, in 10 of 3,000 stories of its trial of deadlines. 0.3.0 passed.

**How it showed.** Both cells have a counter. `DEL`, `HINCRBY 10`, `EXPIRE 10` ‖ `HINCRBY 100`, `EXPIRE 1000` gave 110, and 11 s later 100 with a `TTL` of 989.

**Cause, fix and cost.** Those of [values-3](values-3-longer-life-loses-when-made-apart.md). After the `DEL` the two lives held no write in common.

**A failed attempt.** A deleted number leaves a stub, so `Held::read` took a key with a stub for not dated. That mended this case, but the keeper leaves
stubs too, so its passing changed answers in seeds 2616, 3832 and 4588 of `random_lives::the_keeper_may_pass_at_any_time`.

**Test.** The last case of `longer_lives::keys_that_were_made_apart_have_the_longer_life_whenever_their_cells_meet`.
