# acore-9: an id that a token's repeat gives comes before its job

**Found by** a model tester. After `UNCERTAIN`, the repeat of `MESH ONCE t LPOP` gave an id whose job that connection could not read.

**Cause.** A saved reply made no [cause](../causes.md), and its connection did not count as one that had popped.

**Fix.** A connection that sends a pop under a token follows the guesses, and a reply that is recalled from another cell adds one.

**Test.** `a_token_that_repeats_a_pop_on_a_new_connection_finds_its_job` in `sessions/causes.rs`. Only the tester's script shows the recall.

**A nil that is no bug.** That test first ran at every depot. At one that had not fetched the queue from the backlog, the first pop under a token gave nil, where a plain pop gave the element.
A trace showed that only the leader differed. The plain pop ran at the first home, which had fetched the queue. The one with the token ran at the asking home, which had got the idle lease first.

A write waits for no backlog, so both kinds give nil at every depot while none has fetched the queue. Both give the element at any depot that has shown it, which is the promise:
`one_winner::behind_a_backlog_a_pop_gets_what_its_depot_has_shown_…` in `sessions`. No code was changed.
