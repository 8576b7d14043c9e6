# start-1: a depot that forwarded while it was starting refuses writes to its own keys

**For busy ranges this is only narrowed.** It costs refusals, and no data or wrong answer. Found by the check of the promises.

**Cause.** A depot forwards during its check at start. It then owes its clients all that the other home knew, and goes on forwarding until it has that. On a congested link those requests run out of time.

**Fix, for quiet ranges.** It owes only [the keys that were used](sessions-12-a-move-shuts-a-range.md), and those that it can fetch do not count against its own replica. So it serves the range itself as soon as its check ends.

**Tried, and failed: the same for busy ranges.** The depot took a range back if it had what was shown of every key, and could fetch the rest. With 100 used keys, a write to another key then passed a congested link.
But each used key waited for its fetch. With fetches held up and forwarding sound, `INCR` and `GET` of those keys got `BEHIND`, which the other home answers today. The used keys are the busy ones, and a fetch moves a whole value, so this was taken out.

Holding requests during the check, as a ship does, would refuse them for up to 10 s after each restart behind a backlog.

**Narrowed, for busy ranges.** The range keeps its server. But a write of one key, with nothing of its session under way, runs at the depot if that has all that was shown of the key. The server then owes that write.
Each such key lengthens the debt, which crosses whole with each need, so this stops at about 30 unpaid keys. Reads, tokens, deciding commands and pipelines are still forwarded.

**Tests.** In `sessions`, `detours::a_home_that_forwarded_a_few_keys_as_it_started_…`. The same for `many_keys`. `…_answers_for_them_while_it_cannot_fetch` is what the attempt broke.
`…_reads_the_others_itself` is expected to fail.

**Cost.** The first request for each used key may wait for a fetch.
