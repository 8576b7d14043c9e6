# The scenarios never answered a new home's request for a fill

**Found by** seed 110 of the scenarios' `seeds::scripts_with_steps_dropped_swapped_and_added`: "a move or a round is stuck".

**Cause.** A fault of the test's stage, not of cells. A new home that is linked to an active one when it hears of a move reserves the range, and takes no frames for it until the fill ends or is declined.
The stage moves every message by hand, and neither polled fills nor carried their lane. So the request was never sent, and its timeout never ran.

**Fix.** The stage runs both roles of a fill whenever two cells talk or sync. Its ranges are too small to stream, so the giver declines and frames follow. No limit, seed, script or assertion changed.

Turning fills off on the stage was the other choice. It would have left reserving and releasing untested there.
