# returns-2: a job that a ship has finished comes back

**Fixed. Found by** the fault suite, which broke `QueuesKeepTheirJobs` in 2 of 6 rounds, with seeds 2 and 3:

    cellmesh faults --core 4 --copies 2 --horizon 2s --only dead-home --seed 2

**What happened.** A depot's client pops from a list that a ship holds, and the answer is lost. The ship pops the same element by itself, as it may. The depot's pop is then [undone](../returning-popped-elements.md), and the element was in the list again on every cell. So its job ran twice.
The test shows that history. The suite's rounds fit it, and were not traced.

**Cause.** Once the two pops have merged, the key is the same whether or not the ship has popped. So either the ship must keep something, or the leader must not remove.

**Fix.** The ship notes each element that it gives, in the pop's own record (`work/spent.rs`). An element that goes back stores the *identity* that it had, which is a hash of its unit and its dots (`types/src/returned.rs`).
A ship that merges one whose identity it has noted removes it again. It finds that with the key locked, so none of its own pops can come between.

Until that removal arrives, the core can give the element. That is its first time there, as two concurrent pops allow.

| other option | why not |
| --- | --- |
| The leader asks the ships, as it asks the homes | One dark holder would keep the element from its queue for days. |
| A pop only marks its element, and a second write removes it | Each pop is two writes on every replica, with no fault too. |
| The ship's pop has a receipt, and the return is its repeat | Receipts go to every holder, for each pop. |
| The leader reads the ship's removal off its frames | Journals forget the names of removals, and a ship whose backlog has not crossed would give the element twice itself. |

**Cost.** A pop or a move at a field cell saves a note of about 40 bytes for each element, and keeps it as long as a token's. Only those commands do: `LTRIM` and `ZREMRANGEBYSCORE` would fill the disk with notes of what nobody was given.

**Pops that a ship pledges.** One from another cell, or from before the ship served, runs as a decision. 0.8.0 [did not note those](spent-1-an-early-pop-stops-a-ship.md), since the ship would have removed what it put back itself.
Now they are noted too, and the note is deleted before the ship's own return leaves. A note that is written only once the pledge is settled would miss what comes back before that.
`an_element_that_a_starting_ship_has_popped_does_not_go_back` and the test after it show both.

**Tests.** In `sessions`, `an_element_that_a_ship_has_popped_by_itself_does_not_go_back` and the three after it.
