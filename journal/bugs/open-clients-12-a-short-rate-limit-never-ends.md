# open-clients-12: a short rate limit never ends at far depots

**Open, and no fix has been tried.** Found by a model tester, on 0.8.0, whose report follows. Its lines are those of `e39f4238`. Its scripts are in `tests/finds/clients`.

`INCR`, and `PEXPIRE 250` if that gave 1, at round trips of 300 ms with no fault. A second depot's increment outlives the deadline, so `INCR` never gives 1 again: 20 of 20. It takes a life that is shorter than the `EXPIRE`'s wait.

**Breaks** P158.
**Cause.** `claim_stragglers` in `types/src/expiry/stragglers.rs:48` claims nothing once the deadline has passed.
**Script.** `a_short_rate_limit_never_ends_at_far_depots.py`.
