# Behind a backlog, a decision waited at a key that it had not changed

**Fixed. Found by** 30 clients that popped a returning ship's lists at three depots, over a line of 40 kB/s.

**How it showed.** With no fault, 4 to 6 of 150 `LPOP`s got `UNCERTAIN` in each of three runs, and their elements were gone. `BLPOP` gave elements out of turn, and `BLMOVE` hung up.
Most decisions took 2.0 s, where a read of such a key took 1 s or nothing.

**Cause.** Keys that are merged one by one shatter their range. Beyond 64 stretches, a write is published only at the keys that it changed, and at the others with the log's next cut, 2 s later.
`BLPOP empty full` waited for a second home to have its write at both keys. Neither sync nor express could send it at the empty one before that cut. Decisions under a lease are confirmed in order, so all others waited too.
One that had first waited for its fetch then ran out of time.

**Wrong guesses.** That a fetch came just before the deadline: on simulated time, a lone pop is answered or refused at every delay. That express could make no excerpt of a missing key: it was never asked to.

**Fix.** Once a decision is published, each of its keys needs no later write than is published there. That still covers every write of the leader to that key.
Two runs of the same load then had no error, and no decision took over 2.0 s, where some had taken 8 s.
Publishing the whole range at once would bring back the cost that deferring saves.

**Left, of the same cause.** Neither gave a wrong answer.

- A home that has sent a decision to its leader waits for the write at the key's whole position, and is sent it only at the key. So it replies after its limit of 0.8 s, though it had the result at once.
- While that home's clients keep deciding, its listings are slow, also after `MESH QUERIES PARTIAL`: up to 9.5 s for 5,000 keys. Their `BEHIND` is then the general one, which does not name that setting.
  Each page seems to wait for the leader's writes over the whole range. That was not traced.

**Test.** `overdue::a_pop_that_passes_over_an_empty_key_is_confirmed_at_once_after_many_fetches` in `sessions`.
