# The longer life loses for a shared counter that was deleted and made again

**Open. Found** by the check of the promises, in 10 of 3,000 stories of its trial of deadlines. 0.3.0 passes.

**How it shows.** Both cells have a counter. `DEL`, `HINCRBY 10`, `EXPIRE 10` ‖ `HINCRBY 100`, `EXPIRE 1000` gives 110, and 11 s later 100 with a `TTL` of 989.

**Cause.** That of [values-3](values-3-longer-life-loses-when-made-apart.md). After the `DEL` the two lives hold no write in common.

**What was tried.** A deleted number leaves a stub, so `Held::read` took a key with a stub for not dated. That mends this case, but
`random_lives::the_keeper_may_pass_at_any_time` then fails, with seeds 2616, 3832 and 4588: the keeper leaves stubs too, so its passing changed answers.
A stub that said who left it would need another format. Rounds also remove stubs, so the answer could then depend on when one had closed.

**Test.** `longer_lives::known_bug_a_shared_counter_that_was_deleted_and_made_again_lacks_the_longer_life`.
