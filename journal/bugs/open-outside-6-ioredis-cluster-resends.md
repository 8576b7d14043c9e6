# open-outside-6: the manual's switch does not turn off ioredis' cluster resends

**Mended in the manual.** Found by a model tester, on 0.8.0.

**How it showed.** With `maxRetriesPerRequest: 0`, ioredis' `Cluster` sent an `INCR` again after a lost reply, and it counted twice.

**Cause.** That client resends while `retryDelayOnFailover` is above 0. By the tester's reading, go-redis' cluster client has a like gap, which was not run.

**Fix.** `docs/resending.md` names the second switch, and advises tokens for go-redis' cluster client.

**Test.** The script in `tests/finds/outside`, which follows the manual and so now sets that switch.
