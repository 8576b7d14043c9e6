# A pop that a cell runs by itself is not undone

**Fixed for lone pops of lists and sorted sets, [also at field cells](open-fixes2-3-a-ships-own-pop-never-goes-back.md). Found by** a model that compared the manual with the interface.

**Showed as** a lost element at a key's only home, at a ship that holds the key, or under `MESH READS LOCAL`. It took a stalled disk, a hang-up or a closed connection.

**Cause.** Such a pop is no job, so it had no claim and no pledge.

**Fix.** Its claim keeps what it removed in memory, beside its reply. Only if that reply never leaves is a pledge saved, which then goes back as any other does. So a pop that is answered writes nothing more.

**What is left.** `SPOP` and pops in transactions and scripts are still not undone. Undoing `SPOP` [was tried](../returning-popped-elements.md#pops-that-do-not-wait), and showed sessions a member that they had seen removed.
A script may have moved its element, counted it or only looked at it, so a push could run the job twice, and would tear a transaction. No attempt was built for those.
 An element is also lost if its cell dies before the late pledge is saved.
Such a return asks nobody, so the element can run twice if another cell has popped it too. Two such pops may both win anyway.

**Cost.** Each such pop hashes its elements' identities and copies its reply once more. Pipelined `LPOP`s at a lone depot took 25 to 32 µs of processor time for 10 bytes, against 27 to 29 before, and 135 to 155 µs for 50 kB, against 65 to 125. Those are three runs each of the `quick` profile, on a busy machine.

**Test.** `one_winner::unsent::a_pop_that_a_cell_runs_by_itself_…` in `sessions`.
