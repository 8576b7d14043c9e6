# returns-2: a job that a ship has finished comes back

**Open. Found by** the fault suite, which broke `QueuesKeepTheirJobs` in 2 of 6 rounds, with seeds 2 and 3:

    cellmesh faults --core 4 --copies 2 --horizon 2s --only dead-home --seed 2

**What happens.** A depot's client pops from a list that a ship holds, and the answer is lost. The ship pops the same element by itself, as it may. The depot's pop is then [undone](../returning-popped-elements.md), and the element is in the list again on every cell. So its job runs twice.
The test shows that history. The suite's rounds fit it, and were not traced.

**Why it is not fixed.** An element stays out only if another leader has noted that it gave it. A ship notes no such thing.

**Test.** `an_element_that_a_ship_has_popped_by_itself_does_not_go_back` in `sessions` is expected to fail.
