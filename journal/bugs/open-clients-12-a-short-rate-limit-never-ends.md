# open-clients-12: a short rate limit never ends at far depots

**Open: one fix was built and taken back.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/clients`.

`INCR`, and `PEXPIRE 250` if that gave 1, at round trips of 300 ms with no fault. A second depot's increment outlives the deadline, so `INCR` never gives 1 again: 20 of 20. It takes a life that is shorter than the `EXPIRE`'s wait.

**Breaks** P158.
**Cause.** `claim_stragglers` in `types/src/expiry/stragglers.rs:48` claims nothing once the deadline has passed.
**Script.** `a_short_rate_limit_never_ends_at_far_depots.py`.

**Tried.** [Increments that a home had named in time ended with a life that was over by then](../alternatives/claims-by-a-passed-life.patch). The script then said `OK`. But testers twice [lost confirmed increments by it](open-fixes3-3-a-passed-life-ends-increments.md), which is worse.
It also left a case: a third request after the deadline and before the claim goes on from the straggler, and may be made after the reply, so nobody may claim it.

**Next.** A home could name only the increments that it made before it had the deadline. It keeps no record of that now.

**Marked.** `a_life_that_is_shorter_than_the_wait_ends_too` and `such_a_life_ends_though_a_third_request_comes_before_the_claim`, in `rate_limits` of `sessions`.
