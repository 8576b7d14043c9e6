# deciding-4: a session was closed during a move

`deciding::one_cell_wins_each_lock_and_each_job_while_their_slot_moves` failed now and then on a busy machine. A client won a lock, and its next command got `BEHIND no cell in reach has all that this session has seen`.

Our guess was a cell with an old map that did not ask the new home. A dump of the route showed otherwise: every home had answered, and all lacked one write, the first of its actor.
A route that has never changed its server takes any debt for one from before the cell's start, and lets the first round of its check judge it. A deciding write that ran at another home adds such a debt, and this one ran after the homes had answered.

That round now judges only what had been shown when it began. The race has no test of its own.
