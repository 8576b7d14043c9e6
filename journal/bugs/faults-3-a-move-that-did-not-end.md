# faults-3: a move that did not end

**Open, and seen once. Found by** the fault suite, on real cells and a busy machine.

**How it showed.** After many moves beside a long backlog, a depot was not `caught_up` a minute after writes had stopped, and its move had not ended.

**Cause.** It is not known. Two causes of [moves that never end](seeds-6-moves-that-never-end.md) have been mended since, and it may have been either.

**No test shows it.** These did not repeat it:

| tried | result |
| --- | --- |
| 11 runs of the suite with a long backlog, on a busy machine | All moves ended. |
| 96 seeds of `churn::` in `backlogs`, with moves, splits and holds beside a backlog, and late words, maps and dials | All moves ended and all links caught up within a minute of the backlog's release. That test now demands it. |
| A round of the check of the promises with 2,533 versions of the map and a restart of each cell, at a load average of over 100 | All cells were level 2.3 s after the writes. It had no long backlog. |
