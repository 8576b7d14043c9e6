# open-clients-12: a short rate limit never ends at far depots

**Mended.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/clients`.

`INCR`, and `PEXPIRE 250` if that gave 1, at round trips of 300 ms with no fault. A second depot's increment outlives the deadline, so `INCR` never gives 1 again: 20 of 20. It takes a life that is shorter than the `EXPIRE`'s wait.

**Breaks** P158.
**Cause.** `claim_stragglers` in `types/src/expiry/stragglers.rs:48` claims nothing once the deadline has passed.
**Script.** `a_short_rate_limit_never_ends_at_far_depots.py`.

**Fix.** Increments that a home has named in time now end with a life that is over by then. A deadline that was set in the past is still a deletion, which unseen writes outlive. [merging-1](open-merging-1-rate-limits-keep-no-deadline.md) has the rest.

**Test.** `rate_limits::a_life_that_is_shorter_than_the_wait_ends_too_but_one_in_the_past_is_a_deletion`.

**Left.** If that home counts again after the deadline and before the claim has come back, it goes on from the straggler, and that increment has no deadline. It may be made after the reply, so nobody may claim it.
This takes a life shorter than a round trip between depots, and a third request within that. Marked: `rate_limits::such_a_life_ends_though_a_third_request_comes_before_the_claim`.
