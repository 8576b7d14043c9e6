# found/specs-5: every cell draws the same random numbers

**Found by** a model tester, on 0.6.0.

**How it showed.** A depot and a ship filed 20 orders each under the same 20 ids.

**Cause.** Lua's `math.random` is C's `rand`, which nothing seeded.

**Fix.** Each call has its own `lrand48`, seeded from the cell's random actor and a count. All its tries start from that seed.

**Test.** `scripts::each_call_draws_its_own_random_numbers_and_may_name_a_key_by_them` in `session`.
