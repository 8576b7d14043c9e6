# storage 2: a pop whose reply is too large loses all its elements

**Fixed. Found by** a model that reviewed the design, and shown by another, as tester.

**Showed as** `UNCERTAIN` for `LPOP jobs 260` of 1 MiB each, and an empty list for good.

**Cause.** The error replaced the reply, and the pledge was then parsed from that reply. Two assertions compared what the reply showed with what had been removed, and would have stopped the cell if they differed.

**Fix.** The types report each element as they remove it (`Precedence::note_pop`), and the pledge is made of those. The parser of replies and both assertions are gone.
Any command that takes something into its reply is undone if that reply is too large, and so is a transaction or a script with one. The client's cell takes an error for "nothing was taken" only if nothing was written. See [the decision](../a-pledge-until-the-reply-has-left.md).

**Cost.** Such a transaction now gets `ERR` and does not run, where it got `UNCERTAIN` and ran. At a cell that has fetched the key, `SPOP`, `GETDEL` and `JSON.ARRPOP` merge it first, as the other pops did.

**Test.** `one_winner::unsent::a_take_whose_reply_is_too_large_…` in `sessions` tries each such command in four forms and at four places.
