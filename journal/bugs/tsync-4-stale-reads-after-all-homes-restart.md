# tsync-4: after all homes restart, default reads lack a ship's old backlog until its first word comes

Found by testing sync, with real processes. It is a rest of [merges-9](merges-9-restarts-start-the-minute-again.md).

**How it showed.** A ship had been sending a backlog for 66 s at 20 kB/s. Both homes were killed and started again. For up to 2 s after the ship's link was up, default reads at both found no key.

**Cause.** A home that has just started awaits a field cell's word only where no other home has spoken. The homes link first and speak to each other, although both have forgotten the ship's goal.

**Fix.** Where only homes that have just started have spoken, default reads wait for the field cell's own first word. Its home raises a doubt meanwhile, so the others that have just started wait too,
once that has reached them (`Reach::await_first_words`). A first version raised no doubt, and reads stayed stale at a home to which the ship had no link.

**Test.** In the links' `words`: `homes_that_restart_together_wait_for_a_ships_first_word_though_they_have_heard_each_other`. The reproduction had stale reads in 6 of 8 restarts before, and in none of 16 after.

**Cost.** After all homes of a range restart together, default reads there wait from when a field cell links until its word has come or its [inventory](tlast-1-an-idle-return-refuses-reads.md) shows nothing old, for 10 s at most. So do `STRICT` reads at cells that hear of the doubt.
