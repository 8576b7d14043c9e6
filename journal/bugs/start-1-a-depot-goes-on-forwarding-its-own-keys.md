# start-1: a depot that forwarded while it was starting refuses writes to its own keys

**Fixed, but for the keys that it did forward, which are [held-1](held-1-writes-to-held-keys-wait-for-links.md).** It cost refusals, and no data or wrong answer. Found by the check of the promises.

**Cause.** A depot forwards during its check at start. It then owes its clients all that the other home knew, and goes on forwarding until it has that. On a congested link those requests run out of time.

**Fix, for quiet ranges.** It owes only [the keys that were used](sessions-12-a-move-shuts-a-range.md), and those that it can fetch do not count against its own replica. So it serves the range itself as soon as its check ends.

**Tried, and failed: the same for busy ranges.** The depot took a range back if it had what was shown of every key, and could fetch the rest. With 100 used keys, a write to another key then passed a congested link.
But each used key waited for its fetch. With fetches held up and forwarding sound, `INCR` and `GET` of those keys got `BEHIND`, which the other home answers today. The used keys are the busy ones, and a fetch moves a whole value, so this was taken out.

Holding requests during the check, as a ship does, would refuse them for up to 10 s after each restart behind a backlog.

**Fix, for busy ranges.** The range keeps its server, but each request runs at the depot if that has all that was shown of its keys (`forward/src/asking/held.rs`). That holds for pipelines, tokens, transactions, and reads that need no fetch.
It begins when a check finds the depot behind, or has had no answer for 0.2 s. Such keys are *kept*, and the server owes what they showed only once a request for them has to leave.
A first form owed each write at once, which lengthened the debt, and so stopped at 30 keys.

**Tests.** In `sessions`, `lagging_homes::` and `detours::a_home_that_forwarded_…`. `…_answers_for_them_while_it_cannot_fetch` is what the failed attempt broke.
The random one in `lagging_homes::` fails if kept keys are not owed, and if a request may pass its session's earlier one at the other replica.

**Cost.** The first request for each used key may wait for a fetch. A lagging route looks up two knowledges for each request, and keeps up to 16,384 positions. Beyond those it forwards.
