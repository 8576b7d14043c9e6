# mesh-2: `RETIRE` takes a linked cell that alone has saved writes

**Found by** the list of known bugs of 0.3.0.

**How it showed.** `RETIRE` without `FORCE` took the only running home of a slot, and a depot that alone had a retired ship's writes.

**Cause.** The objection rested on writes that a cell had made itself, and that another running home had waited for.

**Fix.** At each reading a core cell checks whether some other home has confirmed all that its own disk had a reading earlier, whoever wrote it. It tells
the answer with its links, on the fleet's board. What a cell said last still counts when it has gone dark. A home does the same for each linked field
cell, which may alone have what a restored home has lost. That third case was not in the findings.

Asking the cell at the time of the command was rejected: the asked cell need not have a link to it, and a dead cell could not answer. Refusing every linked home
that has not been drained would have been simpler, but would have broken retiring an idle one.

A cell that goes on taking writes can still acknowledge some between the check and the retirement. The runbook drains and stops it first.

**Tests.** In `leaving`: `the_only_running_home_is_not_retired_until_another_has_its_writes`, `a_cell_is_not_retired_while_it_alone_has_the_writes_of_another` and
`a_ship_is_not_retired_while_it_refills_a_depot_that_lost_its_own_writes`. All fail on 0.3.0.

**Cost.** One more field in a message between core cells, and a comparison of knowledge each second while writes arrive. A depot that dies while it is behind needs
`FORCE` even if a ship has since sent the same writes again.

Trials found five holes in this: see [tools-1](tools-1-retire-forgets-sole-writes.md).
